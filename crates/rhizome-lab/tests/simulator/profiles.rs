//! The loads of fast chains, at sizes that a test can afford.

use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_held, play, scenario};

fn many_proposers(nodes: usize, blocks: usize) -> Scenario {
    let profile = scenario(include_str!("../../../../scenarios/profiles/many-proposers.toml"));
    Scenario { nodes, blocks, warmup_s: 8.0, p99_ms: None, ..profile }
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
