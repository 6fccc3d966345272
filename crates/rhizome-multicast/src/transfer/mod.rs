//! One block in memory, on its way in and out.
//!
//! | Part | Knows |
//! |---|---|
//! | [`assembly`] | what this node has of the block |
//! | [`availability`] | what its peers have |
//! | [`peer_set`], [`admission`], [`waiver`] | which peers may take part |
//! | [`download`] | whom each generation is requested from, and when to ask someone else |
//! | [`upload`] | what each peer has been sent, and how much more it needs |
//! | [`seeding`] | at the producer, how each generation got into the mesh |
//! | [`spread`] | at the producer, how much of the block its neighbours have yet to take |
//!
//! Each part changes only itself, and reads `assembly` and `availability` through a [`View`].
//! [`Transfer`] passes events between them. A transfer is one *attempt* at its block: if it fails,
//! a new one starts from nothing. A [`Slot`] is a neighbour's index in the per-neighbour tables.

mod admission;
mod assembly;
mod availability;
mod bystanders;
mod download;
mod feedback;
mod growth;
mod passing;
mod peer_set;
mod seeding;
mod spread;
mod stretch;
#[cfg(test)]
mod tests;
mod upload;
mod view;
mod waiver;

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, RngExt};
use rhizome_link::{PeerId, Time};
use rhizome_overlay::{MAX_NEIGHBOURS, Role};
use rhizome_trace as trace;
use rhizome_wire::wire::{Feedback, Frame, PieceHead, RankReport, STRIPES};

use self::assembly::{Arrival, Completion};
pub use self::assembly::{Assembly, Stage};
use self::availability::Availability;
use self::bystanders::Bystanders;
pub(crate) use self::download::Review;
use self::download::{Download, Repeats};
pub(crate) use self::feedback::{queue_feedback, ranks_at_rest};
use self::peer_set::PeerSet;
use self::seeding::Seeding;
pub use self::spread::InFlight;
use self::spread::Spread;
pub(crate) use self::spread::crowding_for;
pub(crate) use self::upload::Link;
use self::upload::{Run, STANDSTILL, Upload};
use self::view::{DEADLINE, View};
use crate::backend::{Backend, Undecodable};
use crate::block::Block;
use crate::job::{Challenge, Opened, Restored, Task, Ticket};
use crate::neighbourhood::Neighbourhood;
use crate::output::Output;
use crate::score::Observation;
use crate::slot::{Slot, SlotSet};
use crate::time::{SAVE_EVERY, ms};
use crate::trees::Size;
use crate::uplink::{Outgoing, Queued, Uplink};

/// The block is *ending* once a piece arrives of one of this many last source generations, or of
/// parity. From then on, any delay in verifying delays the whole block.
const LAST_GENERATIONS: usize = 20;

pub struct Transfer<B: Backend> {
    assembly: Assembly<B>,
    availability: Availability,
    peer_set: PeerSet,
    download: Download,
    upload: Upload,
    bystanders: Bystanders,
    seeding: Option<Seeding>,
    spread: Option<Spread>,
    /// An earlier transfer of the block has exchanged pieces.
    is_resumed: bool,
    /// When the header came, if an earlier transfer began while the block was live.
    seen_live_at: Option<Time>,
    /// Its producer was caught cheating in an earlier transfer, so more peers are no cure for a stall.
    is_forged: bool,
    /// Somebody has asked for the block by hash, and is waiting.
    is_sought: bool,
    /// That is the host, or this node's office as a witness.
    is_pressing: bool,
    /// When a holder last found no place among the peers.
    passed_over_at: Option<Time>,
    is_ending: bool,
    /// Pieces have come that name another manifest, which may be the one that most peers have.
    has_refused_pieces: bool,
    /// The peers have been scored for this block.
    is_marked: bool,
    /// When a peer last requested any of the block.
    requested_at: Time,
}

impl<B: Backend> Transfer<B> {
    pub fn new(assembly: Assembly<B>) -> Self {
        let (geometry, now) = (assembly.geometry(), assembly.opened_at());
        Transfer {
            assembly,
            availability: Availability::new(geometry),
            peer_set: PeerSet::default(),
            download: Download::new(geometry.generations()),
            upload: Upload::new(geometry.generations()),
            bystanders: Bystanders::default(),
            seeding: None,
            spread: None,
            is_resumed: false,
            seen_live_at: None,
            is_forged: false,
            is_sought: false,
            is_pressing: false,
            passed_over_at: None,
            is_ending: false,
            has_refused_pieces: false,
            is_marked: false,
            requested_at: now,
        }
    }

