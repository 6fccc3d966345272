//! Prints the table of costs in `journal/attacks.md`: for all kinds, or for those named as arguments.
//!
//! `cargo run --release -p rhizome-lab --example threats`

use std::error::Error;

use rhizome_lab::check::judge;
use rhizome_lab::hostile::{Behaviour, Kind};
use rhizome_lab::map::Map;
use rhizome_lab::report::{Report, Spread, Verdict};
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Arithmetic, Settings, simulate};

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// How many kinds are simulated at once.
const AT_ONCE: usize = 12;

fn main() -> Outcome<()> {
    let mut kinds: Vec<String> = std::env::args().skip(1).collect();
    if kinds.is_empty() {
        kinds = Behaviour::all().map(|behaviour| behaviour.to_string()).collect();
    }
    println!("| Kind | Alone: p50 | p99 | Sent | CPU | 2 %: p50 | p99 | Broken |");
    println!("|---|--:|--:|--:|--:|--:|--:|---|");
    for batch in kinds.chunks(AT_ONCE) {
        let rows: Vec<_> = std::thread::scope(|scope| {
            let runs: Vec<_> = batch.iter().map(|kind| scope.spawn(|| row(kind))).collect();
            runs.into_iter().map(|run| run.join().expect("no simulation panics")).collect()
        });
        for row in rows {
            println!("{}", row?);
        }
    }
    Ok(())
}

fn row(name: &str) -> Outcome<String> {
    let kind: Kind = name.parse()?;
    let mut alone = Scenario { blocks: 8, ..Scenario::default() };
    alone.add_attacker(name);
    let alone = play(&alone, kind)?;
    let hostile_kinds = vec![name.into()];
    let many =
        Scenario { nodes: 300, blocks: 4, hostile: 0.02, hostile_kinds, ..Scenario::default() };
    let many = (!kind.is_producer()).then(|| play(&many, kind)).transpose()?;

    let times = |report: &Report| match &report.latency_ms.overall {
        Some(Spread { p50, p99, .. }) => format!("{p50:.0} | {p99:.0}"),
        None => " | ".into(),
    };
    let most = |spread: &Option<Spread>| spread.as_ref().map_or(0.0, |spread| spread.max);
    let mut broken = breaches(&alone, "alone");
    broken.extend(many.iter().flat_map(|report| breaches(report, "at 2 %")));
    Ok(format!(
        "| `{name}` | {} | {:.1} | {:.0} | {} | {} |",
        times(&alone),
        most(&alone.sent_ratio),
        most(&alone.cpu_ms_per_block),
        many.as_ref().map_or(" | ".into(), times),
        broken.join(", ")
    ))
}

fn play(scenario: &Scenario, kind: Kind) -> Outcome<Report> {
    let arithmetic = if kind.needs_payloads() { Arithmetic::Full } else { Arithmetic::Hollow };
    let plan = scenario.resolve(Map::built_in())?;
    Ok(judge(simulate(&plan, arithmetic, &Settings::default())?.records))
}

fn breaches(report: &Report, setting: &str) -> Vec<String> {
    let findings = report.promises.iter().chain(&report.limits);
    let broken = findings.filter(|(_, finding)| finding.verdict == Verdict::Broken);
    broken.map(|(promise, _)| format!("`{promise}` {setting}")).collect()
}
