//! Which members may link, by a hash of their keys and by their stakes.
//!
//! Hostile members can dial everyone, and sixty of them could fill any node's slots. So a hash of
//! two members' keys decides whether they may link, and attackers reach only their share of any
//! node's pool. Constraining the neighbour set by something that the attacker does not choose is
//! the standard defence against eclipse attacks (Castro et al., "Secure routing for structured
//! peer-to-peer overlay networks", OSDI 2002). The sizes are weighed in `journal/neighbours.md` and
//! `journal/eclipse.md`, and stake in `journal/stake-overlay.md`.
//!
//! Invariant: both ends of a pair compute the same answers from the roster alone.

use std::sync::Arc;

use rhizome_link::PeerId;

use super::neighbours::MAX_NEIGHBOURS;
use crate::roster::{Member, Roster, Standing};

/// How many members are eligible for one node, on average, in a roster larger than this. Stake adds
/// at most as many again.
const POOL_SIZE: f64 = 256.0;
/// The part of its pool that a producer prefers, and keeps to while enough of it answers.
///
/// Any eligible member that moves close enough gets a slot. That costs a relay little, but a
/// producer's neighbours are the first hop of every block. With 2 % hostile members there are
/// 5.1 in a whole pool and 1.3 in this part of it.
const PRODUCER_POOL_SIZE: f32 = 64.0;

/// Whether these two members may link without pins. Both ends get the same answer.
///
/// Every seat has a pool, whatever its stake. Two members that are both above the mean stake are likelier to be in each
/// other's, so that no number of cheap seats can keep them apart.
pub fn eligible(roster: &Roster, a: PeerId, b: PeerId) -> bool {
    [a, b].map(|id| roster.standing(id)) == [Standing::Public; 2]
        && a != b
        && lot(roster, a, b) <= pair_weight(roster, a, b)
}

/// A hash of two members' keys and salts, scaled so that the pairs which may link at any stake are
/// spread from 0 to 1.
pub fn lot(roster: &Roster, a: PeerId, b: PeerId) -> f32 {
    let mut pair = [roster.member(a), roster.member(b)];
    pair.sort_unstable_by_key(|member| member.key.0);
    let (keys, salts) = (pair.map(|member| member.key.0), pair.map(|member| member.salt));
    let hash = if salts == [Member::NO_SALT; 2] {
        blake3::keyed_hash(&roster.network_id(), keys.as_flattened())
    } else {
        blake3::keyed_hash(
            &roster.network_id(),
            &[keys.as_flattened(), salts.as_flattened()].concat(),
        )
    };
    let word = u64::from_le_bytes(std::array::from_fn(|i| hash.as_bytes()[i]));
    (word as f64 / u64::MAX as f64 * (roster.public_len() as f64 / POOL_SIZE).max(1.0)) as f32
}

/// The members that are eligible for a node, each with its lot.
pub(super) fn pool(roster: &Roster, me: PeerId) -> Vec<(PeerId, f32)> {
    if let Some((_, pool)) = roster.drawn.pool.as_ref().filter(|(of, _)| *of == me) {
        return pool.clone();
    }
    let peers = roster.ids().filter(|&peer| eligible(roster, me, peer));
    peers.map(|peer| (peer, lot(roster, me, peer))).collect()
}

impl Roster {
    /// Draws the lots that a node needs when it takes this roster at about this height, which then takes it far less
    /// time. Do not take the roster out of the `Arc` again, except by cloning it.
    #[doc(hidden)]
    pub fn drawn_for(mut self, me: PeerId, height: u64) -> Arc<Roster> {
        self.drawn.wish = Some((self.terms().run_of(height), self.wish(height)));
        self.drawn.pool = Some((me, pool(&self, me)));
        Arc::new(self)
    }
}

/// Whether producers are so few that a node has at most one as a neighbour, on average.
pub(super) fn are_producers_few(roster: &Roster) -> bool {
    roster.producers().len() * MAX_NEIGHBOURS <= roster.public_len()
}

/// Whether a producer prefers each member of its `pool`, which is given with its lot.
///
/// Few producers get the links that they ask for, so they draw by the member's stake alone. They keep enough members to
/// replace all their neighbours, even if one has nearly all the stake. Many producers draw by the pair's weight, or a
/// member with little stake would find nobody to accept it.
pub(super) fn preferred(roster: &Roster, producer: PeerId, pool: &[(PeerId, f32)]) -> Vec<bool> {
    let size = (roster.public_len() as f32).min(POOL_SIZE as f32);
    let is_drawn = |lot: f32| lot * size <= PRODUCER_POOL_SIZE;
    let weighted = Vec::from_iter(pool.iter().map(|&(peer, lot)| {
        if are_producers_few(roster) {
            lot / roster.relative_stake(peer)
        } else {
            lot / pair_weight(roster, producer, peer)
        }
    }));
    let by_seat = pool.iter().filter(|&&(_, lot)| is_drawn(lot)).count();
    let mut lowest = weighted.clone();
    lowest.sort_by(f32::total_cmp);
    lowest.truncate(by_seat.min(2 * MAX_NEIGHBOURS));
    weighted.iter().map(|lot| is_drawn(*lot) || Some(lot) <= lowest.last()).collect()
}

/// The lesser of two members' stakes as a multiple of the mean, and at least 1.
fn pair_weight(roster: &Roster, a: PeerId, b: PeerId) -> f32 {
    roster.relative_stake(a).min(roster.relative_stake(b)).max(1.0)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;
    use crate::{Finality, Identity, Schedule};

    #[test]
    fn lots_that_are_drawn_beforehand_are_the_same_and_stay_with_their_node_term_and_roster() {
        let member = |id: u16| {
            let identity = Identity::from_secret(blake3::hash(&id.to_le_bytes()).into());
            let address = SocketAddr::from(([127, 0, 0, 1], 1 + id));
            match id {
                0 => Member {
                    last_height: Some(9),
                    ..Member::producer(&identity, address, 1280).unwrap()
                },
                1 => Member {
                    first_height: Some(10),
                    ..Member::producer(&identity, address, 1280).unwrap()
                },
                _ => Member::relay(&identity, address),
            }
        };
        for count in [5, 400] {
            let plain =
                Roster::new("test", 1280, 1, Schedule::Any, (0..count).map(member).collect())
                    .unwrap();
            let drawn = plain.clone().drawn_for(PeerId(2), 1);
            for me in [PeerId(2), PeerId(3)] {
                assert_eq!(pool(&drawn, me), pool(&plain, me));
            }
            assert!(count > 5 || plain.wish(9) != plain.wish(10));
            assert_eq!([9, 10].map(|at| drawn.wish(at)), [9, 10].map(|at| plain.wish(at)));
            assert!(Roster::clone(&drawn).with_finality(Finality::Host).wish(1).is_empty());
        }
    }
}
