//! The blocks that a witness has stored for its office, whatever its host wants.
//!
//! Other witnesses may have confirmed a block that the host has cancelled, that the judge has not admitted, or at whose
//! height another was delivered. The witness *inherits* it: the disk stores it by hash, and nothing is delivered.
//!
//! Invariant: a height's blocks are in the order of their records, so its first is the same after any restart.

use std::collections::BTreeMap;

use rhizome_link::Time;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockName, Height};

use crate::event::Recovered;

pub(crate) struct Heirloom {
    pub header: SignedHeader,
    pub stored_at: Time,
    /// The host has found the block's file missing or wrong.
    pub is_lost: bool,
}

#[derive(Default)]
pub(crate) struct Inherited(BTreeMap<Height, Vec<Heirloom>>);

impl Inherited {
    pub(super) fn new(now: Time, recovered: &Recovered) -> Inherited {
        let mut inherited = Inherited::default();
        recovered.inherited.iter().for_each(|header| inherited.insert(now, header.clone()));
        let delivered = recovered.lost.iter().map(SignedHeader::name);
        for name in delivered.chain(recovered.lost_inherited.iter().copied()) {
            inherited.set_lost(name, true);
        }
        inherited
    }

    pub fn insert(&mut self, now: Time, header: SignedHeader) {
        if self.get(header.name()).is_some() {
            return self.set_lost(header.name(), false);
        }
        let at_height = self.0.entry(header.height()).or_default();
        at_height.push(Heirloom { header, stored_at: now, is_lost: false });
    }

    pub fn set_lost(&mut self, name: BlockName, is_lost: bool) {
        let mut at_height = self.0.get_mut(&name.height).into_iter().flatten();
        if let Some(block) = at_height.find(|block| block.header.name() == name) {
            block.is_lost = is_lost;
        }
    }

    /// Forgets a stray. The log keeps it, so after a start the witness asks about it again.
    pub fn forget(&mut self, name: BlockName) {
        if let Some(at_height) = self.0.get_mut(&name.height) {
            at_height.retain(|block| block.header.name() != name);
        }
    }

    /// Forgets the blocks up to a height.
    pub fn prune(&mut self, height: Height) {
        self.0.retain(|&other, _| other > height);
    }

    pub fn get(&self, name: BlockName) -> Option<&Heirloom> {
        self.at(name.height).iter().find(|block| block.header.name() == name)
    }

    pub fn at(&self, height: Height) -> &[Heirloom] {
        self.0.get(&height).map_or(&[], Vec::as_slice)
    }

    /// The block of a height that most sources had.
    pub fn first(&self, height: Height) -> Option<&Heirloom> {
        self.at(height).first()
    }

    /// Each height's first block, highest first.
    pub fn newest_first(&self) -> impl Iterator<Item = &Heirloom> + Clone {
        self.0.values().rev().filter_map(|at_height| at_height.first())
    }

    /// The heights at which the disk has inherited blocks, highest first. Some may be [forgotten](Self::forget).
    pub fn heights_on_disk(&self) -> impl Iterator<Item = Height> {
        self.0.keys().rev().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Heirloom> {
        self.0.values().flatten()
    }
}
