//! A producer that comes back with an empty disk, a backup, or its own disk.

use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use rhizome_node::Schedule;
use serde_json::json;

use crate::membership::{laid_out, roster, start_with};
use crate::network::{Network, Node, block, eventually, noise, rhizome};

/// Block 2 reaches only node 1, which then goes down. The producer gets another disk, and other bytes for that height.
fn assert_needs_the_word(has_backup: bool) {
    let mut network = Network::ready(5);
    network.spread([1]);
    let (data, backup) =
        (network.nodes[0].files.data_dir.clone(), network.dir.path().join("backup"));
    network.nodes.iter().for_each(|node| node.await_office(5));
    network.nodes[0].kill();
    assert!(Command::new("cp").arg("-R").args([&data, &backup]).status().expect("cp").success());
    network.nodes[0].start();
    network.nodes[0].await_ready();
    network.nodes[0].await_office(5);
    network.nodes[2..].iter_mut().for_each(Node::kill);
    eventually("block 2 is signed", || {
        let answer = network.nodes[0].request("PUT", "/v1/blocks/2?confirm=false", &[], &block(2));
        (answer.status == 202).then_some(())
    });
    network.nodes[1].await_blocks([2]);
    network.nodes[..2].iter_mut().for_each(Node::kill);
    fs::remove_dir_all(&data).expect("a directory");
    if has_backup {
        fs::rename(backup, data).expect("a backup");
    }
    [0, 2, 3, 4].into_iter().for_each(|node| network.nodes[node].start());

    let producer = &network.nodes[0];
    producer.await_ready();
    producer.await_office(5);
    let refusal = producer.put(2, b"other bytes").assert_error(503, "outdated");
    let status =
        rhizome(["status", "--config"]).arg(&producer.files.config).output().expect("a status");
    for advice in [refusal["message"].to_string(), String::from_utf8_lossy(&status.stdout).into()] {
        assert!(advice.contains("PUT /v1/highest-signed"), "{advice}");
    }
    assert!(String::from_utf8_lossy(&producer.get("/metrics").body).contains("rhizome_outdated 1"));
    producer.set_highest_signed(2);
    producer.publish(2, b"other bytes").assert_error(410, "too_old");
    network.spread([3]);
    assert_eq!(producer.get("/v1/status").json()["outdated"], false);

    network.nodes[0].kill();
    network.nodes[0].start();
    network.nodes[0].publish(2, b"other bytes").assert_error(410, "too_old");
    network.nodes[1].start();
    network.spread([4]);
    for node in &network.nodes {
        node.await_blocks(1..=4);
        assert_eq!(node.get("/v1/evidence").json(), json!([]));
    }
}

#[test]
fn a_producer_with_an_empty_disk_signs_only_above_the_height_that_it_is_told() {
    assert_needs_the_word(false);
}

#[test]
fn a_producer_with_a_backup_signs_only_above_the_height_that_it_is_told() {
    assert_needs_the_word(true);
}

#[test]
fn the_command_publishes_above_the_word_unless_that_looks_mistyped() {
    let network = Network::ready(1);
    network.spread([1]);
    let (node, file) = (&network.nodes[0], network.dir.path().join("block"));
    fs::write(&file, block(8)).unwrap();
    let publish =
        || rhizome(["publish", "--config"]).args([&node.files.config, &file]).output().unwrap();
    node.set_highest_signed(7_777_777);
    assert!(String::from_utf8_lossy(&publish().stderr).contains("signed up to 7777777"));
    node.set_highest_signed(7);
    assert!(publish().status.success());
    node.await_blocks([8]);
}

#[test]
fn a_producer_that_is_killed_at_any_moment_of_its_starts_needs_no_word() {
    let mut network = Network::ready(4);
    for height in 1..=4 {
        for step in 0..8 {
            network.nodes[0].kill();
            network.nodes[0].start();
            thread::sleep(Duration::from_millis(60 * step + 15 * height));
        }
        network.spread([height]);
    }
    assert!(!network.nodes[0].log().contains("outdated"));
}

#[test]
fn a_producer_that_restarts_without_a_quorum_does_not_call_a_losers_bytes_signed() {
    let (mut network, members) = laid_out(5, |layout| layout.nodes[1].producer = true);
    let all = roster(Schedule::Any, &members, &[0, 1, 2, 3, 4]);
    network.nodes.iter_mut().for_each(|node| start_with(node, &all));
    network.spread([1]);
    network.nodes.iter().for_each(|node| node.await_office(5));
    assert_eq!(network.nodes[1].publish(2, &block(2)).status, 201);
    network.nodes[0].await_blocks([1, 2]);
    network.nodes[0].publish(2, b"a loser").assert_error(409, "conflict");
    network.nodes.iter_mut().for_each(Node::kill);
    network.nodes[0].start();
    let answer = network.nodes[0].request("PUT", "/v1/blocks/2?confirm=false", &[], b"another");
    assert!([409, 503].contains(&answer.status), "{}", answer.json());
    assert_ne!(
        answer.json()["error"],
        "unconfirmed",
        "it calls bytes signed that it has not signed"
    );
}

/// The newest 64 blocks are small and come first, while the oldest takes seconds on the node's line.
#[test]
fn a_witness_with_an_empty_disk_passes_its_health_check_only_once_it_is_in_office() {
    let mut network = Network::ready(4);
    assert_eq!(network.nodes[0].publish(1, &noise(1, 2 << 20)).status, 201);
    (2..=66).for_each(|height| assert_eq!(network.nodes[0].publish(height, b"small").status, 201));
    let node = &mut network.nodes[3];
    node.kill();
    fs::remove_dir_all(&node.files.data_dir).unwrap();
    node.start_as(node.command().arg("--downlink-mbit=4"));
    node.await_ready();
    assert_eq!(node.get("/v1/status").json()["epoch"]["is_in_office"], true);
}
