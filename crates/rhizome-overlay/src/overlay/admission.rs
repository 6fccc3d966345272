//! Whether a link gets a slot, and which neighbour it displaces.
//!
//! Slots do not go to whoever comes first, because a hostile member can dial everyone and always
//! has room. Every pair has a [`Price`] that both ends work out alike and neither can lower, and a
//! cheaper link displaces a dearer one. The graph so settles into a stable matching (Gale and
//! Shapley, 1962), in which dialling everyone earns little more than one's share of the stake.
//!
//! As in Bitcoin Core's eviction of inbound peers, a few neighbours are protected first:
//!
//! - Those with the lowest lots, however far away. These are the graph's random links. Stake counts
//!   in all but [`SEAT_SLOTS`] of them. Without those, the rich and the poor would each link only
//!   with their like.
//! - [`NEEDY_SLOTS`] that say that they have few others, like HyParView's high-priority requests
//!   (Leitão et al., DSN 2007). Anyone can say so, and liars gain those slots and no more. A
//!   producer has the same claim, so that it gets the links that it chooses.

use std::time::Duration;

use rhizome_link::PeerId;

/// How many slots a claim of need can win or keep.
pub(super) const NEEDY_SLOTS: usize = 2;
/// How many of the random slots go by lot whatever the stake, if that is no more than half.
const SEAT_SLOTS: usize = 2;
/// A link displaces only one that costs this many times as much, as it would at twice the distance.
/// Round trips are not exact, and a change of neighbours disturbs the trees.
const MARGIN: f32 = 8.0;
/// What a hop takes at no distance, in milliseconds. Below this, being nearer is worth little.
const HOP_MS: f32 = 10.0;

/// What a link to one peer is ranked by. Lower is better.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Price {
    /// A hash of the two keys, spread evenly between 0 and 1.
    pub lot: f32,
    /// The peer's stake, as a multiple of the mean. The pair's price is divided by both stakes, but a node's own
    /// changes no order among its links, and is left out.
    pub stake: f32,
    /// The least round trip that has been measured.
    pub rtt: Duration,
}

impl Price {
    /// Distance counts most. The lot keeps the nodes of one city from linking only with each other.
    pub fn cost(self) -> f32 {
        self.staked_lot() * (self.rtt.as_secs_f32() * 1e3 + HOP_MS).powi(3)
    }

    /// The chance that this is below a small bar is in proportion to the stake, however many seats share that.
    fn staked_lot(self) -> f32 {
        self.lot / self.stake
    }

    /// The better of the two lots by which a random slot can be won.
    pub fn best_lot(self) -> f32 {
        self.lot.min(self.staked_lot())
    }
}

/// A link that has a slot or wants one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bid {
    pub peer: PeerId,
    pub price: Price,
    pub is_needy: bool,
}

/// The one of the `held` links that a newcomer displaces, if any. `random` slots go by lot alone.
pub(super) fn displaced(held: &[Bid], newcomer: Bid, random: usize) -> Option<PeerId> {
    let mut open = without_random(held, newcomer, random);
    let wins_by_lot = open.iter().all(|bid| bid.peer != newcomer.peer);
    open.retain(|bid| bid.peer != newcomer.peer);
    open.sort_by(|a, b| b.price.cost().total_cmp(&a.price.cost()));

    let spared = open.iter().take(NEEDY_SLOTS).take_while(|bid| bid.is_needy).count();
    let dearest = open.get(spared).or(open.first().filter(|_| wins_by_lot))?;
    let wins_by_need = newcomer.is_needy && spared < NEEDY_SLOTS;
    let wins_by_cost = newcomer.price.cost() * MARGIN < dearest.price.cost();
    (wins_by_lot || wins_by_need || wins_by_cost).then_some(dearest.peer)
}

/// The links, of the `held` ones and a newcomer's, that get none of the `random` slots.
pub(super) fn without_random(held: &[Bid], newcomer: Bid, random: usize) -> Vec<Bid> {
    let random = random.min(held.len());
    let by_seat = SEAT_SLOTS.min(random / 2);
    let mut bids = [held, &[newcomer]].concat();
    bids.sort_by(|a, b| a.price.lot.total_cmp(&b.price.lot));
    bids[by_seat..].sort_by(|a, b| a.price.staked_lot().total_cmp(&b.price.staked_lot()));
    bids.split_off(random)
}

#[cfg(test)]
mod tests {
    use super::super::fixtures::ms;
    use super::*;

    fn bid(peer: u32, lot: f32, rtt_ms: u64) -> Bid {
        Bid {
            peer: PeerId(peer),
            price: Price { lot, stake: 1.0, rtt: ms(rtt_ms) },
            is_needy: false,
        }
    }

    /// Peers 0 and 1 are far and have the lowest lots. Of the rest, the highest is the dearest.
    fn held() -> Vec<Bid> {
        let near = (2..12).map(|peer| bid(peer, 0.5, 10 * u64::from(peer)));
        [bid(0, 0.01, 900), bid(1, 0.02, 800)].into_iter().chain(near).collect()
    }

    #[test]
    fn only_a_much_cheaper_link_displaces_the_dearest_and_a_low_lot_protects() {
        assert_eq!(displaced(&held(), bid(20, 0.5, 40), 2), Some(PeerId(11)));
        assert_eq!(displaced(&held(), bid(20, 0.5, 70), 2), None);
        assert_eq!(displaced(&held(), bid(20, 0.03, 70), 2), Some(PeerId(11)));
        assert_eq!(displaced(&held(), bid(20, 0.5, 40), 0), Some(PeerId(1)));
    }

    #[test]
    fn a_lower_lot_wins_a_random_slot_from_any_distance() {
        assert_eq!(displaced(&held(), bid(20, 0.015, 2000), 2), Some(PeerId(1)));
        assert_eq!(displaced(&held(), bid(20, 0.025, 2000), 2), None);
    }

    #[test]
    fn claims_of_need_win_and_keep_two_slots_and_no_more() {
        let (mut held, plea) = (held(), |peer| Bid { is_needy: true, ..bid(peer, 0.9, 500) });
        for (peer, victim) in [(20, 11), (21, 10)] {
            assert_eq!(displaced(&held, plea(peer), 2), Some(PeerId(victim)));
            held[victim as usize] = plea(peer);
        }
        assert_eq!(displaced(&held, plea(22), 2), None);
        held.iter_mut().for_each(|bid| bid.is_needy = true);
        assert_eq!(displaced(&held, bid(22, 0.5, 10), 2), Some(PeerId(9)));
    }
}
