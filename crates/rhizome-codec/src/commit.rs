//! Pedersen commitments to source pieces, and the producer's shortcut to them.

use std::fmt;
use std::sync::OnceLock;

use curve25519_dalek::ristretto::{CompressedRistretto, VartimeRistrettoPrecomputation};
use curve25519_dalek::traits::VartimePrecomputedMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};

use crate::field::{self, Element};
use crate::kernel::{Limbs, curve, inner_product};
use crate::{GENERATION_PIECES, MAX_WIDTH, ParseError, Source};

/// The size of one commitment or generator on the wire.
pub const POINT_BYTES: usize = 32;

/// The logarithms `r` of a producer's generators, `Gⱼ = rⱼ B`.
///
/// They turn the commitment `<x, G>` into the single multiplication `<x, r> B`. They also let their
/// holder forge pieces under these generators, so each producer has its own and keeps them secret.
#[derive(Clone)]
pub struct Trapdoor {
    /// `r R / 2`. The product divides by R, and batched compression doubles.
    halved: Vec<Limbs>,
}

impl Drop for Trapdoor {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.halved);
    }
}

impl Trapdoor {
    /// Derives `width` logarithms from a secret. A narrower width gives a prefix of them.
    ///
    /// # Panics
    /// Unless `width` is 1 to [`MAX_WIDTH`].
    pub fn from_seed(seed: &[u8; 32], width: usize) -> Self {
        assert!((1..=MAX_WIDTH).contains(&width), "no geometry has this width");
        let mut stream =
            blake3::Hasher::new_derive_key("rhizome trapdoor v1").update(seed).finalize_xof();
        let half = Limbs::ONE.to_scalar() * Scalar::from(2_u8).invert();
        let halved = (0..width).map(|_| {
            let mut wide = [0; 64];
            stream.fill(&mut wide);
            Limbs::from_scalar(&(Scalar::from_bytes_mod_order_wide(&wide) * half))
        });
        // This builds the table now, so that the first block does not wait for it.
        encode_doubled_multiples(&[]);
        Self { halved: halved.collect() }
    }

    /// The public half.
    pub fn generators(&self) -> Generators {
        let two = Limbs::from_element(&field::from_integer(2));
        let logarithms =
            self.halved.iter().map(|&halved| inner_product([(halved, two)]).to_scalar());
        let points = logarithms.map(|logarithm| RistrettoPoint::mul_base(&logarithm).compress());
        let encoded = Vec::from_iter(points.flat_map(|point| point.to_bytes()));
        Generators::parse(&encoded).expect("dalek's encodings are valid")
    }

    /// One compressed commitment for each source piece, in time independent of the trapdoor.
    ///
    /// # Panics
    /// If the source is wider than the trapdoor.
    pub fn commit(&self, source: &Source) -> Vec<u8> {
        assert!(source.width() <= self.halved.len(), "one logarithm for each element");
        let half_logarithm = |row: &[Element]| {
            let terms = self.halved.iter().copied().zip(row.iter().map(Limbs::from_element));
            inner_product(terms).to_scalar()
        };
        encode_doubled_multiples(&source.rows().map(half_logarithm).collect::<Vec<_>>())
    }
}

/// The encoding of `2 k B` for each scalar `k`. Doubles take one field inversion for all, in place
/// of a square root for each.
fn encode_doubled_multiples(scalars: &[Scalar]) -> Vec<u8> {
    let with_dalek = || {
        let halves: Vec<_> = scalars.iter().map(RistrettoPoint::mul_base).collect();
        let compressed = RistrettoPoint::double_and_compress_batch(&halves);
        compressed.iter().map(CompressedRistretto::to_bytes).collect()
    };
    curve::encode_doubled_multiples(scalars).unwrap_or_else(with_dalek).into_flattened()
}

impl fmt::Debug for Trapdoor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Trapdoor").field("width", &self.halved.len()).finish_non_exhaustive()
    }
}

