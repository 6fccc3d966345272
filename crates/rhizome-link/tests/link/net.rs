//! A few endpoints, each behind an uplink and a downlink with finite queues.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::{
    Class, Config, Contact, Endpoint, Event, LinkStats, Offer, PeerId, Time, ip_overhead, link_key,
};

pub const MBIT: u64 = 1_000_000;
pub const UPLINK: u64 = 300 * MBIT;
pub const PAYLOAD: [u8; 1448] = [0x55; 1448];
/// An address at which there is no node.
pub const STRANGER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 9);
const QUEUE: Duration = Duration::from_millis(25);

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn id(node: usize) -> PeerId {
    PeerId(node as u32)
}

pub fn config(node: usize, seed: [u8; 32]) -> Config {
    let link_secret = [node as u8 + 1; 32];
    Config {
        link_secret,
        network_id: [0xab; 32],
        mtu: 1500,
        offer: Offer::CURRENT,
        max_links: 16,
        seed,
    }
}

/// Where the roster says that a node is.
pub fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, node as u8 + 1], 7400).into()
}

pub fn contact(node: usize) -> Contact {
    Contact {
        peer: id(node),
        addresses: address(node).into(),
        link_key: link_key(&[node as u8 + 1; 32]),
    }
}

pub struct Pipe {
    pub bits_per_s: u64,
    free_at: Time,
}

impl Pipe {
    fn pass(&mut self, now: Time, len: usize) -> Option<Time> {
        if self.free_at - now > QUEUE {
            return None;
        }
        let nanos = (len as u64 + 28) * 8_000_000_000 / self.bits_per_s;
        self.free_at = self.free_at.max(now) + Duration::from_nanos(nanos);
        Some(self.free_at)
    }
}

pub struct Node {
    pub endpoint: Endpoint,
    /// Each node's clock has an origin of its own.
    clock_offset: Duration,
    /// Where it really is. It sends from the first.
    pub addresses: Vec<SocketAddr>,
    /// One of those at which it receives nothing.
    pub deaf_at: Option<SocketAddr>,
    /// One of those at which it loses this share of the datagrams of over 600 bytes.
    pub filter: Option<(SocketAddr, f64)>,
    /// Larger IP packets that it sends are lost.
    pub mtu: usize,
    pub up: Pipe,
    pub down: Pipe,
    /// The share of what it sends that is lost.
    pub loss: f64,
    /// Closes every link that a caller brings up.
    pub refuses: bool,
    pub events: Vec<Event>,
    /// The numbers of the bulk packets received.
    pub received: Vec<u64>,
    wake: Time,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Wake,
    ReachDownlink(SocketAddr, Vec<u8>),
    Deliver(SocketAddr, Vec<u8>),
}

/// The receiver of a datagram to an address that no node has.
pub const NOBODY: usize = usize::MAX;

/// A datagram as an eavesdropper saw it.
#[derive(Clone)]
pub struct Overheard {
    pub from: usize,
    pub to: usize,
    pub bytes: Vec<u8>,
}

pub struct Net {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub one_way: Duration,
    /// A random extra delay of up to this much, which also reorders.
    pub jitter: Duration,
    pub tap: Option<Vec<Overheard>>,
    pub overflows: u64,
    pub rng: StdRng,
    /// The source address of injected datagrams.
    pub attacker: SocketAddr,
    /// How many more bytes may be sent to [`STRANGER`]: no more than have come from there.
    stranger_credit: usize,
    pub roster: Vec<Contact>,
    queue: BinaryHeap<Reverse<(Time, u64, usize, Step)>>,
    steps: u64,
}

