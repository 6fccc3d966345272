//! The blocks in memory, and which of them go when there is no room or no use for them.
//!
//! A height stands for the block that the window lists for it. Any other is a *rival*, which is
//! here because somebody has asked for it by hash, and is found by its header's tag. An *attempt*
//! is one [`Transfer`] of a block: if it is given up, a later one starts from nothing.
//!
//! Invariants: there is at most one attempt at a header, each attempt has an id of its own, and
//! there are at most [`MAX_BLOCKS`] whole blocks and [`MAX_BYTES`] of them, besides this node's own.
//! Bytes are counted at each upkeep, so they can be over by what arrives between two.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{Pacer, PeerId, Time};

use crate::backend::Backend;
use crate::header::SignedHeader;
use crate::job::BlockId;
use crate::names::BlockName;
use crate::neighbourhood::Neighbourhood;
use crate::report::Counters;
use crate::slot::PerSlot;
use crate::transfer::{Assembly, InFlight, Review, Stage, Transfer};
use crate::wire::Tag;

const MAX_BLOCKS: usize = 48;
/// A block of `n` generations, fewer than this, counts as only `n / WHOLE_BLOCK` towards
/// [`MAX_BLOCKS`]. Otherwise, at a hundred small blocks a second, each would be evicted before its
/// last repair.
const WHOLE_BLOCK: usize = 4;
const MAX_BYTES: usize = 160 << 20;
/// How long a stored block stays in memory after a peer last requested any of it.
const LINGER: Duration = Duration::from_millis(1500);
/// How long an unfinished block waits for its peers after it last made progress.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);
/// The same for a block that [waits in line](Transfer::waits_in_line). The wait must end, because
/// the peer may be lying.
const WAIT_IN_LINE: Duration = Duration::from_secs(30);
/// Catch-up requests nothing while a live block younger than this is arriving.
const YIELD_FOR: Duration = Duration::from_millis(1500);
/// A block that is sought by hash gives way to live ones only for this long after it began. It is due
/// within 3 s, and may need two of them.
const SOUGHT_YIELDS_FOR: Duration = Duration::from_secs(1);
/// Catch-up resumes once the live block lacks only one in this many generations, because those will
/// be here before anything that is requested now.
const LAST_PART: usize = 5;
/// Outages count as common once this many links have had one within [`OUTAGE_MEMORY`].
const OUTAGE_LINKS: usize = 2;
/// How long a link's outage is remembered.
const OUTAGE_MEMORY: Duration = Duration::from_secs(10);
/// Pulls may run ahead of the downlink's rate by this many milliseconds.
const PULL_BURST_MS: u64 = 15;

/// The order in which missed blocks are fetched: the newest that a node needs to be ready, from the
/// position down, then those above the position, and then the rest from the oldest up, since
/// neighbours prune those first.
#[derive(Clone, Copy, Default)]
pub(crate) struct FetchOrder {
    pub newest_from: u64,
    pub position: u64,
}

impl FetchOrder {
    /// The lowest goes first.
    pub fn turn(self, height: u64) -> impl Ord {
        let is_old = height < self.newest_from;
        (
            is_old,
            height > self.position,
            if is_old { height } else { height.abs_diff(self.position) },
        )
    }
}
/// Timers are this late on a host with cores to spare.
pub(crate) const TIMER_SLACK: Duration = Duration::from_millis(2);
/// A longer stall is a pause of this node alone, through which the mesh has moved on.
const LONGEST_STALL: Duration = Duration::from_millis(200);

pub(crate) struct Transfers<B: Backend> {
    /// By height, and by tag if it is a rival.
    by_height: BTreeMap<(u64, Option<Tag>), Transfer<B>>,
    attempts: u32,
    order: FetchOrder,
    /// Paces pulls to the downlink's rate, because the pieces of each arrive all at once.
    downlink: Pacer,
    downlink_bits_per_s: u64,
}

impl<B: Backend> Transfers<B> {
    pub fn new(downlink_bits_per_s: u64) -> Self {
        let (by_height, downlink) = (BTreeMap::new(), Pacer::new(downlink_bits_per_s, 0));
        Transfers {
            by_height,
            attempts: 0,
            order: FetchOrder::default(),
            downlink,
            downlink_bits_per_s,
        }
    }

    pub fn downlink_rate(&self) -> u64 {
        self.downlink_bits_per_s
    }

    pub fn set_downlink_rate(&mut self, now: Time, bits_per_s: u64) {
        self.downlink.set(now, bits_per_s * 9 / 10, (bits_per_s * PULL_BURST_MS / 8000) as usize);
        self.downlink_bits_per_s = bits_per_s;
    }

