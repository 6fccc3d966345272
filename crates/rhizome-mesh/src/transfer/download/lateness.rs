//! The one rule for when to ask someone else: when they should be quicker than waiting.
//!
//! Each request has a time at which its generation is *expected*, from the producer's pace, the tree's
//! distance and the round trip. Like QUIC's probe timeout (RFC 9002, section 6.2), it times out a while
//! after that:
//!
//! ```text
//! timeout = min(expected + long patience, max(expected, since when there is no excuse) + SHORT)
//! ```
//!
//! The long patience is for a sender that is waiting itself. When a relay stalls, its whole subtree is
//! late together. Its children can tell that it has no excuse, and act first; then the nodes with large
//! subtrees; so that the rest are served without having to move.
//!
//! Patience is there to save bytes, so it is also short while nothing at all arrives of the block.
//! And no excuse outlasts the deadline: a block's tail gets only the time for one try with each sender.
//!
//! Until the timeout, a request is forecast to take only as long as a repair that is known to be
//! needed. After it, a round trip and twice the time that it is overdue.

use std::time::Duration;

use rhizome_link::Time;

use super::request::{Kind, Pending, Request, Sender};
use crate::backend::Backend;
use crate::neighbours::Neighbour;
use crate::time::ms;
use crate::transfer::view::{TAIL, View};
use crate::trees::subtree_weight;
use crate::wire::STRIPES;

/// Time for a few rounds of feedback, so that the loss of one or two causes no timeout.
const SHORT: Duration = Duration::from_millis(60);
/// Patience in catch-up, where the sender has a disk to read and live blocks to put first.
const CATCH_UP: Duration = Duration::from_millis(700);
/// However long a route says it is, a generation is waited for as if it were no longer than this.
pub(super) const MAX_DISTANCE: Duration = Duration::from_millis(350);
/// The longest queue that excuses a sender.
const MAX_BACKLOG: Duration = Duration::from_millis(150);
/// A link that is silent for longer than this is more than briefly out.
const LONGEST_OUTAGE: Duration = Duration::from_millis(250);
/// A run is not judged short until it has been silent this long.
const RUN_OVER: Duration = Duration::from_millis(2);
/// A generation that lacks only this many pieces is waiting for a repair.
const FEW: usize = 6;

/// Why a request is not done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delay {
    /// All but a few pieces came, and the sender has yet to hear of it.
    Repair,
    /// It has timed out for a reason that says nothing of the rest of the stripe, such as an outage.
    Passing,
    /// It has timed out as it may with an honest sender, and so will the rest of the stripe.
    Late,
    /// The sender has delivered nothing, and says that it has the generation or has nothing at all.
    Withheld,
}

/// One request under review.
pub(super) struct Lateness<'a, B: Backend> {
    pub view: &'a View<'a, B>,
    pub generation: usize,
    pub pending: &'a Pending,
    pub request: Request,
    pub sender: &'a Sender,
    pub neighbour: &'a Neighbour,
    /// Outages are common here, so any request may be lost whole through no fault of the sender's.
    pub has_outages: bool,
}

