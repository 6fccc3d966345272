//! Getting the blocks that were missed, and knowing when that is done.
//!
//! A node finds out what it lacks ([`learn`]), orders it from neighbours ([`fetch`]), and does the
//! same for them from its disk ([`serve`]).

mod fetch;
mod learn;
mod serve;

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{PeerId, Time};

use super::Mesh;
use crate::{NotReady, Suite};

/// How many times holdings are repeated when a neighbour joins or this node has synced.
const REPEATS: u8 = 3;
/// The longest that catch-up makes way for live blocks at a stretch.
const LONGEST_YIELD: Duration = Duration::from_secs(3);
/// A node is ready once it has this many of the newest blocks.
const READY_WINDOW: usize = 64;

pub(super) struct CatchingUp {
    /// When holdings were last heard, or `Time::MAX` before the first.
    heard_at: Time,
    /// Holdings that are read before this time may be as old as a pause, and are ignored.
    fresh_from: Time,
    /// When the first neighbour said what it knows.
    first_answer: Time,
    /// When a quorum first had nothing more to tell.
    quorum_at: Time,
    /// When this node learnt how far the mesh had got, after its start or its last absence.
    synced_at: Option<Time>,
    /// The highest height that it knew of, the first time.
    synced_to: u64,
    told_version: u64,
    tell_at: Time,
    repeats: u8,
    /// The blocks that are being read from disk, and for whom.
    loading: BTreeMap<u64, PeerId>,
    pub courtesy: Courtesy,
}

/// Lets catch-up make way for live blocks, but in the long run for only three quarters of the time.
/// A header is all that it takes to make a block seem live.
#[derive(Default)]
pub(super) struct Courtesy {
    yielding: bool,
    asked_at: Time,
    owed: Duration,
}

impl Courtesy {
    pub fn yields(&mut self, now: Time, live_arriving: bool) -> bool {
        let elapsed = now - std::mem::replace(&mut self.asked_at, now);
        self.owed =
            if self.yielding { self.owed + elapsed } else { self.owed.saturating_sub(elapsed * 3) };
        self.yielding = live_arriving && self.owed < LONGEST_YIELD;
        self.yielding
    }
}

impl CatchingUp {
    pub fn new(now: Time) -> CatchingUp {
        let loading = BTreeMap::new();
        CatchingUp {
            heard_at: Time::MAX,
            fresh_from: now,
            first_answer: Time::MAX,
            quorum_at: Time::MAX,
            synced_at: None,
            synced_to: u64::MAX,
            told_version: 0,
            tell_at: now,
            repeats: 0,
            loading,
            courtesy: Courtesy::default(),
        }
    }

    /// Forgets how far the mesh had got, to learn it again as after a start.
    fn start_over(&mut self, fresh_from: Time) {
        (self.first_answer, self.quorum_at, self.synced_at) = (Time::MAX, Time::MAX, None);
        self.fresh_from = fresh_from;
    }

    pub fn tell_soon(&mut self) {
        (self.tell_at, self.repeats) = (Time::ZERO, REPEATS);
    }
}

impl<S: Suite> Mesh<S> {
    pub(super) fn catch_up(&mut self, now: Time) {
        self.tell_holdings(now);
        self.ask_for_headers(now);
        self.start_fetches(now);
        self.report_holes(now);
    }

    /// Whether the node has neighbours and has caught up.
    pub fn readiness(&self, now: Time) -> Result<(), NotReady> {
        if self.peers.len() == 0 && self.config.roster.len() > 1 {
            return Err(NotReady::NoNeighbours);
        }
        self.synced(now)?;
        let to_be_had = self.catalogue.newest_first().filter(|listing| {
            let height = listing.header.height();
            let block = self.blocks.get(&height);
            let missed = match block.filter(|block| block.age(now).is_some()) {
                // One that was on its way before this node came was missed, however young it is.
                // Its age cannot tell, because no header is believed to be old.
                Some(block) => Some(block.opened_at) <= self.catching_up.synced_at,
                None => self.is_on_offer(height),
            };
            // A block that nobody can supply must not keep a node unready for ever, nor take the
            // place of one that somebody can. But a hostile few cannot fake the offers of most
            // neighbours: if such a block does not come, the trouble is this node's own.
            let fails = listing.failures >= 2 || block.is_some_and(|it| self.trickles(now, it));
            listing.delivered || (missed && (!fails || self.offers(height) * 2 > self.peers.len()))
        });
        match to_be_had.take(READY_WINDOW).filter(|listing| !listing.delivered).count() {
            0 => Ok(()),
            missing => Err(NotReady::CatchingUp { missing }),
        }
    }
}
