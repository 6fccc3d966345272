//! How fast this node may send, over all its links together.
//!
//! Sending is cut into intervals. Each link's feedback says how many of its packets of an interval
//! were lost, and how long the last of them waited. What the links have in common is the uplink's
//! doing, and makes one [`Sample`].

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rhizome_link::{LinkStats, Outward, Time};
use rhizome_trace::Decision;

use super::baseline::Baselines;
use super::limit::{ALIKE, Bottleneck, Effect, HOLD, Limit, Policy, SEARCH_STEP};
use super::peak::LAPSE;
use super::probe::{Load, Probe};
use super::sample::{Common, Evidence, SLIGHT_QUEUE, Sample};
use super::{FIRST_GUESS, Host, INTERVAL, MIN_LINK_PACKETS};
use crate::slot::{PerSlot, Slot, Slots};
use crate::time::SILENT_AFTER;

/// The node paces its own uplink, so any queue there is a mistake.
pub(super) const POLICY: Policy = Policy {
    fill: 0.9,
    // Trains test a rate that has lapsed, so the lapse need only save their first doublings.
    usual: FIRST_GUESS / 8.0,
    is_paced: true,
    slack: [SLIGHT_QUEUE / 2.0; 2],
    is_shared: false,
    undo_below: [ALIKE, 0.5],
    least_survival: 0.3,
};

/// The most intervals that await their feedback.
const MAX_INTERVALS: usize = 64;
/// The uplink is *pressed* once blocks have filled its limit for this long, and no sample has judged it. That is mostly
/// because too few links carry them.
const PRESSED_AFTER: Duration = Duration::from_millis(500);

/// What one link carried in one interval.
#[derive(Clone, Debug, Default)]
struct Carried {
    numbers: Range<u64>,
    lost: f64,
    /// How long the last of the packets waited in queues. `None` until one has arrived.
    queue: Option<Duration>,
    /// The queue that control packets met when the interval began.
    queue_before: Duration,
}

impl Carried {
    fn packets(&self) -> u64 {
        self.numbers.end - self.numbers.start
    }
}

/// A stretch of sending under one limit.
struct Interval {
    start: Time,
    /// When the pacer lets the packet after the interval's last one go.
    end: Time,
    limit: f64,
    is_train: bool,
    bytes: usize,
    shares: PerSlot<Carried>,
}

#[derive(Default)]
struct OutboundLink {
    feedback: Outward,
    /// The packets from this number on were sent while the node was idle.
    idle_from: u64,
    /// The link's feedback moves nothing but its own baseline.
    is_disregarded: bool,
}

#[derive(Default)]
pub(super) struct UplinkControl {
    limit: Limit,
    /// A train or a block has measured the rate, before a restart perhaps.
    is_measured: bool,
    /// Until when the neighbours are told that the uplink is congested.
    congested_until: Time,
    probe: Probe,
    links: Slots<OutboundLink>,
    /// No link counts as disregarded.
    pub heeds_all: bool,
    baselines: Baselines,
    /// Oldest first. Only the last may still grow.
    intervals: VecDeque<Interval>,
    /// The end of the last interval that was judged, and the queue then, in seconds.
    queue: (Time, f64),
    last_sent: Time,
    last_padded: Slot,
    /// For how long the limit has been full and unjudged, less the time for which it has not.
    unjudged: Duration,
}

impl UplinkControl {
    /// Starts from the rate that was `known` before a restart, or else with a search.
    pub fn new(known: Option<f64>, ceiling: f64) -> UplinkControl {
        // A ceiling near the usual rates is probably the line's real rate.
        let guess = if ceiling <= 2.0 * FIRST_GUESS { ceiling } else { FIRST_GUESS };
        let limit = Limit::new(Time::ZERO, POLICY, known.unwrap_or(guess), ceiling);
        let is_measured = known.is_some();
        UplinkControl {
            limit,
            is_measured,
            probe: Probe::new(is_measured),
            ..UplinkControl::default()
        }
    }

    pub fn rate(&self) -> f64 {
        self.limit.rate()
    }

