//! Overlays on five continents, joined by paths that lose and delay datagrams.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::{Config, Contact, Endpoint, Event, Offer, PeerId, Time};
use rhizome_overlay::{Beacon, Change, DialReason, MAX_NEIGHBOURS, Overlay, OverlayTuning};
use rhizome_overlay::{Identity, Member, Roster, Schedule};

/// Europe, North America, Asia, South America and Oceania.
pub const CONTINENTS: usize = 5;
const PERCENT: [u32; CONTINENTS] = [50, 30, 15, 3, 2];
const RTT_MS: [[f64; CONTINENTS]; CONTINENTS] = [
    [0.0, 90.0, 180.0, 190.0, 270.0],
    [90.0, 0.0, 150.0, 130.0, 170.0],
    [180.0, 150.0, 0.0, 290.0, 120.0],
    [190.0, 130.0, 290.0, 0.0, 300.0],
    [270.0, 170.0, 120.0, 300.0, 0.0],
];
/// The round trip across one continent, which is a line.
const BREADTH_MS: f64 = 50.0;
const BASE_PORT: u16 = 10_000;
/// The first byte of a probe.
const PROBE: u8 = 1;

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

enum Program {
    Stopped,
    Honest(Box<Overlay>),
    /// Does only what the test tells it to, and holds on to every link that it gets.
    Hostile(Box<Endpoint>),
}

pub struct Node {
    program: Program,
    identity: Identity,
    pub continent: usize,
    position: f64,
    /// Datagrams pass only between nodes on the same side.
    pub side: u8,
    /// Probes do not reach it, so no honest node ever dials it.
    pub is_unlisted: bool,
    /// While paused, what waits in its socket.
    backlog: Option<Vec<(usize, Vec<u8>)>>,
    wake: Time,
    /// As told by `poll_change`.
    pub joined: BTreeSet<usize>,
    pub departures: usize,
}

/// When, to whom, what and from whom. An empty datagram is a wake-up.
type Arrival = (Time, usize, Vec<u8>, usize);

pub struct World {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub roster: Arc<Roster>,
    pub tuning: OverlayTuning,
    pub datagrams: u64,
    loss: f64,
    /// An empty datagram is a wake-up.
    queue: BinaryHeap<Reverse<Arrival>>,
    rng: StdRng,
}

impl World {
    /// A world in which everyone has just started.
    pub fn started(size: usize, loss: f64, seed: u64) -> World {
        let mut world = World::new(size, loss, seed, |node| node as u32);
        (0..size).for_each(|node| world.start(node, &[]));
        world
    }

    /// A world that has had ten seconds to form.
    pub fn formed(size: usize, loss: f64, seed: u64) -> World {
        let mut world = World::started(size, loss, seed);
        world.run(ms(10_000));
        world
    }

    /// A world in which nobody runs yet. `host` gives each node's IP address.
    pub fn new(size: usize, loss: f64, seed: u64, host: impl Fn(usize) -> u32) -> World {
        let mut rng = StdRng::seed_from_u64(seed);
        let shares: Vec<_> =
            (0..CONTINENTS).flat_map(|c| (0..PERCENT[c]).map(move |_| c)).collect();
        let nodes: Vec<_> = (0..size)
            .map(|_| Node {
                program: Program::Stopped,
                identity: Identity::from_secret(rng.random()),
                continent: shares[rng.random_range(0..shares.len())],
                position: rng.random(),
                side: 0,
                is_unlisted: false,
                backlog: None,
                wake: Time::MAX,
                joined: BTreeSet::new(),
                departures: 0,
            })
            .collect();
        let member = |(i, node): (usize, &Node)| {
            let address =
                SocketAddr::from((Ipv4Addr::from(0x0a00_0001 + host(i)), BASE_PORT + i as u16));
            if i == 0 {
                Member::producer(&node.identity, address, 1500).expect("a usual MTU")
            } else {
                Member::relay(&node.identity, address)
            }
        };
        let members = nodes.iter().enumerate().map(member).collect();
        let roster = Roster::new("test", 1500, 1 << 20, Schedule::Any, members);
        let roster = Arc::new(roster.expect("a valid roster"));
        let (tuning, queue) = (OverlayTuning::default(), BinaryHeap::new());
        World { now: Time::ZERO, nodes, roster, tuning, datagrams: 0, loss, queue, rng }
    }

