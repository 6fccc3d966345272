//! The blocks that a node takes on the witnesses' word, because its own position has no place for them.
//!
//! The position bounds what a producer can make a node store. A block that over a third of the witnesses hold has passed
//! that bound at an honest one, so a node may fetch it wherever its own position is. See `journal/witnessed.md`.
//!
//! Invariants:
//! - The witnesses' word enters no height. A node goes no higher than most of them have, so none leads another on.
//! - Such a block pushes an older one out only if most witnesses have given that up, and never past the host's position.

use std::collections::BTreeSet;

use rhizome_wire::names::Height;

use super::{Entry, Table};

/// What the witnesses' latest answers to polls show.
#[derive(Default)]
pub(crate) struct Witnessed {
    /// A window of the heights that over a third hold, up to `newest` or the node's own horizon.
    pub heights: BTreeSet<Height>,
    /// Most hold a block at or above this height.
    pub newest: Height,
    /// Most list no height up to this one any more.
    pub floor: Height,
}

impl Table {
    /// Takes in the witnesses' word, or none if the position has places for all that they hold. Returns whether a
    /// further header may enter.
    pub fn follow_witnesses(&mut self, witnessed: Witnessed) -> bool {
        let needs_word = |height: &Height| match self.listed(*height) {
            Some(_) if self.is_in_tail(*height) => false,
            Some(entry) => !entry.is_entered && self.witnessed.heights.contains(height),
            None => witnessed.heights.contains(height) && !self.position.is_entered(*height),
        };
        let all = self.witnessed.heights.union(&witnessed.heights).copied();
        let heights = BTreeSet::from_iter(all.filter(needs_word));
        let has_changed = heights != self.witnessed.heights;
        self.witnessed = Witnessed { heights, ..witnessed };
        has_changed && self.witnessed.heights.iter().any(|&height| self.lacks(height))
    }

    /// Whether the witnesses' word gives a height a place.
    pub fn is_witnessed(&self, height: Height) -> bool {
        self.witnessed.heights.contains(&height)
    }

    /// Whether most witnesses are beyond this node's horizon, so that it learns of new blocks from them.
    pub fn trails_witnesses(&self) -> bool {
        self.witnessed.newest > self.position.limit()
    }

    /// Whether they are, and have left a height behind.
    pub(super) fn have_witnesses_passed(&self, height: Height) -> bool {
        let oldest = self.witnessed.heights.iter().nth_back(self.retain - 1);
        self.trails_witnesses() && (height <= self.witnessed.floor || Some(&height) < oldest)
    }

    /// Whether an entry takes one of the places of witnessed blocks. After a restart only its height shows that.
    pub(super) fn has_witnessed_place(&self, entry: &Entry) -> bool {
        !entry.is_entered
            && entry.is_owned()
            && (self.is_witnessed(entry.height())
                || entry.is_recovered
                    && entry.height() <= self.witnessed.newest
                    && entry.height() > self.position.limit())
    }

    /// The lowest of the newest witnessed blocks, once the node has a whole window of those.
    pub(super) fn witnessed_window(&self) -> Option<Height> {
        let highest = self.witnessed.newest.min(self.position.ceiling());
        let reached = self.window().skip_while(|entry| entry.height() > highest);
        let mut witnessed = reached.filter(|entry| self.has_witnessed_place(entry));
        witnessed.nth(self.retain - 1).map(Entry::height)
    }

    /// The lowest height that stays beside such a window.
    pub(super) fn oldest_witnessed(&self) -> Option<Height> {
        let oldest = self.witnessed_window()?;
        let theirs = self.within(self.witnessed.floor.plus(1)..=Height::MAX).next();
        let guarded = self.guard.is_on.then(|| self.oldest_guarded()).flatten();
        theirs.map(Entry::height).into_iter().chain(guarded).chain([oldest]).min()
    }
}
