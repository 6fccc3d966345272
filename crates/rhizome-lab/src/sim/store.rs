//! What is durable on a simulated node's disk. It follows the rules of the real node's store.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, RngExt};
use rhizome_mesh::{Block, CutOff, Owner, Pruned, Recovered, SignedHeader};

use crate::plan::NodeId;
use crate::record::{Fact, Hash};

#[derive(Clone, Default)]
pub(super) struct Store {
    /// Deliveries, gaps and skips, as a client reads them.
    log: Vec<Fact>,
    deliveries: u64,
    blocks: BTreeMap<u64, (Arc<Block>, Health)>,
    /// Signed here and not yet delivered.
    signed: BTreeMap<u64, (SignedHeader, Bytes)>,
    /// The highest pruned block of each owner.
    pruned: BTreeMap<Owner, Pruned>,
    pub cut_offs: Vec<CutOff>,
    pub neighbours: Vec<[u8; 32]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    Sound,
    /// Some bytes have changed, which nobody knows until they are read.
    Rotten,
    /// Known to need repair.
    Damaged,
}

impl Store {
    pub fn log(&self) -> &[Fact] {
        &self.log
    }

    /// What a starting node finds.
    pub fn recover(&self) -> Recovered {
        let headers = |damaged: bool| {
            let blocks = self.blocks.values();
            let blocks = blocks.filter(|(_, health)| (*health == Health::Damaged) == damaged);
            blocks.map(|(block, _)| block.header.clone()).collect()
        };
        Recovered {
            held: headers(false),
            lost: headers(true),
            pruned: self.pruned.values().copied().collect(),
            unfinished: self.signed.values().cloned().collect(),
            cut_offs: self.cut_offs.clone(),
            neighbours: self.neighbours.clone(),
        }
    }

    /// Spoils about half of the blocks, some visibly and some not.
    pub fn damage(&mut self, rng: &mut impl Rng) {
        for (_, health) in self.blocks.values_mut() {
            match rng.random_range(0..4) {
                0 => *health = Health::Damaged,
                1 if *health == Health::Sound => *health = Health::Rotten,
                _ => {}
            }
        }
    }

    pub fn awaits_repair(&self) -> bool {
        self.blocks.values().any(|(_, health)| *health == Health::Damaged)
    }

    /// Whether the log says that a height was delivered or, unless the block `is_held` by some node
    /// after all, that it can no longer be had.
    pub fn has_settled(&self, height: u64, is_held: bool) -> bool {
        self.log.iter().rev().any(|fact| match *fact {
            Fact::Delivered { height: delivered, .. } => delivered == height,
            Fact::Gap { from, to, .. } => !is_held && (from..=to).contains(&height),
            _ => false,
        })
    }

    pub fn block_len(&self, height: u64) -> usize {
        self.blocks.get(&height).map_or(0, |(block, _)| block.header.block_len())
    }

    /// A block that is there and sound.
    pub fn peek(&self, height: u64) -> Option<&Block> {
        let (block, health) = self.blocks.get(&height)?;
        (*health == Health::Sound).then_some(block)
    }

    /// A block, unless it is missing or turns out to be damaged.
    pub fn read(&mut self, height: u64) -> Option<&Block> {
        let (block, health) = self.blocks.get_mut(&height)?;
        if *health != Health::Sound {
            *health = Health::Damaged;
            return None;
        }
        Some(block)
    }

    /// Keeps a block that this node signed. It refuses a second one for a height.
    pub fn sign(&mut self, header: SignedHeader, bytes: Bytes) -> bool {
        let height = header.height();
        let delivered = self.blocks.get(&height).map(|(block, _)| &block.header);
        if let Some(known) = delivered.or(self.signed.get(&height).map(|(known, _)| known)) {
            return *known == header;
        }
        self.signed.insert(height, (header, bytes));
        true
    }

    /// Delivers a block, or repairs it if it was delivered before. It refuses if another block has
    /// its height. Unlike a real store it takes a pruned height, so that a mesh which offers one
    /// is found out.
    pub fn deliver(&mut self, node: NodeId, block: Arc<Block>) -> bool {
        let height = block.header.height();
        if let Some(known) = self.blocks.get_mut(&height) {
            let is_same = known.0.header == block.header;
            if is_same {
                *known = (block, Health::Sound);
            }
            return is_same;
        }
        let (size, hash) = (block.header.block_len() as u64, Hash(block.header.hash()));
        self.signed.remove(&height);
        self.blocks.insert(height, (block, Health::Sound));
        self.deliveries += 1;
        self.log.push(Fact::Delivered { node, seq: self.deliveries, height, size, hash });
        true
    }

    pub fn prune(&mut self, pruned: Pruned) {
        self.blocks.remove(&pruned.height);
        self.signed.remove(&pruned.height);
        let highest = self.pruned.entry(pruned.owner).or_insert(pruned);
        if highest.height < pruned.height {
            *highest = pruned;
        }
    }

    /// Logs those of the heights that are not yet logged as delivered or missed.
    pub fn note_gap(&mut self, node: NodeId, heights: RangeInclusive<u64>) {
        let gaps = self.unreported(heights);
        self.log.extend(gaps.into_iter().map(|(from, to)| Fact::Gap { node, from, to }));
    }

    /// Logs heights without a block, unless that was done before a restart.
    pub fn note_skip(&mut self, node: NodeId, heights: RangeInclusive<u64>) {
        let skip = Fact::Skipped { node, from: *heights.start(), to: *heights.end() };
        if !self.log.contains(&skip) {
            self.log.push(skip);
        }
    }

    /// The stretches of some heights that are not logged as delivered or missed, both ends included.
    fn unreported(&self, heights: RangeInclusive<u64>) -> Vec<(u64, u64)> {
        let span = |fact: &Fact| match *fact {
            Fact::Delivered { height, .. } => Some((height, height)),
            Fact::Gap { from, to, .. } => Some((from, to)),
            _ => None,
        };
        let (mut next, last) = heights.into_inner();
        let mut reported: Vec<_> = self.log.iter().filter_map(span).collect();
        reported.sort_unstable();
        let mut silent = Vec::new();
        for (from, to) in reported.into_iter().filter(|&(from, _)| from <= last) {
            silent.extend((next < from).then(|| (next, from - 1)));
            let Some(after) = to.checked_add(1) else { return silent };
            next = next.max(after);
        }
        silent.extend((next <= last).then_some((next, last)));
        silent
    }
}
