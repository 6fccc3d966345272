//! Withholders on a fast chain. See `journal/ledger.md`.

use rhizome_lab::report::Spread;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_held, assert_no_complaint, assert_none_breaks, on_seeds_up_to, play, scenario};

fn beside(kind: &str, blocks: usize) -> Scenario {
    let file = include_str!("../../../../scenarios/attacks/fast-withholders.toml");
    let file = file.replace("[\"withholder\"]", &format!("[\"{kind}\"]"));
    Scenario { blocks, ..scenario(&file) }
}

/// Each block's times, beside relays of this kind.
fn times(kind: &str, blocks: usize) -> Vec<Spread> {
    times_in(&beside(kind, blocks))
}

fn times_in(scenario: &Scenario) -> Vec<Spread> {
    let report = assert_held(scenario, &play(scenario, Arithmetic::Hollow, 1), &["fair"]);
    report.latency_ms.by_block.into_values().collect()
}

fn excess(attacked_ms: f64, plain_ms: f64, times: f64) -> Vec<String> {
    Vec::from_iter(
        (attacked_ms > times * plain_ms).then(|| format!("{attacked_ms} ms against {plain_ms}")),
    )
}

#[test]
fn from_the_third_block_plain_withholders_add_under_a_quarter_to_the_median() {
    let sum = |kind| times(kind, 8)[2..].iter().map(|block| block.p50).sum::<f64>();
    let plain = sum("observer");
    assert_none_breaks(["withholder", "part-withholder"], |&kind| excess(sum(kind), plain, 1.25));
}

#[test]
fn turncoats_spoil_the_block_of_their_first_strike_and_not_that_of_their_second() {
    let blocks = times("turncoat", 8);
    let [before, first, second] = [2, 3, 7].map(|index| blocks[index].p99);
    assert!(first > 1.5 * before && second < 1.25 * before, "{before}, {first} and {second} ms");
}

/// Open: see `journal/bugs/withholders-stay-in-small-forests.md`.
#[test]
#[should_panic(expected = "the second strike took")]
fn nor_do_they_spoil_a_second_block_in_the_small_forest() {
    let small = Scenario { block_sizes: vec![1_400_000], ..beside("turncoat", 8) };
    assert_no_complaint(on_seeds_up_to(12, small), |scenario| {
        let blocks = times_in(scenario);
        let [before, second] = [2, 7].map(|index| blocks[index].p99);
        (second >= 1.25 * before)
            .then(|| format!("the second strike took {second} ms for {before}"))
    });
}

#[test]
#[ignore = "takes a minute or two of CPU time; .ci/run includes it"]
fn no_cover_keeps_a_withholder_in_the_trees_for_long() {
    let plain = times("observer", 1)[0].p99;
    assert_none_breaks(["sly-withholder", "busy-withholder", "lossy-withholder"], |kind| {
        let mut last = Vec::from_iter(times(kind, 40)[30..].iter().map(|block| block.p99));
        last.sort_by(f64::total_cmp);
        excess(last[last.len() / 2], plain, 1.4)
    });
}
