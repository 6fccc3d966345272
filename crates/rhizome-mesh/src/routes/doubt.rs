//! How far to believe a neighbour's advert.
//!
//! A distance cannot be checked, and a false one spreads: honest nodes pass it on, until whole trees
//! hang from the liar. But every node can measure its delay straight to the producer, and no route
//! through relays is as quick as that. So a liar can at best seem as good as the best honest relay,
//! and only until a block has shown what it is: see [`lag`](super::lag).

use super::Way;
use crate::Tuning;
use crate::wire::{Advert, Entry, LANES};

/// With fewer neighbours than this there is no majority to compare with.
const CROWD: usize = 4;
/// No honest node in a crowd orders this many lanes from one neighbour.
const GREEDY: usize = LANES * 5 / 8;
/// A producer that seems farther than this, in milliseconds, has only been slow to answer.
const MAX_DIRECT_MS: f32 = 220.0;
/// The least that relays add to the direct delay, as a share of it. Near the producer it is little.
const DETOUR_SHARE: f32 = 0.3;
/// The same for most of one relay's lanes, and what is added to that even next door.
const USUAL_DETOUR_SHARE: f32 = 0.7;
const USUAL_DETOUR_MS: f32 = 30.0;
/// Mark-ups come in steps, because every change runs down the trees.
const MARK_UP_STEP_MS: u16 = 8;
/// Longer than any honest route, from any producer.
const LAST_RESORT_MS: u16 = 400;

/// What a neighbour's conduct in past blocks has earned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Belief {
    Established,
    /// It is new, and has yet to serve a block.
    OnTrial,
    /// It has kept things back.
    Suspect,
}

/// The shortest distances that are believed here, in milliseconds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Plausible {
    established: u16,
    on_trial: u16,
    /// For all but the best quarter of one neighbour's lanes.
    usual: u16,
}

impl Plausible {
    pub fn new(direct_ms: f32, tuning: &Tuning) -> Plausible {
        // In steps, because every change runs down the trees.
        let direct_ms = (direct_ms.min(MAX_DIRECT_MS) / 4.0).round() * 4.0;
        let detour_ms = (direct_ms * DETOUR_SHARE).min(tuning.detour_ms);
        Plausible {
            established: (direct_ms + detour_ms) as u16,
            usual: (direct_ms
                + (USUAL_DETOUR_MS + direct_ms * USUAL_DETOUR_SHARE).min(tuning.usual_detour_ms))
                as u16,
            on_trial: (direct_ms + tuning.trial_detour_ms) as u16,
        }
    }

    /// What to add to all of a neighbour's offers. Lanes take different paths, so an honest relay is
    /// close to the best in only a few of them.
    pub fn mark_up(self, advert: &Advert, way: &Way) -> u16 {
        let mut distances = advert.lanes.map(|entry| match entry {
            Entry::Offer { distance, .. } => way.reach(distance),
            _ => u16::MAX,
        });
        let excess = self.usual.saturating_sub(*distances.select_nth_unstable(LANES / 4).1);
        excess / MARK_UP_STEP_MS * MARK_UP_STEP_MS
    }

    /// A distance through a neighbour, as this node believes it. One that is too short is lifted only
    /// most of the way, so that shorter stays shorter.
    pub fn believe(self, distance: u16, belief: Belief) -> u16 {
        let least = match belief {
            Belief::Established => self.established,
            Belief::OnTrial => self.on_trial,
            Belief::Suspect => LAST_RESORT_MS,
        };
        distance + least.saturating_sub(distance) * 7 / 8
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

#[cfg(test)]
mod tests {
    use super::*;

    const NEAR: Way = Way { delay: 12, handicap: 0.0, belief: Belief::Established, lag: 0 };

    /// The best lane as believed 100 ms from the producer, if so many are offered at no distance.
    fn best_with_lies_in(lanes: usize) -> u16 {
        let offer = |lane| Entry::Offer { distance: if lane < lanes { 0 } else { 200 }, hops: 1 };
        let lanes = std::array::from_fn(offer);
        let advert =
            Advert { producer: [0; 8], load: 0, trunks: 0, lane_time: 1, horizon: 0, lanes };
        let plausible = Plausible::new(100.0, &Tuning::default());
        plausible.believe(NEAR.reach(0) + plausible.mark_up(&advert, &NEAR), NEAR.belief)
    }

    #[test]
    fn no_lane_beats_the_direct_delay_and_most_lanes_cannot_come_near_it() {
        assert!((100..140).contains(&best_with_lies_in(4)));
        assert!(best_with_lies_in(LANES) > 180);
    }
}
