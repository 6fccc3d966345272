//! A number modulo p = 2^255 − 19 in each lane, in five limbs of 51 bits.
//!
//! Each of the two types has one bound. A [`Coordinate`] has been carried, which leaves each limb below
//! 2^51 + 2^18 and fit to be multiplied. A [`Wide`] has not, so a sum of two products takes one carry.

use super::lanes::{LIMB_BITS, Lanes, MAX_LANES, Mask};
use crate::field;

const MASK: u64 = (1 << LIMB_BITS) - 1;

#[derive(Clone, Copy)]
pub(super) struct Coordinate<V>([V; 5]);

/// A product or a coordinate, with each limb below 3 · 2^58.
#[derive(Clone, Copy)]
pub(super) struct Wide<V>([V; 5]);

/// A coordinate in the form that the multiplier takes, for use in several products.
pub(super) struct Factor<V>([V; 5]);

impl<V: Lanes> Factor<V> {
    #[inline(always)]
    pub(super) fn times(&self, other: &Self) -> Wide<V> {
        Wide(V::product(&self.0, &other.0))
    }
}

impl<V: Lanes> Wide<V> {
    #[inline(always)]
    pub(super) fn carry(self) -> Coordinate<V> {
        Coordinate::carry(self.0)
    }

    #[inline(always)]
    pub(super) fn add(mut self, other: Self) -> Coordinate<V> {
        unroll!(i in limbs { self.0[i] = self.0[i].add(other.0[i]) });
        self.carry()
    }

    /// Adds 512 p first, so that no limb goes below zero.
    #[inline(always)]
    pub(super) fn sub(mut self, other: Self) -> Coordinate<V> {
        unroll!(i in limbs {
            let multiple = V::splat(512 * if i == 0 { MASK - 18 } else { MASK });
            self.0[i] = self.0[i].add(multiple).sub(other.0[i]);
        });
        self.carry()
    }
}

impl<V: Lanes> Coordinate<V> {
    /// The same number in all lanes. Its limbs must be within the bound.
    #[inline(always)]
    pub(super) fn constant([a, b, c, d, e]: [u64; 5]) -> Self {
        Self([V::splat(a), V::splat(b), V::splat(c), V::splat(d), V::splat(e)])
    }

    #[inline(always)]
    pub(super) fn zero() -> Self {
        Self::constant([0; 5])
    }

    #[inline(always)]
    pub(super) fn one() -> Self {
        Self::constant([1, 0, 0, 0, 0])
    }

    /// Reads little-endian numbers, and says which were below p. Lanes left over get zero.
    #[inline(always)]
    pub(super) fn from_bytes(numbers: &[[u8; 32]]) -> (Self, Mask) {
        let mut limbs = [[0; MAX_LANES]; 5];
        for (lane, [a, b, c, d]) in numbers.iter().map(field::from_bytes).enumerate() {
            limbs[0][lane] = a & MASK;
            limbs[1][lane] = (a >> 51 | b << 13) & MASK;
            limbs[2][lane] = (b >> 38 | c << 26) & MASK;
            limbs[3][lane] = (c >> 25 | d << 39) & MASK;
            limbs[4][lane] = d >> 12;
        }
        let read = limbs.map(|limb| V::load(&limb));
        let number = Self::carry(read);
        (number, same_limbs(number.canonical(), read))
    }

    /// Each lane's number below p, little-endian. Lanes that `V` does not have are zero.
    #[inline(always)]
    pub(super) fn to_bytes(self) -> [[u8; 32]; MAX_LANES] {
        let mut limbs = [[0; MAX_LANES]; 5];
        self.canonical().iter().zip(&mut limbs).for_each(|(limb, lanes)| limb.store(lanes));
        std::array::from_fn(|lane| {
            let [a, b, c, d, e] = limbs.map(|limb| limb[lane]);
            field::to_bytes(&[a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12])
        })
    }

    #[inline(always)]
    pub(super) fn wide(self) -> Wide<V> {
        Wide(self.0)
    }

    #[inline(always)]
    pub(super) fn twice(mut self) -> Wide<V> {
        unroll!(i in limbs { self.0[i] = self.0[i].add(self.0[i]) });
        self.wide()
    }

