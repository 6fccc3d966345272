//! The node's state machine. This file holds its state and its clockwork; each file beside it
//! adds one concern.
//!
//! - A block's way, in order: [`publish`] at the producer, then [`headers`], [`receive`], [`check`],
//!   [`assemble`] with [`spares`], and [`receipts`]. [`memory`] holds it meanwhile.
//! - Passing it on: [`status`] trades ranks and orders, [`order`] says whom to ask, and [`send`] fills
//!   the uplink. [`leftovers`] is for a generation that nobody has in full.
//! - Between blocks: [`neighbours`], [`adverts`], [`trust`], [`catch_up`] and [`holes`].
//! - For the operator: [`inspect`] and [`membership`].
//!
//! A `hear_*` method takes in a neighbour's frame, and one named in the past tense a job's result.

mod adverts;
mod assemble;
mod catch_up;
mod check;
mod headers;
mod holes;
mod inspect;
mod leftovers;
mod membership;
mod memory;
mod neighbours;
mod order;
mod publish;
mod receipts;
mod receive;
mod send;
mod spares;
mod status;
mod trust;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::{SmallRng, StdRng};
use rand::{RngExt, SeedableRng};
use rhizome_link::{Pacer, PeerId, Time};

pub use send::{Outgoing, Transmit};

use crate::block::Transfer;
use crate::catalogue::Catalogue;
use crate::job::{BlockId, Outcome, Task};
use crate::overlay::Overlay;
use crate::peer::{Peer, Slots};
use crate::routes::{Routes, Way};
use crate::wire::Frame;
use crate::{Config, ConfigError, Counters, Done, Event, Job, Recovered, Suite};

/// How often orders are reviewed while a block is arriving.
const REVIEW_EVERY: Duration = Duration::from_millis(5);
/// How often routes, catch-up and old blocks are seen to.
const UPKEEP_EVERY: Duration = Duration::from_millis(50);
/// The most small frames that wait to be sent.
const MAX_NOTES: usize = 1024;

/// One node of the mesh, with no sockets, threads, disk or clock.
///
/// Feed it with the `handle_*` methods and [`publish`](Mesh::publish). After each batch of those,
/// drain [`poll_transmit`](Mesh::poll_transmit), [`poll_job`](Mesh::poll_job) and
/// [`poll_event`](Mesh::poll_event), then wait for input or until
/// [`poll_timeout`](Mesh::poll_timeout).
pub struct Mesh<S: Suite> {
    config: Config,
    me: PeerId,
    overlay: Overlay,
    peers: Slots<Peer<S>>,
    ways: Slots<Way>,
    /// The last few neighbours that left for no fault of theirs, and when.
    parted: VecDeque<(PeerId, Time)>,
    /// By producer.
    routes: BTreeMap<PeerId, Routes>,
    /// The blocks in memory, by height.
    blocks: BTreeMap<u64, Transfer<S>>,
    attempts: u32,
    promised: Vec<headers::Promise>,
    catalogue: Catalogue,
    /// The height of the last live block, from which the next producers follow.
    current_height: Option<u64>,

    producing: publish::Producing<S>,
    receipts: receipts::Receipts,
    checking: check::Checking<S>,
    catching_up: catch_up::CatchingUp,
    holes: holes::Holes,
    trust: trust::Trust,
    /// The keys that are cut off, including those that are not in the roster just now.
    barred: BTreeSet<[u8; 32]>,

    uplink: Pacer,
    /// Catch-up is served within this part of the uplink.
    background: Pacer,
    /// Meters orders for what neighbours already have, which arrive at once.
    downlink: Pacer,
    notes: VecDeque<(PeerId, Vec<u8>)>,
    tasks: VecDeque<Task<S>>,
    events: VecDeque<Event>,
    gathering_until: Time,
    next_review: Time,
    next_upkeep: Time,

    /// For mixing and for breaking ties. Nothing is lost if it can be predicted.
    rng: SmallRng,
    /// For the weights of checks, which must stay secret.
    secret_rng: StdRng,
    counters: Counters,
}

