//! The AVX-512 IFMA kernel: eight lanes, each multiplying whole 52-bit limbs.

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::Range;

use super::limbs::{
    Factors, LANES, LIMB_BITS, LIMB_MASK, LINES, Limbs, Lines, MAX_WEIGHT_BITS, ORDER,
    ORDER_NEGATED_INVERSE, Vector, Weights, groups,
};
use super::winograd::{NARROW_BITS, NARROW_MASK, Row, narrow_lines};
use super::{Instructions, Kernel};

pub(super) fn is_detected() -> bool {
    super::avx2::is_detected()
        && is_x86_feature_detected!("avx512ifma")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vl")
}

#[target_feature(enable = "avx512ifma,avx512bw,avx512vl,bmi2")]
pub(super) fn vectorise<T>(work: impl FnOnce(Kernel) -> T) -> T {
    super::align_stack();
    work(Kernel(Instructions::Ifma))
}

#[target_feature(enable = "avx512ifma")]
pub(super) fn combine(
    factors: &Factors,
    terms: Range<usize>,
    lines: &mut Lines,
    line: usize,
    positions: Range<usize>,
) {
    for strip in &mut lines.0[groups(positions, LANES)] {
        let mut sums = Sums::new();
        for term in terms.clone() {
            sums.add_product(|i| splat(factors.0[i][term]), |j| load(strip[term].0[j]));
        }
        strip[line].0 = sums.reduce::<5>();
    }
}

/// A weighted sum is not reduced. Each of its seven limbs multiplies `scale`, shifted to that limb's
/// place modulo ℓ, which leaves only two limbs to reduce.
#[target_feature(enable = "avx512ifma")]
pub(super) fn transform(
    scale: Limbs,
    weights: &[Weights],
    from: &Lines,
    terms: usize,
    width: usize,
    take: &mut dyn FnMut(usize, &[Vector]),
) {
    let scales = [0, 1, 2, 3, 4, 5, 6].map(|i| scale.shifted(2 * LIMB_BITS + i * NARROW_BITS));
    // The multiplier takes no signs.
    let row = |weights| Row::new(weights, terms, 1 << MAX_WEIGHT_BITS, |weight| weight as u64);
    let (zeros, rows) = (row(&[0; LINES]), Vec::from_iter(weights.iter().map(row)));
    let lines = &mut [Vector::default(); LINES][..terms.next_multiple_of(2)];
    let sums = &mut [Vector::default(); LINES][..weights.len()];
    for strip in groups(0..width, LANES) {
        narrow_lines(&from.0[strip], lines, 0);
        let of_lines = paired_sum(&zeros, lines);
        for (row, out) in rows.iter().zip(&mut *sums) {
            let (columns, mut scaled, mut carry) = (paired_sum(row, lines), Sums::new(), splat(0));
            unroll!(i in [0, 1, 2, 3, 4, 5] {
                let excess = _mm512_sub_epi64(of_lines[i], splat(row.constant[i]));
                let column = _mm512_sub_epi64(columns[i], excess);
                let limb = _mm512_add_epi64(_mm512_and_si512(column, splat(NARROW_MASK)), carry);
                carry = _mm512_srli_epi64::<NARROW_BITS>(column);
                scaled.add_row(0, limb, |j| splat(scales[i].0[j]));
            });
            scaled.add_row(0, carry, |j| splat(scales[6].0[j]));
            out.0 = scaled.reduce::<2>();
        }
        take(strip, sums);
    }
}

/// The columns of `Σ (w + y')(w' + y)`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn paired_sum(row: &Row<u64>, lines: &[Vector]) -> [__m512i; 6] {
    let add = |a, b| _mm512_add_epi64(a, b);
    let (mut columns, mut high) = ([splat(0); 6], [splat(0); 5]);
    for (weights, [Vector(first), Vector(second)]) in row.weights.iter().zip(lines.as_chunks().0) {
        unroll!(i in limbs {
            let a = add(splat(weights[0]), load(second[i]));
            let b = add(splat(weights[1]), load(first[i]));
            columns[i] = _mm512_madd52lo_epu64(columns[i], a, b);
            high[i] = _mm512_madd52hi_epu64(high[i], a, b);
        });
    }
    // The multiplier splits a product at bit 52, so its high half counts twice in the next column.
    unroll!(i in limbs { columns[i + 1] = add(columns[i + 1], add(high[i], high[i])) });
    columns
}