    #[inline(always)]
    pub(super) fn wide_mul(self, other: Self) -> Wide<V> {
        self.factor().times(&other.factor())
    }

    #[inline(always)]
    pub(super) fn factor(mut self) -> Factor<V> {
        unroll!(i in limbs { self.0[i] = self.0[i].factor() });
        Factor(self.0)
    }

    #[inline(always)]
    pub(super) fn wide_square(self) -> Wide<V> {
        Wide(V::square(&self.0))
    }

    #[inline(always)]
    pub(super) fn add(self, other: Self) -> Self {
        self.wide().add(other.wide())
    }

    #[inline(always)]
    pub(super) fn sub(self, other: Self) -> Self {
        self.wide().sub(other.wide())
    }

    #[inline(always)]
    pub(super) fn mul(self, other: Self) -> Self {
        self.wide_mul(other).carry()
    }

    #[inline(always)]
    pub(super) fn square(self) -> Self {
        self.wide_square().carry()
    }

    /// The power p − 2.
    pub(super) fn invert(self) -> Self {
        let [root_power] = Self::root_powers([self]);
        Self::append(Self::append([root_power], 2, &[self]), 1, &[self])[0]
    }

    /// The power (p − 5) / 8 = 2^252 − 3 of each number, from which come both roots and inverses.
    /// One chain of squares leaves the multipliers idle half of the time, so several take turns.
    pub(super) fn root_powers<const N: usize>(numbers: [Self; N]) -> [Self; N] {
        // `onesN` has an exponent of N one bits.
        let append = Self::append::<N>;
        let ones2 = append(numbers, 1, &numbers);
        let ones5 = append(append(ones2, 2, &ones2), 1, &numbers);
        let ones10 = append(ones5, 5, &ones5);
        let ones25 = append(append(ones10, 10, &ones10), 5, &ones5);
        let ones50 = append(ones25, 25, &ones25);
        let ones125 = append(append(ones50, 50, &ones50), 25, &ones25);
        append(append(ones125, 125, &ones125), 2, &numbers)
    }

    /// Shifts each exponent up, and appends another.
    fn append<const N: usize>(mut high: [Self; N], bits: u32, low: &[Self; N]) -> [Self; N] {
        compiled_for!(V, {
            for _ in 0..bits {
                for high in &mut high {
                    *high = high.square();
                }
            }
            for (high, &low) in high.iter_mut().zip(low) {
                *high = high.mul(low);
            }
            high
        })
    }

    pub(super) fn equals(self, other: Self) -> Mask {
        compiled_for!(V, same_limbs(self.canonical(), other.canonical()))
    }

    /// Odd, as RFC 9496 has it.
    pub(super) fn is_negative(self) -> Mask {
        compiled_for!(V, self.canonical()[0].and(V::splat(1)).equals(V::splat(1)))
    }

    /// Takes these lanes from `other`.
    #[inline(always)]
    pub(super) fn replace(mut self, lanes: Mask, other: Self) -> Self {
        unroll!(i in limbs { self.0[i] = self.0[i].replace(lanes, other.0[i]) });
        self
    }

    /// Exchanges each lane `n` with lane `n ^ distance`.
    pub(super) fn swap_lanes(self, distance: usize) -> Self {
        Self(self.0.map(|limb| {
            let mut values = [0; MAX_LANES];
            limb.store(&mut values);
            V::load(&std::array::from_fn::<_, MAX_LANES, _>(|lane| values[lane ^ distance]))
        }))
    }

    /// Brings any limbs within the bound. Each carries at most 13 bits to the next, all at once.
    #[inline(always)]
    fn carry(wide: [V; 5]) -> Self {
        let mut limbs = wide;
        limbs[0] = low(wide[0]).add_times_19(wide[4].high());
        unroll!(i in [1, 2, 3, 4] { limbs[i] = low(wide[i]).add(wide[i - 1].high()) });
        Self(limbs)
    }

    /// The only limbs of 51 bits that give this number and are below p.
    #[inline(always)]
    fn canonical(self) -> [V; 5] {
        // The number is below 2p, and is p or more just if adding 19 reaches 2^255.
        let (mut limbs, mut excess) = (self.0, V::splat(19));
        unroll!(i in limbs { excess = limbs[i].add(excess).high() });
        let mut carry = V::splat(0).add_times_19(excess);
        for limb in &mut limbs {
            let sum = limb.add(carry);
            (*limb, carry) = (low(sum), sum.high());
        }
        limbs
    }
}

