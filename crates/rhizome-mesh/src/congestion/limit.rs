//! The controller: one rate limit, and the rule that moves it.
//!
//! - **Cut.** A [`Sample`] that shows drops beyond random loss, or a growing queue, also says what
//!   the capacity is. Such samples add up their shortfalls `1 - capacity / offered rate`, as in
//!   Page's CUSUM test (1954), so a large overload is cut at once and a slight one only if it
//!   lasts. The limit then goes straight to the mean of their capacities, because a block
//!   is over within a few round trips and there is no time to halve one's way there.
//! - **Wait.** Moderate drops with no queue may be a policer, or random loss that has just set in.
//!   They count only once they have outlasted a pause between blocks, in which the baseline would have
//!   caught up with random loss.
//! - **Trial.** Sending less into a bottleneck gets as much through as before. If clearly less gets
//!   through after a cut, with the same losses and no queue, then the loss is random: the cut is
//!   taken back. This is the experiment on which PCC is built (Dong et al., 2015).
//! - **Raise.** After some clean samples at the limit it rises by a step, and each step is twice
//!   the last. An unused limit is never raised by this rule.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_trace::Decision;

use super::sample::{SLIGHT_QUEUE, Sample};

/// The share of packets that a bottleneck may drop before that counts as congestion.
pub(super) const DROPS: f64 = 0.03;
/// The most that one sample adds to the sum of shortfalls.
const MAX_SHORTFALL: f64 = 0.21;
/// What a sample takes off the sum if it got through faster than the suspected capacity.
const REFUTATION: f64 = 0.1;
/// Samples further apart than this do not add up.
const SUSPICION_LASTS: Duration = Duration::from_millis(2500);
/// A queue that grows by less than this share of the time is taken to be level.
const LEVEL: f64 = 0.02;
/// A cut leaves room to drain the queue within a second, but no more than this share of the capacity.
const MAX_DRAIN: f64 = 0.1;
/// How long drops that may be random must go on before the limit is cut.
const DOUBT_LASTS: Duration = Duration::from_millis(1200);
/// A throughput below this share of another is lower by more than noise or a policer's bucket.
pub(super) const CLEARLY_LESS: f64 = 0.85;
/// More loss than this is put down to chance only if it is there while the node is idle.
pub(super) const MAX_SUDDEN_LOSS: f64 = 0.42;
/// A trial ends after so many clean samples in a row. Fewer come by chance if the baseline is a little
/// too low, and cut would then follow cut with none of them ever tried.
const CLEAN_TO_END_TRIAL: u32 = 4;
/// The first step up from a rate that is no more than a guess.
const LARGE_STEP: f64 = 0.125;

/// How much congestion it takes to cut a limit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bar {
    /// The sum of shortfalls.
    pub shortfall: f64,
    /// The queue that may build up before its growth counts, in seconds.
    pub queue: f64,
}

/// What differs between the places where a [`Limit`] is used.
#[derive(Clone, Copy, Debug)]
pub(super) struct Policy {
    /// What it takes to cut a limit that is at its ceiling.
    pub first_cut: Bar,
    /// What it takes below the ceiling, where a bottleneck is known to be.
    pub later_cuts: Bar,
    /// By how many standard errors drops must stand out from random loss.
    pub significance: f64,
    /// The limit is in use if this share of it was offered.
    pub in_use: f64,
    /// A limit that was far from in use is cut as if it had been this many times the offered rate.
    pub headroom: f64,
    /// However little was offered, a cut starts from at least this share of the real limit.
    pub inertia: f64,
    /// The share by which the limit first rises after a cut.
    pub first_step: f64,
    /// How many clean samples in a row the first step needs.
    pub streak: u32,
    /// The largest step upwards.
    pub last_step: f64,
    /// Whether other traffic probably shares the bottleneck. If so, a cut is taken back only while
    /// the limit is in use, since a lower throughput at a light load may only mean that others took
    /// more.
    pub is_shared: bool,
    /// The lowest limit, in bit/s.
    pub floor: f64,
}

/// What a sample did to a [`Limit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Change {
    None,
    Raised,
    Cut,
    /// The loss has turned out to be random, and the cuts were taken back. The caller must restart
    /// its baselines.
    Restored,
}

/// Samples that showed congestion, and have not led to a cut yet.
#[derive(Clone, Copy, Debug, Default)]
struct Suspicion {
    first: Time,
    last: Time,
    /// The mean of the capacities that they showed, weighted by their shortfalls.
    capacity: f64,
    shortfall: f64,
    throughput: f64,
    /// There was a queue, or more loss than is ever taken for random.
    is_certain: bool,
}

