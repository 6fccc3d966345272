//! The rule that moves a rate limit. The uplink, the downlink and each path have one [`Limit`].
//!
//! A sample is *congested* if it shows drops beyond random loss, or a queue. Otherwise it is *clean*.
//!
//! - **Probe.** The limit stands one step above the rate that is known to pass. A clean sample that
//!   fills the limit makes the limit the known rate, and quadruples the step. A congested sample
//!   takes the step back.
//! - **Cut.** Once congestion has outlasted a burst of loss, the rate becomes the best throughput of
//!   that time, as in BBR. So no cut goes below what the bottleneck has just carried. A light load
//!   with no queue has not measured the bottleneck, and cuts no lower than the usual rate. Packets that
//!   were in flight at a cut may still show a far higher throughput, and the rate then returns to that.
//!   Only drops cut a line below the first guess if a load that does not fill the limit meets a long
//!   delay, or if other traffic keeps a queue standing.
//! - **Undo.** A bottleneck drops less when it is offered less. If a lower rate loses the same share,
//!   the loss is random: the cuts are undone, and that much loss is excused for a while. PCC is built
//!   on this experiment (Dong et al., 2015).
//! - **Lapse.** A rate that no bottleneck has confirmed for a few seconds rises, used or not.
//!
//! A *rival* is a flow such as BBR, which keeps a queue full and takes whatever this node gives up. So beside one, no
//! cut goes below twice the best recent throughput. A queue that stands for seconds ends that, because a line that
//! has all but failed shows the same signs. See `journal/shares.md`.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_trace::Decision;

use super::peak::{LAPSE, Peak};
use super::sample::{Evidence, SLIGHT_QUEUE, Sample};
use super::{FIRST_GUESS, Host, INTERVAL};
use crate::slot::median;

/// Drops count if they exceed this share of the packets, and [`SIGNIFICANCE`] standard errors.
pub(super) const DROPS: f64 = 0.03;
const SIGNIFICANCE: f64 = 2.5;
/// Congestion cuts a rate once it has lasted this long. Bursts of loss last up to 150 ms.
pub(super) const HOLD: Duration = Duration::from_millis(250);
/// A queue of this many seconds shows that the line is never idle.
const LONG_QUEUE: f64 = 3.0 * SLIGHT_QUEUE;
/// Many lines hold less than so many seconds. A full queue of theirs may drop the runs of only a few
/// links, so its delay has to count without drops.
const DEEP_QUEUE: f64 = 0.030;
/// Two rates are about the same if the lower is at least this share of the higher.
pub(super) const ALIKE: f64 = 0.87;
/// The smallest step. Each of the others is four times the last, up to twice [`SEARCH_STEP`].
pub(super) const FIRST_STEP: f64 = 1.0 / 64.0;
/// A limit whose step is at least this large has lost sight of its bottleneck.
pub(super) const SEARCH_STEP: f64 = 0.25;
/// How long loss stays excused. Each new experiment slows one block a little.
const EXCUSE: Duration = Duration::from_secs(16);
/// The lowest rate, in bit/s.
pub(super) const FLOOR: f64 = 4e6;
/// Beside a flow that fills the line, a node that offers the line's rate gets this share of it.
const FAIR_SHARE: f64 = 0.5;
/// Random loss leaves at least this share of the packets: a little under what is promised.
const LEAST_RANDOM_SURVIVAL: f64 = 0.65;
/// A downlink that is offered under this share of its rate, and of the first guess, has no load to speak of.
const UNLOADED: f64 = 0.05;
/// The most congested samples that a limit remembers.
const MAX_STRAINS: usize = 32;

/// What differs between the places where a [`Limit`] is used.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Policy {
    /// A sample *fills* the limit if it offered this share of it.
    pub fill: f64,
    /// The rate in bit/s that blocks need of this limit. Only a measured bottleneck holds it lower.
    pub usual: f64,
    /// One pacer enforces the limit, so even a light load leaves at the limit's rate, in bursts.
    pub is_paced: bool,
    /// The seconds of queueing delay that are no congestion at the ceiling, and below it.
    pub slack: [f64; 2],
    /// Other links probably share the bottleneck, so one sample with a queue may cut the rate.
    pub is_shared: bool,
    /// Loss counts as random if it persists at this share of the rate: without a queue, and with one.
    pub undo_below: [f64; 2],
    /// Loss that leaves fewer packets than this share never counts as random.
    pub least_survival: f64,
}

/// What a sample did to a [`Limit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Effect {
    /// The sample did not fill the limit, or was nearly congested.
    Unclear,
    /// Some links were clean, but so few that they could all be lying.
    Disputed,
    Clean,
    Congested,
    Cut,
    Undone,
}

/// How the bottleneck behaved when it last set the rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Bottleneck {
    /// The bottleneck queued packets and dropped none, or has not been met.
    #[default]
    Queue,
    FullQueue,
    /// The bottleneck dropped packets and queued none.
    Policer,
}

/// What a congested sample showed.
#[derive(Clone, Copy, Debug)]
struct Strain {
    at: Time,
    /// How much the sample counts towards [`HOLD`].
    weight: Duration,
    /// The rate at which packets met the bottleneck.
    load: f64,
    /// The sample's survival, with nothing excused.
    survival: f64,
    has_queue: bool,
    /// The limit that would have passed.
    capacity: f64,
    /// The rate at which packets left the bottleneck.
    carried: f64,
    is_train: bool,
}

/// A rate limit in bit/s, which never exceeds its ceiling.
#[derive(Clone, Debug, Default)]
pub(super) struct Limit {
    policy: Policy,
    pub ceiling: f64,
    /// The rate that is believed to pass.
    rate: f64,
    /// A train cannot lower `rate` below this, which earlier samples have shown to pass.
    proven: f64,
    /// The share by which the limit exceeds `rate`. It is negative while a queue drains.
    step: f64,
    /// When traffic last met congestion close to `rate`.
    confirmed_at: Time,
    lapses_at: Time,
    /// The congested samples of the last [`LAPSE`], newest first. The first `streak` came in a row.
    strains: VecDeque<Strain>,
    streak: usize,
    /// The rate before the cuts that can still be undone, or 0, and until when they can.
    uncut: (f64, Time),
    /// The survival that is excused as random loss, or 1, and until when.
    excused: (f64, Time),
    bottleneck: Bottleneck,
    /// Until when another flow is taken to share the bottleneck.
    rival: Option<Time>,
    /// For how long the node has sent beside that flow since its queue last dropped much.
    spared: Duration,
    peak: Peak,
    /// Since when all samples have met a queue, with no idle time between them.
    queued_since: Option<Time>,
    /// The last change, until the trace takes it.
    pub decision: Option<Decision>,
}

