//! How fast this node lets each neighbour send to it.
//!
//! The receiver sets the rates, as in Homa and in WebRTC's REMB, because only the receiver sees all
//! that shares its downlink. What the links have in common moves one [`Limit`] for the downlink, which
//! is divided among them by demand. What a link shows alone moves a limit for its path. A process whose
//! socket overflows looks like a narrow downlink, and is treated as one.
//!
//! Until there has been congestion, both limits rest at a ceiling somewhat above the best guess at the
//! downlink's rate. One block never needs that much, since its producer paces it. The ceiling is for
//! the times when many senders have much to send at once, which would overflow any queue before the
//! first sign of it got back to them. Limits count what arrives, and so leave out random loss.

use std::time::Duration;

use rhizome_link::{Grant, LinkStats, Losses, Time};
use rhizome_trace::{Decision, Quantity};

use super::baseline::Baselines;
use super::brim::Brim;
use super::limit::{ALIKE, Effect, FLOOR, Limit, Policy, SEARCH_STEP};
use super::peak::LAPSE;
use super::policer::{LONGEST_SPELL, Policer};
use super::sample::{Common, Evidence, Sample};
use super::{FIRST_GUESS, Host, IDLE_AFTER, INTERVAL, MIN_LINK_PACKETS};
use crate::slot::{Slot, Slots, median};

/// Bursts from a dozen senders collide at a downlink in the normal course of a block, and no sender
/// uses all of its grant.
pub(super) const DOWNLINK: Policy = Policy {
    fill: 0.8,
    usual: FIRST_GUESS,
    is_paced: false,
    slack: [0.020, 0.015],
    is_shared: false,
    undo_below: [ALIKE, 0.33],
    least_survival: 0.3,
};
/// Many links often share a path's bottleneck. One of them alone cannot cure the loss there, so a cut
/// comes early and is undone late.
pub(super) const PATH: Policy = Policy {
    fill: 0.7,
    // A block comes over many paths at once.
    usual: FIRST_GUESS / 8.0,
    slack: [0.020, 0.004],
    is_shared: true,
    undo_below: [0.33, 0.0],
    least_survival: 0.6,
    ..DOWNLINK
};
/// The fewest packets in an interval.
const MIN_PACKETS: u64 = 40;
/// Every neighbour gets at least this share of a full downlink, for what is requested of it next.
const LEAST_SHARE: f64 = 0.02;
/// The downlink is holding senders back if this share of it is being used.
const FULL: f64 = 0.5;
/// A piece is charged at most this many times its size for fragments, so junk cannot pass for useful bytes.
const MOST_EXCESS: u64 = 2;

/// The limits' ceiling: the largest step above the guess at the downlink's rate, which a probing sender may take.
fn ceiling_for(guess: f64) -> f64 {
    (1.0 + 2.0 * SEARCH_STEP) * guess
}

/// A rate of arrivals, averaged exponentially over the time after which a node counts as idle.
#[derive(Clone, Copy, Default)]
struct RecentRate {
    bits: f64,
    at: Time,
}

impl RecentRate {
    #[inline]
    fn add(&mut self, now: Time, bytes: usize) {
        if now != self.at {
            (self.bits, self.at) = (self.at(now) * IDLE_AFTER.as_secs_f64(), now);
        }
        self.bits += bytes as f64 * 8.0;
    }

    fn at(&self, now: Time) -> f64 {
        self.bits * (-(now - self.at).div_duration_f64(IDLE_AFTER)).exp() / IDLE_AFTER.as_secs_f64()
    }
}

/// A limit on arrivals, and the interval that is being measured for it.
#[derive(Default)]
struct Meter {
    limit: Limit,
    /// When the interval's first packet came, and the IP bytes since.
    start: Option<Time>,
    bytes: usize,
    /// The queueing delay at the interval's start, in seconds.
    queue: f64,
    /// No interval starts before the last change of the limit has shown.
    settled_at: Time,
}

impl Meter {
    fn new(limit: Limit) -> Meter {
        Meter { limit, ..Meter::default() }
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
        (self.start, self.bytes) = (None, 0);
    }

    fn length(&self, now: Time) -> Duration {
        self.start.map_or(Duration::ZERO, |start| now - start)
    }

    fn arrived(&self, now: Time) -> f64 {
        self.bytes as f64 * 8.0 / self.length(now).as_secs_f64()
    }

