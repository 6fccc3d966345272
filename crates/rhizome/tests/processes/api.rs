//! Every answer of the HTTP API.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Barrier;
use std::time::Instant;
use std::{fs, thread};

use rhizome_codec::{GENERATION_PIECES, Geometry};
use rhizome_mesh::Schedule;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;

use crate::network::{Network, Node, PATIENCE, block, eventually, noise};

#[test]
fn blocks_of_every_size_reach_every_node_unchanged() {
    let mut width = 0;
    let network = Network::laid_out(4, |layout| width = layout.roster().unwrap().width()).start();
    let generation = Geometry::new(8 << 20, width).unwrap().bytes(0).len();
    let sizes = [1, generation / GENERATION_PIECES, generation + 1, 8_000_000, 8 << 20];
    let mut streams: Vec<_> = network.nodes.iter().map(|node| node.stream(None)).collect();

    for (size, height) in sizes.into_iter().zip(1..) {
        let bytes = noise(height, size);
        let hash = blake3::hash(&bytes);
        let answer = network.nodes[0].publish(height, &bytes);
        assert_eq!(answer.status, 201);
        assert_eq!(
            answer.json(),
            json!({ "height": height, "hash": hash.to_hex().as_str(), "size": size })
        );
        for (node, stream) in network.nodes.iter().zip(&mut streams) {
            let delivery = stream.deliveries(1).remove(0);
            assert_eq!((delivery.seq, delivery.height, delivery.size), (height, height, size));
            assert_eq!(hash, delivery.hash.0);
            // An event promises that the bytes can be had at once.
            assert!(node.block(height).body == bytes);
        }
    }
}

#[test]
fn publishing_is_repeatable_and_each_refusal_has_its_status() {
    let network = Network::laid_out(3, |layout| layout.max_block_size = 1 << 20).start();
    let [producer, relay, _] = &network.nodes[..] else { unreachable!() };
    let first = producer.publish(1, &block(1));
    let again = producer.put(1, &block(1));
    assert_eq!((first.status, again.status, first.json()), (201, 200, again.json()));

    assert_eq!(
        producer.put(1, &block(2)).assert_error(409, "conflict")["hash"],
        first.json()["hash"]
    );
    relay.put(2, &block(2)).assert_error(403, "not_producer");
    producer.put(2, &[]).assert_error(400, "empty");
    producer.put(0, &block(0)).assert_error(400, "bad_height");
    producer.request("PUT", "/v1/blocks/two", &[], b"x").assert_error(400, "bad_height");
    for headers in [&[][..], &[("expect", "100-continue")], &[("transfer-encoding", "chunked")]] {
        for size in [(1 << 20) + 1, 20 << 20] {
            let answer = producer.request("PUT", "/v1/blocks/2", headers, &vec![7; size]);
            assert_eq!(answer.assert_error(413, "too_large")["max"], 1 << 20);
        }
    }
    let largest = noise(2, 1 << 20);
    assert_eq!(
        producer
            .request("PUT", "/v1/blocks/2", &[("transfer-encoding", "chunked")], &largest)
            .status,
        201
    );
    relay.await_bytes(2, &largest);
    relay.assert_delivered_once([1, 2]);
}

#[test]
fn of_several_blocks_put_at_once_for_one_height_exactly_one_is_signed() {
    let network = Network::ready(3);
    let start = Barrier::new(6);
    let put = |version| {
        start.wait();
        (network.nodes[0].publish(1, &block(version)).status, version)
    };
    let mut answers = thread::scope(|scope| {
        [1, 1, 2, 2, 3, 3]
            .map(|version| scope.spawn(move || put(version)))
            .map(|thread| thread.join().unwrap())
    });
    answers.sort();
    assert_eq!(answers.map(|(status, _)| status), [200, 201, 409, 409, 409, 409]);
    assert_eq!(answers[0].1, answers[1].1);
    network.nodes.iter().for_each(|node| node.await_bytes(1, &block(answers[1].1)));
}

