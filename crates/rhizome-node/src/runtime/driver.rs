//! The packet thread: a [`Dispatcher`] with a real clock, socket and workers, and a host's storage.

use std::ops::ControlFlow;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use rhizome_link::Time;
use rhizome_mesh::{
    Allowance, Block, BlockHash, BlockName, Confirmation, Done, Fetched, Job, Mesh, PublicKey,
    Ristretto,
};
use tokio::sync::oneshot;

use super::confirming::{Confirming, Verdict};
use super::fetching::Fetching;
use super::mailbox::Mailbox;
use super::resolver::Resolver;
use super::socket::Socket;
use super::{Message, Shared, Storage};
use crate::sans_io::{Dispatcher, Host, Outcome, Request, Vitals};
use crate::store::Store;
use crate::{BlockError, NotReady, PublishError};

pub type Reply = oneshot::Sender<Result<Outcome, PublishError>>;

pub struct Driver<S: Storage = Shared> {
    pub shared: Arc<S>,
    pub key: PublicKey,
    pub mesh: Mesh<Ristretto>,
    pub socket: Socket,
    pub resolver: Resolver,
    pub started: Instant,
    /// Why the last roster was refused, if it was.
    pub roster_error: Option<String>,
    dispatcher: Dispatcher<Reply>,
    confirming: Confirming,
    fetching: Fetching,
    /// Room for the datagrams that are being sent.
    out: Vec<u8>,
}

impl<S: Storage> Driver<S> {
    pub fn new(shared: Arc<S>, key: PublicKey, mesh: Mesh<Ristretto>, socket: Socket) -> Self {
        let packets = shared.engine().packets.clone();
        let mut resolver = Resolver::new(move |peer, entry, addresses| {
            packets.send(Message::Ask(Box::new(move |driver| {
                // The roster may have changed while this message waited.
                if *driver.mesh.config().address(peer) == entry {
                    driver.mesh.set_addresses(peer, addresses);
                }
            })));
        });
        resolver.set_contacts(mesh.config().contacts());
        socket.warn_of_unreachable(mesh.config());
        Self {
            shared,
            key,
            mesh,
            socket,
            resolver,
            started: Instant::now(),
            roster_error: None,
            dispatcher: Dispatcher::default(),
            confirming: Confirming::default(),
            fetching: Fetching::default(),
            out: Vec::new(),
        }
    }

    pub fn vitals(&self) -> &Vitals {
        self.dispatcher.vitals()
    }

    pub fn confirm(&mut self, height: u64) -> Verdict {
        self.confirming.begin(self.now(), &mut self.mesh, height)
    }

    pub fn fetch(&mut self, name: BlockName) -> oneshot::Receiver<Option<Block>> {
        self.fetching.begin(self.now(), &mut self.mesh, name)
    }

    pub fn readiness(&self) -> Result<(), NotReady> {
        match self.shared.trouble() {
            Some(error) => Err(NotReady::Disk(error)),
            None => Ok(self.mesh.readiness(self.now())?),
        }
    }

    pub fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    pub fn run(mut self, mailbox: Mailbox<Message<S>>) {
        let mut readable = true;
        loop {
            let now = self.now();
            self.mesh.handle_clock(now, UNIX_EPOCH.elapsed().unwrap_or_default());

            let more = readable && self.receive(now);

            for message in mailbox.take() {
                if self.handle(now, message).is_break() {
                    return;
                }
            }

            let (dispatcher, mut host) = self.split();
            dispatcher.turn(&mut host);
            if let Some(height) = dispatcher.take_late() {
                self.shared.engine().traces.record_late(height);
            }

            if self.shared.engine().ready.receiver_count() > 0 && self.readiness().is_ok() {
                self.shared.engine().ready.send_replace(());
            }

            readable = more || self.wait(&mailbox);
        }
    }

    /// Empties the socket, unless it has a backlog. Returns whether more may be waiting.
    fn receive(&mut self, now: Time) -> bool {
        let (mut datagrams, mut more) = (0, true);
        // Empty datagrams are not handed over, so the calls have a bound of their own.
        for _ in 0..Allowance::BACKLOG {
            more = self.socket.receive(|from, datagram| {
                datagrams += 1;
                self.mesh.handle_datagram(now, from, datagram);
            });
            if !more || datagrams >= Allowance::BACKLOG {
                break;
            }
        }
        self.dispatcher.found_waiting(now, datagrams);
        more
    }

