//! How much of its disk a node may fill with blocks before young ones give way.
//!
//! The blocks never grow into the disk's last free space. But a shortage that something else causes may pass, and a
//! pruning is final. So the allowance rises at once, and falls only for a shortage that has lasted for [`PASSING`].

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;

use crate::config::{BYTES_BESIDE_A_BLOCK, FILES_LEFT_FREE, bytes_left_free};
use crate::report::YoungLimit;

/// A shorter shortage prunes nothing. By default, neighbours keep the blocks that come meanwhile for twice as long.
const PASSING: Duration = Duration::from_secs(60);
/// A block that the disk has refused is offered again well within this time.
const RETRIED_WITHIN: Duration = Duration::from_secs(10);
/// Only further refusals show whether a quota is still the same, so the blocks may try it again after this long.
const QUOTA_HOLDS_FOR: Duration = Duration::from_secs(1800);

/// Some blocks, and their bytes with their manifests.
#[derive(Clone, Copy, Default)]
pub(super) struct Amount {
    pub blocks: usize,
    pub bytes: u64,
}

impl Amount {
    pub fn remove(&mut self, bytes: u64) {
        (self.blocks, self.bytes) = (self.blocks - 1, self.bytes - bytes);
    }

    fn on_disk(self) -> u64 {
        self.bytes + self.blocks as u64 * BYTES_BESIDE_A_BLOCK
    }
}

pub(super) struct Space {
    bytes: Allowance,
    files: Allowance,
    /// When the first and the last came of a run of writes that found no room, although the disk showed some.
    refusals: Option<(Time, Time)>,
}

impl Space {
    pub fn new(max_block_size: usize) -> Space {
        Space {
            bytes: Allowance::leaving(bytes_left_free(max_block_size)),
            files: Allowance::leaving(FILES_LEFT_FREE),
            refusals: None,
        }
    }

    pub fn record_free_bytes(&mut self, now: Time, free: u64, stored: Amount) {
        self.bytes.record(now, free, stored.on_disk());
    }

    pub fn record_free_files(&mut self, now: Time, free: u64, stored: Amount) {
        self.files.record(now, free, stored.blocks as u64);
    }

    /// Takes in a write that has found no room. A user's quota shows in no other way.
    pub fn record_refusal(&mut self, now: Time, stored: Amount) {
        let ongoing = self.refusals.take().filter(|&(_, last)| now - last < RETRIED_WITHIN);
        let first = ongoing.map_or(now, |(first, _)| first);
        if self.bytes.is_short || self.files.is_short {
            return;
        }
        if now - first < PASSING {
            self.refusals = Some((first, now));
        } else {
            self.bytes.set_quota(now, stored.on_disk());
            self.files.set_quota(now, stored.blocks as u64);
        }
    }

    /// The limit that these blocks are over, if any.
    pub fn exceeded_by(&self, now: Time, stored: Amount) -> Option<YoungLimit> {
        if stored.on_disk() > self.bytes.most(now) {
            Some(YoungLimit::Disk)
        } else {
            (stored.blocks as u64 > self.files.most(now)).then_some(YoungLimit::Inodes)
        }
    }
}

/// What the blocks may take of a disk's bytes, or of its inodes.
struct Allowance {
    /// What stays free. A small disk keeps half of its room.
    margin: u64,
    /// The allowances of the last [`PASSING`] that no later one has reached, each with the time until which it held.
    recent: VecDeque<(Time, u64)>,
    /// Until when a quota is assumed, and what that allows.
    quota: Option<(Time, u64)>,
    /// The last reading explains why a write finds no room.
    is_short: bool,
}

impl Allowance {
    fn leaving(margin: u64) -> Allowance {
        Allowance { margin, recent: VecDeque::new(), quota: None, is_short: false }
    }

    fn of(&self, room: u64) -> u64 {
        room - self.margin.min(room / 2)
    }

    fn record(&mut self, now: Time, free: u64, taken: u64) {
        // The blocks that a start finds have fitted until now.
        let (_, last) = self.recent.pop_back().unwrap_or((now, taken));
        self.recent.push_back((now, last));
        let allowed = self.of(free.saturating_add(taken));
        while self.recent.pop_back_if(|&mut (_, earlier)| earlier <= allowed).is_some() {}
        while self.recent.pop_front_if(|&mut (until, _)| now - until >= PASSING).is_some() {}
        self.recent.push_back((now, allowed));
        self.is_short = free < self.margin / 4;
    }

    fn set_quota(&mut self, now: Time, taken: u64) {
        self.quota = Some((now + QUOTA_HOLDS_FOR, self.of(taken)));
    }

    fn most(&self, now: Time) -> u64 {
        let quota = self.quota.filter(|&(until, _)| now < until);
        self.recent
            .front()
            .copied()
            .into_iter()
            .chain(quota)
            .fold(u64::MAX, |most, (_, allowed)| most.min(allowed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    const STORED: Amount = Amount { blocks: 4000, bytes: 100 << 20 };

    /// Whether the blocks must give way after each second of a story that gives the free bytes, and whether a write fails.
    fn gives_way(story: impl Fn(u64) -> (u64, bool)) -> Vec<u64> {
        let mut space = Space::new(1 << 20);
        let is_exceeded = |&second: &u64| {
            let (now, (free, fails)) = (at(second * 1000), story(second));
            space.record_free_bytes(now, free, STORED);
            if fails {
                space.record_refusal(now, STORED);
            }
            space.exceeded_by(now, STORED).is_some()
        };
        (0..2000).filter(is_exceeded).collect()
    }

    #[test]
    fn a_shortage_counts_from_its_second_minute_until_it_ends() {
        let full_during = |seconds: std::ops::Range<u64>| {
            gives_way(|second| if seconds.contains(&second) { (0, true) } else { (1 << 30, false) })
        };
        assert_eq!(full_during(0..59), []);
        assert_eq!(full_during(100..159), []);
        assert_eq!(full_during(100..163), [160, 161, 162]);
    }

    #[test]
    fn a_minute_of_refusals_beside_free_space_is_taken_for_a_quota() {
        assert_eq!(gives_way(|second| (1 << 30, second % 100 < 59)), []);
        assert_eq!(gives_way(|second| (1 << 30, second <= 60)), Vec::from_iter(60..1860));
    }
}
