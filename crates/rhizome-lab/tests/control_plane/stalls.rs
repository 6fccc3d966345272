//! Waits that never ended in the [wide histories](crate::roster_mixes), each as a script that needs no seed.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use rhizome_mesh::wire::{Frame, Phase, PollAnswer, Post};
use rhizome_mesh::{
    Admission, BlockName, Header, Height, Outgoing, PublicKey, Schedule, SignedHeader, Time,
};

use crate::chain;
use crate::epochs::{cut_off, number, put, staked};
use crate::net::{Meddler, Net, bytes, members, roster};
use crate::pins::link;

const FOLLOWER: usize = 8;

fn refuse(net: &mut Net, node: usize, headers: &[&SignedHeader]) {
    let refused = Vec::from_iter(headers.iter().map(|header| header.hash()));
    let judge = move |header: &Header| {
        if refused.contains(&header.hash) { Admission::Ignore } else { Admission::Relay }
    };
    net.mesh(node).set_judge(Arc::new(judge));
}

/// The pin has pruned the block, so only a search by hash shows the follower its header.
#[test]
fn a_follower_is_ready_without_a_block_that_its_judge_refuses_and_its_pin_does_not_list() {
    let mut net = Net::new(5, roster(members(4, 1), Schedule::Any));
    link(&mut net, 3, 4);
    net.nodes[3].config.retain_blocks = 4;
    (0..4).for_each(|node| net.start(node));
    net.run(15_000);
    chain(&mut net, 1..=10, 500, &[]);
    net.run(20_000);
    net.start(4);
    let refused = net.signed[1].clone();
    refuse(&mut net, 4, &[&refused]);
    assert!(net.run_until(30_000, |net| net.is_ready(4)), "it is never ready");
    assert_eq!((net.undelivered(4, 1..=10), net.undelivered(4, [2])), (1, 1));
}

/// The producer has pruned block 2. Node 1 has only inherited it at a return, so it lists it and does not offer it.
#[test]
fn a_member_is_ready_although_no_neighbour_offers_a_block_that_a_witness_lists() {
    let mut all = members(4, 1);
    all.iter_mut().enumerate().for_each(|(node, member)| member.stake = u64::from(node < 3));
    let mut net = Net::new(4, roster(all, Schedule::Any));
    [0, 2].into_iter().for_each(|node| net.nodes[node].config.retain_blocks = 4);
    net.nodes[0].config.publish_copies = 1;
    (0..3).for_each(|node| net.start(node));
    net.run(15_000);
    net.stop(1);
    (1..=3).for_each(|height| assert_eq!(put(&mut net, 0, height), Ok(())));
    net.start(1);
    let refused = net.signed[1].clone();
    refuse(&mut net, 1, &[&refused]);
    net.run(15_000);
    for height in 4..=10 {
        assert_eq!(put(&mut net, 0, height), Ok(()), "at {height}");
        net.run(2000);
    }
    net.run(20_000);
    assert!(net.nodes[0].disk.floor >= 2 && net.undelivered(1, [2]) == 1);
    net.stop(2);
    net.start(3);
    assert!(!net.run_until(8000, |net| net.is_ready(3)), "it is ready without block 2");
    assert!(net.run_until(20_000, |net| net.is_ready(3)), "it is never ready");
    assert_eq!(net.undelivered(3, 1..=10), 0);
}

/// Eight members run, of which two produce. [`FOLLOWER`] pins node 7, and has yet to start.
fn with_a_follower() -> Net {
    let mut net = Net::new(9, roster(members(8, 2), Schedule::Any));
    link(&mut net, 7, FOLLOWER);
    (0..8).for_each(|node| net.start(node));
    net.run(15_000);
    net
}

#[test]
fn a_follower_does_not_wait_for_a_dud_because_its_pin_offers_a_rival_that_the_judge_refuses() {
    let mut net = with_a_follower();
    let [real, dud] = [0, 1].map(|producer| net.dud(producer, 1, producer as u64));
    net.start(FOLLOWER);
    refuse(&mut net, FOLLOWER, &[&real]);
    net.run(5000);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.nodes[FOLLOWER].filter = Some(Box::new(|frame| !matches!(frame, Frame::Header { .. })));
    net.show(7, FOLLOWER, &dud);
    net.run(30_000);
    assert_eq!(net.mesh(FOLLOWER).header(Height(1)), Some(&dud));
    assert!(net.run_until(30_000, |net| net.is_ready(FOLLOWER)), "it is never ready");
    assert_eq!(net.undelivered(FOLLOWER, [1]), 1);
}

/// Gives the confirmed block and the loser, which the follower's pin has delivered.
fn after_its_pin_took_the_loser() -> (Net, [SignedHeader; 2]) {
    let mut net = with_a_follower();
    cut_off(&mut net, [1, 7]);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.run(3000);
    cut_off(&mut net, []);
    net.run(20_000);
    let headers = [0, 7].map(|node| net.nodes[node].disk.blocks[&1].header.clone());
    assert_ne!(headers[0], headers[1]);
    (net, headers)
}

