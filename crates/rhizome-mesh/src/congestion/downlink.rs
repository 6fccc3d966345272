//! How fast this node lets each neighbour send to it.
//!
//! The receiver sets the rates, as in Homa and in WebRTC's REMB, because only it sees all that
//! shares its downlink. What the links have in common moves one [`Limit`] for the downlink, which is
//! divided among them by demand. What a link shows alone moves a limit for its path. A process whose
//! socket overflows looks like a narrow downlink, and is treated as one.
//!
//! Until there has been congestion, both limits rest at a ceiling somewhat above the best guess at the
//! downlink's rate. One block never needs that much, since its producer paces it. The ceiling is for
//! the times when many senders have much to send at once, which would overflow any queue before the
//! first sign of it got back to them. Limits count what arrives, and so leave out random loss.

use std::f64::consts::LN_2;
use std::time::Duration;

use rhizome_link::{Grant, LinkStats, Losses, Time};
use rhizome_trace::{Decision, Quantity};

use super::baseline::Baselines;
use super::limit::{Bar, CLEARLY_LESS, Change, DROPS, Limit, Policy};
use super::sample::{Evidence, SLIGHT_QUEUE, Sample};
use crate::slot::{Slot, Slots, median};

/// Bursts from a dozen senders collide at a downlink in the normal course of a block. Smoothing them
/// delays every hop, so it is done only for drops or a long queue.
const DOWNLINK: Policy = Policy {
    first_cut: Bar { shortfall: 0.15, queue: 0.030 },
    later_cuts: Bar { shortfall: 0.15, queue: 0.015 },
    significance: 2.5,
    in_use: 0.8,
    headroom: 1.3,
    inertia: 0.25,
    first_step: 0.03,
    streak: 2,
    last_step: 1.0,
    is_shared: false,
    floor: 4e6,
};
/// One link gives few packets to go by, and its share of a bottleneck changes with every route. Others
/// probably share a bottleneck that is known, so there the first sign of a queue counts.
const PATH: Policy = Policy {
    significance: 3.0,
    first_cut: Bar { shortfall: 0.3, queue: 0.040 },
    later_cuts: Bar { shortfall: 0.15, queue: 0.008 },
    in_use: 0.7,
    inertia: 0.0,
    first_step: 0.06,
    streak: 1,
    is_shared: true,
    ..DOWNLINK
};
/// The limits' ceiling, in multiples of the guess at the downlink's rate.
const HEADROOM: f64 = 1.5;

/// The shortest interval over which the downlink is judged, and the fewest packets in one.
const DOWNLINK_INTERVAL: (Duration, u64) = (Duration::from_millis(50), 200);
/// The shortest interval over which a path is judged, and the fewest packets in one.
const PATH_INTERVAL: (Duration, u64) = (Duration::from_millis(100), 40);
/// An interval of the downlink lasts until two links in three have carried this many packets.
const MIN_PACKETS: u64 = 6;
/// With fewer links than this, nothing is put down to the downlink.
const QUORUM: usize = 4;
/// While the links share a queue of this many seconds, none is blamed for its own path.
const SHARED_QUEUE: f64 = 0.010;
/// A new grant takes a round trip to show, and the losses under the old one this much longer.
const LOSS_LAG: Duration = Duration::from_millis(50);
/// A limit doubles in this many seconds by itself. Else a path that routes avoid would never be retried.
const DOUBLING_TIME: f64 = 45.0;
/// Every neighbour gets at least this share of the downlink, for what is requested of it next.
const LEAST_SHARE: f64 = 0.02;
/// The highest rate of arrivals is remembered for between one and two times this long.
const PEAK_WINDOW: Duration = Duration::from_millis(600);
/// The time constant of [`RecentRate`], in seconds.
const RECENT: f64 = 0.1;
/// The downlink is holding senders back if this share of it is being used.
const FULL: f64 = 0.5;

/// A rate of arrivals, averaged exponentially.
#[derive(Clone, Copy, Default)]
struct RecentRate {
    bits: f64,
    at: Time,
}

impl RecentRate {
    #[inline]
    fn add(&mut self, now: Time, bytes: usize) {
        if now != self.at {
            (self.bits, self.at) = (self.at(now) * RECENT, now);
        }
        self.bits += bytes as f64 * 8.0;
    }

    fn at(&self, now: Time) -> f64 {
        self.bits * (-(now - self.at).as_secs_f64() / RECENT).exp() / RECENT
    }
}

/// The highest of the recent values.
#[derive(Clone, Copy, Debug, Default)]
struct Peak {
    windows: [f64; 2],
    window_end: Time,
}

