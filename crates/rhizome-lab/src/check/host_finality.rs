//! What a network promises whose roster leaves finality to the host. `modest`: no node confirms or denies a block, and
//! a producer accepts each block that it signs, unless it is stopped. `up-to-date` goes by what most of the stake hold.

use std::ops::Range;

use super::history::{History, Node};
use super::witnesses::{SEATS, stake_of};
use super::{confirmed, finding};
use crate::plan::{Disk, NodeId};
use crate::record::{Answer, Fact, Outcome};
use crate::report::Finding;

/// If this share of the stake holds a block, under one sample in ten million has a majority without the holders.
const SAMPLED_SHARE: f64 = 0.8;

pub(super) fn judge(history: &History) -> Finding {
    let (mut cases, mut breaches) = (0, Vec::new());
    for record in history.records {
        let (node, height, fault) = match record.fact {
            Fact::Confirmed { node, height } => (node, height, "confirmed"),
            Fact::Denied { node, height, .. }
            | Fact::Fetched { node, height, answer: Answer::Error(404 | 424), .. }
            | Fact::FetchedByHash { node, height, answer: Answer::Error(404), .. } => {
                (node, height, "denied")
            }
            Fact::Published { node, height, outcome: Outcome::Unknown, .. }
                if has_waited(history, record.at_us, node) =>
            {
                (node, height, "neither accepted nor refused")
            }
            Fact::Published { outcome: Outcome::Accepted, .. } => {
                cases += 1;
                continue;
            }
            _ => continue,
        };
        if history.is_honest(node) {
            let when = history.when(record.at_us);
            breaches.push(format!("node {node} {fault} block {height} at {when}"));
        }
    }
    finding(cases, breaches, format!("{cases} calls"), "no call was accepted")
}

/// Whether a producer ran for so long after a call that no fault of its own can have broken that off.
fn has_waited(history: &History, called_at: u64, producer: NodeId) -> bool {
    let wait = called_at..called_at + confirmed::WAIT;
    wait.end <= history.end && history.runs(producer, &wait)
}

/// The times during which a block is on the disks of so much honest stake that every node's majority has a holder.
pub(super) fn widely_held(history: &History, height: u64) -> Vec<Range<u64>> {
    let stakes = Vec::from_iter(history.nodes.values().map(stake_of).filter(|&stake| stake > 0));
    let total: u128 = stakes.iter().sum();
    let is_enough = |stake: u128| match stakes.len() {
        ..=SEATS => 2 * stake > total,
        _ => stake as f64 >= SAMPLED_SHARE * total as f64,
    };
    let mut changes = Vec::new();
    for (_, node) in history.honest() {
        for time in holds(node, height) {
            changes.extend([(time.start, true), (time.end, false)].map(|at| (at, stake_of(node))));
        }
    }
    changes.sort_unstable();
    let (mut held, mut times) = (0, Vec::<Range<u64>>::new());
    for ((at, begins), stake) in changes {
        let was_enough = is_enough(held);
        held = if begins { held + stake } else { held - stake };
        match (was_enough, is_enough(held), times.last_mut()) {
            (false, true, _) => times.push(at..u64::MAX),
            (true, false, Some(last)) => last.end = at,
            _ => {}
        }
    }
    times
}

/// When a node surely had a block. The log of a damaged disk also lists the blocks that it has lost.
fn holds(node: &Node, height: u64) -> impl Iterator<Item = Range<u64>> {
    let changes = node.starts.iter().filter(|(_, disk)| *disk != Disk::Intact);
    let begins = [(0, Disk::Intact)].into_iter().chain(changes.clone().copied());
    let ends = changes.map(|&(at, _)| at).chain([u64::MAX]);
    begins.zip(ends).filter_map(move |((since, disk), until)| {
        let seen = node.delivered(height, since).filter(|&at| at < until)?;
        let is_new = node.delivered(height, 0) == Some(seen);
        (disk != Disk::Damaged || is_new).then_some(seen..until)
    })
}
