//! The witnesses' vouchers, which keep the other nodes ready in place of polls.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rhizome_mesh::wire::{Frame, Voucher, Vouchers, frames_in};
use rhizome_mesh::{Outgoing, PublicKey, Schedule, Time};

use crate::net::{Meddler, Net, identity, members, roster};
use crate::pins::link;
use crate::receipts::Directs;

const COUNT: usize = 100;

/// [`COUNT`] members, and followers up to `count`. Node 0 produces.
fn network(count: usize) -> Net {
    Net::new(count, roster(members(COUNT, 1), Schedule::Any))
}

/// Starts the network, and returns its witnesses and the other members. Neither list has the producer.
fn start(net: &mut Net) -> (Vec<usize>, Vec<usize>) {
    net.start_all();
    let seats = net.mesh(0).witnesses().clone();
    (1..COUNT).partition(|&node| seats.contains(&identity(node).key()))
}

/// Asserts that these nodes stay ready for so long, and returns how many direct datagrams reach or leave each, on average.
fn polls_while_ready(net: &mut Net, nodes: &[usize], ms: u64) -> usize {
    let directs = Directs::watch(net);
    assert!(
        !net.run_until(ms, |net| nodes.iter().any(|&node| !net.is_ready(node))),
        "one is unready"
    );
    let ends = directs.take().0.into_iter().flat_map(|(from, to)| [from, to]);
    ends.filter(|end| nodes.contains(end)).count() / nodes.len()
}

/// Cuts off the producer with 43 of the 64 seats, and confirms a block there.
fn confirm_behind_a_cut(net: &mut Net, seated: &[usize]) {
    let inside = [&[0], &seated[..43], &net.neighbours(0)[..3]].concat();
    inside.iter().for_each(|&node| net.nodes[node].side = 1);
    net.produce(1);
    net.run(10);
    assert!((0..3).any(|_| net.confirm(0, 1).is_safe()));
}

/// Keeps the newest voucher of each seat that any node has sent.
#[derive(Default)]
struct Hoard(BTreeMap<u8, Vouchers>);

impl Hoard {
    fn gather(net: &mut Net, ms: u64) -> Vec<Vouchers> {
        let hoard = Rc::new(RefCell::new(Hoard::default()));
        net.meddler = Some(hoard.clone());
        net.run(ms);
        hoard.take().0.into_values().collect()
    }
}

impl Meddler for Hoard {
    fn rewrite(&mut self, _: usize, _: &PublicKey, outgoing: &mut Outgoing) -> bool {
        for frame in frames_in(&outgoing.frames[..outgoing.frame_len]) {
            if let Ok(Frame::Vouchers(Vouchers { office, all })) = Frame::parse(frame) {
                let alone =
                    |voucher: Voucher| (voucher.seat, Vouchers { office, all: vec![voucher] });
                self.0.extend(all.into_iter().map(alone));
            }
        }
        true
    }

    fn carry(&mut self, at: Time, _: (usize, usize), bytes: Vec<u8>) -> Option<(Time, Vec<u8>)> {
        Some((at, bytes))
    }
}

/// One read of the witnesses is under 200 datagrams, and is due once in this time. Polls every 2 s would take over 2,000.
#[test]
fn nodes_stay_ready_through_loss_and_blocks_on_one_read_in_half_a_minute() {
    let mut net = network(COUNT);
    let (_, plain) = start(&mut net);
    net.loss = 0.3;
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 40);
    let polls = (1..=15).map(|height| {
        net.produce(height);
        polls_while_ready(&mut net, &plain, 2000)
    });
    let polls: usize = polls.sum();
    assert!(polls < 250, "{polls} direct datagrams a node");
}