impl<B: Backend> Lateness<'_, B> {
    /// How much longer the request should take, and why. Nothing while it is on its way as planned.
    pub fn forecast(&self) -> Option<(Duration, Delay)> {
        let (view, link, expected) = (self.view, &self.neighbour.link, self.expected());
        // Being slow itself is no reason for a node to ask twice.
        let theirs = view.peers.report(self.request.sender, self.generation).rank();
        if self.neighbour.rates.is_held_back
            && theirs > view.block.generation(self.generation).rank()
        {
            return None;
        }
        let has_run_out = |since: Time| view.now > expected.max(since) + SHORT;
        let is_at_fault = view.is_live() && has_run_out(self.at_fault_since());
        let is_late = view.now > expected + self.long_patience()
            || is_at_fault
            || (view.is_live() && has_run_out(link.last_heard));
        let is_idle = view.is_live() && has_run_out(view.block.progress_at());
        let is_out_of_time = self.is_out_of_time();
        if !is_late && !is_idle && !is_out_of_time {
            return self.repair_time().map(|remaining| (remaining, Delay::Repair));
        }
        // Moving stripes at every outage would wreck the trees, for parents no better than these.
        let is_outage = self.has_outages && view.now - link.last_heard <= LONGEST_OUTAGE;
        let delay = match is_at_fault && self.sender.served == 0 {
            _ if is_outage || !is_late => Delay::Passing,
            true => Delay::Withheld,
            false => Delay::Late,
        };
        let remaining = link.rtt + (view.now - expected) * 2 + SHORT;
        Some((if is_out_of_time { Duration::MAX } else { remaining }, delay))
    }

    /// Whether the block's tail has stood for as long as one try may take. Outages and a trickle of
    /// pieces can each keep a request from timing out until the block is late.
    fn is_out_of_time(&self) -> bool {
        let &Lateness { view, request, neighbour, .. } = self;
        let waited = view.now - request.at.max(view.block.completed_at());
        view.block.lacking() <= TAIL
            && view.is_before_deadline()
            && waited > view.time_for_a_try(neighbour.link.rtt).max(SHORT * 2)
    }

    /// When the generation should be complete, at the latest of all the reasons to wait.
    fn expected(&self) -> Time {
        let &Lateness { view, generation, pending, request, neighbour, .. } = self;
        let (state, rtt) = (view.block.generation(generation), neighbour.link.rtt);
        let mut expected = if pending.due == Time::MAX { request.at } else { pending.due };
        if request.kind != Kind::Parent {
            expected = expected.max(request.at + rtt);
        }
        // A neighbour that claims to have it ahead of the producer's pace cannot make others look late.
        if let Some(born) = view.block.born().filter(|_| view.is_live() && view.forest.is_some()) {
            expected =
                expected.max(born + view.seeding_time(generation) + distance(view, generation));
        }
        // A repair comes a round trip after the last piece, but a trickle earns no more time.
        if let Some(last) = state.last_arrival().filter(|_| state.is_half_full()) {
            expected =
                (last.at + rtt).clamp(expected, expected + ms(view.tuning.patience_ms) + rtt * 2);
        }
        // What an outage swallowed is sent again when the sender hears of it, but not for ever.
        match neighbour.outage_ended.filter(|&ended| ended + SHORT / 4 >= pending.claimed_at) {
            Some(ended) => {
                expected.max(ended.min(pending.claimed_at + (rtt + MAX_BACKLOG) * 3) + rtt)
            }
            None => expected,
        }
    }

    /// `patience × (1 − subtree weight / 2)`, and a quarter of the round trip.
    fn long_patience(&self) -> Duration {
        let view = self.view;
        if !view.is_live() {
            return CATCH_UP;
        }
        let size = view.forest.map_or(1, |forest| forest.subtree_size(self.generation % STRIPES));
        ms(view.tuning.patience_ms * (1.0 - subtree_weight(size) / 2.0))
            + self.neighbour.one_way() / 2
    }

    /// Since when the delay is the sender's own doing, or `Time::MAX`.
    fn at_fault_since(&self) -> Time {
        let &Lateness { view, pending, request, sender, neighbour, .. } = self;
        if view.peers.complete(request.sender) + sender.served == 0 && view.block.complete() >= FEW
        {
            // It says that it has nothing, while others have plenty.
            Time::ZERO
        } else if view.block.generation(self.generation).is_half_full() {
            Time::MAX
        } else if sender.served > 0 && !neighbour.backlog.is_zero() {
            // A queue is an excuse only from a peer that has been seen to deliver.
            pending.claimed_at.max(self.expected()) + neighbour.backlog.min(MAX_BACKLOG) + SHORT
        } else {
            pending.claimed_at
        }
    }

    /// How long the repair will take, if the sender's run has ended a few pieces short.
    fn repair_time(&self) -> Option<Duration> {
        let &Lateness { view, request, neighbour, .. } = self;
        let state = view.block.generation(self.generation);
        let last =
            state.last_arrival().filter(|it| it.at > request.at && view.tuning.fast_repair)?;
        let is_short = view.now - last.at >= RUN_OVER + neighbour.reordering()
            && (last.last_run || state.shape().pieces - state.rank() <= FEW);
        is_short.then(|| last.at + neighbour.link.rtt - view.now)
    }
}

/// How long a generation takes from the producer to here, if its stripe has a route.
fn distance<B: Backend>(view: &View<'_, B>, generation: usize) -> Duration {
    let distance = view.forest.and_then(|forest| forest.distance(generation % STRIPES));
    Duration::from_millis(distance.unwrap_or(0).into()).min(MAX_DISTANCE)
}

/// Whether a link has gone quiet, when feedback should be streaming over it.
pub(super) fn is_out(now: Time, neighbour: &Neighbour) -> bool {
    now - neighbour.link.last_heard > SHORT
}