    /// Each neighbour's weight in the downlink, by the source generations that are requested from it.
    /// The live blocks nearest to the position weigh three times as much as all blocks together, so
    /// that a crowd of early ones cannot take the downlink from them.
    pub fn demand(&self, now: Time) -> PerSlot<usize> {
        let unfinished = self.iter().filter(|transfer| transfer.block().lacking() > 0);
        let distance = |it: &Transfer<B>| it.is_awaited(now).then(|| it.block().distance());
        let least = unfinished.clone().filter_map(distance).min();
        let (mut all, mut nearest) = (PerSlot::<usize>::default(), PerSlot::<usize>::default());
        for transfer in unfinished {
            let is_nearest = usize::from(distance(transfer) == least);
            for slot in transfer.requests() {
                (all[slot], nearest[slot]) = (all[slot] + 1, nearest[slot] + is_nearest);
            }
        }
        let [of_all, of_nearest] = [all, nearest].map(|it| it.iter().sum::<usize>().max(1));
        std::array::from_fn(|slot| all[slot] * of_nearest + 3 * nearest[slot] * of_all)
    }

    /// Where the neighbours stand with each of this node's own blocks.
    pub fn in_flight(&self, now: Time, around: &Neighbourhood) -> impl Iterator<Item = InFlight> {
        self.iter().map(move |transfer| transfer.in_flight(now, around))
    }

    /// A timer has gone off so `late`, which shows for how long the node was kept from running.
    pub fn record_late_timer(&mut self, late: Duration) {
        let stall = late.saturating_sub(TIMER_SLACK).min(LONGEST_STALL);
        if !stall.is_zero() {
            self.iter_mut().for_each(|transfer| transfer.record_stall(stall));
        }
    }

    pub fn len(&self) -> usize {
        self.by_height.len()
    }

    pub fn get_mut(&mut self, height: u64) -> Option<&mut Transfer<B>> {
        self.by_height.get_mut(&(height, None))
    }

    /// What this node has of the block at a height.
    pub fn block(&self, height: u64) -> Option<&Assembly<B>> {
        self.by_height.get(&(height, None)).map(Transfer::block)
    }

    /// Finds an attempt, unless it is over.
    pub fn find(&self, id: BlockId) -> Option<&Transfer<B>> {
        self.at(id.height).find(|transfer| transfer.block().id() == id)
    }

    pub fn find_mut(&mut self, id: BlockId) -> Option<&mut Transfer<B>> {
        let mut at_height = self.by_height.range_mut(keys_at(id.height)).map(|(_, it)| it);
        at_height.find(|transfer| transfer.block().id() == id)
    }

    /// The attempts at a height, the listed block's first.
    pub fn at(&self, height: u64) -> impl Iterator<Item = &Transfer<B>> + Clone {
        self.by_height.range(keys_at(height)).map(|(_, transfer)| transfer)
    }

    /// The attempts at a block. Its producer may have signed it under several headers.
    pub fn named(&self, name: BlockName) -> impl Iterator<Item = &Transfer<B>> + Clone {
        self.at(name.height).filter(move |it| it.block().header().hash() == name.hash)
    }

    /// The attempt that a frame with this tag is about.
    pub fn tagged(&self, height: u64, tag: Tag) -> Option<BlockId> {
        self.at(height).map(Transfer::block).find(|it| it.header().tag() == tag).map(Assembly::id)
    }

