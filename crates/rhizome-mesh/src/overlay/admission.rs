//! Whether a link that has come up gets a slot, and which neighbour is evicted for it.
//!
//! Dials have priorities as in HyParView (Leitão et al., DSN 2007), where a node with few neighbours
//! must be accepted. Here anyone may claim a priority falsely, so, much as in Bitcoin Core:
//!
//! - A peer's dial evicts only a [`Role::NearInbound`] neighbour that has enough others.
//! - Those evictions are rate limited over all peers, and back off exponentially for each.

use std::time::Duration;

use rhizome_link::{Budget, PeerId, Time};

use super::neighbours::{HEALTHY_DEGREE, MAX_RANDOM_OUTBOUND, Neighbour, Neighbours, Role};
use super::pool::{Eligible, Pool};
use super::signals::{Beacon, DialReason};

/// The most neighbours that may have drawn this node at random. It is twice the most that a node
/// draws, so that an honest draw is seldom refused.
const MAX_RANDOM_INBOUND: usize = 2 * MAX_RANDOM_OUTBOUND;

/// A slot for a new link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Admitted {
    pub role: Role,
    /// The neighbour that must be dropped first.
    pub evict: Option<PeerId>,
}

pub(super) struct Admission {
    evictions: Budget,
}

impl Admission {
    pub fn new() -> Admission {
        Admission { evictions: Budget::new(Duration::from_secs(1), 3) }
    }

    /// Decides on a peer that we dialled to fill `role`.
    pub fn outbound(
        role: Role,
        needs_route: bool,
        neighbours: &Neighbours,
        beacon_of: impl Fn(PeerId) -> Beacon,
    ) -> Option<Admitted> {
        let random = role == Role::RandomOutbound;
        let evict = if random && neighbours.random_slots_are_filled() {
            // A lost random neighbour is back, so the one that replaced it goes.
            neighbours.in_role(role).next_back().map(|newest| newest.peer)
        } else if neighbours.degree() < neighbours.slots() {
            None
        } else if random || needs_route {
            // Reasons to keep a neighbour, strongest first. Utility decides among equals.
            let protection = |neighbour: &Neighbour| {
                let beacon = beacon_of(neighbour.peer);
                let may_give_us_a_route = needs_route && !beacon.needs_route;
                (may_give_us_a_route, neighbour.role == Role::RandomInbound, !can_spare_us(beacon))
            };
            let others = || neighbours.iter().filter(|it| it.role != Role::RandomOutbound);
            let least = others().map(protection).min()?;
            Some(least_useful(others().filter(|it| protection(it) == least))?)
        } else {
            return None;
        };
        Some(Admitted { role, evict })
    }

    /// Decides on a peer that dialled us.
    pub fn inbound(
        &mut self,
        now: Time,
        dialler: Eligible,
        reason: DialReason,
        neighbours: &Neighbours,
        pool: &mut Pool,
        beacon_of: impl Fn(PeerId) -> Beacon,
    ) -> Option<Admitted> {
        let role = match reason {
            DialReason::Urgent => Role::NearInbound,
            DialReason::Random if dialler.may_draw_us => Role::RandomInbound,
            DialReason::Random | DialReason::Vacancy => {
                let admitted = Admitted { role: Role::NearInbound, evict: None };
                return neighbours.has_vacancy().then_some(admitted);
            }
        };
        if role == Role::RandomInbound && neighbours.in_role(role).count() >= MAX_RANDOM_INBOUND {
            return None;
        }
        if neighbours.has_room() {
            return Some(Admitted { role, evict: None });
        }
        let candidates = neighbours.in_role(Role::NearInbound);
        let victim = least_useful(candidates.filter(|it| can_spare_us(beacon_of(it.peer))))?;
        if !pool.may_evict_for(now, dialler.peer) || !self.evictions.take(now) {
            return None;
        }
        pool.record_eviction_for(now, dialler.peer);
        Some(Admitted { role, evict: Some(victim) })
    }
}

fn can_spare_us(beacon: Beacon) -> bool {
    usize::from(beacon.degree) > HEALTHY_DEGREE
}

/// Among equals the oldest, which has had the most time to become useful.
fn least_useful<'a>(neighbours: impl Iterator<Item = &'a Neighbour>) -> Option<PeerId> {
    let least =
        neighbours.min_by(|a, b| a.utility.total_cmp(&b.utility).then(a.since.cmp(&b.since)));
    least.map(|neighbour| neighbour.peer)
}

#[cfg(test)]
mod tests {
    use super::super::fixtures::{at_ms, neighbours, pool};
    use super::super::pool::Leniency;
    use super::*;

    /// Peers 2 to 13, of which 10 to 13 are near inbound.
    fn full() -> Neighbours {
        use Role::*;
        neighbours(&[(RandomOutbound, 1), (NearOutbound, 5), (RandomInbound, 2), (NearInbound, 4)])
    }

    fn degree(degree: u8) -> impl Fn(PeerId) -> Beacon {
        move |_| Beacon { degree, ..Beacon::default() }
    }

    #[test]
    fn a_dial_evicts_only_with_priority_within_the_limits_and_where_it_does_no_harm() {
        let (mut admission, mut pool, mut neighbours) = (Admission::new(), pool(30), full());
        neighbours.set_utility(PeerId(10), 1.0);
        let mut evicted = |peer, reason, their_degree| {
            let now = at_ms(0);
            let dialler = pool.acceptable(now, PeerId(peer), Leniency::default()).unwrap();
            admission
                .inbound(now, dialler, reason, &neighbours, &mut pool, degree(their_degree))?
                .evict
        };
        assert_eq!(evicted(20, DialReason::Vacancy, 12), None);
        assert_eq!(evicted(20, DialReason::Urgent, 10), None, "it would need an eviction itself");
        assert_eq!(evicted(20, DialReason::Urgent, 11), Some(PeerId(11)));
        assert_eq!(evicted(20, DialReason::Urgent, 11), None, "this peer must back off");
        assert!(evicted(21, DialReason::Random, 11).is_some());
        assert!(evicted(22, DialReason::Urgent, 11).is_some());
        assert_eq!(evicted(23, DialReason::Urgent, 11), None, "the limit for all peers");
    }

    #[test]
    fn a_node_that_needs_a_route_gives_up_a_neighbour_that_has_none() {
        let beacon_of = |peer| Beacon { needs_route: peer == PeerId(8), ..degree(12)(peer) };
        let decide =
            |needs_route| Admission::outbound(Role::NearOutbound, needs_route, &full(), beacon_of);
        assert_eq!(decide(false), None);
        assert_eq!(decide(true).unwrap().evict, Some(PeerId(8)));
    }

    #[test]
    fn a_returning_random_neighbour_displaces_its_replacement() {
        let admitted = Admission::outbound(Role::RandomOutbound, false, &full(), degree(12));
        assert_eq!(admitted.unwrap().evict, Some(PeerId(2)));
    }
}
