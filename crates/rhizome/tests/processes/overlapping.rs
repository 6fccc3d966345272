//! `PUT`s that do not wait for each other.

use std::thread;
use std::time::Duration;

use crate::network::{Network, block, eventually};
use crate::streaming::Upload;

#[test]
fn a_put_waits_for_a_lower_one_whose_body_still_comes_but_not_for_one_that_has_stalled() {
    let network = Network::ready(2);
    network.spread([1]);
    let (producer, bytes) = (&network.nodes[0], block(2));
    let mut lower = Upload::begin(producer, 2, &bytes[..1]);
    // The node has read the first request once it has answered one that came later.
    eventually("the node answers", || (producer.get("/livez").status == 200).then_some(()));
    thread::scope(|scope| {
        let higher = scope.spawn(|| producer.put(3, &block(3)).status);
        for byte in bytes[1..100].chunks(1) {
            thread::sleep(Duration::from_millis(15));
            lower = lower.write(byte);
        }
        assert_eq!([lower.finish(&bytes[100..]).status, higher.join().unwrap()], [201, 201]);
    });

    let stalled = Upload::begin(producer, 4, &block(4)[..1]);
    assert_eq!(producer.put(5, &block(5)).status, 201);
    stalled.finish(&block(4)[1..]).assert_error(410, "too_old");
}
