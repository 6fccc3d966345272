//! A producer with a long window of blocks that it cannot confirm.

use rhizome_mesh::Schedule;

use crate::chain;
use crate::net::{Net, members, roster};

/// Two of four members are down, and the producer has signed every `step`th height, so many times.
fn with_a_backlog(blocks: u64, step: u64) -> Net {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 1280);
    net.start_all();
    (2..4).for_each(|node| net.stop(node));
    chain(&mut net, (1..=blocks).map(|index| index * step), 10, &[]);
    net.run(2000);
    assert_eq!(net.unconfirmed(0) as u64, blocks);
    net
}

/// The work of the producer and of its neighbour in 10 s, in which ten more blocks are signed.
fn work_beside(blocks: u64, step: u64) -> [u64; 2] {
    let mut net = with_a_backlog(blocks, step);
    let before = [0, 1].map(|node| net.mesh(node).visits());
    chain(&mut net, (1..=10).map(|index| (blocks + index) * step), 1000, &[]);
    assert_eq!(net.nodes[1].disk.delivered.len() as u64, blocks + 10);
    [0, 1].map(|node| net.mesh(node).visits() - before[node])
}

#[test]
fn the_work_grows_no_faster_than_the_backlog() {
    for step in [1, 3] {
        let (short, long) = (work_beside(126, step), work_beside(1260, step));
        println!("{short:?} and {long:?}");
        assert!((0..2).all(|node| long[node] <= 10 * short[node]), "{short:?} and {long:?}");
    }
}

#[test]
fn the_whole_backlog_is_confirmed_once_the_quorum_is_back() {
    let mut net = with_a_backlog(1260, 1);
    (2..4).for_each(|node| net.start(node));
    assert!(net.run_until(120_000, |net| net.unconfirmed(0) == 0));
    assert!(net.nodes[0].disk.archive.is_empty(), "blocks were abandoned");
    assert!(net.run_until(60_000, |net| (2..4).all(|at| net.nodes[at].disk.blocks.len() == 1260)));
}
