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
//! - The tail stays only while all blocks up to the position fit its number and bytes, whether or not the node has them
//!   yet, and while those that it has stored fit its [space](super::space).
//! - Within those limits, [`youth`](super::youth) decides which blocks stay, and so do a clock's [`rounds`].
//! - Blocks in the tail take no [places](retention::Room), so one that is not entered may come late only on the
//!   neighbours' [word](Table::attest).

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::slot::Slot;
use rhizome_wire::names::Height;

use super::space::{Amount, Space};
use super::youth::Youth;
use super::{Entry, Table, keys, retention, rounds};
use crate::config::{Config, MOST_YOUNG_BLOCKS, bytes_left_free, young_bytes};
use crate::event::Origin;
use crate::inventories::Inventories;
use crate::report::YoungLimit;

/// Counting them may pass the whole tail, and an older count only keeps more.
const COUNT_ROUNDS_EVERY: Duration = Duration::from_secs(1);
/// A returning node asks for no more of the tail's headers while it lacks so many of its blocks. Each block that is
/// lacking costs time at every fetch.
const MOST_LACKING: usize = 256;

pub(super) struct Tail {
    /// How long a block is young.
    keep_for: Duration,
    /// The host keeps its blocks in memory, which it has sized by the window.
    is_in_memory: bool,
    youth: Youth,
    space: Space,
    /// What [`rounds::oldest_sure`] last gave, and when to ask again.
    sure_window: (Height, Time),
    /// The lowest height that the tail kept at the last review, if it kept any.
    kept_from: Option<Height>,
    reviewed_at: Time,
    /// The limit that last pushed a young block out, and when.
    limited: Option<(YoungLimit, Time)>,
    /// The heights up to the position or the edge whose headers wait in the gate, and whose blocks enough neighbours offer.
    attested: BTreeSet<Height>,
    /// How many of the blocks that the start found fit the tail's number and bytes.
    pub found: usize,
}

impl Tail {
    pub fn new(now: Time, config: &Config, origin: Origin) -> Tail {
        Tail {
            keep_for: config.retain_for(),
            is_in_memory: origin == Origin::Memory,
            youth: Youth::lasting(config.retain_for()),
            space: Space::default(),
            sure_window: (Height::MAX, now),
            kept_from: None,
            reviewed_at: now,
            limited: None,
            attested: BTreeSet::new(),
            found: 0,
        }
    }
}

impl Table {
    /// Whether the settings allow a tail.
    pub fn keeps_by_time(&self) -> bool {
        !self.tail.keep_for.is_zero()
    }

    /// See [`Mesh::set_free_disk`](crate::Mesh::set_free_disk).
    pub fn set_free_disk(&mut self, bytes: u64) {
        let (margin, stored) =
            (bytes_left_free(self.roster.max_block_size()), self.stored_amount());
        self.tail.space.record_free_bytes(self.tail.reviewed_at, (bytes, margin), stored);
    }

    /// See [`Mesh::set_free_files`](crate::Mesh::set_free_files).
    pub fn set_free_files(&mut self, files: u64) {
        self.tail.space.record_free_files(self.tail.reviewed_at, files, self.stored_amount());
    }

    /// See [`Mesh::handle_disk_full`](crate::Mesh::handle_disk_full).
    pub fn handle_disk_full(&mut self) {
        self.tail.space.record_refusal(self.tail.reviewed_at, self.stored_amount());
    }

    /// See [`Mesh::young_limit`](crate::Mesh::young_limit).
    pub fn young_limit(&self) -> Option<YoungLimit> {
        let Tail { limited, reviewed_at, keep_for, .. } = self.tail;
        limited.filter(|&(_, at)| reviewed_at - at < keep_for).map(|(limit, _)| limit)
    }

    /// A neighbour is leaving its slot, and the `inventories` still have its heights.
    pub fn leave(&mut self, now: Time, slot: Slot, inventories: &Inventories) {
        let tail = self.floor.plus(1)..=self.edge();
        let was_fetching = !tail.is_empty() && inventories.is_fetching(slot, tail);
        self.tail.youth.leave(now, slot, was_fetching);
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
        let mut bytes = 0;
        let fitting = self.entries.values().zip(1..).take_while(|&(entry, blocks)| {
            bytes += entry.disk_bytes();
            self.exceeded_anywhere_by(Amount { blocks, bytes }).is_none()
        });
        self.tail.found = if self.keeps_by_time() { fitting.count() } else { 0 };
    }

    /// Takes in the heights whose headers wait in the gate. Returns whether one more of them may enter the tail.
    pub fn attest(
        &mut self,
        put_off: impl Iterator<Item = Height>,
        inventories: &Inventories,
    ) -> bool {
        let passed = if self.keeps_by_time() { self.position.reached() } else { Height::ZERO };
        let passed = put_off.filter(|&at| at <= passed || self.is_in_tail(at));
        // Few neighbours may keep a tail. Their offers count only below a block that this node has missed too.
        let is_missed =
            |at| self.within(at..=Height::MAX).next().is_some_and(|next| next.was_missed);
        let offered = passed.filter(|&at| {
            inventories.do_most_offer(at)
                || is_missed(at) && inventories.is_widely_kept(at) && self.has_room_in_tail()
        });
        let attested = BTreeSet::from_iter(offered);
        let has_news = !attested.is_subset(&self.tail.attested);
        self.tail.attested = attested;
        has_news
    }

