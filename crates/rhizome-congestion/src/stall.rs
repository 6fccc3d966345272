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
/// A stall of this length is *long*: each neighbour repeats what is unanswered several times meanwhile.
const LONG: Duration = Duration::from_millis(100);
/// A host is behind while it has had more long stalls than this lately. That takes three in a row.
const BEHIND_ABOVE: f64 = 2.0;
/// No more are counted, so the state ends within two half-lives of the last.
const MOST_LONG: f64 = 4.0 * BEHIND_ABOVE;

/// The recent stalls as of `at`. The figures fade by half in each [`HALF_LIFE`].
#[derive(Default)]
pub(super) struct Stalls {
    /// In seconds.
    longest: f64,
    /// How many were *severe*: longer than any turn of a thread that has a core to itself.
    severe: f64,
    at: Time,
    /// How many were [`LONG`], pauses included, as of the last of those.
    long: (f64, Time),
}

impl Stalls {
    pub fn record(&mut self, now: Time, late: Duration) {
        self.record_wait(now, late);
        // Samples allow for a slight delay in any case, and a pause says nothing about the next stall.
        let stall = late.min(LONGEST_STALL).as_secs_f64() - SLIGHT_QUEUE;
        if stall > 0.0 && (late < LONGEST_STALL || self.is_starved(now)) {
            let fade = fade(now - self.at);
            self.severe = self.severe * fade + f64::from(late >= MAX_TURN);
            (self.longest, self.at) = (stall.max(self.longest * fade), now);
        }
    }

    /// Counts a wait of the host's timers or datagrams, if it is [`LONG`].
    pub fn record_wait(&mut self, now: Time, wait: Duration) {
        if wait >= LONG {
            self.long = ((self.long_stalls(now) + 1.0).min(MOST_LONG), now);
        }
    }

    /// Whether the process is kept waiting again and again.
    pub fn is_starved(&self, now: Time) -> bool {
        self.has_severe_ones(now) || self.is_behind(now)
    }

    pub fn has_severe_ones(&self, now: Time) -> bool {
        self.severe * fade(now - self.at) > STARVED_ABOVE
    }

    /// Whether it waits for so long each time that what its neighbours repeat meanwhile adds to its load.
    pub fn is_behind(&self, now: Time) -> bool {
        self.long_stalls(now) > BEHIND_ABOVE
    }

    /// The queueing delay in seconds that is no evidence of congestion.
    pub fn excused(&self, now: Time) -> f64 {
        WAITS * (self.longest * fade(now - self.at))
    }

    fn long_stalls(&self, now: Time) -> f64 {
        let (count, at) = self.long;
        count * fade(now - at)
    }
}

fn fade(elapsed: Duration) -> f64 {
    (-elapsed.as_secs_f64() / HALF_LIFE).exp2()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn a_host_is_behind_after_three_long_stalls_and_for_seconds_only() {
        let is_behind = |stalls: u64, later_ms: u64| {
            let mut host = Stalls::default();
            (1..=stalls).for_each(|stall| host.record(at(stall * 300), Duration::from_millis(300)));
            host.is_behind(at(stalls * 300 + later_ms))
        };
        assert!(!is_behind(2, 0) && is_behind(3, 0));
        assert!(is_behind(1000, 3000) && !is_behind(1000, 4001));
    }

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
