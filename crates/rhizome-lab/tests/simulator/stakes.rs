//! Quorums are counted in stake, and not in members.

use rhizome_lab::record::Fact;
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
