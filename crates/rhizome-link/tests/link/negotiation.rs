//! Nodes of different releases.

use rhizome_link::{Config, Dropped, Endpoint, Event, Offer, Protocol};

use crate::net::{Net, address, config, ms};

fn pair(offers: [(u8, u8, u32); 2]) -> Net {
    let mut net = Net::new(2, ms(20), 0.0, 1);
    for (node, (oldest, newest, features)) in offers.into_iter().enumerate() {
        let config = Config {
            offer: Offer { oldest, newest, features },
            ..config(node, [node as u8 + 2 * newest; 32])
        };
        net.act(node, |endpoint, now| *endpoint = Endpoint::new(now, config));
    }
    net
}

#[test]
fn both_ends_speak_the_newest_common_version_with_the_common_features() {
    for dialler in [0, 1] {
        let mut net = pair([(4, 6, 0b011), (5, 9, 0b110)]);
        net.dial(dialler, 1 - dialler);
        net.run(ms(100));
        let agreed = Protocol { version: 6, features: 0b010 };
        assert_eq!((net.stats(0, 1).protocol, net.stats(1, 0).protocol), (agreed, agreed));
    }
}

#[test]
fn with_no_common_version_there_is_no_link_and_both_ends_know_why() {
    let mut net = pair([(4, 5, 0), (6, 7, 0)]);
    net.dial(0, 1);
    net.run(ms(3000));
    assert!(matches!(net.nodes[0].events[..], [Event::DialFailed { .. }]));
    assert_eq!(net.nodes[1].events, []);
    assert!(
        net.nodes.iter().all(|node| node.endpoint.counters().dropped(Dropped::OtherVersion) > 0)
    );
    let named = net.nodes[0].endpoint.mismatch().unwrap().1.to_string();
    assert_eq!(named, "127.0.0.2:7400 speaks protocol version 6 to 7, and this node 4 to 5");
}

#[test]
fn an_attacker_cannot_lower_the_version() {
    let first_initiation = |net: &mut Net| {
        net.tap = Some(Vec::new());
        net.dial(0, 1);
        net.tap.take().unwrap().remove(0).bytes
    };
    let from_before_the_upgrade = first_initiation(&mut pair([(4, 4, 0), (4, 5, 1)]));
    let mut net = pair([(4, 5, 1), (4, 5, 1)]);
    net.attacker = address(0);
    let mut changed = first_initiation(&mut net);
    // The newest version is at byte 77, under a stream cipher. Anyone can then make `mac1` again.
    changed[77] ^= 4 ^ 5;
    let covered = [b"mac1", &net.roster[1].link_key[..], &changed[8..98]].concat();
    changed[98..114].copy_from_slice(&blake3::keyed_hash(&[0xab; 32], &covered).as_bytes()[..16]);
    net.inject(1, &changed);
    assert_eq!(net.nodes[1].endpoint.counters().handshakes, 1, "it got past `mac1`");
    net.inject(1, &from_before_the_upgrade);
    net.run(ms(300));
    assert_eq!(net.stats(1, 0).protocol, Protocol { version: 5, features: 1 });
}
