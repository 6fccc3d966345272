//! Young blocks below the window are owed as deliveries, or as gaps once the tail has no room.

use rhizome_lab::plan::Disk;
use rhizome_lab::record::Fact;

use crate::history::{Run, published};
use crate::watermark::{error, gap, is_kept};

/// Nodes keep four blocks, and younger ones than 120 s within the bytes of 34. Each takes a 16th more, so 32 fit.
fn run(blocks: u64) -> Run {
    Run::new(4, blocks).retaining_for(4, 120)
}

/// Node 2 never gets block 3.
fn missed(blocks: u64) -> Run {
    run(blocks).omit(|node, height| node == 2 && height == 3)
}

fn cut_off(run: Run, at: f64) -> Run {
    run.add(at, Fact::Partitioned { sides: vec![vec![0, 1, 3], vec![2]], one_way: false })
}

#[test]
fn a_block_must_be_served_until_it_is_old() {
    let gone = |age| run(10).end(200.0).add(published(3) + age, error(3, 410));
    gone(119.9).breaks("catch-up", "410 for block 3 while it had to keep it");
    is_kept(gone(120.0));
    run(10).add(50.0, error(3, 503)).breaks("catch-up", "which it had delivered");
}

#[test]
fn or_until_the_blocks_above_it_take_its_bytes() {
    let gone = |at| run(40).add(at, error(3, 410));
    gone(published(35) - 0.1).breaks("catch-up", "410 for block 3 while it had to keep it");
    is_kept(gone(published(35)));
}

#[test]
fn a_smaller_largest_block_gives_as_many_bytes() {
    let halved = run(20).edit(|record| {
        if let Fact::Run { max_block_size, .. } = &mut record.fact {
            *max_block_size /= 2;
        }
    });
    halved.add(published(19), error(3, 410)).breaks("catch-up", "while it had to keep it");
}

#[test]
fn a_young_block_is_no_gap_while_a_holder_is_in_reach() {
    missed(10).add(50.0, gap(3, 3)).breaks("catch-up", "height 3 a gap while it had to fetch it");
    is_kept(cut_off(missed(10), 40.0).add(50.0, gap(3, 3)));
    is_kept(missed(10).end(200.0).add(published(3) + 120.0, gap(3, 3)));
}

#[test]
fn a_gap_that_ends_at_an_unused_height_hides_no_young_block() {
    let mut run = missed(10).omit(|_, height| height == 4);
    run.records.retain(|record| !matches!(record.fact, Fact::Published { height: 4, .. }));
    run.add(50.0, gap(3, 4)).breaks("catch-up", "height 3 a gap while it had to fetch it");
}

#[test]
fn neighbours_that_lie_or_have_lost_a_disk_excuse_no_gap() {
    let reported = || missed(10).add(50.0, gap(3, 3));
    reported().hostile(3).breaks("catch-up", "had to fetch it");
    reported().restart(3, 40.0, 41.0, Disk::Empty).end(55.0).breaks("catch-up", "had to fetch it");
    reported().restart(3, 40.0, 41.0, Disk::Intact).breaks("catch-up", "had to fetch it");
}

#[test]
fn a_young_block_in_reach_must_be_delivered() {
    missed(10).end(110.0).breaks("catch-up", "neither delivered block 3");
    is_kept(cut_off(missed(10), 40.0).end(110.0));
}

#[test]
fn one_out_of_reach_must_be_a_gap_once_it_is_old_or_has_no_room() {
    cut_off(missed(10), 40.0).end(150.0).breaks("catch-up", "neither delivered block 3");
    let crowded = |blocks| cut_off(missed(blocks), 95.0).retaining_for(4, 300).end(160.0);
    is_kept(crowded(35));
    crowded(36).breaks("catch-up", "neither delivered block 3");
}