impl Peak {
    fn update(&mut self, now: Time, value: f64) -> f64 {
        if now >= self.window_end {
            let previous = if now < self.window_end + PEAK_WINDOW { self.windows[0] } else { 0.0 };
            *self = Peak { windows: [0.0, previous], window_end: now + PEAK_WINDOW };
        }
        self.windows[0] = self.windows[0].max(value);
        self.windows[0].max(self.windows[1])
    }
}

/// A limit on arrivals, and the interval that is being measured for it.
struct Gate {
    limit: Limit,
    peak: Peak,
    /// When the interval's first packet came, and the IP bytes since.
    start: Option<Time>,
    bytes: usize,
    /// The queueing delay at its start, in seconds.
    queue: f64,
    /// No interval starts before the last change of the limit has shown.
    settled_at: Time,
}

impl Gate {
    fn new(policy: Policy, ceiling: f64) -> Gate {
        let limit = Limit::new(policy, ceiling, ceiling);
        Gate {
            limit,
            peak: Peak::default(),
            start: None,
            bytes: 0,
            queue: 0.0,
            settled_at: Time::ZERO,
        }
    }

    #[inline]
    fn count(&mut self, now: Time, bytes: usize) {
        if now >= self.settled_at {
            self.start.get_or_insert(now);
            self.bytes += bytes;
        }
    }

    fn found(&self) -> Option<f64> {
        self.limit.is_below_ceiling().then_some(self.limit.rate())
    }

    fn discard(&mut self) {
        (self.start, self.bytes, self.queue) = (None, 0, 0.0);
    }

    fn length(&self, now: Time) -> Duration {
        self.start.map_or(Duration::ZERO, |start| now - start)
    }

    fn arrived(&self, now: Time) -> f64 {
        self.bytes as f64 * 8.0 / self.length(now).as_secs_f64()
    }

    /// Ends the interval, and moves the limit by what it showed.
    fn judge(&mut self, now: Time, evidence: Evidence, rtt: Duration) -> Change {
        // The interval is timed by arrivals, after the queue, so its length already includes the
        // queue's growth: it is `T + dq` in the formula of `sample.rs`.
        let growth = (evidence.queue.max(0.0) - self.queue) / self.length(now).as_secs_f64();
        let stretch = (1.0 - growth).clamp(0.25, 2.0);
        let offered = self.arrived(now) / (evidence.survival.clamp(0.02, 1.0) * stretch.min(1.0));
        // What has just got through can get through again, so losses at a light load cut nothing.
        let (limit, least) =
            (self.limit.rate(), CLEARLY_LESS * self.peak.update(now, self.arrived(now)));
        let sample = Sample { evidence, limit, offered, stretch, least };
        let change = self.limit.update(now, &sample);
        self.discard();
        self.queue = evidence.queue.max(0.0);
        if change != Change::None {
            self.settled_at = now + rtt.min(Duration::from_secs(1)) + LOSS_LAG;
        }
        change
    }
}

struct Link {
    path: Gate,
    useful: RecentRate,
    /// The link's counts of packets and losses so far.
    totals: Losses,
    /// `totals` when the downlink's interval began.
    at_downlink_start: Losses,
    /// `totals` when the path's interval began.
    at_path_start: Losses,
}

pub(super) struct Downlink {
    gate: Gate,
    /// The operator's ceiling, and the one in force.
    most: f64,
    ceiling: f64,
    /// The arrivals that raised a rank.
    useful: RecentRate,
    links: Slots<Link>,
    baselines: Baselines,
    /// The last interval showed drops or a queue on all links.
    is_congested: bool,
    /// The highest rate of arrivals in any interval.
    peak: f64,
    last_received: Time,
    updated_at: Time,
}

impl Downlink {
    /// `most` is the operator's ceiling, and `known` the limit from before a restart.
    pub fn new(most: f64, guess: f64, known: Option<f64>) -> Downlink {
        let (mut gate, ceiling) = (Gate::new(DOWNLINK, most), most.min(HEADROOM * guess));
        gate.limit.set_ceiling(ceiling);
        known.into_iter().for_each(|rate| gate.limit.restart(rate, false));
        Downlink {
            gate,
            most,
            ceiling,
            useful: RecentRate::default(),
            links: Slots::default(),
            baselines: Baselines::default(),
            is_congested: false,
            peak: 0.0,
            last_received: Time::ZERO,
            updated_at: Time::ZERO,
        }
    }

    /// The limit, if the operator has set it or congestion has.
    pub fn limit(&self) -> Option<f64> {
        self.found().or((self.most <= self.ceiling).then_some(self.most))
    }

