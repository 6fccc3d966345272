//! Bringing a stored block back into memory for a neighbour that orders it.

use rhizome_link::Time;

use crate::block::{Stage, Stock};
use crate::catalogue::State;
use crate::peer::Slot;
use crate::wire::Status;
use crate::{Block, Event, Manifest, Mesh, Suite};

/// The most stored blocks that are being read for neighbours at once.
const MAX_LOADS: usize = 4;

impl<S: Suite> Mesh<S> {
    /// Answers a status for a block that is on disk and not in memory.
    pub(in crate::mesh) fn hear_status_of_stored(
        &mut self,
        now: Time,
        slot: Slot,
        status: &Status,
    ) {
        let height = status.height;
        let Some(geometry) =
            self.catalogue.get(height).map(|listing| listing.header.fields().geometry)
        else {
            return;
        };
        let mut haves = status.haves.iter().zip(usize::from(status.first)..geometry.sources());
        if haves.clone().any(|(have, generation)| !have.is_whole(geometry.pieces(generation))) {
            self.say_held(now, slot, height);
        }
        let loading = &mut self.catching_up.loading;
        if haves.any(|(have, _)| have.is_wanted())
            && loading.len() < MAX_LOADS
            && !loading.contains_key(&height)
            && let Some(peer) = self.peers.get_mut(slot)
            && peer.loads.take(now)
        {
            loading.insert(height, peer.id);
            self.events.push_back(Event::Load { height });
        }
    }

    /// The disk's answer to [`Event::Load`]. A block that is missing or damaged is fetched again.
    pub fn handle_loaded(&mut self, now: Time, height: u64, stored: Option<Block>) {
        let asker = self.catching_up.loading.remove(&height).and_then(|id| self.peers.slot_of(id));
        let Some(listing) =
            self.catalogue.get(height).filter(|listing| listing.state == State::Held)
        else {
            return;
        };
        let geometry = listing.header.fields().geometry;
        let fits = |stored: &Block| {
            stored.header == listing.header && stored.manifests.len() == geometry.sources()
        };
        let Some(Block { header, manifests, mut chunks }) = stored.filter(fits) else {
            self.close_block(now, height);
            return self.catalogue.set_state(height, State::Missing(now));
        };
        if self.blocks.contains_key(&height) {
            return;
        }
        let bytes = if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() };
        let Some(block) = self.new_transfer(now, header) else { return };
        for (generation, manifest) in manifests.into_iter().enumerate() {
            let state = &mut block.generations[generation];
            state.manifest = Manifest::parse(&block.header, generation, manifest);
            state.stock = Stock::Decoded(S::chunk(&bytes, geometry, generation));
            block.recount(now, generation);
        }
        if let Some(slot) = asker {
            block.dealings_with(slot);
        }
        (block.stage, block.decoded) = (Stage::Stored, geometry.sources());
    }
}
