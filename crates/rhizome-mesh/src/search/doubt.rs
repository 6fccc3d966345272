//! Telling those who have asked for a block that silence does not show its absence.
//!
//! A node that lacks a block says nothing. So one that cannot tell must speak: its *doubt* goes back the way that the
//! query came, as an offer does.

use rhizome_link::Time;
use rhizome_multicast::time::REPEAT_EVERY;

use super::wait::KEPT_FOR;

const REPEATS: u32 = 3;

#[derive(Default)]
pub(super) struct Doubt {
    raised_at: Option<Time>,
    sent: u32,
}

impl Doubt {
    /// Has the doubt sent, unless it has been for this flood. It comes back from every neighbour.
    pub fn raise(&mut self, now: Time) {
        if self.raised_at.is_none_or(|at| now - at >= KEPT_FOR) {
            *self = Doubt { raised_at: Some(now), sent: 0 };
        }
    }

    /// Whether a copy is to be sent now.
    pub fn poll(&mut self, now: Time) -> bool {
        let is_due = self.sent < REPEATS
            && self.raised_at.is_some_and(|at| now >= at + REPEAT_EVERY * self.sent);
        self.sent += u32::from(is_due);
        is_due
    }
}
