//! A node that has lost the file of a block which it has delivered.

use rhizome_mesh::wire::Frame;

use crate::custody::confirm_all;
use crate::epochs::{cut_off, staked};
use crate::net::{Net, bytes, pin};

/// The follower's pins 1 and 6 have delivered a loser, and only its pin 2 has the confirmed block.
#[test]
fn pins_that_hold_a_rival_do_not_make_a_follower_ready_without_its_lost_file() {
    let mut net = Net::new(8, staked(7, 2..6));
    net.nodes[7].config.pins = [1, 6, 2].map(pin).into();
    [1, 6, 2].into_iter().for_each(|node| net.nodes[node].config.pins = vec![pin(7)]);
    net.start_all();
    cut_off(&mut net, [1, 6]);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    confirm_all(&mut net, [1]);
    net.run(2000);
    cut_off(&mut net, []);
    net.run(10_000);

    let lost = net.nodes[7].disk.blocks.remove(&1).expect("the confirmed block");
    net.nodes[7].disk.lost.push(lost.header.clone());
    for node in [1, 6, 2] {
        net.nodes[node].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    }
    net.start(7);
    let lacks_it = |net: &Net| net.is_ready(7) && net.nodes[7].disk.blocks.is_empty();
    assert!(!net.run_until(30_000, lacks_it), "it is ready without the block");
    net.stop(2);
    assert!(!net.run_until(30_000, lacks_it), "it is ready once the holder is silent");
    net.nodes.iter_mut().for_each(|node| node.filter = None);
    net.start(2);
    assert!(net.run_until(60_000, |net| net.is_ready(7)));
    assert_eq!(net.nodes[7].disk.blocks[&1].name(), lost.name());
}
