//! A streamed block's transfer grows with each segment, and once more with the last header.
//!
//! Invariant: growth only appends generations. Those that exist keep their shapes and manifests.

use rhizome_link::Time;
use rhizome_wire::header::SignedHeader;

use super::Transfer;
use super::download::Repeats;
use crate::backend::Backend;
use crate::neighbourhood::Neighbourhood;
use crate::time::ms;

impl<B: Backend> Transfer<B> {
    /// Goes on under a header that [continues](SignedHeader::continues) the present one, at this `distance` from the position.
    pub fn grow(&mut self, now: Time, header: SignedHeader, distance: u64, around: &Neighbourhood) {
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
        if let Some(born) = self.assembly.born().filter(|_| !self.assembly.is_growing()) {
            self.trace_live(now, born, around);
        }
    }

    /// At the producer of a stream that has its last header, sends so many `parity` generations even if no stripe fails.
    pub fn set_usual_parity(&mut self, parity: usize) {
        if let Some(seeding) = &mut self.seeding {
            seeding.set_usual_parity(parity.min(self.assembly.geometry().parity_count()));
        }
    }
}
