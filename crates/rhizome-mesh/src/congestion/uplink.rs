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
use super::limit::{Bar, CLEARLY_LESS, Change, Limit, Policy};
use super::probe::{Probe, Purpose};
use super::sample::{Evidence, SLIGHT_QUEUE, Sample};
use crate::slot::{PerSlot, Slot, Slots};

/// The node paces its own uplink, so any queue there is a mistake. Neighbours' downlinks often fill
/// all at once, though, so a sample at a light load counts for little.
const POLICY: Policy = Policy {
    first_cut: Bar { shortfall: 0.3, queue: SLIGHT_QUEUE },
    later_cuts: Bar { shortfall: 0.3, queue: SLIGHT_QUEUE },
    significance: 2.0,
    in_use: 0.93,
    headroom: 1.1,
    inertia: 0.75,
    first_step: 0.02,
    streak: 4,
    last_step: 0.5,
    is_shared: false,
    floor: 2e6,
};

/// The longest interval of block traffic.
const INTERVAL: Duration = Duration::from_millis(60);
/// An interval of block traffic ends early once it has this many packets.
const INTERVAL_PACKETS: u64 = 1200;
/// An interval is judged by the links that have answered within this time.
const ANSWER_WITHIN: Duration = Duration::from_millis(800);
/// The most intervals that await their feedback.
const MAX_INTERVALS: usize = 64;
/// A link says nothing about an interval in which it carried fewer packets.
const MIN_PACKETS: u64 = 4;
/// An interval says nothing about the uplink if it used fewer links, unless there are no more.
const QUORUM: usize = 4;
/// A path is narrow if it passes less than this share of the padding that the others do.
const NARROW: f64 = 0.5;

/// What one link carried in one interval.
#[derive(Clone, Debug, Default)]
struct Share {
    numbers: Range<u64>,
    lost: f64,
    /// How long the last of them waited in queues. None if none has arrived, as in an outage.
    queue: Option<Duration>,
}

/// A stretch of sending under one rate limit.
struct Interval {
    start: Time,
    /// When the pacer lets the packet after its last one go.
    end: Time,
    limit: f64,
    /// What its padding was for, or `None` if it carried blocks.
    padding: Option<Purpose>,
    packets: u64,
    bytes: usize,
    shares: PerSlot<Share>,
}

impl Interval {
    fn is_over(&self, now: Time) -> bool {
        now - self.start >= INTERVAL || self.packets >= INTERVAL_PACKETS
    }
}

#[derive(Default)]
struct Link {
    feedback: Outward,
    /// The packets from this number on were sent while the node was idle.
    idle_from: u64,
    /// Its feedback moves nothing but its own baseline.
    is_disregarded: bool,
}

pub(super) struct Uplink {
    limit: Limit,
    probe: Probe,
    links: Slots<Link>,
    baselines: Baselines,
    /// Oldest first. Only the last may still grow.
    intervals: VecDeque<Interval>,
    /// The end of the last interval that was judged, and the queue then, in seconds. While the node is
    /// idle it is the queue now, which is not expected to drain.
    queue: (Time, f64),
    /// The rate as of the last probe, or the last congestion that most links had a part in.
    confirmed: f64,
    narrow_paths: Slots<f64>,
    last_sent: Time,
    last_cut: Option<Time>,
    /// The neighbour that was last sent padding, and for what.
    padded: (Slot, Purpose),
}

impl Uplink {
    /// Starts from the rate that was `known` before a restart, or else from a `guess`.
    pub fn new(guess: f64, known: Option<f64>, ceiling: f64) -> Uplink {
        let mut limit = Limit::new(POLICY, guess, ceiling);
        known.into_iter().for_each(|rate| limit.restart(rate, false));
        let known = known.map(|_| limit.rate());
        Uplink {
            limit,
            probe: Probe::new(guess, known, ceiling),
            links: Slots::default(),
            baselines: Baselines::default(),
            intervals: VecDeque::new(),
            queue: (Time::ZERO, 0.0),
            confirmed: known.unwrap_or(0.0),
            narrow_paths: Slots::default(),
            last_sent: Time::ZERO,
            last_cut: None,
            padded: (0, Purpose::Measure),
        }
    }

    pub fn rate(&self) -> f64 {
        self.limit.rate()
    }

    pub fn take_decision(&mut self) -> Option<Decision> {
        self.limit.decision.take()
    }

    /// The rate, unless it is still a guess.
    pub fn found(&self) -> Option<f64> {
        self.probe.has_found().then_some(self.rate())
    }

    pub fn pacing_rate(&self) -> f64 {
        self.probe.sending_at().unwrap_or(self.rate())
    }

    /// Whether the rate rests on anything that was measured.
    pub fn is_measured(&self) -> bool {
        self.confirmed > 0.0 || self.last_cut.is_some()
    }

    pub fn last_sent(&self) -> Time {
        self.last_sent
    }

    pub fn last_cut(&self) -> Option<Time> {
        self.last_cut
    }

    pub fn awaits_feedback(&self) -> bool {
        !self.intervals.is_empty()
    }

