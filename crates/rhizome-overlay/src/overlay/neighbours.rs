//! The table of neighbours and dials, and the count of slots that follows from it.
//!
//! Invariants: there are at most [`MAX_NEIGHBOURS`]; and for each peer, the changes that are
//! reported alternate between `Joined` and `Left`, however seldom they are polled.

use std::collections::VecDeque;

use rhizome_link::PeerId;

use super::signals::DialReason;

/// The most neighbours that a node has at any moment.
pub const MAX_NEIGHBOURS: usize = 12;
/// With fewer neighbours than this, a node takes whoever answers.
pub(super) const LOW_DEGREE: usize = MAX_NEIGHBOURS / 3;
/// A node claims to be needy only below this degree, and counts as needy up to it, so one claim
/// never causes another.
pub(super) const HEALTHY_DEGREE: usize = MAX_NEIGHBOURS - 2;

/// A change in the set of neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// A link is up. Packet numbers start again, and the peer may know nothing of us.
    Joined(PeerId),
    /// The link is gone.
    Left(PeerId),
}

/// How a neighbour came to be one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The neighbour won its slot, and a better link may displace it.
    Matched,
    /// The operator pinned the neighbour.
    Pinned,
    /// The operator pinned the neighbour, which is not a member although this node is. This node
    /// serves it last and trusts none of its reports. It takes from it only a block that the host has
    /// asked for by hash, and that no member supplies.
    Follower,
    /// The neighbour is a stranger in one of this member's slots for those. It is served like a follower, within a fixed
    /// share of the uplink, and nothing is ever taken from it.
    Guest,
    /// This node is an open follower, and the neighbour is its parent or its guest. Blocks flow both ways, but the
    /// neighbour's word is no vote.
    Open,
}

impl Role {
    /// Whether the operator pinned the neighbour.
    pub fn is_pinned(self) -> bool {
        matches!(self, Role::Pinned | Role::Follower)
    }

    /// Whether one end of the link is a stranger to the other.
    pub fn is_open(self) -> bool {
        matches!(self, Role::Guest | Role::Open)
    }
}

pub(super) struct Neighbours {
    /// Oldest first.
    list: Vec<(PeerId, Role)>,
    /// Those that are presumed gone. They keep their links until another needs the slot.
    missing: Vec<PeerId>,
    /// Our dials in progress.
    dials: Vec<(PeerId, DialReason)>,
    /// How many slots the pins and strangers leave. All counts here are of these, and leave pinned peers out.
    slots: usize,
    /// At most a `Left` for each neighbour last reported, and a `Joined` for each present one.
    changes: VecDeque<Change>,
}

impl Neighbours {
    pub fn new() -> Neighbours {
        let (slots, changes) = (MAX_NEIGHBOURS, VecDeque::new());
        Neighbours { list: Vec::new(), missing: Vec::new(), dials: Vec::new(), slots, changes }
    }

    /// Sets a slot aside for each pin. Returns the newest neighbours if they no longer fit.
    pub fn set_pins(&mut self, pins: usize) -> Vec<PeerId> {
        self.slots = MAX_NEIGHBOURS - pins;
        self.matched().skip(self.slots).collect()
    }

    pub fn slots(&self) -> usize {
        self.slots
    }

    pub fn degree(&self) -> usize {
        self.iter().count()
    }

    /// Those that are neither pinned nor presumed gone, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = PeerId> {
        self.matched().filter(|peer| !self.missing.contains(peer))
    }

    /// Presumes the silent neighbours gone if they are the majority, which loss does not explain.
    /// Waiting for their links to time out would cost a block.
    pub fn call_roll(&mut self, is_silent: impl Fn(PeerId) -> bool) {
        self.missing = self.matched().filter(|&peer| is_silent(peer)).collect();
        if self.missing.len() * 2 <= self.matched().count() {
            self.missing.clear();
        }
    }

    /// A neighbour that is presumed gone, if a newcomer needs its slot.
    pub fn in_the_way(&self) -> Option<PeerId> {
        self.missing.last().copied().filter(|_| self.matched().count() >= self.slots)
    }

    fn matched(&self) -> impl Iterator<Item = PeerId> {
        self.all().filter(|&(_, role)| role == Role::Matched).map(|(peer, _)| peer)
    }

    /// The pinned ones too.
    pub fn all(&self) -> impl Iterator<Item = (PeerId, Role)> {
        self.list.iter().copied()
    }

    #[inline]
    pub fn contains(&self, peer: PeerId) -> bool {
        self.all().any(|neighbour| neighbour.0 == peer)
    }

    /// The peers that are being dialled.
    pub fn dialling(&self) -> impl Iterator<Item = PeerId> {
        self.dials.iter().map(|dial| dial.0)
    }

    /// Slots that are filled or being dialled.
    pub fn taken(&self) -> usize {
        self.degree() + self.dials.len()
    }

    pub fn has_vacancy(&self) -> bool {
        self.degree() < self.slots
    }

    pub fn start_dial(&mut self, peer: PeerId, reason: DialReason) {
        self.dials.push((peer, reason));
    }

    /// Why we were dialling this peer, if we were.
    pub fn end_dial(&mut self, peer: PeerId) -> Option<DialReason> {
        let at = self.dials.iter().position(|dial| dial.0 == peer)?;
        Some(self.dials.swap_remove(at).1)
    }

    pub fn add(&mut self, peer: PeerId, role: Role) {
        debug_assert!(self.list.len() < MAX_NEIGHBOURS);
        self.list.push((peer, role));
        self.changes.push_back(Change::Joined(peer));
    }

    /// Whether the peer was a neighbour.
    pub fn remove(&mut self, peer: PeerId) -> bool {
        let Some(at) = self.list.iter().position(|neighbour| neighbour.0 == peer) else {
            return false;
        };
        self.list.remove(at);
        self.missing.retain(|&other| other != peer);
        self.queue_left(peer);
        true
    }

    /// Reports a neighbour that has made a new session as leaving and joining. It keeps its slot.
    pub fn rejoin(&mut self, peer: PeerId) {
        self.queue_left(peer);
        self.changes.push_back(Change::Joined(peer));
    }

    #[inline]
    pub fn poll_change(&mut self) -> Option<Change> {
        self.changes.pop_front()
    }

    /// A `Left` cancels a `Joined` that has not been reported yet, which bounds the queue.
    fn queue_left(&mut self, peer: PeerId) {
        match self.changes.iter().position(|&change| change == Change::Joined(peer)) {
            Some(unreported) => drop(self.changes.remove(unreported)),
            None => self.changes.push_back(Change::Left(peer)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_that_cancel_out_are_not_reported() {
        let (mut neighbours, peer) = (Neighbours::new(), PeerId(1));
        neighbours.add(peer, Role::Matched);
        neighbours.remove(peer);
        assert_eq!(neighbours.poll_change(), None);

        neighbours.add(peer, Role::Matched);
        assert_eq!(neighbours.poll_change(), Some(Change::Joined(peer)));
        (0..5).for_each(|_| neighbours.rejoin(peer));
        let changes: Vec<_> = std::iter::from_fn(|| neighbours.poll_change()).collect();
        assert_eq!(changes, [Change::Left(peer), Change::Joined(peer)]);
    }
}
