//! Tells the gaps that may have had blocks from those that are only unused heights. Clients hear of both.
//!
//! Among several producers no header vouches for a skip, so every *hole* between two blocks is a gap. A chain that
//! packs rounds into its heights has one before each block. Operators hear only of the holes that most neighbours
//! did not have too. That is hearsay, so it decides a log line and a metric, and no answer.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::names::Height;

use crate::inventories::Inventories;

const REVIEW_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Holes {
    /// By a block's height: the height that most neighbours listed just below it.
    shared: BTreeMap<Height, Height>,
    review_at: Time,
}

impl Holes {
    /// Notes the holes between these falling `heights` that most neighbours have too, before the neighbours prune them.
    pub fn review(
        &mut self,
        now: Time,
        heights: impl Iterator<Item = Height> + Clone,
        inventories: &Inventories,
    ) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        self.shared = self.shared.split_off(&heights.clone().last().unwrap_or(Height::MAX));
        for (above, below) in heights.clone().zip(heights.skip(1)) {
            if below < above.below()
                && !self.shared.contains_key(&above)
                && inventories.do_most_list_in_a_row(above, below)
            {
                self.shared.insert(above, below);
            }
        }
    }

    /// Whether most neighbours had no block between the `floor` and a block's `height` either.
    pub fn is_shared(&self, floor: Height, height: Height) -> bool {
        self.shared.get(&height).is_some_and(|&below| below <= floor)
    }
}
