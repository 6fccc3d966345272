//! The two sides of the check, as one sum of [`combs`](super::combs)' entries and
//! [`pieces`](super::pieces)' points. Each lane adds up its own share of them, and the lanes meet
//! only at the end.

use std::cmp::Reverse;

use super::combs::{CommitmentCombs, GeneratorCombs};
use super::coordinate::{Single, Triple};
use super::edwards::{NO_ADDEND, Point};
use super::lanes::{Lanes, MAX_LANES};
use super::pieces::{PiecePoints, Weighted};
use crate::field::Element;

/// Whether `<row, G> = Σ multiplier · commitment + Σ weight · piece`. It tests twice that equation.
pub(super) fn are_equal<V: Lanes>(
    generators: &GeneratorCombs,
    row: &[Element],
    generations: &[(&CommitmentCombs, &[i128])],
    pieces: &[Weighted<'_>],
) -> bool {
    let mut terms = Vec::with_capacity(row.len() + generations.len() * MAX_LANES);
    // The columns of a commitment add up to one more than its doubled multiplier, and these take that off.
    let mut corrections = Vec::with_capacity(generations.len() * MAX_LANES);
    compiled_for!(V, {
        generators.push_terms(row, &mut terms);
        for (combs, multipliers) in generations {
            combs.push_terms(multipliers, &mut terms, &mut corrections);
        }
    });
    let mut longest_first: Vec<_> = terms.iter().collect();
    longest_first.sort_unstable_by_key(|term| Reverse(term.columns));
    let pieces = PiecePoints::new::<V>(pieces);

    let mut sum = Sum::<V>::new();
    let columns = longest_first.first().map_or(0, |term| term.columns).max(pieces.places() + 1);
    for column in (0..columns).rev() {
        for term in longest_first.iter().take_while(|term| term.columns > column) {
            // Between two checks a node pushes much of the combs out of the cache.
            term.entry(column.saturating_sub(1)).0.prefetch();
            let (entry, is_negated) = term.entry(column);
            sum.push(entry, &Single::ONE, is_negated);
        }
        // A piece counts −2 times its weight.
        for &digit in column.checked_sub(1).map_or(&[][..], |place| pieces.digits(place)) {
            let (addend, z, is_negative) = pieces.point(digit);
            sum.has_z = true;
            sum.push(addend, z, !is_negative);
        }
        if column > 0 {
            sum.flush();
            sum.point.double();
        }
    }
    corrections.into_iter().for_each(|entry| sum.push(entry, &Single::ONE, true));
    sum.flush();
    sum.point.lanes_cancel()
}

/// A sum in each lane, and the addends that wait until there is one for every lane.
struct Sum<'a, V> {
    point: Point<V>,
    waiting: usize,
    addends: [&'a Triple; MAX_LANES],
    zs: [&'a Single; MAX_LANES],
    /// Whether any z may be other than one, which costs a product.
    has_z: bool,
    minus: u8,
}

impl<'a, V: Lanes> Sum<'a, V> {
    fn new() -> Self {
        let (addends, zs) = ([&NO_ADDEND; MAX_LANES], [&Single::ONE; MAX_LANES]);
        Self { point: Point::identity(), waiting: 0, addends, zs, has_z: false, minus: 0 }
    }

    #[inline(always)]
    fn push(&mut self, addend: &'a Triple, z: &'a Single, is_negated: bool) {
        let lane = self.waiting % MAX_LANES;
        (self.addends[lane], self.zs[lane]) = (addend, z);
        self.minus |= u8::from(is_negated) << lane;
        self.waiting += 1;
        if self.waiting == V::COUNT {
            self.flush();
        }
    }

    #[inline(always)]
    fn flush(&mut self) {
        if self.waiting == 0 {
            return;
        }
        for lane in self.waiting..V::COUNT {
            (self.addends[lane], self.zs[lane]) = (&NO_ADDEND, &Single::ONE);
        }
        self.point.add_each(&self.addends, self.has_z.then_some(&self.zs), self.minus);
        (self.waiting, self.has_z, self.minus) = (0, false, 0);
    }
}
