//! Passes, by which two endpoints that pin each other know each other's probes and initiations.
//!
//! Anyone can name a key of the roster, and any reply shows that a node is there. A pass comes from
//! the Diffie-Hellman of the two link keys, so a stranger cannot make one. An eavesdropper can repeat
//! one, but has seen both addresses already.
//!
//! Each pin has allowances of its own, which only datagrams with its pass can use up.

use std::time::Duration;

use super::outbox::Priority;
use crate::cipher::{constant_time_eq, mac};
use crate::noise::Noise;
use crate::wire::{Key, Mac};
use crate::{Budget, Dropped, Time};

#[derive(Default)]
pub(super) struct Passes {
    pins: Vec<Pair>,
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
    pub fn new(
        noise: &Noise,
        own: &Key,
        pins: impl Iterator<Item = Key>,
        are_required: bool,
    ) -> Passes {
        Passes { pins: pins.filter_map(|key| Pair::new(noise, own, key)).collect(), are_required }
    }

    /// The pass to show to a peer, if it is pinned.
    pub fn to(&self, peer: &Key) -> Option<Mac> {
        self.pins.iter().find(|pin| pin.key == *peer).map(|pin| pin.ours)
    }

    /// The sender, if it is a pin that has shown its pass. It is an error if it had to, and has not.
    pub fn check(&mut self, sender: &Key, pass: Option<Mac>) -> Result<Option<&mut Pair>, Dropped> {
        let pin = self.pins.iter_mut().find(|pin| pin.key == *sender && pin.accepts(pass));
        if self.are_required && pin.is_none() { Err(Dropped::Stranger) } else { Ok(pin) }
    }
}
