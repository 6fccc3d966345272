//! Finding the uplink's rate with padding, so that it is known before a block needs it.
//!
//! A *search* is a series of *rounds*. Each round is a packet train that is spread over all
//! neighbours, so that none of their lines is the limit. The rate doubles until a round is clearly too
//! fast, and so gives an estimate. One more round, just far enough above the estimate for the
//! shortfall to stand out, confirms and sharpens it. At 300 Mbit/s that takes four rounds and 5 to 7 MB.
//!
//! There is a search at the first start, and one after blocks have driven the rate well down, because
//! their traffic is too uneven to be sure that the uplink was to blame. WebRTC probes on the same two
//! occasions. Rounds run only while the node is idle, and a block ends one at once.
//!
//! Invariants: no round is faster than the ceiling, and a search has at most [`MAX_ROUNDS`].

use std::time::Duration;

use rhizome_link::{BULK_OVERHEAD, Time};

use super::sample::{SLIGHT_QUEUE, Sample};

/// The payload of a packet of padding in bytes, which fits the smallest MTU.
pub(crate) const PADDING_LEN: usize = 1200;
/// The bits of a whole packet of padding over IPv4.
const PADDING_BITS: f64 = ((PADDING_LEN + BULK_OVERHEAD + 28) * 8) as f64;
/// How long a round lasts, in seconds, unless it reaches [`ROUND_PACKETS`] first.
const ROUND: f64 = 0.05;
/// The most packets in a round; a confirming round has twice as many. At 30 % loss they give the
/// share that survives to within 2 %.
const ROUND_PACKETS: f64 = 900.0;
/// How long a *run*, the packets sent back to back to one neighbour, holds the uplink, in seconds.
/// It is short so that a full queue hits all links alike.
const RUN: f64 = 0.0003;
/// The most packets in a run.
const MAX_RUN: usize = 24;

/// A round waits until the node has been idle for this long.
const IDLE_FOR: Duration = Duration::from_millis(200);
/// The first round waits this long after the first link came up, so that random loss is known.
const BASELINE_TIME: Duration = Duration::from_millis(1200);
/// Once blocks flow, each bit of them that is sent or received earns this many bits of padding.
/// Otherwise traffic would be mostly padding where blocks are small or restarts frequent.
const EARNED: f64 = 0.025;
/// The most bits of padding that can be saved up: about one search's worth.
const MAX_CREDIT: f64 = 64e6;
const MAX_ROUNDS: u8 = 12;
/// No search goes beyond this rate, at which a block of 8 MiB leaves in about 25 ms.
const ENOUGH: f64 = 3e9;
const LOWEST: f64 = 2e6;
/// A rate that falls below this share of the last one found is searched for again.
const SUSPICIOUS: f64 = 0.8;

/// By how many standard errors drops must stand out from random loss. It is high because the
/// baseline rests on few packets yet, and a false cut would slow the first block.
const SIGNIFICANCE: f64 = 3.0;
/// The doubling stops once less than this share of a round gets through in time. A milder shortfall
/// may be an error in the baseline, and a real bottleneck shows far more clearly at twice the rate.
const OVERLOADED: f64 = 0.8;
/// A round counts as sent at its intended rate if it reached this share of it.
const IN_FULL: f64 = 0.9;
/// A confirming round agrees with the estimate if the share that gets through is in this range.
const AGREES: std::ops::Range<f64> = 0.6..0.96;

/// What a run of padding is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// To empty a policer's bucket, which lets a burst through at any rate.
    LeadIn,
    Measure,
}

/// A capacity that one round has shown.
#[derive(Clone, Copy, Debug)]
struct Estimate {
    rate: f64,
    by_drops: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Search {
    not_before: Time,
    /// The rate of the next round, or of the one that is under way.
    rate: f64,
    /// The estimate that the round at `rate` is to confirm, if any.
    estimate: Option<Estimate>,
    /// An earlier estimate was not confirmed.
    has_failed: bool,
    /// An earlier round left more slowly than it should have.
    was_stalled: bool,
    /// The best survival of a round that passed. If that is below 1, the baseline is too low by as much.
    best_survival: Option<f64>,
    rounds: u8,
    /// The round's [`Purpose::LeadIn`] packets that are still to be sent.
    lead_in: usize,
    /// The round's [`Purpose::Measure`] packets that are still to be sent.
    packets: usize,
}

impl Search {
    fn new(not_before: Time, rate: f64) -> Search {
        Search { not_before, rate, ..Search::default() }
    }
}

pub(super) struct Probe {
    search: Option<Search>,
    ceiling: f64,
    /// The rate at which the last search ended.
    found: Option<f64>,
    /// The bits of padding that may be sent. None until the first block, before which there is no limit.
    credit: Option<f64>,
}

impl Probe {
    pub fn new(guess: f64, found: Option<f64>, ceiling: f64) -> Probe {
        let search = found.is_none().then(|| Search::new(Time::MAX, guess / 2.0));
        Probe { search, ceiling, found, credit: None }
    }

    /// Whether any search has come to an end.
    pub fn has_found(&self) -> bool {
        self.found.is_some()
    }

    /// The rate of the latest round, or of the next.
    pub fn rate(&self) -> Option<f64> {
        self.search.map(|search| search.rate)
    }

    /// The rate of the round that is being sent, if one is.
    pub fn sending_at(&self) -> Option<f64> {
        self.search.filter(|search| search.packets > 0).map(|search| search.rate)
    }

