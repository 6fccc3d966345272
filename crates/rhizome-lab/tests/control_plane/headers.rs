//! Which headers enter, and the disputes between them.

use std::sync::Arc;
use std::time::Duration;

use rhizome_lab::sim::Hollow;
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Admission, Header, Height, Roster, Schedule};

use crate::epochs::{cut_off, put};
use crate::net::{Disk, Net, TURNS, bytes, identity, members, pin, roster};
use crate::{chain, range};

/// Every node has the position, and the roster changes as `docs/operating.md` says.
#[test]
fn a_retired_producer_takes_no_height_with_headers_that_were_waiting() {
    let mut all = members(8, 4);
    let mut net = Net::new(8, roster(all.clone(), TURNS));
    net.start_all();
    net.tell(0..8, 0);
    // These are far beyond the horizon, so they wait.
    for height in (44..=200).step_by(4) {
        let dud = net.dud(3, height, 7);
        (0..8).filter(|&node| node != 3).for_each(|node| net.show(3, node, &dud));
        net.run(2);
    }
    all[3].last_height = Some(20);
    net.reload(&roster(all, TURNS));
    let mut refused = Vec::new();
    for height in 1..=100 {
        let result = net.publish(net.owner(height), height, bytes(height, 1000, 0));
        refused.extend(result.is_err().then_some(height));
        net.run(2000);
        net.tell(0..8, height);
    }
    net.stop(7);
    net.start(7);
    net.tell([7], 100);
    let is_ready = net.run_until(60_000, |net| net.is_ready(7));
    assert_eq!((refused, is_ready), (vec![], true), "refused turns, and a restarted relay");
}

/// The producer first shows each node two headers for one block, and only then the other block's.
#[test]
fn a_second_header_for_the_same_bytes_does_not_hide_an_equivocation() {
    let mut net = Net::new(6, roster(members(6, 1), Schedule::Any));
    net.start_all();
    for note in [&b"a"[..], b"b"] {
        for node in 1..6 {
            let header = Header { note: note.into(), ..net.draft(0, 1, node as u64 % 2) };
            net.show(0, node, &header.sign::<Hollow>(&identity(0)));
        }
    }
    net.run(1000);
    // Each node is even shown both blocks' headers.
    for (node, variant) in (1..6).flat_map(|node| [(node, 0), (node, 1)]) {
        net.show(0, node, &net.dud(0, 1, variant));
    }
    net.run(10_000);
    let [one, other] = [1, 2].map(|node| net.mesh(node).header(Height(1)).unwrap().hash());
    assert_ne!(one, other);
    assert_eq!(
        (1..6).filter(|&node| net.nodes[node].disk.disputed == [1]).count(),
        5,
        "nodes that report the dispute"
    );
}

#[test]
fn a_retired_producer_takes_no_height_with_a_header_that_was_listed_or_being_verified() {
    let mut all = members(6, 4);
    let mut net = Net::new(6, roster(all.clone(), TURNS));
    net.start_all();
    net.tell(0..6, 0);
    net.show(3, 5, &net.dud(3, 4, 7));
    net.run(20);
    net.nodes[5].held_jobs = Some(Vec::new());
    net.show(3, 5, &net.dud(3, 8, 7));
    net.run(20);
    let (now, jobs) = (net.now, net.nodes[5].held_jobs.take().unwrap());
    assert!(net.mesh(5).header(Height(4)).is_some() && !jobs.is_empty());

    all[3].last_height = Some(3);
    net.reload(&roster(all, TURNS));
    jobs.into_iter().for_each(|job| net.mesh(5).handle_done(now, job.run()));
    chain(&mut net, 1..=8, 500, &range(0..6));
    assert_eq!((net.undelivered(5, 1..=8), &net.nodes[5].disk.disputed[..]), (0, &[][..]));
}

#[test]
fn a_node_that_reloads_its_roster_late_keeps_its_neighbours_and_catches_up() {
    let all = members(20, 1);
    let small = Roster::new("control", 1500, 1000, Schedule::Any, all.clone()).unwrap();
    let large = roster(all, Schedule::Any);
    let mut net = Net::new(20, large.clone());
    net.nodes[19].config.roster = small.into();
    net.start_all();
    for height in 1..=20 {
        assert_eq!(net.publish(0, height, bytes(height, 200_000, 0)), Ok(()));
        net.run(2000);
    }
    net.reload(&large);
    assert!(net.run_until(10_000, |net| net.undelivered(19, 1..=20) == 0), "it is shunned");
}

#[test]
fn two_sides_of_a_partition_that_have_different_blocks_for_a_height_find_that_out() {
    let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
    net.start_all();
    net.tell(0..8, 0);
    (0..8).for_each(|node| net.nodes[node].side = node as u8 % 2);
    net.run(3000);
    for producer in 0..2 {
        assert_eq!(net.publish(producer, 1, bytes(1, 1000, producer as u64)), Ok(()));
    }
    net.run(1000);
    crate::chain(&mut net, 2..=100, 100, &crate::range(0..8));
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    let is_known = |net: &Net| net.nodes.iter().all(|node| node.disk.disputed == [1]);
    assert!(net.run_until(30_000, is_known), "some node never says `disputed`");
}

