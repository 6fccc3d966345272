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
        Generators::new(logarithms.map(|logarithm| RistrettoPoint::mul_base(&logarithm)).collect())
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
    points: Vec<RistrettoPoint>,
    pub(crate) lanes: Option<curve::Generators>,
    /// Beside `lanes`, these are needed only to confirm a bad piece.
    tables: OnceLock<VartimeRistrettoPrecomputation>,
}

impl Generators {
    /// Reads what [`to_bytes`](Self::to_bytes) wrote, and builds the tables.
    pub fn parse(bytes: &[u8]) -> Result<Self, ParseError> {
        decompress(split(bytes, MAX_WIDTH)?).map(Self::new).ok_or(ParseError::InvalidPoint)
    }

    /// Whether [`parse`](Self::parse) would take these bytes. It builds no tables, which are most of that call's time.
    pub fn are_valid(bytes: &[u8]) -> bool {
        split(bytes, MAX_WIDTH).is_ok_and(|encoded| {
            curve::Points::decode(encoded).is_some() || decompress(encoded).is_some()
        })
    }

    /// The compressed points, one after another.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.points.iter().flat_map(|point| point.compress().to_bytes()).collect()
    }

    /// The widest piece that they can check.
    pub fn width(&self) -> usize {
        self.points.len()
    }

    /// `<row, G>`, for a public row no wider than the generators.
    pub(crate) fn commit(&self, row: &[Element]) -> RistrettoPoint {
        let tables = self.tables.get_or_init(|| VartimeRistrettoPrecomputation::new(&self.points));
        tables.vartime_multiscalar_mul(row.iter().map(field::to_scalar))
    }

    fn new(points: Vec<RistrettoPoint>) -> Self {
        let encoded: Vec<_> = points.iter().map(|point| point.compress().to_bytes()).collect();
        let lanes = curve::Points::decode(&encoded).as_ref().and_then(curve::Generators::new);
        Self { points, lanes, tables: OnceLock::new() }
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
    encoded: Vec<[u8; POINT_BYTES]>,
    pub(crate) lanes: Option<curve::Commitments>,
    /// Beside `lanes`, these are needed only to confirm a bad piece.
    points: OnceLock<Option<Vec<RistrettoPoint>>>,
}

impl Commitments {
    /// Reads what [`Trapdoor::commit`] wrote. Each point costs a square root.
    pub fn parse(bytes: &[u8]) -> Result<Self, ParseError> {
        let encoded = split(bytes, GENERATION_PIECES)?.to_vec();
        let lanes = curve::Points::decode(&encoded).as_ref().and_then(curve::Commitments::new);
        let parsed = Self { lanes, encoded, points: OnceLock::new() };
        let is_valid = parsed.lanes.is_some() || parsed.points().is_some();
        is_valid.then_some(parsed).ok_or(ParseError::InvalidPoint)
    }

    /// How many source pieces the generation has.
    #[expect(clippy::len_without_is_empty, reason = "there is always at least one")]
    pub fn len(&self) -> usize {
        self.encoded.len()
    }

    /// The points as dalek reads them, unless it refuses one.
    pub(crate) fn points(&self) -> Option<&[RistrettoPoint]> {
        self.points.get_or_init(|| decompress(&self.encoded)).as_deref()
    }
}

impl fmt::Debug for Commitments {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Commitments").field("len", &self.len()).finish_non_exhaustive()
    }
}

fn split(bytes: &[u8], most: usize) -> Result<&[[u8; POINT_BYTES]], ParseError> {
    let (points, []) = bytes.as_chunks::<POINT_BYTES>() else { return Err(ParseError::Length) };
    if !(1..=most).contains(&points.len()) {
        return Err(ParseError::Shape);
    }
    Ok(points)
}

fn decompress(encoded: &[[u8; POINT_BYTES]]) -> Option<Vec<RistrettoPoint>> {
    encoded.iter().map(|bytes| CompressedRistretto(*bytes).decompress()).collect()
}
