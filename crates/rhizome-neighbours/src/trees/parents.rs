//! How a relay picks its parent in each stripe.
//!
//! This is distance-vector routing with a price on load. Loops are avoided by Babel's feasibility
//! condition (RFC 8966, section 2.4). The cost of a parent, in milliseconds, is
//!
//! ```text
//! delay = distance + handicap + step × (large subtrees it serves / ROOM)^4
//! late  = max(0, delay + subtree delay − tree delay / 2)² / (2 × LATE_SCALE_MS)
//! cost  = subtree size^SIZE_POWER × (delay + late) + price of its load
//!         + time for a stripe on a narrow path × (stripes taken over it + TOLL)
//! ```
//!
//! Here `handicap` is the penalty for the parent's score and its withdrawn offers, and `step` is
//! what one more stripe adds to the price of its load. A *narrow* path is one with a rate limit. So
//! a node with a large subtree takes the shortest route whatever the price, and a leaf, which has
//! time to spare, takes the idlest neighbour. Once a stripe has crossed a narrow path, it is far
//! cheaper to take it from there than to bring it across again. The constants come from
//! `journal/tuning.md`.

use std::time::Duration;

use rand::{Rng, RngExt};
use rhizome_link::Time;
use rhizome_overlay::MAX_NEIGHBOURS;
use rhizome_wire::wire::{Advert, Advertised, STRIPES};

use super::link_cost::{LinkCost, step_ms};
use super::plausibility::Bounds;
use crate::slot::{PerSlot, Slot, Slots, median};
use crate::time::LIVE_FOR;

/// How fast the weight of delay, against that of load, grows with the size of the subtree.
const SIZE_POWER: f32 = 0.6;
/// How many large subtrees a parent can serve before they queue behind each other.
const ROOM: f32 = 14.0;
/// The scale of the quadratic cost for reaching the subtree late: the smaller, the steeper.
const LATE_SCALE_MS: f32 = 60.0;
/// What each stripe already taken from a neighbour counts against taking another from it.
const SPREAD_MS: f32 = 3.0;
/// A stripe taken over a narrow path is assumed to delay this many stripes of other nodes too.
const TOLL: f32 = 3.0;
/// A route that is better by the price of one stripe is taken once in this many reviews. All
/// neighbours see an idle node at once, and if all moved to it they would have to move back.
const DAMPING: f32 = 200.0;

/// A route may have at most this many hops, which ends any loop that stale offers let through.
const MAX_HOPS: u8 = 40;
/// Long enough for a change of distance to reach the descendants that are also neighbours.
const HOLD: Duration = Duration::from_millis(600);
/// Route flap damping (RFC 2439): what each withdrawn offer counts against a neighbour, in
/// milliseconds. The sum halves in the lifetime of a block.
const FLAP_MS: f32 = 4.0;
/// How many stripes are taken from a neighbour for no better reason than that it says it is idle.
const BARGAIN_STRIPES: f32 = 7.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Route {
    pub parent: Slot,
    pub distance: u16,
    pub hops: u8,
}

/// This node and its descendants in one stripe.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Subtree {
    /// How many nodes, up to 255.
    pub size: u8,
    /// How long the stripe takes from here to the farthest of them, in milliseconds, with any [lead](crate::strain).
    pub delay: u16,
    /// When this node last had a child.
    pub had_child_at: Time,
}

/// The inputs to [`Parents::choose`].
pub(super) struct Inputs<'a> {
    /// How many stripes the forest has.
    pub stripes: usize,
    pub links: &'a Slots<LinkCost>,
    pub heard: &'a Slots<Advert>,
    pub subtrees: &'a [Subtree; STRIPES],
    /// The producer's slot, if it is a neighbour.
    pub producer: Option<Slot>,
    pub tree_delay_ms: f32,
    /// The forest is new. A liar's offers are the first to come, since it waits for no route.
    pub is_young: bool,
}

/// The outcome of [`Parents::choose`].
pub(super) struct Chosen {
    /// How many stripes changed their parent.
    pub changes: usize,
    /// A better route was passed over for now.
    pub is_unsettled: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Stripe {
    route: Option<Route>,
    /// The least distance that this node has offered lately. Every descendant offers more, so any
    /// offer below this one is free of loops.
    feasibility_distance: Option<u16>,
    /// Until then, descendants may not have heard that the distance rose.
    hold_until: Time,
}

/// The cost of taking one more stripe from each neighbour, in milliseconds.
#[derive(Default)]
struct Prices {
    now: PerSlot<f32>,
    /// How much the price rises with each stripe taken.
    step: PerSlot<f32>,
    /// How many stripes are taken.
    taken: PerSlot<f32>,
}

pub(super) struct Parents {
    stripes: [Stripe; STRIPES],
    bounds: Bounds,
    /// Enough neighbours are no suspects for a stripe to do without a parent, rather than have a suspect as one.
    has_choice: bool,
    /// What is added to each neighbour's offers to make them plausible, in milliseconds.
    corrections: PerSlot<u16>,
    flapping_ms: PerSlot<f32>,
}

impl Default for Parents {
    fn default() -> Self {
        Parents {
            stripes: [Stripe::default(); STRIPES],
            bounds: Bounds::new(0.0),
            has_choice: false,
            corrections: PerSlot::default(),
            flapping_ms: PerSlot::default(),
        }
    }
}

impl Parents {
    pub fn route(&self, stripe: usize) -> Option<Route> {
        self.stripes[stripe].route
    }

