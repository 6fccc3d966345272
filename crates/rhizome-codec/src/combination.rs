//! Choosing a random combination of rows, on coefficients alone.
//!
//! Multipliers of −1, 0 and 1 keep coefficients small and need no multiplication, and across many
//! rows they are random enough. Across a few they repeat themselves, so there they go up to ±4.
//! `journal/mixing.md` has the measurements.

use std::ops::RangeInclusive;

use rand::{Rng, RngExt};

use crate::{Coefficients, GENERATION_PIECES, Kernel};

/// When a relay uses the larger multipliers: on so many rows, of at most so many bits. Beyond that
/// the growth of coefficients costs more than repeats do.
const FEW_ROWS: RangeInclusive<usize> = 2..=3;
const FEW_BITS: u8 = 8;

/// When a source uses them, having no earlier growth to fear.
const FEW_PIECES: RangeInclusive<usize> = 2..=12;

type Multipliers = [i16; GENERATION_PIECES];

/// How much of each row to take, and the coefficients that result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Combination {
    /// One for each row, from −4 to 4.
    pub multipliers: [i16; GENERATION_PIECES],
    /// The result, which is never zero.
    pub coefficients: Coefficients,
}

impl Combination {
    /// A random combination of up to 32 rows, given in order of arrival. `None` if there is nothing
    /// to combine.
    ///
    /// The last row always takes part, because it is the one that a receiver is surest to lack. The
    /// exception is when rows are too large to add up: then fewer are combined, down to a single one
    /// picked at random, so that every dimension can still be sent.
    pub fn draw(rows: &[Coefficients], rng: &mut (impl Rng + ?Sized)) -> Option<Self> {
        let rows = &rows[..rows.len().min(GENERATION_PIECES)];
        if rows.is_empty() {
            return None;
        }
        let few = FEW_ROWS.contains(&rows.len()) && rows.iter().all(|row| row.bits() <= FEW_BITS);
        let multipliers =
            if few { draw_large(rows.len(), rng) } else { draw_signs(rows.len(), rng) };
        let dense = Kernel::current().narrow().vectorise(
            #[inline(always)]
            |_| sum_if_small(rows, &multipliers).or_else(|| sum_if_it_fits(rows, &multipliers)),
        );
        match dense {
            Some(coefficients) if !coefficients.is_zero() => {
                Some(Self { multipliers, coefficients })
            }
            _ => Self::sparse(rows, &multipliers, rng.random_range(0..rows.len())),
        }
    }

    /// A random combination of a generation's source pieces.
    ///
    /// # Panics
    /// Unless `pieces` is 1 to 32.
    pub fn of_source(pieces: usize, rng: &mut (impl Rng + ?Sized)) -> Self {
        assert!((1..=GENERATION_PIECES).contains(&pieces), "a generation has 1 to 32 pieces");
        let few = FEW_PIECES.contains(&pieces);
        let multipliers = if few { draw_large(pieces, rng) } else { draw_signs(pieces, rng) };
        Self { multipliers, coefficients: Coefficients::from_array(multipliers) }
    }

    /// How many rows take part.
    #[inline]
    pub fn rows_combined(&self) -> u32 {
        self.multipliers.iter().map(|&multiplier| u32::from(multiplier != 0)).sum()
    }

    /// Whether the multipliers are in their range.
    #[inline]
    pub(crate) fn is_small(&self) -> bool {
        self.multipliers.iter().fold(0, |most, by| by.unsigned_abs().max(most)) <= 4
    }

