//! Moving rows into [`Lines`] and out again, and their sums and negations, a vector at a time.

use super::limbs::{LANES, LIMB_BITS, LIMB_MASK, LINES, Lines, ORDER, Vector};
use super::words::{Words, with_words};
use crate::field::{self, ELEMENT_BYTES, Element};

impl Lines {
    /// Fills a line from its start.
    pub(crate) fn load(&mut self, line: usize, elements: &[Element]) {
        let (whole, rest) = elements.as_chunks();
        let mut last = [[0; 4]; LANES];
        last[..rest.len()].copy_from_slice(rest);
        let strips = &mut self.0[..elements.len().div_ceil(LANES)];
        with_words!(W => for (index, strip) in strips.iter_mut().enumerate() {
            let elements = whole.get(index).unwrap_or(&last);
            for lane in (0..LANES).step_by(W::COUNT) {
                Numbers::<W>::from_elements(&elements[lane..]).store(&mut strip[line], lane);
            }
        });
    }

    /// Reads a line from its start, modulo ℓ.
    pub(crate) fn store(&self, line: usize, elements: &mut [Element]) {
        let (whole, rest) = elements.as_chunks_mut();
        let mut last = [[0; 4]; LANES];
        let strips = &self.0[..whole.len() + rest.len().min(1)];
        with_words!(W => for (index, strip) in strips.iter().enumerate() {
            let elements = whole.get_mut(index).unwrap_or(&mut last);
            for lane in (0..LANES).step_by(W::COUNT) {
                Numbers::<W>::load(&strip[line], lane).to_elements(&mut elements[lane..]);
            }
        });
        rest.copy_from_slice(&last[..rest.len()]);
    }

    /// For each pair of lists, writes the sum of the first list's lines less that of the second's,
    /// as the first `width` positions go on the wire. Limbs have room for a thousand terms.
    pub(crate) fn write_signed_sums(
        &self,
        terms: &[[&[u8]; 2]],
        width: usize,
        outs: &mut [&mut [u8]],
    ) {
        // A strip fits the nearest cache, and the whole does not.
        with_words!(W => for start in (0..width).step_by(W::COUNT) {
            let (strip, lane) = (&self.0[start / LANES], start % LANES / W::COUNT * W::COUNT);
            for (&terms, out) in terms.iter().zip(&mut *outs) {
                let mut elements = [[0; 4]; W::COUNT];
                Numbers::<W>::signed_sum(strip, lane, terms).to_elements(&mut elements);
                let places = out[start * ELEMENT_BYTES..].as_chunks_mut().0;
                for (index, element) in elements.iter().enumerate() {
                    if let Some(place) = places.get_mut(index) {
                        *place = field::to_bytes(element);
                    }
                }
            }
        });
    }
}

impl Vector {
    /// The sum of the first `terms` lines of a strip, negated.
    #[cfg(target_arch = "x86_64")]
    pub(super) fn negated_sum(strip: &[Self; LINES], terms: usize) -> Self {
        let (mut sum, lines) =
            (Self::default(), std::array::from_fn::<_, LINES, _>(|line| line as u8));
        with_words!(W => for lane in (0..LANES).step_by(W::COUNT) {
            Numbers::<W>::signed_sum(strip, lane, [&[], &lines[..terms]]).store(&mut sum, lane);
        });
        sum
    }
}

/// A number in each lane, in limbs that may be signed and too wide until they are carried.
#[derive(Clone, Copy)]
struct Numbers<W>([W; 5]);

impl<W: Words> Numbers<W> {
    #[inline(always)]
    fn load(vector: &Vector, lane: usize) -> Self {
        let mut limbs = [W::splat(0); 5];
        unroll!(i in limbs { limbs[i] = W::load(&vector.0[i][lane..]) });
        Self(limbs)
    }

    #[inline(always)]
    fn store(self, vector: &mut Vector, lane: usize) {
        unroll!(i in limbs { self.0[i].store(&mut vector.0[i][lane..]) });
    }

    #[inline(always)]
    fn from_elements(elements: &[Element]) -> Self {
        let ([a, b, c, d], mask) = (W::load_elements(elements), W::splat(LIMB_MASK));
        Self([
            a.and(mask),
            a.right(52).add(b.left(12)).and(mask),
            b.right(40).add(c.left(24)).and(mask),
            c.right(28).add(d.left(36)).and(mask),
            d.right(16),
        ])
    }

    /// Writes numbers below 2ℓ modulo ℓ.
    #[inline(always)]
    fn to_elements(self, elements: &mut [Element]) {
        let mut less = self;
        unroll!(i in limbs { less.0[i] = less.0[i].sub(W::splat(ORDER[i])) });
        let Self(mut limbs) = less.carry();
        let negative = limbs[4].signed_right(63);
        unroll!(i in limbs { limbs[i] = limbs[i].add(self.0[i].sub(limbs[i]).and(negative)) });
        let [a, b, c, d, e] = limbs;
        let words = [
            a.add(b.left(52)),
            b.right(12).add(c.left(40)),
            c.right(24).add(d.left(28)),
            d.right(36).add(e.left(16)),
        ];
        W::store_elements(words, elements);
    }

    /// `Σ plus − Σ minus`, brought below 2ℓ.
    #[inline(always)]
    fn signed_sum(strip: &[Vector; LINES], lane: usize, [plus, minus]: [&[u8]; 2]) -> Self {
        let mut sum = [W::splat(0); 5];
        for &line in plus {
            let Self(term) = Self::load(&strip[usize::from(line) % LINES], lane);
            unroll!(i in limbs { sum[i] = sum[i].add(term[i]) });
        }
        for &line in minus {
            let Self(term) = Self::load(&strip[usize::from(line) % LINES], lane);
            unroll!(i in limbs { sum[i] = sum[i].sub(term[i]) });
        }
        // The top limb tells how many times ℓ the sum is, to the nearest. One of them is left in.
        let excess = sum[4].sub(W::splat(1 << 43)).signed_right(44);
        unroll!(i in [0, 1, 2] {
            let (low, high) = (W::splat(ORDER[i] % (1 << 26)), W::splat(ORDER[i] >> 26));
            sum[i] = sum[i].sub(excess.times(low)).sub(excess.times(high).left(26));
        });
        sum[4] = sum[4].sub(excess.left(44));
        Self(sum).carry()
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