#[test]
fn a_cut_around_a_quorum_leaves_nobody_outside_ready_whichever_seats_it_takes() {
    for is_reversed in [false, true] {
        let mut net = network(COUNT);
        let (mut seated, plain) = start(&mut net);
        if is_reversed {
            seated.reverse();
        }
        confirm_behind_a_cut(&mut net, &seated);
        net.run(5000);
        let is_misled =
            |net: &Net| plain.iter().any(|&node| net.nodes[node].side == 0 && net.is_ready(node));
        assert!(!net.run_until(3000, is_misled), "a node is ready without the block");
    }
}

#[test]
fn vouchers_that_a_neighbour_has_held_back_count_from_when_they_were_signed() {
    let mut net = network(COUNT);
    let (seated, plain) = start(&mut net);
    let near = net.neighbours(0);
    let is_far = |node: &usize| plain.contains(node) && !near.contains(node);
    let pair = |victim| Some((victim, net.neighbours(victim).into_iter().find(is_far)?));
    let (victim, liar) = plain.iter().copied().filter(is_far).find_map(pair).unwrap();
    [victim, liar].into_iter().for_each(|node| net.nodes[node].side = 2);
    let hoard = Hoard::gather(&mut net, 3500);
    assert!(hoard.len() >= 60);
    confirm_behind_a_cut(&mut net, &seated);
    let confirmed_at = net.now;
    net.run(2000);
    assert!(!net.is_ready(victim));
    hoard.iter().for_each(|frame| net.inject(liar, victim, &Frame::Vouchers(frame.clone())));
    assert!(net.run_until(200, |net| net.is_ready(victim)), "the vouchers are young enough yet");
    net.run_until(5000, |net| (net.now - confirmed_at).as_secs() >= 5);
    assert!(!net.is_ready(victim), "it is ready without the block");
}

#[test]
fn vouchers_alone_keep_a_node_ready_but_give_no_404() {
    let mut net = network(COUNT);
    let (seated, plain) = start(&mut net);
    let node = plain[0];
    assert_eq!(net.request(node, 1), "404");
    let near = net.neighbours(node);
    net.nodes[node].cut_from = seated.into_iter().filter(|seat| !near.contains(seat)).collect();
    // Its neighbours would pass its polls on.
    let no_forwards = |frame: &Frame<'_>| !matches!(frame, Frame::Forward(_));
    net.nodes[node].filter = Some(Box::new(no_forwards));
    assert!(!net.run_until(12_000, |net| !net.is_ready(node)));
    assert_eq!(net.request(node, 1), "not_ready");
}

#[test]
fn a_neighbour_that_alters_a_voucher_is_cut_off() {
    let mut net = network(COUNT);
    let (_, plain) = start(&mut net);
    let (victim, mut hoard) = (plain[0], Hoard::gather(&mut net, 2500));
    let (honest, liar) = (net.neighbours(victim)[0], net.neighbours(victim)[1]);
    net.nodes[victim].cut_from =
        (0..COUNT).filter(|&node| node != honest && node != liar).collect();
    let no_vouchers = |frame: &Frame<'_>| !matches!(frame, Frame::Vouchers(_));
    [honest, liar]
        .into_iter()
        .for_each(|node| net.nodes[node].filter = Some(Box::new(no_vouchers)));
    net.forger = Some(identity(liar).key());
    net.run(2000);
    hoard.iter().for_each(|frame| net.inject(honest, victim, &Frame::Vouchers(frame.clone())));
    for frame in &mut hoard {
        frame.all[0].clock = frame.all[0].clock.wrapping_add(1_500_000_000);
        net.inject(liar, victim, &Frame::Vouchers(frame.clone()));
    }
    net.run(200);
    assert_eq!(net.mesh(victim).counters().forgeries, 1);
    assert!(net.neighbours(victim).contains(&honest) && !net.neighbours(victim).contains(&liar));
}

