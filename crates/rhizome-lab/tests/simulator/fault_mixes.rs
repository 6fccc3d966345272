//! Fault mixes drawn whole from seeds. `rhizome sim --fault-mix 1..2000` runs more of them, and
//! `rhizome sim --fault-mix SEED` shows one.

use std::collections::BTreeSet;
use std::iter::repeat;

use rhizome_lab::check;
use rhizome_lab::map::Map;
use rhizome_lab::plan::Plan;
use rhizome_lab::position::{PositionPlan, Source};
use rhizome_lab::record::Fact;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{Arithmetic, Edition, fault_mix};

use crate::{assert_none_breaks, play};

const EDITIONS: [Edition; 2] = [Edition::First, Edition::Second];

/// Every seed of the first edition that has ever broken a promise, under what was wrong.
#[rustfmt::skip]
const ONCE_FAILED: &[u64] = &[
    // Every copy of a block was lost with its producer's disk, and no node reported the gap.
    8, 41, 51, 66, 68, 76, 89, 105, 110, 120, 125, 127, 140, 156, 167, 168, 223, 226, 235, 250,
    254, 292, 299, 306, 353, 371, 379, 393, 412, 413, 489, 506, 545, 557, 562,
    // A block was late, mostly under outages of 150 ms.
    20, 55, 205, 375, 1233, 1313, 1659, 1692, 1831, 1868, 1904, 2000,
    // A neighbour was replaced while a block was live, so a node dealt with 13 peers for it.
    444, 711, 837,
    // The same, between two attempts at a block whose producer stopped and came back.
    615,
    // Seed 235 above also did that, when a neighbour that had been left out served its standing orders.
    // The simulator took pieces of other blocks for this one's when it counted a node's peers.
    277, 298,
    // The checker blamed a restarted producer for not signing while a partition denied it a quorum.
    632, 790, 984,
    // Receipts named a header, and a producer had signed the same bytes under two.
    810738,
    // Neighbours from before a node's restart served its old standing orders, beside its new twelve.
    820923, 823077, 823164,
    // Requests every 200 ms always met the same periodic outage, until the supplier refused them.
    823190,
    // A node kept to a first header, and the block had been signed again under another.
    900686,
];

/// Seeds of the second edition, a few for each cause. `journal/fault-mixes.md` explains them.
#[rustfmt::skip]
const SECOND_ONCE_FAILED: &[u64] = &[
    // A block's last pieces were lost or kept back, one round trip after another.
    31090, 120509, 124611, 130376, 131536, 1103536, 1106950, 1109493, 1112938, 1117808,
    // Skips across a partition were never put right, or a pruned block was passed off as skipped.
    56, 214, 300740, 311190, 1119850,
    // A restart forgot a block that was being fetched below the window's edge.
    143813,
    // A producer took lost feedback for a backlog, and refused its client.
    1309451,
    // A restarted producer raised its rate twice before the first queue showed.
    1303968, 1309975, 134699,
    // Rounding made a loss negative, and the node panicked.
    1315293, 1317689,
    // An attempt that was not live forgot the block's twelve peers.
    2180731,
    // The same bytes were signed under two headers.
    102418,
    // A fetch was given up just after its block had gone live.
    134467,
    // A producer's only copy was damaged, or it waited for a block that had long since spread.
    122656, 134960, 135757, 144996, 301579,
    // A backlog pushed out a block on a liar's word, or before its receipts had come.
    1000643, 1015528,
    // A backlog waited for room that the slack of every window would have given it.
    8889, 1301991, 1302053, 1311073, 1609598, 1611627, 1616327, 1617161,
    // A node lost nearly all its neighbours at once, and waited for their links to time out.
    // 1016817 did too, and is late again: it has a test of its own.
    1605131,
    // A block whose only honest holder came back was not tried again until a backoff had passed.
    2102671,
    // A liar that linked late kept a restarted producer from signing for 5 s.
    2112192,
    // A peer whose pieces had been of no use was replaced, and a node dealt with 13.
    2141557,
    // Every neighbour refused a node for a minute, because it had crashed as several blocks began.
    1014240, 2150457,
    // A producer that was cut off confirmed a block on the one receipt that it had, a liar's.
    1104179, 78610094,
    // The simulator left out the check of the disk that follows a start.
    99000446,
    // The checker or a hostile peer's testimony was wrong.
    42645, 43125, 44734, 114215, 135815, 1007365, 1008048, 1301875, 2100629, 2181486,
    // A polluter took a node's ranks for another block of the height to mean that it had the manifest.
    77000028,
];

