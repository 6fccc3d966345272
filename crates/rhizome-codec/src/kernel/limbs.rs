//! The number format that all kernels share.

use curve25519_dalek::Scalar;

use crate::field::{self, Element};

/// The most lines, and so the most terms in a sum: one for each source piece.
pub(super) const LINES: usize = crate::GENERATION_PIECES;

/// Numbers in a [`Vector`].
pub(crate) const LANES: usize = 8;

pub(super) const LIMB_BITS: u32 = 52;
pub(super) const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// ℓ. Its fourth limb is zero and its fifth a power of two, which makes reduction cheap.
pub(super) const ORDER: [u64; 5] = Limbs::from_element(&field::ORDER).0;

/// −1/ℓ modulo 2^52.
pub(super) const ORDER_NEGATED_INVERSE: u64 = 0x5_1da3_1254_7e1b;

/// A weight is within ± this power of two, so that it fits one limb.
pub(crate) const MAX_WEIGHT_BITS: u32 = 50;

/// A small integer for each line.
pub(crate) type Weights = [i64; LINES];

/// A number below 2ℓ in five limbs of 52 bits.
///
/// Every product is divided by R = 2^260 (Montgomery's reduction), so it helps to read the number
/// `n` as the field element `n / R`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Limbs(pub(super) [u64; 5]);

impl zeroize::DefaultIsZeroes for Limbs {}

impl Limbs {
    /// R modulo ℓ: multiplying by it changes nothing.
    pub(crate) const ONE: Self = Self([
        0xf_48bd_6721_e6ed,
        0x3_bab5_ac67_e45a,
        0xf_ffff_eb35_e51b,
        LIMB_MASK,
        0xfff_ffff_ffff,
    ]);

    /// −R modulo ℓ.
    pub(crate) const MINUS_ONE: Self =
        Self([0x3_1a5c_f5d3_ed00, 0xa_2f79_cd65_8126, 0x14de_f9de, 0x0, 0x0]);

    #[inline]
    pub(crate) const fn from_element(words: &Element) -> Self {
        Self([
            words[0] & LIMB_MASK,
            (words[0] >> 52 | words[1] << 12) & LIMB_MASK,
            (words[1] >> 40 | words[2] << 24) & LIMB_MASK,
            (words[2] >> 28 | words[3] << 36) & LIMB_MASK,
            words[3] >> 16,
        ])
    }

    pub(crate) fn from_scalar(scalar: &Scalar) -> Self {
        Self::from_element(&field::from_scalar(scalar))
    }

    /// The number modulo ℓ, in time that depends on it.
    #[inline]
    pub(crate) fn to_element(self) -> Element {
        let words = self.to_words();
        let (mut less, mut borrow) = ([0; 4], false);
        for word in 0..4 {
            (less[word], borrow) = words[word].borrowing_sub(field::ORDER[word], borrow);
        }
        if borrow { words } else { less }
    }

    /// The number modulo ℓ, in constant time.
    pub(crate) fn to_scalar(self) -> Scalar {
        field::to_scalar(&self.to_words())
    }

    /// The number times `2^bits / R²`, for at most 504 bits.
    #[cfg(target_arch = "x86_64")]
    pub(super) fn shifted(self, bits: u32) -> Self {
        [bits / 2, bits.div_ceil(2)].into_iter().fold(self, |number, bits| {
            let mut power = [0; 5];
            power[(bits / LIMB_BITS) as usize] = 1 << (bits % LIMB_BITS);
            super::inner_product([(number, Self(power))])
        })
    }

    #[inline]
    pub(crate) fn is_zero(&self) -> bool {
        self.0 == [0; 5] || self.0 == ORDER
    }

    #[inline]
    fn to_words(self) -> [u64; 4] {
        let Self([a, b, c, d, e]) = self;
        [a | b << 52, b >> 12 | c << 40, c >> 24 | d << 28, d >> 36 | e << 16]
    }
}

/// Eight numbers, stored limb by limb so that one load fetches the same limb of all.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
pub(crate) struct Vector(pub(super) [[u64; LANES]; 5]);

impl Vector {
    #[inline]
    pub(super) fn set(&mut self, lane: usize, value: Limbs) {
        unroll!(limb in limbs { self.0[limb][lane] = value.0[limb] });
    }
}

/// One number for each line, stored limb by limb.
#[derive(Clone, Debug, Default)]
#[repr(align(64))]
pub(crate) struct Factors(pub(super) [[u64; LINES]; 5]);

impl Factors {
    #[inline]
    pub(crate) fn fill(&mut self, value: Limbs) {
        unroll!(limb in limbs { self.0[limb].fill(value.0[limb]) });
    }

    #[inline]
    pub(crate) fn get(&self, place: usize) -> Limbs {
        Limbs(std::array::from_fn(|limb| self.0[limb][place]))
    }

    #[inline]
    pub(crate) fn set(&mut self, place: usize, value: Limbs) {
        unroll!(limb in limbs { self.0[limb][place] = value.0[limb] });
    }
}

/// Up to 32 lines of numbers, cut into strips eight positions wide so that a sum over lines reads
/// memory in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lines(pub(super) Vec<[Vector; LINES]>);

impl Lines {
    /// Makes every line at least `len` long.
    pub(crate) fn extend_to(&mut self, len: usize) {
        self.0.resize_with(self.0.len().max(len.div_ceil(LANES)), Default::default);
    }

    /// Fills a strip of the first lines.
    pub(crate) fn set_strip(&mut self, strip: usize, vectors: &[Vector]) {
        self.0[strip][..vectors.len()].copy_from_slice(vectors);
    }

    pub(crate) fn strip(&self, strip: usize) -> &[Vector; LINES] {
        &self.0[strip]
    }

    pub(crate) fn strip_mut(&mut self, strip: usize) -> &mut [Vector; LINES] {
        &mut self.0[strip]
    }

    pub(crate) fn copy_line(&mut self, line: usize, from: &Self, from_line: usize) {
        self.0.iter_mut().zip(&from.0).for_each(|(to, from)| to[line] = from[from_line]);
    }

    #[inline]
    pub(crate) fn get(&self, line: usize, position: usize) -> Limbs {
        let vector = &self.0[position / LANES][line];
        Limbs(std::array::from_fn(|limb| vector.0[limb][position % LANES]))
    }

    #[inline]
    pub(crate) fn set(&mut self, line: usize, position: usize, value: Limbs) {
        self.0[position / LANES][line].set(position % LANES, value);
    }
}

/// The aligned groups of `size` that cover `range`.
#[cfg(target_arch = "x86_64")]
pub(super) fn groups(range: std::ops::Range<usize>, size: usize) -> std::ops::Range<usize> {
    range.start / size..range.end.div_ceil(size)
}