    /// Sleeps until there is something to do. Returns whether the socket is worth reading.
    fn wait(&mut self, mailbox: &Mailbox<Message<S>>) -> bool {
        let (now, timeout) = (self.now(), self.mesh.poll_timeout());
        let gathering_until = self.dispatcher.rest(now, self.mesh.gathering_until(), timeout);
        if now < gathering_until {
            mailbox.wait(None, gathering_until - now)
        } else {
            mailbox.wait(Some(self.socket.as_fd()), timeout - now)
        }
    }

    fn handle(&mut self, now: Time, message: Message<S>) -> ControlFlow<()> {
        let (dispatcher, mut host) = self.split();
        let host = &mut host;
        match message {
            Message::Publish(call, reply) => dispatcher.publish(now, host, call, reply),
            Message::Repeat(call, reply) => dispatcher.repeat(now, host, call, reply),
            Message::Saved { height, result } => dispatcher.handle_saved(now, host, height, result),
            Message::Stored { height, stored } => {
                dispatcher.handle_stored(now, host, height, stored)
            }
            Message::Done(done) => self.mesh.handle_done(now, done),
            Message::Loaded { name, block } => self.mesh.handle_loaded(now, name, block),
            Message::Lifted { key } => self.mesh.lift_cut_off(key),
            Message::Ask(question) => question(self),
            Message::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    fn split(&mut self) -> (&mut Dispatcher<Reply>, RealHost<'_, S>) {
        let Self { dispatcher, shared, mesh, socket, out, confirming, fetching, started, .. } =
            self;
        (
            dispatcher,
            RealHost { shared, mesh, socket, out, confirming, fetching, started: *started },
        )
    }
}

impl Driver {
    pub fn store(&self) -> &Store {
        &self.shared.store
    }

    /// Why there are no bytes for a height, unless the store has delivered it.
    pub fn why_not(&self, height: u64) -> Option<BlockError> {
        let readiness = self.readiness();
        let ledger = self.store().ledger();
        if ledger.first(height).is_some() {
            return None;
        }
        let oldest = ledger.heights().find(|&held| held > height);
        Some(match readiness {
            _ if height <= ledger.floor() => BlockError::TooOld { oldest },
            // A 410 is final, so it waits until the disk has recorded that the height is closed.
            _ if self.mesh.is_closed(height) => BlockError::Fetching,
            _ if ledger.signed(height).is_some() || self.mesh.is_coming(height) => {
                BlockError::Fetching
            }
            Err(reason) => BlockError::NotReady(reason),
            Ok(()) => BlockError::Unknown,
        })
    }
}

struct RealHost<'a, S> {
    shared: &'a S,
    mesh: &'a mut Mesh<Ristretto>,
    socket: &'a mut Socket,
    out: &'a mut Vec<u8>,
    confirming: &'a mut Confirming,
    fetching: &'a mut Fetching,
    started: Instant,
}

impl<S: Storage> Host for RealHost<'_, S> {
    type Backend = Ristretto;
    type Reply = Reply;

    fn mesh(&mut self) -> &mut Mesh<Ristretto> {
        self.mesh
    }

    fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    fn transmit(&mut self, now: Time) {
        while let Some(transmit) = self.mesh.poll_transmit(now, self.out) {
            self.socket.send(transmit.to, self.out, transmit.segment_size);
        }
    }

    fn run(&mut self, job: Job<Ristretto>) -> Done<Ristretto> {
        job.run()
    }

    fn spawn(&mut self, job: Job<Ristretto>) {
        self.shared.engine().jobs.push(job);
    }

    fn submit(&mut self, request: Request) {
        self.shared.submit(request);
    }

    fn signed_hash(&self, height: u64) -> Option<BlockHash> {
        self.shared.signed_hash(height)
    }

    fn answer(&mut self, reply: Reply, answer: Result<Outcome, PublishError>) {
        // The caller may have gone.
        let _ = reply.send(answer);
    }

    fn confirmed(&mut self, confirmation: Confirmation) {
        self.confirming.end(confirmation);
    }

    fn fetched(&mut self, fetched: Fetched) {
        self.fetching.end(fetched);
    }
}
