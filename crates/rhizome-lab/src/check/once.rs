//! `once`: on one disk no block is delivered twice, nor a second one for a height unless it was asked
//! for by hash. A delivery that a client has seen is never lost. Nor is a confirmed block, if only its
//! producer's disk is.
//!
//! Clients read each node's log again from its oldest record after every restart and at the end. On
//! one disk each reading must agree with all before it, and reach at least as far.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rhizome_mesh::Finality;

use super::history::{Call, History, Node, SECOND};
use super::{confirmed, finding};
use crate::plan::{Disk, NodeId};
use crate::record::{Fact, Hash, Outcome};
use crate::report::Finding;

/// A reading that a fault or the end of the run cuts shorter than this may not have reached the
/// log's end.
const TIME_TO_READ: u64 = SECOND;
/// A log may drop old records, but no node keeps fewer than the catch-up window.
const RECORDS_KEPT: usize = 64;

/// What clients have seen of one node's present disk.
#[derive(Default)]
struct Log {
    by_seq: BTreeMap<u64, (u64, Hash)>,
    /// The number of each block's first delivery.
    by_block: BTreeMap<(u64, Hash), u64>,
    /// The block of each height that came first, whether or not it was asked for.
    first: BTreeMap<u64, Hash>,
    reading: Option<Reading>,
    /// The node has started with another disk, which the next reading will be of.
    replaced: bool,
}

struct Reading {
    opened: u64,
    /// The last record seen in earlier readings, and in this one.
    known: u64,
    reached: Option<u64>,
}

pub(super) fn judge(history: &History) -> Finding {
    let mut logs = BTreeMap::<NodeId, Log>::new();
    let mut breaches = Vec::new();
    let (mut deliveries, mut asked) = (0, BTreeSet::<(NodeId, u64, Hash)>::new());
    let mut ever_asked = asked.clone();
    for record in history.records {
        let at = record.at_us;
        match record.fact {
            Fact::Started { node, disk } if disk.forgets() => {
                logs.entry(node).or_default().replaced = true;
                // An old disk may hold what was asked for before, even from before a wipe, but an empty
                // one cannot.
                asked.extend(ever_asked.iter().filter(|ask| ask.0 == node));
                asked.retain(|&(asker, ..)| asker != node || disk != Disk::Empty);
            }
            Fact::LogOpened { node, cursor_refused } if history.is_honest(node) => {
                let log = logs.entry(node).or_default();
                breaches.extend(log.close(history, node, at));
                if log.replaced {
                    *log = Log::default();
                } else if cursor_refused {
                    breaches.push(format!(
                        "node {node} no longer knew its own cursor at {}",
                        history.when(at)
                    ));
                }
                let known = log.by_seq.last_key_value().map_or(0, |(&seq, _)| seq);
                log.reading = Some(Reading { opened: at, known, reached: None });
            }
            Fact::FetchedByHash { node, height, hash, .. } => {
                asked.insert((node, height, hash));
                ever_asked.insert((node, height, hash));
            }
            Fact::Delivered { node, seq, height, hash, .. } if history.is_honest(node) => {
                let log = logs.entry(node).or_default();
                deliveries += usize::from(!log.by_seq.contains_key(&seq));
                let kept = RECORDS_KEPT.min(history.retain_blocks) as u64;
                breaches.extend(
                    log.read(at, seq, (height, hash), asked.contains(&(node, height, hash)), kept)
                        .map(|breach| format!("node {node} {breach}")),
                );
            }
            _ => {}
        }
    }
    for (&node, log) in &mut logs {
        breaches.extend(log.close(history, node, history.end));
    }

    for (height, block) in &history.blocks {
        let Some(first) = block.accepted().filter(|call| history.is_honest(call.producer)) else {
            continue;
        };
        if history.finality == Finality::Witnesses && died_with_the_disk(history, *height, &first) {
            breaches.push(format!("confirmed block {height} was lost with its producer's disk"));
        }
        let mut again = block.calls.iter().filter(|call| call.outcome == Outcome::Accepted);
        if again.any(|call| call.producer == first.producer && call.hash != first.hash) {
            breaches.push(format!(
                "producer {} accepted two blocks for height {height}",
                first.producer
            ));
        }
    }
    finding(
        deliveries,
        breaches,
        format!("{deliveries} deliveries, none repeated or lost"),
        "nothing was delivered",
    )
}

