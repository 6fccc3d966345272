//! The newest heights that a node has signed headers for, and which of them it holds.
//!
//! It is a sliding window between two watermarks, like PBFT's log (Castro and Liskov, 1999):
//!
//! ```text
//!   closed  |  the newest `retain` blocks  |  blocks that came early  |  headers wait
//!         floor                        position                     limit
//! ```
//!
//! No rule that looks only at headers can tell where a chain is, so the host gives the
//! [position](position). Without one there is no limit, and producers must trust each other.
//!
//! The floor is the height below the *watermark*. The window never judges whether a block existed:
//! the host reports a gap for each height that the floor passes undelivered.
//!
//! Invariants:
//! - The first block for a height stands, and so does its header unless the block cannot be had under it.
//! - No height at or below the floor is listed again, so none is delivered twice.
//! - Only blocks up to the [settled](Position::settled) height count towards `retain`, so a
//!   borrowed position starts fetches and never raises the floor.

mod entry;
mod gate;
mod position;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_overlay::PublicKey;

pub use self::entry::Hold;
pub(crate) use self::entry::{Entry, State};
use self::gate::Gate;
pub(crate) use self::position::Position;
use crate::config::{Config, EARLY_BLOCKS, SPREADING_BLOCKS};
use crate::event::{Event, Recovered};
use crate::header::SignedHeader;
use crate::judge::Admission;
use crate::slot::Slot;

/// The longest wait before another try at a block that could not be fetched.
const MAX_BACKOFF: Duration = Duration::from_secs(16);
/// An inventory lists the newest `TOLD_BLOCKS + EARLY_BLOCKS` heights, so that it covers this many
/// blocks up to the position even when it also has blocks above the position.
const TOLD_BLOCKS: usize = 160;
/// Among several producers, a block pushes an older one out only after this long. Otherwise one
/// producer's backlog would close the heights of another's blocks while those are still spreading.
const SPREADS_WITHIN: Duration = Duration::from_secs(2);

pub(crate) struct Window {
    pub position: Position,
    pub gate: Gate,
    entries: BTreeMap<u64, Entry>,
    floor: u64,
    me: PublicKey,
    retain: usize,
    has_several_producers: bool,
    version: u64,
}

impl Window {
    pub fn new(now: Time, recovered: &Recovered, config: &Config) -> Window {
        let held = recovered.held.iter().map(|header| (header, State::Held));
        let lost = recovered.lost.iter().map(|header| (header, State::Missing(Time::ZERO)));
        let entries = held.chain(lost).map(|(header, state)| {
            let entry = Entry {
                delivered: true,
                is_recovered: true,
                state,
                ..Entry::new(now, header.clone())
            };
            (header.height(), entry)
        });
        Window {
            position: Position::new(&config.roster, recovered.was_given_position),
            gate: Gate::default(),
            entries: entries.collect(),
            floor: recovered.floor,
            me: config.identity.key(),
            retain: config.retain_blocks,
            has_several_producers: config.roster.producers().len() > 1,
            version: 0,
        }
    }

    /// Follows a change of the roster, and returns how many listed headers the new one would not
    /// admit. Those are left out of [`Self::heights`], or a neighbour would ask for them for ever,
    /// refuse them, and never be ready.
    pub fn handle_roster(&mut self, config: &Config) -> usize {
        self.has_several_producers = config.roster.producers().len() > 1;
        self.position.handle_roster(&config.roster);
        self.version += 1;
        for entry in self.entries.values_mut() {
            entry.disowned = !entry.header.fields().fits(&config.roster);
        }
        self.entries.values().filter(|entry| entry.disowned).count()
    }

    /// Rises whenever what [`Self::heights`] gives may have changed.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Every height up to this one is closed for good.
    pub fn floor(&self) -> u64 {
        self.floor
    }

    pub fn get(&self, height: u64) -> Option<&Entry> {
        self.entries.get(&height)
    }

    /// The header that this node goes by for a height.
    pub fn header(&self, height: u64) -> Option<&SignedHeader> {
        self.get(height).map(|entry| &entry.header)
    }

    pub fn state(&self, height: u64) -> Option<State> {
        self.get(height).map(|entry| entry.state)
    }

