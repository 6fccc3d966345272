//! The secret lot that stands in for drawn witnesses between a node's reads of those.
//!
//! The lot speaks only for the epoch whose stakes it was drawn by, and most of its members hear of a handover late.
//! So each round also polls a few of the witnesses, the *lookouts*. A child epoch confirms nothing until over two
//! thirds of the seats have left office.
//!
//! Invariant: the lot's word holds for no later time than that of the lookouts.

use rhizome_link::{PeerId, Time};

use super::POLL_EVERY;
use super::holdings::Holdings;
use super::panel::Panel;
use super::read::{Asker, Read, STALE_AFTER};

pub(super) struct Lot {
    pub members: Read,
    lookouts: Read,
}

impl Lot {
    pub fn new(now: Time, (members, lookouts): (Panel, Panel)) -> Lot {
        let mut members = Read::new(now, members);
        members.ended_at = Time::ZERO;
        Lot { members, lookouts: Read::new(now, lookouts) }
    }

    pub fn is_of_epoch(&self, witnesses: &Panel) -> bool {
        self.lookouts.panel.kind == witnesses.kind
    }

    /// Changes to panels of the same epoch, whose members keep their votes.
    pub fn set_panels(&mut self, (members, lookouts): (Panel, Panel)) {
        self.members.set_panel(members);
        self.lookouts.set_panel(lookouts);
    }

    pub fn is_lookout(&self, member: PeerId) -> bool {
        self.lookouts.panel.key_of(member).is_some()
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
            && self.lookouts.abstained_at().is_none()
            && self.members.is_answered(lately, asker)
            && self.members.word_since(now - STALE_AFTER, asker).is_some()
    }

    pub fn review(&mut self, now: Time, asker: &Asker, own: &Holdings<'_>) {
        for read in self.reads_mut() {
            read.review(now, asker, own);
        }
        self.follow_lookouts(now, asker);
    }

    /// Restores the invariant. Most lookouts may be among the last third to leave office, so a single one that has
    /// left voids the round. The round before stays good, so a liar can make no node unready.
    pub fn follow_lookouts(&mut self, now: Time, asker: &Asker) {
        self.members.ended_at = match self.lookouts.abstained_at() {
            Some(at) => self.members.ended_at.min(at - POLL_EVERY),
            None => self.lookouts.as_of(now, asker).unwrap_or(Time::ZERO),
        };
    }
}
