//! How fast a returning node gets old blocks while the chain goes on. See `journal/supply.md`.

use std::collections::BTreeSet;

use rhizome_lab::record::Fact;
use rhizome_lab::sim::Arithmetic;

use crate::{play, scenario};

/// Asserts that node 3 has the first blocks, up to `last_missed`, within so many seconds of its return, and that each live
/// block after its first is on time meanwhile.
#[track_caller]
fn assert_caught_up(text: &str, last_missed: u64, within_s: u64) {
    let scenario = scenario(&format!("nodes = 4\nmbit = 200\nwarmup_s = 8\n{text}"));
    let run = play(&scenario, Arithmetic::Hollow, 1);
    let starts = run.records.iter().filter(|at| matches!(at.fact, Fact::Started { node: 3, .. }));
    let deadline_us =
        starts.map(|start| start.at_us).max().expect("a start") + within_s * 1_000_000;
    let mut lacked = BTreeSet::from_iter(1..=last_missed);
    for record in run.records.iter().filter(|record| record.at_us <= deadline_us) {
        if let Fact::Delivered { node: 3, height, .. } = record.fact {
            lacked.remove(&height);
        }
    }
    assert!(lacked.is_empty(), "node 3 lacks {lacked:?}");
    for row in run.trace.iter().filter(|row| row.node == 3 && row.height > last_missed + 1) {
        let latency = row.latency.expect("a delivery");
        assert!(latency.as_millis() <= 1500, "block {} took {latency:?}", row.height);
    }
}

/// Some live block is always passing, and they take a fifth of the line.
#[test]
fn a_busy_chain_over_long_links_leaves_old_blocks_the_rest_of_the_line() {
    let text = r#"
        blocks = 75
        block_sizes = [2600000]
        block_intervals_s = [0.5]
        links = { loss = 0.05, detour_ms = 140, jitter_ms = 0 }
        group = [{ among = "all", city = "Paris" }]
        fault = [{ do = "stop", nodes = "node:3", at_s = 3, for_s = 20 }]
    "#;
    assert_caught_up(text, 48, 13);
}

/// `catch-up` needs 64 blocks in 60 s, so 16 may take 15.
#[test]
fn a_slow_neighbour_that_lacks_each_live_block_for_long_holds_back_no_old_one() {
    let text = r#"
        blocks = 26
        links = { loss = 0, detour_ms = 20, jitter_ms = 0 }
        group = [{ among = "all", city = "Paris" }, { among = "node:2", uplink_mbit = 45, downlink_mbit = 45 }]
        fault = [{ do = "stop", nodes = "node:3", at_s = 3.5, for_s = 31 }]
    "#;
    assert_caught_up(text, 18, 15);
}

#[test]
fn a_far_node_at_the_most_loss_keeps_that_pace_too() {
    let text = r#"
        blocks = 26
        links = { loss = 0.3, detour_ms = 140, jitter_ms = 0 }
        group = [{ among = "all", city = "Paris" }]
        fault = [{ do = "stop", nodes = "node:3", at_s = 3.5, for_s = 31 }]
    "#;
    assert_caught_up(text, 18, 15);
}
