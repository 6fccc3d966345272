//! Asking for one particular block.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::Duration;

use rhizome_node::{BlockHash, Entry};

use crate::network::{Network, eventually, noise, rhizome};

/// Nodes 1 and 2 have each delivered one of these blocks at height 1, and are neighbours. The producer is down.
fn after_a_double_signature() -> (Network, [Vec<u8>; 2]) {
    let mut network = Network::laid_out(3, |layout| {
        layout.nodes[0].settings.publish_quorum = Some(1);
        layout.nodes[0].settings.publish_copies = Some(1);
        layout.nodes[1..].iter_mut().for_each(|node| node.stake = 0);
    });
    let [producer, victim, other] = &mut network.nodes[..] else { unreachable!() };
    let blocks = [1, 2].map(|seed| noise(seed, 300_000));
    // The producer is the only witness, so with an empty disk it signs the height again.
    for (node, block) in [&mut *victim, &mut *other].into_iter().zip(&blocks) {
        node.start();
        producer.start();
        assert_eq!(producer.publish(1, block).status, 201);
        node.await_bytes(1, block);
        producer.kill();
        node.kill();
        fs::remove_dir_all(&producer.files.data_dir).unwrap();
    }
    other.start();
    victim.start();
    eventually("the two are neighbours", || {
        victim.get("/v1/peers").json()["neighbours"].get(0).cloned()
    });
    (network, blocks)
}

/// Open: see `journal/bugs/b76-plain-get-gives-the-loser.md`. Both nodes have seen both blocks.
#[test]
#[should_panic(expected = "two nodes give different bytes")]
fn a_request_without_a_hash_gets_the_same_bytes_everywhere_or_none() {
    let (network, blocks) = after_a_double_signature();
    let [one, other] = [1, 2].map(|index| {
        let (node, rival) = (&network.nodes[index], BlockHash::of(&blocks[2 - index]));
        let by_hash = format!("/v1/blocks/1?hash={rival}");
        eventually("it has the rival", || (node.get(&by_hash).status == 200).then_some(()));
        node.block(1)
    });
    let are_served = one.status == 200 && other.status == 200;
    assert!(!are_served || one.body == other.body, "two nodes give different bytes");
}

#[test]
fn a_node_that_delivered_one_block_of_a_height_gets_the_other_by_its_hash_and_only_once() {
    let (mut network, blocks) = after_a_double_signature();
    let [producer, victim, other] = &mut network.nodes[..] else { unreachable!() };
    let hashes = blocks.each_ref().map(|block| BlockHash::of(block));
    let by_hash = |hash| format!("/v1/blocks/1?hash={hash}");
    assert!(victim.get(&by_hash(hashes[1])).body == blocks[1]);
    let mut stream = victim.stream(None);
    let entries = [(); 3].map(|()| stream.entry().unwrap());
    let has = |is: &dyn Fn(&Entry) -> bool| entries.iter().any(is);
    assert!(has(&|entry| matches!(entry, Entry::Disputed(it) if it.hashes == hashes)));
    assert!(has(
        &|entry| matches!(entry, Entry::Delivered(it) if (it.seq, it.hash) == (2, hashes[1]))
    ));

    other.kill();
    victim.kill();
    victim.start();
    let (hash, api) = (hashes[1].to_string(), victim.files.api.to_string());
    assert!(
        rhizome(["get", "1", "--hash", &hash, "--api", &api]).output().unwrap().stdout == blocks[1]
    );
    assert!(victim.block(1).body == blocks[0] && victim.get(&by_hash(hashes[0])).body == blocks[0]);
    // Alone, it cannot tell what others have. With the other members it can.
    let never_signed = by_hash(BlockHash::of(b"never signed"));
    victim.get(&never_signed).assert_error(503, "not_ready");
    other.start();
    producer.start();
    let answer = || Some(victim.get(&never_signed)).filter(|answer| answer.status != 503);
    eventually("it can tell", answer).assert_error(404, "not_found");
    victim.get("/v1/blocks/1?hash=12").assert_error(400, "bad_query");
    assert_eq!(victim.get("/v1/status").json()["seq"], 2);
}

#[test]
fn requests_for_hashes_that_nobody_has_do_not_hold_up_a_delivered_block() {
    let (network, bytes) = (Network::ready(2), noise(1, 8 << 20));
    let [producer, relay] = &network.nodes[..] else { unreachable!() };
    assert_eq!(producer.publish(1, &bytes).status, 201);
    relay.await_bytes(1, &bytes);
    let has_begun = AtomicBool::new(false);
    let status = thread::scope(|scope| {
        for vote in 0..16 {
            let (path, has_begun) =
                (format!("/v1/blocks/1?hash={}", BlockHash::of(&[vote])), &has_begun);
            scope.spawn(move || (has_begun.store(true, SeqCst), relay.get(&path).status));
        }
        eventually("they are asked for", || has_begun.load(SeqCst).then_some(()));
        sleep(Duration::from_millis(500));
        relay.block(1).status
    });
    assert_eq!(status, 200);
}
