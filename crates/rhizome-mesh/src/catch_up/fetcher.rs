//! Shares the downlink among the blocks that the table lacks, by one [`Precedence`].
//!
//! A live block opens with its header, and a sought one with its search. The fetcher opens the missed
//! ones, and pulls each like a live block that has no trees, from some of the neighbours whose
//! [inventories](crate::inventories) offer it. That is anti-entropy (Demers et al., 1987).
//!
//! When there is more to fetch than a line carries, blocks are finished one after another. Those that
//! are not live share one window of pulls for each sender, in their [turns](crate::catch_up::turns), and a downlink that is
//! too slow for the live ones takes [the nearest to completion](Fetcher::crowded_out) first.
//! [`shortage`](crate::shortage) has the rules for a node that is short of CPU.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::Around;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::job::BlockId;
use rhizome_multicast::multicast::{Multicast, Pulling, Pulls};
use rhizome_multicast::slot::Slot;
use rhizome_multicast::time::{LIVE_FOR, ON_TIME};
use rhizome_multicast::transfer::{Assembly, Stage, Transfer};
use rhizome_multicast::transfers::Transfers;
use rhizome_wire::names::Height;

use crate::catch_up::owed::{Rank, Ranking};
use crate::catch_up::turns::{Turns, is_sought};
use crate::config::SPREADING_BLOCKS;
use crate::inventories::Inventories;
use crate::shortage::own_delay;
use crate::table::{Entry, Table, WHOLE_BLOCK, parts};

/// The most missed blocks that are fetched at once. Small ones count [in part](WHOLE_BLOCK), since
/// round trips and not the downlink decide how fast those come.
const MAX_FETCHES: usize = 12;
/// No more fetches start while the blocks that are being fetched add up to this many bytes.
const MAX_FETCH_BYTES: usize = 64 << 20;
/// A fetch is overdue after this many times what [`MAX_FETCH_BYTES`], or its block if larger, take at the downlink's rate.
/// It may then be abandoned for another producer's block.
const OVERDUE_FACTOR: u32 = 10;
/// A sought block gives way only for this long after it opened. It is due within 3 s, and may need 2 s.
const SOUGHT_YIELDS_FOR: Duration = Duration::from_secs(1);
/// Missed blocks that lack no more than this many generations together do not give way. They cost a live
/// block 15 ms of the envelope's slowest downlink, and would wait a hundred times as long.
const UNYIELDING: usize = 8;
/// A downlink has plenty to spare if it is this many times as fast as the chain.
const AMPLE: u32 = 4;
/// Such a downlink fetches an old block first only once it is this many blocks from being pruned.
const SHORT_NOTICE: usize = 8;
/// However fast the chain, an old block goes first this long before it is pruned: some round trips, with loss.
const LEAST_NOTICE: Duration = Duration::from_secs(3);
/// The notice is never more blocks than this, since they all go before the newest.
pub(crate) const MAX_NOTICE: usize = 64;
/// Below this rate in bit/s, which is half of the envelope's least, a downlink may crowd live blocks out.
const SLOW_DOWNLINK: u64 = 100_000_000;
/// So much work keeps a slow downlink busy until the next block's pieces can come.
const ENOUGH_AHEAD: Duration = Duration::from_millis(500);

/// A block's claim on the downlink. The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    /// Just published. These go by their [setback](Assembly::setback).
    Live(Duration),
    /// Asked for by hash. These go by the generations that they lack.
    Sought(usize),
    Missed(Rank),
}

pub(crate) struct Fetcher {
    downlink_bits_per_s: u64,
    ranking: Ranking,
    /// When a neighbour was last held back by this node's downlink.
    full_at: Option<Time>,
    turns: Turns,
}

impl Fetcher {
    pub fn new(downlink_bits_per_s: u64) -> Self {
        Fetcher {
            downlink_bits_per_s,
            ranking: Ranking::default(),
            full_at: None,
            turns: Turns::default(),
        }
    }

