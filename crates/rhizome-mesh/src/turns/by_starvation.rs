//! The rules for missed blocks that hold while `Preview::slack` is off, with special cases for a node that is starved.
//!
//! There the cores are the bottleneck, and not the downlink. A piece costs them most after it has arrived, and no
//! sender can put a live block ahead of that work. So missed blocks get only the time between live ones.

use std::time::Duration;

use rhizome_codec::GENERATION_PIECES;
use rhizome_link::Time;
use rhizome_multicast::Around;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::PerSlot;
use rhizome_multicast::time::ON_TIME;
use rhizome_multicast::transfer::{Assembly, Stage};
use rhizome_multicast::transfers::Transfers;

use super::{RATE_OVER, Turn};
use crate::table::{Table, retention};

/// Other blocks resume once the live block lacks only one in this many generations, because those
/// will be here before anything that is requested now.
const LAST_PART: usize = 5;
/// The longest that missed blocks give way at a stretch.
const MISSED_YIELD_FOR: Duration = Duration::from_secs(3);
/// Each second in which missed blocks do not give way earns this many seconds of giving way. Without
/// that bound, a producer could stop catch-up for good just by signing headers.
const YIELD_EARNED: u32 = 3;
/// On a fast chain, a starved node's expiring blocks give way only while a live one has taken longer than this.
const NEARLY_LATE: Duration = Duration::from_secs(1);
/// How many generations the window of a sender that has sent nothing lately holds.
const LEAST_WINDOW: usize = 16;
/// A window also holds what its sender delivers in two round trips and this time.
const WINDOW_SLACK: Duration = Duration::from_millis(200);
/// How many generations all windows together hold while the node is short of CPU. What it pulls beyond that
/// only waits in its socket, ahead of the next live block. See `journal/starved-catch-up.md`.
const STARVED_WINDOWS: f32 = 64.0;
/// Senders share those by their recent pieces, each counted with this many more, so that a new one gets a part.
const STARVED_HEAD_START: f32 = 8.0;
/// The longest before a live block that pulls stop.
const MAX_WIND_DOWN: Duration = Duration::from_millis(450);
/// With less time than this between blocks, a live one is nearly always on its way.
const FAST_CHAIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ByStarvation {
    /// The useful pieces that each neighbour has sent in about the last [`RATE_OVER`], as of the last review.
    pub(super) pieces: PerSlot<f32>,
    /// Whether missed blocks gave way at the last review, and when that was.
    reviewed: (bool, Time),
    /// How much of [`MISSED_YIELD_FOR`] is used up.
    yielded: Duration,
    rhythm: Rhythm,
}

impl ByStarvation {
    pub(super) fn review<B: Backend>(
        &mut self,
        now: Time,
        (table, transfers): (&Table, &Transfers<B>),
        around: Around<'_>,
        is_any_sought: bool,
    ) -> Turn {
        let is_starved = around.is_starved(now);
        let is_live_first = transfers.blocks().any(|block| {
            !block.is_own() && is_urgent(now, block) || is_starved && needs_the_cores(now, block)
        });
        let mut windows = self.windows(now, around);
        transfers.blocks().filter_map(Assembly::born).for_each(|born| self.rhythm.record(born));
        if is_starved && !is_any_sought && self.rhythm.is_block_near(now, self.time_for_windows()) {
            windows = PerSlot::default();
        }
        // A fast chain leaves no time between its blocks, so one that is about to be pruned cannot wait for that.
        let expiring_go_on = is_starved
            && self.rhythm.is_fast()
            && retention::serves_catch_up(table)
            && !is_any_sought
            && !transfers.blocks().any(|block| is_nearly_late(now, block));
        Turn {
            windows,
            is_live_first,
            missed_wait: self.take_yield(now, is_live_first || is_any_sought),
            lost_wait_before: None,
            focus: None,
            ends_wait: is_starved,
            expiring_go_on,
        }
    }

