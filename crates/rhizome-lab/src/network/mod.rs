//! The link model that the simulator and the devnet's shaper share.
//!
//! A packet waits at its sender's rate cap, may then be lost, travels, and waits at its receiver's
//! rate cap. On its way it may wait at bottlenecks that it shares with other nodes' packets. The
//! model is in parts so that threads share little that changes:
//!
//! - [`Network`] never changes. It holds the plan's whole timeline, and gives the [`Path`] between
//!   two nodes at a time.
//! - An [`Uplink`] belongs to one sender and says when, if ever, a packet ends its first [`Leg`].
//! - A [`Queue`] at each bottleneck says when, if ever, it begins the next.
//! - A [`Downlink`] belongs to one receiver and says when, if ever, the packet is handed over.
//!
//! Nothing is stored for a pair of nodes: a link's own loss, its outages and its jitter are hashes
//! of the pair and the time. Times are nanoseconds since the plan's start.

mod cross_traffic;
mod loss;
mod queue;

use std::ops::Range;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

use self::loss::Loss;
pub use self::queue::Queue;
pub use crate::plan::{
    Bottleneck, Buffer, BurstScope, Change, Conditions, Flow, FlowKind, Line, LinkRule, NodeSet,
    Position,
};
use crate::plan::{NodeId, Plan};
use crate::record::{Fact, QueueId};

/// The IPv4 and UDP headers of each datagram.
pub const IP_OVERHEAD: usize = 28;
/// How long a reordered packet is held back.
const REORDER_NS: u64 = 10_000_000;
/// So much of a path's delay is shared evenly among its legs, so that each takes some time.
const LOCAL_NS: u64 = 500_000;
/// Jitter drifts between values drawn at least this far apart in time.
const JITTER_STEP_NS: u64 = 20_000_000;

/// All links of a plan, at all times.
#[derive(Debug)]
pub struct Network {
    seed: u64,
    cities: usize,
    city_of: Vec<usize>,
    delays_ns: Vec<u64>,
    conditions: Conditions,
    rules: Vec<LinkRule>,
    partitions: Vec<(Range<u64>, Sides)>,
    bottlenecks: Vec<Bottleneck>,
}

impl Network {
    /// The links of a plan.
    pub fn new(plan: &Plan) -> Self {
        let cities = plan.map.cities().len();
        let partitions = plan.partitions.iter().map(|partition| {
            let during = nanos(partition.during.start)..nanos(partition.during.end);
            (during, Sides::new(&partition.sides, partition.one_way))
        });
        Self {
            seed: plan.seed,
            cities,
            city_of: plan.nodes.iter().map(|node| node.city).collect(),
            delays_ns: (0..cities * cities)
                .map(|at| nanos(plan.map.delay(at / cities, at % cities)))
                .collect(),
            conditions: plan.conditions,
            rules: plan.link_rules.clone(),
            partitions: partitions.collect(),
            bottlenecks: plan.bottlenecks.clone(),
        }
    }

    /// How many nodes there are.
    pub fn nodes(&self) -> usize {
        self.city_of.len()
    }

    /// The least time that a packet takes from one node to another.
    #[inline]
    pub fn delay_ns(&self, from: NodeId, to: NodeId) -> u64 {
        self.delays_ns[self.city_of[from as usize] * self.cities + self.city_of[to as usize]]
    }

    /// The leg of the way from one node to another that follows so many bottlenecks. The legs'
    /// delays add up to [`delay_ns`](Self::delay_ns).
    #[inline]
    pub fn leg(&self, from: NodeId, to: NodeId, passed: usize) -> Leg {
        let whole = self.delay_ns(from, to);
        let crossed = || {
            self.bottlenecks
                .iter()
                .enumerate()
                .filter(|bottleneck| bottleneck.1.is_between(from, to))
        };
        let legs = crossed().count() as u64 + 1;
        let least = whole.min(LOCAL_NS) / legs;
        let mut stops = crossed().zip(1..).map(|((index, bottleneck), number)| {
            (index, number * least + bottleneck.position.share_of(whole - legs * least))
        });
        let start = stops.by_ref().take(passed).last().map_or(0, |(_, reached)| reached);
        let (bottleneck, end) = stops.next().unzip();
        Leg { delay_ns: end.unwrap_or(whole) - start, bottleneck }
    }

