//! A `PUT` that returns at signing, what a delivery says of its block, and `Range`.

use rhizome_node::BlockHash;
use rustix::process::Signal;
use serde_json::json;

use crate::commands::text;
use crate::network::{Network, block, eventually};
use crate::python::{lacks_python, script};

#[test]
fn a_put_without_confirmation_is_a_202_and_the_node_confirms_the_block_by_itself() {
    let network = Network::ready(4);
    network.spread([1]);
    let (producer, others) = network.nodes.split_first().unwrap();
    let put =
        |query, bytes: &[u8]| producer.request("PUT", &format!("/v1/blocks/2?{query}"), &[], bytes);
    let has_unconfirmed = |count: u64| {
        (producer.get("/v1/status").json()["unconfirmed_blocks"] == count).then_some(())
    };
    put("confirm=no", &block(2)).assert_error(400, "bad_query");
    others.iter().for_each(|node| node.signal(Signal::STOP));
    let signed =
        json!({"height": 2, "hash": BlockHash::of(&block(2)), "size": 200_000, "confirmed": false});
    for _ in 0..2 {
        let answer = put("confirm=false", &block(2));
        assert_eq!((answer.status, answer.json()), (202, signed.clone()));
    }
    put("confirm=false", &block(3)).assert_error(409, "conflict");
    eventually("the block counts as unconfirmed", || has_unconfirmed(1));
    others.iter().for_each(|node| node.signal(Signal::CONT));
    eventually("the block is confirmed", || has_unconfirmed(0));
    others.iter().for_each(|node| node.await_blocks([2]));
    assert_eq!(producer.publish(2, &block(2)).status, 200);
}

#[test]
fn a_delivery_has_its_producer_and_note_before_and_after_a_restart() {
    let mut network = Network::ready(2);
    network.spread([1]);
    let (note, key) = (Vec::from_iter(0..128), Some(network.nodes[0].files.key));
    let path = format!("/v1/blocks/2?note={}", hex::encode(&note));
    assert_eq!(network.nodes[0].request("PUT", &path, &[], &block(2)).status, 201);
    for node in &mut network.nodes {
        let deliveries = node.stream(None).deliveries(2);
        let said = Vec::from_iter(deliveries.iter().map(|block| (block.producer, &block.note[..])));
        assert_eq!(said, [(key, &[][..]), (key, &note)]);
        node.kill();
        node.start();
        assert_eq!(node.stream(None).deliveries(2), deliveries);
    }
}

#[test]
fn a_head_reads_nothing_and_a_range_only_its_part_which_is_checked() {
    let network = Network::ready(2);
    network.spread(1..=4);
    let (node, bytes) = (&network.nodes[1], block(1));
    let get = |range| node.request("GET", "/v1/blocks/1", &[("range", range)], &[]);
    assert!(get("bytes=0-9").body == bytes[..10]);
    let file = node.files.data_dir.join("blocks/1");
    let mut spoilt = std::fs::read(&file).unwrap();
    let mut places =
        spoilt.windows(64).enumerate().filter(|(_, there)| *there == &bytes[199_900..199_964]);
    let at = places.next().unwrap().0;
    spoilt[at] ^= 1;
    std::fs::write(&file, spoilt).unwrap();

    let head = ureq::head(format!("http://{}/v1/blocks/1", node.files.api));
    let head = head.config().proxy(None).build().call().unwrap();
    assert_eq!(head.headers()["content-length"], "200000");
    assert_eq!(head.headers()["rhizome-block"], format!("1-{}", BlockHash::of(&bytes)));
    assert!(get("bytes=10-19").body == bytes[10..20]);
    // A read of the whole block would have found the damage, and had it mended.
    assert_ne!(std::fs::read(&file).unwrap()[at], bytes[199_900]);
    let mended = eventually("the damaged part is mended", || {
        Some(get("bytes=199900-199909")).filter(|answer| answer.status != 503)
    });
    assert!(mended.status == 206 && mended.body == bytes[199_900..199_910]);
}

#[test]
fn a_range_gives_those_bytes_from_memory_and_from_disk() {
    let network = Network::ready(2);
    network.spread(1..=4);
    let (node, by_hash) = (&network.nodes[1], format!("?hash={}", BlockHash::of(&block(4))));
    for (height, query) in [(1, ""), (4, ""), (4, &by_hash)] {
        let (path, bytes) = (format!("/v1/blocks/{height}{query}"), block(height));
        let get = |range| node.request("GET", &path, &[("range", range)], &[]);
        for (range, status, part) in [
            ("bytes=0-0", 206, 0..1),
            ("bytes=1000-150000", 206, 1000..150_001),
            ("bytes=199999-", 206, 199_999..200_000),
            ("bytes=-10", 206, 199_990..200_000),
            ("bytes=5-99999999999999999999", 206, 5..200_000),
            ("bytes=0-1,5-6", 200, 0..200_000),
            ("lines=1-2", 200, 0..200_000),
        ] {
            let answer = get(range);
            assert!(answer.status == status && answer.body == bytes[part], "{range}");
        }
        for range in ["bytes=200000-", "bytes=-0", "bytes=9-1", "bytes=a-b", "bytes="] {
            get(range).assert_error(416, "bad_range");
        }
        let resumed = [("range", "bytes=9-"), ("if-range", "\"tag\"")];
        assert!(node.request("GET", &path, &resumed, &[]).body == bytes);
    }
    for (range, expected) in
        [("bytes=-10", "bytes 199990-199999/200000"), ("bytes=-0", "bytes */200000")]
    {
        let request = ureq::get(format!("http://{}/v1/blocks/1", node.files.api));
        let request = request.config().proxy(None).http_status_as_error(false).build();
        assert_eq!(
            request.header("range", range).call().unwrap().headers()["content-range"],
            expected
        );
    }
}

#[test]
fn the_python_client_has_the_options_the_roster_and_the_evidence() {
    const SCRIPT: &str = r#"
import client, sys
node = client.Node(sys.argv[1], patience=60)
signed = node.publish(1, b"0123456789", note=b"hi", confirm=False)
assert signed["confirmed"] is False
assert node.block(1, signed["hash"], range(2, 5)) == b"234"
assert next(node.deliveries())[1]["note"] == b"hi".hex()
first = node.roster()
named = first + 'name = "Zo\u00eb"'
assert node.set_roster(named, dry_run=True)["dry_run"] and node.roster() == first
assert not node.set_roster(named)["dry_run"] and node.status()["name"] == "Zo\u00eb"
taken = node.set_roster(named + "\n[[member]]\nkey = 5", sift_with=bytes(32), number=2)
assert [entry["index"] for entry in taken["sifted"]] == [1] and "number = 2" in node.roster()
try:
    sys.exit(node.set_roster(first, number=1))
except client.Refused as refusal:
    assert refusal.error == "older_roster"
print(node.evidence())
"#;
    if lacks_python() {
        return;
    }
    let network = Network::ready(1);
    assert_eq!(text(&mut script(SCRIPT, &network)), "[]\n");
}
