//! A lane's share of the uplink.
//!
//! A vote's first round is charged at once, and any further part as it leaves. A share in debt refuses new votes. It
//! delays those that it has taken on only after an outage, whose backlog would otherwise take the whole uplink.

use std::time::Duration;

use rhizome_link::{Pacer, Time};

/// A backlog may run ahead of its pace by a second divided by this.
const PACE_BURST_DIVISOR: u64 = 50;

pub struct Share {
    bits_per_s: u64,
    credit: Pacer,
    /// Holds the lane's packets back until it has caught up on a backlog.
    pace: Option<Pacer>,
    /// When the share will have carried that backlog.
    backlog_until: Time,
}

impl Default for Share {
    fn default() -> Share {
        Share {
            bits_per_s: 1,
            credit: Pacer::new(1, 1 << 28),
            pace: None,
            backlog_until: Time::ZERO,
        }
    }
}

impl Share {
    /// Two seconds' worth may be taken on at once.
    pub fn set_rate(&mut self, now: Time, bits_per_s: u64) {
        self.bits_per_s = bits_per_s;
        self.credit.set(now, bits_per_s, (2 * bits_per_s / 8) as usize);
        if let Some(pace) = &mut self.pace {
            // An eighth more than is taken on, so that the lane catches up under a full load too.
            pace.set(
                now,
                bits_per_s + bits_per_s / 8,
                (bits_per_s / 8 / PACE_BURST_DIVISOR) as usize,
            );
        }
    }

    pub fn is_in_debt(&self, now: Time) -> bool {
        self.credit.available(now) < 0
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.credit.spend(now, bytes);
    }

    /// Charges for the votes that have waited for an absent member. Their first charge was earned back while nothing left.
    pub fn charge_backlog(&mut self, now: Time, bytes: usize) {
        self.charge(now, bytes);
        let takes = Duration::from_micros(bytes as u64 * 8_000_000 / self.bits_per_s.max(1));
        self.backlog_until = self.backlog_until.max(now) + takes;
        if bytes > 0 && self.pace.is_none() {
            self.pace = Some(Pacer::new(self.bits_per_s, 0));
            self.set_rate(now, self.bits_per_s);
        }
    }

    /// When the lane may send its next packet. It may lie in the past.
    pub fn ready_at(&self) -> Time {
        self.pace.as_ref().map_or(Time::ZERO, |pace| pace.ready_at(0))
    }

    pub fn record_part(&mut self, now: Time, bytes: usize) {
        if let Some(pace) = &mut self.pace {
            pace.spend(now, bytes);
        }
    }

    /// The lane has nothing due. It may only be waiting for receipts, until its backlog has had its time.
    pub fn record_idle(&mut self, now: Time) {
        if now >= self.backlog_until {
            self.pace = None;
        }
    }
}