    /// Gives each node a stake. Those that run honestly reload.
    pub fn set_stakes(&mut self, stake: impl Fn(usize) -> u64) {
        let member = |node| Member { stake: stake(node), ..self.roster.member(id(node)).clone() };
        let members = (0..self.nodes.len()).map(member).collect();
        let next = Roster::new("test", 1500, 1 << 20, Schedule::Any, members).expect("some stake");
        self.roster = Arc::new(self.roster.succeeded_by(&next).expect("the same network"));
        for node in Vec::from_iter(self.honest()) {
            let roster = self.roster.clone();
            self.act(node, |overlay, now| overlay.set_peers(now, roster, &[]));
        }
    }

    pub fn start(&mut self, node: usize, remembered: &[PeerId]) {
        self.stop(node);
        let (identity, roster) = (&self.nodes[node].identity, self.roster.clone());
        let overlay =
            Overlay::new(self.now, identity, id(node), roster, remembered, self.rng.random());
        self.nodes[node].program = Program::Honest(Box::new(overlay.with_tuning(self.tuning)));
        self.flush(node);
    }

    /// Replaces a node by a bare endpoint that always claims to have room and few neighbours.
    pub fn corrupt(&mut self, node: usize) {
        self.stop(node);
        let config = Config {
            link_secret: self.nodes[node].identity.link_secret(),
            network_id: self.roster.network_id(),
            mtu: 1500,
            offer: Offer::CURRENT,
            max_links: self.nodes.len(),
            seed: self.rng.random(),
        };
        let mut endpoint = Endpoint::new(self.now, config);
        endpoint.set_beacon(
            Beacon { degree: 1, has_vacancy: true, needs_route: false, receiving: true }.into(),
        );
        self.nodes[node].program = Program::Hostile(Box::new(endpoint));
        self.flush(node);
    }

    pub fn stop(&mut self, node: usize) {
        self.nodes[node].program = Program::Stopped;
        self.nodes[node].joined.clear();
    }

    pub fn pause(&mut self, node: usize) {
        self.nodes[node].backlog = Some(Vec::new());
    }

    pub fn resume(&mut self, node: usize) {
        for (from, datagram) in self.nodes[node].backlog.take().unwrap_or_default() {
            self.deliver(from, node, datagram);
        }
        self.deliver(node, node, Vec::new());
    }

