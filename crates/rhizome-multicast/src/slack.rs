//! The time that live blocks leave to old ones.
//!
//! A priority in the uplink's queue holds nothing back while the line has room, and on a crowded machine the cores
//! run out first. So while a live block [is passing](crate::transfer::Transfer::is_passing), no old one is sent
//! by a node that [is crowded](crate::Around::is_crowded), or to one. The mesh's `turns` hold back the requests for them,
//! by a `Slack` of their own. See `journal/slack.md` and `journal/supply.md`.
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
    /// Once all of it is, old blocks have at least this long.
    least_turn: Duration,
    open_until: Time,
}

impl Slack {
    /// For requests, which need some round trips to be answered. A sender can use any sliver of time.
    pub fn in_long_turns() -> Slack {
        Slack { least_turn: LONGEST_WAIT / WAIT_EARNED, ..Slack::default() }
    }

    /// Whether old blocks wait until the next review, given whether their time `is_needed` for a more urgent one.
    pub fn review(&mut self, now: Time, is_needed: bool) -> bool {
        let open = self.open_for(now);
        let closed = now - std::mem::replace(&mut self.reviewed_at, now) - open;
        self.waited = (self.waited + closed).saturating_sub(open * WAIT_EARNED);
        let is_used_up = self.waited >= LONGEST_WAIT;
        if is_used_up {
            self.open_until = now + self.least_turn;
        }
        self.is_closed = is_needed && !is_used_up && now >= self.open_until;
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

    #[test]
    fn requests_get_their_quarter_in_turns_of_a_second() {
        let mut slack = Slack::in_long_turns();
        let waits = Vec::from_iter((0..16_000).step_by(5).map(|ms| slack.review(at(ms), true)));
        let turns = waits.chunk_by(bool::eq).map(|turn| turn.len() * 5);
        assert_eq!(Vec::from_iter(turns), [3000, 1000].repeat(4));
    }
}
