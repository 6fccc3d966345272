//! Changing the roster of a running node.

use std::sync::Arc;

use rhizome_link::{PeerId, Time};

use super::Mesh;
use crate::{Header, Roster, SuccessionError, Suite};

impl<S: Suite> Mesh<S> {
    /// The roster in force.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.config.roster
    }

    /// Changes to another roster of the same network. Links, routes and blocks that the change does
    /// not concern go on undisturbed, and cut-offs and penalties stay with their keys.
    ///
    /// Returns how many of the blocks that this node knows the new roster disowns. Those are no
    /// longer offered to neighbours.
    pub fn set_roster(&mut self, now: Time, next: &Roster) -> Result<usize, SuccessionError> {
        let roster = Arc::new(self.config.roster.succeeded_by(next)?);
        roster.find(&self.config.identity.key()).ok_or(SuccessionError::NotInRoster)?;
        let old = std::mem::replace(&mut self.config.roster, Arc::clone(&roster));
        self.overlay.set_roster(now, Arc::clone(&roster));
        self.follow_overlay(now);
        self.catalogue.set_roster(Arc::clone(&roster));

        let changed = |&id: &PeerId| old.member(id).generators != roster.member(id).generators;
        self.checking.generators.retain(|id, _| !changed(id));
        let unprovable = self.blocks.values().filter(|block| changed(&block.producer));
        for height in unprovable.map(|block| block.id.height).collect::<Vec<_>>() {
            self.close_block(now, height);
        }
        Ok(self.apply_roster(now))
    }

    /// Bans the members that are cut off, and counts the blocks that the roster disowns.
    pub(super) fn apply_roster(&mut self, now: Time) -> usize {
        let members = self.barred.iter().filter_map(|key| self.config.roster.find(key));
        for peer in members.collect::<Vec<_>>() {
            self.ban(now, peer);
        }
        // A neighbour with this roster would ask for their headers for ever, and never be ready.
        let headers = self.catalogue.newest_first().map(|listing| listing.header.fields());
        let disowned = headers.filter(|header| self.producer_of(header).is_none());
        let heights: Vec<_> = disowned.map(|header| header.height).collect();
        self.catalogue.set_disowned(&heights);
        heights.len()
    }

    /// The member that a header names, if the roster has the generators that it names too. Checked
    /// against any others, an honest peer's pieces would look forged.
    pub(super) fn committer_of(&self, header: &Header) -> Option<PeerId> {
        let roster = &self.config.roster;
        roster.find(&header.producer).filter(|&producer| {
            header.generators
                == Header::name_generators(roster, &roster.member(producer).generators)
        })
    }
}
