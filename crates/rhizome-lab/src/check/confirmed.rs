//! A producer that has its copies says so. Without this, never confirming would keep every promise.

use super::finding;
use super::history::{Call, History, Node, SECOND};
use super::owed::SETTLED;
use super::witnesses::{Quorum, has_quorum};
use crate::record::Outcome;
use crate::report::Finding;

/// By default a block is confirmed once a quorum of witnesses have it, and this many other nodes.
const COPIES: usize = 2;
/// No owed delivery may take longer.
const DELIVERED_WITHIN: u64 = 6 * SECOND;
/// How long a producer waits for the copies.
pub(super) const WAIT: u64 = 10 * SECOND;

pub(super) fn judge(history: &History) -> Finding {
    let (mut confirmed, mut breaches) = (0, Vec::new());
    for (&height, block) in &history.blocks {
        for call in block.signed().filter(|call| history.is_honest(call.producer)) {
            if call.outcome == Outcome::Accepted {
                confirmed += 1;
            } else if had_its_copies(history, height, call) {
                let (node, when) = (call.producer, history.when(call.at));
                breaches.push(format!("producer {node} did not confirm block {height} at {when}"));
            }
        }
    }
    finding(confirmed, breaches, format!("{confirmed} calls"), "no call had to be confirmed")
}

/// Whether enough honest nodes, within reach for the whole wait, had the block in good time.
fn had_its_copies(history: &History, height: u64, call: &Call) -> bool {
    let wait = call.at.saturating_sub(SETTLED)..call.at + WAIT;
    let has_it = |node: &Node| {
        let delivered = node.delivered(height, node.disk_since(call.at));
        delivered.is_some_and(|at| at <= call.at + DELIVERED_WITHIN)
    };
    let holders = history.honest().filter(|&(id, node)| {
        id != call.producer && has_it(node) && history.joined(call.producer, id, &wait)
    });
    let needed = COPIES.min(history.nodes.len() - 1).max(1);
    wait.end <= history.end
        && holders.count() >= needed
        && has_quorum(history, (call.producer, Quorum::Confirm), &wait, has_it)
}
