//! How far the consensus has got.
//!
//! The host gives the position. But after a start or an absence its consensus may need blocks
//! before it knows, so until it has caught up the node borrows the position that most of its
//! neighbours were given. A borrowed position only decides what is fetched. Only the host's
//! position closes heights.
//!
//! A node whose host has never given a position has to trust the producers, or its disk would fill.
//! Its neighbours can then only delay pruning: the node closes no height that most of them have not
//! reached.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_overlay::Roster;

use crate::names::Height;

/// Stands for no position: every height counts as reached.
const NONE: Height = Height::MAX;
/// How long a node without a position waits before it closes heights that its neighbours have reached.
/// In this time a host gives a position, and a node that hears only a few liars finds other
/// neighbours.
const SETTLES_AFTER: Duration = Duration::from_secs(10);

pub(crate) struct Position {
    /// The highest position that the host has given.
    told: Option<Height>,
    /// The median of the neighbours' positions while the host is catching up with it, and 0
    /// otherwise. [`NONE`] if neither the host nor most neighbours have a position.
    borrowed: Height,
    /// The host has not caught up with the neighbours since the node's start or its last absence.
    is_returning: bool,
    /// The host gave a position before the node's start, so it will again.
    was_told: bool,
    /// The lowest borrowed position since a time less than [`SETTLES_AFTER`] ago.
    settling: Option<(Height, Time)>,
    /// The lowest borrowed position of the last whole period of [`SETTLES_AFTER`].
    lasting: Height,
    /// How many heights above the position a header may be and still enter.
    horizon: u64,
    /// The roster has a single producer, which has no others to run ahead of. Then every height
    /// counts as reached until the host gives a position.
    is_trusted: bool,
}

impl Position {
    pub(super) fn new(roster: &Roster, was_told: bool) -> Position {
        let mut position = Position {
            told: None,
            borrowed: Height::ZERO,
            is_returning: true,
            was_told,
            settling: None,
            lasting: Height::ZERO,
            horizon: 0,
            is_trusted: false,
        };
        position.handle_roster(roster);
        position
    }

    pub(super) fn handle_roster(&mut self, roster: &Roster) {
        (self.horizon, self.is_trusted) = (roster.reach(), roster.producers().len() == 1);
    }

    /// Records a position that the host gives. Returns whether it is higher than any before.
    pub fn tell(&mut self, height: Height) -> bool {
        if self.told.is_none() && self.borrowed == NONE {
            self.borrowed = Height::ZERO;
        }
        let height = height.min(NONE.below());
        let is_news = Some(height) > self.told;
        self.told = self.told.max(Some(height));
        is_news
    }

    /// Borrows the median of the positions that the neighbours' hosts gave them, until this node's
    /// host has caught up with it. `is_synced` is false after a start or an absence. Returns
    /// whether the position has moved.
    pub fn follow(&mut self, now: Time, neighbours: &[Option<Height>], is_synced: bool) -> bool {
        let before = (self.reached(), self.settled());
        self.is_returning |= !is_synced;
        // Where most nodes have no position, a node that has none either takes any height.
        let untold = if self.told.is_some() { Height::ZERO } else { NONE };
        let mut heights: Vec<_> = neighbours.iter().map(|told| told.unwrap_or(untold)).collect();
        heights.sort_unstable();
        // The lower median: more than half of the neighbours have got this far.
        if let Some(&median) = heights.get(heights.len().saturating_sub(1) / 2) {
            let has_caught_up = self.told >= Some(median);
            self.is_returning &= !(has_caught_up && is_synced);
            self.borrowed = if self.is_returning && !has_caught_up { median } else { Height::ZERO };
            let (lowest, since) = self.settling.get_or_insert((median, now));
            *lowest = median.min(*lowest);
            if now - *since >= SETTLES_AFTER {
                (self.lasting, *lowest, *since) = (*lowest, median, now);
            }
        } else {
            self.settling = None;
        }
        (self.reached(), self.settled()) != before
    }

    /// The highest position that the host has given.
    pub fn told(&self) -> Option<Height> {
        self.told
    }

    /// The position that the node goes by, if any.
    pub fn get(&self) -> Option<Height> {
        Some(self.reached()).filter(|&height| height != NONE)
    }

    /// The height that the consensus is taken to have reached: the higher of the host's position
    /// and the borrowed one. It is [`NONE`] (`Height::MAX`) if the node goes by no position, so that
    /// every height compares as reached.
    pub fn reached(&self) -> Height {
        match self.told {
            Some(told) => told.max(self.borrowed),
            None if self.is_trusted => NONE,
            None => self.borrowed,
        }
    }

