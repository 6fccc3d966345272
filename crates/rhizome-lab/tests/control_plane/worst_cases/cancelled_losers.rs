//! A node whose host has no use for the loser at a height, where another block is confirmed.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Admission, BlockName, Header, Outgoing, PublicKey, Schedule, Time};

use super::corrupt;
use crate::net::{Meddler, Net, bytes, identity, members, pin, roster};

const VICTIM: usize = 7;
const FOLLOWER: usize = 8;
/// With this delay at each node a round trip takes 500 ms.
const FAR_MS: u64 = 125;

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

/// A node hears the headers of these producers' blocks, passes none on, and cancels node 1's.
fn hear_and_cancel(net: &mut Net, (from, node): (usize, usize), producers: &[usize]) {
    net.nodes[node].filter = Some(Box::new(|frame| !matches!(frame, Frame::Header { .. })));
    for &producer in producers {
        net.show(from, node, &net.signed[producer].clone());
        net.run(100);
    }
    let (now, loser) = (net.now, net.signed[1].name());
    net.mesh(node).cancel(now, loser);
}

fn cancel_the_first_of_two(net: &mut Net) {
    hear_and_cancel(net, (2, VICTIM), &[1, 0]);
}

/// The victim has no neighbour left to ask for another header.
fn ignore_what_all_show(net: &mut Net) {
    let loser = net.signed[1].clone();
    ignore(net, loser.name());
    net.nodes[VICTIM].cut_from = vec![0, 5, 6];
    (2..5).for_each(|from| net.show(from, VICTIM, &loser));
}

/// Only its producer has each block. The victim's majority includes the loser's producer, which reaches nobody else.
fn undecided(net: &mut Net, refuse: impl FnOnce(&mut Net)) {
    net.start_all();
    [0, 1].into_iter().for_each(|node| net.nodes[node].side = 1 + node as u8);
    for producer in 0..2 {
        assert_eq!(net.publish(producer, 1, bytes(1, 1000, producer as u64)), Ok(()));
    }
    net.run(100);
    refuse(net);
    [5, 6].into_iter().for_each(|node| net.nodes[node].side = 1 + node as u8);
    (net.nodes[1].side, net.nodes[1].cut_from) = (0, vec![0, 2, 3, 4, 5, 6]);
    net.run(15_000);
}

/// Lets the winner be confirmed, while a node that is ready stays in touch.
fn assert_gets_the_late_winner(net: &mut Net, node: usize) {
    assert!(!net.run_until(10_000, |net| !net.is_ready(node)), "it waits for the loser");
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    assert!(net.run_until(60_000, |net| (2..VICTIM).all(|other| net.undelivered(other, [1]) == 0)));
    assert!(net.confirm(0, 1).is_safe());
    net.run(5000);
    let lacks = |net: &Net| net.is_ready(node) && net.undelivered(node, [1]) == 1;
    assert!(!net.run_until(20_000, lacks), "it stays ready without the confirmed block");
    if net.meddler.take().is_some() {
        net.run_until(30_000, |net| net.is_ready(node));
    }
    let (winner, disk) = (net.signed[0].name(), &net.nodes[node].disk);
    let stored = disk.blocks.values().chain(disk.archive.values()).map(|block| block.name());
    assert_eq!(Vec::from_iter(stored), [winner]);
    assert!(net.is_ready(node));
}

#[test]
fn a_node_that_stays_in_touch_gets_a_winner_that_is_confirmed_later() {
    let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
    undecided(&mut net, cancel_the_first_of_two);
    assert_gets_the_late_winner(&mut net, VICTIM);
}

struct LosesHeadersTo(PublicKey);

impl Meddler for LosesHeadersTo {
    fn rewrite(&mut self, _: usize, to: &PublicKey, outgoing: &mut Outgoing) -> bool {
        let frame = Frame::parse(&outgoing.frames[..outgoing.frame_len]);
        *to != self.0 || !matches!(frame, Ok(Frame::Header { .. }))
    }

    fn carry(&mut self, at: Time, _: (usize, usize), bytes: Vec<u8>) -> Option<(Time, Vec<u8>)> {
        Some((at, bytes))
    }
}

#[test]
fn so_does_one_whose_judge_has_ignored_the_loser() {
    let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
    undecided(&mut net, ignore_what_all_show);
    let victim = net.nodes[VICTIM].config.identity.key();
    net.meddler = Some(Rc::new(RefCell::new(LosesHeadersTo(victim))));
    assert_gets_the_late_winner(&mut net, VICTIM);
}

fn assert_follower_gets_the_late_winner(heard: &[usize]) {
    let mut net = Net::new(9, roster(members(8, 2), Schedule::Any));
    net.nodes[FOLLOWER].config.pins = vec![pin(VICTIM)];
    net.nodes[VICTIM].config.pins = vec![pin(FOLLOWER)];
    undecided(&mut net, |net| {
        cancel_the_first_of_two(net);
        hear_and_cancel(net, (VICTIM, FOLLOWER), heard);
    });
    assert_gets_the_late_winner(&mut net, FOLLOWER);
}

