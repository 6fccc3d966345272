//! Witnesses store each confirmed block of their windows before they vote, and such a block gets no 409.

use std::ops::Range;
use std::sync::Arc;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Admission, BlockName, Header, Schedule};

use crate::epochs::{cut_off, put, refounded, running, staked};
use crate::net::{Net, TURNS, bytes, members, roster};

const OLD: Range<usize> = 2..6;
const NEW: Range<usize> = 6..10;

/// The block that [`put`] publishes.
pub fn name(net: &Net, producer: usize, height: u64) -> BlockName {
    net.dud(producer, height, producer as u64).name()
}

pub fn judge(net: &mut Net, node: usize, verdict: Admission) {
    let now = net.now;
    net.mesh(node).set_judge(Arc::new(move |_: &Header| verdict));
    net.mesh(node).reconsider_headers(now);
}

pub fn confirm_all(net: &mut Net, heights: impl IntoIterator<Item = u64>) {
    heights.into_iter().for_each(|height| assert_eq!(put(net, 0, height), Ok(()), "at {height}"));
}

fn stores(net: &Net, node: usize, name: BlockName) -> bool {
    let disk = &net.nodes[node].disk;
    disk.blocks.values().chain(disk.inherited.values()).any(|block| block.name() == name)
}

fn is_in_office(net: &Net, node: usize) -> bool {
    net.nodes[node].mesh.as_ref().is_some_and(|mesh| mesh.post().is_in_office())
}

fn hand_over(net: &mut Net, to: Range<usize>) {
    net.reload(&staked(net.nodes.len(), to.clone()));
    assert!(net.run_until(60_000, |net| to.clone().all(|node| is_in_office(net, node))));
}

fn put_again(net: &mut Net, producer: usize, height: u64) -> String {
    format!("{:?}", net.confirm(producer, height).result())
}

/// No piece of a block up to this height travels.
fn withhold_up_to(net: &mut Net, height: u64) {
    let passes =
        move |frame: &Frame<'_>| !matches!(frame, Frame::Piece(head, _) if head.height.0 <= height);
    net.nodes.iter_mut().for_each(|node| node.filter = Some(Box::new(passes)));
}

#[test]
fn a_witness_with_an_empty_or_old_disk_votes_only_with_its_whole_window() {
    for is_empty in [true, false] {
        let mut net = running(4, roster(members(4, 1), Schedule::Any));
        let backup = net.nodes[3].disk.clone();
        confirm_all(&mut net, 1..=96);
        net.run(3000);
        withhold_up_to(&mut net, 20);
        net.nodes[3].disk = if is_empty { Default::default() } else { backup };
        net.stop(2);
        net.start(3);
        assert!(!net.run_until(20_000, |net| is_in_office(net, 3)), "empty: {is_empty}");
        assert!(put(&mut net, 0, 97).unwrap_err().starts_with("Unconfirmed"));
        withhold_up_to(&mut net, 0);
        assert!(net.run_until(60_000, |net| is_in_office(net, 3)));
        assert_eq!(net.undelivered(3, 1..=96), 0);
        assert_eq!(put_again(&mut net, 0, 97), "Ok(())");
    }
}

#[test]
fn one_of_three_that_restarts_while_another_is_down_votes_again() {
    let mut net = running(3, roster(members(3, 1), Schedule::Any));
    net.stop(2);
    confirm_all(&mut net, 1..=3);
    net.start(1);
    confirm_all(&mut net, 4..=5);
}

