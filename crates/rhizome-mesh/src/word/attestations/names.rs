//! Which block each witness holds at a height, for open followers that cannot get a block there or refuse one.
//!
//! A follower tells the neighbour that it takes attestations from which heights it wants, and that one asks its own in
//! turn, or the witnesses. A [`SignedName`] has no age, so each node keeps those that it has while anybody wants them.
//!
//! Invariants:
//! - A node passes on only what it has verified.
//! - A member asks each witness about [`ASKED_BY_MEMBER`] heights in a turn, however many strangers want however many.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{Budget, PeerId, Time};
use rhizome_multicast::neighbours::Neighbours;
use rhizome_multicast::slot::Slot;
use rhizome_overlay::{PublicKey, Signatures, WitnessSet};
use rhizome_wire::names::{BlockHash, Height};
use rhizome_wire::wire::{Frame, NameTopic, SignedName};

use super::{Forged, Relay};

const ASK_EVERY: Duration = Duration::from_millis(300);
const ASKED_BY_MEMBER: usize = 4;
const ASKED_BY_FOLLOWER: usize = 8;
/// The most heights that are kept for one neighbour, or for this node.
const MAX_WANTED: usize = 16;
/// A neighbour that has not repeated its wish for this long no longer has it.
const WANTED_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Topic {
    asked_at: Time,
    /// By seat. All are verified.
    names: BTreeMap<u8, SignedName>,
}

pub(super) struct Names {
    /// When each neighbour last wanted each height. This node has no slot.
    wanted: BTreeMap<Option<Slot>, BTreeMap<Height, Time>>,
    topics: BTreeMap<Height, Topic>,
    ask_at: Time,
    checks: Budget,
}

impl Default for Names {
    fn default() -> Names {
        let most = 4 * WitnessSet::SEATS as u32;
        let (wanted, topics, ask_at) = Default::default();
        Names { wanted, topics, ask_at, checks: Budget::per_second(most, most) }
    }
}

impl Names {
    fn want(&mut self, now: Time, asker: Option<Slot>, height: Height) {
        let heights = self.wanted.entry(asker).or_default();
        if heights.len() < MAX_WANTED || heights.contains_key(&height) {
            heights.insert(height, now);
            self.topics.entry(height).or_default();
        }
    }

    /// Forgets what nobody wants, and gives the heights whose turn it is.
    fn poll_turn(&mut self, now: Time, most: usize) -> Vec<Height> {
        if now < self.ask_at {
            return Vec::new();
        }
        self.wanted.retain(|_, heights| {
            heights.retain(|_, at| now - *at < WANTED_FOR);
            !heights.is_empty()
        });
        self.topics
            .retain(|height, _| self.wanted.values().any(|heights| heights.contains_key(height)));
        let mut waiting = Vec::from_iter(&mut self.topics);
        waiting.sort_by_key(|(_, topic)| topic.asked_at);
        waiting.truncate(most);
        if !waiting.is_empty() {
            self.ask_at = now + ASK_EVERY;
        }
        let ask = |(height, topic): (&Height, &mut Topic)| {
            topic.asked_at = now;
            *height
        };
        waiting.into_iter().map(ask).collect()
    }

    fn at(&self, height: Height) -> impl Iterator<Item = &SignedName> {
        self.topics.get(&height).into_iter().flat_map(|topic| topic.names.values())
    }
}

impl Relay {
    /// Asks for the names at a height, for as long as this is repeated. Returns those that have come.
    pub fn want_names(&mut self, now: Time, height: Height) -> Vec<(PublicKey, BlockHash)> {
        self.names.want(now, None, height);
        let key = |name: &SignedName| self.attesters.set.keys().nth(name.seat.into());
        self.names.at(height).filter_map(|name| Some((key(name)?, name.hash))).collect()
    }

