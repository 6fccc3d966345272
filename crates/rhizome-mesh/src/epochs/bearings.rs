//! Finding the present epoch after a lost disk, where the witnesses that the node knows of cannot lead it there.
//!
//! Those of the first term may be gone, and the node itself may outweigh the rest. So a node that has been lost for a
//! while also goes by most of the other public members' stake. They can lead it only to witnesses that its roster
//! wishes for in some term.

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
    /// Whom the node goes by. It is empty unless the node is lost.
    guides: WitnessSet,
    /// The last epoch that they have named, and that the roster does not wish for.
    unwished: Digest,
}

impl Bearings {
    pub fn review(&mut self, now: Time, may_be_lost: bool, roster: &Roster, me: PublicKey) {
        if !may_be_lost {
            *self = Bearings::default();
        } else if now - *self.lost_since.get_or_insert(now) >= LOST_AFTER && self.guides.is_empty()
        {
            self.guides = roster.stakeholders().filter(|key| *key != me);
        }
    }

    pub fn handle_roster(&mut self) {
        *self = Bearings { lost_since: self.lost_since, ..Bearings::default() };
    }

    pub fn guides(&self) -> &WitnessSet {
        &self.guides
    }

    /// Whether the members that name an epoch may lead the node there.
    pub fn lead_to(&self, digest: Digest, names: impl Fn(&PublicKey) -> bool) -> bool {
        digest != self.unwished && self.guides.is_most(names)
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