/// Its sender is behind, and would shun a neighbour that twice leaves a header unanswered.
#[test]
fn a_live_header_for_a_closed_height_is_acknowledged() {
    let mut net = Net::new(3, roster(members(3, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.start_all();
    chain(&mut net, 1..=12, 700, &[]);
    assert!(net.mesh(2).is_closed(Height(1)));
    let (answer, answers) = std::sync::mpsc::channel();
    net.nodes[2].filter = Some(Box::new(move |frame| match frame {
        Frame::Feedback(feedback) => answer.send(feedback.height).is_ok(),
        _ => true,
    }));
    let header = net.signed[0].clone();
    net.inject(1, 2, &Frame::Header { age: Some(Duration::ZERO), header: header.as_bytes() });
    net.run(50);
    assert!(answers.try_iter().any(|height| height == Height(1)));
}

#[test]
fn a_follower_that_was_away_learns_of_a_dispute_that_its_pins_know() {
    let mut all = members(8, 2);
    all[1].stake = 0;
    let mut net = Net::new(9, roster(all, Schedule::Any));
    net.nodes[8].config.pins = vec![pin(6), pin(7)];
    (6..8).for_each(|node| net.nodes[node].config.pins = vec![pin(8)]);
    net.start_all();
    net.tell(0..9, 2);
    net.stop(8);
    cut_off(&mut net, [1, 6, 7]);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    cut_off(&mut net, []);
    assert!(net.run_until(60_000, |net| (6..8).all(|node| net.nodes[node].disk.disputed == [1])));
    assert_eq!(put(&mut net, 0, 2), Ok(()));
    net.run(10_000);
    net.start(8);
    net.tell([8], 2);
    net.run(60_000);
    assert!(net.is_ready(8));
    let Disk { blocks, disputed, .. } = &net.nodes[8].disk;
    let has_winner = blocks[&1].name() == net.nodes[0].disk.blocks[&1].name();
    assert!(
        has_winner || *disputed == [1],
        "the follower has only the loser, and knows of no dispute"
    );
}

#[test]
fn a_double_signature_is_evidence_although_another_producer_has_a_block_there() {
    let evidence_after = |shown: &[(usize, u64)]| {
        let mut net = Net::new(5, roster(members(5, 2), Schedule::Any));
        net.start_all();
        net.tell(0..5, 1);
        assert_eq!(put(&mut net, 0, 1), Ok(()));
        for &(producer, variant) in shown {
            let header = net.dud(producer, 1, variant);
            net.show(producer, 4, &header);
            net.run(5000);
        }
        net.nodes[4].disk.evidence.clone()
    };
    let case = [(identity(0).key(), 1)];
    assert_eq!(evidence_after(&[(0, 2)]), case);
    assert_eq!(
        evidence_after(&[(1, 1), (0, 2)]),
        case,
        "the third block has hidden the double signature"
    );
}

#[test]
fn a_double_signature_is_evidence_although_the_judge_refuses_both_blocks() {
    let mut net = Net::new(5, roster(members(5, 2), Schedule::Any));
    net.start_all();
    net.tell(0..5, 1);
    (0..5).for_each(|node| net.mesh(node).set_judge(Arc::new(|_: &Header| Admission::Ignore)));
    for (height, variant) in (1..=20).flat_map(|height| [(height, 1), (height, 2)]) {
        net.show(1, 4, &net.dud(1, height, variant));
        net.run(500);
    }
    net.run(5000);
    let first_cases = Vec::from_iter((1..=8).map(|height| (identity(1).key(), height)));
    for node in 2..5 {
        assert_eq!(net.nodes[node].disk.evidence, first_cases, "node {node}");
        assert_eq!(net.mesh(node).header(Height(1)), None);
    }
}

#[test]
fn a_node_that_was_away_for_longer_than_the_window_gets_the_evidence_from_restarted_nodes() {
    let mut net = Net::new(5, roster(members(5, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.start_all();
    net.stop(4);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.show(0, 1, &net.dud(0, 1, 7));
    chain(&mut net, 2..=60, 700, &[]);
    assert!(net.mesh(1).is_closed(Height(1)));
    (0..4).for_each(|node| net.stop(node));
    net.loss = 0.2;
    net.start_all();
    for node in 1..5 {
        let Disk { evidence, disputed, .. } = &net.nodes[node].disk;
        assert_eq!((evidence, disputed), (&vec![(identity(0).key(), 1)], &vec![1]), "node {node}");
    }
}

#[test]
fn two_sides_of_a_partition_find_their_dispute_although_one_has_pruned_the_height() {
    let mut all = members(8, 2);
    all[1].stake = 0;
    let mut net = Net::new(8, roster(all, Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.start_all();
    net.tell(0..8, 1);
    cut_off(&mut net, [1, 6, 7]);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    for height in 1..=60 {
        net.tell([0, 2, 3, 4, 5], height);
        assert_eq!(put(&mut net, 0, height), Ok(()));
        net.run(500);
    }
    assert!(net.mesh(2).is_closed(Height(1)) && net.undelivered(6, 1..=1) == 0);
    cut_off(&mut net, []);
    net.tell(0..8, 60);
    let is_known = |net: &Net| net.nodes.iter().all(|node| node.disk.disputed == [1]);
    assert!(net.run_until(60_000, is_known), "some node never says `disputed`");
}

#[test]
fn a_member_that_may_not_produce_disputes_no_height() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.start_all();
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    let [honest, one, other] = [net.signed[0].clone(), net.dud(3, 1, 1), net.dud(3, 1, 2)];
    for first in [&honest, &one] {
        net.inject(3, 2, &Frame::Conflict([first.as_bytes(), other.as_bytes()]));
    }
    net.run(5000);
    assert!(net.nodes.iter().all(|node| node.disk.disputed.is_empty()));
}
