//! How often the driver runs while pieces flow.
//!
//! A turn has a fixed cost, in the kernel and in cold caches. So while a large block passes, the driver
//! sleeps through datagrams and timers, and on each *tick* handles all that has come, as a network card does with
//! interrupt coalescing. Checks and sends are then fuller too.
//!
//! Every hop waits half a tick. That delays a block only at its end, so the tick is shorter there.

use std::time::Duration;

use rhizome_codec::GENERATION_PIECES;
use rhizome_link::Time;

/// `journal/beat.md` has what other lengths gain and cost.
pub(crate) const PERIOD: Duration = Duration::from_millis(4);
/// A tick is at most the time that the line needs for so many bytes, which the smallest socket buffer holds.
const MOST_BYTES: u64 = 240_000;
/// A flow has no tick until a whole generation has come and gone, so the smallest blocks never wait.
const LEAST_PIECES: usize = 2 * GENERATION_PIECES;
/// A flow ends after so many ticks without a piece. More would wake the driver more often than datagrams do.
const EMPTY_TICKS: u32 = 4;

pub(crate) struct Tick {
    /// The pieces that have come or gone in this flow.
    pieces: usize,
    flowed_at: Time,
    next: Time,
    stretch: f32,
}

impl Default for Tick {
    fn default() -> Self {
        Tick { pieces: 0, flowed_at: Time::ZERO, next: Time::ZERO, stretch: 1.0 }
    }
}

impl Tick {
    /// The blocks come so many times more slowly than they are sent, so a tick that much longer brings as many bytes.
    pub fn set_stretch(&mut self, stretch: f32) {
        self.stretch = stretch;
    }

    /// A period of work on those blocks.
    pub fn stretched(&self, period: Duration) -> Duration {
        period.mul_f64(self.stretch.into())
    }

    pub fn record_pieces(&mut self, now: Time, pieces: usize) {
        self.pieces += pieces;
        self.flowed_at = now;
    }

    /// Sets the next tick, in a turn that began at `now`. The line has this rate.
    pub fn begin_turn(&mut self, now: Time, is_ending: bool, bits_per_s: u64) {
        if now - self.flowed_at > self.stretched(PERIOD) * EMPTY_TICKS {
            self.pieces = 0;
        }
        let period = self.stretched(period(bits_per_s)) / if is_ending { 2 } else { 1 };
        self.next = if self.pieces < LEAST_PIECES { now } else { now + period };
    }

    /// How long work may wait for more of its kind: while there is a tick, just less than that, so
    /// that the next one finds the work due.
    pub fn patience(&self, bits_per_s: u64) -> Duration {
        if self.pieces < LEAST_PIECES {
            Duration::ZERO
        } else {
            self.stretched(period(bits_per_s)) * 3 / 4
        }
    }

    /// Brings the next tick forward to this time, unless it comes sooner.
    pub fn end_by(&mut self, at: Time) {
        self.next = self.next.min(at);
    }

    /// Until when the driver may sleep through datagrams and timers.
    pub fn next(&self) -> Time {
        self.next
    }
}

/// The time between ticks on a line of this rate.
pub(crate) fn period(bits_per_s: u64) -> Duration {
    Duration::from_micros(MOST_BYTES * 8_000_000 / bits_per_s.max(1)).min(PERIOD)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn only_a_long_flow_has_a_tick_which_shortens_at_the_end_and_on_a_fast_line() {
        let sleeps_us = |pieces, ms, is_ending, mbit: u64| {
            let mut tick = Tick::default();
            tick.record_pieces(at(0), pieces);
            tick.begin_turn(at(ms), is_ending, mbit * 1_000_000);
            (tick.next() - at(ms)).as_micros()
        };
        assert_eq!(sleeps_us(63, 0, false, 300), 0);
        assert_eq!(sleeps_us(64, 16, false, 300), 4000);
        assert_eq!(sleeps_us(64, 17, false, 300), 0);
        assert_eq!(sleeps_us(64, 0, true, 300), 2000);
        assert_eq!(sleeps_us(64, 0, false, 1000), 1920);
    }

    #[test]
    fn a_slow_block_stretches_the_tick_and_the_wait_for_a_batch() {
        let mut tick = Tick::default();
        tick.record_pieces(at(0), LEAST_PIECES);
        tick.set_stretch(2.5);
        tick.begin_turn(at(30), false, 300_000_000);
        assert_eq!((tick.next(), tick.patience(300_000_000).as_micros()), (at(40), 7500));
    }
}
