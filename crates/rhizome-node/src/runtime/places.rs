//! Keeps the window's files within their bound, however slow the disk is.
//!
//! The mesh prunes before it opens a block, but a file goes only once its pruning is synced. So a block that finds
//! every place taken waits for the prunings that are under way. With none, the mesh has a reason to keep more.

use std::collections::BTreeSet;

use parking_lot::{Condvar, Mutex};

/// Other blocks may take the places that come free. A fast chain always has a pruning under way, so the waits must end.
const MAX_WAITS: usize = 4;

#[derive(Default)]
pub struct Places {
    state: Mutex<State>,
    pruned: Condvar,
}

#[derive(Default)]
struct State {
    most: usize,
    /// The heights that may have files.
    taken: BTreeSet<u64>,
    /// The highest height that is to be pruned, and the highest whose pruning has succeeded or failed.
    due: u64,
    tried: u64,
}

impl State {
    fn take(&mut self, height: u64) -> bool {
        if self.taken.len() < self.most {
            self.taken.insert(height);
        }
        self.taken.contains(&height)
    }
}

impl Places {
    pub fn new(most: usize, taken: BTreeSet<u64>) -> Places {
        Places { state: State { most, taken, ..State::default() }.into(), pruned: Condvar::new() }
    }

    pub fn set_most(&self, most: usize) {
        self.state.lock().most = most;
    }

    /// Whether a height has a place, or has found a free one.
    pub fn try_take(&self, height: u64) -> bool {
        self.state.lock().take(height)
    }

    /// Waits until a file may be made for a height.
    pub fn take(&self, height: u64) {
        let mut state = self.state.lock();
        for _ in 0..MAX_WAITS {
            let due = state.due;
            self.pruned.wait_while(&mut state, |state| !state.take(height) && state.tried < due);
        }
        state.taken.insert(height);
    }

    /// A height's draft has been removed.
    pub fn free(&self, height: u64) {
        self.state.lock().taken.remove(&height);
    }

    pub fn handle_pruning(&self, height: u64) {
        self.state.lock().due = height;
    }

    /// The prunings up to the height `tried` have ended, and the files up to the `floor` are gone.
    pub fn handle_pruned(&self, tried: u64, floor: u64) {
        let mut state = self.state.lock();
        state.tried = state.tried.max(tried);
        state.taken.extract_if(..=floor, |_| true).for_each(drop);
        self.pruned.notify_all();
    }
}
