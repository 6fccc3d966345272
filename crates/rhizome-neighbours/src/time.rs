//! The times that several components go by, timers, and conversions for the formulas that work in milliseconds.

use std::time::Duration;

pub use rhizome_congestion::time::{LONGEST_STALL, MAX_TURN, RUN_SLACK, SILENT_AFTER};
use rhizome_link::Time;

/// For this long after it was published a block is *live*: it is pushed down the trees, and has the
/// uplink before any older block.
pub const LIVE_FOR: Duration = Duration::from_secs(4);

/// A block is due everywhere this long after it was published. Until then others give way to it, and wait for it.
pub const ON_TIME: Duration = Duration::from_millis(1500);

/// Word of this age, from a member or a neighbour, no longer says how far the mesh has got.
pub const STALE_AFTER: Duration = Duration::from_secs(5);
/// A node that has not run for this long was frozen, and what it heard before no longer counts.
pub const FROZEN_AFTER: Duration = Duration::from_secs(1);
/// How long a node that could act on the answers it has waits for further members, who may know more.
pub const LISTEN_FOR: Duration = Duration::from_secs(1);

/// Small frames to a neighbour are repeated at this interval, against loss.
pub const REPEAT_EVERY: Duration = Duration::from_millis(100);
/// A member that has given no vote is asked again after this time.
pub const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// The least time between two rounds of requests for a member's pages.
pub const LEAST_PAUSE: Duration = Duration::from_millis(45);
/// The wait after a first failure to get or keep a block. Each further failure doubles the wait.
pub const FIRST_BACKOFF: Duration = Duration::from_millis(250);
/// How often the disk is given what has changed, or what it has refused.
pub const SAVE_EVERY: Duration = Duration::from_secs(1);

/// Timers are this late on a host with cores to spare.
pub const TIMER_SLACK: Duration = Duration::from_millis(2);

/// The mesh's two periodic tasks. Feedback, verification and pacing have deadlines of their own.
#[derive(Clone, Copy, Debug)]
pub enum Timer {
    /// Trees, scores, catch-up and old blocks are seen to. It always runs.
    Upkeep,
    /// Late generations are requested elsewhere. It runs only while a block is unfinished.
    Review,
}

impl Timer {
    pub const fn period(self) -> Duration {
        match self {
            Timer::Upkeep => Duration::from_millis(50),
            Timer::Review => Duration::from_millis(5),
        }
    }
}

/// When each [`Timer`] next expires.
pub struct Timers([Time; 2]);

impl Default for Timers {
    fn default() -> Self {
        Timers([Time::MAX; 2])
    }
}

impl Timers {
    pub fn set(&mut self, timer: Timer, at: Time) {
        self.0[timer as usize] = at;
    }

    /// Brings the timer forward to this time, unless it expires sooner.
    pub fn advance(&mut self, timer: Timer, at: Time) {
        self.0[timer as usize] = self.0[timer as usize].min(at);
    }

    pub fn has_expired(&self, timer: Timer, now: Time) -> bool {
        self.0[timer as usize] <= now
    }

    pub fn next(&self) -> Time {
        self.0[0].min(self.0[1])
    }
}

/// Milliseconds as a duration; zero if negative.
pub fn ms(ms: f32) -> Duration {
    Duration::from_micros((ms * 1e3) as u64)
}

/// A duration in milliseconds.
pub fn in_ms(duration: Duration) -> f32 {
    duration.as_secs_f32() * 1e3
}
