//! When all are slow, nobody is to blame. See `journal/blame.md`.

use rhizome_lab::check;
use rhizome_lab::report::Verdict;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_held, assert_no_complaint, on_seeds_up_to, play, scenario};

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

/// The node's socket backs up for longer than a header may go unanswered, and for less than ends a link.
#[test]
fn a_spell_of_too_little_cpu_gets_no_node_replaced() {
    let starved = scenario(
        r#"
        nodes = 14
        blocks = 200
        block_sizes = [9, 3000, 40000, 200000, 1200000]
        block_intervals_s = [0.1]
        links.loss = 0.05
        fault = [
            { do = "kill", nodes = "node:13", at_s = 0 },
            { do = "starve", nodes = "node:12", cores = 0.01, at_s = 4, for_s = 5 },
        ]
        "#,
    );
    assert_no_complaint(on_seeds_up_to(3, starved), |scenario| {
        let run = play(scenario, Arithmetic::Hollow, 1);
        let (seed, replaced) = (scenario.seed, run.counters["expelled"]);
        let arrives = check::judge(run.records).verdict("arrives");
        (replaced > 0 || arrives != Some(Verdict::Held))
            .then(|| format!("seed {seed}: {replaced} were replaced, and `arrives` is {arrives:?}"))
    });
}

/// The node is away for 100 blocks of a window of 128, and its neighbours' repeats alone could fill its socket.
#[test]
fn a_starved_node_that_was_paused_gets_every_new_block_of_a_fast_chain() {
    let paused = scenario(
        r#"
        nodes = 13
        blocks = 350
        warmup_s = 8
        block_sizes = [32768]
        block_intervals_s = [0.1]
        links.loss = 0
        group = [{ among = "all", city = "Paris" }, { among = "node:12", cores = 0.01 }]
        fault = [{ do = "pause", nodes = "node:12", at_s = 3, for_s = 10 }]
        "#,
    );
    assert_held(&paused, &play(&paused, Arithmetic::Hollow, 1), &["arrives"]);
}

#[test]
fn a_starved_node_that_lost_its_disk_gets_every_new_block_of_a_fast_chain() {
    let wiped = scenario(
        r#"
        nodes = 6
        blocks = 450
        warmup_s = 8
        block_sizes = [9, 900, 5000, 5000, 60000, 60000, 300000, 1200000]
        block_intervals_s = [0.067]
        links.loss = 0.1
        group = [{ among = "all", city = "Paris" }, { among = "node:5", cores = 0.06 }]
        fault = [{ do = "kill", nodes = "node:5", disk = "empty", at_s = 10, for_s = 0.2 }]
        "#,
    );
    assert_held(&wiped, &play(&wiped, Arithmetic::Hollow, 1), &["arrives"]);
}
