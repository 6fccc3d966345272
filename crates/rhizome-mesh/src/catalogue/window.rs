//! Which blocks a node keeps, and what becomes of the heights that it lets go.
//!
//! It keeps the highest `retain` blocks. Where the roster deals each height to one producer, that
//! producer could fill all those places with its future turns. So below them lies a reserve for the
//! others, and a block that leaves closes the lower heights of its own producer only.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;

use super::{Catalogue, Listing, State};
use crate::{Event, Owner, Pruned};

/// A producer may take one more place in the reserve while it holds fewer than this many for each
/// that is still free. One alone leaves a ninth to the rest.
const SHARE_PER_FREE_PLACE: usize = 8;
/// For this long after its last new header, a producer is taken to be at work on its next height.
const AT_WORK_FOR: Duration = Duration::from_secs(15);
/// Headers that are asked for come in any order, and take about this long to fill the window.
const FILLS_WITHIN: Duration = Duration::from_secs(2);
/// A step between two heights beyond which the later is in the far future.
const LEAP: u64 = 1 << 32;

/// The most blocks that are kept, the reserve included.
pub(crate) fn capacity(retain: usize) -> usize {
    retain + retain * 3 / 4
}

/// Is asked about each block from the highest down, and says whether it has a place.
pub(super) fn places(retain: usize) -> impl FnMut(Owner) -> bool {
    let (mut taken, mut shares) = (0, BTreeMap::new());
    move |owner| {
        let share: &mut usize = shares.entry(owner).or_default();
        let (reserve, free) = (capacity(retain) - retain, capacity(retain) - taken);
        let has_place = taken < retain || *share < reserve.min(free * SHARE_PER_FREE_PLACE);
        *share += usize::from(has_place);
        taken += usize::from(has_place);
        has_place
    }
}

impl Catalogue {
    /// Drops the listings that have no place, and returns their heights. `events` gets the gaps
    /// and then the blocks to be pruned, so that no crash leaves a floor above a silent gap.
    pub fn trim(&mut self, now: Time, me: [u8; 32], events: &mut impl Extend<Event>) -> Vec<u64> {
        let leaving = self.leaving();
        let mut gaps = Vec::new();
        for &height in leaving.iter().filter(|height| !self.listings[height].delivered) {
            gaps.extend((height <= self.passed).then_some((height, height)));
            self.highest_missed = self.highest_missed.max(height);
        }
        self.pass(now, &leaving, &mut gaps);
        events.extend(gaps.into_iter().map(|(from, to)| Event::Gap { from, to }));

        for &height in &leaving {
            let Some(listing) = self.listings.remove(&height) else { continue };
            let owner = self.owner(&listing);
            let on_disk = listing.delivered || listing.header.fields().producer == me;
            self.close(owner, height, on_disk);
            events.extend(on_disk.then_some(Event::Prune(Pruned {
                height,
                owner,
                passed: self.passed,
            })));
            self.version += 1;
        }
        self.ceiling = self.find_ceiling();
        leaving
    }

    /// Lowest first.
    fn leaving(&self) -> Vec<u64> {
        if self.listings.len() <= self.retain && self.listings.range(..=self.floor).count() == 0 {
            return Vec::new();
        }
        let mut has_place = places(self.retain);
        let listed = self.listings.iter().rev();
        let mut leaving: Vec<_> =
            listed.filter(|&(&h, it)| h <= self.floor || !has_place(self.owner(it))).collect();
        leaving.reverse();
        // The disk has the last word on a block that it has been given, so no floor may pass that.
        let mut waiting = Vec::new();
        leaving.retain(|(_, listing)| {
            waiting.extend((listing.state == State::Storing).then(|| self.owner(listing)));
            !waiting.contains(&self.owner(listing))
        });
        leaving.into_iter().map(|(&height, _)| height).collect()
    }

    /// Moves `passed` up to the highest `retain` blocks, and notes what was missed on the way.
    fn pass(&mut self, now: Time, leaving: &[u64], gaps: &mut Vec<(u64, u64)>) {
        let Some((&edge, at_edge)) = self.listings.iter().nth_back(self.retain - 1) else { return };
        let shared = self.owner(at_edge) == Owner::Anyone;
        if edge <= self.passed || (!shared && now - at_edge.listed_at < FILLS_WITHIN) {
            return;
        }
        let frontier = self.frontier(now);
        for (&height, listing) in self.listings.range(self.passed + 1..=edge) {
            if height > frontier {
                break;
            }
            let leaves = leaving.binary_search(&height).is_ok();
            let previous =
                listing.header.fields().previous.max(self.highest_missed).min(height - 1);
            let lost = if leaves && !listing.delivered { height } else { previous };
            if lost > self.passed {
                let from = gaps.pop_if(|gap| gap.1 == self.passed);
                gaps.push((from.map_or(self.passed + 1, |gap| gap.0), lost));
            }
            if height == edge || (shared && !leaves) {
                self.passed = self.passed.max(previous);
                break;
            }
            self.passed = height;
        }
        if shared {
            self.floor = self.floor.max(self.passed);
        }
    }

    /// Above this height a block may be still to come, however far one producer has run ahead: it
    /// is the newest of any other that is at work.
    pub fn frontier(&self, now: Time) -> u64 {
        let leader = self.newest_first().next().map(|listing| self.owner(listing));
        let at_work = |listing: &&Listing| {
            Some(self.owner(listing)) != leader && now - listing.listed_at < AT_WORK_FOR
        };
        self.newest_first().find(at_work).map_or(u64::MAX, |listing| listing.header.height())
    }

    /// Refuses an owner's heights up to this one from now on.
    pub(super) fn close(&mut self, owner: Owner, height: u64, on_disk: bool) {
        if let Owner::Producer(key) = owner {
            let floor = self.floors.entry(key).or_default();
            floor.listed = floor.listed.max(height);
            floor.on_disk = floor.on_disk.max(if on_disk { height } else { 0 });
        }
        // A new roster may have dealt the past to others, who must not get it delivered again.
        if owner == Owner::Anyone || (on_disk && self.roster.owner_of(height) != owner) {
            self.floor = self.floor.max(height);
        }
    }

    /// Where the far future begins, if all producers share one floor, the far future has had its
    /// share of the window and some producer has not followed the others there. More of it would
    /// push that producer's next heights under the floor.
    pub(super) fn find_ceiling(&self) -> u64 {
        let listings = &self.listings;
        let mut steps = listings.keys().zip(listings.keys().skip(1));
        let leap = steps.find(|&(near, far)| far - near > LEAP);
        let Some((&near, &far)) = leap.filter(|_| !self.roster.deals_heights()) else {
            return u64::MAX;
        };
        let producer = |(_, listing): (_, &Listing)| listing.header.fields().producer;
        let ahead: Vec<_> = listings.range(far..).map(producer).collect();
        let left_behind = listings.range(..far).map(producer).any(|key| !ahead.contains(&key));
        if left_behind && ahead.len() >= self.retain / 4 { near + LEAP } else { u64::MAX }
    }
}
