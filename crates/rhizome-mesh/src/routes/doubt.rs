//! How far to believe a neighbour's advert.
//!
//! A distance cannot be checked, and a false one spreads: honest nodes pass it on, until whole trees
//! hang from the liar. But lanes enter a region by different paths, so an honest neighbour is the
//! best in only a few of them. Whoever looks best in many is marked up until it does not, and the
//! mark-up goes into the distance that this node offers in turn.
//!
//! Comparing neighbours fails once most of them repeat the lie. So distances are also held near the
//! one thing that can be measured: the delay straight to the producer.

use crate::Tuning;
use crate::overlay::MAX_NEIGHBOURS;
use crate::peer::Slots;
use crate::wire::{Advert, Entry, LANES};

use super::Way;

/// With fewer neighbours than this there is no majority to compare with.
const CROWD: usize = 4;
/// A distance this long lures nobody. Without a limit, a neighbour that really is the only way would
/// be marked up against the echo of its own offers for ever.
const NO_LURE_MS: u16 = 220;
/// No honest node in a crowd orders this many lanes from one neighbour.
const GREEDY: usize = LANES * 5 / 8;

/// In how many lanes a neighbour on trial is believed to offer the shortest route.
const TRIAL_LANES: usize = 1;

/// What a neighbour's conduct in past blocks has earned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Belief {
    Established,
    /// It is new, and has yet to serve a block.
    OnTrial,
    /// It has kept things back. No distance through it is short.
    Suspect,
}

/// What to add to each neighbour's offers, in milliseconds, so that none is the shortest in more
/// than `most_lanes` lanes.
pub(super) fn mark_ups(
    heard: &Slots<Advert>,
    ways: &Slots<Way>,
    tuning: &Tuning,
) -> [u16; MAX_NEIGHBOURS] {
    // For each lane, who offers the shortest route and by how much.
    let leaders: [_; LANES] = std::array::from_fn(|lane| {
        let (mut best, mut second, mut offers) = ((u16::MAX, 0), u16::MAX, 0);
        for (slot, advert) in heard.iter() {
            if let (Entry::Offer { distance, .. }, Some(way)) = (advert.lanes[lane], ways.get(slot))
                && way.belief != Belief::Suspect
            {
                let distance = way.reach(distance);
                second = second.min(distance.max(best.0));
                best = best.min((distance, slot));
                offers += 1;
            }
        }
        (best.1, if offers >= CROWD { second - best.0 } else { 0 })
    });
    std::array::from_fn(|slot| {
        let mut leads = leaders.map(|(leader, lead)| if leader == slot { lead } else { 0 });
        let place = match ways.get(slot).map(|way| (way.belief, way.lag)) {
            Some((Belief::OnTrial, _)) => TRIAL_LANES,
            Some((_, Some(0))) => tuning.timed_lanes,
            _ => tuning.believed_lanes,
        }
        .min(LANES - 1);
        *leads.select_nth_unstable_by(place, |a, b| b.cmp(a)).1
    })
}

/// The distances that are plausible here, given the delay straight to the producer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Plausible {
    least: u16,
    /// An offer this long lures nobody, and is not marked up further.
    usual: u16,
}

impl Plausible {
    pub const UNKNOWN: Plausible = Plausible { least: 0, usual: NO_LURE_MS };

    pub fn new(direct_ms: f32, tuning: &Tuning) -> Plausible {
        // In steps, because every change runs down the trees.
        let direct_ms = (direct_ms.min(NO_LURE_MS.into()) / 4.0).round() * 4.0;
        let least =
            (direct_ms * tuning.least_share + (direct_ms * tuning.least_extra).min(40.0)) as u16;
        Plausible { least, usual: (direct_ms + tuning.doubt_ms) as u16 }
    }

    /// An offer, as this node believes it. One that is too short is lifted only most of the way, so
    /// that shorter stays shorter.
    pub fn believe(self, distance: u16, mark_up: u16, belief: Belief) -> u16 {
        if belief == Belief::Suspect {
            return distance.max(400);
        }
        let distance = distance + self.least.saturating_sub(distance) * 7 / 8;
        distance.saturating_add(mark_up).min(self.usual).max(distance)
    }
}

/// Makes leaves of the orders of a neighbour that orders most lanes. It is still served, but last,
/// and its claims about whom it feeds go no further.
pub(super) fn deflate_orders(advert: &mut Advert, neighbours: usize) {
    let is_order = |entry: &Entry| matches!(entry, Entry::Order { .. });
    if neighbours >= CROWD && advert.lanes.iter().filter(|entry| is_order(entry)).count() >= GREEDY
    {
        for entry in advert.lanes.iter_mut().filter(|entry| is_order(entry)) {
            *entry = Entry::Order { tail: 0, size: 0 };
        }
    }
}
