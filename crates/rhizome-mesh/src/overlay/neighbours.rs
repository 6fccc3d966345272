//! The table of neighbours and dials, and the count of slots that follows from it.
//!
//! Invariants: there are at most [`MAX_NEIGHBOURS`]; and for each peer, the changes that are
//! reported alternate between `Joined` and `Left`, however seldom they are polled.

use std::collections::VecDeque;

use rhizome_link::{PeerId, Time};

/// The most neighbours that a node has at any moment.
pub const MAX_NEIGHBOURS: usize = 12;
/// With fewer neighbours than this, a node takes whoever answers.
pub(super) const LOW_DEGREE: usize = MAX_NEIGHBOURS / 3;
/// A node asks others to evict for it only below this degree, and is itself evicted only above it,
/// so one eviction never causes another.
pub(super) const HEALTHY_DEGREE: usize = MAX_NEIGHBOURS - 2;
/// A node draws this many neighbours at random, or one fewer, with equal probability. It is drawn
/// as often, so on average 2 * 1.5 of its links are random, which is about a quarter.
pub(super) const MAX_RANDOM_OUTBOUND: usize = 2;

/// A change in the set of neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// A link is up. Packet numbers start again, and the peer may know nothing of us.
    Joined(PeerId),
    /// The link is gone.
    Left(PeerId),
}

/// Which end chose a neighbour, and how. It decides who may evict it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// We drew it at random.
    RandomOutbound,
    /// We chose it, as a rule for its short round trip.
    NearOutbound,
    /// It drew us at random.
    RandomInbound,
    /// It chose us. This is the only role that another node's dial can evict.
    NearInbound,
    /// The operator chose it.
    Pinned,
    /// The operator chose it, and we are a member and it is not. It is served last, and nothing is
    /// taken from it or rests on its word.
    Follower,
}

impl Role {
    /// Whether the operator chose it.
    pub fn is_pinned(self) -> bool {
        matches!(self, Role::Pinned | Role::Follower)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Neighbour {
    pub peer: PeerId,
    pub role: Role,
    /// How much traffic depends on it, as the layer above says.
    pub utility: f32,
    pub since: Time,
}

pub(super) struct Neighbours {
    /// Oldest first.
    list: Vec<Neighbour>,
    /// Our dials in progress, each with the role that it is to fill.
    dials: Vec<(PeerId, Role)>,
    /// How many slots the pins leave. All counts here are of these, and leave pinned peers out.
    slots: usize,
    /// How many of them are reserved for [`Role::RandomOutbound`].
    random_slots: usize,
    /// At most a `Left` for each neighbour last reported, and a `Joined` for each present one.
    changes: VecDeque<Change>,
}

impl Neighbours {
    pub fn new(random_slots: usize) -> Neighbours {
        let (slots, changes) = (MAX_NEIGHBOURS, VecDeque::new());
        Neighbours { list: Vec::new(), dials: Vec::new(), slots, random_slots, changes }
    }

    /// Sets a slot aside for each pin.
    pub fn with_pins(self, pins: usize) -> Neighbours {
        Neighbours { slots: MAX_NEIGHBOURS - pins, ..self }
    }

    pub fn slots(&self) -> usize {
        self.slots
    }

    pub fn degree(&self) -> usize {
        self.iter().count()
    }

    /// Those that are not pinned, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Neighbour> {
        self.all().filter(|neighbour| !neighbour.role.is_pinned())
    }

    /// The pinned ones too.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Neighbour> {
        self.list.iter()
    }

    /// The neighbours in this role, oldest first.
    pub fn in_role(&self, role: Role) -> impl DoubleEndedIterator<Item = &Neighbour> {
        self.iter().filter(move |neighbour| neighbour.role == role)
    }

    #[inline]
    pub fn contains(&self, peer: PeerId) -> bool {
        self.all().any(|neighbour| neighbour.peer == peer)
    }

    pub fn is_dialling(&self, peer: PeerId) -> bool {
        self.dials.iter().any(|dial| dial.0 == peer)
    }

    /// Slots that are filled or being dialled.
    pub fn taken(&self) -> usize {
        self.degree() + self.dials.len()
    }

