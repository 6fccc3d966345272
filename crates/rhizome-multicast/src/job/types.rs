//! What jobs take and give.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rhizome_codec::POINT_BYTES;
use rhizome_link::{PeerId, Time};
use rhizome_wire::header::SignedHeader;
use rhizome_wire::manifest::Manifest;
use rhizome_wire::names::Height;

use super::groups::CheckedGroups;
use crate::backend::{Backend, Shape};

/// How much of each kind of work a job is, so that a simulator can charge for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// Signatures made.
    pub signed: usize,
    /// Signatures checked.
    pub signatures: usize,
    /// Commitments decompressed.
    pub decompressed: usize,
    /// Source pieces committed to.
    pub committed: usize,
    /// Batches verified: none or one.
    pub checks: usize,
    /// Generations that the batch touches.
    pub batch_generations: usize,
    /// Pieces in the batch.
    pub batch_pieces: usize,
    /// Pieces of generations that are already decoded, which are checked by encoding them again.
    pub explained: usize,
    /// Source pieces decoded.
    pub decoded: usize,
    /// Those of them that follow from sparse rows by additions alone. A block of the dense format counts none.
    pub sparse: usize,
    /// Bytes that parity is made from.
    pub parity_from: usize,
    /// Bytes that missing generations are restored from.
    pub restored: usize,
    /// Bytes hashed.
    pub hashed: usize,
}

/// One attempt at one block. A result for an attempt that was given up on is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockId {
    pub height: Height,
    pub attempt: u32,
}

/// A producer's generators, decompressed by the first worker that needs them.
pub struct LazyGenerators<B: Backend> {
    bytes: Bytes,
    parsed: OnceLock<Option<B::Generators>>,
}

impl<B: Backend> LazyGenerators<B> {
    pub fn new(bytes: Bytes) -> Self {
        LazyGenerators { bytes, parsed: OnceLock::new() }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn is_parsed(&self) -> bool {
        self.parsed.get().is_some()
    }

    pub(super) fn get(&self) -> Option<&B::Generators> {
        self.parsed
            .get_or_init(|| B::generators(&self.bytes, self.bytes.len() / POINT_BYTES))
            .as_ref()
    }
}

/// The producer's generators and the randomness with which one batch is verified.
pub struct Challenge<B: Backend> {
    pub generators: Arc<LazyGenerators<B>>,
    /// For the batch's weights. It is secret, and used once.
    pub seed: [u8; 32],
}

/// A number given to a piece that raises its generation's rank on arrival, before it is verified.
/// With it the rise is later confirmed, or taken back if the piece fails or is dropped.
pub type Ticket = u32;

/// Where an unverified piece came from and belongs.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub sender: PeerId,
    pub block: BlockId,
    pub generation: usize,
    /// Set if the piece raised its generation's rank on arrival.
    pub ticket: Option<Ticket>,
}

impl Origin {
    /// Whether two pieces are of one sender and one generation.
    pub fn shares_run_with(&self, other: &Origin) -> bool {
        (self.sender, self.block, self.generation) == (other.sender, other.block, other.generation)
    }
}

/// The pieces of a batch.
pub struct Suspects<B: Backend> {
    /// The pieces of each run, one run after another.
    pub pieces: Vec<(Origin, B::Piece)>,
    pub runs: Vec<SuspectRun<B>>,
}

/// Consecutive pieces of one sender and one generation, with what they are verified against.
pub struct SuspectRun<B: Backend> {
    pub sender: PeerId,
    pub block: BlockId,
    pub generation: usize,
    pub len: usize,
    /// Since when the oldest of the pieces could have been verified.
    pub checkable_since: Time,
    pub commitments: Commitments<B>,
    /// The generation's chunk and shape, if it has been decoded by now.
    pub decoded: Option<(Bytes, Shape)>,
}

/// A generation's commitments. They are kept parsed only while pieces of it are expected.
pub enum Commitments<B: Backend> {
    Parsed(Arc<B::Commitments>),
    Compressed(Manifest, Shape),
}

/// A manifest whose signature holds. It has no commitments if the producer signed nonsense.
pub struct Opened<B: Backend> {
    pub manifest: Manifest,
    pub commitments: Option<Arc<B::Commitments>>,
}

impl<B: Backend> Opened<B> {
    pub(super) fn verify(
        header: &SignedHeader,
        groups: &CheckedGroups,
        generation: usize,
        manifest: Manifest,
    ) -> Option<Self> {
        let shape = Shape::of(header.fields().geometry, generation);
        groups.is_signed::<B>(header, &manifest).then(|| Opened {
            commitments: B::commitments(manifest.commitments(), shape).map(Arc::new),
            manifest,
        })
    }
}
