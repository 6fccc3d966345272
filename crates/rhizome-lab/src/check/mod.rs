//! The checker: reads each promise strictly against what was seen from outside the nodes.
//!
//! [`judge`] sorts the records into a history, which knows who was running, who could reach whom
//! and what each disk held. Each promise then has a file of its own that looks for a
//! counter-example.

mod arrives;
mod by_hash;
mod catch_up;
mod clean;
mod confirmed;
mod cut_off;
mod datagrams;
mod deadline;
mod detail;
mod fair;
mod faults;
mod footprint;
mod history;
mod host_finality;
mod isolated;
mod lean;
mod load;
mod neighbours;
mod on_time;
mod once;
mod owed;
mod polite;
mod readiness;
mod recovers;
mod right_bytes;
mod stable;
mod stake;
mod streams;
mod tail;
mod votes;
mod watermark;
mod witnesses;

use rhizome_mesh::Finality;

use self::history::History;
pub(crate) use self::load::load_file;
pub use self::load::{LoadError, load, save};
use crate::record::{Fact, Record};
use crate::report::{Distribution, Finding, Report, Spread, Verdict};

/// Judges every promise.
pub fn judge(mut records: Vec<Record>) -> Report {
    records.sort_by_key(|record| record.at_us);
    let history = History::new(&records);
    let mut owed = owed::deliveries(&history);
    let traffic = lean::Traffic::new(&history);
    let usage = footprint::Usage::new(&history);
    let (links, queues) = (arrives::Links::new(&history), polite::queues(&history));
    let changes = recovers::changes(&history, &links, &owed);
    recovers::excuse_overloads(&history, &changes, &mut owed);
    let breach_without_grace = on_time::breaches(&history, &owed).into_iter().next();
    recovers::excuse_aftermath(&history, &changes, &mut owed);
    let (catch_up, slowest_catch_up_ms) = catch_up::judge(&history);
    let (up_to_date, ready) = readiness::judge(&history);

    let (mut relayed, mut mixed, mut warnings) = (0, 0, Vec::new());
    let (mut clock_offset_us, mut clock_error_us) = (None, None);
    let (mut relayed_share, mut mean_hops) = (None, None);
    for record in &records {
        match &record.fact {
            Fact::Relayed { node, pieces, mixed_before_decode } if history.is_honest(*node) => {
                (relayed, mixed) = (relayed + pieces, mixed + mixed_before_decode);
            }
            &Fact::Travelled { completed, relayed, followed, hops } => {
                (relayed_share, mean_hops) = (ratio(relayed, completed), ratio(hops, followed));
            }
            &Fact::Clock { offset_us, error_us } => {
                clock_offset_us = clock_offset_us.max(Some(offset_us.unsigned_abs()));
                clock_error_us = clock_error_us.max(Some(error_us));
            }
            Fact::Warning { text } if !warnings.contains(text) => warnings.push(text.clone()),
            _ => {}
        }
    }
    let missing = owed.iter().filter(|delivery| !delivery.happened()).count();
    if missing > 0 {
        warnings.push(format!("{missing} owed deliveries never happened"));
    }

    let on_time = on_time::judge(&history, &owed);
    if let Some(breach) = breach_without_grace.filter(|_| on_time.verdict != Verdict::Broken) {
        warnings.push(format!("on-time breaks while the mesh recovers: {breach}"));
    }
    let (recovers, mut suspects) = recovers::judge(&history, &changes, &owed);
    if suspects.is_empty() {
        let is_broken = on_time.verdict == Verdict::Broken;
        suspects.extend(
            owed.iter().filter(|delivery| !is_broken || delivery.promised && !delivery.graced),
        );
    }
    let slowest = suspects.iter().min_by(|a, b| b.ms.total_cmp(&a.ms));

    let (votes, votes_finding) = votes::judge(&records).unzip();
    let mut limits = vec![
        ("neighbours", neighbours::judge(&history)),
        ("footprint", footprint::judge(&history, &usage)),
        match history.finality {
            Finality::Witnesses => ("confirmed", confirmed::judge(&history)),
            Finality::Host => ("modest", host_finality::judge(&history)),
        },
        ("arrives", arrives::judge(&links, &owed)),
        ("deadline", deadline::judge(&history, &links, &owed)),
        ("up-to-date", up_to_date),
        ("ready", ready),
    ];
    limits.extend(votes_finding.map(|finding| ("votes", finding)));

    let latency_ms = on_time::latency(&history, &owed);
    Report {
        setting: history.setting,
        nodes: history.nodes.len(),
        hostile: history.nodes.values().filter(|node| node.role.is_hostile()).count(),
        blocks: history.blocks.len(),
        detail: detail::gather(&history, &owed, &latency_ms),
        latency_ms,
        streams: streams::figures(&records, &owed),
        two_thirds_of_stake_ms: stake::two_thirds_ms(&history, &owed),
        slowest: slowest.map(|delivery| (delivery.height, delivery.node)),
        explained: None,
        missing,
        received_ratio: traffic.received.spread(),
        sent_ratio: traffic.sent.spread(),
        datagrams_per_block: datagrams::per_block(&history, &traffic.producers),
        mixed_before_decode: ratio(mixed, relayed),
        relayed_share,
        hops: mean_hops,
        cpu_ms_per_block: usage.cpu_ms_per_block(&history),
        rss_mib: usage.rss_mib(),
        cross_traffic: polite::cross_traffic(&history),
        slowest_catch_up_ms,
        clock_offset_ms: clock_offset_us.map(|us| us as f64 / 1e3),
        clock_error_ms: clock_error_us.map(|us| us as f64 / 1e3),
        promises: vec![
            ("right-bytes", right_bytes::judge(&history)),
            ("once", once::judge(&history)),
            ("on-time", on_time),
            ("clean", clean::judge(&history)),
            ("cut-off", cut_off::judge(&history)),
            ("fair", fair::judge(&history)),
            ("catch-up", catch_up),
            ("lean", lean::judge(&history, &traffic)),
            ("isolated", isolated::judge(&history, &links, &owed)),
            ("by-hash", by_hash::judge(&history)),
            ("stable", stable::judge(&history, &links, &usage, &owed)),
            ("recovers", recovers),
            ("polite", polite::judge(&queues)),
        ],
        limits,
        votes,
        queues,
        warnings,
    }
}

fn ratio(count: u64, of: u64) -> Option<f64> {
    (of > 0).then(|| count as f64 / of as f64)
}

fn spread(values: impl IntoIterator<Item = f64>) -> Option<Spread> {
    Distribution::from_iter(values).spread()
}

/// The finding for a promise of which `cases` were examined.
fn finding(cases: usize, breaches: Vec<String>, if_held: String, if_untried: &str) -> Finding {
    match (breaches.is_empty(), cases) {
        (false, _) => Finding::broken(breaches),
        (true, 0) => Finding::not_exercised(if_untried),
        (true, _) => Finding::held(if_held),
    }
}
