//! The attestations of one root, and how they are passed on to the neighbours that ask.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_wire::wire::{Attestation, Attestations, Digest, MAX_STEPS, Step, Token};

use super::tokens::Tree;

/// How often one round's attestations are sent again to a neighbour that says that it lacks them.
const REPAIRS: u8 = 3;
/// Beyond a round trip, a neighbour's word on what it holds takes this long to come.
const REPAIR_AFTER: Duration = Duration::from_millis(220);

pub(super) struct Round {
    pub root: Token,
    /// The tree of this node's that the root covers. Every attestation was signed after that was made.
    pub tree: Tree,
    /// From that tree's root to this one.
    pub steps: Vec<Step>,
    /// By seat. All are verified.
    pub all: BTreeMap<u8, Attestation>,
}

/// What a neighbour has been sent of a round.
#[derive(Clone, Copy, Default)]
pub(super) struct Sent {
    root: Token,
    seats: u64,
    at: Time,
    repairs: u8,
}

impl Round {
    /// A bit for each seat that has attested.
    pub fn seats(&self) -> u64 {
        self.all.keys().fold(0, |seats, seat| seats | 1 << seat)
    }

    /// The frames that are due for a neighbour at this round trip, which `holds` these seats of a root.
    pub fn poll_frames(
        &self,
        now: Time,
        office: Digest,
        (peer, rtt): (PeerId, Duration),
        holds: (Token, u64),
        sent: &mut Sent,
    ) -> Vec<Attestations> {
        if sent.root != self.root {
            *sent = Sent { root: self.root, seats: 0, at: now, repairs: 0 };
        }
        let lacking = self.seats() & !if holds.0 == self.root { holds.1 } else { 0 };
        if lacking & sent.seats != 0 && now - sent.at > rtt + REPAIR_AFTER && sent.repairs < REPAIRS
        {
            (sent.seats, sent.repairs) = (0, sent.repairs + 1);
        }
        let due = lacking & !sent.seats;
        let way = (due != 0).then(|| self.tree.way_from(peer)).flatten();
        let Some((token, mut steps)) = way else { return Vec::new() };
        steps.extend(&self.steps);
        if steps.len() > MAX_STEPS {
            return Vec::new();
        }
        (sent.seats, sent.at) = (sent.seats | due, now);
        let (mut frames, mut room) = (Vec::<Attestations>::new(), 0);
        for attestation in self.all.values().filter(|it| due >> it.seat & 1 != 0) {
            let len = attestation.encoded_len();
            if len > room {
                frames.push(Attestations { office, token, steps: steps.clone(), all: Vec::new() });
                room = Attestations::room(steps.len());
            }
            room = room.saturating_sub(len);
            if let Some(frame) = frames.last_mut() {
                frame.all.push(attestation.clone());
            }
        }
        frames
    }
}
