//! The blocks that a node knows of and lacks: which to fetch next, and whether it has caught up.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;

use super::inventories::Inventories;
use crate::backend::Backend;
use crate::config::Config;
use crate::header::SignedHeader;
use crate::report::NotReady;
use crate::time::LIVE_FOR;
use crate::transfer::{Assembly, Stage};
use crate::transfers::{FetchOrder, Transfers};
use crate::window::{State, Window};

/// The most missed blocks that are fetched at once.
const MAX_FETCHES: usize = 12;
/// No more fetches start while the blocks that are being fetched add up to this many bytes.
const MAX_FETCH_BYTES: usize = 64 << 20;
/// A fetch is overdue after this many times what [`MAX_FETCH_BYTES`] take at the downlink's rate.
/// It may then be abandoned for another producer's block.
const OVERDUE_FACTOR: u32 = 10;
/// Even the slowest link brings more pieces of a block than this in a second.
const TRICKLE: u64 = 10;
/// A node is ready once it has this many of the newest blocks.
const READY_WINDOW: usize = 64;

/// What catch-up should do next.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Fetch(u64),
    /// Give up an attempt that keeps others waiting.
    Abandon(u64),
}

/// A view of the window beside what neighbours offer and what is being fetched.
pub(crate) struct Missing<'a, B: Backend> {
    pub now: Time,
    pub config: &'a Config,
    pub window: &'a Window,
    pub inventories: &'a Inventories,
    pub transfers: &'a Transfers<B>,
}