fn stored(net: &Net, node: usize) -> Option<BlockName> {
    net.nodes[node].disk.blocks.get(&1).map(|block| block.name())
}

#[test]
fn a_follower_that_refuses_its_pins_loser_shows_its_judge_the_confirmed_block() {
    for refuses_both in [false, true] {
        let (mut net, [winner, loser]) = after_its_pin_took_the_loser();
        net.start(FOLLOWER);
        refuse(&mut net, FOLLOWER, &[&loser, if refuses_both { &winner } else { &loser }]);
        assert!(net.run_until(30_000, |net| net.is_ready(FOLLOWER)), "it is never ready");
        assert_eq!(stored(&net, FOLLOWER), (!refuses_both).then(|| winner.name()));
    }
}

#[test]
fn a_follower_is_not_ready_without_the_lost_file_of_a_confirmed_block_because_its_pin_has_the_loser()
 {
    let (mut net, [winner, _]) = after_its_pin_took_the_loser();
    net.nodes[FOLLOWER].disk.lost.push(winner.clone());
    net.start(FOLLOWER);
    assert!(net.run_until(30_000, |net| net.is_ready(FOLLOWER)), "it is never ready");
    assert_eq!(stored(&net, FOLLOWER), Some(winner.name()), "it is ready without the file");
}

#[test]
fn but_it_does_not_wait_for_ever_for_a_lost_file_that_nobody_has() {
    let mut net = with_a_follower();
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    let only_copy = net.dud(1, 1, 1);
    net.nodes[FOLLOWER].disk.lost.push(only_copy);
    net.start(FOLLOWER);
    assert!(net.run_until(15_000, |net| net.is_ready(FOLLOWER)), "it is never ready");
}

/// Only node 1 hears that node 4 shares the wish. It moves on, and node 4 dies before the newcomer's first start.
#[test]
fn a_handover_that_has_left_the_old_witnesses_no_quorum_does_not_wait_for_a_newcomer_to_catch_up() {
    let mut net = Net::new(5, staked(5, 1..5));
    (1..5).for_each(|node| net.start(node));
    net.run(15_000);
    let next = staked(5, 0..5);
    let load = |net: &mut Net, node| {
        let now = net.now;
        net.mesh(node).set_roster(now, &next).unwrap();
    };
    (1..4).for_each(|node| load(&mut net, node));
    net.run(3000);
    cut_off(&mut net, [2, 3]);
    load(&mut net, 4);
    net.run_until(2000, |net| net.nodes[1].mesh.as_ref().unwrap().post().number == 1);
    net.stop(4);
    cut_off(&mut net, []);
    net.run(5000);
    net.nodes[0].config.roster = next.into();
    assert_eq!([1, 2, 3].map(|node| number(&mut net, node)), [1, 0, 0].map(Some));
    net.start(0);
    net.run(30_000);
    assert_eq!([0, 1, 2, 3].map(|node| number(&mut net, node)), [Some(1); 4], "it has stalled");
    assert_eq!(put(&mut net, 0, 1), Ok(()));
}

/// A member that says of each epoch that it has long served there.
struct Pretender(usize);

impl Meddler for Pretender {
    fn rewrite(&mut self, from: usize, _: &PublicKey, outgoing: &mut Outgoing) -> bool {
        let (frame, rest) = outgoing.frames.split_at(outgoing.frame_len);
        let pretend = |post| Post { phase: Phase::Established, ..post };
        let lie = match Frame::parse(frame) {
            Ok(Frame::Post(post)) if from == self.0 => Frame::Post(pretend(post)).to_vec(),
            Ok(Frame::PollAnswer(answer)) if from == self.0 => {
                Frame::PollAnswer(PollAnswer { post: pretend(answer.post), ..answer }).to_vec()
            }
            _ => return true,
        };
        (outgoing.frame_len, outgoing.frames) = (lie.len(), [&lie[..], rest].concat());
        true
    }

    fn carry(&mut self, at: Time, _: (usize, usize), bytes: Vec<u8>) -> Option<(Time, Vec<u8>)> {
        Some((at, bytes))
    }
}

#[test]
fn a_member_without_stake_cannot_stop_a_refounding_by_claiming_an_office_in_it() {
    let mut net = Net::new(4, crate::epochs::refounded(staked(4, 0..3), 0));
    net.meddler = Some(Rc::new(RefCell::new(Pretender(3))));
    net.start_all();
    assert!(net.run_until(30_000, |net| (0..3).all(|node| net.is_ready(node))), "it has stalled");
    assert_eq!(put(&mut net, 0, 1), Ok(()));
}
