//! The chain's own leader schedule, over HTTP.

use std::fs;

use rhizome_node::{MAX_LEADERS, Schedule};
use serde_json::{Value, json};

use crate::commands::text;
use crate::network::{Answer, Network, Node, block, edit, eventually};
use crate::position::set_position;
use crate::python::{lacks_python, script};

/// Four producers, and their keys.
fn given() -> (Network, Vec<Value>) {
    let network = Network::laid_out(4, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.producer = true);
        layout.schedule = Schedule::Given;
    });
    let network = network.start();
    network.nodes.iter().for_each(|node| set_position(node, 0));
    let keys =
        network.nodes.iter().map(|node| node.get("/v1/status").json()["key"].clone()).collect();
    (network, keys)
}

fn put(node: &Node, first_height: u64, leaders: &[&Value]) -> Answer {
    let body = json!({ "first_height": first_height, "leaders": leaders }).to_string();
    node.request("PUT", "/v1/leaders", &[], body.as_bytes())
}

fn leader(node: &Node, height: u64) -> Answer {
    node.get(&format!("/v1/leaders/{height}"))
}

#[test]
fn only_the_named_leader_publishes_and_a_node_that_is_told_late_gets_the_block_then() {
    let (network, keys) = given();
    let (late, list) = (&network.nodes[3], [&keys[2], &keys[2], &keys[0]]);
    let refusal = network.nodes[2].put(1, &block(1)).assert_error(503, "not_ready");
    assert!(refusal["message"].as_str().unwrap().contains("who leads height 1"), "{refusal}");
    network.nodes[..3].iter().for_each(|node| assert_eq!(put(node, 1, &list).status, 204));
    network.nodes[0].put(1, &block(1)).assert_error(403, "not_producer");
    network.nodes[0]
        .request("PUT", "/v1/blocks/1?stream=true", &[], &block(1))
        .assert_error(403, "not_producer");
    for (height, node) in [(1, 2), (2, 2), (3, 0)] {
        assert_eq!(network.nodes[node].publish(height, &block(height)).status, 201);
    }
    network.nodes[1].await_blocks(1..=3);
    let says_why =
        || String::from_utf8(late.get("/readyz").body).unwrap().contains("who leads height 1");
    eventually("the node asks for its leaders", || says_why().then_some(()));
    assert_eq!(late.block(1).status, 503);

    if lacks_python() {
        assert_eq!(put(late, 1, &list).status, 204);
    } else {
        let source = "import client, sys; told, late = client.Node(sys.argv[1]), client.Node(sys.argv[4], sys.argv[5])
late.set_leaders(1, [told.leader(height) for height in (1, 2, 3)])";
        text(script(source, &network).arg(late.bearer().trim_start_matches("Bearer ")));
    }
    late.await_blocks(1..=3);
    late.await_ready();
    assert!(!late.log().contains("may sign any height"));
}

#[test]
fn a_bad_list_changes_nothing_and_a_good_one_outlives_a_kill() {
    let (mut network, keys) = given();
    let node = &mut network.nodes[0];
    assert_eq!(put(node, 5, &[&keys[1], &keys[2]]).status, 204);
    let refusal =
        put(node, 4, &[&keys[0], &keys[1], &keys[3], &keys[3]]).assert_error(409, "other_leader");
    assert_eq!((&refusal["height"], &refusal["leader"]), (&json!(6), &keys[2]));
    for first in [0, u64::MAX] {
        put(node, first, &[&keys[0]; 2]).assert_error(400, "bad_height");
    }
    put(node, 7, &[&keys[0], &json!("no key")]).assert_error(400, "bad_body");
    put(node, 7, &vec![&keys[0]; 32_000]).assert_error(400, "bad_body");
    node.get("/v1/leaders/x").assert_error(400, "bad_height");
    let (quarter, first) =
        (vec![&keys[0]; MAX_LEADERS / 4], |part: u64| 100 + part * MAX_LEADERS as u64);
    (0..3).for_each(|part| assert_eq!(put(node, first(part), &quarter).status, 204));
    put(node, first(3), &quarter).assert_error(422, "too_many_leaders");

    node.kill();
    node.start();
    assert_eq!(leader(node, 6).json(), json!({ "height": 6, "leader": keys[2] }));
    assert_eq!(leader(node, first(2)).status, 200);
    for height in [4, 7, first(3)] {
        leader(node, height).assert_error(404, "not_named");
    }
    put(node, 6, &[&keys[3]]).assert_error(409, "other_leader");

    node.kill();
    let file = node.files.data_dir.join("leaders");
    edit(&file, |bytes| bytes[50] ^= 1);
    node.start();
    assert_eq!(leader(node, 5).status, 200);

    node.kill();
    edit(&file, |bytes| bytes.iter_mut().skip(50).step_by(4096).for_each(|byte| *byte ^= 1));
    node.start();
    leader(node, 5).assert_error(404, "not_named");
    assert!(node.get("/v1/status").json()["file_errors"].to_string().contains("`leaders`"));
    assert_eq!(put(node, 6, &[&keys[3]]).status, 204);
    assert!(fs::metadata(file).unwrap().len() < 3 * 4096);
}

#[test]
fn a_roster_with_another_schedule_takes_no_list() {
    let network = Network::ready(1);
    put(&network.nodes[0], 1, &[]).assert_error(409, "other_schedule");
    leader(&network.nodes[0], 1).assert_error(409, "other_schedule");
}
