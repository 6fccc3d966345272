//! What the packet thread measures about its own node.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use prometheus_client::metrics::histogram::Histogram;
use rhizome_link::Time;
use rhizome_mesh::Height;
use rhizome_mesh::time::ON_TIME;

/// How many blocks the status looks back over: about a minute's.
const RECENT_BLOCKS: usize = 32;
/// How many outages the node can date.
const MAX_RUNS: usize = 256;
/// Closest around the deadline. Nothing may take over 6 s.
const BUCKETS_S: [f64; 14] =
    [0.01, 0.025, 0.05, 0.1, 0.2, 0.4, 0.6, 0.8, 1.0, 1.25, 1.5, 2.0, 3.0, 6.0];

/// What the packet thread measures about its own node.
#[derive(Clone, Debug)]
pub struct Vitals {
    /// From the producer's first packet until the block is synced here. Blocks from before the start are left out.
    pub delivery: Histogram,
    /// The same, for the newest few.
    pub recent: VecDeque<Duration>,
    /// From the call to publish until the block is signed and synced.
    pub signing: Histogram,
    /// The last height that was refused as too old, unless a block has been signed since.
    pub refused_height: Option<Height>,
    /// When a block was last stored.
    pub last_stored: Option<Time>,
    /// The last turn of the packet thread, and the longest gap between two since a block was stored.
    last_turn: Option<Time>,
    longest_gap: Duration,
    /// The highest block that the node had before it caught up after its start, and when that was.
    caught_up: (Height, Time),
    /// When the last block of each run of live ones was sent, and when a block was the newest during a catch-up.
    live_runs: BTreeMap<Height, Time>,
    /// A height whose trace should be saved.
    pub(super) late: Option<Height>,
    /// Pairs of conflicting things that a producer signed.
    pub equivocations: u64,
    /// When a neighbour last sent a header that the roster does not allow.
    pub last_foreign_header: Option<Time>,
    foreign_headers: u64,
}

impl Default for Vitals {
    fn default() -> Self {
        Self {
            delivery: Histogram::new(BUCKETS_S),
            recent: VecDeque::new(),
            signing: Histogram::new(BUCKETS_S),
            refused_height: None,
            last_stored: None,
            caught_up: (Height::ZERO, Time::ZERO),
            live_runs: BTreeMap::new(),
            late: None,
            last_turn: None,
            longest_gap: Duration::ZERO,
            equivocations: 0,
            last_foreign_header: None,
            foreign_headers: 0,
        }
    }
}

impl Vitals {
    pub(super) fn note_stored(&mut self, now: Time, height: Height, age: Option<Duration>) {
        self.last_stored = Some(now);
        // A header that waited in the socket of a paused process understates its age.
        let unseen = std::mem::take(&mut self.longest_gap);
        if age.is_none_or(|age| age + unseen > ON_TIME) {
            self.late = Some(height);
        }
        if let Some(age) = age {
            self.live_runs.remove(&height.below());
            self.note_newest(now - age, height);
        }
        if let Some(age) = age.or_else(|| self.missed_for(now, height)) {
            self.delivery.observe(age.as_secs_f64());
            self.recent.truncate(RECENT_BLOCKS - 1);
            self.recent.push_front(age);
        }
    }

    /// The node has this height, and has yet to catch up after its start.
    pub(super) fn note_catching_up(&mut self, now: Time, height: Height) {
        self.caught_up = (height.max(self.caught_up.0), now);
    }

    /// The node was in touch `at` this time, and knew of no block above this height.
    pub(super) fn note_newest(&mut self, at: Time, height: Height) {
        self.live_runs.entry(height).or_insert(at);
        if self.live_runs.len() > MAX_RUNS {
            self.live_runs.pop_first();
        }
    }

    /// A block that comes by catch-up has no age, so its time counts from when a lower one was last the newest.
    fn missed_for(&self, now: Time, height: Height) -> Option<Duration> {
        let (highest, since) = self.caught_up;
        let before = self.live_runs.range(..height).next_back();
        (height > highest).then(|| now - before.map_or(since, |(_, &sent)| sent))
    }

    pub(super) fn note_turn(&mut self, now: Time) {
        let last = self.last_turn.replace(now).unwrap_or(now);
        self.longest_gap = self.longest_gap.max(now - last);
    }

    pub(super) fn note_foreign_headers(&mut self, now: Time, total: u64) {
        if std::mem::replace(&mut self.foreign_headers, total) != total {
            self.last_foreign_header = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn a_missed_block_counts_from_the_last_live_one_below_it() {
        let mut vitals = Vitals::default();
        let live = Some(Duration::from_secs(1));
        for (second, height, age) in [(2, 1, live), (12, 4, live), (13, 3, None), (14, 2, None)] {
            vitals.note_stored(at(second), Height(height), age);
        }
        assert_eq!(vitals.recent, [13, 12, 1, 1].map(Duration::from_secs));
    }

    #[test]
    fn outages_with_no_live_block_between_them_do_not_add_up() {
        let mut vitals = Vitals::default();
        for height in 1..=3 {
            vitals.note_stored(at(6 * height), Height(height), None);
            vitals.note_newest(at(6 * height), Height(height));
        }
        assert_eq!(vitals.recent, [Duration::from_secs(6); 3]);
    }

    #[test]
    fn blocks_from_before_the_start_do_not_count() {
        let mut vitals = Vitals::default();
        vitals.note_catching_up(at(5), Height(100));
        for (second, height) in [(5, 100), (8, 3), (15, 101)] {
            vitals.note_stored(at(second), Height(height), None);
        }
        assert_eq!(vitals.recent, [Duration::from_secs(10)]);
    }
}
