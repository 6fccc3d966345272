//! How long this process is kept waiting for a core.
//!
//! On a starved host packets wait whatever their rate, and sending less makes it worse, because small
//! bursts cost more CPU time for each byte. The node's own late timers show how much delay to put down
//! to that. Drops still count, so a socket that overflows does lower the grants.

use std::time::Duration;

use rhizome_link::Time;

/// Timers are this late on any host.
const USUAL: Duration = Duration::from_millis(3);
/// A longer stall is a pause, and says nothing about the next one.
const LONGEST: Duration = Duration::from_millis(200);
/// A packet may wait for a core at both ends and in between.
const WAITS: f64 = 4.0;
/// A stall is remembered over the pause between two blocks.
const HALF_LIFE: f64 = 2.0;

/// The longest recent stall, in seconds, which fades by half in each [`HALF_LIFE`].
#[derive(Default)]
pub(super) struct Stalls {
    longest: f64,
    at: Time,
}

impl Stalls {
    pub fn record(&mut self, now: Time, late: Duration) {
        if (USUAL..LONGEST).contains(&late) {
            let late = (late - USUAL).as_secs_f64();
            *self = Stalls { longest: late.max(self.faded(now)), at: now };
        }
    }

    /// The queueing delay in seconds that is no evidence of congestion.
    pub fn excused(&self, now: Time) -> f64 {
        WAITS * self.faded(now)
    }

    fn faded(&self, now: Time) -> f64 {
        self.longest * (-(now - self.at).as_secs_f64() / HALF_LIFE).exp2()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn only_an_unusual_stall_excuses_delay_and_not_for_long() {
        let mut stalls = Stalls::default();
        stalls.record(at(0), USUAL);
        stalls.record(at(0), LONGEST);
        assert_eq!(stalls.excused(at(0)), 0.0);
        stalls.record(at(0), USUAL + Duration::from_millis(10));
        assert_eq!((stalls.excused(at(0)), stalls.excused(at(2000))), (0.04, 0.02));
    }
}
