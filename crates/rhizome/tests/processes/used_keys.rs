//! What outlasts a data directory, beside the key.

use std::fs;

use crate::network::{Network, Node, eventually};

#[test]
fn a_quorum_with_empty_directories_waits_for_the_witness_that_has_kept_its_own() {
    let mut network = Network::ready(4);
    network.spread([1]);
    network.nodes.iter_mut().for_each(Node::kill);
    for node in &mut network.nodes[1..] {
        fs::remove_dir_all(&node.files.data_dir).unwrap();
        node.start();
    }
    // Founders take office within moments of agreeing on their epoch.
    let status = || network.nodes[1].get("/v1/status").json();
    let founded_s = eventually("they have an epoch", || {
        Some(status()).filter(|status| status["epoch"].is_object())?["uptime_s"].as_u64()
    });
    eventually("they have had time", || {
        let status = status();
        assert_eq!(status["epoch"]["is_in_office"], false, "the chain has begun again");
        status["uptime_s"].as_u64().filter(|&uptime_s| uptime_s > founded_s + 2)
    });
    network.nodes[0].start();
    network.nodes.iter().for_each(Node::await_ready);
    network.nodes[1].await_blocks([1]);
}
