//! The relays of a way, and the short names by which packets speak of members.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Weak};

use rhizome_link::PeerId;
use rhizome_overlay::{Roster, Standing};

use super::packet::{MAX_RELAYS, ShortKey};

/// Different members in a row, the nearest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relays {
    /// Unused places are as in [`Relays::NONE`].
    members: [PeerId; MAX_RELAYS],
    len: usize,
}

impl Relays {
    pub const NONE: Relays = Relays { members: [PeerId(0); _], len: 0 };

    /// `None` if they are too many, or one comes twice.
    pub fn of(members: impl IntoIterator<Item = PeerId>) -> Option<Relays> {
        members.into_iter().try_fold(Relays::NONE, |mut relays, next| {
            let is_new = !relays.contains(&next);
            *relays.members.get_mut(relays.len)? = next;
            relays.len += 1;
            is_new.then_some(relays)
        })
    }

    pub fn followed_by(self, further: &[PeerId]) -> Option<Relays> {
        Relays::of(self.iter().chain(further).copied())
    }

    pub fn reversed(mut self) -> Relays {
        self.members[..self.len].reverse();
        self
    }
}

impl Deref for Relays {
    type Target = [PeerId];

    fn deref(&self) -> &[PeerId] {
        &self.members[..self.len]
    }
}

/// A hash, because an entry could copy the start of another member's key.
pub fn short_key(roster: &Roster, member: PeerId) -> ShortKey {
    let hash = blake3::hash(&roster.member(member).key.0);
    std::array::from_fn(|i| hash.as_bytes()[i])
}

/// The members of one roster by their short keys.
#[derive(Default)]
pub struct ShortKeys {
    roster: Weak<Roster>,
    members: BTreeMap<ShortKey, PeerId>,
}

impl ShortKeys {
    pub fn find(&mut self, roster: &Arc<Roster>, key: &ShortKey) -> Option<PeerId> {
        if self.roster.as_ptr() != Arc::as_ptr(roster) {
            let members = roster.ids().filter(|&id| roster.standing(id) != Standing::Follower);
            self.members = members.map(|id| (short_key(roster, id), id)).collect();
            self.roster = Arc::downgrade(roster);
        }
        self.members.get(key).copied()
    }
}
