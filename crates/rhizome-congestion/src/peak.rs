//! The best throughput of the last few seconds, as in BBR's max filter.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;

/// How long a confirmation holds, and how long cuts can be undone. It spans the pause between blocks.
pub(super) const LAPSE: Duration = Duration::from_secs(3);

/// The rates of the last [`LAPSE`] that no later one has exceeded, and their times. Oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Peak(VecDeque<(Time, f64)>);

impl Peak {
    pub fn record(&mut self, now: Time, rate: f64) {
        self.0.retain(|&(at, earlier)| earlier > rate && now - at <= LAPSE);
        self.0.push_back((now, rate));
    }

    /// In bit/s, as of the last record.
    pub fn rate(&self) -> f64 {
        self.0.front().map_or(0.0, |&(_, rate)| rate)
    }
}
