//! Answers that must not say more than the node has checked, or than the client has asked for.

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;

use crate::commands::{client, text};
use crate::network::{Network, Node, block, edit, eventually, noise};

#[test]
fn a_head_gets_the_answer_of_a_get_if_the_file_is_gone_or_cut() {
    let network = Network::ready(1);
    // The newest blocks are served from memory.
    network.spread(1..=8);
    let node = &network.nodes[0];
    let heads = || {
        [(1, "accept", "*/*"), (2, "accept", "*/*"), (3, "range", "bytes=0-9")].map(
            |(height, name, value)| {
                let request = ureq::head(format!("http://{}/v1/blocks/{height}", node.files.api));
                let request = request.header(name, value).config().proxy(None);
                request.http_status_as_error(false).build().call().unwrap().status().as_u16()
            },
        )
    };
    assert_eq!(heads(), [200, 200, 206]);

    fs::remove_file(node.path("blocks/1")).unwrap();
    edit(&node.path("blocks/2"), |file| file.truncate(file.len() - 1));
    fs::remove_file(node.path("blocks/3")).unwrap();
    assert_eq!(heads(), [503; 3]);
    assert_eq!([1, 2, 3].map(|height| node.block(height).status), [503; 3]);
}

#[test]
fn a_misspelt_option_is_refused_and_changes_nothing() {
    let network = Network::ready(1);
    let node = &network.nodes[0];
    let put = |path, body: &str| node.request("PUT", path, &[], body.as_bytes());
    let refusal = put("/v1/position", r#"{"height": 10, "form": 1}"#).assert_error(400, "bad_body");
    assert!(refusal["message"].as_str().unwrap().contains("`form`"), "{refusal}");
    assert!(node.get("/v1/status").json()["position"].is_null());
    node.get("/v1/deliveries?afer=1-1").assert_error(400, "bad_query");
    // Where every field is required, a further one cannot be a misspelt option.
    assert_eq!(put("/v1/producers", r#"{"next": [], "view": 7}"#).status, 204);
}

/// The height that `publish --stream` takes for bytes from a pipe.
pub fn pipe(node: &Node, bytes: &[u8]) -> u64 {
    let mut command = client(node, &["publish", "-", "--stream"]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(bytes).unwrap();
    let said = child.wait_with_output().unwrap().stdout;
    serde_json::from_slice::<serde_json::Value>(&said).unwrap()["height"].as_u64().unwrap()
}

#[test]
fn a_stream_that_is_repeated_after_another_producers_block_takes_one_height() {
    let network = Network::laid_out(2, |layout| {
        layout.nodes[1].producer = true;
        layout.schedule = rhizome_node::Schedule::Any;
    });
    let network = network.start();
    let [node, other] = &network.nodes[..] else { unreachable!() };
    for node in [node, other] {
        assert_eq!(node.request("PUT", "/v1/position", &[], br#"{"height": 1}"#).status, 204);
    }
    assert_eq!(pipe(node, &block(1)), 1);
    assert_eq!(other.publish(2, &block(2)).status, 201);
    node.await_blocks([2]);
    assert_eq!(pipe(node, &block(1)), 1);
    assert_eq!(pipe(node, &[block(1), noise(3, 10)].concat()), 3);
}

#[test]
fn so_does_a_file_after_the_nodes_own_blocks() {
    let network = Network::ready(1);
    network.spread(1..=3);
    let file = network.dir.path().join("block");
    fs::write(&file, block(1)).unwrap();
    let mut by_name = client(&network.nodes[0], &["publish", "--stream"]);
    let mut redirected = client(&network.nodes[0], &["publish", "--stream", "-"]);
    for command in [by_name.arg(&file), redirected.stdin(File::open(&file).unwrap())] {
        let said = text(command);
        assert!(said.starts_with("{\"height\":1,"), "{said}");
    }
}

#[test]
fn so_does_a_stream_whose_block_is_pruned() {
    let network = Network::laid_out(2, |layout| {
        layout.nodes[1].producer = true;
        layout.schedule = rhizome_node::Schedule::Any;
        let settings = &mut layout.nodes[0].settings;
        (settings.retain_blocks, settings.retain_seconds) = (Some(4), Some(0));
    });
    let network = network.start();
    let [node, other] = &network.nodes[..] else { unreachable!() };
    for height in 1..=12 {
        let position = format!("{{\"height\": {height}}}");
        for node in [node, other] {
            assert_eq!(node.request("PUT", "/v1/position", &[], position.as_bytes()).status, 204);
        }
        let producer = if height == 1 { node } else { other };
        assert_eq!(producer.publish(height, &block(height)).status, 201);
    }
    eventually("block 1 is pruned", || (node.block(1).status == 410).then_some(()));
    let mut command = client(node, &["publish", "-", "--stream"]);
    let mut child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(&block(1)).unwrap();
    let said = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("these bytes are block 1 already"), "{said}");
}

/// Open: see `journal/bugs/rs4-streamed-publish-is-repeated.md`.
#[test]
#[should_panic(expected = "the bytes are published twice")]
fn so_does_a_pipe_after_a_later_block_of_the_nodes_own() {
    let network = Network::ready(1);
    network.spread(1..=2);
    assert_eq!(pipe(&network.nodes[0], &block(1)), 1, "the bytes are published twice");
}
