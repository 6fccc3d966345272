//! Whether segmented sends reach the peer. Some network cards, drivers and tunnels take them and lose them.
//!
//! A test is a segmented run whose last datagram the peer acknowledges. From the second round on, the same
//! datagram is also sent alone, so that an outage or heavy loss is not taken for a fault of the offload.
//!
//! Invariant: a link uses offload only after a run has been acknowledged, and not while it has a test open.
//! So a broken card costs at most the packets of one round trip.

use std::ops::Range;
use std::time::Duration;

use crate::{Outward, Time};

/// Offload counts as broken when this many single datagrams have arrived and no run has. At 30 % loss each
/// way that happens by chance with probability 0.27^12 < 10^-6, and the next retry undoes it.
const SINGLES_TO_CONDEMN: u8 = 12;
/// A test that has had no result after this many rounds is put off.
const MAX_ROUNDS: u8 = 64;
/// How often a link tests again with no cause, since routes and cards change.
const RETEST_EVERY: Duration = Duration::from_secs(30);
/// Losing most of this many packets is cause for a test...
const SUSPECT_PACKETS: u64 = 16;
/// ...and so is losing the whole of a run this long, which the peer may put down to an outage and not count...
const SUSPECT_RUN: u64 = 8;
/// ...unless the last one ended less than this long ago.
const LEAST_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct OffloadTest {
    verdict: Verdict,
    /// Of the open test: the rounds sent, and the single datagrams acknowledged.
    rounds: u8,
    singles: u8,
    next_round: Time,
    /// The link's settled and lost packets when they were last looked at.
    seen: (u64, u64),
    /// The numbers of the latest bulk packets in a row, until the peer has reported on them.
    last_run: Range<u64>,
    has_lost_run: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Verdict {
    #[default]
    Open,
    Works {
        since: Time,
    },
    Broken,
}

/// What to send.
#[derive(Debug, PartialEq)]
pub(super) enum Round {
    Run,
    RunAndSingle,
}

impl OffloadTest {
    #[inline]
    pub fn works(&self) -> bool {
        matches!(self.verdict, Verdict::Works { .. })
    }

    pub fn is_broken(&self) -> bool {
        self.verdict == Verdict::Broken
    }

    #[inline]
    pub fn record_bulk_packet(&mut self, number: u64) {
        if number != self.last_run.end {
            self.last_run.start = number;
        }
        self.last_run.end = number + 1;
    }

    /// Takes the peer's word that it has `seen` so many numbers, and which bulk packet was the newest.
    pub fn handle_report(&mut self, seen: u64, newest_bulk: Option<u64>) {
        if seen > self.last_run.end {
            let Range { start, end } = std::mem::take(&mut self.last_run);
            self.has_lost_run |= end - start >= SUSPECT_RUN && newest_bulk < Some(start);
        }
    }

    pub fn handle_run_ack(&mut self, now: Time) {
        *self = OffloadTest {
            verdict: Verdict::Works { since: now },
            seen: self.seen,
            ..Self::default()
        };
    }

    pub fn handle_single_ack(&mut self, now: Time) {
        if self.verdict == Verdict::Open {
            self.singles += 1;
            if self.singles == SINGLES_TO_CONDEMN {
                (self.verdict, self.next_round) = (Verdict::Broken, now + RETEST_EVERY);
            }
        }
    }

    /// Call this only when a small packet has got through since the last call.
    pub fn poll_round(&mut self, now: Time, rtt: Duration, outward: &Outward) -> Option<Round> {
        if let Verdict::Works { since } = self.verdict {
            let is_suspect =
                now - since >= LEAST_PAUSE && (self.has_lost_run || self.has_lost_most(outward));
            if !is_suspect && now - since < RETEST_EVERY {
                return None;
            }
            self.verdict = Verdict::Open;
        }
        self.seen = (outward.settled, outward.lost);
        if now < self.next_round {
            return None;
        } else if self.is_broken() || self.rounds == MAX_ROUNDS {
            (self.rounds, self.next_round) = (0, now + RETEST_EVERY);
            return Some(Round::Run);
        }
        self.rounds += 1;
        if self.rounds > 1 {
            return Some(Round::RunAndSingle);
        }
        // The first round is nearly always enough, so it is waited for.
        self.next_round = now + rtt;
        Some(Round::Run)
    }

    fn has_lost_most(&mut self, outward: &Outward) -> bool {
        let (settled, lost) = (outward.settled - self.seen.0, outward.lost - self.seen.1);
        if settled >= SUSPECT_PACKETS {
            self.seen = (outward.settled, outward.lost);
        }
        settled >= SUSPECT_PACKETS && 2 * lost > settled
    }
}