    pub fn set_downlink_rate(&mut self, bits_per_s: u64) {
        self.downlink_bits_per_s = bits_per_s;
    }

    /// A neighbour's piece has raised a rank, in a block that `is_live` or not.
    pub fn record_piece(&mut self, slot: Slot, is_live: bool) {
        self.turns.record_piece(slot, is_live);
    }

    /// Opens missed blocks while there is room, and invites the neighbours that offer an unfinished
    /// block into its transfer. If half as many have missed it too, the node shares the block with those.
    pub fn handle_upkeep<B: Backend>(
        &mut self,
        now: Time,
        table: &mut Table,
        inventories: &Inventories,
        multicast: &mut Multicast<B>,
    ) {
        self.ranking = Ranking::of(table, self.notice(table));
        // Blocks that most neighbours offer may have a room of their own, since a few liars can fill the other.
        for needs_most in [false, true] {
            let counts = |height| !needs_most || inventories.do_most_offer(height);
            while let Some(height) = self.next_missed(now, table, inventories, counts) {
                // An expiring block cannot wait for the fetches that began before its header came.
                let is_pressing = needs_most && height <= self.ranking.expiring_to;
                let most = if is_pressing { 2 * MAX_FETCHES } else { MAX_FETCHES };
                if has_room(now, (table, multicast.transfers()), most, counts) {
                    table.fetch(now, height, inventories.holders(height), multicast);
                } else if let Some(overdue) = self
                    .to_abandon(now, (table, multicast.transfers()), inventories)
                    .filter(|_| !needs_most)
                {
                    table.close_listed(now, overdue, multicast);
                } else {
                    break;
                }
            }
        }
        let lacking =
            multicast.transfers().blocks().filter(|block| !block.is_own() && block.lacking() > 0);
        let wanted = lacking.filter(|block| table.wants(block.header())).map(Assembly::id);
        for id in wanted.collect::<Vec<_>>() {
            multicast.invite(
                now,
                id,
                inventories.holders(id.height),
                inventories.lackers(id.height),
            );
        }
    }

    /// Ranks the unfinished blocks, and says which of them give way.
    pub fn pulls<B: Backend>(
        &mut self,
        now: Time,
        table: &Table,
        multicast: &Multicast<B>,
    ) -> Pulls {
        let (transfers, around) = (multicast.transfers(), multicast.around());
        let unfinished = transfers.busy().rev().filter(|transfer| transfer.block().lacking() > 0);
        let ranked =
            unfinished.map(|transfer| (self.priority(now, table, transfer), transfer.block()));
        let mut ranked: Vec<_> = ranked.collect();
        ranked.sort_by_key(|&(priority, _)| priority);
        let mut arriving = ranked.iter().filter(|(_, block)| !block.is_own());
        let is_any_sought = arriving.any(|(priority, _)| matches!(priority, Precedence::Sought(_)));
        let turn = self.turns.review(now, transfers, around, is_any_sought);
        let crowded_out = self.crowded_out(now, &mut ranked, transfers, around);
        let live = ranked.iter().filter(|(priority, _)| matches!(priority, Precedence::Live(_)));
        let nearest = live.map(|(_, block)| block.remoteness()).min().unwrap_or(u64::MAX);
        let (mut blocks, mut unyielding) = (Vec::new(), UNYIELDING);
        for &(priority, block) in &ranked {
            let id = block.id();
            let withdrawn_if =
                |gives_way| if gives_way { Pulling::Withdrawn } else { Pulling::Free };
            let pulling = match priority {
                _ if block.is_own() || block.stage() != Stage::Gathering => continue,
                _ if crowded_out.is_some() => {
                    withdrawn_if(crowded_out.iter().flatten().any(|&other| other == id))
                }
                _ if turn.is_out_of_focus(block) => Pulling::Withdrawn,
                Precedence::Live(_) => withdrawn_if(
                    transfers.find(id).is_some_and(|transfer| turn.holds_back(now, transfer)),
                ),
                Precedence::Sought(_) => {
                    withdrawn_if(turn.is_live_first && now - block.opened_at() < SOUGHT_YIELDS_FOR)
                }
                _ if is_left_over(block) => Pulling::Free,
                // The last pieces of a large block would bring on its hash.
                _ if block.sources() > UNYIELDING => turn.missed,
                _ if block.lacking() <= unyielding => {
                    unyielding -= block.lacking();
                    Pulling::Free
                }
                _ => turn.missed,
            };
            blocks.push((id, pulling));
        }
        Pulls { blocks, windows: turn.windows, nearest }
    }

