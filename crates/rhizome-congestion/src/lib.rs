//! Congestion control: finding the rates at which to send and receive, with none configured.
//!
//! Two things set this apart from TCP's problem. Up to 30 % of packets are lost at random, and that
//! must slow nothing. And traffic is a burst every two seconds that is over within a few round trips,
//! so a rate has to be known beforehand and remembered.
//!
//! ```text
//!             what the links have in common          what one link shows alone
//!  sender     the uplink's limit (uplink, probe)
//!  receiver   the downlink's limit (downlink)        the path's limit (downlink)
//!                         └────── a grant to each neighbour ──────┘
//! ```
//!
//! All three follow one rule, [`limit`], fed with one kind of [`sample`]: the loss and the queueing
//! delay under load, less the [`baseline`] that the links show while the node is idle.
//!
//! Invariants: everything that is remembered expires or is tested again. A third of the neighbours
//! can move only their own links' limits, up or down.
//!
//! `journal/limits.md` has the designs that lost, and the measurements behind the constants.
//!
//! Programs use `rhizome-mesh`. Whatever that does not export may change in any release.

#![expect(missing_docs, reason = "most items are public only for the crates above")]
#![allow(clippy::len_without_is_empty, reason = "it would ask for methods that nobody calls")]
#![allow(rustdoc::private_intra_doc_links, reason = "the comments are for those who read the code")]

mod baseline;
mod brim;
mod calm;
mod downlink;
#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
mod limit;
mod peak;
mod policer;
mod probe;
mod rival;
mod sample;
pub mod slot;
mod stall;
#[cfg(test)]
mod tests;
pub mod time;
mod uplink;
mod wander;

use std::ops::Range;
use std::time::Duration;

use rhizome_link::{Class, FAST_INTERVAL, Grant, LinkStats, Time};
use rhizome_trace::{Decision, Quantity};

pub use self::calm::CalmLoss;
use self::downlink::DownlinkControl;
use self::limit::{DROPS, SEARCH_STEP};
pub use self::probe::PADDING_LEN;
use self::rival::{IdleQueues, Rivals};
use self::stall::Stalls;
use self::uplink::UplinkControl;
use self::wander::Wander;
use crate::slot::{Slot, Slots};

/// The rate of a line until something is known, or once that has lapsed, in bit/s.
const FIRST_GUESS: f64 = 200e6;
/// The shortest interval over which a limit is judged.
const INTERVAL: Duration = Duration::from_millis(50);
/// A link says nothing about an interval in which it carried fewer packets.
const MIN_LINK_PACKETS: u64 = 5;
/// The node is idle once it has sent no block data or padding, and received no useful piece, for
/// this long.
const IDLE_AFTER: Duration = Duration::from_millis(120);
/// A rate is written to the disk again once it has changed by one part in this many.
const REMEMBER_PART: u32 = 16;

/// What a node has found out about its own line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rates {
    /// The uplink's rate in Mbit/s, if it has been measured.
    pub uplink_mbit: Option<u32>,
    /// The downlink's rate in Mbit/s, if it has been full.
    pub downlink_mbit: Option<u32>,
}

/// What congestion control has found out about one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkRates {
    /// The most that can arrive over it, in bit/s, if its path has shown a limit.
    pub path_limit: Option<u64>,
    /// The neighbour is sending, and this node's downlink has no room for more.
    pub is_held_back: bool,
    /// The most loss that redundancy on this link should cover, which leaves out a bottleneck's drops.
    pub loss_to_cover: f32,
    /// Another flow keeps a queue on the way to the neighbour full, so packets must leave one by one.
    pub is_contested: bool,
}

/// What the node itself is doing, which colours what its links show.
#[derive(Clone, Copy, Debug)]
struct Host {
    is_idle: bool,
    /// See [`Stalls::is_starved`].
    is_starved: bool,
    /// The seconds of queueing delay that the node's own late timers could explain.
    excused: f64,
    /// See [`Congestion::wander`].
    wander: Duration,
    /// `None` unless the node is idle, and has had the feedback on all that it sent.
    rivals: Option<Rivals>,
}

pub struct Congestion {
    uplink: UplinkControl,
    downlink: DownlinkControl,
    stalls: Stalls,
    wander: Wander,
    idle_queues: IdleQueues,
    updated_at: Time,
    /// The rates that the disk was last given.
    remembered: Rates,
    /// False only in a hostile lab peer.
    sets_grants: bool,
}

impl Congestion {
    /// The arguments are the operator's ceilings, and what was known before a restart.
    pub fn new(uplink_mbit: Option<u32>, downlink_mbit: Option<u32>, known: Rates) -> Congestion {
        let in_bits = |mbit: u32| f64::from(mbit) * 1e6;
        let (uplink, downlink) = (uplink_mbit.map(in_bits), downlink_mbit.map(in_bits));
        let uplink =
            UplinkControl::new(known.uplink_mbit.map(in_bits), uplink.unwrap_or(f64::INFINITY));
        let (most, found) = (downlink.unwrap_or(f64::INFINITY), known.downlink_mbit.map(in_bits));
        Congestion {
            downlink: DownlinkControl::new(most, uplink.rate(), found),
            uplink,
            remembered: known,
            stalls: Stalls::default(),
            wander: Wander::default(),
            idle_queues: IdleQueues::default(),
            updated_at: Time::ZERO,
            sets_grants: true,
        }
    }

