//! Random combinations of few rows. They are cheap to make and to decode, keep coefficients small, and are
//! independent by construction. `journal/sparse-pieces.md` has the measurements.

use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

use crate::{Coefficients, Combination, GENERATION_PIECES};

impl Combination {
    /// One combination `± xᵤ ± xᵥ` for each source piece, along a random cycle through all of them. A lone piece has none.
    ///
    /// The signs of the last pair make all of them independent. Each pair that is lost leaves one
    /// unknown to solve for, and the other pieces follow by one addition each.
    ///
    /// # Panics
    /// If `pieces` is above 32.
    pub fn ring<R: Rng + ?Sized>(
        pieces: usize,
        rng: &mut R,
    ) -> impl Iterator<Item = Self> + use<R> {
        let mut order: [u8; GENERATION_PIECES] = std::array::from_fn(|piece| piece as u8);
        order[..pieces].shuffle(rng);
        let pairs = if pieces < 2 { 0 } else { pieces };
        let (negated, mut differing) = (rng.next_u32(), rng.next_u32());
        // The determinant is ±2 if an odd number of pairs are sums, and otherwise 0.
        let sums = (0..pairs).filter(|pair| differing >> pair & 1 == 0).count();
        differing ^= u32::from(sums.is_multiple_of(2));
        (0..pairs).map(move |pair| {
            let sign = |bits: u32| 1 - 2 * (bits >> pair & 1) as i16;
            let mut multipliers = [0; GENERATION_PIECES];
            multipliers[usize::from(order[pair])] = sign(negated);
            multipliers[usize::from(order[(pair + 1) % pairs])] = sign(negated ^ differing);
            Self { multipliers, coefficients: Coefficients::from_array(multipliers) }
        })
    }

    /// The last of the independent `rows`, plus or minus a random earlier one with which it fits in `bits`. It stays alone if there is none.
    ///
    /// Stairs whose last rows differ are independent, so a receiver can use each that arrives.
    ///
    /// # Panics
    /// Unless there are 1 to 32 rows.
    pub fn stair(rows: &[Coefficients], bits: u8, rng: &mut (impl Rng + ?Sized)) -> Self {
        let step = rows.len() - 1;
        let mut stair = Self::of_row(rows, step);
        if step > 0 {
            let (first, signs) = (rng.random_range(0..step), rng.next_u32());
            (first..step).chain(0..first).any(|row| stair.take_in(rows, row, signs, bits));
        }
        stair
    }

    /// A random one of the independent `rows`, and about half of the others, as far as they fit in `bits`. Unlike
    /// [stairs](Self::stair), these serve a receiver whose own rows are unknown.
    ///
    /// # Panics
    /// Unless there are 1 to 32 rows.
    pub fn within(rows: &[Coefficients], bits: u8, rng: &mut (impl Rng + ?Sized)) -> Self {
        let (first, taken, signs) =
            (rng.random_range(0..rows.len()), rng.next_u32(), rng.next_u32());
        let mut sum = Self::of_row(rows, first);
        for row in (first + 1..rows.len()).chain(0..first).filter(|row| taken >> row & 1 == 1) {
            sum.take_in(rows, row, signs, bits);
        }
        sum
    }

    fn of_row(rows: &[Coefficients], row: usize) -> Self {
        Self { multipliers: *Coefficients::unit(row).as_array(), coefficients: rows[row] }
    }

    /// Adds or subtracts a row, as its bit of `signs` says if both fit in `bits`. Returns whether either did.
    #[inline]
    fn take_in(&mut self, rows: &[Coefficients], row: usize, signs: u32, bits: u8) -> bool {
        let preferred = 1 - 2 * (signs >> row & 1) as i16;
        [preferred, -preferred].into_iter().any(|sign| {
            let (held, added) = (self.coefficients.as_array(), rows[row].as_array());
            let sum = |at: usize| i32::from(held[at]) + i32::from(sign) * i32::from(added[at]);
            let magnitudes =
                (0..GENERATION_PIECES).fold(0, |all, at| all | sum(at) ^ sum(at) >> 31);
            let fits = magnitudes >> (bits - 1) == 0;
            if fits {
                self.coefficients =
                    Coefficients::from_array(std::array::from_fn(|at| sum(at) as i16));
                self.multipliers[row] = sign;
            }
            fits
        })
    }
}
