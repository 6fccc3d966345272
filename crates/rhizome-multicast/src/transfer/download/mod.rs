//! Whom each generation of one block is requested from: push down the trees, pull what is late.
//!
//! A generation starts with the parent in its stripe. It stays there unless it is late, or its last
//! few pieces can be had sooner from a nearer peer. One with no parent, as in catch-up, is pulled from
//! whoever can send it soonest. This is push-pull dissemination as in Plumtree (Leitão et al., 2007),
//! with hedged requests when time is short (Dean and Barroso, "The Tail at Scale", 2013).
//!
//! A node asks for what it lacks, not for all that is late: no further generation is pulled while
//! as many pulls and hedges are open as the block lacks generations, and [`TAIL`] more.
//!
//! Requests travel as one bit of the feedback, so they need no acknowledgement or cancellation.
//! [`lateness`] says when to stop waiting, [`source`] where else to go, [`decline`] what to do without, and this
//! file acts on them.
//!
//! Invariants: a complete generation has no request, and a peer is sent feedback whenever a request
//! to it is made or moved elsewhere.

mod barren;
mod decline;
mod feedback_timers;
mod lag;
mod lateness;
mod owed;
mod request;
mod source;

use std::ops::Range;

use rhizome_codec::GENERATION_PIECES;
use rhizome_link::{Pacer, PeerId, Time};
use rhizome_trace::{Event, Way};
use rhizome_wire::wire::{Advertised, RankReport, STRIPES, piece_wire_bytes};

use self::barren::{can_prove, is_barren, outrun_parents};
use self::feedback_timers::FeedbackTimers;
pub(super) use self::feedback_timers::Repeats;
use self::lag::Lags;
pub(super) use self::lateness::short;
use self::lateness::{Delay, Lateness, MAX_QUEUEING, PATIENCE, Schedule, is_cheap};
use self::owed::{Claims, has_to_send};
use self::request::{Interest, Kind, Pending, Request, SenderRecord};
use self::source::{Source, best_source};
use super::assembly::Completion;
use super::view::{SHORT, TAIL, View};
use crate::backend::Backend;
use crate::neighbours::Neighbour;
use crate::report::Counters;
use crate::score::Observation;
use crate::slot::{PerSlot, Slot, SlotSet, Slots};
use crate::time::{ON_TIME, in_ms, ms};

/// The most *hedges* of one generation: requests to earlier senders that stand beside the newest.
const MAX_HEDGES: usize = 4;

/// What the reviews of all blocks share.
pub struct Review<'a> {
    /// Paces pulls to the downlink's rate, because the pieces of each arrive all at once.
    pub downlink: &'a mut Pacer,
    /// How many more generations of blocks that are not live may be pulled from each neighbour.
    pub windows: PerSlot<usize>,
    /// Every block has had its turn, so what is left of the windows may go to other nodes' parts.
    pub is_second_turn: bool,
    pub counters: &'a mut Counters,
}

pub(super) struct Download {
    generations: Vec<Pending>,
    /// The generation that is pulled first, unless the block is live.
    first: usize,
    /// How many generations from `first` on are this node's *part*: those that it takes from the
    /// holders for all who lack the block.
    part: usize,
    /// When a generation first had to wait because enough others were being pulled.
    pulled_enough_at: Option<Time>,
    /// When other blocks last filled a peer's window, and this one had no request.
    deferred_at: Time,
    /// When the generations to [`decline`] were last chosen.
    forecast_at: Time,
    senders: PerSlot<SenderRecord>,
    lags: Lags,
    claims: Claims,
    /// What the senders' ledgers have yet to learn.
    conduct: Vec<(PeerId, Observation)>,
    /// A sender has kept a generation back, and the ledgers have yet to learn who else sent some of the block.
    is_attacked: bool,
    feedback: FeedbackTimers,
}

impl Download {
    pub fn new(generations: usize) -> Download {
        Download {
            generations: vec![Pending::default(); generations],
            first: 0,
            part: generations,
            pulled_enough_at: None,
            deferred_at: Time::ZERO,
            forecast_at: Time::ZERO,
            senders: PerSlot::default(),
            lags: Lags::default(),
            claims: Claims::default(),
            conduct: Vec::new(),
            is_attacked: false,
            feedback: FeedbackTimers::default(),
        }
    }

