//! Withholders on a fast chain. See `journal/ledger.md`.

use rhizome_lab::report::Spread;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_held, assert_no_complaint, assert_none_breaks, on_seeds_up_to, play, scenario};

/// The file's blocks go down the small forest. Those of 35 generations go down the large one.
const SIZES: [usize; 2] = [1_400_000, 1_510_000];

fn beside(kind: &str, blocks: usize, size: usize) -> Scenario {
    let file = include_str!("../../../../scenarios/attacks/fast-withholders.toml");
    let file = file.replace("[\"withholder\"]", &format!("[\"{kind}\"]"));
    Scenario { blocks, block_sizes: vec![size], ..scenario(&file) }
}

/// Each block's times, beside relays of this kind.
fn times(kind: &str, blocks: usize, size: usize) -> Vec<Spread> {
    times_in(&beside(kind, blocks, size))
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
    for size in SIZES {
        let sum = |kind| times(kind, 8, size)[2..].iter().map(|block| block.p50).sum::<f64>();
        let (plain, kinds) = (sum("observer"), ["withholder", "part-withholder"]);
        assert_none_breaks(kinds.map(|kind| (kind, size)), |&(kind, _)| {
            excess(sum(kind), plain, 1.25)
        });
    }
}

#[test]
fn turncoats_spoil_the_block_of_their_first_strike_and_not_that_of_their_second() {
    assert_none_breaks(SIZES, |&size| {
        let blocks = times("turncoat", 8, size);
        let [before, first, second] = [2, 3, 7].map(|index| blocks[index].p99);
        let holds = first > 1.5 * before && second < 1.25 * before;
        Vec::from_iter((!holds).then(|| format!("{before}, {first} and {second} ms")))
    });
}

/// Open: see `journal/bugs/withholders-stay-in-small-forests.md`.
#[test]
#[should_panic(expected = "the second strike took")]
fn nor_do_they_spoil_a_second_block_on_other_seeds() {
    assert_no_complaint(on_seeds_up_to(12, beside("turncoat", 8, SIZES[0])).skip(1), |scenario| {
        let blocks = times_in(scenario);
        let [before, second] = [2, 7].map(|index| blocks[index].p99);
        (second >= 1.25 * before)
            .then(|| format!("the second strike took {second} ms for {before}"))
    });
}

#[test]
#[ignore = "takes a few minutes of CPU time; .ci/run includes it"]
fn no_cover_keeps_a_withholder_in_the_trees_for_long() {
    let covers = ["sly-withholder", "busy-withholder", "lossy-withholder"];
    let cases = SIZES.into_iter().flat_map(|size| {
        let plain = times("observer", 1, size)[0].p99;
        covers.map(|kind| (kind, size, plain))
    });
    assert_none_breaks(cases, |&(kind, size, plain)| {
        let mut last = Vec::from_iter(times(kind, 40, size)[30..].iter().map(|block| block.p99));
        last.sort_by(f64::total_cmp);
        excess(last[last.len() / 2], plain, 1.4)
    });
}
