//! Which deliveries were owed, and how long each took.

use std::ops::Range;

use rhizome_mesh::Finality;

use super::confirmed;
use super::history::{Block, Call, History, MILLISECOND, SECOND};
use super::witnesses::{Quorum, has_quorum};
use crate::plan::NodeId;
use crate::record::Outcome;

/// A node must have been running and reachable for this long before a publish...
pub(super) const SETTLED: u64 = 4 * SECOND;
/// ...and stay so for this long after it.
pub(super) const DEADLINE: u64 = 1_500 * MILLISECOND;
/// How long after a partition begins its grace lasts.
const GRACE: u64 = 10 * SECOND;
/// No delivery inside the envelope may take longer, without and with a partition's grace.
const LONGEST_MS: f64 = 6_000.0;
const LONGEST_GRACED_MS: f64 = 15_000.0;
/// By default a producer signs once this many peers have answered, or half the roster if less.
const QUORUM: usize = 3;

/// One block owed to one node.
#[derive(Clone, Copy)]
pub(super) struct Owed {
    pub(super) node: NodeId,
    pub(super) height: u64,
    /// The call that started the clock.
    pub(super) call: Call,
    /// From the start of the publish call until a client saw it; infinite if none did.
    pub(super) ms: f64,
    /// Inside the envelope, at 30 % loss or less, and recovered from any time outside.
    pub(super) promised: bool,
    /// A partition had just taken most neighbours of the node or of the producer.
    pub(super) graced: bool,
}

impl Owed {
    pub(super) fn happened(&self) -> bool {
        self.ms.is_finite()
    }

    /// When a client saw it, or else the largest time.
    pub(super) fn delivered_at(&self) -> u64 {
        self.call.at.saturating_add((self.ms * MILLISECOND as f64) as u64)
    }

    /// The longest that it may take inside the envelope.
    pub(super) fn longest_ms(&self) -> f64 {
        if self.graced { LONGEST_GRACED_MS } else { LONGEST_MS }
    }
}

/// Every owed delivery. A producer's delivery to itself is left out, because it would flatter the
/// figures.
pub(super) fn deliveries(history: &History) -> Vec<Owed> {
    let mut owed = Vec::new();
    for (&height, block) in &history.blocks {
        let is_excused = |call| {
            had_to_refuse(history, height, call)
                || repeats_a_closed_height(history, height, call)
                || was_cut_short(history, call)
        };
        let calls: Vec<_> = block.calls.iter().filter(|call| !is_excused(call)).collect();
        for (id, node) in history.honest() {
            // A refusal by a producer that has been up for long enough does not stop the clock.
            let is_owed = |call: &&Call| {
                let window = call.at.saturating_sub(SETTLED)..call.at + DEADLINE;
                call.producer != id
                    && history.is_honest(call.producer)
                    && history.joined(call.producer, id, &window)
                    && !has_missed(history, id, height, call)
            };
            let Some(&call) = calls.iter().copied().find(is_owed) else { continue };
            let delivered = node.delivered(height, node.disk_since(call.at));
            let flight = call.at..call.at + DEADLINE;
            owed.push(Owed {
                node: id,
                height,
                call,
                ms: delivered.map_or(f64::INFINITY, |at| at.saturating_sub(call.at) as f64 / 1e3),
                promised: history.way_in_envelope(call, id, &flight)
                    && history.loss_in_envelope([call.producer, id], &flight),
                graced: [id, call.producer]
                    .into_iter()
                    .any(|node| lost_most_neighbours(history, node, call.at)),
            });
        }
    }
    owed
}

/// Whether a call only repeats, for want of a confirmation, a publish that got out while a node was away. That node
/// is owed the block under `catch-up`. If no other node has had the block, the repeat is what publishes it.
fn has_missed(history: &History, id: NodeId, height: u64, call: &Call) -> bool {
    let others = history.honest().filter(|&(other, _)| other != call.producer);
    let got_out = others.filter_map(|(_, node)| node.delivered(height, 0)).min();
    got_out.filter(|&at| at < call.at).is_some_and(|at| {
        let mut published = history.blocks[&height].signed().filter(|earlier| earlier.at <= at);
        let was_away = |earlier: &Call| {
            !history.joined(earlier.producer, id, &(earlier.at..at.max(earlier.at + DEADLINE)))
        };
        published.next_back().is_some_and(was_away)
    })
}

/// Whether the run ended before a call had its answer, and before its deadline.
fn was_cut_short(history: &History, call: &Call) -> bool {
    call.outcome == Outcome::Unknown && call.at + DEADLINE > history.end
}

/// Whether a call was refused by a producer that must not sign just then.
pub(super) fn had_to_refuse(history: &History, height: u64, call: &Call) -> bool {
    call.outcome == Outcome::Refused
        && (lacks_a_quorum(history, call)
            || is_stale_turn(history, height, call)
            || would_overrun_the_window(history, height, call)
            || history.finality == Finality::Witnesses
                && would_prune_an_unconfirmed_block(history, height, call))
}

