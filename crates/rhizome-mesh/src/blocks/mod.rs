//! The life of a block, from its header to the disk.
//!
//! The [`Window`] knows of many blocks, and a few of those have a [`Transfer`] in memory. This is the
//! state machine that keeps the two in step:
//!
//! ```text
//!            open_transfer              hashed              handle_stored
//!   Missing ---------------> Fetching ----------> Storing ----------------> Held
//!      ^                       |   ^                 |
//!      +--------- end ---------+   +---- refused ----+
//! ```
//!
//! Invariants:
//! - A listed block is `Fetching` only while it has a transfer. However that ends, the block is missing again.
//! - No block goes to the disk before its bytes have matched its header's hash.
//! - What a neighbour was seen to do is left in [`Output`](crate::output::Output), so no link ends in the middle of a call.

pub mod answers;
mod context;
mod intake;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{PeerId, Time};
use rhizome_trace::Stage as Traced;

pub(crate) use self::context::{Context, Sender};
use self::intake::{Intake, take_back};
use crate::backend::{Backend, Undecodable};
use crate::event::Event;
use crate::header::SignedHeader;
use crate::job::{BlockId, Opened, Restored, Task};
use crate::manifest::Manifest;
use crate::names::BlockName;
use crate::score::Observation;
use crate::search::Pull;
use crate::slot::SlotSet;
use crate::time::{LIVE_FOR, Timer};
use crate::transfer::{Stage, Transfer};
use crate::transfers::Transfers;
use crate::verify::Verifier;
use crate::window::{State, Window};
use crate::wire::{Feedback, Frame, PieceHead};

/// Stands for a producer that the roster has never had. Its blocks move only when asked for by hash.
const STRANGER: PeerId = PeerId(u32::MAX);

pub(crate) struct Blocks<B: Backend> {
    pub window: Window,
    pub transfers: Transfers<B>,
    pub intake: Intake<B>,
}

impl<B: Backend> Blocks<B> {
    pub fn new(window: Window, transfers: Transfers<B>, verifier: Verifier<B>) -> Self {
        Blocks { window, transfers, intake: Intake::new(verifier) }
    }

    // ---- A header lists a block, and opens its transfer ----

    pub fn handle_header(
        &mut self,
        cx: &mut Context<'_, B>,
        from: Sender,
        age: Option<Duration>,
        bytes: &[u8],
    ) {
        let born = cx.around.neighbours.get(from.slot).and_then(|it| it.date_header(cx.now, age));
        let Ok(header) = SignedHeader::parse(bytes) else {
            return cx.out.observe(from.id, Observation::Malformed);
        };
        let height = header.height();
        match self.window.get(height) {
            Some(entry) if entry.header == header => {
                return born.into_iter().for_each(|it| self.header_repeated(cx, from, &header, it));
            }
            Some(entry) if entry.disputed && !self.window.prefers(&header) => return,
            None if !self.window.lacks(height) => return,
            _ => {}
        }
        if self.window.gate.record_shown(from.slot, &header, born) {
            // The header is waiting at the gate. Send empty ranks, or the neighbour would go on
            // pushing the block and take this node for unresponsive.
            born.into_iter().for_each(|_| answers::ranks(cx, from.slot, &header, false));
        } else if !header.fields().fits(&cx.config.roster) {
            // The sender may hold another roster, so this is no proof of anything.
            cx.out.counters.foreign_headers += 1;
            cx.out.observe(from.id, Observation::Useless);
        } else if self.intake.verifier.begin_header(from.id, &header) {
            cx.out.tasks.push_back(Task::Header { from: from.id, header, born });
        }
    }

    /// Returns whether the header may be [listed](Self::list) now.
    pub fn header_verified(
        &mut self,
        cx: &mut Context<'_, B>,
        from: PeerId,
        header: &SignedHeader,
        born: Option<Time>,
        signed: bool,
    ) -> bool {
        self.intake.verifier.end_header(header);
        if !signed {
            cx.out.counters.forgeries += 1;
            cx.out.observe(from, Observation::Malformed);
        }
        signed && self.window.admit(cx.around.neighbours.slot_of(from), header, born)
    }

