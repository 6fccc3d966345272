//! What becomes of datagrams on their way: partitions, loss, delay and pauses, and the liars' changes to their own.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rhizome_link::{DirectHead, DirectKey};
use rhizome_mesh::wire::{Frame, Post};
use rhizome_mesh::{Outgoing, PublicKey, Time};

use super::Dice;
use super::kind::{Cast, Nodes};
use super::lies::Lies;
use crate::net::{Meddler, identity};

/// A paused node's socket holds only what comes in this time.
const SOCKET_HOLDS: Duration = Duration::from_secs(1);

/// What a node's line loses, though it carries all else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Deafness {
    #[default]
    None,
    /// The node hears of heights, and gets no block.
    Blocks,
    /// The node hears of other epochs, and cannot fetch them.
    Epochs,
    /// The node hears of no other epoch, and so stays in office.
    Posts,
    /// The node cannot finish a handover.
    Names,
}

#[derive(Clone, Default)]
pub struct Line {
    pub side: u8,
    pub deafness: Deafness,
    pub pause: Option<(Time, Time)>,
}

pub struct Wire {
    pub lines: Vec<Line>,
    /// All but blocks pass between the sides.
    pub stops_only_blocks: bool,
    pub loss: f64,
    /// The share of datagrams that are late by up to two seconds.
    pub stragglers: f64,
    /// What each node last showed its operator. The liars know all of it.
    pub posts: Vec<Post>,
    pub lies: Lies,
    liars: Nodes,
    nodes: BTreeMap<PublicKey, usize>,
    network: [u8; 32],
    direct_keys: BTreeMap<(usize, usize), DirectKey>,
    dice: Dice,
}

impl Wire {
    pub fn new(cast: &Cast, network: [u8; 32], mut dice: Dice) -> Wire {
        Wire {
            lines: vec![Line::default(); cast.keys.len()],
            stops_only_blocks: false,
            loss: 0.0,
            stragglers: 0.0,
            posts: vec![Post::default(); cast.keys.len()],
            lies: Lies::draw(&mut dice),
            liars: cast.liars.clone(),
            nodes: cast.keys.iter().copied().zip(0..).collect(),
            network,
            direct_keys: BTreeMap::new(),
            dice,
        }
    }

    /// Ends the partition and all deafness.
    pub fn heal(&mut self) {
        self.stops_only_blocks = false;
        for line in &mut self.lines {
            (line.side, line.deafness) = (0, Deafness::None);
        }
    }

    /// The frame that goes out in place of this one, if any.
    fn pass(&mut self, from: usize, to: usize, bytes: &[u8]) -> Option<Vec<u8>> {
        let Ok(frame) = Frame::parse(bytes) else { return Some(bytes.to_vec()) };
        let is_block =
            matches!(frame, Frame::Header { .. } | Frame::Piece(..) | Frame::Offer { .. });
        let is_lost = match self.lines[to].deafness {
            Deafness::None => false,
            Deafness::Blocks => is_block,
            Deafness::Epochs => matches!(frame, Frame::EpochPage { .. }),
            Deafness::Posts => matches!(frame, Frame::Post(_) | Frame::PollAnswer(_)),
            Deafness::Names => matches!(frame, Frame::Names(_)),
        };
        if is_lost || is_block && self.are_apart(from, to) {
            None
        } else if !self.liars.contains(&from) {
            Some(bytes.to_vec())
        } else if is_block || matches!(frame, Frame::Forward(_)) {
            // A liar would join the sides if it passed anything on.
            self.lies.passes_on.then(|| bytes.to_vec())
        } else {
            Some(self.lies.tell(frame, (to, &self.posts), &mut self.dice))
        }
    }

    fn is_meddled_with(&self, from: usize, to: usize) -> bool {
        self.liars.contains(&from)
            || self.lines[to].deafness != Deafness::None
            || self.stops_only_blocks
    }

    /// A liar is on every side.
    fn are_apart(&self, from: usize, to: usize) -> bool {
        self.lines[from].side != self.lines[to].side
            && !self.liars.contains(&from)
            && !self.liars.contains(&to)
    }

    /// Opens a direct reply, and seals what [passes](Self::pass) in its place.
    fn pass_reply(&mut self, head: DirectHead, datagram: Vec<u8>) -> Option<Vec<u8>> {
        let [from, to] = [head.from, head.to].map(|key| self.nodes[&PublicKey(key)]);
        if !self.is_meddled_with(from, to) {
            return Some(datagram);
        }
        let key = self.direct_keys.entry((from, to)).or_insert_with(|| {
            identity(from).direct_key(&PublicKey(head.to), &self.network).expect("a sound key")
        });
        let frame = key.open(&datagram).expect("a reply that its sender has sealed");
        let frame = self.pass(from, to, &frame)?;
        Some(self.direct_keys[&(from, to)].seal(head, &frame))
    }
}

impl Meddler for Wire {
    fn rewrite(&mut self, from: usize, to: &PublicKey, outgoing: &mut Outgoing) -> bool {
        let to = self.nodes[to];
        if !self.is_meddled_with(from, to) {
            return true;
        }
        let Some(first) = self.pass(from, to, &outgoing.frames[..outgoing.frame_len]) else {
            return false;
        };
        if outgoing.frames.len() == outgoing.frame_len {
            (outgoing.frame_len, outgoing.frames) = (first.len(), first);
        }
        true
    }

    fn carry(
        &mut self,
        at: Time,
        (from, to): (usize, usize),
        datagram: Vec<u8>,
    ) -> Option<(Time, Vec<u8>)> {
        if self.are_apart(from, to) && !self.stops_only_blocks || self.dice.random_bool(self.loss) {
            return None;
        }
        let most_ms = if self.dice.random_bool(self.stragglers) { 2000 } else { 3 };
        let at = at + Duration::from_millis(self.dice.random_range(0..most_ms));
        let at = match self.lines[to].pause {
            Some((began, ends)) if at <= ends => {
                (at - began <= SOCKET_HOLDS).then_some(ends + Duration::from_millis(1))?
            }
            _ => at,
        };
        match DirectHead::parse(&datagram) {
            Some(head) if head.is_reply => Some((at, self.pass_reply(head, datagram)?)),
            _ => Some((at, datagram)),
        }
    }
}
