//! How long this process is kept waiting for a core.
//!
//! On a starved host packets wait whatever their rate, and sending less makes it worse, because small
//! bursts cost more CPU time for each byte. The node's own late timers show how much delay to put down
//! to that. Drops still count, so a socket that overflows does lower the grants.

use std::time::Duration;

use rhizome_link::Time;

use super::sample::SLIGHT_QUEUE;
use crate::time::LONGEST_STALL;
use crate::time::MAX_TURN;

/// A packet may wait for a core at both ends and in between.
const WAITS: f64 = 4.0;
/// A stall is remembered over the pause between two blocks.
const HALF_LIFE: f64 = 2.0;
/// A host is starved while it has had more severe stalls than this lately. A pause is only one.
const STARVED_ABOVE: f64 = 4.0;

/// The recent stalls as of `at`. Both figures fade by half in each [`HALF_LIFE`].
#[derive(Default)]
pub(super) struct Stalls {
    /// In seconds.
    longest: f64,
    /// How many were *severe*: longer than any turn of a thread that has a core to itself.
    severe: f64,
    at: Time,
}

impl Stalls {
    pub fn record(&mut self, now: Time, late: Duration) {
        // Samples allow for a slight delay in any case, and a pause says nothing about the next stall.
        let stall = late.min(LONGEST_STALL).as_secs_f64() - SLIGHT_QUEUE;
        if stall > 0.0 && (late < LONGEST_STALL || self.is_starved(now)) {
            let fade = self.fade(now);
            let severe = self.severe * fade + f64::from(late >= MAX_TURN);
            *self = Stalls { longest: stall.max(self.longest * fade), severe, at: now };
        }
    }

    /// Whether the process is kept waiting again and again.
    pub fn is_starved(&self, now: Time) -> bool {
        self.severe * self.fade(now) > STARVED_ABOVE
    }

    /// The queueing delay in seconds that is no evidence of congestion.
    pub fn excused(&self, now: Time) -> f64 {
        WAITS * (self.longest * self.fade(now))
    }

    fn fade(&self, now: Time) -> f64 {
        (-(now - self.at).as_secs_f64() / HALF_LIFE).exp2()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn only_an_unusual_stall_excuses_delay_and_not_for_long() {
        let mut stalls = Stalls::default();
        stalls.record(at(0), Duration::from_millis(4));
        stalls.record(at(0), LONGEST_STALL);
        assert_eq!(stalls.excused(at(0)), 0.0);
        stalls.record(at(0), Duration::from_millis(14));
        assert_eq!((stalls.excused(at(0)), stalls.excused(at(2000))), (0.04, 0.02));
    }

    #[test]
    fn a_long_stall_is_no_pause_while_the_host_is_starved() {
        let after = |earlier| {
            let mut stalls = Stalls::default();
            (0..earlier).for_each(|_| stalls.record(at(0), MAX_TURN));
            stalls.record(at(0), LONGEST_STALL * 2);
            (stalls.is_starved(at(0)), stalls.excused(at(0)) > 0.5, stalls.is_starved(at(2000)))
        };
        assert_eq!([after(4), after(5)], [(false, false, false), (true, true, false)]);
    }
}
