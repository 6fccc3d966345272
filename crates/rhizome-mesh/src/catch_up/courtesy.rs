//! How long catch-up gives way to live blocks.

use std::time::Duration;

use rhizome_link::Time;

/// The longest that catch-up gives way at a stretch.
const LONGEST: Duration = Duration::from_secs(3);
/// Each second in which catch-up runs earns this many seconds of giving way.
const EARNED: u32 = 3;

/// Lets catch-up give way to live blocks, but in the long run for only three quarters of the time.
/// Without that bound, a producer could stop catch-up for good just by signing headers.
#[derive(Default)]
pub(crate) struct Courtesy {
    is_yielding: bool,
    asked_at: Time,
    used: Duration,
}

impl Courtesy {
    pub fn yields(&mut self, now: Time, is_live_arriving: bool) -> bool {
        let elapsed = now - std::mem::replace(&mut self.asked_at, now);
        self.used = match self.is_yielding {
            true => self.used + elapsed,
            false => self.used.saturating_sub(elapsed * EARNED),
        };
        self.is_yielding = is_live_arriving && self.used < LONGEST;
        self.is_yielding
    }
}