#[test]
fn witnesses_that_stop_and_return_with_new_clocks_make_no_node_unready() {
    let mut net = network(COUNT);
    let (seated, plain) = start(&mut net);
    for third in seated.chunks(20).take(3) {
        third.iter().for_each(|&node| net.stop(node));
        polls_while_ready(&mut net, &plain, 4000);
        third.iter().for_each(|&node| net.start(node));
        polls_while_ready(&mut net, &plain, 6000);
    }
    assert!(polls_while_ready(&mut net, &plain, 10_000) < 200, "the nodes go on polling");
}

#[test]
fn nodes_stay_ready_beside_witnesses_that_sign_no_vouchers() {
    let mut net = network(COUNT);
    let seats = net.nodes[0].config.roster.stakeholders();
    for node in (0..COUNT).filter(|&node| seats.contains(&identity(node).key())) {
        net.nodes[node].filter = Some(Box::new(|frame| !matches!(frame, Frame::Vouchers(_))));
    }
    let (_, plain) = start(&mut net);
    polls_while_ready(&mut net, &plain, 8000);
}

#[test]
fn a_follower_is_ready_on_its_pins_vouchers_and_no_longer_than_they_last() {
    let (mut net, follower) = (network(COUNT + 1), COUNT);
    let seats = net.nodes[0].config.roster.stakeholders();
    let sentry = (1..COUNT).rfind(|&node| !seats.contains(&identity(node).key())).unwrap();
    link(&mut net, sentry, follower);
    start(&mut net);
    let polls = polls_while_ready(&mut net, &[sentry, follower], 10_000);
    assert!(polls < 100, "the sentry polls the witnesses for its follower");
    assert_eq!(net.request(follower, 1), "404");
    [sentry, follower].into_iter().for_each(|node| net.nodes[node].side = 2);
    net.produce(1);
    net.run(10);
    assert!(net.confirm(0, 1).is_safe());
    net.run(5000);
    assert!(!net.is_ready(follower), "it is ready without the block");
}

/// Only the old and the new witnesses load the roster.
#[test]
fn a_handover_makes_no_node_unready_and_the_old_witnesses_vouch_no_more() {
    let mut net = network(COUNT);
    let (seated, plain) = start(&mut net);
    let (now, mut all) = (net.now, members(COUNT, 1));
    let heirs = Vec::from_iter(net.neighbours(0).into_iter().take(3).chain([0]));
    all[0].witnesses = heirs.iter().map(|&node| identity(node).key()).collect();
    let next = roster(all, Schedule::Any);
    for &node in seated.iter().filter(|node| !heirs.contains(node)).chain(&heirs) {
        net.mesh(node).set_roster(now, &next).unwrap();
    }
    let untold = Vec::from_iter(plain.into_iter().filter(|node| !heirs.contains(node)));
    polls_while_ready(&mut net, &untold, 20_000);
    assert!(heirs.iter().all(|&node| net.mesh(node).post().number == 1));

    heirs.iter().for_each(|&node| net.nodes[node].side = 1);
    net.produce(1);
    net.run(10);
    assert!(net.confirm(0, 1).is_safe());
    net.run(5000);
    assert!(!net.run_until(3000, |net| untold.iter().any(|&node| net.is_ready(node))));
}

/// Open: see `journal/bugs/re3-healthy-without-a-quorum.md`.
#[test]
#[should_panic(expected = "the status still counts a quorum")]
fn a_member_without_a_seat_says_within_12_s_that_the_quorum_is_gone() {
    let mut net = network(COUNT);
    let (seated, others) = start(&mut net);
    let count_a_quorum = |net: &mut Net| {
        let all = others.iter().filter_map(|&node| net.mesh(node).epoch_status());
        all.filter(|status| status.witnesses_up >= status.witnesses_needed).count()
    };
    net.run(5000);
    assert_eq!(count_a_quorum(&mut net), others.len());
    seated[..24].iter().for_each(|&node| net.stop(node));
    net.run(12_000);
    assert_eq!(count_a_quorum(&mut net), 0, "the status still counts a quorum");
}
