//! What other members have said of the heights that a sole producer's headers exclude.

use std::time::Duration;

use rhizome_link::Time;

use crate::names::Height;
use crate::spans::{Span, Spans};

/// How long a full table waits for a quorum's answers before it reports excluded heights as a gap.
const WAIT: Duration = Duration::from_secs(5);

/// What the answers of a quorum show.
pub(crate) struct Testimony {
    /// The answers are fresh until then.
    pub until: Time,
    /// The highest height at or above which they hold a block.
    pub newest: Height,
    /// The heights at which they have had blocks.
    pub used: Vec<Span>,
}

/// What to make of an exclusion when its heights are to be closed.
pub(super) enum Verdict {
    Believe,
    Wait,
    Doubt,
}

#[derive(Default)]
pub(super) struct Exclusions {
    used: Spans,
    fresh_until: Option<Time>,
    /// A quorum that had got this far have answered.
    checked: Height,
    waits_since: Option<Time>,
}

impl Exclusions {
    pub fn record(&mut self, Testimony { until, newest, used }: Testimony) {
        self.used.extend(used);
        (self.fresh_until, self.waits_since) = (Some(until), None);
        self.checked = self.checked.max(newest);
    }

    /// The highest height up to this one at which other members have had a block, or 0.
    pub fn last_used(&self, up_to: Height) -> Height {
        self.used.highest_up_to(up_to).unwrap_or(Height::ZERO)
    }

    /// Judges what the header at this height excludes.
    pub fn judge(&mut self, now: Time, height: Height, is_full: bool) -> Verdict {
        if height <= self.checked || Some(now) < self.fresh_until {
            Verdict::Believe
        } else if !is_full || now - *self.waits_since.get_or_insert(now) < WAIT {
            Verdict::Wait
        } else {
            Verdict::Doubt
        }
    }
}