impl Limit {
    pub fn new(now: Time, policy: Policy, rate: f64, ceiling: f64) -> Limit {
        let (rate, lapses_at) = (rate.max(FLOOR).min(ceiling), now + LAPSE);
        Limit { policy, ceiling, rate, lapses_at, excused: (1.0, now), ..Limit::default() }
    }

    /// The rate that is believed to pass.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// The rate to send at, which is one step away.
    pub fn limit(&self) -> f64 {
        (self.rate * (1.0 + self.step)).min(self.ceiling)
    }

    /// The rate before the recent cuts.
    pub fn uncut(&self) -> f64 {
        self.uncut.0.max(self.rate).min(self.ceiling)
    }

    /// The survival that an experiment has shown to be random loss beyond the baseline.
    pub fn excused(&self) -> f64 {
        self.excused.0
    }

    pub fn confirmed_at(&self) -> Time {
        self.confirmed_at
    }

    pub fn bottleneck(&self) -> Bottleneck {
        self.bottleneck
    }

    /// Takes note that the node is idle, and whether another flow has a queue at the bottleneck.
    pub fn record_idle(&mut self, now: Time, has_queue: bool) {
        self.queued_since = None;
        if has_queue {
            self.record_rival(now);
        }
    }

    fn record_rival(&mut self, now: Time) {
        if self.rival.replace(now + 2 * LAPSE).is_none() {
            self.spared = Duration::ZERO;
        }
    }

    pub fn has_rival(&self) -> bool {
        self.rival.is_some()
    }

    /// Whether another flow keeps the bottleneck so full that it drops this node's packets.
    pub fn is_contested(&self) -> bool {
        self.has_rival() && self.spared < 2 * HOLD
    }

    pub fn is_below_ceiling(&self) -> bool {
        self.rate < self.ceiling
    }

    /// Whether the rate is clearly below the first guess, which is what blocks need of a line.
    pub fn is_slow(&self) -> bool {
        self.rate < ALIKE * FIRST_GUESS
    }

    /// Whether it would be slow at twice the rate too.
    pub fn is_very_slow(&self) -> bool {
        self.rate < ALIKE * FIRST_GUESS / 2.0
    }

    pub fn is_searching(&self) -> bool {
        self.step >= SEARCH_STEP
    }

    /// Moves the ceiling, and with it a rate that is at the ceiling.
    pub fn set_ceiling(&mut self, ceiling: f64) {
        self.rate = if self.is_below_ceiling() { self.rate.min(ceiling) } else { ceiling };
        self.ceiling = ceiling;
    }

    /// Sets the rate for a `reason` other than a sample.
    pub fn set_rate(&mut self, rate: f64, reason: &'static str) {
        let (from, to) = (self.rate, rate.max(FLOOR).min(self.ceiling));
        if to != from {
            self.decision = Some(Decision::new(from / 1e6, to / 1e6, reason, &[]));
            (self.rate, self.streak) = (to, 0);
        }
    }

    /// Keeps trains from lowering the present rate.
    pub fn take_as_proven(&mut self) {
        self.proven = self.proven.max(self.rate);
    }

    /// Makes the next traffic try a much higher rate.
    pub fn start_search(&mut self) {
        self.step = self.step.max(SEARCH_STEP);
    }

    /// Takes back a large step, which the next block would otherwise start with.
    pub fn end_search(&mut self) {
        self.step = self.step.min(FIRST_STEP);
    }

    /// The rate is rising towards a known bottleneck, so it needs no lapse, and no step above `most_step`.
    pub fn approach(&mut self, now: Time, most_step: f64) {
        (self.step, self.lapses_at) = (self.step.min(most_step), now + LAPSE);
    }

    /// Forgets whatever is too old. A rate that lapses rises, at least to the `usual` one.
    pub fn expire(&mut self, now: Time, usual: f64) {
        while self.strains.pop_back_if(|strain| now - strain.at > LAPSE).is_some() {}
        if now > self.excused.1 {
            self.excused.0 = 1.0;
        }
        self.rival.take_if(|until| now > *until);
        if now > self.uncut.1 {
            self.uncut.0 = 0.0;
        }
        if now > self.lapses_at {
            self.lapses_at = now + LAPSE;
            // Trains test a paced limit.
            let rate = usual.max(self.rate / if self.policy.is_paced { 1.0 } else { ALIKE });
            self.set_rate(rate, "nothing had confirmed it for some seconds");
        }
    }

    /// Whether a sample has measured the host's cores and not the line, and so must move no limit.
    ///
    /// A load that the cores keep below the limit never fills it, so no experiment can show that its loss is
    /// random. A cut would only shorten the runs, which takes more of the cores. Heavy loss still counts.
    pub fn is_of_the_cores(&self, sample: &Sample, host: Host) -> bool {
        let is_held_down = if sample.is_train {
            // A train is sent at its limit, so only stalls slow it. The first may come with the train itself.
            let share = if host.excused > SLIGHT_QUEUE { ALIKE } else { 0.5 };
            sample.offered < self.rate.min(share * sample.limit)
        } else {
            host.is_starved && !self.is_filled(sample)
        };
        let passed = self.passed(&sample.common.at_best, sample);
        is_held_down && passed.is_some_and(|passed| passed > LEAST_RANDOM_SURVIVAL)
    }

    /// Whether a sample left the limit unfilled, and met congestion that cost it few packets.
    pub fn is_mildly_congested(&self, sample: &Sample) -> bool {
        let evidence = &sample.common.at_best;
        !self.is_filled(sample)
            && evidence.survival > ALIKE
            && self.passed(evidence, sample).is_some()
    }

    /// Whether packets were dropped with no queue, under a limit far above the first guess.
    pub fn is_dropping_on_a_fast_line(&self, evidence: &Evidence) -> bool {
        self.limit() > 4.0 * FIRST_GUESS
            && self.is_dropping(evidence)
            && !evidence.queue_exceeds(SLIGHT_QUEUE)
    }

    pub fn update(&mut self, now: Time, sample: &Sample) -> Effect {
        let (before, evidence) = (self.rate, sample.common.at_best);
        // Loss is excused only as far as the latest samples under load show it.
        if sample.offered >= sample.limit / 4.0 {
            let least = evidence.survival - SIGNIFICANCE * evidence.error;
            self.excused.0 = self.excused.0.max(least).min(1.0);
        }
        // A limit that just fits the line keeps a queue which is too short to be congestion. A slow
        // downlink's senders may use too little of their grants to fill it, and a lapse would flood it.
        let is_used = self.is_filled(sample)
            || (!self.policy.is_shared && sample.offered >= sample.limit / 2.0);
        if is_used && self.is_overcommitted(&evidence) {
            self.lapses_at = now + LAPSE;
        }
        self.revise_cut(sample);
        let is_dropping = self.is_dropping(&evidence);
        let passed = self.passed(&evidence, sample);
        if !sample.is_train {
            self.peak.record(now, sample.offered * passed.unwrap_or(1.0).min(1.0));
        }
        self.watch_rival(now, sample);
        let effect = match passed {
            None if self.has_loss_ended(now, sample) => {
                (self.rate, self.step, self.streak) = (self.uncut(), 0.0, 0);
                self.bottleneck = Bottleneck::Queue;
                Effect::Undone
            }
            None => self.handle_uncongested(sample),
            Some(passed) => self.handle_congested(now, sample, passed),
        };
        if self.rate != before {
            let reason = match effect {
                Effect::Undone if !is_dropping => "the loss has ended",
                Effect::Undone => "sending less did not cure the loss",
                Effect::Clean if sample.is_train => "a probe got through",
                _ if sample.is_train => "a probe found this rate",
                Effect::Cut if is_dropping => "packets were dropped under load",
                Effect::Cut => "a queue grew under load",
                _ => "this much got through",
            };
            self.decision = Some(sample.decision(before, self.rate, reason));
        }
        effect
    }