    /// The share of this link's packets that are lost while the node is idle.
    pub fn random_loss(&self, slot: Slot) -> f64 {
        self.baselines.loss(slot)
    }

    /// Puts so many seconds of queueing delay down to the host.
    pub fn excuse(&mut self, seconds: f64) {
        self.baselines.excuse(seconds);
    }

    pub fn join(&mut self, now: Time, slot: Slot) {
        self.links.insert(slot, Link::default());
        self.baselines.join(slot);
        self.probe.link_came_up(now);
    }

    pub fn disregard(&mut self, slot: Slot) {
        self.links.get_mut(slot).into_iter().for_each(|link| link.is_disregarded = true);
    }

    /// The links whose feedback speaks for the uplink.
    fn witnesses(&self) -> impl Iterator<Item = (Slot, &Link)> + Clone {
        self.links.iter().filter(|(_, link)| !link.is_disregarded)
    }

    pub fn leave(&mut self, slot: Slot) {
        self.links.remove(slot);
        self.baselines.leave(slot);
        self.intervals.iter_mut().for_each(|interval| interval.shares[slot] = Share::default());
    }

    /// Counts bytes of blocks, sent or received. They end a round of padding, and pay for later ones.
    #[inline]
    pub fn count_block_bytes(&mut self, bytes: usize) {
        self.probe.earn(bytes);
        if self.probe.sending_at().is_some() {
            self.probe.interrupt();
            self.intervals.clear();
        }
    }

    /// Counts a run of bulk or padding packets, with their IP bytes.
    pub fn sent(
        &mut self,
        now: Time,
        slot: Slot,
        numbers: Range<u64>,
        bytes: usize,
        is_padding: bool,
    ) {
        self.last_sent = now;
        let padding = is_padding.then_some(self.padded.1);
        if !is_padding {
            self.count_block_bytes(bytes);
        }
        let limit = self.probe.rate().filter(|_| is_padding).unwrap_or(self.rate());
        let fits = |it: &Interval| {
            (it.limit, it.padding) == (limit, padding) && (is_padding || !it.is_over(now))
        };
        if !self.intervals.back().is_some_and(fits) {
            if self.intervals.len() == MAX_INTERVALS {
                self.intervals.pop_front();
            }
            let (start, end, shares) = (now, now, PerSlot::default());
            let interval = Interval { start, end, limit, padding, packets: 0, bytes: 0, shares };
            self.intervals.push_back(interval);
        }
        let Some(interval) = self.intervals.back_mut() else { return };
        interval.end = now.max(interval.end) + Duration::from_secs_f64(bytes as f64 * 8.0 / limit);
        interval.packets += numbers.end - numbers.start;
        interval.bytes += bytes;
        let share = &mut interval.shares[slot].numbers;
        *share = if share.is_empty() { numbers } else { share.start..numbers.end };
    }

    pub fn wants_padding(&self) -> bool {
        self.probe.sending_at().is_some() && self.witnesses().count() > 0
    }

    /// The next run of padding: for which neighbour, and how many packets.
    pub fn poll_padding(&mut self) -> Option<(Slot, usize)> {
        let slots = self.witnesses().map(|(slot, _)| slot);
        let slot = slots.min_by_key(|&slot| (slot <= self.padded.0, slot))?;
        let (packets, purpose) = self.probe.poll_run()?;
        self.padded = (slot, purpose);
        Some((slot, packets))
    }

    /// Takes in the links' feedback. The node last sent or received bulk at `busy_at`. Returns how
    /// many times the rate was cut.
    pub fn update(&mut self, now: Time, stats: &Slots<LinkStats>, busy_at: Time) -> u64 {
        for (slot, stats) in stats.iter() {
            self.read(slot, stats.outward, super::is_idle(now, busy_at));
        }
        if self.baselines.take_jump() {
            self.limit.acquit();
        }
        let mut cuts = 0;
        while let Some((interval, evidence)) = self.poll_answered(now) {
            let Some(sample) = self.sample(&interval, &evidence) else { continue };
            match interval.padding {
                Some(Purpose::LeadIn) => {}
                Some(Purpose::Measure) => {
                    self.note_narrow_paths(&interval, &evidence, &sample);
                    let before = self.rate();
                    let (rate, reason) = self.probe.handle_sample(&sample, before);
                    self.confirmed = rate;
                    self.limit.restart(rate, !self.probe.has_found());
                    self.limit.decision = Some(sample.decision(before, self.rate(), reason));
                }
                None => cuts += u64::from(self.judge(now, sample, stats) == Change::Cut),
            }
        }
        if !self.awaits_feedback() && self.witnesses().count() > 0 {
            if super::is_idle(now, busy_at) {
                // A queue that others keep standing must not be taken for the next interval's doing.
                let latest: Vec<_> = self.latest().collect();
                let standing =
                    Evidence::common(&latest, true).filter(|it| it.queue_exceeds(SLIGHT_QUEUE));
                self.queue = (Time::MAX, standing.map_or(0.0, |it| it.queue));
            }
            self.probe.handle_idle(now, self.rate(), busy_at);
        }
        cuts
    }

