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
        if let Some(mut listed) = self.common_witnesses(height) {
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

    /// The producers whose terms cover a height, or else the next height that any term covers.
    pub fn next_in_office(&self, height: u64) -> impl Iterator<Item = PeerId> {
        let terms = self.producers().iter().map(|&id| (id, self.member(id).term()));
        let left = terms.filter(move |(_, term)| *term.end() >= height);
        let next = left.clone().map(|(_, term)| height.max(*term.start())).min();
        left.filter(move |(_, term)| Some(*term.start()) <= next).map(|(id, _)| id)
    }

    /// The public members that every producer in office lists as its witnesses, with or without itself. A list of
    /// one producer among several does not count, or that producer could keep every node waiting.
    fn common_witnesses(&self, height: u64) -> Option<BTreeSet<PeerId>> {
        let in_office: Vec<_> = self.next_in_office(height).map(|id| self.member(id)).collect();
        let public = |key| self.find(key).filter(|&id| self.standing(id) == Standing::Public);
        let common = |with_itself: bool| {
            let mut lists = in_office.iter().map(|&producer| {
                // A witness that has left changes the jury by one, as it would for any other list.
                let members = producer.witnesses.iter().filter(|key| self.find(key).is_some());
                let listed: Option<BTreeSet<_>> = members.map(public).collect();
                let mut listed = listed.filter(|listed| !listed.is_empty())?;
                listed.extend(public(&producer.key).filter(|_| with_itself));
                Some(listed)
            });
            let first = lists.next()??;
            lists.all(|other| other.as_ref() == Some(&first)).then_some(first)
        };
        // Without the producers, the jury stays the same when they change their keys.
        common(false).or_else(|| common(true))
    }
}
