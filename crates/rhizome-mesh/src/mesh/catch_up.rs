//! Catching up: which of the neighbours' blocks the node lacks, and the requests for them.

use std::collections::BTreeSet;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::Slot;
use rhizome_multicast::time::LIVE_FOR;
use rhizome_wire::names::Height;
use rhizome_wire::spans::{self, Span};
use rhizome_wire::wire::{Backlist, Inventory};

use super::Mesh;
use crate::catch_up::owed;
use crate::event::Event;
use crate::report::NotReady;
use crate::table::{Entry, Role, retention};

/// A neighbour that holds a block has said so within this time of the block's header.
const OFFERED_WITHIN: Duration = Duration::from_secs(1);

impl<B: Backend> Mesh<B> {
    /// An error while neighbours may hold a block at this height whose header has yet to come.
    pub fn has_heard_of(&self, height: Height) -> Result<(), NotReady> {
        let is_coming = self.awaits_header(height) && self.inventories.may_be_widely_held(height);
        if is_coming { Err(NotReady::CatchingUp { missing: 1 }) } else { Ok(()) }
    }

    fn awaits_header(&self, height: Height) -> bool {
        self.table.lacks(height)
            && height > self.table.floor()
            && self.gate.may_admit(height).is_none()
    }

    /// About how many blocks of its window and its tail the node has yet to fetch. The newest are left out, since
    /// "ready" speaks of those.
    pub fn older_blocks_lacked(&self) -> usize {
        let Mesh { table, gate, inventories, .. } = self;
        let is_awaited = |height| match gate.may_admit(height) {
            // A block of the window that finds no place is none that the node would keep.
            Some(true) => {
                table.is_in_tail(height)
                    || table.lacks_leader(height)
                    || gate.awaits_verdict(height, table)
            }
            Some(false) => false,
            None => table.stored_rival(height).is_none(),
        };
        let mut lacked = self.arrears.heights((table, inventories), is_awaited);
        lacked.extend(self.inquiries.rechecks.omissions.awaited());
        lacked.len()
    }

    /// Whether the node has so many of the `newest` blocks that its neighbours offer. A block that only few offer counts if it `may_matter`.
    pub(super) fn is_level_with_neighbours(
        &self,
        now: Time,
        (newest, lagging): (usize, usize),
        may_matter: impl Fn(&Entry) -> bool,
    ) -> Result<(), NotReady> {
        let neighbours = self.multicast.neighbours().sources().count();
        if neighbours == 0 && self.config.possible_sources() > 0 {
            return Err(NotReady::NoNeighbours);
        }
        if retention::is_host_behind(&self.table) {
            return Err(NotReady::HostBehind);
        }
        let lacking = |slot, inventory: &_| {
            owed::newest_of(
                inventory,
                |at| self.gate.has_shown(slot, at),
                (&self.table, &self.config),
            )
        };
        let is_abreast = self.inventories.is_abreast(lagging, lacking);
        // A node that waits for the position does not sync either, and the position is the better reason.
        if is_abreast != Err(NotReady::NoPosition) {
            self.inventories.is_informed(now, neighbours)?;
        }
        is_abreast?;
        self.has_newest(now, (neighbours, newest), may_matter)
    }

    /// Whether a synced node has the newest blocks that are to be had from so many neighbours. Unless most of
    /// them offer a block, it counts only if it `may_matter`.
    fn has_newest(
        &self,
        now: Time,
        (neighbours, newest): (usize, usize),
        may_matter: impl Fn(&Entry) -> bool,
    ) -> Result<(), NotReady> {
        let (table, inventories, transfers) =
            (&self.table, &self.inventories, self.multicast.transfers());
        let wanted = table.newest_first().filter(|entry| entry.role == Role::Wanted);
        let to_be_had = wanted.filter(|entry| {
            let (holders, block) = (inventories.holders(entry.height()), entry.block(transfers));
            let is_missed = match block.filter(|block| block.is_live(now)) {
                // A live block counts as missed only if it was opened before this node had synced.
                // Its age cannot tell, because the ages that neighbours give are not trusted that far.
                Some(block) => {
                    entry.is_delivered || Some(block.opened_at()) <= inventories.synced_at()
                }
                None => !holders.is_empty(),
            };
            // A block that nobody can supply must not keep a node unready for ever, nor take the
            // place of one that somebody can. But a hostile few cannot fake the offers of most
            // neighbours: if such a block does not come, the trouble is this node's own.
            let fails = entry.failures >= 2
                || self.fetcher.is_overdue(now, entry, transfers)
                || !may_matter(entry);
            // An offer names only a height, so it may be of another block where members are known to have one.
            let has_other = entry.is_spoilt() || !entry.refused.is_empty();
            // A block that came too early to be live spreads by pulls, and some nodes are always its last.
            let is_spreading = self.polls.is_settled()
                && !may_matter(entry)
                && entry.height() > table.position().reached()
                && entry.failures == 0
                && block.is_some_and(|block| now - block.opened_at() < LIVE_FOR);
            let do_most_offer = holders.len() * 2 > neighbours && !has_other && !is_spreading;
            if entry.is_held() {
                entry.counts()
            } else {
                entry.is_awaited() && is_missed && (!fails || do_most_offer)
            }
        });
        match to_be_had.take(newest).filter(|entry| !entry.is_held()).count() {
            0 => Ok(()),
            missing => Err(NotReady::CatchingUp { missing }),
        }
    }

