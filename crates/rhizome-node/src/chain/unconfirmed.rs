//! Keeping a block in the window until it is confirmed, whether or not a client still waits for it.
//!
//! The side of a partition that has no quorum may hold the only copies of a block. So a producer *guards*
//! each block of its own, and each of another producer's that came while it was out of touch with most
//! members. It asks for their receipts by itself, and signs nothing that would push one out.
//!
//! Invariant: a block is guarded until it is confirmed, or cannot be:
//! - It is cancelled, disowned or lost here, or other producers' blocks have pushed it out.
//! - Too many witnesses have a rival, or decline it.
//! - Enough nodes have answered, but so many of those have a rival or decline it that only absent ones could confirm it.
//! - The witnesses have been in reach for [`PATIENCE`], with a later block and without this one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_mesh::{Backend, BlockName, Height, Mesh, PublicKey, SignedHeader, Time};
use tracing::warn;

/// How often the guarded blocks are listed anew, and their receipts asked for.
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A node finds out that it is out of touch up to this long after it was cut off.
const NOTICED_WITHIN: Duration = Duration::from_secs(6);
/// While a block is this old and unconfirmed, the newest confirmed one is confirmed again at this
/// interval, to learn whether the witnesses are in reach.
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// As long as a node may take to catch up. Each overdue block that is confirmed restarts it.
const PATIENCE: Duration = Duration::from_secs(60);

struct Guarded {
    name: BlockName,
    is_own: bool,
    listed_at: Time,
    declined_by: BTreeSet<PublicKey>,
}

/// The blocks that a producer guards.
#[derive(Default)]
pub(super) struct Unconfirmed {
    blocks: BTreeMap<Height, Guarded>,
    review_at: Time,
    in_touch_at: Option<Time>,
    /// The highest block that was confirmed since the start.
    newest: Option<BlockName>,
    /// When any block was last confirmed.
    confirmed_at: Time,
    /// Since then the witnesses have been in reach, and have confirmed no overdue block.
    stuck_since: Time,
}

impl Unconfirmed {
    /// How many of the guarded blocks this node has signed.
    pub fn own_len(&self) -> usize {
        self.blocks.values().filter(|block| block.is_own).count()
    }

    /// Whether signing a block at this height would push a guarded one out of the window.
    pub fn forbids<B: Backend>(&mut self, now: Time, mesh: &Mesh<B>, height: Height) -> bool {
        self.follow_mesh(now, mesh);
        let oldest = self.blocks.keys().next().copied();
        oldest.is_some() && oldest <= mesh.pushed_out_by(now, height)
    }

    /// The blocks whose receipts are to be asked for, oldest first, once a review is due.
    pub fn review<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>) -> Option<Vec<BlockName>> {
        if now < self.review_at {
            return None;
        }
        self.review_at = now + REVIEW_EVERY;
        self.follow_mesh(now, mesh);
        if now - self.confirmed_at > 2 * PROBE_EVERY {
            self.stuck_since = now;
        }
        let mut probe = None;
        for (height, listed_at) in self.overtaken() {
            if now - listed_at.max(self.stuck_since) >= PATIENCE {
                self.give_up(mesh, height, "its witnesses have taken only later blocks");
            } else if now - listed_at.max(self.confirmed_at) >= PROBE_EVERY {
                probe = self.newest;
            }
        }
        Some(self.blocks.values().map(|block| block.name).chain(probe).collect())
    }

    /// Enough nodes have stored a block.
    pub fn handle_confirmed<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>, height: Height) {
        mesh.release(height);
        let ended = self.blocks.remove(&height);
        let was_away = now - self.confirmed_at > 2 * PROBE_EVERY;
        if was_away || ended.is_some_and(|block| now - block.listed_at >= PROBE_EVERY) {
            self.stuck_since = now;
        }
        self.confirmed_at = now;
        self.newest = self.newest.max(mesh.header(height).map(SignedHeader::name));
    }

    /// A member will not store the block at a height. Returns all that have said so, if it is guarded.
    pub fn handle_declined(
        &mut self,
        member: PublicKey,
        height: Height,
    ) -> Option<&BTreeSet<PublicKey>> {
        let declined_by = &mut self.blocks.get_mut(&height)?.declined_by;
        declined_by.insert(member);
        Some(declined_by)
    }

    /// Stops guarding a block that can never be confirmed.
    pub fn give_up<B: Backend>(&mut self, mesh: &mut Mesh<B>, height: Height, why: &str) {
        mesh.release(height);
        if self.blocks.remove(&height).is_some_and(|block| block.is_own) {
            warn!(height = height.0, "no longer waiting for copies of a block: {why}");
        }
    }

    /// The guarded blocks below a confirmed one, and when each was listed.
    fn overtaken(&self) -> Vec<(Height, Time)> {
        let newest = self.newest.map_or(Height::ZERO, |name| name.height);
        self.blocks.range(..newest).map(|(&height, block)| (height, block.listed_at)).collect()
    }

    fn follow_mesh<B: Backend>(&mut self, now: Time, mesh: &Mesh<B>) {
        let mut cut_off_at = None;
        if mesh.is_out_of_touch(now) {
            cut_off_at = self.in_touch_at.map(|at| at - NOTICED_WITHIN);
        } else {
            self.in_touch_at = Some(now);
        }
        let (me, mut before) = (mesh.config().identity.key(), std::mem::take(&mut self.blocks));
        for (header, listed_at) in mesh.unreleased() {
            let (name, is_own) = (header.name(), header.fields().producer == me);
            let known = before.remove(&name.height).filter(|block| block.name == name);
            if known.is_some() || is_own || cut_off_at.is_some_and(|at| at < listed_at) {
                let new = || Guarded { name, is_own, listed_at, declined_by: BTreeSet::new() };
                self.blocks.insert(name.height, known.unwrap_or_else(new));
            }
        }
        for (height, block) in before {
            if block.is_own && mesh.is_closed(height) {
                warn!(
                    height = height.0,
                    "other producers' blocks have pushed out an unconfirmed one"
                );
            }
        }
    }
}
