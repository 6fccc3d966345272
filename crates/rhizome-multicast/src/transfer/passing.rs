//! When a transfer leaves old blocks no [slack](crate::slack).

use std::time::Duration;

use rhizome_link::Time;

use super::{Stage, Transfer};
use crate::backend::Backend;
use crate::slot::Slot;
use crate::time::ON_TIME;

/// A block that needs its producer's uplink for less than this has time to spare, and shares the node with old ones.
const HEAVY: Duration = Duration::from_millis(100);

impl<B: Backend> Transfer<B> {
    /// Whether a live block that can still be on time needs this node: it is not yet decoded here, or over a quarter of
    /// the peers lack it. A block that needs its producer's uplink only briefly counts once half of its time is gone, or a
    /// fast chain would leave no slack. One that needs the uplink for longer than it has never counts.
    pub fn is_passing(&self, now: Time) -> bool {
        let block = &self.assembly;
        let Some(born) = block.born().filter(|_| block.age(now).is_some_and(|age| age < ON_TIME))
        else {
            return false;
        };
        if block.stated_seeding_time() > ON_TIME {
            return false;
        }
        let is_heavy = block.stated_seeding_time() >= HEAVY;
        let lacking = self.peers().iter().filter(|&slot| !self.availability.has_enough(slot));
        (is_heavy || now - born > ON_TIME / 2)
            && ((block.stage() == Stage::Gathering && !block.is_own())
                || lacking.count() * 4 > self.peers().len())
    }

    /// A neighbour's requests follow its search by hash. That has a deadline, so they are served outside the slack too.
    pub fn record_search(&mut self, slot: Slot) {
        self.upload.record_search(slot);
    }

    /// Whether the host, or this node's office as a witness, waits for the block by hash.
    pub fn is_pressing(&self) -> bool {
        self.is_pressing
    }
}
