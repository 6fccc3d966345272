//! Blocks that are put while they are built, and streams that break off.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use rhizome_node::BlockHash;
use serde_json::Value;

use crate::network::{Answer, Network, Node, PATIENCE, block, eventually, noise, rhizome};
use crate::openapi;

const MIB: usize = 1 << 20;

/// An open `PUT` with a chunked body. Dropping it hangs up.
pub struct Upload(TcpStream);

impl Upload {
    pub fn begin(node: &Node, height: u64, bytes: &[u8]) -> Self {
        Self::with_headers(node, height, "").write(bytes)
    }

    fn with_headers(node: &Node, height: u64, headers: &str) -> Self {
        let mut socket = TcpStream::connect(node.files.api).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let line = format!("PUT /v1/blocks/{height}?stream=true HTTP/1.1\r\nhost: localhost");
        let usual = "connection: close\r\ntransfer-encoding: chunked";
        write!(socket, "{line}\r\n{headers}{usual}\r\nauthorization: {}\r\n\r\n", node.bearer())
            .unwrap();
        Self(socket)
    }

    pub fn write(mut self, bytes: &[u8]) -> Self {
        for part in bytes.chunks(50_000) {
            let length = format!("{:x}\r\n", part.len());
            self.0.write_all(&[length.as_bytes(), part, b"\r\n"].concat()).unwrap();
        }
        self
    }

    pub fn finish(self, rest: &[u8]) -> Answer {
        let mut upload = self.write(rest);
        upload.0.write_all(b"0\r\n\r\n").unwrap();
        upload.answer()
    }

    fn answer(mut self) -> Answer {
        let mut text = String::new();
        self.0.read_to_string(&mut text).unwrap();
        let (status, body) = (text[9..12].parse().unwrap(), text.split_once("\r\n\r\n").unwrap().1);
        openapi::assert_described("PUT", "/v1/blocks/1", status, body.as_bytes());
        Answer { status, body: body.into() }
    }
}

/// An open `/v1/blocks/{height}/beginning`, with the bytes that stand so far.
struct Reader {
    socket: BufReader<TcpStream>,
    bytes: Vec<u8>,
    withdrawals: usize,
}

impl Reader {
    fn open(node: &Node, height: u64) -> Self {
        let mut socket = TcpStream::connect(node.files.api).unwrap();
        write!(socket, "GET /v1/blocks/{height}/beginning HTTP/1.0\r\n\r\n").unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Self { socket: BufReader::new(socket), bytes: Vec::new(), withdrawals: 0 }
    }

    /// Takes in the next event, and returns it if it is the last.
    fn read(&mut self) -> Option<Value> {
        // A quiet stream has two lines every 15 s.
        let mut lines = (&mut self.socket).lines().map_while(Result::ok).take(16);
        let mut field = |name| lines.find_map(|line| Some(line.strip_prefix(name)?.to_owned()));
        let (name, data) = (field("event: ").expect("no event came"), field("data: ").unwrap());
        openapi::assert_event_described(&name, &data);
        let data: Value = serde_json::from_str(&data).unwrap();
        match &*name {
            "undelivered" => {
                assert_eq!(data["offset"], self.bytes.len());
                self.bytes.extend(BASE64_STANDARD.decode(data["data"].as_str().unwrap()).unwrap());
            }
            "withdrawn" => (self.bytes, self.withdrawals) = (Vec::new(), self.withdrawals + 1),
            _ => return Some(data),
        }
        None
    }

    /// Waits for over half of what has been put.
    fn await_most_of(mut self, put: &[u8]) -> Self {
        while self.bytes.len() <= put.len() / 2 {
            assert_eq!(self.read(), None);
        }
        assert!(put.starts_with(&self.bytes));
        self
    }

    fn await_whole(mut self, block: &[u8]) -> Self {
        let whole = std::iter::repeat_with(|| self.read()).flatten().next().unwrap();
        assert_eq!(whole["hash"], BlockHash::of(block).to_string(), "{whole}");
        assert!(whole["size"] == block.len() && block.starts_with(&self.bytes));
        self
    }
}

/// Four nodes with one block, of which the last has the beginning of a second.
fn in_mid_stream() -> (Network, Vec<u8>, Upload, Reader) {
    let (network, bytes) = (Network::ready(4), noise(2, 3 * MIB));
    network.spread([1]);
    let reader = Reader::open(&network.nodes[3], 2);
    let upload = Upload::begin(&network.nodes[0], 2, &bytes[..2 * MIB]);
    let reader = reader.await_most_of(&bytes[..2 * MIB]);
    (network, bytes, upload, reader)
}

/// Every node has delivered just these heights, and none has anything against another.
pub fn assert_clean(network: &Network, heights: &[u64]) {
    for node in &network.nodes {
        node.assert_delivered_once(heights.iter().copied());
        assert_eq!(node.get("/v1/evidence").json(), serde_json::json!([]));
        assert_eq!(node.get("/v1/peers").json()["cut_off"], serde_json::json!([]));
    }
}

