//! The packet thread: a [`Dispatcher`] with a real clock, socket and workers, and a [`Host`].

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use parking_lot::MutexGuard;
use rhizome_link::Time;
use rhizome_mesh::{Allowance, Block, BlockName, Done, Event, Fetched, Job, NoBlock, Ristretto};
use rhizome_mesh::{Config, Height};
use rhizome_net::Socket;
use tokio::sync::oneshot;
use tracing::warn;

use super::clock::{Arrivals, Clock};
use super::engine::{Engine, Message};
use super::fetching::{Fetching, Seek};
use super::inlet::{Arrival, Left};
use super::line::Line;
use super::mailbox::Mailbox;
use super::network::Network;
use super::signing::Signing;
use super::wire::Wire;
use crate::config::has_spare_cores;
use crate::reloaded::Succession;
use crate::sans_io::{Dispatcher, Environment, Outcome, Repeat, Vitals};
use crate::votes::Readers;
use crate::{Host, Mesh, NotReady, Publish, PublishError, SignError};

type Reply = oneshot::Sender<Result<Outcome, PublishError>>;

/// What a call finds on the packet thread.
pub struct Driver<H: Host> {
    /// The protocol.
    pub mesh: Mesh,
    /// The host.
    pub host: H,
    /// Why the last roster was refused, if it was.
    pub roster_error: Option<String>,
    pub(crate) signing: Signing<Driver<H>>,
    engine: Arc<Engine<Driver<H>>>,
    pub(super) wire: Wire,
    pub(super) network: Network,
    clock: Clock,
    arrivals: Arrivals,
    dispatcher: Dispatcher<Reply>,
    line: Line<Reply>,
    fetching: Fetching,
    pub(crate) readers: Readers,
}

impl<H: Host> Driver<H> {
    /// The mesh's clock, which started at zero, and goes on while the machine is suspended.
    pub fn now(&self) -> Time {
        self.clock.now()
    }

    /// The host's answer to [`Event::Signed`]. An error goes to the caller, and nothing is sent.
    pub fn handle_saved(&mut self, height: Height, result: Result<(), PublishError>) {
        let (now, (dispatcher, mut real)) = (self.now(), self.split());
        dispatcher.handle_saved(now, &mut real, height, result);
        self.line.hurry();
    }

    /// The operator or the host has said what this key has signed, which ends a signer's [`SignError::Outdated`].
    pub fn handle_word(&mut self) {
        if std::mem::take(&mut self.signing.is_outdated) {
            self.signing.error = None;
        }
    }

    fn handle_signature(&mut self, done: Done<Ristretto>) {
        (self.signing.error, self.signing.is_outdated) = (None, false);
        self.mesh.handle_done(self.now(), done);
    }

    /// The signer gave no signature, so the height is open again.
    fn handle_unsigned(&mut self, height: Height, error: SignError) {
        warn!(height = height.0, %error, "the signer gave no signature");
        self.signing.error =
            Some(format!("its signer gave no signature for height {height}: {error}"));
        self.signing.is_outdated |= error == SignError::Outdated;
        self.host.handle_unsigned(height);
        self.handle_saved(height, Err(error.into()));
    }

    /// The host's answer to [`Event::Complete`]. A block that was not stored is offered again.
    pub fn handle_stored(&mut self, height: Height, stored: bool) {
        self.dispatcher.handle_stored(self.now(), &mut self.mesh, height, stored);
        self.line.hurry();
    }

    /// Whether the host is ready, and the mesh has neighbours and has caught up.
    pub fn readiness(&self) -> Result<(), NotReady> {
        let (host, mesh) = (self.host.readiness(), self.mesh.readiness(self.now()));
        match host {
            // A node that has no neighbours, say, should name that and not its effect.
            Ok(()) | Err(NotReady::Witnesses { .. }) => mesh.map_err(NotReady::Mesh).and(host),
            Err(_) => host,
        }
    }

    /// What a health check is told: whether the node is [ready](Self::readiness), and back in office if it is a witness.
    /// The host's own waits leave the office out, since copying for it can take as long as the host stands still.
    pub fn readiness_for_probes(&self) -> Result<(), NotReady> {
        self.readiness()?;
        self.mesh.has_resumed().map_err(NotReady::Mesh)
    }