    /// The rate, unless it is still a guess.
    pub fn found(&self) -> Option<f64> {
        self.is_measured.then_some(self.rate())
    }

    pub fn pacing_rate(&self) -> f64 {
        let train = self.probe.rate().filter(|_| self.probe.is_sending());
        train.unwrap_or(self.limit.limit())
    }

    pub fn has_dropped(&self) -> bool {
        self.limit.bottleneck() != Bottleneck::Queue
    }

    pub fn is_contested(&self) -> bool {
        self.limit.is_contested()
    }

    /// Whether all links have just shown heavy loss or a long queue, or the uplink is shared or very slow.
    pub fn is_congested(&self, now: Time) -> bool {
        now < self.congested_until || self.limit.has_rival() || self.rate() < FIRST_GUESS / 2.0
    }

    pub fn take_decision(&mut self) -> Option<Decision> {
        self.limit.decision.take()
    }

    pub fn last_sent(&self) -> Time {
        self.last_sent
    }

    pub fn awaits_feedback(&self) -> bool {
        !self.intervals.is_empty()
    }

    /// The share of this link's packets that sending less would not save.
    pub fn random_loss(&self, slot: Slot) -> f64 {
        1.0 - (1.0 - self.idle_loss(slot)) * self.limit.excused()
    }

    pub fn idle_loss(&self, slot: Slot) -> f64 {
        self.baselines.loss(slot)
    }

    pub fn join(&mut self, now: Time, slot: Slot) {
        self.links.insert(slot, OutboundLink::default());
        self.baselines.join(slot);
        self.probe.link_came_up(now);
    }

    pub fn disregard(&mut self, slot: Slot) {
        if let Some(link) = self.links.get_mut(slot) {
            link.is_disregarded = true;
        }
    }

    pub fn leave(&mut self, slot: Slot) {
        self.links.remove(slot);
        self.baselines.leave(slot);
        self.intervals.iter_mut().for_each(|interval| interval.shares[slot] = Carried::default());
    }

    /// The links whose feedback speaks for the uplink.
    fn witnesses(&self) -> impl Iterator<Item = (Slot, &OutboundLink)> + Clone {
        self.links.iter().filter(|(_, link)| self.heeds_all || !link.is_disregarded)
    }

    fn are_most(&self, links: usize) -> bool {
        links * 3 >= self.witnesses().count() * 2
    }

    /// Counts a run of bulk or padding packets, with their IP bytes.
    pub fn sent(
        &mut self,
        now: Time,
        slot: Slot,
        numbers: Range<u64>,
        bytes: usize,
        is_train: bool,
    ) {
        self.last_sent = now;
        if !is_train {
            self.probe.earn(bytes);
            // Pieces that follow a train meet its queue, and its drops say nothing of their own rate.
            if self.intervals.back().is_some_and(|last| last.is_train && now < last.end + INTERVAL)
            {
                return;
            }
        }
        let limit = self.probe.rate().filter(|_| is_train).unwrap_or(self.limit.limit());
        let is_open = |last: &Interval| {
            (last.limit, last.is_train) == (limit, is_train)
                && (is_train || !self.is_over(now, last))
        };
        if !self.intervals.back().is_some_and(is_open) {
            if self.intervals.len() == MAX_INTERVALS {
                self.intervals.pop_front();
            }
            let (start, end, shares) = (now, now, PerSlot::default());
            self.intervals.push_back(Interval { start, end, limit, is_train, bytes: 0, shares });
        }
        let Some(interval) = self.intervals.back_mut() else { return };
        interval.end = now.max(interval.end) + Duration::from_secs_f64(bytes as f64 * 8.0 / limit);
        interval.bytes += bytes;
        let share = &mut interval.shares[slot];
        if share.numbers.is_empty() {
            share.numbers.start = numbers.start;
            share.queue_before =
                self.links.get(slot).map_or(Duration::ZERO, |link| link.feedback.queue);
        }
        share.numbers.end = numbers.end;
    }

