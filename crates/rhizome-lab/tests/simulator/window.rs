//! Nodes and producers that come back after the window has moved on.

use std::collections::BTreeSet;
use std::time::Duration;

use rhizome_lab::record::{Fact, Outcome};
use rhizome_lab::sim::{Arithmetic, Edition, Run, fault_mix};

use crate::{assert_held, play, scenario};

const SLOWEST_RETURN: &str = "nodes = 14\nblocks = 150\nmbit = 200\nwarmup_s = 10\n\
                              fault = [{ do = 'stop', nodes = 'node:5', at_s = 5, for_s = 236 }]";

#[track_caller]
fn survive(text: &str, exercised: &[&str]) -> Run {
    let scenario = scenario(text);
    let run = play(&scenario, Arithmetic::Hollow, 1);
    assert_held(&scenario, &run, exercised);
    run
}

fn delivered(run: &Run, by: u32) -> BTreeSet<u64> {
    let rows = run.trace.iter().filter(|row| row.node == by && row.latency.is_some());
    rows.map(|row| row.height).collect()
}

#[test]
fn a_header_that_denies_the_blocks_before_it_hides_no_gap() {
    let run = survive(include_str!("../../../../scenarios/attacks/silent-gap.toml"), &["once"]);
    let mut gaps = BTreeSet::new();
    for record in &run.records {
        if let Fact::Gap { node, from, to } = record.fact {
            gaps.extend((from..=to).map(|height| (node, height)));
        }
    }
    let missed = run.trace.iter().filter(|row| row.latency.is_none() && row.node != 1);
    let missed: BTreeSet<_> = missed.map(|row| (row.node, row.height)).collect();
    assert!(missed.len() > 50, "the nodes were away for longer than the window");
    assert_eq!(missed.difference(&gaps).next(), None);
}

#[test]
fn a_producer_that_was_frozen_or_cut_off_signs_no_turn_that_the_window_has_left_behind() {
    for fault in ["do = 'pause', nodes = 'node:3'", "do = 'partition', sides = ['node:3', 'all']"] {
        let run = survive(
            &format!(
                "nodes = 8\nproducers = 5\nturn = 3\nblocks = 60\nblock_sizes = [3000]\n\
                 retain_blocks = 16\nwarmup_s = 10\nfault = [{{ {fault}, at_s = 6.2, for_s = 90 }}]"
            ),
            &["on-time"],
        );
        let (own, others) = (delivered(&run, 3), delivered(&run, 7));
        assert_eq!(own.difference(&others).collect::<Vec<_>>(), [&0; 0], "{fault}");
        assert!(others.contains(&55), "it takes its turns again");
    }
}

#[test]
fn a_producer_with_a_backlog_does_not_push_its_own_blocks_out_before_they_have_spread() {
    let run = survive(
        "nodes = 10\nblocks = 24\nblock_sizes = [3000]\nretain_blocks = 8\nwarmup_s = 10\n\
         fault = [{ do = 'stop', nodes = 'producers', at_s = 5, for_s = 40 }]",
        &["on-time"],
    );
    (0..10).for_each(|node| assert_eq!(delivered(&run, node), (1..=24).collect(), "at {node}"));
}

#[test]
fn a_backlog_does_not_wait_for_room_that_the_windows_slack_gives_it() {
    // Producer 1 takes half of the window while producer 0 is away with 18 blocks of its turn to go.
    let run = survive(
        "nodes = 10\nproducers = 2\nturn = 20\nblocks = 24\nblock_sizes = [3000]\nretain_blocks = 8\n\
         warmup_s = 10\nfault = [{ do = 'stop', nodes = 'node:0', at_s = 3, for_s = 50 }]",
        &["on-time"],
    );
    let is_refusal = |fact: &Fact| {
        matches!(fact, Fact::Published { height: 11.., outcome: Outcome::Refused, .. })
    };
    assert!(!run.records.iter().any(|record| is_refusal(&record.fact)));
    (0..10).for_each(|node| assert_eq!(delivered(&run, node), (1..=24).collect(), "at {node}"));
}

