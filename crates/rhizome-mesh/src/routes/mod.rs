//! One producer's trees, built before its blocks exist.
//!
//! Asking for data costs a round trip, and across an ocean that is most of the time there is. So
//! a block's generations are dealt into [`LANES`] lanes, and each node places a standing order for
//! each lane with one neighbour. The orders of a lane form a tree rooted at the producer.
//!
//! This is distance-vector routing with a price on load. A node on the trunk of a tree takes the
//! shortest route whatever it costs; a leaf, which has time to spare, takes the idlest neighbour.
//! Routes are only a head start: whatever they fail to bring is pulled, see `mesh/order/`.

mod choose;
mod doubt;
mod lag;
mod roots;

use std::time::Duration;

use rand::Rng;
use rhizome_link::Time;

pub(crate) use self::doubt::Belief;
pub(crate) use self::lag::{Lags, understatements};
use crate::Tuning;
use crate::config::in_ms;
use crate::overlay::MAX_NEIGHBOURS;
use crate::peer::{Slot, Slots};
use crate::wire::{Advert, Entry, LANES};

/// How often a changed advert is sent. All copies are lost once in 120 times at 30 % loss.
const COPIES: u8 = 4;
/// How often an unchanged one is.
const REFRESH: Duration = Duration::from_secs(1);

/// How soon a withdrawn offer is half forgiven.
const FICKLE_HALF_LIFE: Duration = Duration::from_secs(4);
/// The horizon until the producer has measured it: about right for the whole world.
pub(crate) const USUAL_HORIZON_MS: u16 = 240;
const MAX_HORIZON_MS: u16 = 380;
/// Smaller changes are ignored, because each reaches every node.
const HORIZON_STEP_MS: u16 = 15;
/// An order that this many nodes depend on is part of the trunk.
const TRUNK: u8 = 6;

/// How much of a trunk an order is: 0 for a leaf, and 1 if 128 nodes or more depend on it.
pub(crate) fn trunk_share(size: u8) -> f32 {
    size.max(1).ilog2() as f32 / 7.0
}

/// A link, as routing sees it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Way {
    /// One way, with the time that a relay takes, in milliseconds.
    pub delay: u16,
    /// What lateness and loss count against it. This steers choices but is not passed on.
    pub handicap: f32,
    pub belief: Belief,
    /// By how much past blocks show that it understates its distance. See [`lag`].
    pub lag: u16,
}

