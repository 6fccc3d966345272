//! Fault mixes drawn whole from seeds. `rhizome sim --fault-mix 1..2000` runs more of them, and
//! `rhizome sim --fault-mix SEED` shows one.

use rhizome_lab::check;
use rhizome_lab::map::Map;
use rhizome_lab::sim::{Arithmetic, fault_mix};

use crate::play;

/// Every seed that has ever broken a promise, under what was wrong.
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
];

fn assert_all_hold(seeds: impl IntoIterator<Item = u64>, arithmetic: Arithmetic) {
    let breaches = |seed| check::judge(play(&fault_mix(seed), arithmetic, 1).records).breaches();
    let mut broken: Vec<_> = seeds.into_iter().map(|seed| (seed, breaches(seed))).collect();
    broken.retain(|(_, breaches)| !breaches.is_empty());
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_first_fault_mixes_break_no_promise() {
    assert_all_hold(1..=20, Arithmetic::Full);
}

#[test]
fn seeds_that_once_failed_break_no_promise() {
    assert_all_hold(ONCE_FAILED.iter().copied(), Arithmetic::Full);
}

#[test]
fn every_seed_gives_a_valid_plan_with_a_fault() {
    for seed in 1..=2_000 {
        let plan = fault_mix(seed).resolve(Map::built_in()).unwrap();
        assert!(
            plan.steps.len() + plan.partitions.len() + plan.link_rules.len() > 0,
            "seed {seed}"
        );
    }
}
