//! Sparing the peers that have no part in a small block its repeated feedback.
//!
//! Most peers of such a block are *bystanders*: nothing is requested from them or by them. They must hear
//! the news, to know where to turn, and hear something often enough not to count this node as out. On a fast
//! chain the other blocks see to the second, and repeats would be most of a node's datagrams.

use rhizome_link::Time;
use rhizome_overlay::MAX_NEIGHBOURS;
use rhizome_wire::wire::RankReport;

use super::view::{SHORT, View};
use crate::backend::Backend;
use crate::slot::{Slot, Slots};
use crate::trees::Size;

/// What each peer was last told, and when.
#[derive(Default)]
pub(super) struct Bystanders(Slots<(Vec<RankReport>, Time)>);

impl Bystanders {
    /// Whether these reports are worth sending to a peer that last had feedback, on any block, at `fed_at`.
    pub fn poll<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        slot: Slot,
        reports: &[RankReport],
        fed_at: Time,
    ) -> bool {
        let is_small = view.block.root().1 == Size::Small && view.is_live();
        let Some(neighbour) = view.neighbours.get(slot).filter(|_| is_small) else { return true };
        let is_repeat =
            self.0.get(slot).is_some_and(|(told, at)| told == reports && view.now - *at < SHORT);
        let is_involved = reports.iter().enumerate().any(|(generation, report)| {
            report.is_requested() || view.peers.requested_by(generation).contains(slot)
        });
        // Of all this node's peers, less than one should miss a piece of news.
        let is_clean = neighbour.link.loss_out * (MAX_NEIGHBOURS as f32) < 1.0
            && !neighbour.has_outages(view.now);
        if is_repeat && is_clean && !is_involved && view.now - fed_at < view.feedback_period() {
            return false;
        }
        self.0.insert(slot, (reports.to_vec(), view.now));
        true
    }

    pub fn leave(&mut self, slot: Slot) {
        self.0.remove(slot);
    }
}