    /// How many blocks before its pruning a missed block becomes [`Rank::Expiring`]. A downlink with
    /// little to spare needs all the notice that it can get. Any other gets the newest blocks first.
    fn notice(&self, table: &Table) -> usize {
        let len = table.newest_first().next().map_or(0, |entry| entry.header.block_len());
        let takes = Duration::from_micros(len as u64 * 8_000_000 / self.downlink_bits_per_s.max(1));
        let interval = table.block_interval();
        let by_downlink = if interval < takes * AMPLE { SPREADING_BLOCKS } else { SHORT_NOTICE };
        // Headers that came together understate the interval, so count only what the downlink could bring.
        let by_time = LEAST_NOTICE.div_duration_f32(interval.max(takes)) as usize;
        by_time.clamp(by_downlink, MAX_NOTICE)
    }

    /// The blocks that must wait, if the downlink is full and far too slow to bring the live ones in time.
    /// Senders put live blocks first, so each would have the line only until the next came, and none would
    /// be finished. Instead `ranked` is sorted anew: sought blocks first, and then those that lack least. A
    /// live block waits until no older one is ahead of it, since senders would serve it first.
    fn crowded_out<B: Backend>(
        &mut self,
        now: Time,
        ranked: &mut [(Precedence, &Assembly<B>)],
        transfers: &Transfers<B>,
        around: Around<'_>,
    ) -> Option<Vec<BlockId>> {
        if around.neighbours.iter().any(|(_, neighbour)| neighbour.rates.is_held_back) {
            self.full_at = Some(now);
        }
        self.full_at.filter(|&at| now - at < ENOUGH_AHEAD)?;
        let limit = around.downlink_limit().filter(|&limit| limit < SLOW_DOWNLINK)?;
        let time_for = |block: &Assembly<B>, generations: usize| {
            let bytes = block.header().block_len() * generations / block.sources();
            Duration::from_micros(bytes as u64 * 8_000_000 / limit.max(1))
        };
        let live = ranked.iter().filter(|(_, block)| !block.is_own() && block.is_live(now));
        if live.map(|(_, block)| time_for(block, block.sources())).sum::<Duration>() <= ON_TIME {
            return None;
        }
        ranked.sort_by_key(|(priority, block)| {
            (!matches!(priority, Precedence::Sought(_)), time_for(block, block.lacking()))
        });
        let (mut ahead, mut is_old_ahead, mut waiting) = (Duration::ZERO, false, Vec::new());
        for (_, block) in ranked.iter().filter(|(_, block)| !block.is_own()) {
            if ahead > ENOUGH_AHEAD || (is_old_ahead && block.is_live(now)) {
                waiting.push(block.id());
            } else if transfers.find(block.id()).is_some_and(Transfer::waits_in_line) {
                ahead += time_for(block, block.lacking());
                is_old_ahead |= !block.is_live(now);
            }
        }
        Some(waiting)
    }

    fn priority<B: Backend>(&self, now: Time, table: &Table, transfer: &Transfer<B>) -> Precedence {
        let block = transfer.block();
        if block.is_live(now) {
            Precedence::Live(block.setback())
        } else if is_sought(now, transfer, table) {
            Precedence::Sought(block.lacking())
        } else {
            Precedence::Missed(self.ranking.rank(table, block.id().height))
        }
    }

