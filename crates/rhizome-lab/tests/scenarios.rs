//! Scenario files resolve to the plans that they describe, and bad ones are refused.

use std::path::Path;
use std::time::Duration;

use rhizome_lab::map::Map;
use rhizome_lab::plan::{Action, Disk, Ending, Plan, Role};
use rhizome_lab::record::{Fact, Setting};
use rhizome_lab::scenario::{Options, Scenario, ScenarioError};
use rhizome_lab::sim::{Draw, Edition, fault_mix};

fn plan(text: &str) -> Result<Plan, ScenarioError> {
    Scenario::parse(text)?.resolve(Map::built_in())
}

#[test]
fn every_shipped_scenario_resolves_at_every_size_and_is_inside_the_envelope() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let entries = directory.read_dir().unwrap().chain(directory.join("long").read_dir().unwrap());
    let files = entries.map(|entry| entry.unwrap().path());
    for file in files.filter(|path| path.extension().is_some_and(|extension| extension == "toml")) {
        for nodes in [16, 40, 3000] {
            let options =
                Options { scenario: Some(file.clone()), nodes: Some(nodes), ..Options::default() };
            let plan = options.plan().unwrap_or_else(|error| panic!("{file:?}: {error}"));
            let span = plan.blocks.last().unwrap().at - plan.blocks[0].at;
            assert!(span.as_secs_f64() > 1.999 * (plan.blocks.len() - 1) as f64, "{file:?}");
            for record in plan.records(Setting::Simulated, false, 0) {
                if let Fact::Links { loss, burst_ms } = record.fact {
                    assert!(loss <= 0.3 && burst_ms <= 150.0, "{file:?}");
                }
            }
        }
    }
}

#[test]
fn the_guide_gives_the_true_defaults() {
    let guide = include_str!("../../../scenarios/README.md");
    let written =
        Scenario::parse(guide.split("```").nth(1).unwrap().trim_start_matches("toml")).unwrap();
    assert_eq!(written.resolve(Map::built_in()).unwrap().conditions, plan("").unwrap().conditions);
    assert_eq!(Scenario { links: Default::default(), ..written }, Scenario::default());
}

#[test]
fn the_seed_alone_decides_where_nodes_are_and_every_continent_gets_its_share() {
    let nodes = |seed| plan(&format!("seed = {seed}\nhostile = 0.1")).unwrap().nodes;
    assert_eq!(nodes(1), nodes(1));
    assert_ne!(nodes(1), nodes(2));
    for seed in 0..20 {
        let plan = plan(&format!("seed = {seed}")).unwrap();
        let oceania = plan.ids().filter(|&node| plan.city(node).continent == "Oceania").count();
        assert!((1..=2).contains(&oceania), "seed {seed}: {oceania}");
    }
}

#[test]
fn a_share_of_hostile_nodes_is_rounded_up_and_spares_producers() {
    for (nodes, share, expected) in [(40, 0.02, 1), (3000, 0.02, 60), (100, 0.07, 7), (10, 0.9, 9)]
    {
        let plan = plan(&format!("nodes = {nodes}\nhostile = {share}")).unwrap();
        assert_eq!(plan.nodes.iter().filter(|node| node.role.is_hostile()).count(), expected);
        assert_eq!(plan.nodes[0].role, Role::Honest);
    }
}

#[test]
fn producers_take_turns() {
    let plan = plan("producers = 3\nturn = 2\nblocks = 7").unwrap();
    assert_eq!(
        plan.blocks.iter().map(|block| block.producer).collect::<Vec<_>>(),
        [0, 0, 1, 1, 2, 2, 0]
    );
}

#[test]
fn a_staggered_fault_becomes_steps_in_order() {
    let fault =
        "do = 'kill'\nnodes = 'node:1 node:2'\ndisk = 'old'\nat_s = 10\nfor_s = 1\nover_s = 4";
    let plan = plan(&format!("warmup_s = 5\nblocks = 1\n[[fault]]\n{fault}")).unwrap();
    let steps: Vec<_> =
        plan.steps.iter().map(|step| (step.at.as_secs(), step.node, step.action)).collect();
    let (kill, start) = (Action::Stop(Ending::Kill), Action::Start(Disk::Old));
    let saves = [(9, 1, Action::SaveDisk), (11, 2, Action::SaveDisk)];
    assert_eq!(
        steps,
        [saves[0], saves[1], (15, 1, kill), (16, 1, start), (17, 2, kill), (18, 2, start)]
    );
    assert!(plan.end > Duration::from_secs(18 + 60));
}

