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
use crate::{Event, Owner, Pruned};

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
enum Claim {
    /// It is among the highest `retain / 2`, or within `retain` heights of its producer's newest.
    Recent,
    /// It is among the highest `retain`.
    High,
    /// It is so many heights behind its producer's newest.
    Behind(u64),
}

/// Which of these blocks, given from the highest down, have a place.
pub(super) fn places(retain: usize, blocks: impl Iterator<Item = (u64, Owner)>) -> Vec<bool> {
    let (mut newest, mut claims) = (BTreeMap::new(), Vec::new());
    for (rank, (height, owner)) in blocks.enumerate() {
        let claim = match *newest.entry(owner).or_insert(height) - height {
            behind if rank < retain / 2 || behind < retain as u64 => Claim::Recent,
            _ if rank < retain => Claim::High,
            behind => Claim::Behind(behind),
        };
        claims.push((claim, rank, owner));
    }
    claims.sort_unstable();

    let (mut free, mut shares) = (capacity(retain), BTreeMap::new());
    let mut places = vec![false; claims.len()];
    // The second round gives out what the first held back for producers that did not need it.
    for per_free_place in [SHARE_PER_FREE_PLACE, retain] {
        for &(_, rank, owner) in &claims {
            let share: &mut usize = shares.entry(owner).or_default();
            if !places[rank] && *share < retain.min(free * per_free_place) {
                (places[rank], *share, free) = (true, *share + 1, free - 1);
            }
        }
    }
    places
}

impl Catalogue {
    /// Drops the listings that have no place, and returns their heights. `events` gets the gaps
    /// and then the blocks to be pruned, so that no crash leaves a floor above a silent gap.
    pub fn trim(&mut self, now: Time, me: [u8; 32], events: &mut impl Extend<Event>) -> Vec<u64> {
        let leaving = self.leaving();
        let mut gaps = Vec::new();
        for &height in leaving.iter().filter(|height| !self.listings[height].delivered) {
            gaps.extend((height <= self.passed).then_some((height, height)));
            self.highest_missed = self.highest_missed.max(height);
        }
        self.pass(now, &leaving, &mut gaps);
        events.extend(gaps.into_iter().map(|(from, to)| Event::Gap { from, to }));

        for &height in &leaving {
            let Some(listing) = self.listings.remove(&height) else { continue };
            let owner = self.owner(&listing);
            let on_disk = listing.delivered || listing.header.fields().producer == me;
            self.close(owner, height, on_disk);
            events.extend(on_disk.then_some(Event::Prune(Pruned {
                height,
                owner,
                passed: self.passed,
            })));
            self.version += 1;
        }
        self.ceiling = self.find_ceiling();
        leaving
    }

    /// Whether a block that is not listed would be kept.
    pub fn has_place_for(&self, height: u64) -> bool {
        let mut blocks: Vec<_> = self.owners().collect();
        let rank = blocks.partition_point(|block| block.0 > height);
        blocks.insert(rank, (height, self.roster.owner_of(height)));
        places(self.retain, blocks.into_iter())[rank]
    }

    /// Each listed height and whose it is, from the highest down.
    pub(super) fn owners(&self) -> impl Iterator<Item = (u64, Owner)> {
        self.listings.iter().rev().map(|(&height, listing)| (height, self.owner(listing)))
    }

    /// Lowest first.
    fn leaving(&self) -> Vec<u64> {
        if self.listings.len() <= self.retain && self.listings.range(..=self.floor).count() == 0 {
            return Vec::new();
        }
        let listed = self.listings.iter().rev().zip(places(self.retain, self.owners()));
        let leaving =
            listed.filter(|&((&height, _), has_place)| height <= self.floor || !has_place);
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
    /// and notes what was missed on the way.
    fn pass(&mut self, now: Time, leaving: &[u64], gaps: &mut Vec<(u64, u64)>) {
        let Some(&edge) = self.listings.keys().nth_back(self.retain - 1) else { return };
        let beyond = leaving.last().and_then(|&last| self.listings.keys().find(|&&it| it > last));
        let edge = beyond.map_or(edge, |&beyond| beyond.max(edge));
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
            let previous =
                listing.header.fields().previous.max(self.highest_missed).min(height - 1);
            let lost = if leaves && !listing.delivered { height } else { previous };
            if lost > self.passed {
                let from = gaps.pop_if(|gap| gap.1 == self.passed);
                gaps.push((from.map_or(self.passed + 1, |gap| gap.0), lost));
            }
            if height == edge || (shared && !leaves) {
                self.passed = self.passed.max(previous);
                break;
            }
            self.passed = height;
        }
        if shared {
            self.floor = self.floor.max(self.passed);
        }
    }

    /// Whether a producer's headers have come so fast that some left before their blocks came.
    pub fn has_overflowed(&self, producer: &[u8; 32]) -> bool {
        self.floors.get(producer).is_some_and(|floor| floor.listed > floor.on_disk)
    }

    /// Refuses an owner's heights up to this one from now on.
    pub(super) fn close(&mut self, owner: Owner, height: u64, on_disk: bool) {
        if let Owner::Producer(key) = owner {
            let floor = self.floors.entry(key).or_default();
            floor.listed = floor.listed.max(height);
            floor.on_disk = floor.on_disk.max(if on_disk { height } else { 0 });
        }
        // A new roster may have dealt the past to others, who must not get it delivered again.
        if owner == Owner::Anyone || (on_disk && self.roster.owner_of(height) != owner) {
            self.floor = self.floor.max(height);
        }
    }

    /// Raises the shared floor if the roster has dealt the past anew. A floor's own height may have
    /// stayed with its producer by chance, so the blocks that are still kept are witnesses too.
    pub(super) fn close_redealt(&mut self) {
        let pruned = self.floors.iter().map(|(&key, floor)| (floor.on_disk, key));
        let pruned = pruned.filter(|&(height, _)| height > 0);
        let kept = self.listings.iter().filter(|(_, listing)| listing.delivered);
        let kept = kept.map(|(&height, it)| (height, it.header.fields().producer));
        let redealt = (pruned.clone().chain(kept))
            .filter(|&(height, key)| self.roster.owner_of(height) != Owner::Producer(key));
        let up_to = redealt.max().min(pruned.max());
        self.floor = self.floor.max(up_to.map_or(0, |(height, _)| height));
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
