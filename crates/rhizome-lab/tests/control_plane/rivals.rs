//! A node that has delivered a block by hash delivers no other at that height unasked.

use std::sync::Arc;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Admission, BlockName, Header, Height, Schedule};

use crate::custody::{confirm_all, name};
use crate::epochs::{cut_off, put, staked};
use crate::net::{Net, Node, bytes, identity, members, roster};
use crate::store::Store;

/// Nodes 0 and 6 are cut off while height 1 gets two blocks. Node 0 sends no pieces of its own, the loser,
/// and its header only if `is_shown`. Node 6 then fetches the winner by hash.
fn with_the_winner_by_hash(is_shown: bool) -> (Net, BlockName) {
    let mut net = Net::new(7, roster(members(7, 2), Schedule::Any));
    net.start_all();
    net.tell(0..7, 1);
    ignore_the_winner(&mut net);
    (net.nodes[0].side, net.nodes[6].side) = (1, 1);
    net.nodes[0].filter = Some(Box::new(move |frame| match frame {
        Frame::Piece(..) => false,
        Frame::Header { .. } => is_shown,
        _ => true,
    }));
    for producer in 0..2 {
        assert_eq!(net.publish(producer, 1, bytes(1, 1000, producer as u64)), Ok(()));
    }
    net.run(500);
    let [loser, winner] =
        [0, 1].map(|node| net.mesh(node).header(Height(1)).expect("a header").name());
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    fetch(&mut net, winner);
    assert!(net.nodes[6].disk.archive.contains_key(&winner));
    assert_eq!(
        net.mesh(6).header(Height(1)).map(|header| header.name()),
        is_shown.then_some(loser)
    );
    (net, loser)
}

/// Node 6 takes the winner only by hash. Otherwise that would become its height's own block.
fn ignore_the_winner(net: &mut Net) {
    let judge = |header: &Header| {
        if header.producer == identity(1).key() { Admission::Ignore } else { Admission::Relay }
    };
    net.mesh(6).set_judge(Arc::new(judge));
}

fn fetch(net: &mut Net, name: BlockName) {
    let now = net.now;
    net.mesh(6).fetch(now, name);
    assert!(net.run_until(5000, |net| net.nodes[6].fetched.contains(&(name, Ok(())))));
}

fn assert_the_loser_comes_only_by_hash(mut net: Net, loser: BlockName) {
    net.nodes[0].filter = None;
    net.run(30_000);
    assert_eq!(net.mesh(6).header(Height(1)).expect("a header").name(), loser);
    assert!(net.nodes[6].disk.blocks.is_empty(), "the loser was delivered unasked");
    assert!(net.is_ready(6));
    fetch(&mut net, loser);
    net.run(100);
    let disk = &net.nodes[6].disk;
    assert!(disk.blocks.values().chain(disk.archive.values()).any(|block| block.name() == loser));
}

#[test]
fn a_block_whose_header_came_first_is_not_delivered_after_its_rival() {
    let (net, loser) = with_the_winner_by_hash(true);
    assert_the_loser_comes_only_by_hash(net, loser);
}

#[test]
fn nor_is_one_whose_header_comes_later() {
    let (net, loser) = with_the_winner_by_hash(false);
    assert_the_loser_comes_only_by_hash(net, loser);
}

#[test]
fn nor_after_a_restart() {
    let (mut net, loser) = with_the_winner_by_hash(true);
    net.stop(6);
    net.start(6);
    net.tell([6], 1);
    ignore_the_winner(&mut net);
    assert_the_loser_comes_only_by_hash(net, loser);
}