    /// All attempts, lowest height first.
    pub fn iter(&self) -> impl Iterator<Item = &Transfer<B>> + Clone {
        self.by_height.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Transfer<B>> {
        self.by_height.values_mut()
    }

    pub fn blocks(&self) -> impl Iterator<Item = &Assembly<B>> + Clone {
        self.iter().map(Transfer::block)
    }

    /// Begins an attempt. [`to_evict`](Self::to_evict) makes room for it. If this header was being
    /// fetched as a rival and the window now lists it, that attempt continues. `distance` is how
    /// many heights it is from the consensus position, or `None` for a rival.
    pub fn insert(
        &mut self,
        now: Time,
        header: SignedHeader,
        (producer, generators): (PeerId, Bytes),
        distance: Option<u64>,
    ) -> &mut Transfer<B> {
        let (is_rival, distance) = (distance.is_none(), distance.unwrap_or(0));
        self.attempts = self.attempts.wrapping_add(1);
        let id = BlockId { height: header.height(), attempt: self.attempts };
        let tag = Some(header.tag());
        let begun = self.by_height.remove(&(id.height, tag));
        let new = || {
            begun.unwrap_or_else(|| {
                Transfer::new(
                    Assembly::new(now, id, header, producer)
                        .with_generators(generators)
                        .at_distance(distance),
                )
            })
        };
        let transfer =
            self.by_height.entry((id.height, tag.filter(|_| is_rival))).or_insert_with(new);
        transfer.set_rival(is_rival);
        transfer
    }

    pub fn remove(&mut self, id: BlockId) -> Option<Transfer<B>> {
        let mut found =
            self.by_height.extract_if(keys_at(id.height), |_, it| it.block().id() == id);
        found.next().map(|(_, transfer)| transfer)
    }

    /// The attempt that must go next, if there is no room for so many `more` blocks. What counts is
    /// what has arrived, because the length that a header claims costs its producer nothing.
    ///
    /// The producer with the most blocks makes room, so that its headers cannot oust another's
    /// block. Among its blocks, stored ones go first, beginning with those that are kept for the
    /// peer that keeps the most blocks in memory.
    pub fn to_evict(&self, more: usize) -> Option<BlockId> {
        let is_stored = |transfer: &Transfer<B>| transfer.block().stage() == Stage::Stored;
        let evictable = self.iter().filter(|it| !it.block().is_own() || is_stored(it));
        let bytes: usize = evictable.clone().map(|it| it.block().memory()).sum();
        let generations: usize = self.blocks().map(|it| it.sources().min(WHOLE_BLOCK)).sum();
        if generations.div_ceil(WHOLE_BLOCK) + more <= MAX_BLOCKS && bytes <= MAX_BYTES {
            return None;
        }
        let (mut shares, mut usage) = (BTreeMap::<_, usize>::new(), PerSlot::<usize>::default());
        for transfer in evictable.clone() {
            *shares.entry(transfer.block().producer()).or_default() += 1;
            transfer
                .peers()
                .iter()
                .for_each(|slot| usage[slot] += usize::from(is_stored(transfer)));
        }
        let first = evictable.clone().min_by_key(|transfer| {
            let (block, is_stored) = (transfer.block(), is_stored(transfer));
            let users = transfer.peers().iter().filter(|_| is_stored);
            let least_usage = users.map(|slot| usage[slot]).min().unwrap_or(usize::MAX);
            // A single piece makes an unfinished block look recently used, so unfinished blocks go
            // farthest from the position first, and then oldest first.
            let since = if is_stored { transfer.used_at() } else { block.opened_at() };
            let share = shares[&block.producer()];
            (Reverse(share), !is_stored, Reverse((least_usage, block.distance())), since)
        });
        first.map(|transfer| transfer.block().id())
    }

    /// The attempts that nobody has a use for any more, or that are getting nowhere.
    pub fn expired(
        &self,
        now: Time,
        around: &Neighbourhood,
        is_sought: impl Fn(BlockName) -> bool,
    ) -> Vec<BlockId> {
        let expired = self.iter().filter(|transfer| {
            let block = transfer.block();
            match block.stage() {
                // While it is live, a new neighbour may still ask for it. The
                // producer's window needs it for as long as it is in flight.
                Stage::Stored => {
                    now - transfer.used_at() >= LINGER
                        && !block.is_live(now)
                        && transfer.in_flight(now, around).lacking == 0
                }
                Stage::Gathering if transfer.is_rival() && !block.is_own() => {
                    !is_sought(block.header().name())
                }
                Stage::Gathering => {
                    let wait = if transfer.waits_in_line() { WAIT_IN_LINE } else { GIVE_UP_AFTER };
                    block.stalled_for(now) >= wait && !block.is_own()
                }
                _ => false,
            }
        });
        expired.map(|transfer| transfer.block().id()).collect()
    }

    /// The blocks that the disk refused, and should be offered again.
    pub fn to_store_again(&self, now: Time) -> Vec<BlockId> {
        let due = self.blocks().filter(|it| matches!(it.stage(), Stage::Refused(at) if at <= now));
        due.map(Assembly::id).collect()
    }

    /// Whether a block that somebody waits for needs the downlink: a live one, or one sought by hash.
    pub fn is_awaited_arriving(&self, now: Time) -> bool {
        let is_sought = |it: &Transfer<B>| it.is_awaited(now) && !it.block().is_live(now);
        let mut sought = self.iter().filter(|it| is_sought(it)).map(Transfer::block);
        self.is_live_arriving(now) || sought.any(|it| !it.is_own() && it.lacking() > 0)
    }

    /// Whether a live block needs the downlink.
    fn is_live_arriving(&self, now: Time) -> bool {
        self.blocks().any(|block| {
            !block.is_own()
                && block.lacking() * LAST_PART > block.sources()
                && block.age(now).is_some_and(|age| age < YIELD_FOR)
        })
    }

    pub fn set_order(&mut self, order: FetchOrder) {
        self.order = order;
    }

    /// Tells each block whether any unfinished live one is nearer to the position.
    fn mark_nearest(&mut self, now: Time) {
        let arriving = self.blocks().filter(|block| block.is_live(now) && block.lacking() > 0);
        let least = arriving.map(Assembly::distance).min().unwrap_or(u64::MAX);
        for transfer in self.iter_mut() {
            transfer.set_nearest(transfer.block().distance() <= least);
        }
    }

    /// Reviews the requests of each unfinished block, and returns whether there is any.
    /// Live blocks go first, then those that are sought by hash, and then catch-up, if it `yields`.
    pub fn review_requests(
        &mut self,
        now: Time,
        yields: bool,
        around: &Neighbourhood,
        counters: &mut Counters,
    ) -> bool {
        let outages = around
            .neighbours
            .iter()
            .filter(|(_, it)| it.rates.path_limit.is_none())
            .filter_map(|(_, neighbour)| neighbour.outage_ended);
        let has_outages = outages.filter(|&at| now - at < OUTAGE_MEMORY).count() >= OUTAGE_LINKS;
        let is_live_arriving = self.is_live_arriving(now);
        self.mark_nearest(now);
        let overcommitment = around.congestion.overcommitment();
        let mut review =
            Review { has_outages, overcommitment, downlink: &mut self.downlink, counters };
        let unfinished = self.by_height.values_mut().rev().filter(|it| it.block().lacking() > 0);
        let mut unfinished: Vec<_> = unfinished.collect();
        // The downlink goes first to blocks that are live or sought by hash, nearest to the
        // position first.
        unfinished.sort_by_key(|transfer| {
            let block = transfer.block();
            let is_awaited = transfer.is_awaited(now);
            ((!is_awaited).then(|| self.order.turn(block.id().height)), block.setback())
        });
        let is_any = !unfinished.is_empty();
        for transfer in unfinished {
            let block = transfer.block();
            if block.is_own() || block.stage() != Stage::Gathering {
                continue;
            }
            let gives_way = match transfer.is_awaited(now) {
                _ if block.is_live(now) => false,
                true => is_live_arriving && now - block.opened_at() < SOUGHT_YIELDS_FOR,
                false => yields,
            };
            if gives_way {
                transfer.withdraw_requests(now);
            } else {
                transfer.review_requests(now, around, &mut review);
            }
        }
        is_any
    }
}

fn keys_at(height: u64) -> RangeInclusive<(u64, Option<Tag>)> {
    (height, None)..=(height, Some([u8::MAX; _]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backend::Ristretto;
    use crate::fixtures::{ME, PRODUCER, at, header, neighbourhood, peer};

    #[test]
    fn headers_take_room_by_number_and_their_producer_makes_room_first() {
        let mut transfers = Transfers::<Ristretto>::new(300_000_000);
        transfers.insert(at(0), header(1, 8 << 20), (PRODUCER, Bytes::new()), Some(0));
        for height in 2..=MAX_BLOCKS as u64 {
            assert_eq!(transfers.to_evict(1), None);
            transfers.insert(
                at(height),
                header(height, 16 << 20),
                (peer(0), Bytes::new()),
                Some(0),
            );
        }
        assert_eq!(transfers.to_evict(1).map(|id| id.height), Some(2));
    }

    #[test]
    fn four_times_as_many_small_blocks_fit() {
        let mut transfers = Transfers::<Ristretto>::new(300_000_000);
        let fitting = (1..).take_while(|&height| {
            transfers.insert(
                at(height),
                header(height, 32 << 10),
                (PRODUCER, Bytes::new()),
                Some(0),
            );
            transfers.to_evict(0).is_none()
        });
        assert_eq!(fitting.count(), MAX_BLOCKS * 4);
    }

    #[test]
    fn of_two_producers_unfinished_blocks_the_one_farther_from_the_position_goes() {
        let mut transfers = Transfers::<Ristretto>::new(300_000_000);
        for height in 1..=MAX_BLOCKS as u64 {
            let (producer, distance) = (peer(height as usize % 2), u64::from(height == 7));
            transfers.insert(
                at(height),
                header(height, 8 << 20),
                (producer, Bytes::new()),
                Some(distance),
            );
        }
        assert_eq!(transfers.to_evict(1).map(|id| id.height), Some(7));
    }

    #[test]
    fn a_result_for_an_attempt_that_was_given_up_finds_nothing() {
        let mut transfers = Transfers::<Ristretto>::new(300_000_000);
        let first = transfers
            .insert(at(0), header(1, 1000), (PRODUCER, Bytes::new()), Some(0))
            .block()
            .id();
        let around = neighbourhood(ME, &[]);
        let expired = |ms| transfers.expired(at(ms), &around, |_| false);
        assert_eq!((expired(3000), expired(4000)), (vec![], vec![first]));
        transfers.remove(first);
        let second = transfers
            .insert(at(5000), header(1, 1000), (PRODUCER, Bytes::new()), Some(0))
            .block()
            .id();
        assert!(transfers.find(first).is_none() && transfers.find(second).is_some());
    }
}
