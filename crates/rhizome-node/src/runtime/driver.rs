//! The packet thread: it feeds the mesh, and carries out what the mesh asks for.

use std::ops::ControlFlow;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_mesh::{Allowance, Event, Mesh, Ristretto};

use super::confirming::{Confirming, Verdict};
use super::mailbox::Mailbox;
use super::publishing::{Publisher, Publishing};
use super::socket::Socket;
use super::{Message, Read, Shared, Vitals};
use crate::sans_io::{Priority, Request, Requests};
use crate::store::Store;
use crate::{BlockError, Node, NotReady, PublishError};

pub struct Driver {
    pub shared: Arc<Shared>,
    pub key: [u8; 32],
    pub mesh: Mesh<Ristretto>,
    pub socket: Socket,
    pub started: Instant,
    /// Why the last roster was refused, if it was.
    pub roster_error: Option<String>,
    pub vitals: Vitals,
    publishing: Publishing,
    confirming: Confirming,
    allowance: Allowance,
    requests: Requests,
}

impl Driver {
    pub fn new(shared: Arc<Shared>, key: [u8; 32], mesh: Mesh<Ristretto>, socket: Socket) -> Self {
        Self {
            shared,
            key,
            mesh,
            socket,
            started: Instant::now(),
            roster_error: None,
            vitals: Vitals::default(),
            publishing: Publishing::default(),
            confirming: Confirming::default(),
            allowance: Allowance::default(),
            requests: Requests::default(),
        }
    }

    pub fn store(&self) -> &Store {
        &self.shared.store
    }

    /// Why there are no bytes for a height, unless the store has delivered it.
    pub fn why_not(&self, height: u64) -> Option<BlockError> {
        let readiness = self.readiness();
        let ledger = self.store().ledger();
        if ledger.delivered(height).is_some() {
            return None;
        }
        let oldest = ledger.heights().find(|&held| held > height);
        let given_up = (ledger.has_settled(height) && !self.mesh.is_within_reach(height))
            || self.mesh.is_unobtainable(self.now(), height);
        Some(match readiness {
            _ if self.mesh.is_closed(height) => BlockError::TooOld { oldest },
            _ if ledger.signed(height).is_some() => BlockError::Fetching,
            _ if given_up => BlockError::Missed { oldest },
            _ if self.mesh.is_fetching(height) => BlockError::Fetching,
            Err(reason) => BlockError::NotReady(reason),
            Ok(()) => BlockError::Unknown,
        })
    }

    pub fn confirm(&mut self, height: u64) -> Verdict {
        self.confirming.begin(self.now(), &mut self.mesh, height)
    }

    pub fn readiness(&self) -> Result<(), NotReady> {
        match self.shared.disk_trouble() {
            Some(error) => Err(NotReady::Disk(error)),
            None => Ok(self.mesh.readiness(self.now())?),
        }
    }

    pub fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    pub fn run(mut self, mailbox: Mailbox<Message>) {
        let (mut out, mut readable) = (Vec::new(), true);
        loop {
            let now = self.now();

            let more = readable && self.receive(now);

            for message in mailbox.take() {
                if self.handle(now, message).is_break() {
                    return;
                }
            }

            let now = self.now();
            self.mesh.handle_timeout(now);
            self.vitals.note_foreign_headers(now, self.mesh.counters().foreign_headers);
            self.transmit(&mut out);
            self.run_jobs(&mut out);

            self.confirming.answer(&mut self.mesh);
            if self.shared.ready.receiver_count() > 0 && self.readiness().is_ok() {
                self.shared.ready.send_replace(());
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
        self.allowance.found_waiting(now, datagrams);
        more
    }

    /// Sleeps until there is something to do. Returns whether the socket is worth reading.
    fn wait(&self, mailbox: &Mailbox<Message>) -> bool {
        let (now, gathering_until) = (self.now(), self.mesh.gathering_until());
        if now < gathering_until {
            mailbox.wait(None, gathering_until - now)
        } else {
            mailbox.wait(Some(self.socket.as_fd()), self.mesh.poll_timeout() - now)
        }
    }

    /// Runs brief jobs here while the allowance lasts, and leaves the rest to the workers.
    fn run_jobs(&mut self, out: &mut Vec<u8>) {
        let mut now = self.now();
        while let Some(job) = self.mesh.poll_job(now) {
            if self.allowance.admits(now, &job) {
                let (done, ended) = (job.run(), self.now());
                self.allowance.spend(now, ended);
                self.mesh.handle_done(ended, done);
                self.transmit(out);
                now = self.now();
            } else {
                self.shared.jobs.push(job);
            }
        }
    }

    fn transmit(&mut self, out: &mut Vec<u8>) {
        let now = self.now();
        self.carry_out_events();
        while let Some(transmit) = self.mesh.poll_transmit(now, out) {
            self.socket.send(transmit.to, out, transmit.segment_size);
        }
        self.carry_out_events();
    }

    fn handle(&mut self, now: Time, message: Message) -> ControlFlow<()> {
        let publisher =
            &mut Publisher { mesh: &mut self.mesh, shared: &self.shared, vitals: &mut self.vitals };
        match message {
            Message::Done(done) => self.mesh.handle_done(now, done),
            Message::Publish { height, bytes, may_leap, reply } => {
                match publisher.mesh.step_from(now, height) {
                    Some(previous) if height - previous > Node::MAX_STEP && !may_leap => {
                        drop(reply.send(Err(PublishError::Leap { previous })));
                    }
                    _ => self.publishing.begin(now, publisher, height, bytes, reply),
                }
            }
            Message::Repeat(block, reply) => self.publishing.repeat(now, publisher, block, reply),
            Message::Saved { height, result } => {
                self.publishing.saved(now, publisher, height, result)
            }
            Message::Stored { height, stored } => {
                if stored {
                    self.vitals.note_stored(now, self.mesh.age(now, height));
                }
                self.mesh.handle_stored(now, height, stored);
            }
            Message::Loaded { height, block } => self.mesh.handle_loaded(now, height, block),
            Message::Lifted { key } => self.mesh.lift_cut_off(key),
            Message::Ask(question) => question(self),
            Message::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    fn carry_out_events(&mut self) {
        while let Some(event) = self.mesh.poll_event() {
            match &event {
                Event::Signed { header, .. } => {
                    self.publishing.signed(header.height(), header.hash())
                }
                Event::Evidence { .. } => self.vitals.equivocations += 1,
                _ => {}
            }
            let shared = &*self.shared;
            match self.requests.for_event(event, Bytes::len) {
                Some(Request::Write(Priority::Live, write)) => shared.live.push(shared, write),
                Some(Request::Write(Priority::CatchUp, write)) => {
                    shared.catch_up.push(shared, write)
                }
                Some(Request::Load { height }) => shared.reads.push(Read::ForMesh { height }),
                None => {}
            }
        }
    }
}
