//! A node at its limits on threads, files and connections.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufReader, Write};
use std::net::TcpStream;

use rustix::process::{Resource, Rlimit, getrlimit, prlimit, setrlimit};

use crate::api::{hold, next_line};
use crate::commands::{client, text};
use crate::network::{Network, Node, block};

const WATCH: &str = "GET /v1/deliveries HTTP/1.1\r\nhost: localhost\r\n\r\n";

fn limit(node: &Node, resource: Resource, to: u64) {
    let limit = Rlimit { current: Some(to), ..getrlimit(resource) };
    prlimit(Some(node.pid()), resource, limit).unwrap();
}

/// Sends every request before it reads any answer, and counts the statuses. A client with no answer fails the test.
fn crowd(
    node: &Node,
    request: &str,
    count: usize,
) -> (BTreeMap<u16, usize>, Vec<BufReader<TcpStream>>) {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let mut clients = Vec::from_iter((0..count).map(|_| hold(node, "")));
    // The node may have answered and closed already.
    clients.iter_mut().for_each(|client| _ = client.get_mut().write_all(request.as_bytes()));
    let mut statuses = BTreeMap::new();
    for client in &mut clients {
        *statuses.entry(next_line(client, "HTTP")[9..12].parse().unwrap()).or_default() += 1;
    }
    (statuses, clients)
}

fn assert_does_its_job(network: &Network, height: u64) {
    let node = &network.nodes[0];
    let watch = WATCH.replacen("\r\n", &format!("\r\nauthorization: {}\r\n", node.bearer()), 1);
    let mut own_stream = hold(node, &watch);
    assert_eq!(next_line(&mut own_stream, "HTTP"), "HTTP/1.1 200 OK");
    assert_eq!(node.put(height, &block(height)).status, 201);
    assert_eq!(next_line(&mut own_stream, "event"), "event: delivered");
    assert!(node.block(height).body == block(height));
    for path in ["/metrics", "/v1/status", "/v1/trace", "/readyz"] {
        assert_eq!(node.get(path).status, 200, "{path}");
    }
}

/// A limit on processes does not bind root. So each thread gets a stack of 1 GiB, and then no room for another.
#[test]
fn a_node_that_can_start_no_thread_publishes_delivers_reloads_and_reports() {
    let mut network = Network::laid_out(3, |_| {});
    for node in &mut network.nodes {
        node.start_as(node.command().env("RUST_MIN_STACK", (1 << 30).to_string()));
    }
    for node in &network.nodes {
        node.await_ready();
        let sizes = fs::read_to_string(format!("/proc/{}/statm", node.pid())).unwrap();
        let pages: u64 = sizes.split(' ').next().unwrap().parse().unwrap();
        limit(node, Resource::As, pages * rustix::param::page_size() as u64 + (512 << 20));
    }
    network.spread([1]);
    assert_does_its_job(&network, 2);
    assert_eq!(network.nodes[1].request("POST", "/v1/roster/reload", &[], &[]).status, 200);
}

#[test]
fn streams_leave_room_for_the_main_job_and_each_gets_an_answer() {
    for (files, streams) in [(None, 512), (Some(1024), 512), (Some(128), 42)] {
        let network = Network::ready(2);
        network.spread([1]);
        if let Some(files) = files {
            limit(&network.nodes[0], Resource::Nofile, files);
        }
        let (statuses, _kept) = crowd(&network.nodes[0], WATCH, 1000);
        assert_eq!(statuses, [(200, streams), (503, 1000 - streams)].into(), "{files:?} files");
        assert_does_its_job(&network, 2);
    }
}

#[test]
fn streams_leave_room_for_a_publish_without_a_height() {
    let network = Network::ready(1);
    network.spread([1]);
    let file = network.dir.path().join("block");
    fs::write(&file, block(2)).unwrap();
    let _kept = crowd(&network.nodes[0], WATCH, 600);
    assert!(text(client(&network.nodes[0], &["publish"]).arg(&file)).contains("\"height\":2"));
}

#[test]
fn idle_readers_leave_room_for_the_main_job() {
    let network = Network::ready(2);
    network.spread([1]);
    let _kept =
        crowd(&network.nodes[0], "GET /v1/status HTTP/1.1\r\nhost: localhost\r\n\r\n", 1000);
    assert_does_its_job(&network, 2);
}

#[test]
fn a_node_with_no_file_left_says_that_it_is_busy() {
    let network = Network::ready(1);
    let node = &network.nodes[0];
    let is_open = |fd: u64| fs::read_link(format!("/proc/{}/fd/{fd}", node.pid())).is_ok();
    // The limit is on the files' numbers. So connections fill any holes, or it could take the spare file away too.
    let mut kept = Vec::new();
    let first_free = loop {
        kept.push(hold(node, WATCH));
        next_line(kept.last_mut().unwrap(), "HTTP");
        // The store opens a folder for a moment now and then.
        let free = (0..100).filter_map(|_| (0..).find(|&fd| !is_open(fd))).min().unwrap();
        if !(free..free + 16).any(is_open) {
            break free;
        }
    };
    limit(node, Resource::Nofile, first_free);
    assert_eq!(crowd(node, WATCH, 50).0, [(503, 50)].into());
    limit(node, Resource::Nofile, 1024);
    crate::network::eventually("it takes streams again", || {
        next_line(&mut hold(node, WATCH), "HTTP").contains("200").then_some(())
    });
}

#[test]
fn a_request_whose_head_does_not_end_within_32_kib_is_refused() {
    let network = Network::ready(1);
    let head = |len| format!("GET /livez HTTP/1.0\r\nfiller: {}", "x".repeat(len));
    for (request, status) in [(head(30_000) + "\r\n\r\n", "200"), (head(32 << 10), "431")] {
        assert_eq!(&next_line(&mut hold(&network.nodes[0], &request), "HTTP")[9..12], status);
    }
}