    pub fn grow(&mut self, generations: usize) {
        self.generations.resize(generations, Pending::default());
        self.part = generations;
    }

    pub fn set_part(&mut self, part: Range<usize>) {
        (self.first, self.part) = (part.start, part.len());
    }

    pub fn deferred_at(&self) -> Time {
        self.deferred_at
    }

    #[cfg(test)]
    pub fn is_requested_from(&self, slot: Slot, generation: usize) -> bool {
        self.generations[generation].is_requested_from(slot)
    }

    /// Marks in this node's `reports` the generations that it requests from a peer.
    pub fn mark_requests<B: Backend>(
        &self,
        view: &View<'_, B>,
        slot: Slot,
        reports: &mut [RankReport],
    ) {
        let first = if view.block.lacking() > 0 { 0 } else { view.block.sources() };
        let generations = reports[first..].iter_mut().zip(&self.generations[first..]);
        for (generation, (report, pending)) in (first..).zip(generations) {
            if !report.is_complete(GENERATION_PIECES)
                && pending.is_requested_from(slot)
                && pending.interest != Interest::Declined
                && view.wants(generation)
            {
                *report = report.requesting(true);
            }
        }
    }

    pub fn has_requests_with(&self, slot: Slot) -> bool {
        self.senders[slot].requested > 0
    }

    /// What senders have done with this node's requests since the last call.
    pub fn poll_conduct<B: Backend>(&mut self, view: &View<'_, B>) -> Vec<(PeerId, Observation)> {
        self.review_claims(view);
        self.is_attacked |= self.conduct.iter().any(|&(_, seen)| seen == Observation::Withheld);
        if self.is_attacked && view.block.lacking() == 0 && can_prove(view) {
            self.is_attacked = false;
            let relays = view.peer_links().filter(|(_, peer)| peer.id != view.block.producer());
            self.conduct.extend(relays.map(|(slot, relay)| {
                let has_sent = self.senders[slot].useful > 0;
                (relay.id, if has_sent { Observation::Proven } else { Observation::Unproven })
            }));
        }
        std::mem::take(&mut self.conduct)
    }

    fn review_claims<B: Backend>(&mut self, view: &View<'_, B>) {
        let strike = |sender: &Neighbour| self.conduct.push((sender.id, Observation::Withheld));
        self.claims.review(view, &self.generations, strike);
    }

    /// The block has just become whole.
    fn judge_parents<B: Backend>(&mut self, view: &View<'_, B>) {
        for slot in outrun_parents(view, &self.generations) {
            self.observe(view, slot, Observation::Late);
        }
        for link @ (slot, neighbour) in view.peer_links() {
            if is_barren(view, &self.generations, link, &self.senders[slot]) {
                self.conduct.push((neighbour.id, Observation::Barren));
            }
        }
    }

    fn observe<B: Backend>(&mut self, view: &View<'_, B>, slot: Slot, observation: Observation) {
        let sender = view.neighbours.get(slot).filter(|_| view.is_live());
        // The producer is late with second copies on purpose.
        let counts = |id| observation == Observation::Served || id != view.block.producer();
        self.conduct.extend(
            sender.filter(|sender| counts(sender.id)).map(|sender| (sender.id, observation)),
        );
    }

    pub fn understatements(&self) -> Slots<u16> {
        self.lags.understatements()
    }

    /// The peer that each of the first `count` generations is requested from, for those that have a
    /// request.
    pub fn senders_of(&self, count: usize) -> impl Iterator<Item = Slot> {
        self.generations[..count].iter().filter_map(|pending| Some(pending.request?.sender))
    }

    /// How many requests stand beside a newer one for the same generation.
    pub fn hedges(&self) -> usize {
        self.generations.iter().map(|pending| pending.hedges.len()).sum()
    }

    /// When each peer next gets feedback.
    pub fn feedback(&mut self) -> &mut FeedbackTimers {
        &mut self.feedback
    }

    pub fn poll_timeout(&self) -> Time {
        self.feedback.poll_timeout()
    }

    pub fn join(&mut self, slot: Slot) {
        self.feedback.join(slot);
    }

