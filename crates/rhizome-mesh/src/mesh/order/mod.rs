//! Deciding whom each generation is ordered from.
//!
//! A generation starts with its lane's supplier and stays there unless it is late, or the last few
//! pieces can be had sooner from a nearer neighbour. One with no supplier, as in catch-up, goes to
//! whoever can send it soonest. Orders only move to a neighbour of higher rank, so they cannot
//! wait on each other in a circle.
//!
//! [`lateness`] says when to stop waiting, [`source`] where else to go, and this file acts on both.

mod lateness;
mod source;

use std::time::Duration;

use rhizome_link::{Pacer, Time};

pub(super) use self::lateness::MAX_DISTANCE;
use self::lateness::Verdict;
use super::Mesh;
use crate::block::{Order, Reason, Stage, Transfer};
use crate::config::{in_ms, ms};
use crate::peer::{Peer, Slot, Slots};
use crate::routes::Routes;
use crate::supply::piece_wire_bytes;
use crate::wire::LANES;
use crate::{Counters, Suite, Tuning};

/// Catch-up orders nothing while a block younger than this is arriving...
const YIELD_FOR: Duration = Duration::from_millis(1500);
/// ...except for its last fifth, which will be here before anything that is ordered now.
const TAIL_DIVISOR: usize = 5;
/// Catch-up is charged this much more, to keep clear of the downlink's limit. An overflow would
/// make senders slow down and add redundancy, for the next live block too.
const CATCH_UP_HEADROOM: f32 = 1.15;
/// An order moves to save time only if it saves this many milliseconds.
const WORTH_MOVING_MS: f32 = 10.0;
/// The most earlier suppliers that a generation stays ordered from.
const MAX_HEDGES: usize = 4;
/// Outages count as common once this many links have had one, within this time.
const STORM_LINKS: usize = 2;
const OUTAGE_MEMORY: Duration = Duration::from_secs(10);

/// One look at the orders of one block.
struct Review<'a, S: Suite> {
    now: Time,
    tuning: &'a Tuning,
    peers: &'a Slots<Peer<S>>,
    /// None unless the block is live.
    routes: Option<&'a Routes>,
    /// Outages are common here: any order may be lost whole, through no fault of the supplier's.
    stormy: bool,
    downlink: &'a mut Pacer,
    counters: &'a mut Counters,
}

impl<S: Suite> Mesh<S> {
    /// Returns whether any block is still arriving.
    pub(super) fn review_orders(&mut self, now: Time) -> bool {
        let live_arriving = self.blocks.values().any(|block| {
            block.own.is_none()
                && block.lacking() * TAIL_DIVISOR > block.sources()
                && block.age(now).is_some_and(|age| age < YIELD_FOR)
        });
        let live_arriving = self.catching_up.courtesy.yields(now, live_arriving);
        let stormy = self.is_stormy(now);
        let mut arriving = false;
        // The downlink goes to live blocks first, then to the others in the order of their opening.
        let mut blocks: Vec<_> =
            self.blocks.values_mut().rev().filter(|block| block.lacking() > 0).collect();
        blocks.sort_by_key(|block| block.age(now).is_none().then_some(block.opened_at));
        for block in blocks {
            arriving = true;
            let live = block.age(now).is_some();
            if block.own.is_some() || block.stage != Stage::Gathering {
                continue;
            } else if live_arriving && !live {
                block.withdraw_orders(now);
                continue;
            }
            let mut review = Review {
                now,
                tuning: &self.config.tuning,
                peers: &self.peers,
                routes: self.routes.get(&block.producer).filter(|_| live),
                stormy,
                downlink: &mut self.downlink,
                counters: &mut self.counters,
            };
            if live {
                review.date_by_later_arrivals(block);
            }
            for generation in 0..block.orderable(now) {
                if !block.is_whole(generation) {
                    review.generation(block, generation);
                }
            }
        }
        arriving
    }

    fn is_stormy(&self, now: Time) -> bool {
        let ends = self.peers.iter().filter_map(|(_, peer)| peer.inbox.outage_ended);
        ends.filter(|&ended| now - ended < OUTAGE_MEMORY).count() >= STORM_LINKS
    }
}

