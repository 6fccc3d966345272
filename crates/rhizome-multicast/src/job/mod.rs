//! The slow work: signatures, verification, decoding, commitments, parity and hashing.
//!
//! A job owns all that it needs, so it can run on any thread, and jobs may finish in any order.

mod groups;
mod restore;
mod signing;
mod soundness;
mod stand_in;
mod types;
mod unsigned;
mod verify;

use std::sync::Arc;

use bytes::Bytes;
use rhizome_codec::{Format, Geometry, sparse_rows};
use rhizome_link::{PeerId, Time};
use rhizome_overlay::Identity;
use rhizome_wire::header::{Header, SignedHeader};
use rhizome_wire::manifest::Manifest;
use rhizome_wire::names::{BlockHash, BlockName};

pub use self::groups::CheckedGroups;
pub use self::restore::{Restore, Restored};
pub use self::signing::Signing;
pub use self::types::Work;
pub use self::types::{
    BlockId, Challenge, Commitments, LazyGenerators, Opened, Origin, SuspectRun, Suspects, Ticket,
};
pub use self::unsigned::Unsigned;
use crate::backend::Backend;
use crate::backend::{PARTS, Shape, Share, Undecodable, Verdict};

/// A pass over a block of up to this many bytes takes a few milliseconds, and is left to one worker.
pub(crate) const MAX_UNSHARED: usize = 8 << 20;

/// Something to [`run`](Job::run) on a worker thread, or on the spot if an [`Allowance`](crate::allowance::Allowance) admits it.
/// Its result carries the time at which it was handed out.
pub struct Job<B: Backend>(pub(crate) Task<B>, pub(crate) Time);

/// The result of a [`Job`], for `Mesh::handle_done`.
pub struct Done<B: Backend>(pub(crate) Outcome<B>, pub(crate) Time);

pub enum Task<B: Backend> {
    Sign {
        identity: Identity,
        header: Header,
        bytes: Bytes,
        /// The segment that the block must begin with.
        begun: Option<Box<SignedHeader>>,
    },
    /// Signs a stream's next segment. The hasher has had all before these chunks.
    Segment {
        identity: Identity,
        header: Header,
        hasher: Box<blake3::Hasher>,
        chunks: Vec<Bytes>,
    },
    Commit(Commit<B>),
    Header {
        from: PeerId,
        header: SignedHeader,
        born: Option<Time>,
    },
    Manifest {
        from: PeerId,
        block: BlockId,
        header: SignedHeader,
        groups: CheckedGroups,
        generation: usize,
        bytes: Bytes,
    },
    Verify {
        challenge: Challenge<B>,
        /// They are verified one after another.
        batches: Vec<Suspects<B>>,
    },
    Decode {
        block: BlockId,
        generation: usize,
        shape: Shape,
        rows: Arc<B::Recoder>,
    },
    Parity {
        block: BlockId,
        geometry: Geometry,
        sources: Vec<Share>,
    },
    Restore(Restore<B>),
    Hash {
        block: BlockId,
        header: SignedHeader,
        chunks: Vec<Bytes>,
    },
    /// See [`Job::share_out`].
    Part {
        work: Work,
        run: Box<dyn FnOnce() -> Option<Outcome<B>> + Send>,
    },
}

/// Commits to a group of generations, and signs their manifests.
pub struct Commit<B: Backend> {
    pub identity: Identity,
    pub trapdoor: Arc<B::Trapdoor>,
    pub block: BlockId,
    pub header: SignedHeader,
    /// The generation of the first chunk.
    pub first: usize,
    pub chunks: Vec<Bytes>,
}

pub enum Outcome<B: Backend> {
    Signed { header: SignedHeader, bytes: Bytes },
    Contradicted { segment: BlockName },
    Segment { header: SignedHeader, hasher: Box<blake3::Hasher> },
    Committed { block: BlockId, first: usize, manifests: Vec<Manifest> },
    Header { from: PeerId, header: SignedHeader, born: Option<Time>, signed: bool },
    Manifest { from: PeerId, block: BlockId, generation: usize, found: Result<Opened<B>, Bytes> },
    Verified { senders: Vec<PeerId>, verdicts: Vec<(Origin, Verdict<B>)> },
    Decoded { block: BlockId, generation: usize, chunk: Result<Bytes, Undecodable> },
    Parity { block: BlockId, parity: Vec<Bytes> },
    Restored { block: BlockId, found: Option<Vec<Restored<B>>> },
    Hashed { block: BlockId, matches: bool },
    Unfinished,
}

/// A block's hash, or the name of the segment that it should begin with and does not.
fn hash_to_sign<B: Backend>(
    bytes: &Bytes,
    begun: Option<&SignedHeader>,
) -> Result<BlockHash, BlockName> {
    begun.map_or_else(
        || Ok(B::hash(bytes)),
        |begun| B::hash_beyond(bytes, begun).ok_or(begun.name()),
    )
}

