//! Moving rows into [`Lines`] and out again, a vector at a time.

use super::limbs::{LANES, Lines, Vector};
use super::numbers::Numbers;
use super::sums::{Term, Terms};
use super::words::{Words, with_words};
use super::{bits, prefetch};
use crate::Combination;
use crate::field::{self, ELEMENT_BYTES, Element};
use crate::geometry::piece_capacity;
use crate::packing::Tail;
use crate::source::WHOLE_BYTES;

/// How far ahead a generation's bytes are fetched.
const AHEAD_BYTES: usize = 2048;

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
                Numbers::<W>::load(&strip[line], lane).below_order().to_elements(&mut elements[lane..]);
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
            let mut sums = [([Term::NONE; 2], Terms::default()); N];
            for ((first, others), combination) in sums.iter_mut().zip(combinations) {
                *others = Terms::new(&combination.multipliers, u32::MAX);
                *first = [others.pop(), others.pop()];
            }
            // A strip fits the nearest cache, and the whole does not.
            for (strip, start) in self.0.iter().zip((0..width).step_by(LANES)) {
                for (((first, others), payload), tail) in sums.iter().zip(&mut *payloads).zip(&mut *tails) {
                    let sums = others.sum::<W>([first[0].of(strip), first[1].of(strip)], strip);
                    unroll!(part in [0, 1, 2, 3, 4, 5, 6, 7] { if part * W::COUNT < LANES.min(width - start) {
                        let mut elements = [[0; 4]; W::COUNT];
                        sums[part].reduce().to_elements(&mut elements);
                        write_elements(&elements, start + part * W::COUNT, width, payload, tail);
                    } });
                }
            }
        });
    }
}

/// Writes a payload's elements from `start` on, as far as its `width`.
#[inline(always)]
fn write_elements(
    elements: &[Element],
    start: usize,
    width: usize,
    payload: &mut [u8],
    tail: &mut Tail,
) {
    let places = payload.as_chunks_mut().0;
    if let Some(places) = places.get_mut(start..start + elements.len()) {
        let places = places.as_flattened_mut().as_chunks_mut().0;
        for (place, word) in places.iter_mut().zip(elements.as_flattened()) {
            *place = word.to_le_bytes();
        }
        return;
    }
    for (index, element) in (start..width).zip(elements) {
        match index.checked_sub(places.len()) {
            None => places[index] = field::to_bytes(element),
            Some(index) => tail[index] = field::to_bytes(element),
        }
    }
}

/// Writes one strip of the source pieces, which must be below ℓ, to their generation's bytes. Says
/// whether those had room for all their bits. Strips must come in order.
pub(crate) fn store_source(
    vectors: &[Vector],
    strip: usize,
    width: usize,
    bytes: &mut [u8],
) -> bool {
    let (capacity, start) = (piece_capacity(width), strip * LANES);
    let count = LANES.min(width - start);
    // A product moves each lane's nibble to its place. The last element of an odd width has none.
    let has_nibble = |lane: usize| lane < count / 2 * 2;
    let shifts: [_; LANES] = std::array::from_fn(|lane| u64::from(has_nibble(lane)) << (4 * lane));
    let excess: [_; LANES] = std::array::from_fn(|lane| match lane {
        _ if lane >= count => 0,
        _ if has_nibble(lane) => !0xf,
        _ => u64::MAX,
    });
    with_words!(W => {
        let mut stray = W::splat(0);
        for (vector, piece) in vectors.iter().zip(bytes.chunks_exact_mut(capacity)) {
            let (mut elements, mut nibbles) = ([[0; 4]; LANES], W::splat(0));
            for lane in (0..LANES).step_by(W::COUNT) {
                let numbers = Numbers::<W>::load(vector, lane);
                let top = numbers.0[4].right(40);
                stray = stray.add(top.and(W::load(&excess[lane..])));
                nibbles = nibbles.add(top.times(W::load(&shifts[lane..])));
                numbers.to_elements(&mut elements[lane..]);
            }
            // Otherwise the compiler picks the bytes out of the vectors one by one.
            let elements = std::hint::black_box(&elements);
            let (whole, rest) = piece.split_at_mut(WHOLE_BYTES * width);
            let whole = &mut whole[WHOLE_BYTES * start..];
            if let Some(places) = whole.get_mut(..=LANES * WHOLE_BYTES) {
                // The next element overwrites the last byte of each.
                unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] {
                    places[WHOLE_BYTES * lane..][..ELEMENT_BYTES].copy_from_slice(&field::to_bytes(&elements[lane]));
                });
            } else {
                for (place, element) in whole.as_chunks_mut::<WHOLE_BYTES>().0.iter_mut().zip(elements) {
                    place.copy_from_slice(&field::to_bytes(element)[..WHOLE_BYTES]);
                }
            }
            let (places, nibbles) = (&mut rest[start / 2..], (nibbles.total() as u32).to_le_bytes());
            match places.first_chunk_mut() {
                Some(places) => *places = nibbles,
                None => places.iter_mut().zip(nibbles).for_each(|(place, byte)| *place = byte),
            }
        }
        stray.is_zero()
    })
}
