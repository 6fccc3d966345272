//! Measuring the delay to each producer, by probing it directly.
//!
//! What neighbours say of their delay from a producer cannot be verified, and this can. The estimate
//! is a minimum filter over round trips, as in NTP's clock filter (RFC 5905, section 10), because
//! queues only ever add to one.
//!
//! Invariant: all honest members together send a producer at most 2,500 probes a second.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rhizome_link::{PeerId, Time};

use super::survey::RETRY_AT;

/// The time between one node's probes is this times the number of members, which makes 2,500 a
/// second in all.
const INTERVAL_PER_MEMBER: Duration = Duration::from_micros(400);
/// After this many echoes the estimate is settled.
const SETTLED_AFTER: u8 = 3;
/// Once the estimate is settled, probes are this many times rarer.
const SETTLED_SLOWDOWN: u32 = 50;
/// One echo raises a settled estimate by this much at most, so it follows a new path but no queue.
const MAX_RISE: Duration = Duration::from_millis(10);
const MAX_PRODUCERS: usize = 32;

#[derive(Default)]
pub(super) struct Ranging {
    /// Oldest first.
    ranges: Vec<Range>,
}

struct Range {
    producer: PeerId,
    rtt: Option<Duration>,
    echoes: u8,
    next_probe: Time,
}

impl Ranging {
    /// Half the round trip, if the producer has answered.
    pub fn delay(&self, producer: PeerId) -> Option<Duration> {
        Some(self.ranges.iter().find(|range| range.producer == producer)?.rtt? / 2)
    }

    /// Whether to probe this producer now. The first call for it starts the measurement.
    pub fn poll_probe(
        &mut self,
        now: Time,
        producer: PeerId,
        members: usize,
        rng: &mut StdRng,
    ) -> bool {
        let interval = (INTERVAL_PER_MEMBER * members as u32).max(RETRY_AT);
        if self.get_mut(producer).is_none() {
            if self.ranges.len() == MAX_PRODUCERS {
                self.ranges.remove(0);
            }
            // A random phase, so that the members do not all probe at once.
            let next_probe = now + interval.mul_f32(rng.random());
            self.ranges.push(Range { producer, rtt: None, echoes: 0, next_probe });
        }
        let Some(range) = self.get_mut(producer).filter(|range| now >= range.next_probe) else {
            return false;
        };
        let slowdown = if range.echoes < SETTLED_AFTER { 1 } else { SETTLED_SLOWDOWN };
        range.next_probe = now + interval * slowdown;
        true
    }

    pub fn handle_echo(&mut self, peer: PeerId, rtt: Duration) {
        if let Some(range) = self.get_mut(peer) {
            let rise = if range.echoes < SETTLED_AFTER { Duration::ZERO } else { MAX_RISE };
            range.rtt = Some(range.rtt.map_or(rtt, |old| rtt.min(old + rise)));
            range.echoes = range.echoes.saturating_add(1);
        }
    }

    fn get_mut(&mut self, producer: PeerId) -> Option<&mut Range> {
        self.ranges.iter_mut().find(|range| range.producer == producer)
    }
}

#[cfg(test)]
mod tests {
    use super::super::fixtures::{at_ms, ms, rng};
    use super::*;

    const PRODUCER: PeerId = PeerId(0);

    #[test]
    fn the_estimate_falls_at_once_and_rises_slowly() {
        let mut ranging = Ranging::default();
        ranging.poll_probe(Time::ZERO, PRODUCER, 10, &mut rng());
        for (rtt, delay) in [(100, 50), (80, 40), (500, 40), (500, 45), (500, 50), (60, 30)] {
            ranging.handle_echo(PRODUCER, ms(rtt));
            assert_eq!(ranging.delay(PRODUCER), Some(ms(delay)));
        }
    }

    #[test]
    fn a_large_roster_does_not_flood_a_silent_producer() {
        let (mut ranging, mut rng, members) = (Ranging::default(), rng(), 5000);
        let due =
            (0..10_000).filter(|&ms| ranging.poll_probe(at_ms(ms), PRODUCER, members, &mut rng));
        assert_eq!(due.count() * members / 10, 2500);
    }
}
