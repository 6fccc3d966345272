//! The compact format among many nodes, and among attackers.

use rhizome_lab::map::Map;
use rhizome_lab::report::Report;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{self, Arithmetic, Settings};
use rhizome_mesh::{Format, Tuning};

use crate::{assert_held, scenario};

fn play(scenario: &Scenario, arithmetic: Arithmetic, format: Format, exercised: &[&str]) -> Report {
    let settings =
        Settings { tuning: Tuning { format, ..Tuning::default() }, ..Settings::default() };
    let plan = scenario.resolve(Map::built_in()).expect("a valid plan");
    assert_held(scenario, &sim::simulate(&plan, arithmetic, &settings).expect("a run"), exercised)
}

#[test]
fn compact_blocks_take_fewer_datagrams_and_are_still_recoded_before_they_are_decoded() {
    let [dense, compact] = [Format::Dense, Format::Compact].map(|format| {
        play(
            &scenario("nodes = 100\nblocks = 2\nhostile = 0.02"),
            Arithmetic::Hollow,
            format,
            &["on-time"],
        )
    });
    let datagrams = |report: &Report| {
        report.datagrams_per_block.map_or(0, |both| both.sent + both.received) as f64
    };
    assert!(datagrams(&compact) < 0.96 * datagrams(&dense), "{dense}\n{compact}");
    assert!(compact.mixed_before_decode >= Some(0.08), "{compact}");
}

#[test]
fn compact_blocks_of_awkward_sizes_arrive_with_their_bytes() {
    let sizes = [1, 1417, 1418, 12 * 1417, 13 * 1417, 32 * 1417, 32 * 1417 + 1, 2_000_000];
    let text = format!("nodes = 16\nblocks = 8\nblock_sizes = {sizes:?}");
    play(
        &scenario(&text),
        Arithmetic::Full,
        Format::Compact,
        &["right-bytes", "once", "on-time", "fair"],
    );
}

#[test]
fn no_attack_on_pieces_harms_a_compact_block() {
    let cut_off = ["polluter", "canceller"].map(|attacker| (attacker, "cut-off"));
    let outlasted = ["useless", "unmixable", "flattener"].map(|attacker| (attacker, "on-time"));
    for (attacker, exercised) in cut_off.into_iter().chain(outlasted) {
        let mut scenario = scenario("nodes = 16\nblocks = 3\nblock_sizes = [1400000]");
        scenario.add_attacker(attacker);
        play(&scenario, Arithmetic::Full, Format::Compact, &[exercised, "right-bytes", "fair"]);
    }
}
