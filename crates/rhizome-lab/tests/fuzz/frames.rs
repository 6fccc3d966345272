//! Genuine frames of a block, for a hostile node to send as they are or to spoil.

use std::time::Duration;

use bytes::Bytes;
use rand::{SeedableRng, rngs::SmallRng};
use rhizome_lab::hostile::LabBackend;
use rhizome_mesh::backend::{Shape, Share};
use rhizome_mesh::wire::{Feedback, Frame, PieceHead, RankReport};
use rhizome_mesh::{Identity, Manifest, SignedHeader};

use crate::world::IDENTITIES;

pub fn producer_of(header: &SignedHeader) -> &'static Identity {
    let signer = IDENTITIES.iter().find(|identity| identity.key() == header.fields().producer);
    signer.expect("only members sign")
}

pub fn live_header(header: &SignedHeader) -> Vec<u8> {
    Frame::Header { age: Some(Duration::ZERO), header: header.as_bytes() }.to_vec()
}

/// A status that says the same of every generation.
pub fn status(header: &SignedHeader, report: RankReport) -> Feedback {
    let reports = vec![report; header.fields().geometry.generations()];
    let (height, tag) = (header.height(), header.tag());
    Feedback {
        height,
        tag,
        through: 0,
        backlog: Duration::ZERO,
        is_recovering: false,
        first: 0,
        reports,
    }
}

/// The spares of a block's bytes, with the manifests of the `noted` block in them.
pub fn spares<B: LabBackend>(header: &SignedHeader, bytes: &Bytes, noted: &Bytes) -> Vec<Bytes> {
    let geometry = header.fields().geometry;
    let share = |source| Share {
        chunk: B::chunk(bytes, geometry, source),
        note: Part::new::<B>(header, noted, source).manifest.bytes().clone(),
    };
    B::make_parity(geometry, &(0..geometry.sources()).map(share).collect::<Vec<_>>())
}

/// One generation of a block, and its manifest.
pub struct Part {
    header: SignedHeader,
    generation: usize,
    chunk: Bytes,
    pub manifest: Manifest,
}

impl Part {
    /// Signing is deterministic, so with a block's true bytes this is its producer's own manifest.
    pub fn new<B: LabBackend>(header: &SignedHeader, bytes: &Bytes, generation: usize) -> Part {
        let geometry = header.fields().geometry;
        let chunk = match generation.checked_sub(geometry.sources()) {
            Some(spare) => spares::<B>(header, bytes, bytes).swap_remove(spare),
            None => B::chunk(bytes, geometry, generation),
        };
        Part::of_chunk::<B>(header, chunk, generation)
    }

    pub fn of_chunk<B: LabBackend>(header: &SignedHeader, chunk: Bytes, generation: usize) -> Part {
        Part::signed_by::<B>(producer_of(header), header, chunk, generation)
    }

    pub fn signed_by<B: LabBackend>(
        identity: &Identity,
        header: &SignedHeader,
        chunk: Bytes,
        generation: usize,
    ) -> Part {
        let geometry = header.fields().geometry;
        let trapdoor = B::trapdoor(&identity.trapdoor_seed(), geometry.width());
        let commitments = B::commit(&trapdoor, &chunk, Shape::of(geometry, generation));
        let manifest = Manifest::sign::<B>(identity, header, generation, commitments);
        Part { header: header.clone(), generation, chunk, manifest }
    }

    pub fn manifest_frame(&self) -> Vec<u8> {
        let (height, tag) = (self.header.height(), self.header.tag());
        let (generation, manifest) = (self.generation as u16, self.manifest.bytes());
        Frame::Manifest { height, tag, generation, manifest }.to_vec()
    }

    /// A run of valid pieces for the link with this key.
    pub fn piece_frames<B: LabBackend>(
        &self,
        link_key: &[u8; 32],
        count: u8,
        seed: u64,
    ) -> Vec<Vec<u8>> {
        let shape = Shape::of(self.header.fields().geometry, self.generation);
        let pieces =
            B::encode(&self.chunk, shape, count.into(), &mut SmallRng::seed_from_u64(seed));
        let (height, generation) = (self.header.height(), self.generation as u16);
        let binding = self.manifest.binding(link_key);
        let frame = |(piece, left): (&B::Piece, u8)| {
            let head = PieceHead {
                height,
                generation,
                binding,
                left,
                last_run: seed & 1 == 1,
                is_short: false,
            };
            let mut frame = Frame::Piece(head, &[]).to_vec();
            B::write(piece, shape.format, B::coefficients(piece).bits(), &mut frame);
            frame
        };
        pieces.iter().zip((0..count).rev()).map(frame).collect()
    }
}
