//! Judging whether a generation's supplier is worth waiting for.

use std::time::Duration;

use rhizome_link::Time;

use super::Review;
use super::source::Source;
use crate::Suite;
use crate::block::{Order, Reason, Transfer};
use crate::config::ms;
use crate::peer::Peer;
use crate::routes::trunk_share;
use crate::wire::LANES;

/// However long a route says it is, a generation is waited for as if it were no longer than this.
pub(crate) const MAX_DISTANCE: Duration = Duration::from_millis(350);
/// Patience in catch-up, where the neighbour has a disk to read and live blocks to put first.
const CATCH_UP_PATIENCE: Duration = Duration::from_millis(700);
/// The longest queue that excuses a supplier.
const MAX_EXCUSE: Duration = Duration::from_millis(150);
/// A link that is silent for longer than this is more than briefly out.
const LONGEST_OUTAGE: Duration = Duration::from_millis(250);
/// A run is not judged short until it has been silent this long.
const RUN_OVER: Duration = Duration::from_millis(2);
/// A generation that lacks only this many dimensions is waiting for a top-up.
const FEW: usize = 6;

/// How an order is going.
pub(super) enum Verdict {
    Wait,
    /// All but a few pieces came, and the supplier will have made them up by this time.
    Short {
        topped_up: Time,
    },
    /// An outage has just swallowed it, and the supplier will have sent it again by this time.
    Swallowed {
        resent: Time,
    },
    /// As an honest supplier may be. If the cause is `lasting`, the rest of the lane will be too.
    Late {
        by: Duration,
        lasting: bool,
    },
    /// The supplier has delivered nothing, and says that it has the generation or has nothing at all.
    Withheld,
}

