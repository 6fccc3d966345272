//! Puts the link model between real processes on one machine, without root.
//!
//! The shaper owns every address in the roster, and each node listens somewhere else. What a node
//! sends to a peer's roster address arrives here, waits as long as the model says, and goes on to
//! the peer from the *sender's* roster address. So each socket sees all that is meant for one node,
//! and a thread that owns some sockets holds those packets from start to finish. Threads meet only
//! at the senders' uplinks, once for each run of datagrams, and at shared bottlenecks.

mod lateness;
mod shard;

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use quinn_udp::UdpSocketState;

pub use self::lateness::Lateness;
use self::shard::Shard;
use crate::lock;
use crate::network::{Downlink, Network, Queue, Tally, Uplink};
use crate::plan::{NodeId, Plan};
use crate::record::Fact;

/// What each socket asks for. The kernel grants no more than `net.core.rmem_max`.
const SOCKET_BUFFER: usize = 4 << 20;
/// How many nodes' downlinks one thread keeps full with time to spare.
const NODES_PER_THREAD: usize = 5;
/// The nodes need the other cores.
const CORES_PER_THREAD: usize = 4;

/// Begins a datagram that is to bear another node's address. No datagram of the protocol does.
const SPOOFED: u8 = 0xff;

/// What a lab peer sends for a datagram to arrive as if `source` had sent it. It still takes the
/// sender's own uplink and path.
pub fn spoofed(source: NodeId, datagram: &[u8]) -> Vec<u8> {
    [&[SPOOFED][..], &source.to_le_bytes(), datagram].concat()
}

/// The source that a datagram asks for, and what is to be sent.
fn unwrap_spoofed(datagram: &[u8], nodes: usize) -> Option<(NodeId, &[u8])> {
    let (source, rest) = datagram.strip_prefix(&[SPOOFED])?.split_first_chunk()?;
    let source = NodeId::from_le_bytes(*source);
    ((source as usize) < nodes && !rest.is_empty()).then_some((source, rest))
}

/// A node's two addresses.
#[derive(Clone, Copy, Debug)]
pub struct Addresses {
    /// Where its peers believe it is.
    pub roster: SocketAddr,
    /// Where it really listens, and sends from.
    pub listen: SocketAddr,
}

/// A running shaper. Dropping it stops its threads.
pub struct Shaper {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    start: Instant,
    network: Network,
    single_datagrams: bool,
    ports: Vec<Port>,
    bottlenecks: Vec<Mutex<Queue>>,
    by_listen_address: HashMap<SocketAddr, NodeId>,
    lateness: Mutex<Lateness>,
    stop: AtomicBool,
}

/// One node's attachment to the network.
struct Port {
    socket: UdpSocket,
    udp: UdpSocketState,
    listen: SocketAddr,
    uplink: Mutex<Uplink>,
    downlink: Mutex<Downlink>,
}

impl Shaper {
    /// Binds the roster addresses and starts to carry packets. `start` is the plan's time zero.
    pub fn start(plan: &Plan, addresses: &[Addresses], start: Instant) -> io::Result<Self> {
        let mut ports = Vec::new();
        for (node, addresses) in plan.ids().zip(addresses) {
            let socket = UdpSocket::bind(addresses.roster)?;
            let udp = UdpSocketState::new((&socket).into())?;
            udp.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER)?;
            udp.set_send_buffer_size((&socket).into(), SOCKET_BUFFER)?;
            // Each thread comes upon a sender's packets in its own time.
            let uplink = Uplink::new(plan, node).out_of_order().into();
            let downlink = Downlink::new(plan, node).into();
            ports.push(Port { socket, udp, listen: addresses.listen, uplink, downlink });
        }
        let shared = Arc::new(Shared {
            start,
            network: Network::new(plan),
            single_datagrams: plan.single_datagrams,
            by_listen_address: ports.iter().map(|port| port.listen).zip(0..).collect(),
            ports,
            bottlenecks: (0..plan.bottlenecks.len())
                .map(|index| Queue::shared(plan, index).out_of_order().into())
                .collect(),
            lateness: Mutex::default(),
            stop: AtomicBool::new(false),
        });

        let cores = thread::available_parallelism()?.get();
        // A call for each datagram is about three times the work.
        let work = if plan.single_datagrams { 3 } else { 1 };
        let wanted = (work * addresses.len()).div_ceil(NODES_PER_THREAD);
        let threads = wanted.min((work * cores).div_ceil(CORES_PER_THREAD));
        let mut shaper = Self { shared, threads: Vec::new() };
        for first in 0..threads {
            let shared = Arc::clone(&shaper.shared);
            let nodes = (first as NodeId..shared.ports.len() as NodeId).step_by(threads);
            let run = move || Shard::new(&shared, nodes).run();
            shaper.threads.push(thread::Builder::new().name("shaper".into()).spawn(run)?);
        }
        Ok(shaper)
    }

    /// What a node has sent and received so far.
    pub fn traffic(&self, node: NodeId) -> (Tally, Tally) {
        let port = &self.shared.ports[node as usize];
        (lock(&port.uplink).tally(), lock(&port.downlink).tally())
    }

    /// What every queue has done, once the run is over.
    pub fn queue_facts(&self) -> Vec<Fact> {
        let Shared { ports, bottlenecks, .. } = &*self.shared;
        let own = |port: &Port| [lock(&port.uplink).facts(), lock(&port.downlink).facts()].concat();
        ports
            .iter()
            .flat_map(own)
            .chain(bottlenecks.iter().flat_map(|bottleneck| lock(bottleneck).facts()))
            .collect()
    }

    /// How late the shaper has been since the last call.
    pub fn take_lateness(&self) -> Lateness {
        std::mem::take(&mut lock(&self.shared.lateness))
    }
}

impl Drop for Shaper {
    fn drop(&mut self) {
        self.shared.stop.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            // A thread that panicked has already said so.
            thread.join().ok();
        }
    }
}
