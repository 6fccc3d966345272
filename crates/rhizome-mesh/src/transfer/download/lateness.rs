//! When to request a generation from another peer: once that should be quicker than waiting.
//!
//! Each request has a time at which its generation is *expected*, from the producer's pace, the tree's
//! distance and the round trip. Like QUIC's probe timeout (RFC 9002, section 6.2), it times out a while
//! after that:
//!
//! ```text
//! timeout = min(expected + long patience, max(expected, since when there is no excuse) + SHORT)
//! ```
//!
//! The long patience is for a sender that has an *excuse*: it is still waiting for the generation
//! itself, or its uplink has a queue. When a relay stalls, its whole subtree is late together. Its
//! children can tell that it has no excuse, so they time out first. Nodes with large subtrees are
//! next, so that the rest are served without having to ask elsewhere.
//!
//! Waiting only serves to avoid duplicates, so the timeout is also short while nothing at all
//! arrives of the block. And for a block's last few generations, no sender gets longer than [the
//! time for one try](View::time_for_a_try), whatever its excuse.
//!
//! Until the timeout, a request is forecast to take only as long as a repair that is known to be
//! needed. After it, a round trip and twice the time that it is overdue.

use std::time::Duration;

use rhizome_link::Time;

use super::request::{Kind, Pending, Request, Sender};
use crate::backend::Backend;
use crate::neighbours::Neighbour;
use crate::time::ms;
use crate::transfer::view::{MAX_DISTANCE, TAIL, View};
use crate::trees::subtree_weight;
use crate::wire::STRIPES;

/// Time for a few rounds of feedback, so that the loss of one or two causes no timeout.
pub(super) const SHORT: Duration = Duration::from_millis(60);
/// Honest relays' queues seldom hold a generation up for more than this share of the time that the
/// block takes through an uplink.
const QUEUE_SHARE: f32 = 1.0 / 3.0;
/// A narrow path further up makes queues that no uplink's rate shows.
const LEAST_PATIENCE: Duration = Duration::from_millis(120);
/// Patience in catch-up, where the sender has a disk to read and live blocks to put first.
const CATCH_UP: Duration = Duration::from_millis(700);
/// The most extra time that a sender gets for the queue that it reports on its uplink.
const MAX_BACKLOG: Duration = Duration::from_millis(150);
/// A link that is silent for longer than this is more than briefly out.
const LONGEST_OUTAGE: Duration = Duration::from_millis(250);
/// A run of back-to-back pieces counts as over once none has arrived for this long.
const RUN_OVER: Duration = Duration::from_millis(2);
/// A generation that lacks only this many pieces is waiting for a repair. Also how many generations
/// must be complete here before a sender is blamed for reporting none.
const FEW: usize = 6;

/// Why a request is not done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delay {
    /// All but a few pieces came, and the sender has yet to hear of it.
    Repair,
    /// It has timed out for a reason that says nothing of the rest of the stripe, such as an outage.
    Passing,
    /// It has timed out, and the rest of the stripe probably will too. The sender may well be
    /// honest.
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
    /// How much longer the request should take, and why. `None` while it is on schedule.
    pub fn forecast(&self) -> Option<(Duration, Delay)> {
        let (view, link) = (self.view, &self.neighbour.link);
        let expected = self.expected() + view.slowdown();
        // This node's own downlink is what holds the sender back, so asking another would not help.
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
            || (view.now > expected + SHORT && view.is_out(self.request.sender));
        let is_idle = view.is_live() && has_run_out(view.block.progress_at());
        let is_out_of_time = self.is_out_of_time();
        if !is_late && !is_idle && !is_out_of_time {
            return self.repair_time().map(|remaining| (remaining, Delay::Repair));
        }
        // Changing parents at every brief outage would wreck the trees, and the new ones would have
        // outages too.
        let is_outage = self.has_outages && view.now - link.last_heard <= LONGEST_OUTAGE;
        let delay = match is_at_fault && self.sender.served == 0 {
            _ if is_outage || !is_late => Delay::Passing,
            true => Delay::Withheld,
            false => Delay::Late,
        };
        let remaining = link.rtt + (view.now - expected) * 2 + SHORT;
        Some((if is_out_of_time { Duration::MAX } else { remaining }, delay))
    }

    /// Whether the block lacks only its last few generations, and none has been completed in the
    /// time for one try. Without this, outages or a trickle of pieces could keep a request from
    /// timing out until the block is late.
    fn is_out_of_time(&self) -> bool {
        let &Lateness { view, request, neighbour, .. } = self;
        let waited = view.now - request.at.max(view.block.completed_since(1));
        view.block.lacking() <= TAIL
            && view.is_before_deadline()
            && waited > view.time_for_a_try(neighbour.link.rtt).max(SHORT * 2) + view.slowdown()
    }

    /// When the generation should be complete: the latest of several estimates.
    fn expected(&self) -> Time {
        let &Lateness { view, generation, pending, request, neighbour, .. } = self;
        let (state, rtt) = (view.block.generation(generation), neighbour.link.rtt);
        let mut expected = if pending.due == Time::MAX { request.at } else { pending.due };
        if request.kind != Kind::Parent {
            expected = expected.max(request.at + rtt);
        }
        // A neighbour that claims to have it ahead of the producer's pace cannot make others look late.
        if let Some(born) = view.block.born().filter(|_| view.is_live() && view.forest.is_some()) {
            expected = expected.max(born + view.at_root(generation) + distance(view, generation));
        }
        // A repair comes a round trip after the last piece, but a trickle earns no more time.
        if let Some(last) = state.last_arrival().filter(|_| state.is_half_full()) {
            expected = (last.at + rtt).clamp(expected, expected + patience(view) + rtt * 2);
        }
        // Pieces lost in an outage are sent again a round trip after it ends. The extension is
        // capped, so that repeated outages cannot hold a request for ever.
        match neighbour.outage_ended.filter(|&ended| ended + SHORT / 4 >= pending.claimed_at) {
            Some(ended) => {
                expected.max(ended.min(pending.claimed_at + (rtt + MAX_BACKLOG) * 3) + rtt)
            }
            None => expected,
        }
    }

    /// How long past the expected time a sender with an excuse is waited for. For a live block it
    /// is `patience_ms × (1 − subtree weight / 2) + round trip / 4`, so nodes with large subtrees
    /// act first.
    fn long_patience(&self) -> Duration {
        let view = self.view;
        if !view.is_live() {
            return CATCH_UP;
        }
        let size = view.forest.map_or(1, |forest| forest.subtree_size(self.generation % STRIPES));
        patience(view).mul_f32(1.0 - subtree_weight(size) / 2.0) + self.neighbour.one_way() / 2
    }

    /// Since when the delay has been the sender's own fault, or `Time::MAX` if it is not.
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

/// How long the queues on its way may hold a generation up. They fill only while the producer sends, so
/// on fast links and for small blocks there is little to wait for.
fn patience<B: Backend>(view: &View<'_, B>) -> Duration {
    let queueing = view.time_on_wire().mul_f32(QUEUE_SHARE);
    queueing.max(LEAST_PATIENCE).min(ms(view.tuning.patience_ms))
}

/// How long a generation takes from the producer to here, or zero if its stripe has no route.
fn distance<B: Backend>(view: &View<'_, B>, generation: usize) -> Duration {
    let distance = view.forest.and_then(|forest| forest.distance(generation % STRIPES));
    Duration::from_millis(distance.unwrap_or(0).into()).min(MAX_DISTANCE)
}
