//! The heights that keep a node from being ready although it has no header for them, and no neighbour offers one.
//!
//! A witness lists the blocks that it has inherited, but offers none that its judge refuses. Once the other holders have
//! pruned such a block, only an [inquiry](crate::inquiries) can bring its header. A node that goes by its pins
//! [asks those](crate::rechecks) instead.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::names::Height;

use crate::inventories::Inventories;
use crate::word::polls::{Holdings, Polls};

/// Neighbours that are catching up themselves have this long to offer a block, since a search floods the mesh.
const OFFERED_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Unheard {
    since: BTreeMap<Height, Time>,
}

impl Unheard {
    pub fn review(
        &mut self,
        now: Time,
        (own, inventories): (&Holdings<'_>, &Inventories),
        polls: &Polls,
    ) {
        if polls.is_second_hand() || !polls.is_stale(now) {
            return self.since.clear();
        }
        let is_unheard = |&height: &Height| {
            own.table.lacks(height)
                && own.table.position().is_entered(height)
                && !own.is_settled(height)
                && own.gate.may_admit(height).is_none()
                && !inventories.is_on_offer(height)
        };
        let since = |height| (height, self.since.get(&height).copied().unwrap_or(now));
        self.since = polls.needed(own).into_iter().filter(is_unheard).map(since).collect();
    }

    /// Those that catching up has had its time for.
    pub fn overdue(&self, now: Time) -> impl Iterator<Item = Height> {
        let overdue = self.since.iter().filter(move |&(_, &since)| now - since >= OFFERED_WITHIN);
        overdue.map(|(&height, _)| height)
    }
}