    /// What this node has of the block.
    pub fn block(&self) -> &Assembly<B> {
        &self.assembly
    }

    /// Whether somebody is waiting for the block now, so that it goes before catch-up.
    pub fn is_awaited(&self, now: Time) -> bool {
        self.is_sought || self.assembly.is_live(now)
    }

    pub fn set_nearest(&mut self, is_nearest: bool) {
        self.upload.set_nearest(is_nearest);
    }

    /// Pulls the block from the neighbours that a search has chosen, of which one may be a `holder`. The search
    /// `is_pressing` if it is for the host, or for this node's office as a witness.
    pub fn seek(
        &mut self,
        now: Time,
        (from, holder): (SlotSet, Option<Slot>),
        is_pressing: bool,
        around: &Neighbourhood,
    ) {
        self.is_sought = true;
        self.is_pressing |= is_pressing;
        self.assembly.record_sought();
        from.iter().for_each(|slot| self.invite(now, slot, holder == Some(slot), around));
        self.share(now, SlotSet::default(), around);
    }

    /// Exchanges the block with these neighbours, which lack it too, as far as there is room for peers.
    ///
    /// They divide the generations in the order of their ids. Each takes its part from the holders, and the
    /// rest from the others, as with BitTorrent's rarest first. A block that is sought cannot wait for
    /// others, so there each member only begins at a generation of its own.
    pub fn share(&mut self, now: Time, with: SlotSet, around: &Neighbourhood) {
        let sources = self.assembly.sources();
        if with.is_empty() || self.is_sought {
            let first = around.me.0 as usize * sources / around.members;
            self.download.set_part(first..first + sources);
        } else {
            let others = with.iter().filter_map(|slot| around.neighbours.get(slot));
            let (rank, count) =
                (others.filter(|other| other.id < around.me).count(), with.len() + 1);
            self.download.set_part(rank * sources / count..(rank + 1) * sources / count);
        }
        for slot in with.iter() {
            if !self.peers().contains(slot) && self.admit(now, slot, false, around) {
                self.download.feedback().hurry(now, slot, Repeats::Once);
            }
        }
    }

    /// When the block last waited because other blocks filled its holder's window.
    pub fn deferred_at(&self) -> Time {
        self.download.deferred_at()
    }

    /// Records that a search has taken a neighbour's offer of the block.
    pub fn record_offer(&mut self, slot: Slot) {
        self.availability.record_offer(slot);
    }

    pub fn is_offered_by(&self, slot: Slot) -> bool {
        self.availability.has_offered(slot)
    }

    /// The neighbours that take part.
    pub fn peers(&self) -> SlotSet {
        self.availability.peers()
    }

    /// Whether a neighbour has sent feedback on the block, and so knows its header.
    pub fn has_answered(&self, slot: Slot) -> bool {
        self.availability.has_answered(slot)
    }

    /// Whether a peer is waiting for a generation.
    pub fn is_requested(&self, generation: usize) -> bool {
        !self.availability.requested_by(generation).is_empty()
    }

    /// When the block last made progress, or a peer last requested any of it.
    pub fn used_at(&self) -> Time {
        self.assembly.progress_at().max(self.requested_at)
    }

    /// At the producer, where the neighbours stand with the block. Elsewhere nothing is in flight.
    pub fn in_flight(&self, now: Time, around: &Neighbourhood) -> InFlight {
        let view = self.view(now, around);
        let spread = self.spread.as_ref().filter(|spread| !spread.has_had_its_turn(&view));
        spread.map(|spread| spread.in_flight(&view)).unwrap_or_default()
    }

    /// At the producer, whether some neighbour has yet to report the whole block.
    pub fn may_be_lacked(&self, around: &Neighbourhood) -> bool {
        let has_all = |spread: &Spread, slot| spread.has_all(slot, self.assembly.sources());
        (self.spread.as_ref()).is_some_and(|spread| {
            !around.neighbours.sources().all(|(slot, _)| has_all(spread, slot))
        })
    }

    /// Whether the block is whole and stored, and no feedback will be due unless something happens.
    pub fn is_at_rest(&self) -> bool {
        let block = &self.assembly;
        block.stage() == Stage::Stored && block.lacking() == 0 && self.poll_timeout() == Time::MAX
    }

    /// Whether part of the block is here and a peer has the rest. Newer blocks go first on every line,
    /// so a slow line can stall such a block for long, and a new attempt would only add to the queue.
    pub fn waits_in_line(&self) -> bool {
        self.assembly.complete() > 0
            && !self.has_refused_pieces
            && self.peers().iter().any(|slot| self.availability.has_enough(slot))
    }

