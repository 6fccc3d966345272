//! Which blocks are the present ones, among so many producers that the hostile few have more turns
//! between them than the window has places.
//!
//! Headers alone cannot tell: sixty producers that sign ahead look like a later time at which the
//! rest are dead. But the order of their coming can. An honest producer has one turn and then waits
//! for the others, so only one turn of each counts until a third of all producers have passed it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rhizome_link::Time;

use super::entry::Entries;
use crate::names::PublicKey;
use crate::roster::{Owner, Roster};

/// For this long after its last new header, a producer is taken to be at work on its next height.
pub(super) const AT_WORK_FOR: Duration = Duration::from_secs(15);
/// The longest step from one height to the next that is taken for turns that were skipped.
pub(super) const LONGEST_STEP: u64 = 16;
/// With no more producers than this, a hostile 2 % is one producer, whose share is limited anyway.
const FEW_PRODUCERS: usize = 50;

#[derive(Default)]
pub(super) struct Crowd {
    retain: usize,
    /// The last height that each producer announced in its turn, and when.
    turns: BTreeMap<PublicKey, (u64, Time)>,
    /// A third of all producers have had a turn above any height below this.
    past: u64,
    /// How far the hindmost producer at work had got, when the last block came in turn.
    present: Option<u64>,
    /// The last few heights that came in turn, wherever the present is thought to be.
    latest: VecDeque<u64>,
}

impl Crowd {
    pub fn new(retain: usize) -> Crowd {
        Crowd { retain, ..Crowd::default() }
    }

    /// Records a block that has just been announced as live for the first time. Returns whether it counts.
    pub fn record_turn(
        &mut self,
        now: Time,
        roster: &Roster,
        entries: &Entries,
        producer: PublicKey,
        height: u64,
    ) -> bool {
        let goes_on_from = |last: u64| {
            let is_own = |height| roster.owner_of(height) == Owner::Producer(producer);
            last < height && height - last <= LONGEST_STEP && (last..height).all(is_own)
        };
        let last = self.turns.get(&producer).map(|turn| turn.0);
        if !self.may_be_current(roster, height)
            || last.is_some_and(|last| last >= self.past && !goes_on_from(last))
        {
            return false;
        }
        let ahead = self.kept_around().1;
        self.turns.insert(producer, (height, now));
        self.latest.push_front(height);
        self.latest.truncate(ahead);

        let mut heights: Vec<_> = self.turns.values().map(|turn| turn.0).collect();
        if let Some(index) = heights.len().checked_sub(roster.producers().len() / 3) {
            self.past = *heights.select_nth_unstable(index).1;
        }
        let at_work = self.turns.values().filter(|turn| now - turn.1 < AT_WORK_FOR);
        let hindmost = at_work.map(|turn| turn.0).fold(height, u64::min);
        let unbroken = (hindmost..=u64::MAX).zip(entries.range(hindmost..));
        let unbroken = unbroken.take_while(|(next, (listed, _))| next == *listed);
        self.present = Some(unbroken.last().map_or(hindmost, |(height, _)| height));
        true
    }

    /// Whether there is a crowd of producers, and it has not left this height behind.
    pub fn may_be_current(&self, roster: &Roster, height: u64) -> bool {
        roster.deals_heights() && roster.producers().len() > FEW_PRODUCERS && height >= self.past
    }

    /// How many blocks are kept up to the present, and how many beyond it.
    fn kept_around(&self) -> (usize, usize) {
        (self.retain * 3 / 4, (self.retain * 3 / 16).max(1))
    }

    /// The listed heights that get their places first, lowest first.
    pub fn current(&self, roster: &Roster, entries: &Entries) -> Vec<u64> {
        let Some(present) = self.present.filter(|_| self.may_be_current(roster, u64::MAX)) else {
            return Vec::new();
        };
        let (behind, ahead) = self.kept_around();
        let before = entries.range(..=present).rev().take(behind);
        let after = entries.range(present..).take(ahead);
        let around = before.chain(after).map(|(&height, _)| height);
        let mut current: Vec<_> = around.chain(self.latest.iter().copied()).collect();
        current.sort_unstable();
        current
    }

    /// Whether a height that is not listed would be among those kept up to the present.
    pub fn is_just_past(&self, roster: &Roster, entries: &Entries, height: u64) -> bool {
        let present =
            self.present.filter(|&it| height <= it && self.may_be_current(roster, u64::MAX));
        present.is_some_and(|it| entries.range(height..=it).count() < self.kept_around().0)
    }
}
