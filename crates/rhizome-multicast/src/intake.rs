//! A block's way in: its pieces and manifests are verified, and its generations decoded and put together.
//!
//! Feedback must not wait for a batch, so a piece counts towards its generation's rank at once, like
//! a speculative write. The piece gets a ticket, by which that can be undone.
//!
//! Invariant: only a piece that has been verified is kept, and none from a sender that is cut off.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{PeerId, Stray, Time};
use rhizome_overlay::Roster;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Frame, PieceHead, Tag};

use crate::backend::{Backend, Undecodable, Verdict};
use crate::job::{BlockId, Opened, Origin, Restored, Task};
use crate::neighbourhood::Neighbourhood;
use crate::output::{Output, Report};
use crate::report::CutOff;
use crate::score::Observation;
use crate::slot::{Sender, Slot, SlotSet};
use crate::transfer::{Assembly, Transfer};
use crate::transfers::Transfers;
use crate::unheaded::Unheaded;
use crate::unpacked::Unpacked;
use crate::verify::{Refusal, Unverified, Verifier};

/// With no more than this many generations to come, every batch is on the critical path.
const ENDGAME: usize = 8;
/// The disk is told to expect so many generations beyond a stream's newest segment.
const UNSIGNED_GENERATIONS: usize = 256;

/// What became of a piece or a manifest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// A piece that raised its generation's rank.
    Innovative,
    /// A piece that raised no rank.
    Surplus,
    /// A manifest that was not known.
    Manifest,
    /// A manifest beyond its sender's ration, which an honest relay may exceed for the sake of others.
    Unaffordable,
    /// The host cancelled the block while the frame was on its way.
    Cancelled,
    /// The frame was dropped, or waits for its header.
    Unused,
}

/// What the node has decided about a height.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Listing {
    /// A header may yet come.
    Awaited,
    /// The node goes by the header with this tag.
    Listed { tag: Tag, is_cancelled: bool, is_disputed: bool },
    /// The height has left the window.
    Closed,
}

pub struct Intake<B: Backend> {
    verifier: Verifier<B>,
    /// The checks of manifests of blocks that are not listed, which give way to all other jobs.
    unlisted: VecDeque<Task<B>>,
    pub(crate) unheaded: Unheaded,
}

impl<B: Backend> Intake<B> {
    pub fn new(verifier: Verifier<B>) -> Self {
        Intake { verifier, unlisted: VecDeque::new(), unheaded: Unheaded::default() }
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        self.verifier.set_roster(roster);
    }

    pub fn join(&mut self, slot: Slot, binding_key: [u8; 32]) {
        self.verifier.join(slot, binding_key);
    }

    pub fn leave(
        &mut self,
        now: Time,
        slot: Slot,
        transfers: &mut Transfers<B>,
        around: &Neighbourhood,
        out: &mut Output<B>,
    ) {
        take_back(now, self.verifier.leave(slot), transfers, around, out);
    }

    /// Drops the pieces that have waited too long for their header or manifest.
    pub fn expire(
        &mut self,
        now: Time,
        transfers: &mut Transfers<B>,
        around: &Neighbourhood,
        out: &mut Output<B>,
    ) {
        take_back(now, self.verifier.expire(now), transfers, around, out);
    }

    pub fn handle_closed(&mut self, block: &Assembly<B>) {
        self.verifier.end_transfer(block);
    }

    /// The neighbours that must be sent no pieces until more of theirs are verified.
    pub fn overdue(&self, now: Time, around: &Neighbourhood) -> SlotSet {
        self.verifier.overdue(now, around)
    }

    // ---- Frames ----

