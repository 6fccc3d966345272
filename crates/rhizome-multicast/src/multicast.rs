//! The half of a node that moves pieces, as one state machine.
//!
//! Its owner gives it *orders*, and hears what came of them by [`Report`]s. It may read the [`Transfers`], and
//! changes none itself.
//!
//! | Module | Orders |
//! |---|---|
//! | this one | Time, and what to send |
//! | [`blocks`] | Open, send, store and close a block |
//! | [`own`] | Plan and code this node's blocks |
//! | [`pulls`] | Whom to ask for which block, and in what order |
//! | [`frames`] | Datagrams, pieces and feedback that have come |
//! | [`jobs`] | Work for other threads |
//! | [`parcels`] | Datagrams for another thread to finish |
//! | [`peers`] | Blame or cut off a peer, and take a new roster |
//! | [`host`] | What the driver knows of its socket, clock and cores |
//! | [`votes`] | Votes, and who is about to produce |

mod blocks;
mod frames;
mod host;
mod jobs;
mod own;
mod parcels;
mod peers;
mod pulls;
mod votes;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::{SmallRng, StdRng};
use rand::{RngExt, SeedableRng};
use rhizome_link::{Class, Pacer, PeerId, QUIET, Route, Sending, Time, ip_overhead};
use rhizome_overlay::{Overlay, PublicKey, Reply, Role};
use rhizome_trace::Recorder;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Advert, Frame, is_piece, may_wait};

pub use self::blocks::{Closed, Opening, STRANGER};
pub use self::frames::Heights;
pub use self::pulls::{Pulling, Pulls};
use crate::around::Around;
use crate::backend::Backend;
use crate::congestion::{Congestion, PADDING_LEN};
use crate::intake::Intake;
use crate::links::Links;
use crate::material::Materials;
use crate::messages::votes::Votes;
use crate::messages::{Messages, ReplyPath};
use crate::neighbourhood::Neighbourhood;
use crate::neighbours::Neighbours;
use crate::output::{Output, Report};
use crate::report::{Counters, CutOff, Rates};
use crate::run_buffer;
use crate::sampler::Sampler;
use crate::score::Scores;
use crate::settings::Settings;
use crate::slack::Slack;
use crate::slot::{Slot, SlotSet};
use crate::tick::{self, Tick};
use crate::time::{LONGEST_STALL, MAX_TURN, ON_TIME, TIMER_SLACK, Timer};
use crate::transfer::{Link, Stage, Transfer};
use crate::transfers::Transfers;
use crate::uplink::{Outgoing, Queued, Transmit, Uplink, Urgency};
use crate::verify::Verifier;

/// How soon adverts are answered while a block is on its way and some stripe has no parent.
const URGENT_UPKEEP: Duration = Duration::from_millis(3);
/// Pulls may run ahead of the downlink's rate by this many milliseconds.
const PULL_BURST_MS: u64 = 15;

/// What a node remembers of its links when it starts.
#[derive(Default)]
pub struct Remembered<'a> {
    pub neighbours: &'a [PublicKey],
    pub cut_offs: &'a [CutOff],
    pub rates: Rates,
}

/// A node's links, trees and blocks in memory. Its owner decides which blocks those are.
pub struct Multicast<B: Backend> {
    config: Settings,
    overlay: Overlay,
    pub(crate) around: Neighbourhood,
    transfers: Transfers<B>,
    intake: Intake<B>,
    messages: Messages,
    votes: Votes,
    pub(crate) out: Output<B>,
    sampler: Sampler,
    /// For coding coefficients and for breaking ties. Nothing is lost if it can be predicted.
    rng: SmallRng,
    materials: Materials<B>,
    /// Paces pulls to the downlink's rate, because the pieces of each arrive all at once.
    downlink: Pacer,
    tick: Tick,
    slack: Slack,
    /// The burst that the last run was of.
    served: Option<(Slot, Queued)>,
    /// A run that was made to share a send, and did not fit. Its packet numbers are set, so it goes next.
    sequel: Option<Outgoing>,
    /// See [`set_narrow`](Self::set_narrow).
    is_narrow: bool,
    /// Runs are being served for [parcels](Self::drain_parcels).
    serves_bare: bool,
    /// When the next upkeep is due if the node has work, until it is known to have some.
    busy_upkeep: Option<Time>,
}

