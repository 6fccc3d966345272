//! Making a block's spare generations, and finishing a block with them.
//!
//! Each generation comes by its own route, and a node that needed them all would wait for the worst.
//! So the producer sends a few more, and any that are as many as the block's own will do. The
//! header names many more, which [`crate::deal`] keeps in reserve and which mostly never come.

use rand::RngExt;
use rhizome_link::Time;

use super::{Mesh, find};
use crate::block::Spares;
use crate::job::{BlockId, Restore, Restored, Task};
use crate::{Manifest, Suite};

impl<S: Suite> Mesh<S> {
    /// Has the producer make its spares, once every source generation has its manifest.
    pub(super) fn make_spares_if_ready(&mut self, id: BlockId) {
        let Some(block) = find(&mut self.blocks, id) else { return };
        let geometry = block.header.fields().geometry;
        if geometry.parity_count() > 0 && block.decoded == geometry.sources() {
            let sources = block.generations.iter().filter_map(|state| state.share()).collect();
            self.tasks.push_back(Task::Spares { block: id, geometry, sources });
        }
    }

    pub(super) fn spares_made(&mut self, now: Time, id: BlockId, spares: Vec<bytes::Bytes>) {
        if let Some(own) = find(&mut self.blocks, id).and_then(|block| block.own.as_mut()) {
            own.spares = spares;
            self.commit_ahead(now);
        }
    }

    /// Starts to work out the missing source generations, if enough others are decoded.
    pub(super) fn restore_if_enough(&mut self, id: BlockId) {
        let Some(block) = find(&mut self.blocks, id) else { return };
        if block.spares != Spares::Usable || block.decoded < block.sources() {
            return;
        }
        block.spares = Spares::Restoring;
        let (producer, header) = (block.producer, block.header.clone());
        let held = block.generations.iter().map(|state| state.share()).collect();
        let opened = block.generations.iter().map(|state| state.opened()).collect();
        let (generators, seed) = (self.generators_of(producer), self.secret_rng.random());
        let restore = Restore { block: id, header, generators, held, opened, seed };
        self.tasks.push_front(Task::Restore(restore));
    }

    pub(super) fn restored(&mut self, now: Time, id: BlockId, found: Option<Vec<Restored<S>>>) {
        let Some(block) = find(&mut self.blocks, id) else { return };
        // Another manifest may have come meanwhile, and these bytes were not checked against it.
        let agrees = |restored: &Restored<S>| {
            let held = block.generations[restored.generation].manifest.as_ref();
            held.map(Manifest::digest).is_none_or(|held| held == restored.opened.manifest.digest())
        };
        let Some(found) = found.filter(|found| found.iter().all(agrees)) else {
            self.counters.producer_faults += 1;
            block.spares = Spares::False;
            block.tell_all(now, 1);
            self.next_review = now;
            return;
        };
        block.tell_all(now, 0);
        self.counters.restored_generations += found.len() as u64;
        for Restored { generation, opened, chunk } in found {
            self.take_manifest(now, id, generation, opened);
            self.add_chunk(now, id, generation, chunk);
        }
    }
}