impl Net {
    pub fn new(size: usize, rtt: Duration, loss: f64, seed: u64) -> Net {
        let mut rng = StdRng::seed_from_u64(seed);
        let pipe = || Pipe { bits_per_s: UPLINK, free_at: Time::ZERO };
        let node = |node| {
            // The microsecond clock on the wire wraps at 4,294.97 s, a few seconds into a test.
            let clock_offset = ms(4_290_000 + rng.random_range(0..4000));
            Node {
                endpoint: Endpoint::new(Time::ZERO + clock_offset, config(node, rng.random())),
                clock_offset,
                addresses: vec![address(node)],
                deaf_at: None,
                filter: None,
                mtu: 1500,
                up: pipe(),
                down: pipe(),
                loss,
                refuses: false,
                events: Vec::new(),
                received: Vec::new(),
                wake: Time::MAX,
            }
        };
        Net {
            now: Time::ZERO,
            nodes: (0..size).map(node).collect(),
            one_way: rtt / 2,
            jitter: Duration::ZERO,
            tap: None,
            overflows: 0,
            rng,
            attacker: STRANGER,
            stranger_credit: 0,
            roster: (0..size).map(contact).collect(),
            queue: BinaryHeap::new(),
            steps: 0,
        }
    }

    /// Node 0 linked to all the others, with the events so far cleared.
    pub fn star(size: usize, rtt: Duration, loss: f64, seed: u64) -> Net {
        let mut net = Net::new(size, rtt, loss, seed);
        (1..size).for_each(|node| net.dial(0, node));
        net.run_until(ms(2000), |net| (1..size).all(|node| net.linked(0, node)));
        net.nodes.iter_mut().for_each(|node| node.events.clear());
        net
    }

    /// Two nodes, linked for two seconds. The second lists `other` too, which works from then on.
    pub fn watchful(rtt: Duration, loss: f64, other: Option<SocketAddr>) -> Net {
        let mut net = Net::new(2, rtt, loss, 1);
        net.roster[1].addresses = [address(1)].into_iter().chain(other).collect();
        net.dial(0, 1);
        net.run(ms(2000));
        net.nodes[1].addresses.extend(other);
        net.nodes.iter_mut().for_each(|node| node.events.clear());
        net
    }

    pub fn restart(&mut self, node: usize) {
        let config = config(node, self.rng.random());
        self.act(node, |endpoint, now| *endpoint = Endpoint::new(now, config));
    }

    pub fn act<T>(&mut self, node: usize, action: impl FnOnce(&mut Endpoint, Time) -> T) -> T {
        let now = self.now + self.nodes[node].clock_offset;
        let result = action(&mut self.nodes[node].endpoint, now);
        self.flush(node);
        result
    }

    pub fn dial(&mut self, from: usize, to: usize) {
        let contact = self.roster[to];
        self.act(from, |endpoint, now| endpoint.dial(now, &contact, 40 + from as u8));
    }

    /// Sends full-sized bulk packets at once.
    pub fn send(&mut self, from: usize, to: usize, packets: usize) {
        self.send_payloads(from, to, (Class::Bulk, &PAYLOAD), packets);
    }

    pub fn send_payloads(
        &mut self,
        from: usize,
        to: usize,
        (class, payload): (Class, &[u8]),
        packets: usize,
    ) {
        for _ in 0..packets {
            let mut datagram = Vec::new();
            let node = &mut self.nodes[from];
            let now = self.now + node.clock_offset;
            let to = node.endpoint.seal(now, id(to), class, payload, &mut datagram);
            self.transmit(from, to.expect("a link"), datagram);
            self.flush(from);
        }
    }

    /// Hands a node a datagram at once, from the attacker's address.
    pub fn inject(&mut self, to: usize, datagram: &[u8]) {
        self.deliver(self.attacker, to, datagram);
    }

    fn deliver(&mut self, from: SocketAddr, to: usize, datagram: &[u8]) {
        self.stranger_credit += if from == STRANGER { datagram.len() } else { 0 };
        let (node, roster) = (&mut self.nodes[to], &self.roster);
        let admit = |key: &_| roster.iter().find(|contact| contact.link_key == *key).copied();
        let now = self.now + node.clock_offset;
        let mut datagram = datagram.to_vec();
        if let Some(incoming) = node.endpoint.handle_datagram(now, from, &mut datagram, admit)
            && (incoming.class == Class::Bulk || incoming.payload.len() > PAYLOAD.len())
        {
            assert!(incoming.class != Class::Bulk || *incoming.payload == PAYLOAD);
            node.received.push(incoming.number);
        }
        self.flush(to);
    }