    fn watch_rival(&mut self, now: Time, sample: &Sample) {
        let evidence = sample.common.at_best;
        let is_heavy = self.is_dropping(&evidence) && evidence.survival < ALIKE * ALIKE;
        self.spared = if is_heavy { Duration::ZERO } else { self.spared + sample.length };
        self.queued_since =
            evidence.queue_exceeds(SLIGHT_QUEUE).then_some(self.queued_since.unwrap_or(now));
        if self.is_swamped(now) {
            self.rival = None;
        }
    }

    /// Whether a queue has stood for longer than a fair share needs for a block. A line that has all but failed
    /// can look like a shared one, because links take most of its drops for outages.
    fn is_swamped(&self, now: Time) -> bool {
        self.queued_since.is_some_and(|since| now - since > LAPSE)
    }

    fn is_filled(&self, sample: &Sample) -> bool {
        sample.offered >= self.policy.fill * sample.limit
    }

    /// Grants count as filled before senders use all of them. So if even that makes a queue, however
    /// short, the limit is above the line's rate already and must not rise.
    fn is_overcommitted(&self, evidence: &Evidence) -> bool {
        !self.policy.is_paced && evidence.queue_exceeds(SLIGHT_QUEUE)
    }

    fn is_dropping(&self, evidence: &Evidence) -> bool {
        self.excused() - evidence.survival > DROPS.max(SIGNIFICANCE * evidence.error)
    }

    /// The share of the offered rate that the bottleneck passed, or `None` if nothing was congested.
    fn passed(&self, evidence: &Evidence, sample: &Sample) -> Option<f64> {
        let slack = self.policy.slack[usize::from(self.is_below_ceiling())];
        let stretch = evidence.queue_exceeds(slack).then_some(sample.stretch);
        // A full queue stops growing, and may drop too little to stand out from random loss. So its drops
        // count unproven, except in a train, where one unlucky sample would set the rate.
        let has_drops = self.is_dropping(evidence) || (stretch.is_some() && !sample.is_train);
        let survival = has_drops.then(|| (evidence.survival / self.excused()).min(1.0));
        survival.or(stretch).map(|_| survival.unwrap_or(1.0) * stretch.unwrap_or(1.0))
    }

    /// The same by the evidence that liars cannot have improved.
    fn passed_at_worst(&self, sample: &Sample) -> Option<f64> {
        self.passed(&sample.common.at_worst, &Sample { stretch: sample.least_stretch, ..*sample })
    }

    /// Whether a sample met no congestion, even if some links lie.
    fn is_surely_clean(&self, sample: &Sample) -> bool {
        self.passed_at_worst(sample).is_none()
    }

    /// The highest limit that the sample's load would have filled, up to the one that was in force.
    fn tested(&self, sample: &Sample) -> f64 {
        sample.limit.min(sample.offered / self.policy.fill)
    }

    /// Raises the rate to what a sample from before the last cut carried, if that is clearly more.
    ///
    /// A sender learns of a burst of loss when the burst is over, so the packets that are then in flight
    /// test the old rate for free.
    fn revise_cut(&mut self, sample: &Sample) {
        if !self.policy.is_paced || sample.is_train || sample.limit <= self.limit() {
            return;
        }
        let passed = self.passed_at_worst(sample).unwrap_or(1.0);
        let carried = (sample.offered * passed.min(1.0)).min(self.uncut());
        if ALIKE * carried > self.rate {
            (self.rate, self.step) = (carried, self.step.min(0.0));
        }
    }

    /// Whether a clean sample has carried twice as much as those that have just lost most of their packets.
    /// No bottleneck does that, so the cuts were for an outage.
    fn has_loss_ended(&self, now: Time, sample: &Sample) -> bool {
        let refuted = self.strains.iter().take(self.streak).filter(|strain| {
            now - strain.at < HOLD
                && strain.load > ALIKE * sample.offered
                && strain.load * strain.survival < sample.offered / 2.0
        });
        !self.policy.is_shared
            && self.rate < self.uncut()
            && self.is_surely_clean(sample)
            && refuted.count() >= 2
    }

    fn handle_uncongested(&mut self, sample: &Sample) -> Effect {
        if self.passed(&sample.common.at_worst, sample).is_some() {
            return Effect::Disputed;
        }
        // A lighter load than the streak's capacity says nothing against the streak.
        if self.tested(sample) >= ALIKE * self.capacity() {
            self.streak = 0;
        }
        if !self.is_filled(sample) || !(sample.is_train || sample.limit == self.limit()) {
            return Effect::Unclear;
        }
        // Drops that are too few to cut a rate still keep it from rising.
        let Evidence { survival, error, .. } = sample.common.at_worst;
        if !sample.is_train && self.excused() - survival > DROPS + error
            || self.is_overcommitted(&sample.common.at_best)
        {
            return Effect::Unclear;
        }
        // Loss that a train escapes was not random, so it must undo nothing later.
        self.strains.retain(|_| !sample.is_train);
        // A queue that is still short may already be growing.
        let stretch = if self.policy.is_paced { sample.stretch.min(1.0) } else { 1.0 };
        self.rate = self.rate.max(sample.limit * stretch);
        // Another flow's queue that drained during a train may have hidden the train's own.
        let Evidence { queue, jitter, .. } = sample.common.at_best;
        if !sample.is_train || queue >= -(SLIGHT_QUEUE + jitter) {
            self.proven = ALIKE * sample.limit * stretch;
        }
        let next_step = (4.0 * self.step).clamp(FIRST_STEP, 2.0 * SEARCH_STEP);
        self.step = if sample.is_train || stretch < 1.0 - DROPS { 0.0 } else { next_step };
        Effect::Clean
    }

