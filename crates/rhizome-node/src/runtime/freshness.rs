//! Which blocks' files have been written or read so lately that a receipt needs no further read.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rhizome_mesh::BlockName;

/// A producer that is in reach asks for a new block's receipt within this time.
const AFTER_A_WRITE: Duration = Duration::from_secs(2);
/// Whoever has caused a read asks again within this time.
const AFTER_A_READ: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Freshness {
    blocks: Mutex<BTreeMap<BlockName, State>>,
    /// When the blocks that are no longer fresh were last dropped. A fast chain has too many to look at for each write.
    swept_at: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// A receipt waits for a read.
    Wanted,
    FreshUntil(Instant),
}

impl Freshness {
    /// Whether a block is fresh. If not, the caller must have it read.
    pub fn ask(&self, name: BlockName) -> bool {
        let mut all = self.blocks.lock();
        let is_fresh =
            matches!(all.get(&name), Some(&State::FreshUntil(end)) if Instant::now() < end);
        if !is_fresh {
            all.insert(name, State::Wanted);
        }
        is_fresh
    }

    pub fn handle_written(&self, name: BlockName) {
        let (mut all, now) = (self.blocks.lock(), Instant::now());
        let mut swept_at = self.swept_at.lock();
        if swept_at.is_none_or(|at| now - at >= AFTER_A_WRITE) {
            *swept_at = Some(now);
            all.retain(|_, state| !matches!(*state, State::FreshUntil(end) if end <= now));
        }
        all.insert(name, State::FreshUntil(now + AFTER_A_WRITE));
    }

    /// A read for which nobody has asked counts for nothing, or the scrub would keep most blocks fresh.
    pub fn handle_read(&self, name: BlockName, is_sound: bool) {
        let mut all = self.blocks.lock();
        if !is_sound {
            all.remove(&name);
        } else if let Some(state @ State::Wanted) = all.get_mut(&name) {
            *state = State::FreshUntil(Instant::now() + AFTER_A_READ);
        }
    }
}
