//! The first test fails on each kind of breach that no open bug causes. The others look harder for one kind.

use super::Trouble;
use crate::roster_mixes::kind::Kind;
use crate::roster_mixes::runs::{Plot, play, seeds};
use crate::roster_mixes::{Breach, Seen};

/// The least that a hundred histories must have seen. Most are about half of what they do see.
const LEAST: [(Seen, usize); 12] = [
    (Seen::Confirmed, 7000),
    (Seen::Handovers, 140),
    (Seen::LongBursts, 50),
    (Seen::RepeatedPuts, 2000),
    (Seen::PrunedOwnBlocks, 6000),
    (Seen::SilentJudges, 50),
    (Seen::RefusedHeaders, 100),
    (Seen::FailedReads, 1000),
    (Seen::LostFiles, 200),
    (Seen::UpsetPositions, 50),
    (Seen::ReplacedDisks, 20),
    (Seen::ReturnedQuorums, 4),
];

#[test]
fn long_histories_amid_judges_and_failing_disks_keep_the_promises() {
    let findings = play(seeds(0..52).map(Plot::wide), None);
    assert!(
        findings.breaches.is_empty(),
        "the seeds that broke a promise: {:?}",
        findings.breaches
    );
    findings.assert_seen(&LEAST);
}

#[test]
fn so_do_the_first_of_them_while_young_blocks_are_kept() {
    let plots = seeds(0..26).map(|seed| Plot { has_tail: true, ..Plot::wide(seed) });
    let breaches = play(plots, None).breaches;
    assert!(breaches.is_empty(), "the seeds that broke a promise: {breaches:?}");
}

#[test]
fn histories_with_a_fast_chain_lose_no_young_block() {
    let findings = play(seeds(0..12).map(Plot::fast), None);
    assert!(
        findings.breaches.is_empty(),
        "the seeds that broke a promise: {:?}",
        findings.breaches
    );
    assert!(findings.times(Seen::BlocksMissedBeyondWindows) >= 1000, "too little happened");
}

#[test]
fn a_follower_that_has_lost_files_behind_a_short_window_gets_ready() {
    let findings = play([Plot::wide(100_161)].into_iter(), None);
    assert!(!findings.breaches.contains_key(&Breach::Stall), "found Stall");
}

#[test]
fn a_refounding_amid_judges_and_failing_disks_ends() {
    let findings = play([Plot::wide(203_277)].into_iter(), None);
    assert!(!findings.breaches.contains_key(&Breach::Stall), "found Stall");
}

#[test]
fn an_empty_node_gets_ready_beside_a_witness_that_has_inherited_what_its_judge_refuses() {
    let findings = play([Plot::wide(221_055)].into_iter(), None);
    assert!(!findings.breaches.contains_key(&Breach::Stall), "found Stall");
}

#[test]
fn a_node_that_restarts_without_its_files_is_not_ready_before_it_has_them() {
    let findings = play([Plot::wide(200_168)].into_iter(), None);
    assert!(!findings.breaches.contains_key(&Breach::ReadyWithoutFile), "found ReadyWithoutFile");
}

#[test]
fn nor_is_one_that_loses_them_just_after_its_start() {
    let findings = play([Plot::wide(224_005)].into_iter(), None);
    assert!(!findings.breaches.contains_key(&Breach::ReadyWithoutFile), "found ReadyWithoutFile");
}

/// Plays histories that suit a breach until one has it. A history changes with the node's timing, so no seed is relied on.
fn assert_never(breach: Breach, kind: Kind, troubles: &[Trouble]) {
    let plot = |seed| Plot {
        seed,
        kind,
        troubles: Some(troubles.iter().copied().collect()),
        has_tail: false,
    };
    let findings = play((0..60).map(plot), Some(breach));
    assert!(!findings.breaches.contains_key(&breach), "found {breach:?}");
}

#[test]
fn a_producer_prunes_no_unconfirmed_block_for_its_own() {
    assert_never(Breach::AcceptedPruned, Kind::Crashes, &[Trouble::Reads, Trouble::Windows]);
}

#[test]
fn other_producers_push_no_unconfirmed_block_out() {
    assert_never(Breach::AcceptedPushedOut, Kind::Crashes, &[]);
}