#[test]
fn the_bound_is_one_block_through_a_lossy_uplink_plus_the_delay() {
    let plan = plan("nodes = 2\nproducer_city = 'Paris'\n[[group]]\ncity = 'Paris'").unwrap();
    assert_eq!(plan.bound().as_millis(), 320);
}

#[test]
fn the_bound_follows_the_real_rates_and_not_what_nodes_are_told() {
    let bound = |more: &str| {
        let two = "nodes = 2\nblocks = 1\ntold = 1000\ncities = ['Paris', 'Paris']";
        plan(&format!("{two}\n{more}")).unwrap().bound().as_millis()
    };
    assert_eq!(bound(""), 320);
    assert_eq!(bound("fault = [{ do = 'caps', nodes = 'all', uplink_mbit = 150 }]"), 639);
    assert_eq!(bound("bottleneck = [{ name = 'rack', site = 'node:1', mbit = 100 }]"), 671);
}

#[test]
fn every_case_for_congestion_resolves() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/internet");
    let cases = std::fs::read_to_string(directory.join("cases.txt")).unwrap();
    for file in cases.split_whitespace().filter(|word| word.ends_with(".toml")) {
        let options = Options { scenario: Some(directory.join(file)), ..Options::default() };
        options.plan().unwrap_or_else(|error| panic!("{file}: {error}"));
    }
}

#[test]
fn what_a_node_is_told_is_apart_from_what_its_line_is() {
    let groups = "[[group]]\namong = 'node:1'\ntold = 'caps'\nuplink_mbit = 50\n\
                  [[group]]\namong = 'node:2'\ntold = 1000";
    let plan = plan(&format!("mbit = 100\ntold = 'nothing'\n{groups}")).unwrap();
    let uplink =
        |node| (plan.node(node).caps.uplink_mbit, plan.node(node).told.map(|it| it.uplink_mbit));
    assert_eq!([0, 1, 2].map(uplink), [(100, None), (50, Some(50)), (100, Some(1000))]);
}

#[test]
fn mistakes_are_refused_and_named() {
    let pause = "[[fault]]\ndo = 'pause'\nnodes = 'node:1'\n";
    for (text, named) in [
        ("nodse = 3", "nodse"),
        ("nodes = 1", "nodes is 1"),
        ("links.loss = 30", "loss is 30"),
        ("links.loss = nan", "loss is NaN"),
        ("block_sizes = [0]", "size is 0"),
        ("block_intervals_s = [-1]", "interval"),
        ("hostile = 1", "hostile"),
        ("producer_city = 'Atlantis'", "Atlantis"),
        ("[[fault]]\ndo = 'kill'\nnodes = 'nobody'", "nobody"),
        ("[[fault]]\ndo = 'kill'\nnodes = 'node:40'", "node:40"),
        (&format!("{pause}disk = 'old'"), "disk"),
        ("told = 'lies'", "told"),
        ("machines.nodes = 0", "machines.nodes is 0"),
        ("machines.cores = 0", "machines.cores is 0"),
        ("machines.datagram_us = -1", "machines.datagram_us is -1"),
        ("machines.stolen = [1]", "machines.stolen is 1"),
        (
            "machines = { nodes = 64, stolen = [0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1] }",
            "machines.stolen is 7",
        ),
        ("machines.stolen_ms = [20, 10]", "machines.stolen_ms is 10"),
        ("machines.speeds = [0, 1]", "machines.speeds is 0"),
        ("machines.speeds = [0.9, 0.5]", "machines.speeds is 0.5"),
        ("producers = 40\nmachines.nodes = 3", "every node is a producer"),
        ("[[bottleneck]]\nname = 'pipe'\nmbit = 1", "site or a route"),
        ("[[fault]]\ndo = 'traffic'\nbottleneck = 'pipe'\nflow = 'bbr'", "pipe"),
        (&pause.repeat(2), "same time"),
    ] {
        let error = plan(text).map(drop).expect_err(text).to_string();
        assert!(error.contains(named), "{text}: {error}");
    }
}