#[test]
fn producers_publish_only_in_their_turns() {
    let network = Network::laid_out(3, |layout| {
        layout.nodes[1].producer = true;
        layout.schedule = Schedule::Turns { length: 1 };
    });
    let network = network.start();
    for (height, turn) in [(1, 0), (2, 1), (3, 0)] {
        network.nodes[1 - turn].put(height, &block(height)).assert_error(403, "not_producer");
        assert_eq!(network.nodes[turn].publish(height, &block(height)).status, 201);
        network.nodes.iter().for_each(|node| node.await_blocks([height]));
    }
}

#[test]
fn a_block_is_unknown_then_held_then_too_old() {
    let network = Network::laid_out(3, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(4))
    });
    let network = network.start();
    let relay = &network.nodes[1];
    relay.block(1).assert_error(404, "not_found");
    network.spread(1..=6);
    assert_eq!(relay.block(2).assert_error(410, "too_old")["oldest"], 3);
    relay.block(7).assert_error(404, "not_found");
    relay.get("/v1/blocks/-1").assert_error(400, "bad_height");
    assert_eq!(relay.get("/v1/status").json()["heights"], json!([[3, 6]]));
    network.nodes[0].put(1, &block(9)).assert_error(410, "too_old");
}

#[test]
fn a_node_without_neighbours_is_alive_but_vouches_for_nothing() {
    let mut network = Network::laid_out(3, |_| {});
    let producer = &mut network.nodes[0];
    producer.start();
    assert_eq!(producer.get("/livez").status, 200);
    producer.get("/readyz").assert_error(503, "not_ready");
    producer.block(1).assert_error(503, "not_ready");
    producer.put(1, &block(1)).assert_error(503, "not_ready");
    assert_eq!(producer.get("/v1/status").json()["ready"], false);
}

#[test]
fn a_stream_resumes_from_a_cursor_and_refuses_one_it_cannot_honour() {
    let network = Network::ready(3);
    network.spread(1..=3);
    let relay = &network.nodes[1];
    let all = relay.assert_delivered_once(1..=3);
    assert_eq!(relay.stream(Some(all[0].cursor)).deliveries(2), all[1..]);
    let (older, newer) = (format!("?after={}", all[0].cursor), all[1].cursor.to_string());
    assert_eq!(relay.stream_with(&older, &[("last-event-id", &newer)]).deliveries(1), all[2..]);

    relay.get("/v1/deliveries?after=yesterday").assert_error(400, "bad_cursor");
    network.nodes[2].get(&format!("/v1/deliveries{older}")).assert_error(410, "cursor_unknown");
}

#[test]
fn status_peers_and_metrics_describe_the_node() {
    let network = Network::ready(2);
    network.spread([1, 2, 5]);
    let [producer, relay] = &network.nodes[..] else { unreachable!() };
    let status = relay.get("/v1/status").json();
    assert_eq!(status["key"], hex::encode(relay.files.key));
    assert_eq!(
        (&status["heights"], &status["newest_height"]),
        (&json!([[1, 2], [5, 5]]), &json!(5))
    );

    let peers = relay.get("/v1/peers").json();
    let neighbour = &peers["neighbours"][0];
    assert_eq!(
        (&neighbour["key"], &peers["cut_off"]),
        (&json!(hex::encode(producer.files.key)), &json!([]))
    );
    assert!(
        neighbour["bytes_in"].as_u64().unwrap() > 600_000
            && neighbour["rtt_ms"].as_f64().unwrap() > 0.0
    );
    relay
        .request("DELETE", &format!("/v1/peers/{}/cut-off", "0".repeat(64)), &[], &[])
        .assert_error(404, "not_cut_off");
    relay.request("DELETE", "/v1/peers/bob/cut-off", &[], &[]).assert_error(400, "bad_key");

    let metrics = String::from_utf8(relay.get("/metrics").body).unwrap();
    assert!(metrics.contains("\nrhizome_deliveries_total 3\n"), "{metrics}");
    relay.get("/v2").assert_error(404, "no_such_route");
    relay.request("POST", "/v1/status", &[], &[]).assert_error(405, "wrong_method");
}