    /// How long blocks have taken.
    pub(crate) fn vitals(&self) -> &Vitals {
        self.dispatcher.vitals()
    }

    pub(crate) fn socket(&self) -> MutexGuard<'_, Socket> {
        self.wire.inlet.socket()
    }

    /// The time that the workers have spent on jobs, and how many jobs wait for one.
    pub(crate) fn workers(&self) -> (Duration, usize) {
        (
            Duration::from_micros(self.engine.worked_us.load(Ordering::Relaxed)),
            self.engine.jobs.len(),
        )
    }

    pub(super) fn new(
        engine: Arc<Engine<Driver<H>>>,
        mesh: Mesh,
        host: H,
        signing: Signing<Driver<H>>,
        socket: Socket,
    ) -> Self {
        let mut network = Network::new(socket.address(), engine.packets.clone());
        network.set_contacts(mesh.config());
        let clock = engine.traces.start_clock();
        Self {
            mesh,
            host,
            roster_error: None,
            signing,
            engine,
            wire: Wire::new(socket),
            network,
            clock,
            arrivals: Arrivals::default(),
            dispatcher: if has_spare_cores() {
                Dispatcher::with_spare_cores()
            } else {
                Dispatcher::default()
            },
            line: Line::default(),
            fetching: Fetching::default(),
            readers: Readers::default(),
        }
    }

    pub(crate) fn publish(&mut self, call: Publish, reply: Reply) {
        let (now, height) = (self.now(), call.height);
        let may_be_signed = self.mesh.header(height).is_none()
            && self.mesh.check_block(height, &call.note, &call.bytes).is_ok();
        if may_be_signed && self.line.is_new(height) {
            let is_signing = self.dispatcher.signing().is_some();
            self.line.push(now, (call, reply), is_signing, |height| self.mesh.may_lead(height));
            self.serve_line();
        } else {
            let (dispatcher, mut real) = self.split();
            dispatcher.publish(now, &mut real, call, reply);
        }
    }

    /// Gives the mesh the calls whose turn has come.
    fn serve_line(&mut self) {
        let now = self.now();
        self.line.retain(|reply| !reply.is_closed());
        while let Some(mut waiting) = self.line.poll(now) {
            let (dispatcher, mut real) = self.split();
            match dispatcher.try_publish(now, &mut real, &waiting.call, waiting.reply) {
                Ok(()) => {
                    if let Some(height) = self.dispatcher.signing() {
                        self.line.handle_accepted(height);
                    }
                }
                Err((reply, error)) => {
                    waiting.reply = reply;
                    for (reply, error) in self.line.handle_refused(now, waiting, error) {
                        let _ = reply.send(Err(error));
                    }
                }
            }
        }
    }

    pub(crate) fn repeat(&mut self, call: Repeat, reply: Reply) {
        let (now, (dispatcher, mut real)) = (self.now(), self.split());
        dispatcher.repeat(now, &mut real, call, reply);
    }

    pub(crate) fn fetch(
        &mut self,
        name: BlockName,
        seek: Seek,
    ) -> oneshot::Receiver<Result<Block, NoBlock>> {
        self.fetching.begin(self.now(), &mut self.mesh, (name, seek))
    }

    /// The settings from which a change begins, and the next height.
    pub(crate) fn peers_in_force(&self) -> (Config, Height) {
        (self.mesh.config().clone(), Height(self.next_height()))
    }

    /// Changes from the `old` settings to the `new`, or only tries that. `None` if the old are no longer in force.
    pub(crate) fn succeed(
        &mut self,
        old: Config,
        new: Config,
        is_trial: bool,
    ) -> Option<Succession> {
        // Each change makes a new roster, even one of the pins alone.
        if !Arc::ptr_eq(&old.roster, self.mesh.roster()) {
            return None;
        }
        let disowned = if is_trial {
            self.mesh.disowned_by(&new.roster)
        } else {
            let disowned = self.mesh.succeed(self.now(), new.clone());
            *self.engine.roster.lock() = new.roster.clone();
            self.network.set_contacts(&new);
            self.roster_error = None;
            disowned
        };
        Some(Succession { old: old.roster, new, disowned, next_height: self.next_height() })
    }

    fn next_height(&self) -> u64 {
        let newest = self.mesh.status().newest_known.unwrap_or(Height::ZERO);
        newest.plus(1).0.max(self.mesh.roster().first_open_height())
    }

    pub(super) fn run(mut self, mailbox: Mailbox<Message<Driver<H>>>) {
        loop {
            let (now, unix_time) = (self.now(), UNIX_EPOCH.elapsed().unwrap_or_default());
            self.mesh.handle_clock(now, unix_time);
            self.network.review(now, &mut self.mesh);

            let left = self.receive(now, unix_time);
            if left == Left::Nothing {
                self.mesh.set_read_through(now);
            }

            for message in mailbox.take() {
                match message {
                    Message::Done(done) => self.mesh.handle_done(self.now(), done),
                    Message::Signed(done) => self.handle_signature(done),
                    Message::Unsigned(height, error) => self.handle_unsigned(height, error),
                    Message::SignerReads(format) => self.mesh.set_signers_format(format),
                    Message::Resolved(peer, entry, addresses) => {
                        self.network.handle_resolved(&mut self.mesh, peer, &entry, addresses);
                    }
                    Message::Call(call) => call(&mut self),
                    Message::Read => {}
                    Message::Stop => return,
                }
            }
            self.serve_line();
            self.fetching.review(self.now(), &mut self.mesh);
            while let Some(vote) = self.mesh.poll_vote() {
                self.readers.hand_out(&vote);
            }

            let (dispatcher, mut real) = self.split();
            dispatcher.turn(&mut real);
            if let Some(height) = dispatcher.take_late() {
                self.engine.traces.record_late(height);
            }

            if self.engine.ready.receiver_count() > 0 && self.readiness().is_ok() {
                self.engine.ready.send_replace(());
            }

            if left != Left::More {
                self.wait(&mailbox);
            }
        }
    }

    /// Empties the socket, unless it has a backlog.
    fn receive(&mut self, now: Time, unix_time: Duration) -> Left {
        let (mut datagrams, mut quiet, mut left, mut reached) = (0, 0, Left::More, now);
        self.arrivals.compare_clocks(now, unix_time);
        // A call that meets an ICMP error hands nothing over, so the calls have a bound of their own.
        for _ in 0..Allowance::BACKLOG {
            // The thread may have stalled since `now`. A poll must not be answered as of a time before it was sent.
            let mut read_at = None;
            left =
                self.wire.inlet.receive(|Arrival { from, at, decrypted, unpacked }, datagram| {
                    let read_at = *read_at.get_or_insert_with(|| self.clock.now());
                    datagrams += 1;
                    quiet += usize::from(datagram.first() == Some(&rhizome_link::QUIET));
                    reached = self.arrivals.date(at, read_at);
                    self.mesh.set_read_through(reached);
                    self.mesh.handle_decrypted(read_at, from, datagram, decrypted, unpacked);
                });
            if left != Left::More || Allowance::has_read_enough(datagrams, now - reached) {
                break;
            }
        }
        // Quiet packets pile up by design. Taken for a stream, they would cost each idle beat a second turn.
        let is_backlog = datagrams >= Allowance::BACKLOG;
        self.dispatcher.found_waiting(now, if is_backlog { datagrams } else { datagrams - quiet });
        self.wire.start_threads(&self.engine);
        self.wire.record_received(reached, datagrams, &self.mesh);
        self.dispatcher.set_flow(self.wire.flow_cores());
        left
    }

    /// Sleeps until there is something to do.
    fn wait(&mut self, mailbox: &Mailbox<Message<Driver<H>>>) {
        let (now, timeout) = (self.now(), self.mesh.poll_timeout().min(self.host.poll_timeout()));
        let timeout = timeout.min(self.line.poll_timeout());
        let gathering_until = self.dispatcher.rest(now, self.mesh.gathering_until(), timeout);
        if now < gathering_until {
            mailbox.wait([None; 2], gathering_until - now);
        } else {
            self.wire.inlet.wait(mailbox, timeout - now);
        }
    }

    fn split(&mut self) -> (&mut Dispatcher<Reply>, Real<'_, H>) {
        let Self { dispatcher, engine, signing, mesh, host, wire, fetching, clock, .. } = self;
        (dispatcher, Real { engine, signing, mesh, host, wire, fetching, clock: *clock })
    }
}

