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
mod coordinate;
#[forbid(unsafe_code)]
mod edwards;
mod ifma;
#[forbid(unsafe_code)]
mod lanes;
#[forbid(unsafe_code)]
mod sums;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use curve25519_dalek::Scalar;

use super::{Instructions, Kernel};
use crate::field::Element;
use crate::{GENERATION_PIECES, POINT_BYTES};
use edwards::Affine;
use sums::{CommitmentCombs, GeneratorCombs};

/// Decoded ristretto255 points.
pub(crate) struct Points(Vec<Affine>);

impl Points {
    /// Nothing if an encoding is invalid, or if this thread uses the portable kernel.
    pub(crate) fn decode(encoded: &[[u8; POINT_BYTES]]) -> Option<Self> {
        with_lanes!(V => Affine::decode::<V>(encoded))?.map(Self)
    }
}

/// Tables of the sums of a generation's commitments, 256 bytes for each.
#[derive(Clone)]
pub(crate) struct Commitments(CommitmentCombs);

impl Commitments {
    /// Nothing if this thread uses the portable kernel.
    pub(crate) fn new(points: &Points) -> Option<Self> {
        with_lanes!(V => Self(CommitmentCombs::new::<V>(&points.0)))
    }
}

/// Tables of the multiples of fixed points, at most 36 KB for each.
pub(crate) struct Generators(GeneratorCombs);

impl Generators {
    /// Nothing if this thread uses the portable kernel.
    pub(crate) fn new(points: &Points) -> Option<Self> {
        with_lanes!(V => Self(GeneratorCombs::new::<V>(&points.0)))
    }

    /// Whether `<row, G> = Σ multiplier · point`, for a row no wider than the generators and
    /// multipliers within ±2^95. Nothing if this thread uses the portable kernel.
    pub(crate) fn vartime_equals(
        &self,
        row: &[Element],
        terms: &[(&Commitments, &[i128; GENERATION_PIECES])],
    ) -> Option<bool> {
        let terms: Vec<_> = terms.iter().map(|(points, by)| (&points.0, &by[..])).collect();
        with_lanes!(V => sums::are_equal::<V>(&self.0, row, &terms))
    }
}

/// The encoding of `2 k B` for each scalar `k`, in time independent of the scalars. Nothing if this
/// thread uses the portable kernel. The first call builds a table, which takes a few milliseconds.
pub(crate) fn encode_doubled_multiples(scalars: &[Scalar]) -> Option<Vec<[u8; POINT_BYTES]>> {
    static TABLE: OnceLock<base::Table> = OnceLock::new();
    with_lanes!(V => TABLE.get_or_init(base::Table::new::<V>).encode_doubles::<V>(scalars))
}