/// Whether a producer lost its disk after confirming a block that no other node then had, as far
/// as anyone can have seen.
fn died_with_the_disk(history: &History, height: u64, call: &Call) -> bool {
    let producer = &history.nodes[&call.producer];
    let Some(lost) = lost_disk(producer, call.at) else { return false };
    let stops = producer.absences.iter().map(|absence| absence.start);
    let stopped = stops.filter(|&at| at <= lost).max().unwrap_or(lost);
    let copied = history.blocks[&height].first().at..stopped.min(call.at + confirmed::WAIT);
    let mut others = history.honest().filter(|&(id, _)| id != call.producer).peekable();
    others.peek().is_some()
        && others.all(|(_, node)| {
            node.delivered(height, 0).is_none() && !may_hide_a_copy(history, node, &copied)
        })
}

/// When a node first started without all that its disk had at a time.
fn lost_disk(node: &Node, since: u64) -> Option<u64> {
    node.starts.iter().find(|&&(at, disk)| at > since && disk != Disk::Intact).map(|start| start.0)
}

/// Whether a node ran while copies were made, and no client could read that disk's log afterwards.
fn may_hide_a_copy(history: &History, node: &Node, copied: &Range<u64>) -> bool {
    let was_away =
        node.absences.iter().any(|away| away.start <= copied.start && copied.end <= away.end);
    let readable_until = lost_disk(node, copied.start).unwrap_or(history.end);
    let returns = node.absences.iter().map(|away| away.end).filter(|&at| at > copied.end);
    let mut readings = returns.chain([copied.end]).map(|at| at..at.saturating_add(TIME_TO_READ));
    !was_away && !readings.any(|reading| reading.end <= readable_until && node.runs(&reading))
}

impl Log {
    fn read(
        &mut self,
        at: u64,
        seq: u64,
        block: (u64, Hash),
        is_asked: bool,
        kept: u64,
    ) -> Option<String> {
        let reading = self.reading.get_or_insert(Reading { opened: at, known: 0, reached: None });
        let previous = reading.reached.replace(seq);
        let before = *self.by_seq.entry(seq).or_insert(block);
        let first_seq = *self.by_block.entry(block).or_insert(seq);
        let is_second = *self.first.entry(block.0).or_insert(block.1) != block.1;
        if before != block {
            Some(format!("changed delivery {seq} from block {} to block {}", before.0, block.0))
        } else if first_seq != seq {
            Some(format!("delivered block {} twice, as deliveries {first_seq} and {seq}", block.0))
        } else if is_second && !is_asked {
            Some(format!(
                "delivered block {} twice, with other bytes that nobody asked for",
                block.0
            ))
        } else {
            match previous {
                Some(previous) if seq != previous + 1 => {
                    Some(format!("sent delivery {seq} after {previous}"))
                }
                None if seq > 1 && seq <= reading.known && reading.known - seq + 1 < kept => {
                    Some(format!("lost its deliveries before {seq}"))
                }
                _ => None,
            }
        }
    }

    fn close(&mut self, history: &History, node: NodeId, at: u64) -> Option<String> {
        let Reading { opened, known, reached } = self.reading.take()?;
        let had_time =
            opened + TIME_TO_READ <= at && history.runs(node, &(opened..opened + TIME_TO_READ));
        let reached = reached.unwrap_or(0);
        (had_time && reached < known)
            .then(|| format!("node {node} lost deliveries {} to {known}", reached + 1))
    }
}
