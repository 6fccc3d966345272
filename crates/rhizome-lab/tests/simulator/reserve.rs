//! The producer's reserve of spares is sent when a root fails, and only then.

use rhizome_lab::map::Map;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Arithmetic, Settings, simulate};
use rhizome_mesh::Tuning;

use crate::{assert_held, play, scenario};

/// Over several seeds: the mean p99 of one block, and the pieces that its producer sent.
fn means(attacker: Option<&str>, reserve: bool) -> (f64, f64) {
    const SEEDS: u64 = 4;
    let tuning =
        Tuning { on_demand_parity: reserve, parity_share: Some(0.05), ..Tuning::default() };
    let settings = Settings { tuning, ..Settings::default() };
    let (mut p99, mut pieces) = (0.0, 0.0);
    for seed in 1..=SEEDS {
        let mut scenario =
            Scenario { seed, nodes: 40, blocks: 1, warmup_s: 8.0, ..Scenario::default() };
        attacker.into_iter().for_each(|kind| scenario.add_attacker(kind));
        let plan = scenario.resolve(Map::built_in()).expect("a valid plan");
        let run = simulate(&plan, Arithmetic::Hollow, &settings).expect("a run");
        let report = assert_held(&scenario, &run, &["on-time"]);
        p99 += report.latency_ms.overall.expect("deliveries").p99 / SEEDS as f64;
        pieces += run.counters["pieces_produced"] as f64 / SEEDS as f64;
    }
    (p99, pieces)
}

#[test]
fn the_reserve_makes_up_for_a_root_that_passes_nothing_on() {
    let [(with, _), (without, _)] = [true, false].map(|it| means(Some("withholder"), it));
    assert!(with + 50.0 < without, "{with} ms with it, {without} without");
}

#[test]
fn among_honest_roots_it_stays_at_home() {
    let [(_, with), (_, without)] = [true, false].map(|reserve| means(None, reserve));
    assert!(with < without * 1.05, "{with} pieces with it, {without} without");
}

#[test]
fn a_producer_with_one_neighbour_is_lean() {
    let mesh = "nodes = 2\nblocks = 6\nlinks.loss = 0.2\ncities = ['Frankfurt', 'Tokyo']";
    for seed in 1..=4 {
        let scenario = scenario(&format!("seed = {seed}\nwarmup_s = 12\n{mesh}"));
        assert_held(&scenario, &play(&scenario, Arithmetic::Hollow, 1), &["lean", "on-time"]);
    }
}
