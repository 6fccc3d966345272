//! The blocks that the host has been handed because it asked for them by hash.
//!
//! Such a block may come before the one that its height lists, or before any header. Invariant: once a
//! height has a rival, no other block at that height goes to the host unasked. `Mesh` cancels those, and
//! a request by hash undoes a cancel.

use std::collections::BTreeSet;

use crate::names::{BlockName, Height};

/// The lowest are forgotten first. No host's window has nearly as many heights.
const MAX_RIVALS: usize = 4096;

pub(crate) struct Rivals(BTreeSet<BlockName>);

impl Rivals {
    pub fn new(recovered: &[BlockName]) -> Rivals {
        Rivals(recovered.iter().copied().collect())
    }

    /// Takes in a rival, and forgets those at closed heights, up to the `floor`.
    pub fn insert(&mut self, name: BlockName, floor: Height) {
        self.0.insert(name);
        while self.0.len() > MAX_RIVALS || self.0.first().is_some_and(|name| name.height <= floor) {
            self.0.pop_first();
        }
    }

    /// Whether the host has another block at this one's height, and not this one.
    pub fn exclude(&self, name: BlockName) -> bool {
        let mut above = self.0.range(BlockName { hash: [0; 32].into(), ..name }..);
        above.next().is_some_and(|other| other.height == name.height) && !self.0.contains(&name)
    }
}