#[test]
fn so_does_a_follower_that_knows_both_headers() {
    assert_follower_gets_the_late_winner(&[1, 0]);
}

#[test]
fn so_does_a_follower_that_never_hears_the_winners_header() {
    assert_follower_gets_the_late_winner(&[1]);
}

#[test]
fn a_cancelled_block_that_spreads_late_makes_no_node_unready() {
    let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
    undecided(&mut net, cancel_the_first_of_two);
    net.nodes[1].cut_from.clear();
    assert!(!net.run_until(60_000, |net| !net.is_ready(VICTIM)));
    assert_eq!([2, 3, 4, VICTIM].map(|node| net.undelivered(node, [1])), [0, 0, 0, 1]);
}

fn link(net: &mut Net, one: usize, other: usize) {
    net.nodes[one].config.pins.push(pin(other));
    net.nodes[other].config.pins.push(pin(one));
}

#[test]
fn many_cancels_that_followers_share_with_their_pins_make_none_unready() {
    let mut net = Net::new(10, roster(members(8, 1), Schedule::Any));
    for (one, other) in [(6, FOLLOWER), (7, FOLLOWER), (FOLLOWER, 9)] {
        link(&mut net, one, other);
    }
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 50);
    net.start_all();
    net.run(5000);
    net.loss = 0.1;
    let is_upset = |net: &Net| !net.is_ready(FOLLOWER) || !net.is_ready(9);
    for height in 1..=150 {
        let (now, name) = (net.now, net.dud(0, height, 0).name());
        (6..10).filter(|_| height % 3 == 0).for_each(|node| net.mesh(node).cancel(now, name));
        net.nodes[6].side = u8::from(height > 100);
        net.produce(height);
        assert!(!net.run_until(400, is_upset), "a follower is unready at height {height}");
    }
    assert!(!net.run_until(20_000, is_upset));
    assert_eq!([FOLLOWER, 9].map(|node| net.undelivered(node, 1..=150)), [50; 2]);
}

/// The follower cancels the loser, which its first pin has signed and stored.
fn assert_follower_of_the_losers_producer_gets_the_winner(pins: &[usize]) {
    let mut net = Net::new(9, roster(members(8, 2), Schedule::Any));
    pins.iter().for_each(|&node| link(&mut net, node, FOLLOWER));
    undecided(&mut net, |net| {
        let (now, loser) = (net.now, net.signed[1].clone());
        net.nodes[FOLLOWER].filter = Some(Box::new(|frame| !matches!(frame, Frame::Header { .. })));
        net.mesh(FOLLOWER).cancel(now, loser.name());
        net.mesh(FOLLOWER).propose_header(loser);
        cancel_the_first_of_two(net);
    });
    assert_gets_the_late_winner(&mut net, FOLLOWER);
}

#[test]
fn a_follower_gets_the_winner_from_one_pin_although_the_other_holds_the_loser() {
    assert_follower_of_the_losers_producer_gets_the_winner(&[1, 2]);
}

#[test]
fn a_follower_gets_the_winner_although_its_only_pin_holds_the_loser() {
    assert_follower_of_the_losers_producer_gets_the_winner(&[1]);
}

/// These followers know only the loser's header, and cancel that block.
fn followers_cancel_the_loser(net: &mut Net, followers: &[usize]) {
    let (now, loser) = (net.now, net.signed[1].clone());
    for &node in followers {
        net.nodes[node].filter = Some(Box::new(|frame| !matches!(frame, Frame::Header { .. })));
        net.mesh(node).cancel(now, loser.name());
        net.mesh(node).propose_header(loser.clone());
    }
}

/// Node 1 holds the loser, and the victim refuses both blocks. The last node cancels the loser, and so do `others`.
fn undecided_behind(links: &[(usize, usize)], others: &[usize]) -> (Net, usize) {
    let last = links.iter().map(|&(_, follower)| follower).max().expect("a link");
    let mut net = Net::new(last + 1, roster(members(8, 2), Schedule::Any));
    links.iter().for_each(|&(one, other)| link(&mut net, one, other));
    undecided(&mut net, |net| {
        followers_cancel_the_loser(net, &[others, &[last]].concat());
        cancel_the_first_of_two(net);
        cancel(net, net.signed[0].name());
    });
    (net, last)
}

/// Like [`assert_gets_the_late_winner`], and it leaves any liars at work.
fn assert_is_ready_only_with_the_late_winner(net: &mut Net, node: usize) {
    assert!(!net.run_until(10_000, |net| !net.is_ready(node)), "it waits for the loser");
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    assert!(net.run_until(60_000, |net| (2..VICTIM).all(|other| net.undelivered(other, [1]) == 0)));
    assert!(net.confirm(0, 1).is_safe());
    net.run(5000);
    let winner = net.signed[0].name();
    let has = move |net: &Net| {
        let disk = &net.nodes[node].disk;
        disk.blocks.values().chain(disk.archive.values()).map(|block| block.name()).eq([winner])
    };
    let lacks = |net: &Net| net.is_ready(node) && !has(net);
    assert!(!net.run_until(20_000, lacks), "it stays ready without the confirmed block");
    assert!(net.is_ready(node), "it never gets the confirmed block");
}

