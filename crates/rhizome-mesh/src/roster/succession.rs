//! Putting one roster in the place of another.
//!
//! A key keeps its [`PeerId`] for as long as the process lives, wherever its entry moves in the
//! file and even while it is out of the roster. So whatever a node holds for or against an id, in a
//! table or in a job that is still running, follows the key with nothing to translate.

use rhizome_link::PeerId;

use super::Roster;
use crate::names::PublicKey;

/// The most ids that a process hands out, to present and former members together.
const MAX_IDS: usize = 2 * Roster::MAX_MEMBERS;

/// Why a running node cannot change to a roster that is valid in itself.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SuccessionError {
    /// Links, signatures and the data directory are bound to these two settings.
    #[error("it has another `network` or `mtu`, which makes it the roster of another network")]
    OtherNetwork,
    /// The node itself would no longer be a member.
    #[error("this node's key is not in it")]
    NotInRoster,
    /// The table of keys is full.
    #[error("this node has known {MAX_IDS} keys since it started; restart it")]
    TooManyKeys,
}

impl Roster {
    /// `next`, renumbered so that each key has the id that it has here. A schedule given to
    /// [`Self::with_schedule`] stays, unless `next` has its own.
    pub fn succeeded_by(&self, next: &Roster) -> Result<Roster, SuccessionError> {
        if next.network_id() != self.network_id() {
            return Err(SuccessionError::OtherNetwork);
        }
        let mut roster = Roster {
            members: self.members.clone(),
            present: vec![false; self.members.len()],
            by_key: self.by_key.clone(),
            own_schedule: next.own_schedule.clone().or_else(|| self.own_schedule.clone()),
            ..next.clone()
        };
        for member in next.ids().map(|id| next.member(id)) {
            let unused = PeerId(roster.members.len() as u32);
            let id = *roster.by_key.entry(member.key).or_insert(unused);
            if id == unused {
                roster.members.push(member.clone());
                roster.present.push(true);
            } else {
                roster.members[id.0 as usize].clone_from(member);
                roster.present[id.0 as usize] = true;
            }
            roster.by_link_key.insert(member.link_key, id);
        }
        for id in &mut roster.producers {
            *id = roster.by_key[&next.member(*id).key];
        }
        if roster.members.len() > MAX_IDS {
            return Err(SuccessionError::TooManyKeys);
        }
        Ok(roster)
    }

    /// The id of a member, or of one that was in an earlier roster.
    pub(crate) fn find_ever(&self, key: &PublicKey) -> Option<PeerId> {
        self.by_key.get(key).copied()
    }
}