/// One lane of three coordinates, in two cache lines. It is the same for every instruction set.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Triple([u64; 16]);

impl Triple {
    /// Three small numbers.
    pub(super) const fn small(a: u64, b: u64, c: u64) -> Self {
        Self([a, 0, 0, 0, 0, b, 0, 0, 0, 0, c, 0, 0, 0, 0, 0])
    }

    /// Lanes that `V` does not have are zero.
    #[inline(always)]
    pub(super) fn split<V: Lanes>(coordinates: [Coordinate<V>; 3]) -> [Self; MAX_LANES] {
        let mut limbs = [V::splat(0); 16];
        unroll!(i in [0, 1, 2] { limbs[5 * i..][..5].copy_from_slice(&coordinates[i].0) });
        split_lanes(limbs).map(Self)
    }

    #[inline(always)]
    pub(super) fn join<'a, V: Lanes>(lane: impl Fn(usize) -> &'a Self) -> [Coordinate<V>; 3] {
        let limbs = join_lanes(|row| &lane(row).0);
        let limbs = limbs.as_chunks().0;
        [Coordinate(limbs[0]), Coordinate(limbs[1]), Coordinate(limbs[2])]
    }

    #[inline(always)]
    pub(super) fn in_every_lane<V: Lanes>(&self) -> [Coordinate<V>; 3] {
        let limbs = self.0.as_chunks().0;
        [
            Coordinate::constant(limbs[0]),
            Coordinate::constant(limbs[1]),
            Coordinate::constant(limbs[2]),
        ]
    }

    #[inline(always)]
    pub(super) fn prefetch(&self) {
        crate::kernel::prefetch(&self.0);
    }
}

/// One lane of one coordinate, in a cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Single([u64; 8]);

impl Single {
    pub(super) const ONE: Self = Self([1, 0, 0, 0, 0, 0, 0, 0]);

    /// Lanes that `V` does not have are zero.
    #[inline(always)]
    pub(super) fn split<V: Lanes>(coordinate: Coordinate<V>) -> [Self; MAX_LANES] {
        let mut limbs = [V::splat(0); 8];
        limbs[..5].copy_from_slice(&coordinate.0);
        split_lanes(limbs).map(Self)
    }

    #[inline(always)]
    pub(super) fn join<V: Lanes>(lanes: &[&Self; MAX_LANES]) -> Coordinate<V> {
        Coordinate(join_lanes(|lane| &lanes[lane].0).as_chunks().0[0])
    }
}

/// The `N` words of each lane. Lanes that `V` does not have are zero.
#[inline(always)]
fn split_lanes<V: Lanes, const N: usize>(mut words: [V; N]) -> [[u64; N]; MAX_LANES] {
    let mut lanes = [[0; N]; MAX_LANES];
    for (part, square) in words.chunks_exact_mut(V::COUNT).enumerate() {
        V::transpose(square);
        for (row, lane) in square.iter().zip(&mut lanes) {
            row.store(&mut lane[part * V::COUNT..]);
        }
    }
    lanes
}

#[inline(always)]
fn join_lanes<'a, V: Lanes, const N: usize>(lane: impl Fn(usize) -> &'a [u64; N]) -> [V; N] {
    let mut words = [V::splat(0); N];
    unroll!(row in [0, 1, 2, 3, 4, 5, 6, 7] { if row < V::COUNT {
        let lane = lane(row);
        for part in (0..N).step_by(V::COUNT) {
            words[part + row] = V::load(&lane[part..]);
        }
    } });
    unroll!(part in [0, 4, 8, 12] { if part < N && part.is_multiple_of(V::COUNT) {
        V::transpose(&mut words[part..]);
    } });
    words
}

#[inline(always)]
fn same_limbs<V: Lanes>(a: [V; 5], b: [V; 5]) -> Mask {
    let mut same = V::ALL;
    unroll!(i in limbs { same &= a[i].equals(b[i]) });
    same
}

#[inline(always)]
fn low<V: Lanes>(limb: V) -> V {
    limb.and(V::splat(MASK))
}
