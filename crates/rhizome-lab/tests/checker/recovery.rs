//! `catch-up`, and what a lost disk may cost.

use rhizome_lab::plan::Disk;
use rhizome_lab::record::{Answer, Fact, Outcome};
use rhizome_lab::report::Verdict::{Broken, NotExercised};

use crate::history::{Run, hash, published};

/// Node 2 comes back empty at 200 s, after 70 blocks, of which nodes keep 64.
fn wiped() -> Run {
    Run::new(4, 70).retaining(64).restart(2, 190.0, 200.0, Disk::Empty).end(261.0)
}

fn heights(from: u64) -> Vec<u64> {
    (from..=70).rev().collect()
}

fn gap(to: u64) -> Fact {
    Fact::Gap { node: 2, from: 1, to }
}

#[test]
fn the_newest_64_blocks_must_arrive_within_60_s() {
    wiped().reread(2, 259.0, &heights(7)).add(259.0, gap(6)).holds("catch-up");
    wiped().reread(2, 260.5, &heights(7)).add(260.5, gap(6)).breaks("catch-up", "lacked 64 blocks");
    wiped().reread(2, 210.0, &heights(8)).add(210.0, gap(7)).breaks("catch-up", "such as 7");
}

#[test]
fn a_dead_producer_is_no_excuse_but_having_no_holder_is() {
    wiped().kill(0, 180.0).breaks("catch-up", "lacked 64 blocks");
    let alone = wiped().kill(0, 180.0).kill(1, 180.0).hostile(3);
    assert_eq!(alone.report().verdict("catch-up"), Some(NotExercised));
}

#[test]
fn a_resume_and_a_heal_start_the_clock_too() {
    let missed = || Run::new(4, 10).omit(|node, height| node == 2 && height > 5);
    let paused = missed().add(29.0, Fact::Paused { node: 2 }).add(40.0, Fact::Resumed { node: 2 });
    paused.breaks("catch-up", "lacked 5 blocks");
    let cut = Fact::Partitioned { sides: vec![vec![0, 1, 3], vec![2]], one_way: true };
    missed().add(29.0, cut).add(40.0, Fact::Healed).breaks("catch-up", "lacked 5 blocks");
}

#[test]
fn a_block_is_not_owed_once_a_header_has_pushed_it_out_of_every_window() {
    let run = |outcome| {
        let unfinished = Fact::Published { node: 0, height: 71, size: 1, hash: hash(71), outcome };
        let run = wiped().reread(2, 210.0, &heights(64)).add(210.0, gap(63));
        run.add(180.0, unfinished).kill(0, 180.1).retaining(8)
    };
    assert_ne!(run(Outcome::Unknown).report().verdict("catch-up"), Some(Broken));
    run(Outcome::Refused).breaks("catch-up", "such as 63");
}

#[test]
fn a_silent_gap_breaks_it() {
    let run = || wiped().reread(2, 201.0, &heights(7));
    run().breaks("catch-up", "neither delivered block 1");
    run().retaining(128).breaks("catch-up", "neither delivered block 1");
}

#[test]
fn a_request_must_get_bytes_or_a_true_and_explicit_error_within_5_s() {
    let ask = |at, height, took_us, answer| {
        let caught_up = wiped().reread(2, 210.0, &heights(7)).add(210.0, gap(6)).end(270.0);
        caught_up.add(at, Fact::Fetched { node: 2, height, took_us, answer })
    };
    ask(220.0, 1, 4_900_000, Answer::Error(410)).holds("catch-up");
    ask(220.0, 1, 5_100_000, Answer::Error(410)).breaks("catch-up", "did not answer");
    ask(220.0, 1, 1_000, Answer::Nothing).breaks("catch-up", "did not answer");
    ask(201.0, 50, 1_000, Answer::Error(503)).holds("catch-up");
    ask(201.0, 50, 1_000, Answer::Error(404)).breaks("catch-up", "denied");
    ask(260.5, 50, 1_000, Answer::Error(503)).breaks("catch-up", "still fetching");
}

fn unconfirmed(run: Run) -> Run {
    run.edit(|record| {
        if let Fact::Published { outcome, .. } = &mut record.fact {
            *outcome = Outcome::Unknown;
        }
    })
}

#[test]
fn a_block_that_was_delivered_is_owed_even_if_it_was_never_confirmed() {
    unconfirmed(wiped()).breaks("catch-up", "lacked 64 blocks");
}

#[test]
fn a_confirmed_block_must_outlive_its_producers_disk() {
    let (down, up) = (published(3) + 0.1, published(3) + 5.0);
    let run = |copy: u32| {
        let omitted = Run::new(4, 3).omit(|node, height| height == 3 && node != copy);
        omitted.restart(0, down, up, Disk::Empty)
    };
    run(2).holds("once");
    run(9).breaks("once", "confirmed block 3 was lost");
    unconfirmed(run(9)).holds("once");
    run(9).restart(2, down, up, Disk::Empty).holds("once");

    // Hostile neighbours are no excuse.
    let peers = Fact::Neighbours { node: 0, peers: vec![1, 2, 3] };
    run(9).hostile(1).hostile(2).add(published(3) + 0.05, peers).breaks("once", "was lost");
}

#[test]
fn only_a_node_whose_log_nobody_could_read_may_hide_a_copy_of_a_confirmed_block() {
    let lost = || Run::new(10, 3).omit(|_, height| height == 3).restart(0, 24.1, 25.0, Disk::Empty);
    for run in [
        lost().kill(9, 120.0),
        lost().kill(9, 10.0),
        lost().restart(9, 30.0, 31.0, Disk::Empty),
        lost().restart(9, 24.1, 31.0, Disk::Intact).kill(9, 120.0),
    ] {
        run.breaks("once", "lost with its producer's disk");
    }
    lost().kill(9, 24.1).holds("once");
}

#[test]
fn a_damaged_disk_excuses_an_error_for_a_minute_or_while_nobody_has_the_block() {
    let fails = |at| {
        let failed =
            Fact::Fetched { node: 3, height: 1, took_us: 1000, answer: Answer::Error(500) };
        let back = Run::new(4, 70).restart(3, 160.0, 161.0, Disk::Damaged);
        back.reread(3, 161.0, &Vec::from_iter(1..=70)).add(at, failed)
    };
    fails(222.0).breaks("catch-up", "block 1");
    assert!(fails(220.0).report().held());
    assert!(fails(222.0).kill(0, 200.0).kill(1, 200.0).kill(2, 200.0).report().held());
}

#[test]
fn a_node_that_was_paused_or_cut_off_must_not_deny_a_block_that_it_missed() {
    let cut = Fact::Partitioned { sides: vec![vec![0, 1, 3], vec![2]], one_way: false };
    for (away, back) in [(Fact::Paused { node: 2 }, Fact::Resumed { node: 2 }), (cut, Fact::Healed)]
    {
        let answers = |status| {
            let asked =
                Fact::Fetched { node: 2, height: 3, took_us: 0, answer: Answer::Error(status) };
            let late =
                Run::new(4, 3).omit(|node, height| (node, height) == (2, 3)).deliver(2, 3, 3, 41.0);
            late.add(23.5, away.clone()).add(40.0, back.clone()).add(40.2, asked)
        };
        answers(503).holds("catch-up");
        answers(404).breaks("catch-up", "denied");
    }
}