    /// The height to fetch next. The producer whose blocks have failed least goes first, so that
    /// one that signs blocks and never sends them cannot use up the others' turns. Old blocks go by
    /// their own failures, because a liar may offer those that everyone else has pruned. One that [`is_sure`] keeps its place.
    fn next_missed(
        &self,
        now: Time,
        table: &Table,
        inventories: &Inventories,
        counts: impl Fn(Height) -> bool,
    ) -> Option<Height> {
        let mut failures = BTreeMap::new();
        for entry in table.working().filter(|entry| entry.failures > 0 && !entry.is_held()) {
            *failures.entry(entry.header.fields().producer).or_insert(0) +=
                u64::from(entry.failures);
        }
        let due = due(now, table, inventories).filter(|entry| counts(entry.height()));
        let next = due.min_by_key(|entry| {
            let priority = self.ranking.rank(table, entry.height());
            let is_old = priority.is_old();
            let keeps_place = is_old && is_sure(entry, inventories);
            let tries = if is_old && !keeps_place { entry.failures } else { 0 };
            let cannot_wait = keeps_place && matches!(priority, Rank::Expiring(_));
            (
                failures.get(&entry.header.fields().producer).filter(|_| !cannot_wait),
                tries,
                priority,
            )
        });
        next.map(Entry::height)
    }

    /// The height of an overdue attempt that keeps another producer's block waiting.
    fn to_abandon<B: Backend>(
        &self,
        now: Time,
        (table, transfers): (&Table, &Transfers<B>),
        inventories: &Inventories,
    ) -> Option<Height> {
        let mut overdue = table.working().filter(|entry| self.is_overdue(now, entry, transfers));
        let blocking = overdue.find(|entry| {
            let producer = entry.header.fields().producer;
            due(now, table, inventories).any(|waiting| waiting.header.fields().producer != producer)
        });
        blocking.map(Entry::height)
    }

    /// Whether an attempt has gone on for far longer than the downlink and the cores explain. A trickle of
    /// pieces can keep an attempt open for ever. Each failure doubles the time, for links that are slow.
    pub fn is_overdue<B: Backend>(
        &self,
        now: Time,
        entry: &Entry,
        transfers: &Transfers<B>,
    ) -> bool {
        let bytes = MAX_FETCH_BYTES.max(entry.header.block_len());
        let micros = bytes as u64 * 8_000_000 / self.downlink_bits_per_s.max(1);
        let allowed = Duration::from_micros(micros << entry.failures.min(8)) * OVERDUE_FACTOR;
        entry.block(transfers).is_some_and(|block| {
            let allowed = allowed.max(LIVE_FOR * 2);
            block.stage() == Stage::Gathering
                && !block.is_own()
                && now - block.opened_at() > allowed + own_delay(block, allowed)
        })
    }
}

/// Whether a block is to be had: no few liars can fake the offers of most neighbours.
fn is_sure(entry: &Entry, inventories: &Inventories) -> bool {
    inventories.do_most_offer(entry.height()) && !entry.is_spoilt()
}

/// The missing blocks that could be fetched now.
fn due<'a>(
    now: Time,
    table: &'a Table,
    inventories: &Inventories,
) -> impl Iterator<Item = &'a Entry> {
    let lacking = table.working().rev().filter(|entry| entry.is_lacking());
    lacking.filter(move |entry| entry.is_due(now, inventories.holders(entry.height())))
}

/// Whether one more missed block may be fetched, beside those whose height `counts`, of which there may
/// be `most` whole ones.
fn has_room<B: Backend>(
    now: Time,
    (table, transfers): (&Table, &Transfers<B>),
    most: usize,
    counts: impl Fn(Height) -> bool,
) -> bool {
    let unstored =
        transfers.blocks().filter(|block| !block.is_live(now) && block.stage() != Stage::Stored);
    let running = unstored.filter(|block| table.wants(block.header()) && counts(block.id().height));
    running.clone().map(|block| parts(block.sources())).sum::<usize>() < most * WHOLE_BLOCK
        && running.map(|block| block.header().block_len()).sum::<usize>() < MAX_FETCH_BYTES
}

