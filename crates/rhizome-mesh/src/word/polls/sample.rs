//! Whom a node polls where finality is the host's: a random sample of the stake, which it draws anew at each start.
//!
//! Up to 64 members are the whole sample, with their stakes. More draw 64 seats. Each node has a lot of its own, which
//! nobody else knows, so no few machines can keep all nodes from being ready.
//!
//! No epoch shows whether the chain has begun. So members that have never had a block, which are *empty*, may be the
//! founders of a network or an island of lost disks. Their votes count only if they cannot be such an island.

use rhizome_overlay::{PublicKey, Votes, WitnessSet};

use crate::event::{Origin, Recovered};
use crate::table::Table;

#[derive(Clone, Copy, Default)]
pub(crate) struct Sample {
    pub(super) seed: [u8; 32],
    /// This node keeps blocks only in memory. If its fellows do too, all are empty after a common restart.
    is_diskless: bool,
    is_empty: bool,
    may_be_new: bool,
}

impl Sample {
    pub fn new(secret: &[u8; 32], recovered: &Recovered) -> Sample {
        let seed = blake3::derive_key("rhizome 1 sample", secret);
        let is_diskless = recovered.origin == Origin::Memory;
        Sample { seed, is_diskless, is_empty: true, may_be_new: false }
    }

    pub(super) fn review(&mut self, table: &Table) {
        self.is_empty = !table.has_delivered();
        self.may_be_new = self.is_diskless || table.position().may_be_new();
    }

    /// Whether these voters, among which this node is with the key `me`, are no island of `empty` members: the others
    /// are a majority, or they are a quorum of a chain that may be new, or nobody is missing.
    pub(super) fn is_no_island(
        &self,
        (set, me): (&WitnessSet, PublicKey),
        votes: Votes<'_>,
        empty: Votes<'_>,
    ) -> bool {
        let votes = |key: &PublicKey| *key == me || votes(key);
        let is_empty = |key: &PublicKey| if *key == me { self.is_empty } else { empty(key) };
        set.is_most(|key| votes(key) && !is_empty(key))
            || self.may_be_new && set.is_quorum(votes)
            || set.keys().all(|key| votes(&key))
    }
}
