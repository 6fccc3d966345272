//! One life of a node's process: the mesh, driven as the real packet thread drives it, and its
//! workers. Each thread is a core of its own that is busy for as long as [`costs`] says.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::{Rng, RngExt};
use rhizome_codec::GENERATION_PIECES;
use rhizome_link::Time;
use rhizome_mesh::{Allowance, Done, PublishError};
use rhizome_node::sans_io::{Note, Priority, Request, Requests, Write};

use super::LabBackend;
use super::client::Client;
use super::costs::{self, HAND_OVER, WAKE};
use super::disk::Disk;
use super::engine::Post;
use super::player::Player;
use super::port::{Buffers, Burst, Port};
use super::store::Store;
use super::world::World;
use crate::plan::{Ending, NodeId};
use crate::record::Fact;

const WORKERS: usize = 2;
const PRODUCER_WORKERS: usize = 4;

pub(super) struct Process<B: LabBackend> {
    pub mesh: Player<B>,
    node: NodeId,
    /// The run's time when the process started, and its own clock's at that moment.
    started: (Time, Time),
    /// The packet thread cannot run before this.
    pub busy_until: Time,
    gathering_until: Time,
    /// The earliest thing to wake up for, other than the socket and the client.
    alarm: Time,
    allowance: Allowance,
    requests: Requests,
    workers: Vec<Worker<B>>,
    disk: Disk,
    cpu: Duration,
}

/// A job runs the moment that it is handed out, while its data is in the cache. Its result waits
/// here until the worker would have got that far.
struct Worker<B: LabBackend> {
    free_at: Time,
    results: VecDeque<(Time, Done<B>)>,
}

/// The parts of a node that outlive its process.
pub(super) struct Machine {
    pub port: Port,
    pub store: Store,
    pub client: Client,
    /// Each height, with each peer that was sent pieces of it.
    pub supplied: BTreeSet<(u64, NodeId)>,
}

impl<B: LabBackend> Process<B> {
    /// Starts at `now`, with its own clock showing `clock`.
    pub fn start(
        now: Time,
        clock: Time,
        node: NodeId,
        world: &World<B>,
        store: &Store,
        rng: &mut impl Rng,
    ) -> Self {
        let part = world.parts[node as usize].as_ref();
        let mesh = Player::new(clock, world.config(node), store.recover(), rng.random(), part);
        let is_producer = (node as usize) < world.plan.producers;
        let workers = 0..if is_producer { PRODUCER_WORKERS } else { WORKERS };
        Self {
            mesh: mesh.expect("a plan's nodes are in its roster, and its rates are not zero"),
            node,
            started: (now, clock),
            busy_until: now,
            gathering_until: now,
            alarm: now,
            allowance: Allowance::default(),
            requests: Requests::default(),
            workers: workers.map(|_| Worker { free_at: now, results: VecDeque::new() }).collect(),
            disk: Disk::new(world.plan.node(node).sync_delay),
            cpu: Duration::ZERO,
        }
    }

    /// The CPU time of all its threads.
    pub fn cpu(&self) -> Duration {
        self.cpu + self.disk.cpu
    }

    /// When the packet thread next runs.
    pub fn due(&self, machine: &Machine) -> Time {
        let socket = machine.port.due().max(self.gathering_until);
        (socket.min(self.alarm).min(machine.client.upload_due()) + WAKE).max(self.busy_until)
    }

    /// One turn of the packet thread.
    pub fn step(
        &mut self,
        now: Time,
        world: &World<B>,
        machine: &mut Machine,
        buffers: &mut Buffers,
        post: &mut Post<Burst>,
    ) {
        let (clock, cpu_before) = (self.clock(now), self.cpu());
        let (mut datagrams, mut bytes) = (0, 0);
        machine.port.receive(now, buffers, |from, datagram, size| {
            self.mesh.handle_datagram(clock, from, datagram);
            (datagrams, bytes) = (datagrams + 1, bytes + size);
        });
        self.allowance.found_waiting(clock, datagrams);
        self.read_mailbox(now, world, machine);

        let mut reached = now + costs::step(datagrams, bytes);
        self.mesh.handle_timeout(self.clock(reached));
        loop {
            reached = self.transmit(reached, world, machine, buffers, post);
            let Some(ended) = self.run_jobs(reached) else { break };
            reached = ended;
        }

        while let Some(ended) = self.mesh.poll_confirmation() {
            machine.client.answered(now, ended.height, ended.is_safe());
        }

        self.cpu += reached - now;
        self.busy_until = reached;
        // A node that is short of cores pays for the work of all its threads before it goes on.
        if let Some(cores) = world.plan.node(self.node).cores {
            self.busy_until = reached.max(now + (self.cpu() - cpu_before).div_f64(cores.each()));
        }
        let run_time = |clock: Time| self.started.0 + (clock - self.started.1);
        self.gathering_until = run_time(self.mesh.gathering_until());
        let timer = run_time(self.mesh.poll_timeout()).max(self.gathering_until);
        let results = self.workers.iter().filter_map(|worker| worker.results.front());
        let first = results.map(|(done, _)| *done).fold(timer.min(self.disk.due()), Time::min);
        self.alarm = first.max(reached);
    }

    /// The next thing that a lab peer testifies to, and when it happened.
    pub fn poll_testimony(&mut self) -> Option<(Time, Fact)> {
        let (clock, fact) = self.mesh.poll_testimony()?;
        Some((self.started.0 + (clock - self.started.1), fact))
    }

