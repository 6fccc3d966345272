//! Blocks of the largest size that a roster may allow.

use std::fs;

use rhizome_mesh::Roster;

use crate::network::{Network, block, noise};

#[test]
#[ignore = "long: it moves 128 MiB between real nodes"]
fn the_largest_block_is_delivered_and_caught_up_from_a_relays_disk() {
    let largest = *Roster::BLOCK_SIZES.end();
    assert_eq!(largest, 128 << 20);
    let mut network = Network::laid_out(3, |layout| layout.max_block_size = largest).start();
    let [producer, relay, wiped] = &mut network.nodes[..] else { unreachable!() };
    let mut bytes = noise(1, largest + 1);
    producer.put(1, &bytes).assert_error(413, "too_large");
    bytes.pop();
    assert_eq!(producer.publish(1, &bytes).json()["size"], largest);
    assert_eq!(producer.publish(2, &block(2)).json()["height"], 2);
    relay.await_bytes(1, &bytes);
    wiped.await_bytes(1, &bytes);
    relay.await_blocks([2]);

    for node in [&mut *producer, &mut *relay, &mut *wiped] {
        node.kill();
    }
    fs::remove_dir_all(&wiped.files.data_dir).unwrap();
    relay.start();
    wiped.start();
    wiped.await_bytes(1, &bytes);
    relay.assert_delivered_once([1, 2]);
}
