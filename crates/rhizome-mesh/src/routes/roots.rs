//! How the producer picks the one neighbour that it hands each lane to.

use std::time::Duration;

use rhizome_link::Time;

use super::{Belief, Way};
use crate::Tuning;
use crate::overlay::MAX_NEIGHBOURS;
use crate::peer::{Slot, SlotSet, Slots};
use crate::wire::{Advert, Entry, LANES};

/// How long a root has to pass a lane on to some other neighbour of the producer.
const ECHO_WITHIN: Duration = Duration::from_millis(2000);
/// What it counts against a root that it did not, in milliseconds.
const SILENCE_MS: f32 = 300.0;

/// What it counts against a root that it has too many lanes.
const CROWDED_MS: f32 = 100.0;
/// What each lane counts against a root that is on trial. One lane that fails holds up a block.
const TRIAL_MS: f32 = 60.0;
/// So a suspect gets none, however near it is and however many the others have.
const LAST_RESORT_MS: f32 = 1000.0;

#[derive(Default)]
pub(super) struct Roots {
    /// Each lane's root, and when the lane was last seen to get beyond it.
    lanes: [Option<(Slot, Time)>; LANES],
    silent: SlotSet,
}

impl Roots {
    pub fn of(&self, lane: usize) -> Option<Slot> {
        self.lanes[lane].map(|root| root.0)
    }

    pub fn forget(&mut self, slot: Slot) {
        self.silent.set(slot, false);
        for root in &mut self.lanes {
            root.take_if(|root| root.0 == slot);
        }
    }

    /// Deals the lanes round the nearer neighbours, moving as few as it can. Returns how many.
    pub fn review(
        &mut self,
        now: Time,
        ways: &Slots<Way>,
        heard: &Slots<Advert>,
        tuning: &Tuning,
    ) -> usize {
        let mut counts = [0.0f32; MAX_NEIGHBOURS];
        for (lane, root) in self.lanes.iter_mut().enumerate() {
            let Some((root, echoed_at)) = root else { continue };
            counts[*root] += 1.0;
            let offers = |advert: &Advert| matches!(advert.lanes[lane], Entry::Offer { .. });
            let taken = heard
                .get(*root)
                .is_some_and(|advert| matches!(advert.lanes[lane], Entry::Order { .. }));
            let echoed = heard.iter().any(|(slot, advert)| slot != *root && offers(advert));
            if taken && (echoed || ways.len() < 2) {
                *echoed_at = now;
            } else if now - *echoed_at > ECHO_WITHIN {
                self.silent.set(*root, true);
            }
        }

        let silent = self.silent;
        let cost = |slot: Slot, way: &Way, lanes: f32| {
            // A slow uplink has room for fewer trunks.
            let slowness = heard.get(slot).map_or(1.0, |advert| advert.lane_time as f32 / 11_000.0);
            let silence =
                if silent.contains(slot) || heard.get(slot).is_none() { SILENCE_MS } else { 0.0 };
            let crowded = if lanes > tuning.root_lanes as f32 { CROWDED_MS } else { 0.0 };
            let doubt = match way.belief {
                Belief::Established => 0.0,
                Belief::OnTrial => TRIAL_MS * lanes,
                Belief::Suspect => LAST_RESORT_MS,
            };
            f32::from(way.delay)
                + crowded
                + way.handicap
                + silence
                + doubt
                + lanes * tuning.root_step_ms * slowness.max(1.0)
        };
        let mut moved = 0;
        for root in &mut self.lanes {
            let offers = ways.iter().map(|(slot, way)| (slot, cost(slot, way, counts[slot] + 1.0)));
            let Some((best, best_cost)) = offers.min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
            let current =
                root.and_then(|(slot, _)| Some(cost(slot, ways.get(slot)?, counts[slot])));
            if current.is_none_or(|current| best_cost + tuning.root_step_ms / 2.0 < current) {
                if let Some((old, _)) = root.replace((best, now)) {
                    counts[old] -= 1.0;
                }
                counts[best] += 1.0;
                moved += 1;
            }
        }
        moved
    }
}