#[test]
fn a_follower_gets_the_winner_although_its_only_pin_refuses_it() {
    let (mut net, follower) = undecided_behind(&[(VICTIM, FOLLOWER)], &[]);
    assert_gets_the_late_winner(&mut net, follower);
}

#[test]
fn a_follower_gets_the_winner_although_none_of_its_pins_stores_it() {
    let (mut net, follower) = undecided_behind(&[(1, FOLLOWER), (VICTIM, FOLLOWER)], &[]);
    assert_gets_the_late_winner(&mut net, follower);
}

#[test]
fn a_follower_gets_the_winner_although_the_half_of_its_pins_that_store_it_do_not_answer() {
    let (mut net, follower) = undecided_behind(&[1, 2, 3, VICTIM].map(|pin| (pin, FOLLOWER)), &[]);
    for pin in [2, 3] {
        let is_silent = |frame: &Frame<'_>| matches!(frame, Frame::Names(_) | Frame::Tallies(_));
        net.nodes[pin].filter = Some(Box::new(move |frame| !is_silent(frame)));
    }
    [5, 6].into_iter().for_each(|node| net.nodes[node].side = 0);
    assert_is_ready_only_with_the_late_winner(&mut net, follower);
}

#[test]
fn a_second_tier_gets_the_winner_whether_the_first_holds_the_loser_or_refuses_it() {
    for (member, cancelling) in [(1, &[][..]), (1, &[FOLLOWER]), (VICTIM, &[FOLLOWER])] {
        let (mut net, last) = undecided_behind(&[(member, FOLLOWER), (FOLLOWER, 9)], cancelling);
        assert_gets_the_late_winner(&mut net, last);
    }
}

#[test]
fn so_do_followers_that_pin_each_other() {
    let (mut net, last) = undecided_behind(&[(1, 8), (8, 9), (9, 10), (10, 11), (9, 11)], &[]);
    assert_gets_the_late_winner(&mut net, last);
}

/// Names a block that does not exist, and each time another.
fn invent_a_winner(frame: &mut Frame<'_>) {
    let Frame::Tallies(answer) = frame else { return };
    let mut hash = [0xff; 32];
    hash[24..].copy_from_slice(&answer.stamp.to_be_bytes());
    for tally in &mut answer.tallies {
        (tally.candidates, tally.held) = (vec![hash.into()], Some(hash.into()));
        tally.is_final = false;
    }
}

#[test]
fn a_pin_that_invents_winners_keeps_a_follower_neither_unready_nor_from_the_real_one() {
    let (mut net, follower) = undecided_behind(&[(2, FOLLOWER), (VICTIM, FOLLOWER)], &[]);
    [5, 6].into_iter().for_each(|node| net.nodes[node].side = 0);
    net.run(10_000);
    corrupt(&mut net, [2], invent_a_winner);
    assert_is_ready_only_with_the_late_winner(&mut net, follower);
}

#[test]
fn plain_cancels_make_no_far_follower_unready() {
    for is_shared in [false, true] {
        let mut net = Net::new(9, roster(members(8, 1), Schedule::Any));
        link(&mut net, VICTIM, FOLLOWER);
        net.nodes.iter_mut().for_each(|node| node.delay_ms = FAR_MS);
        net.start_all();
        net.run(15_000);
        for height in 1..=100 {
            let (now, name) = (net.now, net.dud(0, height, 0).name());
            let cancelling = if is_shared { VICTIM } else { FOLLOWER }..=FOLLOWER;
            cancelling
                .filter(|_| height % 2 == 0)
                .for_each(|node| net.mesh(node).cancel(now, name));
            net.produce(height);
            let is_upset = net.run_until(400, |net| !net.is_ready(FOLLOWER));
            assert!(!is_upset, "it is unready at height {height}, shared: {is_shared}");
        }
        assert!(!net.run_until(10_000, |net| !net.is_ready(FOLLOWER)));
        assert_eq!(net.undelivered(FOLLOWER, 1..=100), 50);
    }
}

#[test]
fn a_new_witness_that_refuses_the_only_block_of_its_sources_gets_a_later_winner() {
    let [before, after] = [[1, 2, 3, 4, 5], [2, 3, 4, 5, VICTIM]].map(|witnesses| {
        let mut all = members(8, 2);
        all[0].witnesses = witnesses.iter().map(|&node| identity(node).key()).collect();
        all[1].witnesses = all[0].witnesses.clone();
        roster(all, Schedule::Any)
    });
    let mut net = Net::new(8, before);
    undecided(&mut net, cancel_the_first_of_two);
    [5, 6].into_iter().for_each(|node| net.nodes[node].side = 0);
    // The loser's producer answers first.
    (2..6).for_each(|node| net.nodes[node].delay_ms = 50);
    net.run(10_000);
    net.reload(&after);
    net.run(60_000);
    let post = net.mesh(VICTIM).post();
    assert!(post.number == 1 && post.is_in_office());
    assert_gets_the_late_winner(&mut net, VICTIM);
}