impl<S: Suite> Mesh<S> {
    /// Starts a node. `seed` must be fresh and secret.
    pub fn new(
        now: Time,
        config: Config,
        recovered: Recovered,
        seed: [u8; 32],
    ) -> Result<Self, ConfigError> {
        let roster = &config.roster;
        let me = roster.find(&config.identity.key()).ok_or(ConfigError::NotInRoster)?;
        for (name, value) in [
            ("uplink_mbit", config.uplink_mbit as usize),
            ("downlink_mbit", config.downlink_mbit as usize),
            ("retain_blocks", config.retain_blocks),
        ] {
            if value == 0 {
                return Err(ConfigError::Zero(name));
            }
        }

        let mut secret_rng = StdRng::from_seed(seed);
        let mut rng = SmallRng::from_rng(&mut secret_rng);
        let uplink = u64::from(config.uplink_mbit) * 1_000_000;
        let downlink = u64::from(config.downlink_mbit) * 1_000_000;
        let bytes_in = |bits_per_s: u64, ms: u64| (bits_per_s * ms / 8000) as usize;
        let remembered: Vec<_> =
            recovered.neighbours.iter().filter_map(|key| roster.find(key)).collect();
        let overlay = Overlay::new(
            now,
            &config.identity,
            me,
            Arc::clone(roster),
            &remembered,
            uplink,
            secret_rng.random(),
        )
        .with_tuning(config.tuning.overlay);

        let mut mesh = Mesh {
            me,
            overlay,
            peers: Slots::default(),
            ways: Slots::default(),
            parted: VecDeque::new(),
            routes: BTreeMap::new(),
            blocks: BTreeMap::new(),
            attempts: 0,
            promised: Vec::new(),
            catalogue: Catalogue::new(now, &recovered, Arc::clone(roster), config.retain_blocks),
            current_height: None,
            producing: publish::Producing::default(),
            receipts: receipts::Receipts::default(),
            checking: check::Checking::default(),
            catching_up: catch_up::CatchingUp::new(now),
            holes: holes::Holes::default(),
            trust: trust::Trust::default(),
            barred: recovered.cut_offs.iter().map(|cut_off| cut_off.key).collect(),
            // A timer that fires late may be made up for, but by too little to fill a queue.
            uplink: Pacer::new(uplink, bytes_in(uplink, 3)),
            background: Pacer::new(uplink * 7 / 10, bytes_in(uplink, 3)),
            downlink: Pacer::new(downlink * 9 / 10, bytes_in(downlink, 15)),
            notes: VecDeque::new(),
            tasks: VecDeque::new(),
            events: VecDeque::new(),
            gathering_until: Time::ZERO,
            next_review: Time::MAX,
            next_upkeep: now + UPKEEP_EVERY.mul_f32(rng.random()),
            rng,
            secret_rng,
            counters: Counters::default(),
            config,
        };
        mesh.apply_roster(now);
        for (header, bytes) in recovered.unfinished {
            mesh.resume_own(now, header, bytes);
        }
        Ok(mesh)
    }