    pub fn leave(&mut self, slot: Slot) {
        for pending in &mut self.generations {
            pending.request.take_if(|request| request.sender == slot);
            pending.late.remove(slot);
            pending.sent_by.remove(slot);
            pending.asked.remove(slot);
            pending.hedges.remove(slot);
        }
        self.senders[slot] = SenderRecord::default();
        self.lags.forget(slot);
        self.claims.forget(slot);
        self.feedback.leave(slot);
    }

    /// Expects each generation from `first` on from its parent, which will push it unasked.
    pub fn subscribe<B: Backend>(&mut self, view: &View<'_, B>, first: usize) {
        for generation in first..self.generations.len() {
            if let Some(sender) = parent(view, generation)
                && !view.block.is_complete(generation)
            {
                self.set(generation, Some(Request { sender, at: view.now, kind: Kind::Parent }));
            }
        }
    }

    /// Requests from a new neighbour, as hedges, the generations of the tail whose senders are out or gone.
    /// Waiting for its ranks would add a round trip to a block that has already waited for a link.
    pub fn ask_newcomer<B: Backend>(&mut self, view: &View<'_, B>, slot: Slot) {
        let is_source = view.neighbours.get(slot).is_some_and(Neighbour::is_source);
        if !is_source || !view.is_live() || !(1..=TAIL).contains(&view.block.lacking()) {
            return;
        }
        let lacking = (0..view.block.sources()).filter(|&index| !view.block.is_complete(index));
        for generation in lacking.take(view.block.lacking()) {
            let pending = &mut self.generations[generation];
            let hedges = pending.hedges.iter().filter(|&hedge| !view.is_out(hedge)).count();
            let is_orphaned = pending.request.is_none_or(|old| view.is_out(old.sender));
            if is_orphaned && hedges < MAX_HEDGES {
                pending.asked.insert(slot);
                pending.hedges.insert(slot);
            }
        }
    }

    /// Takes back every request.
    pub fn withdraw(&mut self, now: Time) {
        for generation in 0..self.generations.len() {
            let Pending { request, hedges, .. } = self.generations[generation];
            self.generations[generation].hedges = SlotSet::default();
            self.set(generation, None);
            for slot in hedges.iter().chain(request.map(|request| request.sender)) {
                self.feedback.hurry(now, slot, Repeats::Twice);
            }
        }
    }

    /// Takes on a peer as a hedge, if it sends a generation that was never requested from it.
    /// Returns whether that is so.
    pub fn accept_unasked(&mut self, now: Time, slot: Slot, generation: usize) -> bool {
        let pending = &mut self.generations[generation];
        let is_unasked = !pending.asked.contains(slot);
        if is_unasked {
            pending.asked.insert(slot);
            pending.hedges.insert(slot);
            self.feedback.hurry(now, slot, Repeats::None);
        }
        is_unasked
    }

    /// A piece from this peer has raised a generation's rank. When that makes the generation over half
    /// full, its hedges are dropped, and if the peer was one of them it takes over the request.
    pub fn handle_piece<B: Backend>(&mut self, view: &View<'_, B>, slot: Slot, generation: usize) {
        let (state, hedges) =
            (view.block.generation(generation), self.generations[generation].hedges);
        if state.is_half_full() {
            if hedges.contains(slot) {
                self.request(view, generation, slot, Kind::Pull { failed: false });
            }
            self.drop_hedges(view.now, generation);
        }
        if state.rank() == state.shape().pieces / 2 + 1 {
            self.generations[generation].answer_due = view.now + view.rtt(slot);
        }
        self.senders[slot].useful += 1;
        self.generations[generation].sent_by.insert(slot);
        self.generations[generation].arrivals.get_or_insert((view.now, slot)).1 = slot;
    }

