//! The heights at which a witness gives no receipt for a new block, since an earlier epoch may have confirmed another.

use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::Height;
use rhizome_wire::spans::{self, Span, Spans};

use crate::table::Table;

/// A witness that would shut more runs of heights shuts some between them too.
const MAX_SHUT_SPANS: usize = 64;
/// One that would bind more shuts the lowest. A record has room for both numbers.
const MAX_BOUND_SPANS: usize = 192;

#[derive(Clone, Default)]
pub(crate) struct Limits {
    pub closed: Spans,
    /// Those of the closed heights at which no block but the first inherited one may have been confirmed. That one gets
    /// receipts. The other closed heights are *shut*.
    pub bound: Spans,
}

impl Limits {
    pub const NONE: Limits = Limits { closed: Spans::NONE, bound: Spans::NONE };

    /// Limits that fit a record, and are at least as strict as these above the floor.
    pub fn new(closed: impl Iterator<Item = Span>, bound: &Spans, table: &Table) -> Limits {
        let (floor, next) = (table.floor(), newest_delivered(table).plus(1));
        let is_kept = |span: &Span| *span.end() > floor;
        let bound = Spans::from_iter(bound.highest_first().filter(is_kept).take(MAX_BOUND_SPANS));
        // A set with too many spans would forget some.
        let closed = spans::cover_around(
            closed.filter(is_kept).collect(),
            MAX_SHUT_SPANS + MAX_BOUND_SPANS,
            next,
        );
        let shut = Spans::from_iter(closed).without(&bound);
        let shut = spans::cover_around(shut.highest_first().collect(), MAX_SHUT_SPANS, next);
        Limits { closed: shut.into_iter().chain(bound.highest_first()).collect(), bound }
    }

    /// The one block that gets receipts at a closed height, if any does.
    pub fn bound_to<'a>(&self, height: Height, table: &'a Table) -> Option<&'a SignedHeader> {
        let first = table
            .inherited
            .first(height)
            .filter(|block| self.bound.contains(height) && table.offers(block));
        first.map(|block| &block.header)
    }

    /// The heights at which no block gets a receipt.
    pub fn shut(&self, table: &Table) -> Spans {
        let inherited = table.inherited.newest_first().map(|block| block.header.height());
        let bound =
            spans::of_heights(inherited.filter(|&height| self.bound_to(height, table).is_some()));
        self.closed.without(&bound.into_iter().collect())
    }
}

/// The height of the newest delivered block that the roster admits, or else the floor.
fn newest_delivered(table: &Table) -> Height {
    let newest = table.newest_first().find(|entry| entry.is_delivered && entry.is_owned());
    newest.map_or(table.floor(), |entry| entry.height())
}
