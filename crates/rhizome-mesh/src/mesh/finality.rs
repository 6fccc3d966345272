//! What a node needs of its host where [finality is the host's](Finality::Host).

use rhizome_multicast::backend::Backend;
use rhizome_overlay::{Finality, Member, PublicKey, Standing};
use rhizome_wire::names::Height;

use super::Mesh;
use crate::report::NotReady;

impl<B: Backend> Mesh<B> {
    /// Takes the host's word that this node's key has signed nothing above a height, or voids it. The mesh only keeps
    /// the word, for whoever decides what to sign.
    pub fn set_highest_signed(&mut self, highest: Option<Height>) {
        self.highest_signed = highest;
        self.set_word(highest.unwrap_or_default());
    }

    /// The last such word since the start.
    pub fn highest_signed(&self) -> Option<Height> {
        self.highest_signed
    }

    /// The remote signer's key for this node's block at a height, if it has one.
    pub fn signer_at(&self, height: Height) -> Option<PublicKey> {
        self.own_entry()?.signer_at(height.0)
    }

    /// Whether this node is a producer with heights left in its term, and has no remote signer for the next.
    pub fn signs_next_itself(&self) -> bool {
        self.own_entry().is_some_and(|me| {
            let next = self.step_from(Height::MAX).plus(1).0.max(*me.term().start());
            me.producer && me.term().contains(&next) && me.signer_at(next).is_none()
        })
    }

    fn own_entry(&self) -> Option<&Member> {
        let (roster, me) = (self.roster(), self.multicast.around().me);
        (roster.standing(me) != Standing::Follower).then(|| roster.member(me))
    }

    /// Whether the node may ever say that a block does not exist. Only witnesses can show that.
    pub fn may_deny(&self) -> bool {
        self.polls.may_deny()
    }

    /// Without witnesses, nothing but the host or the clock says that the chain is not far ahead.
    pub(super) fn has_its_position(&self) -> Result<(), NotReady> {
        let is_known = self.table.position().is_known() || self.roster().clock().is_some();
        match self.roster().finality() {
            Finality::Host if !is_known => Err(NotReady::NotTold),
            Finality::Host | Finality::Witnesses => Ok(()),
        }
    }
}