/// A producer's public points `G`, one for each element of a piece, with tables of their multiples
/// that take at most 30 KB a point. They also serve for any narrower width.
pub struct Generators {
    points: Points,
    pub(crate) lanes: Option<curve::Generators>,
    /// Beside `lanes`, these are needed only to confirm a bad piece.
    tables: OnceLock<VartimeRistrettoPrecomputation>,
}

impl Generators {
    /// Reads what [`to_bytes`](Self::to_bytes) wrote, and builds the tables.
    pub fn parse(bytes: &[u8]) -> Result<Self, ParseError> {
        let (points, lanes) = Points::parse(bytes, MAX_WIDTH)?;
        let lanes = lanes.as_ref().and_then(curve::Generators::new);
        Ok(Self { points, lanes, tables: OnceLock::new() })
    }

    /// Whether [`parse`](Self::parse) would take these bytes. It builds no tables, which are most of that call's time.
    pub fn are_valid(bytes: &[u8]) -> bool {
        Points::parse(bytes, MAX_WIDTH).is_ok()
    }

    /// The compressed points, one after another.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.points.encoded.concat()
    }

    /// The widest piece that they can check.
    pub fn width(&self) -> usize {
        self.points.encoded.len()
    }

    /// `<row, G>`, for a public row no wider than the generators. Nothing if dalek refuses a point.
    pub(crate) fn commit(&self, row: &[Element]) -> Option<RistrettoPoint> {
        let points = self.points.decompressed()?;
        let tables = self.tables.get_or_init(|| VartimeRistrettoPrecomputation::new(points));
        Some(tables.vartime_multiscalar_mul(row.iter().map(field::to_scalar)))
    }
}

impl fmt::Debug for Generators {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Generators").field("width", &self.width()).finish_non_exhaustive()
    }
}

/// The commitments to one generation's source pieces, decompressed.
#[derive(Clone)]
pub struct Commitments {
    points: Points,
    pub(crate) lanes: Option<curve::Commitments>,
}

impl Commitments {
    /// Reads what [`Trapdoor::commit`] wrote. Each point costs a square root.
    pub fn parse(bytes: &[u8]) -> Result<Self, ParseError> {
        let (points, lanes) = Points::parse(bytes, GENERATION_PIECES)?;
        Ok(Self { points, lanes: lanes.as_ref().and_then(curve::Commitments::new) })
    }

    /// How many source pieces the generation has.
    #[expect(clippy::len_without_is_empty, reason = "there is always at least one")]
    pub fn len(&self) -> usize {
        self.points.encoded.len()
    }

    /// The points as dalek reads them, unless it refuses one.
    pub(crate) fn points(&self) -> Option<&[RistrettoPoint]> {
        self.points.decompressed()
    }
}

impl fmt::Debug for Commitments {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Commitments").field("len", &self.len()).finish_non_exhaustive()
    }
}

/// Valid encodings. Beside the lanes, dalek needs their points only to confirm a bad piece.
#[derive(Clone)]
struct Points {
    encoded: Vec<[u8; POINT_BYTES]>,
    decompressed: OnceLock<Option<Vec<RistrettoPoint>>>,
}

impl Points {
    /// Reads up to `most` points, and gives them as the lanes read them too. dalek decides if those refuse one.
    fn parse(bytes: &[u8], most: usize) -> Result<(Self, Option<curve::Points>), ParseError> {
        let (encoded, []) = bytes.as_chunks() else { return Err(ParseError::Length) };
        if !(1..=most).contains(&encoded.len()) {
            return Err(ParseError::Shape);
        }
        let points = Self { encoded: encoded.to_vec(), decompressed: OnceLock::new() };
        let lanes = curve::Points::decode(encoded);
        let is_valid = lanes.is_some() || points.decompressed().is_some();
        is_valid.then_some((points, lanes)).ok_or(ParseError::InvalidPoint)
    }

    fn decompressed(&self) -> Option<&[RistrettoPoint]> {
        let decompress = |bytes: &[u8; POINT_BYTES]| CompressedRistretto(*bytes).decompress();
        self.decompressed.get_or_init(|| self.encoded.iter().map(decompress).collect()).as_deref()
    }
}