    /// Whether the block has a holder, or parts of it still come. An attempt outlasts that, in case a holder returns.
    pub fn is_arriving(&self, now: Time) -> bool {
        self.has_holder() || self.assembly.stalled_for(now) < STANDSTILL * 2
    }

    /// Whether this node or a peer has enough of the block. Otherwise the peers' parts may never add up to it.
    pub fn has_holder(&self) -> bool {
        let block = &self.assembly;
        block.is_own()
            || block.lacking() == 0
            || self.peers().iter().any(|slot| self.availability.has_enough(slot))
    }

    /// The neighbour that each source generation is requested from, for those that have a request.
    pub fn requests(&self) -> impl Iterator<Item = Slot> {
        self.download.senders_of(self.assembly.sources())
    }

    /// Whether so many generations may come twice that the copies alone would fill a downlink's queue.
    pub fn is_hedged_in_bulk(&self) -> bool {
        self.download.hedges() > 2 * view::TAIL
    }

    /// Whether the block's last generations have begun to arrive.
    pub fn is_ending(&self) -> bool {
        // On crowded machines the quickest stripe ends while half of the block is still to come.
        self.is_ending && self.assembly.lacking() <= stretch::LAST_ROUND
    }

    /// By how much the periods of work on the block [`stretch`], if it is live and still arriving.
    pub fn stretch(&self, now: Time, takes_strides: bool) -> Option<f32> {
        let block = &self.assembly;
        (block.is_live(now) && block.lacking() > 0)
            .then(|| stretch::of_tick(block, now, takes_strides))
    }

    /// At the producer, whether each source generation has reached some neighbour.
    pub fn has_got_out(&self) -> bool {
        self.seeding.as_ref().is_some_and(Seeding::has_got_out)
    }

    /// At the producer, whether a [long](Assembly::is_long) block is still leaving.
    /// A shorter one that takes so long has met a fault.
    pub fn is_leaving(&self, now: Time) -> bool {
        self.assembly.is_long()
            && self.seeding.as_ref().is_some_and(|seeding| {
                !seeding.has_got_out()
                    && (seeding.is_getting_out(now) || self.assembly.has_just_grown(now))
            })
    }

    /// At the producer, how many generations are to be sent, parity included. Elsewhere 0.
    pub fn released(&self) -> usize {
        self.seeding.as_ref().map_or(0, Seeding::released)
    }

    // ---- Starting ----

    /// Marks the block as this node's own, of which `parity` parity generations are sent even if no
    /// stripe fails. `is_first` says that the block has never been sent before.
    pub fn begin_own(&mut self, parity: usize, is_first: bool) {
        self.assembly.begin_own();
        self.seeding = Some(Seeding::new(self.assembly.geometry(), parity, is_first));
        self.spread = Some(Spread::default());
    }

    /// See [`Assembly::begin_withheld`].
    pub fn begin_withheld(&mut self) {
        self.assembly.begin_withheld();
    }

    /// Names the member whose trees the block goes down, if that is not its producer.
    pub fn set_root(&mut self, root: PeerId) {
        self.assembly.set_root(root);
    }

    pub fn set_producer(&mut self, producer: PeerId) {
        self.assembly.set_producer(producer);
    }

    /// Makes the block live, as published at `born`: floods its header, and applies the
    /// subscriptions.
    ///
    /// A peer is sure to have a place for this node only if the block `is_new`, follows no broken stream,
    /// and is younger than the link. Any other may have twelve peers already, and gets nothing until it asks.
    pub fn go_live(&mut self, now: Time, born: Time, is_new: bool, around: &Neighbourhood) {
        self.assembly.set_born(now, born);
        self.availability.forget_answers();
        self.trace_live(now, born, around);
        self.choose_peers(now, around);
        let is_settled = |slot| around.neighbours.get(slot).is_some_and(|to| to.is_settled(born));
        let expecting =
            self.peers().iter().filter(|&slot| is_new && !self.is_resumed && is_settled(slot));
        self.availability.set_expecting(expecting.collect());
        self.download.feedback().hurry_all(now, Repeats::Twice);
        self.subscribe(now, 0, around);
    }

    fn trace_live(&self, now: Time, born: Time, around: &Neighbourhood) {
        let (block, view) = (&self.assembly, self.view(now, around));
        let live = trace::Stage::Live {
            producer: block.producer().0,
            bytes: block.header().block_len() as u64,
            generations: block.sources() as u32,
            seeding_ms: view.seeding_time(block.sources()).as_millis() as u32,
            age_ms: (now - born).as_millis() as u32,
        };
        around.trace.stage(now, block.id().height.0, live);
    }

