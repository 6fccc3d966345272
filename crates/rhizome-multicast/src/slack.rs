//! The time between live blocks, which is all that old blocks get.
//!
//! A priority in the uplink's queue holds nothing back while the line has room, and on a crowded machine the cores
//! run out first. So while a live block [is passing](crate::transfer::Transfer::is_passing), a node neither sends nor
//! requests any old one. That needs no estimate of what the node can do, or of what is scarce. See `journal/slack.md`.
//!
//! Invariant: old blocks keep at least a quarter of the time, whatever producers sign.

use std::time::Duration;

use rhizome_link::Time;

use crate::time::LONGEST_STALL;

/// The longest that old blocks wait at a stretch.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// Each second in which old blocks do not wait earns this many seconds of waiting.
const WAIT_EARNED: u32 = 3;

/// Decides when old blocks wait.
#[derive(Default)]
pub struct Slack {
    is_closed: bool,
    reviewed_at: Time,
    /// How much of [`LONGEST_WAIT`] is used up.
    waited: Duration,
}

impl Slack {
    /// Whether old blocks wait until the next review, given whether a more urgent one `is_passing`.
    pub fn review(&mut self, now: Time, is_passing: bool) -> bool {
        let open = self.open_for(now);
        let closed = now - std::mem::replace(&mut self.reviewed_at, now) - open;
        self.waited = (self.waited + closed).saturating_sub(open * WAIT_EARNED);
        self.is_closed = is_passing && self.waited < LONGEST_WAIT;
        self.is_closed
    }

    /// The time since the last review in which old blocks did not wait. Reviews stop while there is no work, so a
    /// long time without one is no wait.
    pub fn open_for(&self, now: Time) -> Duration {
        let closed = if self.is_closed { LONGEST_STALL } else { Duration::ZERO };
        (now - self.reviewed_at).saturating_sub(closed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    /// The milliseconds of the second minute in which old blocks wait, if a block passes for so long in every 2 s.
    fn waited_ms(passes_ms: u64) -> u64 {
        let mut slack = Slack::default();
        let waits =
            (0..120_000).step_by(5).filter(|&ms| slack.review(at(ms), ms % 2000 < passes_ms));
        waits.filter(|&ms| ms >= 60_000).count() as u64 * 5
    }

    #[test]
    fn old_blocks_wait_while_a_live_one_passes_but_keep_a_quarter_of_the_time() {
        assert_eq!([0, 600, 1500].map(waited_ms), [0, 18_000, 45_000]);
        assert!((44_900..=45_100).contains(&waited_ms(2000)));
    }
}
