//! Pulls old blocks only in the [slack](rhizome_multicast::slack) that live ones leave.
//!
//! The rule asks neither what is scarce nor whether the node is starved. It only keeps old work from being ahead of a
//! live block: none is requested while one passes, little is under way at any time, and none just before one is due.

use std::time::Duration;

use rhizome_codec::GENERATION_PIECES;
use rhizome_link::Time;
use rhizome_multicast::Around;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slack::Slack;
use rhizome_multicast::slot::PerSlot;
use rhizome_multicast::time::{LIVE_FOR, LONGEST_STALL};
use rhizome_multicast::transfer::Stage;
use rhizome_multicast::transfers::Transfers;

use super::focus::Focus;
use super::{RATE_OVER, Turn};

/// How many generations all windows together hold while no sender has sent anything lately.
const LEAST_WINDOWS: usize = 32;
/// A sought block has few senders, and no time for their windows to grow. So each holds at least this many.
const SOUGHT_WINDOW: usize = 16;
/// A window also holds what its sender delivers in two of its least round trips and this time. So about this much
/// work waits ahead of a live block, wherever the queue is: on the line, in a tunnel, in the socket or for a check.
const WINDOW_SLACK: Duration = Duration::from_millis(120);
/// A node has little time to spare for [`LIVE_FOR`] after a live block has taken longer than this.
const TIGHT: Duration = Duration::from_secs(1);
/// Such a node stops its pulls this long before the next live block is expected.
const WIND_DOWN: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct InSlack {
    /// The useful pieces of old blocks that each neighbour has sent in about the last [`RATE_OVER`] of slack.
    pub(super) pieces: PerSlot<f32>,
    /// When a block was last sought, if one was at the last review. Its pieces come outside the slack too.
    sought_at: Option<Time>,
    slack: Slack,
    rhythm: Rhythm,
    focus: Focus,
}

impl InSlack {
    pub(super) fn review<B: Backend>(
        &mut self,
        now: Time,
        transfers: &Transfers<B>,
        around: Around<'_>,
        is_any_sought: bool,
    ) -> Turn {
        let mut passing = transfers.iter().filter(|transfer| transfer.is_passing(now));
        let newest_passing = passing.clone().filter_map(|transfer| transfer.block().born()).max();
        self.rhythm.begin_review(now);
        for block in transfers.blocks() {
            let is_unfinished = block.stage() == Stage::Gathering && block.is_live(now);
            if let Some(born) = block.born() {
                self.rhythm.record(now, born, is_unfinished);
            }
        }
        let time_left = if is_any_sought { Duration::MAX } else { self.rhythm.time_left(now) };
        let mut windows = self.windows(now, around, time_left);
        self.sought_at = is_any_sought.then_some(now);
        if is_any_sought {
            windows = windows.map(|window| window.max(SOUGHT_WINDOW));
        } else if time_left.is_zero() {
            windows = PerSlot::default();
        }
        let missed_wait = self.slack.review(now, newest_passing.is_some() || is_any_sought);
        let is_slow = around.is_slow();
        Turn {
            focus: (is_slow && !is_any_sought).then(|| self.focus.review(now, transfers)).flatten(),
            windows,
            is_live_first: passing
                .any(|transfer| transfer.block().lacking() > 0 && !transfer.block().is_own()),
            missed_wait,
            // A slow node gains nothing by dropping a late block. See `journal/slack.md`.
            lost_wait_before: newest_passing
                .max(is_any_sought.then_some(now))
                .filter(|_| missed_wait && !is_slow),
            ends_wait: true,
            expiring_go_on: false,
        }
    }

    /// A sender's rate is kept while old blocks wait, so each stretch of slack begins at full speed. No
    /// window holds more than its sender delivers in the `time_left`.
    fn windows(&mut self, now: Time, around: Around<'_>, time_left: Duration) -> PerSlot<usize> {
        let pulled_for = self.sought_at.map_or(self.slack.open_for(now), |at| now - at);
        let kept = (-pulled_for.div_duration_f32(RATE_OVER)).exp();
        self.pieces.iter_mut().for_each(|pieces| *pieces *= kept);
        let least = LEAST_WINDOWS / around.neighbours.len().max(1);
        std::array::from_fn(|slot| {
            let rtt = around.neighbours.get(slot).map_or(Duration::ZERO, |to| to.link.min_rtt);
            let depth = (rtt * 2 + WINDOW_SLACK).min(time_left);
            let pieces = self.pieces[slot] * depth.div_duration_f32(RATE_OVER);
            least + pieces as usize / GENERATION_PIECES
        })
    }
}

