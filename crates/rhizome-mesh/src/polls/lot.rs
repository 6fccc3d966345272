//! The secret lot that stands in for drawn witnesses between a node's reads of those.
//!
//! The lot speaks only for the epoch whose stakes it was drawn by, and most of its members hear late of a handover,
//! or of a cut around the witnesses. So each round also polls a few of the witnesses, the *lookouts*. A block is
//! confirmed out of this node's sight only if over two thirds of the seats have left office or are out of reach.
//!
//! Invariants:
//! - The lot's word holds for no later time than one at which all lookouts but one have voted, and most have agreed.
//! - A lookout that fails is not replaced, or a series of cuts could choose the lookouts.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::{PeerId, Time};
use rhizome_multicast::time::STALE_AFTER;
use rhizome_overlay::{PublicKey, WitnessSet};

use super::POLL_EVERY;
use super::holdings::Holdings;
use super::panel::Panel;
use super::read::{Asker, Read};

/// The lookouts have so many seats. Nine of them are among a given third at one node in 2,800.
const LOOKOUTS: usize = 10;
/// A lookout has failed if its vote has been wanted for this long. That leaves time to read all the witnesses.
const VOTES_WITHIN: Duration = Duration::from_millis(1250);
/// A round's first polls are given this long, which is a round trip across the world. Later ones follow quickly.
const FIRST_PAUSE: Duration = Duration::from_millis(300);

pub(super) struct Lot {
    pub members: Read,
    lookouts: Read,
    seats: Vec<PublicKey>,
    /// When the lookouts were first polled, until enough of them have voted.
    polled_at: Option<Time>,
}

impl Lot {
    /// `seed` draws the lookouts from the `witnesses`.
    pub fn new(now: Time, members: Panel, witnesses: &Panel, seed: u64) -> Lot {
        let (mut members, mut rng) = (Read::new(now, members), SmallRng::seed_from_u64(seed));
        members.ended_at = Time::ZERO;
        let seats = Vec::from_iter((0..LOOKOUTS).filter_map(|_| draw(&witnesses.set, &mut rng)));
        Lot {
            members,
            lookouts: Read::new(now, witnesses.of_seats(&seats)),
            seats,
            polled_at: None,
        }
    }

    pub fn is_of_epoch(&self, witnesses: &Panel) -> bool {
        self.lookouts.panel.kind == witnesses.kind
            && self.seats.iter().all(|seat| witnesses.set.contains(seat))
    }

    /// Changes to panels of the same epoch, whose members keep their votes.
    pub fn set_panels(&mut self, members: Panel, witnesses: &Panel) {
        self.members.set_panel(members);
        self.lookouts.set_panel(witnesses.of_seats(&self.seats));
    }

    pub fn is_lookout(&self, member: PeerId) -> bool {
        self.lookouts.panel.key_of(member).is_some()
    }

    pub fn reads(&self) -> [&Read; 2] {
        [&self.members, &self.lookouts]
    }

    pub fn reads_mut(&mut self) -> [&mut Read; 2] {
        [&mut self.members, &mut self.lookouts]
    }

    /// Asks for answers to polls that are sent after this time.
    pub fn want(&mut self, since: Time) {
        (self.members.wanted, self.lookouts.wanted) = (since, since);
    }

    /// Whether the lot answers and vouches for this node. If not, the witnesses must be read before its word is stale.
    pub fn vouches(&self, now: Time, asker: &Asker) -> bool {
        let lately = now - 2 * POLL_EVERY;
        self.members.ended_at >= lately
            && (self.voted_at() >= Some(self.lookouts.wanted)
                || self.voted_at().is_some() && now - self.lookouts.wanted < VOTES_WITHIN)
            && self.members.is_answered(lately, asker)
            && self.members.word_since(now - STALE_AFTER, asker).is_some()
    }

    pub fn review(&mut self, now: Time, asker: &Asker, own: &Holdings<'_>) {
        for read in self.reads_mut() {
            read.review(now, asker, own);
        }
        self.follow_lookouts(now, asker);
    }

    /// Moves the lot's word up to that of the lookouts. It never goes back, so a liar can make no node unready.
    pub fn follow_lookouts(&mut self, now: Time, asker: &Asker) {
        let voted_at = self.voted_at();
        if voted_at > Some(self.members.ended_at)
            && let Some(as_of) = voted_at.min(self.lookouts.as_of(now, asker))
        {
            self.members.ended_at = self.members.ended_at.max(as_of);
        }
    }

    /// The latest time since which the lookouts of all seats but one have voted.
    fn voted_at(&self) -> Option<Time> {
        let mut times = Vec::from_iter(self.seats.iter().map(|seat| self.lookouts.voted_at(seat)));
        times.sort_unstable();
        *times.get(1)?
    }

    /// The members to poll now, each with the room that its answer needs.
    pub fn poll_round(&mut self, now: Time, asker: &Asker) -> Vec<(PeerId, usize)> {
        let mut due = self.members.poll_round(now, asker);
        if self.voted_at() >= Some(self.lookouts.wanted) {
            self.polled_at = None;
        } else if self.polled_at.is_none_or(|at| now - at >= FIRST_PAUSE) {
            let lookouts = self.lookouts.poll_rest(now, asker);
            if !lookouts.is_empty() {
                self.polled_at.get_or_insert(now);
            }
            due.extend(lookouts);
        }
        due
    }
}

/// A member, by weight.
fn draw(set: &WitnessSet, rng: &mut SmallRng) -> Option<PublicKey> {
    let seat = rng.random_range(0..set.total());
    set.keys().find(|key| set.weight(|other| other <= key) > seat)
}
