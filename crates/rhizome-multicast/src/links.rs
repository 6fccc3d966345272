//! What the multicast's owner says to the neighbours.
//!
//! Invariant: each answer is charged to the neighbour that asked, so that questions cannot fill the uplink.

use rand::rngs::SmallRng;
use rhizome_link::{PeerId, Time};
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Feedback, Frame, Tag};

use crate::neighbourhood::Neighbourhood;
use crate::neighbours::Neighbours;
use crate::settings::Settings;
use crate::slot::Slot;
use crate::transfer::{queue_feedback, ranks_at_rest};
use crate::uplink::Uplink;

/// Sends small frames, which go before all pieces.
pub struct Links<'a> {
    pub settings: &'a Settings,
    pub neighbours: &'a Neighbours,
    /// For choosing among neighbours and heights. Nothing is lost if it can be predicted.
    pub rng: &'a mut SmallRng,
    around: &'a Neighbourhood,
    uplink: &'a mut Uplink,
}

impl<'a> Links<'a> {
    pub(crate) fn new(
        (settings, around): (&'a Settings, &'a Neighbourhood),
        uplink: &'a mut Uplink,
        rng: &'a mut SmallRng,
    ) -> Self {
        Links { settings, neighbours: &around.neighbours, rng, around, uplink }
    }

    pub fn send(&mut self, to: PeerId, frame: &Frame<'_>) {
        self.uplink.queue_control(to, frame);
    }

    pub fn send_to_all(&mut self, frame: &Frame<'_>) {
        self.neighbours.iter().for_each(|(_, neighbour)| self.send(neighbour.id, frame));
    }

    /// Sends a frame with the next datagram that goes anyway.
    pub fn send_along(&mut self, to: PeerId, frame: &Frame<'_>) {
        self.uplink.queue_rider(to, frame);
    }

    /// Whether a neighbour's ration has room for one more reply. If so, that is counted.
    pub fn allow_reply(&mut self, now: Time, slot: Slot) -> bool {
        self.uplink.allow_reply(now, slot)
    }

    /// The same for a header that it has requested.
    pub fn allow_header(&mut self, now: Time, slot: Slot) -> bool {
        self.uplink.allow_header(now, slot)
    }

    /// Tells a neighbour that this node wants nothing of a block. Zero ranks would not do, since a neighbour
    /// pushes a climbing generation for as long as it hears rank 0.
    pub fn decline(&mut self, now: Time, slot: Slot, header: &SignedHeader) {
        self.decline_tag(now, slot, (header.height(), header.tag()));
    }

    /// Like [`decline`](Self::decline), without the header.
    pub fn decline_tag(&mut self, now: Time, slot: Slot, (height, tag): (Height, Tag)) {
        if let Some(to) = self.neighbours.get(slot)
            && self.allow_reply(now, slot)
        {
            let feedback = Feedback::cancellation(height, tag, to.accounted_through(now) as u32);
            self.send(to.id, &Frame::Feedback(feedback));
        }
    }

    /// Sends a neighbour full ranks if the block `is_held`, and otherwise zero ranks with no request,
    /// which stops the neighbour from pushing.
    pub fn send_ranks(&mut self, now: Time, slot: Slot, header: &SignedHeader, is_held: bool) {
        if let Some(to) = self.neighbours.get(slot)
            && self.allow_reply(now, slot)
        {
            let (width, rate) =
                (header.fields().geometry.width(), self.around.congestion.uplink_rate());
            let (backlog, ranks) =
                (self.uplink.backlog(width, rate), ranks_at_rest(header, is_held));
            queue_feedback(now, self.uplink, to, header, backlog, false, &ranks);
        }
    }

    /// Answers feedback on a block that is held and not in memory. Returns whether the neighbour requests any of it.
    pub fn answer_feedback(
        &mut self,
        now: Time,
        slot: Slot,
        header: &SignedHeader,
        feedback: &Feedback,
    ) -> bool {
        let geometry = header.fields().geometry;
        if feedback.generations().end > geometry.generations() {
            return false;
        }
        let reports = feedback.generations().zip(&feedback.reports);
        let mut sources = reports.filter(|&(generation, _)| generation < geometry.sources());
        if sources
            .clone()
            .any(|(generation, report)| !report.is_complete(geometry.pieces(generation)))
        {
            self.send_ranks(now, slot, header, true);
        }
        sources.any(|(_, report)| report.is_requested())
    }
}
