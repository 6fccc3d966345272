//! The job that works out a block's missing generations from its spares.
//!
//! A restored generation is served to others like any other, and the spares are only the producer's
//! word. So each is held to its signed manifest first, or a false spare could get this node cut off.

use std::sync::Arc;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::{BlockId, LazyGenerators, Opened, Work};
use crate::suite::{Claim, Shape, Share, Verdict};
use crate::{SignedHeader, Suite};

pub(crate) struct Restore<S: Suite> {
    pub block: BlockId,
    pub header: SignedHeader,
    pub generators: Arc<LazyGenerators<S>>,
    /// By generation: those that are decoded, and the manifests that have come of the others.
    pub held: Vec<Option<Share>>,
    pub opened: Vec<Option<Opened<S>>>,
    pub seed: [u8; 32],
}

pub(crate) struct Restored<S: Suite> {
    pub generation: usize,
    pub opened: Opened<S>,
    pub chunk: Bytes,
}

impl<S: Suite> Restore<S> {
    /// Gives nothing if the spares are false.
    pub(super) fn run(mut self) -> Option<Vec<Restored<S>>> {
        let mut found = Vec::new();
        for (generation, Share { chunk, note }) in S::restore(&self.header, &self.held)? {
            let known = self.opened[generation].take();
            let opened = known.or_else(|| Opened::check(&self.header, generation, note))?;
            found.push(Restored { generation, opened, chunk });
        }
        let mut claims = Vec::new();
        for Restored { generation, opened, chunk } in &found {
            let commitments = opened.commitments.as_deref()?;
            let pieces =
                S::systematic(chunk, Shape::of(self.header.fields().geometry, *generation));
            claims.extend(pieces.into_iter().map(|piece| Claim { sender: 0, commitments, piece }));
        }
        let verdicts = S::verify(self.generators.get()?, claims, &mut StdRng::from_seed(self.seed));
        verdicts.iter().all(|verdict| matches!(verdict, Verdict::Valid(_))).then_some(found)
    }

    pub(super) fn work(&self) -> Work {
        let geometry = self.header.fields().geometry;
        let mut work = Work { restored: geometry.block_len(), checks: 1, ..Work::default() };
        for generation in (0..geometry.sources()).filter(|&source| self.held[source].is_none()) {
            work.checked_generations += 1;
            work.checked_pieces += geometry.pieces(generation);
            if self.opened[generation].is_none() {
                work.signatures += 1;
                work.decompressed += geometry.pieces(generation);
            }
        }
        work
    }
}
