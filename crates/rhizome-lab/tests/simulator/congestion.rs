//! Nodes that are told no rates, on lines that are slow, shared or changing.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use rhizome_lab::record::Fact;
use rhizome_lab::report::{Report, Verdict};
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Arithmetic, Run};
use rhizome_trace::{Event, Quantity};

use crate::{assert_held, assert_never_broken, on_many_seeds, play, scenario};

/// Twelve nodes, half of them in Europe, with no random loss.
const TWELVE: &str = r#"
    nodes = 12
    links.loss = 0
    cities = ["Frankfurt", "Frankfurt", "Amsterdam", "London", "Helsinki", "Paris",
              "Washington", "Chicago", "SanJose", "Singapore", "Tokyo", "Sydney"]
"#;

#[track_caller]
fn held(text: &str, exercised: &[&str]) -> Report {
    let scenario = scenario(text);
    assert_held(&scenario, &play(&scenario, Arithmetic::Hollow, 2), exercised)
}

/// Like [`held`], but lets open bugs break some promises. Each has a test that is expected to fail.
#[track_caller]
fn held_but_for(open: &[&str], scenario: &Scenario, exercised: &[&str]) -> Report {
    let report = rhizome_lab::check::judge(play(scenario, Arithmetic::Hollow, 2).records);
    let is_open = |breach: &String| open.iter().any(|promise| breach.starts_with(promise));
    assert!(report.breaches().iter().all(is_open), "{report}");
    for promise in exercised {
        assert_eq!(report.verdict(promise), Some(Verdict::Held), "{report}");
    }
    report
}

fn p99(report: &Report) -> f64 {
    report.latency_ms.overall.expect("deliveries").p99
}

#[test]
fn the_first_block_is_as_fast_as_with_exact_ceilings_through_random_loss() {
    for line in ["mbit = 150\npolicer_kb = 128", "mbit = 200\nqueue_ms = 250", "mbit = 1000"] {
        let run = |told| held(&format!("nodes = 16\nblocks = 2\ntold = '{told}'\n{line}"), &[]);
        let (untold, told) = (p99(&run("nothing")), p99(&run("caps")));
        assert!(untold < 1.15 * told, "{line}: {untold} ms against {told}");
    }
}

#[test]
fn a_node_with_a_slow_line_gets_every_block_and_is_not_flooded() {
    let slow = "[[group]]\namong = 'node:3'\nuplink_mbit = 50\ndownlink_mbit = 50";
    let report = held(&format!("{TWELVE}mbit = 1000\nblocks = 8\n{slow}"), &["stable", "polite"]);
    assert!(p99(&report) < 2000.0, "{report}");
}

/// See `journal/bugs/slow-downlink-is-flooded-again.md`.
fn uneven_lines(seed: u64) -> Scenario {
    let uneven = scenario(include_str!("../../../../scenarios/uneven-bandwidth.toml"));
    Scenario { seed, nodes: 24, ..uneven }
}

#[test]
fn a_slow_downlink_is_not_flooded_by_a_limit_that_lapses_between_blocks() {
    assert_never_broken("polite", [uneven_lines(1)]);
}

#[test]
fn a_slow_downlink_is_not_flooded_by_steps_that_grow_within_a_block() {
    assert_never_broken("polite", [uneven_lines(5)]);
}

#[test]
fn a_shared_ocean_path_is_not_flooded() {
    let ocean = "[[bottleneck]]\nname = 'ocean'\nroute = ['continent:europe', 'all']\nmbit = 500";
    held(&format!("{TWELVE}mbit = 1000\nblocks = 7\n{ocean}"), &["polite", "on-time", "lean"]);
}

#[test]
fn halving_every_rate_costs_no_more_than_two_blocks() {
    let halve =
        "[[fault]]\ndo = 'caps'\nnodes = 'all'\nuplink_mbit = 200\ndownlink_mbit = 200\nat_s = 1.9";
    held(&format!("nodes = 16\nblocks = 6\nmbit = 400\n{halve}"), &["polite", "on-time"]);
}

#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn a_slow_line_and_halved_lines_are_not_flooded_on_other_seeds_either() {
    let slow = "[[group]]\namong = 'node:3'\nuplink_mbit = 50\ndownlink_mbit = 50";
    let halve =
        "[[fault]]\ndo = 'caps'\nnodes = 'all'\nuplink_mbit = 200\ndownlink_mbit = 200\nat_s = 1.9";
    for seed in 2..=6 {
        held(&format!("seed = {seed}\n{TWELVE}mbit = 1000\nblocks = 8\n{slow}"), &["polite"]);
        held(&format!("seed = {seed}\nnodes = 16\nblocks = 6\nmbit = 400\n{halve}"), &["polite"]);
    }
}

