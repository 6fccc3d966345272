//! Getting back neighbours that timed out, or that we had before a restart.
//!
//! Both sides of a partition soon fill their slots from their own side, and would then never meet
//! again. So lost neighbours are probed for minutes, as Serf does to heal partitions. One that
//! answers is dialled if it would get a slot, as the random links that held the graph together do.
//!
//! Invariant: an echo leads to one dial at most, because it takes the peer off the list.

use std::time::Duration;

use rhizome_link::{PeerId, Time};

use super::neighbours::MAX_NEIGHBOURS;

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
    since: Time,
}

impl Reconnect {
    /// Starts with the neighbours from before a restart.
    pub fn new(now: Time, remembered: impl Iterator<Item = PeerId>) -> Reconnect {
        let lost = remembered.take(CAPACITY).map(|peer| Lost { peer, since: now });
        Reconnect { lost: lost.collect(), next_probe: now }
    }

    pub fn contains(&self, peer: PeerId) -> bool {
        self.lost.iter().any(|lost| lost.peer == peer)
    }

    pub fn is_empty(&self) -> bool {
        self.lost.is_empty()
    }

    /// A full list gives up the peer with the highest `lot`.
    pub fn add(&mut self, now: Time, peer: PeerId, lot: impl Fn(PeerId) -> f32) {
        if self.lost.len() == CAPACITY {
            let peers = self.lost.iter().map(|lost| lost.peer);
            let worst = peers.max_by(|&a, &b| lot(a).total_cmp(&lot(b)));
            self.lost.retain(|lost| Some(lost.peer) != worst);
        }
        self.lost.push(Lost { peer, since: now });
        self.next_probe = now;
    }

    /// Takes a peer off the list. Returns whether it was on it.
    pub fn forget(&mut self, peer: PeerId) -> bool {
        self.lost.extract_if(.., |lost| lost.peer == peer).count() > 0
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_list_keeps_its_random_neighbours_until_it_gives_up() {
        let mut reconnect = Reconnect::new(Time::ZERO, [PeerId(0), PeerId(1)].into_iter());
        let lot = |peer: PeerId| if peer.0 == 1 { 1.0 } else { peer.0 as f32 / 100.0 };
        (2..100).for_each(|peer| reconnect.add(Time::ZERO, PeerId(peer), lot));
        let probed = reconnect.poll_probes(Time::ZERO);
        assert!(probed.len() == CAPACITY && probed[0] == PeerId(0) && !probed.contains(&PeerId(1)));
        assert_eq!(reconnect.poll_probes(Time::ZERO + GIVE_UP_AFTER), []);
        assert_eq!(reconnect.poll_timeout(), Time::MAX);
    }
}
