//! The check of a whole block that has not come from the mesh, such as one from a host's archive.

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rhizome_codec::Geometry;
use rhizome_overlay::Roster;
use rhizome_wire::manifest::Manifest;

use super::groups::CheckedGroups;
use super::restore::Restored;
use super::types::Opened;
use crate::backend::{Backend, Claim, Ristretto, Shape, Verdict};
use crate::block::Block;

/// How many generations are verified together. Their pieces are all in memory meanwhile.
const BATCH: usize = 32;

impl Block {
    /// Whether a node of this network can serve the block and not be cut off for it: every signature holds, and
    /// the bytes match the manifests. This takes about as long as receiving the block. `seed` must be fresh and secret.
    pub fn is_sound(&self, roster: &Roster, seed: [u8; 32]) -> bool {
        let (header, fields) = (&self.header, self.header.fields());
        let is_of_network =
            fields.network == roster.network_id() && roster.carries(fields.geometry);
        if !(self.is_whole() && is_of_network && header.is_signed::<Ristretto>()) {
            return false;
        }
        let Some(generators) = self.named_generators(roster) else { return false };
        let (bytes, groups) = (self.bytes(), CheckedGroups::default());
        let open = |&(generation, manifest): &(usize, &Bytes)| {
            let manifest = Manifest::parse(header, generation, manifest.clone())?;
            let opened = Opened::<Ristretto>::verify(header, &groups, generation, manifest)?;
            let chunk = Ristretto::chunk(&bytes, fields.geometry, generation);
            Some(Restored { generation, opened, chunk })
        };
        let rng = &mut StdRng::from_seed(seed);
        Vec::from_iter(self.manifests.iter().enumerate()).chunks(BATCH).all(|batch| {
            let opened: Option<Vec<_>> = batch.iter().map(open).collect();
            opened.is_some_and(|opened| match_manifests(fields.geometry, &opened, &generators, rng))
        })
    }

    fn named_generators(&self, roster: &Roster) -> Option<<Ristretto as Backend>::Generators> {
        let (fields, width) = (self.header.fields(), self.header.fields().geometry.width());
        let bytes = if self.generators.is_empty() {
            fields.generators_in(roster)?
        } else {
            &self.generators
        };
        fields.names(bytes).then(|| Ristretto::generators(bytes, width))?
    }
}

/// Whether every piece that can be made of these generations would verify.
pub(super) fn match_manifests<B: Backend>(
    geometry: Geometry,
    generations: &[Restored<B>],
    generators: &B::Generators,
    rng: &mut StdRng,
) -> bool {
    let mut claims = Vec::new();
    for Restored { generation, opened, chunk } in generations {
        let Some(commitments) = opened.commitments.as_deref() else { return false };
        let pieces = B::systematic(chunk, Shape::of(geometry, *generation));
        claims.extend(pieces.into_iter().map(|piece| Claim { sender: 0, commitments, piece }));
    }
    B::verify(generators, claims, rng).iter().all(|verdict| matches!(verdict, Verdict::Valid(_)))
}
