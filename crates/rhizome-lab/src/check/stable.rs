//! `stable`: offered more than the links or cores can carry, the mesh tells the publisher to wait, delivers
//! at least 80 % of what they can carry, and loses no block. A node that is slower than the rest
//! gets every block if its line can carry them.
//!
//! The mesh is modelled as one queue that serves each block at the rate of the way to the median
//! node, or as fast as the cores at either end allow if that is slower. A backlog lasts for as long as
//! each block is offered before the last could have got through, or was due by then at a client that
//! the mesh kept waiting.

use std::collections::{BTreeMap, BTreeSet};

use super::arrives::{self, Links};
use super::finding;
use super::footprint::Usage;
use super::history::{History, MILLISECOND, SECOND};
use super::owed::{DEADLINE, Owed};
use crate::plan::NodeId;
use crate::record::Outcome;
use crate::report::Finding;

pub(super) const LEAST_SHARE: f64 = 0.8;
/// Less work than this is a burst, which the mesh may simply take.
const LEAST_BACKLOG: u64 = 6 * SECOND;
/// A mesh that keeps a block waiting for this long should have told its publisher.
const LONGEST_UNTOLD: u64 = 6 * SECOND;

/// The bytes that must arrive for each byte of a block: headers and manifests, and parity that
/// grows with the loss. A mesh that is not overloaded receives about this much.
pub(super) fn overhead(loss: f64) -> f64 {
    1.15 + loss / 2.0
}

pub(super) fn judge(history: &History, links: &Links, usage: &Usage, owed: &[Owed]) -> Finding {
    let backlogs = backlogs(history, links, usage, owed);
    let mut breaches = Vec::new();
    let mut least_share = f64::INFINITY;
    for backlog in backlogs.iter().filter(|backlog| !backlog.is_upset(history)) {
        let began = history.when(backlog.began);
        let share = backlog.share_carried();
        least_share = least_share.min(share);
        if share == 0.0 {
            breaches.push(format!("of the backlog from {began}, most nodes never got some blocks"));
        } else if share < LEAST_SHARE {
            breaches.push(format!(
                "in the backlog from {began} the mesh delivered {:.0} % of what it can carry",
                share * 100.0
            ));
        }
        if !backlog.told_to_wait && backlog.longest_wait > LONGEST_UNTOLD {
            breaches.push(format!("in the backlog from {began} nobody was told to wait"));
        }
    }

    breaches.extend(untold_while_starved(history, owed));

    let heights: BTreeSet<_> =
        backlogs.iter().flat_map(|backlog| backlog.heights.iter().copied()).collect();
    let busy = history.busy_time();
    let downlink = |node| history.caps(node, &busy).map(|caps| caps.downlink_mbit).min();
    let usual = median(history.honest().map(|(node, _)| downlink(node))).flatten();
    let slower = history.honest().map(|(node, _)| node).filter(|&node| downlink(node) < usual);
    let slower: BTreeSet<_> = slower.collect();
    for &Owed { node, height, .. } in arrives::missed(links, owed) {
        if heights.contains(&height) || slower.contains(&node) {
            breaches.push(format!("node {node} lost block {height}, which its line could carry"));
        }
    }

    let summary = if least_share.is_finite() {
        format!("delivered {:.0} % of what the mesh can carry", least_share * 100.0)
    } else {
        format!("{} slower nodes got what their lines could carry", slower.len())
    };
    let cases = slower.len() + usize::from(least_share.is_finite());
    finding(cases, breaches, summary, "the links carried all that was offered")
}

/// Blocks that came faster than the mesh could carry them. Deliveries are the median node's.
#[derive(Default)]
struct Backlog {
    heights: Vec<u64>,
    began: u64,
    /// How long the mesh needs for its blocks, and when it could have been through with them.
    work: u64,
    drained: u64,
    /// When all had been delivered, and the longest that one took.
    delivered: u64,
    longest_wait: u64,
    told_to_wait: bool,
}

impl Backlog {
    /// Whether faults struck one of its producers, or so many nodes that the median is another. A
    /// lack of cores is no such fault if the model has it.
    fn is_upset(&self, history: &History) -> bool {
        let during = self.began..self.drained;
        let limited = history.honest().filter(|(_, node)| node.has_limited_cores(&during));
        let are_most_limited = 2 * limited.count() > history.honest().count();
        let producers = self.heights.iter().map(|height| history.blocks[height].first().producer);
        BTreeSet::from_iter(producers).into_iter().any(|producer| {
            let struck = history.honest().filter(|&(id, node)| {
                (node.is_starved(&during) && !are_most_limited)
                    || !history.joined(producer, id, &during)
            });
            let producer = &history.nodes[&producer];
            (producer.is_starved(&during) && !producer.has_limited_cores(&during))
                || 3 * struck.count() > history.honest().count()
        })
    }