#[test]
fn new_witnesses_store_what_their_judges_have_not_admitted_and_deliver_none_of_it() {
    for verdict in [Admission::Later, Admission::Ignore] {
        let mut net = running(10, staked(10, OLD));
        NEW.for_each(|node| judge(&mut net, node, verdict));
        confirm_all(&mut net, 1..=80);
        hand_over(&mut net, NEW);
        for node in NEW {
            assert!((1..=80).all(|height| stores(&net, node, name(&net, 0, height))));
            assert_eq!(net.undelivered(node, 1..=80), 80);
        }

        // They are the last holders, and their hosts now admit the blocks.
        (0..6).for_each(|node| net.wipe(node));
        (0..10).for_each(|node| net.start(node));
        assert!(
            net.run_until(60_000, |net| (0..10).all(|node| net.undelivered(node, 1..=80) == 0))
        );
    }
}

#[test]
fn a_host_that_asks_for_an_inherited_block_has_it_delivered() {
    let mut net = running(10, staked(10, OLD));
    judge(&mut net, 6, Admission::Later);
    confirm_all(&mut net, 1..=2);
    hand_over(&mut net, NEW);
    cut_off(&mut net, [6]);
    let (now, block) = (net.now, name(&net, 0, 1));
    net.mesh(6).fetch(now, block);
    net.run(1000);
    assert_eq!(net.nodes[6].fetched, [(block, Ok(()))]);
    assert_eq!([1, 2].map(|height| net.undelivered(6, [height])), [0, 1]);
}

#[test]
fn a_witness_whose_judge_stays_silent_keeps_a_bounded_inheritance() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 16);
    net.start_all();
    judge(&mut net, 3, Admission::Later);
    for round in 0..4 {
        for height in round * 30 + 1..=round * 30 + 30 {
            confirm_all(&mut net, [height]);
            net.run(300);
        }
        net.run(3000);
        net.start(3);
        judge(&mut net, 3, Admission::Later);
        assert!(net.run_until(30_000, |net| is_in_office(net, 3)));
        assert!((15..=30).all(|height| stores(&net, 3, name(&net, 0, round * 30 + height))));
        assert!(net.nodes[3].disk.inherited.len() <= 2 * 16);
    }
}

#[test]
fn new_witnesses_that_delivered_the_loser_store_the_winner_and_hand_it_on() {
    let mut net = running(14, staked(14, OLD));
    cut_off(&mut net, [1].into_iter().chain(6..14));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    assert!(put(&mut net, 1, 1).unwrap_err().starts_with("Unconfirmed"));
    cut_off(&mut net, []);
    hand_over(&mut net, NEW);
    net.run(5000);
    OLD.chain([0]).for_each(|node| net.stop(node));
    hand_over(&mut net, 10..14);
    assert!((10..14).all(|node| stores(&net, node, name(&net, 0, 1))));
}

#[test]
fn both_blocks_of_a_height_in_doubt_outlast_two_handovers() {
    let mut net = running(14, staked(14, OLD));
    cut_off(&mut net, [1, 5].into_iter().chain(10..14));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    assert!(put(&mut net, 1, 1).unwrap_err().starts_with("Unconfirmed"));
    net.stop(2);
    cut_off(&mut net, []);
    for witnesses in [NEW, 10..14] {
        hand_over(&mut net, witnesses.clone());
        for node in witnesses {
            assert!([0, 1].iter().all(|&producer| stores(&net, node, name(&net, producer, 1))));
        }
        net.run(5000);
    }
    assert_eq!([0, 1].map(|producer| put_again(&mut net, producer, 1)), ["Ok(())", "Err(TooOld)"]);
}

#[test]
fn a_block_that_awaits_verdicts_during_a_handover_is_confirmed_afterwards() {
    let mut net = running(10, staked(10, OLD));
    (4..10).for_each(|node| judge(&mut net, node, Admission::Later));
    assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
    net.run(500);
    hand_over(&mut net, NEW);
    assert!(put_again(&mut net, 0, 1).starts_with("Err(Unconfirmed"));
    NEW.for_each(|node| judge(&mut net, node, Admission::Relay));
    assert_eq!(put_again(&mut net, 0, 1), "Ok(())");
}

