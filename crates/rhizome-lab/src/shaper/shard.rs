//! One thread of the shaper, and the packets on their way to its nodes.
//!
//! While there is traffic the thread works in ticks, and sleeps through whatever arrives between
//! them. That costs no accuracy, because the kernel stamps each datagram as it is sent. Each tick
//! hands over what is due by half a tick from now, so that errors fall on both sides, in as few
//! calls as there are senders. With single datagrams, ticks are shorter and each datagram takes a
//! call, so that nodes wake as often as behind a real network.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io::IoSliceMut;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, SystemTime};

use quinn_udp::{RecvMeta, Transmit};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::Shared;
use crate::lock;
use crate::network::{IP_OVERHEAD, Leg, nanos};
use crate::plan::NodeId;

const TICK_NS: u64 = 1_000_000;
const SINGLE_DATAGRAMS_TICK_NS: u64 = 200_000;
/// How long an idle thread may take to notice that it should stop.
const IDLE_NS: u64 = 100_000_000;
/// The most that one receive or send carries, when the kernel keeps a run of datagrams together.
const MAX_RUN_BYTES: usize = 65_535 - 28;
const RUNS_PER_READ: usize = 16;
/// A flood to one node must not keep a thread from its other work.
const READS_PER_TICK: usize = 16;
/// An older stamp means that the wall clock has been set.
const MAX_STAMP_AGE: Duration = Duration::from_secs(1);

/// One datagram. The order of the fields is the order of packets.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due: u64,
    /// The node whose address it bears.
    from: NodeId,
    /// Counts the packets to its receiver, since a policer lets many go at the same instant.
    number: u64,
    /// The node whose path it takes.
    sender: NodeId,
    /// How many bottlenecks it has passed, and the one at which it is due.
    passed: usize,
    bottleneck: Option<usize>,
    bytes: Vec<u8>,
}

/// What is on its way to one node. The senders' caps and the longest delay bound it.
struct Inbound {
    node: NodeId,
    packets: u64,
    /// When the last datagram was sent. Each read compares two clocks, and its error must not reorder.
    last_sent: u64,
    /// Due at a bottleneck or at the node's downlink.
    flying: BinaryHeap<Reverse<Packet>>,
    /// Due at the node itself.
    queued: VecDeque<Packet>,
}

pub(super) struct Shard<'a> {
    shared: &'a Shared,
    tick_ns: u64,
    inbound: Vec<Inbound>,
    sockets: Vec<PollFd<'a>>,
    /// The buffers of packets that are gone, since fresh memory costs a page fault.
    spare: Vec<Vec<u8>>,
    incoming: Vec<u8>,
    outgoing: Vec<u8>,
    due: Vec<Packet>,
}

impl<'a> Shard<'a> {
    pub(super) fn new(shared: &'a Shared, nodes: impl Iterator<Item = NodeId> + Clone) -> Self {
        let socket = |node| PollFd::new(&shared.ports[node as usize].socket, PollFlags::IN);
        let inbound = |node| Inbound {
            node,
            packets: 0,
            last_sent: 0,
            flying: BinaryHeap::new(),
            queued: VecDeque::new(),
        };
        Self {
            shared,
            tick_ns: if shared.single_datagrams { SINGLE_DATAGRAMS_TICK_NS } else { TICK_NS },
            sockets: nodes.clone().map(socket).collect(),
            inbound: nodes.map(inbound).collect(),
            spare: Vec::new(),
            incoming: vec![0; RUNS_PER_READ * MAX_RUN_BYTES],
            outgoing: Vec::new(),
            due: Vec::new(),
        }
    }

    pub(super) fn run(mut self) {
        while !self.shared.stop.load(Ordering::Relaxed) {
            let waiting = self.inbound.iter().flat_map(|inbound| {
                inbound
                    .flying
                    .peek()
                    .map(|first| &first.0)
                    .into_iter()
                    .chain(inbound.queued.front())
            });
            let next_due = waiting.map(|packet| packet.due).min().unwrap_or(u64::MAX);
            let patience = next_due.saturating_sub(self.now() + self.tick_ns / 2).min(IDLE_NS);
            // If a signal interrupts this, the tick is merely early.
            poll(&mut self.sockets, Some(&Timespec { tv_sec: 0, tv_nsec: patience as _ })).ok();

            let tick = self.now();
            for index in 0..self.inbound.len() {
                if !self.sockets[index].revents().is_empty() {
                    self.take_in(index);
                }
                self.hand_over(index);
            }
            thread::sleep(Duration::from_nanos((tick + self.tick_ns).saturating_sub(self.now())));
        }
    }

    fn now(&self) -> u64 {
        nanos(self.shared.start.elapsed())
    }

