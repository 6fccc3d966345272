//! Reads one node's stream of deliveries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use super::Shared;
use super::api::{Api, Event};
use super::inspect::{self, Seen};
use crate::lock;
use crate::plan::{Disputes, NodeId, time_to_decide};
use crate::record::{Fact, Hash};

const RECONNECT: Duration = Duration::from_millis(50);
/// The stream has no end, so the last reading stops after this long.
const AUDIT: Duration = Duration::from_millis(1200);
/// Fetching a block from every node is real work, so it waits until the block has most likely
/// arrived everywhere and the next has not yet come. The nodes then take turns.
const FETCH_DELAY: Duration = Duration::from_millis(1100);
const FETCH_TURN: Duration = Duration::from_millis(25);
const FETCH_TURNS: u64 = 16;
const HEIGHTS_REMEMBERED: usize = 256;

/// What the two threads of one node share.
pub(super) struct Follower {
    pub(super) shared: Arc<Shared>,
    pub(super) node: NodeId,
    pub(super) api: Api,
    disputes: Disputes,
    /// Every height that the node has delivered, on any of its disks.
    pub(super) delivered: Mutex<BTreeSet<u64>>,
    /// The heights to fetch, and when.
    pub(super) fetches: Mutex<BTreeMap<u64, Instant>>,
    /// The blocks of disputed heights, with when to ask for each by hash unless that has been done.
    pub(super) disputed: Mutex<BTreeMap<(u64, Hash), Option<Instant>>>,
    pub(super) seen: Mutex<Seen>,
    /// The last cursor that the node gave. Whoever holds the lock may write down events.
    cursor: Mutex<Option<String>>,
}

impl Follower {
    pub(super) fn new(shared: Arc<Shared>, node: NodeId, api: Api, disputes: Disputes) -> Self {
        Self {
            shared,
            node,
            api,
            disputes,
            delivered: Mutex::default(),
            fetches: Mutex::default(),
            disputed: Mutex::default(),
            seen: Mutex::default(),
            cursor: Mutex::default(),
        }
    }

    pub(super) fn has_fetches(&self) -> bool {
        !lock(&self.fetches).is_empty() || lock(&self.disputed).values().any(Option::is_some)
    }

    pub(super) fn follow(&self) {
        let mut has_run = false;
        while !self.shared.is_finished() {
            has_run |= self.read(has_run, None).is_some();
            thread::sleep(RECONNECT);
        }
    }

    /// Reads everything once more, to show that nothing seen earlier has been lost.
    pub(super) fn audit(&self) {
        inspect::look_round(self);
        self.read(false, Some(AUDIT));
    }

    /// Reads the log from its oldest record. Only the audit has a `limit`, and only it goes on once
    /// the run is over.
    fn read(&self, is_back: bool, limit: Option<Duration>) -> Option<()> {
        let may_write =
            || Some(lock(&self.cursor)).filter(|_| limit.is_some() || !self.shared.is_finished());
        let last_cursor = lock(&self.cursor).clone();
        let cursor_refused = last_cursor.map_or(Some(false), |cursor| self.api.refuses(&cursor))?;
        let opened = Instant::now();
        let events = self.api.deliveries(limit)?;
        let mut cursor = may_write()?;
        cursor.take_if(|_| cursor_refused);
        // Not before the last event of the reading that this one takes over from, nor before the
        // node had started.
        let opened = if limit.is_some() { opened } else { Instant::now() };
        self.shared.note_at(opened, Fact::LogOpened { node: self.node, cursor_refused });
        drop(cursor);
        if is_back {
            // What a node says of an old block before it has caught up is part of the test.
            *lock(&self.fetches) = BTreeMap::from([(1, Instant::now())]);
        }

        let node = self.node;
        for event in events {
            let mut last_cursor = may_write()?;
            match event {
                Ok(Event::Delivered { cursor, seq, height, size, hash }) => {
                    lock(&self.delivered).insert(height);
                    self.shared.note(Fact::Delivered { node, seq, height, size, hash });
                    self.plan_fetch(height);
                    *last_cursor = Some(cursor);
                }
                Ok(Event::Gap { cursor, from, to }) => {
                    self.shared.note(Fact::Gap { node, from, to });
                    *last_cursor = Some(cursor);
                }
                Ok(Event::Disputed { cursor, height, hashes }) => {
                    self.shared.note(Fact::Disputed { node, height, hashes });
                    let due = Instant::now() + time_to_decide(node, height);
                    for hash in hashes.into_iter().filter(|_| self.disputes == Disputes::Fetch) {
                        lock(&self.disputed).entry((height, hash)).or_insert(Some(due));
                    }
                    *last_cursor = Some(cursor);
                }
                // A node that is killed may leave an event unfinished.
                Err(error) if error.is_eof() => {}
                Err(error) => self
                    .shared
                    .note(Fact::Warning { text: format!("node {node} sent a bad event: {error}") }),
            }
        }
        Some(())
    }

    fn plan_fetch(&self, height: u64) {
        let mut first_seen = lock(&self.shared.first_seen);
        let first = *first_seen.entry(height).or_insert_with(Instant::now);
        if first_seen.len() > HEIGHTS_REMEMBERED {
            first_seen.pop_first();
        }
        // One turn's nodes are asked at once, to catch a block that is announced before it can be
        // read.
        let due = match u64::from(self.node).wrapping_add(height) % FETCH_TURNS {
            0 => first,
            turn => first + FETCH_DELAY + FETCH_TURN * turn as u32,
        };
        lock(&self.fetches).insert(height, due);
    }
}