    /// The highest height whose block counts towards retention, and so may push an older one out.
    pub(super) fn settled(&self) -> Height {
        match self.told {
            Some(told) => told,
            None if self.was_told => Height::ZERO,
            None if self.is_trusted => NONE,
            None => self.lasting.min(self.borrowed),
        }
    }

    /// Whether the node sees no position, but its host may be about to give one.
    pub fn is_awaited(&self) -> bool {
        self.told.is_none() && self.borrowed == NONE && self.settled() != NONE
    }

    /// Headers above this height wait.
    pub fn limit(&self) -> Height {
        self.reached().plus(self.horizon)
    }

    /// How many heights a block is from those that the consensus is waiting for: the position and
    /// the one after it.
    pub fn distance(&self, height: Height) -> u64 {
        self.get()
            .map_or(0, |at| at.steps_from(height).or(height.below().steps_from(at)).unwrap_or(0))
    }

    /// Whether a block at this [`distance`](Self::distance) is so near that neighbours whose hosts
    /// lag a little admit it too.
    pub fn is_near(&self, distance: u64) -> bool {
        distance <= self.horizon / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{ME, at, config};

    fn among_several() -> Position {
        Position { is_trusted: false, ..Position::new(&config(ME).roster, false) }
    }

    #[test]
    fn it_never_goes_back() {
        let mut position = among_several();
        assert_eq!(
            [0, 7, 7, 3].map(|height| position.tell(Height(height))),
            [true, true, false, false]
        );
        assert_eq!((position.get(), position.limit()), (Some(Height(7)), Height(23)));
    }

    #[test]
    fn without_a_host_a_minority_can_neither_impose_a_position_nor_lift_it() {
        let mut position = among_several();
        position.follow(at(0), &[Some(Height(1)), None, None], true);
        assert_eq!(position.get(), None);
        position.follow(
            at(0),
            &[None, Some(Height(500)), Some(Height(501)), Some(NONE.below())],
            true,
        );
        assert_eq!((position.get(), position.settled()), (Some(Height(501)), Height::ZERO));
    }

    #[test]
    fn where_nobody_has_a_position_the_host_has_ten_seconds_before_new_heights_are_closed() {
        let mut position = among_several();
        let settled = [0, 9_000, 10_000].map(|ms| {
            position.follow(at(ms), &[None; 3], true);
            position.settled()
        });
        assert_eq!((settled, position.limit()), ([Height::ZERO, Height::ZERO, NONE], NONE));
    }

    #[test]
    fn without_a_host_only_a_position_that_has_lasted_ten_seconds_settles() {
        let mut position = among_several();
        let claims = [(0, 100), (10, 105), (11, 1 << 41), (20, 1 << 41), (29, 110), (30, 1 << 41)];
        let settled = claims.map(|(second, height)| {
            position.follow(at(second * 1000), &[Some(Height(height)); 3], true);
            position.settled()
        });
        assert_eq!(settled, [0, 100, 100, 105, 105, 110].map(Height));
    }

    #[test]
    fn a_host_that_has_spoken_before_a_restart_is_awaited_for_good() {
        let mut position = Position { was_told: true, ..among_several() };
        for second in 0..100 {
            position.follow(at(second * 1000), &[Some(Height(1 << 41)); 12], true);
        }
        assert_eq!((position.reached(), position.settled()), (Height(1 << 41), Height::ZERO));
    }

    #[test]
    fn a_restart_does_not_let_a_sole_producer_push_blocks_past_the_hosts_position() {
        let mut position = Position { is_trusted: true, was_told: true, ..among_several() };
        assert_eq!(position.settled(), Height::ZERO);
        position.tell(Height(7));
        assert_eq!(position.settled(), Height(7));
    }

    #[test]
    fn a_host_that_is_behind_borrows_until_it_has_caught_up_and_again_after_an_absence() {
        let (mut position, ahead) = (among_several(), |height| [Some(Height(height)); 3]);
        position.tell(Height(100));
        position.follow(at(0), &ahead(500), true);
        assert_eq!((position.reached(), position.settled()), (Height(500), Height(100)));
        position.tell(Height(501));
        position.follow(at(0), &ahead(501), true);
        position.follow(at(0), &ahead(900), true);
        assert_eq!(position.reached(), Height(501));
        position.follow(at(0), &ahead(900), false);
        assert_eq!((position.reached(), position.settled()), (Height(900), Height(501)));
    }
}