    pub fn newest(&self) -> Option<u64> {
        self.entries.keys().next_back().copied()
    }

    pub fn is_disputed(&self, height: u64) -> bool {
        self.get(height).is_some_and(|entry| entry.disputed)
    }

    /// Records that something in conflict with a height's header was signed. Returns whether that is news.
    pub fn dispute(&mut self, height: u64) -> bool {
        self.entries.get_mut(&height).is_some_and(|it| !std::mem::replace(&mut it.disputed, true))
    }

    /// Keeps the peers of a transfer that has ended, for the block's next one.
    pub fn keep_peers(&mut self, height: u64, peers: Vec<PeerId>) {
        if let Some(entry) = self.entries.get_mut(&height) {
            entry.former_peers = peers;
        }
    }

    pub fn take_peers(&mut self, height: u64) -> Vec<PeerId> {
        self.entries.get_mut(&height).map_or(Vec::new(), |it| std::mem::take(&mut it.former_peers))
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().rev()
    }

    /// The mean time between the newest few blocks, or the longest there is if there are not two.
    pub fn block_interval(&self) -> Duration {
        let times = || self.entries.values().rev().take(8).map(|entry| entry.listed_at);
        let span = times().max().zip(times().min()).map(|(last, first)| last - first);
        span.and_then(|span| span.checked_div(times().count() as u32 - 1)).unwrap_or(Duration::MAX)
    }

    /// The highest height known below this one, or 0.
    pub fn before(&self, height: u64) -> u64 {
        let listed = self.entries.range(..height).next_back().map(|(&height, _)| height);
        listed.unwrap_or(self.floor.min(height - 1))
    }

    /// Whether a header for this height would be news.
    pub fn lacks(&self, height: u64) -> bool {
        height > self.floor && !self.entries.contains_key(&height)
    }

    /// Whether a header with a valid signature may enter now. If not, and a neighbour sent it, it
    /// waits at the gate. `born` is when its block was published, if that is live.
    pub fn admit(&mut self, from: Option<Slot>, header: &SignedHeader, born: Option<Time>) -> bool {
        let admission = self.admission(header);
        if let Some(slot) = from.filter(|_| admission != Admission::Relay) {
            self.gate.keep(slot, header, born, admission == Admission::Ignore);
        }
        admission == Admission::Relay
    }

    /// Makes [`Self::poll_admitted`] go through the waiting headers again, because the position has
    /// moved or the judge may now answer differently.
    pub fn reconsider(&mut self) {
        self.gate.reconsider(self.floor);
    }

    /// The next header that may enter after all, and when its block was published if that is live.
    pub fn poll_admitted(&mut self, now: Time) -> Option<(SignedHeader, Option<Time>)> {
        loop {
            let header = self.gate.poll_waiting(self.position.limit())?;
            match self.admission(&header) {
                Admission::Later => {}
                Admission::Ignore => self.gate.ignore(&header),
                Admission::Relay => {
                    let born = self.gate.release(now, &header);
                    return Some((header, born));
                }
            }
        }
    }

    fn admission(&self, header: &SignedHeader) -> Admission {
        let (height, producer) = (header.height(), header.fields().producer);
        let is_due = height <= self.position.limit() && self.has_room_for(height, producer);
        // A producer must learn of all that it has signed, or it might sign a height again.
        if producer == self.me {
            Admission::Relay
        } else if is_due || self.entries.contains_key(&height) {
            self.gate.judge(header.fields())
        } else {
            Admission::Later
        }
    }

    /// Whether the window has room for a producer's block at this height. Blocks above the settled
    /// height cannot be pruned, so only [`EARLY_BLOCKS`] of them are taken. While the host is behind
    /// the neighbours, `retain` more are taken besides those found on disk. A few producers could use
    /// up that room, so each producer may always have one block between the settled height and the limit.
    pub fn has_room_for(&self, height: u64, producer: PublicKey) -> bool {
        let (settled, limit) = (self.position.settled(), self.position.limit());
        let is_behind = self.position.reached() > settled;
        let room = EARLY_BLOCKS + if is_behind { self.retain } else { 0 };
        let unsettled = self.entries.range((Excluded(settled), Unbounded));
        let mut near = unsettled.clone().take_while(|(other, _)| **other <= limit);
        height <= settled
            || unsettled.filter(|(_, entry)| !(is_behind && entry.is_recovered)).count() < room
            || (height <= limit && near.all(|(_, it)| it.header.fields().producer != producer))
    }

