//! The files of pruned blocks, which the notes thread removes between its other work.
//!
//! One pruning can pass thousands of blocks, and a disk may take a millisecond for each. So a file's
//! [place](super::places) comes free as that file goes, and notes wait for only a few removals.

use std::collections::BTreeSet;

use super::Shared;
use crate::sans_io::Priority;

/// So many files go at once in each turn, which outruns any chain. Further ones get the disk's spare time.
const IN_EACH_TURN: usize = 32;

#[derive(Default)]
pub struct Removals {
    heights: BTreeSet<u64>,
    /// The highest height whose pruning has succeeded or failed, and the floor after that.
    tried: u64,
    floor: u64,
}

impl Removals {
    pub fn extend(&mut self, heights: Vec<u64>) {
        self.heights.extend(heights);
    }

    /// The prunings up to the height `tried` have ended, at this `floor`.
    pub fn handle_pruned(&mut self, tried: u64, floor: u64) {
        (self.tried, self.floor) = (tried, floor);
    }

    /// Removes the lowest files, until none is left or the thread `has_other_work`.
    pub fn run(&mut self, shared: &Shared, has_other_work: impl Fn() -> bool) {
        let mut removed = 0;
        while removed < IN_EACH_TURN || !has_other_work() {
            let Some(height) = self.heights.pop_first() else { break };
            let priority = if removed < IN_EACH_TURN { Priority::Live } else { Priority::CatchUp };
            shared.with_priority(priority, || {
                let _busy = shared.writes.begin();
                shared.store.discard(height);
            });
            shared.notes.places.handle_pruned(height, height);
            removed += 1;
        }
        if self.heights.is_empty() {
            shared.notes.places.handle_pruned(self.tried, self.floor);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.heights.is_empty()
    }
}
