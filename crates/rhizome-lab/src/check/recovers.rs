//! `recovers`: once a disturbance of lines, loss, load or CPU has ended, a block published 6 s later
//! or more is on time. If the publisher has a backlog, that drains as `stable` says, and the 6 s
//! count from its end.
//!
//! Records show changes, and no usual state. A change for the worse begins a disturbance, and any
//! other change ends one. The blocks between an ending and the next change are judged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::arrives::Links;
use super::history::{CLIENT_JITTER, History, MILLISECOND, SECOND, overlap};
use super::on_time::{self, P99_MS};
use super::owed::{DEADLINE, Owed, had_to_refuse};
use super::stable::{LEAST_SHARE, median, overhead};
use super::{finding, spread};
use crate::record::Fact;
use crate::report::Finding;

const RECOVERY: u64 = 6 * SECOND;

/// A moment at which lines, loss, load or CPU changed.
pub(super) struct Change {
    at: u64,
    ends_a_disturbance: bool,
    /// When the mesh must have recovered from what came before.
    recovered: u64,
}

/// Every change, in order.
pub(super) fn changes(history: &History, links: &Links, owed: &[Owed]) -> Vec<Change> {
    let backlog = Backlog::new(history, links, owed);
    let mut moments = BTreeMap::<u64, bool>::new();
    // Each overload is a disturbance that ends at once.
    let instants = history.overloads().chain(due_refusals(history)).map(|at| (at, true));
    for (at, is_ending) in changes_of_conditions(history).chain(instants) {
        *moments.entry(at).or_default() |= is_ending;
    }
    let change = |(at, ends_a_disturbance)| Change {
        at,
        ends_a_disturbance,
        recovered: backlog.end(at).saturating_add(RECOVERY),
    };
    moments.into_iter().map(change).collect()
}

/// Takes out of `on-time` the deliveries that may still be recovering from a time outside the
/// envelope.
pub(super) fn excuse_aftermath(history: &History, changes: &[Change], owed: &mut [Owed]) {
    for Owed { node, call, promised, .. } in owed.iter_mut().filter(|delivery| delivery.promised) {
        let recent = changes.iter().find(|change| (change.at..change.recovered).contains(&call.at));
        if let Some(change) = recent {
            let since = change.at.saturating_sub(1)..call.at;
            *promised = history.way_in_envelope(*call, *node, &since)
                && history.loss_in_envelope([call.producer, *node], &since);
        }
    }
}

/// Takes out of `on-time` the deliveries around each overload, unless the whole run's load is inside
/// the envelope.
pub(super) fn excuse_overloads(history: &History, changes: &[Change], owed: &mut [Owed]) {
    if history.load_in_envelope() {
        return;
    }
    let overloads = BTreeSet::from_iter(history.overloads());
    let overloads = changes.iter().filter(|change| overloads.contains(&change.at));
    let around = Vec::from_iter(
        overloads.map(|change| change.at.saturating_sub(DEADLINE)..change.recovered),
    );
    for delivery in owed {
        let offered = history.due(delivery.height)..delivery.call.at;
        delivery.promised &= !around.iter().any(|overload| overlap(overload, &offered));
    }
}

/// The finding, and the deliveries that were judged after each disturbance that broke the promise.
pub(super) fn judge(history: &History, changes: &[Change], owed: &[Owed]) -> (Finding, Vec<Owed>) {
    let mut culprits = Vec::new();
    let (mut judged, mut slowest_ms, mut breaches) = (0, 0.0_f64, Vec::new());
    let waits = waits(history);
    let mut recovered = 0;
    for (index, change) in changes.iter().enumerate() {
        recovered = change.recovered.max(recovered);
        let next = changes.get(index + 1).map_or(u64::MAX, |next| next.at);
        let calm = recovered..next.saturating_sub(DEADLINE);
        if !change.ends_a_disturbance || calm.is_empty() {
            continue;
        }
        let deliveries = deliveries_due(history, owed, &calm);
        judged += deliveries.len();
        slowest_ms = deliveries.iter().map(|delivery| delivery.ms).fold(slowest_ms, f64::max);

        let mut found = late_blocks(&deliveries);
        if found.is_empty() {
            found = on_time::breaches(history, &deliveries);
        }
        // A client that is still refused makes no calls for later blocks, so none of those is owed.
        let still_waiting =
            waits.iter().filter(|(_, wait)| wait.contains(&(calm.start + DEADLINE)));
        for &(height, _) in still_waiting {
            let moment = calm.start..calm.start + DEADLINE;
            let is_held_up = |delivery: &&Owed| {
                delivery.height == height && is_in_envelope(history, delivery, &moment)
            };
            if let Some(delivery) = owed.iter().find(is_held_up).filter(|_| moment.end <= next) {
                culprits.push(*delivery);
                found.push(format!("the publisher still waited with block {height}"));
            }
        }
        culprits.extend(deliveries.iter().filter(|_| !found.is_empty()));
        let ended = history.when(change.at);
        breaches.extend(
            found.iter().map(|breach| format!("after the disturbance until {ended}, {breach}")),
        );
    }
    let summary =
        format!("{judged} deliveries after a disturbance, the slowest {slowest_ms:.0} ms");
    let untried = "no block was owed 6 s after a disturbance had ended";
    (finding(judged, breaches, summary, untried), culprits)
}

