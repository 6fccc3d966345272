//! What a real node does about hostile peers.

use std::net::UdpSocket;
use std::thread;
use std::time::Duration;

use rhizome_node::Config;

use crate::network::{Network, Node, PATIENCE, block, eventually};

#[test]
fn a_polluter_stays_cut_off_after_its_victim_is_killed() {
    let mut network = Network::laid_out(3, |layout| {
        layout.nodes[0].settings.publish_quorum = Some(1);
        layout.nodes[0].settings.publish_copies = Some(1);
        layout.nodes[1..].iter_mut().for_each(|node| node.stake = 0);
    });
    let [producer, polluter, victim] = &mut network.nodes[..] else { unreachable!() };
    producer.start();
    polluter.start_hostile("polluter");
    assert_eq!(producer.publish(1, &block(1)).status, 201);
    producer.kill();

    // The polluter is now the only one that has the block.
    victim.start();
    let peers = |node: &Node| node.get("/v1/peers").json();
    let cut_off =
        eventually("the polluter is cut off", || peers(victim)["cut_off"].get(0).cloned());
    assert_eq!(cut_off["key"], hex::encode(polluter.files.key));
    assert!((1..=20).contains(&cut_off["bad_pieces"].as_u64().unwrap()), "{cut_off}");

    victim.kill();
    victim.start();
    thread::sleep(Duration::from_secs(1));
    assert_eq!(peers(victim), serde_json::json!({ "neighbours": [], "cut_off": [cut_off] }));
    producer.start();
    victim.await_blocks([1]);
}

/// The weights of its checks come from the same seed as the ephemeral keys of its handshakes, which
/// can be seen from outside. `docs/protocol.md` has the layout.
#[test]
fn a_node_draws_a_new_secret_seed_at_every_start() {
    const PROBE: u8 = 1;
    const ECHO: u8 = 2;
    const INITIATION: u8 = 3;
    const HAS_A_FREE_SLOT: u8 = 0x10;
    let mut network = Network::laid_out(2, |_| {});
    let [node, absent] = &mut network.nodes[..] else { unreachable!() };
    let key = Config::load(&absent.files.config).unwrap().identity.link_key();
    // One socket for both starts: a process that another test is spawning can hold a closed one open.
    let socket = UdpSocket::bind(absent.address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let [first, second] = [(); 2].map(|()| {
        node.start();
        let mut datagram = [0; 1500];
        let ephemeral = eventually("the node dials", || {
            socket.recv(&mut datagram).unwrap();
            if datagram[0] == PROBE {
                let echo = [&[ECHO], &key[..], &datagram[40..56], &[HAS_A_FREE_SLOT, 0]];
                socket.send_to(&echo.concat(), node.address).unwrap();
            }
            (datagram[0] == INITIATION).then(|| datagram[40..72].to_vec())
        });
        node.kill();
        socket.set_nonblocking(true).unwrap();
        while socket.recv(&mut datagram).is_ok() {}
        socket.set_nonblocking(false).unwrap();
        ephemeral
    });
    assert_ne!(first, second);
}
