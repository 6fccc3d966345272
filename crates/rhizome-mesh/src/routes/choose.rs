//! How a relay picks the supplier of each lane.

use std::time::Duration;

use rand::{Rng, RngExt};
use rhizome_link::Time;

use super::{Lane, Route, Routes, Way};
use crate::Tuning;
use crate::overlay::MAX_NEIGHBOURS;
use crate::peer::{Slot, Slots};
use crate::wire::{Advert, Entry, LANES};

/// Ends any loop that stale offers let through.
const MAX_HOPS: u8 = 40;
/// Long enough for a change of distance to reach the descendants that are also neighbours.
const HOLD: Duration = Duration::from_millis(600);
/// A route must be shorter by this many milliseconds to be worth a change.
const HYSTERESIS_MS: f32 = 1.5;
/// What each withdrawn offer counts against a neighbour, in milliseconds.
const FICKLE_MS: f32 = 4.0;
/// How many lanes are taken from a neighbour for no better reason than that it says it is idle.
const BARGAIN_LANES: f32 = 7.0;
/// No one neighbour can draw or deter more than this by what it says of its load.
const MAX_LANE_MS: f32 = 200.0;

/// The cost of taking one more lane from each neighbour, in milliseconds.
struct Prices {
    now: [f32; MAX_NEIGHBOURS],
    /// How much it rises with each lane taken.
    step: [f32; MAX_NEIGHBOURS],
}

impl Routes {
    pub(super) fn choose(
        &mut self,
        now: Time,
        ways: &Slots<Way>,
        producer: Option<Slot>,
        tuning: &Tuning,
        rng: &mut impl Rng,
    ) -> usize {
        for (slot, advert) in self.heard.iter() {
            let relay = ways.get(slot).filter(|_| Some(slot) != producer);
            self.mark_ups[slot] = relay.map_or(0, |way| self.plausible.mark_up(advert, way));
        }
        let mut prices = self.prices(tuning);
        let mut changes = 0;
        let first = rng.random_range(0..LANES);
        for index in (0..LANES).map(|i| (first + i) % LANES) {
            self.lanes[index].tail = self.tail(index, ways);
            let lane = self.lanes[index];
            let current = lane.route.and_then(|route| self.route_via(route.via, index, ways));
            if let (Some(lost), None) = (lane.route, current) {
                self.fickleness[lost.via] += FICKLE_MS;
            }
            let weight = f32::from(lane.size).powf(tuning.size_power);
            let cost = |route: Route, prices: &Prices| {
                let Some(way) = ways.get(route.via) else { return f32::MAX };
                if Some(route.via) == producer {
                    // The producer offers a lane to one node only, so that node must take it.
                    return f32::MIN;
                }
                let joining = u8::from(Some(route.via) != lane.route.map(|route| route.via));
                let trunks = self.heard.get(route.via).map_or(0, |advert| advert.trunks);
                let crowding = f32::from(trunks.saturating_add(joining)) / tuning.trunk_room;
                let queue = prices.step[route.via] * (crowding * crowding).powi(2);
                let delay =
                    f32::from(route.distance) + way.handicap + self.fickleness[route.via] + queue;
                let excess =
                    (delay + f32::from(lane.tail) - tuning.knee * self.horizon_ms()).max(0.0);
                let late = excess * excess / (2.0 * tuning.knee_scale_ms);
                weight * (delay + late) + prices.now[route.via]
            };
            let best = (0..MAX_NEIGHBOURS)
                .filter(|&slot| Some(slot) != current.map(|route| route.via))
                .filter(|&slot| self.is_loop_free(now, slot, index))
                .filter_map(|slot| self.route_via(slot, index, ways))
                .map(|route| (route, cost(route, &prices) + prices.step[route.via]))
                .min_by(|a, b| a.1.total_cmp(&b.1));

            let chosen = match (current, best) {
                (Some(current), Some((best, best_cost))) => {
                    let gain = cost(current, &prices) - best_cost - weight * HYSTERESIS_MS;
                    self.unsettled |= gain > 0.0;
                    // All neighbours see the same bargain at once. If all took it, it would be none.
                    let chance = gain / (prices.step[best.via] * tuning.reluctance);
                    Some(if gain > 0.0 && rng.random::<f32>() < chance { best } else { current })
                }
                (current, best) => current.or(best.map(|best| best.0)),
            };
            let (from, to) = (lane.route.map(|route| route.via), chosen.map(|route| route.via));
            if from != to {
                changes += 1;
                from.into_iter().for_each(|slot| prices.now[slot] -= prices.step[slot]);
                to.into_iter().for_each(|slot| prices.now[slot] += prices.step[slot]);
            }
            self.lanes[index].adopt(now, chosen);
        }
        changes
    }

