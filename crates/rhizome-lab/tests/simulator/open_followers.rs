//! Followers that nobody has pinned, beside faults and hostile ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_lab::record::Fact;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Arithmetic, Run};

use crate::{assert_held, play, scenario};

const MEMBERS: u32 = 6;

/// Six members with two slots each, and twenty open followers.
fn fleet(groups: &str, rest: &str) -> Scenario {
    scenario(&format!(
        r#"nodes = 26
        open_followers = 2
        warmup_s = 10
        block_sizes = [300000]
        links.loss = 0.1
        probes = true
        group = [{{ name = "open", count = 20, standing = "follower" }}, {groups}]
        {rest}"#
    ))
}

fn assert_served(scenario: &Scenario, arithmetic: Arithmetic, more: &[&str]) -> Run {
    let run = play(scenario, arithmetic, 2);
    assert_held(scenario, &run, &[&["on-time", "up-to-date", "ready", "fair"], more].concat());
    run
}

#[test]
fn a_member_serves_only_its_few_guests_and_the_others_outlive_a_fifth_of_the_followers() {
    let dying = r#"{ name = "dying", among = "open", count = 4 }"#;
    let rest = "blocks = 6\nfault = [{ at_s = 3, do = 'kill', nodes = 'dying node:5' }]";
    let run = assert_served(&fleet(dying, rest), Arithmetic::Hollow, &["neighbours"]);
    let mut guests = BTreeMap::<_, BTreeSet<u32>>::new();
    for record in &run.records {
        if let Fact::Exchanged { node: node @ ..MEMBERS, height, peers, .. } = &record.fact {
            guests
                .entry((node, height))
                .or_default()
                .extend(peers.iter().filter(|&&id| id >= MEMBERS));
        }
    }
    assert_eq!(guests.values().map(BTreeSet::len).max(), Some(2));
}

#[test]
fn followers_that_are_cut_off_with_liars_and_one_member_are_not_ready_and_deny_nothing() {
    let liars = r#"{ among = "open", count = 3, hostile = "hoarder" }"#;
    let rest = "blocks = 7
        fault = [{ at_s = 1, for_s = 10, do = 'partition', sides = ['open node:5', 'all !open !node:5'] }]";
    let scenario = fleet(liars, rest);
    assert_held(&scenario, &play(&scenario, Arithmetic::Hollow, 2), &["up-to-date", "catch-up"]);
}

#[test]
fn no_lie_about_the_witnesses_word_or_other_nodes_keeps_a_follower_unready() {
    for kind in ["hoarder", "perjurer", "misleader"] {
        let liars = format!(r#"{{ among = "open", count = 4, hostile = "{kind}" }}"#);
        assert_served(&fleet(&liars, "blocks = 4"), Arithmetic::Hollow, &[]);
    }
}

#[test]
fn a_stranger_that_pollutes_is_cut_off_and_none_of_its_pieces_goes_further() {
    let groups = r#"{ name = "bad", among = "open", count = 2, hostile = "polluter" },
        { among = "open !bad", count = 2, observer = true }"#;
    let run = assert_served(
        &fleet(groups, "blocks = 3"),
        Arithmetic::Full,
        &["right-bytes", "clean", "cut-off"],
    );
    let is_saved = |fact: &Fact| matches!(fact, Fact::CutOff { .. });
    assert!(!run.records.iter().any(|record| is_saved(&record.fact)), "strangers' bans are apart");
}

#[test]
fn the_worst_guests_and_a_crowd_at_the_producers_door_cost_the_members_little() {
    let slowest_member = |guests: &str| {
        let text = format!(
            r#"nodes = 16
            open_followers = 1
            warmup_s = 10
            blocks = 3
            told = "caps"
            links.loss = 0.1
            group = [{{ count = 8, standing = "follower", {guests} }}]"#
        );
        let run = play(&scenario(&text), Arithmetic::Hollow, 2);
        let members = run.trace.iter().filter(|row| row.node < 8);
        members.map(|row| row.latency.unwrap_or(Duration::MAX)).max().expect("deliveries")
    };
    // Guests on such lines take next to nothing.
    let alone = slowest_member("downlink_mbit = 1");
    for kind in ["glutton", "flooder", "gatecrasher"] {
        let slowest = slowest_member(&format!("hostile = '{kind}', uplink_mbit = 10"));
        assert!(slowest < alone.mul_f32(1.15), "{kind}: {slowest:?}, and {alone:?} without them");
    }
}
