//! Hearing from most members where finality is the host's and under two are public, so that a node can poll only its pins.
//!
//! A node and its pins may be the small side of a partition. So each member tells its neighbours whose blocks it has, and as
//! of when. A neighbour takes those *contacts* over once it has the sender's blocks, and passes them on.
//!
//! A neighbour of release 0.6.0 tells nothing. It then stands for all members, or no such network could be upgraded one
//! node at a time.
//!
//! Invariant: a contact is dated by the receiver's own stamp, so no delay and no circle of pins makes it younger.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_multicast::time::STALE_AFTER;
use rhizome_overlay::{PublicKey, WitnessSet};
use rhizome_wire::spans::Span;
use rhizome_wire::wire::{Contact, Contacts, KeyPrefix};

use super::holdings::Holdings;

/// A contact ages by up to this much at each member that passes it on.
const TELL_EVERY: Duration = Duration::from_millis(150);
/// A neighbour that has been heard in so many turns without contacts does not keep any. A pause or a cut adds no turns.
const SILENT_TURNS: u8 = 12;

#[derive(Clone, Copy)]
struct Heard {
    as_of: Time,
    is_empty: bool,
}

/// A neighbour's contacts, which count once this node has the blocks that the neighbour `held`.
struct Told {
    at: Time,
    held: Vec<Span>,
    heard: BTreeMap<PublicKey, Heard>,
}

struct Neighbour {
    /// The neighbour's last stamp, and when that came.
    echo: (u64, Time),
    /// The oldest that lists a block which this node lacks, and the latest. A node that trails a fast chain never has all of
    /// the latest.
    told: Vec<Told>,
}

#[derive(Default)]
pub(super) struct Reach {
    heard: BTreeMap<PublicKey, Heard>,
    neighbours: BTreeMap<PeerId, Neighbour>,
    /// When each linked member was last heard, and in how many turns it has been since its last contacts.
    silences: BTreeMap<PeerId, (Time, u8)>,
    tell_at: Time,
}

impl Reach {
    /// Whether this node has all that a member held at a time `since`.
    pub fn has_heard(&self, member: &PublicKey, since: Time) -> bool {
        self.heard.get(member).is_some_and(|heard| heard.as_of >= since)
    }

    pub fn is_empty(&self, member: &PublicKey) -> bool {
        self.heard.get(member).is_some_and(|heard| heard.is_empty)
    }

    pub fn times(&self) -> impl Iterator<Item = Time> {
        self.heard.values().map(|heard| heard.as_of)
    }

    /// Takes in what a neighbour says of these `members`. This node sent the stamp that it echoes at `echoed`.
    pub fn handle_contacts(
        &mut self,
        now: Time,
        (from, echoed): (PeerId, Time),
        contacts: Contacts,
        members: &WitnessSet,
    ) {
        let echo = (contacts.stamp, now);
        let neighbour = self.neighbours.entry(from).or_insert(Neighbour { echo, told: Vec::new() });
        neighbour.echo = echo;
        self.silences.remove(&from);
        if echoed > now || now - echoed >= STALE_AFTER {
            return;
        }
        let said = BTreeMap::from_iter(contacts.all.iter().map(|contact| (contact.key, contact)));
        let heard = members.keys().filter_map(|key| {
            let Contact { age, is_empty, .. } = **said.get(&prefix(&key))?;
            (age <= echoed - Time::ZERO).then(|| (key, Heard { as_of: echoed - age, is_empty }))
        });
        match neighbour.told.last_mut() {
            Some(last) if last.held == contacts.held => {
                last.at = now;
                last.heard.extend(heard);
            }
            _ => {
                neighbour.told.truncate(1);
                neighbour.told.push(Told { at: now, held: contacts.held, heard: heard.collect() });
            }
        }
    }

    /// Lets old contacts lapse, and takes over those whose blocks have come. The polls decide about refused blocks.
    pub fn review(&mut self, now: Time, own: &Holdings<'_>) {
        self.heard.retain(|_, heard| now - heard.as_of < STALE_AFTER);
        self.neighbours.retain(|_, neighbour| now - neighbour.echo.1 < STALE_AFTER);
        let is_covered = |told: &mut Told| {
            own.newest(&told.held)
                .all(|height| own.is_settled(height) || own.refused_at(height).is_some())
        };
        for neighbour in self.neighbours.values_mut() {
            neighbour.told.retain(|told| now - told.at < STALE_AFTER);
            for (key, heard) in
                neighbour.told.extract_if(.., is_covered).flat_map(|told| told.heard)
            {
                record(&mut self.heard, key, heard);
            }
        }
    }

    /// Lets a silent one of the `linked` members stand for all `members`. Each comes with when its link was last heard.
    pub fn review_links(&mut self, linked: &[(PeerId, Time)], members: &WitnessSet) {
        self.silences.retain(|peer, _| linked.iter().any(|(other, _)| other == peer));
        for &(peer, as_of) in linked {
            let (heard_at, turns) = self.silences.entry(peer).or_insert((as_of, 0));
            *turns = turns.saturating_add((std::mem::replace(heard_at, as_of) < as_of).into());
            if *turns >= SILENT_TURNS {
                members
                    .keys()
                    .for_each(|key| record(&mut self.heard, key, Heard { as_of, is_empty: false }));
            }
        }
    }

    /// Whether it is time to [tell](Self::frames) the neighbours.
    pub fn poll_turn(&mut self, now: Time) -> bool {
        let is_due = now >= self.tell_at;
        if is_due {
            self.tell_at = now + TELL_EVERY;
        }
        is_due
    }

    /// The frames for a neighbour, from a node with the key `me`.
    pub fn frames(
        &self,
        (to, stamp): (PeerId, u64),
        (me, is_empty): (PublicKey, bool),
        held: &[Span],
    ) -> Vec<Contacts> {
        let Some(&Neighbour { echo: (echo, came_at), .. }) = self.neighbours.get(&to) else {
            return vec![Contacts { stamp, echo: 0, held: Vec::new(), all: Vec::new() }];
        };
        let own = Heard { as_of: came_at, is_empty };
        let others = self.heard.iter().filter(|(key, _)| **key != me);
        let all = Vec::from_iter(others.chain([(&me, &own)]).map(|(key, heard)| Contact {
            key: prefix(key),
            age: came_at - heard.as_of.min(came_at),
            is_empty: heard.is_empty,
        }));
        let frame =
            |all: &[Contact]| Contacts { stamp, echo, held: held.to_vec(), all: all.to_vec() };
        all.chunks(Contacts::MAX_LEN).map(frame).collect()
    }
}

fn record(all: &mut BTreeMap<PublicKey, Heard>, key: PublicKey, heard: Heard) {
    let known = all.entry(key).or_insert(heard);
    if known.as_of < heard.as_of {
        *known = heard;
    }
}

fn prefix(key: &PublicKey) -> KeyPrefix {
    std::array::from_fn(|at| key.0[at])
}
