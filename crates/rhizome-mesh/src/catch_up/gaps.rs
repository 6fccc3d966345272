//! Telling clients of heights that the mesh has moved past and that nobody offers.
//!
//! Where a header shows that there was a block, every copy is lost or its only holder is away: that
//! is a gap. The rest was skipped, unless a producer lost its disk before its header got out. Nobody
//! can tell those two apart, so a skip is reported too, as such. A block that turns up is delivered.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;

use super::missing::Missing;
use crate::backend::Backend;
use crate::event::Event;

/// A range of missing heights is reported once it is this old and unchanged: well inside the minute
/// that a node has to catch up.
const REPORT_AFTER: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_secs(1);

struct Seen {
    first: Time,
    last: Time,
    is_reported: bool,
}

#[derive(Default)]
pub(crate) struct Gaps {
    next_look: Time,
    skipped_through: u64,
    /// The missing ranges, by their first height, last block and last height. Each is remembered for
    /// a while after it was last seen missing, so that a passing offer of its blocks does not restart
    /// its wait.
    ranges: BTreeMap<(u64, u64, u64), Seen>,
}

impl Gaps {
    /// The highest height that has been reported as skipped.
    pub fn skipped_through(&self) -> u64 {
        self.skipped_through
    }

    /// The gaps and skips that are due.
    pub fn report<B: Backend>(&mut self, missing: &Missing<'_, B>) -> Vec<Event> {
        let mut events = Vec::new();
        let &Missing { now, window, inventories, .. } = missing;
        if now < self.next_look || inventories.synced(now).is_err() {
            return events;
        }
        self.next_look = now + LOOK_EVERY;
        self.ranges.retain(|_, seen| now - seen.last <= REPORT_AFTER);
        for (from, to) in missing.ranges() {
            let named = window.get(to + 1).map_or(to, |next| next.previous);
            let last_block = named.max(window.before(to + 1)).max(from - 1);
            let new = Seen { first: now, last: now, is_reported: false };
            let seen = self.ranges.entry((from, last_block, to)).or_insert(new);
            seen.last = now;
            if !seen.is_reported && now - seen.first >= REPORT_AFTER {
                seen.is_reported = true;
                if last_block >= from {
                    events.push(Event::Gap { from, to: last_block });
                }
                if last_block < to {
                    self.skipped_through = self.skipped_through.max(to);
                    events.push(Event::Skipped { from: last_block + 1, to });
                }
            }
        }
        events
    }
}
