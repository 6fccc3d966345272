//! The job that works out a block's missing generations from its parity.
//!
//! A restored generation is served to others like any other, and the parity may be false. So the
//! job checks each against its signed manifest first, or false parity could get this node cut off.

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::manifest::Manifest;

use super::groups::CheckedGroups;
use super::soundness::match_manifests;
use super::types::{BlockId, Challenge, Opened, Work};
use crate::backend::Backend;
use crate::backend::{Parts, Share};

pub struct Restore<B: Backend> {
    pub block: BlockId,
    pub header: SignedHeader,
    pub groups: CheckedGroups,
    /// For each source, the digest of its manifest if that has come.
    pub digests: Vec<Option<[u8; 32]>>,
    /// For each generation, its chunk and its manifest's note if it is decoded.
    pub held: Vec<Option<Share>>,
    /// For each generation that is not decoded, its manifest if that has come.
    pub opened: Vec<Option<Opened<B>>>,
    pub challenge: Challenge<B>,
}

pub struct Restored<B: Backend> {
    pub generation: usize,
    pub opened: Opened<B>,
    pub chunk: Bytes,
}

impl<B: Backend> Restore<B> {
    /// Gives nothing if the parity is false.
    pub(super) fn run(self) -> Option<Vec<Restored<B>>> {
        let restored = B::restore(&self.header, &self.held)?;
        self.check(restored)
    }

    /// [`Self::run`], for several threads.
    pub(super) fn in_parts(self) -> Parts<Option<Vec<Restored<B>>>> {
        let parts = B::restore_in_parts(self.header.clone(), self.held.clone());
        parts.map(|restored| self.check(restored?))
    }

    fn check(mut self, restored: Vec<(usize, Share)>) -> Option<Vec<Restored<B>>> {
        let (header, mut found) = (&self.header, Vec::new());
        for (generation, share) in &restored {
            let digest = &mut self.digests[*generation];
            *digest = digest.or_else(|| Manifest::digest_of_note(header, *generation, &share.note));
        }
        let digests: Vec<_> = self.digests.into_iter().collect::<Option<_>>()?;
        for (generation, Share { chunk, note }) in restored {
            let opened = self.opened[generation].take().or_else(|| {
                let manifest = Manifest::from_note(header, generation, &note, &digests)?;
                Opened::verify(header, &self.groups, generation, manifest)
            })?;
            found.push(Restored { generation, opened, chunk });
        }
        let Challenge { generators, seed } = &self.challenge;
        let (geometry, rng) = (header.fields().geometry, &mut StdRng::from_seed(*seed));
        match_manifests(geometry, &found, generators.get()?, rng).then_some(found)
    }

    pub(super) fn work(&self) -> Work {
        let geometry = self.header.fields().geometry;
        let mut work = Work { restored: geometry.block_len(), checks: 1, ..Work::default() };
        for generation in (0..geometry.sources()).filter(|&source| self.held[source].is_none()) {
            work.batch_generations += 1;
            work.batch_pieces += geometry.pieces(generation);
            if self.opened[generation].is_none() {
                work.signatures += usize::from(!self.groups.covers(generation));
                work.decompressed += geometry.pieces(generation);
            }
        }
        work
    }
}