/// The deliveries inside the envelope of the blocks that were due during a time. Their clocks start
/// when the block was due, so that a backlog which fails to drain makes them late.
fn deliveries_due(history: &History, owed: &[Owed], calm: &Range<u64>) -> Vec<Owed> {
    let judged = |delivery: &Owed| {
        let (due, call) = (history.due(delivery.height), delivery.call);
        let is_judged = calm.contains(&due)
            && !delivery.graced
            && is_in_envelope(history, delivery, &(due..call.at + DEADLINE));
        let held_up = history.blocks[&delivery.height].first().at - due;
        let ms = delivery.ms + held_up as f64 / MILLISECOND as f64;
        is_judged.then_some(Owed { ms, promised: true, ..*delivery })
    };
    owed.iter().filter_map(judged).collect()
}

fn is_in_envelope(history: &History, &Owed { call, node, .. }: &Owed, during: &Range<u64>) -> bool {
    history.joined(call.producer, node, during)
        && history.way_in_envelope(call, node, during)
        && history.loss_in_envelope([call.producer, node], during)
}

/// Each block must be on time by itself, however many others are.
fn late_blocks(deliveries: &[Owed]) -> Vec<String> {
    let late = |block: &[Owed]| {
        let (height, p99) =
            (block[0].height, spread(block.iter().map(|delivery| delivery.ms))?.p99);
        if p99.is_infinite() {
            return Some(format!("block {height} never reached some nodes"));
        }
        (p99 > P99_MS).then(|| format!("block {height} took {p99:.0} ms at p99"))
    };
    deliveries.chunk_by(|a, b| a.height == b.height).filter_map(late).collect()
}

/// When the lines, the loss or the nodes changed, and whether that ended a disturbance.
fn changes_of_conditions(history: &History) -> impl Iterator<Item = (u64, bool)> {
    let (mut links, mut caps, mut shared) = (None, BTreeMap::new(), BTreeMap::new());
    history.records.iter().filter_map(move |record| {
        let is_worse = match record.fact {
            Fact::Links { loss, burst_ms } => {
                let before = links.replace((loss, burst_ms))?;
                loss >= before.0 && burst_ms >= before.1 && (loss, burst_ms) != before
            }
            Fact::Capped { node, caps: now } => {
                let before = caps.insert(node, now)?;
                now.uplink_mbit <= before.uplink_mbit
                    && now.downlink_mbit <= before.downlink_mbit
                    && now != before
            }
            Fact::Bottleneck { ref name, mbit, .. } => mbit < shared.insert(name, mbit)?,
            Fact::Starved { starved, .. } => starved,
            Fact::Paused { .. } | Fact::Partitioned { .. } => true,
            // A kill is over at once, whether or not the node returns.
            Fact::Stopped { .. } | Fact::Started { .. } | Fact::Resumed { .. } | Fact::Healed => {
                false
            }
            _ => return None,
        };
        Some((record.at_us, !is_worse))
    })
}

/// When a producer refused a call as the promises demand, for want of a quorum for example. Whatever
/// caused that had not ended yet.
fn due_refusals(history: &History) -> impl Iterator<Item = u64> {
    history.honest_heights().flat_map(move |height| {
        let calls = history.blocks[&height].calls.iter();
        calls.filter(move |call| had_to_refuse(history, height, call)).map(|call| call.at)
    })
}

/// The heights that a publisher had to wait with: from when each was due until the producer took it.
fn waits(history: &History) -> Vec<(u64, Range<u64>)> {
    let wait = |height| {
        let taken = history.blocks[&height].signed().next().map_or(history.end, |call| call.at);
        let due = history.due(height);
        (due + CLIENT_JITTER < taken).then_some((height, due..taken))
    };
    history.honest_heights().filter_map(wait).collect()
}

/// The blocks that the publisher had to wait with, and those that the mesh had yet to carry.
struct Backlog<'a> {
    history: &'a History<'a>,
    links: &'a Links<'a>,
    waits: Vec<(u64, Range<u64>)>,
    /// When each block was due, when the median node had it, and its deliveries. In order.
    blocks: Vec<(u64, u64, &'a [Owed])>,
}

impl<'a> Backlog<'a> {
    fn new(history: &'a History<'a>, links: &'a Links<'a>, owed: &'a [Owed]) -> Self {
        let block = |deliveries: &'a [Owed]| {
            let delivered = median(deliveries.iter().map(Owed::delivered_at))?;
            Some((history.due(deliveries[0].height), delivered, deliveries))
        };
        let mut blocks =
            Vec::from_iter(owed.chunk_by(|a, b| a.height == b.height).filter_map(block));
        blocks.sort_by_key(|&(due, ..)| due);
        Self { history, links, waits: waits(history), blocks }
    }

    /// When the backlog that a change leaves was gone, or should have been if that is sooner.
    fn end(&self, change: u64) -> u64 {
        let waits = || self.waits.iter().map(|(_, wait)| wait).filter(|wait| wait.end > change);
        if waits().next().is_none() {
            return change;
        }
        let allowed = self.drained_by(change);
        let waited = waits().filter(|wait| wait.start <= allowed).map(|wait| wait.end).max();
        waited.map_or(change, |waited| waited.min(allowed))
    }

    /// When a mesh that carries what `stable` requires is through with the blocks that it has not
    /// delivered at a time, and with those that fall due meanwhile.
    fn drained_by(&self, from: u64) -> u64 {
        let mut free_at = from.max(self.history.busy_time().start);
        for &(due, _, deliveries) in self.blocks.iter().filter(|block| block.1 > from) {
            if due > free_at {
                break;
            }
            let loss = self.history.worst_links(&(free_at..free_at)).0;
            let through =
                |delivery| self.links.carried_by(delivery, free_at, overhead(loss) / LEAST_SHARE);
            free_at = median(deliveries.iter().map(through)).unwrap_or(free_at);
        }
        free_at + DEADLINE
    }
}