    fn handle_congested(&mut self, now: Time, sample: &Sample, passed: f64) -> Effect {
        let evidence = sample.common.at_best;
        let (is_filled, is_dropping) = (self.is_filled(sample), self.is_dropping(&evidence));
        let strain = self.record(now, sample, passed);
        // Liars may have inflated the capacity, so only this much of it can raise the rate.
        let at_worst = self.passed_at_worst(sample).unwrap_or(passed);
        let vouched = (strain.capacity * (at_worst / passed).min(1.0)).min(sample.limit);
        let bottleneck = match (is_dropping, strain.has_queue) {
            (false, _) => Bottleneck::Queue,
            (true, true) => Bottleneck::FullQueue,
            (true, false) => Bottleneck::Policer,
        };
        let had_rival = self.has_rival();
        if !self.is_swamped(now) && self.shows_rival(&strain, &evidence) {
            self.record_rival(now);
        } else if !had_rival && self.is_shut_out(&strain, &evidence) {
            // The line may have failed instead, so the rival is presumed for only about one block's time.
            self.rival =
                self.queued_since.map(|since| since + 4 * HOLD).filter(|&until| now < until);
        }
        let is_random = is_filled
            && is_dropping
            && !self.has_rival()
            && self.is_random(&strain, evidence.error);
        if is_random {
            self.excused = (strain.survival, now + EXCUSE);
            // Earlier cuts, from far above any recent load, may have been for a real bottleneck.
            let tried = self.strains.iter().map(|strain| strain.load).fold(0.0, f64::max);
            self.uncut.0 = self.uncut.0.min(tried / strain.survival);
        }
        if is_random || (self.has_rival() && !had_rival) {
            (self.rate, self.step, self.streak) = (self.uncut(), 0.0, 0);
            self.bottleneck = if strain.has_queue { bottleneck } else { Bottleneck::Queue };
            return Effect::Undone;
        }
        if sample.is_train {
            // A train overloads the line on purpose, so one is enough to set the rate.
            // But a bucket or a buffer flatters a train that is far too fast, so a slight rise is none.
            let is_slight = (vouched..sample.limit).contains(&(self.rate / (ALIKE * ALIKE)));
            let vouched = if is_slight { 0.0 } else { vouched };
            let rate =
                strain.capacity.min(self.rate).max(vouched).max(self.proven).min(self.ceiling);
            if self.proven == 0.0 {
                (self.uncut, self.proven) = ((self.uncut(), now + LAPSE), FLOOR);
            }
            (self.rate, self.step, self.streak) = (rate, 0.0, 0);
            (self.bottleneck, self.lapses_at) = (bottleneck, now + LAPSE);
            return Effect::Congested;
        }
        // Drops that are far more than the step explains are a burst of loss, or the start of a cut.
        let is_near = self.recent().all(|strain| strain.capacity >= ALIKE * self.rate);
        let has_overshot = is_near && sample.limit > (1.0 + DROPS) * self.rate;
        if is_filled && (strain.has_queue || !is_dropping || has_overshot) {
            (self.confirmed_at, self.lapses_at) = (now, now + LAPSE);
        }
        // A full queue is shared in proportion to what is offered to it. A rival leaves about a quarter of
        // the packets, so four times the first guess is enough.
        let is_short = is_filled && is_dropping && strain.survival < ALIKE * FAIR_SHARE;
        if self.is_contested() && is_short && strain.capacity >= self.rate {
            self.step = (4.0 * FIRST_GUESS / self.rate - 1.0).clamp(0.0, 1.0);
            return Effect::Congested;
        }
        if (is_near || strain.has_queue) && (is_filled || !self.is_searching()) {
            // The step was too far, but a part of it may have got through.
            if sample.limit == self.limit() && !self.is_overcommitted(&evidence) {
                self.rate = self.rate.max(vouched.min(self.most_carried(sample)));
            }
            self.step = self.step.min(0.0);
        }
        if self.recent().map(|strain| strain.weight).sum::<Duration>() < HOLD {
            return Effect::Congested;
        }
        // Leave room to drain the queue within a second.
        let drain = -evidence.queue.clamp(0.0, 1.0 - ALIKE);
        self.step = if is_filled { drain } else { self.step.min(0.0) };
        let capacity = self.capacity();
        // Under a backlog all the neighbours' downlinks have short queues, which no cut cures. A queue at
        // the uplink goes on growing, or drops packets.
        let is_slight = self.policy.is_paced
            && !is_dropping
            && evidence.survival > 1.0 - 2.0 * DROPS
            && !evidence.queue_exceeds(LONG_QUEUE);
        // The stragglers of a block fill no downlink. If they are delayed and not dropped, the delay has risen.
        let is_unloaded = !self.policy.is_paced
            && !self.policy.is_shared
            && !is_dropping
            && sample.offered < UNLOADED * self.rate.min(FIRST_GUESS);
        if is_slight || is_unloaded || capacity >= (1.0 - FIRST_STEP) * self.rate.min(sample.limit)
        {
            return Effect::Congested;
        }
        (self.uncut, self.lapses_at) = ((self.uncut(), now + LAPSE), now + LAPSE);
        (self.rate, self.proven, self.bottleneck) = (capacity, capacity, bottleneck);
        Effect::Cut
    }

    /// The most that a congested step has got through. Jitter can hide that its queue grew, and once the queue is
    /// full, bursts of loss hide the drops. So there the whole queue counts against a step.
    fn most_carried(&self, sample: &Sample) -> f64 {
        let (Evidence { queue, idle_queue, .. }, seconds) =
            (sample.common.at_best, sample.length.as_secs_f64());
        let is_hidden = self.policy.is_paced && !self.is_slow() && idle_queue > SLIGHT_QUEUE / 2.0;
        sample.offered * if is_hidden { seconds / (seconds + queue.max(0.0)) } else { 1.0 }
    }

