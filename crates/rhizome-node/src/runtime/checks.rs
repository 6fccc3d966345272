//! The reads that nobody asks for, which keep the mesh's table in line with the disk.
//!
//! Each round reads a large block or some small ones that have not been read since the start, and one that the mesh lacks although
//! the log has it. That is a block whose last read failed, or a rival whose header has been listed since.
//! Now and then the folder is listed too, which shows the files that have vanished since they were read.
//! Bytes may also go bad in place, so all blocks are read again in turn, from the device and at a pace that no disk feels.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_mesh::{BlockName, Height, SignedHeader, Time};
use rhizome_transport::Mesh;

use super::Shared;
use crate::sans_io::CHECK_A_BLOCK_EVERY;
use crate::store::{Condition, Header, Ledger};

const LIST_EVERY: Duration = Duration::from_secs(3);
const SCRUB_EVERY: Duration = Duration::from_secs(50);
/// A larger block takes several rounds, which holds the disk to 750 kB/s. So a pass over 35 MB takes under a minute,
/// and one over 1 GiB 25 minutes.
const SCRUBBED_IN_A_ROUND: usize = 256 << 10;
/// A smaller block counts as this large, which holds the disk to 46 reads a second.
const LEAST_READ: usize = 16 << 10;

#[derive(Default)]
pub struct Checks {
    next_at: Time,
    list_at: Time,
    /// The height that was tried again last. The blocks take turns, newest first.
    retried: u64,
    scrub: Scrub,
}

/// A pass over the stored blocks, newest first. The first covers only those that are stored under their hashes, since the
/// others are read after a start anyway.
#[derive(Default)]
struct Scrub {
    began_at: Option<Time>,
    /// The blocks that are left, with their sizes.
    left: BTreeMap<BlockName, usize>,
    rounds_to_rest: usize,
    /// For how many rounds the next block has given way.
    rounds_waited: usize,
}

impl Scrub {
    /// The first block to read in this round, with its size.
    fn next(
        &mut self,
        now: Time,
        ledger: &Ledger,
        is_disk_wanted: bool,
    ) -> Option<(BlockName, usize)> {
        if self.rounds_to_rest > 0 {
            self.rounds_to_rest -= 1;
            return None;
        }
        let next = self.left.last_key_value().filter(|(name, _)| name.height.0 > ledger.floor());
        let Some((&name, &size)) = next else {
            self.left.clear();
            if self.began_at.is_none_or(|at| now - at >= SCRUB_EVERY) {
                let is_first = self.began_at.replace(now).is_none();
                let all = ledger.stored().map(|header| (header.name(), header.size));
                self.left =
                    all.filter(|&(name, _)| !is_first || ledger.by_hash(name).is_some()).collect();
            }
            return None;
        };
        self.take(name, size, is_disk_wanted).map(|name| (name, size))
    }

    /// The further blocks that fit a round which has begun with so many bytes.
    fn fill(&mut self, first: usize) -> Vec<BlockName> {
        let names = fitting(first, self.left.iter().rev().map(|(&name, &size)| (name, size)));
        names.iter().for_each(|name| _ = self.left.remove(name));
        names
    }

    /// A block gives way to live ones for up to as long as it would rest afterwards, and then rests that much less.
    /// So a chain that never pauses does not slow the pass.
    fn take(&mut self, name: BlockName, size: usize, is_disk_wanted: bool) -> Option<BlockName> {
        let rest = size.saturating_sub(1) / SCRUBBED_IN_A_ROUND;
        if is_disk_wanted && self.rounds_waited < rest {
            self.rounds_waited += 1;
            return None;
        }
        self.rounds_to_rest = rest - std::mem::take(&mut self.rounds_waited).min(rest);
        self.left.remove(&name);
        Some(name)
    }
}

/// As many of these blocks as fit a round beside its `first` bytes.
fn fitting(first: usize, blocks: impl Iterator<Item = (BlockName, usize)>) -> Vec<BlockName> {
    let mut bytes = first.max(LEAST_READ);
    let fitting = blocks.take_while(|&(_, size)| {
        bytes += size.max(LEAST_READ);
        bytes <= SCRUBBED_IN_A_ROUND
    });
    fitting.map(|(name, _)| name).collect()
}

