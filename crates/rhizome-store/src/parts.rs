//! Reading a range of a block without reading all of it.
//!
//! A header's hash covers only the whole block. So a read that has passed that check leaves a hash of each *part* in
//! memory, and later reads check the parts that they touch against those. Hashes on disk would cost every delivery a
//! second pass, for the few blocks of which anybody wants a range.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rhizome_mesh::BlockName;

use super::{Condition, Store, blocks};

/// The bytes of a part. The hashes take a 2,000th of the block's size.
const PART: usize = 64 << 10;

struct Parts {
    /// Where the file has the block's chunks. A repair may move them, and then the hashes fail.
    places: Vec<Range<usize>>,
    hashes: Vec<blake3::Hash>,
}

#[derive(Default)]
pub(super) struct KnownParts(Mutex<BTreeMap<BlockName, Arc<Parts>>>);

impl Store {
    /// Remembers the parts of a height's own block, whose `bytes` a read has just checked.
    pub fn learn_parts(&self, name: BlockName, bytes: &[u8]) {
        let own = self.ledger().own(name.height.0).cloned();
        let Some(header) = own.filter(|header| header.name() == name) else { return };
        let file = blocks::file_name(header.height);
        let Ok((places, _)) = blocks::read_trailer(&*self.disk, &file, &header) else { return };
        let parts = Parts { places, hashes: bytes.chunks(PART).map(blake3::hash).collect() };
        let mut known = self.parts.0.lock();
        known.retain(|&name, _| self.condition(name).is_some());
        known.insert(name, Arc::new(parts));
    }

    /// A range of a block whose parts are [known](Self::learn_parts), if those that it touches are intact. Otherwise
    /// only a read of the whole block can tell what is wrong.
    pub fn read_range(&self, name: BlockName, range: Range<usize>) -> Option<Bytes> {
        let parts = Arc::clone(self.parts.0.lock().get(&name)?);
        if self.condition(name) != Some(Condition::Sound) {
            return None;
        }
        let (first, end) = (range.start / PART, range.end.div_ceil(PART));
        let places = within(&parts.places, first * PART..end * PART);
        let bytes = self.disk.read_parts(&blocks::file_name(name.height.0), &places).ok()?;
        let is_intact =
            bytes.chunks(PART).map(blake3::hash).eq(parts.hashes.get(first..end)?.iter().copied());
        let wanted = range.start - first * PART..range.end - first * PART;
        (is_intact && wanted.end <= bytes.len()).then(|| Bytes::from(bytes).slice(wanted))
    }
}

/// Where a file has a range of the bytes that its `places` make one after another.
fn within(places: &[Range<usize>], range: Range<usize>) -> Vec<Range<usize>> {
    let mut end = 0;
    let cut = places.iter().map(|place| {
        let start = end;
        end += place.len();
        let in_file = |at: usize| place.start + (at.clamp(start, end) - start);
        in_file(range.start)..in_file(range.end)
    });
    cut.filter(|place| !place.is_empty()).collect()
}
