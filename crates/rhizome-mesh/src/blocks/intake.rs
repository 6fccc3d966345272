//! A piece's way in: counted when it arrives, verified in a batch, and then kept or taken back.
//!
//! Feedback must not wait for a batch, so a piece counts towards its generation's rank at once, like
//! a speculative write. It gets a ticket, by which that can be undone.
//!
//! Invariant: only a piece that has been verified is kept, and none from a sender that is cut off.

use std::time::Duration;

use rhizome_link::{PeerId, Time};

use super::context::{Context, Sender};
use crate::backend::{Backend, Verdict};
use crate::job::Origin;
use crate::transfer::Transfer;
use crate::transfers::Transfers;
use crate::verify::{Unverified, Verifier};
use crate::wire::{PieceHead, piece_wire_bytes};

/// How long after a piece a driver may let datagrams and timers pile up, to handle them together.
const GATHER_FOR: Duration = Duration::from_millis(2);
/// With no more than this many generations to come, every batch is on the critical path.
const ENDGAME: usize = 8;

pub(crate) struct Intake<B: Backend> {
    pub verifier: Verifier<B>,
    gathering_until: Time,
}

impl<B: Backend> Intake<B> {
    pub fn new(verifier: Verifier<B>) -> Self {
        Intake { verifier, gathering_until: Time::ZERO }
    }

    /// Until when more pieces are expected, and none of them is pressing.
    pub fn gathering_until(&self) -> Time {
        self.gathering_until
    }

    /// Counts a piece and queues it for verification. Returns whether it raised a rank.
    pub fn handle_piece(
        &mut self,
        cx: &mut Context<'_, B>,
        from: Sender,
        transfer: &mut Transfer<B>,
        head: PieceHead,
        bytes: &[u8],
    ) -> bool {
        let generation = usize::from(head.generation);
        let shape = transfer.block().generations().get(generation).map(|state| state.shape());
        let Some((shape, piece)) = shape.and_then(|shape| Some((shape, B::parse(bytes, shape)?)))
        else {
            // It may be a true piece of another block that was signed for this height.
            cx.out.counters.malformed_frames += 1;
            return false;
        };
        transfer.record_arrival(generation);
        // Estimate when the pieces that follow this one back to back will have come. Other
        // neighbours share the downlink, so each is taken to need 1.5 times its own time on it.
        let bits = piece_wire_bytes(shape.width) as u64 * 8 * 3 / 2;
        let spacing =
            Duration::from_nanos(bits * 1_000_000_000 / cx.around.congestion.downlink_rate());
        cx.around.neighbours.record_run(cx.now, from.slot, head.left, spacing);
        // At the end of a block every delay counts, but the rest of a run is waited for anyway.
        let half_run = spacing * head.left.into() / 2;
        self.gathering_until =
            cx.now + if transfer.is_ending() { half_run.min(GATHER_FOR) } else { GATHER_FOR };
        if !self.verifier.admits(from.slot, transfer.block(), generation, head.binding) {
            transfer.record_refused_piece();
            cx.out.counters.dropped_pieces += 1;
            return false;
        }

        let ticket = transfer.count_piece(cx.now, from.slot, head, &piece, cx.around);
        let wire_bytes = piece_wire_bytes(shape.width);
        cx.around.congestion.received(cx.now, from.slot, wire_bytes, ticket.is_some());
        let origin = Origin { sender: from.id, block: transfer.block().id(), generation, ticket };
        let piece = Unverified { origin, binding: head.binding, piece, arrived: cx.now };
        let is_urgent = ticket.is_some() && transfer.is_requested(generation);
        if !self.verifier.push(from.slot, transfer.block(), piece, is_urgent) {
            cx.out.counters.dropped_pieces += 1;
        }
        if ticket.is_some() && transfer.block().lacking() <= ENDGAME {
            self.verifier.hurry();
        }
        let size = (bytes.len() + B::omitted_from_piece(shape)) as u64;
        match ticket {
            Some(_) => cx.out.counters.innovative_bytes += size,
            None => cx.out.counters.surplus_bytes += size,
        }
        ticket.is_some()
    }

    /// Hands a manifest to a worker. Returns whether it is new. A second one for a generation is of
    /// interest only `as_evidence`.
    pub fn handle_manifest(
        &mut self,
        cx: &mut Context<'_, B>,
        from: Sender,
        transfer: &mut Transfer<B>,
        generation: usize,
        bytes: &[u8],
        as_evidence: bool,
    ) -> bool {
        let task =
            self.verifier.manifest_task(from.id, transfer.block(), generation, bytes, as_evidence);
        let Some((task, bytes)) = task else { return false };
        transfer.count_manifest(cx.now, generation, bytes, cx.around);
        cx.out.tasks.push_back(task);
        true
    }

    /// Keeps the pieces that have passed, unless their senders are cut off by now.
    pub fn batch_verified(
        &mut self,
        cx: &mut Context<'_, B>,
        transfers: &mut Transfers<B>,
        senders: &[PeerId],
        verdicts: Vec<(Origin, Verdict<B>)>,
    ) {
        self.verifier.end_batch(senders);
        let mut risen = Vec::new();
        for (origin, verdict) in verdicts {
            let Origin { sender, block, generation, ticket } = origin;
            let (Verdict::Valid(piece), false) = (verdict, cx.around.scores.is_cut_off(sender))
            else {
                take_back(cx, transfers, [origin]);
                continue;
            };
            let Some(transfer) = transfers.find_mut(block) else { continue };
            let is_peer = |slot| transfer.peers().contains(slot);
            if (ticket.is_some() || cx.around.neighbours.slot_of(sender).is_none_or(is_peer))
                && transfer.add_piece(cx.now, generation, ticket, piece, cx.around)
                && !risen.contains(&(block, generation))
            {
                risen.push((block, generation));
            }
        }
        for (id, generation) in risen {
            if let Some(transfer) = transfers.find_mut(id) {
                transfer.rank_rose(cx.now, generation, cx.around, cx.out);
            }
        }
    }
}

/// Drops pieces that will not be used, and undoes what they added to ranks.
pub(super) fn take_back<B: Backend>(
    cx: &mut Context<'_, B>,
    transfers: &mut Transfers<B>,
    pieces: impl IntoIterator<Item = Origin>,
) {
    for Origin { block, generation, ticket, .. } in pieces {
        cx.out.counters.dropped_pieces += 1;
        if let (Some(transfer), Some(ticket)) = (transfers.find_mut(block), ticket) {
            transfer.take_back(cx.now, generation, ticket, cx.around);
            cx.out.review_at_once(cx.now);
        }
    }
}