#[test]
fn nor_is_one_that_the_node_itself_signed_before_it_lost_its_disk() {
    let mut net = Net::new(7, roster(members(7, 2), Schedule::Any));
    net.start_all();
    net.tell(0..7, 1);
    (net.nodes[0].side, net.nodes[6].side) = (1, 1);
    for producer in 0..2 {
        assert_eq!(net.publish(producer, 1, bytes(1, 1000, producer as u64)), Ok(()));
    }
    net.run(500);
    let [own, other] =
        [0, 1].map(|node| net.mesh(node).header(Height(1)).expect("a header").name());
    net.nodes[6].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    net.stop(0);
    net.wipe(0);
    net.start(0);
    net.tell([0], 1);
    net.run(5000);
    assert_eq!(net.mesh(0).header(Height(1)).map(|header| header.name()), Some(own));

    net.nodes.iter_mut().for_each(|node| node.side = 0);
    let now = net.now;
    net.mesh(0).fetch(now, other);
    assert!(net.run_until(20_000, |net| net.nodes[0].disk.archive.contains_key(&other)));
    net.nodes[6].filter = None;
    net.run(30_000);
    assert!(net.nodes[0].disk.blocks.is_empty(), "a second block was delivered unasked");
}

#[test]
fn nor_is_one_that_waited_to_be_signed() {
    let mut net = Net::new(7, roster(members(7, 2), Schedule::Any));
    net.start_all();
    net.tell(0..7, 3);
    net.nodes[0].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    for height in 1..=3 {
        assert_eq!(net.publish(0, height, bytes(height, 8 << 20, 0)), Ok(()));
    }
    assert_eq!(net.publish(1, 3, bytes(3, 1000, 1)), Ok(()));
    net.run(100);
    let (now, winner) = (net.now, net.mesh(1).header(Height(3)).expect("a header").name());
    net.mesh(0).fetch(now, winner);
    let has_winner = |net: &Net| net.nodes[0].fetched == [(winner, Ok(()))];
    assert!(net.run_until(2000, has_winner), "{:?}", net.nodes[0].fetched);
    net.nodes[0].filter = None;
    net.run(10_000);
    assert_eq!(net.undelivered(1, 1..=2), 0);
    let signed = net.signed.iter().filter(|header| header.height() == Height(3));
    assert_eq!(Vec::from_iter(signed.map(|header| header.name())), [winner]);
}

/// Node 0 signs so many bytes for height 1, and 100 ms later its host asks for node 1's block there.
fn assert_the_rival_follows_a_signed_block(size: usize, prepare: impl FnOnce(&mut Node)) {
    let mut net = Net::new(7, roster(members(7, 2), Schedule::Any));
    prepare(&mut net.nodes[0]);
    net.start_all();
    net.tell(0..7, 1);
    assert_eq!(net.publish(0, 1, bytes(1, size, 0)), Ok(()));
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    net.run(100);
    let (now, winner) = (net.now, net.mesh(1).header(Height(1)).expect("a header").name());
    net.mesh(0).fetch(now, winner);
    let has_winner = |net: &Net| net.nodes[0].disk.archive.contains_key(&winner);
    assert!(net.run_until(3000, has_winner), "the rival is late");
    assert!(net.nodes[0].disk.blocks.contains_key(&1), "the signed block is yet to be delivered");
    assert_eq!(net.nodes[0].fetched, [(winner, Ok(()))]);
}

#[test]
fn a_rival_waits_for_a_signed_block_that_is_being_synced() {
    assert_the_rival_follows_a_signed_block(1000, |node| node.sync_ms = 900);
}

#[test]
fn and_for_one_that_is_being_sent_but_not_until_a_slow_uplink_has_sent_it() {
    assert_the_rival_follows_a_signed_block(16 << 20, |node| node.config.uplink_mbit = Some(10));
}

