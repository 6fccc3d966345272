//! New witnesses that heard a loser's header before they caught up on the confirmed block.

use std::ops::Range;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Roster, Schedule};

use crate::net::{Net, bytes, identity, members, roster};

fn listing(witnesses: Range<usize>) -> Roster {
    let mut all = members(11, 2);
    for producer in &mut all[..2] {
        producer.witnesses = witnesses.clone().map(|node| identity(node).key()).collect();
    }
    roster(all, Schedule::Any)
}

/// Nodes 2 to 5 confirm a block and hand over to nodes 6 to 9. Node 10 has been away, and then reaches only those.
fn assert_not_ready_without_the_block(have_heard_a_loser: bool) {
    let (mut net, heirs) = (Net::new(11, listing(2..6)), 6..10);
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 30);
    net.start_all();
    net.tell(0..11, 1);
    net.nodes[10].side = 2;
    heirs.clone().for_each(|node| net.nodes[node].side = 1);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    net.run(100);
    assert!(net.confirm(1, 1).is_safe());
    // The heirs hear of their epoch before they hear of the block.
    let passes = |frame: &Frame<'_>| !matches!(frame, Frame::Header { .. } | Frame::Offer { .. });
    net.nodes[..6].iter_mut().for_each(|node| node.filter = Some(Box::new(passes)));
    heirs.clone().for_each(|node| net.nodes[node].side = 0);
    net.reload(&listing(heirs.clone()));
    net.run(2000);
    if have_heard_a_loser {
        let loser = net.dud(0, 1, 0);
        heirs.clone().for_each(|node| net.show(0, node, &loser));
    }
    net.run(100);
    net.nodes.iter_mut().for_each(|node| node.filter = None);
    net.run(30_000);
    assert!(heirs.clone().all(|node| net.mesh(node).post().is_in_office()));

    heirs.for_each(|node| net.nodes[node].side = 2);
    assert!(net.run_until(30_000, |net| net.is_ready(10)));
    assert_eq!(net.undelivered(10, [1]), 0, "it is ready without the block");
}

#[test]
fn new_witnesses_make_no_node_ready_without_a_block_of_the_epoch_before() {
    assert_not_ready_without_the_block(false);
}

#[test]
fn nor_do_those_that_heard_a_loser_first() {
    assert_not_ready_without_the_block(true);
}
