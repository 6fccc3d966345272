//! One neighbour's pieces between their arrival and their check.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;

use crate::Suite;
use crate::job::{BlockId, Origin};
use crate::manifest::Binding;

/// With this many unchecked pieces of one neighbour, only those that raise the rank of a generation
/// with a manifest are kept. The block's size bounds those.
const MAX_PIECES: usize = 1024;
/// The most frames kept for blocks whose header has not been seen.
const MAX_ORPHANS: usize = 256;
/// How long a piece waits for its manifest, or a frame for its header.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// Allowed for scheduling on top of the time that the rest of a run takes to arrive.
const RUN_SLACK: Duration = Duration::from_micros(300);

/// This many packets are not lost in a row by chance.
const OUTAGE: u64 = 16;

pub(crate) struct Unchecked<S: Suite> {
    pub origin: Origin,
    pub binding: Binding,
    pub piece: S::Piece,
    pub arrived: Time,
}

pub(crate) struct Inbox<S: Suite> {
    ready: VecDeque<Unchecked<S>>,
    /// How many pieces at the front of `ready` stand between someone and a piece it waits for.
    urgent: usize,
    without_manifest: Vec<Unchecked<S>>,
    without_header: VecDeque<(Time, u64, Vec<u8>)>,
    highest_seen: u64,
    /// When the link last came back after losing a long run of packets.
    pub outage_ended: Option<Time>,
    /// The packet number that ends the run now arriving, and when it will have come or been lost.
    run_end: (u64, Time),
}

impl<S: Suite> Default for Inbox<S> {
    fn default() -> Self {
        Inbox {
            ready: VecDeque::new(),
            urgent: 0,
            without_manifest: Vec::new(),
            without_header: VecDeque::new(),
            highest_seen: 0,
            outage_ended: None,
            run_end: (0, Time::ZERO),
        }
    }
}

impl<S: Suite> Inbox<S> {
    pub fn saw_packet(&mut self, now: Time, number: u64) {
        if self.highest_seen > 0 && number > self.highest_seen.saturating_add(OUTAGE) {
            self.outage_ended = Some(now);
        }
        self.highest_seen = self.highest_seen.max(number);
    }

    /// Notes that `left` more packets follow the latest, about `spacing` apart.
    pub fn saw_run(&mut self, now: Time, left: u8, spacing: Duration) {
        let wait = if left == 0 { Duration::ZERO } else { spacing * left.into() + RUN_SLACK };
        self.run_end = (self.highest_seen.saturating_add(left.into()), now + wait);
    }

    pub fn run_ends_at(&self) -> Time {
        self.run_end.1
    }

    /// The packet number up to which everything has either arrived or is lost.
    pub fn through(&self, now: Time) -> u64 {
        let (last, at) = self.run_end;
        if now >= at { self.highest_seen.max(last) } else { self.highest_seen }
    }

    pub fn is_full(&self) -> bool {
        self.ready.len() + self.without_manifest.len() >= MAX_PIECES
    }

    pub fn push(&mut self, piece: Unchecked<S>, urgent: bool) {
        self.ready.push_back(piece);
        if urgent {
            self.hurry();
        }
    }

    /// Has all that is ready checked without waiting for company.
    pub fn hurry(&mut self) {
        self.urgent = self.ready.len();
    }

    /// When a check should start for this neighbour's sake.
    pub fn check_at(&self, batch: usize, laziness: Duration) -> Time {
        let Some(oldest) = self.ready.front() else { return Time::MAX };
        let enough = if self.urgent > 0 { batch } else { 4 * batch };
        if self.ready.len() >= enough {
            Time::ZERO
        } else if self.urgent > 0 {
            self.run_ends_at().min(oldest.arrived + laziness)
        } else {
            oldest.arrived + laziness
        }
    }

    /// Whether to join a check that starts anyway. Half a run is better left to grow.
    pub fn would_join(&self, now: Time, batch: usize) -> bool {
        self.ready.len() >= batch || now >= self.run_ends_at()
    }

    pub fn front(&self) -> Option<&Unchecked<S>> {
        self.ready.front()
    }

    pub fn pop(&mut self) -> Option<Unchecked<S>> {
        self.urgent = self.urgent.saturating_sub(1);
        self.ready.pop_front()
    }

    pub fn await_manifest(&mut self, piece: Unchecked<S>) {
        self.without_manifest.push(piece);
    }

    /// Takes the pieces that await a manifest and that `pick` chooses.
    pub fn take_waiting(&mut self, pick: impl Fn(&Origin) -> bool) -> Vec<Unchecked<S>> {
        self.without_manifest.extract_if(.., |piece| pick(&piece.origin)).collect()
    }

    pub fn await_header(&mut self, now: Time, height: u64, frame: &[u8]) {
        if self.without_header.len() == MAX_ORPHANS {
            self.without_header.pop_front();
        }
        self.without_header.push_back((now, height, frame.to_vec()));
    }

    /// Takes the frames that came ahead of this height's header.
    pub fn take_orphans(&mut self, height: u64) -> Vec<Vec<u8>> {
        let (taken, kept): (VecDeque<_>, _) =
            self.without_header.drain(..).partition(|orphan| orphan.1 == height);
        self.without_header = kept;
        taken.into_iter().map(|orphan| orphan.2).collect()
    }

    /// Drops what has waited too long, and says which pieces those were.
    pub fn expire(&mut self, now: Time) -> Vec<Origin> {
        self.without_header.retain(|orphan| now - orphan.0 < MAX_WAIT);
        let stale = self.without_manifest.extract_if(.., |piece| now - piece.arrived >= MAX_WAIT);
        stale.map(|piece| piece.origin).collect()
    }

    pub fn forget(&mut self, block: BlockId) {
        self.ready.retain(|piece| piece.origin.block != block);
        self.urgent = self.urgent.min(self.ready.len());
        self.without_manifest.retain(|piece| piece.origin.block != block);
    }

    /// Drops everything, and says which pieces those were.
    pub fn into_origins(self) -> impl Iterator<Item = Origin> {
        self.ready.into_iter().chain(self.without_manifest).map(|piece| piece.origin)
    }
}
