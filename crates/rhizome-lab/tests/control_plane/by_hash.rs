//! Searches for a block by its hash.

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{BlockName, Schedule};

use crate::chain;
use crate::net::{Net, TURNS, bytes, members, roster};

/// A node fetches old blocks one after another, from archives, while the chain makes 50 a second.
#[test]
#[should_panic(expected = "blocks in 30 s")]
fn old_blocks_come_by_hash_from_the_holders_of_a_fast_chain() {
    let mut net = Net::new(5, roster(members(5, 4), TURNS));
    for node in &mut net.nodes {
        (node.has_archive, node.delay_ms, node.config.retain_blocks) = (true, 1, 32);
    }
    net.loss = 0.1;
    net.start_all();
    net.stop(4);
    net.tell(0..4, 0);
    let (mut asked, mut asked_at, mut slow) = (0, net.now, Vec::new());
    for height in 1..=2000 {
        let _ = net.publish(net.owner(height), height, bytes(height, 200_000, 0));
        if height == 400 {
            net.start(4);
            net.tell([4], 0);
        }
        for _ in 0..20 {
            net.run(1);
            if height >= 500 && net.nodes[4].fetched.len() == asked && asked < 400 {
                let took = (net.now - asked_at).as_millis();
                slow.extend((asked > 0 && took > 1000).then_some(took));
                let (now, name): (_, BlockName) = (net.now, net.signed[asked].name());
                net.mesh(4).fetch(now, name);
                (asked, asked_at) = (asked + 1, now);
            }
        }
        net.tell(0..4, height);
    }
    let found = net.nodes[4].fetched.iter().filter(|(_, is_found)| *is_found).count();
    assert_eq!((found, slow), (400, vec![]), "blocks in 30 s, and the ms of the slow ones");
}

/// One member in fifty answers each query with a header of its own for the hash, and sends nothing.
/// One relay holds the blocks.
#[test]
#[should_panic(expected = "requests of 10 that took over 3 s")]
fn a_false_offer_does_not_hide_a_far_holder() {
    const NODES: usize = 100;
    let mut net = Net::new(NODES, roster(members(NODES, 1), Schedule::Any));
    for (index, node) in net.nodes.iter_mut().enumerate() {
        (node.delay_ms, node.config.retain_blocks) = (5 + (index as u64 * 7) % 70, 8);
    }
    net.nodes[9].has_archive = true;
    net.start_all();
    chain(&mut net, 1..=28, 700, &[]);
    net.loss = 0.2;
    net.run(6000);
    let (liars, mut failed) = ([50, 98], [0, 0]);
    for height in 1..=20 {
        let (now, asker, lie) = (net.now, 4 * height + 11, height % 2 == 0);
        let name = net.signed[height - 1].name();
        net.mesh(asker).fetch(now, name);
        for _ in 0..100 {
            for liar in liars.into_iter().filter(|_| lie) {
                let header = net.dud(liar, height as u64, 0);
                for node in net.neighbours(liar) {
                    net.inject(liar, node, &Frame::Offer { hops: 0, header: header.as_bytes() });
                }
            }
            net.run(30);
        }
        failed[usize::from(lie)] += u32::from(net.nodes[asker].fetched != [(name, true)]);
        net.run(2500);
        println!("asker {asker}, lies: {lie}, found in the end: {}", net.nodes[asker].fetched[0].1);
    }
    assert_eq!(failed, [0, 0], "requests of 10 that took over 3 s, without lies and with them");
}