/// Blocks that do not go on from what is signed are refused, whole or streamed.
fn assert_bound(producer: &Node, bytes: &[u8]) {
    let other = noise(9, 3 * MIB);
    let refusal = producer.publish(2, &other).assert_error(409, "conflict");
    let signed = &bytes[..refusal["begun"]["size"].as_u64().unwrap() as usize];
    assert!(signed.len() > MIB && refusal["message"].as_str().unwrap().contains("begins with"));
    assert_eq!(refusal["begun"]["hash"], BlockHash::of(signed).to_string());
    Upload::begin(producer, 2, &other).finish(&[]).assert_error(409, "conflict");
    for short in [signed, &signed[..1000]] {
        producer.publish(2, short).assert_error(409, "conflict");
    }
}

#[test]
fn a_beginning_reaches_other_nodes_before_the_rest_exists_and_only_the_whole_is_delivered() {
    let (mut network, bytes, upload, reader) = in_mid_stream();
    assert_clean(&network, &[1]);
    assert!(network.nodes.iter().all(|node| [404, 503].contains(&node.block(2).status)));
    assert_eq!(upload.finish(&bytes[2 * MIB..]).status, 201);
    assert_eq!(reader.await_whole(&bytes).withdrawals, 0);
    assert_eq!(Upload::begin(&network.nodes[0], 2, &bytes).finish(&[]).status, 200);
    assert!(Reader::open(&network.nodes[3], 2).await_whole(&bytes).bytes.is_empty());
    assert_clean(&network, &[1, 2]);

    network.nodes.iter_mut().for_each(Node::kill);
    std::fs::remove_dir_all(&network.nodes[3].files.data_dir).unwrap();
    network.start().nodes.iter().for_each(|node| node.await_bytes(2, &bytes));
}

#[test]
fn after_a_hang_up_the_height_takes_only_a_block_that_begins_alike() {
    let (network, mut bytes, upload, reader) = in_mid_stream();
    drop(upload);
    assert_bound(&network.nodes[0], &bytes);
    bytes.truncate(2 * MIB + 1);
    assert_eq!(Upload::begin(&network.nodes[0], 2, &bytes).finish(&[]).status, 201);
    reader.await_whole(&bytes);
    network.nodes.iter().for_each(|node| node.await_bytes(2, &bytes));
    assert_clean(&network, &[1, 2]);
}

#[test]
fn a_producer_that_is_killed_in_mid_stream_remembers_what_it_has_signed() {
    let (mut network, bytes, _upload, reader) = in_mid_stream();
    for _ in 0..2 {
        network.nodes[0].kill();
        network.nodes[0].start();
        assert_bound(&network.nodes[0], &bytes);
    }
    assert_eq!(network.nodes[0].publish(2, &bytes).status, 201);
    reader.await_whole(&bytes);
    network.nodes.iter().for_each(|node| node.await_bytes(2, &bytes));
    assert_clean(&network, &[1, 2]);
}

#[test]
fn a_relay_that_is_killed_in_mid_stream_delivers_the_block_once() {
    let (mut network, bytes, upload, _) = in_mid_stream();
    network.nodes[3].kill();
    network.nodes[3].start();
    assert_eq!(upload.finish(&bytes[2 * MIB..]).status, 201);
    network.nodes.iter().for_each(|node| node.await_bytes(2, &bytes));
    assert_clean(&network, &[1, 2]);
}

#[test]
fn a_stream_that_stalls_times_out_and_leaves_the_nodes_ready() {
    let (network, bytes, upload, reader) = in_mid_stream();
    assert!(upload.answer().assert_error(408, "upload_timeout")["begun"].is_object());
    assert!(network.nodes.iter().all(|node| node.get("/readyz").status == 200));
    assert_eq!(network.nodes[0].put(2, &bytes).status, 201);
    reader.await_whole(&bytes);
    assert_clean(&network, &[1, 2]);
}

#[test]
fn an_open_stream_holds_no_later_block_back() {
    let (network, bytes, upload, _) = in_mid_stream();
    network.spread([3]);
    upload.finish(&bytes[2 * MIB..]).assert_error(410, "too_old");
    let upload = Upload::begin(&network.nodes[0], 4, &bytes[..2 * MIB]);
    Reader::open(&network.nodes[1], 4).await_most_of(&bytes[..2 * MIB]);
    assert_eq!(upload.finish(&bytes[2 * MIB..]).status, 201);
    assert_clean(&network, &[1, 3, 4]);
}

#[test]
fn a_second_client_cannot_put_other_bytes_into_an_open_stream() {
    let (network, bytes, upload, reader) = in_mid_stream();
    assert_bound(&network.nodes[0], &bytes);
    assert_eq!(upload.finish(&bytes[2 * MIB..]).status, 201);
    reader.await_whole(&bytes);
    assert_clean(&network, &[1, 2]);
}