    /// Whether a block that has no place may come on the neighbours' word. No pruning would make room for one in the window.
    pub(super) fn is_attested(&self, height: Height) -> bool {
        self.tail.attested.contains(&height) && (self.is_in_tail(height) || self.has_room_in_tail())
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
        self.tail.reviewed_at = now;
        if !self.keeps_by_time() {
            return window;
        }
        if self.entries.edge() > retention::ceiling(self) {
            self.wake_all();
        }
        // Witnessed blocks stay until the witnesses' own tails have passed them, and must not hold their places so long.
        let has_room = self.has_room_in_tail();
        let edge = self
            .witnessed_window()
            .filter(|_| has_room)
            .map_or(window, |at| at.max(window))
            .below();
        if edge > self.edge() {
            let passed = self.within(self.edge().plus(1)..=edge);
            let passed = Vec::from_iter(passed.map(|entry| entry.header.block_len()));
            self.changes.extend(passed.into_iter().map(super::Change::LeftWindow));
        }
        let (me, is_guarding) = (self.me, self.guard.is_on);
        self.entries.settle(edge, |entry| {
            entry.is_at_rest() && !(is_guarding && entry.is_unreleased_by(me))
        });
        if now >= self.tail.sure_window.1 {
            self.tail.sure_window = (rounds::oldest_sure(self), now + COUNT_ROUNDS_EVERY);
        }
        self.tail.kept_from = self.oldest_young(now, window, inventories);
        window.min(self.young_from())
    }

    pub(super) fn wake_all(&mut self) {
        self.entries.wake_all();
        self.skips.all_promised.take();
    }

    /// The lowest height up to the `window`'s that [`Youth`] keeps, and above which all blocks fit the limits.
    fn oldest_young(
        &mut self,
        now: Time,
        window: Height,
        inventories: &Inventories,
    ) -> Option<Height> {
        let ceiling = retention::ceiling(self);
        let (mut all, mut stored) = (self.listed_amount(), self.stored_amount());
        let pass = |entry: &Entry, all: &mut Amount, stored: &mut Amount| {
            all.remove(entry.disk_bytes());
            if entry.is_stored() {
                stored.remove(entry.disk_bytes());
            }
        };
        for entry in self.entries.values().rev().take_while(|entry| entry.height() > ceiling) {
            pass(entry, &mut all, &mut stored);
        }
        let newest = self.newest().unwrap_or_default();
        let mut youth = std::mem::take(&mut self.tail.youth);
        let stored_in_window = LazyCell::new(|| {
            self.within(window.min(ceiling)..=ceiling).filter(|entry| entry.is_stored()).count()
        });
        let (mut passed, mut oldest, mut limited) = (self.floor, None, None);
        for (&(height, _), entry) in self.entries.range(keys(Height::ZERO..=window.min(ceiling))) {
            if entry.is_listed() {
                let limit = self.exceeded_by(all, stored);
                // Closing a height that has no file frees space only by the blocks between it and the window.
                let may_stay_open = limit.is_none()
                    || self.exceeded_anywhere_by(all).is_none()
                        && (stored.blocks <= *stored_in_window
                            || self.tail.space.may_fit(now, stored));
                let previous = self.signed_previous(entry);
                let hole = || passed.plus(1)..=previous;
                if previous > passed
                    && may_stay_open
                    && (youth.may_be_young(now, (hole(), entry), inventories)
                        || youth.awaits_offer(now, hole(), inventories))
                {
                    oldest = Some(previous);
                    break;
                }
                let is_young = youth.is_young(now, entry, inventories)
                    || entry.is_stored() && height >= self.tail.sure_window.0;
                let fits = if entry.is_stored() { limit.is_none() } else { may_stay_open };
                let is_held_back = entry.is_held() && youth.awaits_return(now);
                if fits
                    && (is_young || is_held_back || youth.awaits(now, (entry, newest), inventories))
                {
                    oldest = Some(height);
                    break;
                }
                limited = limited.or(limit.filter(|_| is_young && height < window));
                passed = height;
            }
            pass(entry, &mut all, &mut stored);
        }
        self.tail.youth = youth;
        self.tail.limited = limited.map(|limit| (limit, now)).or(self.tail.limited);
        oldest
    }

    fn has_room_in_tail(&self) -> bool {
        self.exceeded_by(self.listed_amount(), self.stored_amount()).is_none()
    }

    /// The limit that `all` these blocks are over, of which some are `stored`.
    fn exceeded_by(&self, all: Amount, stored: Amount) -> Option<YoungLimit> {
        self.exceeded_anywhere_by(all)
            .or(self.tail.space.exceeded_by(self.tail.reviewed_at, stored))
    }

    /// The limit that these blocks are over, on any disk.
    fn exceeded_anywhere_by(&self, all: Amount) -> Option<YoungLimit> {
        let largest =
            if self.tail.is_in_memory { self.roster.max_block_size() } else { usize::MAX };
        if all.blocks > MOST_YOUNG_BLOCKS {
            Some(YoungLimit::Blocks)
        } else {
            (all.bytes > young_bytes(self.retain, largest)).then_some(YoungLimit::Bytes)
        }
    }

    fn listed_amount(&self) -> Amount {
        Amount { blocks: self.entries.len(), bytes: self.entries.bytes() }
    }

    fn stored_amount(&self) -> Amount {
        let mut stored = self.listed_amount();
        let unstored = self.entries.working().filter(|entry| !entry.is_stored());
        unstored.for_each(|entry| stored.remove(entry.disk_bytes()));
        stored
    }
}
