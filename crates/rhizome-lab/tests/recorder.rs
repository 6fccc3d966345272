//! The recorder writes down what a node tells it, and what it has told a node.
#![cfg(test)]

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use rhizome_lab::plan::{BlockPlan, Disputes};
use rhizome_lab::record::{Answer, Fact, Outcome};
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
fn a_delivered_block_is_read_back_after_the_run() {
    let (api, requests) = scripted_node();
    let mut recorder = Recorder::new(Clock::start(), []);
    recorder.follow(3, api, Disputes::Fetch);
    let hash = "00".repeat(32);
    let events = format!(
        "event: gap\ndata: {{\"cursor\":\"0-1\",\"from\":1,\"to\":2}}\n\n\
         event: delivered\ndata: {}\n\n",
        json!({ "cursor": "1-2", "seq": 1, "height": 4, "size": 1, "hash": hash })
    );
    std::thread::spawn(move || {
        for (request, mut stream) in requests {
            let (status, body) =
                if request.contains("/v1/deliveries") { (200, &*events) } else { (410, "") };
            write!(stream, "HTTP/1.1 {status} \r\nConnection: close\r\n\r\n{body}").ok();
        }
    });

    let facts = std::iter::from_fn(|| recorder.next(PATIENCE)).map(|record| record.fact);
    let mut events = facts.filter(|fact| !matches!(fact, Fact::LogOpened { .. }));
    assert_eq!(events.next(), Some(Fact::Gap { node: 3, from: 1, to: 2 }));
    assert!(matches!(events.next(), Some(Fact::Delivered { height: 4, .. })));
    recorder.finish(|_| false);
    let is_gone =
        |fact: &Fact| matches!(fact, Fact::Fetched { height: 4, answer: Answer::Error(410), .. });
    assert!(recorder.read_back(|_| true).iter().any(|record| is_gone(&record.fact)));
}
