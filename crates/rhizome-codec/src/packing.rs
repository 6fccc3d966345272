//! A payload as it travels: 253 bits to an element.
//!
//! Every relay's uplink is full while a block passes, so a byte saved is time saved. Shifting the
//! whole payload would be slow. Instead its last few bytes are cut off, and ride in the three top
//! bits that the first elements leave empty.

use crate::MAX_WIDTH;
use crate::field::{self, ELEMENT_BYTES, Element};

/// This many elements carry [`CARRIED`] bytes between them.
const CARRIERS: usize = 8;
const CARRIED: usize = 3;

/// The bytes that a payload of so many elements takes on the wire.
pub const fn payload_len(width: usize) -> usize {
    let plain = width * ELEMENT_BYTES;
    plain - CARRIED * (plain / (CARRIERS * ELEMENT_BYTES + CARRIED))
}

/// A payload's last elements: those that lose any bytes.
pub(crate) type Tail = [[u8; ELEMENT_BYTES]; MAX_WIDTH - payload_len(MAX_WIDTH) / ELEMENT_BYTES];

/// Packs elements of 32 bytes, each below 2^253, into [`payload_len`] bytes.
pub(crate) fn pack(plain: &[u8], packed: &mut [u8]) {
    let (whole, last) = plain.split_at(packed.len() / ELEMENT_BYTES * ELEMENT_BYTES);
    let mut tail = Tail::default();
    packed[..whole.len()].copy_from_slice(whole);
    tail.as_flattened_mut()[..last.len()].copy_from_slice(last);
    carry(packed, &tail, plain.len() / ELEMENT_BYTES);
}

/// Finishes a payload that has all its elements in place but the `tail`.
#[inline]
pub(crate) fn carry(packed: &mut [u8], tail: &Tail, width: usize) {
    let (whole, part) = packed.as_chunks_mut::<ELEMENT_BYTES>();
    let (kept, cut) = tail[..width - whole.len()].as_flattened().split_at(part.len());
    part.copy_from_slice(kept);
    let groups = whole.as_chunks_mut::<CARRIERS>().0;
    for (carriers, &[a, b, c]) in groups.iter_mut().zip(cut.as_chunks::<CARRIED>().0) {
        let bits = u32::from_le_bytes([a, b, c, 0]);
        for (place, [.., top]) in carriers.iter_mut().enumerate() {
            *top |= ((bits >> (3 * place)) as u8) << 5;
        }
    }
}

/// Overwrites the `elements` with those in [`payload_len`] bytes. Says whether all are below 2^252,
/// as nearly every element is. Otherwise they may not be canonical.
#[inline]
pub(crate) fn unpack(packed: &[u8], elements: &mut [Element]) -> bool {
    let (whole, part) = packed.as_chunks::<ELEMENT_BYTES>();
    let mut tail = Tail::default();
    let tail = &mut tail[..elements.len() - whole.len()];
    let (kept, cut) = tail.as_flattened_mut().split_at_mut(part.len());
    kept.copy_from_slice(part);

    // The elements are only written. To read one back would be to wait for its cache line.
    let (cut, mut tops) = (cut.as_chunks_mut::<CARRIED>().0, 0);
    let (carriers, others) = whole.split_at(cut.len() * CARRIERS);
    let (first, rest) = elements.split_at_mut(carriers.len());
    let groups = carriers.as_chunks::<CARRIERS>().0.iter().zip(first.as_chunks_mut::<CARRIERS>().0);
    for ((carriers, elements), cut) in groups.zip(cut) {
        let mut bits = 0;
        for (place, (bytes, element)) in carriers.iter().zip(elements).enumerate() {
            let [a, b, c, loaded] = field::from_bytes(bytes);
            let top = loaded & u64::MAX >> 3;
            bits |= loaded >> 61 << (3 * place);
            (*element, tops) = ([a, b, c, top], tops | top);
        }
        cut.copy_from_slice(&bits.to_le_bytes()[..CARRIED]);
    }
    for (bytes, element) in others.iter().chain(&*tail).zip(rest) {
        let words = field::from_bytes(bytes);
        (*element, tops) = (words, tops | words[3]);
    }
    tops < field::ORDER[3]
}

/// Lets `edit` change a packed payload as elements of 32 little-endian bytes, for tests and attacks.
///
/// # Panics
/// Unless the payload has [`payload_len`] bytes.
pub fn edit_payload(payload: &mut [u8], width: usize, edit: impl FnOnce(&mut [[u8; 32]])) {
    assert_eq!(payload.len(), payload_len(width), "a payload of another width");
    let mut elements = vec![Element::default(); width];
    unpack(payload, &mut elements);
    let mut plain: Vec<_> = elements.iter().map(field::to_bytes).collect();
    edit(&mut plain);
    pack(plain.as_flattened(), payload);
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::MAX_WIDTH;

    #[test]
    fn any_253_bits_come_back_at_every_width() {
        let mut rng = StdRng::seed_from_u64(1);
        for width in 1..=MAX_WIDTH {
            let random = (0..width).map(|_| rng.random()).collect();
            for mut elements in [random, vec![[u64::MAX; 4]; width]] {
                elements.iter_mut().for_each(|[.., top]: &mut Element| *top >>= 3);
                let plain: Vec<_> = elements.iter().flat_map(field::to_bytes).collect();
                let mut packed = vec![0; payload_len(width)];
                pack(&plain, &mut packed);
                let mut unpacked = vec![rng.random::<Element>(); width];
                unpack(&packed, &mut unpacked);
                assert_eq!(unpacked, elements, "width {width}");
            }
        }
    }
}
