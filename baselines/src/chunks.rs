//! Cuts a block into messages and puts it together again. The systems forward whole messages, so
//! without this each hop would wait for the whole block.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};

/// A message begins with its block's height and size and its own index, eight bytes each.
pub const HEADER: usize = 24;

/// How blocks are cut.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    /// The bytes of the block in each message. Must be even.
    pub chunk: usize,
    /// Reed-Solomon chunks added, as a share of the block's own, so that a node need not wait for
    /// the slowest.
    pub parity: f64,
}

impl Cut {
    /// How many chunks hold the block itself, and how many hold parity.
    fn counts(self, size: usize) -> (usize, usize) {
        let data = size.div_ceil(self.chunk);
        (data, (data as f64 * self.parity).ceil() as usize)
    }

    /// A block's messages.
    pub fn split(self, height: u64, mut block: Vec<u8>) -> Result<Vec<Vec<u8>>> {
        let size = block.len();
        let (data, parity) = self.counts(size);
        block.resize(data * self.chunk, 0);
        let parity = match parity {
            0 => Vec::new(),
            _ => reed_solomon_simd::encode(data, parity, block.chunks(self.chunk))?,
        };
        let chunks = block.chunks(self.chunk).chain(parity.iter().map(Vec::as_slice));
        let message = |(chunk, index)| {
            [[height, size as u64, index].map(u64::to_le_bytes).as_flattened(), chunk].concat()
        };
        Ok(chunks.zip(0..).map(message).collect())
    }
}

/// Collects messages until they make a block.
pub struct Assembler {
    cut: Cut,
    partial: BTreeMap<u64, BTreeMap<usize, Vec<u8>>>,
    done: BTreeSet<u64>,
}

impl Assembler {
    pub fn new(cut: Cut) -> Self {
        Self { cut, partial: BTreeMap::new(), done: BTreeSet::new() }
    }

    /// Gives a height and its block, once, when this message completes it.
    pub fn add(&mut self, message: &[u8]) -> Result<Option<(u64, Vec<u8>)>> {
        let (header, chunk) = message.split_at_checked(HEADER).context("a short message")?;
        let [height, size, index] =
            [0, 1, 2].map(|at| u64::from_le_bytes(header.as_chunks().0[at]));
        if self.done.contains(&height) {
            return Ok(None);
        }
        let (data, parity) = self.cut.counts(size as usize);
        let chunks = self.partial.entry(height).or_default();
        chunks.insert(index as usize, chunk.to_vec());
        if chunks.len() < data {
            return Ok(None);
        }
        let mut chunks = self.partial.remove(&height).unwrap_or_default();
        self.done.insert(height);
        let spare = chunks.split_off(&data);
        if !spare.is_empty() {
            let own = chunks.iter().map(|(&index, chunk)| (index, chunk));
            let spare = spare.iter().map(|(&index, chunk)| (index - data, chunk));
            let restored = reed_solomon_simd::decode(data, parity, own, spare)?;
            chunks.extend(restored);
        }
        let mut block = Vec::from_iter(chunks.into_values()).concat();
        block.truncate(size as usize);
        Ok(Some((height, block)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blocks_from(cut: Cut, messages: &[Vec<u8>]) -> Result<Vec<(u64, Vec<u8>)>> {
        let mut assembler = Assembler::new(cut);
        messages.iter().rev().filter_map(|message| assembler.add(message).transpose()).collect()
    }

    #[test]
    fn parity_stands_in_for_missing_chunks_and_a_block_comes_once() -> Result<()> {
        let cut = Cut { chunk: 64, parity: 0.25 };
        let block: Vec<u8> = (0..1000).map(|at| (at % 251) as u8).collect();
        let messages = cut.split(7, block.clone())?;
        assert_eq!(blocks_from(cut, &[&messages[..], &messages].concat())?, [(7, block.clone())]);
        assert_eq!(blocks_from(cut, &messages[4..])?, [(7, block)]);
        assert_eq!(blocks_from(cut, &messages[5..])?, []);
        Ok(())
    }
}