    /// Starts from the row `first`, and takes in each other drawn row that fits with either sign.
    #[cold]
    fn sparse(rows: &[Coefficients], drawn: &Multipliers, first: usize) -> Option<Self> {
        let others = (0..rows.len()).rev().filter(|&row| row != first);
        let mut order = std::iter::once(first).chain(others);
        let first = order.find(|&row| !rows[row].is_zero())?;
        let mut combination =
            Self { multipliers: [0; GENERATION_PIECES], coefficients: rows[first] };
        combination.multipliers[first] = 1;
        for row in order.filter(|&row| drawn[row] != 0) {
            for sign in [drawn[row].signum(), -drawn[row].signum()] {
                let sum = sum_if_it_fits(&[combination.coefficients, rows[row]], &[1, sign]);
                if let Some(coefficients) = sum.filter(|sum| !sum.is_zero()) {
                    (combination.coefficients, combination.multipliers[row]) = (coefficients, sign);
                    break;
                }
            }
        }
        Some(combination)
    }
}

/// −1, 0 or 1. A row is left out three times in eight; the last, never.
#[inline]
fn draw_signs(rows: usize, rng: &mut (impl Rng + ?Sized)) -> Multipliers {
    let halves = |coins: u64| (coins as u32, (coins >> 32) as u32);
    let ((a, b), (c, negative)) = (halves(rng.next_u64()), halves(rng.next_u64()));
    let taken = (a | (b & c) | 1 << 31) >> (32 - rows);

    // Four bits at a time are spread into the four 16-bit lanes of a word, by one multiplication.
    let spread = |mask: u32| (u64::from(mask & 0xf) * 0x2000_4000_8001) & 0x0001_0001_0001_0001;
    let mut multipliers = [0; GENERATION_PIECES];
    for (four, shift) in multipliers.as_chunks_mut().0.iter_mut().zip((0..32).step_by(4)) {
        let word = spread(taken >> shift) | (spread((taken & negative) >> shift) * 0xffff);
        *four = [word as i16, (word >> 16) as i16, (word >> 32) as i16, (word >> 48) as i16];
    }
    multipliers
}

/// ±1 to ±4, for up to 21 rows.
#[inline]
fn draw_large(rows: usize, rng: &mut (impl Rng + ?Sized)) -> Multipliers {
    let (mut multipliers, dice) = ([0; GENERATION_PIECES], rng.next_u64());
    for (row, multiplier) in multipliers[..rows].iter_mut().enumerate() {
        *multiplier = [-4, -3, -2, -1, 1, 2, 3, 4][(dice >> (3 * row)) as usize % 8];
    }
    multipliers
}

/// The usual case, in 16-bit lanes: terms so small that they fit whatever their signs. Multipliers
/// other than −1, 0 and 1 are for rows of [`FEW_BITS`] only.
#[inline(always)]
fn sum_if_small(rows: &[Coefficients], multipliers: &Multipliers) -> Option<Coefficients> {
    let (mut sum, mut magnitudes) = ([0_i16; GENERATION_PIECES], [0_u16; GENERATION_PIECES]);
    for (row, &multiplier) in rows.iter().zip(multipliers) {
        for (lane, &value) in row.as_array().iter().enumerate() {
            let term = value.wrapping_mul(multiplier);
            sum[lane] = sum[lane].wrapping_add(term);
            magnitudes[lane] = magnitudes[lane].saturating_add(term.unsigned_abs());
        }
    }
    let all = magnitudes.iter().fold(0, |all, magnitude| all | magnitude);
    (all <= i16::MAX as u16).then_some(Coefficients::from_array(sum))
}

#[inline(always)]
fn sum_if_it_fits(rows: &[Coefficients], multipliers: &[i16]) -> Option<Coefficients> {
    let mut sum = [0_i32; GENERATION_PIECES];
    for (row, &multiplier) in rows.iter().zip(multipliers) {
        for (total, &value) in sum.iter_mut().zip(row.as_array()) {
            *total = total.wrapping_add(i32::from(value).wrapping_mul(multiplier.into()));
        }
    }
    let (mut narrowed, mut fits) = ([0; GENERATION_PIECES], true);
    for (value, &total) in narrowed.iter_mut().zip(&sum) {
        *value = total as i16;
        fits &= i32::from(*value) == total;
    }
    fits.then_some(Coefficients::from_array(narrowed))
}
