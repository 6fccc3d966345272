//! Under a clock, keeps the blocks that rounds which never began would push out of the window.
//!
//! A clock enters every height of a slot, so a hostile producer can fill the window with its turns there. No node can
//! tell those blocks from a busy producer's, so none is refused. The [tail](super::tail) keeps the blocks below them
//! instead, within its limits, until a window of slots or of blocks that cannot all be such has followed.

use rhizome_overlay::Positions;
use rhizome_wire::names::Height;

use super::{Entry, Table, retention};

/// The lowest height of that window, or [`Height::MAX`] where no producer could gain by unused rounds.
pub(super) fn oldest_sure(table: &Table) -> Height {
    let roster = &table.roster;
    let rounds = roster.clock().map_or(1, |clock| clock.heights_per_slot.get());
    if rounds == 1 || roster.positions() == Positions::Trusted {
        return Height::MAX;
    }
    let has_begun = |entry: &Entry| {
        let height = entry.height();
        table.position.named().covers(height..=height) || roster.sole_producer(height.0).is_some()
    };
    let ceiling = retention::ceiling(table);
    let by_blocks = retention::counted_if(table, ceiling, has_begun).nth(table.retain - 1);
    let lowest = by_blocks.map_or(Height::ZERO, Entry::height);
    let counted = table.within(lowest..=ceiling).rev().filter(|entry| entry.counts());
    let mut later_slot = None;
    let mut slots = (counted.map(|entry| entry.height().below().0 / rounds))
        .filter(|&slot| later_slot.replace(slot) != Some(slot));
    slots.nth(table.retain - 1).map_or(lowest, |slot| lowest.max(Height(slot * rounds + 1)))
}