impl<S: Suite> Review<'_, S> {
    fn generation(&mut self, block: &mut Transfer<S>, generation: usize) {
        let state = &block.generations[generation];
        if state.due == Time::MAX && state.rank() == 0 {
            return self.follow_route(block, generation);
        }
        let Some(order) = state.order else {
            if let Some(source) = self.soonest(block, generation) {
                self.pull(block, generation, source.slot, false);
            }
            return;
        };
        let Some(supplier) = self.peers.get(order.from) else { return };
        match self.judge(block, generation, order, supplier) {
            Verdict::Late { by, lasting } => {
                // The old supplier may yet deliver, so a far longer way is not taken at once.
                let worth_ms = in_ms(supplier.link.rtt + by * 2) + 60.0;
                self.replace(block, generation, order, worth_ms, lasting);
            }
            Verdict::Withheld => {
                if self.replace(block, generation, order, f32::MAX, true) {
                    block.dealings_with(order.from).withheld += 1;
                }
            }
            Verdict::Swallowed { resent } => {
                if let Some(source) = self.sooner_than(block, generation, resent) {
                    self.pull(block, generation, source.slot, false);
                }
            }
            Verdict::Short { topped_up } => {
                if let Some(source) = self.sooner_than(block, generation, topped_up)
                    && source.whole
                {
                    self.pull(block, generation, source.slot, false);
                    self.counters.nearby_top_ups += 1;
                }
            }
            Verdict::Wait => {}
        }
        if self.stormy {
            self.try_another(block, generation);
        }
    }

    /// No neighbour has any of the generation, so nothing is lost by following a change of route.
    fn follow_route(&self, block: &mut Transfer<S>, generation: usize) {
        let order = block.generations[generation].order;
        if let Some(from) = self.routes.and_then(|routes| routes.supplier(generation % LANES))
            && order.is_none_or(|old| old.reason == Reason::Standing && old.from != from)
            && !block.shuts_out(self.now, from)
        {
            block.reorder(self.now, generation, from, Reason::Standing);
        }
    }

    /// Takes a generation from a late supplier, and the rest of the lane too if the trouble is
    /// `lasting`. Returns whether anyone could send it within `worth_ms`.
    fn replace(
        &mut self,
        block: &mut Transfer<S>,
        generation: usize,
        order: Order,
        worth_ms: f32,
        lasting: bool,
    ) -> bool {
        let source = self.soonest(block, generation).filter(|source| source.wait_ms <= worth_ms);
        let Some(source) = source else { return false };
        block.generations[generation].late.set(order.from, true);
        let hedge = self.is_pressed(block, generation, source);
        let state = &mut block.generations[generation];
        state.hedges.set(order.from, hedge && state.hedges.len() < MAX_HEDGES);

        let stalled = !state.is_half_full();
        let for_lane = lasting && stalled && order.reason != Reason::Pulled { for_lane: false };
        self.pull(block, generation, source.slot, for_lane);
        if for_lane && block.dealings_with(source.slot).served > 0 {
            block.stand_in(self.now, generation, source.slot);
        }
        self.counters.stalls += 1;
        // Outages excuse only a neighbour that has been seen to deliver.
        let dealings = block.dealings_with(order.from);
        dealings.stalls += usize::from(stalled && (lasting || dealings.served == 0));
        true
    }

    /// Under outages half of all orders fail, and a far node has no time to find that out one
    /// order after another. So as time runs short it places more without waiting for the outcome.
    fn try_another(&mut self, block: &mut Transfer<S>, generation: usize) {
        let state = &block.generations[generation];
        let Some(order) = state.order.filter(|_| state.hedges.len() < MAX_HEDGES) else { return };
        let waited = self.now - order.at.max(state.last_hope());
        if waited > ms(self.tuning.status_ms)
            && let Some(source) = self.soonest(block, generation).filter(|source| source.whole)
            && waited > self.time_for_a_try(block, source)
        {
            let hedge = order.reason == (Reason::Pulled { for_lane: false })
                || self.is_pressed(block, generation, source);
            block.generations[generation].hedges.set(order.from, hedge);
            self.pull(block, generation, source.slot, false);
            self.counters.hedges += 1;
        }
    }

    /// Orders what a neighbour already has.
    fn pull(&mut self, block: &mut Transfer<S>, generation: usize, from: Slot, for_lane: bool) {
        let state = &block.generations[generation];
        let datagrams = state.shape.pieces - state.rank() + 3;
        let bytes = datagrams * piece_wire_bytes(state.shape.width);
        let headroom = if block.age(self.now).is_some() { 1.0 } else { CATCH_UP_HEADROOM };
        self.downlink.spend(self.now, (bytes as f32 * headroom) as usize);
        block.reorder(self.now, generation, from, Reason::Pulled { for_lane });
    }
}
