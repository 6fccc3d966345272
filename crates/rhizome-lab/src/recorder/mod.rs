//! An ordinary client of the HTTP API that writes down what it sends and gets back.
//!
//! For each node one thread does nothing but read the stream of deliveries, so that its times are
//! exact. Another, at low priority, fetches and hashes the blocks and reads the node's list of
//! peers.

mod api;
mod clock;
mod follow;
mod inspect;
mod paced;
mod publish;
mod votes;

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

pub use self::api::Api;
pub use self::clock::Clock;
use self::follow::Follower;
use crate::lock;
use crate::plan::{BlockPlan, Disputes, NodeId};
use crate::position::Reports;
use crate::record::{Fact, Record};
use crate::votes::Heard;
use rhizome_mesh::PublicKey;

const POSITION_POLL: Duration = Duration::from_millis(20);
const RETELL_EVERY: Duration = Duration::from_millis(500);

/// Follows some nodes and publishes through some.
pub struct Recorder {
    shared: Arc<Shared>,
    records: Receiver<Record>,
    followers: Vec<Arc<Follower>>,
    heard: Vec<(NodeId, Arc<Mutex<Heard>>)>,
}

struct Shared {
    clock: Clock,
    sink: Sender<Record>,
    keys: Vec<PublicKey>,
    /// Each key's place in the roster.
    ids: HashMap<PublicKey, NodeId>,
    /// When the newest heights were first seen on any node.
    first_seen: Mutex<BTreeMap<u64, Instant>>,
    /// How many blocks are still to be published.
    unpublished: AtomicUsize,
    /// By producer and height: when each unanswered call began, and its record if it stays so.
    calls_under_way: Mutex<BTreeMap<(NodeId, u64), (Instant, Fact)>>,
    finished: AtomicBool,
}

impl Recorder {
    /// A recorder for the network that has these keys in its roster.
    pub fn new(clock: Clock, keys: impl IntoIterator<Item = PublicKey>) -> Self {
        let (sink, records) = mpsc::channel();
        let keys = Vec::from_iter(keys);
        let shared = Shared {
            clock,
            sink,
            ids: keys.iter().copied().zip(0..).collect(),
            keys,
            first_seen: Mutex::default(),
            unpublished: AtomicUsize::new(0),
            calls_under_way: Mutex::default(),
            finished: AtomicBool::new(false),
        };
        Self { shared: Arc::new(shared), records, followers: Vec::new(), heard: Vec::new() }
    }

    /// Follows a node from now on, through all its restarts. It need not be running yet.
    pub fn follow(&mut self, node: NodeId, api: Api, disputes: Disputes) {
        let follower = Arc::new(Follower::new(Arc::clone(&self.shared), node, api, disputes));
        let (reader, inspector) = (Arc::clone(&follower), Arc::clone(&follower));
        thread::spawn(move || reader.follow());
        thread::spawn(move || inspect::run(&inspector));
        self.followers.push(follower);
    }

    /// Publishes one producer's blocks, each at its time after `start`, trying again while the
    /// producer is away.
    pub fn publish(&self, api: Api, blocks: Vec<BlockPlan>, seed: u64, start: Instant) {
        let shared = Arc::clone(&self.shared);
        shared.unpublished.fetch_add(blocks.len(), Ordering::Relaxed);
        thread::spawn(move || publish::run(&shared, &api, &blocks, seed, start));
    }

    /// Tells a node the position whenever that moves, and now and then in case it has restarted.
    pub fn give_position(&self, api: Api, position: impl Fn() -> u64 + Send + 'static) {
        let shared = Arc::clone(&self.shared);
        thread::spawn(move || {
            let (mut told, mut reports) = (None, Reports::default());
            while !shared.is_finished() {
                let height = position();
                if told.is_none_or(|(last, at): (_, Instant)| {
                    last < height || at.elapsed() > RETELL_EVERY
                }) {
                    api.set_position(reports.first_of_batch(height), height);
                    told = Some((height, Instant::now()));
                }
                thread::sleep(POSITION_POLL);
            }
        });
    }

    /// Tells a node the leaders of the first `blocks`, as many as are `named`. It does so again and again, in case the node
    /// has lost its disk.
    pub fn give_leaders(
        &self,
        api: Api,
        blocks: &[BlockPlan],
        named: impl Fn() -> usize + Send + 'static,
    ) {
        let shared = Arc::clone(&self.shared);
        let leaders =
            Vec::from_iter(blocks.iter().map_while(|block| shared.key_of(block.producer)));
        thread::spawn(move || {
            while !shared.is_finished() {
                api.set_leaders(&leaders[..named()]);
                thread::sleep(RETELL_EVERY);
            }
        });
    }

    /// Adds a fact that the caller knows, as of now.
    pub fn note(&self, fact: Fact) {
        self.shared.note(fact);
    }

    /// The next record, if one comes in time.
    pub fn next(&self, patience: Duration) -> Option<Record> {
        self.records.recv_timeout(patience).ok()
    }

    /// Whether some block is still to be published.
    pub fn is_publishing(&self) -> bool {
        self.shared.unpublished.load(Ordering::Acquire) > 0
    }

    /// Whether some of a node's deliveries are still to be fetched.
    pub fn is_fetching(&self, node: NodeId) -> bool {
        self.followers.iter().any(|follower| follower.node == node && follower.has_fetches())
    }

    /// Reads the logs and peers of the nodes that are `running` one last time, and gives the
    /// remaining records.
    pub fn finish(&self, running: impl Fn(NodeId) -> bool) -> Vec<Record> {
        self.shared.finished.store(true, Ordering::Release);
        thread::scope(|scope| {
            for follower in self.followers.iter().filter(|follower| running(follower.node)) {
                scope.spawn(|| follower.audit());
            }
        });
        // Their blocks may have been delivered, and would then seem to have come from nowhere.
        for (began, fact) in std::mem::take(&mut *lock(&self.shared.calls_under_way)).into_values()
        {
            self.shared.note_at(began, fact);
        }
        self.records.try_iter().collect()
    }

    /// Asks each node that is `running` for every block that it has delivered, and gives the
    /// records. Call it once the run has ended, so that the work counts towards no figure.
    pub fn read_back(self, running: impl Fn(NodeId) -> bool) -> Vec<Record> {
        thread::scope(|scope| {
            for follower in self.followers.iter().filter(|follower| running(follower.node)) {
                let heights = std::mem::take(&mut *lock(&follower.delivered));
                scope.spawn(|| {
                    heights.into_iter().for_each(|height| inspect::fetch(follower, height))
                });
            }
        });
        self.records.try_iter().collect()
    }
}

impl Drop for Recorder {
    /// The threads end when next they wake; those that read a stream, when their node next speaks
    /// or stops.
    fn drop(&mut self) {
        self.shared.finished.store(true, Ordering::Release);
    }
}

impl Shared {
    fn note(&self, fact: Fact) {
        self.note_at(Instant::now(), fact);
    }

    fn note_at(&self, at: Instant, fact: Fact) {
        // Nobody listens once the run is over.
        self.sink.send(Record { at_us: self.clock.micros(at), fact }).ok();
    }

    fn key_of(&self, node: NodeId) -> Option<PublicKey> {
        self.keys.get(node as usize).copied()
    }

    fn is_finished(&self) -> bool {
        self.finished.load(Ordering::Acquire)
    }
}