    /// The limit, if congestion has set it.
    pub fn found(&self) -> Option<f64> {
        self.gate.found()
    }

    /// Sets the ceiling by a guess at the downlink's rate.
    pub fn set_guess(&mut self, guess: f64) {
        self.ceiling = self.most.min(HEADROOM * guess.max(self.peak));
    }

    pub fn peak(&self) -> f64 {
        self.peak
    }

    pub fn last_received(&self) -> Time {
        self.last_received
    }

    /// The most that may arrive over a link, if its path has been congested.
    pub fn path_limit(&self, slot: Slot) -> Option<f64> {
        self.links.get(slot)?.path.found()
    }

    /// The share of a link's packets that are lost while the node is idle.
    pub fn random_loss(&self, slot: Slot) -> f64 {
        self.baselines.loss(slot)
    }

    /// The rate at which a neighbour may send, if it is to have this share of the downlink.
    pub fn grant(&self, slot: Slot, share: f64) -> Grant {
        let share = self.gate.limit.rate() * share.max(LEAST_SHARE);
        let path = self.path_limit(slot);
        let sent = path.map_or(share, |path| path.min(share)) / (1.0 - self.random_loss(slot));
        Grant { bits_per_s: sent as u64, is_narrow: path.or(self.limit()).is_some() }
    }

    /// Whether a neighbour is sending, and it is this node's downlink that keeps it from sending more.
    /// A narrow path is no such excuse: another may be wider, and the neighbour could feign it.
    pub fn is_holding_back(&self, now: Time, slot: Slot) -> bool {
        let Some(limit) = self.limit() else { return false };
        self.useful.at(now) > FULL * limit
            && (self.links.get(slot))
                .is_some_and(|link| link.useful.at(now) > FULL * LEAST_SHARE * limit)
    }

    /// The path to a neighbour carries only this rate, so the path from it probably does too. If not,
    /// the limit rises as soon as it is used.
    pub fn presume_narrow(&mut self, slot: Slot, rate: f64) {
        if let Some(Link { path: Gate { limit, .. }, .. }) = self.links.get_mut(slot) {
            let (from, reason) = (limit.rate() / 1e6, "a probe found the other direction narrow");
            limit.restart(rate.min(limit.rate()), false);
            limit.decision = Some(Decision::new(from, limit.rate() / 1e6, reason, &[]));
        }
    }

    /// Puts so many seconds of queueing delay down to the host.
    pub fn excuse(&mut self, seconds: f64) {
        self.baselines.excuse(seconds);
    }

    pub fn join(&mut self, slot: Slot, totals: Losses) {
        self.baselines.join(slot);
        let path = Gate::new(PATH, self.ceiling);
        let link = Link {
            path,
            useful: RecentRate::default(),
            totals,
            at_downlink_start: totals,
            at_path_start: totals,
        };
        self.links.insert(slot, link);
    }

    pub fn leave(&mut self, slot: Slot) {
        self.links.remove(slot);
        self.baselines.leave(slot);
    }

    /// Counts a piece's IP bytes. Only a useful one ends idleness, or a neighbour could prevent it.
    #[inline]
    pub fn received(&mut self, now: Time, slot: Slot, bytes: usize, is_useful: bool) {
        let Some(link) = self.links.get_mut(slot) else { return };
        self.gate.count(now, bytes);
        link.path.count(now, bytes);
        if is_useful {
            self.last_received = now;
            self.useful.add(now, bytes);
            link.useful.add(now, bytes);
        }
    }

    /// Takes in what the links have measured. Returns how many limits were cut.
    pub fn update(&mut self, now: Time, stats: &Slots<LinkStats>, is_idle: bool) -> u64 {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let relief = 1.0 + elapsed.as_secs_f64().min(1.0) * LN_2 / DOUBLING_TIME;
        let ceiling = self.ceiling;
        for limit in self.limits() {
            limit.set_ceiling(ceiling);
            limit.raise(relief);
        }
        for (slot, link) in self.links.iter_mut() {
            let Some(inward) = stats.get(slot).map(|stats| stats.inward) else { continue };
            let new = inward.losses.since(std::mem::replace(&mut link.totals, inward.losses));
            if is_idle {
                self.baselines.record_idle(slot, new.packets, new.lost, inward.queue);
                link.path.discard();
            } else {
                self.baselines.record_busy(slot, new.packets, new.lost);
            }
            if is_idle || now < self.gate.settled_at {
                link.at_downlink_start = link.totals;
            }
            if is_idle || now < link.path.settled_at {
                link.at_path_start = link.totals;
            }
        }
        if self.baselines.take_jump() {
            self.limits().for_each(Limit::acquit);
        }
        if is_idle {
            self.gate.discard();
            self.is_congested = false;
            return 0;
        }
        u64::from(self.judge_downlink(now, stats) == Some(Change::Cut))
            + self.judge_paths(now, stats)
    }

