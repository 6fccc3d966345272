//! Stops the pulls of old blocks just before a live one is due, at a node with little time to spare.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::time::{LIVE_FOR, LONGEST_STALL};

/// A node has little time to spare for [`LIVE_FOR`] after a live block has taken longer than this.
const TIGHT: Duration = Duration::from_secs(1);
/// Such a node stops its pulls this long before the next live block is expected.
const WIND_DOWN: Duration = Duration::from_millis(300);

/// When the next live block is expected, and whether it will have time to spare.
#[derive(Default)]
pub(super) struct Rhythm {
    newest_born: Option<Time>,
    /// The time between the two newest.
    interval: Duration,
    tight_until: Time,
    /// When the oldest live block that the last review found unfinished was published, and when that review was.
    unfinished: Option<(Time, Time)>,
}

impl Rhythm {
    /// A busy node reviews seldom, so a block counts as unfinished until the review after the last that found it so.
    pub fn begin_review(&mut self, now: Time) {
        if let Some((born, seen_at)) = self.unfinished.take()
            && now.min(seen_at + LONGEST_STALL) - born > TIGHT
        {
            self.tight_until = now + LIVE_FOR;
        }
    }

    pub fn record(&mut self, now: Time, born: Time, is_unfinished: bool) {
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
    pub fn time_left(&self, now: Time) -> Duration {
        let applies = now < self.tight_until && self.interval >= 3 * WIND_DOWN;
        let due = self.newest_born.filter(|_| applies).map(|born| born + self.interval);
        due.filter(|&due| now < due + WIND_DOWN / 2)
            .map_or(Duration::MAX, |due| due - (now + WIND_DOWN))
    }
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::fixtures::at;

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
}
