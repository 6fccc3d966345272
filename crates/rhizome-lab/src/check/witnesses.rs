//! Whether a producer had the quorums of witnesses that it needs to sign and to confirm.

use std::ops::Range;

use super::history::{History, Node};
use crate::plan::NodeId;

/// A producer has at most this many witnesses. In a larger roster it draws them in secret.
const MOST: usize = 64;
/// If this share of a larger roster is missing, about one draw in a million has no quorum.
const MISSING_SHARE: f64 = 0.15;

/// What witnesses are needed for.
#[derive(Clone, Copy)]
pub(super) enum Quorum {
    /// To confirm a block.
    Confirm,
    /// To sign after a start.
    Ask,
}

/// Whether enough of a producer's witnesses were honest, within its reach all through a time, and `fit`.
/// They are reached directly, so a node on no side of a partition is no bridge.
pub(super) fn has_quorum(
    history: &History,
    (producer, quorum): (NodeId, Quorum),
    during: &Range<u64>,
    fit: impl Fn(&Node) -> bool,
) -> bool {
    let all = history.nodes.iter().filter(|&(&id, node)| id != producer && !node.is_unlisted);
    let is_missing = |&(&id, node): &(&NodeId, &Node)| {
        history.is_hostile(id)
            || !history.joined(producer, id, during)
            || history.kept_apart(producer, id, during)
            || !fit(node)
    };
    let (candidates, missing) = (all.clone().count(), all.filter(is_missing).count());
    // These are worked out here, and not taken from the node, so that the checker can find it wrong.
    let witnesses = candidates.min(MOST);
    let both = witnesses + (witnesses.saturating_sub(1) / 3).min(15) + 1;
    let needed = match quorum {
        _ if witnesses == 2 => 2,
        Quorum::Confirm => both.div_ceil(2),
        Quorum::Ask => both / 2,
    };
    missing <= witnesses.saturating_sub(needed)
        || (candidates > MOST && missing as f64 <= MISSING_SHARE * candidates as f64)
}