    pub fn take_decisions(&mut self) -> impl Iterator<Item = (Quantity, Option<Slot>, Decision)> {
        let paths = self.links.iter_mut().filter_map(|(slot, link)| {
            Some((Quantity::PathLimit, Some(slot), link.path.limit.decision.take()?))
        });
        paths.chain(self.gate.limit.decision.take().map(|it| (Quantity::DownlinkLimit, None, it)))
    }

    fn limits(&mut self) -> impl Iterator<Item = &mut Limit> {
        self.links.values_mut().map(|link| &mut link.path.limit).chain([&mut self.gate.limit])
    }

    fn judge_downlink(&mut self, now: Time, stats: &Slots<LinkStats>) -> Option<Change> {
        let (shortest, fewest) = DOWNLINK_INTERVAL;
        if self.gate.length(now) < shortest {
            return None;
        }
        let counted = self.links.iter().filter_map(|(slot, link)| {
            Some((slot, stats.get(slot)?, link.totals.since(link.at_downlink_start)))
        });
        let counted = counted.filter(|(.., losses)| losses.packets >= MIN_PACKETS);
        let packets = counted.clone().map(|(.., losses)| losses.packets);
        if packets.clone().sum::<u64>() < fewest
            || counted.clone().count() * 3 < self.links.len() * 2
        {
            return None;
        }
        let rtt = median(counted.clone().map(|(_, stats, _)| stats.rtt))?;
        let evidence = counted.map(|(slot, stats, Losses { packets, lost, .. })| {
            self.baselines.compare(slot, packets as f64, lost as f64, stats.inward.queue)
        });
        let evidence: Vec<_> = evidence.collect();
        let survivors = evidence.iter().zip(packets.clone()).map(|(it, n)| it.survival * n as f64);
        let pooled = survivors.sum::<f64>() / packets.sum::<u64>() as f64;
        self.peak = self.peak.max(self.gate.arrived(now));
        self.links.values_mut().for_each(|link| link.at_downlink_start = link.totals);
        // A trickle fills no line, so whatever it loses says only that the baseline is off.
        let is_telling = evidence.len() >= QUORUM && self.gate.arrived(now) >= DOWNLINK.floor / 2.0;
        let Some(mut common) = Evidence::common(&evidence, false).filter(|_| is_telling) else {
            self.gate.discard();
            return None;
        };
        if common.queue_exceeds(SLIGHT_QUEUE) {
            // All links wait in one queue, which drops most from those that send most.
            common.survival = common.survival.min(pooled);
        }

        self.is_congested = 1.0 - common.survival
            > (2.0 * DROPS).max(DOWNLINK.significance * common.error)
            || common.queue_exceeds(SHARED_QUEUE);
        let change = self.gate.judge(now, common, rtt);
        if change == Change::Restored {
            stats.iter().for_each(|(slot, stats)| self.baselines.restart(slot, stats.loss_in));
        }
        Some(change)
    }

    fn judge_paths(&mut self, now: Time, stats: &Slots<LinkStats>) -> u64 {
        let (shortest, fewest) = PATH_INTERVAL;
        let mut cuts = 0;
        for (slot, link) in self.links.iter_mut() {
            let Losses { packets, lost, runs_squared } = link.totals.since(link.at_path_start);
            let is_over = link.path.length(now) >= shortest && packets >= fewest;
            let Some(stats) = stats.get(slot).filter(|_| is_over) else { continue };
            link.at_path_start = link.totals;
            if self.is_congested || now < self.gate.settled_at {
                link.path.discard();
                continue;
            }
            let (packets, lost) = (packets as f64, lost as f64);
            let mut evidence = self.baselines.compare(slot, packets, lost, stats.inward.queue);
            // Losses that come in a few long runs prove less than their number suggests. The variance
            // of their sum is that of the runs, of which there is one before each arrival.
            let variance = (runs_squared as f64 - lost * lost / (packets - lost)).max(0.0);
            evidence.error = evidence.error.max(variance.sqrt() / packets * evidence.survival);
            match link.path.judge(now, evidence, stats.rtt) {
                Change::Cut => cuts += 1,
                Change::Restored => self.baselines.restart(slot, stats.loss_in),
                Change::None | Change::Raised => {}
            }
        }
        cuts
    }
}