#[test]
fn whatever_would_strike_nobody_is_refused() {
    // `#` stands for the selection.
    let faults = [
        "do = 'stop', nodes = #",
        "do = 'kill', nodes = #",
        "do = 'power-loss', nodes = #",
        "do = 'pause', nodes = #",
        "do = 'partition', sides = [#, 'all']",
        "do = 'partition', sides = ['node:2', 'node:3', #]",
        "do = 'links', from = #, set = { loss = 1 }",
        "do = 'links', to = #, set = { loss = 1 }",
        "do = 'caps', nodes = #, uplink_mbit = 1",
        "do = 'starve', nodes = #, cores = 1",
        "do = 'traffic', nodes = #, flow = 'bbr'",
    ];
    let others = [
        "group = [{ among = #, hostile = 'mixed' }]",
        "group = [{ count = 1, beside = # }]",
        "bottleneck = [{ name = 'pipe', mbit = 1, site = # }]",
        "bottleneck = [{ name = 'pipe', mbit = 1, route = [#, 'all'] }]",
        "bottleneck = [{ name = 'pipe', mbit = 1, route = ['node:2', #] }]",
    ];
    let in_paris = "nodes = 4\ncities = ['Paris', 'Paris', 'Paris', 'Paris']";
    let faults = faults.map(|fault| format!("fault = [{{ {fault} }}]"));
    for text in faults.iter().map(String::as_str).chain(others) {
        let with =
            |nodes| plan(&format!("{in_paris}\n{}", text.replace('#', &format!("'{nodes}'"))));
        with("node:1").unwrap_or_else(|error| panic!("{text}: {error}"));
        for nobody in
            ["", " ", "!node:1", "all !all", "hostile", "sentries", "city:Tokyo", "continent:asia"]
        {
            let error = with(nobody).map(drop).expect_err(text).to_string();
            assert!(error.contains("nobody"), "{text} with `{nobody}`: {error}");
        }
    }
}

#[test]
fn whatever_would_change_nothing_is_refused() {
    for (text, named) in [
        ("fault = [{ do = 'partition', sides = ['all', 'node:1'] }]", "fault 1: nobody"),
        ("fault = [{ do = 'links', from = 'node:1', to = 'node:1', set.loss = 1 }]", "itself"),
        ("fault = [{ do = 'links', set = {} }]", "changes nothing"),
        ("fault = [{ do = 'caps', nodes = 'all' }]", "changes nothing"),
        ("fault = [{ do = 'pause', nodes = 'all', for_s = 0 }]", "changes nothing"),
        ("bottleneck = [{ name = 'pipe', mbit = 1, site = 'all' }]", "nobody"),
        ("group = [{ hostile = 'mixed', count = 0 }]", "nobody"),
        ("group = [{ hostile = 'mixed', fraction = 0 }]", "nobody"),
        ("group = [{ name = 'rest' }, { hostile = 'mixed' }]", "nobody"),
    ] {
        let error = plan(text).map(drop).expect_err(text).to_string();
        assert!(error.contains(named), "{text}: {error}");
    }
    assert_eq!(
        plan("fault = [{ do = 'kill', nodes = 'node:1', for_s = 0 }]").unwrap().steps.len(),
        2
    );
}

#[test]
fn no_drawn_scenario_is_refused() {
    use Edition::*;
    for seed in 1..=1000 {
        let mixes =
            [First, Second, Third, Fourth, Fifth, Sixth].map(|edition| fault_mix(edition, seed));
        let draws = [None, Some(12), Some(100)].map(|nodes| Draw::new(seed, nodes).scenario());
        for scenario in mixes.iter().chain(&draws) {
            scenario
                .resolve(Map::built_in())
                .unwrap_or_else(|error| panic!("{error}: {scenario:?}"));
        }
    }
}

#[test]
fn every_scenario_file_resolves_at_its_own_size() {
    let mut paths = vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")];
    while let Some(path) = paths.pop() {
        // The regression suite gives its files their sizes.
        if path.is_dir() && !path.ends_with("regression") {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
        } else if path.extension().is_some_and(|extension| extension == "toml") {
            let text = std::fs::read_to_string(&path).unwrap();
            plan(&text).unwrap_or_else(|error| panic!("{path:?}: {error}"));
        }
    }
}

