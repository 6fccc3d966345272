//! The node's state machine: it takes each input to the components that it concerns, in the right order.

mod blocks;
mod by_hash;
mod catch_up;
mod conflicts;
mod finality;
mod formats;
mod frames;
#[cfg(feature = "hostile")]
mod hostile;
mod leaders;
mod operator;
mod peers;
mod position;
mod publishing;
mod readiness;
mod reports;
mod send_times;
mod strangers;
mod streaming;
mod view;
mod votes;
mod widths;
mod witnesses;

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::job::{Done, Job};
use rhizome_multicast::multicast::{Multicast, Remembered};
use rhizome_multicast::time::Timer;
use rhizome_multicast::transfer::InFlight;
use rhizome_multicast::{Outgoing, Parcel, Transmit};
use rhizome_trace::{Decision, Quantity, Stage};
use rhizome_wire::names::Height;

use crate::bulletins::Bulletins;
use crate::canvass::Canvasses;
use crate::catch_up::fetcher::Fetcher;
use crate::catch_up::loads::Loads;
use crate::catch_up::{Arrears, Requests};
use crate::comparisons::Comparisons;
use crate::config::{Config, ConfigError};
use crate::contenders::Contenders;
use crate::disputes::Disputes;
use crate::epochs::Epochs;
use crate::event::{Event, Recovered};
use crate::gate::Gate;
use crate::heir::Heir;
use crate::inquiries::Inquiries;
use crate::inventories::Inventories;
use crate::produce::Producer;
use crate::search::Searches;
use crate::skip_survey::SkipSurvey;
use crate::table::Table;
use crate::twins::Twins;
use crate::view::View;
use crate::word::attestations::Relay;
use crate::word::polls::{Polls, Sample};

/// One node of the mesh, with no sockets, threads, disk or clock.
///
/// Feed the mesh with the `handle_*` methods and [`publish`](Mesh::publish). After each batch of
/// those, drain [`poll_transmit`](Mesh::poll_transmit), [`poll_job`](Mesh::poll_job) and
/// [`poll_event`](Mesh::poll_event), then wait for input or until
/// [`poll_timeout`](Mesh::poll_timeout).
pub struct Mesh<B: Backend> {
    config: Config,
    multicast: Multicast<B>,
    /// Work for the disk.
    events: VecDeque<Event>,
    table: Table,
    gate: Gate,
    send_times: send_times::SendTimes,
    inventories: Inventories,
    requests: Requests,
    arrears: Arrears,
    epochs: Epochs,
    heir: Heir,
    polls: Polls,
    skip_survey: SkipSurvey,
    bulletins: Bulletins,
    comparisons: Comparisons,
    contenders: Contenders,
    disputes: Disputes,
    twins: Twins,
    fetcher: Fetcher,
    inquiries: Inquiries,
    loads: Loads,
    producer: Producer,
    searches: Searches,
    strangers: strangers::Strangers,
    view: View,
    /// What the witnesses say of blocks that searches do not find.
    denials: Canvasses,
    /// See [`Self::set_highest_signed`].
    highest_signed: Option<Height>,
}

