//! Vectors of 64-bit words, for the work on rows that needs no wide products.

#[cfg(target_arch = "x86_64")]
use std::{arch::x86_64::*, mem::transmute};

use crate::field::{self, Element};

/// Does the work with the [`Words`] of this thread's kernel. All that it calls must be
/// `#[inline(always)]`.
macro_rules! with_words {
    ($words:ident => $work:expr) => {
        $crate::Kernel::current().vectorise(
            #[inline(always)]
            |kernel| match kernel.0 {
                $crate::kernel::Instructions::Portable => {
                    type $words = u64;
                    $work
                }
                #[cfg(target_arch = "x86_64")]
                $crate::kernel::Instructions::Avx2 => {
                    type $words = $crate::kernel::words::Avx2;
                    $work
                }
                #[cfg(target_arch = "x86_64")]
                $crate::kernel::Instructions::Ifma => {
                    type $words = $crate::kernel::words::Avx512;
                    $work
                }
            },
        )
    };
}
pub(super) use with_words;

/// Arithmetic wraps. The methods are safe only on a processor that has the instructions, so the
/// vector types must be named nowhere but in [`with_words`].
pub(super) trait Words: Copy {
    const COUNT: usize;

    fn splat(value: u64) -> Self;
    /// Reads the first `COUNT` words.
    fn load(values: &[u64]) -> Self;
    /// Writes the first `COUNT` words.
    fn store(self, values: &mut [u64]);
    /// Reads the first `COUNT` elements, one to a lane.
    fn load_elements(elements: &[Element]) -> [Self; 4];
    /// Writes the first `COUNT` elements.
    fn store_elements(words: [Self; 4], elements: &mut [Element]);
    /// Reads `COUNT` elements that begin so many bytes apart.
    fn load_spaced(bytes: &[u8], spacing: usize) -> [Self; 4];

    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn left(self, bits: u32) -> Self;
    fn right(self, bits: u32) -> Self;
    /// The product of the low halves, read as signed.
    fn times(self, other: Self) -> Self;

    /// The product of the low halves, read as unsigned.
    fn unsigned_times(self, other: Self) -> Self;
    /// Whether all words are.
    fn is_zero(self) -> bool;

    /// The sum of the words.
    #[inline(always)]
    fn total(self) -> u64 {
        let mut words = [0; 8];
        self.store(&mut words);
        words.into_iter().fold(0, u64::wrapping_add)
    }

    /// A shift that keeps the sign.
    #[inline(always)]
    fn signed_right(self, bits: u32) -> Self {
        self.add(Self::splat(1 << 63)).right(bits).sub(Self::splat(1 << (63 - bits)))
    }
}

