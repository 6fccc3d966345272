//! Finding out what was missed, fetching it, and serving stored blocks to others who do the same.
//!
//! Neighbours list the heights that they know. A node asks for the headers that it lacks, and then
//! orders each missing block as it would a live one that had no routes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;
use rhizome_link::Time;

use super::Mesh;
use crate::block::{LIVE_FOR, Stage, Stock, Transfer};
use crate::catalogue::{State, capacity};
use crate::peer::Slot;
use crate::wire::{Frame, Holdings, MAX_ASKED, Status};
use crate::{Block, Event, Manifest, NotReady, Owner, SignedHeader, Suite};

/// How often holdings are told when nothing has changed.
const TELL_EVERY: Duration = Duration::from_secs(1);
/// How often, and how many times, when something has.
const REPEAT_EVERY: Duration = Duration::from_millis(100);
const REPEATS: u8 = 3;
/// The most missed blocks, and bytes of them, that are fetched at once.
const MAX_FETCHES: usize = 12;
const MAX_FETCH_BYTES: usize = 64 << 20;
/// A fetch gives way to another producer's after this many times what those bytes should take.
const OVERDUE_FACTOR: u32 = 10;
/// The longest that catch-up makes way for live blocks at a stretch.
const LONGEST_YIELD: Duration = Duration::from_secs(3);
/// The most stored blocks that are being read for neighbours at once.
const MAX_LOADS: usize = 4;
/// How long a neighbour has to back the heights that it lists with headers.
const BACK_UP_WITHIN: Duration = Duration::from_secs(3);
/// After this long, neighbours that have only just started themselves count towards the quorum.
/// Otherwise no network could ever begin.
const TRUST_UNSYNCED_AFTER: Duration = Duration::from_secs(2);
/// A node is ready once it has this many of the newest blocks.
const READY_WINDOW: usize = 64;

pub(super) struct CatchingUp {
    /// When the first neighbour said what it knows.
    first_answer: Time,
    /// When a quorum first had nothing more to tell.
    quorum_at: Time,
    /// When this node first knew how far the mesh had got.
    synced_at: Option<Time>,
    told_version: u64,
    tell_at: Time,
    repeats: u8,
    loading: BTreeSet<u64>,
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
        let loading = BTreeSet::new();
        CatchingUp {
            first_answer: Time::MAX,
            quorum_at: Time::MAX,
            synced_at: None,
            told_version: 0,
            tell_at: now,
            repeats: 0,
            loading,
            courtesy: Courtesy::default(),
        }
    }

    pub fn tell_soon(&mut self) {
        (self.tell_at, self.repeats) = (Time::ZERO, REPEATS);
    }
}

impl<S: Suite> Mesh<S> {
    pub(super) fn hear_holdings(&mut self, now: Time, slot: Slot, holdings: Holdings) {
        if let Some(peer) = self.peers.get_mut(slot) {
            let since = peer.holdings.as_ref().map_or(now, |old| old.1);
            peer.holdings = Some((holdings, since));
            self.catching_up.first_answer = self.catching_up.first_answer.min(now);
        }
    }

    pub(super) fn hear_ask(&mut self, now: Time, slot: Slot, heights: &[u64]) {
        for &height in heights {
            if let (Some(peer), Some(listing)) =
                (self.peers.get_mut(slot), self.catalogue.get(height))
                && peer.replies.take(now)
            {
                let (id, header) = (peer.id, listing.header.clone());
                let age = self.blocks.get(&height).and_then(|block| block.announced_age(now));
                self.note(id, &Frame::Header { age, header: header.as_bytes() });
            }
        }
    }

    pub(super) fn catch_up(&mut self, now: Time) {
        self.tell_holdings(now);
        self.ask_for_headers(now);
        self.start_fetches(now);
        self.report_holes(now);
    }

    fn tell_holdings(&mut self, now: Time) {
        let state = &mut self.catching_up;
        if state.told_version != self.catalogue.version {
            state.told_version = self.catalogue.version;
            state.tell_at = state.tell_at.min(now + REPEAT_EVERY * 3);
        }
        if now < state.tell_at {
            return;
        }
        state.tell_at = now + if state.repeats > 0 { REPEAT_EVERY } else { TELL_EVERY };
        state.repeats = state.repeats.saturating_sub(1);
        let frame = Frame::Holdings(Holdings {
            synced: state.synced_at.is_some(),
            heights: self.catalogue.heights(),
        });
        for id in self.peers.iter().map(|(_, peer)| peer.id).collect::<Vec<_>>() {
            self.note(id, &frame);
        }
    }