#[test]
fn links_outside_the_envelope_belong_to_the_nodes_that_have_the_most_of_them() {
    let owners = |rule: &str| {
        let fault = format!("fault = [{{ do = 'links', {rule}, set = {{ loss = 0.5 }} }}]");
        let records =
            plan(&format!("nodes = 5\n{fault}")).unwrap().records(Setting::Simulated, false, 0);
        let mut owners = Vec::from_iter(records.into_iter().flat_map(|record| match record.fact {
            Fact::Confined { nodes } => nodes,
            _ => Vec::new(),
        }));
        owners.sort_unstable();
        owners
    };
    assert_eq!(owners("to = 'node:3'"), [3]);
    assert_eq!(owners("from = 'all !node:1 !node:2'"), [0, 3, 4]);
    assert_eq!(owners("from = 'node:1', to = 'node:2'"), [1, 2]);
    assert_eq!(owners("from = 'all'"), [0, 1, 2, 3, 4]);
}

#[test]
fn a_groups_stake_reaches_the_plan_and_its_records() {
    let text = "nodes = 4\n[[group]]\namong = 'node:1 node:2'\nstake = 40\n[[group]]\nstake = 0";
    let plan = plan(text).unwrap();
    assert_eq!(Vec::from_iter(plan.nodes.iter().map(|node| node.stake)), [1, 40, 40, 0]);
    let records = plan.records(Setting::Simulated, false, 0).into_iter();
    let staked = records.filter_map(|record| match record.fact {
        Fact::Staked { node, stake } => Some((node, stake)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(staked), [(1, 40), (2, 40), (3, 0)]);
}

/// The figures are of the validator lists in `github.com/qkniep/alpenglow`, commit `98fa4f8`: the largest share, how
/// many hold a third, two thirds and 90 %, and the shares of the top 2 %, 10 % and half of the seats.
#[test]
fn the_shapes_of_stake_are_within_six_percent_of_the_chains_own() {
    for (name, nodes, measured) in [
        ("solana", 954, [0.033, 20.0, 88.0, 364.0, 0.33, 0.68, 0.94]),
        ("sui", 106, [0.029, 16.0, 42.0, 79.0, 0.06, 0.26, 0.77]),
    ] {
        let plan = plan(&format!("nodes = {nodes}\nstakes = '{name}'")).unwrap();
        let mut stakes = Vec::from_iter(plan.nodes.iter().map(|node| node.stake as f64));
        stakes.sort_by(|a, b| b.total_cmp(a));
        let top = |seats: usize| stakes[..seats].iter().sum::<f64>() / stakes.iter().sum::<f64>();
        let holders = |share| (1..nodes).find(|&seats| top(seats) >= share).unwrap() as f64;
        let shares = [2, 10, 50].map(|percent| top((nodes * percent + 50) / 100));
        let fitted = [&[top(1)][..], &[1.0 / 3.0, 2.0 / 3.0, 0.9].map(holders), &shares].concat();
        for (fitted, measured) in fitted.into_iter().zip(measured) {
            assert!((fitted / measured - 1.0).abs() < 0.06, "{name}: {fitted} for {measured}");
        }
    }
}

#[test]
fn the_cheapest_seats_turn_hostile_whatever_their_groups() {
    let plan = plan(
        "nodes = 100\nstakes = 'solana'\nhostile = 0.5\nhostile_among = 'cheapest'
        group = [{ fraction = 0.6, uplink_mbit = 100 }, { count = 1, stake = 0, observer = true }]",
    );
    let nodes = plan.unwrap().nodes;
    let stakes = |is_wanted: fn(&Role) -> bool| {
        nodes[1..].iter().filter(move |node| is_wanted(&node.role)).map(|node| node.stake)
    };
    let hostile = stakes(Role::is_hostile);
    assert_eq!(hostile.clone().count(), 50);
    assert!(hostile.clone().max() < stakes(|role| *role == Role::Honest).min());
    assert!(hostile.sum::<u64>() * 15 < nodes.iter().map(|node| node.stake).sum());
    assert_eq!(Vec::from_iter(stakes(|role| *role == Role::Observer)), [0]);
}