    pub fn join(&mut self, now: Time, slot: Slot, stats: &LinkStats) {
        self.uplink.join(now, slot);
        self.downlink.join(now, slot, stats.inward.losses);
    }

    /// Keeps a neighbour's reports from moving the uplink's limit, unless [all are heeded](Self::set_heeds_all).
    pub fn disregard(&mut self, slot: Slot) {
        self.uplink.disregard(slot);
    }

    /// Says whether the node can have no neighbours but disregarded ones. Its limit then concerns only those.
    pub fn set_heeds_all(&mut self, heeds_all: bool) {
        self.uplink.heeds_all = heeds_all;
    }

    pub fn leave(&mut self, slot: Slot) {
        self.uplink.leave(slot);
        self.downlink.leave(slot);
    }

    /// Counts packets that were sealed for one neighbour together, with their numbers and their IP
    /// bytes.
    pub fn sent(&mut self, now: Time, slot: Slot, class: Class, numbers: Range<u64>, bytes: usize) {
        if class != Class::Control {
            self.uplink.sent(now, slot, numbers, bytes, class == Class::Padding);
        }
    }

    /// Counts the IP bytes of a piece that has arrived.
    #[inline]
    pub fn received(&mut self, now: Time, slot: Slot, bytes: usize, is_useful: bool) {
        self.downlink.received(now, slot, bytes, is_useful);
        if is_useful {
            self.uplink.received(bytes);
        }
    }

    /// Counts a timer that has gone off so `late`.
    pub fn record_stall(&mut self, now: Time, late: Duration) {
        // The first timer is set for the beginning of time.
        if self.updated_at != Time::ZERO {
            self.stalls.record(now, late);
        }
    }

    /// Counts a turn that has left the socket so far `behind`. That is a shortage of CPU only at a host that has
    /// stalled too, and not after a pause or in a flood.
    pub fn record_socket_lag(&mut self, now: Time, behind: Duration) {
        if self.stalls.has_severe_ones(now) {
            self.stalls.record_wait(now, behind);
        }
    }

    /// Whether the process is kept waiting for a core again and again.
    pub fn is_starved(&self, now: Time) -> bool {
        self.stalls.is_starved(now)
    }

    /// Whether it is kept waiting for so long that its neighbours should spare it their repeats.
    pub fn is_behind(&self, now: Time) -> bool {
        self.stalls.is_behind(now)
    }

    /// Takes in what the links have measured. Returns how many limits were cut.
    pub fn update(&mut self, now: Time, stats: &Slots<LinkStats>) -> u64 {
        self.updated_at = now;
        let busy_at = self.uplink.last_sent().max(self.downlink.last_received());
        let (is_idle, excused) = (now - busy_at >= IDLE_AFTER, self.stalls.excused(now));
        let is_starved = self.stalls.is_starved(now);
        // A starved host makes delays of its own, even while no piece passes.
        self.wander.update(stats, is_idle && !is_starved);
        let is_quiet = is_idle && !self.uplink.awaits_feedback();
        let explained = Duration::from_secs_f64(excused) + self.wander();
        let rivals = is_quiet.then(|| self.idle_queues.update(now, stats, explained));
        let host = Host { is_idle, is_starved, excused, wander: self.wander(), rivals };
        let (cuts, narrow_paths) = self.uplink.update(now, stats, host);
        for (slot, &rate) in narrow_paths.iter() {
            self.downlink.presume_narrow(now, slot, rate);
        }
        cuts + self.downlink.update(now, stats, host, self.uplink.rate())
    }

    /// For the trace: how limits have changed since the last call, and why.
    pub fn take_decisions(&mut self) -> impl Iterator<Item = (Quantity, Option<Slot>, Decision)> {
        let uplink = self.uplink.take_decision();
        self.downlink
            .take_decisions()
            .chain(uplink.map(|decision| (Quantity::UplinkLimit, None, decision)))
    }

    /// The rates to start from after a restart, if they have changed much since the last call.
    pub fn poll_remember(&mut self) -> Option<Rates> {
        let in_mbit = |rate: f64| (rate / 1e6) as u32;
        let (uplink, downlink) = (self.uplink.found(), self.downlink.found());
        let rates =
            Rates { uplink_mbit: uplink.map(in_mbit), downlink_mbit: downlink.map(in_mbit) };
        let is_near = |a: Option<u32>, b: Option<u32>| {
            a.zip(b).map_or(a == b, |(a, b)| a.abs_diff(b) <= b / REMEMBER_PART)
        };
        let is_same = is_near(rates.uplink_mbit, self.remembered.uplink_mbit)
            && is_near(rates.downlink_mbit, self.remembered.downlink_mbit);
        (!is_same).then_some(rates).inspect(|&rates| self.remembered = rates)
    }

