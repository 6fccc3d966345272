//! The loss and the round trip on the way to one member, and how many parts those call for.

use std::time::Duration;

use rhizome_link::datagrams_for;

use super::inbound::RECEIPT_DELAY;
use super::packet::Tally;

/// The accepted chance that a round of parts is not enough, so that the vote waits for a repair. That takes
/// 5 copies at 30 % loss.
const RESIDUAL_LOSS: f64 = 0.003;
/// How many parts the measured loss remembers.
const MEMORY: f32 = 512.0;
/// What the loss on the node's links is worth as a guess at this way's, in parts.
const PRIOR_PARTS: f32 = 32.0;
/// Allowed for the ticks and timers of both ends.
const SLACK: Duration = Duration::from_millis(15);
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Gauge {
    /// The receiver's last word in this session.
    tally: Tally,
    sent: f32,
    lost: f32,
    /// The next tally counts the parts that were sent into an outage.
    spans_outage: bool,
    round_trip: Option<Duration>,
}

impl Gauge {
    pub fn begin_session(&mut self) {
        self.tally = Tally::default();
    }

    /// Leaves an outage out of the loss, which would otherwise multiply the backlog.
    pub fn skip_outage(&mut self) {
        self.spans_outage = true;
    }

    pub fn record_tally(&mut self, tally: Tally) {
        if std::mem::take(&mut self.spans_outage) {
            self.tally = tally;
            return;
        }
        let sent = tally.sent.wrapping_sub(self.tally.sent) as f32;
        let arrived = tally.arrived.wrapping_sub(self.tally.arrived) as f32;
        let (sent, lost) = (self.sent + sent, (self.lost + sent - arrived).max(0.0));
        let kept = MEMORY / sent.max(MEMORY);
        (self.tally, self.sent, self.lost) = (tally, sent * kept, lost * kept);
    }

    pub fn record_round_trip(&mut self, sample: Duration) {
        let sample = sample.min(LONGEST_ROUND_TRIP);
        self.round_trip = Some((self.round_trip.unwrap_or(sample) * 3 + sample) / 4);
    }

    /// The loss, drawn towards `prior` while few parts have been sent.
    pub fn loss(&self, prior: f32) -> f32 {
        let weight = PRIOR_PARTS * (1.0 - self.sent / MEMORY);
        (self.lost + prior * weight) / (self.sent + weight)
    }

    /// How long after a part its receipt is overdue.
    pub fn patience(&self) -> Duration {
        self.round_trip.unwrap_or_default() * 9 / 8 + RECEIPT_DELAY + SLACK
    }
}

/// How many parts a round has that must bring `needed`.
pub fn parts_for(needed: usize, loss: f32) -> usize {
    datagrams_for(needed, loss, RESIDUAL_LOSS)
}