/// Implements methods that are one expression each.
macro_rules! methods {
    ($($name:ident($($argument:tt)*) $(-> $result:ty)? = $body:expr;)*) => {
        $(#[inline(always)] fn $name($($argument)*) $(-> $result)? { $body })*
    };
}

impl Words for u64 {
    const COUNT: usize = 1;

    methods! {
        splat(value: u64) -> Self = value;
        load(values: &[u64]) -> Self = values[0];
        store(self, values: &mut [u64]) = values[0] = self;
        load_elements(elements: &[Element]) -> [Self; 4] = elements[0];
        store_elements(words: [Self; 4], elements: &mut [Element]) = elements[0] = words;
        load_spaced(bytes: &[u8], _spacing: usize) -> [Self; 4] = field::from_bytes(&bytes.as_chunks().0[0]);
        add(self, other: Self) -> Self = self.wrapping_add(other);
        sub(self, other: Self) -> Self = self.wrapping_sub(other);
        and(self, other: Self) -> Self = self & other;
        xor(self, other: Self) -> Self = self ^ other;
        left(self, bits: u32) -> Self = self << bits;
        right(self, bits: u32) -> Self = self >> bits;
        times(self, other: Self) -> Self = (i64::from(self as i32) * i64::from(other as i32)) as u64;
        unsigned_times(self, other: Self) -> Self = u64::from(self as u32) * u64::from(other as u32);
        is_zero(self) -> bool = self == 0;
    }
}

/// Uses instructions, or reads plain integers as a vector of the same size or the other way round.
#[cfg(target_arch = "x86_64")]
macro_rules! detected {
    ($instructions:expr) => {
        // SAFETY: only `with_words!` names these types, under the kernel that has the instructions.
        // Every bit pattern is a valid integer.
        unsafe { $instructions }
    };
}

#[cfg(target_arch = "x86_64")]
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Avx2(__m256i);

#[cfg(target_arch = "x86_64")]
impl Avx2 {
    #[inline(always)]
    fn at(bytes: &[u8], start: usize) -> Self {
        detected!(transmute::<[u8; 32], Self>(bytes[start..].as_chunks().0[0]))
    }

    #[inline(always)]
    fn transpose([a, b, c, d]: [Self; 4]) -> [Self; 4] {
        detected!({
            let (even, odd) = (_mm256_unpacklo_epi64(a.0, b.0), _mm256_unpackhi_epi64(a.0, b.0));
            let (even2, odd2) = (_mm256_unpacklo_epi64(c.0, d.0), _mm256_unpackhi_epi64(c.0, d.0));
            [
                Self(_mm256_permute2x128_si256::<0x20>(even, even2)),
                Self(_mm256_permute2x128_si256::<0x20>(odd, odd2)),
                Self(_mm256_permute2x128_si256::<0x31>(even, even2)),
                Self(_mm256_permute2x128_si256::<0x31>(odd, odd2)),
            ]
        })
    }
}

#[cfg(target_arch = "x86_64")]
impl Words for Avx2 {
    const COUNT: usize = 4;

    methods! {
        splat(value: u64) -> Self = Self(detected!(_mm256_set1_epi64x(value as i64)));
        load(values: &[u64]) -> Self = detected!(transmute::<[u64; 4], Self>(values.as_chunks().0[0]));
        store(self, values: &mut [u64]) =
            values.as_chunks_mut().0[0] = detected!(transmute::<Self, [u64; 4]>(self));
        load_elements(elements: &[Element]) -> [Self; 4] =
            Self::transpose(detected!(transmute::<[Element; 4], [Self; 4]>(elements.as_chunks().0[0])));
        store_elements(words: [Self; 4], elements: &mut [Element]) = elements.as_chunks_mut().0[0] =
            detected!(transmute::<[Self; 4], [Element; 4]>(Self::transpose(words)));
        load_spaced(bytes: &[u8], spacing: usize) -> [Self; 4] = {
            let mut elements = [Self::splat(0); 4];
            unroll!(i in [0, 1, 2, 3] { elements[i] = Self::at(bytes, i * spacing) });
            Self::transpose(elements)
        };
        add(self, other: Self) -> Self = Self(detected!(_mm256_add_epi64(self.0, other.0)));
        sub(self, other: Self) -> Self = Self(detected!(_mm256_sub_epi64(self.0, other.0)));
        and(self, other: Self) -> Self = Self(detected!(_mm256_and_si256(self.0, other.0)));
        xor(self, other: Self) -> Self = Self(detected!(_mm256_xor_si256(self.0, other.0)));
        left(self, bits: u32) -> Self = Self(detected!(_mm256_sllv_epi64(self.0, Self::splat(bits.into()).0)));
        right(self, bits: u32) -> Self = Self(detected!(_mm256_srlv_epi64(self.0, Self::splat(bits.into()).0)));
        times(self, other: Self) -> Self = Self(detected!(_mm256_mul_epi32(self.0, other.0)));
        unsigned_times(self, other: Self) -> Self = Self(detected!(_mm256_mul_epu32(self.0, other.0)));
        is_zero(self) -> bool = detected!(_mm256_testz_si256(self.0, self.0)) == 1;
    }
}

#[cfg(target_arch = "x86_64")]
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Avx512(__m512i);

#[cfg(target_arch = "x86_64")]
impl Avx512 {
    /// Takes the words at these places of `self` followed by `other`.
    #[inline(always)]
    fn pick(self, other: Self, places: [u64; 8]) -> Self {
        Self(detected!(_mm512_permutex2var_epi64(self.0, Self::load(&places).0, other.0)))
    }

    /// A perfect shuffle of 32 words. Two of them turn four rows of eight into eight of four.
    #[inline(always)]
    fn shuffle([a, b, c, d]: [Self; 4]) -> [Self; 4] {
        let (first, second) = ([0, 8, 1, 9, 2, 10, 3, 11], [4, 12, 5, 13, 6, 14, 7, 15]);
        [a.pick(c, first), a.pick(c, second), b.pick(d, first), b.pick(d, second)]
    }

    #[inline(always)]
    fn unshuffle([a, b, c, d]: [Self; 4]) -> [Self; 4] {
        let (even, odd) = ([0, 2, 4, 6, 8, 10, 12, 14], [1, 3, 5, 7, 9, 11, 13, 15]);
        [a.pick(b, even), c.pick(d, even), a.pick(b, odd), c.pick(d, odd)]
    }
}

#[cfg(target_arch = "x86_64")]
impl Words for Avx512 {
    const COUNT: usize = 8;

    methods! {
        splat(value: u64) -> Self = Self(detected!(_mm512_set1_epi64(value as i64)));
        load(values: &[u64]) -> Self = detected!(transmute::<[u64; 8], Self>(values.as_chunks().0[0]));
        store(self, values: &mut [u64]) =
            values.as_chunks_mut().0[0] = detected!(transmute::<Self, [u64; 8]>(self));
        load_elements(elements: &[Element]) -> [Self; 4] = Self::unshuffle(Self::unshuffle(
            detected!(transmute::<[Element; 8], [Self; 4]>(elements.as_chunks().0[0]))
        ));
        store_elements(words: [Self; 4], elements: &mut [Element]) = elements.as_chunks_mut().0[0] =
            detected!(transmute::<[Self; 4], [Element; 8]>(Self::shuffle(Self::shuffle(words))));
        load_spaced(bytes: &[u8], spacing: usize) -> [Self; 4] = {
            let mut pairs = [Self::splat(0); 4];
            unroll!(i in [0, 1, 2, 3] {
                let (low, high) = (Avx2::at(bytes, 2 * i * spacing), Avx2::at(bytes, (2 * i + 1) * spacing));
                pairs[i] = Self(detected!(_mm512_inserti64x4::<1>(_mm512_castsi256_si512(low.0), high.0)));
            });
            Self::unshuffle(Self::unshuffle(pairs))
        };
        add(self, other: Self) -> Self = Self(detected!(_mm512_add_epi64(self.0, other.0)));
        sub(self, other: Self) -> Self = Self(detected!(_mm512_sub_epi64(self.0, other.0)));
        and(self, other: Self) -> Self = Self(detected!(_mm512_and_si512(self.0, other.0)));
        xor(self, other: Self) -> Self = Self(detected!(_mm512_xor_si512(self.0, other.0)));
        left(self, bits: u32) -> Self = Self(detected!(_mm512_sllv_epi64(self.0, Self::splat(bits.into()).0)));
        right(self, bits: u32) -> Self = Self(detected!(_mm512_srlv_epi64(self.0, Self::splat(bits.into()).0)));
        signed_right(self, bits: u32) -> Self = Self(detected!(_mm512_srav_epi64(self.0, Self::splat(bits.into()).0)));
        times(self, other: Self) -> Self = Self(detected!(_mm512_mul_epi32(self.0, other.0)));
        unsigned_times(self, other: Self) -> Self = Self(detected!(_mm512_mul_epu32(self.0, other.0)));
        is_zero(self) -> bool = detected!(_mm512_test_epi64_mask(self.0, self.0)) == 0;
    }
}