#[test]
fn a_backlog_is_carried_after_all_lines_have_fallen_to_a_third() {
    let load = "nodes = 12\nblocks = 18\nlinks.loss = 0.05\nblock_intervals_s = [0.4]";
    let fall = "do = 'caps', nodes = 'all', uplink_mbit = 100, downlink_mbit = 100, at_s = -0.3";
    let run = play(&scenario(&format!("{load}\nfault = [{{ {fall} }}]")), Arithmetic::Hollow, 2);
    let report = rhizome_lab::check::judge(run.records);
    assert_eq!(report.verdict("stable"), Some(Verdict::Held), "{report}");
}

#[test]
fn the_first_block_is_on_time_after_slow_lines_have_healed_in_silence() {
    let slow = "do = 'caps', nodes = 'all', uplink_mbit = 20, downlink_mbit = 20, for_s = 13.5";
    held(&format!("nodes = 16\nblocks = 3\nfault = [{{ {slow} }}]"), &["recovers", "on-time"]);
}

#[test]
#[ignore = "takes half a minute of CPU time; .ci/run includes it"]
fn a_rise_in_loss_on_all_links_between_two_blocks_makes_neither_late() {
    let rise = "fault = [{ do = 'links', set = { loss = 0.3 }, at_s = 5.7 }]";
    for seed in 1..=8 {
        held(
            &format!("seed = {seed}\nnodes = 16\nblocks = 7\nlinks.loss = 0.05\n{rise}"),
            &["on-time"],
        );
    }
}

#[test]
fn reordering_is_not_taken_for_loss() {
    let received = |reorder| {
        let links = format!("links = {{ loss = 0.2, reorder = {reorder}, reorder_ms = 10 }}");
        let report = held(&format!("nodes = 16\nblocks = 3\n{links}"), &["lean"]);
        report.received_ratio.expect("traffic").p50
    };
    assert!(received(0.3) < 1.05 * received(0.0));
}

#[test]
fn packets_that_are_overtaken_by_far_cost_no_redundancy() {
    let scenario = scenario(
        r#"
        nodes = 4
        blocks = 10
        links.loss = 0
        fault = [{ at_s = 1, do = "links", set = { reorder = 0.5, reorder_ms = 120 } }]
        "#,
    );
    assert_held(&scenario, &play(&scenario, Arithmetic::Hollow, 1), &["lean", "on-time"]);
}

#[test]
fn trains_outlast_the_jitter_that_would_hide_their_queue() {
    let links = "links = { loss = 0.1, jitter_ms = 8, reorder = 0.1, reorder_ms = 10 }";
    let run = play(
        &scenario(&format!("nodes = 14\nmbit = 1000\nblocks = 1\n{links}")),
        Arithmetic::Hollow,
        1,
    );
    for trace in &run.traces {
        let limits =
            trace.records().filter_map(|record| match record.expect("a whole record").event {
                Event::Decided { quantity: Quantity::UplinkLimit, decision, .. } => {
                    Some(decision.to as u32)
                }
                _ => None,
            });
        let found = limits.last().expect("a search");
        assert!((800..1300).contains(&found), "{found} Mbit/s");
    }
}

#[test]
fn flows_with_policers_of_their_own_are_not_flooded() {
    let flows = [1, 2, 3].map(|node| {
        let route = format!(r#"route = ["node:0", "node:{node}"]"#);
        format!("[[bottleneck]]\nname = \"flow {node}\"\n{route}\nmbit = 10\npolicer_kb = 96\n")
    });
    let load = "nodes = 8\nblocks = 20\nblock_sizes = [4194304]\nlinks.loss = 0";
    let scenario = scenario(&format!("{load}\n{}", flows.concat()));
    assert_held(&scenario, &play(&scenario, Arithmetic::Hollow, 1), &["polite"]);
}

#[test]
fn a_backlog_is_carried_at_four_fifths_of_what_the_links_can_take() {
    let load = "nodes = 16\nblocks = 24\nmbit = 150\nblock_intervals_s = [0.3]";
    held(&format!("{load}\nblock_sizes = [4194304]"), &["stable", "polite"]);
}

#[test]
fn nodes_that_are_short_of_cpu_get_slower_and_not_wasteful() {
    // A block is most of the work that these cores can do before the next, and then more than that.
    for cores in [3, 2] {
        let scenario =
            scenario(&format!("nodes = 24\nblocks = 8\ncores = {cores}\nlinks.loss = 0.2"));
        let report = rhizome_lab::check::judge(play(&scenario, Arithmetic::Hollow, 2).records);
        assert_eq!(report.verdict("lean"), Some(Verdict::Held), "{report}");
        assert!(p99(&report) < 10_000.0, "{report}");
    }
}

#[test]
fn a_node_that_is_short_of_cpu_does_not_wait_long_for_a_sinkhole() {
    let groups = "group = [
        { among = 'node:3', cores = 0.2 },
        { among = 'node:5', hostile = 'sinkhole' },
    ]";
    for seed in 1..=4 {
        let mesh = format!("seed = {seed}\nnodes = 12\nblocks = 1\ntold = 'caps'\n{groups}");
        let latency = play(&scenario(&mesh), Arithmetic::Hollow, 2).trace[3].latency;
        assert!(latency.is_some_and(|it| it.as_millis() < 1100), "seed {seed}: {latency:?}");
    }
}