/// The limit and the throughput before a series of cuts that may yet be taken back.
#[derive(Clone, Copy, Debug)]
struct Trial {
    rate: f64,
    throughput: f64,
    /// The clean samples in a row since the last cut.
    clean: u32,
}

/// A rate limit in bit/s, which never exceeds its ceiling.
#[derive(Clone, Debug)]
pub(super) struct Limit {
    policy: Policy,
    rate: f64,
    ceiling: f64,
    /// The rate just after the last cut, before samples of packets sent earlier lowered it further.
    cut_to: f64,
    /// The share by which the rate rises next.
    step: f64,
    streak: u32,
    suspicion: Option<Suspicion>,
    trial: Option<Trial>,
    /// The last change, until the trace takes it.
    pub decision: Option<Decision>,
}

impl Limit {
    pub fn new(policy: Policy, rate: f64, ceiling: f64) -> Limit {
        let rate = rate.min(ceiling);
        Limit {
            policy,
            rate,
            ceiling,
            cut_to: 0.0,
            step: LARGE_STEP,
            streak: 0,
            suspicion: None,
            trial: None,
            decision: None,
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn is_below_ceiling(&self) -> bool {
        self.rate < self.ceiling
    }

    /// Moves the ceiling, and with it a rate that is at the ceiling.
    pub fn set_ceiling(&mut self, ceiling: f64) {
        self.rate = if self.is_below_ceiling() { self.rate.min(ceiling) } else { ceiling };
        self.ceiling = ceiling;
    }

    /// Random loss has changed, so takes back all that rests on loss alone.
    pub fn acquit(&mut self) {
        self.suspicion = None;
        if let Some(trial) = self.trial {
            let (from, reason) = (self.rate / 1e6, "the idle loss has changed");
            self.restart(trial.rate, false);
            self.decision = Some(Decision::new(from, self.rate / 1e6, reason, &[]));
        }
    }

    /// Multiplies the rate, without evidence.
    pub fn raise(&mut self, factor: f64) {
        self.rate = (self.rate * factor).min(self.ceiling);
    }

    /// Forgets all that has been learnt, and starts from `rate`. If that is a mere `guess`, the limit
    /// rises in large steps until it meets congestion.
    pub fn restart(&mut self, rate: f64, is_guess: bool) {
        let step = if is_guess { LARGE_STEP } else { self.policy.first_step };
        *self =
            Limit { step, ..Limit::new(self.policy, rate.max(self.policy.floor), self.ceiling) };
    }

    pub fn update(&mut self, now: Time, sample: &Sample) -> Change {
        let Sample { evidence, stretch, .. } = *sample;
        self.suspicion.take_if(|suspicion| now - suspicion.last > SUSPICION_LASTS);
        let is_dropping =
            1.0 - evidence.survival > DROPS.max(self.policy.significance * evidence.error);
        let is_queueing = evidence.queue_exceeds(self.bar().queue) && stretch < 1.0 - LEVEL;
        let before = self.rate;
        let change = if is_dropping || is_queueing {
            (self.step, self.streak) = (self.policy.first_step, 0);
            self.handle_congested(now, sample, is_dropping)
        } else {
            self.handle_uncongested(sample)
        };
        if self.rate != before {
            let reason = match change {
                Change::Raised => "it was in use with no sign of congestion",
                Change::Restored => "sending less did not cure the loss",
                _ if is_dropping => "packets were dropped under load",
                _ => "a queue grew under load",
            };
            self.decision = Some(sample.decision(before, self.rate, reason));
        }
        change
    }

    fn bar(&self) -> Bar {
        if self.is_below_ceiling() { self.policy.later_cuts } else { self.policy.first_cut }
    }

    fn handle_uncongested(&mut self, sample: &Sample) -> Change {
        let (evidence, policy) = (sample.evidence, self.policy);
        // A lighter load than the suspected capacity refutes nothing.
        self.suspicion.take_if(|suspicion| {
            if sample.throughput() > suspicion.capacity {
                suspicion.shortfall -= REFUTATION;
            }
            suspicion.shortfall <= 0.0
        });
        if sample.limit > self.rate {
            return Change::None;
        }
        let may_be_dropping = 1.0 - evidence.survival > (DROPS / 2.0).max(evidence.error);
        self.trial.take_if(|trial| {
            trial.clean = if may_be_dropping { 0 } else { trial.clean + 1 };
            trial.clean == CLEAN_TO_END_TRIAL
        });
        let is_queueing = evidence.queue_exceeds(SLIGHT_QUEUE.max(self.bar().queue / 4.0));
        if self.suspicion.is_some() || is_queueing || may_be_dropping {
            self.streak = 0;
            return Change::None;
        }
        if sample.limit < self.rate || sample.offered < policy.in_use * sample.limit {
            return Change::None;
        }
        self.streak += 1;
        // One clean sample is too few where a queue takes time to show.
        if self.streak
            < if self.step > policy.first_step { policy.streak.min(2) } else { policy.streak }
        {
            return Change::None;
        }
        self.raise(1.0 + self.step);
        (self.step, self.streak) = ((2.0 * self.step).min(policy.last_step), 0);
        Change::Raised
    }

    fn handle_congested(&mut self, now: Time, sample: &Sample, is_dropping: bool) -> Change {
        let (&Sample { evidence, limit, offered, .. }, policy) = (sample, self.policy);
        let is_in_use = offered >= policy.in_use * limit;
        let passed = sample.passed(is_dropping, SLIGHT_QUEUE);
        let effective = limit.min((policy.headroom * offered).max(policy.inertia * limit));
        let capacity = effective * passed * (1.0 - evidence.queue.clamp(0.0, MAX_DRAIN));
        let capacity = capacity.max(sample.least).max(policy.floor);
        if limit > self.rate.max(self.cut_to) {
            // These packets left before the last cut, so they call for no new one. They only move
            // the rate halfway down to the capacity that they show.
            if is_in_use {
                self.rate = self.rate.min(self.rate.midpoint(capacity));
            }
            return Change::None;
        }

        if is_in_use {
            // A raise that came before this sample did was a mistake, and needs no more proof.
            self.rate = self.rate.min(limit);
        }
        let mut suspicion =
            self.suspicion.take().unwrap_or(Suspicion { first: now, ..Default::default() });
        suspicion.last = now;
        let shortfall = (1.0 - passed).clamp(LEVEL, MAX_SHORTFALL);
        suspicion.shortfall += shortfall;
        suspicion.capacity += (capacity - suspicion.capacity) * shortfall / suspicion.shortfall;
        suspicion.throughput = suspicion.throughput.max(sample.throughput());
        suspicion.is_certain |=
            evidence.queue_exceeds(2.0 * SLIGHT_QUEUE) || evidence.loss > MAX_SUDDEN_LOSS;
        let is_doubtful =
            !suspicion.is_certain && self.trial.is_none() && now - suspicion.first < DOUBT_LASTS;
        if suspicion.shortfall < self.bar().shortfall || is_doubtful {
            self.suspicion = Some(suspicion);
            return Change::None;
        }

        let Suspicion { throughput, is_certain, .. } = suspicion;
        let trial = self.trial.take().filter(|_| !is_certain);
        if let Some(trial) = trial.filter(|_| is_in_use || !policy.is_shared)
            && throughput < CLEARLY_LESS * trial.throughput
        {
            self.restart(trial.rate, true);
            return Change::Restored;
        }
        let before = trial.map_or((self.rate, throughput), |it| (it.rate, it.throughput));
        self.trial =
            (!is_certain).then_some(Trial { rate: before.0, throughput: before.1, clean: 0 });
        // Earlier samples may be from a lighter load, which says little about the capacity.
        self.rate = self.rate.min(suspicion.capacity.max(sample.least));
        self.cut_to = self.rate;
        Change::Cut
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::congestion::sample::Evidence;
    use crate::fixtures::at;

    const POLICY: Policy = Policy {
        first_cut: Bar { shortfall: 0.3, queue: 0.004 },
        later_cuts: Bar { shortfall: 0.3, queue: 0.004 },
        significance: 2.0,
        in_use: 0.9,
        headroom: 1.1,
        inertia: 0.0,
        first_step: 0.02,
        streak: 4,
        last_step: 1.0,
        is_shared: false,
        floor: 1.0,
    };

    /// A limit that is in full use, and the time in milliseconds.
    struct Loop(Limit, u64);

    impl Loop {
        fn at_rate(rate: f64) -> Loop {
            let mut limit = Limit::new(POLICY, rate, 1000.0);
            limit.restart(rate, false);
            Loop(limit, 0)
        }

        /// Plays intervals of 60 ms. `line` gives the survival, the queue and the stretch at a rate.
        fn play(&mut self, intervals: usize, line: impl Fn(f64) -> (f64, f64, f64)) -> Vec<Change> {
            let changes = (0..intervals).map(|_| {
                let rate = self.0.rate();
                let (survival, queue, stretch) = line(rate);
                let loss = 1.0 - survival;
                let evidence = Evidence { survival, error: 0.01, loss, queue, jitter: 0.0 };
                self.1 += 60;
                let sample = Sample { evidence, limit: rate, offered: rate, stretch, least: 0.0 };
                self.0.update(at(self.1), &sample)
            });
            changes.filter(|&change| change != Change::None).collect()
        }
    }

    fn policer(capacity: f64) -> impl Fn(f64) -> (f64, f64, f64) {
        move |rate| ((capacity / rate).min(1.0), 0.0, 1.0)
    }

    #[test]
    fn two_samples_take_it_straight_to_the_capacity_of_a_policer_or_a_queue() {
        let (mut policed, mut queued) = (Loop::at_rate(300.0), Loop::at_rate(300.0));
        assert_eq!(policed.play(2, policer(100.0)), [Change::Cut]);
        assert_eq!(queued.play(2, |rate| (1.0, 0.03, 100.0 / rate)), [Change::Cut]);
        assert_eq!((policed.0.rate().round(), queued.0.rate().round()), (100.0, 97.0));
    }

    #[test]
    fn one_bad_interval_cuts_nothing() {
        let mut it = Loop::at_rate(300.0);
        for _ in 0..10 {
            it.play(1, policer(10.0));
            it.play(3, policer(1000.0));
        }
        assert_eq!(it.0.rate(), 300.0);
    }

    #[test]
    fn loss_that_a_lower_rate_does_not_cure_is_waited_out_and_then_found_random() {
        let mut it = Loop::at_rate(300.0);
        assert_eq!(it.play(15, |_| (0.7, 0.0, 1.0)), []);
        assert_eq!(it.play(8, |_| (0.7, 0.0, 1.0)), [Change::Cut, Change::Restored]);
        assert_eq!(it.0.rate(), 300.0);
    }

    #[test]
    fn a_baseline_that_is_a_little_too_low_does_not_ratchet_the_limit_down() {
        let mut it = Loop::at_rate(300.0);
        for _ in 0..200 {
            it.play(1, |_| (1.0, 0.0, 1.0));
            if it.play(2, |_| (0.85, 0.0, 1.0)).contains(&Change::Restored) {
                return assert_eq!(it.0.rate(), 300.0);
            }
        }
        panic!("it sank to {}", it.0.rate());
    }

    #[test]
    fn feedback_that_lags_does_not_sharpen_a_cut_for_ever() {
        let mut it = Loop::at_rate(300.0);
        let mut limits = vec![300.0; 3];
        for interval in 0..60 {
            let limit = limits[interval];
            let evidence =
                Evidence { survival: 0.8, error: 0.01, loss: 0.3, queue: 0.0, jitter: 0.0 };
            let sample = Sample { evidence, limit, offered: limit, stretch: 1.0, least: 0.0 };
            if it.0.update(at(60 * interval as u64), &sample) == Change::Restored {
                return assert!(limits.iter().all(|&limit| limit > 150.0), "{limits:?}");
            }
            limits.push(it.0.rate());
        }
        panic!("{limits:?}");
    }

    #[test]
    fn it_stays_close_to_a_capacity_and_finds_a_higher_one() {
        let mut it = Loop::at_rate(100.0);
        for _ in 0..500 {
            it.play(1, policer(100.0));
            assert!((95.0..110.0).contains(&it.0.rate()), "{}", it.0.rate());
        }
        it.play(60, policer(5000.0));
        assert_eq!(it.0.rate(), 1000.0, "the ceiling");
    }

    /// A queue shows only in the second sample after the rate has passed the capacity.
    #[test]
    fn a_guess_is_not_raised_again_before_the_last_raise_can_have_shown_a_queue() {
        let mut it = Loop::at_rate(200.0);
        it.0.restart(200.0, true);
        while it.play(1, policer(1000.0)).is_empty() {}
        assert_eq!(it.play(1, policer(1000.0)), []);
        assert_eq!(it.play(1, policer(1000.0)), [Change::Raised]);
    }

    #[test]
    fn earlier_samples_at_a_light_load_do_not_cut_it_below_what_has_just_got_through() {
        let mut limit = Limit::new(POLICY, f64::INFINITY, f64::INFINITY);
        let evidence = Evidence { survival: 0.88, error: 0.0, loss: 0.3, queue: 0.0, jitter: 0.0 };
        let changes = [(0, 10.0), (100, 10.0), (2000, 100.0)].map(|(ms, offered)| {
            let (stretch, least) = (1.0, 0.7 * offered);
            limit
                .update(at(ms), &Sample { evidence, limit: f64::INFINITY, offered, stretch, least })
        });
        assert_eq!(changes, [Change::None, Change::None, Change::Cut]);
        assert!(limit.rate() >= 70.0, "{}", limit.rate());
    }
}
