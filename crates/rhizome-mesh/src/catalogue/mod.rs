//! The newest heights that a node has signed headers for, and which of them it holds.
//!
//! The window is a number of blocks, not a span of heights, so a header for a far-future height
//! takes one place in it and moves nothing else.

mod crowd;
mod floors;
mod present;
#[cfg(test)]
mod tests;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rhizome_link::{PeerId, Time};

pub(crate) use window::capacity;

use self::crowd::Crowd;
use self::floors::Floors;
use crate::wire::Holdings;
use crate::{Owner, Recovered, Roster, SignedHeader};

/// The longest wait before another try at a block that could not be fetched.
const MAX_BACKOFF: Duration = Duration::from_secs(16);
/// Neighbours are told of the blocks that a node would keep if it retained this many.
pub(crate) const TOLD_BLOCKS: usize = 160;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// Not to be tried before this time.
    Missing(Time),
    Fetching,
    /// Handed to the disk.
    Storing,
    Held,
}

pub(crate) struct Listing {
    pub header: SignedHeader,
    /// The highest height below it that may have had a block. Those in between were skipped.
    pub previous: u64,
    pub state: State,
    /// It is in the delivery log, even if its bytes have since been lost.
    pub delivered: bool,
    pub failures: u32,
    /// Whom a live attempt that failed had exchanged pieces with.
    pub partners: Vec<PeerId>,
    /// Its producer is known to have signed something in conflict with it.
    pub disputed: bool,
    /// The present roster would not admit its header.
    disowned: bool,
    pub listed_at: Time,
    /// When it was first said to be live.
    announced_at: Option<Time>,
}

pub(crate) struct Catalogue {
    listings: BTreeMap<u64, Listing>,
    roster: Arc<Roster>,
    floors: Floors,
    crowd: Crowd,
    /// Whatever is missing up to here, and not listed, has been reported.
    passed: u64,
    /// The highest height that has left without having been delivered.
    highest_missed: u64,
    /// No further height above this is listed.
    ceiling: u64,
    retain: usize,
    /// Rises whenever what [`Self::heights`] gives may have changed.
    pub version: u64,
}

impl Catalogue {
    pub fn new(now: Time, recovered: &Recovered, roster: Arc<Roster>, retain: usize) -> Catalogue {
        let held = recovered.held.iter().map(|header| (header, State::Held));
        let lost = recovered.lost.iter().map(|header| (header, State::Missing(Time::ZERO)));
        let listings = held.chain(lost).map(|(header, state)| {
            let listing = Listing { delivered: true, state, ..Listing::new(now, header.clone()) };
            (header.height(), listing)
        });
        let mut catalogue = Catalogue {
            listings: listings.collect(),
            roster: Arc::clone(&roster),
            floors: Floors::default(),
            crowd: Crowd::default(),
            passed: 0,
            highest_missed: 0,
            ceiling: u64::MAX,
            retain,
            version: 0,
        };
        for pruned in &recovered.pruned {
            catalogue.floors.prune(&roster, pruned.owner, pruned.height);
            catalogue.passed = catalogue.passed.max(pruned.passed);
        }
        catalogue.set_roster(roster);
        catalogue.ceiling = catalogue.find_ceiling();
        catalogue
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        let kept = self.listings.iter().filter(|(_, listing)| listing.delivered);
        self.floors.follow(&roster, kept.map(|(&at, it)| (at, it.header.fields().producer)));
        self.roster = roster;
    }

    pub fn passed(&self) -> u64 {
        self.passed
    }

    fn owner(&self, listing: &Listing) -> Owner {
        match self.roster.deals_heights() {
            true => Owner::Producer(listing.header.fields().producer),
            false => Owner::Anyone,
        }
    }

    pub fn get(&self, height: u64) -> Option<&Listing> {
        self.listings.get(&height)
    }

    pub fn get_mut(&mut self, height: u64) -> Option<&mut Listing> {
        self.listings.get_mut(&height)
    }

