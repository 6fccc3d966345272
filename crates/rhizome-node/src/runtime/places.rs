//! Keeps the blocks' files within their number and bytes, however slow the disk is.
//!
//! The mesh prunes before it opens a block, but a file goes only once its pruning is synced. So a block that finds
//! every place taken waits for the prunings that are under way. With none, the mesh has a reason to keep more.

use std::collections::BTreeMap;

use parking_lot::{Condvar, Mutex};
use rhizome_mesh::Config;

/// Other blocks may take the places that come free. A fast chain always has a pruning under way, so the waits must end.
const MAX_WAITS: usize = 4;

#[derive(Default)]
pub struct Places {
    state: Mutex<State>,
    pruned: Condvar,
}

#[derive(Default)]
struct State {
    most_files: usize,
    most_bytes: u64,
    max_block_size: usize,
    /// The heights that may have files, each with the length of its block.
    taken: BTreeMap<u64, usize>,
    /// The sum of those lengths.
    bytes: u64,
    /// The highest height that is to be pruned, and the highest whose pruning has succeeded or failed.
    due: u64,
    tried: u64,
}

impl State {
    fn take(&mut self, height: u64, len: usize) -> bool {
        let fits = self.taken.contains_key(&height)
            || self.taken.len() < self.most_files && self.bytes + len as u64 <= self.most_bytes;
        if fits {
            self.insert(height, len);
        }
        fits
    }

    fn insert(&mut self, height: u64, len: usize) {
        self.bytes += len as u64;
        self.bytes -= self.taken.insert(height, len).unwrap_or(0) as u64;
    }
}

impl Places {
    /// Begins with the heights and lengths of the blocks that are on the disk.
    pub fn new(config: &Config, taken: impl Iterator<Item = (u64, usize)>) -> Places {
        let places = Places::default();
        places.set_bounds(config);
        taken.for_each(|(height, len)| places.state.lock().insert(height, len));
        places
    }

    pub fn set_bounds(&self, config: &Config) {
        let (mut state, files) = (self.state.lock(), config.places_for_files());
        state.max_block_size = config.roster.max_block_size();
        state.most_files = files + config.most_young_blocks();
        state.most_bytes =
            files as u64 * state.max_block_size as u64 + config.young_bytes_beyond_window();
    }

    /// Whether a height has a place, or has found a free one, for a block whose length is not known yet.
    pub fn try_take(&self, height: u64) -> bool {
        let mut state = self.state.lock();
        let len = state.max_block_size;
        state.taken.contains_key(&height) || state.take(height, len)
    }

    /// Waits until a file may be made for a block of this length.
    pub fn take(&self, height: u64, len: usize) {
        let mut state = self.state.lock();
        for _ in 0..MAX_WAITS {
            let due = state.due;
            self.pruned
                .wait_while(&mut state, |state| !state.take(height, len) && state.tried < due);
        }
        state.insert(height, len);
    }

    /// A height's draft has been removed.
    pub fn free(&self, height: u64) {
        let mut state = self.state.lock();
        state.bytes -= state.taken.remove(&height).unwrap_or(0) as u64;
    }

    pub fn handle_pruning(&self, height: u64) {
        self.state.lock().due = height;
    }

    /// The prunings up to the height `tried` have ended, and the files up to the `floor` are gone.
    pub fn handle_pruned(&self, tried: u64, floor: u64) {
        let mut state = self.state.lock();
        state.tried = state.tried.max(tried);
        let freed = state.taken.extract_if(..=floor, |_, _| true).map(|(_, len)| len as u64);
        state.bytes -= freed.sum::<u64>();
        self.pruned.notify_all();
    }
}
