//! Idle nodes whose drivers read quiet packets only when something else wakes them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::QUIET;
use rhizome_mesh::{Member, Mesh, Recovered, Ristretto, Roster, Schedule, Time};

use crate::{address, config, identity};

const NODES: usize = 12;
const DELAY: Duration = Duration::from_millis(20);

struct Node {
    mesh: Mesh<Ristretto>,
    /// Each datagram with its time of arrival and its sender.
    inbox: VecDeque<(Time, usize, Vec<u8>)>,
}

struct Network {
    nodes: Vec<Node>,
    now: Time,
    rng: StdRng,
}

impl Network {
    fn formed() -> Network {
        let producer = Member::producer(&identity(0), address(0), 1500).unwrap();
        let relays = (1..NODES).map(|node| Member::relay(&identity(node), address(node)));
        let members = std::iter::once(producer).chain(relays).collect();
        let roster = Arc::new(Roster::new("beat", 1500, 1000, Schedule::Any, members).unwrap());
        let nodes = (0..NODES).map(|node| {
            let (config, seed) = (config(node, &roster), [node as u8; 32]);
            let mesh = Mesh::new(Time::ZERO, config, Recovered::default(), seed).unwrap();
            Node { mesh, inbox: VecDeque::new() }
        });
        let mut network =
            Network { nodes: nodes.collect(), now: Time::ZERO, rng: StdRng::seed_from_u64(1) };
        network.run(20_000);
        network
    }

    /// Runs at 30 % loss, and returns how often the nodes woke.
    fn run(&mut self, ms: usize) -> usize {
        let mut turns = 0;
        for _ in 0..ms {
            self.now += Duration::from_millis(1);
            for node in 0..self.nodes.len() {
                let Node { mesh, inbox } = &self.nodes[node];
                let is_called =
                    inbox.iter().any(|(at, _, bytes)| *at <= self.now && bytes[0] != QUIET);
                if is_called || mesh.poll_timeout() <= self.now {
                    self.turn(node);
                    turns += 1;
                }
            }
        }
        turns
    }

    fn turn(&mut self, node: usize) {
        let (now, Node { mesh, inbox }) = (self.now, &mut self.nodes[node]);
        while let Some((at, from, mut bytes)) = inbox.pop_front_if(|(at, ..)| *at <= now) {
            mesh.set_read_through(at);
            mesh.handle_datagram(now, address(from), &mut bytes);
        }
        mesh.set_read_through(now);
        mesh.handle_timeout(now);
        let mut out = Vec::new();
        while let Some(transmit) = self.nodes[node].mesh.poll_transmit(now, &mut out) {
            let Some(to) = (0..self.nodes.len()).find(|&to| address(to) == transmit.to) else {
                continue;
            };
            for bytes in out.chunks(transmit.segment_size).filter(|_| self.rng.random_bool(0.7)) {
                self.nodes[to].inbox.push_back((now + DELAY, node, bytes.to_vec()));
            }
        }
    }
}

#[test]
fn an_idle_node_wakes_for_its_beat_and_for_polls_only() {
    let each_second = Network::formed().run(10_000) / NODES / 10;
    assert!((10..=30).contains(&each_second), "{each_second}");
}

#[test]
fn reports_that_are_read_late_time_the_path_and_show_a_dead_neighbour_as_soon() {
    let mut network = Network::formed();
    let peers = |node: &Node| node.mesh.peers();
    for node in &network.nodes {
        assert_eq!(peers(node).len(), NODES - 1);
        assert!(peers(node).iter().all(|peer| (39.0..41.0).contains(&peer.rtt_ms)));
    }
    network.nodes.pop();
    network.run(1700);
    assert!(network.nodes.iter().all(|node| peers(node).len() == NODES - 2));
}
