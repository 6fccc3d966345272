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
mod fetching;
mod mailbox;
mod notes;
mod queue;
mod reader;
mod resolver;
mod socket;
mod writer;

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use rhizome_link::Time;
use rhizome_mesh::{Block, BlockName, Done, Job, Mesh, PublicKey, Ristretto, Roster};
use tokio::sync::watch;
use tracing::info;

pub use self::driver::Driver;
use self::driver::Reply;
use self::mailbox::{Address, mailbox};
use self::notes::Notes;
use self::queue::Queue;
pub use self::reader::Read;
use self::socket::Socket;
pub use self::socket::{SmallBuffers, SocketCounters, UnreachableMembers, kernel_drops};
use self::writer::{Writer, Writes};
use crate::sans_io::{Publish, Repeat};
use crate::store::{Directory, Disk, Header, Label, RECORDS_KEPT, Store};
use crate::{Config, StartError};

/// A write that takes this long has missed its block's deadline twice over.
const STUCK_AFTER: Duration = Duration::from_secs(3);

/// What the packet thread hears from the others.
pub enum Message {
    Done(Done<Ristretto>),
    Saved { height: u64, result: io::Result<()> },
    Stored { height: u64, stored: bool },
    Loaded { name: BlockName, block: Option<Block> },
    Lifted { key: PublicKey },
    Repeat(Repeat, Reply),
    Publish(Publish, Reply),
    Ask(Box<dyn FnOnce(&mut Driver) + Send>),
    Stop,
}

pub struct Shared {
    pub store: Store,
    /// The mesh's roster, for those who cannot wait for the packet thread.
    pub roster: Mutex<Arc<Roster>>,
    pub packets: Address<Message>,
    pub live: Writer,
    pub catch_up: Writer,
    pub notes: Notes,
    writes: Writes,
    /// The mesh bounds its jobs and loads, and the handle its reads.
    pub jobs: Queue<Job<Ristretto>>,
    /// What the workers have spent on jobs, in microseconds.
    pub worked_us: AtomicU64,
    pub reads: Queue<Read>,
    /// Why the last block could not be stored, if it could not.
    disk_error: Mutex<Option<String>>,
    /// Rung again and again while the node is ready and somebody listens.
    pub ready: watch::Sender<()>,
    threads_running: watch::Sender<usize>,
    /// The last thread to end gives it up, so that a node can start again while old handles remain.
    directory_lock: Mutex<Option<File>>,
}

impl Shared {
    pub fn stop(&self) {
        self.packets.send(Message::Stop);
    }

    pub async fn ended(&self) {
        // The sender is part of `self`, so this cannot fail.
        let _ = self.threads_running.subscribe().wait_for(|&running| running == 0).await;
    }

    /// Why blocks are not being stored, if they are not.
    fn disk_trouble(&self) -> Option<String> {
        let waited = self.writes.longest_wait();
        if waited >= STUCK_AFTER {
            return Some(format!("the disk has not answered for {} s", waited.as_secs()));
        }
        self.disk_error.lock().clone()
    }

    fn close_queues(&self) {
        self.jobs.close(|_| false);
        self.reads.close(|_| false);
        self.live.close();
        self.catch_up.close();
        self.notes.close();
    }
}

pub fn start<D: Disk + 'static>(
    config: Config,
    wrap: impl FnOnce(Directory) -> D,
) -> Result<Arc<Shared>, StartError> {
    let mesh_config = config.for_mesh();
    let Config { identity, roster, data_dir, listen, .. } = config;
    let key = identity.key();
    let unusable = |error| StartError::DataDir(data_dir.clone(), error);
    let (directory, lock) = Directory::lock(&data_dir).map_err(unusable)?;
    let label = Label::new(roster.network_id(), key);
    let (store, found) =
        Store::open(wrap(directory), label, RECORDS_KEPT, rand::random()).map_err(unusable)?;
    let socket = Socket::bind(listen).map_err(|error| StartError::Listen(listen, error))?;
    info!(
        key = %key,
        network = roster.network(),
        %listen,
        held = found.held.len(),
        lost = found.lost.len(),
        unfinished = found.unfinished.len(),
        "starting"
    );

    let unchecked = found.held.iter().map(Header::name).collect();
    rhizome_mesh::prepare_parity();
    let recovered = store.ledger().recover(found);
    let mut mesh = Mesh::new(Time::ZERO, mesh_config, recovered, rand::random())?;
    config.judge.iter().for_each(|judge| mesh.set_judge(Arc::clone(judge)));

    let (packets, mailbox) = mailbox().map_err(StartError::Threads)?;
    let shared = Arc::new(Shared {
        store,
        roster: Mutex::new(roster),
        packets,
        live: Writer::default(),
        catch_up: Writer::default(),
        notes: Notes::default(),
        writes: Writes::default(),
        jobs: Queue::default(),
        worked_us: AtomicU64::new(0),
        reads: Queue::default(),
        disk_error: Mutex::default(),
        ready: watch::Sender::new(()),
        threads_running: watch::Sender::new(0),
        directory_lock: Mutex::new(Some(lock)),
    });
    let driver = Driver::new(shared.clone(), key, mesh, socket);
    spawn(&shared, "packets", move |shared| {
        // Also when it panics: the other threads serve this one, and end after it.
        let _close = OnDrop(|| shared.close_queues());
        driver.run(mailbox);
    })?;
    spawn(&shared, "write-live", |shared| shared.live.run(shared))?;
    spawn(&shared, "write-catch-up", |shared| shared.catch_up.run(shared))?;
    spawn(&shared, "write-notes", |shared| shared.notes.run(shared))?;
    spawn(&shared, "read", |shared| reader::run(shared, unchecked))?;
    for _ in 0..config.workers {
        spawn(&shared, "worker", |shared| {
            while let Ok(Some(job)) = shared.jobs.pop(None) {
                let began = Instant::now();
                shared.packets.send(Message::Done(job.run()));
                shared.worked_us.fetch_add(began.elapsed().as_micros() as u64, Ordering::Relaxed);
            }
        })?;
    }
    Ok(shared)
}

/// A node that lacks one of its threads would hang, so whichever ends first stops the rest.
fn spawn(
    shared: &Arc<Shared>,
    name: &str,
    work: impl FnOnce(&Shared) + Send + 'static,
) -> Result<(), StartError> {
    shared.threads_running.send_modify(|running| *running += 1);
    let (shared, at_end) = (shared.clone(), shared.clone());
    let ending = OnDrop(move || {
        at_end.stop();
        at_end.threads_running.send_modify(|running| {
            *running -= 1;
            at_end.directory_lock.lock().take_if(|_| *running == 0);
        });
    });
    let thread = move || {
        let _ending = ending;
        work(&shared);
    };
    thread::Builder::new()
        .name(name.to_owned())
        .spawn(thread)
        .map(drop)
        .map_err(StartError::Threads)
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}