    /// One direction of one link, as it is now. One path serves a whole run of packets.
    pub fn path(&self, now: u64, from: NodeId, to: NodeId) -> Path {
        let conditions = self.conditions.under(&self.rules, Duration::from_nanos(now), from, to);
        let key = hash(self.seed, u64::from(from) << 32 | u64::from(to));
        let cut = self
            .partitions
            .iter()
            .any(|(during, sides)| during.contains(&now) && sides.separate(from, to));
        let (least, most) = (conditions.least_loss(), conditions.most_loss());
        let loss = if cut { 1.0 } else { least + (most - least) * fraction(key) };
        let burst_key = match conditions.burst_on {
            BurstScope::Link => key,
            BurstScope::Sender => hash(self.seed, !u64::from(from)),
            BurstScope::Receiver => hash(self.seed, !u64::from(to)),
        };
        Path {
            key,
            first_leg: self.leg(from, to, 0),
            loss: Loss::new(&conditions, loss, burst_key),
            detour_ns: (conditions.detour_ms * 1e6) as u64,
            jitter_ns: (conditions.jitter_ms * 1e6) as u64,
            reorder: Chance::new(conditions.reorder),
            reorder_ns: (conditions.reorder_ms * 1e6) as u64,
            duplicate: Chance::new(conditions.duplicate),
        }
    }
}

/// Which nodes a partition keeps apart.
#[derive(Clone, Debug)]
pub(crate) struct Sides {
    side_of: Vec<Option<u32>>,
    one_way: bool,
}

impl Sides {
    pub(crate) fn new(sides: &[Vec<NodeId>], one_way: bool) -> Self {
        let mut side_of =
            vec![None; sides.iter().flatten().max().map_or(0, |&last| last as usize + 1)];
        for (nodes, side) in sides.iter().zip(0..) {
            nodes.iter().for_each(|&node| side_of[node as usize] = Some(side));
        }
        Self { side_of, one_way }
    }

    pub(crate) fn side(&self, node: NodeId) -> Option<u32> {
        self.side_of.get(node as usize).copied().flatten()
    }

    /// Whether the link between two nodes fails in either direction.
    pub(crate) fn keep_apart(&self, a: NodeId, b: NodeId) -> bool {
        self.separate(a, b) || self.separate(b, a)
    }

    /// Whether what `from` sends to `to` is lost.
    fn separate(&self, from: NodeId, to: NodeId) -> bool {
        self.side(from)
            .zip(self.side(to))
            .is_some_and(|(from, to)| from < to || (from > to && !self.one_way))
    }
}

/// A stretch of a packet's way, from one queue to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    /// How long it takes.
    pub delay_ns: u64,
    /// Which of the plan's bottlenecks it ends at; `None` for the receiver's downlink.
    pub bottleneck: Option<usize>,
}

/// One direction of one link at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    key: u64,
    first_leg: Leg,
    loss: Loss,
    detour_ns: u64,
    jitter_ns: u64,
    reorder: Chance,
    reorder_ns: u64,
    duplicate: Chance,
}

impl Path {
    /// Where a [`Flight`] on this path ends.
    pub fn first_leg(&self) -> Leg {
        self.first_leg
    }

    /// Drifts more slowly than time passes, so packets keep their order.
    fn jitter(&self, at: u64) -> u64 {
        let step = JITTER_STEP_NS.max(2 * self.jitter_ns);
        let [before, after] =
            [at / step, at / step + 1].map(|knot| fraction(hash(!self.key, knot)));
        ((before + (after - before) * (at % step) as f64 / step as f64) * self.jitter_ns as f64)
            as u64
    }
}

/// When a packet reaches the first bottleneck on its way, or else its receiver's downlink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flight {
    /// Never earlier than the time of sending plus the delay of [`Path::first_leg`].
    pub arrives: u64,
    /// A second copy arrives with it.
    pub duplicated: bool,
}

/// What one half of a node's access link has carried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// IP bytes that passed the cap.
    pub bytes: u64,
    /// Packets that passed the cap.
    pub packets: u64,
    /// Packets dropped because the queue was full or they exceeded the MTU.
    pub dropped: u64,
}

