//! Which gaps the operator hears of. Clients hear of all.
//!
//! Among several producers, every run of heights without a block is a gap, since no producer can vouch for
//! another's heights. A chain that packs rounds into its heights has such a gap before each block.

use std::sync::atomic::Ordering;

use tracing::{debug, warn};

use super::{Ledger, Store};

impl Store {
    /// How many gaps that may have had blocks have been recorded since the store was opened.
    pub fn gaps(&self) -> u64 {
        self.gaps.load(Ordering::Relaxed)
    }

    /// Whether several producers share the heights, and the next block's producer knew of no block in the gap.
    /// `ledger` has every record before the gap's.
    pub(super) fn seems_unused(&self, ledger: &Ledger, from: u64, to: u64) -> bool {
        let next = ledger.heights().find(|&height| height > to);
        let (Some(next), Some(roster)) =
            (next.and_then(|height| ledger.delivered(height)), &*self.roster.lock())
        else {
            return false;
        };
        // Under a sole producer the mesh reports such a gap only if members contradict the header.
        next.previous < from && roster.sole_producer(next.height).is_none()
    }

    pub(super) fn report_gap(&self, from: u64, to: u64, seems_unused: bool) {
        if seems_unused {
            debug!(from, to, "the watermark has passed heights at which no block is known");
        } else {
            warn!(from, to, "the watermark has passed these heights undelivered");
            self.gaps.fetch_add(1, Ordering::Relaxed);
        }
    }
}
