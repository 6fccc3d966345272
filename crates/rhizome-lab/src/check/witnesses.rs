//! Whether a producer had the quorums of witnesses that it needs to sign and to confirm.
//!
//! The quorums are worked out here, and not taken from the node, so that the checker can find the node wrong.

use std::ops::Range;

use super::history::{History, Node, SECOND};
use super::owed::meetings;
use crate::plan::NodeId;

/// More members with stake than this draw so many seats, by keys that the records do not show.
pub(super) const SEATS: usize = 64;
/// A quorum of the seats is 43, so it can spare these.
const SPARE_SEATS: usize = 21;
/// If this share of the stake is missing, about one draw in a million has no quorum.
const MISSING_SHARE: f64 = 0.11;
/// A member that lost its disk this long ago counts as one that can fill the disks of others.
const REFILLED_AFTER: u64 = 60 * SECOND;

/// What witnesses are needed for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Quorum {
    /// To confirm a block.
    Confirm,
    /// To sign after a start.
    Ask,
}

/// Whether enough of the stake was the producer's own, or that of honest members which were within its reach all
/// through a time, and `fit`. They are reached directly, so a node on no side of a partition is no bridge.
pub(super) fn has_quorum(
    history: &History,
    (producer, quorum): (NodeId, Quorum),
    during: &Range<u64>,
    fit: impl Fn(&Node) -> bool,
) -> bool {
    let is_present = |id, node| {
        !history.is_hostile(id)
            && history.joined(producer, id, during)
            && !history.kept_apart(producer, id, during)
            && fit(node)
            && could_take_office(history, (id, node), during.start)
    };
    let (mut stakes, mut own, mut missing) = (Vec::new(), 0, Vec::new());
    for (&id, node) in &history.nodes {
        let stake = stake_of(node);
        if stake == 0 {
            continue;
        }
        stakes.push(stake);
        if id == producer {
            own = stake;
        } else if !is_present(id, node) {
            missing.push(stake);
        }
    }
    let [total, lacking] = [&stakes, &missing].map(|stakes| stakes.iter().sum::<u128>());
    let are_equal = stakes.windows(2).all(|pair| pair[0] == pair[1]);
    let is_quorum = match stakes.len() {
        3 if are_equal => missing.len() <= 1,
        ..=SEATS => 3 * lacking < total,
        _ if are_equal && missing.len() <= SPARE_SEATS => true,
        _ => lacking as f64 <= MISSING_SHARE * total as f64,
    };
    let has_most_others = lacking == 0 || 2 * lacking < total - own;
    is_quorum
        && (has_most_others || quorum == Quorum::Confirm && !may_have_rivals(history, producer))
}

/// Whether a member has its first disk, or has since had over a third of the stake in reach with older disks. Fewer
/// could lack a confirmed block.
fn could_take_office(history: &History, (id, node): (NodeId, &Node), by: u64) -> bool {
    let lost_at = node.disk_since(by);
    let total: u128 = history.nodes.values().map(stake_of).sum();
    let has_sources = |window: Range<u64>| {
        let sources = history.honest().filter(|&(other, node)| {
            let disk = node.disk_since(window.start);
            other != id
                && (disk == 0 || disk + REFILLED_AFTER <= window.start)
                && history.joined(id, other, &window)
        });
        3 * sources.map(|(_, node)| stake_of(node)).sum::<u128>() > total
    };
    lost_at == 0 || meetings(history, lost_at).filter(|window| window.start <= by).any(has_sources)
}

pub(super) fn stake_of(node: &Node) -> u128 {
    if node.is_unlisted { 0 } else { node.stake.unwrap_or(1).into() }
}

/// Whether another block may have been signed at a producer's heights: by itself before a start, or by another
/// producer. Its own stake then proves nothing, and it needs over half of the others' too.
fn may_have_rivals(history: &History, producer: NodeId) -> bool {
    let mut calls = history.blocks.values().flat_map(|block| &block.calls);
    history.nodes.get(&producer).is_some_and(|node| !node.starts.is_empty())
        || calls.any(|call| call.producer != producer)
}
