//! Quorums are counted in stake, and not in members. So are places in the mesh.

use rhizome_lab::check;
use rhizome_lab::record::Fact;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_held, play, scenario};

/// How many of 8 blocks are confirmed among seven members, once these have been killed before the third.
fn confirmed(heavy: &str, killed: &str) -> usize {
    let scenario = scenario(&format!(
        r#"nodes = 7
        blocks = 8
        [[group]]
        name = "heavy"
        among = "{heavy}"
        stake = 43
        [[fault]]
        at_s = 3
        do = "kill"
        nodes = "{killed}""#
    ));
    let run = play(&scenario, Arithmetic::Hollow, 1);
    assert_held(&scenario, &run, &["confirmed"]);
    run.records.iter().filter(|record| matches!(record.fact, Fact::Confirmed { .. })).count()
}

#[test]
fn three_of_seven_with_97_percent_of_the_stake_confirm() {
    assert_eq!(confirmed("node:0 node:1 node:2", "all !heavy"), 8);
}

#[test]
fn four_of_seven_with_3_percent_of_the_stake_confirm_nothing() {
    assert_eq!(confirmed("node:4 node:5 node:6", "heavy"), 2);
}

/// The first blocks are the hardest, since nobody knows the withholders yet.
#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn a_cheap_half_of_the_seats_delays_no_two_thirds_of_the_stake_and_starves_nobody() {
    let profile = scenario(include_str!("../../../../scenarios/profiles/cheap-half.toml"));
    let run = play(&Scenario { blocks: 8, ..profile }, Arithmetic::Hollow, 1);
    let report = check::judge(run.records);
    assert!(report.latency_ms.overall.is_some_and(|ms| ms.count == 8 * 49), "{report}");
    assert_eq!(report.missing, 0, "{report}");
    assert!(report.two_thirds_of_stake_ms.is_some_and(|ms| ms.max <= 300.0), "{report}");
}