    /// Lists a header that was announced as live, or signed here.
    pub fn insert(&mut self, now: Time, header: SignedHeader) {
        self.version += 1;
        let entry = self.entries.entry(header.height()).or_insert_with(|| Entry::new(now, header));
        entry.was_missed = false;
    }

    /// Records that a listed block has been announced as live.
    pub fn record_live(&mut self, height: u64) {
        if let Some(entry) = self.entries.get_mut(&height) {
            entry.was_missed = false;
        }
    }

    /// Lists a header that the window [`lacks`](Self::lacks) and that was not announced as live.
    pub fn insert_missed(&mut self, now: Time, header: SignedHeader) {
        self.version += 1;
        self.entries.insert(header.height(), Entry::new(now, header));
    }

    pub fn set_hold(&mut self, height: u64, hold: Hold) {
        if let Some(entry) = self.entries.get_mut(&height) {
            entry.hold = hold;
        }
    }

    /// Whether a header should take the place of the listed one: it is for the same bytes, and those
    /// could not be had. A producer that loses its disk just after signing may sign a block again,
    /// and a node that heard only the first header would otherwise never get it.
    pub fn prefers(&self, header: &SignedHeader) -> bool {
        self.get(header.height()).is_some_and(|entry| {
            let block = |it: &SignedHeader| (it.fields().producer, it.hash(), it.block_len());
            block(&entry.header) == block(header)
                && entry.failures > 0
                && !entry.delivered
                && entry.state != State::Storing
        })
    }

    /// Goes by a header that it [`prefers`](Self::prefers).
    pub fn replace_header(&mut self, now: Time, header: SignedHeader) {
        if let Some(entry) = self.entries.get_mut(&header.height()) {
            (entry.header, entry.failures, entry.state) = (header, 0, State::Missing(now));
        }
    }

    pub fn set_state(&mut self, height: u64, state: State) {
        if let Some(entry) = self.entries.get_mut(&height) {
            entry.state = state;
            entry.delivered |= state == State::Held;
            self.version += 1;
        }
    }

    /// Removes a peer that has failed from every block's [`Entry::former_peers`], so that another
    /// can take its place in the next attempt.
    pub fn forget_peer(&mut self, peer: PeerId) {
        self.entries.values_mut().for_each(|entry| entry.former_peers.retain(|&it| it != peer));
    }

    /// An attempt at a block begins on the word of these neighbours.
    pub fn record_offers(&mut self, height: u64, holders: impl Iterator<Item = Slot>) {
        if let Some(entry) = self.entries.get_mut(&height) {
            holders.for_each(|slot| entry.tried.insert(slot));
        }
    }

    /// Marks a block as missing after a failed attempt. The wait before the next doubles each time.
    pub fn fail(&mut self, now: Time, height: u64) {
        if let Some(entry) = self.entries.get_mut(&height) {
            let wait = Duration::from_millis(250) * (1 << entry.failures.min(8));
            entry.failures += 1;
            entry.state = State::Missing(now + wait.min(MAX_BACKOFF));
        }
    }

    /// The newest heights, and whether each is held.
    pub fn heights(&self) -> Vec<(u64, bool)> {
        let listed = self.newest_first().filter(|entry| !entry.disowned);
        let heights = listed.map(|entry| (entry.header.height(), entry.state == State::Held));
        heights.take(TOLD_BLOCKS + EARLY_BLOCKS).collect()
    }

    /// The entries up to the position, highest first.
    pub fn reached(&self) -> impl Iterator<Item = &Entry> {
        self.entries.range(..=self.position.reached()).rev().map(|(_, entry)| entry)
    }