    /// The lowest listing from this height up.
    pub fn at_or_above(&self, height: u64) -> Option<&Listing> {
        self.listings.range(height..).next().map(|(_, listing)| listing)
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Listing> {
        self.listings.values().rev()
    }

    /// The highest height known below this one, or 0.
    pub fn before(&self, height: u64) -> u64 {
        let listed = self.listings.range(..height).next_back().map(|(&height, _)| height);
        listed.unwrap_or(self.passed.min(height - 1))
    }

    /// Whether a header for this height would be news.
    pub fn lacks(&self, height: u64) -> bool {
        height <= self.ceiling && !self.listings.contains_key(&height) && !self.is_closed(height)
    }

    /// Whether a floor has passed this height.
    pub fn is_closed(&self, height: u64) -> bool {
        // A header may have been crowded out before the node knew where the present is.
        (self.floors.has_dropped(&self.roster, height) && !self.is_just_past(height))
            || self.floors.has_pruned(&self.roster, height)
    }

    /// Whether a producer's headers have come so fast that some left before their blocks came.
    pub fn has_overflowed(&self, producer: &[u8; 32]) -> bool {
        self.floors.has_overflowed(producer)
    }

    pub fn insert(&mut self, now: Time, header: SignedHeader) {
        self.version += 1;
        self.listings.entry(header.height()).or_insert_with(|| Listing::new(now, header));
        self.ceiling = self.find_ceiling();
    }

    /// Takes a second witness's word that there may have been a block at `previous`.
    pub fn raise_previous(&mut self, height: u64, previous: u64) {
        if let Some(listing) = self.listings.get_mut(&height) {
            listing.previous = listing.previous.max(previous);
        }
    }

    pub fn set_state(&mut self, height: u64, state: State) {
        if let Some(listing) = self.listings.get_mut(&height) {
            listing.state = state;
            listing.delivered |= state == State::Held;
            self.version += 1;
        }
    }

    /// Leaves these heights, and no others, out of [`Self::heights`].
    pub fn set_disowned(&mut self, heights: &[u64]) {
        for (height, listing) in &mut self.listings {
            let disowned = heights.contains(height);
            self.version +=
                u64::from(std::mem::replace(&mut listing.disowned, disowned) != disowned);
        }
    }

    /// Lets another peer take the place of one that has failed, in every block's next attempt.
    pub fn forget_partner(&mut self, peer: PeerId) {
        self.listings.values_mut().for_each(|listing| listing.partners.retain(|&it| it != peer));
    }

    /// Puts a block back among the missing, to be tried again later each time.
    pub fn fail(&mut self, now: Time, height: u64) {
        if let Some(listing) = self.listings.get_mut(&height) {
            let wait = Duration::from_millis(250) * (1 << listing.failures.min(8));
            listing.failures += 1;
            listing.state = State::Missing(now + wait.min(MAX_BACKOFF));
        }
    }

    /// The newest heights, and whether each is held. If they are too scattered for one frame, it
    /// is the producer with the most that goes short, and never of a current block.
    pub fn heights(&self) -> Vec<(u64, bool)> {
        let placed = self.newest_first().zip(self.places(TOLD_BLOCKS));
        let listed = placed.filter_map(|(it, has_place)| (has_place && !it.disowned).then_some(it));
        let (mut heights, mut owners): (Vec<_>, Vec<_>) = listed
            .map(|it| ((it.header.height(), it.state == State::Held), self.owner(it)))
            .unzip();
        let current = self.current();
        while !Holdings::fit(&heights) {
            let mut shares = BTreeMap::new();
            let spare =
                |&(index, _): &(usize, _)| current.binary_search(&heights[index].0).is_err();
            for (index, owner) in owners.iter().enumerate().filter(spare) {
                let (share, oldest) = shares.entry(owner).or_insert((0, 0));
                (*share, *oldest) = (*share + 1, index);
            }
            let Some((_, oldest)) = shares.into_values().max() else { break };
            heights.remove(oldest);
            owners.remove(oldest);
        }
        heights
    }
}

impl Listing {
    /// Whether this node never heard of it as a live block.
    pub fn was_missed(&self) -> bool {
        self.announced_at.is_none()
    }

    fn new(now: Time, header: SignedHeader) -> Listing {
        let state = State::Missing(Time::ZERO);
        Listing {
            previous: header.fields().previous,
            header,
            state,
            delivered: false,
            failures: 0,
            partners: Vec::new(),
            disputed: false,
            disowned: false,
            listed_at: now,
            announced_at: None,
        }
    }
}
