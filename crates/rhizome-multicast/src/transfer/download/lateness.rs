//! When to request a generation from another peer.
//!
//! **A request times out a [`short`] time after its generation is due, or three times that after while the
//! sender has an excuse, not counting the delays that the node has measured.**
//!
//! The usual excuse is that the sender is still waiting for the generation itself. When a relay stalls,
//! its whole subtree is late together. Only its children can tell that the relay has no excuse, so they time
//! out first, and the rest are served without asking elsewhere.
//!
//! A request moves once another peer should be quicker than waiting. After the timeout, waiting is
//! forecast to take a round trip, the short time, and twice the time that the generation is overdue.

use std::time::Duration;

use rhizome_link::Time;

use super::request::{Kind, Pending, Request, SenderRecord};
use crate::backend::Backend;
use crate::neighbours::{Neighbour, SILENT_AFTER};
use crate::slot::SlotSet;
use crate::time::{LIVE_FOR, ms};
use crate::transfer::stretch::LAST_ROUND;
use crate::transfer::view::{SHORT, TAIL, View};
use crate::trees::Size;

/// How many short times the relays further up the tree get, to notice a stall and to repair it.
pub(super) const PATIENCE: u32 = 3;
/// The most that queues excuse, because a sender can feign them.
pub(super) const MAX_QUEUEING: Duration = Duration::from_millis(150);
/// A generation that lacks only this many pieces is waiting for a repair. Also how many generations
/// must be complete here before a sender that reports none loses its excuse.
const FEW: usize = 6;

/// Why a request is not done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delay {
    /// All but a few pieces came, and the sender has yet to hear of it. Or the tree makes a detour.
    Repair,
    /// The request has timed out. The sender may well be honest.
    Late,
    /// The request has timed out at a sender that has no excuse, and has delivered nothing.
    Withheld,
}

/// Picks out the requests that need no [forecast](Lateness::forecast), since nothing has come of their generations
/// and nothing is due. Most open requests are such, and a forecast costs far more than this test.
pub(super) struct Schedule {
    /// The senders whose requests may move before they are due.
    hasty: SlotSet,
}

impl Schedule {
    pub fn new<B: Backend>(view: &View<'_, B>) -> Schedule {
        let is_cheap = is_cheap(view);
        let hasty = (view.neighbours.iter())
            .filter(|(_, sender)| is_cheap || view.scores.is_suspect(sender.id));
        Schedule { hasty: hasty.map(|(slot, _)| slot).collect() }
    }

    /// Whether the generation has a request that is sure to stay where it is.
    pub fn is_kept_by<B: Backend>(
        &self,
        view: &View<'_, B>,
        generation: usize,
        pending: &Pending,
    ) -> bool {
        pending.request.is_some_and(|request| !self.hasty.contains(request.sender))
            && view.block.generation(generation).last_arrival().is_none()
            && view.now <= pending.due(view, generation)
    }
}

/// One request under review.
pub(super) struct Lateness<'a, B: Backend> {
    pub view: &'a View<'a, B>,
    pub generation: usize,
    pub pending: &'a Pending,
    pub request: Request,
    pub sender: &'a SenderRecord,
    pub neighbour: &'a Neighbour,
}