/// When the next live block is expected, and whether it will have time to spare.
#[derive(Default)]
struct Rhythm {
    newest_born: Option<Time>,
    /// The time between the two newest.
    interval: Duration,
    tight_until: Time,
    /// When the oldest live block that the last review found unfinished was published, and when that review was.
    unfinished: Option<(Time, Time)>,
}

impl Rhythm {
    /// A busy node reviews seldom, so a block counts as unfinished until the review after the last that found it so.
    fn begin_review(&mut self, now: Time) {
        if let Some((born, seen_at)) = self.unfinished.take()
            && now.min(seen_at + LONGEST_STALL) - born > TIGHT
        {
            self.tight_until = now + LIVE_FOR;
        }
    }

    fn record(&mut self, now: Time, born: Time, is_unfinished: bool) {
        if self.newest_born < Some(born) {
            self.interval = born - self.newest_born.replace(born).unwrap_or(born);
        }
        if is_unfinished && self.unfinished.is_none_or(|(oldest, _)| born < oldest) {
            self.unfinished = Some((born, now));
        }
        if is_unfinished && now - born > TIGHT {
            self.tight_until = now + LIVE_FOR;
        }
    }

    /// How long until a pull would still take the cores when the next live block comes, and make it late. That is zero
    /// for at most half of the time, whenever a producer signs.
    fn time_left(&self, now: Time) -> Duration {
        let applies = now < self.tight_until && self.interval >= 3 * WIND_DOWN;
        let due = self.newest_born.filter(|_| applies).map(|born| born + self.interval);
        due.filter(|&due| now < due + WIND_DOWN / 2)
            .map_or(Duration::MAX, |due| due - (now + WIND_DOWN))
    }
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::fixtures::{ME, at, config, multicast};

    /// For how many milliseconds pulls stop after two blocks at this interval, of which the second `took` so long.
    fn stopped_ms(interval: u64, took: u64) -> u64 {
        let mut rhythm = Rhythm::default();
        rhythm.record(at(0), at(0), true);
        rhythm.record(at(interval + took), at(interval), true);
        (interval..100_000).filter(|&ms| rhythm.time_left(at(ms)).is_zero()).count() as u64
    }

    #[test]
    fn pulls_stop_before_the_next_block_only_if_the_last_had_little_time_to_spare() {
        assert!(stopped_ms(2000, 1100) > 300);
        assert_eq!(stopped_ms(2000, 900), 0);
    }

    #[test]
    fn a_block_that_ends_between_two_reviews_counts_until_the_second() {
        let is_tight = |seen_ms, next_ms| {
            let mut rhythm = Rhythm::default();
            rhythm.record(at(seen_ms), at(0), true);
            rhythm.begin_review(at(next_ms));
            rhythm.tight_until > at(next_ms)
        };
        assert!(is_tight(900, 1100) && !is_tight(900, 950) && !is_tight(500, 2000));
    }

    #[test]
    fn no_rhythm_of_blocks_stops_catch_up_for_over_half_of_the_time() {
        assert!((1..50).all(|step| stopped_ms(step * 100, 1100) <= step * 50));
    }

    #[test]
    fn a_window_follows_its_senders_rate_and_outlasts_a_live_block() {
        let (mut rule, multicast) = (InSlack::default(), multicast(config(ME), &[65, 65]));
        let around = multicast.around();
        // A hundred generations in the 250 ms that two round trips and the window's slack make.
        rule.pieces[0] = 100.5 * GENERATION_PIECES as f32;
        assert_eq!(rule.windows(at(0), around, Duration::MAX)[..2], [116, 16]);
        assert_eq!(rule.windows(at(0), around, RATE_OVER / 2)[..2], [66, 16]);
        for ms in (0..1000).step_by(5) {
            assert_eq!(rule.windows(at(ms), around, Duration::MAX)[0], 116);
            rule.slack.review(at(ms), true);
        }
        rule.slack.review(at(1000), false);
        assert_eq!(rule.windows(at(3000), around, Duration::MAX)[0], 16);
    }
}
