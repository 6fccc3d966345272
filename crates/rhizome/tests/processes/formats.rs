//! The format of a producer's blocks, over HTTP, the command and the Python client.

use rhizome_mesh::{BlockHash, SignedHeader, UnknownFormat};
use serde_json::json;

use crate::commands::text;
use crate::network::{Answer, Network, Node, block, edit, rhizome};
use crate::python::{lacks_python, script};

pub fn switch(node: &Node, format: u8, from_height: u64) -> Answer {
    let body = json!({ "format": format, "from_height": from_height }).to_string();
    node.request("PUT", "/v1/format", &[], body.as_bytes())
}

fn header_of(node: &Node, height: u64) -> Vec<u8> {
    let hash = BlockHash::of(&block(height));
    let proof = node.get(&format!("/v1/blocks/{height}/proof?hash={hash}")).body;
    let (len, rest) = proof.split_first_chunk().unwrap();
    rest[..u32::from_be_bytes(*len) as usize].to_vec()
}

/// The format in a block's signed header, which need not be one that this build knows.
pub fn format_of(node: &Node, height: u64) -> u8 {
    let header = header_of(node, height);
    match UnknownFormat::of(&header) {
        Some(unknown) => unknown.number,
        None => SignedHeader::parse(&header).unwrap().fields().geometry.format().number(),
    }
}

#[test]
fn a_switch_outlives_a_kill_and_a_block_that_is_put_again_keeps_its_header() {
    let mut network = Network::ready(3);
    network.spread([1]);
    assert_eq!(switch(&network.nodes[0], 1, 3).status, 204);
    network.nodes[0].kill();
    network.nodes[0].start();
    let plan = json!({ "format": 1, "from_height": 3, "before": 2, "reads": [1, 2] });
    assert_eq!(network.nodes[0].get("/v1/format").json(), plan);
    network.spread(2..=3);
    assert_eq!([1, 2, 3].map(|height| format_of(&network.nodes[2], height)), [2, 2, 1]);

    let producer = &mut network.nodes[0];
    let signed = header_of(producer, 3);
    assert_eq!(switch(producer, 2, 1).status, 204);
    // The producer has to get the block anew, as bytes from its client or pieces from others.
    producer.kill();
    std::fs::remove_file(producer.path("blocks/3")).unwrap();
    producer.start();
    assert_eq!(producer.publish(3, &block(3)).status, 200);
    network.spread([4]);
    for node in &network.nodes {
        node.await_blocks([3]);
        assert_eq!((header_of(node, 3), format_of(node, 4)), (signed.clone(), 2));
    }
}

#[test]
fn a_bad_switch_changes_nothing_and_a_damaged_file_gives_the_usual_format() {
    let mut network = Network::ready(1);
    let node = &mut network.nodes[0];
    assert_eq!(switch(node, 1, 9).status, 204);
    let plan = node.get("/v1/format").json();
    let put = |body: &str| node.request("PUT", "/v1/format", &[], body.as_bytes());
    switch(node, 2, 0).assert_error(400, "bad_height");
    for unknown in [0, 3, 258] {
        put(&format!(r#"{{"format": {unknown}, "from_height": 1, "force": true}}"#))
            .assert_error(422, "unknown_format");
    }
    for body in ["", r#"{"format": 2}"#, r#"{"format": 2, "from_height": 1, "forse": true}"#] {
        put(body).assert_error(400, "bad_body");
    }
    let body = br#"{"format": 2, "from_height": 1}"#;
    node.request_as_stranger("PUT", "/v1/format", &[], body).assert_error(401, "unauthorized");
    assert_eq!(node.get("/v1/format").json(), plan);

    node.kill();
    edit(&node.path("formats"), |bytes| {
        bytes.iter_mut().skip(40).step_by(4096).for_each(|byte| *byte ^= 1)
    });
    node.start();
    assert_eq!(node.get("/v1/format").json()["format"], 2);
    assert!(node.get("/v1/status").json()["file_errors"].to_string().contains("`formats`"));
}

#[test]
fn the_command_and_the_python_client_switch_and_read_back() {
    let network = Network::ready(1);
    let format = |words: &[&str]| {
        text(rhizome(["format", "--config"]).arg(&network.nodes[0].files.config).args(words))
    };
    assert_eq!(format(&[]), "writes format 2\nreads formats 1, 2\n");
    let said = format(&["1", "--from-height", "7"]);
    assert!(said.starts_with("writes format 1 from height 7, and 2 below\n"), "{said}");
    if !lacks_python() {
        let source = "import client, sys; node = client.Node(sys.argv[1], sys.argv[2])
node.set_format(1, node.format()['from_height'] + 1)";
        let token = network.nodes[0].bearer();
        text(script(source, &network).arg(token.trim_start_matches("Bearer ")));
        assert!(format(&[]).contains("from height 8"));
    }
}
