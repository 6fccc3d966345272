//! Lets a full window wait for an old block that is only moments away.
//!
//! On a fast chain, newer blocks fill the disk's places within a few round trips of a return. One lost packet would then
//! make a gap. So small blocks that are whole wait in memory, where they are still relayed, until the *straggler* has come.
//!
//! Invariant: only a block that most neighbours offer holds others back, and for at most [`WAIT`] from its header.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::names::Height;

use super::Table;
use super::retention::{self, SPARE_FILES};
use crate::inventories::Inventories;

const WAIT: Duration = Duration::from_secs(12);
/// Memory has room for the blocks of that time only if they are small.
const MAX_BYTES: usize = 256 << 10;

impl Table {
    /// The lowest height of a straggler. Its header may be among those that are still coming.
    pub(super) fn find_straggler(&self, now: Time, inventories: &Inventories) -> Option<Height> {
        if !retention::serves_catch_up(self) {
            return None;
        }
        let mut missed = self.within(Height::ZERO..=Height::MAX).filter(|entry| {
            entry.was_missed
                && !entry.is_recovered
                && now - entry.listed_at < WAIT
                && entry.header.block_len() <= MAX_BYTES
        });
        missed.find_map(|entry| {
            let unlisted = Some(entry.header.fields().previous).filter(|&at| self.lacks(at));
            let is_coming = entry.is_lacking() && !entry.is_with_host() && !entry.is_spoilt();
            (unlisted.into_iter().chain(is_coming.then(|| entry.height())))
                .find(|&height| inventories.do_most_offer(height))
        })
    }

    /// Whether a whole block must leave the disk's last places to older ones.
    pub(super) fn waits_for_straggler(&self, height: Height) -> bool {
        let ceiling = retention::ceiling(self);
        let Some(oldest) = self.straggler.filter(|&oldest| oldest < height && height <= ceiling)
        else {
            return false;
        };
        let entries = self.within(oldest.plus(1)..=ceiling).filter(|entry| entry.counts());
        let older = entries.clone().filter(|entry| entry.height() < height && !entry.is_on_disk());
        let places = entries.filter(|entry| entry.is_on_disk()).count()
            + (1 + older.count()).min(SPARE_FILES);
        places >= self.retain + SPARE_FILES
            && self.listed(height).is_some_and(|entry| !entry.is_on_disk())
    }
}
