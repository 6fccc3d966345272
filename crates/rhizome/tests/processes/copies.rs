//! A block is confirmed only once other nodes have it on their disks.

use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;

use crate::network::{Network, Node, block, eventually, noise, rhizome};

fn destroy(node: &mut Node) {
    node.kill();
    fs::remove_dir_all(&node.files.data_dir).unwrap();
}

#[test]
fn a_confirmed_block_outlives_its_producers_disk_and_one_more() {
    let mut network = Network::laid_out(4, |layout| {
        // So that the block takes a good second to get out.
        layout.nodes[0].settings.uplink_mbit = Some(10);
    })
    .start();
    let bytes = noise(1, 1 << 20);
    assert_eq!(network.nodes[0].publish(1, &bytes).status, 201);
    network.nodes.iter().for_each(|node| node.signal(Signal::STOP));
    network.nodes[..2].iter_mut().for_each(destroy);
    network.nodes[2..].iter_mut().for_each(Node::kill);

    network.nodes.iter_mut().for_each(Node::start);
    network.nodes.iter().for_each(|node| node.await_bytes(1, &bytes));
}

#[test]
fn a_producer_that_wants_no_copies_calls_no_block_confirmed() {
    let network =
        Network::laid_out(3, |layout| layout.nodes[0].settings.publish_copies = Some(0)).start();
    network.nodes[1..].iter().for_each(|relay| relay.signal(Signal::STOP));
    for _ in 0..2 {
        let answer = network.nodes[0].publish(1, &block(1));
        assert_eq!((answer.status, &answer.json()["confirmed"]), (202, &false.into()));
        assert_eq!(network.nodes[0].block(1).status, 200);
    }
    network.nodes[0].publish(1, &block(2)).assert_error(409, "conflict");
}

#[test]
fn a_producer_that_is_cut_off_goes_on_signing_and_confirms_nothing_until_it_is_back() {
    let network = Network::ready(3);
    let [producer, relays @ ..] = &network.nodes[..] else { unreachable!() };
    relays.iter().for_each(|relay| relay.signal(Signal::STOP));
    let file = network.dir.path().join("block");
    fs::write(&file, block(1)).unwrap();
    thread::scope(|scope| {
        let mut calls = Vec::new();
        // More than the node takes calls or has blocks in hand, and all of them wait at once.
        for height in 1..=80 {
            calls.push(scope.spawn(move || producer.put(height, &noise(height, 100))));
            producer.await_bytes(height, &noise(height, 100));
        }
        let api = producer.files.api.to_string();
        let command = rhizome(["publish", "--api", &api]).arg(&file).output().unwrap();
        assert!(!command.status.success());
        assert!(String::from_utf8_lossy(&command.stderr).contains("--height 81"));
        for call in calls {
            assert_eq!(call.join().unwrap().assert_error(503, "unconfirmed")["copies"], 0);
        }
    });

    relays.iter().for_each(|relay| relay.signal(Signal::CONT));
    assert_eq!(producer.publish(81, &block(1)).status, 200);
    assert!(relays.iter().any(|relay| relay.block(81).status == 200));
}

#[test]
fn a_neighbour_that_has_the_block_only_in_memory_does_not_count() {
    let network = Network::ready(3);
    let [producer, relay, other] = &network.nodes[..] else { unreachable!() };
    relay.unmount_blocks();
    let refusal = producer.put(1, &block(1)).assert_error(503, "unconfirmed");
    assert_eq!([&refusal["copies"], &refusal["needed"]], [1, 2]);
    other.await_blocks([1]);

    relay.mount_blocks();
    assert_eq!(producer.publish(1, &block(1)).status, 200);
    assert_eq!(relay.block(1).status, 200);
}

#[test]
fn a_producer_with_one_neighbour_settles_for_its_copy() {
    let mut network = Network::laid_out(3, |layout| layout.nodes[2].stake = 0);
    network.nodes[..2].iter_mut().for_each(Node::start);
    let [producer, relay, _] = &network.nodes[..] else { unreachable!() };
    producer.await_ready();
    assert_eq!(producer.put(1, &block(1)).status, 201);
    assert_eq!(relay.block(1).status, 200);
}

#[test]
fn so_does_one_whose_other_neighbour_was_a_witness() {
    let mut network = Network::ready(3);
    network.nodes[2].end(Signal::TERM);
    let [producer, relay, _] = &network.nodes[..] else { unreachable!() };
    assert_eq!(producer.put(1, &block(1)).status, 201);
    assert_eq!(relay.block(1).status, 200);
}

#[test]
fn a_confirmed_block_that_its_holders_fetched_by_hash_outlives_its_producers_disk() {
    let mut network = Network::laid_out(3, |layout| {
        layout.nodes[1..].iter_mut().for_each(|node| node.settings.client_judges = true);
    })
    .start();
    thread::scope(|scope| {
        let put = scope.spawn(|| network.nodes[0].publish(1, &block(1)).status);
        for node in &network.nodes[1..] {
            // A vote names the block before the client has judged its header.
            let question = node.questions().next().unwrap();
            let [id, hash] = ["id", "hash"].map(|field| question[field].as_str().unwrap());
            assert_eq!(node.get(&format!("/v1/blocks/1?hash={hash}")).status, 200);
            node.await_blocks([1]);
            node.request("PUT", &format!("/v1/headers/{id}"), &[], br#"{"relay": true}"#);
        }
        assert_eq!(put.join().unwrap(), 201);
    });
    network.nodes.iter_mut().for_each(Node::kill);
    fs::remove_dir_all(&network.nodes[0].files.data_dir).unwrap();
    let network = network.start();
    network.nodes[0].put(1, b"another block").assert_error(409, "conflict");
    network.nodes[0].await_blocks([1]);
}

#[test]
fn a_producer_that_wants_more_copies_does_not_settle_for_one() {
    let mut network =
        Network::laid_out(5, |layout| layout.nodes[0].settings.publish_copies = Some(3)).start();
    network.nodes[2..].iter_mut().for_each(Node::kill);
    let producer = &network.nodes[0];
    eventually("it has one neighbour", || {
        (producer.get("/v1/status").json()["neighbours"] == 1).then_some(())
    });
    producer.put(1, &block(1)).assert_error(503, "unconfirmed");
}

#[test]
fn a_wiped_producer_signs_nothing_beside_only_the_nodes_that_missed_its_last_block() {
    let mut network =
        Network::laid_out(7, |layout| layout.nodes[0].settings.publish_quorum = Some(2)).start();
    network.spread([1]);
    network.nodes[5..].iter_mut().for_each(Node::kill);
    assert_eq!(network.nodes[0].publish(2, &block(2)).status, 201);
    network.nodes[1..5].iter_mut().for_each(Node::kill);
    destroy(&mut network.nodes[0]);

    [5, 6, 0].into_iter().for_each(|node| network.nodes[node].start());
    let producer = &network.nodes[0];
    let refusal = || producer.put(2, b"another block").assert_error(503, "not_ready");
    eventually("it has both neighbours, and lacks only witnesses", || {
        let lacks_witnesses = refusal()["message"].as_str().unwrap().contains("witnesses");
        (lacks_witnesses && producer.get("/v1/status").json()["neighbours"] == 2).then_some(())
    });
    // Longer than it listens for the witnesses beyond a quorum.
    thread::sleep(Duration::from_secs(3));
    refusal();
    network.nodes[1..3].iter_mut().for_each(Node::start);
    network.nodes[0].publish(2, b"another block").assert_error(409, "conflict");
    network.nodes[0].await_blocks([1, 2]);
}
