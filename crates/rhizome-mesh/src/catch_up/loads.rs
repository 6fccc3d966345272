//! Limits on reading stored blocks back into memory for neighbours that request them.
//!
//! A request beyond the limits waits for its turn. If each free read went to whichever request came next, some block
//! would lose that race until it was pruned.
//!
//! Invariant: in any time, the reads for one slot come to at most [`BYTES_PER_SECOND`] for that time and a second more,
//! [`READS_PER_PRUNING`] times what has left the window, and the [`MAX_LOADS`] that were begun last.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_multicast::slot::{PerSlot, Sender, Slot};
use rhizome_overlay::MAX_NEIGHBOURS;
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::wire::{Feedback, MAX_REPORTS};

use crate::catch_up::fetcher::MAX_NOTICE;
use crate::table::{Table, retention};

/// With this many blocks being read, only a neighbour that has no read running may start one. So on a slow
/// disk no neighbour can keep the others from theirs.
const MAX_LOADS: usize = 4;
/// How much may be read for one neighbour.
const BYTES_PER_SECOND: u64 = 64 << 20;
/// A smaller block counts as this many bytes, for the work of opening it. One neighbour still supplies the longest tail in 32 s.
const LEAST_READ: usize = 256 << 10;
/// What a read counts as while its size is unknown, and if it then finds no block.
const BLIND_READ: usize = 8 << 20;
/// Each block that leaves the window allows every neighbour this many more reads, so that catch-up outruns any chain.
const READS_PER_PRUNING: u32 = 2;
/// The most requests that wait for one neighbour. An honest one fetches fewer blocks at once.
const MAX_WAITING: usize = 128;
/// A request that is not repeated within this time has been served elsewhere.
const REPEATED_WITHIN: Duration = Duration::from_secs(1);
/// A neighbour may read this far ahead of its ration.
const BURST: Duration = Duration::from_secs(1);

struct Request {
    name: BlockName,
    len: usize,
    asker: Sender,
    repeated_at: Time,
}

struct Read {
    asker: Sender,
    /// What the asker's ration has been charged.
    charge: Duration,
}

#[derive(Default)]
pub(crate) struct Loads {
    running: BTreeMap<BlockName, Read>,
    /// When each slot's ration will have paid for its reads. That outlasts a link, or a neighbour could link again for a new burst.
    repaid_at: PerSlot<Time>,
    /// Each neighbour's requests, in the order in which they first came.
    waiting: BTreeMap<Slot, Vec<Request>>,
    /// The blocks up to this height are about to be pruned. They go first, from the oldest up.
    expiring_to: Height,
}

impl Loads {
    pub fn join(&mut self, slot: Slot) {
        self.waiting.remove(&slot);
    }

    /// Takes in a request for a block of `len` bytes, for [`Self::poll_begun`].
    pub fn request(&mut self, now: Time, name: BlockName, len: usize, asker: Sender) {
        let waiting = self.waiting.entry(asker.slot).or_default();
        if let Some(request) = waiting.iter_mut().find(|request| request.name == name) {
            request.repeated_at = now;
        } else if waiting.len() < MAX_WAITING && !self.running.contains_key(&name) {
            waiting.push(Request { name, len, asker, repeated_at: now });
        }
    }

    /// Takes in feedback that requests nothing. If it speaks of the whole block, its sender has turned to another holder.
    pub fn withdraw(&mut self, slot: Slot, feedback: &Feedback) {
        let is_whole = feedback.first == 0 && feedback.reports.len() < MAX_REPORTS;
        if let Some(waiting) = self.waiting.get_mut(&slot).filter(|_| is_whole) {
            waiting.retain(|request| request.name.height != feedback.height);
        }
    }

    /// The next requested block for which the disk should be asked now.
    pub fn poll_begun(&mut self, now: Time) -> Option<BlockName> {
        let later = self.expiring_to.plus(1);
        let firsts = Vec::from_iter(self.waiting.values().filter_map(|waiting| {
            let first = waiting.iter().min_by_key(|request| request.name.height.min(later))?;
            Some((first.name, first.len, first.asker))
        }));
        (firsts.into_iter())
            .find(|&(name, len, asker)| self.begin(now, name, Some(len), asker))
            .map(|(name, ..)| name)
    }

    pub fn handle_upkeep(&mut self, now: Time, table: &Table) {
        self.waiting.retain(|_, waiting| {
            waiting.retain(|request| now - request.repeated_at < REPEATED_WITHIN);
            !waiting.is_empty()
        });
        self.expiring_to = retention::pruned_within(table, MAX_NOTICE).unwrap_or(Height::ZERO);
    }

    /// A block of `len` bytes has left the window.
    pub fn handle_left_window(&mut self, len: usize) {
        for repaid_at in &mut self.repaid_at {
            *repaid_at = *repaid_at - charge(len) * READS_PER_PRUNING;
        }
    }

