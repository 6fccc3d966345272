//! The protocol's clock, which the driver supplies.

use std::fmt;
use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

/// Longer than any honest round trip. A peer cannot stretch the timeout further by seeming far away.
pub(crate) const LONGEST_RTT: Duration = Duration::from_secs(1);

/// Nanoseconds since the driver's own start. Two nodes' times have nothing to do with each other.
///
/// All arithmetic saturates, so [`Time::MAX`] can stand for "never".
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(u64);

impl Time {
    /// The driver's start.
    pub const ZERO: Time = Time(0);
    /// Never.
    pub const MAX: Time = Time(u64::MAX);

    /// The time `nanos` nanoseconds after the driver's start.
    #[inline]
    pub const fn from_nanos(nanos: u64) -> Time {
        Time(nanos)
    }

    /// Nanoseconds since the driver's start.
    #[inline]
    pub const fn as_nanos(self) -> u64 {
        self.0
    }
}

#[inline]
fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

impl Add<Duration> for Time {
    type Output = Time;

    #[inline]
    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(nanos(duration)))
    }
}

impl AddAssign<Duration> for Time {
    #[inline]
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub<Duration> for Time {
    type Output = Time;

    #[inline]
    fn sub(self, duration: Duration) -> Time {
        Time(self.0.saturating_sub(nanos(duration)))
    }
}

impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Debug for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Time::MAX => f.write_str("never"),
            time => write!(f, "{:?}", time - Time::ZERO),
        }
    }
}
