//! The recorder writes down what a node tells it, and what it has told a node.
#![cfg(test)]

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use rhizome_lab::plan::{BlockPlan, Disputes};
use rhizome_lab::record::{Fact, Outcome};
use rhizome_lab::recorder::{Api, Clock, Recorder};
use serde_json::json;

const PATIENCE: Duration = Duration::from_secs(20);

/// A node's API that answers nothing by itself: it hands over each request's first line, and the
/// connection.
fn scripted_node() -> (Api, Receiver<(String, TcpStream)>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let api = Api::new(listener.local_addr().unwrap(), None);
    let (sender, requests) = mpsc::channel();
    thread::spawn(move || {
        listener.incoming().flatten().try_for_each(|stream| {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            sender.send((head.into_iter().next().unwrap_or_default(), stream))
        })
    });
    (api, requests)
}

#[test]
fn a_publish_call_that_is_under_way_at_the_end_is_recorded() {
    let (api, requests) = scripted_node();
    let recorder = Recorder::new(Clock::start(), []);
    let block = BlockPlan { at: Duration::ZERO, height: 7, size: 100, producer: 0 };
    recorder.publish(api, vec![block], 1, Instant::now());
    let (request, _unanswered) = requests.recv_timeout(PATIENCE).unwrap();
    assert!(request.starts_with("PUT /v1/blocks/7 "), "{request}");

    let facts: Vec<_> = recorder.finish(|_| true).into_iter().map(|record| record.fact).collect();
    assert!(
        matches!(facts[..], [Fact::Published { height: 7, outcome: Outcome::Unknown, .. }]),
        "{facts:?}"
    );
}

#[test]
fn a_skip_and_a_gap_are_different_records() {
    let (api, requests) = scripted_node();
    let mut recorder = Recorder::new(Clock::start(), []);
    recorder.follow(3, api, Disputes::Fetch);
    let mut requests = std::iter::from_fn(|| requests.recv_timeout(PATIENCE).ok());
    let (_, mut stream) = requests.find(|(line, _)| line.contains("/v1/deliveries")).unwrap();
    let answer = concat!(
        "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n",
        "event: gap\ndata: {\"cursor\":\"0-1\",\"from\":1,\"to\":2}\n\n",
        "event: skipped\ndata: {\"cursor\":\"0-2\",\"first\":3,\"last\":4}\n\n",
    );
    stream.write_all(answer.as_bytes()).unwrap();

    let facts = std::iter::from_fn(|| recorder.next(PATIENCE)).map(|record| json!(record.fact));
    assert_eq!(
        facts.filter(|fact| fact["is"] != "log-opened").take(2).collect::<Vec<_>>(),
        [
            json!({ "is": "gap", "node": 3, "from": 1, "to": 2 }),
            json!({ "is": "skipped", "node": 3, "from": 3, "to": 4 }),
        ]
    );
}