/// Node 0 has lost its disk, and with it the only copy of its block, whose header nodes 5 to 7 have.
#[test]
fn a_block_that_is_published_again_is_not_delivered_after_a_rival_that_came_unasked() {
    let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
    net.start_all();
    let (now, own) = (net.now, net.dud(0, 1, 0));
    assert!(net.mesh(0).recall_header(now, own.clone()));
    (5..8).for_each(|node| net.show(0, node, &own));
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    assert!(net.run_until(15_000, |net| !net.nodes[0].disk.archive.is_empty()));
    let publish_again = |net: &mut Net| {
        let now = net.now;
        assert_eq!(net.mesh(0).publish_again(now, Height(1), bytes(1, 1000, 0)), Ok(true));
        net.run(5000);
    };
    publish_again(&mut net);
    assert!(net.nodes[0].disk.blocks.is_empty(), "two blocks were delivered unasked");

    let now = net.now;
    net.mesh(0).fetch(now, own.name());
    publish_again(&mut net);
    assert!(net.mesh(0).holds(own.name()));
}

#[test]
fn the_lost_file_of_a_confirmed_rival_is_fetched_again() {
    let mut net = with_a_store();
    cut_off(&mut net, [1, 6]);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.run(500);
    cut_off(&mut net, []);
    let winner = name(&net, 0, 1);
    fetch(&mut net, winner);
    net.run(5000);
    assert!(net.nodes[6].disk.ledger.rival(winner).is_some());
    net.stop(6);
    assert!(net.nodes[6].disk.archive.remove(&winner).is_some());
    net.start(6);
    let is_back = net.run_until(75_000, |net| net.nodes[6].disk.has_file(winner));
    assert!(is_back, "the rival's file is not back");
}

#[test]
fn a_rival_for_which_the_store_has_no_room_keeps_no_confirmed_block_out() {
    let mut net = with_a_store();
    let judge = |header: &Header| {
        let is_wanted = header.height > Height(32) && header.producer == identity(0).key();
        if is_wanted { Admission::Relay } else { Admission::Ignore }
    };
    net.mesh(6).set_judge(Arc::new(judge));
    confirm_all(&mut net, 1..=39);
    net.run(3000);
    for height in 1..=32 {
        let refused = name(&net, 0, height);
        fetch(&mut net, refused);
    }
    assert_eq!(net.nodes[6].disk.ledger.rivals().count(), 32);
    cut_off(&mut net, [1, 6]);
    assert_eq!(net.publish(1, 40, bytes(40, 1000, 1)), Ok(()));
    net.run(1000);
    let loser = name(&net, 1, 40);
    fetch(&mut net, loser);
    assert_eq!(put(&mut net, 0, 40), Ok(()));
    cut_off(&mut net, []);
    assert_eq!(put(&mut net, 0, 41), Ok(()));
    net.run(60_000);
    assert_eq!(net.undelivered(6, [39, 41]), 0);
    assert_eq!(net.undelivered(6, [40]), 0, "the node delivers no block at that height");
}

/// The host takes every rival for stored, as a transport does.
#[test]
fn a_node_is_not_ready_by_a_block_that_it_has_only_handed_over() {
    let mut net = Net::new(7, staked(7, 0..6));
    net.start_all();
    net.mesh(6).set_judge(Arc::new(|_: &Header| Admission::Later));
    confirm_all(&mut net, 1..=33);
    for height in 1..=33 {
        let put_off = name(&net, 0, height);
        fetch(&mut net, put_off);
    }
    net.run(5000);
    assert!(!net.run_until(20_000, |net| net.is_ready(6)), "it is ready without block 33");
    assert_eq!(net.nodes[6].disk.archive.len(), 32);
    net.mesh(6).set_judge(Arc::new(|_: &Header| Admission::Relay));
    let now = net.now;
    net.mesh(6).reconsider_headers(now);
    assert!(net.run_until(20_000, |net| net.is_ready(6)));
    assert_eq!(net.undelivered(6, 1..=33), 0);
}

/// Seven members, of which two may sign any height. Node 6 is no witness, and keeps its blocks as a real node does.
fn with_a_store() -> Net {
    let mut net = Net::new(7, staked(7, 0..6));
    net.nodes[6].store = Some(Store::default());
    net.start_all();
    net
}