    /// Takes in a piece or a manifest, with the bytes that its frame was read from.
    pub fn handle_data(
        &mut self,
        now: Time,
        (from, frame, payload, unpacked): (Sender, &Frame<'_>, &[u8], Option<Unpacked<B>>),
        listing: impl Fn(Height) -> Listing,
        transfers: &mut Transfers<B>,
        around: &Neighbourhood,
        out: &mut Output<B>,
    ) -> Fate {
        let (height, fate) = match *frame {
            Frame::Piece(head, piece) => {
                let block = self.route(from.slot, head, transfers);
                let (id, generation) = (block.map(Assembly::id), usize::from(head.generation));
                let state = block.and_then(|block| block.generations().get(generation));
                if state.is_none_or(|state| state.manifest().is_none())
                    && let Some(neighbour) = around.neighbours.get(from.slot)
                {
                    // A transfer that has ended may have had the manifest.
                    self.verifier.push_stray(
                        around.socket.read_through(now),
                        (from.id, &neighbour.binding_key),
                        head,
                        piece,
                        transfers,
                    );
                }
                let transfer = id.and_then(|id| transfers.find_mut(id));
                let transfer = transfer.filter(|transfer| !transfer.block().awaits(generation));
                (
                    head.height,
                    transfer.map(|transfer| {
                        self.count_piece(now, from, (head, piece, unpacked), transfer, around, out)
                    }),
                )
            }
            Frame::Manifest { height, tag, generation, manifest } => {
                let listing = listing(height);
                // A second manifest for a generation is of interest only as the first sign of a dispute.
                let as_evidence = matches!(listing, Listing::Listed { is_disputed: false, .. });
                let transfer =
                    transfers.addressed(height, tag).and_then(|id| transfers.find_mut(id));
                let transfer = transfer.filter(|it| !it.block().awaits(generation.into()));
                (
                    height,
                    transfer.map(|transfer| {
                        let (block, generation) = (transfer.block(), generation.into());
                        let is_listed = block.is_growing()
                            || matches!(listing, Listing::Listed { tag, .. } if tag == block.header().tag());
                        let sent = (generation, manifest);
                        if !is_listed && !self.verifier.affords_manifest(now, from.id, block, sent)
                        {
                            return Fate::Unaffordable;
                        }
                        let task = self.verifier.manifest_task(
                            from.id,
                            block,
                            generation,
                            manifest,
                            is_listed && as_evidence,
                        );
                        let Some((task, bytes)) = task else { return Fate::Unused };
                        transfer.count_manifest(now, generation, bytes, around);
                        if is_listed { &mut out.tasks } else { &mut self.unlisted }.push_back(task);
                        Fate::Manifest
                    }),
                )
            }
            _ => return Fate::Unused,
        };
        let fate = fate.unwrap_or_else(|| {
            let listing = listing(height);
            if listing == Listing::Awaited {
                self.unheaded.record(height, from.id);
                self.verifier.await_header(now, from.slot, (height, payload), around);
                return Fate::Unused;
            }
            out.counters.dropped_pieces += 1;
            let is_cancelled = matches!(listing, Listing::Listed { is_cancelled: true, .. });
            if is_cancelled { Fate::Cancelled } else { Fate::Unused }
        });
        match fate {
            Fate::Unaffordable => {}
            Fate::Surplus | Fate::Unused => out.observe(from.id, Observation::Useless),
            _ => out.observe(from.id, Observation::Useful),
        }
        fate
    }

    /// Takes in a piece that came over a link which has ended.
    pub fn handle_stray(&mut self, arrived: Time, stray: &Stray, transfers: &Transfers<B>) {
        if let Ok(Frame::Piece(head, piece)) = Frame::parse(&stray.payload) {
            self.verifier.push_stray(
                arrived,
                (stray.peer, &stray.binding_key),
                head,
                piece,
                transfers,
            );
        }
    }

    /// The frames of a neighbour that have overtaken the header of this height.
    pub fn take_early_frames(&mut self, slot: Slot, height: Height) -> Vec<Vec<u8>> {
        self.verifier.take_early_frames(slot, height)
    }

    /// See [`Verifier::route`].
    pub fn route<'a>(
        &mut self,
        slot: Slot,
        head: PieceHead,
        transfers: &'a Transfers<B>,
    ) -> Option<&'a Assembly<B>> {
        self.verifier.route(slot, head, transfers)
    }

    /// Counts a piece and queues it for verification.
    fn count_piece(
        &mut self,
        now: Time,
        from: Sender,
        (head, bytes, unpacked): (PieceHead, &[u8], Option<Unpacked<B>>),
        transfer: &mut Transfer<B>,
        around: &Neighbourhood,
        out: &mut Output<B>,
    ) -> Fate {
        let generation = usize::from(head.generation);
        let shape = transfer.block().generations().get(generation).map(|state| state.shape());
        let parse = |shape| {
            unpacked
                .and_then(|unpacked| unpacked.into_piece(shape))
                .or_else(|| B::parse(bytes, shape))
        };
        let Some((shape, piece)) = shape.and_then(|shape| Some((shape, parse(shape)?))) else {
            // The piece may be a true one of another block that was signed for this height.
            out.counters.malformed_frames += 1;
            return Fate::Unused;
        };
        transfer.record_arrival(generation);
        if let Err(why) = self.verifier.admit(from.slot, transfer.block(), generation, head.binding)
        {
            if why == Refusal::OtherManifest {
                transfer.record_refused_piece();
            }
            out.counters.dropped_pieces += 1;
            return Fate::Unused;
        }

        let ticket = transfer.count_piece(now, from.slot, head, &piece, around);
        let origin = Origin { sender: from.id, block: transfer.block().id(), generation, ticket };
        let checkable_since = around.socket.read_through(now);
        let piece =
            Unverified { origin, binding: head.binding, piece, arrived: now, checkable_since };
        let is_urgent = ticket.is_some() && transfer.is_requested(generation);
        if !self.verifier.push(from.slot, transfer.block(), piece, is_urgent) {
            out.counters.dropped_pieces += 1;
        }
        let size = (bytes.len() + B::omitted_from_piece(shape)) as u64;
        if ticket.is_none() {
            out.counters.surplus_bytes += size;
            return Fate::Surplus;
        }
        if transfer.block().generation(generation).rank() == shape.pieces {
            self.verifier.record_completion(from.id);
        }
        if transfer.block().lacking() <= ENDGAME {
            self.hurry();
        }
        out.counters.innovative_bytes += size;
        Fate::Innovative
    }

    // ---- Jobs ----

    /// Makes the ready pieces due for verification now, without waiting for more.
    pub fn hurry(&mut self) {
        self.verifier.hurry();
    }

    /// See [`Verifier::set_patience`].
    pub(crate) fn set_patience(&mut self, patience: Duration) {
        self.verifier.set_patience(patience);
    }

    /// See [`Verifier::set_heavy_load`].
    pub fn set_heavy_load(&mut self, is_heavy: bool) {
        self.verifier.set_heavy_load(is_heavy);
    }

    /// See [`Verifier::backlog`].
    pub fn backlog(&self, now: Time, slot: Slot, around: &Neighbourhood) -> usize {
        self.verifier.backlog(now, slot, around)
    }

    pub(crate) fn has_heavy_load(&self) -> bool {
        self.verifier.has_heavy_load()
    }

    /// When the next batch is due.
    pub fn poll_timeout(&self, around: &Neighbourhood) -> Time {
        self.verifier.poll_timeout(around)
    }

    /// The next batch, if one is due.
    pub fn poll_batch(
        &mut self,
        now: Time,
        transfers: &Transfers<B>,
        around: &Neighbourhood,
    ) -> Option<Task<B>> {
        self.verifier.poll_batch(now, transfers, around)
    }

    /// The next check of a manifest whose block is not listed.
    pub fn poll_unlisted(&mut self) -> Option<Task<B>> {
        self.unlisted.pop_front()
    }

    /// The record of the cut-off for the sender of a piece that has failed.
    pub fn cut_off(&self, origin: &Origin) -> CutOff {
        self.verifier.cut_off(origin)
    }

    /// Keeps the pieces that have passed, unless their senders are cut off by now.
    pub fn handle_batch(
        &mut self,
        now: Time,
        senders: &[PeerId],
        verdicts: Vec<(Origin, Verdict<B>)>,
        transfers: &mut Transfers<B>,
        around: &Neighbourhood,
        out: &mut Output<B>,
    ) {
        self.verifier.end_batch(senders);
        let (mut risen, mut verdicts) = (Vec::new(), verdicts.into_iter().peekable());
        while let Some(&(first, _)) = verdicts.peek() {
            let Origin { sender, block, generation, .. } = first;
            let (is_cut_off, slot) =
                (around.scores.is_cut_off(sender), around.neighbours.slot_of(sender));
            let (mut transfer, mut has_risen) = (transfers.find_mut(block), false);
            while let Some((origin, verdict)) =
                verdicts.next_if(|(next, _)| next.shares_run_with(&first))
            {
                let (Verdict::Valid(piece), false) = (verdict, is_cut_off) else {
                    take_back(now, [origin], transfers, around, out);
                    transfer = transfers.find_mut(block);
                    continue;
                };
                if let Some(transfer) = &mut transfer
                    && (origin.ticket.is_some()
                        || slot.is_none_or(|slot| transfer.peers().contains(slot)))
                {
                    has_risen |= transfer.add_piece(now, generation, origin.ticket, piece, around);
                }
            }
            if has_risen && !risen.contains(&(block, generation)) {
                risen.push((block, generation));
            }
        }
        for (id, generation) in risen {
            if let Some(transfer) = transfers.find_mut(id) {
                transfer.rank_rose(now, generation, around, out);
            }
        }
    }

    /// Takes in the check of a neighbour's manifest: the manifest, or its bytes if the signature is false.
    pub fn handle_manifest(
        &mut self,
        now: Time,
        (from, id, generation): (PeerId, BlockId, usize),
        found: Result<Opened<B>, Bytes>,
        transfers: &mut Transfers<B>,
        around: &Neighbourhood,
        out: &mut Output<B>,
    ) {
        self.verifier.end_manifest(from);
        let Some(transfer) = transfers.find_mut(id) else { return };
        match found {
            Ok(opened) => self.add_manifest(now, (id, generation), opened, transfers, around, out),
            Err(bytes) => {
                transfer.reject_manifest(now, generation, &bytes, around);
                out.review_at_once(now);
                out.counters.forgeries += 1;
                out.observe(from, Observation::Malformed);
            }
        }
    }

    /// Takes in a manifest whose signature holds, and releases the pieces that waited for it.
    fn add_manifest(
        &mut self,
        now: Time,
        (id, generation): (BlockId, usize),
        opened: Opened<B>,
        transfers: &mut Transfers<B>,
        around: &Neighbourhood,
        out: &mut Output<B>,
    ) {
        let Some(block) = transfers.find(id).map(Transfer::block) else { return };
        match block.generation(generation).manifest() {
            Some(first) if first.digest() != opened.manifest.digest() => {
                out.reports.push_back(Report::SecondManifest(id))
            }
            None if opened.commitments.is_none() => {
                out.counters.producer_faults += 1;
                return out.reports.push_back(Report::Hopeless(id));
            }
            _ => {}
        }
        let Some(transfer) = transfers.find_mut(id) else { return };
        transfer.add_manifest(now, generation, opened, around, &mut out.uplink);
        let arrived = around.socket.read_through(now);
        let misbound = self.verifier.handle_manifest(arrived, transfer.block(), generation);
        take_back(now, misbound, transfers, around, out);
    }

    pub fn handle_decoded(
        &mut self,
        now: Time,
        (id, generation): (BlockId, usize),
        chunk: Result<Bytes, Undecodable>,
        transfers: &mut Transfers<B>,
        around: &Neighbourhood,
        out: &mut Output<B>,
    ) {
        let Some(transfer) = transfers.find_mut(id) else { return };
        match chunk {
            Ok(bytes) => {
                let is_new =
                    transfer.add_chunk(now, generation, bytes.clone(), around, &mut out.uplink);
                let block = transfer.block();
                if is_new && generation < block.sources() {
                    let offset = block.geometry().bytes(generation).start;
                    let unsigned = if block.is_growing() { UNSIGNED_GENERATIONS } else { 0 };
                    let (lacking, live) = (block.lacking() + unsigned, block.born().is_some());
                    let report = Report::Decoded { block: id, offset, bytes, lacking, live };
                    out.reports.push_back(report);
                }
                self.finish(transfer, out);
            }
            Err(why) => {
                out.counters.producer_faults += u64::from(matches!(why, Undecodable::Malformed));
                transfer.handle_undecodable(now, generation, &why, around);
                out.review_at_once(now);
                if transfer.block().is_hopeless() {
                    out.reports.push_back(Report::Hopeless(id));
                }
            }
        }
    }

    pub fn handle_restored(
        &mut self,
        now: Time,
        id: BlockId,
        found: Option<Vec<Restored<B>>>,
        transfers: &mut Transfers<B>,
        around: &Neighbourhood,
        out: &mut Output<B>,
    ) {
        let Some(transfer) = transfers.find_mut(id) else { return };
        let Some(found) = transfer.check_restored(now, found) else {
            out.counters.producer_faults += 1;
            return out.review_at_once(now);
        };
        out.counters.restored_generations += found.len() as u64;
        for Restored { generation, opened, chunk } in found {
            self.add_manifest(now, (id, generation), opened, transfers, around, out);
            self.handle_decoded(now, (id, generation), Ok(chunk), transfers, around, out);
        }
    }

    /// Starts the job that restores or hashes a block, if enough generations are decoded.
    pub fn finish(&mut self, transfer: &mut Transfer<B>, out: &mut Output<B>) {
        if let Some(task) = transfer.poll_finish(|generators| self.verifier.challenge(generators)) {
            out.tasks.push_front(task);
        }
    }
}

/// Drops pieces that will not be used, and undoes what they added to ranks.
fn take_back<B: Backend>(
    now: Time,
    pieces: impl IntoIterator<Item = Origin>,
    transfers: &mut Transfers<B>,
    around: &Neighbourhood,
    out: &mut Output<B>,
) {
    for Origin { block, generation, ticket, .. } in pieces {
        out.counters.dropped_pieces += 1;
        if let (Some(transfer), Some(ticket)) = (transfers.find_mut(block), ticket) {
            transfer.take_back(now, generation, ticket, around);
            out.review_at_once(now);
        }
    }
}
