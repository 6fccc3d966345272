//! The upgrade from a release with which this one does not link.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};
use std::{env, fs};

use rhizome_node::{Positions, TokenFile};
use rustix::process::Signal;

use crate::bad_input::assert_refused;
use crate::epochs::await_epoch;
use crate::network::{Network, Node, PATIENCE, block, eventually};

/// "Ready" rests on a read that may be 5 s old. The rest is for the poll's round trip.
const READY_LAGS: Duration = Duration::from_secs(7);

// This variable names the binary of 0.5.0. It is unset because a checkout has none, and then this build plays both
// parts. Set it before a release. There is no gain to measure. See journal/upgrades.md.
fn previous(node: &Node) -> Option<Command> {
    let mut command = Command::new(env::var_os("RHIZOME_UNLINKED")?);
    command.args(["run", "--config"]).arg(&node.files.config);
    Some(command)
}

fn start_old(network: &mut Network) {
    for node in &mut network.nodes {
        node.start_as(&mut previous(node).unwrap_or_else(|| node.command()));
    }
    network.nodes.iter().for_each(Node::await_ready);
}

/// The status and the body, unless the node is down.
fn call(request: ureq::http::request::Builder, body: &[u8]) -> Option<(u16, Vec<u8>)> {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let agent = ureq::Agent::from(config.timeout_global(Some(PATIENCE)).build());
    let answer = agent.run(request.body(body).unwrap()).ok()?;
    Some((answer.status().as_u16(), answer.into_body().read_to_vec().ok()?))
}

/// Reads one node until `is_over`, and holds each answer against when the heights were `confirmed`.
/// Returns how many blocks it got.
fn read(api: SocketAddr, confirmed: &Mutex<Vec<Instant>>, is_over: &AtomicBool) -> usize {
    let get = |path: &str| call(ureq::http::Request::get(format!("http://{api}{path}")), &[]);
    let mut got = 0;
    while !is_over.load(SeqCst) {
        let times = confirmed.lock().unwrap().clone();
        let settled = times.partition_point(|at| at.elapsed() > READY_LAGS);
        let is_ready = get("/readyz").is_some_and(|(status, _)| status == 200);
        for height in [settled, times.len()].into_iter().filter(|&height| height > 0) {
            match get(&format!("/v1/blocks/{height}")) {
                Some((200, body)) => {
                    assert!(body == block(height as u64), "{api} has other bytes at {height}");
                    got += 1;
                }
                Some((503, body)) if body.windows(7).any(|word| word == b"stopped") => {}
                Some((503, _)) => {
                    assert!(!is_ready || height > settled, "{api} is ready without {height}")
                }
                Some((status, _)) => panic!("{api} says {status} of the confirmed block {height}"),
                None => {}
            }
        }
        thread::sleep(Duration::from_millis(100));
    }
    got
}

