//! The AVX2 kernel: four lanes that multiply only 32 bits, so each limb is split in two of 26.
//!
//! Ten half limbs by ten would take 100 multiplications. Karatsuba's identity
//! `a b' + b a' = (a + b)(a' + b') − a a' − b b'`, applied to the two halves of a limb and to every
//! pair of limbs, leaves 3 × 15. The subtractions are linear, so they wait until the end of a sum.

use std::arch::{asm, x86_64::*};
use std::mem::transmute;
use std::ops::Range;

use super::limbs::{
    Factors, LINES, Limbs, Lines, MAX_WEIGHT_BITS, ORDER, ORDER_NEGATED_INVERSE, Vector, Weights,
    groups,
};
use super::residues::{PRIME, PRIME_INVERSE, Residues};
use super::winograd::{NARROW_BITS, Row, narrow_lines};
use super::{Instructions, Kernel};

const HALF_BITS: i32 = 26;
const HALF_MASK: u64 = (1 << HALF_BITS) - 1;

/// Karatsuba's operands or products: for the low halves, the high halves and their sums, one for
/// each pair of limbs `i ≥ j`. An operand has at most 28 bits, so 32 products add up to under 2^61.
type Pairs<T> = [[T; 15]; 3];

/// Having this on the stack also aligns the sums that do not fit in registers.
#[repr(align(32))]
struct Aligned(Pairs<[u64; LINES]>);

const fn pair(i: usize, j: usize) -> usize {
    i * (i + 1) / 2 + j
}

pub(super) fn is_detected() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("fma")
}

#[target_feature(enable = "avx2,bmi2,fma")]
pub(super) fn vectorise<T>(work: impl FnOnce(Kernel) -> T) -> T {
    super::align_stack();
    work(Kernel(Instructions::Avx2))
}

#[target_feature(enable = "avx2")]
pub(super) fn combine(
    factors: &Factors,
    terms: Range<usize>,
    lines: &mut Lines,
    line: usize,
    positions: Range<usize>,
) {
    let Aligned(left) = &mut Aligned([[[0; LINES]; 15]; 3]);
    for quad in groups(terms.clone(), 4) {
        for_each_operand([&factors.0], quad, |part, pair, [value]| {
            store(&mut left[part][pair], quad, value)
        });
    }
    let (add, times) = (|a, b| _mm256_add_epi64(a, b), |a, b| _mm256_mul_epu32(splat(a), b));
    let last = terms.end.min(LINES).saturating_sub(1);
    for quad in groups(positions, 4) {
        let (strip, side) = (&mut lines.0[quad / 2], quad % 2);
        let mut sums = [[splat(0); 15]; 3];
        // The sums do not fit in registers. Two terms at a time halve their trips to memory.
        let mut term = terms.start;
        while term < last {
            for_each_operand(
                [&strip[term].0, &strip[term + 1].0],
                side,
                |part, pair, [first, second]| {
                    let (sum, left) = (&mut sums[part][pair], &left[part][pair]);
                    *sum = add(*sum, add(times(left[term], first), times(left[term + 1], second)));
                },
            );
            term += 2;
        }
        if term < terms.end {
            for_each_operand([&strip[term].0], side, |part, pair, [right]| {
                sums[part][pair] = add(sums[part][pair], times(left[part][pair][term], right));
            });
        }
        reduce(&sums, &mut strip[line].0, side);
    }
}

/// A weighted sum is not reduced. Each half of its six columns multiplies `scale`, shifted to that
/// half's place modulo ℓ, which leaves only two halves to reduce.
#[target_feature(enable = "avx2,fma")]
pub(super) fn transform(
    scale: Limbs,
    weights: &[Weights],
    from: &Lines,
    terms: usize,
    width: usize,
    take: &mut dyn FnMut(usize, &[Vector]),
) {
    let (add, times) = (|a, b| _mm256_add_epi64(a, b), |a, b| _mm256_mul_epu32(a, b));
    let scales = [0, 1, 2, 3, 4, 5].map(|column| {
        [0, 32].map(|half| {
            let Limbs(limbs) = scale.shifted(2 * HALF_BITS as u32 + column * NARROW_BITS + half);
            halves(|i| splat(limbs[i]))
        })
    });
    // A weight and a limb then add up to within ±2^51. A limb becomes a float as the mantissa of
    // 2^52, which the weight takes off again.
    const EXPONENT: f64 = (1_u64 << 52) as f64;
    let row = |weights| {
        Row::new(weights, terms, -1 << MAX_WEIGHT_BITS, |weight| weight as f64 - EXPONENT)
    };
    let (zeros, rows) = (row(&[0; LINES]), Vec::from_iter(weights.iter().map(row)));
    let lines = &mut [Vector::default(); LINES][..terms.next_multiple_of(2)];
    let sums = &mut [Vector::default(); LINES][..weights.len()];
    for quad in groups(0..width, 4) {
        let (strip, side) = (quad / 2, quad % 2);
        if side == 0 {
            narrow_lines(&from.0[strip], lines, EXPONENT.to_bits());
        }
        let of_lines = paired_sum(&zeros, lines, side);
        for (row, out) in rows.iter().zip(&mut *sums) {
            let (columns, mut scaled) = (paired_sum(row, lines, side), [splat(0); 20]);
            unroll!(i in [0, 1, 2, 3, 4, 5] {
                let column = add(_mm256_sub_epi64(columns[i], of_lines[i]), splat(row.constant[i]));
                unroll!(part in [0, 1] {
                    let half = opaque(if part == 0 { column } else { _mm256_srli_epi64::<32>(column) });
                    let scale = std::hint::black_box(&scales[i][part]);
                    unroll!(j in halves { scaled[j] = opaque(add(scaled[j], times(half, scale[j]))) });
                });
            });
            reduce_columns::<2, _>(scaled, &mut out.0, side);
        }
        if side == 1 || 4 * quad + 4 >= width {
            take(strip, sums);
        }
    }
}

