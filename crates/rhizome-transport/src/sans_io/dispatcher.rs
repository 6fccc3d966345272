//! The packet thread's logic: in which order it serves the mesh, and where each piece of work goes.
//!
//! This is the usual event loop around a sans-I/O state machine, as in quinn's endpoint driver. A
//! driver hands the mesh its datagrams and whatever other threads have finished, calls
//! [`Dispatcher::turn`], and sleeps until the mesh's next timeout. Invariants:
//!
//! - A turn leaves the mesh with no datagram, job or event pending.
//! - What a job makes ready is sent within `SEND_EVERY`, or else before the next job starts.
//! - Every call to publish is answered once, unless the process ends first.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_mesh::{Allowance, Backend, Event, Height, Mesh};

use super::calls::{Publish, Repeat};
use super::environment::Environment;
use super::load::Load;
use super::publishing::Publishing;
use super::vitals::Vitals;
use crate::PublishError;

/// A tick's jobs take about this long, and so share one pass over the uplink.
const SEND_EVERY: Duration = Duration::from_millis(1);

/// `R` is the environment's [`Reply`](Environment::Reply).
pub struct Dispatcher<R> {
    allowance: Allowance,
    /// `None` on a machine with too few cores to spread the work.
    load: Option<Load>,
    flow_cores: Option<usize>,
    publishing: Publishing<R>,
    vitals: Vitals,
}

impl<R> Default for Dispatcher<R> {
    fn default() -> Self {
        Self {
            allowance: Allowance::default(),
            load: None,
            flow_cores: None,
            publishing: Publishing::default(),
            vitals: Vitals::default(),
        }
    }
}

impl<R> Dispatcher<R> {
    /// For a machine whose workers have cores of their own. Under heavy load they get every job, which doubles what a
    /// relay carries. They also share each pass over a block of more than 8 MiB.
    ///
    /// Use it with three cores or more, as a node does. It is not the default because with fewer the hand-overs
    /// pay only under a [flow](Mesh::set_flow). See `journal/cores.md`.
    pub fn with_spare_cores() -> Self {
        Self { load: Some(Load::default()), ..Self::default() }
    }

    /// Whether the packet thread should leave all that it can to other threads.
    pub fn has_heavy_load(&self) -> bool {
        self.flow_cores.is_some() || self.load.as_ref().is_some_and(Load::is_heavy)
    }

    /// See [`Mesh::set_flow`]. A flow is a heavy load even for two cores.
    pub(crate) fn set_flow(&mut self, cores: Option<usize>) {
        self.flow_cores = cores;
    }

    pub(crate) fn vitals(&self) -> &Vitals {
        &self.vitals
    }

    /// The height of a block that has been late, missed or given up since the last call.
    pub fn take_late(&mut self) -> Option<Height> {
        self.vitals.late.take()
    }

    /// Says how many datagrams were waiting in the socket. A backlog keeps jobs off this thread.
    pub fn found_waiting(&mut self, now: Time, datagrams: usize) {
        self.allowance.found_waiting(now, datagrams);
        if let Some(load) = &mut self.load {
            load.record(now, datagrams);
        }
    }

    /// Call this before sleeping. See [`Allowance::rest`].
    pub fn rest(&mut self, now: Time, gathering_until: Time, timeout: Time) -> Time {
        self.allowance.rest(now, gathering_until, timeout)
    }

    pub fn publish(
        &mut self,
        now: Time,
        env: &mut impl Environment<Reply = R>,
        call: Publish,
        reply: R,
    ) {
        self.publishing.publish(now, env, &mut self.vitals, call, reply);
    }

    /// Like [`publish`](Self::publish), but a refusal comes back unanswered.
    pub(crate) fn try_publish(
        &mut self,
        now: Time,
        env: &mut impl Environment<Reply = R>,
        call: &Publish,
        reply: R,
    ) -> Result<(), (R, PublishError)> {
        self.publishing.try_publish(now, env, &mut self.vitals, call, reply)
    }

    /// The highest height that has been accepted, and is not yet signed and saved.
    pub(crate) fn signing(&self) -> Option<Height> {
        self.publishing.highest()
    }

    /// Follows an [`Outcome::Taken`](super::Outcome::Taken) whose hash is that of the caller's bytes,
    /// which the node may have lost.
    pub fn repeat(
        &mut self,
        now: Time,
        env: &mut impl Environment<Reply = R>,
        call: Repeat,
        reply: R,
    ) {
        self.publishing.repeat(now, env, &mut self.vitals, call, reply);
    }

    /// The host has answered [`Event::Signed`].
    pub fn handle_saved(
        &mut self,
        now: Time,
        env: &mut impl Environment<Reply = R>,
        height: Height,
        result: Result<(), PublishError>,
    ) {
        env.mesh().handle_saved(now, height, result.is_ok());
        self.publishing.handle_saved(now, env, &mut self.vitals, height, result);
    }