    /// Whether both ends hold the same session.
    pub fn linked(&self, a: usize, b: usize) -> bool {
        let key = self.nodes[a].endpoint.binding_key(id(b));
        key.is_some() && key == self.nodes[b].endpoint.binding_key(id(a))
    }

    pub fn stats(&self, node: usize, peer: usize) -> LinkStats {
        self.nodes[node].endpoint.stats(id(peer)).expect("a link")
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.queue.peek().is_some_and(|Reverse((at, ..))| *at <= end) {
            let Some(Reverse((at, _, node, step))) = self.queue.pop() else { break };
            self.now = at;
            match step {
                Step::Wake => self.act(node, Endpoint::handle_timeout),
                Step::ReachDownlink(from, datagram) => {
                    match self.nodes[node].down.pass(at, datagram.len()) {
                        Some(at) => self.schedule(at, node, Step::Deliver(from, datagram)),
                        None => self.overflows += 1,
                    }
                }
                Step::Deliver(from, datagram) => self.deliver(from, node, &datagram),
            }
        }
        self.now = end;
    }

    /// How long it took for `done` to hold, to the next millisecond. Panics after `limit`.
    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&Net) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < limit, "not reached within {limit:?}");
            self.run(ms(1));
        }
        self.now - start
    }

    fn flush(&mut self, from: usize) {
        let node = &mut self.nodes[from];
        let now = self.now + node.clock_offset;
        while let Some(event) = node.endpoint.poll_event() {
            node.events.push(event);
            if let (Event::Up { peer, greeting: Some(_) }, true) = (event, node.refuses) {
                node.endpoint.close(now, peer);
            }
        }
        let mut datagram = Vec::new();
        while let Some(to) = self.nodes[from].endpoint.poll_transmit(now, &mut datagram) {
            self.transmit(from, to, std::mem::take(&mut datagram));
        }
        let node = &mut self.nodes[from];
        let wake = self.now.max(node.endpoint.poll_timeout() - node.clock_offset);
        if std::mem::replace(&mut node.wake, wake) != wake {
            self.schedule(wake, from, Step::Wake);
        }
    }

    fn transmit(&mut self, from: usize, to: SocketAddr, bytes: Vec<u8>) {
        if to == STRANGER {
            let credit = self.stranger_credit.checked_sub(bytes.len());
            self.stranger_credit = credit.expect("no amplification");
        }
        let fits = bytes.len() + ip_overhead(to) <= self.nodes[from].mtu;
        let filter = self.nodes.iter().filter_map(|node| node.filter).find(|&(at, _)| at == to);
        let fits = fits
            && !filter.is_some_and(|(_, share)| bytes.len() > 600 && self.rng.random_bool(share));
        let source = self.nodes[from].addresses[0];
        let to = self
            .nodes
            .iter()
            .position(|node| node.addresses.contains(&to) && node.deaf_at != Some(to))
            .unwrap_or(NOBODY);
        if let Some(tap) = &mut self.tap {
            tap.push(Overheard { from, to, bytes: bytes.clone() });
        }
        if to == NOBODY || !fits {
            return;
        }
        let Some(left) = self.nodes[from].up.pass(self.now, bytes.len()) else {
            return self.overflows += 1;
        };
        if !self.rng.random_bool(self.nodes[from].loss) {
            let at = left + self.one_way + self.jitter.mul_f64(self.rng.random());
            self.schedule(at, to, Step::ReachDownlink(source, bytes));
        }
    }

    fn schedule(&mut self, at: Time, node: usize, step: Step) {
        self.steps += 1;
        self.queue.push(Reverse((at, self.steps, node, step)));
    }
}

/// The value below which this share of the values lie.
pub fn quantile<T: Copy + PartialOrd>(values: &mut [T], share: f64) -> T {
    values.sort_by(|a, b| a.partial_cmp(b).expect("no NaN"));
    values[((values.len() - 1) as f64 * share).round() as usize]
}
