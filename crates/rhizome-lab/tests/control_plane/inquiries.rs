//! What a node does at a height where members hold a block, and its neighbours do not supply one.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Admission, BlockName, Header, Height, MemberAddress, Schedule};

use crate::net::{Net, TURNS, bytes, members, pin, roster};
use crate::{chain, range};

/// The block that a node has stored as its height's own.
fn stored(net: &Net, node: usize, height: u64) -> Option<BlockName> {
    net.nodes[node].disk.blocks.get(&height).map(|block| block.name())
}

fn gives_no_pieces(net: &mut Net, nodes: impl IntoIterator<Item = usize>) {
    for node in nodes {
        net.nodes[node].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    }
}

/// Counts the requests for names that go by link, as all do in a small mesh.
fn count_requests(net: &mut Net) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    for node in &mut net.nodes {
        let count = Rc::clone(&count);
        node.filter = Some(Box::new(move |frame| {
            count.set(count.get() + usize::from(matches!(frame, Frame::NamesRequest(_))));
            true
        }));
    }
    count
}

/// Node 4 has missed so many confirmed blocks, which all the others have then cancelled.
fn after_all_have_cancelled(blocks: u64) -> Net {
    let mut net = Net::new(5, roster(members(5, 1), Schedule::Any));
    net.start_all();
    net.stop(4);
    chain(&mut net, 1..=blocks, 300, &[]);
    assert!(net.confirm(0, blocks).is_safe());
    net.run(5000);
    for header in net.signed.clone() {
        let now = net.now;
        (0..4).for_each(|node| net.mesh(node).cancel(now, header.name()));
    }
    net.start(4);
    net
}

#[test]
fn a_node_is_not_ready_before_it_has_the_confirmed_blocks_that_all_holders_have_cancelled() {
    let mut net = after_all_have_cancelled(40);
    assert!(net.run_until(15_000, |net| net.is_ready(4)), "it is never ready");
    assert_eq!(net.undelivered(4, 1..=40), 0, "it is ready without confirmed blocks");
    assert_eq!(net.nodes[4].fetched, [], "its host has asked for nothing");
}

#[test]
fn nor_does_it_get_ready_if_those_do_not_come_until_its_own_host_cancels_them() {
    let mut net = after_all_have_cancelled(1);
    gives_no_pieces(&mut net, 0..4);
    assert!(!net.run_until(30_000, |net| net.is_ready(4)), "it is ready without the block");
    let (now, name) = (net.now, net.signed[0].name());
    net.mesh(4).cancel(now, name);
    assert!(net.run_until(3000, |net| net.is_ready(4)));
}

/// No one of the dead proposals is held by enough members to matter, but every member holds one.
#[test]
fn dead_proposals_that_different_members_have_cancelled_do_not_keep_a_node_unready() {
    let mut net = Net::new(7, roster(members(7, 1), Schedule::Any));
    net.start_all();
    net.stop(6);
    for height in 1..=5 {
        let name = net.dud(0, height, 0).name();
        let (now, holder) = (net.now, height as usize);
        (1..6).filter(|&node| node != holder).for_each(|node| net.mesh(node).cancel(now, name));
        chain(&mut net, [height], 1000, &[]);
        let now = net.now;
        [0, holder].into_iter().for_each(|node| net.mesh(node).cancel(now, name));
    }
    net.start(6);
    assert!(net.run_until(15_000, |net| net.is_ready(6)));
}

/// The `victims` hear of a dud of producer 1 first. Producer 0 then publishes at that height.
fn after_a_dud(victims: impl IntoIterator<Item = usize>, prepare: impl FnOnce(&mut Net)) -> Net {
    let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
    net.start_all();
    prepare(&mut net);
    // The dud does not spread, as if the two had been sent at one moment.
    victims.into_iter().for_each(|victim| net.show(1, victim, &net.dud(1, 1, 1)));
    assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
    net
}

#[test]
fn a_witness_that_first_heard_of_a_dud_stays_ready_and_gives_a_receipt_for_the_rival() {
    let mut net = after_a_dud([6, 7], |_| {});
    assert!(!net.run_until(10_000, |net| !net.is_ready(7)), "the equivocation made it unready");
    let name = net.signed[0].name();
    assert_eq!([6, 7].map(|node| stored(&net, node, 1)), [Some(name); 2]);
    assert!(net.mesh(7).holds(name) && net.nodes[7].disk.archive.is_empty());
    assert_eq!(net.nodes[7].disk.disputed, [1]);
}

/// Half hold the block, so neither they nor the others are a quorum.
#[test]
fn if_only_half_name_the_rival_a_node_is_ready_with_it_and_gives_no_receipt() {
    let mut net = after_a_dud(4..8, |_| {});
    net.run(10_000);
    let name = net.signed[0].name();
    for node in 4..8 {
        assert!(net.is_ready(node) && net.nodes[node].disk.archive.contains_key(&name));
        assert!(!net.mesh(node).holds(name));
    }
}

