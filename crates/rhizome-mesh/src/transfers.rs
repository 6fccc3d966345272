//! The blocks in memory, and which of them go when there is no room or no use for them.
//!
//! Invariants: there is at most one attempt at a height, each attempt has an id of its own, and
//! there are at most [`MAX_BLOCKS`] blocks and [`MAX_BYTES`] of them, besides this node's own.
//! Bytes are counted at each upkeep, so they can be over by what arrives between two.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{Pacer, PeerId, Time};

use crate::backend::Backend;
use crate::header::SignedHeader;
use crate::job::BlockId;
use crate::neighbourhood::Neighbourhood;
use crate::report::Counters;
use crate::transfer::{Assembly, Review, Stage, Transfer};

const MAX_BLOCKS: usize = 48;
const MAX_BYTES: usize = 160 << 20;
/// How long a stored block stays in memory after a peer last requested any of it.
const LINGER: Duration = Duration::from_millis(1500);
/// How long an unfinished block stays after it last got anywhere.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);
/// Catch-up requests nothing while a block younger than this is arriving, except for that block's
/// last fifth, which will be here before anything that is requested now.
const YIELD_FOR: Duration = Duration::from_millis(1500);
const LAST_PART: usize = 5;
/// Outages count as common once this many links have had one, within this time.
const OUTAGE_LINKS: usize = 2;
const OUTAGE_MEMORY: Duration = Duration::from_secs(10);
/// Pulls may run ahead of the downlink's rate by this many milliseconds.
const PULL_BURST_MS: u64 = 15;

pub(crate) struct Transfers<B: Backend> {
    by_height: BTreeMap<u64, Transfer<B>>,
    attempts: u32,
    /// The missed heights that neighbours are about to prune.
    expiring: Vec<u64>,
    /// Meters pulls, whose pieces arrive all at once.
    downlink: Pacer,
}

impl<B: Backend> Transfers<B> {
    pub fn new(downlink_bits_per_s: u64) -> Self {
        let burst = (downlink_bits_per_s * PULL_BURST_MS / 8000) as usize;
        let downlink = Pacer::new(downlink_bits_per_s * 9 / 10, burst);
        Transfers { by_height: BTreeMap::new(), attempts: 0, expiring: Vec::new(), downlink }
    }

    pub fn len(&self) -> usize {
        self.by_height.len()
    }

    pub fn get_mut(&mut self, height: u64) -> Option<&mut Transfer<B>> {
        self.by_height.get_mut(&height)
    }

    /// What this node has of the block at a height.
    pub fn block(&self, height: u64) -> Option<&Assembly<B>> {
        self.by_height.get(&height).map(Transfer::block)
    }

    /// Finds an attempt, unless it is over.
    pub fn find(&self, id: BlockId) -> Option<&Transfer<B>> {
        self.by_height.get(&id.height).filter(|transfer| transfer.block().id() == id)
    }

    pub fn find_mut(&mut self, id: BlockId) -> Option<&mut Transfer<B>> {
        self.get_mut(id.height).filter(|transfer| transfer.block().id() == id)
    }

