//! Elements in the lanes of [`Words`]: reading, reducing and writing them.

use super::limbs::{LANES, LIMB_BITS, LIMB_MASK, ORDER, Vector};
use super::words::Words;
use crate::field::Element;
use crate::source::WHOLE_BYTES;

/// A number in each lane, in limbs that may be signed and too wide until they are carried.
#[derive(Clone, Copy)]
pub(super) struct Numbers<W>(pub(super) [W; 5]);

impl<W: Words> Numbers<W> {
    #[inline(always)]
    pub(super) fn load(vector: &Vector, lane: usize) -> Self {
        let mut limbs = [W::splat(0); 5];
        unroll!(i in limbs { limbs[i] = W::load(&vector.0[i][lane..]) });
        Self(limbs)
    }

    #[inline(always)]
    pub(super) fn store(self, vector: &mut Vector, lane: usize) {
        unroll!(i in limbs { self.0[i].store(&mut vector.0[i][lane..]) });
    }

    #[inline(always)]
    pub(super) fn from_elements(elements: &[Element]) -> Self {
        Self::from_words(W::load_elements(elements))
    }

    /// Joins elements' whole bytes with the `nibbles` of their strip, from this `lane` on.
    #[inline(always)]
    pub(super) fn from_source(whole: &[u8], nibbles: u64, lane: usize) -> Self {
        // A product moves each lane's own nibble to bit 28.
        const SHIFTS: [u64; LANES] =
            [1 << 28, 1 << 24, 1 << 20, 1 << 16, 1 << 12, 1 << 8, 1 << 4, 1];
        let nibble = W::splat(nibbles).times(W::load(&SHIFTS[lane..])).and(W::splat(0xf << 28));
        let [a, b, c, d] = W::load_spaced(whole, WHOLE_BYTES);
        Self::from_words([a, b, c, d.and(W::splat(u64::MAX >> 8)).add(nibble.left(28))])
    }

    #[inline(always)]
    fn from_words([a, b, c, d]: [W; 4]) -> Self {
        let mask = W::splat(LIMB_MASK);
        Self([
            a.and(mask),
            a.right(52).add(b.left(12)).and(mask),
            b.right(40).add(c.left(24)).and(mask),
            c.right(28).add(d.left(36)).and(mask),
            d.right(16),
        ])
    }

    /// Takes carried numbers below 2^256.
    #[inline(always)]
    pub(super) fn to_elements(self, elements: &mut [Element]) {
        let Self([a, b, c, d, e]) = self;
        let words = [
            a.add(b.left(52)),
            b.right(12).add(c.left(40)),
            c.right(24).add(d.left(28)),
            d.right(36).add(e.left(16)),
        ];
        W::store_elements(words, elements);
    }

    /// Brings a signed sum of up to [`MAX_SUM_SIZE`](super::MAX_SUM_SIZE) numbers below ℓ.
    #[inline(always)]
    pub(super) fn reduce(mut self) -> Self {
        // The top limb tells how many times ℓ the sum is, unless the result is very near 0 or ℓ.
        let excess = self.0[4].signed_right(44);
        unroll!(i in [0, 1, 2] {
            let (low, high) = (W::splat(ORDER[i] % (1 << 26)), W::splat(ORDER[i] >> 26));
            self.0[i] = self.0[i].sub(excess.times(low)).sub(excess.times(high).left(26));
        });
        self.0[4] = self.0[4].and(W::splat((1 << 44) - 1));
        self = self.carry();
        if self.0[4].right(44).is_zero() {
            return self;
        }
        let negative = self.0[4].signed_right(63);
        unroll!(i in limbs { self.0[i] = self.0[i].add(W::splat(ORDER[i]).and(negative)) });
        self.carry().below_order()
    }

    /// Brings carried numbers that are below 2ℓ below ℓ.
    #[inline(always)]
    pub(super) fn below_order(self) -> Self {
        let mut less = self;
        unroll!(i in limbs { less.0[i] = less.0[i].sub(W::splat(ORDER[i])) });
        let Self(mut limbs) = less.carry();
        let negative = limbs[4].signed_right(63);
        unroll!(i in limbs { limbs[i] = limbs[i].add(self.0[i].sub(limbs[i]).and(negative)) });
        Self(limbs)
    }

    /// Leaves the sign in the top limb.
    #[inline(always)]
    fn carry(mut self) -> Self {
        unroll!(i in [0, 1, 2, 3] {
            self.0[i + 1] = self.0[i + 1].add(self.0[i].signed_right(LIMB_BITS));
            self.0[i] = self.0[i].and(W::splat(LIMB_MASK));
        });
        self
    }
}