    pub fn set_bounds(&mut self, bounds: Bounds) {
        self.bounds = bounds;
    }

    pub fn forget(&mut self, slot: Slot) {
        self.flapping_ms[slot] = 0.0;
        for stripe in &mut self.stripes {
            stripe.route.take_if(|route| route.parent == slot);
        }
    }

    /// Chooses again, `elapsed` after the last time.
    pub fn choose(
        &mut self,
        now: Time,
        elapsed: Duration,
        inputs: &Inputs<'_>,
        rng: &mut impl Rng,
    ) -> Chosen {
        let decay = 0.5f32.powf(elapsed.div_duration_f32(LIVE_FOR));
        self.flapping_ms.iter_mut().for_each(|ms| *ms *= decay);
        for (slot, advert) in inputs.heard.iter() {
            let relay = inputs.links.get(slot).filter(|_| Some(slot) != inputs.producer);
            self.corrections[slot] = relay.map_or(0, |link| self.bounds.correction(advert, link));
        }

        let sound = inputs.links.values().filter(|link| !link.is_suspect);
        self.has_choice = sound.count() * 3 >= MAX_NEIGHBOURS;
        let mut prices = self.prices(inputs.heard);
        let mut chosen = Chosen { changes: 0, is_unsettled: false };
        let first = rng.random_range(0..STRIPES);
        for stripe in (first..inputs.stripes).chain(0..first.min(inputs.stripes)) {
            let old = self.route(stripe).map(|route| route.parent);
            let current = old.and_then(|parent| self.route_via(parent, stripe, inputs));
            if let (Some(withdrawn), None) = (old, current) {
                self.flapping_ms[withdrawn] += FLAP_MS;
            }
            let weight = f32::from(inputs.subtrees[stripe].size).powf(SIZE_POWER);
            let cost = |route| self.cost(route, stripe, weight, &prices, inputs);
            let is_suspect = |route: &Route| {
                Some(route.parent) != inputs.producer
                    && inputs.links.get(route.parent).is_some_and(|link| link.is_suspect)
            };
            let fled = self.route(stripe).filter(is_suspect);
            let best = (inputs.links.iter())
                .filter(|&(slot, _)| Some(slot) != current.map(|route| route.parent))
                .filter(|&(slot, _)| {
                    self.is_feasible(now, slot, stripe, inputs)
                        || fled.is_some_and(|old| self.is_outside(old, slot, stripe, inputs))
                })
                .filter_map(|(slot, _)| self.route_via(slot, stripe, inputs))
                .map(|route| (route, cost(route) + prices.step[route.parent]))
                .min_by(|a, b| a.1.total_cmp(&b.1));

            let route = match (current, best) {
                (_, Some((best, _))) if fled.is_some() && !is_suspect(&best) => Some(best),
                (Some(current), Some((best, best_cost))) => {
                    let gain = cost(current) - best_cost;
                    chosen.is_unsettled |= gain > 0.0;
                    let is_unproven = |route: Route| {
                        inputs.links.get(route.parent).is_some_and(|link| link.is_unproven)
                    };
                    // The next strike may come within a second, which damping would outlast.
                    let chance = if is_unproven(current) && !is_unproven(best) {
                        1.0
                    } else {
                        gain / (prices.step[best.parent] * DAMPING)
                    };
                    Some(if gain > 0.0 && rng.random::<f32>() < chance { best } else { current })
                }
                (current, best) => current.or(best.map(|(route, _)| route)),
            };
            let new = route.map(|route| route.parent);
            if new != old {
                chosen.changes += 1;
                if let Some(slot) = old {
                    prices.now[slot] -= prices.step[slot];
                    prices.taken[slot] -= 1.0;
                }
                if let Some(slot) = new {
                    prices.now[slot] += prices.step[slot];
                    prices.taken[slot] += 1.0;
                }
            }
            self.stripes[stripe].adopt(now, route);
        }
        chosen
    }

