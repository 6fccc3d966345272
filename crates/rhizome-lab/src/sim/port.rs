//! A node's end of the network: its two rate caps and the datagrams on their way to it.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use rhizome_link::{QUIET, Time};
use rhizome_mesh::Transmit;

use super::engine::Post;
use crate::network::{Downlink, Leg, Network, Tally, Uplink};
use crate::plan::{NodeId, Plan};
use crate::record::Fact;

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const PORT: u16 = 7000;
/// A process that falls behind, or is frozen, loses what does not fit in its socket's buffer.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const STAMP_BYTES: usize = size_of::<u64>();
const MAX_SPARE_BUFFERS: usize = 256;

/// Where a simulated node listens.
pub(super) fn address(node: NodeId) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + node), PORT).into()
}

pub(super) fn node_at(address: SocketAddr) -> Option<NodeId> {
    let IpAddr::V4(ip) = address.ip() else { return None };
    ip.to_bits().checked_sub(FIRST_ADDRESS.to_bits()).filter(|_| address.port() == PORT)
}

/// What is left of one GSO send after loss. It crosses between threads whole, but each of its
/// datagrams arrives at its own time.
pub(super) struct Burst {
    /// When the next datagram arrives.
    arrives: u64,
    from: NodeId,
    to: NodeId,
    /// How many bottlenecks it has passed.
    passed: u16,
    /// The node whose address it bears, which a hostile sender may choose.
    source: NodeId,
    /// The actor that posted it and its number there, to break ties the same way in every run.
    serial: (NodeId, u32),
    segment_size: u16,
    omitted: u16,
    read: u32,
    /// Each datagram after its time of arrival, earliest first.
    bytes: Vec<u8>,
}

impl Burst {
    fn key(&self) -> (u64, (NodeId, u32)) {
        (self.arrives, self.serial)
    }

    pub fn to(&self) -> NodeId {
        self.to
    }

    /// When the next datagram arrives.
    pub fn arrives(&self) -> Time {
        Time::from_nanos(self.arrives)
    }

    /// The size of each datagram on the wire.
    pub fn wire_size(&self) -> usize {
        usize::from(self.segment_size + self.omitted)
    }

    fn datagram(&mut self) -> &mut [u8] {
        &mut self.bytes[self.read as usize + STAMP_BYTES..][..self.segment_size.into()]
    }

    /// Moves on to the next datagram, if there is one.
    pub fn advance(&mut self) -> bool {
        self.read += (STAMP_BYTES + usize::from(self.segment_size)) as u32;
        let stamp = self.bytes[self.read as usize..].first_chunk();
        stamp.map(|&stamp| self.arrives = u64::from_ne_bytes(stamp)).is_some()
    }

    /// Sends the next datagram on from a bottleneck that it has `left`, and says to which actor.
    pub fn forward(
        &mut self,
        left: u64,
        serial: (NodeId, u32),
        network: &Network,
        buffers: &mut Buffers,
    ) -> (usize, Self) {
        let passed = self.passed + 1;
        let leg = network.leg(self.from, self.to, passed.into());
        let arrives = left + leg.delay_ns;
        let mut bytes = buffers.take_spare();
        bytes.extend_from_slice(&arrives.to_ne_bytes());
        bytes.extend_from_slice(self.datagram());
        (actor_at(leg, self.to, network), Self { arrives, passed, serial, read: 0, bytes, ..*self })
    }
}

/// The actor at the end of a leg. The routers come after the nodes.
fn actor_at(leg: Leg, to: NodeId, network: &Network) -> usize {
    leg.bottleneck.map_or(to as usize, |index| network.nodes() + index)
}

impl Ord for Burst {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key().cmp(&other.key())
    }
}

impl PartialOrd for Burst {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Burst {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl Eq for Burst {}

/// Memory that the nodes of a shard use in turn, so that it stays in the cache.
#[derive(Default)]
pub(super) struct Buffers {
    /// What a node is about to send.
    pub outgoing: Vec<u8>,
    /// The arrival and position of each datagram that survives.
    survivors: Vec<(u64, usize)>,
    spare: Vec<Vec<u8>>,
}

impl Buffers {
    fn take_spare(&mut self) -> Vec<u8> {
        let mut bytes = self.spare.pop().unwrap_or_default();
        bytes.clear();
        bytes
    }

    /// Keeps the memory of a burst that has been read to its end.
    pub fn recycle(&mut self, spent: Burst) {
        if self.spare.len() < MAX_SPARE_BUFFERS {
            self.spare.push(spent.bytes);
        }
    }
}

pub(super) struct Port {
    node: NodeId,
    uplink: Uplink,
    downlink: Downlink,
    inbox: BinaryHeap<Reverse<Burst>>,
    /// When the inbox's first datagram leaves the downlink's queue, if it has entered it.
    handover: Option<u64>,
    /// The quiet packets that have woken nobody, each with its sender, its size on the wire and its time of arrival.
    quiet: Vec<(SocketAddr, Vec<u8>, usize, Time)>,
    bursts_sent: u32,
    digest: u64,
}

impl Port {
    pub fn new(plan: &Plan, node: NodeId) -> Self {
        Self {
            node,
            uplink: Uplink::new(plan, node),
            downlink: Downlink::new(plan, node),
            inbox: BinaryHeap::new(),
            handover: None,
            quiet: Vec::new(),
            bursts_sent: 0,
            digest: 0,
        }
    }

