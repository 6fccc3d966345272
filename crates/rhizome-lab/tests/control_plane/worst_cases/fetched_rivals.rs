//! Members that have a confirmed block only as a rival or not at all, and then become the witnesses.

use std::ops::Range;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{BlockName, Roster, Schedule};

use crate::net::{Net, bytes, identity, members, roster};

#[test]
fn new_witnesses_that_had_fetched_the_winner_by_hash_make_no_node_ready_without_it() {
    let heirs = 6..10;
    let [before, after] = [2..6, heirs.clone()].map(|witnesses| {
        let mut all = members(11, 2);
        all[0].witnesses = witnesses.map(|node| identity(node).key()).collect();
        all[1].witnesses = all[0].witnesses.clone();
        roster(all, Schedule::Any)
    });
    let mut net = Net::new(11, before);
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 30);
    net.start_all();
    net.tell(0..11, 1);
    net.nodes[10].side = 2;
    heirs.clone().for_each(|node| net.nodes[node].side = 1);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    net.run(100);
    assert!(net.confirm(1, 1).is_safe());

    net.nodes[0].side = 1;
    let (loser, winner) = (net.dud(0, 1, 0), net.dud(1, 1, 1).name());
    heirs.clone().for_each(|node| net.show(0, node, &loser));
    net.run(100);
    (0..10).for_each(|node| net.nodes[node].side = 0);
    let now = net.now;
    heirs.clone().for_each(|node| net.mesh(node).fetch(now, winner));
    net.run(3000);
    net.reload(&after);
    net.run(30_000);

    heirs.for_each(|node| net.nodes[node].side = 2);
    assert!(net.run_until(30_000, |net| net.is_ready(10)));
    assert_eq!(net.undelivered(10, [1]), 0, "it is ready without the block");
}

const HEIRS: Range<usize> = 6..10;
const NEXT_HEIRS: Range<usize> = 10..14;
const AWAY: usize = 14;

fn listing(witnesses: Range<usize>) -> Roster {
    let mut all = members(15, 2);
    all[0].witnesses = witnesses.map(|node| identity(node).key()).collect();
    all[1].witnesses = all[0].witnesses.clone();
    roster(all, Schedule::Any)
}

fn move_to_side(net: &mut Net, nodes: Range<usize>, side: u8) {
    nodes.for_each(|node| net.nodes[node].side = side);
}

/// Nodes 2 to 5 confirm a block while all later nodes are cut off. The heirs hear a loser's header. Gives both names.
fn confirmed_without_the_heirs() -> (Net, BlockName, BlockName) {
    let mut net = Net::new(15, listing(2..6));
    net.start_all();
    net.tell(0..15, 1);
    move_to_side(&mut net, HEIRS, 1);
    move_to_side(&mut net, NEXT_HEIRS, 2);
    net.nodes[AWAY].side = 3;
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    net.run(100);
    assert!(net.confirm(1, 1).is_safe());
    let (loser, winner) = (net.dud(0, 1, 0), net.dud(1, 1, 1).name());
    HEIRS.for_each(|node| net.mesh(node).propose_header(loser.clone()));
    net.run(100);
    assert!(HEIRS.clone().all(|node| net.mesh(node).header(winner.height) == Some(&loser)));
    (net, loser.name(), winner)
}

fn cancel(net: &mut Net, nodes: Range<usize>, name: BlockName) {
    let now = net.now;
    nodes.for_each(|node| net.mesh(node).cancel(now, name));
}

fn hand_over(net: &mut Net, mut heirs: Range<usize>) {
    move_to_side(net, heirs.clone(), 0);
    net.reload(&listing(heirs.clone()));
    net.run(60_000);
    assert!(heirs.all(|node| net.mesh(node).post().is_in_office()));
}

