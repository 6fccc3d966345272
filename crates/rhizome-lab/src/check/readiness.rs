//! What a node says of itself. `up-to-date`: it says "ready" or 404 only if it has what was confirmed,
//! or where finality is the host's, what is [widely held](super::host_finality).
//! `ready`: it does say "ready", or never saying so would keep the first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rhizome_mesh::Finality;

use super::history::{History, MILLISECOND, Node, SECOND, overlap};
use super::host_finality::widely_held;
use super::{catch_up, finding};
use crate::plan::NodeId;
use crate::record::{Answer, Fact};
use crate::report::Finding;

/// No node knows of a cut at once. So a node may be ready for 5 s without a confirmed block, and a probe may take
/// a little longer to see that it no longer is.
const STALE_FOR: u64 = 5 * SECOND + 100 * MILLISECOND;
/// A node must notice a longer pause than this, and then has no such allowance.
const LONG_PAUSE: u64 = SECOND;

/// What a node said of its readiness all through a time.
struct Answers<'a> {
    during: Range<u64>,
    not_ready: Option<&'a str>,
    damaged: &'a [u64],
}

/// The findings for `up-to-date` and `ready`.
pub(super) fn judge(history: &History) -> (Finding, Finding) {
    let check = Check::new(history);
    let (mut falsehoods, mut refusals) = (Vec::new(), Vec::new());
    let (mut probed_us, mut ready_us) = (0, 0);
    for (id, _) in history.honest() {
        let Some(all) = check.answers.get(&id) else { continue };
        let mut denials = check.denials.get(&id).into_iter().flatten();
        let denial = denials.find_map(|(height, call)| check.false_denial(id, *height, call));
        let ready = all.iter().find_map(|answers| check.false_ready(id, answers));
        falsehoods
            .extend(denial.into_iter().chain(ready).map(|breach| format!("node {id} {breach}")));
        refusals.extend(check.refusal(all).map(|breach| format!("node {id} {breach}")));
        for Answers { during, not_ready, .. } in all {
            probed_us += during.end - during.start;
            ready_us += if not_ready.is_none() { during.end - during.start } else { 0 };
        }
    }
    let (nodes, confirmed) =
        (check.answers.len(), check.needed.chunk_by(|a, b| a.0 == b.0).count());
    let summary = format!("{nodes} nodes, against {confirmed} {} blocks", check.standard());
    let share = format!("for {:.1} % of the time", 100.0 * ready_us as f64 / probed_us as f64);
    (
        finding(
            nodes.min(confirmed),
            falsehoods,
            summary,
            "no node was probed for a confirmed block",
        ),
        finding(nodes, refusals, share, "no node was probed"),
    )
}

struct Check<'a> {
    history: &'a History<'a>,
    answers: BTreeMap<NodeId, Vec<Answers<'a>>>,
    /// Each node's 404s: the height, and the time of the call.
    denials: BTreeMap<NodeId, Vec<(u64, Range<u64>)>>,
    /// When a client first had an honest producer's confirmation of each height.
    confirmed: BTreeMap<u64, u64>,
    /// The heights that a ready node must have, each with a time during which that is so.
    needed: Vec<(u64, Range<u64>)>,
    /// When each node reported each dispute.
    disputes: BTreeMap<(NodeId, u64), Vec<u64>>,
    producers: BTreeSet<NodeId>,
}

impl<'a> Check<'a> {
    fn new(history: &'a History<'a>) -> Self {
        let mut check = Self {
            history,
            answers: BTreeMap::new(),
            denials: BTreeMap::new(),
            confirmed: BTreeMap::new(),
            needed: Vec::new(),
            disputes: BTreeMap::new(),
            producers: BTreeSet::new(),
        };
        for record in history.records.iter().filter(|record| record.at_us <= history.end) {
            check.add(record.at_us, &record.fact);
        }
        check.needed = match history.finality {
            Finality::Witnesses => {
                check.confirmed.iter().map(|(&height, &at)| (height, at..u64::MAX)).collect()
            }
            Finality::Host => {
                let heights = history.blocks.keys().copied();
                let is_honest =
                    |height: &u64| history.is_honest(history.blocks[height].first().producer);
                let times = |height| {
                    widely_held(history, height).into_iter().map(move |time| (height, time))
                };
                heights.filter(is_honest).flat_map(times).collect()
            }
        };
        check
    }

