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
//! The [`wide`] histories have more kinds of trouble, and are held to more.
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
mod runs;
mod story;
mod wide;
mod wire;

use std::collections::BTreeMap;

use self::kind::Kind;
pub use self::runs::seeds;
use self::runs::{Plot, play};

/// Unlike `SmallRng`, this one draws the same on every platform and in every release.
type Dice = rand::rngs::Xoshiro256PlusPlus;
/// A breach comes with the node and the height that it concerns. A history goes on after a wrong answer.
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
    /// No sound witness in office has a confirmed block of the window.
    NoCustodian,
    /// All say "healthy", and a witness whose disk was replaced lacks such a block.
    HealthyTooSoon,
    /// Confirmed bytes got a 409 or a 410 from a node that has given their 201, on the same disk.
    ConfirmedRefused,
    /// Confirmed bytes got a 409 from any other producer.
    ForgottenRefused,
    /// Witnesses have ruled out the only block that was signed for a height.
    UndisputedRefused,
    /// A producer has pruned an unconfirmed block of its own, with only its own above it.
    AcceptedPruned,
    /// The same, with other producers' blocks above it.
    AcceptedPushedOut,
    PrunedEarly,
    PrunedYoung,
    YoungUndelivered,
    /// A node is ready, long after it has lost the file of a delivered block.
    ReadyWithoutFile,
    /// A running node has refused the roster whose witnesses are in office.
    RosterRefused,
    StartRefused,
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
    /// Over 64 blocks were accepted in a row.
    LongBursts,
    /// Confirmed bytes were put again: a chance for a false 409.
    RepeatedPuts,
    PrunedOwnBlocks,
    SilentJudges,
    RefusedHeaders,
    FailedReads,
    LostFiles,
    UpsetPositions,
    RefusedRosters,
    ReplacedDisks,
    ReturnedQuorums,
    /// Confirmed blocks that left a node's window while it was away: a chance for a needless gap.
    BlocksMissedBeyondWindows,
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

/// This history has a liar with a quarter of the stake, who outweighs all others but one.
#[test]
fn a_liar_leads_no_heavy_newcomer_to_an_epoch_of_its_own() {
    let seed = 8_100_127;
    let plot = Plot { seed, kind: Kind::of(seed), troubles: None, has_tail: false };
    let breaches = play([plot].into_iter(), None).breaches;
    assert!(breaches.is_empty(), "{breaches:?}");
}

#[test]
fn changes_of_witnesses_amid_faults_give_no_wrong_answer_and_no_stall() {
    let plots = seeds(0..68).map(|seed| Plot {
        seed,
        kind: Kind::of(seed),
        troubles: None,
        has_tail: false,
    });
    let findings = play(plots, None);
    assert!(
        findings.breaches.is_empty(),
        "the seeds that broke a promise: {:?}",
        findings.breaches
    );
    findings.assert_seen(&LEAST);
}
