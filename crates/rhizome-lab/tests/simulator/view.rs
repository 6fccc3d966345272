//! What members' reports cost, among honest nodes and beside those that abuse them.

use rhizome_lab::check::judge;
use rhizome_lab::map::Map;
use rhizome_lab::record::Fact;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Arithmetic, Run, Settings, simulate};
use rhizome_mesh::Tuning;

const NODES: u64 = 24;

fn play(attacker: Option<&str>, reports: bool) -> Run {
    let (nodes, block_sizes) = (NODES as usize, vec![100_000]);
    let mut scenario =
        Scenario { nodes, blocks: 10, block_sizes, warmup_s: 10.0, ..Scenario::default() };
    if let Some(kind) = attacker {
        scenario.add_attacker(kind);
    }
    let tuning = Tuning { reports, ..Tuning::default() };
    let plan = scenario.resolve(Map::built_in()).expect("a sound scenario");
    let run = simulate(&plan, Arithmetic::Hollow, &Settings { tuning, ..Settings::default() })
        .expect("a run");
    let report = judge(run.records.clone());
    assert!(report.held(), "{report}");
    run
}

/// What the mean node does of something in a second.
fn rate(run: &Run, count: u64) -> f64 {
    count as f64 / NODES as f64 / run.length.as_secs_f64()
}

fn bytes_sent(run: &Run) -> u64 {
    let sent = run.records.iter().map(|record| match record.fact {
        Fact::Traffic { sent_bytes, .. } => sent_bytes,
        _ => 0,
    });
    sent.sum()
}

#[test]
fn every_node_hears_of_all_for_few_bytes_and_signatures_and_hardly_a_datagram() {
    let [without, with] = [false, true].map(|reports| play(None, reports));
    assert_eq!(
        [without.counters["reports_lacked"], with.counters["reports_lacked"]],
        [NODES * (NODES - 1), 0]
    );
    let more = |count: fn(&Run) -> u64| rate(&with, count(&with)) - rate(&without, count(&without));
    let costs =
        [more(|run| run.counters["reports_checked"]), more(|run| run.packets), more(bytes_sent)];
    assert!(costs[0] < 6.0 && costs[1] < 10.0 && costs[2] < 5000.0, "{costs:?}");
}

#[test]
fn a_member_that_floods_equivocates_or_censors_costs_few_signatures_and_hides_nobody() {
    for kind in ["chatterer", "aimer", "censor"] {
        let run = play(Some(kind), true);
        let checked = rate(&run, run.counters["reports_checked"]);
        // The censor's own report may be lacking, since it sends none.
        let lacked = if kind == "censor" { NODES } else { 0 };
        assert!(
            checked < 7.0 && run.counters["reports_lacked"] <= lacked,
            "{kind}: {:?}",
            run.counters
        );
        assert_eq!(run.counters["cut_offs"], 0, "{kind}");
    }
}

#[test]
fn a_neighbour_that_forges_a_report_is_cut_off_at_its_first() {
    let run = play(Some("report-forger"), true);
    let (forgeries, cut_offs) = (run.counters["forgeries"], run.counters["cut_offs"]);
    assert!(forgeries > 0 && forgeries == cut_offs, "{:?}", run.counters);
}
