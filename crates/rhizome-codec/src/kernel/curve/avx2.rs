//! Four lanes of AVX2. Its integer multiplier takes only 32 bits, so limbs are multiplied as floats:
//! two fused multiply-adds give the high and the low part of a product exactly (Emmart, Zheng and
//! Weems, "Faster Modular Exponentiation Using Double Precision Floating Point Arithmetic on the GPU").
//! All the floats are whole numbers, never subnormal ones, so the time does not depend on them.

use std::arch::x86_64::{_mm256_add_epi64 as add, _mm256_mul_epu32 as times, *};
use std::mem::transmute;

use super::lanes::{LIMB_BITS, Lanes, Mask};
use crate::kernel::avx2::{LOW_BIAS, opaque, splat, split_product, vectorise};

#[derive(Clone, Copy)]
pub(super) struct Avx2(__m256i);

impl Lanes for Avx2 {
    const COUNT: usize = 4;

    #[inline(always)]
    fn enter<T>(work: impl FnOnce() -> T) -> T {
        detected!(vectorise(
            #[inline(always)]
            |_| work()
        ))
    }

    #[inline(always)]
    fn splat(value: u64) -> Self {
        Self(detected!(splat(value)))
    }

    #[inline(always)]
    fn load(values: &[u64]) -> Self {
        // SAFETY: both types are 32 bytes of plain integers.
        Self(unsafe { transmute::<[u64; 4], __m256i>(values.as_chunks().0[0]) })
    }

    #[inline(always)]
    fn store(self, values: &mut [u64]) {
        // SAFETY: both types are 32 bytes of plain integers.
        values.as_chunks_mut().0[0] = unsafe { transmute::<__m256i, [u64; 4]>(self.0) };
    }

    #[inline(always)]
    fn transpose(rows: &mut [Self]) {
        let [a, b, c, d] = [rows[0].0, rows[1].0, rows[2].0, rows[3].0];
        let evens = detected!([_mm256_unpacklo_epi64(a, b), _mm256_unpacklo_epi64(c, d)]);
        let odds = detected!([_mm256_unpackhi_epi64(a, b), _mm256_unpackhi_epi64(c, d)]);
        unroll!(i in [0, 1] {
            let [upper, lower] = [evens, odds][i];
            rows[i].0 = detected!(_mm256_permute2x128_si256::<0x20>(upper, lower));
            rows[i + 2].0 = detected!(_mm256_permute2x128_si256::<0x31>(upper, lower));
        });
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(detected!(add(self.0, other.0)))
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(detected!(_mm256_sub_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        Self(detected!(_mm256_and_si256(self.0, other.0)))
    }

    #[inline(always)]
    fn high(self) -> Self {
        Self(detected!(_mm256_srli_epi64::<LIMB_BITS>(self.0)))
    }

    #[inline(always)]
    fn add_times_19(self, small: Self) -> Self {
        Self(detected!(add(self.0, times(small.0, splat(19)))))
    }

    #[inline(always)]
    fn equals(self, other: Self) -> Mask {
        detected!(_mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(self.0, other.0))))
            as Mask
    }

    #[inline(always)]
    fn replace(self, lanes: Mask, other: Self) -> Self {
        let bits = Self::load(&[1, 2, 4, 8]);
        let picked = Self::splat(lanes.into()).and(bits);
        Self(detected!(_mm256_blendv_epi8(self.0, other.0, _mm256_cmpeq_epi64(picked.0, bits.0))))
    }

    #[inline(always)]
    fn factor(self) -> Self {
        Self(detected!(_mm256_castpd_si256(to_float(self.0))))
    }

    #[inline(always)]
    fn product(a: &[Self; 5], b: &[Self; 5]) -> [Self; 5] {
        detected!(product(a, b))
    }

    #[inline(always)]
    fn square(a: &[Self; 5]) -> [Self; 5] {
        // Each product of two different limbs is made once and doubled.
        detected!({
            let (mut floats, mut columns) = ([_mm256_setzero_pd(); 5], Columns::new());
            unroll!(i in limbs { floats[i] = to_float(a[i].0) });
            unroll!(i in limbs { unroll!(j in limbs { if i < j {
                columns.add_product(i + j, floats[i], floats[j]);
            } }); });
            columns.double();
            unroll!(i in limbs { columns.add_product(2 * i, floats[i], floats[i]) });
            columns.fold()
        })
    }
}

/// Copies of this in an addition of points would overflow the processor's cache of decoded
/// instructions, and the compiler would mix them until they spill most of their sums.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn product(a: &[Avx2; 5], b: &[Avx2; 5]) -> [Avx2; 5] {
    let mut columns = Columns::new();
    unroll!(i in limbs { unroll!(j in limbs {
        columns.add_product(i + j, _mm256_castsi256_pd(a[i].0), _mm256_castsi256_pd(b[j].0));
    }); });
    columns.fold()
}

/// With this added, a product of two limbs is rounded to a multiple of 2^51.
const HIGH_BIAS: f64 = (1_u128 << 103) as f64;

/// Signed sums, 51 bits apart. The sums take in the bits of floats as they are, and `biases` keeps
/// count of what that adds. The compiler works the biases out.
struct Columns {
    sums: [__m256i; 10],
    biases: [u64; 10],
}

impl Columns {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn new() -> Self {
        Self { sums: [splat(0); 10], biases: [0; 10] }
    }

    /// Exact for products below 2^103. The low part is within ±2^50.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_product(&mut self, column: usize, a: __m256d, b: __m256d) {
        let [low, high] = split_product(a, b, HIGH_BIAS);
        for (column, part, bias) in [(column, low, LOW_BIAS), (column + 1, high, HIGH_BIAS)] {
            self.sums[column] = opaque(add(self.sums[column], part));
            self.biases[column] = self.biases[column].wrapping_add(bias.to_bits());
        }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn double(&mut self) {
        unroll!(i in halves {
            self.sums[i] = add(self.sums[i], self.sums[i]);
            self.biases[i] = self.biases[i].wrapping_mul(2);
        });
    }

    /// Reduces by 2^255 = 19. A limb is then above −2^57, so adding 128 p makes it positive.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn fold(self) -> [Avx2; 5] {
        let mut limbs = [Avx2(splat(0)); 5];
        unroll!(i in limbs {
            let upper = self.sums[i + 5];
            let times_18 = add(opaque(_mm256_slli_epi64::<4>(upper)), opaque(add(upper, upper)));
            let bias = self.biases[i + 5].wrapping_mul(19).wrapping_add(self.biases[i]);
            let p = (1_u64 << LIMB_BITS) - if i == 0 { 19 } else { 1 };
            let constant = splat((128 * p).wrapping_sub(bias));
            limbs[i].0 = add(add(add(self.sums[i], constant), upper), times_18);
        });
        limbs
    }
}

/// For a number below 2^52.
#[inline]
#[target_feature(enable = "avx2")]
fn to_float(number: __m256i) -> __m256d {
    let exponent = _mm256_set1_pd((1_u64 << 52) as f64);
    _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(number), exponent), exponent)
}
