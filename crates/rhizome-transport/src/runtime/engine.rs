//! What the threads of a transport share, and how they start and end.
//!
//! Invariant: whichever thread ends first stops the rest, because a transport that lacks one would hang.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use std::{io, thread};

use parking_lot::Mutex;
use rhizome_link::{Addresses, PeerId};
use rhizome_mesh::{Done, Height, Identity, Job, MemberAddress, Ristretto, Roster};
use tokio::sync::{Semaphore, oneshot, watch};

use super::mailbox::Address;
use super::queue::Queue;
use super::traces::Traces;
use crate::{SignError, StartError, Stopped, TransportConfig};

/// More calls than this wait their turn, which bounds the queues of the threads.
const MAX_CALLS: usize = 64;

/// What the packet thread hears from the others.
pub(crate) enum Message<D> {
    Done(Done<Ristretto>),
    Signed(Done<Ristretto>),
    Unsigned(Height, SignError),
    SignerReads(rhizome_mesh::Format),
    /// What the names in a peer's entry stand for.
    Resolved(PeerId, MemberAddress, Addresses),
    Call(Call<D>),
    /// The reader has datagrams.
    Read,
    Stop,
}

type Call<D> = Box<dyn FnOnce(&mut D) + Send>;

/// `D` is what a call finds on the packet thread.
pub(crate) struct Engine<D> {
    pub identity: Identity,
    /// The mesh's roster, for those who cannot wait for the packet thread.
    pub roster: Mutex<Arc<Roster>>,
    pub packets: Address<Message<D>>,
    /// The mesh bounds its jobs.
    pub jobs: Queue<Job<Ristretto>>,
    /// What the workers have spent on jobs, in microseconds.
    pub worked_us: AtomicU64,
    /// Rung again and again while the transport is ready and somebody listens.
    pub ready: watch::Sender<()>,
    pub traces: Traces,
    calls: Semaphore,
    /// Calls to publish may wait long, and must not keep out those that would end the wait.
    calls_to_publish: Semaphore,
    threads_running: watch::Sender<usize>,
}

impl<D: 'static> Engine<D> {
    pub fn new(config: &TransportConfig, packets: Address<Message<D>>, traces: Traces) -> Self {
        Self {
            identity: config.identity.clone(),
            roster: Mutex::new(Arc::clone(&config.roster)),
            packets,
            jobs: Queue::default(),
            worked_us: AtomicU64::new(0),
            ready: watch::Sender::new(()),
            traces,
            calls: Semaphore::new(MAX_CALLS),
            calls_to_publish: Semaphore::new(MAX_CALLS),
            threads_running: watch::Sender::new(0),
        }
    }

    pub fn spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce() + Send + 'static,
    ) -> Result<(), StartError> {
        self.try_spawn(name, work).inspect_err(|_| self.end()).map_err(StartError::Threads)
    }

    /// Like [`spawn`](Self::spawn), but the transport goes on if the thread does not start.
    pub fn try_spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        self.threads_running.send_modify(|running| *running += 1);
        let engine = Arc::clone(self);
        let thread = move || {
            let _counted = Counted(engine);
            work();
        };
        let spawned = thread::Builder::new().name(name.to_owned()).spawn(thread);
        spawned.map(drop).inspect_err(|_| self.count_out())
    }

    /// Tells all threads to end.
    fn end(&self) {
        self.stop();
        self.jobs.close(|_| false);
        self.traces.close();
    }

    fn count_out(&self) {
        self.threads_running.send_modify(|running| *running -= 1);
    }

    pub async fn stopped(&self) {
        // The sender is part of the engine, so this cannot fail.
        let _ = self.threads_running.subscribe().wait_for(|&running| running == 0).await;
    }

    pub fn stop(&self) {
        self.packets.send(Message::Stop);
    }

    /// Starts an operation on the packet thread, and waits for the answer.
    pub async fn call<T: Send + 'static>(
        &self,
        begin: impl FnOnce(&mut D, oneshot::Sender<T>) + Send + 'static,
    ) -> Result<T, Stopped> {
        self.call_among(&self.calls, begin).await
    }

    /// Like [`call`](Self::call), for a block.
    pub async fn call_to_publish<T: Send + 'static>(
        &self,
        begin: impl FnOnce(&mut D, oneshot::Sender<T>) + Send + 'static,
    ) -> Result<T, Stopped> {
        self.call_among(&self.calls_to_publish, begin).await
    }

    async fn call_among<T: Send + 'static>(
        &self,
        calls: &Semaphore,
        begin: impl FnOnce(&mut D, oneshot::Sender<T>) + Send + 'static,
    ) -> Result<T, Stopped> {
        let _turn = calls.acquire().await;
        let (reply, answer) = oneshot::channel();
        self.packets.send(Message::Call(Box::new(move |driver| begin(driver, reply))));
        answer.await.map_err(|_| Stopped)
    }

    pub fn work(&self) {
        while let Ok(Some(job)) = self.jobs.pop(None) {
            let began = Instant::now();
            self.packets.send(Message::Done(job.run()));
            self.worked_us.fetch_add(began.elapsed().as_micros() as u64, Ordering::Relaxed);
        }
    }
}

/// One running thread, which is counted out even if it panics.
struct Counted<D: 'static>(Arc<Engine<D>>);

impl<D: 'static> Drop for Counted<D> {
    fn drop(&mut self) {
        self.0.end();
        self.0.count_out();
    }
}
