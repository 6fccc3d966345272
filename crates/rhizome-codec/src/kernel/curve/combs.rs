//! Tables for sums of points with dense multipliers: Hamburg's signed comb.
//!
//! A comb has a few points as *teeth*, and holds their sums with every choice of signs. Each tooth's
//! multiplier is written as `Σ ± 2^i`, so that one entry stands for one *column* `i` of all the teeth.

use super::coordinate::Triple;
use super::edwards::{Affine, NO_ADDEND, Point, normalise};
use super::lanes::{Lanes, MAX_LANES};
use crate::field::{Element, ORDER};

/// A generator's scalar is cut into five words, each with a tooth. The words are about as long as the
/// commitments' multipliers, whose doublings they share.
const WORD_BITS: usize = 51;
const WORDS: usize = 5;
/// One more tooth doubles a table, and the time to build it for a new producer. It would save a
/// tenth of the additions, which a cold cache takes back.
const MAX_TEETH: usize = 9;
/// A commitment's multiplier is short, so each tooth is another commitment. A generation's combs
/// serve about three checks, which do not pay for larger ones.
pub(super) const COMMITMENT_TEETH: usize = 4;

const PAGE_BYTES: usize = 4096;

/// Combs of one size, one after another. An entry is `Σ ± tooth`, with the signs in the bits of its
/// index. The last sign is always plus: the other sums are these entries negated.
#[derive(Clone)]
struct Combs {
    teeth: usize,
    entries: Vec<Triple>,
}

impl Combs {
    /// Gives each comb so many `teeth` of the points, which are addends, and the last comb the
    /// identity where they end.
    fn new<V: Lanes>(points: &[Triple], teeth: usize) -> Self {
        let (count, len) = (points.len().div_ceil(teeth), 1 << (teeth - 1));
        let mut sums = Vec::with_capacity(count.div_ceil(V::COUNT) * len);
        for points in points.chunks(V::COUNT * teeth) {
            let tooth = |t| {
                Point::<V>::from_addends(|lane| points.get(lane * teeth + t).unwrap_or(&NO_ADDEND))
            };
            let (lower, first) = ((0..teeth - 1).map(tooth), sums.len());
            sums.push(lower.clone().fold(tooth(teeth - 1), |sum, tooth| sum.sub(&tooth)));
            for minus_to_plus in lower.map(Point::doubled) {
                (first..sums.len()).for_each(|at| sums.push(sums[at].add(&minus_to_plus)));
            }
        }
        normalise(&mut sums);
        let mut entries = vec![NO_ADDEND; count * len];
        for (entries, sums) in entries.chunks_mut(V::COUNT * len).zip(sums.chunks(len)) {
            for (index, sum) in sums.iter().enumerate() {
                let lanes = sum.scatter_addends().0;
                entries.chunks_mut(len).zip(&lanes).for_each(|(comb, lane)| comb[index] = *lane);
            }
        }
        Self { teeth, entries }
    }

    fn iter(&self) -> impl Iterator<Item = &[Triple]> {
        self.entries.chunks_exact(1 << (self.teeth - 1))
    }
}

/// The teeth are `2^(51 w) · 2 G` for each word `w` of each generator `G`, in that order.
pub(super) struct GeneratorCombs(Combs);

impl GeneratorCombs {
    pub(super) fn new<V: Lanes>(points: &[Affine]) -> Self {
        let mut shifted = Vec::new();
        for points in points.chunks(V::COUNT) {
            let mut point = Point::<V>::gather(|lane| points.get(lane)).doubled();
            shifted.push(point);
            for _ in 1..WORDS {
                (0..WORD_BITS).for_each(|_| point.double());
                shifted.push(point);
            }
        }
        normalise(&mut shifted);
        let shifted = Vec::from_iter(shifted.iter().map(|point| point.scatter_addends().0));
        let tooth = |at: usize| {
            let (generator, word) = (at / WORDS, at % WORDS);
            shifted[generator / V::COUNT * WORDS + word][generator % V::COUNT]
        };
        let teeth = Vec::from_iter((0..points.len() * WORDS).map(tooth));
        // Few generators get one vector of combs, since fewer would take as many additions.
        Self(Combs::new::<V>(&teeth, teeth.len().div_ceil(MAX_LANES).min(MAX_TEETH)))
    }

