//! What a node keeps about one neighbour, whatever the block.

use std::time::Duration;

use rhizome_link::{Budget, LinkStats, PeerId, Time};

use crate::Suite;
use crate::inbox::Inbox;
use crate::job::BlockId;
use crate::manifest::Binding;
use crate::outbox::Outbox;
use crate::overlay::MAX_NEIGHBOURS;
use crate::wire::Holdings;

/// A neighbour with this penalty, in milliseconds, is not believed.
pub(crate) const SUSPECT_MS: f32 = 100.0;

/// A neighbour's place in every per-neighbour table, for as long as it stays one.
pub(crate) type Slot = usize;

/// A table with a place for each neighbour.
pub(crate) struct Slots<T>([Option<T>; MAX_NEIGHBOURS]);

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Slots(std::array::from_fn(|_| None))
    }
}

impl<T> Slots<T> {
    pub fn get(&self, slot: Slot) -> Option<&T> {
        self.0[slot].as_ref()
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut T> {
        self.0[slot].as_mut()
    }

    pub fn place(&mut self, slot: Slot) -> &mut Option<T> {
        &mut self.0[slot]
    }

    pub fn free(&self) -> Option<Slot> {
        self.0.iter().position(Option::is_none)
    }

    pub fn len(&self) -> usize {
        self.iter().count()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &T)> {
        self.0.iter().enumerate().filter_map(|(slot, value)| Some((slot, value.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Slot, &mut T)> {
        self.0.iter_mut().enumerate().filter_map(|(slot, value)| Some((slot, value.as_mut()?)))
    }
}

/// A set of slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SlotSet(u16);

impl SlotSet {
    pub fn set(&mut self, slot: Slot, member: bool) {
        self.0 = self.0 & !(1 << slot) | u16::from(member) << slot;
    }

    pub fn contains(self, slot: Slot) -> bool {
        self.0 >> slot & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Slot> {
        (0..MAX_NEIGHBOURS).filter(move |&slot| self.contains(slot))
    }
}

pub(crate) struct Peer<S: Suite> {
    pub id: PeerId,
    pub joined_at: Time,
    /// When a standing order last ran to or from it, or none could have.
    pub routed_at: Time,
    /// The link's estimates, as of the last review.
    pub link: LinkStats,
    pub binding_key: [u8; 32],
    /// Pieces come in runs of one generation, so the last binding is nearly always the next.
    pub last_binding: Option<(BlockId, usize, Binding)>,
    pub inbox: Inbox<S>,
    pub manifests_in_check: usize,
    pub outbox: Outbox,
    /// How long it says its uplink needs for what is already ordered from it.
    pub backlog: Duration,
    /// What its past lateness counts against it, in milliseconds.
    pub penalty: f32,
    /// This node is ending the link for what the peer did on it.
    pub expelled: bool,
    /// The heights that it knows of, and when it first said.
    pub holdings: Option<(Holdings, Time)>,
    /// Small frames that it may make this node send.
    pub replies: Budget,
    /// Statuses that are read. A few bytes can speak of a thousand generations.
    pub statuses: Budget,
    /// Stored blocks that it may make this node read.
    pub loads: Budget,
    /// Generations that it is sent once more after it has had too much. It may be a glutton, but it
    /// may also have had to drop what it was sent, so it is slowed down and never refused.
    pub rations: Budget,
    /// Forged or malformed frames that it may send before it is replaced.
    pub nonsense: Budget,
    /// Useless pieces and repeated manifests that it may send before it is replaced.
    pub surplus: Budget,
}

impl<S: Suite> Peer<S> {
    pub fn new(
        now: Time,
        id: PeerId,
        link: LinkStats,
        binding_key: [u8; 32],
        penalty: f32,
    ) -> Self {
        Peer {
            id,
            joined_at: now,
            routed_at: now,
            link,
            binding_key,
            last_binding: None,
            inbox: Inbox::default(),
            manifests_in_check: 0,
            outbox: Outbox::default(),
            backlog: Duration::ZERO,
            penalty,
            expelled: false,
            holdings: None,
            replies: Budget::per_second(500, 200),
            statuses: Budget::per_second(4_000, 4_000),
            loads: Budget::per_second(8, 8),
            rations: Budget::per_second(16, 256),
            nonsense: Budget::per_second(1, 16),
            surplus: Budget::per_second(4_000, 16_000),
        }
    }

    pub fn is_suspect(&self) -> bool {
        self.penalty >= SUSPECT_MS
    }

    pub fn one_way(&self) -> Duration {
        self.link.min_rtt / 2
    }
}

impl<S: Suite> Slots<Peer<S>> {
    pub fn slot_of(&self, id: PeerId) -> Option<Slot> {
        self.iter().find(|(_, peer)| peer.id == id).map(|(slot, _)| slot)
    }
}
