//! The two sides of the check, as one sum of table entries. Each lane adds up its own share of the
//! entries, and the lanes meet only at the end.
//!
//! Both sides use Hamburg's signed comb. A comb has a few points as *teeth*, and holds their sums
//! with every choice of signs. Each tooth's multiplier is written as `Σ ± 2^i`, so that one entry
//! stands for one *column* `i` of all the teeth.

use std::cmp::Reverse;

use super::coordinate::Triple;
use super::edwards::{Affine, Point, normalise};
use super::lanes::{Lanes, MAX_LANES};
use crate::field::{Element, ORDER};

/// A generator's scalar is cut into eight words, one for each tooth.
const WORD_BITS: usize = 32;
const GENERATOR_TEETH: usize = 8;
/// A commitment's multiplier is short, so each tooth is another commitment. A generation's combs
/// serve about three checks, which do not pay for larger ones.
const COMMITMENT_TEETH: usize = 4;
const MAX_COLUMNS: usize = 3 * WORD_BITS;

/// The identity, made ready to be added.
const NO_ENTRY: Triple = Triple::small(1, 1, 0);

/// Combs of one size, one after another. An entry is `Σ ± tooth`, with the signs in the bits of its
/// index. The last sign is always plus: the other sums are these entries negated.
#[derive(Clone)]
pub(super) struct Combs<const TEETH: usize>(Vec<Triple>);

impl<const TEETH: usize> Combs<TEETH> {
    const ENTRIES: usize = 1 << (TEETH - 1);

    /// Makes `count` combs. `teeth` gives those of a vector of combs, from the number of the first.
    fn new<V: Lanes>(count: usize, teeth: impl Fn(usize) -> [Point<V>; TEETH]) -> Self {
        let mut sums = Vec::with_capacity(count.div_ceil(V::COUNT) * Self::ENTRIES);
        for teeth in (0..count).step_by(V::COUNT).map(teeth) {
            let (lower, first) = (&teeth[..TEETH - 1], sums.len());
            sums.push(lower.iter().fold(teeth[TEETH - 1], |sum, tooth| sum.sub(tooth)));
            for minus_to_plus in lower.iter().map(Point::double) {
                (first..sums.len()).for_each(|at| sums.push(sums[at].add(&minus_to_plus)));
            }
        }
        normalise(&mut sums);
        let mut entries = vec![NO_ENTRY; count * Self::ENTRIES];
        let vectors = entries.chunks_mut(V::COUNT * Self::ENTRIES);
        for (entries, sums) in vectors.zip(sums.chunks(Self::ENTRIES)) {
            for (index, sum) in sums.iter().enumerate() {
                let lanes = compiled_for!(V, Triple::split(sum.addend()));
                let combs = entries.chunks_mut(Self::ENTRIES);
                combs.zip(&lanes).for_each(|(comb, lane)| comb[index] = *lane);
            }
        }
        Self(entries)
    }

    fn iter(&self) -> impl Iterator<Item = &[Triple]> {
        self.0.chunks_exact(Self::ENTRIES)
    }
}

/// For each generator `G`, a comb with the teeth `2^(32 t) · 2 G`.
pub(super) type GeneratorCombs = Combs<GENERATOR_TEETH>;
pub(super) type CommitmentCombs = Combs<COMMITMENT_TEETH>;

impl GeneratorCombs {
    pub(super) fn of_generators<V: Lanes>(points: &[Affine]) -> Self {
        Self::new(points.len(), |first| {
            let mut teeth = [Point::<V>::gather(|lane| points.get(first + lane)).double(); _];
            for t in 1..GENERATOR_TEETH {
                teeth[t] = (0..WORD_BITS).fold(teeth[t - 1], |point, _| point.double());
            }
            teeth
        })
    }
}

impl CommitmentCombs {
    pub(super) fn of_commitments<V: Lanes>(points: &[Affine]) -> Self {
        Self::new(points.len().div_ceil(COMMITMENT_TEETH), |first| {
            std::array::from_fn(|t| {
                Point::<V>::gather(|lane| points.get((first + lane) * COMMITMENT_TEETH + t))
            })
        })
    }
}

