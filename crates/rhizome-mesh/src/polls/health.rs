//! What the answers to polls tell the operator of a node that has no epoch to report on.

use rhizome_multicast::config::READY_WINDOW;
use rhizome_wire::names::Height;
use rhizome_wire::wire::Digest;

use super::{Holdings, Polls};
use crate::table::Entry;

impl Polls {
    /// Whether members that follow epochs have answered, and none has seen these witnesses in office.
    pub fn awaits_handover_to(&self, wish: Digest) -> bool {
        let wishes = self.witnesses.answers().filter_map(|(_, answer)| answer.wish);
        wishes.map(|theirs| theirs == (wish, true)).max() == Some(false)
    }

    /// How many blocks of its window this node has yet to fetch, of those that a third of the other members hold.
    /// The newest are left out, since "ready" speaks of those.
    pub fn older_blocks_lacked(&self, own: &Holdings<'_>) -> usize {
        let held = self.held_by_a_third_of_the_others();
        let heights = held.highest_first().flat_map(|span| (span.start().0..=span.end().0).rev());
        let older = heights.map(Height).take(own.table.retain()).skip(READY_WINDOW);
        let is_wanted = |height| {
            (own.table.listed(height))
                .map_or(own.gate.may_admit(height).is_none(), Entry::is_lacking)
        };
        older.filter(|&height| !own.is_settled(height) && is_wanted(height)).count()
    }
}
