//! The exchange printed in `docs/protocol.md` is the one that the code makes.

use rhizome_link::{Class, Endpoint, Time, link_key};

use crate::net::{address, config, contact, id, ms};

const DOCUMENT: &str = include_str!("../../../../docs/protocol.md");

struct Exchange {
    nodes: [Endpoint; 2],
    now: Time,
    transcript: String,
}

impl Exchange {
    /// Delivers, 10 ms later, the first of the datagrams that a node has ready, and loses the rest.
    fn pass_next(&mut self, name: &str, from: usize) {
        let mut datagram = Vec::new();
        self.nodes[from].poll_transmit(self.now, &mut datagram).expect("a datagram");
        while self.nodes[from].poll_transmit(self.now, &mut Vec::new()).is_some() {}
        self.pass(name, from, datagram);
    }

    fn pass(&mut self, name: &str, from: usize, mut datagram: Vec<u8>) {
        self.print(name, &datagram);
        self.now += ms(10);
        let sender = contact(from);
        self.nodes[1 - from]
            .handle_datagram(self.now, address(from), &mut datagram, |_| Some(sender));
    }

    fn print(&mut self, name: &str, bytes: &[u8]) {
        for (line, chunk) in bytes.chunks(44).enumerate() {
            let name = if line == 0 { name } else { "" };
            self.transcript += &format!("{name:<11}{}\n", hex::encode(chunk));
        }
    }
}

#[test]
fn the_wire_format_matches_its_document() {
    // What A's seed leads it to draw.
    let mut ephemeral = [0; 32];
    let secret = "f566d02c872518e66c3fe13dfc5fe8916eaa3e00e9ee3ae9edf84c08d0451d81";
    hex::decode_to_slice(secret, &mut ephemeral).unwrap();
    let nodes = [0, 1].map(|node| Endpoint::new(Time::ZERO, config(node, [0x10 + node as u8; 32])));
    let mut exchange = Exchange { nodes, now: Time::ZERO + ms(1000), transcript: String::new() };
    exchange.print("key A", &contact(0).link_key);
    exchange.print("key B", &contact(1).link_key);
    exchange.print("ephemeral", &ephemeral);
    exchange.nodes[1].set_beacon(0x1b);
    exchange.nodes[0].probe(exchange.now, &contact(1), 1);
    exchange.pass_next("probe", 0);
    exchange.pass_next("echo", 1);
    exchange.nodes[0].dial(exchange.now, &contact(1), 2);
    exchange.pass_next("initiation", 0);
    exchange.pass_next("response", 1);
    exchange.pass_next("control A", 0);
    exchange.pass_next("control B", 1);
    let mut bulk = Vec::new();
    exchange.nodes[0].seal(exchange.now, id(1), Class::Bulk, b"rhizome", &mut bulk).unwrap();
    exchange.pass("bulk A", 0, bulk);
    exchange.print("binding", &exchange.nodes[1].binding_key(id(0)).unwrap());
    exchange.nodes[1].close(exchange.now, id(0));
    exchange.pass_next("close B", 1);
    assert!(
        exchange.transcript.replace([' ', '\n'], "").contains(&hex::encode(link_key(&ephemeral)))
    );
    assert!(DOCUMENT.contains(&exchange.transcript), "the code gives:\n{}", exchange.transcript);
}
