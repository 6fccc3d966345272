//! Pieces and manifests, from their arrival until they are ready to be checked.

use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{PeerId, Time};

use super::{Mesh, find, supplier};
use crate::block::{Arrival, Transfer};
use crate::config::ms;
use crate::inbox::Unchecked;
use crate::job::{BlockId, Opened, Origin, Task};
use crate::manifest::Binding;
use crate::peer::{Peer, Slot};
use crate::supply::piece_wire_bytes;
use crate::wire::{Frame, PieceHead};
use crate::{Event, Suite};

/// With no more than this many generations to come, every check is on the critical path.
const ENDGAME: usize = 8;
/// The most different copies of one manifest that workers check at once.
const MAX_COPIES_IN_CHECK: usize = 4;
/// The most manifests of one neighbour that workers check at once.
const MAX_MANIFESTS_IN_CHECK: usize = 512;

impl<S: Suite> Mesh<S> {
    pub(super) fn receive(&mut self, now: Time, slot: Slot, frame: Frame<'_>, payload: &[u8]) {
        let Some(peer) = self.peers.get_mut(slot) else { return };
        let from = peer.id;
        let (Frame::Piece(PieceHead { height, .. }, _) | Frame::Manifest { height, .. }) = frame
        else {
            return;
        };
        if !self.blocks.contains_key(&height) {
            if self.catalogue.lacks(height) {
                peer.inbox.await_header(now, height, payload);
            } else {
                self.counters.dropped_pieces += 1;
            }
            return self.note_surplus(now, from);
        }
        let useful = match frame {
            Frame::Piece(head, piece) => self.receive_piece(now, slot, head, piece),
            Frame::Manifest { tag, generation, manifest, .. } => {
                self.blocks.get(&height).is_some_and(|block| block.header.tag() == tag)
                    && self.receive_manifest(now, slot, height, generation.into(), manifest)
            }
            _ => return,
        };
        if !useful {
            self.note_surplus(now, from);
        }
    }

    /// Returns whether the piece raised a rank.
    fn receive_piece(&mut self, now: Time, slot: Slot, head: PieceHead, bytes: &[u8]) -> bool {
        let (Some(peer), Some(block)) =
            (self.peers.get_mut(slot), self.blocks.get_mut(&head.height))
        else {
            return false;
        };
        let generation = usize::from(head.generation);
        let state = block.generations.get(generation);
        let Some(piece) = state.and_then(|state| S::parse(bytes, state.shape)) else {
            // Only surplus: it may be a true piece of another block signed for this height.
            self.counters.malformed_frames += 1;
            return false;
        };
        let tuning = &self.config.tuning;
        block.is_ending |=
            block.born.is_some() && generation + tuning.prompt_generations >= block.sources();
        self.gathering_until = if block.is_ending { now } else { now + ms(tuning.gather_ms) };

        let state = &block.generations[generation];
        let width = state.shape.width;
        // Runs from several neighbours share the downlink, hence the half again.
        let spacing =
            piece_wire_bytes(width) as u64 * 12_000 / u64::from(self.config.downlink_mbit);
        peer.inbox.saw_run(now, head.left, Duration::from_nanos(spacing));

        // A block that was read from disk, or made here, has no commitments to check against.
        let checkable = state.manifest.is_none() || state.commitments.is_some();
        // A link may be faster than the checks. A piece that is needed waits its turn all the same,
        // because dropping it would only have it sent again into the same queue.
        let is_needed = state.have().has_manifest() && state.rank() < state.shape.pieces;
        let has_room = is_needed || !peer.inbox.is_full();
        if !checkable || !has_room || !is_bound(block, generation, peer, head.binding) {
            self.counters.dropped_pieces += 1;
            return false;
        }

        // A thirteenth peer's pieces are not used, but it answers for them like anyone.
        let is_seated = !block.shuts_out(now, slot);
        let state = &mut block.generations[generation];
        state.is_dealt |= peer.id == block.producer;
        let ticket = is_seated.then(|| state.count(S::coefficients(&piece))).flatten();
        let urgent = ticket.is_some() && !state.wanted_by.is_empty();
        let origin = Origin { sender: peer.id, block: block.id, generation, ticket };
        let unchecked = Unchecked { origin, binding: head.binding, piece, arrived: now };
        if ticket.is_none() && peer.inbox.is_full() {
            self.counters.dropped_pieces += 1;
        } else if state.manifest.is_some() {
            peer.inbox.push(unchecked, urgent);
        } else {
            peer.inbox.await_manifest(unchecked);
        }

        let size = (bytes.len() + S::omitted_from_piece(state.shape)) as u64;
        if ticket.is_none() {
            self.counters.surplus_bytes += size;
        } else {
            self.counters.innovative_bytes += size;
            state.last_arrival =
                Some(Arrival { at: now, mid_run: head.left > 2, last_run: head.last_run });
            if !state.hedges.is_empty() && state.is_half_full() {
                block.settle_on(now, generation, slot);
            }
            block.dealings_with(slot).useful += 1;
            block.recount(now, generation);
        }
        if is_seated && head.last_run && !block.is_whole(generation) && self.config.tuning.feedback
        {
            let dealings = block.dealings_with(slot);
            let earlier = dealings.awaited.replace((generation, peer.inbox.run_ends_at()));
            if earlier.is_some_and(|earlier| earlier.0 != generation) {
                dealings.hurry_status(now, 1);
            }
        }
        if ticket.is_some() && block.lacking() <= ENDGAME {
            self.peers.iter_mut().for_each(|(_, peer)| peer.inbox.hurry());
        }
        ticket.is_some()
    }

