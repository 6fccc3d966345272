//! Whether this node's next block may have pieces wider than the roster's least.
//!
//! Wider pieces need further generators, and a node whose roster lacks those takes no such block. A block is never
//! signed again, so this is decided before each signature, by the rosters that members report.

use std::collections::BTreeSet;

use rhizome_multicast::backend::Backend;
use rhizome_overlay::PublicKey;

use super::Mesh;
use crate::produce::MIN_SHARE;

impl<B: Backend> Mesh<B> {
    pub(super) fn review_width(&mut self) {
        let is_narrow = self.config.tuning.reports && !self.do_others_share_roster();
        self.multicast.set_narrow(is_narrow);
    }

    /// Whether a quorum of the witnesses report this very roster, and no neighbour and hardly any stake reports another.
    fn do_others_share_roster(&self) -> bool {
        let (roster, neighbours) = (&self.config.roster, self.multicast.neighbours());
        let (digest, witnesses) = (roster.short_digest(), self.witnesses());
        let mut agreeing = BTreeSet::from([self.config.identity.key()]);
        let (mut reported, mut differing) = (0.0, 0.0);
        for (id, theirs) in self.view.rosters() {
            let member = roster.member(id);
            reported += member.stake as f64;
            if theirs == digest {
                agreeing.extend(Some(member.key).filter(|key| witnesses.weight_of(key) > 0));
            } else if neighbours.slot_of(id).is_some() {
                return false;
            } else {
                differing += member.stake as f64;
            }
        }
        let agrees = |key: &PublicKey| agreeing.contains(key);
        self.view.rosters().next().is_some()
            && differing <= reported * (1.0 - MIN_SHARE)
            && (witnesses.is_empty() || witnesses.weight(agrees) >= witnesses.quorum())
    }
}