#[target_feature(enable = "avx512ifma")]
pub(super) fn multiply(product: &mut Factors, by: &Factors, places: Range<usize>) {
    for group in groups(places, LANES) {
        let limb = |factors: &Factors, limb: usize| load(factors.0[limb].as_chunks().0[group]);
        let mut sums = Sums::new();
        sums.add_product(|i| limb(product, i), |j| limb(by, j));
        for (limbs, lanes) in product.0.iter_mut().zip(sums.reduce::<5>()) {
            limbs.as_chunks_mut().0[group] = lanes;
        }
    }
}

/// The low and the high 52 bits of limb products, summed by column. Keeping the two apart halves the
/// chains of dependent instructions. A column takes 5 × 32 of each, so it stays below 2^61.
#[derive(Clone, Copy)]
struct Sums {
    low: [__m512i; 9],
    high: [__m512i; 9],
}

impl Sums {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn new() -> Self {
        Self { low: [splat(0); 9], high: [splat(0); 9] }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_product(&mut self, left: impl Fn(usize) -> __m512i, right: impl Fn(usize) -> __m512i) {
        let right = [right(0), right(1), right(2), right(3), right(4)];
        unroll!(i in limbs { self.add_row(i, left(i), |j| right[j]) });
    }

    /// Adds the product of one limb and a number, from this column on.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_row(&mut self, column: usize, limb: __m512i, number: impl Fn(usize) -> __m512i) {
        unroll!(j in limbs {
            self.low[column + j] = _mm512_madd52lo_epu64(self.low[column + j], limb, number(j));
            self.high[column + j] = _mm512_madd52hi_epu64(self.high[column + j], limb, number(j));
        });
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn columns(self) -> [__m512i; 10] {
        let mut columns = [splat(0); 10];
        for i in 0..9 {
            columns[i] = _mm512_add_epi64(columns[i], self.low[i]);
            columns[i + 1] = self.high[i];
        }
        columns
    }

    /// The steps of the portable reduction, for so many `LIMBS`. Five of them divide by R.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn reduce<const LIMBS: usize>(self) -> [[u64; LANES]; 5] {
        let mut columns = self.columns();
        unroll!(i in limbs { if i < LIMBS {
            let multiple = _mm512_madd52lo_epu64(splat(0), columns[i], splat(ORDER_NEGATED_INVERSE));
            for j in [0, 1, 2, 4] {
                let order = splat(ORDER[j]);
                columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], multiple, order);
                columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], multiple, order);
            }
            columns[i + 1] = _mm512_add_epi64(columns[i + 1], _mm512_srli_epi64::<LIMB_BITS>(columns[i]));
        } });
        // SAFETY: both types are 320 bytes of plain integers.
        unsafe { transmute::<[__m512i; 5], [[u64; LANES]; 5]>(carry(&columns[LIMBS..])) }
    }
}

/// Turns the first `N` columns into limbs.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn carry<const N: usize>(columns: &[__m512i]) -> [__m512i; N] {
    let (mut limbs, mut carry) = ([splat(0); N], splat(0));
    for (limb, &column) in limbs.iter_mut().zip(columns) {
        let column = _mm512_add_epi64(column, carry);
        *limb = _mm512_and_si512(column, splat(LIMB_MASK));
        carry = _mm512_srli_epi64::<LIMB_BITS>(column);
    }
    limbs
}

#[inline]
#[target_feature(enable = "avx512ifma")]
pub(super) fn splat(value: u64) -> __m512i {
    _mm512_set1_epi64(value as i64)
}

#[inline(always)]
pub(super) const fn load(lanes: [u64; LANES]) -> __m512i {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { transmute::<[u64; LANES], __m512i>(lanes) }
}
