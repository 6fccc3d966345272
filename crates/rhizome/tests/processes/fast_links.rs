//! Links that bring pieces faster than a node can check them.

use crate::network::{Network, noise};

#[test]
fn every_block_arrives_over_links_of_ten_gigabits() {
    let network = Network::laid_out(4, |layout| {
        for node in &mut layout.nodes {
            (node.settings.uplink_mbit, node.settings.downlink_mbit) = (Some(10_000), Some(10_000));
        }
    })
    .start();
    for height in 1..=8 {
        let block = noise(height, 8 << 20);
        assert_eq!(network.nodes[0].publish(height, &block).status, 201);
        network.nodes.iter().for_each(|node| node.await_bytes(height, &block));
    }
}
