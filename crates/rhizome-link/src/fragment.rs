//! Packets that are too large for their path are cut into fragments, on that link alone.
//!
//! Fragments are sealed one by one, so nobody else can spoil a packet with a false one. They share
//! the packet's number, so the layer above sees one packet, which is lost unless enough fragments arrive.
//!
//! All but the last fill the path. The last is then short, and on a lossy link it is sent twice. A packet of
//! more than two fragments gets [spares] there instead.
//! `journal/paths.md` compares that with the alternatives.

use std::collections::BTreeMap;

use crate::spares;
use crate::wire::{MAX_FRAGMENTS, Part};

/// Two of the longest runs that a sender seals before it sends their last fragments.
const MAX_PARTIAL_PACKETS: usize = 128;

/// The fragments of a packet, each of up to `room` bytes. The packet must fit [`MAX_FRAGMENTS`] of them.
pub(crate) fn cut(plain: &[u8], room: usize, loss: f32) -> Vec<(Part, Vec<u8>)> {
    let (count, shards) = (plain.len().div_ceil(room), (plain.len() + 1).div_ceil(room));
    let spares =
        if count > 2 && shards <= MAX_FRAGMENTS { spares::how_many(shards, loss) } else { 0 };
    let fragments = match spares {
        0 => plain.chunks(room).map(<[u8]>::to_vec).collect(),
        _ => spares::encode(plain, shards, spares),
    };
    let (last, is_coded) = ((fragments.len() - spares - 1) as u8, spares > 0);
    (0..).map(|index| Part { index, last, is_coded }).zip(fragments).collect()
}

/// How many copies of a packet's last fragment give the most packets for a byte.
///
/// At a loss of `p`, a second copy raises the chance of arrival by the factor `1 + p`, and the cost
/// by `1 + last / whole`.
pub(crate) fn copies_of_last(loss: f32, last_bytes: usize, whole_bytes: usize) -> u8 {
    1 + u8::from(loss * whole_bytes as f32 > last_bytes as f32)
}

/// Packets of which some fragments have arrived, by number.
#[derive(Default)]
pub(crate) struct Reassembly(BTreeMap<u64, Vec<(Part, Vec<u8>)>>);

impl Reassembly {
    /// Adds an authentic fragment. Returns the packet's plain text if it is now whole.
    ///
    /// A packet that grows beyond `max_len` is dropped, and so is the oldest if there are too many.
    pub fn insert(
        &mut self,
        number: u64,
        part: Part,
        bytes: &[u8],
        max_len: usize,
    ) -> Option<Vec<u8>> {
        let mut parts = self.0.remove(&number).unwrap_or_default();
        let is_alike = |held: &Part| (held.last, held.is_coded) == (part.last, part.is_coded);
        if parts.iter().all(|(held, _)| is_alike(held) && held.index != part.index) {
            parts.push((part, bytes.to_vec()));
        }
        if parts.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > max_len {
            return None;
        }
        if parts.len() > usize::from(parts[0].0.last) {
            parts.sort_by_key(|(part, _)| part.index);
            if parts[0].0.is_coded {
                let coded = parts.iter().map(|(part, bytes)| (part.index.into(), &bytes[..]));
                return spares::decode(&Vec::from_iter(coded));
            }
            return parts.into_iter().map(|(_, bytes)| bytes).reduce(|mut whole, bytes| {
                whole.extend_from_slice(&bytes);
                whole
            });
        }
        self.0.insert(number, parts);
        if self.0.len() > MAX_PARTIAL_PACKETS {
            self.0.pop_first();
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Sealed;

    #[test]
    fn fragments_are_joined_in_order_and_odd_ones_are_ignored() {
        let mut reassembly = Reassembly::default();
        let mut insert = |index, last, bytes: &[u8]| {
            reassembly.insert(7, Part { index, last, is_coded: false }, bytes, 100)
        };
        assert_eq!(insert(2, 2, b"c"), None);
        assert_eq!(insert(2, 2, b"a repeat"), None);
        assert_eq!(insert(1, 1, b"of another count"), None);
        assert_eq!(insert(0, 2, b"a"), None);
        assert_eq!(insert(1, 2, b"b").unwrap(), b"abc");
    }

    #[test]
    fn only_a_coded_fragment_has_an_index_beyond_the_last() {
        let is_sound = |kind| !matches!(kind, Sealed::Fragment(part) if part.index > part.last && !part.is_coded);
        assert!((0..=u8::MAX).filter_map(Sealed::parse).all(is_sound));
    }

    #[test]
    fn memory_is_bounded() {
        let mut reassembly = Reassembly::default();
        for number in 0..1000 {
            for index in 0..7 {
                reassembly.insert(number, Part { index, last: 7, is_coded: false }, &[0; 40], 100);
            }
        }
        assert_eq!(reassembly.0.len(), MAX_PARTIAL_PACKETS);
        assert!(reassembly.0.values().all(|parts| parts.len() <= 2));
    }
}
