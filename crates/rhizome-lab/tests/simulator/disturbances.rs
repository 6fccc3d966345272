//! The generator of disturbances.

use std::collections::BTreeSet;
use std::time::Duration;

use rhizome_lab::check;
use rhizome_lab::map::Map;
use rhizome_lab::plan::Plan;
use rhizome_lab::record::{Fact, Setting};
use rhizome_lab::report::Verdict;
use rhizome_lab::sim::{Arithmetic, Disturbance, Draw};

use crate::{play, scenario};

fn plan(draw: &Draw) -> Plan {
    draw.scenario()
        .resolve(Map::built_in())
        .unwrap_or_else(|error| panic!("{error}\n{}", draw.text))
}

#[test]
fn every_draw_ends_its_disturbances_in_time_for_three_blocks_to_be_judged() {
    let mut alone = BTreeSet::new();
    for seed in 0..3_000 {
        let draw = Draw::new(seed, (seed % 20 == 0).then_some(300));
        let plan = plan(&draw);
        assert!(plan.nodes.iter().all(|node| node.told.is_none()));
        let records = plan.records(Setting::Simulated, false, 0);
        let changes = records
            .iter()
            .filter(|record| !matches!(record.fact, Fact::Reached { .. }))
            .map(|record| Duration::from_micros(record.at_us));
        let calm = changes.chain(plan.steps.iter().map(|step| step.at)).max().unwrap();
        let judged = plan.blocks.iter().filter(|it| it.at >= calm + Duration::from_millis(5_980));
        assert!(judged.count() >= 3, "{}", draw.text);

        let is_outside = |fact: &Fact| match *fact {
            Fact::Links { loss, burst_ms } => loss > 0.3 || burst_ms > 150.0,
            Fact::Capped { caps, .. } => caps.uplink_mbit.min(caps.downlink_mbit) < 200,
            Fact::Starved { .. } => true,
            _ => false,
        };
        let leaves = records.iter().any(|record| is_outside(&record.fact));
        assert!(!(draw.inside_envelope && leaves), "{}", draw.text);
        alone.extend(draw.disturbances.first().copied().filter(|_| draw.disturbances.len() == 1));
    }
    assert_eq!(alone, Disturbance::ALL.into());
}

#[test]
fn starved_nodes_are_slow_only_while_they_are_starved() {
    let starve = "[[fault]]\ndo = 'starve'\nnodes = 'all'\ncores = 0.06\nat_s = 1.9\nfor_s = 2";
    let scenario = scenario(&format!("nodes = 6\nblocks = 7\nblock_sizes = [2000000]\n{starve}"));
    let report = check::judge(play(&scenario, Arithmetic::Hollow, 1).records);
    let p99 = |height| report.latency_ms.by_block[&height].p99;
    assert!(p99(1) < 1_000.0 && p99(2) > 1_500.0, "{report}");
    assert_eq!(report.verdict("recovers"), Some(Verdict::Held), "{report}");
}

/// A step that began in the starvation was once charged wholly at a hundredth of a core.
#[test]
fn a_starvation_ends_when_the_scenario_says() {
    let mesh = "nodes = 5\nblocks = 6\nwarmup_s = 5\nlinks.loss = 0";
    let starve = "do = 'starve', nodes = 'producers', cores = 0.01, at_s = 1.9, for_s = 0.2";
    let scenario = scenario(&format!("{mesh}\nfault = [{{ {starve} }}]"));
    let report = check::judge(play(&scenario, Arithmetic::Hollow, 1).records);
    assert!(report.latency_ms.by_block[&2].p99 < 900.0, "{report}");
}
