//! Holds long bursts of blocks to what a train has really shown, where jitter may have hidden its queue.
//!
//! The fastest trains last 4 ms. If jitter can hide a longer queue than that, such a train can pass a line of under
//! half its rate and show nothing. A block is over before its feedback comes, so no cut would save it. Such a rate
//! is therefore used only until it would have filled the queue of the slowest line that could have passed the train.
//!
//! Invariant: short bursts, steady links, and rates that blocks have tested are never slowed.

use std::time::Duration;

use rhizome_link::Time;

use super::limit::SEARCH_STEP;
use super::probe::{FASTEST, LONGEST_BITS};

/// The queue that a burst may make at the slowest line. It is a little less than most lines hold.
const MOST_QUEUE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Brake {
    /// The least that the line carries, in bit/s, while the rate is in doubt.
    sure: Option<f64>,
    /// The highest rate that blocks have vouched for, in bit/s.
    vouched: f64,
    /// When a line of the sure rate would have sent everything.
    drained_at: Time,
    is_on: bool,
}

impl Brake {
    /// Takes in the uplink's `rate`, and the seconds of a train's queue that the links would have `hidden`.
    pub fn update(&mut self, now: Time, rate: f64, hidden: f64) {
        let length = LONGEST_BITS / rate;
        let sure = (LONGEST_BITS / (length + hidden)).max(self.vouched);
        // Only the search's last doubling is in doubt. Slower trains last longer, and only blocks go faster.
        let is_in_doubt = hidden > length && (FASTEST / 2.0..=FASTEST).contains(&rate);
        self.sure = (is_in_doubt && sure < rate).then_some(sure);
        self.is_on &= now < self.drained_at && self.sure.is_some();
    }

    /// Blocks have met no congestion at this rate, so the next may try a step more.
    pub fn record_clean(&mut self, offered: f64) {
        self.vouched = self.vouched.max((1.0 + SEARCH_STEP) * offered);
    }

    /// Blocks have measured the line, and cut the limit to this rate.
    pub fn record_cut(&mut self, rate: f64) {
        self.vouched = rate;
    }

    /// Counts the IP bytes of pieces.
    pub fn sent(&mut self, now: Time, bytes: usize) {
        let Some(sure) = self.sure else { return };
        let length = Duration::from_secs_f64(bytes as f64 * 8.0 / sure);
        self.drained_at = now.max(self.drained_at) + length;
        self.is_on |= self.drained_at - now > MOST_QUEUE;
    }

    /// The rate to send pieces at, under this `limit`.
    pub fn pace(&self, limit: f64) -> f64 {
        self.sure.filter(|_| self.is_on).map_or(limit, |sure| sure.min(limit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    const RUN: usize = 50_000;

    /// Sends 8 MB from `ms` on, under a limit of `mbit`. Gives the milliseconds that it took, and those of
    /// the longest queue at a line of 1,000 Mbit/s.
    fn burst(brake: &mut Brake, ms: u64, mbit: f64, hidden_ms: f64) -> (u128, u128) {
        let (mut now, mut empty_at, mut longest) = (at(ms), at(ms), Duration::ZERO);
        let time_at = |rate: f64| Duration::from_secs_f64(RUN as f64 * 8.0 / rate);
        for _ in 0..8_000_000 / RUN {
            brake.update(now, mbit * 1e6, hidden_ms / 1e3);
            brake.sent(now, RUN);
            empty_at = empty_at.max(now) + time_at(1e9);
            longest = longest.max(empty_at - now);
            now += time_at(brake.pace(mbit * 1e6));
        }
        ((now - at(ms)).as_millis(), longest.as_millis())
    }

    #[test]
    fn a_rate_whose_train_jitter_hid_does_not_overflow_the_slowest_line_that_passes_it() {
        assert_eq!(burst(&mut Brake::default(), 0, 2400.0, 0.0), (26, 37));
        let (took, queue) = burst(&mut Brake::default(), 0, 2400.0, 6.0);
        assert!(queue <= 20 && took < 64, "{took} ms, with a queue of {queue} ms");
    }

    #[test]
    fn a_train_that_outlasts_the_jitter_is_believed_and_so_is_a_rate_that_no_train_reaches() {
        for (mbit, hidden_ms) in [(2400.0, 3.0), (1000.0, 11.0), (4000.0, 8.0)] {
            let unbraked = burst(&mut Brake::default(), 0, mbit, 0.0);
            assert_eq!(burst(&mut Brake::default(), 0, mbit, hidden_ms), unbraked);
        }
    }

    #[test]
    fn a_pause_releases_the_brake_and_clean_blocks_end_the_doubt() {
        let mut brake = Brake::default();
        let first = burst(&mut brake, 0, 2400.0, 6.0);
        assert_eq!(burst(&mut brake, 1000, 2400.0, 6.0), first);
        brake.record_clean(1200e6);
        assert!(burst(&mut brake, 2000, 2400.0, 6.0).0 < first.0);
        brake.record_clean(2000e6);
        assert_eq!(burst(&mut brake, 3000, 2400.0, 6.0).0, 26);
    }
}
