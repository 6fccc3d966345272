//! The books of whom each generation is ordered from. `mesh/order/` makes the decisions.

use rhizome_link::Time;

use super::{Order, Reason, Spares, Transfer};
use crate::Suite;
use crate::peer::Slot;
use crate::wire::LANES;

impl<S: Suite> Transfer<S> {
    /// How many generations, from the first, are worth ordering. Spares only save time, and are
    /// not stored.
    pub fn orderable(&self, now: Time) -> usize {
        let with_parity = self.age(now).is_some() && self.spares != Spares::False;
        if with_parity { self.generations.len() } else { self.sources }
    }

    /// Whether its orders for a generation stand. A node that has enough can work out any source
    /// generation, but still takes a spare for the sake of those that it feeds.
    pub fn wants(&self, generation: usize) -> bool {
        let is_spare = generation >= self.sources;
        self.lacking() > 0 || (is_spare && !self.generations[generation].wanted_by.is_empty())
    }

    /// Notes whether a neighbour orders a generation, and passes on the news if that changes
    /// whether this node does.
    pub fn set_wanted(&mut self, now: Time, generation: usize, slot: Slot, wanted: bool) {
        let before = self.wants(generation);
        self.generations[generation].wanted_by.set(slot, wanted);
        if let Some(order) = self.generations[generation].order
            && self.wants(generation) != before
        {
            self.dealings_with(order.from).hurry_status(now, 1);
        }
    }

    /// Orders a generation from one neighbour, or from none, instead of from any other.
    pub fn set_order(&mut self, generation: usize, order: Option<Order>) {
        let pulled = |order: Order| usize::from(matches!(order.reason, Reason::Pulled { .. }));
        let old = std::mem::replace(&mut self.generations[generation].order, order);
        if let Some(old) = old {
            let dealings = self.dealings_with(old.from);
            dealings.ordered -= 1;
            dealings.pulling -= pulled(old);
        }
        if let Some(new) = order {
            let dealings = self.dealings_with(new.from);
            dealings.ordered += 1;
            dealings.pulling += pulled(new);
        }
    }

    /// Like [`Self::set_order`], and tells both neighbours at once.
    pub fn reorder(&mut self, now: Time, generation: usize, from: Slot, reason: Reason) {
        if let Some(old) = self.generations[generation].order {
            self.dealings_with(old.from).hurry_status(now, 1);
        }
        self.set_order(generation, Some(Order { from, at: now, reason }));
        let theirs = self.dealings_with(from).supplies[generation].have.rank();
        let state = &mut self.generations[generation];
        state.claimed_at = if theirs * 4 > state.shape.pieces * 3 { now } else { Time::MAX };
        self.dealings_with(from).hurry_status(now, 2);
    }

    /// Takes back every order.
    pub fn withdraw_orders(&mut self, now: Time) {
        for generation in 0..self.generations.len() {
            let state = &mut self.generations[generation];
            let (hedges, order) = (std::mem::take(&mut state.hedges), state.order);
            self.set_order(generation, None);
            for slot in hedges.iter().chain(order.map(|order| order.from)) {
                self.dealings_with(slot).hurry_status(now, 2);
            }
        }
    }

    /// Of several neighbours that a generation is ordered from, keeps the one that has answered.
    pub fn settle_on(&mut self, now: Time, generation: usize, slot: Slot) {
        let hedges = std::mem::take(&mut self.generations[generation].hedges);
        if hedges.contains(slot) {
            self.reorder(now, generation, slot, Reason::Pulled { for_lane: false });
        }
        hedges.iter().for_each(|other| self.dealings_with(other).hurry_status(now, 1));
    }

    pub(super) fn finish_order(&mut self, now: Time, generation: usize) {
        let hedges = std::mem::take(&mut self.generations[generation].hedges);
        hedges.iter().for_each(|other| self.dealings_with(other).hurry_status(now, 1));
        let Some(order) = self.generations[generation].order else { return };
        self.set_order(generation, None);
        let dealings = self.dealings_with(order.from);
        // An earlier supplier may have finished it, and one that sends nothing must earn nothing.
        dealings.served += usize::from(dealings.useful > dealings.served);
        dealings.awaited.take_if(|awaited| awaited.0 == generation);
        if order.reason == (Reason::Pulled { for_lane: true }) {
            self.stand_in(now, generation, order.from);
        }
    }

    /// Orders the rest of a lane from a neighbour that had this generation of it. That neighbour is
    /// outside whatever holds the lane up, and can push the rest with no round trip.
    pub fn stand_in(&mut self, now: Time, generation: usize, from: Slot) {
        for later in (generation..self.generations.len()).step_by(LANES).skip(1) {
            let state = &self.generations[later];
            let ahead = |order: Order| !matches!(order.reason, Reason::Pulled { .. });
            if !state.is_half_full() && state.order.is_none_or(|old| ahead(old) && old.from != from)
            {
                self.reorder(now, later, from, Reason::StandIn);
            }
        }
    }
}