    /// Asks for the headers that neighbours list and this node lacks, and notes when none is left.
    fn ask_for_headers(&mut self, now: Time) {
        let (mut answered, mut pending) = (0, false);
        let mut asks = Vec::new();
        for (_, peer) in self.peers.iter() {
            let Some((holdings, since)) = &peer.holdings else { continue };
            let newest = holdings.heights.iter().take(capacity(self.config.retain_blocks));
            let lacking: Vec<_> =
                newest.map(|entry| entry.0).filter(|&h| self.catalogue.lacks(h)).collect();
            if lacking.is_empty() || self.is_outrun(now, *since, &lacking) {
                let patient = now - self.catching_up.first_answer >= TRUST_UNSYNCED_AFTER;
                answered += usize::from(holdings.synced || patient);
            }
            if !lacking.is_empty() {
                // Coming back on a new link earns no more time, or it could go on for ever.
                pending |= now - self.catching_up.quorum_at.min(*since) < BACK_UP_WITHIN;
                // At random, so that neighbours share the work and false heights crowd none out.
                asks.push((peer.id, lacking.into_iter().sample(&mut self.rng, MAX_ASKED)));
            }
        }
        for (peer, heights) in asks {
            self.note(peer, &Frame::Ask(heights));
        }
        if answered < self.quorum() {
            return;
        }
        self.catching_up.quorum_at = self.catching_up.quorum_at.min(now);
        if self.catching_up.synced_at.is_none() && !pending {
            self.catching_up.synced_at = Some(now);
            self.catching_up.tell_soon();
        }
    }

    /// Whether all that a starting node still lacks of a neighbour's heights, after asking for long
    /// enough, is one other producer's. That one may be signing faster than anyone can ask.
    fn is_outrun(&self, now: Time, since: Time, lacking: &[u64]) -> bool {
        let mut owners = lacking.iter().map(|&height| self.config.roster.owner_of(height));
        let me = Owner::Producer(self.config.identity.key());
        self.catching_up.synced_at.is_none()
            && now - since >= BACK_UP_WITHIN
            && owners.next().is_some_and(|first| {
                first != Owner::Anyone && first != me && owners.all(|owner| owner == first)
            })
    }

    fn quorum(&self) -> usize {
        self.config.publish_quorum.min(self.config.roster.len() - 1)
    }

    pub(super) fn is_on_offer(&self, height: u64) -> bool {
        self.peers
            .iter()
            .any(|(_, peer)| peer.holdings.as_ref().is_some_and(|told| told.0.holds(height)))
    }

    /// The missing blocks that could be fetched now, newest first.
    fn fetchable(&self, now: Time) -> impl Iterator<Item = &SignedHeader> {
        let due = self.catalogue.newest_first().filter(move |listing| {
            matches!(listing.state, State::Missing(at) if at <= now)
                && self.is_on_offer(listing.header.height())
        });
        due.map(|listing| &listing.header)
    }

    /// The newest missing block of the producer whose blocks have failed least. One that signs
    /// blocks and never sends them must not use up the turns of the others.
    fn next_fetch(&self, now: Time) -> Option<u64> {
        let mut failures = BTreeMap::new();
        for listing in
            self.catalogue.newest_first().filter(|it| it.failures > 0 && it.state != State::Held)
        {
            *failures.entry(&listing.header.fields().producer).or_insert(0) +=
                u64::from(listing.failures);
        }
        let next = self.fetchable(now).min_by_key(|header| failures.get(&header.fields().producer));
        next.map(SignedHeader::height)
    }

    /// Whether an attempt has gone on for far longer than the downlink explains. A trickle of
    /// pieces can keep it open for ever. Each failure doubles the time, for links that are slow.
    fn is_overdue(&self, now: Time, block: &Transfer<S>) -> bool {
        let failures = self.catalogue.get(block.id.height).map_or(0, |listing| listing.failures);
        let micros =
            (MAX_FETCH_BYTES as u64 * 8 / u64::from(self.config.downlink_mbit)) << failures.min(8);
        let allowed = (Duration::from_micros(micros) * OVERDUE_FACTOR).max(LIVE_FOR * 2);
        block.stage == Stage::Gathering && block.own.is_none() && now - block.opened_at > allowed
    }