struct Real<'a, H: Host> {
    engine: &'a Engine<Driver<H>>,
    signing: &'a Signing<Driver<H>>,
    mesh: &'a mut Mesh,
    host: &'a mut H,
    wire: &'a mut Wire,
    fetching: &'a mut Fetching,
    clock: Clock,
}

impl<H: Host> Environment for Real<'_, H> {
    type Backend = Ristretto;
    type Reply = Reply;

    fn mesh(&mut self) -> &mut Mesh {
        self.mesh
    }

    fn handle_timeout(&mut self, now: Time) {
        self.mesh.handle_timeout(now);
        self.host.handle_timeout(now, self.mesh);
    }

    fn now(&self) -> Time {
        self.clock.now()
    }

    fn transmit(&mut self, now: Time) {
        self.wire.transmit(now, self.mesh);
    }

    fn run(&mut self, job: Job<Ristretto>) -> Done<Ristretto> {
        job.run()
    }

    fn spawn(&mut self, job: Job<Ristretto>) {
        match job.for_signer() {
            Some(block) => self.signing.submit(block),
            None if self.wire.flow_cores().is_some() => self.engine.jobs.push_cheaply(job),
            None => self.engine.jobs.push(job),
        }
    }

    fn handle_event(&mut self, now: Time, event: Event) {
        self.host.handle_event(now, self.mesh, event);
    }

    fn check_signing(&mut self, now: Time, call: &Publish) -> Result<(), PublishError> {
        self.host.check_signing(now, self.mesh, call)
    }

    fn handle_accepted(&mut self, height: Height, bytes: Bytes) {
        self.host.handle_accepted(height, bytes);
    }

    fn answer(&mut self, reply: Reply, answer: Result<Outcome, PublishError>) {
        // The caller may have gone.
        let _ = reply.send(answer);
    }

    fn fetched(&mut self, fetched: Fetched) {
        self.fetching.end(fetched);
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::thread;

    use tokio::time::sleep;

    use super::*;
    use crate::{
        Identity, Member, MemberAddress, Pin, Roster, Schedule, Transport, TransportConfig,
    };

    async fn poll_members(node: &Transport) -> Time {
        let begin = |driver: &mut Driver<_>| {
            let now = driver.now();
            driver.mesh.poll_members(now);
            now
        };
        node.ask(begin).await.unwrap()
    }

    async fn denies(node: &Transport, since: Time) -> bool {
        node.ask(move |driver| driver.mesh.is_absent(Height(1), since).is_ok()).await.unwrap()
    }

    #[tokio::test]
    async fn a_pin_that_stalls_before_it_reads_a_poll_does_not_make_its_word_look_newer() {
        let (subnet, port) = (rand::random(), rand::random_range(20_000..30_000));
        let address = |index: usize| SocketAddr::from(([127, 120, subnet, index as u8 + 1], port));
        let identities = [0, 1, 2].map(|index| Identity::from_secret([index; 32]));
        let members = vec![
            Member::producer(&identities[0], address(0), 1500).unwrap(),
            Member::relay(&identities[1], address(1)),
        ];
        let roster = Roster::new("stall", 1500, 1 << 20, Schedule::Any, members).unwrap();
        let start = |index: usize, pins| {
            let config = TransportConfig::new(identities[index].clone(), roster.clone());
            Transport::start(TransportConfig { pins, listen: Some(address(index)), ..config })
                .unwrap()
        };
        let (producer, _events) = start(0, vec![]);
        let (pin, _events) = start(1, vec![Pin::of(&identities[2], MemberAddress::default())]);
        let (follower, _events) = start(2, vec![Pin::of(&identities[1], address(1))]);
        follower.ready().await.unwrap();
        let since = poll_members(&follower).await;
        while !denies(&follower, since).await {
            sleep(Duration::from_millis(5)).await;
        }
        producer.stop().await;

        let (has_read_clock, stalls) = oneshot::channel();
        pin.remote().tell(move |driver| {
            let (now, unix_time) = (driver.now(), UNIX_EPOCH.elapsed().unwrap());
            has_read_clock.send(()).unwrap();
            thread::sleep(Duration::from_millis(800));
            driver.receive(now, unix_time);
        });
        stalls.await.unwrap();
        let since = poll_members(&follower).await;
        for _ in 0..75 {
            sleep(Duration::from_millis(20)).await;
            assert!(!denies(&follower, since).await, "no member has been asked since the request");
        }
    }
}
