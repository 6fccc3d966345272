//! Which receipts for a block count together, although witnesses may lose their disks during the wait.
//!
//! A witness that returns rules a block out once members that meet every quorum have denied it. Those may store the
//! block afterwards, so their receipts must not count beside the lost disk's. This is the stable quorum of diskless
//! recovery (Michael, Ports, Sharma and Szekeres, 2017).
//!
//! Invariant: a quorum counts only on one [`Basis`], and either shows that every return meets a holder of the block.
//! No receipt's standing depends on another node's word. So a liar can cost a round trip, and no more.
//! Nor does it depend on a clock, which a hypervisor can stop. Only the order of events at the producer counts.
//!
//! `tests/receipts_model.rs` searches all orders of events, and `journal/stable-quorums.md` has the design.

use std::collections::BTreeMap;

use rhizome_mesh::PublicKey;

use super::wire::Giver;

/// Why some receipts would be a stable quorum.
#[derive(Clone, Copy)]
pub(super) enum Basis {
    /// Their givers have been in one [calm](rhizome_mesh::Mesh::calm) since before the block was signed.
    Calm,
    /// Their givers all had the block as the producer sent the requests with this stamp. One process of each has said so
    /// before, and again in answer to those requests or later ones.
    Round(u64),
}

/// For how long one process is known to have had a block.
#[derive(Clone, Copy)]
pub(super) struct Tenure {
    pub is_calm: bool,
    /// The newest stamp that the producer had used when it first heard that the process has the block.
    pub since: u64,
    /// The newest stamp to which the process has answered so again.
    pub until: u64,
}

impl Tenure {
    pub fn supports(self, basis: Basis) -> bool {
        match basis {
            Basis::Calm => self.is_calm,
            Basis::Round(stamp) => self.since < stamp && stamp <= self.until,
        }
    }
}

/// A moment at which a block did not exist yet.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    /// How many calms of others the producer had heard of.
    heard: u64,
    /// The producer's own calm.
    pub own_calm: u64,
}

/// A giver's calm, by its place among all those that the producer has heard of.
#[derive(Clone, Copy)]
pub(super) struct Calm(u64);

impl Calm {
    pub fn began_before(self, moment: Moment) -> bool {
        self.0 <= moment.heard
    }
}

/// The calm in which each witness has given its last receipt.
#[derive(Default)]
pub(super) struct Calms {
    heard: u64,
    /// Each with the giver's incarnation and its number for the calm.
    last: BTreeMap<PublicKey, ((u32, u16), Calm)>,
}

impl Calms {
    pub fn moment(&self, own_calm: u64) -> Moment {
        Moment { heard: self.heard, own_calm }
    }

    /// The calm in which a receipt was given, unless its giver names none.
    pub fn handle_receipt(&mut self, from: PublicKey, giver: Giver) -> Option<Calm> {
        let name = (giver.incarnation, giver.calm?);
        if let Some(&(_, calm)) = self.last.get(&from).filter(|(known, _)| *known == name) {
            return Some(calm);
        }
        self.heard += 1;
        self.last.insert(from, (name, Calm(self.heard)));
        Some(Calm(self.heard))
    }

    pub fn retain(&mut self, stays: impl Fn(&PublicKey) -> bool) {
        self.last.retain(|key, _| stays(key));
    }
}
