//! What a confirmation rests on.

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Height, Schedule};
use rhizome_node::sans_io::Chain;

use crate::net::{Net, bytes, members, roster};

#[test]
fn asking_for_more_copies_does_not_confirm_a_block_with_one() {
    let mut net = Net::new(8, roster(members(8, 1), Schedule::Any));
    net.nodes[0].config.publish_copies = 6;
    net.start_all();
    (net.nodes[0].side, net.nodes[1].side) = (1, 1);
    net.run(5000);
    net.produce(1);
    net.run(10);
    let confirmation = net.confirm(0, 1);
    assert!(!confirmation.is_safe(), "one copy is taken for safe: {confirmation:?}");
}

/// Two of eleven neighbours give receipts for a block of which they have only the header.
#[test]
fn two_hostile_receipts_do_not_confirm_a_block_that_has_not_left() {
    let mut net = Net::new(12, roster(members(12, 1), Schedule::Any));
    net.start_all();
    assert_eq!(net.publish(0, 1, bytes(1, 8 << 20, 0)), Ok(()));
    net.run(15);
    let receipt =
        Chain::receipt(net.mesh(1).post().epoch, net.mesh(1).header(Height(1)).unwrap().name());
    (1..3).for_each(|node| net.inject(node, 0, &Frame::Message(&receipt)));
    assert!(net.confirm(0, 1).is_safe());
    net.wipe(0);
    net.run(60_000);
    assert!((3..12).any(|node| net.get(node, 1) == "200"), "the confirmed block is lost");
}

#[test]
fn a_block_that_is_put_again_after_the_witnesses_have_pruned_it_is_too_old() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes[1..].iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.start_all();
    crate::chain(&mut net, 1..=20, 500, &[]);
    net.run(3000);
    assert!(net.confirm(0, 20).is_safe());
    assert_eq!(format!("{:?}", net.confirm(0, 1).result()), "Err(TooOld)");
}
