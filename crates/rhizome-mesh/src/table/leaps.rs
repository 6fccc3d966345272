//! Steps between two blocks that are far longer than the chain's others.
//!
//! A trusted producer's *leap* may be meant, or be the work of a wrong client or a stolen key. Only the operator can
//! tell, and a watermark never falls. So a leap is *on probation* for as long as the disk has room for the blocks above
//! it: those push nothing out, and no witness promises the [skip](super::skips). A roster that disowns the leap
//! meanwhile finds the chain's blocks and heights as they were. See `journal/leaps.md`.
//!
//! Invariant: a probation ends by what the log has, and by a room that was fixed before the leap was delivered. So no
//! restart or change of settings takes a promise back.

use std::collections::BTreeMap;

use rhizome_link::Time;
use rhizome_multicast::time::STALE_AFTER;
use rhizome_wire::names::Height;
use rhizome_wire::spans::Span;

use super::position::MAX_STEP;
use super::skips::LONG_SKIP;
use super::{Entry, Table};
use crate::config::SPREADING_BLOCKS;

/// A chain's *stride* is the median of this many steps.
const STEPS: usize = 64;
/// A leap is longer than this many strides.
const STRIDES: u64 = 16;
/// A probation lasts for at most this many blocks, however small. It is the same for any window, so that no node has
/// to pass a leap before the witnesses have promised it.
const PROBATION_BLOCKS: usize = 1024;
/// For the same reason, a witness with a longer window gives a probation only the room of this one.
const PROBATION_WINDOW: usize = 128;
/// The window waits for this many blocks more than a witness does, which leaves time for a survey of the skip.
const SURVEY_BLOCKS: usize = SPREADING_BLOCKS / 2;

#[derive(Default)]
pub(super) struct Leaps {
    /// The heights that the lowest leap on probation has passed over.
    pending: Option<Span>,
    /// See [`Table::has_leap`].
    has_both_sides: bool,
    /// Below this height, what looks like a leap is only blocks that this node has missed.
    missed_below: Height,
    /// When this node had learnt its neighbours' heights after its start or last absence, if it has.
    in_touch_since: Option<Time>,
    /// When that was last known. It says nothing after a freeze.
    in_touch_at: Time,
}

impl Table {
    /// No block above this height pushes an older one out, since a leap on probation lies between.
    pub fn before_leap(&self) -> Height {
        self.leaps.pending.as_ref().map_or(Height::MAX, |passed| *passed.end())
    }

    /// The same for a block at this height, which may be beyond that leap. One that is doubted opens no height.
    pub(super) fn before_leap_from(&self, height: Height) -> Height {
        if height <= self.before_leap() && self.doubted_leap().is_none() {
            self.before_leap()
        } else {
            Height::MAX
        }
    }

    /// [That height](Self::before_leap) for a chain whose blocks are at these heights, highest first, listed here or not.
    pub fn before_leap_among(&self, heights: impl Iterator<Item = Height> + Clone) -> Height {
        let mut earlier = heights.clone();
        let leaps = heights.take(PROBATION_BLOCKS + SURVEY_BLOCKS).filter_map(|height| {
            earlier.next();
            let previous = earlier.clone().next()?;
            self.is_leap((previous, height), earlier.clone()).then(|| height.below())
        });
        leaps.last().unwrap_or(Height::MAX)
    }

    /// Whether the blocks that this node has above a height would fit a probation.
    pub fn has_room_above(&self, height: Height) -> bool {
        let listed = self.newest_first().filter(|entry| entry.is_delivered);
        let inherited = self.inherited.iter().map(|block| &block.header);
        let headers = listed.map(|entry| &entry.header).chain(inherited);
        let above = headers.filter(|header| header.height() > height);
        let sizes = BTreeMap::from_iter(above.map(|it| (it.name(), it.block_len() as u64)));
        sizes.values().sum::<u64>() <= self.room_of(self.retain + 2 * SURVEY_BLOCKS)
    }

    /// Whether a leap on probation has listed blocks on both sides.
    pub fn has_leap(&self) -> bool {
        self.leaps.has_both_sides
    }

    /// The height before the pending leap, if that may be only this node's absence.
    pub fn doubted_leap(&self) -> Option<Height> {
        let passed = self.leaps.pending.as_ref()?;
        may_follow_missed(self.listed(passed.end().plus(1))?, *passed.start())
            .then_some(*passed.end())
    }

    /// Says since when this node has been in touch with its neighbours, if it is.
    pub fn set_in_touch(&mut self, now: Time, since: Option<Time>) {
        (self.leaps.in_touch_since, self.leaps.in_touch_at) = (since, now);
    }

    pub(super) fn in_touch_since(&self, now: Time) -> Option<Time> {
        self.leaps.in_touch_since.filter(|_| now - self.leaps.in_touch_at < STALE_AFTER)
    }

    /// The witnesses have shown that the [doubted](Self::doubted_leap) leap is none, or is final.
    pub fn dismiss_leap(&mut self) {
        if let Some(passed) = self.leaps.pending.take() {
            self.leaps.missed_below = passed.end().plus(1);
        }
        self.review_leaps();
    }

    /// How far beyond its newest block the producer in office could sign the next without a leap. Only the skips that it
    /// has signed in a term of its own count, since no other producer is trusted, and holes may be this node's absence.
    pub(super) fn longest_step(&self) -> u64 {
        let counted = self.newest_first().filter(|entry| entry.counts());
        let run_of = |entry: &Entry| self.roster.terms().run_of(entry.height().0);
        let present = counted.clone().next().map(run_of);
        let steps =
            counted.take_while(|entry| Some(run_of(entry)) == present).filter_map(|entry| {
                let previous = self.signed_previous(entry).max(self.before(entry.height()));
                (previous > Height::ZERO).then(|| entry.height().0 - previous.0)
            });
        // Unless a header skips, all steps are alike.
        let is_dense = self.entries.skipping(Height::ZERO).next().is_none();
        longest_step(steps.take(if is_dense { 1 } else { STEPS })).unwrap_or(0)
    }

