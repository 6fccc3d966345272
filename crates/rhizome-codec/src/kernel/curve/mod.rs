//! Curve arithmetic, with a different point in each lane of a vector.
//!
//! The check takes variable time and is for public data only; the producer's multiples of the base
//! point take constant time. dalek does the same work on other processors, and has
//! the last word whenever this code refuses a point or a piece.

/// Uses instructions in an implementation of [`Lanes`](lanes::Lanes).
macro_rules! detected {
    ($instructions:expr) => {
        // SAFETY: only `with_lanes!` names such a type, and only under the kernel that has them.
        unsafe { $instructions }
    };
}

/// Shorthand for [`Lanes::enter`](lanes::Lanes::enter).
macro_rules! compiled_for {
    ($lanes:ident, $work:expr) => {
        $lanes::enter(
            #[inline(always)]
            || $work,
        )
    };
}

/// Does the work with the [`Lanes`](lanes::Lanes) of this thread's kernel. Nothing if it has none.
macro_rules! with_lanes {
    ($lanes:ident => $work:expr) => {
        match Kernel::current().0 {
            Instructions::Portable => None,
            Instructions::Avx2 => {
                type $lanes = avx2::Avx2;
                Some($work)
            }
            Instructions::Ifma => {
                type $lanes = ifma::Ifma;
                Some($work)
            }
        }
    };
}

mod avx2;
#[forbid(unsafe_code)]
mod base;
#[forbid(unsafe_code)]
mod combs;
#[forbid(unsafe_code)]
mod coordinate;
#[forbid(unsafe_code)]
mod edwards;
mod ifma;
#[forbid(unsafe_code)]
mod lanes;
#[forbid(unsafe_code)]
mod pieces;
#[forbid(unsafe_code)]
mod sums;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use curve25519_dalek::Scalar;

use super::{Instructions, Kernel};
use crate::field::Element;
use crate::weights::SPARSE_DIGITS;
use crate::{Coefficients, GENERATION_PIECES, POINT_BYTES};
use combs::{COMMITMENT_TEETH, CommitmentCombs, GeneratorCombs};
use coordinate::Triple;
use edwards::{Affine, Point};
use lanes::Lanes;

/// Decoded ristretto255 points.
pub(crate) struct Points(Vec<Affine>);

impl Points {
    /// Nothing if an encoding is invalid, or if this thread uses the portable kernel.
    pub(crate) fn decode(encoded: &[[u8; POINT_BYTES]]) -> Option<Self> {
        with_lanes!(V => Affine::decode::<V>(encoded))?.map(Self)
    }
}

/// A generation's commitments, ready to be added: 128 bytes for each, and 256 more once a check has
/// needed their combs.
#[derive(Clone)]
pub(crate) struct Commitments {
    addends: Vec<Triple>,
    combs: OnceLock<CommitmentCombs>,
}

impl Commitments {
    /// Nothing if this thread uses the portable kernel.
    pub(crate) fn new(Points(points): &Points) -> Option<Self> {
        let mut addends = Vec::with_capacity(points.len());
        with_lanes!(V => for points in points.chunks(V::COUNT) {
            let lanes = Point::<V>::gather(|lane| points.get(lane)).scatter_addends().0;
            addends.extend(&lanes[..points.len()]);
        })?;
        Some(Self { addends, combs: OnceLock::new() })
    }

    /// Whether so many `pieces`, whose coefficients' magnitudes add up to `terms`, take fewer
    /// additions one by one than through one multiplier for each commitment.
    pub(crate) fn are_cheaper_by_piece(&self, pieces: usize, terms: usize) -> bool {
        // A comb takes an addition for each bit of its multipliers, and about 32 to build. A check
        // pays half of that, since later checks use the comb too.
        let each_comb = 44 + if self.combs.get().is_some() { 0 } else { 16 };
        let combs = self.addends.len().div_ceil(COMMITMENT_TEETH);
        terms + pieces * (SPARSE_DIGITS as usize + 1) <= combs * each_comb
    }

    fn combs<V: Lanes>(&self) -> &CommitmentCombs {
        self.combs.get_or_init(|| CommitmentCombs::new::<V>(&self.addends))
    }
}

/// Tables of the multiples of fixed points, at most 20 KB for each.
pub(crate) struct Generators(GeneratorCombs);

impl Generators {
    /// Nothing if this thread uses the portable kernel.
    pub(crate) fn new(points: &Points) -> Option<Self> {
        with_lanes!(V => Self(GeneratorCombs::new::<V>(&points.0)))
    }

    /// Whether `<row, G> = Σ multiplier · point + Σ weight · Σ coefficient · point`, for a row no wider
    /// than the generators, multipliers within ±2^95 and weights within ±2^62. Nothing if this thread uses the portable kernel.
    pub(crate) fn vartime_equals(
        &self,
        row: &[Element],
        terms: &[(&Commitments, &[i128; GENERATION_PIECES])],
        pieces: &[(&Commitments, &Coefficients, i64)],
    ) -> Option<bool> {
        let pieces = pieces.iter().map(|&(points, row, weight)| (row, &points.addends[..], weight));
        let pieces = Vec::from_iter(pieces);
        with_lanes!(V => {
            let terms = terms.iter().map(|(points, by)| (points.combs::<V>(), &by[..]));
            sums::are_equal::<V>(&self.0, row, &Vec::from_iter(terms), &pieces)
        })
    }
}

/// The encoding of `2 k B` for each scalar `k`, in time independent of the scalars. Nothing if this
/// thread uses the portable kernel. The first call builds a table, which takes a few milliseconds.
pub(crate) fn encode_doubled_multiples(scalars: &[Scalar]) -> Option<Vec<[u8; POINT_BYTES]>> {
    static TABLE: OnceLock<base::Table> = OnceLock::new();
    with_lanes!(V => TABLE.get_or_init(base::Table::new::<V>).encode_doubles::<V>(scalars))
}
