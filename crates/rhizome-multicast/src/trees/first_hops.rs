//! How the producer picks the one neighbour that it sends each stripe to: the stripe's first hop.
//!
//! This is a greedy assignment. Each stripe goes to the neighbour for which `delay + handicap + n ×
//! step` is least, `n` being the stripes that it would then have. The handicap does not count against a
//! neighbour's first stripe. So a penalty shifts load, but leaves the traffic by which an honest
//! neighbour clears it, and a hostile one earns its replacement.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::wire::{Advert, Advertised, STRIPES};

use super::link_cost::{LinkCost, step_ms};
use crate::slot::{PerSlot, Slot, Slots};

/// A neighbour with more stripes than this is crowded.
const MOST_STRIPES: f32 = 5.0;
/// Added to the cost of a crowded neighbour.
const CROWDED_MS: f32 = 100.0;
/// A first hop has this long to pass its stripe on, which shows when another neighbour of the
/// producer offers that stripe. If none does, the first hop is *silent*.
const ECHO_WITHIN: Duration = Duration::from_secs(2);
/// A first hop that was silent is tried again after this long.
const SILENT_FOR: Duration = Duration::from_secs(30);
/// Added to the cost of a silent first hop, and of a neighbour that has sent no advert.
const SILENT_MS: f32 = 300.0;

#[derive(Default)]
pub(super) struct FirstHops {
    /// Each stripe's first hop, and when the stripe was last seen to get beyond it.
    stripes: [Option<(Slot, Time)>; STRIPES],
    silent_until: PerSlot<Time>,
}

impl FirstHops {
    pub fn of(&self, stripe: usize) -> Option<Slot> {
        self.stripes[stripe].map(|(slot, _)| slot)
    }

    pub fn forget(&mut self, slot: Slot) {
        self.silent_until[slot] = Time::ZERO;
        for first_hop in &mut self.stripes {
            first_hop.take_if(|(holder, _)| *holder == slot);
        }
    }

    /// Shares the stripes among the nearer neighbours, moving as few as it can. Returns how many
    /// stripes got a new first hop.
    pub fn review(&mut self, now: Time, links: &Slots<LinkCost>, heard: &Slots<Advert>) -> usize {
        let mut counts = PerSlot::<f32>::default();
        for (stripe, first_hop) in self.stripes.iter_mut().enumerate() {
            let Some((holder, echoed_at)) = first_hop else { continue };
            counts[*holder] += 1.0;
            let offers =
                |advert: &Advert| matches!(advert.stripes[stripe], Advertised::Offer { .. });
            let taken =
                heard.get(*holder).is_some_and(|advert| advert.stripes[stripe].is_subscription());
            let echoed = heard.iter().any(|(slot, advert)| slot != *holder && offers(advert));
            if taken && (echoed || links.len() < 2) {
                *echoed_at = now;
            } else if now - *echoed_at > ECHO_WITHIN {
                self.silent_until[*holder] = now + SILENT_FOR;
            }
        }

        let silent_until = self.silent_until;
        let cost = |slot: Slot, link: &LinkCost, stripes: f32| {
            let is_silent = now < silent_until[slot] || link.stripe_time.is_none();
            let silence = if is_silent { SILENT_MS } else { 0.0 };
            let crowding = if stripes > MOST_STRIPES { CROWDED_MS } else { 0.0 };
            let handicap = if stripes > 1.0 { link.handicap } else { 0.0 };
            f32::from(link.delay)
                + crowding
                + handicap
                + silence
                + stripes * step_ms(link.stripe_time.unwrap_or(0))
        };
        let mut moved = 0;
        for first_hop in &mut self.stripes {
            let costs =
                links.iter().map(|(slot, link)| (slot, cost(slot, link, counts[slot] + 1.0)));
            let Some((best, best_cost)) = costs.min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
            let current =
                first_hop.and_then(|(slot, _)| Some(cost(slot, links.get(slot)?, counts[slot])));
            if current.is_none_or(|current| best_cost + step_ms(0) / 2.0 < current) {
                if let Some((old, _)) = first_hop.replace((best, now)) {
                    counts[old] -= 1.0;
                }
                counts[best] += 1.0;
                moved += 1;
            }
        }
        moved
    }
}
