//! The little that the curve code needs from an instruction set.

/// The most lanes that any instruction set has.
pub(super) const MAX_LANES: usize = 8;

pub(super) const LIMB_BITS: i32 = 51;

/// One bit for each lane.
pub(super) type Mask = u8;

/// A vector of 64-bit numbers.
///
/// The methods are safe only on a processor that has the instructions. So the implementing types
/// must be named nowhere but in a match on the [`Kernel`](crate::Kernel) that proves it.
pub(super) trait Lanes: Copy {
    const COUNT: usize;
    const ALL: Mask = Mask::MAX >> (MAX_LANES - Self::COUNT);

    /// Compiles `work` for these instructions, as a function of its own. The closure, and all that
    /// it calls, must be `#[inline(always)]` to gain from it.
    fn enter<T>(work: impl FnOnce() -> T) -> T;

    fn splat(value: u64) -> Self;
    /// Reads the first `COUNT` numbers.
    fn load(values: &[u64]) -> Self;
    /// Writes the first `COUNT` numbers.
    fn store(self, values: &mut [u64]);
    /// Exchanges rows with columns in `COUNT` vectors.
    fn transpose(rows: &mut [Self]);

    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    /// The bits above a limb's 51.
    fn high(self) -> Self;
    /// `self + 19 · small`, for `small` below 2^32.
    fn add_times_19(self, small: Self) -> Self;
    fn equals(self, other: Self) -> Mask;
    /// Takes these lanes from `other`.
    fn replace(self, lanes: Mask, other: Self) -> Self;

    /// A limb below 2^51 + 2^18, in the form that `product` takes.
    fn factor(self) -> Self;
    /// The product modulo 2^255 − 19 of numbers in five limbs, each made a `factor`. The limbs of the
    /// result have not been carried, and are below 3 · 2^58.
    fn product(a: &[Self; 5], b: &[Self; 5]) -> [Self; 5];
    /// As `product`, but for plain limbs.
    fn square(a: &[Self; 5]) -> [Self; 5];
}
