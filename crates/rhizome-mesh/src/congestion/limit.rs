//! The controller as a max filter, after BBR (Cardwell et al., 2016).
//!
//! The limit is a little over the best throughput of the last few samples that say something about
//! the capacity, or a little under it while a queue stands.

// The policies and changes that only the other design uses are kept, so that its callers are too.
#![allow(dead_code)]

use rhizome_link::Time;

use super::sample::Sample;

pub(super) const CLEARLY_LESS: f64 = 0.85;
pub(super) const MAX_SUDDEN_LOSS: f64 = 0.42;
/// How many samples the filter remembers.
const WINDOW: usize = 10;

/// What differs between the places where a [`Limit`] is used.
#[derive(Clone, Copy, Debug)]
pub(super) struct Policy {
    /// The share of packets that the bottleneck may drop before that counts as congestion.
    pub drops: f64,
    /// By how many standard errors the drops must also stand out from random loss.
    pub significance: f64,
    /// The queue that may build up before its growth counts as congestion, in seconds.
    pub queue: f64,
    /// The limit is in use if this share of it was offered.
    pub in_use: f64,
    /// A limit that was far from in use is cut as if it had been this many times the offered rate...
    pub headroom: f64,
    /// ...or this share of what it really was, if that is more.
    pub inertia: f64,
    /// The first step upwards after a cut, and the clean samples that each small step needs.
    pub first_step: f64,
    pub streak: u32,
    /// Whether a trial needs the limit to be in use. Where others share the bottleneck, a lower
    /// throughput at a light load may only mean that they have taken more.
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

/// A rate limit in bit/s. It may be infinite, and never exceeds its ceiling.
#[derive(Clone, Debug)]
pub(super) struct Limit {
    policy: Policy,
    rate: f64,
    ceiling: f64,
    throughputs: Vec<f64>,
}

impl Limit {
    pub fn new(policy: Policy, rate: f64, ceiling: f64) -> Limit {
        Limit { policy, rate: rate.min(ceiling), ceiling, throughputs: Vec::new() }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn set_policy(&mut self, policy: Policy) {
        self.policy = policy;
    }

    pub fn drop_suspicion(&mut self) {}

    pub fn raise(&mut self, factor: f64) {
        self.rate = (self.rate * factor).min(self.ceiling);
    }

    pub fn restart(&mut self, rate: f64, _is_guess: bool) {
        *self = Limit::new(self.policy, rate.max(self.policy.floor), self.ceiling);
    }

    pub fn update(&mut self, _now: Time, sample: &Sample) -> Change {
        let (evidence, policy) = (sample.evidence, self.policy);
        let is_queueing = evidence.queue_exceeds(policy.queue);
        let is_congested = is_queueing
            || 1.0 - evidence.survival > policy.drops.max(policy.significance * evidence.error);
        let is_in_use = sample.offered >= policy.in_use * sample.limit;
        if !is_congested && !is_in_use && sample.throughput() <= self.best() {
            return Change::None;
        }
        self.throughputs.drain(..self.throughputs.len().saturating_sub(WINDOW - 1));
        self.throughputs.push(sample.throughput());
        if self.rate.is_infinite() && !is_congested {
            return Change::None;
        }
        let gain = if is_queueing { 0.95 } else { 1.05 };
        let rate = (gain * self.best()).max(sample.least).max(policy.floor).min(self.ceiling);
        let before = std::mem::replace(&mut self.rate, rate);
        if self.rate < 0.9 * before { Change::Cut } else { Change::None }
    }

    fn best(&self) -> f64 {
        self.throughputs.iter().copied().fold(0.0, f64::max)
    }
}
