//! A limit on how often something may happen.

use std::time::Duration;

use crate::Time;

/// Allows one event per interval in the long run, and a burst after a quiet spell.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    interval: Duration,
    slack: Duration,
    /// When everything taken so far will have been earned back.
    repaid_at: Time,
}

impl Budget {
    /// A budget that starts with a full burst in hand.
    pub fn new(interval: Duration, burst: u32) -> Budget {
        Budget { interval, slack: interval * burst.saturating_sub(1), repaid_at: Time::ZERO }
    }

    /// The same, for so many events a second.
    pub fn per_second(events: u32, burst: u32) -> Budget {
        Budget::new(Duration::from_secs(1) / events, burst)
    }

    /// Whether one more event is allowed now. If so, it is counted.
    pub fn take(&mut self, now: Time) -> bool {
        let allowed = self.repaid_at <= now + self.slack;
        if allowed {
            self.repaid_at = self.repaid_at.max(now) + self.interval;
        }
        allowed
    }

    /// Takes one event off the count. No more than a full burst is ever in hand.
    pub fn give_back(&mut self) {
        self.repaid_at = self.repaid_at - self.interval;
    }
}
