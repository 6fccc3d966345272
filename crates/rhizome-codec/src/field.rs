//! Scalars modulo the ristretto255 group order ℓ, as they lie on the wire, and sums of rows of them
//! with small integer weights.
//!
//! dalek's `Scalar` unpacks, reduces and packs on every operation. Here a sum is kept unreduced,
//! column by column, and reduced once at the end.

use crypto_bigint::{Odd, U256};
use curve25519_dalek::Scalar;

use crate::Kernel;

/// Four little-endian words, below ℓ.
pub(crate) type Element = [u64; 4];

/// The size of one element of a piece's payload.
pub const ELEMENT_BYTES: usize = 32;

/// ℓ, which is 2^252 plus a number of 125 bits.
pub(crate) const ORDER: Element = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60];

#[inline]
pub(crate) fn from_bytes(bytes: &[u8; ELEMENT_BYTES]) -> Element {
    let words = bytes.as_chunks().0;
    std::array::from_fn(|index| u64::from_le_bytes(words[index]))
}

#[inline]
pub(crate) fn to_bytes(element: &Element) -> [u8; ELEMENT_BYTES] {
    let mut bytes = [0; ELEMENT_BYTES];
    bytes.copy_from_slice(element.map(u64::to_le_bytes).as_flattened());
    bytes
}

pub(crate) fn from_scalar(scalar: &Scalar) -> Element {
    from_bytes(scalar.as_bytes())
}

pub(crate) fn to_scalar(element: &Element) -> Scalar {
    Scalar::from_bytes_mod_order(to_bytes(element))
}

/// For a value within ±2^62: the lowest word of ℓ is larger, so nothing is borrowed.
#[inline]
pub(crate) fn from_integer(value: i64) -> Element {
    let (mut element, sign) = ([0; 4], (value >> 63) as u64);
    for (word, order) in element.iter_mut().zip(ORDER) {
        *word = order & sign;
    }
    element[0] = element[0].wrapping_add_signed(value);
    element
}

/// ℓ less the element, which for zero is not reduced.
#[inline]
pub(crate) fn negate(element: &Element) -> Element {
    let (mut negated, mut borrow) = (ORDER, false);
    for (word, &value) in negated.iter_mut().zip(element) {
        (*word, borrow) = word.borrowing_sub(value, borrow);
    }
    negated
}

/// The inverse of a public element, or zero for zero. dalek's takes several times as long.
pub(crate) fn vartime_invert(element: &Element) -> Scalar {
    const MODULUS: Odd<U256> = Odd::<U256>::from_be_hex(
        "1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed",
    );
    let inverse = U256::from_le_slice(&to_bytes(element)).invert_odd_mod_vartime(&MODULUS);
    Scalar::from_bytes_mod_order(inverse.unwrap_or(U256::ZERO).to_le_bytes().into())
}

/// The inverse of an integer `d` other than zero, within ±2^62. It is `(1 + t ℓ) / d`, for the `t`
/// that makes that whole, and finding `t` takes only numbers as small as `d`.
pub(crate) fn invert_integer(value: i64) -> Scalar {
    let divisor = u128::from(value.unsigned_abs());
    let rest = ORDER.iter().rev().fold(0, |rest, &word| (rest << 64 | u128::from(word)) % divisor);
    // Euclid's algorithm keeps each remainder equal to its factor times ℓ, modulo `d`.
    let (mut remainders, mut factors) = ([rest as i64, value.abs()], [1, 0]);
    while remainders[1] != 0 {
        let quotient = remainders[0] / remainders[1];
        let next = |[before, last]: [i64; 2]| [last, before - quotient * last];
        (remainders, factors) = (next(remainders), next(factors));
    }
    let (times, mut words, mut carry) = ((-factors[0]).rem_euclid(value.abs()) as u64, ORDER, 1);
    for word in &mut words {
        (*word, carry) = word.carrying_mul(times, carry);
    }
    for word in words.iter_mut().rev() {
        let part = u128::from(carry) << 64 | u128::from(*word);
        (*word, carry) = ((part / divisor) as u64, (part % divisor) as u64);
    }
    to_scalar(&if value < 0 { negate(&words) } else { words })
}

#[inline]
pub(crate) fn is_canonical(words: &Element) -> bool {
    words[3] < ORDER[3] || words.iter().rev().lt(ORDER.iter().rev())
}

/// `Σ columns[i] · 2^(64 i)` modulo ℓ. The sum must be below 2^314 in magnitude.
#[inline(always)]
pub(crate) fn reduce(columns: [i128; 4]) -> Element {
    // The top column alone gives the quotient nearly always, and then one pass of carries will do.
    let quotient = i128::from((columns[3] >> 60) as i64);
    let (words, top) = subtract_orders(columns, quotient);
    if top >> 60 == 0 { words } else { settle(words, top) }
}

/// Takes off `count` times ℓ and carries. Returns the words, and the top one again in full.
#[inline(always)]
fn subtract_orders(columns: [i128; 4], count: i128) -> (Element, i128) {
    let first = columns[0] - count * i128::from(ORDER[0] as i64);
    let second = columns[1] - count * i128::from(ORDER[1] as i64) + (first >> 64);
    let third = columns[2] + (second >> 64);
    let top = columns[3] - (count << 60) + (third >> 64);
    ([first as u64, second as u64, third as u64, top as u64], top)
}

/// Finishes a reduction whose result is negative, or 2^252 or more.
#[inline(never)]
fn settle(words: Element, top: i128) -> Element {
    let columns = |words: Element, top| [words[0].into(), words[1].into(), words[2].into(), top];
    let (words, top) = subtract_orders(columns(words, top), top >> 60);
    if top < 0 {
        subtract_orders(columns(words, top), -1).0
    } else if is_canonical(&words) {
        words
    } else {
        subtract_orders(columns(words, top), 1).0
    }
}

/// `Σ weight · row`, for at most 2^16 rows that lie one after another.
///
/// Words are multiplied in halves, which vector units can do.
pub(crate) fn small_sum(weights: &[i16], rows: &[Element], width: usize) -> Vec<Element> {
    let (mut lower, mut upper) = (vec![[0_u64; 4]; width], vec![[0_u64; 4]; width]);
    Kernel::current().vectorise(
        #[inline(always)]
        |_| {
            for (&weight, row) in weights.iter().zip(rows.chunks_exact(width)) {
                let (size, sign) =
                    (u64::from(weight.unsigned_abs()), i64::from(weight >> 15) as u64);
                let add =
                    |sum: u64, half: u64| sum.wrapping_add((half * size) ^ sign).wrapping_sub(sign);
                let sums = lower.as_flattened_mut().iter_mut().zip(upper.as_flattened_mut());
                for ((lower, upper), &word) in sums.zip(row.as_flattened()) {
                    (*lower, *upper) = (add(*lower, word & 0xffff_ffff), add(*upper, word >> 32));
                }
            }
        },
    );
    let column =
        |lower: u64, upper: u64| i128::from(lower as i64) + (i128::from(upper as i64) << 32);
    let columns =
        |(lower, upper): (Element, Element)| std::array::from_fn(|i| column(lower[i], upper[i]));
    lower.into_iter().zip(upper).map(columns).map(reduce).collect()
}