/// The node that was away reaches only the `heirs`, and then all members.
fn assert_ready_only_with(net: &mut Net, heirs: Range<usize>, winner: BlockName) {
    let has_winner = |net: &Net| {
        let disk = &net.nodes[AWAY].disk;
        disk.blocks.values().chain(disk.archive.values()).any(|block| block.name() == winner)
    };
    for node in heirs.clone() {
        assert!(net.mesh(node).holds(winner) || !net.mesh(node).may_vouch(winner.height));
    }
    move_to_side(net, heirs, 3);
    let is_wrong = |net: &Net| net.is_ready(AWAY) && !has_winner(net);
    assert!(!net.run_until(30_000, is_wrong), "it is ready without the block");
    move_to_side(net, 0..15, 0);
    assert!(net.run_until(60_000, |net| net.is_ready(AWAY)));
    assert!(has_winner(net), "it is ready without the block");
}

#[test]
fn nor_do_those_that_store_it_as_a_rival_between_their_move_and_their_copy() {
    let (mut net, _, winner) = confirmed_without_the_heirs();
    let passes = |frame: &Frame<'_>| !matches!(frame, Frame::Header { .. } | Frame::Offer { .. });
    net.nodes[..6].iter_mut().for_each(|node| node.filter = Some(Box::new(passes)));
    move_to_side(&mut net, HEIRS, 0);
    // Two of the old witnesses are enough to follow, and too few to copy from.
    HEIRS.for_each(|node| net.nodes[node].cut_from = vec![4, 5]);
    net.reload(&listing(HEIRS));
    net.run(20_000);
    net.nodes.iter_mut().for_each(|node| node.filter = None);
    let now = net.now;
    HEIRS.for_each(|node| net.mesh(node).fetch(now, winner));
    net.run(5000);
    for node in HEIRS {
        let post = net.mesh(node).post();
        assert!(post.number == 1 && !post.is_in_office());
        assert!(net.nodes[node].disk.archive.contains_key(&winner));
        net.nodes[node].cut_from.clear();
    }
    hand_over(&mut net, HEIRS);
    move_to_side(&mut net, HEIRS, 3);
    HEIRS.for_each(|node| net.start(node));
    assert!(HEIRS.clone().all(|node| !net.mesh(node).may_vouch(winner.height)));
    assert_ready_only_with(&mut net, HEIRS, winner);
}

/// The fetch races with the copy, so an heir may get the block either way.
#[test]
fn nor_do_those_that_fetch_it_during_the_handover_and_restart() {
    let (mut net, _, winner) = confirmed_without_the_heirs();
    let passes = |frame: &Frame<'_>| {
        !matches!(frame, Frame::Names(_) | Frame::Header { .. } | Frame::Offer { .. })
    };
    net.nodes[..6].iter_mut().for_each(|node| node.filter = Some(Box::new(passes)));
    move_to_side(&mut net, HEIRS, 0);
    net.reload(&listing(HEIRS));
    net.run(2000);
    net.nodes.iter_mut().for_each(|node| node.filter = None);
    let now = net.now;
    HEIRS.for_each(|node| net.mesh(node).fetch(now, winner));
    hand_over(&mut net, HEIRS);
    move_to_side(&mut net, HEIRS, 3);
    HEIRS.for_each(|node| net.start(node));
    assert_ready_only_with(&mut net, HEIRS, winner);
}

#[test]
fn nor_do_those_that_had_cancelled_either_block() {
    for (cancels_loser, restarts) in [(true, false), (true, true), (false, false)] {
        let (mut net, loser, winner) = confirmed_without_the_heirs();
        cancel(&mut net, HEIRS, winner);
        if cancels_loser {
            cancel(&mut net, HEIRS, loser);
        }
        hand_over(&mut net, HEIRS);
        assert!(HEIRS.clone().all(|node| net.undelivered(node, [1]) == 1));
        HEIRS.filter(|_| restarts).for_each(|node| net.start(node));
        assert_ready_only_with(&mut net, HEIRS, winner);
    }
}