#[test]
fn a_confirmed_block_that_is_put_again_after_a_refounding_and_a_restart_is_not_refused() {
    let mut net = running(6, roster(members(6, 1), Schedule::Any));
    confirm_all(&mut net, [1]);
    (0..6).for_each(|node| net.stop(node));
    net.reload(&refounded(roster(members(4, 1), Schedule::Any), 1));
    (0..4).for_each(|node| net.start(node));
    assert!(net.run_until(30_000, |net| (0..4).all(|node| net.is_ready(node))));
    assert_eq!(put_again(&mut net, 0, 1), "Ok(())");
}

#[test]
fn an_old_block_that_is_put_again_while_the_quorum_is_away_is_not_refused() {
    let mut net = running(4, roster(members(4, 2), TURNS));
    crate::chain(&mut net, 1..=71, 50, &[0, 1, 2, 3]);
    let owner = net.owner(1);
    (2..4).for_each(|node| net.nodes[node].is_paused = true);
    assert_eq!(put_again(&mut net, owner, 1), "Ok(())", "it was confirmed in the background");
    let (now, disk) = (net.now, &mut net.nodes[owner].disk);
    disk.ledger = Default::default();
    disk.blocks.clone().into_values().for_each(|block| disk.store(now, block));
    assert!(put_again(&mut net, owner, 1).starts_with("Err(Unconfirmed"), "without that record");
    (2..4).for_each(|node| net.nodes[node].is_paused = false);
    assert_eq!(put_again(&mut net, owner, 1), "Ok(())");
}

/// Its client would otherwise try again for ever.
#[test]
fn a_block_that_the_witnesses_decline_is_too_old_once_it_is_left_behind() {
    let mut net = running(4, roster(members(4, 2), TURNS));
    let verdict =
        |header: &Header| if header.height.0 == 1 { Admission::Ignore } else { Admission::Relay };
    (2..4).for_each(|node| net.mesh(node).set_judge(Arc::new(verdict)));
    let owner = net.owner(1);
    crate::chain(&mut net, 1..=2, 50, &[]);
    assert!(put_again(&mut net, owner, 1).starts_with("Err(Unconfirmed"));
    crate::chain(&mut net, 3..=71, 50, &[]);
    assert_eq!(put_again(&mut net, owner, 1), "Err(TooOld)");
}

#[test]
fn a_confirmed_block_that_is_put_again_is_confirmed_although_witnesses_have_cancelled_it() {
    let mut net = running(4, roster(members(4, 1), Schedule::Any));
    confirm_all(&mut net, [1]);
    net.run(1000);
    let (now, block) = (net.now, name(&net, 0, 1));
    (2..4).for_each(|node| net.mesh(node).cancel(now, block));
    net.run(3000);
    assert_eq!(put_again(&mut net, 0, 1), "Ok(())");
}

#[test]
fn a_block_beyond_the_horizon_during_a_handover_is_confirmed_afterwards() {
    let mut net = running(5, staked(5, 0..3));
    confirm_all(&mut net, 1..=30);
    net.stop(2);
    net.tell(0..5, 0);
    assert_eq!(net.publish(0, 31, bytes(31, 1000, 0)), Ok(()));
    net.reload(&staked(5, 3..5));
    assert!(net.run_until(60_000, |net| (3..5).all(|node| is_in_office(net, node))));
    net.tell(0..5, 31);
    assert!(!net.confirm(0, 31).is_ruled_out, "a 409 at an undisputed height");
}

/// The checker's `could_take_office` owes no 201 here.
#[test]
fn witnesses_that_all_lose_their_disks_in_turn_within_a_minute_go_on_confirming() {
    let mut net = running(5, staked(5, 1..5));
    confirm_all(&mut net, [1]);
    for node in 1..5 {
        net.wipe(node);
        net.start(node);
        net.run(10_000);
    }
    confirm_all(&mut net, [2]);
    assert!((1..5).all(|node| net.get(node, 1) == "200"));
}
