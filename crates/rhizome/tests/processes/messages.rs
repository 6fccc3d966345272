//! Votes and other messages over HTTP.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::network::{Answer, Network, Node, eventually, noise};
use crate::python::{lacks_python, script};

fn key(node: &Node) -> String {
    node.get("/v1/status").json()["key"].as_str().unwrap().to_owned()
}

fn post(node: &Node, topic: &str, body: &[u8]) -> Answer {
    node.request("POST", &format!("/v1/messages/{topic}"), &[], body)
}

/// Returns the event that the addressees should get.
fn send(node: &Node, topic: &str, body: &[u8]) -> Option<Value> {
    assert_eq!(post(node, topic, body).status, 202);
    Some(json!({ "from": key(node), "data": BASE64_STANDARD.encode(body) }))
}

#[test]
fn a_message_reaches_its_addressees_on_its_topic_once_across_restarts_of_either_end() {
    let mut network = Network::ready(3);
    let listen = |node: &Node| node.events("/v1/messages/votes", "message");
    let [mut first, mut second, mut third] = [0, 1, 2].map(|index| listen(&network.nodes[index]));
    for len in [0, 200, 64 << 10] {
        send(&network.nodes[0], "other", b"for nobody");
        let sent = send(&network.nodes[0], "votes", &noise(1, len));
        assert!(second.next() == sent && third.next() == sent);
    }
    let to_third = format!("votes?to={}", key(&network.nodes[2]));
    assert_eq!(send(&network.nodes[0], &to_third, b"to one"), third.next());
    assert_eq!(send(&network.nodes[2], &to_third, b"to itself"), third.next());

    network.nodes[2].kill();
    network.nodes[2].start();
    let mut third = listen(&network.nodes[2]);
    let sent = send(&network.nodes[2], "votes", b"from a new process");
    assert!(first.next() == sent && second.next() == sent);
    let sent = send(&network.nodes[0], "votes", b"to a new process");
    assert!(second.next() == sent && third.next() == sent);
    let metrics = String::from_utf8(network.nodes[2].get("/metrics").body).unwrap();
    assert!(metrics.contains("rhizome_messages_received_total 1\n"), "{metrics}");
}

/// The listener at the end plays a node that takes a message and dies before it answers.
#[test]
fn the_python_client_sends_and_reads_and_never_repeats_a_call_that_may_have_been_taken() {
    const SCRIPT: &str = r#"
import socket, sys, threading, time
from client import Node
sender, receiver = (Node(api, patience=5) for api in sys.argv[1:])
data = bytes(range(256)) * 256
def send():
    while True:
        sender.send("t", data, to=receiver.status()["key"])
        time.sleep(0.3)
threading.Thread(target=send, daemon=True).start()
assert next(receiver.messages("t")) == (sender.status()["key"], data)

listener, calls = socket.create_server(("127.0.0.1", 0)), []
def hang_up():
    while True:
        with listener.accept()[0] as connection:
            request = connection.recv(1000)
            if request.startswith(b"GET /v1/identity"):
                connection.sendall(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n")
            else:
                calls.append(request)
threading.Thread(target=hang_up, daemon=True).start()
Node("%s:%d" % listener.getsockname(), patience=5).send("t", b"once")
assert len(calls) == 1
"#;
    if lacks_python() {
        return;
    }
    let network = Network::ready(2);
    let output = script(SCRIPT, &network).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn bad_input_is_refused_and_sends_nothing() {
    let network = Network::ready(2);
    let (node, mut arrivals) =
        (&network.nodes[0], network.nodes[1].events("/v1/messages/t", "message"));
    post(node, "t", &noise(1, (64 << 10) + 1)).assert_error(413, "too_large");
    for topic in ["a%20b", "%ff", "a%2Fb", &"a".repeat(65)] {
        post(node, topic, b"x").assert_error(400, "bad_topic");
        node.get(&format!("/v1/messages/{topic}")).assert_error(400, "bad_topic");
    }
    for query in ["t?to=", "t?to=12"] {
        post(node, query, b"x").assert_error(400, "bad_key");
    }
    post(node, &format!("t?to={}", "1".repeat(64)), b"x").assert_error(404, "unknown_member");
    post(node, "t?too=all", b"x").assert_error(400, "bad_query");
    node.get("/v1/messages/t?after=1").assert_error(400, "bad_query");
    node.request_as_stranger("POST", "/v1/messages/t", &[], b"x").assert_error(401, "unauthorized");
    assert_eq!(send(node, "t", b"the first that is sent"), arrivals.next());

    let large = noise(2, 64 << 10);
    let refused = (0..10_000).map(|_| post(node, "u", &large)).find(|answer| answer.status != 202);
    refused.unwrap().assert_error(503, "over_ration");
}

#[test]
fn a_reader_that_stalls_is_told_how_many_it_missed_and_holds_up_nobody() {
    const EACH: usize = 72;
    let network = Network::ready(7);
    let (receiver, senders) = network.nodes.split_first().unwrap();
    let mut stalled = TcpStream::connect(receiver.files.api).unwrap();
    stalled.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    write!(stalled, "GET /v1/messages/t HTTP/1.0\r\nauthorization: {}\r\n\r\n", receiver.bearer())
        .unwrap();
    let mut lines = BufReader::new(stalled).lines().map(Result::unwrap);
    lines.find(|line| line.starts_with(':')).unwrap();

    let quick = receiver.events("/v1/messages/t", "message");
    let (topics, large) = (["t".into(), format!("t?to={}", key(receiver))], noise(1, 64 << 10));
    thread::scope(|scope| {
        for sender in senders {
            scope.spawn(|| {
                for topic in topics.iter().cycle().take(EACH) {
                    let is_taken = || (post(sender, topic, &large).status == 202).then_some(());
                    eventually("the ration allows it", is_taken);
                }
            });
        }
        assert_eq!(quick.take(6 * EACH).count(), 6 * EACH);
    });

    let (mut read, mut missed) = (0, 0);
    while read + missed < 6 * EACH as u64 {
        if let Some(data) = lines.next().unwrap().strip_prefix("data: ") {
            match serde_json::from_str::<Value>(data).unwrap()["count"].as_u64() {
                Some(count) => missed += count,
                None => read += 1,
            }
        }
    }
    assert!(missed > 0 && read + missed == 6 * EACH as u64, "{read} read, {missed} missed");
}
