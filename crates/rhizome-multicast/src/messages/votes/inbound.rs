//! The votes that one member sends this node.
//!
//! Invariants:
//! - Each ticket opens one session, once, and a process's tickets start at a random number. So no part of an
//!   earlier session is ever taken, whichever end has restarted.
//! - The unfinished votes need at most a [`window`](shards::window) of shards together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{Dropped, ReplayWindow, Time};

use super::outbound::MAX_PENDING;
use super::packet::{
    Label, MAX_RECEIPTS, Packet, Part, Receipts, Session, ShortKey, Tally, Welcome,
};
use super::ration::Ration;
use super::shards::{self, LEAST_WINDOW, Shape};
use super::vote::Topic;

/// How long a receipt waits for others to share its datagram.
pub const RECEIPT_DELAY: Duration = Duration::from_millis(25);

pub struct Inbound {
    /// The newest ticket that has been used, or the one before the first.
    ticket: u64,
    /// When that ticket was first used, or else when this process started.
    since: Time,
    ration: Ration,
    /// See [`window`](shards::window).
    pub window: usize,
    open: Option<Box<Open>>,
}

/// What belongs to one session.
#[derive(Default)]
struct Open {
    run: u64,
    serials: ReplayWindow,
    tally: Tally,
    finished: ReplayWindow,
    unfinished: BTreeMap<u64, Unfinished>,
    /// The votes that the next receipts speak of.
    to_confirm: BTreeSet<u32>,
    /// When those are due, and the stamp that they repeat.
    receipts_due: Option<(Time, u64)>,
}

struct Unfinished {
    shape: Shape,
    shards: BTreeMap<usize, Vec<u8>>,
}

impl Inbound {
    pub fn new(started: Time, random: u64) -> Inbound {
        // Tickets never wrap, so none is 0.
        Inbound {
            ticket: random >> 1,
            since: started,
            ration: Ration::for_receiving(),
            window: LEAST_WINDOW,
            open: None,
        }
    }

    fn is_open_to(&self, run: u64) -> bool {
        self.open.as_ref().is_some_and(|open| open.run == run)
    }

    fn ticket_for(&self, run: u64) -> u64 {
        self.ticket + u64::from(!self.is_open_to(run))
    }

    pub fn welcome(&self, now: Time, label: Label, neighbours: Vec<ShortKey>) -> Packet<'static> {
        let (ticket, clear_for) = (self.ticket_for(label.session.run), now - self.since);
        Packet::Welcome(label, Welcome { ticket, clear_for, neighbours })
    }

    /// Whether this session's parts are taken. The next ticket ends the session before it.
    pub fn admit(&mut self, now: Time, Session { run, ticket }: Session) -> bool {
        let is_admitted = ticket == self.ticket_for(run);
        if is_admitted && ticket != self.ticket {
            (self.ticket, self.since) = (ticket, now);
            self.open = Some(Box::new(Open { run, ..Open::default() }));
        }
        is_admitted
    }

    /// Takes in a part of the admitted session, and returns the vote that it finishes.
    pub fn handle_part(
        &mut self,
        now: Time,
        stamp: u64,
        part: Part<'_>,
    ) -> Result<Option<(Topic, Bytes)>, Dropped> {
        let open = self.open.as_mut().ok_or(Dropped::NoSession)?;
        open.count(part.serial)?;
        open.receipts_due.get_or_insert((now + RECEIPT_DELAY, stamp));
        if open.to_confirm.len() < MAX_RECEIPTS {
            open.to_confirm.insert(part.vote);
        }
        let Some(number) = open.finished.unseen(part.vote) else { return Ok(None) };
        let mut vote = match open.unfinished.remove(&number) {
            Some(vote) if vote.shape == part.shape => vote,
            Some(_) => return Err(Dropped::Malformed),
            None if self.ration.take(now, part.shape) => {
                Unfinished { shape: part.shape, shards: BTreeMap::new() }
            }
            None => return Err(Dropped::Overload),
        };
        vote.shards.insert(part.index.into(), part.shard.to_vec());
        if vote.shards.len() == vote.shape.needed() {
            open.finished.insert(number);
            return shards::restore(vote.shape, vote.shards).map(Some).ok_or(Dropped::Malformed);
        }
        open.unfinished.insert(number, vote);
        // An honest sender exceeds the window only once it has given up its oldest votes.
        open.unfinished.retain(|&older, _| older + MAX_PENDING as u64 > number);
        while open.needed() > self.window {
            open.unfinished.pop_first();
        }
        Ok(None)
    }

    /// How many shards the unfinished votes need together.
    pub fn needed(&self) -> usize {
        self.open.as_ref().map_or(0, |open| open.needed())
    }

    pub fn receipts_at(&self) -> Time {
        self.open.as_ref().and_then(|open| open.receipts_due).map_or(Time::MAX, |(at, _)| at)
    }

    pub fn poll_receipts(&mut self, now: Time) -> Option<Packet<'static>> {
        let open = self.open.as_mut()?;
        let (_, stamp) = open.receipts_due.take_if(|(at, _)| *at <= now)?;
        let votes = std::mem::take(&mut open.to_confirm).into_iter();
        let lacking = votes.filter_map(|vote| Some((vote, open.lacking(vote)?))).collect();
        let label = Label { session: Session { run: open.run, ticket: self.ticket }, stamp };
        Some(Packet::Receipts(label, Receipts { tally: open.tally, lacking }))
    }

    /// The whole number of the vote with these low bits, which wrap. `None` if it has finished.
    #[cfg(any(test, fuzzing))]
    pub fn number_of(&self, low_bits: u32) -> Option<u64> {
        self.open.as_ref()?.finished.unseen(low_bits)
    }

    /// The bytes held of unfinished votes.
    #[cfg(any(test, fuzzing))]
    pub fn held(&self) -> usize {
        let votes = self.open.iter().flat_map(|open| open.unfinished.values());
        votes.flat_map(|vote| vote.shards.values()).map(Vec::len).sum()
    }
}

impl Open {
    fn needed(&self) -> usize {
        self.unfinished.values().map(|vote| vote.shape.needed()).sum()
    }

    fn count(&mut self, serial: u32) -> Result<(), Dropped> {
        self.serials.insert(self.serials.unseen(serial).ok_or(Dropped::Replayed)?);
        self.tally.arrived = self.tally.arrived.wrapping_add(1);
        if serial.wrapping_sub(self.tally.sent).cast_signed() >= 0 {
            self.tally.sent = serial.wrapping_add(1);
        }
        Ok(())
    }

    /// `None` for a vote of which nothing is kept.
    fn lacking(&self, vote: u32) -> Option<u8> {
        let Some(number) = self.finished.unseen(vote) else { return Some(0) };
        self.unfinished.get(&number).map(|vote| (vote.shape.needed() - vote.shards.len()) as u8)
    }
}