    /// Applies this node's subscriptions and its peers' to the generations from `first` on.
    fn subscribe(&mut self, now: Time, first: usize, around: &Neighbourhood) {
        if !self.assembly.is_own() {
            self.download
                .subscribe(&View::new(now, &self.assembly, &self.availability, around), first);
        } else if self.assembly.is_borrowing() {
            (first..self.assembly.generations().len())
                .for_each(|index| self.climb(now, index, around));
        }
        self.push_to(now, self.availability.expecting(), first, around);
    }

    /// Applies these peers' subscriptions to the generations from `first` on.
    fn push_to(&mut self, now: Time, peers: SlotSet, first: usize, around: &Neighbourhood) {
        // A subscriber that has fallen silent may have restarted and found a full set of other
        // neighbours.
        let is_heard = |slot| around.neighbours.get(slot).is_some_and(|to| !to.is_silent(now));
        for slot in peers.iter().filter(|&slot| is_heard(slot)) {
            for generation in first..self.assembly.generations().len() {
                let view = self.view(now, around);
                if view.advertised(slot, generation).is_subscription()
                    && (!view.block.is_own()
                        || view.block.is_borrowing()
                        || view.is_first_hop(slot, generation))
                {
                    let report = RankReport::default().requesting(true);
                    self.availability.record_report(slot, generation, report);
                }
            }
        }
    }

    /// Fills the transfer with what the disk had.
    pub fn load(&mut self, now: Time, manifests: Vec<Bytes>, bytes: &Bytes) {
        self.assembly.load(now, manifests, bytes);
    }

    // ---- Receiving ----

    /// Records that a piece of a generation is arriving, whatever becomes of it.
    pub fn record_arrival(&mut self, generation: usize) {
        let block = &self.assembly;
        self.is_ending |= block.born().is_some()
            && !block.is_growing()
            && generation + LAST_GENERATIONS >= block.sources();
    }

    pub fn record_refused_piece(&mut self) {
        self.has_refused_pieces = true;
    }

    /// Counts an unverified piece. If it raises the rank, returns a ticket that names it until it
    /// has been verified. Only peers' pieces are counted, although any neighbour is cut off for a
    /// bad one.
    pub fn count_piece(
        &mut self,
        now: Time,
        slot: Slot,
        head: PieceHead,
        piece: &B::Piece,
        around: &Neighbourhood,
    ) -> Option<Ticket> {
        let (generation, sender) = (usize::from(head.generation), around.neighbours.get(slot)?);
        if !self.admit(now, slot, false, around) {
            return None;
        }
        self.peer_set.record_exchange(sender.id);
        let arrival = Arrival { at: now, last_run: head.last_run };
        let counted = self.assembly.count_piece(generation, B::coefficients(piece), arrival);
        if let Some((_, change)) = counted {
            if self.assembly.is_live(now) && self.download.accept_unasked(now, slot, generation) {
                self.availability.record_climbed_from(slot, generation);
                self.climb(now, generation, around);
            }
            let view = View::new(now, &self.assembly, &self.availability, around);
            self.download.handle_piece(&view, slot, generation);
            self.download.handle_change(&view, generation, change);
        }
        // Under a flow, a few pieces of each run say well enough when it ends.
        if head.last_run
            && (around.flow_cores.is_none() || head.left.is_multiple_of(8))
            && !self.assembly.is_complete(generation)
            && !self.view(now, around).can_wait(generation, slot)
        {
            self.download.feedback().await_last_run(now, slot, generation, sender.run_settles_at());
        }
        counted.map(|(ticket, _)| ticket)
    }

    /// Keeps a verified piece. Returns whether it raised the rank.
    pub fn add_piece(
        &mut self,
        now: Time,
        generation: usize,
        ticket: Option<Ticket>,
        piece: B::Verified,
        around: &Neighbourhood,
    ) -> bool {
        let change = self.assembly.add_piece(now, generation, ticket, piece);
        change.map(|change| self.apply(now, generation, change, around)).is_some()
    }

    /// A generation's verified rank has risen. At full rank it is decoded, and below that it is
    /// queued for the peers that request it. A run that falls short, and takes two batches, is recoded as one.
    pub fn rank_rose(
        &mut self,
        now: Time,
        generation: usize,
        around: &Neighbourhood,
        out: &mut Output<B>,
    ) {
        let state = self.assembly.generation(generation);
        let Some(rows) = state.decodable_rows() else {
            if state.rank() == state.verified_rank() || state.rank() == state.shape().pieces {
                self.offer_to_all(now, generation, around, &mut out.uplink);
            }
            return;
        };
        let (block, shape) = (self.assembly.id(), state.shape());
        let task = Task::Decode { block, generation, shape, rows };
        if self.is_requested(generation) {
            out.tasks.push_front(task);
        } else {
            out.tasks.push_back(task);
        }
    }

