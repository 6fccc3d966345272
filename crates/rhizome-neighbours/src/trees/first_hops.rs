//! How the producer picks the neighbours that it sends each stripe to: its first hop, and any further roots.
//!
//! This is a greedy assignment. Each stripe goes to the neighbour for which `delay + penalty + n ×
//! step` is least, `n` being the stripes that it would then have. A lack of stake adds to that.
//!
//! A stripe's further roots should lie in other parts of the world. The producer knows only delays, so
//! each of them is sought at a quantile of the neighbours' delays.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_overlay::MAX_NEIGHBOURS;
use rhizome_wire::wire::{Advert, Advertised, STRIPES};

use super::link_cost::LinkCost;
use super::plausibility::LONGEST_WAY_MS;
use crate::slot::{PerSlot, Slot, Slots};

/// The interval at which an unchanged advert is sent again.
pub(super) const REFRESH: Duration = Duration::from_secs(1);

/// Added to the cost of a neighbour that has over twice its share of the stripes, among a full set.
const CROWDED_MS: f32 = 100.0;
/// A first hop has two refreshes of the adverts to pass its stripe on, which shows when another neighbour of
/// the producer offers that stripe. If none does, the first hop is *silent* for this long. It then seems
/// farther by the longest way down a tree, as does a neighbour that has sent no advert.
const SILENT_FOR: Duration = Duration::from_secs(30);

pub(super) struct FirstHops {
    stripes: usize,
    /// Each stripe's first hop, then each one's second root, and so on. With each is the time at which the
    /// stripe was last seen to get beyond it.
    seats: [Option<(Slot, Time)>; STRIPES],
    silent_until: PerSlot<Time>,
}

impl FirstHops {
    pub fn new(stripes: usize) -> FirstHops {
        FirstHops { stripes, seats: [None; STRIPES], silent_until: PerSlot::default() }
    }

    pub fn of(&self, stripe: usize) -> impl Iterator<Item = Slot> {
        self.seats[stripe..].iter().step_by(self.stripes).flatten().map(|&(slot, _)| slot)
    }

    pub fn forget(&mut self, slot: Slot) {
        self.silent_until[slot] = Time::ZERO;
        for seat in &mut self.seats {
            seat.take_if(|(holder, _)| *holder == slot);
        }
    }

    /// Shares the stripes among the nearer neighbours, each to so many `roots`, moving as few as it can.
    /// Returns how many roots are new.
    pub fn review(
        &mut self,
        now: Time,
        roots: usize,
        links: &Slots<LinkCost>,
        heard: &Slots<Advert>,
    ) -> usize {
        let mut counts = PerSlot::<f32>::default();
        let roots = roots.min(STRIPES / self.stripes);
        self.seats[roots * self.stripes..].fill(None);
        for (stripe, seat) in (0..self.stripes).cycle().zip(&mut self.seats) {
            let Some((holder, echoed_at)) = seat else { continue };
            counts[*holder] += 1.0;
            let offers =
                |advert: &Advert| matches!(advert.stripes[stripe], Advertised::Offer { .. });
            let taken =
                heard.get(*holder).is_some_and(|advert| advert.stripes[stripe].is_subscription());
            let echoed = heard.iter().any(|(slot, advert)| slot != *holder && offers(advert));
            if taken && (echoed || links.len() <= roots) {
                *echoed_at = now;
            } else if now - *echoed_at > REFRESH * 2 {
                self.silent_until[*holder] = now + SILENT_FOR;
            }
        }

        let silent_until = self.silent_until;
        let cost = |slot: Slot, link: &LinkCost, stripes: f32, best_delay: u16| {
            let is_silent = now < silent_until[slot] || link.stripe_time.is_none();
            let silence = if is_silent { f32::from(LONGEST_WAY_MS) } else { 0.0 };
            let is_crowded = stripes as usize * MAX_NEIGHBOURS > 2 * STRIPES;
            let crowding = if is_crowded { CROWDED_MS } else { 0.0 };
            f32::from(link.delay.abs_diff(best_delay))
                + crowding
                + link.penalty
                + silence
                + link.low_stake
                + stripes * link.first_hop_step_ms(is_crowded)
        };
        let mut delays = Vec::from_iter(links.values().map(|link| link.delay));
        delays.sort_unstable();
        let mut moved = 0;
        for seat in 0..roots.min(links.len()) * self.stripes {
            let (rank, stripe) = (seat / self.stripes, seat % self.stripes);
            let delay =
                if rank == 0 { 0 } else { delays[(2 * rank + 1) * delays.len() / (2 * roots)] };
            let free = links.iter().filter(|&(slot, _)| self.of(stripe).all(|root| root != slot));
            let costs =
                free.map(|(slot, link)| (slot, cost(slot, link, counts[slot] + 1.0, delay)));
            let Some((best, best_cost)) = costs.min_by(|a, b| a.1.total_cmp(&b.1)) else {
                continue;
            };
            let current = self.seats[seat]
                .and_then(|(slot, _)| Some(cost(slot, links.get(slot)?, counts[slot], delay)));
            let margin = links.get(best).map_or(0.0, LinkCost::first_hop_margin_ms);
            if current.is_none_or(|current| best_cost + margin < current) {
                if let Some((old, _)) = self.seats[seat].replace((best, now)) {
                    counts[old] -= 1.0;
                }
                counts[best] += 1.0;
                moved += 1;
            }
        }
        moved
    }
}
