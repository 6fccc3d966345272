//! Which blocks a node keeps, and what becomes of the heights that it lets go.
//!
//! It keeps the highest `retain` blocks. Where the roster deals each height to one producer, a few
//! could fill all those places with their future turns. But nobody has more than its own turns in
//! any `retain` heights in a row, so those are what it is served first. A block that leaves
//! closes the lower heights of its own producer only.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;

use super::{Catalogue, Listing, State};
use crate::{Event, Owner, Pruned, Seat};

/// A producer may claim one more place while it holds fewer than this many for each that is still
/// free. So however long its turns, it leaves some to the rest.
const SHARE_PER_FREE_PLACE: usize = 8;
/// Headers that are asked for come in any order, and take about this long to fill the window.
const FILLS_WITHIN: Duration = Duration::from_secs(2);
/// A step between two heights beyond which the later is in the far future.
const LEAP: u64 = 1 << 32;

/// The most blocks that are kept.
pub(crate) fn capacity(retain: usize) -> usize {
    retain + retain * 3 / 4
}

/// On what ground a block is kept. Places are given out in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claim {
    /// Among a [crowd](super::crowd) of producers, it is near the present or has just come in turn.
    Current,
    /// It is among the highest `retain / 2`, or within `retain` heights of its producer's newest.
    Recent,
    /// It is among the highest `retain`.
    High,
    /// It is so many heights behind its producer's newest.
    Behind(u64),
    /// It is above all that the present roster admits.
    Stranded,
}

/// Which of these blocks, given from the highest down, have a place. Some may have a `special` claim.
pub(super) fn places(
    retain: usize,
    blocks: impl Iterator<Item = (u64, Owner)>,
    special: impl Fn(u64) -> Option<Claim>,
) -> Vec<bool> {
    let (mut newest, mut claims, mut rank) = (BTreeMap::new(), Vec::new(), 0);
    for (index, (height, owner)) in blocks.enumerate() {
        let special = special(height);
        if special == Some(Claim::Stranded) {
            claims.push((Claim::Stranded, index, owner));
            continue;
        }
        let claim = match *newest.entry(owner).or_insert(height) - height {
            behind if rank < retain / 2 || behind < retain as u64 => Claim::Recent,
            _ if rank < retain => Claim::High,
            behind => Claim::Behind(behind),
        };
        claims.push((special.unwrap_or(claim), index, owner));
        rank += 1;
    }
    claims.sort_unstable();

    let (mut free, mut shares) = (capacity(retain), BTreeMap::new());
    let mut places = vec![false; claims.len()];
    // The second round gives out what the first held back for producers that did not need it.
    for per_free_place in [SHARE_PER_FREE_PLACE, retain] {
        for &(_, index, owner) in &claims {
            let share: &mut usize = shares.entry(owner).or_default();
            if !places[index] && *share < retain.min(free * per_free_place) {
                (places[index], *share, free) = (true, *share + 1, free - 1);
            }
        }
    }
    places
}

impl Catalogue {
    /// Drops the listings that have no place, and returns their heights. `events` gets the gaps
    /// and skips, then the blocks to be pruned, so that no crash leaves a floor above a silent gap.
    pub fn trim(&mut self, now: Time, me: [u8; 32], events: &mut impl Extend<Event>) -> Vec<u64> {
        let folded = self.floors.fold(&self.roster, self.passed);
        let leaving = self.leaving();
        let (mut gaps, mut skips) = (Vec::new(), Vec::new());
        for &height in leaving.iter().filter(|height| !self.listings[height].delivered) {
            gaps.extend((height <= self.passed).then_some((height, height)));
            self.highest_missed = self.highest_missed.max(height);
        }
        self.pass(now, &leaving, &mut gaps, &mut skips);
        events.extend(gaps.into_iter().map(|(from, to)| Event::Gap { from, to }));
        events.extend(skips.into_iter().map(|(from, to)| Event::Skipped { from, to }));

        for &height in &leaving {
            let Some(listing) = self.listings.remove(&height) else { continue };
            if listing.delivered || listing.header.fields().producer == me {
                // Under the present roster, the heights below a disowned block may be another's.
                let seat = match listing.disowned {
                    true => Some(Seat::from_height(height)),
                    false => self.roster.seat_of(height),
                };
                let owner = seat.map_or(self.owner(&listing), Owner::Seat);
                self.floors.prune(&self.roster, owner, height);
                events.extend([Event::Prune(Pruned { height, owner, passed: self.passed })]);
            } else if !listing.disowned {
                self.floors.drop_header(self.owner(&listing), height);
            }
            self.version += 1;
        }
        if let Some(height) = folded.filter(|&up_to| self.listings.range(..=up_to).count() == 0) {
            let (owner, passed) = (Owner::Anyone, self.passed);
            events.extend([Event::Prune(Pruned { height, owner, passed })]);
        }
        self.ceiling = self.find_ceiling();
        leaving
    }

    /// Whether a block that is not listed would be kept, whenever it had come.
    pub fn has_place_for(&self, height: u64) -> bool {
        !self.without_place(&[height]).contains(&height)
    }