impl<S: Suite> Review<'_, S> {
    /// Generations are dealt in order, so one that is here dates all those before it.
    pub(super) fn date_by_later_arrivals(&self, block: &mut Transfer<S>) {
        let mut dealt_by = Time::MAX;
        for (generation, state) in block.generations.iter_mut().enumerate().rev() {
            let distance = self.distance(generation);
            state.due = state.due.min(dealt_by + distance);
            if let Some(last) = state.last_arrival {
                dealt_by = dealt_by.min(last.at - distance);
            }
        }
    }

    pub(super) fn judge(
        &self,
        block: &Transfer<S>,
        generation: usize,
        order: Order,
        supplier: &Peer<S>,
    ) -> Verdict {
        let (state, rtt) = (&block.generations[generation], supplier.link.rtt);
        let asked = if order.reason == Reason::Standing { Time::ZERO } else { order.at + rtt };
        let due = if state.due == Time::MAX { order.at } else { state.due };
        let mut expected = self.not_before(block, generation).max(due).max(asked);
        // A shortfall is made up a round trip after the last piece, but a trickle earns no more time.
        if let Some(last) = state.last_arrival.filter(|_| state.is_half_full()) {
            let trickle_until = expected + ms(self.tuning.patience_ms) + rtt * 2;
            expected = (last.at + rtt).clamp(expected, trickle_until);
        }
        // What an outage swallowed is sent again when the supplier hears of it.
        let just = ms(self.tuning.status_ms);
        let outage = (supplier.inbox.outage_ended)
            .filter(|&ended| state.claimed_at != Time::MAX && ended + just >= state.claimed_at);
        if let Some(ended) = outage {
            let resent = ended.min(state.claimed_at + (rtt + MAX_EXCUSE) * 3) + rtt;
            if self.now < resent {
                let news = self.now - ended < just;
                return if news { Verdict::Swallowed { resent } } else { Verdict::Wait };
            }
            expected = expected.max(resent);
        }
        (self.fault(block, generation, order, supplier, self.now - expected))
            .or_else(|| self.shortfall(block, generation, order, supplier))
            .unwrap_or(Verdict::Wait)
    }

    /// Why a supplier should be waited for no longer, if it should not.
    ///
    /// When a relay stalls, all below it are late together. Those right below can tell, and act
    /// first; then those that many depend on; so that the rest are served without having to move.
    fn fault(
        &self,
        block: &Transfer<S>,
        generation: usize,
        order: Order,
        supplier: &Peer<S>,
        late: Duration,
    ) -> Option<Verdict> {
        // Moving lanes at every outage would wreck the trees, for suppliers no better than these.
        let lasting = !self.stormy || self.now - supplier.link.last_heard > LONGEST_OUTAGE;
        let late_after =
            |patience| (late > patience).then_some(Verdict::Late { by: late, lasting });
        if late.is_zero() || block.age(self.now).is_none() {
            return late_after(CATCH_UP_PATIENCE);
        }
        let short = ms(self.tuning.suspect_patience_ms);
        if self.is_out(supplier) {
            return late_after(short / 3);
        }

        let (state, dealings) = (&block.generations[generation], block.dealings.get(order.from)?);
        // A queue is an excuse only from a neighbour that has been seen to deliver.
        let queue = if dealings.served > 0 && !supplier.backlog.is_zero() {
            supplier.backlog.min(MAX_EXCUSE) + ms(self.tuning.queue_patience_ms)
        } else {
            Duration::ZERO
        };
        let sits_on_it =
            !state.is_half_full() && late.min(self.now - state.claimed_at) > short + queue;
        let has_nothing =
            dealings.whole == 0 && dealings.served == 0 && block.whole >= FEW && late > short;
        if sits_on_it || has_nothing {
            return if dealings.served == 0 && lasting {
                Some(Verdict::Withheld)
            } else {
                late_after(short)
            };
        }

        let size = self.routes.map_or(1, |routes| routes.size(generation % LANES));
        let trunk = trunk_share(size);
        let long = self.tuning.patience_ms * (1.0 - trunk * (1.0 - self.tuning.trunk_patience));
        late_after(ms(long) + supplier.one_way() / 2)
    }

    /// Whether the supplier's run has ended a few pieces short.
    fn shortfall(
        &self,
        block: &Transfer<S>,
        generation: usize,
        order: Order,
        supplier: &Peer<S>,
    ) -> Option<Verdict> {
        let state = &block.generations[generation];
        let last = state.last_arrival.filter(|last| last.at > order.at && self.tuning.feedback)?;
        let waited = self.now - last.at;
        if waited < RUN_OVER || !(last.last_run || state.shape.pieces - state.rank() <= FEW) {
            return None;
        }
        // A supplier that lacks them itself, and has for so long, will likely take as long again.
        let theirs = block.dealings.get(order.from)?.supplies[generation].have.rank();
        let stuck =
            !last.last_run && theirs <= state.rank() && waited > ms(self.tuning.top_up_wait_ms);
        let unstuck = if stuck { self.now + waited } else { Time::ZERO };
        Some(Verdict::Short { topped_up: unstuck.max(last.at + supplier.link.rtt) })
    }

    /// How long an order may be waited for, if enough further tries are to fit in the time left.
    pub(super) fn time_for_a_try(&self, block: &Transfer<S>, next: Source) -> Duration {
        let Some(age) = block.age(self.now) else { return Duration::MAX };
        let left = ms(self.tuning.deadline_ms).saturating_sub(age + next.rtt);
        left.div_f32(self.tuning.tries.max(1.0))
    }

    /// Whether time is so short that the old order should stand beside the `next`, although both
    /// may then deliver.
    pub(super) fn is_pressed(&self, block: &Transfer<S>, generation: usize, next: Source) -> bool {
        if self.stormy {
            return self.time_for_a_try(block, next) < next.rtt;
        }
        let dealing = block.header.fields().pace * block.sources() as u32;
        block.generations[generation].late.len() >= 2
            || block.age(self.now).is_some_and(|age| age > dealing + ms(self.tuning.hedge_after_ms))
    }

    /// Whether a link has gone quiet, when statuses should be streaming over it.
    pub(super) fn is_out(&self, peer: &Peer<S>) -> bool {
        self.now - peer.link.last_heard > ms(self.tuning.silence_ms)
    }

    fn distance(&self, generation: usize) -> Duration {
        let distance = self.routes.and_then(|routes| routes.distance(generation % LANES));
        Duration::from_millis(distance.unwrap_or(0).into()).min(MAX_DISTANCE)
    }

    /// The earliest that the producer's pace lets a generation be here. A neighbour that claims
    /// to have it sooner cannot make its supplier look late.
    fn not_before(&self, block: &Transfer<S>, generation: usize) -> Time {
        let (Some(born), Some(_)) = (block.born, self.routes) else { return Time::ZERO };
        born + block.header.fields().pace * generation as u32 + self.distance(generation)
    }
}
