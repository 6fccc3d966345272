//! Links that the operator has asked for by key, like Tendermint's persistent and unconditional peers.
//!
//! Pins are all that a hidden member or a follower has. A pin has a slot of its own, which is kept
//! while the link is down, and it is dialled for as long as it is pinned.
//!
//! Invariant: a pinned peer is not in the pool, so nothing that chooses, evicts or shuns neighbours
//! ever sees it. Only a cut-off ends its link.

use std::time::Duration;

use rhizome_link::{Addresses, Budget, PeerId, Time};
use serde::{Deserialize, Serialize};

use super::lots::{eligible, lot};
use super::neighbours::{MAX_NEIGHBOURS, Role};
use super::pool::session_budget;
use crate::identity::Identity;
use crate::names::PublicKey;
use crate::roster::{Member, MemberAddress, Roster, Standing};

/// How often a pin that has no link is probed.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The first probes after a link has ended come this often. Loss can take several in a row, and a hidden member may
/// have no other link.
const QUICK_INTERVAL: Duration = Duration::from_millis(50);
const QUICK_PROBES: u32 = 10;

/// A peer to keep a link with. It need not be in the roster, and should pin this node in turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pin {
    /// Where to reach the peer, in place of any address in the roster. With neither, the peer has to
    /// dial.
    #[serde(default, skip_serializing_if = "MemberAddress::is_none")]
    pub address: MemberAddress,
    /// The peer's Ed25519 key.
    pub key: PublicKey,
    /// The peer's X25519 key.
    #[serde(with = "hex")]
    pub link_key: [u8; 32],
}

impl Pin {
    /// The pin by which others name the node with these keys.
    pub fn of(identity: &Identity, address: impl Into<MemberAddress>) -> Pin {
        Pin { address: address.into(), key: identity.key(), link_key: identity.link_key() }
    }

    /// Pins of the members that are likeliest to give the public member with `key` a slot although they
    /// have not pinned it, best first. A member that syncs with older rosters than `present` can take
    /// four of these. Most other members of a large roster ignore it.
    pub fn likeliest(present: &Roster, key: &PublicKey) -> Vec<Pin> {
        let Some(me) = present.find(key) else { return Vec::new() };
        let mut peers: Vec<_> = present.ids().filter(|&peer| eligible(present, me, peer)).collect();
        // The lowest lots win the random slots, at both ends.
        peers.sort_by_cached_key(|&peer| lot(present, me, peer).to_bits());
        let pin = |peer| {
            let Member { ref address, key, link_key, .. } = *present.member(peer);
            Pin { address: address.clone(), key, link_key }
        };
        peers.into_iter().take(MAX_NEIGHBOURS).map(pin).collect()
    }
}

struct Pinned {
    peer: PeerId,
    pin: Pin,
    /// `None` if the roster's address is used.
    addresses: Option<Addresses>,
    is_banned: bool,
    /// `Time::MAX` while the link is up.
    next_probe: Time,
    /// How many more probes follow one another quickly.
    quick_probes: u32,
    sessions: Budget,
}

#[derive(Default)]
pub(super) struct Pins(Vec<Pinned>);

impl Pins {
    /// Changes to these pins, whose keys the roster must [know](Roster::with_followers). Returns the
    /// peers whose pins are new, altered or gone.
    pub fn replace(&mut self, roster: &Roster, pins: &[Pin]) -> Vec<PeerId> {
        let gone = self.0.extract_if(.., |pinned| !pins.contains(&pinned.pin));
        let mut changed: Vec<_> = gone.map(|pinned| pinned.peer).collect();
        for pin in pins {
            let Some(peer) = roster.id(&pin.key).filter(|&peer| !self.contains(peer)) else {
                continue;
            };
            changed.push(peer);
            self.0.push(Pinned {
                peer,
                pin: pin.clone(),
                addresses: (!pin.address.is_none()).then(|| pin.address.literal()),
                is_banned: false,
                next_probe: Time::ZERO,
                quick_probes: 0,
                sessions: session_budget(),
            });
        }
        changed
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.0.iter().map(|pinned| pinned.peer)
    }

    pub fn contains(&self, peer: PeerId) -> bool {
        self.peers().any(|pinned| pinned == peer)
    }

    /// The pins whose link keys are not the roster's. That is no error, or a pinned member could stop
    /// this node by writing a bad entry of its own.
    pub fn disagreeing(&self, roster: &Roster) -> impl Iterator<Item = PublicKey> {
        let disagrees =
            |pinned: &&Pinned| roster.member(pinned.peer).link_key != pinned.pin.link_key;
        self.0.iter().filter(disagrees).map(|pinned| pinned.pin.key)
    }