    /// Takes in a neighbour's wish, and returns the frames with the names that it lacks.
    pub fn handle_names_wanted(
        &mut self,
        now: Time,
        from: Slot,
        (topic, seats): (NameTopic, u64),
    ) -> Vec<Frame<'static>> {
        if topic.office != self.attesters.office || self.peers.get(from).is_none() {
            return Vec::new();
        }
        self.names.want(now, Some(from), topic.height);
        let lacked = self.names.at(topic.height).filter(|name| seats >> name.seat & 1 == 0);
        let frame = |names: &[SignedName]| Frame::SignedNames(topic, names.to_vec());
        Vec::from_iter(lacked.copied()).chunks(SignedName::MAX_AT_ONCE).map(frame).collect()
    }

    /// At a follower: the wishes that are due.
    pub fn poll_names_wanted(
        &mut self,
        now: Time,
        neighbours: &Neighbours,
    ) -> Vec<(PeerId, Frame<'static>)> {
        let heights = self.names.poll_turn(now, ASKED_BY_FOLLOWER);
        let upstream = self.upstream.and_then(|(slot, _)| neighbours.get(slot));
        let wish = |height| {
            let seats = self.names.at(height).fold(0, |seats, name| seats | 1 << name.seat);
            let topic = NameTopic { office: self.attesters.office, height };
            Some((upstream?.id, Frame::NamesWanted(topic, seats)))
        };
        heights.into_iter().filter_map(wish).collect()
    }

    /// At a member: the requests that are due, by witness. Only those that have attested a block there are asked.
    pub fn poll_name_requests(&mut self, now: Time) -> Vec<(PublicKey, NameTopic)> {
        let Some(round) = self.round.as_ref().filter(|round| !round.all.is_empty()) else {
            return Vec::new();
        };
        let mut requests = Vec::new();
        for height in self.names.poll_turn(now, ASKED_BY_MEMBER) {
            let is_due = |(seat, _): &(u8, PublicKey)| {
                let mut held = round.all.get(seat).into_iter().flat_map(|said| &said.held);
                held.any(|span| span.contains(&height))
                    && self.names.at(height).all(|name| name.seat != *seat)
            };
            let due = (0..).zip(self.attesters.set.keys()).filter(is_due);
            requests.extend(
                due.map(|(_, key)| (key, NameTopic { office: self.attesters.office, height })),
            );
        }
        requests
    }

    /// At a member: takes in a witness's answer.
    pub fn handle_signed_name<S: Signatures>(
        &mut self,
        now: Time,
        from: &PublicKey,
        (topic, name): (NameTopic, SignedName),
    ) -> Result<(), Forged> {
        let is_own = self.attesters.seat_of(from) == Some(name.seat);
        if is_own { self.keep_name::<S>(now, topic, name) } else { Ok(()) }
    }

    /// At a follower: takes in a neighbour's names.
    pub fn handle_signed_names<S: Signatures>(
        &mut self,
        now: Time,
        from: Slot,
        (topic, names): (NameTopic, Vec<SignedName>),
    ) -> Result<(), Forged> {
        let is_asked = self.is_upstream(from);
        names
            .into_iter()
            .filter(|_| is_asked)
            .try_for_each(|name| self.keep_name::<S>(now, topic, name))
    }

    fn keep_name<S: Signatures>(
        &mut self,
        now: Time,
        topic: NameTopic,
        name: SignedName,
    ) -> Result<(), Forged> {
        let Names { topics, checks, .. } = &mut self.names;
        let known = topics.get_mut(&topic.height).filter(|_| topic.office == self.attesters.office);
        if let Some(Topic { names, .. }) = known
            && !names.contains_key(&name.seat)
            && checks.take(now)
        {
            let key = self.attesters.set.keys().nth(name.seat.into()).ok_or(Forged)?;
            if !name.is_signed::<S>(&key, (&self.network, topic)) {
                return Err(Forged);
            }
            names.insert(name.seat, name);
        }
        Ok(())
    }
}