#[test]
fn a_node_is_not_ready_while_its_disk_is_still_writing_the_rival() {
    let mut net = after_a_dud(4..8, |net| net.nodes[7].sync_ms = 8000);
    let has_a_block = |net: &Net| net.undelivered(7, [1]) == 0;
    net.run(6000);
    assert!(!has_a_block(&net));
    assert!(net.run_until(30_000, |net| net.is_ready(7)), "it is never ready");
    assert!(has_a_block(&net), "it is ready with no block at a height that most hold");
}

#[test]
fn nor_while_that_fails_and_it_tries_until_the_rival_is_stored() {
    let mut net = after_a_dud(4..8, |net| net.nodes[7].failing_rivals = usize::MAX);
    net.run(6000);
    assert!(!net.run_until(60_000, |net| net.is_ready(7)), "it is ready without a block");
    let writes = usize::MAX - std::mem::take(&mut net.nodes[7].failing_rivals);
    assert!((5..20).contains(&writes), "it has tried {writes} times");
    assert!(net.run_until(15_000, |net| net.is_ready(7)));
    assert!(net.nodes[7].disk.archive.contains_key(&net.signed[0].name()));
    assert_eq!(net.nodes[7].fetched, [], "its host has asked for nothing");
}

/// Each producer's block reaches half of the nodes, and the first's pieces are held up for a while.
#[test]
fn no_node_gets_two_blocks_unasked_whichever_comes_first_and_however_slow_its_disk_is() {
    let mut firsts = BTreeSet::new();
    for (held_ms, sync_ms) in (0..16).flat_map(|step| [0, 300, 3000].map(|ms| (step * 400, ms))) {
        let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
        net.start_all();
        net.nodes[7].sync_ms = sync_ms;
        [1, 5, 6, 7].into_iter().for_each(|node| net.nodes[node].side = 1);
        gives_no_pieces(&mut net, [1]);
        for producer in 0..2 {
            assert_eq!(net.publish(producer, 1, bytes(1, 1000, producer as u64)), Ok(()));
        }
        net.run(200);
        net.nodes.iter_mut().for_each(|node| node.side = 0);
        net.run(held_ms);
        net.nodes[1].filter = None;
        net.run(20_000);
        for node in 2..8 {
            let disk = &net.nodes[node].disk;
            let delivered = disk.blocks.len() + disk.archive.len();
            assert_eq!(delivered, 1, "node {node}, held for {held_ms} ms, {sync_ms} ms a sync");
        }
        firsts.insert(net.nodes[7].disk.archive.len());
    }
    assert_eq!(firsts.len(), 2, "the same block always came first");
}

#[test]
fn a_rival_that_the_judge_refuses_is_neither_fetched_nor_waited_for() {
    let mut net = after_a_dud([7], |net| {
        let refused = net.dud(0, 1, 0).hash();
        let judge = move |header: &Header| {
            if header.hash == refused { Admission::Ignore } else { Admission::Relay }
        };
        net.mesh(7).set_judge(Arc::new(judge));
    });
    net.run(15_000);
    assert_eq!((net.is_ready(7), net.undelivered(7, [1])), (true, 1));
    assert_eq!(net.request(7, 1), "fetching", "it does not deny the height");
}

#[test]
fn nor_is_one_that_the_host_has_cancelled() {
    let mut net = after_a_dud([7], |_| {});
    net.run(100);
    let (now, name) = (net.now, net.signed[0].name());
    net.mesh(7).cancel(now, name);
    net.run(15_000);
    assert_eq!((net.is_ready(7), net.undelivered(7, [1])), (true, 1));
}

/// Node 7 has the header of the confirmed block, and is cut off with the producer of the loser.
#[test]
fn a_node_that_is_cut_off_with_a_loser_does_not_give_up_the_confirmed_block() {
    let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
    net.start_all();
    gives_no_pieces(&mut net, 0..7);
    net.nodes[1].side = 1;
    assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
    assert!(net.run_until(500, |net| net.get(7, 1) == "fetching"));
    net.nodes[7].side = 1;
    net.nodes.iter_mut().for_each(|node| node.filter = None);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    assert!(net.confirm(0, 1).is_safe());
    net.run(30_000);
    assert_eq!((net.undelivered(7, [1]), &net.nodes[7].disk.disputed[..]), (1, &[1][..]));
    [1, 7].into_iter().for_each(|node| net.nodes[node].side = 0);
    assert!(net.run_until(60_000, |net| net.is_ready(7)));
    assert_eq!(stored(&net, 7, 1), Some(net.signed[0].name()));
}

/// Node 7 has handed the loser to a disk that hangs, and then hears that all the others hold a rival.
#[test]
fn a_witness_whose_disk_hangs_never_gives_way() {
    let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
    net.start_all();
    net.nodes[7].sync_ms = 20_000;
    [1, 7].into_iter().for_each(|node| net.nodes[node].side = 1);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
    net.run(600);
    let loser = net.mesh(7).header(Height(1)).unwrap().name();
    net.stop(1);
    net.nodes[7].side = 0;
    net.run(45_000);
    assert_eq!((stored(&net, 7, 1), &net.nodes[7].disk.disputed[..]), (Some(loser), &[1][..]));
    assert!(net.mesh(7).holds(loser) && net.nodes[7].disk.archive.is_empty());
}

