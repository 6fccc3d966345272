//! One producer's trees at one node, and the adverts that keep them.
//!
//! An advert is soft state: it says how things stand, is sent a few times when it changes, and is
//! refreshed now and then.

use std::mem::discriminant;
use std::time::Duration;

use rand::Rng;
use rhizome_link::Time;
use rhizome_overlay::PublicKey;
use rhizome_wire::wire::{Advert, Advertised, STRIPES};

use super::first_hops::{FirstHops, REFRESH};
use super::link_cost::LinkCost;
use super::parents::{Inputs, Parents, Route, Subtree};
use super::plausibility::{Bounds, LONGEST_WAY_MS, discount_subtrees};
use super::size::{Size, USUAL_TREE_DELAY_MS};
use super::urgency::Urgency;
use crate::slot::{Slot, Slots, median};
use crate::time::{Timer, in_ms};

/// How many times a changed advert is sent. At 30 % loss all copies are lost once in 120 times.
const COPIES: u8 = 4;
/// How long a new forest takes to find good routes.
const YOUNG_FOR: Duration = Duration::from_millis(1500);
/// The producer ignores smaller changes of the tree delay, because each is advertised to every
/// node.
const TREE_DELAY_STEP_MS: u16 = 15;
/// A subtree of this many nodes counts as large.
const LARGE_SUBTREE: u8 = 6;

/// How closely a forest is tended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Care {
    /// The forest's producer is next, or may well produce again.
    Pressing,
    /// Other producers come first, so once it has formed it improves at leisure.
    Waiting,
    /// The producer's turn is over.
    Dormant,
}

#[expect(clippy::large_enum_variant, reason = "there are few forests, and most are a relay's")]
enum Vantage {
    Producer(FirstHops),
    Relay(Parents),
}

struct SentAdvert {
    advert: Advert,
    copies_left: u8,
    /// How many more adverts go at once, because a route or a subscription has come or gone.
    urgent_left: u8,
    at: Time,
}

pub struct Forest {
    /// See [`Size::tag`].
    producer: [u8; 8],
    /// A divisor of [`STRIPES`]. Any higher stripe is the same as its remainder.
    stripes: usize,
    role: Vantage,
    heard: Slots<Advert>,
    sent: Slots<SentAdvert>,
    subtrees: [Subtree; STRIPES],
    /// How many subscriptions this node serves, and how many of them have large subtrees.
    load: u8,
    large_subtrees: u8,
    /// How many milliseconds the farthest nodes trail the producer.
    tree_delay: u16,
    /// The forest needs a review soon: an advert has come, a better route is waiting, or one of
    /// this node's adverts has copies left to send.
    is_unsettled: bool,
    started_at: Time,
    /// Until then the forest is reviewed as if its producer were next.
    brisk_until: Time,
    reviewed_at: Time,
}

impl Forest {
    pub(super) fn new(now: Time, producer_key: &PublicKey, size: Size, is_own: bool) -> Forest {
        Forest {
            producer: size.tag(producer_key),
            stripes: size.stripes(),
            role: if is_own {
                Vantage::Producer(FirstHops::new(size.stripes()))
            } else {
                Vantage::Relay(Parents::default())
            },
            heard: Slots::default(),
            sent: Slots::default(),
            subtrees: [Subtree::default(); STRIPES],
            load: 0,
            large_subtrees: 0,
            tree_delay: USUAL_TREE_DELAY_MS,
            is_unsettled: true,
            started_at: now,
            brisk_until: now + YOUNG_FOR,
            reviewed_at: Time::ZERO,
        }
    }

    /// The neighbour that this node takes a stripe from.
    pub fn parent(&self, stripe: usize) -> Option<Slot> {
        self.route(stripe).map(|route| route.parent)
    }

    /// The parent in each stripe that has one.
    pub(super) fn parents(&self) -> impl Iterator<Item = Slot> {
        (0..self.stripes).filter_map(|stripe| self.parent(stripe))
    }

    /// The first of a stripe's [roots](Self::roots), which answers for the stripe.
    pub fn first_hop(&self, stripe: usize) -> Option<Slot> {
        self.roots(stripe).next()
    }

    /// The neighbours that the producer sends a stripe to, if this node is the producer.
    pub fn roots(&self, stripe: usize) -> impl Iterator<Item = Slot> {
        let first_hops = match &self.role {
            Vantage::Producer(first_hops) => Some(first_hops.of(stripe % self.stripes)),
            Vantage::Relay(_) => None,
        };
        first_hops.into_iter().flatten()
    }

    /// How long a stripe takes from the producer to here, in milliseconds.
    pub fn distance(&self, stripe: usize) -> Option<u16> {
        self.route(stripe).map(|route| route.distance)
    }

