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

/// One seed says little of the second strike: see the next test.
#[test]
fn turncoats_spoil_the_block_of_their_first_strike_and_not_that_of_their_second() {
    assert_none_breaks(SIZES, |&size| {
        let runs = Vec::from_iter(on_seeds_up_to(12, beside("turncoat", 8, size)).map(|run| {
            let blocks = times_in(&run);
            [2, 3, 7].map(|index| blocks[index].p99)
        }));
        let [before, second] = [0, 2].map(|index| runs.iter().map(|run| run[index]).sum::<f64>());
        let holds = runs.iter().all(|run| run[1] > 1.5 * run[0] && run[2] < 2.5 * run[0])
            && second < 1.25 * before;
        Vec::from_iter((!holds).then(|| format!("{runs:?} ms")))
    });
}

/// Open: see `journal/bugs/withholders-stay-in-small-forests.md`.
#[test]
#[should_panic(expected = "the second strike took")]
fn nor_do_they_spoil_a_second_block_on_any_one_seed() {
    assert_no_complaint(on_seeds_up_to(12, beside("turncoat", 8, SIZES[0])), |scenario| {
        let blocks = times_in(scenario);
        let [before, second] = [2, 7].map(|index| blocks[index].p99);
        (second >= 1.25 * before)
            .then(|| format!("the second strike took {second} ms for {before}"))
    });
}

const COVERS: [&str; 3] = ["sly-withholder", "busy-withholder", "lossy-withholder"];

/// Those that single runs are known to show over the bound.
const UNSTEADY_COVERS: [(&str, usize); 2] =
    [("busy-withholder", SIZES[1]), ("lossy-withholder", SIZES[0])];

/// Complains if the median p99 of blocks 31 to 40 in these runs is over 1.4 times that with nobody hostile.
fn excess_of_a_cover(runs: &[Scenario]) -> Vec<String> {
    let median = |mut times: Vec<f64>| {
        times.sort_by(f64::total_cmp);
        times[times.len() / 2]
    };
    let attacked = runs.iter().flat_map(|run| times_in(run).split_off(30));
    let plain = runs.iter().flat_map(|run| {
        times_in(&Scenario { seed: run.seed, ..beside("observer", 1, run.block_sizes[0]) })
    });
    let p99 = |block: Spread| block.p99;
    excess(median(attacked.map(p99).collect()), median(plain.map(p99).collect()), 1.4)
}

#[test]
#[ignore = "takes a few minutes of CPU time; .ci/run includes it"]
fn no_cover_keeps_a_withholder_in_the_trees_for_long() {
    let cases = SIZES.into_iter().flat_map(|size| COVERS.map(|kind| (kind, size)));
    assert_none_breaks(cases, |&(kind, size)| {
        let runs = Vec::from_iter(on_seeds_up_to(6, beside(kind, 40, size)));
        let mut excesses = excess_of_a_cover(&runs);
        if !UNSTEADY_COVERS.contains(&(kind, size)) {
            excesses.extend(excess_of_a_cover(&runs[..1]));
        }
        excesses
    });
}

/// Open: see `journal/bugs/withholders-stay-in-small-forests.md`.
#[test]
#[ignore = "takes up to minutes of CPU time; .ci/run includes it"]
#[should_panic(expected = "a cover took")]
fn nor_does_one_on_any_one_seed() {
    let cases = UNSTEADY_COVERS.into_iter();
    let runs = cases.flat_map(|(kind, size)| on_seeds_up_to(6, beside(kind, 40, size)));
    assert_no_complaint(runs, |run| {
        excess_of_a_cover(std::slice::from_ref(run)).pop().map(|ms| format!("a cover took {ms}"))
    });
}
