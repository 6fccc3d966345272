//! What a producer is excused from for want of a quorum of witnesses, and what it is not.

use std::ops::Range;

use rhizome_lab::plan::{Disk, NodeId};
use rhizome_lab::record::{Fact, Outcome};

use crate::history::{Run, SIZE, hash, published};

/// The call for this height gets no 201.
fn unconfirmed(run: Run, which: u64) -> Run {
    run.edit(|record| match &mut record.fact {
        Fact::Published { height, outcome, .. } if *height == which => *outcome = Outcome::Unknown,
        _ => {}
    })
}

fn emptied(run: Run, nodes: Range<NodeId>, at: f64) -> Run {
    nodes.fold(run, |run, node| run.restart(node, at - 0.5, at, Disk::Empty).reread(node, at, &[]))
}

#[test]
fn empty_disks_excuse_a_confirmation_only_if_a_third_or_less_were_left_to_fill_them() {
    let run = |nodes| emptied(unconfirmed(Run::new(9, 3), 2), nodes, 2.0);
    run(1..6).breaks("confirmed", "did not confirm block 2");
    run(1..7).holds("confirmed");
}

#[test]
fn empty_disks_excuse_no_confirmation_once_enough_older_ones_have_returned() {
    // Seven of nine run, which is a quorum, but only three of them have kept their disks.
    let away = || emptied(unconfirmed(Run::new(9, 3), 2), 1..5, 2.0).kill(7, 1.0).kill(8, 1.0);
    away().holds("confirmed");
    let back = away().add(10.0, Fact::Started { node: 8, disk: Disk::Intact });
    back.breaks("confirmed", "did not confirm block 2");
}

#[test]
fn a_disk_that_was_emptied_a_minute_ago_can_fill_others() {
    let run = emptied(unconfirmed(Run::new(9, 40), 40), 1..4, 2.0);
    emptied(run, 4..7, 63.0).breaks("confirmed", "did not confirm block 40");
}

#[test]
fn a_producer_may_refuse_for_an_unconfirmed_block_only_while_it_has_no_quorum() {
    let run = |producer, kept, down: Range<NodeId>| {
        let (size, hash, outcome) = (SIZE, hash(3), Outcome::Refused);
        let refusal = Fact::Published { node: producer, height: 3, size, hash, outcome };
        let run = Run::new(7, 3).retaining(kept).add(published(1) + 1.6, refusal);
        down.fold(unconfirmed(run, 1), |run, node| run.kill(node, 1.0))
    };
    run(0, 2, 4..7).holds("on-time");
    run(0, 2, 5..7).breaks("on-time", "2900 ms");
    run(0, 3, 4..7).breaks("on-time", "2900 ms");
    // It guards the blocks of other producers on its side too.
    run(1, 2, 4..7).holds("on-time");
}

#[test]
fn a_producer_may_refuse_for_anothers_block_only_if_that_came_within_4_s_of_losing_the_quorum() {
    // Node 0's first block comes at 20.5 s, and is confirmed.
    let run = |producer, kept, down: Range<NodeId>, at| {
        let (size, hash, outcome) = (SIZE, hash(8), Outcome::Refused);
        let refusal = Fact::Published { node: producer, height: 8, size, hash, outcome };
        let run = Run::new(7, 8).retaining(kept).add(published(7) + 0.6, refusal);
        down.fold(run, |run, node| run.kill(node, at))
    };
    run(1, 7, 4..7, 24.4).holds("on-time");
    run(1, 7, 4..7, 24.6).breaks("on-time", "1900 ms");
    // The block is its own, the window has room, the quorum stays, or it is back.
    run(0, 7, 4..7, 24.4).breaks("on-time", "1900 ms");
    run(1, 8, 4..7, 24.4).breaks("on-time", "1900 ms");
    run(1, 7, 5..7, 24.4).breaks("on-time", "1900 ms");
    let back = run(1, 7, 4..7, 24.4).add(28.0, Fact::Started { node: 4, disk: Disk::Intact });
    back.breaks("on-time", "1900 ms");
}
