//! What every host runs: the socket, the packet thread and the workers.
//!
//! A [`Node`](crate::Node) adds a disk to it, and a [`Transport`](crate::Transport) only memory.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use std::{io, thread};

use parking_lot::Mutex;
use rhizome_link::Time;
use rhizome_mesh::{
    Block, BlockHash, BlockName, Done, Job, Mesh, PublicKey, Recovered, Ristretto, Roster,
};
use tokio::sync::{Semaphore, oneshot, watch};

use super::OnDrop;
use super::driver::{Driver, Reply};
use super::mailbox::{Address, mailbox};
use super::queue::Queue;
use super::socket::Socket;
use super::traces::Traces;
use crate::sans_io::{Outcome, Publish, Repeat, Request};
use crate::{Config, FetchError, PublishError, Published, StartError, Stopped};

/// More calls than this wait their turn, which bounds the queues of the threads.
pub const MAX_CALLS: usize = 64;

/// Where a host keeps blocks. No method may block.
pub trait Storage: Send + Sync + Sized + 'static {
    /// Whether a stored block survives a loss of power.
    const IS_DURABLE: bool;

    fn engine(&self) -> &Engine<Self>;

    /// Takes work from the packet thread, which hears of the result by a [`Message`].
    fn submit(&self, request: Request);

    /// The hash of a block that is recorded as signed and not yet delivered.
    fn signed_hash(&self, _height: u64) -> Option<BlockHash> {
        None
    }

    /// Why blocks are not being stored, if they are not.
    fn trouble(&self) -> Option<String> {
        None
    }

    /// The packet thread has ended, so the threads that serve it should.
    fn close_queues(&self);

    /// The last thread has ended.
    fn release(&self) {}
}

/// What the packet thread hears from the others.
pub enum Message<S: Storage> {
    Done(Done<Ristretto>),
    Saved { height: u64, result: io::Result<()> },
    Stored { height: u64, stored: bool },
    Loaded { name: BlockName, block: Option<Block> },
    Lifted { key: PublicKey },
    Repeat(Repeat, Reply),
    Publish(Publish, Reply),
    Ask(Question<S>),
    Stop,
}

type Question<S> = Box<dyn FnOnce(&mut Driver<S>) + Send>;

pub struct Engine<S: Storage> {
    /// The mesh's roster, for those who cannot wait for the packet thread.
    pub roster: Mutex<Arc<Roster>>,
    pub packets: Address<Message<S>>,
    /// The mesh bounds its jobs.
    pub jobs: Queue<Job<Ristretto>>,
    /// What the workers have spent on jobs, in microseconds.
    pub worked_us: AtomicU64,
    /// Rung again and again while the node is ready and somebody listens.
    pub ready: watch::Sender<()>,
    pub traces: Traces,
    calls: Semaphore,
    threads_running: watch::Sender<usize>,
}

impl<S: Storage> Engine<S> {
    /// Binds the socket, and starts the packet thread and the workers around a host's `storage`.
    /// The traces of late blocks go to `trace_dir`.
    pub fn start(
        config: &Config,
        recovered: Recovered,
        trace_dir: Option<PathBuf>,
        storage: impl FnOnce(Self) -> S,
    ) -> Result<Arc<S>, StartError> {
        let listen = config.listen;
        let socket = Socket::bind(listen).map_err(|error| StartError::Listen(listen, error))?;
        rhizome_mesh::prepare_parity();
        let for_mesh = rhizome_mesh::Config { is_durable: S::IS_DURABLE, ..config.for_mesh() };
        let mut mesh = Mesh::new(Time::ZERO, for_mesh, recovered, rand::random())?;
        config.judge.iter().for_each(|judge| mesh.set_judge(Arc::clone(judge)));
        let (packets, mailbox) = mailbox().map_err(StartError::Threads)?;
        let shared = Arc::new(storage(Self {
            roster: Mutex::new(Arc::clone(&config.roster)),
            packets,
            jobs: Queue::default(),
            worked_us: AtomicU64::new(0),
            ready: watch::Sender::new(()),
            traces: Traces::new(mesh.recorder().clone(), trace_dir),
            calls: Semaphore::new(MAX_CALLS),
            threads_running: watch::Sender::new(0),
        }));
        let driver = Driver::new(shared.clone(), config.identity.key(), mesh, socket);
        spawn(&shared, "packets", move |shared| {
            // Also when it panics: the other threads serve this one, and end after it.
            let _close = OnDrop(|| {
                shared.engine().jobs.close(|_| false);
                shared.engine().traces.close();
                shared.close_queues();
            });
            driver.run(mailbox);
        })?;
        for _ in 0..config.workers {
            spawn(&shared, "worker", |shared| shared.engine().work())?;
        }
        spawn(&shared, "traces", |shared| shared.engine().traces.run())?;
        Ok(shared)
    }

