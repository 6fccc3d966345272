//! Whom a node polls where finality is the host's: a random sample of the stake, which it draws anew at each start.
//!
//! Up to 64 members are the whole sample, with their stakes. More draw 64 seats. Each node has a lot of its own, which
//! nobody else knows, so no few machines can keep all nodes from being ready.
//!
//! No epoch shows whether the chain has begun. So members that are *empty* may be the founders of a network or an island
//! of lost disks, and their votes count only if they cannot be such an island. A disk is empty until it has a block, and
//! while it is *unproven*: it began with no block, and has not caught up since, nor delivered the chain's first block or a
//! whole window.

use rhizome_overlay::{Finality, PublicKey, Votes, WitnessSet};
use rhizome_wire::names::Height;

use crate::config::READY_WINDOW;
use crate::event::{Origin, Recovered};
use crate::table::Table;
use crate::word::Strength;

#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub(super) seed: [u8; 32],
    /// This node keeps blocks only in memory. If its fellows do too, all are empty after a common restart.
    is_diskless: bool,
    /// This node's key had had a block before the start, whatever its disk holds.
    has_had_blocks: bool,
    is_unproven: bool,
    /// The disk has been told that it is unproven.
    is_marked: bool,
    pub(super) is_empty: bool,
}

impl Sample {
    pub fn new(secret: &[u8; 32], recovered: &Recovered) -> Sample {
        Sample {
            seed: blake3::derive_key("rhizome 1 sample", secret),
            is_diskless: recovered.origin == Origin::Memory,
            has_had_blocks: recovered.has_had_blocks,
            is_unproven: recovered.is_unproven || recovered.lowest.is_none(),
            is_marked: recovered.is_unproven,
            is_empty: true,
        }
    }

    pub(super) fn review(&mut self, table: &Table, is_settled: bool) {
        let has_window = || {
            let mut delivered = table.newest_first().filter(|entry| entry.is_delivered);
            delivered.nth(READY_WINDOW.min(table.retain()) - 1).is_some()
        };
        let has_first = || {
            let first = table.listed(Height(table.roster().first_height()));
            first.is_some_and(|entry| entry.is_delivered)
        };
        self.is_unproven = self.is_unproven && !is_settled && !has_first() && !has_window();
        self.is_empty = self.is_unproven || !table.has_delivered();
    }

    /// Whether the chain may have no block yet. A node that has no position cannot tell.
    pub(super) fn may_be_new(&self, table: &Table) -> bool {
        let position = table.position();
        !self.has_had_blocks && position.is_known() && (self.is_diskless || position.may_be_new())
    }

    /// Whether this node's own answers list no block, so that askers take it for empty.
    pub(super) fn hides_blocks(&self, finality: Finality) -> bool {
        self.is_unproven && finality == Finality::Host
    }

    /// Whether the disk is unproven, if the disk has to be told.
    pub(super) fn poll_mark(&mut self, finality: Finality) -> Option<bool> {
        let is_due = if self.is_marked { !self.is_unproven } else { self.hides_blocks(finality) };
        self.is_marked ^= is_due;
        is_due.then_some(self.is_marked)
    }

    /// Whether these voters, among which this node is with the key `me`, are no island of `empty` members: the others
    /// meet every quorum, or nobody is missing. A quorum is enough for the word of a chain that may be new.
    pub(super) fn is_no_island(
        &self,
        (set, me): (&WitnessSet, PublicKey),
        (votes, empty): (Votes<'_>, Votes<'_>),
        strength: Strength,
    ) -> bool {
        let votes = |key: &PublicKey| *key == me || votes(key);
        let is_empty = |key: &PublicKey| if *key == me { self.is_empty } else { empty(key) };
        set.meets_every_quorum(|key| votes(key) && !is_empty(key))
            || strength == Strength::Founding && set.is_quorum(votes)
            || set.keys().all(|key| votes(&key))
    }
}
