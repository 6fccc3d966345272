//! Witnesses vouch for a pruned skip by its heights alone, whichever block the asker has above it.

use rhizome_mesh::Height;
use rhizome_mesh::wire::Frame;

use super::corrupt;
use crate::chain;
use crate::net::{Net, TURNS, bytes, members, roster};

/// Node 7 alone has a block 14 that skips 11 to 13. The producer loses its disk, and confirms 11, 12 and another 14.
/// Node 7 returns once the rest have pruned those, and so many of the rest call all that they pruned proven.
/// The `wiped` nodes lose their disks in turn before that. The chain first rests for `rest_ms`.
fn return_under_a_rivals_skip(liars: usize, wiped: &[usize], rest_ms: u64, has_tail: bool) -> Net {
    let mut net = Net::new(8, roster(members(8, 1), TURNS)).with_tail(has_tail);
    net.nodes[7].config.retain_blocks = 300;
    net.start_all();
    chain(&mut net, 1..=10, 100, &[]);
    (net.nodes[0].side, net.nodes[7].side) = (1, 1);
    chain(&mut net, [14], 5000, &[]);
    assert_eq!(net.undelivered(7, [14]), 0);
    net.wipe(0);
    net.nodes[0].side = 0;
    net.start(0);
    net.run(15_000);
    for height in [11, 12, 14] {
        assert_eq!(net.publish(0, height, bytes(height, 1000, 1)), Ok(()));
        net.run(200);
        assert!(net.confirm(0, height).is_safe());
    }
    chain(&mut net, 15..=250, 50, &[]);
    net.run(rest_ms);
    corrupt(&mut net, 1..=liars, |frame| {
        if let Frame::Names(page) = frame {
            let pruned = Height(1).max(*page.heights.start())..=page.floor.min(*page.heights.end());
            page.proven = Vec::from_iter((!pruned.is_empty()).then_some(pruned));
        }
    });
    for &node in wiped {
        net.wipe(node);
        net.start(node);
        net.run(15_000);
    }
    net.nodes[7].side = 0;
    net.run(30_000);
    chain(&mut net, 251..=480, 50, &[]);
    net.wait_out_the_tail();
    // A full table waits 5 s for a proof that might yet come.
    net.run(5000);
    assert!(net.nodes[7].disk.floor > 14, "{liars} liars hold the watermark back");
    net
}

/// The heights of the skip that node 7 passes in silence, if it returns when the rest have long pruned them.
fn passed_in_silence(liars: usize, wiped: &[usize]) -> Vec<u64> {
    let net = return_under_a_rivals_skip(liars, wiped, 15_000, false);
    assert_eq!(net.undelivered(7, 11..=13), 3);
    Vec::from_iter((11..=13).filter(|&height| !net.nodes[7].disk.is_gap(height)))
}

#[test]
fn a_lying_minority_hides_no_confirmed_block_under_a_rivals_skip() {
    assert_eq!(passed_in_silence(0, &[]), [13]);
    assert_eq!(passed_in_silence(3, &[]), [13]);
}

#[test]
fn nor_does_it_just_after_the_blocks_were_pruned() {
    return_at_once(false);
}

#[test]
fn nor_does_it_while_the_blocks_are_young() {
    return_at_once(true);
}

fn return_at_once(has_tail: bool) {
    for (liars, wiped) in [(0, &[][..]), (3, &[]), (3, &[4, 5, 6])] {
        let disk = &return_under_a_rivals_skip(liars, wiped, 0, has_tail).nodes[7].disk;
        assert_eq!([11, 12].map(|height| disk.delivered.contains_key(&height)), [has_tail; 2]);
        let is_told_once = |height| disk.is_gap(height) != disk.delivered.contains_key(&height);
        assert_eq!([11, 12, 13].map(is_told_once), [true, true, false], "beside {liars} liars");
    }
}

/// One that did would make the liars a majority with the asker.
#[test]
fn empty_disks_copy_no_lie_of_a_minority() {
    assert_eq!(passed_in_silence(3, &[4, 5, 6]), [13]);
}

/// This shows that the lies arrive.
#[test]
fn liars_that_are_a_majority_with_the_asker_are_believed() {
    assert_eq!(passed_in_silence(4, &[]), [11, 12, 13]);
}

/// Three witnesses withhold their proofs, so node 7 needs that of node 6. New skips are due before it has answered.
#[test]
fn the_slowest_witness_is_heard_while_a_fast_chain_goes_on() {
    let mut net = Net::new(8, roster(members(8, 1), TURNS));
    net.start_all();
    chain(&mut net, (1..200).step_by(2), 50, &[]);
    net.stop(7);
    net.nodes[7].disk.skips.clear();
    chain(&mut net, (201..400).step_by(2), 50, &[]);
    net.run(5000);
    corrupt(&mut net, 1..=3, |frame| {
        if let Frame::Names(page) = frame {
            page.proven.clear();
        }
    });
    (net.nodes[6].delay_ms, net.nodes[7].delay_ms) = (100, 200);
    net.stop(6);
    net.start(7);
    chain(&mut net, (401..600).step_by(2), 20, &[]);
    net.start(6);
    chain(&mut net, (601..1600).step_by(2), 20, &[]);
    let disk = &net.nodes[7].disk;
    assert!(disk.floor > 199, "the watermark still waits at {}", disk.floor);
    assert!(!(1..=199).any(|height| disk.is_gap(height)));
}
