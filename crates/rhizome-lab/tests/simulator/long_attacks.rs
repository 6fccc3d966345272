//! Every attack in its long form. Some harm shows only after dozens of blocks: scores drift, tables
//! fill, and the window starts to move.

use std::collections::BTreeMap;

use rhizome_lab::check;
use rhizome_lab::hostile::{Behaviour, Kind};
use rhizome_lab::report::Verdict;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_none_breaks, play, scenario};

const BLOCKS: usize = 64;
/// Enough generations for every stripe to carry one.
const BLOCK_SIZE: usize = 1_400_000;
/// The observer does not attack, the spammer has its own test, and the herald's run takes eight minutes.
const APART: &[Behaviour] = &[Behaviour::Observer, Behaviour::Spammer, Behaviour::Herald];

const FILES: &[(&str, &str)] = &[
    ("hostile-around-producer", include_str!("../../../../scenarios/hostile-around-producer.toml")),
    ("hostile-producer", include_str!("../../../../scenarios/hostile-producer.toml")),
    ("poisoned-catch-up", include_str!("../../../../scenarios/poisoned-catch-up.toml")),
    ("turning-together", include_str!("../../../../scenarios/turning-together.toml")),
];

fn breaches(short: &Scenario, arithmetic: Arithmetic) -> Vec<String> {
    let (blocks, retain_blocks, block_sizes) = (BLOCKS, BLOCKS / 2, vec![BLOCK_SIZE]);
    let long = Scenario { blocks, retain_blocks, block_sizes, ..short.clone() };
    let report = check::judge(play(&long, arithmetic, 1).records);
    assert_ne!(report.verdict("on-time"), Some(Verdict::NotExercised));
    report.breaches()
}

fn breaches_by(attacker: &str, seed: u64) -> Vec<String> {
    let mut scenario = Scenario { nodes: 16, seed, ..Scenario::default() };
    scenario.add_attacker(attacker);
    let needs_payloads = attacker.parse().is_ok_and(Kind::needs_payloads);
    breaches(&scenario, if needs_payloads { Arithmetic::Full } else { Arithmetic::Hollow })
}

#[test]
#[ignore = "takes ten minutes of CPU time; .ci/run includes it"]
fn no_kind_of_attacker_does_harm_in_the_long_run() {
    let attacks = Behaviour::all().filter(|it| !APART.contains(it));
    let kinds: Vec<_> = attacks.map(|attack| attack.to_string()).collect();
    assert_none_breaks(kinds, |name| breaches_by(name, Scenario::default().seed));
}

#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn nor_does_a_spammer() {
    let breaches = breaches_by("spammer", Scenario::default().seed);
    assert!(breaches.is_empty(), "{breaches:#?}");
}

/// Its own blocks stall, which invites a thirteenth peer.
#[test]
#[ignore = "takes minutes of CPU time; .ci/run includes it"]
fn nor_does_a_framer() {
    let first = Scenario::default().seed;
    assert_none_breaks(first..first + 16, |&seed| breaches_by("framer", seed));
}

#[test]
#[ignore = "takes two minutes of CPU time; .ci/run includes it"]
fn no_attack_scenario_does_harm_in_the_long_run() {
    let files = BTreeMap::from_iter(FILES.iter().copied());
    assert_none_breaks(files.keys(), |name| breaches_in(files[*name]));
}

#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn nor_do_hostile_nodes_around_a_victim() {
    let breaches = breaches_in(include_str!("../../../../scenarios/hostile-around-victim.toml"));
    assert!(breaches.is_empty(), "{breaches:#?}");
}

fn breaches_in(file: &str) -> Vec<String> {
    breaches(&Scenario { nodes: 24, ..scenario(file) }, Arithmetic::Hollow)
}
