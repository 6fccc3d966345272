//! Noticing that the rest of the mesh gets blocks and this node does not.
//!
//! Neighbours that claim a route and pass nothing on look just like a producer with nothing to say.
//! Only strangers can tell the two apart, and a few of those may lie. So a node that gets no blocks
//! asks a random dozen, and if half of them do, it draws a new random neighbour. One honest neighbour
//! brings the blocks that show the others up.

use std::time::Duration;

use rand::seq::IteratorRandom;
use rhizome_link::{PeerId, Time};

use super::{FEW, Note, Overlay, Role};

/// For this long after a live block a node says that it is served.
const SERVED_FOR: Duration = Duration::from_secs(3);
/// It asks once it has gone without for this long: longer than others speak of the same block.
const ASK_AFTER: Duration = Duration::from_secs(4);
/// Time for the answers, and for a block that others have just got to get here too.
const ROUND: Duration = Duration::from_secs(1);
const SAMPLE: usize = 12;
const FEWEST_WITNESSES: usize = 3;
const PROBE_COPIES: u8 = 2;

pub(super) struct Lookout {
    served_until: Time,
    next_round: Time,
    /// The strangers asked in this round, and whether each has said that it is served.
    asked: Vec<(PeerId, bool)>,
}

impl Lookout {
    pub fn new(now: Time) -> Lookout {
        Lookout { served_until: Time::ZERO, next_round: now + ASK_AFTER, asked: Vec::new() }
    }

    pub fn is_served(&self, now: Time) -> bool {
        now < self.served_until
    }

    pub fn record(&mut self, peer: PeerId, note: Note) {
        if let Some((_, served)) = self.asked.iter_mut().find(|asked| asked.0 == peer) {
            *served = note.served;
        }
    }

    fn rest(&mut self, now: Time) {
        self.asked.clear();
        self.next_round = now + ASK_AFTER;
    }
}

impl Overlay {
    /// Says that a live block has arrived in full.
    pub fn note_served(&mut self, now: Time) {
        self.lookout.served_until = now + SERVED_FOR;
        self.lookout.rest(now);
        self.next_review = now;
    }

    /// Returns when to call again.
    pub(super) fn look_out(&mut self, now: Time) -> Time {
        if self.starved || self.neighbours.len() < FEW {
            // It knows what is wrong, and is looking for neighbours already.
            self.lookout.rest(now);
        } else if now >= self.lookout.next_round {
            let asked = std::mem::take(&mut self.lookout.asked);
            let served = asked.iter().filter(|asked| asked.1).count();
            if served >= asked.len().div_ceil(2).max(FEWEST_WITNESSES) {
                let pick = self.neighbours.iter().find(|it| it.role == Role::Pick);
                pick.map(|it| it.peer).into_iter().for_each(|pick| self.shun(now, pick));
            } else {
                self.ask_strangers(now);
            }
            self.lookout.next_round = now + ROUND;
        }
        let Lookout { served_until, next_round, .. } = self.lookout;
        if now < served_until { served_until } else { next_round }
    }

    fn ask_strangers(&mut self, now: Time) {
        let members = self.pool.allowed().map(|member| member.peer);
        let strangers = members.filter(|&peer| !self.neighbours.contains(peer));
        for peer in strangers.sample(&mut self.rng, SAMPLE) {
            self.endpoint.probe(now, &self.pool.contact(peer), PROBE_COPIES);
            self.lookout.asked.push((peer, false));
        }
    }
}
