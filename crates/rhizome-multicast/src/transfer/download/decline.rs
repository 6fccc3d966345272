//! Declining the generations that would come after the node has enough.
//!
//! The trees push more generations than a node needs. Cancelling the rest once it has enough is a round trip too
//! late, so from half of the block on, the node forecasts when each will come, and requests only the first that suffice.
//!
//! The forecast rests on this node's own arrivals, and is made anew every few milliseconds. An overdue generation
//! is expected ever later, and a stuck stripe not at all, so declined generations soon take their places.
//! A generation that a peer requests is never declined, so a subtree declines from the leaves up.
//!
//! See `journal/thrift.md`.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::wire::STRIPES;

use super::request::{Interest, Pending};
use crate::backend::Backend;
use crate::slot::SlotSet;
use crate::time::ms;
use crate::transfer::view::{SHORT, View};
use crate::trees::Size;

/// The time between forecasts. Periodic feedback, which carries the result, is less frequent.
pub(super) const PERIOD: Duration = Duration::from_millis(10);

/// How many generations come from one of a stripe to the next.
const ROUND: u32 = STRIPES as u32;

/// The generations to decline now.
pub(super) fn needless<B: Backend>(view: &View<'_, B>, generations: &[Pending]) -> Vec<usize> {
    let Some(forecast) = Forecast::new(view) else { return Vec::new() };
    let (mut coming, mut optional) = (Vec::new(), Vec::new());
    for stripe in 0..STRIPES {
        let (mut previous, mut is_stuck) = (None, false);
        for (generation, pending) in generations.iter().enumerate().skip(stripe).step_by(STRIPES) {
            if let Some((at, _)) = pending.arrivals
                && pending.interest == Interest::Steady
            {
                (previous, is_stuck) = (Some((generation, at)), false);
            }
            if view.block.is_complete(generation) {
                continue;
            }
            let due = forecast.due(generation, pending, previous);
            is_stuck |= forecast.is_stuck(generation, pending, due);
            if is_stuck && view.block.generation(generation).last_arrival().is_none() {
                continue;
            }
            let mut expected = due.max(view.now + (view.now - due));
            if !forecast.is_optional(generation, pending) {
                expected = expected - forecast.allowance;
            } else if due >= view.now {
                optional.push((generation, due));
            }
            // A header names more parity than is sent. Only a manifest shows that a generation of it will be.
            if generation < view.block.sources() || view.block.reports()[generation].has_manifest()
            {
                coming.push(expected);
            }
        }
    }
    let last = view.block.lacking() - 1;
    if last >= coming.len() {
        return Vec::new();
    }
    let enough_at = *coming.select_nth_unstable(last).1;
    optional
        .into_iter()
        .filter(|&(_, due)| due > enough_at)
        .map(|(generation, _)| generation)
        .collect()
}

struct Forecast<'a, B: Backend> {
    view: &'a View<'a, B>,
    born: Time,
    /// The time from one generation to the next, as they have lately come.
    pace: Duration,
    /// How long the node would rather wait for a generation that comes anyway than take one more in its place.
    allowance: Duration,
    /// The peers that are [out](View::is_out).
    out: SlotSet,
}

impl<'a, B: Backend> Forecast<'a, B> {
    /// `None` unless half of a large, live block has come down its trees.
    fn new(view: &'a View<'a, B>) -> Option<Self> {
        let block = view.block;
        let born = block.born().filter(|_| view.is_live() && view.forest.is_some())?;
        if block.root().1 == Size::Small
            || block.is_growing()
            || block.has_false_parity()
            || !(1..=block.sources() / 2).contains(&block.lacking())
        {
            return None;
        }
        let stated = view.time_for(1).min(block.header().fields().pace);
        let pace = stated.max(block.recent_pace(view.now));
        // Waiting is free for a node that is ahead of the farthest. And where the block comes more slowly than its
        // producer sends it, cores or lines are full, so that one more generation would delay all the others.
        let everywhere_at = born + view.at_root(block.sources()) + ms(view.tree_delay_ms());
        let lead = everywhere_at - (view.now + pace * block.lacking() as u32);
        let allowance = (lead + (pace - stated) * ROUND / 2).min(SHORT);
        let out = view.peers.peers().iter().filter(|&slot| view.is_out(slot)).collect();
        Some(Forecast { view, born, pace, allowance, out })
    }

    /// When a generation should be complete, given when the `previous` one of its stripe began to arrive.
    fn due(&self, generation: usize, pending: &Pending, previous: Option<(usize, Time)>) -> Time {
        let view = self.view;
        let rtt = pending.request.map_or(Duration::ZERO, |request| view.rtt(request.sender));
        if let Some(arrival) = view.block.generation(generation).last_arrival() {
            // The run has fallen short, and a repair follows the next feedback.
            return arrival.at + rtt + ms(view.tuning.feedback_ms);
        }
        let pushed = match previous {
            Some((earlier, at)) => at + self.pace * (generation - earlier) as u32,
            None => {
                self.born + view.at_root(generation) + view.distance(generation).unwrap_or_default()
            }
        };
        let is_declined = pending.interest == Interest::Declined;
        pushed.max(if is_declined { view.now + rtt } else { pending.answer_due })
    }

    /// Whether nothing has come of a generation that is a round overdue, or whose sender has gone quiet. A relay
    /// may have failed, so the node counts on nothing more from that stripe.
    fn is_stuck(&self, generation: usize, pending: &Pending, due: Time) -> bool {
        let view = self.view;
        view.block.generation(generation).last_arrival().is_none()
            && (view.now > due + self.pace * ROUND
                || pending.request.is_none_or(|request| self.out.contains(request.sender)))
    }

    /// Whether a generation would stay away if this node declined it, and no peer would miss it. The producer
    /// judges a first hop by what it passes on, so nothing is declined from there.
    fn is_optional(&self, generation: usize, pending: &Pending) -> bool {
        let view = self.view;
        let sender = pending.request.and_then(|request| view.neighbours.get(request.sender));
        sender.is_some_and(|sender| sender.id != view.block.producer())
            && !pending.is_pulled()
            && view.block.generation(generation).last_arrival().is_none()
            && view.peers.requested_by(generation).is_empty()
    }
}