    /// The formula at the top of this file.
    fn cost(
        &self,
        route: Route,
        stripe: usize,
        weight: f32,
        prices: &Prices,
        inputs: &Inputs<'_>,
    ) -> f32 {
        let parent = route.parent;
        let Some(link) = inputs.links.get(parent) else { return f32::MAX };
        if Some(parent) == inputs.producer {
            // The producer offers a stripe to one node only, so that node must take it.
            return f32::MIN;
        }
        let joining = u8::from(Some(parent) != self.route(stripe).map(|route| route.parent));
        let large = inputs.heard.get(parent).map_or(0, |advert| advert.large_subtrees);
        let crowding = f32::from(large.saturating_add(joining)) / ROOM;
        let queue = prices.step[parent] * (crowding * crowding).powi(2);
        let delay = f32::from(route.distance) + link.handicap + self.flapping_ms[parent] + queue;
        let farthest = delay + f32::from(inputs.subtrees[stripe].delay);
        let excess = (farthest - 0.5 * inputs.tree_delay_ms).max(0.0);
        let late = excess * excess / (2.0 * LATE_SCALE_MS);
        let stripes = prices.taken[parent] + f32::from(joining);
        weight * (delay + late) + prices.now[parent] + link.narrowness * (stripes + TOLL)
    }

    /// Prices each neighbour by the load that it advertises. That cannot be verified, so no
    /// neighbour is believed to be far cheaper than the median.
    fn prices(&self, heard: &Slots<Advert>) -> Prices {
        let stripe_ms = |advert: &Advert| step_ms(advert.stripe_time);
        let price = |advert: &Advert| f32::from(advert.load) * stripe_ms(advert);
        let usual_step = median(heard.values().map(stripe_ms)).unwrap_or(0.0);
        let usual_price = median(heard.values().map(price)).unwrap_or(0.0);

        let mut prices = Prices::default();
        for route in self.stripes.iter().filter_map(|stripe| stripe.route) {
            prices.taken[route.parent] += 1.0;
        }
        for (slot, advert) in heard.iter() {
            let taken = prices.taken[slot];
            let least = usual_price - (BARGAIN_STRIPES - taken) * usual_step;
            prices.now[slot] = price(advert).max(least.min(usual_price * 2.0)) + taken * SPREAD_MS;
            prices.step[slot] = stripe_ms(advert).max(usual_step / 2.0) + SPREAD_MS;
        }
        prices
    }

    fn route_via(&self, parent: Slot, stripe: usize, inputs: &Inputs<'_>) -> Option<Route> {
        match inputs.heard.get(parent)?.stripes[stripe] {
            Advertised::Offer { distance, hops } if hops < MAX_HOPS => {
                // The way from the root itself is measured, whatever the root has done as a relay.
                let link = inputs.links.get(parent)?;
                let is_suspect = link.is_suspect && Some(parent) != inputs.producer;
                if is_suspect && (inputs.is_young || self.has_choice) {
                    return None;
                }
                let distance = link.extend(distance).saturating_add(self.corrections[parent]);
                let distance = self.bounds.believe(distance, is_suspect);
                Some(Route { parent, distance, hops: hops + 1 })
            }
            _ => None,
        }
    }

    /// Whether a neighbour's offer cannot come from this node's own subtree.
    fn is_feasible(&self, now: Time, slot: Slot, stripe: usize, inputs: &Inputs<'_>) -> bool {
        let offer = inputs.heard.get(slot).map(|advert| advert.stripes[stripe]);
        let Some(Advertised::Offer { distance, .. }) = offer else { return false };
        // A leaf has no descendants, so it may take any route, a longer one too.
        now - inputs.subtrees[stripe].had_child_at >= HOLD
            || self.stripes[stripe].feasibility_distance.is_none_or(|least| distance < least)
    }

    /// A weaker test for a node that must leave its `old` route. A descendant that is no child has at least two
    /// more hops, and the way down to it is no shorter than its link.
    fn is_outside(&self, old: Route, slot: Slot, stripe: usize, inputs: &Inputs<'_>) -> bool {
        let offer = inputs.heard.get(slot).map(|advert| advert.stripes[stripe]);
        let (Some(Advertised::Offer { distance, hops }), Some(link)) =
            (offer, inputs.links.get(slot))
        else {
            return false;
        };
        let least = self.stripes[stripe].feasibility_distance.unwrap_or(old.distance);
        hops < old.hops + 2 || distance < least.saturating_add(link.delay)
    }
}

impl Stripe {
    fn adopt(&mut self, now: Time, route: Option<Route>) {
        let distance = |route: Option<Route>| route.map_or(u16::MAX, |route| route.distance);
        if distance(route) > distance(self.route) {
            self.hold_until = now + HOLD;
        }
        if now >= self.hold_until || distance(route) < self.feasibility_distance.unwrap_or(u16::MAX)
        {
            self.feasibility_distance = route.map(|route| route.distance);
        }
        self.route = route;
    }
}
