//! The packet thread's logic: in which order it serves the mesh, and where each piece of work goes.
//!
//! This is the usual event loop around a sans-I/O state machine, as in quinn's endpoint driver. A
//! host hands the mesh its datagrams and whatever other threads have finished, calls
//! [`Dispatcher::turn`], and sleeps until the mesh's next timeout. Invariants:
//!
//! - A turn leaves the mesh with no datagram, job or event pending.
//! - What a job makes ready is sent before the next job starts.
//! - Every call to publish is answered once, unless the process ends first.

use std::io;

use rhizome_link::Time;
use rhizome_mesh::{Allowance, Event};

use super::host::Host;
use super::publishing::{Publish, Publishing, Repeat};
use super::requests::Requests;
use super::vitals::Vitals;

/// `R` is the host's [`Reply`](Host::Reply).
pub struct Dispatcher<R> {
    allowance: Allowance,
    requests: Requests,
    publishing: Publishing<R>,
    vitals: Vitals,
}

impl<R> Default for Dispatcher<R> {
    fn default() -> Self {
        Self {
            allowance: Allowance::default(),
            requests: Requests::default(),
            publishing: Publishing::default(),
            vitals: Vitals::default(),
        }
    }
}

impl<R> Dispatcher<R> {
    pub(crate) fn vitals(&self) -> &Vitals {
        &self.vitals
    }

    /// The height of a block that has been late, missed or given up since the last call.
    pub fn take_late(&mut self) -> Option<u64> {
        self.vitals.late.take()
    }

    /// Says how many datagrams were waiting in the socket. A backlog keeps jobs off this thread.
    pub fn found_waiting(&mut self, now: Time, datagrams: usize) {
        self.allowance.found_waiting(now, datagrams);
    }

    /// Call this before sleeping. See [`Allowance::rest`].
    pub fn rest(&mut self, now: Time, gathering_until: Time, timeout: Time) -> Time {
        self.allowance.rest(now, gathering_until, timeout)
    }

    pub fn publish(&mut self, now: Time, host: &mut impl Host<Reply = R>, call: Publish, reply: R) {
        self.publishing.publish(now, host, &mut self.vitals, call, reply);
    }

    /// Follows an [`Outcome::Taken`](super::Outcome::Taken) whose hash is that of the caller's bytes,
    /// which the node may have lost.
    pub fn repeat(&mut self, now: Time, host: &mut impl Host<Reply = R>, call: Repeat, reply: R) {
        self.publishing.repeat(now, host, &mut self.vitals, call, reply);
    }

    /// The disk has finished a [`Write::Sign`](super::Write::Sign).
    pub fn handle_saved(
        &mut self,
        now: Time,
        host: &mut impl Host<Reply = R>,
        height: u64,
        result: io::Result<()>,
    ) {
        host.mesh().handle_saved(now, height, result.is_ok());
        self.publishing.handle_saved(now, host, &mut self.vitals, height, result);
    }

    /// The disk has finished a [`Write::Deliver`](super::Write::Deliver).
    pub fn handle_stored(&mut self, now: Time, host: &mut impl Host, height: u64, stored: bool) {
        if stored {
            self.vitals.note_stored(now, height, host.mesh().age(now, height));
        }
        host.mesh().handle_stored(now, height, stored);
    }

    /// Does everything that is due.
    pub fn turn(&mut self, host: &mut impl Host) {
        let now = host.now();
        host.handle_timeout(now);
        self.vitals.note_turn(now);
        self.vitals.note_foreign_headers(now, host.mesh().counters().foreign_headers);
        self.flush(host);
        self.run_jobs(host);
        while let Some(confirmation) = host.mesh().poll_confirmation() {
            host.confirmed(confirmation);
        }
        while let Some(fetched) = host.mesh().poll_fetched() {
            host.fetched(fetched);
        }
    }

    /// Runs brief jobs here while the allowance lasts, and leaves the rest to the workers.
    fn run_jobs(&mut self, host: &mut impl Host) {
        let mut now = host.now();
        while let Some(job) = host.mesh().poll_job(now) {
            if self.allowance.admits(now, &job) {
                let (done, ended) = (host.run(job), host.now());
                self.allowance.spend(now, ended);
                host.mesh().handle_done(ended, done);
                self.flush(host);
                now = host.now();
            } else {
                host.spawn(job);
            }
        }
    }