/// Whether a block that was live here is unfinished because the node is short of CPU. The next would not be
/// on time either, and if this one gave way it would wait until the load had ended.
fn is_left_over<B: Backend>(block: &Assembly<B>) -> bool {
    block.born().is_some() && block.starved_for() > ON_TIME
}

#[cfg(test)]
mod tests {
    use rhizome_overlay::{Positions, Roster};
    use rhizome_wire::wire::Inventory;

    use super::*;
    use crate::config::Config;
    use crate::event::Recovered;
    use crate::fixtures::{ME, at, config, header, multicast};

    #[test]
    fn an_old_block_that_did_not_come_goes_behind_those_that_are_untried_unless_most_offer_it() {
        let config = Config { retain_blocks: 128, ..config(ME) };
        let (mut multicast, now) = (multicast(config.clone(), &[]), at(60_000));
        let mut table = Table::new(at(0), &Recovered::default(), &config);
        (1..=70).for_each(|height| table.list(at(0), header(height, 1000), None, &mut multicast));
        let mut fetcher = Fetcher::new(300_000_000);
        fetcher.handle_upkeep(at(0), &mut table, &Inventories::new(at(0), &config), &mut multicast);
        let next_of = |holders: usize, table: &Table, offered: &[u64]| {
            let mut inventories = Inventories::new(at(0), &config);
            for slot in 0..3 {
                let heights = offered.iter().map(|&at| (Height(at), slot < holders)).collect();
                let inventory =
                    Inventory { synced: true, is_filling: false, position: None, heights };
                inventories.handle_inventory(now, slot, inventory);
            }
            fetcher.next_missed(now, table, &inventories, |_| true).map(|height| height.0)
        };
        let next = |table: &Table, offered: &[u64]| next_of(1, table, offered);
        let mut fail = |table: &mut Table, height| {
            table.fetch(at(0), height, Default::default(), &mut multicast);
            table.close_listed(at(0), height, &mut multicast);
        };
        assert_eq!(next(&table, &[3, 2, 1]), Some(1));
        fail(&mut table, Height(1));
        assert_eq!(next(&table, &[3, 2, 1]), Some(2));
        assert_eq!(next(&table, &[1]), Some(1));
        assert_eq!(next_of(2, &table, &[3, 2, 1]), Some(1));
        // The newest blocks keep their place.
        fail(&mut table, Height(70));
        assert_eq!(next(&table, &[70, 69, 2]), Some(70));
    }

    #[test]
    fn a_full_disk_fetches_the_oldest_blocks_although_a_newer_one_has_precedence() {
        let roster = Roster::clone(&config(ME).roster).with_positions(Positions::Given);
        let config = Config { retain_blocks: 8, roster: roster.into(), ..config(ME) };
        let (mut multicast, now) = (multicast(config.clone(), &[10, 10, 10]), at(60_000));
        let held = (100..110).map(|height| header(height, 1000)).collect();
        let mut table = Table::new(at(0), &Recovered { held, ..Recovered::default() }, &config);
        [100, 110].into_iter().for_each(|height| _ = table.set_position(Height(height)));
        // The position has leapt over the old ones, so they go last.
        let lacking = Vec::from_iter([110].into_iter().chain((50..58).rev()).map(Height));
        for height in &lacking {
            table.list(at(0), header(height.0, 1000), None, &mut multicast);
        }
        let mut inventories = Inventories::new(at(0), &config);
        for slot in 0..3 {
            let heights = lacking.iter().map(|&height| (height, true)).collect();
            let inventory = Inventory { synced: true, is_filling: false, position: None, heights };
            inventories.handle_inventory(now, slot, inventory);
        }
        Fetcher::new(300_000_000).handle_upkeep(now, &mut table, &inventories, &mut multicast);
        let is_open = |&height: &Height| table.listed(height).unwrap().attempt().is_some();
        assert_eq!(Vec::from_iter(lacking.iter().copied().filter(is_open)), lacking);
    }
}
