//! `on-time`: owed deliveries take at most 1.5 s at p99, over all, on each continent and for each
//! node, and none takes over 6 s.

use std::collections::BTreeMap;

use super::history::{History, MILLISECOND};
use super::owed::{DEADLINE, Owed};
use super::{finding, spread};
use crate::report::{Finding, Latency, Spread};

pub(super) const P99_MS: f64 = (DEADLINE / MILLISECOND) as f64;
/// With fewer blocks than this a node has no p99 of its own.
const BLOCKS_FOR_P99: usize = 100;

pub(super) fn judge(history: &History, owed: &[Owed]) -> Finding {
    let promised: Vec<_> = owed.iter().filter(|delivery| delivery.promised).collect();
    let overall =
        spread(promised.iter().filter(|delivery| !delivery.graced).map(|delivery| delivery.ms));
    let breaches = breaches(history, owed);
    let p99 = overall.map_or(String::new(), |spread| format!(", p99 {:.0} ms", spread.p99));
    let untried =
        if owed.is_empty() { "no delivery was owed" } else { "the run is outside the envelope" };
    finding(promised.len(), breaches, format!("{} owed deliveries{p99}", promised.len()), untried)
}

pub(super) fn breaches(history: &History, owed: &[Owed]) -> Vec<String> {
    let promised: Vec<_> = owed.iter().filter(|delivery| delivery.promised).collect();
    let regular = || promised.iter().copied().filter(|delivery| !delivery.graced);
    let mut breaches = Vec::new();

    let overall = spread(regular().map(|delivery| delivery.ms));
    let continents = by(regular(), |delivery| format!("in {}", continent(history, delivery)));
    for (place, spread) in
        overall.map(|spread| ("over all".into(), spread)).into_iter().chain(continents)
    {
        if spread.p99.is_infinite() {
            breaches.push(format!("p99 {place} is infinite"));
        } else if spread.p99 > P99_MS {
            breaches.push(format!("p99 {place} is {:.0} ms", spread.p99));
        }
    }

    let has_faults = history.has_faults(&history.busy_time());
    let mut nodes = BTreeMap::<_, (usize, usize)>::new();
    for delivery in regular() {
        let (blocks, late) = nodes.entry(delivery.node).or_default();
        *blocks += 1;
        *late += usize::from(delivery.ms > P99_MS);
    }
    for (node, (blocks, late)) in nodes {
        let allowed =
            if has_faults || blocks < BLOCKS_FOR_P99 { (blocks / 20).max(1) } else { blocks / 100 };
        if late > allowed {
            breaches.push(format!("node {node} was late on {late} of {blocks} blocks"));
        }
    }

    for &delivery @ &Owed { node, height, ms, .. } in &promised {
        if ms.is_infinite() {
            breaches.push(format!("node {node} never delivered block {height}"));
        } else if ms > delivery.longest_ms() {
            breaches.push(format!("node {node} took {ms:.0} ms for block {height}"));
        }
    }

    breaches
}

/// The figures, which unlike the verdict include deliveries outside the envelope.
pub(super) fn latency(history: &History, owed: &[Owed]) -> Latency {
    let regular = || owed.iter().filter(|delivery| !delivery.graced);
    Latency {
        overall: spread(regular().map(|delivery| delivery.ms)),
        bound: history.bound_ms,
        p99_without_grace: spread(owed.iter().map(|delivery| delivery.ms)).map(|spread| spread.p99),
        by_continent: by(regular(), |delivery| continent(history, delivery).to_owned()),
        by_block: by(regular(), |delivery| delivery.height),
    }
}

fn continent<'a>(history: &'a History, delivery: &Owed) -> &'a str {
    history.nodes[&delivery.node].continent()
}

fn by<'a, K: Ord>(
    owed: impl Iterator<Item = &'a Owed>,
    key: impl Fn(&Owed) -> K,
) -> BTreeMap<K, Spread> {
    let mut groups = BTreeMap::<K, Vec<f64>>::new();
    owed.for_each(|delivery| groups.entry(key(delivery)).or_default().push(delivery.ms));
    groups.into_iter().filter_map(|(key, values)| Some((key, spread(values)?))).collect()
}