    /// Takes in a header that has passed the gate: a live one if it has a time of publication.
    pub fn list(&mut self, cx: &mut Context<'_, B>, header: SignedHeader, born: Option<Time>) {
        let height = header.height();
        if let Some(first) = self.window.header(height).cloned() {
            // The first block for a height stands, so at most one is delivered.
            if first.digest() == header.digest() {
                return;
            }
            if self.window.dispute(height) {
                cx.out.report_conflict(&first, &header, &cx.around.neighbours);
            }
            if self.window.prefers(&header) {
                self.close(cx, height);
                self.window.replace_header(cx.now, header);
            }
        } else if self.window.lacks(height) {
            if born.is_some() {
                self.window.insert(cx.now, header);
            } else {
                self.window.insert_missed(cx.now, header);
            }
            self.trim_window(cx);
            if born.is_some() {
                self.open_transfer(cx, height, born);
            }
        }
    }

    /// A neighbour sends a live header that is known. It goes on doing so until it gets feedback.
    fn header_repeated(
        &mut self,
        cx: &mut Context<'_, B>,
        from: Sender,
        header: &SignedHeader,
        born: Time,
    ) {
        let height = header.height();
        match (self.transfers.get_mut(height), self.window.state(height)) {
            (Some(transfer), _) => {
                if !transfer.acknowledge_header(cx.now, from.slot, cx.around) {
                    answers::ranks(cx, from.slot, header, false);
                } else if transfer.block().born().is_none()
                    && transfer.block().stage() == Stage::Gathering
                {
                    self.go_live(cx, height, born);
                }
            }
            (None, Some(State::Missing(retry_at))) if retry_at <= cx.now => {
                self.window.record_live(height);
                self.open_transfer(cx, height, Some(born));
            }
            (None, Some(State::Held)) => answers::ranks(cx, from.slot, header, true),
            (None, Some(State::Cancelled)) => answers::ranks(cx, from.slot, header, false),
            (None, _) => {}
        }
    }

    /// Starts to gather a block of the window: a live one if it has a time of publication.
    pub fn open_transfer(&mut self, cx: &mut Context<'_, B>, height: u64, born: Option<Time>) {
        let Some(header) = self.window.header(height).cloned() else { return };
        let Some(generators) = header.fields().generators_in(&cx.config.roster) else {
            return self.window.fail(cx.now, height);
        };
        self.begin_transfer(cx, header, Bytes::copy_from_slice(generators), false);
        self.window.set_state(height, State::Fetching);
        cx.out.review_at_once(cx.now);
        match born {
            Some(born) => self.go_live(cx, height, born),
            None => cx.around.trace.stage(cx.now, height, Traced::Fetching),
        }
        let senders = cx.around.neighbours.iter().map(|(slot, it)| Sender { slot, id: it.id });
        for from in senders.collect::<Vec<_>>() {
            for payload in self.intake.verifier.take_early_frames(from.slot, height) {
                if let Ok(frame) = Frame::parse(&payload) {
                    self.handle_data(cx, from, frame, &payload);
                }
            }
        }
    }

    fn go_live(&mut self, cx: &mut Context<'_, B>, height: u64, born: Time) {
        let Some(transfer) = self.transfers.get_mut(height) else { return };
        let (producer, header) = (transfer.block().producer(), transfer.block().header().fields());
        let root = header.lender(&cx.config.roster).unwrap_or(producer);
        if cx.around.trees.follow_block(cx.now, cx.config, header, (producer, root)) {
            cx.out.timers.advance(Timer::Upkeep, cx.now);
        }
        let is_new = self.window.get(height).is_some_and(|it| cx.now - it.listed_at < LIVE_FOR / 2);
        transfer.set_root(root);
        transfer.go_live(cx.now, born, is_new, cx.around);
    }

