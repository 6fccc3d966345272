//! `catch-up`: within 60 s of a start, resume or heal a node has the 64 blocks that were newest
//! then, as long as a reachable honest node holds them. Requests get bytes or an explicit error
//! within 5 s, and no gap is silent. [`watermark`] finds those that are false.

use super::history::{Call, History, Node, SECOND};
use super::{finding, watermark};
use crate::plan::NodeId;
use crate::record::{Answer, Fact};
use crate::report::Finding;

const WINDOW_BLOCKS: usize = 64;
pub(super) const DEADLINE: u64 = 60 * SECOND;
const ANSWER_DEADLINE: u64 = 5 * SECOND;
/// A client that follows the log has seen an event this long after it was recorded.
const TIME_TO_READ: u64 = 2 * SECOND;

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
    let mut breaches = watermark::breaches(history);
    let mut recoveries = Vec::new();
    for (id, node) in history.honest() {
        for at in check.returns(node) {
            recoveries.extend(check.recovery(id, node, at, &mut breaches));
        }
        breaches.extend(check.silent_gap(id, node));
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
                && (self.steady || self.history.load_in_envelope_during(&allowed))
                && self.history.way_in_envelope(call, id, &allowed)
                && self.history.must_keep(id, height, allowed.end)
                && self.history.has_holder(id, height, call, &allowed)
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

    /// A block that a node has neither delivered nor called a gap by the end of the run, although its
    /// watermark has passed the block or it has had a full minute to get it.
    fn silent_gap(&self, id: NodeId, node: &Node) -> Option<String> {
        let (history, end) = (self.history, self.history.end);
        let (disk, last_minute) = (node.disk_since(end), end.saturating_sub(DEADLINE)..end);
        let read = end.saturating_sub(TIME_TO_READ);
        let gone = node.gone.iter().filter(|(at, _)| (disk..read).contains(at));
        let gone = gone.map(|&(_, height)| height).max().filter(|_| node.runs(&(read..end)));
        let has = |height| node.delivered(height, disk);
        // A window's worth of deliveries has passed whatever is below them.
        let older = |height: &u64| has(*height).is_some_and(|at| at <= last_minute.start);
        let passed = history.blocks.keys().rev().copied().filter(older);
        let counted = passed.filter(|&height| history.retention.counts(height, last_minute.start));
        let passed =
            counted.clone().nth(history.retain_blocks - 1).filter(|_| node.runs(&last_minute));
        // But it waits for a young block, and must fetch it, unless those deliveries leave the tail no room.
        let smallest = |height| history.blocks[&height].signed().map(|call| call.size).min();
        let sizes = counted.map(|height| (height, smallest(height).unwrap_or(0)));
        let crowded_out = passed.min(history.tail.overflow(sizes));
        let young_from = read.saturating_sub(u64::from(history.retain_seconds) * SECOND);
        let (height, _) = self.blocks.iter().find(|&&(height, call)| {
            let was_in_reach = || {
                call.at <= last_minute.start
                    && history.must_keep(id, height, end)
                    && self.history.has_holder(id, height, call, &last_minute)
            };
            let passed = if call.at <= young_from { passed } else { crowded_out };
            has(height).is_none()
                && node.gap(height, disk).is_none()
                && if Some(height) <= gone.max(passed) {
                    !self.may_be_excluded(height, call)
                } else {
                    was_in_reach()
                }
        })?;
        Some(format!("node {id} neither delivered block {height} nor reported it as a gap"))
    }

    /// Whether a sole producer may have signed that a height has no block: it lost its disk, and
    /// had not got the block back when it signed the next.
    fn may_be_excluded(&self, height: u64, call: Call) -> bool {
        let (blocks, producer) = (&self.history.blocks, &self.history.nodes[&call.producer]);
        let mut later = blocks.range(height + 1..).flat_map(|(_, block)| block.signed());
        blocks.values().all(|block| block.first().producer == call.producer)
            && later.any(|next| {
                let disk = producer.disk_since(next.at);
                disk > blocks[&height].first().at
                    && producer.delivered(height, disk).is_none_or(|at| at > next.at)
            })
    }

    fn bad_answer(&self, at: u64, fact: &Fact) -> Option<String> {
        let &Fact::Fetched { node, height, took_us, answer } = fact else { return None };
        let call = self.blocks.iter().find(|(known, _)| *known == height).map(|(_, call)| *call);
        // A fault's record may trail the fault, so a broken call is the node's doing only if it ran
        // on for a while.
        let asked = at..at + took_us.min(ANSWER_DEADLINE) + SECOND;
        if !self.history.is_honest(node) || !self.history.runs(node, &asked) {
            return None;
        }
        if answer == Answer::Nothing || took_us > ANSWER_DEADLINE {
            let when = self.history.when(at);
            let is_cut_short = (at..asked.end).contains(&self.history.end);
            return (!is_cut_short)
                .then(|| format!("node {node} did not answer for block {height} at {when}"));
        }
        // A node that comes back must catch up before it denies that a block exists, and must not
        // be "still fetching" a damaged block for ever.
        let call = call?;
        let returns = self.returns(self.history.nodes.get(&node)?);
        let mut returns = returns.filter(|&back| call.at + ANSWER_DEADLINE < back && back <= at);
        let is_overdue =
            |back| at > back + DEADLINE && self.newest(back).any(|(newest, _)| newest == height);
        let wrong = returns.find_map(|back| {
            let wrong = match answer {
                Answer::Error(404) => "denied that there is a",
                Answer::Error(503) if is_overdue(back) => "was still fetching",
                _ => return None,
            };
            self.history.has_holder(node, height, call, &(back..at)).then_some(wrong)
        })?;
        Some(format!("node {node} {wrong} block {height} at {}", self.history.when(at)))
    }

    /// Each start or resume of a node, and each heal.
    fn returns(&self, node: &Node) -> impl Iterator<Item = u64> {
        let heals = self.history.partitions.iter().map(|(cut, _)| cut.end);
        let returns = node.absences.iter().map(|absence| absence.end).chain(heals);
        returns.filter(|&at| at <= self.history.end)
    }

    /// The blocks that a node must get if it comes back at a time.
    fn newest(&self, at: u64) -> impl Iterator<Item = (u64, Call)> {
        self.blocks.iter().rev().copied().filter(move |(_, call)| call.at <= at).take(WINDOW_BLOCKS)
    }
}
