//! Finding the present epoch after a lost disk, where the witnesses that the node knows of cannot lead it there.
//!
//! Those of the first term may be gone, and the node itself may outweigh the rest. So a node that has been lost for a
//! while also goes by most of the other public members' stake. They can lead it only to witnesses that its roster
//! wishes for in some term.
//!
//! Invariant: those who lead it have a third of all the stake, so they are not all liars. Where the others together have
//! less, it takes every one of them, and most of the members by heads.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_overlay::{PublicKey, Roster, WitnessSet};
use rhizome_wire::wire::Digest;

use super::epoch::Epoch;

const LOST_AFTER: Duration = Duration::from_secs(5);
/// The most terms whose witnesses are worked out. Each may take a draw among all members.
const MAX_TERMS: usize = 64;

#[derive(Default)]
pub(super) struct Bearings {
    lost_since: Option<Time>,
    /// The other members with stake. It is empty unless the node is lost.
    guides: WitnessSet,
    /// The same with the node itself.
    stakeholders: WitnessSet,
    /// Other public members, each counted alike. It is empty unless the guides have under a third of the stake.
    heads: WitnessSet,
    /// The last epoch that they have named, and that the roster does not wish for.
    unwished: Digest,
}

impl Bearings {
    pub fn review(&mut self, now: Time, may_be_lost: bool, roster: &Roster, me: PublicKey) {
        if !may_be_lost {
            *self = Bearings::default();
        } else if now - *self.lost_since.get_or_insert(now) >= LOST_AFTER && self.guides.is_empty()
        {
            self.stakeholders = roster.stakeholders();
            self.guides = self.stakeholders.filter(|key| *key != me);
            if !self.guides.is_empty() && !self.stakeholders.is_third(|key| *key != me) {
                let others = roster.public_members().map(|member| member.key);
                self.heads =
                    WitnessSet::of_equals(others.filter(|key| *key != me).take(WitnessSet::SEATS));
            }
        }
    }

    pub fn handle_roster(&mut self) {
        *self = Bearings { lost_since: self.lost_since, ..Bearings::default() };
    }

    /// Whose posts the node needs.
    pub fn guides(&self) -> [&WitnessSet; 2] {
        [&self.guides, &self.heads]
    }

    /// Whether the members that name an epoch may lead the node there.
    pub fn lead_to(&self, digest: Digest, names: impl Fn(&PublicKey) -> bool) -> bool {
        let has_an_honest_one = self.stakeholders.is_third(&names)
            || self.guides.keys().all(|key| names(&key)) && self.heads.is_most(&names);
        digest != self.unwished && self.guides.is_most(&names) && has_an_honest_one
    }

    /// Whether they do, now that the epoch's witnesses are known.
    pub fn accept(&mut self, epoch: &Epoch, roster: &Roster) -> bool {
        let mut terms =
            [roster.first_height()].into_iter().chain(roster.terms().edges()).take(MAX_TERMS);
        let is_wished = terms.any(|height| roster.wish(height) == epoch.witnesses);
        if !is_wished {
            self.unwished = epoch.digest();
        }
        is_wished
    }
}