    /// Counts the IP bytes of a useful piece, which earn trains as those that are sent do.
    #[inline]
    pub fn received(&mut self, bytes: usize) {
        self.probe.earn(bytes);
    }

    /// An interval of blocks lasts until it has used enough links for a sample, or sending pauses.
    fn is_over(&self, now: Time, interval: &Interval) -> bool {
        if interval.is_train {
            return !self.probe.is_sending();
        }
        let has_quorum = || {
            let used = interval.shares.iter().filter(|share| share.packets() >= MIN_LINK_PACKETS);
            used.count() >= Common::quorum(self.witnesses().count())
        };
        let age = now - interval.start;
        age >= INTERVAL && (now - interval.end >= INTERVAL || has_quorum() || age >= 5 * INTERVAL)
    }

    pub fn wants_padding(&self) -> bool {
        self.probe.is_sending() && self.witnesses().count() > 0
    }

    /// The next run of padding: for which neighbour, and how many packets.
    pub fn poll_padding(&mut self) -> Option<(Slot, usize)> {
        let slots = self.witnesses().map(|(slot, _)| slot);
        let slot = slots.min_by_key(|&slot| (slot <= self.last_padded, slot))?;
        let packets = self.probe.poll_run()?;
        self.last_padded = slot;
        Some((slot, packets))
    }

    /// Takes in the links' feedback. Returns how many times the rate was cut, and the paths that a train
    /// has found narrow.
    pub fn update(&mut self, now: Time, stats: &Slots<LinkStats>, host: Host) -> (u64, Slots<f64>) {
        for (slot, stats) in stats.iter() {
            self.baselines.set_overall_loss(slot, stats.loss_out);
            self.read(slot, stats.outward, host.is_idle);
        }
        if let Some(rivals) = host.rivals {
            self.limit.record_idle(now, rivals.on_uplink);
        }
        if host.is_idle {
            self.unjudged = Duration::ZERO;
        }
        let (mut cuts, mut narrow) = (0, Slots::default());
        while let Some((interval, links)) = self.poll_answered(now, host) {
            self.record_load(&interval);
            let Some(mut sample) = self.sample(&interval, &links) else { continue };
            if self.limit.is_of_the_cores(&sample, host) {
                continue;
            }
            if sample.is_train {
                self.probe.discount(&mut sample.common);
            }
            let before = self.limit.rate();
            let (effect, common) = (self.limit.update(now, &sample), sample.common.at_best);
            if !(sample.is_train || matches!(effect, Effect::Unclear | Effect::Disputed)) {
                self.unjudged = Duration::ZERO;
            }
            let is_heavy = common.survival < ALIKE || common.queue_exceeds(2.0 * SLIGHT_QUEUE);
            if sample.is_train {
                narrow = narrow_paths(&interval, &links, &sample);
                self.probe.handle_effect(now, &sample, effect, &self.limit);
                self.is_measured |= effect != Effect::Unclear;
            } else if is_heavy && self.are_most(links.len()) {
                self.congested_until = now + HOLD;
            }
            if effect == Effect::Cut {
                self.probe.handle_cut(now, before, &self.limit);
                (self.is_measured, cuts) = (true, cuts + 1);
            }
        }
        // No train tests a slow rate while no blocks flow, so the next block has to. But no block should
        // start far above a fast rate whose bottleneck has just been met, nor where wander hides the queue.
        let has_just_met = host.is_idle && now - self.limit.confirmed_at() < LAPSE;
        if self.limit.is_slow() && now - self.last_sent > LAPSE {
            self.limit.start_search();
        } else if !self.limit.is_slow() && (has_just_met || !host.wander.is_zero()) {
            self.limit.end_search();
        }
        let awaits_train = self.intervals.iter().any(|interval| interval.is_train);
        if !(awaits_train || self.probe.is_sending()) && self.witnesses().count() > 0 {
            self.limit.expire(now, POLICY.usual);
            let is_idle = host.is_idle && !self.awaits_feedback();
            let is_pressed = self.unjudged >= PRESSED_AFTER;
            let load = if is_idle {
                Load::Idle
            } else if is_pressed {
                Load::Pressed
            } else {
                Load::Busy
            };
            if is_pressed && host.is_starved {
                self.limit.take_as_proven();
            }
            // The train of a starved host would measure its cores, so it is risked only where little can be lost.
            if !host.is_starved || self.limit.is_very_slow() || is_pressed {
                self.probe.start_if_due(now, &self.limit, load, self.shortest_train(host));
            }
        }
        (cuts, narrow)
    }

