//! Keeping [`Routes`] to the next few producers, by trading adverts with neighbours.

use std::time::Duration;

use rhizome_link::{PeerId, Time};

use super::Mesh;
use crate::Suite;
use crate::peer::Slot;
use crate::routes::Routes;
use crate::wire::{Advert, Frame, LANES};

/// How long routes to a producer are kept once it is neither expected nor sending.
const KEEP_ROUTES: Duration = Duration::from_secs(5);
/// The most producers that routes are kept for, counting unexpected ones.
const MAX_ROUTES: usize = 16;
/// The bits that one lane of an 8 MiB block takes at 30 % loss. Only ratios of prices matter.
const LANE_BITS: u32 = 108_000_000 / LANES as u32;
/// Relaying costs CPU too, so a node with wider links than this offers itself no cheaper.
const MOST_MBIT_OFFERED: u32 = 300;

impl<S: Suite> Mesh<S> {
    pub(super) fn hear_advert(&mut self, now: Time, slot: Slot, advert: Advert) {
        let Some((&producer, routes)) =
            self.routes.iter_mut().find(|(_, routes)| routes.is_for(&advert))
        else {
            return;
        };
        routes.hear(slot, advert);
        // A block is already on its way and offers have to stay ahead of it.
        let racing = routes.is_incomplete()
            && self
                .blocks
                .values()
                .any(|block| block.producer == producer && block.age(now).is_some());
        if racing {
            self.next_upkeep = self.next_upkeep.min(now + Duration::from_millis(3));
        }
    }

    /// Gets routes to a live block's producer, and from now on to those after it. An early block
    /// must neither turn the node away from the true next producers nor use up their room.
    pub(super) fn follow_live_block(&mut self, now: Time, producer: PeerId, height: u64) {
        let is_timely = producer == self.me || !self.catalogue.is_early(now, height);
        if is_timely {
            self.current_height = Some(height);
        }
        if is_timely || self.routes.len() < MAX_ROUTES / 2 {
            self.need_routes(now, producer);
        }
    }

    /// Makes sure that routes to this producer are being built.
    fn need_routes(&mut self, now: Time, producer: PeerId) {
        if let Some(routes) = self.routes.get_mut(&producer) {
            routes.needed_at = now;
        } else if self.config.tuning.offers && self.routes.len() < MAX_ROUTES {
            let key = &self.config.roster.member(producer).key;
            self.routes
                .insert(producer, Routes::new(now, key, producer == self.me, &self.config.tuning));
            self.next_upkeep = self.next_upkeep.min(now);
        }
    }

    pub(super) fn keep_routes(&mut self, now: Time) {
        let newest = || self.catalogue.newest_first().next().map(|listing| listing.header.height());
        let height = self.current_height.or_else(newest).unwrap_or(0);
        let expected = self.config.roster.upcoming(height, self.config.tuning.warm_producers);
        for &producer in &expected {
            self.need_routes(now, producer);
        }
        self.routes.retain(|_, routes| now - routes.needed_at < KEEP_ROUTES);

        let mbit = self.config.uplink_mbit.min(self.config.downlink_mbit);
        let lane_time = LANE_BITS / mbit.min(MOST_MBIT_OFFERED);
        let mut adverts = Vec::new();
        for (&producer, routes) in self.routes.iter_mut().filter(|(_, routes)| routes.is_due(now)) {
            if producer != self.me
                && let Some(one_way) = self.overlay.producer_delay(now, producer)
            {
                routes.set_range(one_way, &self.config.tuning);
            }
            let direct = self.peers.slot_of(producer);
            let changes =
                routes.review(now, &self.ways, direct, &self.config.tuning, &mut self.rng);
            self.counters.route_changes += changes as u64;
            for (slot, peer) in self.peers.iter() {
                adverts.extend(
                    routes.poll_advert(now, slot, lane_time).map(|advert| (peer.id, advert)),
                );
            }
        }
        if !adverts.is_empty() {
            self.tell_overlay(now, expected.is_empty());
        }
        for (peer, advert) in adverts {
            self.note(peer, &Frame::Advert(Box::new(advert)));
        }
    }

    /// Tells the overlay which neighbours matter, and whether any of them leads to a producer.
    fn tell_overlay(&mut self, now: Time, nothing_expected: bool) {
        for (slot, peer) in self.peers.iter() {
            let lanes = self.routes.values().map(|routes| routes.orders_with(slot));
            // Orders placed here are the neighbour's own word, and count for little.
            let worth: f32 =
                lanes.map(|(placed, served)| placed as f32 + served.min(4) as f32 / 2.0).sum();
            self.overlay.set_utility(peer.id, worth / (1.0 + peer.penalty));
        }
        let fed = nothing_expected || self.routes.values().any(|routes| routes.reaches_producer());
        let starved = self.trust.is_starved(now, fed);
        self.overlay.set_needs_route(now, starved);
    }
}
