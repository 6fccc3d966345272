//! Decoded chunks go to the disk in batches, each with a sync of its own.
//!
//! A sync costs CPU, so batches are large. But a delivery waits for whatever is unwritten when its
//! block is whole, so they shrink towards the end.

use bytes::Bytes;
use rhizome_mesh::Block;

pub const MOST_BYTES: usize = 1 << 20;
const FEWEST_CHUNKS: usize = 6;
const MAX_BATCHES: usize = 16;

/// Parts of one block.
pub struct Batch {
    pub height: u64,
    /// The chunks, each with its offset in the block.
    pub chunks: Vec<(usize, Bytes)>,
    /// The bytes that the chunks take on disk.
    pub len: usize,
}

impl Batch {
    pub fn empty(height: u64) -> Batch {
        Batch { height, chunks: Vec::new(), len: 0 }
    }

    /// A whole block's full batches, without its end.
    pub(crate) fn all_but_the_last(block: &Block) -> impl Iterator<Item = Batch> {
        let height = block.header.height().0;
        let (mut batch, mut offset) = (Batch::empty(height), 0);
        let before_the_last = block.chunks.iter().take(block.chunks.len().saturating_sub(1));
        before_the_last.filter_map(move |chunk| {
            batch.chunks.push((offset, chunk.clone()));
            (offset, batch.len) = (offset + chunk.len(), batch.len + chunk.len());
            (batch.len >= MOST_BYTES).then(|| std::mem::replace(&mut batch, Batch::empty(height)))
        })
    }
}

/// One for each block that is being decoded, by height, newest first.
#[derive(Default)]
pub struct Batches(Vec<Batch>);

impl Batches {
    /// Adds a chunk that takes `len` bytes on disk, and returns its batch if that is to be written
    /// now. A block that someone is waiting for says how many generations it is `lacking`.
    pub fn add(
        &mut self,
        height: u64,
        chunk: (usize, Bytes),
        len: usize,
        lacking: Option<usize>,
    ) -> Option<Batch> {
        let Some(batch) = self.0.iter_mut().find(|batch| batch.height == height) else {
            self.0.insert(0, Batch { height, chunks: vec![chunk], len });
            self.0.truncate(MAX_BATCHES);
            // Return an empty batch, so that the writer creates the file and syncs its directory now.
            return Some(Batch::empty(height));
        };
        batch.chunks.push(chunk);
        batch.len += len;
        let is_ending =
            lacking.is_some_and(|lacking| batch.chunks.len() >= lacking.max(FEWEST_CHUNKS));
        let is_due = batch.len >= MOST_BYTES || is_ending;
        is_due.then(|| std::mem::replace(batch, Batch::empty(height)))
    }

    pub fn forget(&mut self, height: u64) {
        self.0.retain(|batch| batch.height != height);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_live_blocks_batches_shrink_towards_its_end() {
        let sizes = |live: bool| {
            let (mut batches, chunk) =
                (Batches::default(), Bytes::from(vec![0; MOST_BYTES / 24 + 1]));
            let add =
                |lacking| batches.add(1, (0, chunk.clone()), chunk.len(), live.then_some(lacking));
            (0..70).rev().filter_map(add).map(|batch| batch.chunks.len()).collect::<Vec<_>>()
        };
        assert_eq!(sizes(true), [0, 24, 23, 12, 6]);
        assert_eq!(sizes(false), [0, 24, 24]);
    }
}
