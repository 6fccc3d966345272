//! Tells the gaps that may have had blocks from those that are only unused heights. Clients hear of both.
//!
//! Among several producers no header vouches for a skip, so every *hole* between two blocks is a gap. A chain that
//! packs rounds into its heights has one before each block. Operators hear only of the holes that most neighbours
//! did not have too. That is hearsay, so it decides a log line and a metric, and no answer.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;

use super::{Entry, Table};
use crate::backend::Backend;
use crate::inventories::Inventories;
use crate::names::Height;

const REVIEW_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Holes {
    /// By a block's height: the height that most neighbours listed just below it.
    shared: BTreeMap<Height, Height>,
    review_at: Time,
}

impl<B: Backend> Table<B> {
    /// Notes the holes that most neighbours have too, before the neighbours prune them.
    pub(super) fn review_holes(&mut self, now: Time, inventories: &Inventories) {
        if now < self.holes.review_at {
            return;
        }
        self.holes.review_at = now + REVIEW_EVERY;
        self.holes.shared = self.holes.shared.split_off(&self.floor.plus(1));
        let heights = self.newest_first().map(Entry::height);
        let is_news = |&(above, below): &(Height, Height)| {
            below < above.below()
                && !self.holes.shared.contains_key(&above)
                && inventories.do_most_list_in_a_row(above, below)
        };
        let shared: Vec<_> = heights.clone().zip(heights.skip(1)).filter(is_news).collect();
        self.holes.shared.extend(shared);
    }

    /// Whether the heights between the floor and an entry seem to have had no block.
    pub(super) fn seems_unused_below(&self, entry: &Entry<B>) -> bool {
        let height = entry.height();
        let is_shared = self.holes.shared.get(&height).is_some_and(|&below| below <= self.floor);
        // Neighbours prune while a node restarts, so nothing can be learnt of the oldest recovered holes.
        (is_shared || entry.is_recovered) && self.roster.sole_producer(height.0).is_none()
    }
}
