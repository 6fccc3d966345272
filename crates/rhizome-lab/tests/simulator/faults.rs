//! Each kind of fault by itself, with real payloads.

use rhizome_lab::record::{Answer, Fact};
use rhizome_lab::sim::{Arithmetic, Run};

use crate::{assert_held, play, scenario};

const NODES: usize = 10;
const BLOCKS: usize = 5;

/// Plays some faults, and asserts that in the end every node had every block.
#[track_caller]
fn survive(faults: &str, exercised: &[&str]) -> Run {
    let scenario = scenario(&format!(
        "nodes = {NODES}\nblocks = {BLOCKS}\nblock_sizes = [200_000]\nwarmup_s = 10\nfault = [{faults}]"
    ));
    let run = play(&scenario, Arithmetic::Full, 1);
    assert_held(&scenario, &run, exercised);
    assert!(run.trace.iter().all(|row| row.latency.is_some()), "{faults}");
    assert_eq!(run.trace.len(), NODES * BLOCKS);
    run
}

#[track_caller]
fn catch_up(faults: &str) -> Run {
    survive(faults, &["right-bytes", "once", "catch-up"])
}

#[test]
fn a_node_catches_up_however_it_ended_and_whatever_its_disk() {
    for ending in ["stop", "kill", "power-loss"] {
        let fetched = ["intact", "old", "empty"].map(|disk| {
            let outage = format!("disk = '{disk}', disk_age_s = 3, at_s = 5.5, for_s = 4");
            let run = catch_up(&format!("{{ do = '{ending}', nodes = 'node:3', {outage} }}"));
            // Its log is read again at the very moment of the start. Whatever comes later is new.
            let later = run.records.iter().filter(|record| record.at_us > 19_500_000);
            later.filter(|record| matches!(record.fact, Fact::Delivered { node: 3, .. })).count()
        });
        assert_eq!(fetched, [2, 3, 5], "after {ending}");
    }
}

#[test]
fn damaged_blocks_are_fetched_again() {
    let nodes = "node:1 node:2 node:3 node:4";
    let run = catch_up(&format!(
        "{{ do = 'kill', nodes = '{nodes}', disk = 'damaged', at_s = 7.5, for_s = 3 }}"
    ));
    assert!(run.counters["caught_up_blocks"] > 4, "each missed one block, and some lost others");
}

/// Nobody asks for these blocks, so only the node's own check can find that they have rotted.
#[test]
fn damage_that_only_a_read_shows_is_repaired_after_a_start() {
    let nodes = "node:1 node:2 node:3 node:4";
    let run = catch_up(&format!(
        "{{ do = 'kill', nodes = '{nodes}', disk = 'damaged', at_s = 4.5, for_s = 2 }}"
    ));
    let end = run.records.last().expect("a record").at_us;
    let read_back = run.records.iter().filter(|record| {
        record.at_us == end
            && matches!(record.fact, Fact::Fetched { node: 1..=4, answer: Answer::Bytes(_), .. })
    });
    assert_eq!(read_back.count(), 4 * BLOCKS);
}

#[test]
fn a_frozen_node_does_nothing_and_then_catches_up() {
    let run = catch_up("{ do = 'pause', nodes = 'node:3', at_s = 1.9, for_s = 4.2 }");
    let frozen = run.trace.iter().filter(|row| row.node == 3 && (2..=3).contains(&row.height));
    assert_eq!(frozen.map(|row| row.used.sent_bytes).collect::<Vec<_>>(), [0, 0]);
}

#[test]
fn the_far_side_of_a_partition_catches_up() {
    catch_up("{ do = 'partition', sides = ['node:2 node:3 node:4', 'all'], at_s = 1, for_s = 6 }");
}

#[test]
fn a_producer_cut_short_at_any_moment_of_a_publish_finishes_the_block() {
    for ending in ["kill", "power-loss"] {
        // From the upload, through both syncs, to the first pieces.
        for at_s in [2.0002, 2.0008, 2.0012, 2.0016, 2.002, 2.004, 2.02] {
            survive(
                &format!("{{ do = '{ending}', nodes = 'producers', at_s = {at_s}, for_s = 1 }}"),
                &["right-bytes", "once"],
            );
        }
    }
}

#[test]
fn blocks_that_nobody_keeps_any_more_are_reported_as_a_gap() {
    let scenario = scenario(
        "nodes = 6\nblocks = 8\nblock_sizes = [1000]\nretain_blocks = 3\n\
         fault = [{ do = 'kill', nodes = 'node:3', at_s = 3.5, for_s = 14 }]",
    );
    let run = play(&scenario, Arithmetic::Full, 1);
    assert_held(&scenario, &run, &["once"]);
    let gaps = run.records.iter().filter_map(|record| match record.fact {
        Fact::Gap { node, from, to } => Some((from..=to).map(move |height| (node, height))),
        _ => None,
    });
    assert_eq!(gaps.flatten().collect::<Vec<_>>(), [(3, 3), (3, 4), (3, 5)]);
}

#[test]
fn a_block_arrives_whenever_in_its_publish_its_producer_loses_its_disk() {
    // Before the header is out, in mid-block, and around the confirmation.
    for at_s in [2.001, 2.005, 2.02, 2.05, 2.1, 2.2, 2.4] {
        let outage = format!("disk = 'empty', at_s = {at_s}, for_s = 1");
        catch_up(&format!("{{ do = 'power-loss', nodes = 'producers', {outage} }}"));
    }
}

/// Every neighbour marks it for each of four blocks, before its links have timed out.
#[test]
fn a_node_that_crashes_as_several_blocks_begin_is_not_refused_when_it_returns() {
    let scenario = scenario(
        "nodes = 10\nblocks = 5\nblock_sizes = [3000]\nblock_intervals_s = [0.01, 0.01, 0.01, 10]\n\
         warmup_s = 10\n\
         fault = [{ do = 'kill', nodes = 'node:3', at_s = 0, for_s = 5 },\
                  { do = 'kill', nodes = 'node:7', at_s = -9 }]",
    );
    assert_held(&scenario, &play(&scenario, Arithmetic::Hollow, 1), &["on-time"]);
}
