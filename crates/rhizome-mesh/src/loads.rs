//! Limits on reading stored blocks back into memory for neighbours that request them.
//!
//! A request beyond the limits waits for its turn. If each free read went to whichever request came next, some block
//! would lose that race until it was pruned.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{Budget, PeerId, Time};
use rhizome_multicast::slot::{Sender, Slot, Slots};
use rhizome_overlay::MAX_NEIGHBOURS;
use rhizome_wire::names::{BlockName, Height};

use crate::fetcher::MAX_NOTICE;
use crate::table::{Table, WHOLE_BLOCK, retention};

/// With this many blocks being read, only a neighbour that has no read running may start one. So on a slow
/// disk no neighbour can keep the others from theirs.
const MAX_LOADS: usize = 4;
/// How many blocks may be read for one neighbour in a second. Small ones count [in part](WHOLE_BLOCK), or a
/// node with few neighbours could not catch up with a fast chain.
const LOADS_PER_SECOND: u32 = 8;
/// Each block that leaves the window allows every neighbour this many more reads, so that catch-up outruns any chain.
const LOADS_PER_PRUNING: usize = 2;
/// The most requests that wait for one neighbour. An honest one fetches fewer blocks at once.
const MAX_WAITING: usize = 128;
/// A request that is not repeated within this time has been served elsewhere.
const REPEATED_WITHIN: Duration = Duration::from_secs(1);

struct Request {
    name: BlockName,
    generations: usize,
    asker: Sender,
    repeated_at: Time,
}

#[derive(Default)]
pub(crate) struct Loads {
    /// The blocks that are being read, and for whom.
    running: BTreeMap<BlockName, PeerId>,
    budgets: Slots<Budget>,
    /// Each neighbour's requests, in the order in which they first came.
    waiting: BTreeMap<Slot, Vec<Request>>,
    /// The blocks up to this height are about to be pruned. They go first, from the oldest up.
    expiring_to: Height,
}

impl Loads {
    pub fn join(&mut self, slot: Slot) {
        let parts = LOADS_PER_SECOND * WHOLE_BLOCK as u32;
        self.budgets.insert(slot, Budget::per_second(parts, parts));
        self.waiting.remove(&slot);
    }

    /// Takes in a request for a block of so many `generations`, for [`Self::poll_begun`].
    pub fn request(&mut self, now: Time, name: BlockName, generations: usize, asker: Sender) {
        let waiting = self.waiting.entry(asker.slot).or_default();
        if let Some(request) = waiting.iter_mut().find(|request| request.name == name) {
            request.repeated_at = now;
        } else if waiting.len() < MAX_WAITING && !self.running.contains_key(&name) {
            waiting.push(Request { name, generations, asker, repeated_at: now });
        }
    }

    /// The next requested block for which the disk should be asked now.
    pub fn poll_begun(&mut self, now: Time) -> Option<BlockName> {
        let later = self.expiring_to.plus(1);
        let firsts = Vec::from_iter(self.waiting.values().filter_map(|waiting| {
            let first = waiting.iter().min_by_key(|request| request.name.height.min(later))?;
            Some((first.name, first.generations, first.asker))
        }));
        (firsts.into_iter())
            .find(|&(name, generations, asker)| self.begin(now, name, generations, asker))
            .map(|(name, ..)| name)
    }

    pub fn handle_upkeep(&mut self, now: Time, table: &Table) {
        self.waiting.retain(|_, waiting| {
            waiting.retain(|request| now - request.repeated_at < REPEATED_WITHIN);
            !waiting.is_empty()
        });
        self.expiring_to = retention::pruned_within(table, MAX_NOTICE).unwrap_or(Height::ZERO);
    }

    /// A block of so many `generations` has left the window.
    pub fn handle_left_window(&mut self, generations: usize) {
        for (_, budget) in self.budgets.iter_mut() {
            (0..LOADS_PER_PRUNING * generations.min(WHOLE_BLOCK)).for_each(|_| budget.give_back());
        }
    }

    /// Whether the disk should be asked for a block now, which has at most so many `generations`.
    pub fn begin(&mut self, now: Time, name: BlockName, generations: usize, asker: Sender) -> bool {
        let parts = generations.clamp(1, WHOLE_BLOCK) as u32;
        let is_waiting = self.running.values().any(|&peer| peer == asker.id);
        let most = if is_waiting { MAX_LOADS } else { MAX_LOADS + MAX_NEIGHBOURS };
        let is_begun = self.running.len() < most
            && !self.running.contains_key(&name)
            && self.budgets.get_mut(asker.slot).is_some_and(|budget| take(budget, now, parts));
        if is_begun {
            self.running.insert(name, asker.id);
            for waiting in self.waiting.values_mut() {
                waiting.retain(|request| request.name != name);
            }
        }
        is_begun
    }

    /// The disk has answered. Gives whom the block was for.
    pub fn end(&mut self, name: BlockName) -> Option<PeerId> {
        self.running.remove(&name)
    }
}

/// Takes all the parts or none.
fn take(budget: &mut Budget, now: Time, parts: u32) -> bool {
    let mut rest = *budget;
    let is_allowed = (0..parts).all(|_| rest.take(now));
    if is_allowed {
        *budget = rest;
    }
    is_allowed
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::fixtures::{at, peer};

    /// How many of a hundred blocks the disk is asked for at once. It answers if it `is_quick`.
    fn begun(loads: &mut Loads, asker: Sender, is_quick: bool) -> usize {
        let hash = [asker.id.0 as u8; 32].into();
        let names = (1..=100).map(|height| BlockName { height: Height(height), hash });
        let is_begun = |&name: &BlockName| {
            loads.begin(at(0), name, WHOLE_BLOCK, asker) && (!is_quick || loads.end(name).is_some())
        };
        names.filter(is_begun).count()
    }

    #[test]
    fn a_neighbour_has_only_so_many_blocks_read_in_a_second() {
        let mut loads = Loads::default();
        loads.join(0);
        assert_eq!(begun(&mut loads, Sender { slot: 0, id: peer(0) }, true), 8);
    }

    #[test]
    fn four_times_as_many_of_the_smallest_blocks_are_read() {
        let (mut loads, asker) = (Loads::default(), Sender { slot: 0, id: peer(0) });
        loads.join(0);
        let name = BlockName { height: Height(1), hash: [0; 32].into() };
        let read =
            (0..100).filter(|_| loads.begin(at(0), name, 1, asker) && loads.end(name).is_some());
        assert_eq!(read.count(), 32);
    }

    #[test]
    fn a_neighbour_that_keeps_a_slow_disk_busy_leaves_each_other_one_a_read() {
        let mut loads = Loads::default();
        let counts = (0..20).map(|index| {
            loads.join(0);
            begun(&mut loads, Sender { slot: 0, id: peer(index) }, false)
        });
        assert_eq!(Vec::from_iter(counts), [&[4][..], &[1; 12], &[0; 7]].concat());
    }
}
