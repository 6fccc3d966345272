//! Field and curve arithmetic, several elements at a time, and the choice of instruction set.
//!
//! This is the only `unsafe` code in the workspace. It rests on one fact: a [`Kernel`] can be had
//! only from run-time detection, so holding one proves that the processor has its instructions.
#![cfg_attr(target_arch = "x86_64", expect(unsafe_code))]

/// Repeats a block for each index. Left as a loop, it would keep its sums in memory, not in registers.
macro_rules! unroll {
    ($name:ident in limbs $body:block) => { unroll!($name in [0, 1, 2, 3, 4] $body) };
    ($name:ident in halves $body:block) => { unroll!($name in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] $body) };
    ($name:ident in [$($index:literal),*] $body:block) => { $({ let $name: usize = $index; $body })* };
}

#[cfg(target_arch = "x86_64")]
mod avx2;
mod ceiling;
#[cfg_attr(not(target_arch = "x86_64"), path = "no_curve.rs")]
pub(crate) mod curve;
#[cfg(target_arch = "x86_64")]
pub(crate) mod gfni;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod limbs;
mod numbers;
mod portable;
pub(crate) mod residues;
mod rows;
mod sums;
#[cfg(test)]
mod tests;
mod weighted;
#[cfg(target_arch = "x86_64")]
mod winograd;
mod words;

use std::cell::Cell;
use std::ops::Range;

pub use ceiling::{KernelCeiling, UnknownKernel};
use limbs::LINES;
pub(crate) use limbs::{Factors, LANES, Limbs, Lines, MAX_WEIGHT_BITS, Vector, Weights};
pub(crate) use portable::inner_product;
use residues::Residues;
pub(crate) use rows::store_source;
pub(crate) use sums::{MAX_MULTIPLIER, MAX_SUM_SIZE, Step, place_reduced, substitute};
pub(crate) use weighted::weighted_sum;

thread_local! {
    static CURRENT: Cell<Kernel> = Cell::new(KernelCeiling::current().best());
}

/// Asks for memory that is about to be read. A relay sleeps between a piece's arrival and each use
/// of it, and waiting for its cache lines one after another takes longer than the arithmetic.
/// Ask for a row or two at a time, between other work: the processor drops a longer burst.
#[inline(always)]
pub fn prefetch<T>(values: &[T]) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of_val(values)).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(values.as_ptr().wrapping_byte_add(offset).cast()) }
    }
    _ = values;
}

/// The places of the ones, lowest first.
#[inline(always)]
pub(crate) fn bits(mut mask: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        place
    })
}

/// Aligns the caller's stack frame to a cache line. The compiler does not do that just for the vectors
/// that it spills, which then straddle lines or not, as the process's stack happens to lie.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn align_stack() {
    std::hint::black_box(&mut std::mem::MaybeUninit::<Vector>::uninit());
}

/// An instruction set for the field arithmetic that this processor is known to have.
///
/// The fastest that [`KernelCeiling`] allows is used. All give the same results, bit for bit. The vector kernels
/// also have curve arithmetic for the check. The portable one leaves that to dalek, which makes its own choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kernel(Instructions);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Ifma,
}

impl Kernel {
    const PORTABLE: Self = Self(Instructions::Portable);

    /// Every kernel that this processor can run, slowest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let detected = [
            Some(Self::PORTABLE),
            #[cfg(target_arch = "x86_64")]
            avx2::is_detected().then_some(Self(Instructions::Avx2)),
            #[cfg(target_arch = "x86_64")]
            ifma::is_detected().then_some(Self(Instructions::Ifma)),
        ];
        detected.into_iter().flatten()
    }

    /// The kernel that this thread uses.
    #[inline]
    pub fn current() -> Self {
        CURRENT.get()
    }

    /// Makes this thread use this kernel from now on, so that tests and benchmarks can reach all.
    pub fn select(self) {
        CURRENT.set(self);
    }

    /// Its name, for logs.
    pub fn name(self) -> &'static str {
        match self.0 {
            Instructions::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => "AVX2",
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma => "IFMA",
        }
    }

    /// This kernel without 512-bit registers, for work on short rows that they only slow down.
    #[inline]
    pub(crate) fn narrow(self) -> Self {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma => Self(Instructions::Avx2),
            _ => self,
        }
    }

    /// Runs plain Rust that the compiler vectorises, compiled once for each instruction set. The
    /// closure, and all that it calls, must be `#[inline(always)]` to gain from it. It is handed this
    /// kernel as a constant, so that the choices it makes on it compile away.
    #[inline(always)]
    pub(crate) fn vectorise<T>(self, work: impl FnOnce(Self) -> T) -> T {
        match self.0 {
            Instructions::Portable => work(Self::PORTABLE),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: this kernel was detected.
            Instructions::Avx2 => unsafe { avx2::vectorise(work) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: this kernel was detected.
            Instructions::Ifma => unsafe { ifma::vectorise(work) },
        }
    }

    /// Sets a line to `Σ factors[t] · lines[t] / R` over the `terms`, with one reduction for each
    /// position. Positions outside the given ones end up with any numbers below 2ℓ.
    pub(crate) fn combine(
        self,
        factors: &Factors,
        terms: Range<usize>,
        lines: &mut Lines,
        line: usize,
        positions: Range<usize>,
    ) {
        assert!(terms.end <= LINES);
        match self.0 {
            Instructions::Portable => portable::combine(factors, terms, lines, line, positions),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: this kernel was detected.
            Instructions::Avx2 => unsafe { avx2::combine(factors, terms, lines, line, positions) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: this kernel was detected.
            Instructions::Ifma => unsafe { ifma::combine(factors, terms, lines, line, positions) },
        }
    }

    /// Works out `scale · Σ weights[i][t] · from[t] / R²` over the first `terms` lines, in the first
    /// `width` positions. `take` is shown each strip's number and its sums, while they are in the nearest cache.
    pub(crate) fn transform(
        self,
        scale: Limbs,
        weights: &[Weights],
        from: &Lines,
        terms: usize,
        width: usize,
        take: &mut dyn FnMut(usize, &[Vector]),
    ) {
        assert!(terms <= LINES);
        match self.0 {
            Instructions::Portable => portable::transform(scale, weights, from, terms, width, take),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: this kernel was detected.
            Instructions::Avx2 => unsafe {
                avx2::transform(scale, weights, from, terms, width, take)
            },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: this kernel was detected.
            Instructions::Ifma => unsafe {
                ifma::transform(scale, weights, from, terms, width, take)
            },
        }
    }

    /// Multiplies each of `product` at the `places` by the same one of `by`, and divides by R. Other
    /// places end up with any numbers below 2ℓ.
    pub(crate) fn multiply(self, product: &mut Factors, by: &Factors, places: Range<usize>) {
        match self.0 {
            Instructions::Portable => portable::multiply(product, by, places),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: this kernel was detected.
            Instructions::Avx2 => unsafe { avx2::multiply(product, by, places) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: this kernel was detected.
            Instructions::Ifma => unsafe { ifma::multiply(product, by, places) },
        }
    }

    /// `sum + row · factor`, where the multiplication is [`residues::product`].
    #[inline(always)]
    pub(crate) fn add_multiple(self, sum: Residues, row: &Residues, factor: i16) -> Residues {
        match self.0 {
            Instructions::Portable => residues::add_multiple(sum, row, factor),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: this kernel was detected, and both include AVX2.
            Instructions::Avx2 | Instructions::Ifma => unsafe {
                avx2::add_multiple(sum, row, factor)
            },
        }
    }
}
