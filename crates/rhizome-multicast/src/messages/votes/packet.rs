//! The payloads of the direct datagrams that carry votes. Integers are little-endian.

use std::time::Duration;

use bytes::{Buf, BufMut};
use rhizome_link::Time;

use super::shards::Shape;
use crate::messages::VOTE_PACKET;

const HELLO: u8 = 0;
const WELCOME: u8 = 1;
const PART: u8 = 2;
const RECEIPTS: u8 = 3;
const RELAY: u8 = 4;

/// The most neighbours that a welcome names.
pub const MAX_NAMED: usize = 24;
/// The most relays of a way. Their short keys fit beside the longest part.
pub const MAX_RELAYS: usize = 6;
/// The most votes that one packet of receipts speaks of.
pub const MAX_RECEIPTS: usize = 128;
/// Makes a hello as long as the longest welcome.
const HELLO_PADDING: [u8; 16 + 8 * MAX_NAMED] = [0; _];
/// With its two first bytes and its label.
pub const HELLO_LEN: usize = 2 + 24 + HELLO_PADDING.len();

/// See [`short_key`](super::relays::short_key).
pub type ShortKey = [u8; 8];

/// Names the votes of one sending process at one receiving process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Session {
    /// Drawn by the sender at its start.
    pub run: u64,
    /// Given out by the receiver, or 0 before that.
    pub ticket: u64,
}

/// What a sender puts on each packet, and an answer repeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Label {
    pub session: Session,
    /// The sender's clock in nanoseconds. It rises with each packet.
    pub stamp: u64,
}

impl Label {
    /// That of a hello which serves only to prove an address. It has no session.
    pub fn of_challenge(now: Time) -> Label {
        Label { stamp: now.as_nanos(), ..Label::default() }
    }

    pub fn is_of_challenge(&self) -> bool {
        self.session.run == 0
    }

    /// Puts a [token](super::whereabouts::Tokens) on the ticket, or takes it off. A hello's receiver reads only the run.
    pub fn masked(mut self, token: u64) -> Label {
        self.session.ticket ^= token;
        self
    }
}

/// A receiver's answer to a hello, or to a part of a session that it does not have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Welcome {
    /// The ticket to use.
    pub ticket: u64,
    /// For at least so long the receiver has taken nothing of this run under any other ticket.
    pub clear_for: Duration,
    /// The members that the receiver can relay to. Only the answer to a hello names them.
    pub neighbours: Vec<ShortKey>,
}

/// One shard of a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part<'a> {
    /// Counts the session's parts.
    pub serial: u32,
    /// Counts the session's votes.
    pub vote: u32,
    pub shape: Shape,
    pub index: u16,
    pub shard: &'a [u8],
}

/// How many of a session's parts were sent up to the newest that arrived, and how many arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub sent: u32,
    pub arrived: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipts {
    pub tally: Tally,
    /// Votes by number, each with how many shards it still lacks.
    pub lacking: Vec<(u32, u8)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Packet<'a> {
    Hello(Label),
    Welcome(Label, Welcome),
    Part(Label, Part<'a>),
    Receipts(Label, Receipts),
    /// A sealed datagram on its way between two other members, or on its last hop.
    Relay {
        /// All of its way, from the sender on.
        relays: &'a [ShortKey],
        datagram: &'a [u8],
    },
}

impl<'a> Packet<'a> {
    pub fn parse(payload: &'a [u8]) -> Option<Packet<'a>> {
        let (&[VOTE_PACKET, kind], mut rest) = payload.split_first_chunk()? else { return None };
        if kind == RELAY {
            let count = usize::from(rest.try_get_u8().ok()?);
            let (relays, datagram) = rest.split_at_checked(8 * count)?;
            return Some(Packet::Relay { relays: relays.as_chunks().0, datagram });
        }
        let mut long = || rest.try_get_u64_le().ok();
        let label = Label { session: Session { run: long()?, ticket: long()? }, stamp: long()? };
        match kind {
            HELLO => (rest == HELLO_PADDING).then_some(Packet::Hello(label)),
            WELCOME => {
                let (ticket, clear_for) = (long()?, Duration::from_nanos(long()?));
                let (neighbours, []) = rest.as_chunks() else { return None };
                let welcome = Welcome { ticket, clear_for, neighbours: neighbours.to_vec() };
                (neighbours.len() <= MAX_NAMED).then_some(Packet::Welcome(label, welcome))
            }
            PART => {
                let mut word = || rest.try_get_u32_le().ok();
                let (serial, vote, shape) = (word()?, word()?, Shape::new(word()? as usize)?);
                let index = rest.try_get_u16_le().ok()?;
                let fits = usize::from(index) < shape.total() && rest.len() == shape.shard_len();
                let part = Part { serial, vote, shape, index, shard: rest };
                fits.then_some(Packet::Part(label, part))
            }
            RECEIPTS => {
                let mut word = || rest.try_get_u32_le().ok();
                let tally = Tally { sent: word()?, arrived: word()? };
                let (entries, []) = rest.as_chunks::<5>() else { return None };
                let entry = |&[vote @ .., count]: &[u8; 5]| (u32::from_le_bytes(vote), count);
                let receipts = Receipts { tally, lacking: entries.iter().map(entry).collect() };
                (entries.len() <= MAX_RECEIPTS).then_some(Packet::Receipts(label, receipts))
            }
            _ => None,
        }
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut out = vec![VOTE_PACKET];
        let mut begin = |kind, Label { session, stamp }: &Label| {
            out.put_u8(kind);
            out.put_slice(
                [session.run, session.ticket, *stamp].map(u64::to_le_bytes).as_flattened(),
            );
        };
        match self {
            Packet::Hello(label) => {
                begin(HELLO, label);
                out.put_slice(&HELLO_PADDING);
            }
            Packet::Welcome(label, welcome) => {
                begin(WELCOME, label);
                out.put_u64_le(welcome.ticket);
                out.put_u64_le(welcome.clear_for.as_nanos() as u64);
                out.put_slice(welcome.neighbours.as_flattened());
            }
            Packet::Part(label, part) => {
                begin(PART, label);
                out.put_u32_le(part.serial);
                out.put_u32_le(part.vote);
                out.put_u32_le(part.shape.len() as u32);
                out.put_u16_le(part.index);
                out.put_slice(part.shard);
            }
            Packet::Receipts(label, receipts) => {
                begin(RECEIPTS, label);
                out.put_u32_le(receipts.tally.sent);
                out.put_u32_le(receipts.tally.arrived);
                for &(vote, count) in &receipts.lacking {
                    out.put_u32_le(vote);
                    out.put_u8(count);
                }
            }
            Packet::Relay { relays, datagram } => {
                out.put_u8(RELAY);
                out.put_u8(relays.len() as u8);
                out.put_slice(relays.as_flattened());
                out.put_slice(datagram);
            }
        }
        out
    }
}