    /// The heights that would have no place, if these were listed too.
    pub fn without_place(&self, added: &[u64]) -> Vec<u64> {
        let mut blocks: BTreeMap<_, _> = self.owners().collect();
        blocks.extend(added.iter().map(|&height| (height, self.roster.owner_of(height))));
        let top = added.iter().copied().fold(self.top(), u64::max);
        let blocks = blocks.iter().rev().map(|(&height, &owner)| (height, owner));
        let places =
            places(self.retain, blocks.clone(), |it| (it > top).then_some(Claim::Stranded));
        blocks.zip(places).filter(|(_, has_place)| !has_place).map(|(block, _)| block.0).collect()
    }

    /// Whether each listing has a place, from the highest down.
    pub(super) fn places(&self, retain: usize) -> Vec<bool> {
        let (top, current) = (self.top(), self.current());
        places(retain, self.owners(), |height| match current.binary_search(&height) {
            _ if height > top => Some(Claim::Stranded),
            found => found.ok().map(|_| Claim::Current),
        })
    }

    /// The highest listed height that the present roster admits.
    fn top(&self) -> u64 {
        self.newest_first().find(|it| !it.disowned).map_or(0, |listing| listing.header.height())
    }

    /// Each listed height and whose it is, from the highest down.
    fn owners(&self) -> impl Iterator<Item = (u64, Owner)> {
        self.listings.iter().rev().map(|(&height, listing)| (height, self.owner(listing)))
    }

    /// Lowest first.
    fn leaving(&self) -> Vec<u64> {
        let floor = self.floors.shared;
        if self.listings.len() <= self.retain && self.listings.range(..=floor).count() == 0 {
            return Vec::new();
        }
        let listed = self.listings.iter().rev().zip(self.places(self.retain));
        let leaving = listed.filter(|&((&height, _), has_place)| height <= floor || !has_place);
        let mut leaving: Vec<_> = leaving.map(|(listed, _)| listed).rev().collect();
        // The disk has the last word on a block that it has been given, so no floor may pass that.
        let mut waiting = Vec::new();
        leaving.retain(|(_, listing)| {
            waiting.extend((listing.state == State::Storing).then(|| self.owner(listing)));
            !waiting.contains(&self.owner(listing))
        });
        leaving.into_iter().map(|(&height, _)| height).collect()
    }

    /// Moves `passed` up to the highest `retain` blocks, or beyond any that leave from among them,
    /// and notes every height on the way that was missed or skipped.
    fn pass(
        &mut self,
        now: Time,
        leaving: &[u64],
        gaps: &mut Vec<(u64, u64)>,
        skips: &mut Vec<(u64, u64)>,
    ) {
        let top = self.top();
        let mut heights = self.listings.range(..=top).map(|(&height, _)| height);
        let Some(edge) = heights.clone().nth_back(self.retain - 1) else { return };
        let last = leaving.iter().rfind(|&&height| height <= top);
        let beyond = last.and_then(|&last| heights.find(|&height| height > last));
        let edge = beyond.map_or(edge, |beyond| beyond.max(edge));
        if edge <= self.passed {
            return;
        }
        let (shared, frontier) = (!self.roster.deals_heights(), self.frontier(now));
        for (&height, listing) in self.listings.range(self.passed + 1..=edge) {
            let may_fill = height > frontier || (!shared && now - listing.listed_at < FILLS_WITHIN);
            if height - self.passed > 1 && may_fill {
                break;
            }
            let leaves = leaving.binary_search(&height).is_ok();
            let previous = listing.previous.max(self.highest_missed).min(height - 1);
            let lost = if leaves && !listing.delivered { height } else { previous };
            if lost > self.passed {
                let from = gaps.pop_if(|gap| gap.1 == self.passed);
                gaps.push((from.map_or(self.passed + 1, |gap| gap.0), lost));
            }
            if height == edge || (shared && !leaves) {
                self.passed = self.passed.max(previous);
                break;
            }
            let reported = lost.max(self.passed);
            if reported < height - 1 {
                skips.push((reported + 1, height - 1));
            }
            self.passed = height;
        }
        if shared {
            self.floors.shared = self.floors.shared.max(self.passed);
        }
    }

    /// Where the far future begins, if all producers share one floor, the far future has had its
    /// share of the window and some producer has not followed the others there. More of it would
    /// push that producer's next heights under the floor.
    pub(super) fn find_ceiling(&self) -> u64 {
        let listings = &self.listings;
        let mut steps = listings.keys().zip(listings.keys().skip(1));
        let leap = steps.find(|&(near, far)| far - near > LEAP);
        let Some((&near, &far)) = leap.filter(|_| !self.roster.deals_heights()) else {
            return u64::MAX;
        };
        let producer = |(_, listing): (_, &Listing)| listing.header.fields().producer;
        let ahead: Vec<_> = listings.range(far..).map(producer).collect();
        let left_behind = listings.range(..far).map(producer).any(|key| !ahead.contains(&key));
        if left_behind && ahead.len() >= self.retain / 4 { near + LEAP } else { u64::MAX }
    }
}
