//! Passes, by which two endpoints that pin each other know each other's probes and initiations.
//!
//! Anyone can name a key of the roster, and any reply shows that a node is there. A pass comes from
//! the Diffie-Hellman of the two link keys, so a stranger cannot make one. An eavesdropper can repeat
//! one, but has seen both addresses already.

use crate::Dropped;
use crate::cipher::{constant_time_eq, mac};
use crate::noise::Noise;
use crate::wire::{Key, Mac};

#[derive(Default)]
pub(super) struct Passes {
    pins: Vec<Pinned>,
    /// Whether a probe or an initiation without a good pass is dropped.
    are_required: bool,
}

struct Pinned {
    key: Key,
    ours: Mac,
    theirs: Mac,
}

impl Passes {
    pub fn new(
        noise: &Noise,
        own: &Key,
        pins: impl Iterator<Item = Key>,
        are_required: bool,
    ) -> Passes {
        let pinned = |key: Key| {
            let secret = noise.pass_secret(&key)?;
            Some(Pinned { key, ours: mac(&secret, &[own]), theirs: mac(&secret, &[&key]) })
        };
        Passes { pins: pins.filter_map(pinned).collect(), are_required }
    }

    /// The pass to show to a peer, if it is pinned.
    pub fn to(&self, peer: &Key) -> Option<Mac> {
        self.find(peer).map(|pinned| pinned.ours)
    }

    /// Whether the sender has shown its pass. It is an error if it had to, and has not.
    pub fn check(&self, sender: &Key, pass: Option<Mac>) -> Result<bool, Dropped> {
        let shown = self.find(sender).zip(pass);
        let is_good = shown.is_some_and(|(pinned, pass)| constant_time_eq(&pinned.theirs, &pass));
        if self.are_required && !is_good { Err(Dropped::Stranger) } else { Ok(is_good) }
    }

    fn find(&self, key: &Key) -> Option<&Pinned> {
        self.pins.iter().find(|pinned| pinned.key == *key)
    }
}