/// The columns of `Σ (w + y')(w' + y)`, each with a bias that depends only on the number of lines.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn paired_sum(row: &Row<f64>, lines: &[Vector], side: usize) -> [__m256i; 6] {
    let sum = |weight, limb| _mm256_add_pd(_mm256_set1_pd(weight), _mm256_castsi256_pd(limb));
    let mut columns = [splat(0); 6];
    for (weights, [Vector(first), Vector(second)]) in row.weights.iter().zip(lines.as_chunks().0) {
        unroll!(i in limbs {
            let (a, b) = (sum(weights[0], load(second, i, side)), sum(weights[1], load(first, i, side)));
            let parts = split_product(a, b, (3_u128 << 102) as f64);
            unroll!(j in [0, 1] { columns[i + j] = opaque(_mm256_add_epi64(columns[i + j], parts[j])) });
        });
    }
    columns
}

/// With this added, the signed rest of a product is a whole number in the mantissa.
pub(super) const LOW_BIAS: f64 = (3_u64 << 51) as f64;

/// The parts of a product of whole numbers below and above 2^51, each as the bits of a float that has
/// its bias added. The sum of the product and `high_bias` must be from 2^103 to 2^104.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub(super) fn split_product(a: __m256d, b: __m256d, high_bias: f64) -> [__m256i; 2] {
    let high = _mm256_fmadd_pd(a, b, _mm256_set1_pd(high_bias));
    let low = _mm256_fmadd_pd(a, b, _mm256_sub_pd(_mm256_set1_pd(high_bias + LOW_BIAS), high));
    [_mm256_castpd_si256(low), _mm256_castpd_si256(high)]
}

#[target_feature(enable = "avx2")]
pub(super) fn multiply(product: &mut Factors, by: &Factors, places: Range<usize>) {
    for quad in groups(places, 4) {
        let mut products = [[splat(0); 15]; 3];
        for_each_operand([&product.0, &by.0], quad, |part, pair, [left, right]| {
            products[part][pair] = _mm256_mul_epu32(left, right);
        });
        reduce(&products, &mut product.0, quad);
    }
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn add_multiple(sum: Residues, row: &Residues, factor: i16) -> Residues {
    // SAFETY: both types are 64 bytes of plain integers.
    let [sum, row] = unsafe { transmute::<[Residues; 2], [__m256i; 2]>([sum, *row]) };
    let factor = _mm256_set1_epi16(factor);
    let multiple =
        _mm256_mullo_epi16(row, _mm256_mullo_epi16(factor, _mm256_set1_epi16(PRIME_INVERSE)));
    let cleared = _mm256_mulhi_epi16(multiple, _mm256_set1_epi16(PRIME));
    let product = _mm256_sub_epi16(_mm256_mulhi_epi16(row, factor), cleared);
    // SAFETY: both types are 32 bytes of plain integers.
    unsafe { transmute::<__m256i, Residues>(_mm256_add_epi16(sum, product)) }
}

/// Visits the [`Pairs`] of `M` sets of numbers side by side, at places `4 · quad` to `4 · quad + 3`.
#[inline]
#[target_feature(enable = "avx2")]
fn for_each_operand<const M: usize, const N: usize>(
    sets: [&[[u64; N]; 5]; M],
    quad: usize,
    mut visit: impl FnMut(usize, usize, [__m256i; M]),
) {
    let add = |mut sums: [__m256i; M], others: [__m256i; M]| {
        for (sum, other) in sums.iter_mut().zip(others) {
            *sum = _mm256_add_epi64(*sum, other);
        }
        sums
    };
    let mut parts = [[[splat(0); M]; 5]; 3];
    unroll!(i in limbs {
        for (set, numbers) in sets.iter().enumerate() {
            let limb = load(numbers, i, quad);
            (parts[0][i][set], parts[1][i][set]) = (even(limb), odd(limb));
        }
        parts[2][i] = add(parts[0][i], parts[1][i]);
    });
    unroll!(part in [0, 1, 2] {
        unroll!(i in limbs {
            visit(part, pair(i, i), parts[part][i]);
            unroll!(j in [0, 1, 2, 3] {
                if j < i {
                    visit(part, pair(i, j), add(parts[part][i], parts[part][j]));
                }
            });
        });
    });
}

/// Makes the subtractions, which gives columns 26 bits apart, and reduces them.
#[target_feature(enable = "avx2")]
fn reduce<const N: usize>(sums: &Pairs<__m256i>, out: &mut [[u64; N]; 5], quad: usize) {
    let (add, subtract) = (|a, b| _mm256_add_epi64(a, b), |a, b| _mm256_sub_epi64(a, b));
    let mut parts = [[splat(0); 9]; 3];
    unroll!(part in [0, 1, 2] {
        let (sums, columns) = (&sums[part], &mut parts[part]);
        unroll!(i in limbs {
            columns[2 * i] = sums[pair(i, i)];
            unroll!(j in [0, 1, 2, 3] {
                if j < i {
                    let cross = subtract(sums[pair(i, j)], add(sums[pair(i, i)], sums[pair(j, j)]));
                    columns[i + j] = add(columns[i + j], cross);
                }
            });
        });
    });
    let ([evens, odds, mixed], mut columns) = (parts, [splat(0); 20]);
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
        columns[2 * i] = add(columns[2 * i], evens[i]);
        columns[2 * i + 1] = subtract(mixed[i], add(evens[i], odds[i]));
        columns[2 * i + 2] = odds[i];
    });
    reduce_columns::<10, _>(columns, out, quad);
}

