//! Finds out that another process runs with this node's key.
//!
//! Each process draws an id, and gives every new neighbour a *card*: its id and the ids of other processes that it
//! has heard of, under a MAC that only holders of the key can make. A neighbour that gets a card with a new
//! id shows the peer's previous card in return. A card of another process that names this one proves that both
//! have run at once, since this one had started by then and still runs.
//!
//! Invariant: neither a restart, nor a change of address, nor a lying neighbour gives a sighting. No clocks are compared.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zeroize::Zeroizing;

use crate::cipher::{constant_time_eq, mac};
use crate::{PeerId, Time};

const ID_LEN: usize = 8;
const MAC_LEN: usize = 16;
/// How many other processes a card names.
const NAMED: usize = 4;
/// How many are remembered, so that a neighbour cannot push a twin off the card with a few old cards.
const MAX_OTHERS: usize = 64;
/// How many ticks in a row a card is sent. At 30 % loss each way, one is answered 98 % of the time.
const SENDS: u8 = 6;
/// How long a neighbour keeps the card of a process that it has no link with.
const KEPT_FOR: Duration = Duration::from_secs(30);

type Id = [u8; ID_LEN];
/// The id, a serial number, the other ids, and the MAC.
pub(crate) type Card = [u8; ID_LEN * (2 + NAMED) + MAC_LEN];

pub(crate) struct Twins {
    key: Zeroizing<[u8; 32]>,
    id: Id,
    serial: u64,
    /// Other processes with this key, newest first, each with the highest serial number seen.
    others: VecDeque<(Id, u64)>,
    peers: BTreeMap<PeerId, Held>,
}

/// What is kept for a peer that has, or lately had, a link.
struct Held {
    current: Option<Card>,
    /// The card of the peer's process before the current one, and when that lost its link.
    previous: Option<(Card, Time)>,
    linked_at: Time,
    sends_left: u8,
}

impl Twins {
    pub fn new(key: &[u8; 32], id: Id) -> Twins {
        Twins { key: (*key).into(), id, serial: 0, others: VecDeque::new(), peers: BTreeMap::new() }
    }

    pub fn handle_up(&mut self, now: Time, peer: PeerId) {
        let new = Held { current: None, previous: None, linked_at: now, sends_left: 0 };
        self.peers.entry(peer).or_insert(new).sends_left = SENDS;
    }

    /// Call this on each tick for each link. Gives this process's card, if the peer should get it now.
    pub fn poll_card(&mut self, now: Time, peer: PeerId) -> Option<Card> {
        let held = self.peers.get_mut(&peer)?;
        held.linked_at = now;
        held.sends_left = held.sends_left.checked_sub(1)?;
        self.serial += 1;
        let mut card: Card = [0; _];
        let (body, tag) = card.split_last_chunk_mut::<MAC_LEN>()?;
        let others = self.others.iter().map(|&(id, _)| id);
        let fields = [self.id, self.serial.to_le_bytes()].into_iter().chain(others);
        for (place, field) in body.as_chunks_mut().0.iter_mut().zip(fields) {
            *place = field;
        }
        *tag = mac(&self.key, &[body]);
        Some(card)
    }

    pub fn expire(&mut self, now: Time) {
        self.peers.retain(|_, held| now - held.linked_at < KEPT_FOR);
    }

    /// Keeps a peer's card. Returns that of the peer's previous process, to be shown to it.
    pub fn handle_card(&mut self, now: Time, peer: PeerId, card: Card) -> Option<Card> {
        let held = self.peers.get_mut(&peer)?;
        if let Some(old) = held.current.replace(card).filter(|old| old[..ID_LEN] != card[..ID_LEN])
        {
            held.previous = Some((old, now));
        }
        held.previous.filter(|&(_, since)| now - since < KEPT_FOR).map(|(card, _)| card)
    }

    /// Takes a card that a neighbour shows. True if it is a new proof that a twin runs.
    pub fn handle_shown(&mut self, card: &Card) -> bool {
        let (body, tag) = card.split_at(card.len() - MAC_LEN);
        let [id, serial, named @ ..] = body.as_chunks::<ID_LEN>().0 else { return false };
        if *id == self.id || !constant_time_eq(&mac::<MAC_LEN>(&self.key, &[body]), tag) {
            return false;
        }
        let serial = u64::from_le_bytes(*serial);
        match self.others.iter_mut().find(|(other, _)| other == id) {
            Some((_, newest)) if *newest >= serial => return false,
            Some((_, newest)) => *newest = serial,
            None => {
                self.others.truncate(MAX_OTHERS - 1);
                self.others.push_front((*id, serial));
                for held in self.peers.values_mut() {
                    held.sends_left = SENDS;
                }
            }
        }
        named.contains(&self.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn card(process: &mut Twins) -> Card {
        process.handle_up(Time::ZERO, PeerId(0));
        process.poll_card(Time::ZERO, PeerId(0)).unwrap()
    }

    #[test]
    fn a_lying_neighbour_can_neither_forge_a_sighting_nor_repeat_one() {
        let [mut first, mut second] = [1, 2].map(|id| Twins::new(&[7; 32], [id; _]));
        let of_first = card(&mut first);
        assert!(!first.handle_shown(&of_first), "its own card");
        assert!(!second.handle_shown(&of_first), "the first may have ended");

        let proof = card(&mut second);
        for at in 0..proof.len() {
            let mut altered = proof;
            altered[at] ^= 1;
            assert!(!first.handle_shown(&altered), "byte {at}");
        }
        assert_eq!([(); 2].map(|()| first.handle_shown(&proof)), [true, false]);
        assert!(!Twins::new(&[7; 32], [3; _]).handle_shown(&proof), "a later process");
    }
}
