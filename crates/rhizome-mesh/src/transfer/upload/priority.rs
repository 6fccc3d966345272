//! How pressing a relay's burst is: the longest way still to go is served first.
//!
//! The result is an offset in milliseconds from the block's time of publication, and the least
//! goes first. So older blocks come before newer ones, other things being equal.

use rhizome_codec::GENERATION_PIECES;

use crate::backend::Backend;
use crate::neighbours::Neighbour;
use crate::slot::Slot;
use crate::time::in_ms;
use crate::transfer::view::View;
use crate::wire::{Advertised, STRIPES};

/// The subtree delay assumed of a peer that pulls a generation.
const UNKNOWN_SUBTREE_MS: f32 = 40.0;
/// No claim of a longer one gains anything.
const MAX_SUBTREE_MS: f32 = 300.0;
/// How far each generation is put behind the one before.
const GENERATION_STEP_MS: f32 = 0.1;
/// How far a pulled generation is put back for each peer that has been sent it.
const COPY_MS: f32 = 150.0;
/// How far forward a repair goes.
const REPAIR_MS: f32 = 100.0;
/// How far back a peer goes that seems to pass nothing on.
const DEAD_END_MS: f32 = 400.0;
/// How far back a peer goes once it has had more than half a block.
const GREED_MS: f32 = 200.0;
/// How far forward a peer's first pieces go. Until it has some, it cannot tell a busy parent from
/// one that withholds.
const FIRST_MS: f32 = 300.0;

/// How long after this node sends them a generation's pieces reach the last node that waits for them.
pub(super) fn reach_ms<B: Backend>(
    view: &View<'_, B>,
    generation: usize,
    slot: Slot,
    neighbour: &Neighbour,
) -> f32 {
    let subtree_ms = match view.advertised(slot, generation) {
        Advertised::Subscription { delay, .. } => f32::from(delay).min(MAX_SUBTREE_MS),
        _ => UNKNOWN_SUBTREE_MS,
    };
    in_ms(neighbour.one_way()) + subtree_ms
}

/// The part of the offset that keeps generations in their order.
pub(crate) fn step_ms(generation: usize) -> f32 {
    generation as f32 * GENERATION_STEP_MS
}

/// The offset of a burst to a peer that has been sent `pieces_sent` of the block.
pub(super) fn offset_ms<B: Backend>(
    view: &View<'_, B>,
    generation: usize,
    slot: Slot,
    neighbour: &Neighbour,
    pieces_sent: usize,
    withholds: bool,
) -> f32 {
    let arrived = pieces_sent as f32 * (1.0 - neighbour.link.loss_out);
    let generations = (arrived / GENERATION_PIECES as f32) as usize;
    let is_greedy = generations > view.block.sources().max(STRIPES) * 5 / 9;
    // What goes to a peer that passes nothing on, or reports far less than it was sent, ends there.
    let is_dead_end = withholds || generations > view.peers.complete(slot) + STRIPES;
    // When the trees have failed, the mesh needs each generation once before any twice.
    let is_pull = view.forest.is_some() && !view.advertised(slot, generation).is_subscription();
    let (rank, sent_to) =
        (view.peers.report(slot, generation).rank(), view.peers.sent_to(generation));
    let is_begun = rank > 0 || sent_to.contains(slot);
    let copies = if is_pull && !is_begun { sent_to.len() } else { 0 };
    // A few pieces complete a generation, and may themselves have to be sent again.
    let is_repair = rank > GENERATION_PIECES / 2;
    step_ms(generation) - reach_ms(view, generation, slot, neighbour) + copies as f32 * COPY_MS
        - if is_repair { REPAIR_MS } else { 0.0 }
        + if is_dead_end { DEAD_END_MS } else { 0.0 }
        + if is_greedy { GREED_MS } else { 0.0 }
        - if pieces_sent < 2 * GENERATION_PIECES { FIRST_MS } else { 0.0 }
}