#[test]
fn those_that_had_cancelled_only_the_loser_copy_the_winner() {
    let (mut net, loser, winner) = confirmed_without_the_heirs();
    cancel(&mut net, HEIRS, loser);
    hand_over(&mut net, HEIRS);
    assert!(HEIRS.clone().all(|node| net.mesh(node).holds(winner)));
    assert_ready_only_with(&mut net, HEIRS, winner);
}

#[test]
fn a_block_that_all_witnesses_have_cancelled_is_handed_on_and_stalls_no_handover() {
    let (mut net, winner) = inherited_from_absent_witnesses();
    net.run(10_000);
    hand_over(&mut net, NEXT_HEIRS);
    assert!(NEXT_HEIRS.clone().all(|node| net.mesh(node).holds(winner)));
    assert_ready_only_with(&mut net, NEXT_HEIRS, winner);
}

/// The heirs alone are in reach of the next ones, and have the block only by inheritance. Gives its name.
fn inherited_from_absent_witnesses() -> (Net, BlockName) {
    let (mut net, loser, winner) = confirmed_without_the_heirs();
    [loser, winner].into_iter().for_each(|name| cancel(&mut net, HEIRS, name));
    hand_over(&mut net, HEIRS);
    move_to_side(&mut net, 0..6, 1);
    // A node follows only an epoch that its own or its wished witnesses name.
    move_to_side(&mut net, NEXT_HEIRS, 0);
    (net, winner)
}

fn hand_on_a_lost_block() -> Net {
    let (mut net, winner) = inherited_from_absent_witnesses();
    for node in HEIRS {
        net.nodes[node].disk.lose_files(1);
        net.mesh(node).set_lost(winner, true);
    }
    net.run(10_000);
    hand_over(&mut net, NEXT_HEIRS);
    assert!(NEXT_HEIRS.clone().all(|node| net.undelivered(node, [1]) == 1));
    assert!(NEXT_HEIRS.clone().all(|node| !net.mesh(node).may_vouch(winner.height)));
    // Every witness has lost its copy, so "ready" promises nothing here.
    move_to_side(&mut net, NEXT_HEIRS, 3);
    net.run(30_000);
    assert_ne!(net.request(AWAY, 1), "404");
    net
}

#[test]
fn a_name_whose_block_is_out_of_reach_is_handed_on_and_stalls_no_handover() {
    hand_on_a_lost_block();
}

/// Open: see `journal/bugs/losers-header-outlasts-lost-copies.md`.
#[test]
#[should_panic(expected = "the block never comes")]
fn that_block_comes_once_its_first_witnesses_are_in_reach_again() {
    let mut net = hand_on_a_lost_block();
    move_to_side(&mut net, 0..15, 0);
    let has_it = |net: &Net| net.is_ready(AWAY) && net.undelivered(AWAY, [1]) == 0;
    assert!(net.run_until(60_000, has_it), "the block never comes");
}

#[test]
fn a_block_that_its_holders_cannot_send_makes_no_node_ready_and_is_handed_on_once_they_can() {
    let (mut net, winner) = inherited_from_absent_witnesses();
    let passes = |frame: &Frame<'_>| !matches!(frame, Frame::Piece(..));
    HEIRS.for_each(|node| net.nodes[node].filter = Some(Box::new(passes)));
    net.run(10_000);
    net.reload(&listing(NEXT_HEIRS));
    net.run(60_000);
    assert!(NEXT_HEIRS.clone().all(|node| net.undelivered(node, [1]) == 1));
    move_to_side(&mut net, NEXT_HEIRS, 3);
    assert!(!net.run_until(30_000, |net| net.is_ready(AWAY)), "it is ready without the block");
    HEIRS.for_each(|node| net.nodes[node].filter = None);
    hand_over(&mut net, NEXT_HEIRS);
    assert_ready_only_with(&mut net, NEXT_HEIRS, winner);
}
