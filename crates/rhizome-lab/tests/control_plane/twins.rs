//! A verdict is about a header: relays without a judge may hold a refused one, even for the leader's very bytes.

use std::ops::Range;
use std::sync::Arc;

use rhizome_mesh::{Admission, Header, Height, MemberAddress, Positions, Schedule};

use crate::epochs::cut_off;
use crate::net::{Net, bytes, identity, members, roster};
use crate::pins::link;

const WITNESSES: Range<usize> = 0..5;
const SENTRIES: [usize; 2] = [5, 6];
const HIDDEN: usize = 7;
const NODES: usize = 8;
/// They may sign any height, and are never the leader.
const USURPERS: [usize; 2] = [1, 2];

fn start(net: &mut Net, node: usize, leader: usize) {
    net.start(node);
    let key = identity(leader).key();
    let judge = move |header: &Header| {
        if header.producer == key { Admission::Relay } else { Admission::Ignore }
    };
    if !SENTRIES.contains(&node) {
        net.mesh(node).set_judge(Arc::new(judge));
    }
    net.tell([node], 1);
}

/// The sentries, which have no judge and no stake, hold an usurper's block 1 of this `variant`.
fn screened(leader: usize, variant: u64) -> Net {
    let mut all = members(NODES, NODES);
    all[HIDDEN].address = MemberAddress::default();
    SENTRIES.iter().for_each(|&sentry| all[sentry].stake = 0);
    let mut net = Net::new(NODES, roster(all, Schedule::Any).with_positions(Positions::Given));
    SENTRIES.iter().for_each(|&sentry| link(&mut net, HIDDEN, sentry));
    (0..NODES).for_each(|node| start(&mut net, node, leader));
    net.run(15_000);
    assert_eq!(net.publish(USURPERS[0], 1, bytes(1, 100_000, variant)), Ok(()));
    assert!(net.run_until(5000, |net| SENTRIES.iter().all(|&at| net.undelivered(at, [1]) == 0)));
    net.run(1000);
    net
}

fn confirm(net: &mut Net, leader: usize) {
    assert_eq!(net.publish(leader, 1, bytes(1, 100_000, 0)), Ok(()));
    net.run(10);
    assert!(net.confirm(leader, 1).is_safe(), "the leader's block is not confirmed");
}

fn assert_gets_the_leaders_block(net: &mut Net, node: usize, leader: usize) {
    assert!(net.run_until(15_000, |net| net.undelivered(node, [1]) == 0), "the block never comes");
    let header = net.mesh(node).header(Height(1)).expect("a header");
    assert_eq!(header.fields().producer, identity(leader).key());
}

#[test]
fn a_member_behind_relays_that_hold_a_refused_twin_gets_the_leaders_block() {
    for loss in [0.0, 0.3] {
        let mut net = screened(0, 0);
        net.loss = loss;
        confirm(&mut net, 0);
        net.run(3000);
        assert!(loss > 0.0 || net.undelivered(HIDDEN, [1]) == 0, "the block takes over 3 s");
        assert_gets_the_leaders_block(&mut net, HIDDEN, 0);
    }
}

#[test]
fn so_it_does_if_a_second_usurper_has_signed_the_bytes_too() {
    let mut net = screened(0, 0);
    let (now, block) = (net.now, bytes(1, 100_000, 0));
    assert_eq!(net.mesh(USURPERS[1]).publish(now, Height(1), block), Ok(()));
    net.run(2000);
    confirm(&mut net, 0);
    assert_gets_the_leaders_block(&mut net, HIDDEN, 0);
}

#[test]
fn so_it_does_if_it_and_its_relays_were_away_and_it_is_not_ready_before() {
    let mut net = screened(0, 0);
    cut_off(&mut net, SENTRIES.into_iter().chain([HIDDEN]));
    net.run(5000);
    confirm(&mut net, 0);
    net.run(10_000);
    net.stop(HIDDEN);
    cut_off(&mut net, []);
    net.run(20_000);
    start(&mut net, HIDDEN, 0);
    assert!(net.run_until(15_000, |net| net.is_ready(HIDDEN)));
    assert_eq!(net.undelivered(HIDDEN, [1]), 0, "it is ready without the block");
    assert_gets_the_leaders_block(&mut net, HIDDEN, 0);
}

#[test]
fn so_it_does_at_each_of_150_heights() {
    let mut net = screened(0, 0);
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 256);
    (0..NODES).for_each(|node| start(&mut net, node, 0));
    net.run(15_000);
    net.stop(HIDDEN);
    for height in 2..=151 {
        net.tell(0..NODES, height);
        for producer in [USURPERS[0], 0] {
            let is_taken = |net: &mut Net| {
                net.run(50);
                net.publish(producer, height, bytes(height, 1000, 0)).is_ok()
            };
            assert!((0..100).any(|_| is_taken(&mut net)), "{producer} cannot publish {height}");
        }
    }
    net.run(2000);
    start(&mut net, HIDDEN, 0);
    net.tell([HIDDEN], 151);
    net.run_until(90_000, |net| net.undelivered(HIDDEN, 2..=151) == 0);
    assert_eq!(net.undelivered(HIDDEN, 2..=151), 0);
}

#[test]
fn a_leader_behind_such_relays_has_its_block_confirmed_whatever_their_bytes() {
    for variant in [0, 1] {
        let mut net = screened(HIDDEN, variant);
        confirm(&mut net, HIDDEN);
        for node in WITNESSES.filter(|&node| node != USURPERS[0]) {
            assert_gets_the_leaders_block(&mut net, node, HIDDEN);
        }
    }
}

#[test]
fn a_host_gets_no_block_for_a_headers_digest() {
    let mut net = screened(0, 0);
    let (now, name) = (net.now, net.signed[0].exact_name());
    for node in [SENTRIES[0], HIDDEN] {
        net.mesh(node).fetch(now, name);
    }
    net.run(6000);
    for node in [SENTRIES[0], HIDDEN] {
        assert!(matches!(net.nodes[node].fetched[..], [(_, Err(_))]));
    }
}

/// Open: see `journal/bugs/rs7-refused-header-waives-the-leaders-block.md`.
#[test]
#[should_panic(expected = "it is ready without the block")]
fn so_it_does_if_all_others_have_restarted_since() {
    let mut net = screened(0, 0);
    net.stop(HIDDEN);
    confirm(&mut net, 0);
    net.run(5000);
    (0..NODES).for_each(|node| net.stop(node));
    (0..NODES).for_each(|node| start(&mut net, node, 0));
    assert!(net.run_until(30_000, |net| net.is_ready(HIDDEN)));
    assert_eq!(net.undelivered(HIDDEN, [1]), 0, "it is ready without the block");
}
