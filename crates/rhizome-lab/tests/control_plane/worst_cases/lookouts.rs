//! Nodes that go by a lot and a few seats. The seats are public, so a cut can aim at them.

use std::time::Duration;

use rhizome_mesh::Schedule;
use rhizome_mesh::wire::Frame;

use super::corrupt;
use crate::net::{Net, identity, members, roster};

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
