//! Detecting an eclipse: the rest of the mesh receives blocks and this node does not.
//!
//! Neighbours that claim a route and forward nothing look just like a producer that publishes
//! nothing. Only other members can tell the two apart, and a few of those may lie. So a node that
//! receives no blocks polls a random sample of its pool, and if half of them are receiving, it
//! replaces a random neighbour. One honest neighbour is enough: it brings the blocks that expose the
//! others. Bitcoin Core reacts to a stale tip in much the same way, with one more outbound peer.
//!
//! A node whose own line is too slow gets no live block either. It does not poll while useful pieces
//! fill its downlink, since new neighbours would only interrupt its requests.
//!
//! Invariant: while no blocks flow, fewer than half of a sample cannot make a node change anything.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rhizome_link::{PeerId, Time};

use super::signals::Beacon;

/// For this long after a live block, a node's beacon says that it is receiving.
const RECEIVING_FOR: Duration = Duration::from_secs(3);
/// Time for a poll's answers, and for a block that others have just received to arrive here too.
const ROUND: Duration = Duration::from_secs(1);
/// A node polls only once the others' beacons can no longer refer to the last block that it got.
const POLL_AFTER: Duration = RECEIVING_FOR.saturating_add(ROUND);
const SAMPLE: usize = 12;
/// The fewest peers whose word counts, when the pool is too small for a full sample.
const MIN_WITNESSES: usize = 3;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Action {
    Probe(Vec<PeerId>),
    ReplaceRandomNeighbour,
}

pub(super) struct EclipseDetector {
    receiving_until: Time,
    next_round: Time,
    /// The peers polled in this round, and whether each has said that it is receiving.
    polled: Vec<(PeerId, bool)>,
}

impl EclipseDetector {
    pub fn new(now: Time) -> EclipseDetector {
        EclipseDetector {
            receiving_until: Time::ZERO,
            next_round: now + POLL_AFTER,
            polled: Vec::new(),
        }
    }

    pub fn is_receiving(&self, now: Time) -> bool {
        now < self.receiving_until
    }

    pub fn record_block(&mut self, now: Time) {
        self.receiving_until = now + RECEIVING_FOR;
        self.reset(now);
    }

    /// Abandons any poll and starts the wait again.
    pub fn reset(&mut self, now: Time) {
        self.polled.clear();
        self.next_round = now + POLL_AFTER;
    }

    pub fn handle_echo(&mut self, peer: PeerId, beacon: Beacon) {
        if let Some((_, receiving)) = self.polled.iter_mut().find(|polled| polled.0 == peer) {
            *receiving = beacon.receiving;
        }
    }

    /// Ends a round, if one is due. `others` are the members of the pool that are not neighbours.
    pub fn poll_action(
        &mut self,
        now: Time,
        others: impl Iterator<Item = PeerId>,
        rng: &mut StdRng,
    ) -> Option<Action> {
        if now < self.next_round {
            return None;
        }
        self.next_round = now + ROUND;
        let polled = std::mem::take(&mut self.polled);
        let receiving = polled.iter().filter(|polled| polled.1).count();
        if receiving >= polled.len().div_ceil(2).max(MIN_WITNESSES) {
            return Some(Action::ReplaceRandomNeighbour);
        }
        let sample = others.sample(rng, SAMPLE);
        self.polled.extend(sample.iter().map(|&peer| (peer, false)));
        Some(Action::Probe(sample))
    }

    /// When the beacon changes, or the next round is due.
    pub fn poll_timeout(&self, now: Time) -> Time {
        if self.is_receiving(now) { self.receiving_until } else { self.next_round }
    }
}

#[cfg(test)]
mod tests {
    use super::super::fixtures::{at_ms, rng};
    use super::*;

    /// Whether a node with `others` to poll acts on `claims` of them, if it gets a block itself
    /// during the round or does not.
    fn acts(others: u32, claims: usize, gets_block: bool) -> bool {
        let mut detector = EclipseDetector::new(Time::ZERO);
        let poll = |detector: &mut EclipseDetector, ms| {
            detector.poll_action(at_ms(ms), (0..others).map(PeerId), &mut rng())
        };
        assert_eq!(poll(&mut detector, 3999), None);
        let Some(Action::Probe(sample)) = poll(&mut detector, 4000) else { panic!("no poll") };
        // Those who were not asked have no say.
        let unasked = (0..others).map(PeerId).filter(|peer| !sample.contains(peer));
        for peer in sample[..claims].iter().copied().chain(unasked) {
            detector.handle_echo(peer, Beacon { receiving: true, ..Beacon::default() });
        }
        if gets_block {
            detector.record_block(at_ms(4900));
        }
        poll(&mut detector, 5000) == Some(Action::ReplaceRandomNeighbour)
    }

    #[test]
    fn it_takes_half_of_the_sample_and_at_least_three() {
        assert!(acts(100, 6, false) && !acts(100, 5, false));
        assert!(acts(4, 3, false) && !acts(4, 2, false));
    }

    #[test]
    fn a_block_that_arrives_during_the_round_ends_the_suspicion() {
        assert!(!acts(100, 12, true));
    }
}
