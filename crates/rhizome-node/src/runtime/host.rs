//! The node's part of the packet thread: it hands the mesh's events to the disk's threads, and runs
//! the chain's rules.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rhizome_mesh::{Block, BlockName, Event, Finality, Height, Time};
use rhizome_transport::{Holdings, Host, Mesh, Publish};
use tokio::sync::{oneshot, watch};
use tracing::{debug, error, info, warn};

use super::beginnings::Beginnings;
use super::checks::Checks;
use super::denials::Denials;
use super::lookups::Lookups;
use super::objection::Objection;
use super::office::Stall;
use super::own_copies::OwnCopies;
use super::{Driver, Shared};
use crate::chain::Confirmation;
use crate::finality::Chain;
use crate::sans_io::{Note, Part, Priority, Request, Requests, StreamCall, Streams, Write};
use crate::store::{ReadError, Store};
use crate::{Asker, BlockError, NotReady, PublishError};

/// A shorter block is hashed and signed before a write ahead could begin.
const LEAST_AHEAD: usize = 128 << 10;

/// Becomes `Some` when the wait for copies is over. All who wait for one block share it.
pub type Verdict = watch::Receiver<Option<Confirmation>>;

pub struct NodeHost {
    pub shared: Arc<Shared>,
    pub own_copies: OwnCopies,
    pub lookups: Lookups,
    pub beginnings: Beginnings,
    /// Timers for callers, whose executor may have none. Each ends when its sender is dropped.
    alarms: Vec<(Time, oneshot::Sender<()>)>,
    /// The callers whose word the disk has yet to sync.
    words: Vec<oneshot::Sender<()>>,
    checks: Checks,
    denials: Denials,
    requests: Requests,
    streams: Streams,
    pub chain: Chain,
    /// What goes to a remote signer with the next block.
    asker: Arc<Mutex<Asker>>,
    objection: Objection,
    /// Why the blocks' folder could not be listed last time. Any of its files may be gone.
    pub(super) listing_error: Option<String>,
    stall: Stall,
    /// What the mesh's settings gave in the last turn.
    room_to_abandon: usize,
    /// What [`Chain::is_outdated`] said in the last turn.
    is_outdated: bool,
    /// The callers who wait for copies, of as many blocks as `chain` waits for.
    confirming: BTreeMap<BlockName, watch::Sender<Option<Confirmation>>>,
}

impl NodeHost {
    pub fn new(
        shared: Arc<Shared>,
        chain: Chain,
        asker: Arc<Mutex<Asker>>,
        objection: Objection,
    ) -> Self {
        let (own_copies, lookups, alarms, checks, denials, requests, stall, confirming) =
            Default::default();
        Self {
            shared,
            own_copies,
            lookups,
            beginnings: Beginnings::default(),
            alarms,
            words: Vec::new(),
            checks,
            denials,
            requests,
            streams: Streams::default(),
            chain,
            asker,
            objection,
            listing_error: None,
            stall,
            room_to_abandon: usize::MAX,
            is_outdated: false,
            confirming,
        }
    }

    pub fn store(&self) -> &Store {
        &self.shared.store
    }

    /// See [`Chain::confirm`].
    pub fn confirm(driver: &mut Driver, name: BlockName) -> Verdict {
        driver.host.chain.confirm(driver.now(), &mut driver.mesh, &*driver.host.shared, name);
        driver.host.confirming.entry(name).or_default().subscribe()
    }

    /// See [`Streams::feed`].
    pub fn feed(driver: &mut Driver, call: &StreamCall, part: Part) {
        let (now, Driver { host, mesh, .. }) = (driver.now(), driver);
        if host.objection.readiness().is_ok()
            && let Some(request) = host.streams.feed(now, (mesh, &mut host.chain), call, part)
        {
            host.submit(request);
        }
    }

    /// See [`Streams::end`].
    pub fn end_stream(driver: &mut Driver, id: u64) {
        if let Some(request) = driver.host.streams.end(driver.now(), &mut driver.mesh, id) {
            driver.host.submit(request);
        }
    }

    /// See [`Chain::vouch`]. `synced` is answered once the disk has the word.
    pub fn vouch(driver: &mut Driver, highest: Height, synced: oneshot::Sender<()>) {
        match driver.mesh.roster().finality() {
            Finality::Witnesses => {
                warn!(
                    highest = highest.0,
                    "taking the operator's word for what this node has signed"
                )
            }
            Finality::Host => {
                debug!(highest = highest.0, "the host has said what this key has signed")
            }
        }
        driver.host.chain.vouch(&mut driver.mesh, highest);
        driver.handle_word();
        driver.host.words.retain(|caller| !caller.is_closed());
        driver.host.words.push(synced);
        driver.host.follow_chain(driver.now(), &driver.mesh);
    }

    fn check_room(&self) -> Result<(), String> {
        if self.shared.store.has_room_to_abandon(self.room_to_abandon) {
            return Ok(());
        }
        Err("blocks that were never confirmed, and may exist only here, fill their room; fetch those that you need \
             by hash and delete their marks `blocks/*.abandoned`, or raise `retain_blocks`"
            .into())
    }