    /// What a pinned peer is to `me`.
    pub fn role(roster: &Roster, me: PeerId, peer: PeerId) -> Role {
        let follows = |id| roster.standing(id) == Standing::Follower;
        if follows(peer) && !follows(me) { Role::Follower } else { Role::Pinned }
    }

    /// The pinned peer with this link key, unless it is banned.
    pub fn admit(&self, roster: &Roster, link_key: &[u8; 32]) -> Option<PeerId> {
        self.unbanned()
            .map(|pinned| pinned.peer)
            .find(|&peer| roster.member(peer).link_key == *link_key)
    }

    /// Whether a pinned peer has this link key, banned or not.
    pub fn has_link_key(&self, roster: &Roster, link_key: &[u8; 32]) -> bool {
        self.peers().any(|peer| roster.member(peer).link_key == *link_key)
    }

    /// Where a peer is, if its pin says so.
    pub fn addresses(&self, peer: PeerId) -> Option<Addresses> {
        self.0.iter().find(|pinned| pinned.peer == peer)?.addresses
    }

    /// Takes the result of a look-up. Returns whether it was of a pin's own address.
    pub fn set_addresses(&mut self, peer: PeerId, addresses: Addresses) -> bool {
        let own = self.get_mut(peer).and_then(|pinned| pinned.addresses.as_mut());
        own.map(|own| *own = addresses).is_some()
    }

    pub fn set_banned(&mut self, peer: PeerId, is_banned: bool) {
        if let Some(pinned) = self.get_mut(peer) {
            pinned.is_banned = is_banned;
        }
    }

    /// Whether the peer's rate limit allows it another session. If so, it is no longer probed.
    pub fn take_session(&mut self, now: Time, peer: PeerId) -> bool {
        let Some(pinned) = self.get_mut(peer) else { return false };
        let allowed = pinned.sessions.take(now);
        if allowed {
            (pinned.next_probe, pinned.quick_probes) = (Time::MAX, QUICK_PROBES);
        }
        allowed
    }

    /// Says when to look for a peer next. Any that is not pinned is ignored.
    pub fn probe_from(&mut self, peer: PeerId, time: Time) {
        if let Some(pinned) = self.get_mut(peer) {
            pinned.next_probe = time;
        }
    }

    /// The peers to probe now. One that answers is dialled.
    pub fn poll_probes(&mut self, now: Time) -> Vec<PeerId> {
        let due = self.0.iter_mut().filter(|pinned| !pinned.is_banned && now >= pinned.next_probe);
        let probe = |pinned: &mut Pinned| {
            let interval = if pinned.quick_probes > 0 { QUICK_INTERVAL } else { PROBE_INTERVAL };
            pinned.next_probe = now + interval;
            pinned.quick_probes = pinned.quick_probes.saturating_sub(1);
            pinned.peer
        };
        due.map(probe).collect()
    }

    pub fn poll_timeout(&self) -> Time {
        self.unbanned().map(|pinned| pinned.next_probe).min().unwrap_or(Time::MAX)
    }

    fn unbanned(&self) -> impl Iterator<Item = &Pinned> {
        self.0.iter().filter(|pinned| !pinned.is_banned)
    }

    fn get_mut(&mut self, peer: PeerId) -> Option<&mut Pinned> {
        self.0.iter_mut().find(|pinned| pinned.peer == peer)
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;
    use crate::roster::Schedule;

    #[test]
    fn a_pin_whose_link_has_just_ended_is_probed_quickly_and_then_slowly() {
        let (sentry, address) =
            (Identity::from_secret([1; 32]), SocketAddr::from(([127, 0, 0, 1], 7000)));
        let members = vec![Member::producer(&sentry, address, 1500).unwrap()];
        let roster = Roster::new("pins", 1500, 1 << 20, Schedule::Any, members).unwrap();
        let (mut pins, at) = (Pins::default(), |ms| Time::ZERO + Duration::from_millis(ms));
        pins.replace(&roster, &[Pin::of(&sentry, address)]);
        assert!(pins.take_session(at(0), PeerId(0)));
        pins.probe_from(PeerId(0), at(1000));
        let probed = Vec::from_iter((0..3000).filter(|&ms| !pins.poll_probes(at(ms)).is_empty()));
        assert_eq!(probed, Vec::from_iter((1000..=1500).step_by(50).chain([2000, 2500])));
    }
}