#[test]
fn a_beginning_is_withdrawn_if_a_producer_that_has_lost_its_record_signs_another_block() {
    let (mut network, _, _upload, reader) = in_mid_stream();
    network.nodes[0].kill();
    std::fs::remove_file(network.nodes[0].path("segments")).unwrap();
    // A neighbour that still carries the stream would remind the producer of it.
    for relay in &network.nodes[1..] {
        eventually("the relay gives up", || relay.log().contains("a late block").then_some(()));
    }
    network.nodes[0].start();
    let other = noise(9, 3 * MIB);
    network.nodes[0].await_ready();
    network.nodes[0].put(2, &other).assert_error(503, "outdated");
    // This word is false.
    network.nodes[0].set_highest_signed(1);
    assert_eq!(network.nodes[0].publish(2, &other).status, 201);
    assert_eq!(reader.await_whole(&other).withdrawals, 1);
    network.nodes.iter().for_each(|node| node.await_bytes(2, &other));
}

#[test]
fn a_producer_that_has_lost_its_disk_signs_nothing_against_a_broken_stream() {
    let (mut network, _, _upload, _reader) = in_mid_stream();
    network.nodes.iter().for_each(|node| node.await_office(4));
    network.nodes[0].kill();
    std::fs::remove_dir_all(&network.nodes[0].files.data_dir).unwrap();
    // A relay forgets a stream after some seconds, and at once if it restarts.
    network.nodes[1..].iter_mut().for_each(Node::kill);
    network.nodes.iter_mut().for_each(Node::start);
    let (producer, other) = (&network.nodes[0], noise(9, 3 * MIB));
    producer.await_ready();
    producer.put(2, &other).assert_error(503, "outdated");
    producer.set_highest_signed(2);
    producer.publish(2, &other).assert_error(410, "too_old");
    assert_eq!(producer.publish(3, &other).status, 201);
}

#[test]
fn a_stream_that_grows_too_large_is_refused_and_can_be_ended_sooner() {
    let (network, bytes, upload, _) = in_mid_stream();
    let roster = rhizome_node::Config::load(&network.nodes[0].files.config).unwrap().roster;
    let excess = vec![0; roster.max_block_size() + 1 - 2 * MIB];
    let refusal = upload.finish(&excess).assert_error(413, "too_large");
    assert!(refusal["begun"]["size"].as_u64() < refusal["max"].as_u64());
    let fitting = [&bytes[..2 * MIB], &excess[1..]].concat();
    assert!(network.nodes[0].publish(2, &fitting).status < 300);
    network.nodes.iter().for_each(|node| node.await_bytes(2, &fitting));
    assert_clean(&network, &[1, 2]);
}

#[test]
fn a_stream_that_is_bound_to_be_refused_signs_nothing() {
    let (network, bytes) = (Network::ready(2), noise(1, 2 * MIB));
    let [producer, relay] = &network.nodes[..] else { unreachable!() };
    for (node, height, headers, status, name) in [
        (relay, 1, "", 403, "not_producer"),
        (producer, 0, "", 400, "bad_height"),
        (producer, 1 << 30, "", 422, "leap"),
        (producer, 1, "content-encoding: gzip\r\n", 415, "encoded"),
        (producer, 1, "content-range: bytes 5-9/10\r\n", 400, "bad_body"),
    ] {
        let answer = Upload::with_headers(node, height, headers).finish(&bytes);
        assert!(answer.assert_error(status, name)["begun"].is_null());
    }
    Upload::begin(producer, 1, &[]).finish(&[]).assert_error(400, "empty");
    assert_eq!(Upload::begin(producer, 1, &block(1)).finish(&[]).status, 201);
    relay.await_blocks([1]);
    assert!(network.nodes.iter().all(|node| !node.path("segments").exists()));
}

#[test]
fn the_command_streams_from_a_pipe_and_finds_the_token() {
    let (network, bytes) = (Network::ready(2), noise(1, 3 * MIB));
    let api = network.nodes[0].files.api.to_string();
    let mut command = rhizome(["publish", "-", "--stream", "--api", &api]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let mut pipe = child.stdin.take().unwrap();
    pipe.write_all(&bytes[..2 * MIB]).unwrap();
    let reader = Reader::open(&network.nodes[1], 1).await_most_of(&bytes[..2 * MIB]);
    pipe.write_all(&bytes[2 * MIB..]).unwrap();
    drop(pipe);
    assert!(child.wait().unwrap().success());
    reader.await_whole(&bytes);
}

#[test]
fn the_manuals_recipe_finishes_a_block_only_if_its_builder_succeeds() {
    let manual = include_str!("../../../../docs/embedding.md");
    let recipe = manual.lines().find(|line| line.contains("build-block")).unwrap();
    let (network, program) = (Network::ready(1), Path::new(env!("CARGO_BIN_EXE_rhizome")));
    let node = &network.nodes[0];
    let succeeds_with = |builder: &str| {
        let mut shell = Command::new("bash");
        shell.args(["-c", &format!("build-block() ({builder}); export -f build-block; {recipe}")]);
        shell.env("PATH", format!("{}:/usr/bin:/bin", program.parent().unwrap().display()));
        shell.env("RHIZOME_API", node.files.api.to_string()).output().unwrap().status.success()
    };
    assert!(!succeeds_with("head -c 1000000 /dev/zero; exit 1"));
    assert_ne!(node.block(57).status, 200);
    assert!(succeeds_with("head -c 2000000 /dev/zero"));
    node.await_bytes(57, &vec![0; 2_000_000]);
}
