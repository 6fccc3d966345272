//! What the packet thread measures about its own node.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;

/// How many live blocks the status looks back over: about a minute's.
const RECENT_BLOCKS: usize = 32;

#[derive(Clone, Default)]
pub struct Vitals {
    /// From the producer's first packet until the block is synced here, for live blocks.
    pub delivery: Histogram,
    /// The same, for the newest few.
    pub recent: VecDeque<Duration>,
    /// From the call to publish until the block is signed and synced.
    pub signing: Histogram,
    /// The last height that was refused as too old, unless a block has been signed since.
    pub refused_height: Option<u64>,
    pub last_stored: Option<Time>,
    /// Pairs of conflicting things that a producer signed.
    pub equivocations: u64,
    pub last_foreign_header: Option<Time>,
    foreign_headers: u64,
}

#[derive(Clone, Default)]
pub struct Histogram {
    /// How many values were at most each bound.
    pub at_most: [u64; Self::BOUNDS_MS.len()],
    pub count: u64,
    pub sum: Duration,
}

impl Vitals {
    pub fn note_stored(&mut self, now: Time, age: Option<Duration>) {
        self.last_stored = Some(now);
        if let Some(age) = age {
            self.delivery.add(age);
            self.recent.truncate(RECENT_BLOCKS - 1);
            self.recent.push_front(age);
        }
    }

    pub fn note_foreign_headers(&mut self, now: Time, total: u64) {
        if std::mem::replace(&mut self.foreign_headers, total) != total {
            self.last_foreign_header = Some(now);
        }
    }
}

impl Histogram {
    /// Closest around the deadline of 1.5 s. Nothing may take over 6 s.
    pub const BOUNDS_MS: [u64; 14] =
        [10, 25, 50, 100, 200, 400, 600, 800, 1000, 1250, 1500, 2000, 3000, 6000];

    pub fn add(&mut self, value: Duration) {
        for (count, bound) in self.at_most.iter_mut().zip(Self::BOUNDS_MS) {
            *count += u64::from(value <= Duration::from_millis(bound));
        }
        self.count += 1;
        self.sum += value;
    }
}
