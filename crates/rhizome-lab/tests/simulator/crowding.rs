//! When all are slow, nobody is to blame. See `journal/blame.md`.

use rhizome_lab::sim::Arithmetic;

use crate::{assert_no_complaint, on_seeds_up_to, play, scenario};

/// The pieces of a block of 8 MiB, and as many more as a loss of 30 % takes.
const ONE_COPY: f64 = 9060.0;

#[test]
fn among_slow_relays_no_neighbour_is_replaced_and_the_producer_sends_little_twice() {
    let crowded = scenario(include_str!("../../../../scenarios/internet/crowded.toml"));
    assert_no_complaint(on_seeds_up_to(3, crowded), |scenario| {
        let counters = play(scenario, Arithmetic::Hollow, 1).counters;
        let copies = counters["pieces_produced"] as f64 / scenario.blocks as f64 / ONE_COPY;
        let (seed, replaced) = (scenario.seed, counters["expelled"]);
        (replaced > 0 || copies > 1.5)
            .then(|| format!("seed {seed}: {replaced} were replaced, and {copies:.2} copies sent"))
    });
}
