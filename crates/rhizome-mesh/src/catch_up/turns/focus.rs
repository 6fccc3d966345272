//! One large block at a time, at a node whose cores are too slow for more.
//!
//! Parents push every live block. A node that cannot keep up would take in the pieces of each, share its cores among
//! their checks, and finish none until the load had ended. Nor does it help to drop a late block for a newer one, which
//! cannot be on time either. So such a node finishes the block that it has begun, and then turns to the newest. Those
//! between get the time that is left.
//!
//! Invariant: others wait only while the block in focus is really coming, so a block that is withheld holds up none.

use std::cmp::Reverse;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::job::BlockId;
use rhizome_multicast::transfer::{Assembly, Stage};
use rhizome_multicast::transfers::Transfers;

/// A block with no more generations to go than this needs no focus, and waits for none. They keep the cores busy
/// until the next block's pieces can come.
pub(super) const LAST_PART: usize = 32;
/// A block is *coming* while so many of its generations are decoded in [`PATIENCE`].
const PROGRESS: usize = 8;
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Chosen {
    id: BlockId,
    /// How many generations were undecoded when it was chosen or last made [`PROGRESS`], and when that was.
    undecoded: usize,
    at: Time,
}

#[derive(Default)]
pub(super) struct Focus(Option<Chosen>);

impl Focus {
    /// The block for which other large ones wait until the next review.
    pub fn review<B: Backend>(&mut self, now: Time, transfers: &Transfers<B>) -> Option<BlockId> {
        let arriving =
            transfers.blocks().filter(|block| block.stage() == Stage::Gathering && !block.is_own());
        let large = arriving.filter(|block| block.undecoded() > LAST_PART);
        let choose =
            |block: &Assembly<B>| Chosen { id: block.id(), undecoded: block.undecoded(), at: now };
        self.0 = self.0.and_then(|old| {
            let new = choose(large.clone().find(|block| block.id() == old.id)?);
            Some(if new.undecoded + PROGRESS <= old.undecoded { new } else { old })
        });
        let is_coming = |chosen: &Chosen| now - chosen.at < PATIENCE;
        if !self.0.as_ref().is_some_and(is_coming) {
            let live = large.filter(|block| block.is_live(now));
            let newest = live.min_by_key(|block| (block.remoteness(), Reverse(block.born())));
            // A block that has stood still gets no new patience.
            self.0 = newest
                .map(|block| self.0.filter(|old| old.id == block.id()).unwrap_or(choose(block)));
        }
        self.0.filter(is_coming).map(|chosen| chosen.id)
    }
}