#[test]
fn a_follower_takes_a_block_that_its_pin_has_stored_and_cancelled() {
    let mut net = Net::new(5, roster(members(4, 1), Schedule::Any));
    (net.nodes[4].config.pins, net.nodes[3].config.pins) = (vec![pin(3)], vec![pin(4)]);
    (0..4).for_each(|node| net.start(node));
    net.run(15_000);
    chain(&mut net, [1], 5000, &[]);
    let (now, name) = (net.now, net.signed[0].name());
    net.mesh(3).cancel(now, name);
    net.start(4);
    assert!(net.run_until(15_000, |net| net.is_ready(4)));
    assert_eq!(stored(&net, 4, 1), Some(name));
}

#[test]
fn nobody_is_asked_for_names_in_a_lossy_mesh_or_for_a_dud_that_nobody_holds() {
    let mut net = Net::new(8, roster(members(8, 2), TURNS));
    net.loss = 0.3;
    net.start_all();
    net.tell(0..8, 0);
    let requests = count_requests(&mut net);
    chain(&mut net, 1..=20, 500, &range(0..8));
    (0..8).for_each(|node| net.show(0, node, &net.dud(net.owner(21), 21, 1)));
    net.run(20_000);
    assert!(net.mesh(7).header(Height(21)).is_some());
    assert_eq!(requests.get(), 0);
}

/// Most members are no neighbours, and the hidden one has only its pin to ask.
#[test]
fn in_a_larger_and_lossy_mesh_the_victims_of_a_dud_take_the_rival() {
    let mut all = members(21, 2);
    all[20].address = MemberAddress::default();
    let mut net = Net::new(21, roster(all, Schedule::Any));
    (net.nodes[20].config.pins, net.nodes[1].config.pins) = (vec![pin(1)], vec![pin(20)]);
    net.start_all();
    let public = net.neighbours(1).into_iter().filter(|&node| node != 0 && node != 20);
    let victims = Vec::from_iter(public.take(3).chain([20]));
    victims.iter().for_each(|&victim| net.show(1, victim, &net.dud(1, 1, 1)));
    net.loss = 0.3;
    assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
    net.run(10_000);
    let name = net.signed[0].name();
    for victim in victims {
        assert_eq!(net.nodes[victim].disk.disputed, [1], "{victim} never had the dud first");
        assert_eq!((stored(&net, victim, 1), net.is_ready(victim)), (Some(name), true));
    }
}

/// Half of the members hear of a dud first, so they keep its header and store the block as a rival.
#[test]
fn a_follower_takes_a_block_that_its_pin_has_only_as_a_rival() {
    let mut net = Net::new(9, roster(members(8, 2), Schedule::Any));
    (net.nodes[8].config.pins, net.nodes[7].config.pins) = (vec![pin(7)], vec![pin(8)]);
    net.start_all();
    (4..8).for_each(|victim| net.show(1, victim, &net.dud(1, 1, 1)));
    assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
    net.run(15_000);
    let name = net.signed[0].name();
    assert!(net.nodes[7].disk.archive.contains_key(&name) && !net.mesh(7).holds(name));
    assert_eq!((net.is_ready(8), net.undelivered(8, [1])), (true, 0));
}

/// Node 7 and its follower have only the header of the confirmed block when node 7's host asks for the loser.
#[test]
fn a_loser_that_its_pin_has_fetched_does_not_make_a_follower_give_up_the_confirmed_block() {
    let mut net = Net::new(9, roster(members(8, 2), Schedule::Any));
    (net.nodes[8].config.pins, net.nodes[7].config.pins) = (vec![pin(7)], vec![pin(8)]);
    net.start_all();
    (net.nodes[1].side, net.nodes[7].side, net.nodes[8].side) = (1, 2, 2);
    for producer in 0..2 {
        assert_eq!(net.publish(producer, 1, bytes(1, 1000, producer as u64)), Ok(()));
    }
    net.run(10);
    assert!(net.confirm(0, 1).is_safe());
    let [winner, loser] = [0, 1].map(|node| net.mesh(node).header(Height(1)).unwrap().name());
    gives_no_pieces(&mut net, [0, 2, 3, 4, 5, 6]);
    (net.nodes[7].side, net.nodes[8].side) = (0, 0);
    let has_header = |net: &Net| net.nodes[8].mesh.as_ref().unwrap().is_fetching(Height(1));
    assert!(net.run_until(5000, has_header));
    net.nodes[1].side = 0;
    let now = net.now;
    net.mesh(7).fetch(now, loser);
    assert!(net.run_until(5000, |net| net.nodes[7].disk.archive.contains_key(&loser)));
    net.nodes.iter_mut().for_each(|node| node.filter = None);
    net.run(20_000);
    assert_eq!((stored(&net, 8, 1), net.is_ready(8)), (Some(winner), true), "{loser:?} has lost");
    assert!(net.nodes[8].disk.archive.is_empty());
}
