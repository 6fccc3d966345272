//! Every route, under as many bad clients as a node has connections for.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::network::{Network, Node, eventually, noise};

/// More than all the seats.
const CROWD: usize = 720;
const BLOCK_LEN: usize = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Manner {
    /// Sends and reads a byte at a time.
    Slow,
    /// Sends all but its body's last byte, and reads nothing.
    Idle,
    /// Hangs up once its request is out.
    Abandoning,
    /// Sends more than any route takes, in its body or else in its head.
    Oversized,
}

const MANNERS: [Manner; 4] = [Manner::Slow, Manner::Idle, Manner::Abandoning, Manner::Oversized];

struct Siege {
    network: Network,
    /// Each method with its path, for the one large block.
    routes: Vec<String>,
    height: u64,
}

impl Siege {
    fn begin() -> Self {
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
        let network = Network::ready(3);
        let node = &network.nodes[0];
        let hash =
            node.publish(1, &noise(1, BLOCK_LEN)).json()["hash"].as_str().unwrap().to_owned();
        let mut routes = Vec::new();
        for (pattern, item) in node.get("/openapi.json").json()["paths"].as_object().unwrap() {
            let mut path = pattern.replace("{key}", &hash).replace("{topic}", "votes");
            path = path.replace("{height}", "1").replace("{id}", "1");
            if path.ends_with("proof") || path.starts_with("/v1/archive/") {
                path += &format!("?hash={hash}");
            }
            let methods = ["GET", "PUT", "POST", "DELETE"].into_iter();
            let methods = methods.filter(|method| item.get(method.to_lowercase()).is_some());
            routes.extend(methods.map(|method| format!("{method} {path}")));
        }
        assert!(routes.len() > 30);
        Self { network, routes, height: 1 }
    }

    fn node(&self) -> &Node {
        &self.network.nodes[0]
    }

    /// Makes the requests, and gives the connections that stay open. The node may refuse or close any of them.
    fn crowd<'a>(&self, requests: impl Iterator<Item = (&'a str, Manner)>) -> Vec<TcpStream> {
        let (bearer, filler) = (self.node().bearer(), [b' '; 64 << 10]);
        let mut clients = Vec::new();
        for (route, manner) in requests {
            let len: usize = match manner {
                _ if route.starts_with("GET") => 0,
                Manner::Oversized => 1 << 30,
                Manner::Abandoning => 1,
                _ if route.contains("messages") => 64 << 10,
                _ => 2 << 20,
            };
            let head = format!(
                "{route} HTTP/1.1\r\nhost: localhost\r\nauthorization: {bearer}\r\ncontent-length: {len}\r\nx: x"
            );
            let (end, unsent) = match manner {
                Manner::Oversized => (if len == 0 { "" } else { "\r\n\r\n" }, 256 << 10),
                Manner::Abandoning => (&"\r\n\r\n "[..4 + len], 0),
                _ => ("\r\n\r\n", len.saturating_sub(1)),
            };
            let mut stream = TcpStream::connect(self.node().files.api).unwrap();
            let _ = stream.write_all((head + end).as_bytes());
            stream.set_nonblocking(true).unwrap();
            if manner != Manner::Abandoning {
                clients.push((stream, manner, unsent));
            }
        }
        for _ in 0..40 {
            for (stream, manner, unsent) in &mut clients {
                let most = if *manner == Manner::Slow { 1 } else { filler.len() };
                *unsent -= stream.write(&filler[..most.min(*unsent)]).unwrap_or(0);
                if *manner == Manner::Slow {
                    let _ = stream.read(&mut [0]);
                }
            }
        }
        clients.into_iter().map(|(stream, ..)| stream).collect()
    }

    /// The node confirms a block, delivers it and has never had 1 GiB.
    fn assert_holds(&mut self, during: &str) {
        self.height += 1;
        self.network.spread([self.height]);
        self.assert_is_small(during);
    }

    fn assert_is_small(&self, during: &str) {
        eventually("the node answers", || (self.node().get("/livez").status == 200).then_some(()));
        let status = fs::read_to_string(format!("/proc/{}/status", self.node().pid())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        let mib = peak.unwrap().trim().parse::<usize>().unwrap() >> 10;
        println!("{mib} MiB at most, up to {during}");
        assert!(mib < 1024, "the node had {mib} MiB during {during}");
    }
}

#[test]
fn a_node_confirms_and_delivers_within_its_memory_while_every_route_is_misused_at_once() {
    let mut siege = Siege::begin();
    let routes = siege.routes.clone();
    let requests = routes.iter().flat_map(|route| MANNERS.map(|manner| (&**route, manner)));
    // More than the 2,048 connections.
    let _crowd = siege.crowd(requests.cycle().take(3 * CROWD));
    (0..3).for_each(|_| siege.assert_holds("all at once"));
}

#[test]
#[ignore = "it makes 90,000 connections"]
fn no_route_takes_a_node_past_its_memory_or_stops_its_blocks() {
    let mut siege = Siege::begin();
    for route in siege.routes.clone() {
        for manner in MANNERS {
            let during = format!("{manner:?} {route}");
            let crowd = siege.crowd(std::iter::repeat_n((&*route, manner), CROWD));
            if route.starts_with("GET") {
                siege.height += 1;
                assert_eq!(siege.node().publish(siege.height, b"a block").status, 201, "{during}");
                siege.network.nodes[1].await_bytes(siege.height, b"a block");
            }
            siege.assert_is_small(&during);
            drop(crowd);
        }
        // Holders of the token can take every seat for changes, but only while they stay.
        siege.assert_holds(&route);
    }
}
