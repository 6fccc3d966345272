//! `catch-up`: within 60 s of a start, resume or heal a node has the 64 blocks that were newest
//! then, as long as a reachable honest node holds them. Requests get bytes or an explicit error
//! within 5 s, and no gap is silent or passed off as a skip.

use std::ops::Range;

use super::finding;
use super::history::{Call, History, Node, SECOND};
use crate::plan::{Disk, NodeId};
use crate::record::{Answer, Fact};
use crate::report::Finding;

const WINDOW_BLOCKS: usize = 64;
const DEADLINE: u64 = 60 * SECOND;
const ANSWER_DEADLINE: u64 = 5 * SECOND;
/// For finding neighbours after a fault, and hearing what they have.
const TIME_TO_LINK: u64 = 2 * SECOND;

/// The finding, and how long the slowest recovery took in milliseconds.
pub(super) fn judge(history: &History) -> (Finding, Option<f64>) {
    let blocks: Vec<_> = history
        .blocks
        .keys()
        .filter_map(|&height| Some((height, history.established(height)?)))
        .collect();
    let blocks: Vec<_> =
        blocks.into_iter().filter(|(_, call)| history.is_honest(call.producer)).collect();
    let check = Check { history, blocks, steady: history.load_in_envelope() };
    let mut breaches = Vec::new();
    let mut recoveries = Vec::new();
    for (id, node) in history.honest() {
        let heals = history.partitions.iter().map(|(cut, _)| cut.end);
        for at in node
            .absences
            .iter()
            .map(|absence| absence.end)
            .chain(heals)
            .filter(|&at| at <= history.end)
        {
            recoveries.extend(check.recovery(id, node, at, &mut breaches));
        }
        breaches.extend(check.silent_gap(id, node));
        breaches.extend(check.false_skip(id, node));
    }
    breaches.extend(
        history.records.iter().filter_map(|record| check.bad_answer(record.at_us, &record.fact)),
    );

    let slowest = recoveries.iter().max().map(|&us| us as f64 / 1e3);
    let summary = format!(
        "{} recoveries, the slowest in {:.1} s",
        recoveries.len(),
        slowest.unwrap_or(0.0) / 1e3
    );
    (
        finding(
            recoveries.len(),
            breaches,
            summary,
            "no node came back to blocks that it had missed",
        ),
        slowest,
    )
}

struct Check<'a> {
    history: &'a History<'a>,
    /// The blocks that honest producers confirmed or honest nodes delivered, by rising height.
    blocks: Vec<(u64, Call)>,
    steady: bool,
}