    pub fn link_came_up(&mut self, now: Time) {
        if let Some(search) = self.search.as_mut().filter(|it| it.not_before == Time::MAX) {
            search.not_before = now + BASELINE_TIME;
        }
    }

    /// Starts a round if one is due. Call it while no feedback is awaited, with the `rate` in use
    /// and the time at which the node was last busy.
    pub fn handle_idle(&mut self, now: Time, rate: f64, busy_at: Time) {
        match (self.found, self.search) {
            (Some(found), None) if rate < SUSPICIOUS * found => {
                // If the fall was a mistake, one round at the old rate undoes it.
                self.search = Some(Search::new(now, found.min(2.0 * rate)));
            }
            (Some(found), Some(Search { rounds: 0, .. })) if rate >= SUSPICIOUS * found => {
                self.search = None;
            }
            (_, Some(Search { rounds: MAX_ROUNDS, packets: 0, .. })) => self.finish(rate),
            _ => {}
        }
        let is_due =
            |it: &&mut Search| it.packets == 0 && now >= it.not_before.max(busy_at + IDLE_FOR);
        let Some(search) = self.search.as_mut().filter(is_due) else { return };
        if search.estimate.is_none() {
            // Blocks may have raised the rate meanwhile.
            search.rate = search.rate.max(rate / 2.0);
        }
        let packets = (search.rate * ROUND / PADDING_BITS).min(ROUND_PACKETS) as usize;
        let (lead_in, packets) = match search.estimate {
            None => (0, packets),
            Some(estimate) => (if estimate.by_drops { packets } else { 0 }, packets * 2),
        };
        let bits = (lead_in + packets) as f64 * PADDING_BITS;
        if self.credit.is_none_or(|credit| credit >= bits) {
            self.credit = self.credit.map(|credit| credit - bits);
            (search.lead_in, search.packets, search.rounds) = (lead_in, packets, search.rounds + 1);
        }
    }

    /// Counts bytes of blocks, sent or received.
    #[inline]
    pub fn earn(&mut self, bytes: usize) {
        let credit = self.credit.unwrap_or(0.0) + EARNED * 8.0 * bytes as f64;
        self.credit = Some(credit.min(MAX_CREDIT));
    }

    /// The number of packets in the round's next run, and their purpose.
    pub fn poll_run(&mut self) -> Option<(usize, Purpose)> {
        let search = self.search.as_mut().filter(|search| search.packets > 0)?;
        let (left, purpose) = match search.lead_in {
            0 => (&mut search.packets, Purpose::Measure),
            _ => (&mut search.lead_in, Purpose::LeadIn),
        };
        let run = ((search.rate * RUN / PADDING_BITS) as usize).clamp(1, MAX_RUN).min(*left);
        *left -= run;
        Some((run, purpose))
    }

    /// Ends the round that is being sent. It is repeated later.
    pub fn interrupt(&mut self) {
        if let Some(search) = &mut self.search {
            search.packets = 0;
        }
    }

    /// Takes in what a round has shown. Gives the rate to use in place of the `current` one, and why.
    pub fn handle_sample(&mut self, sample: &Sample, current: f64) -> (f64, &'static str) {
        let Some(search) = &mut self.search else { return (current, "a probe had ended") };
        let Sample { mut evidence, offered, .. } = *sample;
        evidence.survival /= search.best_survival.map_or(1.0, |best| best.clamp(OVERLOADED, 1.0));
        let by_drops = 1.0 - evidence.survival > SIGNIFICANCE * evidence.error;
        let passed = Sample { evidence, ..*sample }.passed(by_drops, SLIGHT_QUEUE / 2.0);
        let is_sent_in_full = offered > IN_FULL * search.rate;
        let shown = passed * if is_sent_in_full { search.rate } else { offered };
        let goal = self.found.unwrap_or(ENOUGH).min(self.ceiling);

        let found = match search.estimate.take() {
            // The host was stalled or, if it happens again, cannot send any faster.
            estimate if !is_sent_in_full && passed >= AGREES.end => {
                search.estimate = estimate;
                if !std::mem::replace(&mut search.was_stalled, true) {
                    return (current.max(shown), "a probe left more slowly than planned");
                }
                self.finish(current.max(shown));
                return (current.max(shown), "a probe gave up, having twice left too slowly");
            }
            Some(_) if AGREES.contains(&passed) => shown,
            Some(estimate) if passed >= AGREES.end && search.has_failed => estimate.rate,
            _ if passed < OVERLOADED => {
                search.estimate = Some(Estimate { rate: shown, by_drops });
                search.rate = (shown / OVERLOADED).max(LOWEST).min(self.ceiling);
                return (current.min(shown.max(current / 2.0)), "a probe overloaded the line");
            }
            _ if search.rate >= goal => shown,
            estimate => {
                search.has_failed |= estimate.is_some();
                // A round above an estimate may have lost a little to the bottleneck.
                if !search.has_failed {
                    let survival = sample.evidence.survival;
                    search.best_survival = Some(search.best_survival.unwrap_or(0.0).max(survival));
                }
                search.rate = (2.0 * search.rate).min(self.ceiling);
                return (current.max(shown), "a probe got through");
            }
        };
        self.finish(found);
        (found, "a probe found this rate")
    }

    fn finish(&mut self, rate: f64) {
        (self.search, self.found) = (None, Some(rate));
    }
}