    /// Puts the skip from `previous` to a block on probation, if it is a leap. Returns whether that is news.
    pub(super) fn begin_probation(&mut self, previous: Height, height: Height) -> bool {
        let earlier = self.within(Height::ZERO..=previous).rev().map(Entry::height);
        let room = self.room_of(self.retain.min(PROBATION_WINDOW) + SURVEY_BLOCKS);
        self.is_leap((previous, height), earlier) && self.skips.begin_probation(height, room)
    }

    /// Whether neither this node nor, presumably, any witness has promised the skip below a block yet.
    pub(super) fn is_on_probation(&self, height: Height) -> bool {
        height > self.before_leap() && self.skips.probations().any(|(leap, _)| leap == height)
    }

    /// Ends the probations that have used up their room, and finds the lowest leap for which the window waits.
    pub(super) fn review_leaps(&mut self) {
        let is_over = |&(height, room): &(Height, u64)| self.has_outgrown(height, room);
        for (height, _) in Vec::from_iter(self.skips.probations().filter(is_over)) {
            self.skips.end_probation(height);
            self.save_skips();
        }
        let mut pending = self.pending_leaps();
        self.leaps.has_both_sides =
            pending.first().is_some_and(|highest| highest.start().below() > self.floor);
        self.leaps.pending = pending.pop();
    }

    /// Whether the delivered blocks above a leap exceed its room. Once the leap is disowned, no other key adds to them.
    fn has_outgrown(&self, leap: Height, room: u64) -> bool {
        let keys = |entry: &Entry| (entry.header.fields().producer, entry.header.fields().signer);
        self.listed(leap).is_some_and(|first| {
            let later = self.within(leap..=Height::MAX).filter(|entry| {
                entry.is_delivered && (first.is_owned() || keys(entry) == keys(first))
            });
            fitting(later.clone(), PROBATION_BLOCKS, room).count() < later.count()
        })
    }

    /// The heights that each leap on probation has passed over, highest first.
    fn pending_leaps(&self) -> Vec<Span> {
        let mut earlier = self.newest_first().filter(|entry| entry.counts());
        let room = self.room_of(self.retain + 2 * SURVEY_BLOCKS);
        // No block enters the tail past a leap on probation.
        let window = self.window().filter(|entry| entry.counts());
        let newest = fitting(window, PROBATION_BLOCKS + SURVEY_BLOCKS, room);
        let leaps = newest.filter_map(|entry| {
            earlier.next();
            let (height, earlier) = (entry.height(), earlier.clone().map(Entry::height));
            let listed = earlier.clone().next();
            let previous = listed.unwrap_or(self.floor);
            let is_doubted = may_follow_missed(entry, previous.plus(1));
            let is_leap = match listed {
                Some(_) => self.is_leap((previous, height), earlier),
                // A node with an empty disk lists the newest blocks first. Nor can it check the roster's `first_height`.
                None => {
                    is_doubted
                        && (self.is_far((previous, height))
                            || previous < self.first_height().below())
                }
            };
            let is_pending = is_leap && !(is_doubted && height <= self.leaps.missed_below);
            is_pending.then(|| previous.plus(1)..=height.below())
        });
        leaps.collect()
    }

    /// Whether a step is a trusted producer's leap, in a chain that has had these heights, highest first.
    fn is_leap(
        &self,
        (previous, height): (Height, Height),
        earlier: impl Iterator<Item = Height> + Clone,
    ) -> bool {
        let steps = earlier.clone().zip(earlier.clone().skip(1)).map(|(to, from)| to.0 - from.0);
        // After a single block, the only step is the one from the chain's beginning.
        let first_step = previous.0.saturating_sub(self.roster.first_height() - 1);
        let after_one = first_step.saturating_mul(STRIDES).min(LONG_SKIP);
        self.is_far((previous, height))
            && earlier.clone().next().is_some()
            && height > previous.plus(longest_step(steps).unwrap_or(after_one))
    }

    /// Whether it would be one in a dense chain.
    fn is_far(&self, (previous, height): (Height, Height)) -> bool {
        height > previous.plus(MAX_STEP.max(self.roster.reach()))
            && self.position.rests_on_trust(height)
    }

    /// The bytes of so many of the largest blocks.
    fn room_of(&self, blocks: usize) -> u64 {
        blocks as u64 * self.roster.max_block_size() as u64
    }
}

/// Whether there may have been blocks between `first` and an entry, although this node lists none.
fn may_follow_missed(entry: &Entry, first: Height) -> bool {
    !entry.was_seen_born && entry.header.fields().previous >= first
}

/// The longest step that is no leap after these, the latest first.
fn longest_step(steps: impl Iterator<Item = u64>) -> Option<u64> {
    let mut steps = Vec::from_iter(steps.take(STEPS));
    let middle = steps.len().checked_sub(1)? / 2;
    Some(steps.select_nth_unstable(middle).1.saturating_mul(STRIDES))
}

/// The first of these entries, up to so many blocks and bytes.
fn fitting<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    blocks: usize,
    mut bytes: u64,
) -> impl Iterator<Item = &'a Entry> {
    entries.take(blocks).map_while(move |entry| {
        bytes = bytes.checked_sub(entry.header.block_len() as u64)?;
        Some(entry)
    })
}