    /// Whether a block signed for this height now might leave the window before it has spread: other
    /// producers are half a window beyond it. Headers that the judge has put off count too, or a
    /// producer with an empty disk would not see that its neighbours have forgotten the height.
    pub fn is_left_behind(&self, height: u64) -> bool {
        let later = self.reached().take_while(|it| it.header.height() > height);
        let later = later.map(|it| (it.header.height(), it.header.fields().producer == self.me));
        let put_off = self.gate.put_off(height.saturating_add(1)..=self.position.reached());
        let is_own: BTreeMap<_, _> = put_off.map(|height| (height, false)).chain(later).collect();
        is_own.values().skip(self.retain / 2).any(|is_own| !is_own)
    }

    /// How many blocks beyond `retain` stay for [`SPREADS_WITHIN`] after they were pushed out.
    pub fn slack(&self) -> usize {
        if self.has_several_producers { SPREADING_BLOCKS } else { 0 }
    }

    /// The heights that would have to leave, highest first, if these were listed too and the position
    /// reached them.
    pub fn pushed_out_by(&self, added: &[u64]) -> Vec<u64> {
        let listed = self.reached().map(|entry| entry.header.height());
        let heights: BTreeSet<_> = listed.chain(added.iter().copied()).collect();
        heights.into_iter().rev().skip(self.retain).collect()
    }

    /// Raises the floor until only the newest `retain` blocks are left, and returns the heights
    /// that are no longer listed.
    ///
    /// Up to [`SPREADING_BLOCKS`] more stay while one of them `is_owed` to or by a neighbour.
    pub fn trim(
        &mut self,
        now: Time,
        is_owed: impl Fn(&Entry) -> bool,
        events: &mut VecDeque<Event>,
    ) -> Vec<u64> {
        // Entries can be above the limit, which falls when the host or more neighbours correct a
        // borrowed position. They are dropped unless they are this node's own or the disk has them.
        let is_unwanted = |_: &u64, it: &mut Entry| {
            !it.delivered && it.state != State::Storing && it.header.fields().producer != self.me
        };
        let beyond = (Excluded(self.position.limit()), Unbounded);
        let mut left: Vec<_> =
            self.entries.extract_if(beyond, is_unwanted).map(|it| it.0).collect();

        let oldest_kept = self.oldest_kept(now, is_owed).unwrap_or(0);
        while let Some((&height, entry)) = self.entries.first_key_value()
            && height <= oldest_kept
        {
            // A block that is being stored stays until the disk has answered.
            let stays = height == oldest_kept || entry.state == State::Storing;
            // Only a sole producer knows of every block before its own.
            let knows_previous = !self.has_several_producers && !entry.disowned;
            let last_block =
                if knows_previous { entry.header.fields().previous } else { height - 1 };
            self.raise_floor(height - 1, last_block, events);
            if stays {
                break;
            }
            self.raise_floor(height, height, events);
            self.entries.remove(&height);
            left.push(height);
        }
        self.version += left.len() as u64;
        left
    }

    /// The lowest height that stays, once the window is full.
    fn oldest_kept(&self, now: Time, is_owed: impl Fn(&Entry) -> bool) -> Option<u64> {
        let mut slack = self.slack();
        let settled = self.entries.range(..=self.position.settled()).rev().map(|(_, entry)| entry);
        let mut counted = settled.clone().filter(|entry| {
            let is_spreading = slack > 0 && now - entry.listed_at < SPREADS_WITHIN;
            slack -= usize::from(is_spreading);
            !is_spreading
        });
        let oldest = counted.nth(self.retain - 1)?;
        let owed = settled.skip(self.retain).take(SPREADING_BLOCKS).filter(|it| is_owed(it));
        owed.chain([oldest]).map(|entry| entry.header.height()).min()
    }

    /// Closes the heights up to `height`. Those above `last_block` are known to have had no block.
    fn raise_floor(&mut self, height: u64, last_block: u64, events: &mut VecDeque<Event>) {
        if height <= self.floor {
            return;
        }
        let floor = std::mem::replace(&mut self.floor, height);
        // A step that excluded no height merges into this one.
        events.pop_back_if(
            |it| matches!(it, Event::Prune { last_block, .. } if *last_block == floor),
        );
        events.push_back(Event::Prune { height, last_block: last_block.max(floor) });
    }
}
