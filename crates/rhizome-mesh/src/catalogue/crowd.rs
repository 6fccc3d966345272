//! Which blocks are the present ones, among so many producers that the hostile few have more turns
//! between them than the window has places.
//!
//! Headers alone cannot tell: sixty producers that sign ahead look like a later time at which the
//! rest are dead. But the order of their coming can. An honest producer has one turn and then waits
//! for the others, so only one turn of each counts until a third of all producers have passed it.

use std::collections::{BTreeMap, VecDeque};

use rhizome_link::Time;

use super::Catalogue;
use super::present::{AT_WORK_FOR, LONGEST_STEP};
use crate::Owner;

/// Up to this many producers 2 % are one at most, and its share of the window is limited anyway.
const FEW_PRODUCERS: usize = 50;

#[derive(Default)]
pub(super) struct Crowd {
    /// The last height that each producer announced in its turn, and when.
    turns: BTreeMap<[u8; 32], (u64, Time)>,
    /// A third of all producers have had a turn above any height below this.
    past: u64,
    /// How far the hindmost producer at work had got, when the last block came in turn.
    present: Option<u64>,
    /// The last few heights that came in turn, wherever the present is thought to be.
    latest: VecDeque<u64>,
}

impl Catalogue {
    /// Notes a listed block that has just been announced as live for the first time.
    pub(super) fn note_turn(&mut self, now: Time, producer: [u8; 32], height: u64) {
        let goes_on_from = |last: u64| {
            let is_own = |height| self.roster.owner_of(height) == Owner::Producer(producer);
            last < height && height - last <= LONGEST_STEP && (last..height).all(is_own)
        };
        let last = self.crowd.turns.get(&producer).map(|turn| turn.0);
        if !self.may_be_current(height)
            || last.is_some_and(|last| last >= self.crowd.past && !goes_on_from(last))
        {
            return;
        }
        let (ahead, crowd) = (self.kept_around().1, &mut self.crowd);
        crowd.turns.insert(producer, (height, now));
        crowd.latest.push_front(height);
        crowd.latest.truncate(ahead);

        let mut heights: Vec<_> = crowd.turns.values().map(|turn| turn.0).collect();
        if let Some(index) = heights.len().checked_sub(self.roster.producers().len() / 3) {
            crowd.past = *heights.select_nth_unstable(index).1;
        }
        let at_work = crowd.turns.values().filter(|turn| now - turn.1 < AT_WORK_FOR);
        let hindmost = at_work.map(|turn| turn.0).fold(height, u64::min);
        let unbroken = (hindmost..=u64::MAX).zip(self.listings.range(hindmost..));
        let unbroken = unbroken.take_while(|(next, (listed, _))| next == *listed);
        crowd.present = Some(unbroken.last().map_or(hindmost, |(height, _)| height));
        self.version += 1;
    }

    /// Whether there is a crowd of producers, and it has not left this height behind.
    pub fn may_be_current(&self, height: u64) -> bool {
        self.roster.deals_heights()
            && self.roster.producers().len() > FEW_PRODUCERS
            && height >= self.crowd.past
    }

    /// How many blocks are kept up to the present, and how many beyond it.
    fn kept_around(&self) -> (usize, usize) {
        (self.retain * 3 / 4, (self.retain * 3 / 16).max(1))
    }

    /// The listed heights that get their places first, lowest first.
    pub(super) fn current(&self) -> Vec<u64> {
        let Some(present) = self.crowd.present.filter(|_| self.may_be_current(u64::MAX)) else {
            return Vec::new();
        };
        let (behind, ahead) = self.kept_around();
        let before = self.listings.range(..=present).rev().take(behind);
        let after = self.listings.range(present..).take(ahead);
        let around = before.chain(after).map(|(&height, _)| height);
        let mut current: Vec<_> = around.chain(self.crowd.latest.iter().copied()).collect();
        current.sort_unstable();
        current
    }

    /// Whether a height that is not listed would be among those kept up to the present.
    pub(super) fn is_just_past(&self, height: u64) -> bool {
        let present =
            self.crowd.present.filter(|&it| height <= it && self.may_be_current(u64::MAX));
        present.is_some_and(|it| self.listings.range(height..=it).count() < self.kept_around().0)
    }
}
