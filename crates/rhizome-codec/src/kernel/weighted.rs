//! Sums of rows with integer weights, kept unreduced until the end.

use super::prefetch;
use super::words::{Words, with_words};
use crate::field::{self, Element};

/// A word is multiplied in three parts and a weight in two, which leaves each product room to be
/// added up.
const WORD_PART_BITS: u32 = 22;
const WEIGHT_PART_BITS: u32 = 25;
/// Each row is fetched two cache lines ahead.
const AHEAD: usize = 16;

/// `Σ weight · row`, for at most 2^16 terms. Each weight must be within ±2^56, and their magnitudes
/// must add up to less than 2^61. A row shorter than `width` counts as padded with zeros.
pub(crate) fn weighted_sum(width: usize, terms: &[(i64, &[Element])]) -> Vec<Element> {
    let mut sum = Vec::with_capacity(width + 1);
    with_words!(W => for first in (0..width).step_by(2) {
        let mut columns = [[0; 4]; 2];
        for (vector, columns) in columns.as_flattened_mut().chunks_mut(W::COUNT).enumerate() {
            sum_words::<W>(terms, 4 * first + vector * W::COUNT, columns);
        }
        sum.extend(columns.map(field::reduce));
    });
    sum.truncate(width);
    sum
}

/// Adds the weighted words from `start` on to the `columns`, one for each lane.
#[inline(always)]
fn sum_words<W: Words>(terms: &[(i64, &[Element])], start: usize, columns: &mut [i128]) {
    let (mut sums, mask) = ([[W::splat(0); 2]; 3], W::splat((1 << WORD_PART_BITS) - 1));
    for &(weight, row) in terms {
        let rest = row.as_flattened().get(start..).unwrap_or_default();
        prefetch(rest.get(AHEAD..=AHEAD).unwrap_or_default());
        let words = if rest.len() >= W::COUNT {
            W::load(rest)
        } else {
            W::load(&std::array::from_fn::<_, 8, _>(|at| rest.get(at).copied().unwrap_or(0)))
        };
        let low = W::splat(weight as u64 % (1 << WEIGHT_PART_BITS));
        let high = W::splat((weight >> WEIGHT_PART_BITS) as u64);
        unroll!(i in [0, 1, 2] {
            let part = words.right(i as u32 * WORD_PART_BITS).and(mask);
            sums[i] = [sums[i][0].add(part.times(low)), sums[i][1].add(part.times(high))];
        });
    }
    unroll!(i in [0, 1, 2] { unroll!(j in [0, 1] {
        let (mut lanes, shift) = ([0; 8], i as u32 * WORD_PART_BITS + j as u32 * WEIGHT_PART_BITS);
        sums[i][j].store(&mut lanes);
        for (column, lane) in columns.iter_mut().zip(lanes) {
            *column += i128::from(lane as i64) << shift;
        }
    }); });
}