    fn windows(&mut self, now: Time, around: Around<'_>) -> PerSlot<usize> {
        let kept = (-(now - self.reviewed.1).div_duration_f32(RATE_OVER)).exp();
        self.pieces.iter_mut().for_each(|pieces| *pieces *= kept);
        if around.is_starved(now) {
            let claims = self.pieces.map(|pieces| pieces + STARVED_HEAD_START);
            let all: f32 = claims.iter().sum();
            return claims.map(|claim| 1 + (STARVED_WINDOWS * claim / all) as usize);
        }
        std::array::from_fn(|slot| {
            let rtt = around.neighbours.get(slot).map_or(Duration::ZERO, |to| to.link.rtt);
            let pieces = self.pieces[slot] * (rtt * 2 + WINDOW_SLACK).div_duration_f32(RATE_OVER);
            LEAST_WINDOW + pieces as usize / GENERATION_PIECES
        })
    }

    /// How long a starved node needs for full windows, at its recent rate.
    fn time_for_windows(&self) -> Duration {
        let lately = self.pieces.iter().sum::<f32>().max(1.0);
        RATE_OVER.mul_f32(STARVED_WINDOWS * GENERATION_PIECES as f32 / lately)
    }

    /// Whether missed blocks give way until the next review, if a more urgent block `is_arriving`.
    fn take_yield(&mut self, now: Time, is_arriving: bool) -> bool {
        self.yielded = match self.reviewed {
            (true, at) => self.yielded + (now - at),
            (false, at) => self.yielded.saturating_sub((now - at) * YIELD_EARNED),
        };
        self.reviewed = (is_arriving && self.yielded < MISSED_YIELD_FOR, now);
        self.reviewed.0
    }
}

/// Whether other blocks should give way to this one.
fn is_urgent<B: Backend>(now: Time, block: &Assembly<B>) -> bool {
    block.lacking() * LAST_PART > block.sources() && block.age(now).is_some_and(|age| age < ON_TIME)
}

/// Whether a live block shows that the node has no line or cores to spare. The node's own stalls count too.
fn is_nearly_late<B: Backend>(now: Time, block: &Assembly<B>) -> bool {
    !block.is_own()
        && block.stage() == Stage::Gathering
        && block.is_live(now)
        && block.born().is_some_and(|born| now - born > NEARLY_LATE)
}

/// When the next live block is expected.
#[derive(Default)]
struct Rhythm {
    newest_born: Option<Time>,
    /// The time between the two newest.
    interval: Duration,
}

impl Rhythm {
    fn record(&mut self, born: Time) {
        if self.newest_born < Some(born) {
            self.interval = born - self.newest_born.replace(born).unwrap_or(born);
        }
    }

    /// Whether the two newest came within [`FAST_CHAIN`] of each other.
    fn is_fast(&self) -> bool {
        !self.interval.is_zero() && self.interval < FAST_CHAIN
    }

    /// Whether a pull would still take the cores when the next live block comes, if the open ones `take` so long.
    /// That holds for at most half of the time, whenever a producer signs.
    fn is_block_near(&self, now: Time, take: Duration) -> bool {
        // They may also complete a block, which has to be hashed.
        let wind_down = (take * 3 / 2).min(MAX_WIND_DOWN);
        let due = self
            .newest_born
            .filter(|_| self.interval >= 3 * wind_down)
            .map(|born| born + self.interval);
        due.is_some_and(|due| due < now + wind_down && now < due + wind_down / 2)
    }
}

/// Whether a live block that can still be on time has pieces to be read, verified or decoded.
fn needs_the_cores<B: Backend>(now: Time, block: &Assembly<B>) -> bool {
    !block.is_own()
        && block.stage() == Stage::Gathering
        && block.age(now).is_some_and(|age| age < ON_TIME)
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::fixtures::at;

    #[test]
    fn no_rhythm_of_blocks_stops_catch_up_for_over_half_of_the_time() {
        let stopped_ms = |interval: u64| {
            let mut rhythm = Rhythm::default();
            [0, interval].into_iter().for_each(|ms| rhythm.record(at(ms)));
            (interval..100_000).filter(|&ms| rhythm.is_block_near(at(ms), ON_TIME)).count() as u64
        };
        assert!(stopped_ms(2000) > 300);
        assert!((1..50).all(|step| stopped_ms(step * 100) <= step * 50));
    }
}
