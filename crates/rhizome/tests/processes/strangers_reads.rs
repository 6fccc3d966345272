//! A read without the token changes nothing.

use std::io::{BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::thread::sleep;
use std::time::Duration;

use rhizome_node::{BlockHash, Schedule};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde_json::json;

use crate::api::next_line;
use crate::network::{Network, Node, block, eventually, noise, rhizome};

fn delivered(node: &Node) -> u64 {
    node.get("/v1/status").json()["seq"].as_u64().unwrap()
}

fn give_verdict(node: &Node, question: &serde_json::Value, relay: bool) {
    let path = format!("/v1/headers/{}", question["id"].as_str().unwrap());
    let verdict = json!({ "relay": relay }).to_string();
    assert_eq!(node.request("PUT", &path, &[], verdict.as_bytes()).status, 204);
}

fn read_as_stranger(node: &Node, path: &str) -> Vec<u8> {
    let answer = || Some(node.request_as_stranger("GET", path, &[], &[]));
    eventually("a stranger gets it", || answer().filter(|answer| answer.status == 200)).body
}

/// Node 1 has signed height 1, and node 0, which may sign it too, has refused that block.
fn with_a_refused_block() -> (Network, Vec<u8>) {
    let network = Network::laid_out(2, |layout| {
        (layout.nodes[1].producer, layout.schedule) = (true, Schedule::Any);
        layout.nodes[0].settings.client_judges = true;
        layout.nodes.iter_mut().for_each(|node| node.settings.publish_copies = Some(0));
    });
    let (network, refused) = (network.start(), noise(1, 100_000));
    let mut questions = network.nodes[0].questions();
    assert_eq!(network.nodes[1].publish(1, &refused).status, 202);
    give_verdict(&network.nodes[0], &questions.next().unwrap(), false);
    (network, refused)
}

#[test]
fn a_stranger_gets_a_refused_block_and_its_proof_and_the_leader_keeps_its_height() {
    let (network, refused) = with_a_refused_block();
    let (leader, hash) = (&network.nodes[0], BlockHash::of(&refused));
    assert!(read_as_stranger(leader, &format!("/v1/blocks/1?hash={hash}")) == refused);
    read_as_stranger(leader, &format!("/v1/blocks/1/proof?hash={hash}"));
    assert_eq!(leader.publish(1, &block(1)).status, 202);
    leader.await_blocks([1]);
    assert_eq!(delivered(leader), 1);
}

#[test]
fn the_command_finds_the_token_and_has_the_block_delivered() {
    let (network, refused) = with_a_refused_block();
    let node = &network.nodes[0];
    let (hash, api) = (BlockHash::of(&refused).to_string(), node.files.api.to_string());
    let got = rhizome(["get", "1", "--hash", &hash, "--api", &api]).output().unwrap();
    assert!(got.stdout == refused);
    assert_eq!(delivered(node), 1);
}

#[test]
fn a_stranger_undoes_no_cancel() {
    let network = Network::laid_out(2, |layout| layout.nodes[0].settings.publish_copies = Some(0));
    let network = network.start();
    let [producer, relay] = &network.nodes[..] else { unreachable!() };
    let hash = BlockHash::of(&block(1));
    let cancel = json!({ "hash": hash }).to_string();
    assert_eq!(relay.request("POST", "/v1/blocks/1/cancel", &[], cancel.as_bytes()).status, 204);
    assert_eq!(producer.publish(1, &block(1)).status, 202);
    let path = format!("/v1/blocks/1?hash={hash}");
    assert!(read_as_stranger(relay, &path) == block(1));
    network.spread([2]);
    assert_eq!(delivered(relay), 1);
    assert!(relay.get(&path).body == block(1));
    assert_eq!(delivered(relay), 2);
}

/// The node would wait for such an archive's answers, and deny no block meanwhile.
#[test]
fn a_stranger_cannot_pose_as_the_archive() {
    let network = Network::ready(1);
    let answer = network.nodes[0].request_as_stranger("GET", "/v1/archive", &[], &[]);
    answer.assert_error(401, "unauthorized");
}

/// Nothing tells a client that has closed its sending side from one that has left.
#[test]
fn a_search_whose_caller_may_have_left_delivers_nothing() {
    let (network, refused) = with_a_refused_block();
    let [leader, holder] = &network.nodes[..] else { unreachable!() };
    holder.await_bytes(1, &refused);
    let (hash, bearer) = (BlockHash::of(&refused), leader.bearer());
    eventually("the caller gets the block all the same", || {
        holder.signal(Signal::STOP);
        let mut stream = TcpStream::connect(leader.files.api).unwrap();
        let headers = format!("host: localhost\r\nauthorization: {bearer}");
        write!(stream, "GET /v1/blocks/1?hash={hash} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        sleep(Duration::from_secs(1));
        holder.signal(Signal::CONT);
        let mut answer = Vec::new();
        stream.read_to_end(&mut answer).unwrap();
        answer.ends_with(&refused).then_some(())
    });
    assert_eq!(delivered(leader), 0);
}

#[test]
fn a_judge_has_a_seat_when_all_others_are_taken_and_the_api_is_open() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let network = Network::laid_out(1, |layout| {
        let settings = &mut layout.nodes[0].settings;
        (settings.api_open, settings.client_judges) = (true, true);
    });
    let network = network.start();
    let follow = |path: &str| {
        let mut stream = TcpStream::connect(network.nodes[0].files.api).unwrap();
        write!(stream, "GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
        let mut stream = BufReader::new(stream);
        (next_line(&mut stream, "HTTP"), stream)
    };
    let watchers = Vec::from_iter((0..520).map(|_| follow("/v1/deliveries")));
    assert!(watchers[519].0.contains("503"));
    assert_eq!(follow("/v1/headers").0, "HTTP/1.1 200 OK");
}
