//! `deadline`: the times that hold where `on-time` does not, for blocks that are larger or more frequent
//! than its envelope allows.
//!
//! A scenario may state an aim for the p99 of all owed deliveries, and then none of them may take longer
//! than `on-time` allows any. That bound holds without an aim too, wherever the load is all that is unusual.

use std::collections::BTreeMap;

use super::arrives::Links;
use super::history::{History, MILLISECOND};
use super::owed::{DEADLINE, Owed};
use super::stable::{LEAST_SHARE, overhead};
use super::{finding, spread};
use crate::record::Fact;
use crate::report::Finding;

pub(super) fn judge(history: &History, links: &Links, owed: &[Owed]) -> Finding {
    let aim_ms = history.records.iter().find_map(|record| match record.fact {
        Fact::Aimed { p99_ms } => Some(p99_ms),
        _ => None,
    });
    let judged = match aim_ms {
        Some(_) => owed.iter().collect(),
        None => unexcused(history, links, owed),
    };

    let mut breaches = Vec::new();
    let mut summary = format!("{} deliveries", judged.len());
    let regular = judged.iter().filter(|delivery| !delivery.graced);
    if let Some(times) = spread(regular.map(|delivery| delivery.ms)) {
        match aim_ms {
            Some(aim) if times.p99 > aim => {
                breaches.push(format!("p99 is {:.0} ms, and the aim {aim:.0}", times.p99));
            }
            Some(aim) => summary += &format!(", p99 {:.0} ms of {aim:.0}", times.p99),
            None => summary += &format!(" outside the envelope, the slowest {:.0} ms", times.max),
        }
    }
    for &delivery @ &Owed { node, height, ms, .. } in &judged {
        if !delivery.happened() {
            breaches.push(format!("node {node} never delivered block {height}"));
        } else if ms > delivery.longest_ms() {
            breaches.push(format!("node {node} took {ms:.0} ms for block {height}"));
        }
    }
    finding(judged.len(), breaches, summary, "no aim, and no easy delivery outside the envelope")
}

/// The deliveries outside the envelope that have no reason to be slow: nothing has disturbed the run, and the way to
/// their node has never been a deadline behind, at the rate that `stable` asks for. `arrives` judges the missing ones.
fn unexcused<'a>(history: &History, links: &Links, owed: &'a [Owed]) -> Vec<&'a Owed> {
    let mut in_order = Vec::from_iter(owed);
    in_order.sort_by_key(|delivery| delivery.call.at);
    let (mut free_at, mut behind_from) = (BTreeMap::new(), BTreeMap::new());
    for &delivery @ Owed { node, call, .. } in &in_order {
        let loss = history.worst_links(&(call.at..call.at)).0;
        let free_at = free_at.entry(node).or_insert(0);
        *free_at = links.carried_by(delivery, call.at.max(*free_at), overhead(loss) / LEAST_SHARE);
        if *free_at > call.at + DEADLINE {
            behind_from.entry(node).or_insert(call.at);
        }
    }
    in_order.retain(|&delivery @ Owed { node, call, .. }| {
        let run = history.busy_time().start..call.at + delivery.longest_ms() as u64 * MILLISECOND;
        !delivery.promised
            && delivery.happened()
            && behind_from.get(node).is_none_or(|&from| from > run.end)
            && !history.has_faults(&run)
            && !history.is_disturbed(call.producer, *node, &run)
            && [call.producer, *node].iter().all(|end| !history.nodes[end].has_limited_cores(&run))
    });
    in_order
}