    /// Ends the interval, and moves the limit by what the interval showed. Mild congestion moves nothing if it
    /// `may_be_the_senders`.
    fn judge(
        &mut self,
        now: Time,
        common: Common,
        rtt: Duration,
        host: Host,
        may_be_the_senders: bool,
    ) -> Effect {
        // Arrivals time the interval, after the queue, so its length is `T + dq` in the formula of
        // `sample.rs`.
        let (length, limit, queue) =
            (self.length(now), self.limit.limit(), common.at_best.queue.max(0.0));
        let stretch = (1.0 - (queue - self.queue) / length.as_secs_f64()).clamp(0.25, 2.0);
        let offered = self.arrived(now) / (common.at_best.survival.clamp(0.02, 1.0) * stretch);
        let sample = Sample {
            common,
            length,
            limit,
            offered,
            stretch,
            least_stretch: stretch,
            is_train: false,
        };
        let is_the_senders = may_be_the_senders && self.limit.is_mildly_congested(&sample);
        let effect = if is_the_senders || self.limit.is_of_the_cores(&sample, host) {
            Effect::Unclear
        } else {
            self.limit.update(now, &sample)
        };
        self.discard();
        self.queue = queue;
        if self.limit.limit() != limit {
            // A new grant takes a round trip to show, and the losses under the old one a little longer.
            self.settled_at = now + rtt.min(Duration::from_secs(1)) + INTERVAL / 2;
        }
        effect
    }
}

struct InboundLink {
    path: Meter,
    policer: Policer,
    useful: RecentRate,
    /// The link's counts of packets and losses so far.
    totals: Losses,
    /// `totals` when the downlink's interval began.
    at_downlink_start: Losses,
    /// `totals` when the path's interval began.
    at_path_start: Losses,
    /// The link's [excess bytes](rhizome_link::Inward::excess_bytes), and how many of them pieces have been charged.
    excess: u64,
    charged: u64,
}

#[derive(Default)]
pub(super) struct DownlinkControl {
    meter: Meter,
    brim: Brim,
    /// The operator's ceiling.
    most: f64,
    /// The ceiling of the limits.
    ceiling: f64,
    /// The arrivals that raised a rank.
    useful: RecentRate,
    /// The arrivals are close to the operator's ceiling.
    is_at_most: bool,
    links: Slots<InboundLink>,
    baselines: Baselines,
    /// The survival and the queue that the links had in common in the last interval.
    common: (f64, f64),
    /// The highest rate of arrivals in any interval. It fades.
    peak: f64,
    peak_fades_at: Time,
    /// When the [policers'](Policer) spell began.
    spell_at: Time,
    last_received: Time,
}

impl DownlinkControl {
    /// `most` is the operator's ceiling, and `known` the limit from before a restart.
    pub fn new(most: f64, uplink: f64, known: Option<f64>) -> DownlinkControl {
        let ceiling = ceiling_for(uplink.max(FIRST_GUESS).min(most));
        let meter = Meter::new(Limit::new(Time::ZERO, DOWNLINK, known.unwrap_or(ceiling), ceiling));
        DownlinkControl { meter, most, ceiling, common: (1.0, 0.0), ..DownlinkControl::default() }
    }

    /// The limit, if the operator has set it or congestion has.
    pub fn limit(&self) -> Option<f64> {
        let told = (self.most <= self.ceiling).then_some(self.most);
        self.found().map(|_| self.meter.limit.limit().min(self.most)).or(told)
    }