    /// Ends the process, leaving in the store whatever the disk got done.
    pub fn stop(
        &mut self,
        now: Time,
        ending: Ending,
        world: &World<B>,
        store: &mut Store,
        rng: &mut impl Rng,
    ) {
        for event in std::mem::take(&mut self.disk).interrupt(now, ending, rng) {
            self.carry_out(now, event, world, store);
        }
        // That file is never synced.
        if ending == Ending::PowerLoss && rng.random() {
            store.neighbours.clear();
        }
    }

    fn clock(&self, now: Time) -> Time {
        self.started.1 + (now - self.started.0)
    }

    /// Takes in what the workers, the disk and the client have finished.
    fn read_mailbox(&mut self, now: Time, world: &World<B>, machine: &mut Machine) {
        let clock = self.clock(now);
        for worker in &mut self.workers {
            while let Some((_, done)) = worker.results.pop_front_if(|(done, _)| *done <= now) {
                self.mesh.handle_done(clock, done);
            }
        }
        while let Some(event) = self.disk.take_finished(now) {
            match self.carry_out(now, event, world, &mut machine.store) {
                // Nobody waits for what a lab peer signs.
                Some(_) if !machine.client.is_signing() => {}
                Some((height, true)) => self.await_copies(now, height, &mut machine.client),
                Some((_, false)) => machine.client.refused(now, PublishError::Busy),
                None => {}
            }
        }
        let client = &mut machine.client;
        let Some((block, hash, bytes)) = client.take_upload(now) else { return };
        let is_signing = match self.mesh.publish(clock, block.height, bytes.clone()) {
            Err(PublishError::Taken { hash: signed }) if signed == hash.0 => {
                self.mesh.publish_again(clock, block.height, bytes)
            }
            other => other.map(|()| {
                self.disk.write_ahead(now, Priority::Live, block.height, block.size);
                true
            }),
        };
        match is_signing {
            Ok(true) => {}
            Ok(false) => self.await_copies(now, block.height, client),
            Err(error) => client.refused(now, error),
        }
    }

    fn await_copies(&mut self, now: Time, height: u64, client: &mut Client) {
        let clock = self.clock(now);
        self.mesh.confirm(clock, height);
        client.signed(now);
    }

    /// Sends all that is due, and returns when it has done so.
    fn transmit(
        &mut self,
        now: Time,
        world: &World<B>,
        machine: &mut Machine,
        buffers: &mut Buffers,
        post: &mut Post<Burst>,
    ) -> Time {
        let (clock, mut reached) = (self.clock(now), now);
        self.hand_out_events(reached, world, &machine.store);
        let mut sees = |peer, height| _ = machine.supplied.insert((height, peer));
        while let Some((transmit, as_if_from)) =
            self.mesh.poll_transmit(clock, &mut buffers.outgoing, &mut sees)
        {
            let count = buffers.outgoing.len() / transmit.segment_size;
            let size = transmit.segment_size + transmit.omitted;
            let mixed = if size >= world.piece_size() { count } else { 0 };
            reached += costs::send(count, count * size, mixed);
            machine.port.send(reached, &transmit, as_if_from, &world.network, buffers, post);
        }
        self.hand_out_events(reached, world, &machine.store);
        reached
    }

    /// Hands jobs to the workers until it comes to one that it may run itself. Returns when that ends.
    fn run_jobs(&mut self, now: Time) -> Option<Time> {
        let clock = self.clock(now);
        loop {
            let job = self.mesh.poll_job(clock)?;
            let cost = costs::job(job.work());
            if self.allowance.admits(clock, &job) {
                self.allowance.spend(clock, clock + cost);
                self.mesh.handle_done(clock + cost, job.run());
                return Some(now + cost);
            }
            self.cpu += cost + HAND_OVER;
            if let Some(worker) = self.workers.iter_mut().min_by_key(|worker| worker.free_at) {
                worker.free_at = worker.free_at.max(now + WAKE) + cost + HAND_OVER;
                worker.results.push_back((worker.free_at, job.run()));
            }
        }
    }

    fn hand_out_events(&mut self, now: Time, world: &World<B>, store: &Store) {
        while let Some(event) = self.mesh.poll_event() {
            // Every chunk counts as a full one, so that a run is the same without payloads.
            let chunk_len = GENERATION_PIECES * world.piece_size();
            if let Some(request) = self.requests.for_event(event, |_| chunk_len) {
                self.disk.submit(now, request, store);
            }
        }
    }

    /// Applies an event that the disk has finished and answers the mesh. For a block that was
    /// signed here, gives its height and whether it was saved.
    fn carry_out(
        &mut self,
        now: Time,
        request: Request,
        world: &World<B>,
        store: &mut Store,
    ) -> Option<(u64, bool)> {
        let clock = self.clock(now);
        let write = match request {
            Request::Load { height } => {
                self.mesh.handle_loaded(clock, height, store.read(height).cloned());
                return None;
            }
            Request::Write(_, write) => write,
        };
        match write {
            Write::Sign { header, bytes } => {
                let (height, saved) = (header.height(), store.sign(&header, bytes));
                self.mesh.handle_saved(clock, height, saved);
                return Some((height, saved));
            }
            Write::Deliver(block) => {
                self.cpu += costs::serve(block.header.block_len());
                let height = block.header.height();
                let stored = store.deliver(world.share(block));
                self.mesh.handle_stored(clock, height, stored);
            }
            Write::Note(Note::Prune(pruned)) => store.prune(pruned),
            Write::Note(Note::Gap { from, to }) => store.record_gap(from, to),
            Write::Note(Note::Skipped { from, to }) => store.record_skipped(from, to),
            Write::Note(Note::CutOff(cut_off)) => store.record_cut_off(cut_off),
            Write::Neighbours(keys) => store.neighbours = keys,
            Write::Ahead(_) | Write::Discard { .. } | Write::Note(Note::Evidence(_)) => {}
        }
        None
    }
}
