//! A payload as it travels: 253 bits to an element.
//!
//! Every relay's uplink is full while a block passes, so a byte saved is time saved. Shifting the
//! whole payload would be slow. Instead its last few bytes are cut off, and ride in the three top
//! bits that the first elements leave empty.

use std::sync::Arc;

use crate::field::{self, ELEMENT_BYTES, Element};

/// This many elements carry [`CARRIED`] bytes between them.
const CARRIERS: usize = 8;
const CARRIED: usize = 3;

/// The bytes that a payload of so many elements takes on the wire.
pub const fn payload_len(width: usize) -> usize {
    let plain = width * ELEMENT_BYTES;
    plain - CARRIED * (plain / (CARRIERS * ELEMENT_BYTES + CARRIED))
}

/// Packs elements of 32 bytes, each below 2^253, into [`payload_len`] bytes.
pub(crate) fn pack(plain: &[u8], packed: &mut [u8]) {
    let (kept, cut) = plain.split_at(packed.len());
    packed.copy_from_slice(kept);
    let groups = packed.as_chunks_mut::<ELEMENT_BYTES>().0.chunks_mut(CARRIERS);
    for (carriers, &[a, b, c]) in groups.zip(cut.as_chunks::<CARRIED>().0) {
        let bits = u32::from_le_bytes([a, b, c, 0]);
        for (place, [.., top]) in carriers.iter_mut().enumerate() {
            *top |= ((bits >> (3 * place)) as u8) << 5;
        }
    }
}

/// The elements in [`payload_len`] bytes. They may not be canonical.
pub(crate) fn unpack(packed: &[u8], width: usize) -> Arc<[Element]> {
    let (whole, part) = packed.as_chunks();
    let mut broken = [0; ELEMENT_BYTES];
    broken[..part.len()].copy_from_slice(part);
    let element = |index: usize| match whole.get(index) {
        Some(bytes) => field::from_bytes(bytes),
        None if index == whole.len() => field::from_bytes(&broken),
        None => Element::default(),
    };
    let mut shared: Arc<[Element]> = (0..width).map(element).collect();

    let elements = Arc::make_mut(&mut shared);
    for (group, start) in (packed.len()..width * ELEMENT_BYTES).step_by(CARRIED).enumerate() {
        let mut bits = 0;
        for (place, [.., top]) in elements[group * CARRIERS..][..CARRIERS].iter_mut().enumerate() {
            bits |= *top >> 61 << (3 * place);
            *top &= u64::MAX >> 3;
        }
        for (at, byte) in (start..start + CARRIED).zip(bits.to_le_bytes()) {
            elements.as_flattened_mut()[at / 8] |= u64::from(byte) << (at % 8 * 8);
        }
    }
    shared
}

/// Lets `edit` change a packed payload as elements of 32 little-endian bytes, for tests and attacks.
///
/// # Panics
/// Unless the payload has [`payload_len`] bytes.
pub fn edit_payload(payload: &mut [u8], width: usize, edit: impl FnOnce(&mut [[u8; 32]])) {
    assert_eq!(payload.len(), payload_len(width), "a payload of another width");
    let mut plain: Vec<_> = unpack(payload, width).iter().map(field::to_bytes).collect();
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
                assert_eq!(*unpack(&packed, width), elements, "width {width}");
            }
        }
    }
}
