//! The threads of a node, and what they share.
//!
//! ```text
//!                 workers (check, decode, commit)
//!                          ^ |
//!                    jobs  | |  results
//!                          | v           -->  live writer      -->
//! UDP socket  <-->  packet thread        -->  catch-up writer  -->  store  -->  clients
//!                   (owns the mesh)      -->  notes            -->
//!                                        -->  reader           <--
//! ```
//!
//! The packet thread never waits for the disk or a worker: everything comes back to it as a
//! [`Message`]. It runs brief jobs itself, within an [`Allowance`](rhizome_mesh::Allowance).

mod backlog;
mod confirming;
mod driver;
mod engine;
mod fetching;
mod mailbox;
mod notes;
mod queue;
mod reader;
mod resolver;
mod socket;
mod traces;
mod writer;

use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rhizome_mesh::BlockHash;
use tracing::info;

pub use self::driver::Driver;
pub use self::engine::{Engine, MAX_CALLS, Message, Storage, spawn};
use self::notes::Notes;
pub use self::queue::Queue;
pub use self::reader::Read;
pub use self::socket::{SmallBuffers, SocketCounters, UnreachableMembers, kernel_drops};
use self::writer::{Writer, Writes};
use crate::sans_io::{Priority, Request};
use crate::store::{Directory, Disk, Header, Label, RECORDS_KEPT, Store};
use crate::{Config, StartError};

/// A write that takes this long has missed its block's deadline twice over.
const STUCK_AFTER: Duration = Duration::from_secs(3);

/// An engine with a data directory.
pub struct Shared {
    pub engine: Engine<Shared>,
    pub store: Store,
    pub live: Writer,
    pub catch_up: Writer,
    pub notes: Notes,
    writes: Writes,
    /// The mesh bounds its loads, and the handle its reads.
    pub reads: Queue<Read>,
    /// Why the last block could not be stored, if it could not.
    disk_error: Mutex<Option<String>>,
    /// The last thread to end gives it up, so that a node can start again while old handles remain.
    directory_lock: Mutex<Option<File>>,
}

impl Storage for Shared {
    const IS_DURABLE: bool = true;

    fn engine(&self) -> &Engine<Self> {
        &self.engine
    }

    fn submit(&self, request: Request) {
        match request {
            Request::Write(Priority::Live, write) => self.live.push(self, write),
            Request::Write(Priority::CatchUp, write) => self.catch_up.push(self, write),
            Request::Load { name } => self.reads.push(Read::ForMesh { name }),
        }
    }

    fn signed_hash(&self, height: u64) -> Option<BlockHash> {
        self.store.ledger().signed(height).map(|header| header.hash)
    }

    fn trouble(&self) -> Option<String> {
        let waited = self.writes.longest_wait();
        if waited >= STUCK_AFTER {
            return Some(format!("the disk has not answered for {} s", waited.as_secs()));
        }
        self.disk_error.lock().clone()
    }

    fn close_queues(&self) {
        self.reads.close(|_| false);
        self.live.close();
        self.catch_up.close();
        self.notes.close();
    }

    fn release(&self) {
        self.directory_lock.lock().take();
    }
}

pub fn start<D: Disk + 'static>(
    config: Config,
    wrap: impl FnOnce(Directory) -> D,
) -> Result<Arc<Shared>, StartError> {
    let Config { identity, roster, data_dir, listen, .. } = &config;
    let key = identity.key();
    let unusable = |error| StartError::DataDir(data_dir.clone(), error);
    let (directory, lock) = Directory::lock(data_dir).map_err(unusable)?;
    let label = Label::new(roster.network_id(), key);
    let (store, found) =
        Store::open(wrap(directory), label, RECORDS_KEPT, rand::random()).map_err(unusable)?;
    info!(
        %key,
        network = roster.network(),
        %listen,
        held = found.held.len(),
        lost = found.lost.len(),
        unfinished = found.unfinished.len(),
        "starting"
    );

    let unchecked = found.held.iter().map(Header::name).collect();
    let recovered = store.ledger().recover(found);
    let shared =
        Engine::start(&config, recovered, Some(data_dir.join("traces")), |engine| Shared {
            engine,
            store,
            live: Writer::default(),
            catch_up: Writer::default(),
            notes: Notes::default(),
            writes: Writes::default(),
            reads: Queue::default(),
            disk_error: Mutex::default(),
            directory_lock: Mutex::new(Some(lock)),
        })?;
    spawn(&shared, "write-live", |shared| shared.live.run(shared))?;
    spawn(&shared, "write-catch-up", |shared| shared.catch_up.run(shared))?;
    spawn(&shared, "write-notes", |shared| shared.notes.run(shared))?;
    spawn(&shared, "read", |shared| reader::run(shared, unchecked))?;
    Ok(shared)
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}