impl<B: Backend> Missing<'_, B> {
    pub fn next_step(&self) -> Option<Step> {
        let height = self.next_height()?;
        let blocks = self.transfers.iter().filter(|it| !it.is_rival()).map(|it| it.block());
        let mut running = blocks.filter(|it| !it.is_live(self.now) && it.stage() != Stage::Stored);
        let bytes: usize = running.clone().map(|block| block.header().block_len()).sum();
        if running.clone().count() < MAX_FETCHES && bytes < MAX_FETCH_BYTES {
            return Some(Step::Fetch(height));
        }
        let overdue = running.find(|block| {
            let producer = block.header().fields().producer;
            self.is_overdue(block) && self.fetchable().any(|it| it.fields().producer != producer)
        });
        overdue.map(|block| Step::Abandon(block.id().height))
    }

    /// Whether a node with so many neighbours has the newest blocks that are to be had.
    pub fn readiness(&self, neighbours: usize) -> Result<(), NotReady> {
        if neighbours == 0 && self.config.possible_sources() > 0 {
            return Err(NotReady::NoNeighbours);
        }
        self.inventories.synced(self.now)?;
        // Until a neighbour has said what it holds, no block would count as missing.
        if neighbours > 0 && self.inventories.is_empty() {
            return Err(NotReady::Syncing { answered: 0, needed: 1 });
        }
        let wanted = self.window.newest_first().filter(|it| it.state != State::Cancelled);
        let to_be_had = wanted.filter(|entry| {
            let height = entry.header.height();
            let block = self.transfers.block(height);
            let is_missed = match block.filter(|block| block.is_live(self.now)) {
                // A live block counts as missed only if it was opened before this node had synced.
                // Its age cannot tell, because the ages that neighbours give are not trusted that
                // far.
                Some(block) => Some(block.opened_at()) <= self.inventories.synced_at(),
                None => self.inventories.is_on_offer(height),
            };
            // A block that nobody can supply must not keep a node unready for ever, nor take the
            // place of one that somebody can. But a hostile few cannot fake the offers of most
            // neighbours: if such a block does not come, the trouble is this node's own.
            let fails = entry.failures >= 2 || block.is_some_and(|block| self.trickles(block));
            let most_offer = || self.inventories.holders(height).count() * 2 > neighbours;
            entry.delivered || (is_missed && (!fails || most_offer()))
        });
        match to_be_had.take(READY_WINDOW).filter(|entry| !entry.delivered).count() {
            0 => Ok(()),
            missing => Err(NotReady::CatchingUp { missing }),
        }
    }

    /// The next height to fetch. The producer whose blocks have failed least goes first, so that
    /// one that signs blocks and never sends them cannot use up the others' turns. Old blocks go by
    /// their own failures, because a liar may offer those that everyone else has pruned.
    fn next_height(&self) -> Option<u64> {
        let mut failures = BTreeMap::new();
        for entry in
            self.window.newest_first().filter(|it| it.failures > 0 && it.state != State::Held)
        {
            *failures.entry(&entry.header.fields().producer).or_insert(0) +=
                u64::from(entry.failures);
        }
        let order = self.order();
        let next = self.fetchable().min_by_key(|header| {
            let height = header.height();
            let old = self.window.get(height).filter(|_| height < order.newest_from);
            let tries = old.map_or(0, |entry| entry.failures);
            (failures.get(&header.fields().producer), tries, order.turn(height))
        });
        next.map(SignedHeader::height)
    }

    pub fn order(&self) -> FetchOrder {
        let mut missed = self.window.reached().filter(|entry| entry.was_missed);
        let newest_from = missed.nth(READY_WINDOW - 1).map_or(0, |entry| entry.header.height());
        FetchOrder { newest_from, position: self.window.position.reached() }
    }

    /// The missing blocks that could be fetched now.
    fn fetchable(&self) -> impl Iterator<Item = &SignedHeader> {
        let due = self.window.newest_first().filter(|entry| {
            let State::Missing(retry_at) = entry.state else { return false };
            let mut holders = self.inventories.holders(entry.header.height());
            holders.any(|slot| retry_at <= self.now || !entry.tried.contains(slot))
        });
        due.map(|entry| &entry.header)
    }

    /// Whether an attempt has gone on for far longer than the downlink explains. A trickle of
    /// pieces can keep it open for ever. Each failure doubles the time, for links that are slow.
    fn is_overdue(&self, block: &Assembly<B>) -> bool {
        let failures = self.window.get(block.id().height).map_or(0, |entry| entry.failures);
        let micros = MAX_FETCH_BYTES as u64 * 8_000_000 / self.transfers.downlink_rate().max(1);
        let allowed = Duration::from_micros(micros << failures.min(8)) * OVERDUE_FACTOR;
        block.stage() == Stage::Gathering
            && !block.is_own()
            && self.now - block.opened_at() > allowed.max(LIVE_FOR * 2)
    }

    /// Whether an attempt is overdue and has had fewer than [`TRICKLE`] pieces a second: enough to
    /// keep it open, but not to finish it.
    fn trickles(&self, block: &Assembly<B>) -> bool {
        let pieces: u64 = block.reports().iter().map(|report| report.rank() as u64).sum();
        self.is_overdue(block) && pieces < TRICKLE * (self.now - block.opened_at()).as_secs()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backend::Ristretto;
    use crate::event::Recovered;
    use crate::fixtures::{ME, at, config, header};
    use crate::wire::Inventory;

    #[test]
    fn a_node_with_only_new_neighbours_is_not_ready_before_one_has_listed_its_blocks() {
        let config = Config { publish_quorum: 0, ..config(ME) };
        let mut window = Window::new(at(0), &Recovered::default(), &config);
        window.insert_missed(at(0), header(1, 1000));
        let (now, inventories) = (at(9000), &Inventories::new(at(0), &config));
        let transfers = &Transfers::<Ristretto>::new(300_000_000);
        let missing = Missing { now, config: &config, window: &window, inventories, transfers };
        assert!(matches!(missing.readiness(1), Err(NotReady::Syncing { .. })));
    }

    #[test]
    fn an_old_block_that_did_not_come_goes_behind_those_that_are_untried() {
        let (config, now) = (config(ME), at(60_000));
        let mut window = Window::new(at(0), &Recovered::default(), &config);
        (1..=70).for_each(|height| window.insert_missed(at(0), header(height, 1000)));
        let next = |window: &Window, offered: &[u64]| {
            let mut inventories = Inventories::new(at(0), &config);
            let heights = offered.iter().map(|&height| (height, true)).collect();
            inventories.handle_inventory(
                now,
                0,
                Inventory { synced: true, position: None, heights },
            );
            let (config, transfers) = (&config, &Transfers::<Ristretto>::new(300_000_000));
            Missing { now, config, window, inventories: &inventories, transfers }.next_step()
        };
        assert_eq!(next(&window, &[3, 2, 1]), Some(Step::Fetch(1)));
        window.fail(at(0), 1);
        assert_eq!(next(&window, &[3, 2, 1]), Some(Step::Fetch(2)));
        assert_eq!(next(&window, &[1]), Some(Step::Fetch(1)));
        // The newest blocks keep their place.
        window.fail(at(0), 70);
        assert_eq!(next(&window, &[70, 69, 2]), Some(Step::Fetch(70)));
    }
}
