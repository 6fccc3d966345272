//! The packet thread's socket, and the two threads that take over its work under a [flow](super::flow).
//!
//! They start with the first flow, so a node that never has one never has them. See `journal/flow.md`.

use std::sync::Arc;

use rhizome_link::Time;
use rhizome_net::Socket;
use tracing::debug;

use super::engine::{Engine, Message};
use super::flow::Flow;
use super::inlet::Inlet;
use super::outlet::Outlet;
use crate::Mesh;
use crate::config::cores;

/// With fewer cores, the packet thread and the workers fill them all.
const CORES_FOR_THREADS: usize = 4;

pub(super) struct Wire {
    pub inlet: Arc<Inlet>,
    outlet: Arc<Outlet>,
    cores: usize,
    flow: Flow,
    has_threads: bool,
}

impl Wire {
    pub fn new(mut socket: Socket) -> Self {
        if let Err(error) = socket.add_quiet_queue() {
            debug!(%error, "every keepalive will wake the packet thread");
        }
        Self {
            outlet: Arc::new(Outlet::new(socket.sender())),
            inlet: Arc::new(Inlet::new(socket)),
            cores: cores(),
            flow: Flow::default(),
            has_threads: false,
        }
    }

    /// The node's cores, while it has a flow. A single core has nobody to share one with.
    pub fn flow_cores(&self) -> Option<usize> {
        (self.cores > 1 && self.flow.is_on()).then_some(self.cores)
    }

    /// Call this in each turn. The last of the `datagrams` arrived `at` that time.
    pub fn record_received(&mut self, at: Time, datagrams: usize, mesh: &Mesh) {
        self.flow.inward.record(at, datagrams);
        if self.has_threads {
            self.inlet.set_keyring(self.flow.inward.is_heavy().then(|| mesh.overlay().keyring()));
        }
    }

    /// Starts the reader and the sender, if they are needed for the first time.
    pub fn start_threads<D: 'static>(&mut self, engine: &Arc<Engine<D>>) {
        if self.has_threads || self.cores < CORES_FOR_THREADS || !self.flow.is_on() {
            return;
        }
        let (inlet, outlet) = (Arc::clone(&self.inlet), Arc::clone(&self.outlet));
        let packets = engine.packets.clone();
        self.has_threads = engine.try_spawn("sender", move || outlet.run()).is_ok()
            && engine
                .try_spawn("reader", move || inlet.run(|| packets.send(Message::Read)))
                .is_ok();
        if !self.has_threads {
            debug!("the system gives no more threads, so the packet thread keeps the socket");
            self.cores = CORES_FOR_THREADS - 1;
        }
    }

    /// Sends every datagram that the mesh has ready at `now`.
    pub fn transmit(&mut self, now: Time, mesh: &mut Mesh) {
        let datagrams = if self.has_threads && self.flow.is_on() {
            self.outlet.hand_over(now, mesh)
        } else {
            self.outlet.send(now, mesh)
        };
        self.flow.outward.record(now, datagrams);
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        self.inlet.close();
        self.outlet.close();
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::time::Duration;

    use bytes::Bytes;
    use rand::Rng;
    use tokio::time::timeout;

    use super::*;
    use crate::sans_io::{Load, Threshold};
    use crate::{Driver, Event, Identity, Member, Roster, Schedule, Transport, TransportConfig};

    /// Gives the node cores, and a flow for some milliseconds after each few runs of datagrams.
    fn flicker<H: crate::Host>(driver: &mut Driver<H>) {
        let ms = Duration::from_millis;
        let threshold = Threshold { datagram_time: ms(1), max_lag: ms(100), linger: ms(5) };
        driver.wire.cores = CORES_FOR_THREADS;
        driver.wire.flow = Flow { inward: Load::above(threshold), outward: Load::above(threshold) };
    }

    #[tokio::test]
    async fn blocks_arrive_whole_while_flows_come_and_go_and_the_threads_end_with_the_node() {
        let (subnet, port) = (rand::random(), rand::random_range(20_000..30_000));
        let address = |index: usize| SocketAddr::from(([127, 120, subnet, index as u8 + 11], port));
        let identity = |index: usize| Identity::from_secret([index as u8; 32]);
        let mut members = vec![Member::producer(&identity(0), address(0), 1500).unwrap()];
        members.extend([1, 2].map(|index| Member::relay(&identity(index), address(index))));
        let roster = Roster::new("flow", 1500, 4 << 20, Schedule::Any, members).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let start = |index: usize| {
            let config = TransportConfig::new(identity(index), roster.clone());
            let cut_off_file = folder.path().join(index.to_string());
            Transport::start(TransportConfig { cut_off_file, ..config })
        };
        let mut nodes = [0, 1, 2].map(|index| start(index).unwrap());
        let story = async {
            for (node, _) in &nodes {
                node.ready().await.unwrap();
                node.ask(flicker).await.unwrap();
            }
            for height in 1..=3 {
                let mut block = vec![0; 4 << 20];
                rand::rng().fill_bytes(&mut block);
                let block = Bytes::from(block);
                nodes[0].0.publish(height, "", block.clone()).await.unwrap();
                for (_, events) in &mut nodes[1..] {
                    let delivered = loop {
                        if let Event::Delivered(delivered) = events.next().await.unwrap() {
                            break delivered;
                        }
                    };
                    assert!(delivered.bytes() == block);
                }
            }
            for (index, (node, _)) in nodes.iter().enumerate() {
                let look = |driver: &mut Driver<_>| {
                    let forged =
                        driver.mesh.overlay().counters().dropped(rhizome_link::Dropped::Forged);
                    (driver.wire.has_threads, forged, driver.mesh.counters().bad_pieces)
                };
                assert_eq!(node.ask(look).await.unwrap(), (true, 0, 0));
                node.stop().await;
                std::net::UdpSocket::bind(address(index)).unwrap();
            }
        };
        timeout(Duration::from_secs(120), story).await.unwrap();
    }
}
