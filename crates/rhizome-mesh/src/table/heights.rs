//! What the table tells the multicast about the heights that pieces and manifests name.

use rhizome_multicast::Listing;
use rhizome_multicast::multicast::Heights;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Mark, PieceHead};

use super::{Entry, Role, Table};

impl Heights for Table {
    fn listing(&self, height: Height) -> Listing {
        match self.listed(height) {
            Some(entry) => Listing::Listed {
                tag: entry.header.tag(),
                is_cancelled: entry.role == Role::Cancelled,
                is_disputed: entry.is_disputed(),
            },
            None if height > self.floor => Listing::Awaited,
            None => Listing::Closed,
        }
    }

    /// The highest height that is listed, or else one near the newest.
    fn place(&self, head: PieceHead) -> Height {
        let listed_from = |from| self.within(from..=Height::MAX).next().map(Entry::height);
        let listed = head.heights_among(listed_from).last();
        listed.unwrap_or_else(|| Mark::of(head.height).near(self.newest().unwrap_or(self.floor)))
    }
}