/// Before the fourth edition every producer keeps to its turn, so several must do without a position too.
fn assert_all_hold(edition: Edition, seeds: impl IntoIterator<Item = u64, IntoIter: Send>) {
    assert_none_breaks(seeds, |&seed| {
        let mix = fault_mix(edition, seed);
        let trusting = (mix.producers > 1 && edition != Edition::Fourth)
            .then(|| Scenario { position: Some(Source::None), ..mix.clone() });
        let breaches = |mix| check::judge(play(&mix, Arithmetic::Full, 1).records).breaches();
        trusting.into_iter().chain([mix]).flat_map(breaches).collect()
    });
}

#[test]
fn the_first_fault_mixes_break_no_promise() {
    assert_all_hold(Edition::First, 1..=20);
}

#[test]
fn seeds_that_once_failed_break_no_promise() {
    assert_all_hold(Edition::First, ONCE_FAILED.iter().copied());
}

#[test]
#[ignore = "takes three minutes of CPU time; .ci/run includes it"]
fn the_first_wide_mixes_and_those_that_once_failed_break_no_promise() {
    assert_all_hold(Edition::Second, (1..=50).chain(SECOND_ONCE_FAILED.iter().copied()));
}

/// See `journal/bugs/late-after-all-neighbours-die.md`.
#[test]
fn a_node_whose_neighbours_all_die_in_the_middle_of_a_block_gets_it_on_time() {
    let mix = fault_mix(Edition::Second, 1016817);
    let trusting = Scenario { position: Some(Source::None), ..mix.clone() };
    let breaches = |mix| check::judge(play(&mix, Arithmetic::Full, 1).records).breaches();
    let breaches: Vec<_> = [trusting, mix].into_iter().flat_map(breaches).collect();
    assert!(breaches.iter().all(|breach| breach.starts_with("on-time")), "{breaches:?}");
    assert_eq!(breaches, [""; 0], "a block was late");
}

/// See `journal/bugs/checker-blames-a-guard.md`.
#[test]
fn a_producer_that_guards_a_block_from_just_before_a_long_cut_breaks_no_promise_and_leaves_no_gap()
{
    let records = play(&fault_mix(Edition::Second, 84), Arithmetic::Full, 1).records;
    assert!(!records.iter().any(|record| matches!(record.fact, Fact::Gap { .. })));
    assert_eq!(check::judge(records).breaches(), [""; 0]);
}

#[test]
#[ignore = "takes five minutes of CPU time; .ci/run includes it"]
fn the_first_mixes_with_producers_that_sign_out_of_turn_break_no_promise() {
    // In 25, 110 and 246 a block that had come early hid a gap. In 178 most nodes restarted together,
    // and took a runaway's word before their clients had spoken.
    assert_all_hold(Edition::Fourth, (1..=12).chain([25, 110, 178, 246]));
}

/// The roster lets a hostile producer sign any height, and a restarted node has forgotten its leaders.
#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn the_first_mixes_break_no_promise_if_the_clients_name_the_leaders() {
    let mixes = [Edition::Fourth, Edition::Sixth].map(|edition| repeat(edition).zip(1..=3));
    assert_none_breaks(mixes.into_iter().flatten(), |&(edition, seed)| {
        let mix = Scenario { leaders_ahead: Some(16), ..fault_mix(edition, seed) };
        check::judge(play(&mix, Arithmetic::Full, 1).records).breaches()
    });
}

#[test]
#[ignore = "takes a minute of CPU time; .ci/run includes it"]
fn the_first_mixes_with_members_that_spend_a_victims_resources_break_no_promise() {
    assert_all_hold(Edition::Fifth, 1..=4);
}

#[test]
fn every_seed_gives_a_valid_plan_with_a_fault() {
    for (edition, seed) in EDITIONS.into_iter().flat_map(|it| repeat(it).zip(1..=2_000)) {
        let plan = fault_mix(edition, seed).resolve(Map::built_in()).unwrap();
        assert!(
            plan.steps.len() + plan.partitions.len() + plan.link_rules.len() > 0,
            "seed {seed}"
        );
    }
}

/// If this fails, the kept seeds no longer test what they were kept for.
#[test]
fn what_a_seed_draws_never_changes() {
    let digest = |edition| {
        let mut hasher = blake3::Hasher::new();
        for seed in 1..=200 {
            let plan = fault_mix(edition, seed).resolve(Map::built_in()).unwrap();
            let PositionPlan { source, skew, lost_for, horizon } = plan.position;
            assert_eq!(source, if plan.producers > 1 { Source::Client } else { Source::None });
            assert!(skew.is_zero() && lost_for.is_zero() && horizon.get() == 16);
            let nodes = Vec::from_iter(plan.nodes.iter().map(|node| (node.city, &node.role)));
            let links = (plan.conditions.loss, plan.conditions.reorder, plan.retain_blocks);
            let drawn = (nodes, links, &plan.blocks, &plan.steps, &plan.partitions);
            hasher.update(format!("{drawn:?}").as_bytes());
        }
        hasher.finalize().to_hex()[..8].to_owned()
    };
    assert_eq!(EDITIONS.map(digest), ["38fc86c8", "aad39eb1"]);
}

