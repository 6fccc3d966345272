//! The reads that nobody asks for, which keep the mesh's table in line with the disk.
//!
//! Each round reads one block that has not been read since the start, and one that the mesh lacks although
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
    /// The block to read in this round.
    fn next(&mut self, now: Time, ledger: &Ledger, is_disk_wanted: bool) -> Option<BlockName> {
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
        self.take(name, size, is_disk_wanted)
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
        let scrubbed = || self.scrub.next(now, &store.ledger(), mesh.awaits_live_block(now));
        if let Some(name) = store.newest_unread().or_else(scrubbed) {
            reader.check(name);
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
    fn a_large_block_waits_for_a_pause_between_live_ones_but_not_for_ever() {
        let rounds = reads(8 << 20, |round| round % 6 != 5);
        assert!(rounds.len() == 10 && rounds.iter().all(|round| round % 6 == 5), "{rounds:?}");
        assert_eq!(reads(8 << 20, |_| true), Vec::from_iter((1..=10).map(|block| 32 * block - 1)));
    }
}
