//! Drawn histories in which features meet: each is drawn by itself, and the default retention is the usual one.
//! Nodes are away during a rush of blocks, or lose their disks one by one, and the chain then calms down.
//!
//! The [`checks`] go by the disks, the links and the settings, and copy no formula from the product.
//!
//! `MIXES=FIRST..END` plays other seeds, and prints the history if that is just one.

mod chain;
mod checks;
mod plot;
mod story;

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;

use parking_lot::Mutex;

use self::plot::Plot;
use self::story::Story;
use crate::roster_mixes::seeds;

const SEEDS: Range<u64> = 0..48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Breach {
    /// A node lacks a young block that it admits and most neighbours hold, and has gained none for 10 s.
    Starved,
    /// A node has closed the height of a young block that it lacks and a neighbour holds.
    NeedlessGap,
    /// A node has deleted a block that is young by its own setting.
    PrunedEarly,
    /// All say "healthy", and a young block is on fewer than two disks.
    HealthyTooSoon,
    FalseReady,
    FalseDenial,
    /// Long after the faults, a node is not healthy or the chain takes no block.
    Stall,
    Panic,
}

/// A breach comes with the node and the height that it concerns.
type Judged = Result<(), (Breach, String)>;

/// Plays the histories on all cores, and describes those that fail.
fn failures(plots: impl Iterator<Item = Plot>) -> Vec<String> {
    let plots = Vec::from_iter(plots);
    let (queue, failed) = (Mutex::new(plots.iter()), Mutex::new(Vec::new()));
    let play = || {
        while let Some(plot) = { queue.lock().next() } {
            let story = || Story::new(plot.clone(), plots.len() == 1).play();
            let ending = catch_unwind(AssertUnwindSafe(story));
            if let Err((breach, details)) = ending.unwrap_or(Err((Breach::Panic, String::new()))) {
                failed.lock().push(format!("seed {}: {breach:?}, {details}; {plot}", plot.seed));
            }
        }
    };
    let threads = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(play))));
    failed.into_inner()
}

#[test]
fn no_mix_of_features_loses_a_young_block_or_gives_a_wrong_answer() {
    let failed = failures(seeds(SEEDS).map(Plot::draw));
    assert!(failed.is_empty(), "\n{}", failed.join("\n"));
}

#[test]
#[ignore = "takes long"]
fn nor_does_one_with_a_rush_of_five_thousand_blocks() {
    let failed = failures(seeds(100..102).map(|seed| Plot { rush: 5000, ..Plot::draw(seed) }));
    assert!(failed.is_empty(), "\n{}", failed.join("\n"));
}

#[test]
fn every_pair_of_features_meets_in_those_histories() {
    let pairs = |seeds: Range<u64>| {
        let mut met = BTreeSet::new();
        for features in seeds.map(|seed| Plot::draw(seed).features()) {
            for (index, one) in features.iter().enumerate() {
                met.extend(features[..index].iter().map(|other| (one.clone(), other.clone())));
            }
        }
        met
    };
    let (possible, met) = (pairs(0..5000), pairs(SEEDS));
    let unmet = Vec::from_iter(possible.difference(&met));
    assert!(unmet.is_empty(), "these never meet: {unmet:?}");
}