impl Tally {
    #[inline]
    fn count(&mut self, passed: Option<u64>, ip_bytes: usize) -> Option<u64> {
        match passed {
            Some(_) => {
                (self.bytes, self.packets) = (self.bytes + ip_bytes as u64, self.packets + 1)
            }
            None => self.dropped += 1,
        }
        passed
    }
}

/// The sender's half of the model.
#[derive(Clone, Debug)]
pub struct Uplink {
    queue: Queue,
    mtu: usize,
    rng: Xoshiro256PlusPlus,
    tally: Tally,
}

impl Uplink {
    /// One node's uplink, with its own stream of randomness.
    pub fn new(plan: &Plan, node: NodeId) -> Self {
        Self {
            queue: Queue::new(plan, QueueId::Uplink(node), &plan.node(node).uplink()),
            mtu: plan.mtu,
            rng: Xoshiro256PlusPlus::seed_from_u64(hash(!plan.seed, node.into())),
            tally: Tally::default(),
        }
    }

    /// See [`Queue::out_of_order`].
    pub fn out_of_order(self) -> Self {
        Self { queue: self.queue.out_of_order(), ..self }
    }

    /// Sends one datagram of `payload` bytes. `None` if it is dropped or lost.
    #[inline]
    pub fn send(&mut self, now: u64, path: &Path, payload: usize) -> Option<Flight> {
        let ip_bytes = payload + IP_OVERHEAD;
        let passed = if ip_bytes <= self.mtu { self.queue.pass(now, ip_bytes) } else { None };
        let left = self.tally.count(passed, ip_bytes)?;
        if path.loss.hits(left, ip_bytes as f64 / self.mtu as f64, &mut self.rng) {
            return None;
        }
        let jitter = if path.jitter_ns == 0 { 0 } else { path.jitter(left) };
        let held = match (path.reorder.hits(&mut self.rng), path.reorder_ns) {
            (false, _) => 0,
            (true, 0) => REORDER_NS,
            (true, most) => self.rng.next_u64() % most,
        };
        Some(Flight {
            arrives: left + path.first_leg.delay_ns + path.detour_ns + jitter + held,
            duplicated: path.duplicate.hits(&mut self.rng),
        })
    }

    /// What the node has sent, lost packets included.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// See [`Queue::facts`].
    pub fn facts(&mut self) -> Vec<Fact> {
        self.queue.facts()
    }
}

/// The receiver's half of the model.
#[derive(Clone, Debug)]
pub struct Downlink {
    queue: Queue,
    tally: Tally,
}

impl Downlink {
    /// One node's downlink.
    pub fn new(plan: &Plan, node: NodeId) -> Self {
        Self {
            queue: Queue::new(plan, QueueId::Downlink(node), &plan.node(node).downlink()),
            tally: Tally::default(),
        }
    }

    /// Takes one datagram of `payload` bytes, in order of arrival, and says when the node gets it.
    /// `None` if the queue is full.
    #[inline]
    pub fn receive(&mut self, arrives: u64, payload: usize) -> Option<u64> {
        let ip_bytes = payload + IP_OVERHEAD;
        self.tally.count(self.queue.pass(arrives, ip_bytes), ip_bytes)
    }

    /// What the node has received.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// See [`Queue::facts`].
    pub fn facts(&mut self) -> Vec<Fact> {
        self.queue.facts()
    }
}

/// A probability, as a threshold for 32 random bits.
#[derive(Clone, Copy, Debug)]
struct Chance(u64);

impl Chance {
    fn new(probability: f64) -> Self {
        Self((probability * (1u64 << 32) as f64) as u64)
    }

    #[inline]
    fn hits(self, rng: &mut impl Rng) -> bool {
        self.0 != 0 && u64::from(rng.next_u32()) < self.0
    }
}

/// A plan's time as the model counts it.
pub fn nanos(time: Duration) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}

/// The SplitMix64 finaliser, over two words.
fn hash(a: u64, b: u64) -> u64 {
    let mix = |mut x: u64| {
        x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    };
    mix(mix(a.wrapping_add(0x9e37_79b9_7f4a_7c15)) ^ b)
}

fn fraction(hash: u64) -> f64 {
    (hash >> 11) as f64 / (1u64 << 53) as f64
}