    /// The limit, if congestion has set it.
    pub fn found(&self) -> Option<f64> {
        self.meter.found()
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
    ///
    /// No sender uses all of its grant, so the grants add up to more than the operator's ceiling until
    /// arrivals come close to it. Homa overcommits its downlink for the same reason. A small block is over
    /// before a new grant could reach its senders, so a downlink with room gives each at least an equal share.
    pub fn grant(&self, slot: Slot, share: f64) -> Grant {
        let total =
            self.meter.limit.limit().min(if self.is_at_most { self.most } else { f64::MAX });
        let path = self.links.get(slot).map(|link| &link.path.limit);
        let is_full = self.is_at_most || self.found().is_some();
        let least = if is_full { LEAST_SHARE } else { 1.0 / self.links.len().max(1) as f64 };
        let arriving = (total * share.max(least)).min(path.map_or(total, Limit::limit));
        Grant {
            bits_per_s: (arriving / (1.0 - self.random_loss(slot))) as u64,
            is_narrow: is_full || self.path_limit(slot).is_some(),
        }
    }

    /// Whether this node's downlink keeps a sending neighbour from sending more. A narrow path does
    /// not count: another may be wider, and the neighbour could feign one.
    pub fn is_holding_back(&self, now: Time, slot: Slot) -> bool {
        let Some(limit) = self.limit() else { return false };
        self.useful.at(now) > FULL * limit
            && (self.links.get(slot))
                .is_some_and(|link| link.useful.at(now) > FULL * LEAST_SHARE * limit)
    }

    /// The path to a neighbour carries only this rate, so the path from it probably does too.
    pub fn presume_narrow(&mut self, now: Time, slot: Slot, rate: f64) {
        if let Some(InboundLink { path: Meter { limit, .. }, .. }) = self.links.get_mut(slot) {
            let rate = rate.min(limit.rate());
            *limit = Limit::new(now, PATH, limit.rate(), self.ceiling);
            limit.set_rate(rate, "a probe found the other direction narrow");
        }
    }

    pub fn join(&mut self, now: Time, slot: Slot, totals: Losses) {
        self.baselines.join(slot);
        let path = Meter::new(Limit::new(now, PATH, self.ceiling, self.ceiling));
        let mut policer = Policer::default();
        policer.begin_spell(totals, &path.limit);
        let (useful, at_downlink_start, at_path_start) = (RecentRate::default(), totals, totals);
        self.links.insert(
            slot,
            InboundLink {
                path,
                policer,
                useful,
                totals,
                at_downlink_start,
                at_path_start,
                excess: 0,
                charged: 0,
            },
        );
    }

    pub fn leave(&mut self, slot: Slot) {
        self.links.remove(slot);
        self.baselines.leave(slot);
    }

    /// Counts a piece's IP bytes, and what fragments have cost beyond their pieces. Only a useful one ends idleness, or a neighbour could prevent it.
    #[inline]
    pub fn received(&mut self, now: Time, slot: Slot, bytes: usize, is_useful: bool) {
        let Some(link) = self.links.get_mut(slot) else { return };
        let excess = link.excess.saturating_sub(link.charged).min(MOST_EXCESS * bytes as u64);
        link.charged += excess;
        let bytes = bytes + excess as usize;
        self.meter.count(now, bytes);
        link.path.count(now, bytes);
        link.policer.received(now, bytes);
        if is_useful {
            self.last_received = now;
            self.useful.add(now, bytes);
            link.useful.add(now, bytes);
        }
    }

    /// Takes in what the links have measured. Returns how many limits were cut.
    pub fn update(&mut self, now: Time, stats: &Slots<LinkStats>, host: Host, uplink: f64) -> u64 {
        // Most lines are as fast down as up, and few are slower.
        self.ceiling = ceiling_for(uplink.max(FIRST_GUESS).max(self.peak).min(self.most));
        self.is_at_most = self.most < FIRST_GUESS || self.useful.at(now) > ALIKE * self.most;
        if let Some(rivals) = host.rivals {
            self.meter.limit.record_idle(now, rivals.on_downlink);
        }
        if now > self.peak_fades_at {
            (self.peak, self.peak_fades_at) = (ALIKE * self.peak, now + LAPSE);
        }
        // Many paths may share a bottleneck and lapse together, so a low limit returns in two steps.
        let paths = self.links.values_mut().map(|link| {
            let is_policed = link.policer.hold(now, &mut link.path.limit);
            let usual = if is_policed { 0.0 } else { PATH.usual.min(3.0 * link.path.limit.rate()) };
            (&mut link.path, usual)
        });
        for (meter, usual) in paths.chain([(&mut self.meter, DOWNLINK.usual.max(self.peak))]) {
            meter.limit.set_ceiling(self.ceiling);
            meter.limit.expire(now, usual);
            if host.is_idle {
                meter.discard();
                meter.queue = 0.0;
            }
        }
        for (slot, link) in self.links.iter_mut() {
            let Some(&LinkStats { inward, loss_in, .. }) = stats.get(slot) else { continue };
            let new = inward.losses.since(std::mem::replace(&mut link.totals, inward.losses));
            self.baselines.set_overall_loss(slot, loss_in);
            link.excess = inward.excess_bytes;
            if host.is_idle {
                link.charged = link.excess;
                // A narrow path is still sending when the others have finished, and its drops are not random.
                if now - link.policer.piece_at >= IDLE_AFTER {
                    self.baselines.record_idle(slot, new.packets, new.lost, inward.queue);
                }
                // A path has room at the end of a block only because other links have finished.
                link.path.limit.end_search();
            }
            if inward.is_sender_congested {
                let limit = &mut link.path.limit;
                limit.set_rate(limit.uncut(), "the sender's own uplink was congested");
                link.path.discard();
            }
            if self.meter.start.is_none() {
                link.at_downlink_start = link.totals;
            }
            if link.path.start.is_none() {
                link.at_path_start = link.totals;
            }
        }
        if host.is_idle || now - self.spell_at >= LONGEST_SPELL {
            self.end_spell(now);
        }
        let effect = self.judge_downlink(now, stats, host);
        u64::from(effect == Some(Effect::Cut)) + self.judge_paths(now, stats, host)
    }

    fn end_spell(&mut self, now: Time) {
        let losses = self.links.values().filter_map(|link| link.policer.loss(link.totals));
        // Two other links must outvote each one.
        let usual = median(losses.clone()).filter(|_| losses.count() >= 3);
        for (slot, InboundLink { policer, path, totals, .. }) in self.links.iter_mut() {
            if let Some(usual) = usual {
                policer.end_spell(
                    now,
                    *totals,
                    usual.max(self.baselines.loss(slot)),
                    &mut path.limit,
                );
            }
            policer.begin_spell(*totals, &path.limit);
        }
        self.spell_at = now;
    }

    pub fn take_decisions(&mut self) -> impl Iterator<Item = (Quantity, Option<Slot>, Decision)> {
        let paths = self.links.iter_mut().filter_map(|(slot, link)| {
            Some((Quantity::PathLimit, Some(slot), link.path.limit.decision.take()?))
        });
        let downlink = self.meter.limit.decision.take();
        paths.chain(downlink.map(|decision| (Quantity::DownlinkLimit, None, decision)))
    }

    fn evidence(&self, slot: Slot, losses: Losses, stats: &LinkStats, host: Host) -> Evidence {
        let (packets, lost) = (losses.packets as f64, losses.lost as f64);
        let mut link = self.baselines.compare(slot, packets, lost, stats.inward.queue);
        link.jitter += host.excused;
        link
    }

    fn judge_downlink(
        &mut self,
        now: Time,
        stats: &Slots<LinkStats>,
        host: Host,
    ) -> Option<Effect> {
        if self.meter.length(now) < INTERVAL {
            return None;
        }
        let counted = self.links.iter().filter_map(|(slot, link)| {
            Some((slot, link.totals.since(link.at_downlink_start), stats.get(slot)?))
        });
        let used = counted.filter(|(_, losses, _)| losses.packets >= MIN_LINK_PACKETS);
        let links =
            used.clone().map(|(slot, losses, stats)| self.evidence(slot, losses, stats, host));
        let links: Vec<_> = links.collect();
        let has_quorum = links.len() * 3 >= self.links.len() * 2
            && used.clone().map(|(_, losses, _)| losses.packets).sum::<u64>() >= 5 * MIN_PACKETS;
        let common = Common::of(&links, self.links.len()).filter(|_| has_quorum)?;
        let rtt = median(used.map(|(.., stats)| stats.rtt))?;
        self.links.values_mut().for_each(|link| link.at_downlink_start = link.totals);
        let arrived = self.meter.arrived(now);
        self.peak = self.peak.max(arrived);
        // A trickle fills no line. And fast lines that have fallen drop at their own end until their senders have cut them.
        let congested = stats.values().filter(|link| link.inward.is_sender_congested).count();
        let are_senders_congested = congested >= Common::quorum(self.links.len());
        if arrived < FLOOR / 2.0
            || (are_senders_congested
                && self.meter.limit.is_dropping_on_a_fast_line(&common.at_best))
        {
            self.meter.discard();
            return None;
        }
        // All that a sole link shows is common, its sender's own queue too.
        let may_be_the_senders = self.links.len() == 1 && are_senders_congested;
        let effect = self.meter.judge(now, common, rtt, host, may_be_the_senders);
        self.brim.update(now, arrived, effect, &mut self.meter.limit);
        for link in self.links.values_mut().filter(|_| effect == Effect::Cut) {
            link.path.limit.set_rate(link.path.limit.uncut(), "the downlink was congested");
        }
        let Evidence { survival, error, queue, .. } = common.at_best;
        self.common = ((survival + error).clamp(0.02, 1.0), queue.max(0.0));
        Some(effect)
    }

    fn judge_paths(&mut self, now: Time, stats: &Slots<LinkStats>, host: Host) -> u64 {
        let mut cuts = 0;
        for (slot, stats) in stats.iter() {
            let Some(link) = self.links.get(slot) else { continue };
            let losses = link.totals.since(link.at_path_start);
            if link.path.length(now) < INTERVAL || losses.packets < MIN_PACKETS {
                continue;
            }
            let mut evidence = self.evidence(slot, losses, stats, host);
            // Losses that come in a few long runs prove less than their number suggests. The variance
            // of their sum is that of the runs, of which there is one before each arrival.
            let (packets, lost) = (losses.packets as f64, losses.lost as f64);
            let variance = (losses.runs_squared as f64 - lost * lost / (packets - lost)).max(0.0);
            evidence.error = evidence.error.max(variance.sqrt() / packets * evidence.survival);
            let Some(link) = self.links.get_mut(slot) else { continue };
            link.at_path_start = link.totals;
            // Only what a link shows beyond the others counts against its path.
            evidence.survival /= self.common.0;
            evidence.error /= self.common.0;
            evidence.jitter += self.common.1;
            let effect = link.path.judge(now, Common::of_one(evidence), stats.rtt, host, false);
            cuts += u64::from(effect == Effect::Cut);
        }
        cuts
    }
}