    /// Takes in one UDP datagram, which it decrypts in place.
    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, datagram: &mut [u8]) {
        if let Some((peer, number, payload)) = self.open(now, from, datagram) {
            self.handle_payload(now, peer, number, payload);
        }
    }

    /// The first half of [`handle_datagram`](Mesh::handle_datagram), for those who want to see
    /// the frames. Gives the neighbour, the packet's number and its payload.
    pub fn open<'a>(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &'a mut [u8],
    ) -> Option<(PeerId, u64, &'a [u8])> {
        let incoming = self.overlay.handle_datagram(now, from, datagram);
        self.follow_overlay(now);
        incoming.map(|incoming| (incoming.peer, incoming.number, incoming.payload))
    }

    /// The second half of [`handle_datagram`](Mesh::handle_datagram).
    pub fn handle_payload(&mut self, now: Time, peer: PeerId, number: u64, payload: &[u8]) {
        let Some(slot) = self.peers.slot_of(peer) else { return };
        if let Some(peer) = self.peers.get_mut(slot) {
            peer.inbox.saw_packet(now, number);
        }
        // Queues are bounded in frames, and IP fragments could make each forty times too long.
        let fits = payload.len() <= self.config.roster.mtu();
        let (true, Ok(frame)) = (fits, Frame::parse(payload)) else {
            self.counters.malformed_frames += 1;
            return self.note_nonsense(now, peer);
        };
        match frame {
            Frame::Piece(..) => {}
            Frame::Manifest { .. } => self.counters.manifest_bytes += payload.len() as u64,
            _ => self.counters.control_bytes += payload.len() as u64,
        }
        match frame {
            Frame::Piece(..) | Frame::Manifest { .. } => self.receive(now, slot, frame, payload),
            Frame::Status(status) => self.hear_status(now, slot, number, &status),
            Frame::Header { age, header } => self.hear_header(now, slot, age, header),
            Frame::Advert(advert) => self.hear_advert(now, slot, *advert),
            Frame::Holdings(holdings) => self.hear_holdings(now, slot, holdings),
            Frame::Receipt(receipt) => self.hear_receipt(now, peer, receipt),
            Frame::ReceiptWanted(receipt) => self.hear_receipt_wanted(now, slot, receipt),
            Frame::Ask(heights) => self.hear_ask(now, slot, &heights),
        }
    }

    /// When [`handle_timeout`](Mesh::handle_timeout) and the `poll_*` methods are next needed.
    pub fn poll_timeout(&self) -> Time {
        let timers = self.overlay.poll_timeout().min(self.next_review).min(self.next_upkeep);
        if self.blocks.is_empty() {
            return timers;
        }
        timers.min(self.next_status()).min(self.next_burst()).min(self.next_check())
    }

    /// While pieces stream in, waking for each datagram and timer costs more than the work does.
    /// Until this time a driver may leave both to pile up. The uplink is never left idle for it.
    pub fn gathering_until(&self) -> Time {
        self.gathering_until.min(self.next_burst())
    }

    /// Does whatever is due. Calling it early does no harm.
    pub fn handle_timeout(&mut self, now: Time) {
        self.overlay.handle_timeout(now);
        self.follow_overlay(now);
        if now >= self.next_upkeep {
            self.next_upkeep = now + UPKEEP_EVERY;
            self.read_links(now);
            self.keep_routes(now);
            self.replace_idler(now);
            self.review_deals(now);
            self.judge_suppliers(now);
            self.pool_leftovers(now);
            self.retire_blocks(now);
            self.trim_catalogue(now);
            self.catch_up(now);
            self.chase_receipts(now);
        }
        if now >= self.next_review {
            self.read_links(now);
            self.commit_ahead(now);
            let busy = self.review_orders(now) || self.is_committing();
            self.next_review = if busy { now + REVIEW_EVERY } else { Time::MAX };
        }
    }

    /// The next piece of work for a worker thread. Those given first matter most.
    pub fn poll_job(&mut self, now: Time) -> Option<Job<S>> {
        let task = self.tasks.pop_front().or_else(|| self.start_check(now));
        task.or_else(|| self.start_parting_check()).map(Job)
    }

    /// Takes in the result of a job.
    pub fn handle_done(&mut self, now: Time, done: Done<S>) {
        match done.0 {
            Outcome::Signed { header, bytes } => self.signed(now, header, bytes),
            Outcome::Committed { block, generation, manifest } => {
                self.committed(now, block, generation, manifest);
            }
            Outcome::Header { from, header, born, signed } => {
                self.header_checked(now, from, header, born, signed);
            }
            Outcome::Manifest { from, block, generation, found } => {
                self.manifest_checked(now, from, block, generation, found);
            }
            Outcome::Checked { senders, verdicts } => self.checked(now, &senders, verdicts),
            Outcome::Decoded { block, generation, chunk } => {
                self.decoded(now, block, generation, chunk)
            }
            Outcome::Spares { block, spares } => self.spares_made(now, block, spares),
            Outcome::Restored { block, found } => self.restored(now, block, found),
            Outcome::Hashed { block, matches } => self.hashed(now, block, matches),
        }
    }

    /// The next thing for the disk to do.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Queues a small frame. They are all repeated or asked for again, so one may be dropped.
    fn note(&mut self, peer: PeerId, frame: &Frame<'_>) {
        if self.notes.len() < MAX_NOTES {
            self.notes.push_back((peer, frame.to_vec()));
        }
    }
}

/// Finds a block in memory, unless that attempt at it is over.
fn find<S: Suite>(
    blocks: &mut BTreeMap<u64, Transfer<S>>,
    id: BlockId,
) -> Option<&mut Transfer<S>> {
    blocks.get_mut(&id.height).filter(|block| block.id == id)
}

/// The [`Supplier`](crate::supply::Supplier) for a block. A method would borrow the whole mesh.
macro_rules! supplier {
    ($mesh:ident, $now:expr, $block:expr) => {
        $crate::supply::Supplier {
            now: $now,
            tuning: &$mesh.config.tuning,
            routes: $mesh.routes.get(&$block.producer),
            uplink_bits_per_s: $mesh.overlay.uplink_rate(),
        }
    };
}
use supplier;