    fn prices(&self, tuning: &Tuning) -> Prices {
        let mut prices = Prices { now: [0.0; MAX_NEIGHBOURS], step: [1.0; MAX_NEIGHBOURS] };
        // Idleness cannot be checked either, so none is believed to be far cheaper than the rest.
        let lane_ms = |advert: &Advert| {
            (advert.lane_time as f32 / 1e3).clamp(0.1, MAX_LANE_MS) * tuning.price_gain
        };
        let median = |of: &dyn Fn(&Advert) -> f32| {
            let mut values: Vec<f32> = self.heard.iter().map(|(_, advert)| of(advert)).collect();
            values.sort_by(f32::total_cmp);
            values.get(values.len() / 2).copied().unwrap_or(0.0)
        };
        let usual_step = median(&lane_ms);
        let price = |advert: &Advert| f32::from(advert.load) * lane_ms(advert);
        let usual_price = median(&price);
        for (slot, advert) in self.heard.iter() {
            let step = lane_ms(advert).max(usual_step / 2.0);
            let taken = (0..LANES).filter(|&lane| self.supplier(lane) == Some(slot)).count() as f32;
            let least = usual_price - (BARGAIN_LANES - taken) * usual_step;
            prices.now[slot] =
                price(advert).max(least.min(usual_price * 2.0)) + taken * tuning.spread_ms;
            prices.step[slot] = step + tuning.spread_ms;
        }
        prices
    }

    fn route_via(&self, via: Slot, lane: usize, ways: &Slots<Way>) -> Option<Route> {
        match self.entry(via, lane) {
            Entry::Offer { distance, hops } if hops < MAX_HOPS => {
                let way = ways.get(via)?;
                let distance = way.reach(distance).saturating_add(self.mark_ups[via]);
                let distance = self.plausible.believe(distance, way.belief);
                Some(Route { via, distance, hops: hops + 1 })
            }
            _ => None,
        }
    }

    fn is_loop_free(&self, now: Time, slot: Slot, lane: usize) -> bool {
        let Entry::Offer { distance, .. } = self.entry(slot, lane) else { return false };
        let Lane { least_offered, fed_others_at, .. } = self.lanes[lane];
        // A leaf has no descendants, so it may take any route, a longer one too.
        now - fed_others_at >= HOLD || least_offered.is_none_or(|least| distance < least)
    }

    fn tail(&self, lane: usize, ways: &Slots<Way>) -> u16 {
        let tails = ways.iter().map(|(slot, way)| match self.entry(slot, lane) {
            Entry::Order { tail, .. } => tail.saturating_add(way.delay),
            _ => 0,
        });
        tails.max().unwrap_or(0)
    }
}

impl Lane {
    fn adopt(&mut self, now: Time, route: Option<Route>) {
        let distance = |route: Option<Route>| route.map_or(u16::MAX, |route| route.distance);
        if distance(route) > distance(self.route) {
            self.hold_until = now + HOLD;
        }
        if now >= self.hold_until || distance(route) < self.least_offered.unwrap_or(u16::MAX) {
            self.least_offered = route.map(|route| route.distance);
        }
        self.route = route;
    }
}
