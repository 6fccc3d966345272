//! A token bucket in exact integer arithmetic.

use crate::Time;

/// Credit is counted in billionths of a bit, so that a nanosecond earns a whole number of them.
const CREDIT_PER_BYTE: i64 = 8_000_000_000;

/// Holds a sender to a rate, while allowing bursts of a bounded size.
#[derive(Clone, Copy, Debug)]
pub struct Pacer {
    bits_per_s: i64,
    burst: i64,
    credit: i64,
    counted_at: Time,
}

impl Pacer {
    /// A pacer that starts with a full burst in hand.
    pub fn new(bits_per_s: u64, burst_bytes: usize) -> Pacer {
        let burst = credit_for(burst_bytes);
        Pacer { bits_per_s: rate(bits_per_s), burst, credit: burst, counted_at: Time::ZERO }
    }

    /// Changes the rate and the burst from `now` on.
    pub fn set(&mut self, now: Time, bits_per_s: u64, burst_bytes: usize) {
        self.spend(now, 0);
        (self.bits_per_s, self.burst) = (rate(bits_per_s), credit_for(burst_bytes));
    }

    /// Gives up the burst that has been earned. A debt stays.
    pub fn forfeit(&mut self, now: Time) {
        self.spend(now, 0);
        self.credit = self.credit.min(0);
    }

    /// Counts bytes as sent. It may go into debt, which delays whatever follows.
    #[inline]
    pub fn spend(&mut self, now: Time, ip_bytes: usize) {
        self.credit = self.credit_at(now).saturating_sub(credit_for(ip_bytes));
        self.counted_at = self.counted_at.max(now);
    }

    /// The bytes that may be sent now; negative while in debt.
    #[inline]
    pub fn available(&self, now: Time) -> i64 {
        self.credit_at(now).div_euclid(CREDIT_PER_BYTE)
    }

    /// When `bytes` (or a full burst, if that is less) will be available. It may lie in the past.
    #[inline]
    pub fn ready_at(&self, bytes: usize) -> Time {
        let missing = credit_for(bytes).min(self.burst).saturating_sub(self.credit).max(0);
        let wait = missing.unsigned_abs().div_ceil(self.bits_per_s.unsigned_abs());
        Time::from_nanos(self.counted_at.as_nanos().saturating_add(wait))
    }

    #[inline]
    fn credit_at(&self, now: Time) -> i64 {
        let elapsed = now.as_nanos().saturating_sub(self.counted_at.as_nanos());
        let earned = i64::try_from(elapsed).unwrap_or(i64::MAX).saturating_mul(self.bits_per_s);
        self.credit.saturating_add(earned).min(self.burst)
    }
}

#[inline]
fn credit_for(bytes: usize) -> i64 {
    i64::try_from(bytes).unwrap_or(i64::MAX).saturating_mul(CREDIT_PER_BYTE)
}

fn rate(bits_per_s: u64) -> i64 {
    i64::try_from(bits_per_s).unwrap_or(i64::MAX).max(1)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn holds_the_rate_exactly() {
        let mut pacer = Pacer::new(300_000_000, 15_000);
        let mut now = Time::ZERO;
        for _ in 0..25_010 {
            now = now.max(pacer.ready_at(1500));
            assert!(pacer.available(now) >= 1500);
            pacer.spend(now, 1500);
        }
        assert_eq!(now - Time::ZERO, Duration::from_secs(1));
    }

    #[test]
    fn forfeiting_drops_a_burst_and_keeps_a_debt() {
        let mut pacer = Pacer::new(8_000_000, 1000);
        pacer.forfeit(Time::ZERO);
        assert_eq!(pacer.available(Time::ZERO), 0);
        pacer.spend(Time::ZERO, 500);
        pacer.forfeit(Time::ZERO);
        assert_eq!(pacer.available(Time::ZERO), -500);
    }

    #[test]
    fn idle_time_earns_one_burst_and_debt_is_repaid() {
        let mut pacer = Pacer::new(8_000_000, 1000);
        let later = Time::ZERO + Duration::from_secs(100_000);
        assert_eq!(pacer.available(later), 1000);
        pacer.spend(later, 3000);
        assert_eq!(pacer.available(later), -2000);
        assert_eq!(pacer.ready_at(0), later + Duration::from_millis(2));
        pacer.set(later + Duration::from_millis(1), 4_000_000, 1000);
        assert_eq!(pacer.ready_at(5000), later + Duration::from_millis(5));
    }
}
