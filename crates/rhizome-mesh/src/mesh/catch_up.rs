//! Catching up: which of the neighbours' blocks the node lacks, and the requests for them.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::time::LIVE_FOR;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Frame, Inventory, MAX_ASKED};

use super::Mesh;
use crate::config::READY_WINDOW;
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

    /// At a node with no epoch: about how many blocks of its window it has yet to fetch. The newest are left out, since
    /// "ready" speaks of those. A witness counts what it lacks in its [status](Self::epoch_status).
    pub fn older_blocks_lacked(&self) -> usize {
        if self.epoch().is_some() {
            return 0;
        }
        // The height below a listed one stands for any page that is missing there.
        let listed = self.inventories.all_listed().flat_map(|height| [height, height.below()]);
        let heights = BTreeSet::from_iter(listed).into_iter().rev();
        let held = heights.filter(|&height| self.inventories.may_be_widely_kept(height));
        let is_lacked = |&height: &Height| match self.table.listed(height) {
            Some(entry) => entry.is_lacking() && entry.is_awaited(),
            None => self.awaits_header(height),
        };
        let offered = held.take(self.table.retain()).skip(READY_WINDOW).filter(is_lacked);
        BTreeSet::from_iter(offered.chain(self.inquiries.rechecks.omissions.awaited())).len()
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
        let lacking =
            |slot, inventory: &_| self.gate.lacking(slot, inventory, &self.table, &self.config);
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
        let lacking = |slot, inventory: &_| self.gate.lacking(slot, inventory, table, config);
        inventories.request_headers(now, lacking, links);
        self.comparisons.handle_upkeep(now, (table, &self.disputes), links);
        self.disputes.handle_upkeep(now, table.floor(), links);
        self.twins.handle_upkeep(now, table.floor(), links);
        let resent = self.producer.poll_resend(now, table, inventories, &self.multicast);
        self.events.extend(resent.map(|name| Event::Load { name }));
        self.fetcher.handle_upkeep(now, table, inventories, &mut self.multicast);
        self.review_backlists(now);
        self.follow_table(now);
    }

    fn review_backlists(&mut self, now: Time) {
        let Mesh { table, gate, inventories, .. } = self;
        let mut links = self.multicast.links();
        if (Inventory { heights: table.heights(), ..Inventory::default() }).is_full() {
            let heights_from = |first| table.heights_from(first);
            inventories.backlists().send(now, (heights_from, table.is_filling()), &mut links);
        }
        // The newest headers come first, and show how many older ones the window has room for.
        if inventories.synced(now).is_err() {
            return;
        }
        let takes_tail = !table.has_enough_to_fetch(inventories);
        let waits_for_host = retention::waits_for_host(table);
        for (slot, neighbour) in links.neighbours.sources() {
            let Some(lowest) = inventories.lowest(slot) else { continue };
            let is_news = |&height: &Height| {
                height < lowest && table.lacks(height) && !gate.has_shown(slot, height)
            };
            let listed = inventories.backlists().heights(slot);
            let next = Vec::from_iter(retention::next_early(table, listed).filter(is_news));
            let heights = if waits_for_host {
                // Any other header would only wait in the gate.
                retention::around_host(table, inventories.backlists().heights(slot))
                    .filter(is_news)
                    .sample(links.rng, MAX_ASKED)
            } else if !next.is_empty() {
                next
            } else {
                // Early headers that wait for a place must not keep out those that the position has passed.
                let passed = lowest.min(table.position().reached().plus(1));
                let takes_passed = LazyCell::new(|| gate.takes_older(slot, passed, table));
                let takes_others = LazyCell::new(|| gate.takes_older(slot, lowest, table));
                let wants = |height| {
                    is_news(&height) && if height < passed { *takes_passed } else { *takes_others }
                };
                let above = if takes_tail { Height::ZERO } else { table.edge() };
                inventories.backlists().poll_request(slot, (above, wants), links.rng)
            };
            if !heights.is_empty() {
                links.send(neighbour.id, &Frame::HeaderRequest(heights));
            }
        }
    }
}
