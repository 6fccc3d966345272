//! How much of its disk a node may fill with blocks before young ones give way.
//!
//! The blocks never grow into the disk's last free space. But a shortage that something else causes may pass, and a
//! pruning is final. So the allowance rises at once, and falls only for a shortage that has lasted for [`PASSING`].
//! From then on it follows each reading, for as long as the disk keeps running full.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;

use crate::config::{BYTES_BESIDE_A_BLOCK, FILES_LEFT_FREE};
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

#[derive(Default)]
pub(super) struct Space {
    bytes: Allowance,
    files: Allowance,
    /// When the first and the last came of a run of writes that found no room, although the disk showed some.
    refusals: Option<(Time, Time)>,
}

impl Space {
    /// Takes in the `free` bytes, of which the blocks are to leave a `margin`.
    pub fn record_free_bytes(&mut self, now: Time, (free, margin): (u64, u64), stored: Amount) {
        self.bytes.record(now, (free, margin), stored.on_disk());
    }

    pub fn record_free_files(&mut self, now: Time, free: u64, stored: Amount) {
        self.files.record(now, (free, FILES_LEFT_FREE), stored.blocks as u64);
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

    /// Whether these blocks fit but for a quota that has not lately refused a write, and so may have been lifted.
    pub fn may_fit(&self, now: Time, stored: Amount) -> bool {
        self.refusals.is_none_or(|(_, last)| now - last >= RETRIED_WITHIN)
            && stored.on_disk() <= self.bytes.measured()
            && stored.blocks as u64 <= self.files.measured()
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
#[derive(Default)]
struct Allowance {
    /// What stays free. A small disk keeps half of its room.
    margin: u64,
    /// The allowances of the last [`PASSING`] that no later one has reached, each with the time until which it held.
    recent: VecDeque<(Time, u64)>,
    /// Until when a quota is assumed, and what the blocks took when it refused more. Taking more refutes it.
    quota: Option<(Time, u64)>,
    /// The last reading explains why a write finds no room.
    is_short: bool,
    /// Until when a shortage counts at once, since it continues one that has lasted.
    lasting_until: Time,
}

impl Allowance {
    fn of(&self, room: u64) -> u64 {
        room - self.margin.min(room / 2)
    }

    fn record(&mut self, now: Time, (free, margin): (u64, u64), taken: u64) {
        self.margin = margin;
        self.quota.take_if(|&mut (_, refused_at)| taken > refused_at);
        // The blocks that a start finds have fitted until now.
        let (_, last) = self.recent.pop_back().unwrap_or((now, taken));
        self.recent.push_back((now, last));
        let room = free.saturating_add(taken);
        let allowed = self.of(room);
        while self.recent.pop_back_if(|&mut (_, earlier)| earlier <= allowed).is_some() {}
        while self.recent.pop_front_if(|&mut (until, _)| now - until >= PASSING).is_some() {}
        self.recent.push_back((now, allowed));
        self.is_short = free <= (room - allowed) / 4;
        let has_lasted = self.recent.front().is_some_and(|&(_, most)| most < taken);
        if self.is_short && (has_lasted || now < self.lasting_until) {
            (self.recent, self.lasting_until) = ([(now, allowed)].into(), now + PASSING);
        }
    }

    fn set_quota(&mut self, now: Time, taken: u64) {
        self.quota = Some((now + QUOTA_HOLDS_FOR, taken));
    }

    /// What the readings allow.
    fn measured(&self) -> u64 {
        self.recent.front().map_or(u64::MAX, |&(_, allowed)| allowed)
    }

    fn most(&self, now: Time) -> u64 {
        let quota = self.quota.filter(|&(until, _)| now < until);
        quota.map_or(u64::MAX, |(_, taken)| self.of(taken)).min(self.measured())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    const MARGIN: u64 = 256 << 20;
    const STORED: Amount = Amount { blocks: 4000, bytes: 100 << 20 };

    /// Whether the blocks must give way after each second of a story that gives the free bytes, and whether a write fails.
    fn gives_way(story: impl Fn(u64) -> (u64, bool)) -> Vec<u64> {
        let mut space = Space::default();
        let is_exceeded = |&second: &u64| {
            let (now, (free, fails)) = (at(second * 1000), story(second));
            space.record_free_bytes(now, (free, MARGIN), STORED);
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
    fn once_a_shortage_has_lasted_the_blocks_give_way_until_it_ends() {
        let (mut space, half) = (Space::default(), Amount { blocks: 2000, bytes: 50 << 20 });
        (0..=60).for_each(|second| space.record_free_bytes(at(second * 1000), (0, MARGIN), STORED));
        assert_eq!(space.exceeded_by(at(60_000), half), None);
        // The files that went were smaller than they count, so the disk is soon full again.
        space.record_free_bytes(at(61_000), (80 << 20, MARGIN), half);
        space.record_free_bytes(at(70_000), (0, MARGIN), half);
        assert_eq!(space.exceeded_by(at(70_000), half), Some(YoungLimit::Disk));
    }

    #[test]
    fn a_minute_of_refusals_beside_free_space_is_taken_for_a_quota() {
        assert_eq!(gives_way(|second| (1 << 30, second % 100 < 59)), []);
        assert_eq!(gives_way(|second| (1 << 30, second <= 60)), Vec::from_iter(60..1860));
    }
}
