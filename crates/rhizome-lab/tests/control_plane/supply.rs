//! How fast neighbours supply a long tail of small blocks, and what that costs their disks.

use std::ops::RangeInclusive;

use rhizome_mesh::wire::Frame;

use crate::net::{Net, TURNS, bytes, members, roster};

const BURST: RangeInclusive<u64> = 2..=901;

/// Node 3 is stopped for a burst of blocks of this size, after which the chain rests.
fn missed_burst(size: usize) -> Net {
    let mut net = Net::new(4, roster(members(4, 1), TURNS)).keeping_young_blocks();
    net.start_all();
    net.produce(1);
    net.run(1000);
    net.stop(3);
    for height in BURST {
        net.publish(0, height, bytes(height, size, 0)).expect("room for a block");
        net.run(20);
    }
    net.run(6000);
    net
}

#[test]
fn a_burst_of_small_blocks_comes_within_seconds_and_each_is_read_about_once() {
    let mut net = missed_burst(150_000);
    net.start(3);
    net.run_until(6000, |net| net.undelivered(3, BURST) == 0);
    assert_eq!(net.undelivered(3, BURST), 0);
    let reads = Vec::from_iter(net.nodes[..3].iter().map(|node| node.disk.reads));
    assert!(reads.iter().all(|reads| (200..400).contains(reads)), "{reads:?}");
}

#[test]
fn a_holder_that_sends_no_pieces_only_slows_it() {
    let mut net = missed_burst(1000);
    net.nodes[1].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    net.start(3);
    net.run_until(10_000, |net| net.undelivered(3, BURST) == 0);
    assert_eq!(net.undelivered(3, BURST), 0);
}