impl<B: Backend> Mesh<B> {
    /// Starts a node. `seed` must be fresh and secret.
    pub fn new(
        now: Time,
        mut config: Config,
        recovered: Recovered,
        seed: [u8; 32],
    ) -> Result<Self, ConfigError> {
        let me = config.validate()?;
        let Recovered { neighbours, cut_offs, rates, .. } = &recovered;
        let remembered = Remembered { neighbours, cut_offs, rates: *rates };
        let multicast = Multicast::new(now, (me, config.settings()), remembered, seed);
        let around = multicast.around();
        let stamp_offset = StdRng::from_seed(blake3::derive_key("rhizome 1 polls", &seed)).random();
        let table = Table::new(now, &recovered, &config);
        let mut mesh = Mesh {
            epochs: Epochs::new(now, &config, &recovered),
            heir: Heir::default(),
            polls: Polls::new(now, (&config, around), stamp_offset, Sample::new(&seed, &recovered)),
            skip_survey: SkipSurvey::new(now),
            table,
            gate: Gate::default(),
            send_times: Default::default(),
            inventories: Inventories::new(now, &config),
            requests: Requests::default(),
            arrears: Arrears::default(),
            bulletins: Bulletins::recover::<B>(&recovered.bulletins, &config.roster),
            comparisons: Comparisons::default(),
            contenders: Contenders::default(),
            disputes: Disputes::new(&recovered),
            twins: Twins::default(),
            fetcher: Fetcher::new(around.downlink_rate()),
            inquiries: Inquiries::default(),
            loads: Loads::default(),
            producer: Producer::new(&config, &seed, &recovered),
            searches: Searches::default(),
            strangers: strangers::Strangers::new(Relay::new(&seed, config.roster.network_id())),
            view: View::new(multicast.around().me, &seed),
            denials: Canvasses::for_denials(),
            highest_signed: None,
            events: VecDeque::new(),
            config,
            multicast,
        };
        mesh.polls.defended.extend(&recovered.defended);
        if let Some(advertise) = &mesh.config().advertise {
            mesh.set_own_addresses(advertise.literal());
        }
        mesh.apply_roster(now);
        mesh.table.release_recovered(&recovered);
        for (header, bytes) in recovered.unfinished {
            let height = header.height();
            if mesh.table.lacks(height) {
                mesh.open_own(now, header, bytes);
                mesh.handle_saved(now, height, true);
            }
        }
        Ok(mesh)
    }

    /// Gives fresh bytes from the operating system, from which handshakes then draw their secrets. Without them, whoever
    /// reads this process's memory can work out the keys of all its past links from the seed.
    pub fn set_entropy(&mut self, entropy: &[u8; 32]) {
        self.multicast.set_entropy(entropy);
    }

    /// Takes in the result of a job.
    pub fn handle_done(&mut self, now: Time, done: Done<B>) {
        self.multicast.handle_done(now, done);
        self.settle(now);
    }

    /// Does whatever is due. Calling it early does no harm.
    pub fn handle_timeout(&mut self, now: Time) {
        self.multicast.begin_turn(now);
        self.follow_multicast(now);
        if self.multicast.is_due(now, Timer::Upkeep) {
            // First the neighbours, then the blocks that depend on them, then what is missing.
            self.review_conduct(now);
            self.multicast.handle_upkeep(now);
            self.follow_multicast(now);
            self.review_position(now);
            self.review_leaders(now);
            let heights = (self.table.position().get(), self.table.newest().unwrap_or_default());
            self.multicast.review_trees(now, heights);
            self.review_streams(now);
            self.review_blocks(now);
            self.review_catch_up(now);
            self.review_epoch(now);
            self.review_polls(now);
            self.review_strangers(now);
            self.review_skips(now);
            self.review_inquiries(now);
            self.review_searches(now);
            self.review_view(now);
            self.review_format(now);
        }
        if self.multicast.begin_review(now) {
            let is_committing = self.commit_ahead(now);
            let pulls = self.fetcher.pulls(now, &self.table, &self.multicast);
            self.multicast.pull(now, pulls, is_committing);
        }
        self.multicast.end_turn(now);
        self.follow_multicast(now);
    }

    /// When [`handle_timeout`](Mesh::handle_timeout) and the `poll_*` methods are next needed.
    pub fn poll_timeout(&self) -> Time {
        self.multicast.poll_timeout().min(self.producer.poll_timeout())
    }

    /// While pieces stream in, waking for each datagram and timer costs more than the work does.
    /// Until this time a driver may leave both to pile up. The uplink is never left idle for it.
    pub fn gathering_until(&self) -> Time {
        self.multicast.gathering_until()
    }