    /// Reads what has been sent to one node, and puts it through its senders' uplinks.
    fn take_in(&mut self, index: usize) {
        let Self { shared, inbound, spare, incoming, .. } = self;
        let inbound = &mut inbound[index];
        let port = &shared.ports[inbound.node as usize];
        let mut buffers: Vec<_> = incoming.chunks_mut(MAX_RUN_BYTES).map(IoSliceMut::new).collect();
        let mut runs = [RecvMeta::default(); RUNS_PER_READ];
        for _ in 0..READS_PER_TICK {
            let Ok(count) = port.udp.recv((&port.socket).into(), &mut buffers, &mut runs) else {
                return;
            };
            let (now, wall) =
                (shared.start.elapsed(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
            for (run, buffer) in runs[..count].iter().zip(&buffers) {
                let Some(&sender) = shared.by_listen_address.get(&run.addr) else { continue };
                let age = run
                    .timestamp
                    .map(|stamp| wall.saturating_sub(stamp))
                    .filter(|age| *age < MAX_STAMP_AGE);
                let sent =
                    nanos(now.saturating_sub(age.unwrap_or_default())).max(inbound.last_sent);
                inbound.last_sent = sent;
                let path = shared.network.path(sent, sender, inbound.node);
                let mut uplink = lock(&shared.ports[sender as usize].uplink);
                for datagram in buffer[..run.len].chunks(run.stride.max(1)) {
                    let spoofed = super::unwrap_spoofed(datagram, shared.ports.len());
                    let (from, datagram) = spoofed.unwrap_or((sender, datagram));
                    let Some(flight) = uplink.send(sent, &path, datagram.len()) else { continue };
                    for _ in 0..=usize::from(flight.duplicated) {
                        let mut bytes = spare.pop().unwrap_or_default();
                        datagram.clone_into(&mut bytes);
                        inbound.packets += 1;
                        inbound.flying.push(Reverse(Packet {
                            due: flight.arrives,
                            from,
                            number: inbound.packets,
                            sender,
                            passed: 0,
                            bottleneck: path.first_leg().bottleneck,
                            bytes,
                        }));
                    }
                }
            }
            if count < RUNS_PER_READ {
                return;
            }
        }
    }

    /// Puts what has arrived through a bottleneck or one node's downlink, and sends on what has
    /// come out of the downlink.
    fn hand_over(&mut self, index: usize) {
        let horizon = self.now() + self.tick_ns / 2;
        let Inbound { node, flying, queued, .. } = &mut self.inbound[index];
        let port = &self.shared.ports[*node as usize];
        let mut downlink = lock(&port.downlink);
        while flying.peek().is_some_and(|first| first.0.due <= horizon)
            && let Some(Reverse(packet)) = flying.pop()
        {
            let Packet { due, sender, passed, bottleneck, .. } = packet;
            let size = packet.bytes.len();
            let left = match bottleneck {
                Some(index) => lock(&self.shared.bottlenecks[index]).pass(due, size + IP_OVERHEAD),
                None => downlink.receive(due, size),
            };
            match (left, bottleneck) {
                (Some(left), Some(_)) => {
                    let passed = passed + 1;
                    let Leg { delay_ns, bottleneck } =
                        self.shared.network.leg(sender, *node, passed);
                    flying.push(Reverse(Packet {
                        due: left + delay_ns,
                        passed,
                        bottleneck,
                        ..packet
                    }));
                }
                (Some(due), None) => queued.push_back(Packet { due, ..packet }),
                (None, _) => self.spare.push(packet.bytes),
            }
        }
        drop(downlink);
        self.due.extend(queued.drain(..queued.partition_point(|packet| packet.due <= horizon)));
        if self.due.is_empty() {
            return;
        }

        // A stable sort, so each link keeps its order.
        self.due.sort_by_key(|packet| packet.from);
        let (mut sends, mut unsent) = (0, 0);
        let mut rest = self.due.as_slice();
        while let Some(first) = rest.first() {
            let source = &self.shared.ports[first.from as usize];
            let most = if self.shared.single_datagrams { 1 } else { source.udp.max_gso_segments() };
            let run;
            (run, rest) = rest.split_at(run_length(rest, most));
            self.outgoing.clear();
            run.iter().for_each(|packet| self.outgoing.extend_from_slice(&packet.bytes));
            let transmit = Transmit {
                destination: port.listen,
                ecn: None,
                contents: &self.outgoing,
                segment_size: (run.len() > 1).then_some(first.bytes.len()),
                src_ip: None,
            };
            sends += 1;
            if source.udp.try_send((&source.socket).into(), &transmit).is_err() {
                unsent += run.len() as u64;
            }
        }

        let now = self.now();
        let mut lateness = lock(&self.shared.lateness);
        lateness.sends += sends;
        lateness.unsent += unsent;
        for packet in self.due.drain(..) {
            lateness.note(now.saturating_sub(packet.due));
            self.spare.push(packet.bytes);
        }
    }
}

/// How many of the first packets one call can send: one sender's, of one size, but for a shorter
/// last one.
fn run_length(packets: &[Packet], max_segments: usize) -> usize {
    let (from, size) = (packets[0].from, packets[0].bytes.len());
    let most = max_segments.min(MAX_RUN_BYTES / size).min(packets.len()).max(1);
    let equal = packets[..most]
        .iter()
        .take_while(|next| next.from == from && next.bytes.len() == size)
        .count();
    equal
        + usize::from(
            equal < most && packets[equal].from == from && packets[equal].bytes.len() < size,
        )
}
