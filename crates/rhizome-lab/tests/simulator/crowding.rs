//! When all are slow, nobody is to blame. See `journal/blame.md`.

use std::collections::{BTreeMap, BTreeSet};

use rhizome_lab::check;
use rhizome_lab::record::Fact;
use rhizome_lab::report::Verdict;
use rhizome_lab::scenario::{Fault, FaultKind, Scenario};
use rhizome_lab::sim::Arithmetic;

use crate::{
    assert_held, assert_never_broken, assert_no_complaint, on_seeds_up_to, play, scenario,
};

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
fn starved_node_is_paused() -> Scenario {
    scenario(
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
    )
}

#[test]
fn a_starved_node_that_was_paused_gets_every_new_block_of_a_fast_chain() {
    let paused = starved_node_is_paused();
    assert_held(&paused, &play(&paused, Arithmetic::Hollow, 1), &["arrives"]);
}

#[test]
fn it_gets_the_blocks_of_its_pause_too() {
    assert_eq!(lost_from(1, &starved_node_is_paused()), 0, "blocks of the pause became gaps");
}

/// The node starts empty after 150 blocks.
fn starved_node_is_wiped() -> Scenario {
    scenario(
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
    )
}

#[test]
fn a_starved_node_that_lost_its_disk_gets_every_new_block_of_a_fast_chain() {
    let wiped = starved_node_is_wiped();
    assert_held(&wiped, &play(&wiped, Arithmetic::Hollow, 1), &["arrives"]);
}

#[test]
fn it_gets_the_newest_64_of_the_earlier_blocks_too() {
    assert_eq!(lost_from(87, &starved_node_is_wiped()), 0, "some of the newest 64 became gaps");
}

/// Node 5 restarts on this `disk` after 18 blocks of 8 MiB. Soon after, it asks by hash for both blocks of a disputed height.
fn by_hash_at_a_starved_node(disk: &str) -> Scenario {
    scenario(&format!(
        r#"
        seed = 8
        nodes = 6
        producers = 2
        turn = 20
        blocks = 21
        warmup_s = 8
        links.loss = 0.1
        askers = "node:5"
        group = [{{ among = "node:1", hostile = "equivocator" }}, {{ among = "node:5", cores = 0.06 }}]
        fault = [{{ do = "kill", nodes = "node:5", disk = "{disk}", at_s = 35.5, for_s = 0.2 }}]
        "#
    ))
}

#[test]
fn a_starved_node_fetches_by_hash_in_time_while_it_catches_up() {
    for disputed in ["intact", "empty"].map(by_hash_at_a_starved_node) {
        let report = check::judge(play(&disputed, Arithmetic::Hollow, 1).records);
        assert_eq!(report.verdict("by-hash"), Some(Verdict::Held), "{report}");
    }
}

/// Open: see `journal/bugs/cp6-by-hash-waits-behind-catch-up.md`. Most seeds hold, so one that does not goes first.
#[test]
#[should_panic(expected = "broke by-hash")]
fn it_fetches_by_hash_in_time_on_other_seeds_too() {
    let disputed = by_hash_at_a_starved_node("empty");
    let first = Scenario { seed: 28, ..disputed.clone() };
    assert_never_broken("by-hash", [first].into_iter().chain(on_seeds_up_to(100, disputed)));
}

/// How many heights from `first` on the last node has not delivered on its last disk by the end of the run.
fn lost_from(first: u64, scenario: &Scenario) -> usize {
    let run = play(scenario, Arithmetic::Hollow, 1);
    let (last, mut lacked) =
        (scenario.nodes as u32 - 1, BTreeSet::from_iter(first..=scenario.blocks as u64));
    for record in run.records {
        match record.fact {
            Fact::Started { node, .. } if node == last => {
                lacked.extend(first..=scenario.blocks as u64)
            }
            Fact::Delivered { node, height, .. } if node == last => drop(lacked.remove(&height)),
            _ => {}
        }
    }
    lacked.len()
}

/// Node 3 loses its disk after 135 blocks of a chain that has ten a second. Every link takes 105 ms each way.
fn far_node_is_wiped(block_size: usize) -> Scenario {
    let wiped = scenario(
        r#"
        nodes = 4
        blocks = 400
        warmup_s = 8
        block_intervals_s = [0.1]
        links = { loss = 0, detour_ms = 105, jitter_ms = 0 }
        group = [{ among = "all", city = "Paris" }]
        fault = [{ do = "kill", nodes = "node:3", disk = "empty", at_s = 13.5, for_s = 0.2 }]
        "#,
    );
    Scenario { block_sizes: vec![block_size], ..wiped }
}

/// Node 3 is stopped for 120 ms in every 600, for 25 s.
fn hiccups_from(first_s: f64) -> impl Iterator<Item = Fault> {
    (0..41).map(move |hiccup| Fault {
        at_s: Some(first_s + 0.6 * f64::from(hiccup)),
        for_s: Some(0.12),
        kind: FaultKind::Pause { nodes: "node:3".into() },
    })
}

#[test]
fn a_far_node_that_is_stopped_for_a_fifth_of_the_time_catches_up_with_a_fast_chain() {
    let mut wiped = far_node_is_wiped(400_000);
    wiped.faults.extend(hiccups_from(14.2));
    assert_no_complaint(on_seeds_up_to(4, wiped), |scenario| {
        let lost = lost_from(1, scenario);
        (lost > 0).then(|| format!("seed {}: {lost} blocks were lost", scenario.seed))
    });
}

#[test]
fn a_far_node_catches_up_with_a_fast_chain_that_takes_a_quarter_of_its_line() {
    let gaps = lost_from(1, &far_node_is_wiped(1_000_000));
    assert_eq!(gaps, 0, "blocks were pruned while they gave way");
}

/// How many of the last 50 blocks are late at node 3, which has 20 Mbit/s and hiccups, and restarts before them.
fn late_behind_a_narrow_line(disk: &str, seed: u64) -> usize {
    let mut narrow = scenario(&format!(
        r#"
        seed = {seed}
        nodes = 4
        blocks = 230
        warmup_s = 8
        block_sizes = [262144]
        block_intervals_s = [0.4]
        links = {{ loss = 0.1, detour_ms = 105, jitter_ms = 0 }}
        group = [{{ among = "all", city = "Paris" }}, {{ among = "node:3", downlink_mbit = 20 }}]
        fault = [{{ do = "kill", nodes = "node:3", disk = "{disk}", at_s = 68, for_s = 0.2 }}]
        "#
    ));
    narrow.faults.extend(hiccups_from(68.7));
    let (mut published, mut late) = (BTreeMap::new(), 0);
    for record in play(&narrow, Arithmetic::Hollow, 1).records {
        match record.fact {
            Fact::Published { height, .. } => drop(published.insert(height, record.at_us)),
            Fact::Delivered { node: 3, height: height @ 181.., .. } => {
                late += usize::from(record.at_us - published[&height] > 1_500_000);
            }
            _ => {}
        }
    }
    late
}

/// Open: see `journal/bugs/ne2-expiring-blocks-make-live-ones-late.md`.
#[test]
#[should_panic(expected = "live blocks are late")]
fn a_stalling_node_on_a_narrow_line_gets_live_blocks_on_time_while_it_catches_up() {
    for seed in 1..=8 {
        let late = ["intact", "empty"].map(|disk| late_behind_a_narrow_line(disk, seed));
        assert!(late[1] <= late[0], "live blocks are late on seed {seed}: {late:?}");
    }
}
