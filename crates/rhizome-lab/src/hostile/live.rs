//! A lab peer on a real socket. It keeps its blocks in memory, and has no API.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, IoSliceMut, Write};
use std::net::UdpSocket;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use quinn_udp::{RecvMeta, UdpSocketState};
use rhizome_mesh::{Block, Done, Event, Job, Origin, Recovered, Ristretto, Time, Transmit};
use rhizome_node::sans_io::{Chain, Ledger};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{Part, Peer};
use crate::plan::NodeId;
use crate::record::Record;
use crate::recorder::Clock;
use crate::{lock, shaper};

const SOCKET_BUFFER: usize = 4 << 20;
const MAX_RUN_BYTES: usize = 65_000;
/// The most receives between two turns at everything else.
const READS: usize = 64;
/// How soon it looks for a worker's result.
const WORKER_POLL: Duration = Duration::from_micros(300);

struct Live {
    peer: Peer<Ristretto>,
    chain: Chain,
    socket: UdpSocket,
    udp: UdpSocketState,
    start: Instant,
    blocks: BTreeMap<u64, Block>,
    retain_blocks: usize,
}

/// Plays a part with a node's settings until the process is ended, and writes what it testifies to
/// as records, a line at a time.
pub fn run_live(
    node: &rhizome_node::Config,
    part: &Part,
    mut testimony: impl Write,
) -> io::Result<Infallible> {
    rhizome_codec::prepare_parity();
    let peer = Peer::new(
        Time::ZERO,
        node.for_transport().for_mesh(),
        // It claims a disk, so that it is a witness as any other member is.
        Recovered { origin: Origin::Own, ..Recovered::default() },
        rand::random(),
        part,
    );
    let socket = UdpSocket::bind(node.listen)?;
    let udp = UdpSocketState::new((&socket).into())?;
    udp.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER)?;
    udp.set_send_buffer_size((&socket).into(), SOCKET_BUFFER)?;
    let mut live = Live {
        peer: peer.map_err(io::Error::other)?,
        chain: Chain::new(
            &node.for_transport().for_mesh(),
            rand::random(),
            &Ledger::default(),
            &[],
        ),
        socket,
        udp,
        start: Instant::now(),
        blocks: BTreeMap::new(),
        retain_blocks: node.retain_blocks,
    };

    let (jobs, queue) = mpsc::channel();
    let results = start_workers(node.workers, queue);
    let (clock, mut running) = (Clock::start(), 0);
    let (mut incoming, mut outgoing) = (vec![0; 1 << 16], Vec::new());
    loop {
        live.receive(&mut incoming);
        let now = live.now();
        for done in results.try_iter() {
            running -= 1;
            live.peer.handle_done(now, done);
        }
        live.peer.handle_timeout(now);
        live.store(now);
        while let Some(job) = live.peer.poll_job(now) {
            running += 1;
            jobs.send(job).map_err(|_| io::Error::other("the workers have died"))?;
        }
        while let Some((transmit, as_if_from)) = live.peer.poll_transmit(now, &mut outgoing) {
            live.send(transmit, as_if_from, &outgoing);
        }
        while let Some((at, fact)) = live.peer.poll_testimony() {
            let record = Record { at_us: clock.micros(live.start + (at - Time::ZERO)), fact };
            // In one write, because the file is read while it grows.
            testimony.write_all((serde_json::to_string(&record)? + "\n").as_bytes())?;
        }
        let wait = live.peer.poll_timeout() - live.now();
        live.wait(if running > 0 { wait.min(WORKER_POLL) } else { wait });
    }
}

fn start_workers(count: usize, queue: Receiver<Job<Ristretto>>) -> Receiver<Done<Ristretto>> {
    let (queue, (sender, results)) = (Arc::new(Mutex::new(queue)), mpsc::channel());
    for _ in 0..count {
        let (queue, sender) = (Arc::clone(&queue), sender.clone());
        let jobs = std::iter::from_fn(move || lock(&queue).recv().ok());
        thread::spawn(move || jobs.map(Job::run).try_for_each(|done| sender.send(done).ok()));
    }
    results
}

impl Live {
    fn now(&self) -> Time {
        Time::ZERO + self.start.elapsed()
    }

    fn receive(&mut self, buffer: &mut [u8]) {
        for _ in 0..READS {
            let (slots, mut runs) = (&mut [IoSliceMut::new(buffer)], [RecvMeta::default()]);
            let Ok(1) = self.udp.recv((&self.socket).into(), slots, &mut runs) else { return };
            let (now, [run]) = (self.now(), runs);
            // A witness that is short of CPU must not hold its own delay against the sender.
            let waited = run.timestamp.and_then(|at| (UNIX_EPOCH + at).elapsed().ok());
            for datagram in buffer[..run.len].chunks_mut(run.stride.max(1)) {
                self.peer.handle_datagram(now, waited.unwrap_or_default(), run.addr, datagram);
            }
        }
    }

    /// What the kernel refuses is lost, like any other packet.
    fn send(&self, transmit: Transmit, as_if_from: Option<NodeId>, datagrams: &[u8]) {
        let size = transmit.segment_size;
        if let Some(source) = as_if_from {
            for datagram in datagrams.chunks(size) {
                self.socket.send_to(&shaper::spoofed(source, datagram), transmit.to).ok();
            }
            return;
        }
        let most = self.udp.max_gso_segments().min(MAX_RUN_BYTES / size).max(1);
        for contents in datagrams.chunks(most * size) {
            let (destination, segment_size) = (transmit.to, Some(size));
            let run = quinn_udp::Transmit {
                destination,
                ecn: None,
                contents,
                segment_size,
                src_ip: None,
            };
            self.udp.try_send((&self.socket).into(), &run).ok();
        }
    }

    fn store(&mut self, now: Time) {
        while let Some(event) = self.peer.poll_event() {
            match event {
                Event::Signed { header, .. } => self.peer.handle_saved(now, header.height(), true),
                Event::Complete { block, .. } => {
                    let height = block.header.height();
                    self.blocks.insert(height.0, block);
                    if self.blocks.len() > self.retain_blocks {
                        self.blocks.pop_first();
                    }
                    self.peer.handle_stored(now, height, true);
                }
                Event::Rival(block) => self.peer.handle_rival_stored(now, block.name(), true),
                Event::Epoch(_) => self.peer.handle_epoch_saved(now, true),
                Event::Load { name } => {
                    self.peer.handle_loaded(now, name, self.blocks.get(&name.height.0).cloned());
                }
                // It has no disk, and gives receipts all the same.
                Event::Message(message) => {
                    self.chain.handle_message(now, &mut self.peer, &Ledger::default(), &message);
                }
                _ => {}
            }
        }
        while let Some(save) = self.chain.poll_save(now) {
            self.chain.handle_saved(now, &mut self.peer, &Ledger::default(), (save, true));
        }
    }

    /// Until a datagram comes, or for less than a second.
    fn wait(&self, patience: Duration) {
        let timeout = Timespec { tv_sec: 0, tv_nsec: patience.subsec_nanos().into() };
        poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&timeout)).ok();
    }
}