    /// Puts `buffers.outgoing` through the link model, datagram by datagram.
    pub fn send(
        &mut self,
        now: Time,
        transmit: &Transmit,
        as_if_from: Option<NodeId>,
        network: &Network,
        buffers: &mut Buffers,
        post: &mut Post<Burst>,
    ) {
        let Some(to) = node_at(transmit.to).filter(|&to| (to as usize) < network.nodes()) else {
            return;
        };
        let (now, size) = (now.as_nanos(), transmit.segment_size);
        let path = network.path(now, self.node, to);
        assert!(buffers.outgoing.len().is_multiple_of(size), "a burst's datagrams are of one size");

        buffers.survivors.clear();
        for start in (0..buffers.outgoing.len()).step_by(size) {
            if let Some(flight) = self.uplink.send(now, &path, size + transmit.omitted) {
                let copies = 1 + usize::from(flight.duplicated);
                buffers.survivors.extend(std::iter::repeat_n((flight.arrives, start), copies));
            }
        }
        buffers.survivors.sort_unstable();
        let Some(&(arrives, _)) = buffers.survivors.first() else { return };

        let mut bytes = buffers.take_spare();
        bytes.reserve(buffers.survivors.len() * (STAMP_BYTES + size));
        for &(arrives, start) in &buffers.survivors {
            bytes.extend_from_slice(&arrives.to_ne_bytes());
            bytes.extend_from_slice(&buffers.outgoing[start..start + size]);
        }
        self.bursts_sent = self.bursts_sent.wrapping_add(1);
        // Whatever passed the uplink is within the MTU, so the sizes fit.
        let (segment_size, omitted) = (size as u16, transmit.omitted as u16);
        let source = as_if_from.unwrap_or(self.node);
        let (from, serial) = (self.node, (self.node, self.bursts_sent));
        post.push((
            actor_at(path.first_leg(), to, network),
            Burst {
                arrives,
                from,
                to,
                passed: 0,
                source,
                serial,
                segment_size,
                omitted,
                read: 0,
                bytes,
            },
        ));
    }

    pub fn accept(&mut self, burst: Burst) {
        self.inbox.push(Reverse(burst));
    }

    /// When [`receive`](Self::receive) next has something to do.
    pub fn due(&self) -> Time {
        let next = self.handover.or(self.inbox.peek().map(|burst| burst.0.arrives));
        next.map_or(Time::MAX, Time::from_nanos)
    }

    /// Hands over each datagram that has passed the downlink by `now`, with its sender, its size on
    /// the wire and how long it has waited in the socket.
    pub fn receive(
        &mut self,
        now: Time,
        buffers: &mut Buffers,
        mut handle: impl FnMut(SocketAddr, &mut [u8], usize, Duration),
    ) {
        for (from, mut datagram, size, arrived) in self.quiet.drain(..) {
            handle(from, &mut datagram, size, now - arrived);
        }
        self.receive_while(now, buffers, |_| true, handle);
    }

    /// Keeps the quiet packets that are next for the next [`receive`](Self::receive), as a real socket does.
    pub fn set_quiet_aside(&mut self, now: Time, buffers: &mut Buffers) {
        let mut quiet = std::mem::take(&mut self.quiet);
        let is_quiet = |datagram: &[u8]| datagram.first() == Some(&QUIET);
        self.receive_while(now, buffers, is_quiet, |from, datagram, size, waited| {
            quiet.push((from, datagram.to_vec(), size, now - waited));
        });
        self.quiet = quiet;
    }

    fn receive_while(
        &mut self,
        now: Time,
        buffers: &mut Buffers,
        takes: impl Fn(&[u8]) -> bool,
        mut handle: impl FnMut(SocketAddr, &mut [u8], usize, Duration),
    ) {
        let (now, mut buffered) = (now.as_nanos(), 0);
        while let Some(mut first) = self.inbox.peek_mut().filter(|burst| burst.0.arrives <= now) {
            // The downlink's queue keeps its order, so only its head needs a time.
            let size = first.0.wire_size();
            let handover = self.handover.take();
            let handover = handover.or_else(|| self.downlink.receive(first.0.arrives, size));
            if handover.is_some_and(|handover| handover > now || !takes(first.0.datagram())) {
                self.handover = handover;
                return;
            }

            let burst = &mut first.0;
            let (source, datagram) = (address(burst.source), burst.datagram());
            if let Some(handover) = handover.filter(|_| buffered < SOCKET_BUFFER_BYTES) {
                buffered += size;
                // A sealed datagram ends in a tag, which depends on all of it.
                let tag = datagram.last_chunk().map_or(0, |&tag| u64::from_le_bytes(tag));
                self.digest = (self.digest.rotate_left(29) ^ tag ^ handover)
                    .wrapping_mul(0x9e37_79b9_7f4a_7c15);
                handle(source, datagram, size, Duration::from_nanos(now - handover));
            }
            if !burst.advance() {
                buffers.recycle(PeekMut::pop(first).0);
            }
        }
    }

    pub fn sent(&self) -> Tally {
        self.uplink.tally()
    }

    pub fn received(&self) -> Tally {
        self.downlink.tally()
    }

    /// What its two queues have done, once the run is over.
    pub fn facts(&mut self) -> Vec<Fact> {
        [self.uplink.facts(), self.downlink.facts()].concat()
    }

    /// A running hash of every datagram handed over, and its time.
    pub fn digest(&self) -> u64 {
        self.digest
    }
}