    fn start_fetches(&mut self, now: Time) {
        while let Some(height) = self.next_fetch(now) {
            let unfinished = self
                .blocks
                .values()
                .filter(|block| block.age(now).is_none() && block.stage != Stage::Stored);
            let bytes: usize = unfinished.clone().map(|block| block.header.block_len()).sum();
            if unfinished.clone().count() < MAX_FETCHES && bytes < MAX_FETCH_BYTES {
                self.open_block(now, height, None);
                continue;
            }
            let keeps_others_waiting = |block: &&Transfer<S>| {
                let producer = block.header.fields().producer;
                self.fetchable(now).any(|header| header.fields().producer != producer)
            };
            match unfinished.filter(|block| self.is_overdue(now, block)).find(keeps_others_waiting)
            {
                Some(overdue) => self.close_block(now, overdue.id.height),
                None => break,
            }
        }

        for block in
            self.blocks.values_mut().filter(|block| block.own.is_none() && block.lacking() > 0)
        {
            for (slot, peer) in self.peers.iter() {
                let holds =
                    peer.holdings.as_ref().is_some_and(|told| told.0.holds(block.id.height));
                if holds && block.dealings.get(slot).is_none() && !block.shuts_out(now, slot) {
                    block.dealings_with(slot).hurry_status(now, 1);
                }
            }
        }
    }

    /// Answers a status for a block that is on disk and not in memory.
    pub(super) fn hear_status_of_stored(&mut self, now: Time, slot: Slot, status: &Status) {
        let height = status.height;
        let Some(geometry) =
            self.catalogue.get(height).map(|listing| listing.header.fields().geometry)
        else {
            return;
        };
        let mut haves = status.haves.iter().zip(usize::from(status.first)..geometry.sources());
        if haves.clone().any(|(have, generation)| !have.is_whole(geometry.pieces(generation))) {
            self.say_held(now, slot, height);
        }
        let loading = &mut self.catching_up.loading;
        if haves.any(|(have, _)| have.is_wanted())
            && loading.len() < MAX_LOADS
            && !loading.contains(&height)
            && self.peers.get_mut(slot).is_some_and(|peer| peer.loads.take(now))
        {
            loading.insert(height);
            self.events.push_back(Event::Load { height });
        }
    }

    /// The disk's answer to [`Event::Load`]. A block that is missing or damaged is fetched again.
    pub fn handle_loaded(&mut self, now: Time, height: u64, stored: Option<Block>) {
        self.catching_up.loading.remove(&height);
        let Some(listing) =
            self.catalogue.get(height).filter(|listing| listing.state == State::Held)
        else {
            return;
        };
        let geometry = listing.header.fields().geometry;
        let fits = |stored: &Block| {
            stored.header == listing.header && stored.manifests.len() == geometry.sources()
        };
        let Some(Block { header, manifests, mut chunks }) = stored.filter(fits) else {
            self.close_block(now, height);
            return self.catalogue.set_state(height, State::Missing(now));
        };
        if self.blocks.contains_key(&height) {
            return;
        }
        let bytes = if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() };
        let Some(block) = self.new_transfer(now, header) else { return };
        for (generation, manifest) in manifests.into_iter().enumerate() {
            let state = &mut block.generations[generation];
            state.manifest = Manifest::parse(&block.header, generation, manifest);
            state.stock = Stock::Decoded(S::chunk(&bytes, geometry, generation));
            block.recount(now, generation);
        }
        (block.stage, block.decoded) = (Stage::Stored, geometry.sources());
    }

    /// Whether this node knows how far the mesh has got.
    pub(super) fn synced(&self) -> Result<(), NotReady> {
        if self.catching_up.synced_at.is_some() || self.quorum() == 0 {
            return Ok(());
        }
        let answered = self.peers.iter().filter(|(_, peer)| peer.holdings.is_some()).count();
        Err(NotReady::Syncing { answered: answered.min(self.quorum() - 1), needed: self.quorum() })
    }

    /// Whether the node has neighbours and has caught up.
    pub fn readiness(&self, now: Time) -> Result<(), NotReady> {
        if self.peers.len() == 0 && self.config.roster.len() > 1 {
            return Err(NotReady::NoNeighbours);
        }
        self.synced()?;
        let missing = self.catalogue.newest_first().take(READY_WINDOW).filter(|listing| {
            let height = listing.header.height();
            let live = self.blocks.get(&height).filter(|block| block.age(now).is_some());
            let missed = match live {
                // One that was on its way before this node came was missed, however young it is.
                // Its age cannot tell, because no header is believed to be old.
                Some(block) => Some(block.opened_at) <= self.catching_up.synced_at,
                None => self.is_on_offer(height),
            };
            // A block that nobody can supply must not keep a node unready for ever.
            !listing.delivered && missed && listing.failures < 2
        });
        match missing.count() {
            0 => Ok(()),
            missing => Err(NotReady::CatchingUp { missing }),
        }
    }

    /// Whether this node knows of a block at this height and is yet to store it.
    pub fn is_fetching(&self, height: u64) -> bool {
        self.catalogue.get(height).is_some_and(|listing| listing.state != State::Held)
    }
}
