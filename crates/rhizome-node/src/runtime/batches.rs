//! Decoded chunks go to the disk in batches, each with a sync of its own.
//!
//! A sync costs CPU, so batches are large. But a delivery waits for whatever is unwritten when its
//! block is whole, so they shrink towards the end.

use bytes::Bytes;

const MOST_BYTES: usize = 1 << 20;
const FEWEST_CHUNKS: usize = 6;
const MAX_BATCHES: usize = 16;

/// Chunks, each with its offset in the block.
type Chunks = Vec<(usize, Bytes)>;

/// One for each block that is being decoded, by height, newest first.
#[derive(Default)]
pub struct Batches(Vec<(u64, Chunks)>);

impl Batches {
    /// Adds a chunk, and returns its batch if that is to be written now. A block that someone is
    /// waiting for says how many generations it is `lacking`.
    pub fn add(
        &mut self,
        height: u64,
        offset: usize,
        bytes: Bytes,
        lacking: Option<usize>,
    ) -> Option<Chunks> {
        let Some((_, chunks)) = self.0.iter_mut().find(|(of, _)| *of == height) else {
            self.0.insert(0, (height, vec![(offset, bytes)]));
            self.0.truncate(MAX_BATCHES);
            // An empty batch has the file created and its directory synced.
            return Some(Vec::new());
        };
        chunks.push((offset, bytes));
        let is_full = chunks.iter().map(|(_, chunk)| chunk.len()).sum::<usize>() >= MOST_BYTES;
        let is_ending = lacking.is_some_and(|lacking| chunks.len() >= lacking.max(FEWEST_CHUNKS));
        (is_full || is_ending).then(|| std::mem::take(chunks))
    }

    pub fn forget(&mut self, height: u64) {
        self.0.retain(|(of, _)| *of != height);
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
            let add = |lacking| batches.add(1, 0, chunk.clone(), live.then_some(lacking));
            (0..70).rev().filter_map(add).map(|batch| batch.len()).collect::<Vec<_>>()
        };
        assert_eq!(sizes(true), [0, 24, 23, 12, 6]);
        assert_eq!(sizes(false), [0, 24, 24]);
    }
}