#[test]
fn the_producer_keeps_its_line_full_although_its_neighbours_are_far() {
    let cities = ["Frankfurt", "Washington", "Singapore", "Sydney"].repeat(3);
    let load = "nodes = 12\nblocks = 14\nmbit = 100\nlinks.loss = 0.05\nblock_intervals_s = [0.4]";
    for seed in 1..=2 {
        held(&format!("seed = {seed}\ncities = {cities:?}\n{load}"), &["stable"]);
    }
}

fn short_of_cores(seed: u64) -> Report {
    rhizome_lab::check::judge(play_short_of_cores(seed).records)
}

fn play_short_of_cores(seed: u64) -> Run {
    // These cores need 5.5 s for a block. The last interval only lets the run go on.
    let intervals = [[0.75; 9].as_slice(), &[70.0]].concat();
    let load = format!("seed = {seed}\nnodes = 12\nblocks = 11\nblock_intervals_s = {intervals:?}");
    let scenario = scenario(&format!("{load}\nmbit = 1000\ncores = 0.4\nlinks.loss = 0.05"));
    play(&scenario, Arithmetic::Hollow, 2)
}

/// The lowest limit that any node set for its uplink, in Mbit/s.
fn lowest_uplink_limit(run: &Run) -> Option<u32> {
    let records = run.traces.iter().flat_map(|trace| trace.records());
    let limits = records.filter_map(|record| match record.expect("a whole record").event {
        Event::Decided { quantity: Quantity::UplinkLimit, decision, .. } => {
            Some(decision.to as u32)
        }
        _ => None,
    });
    limits.min()
}

/// The clock also runs while a block waits for the two before it.
const FOUR_TURNS_MS: f64 = 4.0 * 5500.0;

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn a_mesh_that_needs_longer_for_a_block_than_the_block_is_live_still_gets_each_in_its_turn() {
    for seed in 1..=16 {
        let run = play_short_of_cores(seed);
        let mbit = lowest_uplink_limit(&run).expect("a limit");
        assert!(mbit >= 100, "a node took its cores for its line: {mbit} of 1,000 Mbit/s");
        let report = rhizome_lab::check::judge(run.records);
        assert!(p99(&report) < FOUR_TURNS_MS, "a node fell behind\n{report}");
    }
}

