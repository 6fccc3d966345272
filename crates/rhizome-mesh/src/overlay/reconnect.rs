//! Getting back neighbours that timed out, or that we had before a restart.
//!
//! Both sides of a partition soon fill their slots from their own side, and would then never meet
//! again. So lost neighbours are probed for minutes, as Serf does to heal partitions. One that
//! answers is dialled if there is room. A random one is dialled even if there is none, which
//! restores the links that held the graph together.
//!
//! Invariant: an echo leads to one dial at most, because it takes the peer off the list.

use std::time::Duration;

use rhizome_link::{PeerId, Time};

use super::neighbours::{MAX_NEIGHBOURS, Neighbours};
use super::pool::Pool;
use super::signals::{Beacon, DialReason};

/// How long lost neighbours have to answer before a survey starts. After our own pause or restart
/// they all do, and the graph stays as it was.
pub(super) const HEAD_START: Duration = Duration::from_millis(250);
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const GIVE_UP_AFTER: Duration = Duration::from_secs(600);
const CAPACITY: usize = 2 * MAX_NEIGHBOURS;

pub(super) struct Reconnect {
    /// Oldest first.
    lost: Vec<Lost>,
    next_probe: Time,
}

struct Lost {
    peer: PeerId,
    /// Whether it was a random outbound neighbour.
    random: bool,
    since: Time,
}

impl Reconnect {
    /// Starts with the neighbours from before a restart.
    pub fn new(now: Time, remembered: impl Iterator<Item = PeerId>) -> Reconnect {
        let lost = remembered.take(CAPACITY).map(|peer| Lost { peer, random: false, since: now });
        Reconnect { lost: lost.collect(), next_probe: now }
    }

    /// Takes the first `count` remembered neighbours for random ones, since those are stored first.
    pub fn assume_random(&mut self, count: usize) {
        for (at, lost) in self.lost.iter_mut().enumerate() {
            lost.random = at < count;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lost.is_empty()
    }

    /// A full list gives up its oldest entry that is not random.
    pub fn add(&mut self, now: Time, peer: PeerId, random: bool) {
        if self.lost.len() == CAPACITY {
            self.lost.remove(self.lost.iter().position(|it| !it.random).unwrap_or(0));
        }
        self.lost.push(Lost { peer, random, since: now });
        self.next_probe = now;
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.remove(peer);
    }

    /// Says whether to dial a peer that has answered a probe.
    pub fn handle_echo(
        &mut self,
        now: Time,
        peer: PeerId,
        beacon: Beacon,
        neighbours: &Neighbours,
        pool: &mut Pool,
    ) -> Option<DialReason> {
        let random = self.remove(peer).filter(|_| pool.is_eligible(peer))?.random;
        if random && neighbours.missing_random() > 0 {
            Some(DialReason::Random)
        } else if random && pool.may_evict_for(now, peer) {
            // Dialling it evicts the neighbour that replaced it. That is rate limited, or a peer
            // that comes and goes could keep causing evictions.
            pool.record_eviction_for(now, peer);
            Some(DialReason::Random)
        } else if beacon.has_vacancy && neighbours.committed() < neighbours.slots() {
            Some(DialReason::Vacancy)
        } else {
            None
        }
    }

    /// The peers to probe now.
    pub fn poll_probes(&mut self, now: Time) -> Vec<PeerId> {
        if now < self.next_probe {
            return Vec::new();
        }
        self.lost.retain(|lost| now - lost.since < GIVE_UP_AFTER);
        self.next_probe = match self.lost.last() {
            None => Time::MAX,
            Some(newest) if now - newest.since < HEAD_START => now + HEAD_START / 2,
            Some(_) => now + PROBE_INTERVAL,
        };
        self.lost.iter().map(|lost| lost.peer).collect()
    }

    pub fn poll_timeout(&self) -> Time {
        self.next_probe
    }

    fn remove(&mut self, peer: PeerId) -> Option<Lost> {
        let at = self.lost.iter().position(|lost| lost.peer == peer)?;
        Some(self.lost.remove(at))
    }
}

#[cfg(test)]
mod tests {
    use super::super::fixtures::{at_ms, neighbours, pool};
    use super::super::neighbours::Role;
    use super::*;

    #[test]
    fn a_full_node_takes_back_only_a_random_neighbour_and_not_twice_in_a_row() {
        let full = neighbours(&[(Role::RandomOutbound, 1), (Role::NearOutbound, 11)]);
        let (mut reconnect, mut pool) = (Reconnect::new(Time::ZERO, [].into_iter()), pool(30));
        let mut returns = |random| {
            let beacon = Beacon { has_vacancy: true, ..Beacon::default() };
            reconnect.add(at_ms(0), PeerId(20), random);
            reconnect.handle_echo(at_ms(1), PeerId(20), beacon, &full, &mut pool)
        };
        assert_eq!(returns(false), None);
        assert_eq!(returns(true), Some(DialReason::Random));
        assert_eq!(returns(true), None);
    }

    #[test]
    fn a_full_list_keeps_its_random_neighbours_until_it_gives_up() {
        let mut reconnect = Reconnect::new(Time::ZERO, [PeerId(0), PeerId(1)].into_iter());
        reconnect.assume_random(1);
        (2..100).for_each(|peer| reconnect.add(Time::ZERO, PeerId(peer), false));
        let probed = reconnect.poll_probes(Time::ZERO);
        assert!(probed.len() == CAPACITY && probed[0] == PeerId(0) && !probed.contains(&PeerId(1)));
        assert_eq!(reconnect.poll_probes(Time::ZERO + GIVE_UP_AFTER), []);
        assert_eq!(reconnect.poll_timeout(), Time::MAX);
    }
}