    /// The heights whose blocks the neighbours seem unable to supply, highest first.
    pub(super) fn stuck(&self, now: Time) -> Vec<Height> {
        let Mesh { table, inventories, gate, .. } = self;
        let transfers = self.multicast.transfers();
        let stuck = table.working().rev().filter(|entry| entry.is_out_of_reach(transfers)).filter(
            |entry| {
                let is_unoffered = now - entry.listed_at >= OFFERED_WITHIN
                    && !inventories.is_on_offer(entry.height())
                    && !entry.transfer(transfers).is_some_and(|transfer| transfer.is_arriving(now));
                is_unoffered
                    || entry.role == Role::Cancelled
                    || entry.is_spoilt()
                    || entry.is_disputed()
                    || entry.failures >= 2
                    || self.fetcher.is_overdue(now, entry, transfers)
                    || gate.has_turned_down(entry.height(), table)
            },
        );
        let stuck = BTreeSet::from_iter(stuck.map(Entry::height).chain(gate.in_doubt(table)));
        stuck.into_iter().rev().collect()
    }

    pub(super) fn review_catch_up(&mut self, now: Time) {
        let Mesh { table, inventories, .. } = self;
        let config = &self.config;
        let links = &mut self.multicast.links();
        inventories.send(now, table.position().get(), (table.heights(), table.is_filling()), links);
        let has_shown = |slot, height| self.gate.has_shown(slot, height);
        let lacking = |slot, inventory: &_| {
            owed::newest_of(inventory, |at| has_shown(slot, at), (table, config))
        };
        inventories.request_headers(now, lacking, links);
        self.requests.send(now, (table, config, inventories), has_shown, links);
        if (Inventory { heights: table.heights(), ..Inventory::default() }).is_full() {
            let heights_from = |first| table.heights_from(first);
            inventories.backlists().send(now, (heights_from, table.is_filling()), links);
        }
        self.arrears.handle_upkeep(now, inventories);
        self.comparisons.handle_upkeep(now, (table, &self.disputes), links);
        self.disputes.handle_upkeep(now, table.floor(), links);
        self.twins.handle_upkeep(now, table.floor(), links);
        let resent = self.producer.poll_resend(now, table, inventories, &self.multicast);
        self.events.extend(resent.map(|name| Event::Load { name }));
        self.fetcher.handle_upkeep(now, table, inventories, &mut self.multicast);
        self.follow_table(now);
    }

    pub(super) fn handle_inventory(&mut self, now: Time, slot: Slot, inventory: Inventory) {
        if !self.multicast.neighbours().is_source(slot) {
            return self.inventories.backlists().handle_follower(slot, inventory);
        }
        // A full inventory says nothing of the heights that it leaves out, and those may be thousands.
        let runs = spans::of_heights(inventory.heights.iter().map(|&(height, _)| height));
        let spans = if inventory.is_full() { runs } else { vec![Height::ZERO..=Height::MAX] };
        self.inventories.handle_inventory(now, slot, inventory);
        spans.into_iter().for_each(|span| self.line_up(slot, span));
    }

    pub(super) fn handle_backlist(&mut self, slot: Slot, page: Backlist) {
        let span = page.range.clone();
        self.inventories.backlists().handle_page(slot, page);
        self.line_up(slot, span);
    }

    /// Tells the requests what a neighbour now lists of these heights.
    fn line_up(&mut self, slot: Slot, span: Span) {
        let listed = self.inventories.listed(slot, span.clone()).map(|(height, _)| height);
        let lacked =
            listed.filter(|&at| self.table.lacks(at) && !self.gate.has_shown_ignored(slot, at));
        self.requests.handle_listed(slot, span, lacked.collect());
    }

    pub(super) fn record_answer(&mut self, slot: Slot, height: Height) {
        if self.table.lacks(height)
            && self.inventories.listed(slot, height..=height).next().is_some()
        {
            self.requests.record_answer(slot, height);
        }
    }
}