    /// Whether the disk should be asked for a block now, which has `len` bytes if that is known.
    pub fn begin(&mut self, now: Time, name: BlockName, len: Option<usize>, asker: Sender) -> bool {
        let is_waiting = self.running.values().any(|read| read.asker.id == asker.id);
        let most = if is_waiting { MAX_LOADS } else { MAX_LOADS + MAX_NEIGHBOURS };
        let repaid_at = &mut self.repaid_at[asker.slot];
        let is_begun = self.running.len() < most
            && !self.running.contains_key(&name)
            && *repaid_at < now + BURST;
        if is_begun {
            let charge = charge(len.unwrap_or(BLIND_READ));
            *repaid_at = now.max(*repaid_at) + charge;
            self.running.insert(name, Read { asker, charge });
            for waiting in self.waiting.values_mut() {
                waiting.retain(|request| request.name != name);
            }
        }
        is_begun
    }

    /// The disk has answered, with a block of `len` bytes or with none. Gives whom the block was for.
    pub fn end(&mut self, name: BlockName, len: Option<usize>) -> Option<PeerId> {
        let read = self.running.remove(&name)?;
        let repaid_at = &mut self.repaid_at[read.asker.slot];
        *repaid_at = *repaid_at + len.map_or(read.charge, charge) - read.charge;
        Some(read.asker.id)
    }
}

/// How long a ration takes to pay for a block of `len` bytes.
fn charge(len: usize) -> Duration {
    Duration::from_nanos(len.max(LEAST_READ) as u64 * 1_000_000_000 / BYTES_PER_SECOND)
}

#[cfg(test)]
mod tests {
    use rhizome_wire::wire::RankReport;

    use super::*;
    use crate::fixtures::{at, header, peer};

    fn asker() -> Sender {
        Sender { slot: 0, id: peer(0) }
    }

    /// How many blocks of `len` bytes a quick disk reads at one instant, if the table has `known` that size.
    fn read_at(loads: &mut Loads, ms: u64, len: usize, known: Option<usize>) -> usize {
        let name = BlockName { height: Height(1), hash: [0; 32].into() };
        let is_read = |_: &usize| {
            loads.begin(at(ms), name, known, asker()) && loads.end(name, Some(len)).is_some()
        };
        (0..1000).filter(is_read).count()
    }

    /// The same over the first ten seconds.
    fn read_in_ten_seconds(len: usize, known: Option<usize>) -> usize {
        let mut loads = Loads::default();
        (0..=9000).step_by(50).map(|ms| read_at(&mut loads, ms, len, known)).sum()
    }

    #[test]
    fn a_neighbours_reads_are_rationed_by_their_bytes() {
        let sizes = [1, 150_000, 1 << 20, 8 << 20, 128 << 20];
        assert_eq!(sizes.map(|len| read_in_ten_seconds(len, Some(len))), [2560, 2560, 640, 80, 5]);
    }

    #[test]
    fn a_read_of_unknown_size_costs_what_it_finds() {
        assert_eq!([1, 128 << 20].map(|len| read_in_ten_seconds(len, None)), [2560, 5]);
    }

    #[test]
    fn a_new_link_brings_no_new_burst() {
        let mut loads = Loads::default();
        let counts = [(); 2].map(|()| {
            loads.join(0);
            read_at(&mut loads, 0, 8 << 20, Some(8 << 20))
        });
        assert_eq!(counts, [8, 0]);
    }

    #[test]
    fn a_block_that_leaves_the_window_earns_two_reads_of_its_size() {
        let mut loads = Loads::default();
        read_at(&mut loads, 0, 1 << 20, Some(1 << 20));
        loads.handle_left_window(4 << 20);
        assert_eq!(read_at(&mut loads, 0, 1 << 20, Some(1 << 20)), 8);
    }

    #[test]
    fn a_request_that_has_gone_to_another_holder_is_not_read() {
        let mut loads = Loads::default();
        let [moved, kept] = [1, 2].map(|height| header(height, 1000));
        for header in [&moved, &kept] {
            loads.request(at(0), header.name(), 1000, asker());
        }
        let feedback = Feedback {
            height: moved.height(),
            tag: moved.tag(),
            through: 0,
            backlog: Duration::ZERO,
            is_recovering: false,
            first: 0,
            reports: vec![RankReport::default()],
        };
        loads.withdraw(0, &feedback);
        assert_eq!([(); 2].map(|()| loads.poll_begun(at(0))), [Some(kept.name()), None]);
    }

    #[test]
    fn a_neighbour_that_keeps_a_slow_disk_busy_leaves_each_other_one_a_read() {
        let mut loads = Loads::default();
        let counts = (0..20).map(|index| {
            let asker = Sender { slot: 0, id: peer(index) };
            let hash = [asker.id.0 as u8; 32].into();
            let names = (1..=100).map(|height| BlockName { height: Height(height), hash });
            names.filter(|&name| loads.begin(at(0), name, Some(1), asker)).count()
        });
        assert_eq!(Vec::from_iter(counts), [&[4][..], &[1; 12], &[0; 7]].concat());
    }
}
