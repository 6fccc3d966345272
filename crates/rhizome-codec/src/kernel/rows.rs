//! Moving rows into [`Lines`] and out again, and their sums and negations, a vector at a time.

use super::limbs::{LANES, LIMB_BITS, LIMB_MASK, LINES, Lines, ORDER, Vector};
use super::words::{Words, with_words};
use super::{bits, prefetch};
use crate::Combination;
use crate::field::{self, ELEMENT_BYTES, Element};
use crate::geometry::piece_capacity;
use crate::packing::Tail;
use crate::source::WHOLE_BYTES;

/// How far ahead a generation's bytes are fetched.
const AHEAD_BYTES: usize = 2048;

/// The lines to add and the lines to subtract, a bit for each. A line that is taken `n` times is in the first `n` pairs.
type Terms = [[u32; 2]; 4];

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

    /// Fills a line from each source piece that has a bit in `wanted`. The generation's bytes count as
    /// padded with zeros. Positions past `width` end up with any numbers below 2^252.
    pub(crate) fn load_source(&mut self, bytes: &[u8], wanted: u32, width: usize) {
        let (capacity, strips) = (piece_capacity(width), &mut self.0[..width.div_ceil(LANES)]);
        // A piece's last strip is read whole, and so reaches into the next piece.
        let (reach, mut padded) = (capacity + LANES * ELEMENT_BYTES, Vec::new());
        with_words!(W => for line in bits(wanted) {
            let mut piece = bytes.get(line * capacity..).unwrap_or_default();
            if piece.len() < reach {
                padded.clear();
                padded.resize(reach, 0);
                padded[..piece.len()].copy_from_slice(piece);
                piece = &padded;
            }
            for (strip, start) in strips.iter_mut().zip((0..).step_by(LANES)) {
                let whole = &piece[WHOLE_BYTES * start..];
                prefetch(whole.get(AHEAD_BYTES..AHEAD_BYTES + LANES * WHOLE_BYTES).unwrap_or_default());
                let whole = &whole[..=LANES * WHOLE_BYTES];
                let nibbles = u32::from_le_bytes(piece[WHOLE_BYTES * width + start / 2..].as_chunks().0[0]);
                // The last element of an odd width has no nibble.
                let nibbles = u64::from(nibbles) & !(u64::MAX << (4 * (width / 2 * 2 - start).min(LANES)));
                for lane in (0..LANES).step_by(W::COUNT) {
                    let numbers = Numbers::<W>::from_source(&whole[WHOLE_BYTES * lane..], nibbles, lane);
                    numbers.store(&mut strip[line], lane);
                }
            }
        });
    }

    /// Reads a line from its start, modulo ℓ.
    #[cfg(test)]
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

    /// Writes the first `width` elements of up to `N` combinations of the lines. Those that a payload
    /// has no room for go to its tail.
    pub(crate) fn write_combinations<const N: usize>(
        &self,
        combinations: &[Combination],
        width: usize,
        payloads: &mut [&mut [u8]],
        tails: &mut [Tail; N],
    ) {
        with_words!(W => {
            let mut terms = [Terms::default(); N];
            for (terms, combination) in terms.iter_mut().zip(combinations) {
                *terms = terms_of(combination);
            }
            // A strip fits the nearest cache, and the whole does not.
            for start in (0..width).step_by(W::COUNT) {
                let (strip, lane) = (&self.0[start / LANES], start % LANES / W::COUNT * W::COUNT);
                for ((terms, payload), tail) in terms.iter().zip(&mut *payloads).zip(&mut *tails) {
                    let mut elements = [[0; 4]; W::COUNT];
                    Numbers::<W>::signed_sum(strip, lane, terms).to_elements(&mut elements);
                    let places = payload.as_chunks_mut().0;
                    if let Some(places) = places.get_mut(start..start + W::COUNT) {
                        let places = places.as_flattened_mut().as_chunks_mut().0;
                        for (place, word) in places.iter_mut().zip(elements.as_flattened()) {
                            *place = word.to_le_bytes();
                        }
                        continue;
                    }
                    for (index, element) in (start..width).zip(&elements) {
                        match index.checked_sub(places.len()) {
                            None => places[index] = field::to_bytes(element),
                            Some(index) => tail[index] = field::to_bytes(element),
                        }
                    }
                }
            }
        });
    }
}