    /// The last block is allowed the usual deadline to cross the mesh.
    fn share_carried(&self) -> f64 {
        if self.delivered == u64::MAX {
            return 0.0;
        }
        self.work as f64
            / self.delivered.saturating_sub(self.began + DEADLINE).max(self.work) as f64
    }
}

/// The first block that a mostly starved mesh had kept waiting for too long when it took a later one,
/// with no refusal between them.
fn untold_while_starved(history: &History, owed: &[Owed]) -> Option<String> {
    owed.chunk_by(|a, b| a.height == b.height).find_map(|deliveries| {
        let Owed { height, call, .. } = deliveries[0];
        let delivered = median(deliveries.iter().map(Owed::delivered_at))?;
        let too_long = call.at + LONGEST_UNTOLD..delivered.min(history.end);
        let calls = history.blocks.range(height..).flat_map(|(_, block)| &block.calls);
        let mut calls = calls.filter(|later| later.producer == call.producer);
        let taken = calls.clone().find(|later| too_long.contains(&later.at))?;
        let waited = call.at..taken.at + 1;
        let starved =
            history.honest().filter(|(_, node)| node.is_starved(&waited) && node.runs(&waited));
        let is_untold = 2 * starved.count() > history.honest().count()
            && !calls.any(|later| later.outcome == Outcome::Refused && waited.contains(&later.at));
        is_untold.then(|| format!("block {height} waited for cores, and nobody was told to wait"))
    })
}

/// When a node that begins at `start` has done its work for a block. One thread does most of that, so
/// more than a core is of no use. Without a limit to its cores the work takes no time.
fn computed_by(history: &History, usage: &Usage, node: NodeId, size: u64, start: u64) -> u64 {
    let cores = &history.nodes[&node].cores;
    let (mut work, mut now) = (usage.cpu_ms_for(node, size) * MILLISECOND as f64, start);
    loop {
        let (past, coming) = cores.split_at(cores.partition_point(|&(at, _)| at <= now));
        let Some(&(_, Some(share))) = past.last() else { return now };
        let (share, until) = (share.min(1.0), coming.first().map_or(history.end, |&(at, _)| at));
        let room = share * until.saturating_sub(now) as f64;
        if work <= room {
            return now + (work / share) as u64;
        } else if coming.is_empty() {
            return history.end;
        }
        (work, now) = (work - room, until);
    }
}

fn backlogs(history: &History, links: &Links, usage: &Usage, owed: &[Owed]) -> Vec<Backlog> {
    let mut by_height = BTreeMap::<u64, Vec<&Owed>>::new();
    owed.iter().for_each(|delivery| by_height.entry(delivery.height).or_default().push(delivery));
    let mut blocks = Vec::from_iter(by_height);
    blocks.sort_by_key(|(height, _)| history.blocks[height].first().at);

    let mut backlogs = Vec::<Backlog>::new();
    // When the links could have been through with the blocks so far, had each come when it was due.
    let mut free_at = 0;
    for (height, deliveries) in blocks {
        let block = &history.blocks[&height];
        let offered = block.first().at;
        let due = history.due(height);
        let last = backlogs.pop_if(|backlog| offered < backlog.drained || due < free_at);
        let mut backlog = last.unwrap_or(Backlog { began: offered, ..Backlog::default() });

        let start = backlog.drained.max(block.signed().next().map_or(offered, |call| call.at));
        let overhead = overhead(history.worst_links(&(start..start + 1)).0);
        let carried =
            median(deliveries.iter().map(|delivery| links.carried_by(delivery, start, overhead)));
        let computed = median(deliveries.iter().map(|&&Owed { call, node, .. }| {
            let computed = |end| computed_by(history, usage, end, call.size, start);
            computed(call.producer).max(computed(node))
        }));
        let delivered = median(deliveries.iter().map(|delivery| delivery.delivered_at()));
        let through = carried.max(computed).unwrap_or(start).max(start);
        let delivered = delivered.unwrap_or(0);

        backlog.told_to_wait |= block.calls.iter().any(|call| call.outcome == Outcome::Refused);
        // A plan lets the run last for as long as the links need, but not for as long as the cores do.
        let allowed = ((through - backlog.began) as f64 / LEAST_SHARE) as u64 + DEADLINE;
        if computed > carried && delivered == u64::MAX && backlog.began + allowed > history.end {
            backlogs.push(backlog);
            continue;
        }
        free_at = free_at.max(due) + (through - start);
        backlog.heights.push(height);
        (backlog.work, backlog.drained) = (backlog.work + through - start, through);
        backlog.delivered = backlog.delivered.max(delivered);
        backlog.longest_wait = backlog.longest_wait.max(delivered.saturating_sub(offered));
        backlogs.push(backlog);
    }
    backlogs.retain(|backlog| backlog.heights.len() > 1 && backlog.work >= LEAST_BACKLOG);
    backlogs
}

pub(super) fn median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let middle = values.len() / 2;
    values.into_iter().nth(middle)
}