    pub(super) fn answer_words(&mut self) {
        if self.chain.is_word_synced() {
            self.words.drain(..).for_each(|caller| _ = caller.send(()));
        }
    }

    /// Drops `alarm` in the first turn after `wait`.
    pub fn set_alarm(driver: &mut Driver, wait: Duration, alarm: oneshot::Sender<()>) {
        driver.host.alarms.push((driver.now() + wait, alarm));
    }

    /// The disk has synced a block, or has refused it.
    pub fn handle_stored(driver: &mut Driver, height: Height, stored: bool) {
        driver.handle_stored(height, stored);
        if driver.host.objection.readiness().is_ok() {
            driver.host.chain.handle_stored(driver.now(), &mut driver.mesh, height);
        }
    }

    /// The disk has read a block, or has found it missing or damaged.
    pub fn handle_loaded(driver: &mut Driver, name: BlockName, block: Option<Block>) {
        if block.is_none() {
            driver.host.chain.handle_damaged(driver.now(), &driver.mesh, name);
        }
        driver.mesh.handle_loaded(driver.now(), name, block);
    }

    /// The disk has answered a load of the mesh's. The client's archive is asked for any block that the disk cannot supply.
    pub fn handle_looked_up(driver: &mut Driver, name: BlockName, read: Result<Block, ReadError>) {
        let (now, has_archive) = (driver.now(), driver.host.lookups.has_client());
        let has_failed = matches!(read, Err(ReadError::Failed(_)));
        if read.is_ok() || !(has_archive || has_failed) {
            return Self::handle_loaded(driver, name, read.ok());
        }
        driver.host.chain.handle_damaged(now, &driver.mesh, name);
        driver.mesh.handle_unread(now, name);
        if has_failed {
            driver.mesh.handle_unanswered(now, name);
        }
        if has_archive {
            driver.host.lookups.begin(now, name);
        }
    }

    /// The client's archive has answered. A block that comes late may still be of use.
    pub fn handle_archived(driver: &mut Driver, name: BlockName, block: Option<Block>) {
        if driver.host.lookups.handle_answer(driver.now(), name) || block.is_some() {
            driver.mesh.handle_archived(driver.now(), name, block);
        }
    }

    /// See [`Denials::begin`]. Returns the time to give [`why_not`](Self::why_not) afterwards.
    pub fn begin_denial(driver: &mut Driver, height: Height, done: oneshot::Sender<()>) -> Time {
        let now = driver.now();
        driver.host.denials.begin(now, &mut driver.mesh, height, done);
        now
    }

    /// Why there are no bytes for a height, unless the store has delivered it. [`BlockError::Unknown`] holds
    /// only for the time at which the members were polled, if they were.
    pub fn why_not(driver: &Driver, height: Height, polled_at: Option<Time>) -> Option<BlockError> {
        let is_absent = polled_at.map_or(Ok(()), |since| driver.mesh.is_absent(height, since));
        let readiness = driver.readiness().and(is_absent.map_err(NotReady::Mesh));
        let ledger = driver.host.store().ledger();
        if ledger.first(height.0).is_some() {
            return None;
        }
        let oldest = ledger.heights().find(|&held| held > height.0);
        Some(match readiness {
            _ if height <= Height(ledger.floor()) => BlockError::TooOld { oldest },
            // A 410 is final, so it waits until the disk has recorded that the height is closed.
            _ if driver.mesh.is_closed(height) => BlockError::Fetching,
            _ if ledger.signed(height.0).is_some()
                || driver.mesh.is_coming(driver.now(), height) =>
            {
                BlockError::Fetching
            }
            Err(NotReady::Mesh(rhizome_mesh::NotReady::Undeniable)) => BlockError::NotHere,
            Err(NotReady::Mesh(rhizome_mesh::NotReady::Pruned)) => BlockError::Forgotten,
            Err(reason) => BlockError::NotReady(reason),
            Ok(()) => BlockError::Unknown,
        })
    }

    fn submit(&self, request: Request) {
        let shared = &*self.shared;
        match request {
            Request::Write(Priority::Live, write) => shared.live.push(shared, write),
            Request::Write(Priority::CatchUp, write) => shared.catch_up.push(shared, write),
            Request::Load { name } => shared.reader.load(name),
        }
    }

    /// Does what the chain has come to need.
    fn follow_chain(&mut self, now: Time, mesh: &Mesh) {
        while let Some(save) = self.chain.poll_save(now) {
            self.submit(Request::Write(Priority::Live, Write::Chain(save)));
        }
        let was_outdated = std::mem::replace(&mut self.is_outdated, self.chain.is_outdated(mesh));
        if self.is_outdated && !was_outdated {
            match mesh.roster().finality() {
                Finality::Witnesses => error!("{}", PublishError::Outdated),
                Finality::Host => {
                    info!("signing nothing until the host calls PUT /v1/highest-signed")
                }
            }
        }
        self.answer_words();
    }

