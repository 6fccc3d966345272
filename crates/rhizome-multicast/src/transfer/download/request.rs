//! The records of a download: whom each generation is requested from, and how each peer has done.

use rhizome_link::Time;

use crate::backend::Backend;
use crate::slot::{Slot, SlotSet};
use crate::transfer::view::View;

/// A request to one peer, the *sender*, to raise this node's rank in a generation to its own.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub sender: Slot,
    pub at: Time,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// To the parent in the generation's stripe, by subscription.
    Parent,
    /// To a peer that takes the place of a failed parent for the rest of this block.
    BackupParent,
    /// To a peer that has the generation now. If the parent has `failed`, this peer becomes the
    /// backup parent once it has delivered.
    Pull { failed: bool },
}

impl Kind {
    pub fn is_pull(self) -> bool {
        matches!(self, Kind::Pull { .. })
    }
}

/// Whether the node has [declined](super::decline) a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Interest {
    /// It never has.
    Steady,
    /// It does now. The request stands here, and feedback leaves it out.
    Declined,
    /// It requests the generation again. The sender may not have heard that, so it is not blamed for a delay.
    Renewed,
}

/// One generation's requests, and the signs of when it should come.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pending {
    pub request: Option<Request>,
    pub interest: Interest,
    /// Peers that were asked earlier. Their requests stay open until the generation is past half rank.
    pub hedges: SlotSet,
    /// Every peer that the generation has been requested from.
    pub asked: SlotSet,
    /// The peers that have sent useful pieces of the generation.
    pub sent_by: SlotSet,
    /// The peers that were late with the generation.
    pub late: SlotSet,
    /// When the generation should be here, judging by when peers had it. `Time::MAX` until a peer
    /// reports any of it.
    pub reported_due: Time,
    /// A round trip after this node last asked for the generation, by a pull or by reporting half of it.
    pub answer_due: Time,
    /// When the sender first reported having most of the generation, or `Time::MAX` until then.
    pub claimed_at: Time,
    /// For the trace: when the generation's first useful piece came, and who sent the latest.
    pub arrivals: Option<(Time, Slot)>,
}

impl Default for Pending {
    fn default() -> Self {
        Pending {
            request: None,
            interest: Interest::Steady,
            hedges: SlotSet::default(),
            asked: SlotSet::default(),
            sent_by: SlotSet::default(),
            late: SlotSet::default(),
            reported_due: Time::MAX,
            answer_due: Time::ZERO,
            claimed_at: Time::MAX,
            arrivals: None,
        }
    }
}

impl Pending {
    /// When the generation should be here: its distance after it left the root, and no sooner than a
    /// round trip after this node last asked. Peers' reports show when it left the root, but a peer that
    /// claims to be ahead of the producer's pace cannot make others look late.
    pub fn due<B: Backend>(&self, view: &View<'_, B>, generation: usize) -> Time {
        let born = view.block.born().filter(|_| view.is_live() && view.forest.is_some());
        let way = view.at_root(generation) + view.distance(generation).unwrap_or_default();
        let paced = born.map_or(Time::ZERO, |born| born + way);
        let reported = Some(self.reported_due).filter(|&due| due != Time::MAX);
        let reported = reported.or(self.request.map(|request| request.at)).unwrap_or(view.now);
        paced.max(reported).max(self.answer_due)
    }

    pub fn is_pulled(&self) -> bool {
        self.request.is_some_and(|request| request.kind.is_pull())
    }

    pub fn is_requested_from(&self, slot: Slot) -> bool {
        self.request.is_some_and(|request| request.sender == slot) || self.hedges.contains(slot)
    }
}

/// What one peer has done as a sender of this block.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SenderRecord {
    /// Generations now requested from the peer.
    pub requested: usize,
    /// Of those, the pulls.
    pub pulls: usize,
    /// Pieces from the peer that raised a rank.
    pub useful: usize,
    /// Generations that the peer completed.
    pub served: usize,
    /// Generations that were requested elsewhere because the peer was late with them.
    pub stalls: usize,
}

impl SenderRecord {
    /// Whether the peer has been late more often than it has served.
    pub fn fails(&self) -> bool {
        self.stalls > self.served
    }
}