impl Way {
    /// How long a lane takes to get here from a neighbour that offers it at this distance.
    fn reach(&self, offered: u16) -> u16 {
        offered.saturating_add(self.delay).saturating_add(self.lag)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Route {
    via: Slot,
    distance: u16,
    hops: u8,
}

#[derive(Clone, Copy, Debug, Default)]
struct Lane {
    route: Option<Route>,
    /// The least distance offered lately. Every descendant offers more, so any offer below this
    /// one is free of loops (Babel's feasibility condition).
    least_offered: Option<u16>,
    /// Until then, descendants may not have heard that the distance rose.
    hold_until: Time,
    /// The last time that a neighbour depended on this node for the lane.
    fed_others_at: Time,
    tail: u16,
    size: u8,
}

struct Told {
    advert: Advert,
    copies_left: u8,
    at: Time,
}

pub(crate) struct Routes {
    producer: [u8; 8],
    lanes: [Lane; LANES],
    /// Set on the producer itself.
    roots: Option<roots::Roots>,
    heard: Slots<Advert>,
    told: Slots<Told>,
    /// What is added to each neighbour's offers, in milliseconds. See [`doubt`].
    mark_ups: [u16; MAX_NEIGHBOURS],
    /// What it counts against each neighbour that it took back offers lately, in milliseconds.
    fickleness: [f32; MAX_NEIGHBOURS],
    /// How many milliseconds the farthest nodes trail the producer. Time to spare is counted from it.
    horizon: u16,
    plausible: doubt::Plausible,
    load: u8,
    trunks: u8,
    /// Something was heard, or a better route is waiting for its turn.
    unsettled: bool,
    reviewed_at: Time,
    /// When the producer was last expected, or sending.
    pub needed_at: Time,
}

impl Routes {
    pub fn new(now: Time, producer_key: &[u8; 32], is_own: bool, tuning: &Tuning) -> Routes {
        Routes {
            producer: std::array::from_fn(|i| producer_key[i]),
            lanes: [Lane::default(); LANES],
            roots: is_own.then(roots::Roots::default),
            heard: Slots::default(),
            told: Slots::default(),
            mark_ups: [0; MAX_NEIGHBOURS],
            fickleness: [0.0; MAX_NEIGHBOURS],
            horizon: USUAL_HORIZON_MS,
            plausible: doubt::Plausible::new(0.0, tuning),
            load: 0,
            trunks: 0,
            unsettled: true,
            reviewed_at: Time::ZERO,
            needed_at: now,
        }
    }

    pub fn is_for(&self, advert: &Advert) -> bool {
        self.producer == advert.producer
    }

    pub fn hear(&mut self, slot: Slot, mut advert: Advert) {
        doubt::deflate_orders(&mut advert, self.heard.len());
        if self.heard.get(slot) == Some(&advert) {
            return;
        }
        // Its table may be newer than all the copies of ours.
        if self.heard.place(slot).replace(advert).is_none() {
            *self.told.place(slot) = None;
        }
        self.unsettled = true;
    }

    /// Takes note of the delay straight to the producer.
    pub fn set_range(&mut self, one_way: Duration, tuning: &Tuning) {
        self.plausible = doubt::Plausible::new(in_ms(one_way), tuning);
    }

    /// Starts afresh with whoever is in this slot now, if anyone.
    pub fn reset(&mut self, slot: Slot) {
        *self.heard.place(slot) = None;
        *self.told.place(slot) = None;
        self.fickleness[slot] = 0.0;
        for lane in &mut self.lanes {
            lane.route.take_if(|route| route.via == slot);
        }
        if let Some(roots) = &mut self.roots {
            roots.forget(slot);
        }
        self.unsettled = true;
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.unsettled || now - self.reviewed_at >= REFRESH / 4
    }

    /// Chooses suppliers again. Returns how many lanes changed theirs.
    pub fn review(
        &mut self,
        now: Time,
        ways: &Slots<Way>,
        producer: Option<Slot>,
        tuning: &Tuning,
        rng: &mut impl Rng,
    ) -> usize {
        let fading = 0.5f32.powf((now - self.reviewed_at).div_duration_f32(FICKLE_HALF_LIFE));
        self.fickleness.iter_mut().for_each(|ms| *ms *= fading);
        self.reviewed_at = now;
        self.unsettled = false;
        self.count_orders(now);
        self.reckon_horizon(ways);
        match &mut self.roots {
            Some(roots) => roots.review(now, ways, &self.heard, tuning),
            None => self.choose(now, ways, producer, tuning, rng),
        }
    }

    /// The advert for one neighbour, if it is time to send one.
    pub fn poll_advert(&mut self, now: Time, slot: Slot, lane_time: u32) -> Option<Advert> {
        let lanes = std::array::from_fn(|lane| self.entry_for(slot, lane));
        let advert = Advert {
            producer: self.producer,
            load: self.load,
            trunks: self.trunks,
            horizon: self.horizon,
            lane_time,
            lanes,
        };
        let copies_left = match self.told.get(slot) {
            Some(told) if told.advert == advert => match told.copies_left.checked_sub(1) {
                Some(left) => left,
                None if now - told.at >= REFRESH => 0,
                None => return None,
            },
            _ => COPIES - 1,
        };
        self.unsettled |= copies_left > 0;
        *self.told.place(slot) = Some(Told { advert: advert.clone(), copies_left, at: now });
        Some(advert)
    }

    fn entry_for(&self, slot: Slot, lane: usize) -> Entry {
        let Lane { route, tail, size, .. } = self.lanes[lane];
        match (&self.roots, route) {
            (Some(roots), _) if roots.of(lane) == Some(slot) => {
                Entry::Offer { distance: 0, hops: 0 }
            }
            (None, Some(route)) if route.via == slot => Entry::Order { tail, size },
            (None, Some(Route { distance, hops, .. })) => Entry::Offer { distance, hops },
            _ => Entry::Nothing,
        }
    }

    fn count_orders(&mut self, now: Time) {
        (self.load, self.trunks) = (0, 0);
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            lane.size = 1;
            for (_, advert) in self.heard.iter() {
                if let Entry::Order { size: size @ 1.., .. } = advert.lanes[index] {
                    lane.size = lane.size.saturating_add(size);
                    lane.fed_others_at = now;
                    self.load = self.load.saturating_add(1);
                    self.trunks = self.trunks.saturating_add((size >= TRUNK).into());
                }
            }
        }
    }

    /// The producer measures the horizon by its trees' tails, and relays take it from their
    /// suppliers. Both use the middle lane, which no one neighbour can move far.
    fn reckon_horizon(&mut self, ways: &Slots<Way>) {
        let of_lane = |lane| match self.root(lane) {
            Some(root) => match self.entry(root, lane) {
                Entry::Order { tail, .. } => Some(tail.saturating_add(ways.get(root)?.delay)),
                _ => None,
            },
            None => Some(self.heard.get(self.supplier(lane)?)?.horizon),
        };
        let mut horizons: Vec<u16> = (0..LANES).filter_map(of_lane).collect();
        horizons.sort_unstable();
        if let Some(&middle) = horizons.get(horizons.len() / 2)
            && (self.roots.is_none() || middle.abs_diff(self.horizon) > HORIZON_STEP_MS)
        {
            self.horizon = middle.min(MAX_HORIZON_MS);
        }
    }

    pub fn horizon_ms(&self) -> f32 {
        self.horizon.into()
    }

    /// The neighbour that this node takes a lane from.
    pub fn supplier(&self, lane: usize) -> Option<Slot> {
        self.lanes[lane].route.map(|route| route.via)
    }

    /// The neighbour that the producer hands a lane to.
    pub fn root(&self, lane: usize) -> Option<Slot> {
        self.roots.as_ref()?.of(lane)
    }

    /// How long a lane takes from the producer to here, in milliseconds.
    pub fn distance(&self, lane: usize) -> Option<u16> {
        self.lanes[lane].route.map(|route| route.distance)
    }

    /// How many nodes depend on this one for a lane, itself included, up to 255.
    pub fn size(&self, lane: usize) -> u8 {
        self.lanes[lane].size
    }

    /// What a neighbour last said about a lane.
    pub fn entry(&self, slot: Slot, lane: usize) -> Entry {
        self.heard.get(slot).map_or(Entry::Nothing, |advert| advert.lanes[lane])
    }

    /// How many standing orders go to this neighbour, and how many come from it.
    pub fn orders_with(&self, slot: Slot) -> (usize, usize) {
        let placed = (0..LANES).filter(|&lane| self.supplier(lane) == Some(slot));
        let served =
            (0..LANES).filter(|&lane| matches!(self.entry(slot, lane), Entry::Order { .. }));
        (placed.count(), served.count())
    }

    /// Whether some lane has no route to this node.
    pub fn is_incomplete(&self) -> bool {
        self.roots.is_none() && self.lanes.iter().any(|lane| lane.route.is_none())
    }

    /// Whether this node is the producer or has a route for some lane.
    pub fn reaches_producer(&self) -> bool {
        self.roots.is_some() || self.lanes.iter().any(|lane| lane.route.is_some())
    }
}
