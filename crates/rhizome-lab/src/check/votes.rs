//! `votes`: a client gets only votes that were sent, with their bytes, and none twice. Where the scenario has an aim,
//! 99 % of those that are owed arrive within their one-way delay plus that.
//!
//! A vote is owed, even if its node refused it, unless either end was away within [`MARGIN_US`] of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{finding, spread};
use crate::plan::NodeId;
use crate::record::{Fact, Record};
use crate::report::{Finding, VoteFigures};

/// About the time for a node to start, and for others to find it again.
const MARGIN_US: u64 = 2_000_000;

/// When each node was stopped or paused, and under `None` when there was a partition.
fn absences(records: &[Record]) -> Vec<(Option<NodeId>, Range<u64>)> {
    let mut all: Vec<(_, Range<u64>)> = Vec::new();
    for Record { at_us, fact } in records {
        let (who, is_away) = match *fact {
            Fact::Stopped { node, .. } | Fact::Paused { node } => (Some(node), true),
            Fact::Started { node, .. } | Fact::Resumed { node } => (Some(node), false),
            Fact::Partitioned { .. } => (None, true),
            Fact::Healed => (None, false),
            _ => continue,
        };
        if is_away {
            all.push((who, at_us.saturating_sub(MARGIN_US)..u64::MAX));
        } else {
            for (_, span) in all.iter_mut().filter(|(absent, _)| *absent == who) {
                span.end = span.end.min(at_us + MARGIN_US);
            }
        }
    }
    all
}

/// `None` if the run had no votes.
pub(super) fn judge(records: &[Record]) -> Option<(VoteFigures, Finding)> {
    let (mut sent, mut refused, mut aim) = (BTreeMap::new(), 0, None);
    for record in records {
        match record.fact {
            Fact::Voted { node, number, accepted, to } => {
                sent.insert((node, number), (record.at_us, to));
                refused += usize::from(!accepted);
            }
            Fact::VotesAimed { p99_ms } => aim = Some(p99_ms),
            _ => {}
        }
    }
    sent.first_key_value()?;

    let absences = absences(records);
    let (mut first, mut later, mut breaches) = (Vec::new(), Vec::new(), Vec::new());
    for record in records {
        let Fact::VotesHeard { node, from, one_way_us, ref arrivals, wrong } = record.fact else {
            continue;
        };
        let mut breach = |what| breaches.push(format!("node {node} got {what} from node {from}"));
        if wrong > 0 {
            breach(format!("{wrong} votes with wrong bytes"));
        }
        let is_for_node = |to: Option<NodeId>| to.map_or(node != from, |to| to == node);
        let mut seen = BTreeSet::new();
        for &(number, _) in arrivals {
            if !sent.get(&(from, number)).is_some_and(|&(_, to)| is_for_node(to)) {
                breach(format!("vote {number}, which was not sent to it,"));
            } else if !seen.insert(number) {
                breach(format!("vote {number} twice"));
            }
        }
        let arrivals = BTreeMap::from_iter(arrivals.iter().copied());
        let all = sent.range((from, 0)..=(from, u32::MAX));
        for (&(_, number), &(sent_us, _)) in all.filter(|(_, (_, to))| is_for_node(*to)) {
            let concerns = |who: &Option<NodeId>| who.is_none_or(|who| who == node || who == from);
            if absences.iter().any(|(who, span)| concerns(who) && span.contains(&sent_us)) {
                continue;
            }
            let beyond = |&at_us: &u64| at_us.saturating_sub(sent_us + one_way_us) as f64 / 1e3;
            let ms = arrivals.get(&number).map_or(f64::INFINITY, beyond);
            if number == 0 { &mut first } else { &mut later }.push(ms);
        }
    }

    let owed = first.len() + later.len();
    let missing = first.iter().chain(&later).filter(|ms| ms.is_infinite()).count();
    let (beyond_delay_ms, first_beyond_delay_ms) = (spread(later), spread(first));
    if let Some((aim, measured)) = aim.zip(beyond_delay_ms).filter(|(aim, ms)| ms.p99 > *aim) {
        let p99 = measured.p99;
        breaches
            .push(format!("the p99 is {p99:.0} ms beyond the one-way delay, and the aim {aim}"));
    }
    let summary = format!("{} of {owed} owed votes arrived, none wrong or twice", owed - missing);
    let figures = VoteFigures { beyond_delay_ms, first_beyond_delay_ms, missing, refused };
    Some((figures, finding(owed, breaches, summary, "no vote was owed")))
}