    /// The nodes that are running honestly.
    pub fn honest(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.nodes.len()).filter(|&node| matches!(self.nodes[node].program, Program::Honest(_)))
    }

    pub fn overlay(&self, node: usize) -> &Overlay {
        let Program::Honest(overlay) = &self.nodes[node].program else { panic!("not running") };
        overlay
    }

    pub fn act(&mut self, node: usize, action: impl FnOnce(&mut Overlay, Time)) {
        let Program::Honest(overlay) = &mut self.nodes[node].program else { panic!("not running") };
        action(overlay, self.now);
        self.flush(node);
    }

    pub fn attack(&mut self, node: usize, action: impl FnOnce(&mut Endpoint, Time)) {
        let Program::Hostile(endpoint) = &mut self.nodes[node].program else { panic!("honest") };
        action(endpoint, self.now);
        self.flush(node);
    }

    pub fn dial_everyone(&mut self, hostile: usize, reason: DialReason) {
        for victim in self.honest().map(|node| self.contact(node)).collect::<Vec<_>>() {
            self.attack(hostile, |endpoint, now| {
                assert!(
                    endpoint.dial(now, &victim, reason as u8)
                        || endpoint.stats(victim.peer).is_some()
                )
            });
        }
    }

    pub fn contact(&self, node: usize) -> Contact {
        contact(&self.roster, id(node))
    }

    pub fn rtt_ms(&self, a: usize, b: usize) -> f64 {
        let (a, b) = (&self.nodes[a], &self.nodes[b]);
        2.0 + RTT_MS[a.continent][b.continent] + BREADTH_MS * (a.position - b.position).abs()
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.queue.peek().is_some_and(|Reverse((at, ..))| *at <= end) {
            let Some(Reverse((at, node, datagram, from))) = self.queue.pop() else { break };
            self.now = at;
            if !datagram.is_empty() || at == self.nodes[node].wake {
                self.deliver(from, node, datagram);
            }
        }
        self.now = end;
    }

    /// How long it took for `done` to hold, to the next 50 ms. Panics after `limit`.
    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&World) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < limit, "not reached within {limit:?}");
            self.run(ms(50));
        }
        self.now - start
    }

    fn deliver(&mut self, sender: usize, to: usize, mut datagram: Vec<u8>) {
        let (now, node, roster) = (self.now, &mut self.nodes[to], &self.roster);
        let from = roster.member(PeerId(sender as u32)).address.single().expect("an IP address");
        match (&mut node.backlog, &mut node.program, datagram.is_empty()) {
            (Some(backlog), ..) => return backlog.push((sender, datagram)),
            (_, Program::Stopped, _) => return,
            (_, Program::Honest(overlay), true) => overlay.handle_timeout(now),
            (_, Program::Honest(overlay), false) => {
                overlay.handle_datagram(now, from, &mut datagram);
            }
            (_, Program::Hostile(endpoint), true) => endpoint.handle_timeout(now),
            (_, Program::Hostile(endpoint), false) => {
                let admit = |key: &_| Some(contact(roster, roster.find_link_key(key)?));
                endpoint.handle_datagram(now, from, &mut datagram, admit);
            }
        }
        self.flush(to);
    }

    fn flush(&mut self, from: usize) {
        self.nodes[from].read_changes();
        loop {
            let mut datagram = Vec::new();
            let to = match &mut self.nodes[from].program {
                Program::Stopped => None,
                Program::Honest(overlay) => overlay.poll_transmit(self.now, &mut datagram),
                Program::Hostile(endpoint) => endpoint.poll_transmit(self.now, &mut datagram),
            };
            let Some(to) = to.map(|to| usize::from(to.port() - BASE_PORT)) else { break };
            self.datagrams += 1;
            if self.nodes[to].is_unlisted && datagram[0] == PROBE {
                continue;
            }
            if self.nodes[from].side == self.nodes[to].side && !self.rng.random_bool(self.loss) {
                let delay = Duration::from_secs_f64(self.rtt_ms(from, to) / 2000.0);
                self.queue.push(Reverse((self.now + delay, to, datagram, from)));
            }
        }
        let node = &mut self.nodes[from];
        let wake = match &node.program {
            Program::Stopped => return,
            Program::Honest(overlay) => overlay.poll_timeout(),
            Program::Hostile(endpoint) => endpoint.poll_timeout(),
        };
        if wake != node.wake || wake <= self.now {
            node.wake = wake.max(self.now);
            self.queue.push(Reverse((node.wake, from, Vec::new(), from)));
        }
    }
}

impl Node {
    /// Every test checks in passing that changes alternate and never exceed the limit.
    fn read_changes(&mut self) {
        match &mut self.program {
            Program::Stopped => {}
            Program::Honest(overlay) => {
                while let Some(change) = overlay.poll_change() {
                    match change {
                        Change::Joined(peer) => assert!(self.joined.insert(peer.0 as usize)),
                        Change::Left(peer) => {
                            assert!(self.joined.remove(&(peer.0 as usize)));
                            self.departures += 1;
                        }
                    }
                    assert!(self.joined.len() <= MAX_NEIGHBOURS);
                }
            }
            Program::Hostile(endpoint) => {
                while let Some(event) = endpoint.poll_event() {
                    if let Event::Up { peer, .. } = event {
                        self.joined.insert(peer.0 as usize);
                    }
                }
            }
        }
    }
}

pub fn id(node: usize) -> PeerId {
    PeerId(node as u32)
}

fn contact(roster: &Roster, peer: PeerId) -> Contact {
    let member = roster.member(peer);
    Contact { peer, addresses: member.address.literal(), link_key: member.link_key }
}