    /// Slots that are filled, being dialled, or reserved for random neighbours.
    pub fn committed(&self) -> usize {
        self.taken() + self.missing_random()
    }

    /// Random slots that are neither filled nor being dialled.
    pub fn missing_random(&self) -> usize {
        let dialling = self.dials.iter().filter(|dial| dial.1 == Role::RandomOutbound).count();
        self.random_slots.saturating_sub(self.in_role(Role::RandomOutbound).count() + dialling)
    }

    pub fn random_slots_are_filled(&self) -> bool {
        self.in_role(Role::RandomOutbound).count() >= self.random_slots
    }

    /// Whether an inbound neighbour fits, if it may use a slot that is reserved for a random one.
    /// [`LOW_DEGREE`] slots are for peers of our own choice, however many hostile ones dial.
    pub fn has_room(&self) -> bool {
        let is_inbound =
            |it: &&Neighbour| matches!(it.role, Role::RandomInbound | Role::NearInbound);
        self.taken() < self.slots
            && self.iter().filter(is_inbound).count() + LOW_DEGREE < self.slots
    }

    /// Whether an inbound neighbour fits without using a reserved slot.
    pub fn has_vacancy(&self) -> bool {
        self.has_room() && self.committed() < self.slots
    }

    pub fn start_dial(&mut self, peer: PeerId, role: Role) {
        self.dials.push((peer, role));
    }

    /// The role that our dial to this peer was to fill, if there was one.
    pub fn end_dial(&mut self, peer: PeerId) -> Option<Role> {
        let at = self.dials.iter().position(|dial| dial.0 == peer)?;
        Some(self.dials.swap_remove(at).1)
    }

    pub fn add(&mut self, now: Time, peer: PeerId, role: Role) {
        debug_assert!(self.list.len() < MAX_NEIGHBOURS);
        self.list.push(Neighbour { peer, role, utility: 0.0, since: now });
        self.changes.push_back(Change::Joined(peer));
    }

    /// The role that the peer had, if it was a neighbour.
    pub fn remove(&mut self, peer: PeerId) -> Option<Role> {
        let at = self.list.iter().position(|neighbour| neighbour.peer == peer)?;
        self.queue_left(peer);
        Some(self.list.remove(at).role)
    }

    /// Reports a neighbour that has made a new session as leaving and joining. It keeps its slot.
    pub fn rejoin(&mut self, peer: PeerId) {
        self.set_utility(peer, 0.0);
        self.queue_left(peer);
        self.changes.push_back(Change::Joined(peer));
    }

    pub fn set_utility(&mut self, peer: PeerId, utility: f32) {
        if let Some(neighbour) = self.list.iter_mut().find(|neighbour| neighbour.peer == peer) {
            neighbour.utility = utility;
        }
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
        let (mut neighbours, peer) = (Neighbours::new(1), PeerId(1));
        neighbours.add(Time::ZERO, peer, Role::NearInbound);
        neighbours.remove(peer);
        assert_eq!(neighbours.poll_change(), None);

        neighbours.add(Time::ZERO, peer, Role::NearInbound);
        assert_eq!(neighbours.poll_change(), Some(Change::Joined(peer)));
        (0..5).for_each(|_| neighbours.rejoin(peer));
        let changes: Vec<_> = std::iter::from_fn(|| neighbours.poll_change()).collect();
        assert_eq!(changes, [Change::Left(peer), Change::Joined(peer)]);
    }

    #[test]
    fn a_slot_reserved_for_a_random_neighbour_is_no_vacancy() {
        let mut neighbours = Neighbours::new(2);
        (0..10).for_each(|peer| neighbours.add(Time::ZERO, PeerId(peer), Role::NearOutbound));
        assert!(neighbours.has_room() && !neighbours.has_vacancy());
        neighbours.start_dial(PeerId(10), Role::RandomOutbound);
        assert_eq!((neighbours.missing_random(), neighbours.committed()), (1, 12));
        neighbours.remove(PeerId(0));
        assert!(neighbours.has_vacancy());
    }
}