#[test]
fn most_of_its_deliveries_come_in_their_turn_and_all_in_the_end() {
    let report = short_of_cores(1);
    let times = report.latency_ms.overall.expect("deliveries");
    assert!(times.p50 < FOUR_TURNS_MS && times.max.is_finite(), "{report}");
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn on_most_seeds_all_of_them_come_in_their_turn() {
    let mut in_turn = (1..=16).filter(|&seed| p99(&short_of_cores(seed)) < FOUR_TURNS_MS);
    assert!(in_turn.nth(8).is_some());
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn a_mesh_that_is_short_of_cores_tells_its_publisher_to_wait() {
    // The last interval only lets the run go on.
    let load = "nodes = 6\nblocks = 6\nblock_intervals_s = [0.75, 0.75, 0.75, 0.75, 40.0]";
    let mesh = scenario(&format!("{load}\nmbit = 1000\ncores = 0.2\nlinks.loss = 0.05"));
    assert_never_broken("stable", on_many_seeds(&[mesh]));
}

#[test]
fn a_narrow_ocean_path_is_known_before_the_first_block() {
    let ocean = "[[bottleneck]]\nname = 'ocean'\nroute = ['continent:europe', 'all']\nmbit = 100";
    let report = held(&format!("{TWELVE}mbit = 1000\nblocks = 2\n{ocean}"), &[]);
    assert!(p99(&report) < 2000.0, "{report}");
}

#[test]
fn lines_that_become_faster_and_lossier_at_once_are_on_time_two_blocks_later() {
    let change = "fault = [
        { at_s = 7.7, do = 'caps', nodes = 'all', uplink_mbit = 300, downlink_mbit = 300 },
        { at_s = 7.7, do = 'links', set = { loss = 0.3 } },
    ]";
    let start =
        "nodes = 16\nblocks = 8\nmbit = 100\nlinks.loss = 0.05\nproducer_city = 'Frankfurt'";
    let run = play(&scenario(&format!("{start}\n{change}")), Arithmetic::Hollow, 2);
    let report = rhizome_lab::check::judge(run.records);
    assert!([7, 8].iter().all(|it| report.latency_ms.by_block[it].p99 < 1500.0), "{report}");
}

#[test]
fn lines_that_become_three_times_as_fast_are_in_full_use_two_blocks_later() {
    let widen =
        "[[fault]]\ndo = 'caps'\nnodes = 'all'\nuplink_mbit = 300\ndownlink_mbit = 300\nat_s = 3.7";
    let report = held(&format!("{TWELVE}mbit = 100\nblocks = 6\n{widen}"), &[]);
    let p50 = |height| report.latency_ms.by_block[&height].p50;
    assert!(p50(5) < 0.7 * p50(2), "the faster lines are not in use: {report}");
}

/// For 18 s no block reaches the node while it is live, which is also how an eclipse looks.
#[test]
fn a_node_whose_own_line_is_too_slow_keeps_its_neighbours() {
    let dip = "[[fault]]\ndo = 'caps'\nat_s = 1\nfor_s = 18\nnodes = 'node:3'\ndownlink_mbit = 10";
    let mesh = "nodes = 24\nblocks = 10\nblock_sizes = [4000000]\nlinks.loss = 0.1";
    let scenario = scenario(&format!("{mesh}\n{dip}"));
    let run = play(&scenario, Arithmetic::Hollow, 2);
    assert_held(&scenario, &run, &["neighbours"]);
    let peers = run.records.iter().filter_map(|record| match &record.fact {
        Fact::Exchanged { node: 3, peers, .. } => Some(peers),
        _ => None,
    });
    let peers = BTreeSet::from_iter(peers.flatten());
    assert!(peers.len() <= 12, "{peers:?}");
}

/// The producer's line is out for 9 s.
fn outage(seed: u64, blocks: u64) -> Scenario {
    let outage = |way| {
        format!(
            "{{ do = 'links', at_s = 2.3, for_s = 9, {way} = 'producers', set = {{ loss = 1.0 }} }}"
        )
    };
    let faults = format!("fault = [{}, {}]", outage("from"), outage("to"));
    scenario(&format!("seed = {seed}\nnodes = 16\nblocks = {blocks}\n{faults}"))
}

/// By catch-up the producer sent five times as much as a relay.
#[track_caller]
fn assert_sent_down_the_trees(report: &Report) {
    let sent = report.sent_ratio.expect("traffic");
    assert!(sent.max < (1.5 * sent.p50).min(3.0), "the producer sent too much\n{report}");
}

/// By catch-up alone each neighbour takes a whole copy of each block from the producer.
#[test]
fn blocks_that_were_signed_during_an_outage_go_down_the_trees_afterwards() {
    for seed in 1..=4 {
        let report = held_but_for(&[], &outage(seed, 10), &["stable"]);
        assert!(p99(&report) < 9000.0 + 8000.0, "{report}");
        assert_sent_down_the_trees(&report);
    }
}

/// Open: see `journal/bugs/k13-checker-passes-breaches.md`.
#[test]
#[should_panic(expected = "only the grace excuses it")]
fn the_blocks_after_an_outage_are_on_time_without_any_grace() {
    for seed in 1..=4 {
        let warnings = held_but_for(&[], &outage(seed, 10), &[]).warnings;
        let breach = warnings.iter().find(|it| it.starts_with("on-time breaks while"));
        assert!(breach.is_none(), "only the grace excuses it: {breach:?}");
    }
}

#[track_caller]
fn assert_outages_cost_little(seeds: RangeInclusive<u64>, blocks: u64) {
    for seed in seeds {
        let run = play(&outage(seed, blocks), Arithmetic::Hollow, 2);
        assert_sent_down_the_trees(&rhizome_lab::check::judge(run.records));
    }
}

mod blocks_of_an_outage_go_down_the_trees_on_other_seeds_too {
    #[test]
    #[ignore = "takes a minute of CPU time; .ci/run includes it"]
    fn seeds_5_to_9() {
        super::assert_outages_cost_little(5..=9, 10);
    }

    #[test]
    #[ignore = "takes a minute of CPU time; .ci/run includes it"]
    fn seeds_10_to_14() {
        super::assert_outages_cost_little(10..=14, 10);
    }

    #[test]
    #[ignore = "takes a minute of CPU time; .ci/run includes it"]
    fn seeds_15_to_19() {
        super::assert_outages_cost_little(15..=19, 10);
    }

    #[test]
    #[ignore = "takes a minute of CPU time; .ci/run includes it"]
    fn seeds_20_to_24() {
        super::assert_outages_cost_little(20..=24, 10);
    }

    #[test]
    #[ignore = "takes a minute of CPU time; .ci/run includes it"]
    fn seeds_25_to_29() {
        super::assert_outages_cost_little(25..=29, 10);
    }

    #[test]
    #[ignore = "takes a minute of CPU time; .ci/run includes it"]
    fn seeds_30_to_34() {
        super::assert_outages_cost_little(30..=34, 10);
    }

    #[test]
    #[ignore = "takes a minute of CPU time; .ci/run includes it"]
    fn seeds_35_to_39() {
        super::assert_outages_cost_little(35..=39, 10);
    }

    #[test]
    #[ignore = "takes a minute of CPU time; .ci/run includes it"]
    fn seeds_40_to_44() {
        super::assert_outages_cost_little(40..=44, 10);
    }
}

/// Open: see `journal/bugs/k08-cut-off-producer-is-not-busy.md`. The chain ends with the blocks that fell due
/// during the outage, so no later ones hide their cost.
#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "the producer sent too much")]
fn blocks_of_an_outage_go_down_the_trees_before_those_have_settled() {
    assert_outages_cost_little(31..=44, 6);
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
fn a_producer_whose_line_is_out_tells_its_publisher_to_wait() {
    // The 6 s of `recovers` count from the end of the publisher's backlog, so the chain goes on for longer.
    for seed in 1..=4 {
        held_but_for(&[], &outage(seed, 14), &["stable", "recovers"]);
    }
    assert_never_broken("stable", on_many_seeds(&[outage(1, 10)]));
}

/// The pause begins in the middle of a block.
fn pause(seed: u64) -> Scenario {
    let pause = "fault = [{ do = 'pause', nodes = 'producers', at_s = 2.15, for_s = 9 }]";
    scenario(&format!(
        "seed = {seed}\nnodes = 12\nmbit = 220\nlinks.loss = 0.2\nblocks = 14\n{pause}"
    ))
}

/// Twelve copies of that block by catch-up held later blocks up for 4 s.
#[test]
fn a_block_that_a_pause_left_half_sent_holds_up_no_later_one() {
    for seed in 1..=2 {
        held_but_for(&["on-time", "lean"], &pause(seed), &["recovers"]);
    }
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke on-time")]
fn the_blocks_that_a_pause_held_up_are_on_time() {
    assert_never_broken("on-time", on_many_seeds(&[pause(1)]));
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke lean")]
fn a_block_that_a_pause_left_half_sent_is_lean() {
    assert_never_broken("lean", on_many_seeds(&[pause(1)]));
}

/// The producer's uplink has 4 Mbit/s for 8 s.
fn dip(seed: u64) -> Scenario {
    let dip =
        "fault = [{ do = 'caps', nodes = 'producers', at_s = 1.9, for_s = 8, uplink_mbit = 4 }]";
    scenario(&format!("seed = {seed}\nnodes = 12\nlinks.loss = 0.05\nblocks = 11\n{dip}"))
}

#[test]
fn a_producer_whose_line_nearly_fails_makes_its_publisher_wait_and_then_carries_the_backlog() {
    for seed in 1..=2 {
        held_but_for(&["polite"], &dip(seed), &["stable", "recovers"]);
    }
}

#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke polite")]
fn a_producer_whose_line_nearly_fails_does_not_flood_it() {
    assert_never_broken("polite", on_many_seeds(&[dip(1)]));
}

#[test]
fn a_block_arrives_over_a_line_that_needs_far_longer_for_it_than_it_is_live() {
    let load = "nodes = 3\nblocks = 4\nlinks.loss = 0.05\nblock_intervals_s = [2.0, 2.0, 200.0]";
    let sizes = "block_sizes = [8388608, 8388608, 8388608, 1000]";
    let line = "fault = [{ do = 'caps', nodes = 'producers', at_s = -10, uplink_mbit = 3 }]";
    let run = play(&scenario(&format!("{load}\n{sizes}\n{line}")), Arithmetic::Hollow, 2);
    let report = rhizome_lab::check::judge(run.records);
    assert_eq!((report.missing, report.latency_ms.by_block.len()), (0, 4), "{report}");
}
