//! What a block costs a relay outside the kernel: `cargo bench -p rhizome-mesh [-- TURN_MS]`.
//!
//! Twelve meshes take turns on one thread in virtual time, so each finds its caches as cold as on
//! a shared core. They get single datagrams, at 30 % loss. The traffic is the same in every run,
//! and a change that leaves its digest alone has changed no behaviour.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rhizome_mesh::{
    Config, Event, Height, Identity, Member, Mesh, Recovered, Ristretto, Roster, Schedule, Time,
    Tuning, Work,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: usize = 12;
const PRODUCER: usize = 0;
const BLOCK_BYTES: usize = 8 << 20;
const WARM_UP_BLOCKS: u64 = 3;
const TIMED_BLOCKS: u64 = 5;
const ONE_WAY: Duration = Duration::from_millis(20);
const LOSS: f64 = 0.3;

#[derive(Clone, Copy, Debug)]
enum Phase {
    Receive,
    Check,
    Decode,
    Manifests,
    Finish,
    Results,
    Send,
    Timers,
}

const PHASES: [Phase; 8] = {
    use Phase::*;
    [Receive, Check, Decode, Manifests, Finish, Results, Send, Timers]
};

/// Charges the time since the last lap to a phase.
struct Stopwatch {
    last: Instant,
    spent: [Duration; PHASES.len()],
}

impl Stopwatch {
    fn lap(&mut self, phase: Phase) {
        let now = Instant::now();
        self.spent[phase as usize] += now - std::mem::replace(&mut self.last, now);
    }

    fn skip(&mut self) {
        self.last = Instant::now();
    }
}

struct Node {
    mesh: Mesh<Ristretto>,
    /// When each datagram arrives, and from which node.
    inbox: VecDeque<(Time, usize, Vec<u8>)>,
    watch: Stopwatch,
    stored: u64,
}

struct Net {
    now: Time,
    turn: Duration,
    rng: SmallRng,
    nodes: Vec<Node>,
    block: Bytes,
    out: Vec<u8>,
    traffic: blake3::Hasher,
}

fn address(node: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, node as u8 + 1], 7000 + node as u16))
}

impl Net {
    fn new(turn: Duration) -> Net {
        let identity = |node: usize| Identity::from_secret([node as u8; 32]);
        let member = |node| match node {
            PRODUCER => Member::producer(&identity(node), address(node), 1500).expect("an MTU"),
            _ => Member::relay(&identity(node), address(node)),
        };
        let members = (0..NODES).map(member).collect();
        let roster = Roster::new("bench", 1500, BLOCK_BYTES, Schedule::Any, members);
        let roster = Arc::new(roster.expect("a valid roster"));
        let mut rng = SmallRng::seed_from_u64(1);
        let start = |node| {
            let config = Config {
                identity: identity(node),
                roster: Arc::clone(&roster),
                pins: Vec::new(),
                advertise: None,
                uplink_mbit: Some(300),
                downlink_mbit: Some(300),
                retain_blocks: 8,
                retain_seconds: None,
                openness: Default::default(),
                publish_quorum: Some(1),
                publish_copies: 0,
                tuning: Tuning::default(),
            };
            let mesh = Mesh::new(Time::ZERO, config, Recovered::default(), rng.random());
            let watch = Stopwatch { last: Instant::now(), spent: Default::default() };
            Node { mesh: mesh.expect("a valid config"), inbox: VecDeque::new(), watch, stored: 0 }
        };
        let nodes = (0..NODES).map(start).collect();
        let (block, out, traffic) = Default::default();
        Net { now: Time::ZERO, turn, rng, nodes, block, out, traffic }
    }

