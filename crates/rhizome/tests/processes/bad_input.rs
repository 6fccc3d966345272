//! Bad settings, keys, rosters, directories, requests and datagrams.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream, UdpSocket};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use crate::network::{Network, PATIENCE, eventually, noise};

#[track_caller]
pub fn assert_refused(command: &mut Command, because: &str) {
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    // A node that wrongly starts would run for ever.
    let deadline = Instant::now() + PATIENCE;
    while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(10));
    }
    child.kill().unwrap();
    let output = child.wait_with_output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2), "{complaint}");
    assert!(complaint.contains(because), "{complaint}");
}

#[test]
fn a_node_with_bad_files_does_not_start_and_says_why() {
    let (network, other) = (Network::laid_out(2, |_| {}), Network::laid_out(2, |_| {}));
    let node = &network.nodes[0];
    let (config, key) = (&node.files.config, node.files.config.with_file_name("node.key"));
    let roster = network.dir.path().join("roster.toml");
    let refused_with = |path: &Path, change: &dyn Fn(&str) -> String, because: &str| {
        let good = fs::read_to_string(path).unwrap();
        fs::write(path, change(&good)).unwrap();
        assert_refused(&mut node.command(), because);
        fs::write(path, good).unwrap();
    };
    let other_file = |name| fs::read_to_string(other.dir.path().join(name)).unwrap();
    let generators =
        |text: &str| text.lines().find(|line| line.starts_with("generators")).unwrap().to_owned();

    refused_with(config, &|text| format!("{text}uplink = 3"), "unknown field `uplink`");
    refused_with(config, &|text| format!("{text}uplink_mbit = 0"), "`uplink_mbit` is 0");
    refused_with(config, &|text| text.replace("node.key", "none.key"), "cannot read");
    refused_with(&key, &|_| "secret = 12".into(), "node.key: not a key file");
    refused_with(&key, &|_| other_file("node-0/node.key"), "is not in the roster");
    refused_with(
        &roster,
        &|text| text.replace("link_key = \"", "link_key = \"z"),
        "roster.toml: line 9",
    );
    refused_with(
        &roster,
        &|text| text.replace(&generators(text), &generators(&other_file("roster.toml"))),
        "generators",
    );
    assert_refused(node.command().args(["--api", "0.0.0.0:0"]), "`api_token_file` is needed");
    assert_refused(node.command().args(["--listen", "192.0.2.1:7400"]), "cannot listen on UDP");
    assert_refused(node.command().env("RHIZOME_KERNEL", "sse"), "takes portable, avx2 or ifma");
}

#[test]
fn a_data_directory_is_refused_while_in_use_and_to_any_other_node() {
    let (mut network, other) = (Network::laid_out(2, |_| {}), Network::laid_out(2, |_| {}));
    let data = network.nodes[0].files.data_dir.clone();
    network.nodes[0].start();
    assert_refused(&mut network.nodes[0].command(), "another process is using it");
    network.nodes[0].kill();
    assert_refused(
        network.nodes[1].command().arg("--data-dir").arg(&data),
        "belongs to the node with key",
    );
    assert_refused(
        other.nodes[0].command().env("RHIZOME_DATA_DIR", &data),
        "belongs to another network",
    );
}