    /// Appends the terms of `2 <row, G>`.
    #[inline(always)]
    pub(super) fn push_terms<'a>(&'a self, row: &[Element], terms: &mut Vec<Term<'a>>) {
        // A generator's teeth may lie in two combs, and only all five together can stand for zero.
        // So the row is padded until it ends where a comb does, or the combs end.
        let (Self(combs), padding) = (self, std::iter::repeat(&[0; 4]));
        let len = (row.len()..).find(|len| (len * WORDS).is_multiple_of(combs.teeth));
        let scalars = row.iter().chain(padding).take(len.unwrap_or_default());
        // The processor looks up many pages at once, but in the sum it would wait for each in turn.
        combs.entries.iter().step_by(PAGE_BYTES / size_of::<Triple>()).for_each(Triple::prefetch);
        let words = Vec::from_iter(scalars.map(|&scalar| signs_of(scalar)));
        for (comb, teeth) in combs.iter().zip(words.as_flattened().chunks(combs.teeth)) {
            terms.push(Term::new(comb, teeth, WORD_BITS));
        }
    }
}

#[derive(Clone)]
pub(super) struct CommitmentCombs(Combs);

impl CommitmentCombs {
    pub(super) fn new<V: Lanes>(addends: &[Triple]) -> Self {
        Self(Combs::new::<V>(addends, COMMITMENT_TEETH))
    }

    /// Appends terms that add up to `−2 Σ multiplier · commitment`, plus the `excess` entries.
    #[inline(always)]
    pub(super) fn push_terms<'a>(
        &'a self,
        multipliers: &[i128],
        terms: &mut Vec<Term<'a>>,
        excess: &mut Vec<&'a Triple>,
    ) {
        for (comb, multipliers) in self.0.iter().zip(multipliers.as_chunks().0) {
            terms.push(Term::of_commitments(comb, multipliers));
            excess.extend(comb.last());
        }
    }
}

/// The words of `k`, written as `Σ ± 2^i` over 255 places. A one is a plus, and the bits above a
/// word's 51 mean nothing.
#[inline(always)]
fn signs_of(mut k: Element) -> [u128; WORDS] {
    // Only odd numbers have this form, and adding ℓ does not change the element.
    let (is_even, mut carry) = (!k[0] & 1, false);
    for (word, order) in k.iter_mut().zip(ORDER) {
        (*word, carry) = word.carrying_add(order * is_even, carry);
    }
    // The signs are the bits of (k − 1) / 2 + 2^254.
    let [a, b, c, d] = k;
    [a >> 1, a >> 52 | b << 12, b >> 39 | c << 25, c >> 26 | d << 38, d >> 13 | 1 << 50]
        .map(u128::from)
}

/// A comb and the multipliers of its teeth.
pub(super) struct Term<'a> {
    comb: &'a [Triple],
    pub(super) columns: usize,
    /// For each column, twice the index of its entry, plus one if the entry is to be negated.
    /// Column `64 h + 16 q + n` has quarter `q` of `picks[h][n]`.
    picks: [[u64; 16]; 2],
}

impl<'a> Term<'a> {
    /// `Σ (1 − 2 m) · C`, for multipliers `m` within ±2^95. In `n` columns, the signs of `1 − 2 m`
    /// are the bits of `2^(n − 1) − m`.
    #[inline(always)]
    fn of_commitments(comb: &'a [Triple], multipliers: &[i128; COMMITMENT_TEETH]) -> Self {
        let magnitudes = multipliers.iter().fold(0, |all, m| all | m.unsigned_abs());
        let bits = (u128::BITS - magnitudes.leading_zeros()) as usize;
        Self::new(comb, &multipliers.map(|m| ((1 << bits) - m) as u128), bits + 1)
    }

    /// Gathers the bits of the teeth by column.
    #[inline(always)]
    fn new(comb: &'a [Triple], teeth: &[u128], columns: usize) -> Self {
        let mut picks = [[0; 16]; 2];
        // The compiler vectorises a loop over unknown shifts, but not one over constants.
        let shifts =
            std::hint::black_box(&[0_u64, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]);
        let (lower, last) = (&teeth[..teeth.len() - 1], teeth[teeth.len() - 1]);
        for (half, picks) in picks[..columns.div_ceil(64)].iter_mut().enumerate() {
            // Where the last sign is minus, the entry with all the opposite signs is negated.
            for bits in lower.iter().rev().map(|tooth| tooth ^ !last).chain([!last]) {
                let bits = (bits >> (64 * half)) as u64;
                for (pick, shift) in picks.iter_mut().zip(shifts) {
                    *pick = *pick << 1 | bits >> shift & 0x0001_0001_0001_0001;
                }
            }
        }
        Self { comb, columns, picks }
    }

    /// The entry of a column, and whether it is to be negated.
    #[inline(always)]
    pub(super) fn entry(&self, column: usize) -> (&'a Triple, bool) {
        let pick = usize::from((self.picks[column / 64][column % 16] >> (column & 48)) as u16);
        (&self.comb[pick / 2], pick % 2 == 1)
    }
}
