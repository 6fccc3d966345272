//! What a chain in another language can do over HTTP: judge headers, name producers and cancel.

use std::thread::sleep;
use std::time::Duration;

use rhizome_node::BlockHash;
use serde_json::{Value, json};

use crate::commands::text;
use crate::network::{Answer, Network, Node, block, eventually, noise, rhizome};

fn send(node: &Node, method: &str, path: &str, body: Value) -> Answer {
    node.request(method, path, &[], body.to_string().as_bytes())
}

fn status(node: &Node) -> String {
    text(rhizome(["status", "--config"]).arg(&node.files.config))
}

#[test]
fn a_client_that_judges_decides_which_blocks_its_node_takes() {
    let network = Network::laid_out(2, |layout| {
        layout.nodes[0].settings.publish_copies = Some(0);
        layout.nodes[1].settings.client_judges = true;
    });
    let network = network.start();
    let [producer, judge] = &network.nodes[..] else { unreachable!() };
    producer.get("/v1/headers").assert_error(409, "not_judging");
    let mut questions = judge.questions();
    let [refused, elected] = [(1, "bad0"), (2, "900d")].map(|(height, note)| {
        let path = format!("/v1/blocks/{height}?note={note}");
        assert_eq!(producer.request("PUT", &path, &[], &block(height)).status, 201);
        let question = questions.next().unwrap();
        assert_eq!((&question["height"], &question["note"]), (&json!(height), &json!(note)));
        question
    });
    // Time enough for both blocks to arrive, if they were taken.
    sleep(Duration::from_secs(1));
    assert_eq!(judge.get("/v1/status").json()["seq"], 0);
    assert_eq!(judge.questions().next().unwrap(), refused);

    for (question, relay) in [(refused, false), (elected, true)] {
        let path = format!("/v1/headers/{}", question["id"].as_str().unwrap());
        assert_eq!(send(judge, "PUT", &path, json!({ "relay": relay })).status, 204);
    }
    judge.await_blocks([2]);
    judge.block(1).assert_error(404, "not_found");
    let unknown = format!("/v1/headers/{}", BlockHash::default());
    send(judge, "PUT", &unknown, json!({ "relay": true })).assert_error(404, "not_asked");
}

#[test]
fn a_cancelled_block_stops_coming() {
    let network = Network::laid_out(2, |layout| {
        // At this rate the block would take over a minute.
        let settings = &mut layout.nodes[0].settings;
        (settings.uplink_mbit, settings.publish_copies) = (Some(1), Some(0));
    });
    let network = network.start();
    let [producer, relay] = &network.nodes[..] else { unreachable!() };
    let next = json!({ "next": [producer.files.key] });
    assert_eq!(send(relay, "PUT", "/v1/producers", next).status, 204);
    send(relay, "PUT", "/v1/producers", json!({ "next": ["nobody"] }))
        .assert_error(400, "bad_body");

    let hash = producer.publish(1, &noise(1, 8 << 20)).json()["hash"].clone();
    eventually("the block is on its way", || (relay.block(1).status == 503).then_some(()));
    assert_eq!(send(relay, "POST", "/v1/blocks/1/cancel", json!({ "hash": hash })).status, 204);
    relay.block(1).assert_error(404, "not_found");
}

#[test]
fn producers_that_must_trust_each_other_and_an_absurd_position_draw_warnings() {
    let network = Network::laid_out(3, |layout| layout.nodes[1].producer = true).start();
    let relay = &network.nodes[2];
    let check = rhizome(["config", "check", "--config"]).arg(&relay.files.config).output().unwrap();
    for said in [String::from_utf8(check.stderr).unwrap(), relay.log()] {
        assert!(said.contains("each of 2 producers may sign any height"), "{said}");
    }
    network.spread([1]);
    assert!(status(relay).contains("2 producers and no position"), "{}", status(relay));

    send(relay, "PUT", "/v1/position", json!({ "height": 1 }));
    assert!(status(relay).contains("\nposition 1\n") && !status(relay).contains("no position"));
    send(relay, "PUT", "/v1/position", json!({ "height": u64::MAX }));
    assert!(status(relay).contains("far above the newest block"), "{}", status(relay));
}
