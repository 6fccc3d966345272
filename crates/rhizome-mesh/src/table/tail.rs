//! Keeps blocks below the window while they are young, because a window that counts blocks is short on a fast chain.
//!
//! ```text
//!   closed  |  the tail  |  the window: see `retention`
//!         floor         edge
//! ```
//!
//! The *edge* is where [`retention`] alone would put the floor. The tail's heights are open like any others: the node
//! offers their blocks, gives receipts for them, and fetches those that it lacks. See `journal/retention-by-time.md`.
//!
//! Invariants:
//! - The tail only holds the floor back. Without it, or once it has no room, the window alone decides.
//! - The tail stays only while all blocks up to the position fit its [`Limits`], whether or not the node has them yet.
//! - Age is by this process's monotonic clock, from a header's listing. So a restart makes blocks younger, never older.
//! - Blocks in the tail take no [places](retention::Room), so one that is not entered may come late only if most
//!   neighbours offer it.

use std::collections::BTreeSet;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::names::Height;

use super::retention::{self, SPARE_FILES};
use super::{Entry, Table, keys};
use crate::config::{BYTES_BESIDE_A_BLOCK, Config, MOST_YOUNG_BLOCKS};
use crate::inventories::Inventories;

/// Young blocks get the bytes of a window of blocks that are at most this large. So no load takes more disk by the
/// tail than the target load takes without it.
const LARGEST_COUNTED: usize = 8 << 20;
/// A returning node asks for no more of the tail's headers while it lacks so many of its blocks. Each block that is
/// lacking costs time at every fetch.
const MOST_LACKING: usize = 256;

#[derive(Default)]
pub(super) struct Tail {
    /// How long a block is young.
    keep_for: Duration,
    /// The lowest height that the tail kept at the last review, if it kept any.
    kept_from: Option<Height>,
    reviewed_at: Time,
    /// The heights up to the position or the edge whose headers wait in the gate, and whose blocks most neighbours offer.
    attested: BTreeSet<Height>,
    /// How many of the blocks that the start found fit the [`Limits`].
    pub found: usize,
    /// What the blocks and the disk's free space came to, when the host last told.
    disk_bytes: Option<u64>,
}

/// What the tail and the window may take together.
struct Limits {
    /// For the blocks and their manifests. [`MOST_YOUNG_BLOCKS`] bounds what lies beside those, so that a small
    /// `max_block_size` does not shorten the tail.
    bytes: u64,
    /// For all of it.
    disk_bytes: u64,
}

impl Limits {
    fn admit(&self, blocks: usize, bytes: u64) -> bool {
        blocks <= MOST_YOUNG_BLOCKS
            && bytes <= self.bytes
            && on_disk(blocks, bytes) <= self.disk_bytes
    }
}

fn on_disk(blocks: usize, bytes: u64) -> u64 {
    bytes + blocks as u64 * BYTES_BESIDE_A_BLOCK
}

impl Tail {
    pub fn new(config: &Config) -> Tail {
        Tail { keep_for: config.retain_for(), ..Tail::default() }
    }
}

impl Table {
    /// Whether the settings allow a tail.
    pub fn keeps_by_time(&self) -> bool {
        !self.tail.keep_for.is_zero()
    }

    /// See [`Mesh::set_free_disk`](crate::Mesh::set_free_disk).
    pub fn set_free_disk(&mut self, bytes: u64) {
        let taken = on_disk(self.entries.len(), self.entries.bytes());
        self.tail.disk_bytes = Some(bytes.saturating_add(taken));
    }

    /// Every height up to this one is in the tail, or is closed.
    pub fn edge(&self) -> Height {
        self.entries.edge().max(self.floor)
    }

    /// Whether a height is below the window, and is open because of the tail.
    pub fn is_in_tail(&self, height: Height) -> bool {
        self.floor < height && height <= self.entries.edge()
    }

    /// Whether heights below the lowest listed one are open.
    pub fn is_filling(&self) -> bool {
        let lowest = self.within(Height::ZERO..=Height::MAX).next();
        lowest.is_some_and(|entry| self.floor < entry.height().below())
    }

    /// The lowest height that is kept for its youth.
    pub(super) fn young_from(&self) -> Height {
        self.tail.kept_from.unwrap_or(Height::MAX)
    }

    /// When that was found.
    pub(super) fn reviewed_at(&self) -> Time {
        self.tail.reviewed_at
    }

    /// Whether an entry is kept for its youth, and was listed within `age`.
    pub(super) fn is_younger(&self, now: Time, entry: &Entry, age: Duration) -> bool {
        entry.height() >= self.young_from() && now - entry.listed_at < age
    }

    pub(super) fn count_found(&mut self) {
        let (limits, mut bytes) = (self.limits(), 0);
        let fitting = self.entries.values().zip(1..).take_while(|&(entry, blocks)| {
            bytes += entry.disk_bytes();
            limits.admit(blocks, bytes)
        });
        self.tail.found = if self.keeps_by_time() { fitting.count() } else { 0 };
    }

    /// How many files fit the bytes of so many of the `largest` blocks, if each that is not listed is of the largest.
    pub fn places_for_files(&self, largest: usize) -> usize {
        let size = self.roster.max_block_size() as u64;
        let free = (largest as u64 * size).checked_sub(self.entries.bytes());
        let free = free.filter(|_| self.keeps_by_time());
        free.map_or(largest, |free| largest.max(self.entries.len() + (free / size) as usize))
    }