impl Check<'_> {
    /// How long a node took from one moment to get the blocks that it lacked, if it lacked any and
    /// got them all.
    fn recovery(
        &self,
        id: NodeId,
        node: &Node,
        at: u64,
        breaches: &mut Vec<String>,
    ) -> Option<u64> {
        let allowed = at..at + DEADLINE;
        let (mut slowest, mut unfinished, mut overdue) = (None, false, Vec::new());
        for (height, call) in self.newest(at) {
            let delivered = node.delivered(height, node.disk_since(at));
            slowest = slowest.max(delivered.filter(|&seen| seen > at).map(|seen| seen - at));
            if delivered.is_some_and(|seen| seen <= allowed.end) {
                continue;
            }
            unfinished |= delivered.is_none();
            if allowed.end <= self.history.end
                && self.steady
                && self.history.way_in_envelope(call, id, &allowed)
                && self.is_retained(height, allowed.end)
                && self.has_holder(id, height, call, &allowed)
            {
                overdue.push(height);
            }
        }
        if let Some(newest) = overdue.first() {
            let (count, when) = (overdue.len(), self.history.when(at));
            breaches.push(format!(
                "node {id} still lacked {count} blocks, such as {newest}, 60 s after {when}"
            ));
        }
        slowest.filter(|_| !unfinished)
    }

    /// A block that a node, by the end of the run, has had a full minute to get or to give up on.
    fn silent_gap(&self, id: NodeId, node: &Node) -> Option<String> {
        let last_minute = self.history.end.checked_sub(DEADLINE)?..self.history.end;
        let disk = node.disk_since(last_minute.end);
        let (height, _) = self.blocks.iter().find(|&&(height, call)| {
            call.at <= last_minute.start
                && node.delivered(height, disk).is_none()
                && !node.gaps.name(height, disk)
                && !node.skips.name(height, disk)
                && self.blocks.iter().any(|&(later, call)| {
                    later >= height && self.has_holder(id, later, call, &last_minute)
                })
        })?;
        Some(format!("node {id} neither delivered block {height} nor reported it as a gap"))
    }

    /// A block that a node has called skipped and, given a full minute, has neither delivered nor
    /// called a gap. If every disk that had the block is lost, nobody can know that there was one.
    fn false_skip(&self, id: NodeId, node: &Node) -> Option<String> {
        let last_minute = self.history.end.checked_sub(DEADLINE)?..self.history.end;
        let disk = node.disk_since(last_minute.end);
        let (height, _) = self.blocks.iter().find(|&&(height, call)| {
            node.skips.name(height, disk)
                && node.delivered(height, disk).is_none()
                && !node.gaps.name(height, disk)
                && self.has_holder(id, height, call, &last_minute)
                && !(self.was_passed_over(node, height, disk)
                    && self.was_pruned_out_of_reach(id, height, call, disk))
        })?;
        Some(format!("node {id} called block {height} skipped"))
    }

    /// Whether an honest producer that did not have a block signed a later one, up to the next that
    /// a node delivered. To those who follow it, a producer beyond a partition looks just like one
    /// that is down and has skipped its turn.
    fn was_passed_over(&self, node: &Node, height: u64, disk: u64) -> bool {
        let later = self.history.blocks.range(height + 1..);
        let next = later.clone().find(|(later, _)| node.delivered(**later, disk).is_some());
        let next = next.map_or(u64::MAX, |(&next, _)| next);
        let calls = later.take_while(|(later, _)| **later <= next).flat_map(|it| it.1.signed());
        calls.filter(|call| self.history.is_honest(call.producer)).any(|call| {
            let producer = &self.history.nodes[&call.producer];
            producer.delivered(height, producer.disk_since(call.at)).is_none_or(|at| at > call.at)
        })
    }

    /// Whether a block had left the window before a node, with its present disk, was first in reach of
    /// a holder for long enough to hear of it. Then no inventory or header can tell it of the block.
    fn was_pruned_out_of_reach(&self, id: NodeId, height: u64, call: Call, disk: u64) -> bool {
        let returns = self.history.nodes.values().flat_map(|node| &node.absences);
        let heals = self.history.partitions.iter().map(|(cut, _)| cut);
        let earliest = call.at.max(disk);
        let moments = returns.chain(heals).map(|fault| fault.end).filter(|&at| at > earliest);
        !moments.chain([earliest]).any(|at| {
            let contact = at..at + TIME_TO_LINK;
            self.has_holder(id, height, call, &contact) && self.is_retained(height, contact.end)
        })
    }

    fn bad_answer(&self, at: u64, fact: &Fact) -> Option<String> {
        let &Fact::Fetched { node, height, took_us, answer } = fact else { return None };
        let call = self.blocks.iter().find(|(known, _)| *known == height).map(|(_, call)| *call);
        // A fault's record may trail the fault, so a broken call is the node's doing only if it ran
        // on for a while.
        let asked = at..at + took_us.min(ANSWER_DEADLINE) + SECOND;
        if !self.history.is_honest(node)
            || !self.history.runs(node, &asked)
            || asked.end > self.history.end
        {
            return None;
        }
        if answer == Answer::Nothing || took_us > ANSWER_DEADLINE {
            return Some(format!(
                "node {node} did not answer for block {height} at {}",
                self.history.when(at)
            ));
        }
        // A node that comes back must catch up before it denies that a block exists, and must not
        // be "still fetching" a damaged block for ever.
        let (started, _) =
            *self.history.nodes.get(&node)?.starts.iter().rfind(|(started, _)| *started <= at)?;
        let call = call.filter(|call| call.at + ANSWER_DEADLINE < started)?;
        let is_overdue =
            || at > started + DEADLINE && self.newest(started).any(|(newest, _)| newest == height);
        let wrong = match answer {
            Answer::Error(404) => "denied that there is a",
            Answer::Error(503) if is_overdue() => "was still fetching",
            _ => return None,
        };
        self.has_holder(node, height, call, &(started..at))
            .then(|| format!("node {node} {wrong} block {height} at {}", self.history.when(at)))
    }

    /// The blocks that a node must get if it comes back at a time.
    fn newest(&self, at: u64) -> impl Iterator<Item = (u64, Call)> {
        self.blocks.iter().rev().copied().filter(move |(_, call)| call.at <= at).take(WINDOW_BLOCKS)
    }

    /// Whether nodes may be expected still to keep a block at a time. A later one takes a place in the
    /// window as soon as it is signed, even if its producer dies before anybody has all of it.
    fn is_retained(&self, height: u64, at: u64) -> bool {
        let is_out = |call: &Call| call.at <= at && self.history.is_honest(call.producer);
        let later = self.history.blocks.range(height..).skip(1);
        let honest = later.filter(|(_, block)| block.signed().any(is_out)).count();
        honest + self.history.hostile_turns(height, at) < self.history.retain_blocks
    }

    /// Whether some honest node has a block undamaged, and can be reached from a node all through a
    /// time.
    fn has_holder(&self, id: NodeId, height: u64, call: Call, during: &Range<u64>) -> bool {
        let holds = |(holder, node): (NodeId, &Node)| {
            let disk = node.disk_since(during.start);
            let signed = (holder == call.producer && call.at >= disk).then_some(call.at);
            let since =
                signed.or(node.delivered(height, disk)).filter(|&since| since <= during.start);
            let damaged =
                |since| node.starts.iter().any(|&(at, disk)| disk == Disk::Damaged && at > since);
            since.is_some_and(|since| !damaged(since)) && self.history.joined(holder, id, during)
        };
        self.history.runs(id, during) && self.history.honest().any(holds)
    }
}