    /// The median of the stripes' distances, if every stripe has a route.
    pub(super) fn usual_distance(&self) -> Option<u16> {
        median((0..self.stripes).filter_map(|stripe| self.distance(stripe)))
            .filter(|_| !self.is_incomplete())
    }

    /// How long after the producer sends a generation the farthest nodes have it.
    pub fn tree_delay_ms(&self) -> f32 {
        self.tree_delay.into()
    }

    /// What a neighbour last said about a stripe.
    pub fn advertised(&self, slot: Slot, stripe: usize) -> Advertised {
        let stripe = stripe % self.stripes;
        self.heard.get(slot).map_or(Advertised::Nothing, |advert| advert.stripes[stripe])
    }

    /// In how many stripes a neighbour is this node's parent, and in how many its child.
    pub fn subscriptions(&self, slot: Slot) -> (usize, usize) {
        let parent = self.parents().filter(|&parent| parent == slot);
        let child =
            (0..self.stripes).filter(|&stripe| self.advertised(slot, stripe).is_subscription());
        (parent.count(), child.count())
    }

    /// Whether some stripe has no route to this node.
    pub(super) fn is_incomplete(&self) -> bool {
        !self.is_own() && (0..self.stripes).any(|stripe| self.route(stripe).is_none())
    }

    /// Whether this node is the producer or has a route for some stripe.
    pub(super) fn reaches_producer(&self) -> bool {
        self.is_own() || (0..self.stripes).any(|stripe| self.route(stripe).is_some())
    }

    pub(super) fn is_for(&self, advert: &Advert) -> bool {
        self.producer == advert.producer
    }

    /// A small block has come. On a fast chain the next follows soon, and the trees must have mended by then.
    pub(super) fn keep_brisk(&mut self, until: Time) {
        self.brisk_until = until;
    }

    /// Whether the forest is due for a review.
    pub(super) fn is_due(&self, now: Time, care: Care) -> bool {
        let interval = match care {
            // Only a neighbour that has just started its own forest has to hear from this one.
            Care::Dormant => {
                return self.heard.iter().any(|heard| self.sent.get(heard.0).is_none());
            }
            _ if self.is_unsettled && self.is_incomplete() => Duration::ZERO,
            _ if self.is_unsettled && (now < self.brisk_until || care == Care::Pressing) => {
                Timer::Upkeep.period() * 3 / 4
            }
            _ => REFRESH / 4,
        };
        now - self.reviewed_at >= interval
    }

    pub(super) fn handle_advert(&mut self, slot: Slot, mut advert: Advert) {
        advert.stripes[self.stripes..].fill(Advertised::Nothing);
        discount_subtrees(&mut advert, self.heard.len());
        if self.heard.get(slot) == Some(&advert) {
            return;
        }
        // The neighbour may have started this forest after the last copy of our advert was sent.
        if self.heard.insert(slot, advert).is_none() {
            self.sent.remove(slot);
        }
        self.is_unsettled = true;
    }

    /// Records the one-way delay straight to the producer.
    pub(super) fn set_direct_delay(&mut self, one_way: Duration) {
        if let Vantage::Relay(parents) = &mut self.role {
            parents.set_bounds(Bounds::new(in_ms(one_way)));
        }
    }

    /// Forgets all about a slot, because a neighbour has joined or left it.
    pub(super) fn reset(&mut self, slot: Slot) {
        self.heard.remove(slot);
        self.sent.remove(slot);
        match &mut self.role {
            Vantage::Producer(first_hops) => first_hops.forget(slot),
            Vantage::Relay(parents) => parents.forget(slot),
        }
        self.is_unsettled = true;
    }

    /// Chooses parents, or first hops, again. Returns how many stripes changed theirs. A producer gives a stripe so many
    /// `roots`, and a relay asks for it with this [lead](crate::strain).
    pub(super) fn review(
        &mut self,
        now: Time,
        links: &Slots<LinkCost>,
        producer: Option<Slot>,
        (roots, lead_ms): (usize, u16),
        rng: &mut impl Rng,
    ) -> usize {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.is_unsettled = false;
        self.measure_subtrees(now, links, lead_ms);
        self.measure_tree_delay(links);
        let is_young = self.is_young(now);
        let (heard, subtrees, tree_delay_ms) = (&self.heard, &self.subtrees, self.tree_delay_ms());
        match &mut self.role {
            Vantage::Producer(first_hops) => first_hops.review(now, roots, links, heard),
            Vantage::Relay(parents) => {
                let stripes = self.stripes;
                let inputs =
                    Inputs { stripes, links, heard, subtrees, producer, tree_delay_ms, is_young };
                let chosen = parents.choose(now, elapsed, &inputs, rng);
                self.is_unsettled = chosen.is_unsettled;
                chosen.changes
            }
        }
    }