    pub fn take_back(
        &mut self,
        now: Time,
        generation: usize,
        ticket: Ticket,
        around: &Neighbourhood,
    ) {
        let change = self.assembly.take_back(now, generation, ticket);
        self.apply(now, generation, change, around);
    }

    pub fn count_manifest(
        &mut self,
        now: Time,
        generation: usize,
        bytes: Bytes,
        around: &Neighbourhood,
    ) {
        let change = self.assembly.count_manifest(now, generation, bytes);
        self.apply(now, generation, change, around);
    }

    pub fn reject_manifest(
        &mut self,
        now: Time,
        generation: usize,
        bytes: &[u8],
        around: &Neighbourhood,
    ) {
        let change = self.assembly.reject_manifest(now, generation, bytes);
        self.apply(now, generation, change, around);
    }

    /// Takes in a manifest whose signature holds, and passes it on if it is the first.
    pub fn add_manifest(
        &mut self,
        now: Time,
        generation: usize,
        opened: Opened<B>,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) {
        let is_first = self.assembly.generation(generation).manifest().is_none();
        let change = self.assembly.add_manifest(now, generation, opened);
        self.apply(now, generation, change, around);
        // The producer's own manifests are queued later, when their chunks are added.
        if is_first && !self.assembly.is_own() {
            self.offer_to_all(now, generation, around, uplink);
        }
    }

    /// Takes in a generation's decoded bytes, and passes them on to peers. Returns whether they are new.
    pub fn add_chunk(
        &mut self,
        now: Time,
        generation: usize,
        bytes: Bytes,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) -> bool {
        let Some(change) = self.assembly.add_chunk(now, generation, bytes) else { return false };
        self.apply(now, generation, change, around);
        if self.assembly.stage() != Stage::Saving {
            self.offer_to_all(now, generation, around, uplink);
        }
        true
    }

    pub fn handle_undecodable(
        &mut self,
        now: Time,
        generation: usize,
        why: &Undecodable,
        around: &Neighbourhood,
    ) {
        let change = self.assembly.handle_undecodable(now, generation, why);
        self.download.handle_undecodable(generation);
        self.apply(now, generation, change, around);
    }

    /// See [`Assembly::poll_finish`].
    pub fn poll_finish(
        &mut self,
        challenge: impl FnOnce(&Bytes) -> Challenge<B>,
    ) -> Option<Task<B>> {
        self.assembly.poll_finish(challenge)
    }

    /// See [`Assembly::check_restored`]. Whether the parity was good or false, this node's reports
    /// change, so all peers are sent feedback.
    pub fn check_restored(
        &mut self,
        now: Time,
        found: Option<Vec<Restored<B>>>,
    ) -> Option<Vec<Restored<B>>> {
        let found = self.assembly.check_restored(found);
        let repeats = if found.is_some() { Repeats::None } else { Repeats::Once };
        self.download.feedback().hurry_all(now, repeats);
        found
    }

    pub fn begin_storing(&mut self) -> Block {
        self.assembly.begin_storing()
    }

    pub fn end_storing(&mut self, now: Time, stored: bool) {
        self.assembly.end_storing(stored, now + SAVE_EVERY);
    }

    /// See [`Assembly::starved_for`].
    pub fn record_stall(&mut self, stall: Duration) {
        self.assembly.record_stall(stall);
    }

    /// Requests elsewhere what is late.
    pub fn review_requests(&mut self, now: Time, around: &Neighbourhood, review: &mut Review<'_>) {
        let view = View::new(now, &self.assembly, &self.availability, around);
        self.download.review(&view, review);
    }

    pub fn withdraw_requests(&mut self, now: Time) {
        self.download.withdraw(now);
    }

