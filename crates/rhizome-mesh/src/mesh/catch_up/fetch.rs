//! Choosing which missed blocks to fetch. Each is then ordered like a live one that has no routes.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;

use super::READY_WINDOW;
use crate::block::{LIVE_FOR, Stage, Transfer};
use crate::catalogue::{Listing, State};
use crate::{Mesh, SignedHeader, Suite};

/// The most missed blocks, and bytes of them, that are fetched at once.
const MAX_FETCHES: usize = 12;
const MAX_FETCH_BYTES: usize = 64 << 20;
/// A fetch gives way to another producer's after this many times what those bytes should take.
const OVERDUE_FACTOR: u32 = 10;

/// So many blocks at the old end of the window are fetched first, before neighbours prune them.
const EXPIRING: usize = 4;
/// That must leave the newest 64 on course to arrive within this time. They are promised within a
/// minute, which includes finding neighbours.
const NEWEST_WITHIN: Duration = Duration::from_secs(45);
/// They may lag by this much, since none arrives before several have been started.
const HEAD_START: Duration = Duration::from_secs(4);

/// Even the slowest link brings more pieces of a block than this in a second.
const TRICKLE: u64 = 10;

impl<S: Suite> Mesh<S> {
    pub(super) fn start_fetches(&mut self, now: Time) {
        while let Some(height) = self.next_fetch(now) {
            let unfinished = self
                .blocks
                .values()
                .filter(|block| block.age(now).is_none() && block.stage != Stage::Stored);
            let bytes: usize = unfinished.clone().map(|block| block.header.block_len()).sum();
            if unfinished.clone().count() < MAX_FETCHES && bytes < MAX_FETCH_BYTES {
                self.open_block(now, height, None);
                continue;
            }
            let keeps_others_waiting = |block: &&Transfer<S>| {
                let producer = block.header.fields().producer;
                self.fetchable(now).any(|header| header.fields().producer != producer)
            };
            match unfinished.filter(|block| self.is_overdue(now, block)).find(keeps_others_waiting)
            {
                Some(overdue) => self.close_block(now, overdue.id.height),
                None => break,
            }
        }

        for block in
            self.blocks.values_mut().filter(|block| block.own.is_none() && block.lacking() > 0)
        {
            for (slot, peer) in self.peers.iter() {
                let holds =
                    peer.holdings.as_ref().is_some_and(|told| told.0.holds(block.id.height));
                if holds && block.dealings.get(slot).is_none() && !block.shuts_out(now, slot) {
                    block.dealings_with(slot).hurry_status(now, 1);
                }
            }
        }
    }

    /// A missing block of the producer whose blocks have failed least: the oldest that is expiring,
    /// or else the newest. One that signs blocks and never sends them must not use up the turns of
    /// the others.
    fn next_fetch(&self, now: Time) -> Option<u64> {
        let mut failures = BTreeMap::new();
        for listing in
            self.catalogue.newest_first().filter(|it| it.failures > 0 && it.state != State::Held)
        {
            *failures.entry(&listing.header.fields().producer).or_insert(0) +=
                u64::from(listing.failures);
        }
        let expiring = self.expiring(now);
        let next = self.fetchable(now).min_by_key(|header| {
            let rank = expiring.iter().position(|&height| height == header.height());
            (failures.get(&header.fields().producer), rank.unwrap_or(EXPIRING))
        });
        next.map(SignedHeader::height)
    }

    /// The missed heights that neighbours will prune next, oldest first, if there is time for them.
    pub(in crate::mesh) fn expiring(&self, now: Time) -> Vec<u64> {
        let is_awaited = |listing: &&Listing| {
            !listing.delivered && self.is_within_reach(listing.header.height())
        };
        let window = self.catalogue.newest_first().take(self.config.retain_blocks);
        let old_end = window.skip(self.config.retain_blocks.saturating_sub(EXPIRING));
        let mut heights: Vec<_> = old_end.filter(is_awaited).map(|it| it.header.height()).collect();
        heights.reverse();
        if heights.is_empty() {
            return heights;
        }
        // The newest are on course while waiting / 64 <= time left / NEWEST_WITHIN.
        let missed = self.catalogue.newest_first().filter(|listing| listing.was_missed());
        let newest: Vec<_> = missed.take(READY_WINDOW).filter(is_awaited).collect();
        let since = newest.iter().map(|listing| listing.listed_at).min().unwrap_or(now);
        let needed = NEWEST_WITHIN * newest.len() as u32 / READY_WINDOW as u32;
        if now - since + needed > NEWEST_WITHIN + HEAD_START {
            heights.clear();
        }
        heights
    }

    /// The missing blocks that could be fetched now, newest first.
    fn fetchable(&self, now: Time) -> impl Iterator<Item = &SignedHeader> {
        let due = self.catalogue.newest_first().filter(move |listing| {
            matches!(listing.state, State::Missing(at) if at <= now)
                && self.is_on_offer(listing.header.height())
        });
        due.map(|listing| &listing.header)
    }

    /// Whether an attempt has gone on for far longer than the downlink explains. A trickle of
    /// pieces can keep it open for ever. Each failure doubles the time, for links that are slow.
    fn is_overdue(&self, now: Time, block: &Transfer<S>) -> bool {
        let failures = self.catalogue.get(block.id.height).map_or(0, |listing| listing.failures);
        let micros =
            (MAX_FETCH_BYTES as u64 * 8 / u64::from(self.config.downlink_mbit)) << failures.min(8);
        let allowed = (Duration::from_micros(micros) * OVERDUE_FACTOR).max(LIVE_FOR * 2);
        block.stage == Stage::Gathering && block.own.is_none() && now - block.opened_at > allowed
    }

    /// Whether an attempt is only being kept alive.
    pub(super) fn trickles(&self, now: Time, block: &Transfer<S>) -> bool {
        let pieces = block.haves.iter().map(|have| have.rank() as u64);
        self.is_overdue(now, block)
            && pieces.sum::<u64>() < TRICKLE * (now - block.opened_at).as_secs()
    }

    /// Whether this node knows of a block at this height and is yet to store it.
    pub fn is_fetching(&self, height: u64) -> bool {
        self.catalogue.get(height).is_some_and(|listing| listing.state != State::Held)
    }
}
