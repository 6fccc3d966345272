//! Choosing the peer to pull a generation from: the one whose pieces should be here soonest.

use rhizome_wire::wire::piece_wire_bytes;

use super::lateness::PATIENCE;
use super::request::{Pending, SenderRecord};
use crate::backend::Backend;
use crate::slot::{PerSlot, Slot};
use crate::time::{in_ms, ms};
use crate::transfer::view::{SHORT, TAIL, View};

/// How many generations may be pulled at once from a peer that has yet to complete one.
const PULLS_ON_TRIAL: usize = 12;
/// How many generations may be pulled at once from a peer that has completed one.
const MAX_PULLS: usize = 48;
/// A pull over a path with a rate limit is costed as if this many more generations were queued
/// ahead of it. Such a pull probably duplicates what is crossing that path already, and delays what
/// other nodes are waiting for.
const NARROW_TOLL: f32 = 64.0;
/// A peer is slow if its socket lags by this many milliseconds, and twice as long as this node's.
const SLOW_LAG_MS: f32 = 25.0;

/// A peer that could send more of a generation.
#[derive(Clone, Copy)]
pub(super) struct Source {
    pub slot: Slot,
    /// About how long the pieces would take to come, in milliseconds, plus the peer's penalty and
    /// handicaps.
    pub wait_ms: f32,
    /// The peer has all of the generation.
    is_complete: bool,
}

/// The best peer that the generation is not yet requested from.
/// Only a peer of higher rank will do, so requests cannot wait on each other in a circle.
pub(super) fn best_source<B: Backend>(
    view: &View<'_, B>,
    generation: usize,
    pending: &Pending,
    (senders, windows): (&PerSlot<SenderRecord>, &PerSlot<usize>),
    must_be_complete: bool,
) -> Option<Source> {
    (view.peers.peers().iter())
        .filter(|&slot| view.is_live() || windows[slot] > 0)
        .filter_map(|slot| source(view, generation, pending, slot, &senders[slot]))
        .filter(|source| source.is_complete || !must_be_complete)
        .min_by(|a, b| a.wait_ms.total_cmp(&b.wait_ms))
}

fn source<B: Backend>(
    view: &View<'_, B>,
    generation: usize,
    pending: &Pending,
    slot: Slot,
    sender: &SenderRecord,
) -> Option<Source> {
    let (state, neighbour) = (view.block.generation(generation), view.neighbours.get(slot)?);
    let (report, pieces) = (view.peers.report(slot, generation), state.shape().pieces);
    let is_producer = neighbour.id == view.block.producer();
    // A request is not worth moving for the sake of a few pieces.
    let least = if pending.request.is_some() { pieces / 2 } else { 0 };
    let helps = report.has_manifest() && report.rank() >= (state.rank() + 1).clamp(least, pieces);
    let most_pulls = match sender.served {
        0 if view.scores.is_suspect(neighbour.id) && !is_producer => 1,
        0 => PULLS_ON_TRIAL,
        _ => MAX_PULLS,
    };
    if !helps
        || !(neighbour.is_source() || view.peers.has_offered(slot))
        || sender.pulls >= most_pulls
        || view.is_out(slot)
        || (is_producer && pending.request.is_none() && is_on_its_way(view, generation))
        || pending.is_requested_from(slot)
    {
        return None;
    }

    let (is_complete, was_live) = (report.rank() >= pieces, view.block.born().is_some());
    let lag_ms = f32::from(view.trees.socket_lag_of(slot));
    let handicaps_ms = [
        (!is_complete, 30.0),
        // A slow node is served early so that it finishes in time, and not so that it relays.
        (lag_ms >= SLOW_LAG_MS.max(2.0 * view.usual_lag_ms), 150.0),
        (sender.served == 0, 20.0),
        (pending.late.contains(slot), 300.0),
        // Everyone is waiting for the producer's uplink.
        (was_live && is_producer, 150.0),
        // So are those that catch up together for a holder's.
        (!was_live && view.peers.has_enough(slot) && is_scarce(view), 300.0),
        // The peer would have to read the whole block from its disk.
        (!was_live && sender.useful + sender.pulls == 0, 20.0),
    ];
    // Over a narrow path the generation waits its turn.
    let generation_bits = (pieces * piece_wire_bytes(state.shape().width) * 8) as f32;
    let toll = || if has_run_dry(view, generation, pending) { 0.0 } else { NARROW_TOLL };
    let narrow_ms = (neighbour.rates.path_limit)
        .map(|rate| (sender.requested as f32 + toll()) * generation_bits * 1e3 / rate as f32);
    let wait_ms = in_ms(neighbour.link.rtt + neighbour.backlog)
        + narrow_ms.unwrap_or(0.0)
        + 2.0 * lag_ms
        + 2.0 * sender.pulls as f32
        + view.scores.penalty(neighbour.id)
        + handicaps_ms.iter().filter(|(applies, _)| *applies).map(|(_, ms)| ms).sum::<f32>();
    Some(Source { slot, wait_ms, is_complete })
}

/// Whether a generation of the tail has stopped coming, and its sender has no more of it. The nodes beyond a narrow
/// path may then all be waiting for each other, with nothing crossing that a pull could duplicate.
fn has_run_dry<B: Backend>(view: &View<'_, B>, generation: usize, pending: &Pending) -> bool {
    let state = view.block.generation(generation);
    let Some(request) = pending.request else { return false };
    let moved_at = state.last_arrival().map_or(request.at, |last| last.at);
    view.block.lacking() <= TAIL
        && view.now - moved_at > SHORT * PATIENCE
        && view.peers.report(request.sender, generation).rank() <= state.rank()
}

/// Whether the trees should yet bring a generation to some other peer. The producer has each one first, so
/// a neighbour that has lost a parent would otherwise take the whole stripe from it.
fn is_on_its_way<B: Backend>(view: &View<'_, B>, generation: usize) -> bool {
    let everywhere = view.at_root(generation) + ms(view.tree_delay_ms()) + view.slowdown();
    let has_trees = view.forest.is_some() && view.peers.peers().len() > 1;
    has_trees && view.is_before_deadline() && view.age() < Some(everywhere)
}

/// Whether at least as many peers are fetching the block as hold it.
fn is_scarce<B: Backend>(view: &View<'_, B>) -> bool {
    let answered = view.peers.peers().iter().filter(|&slot| view.peers.has_answered(slot));
    answered.clone().filter(|&slot| view.peers.has_enough(slot)).count() * 2 <= answered.count()
}