    fn read(&mut self, slot: Slot, feedback: Outward, is_idle: bool) {
        let Some(link) = self.links.get_mut(slot) else { return };
        let before = std::mem::replace(&mut link.feedback, feedback);
        let packets = feedback.settled.saturating_sub(before.settled);
        let lost = feedback.lost.saturating_sub(before.lost).min(packets);
        if !is_idle {
            link.idle_from = feedback.sent;
        }
        if is_idle && before.settled >= link.idle_from {
            self.baselines.record_idle(slot, packets, lost, feedback.queue);
        } else {
            self.baselines.record_busy(slot, packets, lost);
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

    /// Takes the oldest interval and what each link says of it, once four links in five have answered.
    fn poll_answered(&mut self, now: Time) -> Option<(Interval, Slots<Evidence>)> {
        let is_over = |it: &&Interval| match it.padding {
            Some(_) => self.probe.sending_at().is_none(),
            None => it.is_over(now),
        };
        let interval = self.intervals.front().filter(is_over)?;
        let shares = self.witnesses().map(|(slot, link)| (slot, link, &interval.shares[slot]));
        let used = shares.filter(|(.., it)| it.numbers.end >= it.numbers.start + MIN_PACKETS);
        let answered = used.clone().filter(|(_, link, it)| link.feedback.settled >= it.numbers.end);
        if answered.clone().count() * 5 < used.count() * 4 && now - interval.end < ANSWER_WITHIN {
            return None;
        }
        let evidence = answered.filter_map(|(slot, _, share)| {
            let packets = (share.numbers.end - share.numbers.start) as f64;
            Some((slot, self.baselines.compare(slot, packets, share.lost, share.queue?)))
        });
        let evidence = evidence.collect();
        Some((self.intervals.pop_front()?, evidence))
    }

    /// What an interval says about the uplink, if it was long enough and used enough links.
    fn sample(&mut self, interval: &Interval, links: &Slots<Evidence>) -> Option<Sample> {
        let links: &Vec<_> = &links.values().copied().collect();
        let &Interval { start, end, limit, padding, packets, bytes, .. } = interval;
        let has_quorum = links.len() >= QUORUM.min((self.witnesses().count() * 4).div_ceil(5));
        let evidence = Evidence::common(links, padding.is_some()).filter(|_| has_quorum)?;
        let (judged_until, queue) = std::mem::replace(&mut self.queue, (end, evidence.queue));
        let length = (end - start).as_secs_f64();
        let queue_at_start = (queue - (start - judged_until).as_secs_f64()).max(0.0);
        let growth = evidence.queue.max(0.0) - queue_at_start;
        // A short interval with few packets shows nothing, since any line's buffer absorbs it.
        (end - start >= INTERVAL / 2 || packets >= INTERVAL_PACKETS / 2).then(|| Sample {
            evidence,
            limit,
            offered: bytes as f64 * 8.0 / length,
            stretch: length / (length + growth).max(length / 2.0),
            least: 0.0,
        })
    }

    /// Finds the links on which a round of padding met a bottleneck that the others did not. It takes
    /// a queue as well as drops, since an outage may swallow most of a round too.
    fn note_narrow_paths(&mut self, round: &Interval, links: &Slots<Evidence>, all: &Sample) {
        for (slot, link) in links.iter() {
            let passed = link.survival / all.evidence.survival;
            if passed < NARROW && link.queue_exceeds(all.evidence.queue + SLIGHT_QUEUE) {
                let Range { start, end } = round.shares[slot].numbers;
                let share = (end - start) as f64 / round.packets as f64;
                self.narrow_paths.insert(slot, all.throughput() * share * passed);
            }
        }
    }

    /// The paths that padding has found narrow since the last call, with the rate that got through.
    pub fn take_narrow_paths(&mut self) -> Slots<f64> {
        std::mem::take(&mut self.narrow_paths)
    }

    /// What each link's latest packets show, whatever they carried.
    fn latest(&self) -> impl Iterator<Item = Evidence> {
        self.witnesses().map(|(slot, it)| self.baselines.compare_latest(slot, it.feedback.queue))
    }

    /// Moves the limit by a sample of blocks.
    fn judge(&mut self, now: Time, sample: Sample, stats: &Slots<LinkStats>) -> Change {
        // The links that an interval happened to use may have a narrow path in common. They can halve
        // the rate, but to go lower takes two thirds of all links, or a search.
        let suffering = self.latest().filter(|latest| {
            latest.survival < CLEARLY_LESS || latest.queue_exceeds(2.0 * SLIGHT_QUEUE)
        });
        let is_broad = suffering.count() * 3 >= self.witnesses().count() * 2;
        let least = if is_broad { 0.0 } else { self.confirmed / 2.0 };
        let change = self.limit.update(now, &Sample { least, ..sample });
        if is_broad {
            self.confirmed = self.confirmed.min(self.rate());
        }
        match change {
            Change::Cut => self.last_cut = Some(now),
            Change::Restored => {
                self.last_cut = None;
                stats.iter().for_each(|(slot, it)| self.baselines.restart(slot, it.loss_out));
            }
            Change::Raised => self.confirmed = self.confirmed.max(sample.limit),
            Change::None => {}
        }
        change
    }
}