impl<B: Backend> Multicast<B> {
    /// `seed` must be fresh and secret.
    pub fn new(
        now: Time,
        (me, config): (PeerId, Settings),
        remembered: Remembered<'_>,
        seed: [u8; 32],
    ) -> Self {
        let (roster, tuning) = (&config.roster, config.tuning);
        let votes = Votes::new(now, &seed);
        let mut secret_rng = StdRng::from_seed(seed);
        let mut rng = SmallRng::from_rng(&mut secret_rng);
        let congestion =
            Congestion::new(config.uplink_mbit, config.downlink_mbit, remembered.rates);
        let uplink = congestion.uplink_rate();
        let known: Vec<_> =
            remembered.neighbours.iter().filter_map(|key| roster.find(key)).collect();
        let seed = secret_rng.random();
        let scores = Scores::new(remembered.cut_offs.iter().map(|cut_off| cut_off.key));
        let around = Neighbourhood::new(me, roster.len(), tuning, scores, congestion);
        let mut overlay = Overlay::new(now, &config.identity, me, Arc::clone(roster), &known, seed)
            .with_openness(now, &config.openness)
            .with_pins(&config.pins)
            .with_tuning(tuning.overlay)
            .with_trace(around.trace.clone());
        overlay.set_may_wait(may_wait);
        let mut out = Output::new(Uplink::new(uplink));
        out.timers.set(Timer::Upkeep, now + Timer::Upkeep.period().mul_f32(rng.random()));

        let mut multicast = Multicast {
            materials: Materials::default(),
            downlink: Pacer::new(around.congestion.downlink_rate(), 0),
            intake: Intake::new(Verifier::new(Arc::clone(roster), tuning.verify_batch, secret_rng)),
            config,
            overlay,
            around,
            transfers: Transfers::default(),
            messages: Messages::default(),
            votes,
            out,
            sampler: Sampler::default(),
            rng,
            tick: Tick::default(),
            slack: Slack::default(),
            served: None,
            sequel: None,
            is_narrow: false,
            serves_bare: false,
            busy_upkeep: None,
        };
        multicast.apply_roster(now);
        multicast
    }

    // ---- What the owner sees ----

    /// The next thing that the owner must know. Drain these after each order that may have an effect on them.
    #[inline]
    pub fn poll_report(&mut self) -> Option<Report> {
        self.out.reports.pop_front()
    }

    pub fn settings(&self) -> &Settings {
        &self.config
    }

    pub fn transfers(&self) -> &Transfers<B> {
        &self.transfers
    }

    pub fn neighbours(&self) -> &Neighbours {
        &self.around.neighbours
    }