    fn add(&mut self, at: u64, fact: &'a Fact) {
        if let Fact::Probed { node, .. } | Fact::Stopped { node, .. } | Fact::Paused { node } = fact
            && let Some(last) = self.answers.get_mut(node).and_then(|all| all.last_mut())
        {
            last.during.end = last.during.end.min(at);
        }
        match fact {
            Fact::Probed { node, not_ready, damaged } => {
                let (during, not_ready) = (at..self.history.end, not_ready.as_deref());
                let answers = Answers { during, not_ready, damaged };
                self.answers.entry(*node).or_default().push(answers);
            }
            &Fact::Denied { node, height, took_us }
            | &Fact::Fetched { node, height, took_us, answer: Answer::Error(404) } => {
                self.denials.entry(node).or_default().push((height, at..at + took_us));
            }
            &Fact::Confirmed { node, height } if self.history.is_honest(node) => {
                self.confirmed.entry(height).or_insert(at);
            }
            &Fact::Disputed { node, height, .. } => {
                self.disputes.entry((node, height)).or_default().push(at);
            }
            Fact::PositionGiven { producers } => self.producers.extend(producers),
            &Fact::Published { node, .. } => _ = self.producers.insert(node),
            _ => {}
        }
    }

    fn false_ready(&self, id: NodeId, answers: &Answers) -> Option<String> {
        let Answers { during, not_ready: None, damaged } = answers else { return None };
        let back = last_return(&self.history.nodes[&id], during.start);
        self.needed.iter().find_map(|&(height, Range { start: confirmed, end })| {
            // A node only gains blocks meanwhile, and its window only moves on. So the first moment decides.
            let at = during.start.max(if confirmed < back { back } else { confirmed + STALE_FOR });
            let lacks = self.lacks(id, height, at)
                || (damaged.contains(&height) && self.history.retention.keeps(height, at));
            (lacks && at < end && (at == during.start || at < during.end)).then(|| {
                format!("was ready without {}", self.describe((height, confirmed), at, back))
            })
        })
    }

    /// A node can take its time over a request, so a 404 has no allowance.
    fn false_denial(&self, id: NodeId, height: u64, call: &Range<u64>) -> Option<String> {
        let back = last_return(&self.history.nodes[&id], call.start);
        if let Some(&confirmed) = self.confirmed.get(&height).filter(|&&at| at < call.start) {
            let block = self.describe((height, confirmed), call.start, back);
            return Some(format!("answered 404 for {block}"));
        }
        let mut missed = self.confirmed.iter().filter(|&(_, &confirmed)| confirmed < back);
        let (&missed, &confirmed) =
            missed.find(|&(&missed, _)| self.lacks(id, missed, call.end))?;
        Some(format!(
            "answered 404 before it had {}",
            self.describe((missed, confirmed), call.end, back)
        ))
    }

    /// Whether a height is in the window, and the node's disk has no delivery, gap or dispute for it.
    fn lacks(&self, id: NodeId, height: u64, at: u64) -> bool {
        let node = &self.history.nodes[&id];
        let disk = node.disk_since(at);
        let disputes = self.disputes.get(&(id, height)).into_iter().flatten().copied();
        let mut events = disputes.chain(node.delivered(height, disk)).chain(node.gap(height, disk));
        self.history.retention.keeps(height, at) && !events.any(|seen| (disk..=at).contains(&seen))
    }

