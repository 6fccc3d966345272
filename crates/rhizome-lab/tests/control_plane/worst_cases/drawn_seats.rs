//! Nodes that go by the vouchers of drawn witnesses. The seats are public, so a cut can aim at them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use rhizome_link::DirectHead;
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Outgoing, PublicKey, Schedule, Time};

use super::corrupt;
use crate::net::{Meddler, Net, identity, members, roster};

const COUNT: usize = 200;

/// The network, its witnesses and the rest. Neither list has the producer, node 0.
fn with_drawn_seats() -> (Net, Vec<usize>, Vec<usize>) {
    let mut net = Net::new(COUNT, roster(members(COUNT, 1), Schedule::Any));
    net.start_all();
    let seats = net.mesh(0).witnesses().clone();
    let (seated, plain) = (1..COUNT).partition(|&node| seats.contains(&identity(node).key()));
    (net, seated, plain)
}

#[test]
fn a_cut_around_a_quorum_of_the_seats_leaves_nobody_outside_ready() {
    let (mut net, seated, plain) = with_drawn_seats();
    let inside = [&[0], &seated[..43], &net.neighbours(0)[..3]].concat();
    let outside = Vec::from_iter(plain.into_iter().filter(|node| !inside.contains(node)));
    inside.iter().for_each(|&node| net.nodes[node].side = 1);
    net.produce(1);
    net.run(10);
    assert!((0..3).any(|_| net.confirm(0, 1).is_safe()));
    net.run(5000);
    let ready = outside.iter().filter(|&&node| net.is_ready(node)).count();
    assert_eq!(ready, 0, "of {} nodes, some are ready without the block", outside.len());
}

#[test]
fn a_witness_that_abstains_from_old_polls_makes_no_node_unready() {
    let (mut net, seated, plain) = with_drawn_seats();
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 50);
    let unready = |net: &Net| plain.iter().filter(|&&node| !net.is_ready(node)).count();
    assert!(!net.run_until(3000, |net| unready(net) > 0));
    corrupt(&mut net, [seated[0]], |frame| {
        if let Frame::PollAnswer(answer) = frame {
            answer.stamp = answer.stamp.wrapping_sub(Duration::from_secs(4).as_nanos() as u64);
            answer.is_settled = false;
        }
    });
    let is_upset = net.run_until(12_000, |net| unready(net) > 0);
    assert!(!is_upset, "one liar has made {} nodes unready", unready(&net));
}

/// Who has sent a direct request to whom.
#[derive(Default)]
struct Requests(BTreeSet<(usize, usize)>);

impl Meddler for Requests {
    fn rewrite(&mut self, _: usize, _: &PublicKey, _: &mut Outgoing) -> bool {
        true
    }

    fn carry(&mut self, at: Time, ends: (usize, usize), bytes: Vec<u8>) -> Option<(Time, Vec<u8>)> {
        self.0.extend(DirectHead::parse(&bytes).filter(|head| !head.is_reply).map(|_| ends));
        Some((at, bytes))
    }
}

/// No regular read of all is due in this time.
#[test]
fn loss_does_not_make_nodes_read_all_the_witnesses() {
    let (mut net, seated, plain) = with_drawn_seats();
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 20);
    for loss in [0.0, 0.3] {
        let requests = Rc::new(RefCell::new(Requests::default()));
        net.loss = loss;
        net.meddler = Some(Rc::<RefCell<Requests>>::clone(&requests));
        net.run(6000);
        let Requests(pairs) = requests.take();
        let asked_by = |node| seated.iter().filter(|&&seat| pairs.contains(&(node, seat))).count();
        let readers = plain.iter().filter(|&&node| asked_by(node) > 40).count();
        assert!(
            readers < plain.len() / 10,
            "at a loss of {loss}, {readers} read all the witnesses"
        );
    }
}

/// Confirms a block behind a cut around 43 seats, and returns how many plain nodes outside stay ready.
fn ready_outside_a_quorum(net: &mut Net, seated: &[usize], plain: &[usize]) -> usize {
    let near = net.neighbours(0).into_iter().take(3);
    near.chain([0]).chain(seated[..43].iter().copied()).for_each(|node| net.nodes[node].side = 1);
    assert!(net.run_until(10_000, |net| net.is_ready(0)));
    net.produce(1);
    net.run(10);
    assert!((0..3).any(|_| net.confirm(0, 1).is_safe()));
    net.run(5000);
    plain.iter().filter(|&&node| net.nodes[node].side == 0 && net.is_ready(node)).count()
}

#[test]
fn a_node_that_is_cut_off_together_with_the_seats_that_it_polls_is_not_ready_after_5_s() {
    let (mut net, mut seated, plain) = with_drawn_seats();
    let requests = Rc::new(RefCell::new(Requests::default()));
    net.meddler = Some(Rc::<RefCell<Requests>>::clone(&requests));
    net.run(4000);
    let Requests(pairs) = requests.take();
    let asked_by = |node| seated.iter().filter(|&&seat| pairs.contains(&(node, seat))).count();
    let victim = plain.into_iter().min_by_key(|&node| asked_by(node)).expect("a plain node");
    seated.retain(|&seat| !pairs.contains(&(victim, seat)));
    assert_eq!(ready_outside_a_quorum(&mut net, &seated, &[victim]), 0, "ready without the block");
}

#[test]
fn an_outage_that_is_over_leaves_no_node_easier_to_mislead() {
    let (mut net, seated, plain) = with_drawn_seats();
    for (side, ms) in [(1, 20_000), (0, 40_000)] {
        seated[..30].iter().for_each(|&node| net.nodes[node].side = side);
        net.run(ms);
    }
    assert_eq!(ready_outside_a_quorum(&mut net, &seated, &plain), 0, "ready without the block");
}

#[test]
fn a_cut_that_grows_in_two_steps_leaves_nobody_outside_ready() {
    let (mut net, seated, plain) = with_drawn_seats();
    seated[..30].iter().for_each(|&node| net.nodes[node].side = 1);
    net.run(20_000);
    assert_eq!(ready_outside_a_quorum(&mut net, &seated, &plain), 0, "ready without the block");
}

/// One regular read of all the witnesses is due in this time.
#[test]
fn a_far_witness_is_not_polled_again_while_its_answer_is_on_its_way() {
    let (mut net, seated, plain) = with_drawn_seats();
    let directs = crate::receipts::Directs::watch(&mut net);
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 50);
    net.run(25_000);
    let is_poll = |(from, to): &(usize, usize)| plain.contains(from) && seated.contains(to);
    let polls = Vec::from_iter(directs.take().0.into_iter().filter(is_poll));
    let pairs = BTreeSet::from_iter(&polls).len();
    assert!(pairs > plain.len() * seated.len() / 2, "only {pairs} pairs have had a poll");
    assert!(polls.len() < pairs * 5 / 4, "{} polls for {pairs} pairs", polls.len());
}

#[test]
fn a_cancel_makes_no_far_node_unready() {
    let (mut net, _, plain) = with_drawn_seats();
    let (far, name) = (&plain[..10], net.dud(0, 1, 0).name());
    far.iter().for_each(|&node| net.nodes[node].delay_ms = 250);
    net.run(3000);
    let now = net.now;
    far.iter().for_each(|&node| net.mesh(node).cancel(now, name));
    net.produce(1);
    let is_upset = net.run_until(10_000, |net| far.iter().any(|&node| !net.is_ready(node)));
    assert!(!is_upset, "a node is unready {:?} after its cancel", net.now - now);
    assert!(far.iter().all(|&node| net.undelivered(node, [1]) == 1));
}