    /// The advert for one neighbour, if it is time to send one. Loads and distances drift all the time, so
    /// once the forest is grown, an advert with no other news is only a rider.
    pub(super) fn poll_advert(
        &mut self,
        now: Time,
        slot: Slot,
        (stripe_time, socket_lag): (u32, u8),
    ) -> Option<(Advert, Urgency)> {
        let advert = Advert {
            producer: self.producer,
            load: self.load,
            large_subtrees: self.large_subtrees,
            tree_delay: self.tree_delay,
            stripe_time,
            socket_lag,
            stripes: std::array::from_fn(|stripe| self.advertise(slot, stripe)),
        };
        let copies_left = match self.sent.get(slot) {
            Some(sent) if sent.advert == advert => match sent.copies_left.checked_sub(1) {
                Some(left) => left,
                None if now - sent.at >= REFRESH => 0,
                None => return None,
            },
            _ => COPIES - 1,
        };
        self.is_unsettled |= copies_left > 0;
        let shape = |advert: &Advert| advert.stripes.each_ref().map(discriminant);
        let urgent = match self.sent.get(slot) {
            Some(sent) if shape(&sent.advert) == shape(&advert) => sent.urgent_left,
            _ => COPIES,
        };
        let urgent_left = urgent.saturating_sub(1);
        self.sent
            .insert(slot, SentAdvert { advert: advert.clone(), copies_left, urgent_left, at: now });
        Some((advert, if urgent > 0 || self.is_young(now) { Urgency::Due } else { Urgency::Rider }))
    }

    fn is_young(&self, now: Time) -> bool {
        now - self.started_at < YOUNG_FOR
    }

    fn is_own(&self) -> bool {
        matches!(self.role, Vantage::Producer(_))
    }

    fn route(&self, stripe: usize) -> Option<Route> {
        match &self.role {
            Vantage::Producer(_) => None,
            Vantage::Relay(parents) => parents.route(stripe % self.stripes),
        }
    }

    fn advertise(&self, slot: Slot, stripe: usize) -> Advertised {
        let Subtree { size, delay, .. } = self.subtrees[stripe];
        match self.route(stripe) {
            _ if stripe >= self.stripes => Advertised::Nothing,
            Some(route) if route.parent == slot => Advertised::Subscription { delay, size },
            Some(Route { distance, hops, .. }) => Advertised::Offer { distance, hops },
            None if self.roots(stripe).any(|root| root == slot) => {
                Advertised::Offer { distance: 0, hops: 0 }
            }
            None => Advertised::Nothing,
        }
    }

    fn measure_subtrees(&mut self, now: Time, links: &Slots<LinkCost>, lead_ms: u16) {
        (self.load, self.large_subtrees) = (0, 0);
        for (stripe, subtree) in self.subtrees[..self.stripes].iter_mut().enumerate() {
            (subtree.size, subtree.delay) = (1, lead_ms);
            for (slot, advert) in self.heard.iter() {
                // A follower's link has no cost: it is served from what is left, and counts for nothing.
                let (Advertised::Subscription { delay, size }, Some(link)) =
                    (advert.stripes[stripe], links.get(slot))
                else {
                    continue;
                };
                subtree.delay = subtree.delay.max(delay.saturating_add(link.delay));
                if size > 0 {
                    subtree.size = subtree.size.saturating_add(size);
                    subtree.had_child_at = now;
                    self.load = self.load.saturating_add(1);
                    let is_large = u8::from(size >= LARGE_SUBTREE);
                    self.large_subtrees = self.large_subtrees.saturating_add(is_large);
                }
            }
        }
    }

    /// The producer measures the tree delay by its first hops' subtrees, and relays take it from their
    /// parents. Both use the median stripe, which no one neighbour can move far.
    fn measure_tree_delay(&mut self, links: &Slots<LinkCost>) {
        let through = |root, stripe| match self.advertised(root, stripe) {
            Advertised::Subscription { delay, .. } => {
                Some(delay.saturating_add(links.get(root)?.delay))
            }
            _ => None,
        };
        let of_stripe = |stripe| match self.parent(stripe) {
            Some(parent) => Some(self.heard.get(parent)?.tree_delay),
            None => self.roots(stripe).filter_map(|root| through(root, stripe)).max(),
        };
        if let Some(delay) = median((0..self.stripes).filter_map(of_stripe))
            && (!self.is_own() || delay.abs_diff(self.tree_delay) > TREE_DELAY_STEP_MS)
        {
            self.tree_delay = delay.min(LONGEST_WAY_MS);
        }
    }
}
