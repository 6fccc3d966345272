//! When a client asks its node whether it is ready and for the blocks that it lacks, and which answers are news.

use std::time::Duration;

use rhizome_link::Time;

use crate::record::Fact;

/// Answers change with the node's steps, which are followed this closely...
const AFTER_STEPS: Duration = Duration::from_millis(2);
/// ...and with time alone.
const AT_REST: Duration = Duration::from_millis(50);

pub(super) struct Probe {
    is_on: bool,
    due: Time,
    last: Option<Fact>,
}

impl Probe {
    pub fn new(is_on: bool) -> Self {
        Self { is_on, due: Time::ZERO, last: None }
    }

    /// The node starts or resumes, and is asked before it has read a datagram.
    pub fn reopen(&mut self, now: Time) {
        (self.due, self.last) = (now, None);
    }

    pub fn due(&self) -> Time {
        if self.is_on { self.due } else { Time::MAX }
    }

    /// Whether to ask after a step of the node's.
    pub fn follows_step(&self, now: Time) -> bool {
        self.due() <= now + (AT_REST - AFTER_STEPS)
    }

    /// Gives the answers back if they have changed.
    pub fn take(&mut self, now: Time, answers: Fact) -> Option<Fact> {
        self.due = now + AT_REST;
        (self.last.as_ref() != Some(&answers)).then(|| self.last.insert(answers).clone())
    }

    /// Whether the client still waits for the node to be ready.
    pub fn waits(&self) -> bool {
        self.is_on && !matches!(self.last, Some(Fact::Probed { not_ready: None, .. }))
    }
}