    /// The seconds of a train's queue that do not count: the slack and the jitter.
    fn hidden_queue(&self) -> f64 {
        POLICY.slack[1] + self.baselines.usual_queue()
    }

    /// How long a train must last, or it would pass at any rate.
    fn shortest_train(&self, host: Host) -> Duration {
        if !host.wander.is_zero() {
            // A train that lasts as long as congestion must overflows the queue, or makes one that stands out.
            HOLD
        } else if self.baselines.usual_queue() > SLIGHT_QUEUE / 4.0 {
            // A train that is a step too fast then makes a queue which shows.
            Duration::from_secs_f64(self.hidden_queue() / SEARCH_STEP).min(INTERVAL)
        } else {
            Duration::ZERO
        }
    }

    fn record_load(&mut self, interval: &Interval) {
        if interval.is_train {
            return;
        }
        let length = interval.end - interval.start;
        let is_full =
            interval.bytes as f64 * 8.0 >= ALIKE * ALIKE * interval.limit * length.as_secs_f64();
        self.unjudged = if is_full {
            (self.unjudged + length).min(2 * PRESSED_AFTER)
        } else {
            self.unjudged.saturating_sub(length)
        };
    }

    fn read(&mut self, slot: Slot, feedback: Outward, is_idle: bool) {
        let Some(link) = self.links.get_mut(slot) else { return };
        let before = std::mem::replace(&mut link.feedback, feedback);
        let packets = feedback.settled.saturating_sub(before.settled);
        let lost = feedback.lost.saturating_sub(before.lost).min(packets);
        if !is_idle {
            link.idle_from = feedback.sent;
        } else if before.settled >= link.idle_from {
            self.baselines.record_idle(slot, packets, lost, feedback.queue);
        }
        for share in self.intervals.iter_mut().map(|interval| &mut interval.shares[slot]) {
            // A report does not say which packets were lost, so they are spread evenly.
            let Range { start, end } = share.numbers;
            let overlap = end.min(feedback.settled).saturating_sub(start.max(before.settled));
            share.lost += lost as f64 * overlap as f64 / packets.max(1) as f64;
            if let Some((_, queue)) = feedback.bulk_queue.filter(|&(number, _)| {
                // If no report timed a packet of this interval, the next one after it stands in.
                number >= start && (number < end || share.queue.is_none())
            }) {
                share.queue = Some(queue);
            }
        }
    }

    /// Takes the oldest interval and what each link says of it, once four links in five have answered or
    /// the others count as silent.
    fn poll_answered(&mut self, now: Time, host: Host) -> Option<(Interval, Slots<Evidence>)> {
        let interval = self.intervals.front().filter(|interval| self.is_over(now, interval))?;
        let shares = self.witnesses().map(|(slot, link)| (slot, link, &interval.shares[slot]));
        let used = shares.filter(|(.., share)| share.packets() >= MIN_LINK_PACKETS);
        let answered =
            used.clone().filter(|(_, link, share)| link.feedback.settled >= share.numbers.end);
        let (count, used_count) = (answered.clone().count(), used.count());
        let is_enough = count == used_count
            || (count * 5 >= used_count * 4 && count >= Common::quorum(self.witnesses().count()));
        if !is_enough && now - interval.end < SILENT_AFTER {
            return None;
        }
        let links = answered.filter_map(|(slot, _, share)| {
            let mut link =
                self.baselines.compare(slot, share.packets() as f64, share.lost, share.queue?);
            if interval.is_train {
                // A queue that was there before the train is other traffic's.
                let before = share.queue_before.as_secs_f64();
                (link.queue, link.jitter) =
                    (share.queue?.as_secs_f64() - before, link.jitter.min(before));
            } else {
                // A run of pieces queues behind itself. A train's runs are too short for that.
                link.jitter += host.excused + SLIGHT_QUEUE / 2.0;
            }
            Some((slot, link))
        });
        let mut links = links.collect();
        if interval.is_train {
            unmask(interval, &mut links, Common::quorum(self.witnesses().count()));
        }
        Some((self.intervals.pop_front()?, links))
    }