#[test]
fn a_token_guards_all_but_the_probes() {
    let mut network = Network::laid_out(2, |layout| {
        layout.nodes[0].settings.api_token_file = Some("token".into())
    });
    let node = &mut network.nodes[0];
    fs::write(node.files.config.with_file_name("token"), "sixteen-letters-or-more\n").unwrap();
    node.start();
    for path in ["/v1/status", "/v1/peers", "/v1/blocks/1", "/v1/deliveries", "/metrics"] {
        node.get(path).assert_error(401, "unauthorized");
        node.request("GET", path, &[("authorization", "Bearer guess")], &[])
            .assert_error(401, "unauthorized");
    }
    node.put(1, b"x").assert_error(401, "unauthorized");
    assert_eq!(
        node.request(
            "GET",
            "/v1/status",
            &[("authorization", "Bearer sixteen-letters-or-more")],
            &[]
        )
        .status,
        200
    );
    assert_eq!(node.get("/livez").status, 200);
    assert_eq!(node.request("GET", "/livez", &[("host", "node.example")], &[]).status, 200);
}

#[test]
fn the_bearer_scheme_may_be_in_any_case_but_not_the_token() {
    let mut network = Network::laid_out(2, |layout| {
        layout.nodes[0].settings.api_token_file = Some("token".into())
    });
    let node = &mut network.nodes[0];
    fs::write(node.files.config.with_file_name("token"), "sixteen-letters-or-more").unwrap();
    node.start();
    let status = |shown| node.request("GET", "/v1/status", &[("authorization", shown)], &[]).status;
    assert_eq!(status("bearer sixteen-letters-or-more"), 200);
    assert_eq!(status("bearer SIXTEEN-letters-or-more"), 401);
    assert_eq!(status("Digest sixteen-letters-or-more"), 401);
}