fn upgrade_under_load(order: [usize; 7]) {
    let mut network = Network::laid_out(7, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.settings.retain_blocks = Some(1024));
    });
    start_old(&mut network);
    let apis = Vec::from_iter(network.nodes.iter().map(|node| node.files.api));
    let token = TokenFile::in_data_dir(&network.nodes[0].files.data_dir);
    let (confirmed, is_over) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let newest = || confirmed.lock().unwrap().len() as u64;
    let publish = || {
        // A block that has been begun is finished, so that all nodes end with the same.
        while !is_over.load(SeqCst) {
            let height = newest() + 1;
            eventually("a block is confirmed", || {
                let request =
                    ureq::http::Request::put(format!("http://{}/v1/blocks/{height}", apis[0]))
                        .header(
                            "authorization",
                            format!("Bearer {}", token.read().unwrap_or_default()),
                        );
                // The token may have been made since it was read.
                let (status, _) = call(request, &block(height))
                    .filter(|(status, _)| ![401, 503].contains(status))?;
                assert!(matches!(status, 200 | 201), "{status} for block {height}");
                Some(())
            });
            confirmed.lock().unwrap().push(Instant::now());
            thread::sleep(Duration::from_millis(250));
        }
    };
    let await_blocks = || {
        let goal = newest() + 4;
        eventually("blocks are confirmed", || (newest() >= goal).then_some(()));
    };
    thread::scope(|scope| {
        scope.spawn(publish);
        let readers =
            Vec::from_iter(apis.iter().map(|api| scope.spawn(|| read(*api, &confirmed, &is_over))));
        let upgrade = scope.spawn(|| {
            await_blocks();
            for at in order {
                assert!(network.nodes[at].end(Signal::TERM).success());
                network.nodes[at].start();
                thread::sleep(Duration::from_secs(3));
            }
            await_blocks();
        });
        let outcome = upgrade.join();
        is_over.store(true, SeqCst);
        outcome.unwrap();
        readers.into_iter().for_each(|reader| assert!(reader.join().unwrap() > 0));
    });
    for node in &network.nodes {
        node.await_blocks(1..=newest());
        node.assert_delivered_once(1..=newest());
        await_epoch(node, 0, 7);
    }
    network.nodes[0].publish(newest(), b"another").assert_error(409, "conflict");
    for node in &mut network.nodes {
        node.kill();
        if let Some(mut old) = previous(node) {
            assert_refused(&mut old, "of a later release");
        }
    }
}

#[test]
fn no_answer_is_wrong_while_the_producer_is_upgraded_first() {
    upgrade_under_load([0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn no_answer_is_wrong_while_the_producer_is_upgraded_last() {
    upgrade_under_load([6, 5, 4, 3, 2, 1, 0]);
}

/// Five of eight members hold a block. One of those is the producer, which then loses its disk.
#[test]
fn a_block_that_only_half_hold_is_neither_denied_nor_replaced() {
    let mut network = Network::laid_out(8, |layout| {
        layout.nodes[7].producer = true;
        layout.positions = Some(Positions::Trusted);
    });
    let keys = [1, 2, 3].map(|at| network.nodes[at].files.key.to_string());
    let listed = format!("producer = true\nwitnesses = {keys:?}\n");
    let file = network.dir.path().join("roster.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replacen("producer = true\n", &listed, 1))
        .unwrap();
    network = network.start();
    network.spread([1]);
    network.nodes[5..].iter_mut().for_each(Node::kill);
    // So few confirm nothing, and must keep the block all the same.
    assert_eq!(network.nodes[0].put(2, &block(2)).status, 503);
    network.nodes[..5].iter().for_each(|node| node.await_blocks([2]));
    network.nodes[..5].iter_mut().for_each(Node::kill);
    fs::remove_dir_all(&network.nodes[0].files.data_dir).unwrap();

    let lacking = [0, 5, 6, 7];
    // Returns how many of those have the block.
    let try_all = |nodes: &[Node]| {
        for at in [0, 7] {
            assert!(matches!(nodes[at].put(2, b"another").status, 409 | 503));
        }
        let has_it = |&&at: &&usize| {
            let is_ready = nodes[at].get("/readyz").status == 200;
            let status = nodes[at].block(2).status;
            assert!(status == 200 || status == 503 && !is_ready, "{status}; ready: {is_ready}");
            status == 200
        };
        lacking.iter().filter(has_it).count()
    };
    lacking.iter().for_each(|&at| network.nodes[at].start());
    let began = Instant::now();
    while began.elapsed() < READY_LAGS {
        assert_eq!(try_all(&network.nodes), 0);
        thread::sleep(Duration::from_millis(100));
    }
    network.nodes[3..5].iter_mut().for_each(Node::start);
    eventually("all have the block", || (try_all(&network.nodes) == lacking.len()).then_some(()));
    network.nodes[1..3].iter_mut().for_each(Node::start);
    network.nodes[0].give_word();
    for at in [0, 7] {
        network.nodes[at].publish(2, b"another").assert_error(409, "conflict");
    }
    network.spread([3]);
    network.nodes.iter().for_each(|node| node.await_blocks(1..=3));
}
