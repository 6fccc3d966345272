//! Who says where the chain is.

use serde::Deserialize;

use super::Member;
use crate::names::PublicKey;

/// Whether a producer's signature is enough to move the nodes' windows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Positions {
    /// No. Hosts or a clock give the position, and only the heights that they name push blocks out.
    Given,
    /// Yes, at every node whose host has never given a position. Any producer can erase such a node.
    Trusted,
}

impl Positions {
    /// What holds if a roster does not say. A sole producer is trusted, and so is its successor.
    pub(super) fn usual(producers: &[&Member]) -> Positions {
        let precedes = |one: &Member, other: &Member| {
            one.last_height.zip(other.first_height).is_some_and(|(last, first)| last < first)
        };
        match producers {
            [_] => Positions::Trusted,
            [one, other] if precedes(one, other) || precedes(other, one) => Positions::Trusted,
            _ => Positions::Given,
        }
    }
}

/// The producers whose hosts lead the nodes that have no host, or one that is behind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Keepers {
    keys: Vec<PublicKey>,
    enough: usize,
    digest: [u8; 8],
}

impl Keepers {
    /// The most keepers. More producers draw lots.
    pub const MAX: usize = 127;

    /// Producers with a last height may be long gone, so they count only if fewer than two have none.
    pub(super) fn among(producers: &[&Member]) -> Keepers {
        let staying = producers.iter().filter(|member| member.last_height.is_none()).count();
        let eligible =
            producers.iter().filter(|member| staying < 2 || member.last_height.is_none());
        let mut keys: Vec<_> = eligible.map(|member| member.key).collect();
        keys.sort_unstable();
        // Every key goes into the seed, so that no member can search for a key that wins a seat.
        let mut hasher = blake3::Hasher::new_derive_key("rhizome 1 keepers");
        for key in &keys {
            hasher.update(&key.0);
        }
        let seed: [u8; 32] = hasher.finalize().into();
        let mut enough = (keys.len() / 3 + 1).max(2);
        if keys.len() > Self::MAX {
            keys.sort_by_cached_key(|key| *blake3::keyed_hash(&seed, &key.0).as_bytes());
            keys.truncate(Self::MAX);
            keys.sort_unstable();
            // A lot may draw more than its share of hostile producers.
            enough = Self::MAX / 2 + 1;
        }
        Keepers { keys, enough, digest: std::array::from_fn(|i| seed[i]) }
    }

    /// The keepers' keys, in ascending order.
    pub fn keys(&self) -> &[PublicKey] {
        &self.keys
    }

    /// Whether this key is a keeper's.
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.keys.binary_search(key).is_ok()
    }

    /// How many keepers include an honest one, if up to a third of the producers are hostile. It is
    /// at least two, so a sole keeper is not enough.
    pub fn enough(&self) -> usize {
        self.enough
    }

    /// A short hash, by which two nodes see that they have the same keepers.
    pub fn digest(&self) -> [u8; 8] {
        self.digest
    }
}