    /// Takes in the heights whose headers wait in the gate. Returns whether one more of them may enter the tail.
    pub fn attest(
        &mut self,
        put_off: impl Iterator<Item = Height>,
        inventories: &Inventories,
    ) -> bool {
        let passed = if self.keeps_by_time() { self.position.reached() } else { Height::ZERO };
        let passed = put_off.filter(|&at| at <= passed || self.is_in_tail(at));
        let offered = passed.filter(|&at| inventories.do_most_offer(at));
        let attested = BTreeSet::from_iter(offered);
        let has_news = !attested.is_subset(&self.tail.attested);
        self.tail.attested = attested;
        has_news
    }

    /// Whether a block that has no place may come on the neighbours' word. No pruning would make room for one in the window.
    pub(super) fn is_attested(&self, height: Height) -> bool {
        self.tail.attested.contains(&height)
            && (self.is_in_tail(height)
                || self.limits().admit(self.entries.len(), self.entries.bytes()))
    }

    /// Whether the node has listed as much of the tail as it can fetch soon. Blocks that fail do not count.
    pub fn has_enough_to_fetch(&self, inventories: &Inventories) -> bool {
        let tail = self.working().take_while(|entry| entry.height() <= self.edge());
        let mut due = tail.filter(|entry| {
            entry.is_lacking() && entry.failures == 0 && inventories.is_on_offer(entry.height())
        });
        due.nth(MOST_LACKING - 1).is_some()
    }

    /// Moves the edge up to the `window`'s lowest height. Returns the lowest height that stays.
    pub(super) fn review_tail(
        &mut self,
        now: Time,
        window: Height,
        inventories: &Inventories,
    ) -> Height {
        if !self.keeps_by_time() {
            return window;
        }
        if self.entries.edge() > retention::ceiling(self) {
            self.wake_all();
        }
        // Witnessed blocks stay until the witnesses' own tails have passed them, and must not hold their places so long.
        let has_room = self.limits().admit(self.entries.len(), self.entries.bytes());
        let edge = self
            .witnessed_window()
            .filter(|_| has_room)
            .map_or(window, |at| at.max(window))
            .below();
        if edge > self.edge() {
            let passed = self.within(self.edge().plus(1)..=edge);
            let passed =
                Vec::from_iter(passed.map(|entry| entry.header.fields().geometry.sources()));
            self.changes.extend(passed.into_iter().map(super::Change::LeftWindow));
        }
        let (me, is_guarding) = (self.me, self.guard.is_on);
        self.entries.settle(edge, |entry| {
            let is_guarded = is_guarding && entry.header.fields().producer == me;
            entry.is_at_rest() && (entry.is_released || !is_guarded)
        });
        self.tail.reviewed_at = now;
        self.tail.kept_from = self.oldest_young(now, window, inventories);
        window.min(self.young_from())
    }

    pub(super) fn wake_all(&mut self) {
        self.entries.wake_all();
        self.skips.all_promised.take();
    }

    /// The lowest height up to the `window`'s that is young, and above which all blocks fit the [`Limits`].
    fn oldest_young(&self, now: Time, window: Height, inventories: &Inventories) -> Option<Height> {
        let (limits, ceiling) = (self.limits(), retention::ceiling(self));
        let (mut blocks, mut bytes) = (self.entries.len(), self.entries.bytes());
        let above = self.entries.values().rev().take_while(|entry| entry.height() > ceiling);
        for entry in above {
            (blocks, bytes) = (blocks - 1, bytes - entry.disk_bytes());
        }
        let mut passed = self.floor;
        for (&(height, _), entry) in self.entries.range(keys(Height::ZERO..=window.min(ceiling))) {
            if limits.admit(blocks, bytes) && entry.is_listed() {
                // A block whose header has yet to come is as young as the next.
                let previous = self.signed_previous(entry);
                let is_young = |height| self.is_young(now, entry, height, inventories);
                if previous > passed && is_young(previous) {
                    return Some(previous);
                } else if is_young(height) {
                    return Some(height);
                }
            }
            (blocks, bytes) = (blocks - 1, bytes - entry.disk_bytes());
            passed = if entry.is_listed() { height } else { passed };
        }
        None
    }

    /// Whether the block at a height is young, going by its own entry or the next.
    fn is_young(
        &self,
        now: Time,
        entry: &Entry,
        height: Height,
        inventories: &Inventories,
    ) -> bool {
        let is_listed = entry.height() == height;
        if now - entry.listed_at >= self.tail.keep_for {
            // Neighbours may keep blocks for longer, and then catching up has no deadline.
            let is_lacking = !is_listed || entry.is_lacking() && !entry.is_spoilt();
            return is_lacking && inventories.do_most_offer(height);
        }
        // A block that was missed or found on disk is older than its entry, and only the neighbours show by how much.
        (is_listed && !entry.was_missed) || !inventories.have_most_pruned(height)
    }

    fn limits(&self) -> Limits {
        let largest = self.roster.max_block_size().min(LARGEST_COUNTED);
        let bytes = ((self.retain + SPARE_FILES) * largest) as u64;
        // A disk that was chosen for a window of small blocks must not fill up for the tail's sake.
        let half_of_disk = self.tail.disk_bytes.map_or(u64::MAX, |disk| disk / 2);
        Limits { bytes, disk_bytes: half_of_disk }
    }
}