    pub fn around(&self) -> Around<'_> {
        Around::new(&self.around)
    }

    pub fn links(&mut self) -> Links<'_> {
        self.transfers_and_links().1
    }

    pub fn transfers_and_links(&mut self) -> (&Transfers<B>, Links<'_>) {
        let Multicast { transfers, config, around, out, rng, .. } = self;
        (transfers, Links::new((config, around), &mut out.uplink, rng))
    }

    pub fn recorder(&self) -> &Recorder {
        &self.around.trace
    }

    pub fn counters(&self) -> &Counters {
        &self.out.counters
    }

    /// A node has one set of totals, so the owner adds its own here.
    pub fn counters_mut(&mut self) -> &mut Counters {
        &mut self.out.counters
    }

    // ---- Time ----

    /// When the datagram in hand would have been read, had the driver not slept until the tick.
    #[inline]
    fn without_tick(&self, now: Time) -> Time {
        now - (self.tick.next().min(now) - self.around.socket.read_through(now))
    }

    /// Keeps the time for which the driver chose to leave a datagram unread out of its link's delays.
    #[inline]
    fn excuse_wait(&mut self, now: Time, datagram: &[u8]) {
        let is_quiet = datagram.first() == Some(&QUIET);
        let at =
            if is_quiet { self.around.socket.read_through(now) } else { self.without_tick(now) };
        self.overlay.set_left_unread(now - at);
    }

    /// Takes note of how late the driver has come to the timers, sets the next tick, and tends the links.
    pub fn begin_turn(&mut self, now: Time) {
        let late = now - self.out.timers.next().max(self.tick.next());
        self.around.congestion.record_stall(now, late);
        self.around.congestion.record_socket_lag(now, now - self.around.socket.read_through(now));
        self.overlay.set_behind(self.around.congestion.is_behind(now));
        if late >= LONGEST_STALL || (late >= MAX_TURN && self.around.congestion.is_starved(now)) {
            self.overlay.record_shortage(now);
        }
        if late > TIMER_SLACK {
            let stall = (late - TIMER_SLACK).min(LONGEST_STALL);
            self.transfers.record_stall(stall);
        }
        self.sampler.record_late_timer(late);
        self.review_slack(now);

        let strides = self.around.takes_strides();
        let stretches = self.transfers.busy().filter_map(|transfer| transfer.stretch(now, strides));
        self.tick.set_stretch(stretches.reduce(f32::min).unwrap_or(1.0));
        let is_ending = (self.transfers.busy())
            .any(|transfer| transfer.is_ending() && transfer.block().lacking() > 0);
        let Neighbourhood { socket, congestion, .. } = &self.around;
        let rate = congestion.uplink_rate().max(congestion.downlink_rate());
        self.tick.begin_turn(socket.read_through(now), is_ending, rate);

        // A block's last pieces are on the way to its delivery, also once they are all here.
        let is_pressing = (self.transfers.busy())
            .any(|transfer| transfer.is_ending() && transfer.block().stage() == Stage::Gathering);
        self.intake.set_patience(if is_pressing {
            Duration::ZERO
        } else {
            self.tick.patience(rate)
        });
        self.overlay.handle_timeout(now);
        self.follow_overlay(now);
    }

    /// The uplink's queue already gives the line to live blocks, so old ones wait only for the cores of either end. A
    /// neighbour that lags would take its requests back too late.
    fn review_slack(&mut self, now: Time) {
        let is_passing = self.transfers.iter().any(|transfer| transfer.is_passing(now));
        let mut held = SlotSet::default();
        if self.slack.review(now, is_passing) {
            let is_crowded = self.around().is_crowded(now);
            let slots = self.around.neighbours.iter().map(|(slot, _)| slot);
            held = slots.filter(|&slot| is_crowded || self.around.is_lagging(slot)).collect();
        }
        self.out.uplink.hold_old(held);
    }

    /// Ends a turn that has done whatever [was due](Self::is_due).
    pub fn end_turn(&mut self, now: Time) {
        if now >= self.around.congestion.poll_timeout() {
            self.refresh_links(now);
        }
    }

    pub fn is_due(&self, now: Time, timer: Timer) -> bool {
        self.out.timers.has_expired(timer, now)
    }

    pub fn make_due(&mut self, now: Time, timer: Timer) {
        self.out.timers.advance(timer, now);
    }

    /// A node that has asked for something, or has news, sees to it sooner than on the links' beat.
    fn keep_busy(&mut self, now: Time) {
        if let Some(at) = self.busy_upkeep.take() {
            self.out.timers.advance(Timer::Upkeep, at.max(now));
        }
    }

    /// Tells the overlay, the host and the trace how the links stand. An idle node's next upkeep shares a
    /// wake-up with its keepalives.
    pub fn handle_upkeep(&mut self, now: Time) {
        self.refresh_links(now);
        // A node that takes strides has no more upkeeps than an idle one.
        let period = Timer::Upkeep.period() * if self.around.takes_strides() { 2 } else { 1 };
        let soonest = *self.busy_upkeep.insert(now + period);
        self.out.timers.set(Timer::Upkeep, soonest.max(self.overlay.next_beat()));
        if self.around.neighbours.iter().any(|(_, neighbour)| neighbour.rates.is_held_back) {
            self.overlay.record_full_downlink(now);
        }
        self.out.reports.extend(self.around.congestion.poll_remember().map(Report::Rates));
        let (backlog, control) = (self.backlog(), self.out.counters.control_bytes);
        self.sampler.handle_upkeep(now, &self.around, &self.transfers, backlog, control);
    }

    /// When the next timer, check or send is due.
    pub fn poll_timeout(&self) -> Time {
        let timers = self.overlay.poll_timeout().min(self.out.timers.next()).min(self.votes_at());
        let timers = timers.min(self.around.congestion.poll_timeout()).min(self.padding_at());
        if self.transfers.is_empty() {
            return timers;
        }
        (self.transfers.busy().map(Transfer::poll_timeout).fold(timers, Time::min))
            .min(self.out.uplink.poll_timeout())
            .min(self.intake.poll_timeout(&self.around))
    }

    /// Until when the driver may sleep through datagrams and timers.
    pub fn gathering_until(&self) -> Time {
        self.tick.next().min(self.out.uplink.poll_timeout())
    }

    // ---- Sending ----

    /// Replaces the contents of `out` with the next datagrams to send.
    pub fn poll_transmit(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Transmit> {
        if let Some(transmit) = self.poll_overlay(now, out) {
            return Some(transmit);
        }
        loop {
            let mut outgoing = self.poll_outgoing(now)?;
            self.bundle(now, &mut outgoing);
            let transmit = self.seal(now, &outgoing, out);
            run_buffer::give_back(outgoing.frames);
            if transmit.is_some() {
                return transmit;
            }
        }
    }

    /// The next probe, handshake, keepalive, direct datagram or padding.
    pub fn poll_overlay(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Transmit> {
        out.clear();
        if let Some(peer) = self.overlay.next_keepalive()
            && self.out.uplink.replace_keepalive(peer)
        {
            return None;
        }
        let next = self.poll_links(now, out).or_else(|| {
            let route = self.messages.poll_transmit(out)?;
            let is_expendable = rhizome_link::is_direct_reply(out);
            Some(Sending { is_expendable, ..Sending::single(route, out.len()) })
        });
        let next = next.or_else(|| self.poll_votes(now, out));
        let Some(sending) = next else { return self.poll_padding(now, out) };
        let headers = out.len() / sending.segment_size * ip_overhead(sending.route.remote);
        self.out.uplink.record_sent(now, out.len() + headers);
        Some(sending.into())
    }

    /// The overlay's next datagram, as far as the strangers' share allows.
    fn poll_links(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Sending> {
        let strangers = &mut self.out.uplink.strangers;
        loop {
            let sending = self.overlay.poll_sending(now, out)?;
            let to = sending.route.remote;
            let bytes = out.len() + out.len() / sending.segment_size * ip_overhead(to);
            if Reply::is_one(out) {
                if !strangers.allow_at_door(now, bytes) {
                    out.clear();
                    continue;
                }
            } else if strangers.has_guests() {
                let mut neighbours = self.around.neighbours.iter();
                if let Some((slot, _)) = neighbours.find(|(_, peer)| peer.link.path.address == to) {
                    strangers.record_control(now, slot, bytes);
                }
            }
            return Some(sending);
        }
    }

    /// The next control frame. A guest that has had its share of those goes without, as if they were lost.
    fn poll_control(&mut self, now: Time) -> Option<Outgoing> {
        loop {
            let control = self.out.uplink.poll_control()?;
            let strangers = &self.out.uplink.strangers;
            let slot = || self.around.neighbours.slot_of(control.peer);
            if !strangers.has_guests()
                || slot().is_none_or(|slot| strangers.allows_control(now, slot))
            {
                return Some(control);
            }
        }
    }

    fn padding_at(&self) -> Time {
        if self.around.congestion.wants_padding() {
            self.out.uplink.padding_at()
        } else {
            Time::MAX
        }
    }

    fn poll_padding(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Transmit> {
        if now < self.padding_at() {
            self.tick.end_by(self.padding_at());
            return None;
        }
        let ((slot, packets), frame_len) = (self.around.congestion.poll_padding()?, PADDING_LEN);
        let (peer, frames) = (self.around.neighbours.get(slot)?.id, vec![0; packets * frame_len]);
        self.out.counters.padding_bytes += frames.len() as u64;
        self.out.uplink.wake(now);
        self.seal(
            now,
            &Outgoing { peer, class: Class::Padding, frames, frame_len, omitted: 0 },
            out,
        )
    }

    /// The next frames, which must be sealed before any others are polled.
    pub fn poll_outgoing(&mut self, now: Time) -> Option<Outgoing> {
        if self.sequel.is_some() {
            return self.sequel.take();
        }
        if !self.out.uplink.has_control() && !self.transfers.is_empty() {
            let backlog = self.backlog();
            self.transfers.visit_busy(|transfer| {
                transfer.queue_feedback(
                    now,
                    backlog,
                    &self.around,
                    &mut self.out.uplink,
                    &mut self.rng,
                )
            });
        }
        if let Some(control) = self.poll_control(now) {
            if self.busy_upkeep.is_some()
                && !may_wait(&control.frames)
                && !Frame::parse(&control.frames).is_ok_and(|frame| frame.is_answer())
            {
                self.keep_busy(now);
            }
            return Some(control);
        }
        self.out.uplink.hold(self.intake.overdue(now, &self.around));
        self.out.uplink.set_lead(self.lead(now));
        while let Some((slot, queued)) = self.out.uplink.poll_burst(now) {
            if let Some(run) = self.serve(now, slot, queued, 0) {
                return Some(run);
            }
        }
        None
    }

    /// Makes a burst's next run, which follows `unsealed` datagrams on its link.
    fn serve(
        &mut self,
        now: Time,
        slot: Slot,
        queued: Queued,
        unsealed: usize,
    ) -> Option<Outgoing> {
        let peer = self.around.neighbours.get(slot)?.id;
        let next_number = self.overlay.next_number(peer) + unsealed as u64;
        let uplink_bits_per_s = self.around.congestion.run_rate();
        let link = Link { slot, next_number, uplink_bits_per_s, is_bare: self.serves_bare };
        let (transfer, waiting) = (self.transfers.find_mut(queued.block)?, self.out.mixes.len());
        let run = transfer.serve(now, link, queued, &self.around, &mut self.out, &mut self.rng)?;
        let Some((route, _)) = self.overlay.way(peer) else {
            self.out.mixes.truncate(waiting);
            return None;
        };
        let bytes = run.wire_bytes(route.remote);
        self.out.uplink.record_burst(now, slot, bytes);
        self.tick.record_pieces(now, run.count());
        self.served = Some((slot, queued));
        Some(run)
    }

    /// Adds to the frames that were polled last whatever may share their send.
    pub fn bundle(&mut self, now: Time, outgoing: &mut Outgoing) {
        self.out.uplink.bundle(outgoing);
        while outgoing.class == Class::Bulk
            && let Some(run) = self.poll_sequel(now, outgoing)
        {
            // The datagrams of one send must be of one size. A short head's first byte is more than its kind.
            let are_pieces = is_piece(&run.frames) && is_piece(&outgoing.frames);
            let is_alike = run.frames[0] == outgoing.frames[0] || are_pieces;
            if !is_alike || run.frame_len != outgoing.frame_len {
                self.sequel = Some(run);
                return;
            }
            outgoing.frames.extend_from_slice(&run.frames);
            run_buffer::give_back(run.frames);
        }
    }

    /// The next run for the same neighbour, if it is due now and of a generation of the same size.
    fn poll_sequel(&mut self, now: Time, unsealed: &Outgoing) -> Option<Outgoing> {
        let (slot, last) = self.served.take()?;
        let bytes = unsealed.wire_bytes(self.overlay.way(unsealed.peer)?.0.remote);
        let datagrams = unsealed.count();
        let next = self.out.uplink.peek_sequel(now, slot, last, (datagrams, bytes))?;
        let geometry = self.transfers.find_mut(last.block)?.block().geometry();
        if geometry.pieces(next.generation) != geometry.pieces(last.generation) {
            return None;
        }
        let next = self.out.uplink.pop_sequel(slot)?;
        self.serve(now, slot, next, datagrams)
    }

    /// How far ahead of its pacer the uplink sends, so that the line has work until the next tick. That takes a
    /// queue on the way, and an uplink that has dropped packets may have none.
    fn lead(&self, now: Time) -> Duration {
        let congestion = &self.around.congestion;
        let has_queue = congestion.run_rate() == congestion.uplink_rate();
        if has_queue && now < self.tick.next() && !congestion.wants_padding() {
            tick::period(congestion.uplink_rate())
        } else {
            Duration::ZERO
        }
    }

    /// Seals frames into `out`, and counts them against the uplink.
    pub fn seal(&mut self, now: Time, outgoing: &Outgoing, out: &mut Vec<u8>) -> Option<Transmit> {
        out.clear();
        let (mut to, first) = (None, self.overlay.next_number(outgoing.peer));
        for frame in outgoing.frames.chunks(outgoing.frame_len) {
            to = Some(self.overlay.seal(now, outgoing.peer, outgoing.class, frame, out)?);
        }
        // If the path's MTU is too small for a frame, `out` has only its first fragment. The others
        // count against the uplink's pacer when `poll_overlay` gives them.
        let segment_size = out.len() / outgoing.count();
        self.record_sealed(now, outgoing, (to?, first), segment_size)
    }

    /// Counts frames against the uplink, which go to an address with numbers from the `first` on.
    fn record_sealed(
        &mut self,
        now: Time,
        outgoing: &Outgoing,
        (to, first): (SocketAddr, u64),
        segment_size: usize,
    ) -> Option<Transmit> {
        let (count, omitted) = (outgoing.count(), outgoing.omitted);
        let bytes = count * (segment_size + omitted + ip_overhead(to));
        self.out.uplink.record_sent(now, bytes);
        if let Some(slot) = self.around.neighbours.slot_of(outgoing.peer) {
            let numbers = first..self.overlay.next_number(outgoing.peer);
            let trailing = self.overlay.take_trailing_bytes(outgoing.peer);
            let congestion = &mut self.around.congestion;
            let pace = congestion.pacing_rate();
            congestion.sent(now, slot, outgoing.class, numbers, bytes + trailing);
            // A fast burst would overflow a queue before the links are next refreshed.
            if congestion.pacing_rate() < pace {
                self.out.uplink.set_pace(now, congestion.pacing_rate());
            }
            if outgoing.class == Class::Control {
                self.out.uplink.strangers.record_control(now, slot, bytes + trailing);
            } else if trailing > 0 && outgoing.class == Class::Bulk {
                // `serve` has counted the pieces as if they went whole.
                let excess = (bytes + trailing).saturating_sub(outgoing.wire_bytes(to));
                self.out.uplink.record_burst(now, slot, excess);
            }
        }
        let (Route { local: source, .. }, offload) = self.overlay.way(outgoing.peer)?;
        Some(Transmit { to, source, segment_size, omitted, offload, is_expendable: false })
    }

    /// Sends a member a message or a question, by the shortest way.
    pub fn ask(&mut self, now: Time, member: PeerId, frame: &Frame<'_>) {
        // No member answers a stranger.
        if self.overlay.is_open_follower()
            && !self.overlay.role(member).is_some_and(Role::is_pinned)
        {
            return;
        }
        self.keep_busy(now);
        let Multicast { messages, overlay, config, around, out, .. } = self;
        let to = (member, overlay.addresses(member));
        messages.send(now, to, frame, config, around, &mut out.uplink);
    }

    /// Sends a member a question at this address, and by no other way.
    pub fn ask_only_at(&mut self, to: (PeerId, std::net::SocketAddr), frame: &Frame<'_>) {
        self.messages.send_only_to(to, frame, &self.config);
    }

    /// Answers a message or a question the way that it came.
    pub fn answer(&mut self, now: Time, to: (PeerId, ReplyPath), frame: &Frame<'_>) {
        let Multicast { messages, config, around, out, .. } = self;
        messages.reply(now, to, frame, config, around, &mut out.uplink);
    }

    /// How long the uplink needs for what is queued.
    fn backlog(&self) -> Duration {
        self.out.uplink.backlog(self.config.usual_width(), self.around.congestion.uplink_rate())
    }

    // ---- Links and trees ----

    /// Takes in the links' latest estimates, and sets the rates by them.
    fn refresh_links(&mut self, now: Time) {
        let before = self.around.congestion.uplink_rate();
        for (slot, neighbour) in self.around.neighbours.iter() {
            self.around.stakes[slot] = self.config.roster.relative_stake(neighbour.id);
        }
        let stakes_differ = self.config.roster.relative_stake(self.around.me) != 1.0;
        let spare = if stakes_differ { ON_TIME / 10 } else { Duration::ZERO };
        self.around.spare_bytes = (before as f64 / 8.0 * spare.as_secs_f64()) as usize;
        self.out.counters.rate_cuts += self.around.refresh(now, |id| self.overlay.stats(id));
        // What the node's own uplink drops is not its neighbours' waste.
        let congestion = &self.around.congestion;
        if congestion.uplink_rate() < before / 2 || congestion.is_uplink_contested() {
            self.transfers.iter_mut().for_each(Transfer::forgive_waste);
        }
        let fears_flood = self.around.neighbours.are_all_new(now)
            && self.transfers.iter().any(Transfer::is_hedged_in_bulk);
        for (peer, grant) in self.around.grants(self.transfers.demand(now), fears_flood) {
            self.overlay.set_grant(peer, grant);
            self.overlay.set_congested(peer, self.around.congestion.is_uplink_congested(now));
        }
        self.out.uplink.set_rates(
            now,
            self.around.congestion.pacing_rate(),
            &self.around.neighbours,
        );
        if let Some(slots) = self.config.openness.followers {
            let rate = self.around.congestion.uplink_rate();
            let guests = self.around.neighbours.iter().filter(|(_, peer)| peer.role == Role::Guest);
            self.out.uplink.strangers.set_rate(now, (rate, slots), guests.map(|(slot, _)| slot));
        }
        let congestion = &self.around.congestion;
        let (uplink, downlink) = (congestion.uplink_rate(), congestion.downlink_rate());
        self.downlink.set(now, downlink * 9 / 10, (downlink * PULL_BURST_MS / 8000) as usize);
        self.out.reports.push_back(Report::Line { uplink, downlink });
    }

    fn handle_advert(&mut self, now: Time, slot: Slot, advert: Advert) {
        if let Some(producer) = self.around.trees.handle_advert(slot, advert)
            && self
                .transfers
                .blocks()
                .any(|transfer| transfer.root() == producer && transfer.is_live(now))
        {
            self.out.timers.advance(Timer::Upkeep, now + URGENT_UPKEEP);
        }
    }

    /// Tends the trees of the producers that are next, by the position and the newest height.
    pub fn review_trees(&mut self, now: Time, heights: (Option<Height>, Height)) {
        let Neighbourhood { neighbours, trees, .. } = &mut self.around;
        let range = |id| self.overlay.producer_delay(now, id);
        let review = trees.review(now, &self.config, neighbours, heights, range, &mut self.rng);
        self.out.counters.route_changes += review.changes as u64;
        if review.started {
            self.out.timers.advance(Timer::Upkeep, now);
        }
        if !review.adverts.is_empty() {
            self.overlay.set_needs_route(now, trees.poll_starved(now));
        }
        for (peer, adverts, urgency) in review.adverts {
            match urgency {
                Urgency::Rider => self.out.uplink.queue_rider(peer, &Frame::Adverts(adverts)),
                Urgency::Due => {
                    self.out.uplink.queue_control(peer, &Frame::Adverts(adverts));
                    self.keep_busy(now);
                }
            }
        }
    }
}
