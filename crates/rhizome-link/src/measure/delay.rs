//! The round trip, and how long packets wait in queues in each direction.
//!
//! The two clocks share no origin, so a one-way delay is known only up to a constant. That is enough:
//! its excess over the recent minimum is the queue. The round trip would mix up the two directions,
//! and sending less drains only one of them.

use std::time::Duration;

use crate::Time;

/// A minimum is kept for one to two of these. Clocks 100 ppm apart drift 1 ms in two.
const WINDOW: Duration = Duration::from_secs(5);

/// The least of the recent values on a wrapping scale of microseconds.
#[derive(Clone, Copy)]
struct RecentMin {
    overall: u32,
    this_window: u32,
    window_end: Time,
}

impl RecentMin {
    fn new(now: Time, value: u32) -> RecentMin {
        RecentMin { overall: value, this_window: value, window_end: now + WINDOW }
    }

    fn update(&mut self, now: Time, value: u32) {
        let least = |a: u32, b: u32| if a.wrapping_sub(b).cast_signed() < 0 { a } else { b };
        if now >= self.window_end {
            *self = RecentMin { overall: self.this_window, ..RecentMin::new(now, value) };
        }
        self.this_window = least(self.this_window, value);
        self.overall = least(self.overall, value);
    }
}

/// The queueing delay in one direction, from one-way delays that are known up to a constant.
#[derive(Default)]
pub(crate) struct OneWay {
    least: Option<RecentMin>,
    latest: Duration,
}

impl OneWay {
    /// `delay` is the receiver's clock when a packet arrived less the sender's when it left.
    pub fn sample(&mut self, now: Time, delay: u32) {
        self.least.get_or_insert(RecentMin::new(now, delay)).update(now, delay);
        self.latest = self.queue_of(delay);
    }

    /// How long a packet with this one-way delay waited, up to a second.
    pub fn queue_of(&self, delay: u32) -> Duration {
        let excess = self.least.map_or(0, |least| delay.wrapping_sub(least.overall).cast_signed());
        micros(excess.clamp(0, 1_000_000).cast_unsigned())
    }

    /// How long the packet of the latest sample waited.
    #[inline]
    pub fn queue(&self) -> Duration {
        self.latest
    }
}

/// All figures are in microseconds.
pub(crate) struct Delay {
    rtt: u32,
    min_rtt: RecentMin,
    /// Until the first sample the round trips are the handshake's guess.
    is_guess: bool,
    pub outward: OneWay,
    pub inward: OneWay,
}

impl Delay {
    pub fn new(now: Time) -> Delay {
        let (outward, inward) = Default::default();
        Delay { rtt: 0, min_rtt: RecentMin::new(now, 0), is_guess: true, outward, inward }
    }

    /// Gives a round trip to use until there is a sample.
    pub fn guess(&mut self, now: Time, rtt: Duration) {
        if self.is_guess {
            self.rtt = rtt.as_micros() as u32;
            self.min_rtt = RecentMin::new(now, self.rtt);
        }
    }

    pub fn sample_rtt(&mut self, now: Time, rtt: u32) {
        self.guess(now, micros(rtt));
        self.is_guess = false;
        self.min_rtt.update(now, rtt);
        // One stall of either host says little about the next round trip.
        self.rtt = (self.rtt * 7 + rtt.min(2 * self.rtt + 20_000)) / 8;
    }

    #[inline]
    pub fn rtt(&self) -> Duration {
        micros(self.rtt.max(self.min_rtt.overall))
    }

    #[inline]
    pub fn min_rtt(&self) -> Duration {
        micros(self.min_rtt.overall)
    }
}

#[inline]
fn micros(micros: u32) -> Duration {
    Duration::from_micros(micros.into())
}