impl<B: Backend> Job<B> {
    /// Does the work.
    pub fn run(self) -> Done<B> {
        let outcome = match self.0 {
            Task::Sign { identity, header, bytes, begun } => {
                match hash_to_sign::<B>(&bytes, begun.as_deref()) {
                    Ok(hash) => {
                        let header = Header { hash, ..header }.sign::<B>(&identity);
                        Outcome::Signed { header, bytes }
                    }
                    Err(segment) => Outcome::Contradicted { segment },
                }
            }
            Task::Segment { identity, header, mut hasher, chunks } => {
                let hash = B::hash_more(&mut hasher, &chunks);
                Outcome::Segment { header: Header { hash, ..header }.sign::<B>(&identity), hasher }
            }
            Task::Commit(Commit { identity, trapdoor, block, header, first, chunks }) => {
                let commit = |(chunk, generation)| {
                    B::commit(&trapdoor, chunk, Shape::of(header.fields().geometry, generation))
                };
                let commitments: Vec<_> = chunks.iter().zip(first..).map(commit).collect();
                let sign = |digest: &_| B::sign(identity.signing_key(), digest);
                let manifests = Manifest::sign_group(&header, first, &commitments, sign);
                Outcome::Committed { block, first, manifests }
            }
            Task::Header { from, header, born } => {
                Outcome::Header { from, signed: header.is_signed::<B>(), header, born }
            }
            Task::Manifest { from, block, header, groups, generation, bytes } => {
                let found = Manifest::parse(&header, generation, bytes.clone())
                    .and_then(|manifest| Opened::verify(&header, &groups, generation, manifest))
                    .ok_or(bytes);
                Outcome::Manifest { from, block, generation, found }
            }
            Task::Verify { challenge, batches } => {
                let runs = batches.iter().flat_map(|batch| &batch.runs);
                let mut senders: Vec<_> = runs.map(|run| run.sender).collect();
                senders.dedup();
                Outcome::Verified { senders, verdicts: verify::verify(&challenge, batches) }
            }
            Task::Decode { block, generation, shape, rows } => {
                Outcome::Decoded { block, generation, chunk: B::decode(B::rows(&rows), shape) }
            }
            Task::Parity { block, geometry, sources } => {
                Outcome::Parity { block, parity: B::make_parity(geometry, &sources) }
            }
            Task::Restore(restore) => {
                Outcome::Restored { block: restore.block, found: restore.run() }
            }
            Task::Hash { block, header, chunks } => {
                Outcome::Hashed { block, matches: B::matches(&chunks, &header.hash()) }
            }
            Task::Part { run, .. } => run().unwrap_or(Outcome::Unfinished),
        };
        Done(outcome, self.1)
    }

    /// Gives `spawn` the job, or its parts if it is a pass over a large block. The part that ends last has the outcome.
    pub fn share_out(self, mut spawn: impl FnMut(Self)) {
        let is_pass = matches!(self.0, Task::Parity { .. } | Task::Restore(_) | Task::Hash { .. });
        let whole = if is_pass { self.work() } else { Work::default() };
        let bytes = [whole.parity_from, whole.restored, whole.hashed];
        let is_large = bytes.iter().any(|&bytes| bytes > MAX_UNSHARED);
        let parts = match self.0 {
            Task::Parity { block, geometry, sources } if is_large => {
                B::make_parity_in_parts(geometry, sources)
                    .map(move |parity| Outcome::Parity { block, parity })
            }
            Task::Restore(restore @ Restore { block, .. }) if is_large => {
                restore.in_parts().map(move |found| Outcome::Restored { block, found })
            }
            Task::Hash { block, header, chunks } if is_large => {
                B::matches_in_parts(chunks, header.hash())
                    .map(move |matches| Outcome::Hashed { block, matches })
            }
            _ => return spawn(self),
        };
        let [parity_from, restored, hashed] = bytes.map(|bytes| bytes / PARTS);
        for (index, run) in parts.0.into_iter().enumerate() {
            let rest = if index + 1 == PARTS { whole } else { Work::default() };
            let work = Work { parity_from, restored, hashed, ..rest };
            spawn(Job(Task::Part { work, run }, self.1));
        }
    }

    /// What [`run`](Job::run) will have to do, if all that it verifies is honest.
    pub fn work(&self) -> Work {
        let none = Work::default();
        let pieces =
            |header: &SignedHeader, generation| header.fields().geometry.pieces(generation);
        match &self.0 {
            Task::Sign { header, .. } => {
                Work { signed: 1, hashed: header.geometry.block_len(), ..none }
            }
            Task::Segment { header, chunks, .. } => {
                Work { signed: 1, hashed: chunks.len() * header.geometry.source_len(), ..none }
            }
            Task::Commit(Commit { header, first, chunks, .. }) => Work {
                signed: if header.has_groups() { 1 } else { chunks.len() },
                committed: (0..chunks.len()).map(|position| pieces(header, first + position)).sum(),
                ..none
            },
            Task::Header { .. } => Work { signatures: 1, ..none },
            Task::Manifest { header, groups, generation, bytes, .. } => {
                let manifest = Manifest::parse(header, *generation, bytes.clone());
                let is_checked = manifest.is_some_and(|manifest| groups.contains(&manifest));
                let signatures = usize::from(!is_checked);
                Work { signatures, decompressed: pieces(header, *generation), ..none }
            }
            Task::Verify { batches, .. } => verify::work(batches),
            Task::Decode { shape, rows, .. } => {
                let rows = B::rows(rows).iter().take(shape.pieces).map(B::row_coefficients);
                let sparse = if shape.format == Format::Dense { 0 } else { sparse_rows(rows) };
                Work { decoded: shape.pieces, sparse, ..none }
            }
            Task::Parity { geometry, .. } => Work { parity_from: geometry.block_len(), ..none },
            Task::Restore(restore) => restore.work(),
            Task::Hash { header, .. } => Work { hashed: header.block_len(), ..none },
            Task::Part { work, .. } => *work,
        }
    }
}