    pub fn handle_change<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        generation: usize,
        change: Completion,
    ) {
        match change {
            Completion::Unchanged => {}
            Completion::Completed { is_last } => {
                self.finish(view, generation);
                if is_last {
                    self.feedback.hurry_all(view.now, Repeats::Once);
                    self.judge_parents(view);
                }
            }
            Completion::Undone => {
                self.generations[generation].reported_due = view.now;
                self.feedback.hurry_all(view.now, Repeats::None);
            }
        }
    }

    /// A generation did not decode. The peer that completed it counts as late, so another is asked first.
    pub fn handle_undecodable(&mut self, generation: usize) {
        let pending = &mut self.generations[generation];
        if let Some((_, slot)) = pending.arrivals {
            pending.late.insert(slot);
        }
    }

    /// A peer's report of a generation has changed. `wanted` is what [`View::wants`] said before
    /// the change.
    pub fn handle_report<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        slot: Slot,
        generation: usize,
        wanted: bool,
    ) {
        if view.peers.report(slot, generation).is_requested() {
            self.renew(view, generation);
        }
        let pending = &mut self.generations[generation];
        if let Some(request) = pending.request {
            if view.wants(generation) != wanted {
                self.feedback.hurry(view.now, request.sender, Repeats::Once);
            }
            if request.sender == slot
                && pending.claimed_at == Time::MAX
                && has_to_send(view, slot, generation)
            {
                pending.claimed_at = view.now;
                self.claims.watch(view, generation, request);
            }
        }
        let report = view.peers.report(slot, generation);
        if report.has_manifest() && report.rank() > 0 {
            self.date_by_peer(view, slot, generation);
        }
    }

    /// Looks at each generation that is not complete, and requests it elsewhere if that is better.
    ///
    /// In its first turn a shared block takes only this node's part from holders. Otherwise all who lack the
    /// block would fill their windows with the same generations, and leave a holder only copies to send.
    pub fn review<B: Backend>(&mut self, view: &View<'_, B>, review: &mut Review<'_>) {
        debug_assert!(self.is_consistent(view));
        self.review_claims(view);
        let is_shared = self.is_shared(view);
        let has_part = || (self.first..self.first + self.part).all(|it| view.block.is_complete(it));
        if review.is_second_turn && !(is_shared && has_part()) {
            return;
        } else if !review.is_second_turn && !view.is_live() {
            self.take_windows(view, &mut review.windows);
        }
        if view.now - self.forecast_at >= decline::PERIOD {
            self.review_declines(view);
        }
        // Catch-up requests no parity: it only saves time, and peers do not store it.
        let with_parity = view.is_live() && !view.block.has_false_parity();
        let count = if with_parity { self.generations.len() } else { view.block.sources() };
        // Any generation will do, so with parity, far more can be late than the block lacks.
        // Pulls that complete nothing are no reason to wait: a liar can claim parity that was never sent.
        let since = view.block.completed_since(1).max(self.pulled_enough_at.unwrap_or(view.now));
        let is_moving = view.now - since < SHORT * 2;
        let enough = if is_moving { view.block.lacking() + TAIL } else { usize::MAX };
        let is_open = |&generation: &usize| !view.block.is_complete(generation);
        let mut pulls: usize = (0..count).filter(is_open).map(|open| self.pulls(open)).sum();
        let first = if view.is_live() { 0 } else { self.first % count };
        let parents: [_; STRIPES] =
            std::array::from_fn(|stripe| parent(view, stripe).filter(|_| view.is_live()));
        let schedule = Schedule::new(view);
        for generation in (first..count).chain(0..first).filter(is_open) {
            let (pending, rank) =
                (&self.generations[generation], view.block.reports()[generation].rank());
            if pending.reported_due == Time::MAX && rank == 0 {
                self.follow_parent(view, generation, parents[generation % STRIPES]);
            } else if pending.interest != Interest::Declined
                && review.downlink.available(view.now) >= 0
            {
                if pulls >= enough && !pending.is_pulled() {
                    self.pulled_enough_at.get_or_insert(view.now);
                } else if !schedule.is_kept_by(view, generation, pending) {
                    let (step, before) =
                        ((generation + count - first) % count, self.pulls(generation));
                    let spares_holders = is_shared && !review.is_second_turn && step >= self.part;
                    self.review_generation(view, generation, spares_holders, review);
                    pulls = pulls + self.pulls(generation) - before;
                }
            }
        }
    }

    /// Declines the needless generations, and renews the requests for all others. A decline waits for periodic feedback.
    fn review_declines<B: Backend>(&mut self, view: &View<'_, B>) {
        self.forecast_at = view.now;
        let needless = decline::needless(view, &self.generations);
        for generation in 0..self.generations.len() {
            if self.generations[generation].interest == Interest::Declined
                && !needless.contains(&generation)
            {
                self.renew(view, generation);
            }
        }
        for generation in needless {
            self.generations[generation].interest = Interest::Declined;
        }
    }

    /// Requests a generation again if it is declined: at once if the sender has some of it and has sent none.
    fn renew<B: Backend>(&mut self, view: &View<'_, B>, generation: usize) {
        let pending = &mut self.generations[generation];
        if pending.interest != Interest::Declined {
            return;
        }
        pending.interest = Interest::Renewed;
        let Some(Request { sender, .. }) = pending.request else { return };
        pending.answer_due = view.now + view.rtt(sender);
        if view.peers.report(sender, generation).rank() > 0 && pending.arrivals.is_none() {
            self.feedback.hurry(view.now, sender, Repeats::Once);
        }
    }

    /// Whether peers that lack the block too are taking the other parts from its holders.
    fn is_shared<B: Backend>(&self, view: &View<'_, B>) -> bool {
        view.block.born().is_none()
            && self.part < view.block.sources()
            && view.peers.peers().iter().any(|slot| !view.peers.has_enough(slot))
    }

    /// Counts the open pulls against their senders' windows. An old pull takes no place, so that a block which
    /// the sender cannot supply does not hold up the others.
    fn take_windows<B: Backend>(&mut self, view: &View<'_, B>, windows: &mut PerSlot<usize>) {
        let is_shut_out = |slot| windows[slot] == 0 && view.peers.has_enough(slot);
        let mut requests = self.generations.iter().filter_map(|pending| pending.request).peekable();
        if requests.peek().is_none() && view.peers.peers().iter().any(is_shut_out) {
            self.deferred_at = view.now;
        }
        for request in requests.filter(|request| view.now - request.at < ON_TIME) {
            windows[request.sender] = windows[request.sender].saturating_sub(1);
        }
    }

    /// Whether only incomplete generations have requests, and each is to a peer that counts it.
    fn is_consistent<B: Backend>(&self, view: &View<'_, B>) -> bool {
        let mut requested = PerSlot::<usize>::default();
        for (generation, pending) in self.generations.iter().enumerate() {
            let Some(Request { sender, .. }) = pending.request else { continue };
            if view.block.is_complete(generation) || !view.peers.peers().contains(sender) {
                return false;
            }
            requested[sender] += 1;
        }
        self.senders.iter().map(|sender| sender.requested).eq(requested)
    }

    /// A generation's open pulls and hedges. Only those count whose senders have delivered more often than
    /// not, or false claims could keep this node from asking anyone else.
    fn pulls(&self, generation: usize) -> usize {
        let pending = &self.generations[generation];
        if !pending.is_pulled() && pending.hedges.is_empty() {
            return 0;
        }
        let pull = pending.request.filter(|request| request.kind.is_pull());
        let slots = pending.hedges.iter().chain(pull.map(|request| request.sender));
        let senders = slots.map(|slot| &self.senders[slot]);
        senders.filter(|sender| sender.served > sender.stalls).count()
    }

    fn review_generation<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        generation: usize,
        spares_holders: bool,
        review: &mut Review<'_>,
    ) {
        let mut windows = review.windows;
        if spares_holders {
            let holders = view.peers.peers().iter().filter(|&slot| view.peers.has_enough(slot));
            holders.for_each(|slot| windows[slot] = 0);
        }
        let (pending, senders) = (&self.generations[generation], (&self.senders, &windows));
        let Some(request) = pending.request else {
            if let Some(source) = best_source(view, generation, pending, senders, false) {
                self.pull(view, generation, source, false, review);
            }
            return;
        };
        let Some(neighbour) = view.neighbours.get(request.sender) else { return };
        let sender = &self.senders[request.sender];
        let lateness = Lateness { view, generation, pending, request, sender, neighbour };
        let Some((remaining, delay)) = lateness.forecast() else { return };
        // The last pieces are not sought from a peer that is still waiting itself.
        let must_be_complete = delay == Delay::Repair || view.block.lacking() <= TAIL;
        let source = best_source(view, generation, pending, senders, must_be_complete);
        let source = source.filter(|source| source.wait_ms < in_ms(remaining));
        let Some(source) = source else { return };
        if let Some(to) = view.neighbours.get(source.slot) {
            let way = match delay {
                Delay::Repair => Way::TopUp,
                Delay::Late => Way::Late,
                Delay::Withheld => Way::Withheld,
            };
            let (height, generation) = (view.block.id().height, generation as u16);
            let (from, to) = (neighbour.id.0, to.id.0);
            view.trace
                .record(view.now, Event::Moved { height: height.0, generation, from, to, way });
        }
        if delay == Delay::Repair {
            self.pull(view, generation, source, false, review);
            review.counters.nearby_top_ups += 1;
        } else {
            self.replace(view, generation, request, source, review);
        }
    }

    /// No peer has any of the generation, so nothing is lost by following a change of parent.
    fn follow_parent<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        generation: usize,
        parent: Option<Slot>,
    ) {
        if let Some(parent) = parent
            && (self.generations[generation].request)
                .is_none_or(|old| old.kind == Kind::Parent && old.sender != parent)
        {
            self.request(view, generation, parent, Kind::Parent);
        }
    }

    /// Moves a request that has timed out to `source`. The rest of the stripe follows if the old
    /// sender [fails](SenderRecord::fails) or is silent.
    fn replace<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        generation: usize,
        old: Request,
        source: Source,
        review: &mut Review<'_>,
    ) {
        // Once time is short the old request stands beside the new one, although both may then deliver.
        let pending = &mut self.generations[generation];
        pending.late.insert(old.sender);
        let seeded = view.at_root(view.block.sources());
        let is_overdue = view.is_before_deadline() && view.age() > Some(seeded + MAX_QUEUEING);
        // So it does while a small block is pulled from afar: the old sender may be served within that round trip.
        let is_gamble = is_cheap(view) && view.rtt(source.slot) > SHORT / 2;
        if (is_gamble || is_overdue || pending.late.len() >= 2) && pending.hedges.len() < MAX_HEDGES
        {
            pending.hedges.insert(old.sender);
            review.counters.hedges += 1;
        }

        let stalled = !view.block.generation(generation).is_half_full()
            && pending.interest == Interest::Steady;
        if stalled {
            self.observe(view, old.sender, Observation::Late);
        }
        let sender = &mut self.senders[old.sender];
        sender.stalls += usize::from(stalled);
        review.counters.stalls += 1;

        // A brief outage is no reason to leave a parent, since the next would have outages too.
        let heard = view.neighbours.get(old.sender).map(|neighbour| neighbour.link.last_heard);
        let is_failing = sender.fails() || heard.is_some_and(|at| view.now - at > SHORT * PATIENCE);
        let failed = stalled && is_failing && old.kind != Kind::Pull { failed: false };
        self.pull(view, generation, source, failed, review);
        if failed && self.senders[source.slot].served > 0 {
            self.adopt_backup_parent(view, generation, source.slot);
        }
    }

    fn pull<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        generation: usize,
        source: Source,
        failed: bool,
        review: &mut Review<'_>,
    ) {
        let state = view.block.generation(generation);
        // The pieces that are missing, with the manifest and a little redundancy.
        let datagrams = state.shape().pieces - state.rank() + 3;
        let bytes = datagrams * piece_wire_bytes(state.shape().width);
        review.windows[source.slot] -= usize::from(!view.is_live());
        review.downlink.spend(view.now, bytes);
        self.request(view, generation, source.slot, Kind::Pull { failed });
    }

    /// Requests the rest of a stripe from a peer that had this generation of it. That peer is outside
    /// the subtree that is held up, and can push the rest with no round trip.
    fn adopt_backup_parent<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        generation: usize,
        slot: Slot,
    ) {
        let is_producer = view.neighbours.slot_of(view.block.producer()) == Some(slot);
        for later in (generation..self.generations.len()).step_by(STRIPES).skip(1) {
            let request = self.generations[later].request;
            // By rank 1 the producer says that the generation is spreading from its first hop.
            let is_spreading = is_producer && view.peers.report(slot, later).rank() == 1;
            if !is_spreading
                && !view.block.generation(later).is_half_full()
                && request.is_none_or(|old| !old.kind.is_pull() && old.sender != slot)
            {
                self.request(view, later, slot, Kind::BackupParent);
            }
        }
    }

    fn finish<B: Backend>(&mut self, view: &View<'_, B>, generation: usize) {
        let Pending { request, arrivals, .. } = self.generations[generation];
        if let Some((first_at, slot)) = arrivals
            && let Some(from) = view.neighbours.get(slot).map(|sender| sender.id.0)
        {
            let way = match request.map(|request| request.kind) {
                None | Some(Kind::Parent) => Way::Tree,
                Some(Kind::BackupParent) => Way::Backup,
                Some(Kind::Pull { .. }) => Way::Pull,
            };
            let (height, generation) = (view.block.id().height, generation as u16);
            self.observe(view, slot, Observation::Served);
            let took_ms = (view.now - first_at).as_millis() as u32;
            view.trace.record(
                view.now,
                Event::Completed { height: height.0, generation, from, way, took_ms },
            );
        }
        self.drop_hedges(view.now, generation);
        let Some(request) = self.generations[generation].request else { return };
        self.set(generation, None);
        // An earlier sender may have completed the generation. So credit is limited to the useful pieces that
        // this peer has sent, and one that sends nothing earns none.
        let sender = &mut self.senders[request.sender];
        sender.served += usize::from(sender.useful > sender.served);
        self.feedback.cancel_last_run(request.sender, generation);
        if request.kind == (Kind::Pull { failed: true }) {
            self.adopt_backup_parent(view, generation, request.sender);
        }
    }

    /// Moves a generation's request, and tells both peers at once.
    fn request<B: Backend>(&mut self, view: &View<'_, B>, generation: usize, to: Slot, kind: Kind) {
        let now = view.now;
        if let Some(old) = self.generations[generation].request {
            self.feedback.hurry(now, old.sender, Repeats::Once);
        }
        let request = Request { sender: to, at: now, kind };
        self.set(generation, Some(request));
        if kind != Kind::Parent {
            self.generations[generation].answer_due = now + view.rtt(to);
        }
        self.generations[generation].claimed_at = Time::MAX;
        if has_to_send(view, to, generation) {
            self.generations[generation].claimed_at = now;
            self.claims.watch(view, generation, request);
        }
        self.feedback.hurry(now, to, Repeats::Twice);
    }

    /// The one place where a request changes, so that the senders' counts stay true.
    fn set(&mut self, generation: usize, request: Option<Request>) {
        if let Some(old) = std::mem::replace(&mut self.generations[generation].request, request) {
            self.senders[old.sender].requested -= 1;
            self.senders[old.sender].pulls -= usize::from(old.kind.is_pull());
        }
        if let Some(new) = request {
            self.generations[generation].asked.insert(new.sender);
            self.senders[new.sender].requested += 1;
            self.senders[new.sender].pulls += usize::from(new.kind.is_pull());
        }
    }

    fn drop_hedges(&mut self, now: Time, generation: usize) {
        for slot in std::mem::take(&mut self.generations[generation].hedges).iter() {
            self.feedback.hurry(now, slot, Repeats::Once);
        }
    }

    /// A peer reports some of a generation. From that, estimates when this node should have it, and
    /// records how far the peer lags behind the distance that it advertises.
    fn date_by_peer<B: Backend>(&mut self, view: &View<'_, B>, slot: Slot, generation: usize) {
        let Some(neighbour) = view.neighbours.get(slot) else { return };
        let their_distance = match view.advertised(slot, generation) {
            _ if neighbour.id == view.block.producer() => Some(0),
            Advertised::Offer { distance, .. } => Some(distance),
            _ => None,
        };
        let since_sent = their_distance.map(|theirs| ms(theirs.into()) + neighbour.one_way());
        let due = match (view.distance(generation), since_sent) {
            (Some(mine), Some(since_sent)) => view.now + mine - since_sent,
            _ => view.now,
        };
        let pending = &mut self.generations[generation];
        pending.reported_due = pending.reported_due.min(due);
        if let (Some(age), Some(since_sent)) = (view.age(), since_sent) {
            let expected = view.at_root(generation) + since_sent;
            self.lags.record(slot, generation % STRIPES, in_ms(age) - in_ms(expected));
        }
    }
}

/// The parent in a generation's stripe, if it takes part in this block.
fn parent<B: Backend>(view: &View<'_, B>, generation: usize) -> Option<Slot> {
    let awaits_last = |slot| view.block.is_growing() && view.peers.awaiting_last().contains(slot);
    let parent = view.forest?.parent(generation % STRIPES);
    parent.filter(|&slot| view.peers.peers().contains(slot) && !awaits_last(slot))
}
