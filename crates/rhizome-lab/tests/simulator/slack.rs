//! Live blocks on crowded machines, while nodes fail and return, hosts take cores away or a backlog drains.
//!
//! These have the costs of AVX2. See `journal/slack.md` and `journal/slow-machines.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_lab::check;
use rhizome_lab::map::Map;
use rhizome_lab::plan::{NodeId, Plan};
use rhizome_lab::record::Fact;
use rhizome_lab::report::Verdict;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{self, Arithmetic, Run, Settings};
use rhizome_mesh::KernelCeiling;

use crate::{assert_no_complaint, on_seeds_up_to, scenario};

const ON_TIME_US: u64 = 1_500_000;

fn file(name: &str) -> Scenario {
    let path = format!("{}/../../scenarios/crowded/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    scenario(&std::fs::read_to_string(path).expect("a readable file"))
}

fn play(scenario: &Scenario) -> (Plan, Run) {
    let plan = scenario.resolve(Map::built_in()).expect("a valid plan");
    let settings = Settings { kernel: KernelCeiling::Avx2, threads: 1, ..Settings::default() };
    let run = sim::simulate(&plan, Arithmetic::Hollow, &settings).expect("a run");
    (plan, run)
}

fn quantile<T: Ord>(values: impl IntoIterator<Item = T>, share: f64) -> T {
    let mut values = Vec::from_iter(values);
    values.sort();
    values.swap_remove((share * (values.len() - 1) as f64).round() as usize)
}

/// When each node first delivered each height.
fn deliveries(run: &Run) -> BTreeMap<(NodeId, u64), u64> {
    let mut first = BTreeMap::new();
    for record in &run.records {
        if let Fact::Delivered { node, height, .. } = record.fact {
            let at = first.entry((node, height)).or_insert(record.at_us);
            *at = record.at_us.min(*at);
        }
    }
    first
}

/// The p99 in microseconds at the relays that were with the producer from 1.5 s before a block until 1.5 s after it.
/// That asks more than `on-time`, which gives a node 4 s to settle, and a partition a grace.
fn p99_of_connected(plan: &Plan, run: &Run) -> u64 {
    let mut records = Vec::from_iter(&run.records);
    records.sort_by_key(|record| record.at_us);
    let (mut away, mut cut_off) = (Vec::new(), Vec::new());
    for record in records {
        let back = |away: &mut Vec<(NodeId, u64, u64)>, node| {
            if let Some(absence) = away.iter_mut().rfind(|absence| absence.0 == node) {
                absence.2 = absence.2.min(record.at_us);
            }
        };
        match &record.fact {
            &Fact::Stopped { node, .. } | &Fact::Paused { node } => {
                away.push((node, record.at_us, u64::MAX))
            }
            &Fact::Started { node, .. } | &Fact::Resumed { node } => back(&mut away, node),
            Fact::Partitioned { sides, .. } => {
                let others = sides.iter().filter(|side| !side.contains(&0)).flatten();
                cut_off.extend(others.map(|&node| (node, record.at_us, u64::MAX)));
            }
            Fact::Healed => cut_off.iter_mut().for_each(|cut| cut.2 = cut.2.min(record.at_us)),
            _ => {}
        }
    }
    away.append(&mut cut_off);

    let (first, mut times) = (deliveries(run), Vec::new());
    for block in &plan.blocks {
        let at = block.at.as_micros() as u64;
        let near = away.iter().filter(|it| it.1 <= at + ON_TIME_US && at - ON_TIME_US <= it.2);
        let connected =
            (1..plan.nodes.len() as NodeId).filter(|&node| near.clone().all(|it| it.0 != node));
        times.extend(
            connected.map(|node| first.get(&(node, block.height)).map_or(u64::MAX, |it| it - at)),
        );
    }
    quantile(times, 0.99)
}

#[track_caller]
fn assert_on_time(name: &str) {
    assert_no_complaint(on_seeds_up_to(2, file(name)), |scenario| {
        let (plan, run) = play(scenario);
        let (seed, p99) = (scenario.seed, p99_of_connected(&plan, &run));
        let report = check::judge(run.records);
        (p99 > ON_TIME_US || report.verdict("catch-up") == Some(Verdict::Broken))
            .then(|| format!("seed {seed}: the p99 is {p99} µs\n{report}"))
    });
}

#[test]
#[ignore = "takes minutes of CPU time; .ci/run includes it"]
fn live_blocks_are_on_time_while_half_of_the_nodes_catch_up() {
    assert_on_time("heal");
}

#[test]
#[ignore = "takes minutes of CPU time; .ci/run includes it"]
fn they_are_while_a_sixth_die() {
    assert_on_time("deaths");
}

#[test]
#[ignore = "takes minutes of CPU time; .ci/run includes it"]
fn they_are_through_kills_pauses_and_a_partition_together() {
    assert_on_time("storm");
}

/// Without the switch these machines send up to 0.6 blocks, and the slowest takes 13 s for its usual block. One run's figure
/// varies from 4.3 to 7.8 s, so three are averaged. On seeds 2 and 4 that machine keeps up, which would flatter the mean.
#[test]
#[ignore = "takes minutes of CPU time; .ci/run includes it"]
fn slow_machines_stop_relaying_hold_nobody_up_and_finish_one_block_after_another() {
    let usual = std::thread::scope(|scope| {
        let runs = [1, 3, 5].map(|seed| scope.spawn(move || usual_block_of_the_slowest(seed)));
        runs.map(|run| run.join().expect("a run that keeps the bounds"))
    });
    assert!(usual.iter().all(|run| run.as_secs_f64() < 9.0), "{usual:?}");
    assert!((usual.iter().sum::<Duration>() / 3).as_secs_f64() < 6.5, "{usual:?}");
}

/// See `journal/bugs/slowest-machine-takes-over-seven-seconds.md`.
#[test]
#[ignore = "takes minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "for its usual block")]
fn the_slowest_machine_takes_under_seven_seconds_on_every_seed() {
    for seed in 1..=20 {
        let usual = usual_block_of_the_slowest(seed);
        assert!(usual.as_secs_f64() < 7.0, "seed {seed}: {usual:?} for its usual block");
    }
}

/// Asserts the bounds that each run must keep, and gives the median block's time at the slowest machine.
fn usual_block_of_the_slowest(seed: u64) -> Duration {
    let (plan, run) = play(&Scenario { seed, ..file("stolen") });
    let stolen_at = |node| {
        let machine = plan.machines.iter().find(|machine| machine.nodes.contains(&node));
        machine.map(|machine| machine.stolen)
    };
    let settled = |least, most| {
        run.trace.iter().filter(move |row| {
            row.height > 3 && stolen_at(row.node).is_some_and(|it| (least..=most).contains(&it))
        })
    };
    let took = |least, most, share| {
        quantile(settled(least, most).map(|row| row.latency.unwrap_or(Duration::MAX)), share)
    };
    let sent = quantile(settled(0.3, 1.0).map(|row| row.used.sent_bytes), 0.9);
    assert!(sent < 2 << 20, "{sent} bytes for a block");
    assert!(took(0.0, 0.0, 0.95).as_secs_f64() < 1.5, "{:?}", took(0.0, 0.0, 0.95));
    assert!(took(0.0, 1.0, 1.0) < Duration::MAX, "a block never came");
    took(0.7, 1.0, 0.5)
}

/// Without the switch they take 1.3 times as long, and are signed no sooner.
#[test]
#[ignore = "takes minutes of CPU time; .ci/run includes it"]
fn the_blocks_of_a_backlog_spread_nearly_as_fast_as_any_other() {
    let (plan, run) = play(&file("backlog"));
    let first = deliveries(&run);
    let spread_us = |height| {
        let relays = (1..plan.nodes.len() as NodeId).map(|node| first[&(node, height)]);
        quantile(relays, 0.5) - first[&(0, height)]
    };
    let [backlog, calm] = [5..=10, 12..=14].map(|heights| quantile(heights.map(spread_us), 0.5));
    assert!(backlog * 10 < calm * 12, "{backlog} and {calm} µs");
    let drained_us = first[&(0, 10)] - first[&(0, 4)];
    assert!(drained_us < 6 * calm * 13 / 10, "six blocks took {drained_us} µs");
}

/// A block whose life ended while it was being sent again took 2.6 s, or gave way to the whole backlog.
#[test]
#[ignore = "takes half a minute of CPU time; .ci/run includes it"]
fn a_block_that_a_crash_cut_short_is_finished_although_it_was_nearly_old_at_the_restart() {
    let text = r#"fault = [{ do = "kill", nodes = "node:0", at_s = 2.17, for_s = 3.1 }]"#;
    let faults = scenario(text).faults;
    let (plan, run) = play(&Scenario { blocks: 3, warmup_s: 8.0, faults, ..file("backlog") });
    let starts =
        run.records.iter().filter(|record| matches!(record.fact, Fact::Started { node: 0, .. }));
    let back_us = starts.map(|record| record.at_us).max().expect("a restart");
    let first = deliveries(&run);
    let relays = (1..plan.nodes.len() as NodeId).map(|node| first[&(node, 2)]);
    let took_us = quantile(relays, 1.0) - back_us;
    assert!(took_us < 2_000_000, "{took_us} µs");
}