    /// Returns whether the manifest is new.
    fn receive_manifest(
        &mut self,
        now: Time,
        slot: Slot,
        height: u64,
        generation: usize,
        bytes: &[u8],
    ) -> bool {
        let (Some(peer), Some(block)) = (self.peers.get_mut(slot), self.blocks.get_mut(&height))
        else {
            return false;
        };
        let Some(state) = block.generations.get_mut(generation) else { return false };
        let known = match &state.manifest {
            // A second, different one is of interest only as evidence.
            Some(manifest) => {
                manifest.bytes() == bytes
                    || self.catalogue.get(height).is_none_or(|listing| listing.disputed)
            }
            None => block.own.is_some(),
        };
        if known
            || state.manifests_in_check.iter().any(|copy| copy == bytes)
            || state.manifests_in_check.len() >= MAX_COPIES_IN_CHECK
            || peer.manifests_in_check >= MAX_MANIFESTS_IN_CHECK
        {
            return false;
        }
        let bytes = Bytes::copy_from_slice(bytes);
        state.manifests_in_check.push(bytes.clone());
        peer.manifests_in_check += 1;
        block.recount(now, generation);
        let header = block.header.clone();
        self.tasks.push_back(Task::Manifest {
            from: peer.id,
            block: block.id,
            header,
            generation,
            bytes,
        });
        true
    }

    pub(super) fn manifest_checked(
        &mut self,
        now: Time,
        from: PeerId,
        id: BlockId,
        generation: usize,
        found: Result<Opened<S>, Bytes>,
    ) {
        if let Some(peer) = self.peers.slot_of(from).and_then(|slot| self.peers.get_mut(slot)) {
            peer.manifests_in_check = peer.manifests_in_check.saturating_sub(1);
        }
        let Some(block) = find(&mut self.blocks, id) else { return };
        let state = &mut block.generations[generation];
        let bytes = found.as_ref().map_or_else(|bytes| bytes, |opened| opened.manifest.bytes());
        state.manifests_in_check.retain(|copy| copy != bytes);

        let Ok(opened) = found else {
            block.recount(now, generation);
            // It may have made the block seem whole, and then reviews have stopped.
            self.next_review = self.next_review.min(now);
            self.counters.forgeries += 1;
            // A tag is short, so the manifest may be a true one of the height's other header.
            if self.catalogue.get(id.height).is_some_and(|listing| listing.disputed) {
                return self.note_surplus(now, from);
            }
            return self.note_nonsense(now, from);
        };
        self.take_manifest(now, id, generation, opened);
    }

    /// Takes in a manifest whose signature holds, and releases the pieces that waited for it.
    pub(super) fn take_manifest(
        &mut self,
        now: Time,
        id: BlockId,
        generation: usize,
        opened: Opened<S>,
    ) {
        let Some(block) = find(&mut self.blocks, id) else { return };
        let (state, Opened { manifest, commitments }) =
            (&mut block.generations[generation], opened);
        if let Some(first) = &state.manifest {
            if let Some(listing) = self.catalogue.get_mut(id.height)
                && first.digest() != manifest.digest()
                && !std::mem::replace(&mut listing.disputed, true)
            {
                let (first, second) = (first.bytes().clone(), manifest.bytes().clone());
                let (producer, height) = (block.header.fields().producer, id.height);
                self.events.push_back(Event::Evidence { producer, height, first, second });
            }
            return;
        }
        if commitments.is_none() {
            self.counters.producer_faults += 1;
            return self.close_block(now, id.height);
        }
        state.manifest = Some(manifest);
        state.commitments = commitments;
        block.recount(now, generation);
        supplier!(self, now, block).offer_all(block, generation, &mut self.peers);

        let mut misbound = Vec::new();
        for (_, peer) in self.peers.iter_mut() {
            let waiting = peer
                .inbox
                .take_waiting(|piece| piece.block == id && piece.generation == generation);
            for piece in waiting {
                if is_bound(block, generation, peer, piece.binding) {
                    peer.inbox.push(piece, true);
                } else {
                    misbound.push(piece.origin);
                }
            }
        }
        for origin in misbound {
            self.take_back(now, origin);
        }
    }

    /// Drops a piece that will not be used, and undoes what it added to a rank.
    pub(super) fn take_back(&mut self, now: Time, origin: Origin) {
        self.counters.dropped_pieces += 1;
        if let (Some(block), Some(ticket)) = (find(&mut self.blocks, origin.block), origin.ticket) {
            block.generations[origin.generation].settle(ticket, None);
            block.recount(now, origin.generation);
            self.next_review = self.next_review.min(now);
        }
    }
}

/// Whether a piece's sender meant the manifest that this node has, if it has one yet.
fn is_bound<S: Suite>(
    block: &Transfer<S>,
    generation: usize,
    peer: &mut Peer<S>,
    claimed: Binding,
) -> bool {
    let Some(manifest) = &block.generations[generation].manifest else { return true };
    let binding = match peer.last_binding {
        Some((id, last, binding)) if (id, last) == (block.id, generation) => binding,
        _ => manifest.binding(&peer.binding_key),
    };
    peer.last_binding = Some((block.id, generation, binding));
    binding == claimed
}
