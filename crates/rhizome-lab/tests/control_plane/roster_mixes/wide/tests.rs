//! Each kind of breach has one test. It is the first, unless an open bug causes that kind.

use super::Trouble;
use crate::roster_mixes::kind::Kind;
use crate::roster_mixes::runs::{Plot, play, seeds};
use crate::roster_mixes::{Breach, Seen};

/// The kinds of breach that have an expected failure below.
const OPEN: [Breach; 11] = [
    Breach::TwoConfirmed,
    Breach::FalseDenial,
    Breach::FalseReady,
    Breach::NoCustodian,
    Breach::HealthyTooSoon,
    Breach::ConfirmedRefused,
    Breach::ForgottenRefused,
    Breach::UndisputedRefused,
    Breach::AcceptedPruned,
    Breach::AcceptedPushedOut,
    Breach::ReadyWithoutFile,
];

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
    let mut findings = play(seeds(0..52).map(Plot::wide), None);
    findings.breaches.retain(|breach, _| !OPEN.contains(breach));
    assert!(
        findings.breaches.is_empty(),
        "the seeds that broke a promise: {:?}",
        findings.breaches
    );
    findings.assert_seen(&LEAST);
}

/// Plays histories that suit a breach until one has it. A history changes with the node's timing, so no seed is relied on.
fn assert_never(breach: Breach, kind: Kind, troubles: &[Trouble]) {
    let plot = |seed| Plot { seed, kind, troubles: Some(troubles.iter().copied().collect()) };
    let findings = play((0..60).map(plot), Some(breach));
    assert!(!findings.breaches.contains_key(&breach), "found {breach:?}");
}

#[test]
#[should_panic = "found TwoConfirmed"]
fn witnesses_that_return_after_a_refounding_confirm_no_height_again() {
    assert_never(Breach::TwoConfirmed, Kind::Returning, &[]);
}

#[test]
#[should_panic = "found FalseDenial"]
fn witnesses_that_return_after_a_refounding_deny_no_block() {
    assert_never(Breach::FalseDenial, Kind::Returning, &[]);
}

#[test]
#[should_panic = "found FalseReady"]
fn a_silent_judge_makes_no_node_ready() {
    assert_never(Breach::FalseReady, Kind::Crashes, &[Trouble::Judges]);
}

#[test]
#[should_panic = "found NoCustodian"]
fn a_handover_leaves_no_confirmed_block_behind() {
    assert_never(Breach::NoCustodian, Kind::Hasty, &[]);
}

#[test]
#[should_panic = "found HealthyTooSoon"]
fn a_witness_with_another_disk_is_healthy_only_with_its_window() {
    assert_never(Breach::HealthyTooSoon, Kind::Replaced, &[Trouble::Judges]);
}

#[test]
#[should_panic = "found ConfirmedRefused"]
fn confirmed_bytes_get_no_409() {
    assert_never(Breach::ConfirmedRefused, Kind::Returning, &[]);
}

#[test]
#[should_panic = "found ForgottenRefused"]
fn confirmed_bytes_get_no_409_from_a_producer_that_has_lost_them() {
    assert_never(Breach::ForgottenRefused, Kind::Disks, &[]);
}

#[test]
#[should_panic = "found UndisputedRefused"]
fn a_handover_closes_no_undisputed_height() {
    assert_never(Breach::UndisputedRefused, Kind::Hasty, &[Trouble::Judges]);
}

#[test]
#[should_panic = "found AcceptedPruned"]
fn a_producer_prunes_no_unconfirmed_block_for_its_own() {
    assert_never(Breach::AcceptedPruned, Kind::Crashes, &[Trouble::Reads, Trouble::Windows]);
}

#[test]
#[should_panic = "found AcceptedPushedOut"]
fn other_producers_push_no_unconfirmed_block_out() {
    assert_never(Breach::AcceptedPushedOut, Kind::Crashes, &[]);
}

#[test]
#[should_panic = "found ReadyWithoutFile"]
fn a_node_that_has_lost_files_is_not_ready() {
    assert_never(Breach::ReadyWithoutFile, Kind::Disks, &[Trouble::Files]);
}
