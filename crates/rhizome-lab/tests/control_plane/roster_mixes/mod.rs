//! Drawn histories in which rosters, stakes and witnesses change at different times on different nodes, amid crashes,
//! partitions, liars and lost disks. While the faults stay within their bounds:
//!
//! 1. No height gets a 201 for two blocks.
//! 2. An epoch has at most one successor.
//! 3. Once all is whole, nodes are ready and blocks are confirmed, at worst after one of the documented cures.
//! 4. A 404 denies no block that was confirmed before the request.
//! 5. A ready node has a block at each recent height that was confirmed 5 s ago, or before its start.
//! 6. No confirmed block is passed without a delivery or a `gap`, and no `gap` is false.
//!
//! `MIXES=FIRST..END` plays other seeds, and prints the history if that is just one.
//! `MIX_KIND=Swap` plays only those of one [`Kind`].

mod ambushes;
mod clients;
mod drafts;
mod ending;
mod faults;
mod kind;
mod lies;
mod offices;
mod operator;
mod rift;
mod story;
mod wire;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::thread;

use self::kind::Kind;
use self::story::Story;

/// Unlike `SmallRng`, this one draws the same on every platform and in every release.
type Dice = rand::rngs::Xoshiro256PlusPlus;
/// A breach ends the history. It comes with the node and the height that it concerns.
type Judged<T = ()> = Result<T, (Breach, String)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Breach {
    TwoConfirmed,
    TwoSuccessors,
    RolledBack,
    Stall,
    FalseDenial,
    FalseReady,
    SilentGap,
    FalseGap,
    Panic,
}

impl Breach {
    fn unless(self, holds: bool, details: impl FnOnce() -> String) -> Judged {
        if holds { Ok(()) } else { Err((self, details())) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Seen {
    Confirmed,
    Denials,
    Handovers,
    Refoundings,
    Recoveries,
    /// Only those of witnesses.
    LostDisks,
    EditsInPartitions,
    Rifts,
    TablesTurned,
    ForgottenHeaders,
    AbsentSets,
    EmptiedQuorums,
    /// New bytes were put at a height that had its 201: a chance for a second one.
    PutsAtConfirmedHeights,
    /// A ready node was asked for a confirmed block that it lacked: a chance for a false 404.
    ConfirmedBlocksSought,
    /// A node lacked a block that it needs to be ready: a chance for a false "ready".
    LooksAtStaleNodes,
    /// With all whole and ready, a producer refused a block for over 10 s.
    LongRefusals,
    CuredByJoiningWithoutStake,
    CuredByTheAbandonedRoster,
    CuredByRefounding,
    CuredByOneMoreBlock,
}

/// The least that a hundred histories must have seen. Most are about half of what they do see.
const LEAST: [(Seen, usize); 14] = [
    (Seen::Confirmed, 700),
    (Seen::Denials, 1700),
    (Seen::Handovers, 110),
    (Seen::Refoundings, 2),
    (Seen::Recoveries, 100),
    (Seen::LostDisks, 30),
    (Seen::EditsInPartitions, 20),
    (Seen::Rifts, 50),
    (Seen::TablesTurned, 45),
    (Seen::AbsentSets, 2),
    (Seen::EmptiedQuorums, 2),
    (Seen::PutsAtConfirmedHeights, 60),
    (Seen::ConfirmedBlocksSought, 110),
    (Seen::LooksAtStaleNodes, 40_000),
];

#[derive(Debug, Default)]
struct Tally(BTreeMap<Seen, usize>);

impl Tally {
    fn add(&mut self, seen: Seen, times: impl Into<usize>) {
        *self.0.entry(seen).or_default() += times.into();
    }
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("MIXES") else { return 0..68 };
    let (first, end) = text.split_once("..").expect("FIRST..END");
    first.parse().expect("a number")..end.parse().expect("a number")
}

#[test]
fn changes_of_witnesses_amid_faults_give_no_wrong_answer_and_no_stall() {
    let only = std::env::var("MIX_KIND").ok();
    let is_wanted =
        |&seed: &u64| only.as_ref().is_none_or(|only| *only == format!("{:?}", Kind::of(seed)));
    let (queue, count) = (Mutex::new(seeds().filter(is_wanted)), seeds().count());
    let found = Mutex::new((Tally::default(), BTreeMap::<_, Vec<_>>::new()));
    let play = || {
        while let Some(seed) = { queue.lock().unwrap().next() } {
            let mut story = Story::new(seed, count == 1);
            let ending = catch_unwind(AssertUnwindSafe(|| story.play()));
            let (tally, breaches) = &mut *found.lock().unwrap();
            story.tally.0.into_iter().for_each(|(seen, times)| tally.add(seen, times));
            if let Err((breach, details)) = ending.unwrap_or(Err((Breach::Panic, String::new()))) {
                println!("seed {seed}, {:?}: {breach:?} {details}", story.cast.kind);
                breaches.entry((breach, story.cast.kind)).or_default().push(seed);
            }
        }
    };
    let threads = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(play))));

    let (tally, breaches) = found.into_inner().unwrap();
    println!("{:?}", tally.0);
    assert!(breaches.is_empty(), "the seeds that broke a promise: {breaches:?}");
    for (seen, least) in LEAST.into_iter().filter(|_| only.is_none()) {
        let times = tally.0.get(&seen).copied().unwrap_or(0);
        assert!(times >= least * count / 100, "too little happened: {seen:?} {times} times");
    }
}
