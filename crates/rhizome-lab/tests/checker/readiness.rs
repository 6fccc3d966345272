//! `up-to-date` and `ready`.

use rhizome_lab::plan::{Disk, NodeId};
use rhizome_lab::record::{Answer, Fact};

use crate::history::{Run, hash, published};

/// Five nodes that are ready from 1 s on, and ten blocks. Block 3 is confirmed at 25 s.
fn probed() -> Run {
    let confirm =
        |run: Run, height| run.add(published(height) + 1.0, Fact::Confirmed { node: 0, height });
    let run = (1..=10).fold(Run::new(5, 10), confirm);
    (0..5).fold(run, |run, node| run.add(0.0, unready(node)).add(1.0, ready(node)))
}

/// The same, but node 2 never gets block 3.
fn lacking() -> Run {
    probed().omit(|node, height| node == 2 && height == 3)
}

fn ready(node: NodeId) -> Fact {
    Fact::Probed { node, not_ready: None, damaged: Vec::new() }
}

fn unready(node: NodeId) -> Fact {
    Fact::Probed { node, not_ready: Some("why".into()), damaged: Vec::new() }
}

fn denies(height: u64) -> Fact {
    Fact::Denied { node: 2, height, took_us: 0 }
}

fn cut(run: Run, from: f64) -> Run {
    run.add(from, Fact::Partitioned { sides: vec![vec![2], vec![0, 1, 3, 4]], one_way: false })
}

fn pause(run: Run, from: f64, to: f64) -> Run {
    run.add(from, Fact::Paused { node: 2 }).add(to, Fact::Resumed { node: 2 })
}

#[test]
fn a_node_may_be_ready_without_a_confirmed_block_for_5_s_in_any_partition() {
    probed().holds("up-to-date");
    cut(lacking(), 23.0).add(30.0, unready(2)).holds("up-to-date");
    cut(lacking(), 23.0).add(30.2, unready(2)).breaks("up-to-date", "ready without block 3");
    let flickers = lacking().add(30.0, unready(2)).add(50.0, ready(2)).add(50.001, unready(2));
    flickers.breaks("up-to-date", "ready without block 3");
    lacking().deliver(2, 11, 3, 30.0).holds("up-to-date");
    lacking().deliver(2, 11, 3, 30.2).breaks("up-to-date", "ready without block 3");
    lacking().kill(2, 30.0).holds("up-to-date");
}

#[test]
fn a_gap_a_dispute_or_the_windows_edge_settles_a_block() {
    let dispute = |node| Fact::Disputed { node, height: 3, hashes: [hash(3), hash(99)] };
    lacking().add(30.0, Fact::Gap { node: 2, from: 3, to: 3 }).holds("up-to-date");
    lacking().add(30.0, dispute(2)).holds("up-to-date");
    lacking().add(30.0, dispute(1)).breaks("up-to-date", "block 3");
    lacking().retaining(3).holds("up-to-date");
    lacking().retaining(4).breaks("up-to-date", "block 3");
}

#[test]
fn a_block_that_is_known_to_be_damaged_is_not_held() {
    let damaged = Fact::Probed { node: 2, not_ready: None, damaged: vec![3] };
    probed().add(50.0, damaged).breaks("up-to-date", "ready without block 3");
}

#[test]
fn a_404_is_false_from_the_confirmation_on_even_below_the_window() {
    lacking().retaining(2).add(24.9, denies(3)).holds("up-to-date");
    lacking().retaining(2).add(25.1, denies(3)).breaks("up-to-date", "404 for block 3");
    lacking().retaining(2).add(50.0, denies(3)).breaks("up-to-date", "404 for block 3");
    let fetched = Fact::Fetched { node: 2, height: 3, took_us: 0, answer: Answer::Error(404) };
    lacking().retaining(2).add(25.1, fetched).breaks("up-to-date", "404 for block 3");
    probed().add(100.0, denies(11)).holds("up-to-date");
}

#[test]
fn a_start_or_a_long_pause_leaves_no_allowance() {
    let late = || lacking().deliver(2, 11, 3, 26.0);
    let restarted = || late().restart(2, 25.2, 25.3, Disk::Intact).add(25.3, unready(2));
    restarted().add(26.0, ready(2)).add(26.0, denies(9)).holds("up-to-date");
    restarted().add(25.9, ready(2)).breaks("up-to-date", "ready without block 3");
    restarted().add(25.9, denies(3)).breaks("up-to-date", "404 for block 3");
    restarted().add(25.9, denies(9)).breaks("up-to-date", "404 before it had block 3");
    pause(late(), 24.4, 25.3).add(25.3, ready(2)).holds("up-to-date");
    pause(late(), 24.2, 25.3).add(25.3, ready(2)).breaks("up-to-date", "before its return");
    pause(late(), 23.0, 24.9).add(24.9, ready(2)).holds("up-to-date");
}

#[test]
fn what_a_lost_disk_held_does_not_count() {
    let wiped = || probed().restart(2, 50.0, 51.0, Disk::Empty).add(53.0, ready(2));
    wiped().reread(2, 52.0, &Vec::from_iter(1..=10)).holds("up-to-date");
    wiped().reread(2, 52.0, &Vec::from_iter(2..=10)).breaks("up-to-date", "without block 1");
}

#[test]
fn a_node_stays_ready_until_the_first_fault() {
    let lapses = || probed().add(30.0, unready(2)).add(30.1, ready(2));
    probed().holds("ready");
    lapses().breaks("ready", "with no fault");
    lapses().kill(4, 31.0).breaks("ready", "with no fault");
    lapses().kill(4, 29.0).holds("ready");
    lapses().add(29.0, Fact::Links { loss: 0.31, burst_ms: 0.0 }).holds("ready");
}

#[test]
fn a_node_is_ready_within_a_minute_of_the_last_fault_if_most_are_up() {
    let healed = || cut(probed(), 30.0).add(35.0, unready(2)).add(50.0, Fact::Healed);
    healed().add(109.0, ready(2)).holds("ready");
    healed().add(111.0, ready(2)).breaks("ready", "60 s after 30.000 s: why");
    cut(probed(), 30.0).add(35.0, unready(2)).holds("ready");
    healed().kill(3, 40.0).kill(4, 40.0).breaks("ready", "60 s after");
    healed().kill(1, 40.0).kill(3, 40.0).kill(4, 40.0).holds("ready");
    healed().kill(0, 40.0).holds("ready");
}

#[test]
fn one_hostile_producer_is_no_reason_to_stay_unready() {
    let beside = |producers: &[NodeId]| {
        let given = Fact::PositionGiven { producers: producers.into() };
        probed().add(0.0, given).hostile(4).add(30.0, unready(2))
    };
    beside(&[0, 1, 4]).add(30.1, ready(2)).breaks("ready", "with no fault");
    beside(&[0, 1, 3]).add(30.1, ready(2)).holds("ready");
    beside(&[0, 1, 4]).kill(3, 20.0).breaks("ready", "60 s after");
    beside(&[0, 4]).breaks("ready", "60 s after");
    beside(&[0, 1, 4]).kill(1, 20.0).holds("ready");
}