#[test]
fn garbage_on_either_port_is_counted_or_refused_and_harms_nothing() {
    let network = Network::ready(3);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for node in &network.nodes {
        for len in (0..1500).chain([9000, 65_000]) {
            let mut datagram = noise(len as u64, len);
            // Small first bytes are the likeliest to name a real kind of packet.
            datagram.iter_mut().take(len % 3).for_each(|byte| *byte %= 8);
            socket.send_to(&datagram, node.address).unwrap();
        }
    }
    let producer = &network.nodes[0];
    let bearer = producer.bearer();
    let cut_short = format!(
        "PUT /v1/blocks/1 HTTP/1.1\r\nhost: x\r\nauthorization: {bearer}\r\ncontent-length: 100\r\n\r\nhalf a block"
    );
    for request in
        [&noise(0, 5000)[..], cut_short.as_bytes(), b"GET /v1/blocks/%ff HTTP/1.1\r\n\r\n"]
    {
        let mut stream = TcpStream::connect(producer.files.api).unwrap();
        stream.write_all(request).unwrap();
        let _ = stream.shutdown(Shutdown::Write);
        let mut answer = Vec::new();
        let _ = stream.read_to_end(&mut answer);
        assert!(!answer.starts_with(b"HTTP/1.1 2"));
    }

    network.spread([1]);
    eventually("the drops are counted", || {
        let metrics = String::from_utf8(producer.get("/metrics").body).unwrap();
        let drops =
            metrics.lines().filter(|line| line.starts_with("rhizome_datagrams_dropped_total"));
        (drops.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum::<u64>()
            >= 50)
            .then_some(())
    });
}

#[test]
fn the_rest_of_a_broken_upload_is_not_signed_as_the_block() {
    let network = Network::ready(3);
    let put = |range, bytes: &[u8]| {
        network.nodes[0].request("PUT", "/v1/blocks/1", &[("content-range", range)], bytes)
    };
    put("bytes 4-8/9", b"block").assert_error(400, "bad_body");
    put("bytes 0-2/9", b"the").assert_error(400, "bad_body");
    put("bytes 0-2/*", b"the").assert_error(400, "bad_body");
    let is_decided = |status: &u16| *status != 503;
    let whole = || Some(put("bytes 0-8/9", b"the block").status).filter(is_decided);
    assert!(matches!(eventually("the producer answers", whole), 200 | 201));
    network.nodes[1].await_bytes(1, b"the block");
}

/// The body stands for compressed bytes. The last coding of a transfer is always `chunked`.
#[test]
fn a_body_in_any_coding_is_not_signed_as_the_block() {
    let network = Network::ready(3);
    let producer = &network.nodes[0];
    let put = |coding, bytes: &[u8]| {
        producer.request("PUT", "/v1/blocks/1", &[("content-encoding", coding)], bytes)
    };
    for coding in ["gzip", "identity, br", "chunked", "aws-chunked"] {
        put(coding, b"coded").assert_error(415, "encoded");
    }
    for codings in ["gzip, chunked", "gzip\r\nTransfer-Encoding: chunked", "chunked, chunked"] {
        let mut stream = TcpStream::connect(producer.files.api).unwrap();
        let head = "PUT /v1/blocks/1 HTTP/1.1\r\nHost: localhost\r\nConnection: close";
        let head = format!("{head}\r\nAuthorization: {}", producer.bearer());
        write!(stream, "{head}\r\nTransfer-Encoding: {codings}\r\n\r\n5\r\ncoded\r\n0\r\n\r\n")
            .unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 415"), "{codings}: {answer}");
    }
    let plain = || Some(put("Identity", b"the block").status).filter(|status| *status != 503);
    assert!(matches!(eventually("the producer answers", plain), 200 | 201));
    network.nodes[1].await_bytes(1, b"the block");
}

#[test]
fn config_check_fails_on_the_unreadable_files_that_a_start_fails_on() {
    let mut network = Network::ready(1);
    network.spread([1]);
    let node = &mut network.nodes[0];
    node.kill();
    let mut check = crate::network::rhizome([
        "config",
        "check",
        "--config",
        node.files.config.to_str().unwrap(),
    ]);
    for name in ["rates", "segments"] {
        assert!(check.output().unwrap().status.success());
        let _ = fs::remove_file(node.path(name));
        // Not even root can read a link to itself.
        std::os::unix::fs::symlink(name, node.path(name)).unwrap();
    }
    assert_refused(&mut check, "`segments`");
    assert_refused(&mut node.command(), "`segments`");

    fs::remove_file(node.path("segments")).unwrap();
    let _ = fs::remove_file(node.path("claims"));
    std::os::unix::fs::symlink("claims", node.path("claims")).unwrap();
    assert_refused(&mut check, "`claims`");
    assert_refused(&mut node.command(), "`claims`");
}