    pub fn stop(&self) {
        self.packets.send(Message::Stop);
    }

    pub async fn ended(&self) {
        // The sender is part of `self`, so this cannot fail.
        let _ = self.threads_running.subscribe().wait_for(|&running| running == 0).await;
    }

    pub async fn await_ready(&self) -> Result<(), Stopped> {
        let mut ready = self.ready.subscribe();
        tokio::select! {
            _ = ready.changed() => Ok(()),
            () = self.ended() => Err(Stopped),
        }
    }

    /// Has the packet thread, which alone owns the mesh, answer a question.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Driver<S>) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let _turn = self.calls.acquire().await;
        let (reply, answer) = oneshot::channel();
        self.tell(move |driver| drop(reply.send(question(driver))));
        answer.await.map_err(|_| Stopped)
    }

    /// The same with no answer, for what takes the packet thread no longer than it took to send.
    pub fn tell(&self, order: impl FnOnce(&mut Driver<S>) + Send + 'static) {
        self.packets.send(Message::Ask(Box::new(order)));
    }

    /// Returns once the block is saved and on its way.
    pub async fn sign(&self, call: Publish) -> Result<Published, PublishError> {
        let (height, size, bytes) = (call.height, call.bytes.len(), call.bytes.clone());
        let _turn = self.calls.acquire().await;
        let (reply, answer) = oneshot::channel();
        self.packets.send(Message::Publish(call, reply));
        match answer.await.map_err(|_| Stopped)?? {
            Outcome::Signed { hash } => Ok(Published { height, hash, size, is_new: true }),
            Outcome::Taken { hash } if BlockHash::of(&bytes) == hash => {
                let (reply, answer) = oneshot::channel();
                self.packets.send(Message::Repeat(Repeat { height, hash, bytes }, reply));
                answer.await.map_err(|_| Stopped)??;
                Ok(Published { height, hash, size, is_new: false })
            }
            Outcome::Taken { hash } => Err(PublishError::Conflict { hash }),
        }
    }

    pub async fn fetch(&self, name: BlockName) -> Result<Block, FetchError> {
        let answer = self.ask(move |driver| driver.fetch(name)).await?;
        answer.await.map_err(|_| Stopped)?.ok_or(FetchError::NotFound)
    }

    fn work(&self) {
        while let Ok(Some(job)) = self.jobs.pop(None) {
            let began = Instant::now();
            self.packets.send(Message::Done(job.run()));
            self.worked_us.fetch_add(began.elapsed().as_micros() as u64, Ordering::Relaxed);
        }
    }
}

/// A node that lacks one of its threads would hang, so whichever ends first stops the rest.
pub fn spawn<S: Storage>(
    shared: &Arc<S>,
    name: &str,
    work: impl FnOnce(&S) + Send + 'static,
) -> Result<(), StartError> {
    shared.engine().threads_running.send_modify(|running| *running += 1);
    let (shared, at_end) = (shared.clone(), shared.clone());
    let ending = OnDrop(move || {
        at_end.engine().stop();
        at_end.engine().threads_running.send_modify(|running| {
            *running -= 1;
            if *running == 0 {
                at_end.release();
            }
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
