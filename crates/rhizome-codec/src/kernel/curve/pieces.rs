//! The commitments' side of a check, piece by piece.
//!
//! A piece whose coefficients are few and small has its own commitment `Σ cᵢ Cᵢ` after as few
//! additions. Each digit of its weight then takes one more, and no table is needed.

use std::cmp::Reverse;

use super::coordinate::{Single, Triple};
use super::edwards::{NO_ADDEND, Point};
use super::lanes::{Lanes, MAX_LANES};
use crate::kernel::bits;
use crate::{Coefficients, weights};

/// A piece's coefficients, the commitments of its generation as addends, and its weight.
pub(super) type Weighted<'a> = (&'a Coefficients, &'a [Triple], i64);

/// The commitments of some pieces, and where the digits of their weights are.
pub(super) struct PiecePoints {
    /// Each as an addend, and its z.
    points: Vec<(Triple, Single)>,
    /// For each place, twice the index of each point that has a digit there, plus one if that is −1.
    places: Vec<u32>,
    counts: [u32; u64::BITS as usize],
}

impl PiecePoints {
    /// Weights must be within ±2^62.
    pub(super) fn new<V: Lanes>(pieces: &[Weighted<'_>]) -> Self {
        let (mut terms, mut sums) = (Vec::new(), Vec::with_capacity(pieces.len()));
        compiled_for!(V, {
            terms.reserve(pieces.len() * crate::GENERATION_PIECES);
            for &(coefficients, commitments, weight) in pieces {
                let (start, values) = (terms.len(), coefficients.as_array());
                for (at, commitment) in
                    bits(coefficients.support()).map_while(|at| Some((at, commitments.get(at)?)))
                {
                    commitment.prefetch();
                    let term = (commitment, values[at] < 0);
                    terms.extend(std::iter::repeat_n(term, values[at].unsigned_abs().into()));
                }
                if terms.len() > start {
                    sums.push((start..terms.len(), weight));
                }
            }
        });
        // The lanes of a vector then end at about the same time.
        sums.sort_unstable_by_key(|(range, _)| Reverse(range.len()));

        let mut points = Vec::with_capacity(sums.len().next_multiple_of(V::COUNT));
        for sums in sums.chunks(V::COUNT) {
            let mut lanes = [&[][..]; MAX_LANES];
            lanes.iter_mut().zip(sums).for_each(|(lane, (range, _))| *lane = &terms[range.clone()]);
            add_up::<V>(&lanes, &mut points);
        }

        let (mut places, mut counts) = (vec![0; u64::BITS as usize * points.len()], [0; _]);
        for (index, (range, weight)) in (0..).zip(sums) {
            let (_, is_negated) = terms[range.start];
            let [plus, minus] = weights::digits(if is_negated { -weight } else { weight });
            let mut digits = plus | minus;
            while digits != 0 {
                let place = digits.trailing_zeros() as usize;
                places[place * points.len() + counts[place] as usize] =
                    2 * index + (minus >> place & 1) as u32;
                counts[place] += 1;
                digits &= digits - 1;
            }
        }
        Self { points, places, counts }
    }

    /// One more than the highest place of any digit.
    pub(super) fn places(&self) -> usize {
        self.counts.iter().rposition(|&count| count != 0).map_or(0, |place| place + 1)
    }

    /// The digits at a place, for [`point`](Self::point).
    #[inline(always)]
    pub(super) fn digits(&self, place: usize) -> &[u32] {
        let Some(&count) = self.counts.get(place) else { return &[] };
        &self.places[place * self.points.len()..][..count as usize]
    }

    /// A digit's point as an addend, its z, and whether the digit is −1.
    #[inline(always)]
    pub(super) fn point(&self, digit: u32) -> (&Triple, &Single, bool) {
        let (addend, z) = &self.points[digit as usize / 2];
        (addend, z, digit % 2 == 1)
    }
}

/// Appends the sum of each lane's addends, negated if the first of them is. The first lane is the longest.
fn add_up<V: Lanes>(lanes: &[&[(&Triple, bool)]; MAX_LANES], points: &mut Vec<(Triple, Single)>) {
    let term = |lane: usize, at: usize| *lanes[lane].get(at).unwrap_or(&(&NO_ADDEND, false));
    let mut sum = Point::<V>::from_addends(|lane| term(lane, 0).0);
    for at in 1..lanes[0].len() {
        let (mut addends, mut minus) = ([&NO_ADDEND; MAX_LANES], 0);
        for (lane, addend) in addends.iter_mut().enumerate().take(V::COUNT) {
            let (term, first) = (term(lane, at), term(lane, 0));
            (*addend, minus) = (term.0, minus | u8::from(term.1 != first.1) << lane);
        }
        sum.add_each(&addends, None, minus);
    }
    let (addends, zs) = sum.scatter_addends();
    points.extend(addends.into_iter().zip(zs).take(V::COUNT));
}