    /// The host has answered [`Event::Complete`].
    pub fn handle_stored<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        height: Height,
        stored: bool,
    ) {
        // The repair of a lost file is no delivery.
        if stored && !mesh.has_delivered(height) {
            if !mesh.has_caught_up() {
                self.vitals.note_catching_up(now, height);
            }
            let age = mesh.age(now, height);
            self.vitals.note_stored(now, height, age);
            mesh.set_delivery_times(self.vitals.recent.iter().copied());
            if age.is_none() {
                self.vitals.note_newest(now, mesh.newest().unwrap_or(height));
            }
        }
        mesh.handle_stored(now, height, stored);
    }

    /// Does everything that is due.
    pub fn turn(&mut self, env: &mut impl Environment<Reply = R>) {
        let now = env.now();
        env.mesh().set_heavy_load(self.has_heavy_load());
        env.mesh().set_flow(self.flow_cores);
        env.handle_timeout(now);
        self.allowance.set_strides(env.mesh().takes_strides());
        self.vitals.note_turn(now);
        if !env.mesh().has_caught_up() {
            self.vitals.note_catching_up(now, Height::ZERO);
        }
        self.vitals.note_foreign_headers(now, env.mesh().counters().foreign_headers);
        if self.has_heavy_load() {
            // The workers must not idle while this thread sends.
            self.run_jobs(env);
        }
        self.flush(env);
        self.run_jobs(env);
        while let Some(fetched) = env.mesh().poll_fetched() {
            env.fetched(fetched);
        }
    }

    /// Runs brief jobs here while the allowance lasts, and leaves the rest to the workers.
    fn run_jobs(&mut self, env: &mut impl Environment<Reply = R>) {
        let mut now = env.now();
        let mut unsent_since = None;
        while let Some(job) = env.mesh().poll_job(now) {
            let is_tiny = self.allowance.admits_tiny(now, &job);
            let is_pressing = self.flow_cores.is_some() && Allowance::is_pressing(&job);
            if is_tiny || is_pressing || !self.has_heavy_load() && self.allowance.admits(now, &job)
            {
                let (done, ended) = (env.run(job), env.now());
                self.allowance.spend(now, ended);
                env.mesh().handle_done(ended, done);
                let since = *unsent_since.get_or_insert(now);
                now = ended;
                if now - since >= SEND_EVERY {
                    self.flush(env);
                    (now, unsent_since) = (env.now(), None);
                }
            } else if self.load.is_some() {
                job.share_out(|job| env.spawn(job));
            } else {
                env.spawn(job);
            }
        }
        if unsent_since.is_some() {
            self.flush(env);
            // Sending can call for more jobs.
            self.run_jobs(env);
        }
    }

    /// Events go first, so that the host's disk starts while this thread sends. Sending can cause more.
    fn flush(&mut self, env: &mut impl Environment<Reply = R>) {
        let now = env.now();
        self.handle_events(env);
        env.transmit(now);
        self.handle_events(env);
    }

    fn handle_events(&mut self, env: &mut impl Environment<Reply = R>) {
        while let Some(event) = env.mesh().poll_event() {
            match &event {
                Event::Signed { header, .. } => {
                    self.publishing.record_hash(header.height(), header.hash())
                }
                Event::Overtaken { by } => {
                    let (now, conflict) = (env.now(), PublishError::Conflict { hash: by.hash });
                    self.publishing.handle_saved(
                        now,
                        env,
                        &mut self.vitals,
                        by.height,
                        Err(conflict),
                    );
                }
                Event::Discard { height } => self.vitals.late = Some(*height),
                Event::Evidence { .. } => self.vitals.equivocations += 1,
                _ => {}
            }
            env.handle_event(env.now(), event);
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use rhizome_mesh::{
        BlockHash, Done, Identity, Job, Member, Recovered, Ristretto, Roster, Schedule,
    };

    use super::super::Outcome;
    use super::*;
    use crate::TransportConfig;

    /// The only member of its network, with a disk that does nothing and no workers.
    struct Alone {
        mesh: Mesh<Ristretto>,
        now: Time,
        /// The hash of each block that the disk was asked to sign.
        signing: Vec<BlockHash>,
        answers: Vec<(u8, Result<Outcome, PublishError>)>,
    }

    impl Environment for Alone {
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
        fn handle_timeout(&mut self, now: Time) {
            self.mesh.handle_timeout(now);
        }
        fn handle_event(&mut self, _: Time, event: Event) {
            if let Event::Signed { header, .. } = event {
                self.signing.push(header.hash());
            }
        }
        fn check_signing(&mut self, _: Time, _: &Publish) -> Result<(), PublishError> {
            Ok(())
        }
        fn handle_accepted(&mut self, _: Height, _: Bytes) {}
        fn answer(&mut self, caller: u8, answer: Result<Outcome, PublishError>) {
            self.answers.push((caller, answer));
        }
        fn fetched(&mut self, _: rhizome_mesh::Fetched) {}
    }

    #[test]
    fn a_second_caller_for_a_height_is_answered_only_once_the_first_block_is_durable() {
        let (identity, address) = (Identity::from_secret([1; 32]), ([127, 0, 0, 1], 7000));
        let member =
            Member::producer(&identity, std::net::SocketAddr::from(address), 1500).unwrap();
        let roster = Roster::new("alone", 1500, 1000, Schedule::Any, vec![member]).unwrap();
        let config = TransportConfig::new(identity, roster).for_mesh();
        let mesh = Mesh::new(Time::ZERO, config, Recovered::default(), [1; 32]).unwrap();
        let now = Time::ZERO + Duration::from_secs(30);
        let host = &mut Alone { mesh, now, signing: Vec::new(), answers: Vec::new() };
        let mut dispatcher = Dispatcher::default();
        dispatcher.turn(host);

        for caller in [1, 2] {
            let call = Publish {
                height: Height(1),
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

        dispatcher.handle_saved(now, host, Height(1), Ok(()));
        let answers: Vec<_> = host.answers.drain(..).map(|(to, it)| (to, it.unwrap())).collect();
        assert_eq!(answers, [(1, Outcome::Signed { hash }), (2, Outcome::Taken { hash })]);
    }
}
