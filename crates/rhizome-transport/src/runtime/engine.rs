//! What the threads of a transport share, and how they start and end.
//!
//! Invariant: whichever thread ends first stops the rest, because a transport that lacks one would hang.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Instant;

use parking_lot::Mutex;
use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};
use rhizome_link::Time;
use rhizome_mesh::{Done, Identity, Job, Recovered, Ristretto, Roster};
use rhizome_net::Socket;
use tokio::sync::{Semaphore, oneshot, watch};

use super::driver::Driver;
use super::mailbox::{Address, Mailbox, mailbox};
use super::queue::Queue;
use super::traces::Traces;
use crate::signer::Signing;
use crate::{ConfigError, Host, Mesh, Signer, StartError, Stopped, Transport, TransportConfig};

/// More calls than this wait their turn, which bounds the queues of the threads.
const MAX_CALLS: usize = 64;

/// What the packet thread hears from the others.
#[expect(clippy::large_enum_variant, reason = "nearly all messages are results of jobs")]
pub(crate) enum Message<H: Host> {
    Done(Done<Ristretto>),
    Call(Call<H>),
    Stop,
}

type Call<H> = Box<dyn FnOnce(&mut Driver<H>) + Send>;

pub(crate) struct Engine<H: Host> {
    pub identity: Identity,
    /// The mesh's roster, for those who cannot wait for the packet thread.
    pub roster: Mutex<Arc<Roster>>,
    pub packets: Address<Message<H>>,
    /// The mesh bounds its jobs.
    pub jobs: Queue<Job<Ristretto>>,
    /// What the workers have spent on jobs, in microseconds.
    pub worked_us: AtomicU64,
    /// Rung again and again while the transport is ready and somebody listens.
    pub ready: watch::Sender<()>,
    pub traces: Traces,
    calls: Semaphore,
    threads_running: watch::Sender<usize>,
}

/// A transport that has its socket, and waits for its [`Host`].
pub struct Bound<H: Host> {
    engine: Arc<Engine<H>>,
    mesh: Mesh,
    socket: Socket,
    mailbox: Mailbox<Message<H>>,
    workers: usize,
    signer: Option<Arc<dyn Signer>>,
}

/// The way to a transport's packet thread, for its host's threads. It does not keep the transport running.
pub struct Remote<H: Host>(Arc<Engine<H>>);

impl<H: Host> Bound<H> {
    /// Binds the UDP socket. `recovered` is what the host has kept from its last run.
    pub fn new(config: &TransportConfig, recovered: Recovered) -> Result<Self, StartError> {
        config.check()?;
        let listen = config.listen_address();
        let mut socket = Socket::bind(listen).map_err(|error| StartError::Listen(listen, error))?;
        if !config.offload {
            socket.disable_offload();
        }
        rhizome_mesh::prepare_parity();
        let mut mesh = Mesh::new(Time::ZERO, config.for_mesh(), recovered, rand::random())
            .map_err(ConfigError::from)?;
        // The thread's own generator would keep its key.
        mesh.set_entropy(&UnwrapErr(SysRng).random());
        mesh.watch_for_twins(rand::random());
        if socket.has_offload() {
            mesh.enable_offload();
        }
        if let Some(judge) = &config.judge {
            mesh.set_judge(Arc::clone(judge));
        }
        let (packets, mailbox) = mailbox().map_err(StartError::Threads)?;
        let engine = Arc::new(Engine {
            identity: config.identity.clone(),
            roster: Mutex::new(Arc::clone(&config.roster)),
            packets,
            jobs: Queue::default(),
            worked_us: AtomicU64::new(0),
            ready: watch::Sender::new(()),
            traces: Traces::new(mesh.recorder().clone(), config.trace_dir.clone()),
            calls: Semaphore::new(MAX_CALLS),
            threads_running: watch::Sender::new(0),
        });
        Ok(Self {
            engine,
            mesh,
            socket,
            mailbox,
            workers: config.worker_count(),
            signer: config.signer.clone(),
        })
    }

    /// What the host needs in order to answer.
    pub fn remote(&self) -> Remote<H> {
        Remote::new(Arc::clone(&self.engine))
    }

    /// Starts the packet thread and the workers, and begins to look for neighbours.
    pub fn start(self, host: H) -> Result<Transport<H>, StartError> {
        let (remote, Self { engine, mesh, socket, mailbox, workers, signer }) =
            (self.remote(), self);
        let signing = Signing::start(remote.clone(), signer)?;
        let driver = Driver::new(Arc::clone(&engine), mesh, host, signing, socket);
        remote.spawn("packets", move || driver.run(mailbox))?;
        for _ in 0..workers {
            let engine = Arc::clone(&engine);
            remote.spawn("worker", move || engine.work())?;
        }
        let transport = Transport::new(Arc::clone(&engine));
        remote.spawn("traces", move || engine.traces.run()).map(|()| transport)
    }
}

impl<H: Host> Remote<H> {
    pub(crate) fn new(engine: Arc<Engine<H>>) -> Self {
        Self(engine)
    }

    /// Runs a brief order on the packet thread. Nothing happens if the transport has stopped.
    pub fn tell(&self, order: impl FnOnce(&mut Driver<H>) + Send + 'static) {
        self.0.packets.send(Message::Call(Box::new(order)));
    }

    /// Starts a thread that the transport cannot do without. The thread must end once the host is
    /// dropped, and the transport stops when the thread ends.
    pub fn spawn(
        &self,
        name: &str,
        work: impl FnOnce() + Send + 'static,
    ) -> Result<(), StartError> {
        self.0.threads_running.send_modify(|running| *running += 1);
        let counted = Counted(Arc::clone(&self.0));
        let thread = move || {
            let _counted = counted;
            work();
        };
        let spawned = thread::Builder::new().name(name.to_owned()).spawn(thread);
        spawned.map(drop).map_err(StartError::Threads)
    }

    /// Stops the transport, without waiting.
    pub fn stop(&self) {
        self.0.stop();
    }

    /// Waits until every thread has ended.
    pub async fn stopped(&self) {
        // The sender is part of the engine, so this cannot fail.
        let _ = self.0.threads_running.subscribe().wait_for(|&running| running == 0).await;
    }
}

impl<H: Host> Clone for Remote<H> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<H: Host> Engine<H> {
    pub fn stop(&self) {
        self.packets.send(Message::Stop);
    }

    /// Starts an operation on the packet thread, and waits for the answer.
    pub async fn call<T: Send + 'static>(
        &self,
        begin: impl FnOnce(&mut Driver<H>, oneshot::Sender<T>) + Send + 'static,
    ) -> Result<T, Stopped> {
        let _turn = self.calls.acquire().await;
        let (reply, answer) = oneshot::channel();
        self.packets.send(Message::Call(Box::new(move |driver| begin(driver, reply))));
        answer.await.map_err(|_| Stopped)
    }

    fn work(&self) {
        while let Ok(Some(job)) = self.jobs.pop(None) {
            let began = Instant::now();
            self.packets.send(Message::Done(job.run()));
            self.worked_us.fetch_add(began.elapsed().as_micros() as u64, Ordering::Relaxed);
        }
    }
}

/// One running thread, which is counted out even if it panics.
struct Counted<H: Host>(Arc<Engine<H>>);

impl<H: Host> Drop for Counted<H> {
    fn drop(&mut self) {
        self.0.stop();
        self.0.jobs.close(|_| false);
        self.0.traces.close();
        self.0.threads_running.send_modify(|running| *running -= 1);
    }
}
