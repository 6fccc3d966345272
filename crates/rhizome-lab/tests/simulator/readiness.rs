//! What nodes say of themselves, in mixes of the sixth edition.

use rhizome_lab::sim::{Edition, fault_mix};

use crate::assert_never_broken;

fn assert_kept(promise: &str, seed: u64) {
    assert_never_broken(promise, [fault_mix(Edition::Sixth, seed)]);
}

/// See `journal/bugs/p03-island-says-ready.md`.
#[test]
fn nodes_that_are_cut_off_together_deny_no_confirmed_block() {
    assert_kept("up-to-date", 22);
}

/// See `journal/bugs/p05-false-404-after-a-pause.md`.
#[test]
fn a_node_that_resumes_denies_no_confirmed_block() {
    assert_kept("up-to-date", 30);
}

/// See `journal/bugs/c16-duds-keep-neighbours-unready.md`.
#[test]
fn a_producer_that_offers_duds_keeps_nobody_unready() {
    assert_kept("ready", 114);
}

/// See `journal/bugs/t05-pruned-or-damaged-block-is-denied.md`.
#[test]
fn a_node_that_returns_denies_no_block_which_the_others_have_pruned() {
    assert_kept("up-to-date", 145);
}

/// Open: see `journal/bugs/e01-relays-stall-without-keepers.md`.
#[test]
#[should_panic(expected = "broke on-time")]
fn relays_without_a_host_go_on_while_one_of_two_producers_is_down() {
    assert_kept("on-time", 243);
}