    fn spread(&mut self, height: u64) {
        let mut block = vec![0; BLOCK_BYTES];
        self.rng.fill_bytes(&mut block);
        self.block = block.into();
        let producer = &mut self.nodes[PRODUCER].mesh;
        producer.publish(self.now, Height(height), self.block.clone()).expect("a ready producer");
        self.run(Duration::from_secs(2));
        assert!(self.nodes.iter().all(|node| node.stored == height), "a node lacks the block");
    }

    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += self.turn;
            (0..NODES).for_each(|node| self.turn(node));
        }
    }

    fn turn(&mut self, index: usize) {
        let (now, Node { mesh, inbox, watch, .. }) = (self.now, &mut self.nodes[index]);
        // As after a call to the kernel, the datagrams are in the cache.
        let mut arrived = Vec::new();
        self.out.clear();
        while let Some((_, from, datagram)) = inbox.pop_front_if(|(at, ..)| *at <= now) {
            arrived.push((from, self.out.len()..self.out.len() + datagram.len()));
            self.out.extend_from_slice(&datagram);
        }
        watch.skip();
        for (from, range) in arrived {
            mesh.handle_datagram(now, address(from), &mut self.out[range]);
        }
        watch.lap(Phase::Receive);
        mesh.handle_timeout(now);
        std::hint::black_box(mesh.poll_timeout());
        watch.lap(Phase::Timers);
        loop {
            self.flush(index);
            let Node { mesh, watch, .. } = &mut self.nodes[index];
            let job = mesh.poll_job(now);
            watch.lap(Phase::Results);
            let Some(job) = job else { return };
            let phase = match job.work() {
                Work { restored: 1.., .. } | Work { hashed: 1.., .. } => Phase::Finish,
                Work { checks: 1.., .. } | Work { explained: 1.., .. } => Phase::Check,
                Work { decoded: 1.., .. } => Phase::Decode,
                _ => Phase::Manifests,
            };
            watch.skip();
            let done = job.run();
            watch.lap(phase);
            mesh.handle_done(now, done);
            watch.lap(Phase::Results);
        }
    }

    fn flush(&mut self, index: usize) {
        let (now, Node { mesh, stored, .. }) = (self.now, &mut self.nodes[index]);
        while let Some(event) = mesh.poll_event() {
            match event {
                Event::Signed { header, .. } => mesh.handle_saved(now, header.height(), true),
                Event::Complete { block, .. } => {
                    let rest = (block.chunks.iter())
                        .try_fold(&*self.block, |rest, chunk| rest.strip_prefix(&**chunk));
                    assert!(rest.is_some_and(<[u8]>::is_empty), "a node has other bytes");
                    *stored += 1;
                    mesh.handle_stored(now, block.header.height(), true);
                }
                _ => {}
            }
        }
        loop {
            let Node { mesh, watch, .. } = &mut self.nodes[index];
            watch.skip();
            let transmit = mesh.poll_transmit(now, &mut self.out);
            watch.lap(Phase::Send);
            let Some(transmit) = transmit else { return };
            let inbox = &mut self.nodes[usize::from(transmit.to.port() - 7000)].inbox;
            for datagram in self.out.chunks(transmit.segment_size) {
                // A datagram ends in a tag over all its bytes.
                self.traffic.update(&datagram[datagram.len().saturating_sub(16)..]);
                if !self.rng.random_bool(LOSS) {
                    inbox.push_back((now + ONE_WAY, index, datagram.to_vec()));
                }
            }
        }
    }

    fn checks(&self) -> u64 {
        self.nodes.iter().map(|node| node.mesh.counters().checks).sum()
    }
}

fn main() {
    let turn_ms = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(2);
    let mut net = Net::new(Duration::from_millis(turn_ms));
    net.run(Duration::from_secs(30));
    (1..=WARM_UP_BLOCKS).for_each(|height| net.spread(height));
    net.nodes.iter_mut().for_each(|node| node.watch.spent = Default::default());
    let earlier_checks = net.checks();
    (1..=TIMED_BLOCKS).for_each(|block| net.spread(WARM_UP_BLOCKS + block));

    let relays = &net.nodes[PRODUCER + 1..];
    let deliveries = (relays.len() as u64 * TIMED_BLOCKS) as f64;
    let mut total_ms = 0.0;
    for phase in PHASES {
        let spent: Duration = relays.iter().map(|node| node.watch.spent[phase as usize]).sum();
        let ms = spent.as_secs_f64() * 1000.0 / deliveries;
        total_ms += ms;
        print!("{phase:?} {ms:.1}, ");
    }
    let checks = (net.checks() - earlier_checks) as f64 / deliveries;
    let digest = net.traffic.finalize().to_hex();
    println!("all {total_ms:.1} ms a block; {checks:.0} checks; traffic {digest:.12}");
}