    /// Makes room for a block and gives it a transfer, but tells nobody.
    pub fn begin_transfer(
        &mut self,
        cx: &mut Context<'_, B>,
        header: SignedHeader,
        generators: Bytes,
        is_rival: bool,
    ) -> BlockId {
        let producer = cx.config.roster.id(&header.fields().producer).unwrap_or(STRANGER);
        let begun = self.transfers.tagged(header.height(), header.tag());
        if let Some(id) = begun.filter(|&id| {
            self.transfers
                .find(id)
                .is_some_and(|it| it.is_rival() && it.block().stage() == Stage::Stored)
        }) {
            self.end(cx, id);
        }
        self.make_room(cx, 1);
        let distance = (!is_rival).then(|| self.window.position.distance(header.height()));
        let transfer = self.transfers.insert(cx.now, header, (producer, generators), distance);
        let id = transfer.block().id();
        if !is_rival {
            transfer.resume(self.window.take_peers(id.height));
        }
        id
    }

    /// Fetches a block that is wanted by hash from the neighbours that its search has chosen.
    pub fn pull(&mut self, cx: &mut Context<'_, B>, Pull { header, generators, from }: Pull) {
        let (height, tag) = (header.height(), header.tag());
        match self.window.get(height).filter(|it| it.header == header).map(|it| it.state) {
            _ if self.transfers.tagged(height, tag).is_some() => {}
            Some(State::Missing(_) | State::Cancelled)
                if header.fields().generators_in(&cx.config.roster).is_some() =>
            {
                self.open_transfer(cx, height, None)
            }
            _ => {
                // The window learns of the block too, or of the dispute.
                if header.fields().fits(&cx.config.roster) {
                    let (from, header) = (cx.around.me, header.clone());
                    cx.out.tasks.push_back(Task::Header { from, header, born: None });
                }
                self.begin_transfer(cx, header, generators, true);
                cx.out.review_at_once(cx.now);
            }
        }
        let transfer =
            self.transfers.tagged(height, tag).and_then(|id| self.transfers.find_mut(id));
        transfer.into_iter().for_each(|transfer| transfer.seek(cx.now, from, cx.around));
    }

    // ---- Its manifests, pieces and feedback ----

    pub fn handle_data(
        &mut self,
        cx: &mut Context<'_, B>,
        from: Sender,
        frame: Frame<'_>,
        payload: &[u8],
    ) {
        let (Frame::Piece(PieceHead { height, .. }, _) | Frame::Manifest { height, .. }) = frame
        else {
            return;
        };
        let id = match frame {
            Frame::Piece(head, _) => self.intake.verifier.route(from.slot, head, &self.transfers),
            Frame::Manifest { tag, .. } => self.transfers.tagged(height, tag),
            _ => None,
        };
        if let Frame::Piece(head, piece) = frame
            && let Some(neighbour) = cx.around.neighbours.get(from.slot)
        {
            let block = id.and_then(|id| self.transfers.find(id)).map(Transfer::block);
            let state =
                block.and_then(|block| block.generations().get(usize::from(head.generation)));
            if state.is_none_or(|state| state.manifest().is_none()) {
                // A transfer that has ended may have had the manifest.
                let sender = (from.id, &neighbour.binding_key);
                self.intake.verifier.push_stray(cx.now, sender, head, piece, &self.transfers);
            }
        }
        let is_useful = match (id.and_then(|id| self.transfers.find_mut(id)), frame) {
            (Some(transfer), Frame::Piece(head, piece)) => {
                self.intake.handle_piece(cx, from, transfer, head, piece)
            }
            (Some(transfer), Frame::Manifest { generation, manifest, .. }) => {
                let as_evidence = self.window.get(height).is_some_and(|it| !it.disputed);
                self.intake.handle_manifest(
                    cx,
                    from,
                    transfer,
                    generation.into(),
                    manifest,
                    as_evidence,
                )
            }
            _ if self.window.lacks(height) => {
                self.intake.verifier.await_header(cx.now, from.slot, height, payload);
                false
            }
            _ => {
                cx.out.counters.dropped_pieces += 1;
                // It may have been on its way when the host cancelled the block.
                self.window.state(height) == Some(State::Cancelled)
            }
        };
        cx.out.observe(from.id, if is_useful { Observation::Useful } else { Observation::Useless });
    }

