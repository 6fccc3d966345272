//! How many of the [owed](super::owed) blocks below the newest 64 a node has yet to store. While it has any, its disk
//! does not stand in for another's: `status` is degraded, and no handover counts on it as a newcomer.
//!
//! Invariant: a block that only few neighbours offer counts only while the node is catching up in fact. So a liar
//! keeps no node in arrears for ever.

use std::collections::BTreeSet;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::names::Height;

use crate::config::READY_WINDOW;
use crate::inventories::Inventories;
use crate::table::{Entry, Table};

/// The offers of few neighbours count for this long after the node has synced, or has stored an old block.
const HEED_FEW_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Arrears {
    /// When the host last stored a block that the node was catching up on.
    gained_at: Option<Time>,
    needs_most: bool,
}

impl Arrears {
    pub fn handle_upkeep(&mut self, now: Time, inventories: &Inventories) {
        let since = inventories.synced_at().map(|at| at.max(self.gained_at.unwrap_or(at)));
        self.needs_most = since.is_some_and(|since| now - since >= HEED_FEW_FOR);
    }

    pub fn record_stored(
        &mut self,
        now: Time,
        entry: &Entry,
        table: &Table,
        inventories: &Inventories,
    ) {
        let is_old = || table.within(entry.height()..=Height::MAX).nth(READY_WINDOW).is_some();
        if entry.was_missed && (Some(entry.listed_at) <= inventories.synced_at() || is_old()) {
            self.gained_at = Some(now);
        }
    }

    /// The heights in arrears. One that has no listed header counts if it `is_awaited`. The lowest height of a
    /// neighbour's inventory stands for the pages that have yet to come.
    pub fn heights(
        &self,
        (table, inventories): (&Table, &Inventories),
        is_awaited: impl Fn(Height) -> bool,
    ) -> BTreeSet<Height> {
        let heeds_few = !self.needs_most;
        let is_most = |neighbours: usize| neighbours * 2 > inventories.slots().count();
        let held = table.held_heights();
        let is_stored = |height| {
            let above = held.partition_point(|span| *span.start() > height);
            held.get(above).is_some_and(|span| span.contains(&height))
        };
        let kept = if table.keeps_by_time() { usize::MAX } else { table.retain() };
        let (mut offers, mut untold) = (Vec::new(), Vec::new());
        for slot in inventories.slots() {
            let listed = || inventories.listed(slot, table.floor().plus(1)..=Height::MAX);
            let older = listed().take(kept).skip(READY_WINDOW);
            let lacked = older.filter(|&(height, is_held)| is_held && !is_stored(height));
            offers.extend(lacked.map(|(height, _)| height));
            let last_kept = if table.keeps_by_time() { None } else { listed().nth(kept - 1) };
            let from = last_kept.map_or(table.floor(), |(height, _)| height).plus(1);
            let span = inventories.untold(slot, from).filter(|span| table.lacks_any(span.clone()));
            untold.extend(span.map(|span| *span.end()));
        }
        offers.sort();
        let lacked = offers.chunk_by(PartialEq::eq).filter(|offers| {
            let (height, is_sure) = (offers[0], is_most(offers.len()));
            let is_lacked = match table.listed(height) {
                Some(entry) => entry.is_lacking() && entry.is_awaited(),
                None => is_awaited(height),
            };
            is_lacked && (is_sure || heeds_few)
        });
        let untold = untold.iter().copied().min().filter(|_| heeds_few || is_most(untold.len()));
        lacked.map(|offers| offers[0]).chain(untold).collect()
    }
}
