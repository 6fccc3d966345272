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
    /// Goes on under a header that [continues](SignedHeader::continues) the present one. The producer sends
    /// so many `parity` generations even if no stripe fails.
    pub fn grow(&mut self, now: Time, header: SignedHeader, parity: usize, around: &Neighbourhood) {
        debug_assert!(header.continues(self.assembly.header()));
        let (geometry, first) = (header.fields().geometry, self.assembly.generations().len());
        let way =
            if self.assembly.is_own() { 0.0 } else { self.view(now, around).tree_delay_ms() / 2.0 };
        self.assembly.grow(now, header, now - ms(way));
        self.availability.grow(geometry);
        self.download.grow(geometry.generations());
        self.upload.grow(geometry.generations());
        if let Some(seeding) = &mut self.seeding {
            seeding.grow(geometry, parity);
        }
        self.download
            .feedback()
            .hurry_all(now, if self.assembly.is_own() { Repeats::Twice } else { Repeats::None });
        self.subscribe(now, first, around);
    }
}
