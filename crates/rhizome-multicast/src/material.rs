//! What this node's own blocks are made from. It commits to their generations a little ahead of the uplink.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rhizome_codec::{Geometry, MAX_WIDTH};
use rhizome_link::Time;
use rhizome_overlay::Identity;
use rhizome_wire::manifest::Manifest;
use rhizome_wire::names::BlockName;

use crate::backend::Backend;
use crate::job::{BlockId, Commit, Task};
use crate::plan;
use crate::transfers::Transfers;

/// No further group is begun at one review once workers have been handed this many generations.
const MAX_COMMITS_AT_ONCE: usize = 64;
/// How many generations the commitments run ahead of the uplink. If all were made at once, the
/// manifests would reach every relay together, and verifying them would hold up its first pieces.
const COMMIT_LEAD: usize = 100;
/// Both numbers count again for each further this many bit/s, or a fast uplink would wait for commitments.
const COMMIT_RATE: u64 = 2_500_000_000;

/// What one of the node's own blocks is made from.
struct Material {
    bytes: Bytes,
    /// In place of the bytes, the chunks of a stream that is still growing.
    streamed: Vec<Bytes>,
    /// The chunks of the parity generations, once they are made.
    parity: Vec<Bytes>,
    geometry: Geometry,
    /// The first generation that has not been handed to a worker to commit to.
    next_commit: usize,
}

impl Material {
    fn new(bytes: Bytes, geometry: Geometry) -> Self {
        Material { bytes, streamed: Vec::new(), parity: Vec::new(), geometry, next_commit: 0 }
    }

    /// The generations that are signed together next. The uplink may have `sent` so many, and only those that are
    /// `released` will be sent.
    fn next_group(&self, sent: usize, released: usize) -> Range<usize> {
        let first = self.next_commit;
        if first < self.geometry.sources() {
            return Manifest::source_group(self.geometry, first);
        }
        let len = if first <= sent { Manifest::URGENT_GROUP } else { Manifest::MAX_GROUP };
        first..released.min(first + len)
    }

    fn chunk<B: Backend>(&self, generation: usize) -> Option<Bytes> {
        match generation.checked_sub(self.geometry.sources()) {
            Some(parity) => self.parity.get(parity).cloned(),
            None if self.bytes.is_empty() => self.streamed.get(generation).cloned(),
            None => Some(B::chunk(&self.bytes, self.geometry, generation)),
        }
    }
}

pub(crate) struct Materials<B: Backend> {
    of_blocks: BTreeMap<BlockId, Material>,
    trapdoor: Option<Arc<B::Trapdoor>>,
}

impl<B: Backend> Default for Materials<B> {
    fn default() -> Self {
        Materials { of_blocks: BTreeMap::new(), trapdoor: None }
    }
}

impl<B: Backend> Materials<B> {
    pub fn insert(&mut self, id: BlockId, bytes: Bytes, geometry: Geometry) {
        self.of_blocks.insert(id, Material::new(bytes, geometry));
    }

    pub fn remove(&mut self, id: BlockId) {
        self.of_blocks.remove(&id);
    }

    /// A stream has grown to these chunks.
    pub fn grow(&mut self, id: BlockId, chunks: Vec<Bytes>, geometry: Geometry) {
        if let Some(material) = self.of_blocks.get_mut(&id) {
            (material.geometry, material.streamed) = (geometry, chunks);
        }
    }

    /// A stream has grown into its block.
    pub fn finish(&mut self, id: BlockId, bytes: Bytes, geometry: Geometry) {
        if let Some(material) = self.of_blocks.get_mut(&id) {
            *material =
                Material { next_commit: material.next_commit, ..Material::new(bytes, geometry) };
        }
    }

    pub fn handle_parity(&mut self, id: BlockId, parity: Vec<Bytes>) {
        if let Some(material) = self.of_blocks.get_mut(&id) {
            material.parity = parity;
        }
    }

    pub fn bytes(&self, id: BlockId) -> Option<&Bytes> {
        Some(&self.of_blocks.get(&id)?.bytes)
    }

    pub fn chunk(&self, id: BlockId, generation: usize) -> Option<Bytes> {
        self.of_blocks.get(&id)?.chunk::<B>(generation)
    }

    /// Queues the commitments that are due. Returns whether any are left. Those of parity come last,
    /// because parity covers the sources' manifests.
    pub fn commit_ahead(
        &mut self,
        now: Time,
        (identity, transfers): (&Identity, &Transfers<B>),
        is_rushed: impl Fn(BlockName) -> bool,
        uplink_bits_per_s: u64,
        tasks: &mut VecDeque<Task<B>>,
    ) -> bool {
        let scale = uplink_bits_per_s.div_ceil(COMMIT_RATE).max(1) as usize;
        let (lead, at_once) = (COMMIT_LEAD * scale, MAX_COMMITS_AT_ONCE * scale);
        let mut any_left = false;
        for (&id, material) in &mut self.of_blocks {
            if material.next_commit == material.geometry.generations() {
                continue;
            }
            let Some(transfer) = transfers.find(id) else { continue };
            let (block, width) = (transfer.block(), material.geometry.width());
            let each = plan::generation_time(width, uplink_bits_per_s);
            let (sent, released) = match block.born() {
                Some(_) if is_rushed(block.header().name()) => {
                    (block.sources(), transfer.released())
                }
                Some(born) => ((now - born).div_duration_f32(each) as usize, transfer.released()),
                None if block.is_withheld() => (block.sources(), block.sources()),
                None => (0, transfer.released()),
            };
            let until = (sent + lead).min(material.next_commit + at_once).min(released);
            while material.next_commit < until {
                let group = material.next_group(sent, released);
                let chunks = group.clone().map(|generation| material.chunk::<B>(generation));
                let Some(chunks) = chunks.collect() else { break };
                let derive = || Arc::new(B::trapdoor(&identity.trapdoor_seed(), MAX_WIDTH));
                tasks.push_back(Task::Commit(Commit {
                    trapdoor: Arc::clone(self.trapdoor.get_or_insert_with(derive)),
                    identity: identity.clone(),
                    block: id,
                    header: block.header().clone(),
                    first: group.start,
                    chunks,
                }));
                material.next_commit = group.end;
            }
            any_left |= material.next_commit < released;
        }
        any_left
    }
}