    /// What to tell [`Allowance::set_strides`](crate::Allowance::set_strides).
    pub fn takes_strides(&self) -> bool {
        self.multicast.around().takes_strides()
    }

    /// The next piece of work for a worker thread. Those given first matter most.
    pub fn poll_job(&mut self, now: Time) -> Option<Job<B>> {
        self.poll_signing(now)
            .or_else(|| self.producer.poll_segment(now, &self.table, &self.multicast))
            .or_else(|| self.multicast.poll_job(now))
    }

    fn poll_signing(&mut self, now: Time) -> Option<Job<B>> {
        let signing = self.producer.poll_signing(now, &self.multicast)?;
        let (height, trace) = (signing.header.height, self.multicast.recorder());
        self.producer.signatures.expect(height);
        let spreading = Vec::from_iter(self.multicast.spreading(now));
        let count = spreading.iter().filter(|block| block.lacking > 0).count() as f64;
        let InFlight { lacking, taken, .. } = spreading.into_iter().sum();
        let inputs = [("lacking", lacking as f64), ("lately_taken", taken.into())];
        let decision = Decision::new(count, count + 1.0, "the window had room", &inputs);
        trace.decide(now, Quantity::InFlight, None, decision);
        trace.stage(now, height.0, Stage::Signing);
        Some(Job::sign(now, signing))
    }

    /// The next thing for the disk to do.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Replaces the contents of `out` with the next datagrams to send. They are already paced.
    pub fn poll_transmit(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Transmit> {
        self.multicast.poll_transmit(now, out)
    }

    /// Like calling [`poll_transmit`](Mesh::poll_transmit) until it gives nothing, but other threads can mix and seal the
    /// pieces. All datagrams must leave in the order given, by either method.
    pub fn drain_parcels(&mut self, now: Time, send: impl FnMut(Parcel<B>)) {
        self.multicast.drain_parcels(now, send);
    }

    /// The first of the three parts of [`poll_transmit`](Mesh::poll_transmit), for those who want
    /// to see the frames: the next probe, handshake, keepalive, direct datagram or padding.
    pub fn poll_overlay(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Transmit> {
        self.multicast.poll_overlay(now, out)
    }

    /// The second part of [`poll_transmit`](Mesh::poll_transmit): the next frames.
    /// [`seal`](Mesh::seal) them before polling again.
    pub fn poll_outgoing(&mut self, now: Time) -> Option<Outgoing> {
        self.multicast.poll_outgoing(now)
    }

    /// The third part of [`poll_transmit`](Mesh::poll_transmit): seals frames into `out`, and
    /// counts them against the uplink.
    pub fn seal(&mut self, now: Time, outgoing: &Outgoing, out: &mut Vec<u8>) -> Option<Transmit> {
        self.multicast.seal(now, outgoing, out)
    }
}

#[cfg(test)]
mod tests {
    use rhizome_multicast::backend::Ristretto;
    use rhizome_trace::Event;
    use rhizome_trace::Quantity::Stalled;

    use super::Mesh;
    use crate::event::Recovered;
    use crate::fixtures::{ME, at, config};

    #[test]
    fn a_pause_before_the_first_sample_is_a_stall_and_the_time_before_the_start_is_none() {
        for start in [0, 60_000] {
            let mut mesh =
                Mesh::<Ristretto>::new(at(start), config(ME), Recovered::default(), [1; 32])
                    .unwrap();
            mesh.handle_timeout(at(start));
            mesh.handle_timeout(at(start + 2000));
            let trace = mesh.recorder().snapshot(0);
            let states = trace.records().filter_map(|record| match record.unwrap().event {
                Event::State { values, .. } => Some(values),
                _ => None,
            });
            let stalls = states.flatten().filter(|&(quantity, _)| quantity == Stalled);
            let stalled_ms = stalls.map(|(_, ms)| ms as u64).sum::<u64>();
            assert!((1800..=2000).contains(&stalled_ms), "{stalled_ms} ms");
        }
    }
}
