//! Eight lanes of AVX-512 IFMA, which multiplies whole limbs.

use std::arch::x86_64::{_mm512_add_epi64 as add, *};

use super::lanes::{LIMB_BITS, Lanes, Mask};
use crate::kernel::ifma::{load, splat, vectorise};

#[derive(Clone, Copy)]
pub(super) struct Ifma(__m512i);

impl Lanes for Ifma {
    const COUNT: usize = 8;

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
        Self(load(values.as_chunks().0[0]))
    }

    #[inline(always)]
    fn store(self, values: &mut [u64]) {
        // SAFETY: both types are 64 bytes of plain integers.
        values.as_chunks_mut().0[0] = unsafe { std::mem::transmute::<__m512i, [u64; 8]>(self.0) };
    }

    /// Three perfect shuffles of 64 numbers exchange their row with their column.
    #[inline(always)]
    fn transpose(rows: &mut [Self]) {
        let (first, second) =
            (load([0, 8, 1, 9, 2, 10, 3, 11]), load([4, 12, 5, 13, 6, 14, 7, 15]));
        let rows: &mut [Self; 8] = &mut rows.as_chunks_mut().0[0];
        for _ in 0..3 {
            let old = *rows;
            unroll!(i in [0, 1, 2, 3] {
                rows[2 * i].0 = detected!(_mm512_permutex2var_epi64(old[i].0, first, old[i + 4].0));
                rows[2 * i + 1].0 = detected!(_mm512_permutex2var_epi64(old[i].0, second, old[i + 4].0));
            });
        }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(detected!(add(self.0, other.0)))
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(detected!(_mm512_sub_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        Self(detected!(_mm512_and_si512(self.0, other.0)))
    }

    #[inline(always)]
    fn high(self) -> Self {
        Self(detected!(_mm512_srli_epi64::<{ LIMB_BITS as u32 }>(self.0)))
    }

    #[inline(always)]
    fn add_times_19(self, small: Self) -> Self {
        Self(detected!(_mm512_madd52lo_epu64(self.0, small.0, splat(19))))
    }

    #[inline(always)]
    fn equals(self, other: Self) -> Mask {
        detected!(_mm512_cmpeq_epi64_mask(self.0, other.0))
    }

    #[inline(always)]
    fn replace(self, lanes: Mask, other: Self) -> Self {
        Self(detected!(_mm512_mask_blend_epi64(lanes, self.0, other.0)))
    }

    #[inline(always)]
    fn factor(self) -> Self {
        self
    }

    #[inline(always)]
    fn product(a: &[Self; 5], b: &[Self; 5]) -> [Self; 5] {
        detected!(product(a, b))
    }

    #[inline(always)]
    fn square(a: &[Self; 5]) -> [Self; 5] {
        detected!(square(a))
    }
}

/// The multiplier splits a product at bit 52, so its high half counts twice in the next column.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn product(a: &[Ifma; 5], b: &[Ifma; 5]) -> [Ifma; 5] {
    let mut columns = [splat(0); 10];
    unroll!(i in limbs { unroll!(j in limbs {
        columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i].0, b[j].0);
    }); });
    double_each(&mut columns);
    unroll!(i in limbs { unroll!(j in limbs {
        columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i].0, b[j].0);
    }); });
    fold(columns)
}

/// Each product of two different limbs is made once and doubled.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn square(a: &[Ifma; 5]) -> [Ifma; 5] {
    let (a, mut columns) = (a.map(|limb| limb.0), [splat(0); 10]);
    unroll!(i in limbs { unroll!(j in limbs { if i < j {
        columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], a[j]);
    } }); });
    double_each(&mut columns);
    unroll!(i in limbs { unroll!(j in limbs {
        if i < j {
            columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], a[j]);
        } else if i == j {
            columns[2 * i + 1] = _mm512_madd52hi_epu64(columns[2 * i + 1], a[i], a[i]);
        }
    }); });
    double_each(&mut columns);
    unroll!(i in limbs { columns[2 * i] = _mm512_madd52lo_epu64(columns[2 * i], a[i], a[i]) });
    fold(columns)
}

/// Reduces ten columns below 2^56, by 2^255 = 19.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn fold(columns: [__m512i; 10]) -> [Ifma; 5] {
    let mut limbs = [Ifma(splat(0)); 5];
    unroll!(i in limbs {
        let upper = columns[i + 5];
        // Nothing rotates out. Given a shift, the compiler makes a slow multiplication of this.
        let times_16 = _mm512_rol_epi64::<4>(upper);
        limbs[i].0 = add(add(add(columns[i], times_16), upper), add(upper, upper));
    });
    limbs
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn double_each(columns: &mut [__m512i; 10]) {
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] { columns[i] = add(columns[i], columns[i]) });
}