#[test]
fn the_third_edition_gives_valid_plans_on_real_networks_and_never_changes() {
    let plans = (1..=500).map(|seed| fault_mix(Edition::Third, seed).resolve(Map::built_in()));
    let plans: Vec<_> = plans.map(Result::unwrap).collect();
    let has_everything = |plan: &&Plan| {
        let mut lines = plan.bottlenecks.iter().map(|bottleneck| &bottleneck.line);
        lines.any(|line| !line.cross_traffic.is_empty())
            && plan.nodes.iter().any(|node| node.told.is_none() && node.cores.is_some())
    };
    assert!(plans.iter().filter(has_everything).count() > 10);

    let mut hasher = blake3::Hasher::new();
    for plan in &plans {
        let nodes = Vec::from_iter(plan.nodes.iter().map(|node| (node.uplink(), node.sync_delay)));
        let lines = Vec::from_iter(plan.bottlenecks.iter().map(|bottleneck| &bottleneck.line));
        hasher.update(format!("{:?}", (nodes, lines, &plan.blocks, &plan.steps)).as_bytes());
    }
    assert_eq!(&hasher.finalize().to_hex()[..8], "4d5c4a5a");
}

#[test]
fn the_second_edition_mixes_hostile_nodes_producers_full_windows_and_reordering() {
    let has_everything = |seed: &u64| {
        let plan = fault_mix(Edition::Second, *seed).resolve(Map::built_in()).unwrap();
        plan.nodes.iter().any(|node| node.role.is_hostile())
            && plan.producers > 2
            && plan.blocks.len() >= 2 * plan.retain_blocks
            && plan.conditions.reorder > 0.0
    };
    assert!((1..=1_000).filter(has_everything).count() > 20);
}

#[test]
fn the_fourth_edition_has_up_to_a_third_of_its_producers_sign_out_of_turn_and_never_changes() {
    let mut hasher = blake3::Hasher::new();
    for seed in 1..=200 {
        let plan = fault_mix(Edition::Fourth, seed).resolve(Map::built_in()).unwrap();
        let roles = Vec::from_iter(plan.nodes.iter().map(|node| &node.role));
        let hostile = roles[..plan.producers].iter().filter(|role| role.is_hostile()).count();
        assert!((1..=plan.producers / 3).contains(&hostile), "seed {seed}");
        hasher
            .update(format!("{:?}", (roles, plan.position, &plan.blocks, &plan.steps)).as_bytes());
    }
    assert_eq!(&hasher.finalize().to_hex()[..8], "1eca76f8");
}

#[test]
fn the_fifth_edition_seats_its_attackers_beside_one_victim_and_never_changes() {
    let mut hasher = blake3::Hasher::new();
    for seed in 1..=200 {
        let plan = fault_mix(Edition::Fifth, seed).resolve(Map::built_in()).unwrap();
        let roles = Vec::from_iter(plan.nodes.iter().map(|node| &node.role));
        let hostile = roles.iter().filter(|role| role.is_hostile()).count();
        assert!((1..=roles.len().div_ceil(10)).contains(&hostile), "seed {seed}");
        hasher.update(format!("{:?}", (roles, &plan.blocks, &plan.steps)).as_bytes());
    }
    assert_eq!(&hasher.finalize().to_hex()[..8], "ea1b8746");
}

#[test]
fn the_sixth_edition_has_every_kind_of_host_and_never_changes() {
    let (mut hasher, mut hosts) = (blake3::Hasher::new(), BTreeSet::new());
    for seed in 1..=200 {
        let plan = fault_mix(Edition::Sixth, seed).resolve(Map::built_in()).unwrap();
        let nodes = Vec::from_iter(plan.nodes.iter().map(|it| (&it.role, it.is_told_position)));
        let is_absent = plan.position.source.is_client() && nodes.iter().any(|(_, told)| !told);
        hosts.insert((format!("{:?}", plan.position.source), is_absent));
        let drawn = (nodes, plan.position, &plan.blocks, &plan.steps, &plan.partitions);
        hasher.update(format!("{drawn:?}").as_bytes());
    }
    assert_eq!(hosts.len(), 4, "{hosts:?}");
    assert_eq!(&hasher.finalize().to_hex()[..8], "547ca716");
}
