//! Five meshes with real cryptography, and hosts that check what a host may rely on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rhizome_codec::{Format, MAX_WIDTH, POINT_BYTES};
use rhizome_mesh::wire::{Frame, frames_in};
use rhizome_mesh::{
    Block, BlockHash, BlockName, Config, Equivocation, Event, Height, Member, Mesh, Recovered,
    Ristretto, Roster, Schedule, SignedHeader, StreamId, Time,
};

use crate::{address, config, identity};

pub const NODES: usize = 5;
pub const PRODUCER: usize = 0;
/// A second producer.
pub const OTHER: usize = 1;
/// It has no link to [`PRODUCER`].
pub const FAR: usize = 4;
/// What a client builds in a millisecond.
const PART: usize = 10_007;
const SYNC_MS: u64 = 3;
const QUEUE_MS: u64 = 50;

pub fn block(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

#[derive(Default)]
pub struct Host {
    pub segments: BTreeMap<Height, SignedHeader>,
    pub signed: BTreeMap<Height, (SignedHeader, Bytes)>,
    pub delivered: BTreeMap<Height, Block>,
    /// What is written ahead, by height and offset.
    pub chunks: BTreeMap<Height, Vec<(usize, Bytes)>>,
    pub evidence: Vec<Equivocation>,
    pub overtaken: Vec<BlockName>,
    pub refuses_segments: bool,
    read_own: Option<SignedHeader>,
    syncing: VecDeque<(u64, Event)>,
}

#[derive(Clone, Copy)]
pub struct Setup {
    pub seed: u64,
    pub loss: f64,
    pub delay_ms: u64,
    pub mtu: usize,
    /// The longest datagram that passes to or from [`FAR`].
    pub far_datagram_len: usize,
    /// The `downlink_mbit` of [`FAR`], if it is not `mbit`.
    pub far_ceiling_mbit: Option<u32>,
    /// The rate of a queue of [`QUEUE_MS`] before [`FAR`], of which no node is told.
    pub far_line_mbit: Option<usize>,
    /// Each node's ceiling, up and down.
    pub mbit: u32,
    pub retain_blocks: usize,
    /// The format of the producers' blocks, if not the default.
    pub format: Option<Format>,
    /// The most generators that a producer's entry has.
    pub generators: usize,
}

pub const USUAL: Setup = Setup {
    seed: 1,
    loss: 0.0,
    delay_ms: 5,
    mtu: 1500,
    far_datagram_len: usize::MAX,
    far_ceiling_mbit: None,
    far_line_mbit: None,
    mbit: 300,
    retain_blocks: 8,
    format: None,
    generators: MAX_WIDTH,
};

pub struct Net {
    pub roster: Arc<Roster>,
    pub meshes: Vec<Mesh<Ristretto>>,
    pub hosts: Vec<Host>,
    /// This node gets no frames that hold headers.
    pub deaf: Option<usize>,
    /// The bytes of the datagrams that have reached each node.
    pub received: [usize; NODES],
    /// The bytes that the queue before [`FAR`] has dropped.
    pub dropped: usize,
    /// When that queue will be empty, in microseconds.
    drained_at: u64,
    pub setup: Setup,
    ms: u64,
    rng: SmallRng,
    in_flight: VecDeque<(u64, usize, usize, Vec<u8>)>,
}

impl Net {
    pub fn new(loss: f64) -> Net {
        Net::with(Setup { loss, ..USUAL })
    }

    pub fn with(setup: Setup) -> Net {
        let mtu = setup.mtu;
        let member = |node| match node {
            PRODUCER | OTHER => Member::producer(&identity(node), address(node), mtu).unwrap(),
            _ => Member::relay(&identity(node), address(node)),
        };
        let mut members: Vec<_> = (0..NODES).map(member).collect();
        members
            .iter_mut()
            .for_each(|member| member.generators.truncate(setup.generators * POINT_BYTES));
        let roster = Arc::new(Roster::new("test", mtu, 8 << 20, Schedule::Any, members).unwrap());
        let (hosts, rng) =
            ((0..NODES).map(|_| Host::default()).collect(), SmallRng::seed_from_u64(setup.seed));
        let mut net = Net {
            roster,
            meshes: vec![],
            hosts,
            deaf: None,
            received: [0; NODES],
            dropped: 0,
            drained_at: 0,
            setup,
            ms: 0,
            rng,
            in_flight: VecDeque::new(),
        };
        net.meshes = (0..NODES).map(|node| net.start(node)).collect();
        net.run(5000);
        net
    }

    fn start(&mut self, node: usize) -> Mesh<Ristretto> {
        let (now, host) = (self.now(), &self.hosts[node]);
        let unfinished =
            host.signed.iter().filter(|(height, _)| !host.delivered.contains_key(height));
        let recovered = Recovered {
            held: host.delivered.values().map(|block| block.header.clone()).collect(),
            unfinished: unfinished.map(|(_, signed)| signed.clone()).collect(),
            segments: host.segments.values().map(|it| it.as_bytes().to_vec().into()).collect(),
            ..Recovered::default()
        };
        let ceiling = self.setup.far_ceiling_mbit.filter(|_| node == FAR);
        let mut config = Config {
            uplink_mbit: Some(self.setup.mbit),
            downlink_mbit: ceiling.or(Some(self.setup.mbit)),
            retain_blocks: self.setup.retain_blocks,
            retain_seconds: None,
            openness: Default::default(),
            ..config(node, &self.roster)
        };
        if let Some(format) = self.setup.format {
            config.tuning.format = format;
        }
        let mut mesh = Mesh::new(now, config, recovered, self.rng.random()).unwrap();
        mesh.set_position(now, Height(1));
        mesh
    }

    /// Cuts a node's power, and starts it again at once.
    pub fn restart(&mut self, node: usize) {
        self.hosts[node].syncing.clear();
        self.hosts[node].chunks.clear();
        self.meshes[node] = self.start(node);
    }

    pub fn now(&self) -> Time {
        Time::ZERO + Duration::from_millis(self.ms)
    }

    pub fn call<T>(
        &mut self,
        node: usize,
        call: impl FnOnce(&mut Mesh<Ristretto>, Time) -> T,
    ) -> T {
        let now = self.now();
        call(&mut self.meshes[node], now)
    }

    /// Opens a stream, and builds these bytes.
    pub fn begin(&mut self, node: usize, height: Height, bytes: &[u8]) -> StreamId {
        let id = self.call(node, |mesh, now| mesh.open_stream(now, height, Bytes::new())).unwrap();
        self.build(node, id, bytes);
        id
    }

    pub fn build(&mut self, node: usize, id: StreamId, bytes: &[u8]) {
        for part in bytes.chunks(PART) {
            self.call(node, |mesh, now| mesh.append_stream(now, id, Bytes::copy_from_slice(part)));
            self.run(1);
        }
    }

    pub fn publish(&mut self, node: usize, height: Height, bytes: &Bytes) {
        self.call(node, |mesh, now| mesh.publish(now, height, bytes.clone())).unwrap();
    }

    /// Gives a node a live header, as from its neighbour [`OTHER`].
    pub fn inject(&mut self, node: usize, header: &SignedHeader) {
        let frame = Frame::Header { age: Some(Duration::ZERO), header: header.as_bytes() }.to_vec();
        let from = self.roster.find(&identity(OTHER).key()).unwrap();
        self.call(node, |mesh, now| mesh.handle_payload(now, from, 0, &frame));
    }

    /// Runs until all nodes have delivered these bytes, for at most so long.
    #[track_caller]
    pub fn expect_everywhere(&mut self, height: Height, bytes: &Bytes, within_ms: u64) {
        let until = self.ms + within_ms;
        while let Some(node) =
            self.hosts.iter().position(|host| !host.delivered.contains_key(&height))
        {
            assert!(self.ms < until, "node {node} lacks {height:?}");
            self.run(1);
        }
        assert!(self.hosts.iter().all(|host| host.delivered[&height].bytes() == bytes));
    }

    pub fn was_streamed(&self, height: Height) -> bool {
        self.hosts[FAR].delivered[&height].header.fields().stream.is_some()
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.ms += 1;
            while let Some((_, from, to, datagram)) =
                self.in_flight.pop_front_if(|it| it.0 <= self.ms)
            {
                self.receive(from, to, datagram);
            }
            (0..NODES).for_each(|node| self.turn(node));
        }
    }

    fn receive(&mut self, from: usize, to: usize, mut datagram: Vec<u8>) {
        self.received[to] += datagram.len();
        let now = self.now();
        let Some((peer, number, payload)) = self.meshes[to].open(now, address(from), &mut datagram)
        else {
            return;
        };
        for frame in frames_in(&payload) {
            let parsed = Frame::parse(frame);
            if let Ok(Frame::Header { header, .. }) = parsed {
                self.assert_synced(from, &SignedHeader::parse_any(header).unwrap());
            }
            if self.deaf == Some(to)
                && matches!(parsed, Ok(Frame::Header { .. } | Frame::Conflict(_)))
            {
                continue;
            }
            self.meshes[to].handle_payload(now, peer, number, frame);
        }
    }

    fn assert_synced(&self, sender: usize, header: &SignedHeader) {
        let (host, height) = (&self.hosts[sender], header.height());
        let synced = host.signed.get(&height).map(|it| &it.0).or(host.segments.get(&height));
        if header.fields().producer == identity(sender).key() {
            assert!(
                synced.is_some_and(|it| it.block_len() >= header.block_len()),
                "sent before its sync"
            );
        }
    }

    fn turn(&mut self, node: usize) {
        let (now, mesh, host) = (self.now(), &mut self.meshes[node], &mut self.hosts[node]);
        while let Some((_, event)) = host.syncing.pop_front_if(|it| it.0 <= self.ms) {
            host.handle_event(now, mesh, &self.roster, event);
        }
        mesh.handle_timeout(now);
        while let Some(job) = mesh.poll_job(now) {
            mesh.handle_done(now, job.run());
        }
        host.syncing.extend(std::iter::from_fn(|| Some((self.ms + SYNC_MS, mesh.poll_event()?))));
        let mut out = Vec::new();
        while let Some(transmit) = mesh.poll_transmit(now, &mut out) {
            let to = (0..NODES).find(|&other| address(other) == transmit.to).unwrap();
            let is_linked = ![(PRODUCER, FAR), (FAR, PRODUCER)].contains(&(node, to));
            let Setup { loss, delay_ms, far_datagram_len, .. } = self.setup;
            let passed = out
                .chunks(transmit.segment_size)
                .filter(|one| ![node, to].contains(&FAR) || one.len() <= far_datagram_len)
                .filter(|_| is_linked && !self.rng.random_bool(loss));
            for one in passed {
                let mut at = self.ms + delay_ms;
                if let Some(mbit) = self.setup.far_line_mbit.filter(|_| to == FAR) {
                    if self.drained_at > (at + QUEUE_MS) * 1000 {
                        self.dropped += one.len();
                        continue;
                    }
                    self.drained_at =
                        self.drained_at.max(at * 1000) + (one.len() * 8 / mbit) as u64;
                    at = self.drained_at / 1000;
                }
                let place = self.in_flight.partition_point(|other| other.0 <= at);
                self.in_flight.insert(place, (at, node, to, one.to_vec()));
            }
        }
    }
}