/// Whether `<row, G> = Σ multiplier · commitment`. It tests twice that equation.
pub(super) fn are_equal<V: Lanes>(
    generators: &GeneratorCombs,
    row: &[Element],
    generations: &[(&CommitmentCombs, &[i128])],
) -> bool {
    let mut terms = Vec::with_capacity(row.len() + generations.len() * MAX_LANES);
    compiled_for!(V, {
        for (comb, &scalar) in generators.iter().zip(row) {
            terms.push(Term::of_generator(comb, scalar));
        }
        for (combs, multipliers) in generations {
            for (comb, multipliers) in combs.iter().zip(multipliers.as_chunks().0) {
                terms.push(Term::of_commitments(comb, multipliers));
            }
        }
    });
    let mut longest_first: Vec<_> = terms.iter().collect();
    longest_first.sort_unstable_by_key(|term| Reverse(term.columns));

    let mut sum = Point::<V>::identity();
    for column in (0..longest_first.first().map_or(0, |term| term.columns)).rev() {
        let begun = &longest_first[..longest_first.partition_point(|term| term.columns > column)];
        sum = sum.double();
        add_entries(&mut sum, begun, |term| {
            // Between two checks a node pushes much of the combs out of the cache.
            term.entry(term.signs[column.saturating_sub(1)]).0.prefetch();
            term.entry(term.signs[column])
        });
    }
    // The columns of a commitment add up to one more than its doubled multiplier.
    longest_first.retain(|term| term.comb.len() == CommitmentCombs::ENTRIES);
    add_entries(&mut sum, &longest_first, |term| term.entry(0));
    sum.lanes_cancel()
}

fn add_entries<'a, V: Lanes>(
    sum: &mut Point<V>,
    terms: &[&Term<'a>],
    entry: impl Fn(&Term<'a>) -> (&'a Triple, bool),
) {
    compiled_for!(V, {
        for terms in terms.chunks(V::COUNT) {
            let (mut entries, mut minus) = ([&NO_ENTRY; MAX_LANES], 0);
            for (lane, term) in terms.iter().enumerate() {
                let (entry, is_negated) = entry(term);
                (entries[lane], minus) = (entry, minus | u8::from(is_negated) << lane);
            }
            *sum = sum.add_signed(&Triple::join(|lane| entries[lane]), None, minus);
        }
    })
}

/// A comb and the multipliers of its teeth.
struct Term<'a> {
    comb: &'a [Triple],
    columns: usize,
    /// For each column, a bit for each tooth. One is plus.
    signs: [u8; MAX_COLUMNS],
}

impl<'a> Term<'a> {
    /// `k · 2 G`, with `k` written as `Σ ± 2^i` over all 256 places.
    #[inline(always)]
    fn of_generator(comb: &'a [Triple], mut k: Element) -> Self {
        // Only odd numbers have this form, and adding ℓ does not change the element.
        let (is_even, mut carry) = (!k[0] & 1, false);
        for (word, order) in k.iter_mut().zip(ORDER) {
            (*word, carry) = word.carrying_add(order * is_even, carry);
        }
        // The signs are the bits of (k − 1) / 2 + 2^255.
        let mut teeth = [0; GENERATOR_TEETH];
        for (word, above) in [k[1], k[2], k[3], 1].into_iter().enumerate() {
            let bits = u128::from(k[word] >> 1 | above << 63);
            (teeth[2 * word], teeth[2 * word + 1]) = (bits, bits >> WORD_BITS);
        }
        Self::new(comb, teeth, WORD_BITS)
    }

    /// `Σ (1 − 2 m) · C`, for multipliers `m` within ±2^95. In `n` columns, the signs of `1 − 2 m`
    /// are the bits of `2^(n − 1) − m`.
    #[inline(always)]
    fn of_commitments(comb: &'a [Triple], multipliers: &[i128; COMMITMENT_TEETH]) -> Self {
        let magnitudes = multipliers.iter().fold(0, |all, m| all | m.unsigned_abs());
        let bits = (u128::BITS - magnitudes.leading_zeros()) as usize;
        Self::new(comb, multipliers.map(|m| ((1 << bits) - m) as u128), bits + 1)
    }

    /// Gathers the bits of the teeth by column.
    #[inline(always)]
    fn new<const TEETH: usize>(comb: &'a [Triple], teeth: [u128; TEETH], columns: usize) -> Self {
        let mut signs = [0; MAX_COLUMNS];
        let words = &mut signs.as_chunks_mut::<WORD_BITS>().0[..columns.div_ceil(WORD_BITS)];
        for (word, signs) in words.iter_mut().enumerate() {
            let teeth = teeth.map(|bits| (bits >> (word * WORD_BITS)) as u32);
            for (column, signs) in signs.iter_mut().enumerate() {
                *signs = (0..TEETH).fold(0, |bits, t| bits | (teeth[t] >> column & 1) << t) as u8;
            }
        }
        Self { comb, columns, signs }
    }

    /// The entry for these signs, and whether it is to be negated.
    #[inline(always)]
    fn entry(&self, signs: u8) -> (&'a Triple, bool) {
        let (signs, entries) = (usize::from(signs), self.comb.len());
        let is_negated = signs & entries == 0;
        (&self.comb[(signs ^ usize::from(is_negated).wrapping_neg()) & (entries - 1)], is_negated)
    }
}
