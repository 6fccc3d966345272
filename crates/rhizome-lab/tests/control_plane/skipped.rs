//! Honest blocks at heights of which a node never learns that they were entered.

use std::num::NonZeroU64;

use crate::net::{Net, TURNS, bytes, members, roster};
use crate::{chain, range};

/// The layout is `height * 256 + round`.
fn with_rounds(nodes: usize, producers: usize, horizon: u64) -> Net {
    let horizon = NonZeroU64::new(horizon).expect("a horizon above 0");
    let mut net = Net::new(nodes, roster(members(nodes, producers), TURNS).with_horizon(horizon));
    net.start_all();
    net.tell(0..nodes, 0);
    net
}

#[test]
fn a_sparse_chain_goes_on_whose_hosts_name_only_every_few_blocks() {
    for (producers, batch) in [(2, 5), (3, 3), (3, 20), (7, 10)] {
        let mut net = with_rounds(8, producers, 257 * batch);
        let heights = || (1..=500).map(|at| at * 257);
        for height in heights() {
            let told = range(0..if (height / 257) % batch == 0 { 8 } else { 0 });
            chain(&mut net, [height], 100, &told);
        }
        let kept = net.nodes[7].disk.blocks.len();
        assert_eq!(net.undelivered(7, heights()), 0);
        assert!((128..=320).contains(&kept), "{producers} producers: {kept} blocks are kept");
    }
}

/// The returning keeper names only the end of its leap, so the heights between have one vote.
#[test]
fn a_plain_relay_gets_the_newest_blocks_after_one_of_two_keepers_was_down() {
    let mut net = Net::new(8, roster(members(8, 2), TURNS));
    net.start_all();
    net.tell(0..7, 0);
    chain(&mut net, 1..=10, 100, &range(0..7));
    net.run(2000);
    net.stop(1);
    chain(&mut net, (11..=409).step_by(2), 50, &range(0..7));
    net.start(1);
    net.tell([1], 409);
    net.run(30_000);
    assert_eq!(net.undelivered(7, (11..=409).rev().step_by(2).take(128)), 0);
}

#[test]
fn a_producer_that_fills_unused_rounds_costs_a_returning_node_no_block() {
    let mut net = with_rounds(8, 4, 512);
    net.nodes[3].config.retain_blocks = 1000;
    net.start(3);
    net.run(15_000);
    let heights = |range: std::ops::RangeInclusive<u64>| range.map(|at| at * 256 + 1);
    for height in heights(1..=120) {
        net.nodes[7].side = u8::from(height > 21 * 256);
        net.tell(0..8 - usize::from(net.nodes[7].side), height);
        chain(&mut net, [height], 100, &[]);
        for unused in (height + 3..).step_by(4).take(if height < 21 * 256 { 10 } else { 0 }) {
            assert_eq!(net.publish(3, unused, bytes(unused, 1000, 0)), Ok(()));
            net.run(50);
        }
    }
    net.nodes[7].side = 0;
    net.tell([7], 120 * 256 + 1);
    net.run(60_000);
    assert_eq!(net.undelivered(7, heights(1..=120)), 0);
}

/// Its blocks do not count, since the same could be a hostile producer's at rounds that never began.
#[test]
#[should_panic(expected = "Busy")]
fn a_sparse_chain_goes_on_whose_hosts_name_few_blocks_while_one_of_two_producers_is_down() {
    let mut net = with_rounds(6, 2, 1024);
    net.stop(1);
    for at in 1..=400 {
        chain(&mut net, [at * 256 + 1], 100, &range(0..if at % 3 == 0 { 6 } else { 0 }));
    }
}

#[test]
fn hosts_may_name_a_batch_of_blocks_in_any_order() {
    let mut net = with_rounds(6, 2, 1024);
    net.stop(1);
    for at in 1..=400 {
        chain(&mut net, [at * 256 + 1], 100, &[]);
        if at % 3 == 0 {
            (0..3).for_each(|back| net.tell(0..6, (at - back) * 256 + 1));
        }
    }
    assert_eq!(net.undelivered(5, (1..=400).map(|at| at * 256 + 1)), 0);
}