    fn describe(&self, (height, confirmed): (u64, u64), at: u64, back: u64) -> String {
        let since = if confirmed < back { ", before its return" } else { "" };
        let [at, confirmed] = [at, confirmed].map(|time| self.history.when(time));
        format!("block {height} at {at}, {} at {confirmed}{since}", self.standard())
    }

    /// What makes a block one that a ready node must have.
    fn standard(&self) -> &str {
        match self.history.finality {
            Finality::Witnesses => "confirmed",
            Finality::Host => "widely held",
        }
    }

    /// The first time that a node was not ready and had to be.
    fn refusal(&self, all: &[Answers]) -> Option<String> {
        let history = self.history;
        let mut after_ready = all.iter().skip_while(|answers| answers.not_ready.is_some());
        let lapse =
            after_ready.find_map(|answers| Some((answers.during.start, answers.not_ready?)));
        if let Some((at, reason)) = lapse.filter(|&(at, _)| self.is_faultless(at)) {
            return Some(format!("was not ready at {}, with no fault: {reason}", history.when(at)));
        }
        let goes_on = |a: &Answers, b: &Answers| {
            a.during.end == b.during.start && a.not_ready.is_some() == b.not_ready.is_some()
        };
        all.chunk_by(goes_on).find_map(|stretch| {
            let unready = stretch[0].during.start..stretch[stretch.len() - 1].during.end;
            let changes = self.changes().filter(|at| unready.contains(at));
            let calm = changes.chain([unready.start]).map(|at| at..at + catch_up::DEADLINE);
            let calm =
                calm.filter(|calm| calm.end <= unready.end).find(|calm| self.is_calm(calm))?;
            let reason = stretch.iter().rfind(|last| last.during.start <= calm.end)?.not_ready?;
            Some(format!("was still not ready 60 s after {}: {reason}", history.when(calm.start)))
        })
    }

    /// Whether nothing has gone wrong until a time, and nobody is hostile but up to a third of the producers.
    fn is_faultless(&self, until: u64) -> bool {
        let (history, so_far) = (self.history, 0..until);
        let mut hostile = history.nodes.keys().filter(|&&id| history.is_hostile(id));
        !history.has_faults(&so_far)
            && history.all_in_envelope(&so_far)
            && 3 * hostile.clone().count() <= self.producers.len()
            && hostile.all(|id| self.producers.contains(id))
    }

    /// Whether no fault begins or ends during a time, no partition is in force, and most members and most
    /// producers are honest and up. Of two producers that are up, one may be hostile.
    fn is_calm(&self, during: &Range<u64>) -> bool {
        let history = self.history;
        let is_up = |&&id: &&NodeId| history.runs(id, during);
        let serves = |id: &&NodeId| is_up(id) && !history.is_hostile(**id);
        let (all, honest) = (self.producers.len(), self.producers.iter().filter(serves).count());
        let is_pair = all == 2 && honest == 1 && self.producers.iter().all(|id| is_up(&id));
        !self.changes().any(|at| during.start < at && at < during.end)
            && !history.partitions.iter().any(|(cut, _)| overlap(cut, during))
            && history.all_in_envelope(during)
            && 2 * history.nodes.keys().filter(serves).count() > history.nodes.len()
            && (2 * honest > all || is_pair)
    }

    /// When any fault began or ended.
    fn changes(&self) -> impl Iterator<Item = u64> {
        let cuts = self.history.partitions.iter().map(|(cut, _)| cut);
        let absences = self.history.nodes.values().flat_map(|node| &node.absences);
        cuts.chain(absences).flat_map(|fault| [fault.start, fault.end])
    }
}

/// When a node last started, or resumed after a long pause.
fn last_return(node: &Node, at: u64) -> u64 {
    let long = node.absences.iter().filter(|absence| absence.end - absence.start > LONG_PAUSE);
    let returns = long.map(|absence| absence.end).chain(node.starts.iter().map(|start| start.0));
    returns.filter(|&back| back <= at).max().unwrap_or(0)
}