    /// What the peers' scores have yet to learn from a block that was live. Each generation counts at once, and
    /// the block as a whole when it has been known here for as long as its [`DEADLINE`].
    pub fn poll_conduct(
        &mut self,
        now: Time,
        around: &Neighbourhood,
    ) -> Option<Vec<(PeerId, Observation)>> {
        // Over a block that its producer has spoilt, honest peers ask twice and give up.
        let born = self
            .assembly
            .born()
            .filter(|_| !self.assembly.is_spoilt() && !self.assembly.is_growing())?;
        let view = View::new(now, &self.assembly, &self.availability, around);
        let mut observations = match &mut self.seeding {
            Some(seeding) => seeding.poll_conduct(&view),
            None => self.download.poll_conduct(&view),
        };
        // A node that is short of CPU asks and reads late, so it cannot tell which sender was.
        if view.block.starved_for() > view::SHORT && !view.block.is_own() {
            observations.retain(|&(_, observation)| observation != Observation::Late);
        }
        // Peers have had only as long as this node has known of the block, however old it is said to be.
        if self.is_marked || now - born.max(self.assembly.opened_at()) < DEADLINE {
            return Some(observations).filter(|observations| !observations.is_empty());
        }
        self.is_marked = true;
        // In a small mesh, or of a block with few generations or stripes, anyone may have to take most from one peer.
        // So may a pinned peer, which may have no other, and a guest, which has its share.
        let has_choice = self.peers().len() * 3 >= MAX_NEIGHBOURS * 2
            && view.block.sources() >= STRIPES
            && view.block.root().1 == Size::Large;
        let dealt = |slot| self.seeding.as_ref().map_or(0, |seeding| seeding.dealt(slot));
        let lags = self.download.understatements();
        for (slot, neighbour) in view.peer_links() {
            let conduct = if neighbour.is_silent(now) {
                // A silent neighbour has most likely crashed, and its link will time out.
                Observation::Late
            } else if !view.peers.has_answered(slot) && now - neighbour.joined_at > DEADLINE * 2 {
                Observation::Deaf
            } else if has_choice
                && matches!(neighbour.role, Role::Matched | Role::Open)
                && self.upload.is_greedy(&view, slot, neighbour.link.loss_out, dealt(slot))
            {
                Observation::Greedy
            } else {
                Observation::Behaved
            };
            // Over a link that lags, an honest peer's answers come late and it asks twice, whichever end is slow.
            // Feigning that gains a peer nothing over keeping silent.
            let is_abuse = matches!(conduct, Observation::Deaf | Observation::Greedy);
            if !(is_abuse && neighbour.has_lagged(now, self.assembly.opened_at())) {
                observations.push((neighbour.id, conduct));
            }
            observations.extend(lags.get(slot).map(|&ms| (neighbour.id, Observation::Lag(ms))));
        }
        Some(observations)
    }

    // ---- Feedback ----

    /// Takes in a peer's feedback from the packet with this `number`, and queues what it requests.
    /// Returns `None` if the feedback is ignored, because it is stale or its sender is not admitted.
    /// Otherwise returns whether the peer requests pieces that are here but not yet verified.
    pub fn handle_feedback(
        &mut self,
        now: Time,
        slot: Slot,
        number: u64,
        feedback: &Feedback,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) -> Option<bool> {
        if self.is_outdated_refusal(slot, feedback)
            || !self.admit_sender(now, slot, feedback, around)
        {
            return None;
        }
        if !self.has_answered(slot) {
            let view = View::new(now, &self.assembly, &self.availability, around);
            self.upload.handle_first_feedback(&view, slot);
        }
        if !self.availability.begin_feedback(slot, number) {
            return None;
        }
        if self.assembly.is_growing() {
            self.availability.record_declining(slot, feedback.is_cancellation());
        }
        if feedback.is_cancellation() {
            self.availability.stop_pushing(slot);
            if feedback.tag == self.assembly.header().tag() {
                self.availability.record_known(slot, self.assembly.sources());
            }
            for generation in 0..self.assembly.generations().len() {
                self.handle_report(now, slot, generation, RankReport::default(), around);
            }
        }
        self.availability.record_known(slot, feedback.generations().end);
        self.upload.acknowledge(slot, feedback.through, feedback.generations());
        if let Some(neighbour) = around.neighbours.get(slot) {
            let view = View::new(now, &self.assembly, &self.availability, around);
            self.upload.expire_flights(&view, slot, neighbour);
        }
        let mut awaits_verification = false;
        // The peer may have a later segment.
        let known = feedback.generations().start..self.assembly.generations().len();
        for (generation, &report) in known.zip(&feedback.reports) {
            // Most reports repeat the last ones, and request nothing. The producer may read more into those.
            if self.seeding.is_none() && self.availability.is_stale(slot, generation, report) {
                continue;
            }
            let report = self.interpret(now, slot, generation, report, around);
            if self.availability.report(slot, generation) != report {
                self.handle_report(now, slot, generation, report, around);
                let state = self.assembly.generation(generation);
                awaits_verification |=
                    report.is_requested() && state.rank() > state.verified_rank();
            }
            if report.is_requested() {
                self.requested_at = now;
                self.upload.handle_request(slot, generation, || uplink.allow_ration(now, slot));
                self.offer(now, generation, slot, around, uplink);
            }
        }
        if let Some(spread) = &mut self.spread {
            spread.record(&View::new(now, &self.assembly, &self.availability, around), slot);
        }
        // A node sends feedback of its own accord until it has enough, and then only in answer.
        // Other neighbours draw an answer with the header, but a follower's headers go unread.
        let is_follower = self.assembly.is_live(now) && !around.neighbours.is_source(slot);
        if (is_follower || !self.availability.has_enough(slot)) && self.assembly.lacking() == 0 {
            self.download.feedback().answer(now, slot, ms(around.tuning.feedback_ms));
        }
        Some(awaits_verification)
    }

