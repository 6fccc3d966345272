//! Finding the parents that brought too little of a short block.
//!
//! Withholders that strike together starve each other. One that is starved has nothing to keep back while it is
//! asked, so [`owed`](super::owed) misses it. A short block is also only one round of its ledger, which the next good
//! blocks wash out. An honest relay mends its own stripes meanwhile, and nearly always brings some piece.
//!
//! One that was not asked at all is not found either. So a block that some sender has kept back is a [test](can_prove)
//! of all neighbours, and those that sent some of it are preferred.

use rhizome_overlay::MAX_NEIGHBOURS;
use rhizome_wire::wire::STRIPES;

use super::request::{Pending, SenderRecord};
use super::{parent, short};
use crate::backend::Backend;
use crate::neighbours::Neighbour;
use crate::slot::Slot;
use crate::transfer::view::{DEADLINE, SHORT, View};

/// A block of up to this many generations is *short*.
const SHORT_BLOCK: usize = 2 * STRIPES;
/// An honest relay may well lose fewer stripes than this to one failure further up. In a small forest each generation counts
/// as one, since a node there has few parents, and a withholder that it spares costs the next block a long pull.
const FEWEST_STRIPES: usize = 4;

/// The parent of each overdue source generation that parity has replaced. A [swift](View::is_swift)
/// block is whole before most of those are requested elsewhere, so a parent with an excuse would seldom count as late.
pub(super) fn outrun_parents<B: Backend>(view: &View<'_, B>, generations: &[Pending]) -> Vec<Slot> {
    let sources = view.block.sources();
    if !is_short(view) || !view.is_swift() || !view.is_before_deadline() {
        return Vec::new();
    }
    let parent = |(generation, pending): (usize, &Pending)| {
        let request = pending.request.filter(|request| !request.kind.is_pull())?;
        let margin = view.slowdown() + short(view, view.neighbours.get(request.sender)?);
        let is_overdue = view.now > pending.due(view, generation) + margin;
        (is_overdue && view.block.generation(generation).rank() == 0).then_some(request.sender)
    };
    generations[..sources].iter().enumerate().filter_map(parent).collect()
}

/// Whether it tells against a neighbour that it sent nothing of this block. Of a block with few generations most
/// send nothing. One that is not [swift](View::is_swift) leaves time for repairs, so a withholder costs it little.
pub(super) fn can_prove<B: Backend>(view: &View<'_, B>) -> bool {
    view.block.sources() >= MAX_NEIGHBOURS && is_short(view) && view.is_swift()
}

fn is_short<B: Backend>(view: &View<'_, B>) -> bool {
    view.block.sources() <= SHORT_BLOCK
}

/// Whether a parent has timed out in several stripes and sent no piece, although nothing was seen to hinder it. It is
/// asked once the other neighbours have brought the whole block.
pub(super) fn is_barren<B: Backend>(
    view: &View<'_, B>,
    generations: &[Pending],
    (slot, neighbour): (Slot, &Neighbour),
    sender: &SenderRecord,
) -> bool {
    let sources = view.block.sources();
    if !is_short(view) || sender.useful > 0 || neighbour.id == view.block.producer() {
        return false;
    }
    let is_failed = |&stripe: &usize| {
        parent(view, stripe) == Some(slot) && generations[stripe].late.contains(slot)
    };
    // Over a new link nothing is pushed, and the peer may be catching up itself.
    let is_hindered = view.now - neighbour.joined_at < DEADLINE * 2
        || view.is_out(slot)
        || neighbour.has_outages(view.now)
        || neighbour.has_lagged(view.now, view.block.opened_at())
        || !neighbour.backlog.is_zero()
        || neighbour.rates.is_held_back
        || neighbour.rates.path_limit.is_some()
        || view.slowdown() > SHORT;
    view.is_before_deadline()
        && !is_hindered
        && (0..sources.min(STRIPES)).filter(is_failed).count() >= FEWEST_STRIPES
}
