//! Telling clients of heights that the mesh has moved past and that nobody offers.
//!
//! Where a header shows that there was a block, every copy is lost or its only holder is away: that
//! is a gap. The rest was skipped, unless a producer lost its disk before its header got out. Nobody
//! can tell those two apart, so a skip is reported too, as such. A block that turns up is delivered.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;

use super::Mesh;
use crate::block::Stage;
use crate::catalogue::State;
use crate::{Event, Suite};

/// A hole is reported once it is this old and unchanged: well inside the minute that a node has to
/// catch up. The hole below a far-future height shrinks with each honest block.
const REPORT_AFTER: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// An offer is only a neighbour's word. After this many tries in vain it no longer hides a hole.
const BELIEVE_FOR_TRIES: u32 = 3;
/// In this time a neighbour that holds a block says so twice, and one that has pieces sends some.
const OFFERED_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Holes {
    next_look: Time,
    /// By first and last height. One that an offer hides for a while does not start afresh.
    seen: BTreeMap<(u64, u64), Hole>,
}

struct Hole {
    first_seen: Time,
    last_seen: Time,
    is_reported: bool,
}

impl<S: Suite> Mesh<S> {
    pub(super) fn report_holes(&mut self, now: Time) {
        if now < self.holes.next_look || self.synced(now).is_err() {
            return;
        }
        self.holes.next_look = now + LOOK_EVERY;
        self.holes.seen.retain(|_, hole| now - hole.last_seen <= REPORT_AFTER);
        let frontier = self.catalogue.frontier(now);
        for (from, to) in self.find_holes() {
            let new = Hole { first_seen: now, last_seen: now, is_reported: false };
            let hole = self.holes.seen.entry((from, to)).or_insert(new);
            hole.last_seen = now;
            if !hole.is_reported && now - hole.first_seen >= REPORT_AFTER && to <= frontier {
                hole.is_reported = true;
                let named = self.catalogue.get(to + 1).map_or(to, |next| next.previous);
                let last_block = named.max(self.catalogue.before(to + 1)).max(from - 1);
                if last_block >= from {
                    self.events.push_back(Event::Gap { from, to: last_block });
                }
                if last_block < to {
                    self.events.push_back(Event::Skipped { from: last_block + 1, to });
                }
            }
        }
    }

    fn find_holes(&self) -> Vec<(u64, u64)> {
        let passed = self.catalogue.passed();
        let (mut edges, mut holes) = (Vec::new(), Vec::new());
        for listing in self.catalogue.newest_first() {
            let height = listing.header.height();
            match (height > passed, listing.delivered || self.is_within_reach(height)) {
                (true, true) => edges.push(height),
                // It is kept below the highest, and the heights around it have been seen to.
                (false, false) => holes.push((height, height)),
                _ => {}
            }
        }
        edges.push(passed);
        let apart = edges.windows(2).filter(|edges| edges[0] - edges[1] > 1);
        apart.map(|edges| (edges[1] + 1, edges[0] - 1)).chain(holes).collect()
    }

    /// Whether there was a block at this height, or may have been, and it cannot be had just now:
    /// no neighbour offers it, and no piece of it is coming. This is known long before the gap is
    /// reported, which waits in case the block turns up.
    pub fn is_unobtainable(&self, now: Time, height: u64) -> bool {
        let Some(next) = self.catalogue.at_or_above(height) else { return false };
        let has_existed = next.header.height() == height
            || (height <= next.previous && height <= self.catalogue.frontier(now));
        let is_coming = self.blocks.get(&height).is_some_and(|block| {
            block.stage != Stage::Gathering || now - block.progress_at < OFFERED_WITHIN
        });
        let is_offered = match self.catalogue.get(height) {
            Some(_) => self.is_within_reach(height),
            None => self.is_on_offer(height),
        };
        has_existed
            && !is_coming
            && !is_offered
            && now - next.listed_at >= OFFERED_WITHIN
            && self.synced(now).is_ok()
    }

    /// Whether there is reason to expect a listed block: this node has all of it, or a neighbour
    /// says that it has and has not been tried in vain too often.
    pub fn is_within_reach(&self, height: u64) -> bool {
        self.catalogue.get(height).is_some_and(|listing| {
            matches!(listing.state, State::Storing | State::Held)
                || (listing.failures < BELIEVE_FOR_TRIES && self.is_on_offer(height))
        })
    }
}
