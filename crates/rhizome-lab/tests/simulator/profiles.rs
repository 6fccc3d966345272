//! The loads of fast chains, at sizes that a test can afford.

use rhizome_lab::report::Verdict;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_held, assert_never_broken, judged, on_seeds_up_to, play, scenario};

fn many_proposers(nodes: usize, blocks: usize) -> Scenario {
    let profile = scenario(include_str!("../../../../scenarios/profiles/many-proposers.toml"));
    Scenario { nodes, blocks, warmup_s: 8.0, p99_ms: None, ..profile }
}

/// See `journal/bugs/remote-node-stays-behind.md`.
#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn a_remote_node_that_was_paused_gets_back_in_step_while_the_load_lasts() {
    let pause = "fault = [{ at_s = 1, for_s = 2, do = 'pause', nodes = 'node:25 node:26' }]";
    let faults = scenario(pause).faults;
    let paused = Scenario { faults, warmup_s: 6.0, ..many_proposers(30, 450) };
    let report = assert_held(&paused, &play(&paused, Arithmetic::Hollow, 1), &["catch-up"]);
    let mut last_second = report.latency_ms.by_block.range(401..);
    assert!(last_second.all(|(_, ms)| ms.max < 900.0), "{report}");
}

/// See `journal/bugs/late-blocks-evict-each-other.md`.
#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn no_small_block_waits_for_seconds_when_many_relays_turn_hostile() {
    let hostile_kinds = vec!["sinkhole@50".into()];
    let scenario = Scenario { hostile: 0.3, hostile_kinds, ..many_proposers(30, 250) };
    let run = play(&scenario, Arithmetic::Hollow, 1);
    let report = assert_held(&scenario, &run, &["deadline", "arrives"]);
    assert!(report.latency_ms.overall.is_some_and(|ms| ms.max < 3000.0), "{report}");
}

/// Open: see `journal/bugs/b115-profiles-miss-their-aims.md`. The aim is that of `docs/testing.md`.
#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
#[should_panic(expected = "broke deadline")]
fn the_largest_block_takes_a_second_at_10_gbit() {
    let profile = scenario(include_str!("../../../../scenarios/profiles/ten-gigabit.toml"));
    let largest = Scenario { block_sizes: vec![128 << 20], p99_ms: Some(1000.0), ..profile };
    assert_never_broken("deadline", on_seeds_up_to(3, largest));
}

/// As `a_small_mesh_delivers_every_block_of_each_profile` was played when it missed blocks: on about one core.
#[test]
fn big_blocks_all_come_in_the_end_at_nodes_that_are_short_of_cores() {
    let big = include_str!("../../../../scenarios/profiles/big-block.toml");
    let profile = scenario(&format!("cores = 1\n{big}"));
    let starved =
        Scenario { nodes: 8, producers: 2, blocks: 2, warmup_s: 5.0, p99_ms: None, ..profile };
    let report = judged(&starved);
    assert_eq!((report.verdict("arrives"), report.missing), (Some(Verdict::Held), 0), "{report}");
}
