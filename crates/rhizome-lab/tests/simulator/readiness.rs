//! What nodes say of themselves, in mixes of the sixth edition and in cases that those have found.

use rhizome_lab::sim::{Edition, fault_mix};

use crate::{assert_never_broken, assert_no_breach_says, on_many_seeds, on_seeds_up_to, scenario};

const PROBED: &str = "probes = true\nwarmup_s = 10\nblock_sizes = [50000]";
const BESIDE_A_FRAMER: &str = r#"
    nodes = 6
    producers = 4
    blocks = 16
    group = [{ among = "node:3", hostile = "framer" }]
"#;

fn assert_kept(promise: &str, seed: u64) {
    assert_never_broken(promise, [fault_mix(Edition::Sixth, seed)]);
}

fn assert_kept_on_many_seeds(promise: &str, text: &str) {
    assert_never_broken(promise, on_many_seeds(&[scenario(&format!("{PROBED}\n{text}"))]));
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

/// A producer resumes, signs a height that its witnesses have pruned, and then says `too_old`.
#[test]
fn a_block_that_is_signed_too_late_to_be_confirmed_counts_as_published() {
    assert_kept("right-bytes", 9_602_284);
}

/// Open: see `journal/bugs/e01-relays-stall-without-keepers.md`.
#[test]
#[should_panic(expected = "broke on-time")]
fn relays_without_a_host_go_on_while_two_of_three_producers_are_down() {
    assert_kept("on-time", 348);
}

/// Open: see `journal/bugs/e02-hostile-blocks-keep-a-node-unready.md`.
#[test]
#[should_panic(expected = "with no fault: catching up")]
fn a_hostile_block_that_is_slow_to_come_leaves_a_node_ready() {
    // About one seed in sixteen shows it.
    let scenarios = on_seeds_up_to(200, scenario(&format!("{PROBED}\n{BESIDE_A_FRAMER}")));
    assert_no_breach_says("with no fault: catching up", scenarios);
}

/// See the same entry.
#[test]
fn a_hostile_block_that_never_decodes_keeps_no_node_unready() {
    let fault = r#"fault = [{ do = "kill", nodes = "node:0", at_s = 0.5, for_s = 35 }]"#;
    assert_kept_on_many_seeds("ready", &format!("{BESIDE_A_FRAMER}{fault}"));
}

/// See `journal/bugs/e03-ready-while-a-new-block-is-repaired.md`.
#[test]
fn a_node_is_not_ready_while_it_repairs_a_block_that_is_still_live() {
    let text = r#"
        nodes = 9
        producers = 3
        blocks = 2
        links = { loss = 0 }
        fault = [{ do = "kill", nodes = "node:5 node:6 node:7 node:8", disk = "damaged", at_s = 2.33, for_s = 0.3 }]
    "#;
    assert_kept_on_many_seeds("up-to-date", text);
}
