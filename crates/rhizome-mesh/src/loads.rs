//! Limits on reading stored blocks back into memory for neighbours that request them.

use std::collections::BTreeMap;

use rhizome_link::{Budget, PeerId, Time};

use crate::names::BlockName;
use crate::slot::{Sender, Slot, Slots};

/// The most stored blocks that are being read at once.
const MAX_LOADS: usize = 4;
/// How many blocks may be read for one neighbour in a second.
const LOADS_PER_SECOND: u32 = 8;

#[derive(Default)]
pub(crate) struct Loads {
    /// The blocks that are being read, and for whom.
    running: BTreeMap<BlockName, PeerId>,
    budgets: Slots<Budget>,
}

impl Loads {
    pub fn join(&mut self, slot: Slot) {
        self.budgets.insert(slot, Budget::per_second(LOADS_PER_SECOND, LOADS_PER_SECOND));
    }

    /// Whether the disk should be asked for a block now.
    pub fn begin(&mut self, now: Time, name: BlockName, asker: Sender) -> bool {
        let is_begun = self.running.len() < MAX_LOADS
            && !self.running.contains_key(&name)
            && self.budgets.get_mut(asker.slot).is_some_and(|budget| budget.take(now));
        if is_begun {
            self.running.insert(name, asker.id);
        }
        is_begun
    }

    /// The disk has answered. Gives whom the block was for.
    pub fn end(&mut self, name: BlockName) -> Option<PeerId> {
        self.running.remove(&name)
    }
}
