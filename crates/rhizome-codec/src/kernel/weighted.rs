//! Sums of rows with integer weights, kept unreduced until the end.

use super::prefetch;
use super::words::{Words, with_words};
use crate::field::{self, Element};

/// A word is multiplied in halves and a weight in two parts of at most this size, so that
/// [`AT_ONCE`] products add up in 64 bits.
const WEIGHT_PART_BITS: u32 = 26;
const AT_ONCE: usize = 64;
/// The words of two elements fill a cache line, and each row is fetched two lines ahead.
const WORDS: usize = 8;
const AHEAD: usize = 2;

/// A row and its weight.
struct Term<'a> {
    words: &'a [u64],
    /// The parts of the weight's magnitude, and all ones if it is negative.
    parts: [u64; 2],
    flip: u64,
}

/// `Σ weight · row`. Each weight must be below 2^52 in magnitude, and together they must be at most
/// 2^61. A row shorter than `width` counts as padded with zeros.
pub(crate) fn weighted_sum(width: usize, terms: &[(i64, &[Element])]) -> Vec<Element> {
    // A flipped word is 2^64 − 1 less the word.
    let flipped: i128 = terms.iter().map(|&(weight, _)| i128::from(weight.min(0))).sum();
    let mut columns = vec![[flipped * i128::from(u64::MAX); WORDS]; width.div_ceil(2)];
    let mut some = Vec::with_capacity(terms.len().min(AT_ONCE));
    for terms in terms.chunks(AT_ONCE) {
        some.clear();
        for &(weight, row) in terms {
            let (size, words) = (weight.unsigned_abs(), row.as_flattened());
            prefetch(words.get(..AHEAD * WORDS).unwrap_or_default());
            let parts = [size % (1 << WEIGHT_PART_BITS), size >> WEIGHT_PART_BITS];
            some.push(Term { words, parts, flip: (weight >> 63) as u64 });
        }
        with_words!(W => for (line, columns) in columns.iter_mut().enumerate() {
            add_line::<W>(&some, line, columns);
        });
    }
    columns.as_flattened().as_chunks().0[..width].iter().copied().map(field::reduce).collect()
}

/// Adds the weighted words of one cache line to their `columns`.
#[inline(always)]
fn add_line<W: Words>(terms: &[Term<'_>], line: usize, columns: &mut [i128; WORDS]) {
    let mut sums = [[[W::splat(0); 2]; 2]; WORDS];
    for term in terms {
        let (rest, mut padded) = (term.words.get(line * WORDS..).unwrap_or_default(), [0; WORDS]);
        prefetch(rest.get(AHEAD * WORDS..=AHEAD * WORDS).unwrap_or_default());
        let words = match rest.first_chunk::<WORDS>() {
            Some(words) => words,
            None => {
                // An odd width ends with one element.
                if let Some(element) = rest.first_chunk::<4>() {
                    padded[..4].copy_from_slice(element);
                }
                &padded
            }
        };
        for (part, sums) in sums[..WORDS / W::COUNT].iter_mut().enumerate() {
            let words = W::load(&words[part * W::COUNT..]).xor(W::splat(term.flip));
            unroll!(i in [0, 1] { unroll!(j in [0, 1] {
                let product = words.right(32 * i as u32).unsigned_times(W::splat(term.parts[j]));
                sums[i][j] = sums[i][j].add(product);
            }); });
        }
    }
    unroll!(i in [0, 1] { unroll!(j in [0, 1] {
        let (mut lanes, shift) = ([0; WORDS], 32 * i as u32 + j as u32 * WEIGHT_PART_BITS);
        for (part, sums) in sums[..WORDS / W::COUNT].iter().enumerate() {
            sums[i][j].store(&mut lanes[part * W::COUNT..]);
        }
        for (column, lane) in columns.iter_mut().zip(lanes) {
            *column += i128::from(lane) << shift;
        }
    }); });
}