    fn answer_callers(&mut self) {
        while let Some(name) = self.chain.poll_confirmed() {
            self.shared.notes.push(Note::Confirmed(name));
        }
        while let Some(ended) = self.chain.poll_confirmation() {
            let Confirmation { height, copies, needed, .. } = ended;
            if ended.is_safe() {
                self.stall.handle_confirmed();
            } else {
                warn!(
                    height = height.0,
                    copies, needed, "too few other nodes have stored a block so far"
                );
            }
            if let Some(callers) = self.confirming.remove(&ended.name()) {
                callers.send_replace(Some(ended));
            }
        }
    }
}

impl Host for NodeHost {
    fn handle_event(&mut self, now: Time, mesh: &mut Mesh, event: Event) {
        if let Event::Message(message) = event {
            if self.objection.readiness().is_err() {
                return;
            }
            self.chain.handle_message(now, mesh, &*self.shared, &message);
            self.follow_chain(now, mesh);
            self.answer_callers();
        } else if matches!(event, Event::Chunk { offset: 0, lacking: 0, .. }) {
            // The whole block follows at once, so a write ahead would only wake a thread.
        } else if let Some(request) = self.requests.for_event(event, Bytes::len) {
            self.submit(request);
        }
    }

    fn holdings(&self) -> Holdings {
        let Shared { store, reader, own_reader, live, catch_up, .. } = &*self.shared;
        // Each of these takes a lock of its own, so none is called while the ledger's is held.
        let (damaged, reads_waiting) = (store.damaged(), reader.waiting() + own_reader.waiting());
        let (live_bytes_waiting, catch_up_bytes_waiting) =
            (live.waiting_bytes(), catch_up.waiting_bytes());
        let mut file_errors = store.file_errors();
        file_errors.extend(self.check_room().err());
        let ledger = store.ledger();
        Holdings {
            delivered: ledger.seq(),
            heights: ledger.heights().filter(|height| !damaged.contains(height)).collect(),
            damaged,
            file_errors,
            gaps: store.gaps(),
            cut_offs: ledger.cut_offs().cloned().collect(),
            reads_waiting,
            live_bytes_waiting,
            catch_up_bytes_waiting,
            unconfirmed: self.chain.unconfirmed(),
            unconfirmed_since: self.stall.since,
            outdated: self.is_outdated,
            word: self.chain.word().0,
        }
    }

    fn check_signing(
        &mut self,
        now: Time,
        mesh: &Mesh,
        call: &Publish,
    ) -> Result<(), PublishError> {
        self.objection.readiness().map_err(PublishError::NotReady)?;
        self.chain.check_signing(now, mesh, call.height, call.may_leap)?;
        *self.asker.lock() = self.chain.asker(mesh, call.height);
        self.check_room().map_err(|why| PublishError::NotReady(NotReady::Disk(why)))
    }

    fn handle_accepted(&mut self, height: Height, bytes: Bytes) {
        let len = bytes.len();
        let request = self.streams.handle_accepted(height, bytes, len);
        if len >= LEAST_AHEAD {
            self.submit(request);
        }
    }

    fn handle_unsigned(&mut self, height: Height) {
        // This must follow the write of `handle_accepted`, and so has its priority.
        self.submit(Request::Write(Priority::Live, Write::Discard { height: height.0 }));
    }

    fn handle_timeout(&mut self, now: Time, mesh: &mut Mesh) {
        self.alarms.retain(|(at, alarm)| now < *at && !alarm.is_closed());
        self.beginnings.handle_timeout(now, mesh);
        self.room_to_abandon = mesh.config().room_to_abandon();
        self.shared.notes.places.set_bounds(mesh.config());
        self.checks.handle_timeout(now, mesh, &self.shared);
        self.denials.handle_timeout(now, mesh);
        self.objection.review(mesh, &self.shared);
        self.own_copies.handle_timeout(now, &self.shared);
        while let Some(name) = self.lookups.poll_overdue(now) {
            mesh.handle_unanswered(now, name);
        }
        self.chain.handle_timeout(now, mesh);
        self.follow_chain(now, mesh);
        self.answer_callers();
        self.stall.review(now, self.chain.unconfirmed());
    }

    fn poll_timeout(&self) -> Time {
        self.chain
            .poll_timeout()
            .min(self.denials.poll_timeout())
            .min(self.beginnings.poll_timeout())
    }

    fn readiness(&self) -> Result<(), NotReady> {
        self.objection.readiness()?;
        self.shared
            .trouble()
            .or_else(|| self.listing_error.clone())
            .map_or_else(|| self.chain.readiness(), |error| Err(NotReady::Disk(error)))
    }
}

/// The transport has stopped, so the threads that serve it should.
impl Drop for NodeHost {
    fn drop(&mut self) {
        self.shared.reader.close();
        self.shared.own_reader.close();
        self.shared.live.close();
        self.shared.catch_up.close();
        self.shared.notes.close();
    }
}