    /// When [`update`](Self::update) is next needed, beyond the node's regular upkeep: with each report
    /// while an interval of sending is still to be judged.
    pub fn poll_timeout(&self) -> Time {
        if self.uplink.awaits_feedback() { self.updated_at + FAST_INTERVAL } else { Time::MAX }
    }

    /// How much later than its route's least delays a generation may come, because the delays of
    /// links wander even while they are idle. It is zero on most networks.
    pub fn wander(&self) -> Duration {
        self.wander.along_route()
    }

    /// Whether the uplink should be filled with padding.
    pub fn wants_padding(&self) -> bool {
        self.uplink.wants_padding()
    }

    /// The next padding to send: for which neighbour, and how many packets of [`PADDING_LEN`].
    pub fn poll_padding(&mut self) -> Option<(Slot, usize)> {
        self.uplink.poll_padding()
    }

    /// The rate to pace the uplink at now, which is higher during a train of padding. It can fall with any packet
    /// that is [`sent`](Self::sent).
    pub fn pacing_rate(&self) -> u64 {
        self.uplink.pacing_rate() as u64
    }

    /// The rate at which blocks are sent, in IP bit/s.
    pub fn uplink_rate(&self) -> u64 {
        self.uplink.rate() as u64
    }

    /// Whether to tell the neighbours that the uplink is congested, so that they lower no path's limit.
    pub fn is_uplink_congested(&self, now: Time) -> bool {
        self.uplink.is_congested(now)
    }

    /// Whether another flow keeps the uplink's queue so full that it drops much of what the node sends.
    pub fn is_uplink_contested(&self) -> bool {
        self.uplink.is_contested()
    }

    /// The rate for which runs of pieces are sized. A small bucket or a full queue drops most of a long
    /// run at any mean rate, so an uplink that has dropped packets gets short runs. A queue that another flow
    /// keeps full has room for one packet at a time.
    pub fn run_rate(&self) -> u64 {
        if self.uplink.is_contested() {
            return 0;
        }
        self.uplink_rate() / if self.uplink.has_dropped() { 16 } else { 1 }
    }

    /// The rate at which the node offers to relay. While the uplink's is only a guess it offers a
    /// quarter, so that a node which has just restarted on a slow line draws few children. So does a node
    /// whose downlink is too slow for large blocks, where each stripe waits for all the others.
    pub fn relay_rate(&self) -> u64 {
        let rate = self.uplink_rate().min(self.downlink_rate());
        let keeps_up = self.downlink_rate() as f64 > FIRST_GUESS / 3.0;
        if self.uplink.found().is_some() && keeps_up { rate } else { rate / 4 }
    }

    /// The limit on all arrivals together, if there is one.
    pub fn downlink_limit(&self) -> Option<u64> {
        self.downlink.limit().map(|rate| rate as u64)
    }

    /// The best guess at the rate at which the node can receive. A downlink that has never been
    /// full is taken to be as fast as the uplink, and somewhat faster than anything seen.
    pub fn downlink_rate(&self) -> u64 {
        let guess = self.uplink.rate().max(1.15 * self.downlink.peak());
        self.downlink_limit().map_or(guess as u64, |limit| limit.min(2 * guess as u64))
    }

    /// The rate at which a neighbour may send, if it is to have this share of the downlink.
    pub fn grant(&self, slot: Slot, share: f64) -> Option<Grant> {
        self.sets_grants.then(|| self.downlink.grant(slot, share))
    }

    /// The share of each of these grants that the downlink can take, if all senders use theirs at once.
    ///
    /// They may exceed its rate by a step, which its queue absorbs for as long as a round of answers lasts. Random
    /// loss earns no more, since loss that comes in outages leaves all the packets between them.
    pub fn share_that_fits(&self, grants: impl Iterator<Item = Grant>) -> f64 {
        let granted: u64 = grants.map(|grant| grant.bits_per_s).sum();
        ((1.0 + SEARCH_STEP) * self.downlink_rate() as f64 / granted as f64).min(1.0)
    }

    #[cfg(feature = "hostile")]
    pub fn grant_everything(&mut self) {
        self.sets_grants = false;
    }

    /// The shares of a link's packets that are lost while the node is idle, inward and outward.
    pub fn random_loss(&self, slot: Slot) -> (f32, f32) {
        (self.downlink.random_loss(slot) as f32, self.uplink.idle_loss(slot) as f32)
    }

    pub fn link(&self, now: Time, slot: Slot, stats: &LinkStats) -> LinkRates {
        // Redundancy for a bottleneck's drops would only cause more of them.
        let is_narrow = stats.grant.is_some_and(|grant| grant.is_narrow);
        // But a fair share of a contested queue loses packets at any rate.
        let is_contested = self.uplink.is_contested();
        let may_drop = !is_contested && (is_narrow || self.uplink.has_dropped());
        let most = if may_drop { self.uplink.random_loss(slot) + DROPS } else { 1.0 };
        LinkRates {
            path_limit: self.downlink.path_limit(slot).map(|rate| rate as u64),
            is_held_back: self.downlink.is_holding_back(now, slot),
            loss_to_cover: stats.loss_out.min(most as f32),
            is_contested,
        }
    }
}