    fn record(&mut self, now: Time, sample: &Sample, passed: f64) -> Strain {
        let (evidence, is_paced) = (sample.common.at_best, self.policy.is_paced);
        let has_queue = evidence.queue_exceeds(SLIGHT_QUEUE);
        // No burst of random loss comes with a queue, and a light load builds none at a true rate.
        let is_growing = is_paced && sample.stretch < ALIKE && !self.is_filled(sample);
        let is_certain = has_queue && (is_growing || self.is_dropping(&evidence));
        let is_saturated = is_certain || evidence.queue_exceeds(LONG_QUEUE);
        let tested = match (is_paced && !sample.is_train, is_saturated) {
            // Bursts at the pacer's rate test the whole limit, unless the line is never idle between them.
            (true, false) => sample.limit,
            (true, true) => self.tested(sample).max(sample.limit * 0.5),
            (false, _) => sample.offered.min(sample.limit),
        };
        // One run of the sender's makes a slight queue, and among many paths some sample is always unlucky.
        let is_deep = is_certain && evidence.queue_exceeds(self.policy.slack[0]);
        let is_enough = is_deep || (has_queue && self.is_below_ceiling());
        // Cutting a load far above the first guess down to that makes no block late, so a flood need not
        // outlast a burst of loss.
        let is_flood = is_paced
            && !sample.is_train
            && sample.offered > 2.0 * FIRST_GUESS
            && self.is_dropping(&evidence);
        let least = if is_flood { FIRST_GUESS } else { self.least_capacity(sample) };
        let carried = sample.offered * passed;
        // A rival takes whatever is given up, so a cut stops at the rate that gets a fair share.
        let fair = if self.has_rival() { self.peak.rate().max(carried) / FAIR_SHARE } else { 0.0 };
        // Drops under a light load show that the limit is far too high, and not by how much.
        let is_far_above =
            is_paced && !sample.is_train && !self.is_filled(sample) && self.is_dropping(&evidence);
        let is_overrun = self.is_overrun(sample);
        let most = match (is_overrun, is_far_above) {
            (true, _) => carried.max(FIRST_GUESS),
            (false, true) => self.peak.rate().max(FIRST_GUESS),
            (false, false) => f64::MAX,
        };
        let strain = Strain {
            at: now,
            weight: if (self.policy.is_shared && is_enough) || is_overrun {
                HOLD
            } else if is_certain || (is_flood && passed < 0.5) {
                HOLD / 2
            } else {
                sample.length.clamp(INTERVAL, HOLD / 2)
            },
            load: sample.offered,
            survival: evidence.survival.min(1.0),
            has_queue,
            capacity: (passed * tested).min(most).max(least).max(fair.min(self.rate)),
            carried,
            is_train: sample.is_train,
        };
        self.strains.truncate(MAX_STRAINS - 1);
        self.strains.push_front(strain);
        self.streak = (self.streak + 1).min(self.strains.len());
        strain
    }

    /// Whether blocks have overflowed the queue of a fast uplink, by more than random loss could explain. One such
    /// sample has measured the line, which may have fallen far below its peak.
    fn is_overrun(&self, sample: &Sample) -> bool {
        let evidence = sample.common.at_best;
        self.policy.is_paced
            && !sample.is_train
            && !self.has_rival()
            && sample.limit > 2.0 * FIRST_GUESS
            && self.is_dropping(&evidence)
            && evidence.survival < LEAST_RANDOM_SURVIVAL
            && evidence.queue_exceeds(SLIGHT_QUEUE / 2.0)
    }

    /// The lowest capacity that a congested sample can show. It is above [`FLOOR`] if the sample has not
    /// measured the bottleneck.
    fn least_capacity(&self, sample: &Sample) -> f64 {
        let evidence = sample.common.at_best;
        // The burst that follows an outage makes a queue too.
        let is_unmeasured =
            !evidence.queue_exceeds(SLIGHT_QUEUE) || evidence.survival < self.policy.least_survival;
        let is_light = is_unmeasured && sample.offered < sample.limit.min(FIRST_GUESS / 2.0) / 2.0;
        // Any load adds to a queue that a TCP flow keeps standing, and the flow takes what is given up.
        let is_contested = evidence.idle_queue > 2.0 * SLIGHT_QUEUE;
        // A delay that has risen looks like a queue at any load, so cuts to the load would follow it down.
        let may_have_risen =
            !sample.is_train && !self.is_filled(sample) && evidence.queue > DEEP_QUEUE;
        let may_be_foreign = (is_contested || may_have_risen) && !self.is_dropping(&evidence);
        if may_be_foreign && !self.policy.is_shared {
            FIRST_GUESS.min(sample.limit.max(self.rate))
        } else if may_be_foreign || is_light {
            self.policy.usual.min(sample.limit)
        } else if !self.policy.is_paced
            && !self.is_filled(sample)
            && !self.policy.is_shared
            && !evidence.queue_exceeds(SLIGHT_QUEUE)
        {
            // The senders' own uplinks may have dropped these packets.
            self.peak.rate().min(FIRST_GUESS).min(sample.limit)
        } else {
            FLOOR
        }
    }

    /// Whether `latest` lost about the same share as the samples at a clearly higher rate.
    fn is_random(&self, latest: &Strain, error: f64) -> bool {
        let is_faster = |strain: &&Strain| {
            let has_queue = strain.has_queue || latest.has_queue;
            latest.load < strain.load * self.policy.undo_below[usize::from(has_queue)]
        };
        let faster = self.strains.iter().filter(is_faster).take(5);
        // Reports spread losses evenly over their packets, so one sample of a block can be far off.
        if !latest.is_train && faster.clone().count() < 2 {
            return false;
        }
        let Some((survival, load)) = median(faster.map(|strain| (strain.survival, strain.load)))
        else {
            return false;
        };
        // A bottleneck would pass a share that is larger in proportion, and by now nearly all. The latest must
        // fall short of that by more than noise, and be closer to the earlier share.
        let at_bottleneck = (survival * load / latest.load).min(1.0);
        let same = survival.midpoint(at_bottleneck).min(survival / ALIKE);
        self.uncut.0 > latest.load
            && at_bottleneck > ALIKE
            && latest.survival > self.policy.least_survival
            && latest.survival < same.min(at_bottleneck - SIGNIFICANCE * error)
    }

    /// Whether a long queue has dropped nearly all of a fast uplink's runs, as it does while a flow starts up.
    fn is_shut_out(&self, latest: &Strain, evidence: &Evidence) -> bool {
        self.policy.is_paced
            && !latest.is_train
            && latest.load > 2.0 * FIRST_GUESS
            && latest.survival < 2.0 * DROPS
            && evidence.queue_exceeds(LONG_QUEUE)
    }

    /// Whether a queue has dropped much, then passed most, and now passes under a third of that, or has
    /// [reopened](Self::has_reopened). A line that the node has to itself carries a steady rate while it has a queue.
    fn shows_rival(&self, latest: &Strain, evidence: &Evidence) -> bool {
        let blocks =
            self.strains.iter().rev().filter(|strain| strain.has_queue && !strain.is_train);
        let after_drops = blocks.skip_while(|strain| strain.survival > ALIKE * ALIKE).skip(1);
        let mut passing = after_drops.filter(|strain| strain.survival > self.policy.least_survival);
        let survival = latest.survival + SIGNIFICANCE * evidence.error;
        !(latest.is_train || self.policy.is_shared)
            && evidence.queue_exceeds(LONG_QUEUE)
            && survival < FAIR_SHARE
            && (passing.any(|strain| strain.carried > 3.0 * latest.load * survival)
                || self.has_reopened(latest))
    }

    /// Whether a queue that had shut an uplink out now passes three times as much, and more than a failed line would.
    fn has_reopened(&self, latest: &Strain) -> bool {
        let shut_out = self.strains.iter().filter(|strain| {
            strain.has_queue
                && !strain.is_train
                && strain.survival < 2.0 * DROPS
                && 3.0 * strain.carried < latest.carried
        });
        self.policy.is_paced && latest.carried > self.policy.usual && shut_out.count() >= 2
    }

