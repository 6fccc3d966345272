//! Off x86-64 these types have no values, and dalek does all the curve arithmetic.

use curve25519_dalek::Scalar;

use crate::field::Element;
use crate::{Coefficients, GENERATION_PIECES, POINT_BYTES};

pub(crate) enum Points {}

impl Points {
    pub(crate) fn decode(_: &[[u8; POINT_BYTES]]) -> Option<Self> {
        None
    }
}

#[derive(Clone)]
pub(crate) enum Commitments {}

impl Commitments {
    pub(crate) fn new(points: &Points) -> Option<Self> {
        match *points {}
    }

    pub(crate) fn are_cheaper_by_piece(&self, _: usize, _: usize) -> bool {
        match *self {}
    }
}

pub(crate) enum Generators {}

impl Generators {
    pub(crate) fn new(points: &Points) -> Option<Self> {
        match *points {}
    }

    pub(crate) fn vartime_equals(
        &self,
        _: &[Element],
        _: &[(&Commitments, &[i128; GENERATION_PIECES])],
        _: &[(&Commitments, &Coefficients, i64)],
    ) -> Option<bool> {
        match *self {}
    }
}

pub(crate) fn encode_doubled_multiples(_: &[Scalar]) -> Option<Vec<[u8; POINT_BYTES]>> {
    None
}
