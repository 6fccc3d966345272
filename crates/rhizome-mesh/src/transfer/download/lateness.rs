//! Judging whether a generation's sender is still worth waiting for.

use std::time::Duration;

use rhizome_link::Time;

use super::request::{Kind, Pending, Request, Sender};
use crate::backend::Backend;
use crate::neighbours::Neighbour;
use crate::time::ms;
use crate::transfer::view::View;
use crate::trees::subtree_weight;
use crate::wire::STRIPES;

/// However long a route says it is, a generation is waited for as if it were no longer than this.
pub(super) const MAX_DISTANCE: Duration = Duration::from_millis(350);
/// Patience with a sender that has the generation and no excuse.
const SHORT_PATIENCE: Duration = Duration::from_millis(60);
/// Patience in catch-up, where the sender has a disk to read and live blocks to put first.
const CATCH_UP_PATIENCE: Duration = Duration::from_millis(700);
/// The longest queue that excuses a sender, and what is allowed on top of the one that it reports.
const MAX_BACKLOG: Duration = Duration::from_millis(150);
const BACKLOG_SLACK: Duration = Duration::from_millis(70);
/// After this long without a packet while a block is live, a link is taken to be out.
const SILENCE: Duration = Duration::from_millis(70);
/// A link that is silent for longer than this is more than briefly out.
const LONGEST_OUTAGE: Duration = Duration::from_millis(250);
/// A run is not judged short until it has been silent this long.
const RUN_OVER: Duration = Duration::from_millis(2);
/// A generation that lacks only this many pieces is waiting for a repair.
const FEW: usize = 6;
/// How long a sender that lacks those pieces itself is waited for.
const REPAIR_WAIT: Duration = Duration::from_millis(70);

/// How a request is going.
pub(super) enum Progress {
    OnTime,
    /// All but a few pieces came, and the sender will have repaired that by this time.
    Short {
        repaired: Time,
    },
    /// An outage has just swallowed it, and the sender will have sent it again by this time.
    Lost {
        resent: Time,
    },
    /// As an honest sender may be. If the cause is `lasting`, the rest of the stripe will be too.
    Late {
        by: Duration,
        lasting: bool,
    },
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
    pub fn progress(&self) -> Progress {
        let &Lateness { view, pending, request, neighbour, .. } = self;
        let (state, rtt) = (view.block.generation(self.generation), neighbour.link.rtt);
        let asked = if request.kind == Kind::Parent { Time::ZERO } else { request.at + rtt };
        let due = if pending.due == Time::MAX { request.at } else { pending.due };
        let mut expected = self.earliest().max(due).max(asked);
        // A repair comes a round trip after the last piece, but a trickle earns no more time.
        if let Some(last) = state.last_arrival().filter(|_| state.is_half_full()) {
            let trickle_until = expected + ms(view.tuning.patience_ms) + rtt * 2;
            expected = (last.at + rtt).clamp(expected, trickle_until);
        }
        // What an outage swallowed is sent again when the sender hears of it.
        let (period, claimed_at) = (ms(view.tuning.feedback_ms), pending.claimed_at);
        if let Some(ended) = neighbour.outage_ended
            && claimed_at != Time::MAX
            && ended + period >= claimed_at
        {
            let resent = ended.min(claimed_at + (rtt + MAX_BACKLOG) * 3) + rtt;
            if view.now < resent {
                let is_news = view.now - ended < period;
                return if is_news { Progress::Lost { resent } } else { Progress::OnTime };
            }
            expected = expected.max(resent);
        }
        self.fault(view.now - expected).or_else(|| self.shortfall()).unwrap_or(Progress::OnTime)
    }

    /// Why the sender should be waited for no longer, if it should not.
    ///
    /// When a relay stalls, its whole subtree is late together. Its children can tell, and act first;
    /// then the nodes with large subtrees; so that the rest are served without having to move.
    fn fault(&self, late: Duration) -> Option<Progress> {
        let &Lateness { view, pending, request, sender, neighbour, .. } = self;
        // Moving stripes at every outage would wreck the trees, for parents no better than these.
        let lasting = !self.has_outages || view.now - neighbour.link.last_heard > LONGEST_OUTAGE;
        let late_after =
            |patience| (late > patience).then_some(Progress::Late { by: late, lasting });
        if late.is_zero() || !view.is_live() {
            return late_after(CATCH_UP_PATIENCE);
        }
        if is_out(view.now, neighbour) {
            return late_after(SHORT_PATIENCE / 3);
        }

        // A queue is an excuse only from a peer that has been seen to deliver.
        let queue = if sender.served > 0 && !neighbour.backlog.is_zero() {
            neighbour.backlog.min(MAX_BACKLOG) + BACKLOG_SLACK
        } else {
            Duration::ZERO
        };
        let sits_on_it = !view.block.generation(self.generation).is_half_full()
            && late.min(view.now - pending.claimed_at) > SHORT_PATIENCE + queue;
        let has_nothing = view.peers.complete(request.sender) == 0
            && sender.served == 0
            && view.block.complete() >= FEW
            && late > SHORT_PATIENCE;
        if sits_on_it || has_nothing {
            return if sender.served == 0 && lasting {
                Some(Progress::Withheld)
            } else {
                late_after(SHORT_PATIENCE)
            };
        }

        let size = view.forest.map_or(1, |forest| forest.subtree_size(self.generation % STRIPES));
        let patience_ms = view.tuning.patience_ms * (1.0 - subtree_weight(size) * 0.5);
        late_after(ms(patience_ms) + neighbour.one_way() / 2)
    }

    /// Whether the sender's run has ended a few pieces short.
    fn shortfall(&self) -> Option<Progress> {
        let &Lateness { view, request, neighbour, .. } = self;
        let state = view.block.generation(self.generation);
        let last =
            state.last_arrival().filter(|it| it.at > request.at && view.tuning.fast_repair)?;
        let waited = view.now - last.at;
        if waited < RUN_OVER || !(last.last_run || state.shape().pieces - state.rank() <= FEW) {
            return None;
        }
        // A sender that lacks them itself, and has for so long, will likely take as long again.
        let theirs = view.peers.report(request.sender, self.generation).rank();
        let is_stuck = !last.last_run && theirs <= state.rank() && waited > REPAIR_WAIT;
        let unstuck = if is_stuck { view.now + waited } else { Time::ZERO };
        Some(Progress::Short { repaired: unstuck.max(last.at + neighbour.link.rtt) })
    }

    /// The earliest that the producer's pace lets the generation be here. A neighbour that claims
    /// to have it sooner cannot make its sender look late.
    fn earliest(&self) -> Time {
        let view = self.view;
        match view.block.born().filter(|_| view.is_live() && view.forest.is_some()) {
            Some(born) => {
                born + view.seeding_time(self.generation) + distance(view, self.generation)
            }
            None => Time::ZERO,
        }
    }
}

/// How long a generation takes from the producer to here, if its stripe has a route.
pub(super) fn distance<B: Backend>(view: &View<'_, B>, generation: usize) -> Duration {
    let distance = view.forest.and_then(|forest| forest.distance(generation % STRIPES));
    Duration::from_millis(distance.unwrap_or(0).into()).min(MAX_DISTANCE)
}

/// Whether a link has gone quiet, when feedback should be streaming over it.
pub(super) fn is_out(now: Time, neighbour: &Neighbour) -> bool {
    now - neighbour.link.last_heard > SILENCE
}