impl Host {
    fn handle_event(
        &mut self,
        now: Time,
        mesh: &mut Mesh<Ristretto>,
        roster: &Roster,
        event: Event,
    ) {
        match event {
            Event::Segment(segment) => {
                mesh.handle_segment_saved(now, segment.height(), !self.refuses_segments);
                if !self.refuses_segments {
                    self.segments.insert(segment.height(), segment);
                }
            }
            Event::Signed { header, bytes } => {
                if let Some(segment) = self.segments.remove(&header.height()) {
                    assert!(segment.block_len() < bytes.len());
                    assert_eq!(BlockHash::of(&bytes[..segment.block_len()]), segment.hash());
                }
                mesh.handle_saved(now, header.height(), true);
                assert!(self.signed.insert(header.height(), (header, bytes)).is_none());
            }
            Event::Chunk { height, offset, bytes, .. } => {
                self.chunks.entry(height).or_default().push((offset, bytes))
            }
            Event::Discard { height } => _ = self.chunks.remove(&height),
            Event::Complete { block, .. } => {
                let (height, bytes) = (block.header.height(), block.bytes());
                assert!(!block.header.is_segment() && BlockHash::of(&bytes) == block.header.hash());
                for (offset, chunk) in self.chunks.remove(&height).unwrap_or_default() {
                    assert!(bytes[offset..].starts_with(&chunk), "another block's chunk was left");
                }
                // A producer that reads a stranded block to send it again also stores it again.
                let is_resent = self.read_own.take_if(|read| *read == block.header).is_some();
                assert!(
                    self.delivered.insert(height, block).is_none() || is_resent,
                    "delivered twice"
                );
                mesh.handle_stored(now, height, true);
            }
            Event::Load { name } => {
                self.read_own = self.signed.get(&name.height).map(|(header, _)| header.clone());
                let block = self.delivered.get(&name.height);
                mesh.handle_loaded(
                    now,
                    name,
                    block.and_then(|it| Block::from_parts(&it.proof(), it.bytes())),
                );
            }
            Event::Evidence { first, second, .. } => {
                self.evidence.push(Equivocation::verify(roster, &[first, second]).unwrap())
            }
            Event::Overtaken { by } => self.overtaken.push(by),
            Event::CutOff(cut_off) => panic!("{cut_off:?}"),
            _ => {}
        }
    }
}