/// Whether a producer has never had its quorums, of peers and of witnesses, within reach for long enough
/// since it restarted. It cannot tell an old disk from a good one.
fn lacks_a_quorum(history: &History, call: &Call) -> bool {
    let starts = history.nodes.get(&call.producer).into_iter().flat_map(|node| &node.starts);
    let Some(restart) = starts.map(|start| start.0).rfind(|&at| at <= call.at) else {
        return false;
    };
    let quorum = QUORUM.min(history.nodes.len() / 2);
    let mut windows = meetings(history, restart).filter(|window| window.end <= call.at);
    let had_peers = windows.clone().any(|window| {
        let peers = history.honest().filter(|&(id, _)| id != call.producer);
        peers.filter(|&(id, _)| history.joined(call.producer, id, &window)).count() >= quorum
    });
    let asks = (call.producer, Quorum::Ask);
    let had_witnesses = history.finality == Finality::Host
        || windows.any(|window| has_quorum(history, asks, &window, |_| true));
    !(had_peers && had_witnesses)
}

/// The times, from `since` on, in which nodes settle that may just have come within each other's reach.
pub(super) fn meetings(history: &History, since: u64) -> impl Iterator<Item = Range<u64>> + Clone {
    let heals = history.partitions.iter().map(|(cut, _)| cut.end);
    let returns = history.nodes.values().flat_map(|node| &node.absences).map(|away| away.end);
    let moments = heals.chain(returns).chain([since]).filter(move |&from| since <= from);
    moments.map(|from| from..from.saturating_add(SETTLED))
}

/// Whether signing a height would have pruned a block of the same producer's whose deadline had not
/// yet passed, as when a client puts a whole window's backlog at once. No accepted block may be lost.
fn would_overrun_the_window(history: &History, height: u64, call: &Call) -> bool {
    let leaving = history.blocks.range(..=height.saturating_sub(history.retain_blocks as u64));
    leaving.flat_map(|(_, block)| block.signed()).any(|older| {
        older.producer == call.producer && (older.at..older.at + DEADLINE).contains(&call.at)
    })
}

/// Whether signing a height would have pruned a block that the producer could not know to be confirmed, while too few
/// witnesses were in reach to confirm any.
fn would_prune_an_unconfirmed_block(history: &History, height: u64, call: &Call) -> bool {
    let is_alone =
        |during| !has_quorum(history, (call.producer, Quorum::Confirm), &during, |_| true);
    let is_signed = |block: &Block| block.signed().any(|older| older.at < call.at);
    let is_unconfirmed = |block: &Block| {
        block.accepted().is_none_or(|accepted| accepted.at + confirmed::WAIT > call.at)
    };
    let came_at = |height| {
        let node = history.nodes.get(&call.producer)?;
        node.delivered(height, node.disk_since(call.at)).filter(|&at| at <= call.at)
    };
    // Only a block's own producer gets its receipts. Another cannot tell whether it got out just before a cut.
    let is_alone_since = |at: u64| {
        is_alone(at..(at + SETTLED).min(call.at + 1))
            && meetings(history, at).filter(|window| window.end <= call.at).all(is_alone)
    };
    let is_in_doubt = |height, block: &Block| {
        block.signed().all(|older| older.producer != call.producer)
            && came_at(height).is_some_and(is_alone_since)
    };
    // A block for an old turn also takes a place in a window that ends above it.
    let newest = history.blocks.keys().copied().rfind(|&height| came_at(height).is_some());
    let top = newest.map_or(height, |newest| newest.max(height));
    let mut leaving = history.blocks.range(..=top.saturating_sub(history.retain_blocks as u64));
    leaving.any(|(&height, block)| {
        is_signed(block) && (is_unconfirmed(block) || is_in_doubt(height, block))
    }) && is_alone(call.at.saturating_sub(SETTLED)..call.at + 1)
}

/// Whether other producers had got half a window beyond a height, as when a client comes back from
/// an outage with its old turns. A block signed now would be pruned before it had spread.
fn is_stale_turn(history: &History, height: u64, call: &Call) -> bool {
    let later = history.blocks.range(height..).skip(1);
    let later = later.filter_map(|(&height, _)| history.established(height));
    let later: Vec<_> = later.filter(|other| other.at <= call.at).collect();
    let mut far_ahead = later.iter().skip(history.retain_blocks / 2);
    far_ahead.any(|other| other.producer != call.producer && history.is_honest(other.producer))
}

/// Whether a refused call repeats an unconfirmed one for a height that the watermark has passed since.
/// No node need deliver that any more. It holds up no other block, so it is no disturbance.
fn repeats_a_closed_height(history: &History, height: u64, call: &Call) -> bool {
    let block = &history.blocks[&height];
    call.outcome == Outcome::Refused
        && block.accepted().is_none()
        && block.signed().any(|earlier| earlier.at < call.at)
        && !history.retention.keeps(height, call.at)
}

/// Whether a partition around this time took over half of a node's neighbours. Without a record of
/// who they were there is no grace.
fn lost_most_neighbours(history: &History, id: NodeId, published: u64) -> bool {
    history.partitions.iter().any(|(cut, sides)| {
        let before = history
            .nodes
            .get(&id)
            .and_then(|node| node.neighbours.iter().rfind(|(at, _)| *at <= cut.start));
        (cut.start.saturating_sub(DEADLINE)..=cut.start + GRACE).contains(&published)
            && before.is_some_and(|(_, peers)| {
                2 * peers.iter().filter(|&&peer| sides.keep_apart(id, peer)).count() > peers.len()
            })
    })
}
