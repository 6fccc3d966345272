//! A node whose host has no use for the loser at a height, where another block is confirmed.

use std::sync::Arc;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Admission, BlockName, Header, Schedule};

use crate::net::{Net, bytes, members, roster};

const VICTIM: usize = 7;

/// Node 0's block is confirmed while node 1, which has signed the loser, and the victim are cut off. Gives both names.
fn decided_without_the_victim() -> (Net, BlockName, BlockName) {
    let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
    net.start_all();
    (net.nodes[1].side, net.nodes[VICTIM].side) = (1, 2);
    for producer in 0..2 {
        assert_eq!(net.publish(producer, 1, bytes(1, 1000, producer as u64)), Ok(()));
    }
    net.run(100);
    assert!(net.confirm(0, 1).is_safe());
    net.run(6000);
    let (loser, winner) = (net.signed[1].name(), net.signed[0].name());
    (net, loser, winner)
}

/// The victim hears the header of one producer's block first.
fn hear_first(net: &mut Net, producer: usize) {
    let header = net.signed[producer].clone();
    net.mesh(VICTIM).propose_header(header);
    net.run(100);
}

fn cancel(net: &mut Net, name: BlockName) {
    let now = net.now;
    net.mesh(VICTIM).cancel(now, name);
}

fn ignore(net: &mut Net, name: BlockName) {
    let judge = move |header: &Header| {
        if header.hash == name.hash { Admission::Ignore } else { Admission::Relay }
    };
    net.mesh(VICTIM).set_judge(Arc::new(judge));
}

fn assert_ready_only_with(net: &mut Net, winner: BlockName) {
    net.nodes.iter_mut().for_each(|node| (node.side, node.filter) = (0, None));
    assert!(net.run_until(60_000, |net| net.is_ready(VICTIM)), "it is never ready");
    let disk = &net.nodes[VICTIM].disk;
    let stored = disk.blocks.values().chain(disk.archive.values()).map(|block| block.name());
    assert_eq!(Vec::from_iter(stored), [winner], "it is ready without the confirmed block");
}

#[test]
fn a_node_that_has_cancelled_the_loser_is_ready_only_with_the_winner() {
    for is_cancel_early in [false, true] {
        let (mut net, loser, winner) = decided_without_the_victim();
        if is_cancel_early {
            cancel(&mut net, loser);
        }
        hear_first(&mut net, 1);
        if !is_cancel_early {
            cancel(&mut net, loser);
        }
        // The loser's producer answers first.
        [0, 2, 3, 4, 5, 6].into_iter().for_each(|node| net.nodes[node].delay_ms = 100);
        assert_ready_only_with(&mut net, winner);
        assert!(net.mesh(VICTIM).holds(winner));
    }
}

#[test]
fn so_is_one_that_heard_the_winner_first_and_reaches_a_bare_majority() {
    for refuse in [cancel, ignore] {
        let (mut net, loser, winner) = decided_without_the_victim();
        hear_first(&mut net, 0);
        refuse(&mut net, loser);
        for (index, node) in net.nodes.iter_mut().enumerate() {
            node.side = u8::from(matches!(index, 5 | 6));
            node.filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
        }
        assert!(!net.run_until(60_000, |net| net.is_ready(VICTIM)), "it is ready without a block");
        assert_ready_only_with(&mut net, winner);
    }
}

#[test]
fn so_is_one_whose_judge_has_turned_the_loser_down() {
    let (mut net, loser, winner) = decided_without_the_victim();
    ignore(&mut net, loser);
    net.nodes[VICTIM].side = 1;
    net.run(20_000);
    assert_ready_only_with(&mut net, winner);
}

#[test]
fn a_node_that_refuses_both_is_ready_with_neither() {
    for first in [Some(0), Some(1), None] {
        let (mut net, loser, winner) = decided_without_the_victim();
        if let Some(first) = first {
            hear_first(&mut net, first);
            [loser, winner].into_iter().for_each(|name| cancel(&mut net, name));
        } else {
            net.mesh(VICTIM).set_judge(Arc::new(|_: &Header| Admission::Ignore));
        }
        net.nodes.iter_mut().for_each(|node| node.side = 0);
        assert!(net.run_until(30_000, |net| net.is_ready(VICTIM)), "it is never ready");
        assert!(!net.run_until(20_000, |net| !net.is_ready(VICTIM)));
        assert_eq!(net.undelivered(VICTIM, [1]), 1);
    }
}

#[test]
fn a_node_that_had_stopped_waiting_asks_again_after_a_cut() {
    for refuse in [cancel, ignore] {
        let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
        net.start_all();
        let [winner, loser] = [0, 1].map(|node| net.dud(node, 1, node as u64).name());
        refuse(&mut net, loser);
        net.nodes[VICTIM].filter = Some(Box::new(|frame| !matches!(frame, Frame::Header { .. })));
        // The victim's majority includes the loser's producer, which reaches nobody else.
        [0, 5, 6].into_iter().for_each(|node| net.nodes[node].side = 1 + node as u8);
        net.nodes[1].cut_from = vec![2, 3, 4];
        for producer in 0..2 {
            assert_eq!(net.publish(producer, 1, bytes(1, 1000, producer as u64)), Ok(()));
        }
        net.run(15_000);
        assert!(net.is_ready(VICTIM));

        net.nodes.iter_mut().for_each(|node| node.side = 0);
        [1, VICTIM].into_iter().for_each(|node| net.nodes[node].side = 1);
        net.run(20_000);
        assert!(net.confirm(0, 1).is_safe());
        net.run(6000);
        assert_ready_only_with(&mut net, winner);
    }
}