impl Checks {
    pub fn handle_timeout(&mut self, now: Time, mesh: &mut Mesh, shared: &Shared) {
        if now < self.next_at {
            return;
        }
        self.next_at = now + CHECK_A_BLOCK_EVERY;
        let Shared { store, reader, .. } = shared;
        if now >= self.list_at {
            self.list_at = now + LIST_EVERY;
            reader.check_folder();
        }
        // A slow disk gets one read in a round, so that no neighbour's read waits behind many.
        let is_idle = reader.waiting() == 0;
        let unread = store.newest_unread(SCRUBBED_IN_A_ROUND / LEAST_READ);
        if let Some((&(name, size), others)) = unread.split_first() {
            reader.check(name);
            let others = others.iter().copied().filter(|_| is_idle);
            fitting(size, others).into_iter().for_each(|name| reader.check(name));
        } else {
            let next = self.scrub.next(now, &store.ledger(), mesh.awaits_live_block(now));
            if let Some((name, size)) = next {
                reader.check(name);
                if is_idle {
                    self.scrub.fill(size).into_iter().for_each(|name| reader.check(name));
                }
            }
        }

        let ledger = store.ledger();
        let rivals = ledger.rivals().filter(|rival| ledger.delivered(rival.height).is_none());
        let rivals: Vec<_> = rivals.cloned().collect();
        let is_lacking = |header: &&Header| {
            let height = Height(header.height);
            mesh.is_fetching(height)
                && mesh.header(height).is_some_and(|listed| listed.as_bytes() == header.signed)
        };
        let delivered = mesh.fetching().filter_map(|height| ledger.delivered(height.0));
        let mut lacking: Vec<_> =
            delivered.chain(&rivals).filter(is_lacking).map(Header::name).collect();
        let signed: Vec<_> = ledger.unfinished().filter(is_lacking).map(Header::name).collect();
        drop(ledger);
        let is_damaged = |name: &_| store.condition(*name) == Some(Condition::Damaged);
        lacking.extend(signed.into_iter().filter(is_damaged));

        let next = lacking.into_iter().max_by_key(|name| (name.height.0 < self.retried, *name));
        if let Some(name) = next {
            self.retried = name.height.0;
            reader.check(name);
        }
        for header in rivals.iter().filter_map(|rival| SignedHeader::parse(&rival.signed).ok()) {
            mesh.propose_header(header);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_blocks_that_a_default_window_keeps_are_read_within_a_minute() {
        assert!((CHECK_A_BLOCK_EVERY * (128 + 32)).as_secs() < 60);
    }

    /// The rounds in which a pass over ten blocks of this size reads them.
    fn reads(size: usize, is_disk_wanted: impl Fn(usize) -> bool) -> Vec<usize> {
        let name = |height| BlockName { height: Height(height), hash: Default::default() };
        let left = (1..=10).map(|height| (name(height), size)).collect();
        let mut scrub = Scrub { began_at: Some(Time::ZERO), left, ..Scrub::default() };
        let ledger = Ledger::default();
        (0..1000)
            .filter(|&round| scrub.next(Time::ZERO, &ledger, is_disk_wanted(round)).is_some())
            .collect()
    }

    #[test]
    fn large_blocks_are_read_at_under_a_megabyte_a_second_and_small_ones_in_every_round() {
        let seconds = CHECK_A_BLOCK_EVERY.as_secs_f64() * reads(8 << 20, |_| false)[9] as f64;
        assert!(f64::from(9 * (8 << 20)) / seconds < 0.8e6);
        assert_eq!(reads(200_000, |_| true), Vec::from_iter(0..10));
    }

    #[test]
    fn a_thousand_small_blocks_are_read_within_half_a_minute() {
        let name = |height| BlockName { height: Height(height), hash: Default::default() };
        let left = (1..=1000).map(|height| (name(height), 1000)).collect();
        let mut scrub = Scrub { began_at: Some(Time::ZERO), left, ..Scrub::default() };
        let rounds = Vec::from_iter(std::iter::from_fn(|| {
            let (_, size) = scrub.next(Time::ZERO, &Ledger::default(), false)?;
            Some(1 + scrub.fill(size).len())
        }));
        assert_eq!((rounds.iter().sum::<usize>(), rounds.iter().max()), (1000, Some(&16)));
        assert!((CHECK_A_BLOCK_EVERY * rounds.len() as u32).as_secs() < 30);
    }

    /// See `journal/bugs/jn13-rotten-large-file-goes-unseen.md`.
    #[test]
    #[should_panic(expected = "a pass takes")]
    fn a_window_of_large_blocks_is_read_within_five_minutes() {
        let pass = CHECK_A_BLOCK_EVERY * 128 * reads(8 << 20, |_| false)[1] as u32;
        assert!(pass.as_secs() < 300, "a pass takes {pass:?}");
    }

    #[test]
    fn a_large_block_waits_for_a_pause_between_live_ones_but_not_for_ever() {
        let rounds = reads(8 << 20, |round| round % 6 != 5);
        assert!(rounds.len() == 10 && rounds.iter().all(|round| round % 6 == 5), "{rounds:?}");
        assert_eq!(reads(8 << 20, |_| true), Vec::from_iter((1..=10).map(|block| 32 * block - 1)));
    }
}