#[test]
fn a_path_that_is_not_utf_8_is_refused_in_json() {
    let network = Network::ready(2);
    for (method, path, body, status, error) in [
        ("GET", "/v1/blocks/%ff", "", 400, "bad_height"),
        ("PUT", "/v1/blocks/%ff", "block", 400, "bad_height"),
        ("POST", "/v1/blocks/%ff/cancel", "{}", 400, "bad_height"),
        ("GET", "/v1/trace/%ff", "", 400, "bad_height"),
        ("DELETE", "/v1/peers/%ff/cut-off", "", 400, "bad_key"),
        ("PUT", "/v1/headers/%ff", r#"{"relay": true}"#, 404, "not_asked"),
    ] {
        network.nodes[0].request(method, path, &[], body.as_bytes()).assert_error(status, error);
    }
}

/// A web page can reach a loopback API by making its own name resolve to 127.0.0.1.
#[test]
fn an_api_without_a_token_refuses_requests_that_name_another_host() {
    let network = Network::ready(2);
    let node = &network.nodes[0];
    for host in ["evil.example", "localhost.evil.example:7400", "0.0.0.0:7400", "[::2]", "a b"] {
        for (method, path) in [("PUT", "/v1/blocks/1"), ("GET", "/v1/status"), ("GET", "/readyz")] {
            node.request_as_stranger(method, path, &[("host", host)], b"")
                .assert_error(421, "foreign_host");
        }
    }
    for host in ["localhost", "LOCALHOST:7400", "127.0.0.1:1", "127.8.9.1", "[::1]:7400"] {
        assert_eq!(node.request("GET", "/v1/status", &[("host", host)], b"").status, 200, "{host}");
    }
}

#[test]
fn a_leap_in_height_is_refused_unless_the_request_says_that_it_means_it() {
    let network = Network::ready(3);
    let [producer, relay, _] = &network.nodes[..] else { unreachable!() };
    let leap = |height: u64| {
        producer.request("PUT", &format!("/v1/blocks/{height}?leap=true"), &[], &block(height))
    };
    producer.publish(u64::MAX, &block(1)).assert_error(422, "leap");
    assert_eq!(producer.publish(1, &block(1)).status, 201);
    // Heights need not be dense.
    let (sparse, epoch) = (1 + (1 << 20), 1 << 40);
    assert_eq!(producer.put(sparse + 1, &block(1)).assert_error(422, "leap")["previous"], 1);
    assert_eq!(producer.put(sparse, &block(sparse)).status, 201);

    producer.put(epoch, &block(epoch)).assert_error(422, "leap");
    relay.put(epoch, &block(epoch)).assert_error(403, "not_producer");
    producer.request("PUT", "/v1/blocks/9?leap=yes", &[], b"x").assert_error(400, "bad_query");
    assert_eq!(leap(epoch).status, 201);
    assert_eq!(producer.put(epoch, &block(epoch)).status, 200);
    assert_eq!(producer.put(epoch + 1, &block(epoch + 1)).status, 201);
    relay.await_blocks([1, sparse, epoch, epoch + 1]);
}

/// Opens a connection, sends these bytes, and keeps it open. A `PUT` or a `POST` gets the node's own token.
pub fn hold(node: &Node, request: &str) -> BufReader<TcpStream> {
    let mut stream = TcpStream::connect(node.files.api).unwrap();
    stream.set_read_timeout(Some(PATIENCE / 2)).unwrap();
    let signed = request.replacen("\r\n", &format!("\r\nauthorization: {}\r\n", node.bearer()), 1);
    stream.write_all(if request.starts_with('P') { &signed } else { request }.as_bytes()).unwrap();
    BufReader::new(stream)
}

/// Reads on to the next line that begins like this.
pub fn next_line(stream: &mut BufReader<TcpStream>, start: &str) -> String {
    stream.lines().map(Result::unwrap).find(|line| line.starts_with(start)).unwrap()
}

#[test]
fn held_connections_shut_out_neither_the_tokens_owner_nor_the_probes() {
    const TOKEN: &str = "sixteen-letters-or-more";
    // The other tests need their share of the usual 1,024 open files.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut network = Network::laid_out(1, |layout| {
        let settings = &mut layout.nodes[0].settings;
        (settings.api_token_file, settings.publish_copies) = (Some("token".into()), Some(0));
    });
    fs::write(network.nodes[0].files.config.with_file_name("token"), TOKEN).unwrap();
    network.nodes[0].start();
    let (node, bearer) = (&network.nodes[0], format!("Bearer {TOKEN}"));
    let authorized = [("Authorization", bearer.as_str())];
    let watch =
        format!("GET /v1/deliveries HTTP/1.1\r\nHost: a\r\nAuthorization: {bearer}\r\n\r\n");
    let watcher = || {
        let mut stream = hold(node, &watch);
        assert_eq!(next_line(&mut stream, "HTTP"), "HTTP/1.1 200 OK");
        stream
    };

    let mut first = watcher();
    let requests = [
        "",
        "GET /livez HTTP/1.1\r\nHost: a\r\n\r\n",
        "GET /v1/status HTTP/1.1\r\nHost: a\r\n\r\n",
    ];
    let strangers = Vec::from_iter((0..600).map(|index| hold(node, requests[index % 3])));
    drop(watcher());
    node.await_ready();
    assert_eq!(node.request("PUT", "/v1/blocks/1", &authorized, &block(1)).status, 202);
    assert_eq!(next_line(&mut first, "event: "), "event: delivered");
    drop(strangers);

    let watchers = Vec::from_iter((0..520).map(|_| {
        let mut stream = hold(node, &watch);
        (next_line(&mut stream, "HTTP"), stream)
    }));
    assert!(watchers[..500].iter().all(|(status, _)| status.contains("200")));
    assert!(watchers[515..].iter().all(|(status, _)| status.contains("503")));
    node.request("GET", "/v1/deliveries", &authorized, &[]).assert_error(503, "busy");
    assert_eq!(node.request("GET", "/v1/status", &authorized, &[]).status, 200);
    assert_eq!(node.get("/livez").status, 200);
    drop(watchers);
    eventually("there is room again", || {
        next_line(&mut hold(node, &watch), "HTTP").contains("200").then_some(())
    });
}

