//! More to fetch than a line carries: blocks are finished one after another.

use std::time::Duration;

use rhizome_lab::check;
use rhizome_lab::record::{Answer, Fact};
use rhizome_lab::report::Verdict;
use rhizome_lab::sim::{Arithmetic, Run};

use crate::{assert_none_breaks, play, scenario};

fn run(seed: u64, text: &str) -> Run {
    play(&scenario(&format!("seed = {seed}\n{text}")), Arithmetic::Hollow, 1)
}

/// The report, unless each of these promises was put to the test and held.
fn unless_held(run: Run, promises: &[&str]) -> Vec<String> {
    let report = check::judge(run.records);
    let is_held = promises.iter().all(|name| report.verdict(name) == Some(Verdict::Held));
    Vec::from_iter((!is_held).then(|| report.to_string()))
}

/// When a node delivers each of 20 blocks, earliest first. They are published within 40 s, and a line of
/// 30 Mbit/s carries one in about 2.8 s.
fn slow_deliveries(seed: u64, mbit: u64) -> Vec<Duration> {
    let mesh = "nodes = 8\nblocks = 20\nwarmup_s = 12\nlinks.loss = 0.02";
    let run =
        run(seed, &format!("{mesh}\ngroup = [{{ among = 'node:5', downlink_mbit = {mbit} }}]"));
    let rows = run.trace.iter().filter(|row| row.node == 5);
    let times = rows.filter_map(|row| Some(Duration::from_secs(2 * row.height - 2) + row.latency?));
    let mut times: Vec<_> = times.collect();
    times.sort();
    times
}

#[test]
fn a_line_that_is_too_slow_for_all_blocks_still_delivers_some() {
    assert_none_breaks(1..=4, |&seed| {
        let delivered =
            slow_deliveries(seed, 30).partition_point(|&at| at < Duration::from_secs(40));
        Vec::from_iter((delivered < 9).then(|| format!("{delivered} blocks in 40 s")))
    });
}

/// As in the audit: a block takes 2.63 s on a wire of 30 Mbit/s, and each delivery may be 1.5 s late.
fn falls_behind_its_line(seed: u64, mbit: u64) -> bool {
    let due = |count: u64| Duration::from_millis(2630 * 30 / mbit * count * 5 / 4 + 1500);
    let times = slow_deliveries(seed, mbit);
    times.len() < 5 || times.into_iter().zip(1..).any(|(at, count)| at > due(count))
}

#[test]
fn a_line_that_is_too_slow_for_all_blocks_delivers_steadily() {
    assert_none_breaks(1..=4, |&seed| {
        Vec::from_iter(falls_behind_its_line(seed, 30).then(|| "under 80 % of its line".to_owned()))
    });
}

/// See `journal/bugs/n01-slow-node-delivers-nothing.md`.
#[test]
fn so_does_a_line_of_12_mbit() {
    for seed in 1..=4 {
        assert!(!falls_behind_its_line(seed, 12), "under 80 % of its line, on seed {seed}");
    }
}

#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn a_slow_node_finishes_blocks_while_more_keep_coming() {
    let steady = "nodes = 14\nblocks = 45\ngroup = [{ among = 'node:5', downlink_mbit = 30 }]";
    let burst = "nodes = 30\nblocks = 12\nblock_intervals_s = [1.0]
        group = [{ among = 'node:5', downlink_mbit = 20 }]";
    assert_none_breaks([steady, burst], |text| unless_held(run(1, text), &["stable"]));
}

/// All lines have 2 Mbit/s for 9 s. What the producer's uplink drops meanwhile is no neighbour's waste.
#[test]
fn a_block_that_a_deep_dip_held_up_is_out_soon_after_it() {
    let dip = "nodes = 8\nblocks = 14\nwarmup_s = 12\nmbit = 5000\nlinks = { loss = 0, jitter_ms = 3 }
        fault = [{ do = 'caps', nodes = 'all', uplink_mbit = 2, downlink_mbit = 2, at_s = 1.95, for_s = 9 }]";
    assert_none_breaks(1..=4, |&seed| unless_held(run(seed, dip), &["recovers"]));
}

/// At 200 Mbit/s and 30 % loss, the holder's uplink needs about 40 s for one copy of the 64 blocks.
#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn nodes_that_return_together_catch_up_from_each_other() {
    let lines = "nodes = 10\nwarmup_s = 10\nmbit = 200\nlinks.loss = 0.3";
    let one_holder = "blocks = 64\ngroup = [{ name = 'holder', among = 'node:1' }]
        fault = [
            { do = 'kill', nodes = 'producers', at_s = 130 },
            { do = 'kill', nodes = 'all !producers !holder', at_s = 130, for_s = 2, disk = 'empty' },
        ]";
    let under_load = "blocks = 100\ngroup = [{ name = 'away', count = 5 }]
        fault = [{ do = 'kill', nodes = 'away', at_s = 129, for_s = 2, disk = 'empty' }]";
    assert_none_breaks([one_holder, under_load], |text| {
        unless_held(run(1, &format!("{lines}\n{text}")), &["catch-up"])
    });
}

/// A node returns to 17 disputed heights, and its client asks for both blocks of each.
#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn a_block_that_neighbours_hold_is_never_called_not_found() {
    let disputes = "nodes = 12\nproducers = 2\nblocks = 44\nwarmup_s = 10
        group = [{ among = 'node:1', hostile = 'equivocator' }, { name = 'away', among = 'node:7' }]
        fault = [{ do = 'kill', nodes = 'away', at_s = 1, for_s = 68 }]";
    let answers = run(1, disputes).records.into_iter().filter_map(|record| match record.fact {
        Fact::FetchedByHash { node: 7, answer, .. } => Some(answer),
        _ => None,
    });
    let answers: Vec<_> = answers.collect();
    assert!(answers.len() > 30 && !answers.contains(&Answer::Error(404)), "{answers:?}");
}