    /// When feedback is next due.
    pub fn poll_timeout(&self) -> Time {
        if self.assembly.stage() == Stage::Saving {
            Time::MAX
        } else {
            self.download.poll_timeout()
        }
    }

    /// Queues the feedback that is due, with the header for any peer that has not acknowledged it.
    /// `backlog` is how long this node's uplink needs for what is already queued.
    pub fn queue_feedback(
        &mut self,
        now: Time,
        backlog: Duration,
        around: &Neighbourhood,
        uplink: &mut Uplink,
        rng: &mut impl Rng,
    ) {
        if self.assembly.stage() == Stage::Saving {
            return;
        }
        for slot in self.download.feedback().poll_due(now).iter() {
            let Some(neighbour) = around.neighbours.get(slot) else { continue };
            let block = &self.assembly;
            let view = View::new(now, block, &self.availability, around);
            let mut reports = feedback::ranks(block);
            if let Some(seeding) = &self.seeding {
                seeding.understate(&view, slot, &mut reports);
            }
            self.download.mark_requests(&view, slot, &mut reports);
            let is_behind = block.header().fields().stream.is_some() && !view.peers.knows_all(slot);
            let needs_header = (!view.peers.has_answered(slot) || is_behind) && view.is_live()
                || is_behind && block.has_just_grown(now);
            if self.bystanders.poll(&view, slot, &reports, uplink.feedback_at(slot)) {
                if needs_header {
                    let (age, header) = (block.announced_age(now), block.header().as_bytes());
                    uplink.queue_control(neighbour.id, &Frame::Header { age, header });
                }
                let (header, is_recovering) =
                    (block.header(), self.is_recovering(now, neighbour, around));
                queue_feedback(now, uplink, neighbour, header, backlog, is_recovering, &reports);
                uplink.record_feedback(now, slot);
            }

            // At a fixed period, every request could meet the same periodic outage.
            let period = view.feedback_period().mul_f32(rng.random_range(0.75..1.25));
            let goes_on = block.lacking() > 0 || needs_header;
            self.download.feedback().record_sent(now, slot, goes_on.then_some(period));
            let is_lagging = around.congestion.is_behind(now) && !view.is_idle_though_slow();
            if neighbour.link.inward.is_sender_behind || is_lagging {
                self.download.feedback().put_off(now, slot, neighbour.link.rtt);
            }
        }
    }

    // ---- Sending ----

    /// This node's own uplink has been dropping what it sent, so no peer is to blame for asking again.
    pub fn forgive_waste(&mut self) {
        self.upload.forgive_waste();
    }

    /// Queues every generation for every peer that could use more of it.
    pub fn offer_everything(&mut self, now: Time, around: &Neighbourhood, uplink: &mut Uplink) {
        for generation in 0..self.assembly.generations().len() {
            self.offer_to_all(now, generation, around, uplink);
        }
    }

    /// At the producer, queues the block afresh with priorities that reflect which generations have
    /// spread. Returns whether more parity was released.
    pub fn review_seeding(
        &mut self,
        now: Time,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) -> bool {
        let view = View::new(now, &self.assembly, &self.availability, around);
        let Some(seeding) = self.seeding.as_mut().filter(|_| view.is_live()) else { return false };
        let released = seeding.review(&view);
        for (generation, stand_in) in seeding.stand_ins(&view) {
            self.availability.record_climbs_to(stand_in, generation);
        }
        self.upload.withdraw(self.assembly.id(), uplink);
        self.offer_everything(now, around, uplink);
        released
    }

    /// If the block has stopped moving, sends peers what this node has of incomplete generations.
    pub fn exchange_leftovers(&mut self, now: Time, around: &Neighbourhood, uplink: &mut Uplink) {
        let view = View::new(now, &self.assembly, &self.availability, around);
        self.upload.exchange_leftovers(&view, uplink);
    }