#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn the_slowest_promised_downlink_gets_its_newest_64_in_time_and_the_oldest_too() {
    let run = survive(SLOWEST_RETURN, &["catch-up", "on-time"]);
    assert_eq!(delivered(&run, 5), (1..=150).collect());
}

#[test]
fn a_node_that_was_away_for_less_than_the_window_misses_nothing() {
    let run = survive(
        "nodes = 6\nblocks = 50\nblock_sizes = [1_000_000]\nmbit = 40\nretain_blocks = 32\n\
         warmup_s = 10\nfault = [{ do = 'stop', nodes = 'node:3', at_s = 5, for_s = 58 }]",
        &["once"],
    );
    assert_eq!(delivered(&run, 3), (1..=50).collect());
}

/// Plays a fault mix of the second edition.
#[track_caller]
fn survive_mix(seed: u64) {
    let scenario = fault_mix(Edition::Second, seed);
    assert_held(&scenario, &play(&scenario, Arithmetic::Full, 1), &["on-time"]);
}

#[test]
fn a_producer_with_one_lossy_neighbour_does_not_take_itself_for_cut_off() {
    [518, 5517].into_iter().for_each(survive_mix);
}

#[test]
fn a_sole_producer_that_is_cut_off_or_just_resumed_prunes_no_block_that_nobody_has() {
    [5014, 5421].into_iter().for_each(survive_mix);
}

#[test]
fn the_block_under_way_when_its_producer_is_killed_arrives_soon_after_the_restart() {
    for away_s in [3, 6] {
        let run = survive(
            &format!(
                "nodes = 16\nblocks = 2\nwarmup_s = 10\n\
                 fault = [{{ do = 'kill', nodes = 'producers', at_s = 2.2, for_s = {away_s} }}]"
            ),
            &["once"],
        );
        let latencies = run.trace.iter().filter(|row| row.height == 2).map(|row| row.latency);
        let slowest = latencies.map(Option::unwrap).max().unwrap();
        let after_restart = slowest - Duration::from_millis(200 + away_s * 1000);
        assert!(after_restart < Duration::from_secs(2), "{after_restart:?} after {away_s} s");
    }
}

#[test]
fn one_neighbour_is_enough_for_a_producer_that_was_only_frozen() {
    let run = survive(
        "nodes = 8\nproducers = 2\nblocks = 12\nblock_sizes = [3000]\nwarmup_s = 10\nfault = [\
         { do = 'pause', nodes = 'node:0', at_s = 1, for_s = 8 },\
         { do = 'kill', nodes = 'node:2 node:3 node:4 node:5 node:6 node:7', at_s = 3 }]",
        &["once"],
    );
    assert_eq!(delivered(&run, 1), (1..=12).collect());
}

/// Each side has pruned most of its own blocks by the heal.
#[test]
fn each_height_that_a_partition_kept_away_gives_one_gap() {
    let run = survive(
        "nodes = 8\nproducers = 2\nturn = 3\nblocks = 30\nblock_sizes = [3000]\nretain_blocks = 8\n\
         warmup_s = 10\nlinks.loss = 0\n\
         fault = [{ do = 'partition', sides = ['node:0 node:2 node:4 node:6', 'all'], at_s = 17, for_s = 80 }]",
        &["once"],
    );
    let gaps = run.records.iter().filter_map(|record| match record.fact {
        Fact::Gap { node: 2, from, to } => Some(from..=to),
        _ => None,
    });
    let never_came = &(1..=30).collect() - &delivered(&run, 2);
    assert!(never_came.contains(&10));
    assert_eq!(gaps.flatten().collect::<Vec<_>>(), Vec::from_iter(never_came));
}

/// As under a DAG consensus. The window is then 1.3 s long.
#[test]
#[ignore = "takes two minutes of CPU time; .ci/run includes it"]
fn fifty_nodes_that_each_publish_twice_a_second_all_get_every_block() {
    let run = survive(
        "nodes = 50\nproducers = 50\nblocks = 500\nblock_sizes = [32768]\n\
         block_intervals_s = [0.01]\nlinks.loss = 0.01",
        &["once"],
    );
    (0..50).for_each(|node| assert_eq!(delivered(&run, node), (1..=500).collect(), "at {node}"));
}