/// The steps of the portable reduction, for so many `HALVES`. Ten of them divide by R.
#[inline]
#[target_feature(enable = "avx2")]
fn reduce_columns<const HALVES: usize, const N: usize>(
    mut columns: [__m256i; 20],
    out: &mut [[u64; N]; 5],
    quad: usize,
) {
    let add = |a, b| _mm256_add_epi64(a, b);
    unroll!(i in halves { if i < HALVES {
        let multiple = even(_mm256_mul_epu32(columns[i], splat(ORDER_NEGATED_INVERSE & HALF_MASK)));
        // The other half limbs of ℓ are zero.
        unroll!(j in [0, 1, 2, 3, 4, 9] {
            let order = splat(ORDER[j / 2] >> (j % 2 * HALF_BITS as usize) & HALF_MASK);
            columns[i + j] = add(columns[i + j], _mm256_mul_epu32(multiple, order));
        });
        columns[i + 1] = add(columns[i + 1], odd(columns[i]));
    } });
    let columns = &mut columns[HALVES..];
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
        columns[i + 1] = add(columns[i + 1], odd(columns[i]));
    });
    unroll!(limb in limbs {
        let (low, high) = (even(columns[2 * limb]), even(columns[2 * limb + 1]));
        store(&mut out[limb], quad, add(low, _mm256_slli_epi64::<HALF_BITS>(high)));
    });
}

#[inline]
#[target_feature(enable = "avx2")]
fn halves(limb: impl Fn(usize) -> __m256i) -> [__m256i; 10] {
    let mut halves = [splat(0); 10];
    unroll!(i in limbs { (halves[2 * i], halves[2 * i + 1]) = (even(limb(i)), odd(limb(i))) });
    halves
}

#[inline]
#[target_feature(enable = "avx2")]
fn even(limb: __m256i) -> __m256i {
    _mm256_and_si256(limb, splat(HALF_MASK))
}

#[inline]
#[target_feature(enable = "avx2")]
fn odd(limb: __m256i) -> __m256i {
    _mm256_srli_epi64::<HALF_BITS>(limb)
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn splat(value: u64) -> __m256i {
    _mm256_set1_epi64x(value as i64)
}

/// The same value, but the compiler does not know it, and keeps these calls in order. Otherwise it
/// reorders long sums until they overflow the registers, and joins 32-bit multiplications into 64-bit
/// ones, which AVX2 lacks.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn opaque(mut value: __m256i) -> __m256i {
    // SAFETY: there is no instruction in it.
    unsafe { asm!("/* {} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

/// One limb of the numbers in places `4 · quad` to `4 · quad + 3`.
#[inline(always)]
fn load<const N: usize>(numbers: &[[u64; N]; 5], limb: usize, quad: usize) -> __m256i {
    // SAFETY: both types are 32 bytes of plain integers.
    unsafe { transmute::<[u64; 4], __m256i>(numbers[limb].as_chunks().0[quad]) }
}

#[inline(always)]
fn store<const N: usize>(values: &mut [u64; N], quad: usize, lanes: __m256i) {
    // SAFETY: both types are 32 bytes of plain integers.
    values.as_chunks_mut().0[quad] = unsafe { transmute::<__m256i, [u64; 4]>(lanes) };
}
