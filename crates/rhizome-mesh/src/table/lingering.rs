//! Pruned blocks that stay in memory for a few seconds, for neighbours that are just returning.
//!
//! The disk's slack is counted in blocks. On a fast chain those pass before a far node has linked and said what it
//! lacks. So a node reads each block back as it leaves the window, and goes on offering it after the pruning.
//!
//! Invariant: only catch-up sees a lingering block. It is not [stored](super::stored), and no answer rests on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::config::SPREADING_BLOCKS;
use rhizome_multicast::event::Block;
use rhizome_wire::names::{BlockName, Height};

use super::Table;
use super::retention::{self, LINGERING_BLOCKS, LINGERING_BYTES};
use crate::inventories::Inventories;

/// So many lingering bytes may be of blocks that are still on the disk.
const MAX_BYTES_AHEAD: usize = LINGERING_BYTES / 8;
/// How long a block lingers that no neighbour is known to lack.
const LINGER_FOR: Duration = Duration::from_secs(10);
/// A chain with this interval between its blocks leaves a returning node time enough.
const SLOW_CHAIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Lingering {
    /// Each block with the last time at which it was listed.
    blocks: BTreeMap<Height, (Block, Time)>,
    reading: BTreeSet<BlockName>,
}

impl Lingering {
    /// Takes in what the host has read. Returns whether [`Table::review_lingering`] had asked for it.
    pub fn handle_loaded(&mut self, now: Time, name: BlockName, block: Option<&Block>) -> bool {
        let was_asked = self.reading.remove(&name);
        if let Some(block) = block.filter(|_| was_asked) {
            self.blocks.insert(name.height, (block.clone(), now));
        }
        was_asked
    }
}

impl Table {
    /// The pruned block that is still on offer at a height.
    pub fn lingering_at(&self, height: Height) -> Option<&Block> {
        self.lingering.blocks.get(&height).filter(|_| height <= self.floor).map(|(block, _)| block)
    }

    /// The heights of all those, lowest first.
    pub(super) fn lingering_heights(&self) -> impl DoubleEndedIterator<Item = Height> {
        self.lingering.blocks.range(..=self.floor).map(|(&height, _)| height)
    }

    /// Drops the blocks whose time is up or that have no room. Gives those that the host is to read.
    pub fn review_lingering(&mut self, now: Time, inventories: &Inventories) -> Vec<BlockName> {
        let Lingering { mut blocks, mut reading } = std::mem::take(&mut self.lingering);
        reading.retain(|name| name.height > self.floor);
        blocks.retain(|&height, (block, listed_at)| {
            if height > self.floor {
                *listed_at = now;
                return self.held(block.name()) == Some(&block.header);
            }
            (now - *listed_at < LINGER_FOR || inventories.is_lacked(height))
                && block.header.fields().fits(&self.roster)
        });
        let mut bytes: usize = blocks.values().map(|(block, _)| block.header.block_len()).sum();
        while (bytes > LINGERING_BYTES || blocks.len() > LINGERING_BLOCKS + SPREADING_BLOCKS)
            && let Some((_, (oldest, _))) = blocks.pop_first()
        {
            bytes -= oldest.header.block_len();
        }
        let mut to_read = self.next_to_linger();
        to_read.retain(|&name| !blocks.contains_key(&name.height) && reading.insert(name));
        self.lingering = Lingering { blocks, reading };
        to_read
    }

    /// The held blocks that a fast chain prunes next.
    fn next_to_linger(&self) -> Vec<BlockName> {
        if !retention::serves_catch_up(self) || self.block_interval() >= SLOW_CHAIN {
            return Vec::new();
        }
        let leaving = Vec::from_iter(retention::beyond_window(self).into_iter().flatten());
        let mut bytes = 0;
        (leaving.into_iter().rev().take(SPREADING_BLOCKS))
            .filter(|entry| entry.is_held() && entry.is_owned())
            .take_while(|entry| {
                bytes += entry.header.block_len();
                bytes <= MAX_BYTES_AHEAD
            })
            .map(|entry| entry.header.name())
            .collect()
    }
}