    /// The streak's samples of the last [`HOLD`].
    fn recent(&self) -> impl Iterator<Item = &Strain> {
        let mut weight = Duration::ZERO;
        self.strains.iter().take(self.streak).take_while(move |strain| {
            let is_recent = weight < HOLD;
            weight += strain.weight;
            is_recent
        })
    }

    /// The highest rate that any recent sample of the streak showed would pass.
    fn capacity(&self) -> f64 {
        self.recent().map(|strain| strain.capacity).fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::fixtures::at;
    use crate::sample::Common;
    use crate::{downlink, uplink};

    const MBIT: f64 = 1e6;
    const CLEAN: Evidence =
        Evidence { survival: 1.0, error: 0.0, loss: 0.0, queue: 0.0, jitter: 0.0, idle_queue: 0.0 };

    /// A bottleneck, and behind it random loss that the baseline does not know of.
    #[derive(Clone, Copy, Debug)]
    struct Line {
        capacity: f64,
        /// The seconds of queue that fit. A policer has none.
        depth: f64,
        random_survival: f64,
    }

    const WIDE: Line = Line { capacity: f64::INFINITY, depth: 0.0, random_survival: 1.0 };

    /// A limit in full use. Its samples come back two intervals late.
    struct Loop {
        limit: Limit,
        ms: u64,
        queue: f64,
        in_flight: VecDeque<Sample>,
    }

    impl Loop {
        fn new(limit: Limit) -> Loop {
            Loop { limit, ms: 0, queue: 0.0, in_flight: VecDeque::new() }
        }

        /// An uplink at its ceiling of 300 Mbit/s.
        fn uplink() -> Loop {
            Loop::new(Limit::new(at(0), uplink::POLICY, 300.0 * MBIT, 300.0 * MBIT))
        }

        /// Gives the lowest and the mean rate at which the loop sent, in Mbit/s.
        fn play(&mut self, ms: u64, line: Line) -> (f64, f64) {
            let seconds = INTERVAL.as_secs_f64();
            let rates = Vec::from_iter((0..ms / 50).map(|_| {
                self.ms += 50;
                self.limit.expire(at(self.ms), 0.0);
                let (limit, before) = (self.limit.limit(), self.queue);
                let wanted = before + seconds * (limit / line.capacity - 1.0);
                self.queue = wanted.clamp(0.0, line.depth);
                let dropped = ((wanted - self.queue) / (seconds + wanted - before)).max(0.0);
                let survival = (1.0 - dropped) * line.random_survival;
                let (loss, queue) = (1.0 - survival, self.queue);
                let link = Evidence { survival, error: 0.01, loss, queue, ..CLEAN };
                let stretch = seconds / (seconds + queue - before).max(seconds / 2.0);
                self.in_flight.push_back(Sample {
                    common: Common::of_one(link),
                    length: INTERVAL,
                    limit,
                    offered: limit,
                    stretch,
                    least_stretch: stretch,
                    is_train: false,
                });
                if self.in_flight.len() > 2 {
                    self.limit.update(at(self.ms), &self.in_flight.pop_front().unwrap());
                }
                limit / MBIT
            }));
            let mean = rates.iter().sum::<f64>() / rates.len() as f64;
            (rates.into_iter().fold(f64::INFINITY, f64::min), mean)
        }
    }

    /// An interval that filled a limit of `mbit`, and met a queue of `queue_ms` that did not grow.
    fn filled(mbit: f64, survival: f64, queue_ms: f64) -> Sample {
        let (loss, queue) = (1.0 - survival, queue_ms / 1e3);
        let link = Evidence { survival, error: 0.02, loss, queue, ..CLEAN };
        Sample {
            common: Common::of_one(link),
            length: INTERVAL,
            limit: mbit * MBIT,
            offered: mbit * MBIT,
            stretch: 1.0,
            least_stretch: 1.0,
            is_train: false,
        }
    }

    /// The rate of an uplink that starts at `mbit`, after these samples.
    fn uplink_after(mbit: f64, samples: &[Sample]) -> f64 {
        let mut limit = Limit::new(at(0), uplink::POLICY, mbit * MBIT, f64::INFINITY);
        for sample in samples {
            limit.update(at(0), sample);
        }
        (limit.rate() / MBIT).round()
    }

    /// Any values at all, whether or not samples could have led to them.
    fn any_limit(rng: &mut SmallRng, policy: Policy) -> Limit {
        let ceiling = 10_000.0 * MBIT;
        let rate = |rng: &mut SmallRng| FLOOR * (ceiling / FLOOR).powf(rng.random());
        let strains = VecDeque::from_iter((0..rng.random_range(0..MAX_STRAINS)).map(|_| Strain {
            at: at(0),
            weight: HOLD.mul_f64(rng.random()),
            load: rate(rng),
            survival: rng.random(),
            has_queue: rng.random(),
            capacity: rate(rng),
            carried: rate(rng),
            is_train: false,
        }));
        Limit {
            proven: rate(rng),
            step: rng.random_range(ALIKE - 1.0..2.0 * SEARCH_STEP),
            streak: rng.random_range(0..=strains.len()),
            strains,
            uncut: (rate(rng), at(0) + LAPSE.mul_f64(rng.random())),
            excused: (
                rng.random_range(policy.least_survival..1.0),
                at(0) + EXCUSE.mul_f64(rng.random()),
            ),
            ..Limit::new(at(0), policy, rate(rng), ceiling)
        }
    }

    #[test]
    fn from_any_state_a_limit_fills_the_line_within_six_seconds_and_then_fits_it() {
        for seed in 0..3000 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let policy = [uplink::POLICY, downlink::DOWNLINK, downlink::PATH][seed as usize % 3];
            let mbit = 20.0 * 100.0_f64.powf(rng.random());
            let depth = [0.0, 0.005, 0.025, 0.25][rng.random_range(0..4)];
            let line = Line { capacity: mbit * MBIT, depth, ..WIDE };
            let mut sender = Loop::new(any_limit(rng, policy));
            sender.play(5000, line);
            let (_, mean) = sender.play(1000, line);
            assert!(mean > 0.85 * mbit, "seed {seed}: {mean} Mbit/s into {line:?}");
            // A wrong excuse lets a limit overload the line until the excuse expires.
            sender.play(EXCUSE.as_millis() as u64, line);
            let (_, mean) = sender.play(4000, line);
            assert!((0.85..1.15).contains(&(mean / mbit)), "seed {seed}: {mean} into {line:?}");
        }
    }

    #[test]
    fn one_cut_finds_a_policer_or_a_queue() {
        for depth in [0.0, 0.025] {
            let mut sender = Loop::uplink();
            sender.play(400, Line { capacity: 100.0 * MBIT, depth, ..WIDE });
            assert_eq!((sender.limit.rate() / MBIT).round(), 100.0);
        }
    }