    pub fn manifest_verified(
        &mut self,
        cx: &mut Context<'_, B>,
        from: PeerId,
        id: BlockId,
        generation: usize,
        found: Result<Opened<B>, Bytes>,
    ) {
        self.intake.verifier.end_manifest(from);
        let Some(transfer) = self.transfers.find_mut(id) else { return };
        match found {
            Ok(opened) => self.add_manifest(cx, id, generation, opened),
            Err(bytes) => {
                transfer.reject_manifest(cx.now, generation, &bytes, cx.around);
                cx.out.review_at_once(cx.now);
                cx.out.counters.forgeries += 1;
                cx.out.observe(from, Observation::Malformed);
            }
        }
    }

    /// Takes in a manifest whose signature holds, and releases the pieces that waited for it.
    fn add_manifest(
        &mut self,
        cx: &mut Context<'_, B>,
        id: BlockId,
        generation: usize,
        opened: Opened<B>,
    ) {
        let Some(transfer) = self.transfers.find_mut(id) else { return };
        match transfer.block().generation(generation).manifest() {
            Some(first)
                if first.digest() != opened.manifest.digest() && self.window.dispute(id.height) =>
            {
                let (first, second) = (first.bytes().clone(), opened.manifest.bytes().clone());
                let (producer, height) = (transfer.block().header().fields().producer, id.height);
                cx.out.events.push_back(Event::Evidence { producer, height, first, second });
            }
            None if opened.commitments.is_none() => {
                cx.out.counters.producer_faults += 1;
                return self.end(cx, id);
            }
            _ => {}
        }
        transfer.add_manifest(cx.now, generation, opened, cx.around, &mut cx.out.uplink);
        let misbound = self.intake.verifier.handle_manifest(transfer.block(), generation);
        take_back(cx, &mut self.transfers, misbound);
    }

    /// Returns the name of a block that the neighbour requests and only the disk has.
    pub fn handle_feedback(
        &mut self,
        cx: &mut Context<'_, B>,
        from: Sender,
        number: u64,
        feedback: &Feedback,
    ) -> Option<BlockName> {
        let id = self.transfers.tagged(feedback.height, feedback.tag);
        let Some(transfer) = id.and_then(|id| self.transfers.find_mut(id)) else {
            return answers::feedback(cx, &self.window, &self.transfers, from, feedback);
        };
        if feedback.generations().end > transfer.block().geometry().generations() {
            return None;
        }
        let (around, uplink) = (&*cx.around, &mut cx.out.uplink);
        let waits = transfer.handle_feedback(cx.now, from.slot, number, feedback, around, uplink);
        if !transfer.peers().contains(from.slot)
            && feedback.reports.iter().any(|report| report.is_requested())
        {
            // Empty ranks make the neighbour ask elsewhere without waiting for a timeout.
            answers::ranks(cx, from.slot, transfer.block().header(), false);
        }
        let waits = waits?;
        cx.around.neighbours.record_backlog(from.slot, feedback.backlog);
        if waits {
            self.intake.verifier.hurry();
        }
        None
    }

    // ---- From generations to a stored block ----

    pub fn decoded(
        &mut self,
        cx: &mut Context<'_, B>,
        id: BlockId,
        generation: usize,
        chunk: Result<Bytes, Undecodable>,
    ) {
        let Some(transfer) = self.transfers.find_mut(id) else { return };
        match chunk {
            Ok(chunk) => {
                transfer.add_chunk(cx.now, generation, chunk, cx.around, cx.out);
                self.finish(cx, id);
            }
            Err(why) => {
                cx.out.counters.producer_faults += u64::from(matches!(why, Undecodable::Malformed));
                transfer.handle_undecodable(cx.now, generation, &why, cx.around);
                cx.out.review_at_once(cx.now);
                if transfer.block().is_hopeless() {
                    self.end(cx, id);
                }
            }
        }
    }

    /// Has a block restored or hashed, if enough of it is decoded.
    pub fn finish(&mut self, cx: &mut Context<'_, B>, id: BlockId) {
        let challenge = |generators: &Bytes| self.intake.verifier.challenge(generators);
        if let Some(task) = self.transfers.find_mut(id).and_then(|it| it.poll_finish(challenge)) {
            cx.out.tasks.push_front(task);
        }
    }

