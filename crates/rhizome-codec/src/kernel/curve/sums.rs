//! The two sides of the check. Each lane sums its own points, and the lanes meet only at the end.

use super::coordinate::{Coordinate, Triple};
use super::edwards::{Addend, Affine, Point, normalise};
use super::lanes::{Lanes, MAX_LANES, mask};
use crate::field::{Element, ORDER};

/// A comb reads a scalar as eight rows of 32 bits, and adds one table entry for each column.
const TEETH: usize = 8;
const COLUMNS: usize = 32;
const ENTRIES: usize = 1 << (TEETH - 1);
/// The identity, made ready to be added.
const NO_ENTRY: Triple = Triple::small(1, 1, 0);

/// Short multipliers are read in digits of three bits, from −4 to 3.
const DIGIT_BITS: usize = 3;
/// A four in every digit. With it added, plain octal digits are the signed ones plus four.
const DIGIT_BIAS: i128 = (1 << 126) / 7 * 4;

/// The most points that share their doublings, which keeps their multiples within 160 KB.
const POINTS_AT_ONCE: usize = 256;

/// A point and its multiplier.
pub(super) type Term<'a> = (&'a Affine, i128);

/// Whether `<row, G> = Σ multiplier · point`.
pub(super) fn are_equal<V: Lanes>(combs: &[Comb], row: &[Element], terms: &[Term<'_>]) -> bool {
    let part = |row, terms| compiled_for!(V, difference::<V>(combs, row, terms));
    let mut parts = terms.chunks(POINTS_AT_ONCE);
    let first = part(row, parts.next().unwrap_or_default());
    parts.fold(first, |sum, terms| sum.add(&part(&[], terms))).lanes_cancel()
}

/// Hamburg's signed comb for one point. An entry is `Σ ± 2^(32 t) G` over the teeth `t`, with the
/// signs in the bits of its index. The last sign is always plus: the rest are these entries negated.
pub(super) struct Comb([Triple; ENTRIES]);

impl Comb {
    /// A comb for each point, for as many as there are lanes.
    pub(super) fn for_each<V: Lanes>(points: &[Affine]) -> Vec<Self> {
        let mut teeth = [Point::<V>::gather(|lane| points.get(lane)); TEETH];
        for t in 1..TEETH {
            teeth[t] = (0..COLUMNS).fold(teeth[t - 1], |point, _| point.double());
        }
        let [lower @ .., last] = &teeth;
        let mut entries = Vec::with_capacity(ENTRIES);
        entries.push(lower.iter().fold(*last, |sum, tooth| sum.sub(tooth)));
        for tooth in lower {
            let minus_to_plus = tooth.double();
            for entry in 0..entries.len() {
                entries.push(entries[entry].add(&minus_to_plus));
            }
        }
        normalise(&mut entries);
        let mut combs: Vec<_> = points.iter().map(|_| Self([NO_ENTRY; ENTRIES])).collect();
        for (index, entry) in entries.iter().enumerate() {
            let lanes = compiled_for!(V, Triple::split(entry.addend()));
            combs.iter_mut().zip(lanes).for_each(|(comb, lane)| comb.0[index] = lane);
        }
        combs
    }

    /// The entry for these signs, which is to be subtracted if the last of them is minus.
    #[inline(always)]
    fn entry(&self, signs: u8) -> &Triple {
        &self.0[usize::from(signs ^ (signs >> 7).wrapping_sub(1)) % ENTRIES]
    }
}

/// `<row, G> − Σ multiplier · point`, with one chain of doublings for both. The short side is Straus's
/// method, for each vector of points over only as many digits as its largest multiplier has.
#[inline(always)]
fn difference<V: Lanes>(combs: &[Comb], row: &[Element], terms: &[Term<'_>]) -> Point<V> {
    let mut scalars = Vec::with_capacity(row.len());
    for (comb, &scalar) in combs.iter().zip(row) {
        scalars.push((comb, column_signs(scalar)));
    }
    let groups: Vec<_> = (terms.chunks(V::COUNT))
        .map(|group| (group, Multiples::new(group), digit_count(group)))
        .collect();
    let digits = groups.iter().map(|&(.., digits)| digits).max().unwrap_or(1);

    let mut sum = Point::identity();
    for bit in (0..COLUMNS.max((digits - 1) * DIGIT_BITS + 1)).rev() {
        sum = sum.double();
        if bit < COLUMNS {
            for group in scalars.chunks(V::COUNT) {
                sum = add_column(&sum, group, bit);
            }
        }
        if bit.is_multiple_of(DIGIT_BITS) {
            for (group, multiples, digits) in &groups {
                if bit / DIGIT_BITS < *digits {
                    sum = multiples.subtract_digit(&sum, group, bit);
                }
            }
        }
    }
    sum
}

/// How many digits the largest of these multipliers has, and at least one.
fn digit_count(terms: &[Term<'_>]) -> usize {
    let largest = terms.iter().map(|(_, by)| by.unsigned_abs()).max().unwrap_or(0);
    // Two bits more leave room for the sign, and for the carry out of the digits below.
    ((u128::BITS - largest.leading_zeros()) as usize + 2).div_ceil(DIGIT_BITS)
}

#[inline(always)]
fn add_column<V: Lanes>(
    sum: &Point<V>,
    group: &[(&Comb, [u8; COLUMNS])],
    column: usize,
) -> Point<V> {
    let (mut entries, mut minus) = ([&NO_ENTRY; MAX_LANES], 0);
    for (lane, (comb, signs)) in group.iter().enumerate() {
        entries[lane] = comb.entry(signs[column]);
        minus |= !signs[column] >> 7 << lane;
        // Between two checks a node pushes much of the table out of the cache.
        comb.entry(signs[column.saturating_sub(1)]).prefetch();
    }
    sum.add_signed(&Triple::join(|lane| entries[lane]), None, minus)
}

/// Writes a scalar as `Σ ± 2^i` over all 256 places, and gathers the signs by column. One is plus.
#[inline(always)]
fn column_signs(mut k: Element) -> [u8; COLUMNS] {
    // Only odd numbers have this form, and adding ℓ does not change the element.
    let (is_even, mut carry) = (!k[0] & 1, false);
    for (word, order) in k.iter_mut().zip(ORDER) {
        (*word, carry) = word.carrying_add(order * is_even, carry);
    }
    // The signs are the bits of (k − 1) / 2 + 2^255.
    let mut rows = [0_u32; TEETH];
    for (word, above) in [k[1], k[2], k[3], 1].into_iter().enumerate() {
        let bits = k[word] >> 1 | above << 63;
        (rows[2 * word], rows[2 * word + 1]) = (bits as u32, (bits >> 32) as u32);
    }
    let mut signs = [0; COLUMNS];
    for (column, signs) in signs.iter_mut().enumerate() {
        *signs = (0..TEETH).fold(0, |bits, t| bits | (rows[t] >> column & 1) << t) as u8;
    }
    signs
}

/// One to four times the point in each lane, each with its z.
struct Multiples<V>([(Addend<V>, Coordinate<V>); 4]);

impl<V: Lanes> Multiples<V> {
    fn new(terms: &[Term<'_>]) -> Self {
        let once = Point::gather(|lane| terms.get(lane).map(|term| term.0));
        let (addend, twice) = (once.addend(), once.double());
        let thrice = compiled_for!(V, twice.add_signed(&addend, None, 0));
        let ready = |point: &Point<V>| (point.addend(), point.z);
        Self([(addend, once.z), ready(&twice), ready(&thrice), ready(&twice.double())])
    }

    /// Takes from `sum` each lane's multiple for the digit of its term that starts at `bit`.
    #[inline(always)]
    fn subtract_digit(&self, sum: &Point<V>, terms: &[Term<'_>], bit: usize) -> Point<V> {
        let mut digits = [0; MAX_LANES];
        for (digit, (_, by)) in digits.iter_mut().zip(terms) {
            *digit = ((by + DIGIT_BIAS) >> bit & 7) as i8 - 4;
        }
        let (addend, z) = self.select(digits);
        sum.add_signed(&addend, Some(&z), mask::<V>(|lane| digits[lane] > 0))
    }

    /// In each lane, the multiple for the magnitude of its digit.
    #[inline(always)]
    fn select(&self, digits: [i8; MAX_LANES]) -> (Addend<V>, Coordinate<V>) {
        let (one, zero) = (Coordinate::one(), Coordinate::zero());
        let (mut chosen, mut chosen_z) = ([one, one, zero], one);
        for (magnitude, (addend, z)) in (1..).zip(&self.0) {
            let lanes = mask::<V>(|lane| digits[lane].unsigned_abs() == magnitude);
            unroll!(i in [0, 1, 2] { chosen[i] = chosen[i].replace(lanes, addend[i]) });
            chosen_z = chosen_z.replace(lanes, *z);
        }
        (chosen, chosen_z)
    }
}