    /// Lowest first.
    pub fn iter(&self) -> impl Iterator<Item = &Transfer<B>> + Clone {
        self.by_height.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Transfer<B>> {
        self.by_height.values_mut()
    }

    pub fn blocks(&self) -> impl Iterator<Item = &Assembly<B>> + Clone {
        self.iter().map(Transfer::block)
    }

    /// Begins an attempt. [`to_evict`](Self::to_evict) makes room for it.
    pub fn insert(
        &mut self,
        now: Time,
        header: SignedHeader,
        producer: PeerId,
    ) -> &mut Transfer<B> {
        self.attempts = self.attempts.wrapping_add(1);
        let id = BlockId { height: header.height(), attempt: self.attempts };
        let new = || Transfer::new(Assembly::new(now, id, header, producer));
        self.by_height.entry(id.height).or_insert_with(new)
    }

    pub fn remove(&mut self, height: u64) -> Option<Transfer<B>> {
        self.by_height.remove(&height)
    }

    /// The height that must go next, if there is no room for so many `more` blocks. What counts is
    /// what has arrived, because the length that a header claims costs its producer nothing.
    ///
    /// The producer with the most blocks makes room, so that its headers cannot oust another's block.
    /// Among its blocks stored ones go first, those of the peer that is using the most before others.
    pub fn to_evict(&self, more: usize) -> Option<u64> {
        let is_stored = |transfer: &Transfer<B>| transfer.block().stage() == Stage::Stored;
        let evictable = self.iter().filter(|it| !it.block().is_own() || is_stored(it));
        let bytes: usize = evictable.clone().map(|it| it.block().memory()).sum();
        if self.len() + more <= MAX_BLOCKS && bytes <= MAX_BYTES {
            return None;
        }
        let share =
            |producer| evictable.clone().filter(|it| it.block().producer() == producer).count();
        let stored = evictable.clone().filter(|it| is_stored(it));
        let usage = |slot| stored.clone().filter(|it| it.peers().contains(slot)).count();
        let first = evictable.clone().min_by_key(|transfer| {
            let (block, is_stored) = (transfer.block(), is_stored(transfer));
            let users = transfer.peers().iter().filter(|_| is_stored);
            let least_usage = users.map(usage).min().unwrap_or(usize::MAX);
            // One piece makes an unfinished block look busy, so those go by age. To oust one, an
            // attacker has to fill the whole memory after it began.
            let since = if is_stored { transfer.used_at() } else { block.opened_at() };
            (Reverse(share(block.producer())), !is_stored, Reverse(least_usage), since)
        });
        first.map(|transfer| transfer.block().id().height)
    }

    /// The heights that nobody has a use for any more, or that are getting nowhere.
    pub fn expired(&self, now: Time) -> Vec<u64> {
        let expired = self.iter().filter(|transfer| {
            let block = transfer.block();
            match block.stage() {
                // While it is live it stays, so that the limit on its peers is not forgotten.
                Stage::Stored => now - transfer.used_at() >= LINGER && !block.is_live(now),
                Stage::Gathering => now - block.progress_at() >= GIVE_UP_AFTER && !block.is_own(),
                _ => false,
            }
        });
        expired.map(|transfer| transfer.block().id().height).collect()
    }

    /// The heights that the disk refused, and should be offered again.
    pub fn to_store_again(&self, now: Time) -> Vec<u64> {
        let due = self.blocks().filter(|it| matches!(it.stage(), Stage::Refused(at) if at <= now));
        due.map(|block| block.id().height).collect()
    }

    /// Whether a live block needs the downlink.
    pub fn is_live_arriving(&self, now: Time) -> bool {
        self.blocks().any(|block| {
            !block.is_own()
                && block.lacking() * LAST_PART > block.sources()
                && block.age(now).is_some_and(|age| age < YIELD_FOR)
        })
    }

    /// Names the missed blocks that get the downlink before the others.
    pub fn set_expiring(&mut self, heights: Vec<u64>) {
        self.expiring = heights;
    }

    /// Reviews the requests of each unfinished block, and returns whether there is any.
    /// If catch-up `yields`, blocks that are not live withdraw theirs.
    pub fn review_requests(
        &mut self,
        now: Time,
        yields: bool,
        around: &Neighbourhood,
        counters: &mut Counters,
    ) -> bool {
        let outages = around.neighbours.iter().filter_map(|(_, neighbour)| neighbour.outage_ended);
        let has_outages = outages.filter(|&at| now - at < OUTAGE_MEMORY).count() >= OUTAGE_LINKS;
        let mut review = Review { has_outages, downlink: &mut self.downlink, counters };
        let unfinished = self.by_height.values_mut().rev().filter(|it| it.block().lacking() > 0);
        let mut unfinished: Vec<_> = unfinished.collect();
        // The downlink goes to live blocks, then to expiring ones, then to the newest.
        unfinished.sort_by_key(|transfer| {
            let block = transfer.block();
            (!block.is_live(now), !self.expiring.contains(&block.id().height))
        });
        let is_any = !unfinished.is_empty();
        for transfer in unfinished {
            let block = transfer.block();
            if block.is_own() || block.stage() != Stage::Gathering {
                continue;
            }
            if yields && !block.is_live(now) {
                transfer.withdraw_requests(now);
            } else {
                transfer.review_requests(now, around, &mut review);
            }
        }
        is_any
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backend::Ristretto;
    use crate::fixtures::{PRODUCER, at, header, peer};

    #[test]
    fn headers_take_room_by_number_and_their_producer_makes_room_first() {
        let mut transfers = Transfers::<Ristretto>::new(300_000_000);
        transfers.insert(at(0), header(1, 8 << 20), PRODUCER);
        for height in 2..=MAX_BLOCKS as u64 {
            assert_eq!(transfers.to_evict(1), None);
            transfers.insert(at(height), header(height, 16 << 20), peer(0));
        }
        assert_eq!(transfers.to_evict(1), Some(2));
    }

    #[test]
    fn a_result_for_an_attempt_that_was_given_up_finds_nothing() {
        let mut transfers = Transfers::<Ristretto>::new(300_000_000);
        let first = transfers.insert(at(0), header(1, 1000), PRODUCER).block().id();
        assert_eq!((transfers.expired(at(3000)), transfers.expired(at(4000))), (vec![], vec![1]));
        transfers.remove(1);
        let second = transfers.insert(at(5000), header(1, 1000), PRODUCER).block().id();
        assert!(transfers.find(first).is_none() && transfers.find(second).is_some());
    }
}
