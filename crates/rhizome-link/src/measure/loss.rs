//! Loss, measured at the receiver from the gaps in packet numbers.
//!
//! The sender sizes its redundancy by this figure, so it should be steady, and yet follow a change.
//! A long average gives the figure. A short one only watches: when the two disagree by more than
//! chance allows, the long one forgets its past.

use std::ops::Range;
use std::time::Duration;

use crate::Losses;
use crate::replay::ReplayWindow;

/// The most loss that a peer is believed to suffer, and so the most redundancy it can ask for.
pub const MAX_LOSS: f32 = 0.6;

/// The long average's memory in packets: a standard error of one point at 30 % loss.
const LONG: f32 = 1020.0;
const SHORT: f32 = 96.0;
/// How many standard errors of the short average count as a change.
const SURPRISE: f32 = 3.5;
/// What the long average's past is worth after a change, in packets.
const RESTART: f32 = 24.0;
/// A longer run of losses is an outage, which redundancy cannot cure, and is not counted.
/// Independent loss at [`MAX_LOSS`] exceeds it once in 750 runs.
const LONGEST_RUN: u64 = 12;
/// A longer run during which nothing at all arrived for this long is not congestion either: a full
/// queue still lets packets through at its own rate.
const OUTAGE_SILENCE: Duration = Duration::from_millis(45);
/// On a very fast link a packet is counted once it is this close to leaving the replay window.
const LAST_MARGIN: u64 = 984;
/// What the node's other links are worth as a guess at this one, in packets.
const PRIOR_SAMPLES: f32 = 32.0;

/// A loss rate and the number of packets behind it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Estimate {
    pub loss: f32,
    pub samples: f32,
}

impl Estimate {
    /// The loss of a node's links taken together. No link counts for more than a young one soon
    /// does, and knowing nothing, it errs towards redundancy.
    pub fn pool(links: impl Iterator<Item = Estimate>) -> f32 {
        let (mut lost, mut samples) = (1.0, 4.0);
        for link in links {
            let weight = link.samples.min(PRIOR_SAMPLES);
            lost += link.loss.min(MAX_LOSS) * weight;
            samples += weight;
        }
        lost / samples
    }

    /// The estimate, drawn towards `prior` while it has few samples of its own.
    #[inline]
    pub fn with_prior(self, prior: f32) -> f32 {
        let weight = PRIOR_SAMPLES * (1.0 - self.samples / LONG).max(0.0);
        (self.loss * self.samples + prior * weight) / (self.samples + weight)
    }
}

#[derive(Default)]
pub(crate) struct LossMeter {
    long: Estimate,
    short: Estimate,
    /// The numbers below this have been counted.
    counted: u64,
    /// The window's end at the last update. What is missing below it is by now lost, not overtaken.
    overdue: u64,
    /// The losses since the last counted arrival.
    run: u64,
    /// The numbers that the latest outage swallowed.
    outage: Range<u64>,
    /// The packets that are known to be lost, other than to outages.
    lost: u64,
    /// Without outages and padding.
    totals: Losses,
}

impl LossMeter {
    /// Takes note that these numbers are missing after a `silence`.
    #[inline]
    pub fn saw_gap(&mut self, numbers: Range<u64>, silence: Duration) {
        if numbers.end > numbers.start + LONGEST_RUN && silence >= OUTAGE_SILENCE {
            self.outage = numbers;
        }
    }

    /// Counts the packets that had been sent by the last call. Call it at every tick. Those from
    /// `awaited` on may have been overtaken, and are left for later. Padding is
    /// meant to overflow a queue, so while it is `padded` the losses say nothing about the link.
    pub fn update(&mut self, window: &ReplayWindow, awaited: u64, padded: bool) {
        let leaving = window.end().saturating_sub(window.reach() - LAST_MARGIN);
        let until = self.overdue.min(awaited).max(leaving).max(self.counted);
        for number in self.counted.max(window.start())..until {
            if self.outage.contains(&number) {
                continue;
            } else if !window.contains(number) {
                self.run += 1;
                self.lost += 1;
                continue;
            }
            let run = std::mem::take(&mut self.run);
            if !padded {
                self.totals.packets += run + 1;
                self.totals.lost += run;
                self.totals.runs_squared += run * run;
                if run <= LONGEST_RUN {
                    self.count_arrival(run as f32);
                }
            }
        }
        self.counted = until;
        self.overdue = window.end();
    }

    /// The number below which every packet has arrived or is lost, and how many of those are lost.
    #[inline]
    pub fn settled(&self) -> (u64, u64) {
        (self.counted, self.lost)
    }

    #[inline]
    pub fn totals(&self) -> Losses {
        self.totals
    }

    fn count_arrival(&mut self, lost: f32) {
        for (average, memory) in [(&mut self.long, LONG), (&mut self.short, SHORT)] {
            average.samples = (average.samples + lost + 1.0).min(memory);
            average.loss += (lost - (lost + 1.0) * average.loss) / average.samples;
        }
        // A clean link has no variance to speak of, and a loss or two there is not yet a change.
        let variance = (self.long.loss * (1.0 - self.long.loss)).max(0.1) / (2.0 * SHORT);
        if (self.short.loss - self.long.loss).powi(2) > SURPRISE * SURPRISE * variance {
            self.long = Estimate { loss: self.short.loss, samples: RESTART };
        }
    }

    #[inline]
    pub fn estimate(&self) -> Estimate {
        self.long
    }
}