    /// What an interval says about the uplink, if it used enough links.
    fn sample(&mut self, interval: &Interval, links: &Slots<Evidence>) -> Option<Sample> {
        let &Interval { start, end, limit, is_train, bytes, .. } = interval;
        let links: Vec<_> = links.values().copied().collect();
        let common = Common::of(&links, self.witnesses().count())?;
        let queue = common.at_best.queue.max(0.0);
        let (judged_until, queue_then) = std::mem::replace(&mut self.queue, (end, queue));
        // The links have already taken the earlier queue off a train's.
        let left = if is_train { 0.0 } else { queue_then - (start - judged_until).as_secs_f64() };
        let growth = queue - left.max(0.0);
        let (length, seconds) = (end - start, (end - start).as_secs_f64());
        let stretch = |growth: f64| seconds / (seconds + growth).max(seconds / 2.0);
        // One train sets the rate. Blocks raise it by a step at most, and meet the neighbours' own queues.
        let most_growth = if is_train { common.at_worst.queue.max(growth) } else { growth };
        let offered = bytes as f64 * 8.0 / seconds;
        // Any line's buffer absorbs a short interval with few packets. A light load on a few links says
        // more about their paths than about the uplink.
        let is_brief = length < INTERVAL / 2 && bytes < 1 << 20;
        let is_partial = offered < limit / 2.0 && !self.are_most(links.len());
        (is_train || !(is_brief || is_partial)).then(|| Sample {
            common,
            length,
            limit,
            offered,
            stretch: stretch(growth),
            least_stretch: stretch(most_growth),
            is_train,
        })
    }
}

/// Keeps links from vouching for a train if they show no queue only because an earlier one has drained, as on a path
/// that other nodes' trains share. They are taken to have met the queue that a `quorum` of calm links all show.
fn unmask(train: &Interval, links: &mut Slots<Evidence>, quorum: usize) {
    let slack = POLICY.slack[1];
    let was_calm = |slot: Slot| train.shares[slot].queue_before.as_secs_f64() <= slack;
    let calm = links.iter().filter(|&(slot, _)| was_calm(slot)).map(|(_, link)| link);
    let clean = links.values().filter(|link| !link.queue_exceeds(slack)).count();
    if clean >= quorum
        && calm.clone().count() >= quorum
        && calm.clone().all(|link| link.queue_exceeds(slack))
    {
        let least = calm.map(|link| link.queue - link.jitter).fold(f64::MAX, f64::min);
        links.values_mut().for_each(|link| link.queue = link.queue.max(least + link.jitter));
    }
}

/// The links on which a train met a bottleneck that the others did not, with the rate that got through.
/// It takes a queue as well as drops, since an outage may swallow most of a train too.
fn narrow_paths(train: &Interval, links: &Slots<Evidence>, sample: &Sample) -> Slots<f64> {
    let common = sample.common.at_best;
    let packets: u64 = train.shares.iter().map(Carried::packets).sum();
    let per_packet = sample.offered * (common.survival * sample.stretch).min(1.0) / packets as f64;
    let narrow = links.iter().filter_map(|(slot, link)| {
        let (share, passed) = (&train.shares[slot], link.survival / common.survival);
        let queue = share.queue?.as_secs_f64() - common.queue;
        let is_narrow = passed < ALIKE * ALIKE && queue > 2.0 * link.jitter + SLIGHT_QUEUE;
        let rate = per_packet * share.packets() as f64 * passed;
        (is_narrow && common.survival > ALIKE).then_some((slot, rate))
    });
    narrow.collect()
}
