//! Which receipts for a block count together, although witnesses may lose their disks during the wait.
//!
//! A witness that returns rules a block out once members that meet every quorum have denied it. Those may store the
//! block afterwards, so their receipts must not count beside the lost disk's. This is the stable quorum of diskless
//! recovery (Michael, Ports, Sharma and Szekeres, 2017).
//!
//! Invariant: a quorum counts only on one [`Basis`], and either shows that every return meets a holder of the block.
//! No receipt's standing depends on another node's word. So a liar can cost a round trip, and no more.
//!
//! `tests/receipts_model.rs` searches all orders of events, and `journal/stable-quorums.md` has the design.

use std::time::Duration;

use rhizome_mesh::Time;

/// Why some receipts would be a stable quorum.
#[derive(Clone, Copy)]
pub(super) enum Basis {
    /// Their givers have been [calm](rhizome_mesh::Mesh::calm_since) since before the block was signed.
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

/// Whether a node's `calm` began before a block was signed. The node's clock may run a sixteenth faster than this one.
pub(super) fn is_calm(now: Time, calm: Duration, signed_after: Option<Time>) -> bool {
    signed_after.is_some_and(|at| calm > (now - at) * 17 / 16)
}