#[inline(always)]
fn terms_of(combination: &Combination) -> Terms {
    let mut terms = Terms::default();
    for ([plus, minus], times) in terms.iter_mut().zip(0_i16..) {
        for (line, &multiplier) in combination.multipliers.iter().enumerate() {
            *plus |= u32::from(multiplier > times) << line;
            *minus |= u32::from(multiplier < -times) << line;
        }
        if *plus | *minus == 0 {
            break;
        }
    }
    terms
}

/// Writes one strip of the source pieces to their generation's bytes.
/// Says whether those had room for all their bits.
pub(crate) fn store_source(
    vectors: &[Vector],
    strip: usize,
    width: usize,
    bytes: &mut [u8],
) -> bool {
    let (capacity, start) = (piece_capacity(width), strip * LANES);
    let (count, mut stray) = (LANES.min(width - start), 0);
    // The last element of an odd width has no nibble.
    let rooms: [_; LANES] = std::array::from_fn(|lane| match lane {
        _ if lane >= count => u64::MAX,
        _ if lane >= count / 2 * 2 => 0,
        _ => 0xf,
    });
    with_words!(W => for (piece, vector) in vectors.iter().enumerate() {
        let mut elements = [[0; 4]; LANES];
        for lane in (0..count).step_by(W::COUNT) {
            Numbers::<W>::load(vector, lane).to_elements(&mut elements[lane..]);
        }
        // Otherwise the compiler picks the bytes out of the vectors one by one.
        let elements = std::hint::black_box(&elements);
        let (whole, rest) = bytes[piece * capacity..][..capacity].split_at_mut(WHOLE_BYTES * width);
        let mut nibbles = 0;
        unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] {
            stray |= elements[lane][3] >> 56 & !rooms[lane];
            nibbles |= elements[lane][3] >> 56 << (4 * lane);
        });
        let places = whole[WHOLE_BYTES * start..].as_chunks_mut::<WHOLE_BYTES>().0;
        for (place, &[a, b, c, d]) in places.iter_mut().zip(elements) {
            place[23..].copy_from_slice(&(d << 8).to_le_bytes());
            place[..24].copy_from_slice([a, b, c].map(u64::to_le_bytes).as_flattened());
        }
        let (places, nibbles) = (&mut rest[start / 2..], (nibbles as u32).to_le_bytes());
        match places.first_chunk_mut() {
            Some(places) => *places = nibbles,
            None => places.copy_from_slice(&nibbles[..count / 2]),
        }
    });
    stray == 0
}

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
    fn from_elements(elements: &[Element]) -> Self {
        Self::from_words(W::load_elements(elements))
    }

    /// Joins elements' whole bytes with the `nibbles` of their strip, from this `lane` on.
    #[inline(always)]
    fn from_source(whole: &[u8], nibbles: u64, lane: usize) -> Self {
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
    fn signed_sum(strip: &[Vector; LINES], lane: usize, terms: &Terms) -> Self {
        let mut sum = [W::splat(0); 5];
        for &[mut plus, mut minus] in terms {
            if plus | minus == 0 {
                break;
            }
            while plus != 0 {
                let Self(term) = Self::load(&strip[plus.trailing_zeros() as usize], lane);
                unroll!(i in limbs { sum[i] = sum[i].add(term[i]) });
                plus &= plus - 1;
            }
            while minus != 0 {
                let Self(term) = Self::load(&strip[minus.trailing_zeros() as usize], lane);
                unroll!(i in limbs { sum[i] = sum[i].sub(term[i]) });
                minus &= minus - 1;
            }
        }
        Self(sum).settle()
    }

    /// Brings a signed sum of up to 128 numbers below 2ℓ.
    #[inline(always)]
    pub(super) fn settle(self) -> Self {
        let Self(mut sum) = self;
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
