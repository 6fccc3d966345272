//! The watermark: what must be kept, and that gaps and 410s are true, final and never missing.

use rhizome_lab::plan::Disk;
use rhizome_lab::record::{Answer, Fact, Outcome};
use rhizome_lab::report::Verdict::Broken;

use crate::history::{Run, hash, published};

/// Ten blocks, of which nodes keep four. So from 38 s on the watermark is at 7.
fn run() -> Run {
    Run::new(4, 10).retaining(4)
}

/// Node 2 never gets block 3.
fn missed() -> Run {
    run().omit(|node, height| node == 2 && height == 3)
}

pub fn gap(from: u64, to: u64) -> Fact {
    Fact::Gap { node: 2, from, to }
}

fn answer(height: u64, answer: Answer) -> Fact {
    Fact::Fetched { node: 2, height, took_us: 1000, answer }
}

pub fn error(height: u64, status: u16) -> Fact {
    answer(height, Answer::Error(status))
}

#[track_caller]
pub fn is_kept(run: Run) {
    let report = run.report();
    assert_ne!(report.verdict("catch-up"), Some(Broken), "{report}");
}

#[test]
fn a_retained_block_must_be_served() {
    is_kept(run().add(50.0, error(6, 410)));
    run().add(50.0, error(7, 410)).breaks("catch-up", "410 for block 7 while it had to keep it");
    run().add(published(10) - 0.1, error(6, 410)).breaks("catch-up", "410 for block 6");
    for status in [404, 500, 503] {
        run().add(50.0, error(7, status)).breaks("catch-up", "which it had delivered");
    }
    run().add(50.0, error(1, 404)).breaks("catch-up", "which it had delivered");
}

#[test]
fn the_reading_after_the_end_of_the_run_is_judged() {
    run().end(50.0).add(51.0, error(7, 410)).breaks("catch-up", "410 for block 7");
    run().end(50.0).add(51.0, answer(7, Answer::Nothing)).breaks("catch-up", "did not answer");
}

#[test]
fn only_damage_excuses_not_serving_a_block_and_nothing_excuses_a_410() {
    let all: Vec<_> = (1..=10).collect();
    let back = |disk| run().restart(2, 40.0, 41.0, disk).reread(2, 42.0, &all);
    is_kept(back(Disk::Damaged).add(43.0, error(8, 503)));
    back(Disk::Intact).add(43.0, error(8, 503)).breaks("catch-up", "which it had delivered");
    back(Disk::Damaged).add(43.0, error(8, 410)).breaks("catch-up", "410 for block 8");
}

#[test]
fn only_heights_that_the_position_has_reached_push_a_block_out() {
    let dud = |height| Fact::DudAnnounced { witness: 3, height };
    let duds = || run().add(40.0, dud(11)).add(40.0, dud(1 << 40)).add(50.0, error(7, 410));
    let reached = |height| Fact::Reached { height };
    is_kept(duds());
    is_kept(duds().add(0.0, reached(0)).add(49.0, reached(11)));
    duds().add(0.0, reached(10)).breaks("catch-up", "410 for block 7");
    duds().add(0.0, reached(10)).add(51.0, reached(11)).breaks("catch-up", "410 for block 7");
    // A height that nobody signed takes no place.
    run().add(0.0, reached(99)).add(50.0, error(7, 410)).breaks("catch-up", "410 for block 7");
}

#[test]
fn a_410_is_final_on_its_disk() {
    let gone = || run().add(50.0, error(5, 410));
    let bytes = |height| answer(height, Answer::Bytes(hash(height)));
    is_kept(gone().add(51.0, bytes(6)));
    gone().add(51.0, bytes(5)).breaks("catch-up", "served block 5 after a 410");
    gone().add(51.0, bytes(4)).breaks("catch-up", "served block 4 after a 410");
    gone().add(51.0, error(5, 404)).breaks("catch-up", "404 for block 5 after a 410");
    let all: Vec<_> = (1..=10).collect();
    let back = |disk| gone().restart(2, 60.0, 61.0, disk).reread(2, 62.0, &all).add(63.0, bytes(5));
    is_kept(back(Disk::Old));
    back(Disk::Intact).breaks("catch-up", "after a 410");
}

#[test]
fn a_gap_is_false_until_retention_has_passed_the_height() {
    is_kept(missed().add(published(7), gap(3, 3)));
    missed().add(published(7) - 0.1, gap(3, 3)).breaks("catch-up", "while it had to fetch it");
    run().add(50.0, gap(11, 1 << 40)).breaks("catch-up", "while it had to fetch it");
}

#[test]
fn a_height_is_delivered_or_is_one_gap() {
    let reported = || missed().add(50.0, gap(3, 3));
    reported().deliver(2, 11, 3, 51.0).breaks("catch-up", "block 3 after calling it a gap");
    reported().add(51.0, gap(3, 3)).breaks("catch-up", "height 3 a gap twice");
    missed().add(50.0, gap(3, 4)).breaks("catch-up", "block 4 a gap after delivering it");

    let back = || reported().restart(2, 60.0, 61.0, Disk::Intact).reread(2, 62.0, &[]);
    is_kept(back().add(62.1, gap(3, 3)));
    back().deliver(2, 11, 3, 63.0).breaks("catch-up", "after calling it a gap");
}

#[test]
fn a_height_that_the_watermark_has_passed_must_be_a_gap() {
    missed().breaks("catch-up", "neither delivered block 3");
    // A shorter run shows it only by a 410.
    is_kept(missed().end(60.0));
    missed().end(60.0).add(50.0, error(4, 410)).breaks("catch-up", "neither delivered block 3");
}

#[test]
fn a_lost_block_is_no_gap_while_it_is_in_the_window() {
    let all = [1, 2, 3, 4, 5, 6, 7, 9, 10];
    let lost = run().omit(|_, height| height == 8).restart(0, 34.1, 35.0, Disk::Empty);
    is_kept(lost.reread(0, 39.0, &all));
}

#[test]
fn only_a_sole_producer_that_lost_a_block_can_exclude_its_height() {
    let lost = |disk| {
        let run = run().omit(|_, height| height == 3).restart(0, 24.1, 25.0, disk);
        run.reread(0, 39.0, &[1, 2, 4, 5, 6, 7, 8, 9, 10])
    };
    is_kept(lost(Disk::Empty));
    lost(Disk::Intact).breaks("catch-up", "neither delivered block 3");
    let outcome = Outcome::Refused;
    let other = Fact::Published { node: 1, height: 11, size: 1, hash: hash(11), outcome };
    lost(Disk::Empty).add(40.0, other).breaks("catch-up", "neither delivered block 3");
}