    /// A full queue drops whole runs of a few links, so the links in common show no loss.
    #[test]
    fn a_downlink_with_a_standing_queue_is_cut_to_what_arrives() {
        let mut limit = Limit::new(at(0), downlink::DOWNLINK, 60.0 * MBIT, 300.0 * MBIT);
        let link = Evidence { survival: 1.0, error: 0.01, loss: 0.0, queue: 0.022, ..CLEAN };
        for ms in (0..500).step_by(50) {
            let (common, offered) = (Common::of_one(link), 50.0 * MBIT);
            let (length, stretch, is_train) = (INTERVAL, 1.0, false);
            let sample = Sample {
                common,
                length,
                limit: limit.limit(),
                offered,
                stretch,
                least_stretch: stretch,
                is_train,
            };
            limit.update(at(ms), &sample);
        }
        assert!(limit.limit() <= 50.0 * MBIT, "{}", limit.limit());
    }

    #[test]
    fn a_long_queue_under_a_light_load_cuts_the_uplink_to_about_that_load() {
        let mut limit = Limit::new(at(0), uplink::POLICY, 400.0 * MBIT, 400.0 * MBIT);
        let link = Evidence {
            survival: 0.95,
            error: 0.04,
            loss: 0.3,
            queue: 0.02,
            jitter: 0.002,
            ..CLEAN
        };
        let (common, offered) = (Common::of_one(link), 200.0 * MBIT);
        let (length, stretch, is_train) = (INTERVAL, 1.0, false);
        let sample = Sample {
            common,
            length,
            limit: limit.limit(),
            offered,
            stretch,
            least_stretch: stretch,
            is_train,
        };
        for ms in (0..250).step_by(50) {
            limit.update(at(ms), &sample);
        }
        assert!(limit.rate() < 220.0 * MBIT, "{}", limit.rate());
    }

    /// A bucket passes more of a short train than of a longer and slower one.
    #[test]
    fn loss_that_a_slower_train_escaped_is_not_taken_for_random() {
        let mut limit = Limit::new(at(0), uplink::POLICY, 200.0 * MBIT, f64::INFINITY);
        for (mbit, survival) in [(200.0, 0.68), (118.0, 1.0), (170.0, 0.65)] {
            let link = Evidence { survival, error: 0.02, loss: 0.0, queue: 0.0, ..CLEAN };
            let (common, offered) = (Common::of_one(link), mbit * MBIT);
            let (length, stretch, is_train) = (INTERVAL, 1.0, true);
            let sample = Sample {
                common,
                length,
                limit: offered,
                offered,
                stretch,
                least_stretch: stretch,
                is_train,
            };
            limit.update(at(0), &sample);
        }
        assert!(limit.rate() < 120.0 * MBIT, "{}", limit.rate());
    }

    /// The train is eight times as fast as the line, whose queue takes most of it.
    #[test]
    fn links_that_deny_a_trains_queue_do_not_raise_the_rate_above_what_the_others_show() {
        let mut limit = Limit::new(at(0), uplink::POLICY, 200.0 * MBIT, f64::INFINITY);
        let at_best = Evidence { survival: 0.8, error: 0.02, loss: 0.2, queue: 0.0, ..CLEAN };
        let common = Common { at_best, at_worst: Evidence { queue: 0.02, ..at_best } };
        let (length, offered, is_train) = (INTERVAL / 13, 2400.0 * MBIT, true);
        let (stretch, least_stretch) = (1.0, 0.156);
        let sample =
            Sample { common, length, limit: offered, offered, stretch, least_stretch, is_train };
        limit.update(at(0), &sample);
        assert_eq!((limit.rate() / MBIT).round(), 300.0);
    }

    #[test]
    fn a_train_that_passed_while_another_queue_drained_does_not_overrule_the_next() {
        let train = |mbit, queue_ms, stretch| Sample {
            stretch,
            least_stretch: stretch,
            is_train: true,
            ..filled(mbit, 1.0, queue_ms)
        };
        let after = |queue_ms| {
            uplink_after(1000.0, &[train(2000.0, queue_ms, 1.0), train(2500.0, 6.0, 0.4)])
        };
        assert_eq!([after(-7.0), after(0.0)], [1000.0, 1740.0]);
    }

    #[test]
    fn packets_in_flight_take_back_a_cut_for_a_burst_of_loss_that_met_a_queue() {
        let (burst, calm) = (filled(200.0, 0.25, 9.0), filled(200.0, 1.0, 9.0));
        assert_eq!(uplink_after(200.0, &[burst, burst]), 50.0);
        assert_eq!(uplink_after(200.0, &[burst, burst, calm]), 200.0);
    }

    #[test]
    fn links_that_deny_the_drops_do_not_take_back_a_cut() {
        let full = filled(200.0, 0.25, 9.0);
        let at_best = filled(200.0, 1.0, 0.0).common.at_best;
        let denied = Sample { common: Common { at_best, ..full.common }, ..full };
        assert_eq!(uplink_after(200.0, &[full, full, denied]), 50.0);
    }

    #[test]
    fn only_drops_cut_an_uplink_below_the_first_guess_where_others_keep_a_queue() {
        let growing = |idle_queue, survival| {
            let sample = filled(220.0, survival, 60.0);
            let common = Common::of_one(Evidence { idle_queue, ..sample.common.at_best });
            [Sample { common, stretch: 0.8, least_stretch: 0.8, ..sample }; 5]
        };
        assert_eq!(uplink_after(220.0, &growing(0.0, 1.0)), 176.0);
        assert_eq!(uplink_after(220.0, &growing(0.04, 1.0)), 200.0);
        assert_eq!(uplink_after(220.0, &growing(0.04, 0.5)), 88.0);
    }

    #[test]
    fn a_long_delay_without_drops_does_not_cut_a_limit_to_a_load_that_leaves_it_unfilled() {
        let rate_after = |policy, survival| {
            let mut limit = Limit::new(at(0), policy, 300.0 * MBIT, 300.0 * MBIT);
            for ms in (0..1000).step_by(50) {
                let sample = filled(limit.limit() / MBIT, survival, 120.0);
                limit.update(at(ms), &Sample { offered: 10.0 * MBIT, ..sample });
            }
            (limit.rate() / MBIT).round()
        };
        let policies = [uplink::POLICY, downlink::DOWNLINK, downlink::PATH];
        assert_eq!(policies.map(|policy| rate_after(policy, 1.0)), [200.0, 200.0, 25.0]);
        assert!(policies.into_iter().all(|policy| rate_after(policy, 0.7) < 10.0));
    }

    #[test]
    fn two_samples_of_a_flood_cut_a_fast_uplink_but_not_below_the_first_guess() {
        assert_eq!(uplink_after(2000.0, &[filled(2000.0, 0.15, 0.0); 2]), 300.0);
        assert_eq!(uplink_after(2000.0, &[filled(2000.0, 0.02, 0.0); 2]), 200.0);
    }

