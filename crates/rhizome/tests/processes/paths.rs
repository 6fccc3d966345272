//! Host names, both IP versions, a NAT that changes ports, and a path with a small MTU.

use std::net::{Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use rhizome_mesh::Offer;
use rhizome_node::Config;
use serde_json::Value;

use crate::commands::{client, text};
use crate::network::{Network, Node, addresses, eventually, host_port};

/// The node that is behind the middlebox.
const INSIDE: usize = 2;

/// Stands between three nodes. It owns their roster addresses, and they listen elsewhere.
struct Middlebox {
    listen: Vec<SocketAddr>,
    /// The address by which the others know each node.
    public: Vec<UdpSocket>,
    /// The largest IP packet to or from [`INSIDE`].
    mtu: usize,
}

impl Middlebox {
    /// Returns a running network, and the box, which works for as long as it is kept.
    fn start(change: impl FnOnce(&mut Middlebox)) -> (Network, Arc<Mutex<Middlebox>>) {
        let listen: Vec<_> = addresses(3).collect();
        let network = Network::laid_out(3, |layout| {
            for (node, &listen) in layout.nodes.iter_mut().zip(&listen) {
                node.settings.listen = Some(listen);
            }
        });
        let public = network.nodes.iter().map(|node| bind(node.address)).collect();
        let mut middlebox = Middlebox { listen, public, mtu: 1500 };
        change(&mut middlebox);
        let middlebox = Arc::new(Mutex::new(middlebox));
        let running = Arc::downgrade(&middlebox);
        thread::spawn(move || {
            while let Some(middlebox) = running.upgrade() {
                middlebox.lock().unwrap().forward();
                thread::sleep(Duration::from_millis(1));
            }
        });
        (network.start(), middlebox)
    }

    fn forward(&self) {
        let mut buffer = [0; 1500];
        for (to, socket) in self.public.iter().enumerate() {
            while let Ok((len, source)) = socket.recv_from(&mut buffer) {
                let from = self.listen.iter().position(|&listen| listen == source).unwrap();
                if len + 28 <= self.mtu || ![from, to].contains(&INSIDE) {
                    let _ = self.public[from].send_to(&buffer[..len], self.listen[to]);
                }
            }
        }
    }

    /// Gives [`INSIDE`] a new public address. The old one leads nowhere from now on.
    fn rebind(&mut self) -> SocketAddr {
        let address = addresses(1).next().unwrap();
        self.public[INSIDE] = bind(address);
        address
    }
}

fn bind(address: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind(address).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

fn await_neighbour(node: &Node, what: &str, matches: impl Fn(&Value) -> bool) {
    eventually(&format!("{} has a neighbour {what}", node.address), || {
        let peers = node.get("/v1/peers").json();
        peers["neighbours"].as_array().unwrap().iter().any(&matches).then_some(())
    });
}

#[test]
fn a_node_behind_a_small_mtu_gets_its_blocks_and_says_what_it_costs() {
    let (network, _middlebox) = Middlebox::start(|middlebox| middlebox.mtu = 1300);
    network.spread(1..=3);
    let inside = &network.nodes[INSIDE];
    await_neighbour(inside, "behind an MTU of 1,300", |peer| peer["mtu"] == 1300);
    await_neighbour(inside, "that fragments", |peer| peer["fragmented_in"] != 0);
    await_neighbour(&network.nodes[0], "with no such limit", |peer| peer["mtu"] == 1500);
    let status = text(&mut client(inside, &["status"]));
    assert!(status.contains("an MTU too small"), "{status}");
}

#[test]
fn a_node_behind_a_nat_joins_and_is_followed_when_its_address_changes() {
    let (network, middlebox) = Middlebox::start(|middlebox| _ = middlebox.rebind());
    network.spread(1..=2);
    let moved = middlebox.lock().unwrap().rebind().to_string();
    await_neighbour(&network.nodes[0], "at the new address", |peer| peer["address"] == *moved);
    network.spread(3..=4);
}

#[test]
fn members_have_names_several_addresses_and_either_ip_version() {
    let has_ipv6 = UdpSocket::bind("[::1]:0").is_ok();
    if !has_ipv6 {
        eprintln!("this host has no IPv6, so only names and several addresses are tested");
    }
    let [a, b, c, d, unused] = [(); 5].map(|()| host_port());
    let other_version = format!("{}:{c}", if has_ipv6 { "[::1]" } else { "127.0.0.1" });
    let written = [
        format!("localhost:{a}"),
        format!("127.0.0.1:{unused},127.0.0.1:{b}"),
        other_version,
        format!("127.0.0.1:{d}"),
    ];
    let network = Network::laid_out(4, |layout| {
        for (node, address) in layout.nodes.iter_mut().zip(&written) {
            node.address = address.parse().unwrap();
        }
        // By default it would listen on the port of its first address, which must lead nowhere.
        layout.nodes[1].settings.listen = Some((Ipv6Addr::UNSPECIFIED, b).into());
    });
    let network = network.start();
    network.spread(1..=2);
    for node in &network.nodes {
        eventually("it has all the others", || {
            (node.get("/v1/status").json()["neighbours"] == 3).then_some(())
        });
    }
}

#[test]
fn a_node_of_another_version_is_named_in_the_log_with_both_versions() {
    let network = Network::ready(2);
    let roster = Config::load(&network.nodes[0].files.config).unwrap().roster;
    let probe = [&[1, 3], &roster.network_id()[..6], &[0; 48]].concat();
    eventually("the log names both versions", || {
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&probe, network.nodes[0].address).unwrap();
        let log = network.nodes[0].log();
        let Offer { oldest, newest, .. } = Offer::CURRENT;
        (log.contains(&format!("ours={oldest}..={newest}")) && log.contains("theirs=3..=3"))
            .then_some(())
    });
}

#[test]
fn members_that_have_only_names_find_each_other() {
    let network = Network::laid_out(2, |layout| {
        for node in &mut layout.nodes {
            node.address = format!("localhost:{}", host_port()).parse().unwrap();
        }
    });
    network.start().spread([1]);
}
