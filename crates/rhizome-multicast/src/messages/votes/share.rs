//! How much of the uplink the votes of one kind may take.

use std::time::Duration;

use rhizome_link::{Pacer, Time};

/// So much of the share may be taken on at once.
const BURST: Duration = Duration::from_secs(2);
/// So much of it may go at once in [extra](super::outbound::Lane) parts.
const EXTRA_BURST: Duration = Duration::from_millis(25);
/// The longest that extra parts wait after a burst of others.
const LONGEST_DEBT: Duration = Duration::from_millis(250);
/// Extra parts have a share's sixteenth even while the others take all of it, so that repairs never cease.
const LEAST_EXTRA: usize = 16;

pub struct Share {
    /// Counts each vote's first round as the vote is taken on.
    admission: Pacer,
    /// Counts every part as it leaves.
    sending: Pacer,
}

impl Default for Share {
    fn default() -> Share {
        let unset = Pacer::new(1, 1 << 28);
        Share { admission: unset, sending: unset }
    }
}

impl Share {
    pub fn set_rate(&mut self, now: Time, bits_per_s: u64) {
        let bytes_in = |time: Duration| (time.as_secs_f64() * bits_per_s as f64 / 8.0) as usize;
        self.admission.set(now, bits_per_s, bytes_in(BURST));
        self.sending.set(now, bits_per_s, bytes_in(EXTRA_BURST));
    }

    /// Whether another vote may be taken on. Extra parts have no say, or one member could stop the votes to all.
    pub fn has_room(&self, now: Time) -> bool {
        self.admission.available(now) >= 0
    }

    pub fn prepay(&mut self, now: Time, ip_bytes: usize) {
        self.admission.spend(now, ip_bytes);
    }

    pub fn record_prepaid(&mut self, now: Time, ip_bytes: usize) {
        if self.extra_at() < now + LONGEST_DEBT {
            self.sending.spend(now, ip_bytes - ip_bytes / LEAST_EXTRA);
        }
    }

    pub fn record_extra(&mut self, now: Time, ip_bytes: usize) {
        self.sending.spend(now, ip_bytes);
    }

    /// When the next extra part may go.
    pub fn extra_at(&self) -> Time {
        self.sending.ready_at(0)
    }
}
