//! From decoded generations to a stored block.

use std::time::Duration;

use bytes::Bytes;
use rhizome_link::Time;

use super::{Mesh, find, supplier};
use crate::block::{Stage, Stock};
use crate::catalogue::State;
use crate::job::{BlockId, Task};
use crate::suite::Undecodable;
use crate::{Event, Suite};

/// How many generations may decode to nonsense before the attempt at a block is given up.
const MAX_FAULTS: usize = 16;
/// How long a disk that refused a block is left alone.
const STORE_RETRY: Duration = Duration::from_secs(1);

impl<S: Suite> Mesh<S> {
    pub(super) fn decoded(
        &mut self,
        now: Time,
        id: BlockId,
        generation: usize,
        result: Result<Bytes, Undecodable>,
    ) {
        let Some(block) = find(&mut self.blocks, id) else { return };
        let state = &mut block.generations[generation];
        match result {
            Ok(chunk) => return self.add_chunk(now, id, generation, chunk),
            Err(Undecodable::Redundant(rows)) => state.drop_rows(|row| rows.contains(&row)),
            Err(Undecodable::Malformed) => {
                state.drop_rows(|_| true);
                self.counters.producer_faults += 1;
                block.faults += 1;
            }
        }
        block.recount(now, generation);
        self.next_review = now;
        if block.faults > MAX_FAULTS {
            self.close_block(now, id.height);
        }
    }

    /// Takes in a generation in the clear, and passes it on to neighbours and the disk.
    pub(super) fn add_chunk(&mut self, now: Time, id: BlockId, generation: usize, chunk: Bytes) {
        let Some(block) = find(&mut self.blocks, id) else { return };
        if block.generations[generation].chunk().is_some() {
            // It was restored while a worker decoded it, or the other way round.
            return;
        }
        block.generations[generation].stock = Stock::Decoded(chunk.clone());
        block.decoded += 1;
        block.recount(now, generation);
        if block.stage == Stage::Saving {
            return;
        }
        supplier!(self, now, block).offer_all(block, generation, &mut self.peers);
        if block.own.is_none() && generation < block.sources() {
            let offset = block.header.fields().geometry.bytes(generation).start;
            let (height, lacking, live) = (id.height, block.lacking(), block.born.is_some());
            self.events.push_back(Event::Chunk { height, offset, bytes: chunk, lacking, live });
        }
        self.hash_if_decoded(id);
    }

    pub(super) fn hash_if_decoded(&mut self, id: BlockId) {
        let Some(block) = find(&mut self.blocks, id) else { return };
        if block.stage != Stage::Gathering {
            return;
        }
        if block.is_decoded() {
            block.stage = Stage::Hashing;
            let (header, chunks) = (block.header.clone(), block.chunks());
            self.tasks.push_front(Task::Hash { block: id, header, chunks });
        } else {
            self.restore_if_enough(id);
        }
    }

    pub(super) fn hashed(&mut self, now: Time, id: BlockId, matches: bool) {
        let Some(block) = find(&mut self.blocks, id) else { return };
        if !matches {
            // Every piece passed its check, so the producer forged some or signed a false hash.
            self.counters.producer_faults += 1;
            return self.close_block(now, id.height);
        }
        self.promised.retain(|promise| promise.height != id.height);
        self.counters.caught_up_blocks += u64::from(block.born.is_none());
        if block.age(now).is_some() {
            self.overlay.record_live_block(now);
        }
        self.store(id.height);
    }

    pub(super) fn store(&mut self, height: u64) {
        let Some(block) = self.blocks.get_mut(&height) else { return };
        block.stage = Stage::Storing;
        self.catalogue.set_state(height, State::Storing);
        self.events
            .push_back(Event::Complete { block: block.to_block(), live: block.born.is_some() });
    }

    /// The disk's answer to [`Event::Complete`]. A refused block is offered again later.
    pub fn handle_stored(&mut self, now: Time, height: u64, stored: bool) {
        if self.catalogue.get(height).is_none_or(|listing| listing.state != State::Storing) {
            return;
        }
        match (self.blocks.get_mut(&height), stored) {
            (Some(block), true) => {
                block.stage = Stage::Stored;
                self.catalogue.set_state(height, State::Held);
            }
            (Some(block), false) => {
                block.stage = Stage::Refused(now + STORE_RETRY);
                self.catalogue.set_state(height, State::Fetching);
            }
            (None, true) => self.catalogue.set_state(height, State::Held),
            (None, false) => self.catalogue.fail(now, height),
        }
        if stored {
            self.send_receipt(height);
        }
        self.trim_catalogue(now);
    }
}
