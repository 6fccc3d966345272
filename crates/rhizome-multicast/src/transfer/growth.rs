//! A streamed block's transfer grows with each segment, and once more with the last header.
//!
//! Invariant: growth only appends generations. Those that exist keep their shapes and manifests.

use rhizome_link::Time;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::wire::Feedback;

use super::Transfer;
use super::download::Repeats;
use crate::backend::Backend;
use crate::neighbourhood::Neighbourhood;
use crate::slot::Slot;
use crate::time::ms;
use crate::uplink::Uplink;

impl<B: Backend> Transfer<B> {
    /// Goes on under a header that [continues](SignedHeader::continues) the present one, at this `distance` from the position.
    pub fn grow(
        &mut self,
        now: Time,
        header: SignedHeader,
        distance: u64,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) {
        debug_assert!(header.continues(self.assembly.header()));
        let (geometry, first) = (header.fields().geometry, self.assembly.generations().len());
        let way =
            if self.assembly.is_own() { 0.0 } else { self.view(now, around).tree_delay_ms() / 2.0 };
        self.assembly.grow(now, header, now - ms(way));
        self.assembly.set_distance(distance);
        self.availability.grow(geometry);
        self.download.grow(geometry.generations());
        self.upload.grow(geometry.generations());
        if let Some(seeding) = &mut self.seeding {
            seeding.grow(geometry);
        }
        self.download
            .feedback()
            .hurry_all(now, if self.assembly.is_own() { Repeats::Twice } else { Repeats::None });
        self.subscribe(now, first, around);
        if !self.assembly.is_growing() {
            self.begin_anew_with_decliners(now, around, uplink);
        }
        if let Some(born) = self.assembly.born().filter(|_| !self.assembly.is_growing()) {
            self.trace_live(now, born, around);
        }
    }

    /// Pushes all of the block to the peers that have waited for its last header, as judges do. If those are
    /// most of the producer's neighbours, the block is published only now.
    fn begin_anew_with_decliners(
        &mut self,
        now: Time,
        around: &Neighbourhood,
        uplink: &mut Uplink,
    ) {
        let waiting = self.availability.awaiting_last();
        if waiting.is_empty() {
            return;
        }
        if self.assembly.is_own() && waiting.len() * 2 > around.neighbours.sources().count() {
            self.assembly.begin_anew(now);
        }
        for slot in waiting.iter() {
            self.availability.begin_anew(slot);
            self.upload.leave(slot);
        }
        if let Some(seeding) = &mut self.seeding {
            seeding.begin_anew(waiting);
        }
        if self.assembly.is_own() && self.assembly.is_borrowing() {
            (0..self.assembly.generations().len()).for_each(|index| self.climb(now, index, around));
        }
        self.push_to(now, waiting, 0, around);
        self.offer_everything(now, around, uplink);
    }

    /// Whether feedback declines a segment that the last header has overtaken.
    pub(super) fn is_outdated_refusal(&self, slot: Slot, feedback: &Feedback) -> bool {
        feedback.is_cancellation()
            && self.availability.awaiting_last().contains(slot)
            && !self.assembly.is_growing()
            && feedback.tag != self.assembly.header().tag()
    }

    /// At the producer of a stream that has its last header, sends so many `parity` generations even if no stripe fails.
    pub fn set_usual_parity(&mut self, parity: usize) {
        if let Some(seeding) = &mut self.seeding {
            seeding.set_usual_parity(parity.min(self.assembly.geometry().parity_count()));
        }
    }
}