    pub fn restored(
        &mut self,
        cx: &mut Context<'_, B>,
        id: BlockId,
        found: Option<Vec<Restored<B>>>,
    ) {
        let Some(transfer) = self.transfers.find_mut(id) else { return };
        let Some(found) = transfer.check_restored(cx.now, found) else {
            cx.out.counters.producer_faults += 1;
            return cx.out.review_at_once(cx.now);
        };
        cx.out.counters.restored_generations += found.len() as u64;
        for Restored { generation, opened, chunk } in found {
            self.add_manifest(cx, id, generation, opened);
            self.decoded(cx, id, generation, Ok(chunk));
        }
    }

    /// Stores a block that matches its header's hash, unless it is a rival, and ends any other attempt.
    pub fn hashed(&mut self, cx: &mut Context<'_, B>, id: BlockId, matches: bool) {
        let Some(transfer) = self.transfers.find_mut(id) else { return };
        if !matches {
            // Every piece was verified, so the producer forged some or signed a false hash.
            cx.out.counters.producer_faults += 1;
            self.end(cx, id);
        } else if transfer.is_rival() {
            transfer.end_storing(cx.now, true);
        } else {
            cx.out.counters.caught_up_blocks += u64::from(transfer.block().born().is_none());
            self.store(cx, id);
        }
    }

    fn store(&mut self, cx: &mut Context<'_, B>, id: BlockId) {
        let Some(transfer) = self.transfers.find_mut(id) else { return };
        let (block, live) = (transfer.begin_storing(), transfer.block().born().is_some());
        self.window.set_state(id.height, State::Storing);
        cx.around.trace.stage(cx.now, id.height, Traced::Storing);
        cx.out.events.push_back(Event::Complete { block, live });
    }

    /// The disk's answer to [`Event::Complete`]. A refused block is offered again later.
    pub fn handle_stored(&mut self, cx: &mut Context<'_, B>, height: u64, stored: bool) {
        if self.window.state(height) != Some(State::Storing) {
            return;
        }
        let stage = if stored { Traced::Stored } else { Traced::NotStored };
        cx.around.trace.stage(cx.now, height, stage);
        let in_memory =
            self.transfers.get_mut(height).map(|it| it.end_storing(cx.now, stored)).is_some();
        match (stored, in_memory) {
            (true, _) => self.window.set_state(height, State::Held),
            (false, true) => self.window.set_state(height, State::Fetching),
            (false, false) => self.window.fail(cx.now, height),
        }
        self.trim_window(cx);
    }

    // ---- This node's own blocks ----

    /// Lists and sends a signed block once the disk has saved it, or drops it unseen.
    pub fn handle_saved(&mut self, cx: &mut Context<'_, B>, height: u64, saved: bool) {
        let Some(block) = self.transfers.block(height).filter(|it| it.stage() == Stage::Saving)
        else {
            return;
        };
        if !saved {
            return self.close(cx, height);
        }
        let id = block.id();
        self.window.insert(cx.now, block.header().clone());
        self.window.set_state(height, State::Fetching);
        self.go_live(cx, height, cx.now);
        if let Some(transfer) = self.transfers.find_mut(id) {
            transfer.offer_everything(cx.now, cx.around, &mut cx.out.uplink);
        }
        self.finish(cx, id);
        self.trim_window(cx);
        cx.out.review_at_once(cx.now);
    }

    pub fn committed(
        &mut self,
        cx: &mut Context<'_, B>,
        id: BlockId,
        generation: usize,
        manifest: Manifest,
        chunk: Bytes,
    ) {
        let Some(transfer) = self.transfers.find_mut(id) else { return };

        let opened = Opened { manifest, commitments: None };
        transfer.add_manifest(cx.now, generation, opened, cx.around, &mut cx.out.uplink);
        transfer.add_chunk(cx.now, generation, chunk, cx.around, cx.out);
        cx.out.tasks.extend(transfer.block().parity_task());
        self.finish(cx, id);
    }

    // ---- Upkeep, and the end of a transfer ----