    /// Makes the next run (datagrams for one system call) of a generation that has come to the
    /// front of the uplink's queue, and queues the rest of the burst again.
    pub fn serve(
        &mut self,
        now: Time,
        link: Link,
        queued: Queued,
        around: &Neighbourhood,
        out: &mut Output<B>,
        rng: &mut impl Rng,
    ) -> Option<Outgoing> {
        let (slot, generation) = (link.slot, queued.generation);
        let to = around.neighbours.get(slot)?.id;
        let view = View::new(now, &self.assembly, &self.availability, around);
        let run = self.upload.poll_run(&view, link, queued, rng);
        if let Some(Run { pieces: pieces @ 1.., recoded_early, rows, .. }) = run {
            // A further root's copy is no second copy, and shows that the generation has got into the mesh.
            let is_tracked = !view.is_further_root(slot, generation);
            if let Some(seeding) = self.seeding.as_mut().filter(|_| is_tracked)
                && !view.peers.sent_to(generation).contains(slot)
            {
                seeding.record_sent(now, slot, generation);
                let (height, generation) = (view.block.id().height.0, generation as u16);
                around.trace.record(now, trace::Event::Sent { height, generation, to: to.0 });
            }
            if is_tracked {
                self.availability.record_sent(slot, generation);
            }
            self.peer_set.record_exchange(to);
            out.counters.pieces_mixed_before_decode += recoded_early as u64;
            out.counters.rows_mixed += u64::from(rows);
            if self.assembly.producer() == around.me {
                out.counters.pieces_produced += pieces as u64;
            } else {
                out.counters.pieces_relayed += pieces as u64;
            }
        }
        self.offer(now, generation, slot, around, &mut out.uplink);
        let Run { outgoing, mix, .. } = run?;
        out.mixes.extend(mix);
        Some(outgoing)
    }

    fn offer_to_all(
        &mut self,
        now: Time,
        generation: usize,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) {
        for slot in self.availability.requested_by(generation).iter() {
            self.offer(now, generation, slot, around, uplink);
        }
    }

    /// Queues a generation for one peer, if it could use more of it.
    fn offer(
        &mut self,
        now: Time,
        generation: usize,
        slot: Slot,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) {
        let view = View::new(now, &self.assembly, &self.availability, around);
        self.upload.offer(&view, self.seeding.as_ref(), generation, slot, uplink);
    }

    // ---- Passing events between the parts ----

    fn view<'a>(&'a self, now: Time, around: &'a Neighbourhood) -> View<'a, B> {
        View::new(now, &self.assembly, &self.availability, around)
    }

    fn apply(&mut self, now: Time, generation: usize, change: Completion, around: &Neighbourhood) {
        if change != Completion::Unchanged {
            let view = View::new(now, &self.assembly, &self.availability, around);
            self.download.handle_change(&view, generation, change);
        }
    }

    /// What a peer's report means here. At the producer, a claim to a generation that has not been
    /// sent proves nothing, since the peer may lie or anyone who knows the bytes may have coded them.
    /// So the first hop is sent the generation all the same, and is judged by how it spreads.
    fn interpret(
        &mut self,
        now: Time,
        slot: Slot,
        generation: usize,
        report: RankReport,
        around: &Neighbourhood,
    ) -> RankReport {
        let is_premature = self.seeding.as_mut().is_some_and(|seeding| {
            report.is_complete(self.assembly.generation(generation).shape().pieces)
                && seeding.is_early_claim(slot, generation)
        });
        let report = if is_premature {
            RankReport::default().requesting(self.view(now, around).is_first_hop(slot, generation))
        } else {
            report
        };
        self.availability.interpret(slot, generation, report)
    }

    fn handle_report(
        &mut self,
        now: Time,
        slot: Slot,
        generation: usize,
        report: RankReport,
        around: &Neighbourhood,
    ) {
        let wanted = self.view(now, around).wants(generation);
        self.availability.record_report(slot, generation, report);
        let view = View::new(now, &self.assembly, &self.availability, around);
        self.download.handle_report(&view, slot, generation, wanted);
        if let Some(seeding) = &mut self.seeding
            && view.peers.is_complete(slot, generation)
        {
            seeding.handle_complete(&view, generation);
        }
    }

    /// Pushes a generation on towards the root, unasked.
    fn climb(&mut self, now: Time, generation: usize, around: &Neighbourhood) {
        let parent =
            self.view(now, around).forest.and_then(|forest| forest.parent(generation % STRIPES));
        if let Some(parent) = parent.filter(|&slot| self.availability.expecting().contains(slot)) {
            self.availability.record_climbs_to(parent, generation);
        }
    }
}
