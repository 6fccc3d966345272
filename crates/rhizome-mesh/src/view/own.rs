//! When this node signs a report, and with which serial number.
//!
//! The number rests on no clock and no disk. Each process counts from one, its neighbours show it the last report that
//! the network has of its key, and it goes on above that. The low bits are random, so that two processes' numbers differ.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::Time;
use rhizome_multicast::time::ON_TIME;
use rhizome_wire::wire::{DeliveryTimes, MemberReport};

use super::log::in_ms;

/// The bits of a serial number that are drawn once for each process.
const RANDOM_BITS: u32 = 24;
/// News is signed at once, but beyond a [`BURST`] at most so many times in a period. Others would take no more.
const PER_PERIOD: u32 = 2;
const BURST: u32 = 4;

pub(crate) struct Own {
    pub deliveries: DeliveryTimes,
    last: Option<MemberReport>,
    renew_at: Time,
    /// When the whole burst is earned back.
    repaid_at: Time,
    process: u64,
    rng: SmallRng,
}

impl Own {
    pub(super) fn new(seed: [u8; 32]) -> Own {
        let mut rng = SmallRng::from_seed(seed);
        Own {
            deliveries: DeliveryTimes::default(),
            last: None,
            renew_at: Time::ZERO,
            repaid_at: Time::ZERO,
            process: rng.random_range(0..1 << RANDOM_BITS),
            rng,
        }
    }

    /// Sums up how long the newest blocks took.
    pub fn set_delivery_times(&mut self, times: impl Iterator<Item = Duration>) {
        let mut times = Vec::from_iter(times.take(u8::MAX.into()));
        times.sort_unstable();
        self.deliveries = DeliveryTimes {
            blocks: times.len() as u8,
            late: times.iter().filter(|&&time| time > ON_TIME).count() as u8,
            p50_ms: times.get(times.len() / 2).copied().map_or(0, in_ms),
            max_ms: times.last().copied().map_or(0, in_ms),
        };
    }

    /// Numbers `report` if it is to be signed now. `held` is the highest number that is known of this key.
    pub(super) fn poll_report(
        &mut self,
        now: Time,
        mut report: MemberReport,
        held: Option<u64>,
        period: Duration,
    ) -> Option<MemberReport> {
        let cost = period / PER_PERIOD;
        let is_current = |last: &MemberReport| Some(last.serial) == held && !is_news(last, &report);
        if (now < self.renew_at && self.last.as_ref().is_some_and(is_current))
            || self.repaid_at > now + cost * (BURST - 1)
        {
            return None;
        }
        let count = held.unwrap_or(0) >> RANDOM_BITS;
        report.serial = (count + 1).checked_mul(1 << RANDOM_BITS)? | self.process;
        // Members that start together must not sign together from then on.
        let share = self.rng.random_range(if self.last.is_none() { 0.1..1.0 } else { 0.9..1.1 });
        self.renew_at = now + period.mul_f32(share);
        self.repaid_at = self.repaid_at.max(now) + cost;
        self.last = Some(report.clone());
        Some(report)
    }
}

/// The part of a serial number that stays the same until the member restarts.
pub(super) fn process(serial: u64) -> u64 {
    serial % (1 << RANDOM_BITS)
}

/// Whether a quarter of a member's newest blocks were late, and more than one.
pub(super) fn is_late(times: DeliveryTimes) -> bool {
    times.late > 1 && times.late >= times.blocks / 4
}

/// Whether more has changed than the height and the times, which drift with every block.
fn is_news(last: &MemberReport, next: &MemberReport) -> bool {
    (last.roster, last.advertised, is_late(last.deliveries))
        != (next.roster, next.advertised, is_late(next.deliveries))
}