    /// Reviews each transfer's seeding and leftovers, and scores how its peers have behaved.
    pub fn review_transfers(&mut self, cx: &mut Context<'_, B>) {
        for transfer in self.transfers.iter_mut() {
            if transfer.review_seeding(cx.now, cx.around, &mut cx.out.uplink) {
                cx.out.review_at_once(cx.now);
            }
            transfer.exchange_leftovers(cx.now, cx.around, &mut cx.out.uplink);
            // Honest neighbours seem silent or late if they have another block, or are waiting.
            if let Some(conduct) = transfer.poll_conduct(cx.now, cx.around)
                && !self.window.is_disputed(transfer.block().id().height)
                && self.window.position.is_near(transfer.block().distance())
            {
                cx.out.observations.extend(conduct);
            }
        }
    }

    /// Drops the pieces and blocks that have waited too long, and offers refused ones to the disk again.
    pub fn retire_transfers(
        &mut self,
        cx: &mut Context<'_, B>,
        is_sought: impl Fn(BlockName) -> bool,
    ) {
        let stale = self.intake.verifier.expire(cx.now);
        take_back(cx, &mut self.transfers, stale);
        let expired = self.transfers.expired(cx.now, cx.around, is_sought);
        expired.into_iter().for_each(|id| self.end(cx, id));
        self.transfers.to_store_again(cx.now).into_iter().for_each(|id| self.store(cx, id));
        self.make_room(cx, 0);
    }

    fn make_room(&mut self, cx: &mut Context<'_, B>, more: usize) {
        while let Some(id) = self.transfers.to_evict(more) {
            self.end(cx, id);
        }
    }

    /// Lets go of what has left the window.
    pub fn trim_window(&mut self, cx: &mut Context<'_, B>) {
        let inventories = cx.inventories;
        for height in self.window.trim(cx.now, |it| inventories.is_owed(it), &mut cx.out.events) {
            self.close(cx, height);
        }
    }

    /// Frees a neighbour's slot. One that has `failed` may be replaced in every block's set of peers.
    pub fn neighbour_left(&mut self, cx: &mut Context<'_, B>, from: Sender, failed: bool) {
        self.window.gate.leave(from.slot);
        self.transfers.iter_mut().for_each(|it| it.neighbour_left(from.slot, from.id, failed));
        if failed {
            self.window.forget_peer(from.id);
        }
        let unused = self.intake.verifier.leave(from.slot);
        take_back(cx, &mut self.transfers, unused);
    }

    /// Ends every transfer of a block. If it is the listed one, returns `true` and has neighbours stop pushing.
    pub fn cancel(&mut self, cx: &mut Context<'_, B>, name: BlockName) -> bool {
        let begun = self
            .transfers
            .named(name)
            .map(Transfer::block)
            .filter(|it| it.stage() != Stage::Saving);
        begun.map(|it| it.id()).collect::<Vec<_>>().into_iter().for_each(|id| self.end(cx, id));
        let listed = self.window.header(name.height).filter(|it| it.hash() == name.hash);
        let Some(header) = listed.cloned() else { return false };
        self.window.set_state(name.height, State::Cancelled);
        let slots: SlotSet = cx.around.neighbours.iter().map(|(slot, _)| slot).collect();
        slots.iter().for_each(|slot| answers::ranks(cx, slot, &header, false));
        true
    }

    /// Drops the listed block of a height from memory. If the disk was not given it, it is missing again.
    pub fn close(&mut self, cx: &mut Context<'_, B>, height: u64) {
        match self.transfers.block(height) {
            Some(block) => self.end(cx, block.id()),
            None if self.window.state(height) == Some(State::Fetching) => {
                self.window.fail(cx.now, height)
            }
            None => {}
        }
    }

    /// Drops one transfer from memory, which may be a rival's. If it was the listed block's and the
    /// disk was not given it, that block is missing again.
    fn end(&mut self, cx: &mut Context<'_, B>, id: BlockId) {
        cx.out.uplink.forget(id);
        let Some(transfer) = self.transfers.remove(id) else { return };
        self.intake.verifier.end_transfer(transfer.block());
        if transfer.is_rival() {
            return;
        }
        let (block, height) = (transfer.block(), id.height);
        if matches!(block.stage(), Stage::Gathering | Stage::Hashing | Stage::Refused(_)) {
            cx.out.events.push_back(Event::Discard { height });
            cx.around.trace.stage(cx.now, height, Traced::Discarded);
        }
        self.window.keep_peers(height, transfer.into_peers(cx.around));
        self.close(cx, height);
    }
}