impl<B: Backend> Lateness<'_, B> {
    /// How much longer the request should take, and why. `None` while it is on schedule.
    pub fn forecast(&self) -> Option<(Duration, Delay)> {
        let &Lateness { view, generation, pending, sender, neighbour, .. } = self;
        if self.is_held_back() || self.is_under_repair() {
            return None;
        }
        let is_suspect =
            view.scores.is_suspect(neighbour.id) && neighbour.id != view.block.producer();
        if is_suspect
            && !self.request.kind.is_pull()
            && !pending.sent_by.contains(self.request.sender)
        {
            return Some((ms(view.scores.penalty(neighbour.id)), Delay::Late));
        }
        let (delays, short) = (self.slowdown() + queueing(neighbour), short(view, neighbour));
        let due = pending.due(view, generation) + delays;
        let is_at_fault =
            view.is_live() && view.now > due.max(self.excused_until() + delays) + short;
        if !is_at_fault && view.now <= due + self.patience() {
            return self
                .repair_time()
                .or_else(|| self.detour_time(due))
                .map(|remaining| (remaining, Delay::Repair));
        }
        let delay = if is_at_fault && sender.served == 0 { Delay::Withheld } else { Delay::Late };
        let wait = if is_at_fault { SHORT } else { short };
        Some((neighbour.link.rtt + wait + (view.now - due) * 2, delay))
    }

    /// Whether this node's own downlink holds the sender back, so that asking another would not help.
    /// That is never why a second copy does not come from the producer, which sends newer blocks first.
    fn is_held_back(&self) -> bool {
        let &Lateness { view, generation, request, neighbour, .. } = self;
        let is_second_copy =
            view.is_live() && neighbour.id == view.block.producer() && request.kind != Kind::Parent;
        let theirs = view.peers.report(request.sender, generation).rank();
        neighbour.rates.is_held_back
            && !is_second_copy
            && theirs > view.block.generation(generation).rank()
    }

    /// Whether a proven sender has brought most of a generation that [can wait](View::can_wait). Such a one gets
    /// thin bursts and may take several repairs, which a second sender would only duplicate.
    fn is_under_repair(&self) -> bool {
        let &Lateness { view, generation, request, sender, .. } = self;
        sender.served > sender.stalls
            && view.block.generation(generation).is_half_full()
            && view.can_wait(generation, request.sender)
            && !view.is_out(request.sender)
    }

    /// What [`View::slowdown`] adds to a timeout. Senders are taken to be as slow as this
    /// node, except one that has delivered nothing while others have promptly brought half of the block,
    /// or three quarters at any pace. That one is allowed just the time that its pieces may have spent in
    /// this node's socket, or a slow node would wait for seconds for a withholder or a still slower parent.
    /// One that [is out](View::is_out) is not slow but gone, and is allowed nothing for that.
    /// Nor does a node that is far slower than its fellows wait for the [`LAST_ROUND`] from one that has the block.
    fn slowdown(&self) -> Duration {
        let &Lateness { view, sender, request, .. } = self;
        if view.is_out(request.sender) {
            return view.wander;
        }
        let is_ending = view.is_live() && view.block.lacking() <= LAST_ROUND;
        if view.is_slow && is_ending && view.peers.has_enough(request.sender) {
            return view.slowdown().min(view.wander + view.socket_lag);
        }
        let is_prompt = view.now - view.block.opened_at() < LIVE_FOR / 2;
        let rest = view.block.sources() / if is_prompt { 2 } else { 4 };
        if sender.served == 0 && view.block.lacking() <= rest {
            view.slowdown().min(view.socket_lag)
        } else {
            view.slowdown()
        }
    }

    /// How much longer than a short time a small block's generation will take, although it is on schedule. A near
    /// peer may have it already, since trees share the load and do not all take the shortest way.
    fn detour_time(&self, due: Time) -> Option<Duration> {
        let &Lateness { view, generation, neighbour, .. } = self;
        let is_awaited = is_cheap(view) && view.block.generation(generation).rank() == 0;
        (due - view.now).checked_sub(short(view, neighbour)).filter(|_| is_awaited)
    }

    /// A sender is excused until it reports having most of the generation, and again once half has come.
    /// A backlog on its uplink excuses one that has delivered before, unless a second copy [is cheap](is_cheap).
    /// Nothing excuses one that reports no generation at all while this node has several.
    fn excused_until(&self) -> Time {
        let &Lateness { view, generation, pending, request, sender, neighbour } = self;
        let is_busy = sender.served > 0 && !neighbour.backlog.is_zero() && !is_cheap(view);
        let has_nothing = view.peers.complete(request.sender) + sender.served == 0;
        if has_nothing && view.block.complete() >= FEW {
            Time::ZERO
        } else if is_busy || view.block.generation(generation).is_half_full() {
            Time::MAX
        } else {
            pending.claimed_at
        }
    }

    /// How long an excuse lasts. Silence ends it, and the tail has time for only [one
    /// try](View::time_for_a_try) with each sender. A relay acts before the nodes that wait for it do.
    fn patience(&self) -> Duration {
        let &Lateness { view, generation, pending, request, neighbour, .. } = self;
        let state = view.block.generation(generation);
        // Where a second copy is cheap, a sender's word alone is not worth the wait.
        let is_claimed = pending.claimed_at != Time::MAX && !(is_cheap(view) && state.rank() == 0);
        let is_coming = is_claimed || state.is_half_full();
        // Queues further up the tree grow for as long as the producer sends.
        let queues = view.seeding_time(view.block.sources()) / PATIENCE;
        let short = if is_coming { SHORT } else { queues.clamp(short(view, neighbour), SHORT) };
        if !view.is_live() {
            // The sender has a disk to read and live blocks to put first, but a whole block waits for its tail.
            if view.block.lacking() <= TAIL { SHORT * PATIENCE } else { SILENT_AFTER }
        } else if view.is_out(request.sender) {
            short
        } else {
            let is_awaited = !view.peers.requested_by(generation).is_empty();
            let patience = short * (PATIENCE - u32::from(is_awaited));
            if view.is_in_tail() {
                patience.min(view.time_for_a_try(neighbour.link.rtt))
            } else {
                patience
            }
        }
    }

    /// How long the repair will take, if the sender's run has ended a few pieces short and that matters.
    fn repair_time(&self) -> Option<Duration> {
        let &Lateness { view, generation, request, neighbour, .. } = self;
        let state = view.block.generation(generation);
        let is_from_sender = self.pending.sent_by.contains(request.sender);
        let last = state.last_arrival().filter(|last| last.at > request.at && is_from_sender)?;
        let is_short = view.now >= neighbour.run_settles_at()
            && (last.last_run || state.shape().pieces - state.rank() <= FEW)
            && !view.can_wait(generation, request.sender);
        // Where delays wander, a peer that is only a little nearer often loses the race with the repair.
        is_short.then(|| last.at + neighbour.link.rtt - (view.now + view.wander / 2))
    }
}

/// How long a sender's pieces may wait in queues on their way: twice the excess of its smoothed
/// round trip over the least.
pub(super) fn queueing(sender: &Neighbour) -> Duration {
    (sender.link.rtt.saturating_sub(sender.link.min_rtt) * 2).min(MAX_QUEUEING)
}

/// Whether a generation that comes twice costs little beside the time that it saves.
pub(super) fn is_cheap<B: Backend>(view: &View<'_, B>) -> bool {
    view.is_before_deadline() && view.block.root().1 == Size::Small
}

/// Time for so many rounds of feedback that all are lost less than once in a hundred times, up to [`SHORT`].
pub(crate) fn short<B: Backend>(view: &View<'_, B>, sender: &Neighbour) -> Duration {
    // Beyond a narrow path a parent waits in a queue that its own link does not show.
    let is_narrow = || view.neighbours.iter().any(|(_, other)| other.rates.path_limit.is_some());
    if !view.is_live() || sender.has_outages(view.now) || is_narrow() {
        return SHORT;
    }
    let loss = sender.link.loss_in.max(sender.link.loss_out).min(0.5);
    ms(view.tuning.feedback_ms * 0.01f32.log(loss).max(1.0)).min(SHORT)
}
