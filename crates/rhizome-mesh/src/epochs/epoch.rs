//! One set of witnesses in the line of succession.

use bytes::{Buf, BufMut};
use rhizome_overlay::{Genesis, PublicKey, WitnessSet};
use rhizome_wire::wire::{Digest, Post, take};

/// Stands for no epoch, and for the parent of a founding.
pub(super) const NONE: Digest = [0; _];
/// The most bytes that an epoch takes.
pub(super) const MAX_LEN: usize =
    3 * 8 + 2 * size_of::<Digest>() + 2 * (1 + WitnessSet::SEATS * 40);

/// The witnesses that confirm blocks until a quorum of them hand over to the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Epoch {
    /// One more than the parent's.
    pub number: u64,
    /// The founding that this epoch descends from.
    pub genesis: Genesis,
    /// Who confirms blocks.
    pub witnesses: WitnessSet,
    pub(super) parent: Digest,
    /// The parent's witnesses. A founding has its own here.
    pub(super) predecessors: WitnessSet,
    digest: Digest,
}

impl Epoch {
    pub(super) fn founding(genesis: Genesis, witnesses: WitnessSet) -> Epoch {
        let (number, genesis, predecessors) = (genesis.epoch, genesis.closed(), witnesses.clone());
        Epoch { number, genesis, witnesses, parent: NONE, predecessors, digest: NONE }.digested()
    }

    /// The epoch that hands this one's office to other witnesses.
    pub(super) fn child(&self, witnesses: WitnessSet) -> Epoch {
        let (number, predecessors) = (self.number.saturating_add(1), self.witnesses.clone());
        Epoch { number, witnesses, parent: self.digest, predecessors, ..*self }.digested()
    }

    /// The hash by which posts and receipts name the epoch.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub(super) fn is_founding(&self) -> bool {
        self.parent == NONE
    }

    /// Whether a member has moved to this epoch, or on to its child.
    pub(super) fn is_named_by(&self, post: &Post) -> bool {
        post.epoch == self.digest || post.parent == self.digest
    }

    /// Whether a member is in office in this epoch.
    pub(crate) fn is_served_by(&self, post: &Post) -> bool {
        post.epoch == self.digest && post.is_in_office()
    }

    pub(super) fn to_vec(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_u64(self.number);
        out.put_u64(self.genesis.epoch);
        out.put_u64(self.genesis.above);
        out.put_slice(&self.genesis.witnesses);
        out.put_slice(&self.parent);
        for set in [&self.witnesses, &self.predecessors] {
            out.put_u8(set.len() as u8);
            for (key, weight) in set.iter() {
                out.put_slice(&key.0);
                out.put_u64(weight);
            }
        }
        out
    }

    /// Reads an epoch from the front of `rest`.
    pub(super) fn parse(rest: &mut &[u8]) -> Option<Epoch> {
        let [number, epoch, above] = [(); 3].map(|()| rest.try_get_u64().ok());
        let genesis =
            Genesis { epoch: epoch?, above: above?, witnesses: take(rest).ok()?, open: false };
        let parent = take(rest).ok()?;
        let (witnesses, predecessors) = (parse_set(rest)?, parse_set(rest)?);
        let number = number?;
        Some(Epoch { number, genesis, witnesses, parent, predecessors, digest: NONE }.digested())
    }

    fn digested(mut self) -> Epoch {
        let mut hasher = blake3::Hasher::new_derive_key("rhizome v1 epoch");
        hasher.update(&self.to_vec()).finalize_xof().fill(&mut self.digest);
        self
    }
}

fn parse_set(rest: &mut &[u8]) -> Option<WitnessSet> {
    let len = rest.try_get_u8().ok().filter(|&len| usize::from(len) <= WitnessSet::SEATS)?;
    (0..len).map(|_| Some((PublicKey(take(rest).ok()?), rest.try_get_u64().ok()?))).collect()
}
