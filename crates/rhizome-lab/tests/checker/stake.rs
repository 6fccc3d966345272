//! The report's `two_thirds_of_stake_ms`.

use rhizome_lab::plan::Role;
use rhizome_lab::record::Fact;
use serde_json::{Value, json};

use crate::history::Run;

/// Of six nodes, the last has this stake, and takes 0.9 s for the last of three blocks.
fn with_a_late_stake(stake: u64) -> Run {
    let run = Run::new(6, 3).add(0.0, Fact::Staked { node: 5, stake });
    run.delay(0.9, |node, height| (node, height) == (5, 3))
}

fn figures(run: Run) -> Value {
    let report = run.report().to_json();
    json!(["p50", "p99"].map(|name| &report["two_thirds_of_stake_ms"][name]))
}

#[test]
fn a_late_member_counts_once_it_has_over_a_third_of_the_stake() {
    assert_eq!(figures(with_a_late_stake(2)), json!([500.0, 500.0]));
    assert_eq!(figures(with_a_late_stake(3)), json!([500.0, 900.0]));
    let just_a_third = with_a_late_stake(3).add(0.0, Fact::Staked { node: 1, stake: 2 });
    assert_eq!(figures(just_a_third), json!([500.0, 500.0]));
    assert!(with_a_late_stake(3).report().to_string().contains("to two thirds of the stake"));
}

#[test]
fn hostile_stake_never_delivers_and_a_follower_has_none() {
    let hostile = with_a_late_stake(3).edit(|record| {
        if let Fact::Node { node: 5, role, .. } = &mut record.fact {
            *role = Role::Hostile { kind: "withholder".into(), target: None };
        }
    });
    let report = hostile.report();
    assert!(report.to_string().contains("no promise covers it"));
    assert!(!with_a_late_stake(3).report().to_string().contains("no promise covers it"));
    let json = &report.to_json()["two_thirds_of_stake_ms"];
    assert_eq!(json!([json["p50"], json["p99"]]), json!([null, null]));
    let follower = with_a_late_stake(3).add(0.0, Fact::Unlisted { node: 5 });
    assert_eq!(figures(follower), json!([500.0, 500.0]));
}
