//! `by-hash`: a block that a reachable honest node holds comes within 3 s of being asked for by
//! height and hash, even if the node has delivered a rival. Otherwise there is an error within 6 s.

use std::collections::BTreeMap;

use super::finding;
use super::history::{History, SECOND};
use crate::plan::{Disk, NodeId};
use crate::record::{Answer, Fact, Hash};
use crate::report::Finding;

const COMES_WITHIN: u64 = 3 * SECOND;
const ANSWERED_WITHIN: u64 = 6 * SECOND;
/// As for an owed delivery, both nodes must have been running and in reach for this long.
const IN_REACH_FOR: u64 = 4 * SECOND;

pub(super) fn judge(history: &History) -> Finding {
    // For each block, the honest nodes whose clients have seen it delivered, and when they last did.
    let mut holders = BTreeMap::<(u64, Hash), BTreeMap<NodeId, u64>>::new();
    let (mut breaches, mut requests, mut slowest) = (Vec::new(), 0, 0);
    for record in history.records {
        let at = record.at_us;
        match record.fact {
            Fact::Delivered { node, height, hash, .. } if history.is_honest(node) => {
                holders.entry((height, hash)).or_default().insert(node, at);
            }
            Fact::FetchedByHash { node, height, hash, took_us, answer }
                if history.is_honest(node) =>
            {
                let stays = |time| at + time <= history.end && history.runs(node, &(at..at + time));
                let mut held = holders.get(&(height, hash)).into_iter().flatten();
                let holder = held
                    .find(|&(&holder, &seen)| can_supply(history, holder, seen, node, height, at));
                let breach = match (answer, holder.filter(|_| stays(COMES_WITHIN))) {
                    (Answer::Bytes(other), _) if other != hash => Some(format!("got {other:?}")),
                    (Answer::Bytes(_), Some(_)) if took_us <= COMES_WITHIN => {
                        slowest = slowest.max(took_us);
                        None
                    }
                    (_, Some((holder, _))) => Some(format!(
                        "had {answer:?} after {} ms, though node {holder} held it",
                        took_us / 1000
                    )),
                    _ if answer == Answer::Nothing || took_us > ANSWERED_WITHIN => {
                        stays(ANSWERED_WITHIN).then(|| "had no answer within 6 s".to_owned())
                    }
                    _ => None,
                };
                requests += 1;
                breaches.extend(breach.map(|breach| {
                    let when = history.when(at);
                    format!(
                        "node {node} asked for {hash:?} at height {height} at {when}, and {breach}"
                    )
                }));
            }
            _ => {}
        }
    }
    let summary =
        format!("{requests} requests; the slowest for a block in reach took {} ms", slowest / 1000);
    finding(requests, breaches, summary, "no block was asked for by hash")
}

/// Whether a node that was `seen` to deliver a block still has it `at` a request, and is in reach.
fn can_supply(
    history: &History,
    holder: NodeId,
    seen: u64,
    asker: NodeId,
    height: u64,
    at: u64,
) -> bool {
    let during = at.saturating_sub(IN_REACH_FOR)..at + COMES_WITHIN;
    let starts = history.nodes.get(&holder).into_iter().flat_map(|node| &node.starts);
    // A log that is read again still lists a block whose file has been damaged.
    let is_spoilt = |&(start, disk): &(u64, Disk)| {
        start <= at && (disk == Disk::Damaged || (disk.forgets() && start >= seen))
    };
    history.must_keep(holder, height, during.end)
        && !starts.clone().any(is_spoilt)
        && history.runs(holder, &during)
        && history.runs(asker, &during)
        && (holder == asker
            || (history.joined(holder, asker, &during) && history.joined(asker, holder, &during)))
}