    /// Events go first, so that the disk starts while this thread sends. Sending can cause more.
    fn flush(&mut self, host: &mut impl Host) {
        let now = host.now();
        self.handle_events(host);
        host.transmit(now);
        self.handle_events(host);
    }

    fn handle_events(&mut self, host: &mut impl Host) {
        while let Some(event) = host.mesh().poll_event() {
            match &event {
                Event::Signed { header, .. } => {
                    self.publishing.record_hash(header.height(), header.hash())
                }
                Event::Discard { height } => self.vitals.late = Some(*height),
                Event::Evidence { .. } => self.vitals.equivocations += 1,
                _ => {}
            }
            if let Some(request) = self.requests.for_event(event, |chunk| host.chunk_len(chunk)) {
                host.submit(request);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rhizome_mesh::{BlockHash, Confirmation, Done, Job, Mesh, Recovered, Ristretto};

    use super::super::{Outcome, Request, Write};
    use super::*;
    use crate::{Config, Layout, PublishError};

    /// The only member of its network, with a disk that does nothing and no workers.
    struct Alone {
        mesh: Mesh<Ristretto>,
        now: Time,
        /// The hash of each block that the disk was asked to sign.
        signing: Vec<BlockHash>,
        answers: Vec<(u8, Result<Outcome, PublishError>)>,
    }

    impl Host for Alone {
        type Backend = Ristretto;
        type Reply = u8;

        fn mesh(&mut self) -> &mut Mesh<Ristretto> {
            &mut self.mesh
        }
        fn now(&self) -> Time {
            self.now
        }
        fn transmit(&mut self, _: Time) {}
        fn run(&mut self, job: Job<Ristretto>) -> Done<Ristretto> {
            job.run()
        }
        fn spawn(&mut self, job: Job<Ristretto>) {
            self.mesh.handle_done(self.now, job.run());
        }
        fn submit(&mut self, request: Request) {
            if let Request::Write(_, Write::Sign { header, .. }) = request {
                self.signing.push(header.hash());
            }
        }
        fn signed_hash(&self, _: u64) -> Option<BlockHash> {
            None
        }
        fn answer(&mut self, caller: u8, answer: Result<Outcome, PublishError>) {
            self.answers.push((caller, answer));
        }
        fn confirmed(&mut self, _: Confirmation) {}
        fn fetched(&mut self, _: rhizome_mesh::Fetched) {}
    }

    #[test]
    fn a_second_caller_for_a_height_is_answered_only_once_the_first_block_is_durable() {
        let dir = tempfile::tempdir().unwrap();
        let files = Layout::new([std::net::SocketAddr::from(([127, 0, 0, 1], 7000))], 1)
            .write(dir.path())
            .unwrap();
        let config = Config::load(&files[0].config).unwrap().for_mesh();
        let mesh = Mesh::new(Time::ZERO, config, Recovered::default(), [1; 32]).unwrap();
        let now = Time::ZERO + Duration::from_secs(30);
        let host = &mut Alone { mesh, now, signing: Vec::new(), answers: Vec::new() };
        let mut dispatcher = Dispatcher::default();
        dispatcher.turn(host);

        for caller in [1, 2] {
            let call = Publish {
                height: 1,
                note: Default::default(),
                bytes: vec![caller; 100].into(),
                may_leap: false,
            };
            dispatcher.publish(now, host, call, caller);
            (0..2).for_each(|_| dispatcher.turn(host));
        }
        let hash = BlockHash::of(&[1; 100]);
        assert_eq!(host.signing, [hash]);
        assert!(host.answers.is_empty(), "{:?}", host.answers);

        dispatcher.handle_saved(now, host, 1, Ok(()));
        let answers: Vec<_> = host.answers.drain(..).map(|(to, it)| (to, it.unwrap())).collect();
        assert_eq!(answers, [(1, Outcome::Signed { hash }), (2, Outcome::Taken { hash })]);
    }
}