    #[test]
    fn one_sample_that_overflows_a_fast_uplinks_queue_cuts_it_to_what_was_carried() {
        let light = |survival, queue_ms| Sample {
            offered: 600.0 * MBIT,
            ..filled(2000.0, survival, queue_ms)
        };
        assert_eq!(uplink_after(2000.0, &[light(0.5, 3.0)]), 300.0);
        assert_eq!(uplink_after(2000.0, &[light(0.1, 3.0)]), 200.0);
        // Either may be a burst of random loss.
        assert_eq!(uplink_after(2000.0, &[light(0.5, 0.0)]), 2000.0);
        assert_eq!(uplink_after(2000.0, &[light(0.7, 3.0)]), 2000.0);
    }

    #[test]
    fn a_step_whose_queue_jitter_hides_raises_the_rate_only_as_far_as_that_queue_allows() {
        let mut limit = Limit::new(at(0), uplink::POLICY, 280.0 * MBIT, f64::INFINITY);
        limit.start_search();
        let step = filled(limit.limit() / MBIT, 1.0, 10.0);
        let common =
            Common::of_one(Evidence { jitter: 0.007, idle_queue: 0.005, ..step.common.at_best });
        limit.update(at(0), &Sample { common, ..step });
        assert_eq!((limit.rate() / MBIT).round(), 292.0);
    }

    #[test]
    fn a_short_queue_cuts_an_uplink_only_with_drops() {
        assert_eq!(uplink_after(100.0, &[filled(100.0, 0.97, 7.0); 10]), 100.0);
        assert_eq!(uplink_after(100.0, &[filled(100.0, 0.9, 7.0); 10]), 90.0);
        assert_eq!(uplink_after(100.0, &[filled(100.0, 0.97, 20.0); 10]), 97.0);
    }

    #[test]
    fn a_downlink_that_queues_below_its_limit_does_not_lapse() {
        let rate_after = |queue_ms| {
            let mut limit = Limit::new(at(0), downlink::DOWNLINK, 10.0 * MBIT, 300.0 * MBIT);
            limit.update(at(2000), &Sample { offered: 7.0 * MBIT, ..filled(10.0, 1.0, queue_ms) });
            limit.expire(at(4000), FIRST_GUESS);
            limit.rate() / MBIT
        };
        assert_eq!([rate_after(10.0), rate_after(0.0)], [10.0, 200.0]);
    }

    #[test]
    fn a_full_queue_whose_throughput_swings_has_a_rival_and_a_steady_one_has_fallen() {
        let (most, little) = (filled(400.0, 0.8, 25.0), filled(400.0, 0.1, 25.0));
        assert_eq!(uplink_after(400.0, &[most, little, little, little, little]), 40.0);
        assert_eq!(uplink_after(400.0, &[little, little, most, little, little, little]), 400.0);
    }

    #[test]
    fn a_full_queue_that_passes_far_more_after_shutting_the_uplink_out_has_a_rival() {
        let shut = filled(300.0, 0.03, 25.0);
        assert_eq!(uplink_after(300.0, &[shut, shut, filled(160.0, 0.3, 25.0)]), 300.0);
        assert!(uplink_after(300.0, &[shut, shut, filled(160.0, 0.06, 25.0)]) < 10.0);
    }

    #[test]
    fn a_fast_uplink_that_is_shut_out_keeps_its_rate_for_a_second() {
        let mut limit = Limit::new(at(0), uplink::POLICY, 1000.0 * MBIT, 1000.0 * MBIT);
        limit.update(at(0), &filled(1000.0, 1.0, 0.0));
        for ms in (0..1500).step_by(50) {
            limit.expire(at(ms), 0.0);
            limit.update(at(ms), &filled(1000.0, 0.01, 25.0));
            assert!(ms > 1000 || (limit.is_contested() && limit.rate() == 1000.0 * MBIT), "{ms}");
        }
        assert_eq!(limit.rate(), FIRST_GUESS);
    }

    #[test]
    fn a_queue_that_never_drains_ends_a_fair_share() {
        let mut limit = Limit::new(at(0), uplink::POLICY, 300.0 * MBIT, 300.0 * MBIT);
        limit.record_idle(at(0), true);
        for ms in (0..4000).step_by(50) {
            limit.update(at(ms), &filled(300.0, if ms % 200 == 0 { 0.9 } else { 0.1 }, 25.0));
            assert_eq!(limit.is_contested(), at(ms) <= at(0) + LAPSE, "{ms}");
        }
    }

    #[test]
    fn the_first_clean_sample_after_an_outage_takes_back_its_cuts() {
        let outage = [filled(1000.0, 0.05, 0.0); 3];
        assert_eq!(uplink_after(1000.0, &outage), 200.0);
        assert_eq!(
            uplink_after(1000.0, &[&outage[..], &[filled(200.0, 1.0, 0.0)]].concat()),
            1000.0
        );
    }

    #[test]
    fn drops_under_a_light_load_cut_the_uplink_to_the_best_recent_throughput() {
        let light = Sample { offered: 400.0 * MBIT, ..filled(2400.0, 0.6, 0.0) };
        assert_eq!(uplink_after(2400.0, &[light; 5]), 240.0);
    }

    #[test]
    fn a_burst_of_loss_cuts_nothing() {
        let mut sender = Loop::uplink();
        for _ in 0..20 {
            assert_eq!(sender.play(150, Line { random_survival: 0.1, ..WIDE }).0, 300.0);
            assert_eq!(sender.play(350, WIDE).0, 300.0);
        }
    }

    #[test]
    fn loss_that_a_lower_rate_does_not_cure_costs_one_short_cut() {
        for random_survival in [0.85, 0.7, 0.45] {
            let (lowest, mean) = Loop::uplink().play(10_000, Line { random_survival, ..WIDE });
            assert!(lowest > 0.99 * random_survival * 300.0 && mean > 290.0, "{lowest} {mean}");
        }
    }

    #[test]
    fn cuts_for_long_bursts_of_loss_do_not_multiply() {
        let mut sender = Loop::uplink();
        for _ in 0..30 {
            assert!(sender.play(350, Line { random_survival: 0.4, ..WIDE }).0 > 110.0);
            sender.play(350, WIDE);
        }
    }

    #[test]
    fn an_unused_limit_lapses_and_a_confirmed_one_does_not() {
        let mut sender = Loop::uplink();
        sender.play(10_000, Line { capacity: 20.0 * MBIT, depth: 0.025, ..WIDE });
        let now = at(sender.ms);
        sender.limit.expire(now + LAPSE / 2, 200.0 * MBIT);
        assert!(sender.limit.rate() < 22.0 * MBIT);
        sender.limit.expire(now + LAPSE + INTERVAL, 200.0 * MBIT);
        assert_eq!(sender.limit.rate(), 200.0 * MBIT);
    }
}
