//! Passes, by which two endpoints that pin each other know each other's probes and initiations.
//!
//! Anyone can name a key of the roster, and any reply shows that a node is there. A pass comes from
//! the Diffie-Hellman of the two link keys, so a stranger cannot make one. An eavesdropper can repeat
//! one, but has seen both addresses already.
//!
//! Each pin has allowances of its own, which only datagrams with its pass can use up.
//!
//! Other peers use passes only under a flood, because each pair costs a Diffie-Hellman. A node that has no
//! echo left for a peer says so at the peer's listed address. The peer then shows its pass in its
//! probes, and has an allowance of echoes too.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::cipher::{constant_time_eq, mac};
use crate::noise::Noise;
use crate::outbox::Priority;
use crate::wire::{Key, Mac};
use crate::{Budget, Dropped, Time};

/// As many as the largest roster has members.
const MAX_OTHERS: usize = 1 << 16;

pub(super) struct Passes {
    own: Key,
    pins: Vec<Pair>,
    /// A key of low order makes no pair. That is kept too, so that it costs one agreement like any other.
    others: BTreeMap<Key, Option<Other>>,
    /// New pairs with others. Each is kept, so a flood that names 3,000 keys uses this up for 3 s in all.
    agreements: Budget,
    /// Whether a probe or an initiation without a good pass is dropped.
    are_required: bool,
}

/// The passes of this node and one peer, and the peer's allowances.
pub(super) struct Pair {
    key: Key,
    ours: Mac,
    theirs: Mac,
    /// Replies that no flood holds up. They are few, because the peer may have forged its source.
    replies: Budget,
    /// Handshakes that need no cookie.
    handshakes: Budget,
}

/// A peer that is not pinned.
struct Other {
    pair: Pair,
    /// Whether it has said that it is busy.
    wants_pass: bool,
    /// How often it is told that this node is busy.
    notices: Budget,
}

/// What a probe gets that the shared allowances do not cover.
pub(super) enum Overflow {
    Echo,
    Busy,
    Nothing,
}

impl Pair {
    fn new(noise: &Noise, own: &Key, key: Key) -> Option<Pair> {
        let secret = noise.pass_secret(&key)?;
        Some(Pair {
            key,
            ours: mac(&secret, &[own]),
            theirs: mac(&secret, &[&key]),
            replies: Budget::per_second(25, 16),
            handshakes: Budget::new(Duration::from_millis(500), 4),
        })
    }

    fn accepts(&self, pass: Option<Mac>) -> bool {
        pass.is_some_and(|pass| constant_time_eq(&self.theirs, &pass))
    }

    /// Whether the peer's allowance covers one more handshake. If so, it is counted.
    pub fn take_handshake(&mut self, now: Time) -> bool {
        self.handshakes.take(now)
    }

    /// The priority of one more reply to a pin.
    pub fn take_reply(&mut self, now: Time) -> Priority {
        if self.replies.take(now) { Priority::Kept } else { Priority::Expendable }
    }
}

impl Passes {
    pub fn new(own: Key) -> Passes {
        let (others, agreements) = (BTreeMap::new(), Budget::per_second(1000, 32));
        Passes { own, pins: Vec::new(), others, agreements, are_required: false }
    }

    pub fn set_pins(&mut self, noise: &Noise, pins: impl Iterator<Item = Key>, are_required: bool) {
        self.pins = pins.filter_map(|key| Pair::new(noise, &self.own, key)).collect();
        self.are_required = are_required;
    }

    /// The pass to show to a peer, if it is pinned or has said that it is busy.
    pub fn to(&self, peer: &Key) -> Option<Mac> {
        let busy = || {
            self.others
                .get(peer)?
                .as_ref()
                .filter(|other| other.wants_pass)
                .map(|other| &other.pair)
        };
        self.pins.iter().find(|pin| pin.key == *peer).or_else(busy).map(|pair| pair.ours)
    }

    /// Notes that a peer is busy. True if it gets a pass from now on, and did not before.
    pub fn handle_busy(&mut self, now: Time, noise: &Noise, peer: Key) -> bool {
        if self.to(&peer).is_some() {
            return false;
        }
        let Some(other) = self.other(now, noise, peer) else { return false };
        other.wants_pass = true;
        true
    }

    /// Decides on a probe that the shared allowances do not cover, and counts it.
    pub fn take_overflow(
        &mut self,
        now: Time,
        noise: &Noise,
        sender: Key,
        pass: Option<Mac>,
    ) -> Overflow {
        let Some(Other { pair, notices, .. }) = self.other(now, noise, sender) else {
            return Overflow::Nothing;
        };
        if pair.accepts(pass) {
            if pair.replies.take(now) { Overflow::Echo } else { Overflow::Nothing }
        } else if notices.take(now) {
            Overflow::Busy
        } else {
            Overflow::Nothing
        }
    }

    fn other(&mut self, now: Time, noise: &Noise, key: Key) -> Option<&mut Other> {
        if !self.others.contains_key(&key) && self.agreements.take(now) {
            if self.others.len() == MAX_OTHERS {
                self.others.clear();
            }
            let (pair, notices) = (Pair::new(noise, &self.own, key), Budget::per_second(2, 3));
            self.others.insert(key, pair.map(|pair| Other { pair, wants_pass: false, notices }));
        }
        self.others.get_mut(&key)?.as_mut()
    }

    /// The sender, if it is a pin that has shown its pass. It is an error if it had to, and has not.
    pub fn check(&mut self, sender: &Key, pass: Option<Mac>) -> Result<Option<&mut Pair>, Dropped> {
        let pin = self.pins.iter_mut().find(|pin| pin.key == *sender && pin.accepts(pass));
        if self.are_required && pin.is_none() { Err(Dropped::Stranger) } else { Ok(pin) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Offer;
    use crate::noise::link_key;

    #[test]
    fn a_key_of_low_order_does_not_use_up_the_agreements() {
        let noise = Noise::new([1; 32], &[0; 32], Offer::CURRENT);
        let mut passes = Passes::new(link_key(&[1; 32]));
        for _ in 0..100 {
            let overflow = passes.take_overflow(Time::ZERO, &noise, [0; 32], None);
            assert!(matches!(overflow, Overflow::Nothing));
            assert!(!passes.handle_busy(Time::ZERO, &noise, [0; 32]));
        }
        let overflow = passes.take_overflow(Time::ZERO, &noise, link_key(&[2; 32]), None);
        assert!(matches!(overflow, Overflow::Busy), "a sound key gets no pair");
    }
}
