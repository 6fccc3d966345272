//! The members of whom a majority hold each confirmed block, whoever produced it.

use std::collections::BTreeSet;

use rhizome_link::PeerId;

use super::{Roster, Standing};
use crate::identity::Identity;

/// One node's view of those members. A producer has half of them store a block before it confirms that, so
/// whoever hears from over half of them hears of the block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Jury {
    /// The members other than this node.
    pub others: Vec<PeerId>,
    /// This node is one of them too.
    pub has_me: bool,
    /// The members are too many to ask, and `others` is a secret lot of them.
    pub is_lot: bool,
    /// The members are the witnesses that the producers list.
    pub is_listed: bool,
}

impl Jury {
    /// How many of a lot of so many make a majority. With a bare one, both halves of an even split would pass.
    pub fn most_of_lot(size: usize) -> usize {
        (size * 5).div_ceil(8)
    }
}

impl Roster {
    /// The jury of the node with this identity, for the blocks around a height: the public members, unless the
    /// roster lists others. It changes only where a [term](Self::terms) begins or ends.
    pub fn jury(&self, identity: &Identity, height: u64) -> Jury {
        let me = self.find(&identity.key());
        if let Some(listed) = self.common_witnesses(height) {
            let mut listed: BTreeSet<_> = listed.iter().filter_map(|key| self.find(key)).collect();
            let has_me = me.is_some_and(|me| listed.remove(&me));
            return Jury {
                others: listed.into_iter().collect(),
                has_me,
                is_lot: false,
                is_listed: true,
            };
        }
        self.public_jury(identity)
    }

    /// The jury where the roster lists none.
    pub fn public_jury(&self, identity: &Identity) -> Jury {
        let (me, others) = (self.find(&identity.key()), self.public_lot(identity));
        let is_public = me.is_some_and(|me| self.standing(me) == Standing::Public);
        let is_lot = others.len() + usize::from(is_public) < self.public_len();
        Jury { others, has_me: is_public && !is_lot, is_lot, is_listed: false }
    }
}