/// A client without the token that asks for a block, and reads nothing yet. Those that want a range share no room.
fn ask_slowly(node: &Node, height: u64, wants_a_range: bool) -> TcpStream {
    let mut stream = TcpStream::connect(node.files.api).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let range = if wants_a_range { "range: bytes=0-\r\n" } else { "" };
    let request = format!(
        "GET /v1/blocks/{height} HTTP/1.1\r\nhost: localhost\r\n{range}connection: close\r\n\r\n"
    );
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

fn begin_reading(node: &Node, height: u64, wants_a_range: bool) -> TcpStream {
    let (mut stream, mut status) = (ask_slowly(node, height, wants_a_range), [0; 12]);
    stream.read_exact(&mut status).unwrap();
    assert_eq!(&status, if wants_a_range { b"HTTP/1.1 206" } else { b"HTTP/1.1 200" });
    stream
}

fn gets_all(mut stream: TcpStream, block: &[u8]) -> bool {
    let mut rest = Vec::new();
    stream.read_to_end(&mut rest).is_ok() && rest.ends_with(block)
}

fn network_with_a_large_block() -> (Network, Vec<u8>) {
    let (network, large) = (Network::ready(2), noise(1, 8 << 20));
    network.nodes[0].publish(1, &large);
    network.nodes[0].await_bytes(1, &large);
    network.spread([2]);
    (network, large)
}

#[test]
fn readers_that_take_all_the_room_do_not_keep_others_from_a_block() {
    let (network, large) = network_with_a_large_block();
    let node = &network.nodes[0];
    // Sixteen fill the room, and four more the spare room until they are cut off.
    let mut slow: Vec<_> = (0..20).map(|_| begin_reading(node, 1, true)).collect();
    node.await_blocks([2]);
    assert!(node.block(2).body == block(2));
    node.await_bytes(1, &large);
    assert!(gets_all(slow.swap_remove(0), &large), "a reader that had room was cut off");
}

#[test]
fn nor_do_readers_of_so_many_whole_blocks() {
    let (network, large) = (Network::ready(1), noise(1, 8 << 20));
    let node = &network.nodes[0];
    for height in 1..=21 {
        assert_eq!(node.publish(height, &large).status, node.taken);
    }
    network.spread([22]);
    let mut slow: Vec<_> = (1..=20).map(|height| begin_reading(node, height, false)).collect();
    node.await_blocks([22]);
    assert!(node.block(22).body == block(22));
    node.await_bytes(21, &large);
    assert!(gets_all(slow.swap_remove(0), &large), "a reader that had room was cut off");
    assert!(!gets_all(slow.swap_remove(16), &large), "the readers never filled the room");
}

#[test]
fn any_number_of_slow_readers_of_one_block_take_its_room_once() {
    let (network, large) = network_with_a_large_block();
    let slow: Vec<_> = (0..60).map(|_| begin_reading(&network.nodes[0], 1, false)).collect();
    assert!(network.nodes[0].block(2).body == block(2));
    assert!(slow.into_iter().all(|stream| gets_all(stream, &large)));
}

#[test]
fn the_nodes_own_client_passes_readers_that_wait_for_room() {
    let (network, large) = network_with_a_large_block();
    let node = &network.nodes[0];
    let _with_room: Vec<_> = (0..20).map(|_| begin_reading(node, 1, true)).collect();
    let waiting = ask_slowly(node, 1, true);
    let own = node.request("GET", "/v1/blocks/1", &[("authorization", &node.bearer())], &[]);
    waiting.set_nonblocking(true).unwrap();
    assert!(waiting.peek(&mut [0]).is_err(), "the reader that came first was answered first");
    assert!(own.body == large);
}

#[test]
fn uploads_that_take_all_the_room_do_not_keep_others_from_publishing() {
    let network = Network::ready(2);
    let node = &network.nodes[0];
    // The node asks for a body once it has room for it, and a chunked one may be of the largest size.
    let begin = |height| {
        let headers = "host: localhost\r\nexpect: 100-continue\r\ntransfer-encoding: chunked";
        let mut stream =
            hold(node, &format!("PUT /v1/blocks/{height} HTTP/1.1\r\n{headers}\r\n\r\n"));
        assert_eq!(next_line(&mut stream, "HTTP"), "HTTP/1.1 100 Continue");
        stream
    };
    let mut stalled = [2, 3, 4, 5].map(begin);
    assert_eq!(node.put(1, &block(1)).status, 201);
    assert_eq!(next_line(&mut begin(6), "HTTP"), "HTTP/1.1 503 Service Unavailable");
    stalled[0].get_mut().write_all(b"4\r\nslow\r\n0\r\n\r\n").unwrap();
    assert_eq!(next_line(&mut stalled[0], "HTTP"), "HTTP/1.1 201 Created");
}

#[test]
fn a_client_that_closes_its_sending_side_gets_its_answer_and_a_stream_ends() {
    let network = Network::ready(2);
    let ask = |request: &str, body: &str| {
        let headers = format!("host: localhost\r\ncontent-length: {}", body.len());
        let mut stream =
            hold(&network.nodes[0], &format!("{request} HTTP/1.1\r\n{headers}\r\n\r\n{body}"));
        stream.get_ref().shutdown(Shutdown::Write).unwrap();
        let (mut answer, mut part, began) = (String::new(), String::new(), Instant::now());
        while stream.read_line(&mut part).unwrap() > 0 {
            answer += &std::mem::take(&mut part);
            assert!(began.elapsed() < PATIENCE / 3, "the answer does not end");
        }
        answer
    };
    assert!(ask("PUT /v1/blocks/1", "the block").starts_with("HTTP/1.1 201"));
    assert!(ask("GET /v1/blocks/1", "").ends_with("the block"));
    assert!(ask("GET /v1/blocks/2", "").starts_with("HTTP/1.1 404"));
    ask("GET /v1/deliveries", "");
}

/// Each waits 10 s for a witness that is down.
#[test]
fn abandoned_puts_leave_room_for_other_clients() {
    let mut network = Network::ready(2);
    network.nodes[1].kill();
    let put = "PUT /v1/blocks/1 HTTP/1.1\r\nhost: localhost\r\ncontent-length: 1\r\n\r\nx";
    (0..600).for_each(|_| drop(hold(&network.nodes[0], put)));
    let is_served = |_| {
        thread::sleep(std::time::Duration::from_millis(200));
        network.nodes[0].get("/v1/status").status == 200
    };
    assert!((0..15).any(is_served), "all seats are taken");
}

#[test]
fn a_request_whose_json_body_stalls_is_refused() {
    let network = Network::ready(1);
    let routes = [
        "PUT /v1/position",
        "PUT /v1/highest-signed",
        "PUT /v1/producers",
        "PUT /v1/headers/1",
        "POST /v1/blocks/1/cancel",
    ];
    let rest = "HTTP/1.1\r\nhost: localhost\r\ncontent-length: 20\r\n\r\n{";
    for mut stream in routes.map(|route| hold(&network.nodes[0], &format!("{route} {rest}"))) {
        stream.get_ref().set_read_timeout(Some(PATIENCE)).unwrap();
        assert_eq!(next_line(&mut stream, "HTTP"), "HTTP/1.1 408 Request Timeout");
        stream.read_to_end(&mut Vec::new()).expect("the connection keeps its seat");
    }
}
