//! The slow work: signatures, checks, decoding, commitments, spares and hashing.
//!
//! A job owns all that it needs, so it can run on any thread, and jobs may finish in any order.

mod allowance;
mod restore;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rhizome_codec::Geometry;
use rhizome_link::{PeerId, Time};

pub use self::allowance::Allowance;
pub(crate) use self::restore::{Restore, Restored};
use crate::suite::{Claim, Shape, Share, Undecodable, Verdict};
use crate::{Header, Identity, Manifest, Roster, SignedHeader, Suite};

/// Something to [`run`](Job::run) on a worker thread, or on the spot if an [`Allowance`] admits it.
pub struct Job<S: Suite>(pub(crate) Task<S>);

/// The result of a [`Job`], for [`Mesh::handle_done`](crate::Mesh::handle_done).
pub struct Done<S: Suite>(pub(crate) Outcome<S>);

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
    /// Batch checks: none or one.
    pub checks: usize,
    /// Generations that the check touches.
    pub checked_generations: usize,
    /// Pieces in the check.
    pub checked_pieces: usize,
    /// Surplus pieces cleared by encoding them again.
    pub explained: usize,
    /// Source pieces decoded.
    pub decoded: usize,
    /// Bytes that spares are made from.
    pub spared: usize,
    /// Bytes that missing generations are restored from.
    pub restored: usize,
    /// Bytes hashed.
    pub hashed: usize,
}

/// One attempt at one block. A result for an attempt that was given up on is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlockId {
    pub height: u64,
    pub attempt: u32,
}

/// A producer's generators, decompressed by the first worker that needs them.
pub(crate) struct LazyGenerators<S: Suite> {
    roster: Arc<Roster>,
    producer: PeerId,
    parsed: OnceLock<Option<S::Generators>>,
}

impl<S: Suite> LazyGenerators<S> {
    pub fn new(roster: Arc<Roster>, producer: PeerId) -> Self {
        LazyGenerators { roster, producer, parsed: OnceLock::new() }
    }

    fn get(&self) -> Option<&S::Generators> {
        let bytes = &self.roster.member(self.producer).generators;
        self.parsed.get_or_init(|| S::generators(bytes, self.roster.width())).as_ref()
    }
}

/// Where a piece under check came from and belongs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    pub sender: PeerId,
    pub block: BlockId,
    pub generation: usize,
    /// Set if the piece raised its generation's rank on arrival.
    pub ticket: Option<u32>,
}

pub(crate) struct Suspect<S: Suite> {
    pub origin: Origin,
    pub piece: S::Piece,
    pub commitments: Arc<S::Commitments>,
    /// The generation in the clear, if it is known by now.
    pub decoded: Option<(Bytes, Shape)>,
}

pub(crate) enum Task<S: Suite> {
    Sign { identity: Identity, header: Header, bytes: Bytes },
    Commit(Commit<S>),
    Header { from: PeerId, header: SignedHeader, born: Option<Time> },
    Manifest { from: PeerId, block: BlockId, header: SignedHeader, generation: usize, bytes: Bytes },
    Check { generators: Arc<LazyGenerators<S>>, suspects: Vec<Suspect<S>>, seed: [u8; 32] },
    Decode { block: BlockId, generation: usize, shape: Shape, rows: Vec<S::Verified> },
    Spares { block: BlockId, geometry: Geometry, sources: Vec<Share> },
    Restore(Restore<S>),
    Hash { block: BlockId, header: SignedHeader, chunks: Vec<Bytes> },
}

pub(crate) struct Commit<S: Suite> {
    pub identity: Identity,
    pub trapdoor: Arc<S::Trapdoor>,
    pub block: BlockId,
    pub header: SignedHeader,
    pub generation: usize,
    pub chunk: Bytes,
}

pub(crate) enum Outcome<S: Suite> {
    Signed { header: SignedHeader, bytes: Bytes },
    Committed { block: BlockId, generation: usize, manifest: Manifest },
    Header { from: PeerId, header: SignedHeader, born: Option<Time>, signed: bool },
    Manifest { from: PeerId, block: BlockId, generation: usize, found: Result<Opened<S>, Bytes> },
    Checked { senders: Vec<PeerId>, verdicts: Vec<(Origin, Verdict<S>)> },
    Decoded { block: BlockId, generation: usize, chunk: Result<Bytes, Undecodable> },
    Spares { block: BlockId, spares: Vec<Bytes> },
    Restored { block: BlockId, found: Option<Vec<Restored<S>>> },
    Hashed { block: BlockId, matches: bool },
}

/// A manifest whose signature holds. It has no commitments if the producer signed nonsense.
pub(crate) struct Opened<S: Suite> {
    pub manifest: Manifest,
    pub commitments: Option<Arc<S::Commitments>>,
}

impl<S: Suite> Opened<S> {
    fn check(header: &SignedHeader, generation: usize, bytes: Bytes) -> Option<Self> {
        let shape = Shape::of(header.fields().geometry, generation);
        let manifest = Manifest::parse(header, generation, bytes)?;
        manifest.is_signed::<S>(header).then(|| Opened {
            commitments: S::commitments(manifest.commitments(), shape).map(Arc::new),
            manifest,
        })
    }
}

impl<S: Suite> Job<S> {
    /// Does the work.
    pub fn run(self) -> Done<S> {
        Done(match self.0 {
            Task::Sign { identity, header, bytes } => {
                let header = Header { hash: S::hash(&bytes), ..header }.sign::<S>(&identity);
                Outcome::Signed { header, bytes }
            }
            Task::Commit(Commit { identity, trapdoor, block, header, generation, chunk }) => {
                let shape = Shape::of(header.fields().geometry, generation);
                let commitments = S::commit(&trapdoor, &chunk, shape);
                let manifest = Manifest::sign::<S>(&identity, &header, generation, commitments);
                Outcome::Committed { block, generation, manifest }
            }
            Task::Header { from, header, born } => {
                Outcome::Header { from, signed: header.is_signed::<S>(), header, born }
            }
            Task::Manifest { from, block, header, generation, bytes } => {
                let found = Opened::check(&header, generation, bytes.clone()).ok_or(bytes);
                Outcome::Manifest { from, block, generation, found }
            }
            Task::Check { generators, suspects, seed } => check(&generators, suspects, seed),
            Task::Decode { block, generation, shape, rows } => {
                Outcome::Decoded { block, generation, chunk: S::decode(&rows, shape) }
            }
            Task::Spares { block, geometry, sources } => {
                Outcome::Spares { block, spares: S::make_parity(geometry, &sources) }
            }
            Task::Restore(restore) => {
                Outcome::Restored { block: restore.block, found: restore.run() }
            }
            Task::Hash { block, header, chunks } => {
                Outcome::Hashed { block, matches: S::matches(&chunks, &header.hash()) }
            }
        })
    }

    /// What [`run`](Job::run) will have to do, if all that it checks is honest.
    pub fn work(&self) -> Work {
        let none = Work::default();
        let pieces =
            |header: &SignedHeader, generation| header.fields().geometry.pieces(generation);
        match &self.0 {
            Task::Sign { header, .. } => {
                Work { signed: 1, hashed: header.geometry.block_len(), ..none }
            }
            Task::Commit(Commit { header, generation, .. }) => {
                Work { signed: 1, committed: pieces(header, *generation), ..none }
            }
            Task::Header { .. } => Work { signatures: 1, ..none },
            Task::Manifest { header, generation, .. } => {
                Work { signatures: 1, decompressed: pieces(header, *generation), ..none }
            }
            Task::Check { suspects, .. } => {
                let mut touched: Vec<_> = suspects
                    .iter()
                    .filter(|suspect| suspect.decoded.is_none())
                    .map(|suspect| (suspect.origin.block.height, suspect.origin.generation))
                    .collect();
                let checked_pieces = touched.len();
                touched.sort_unstable();
                touched.dedup();
                Work {
                    checks: usize::from(checked_pieces > 0),
                    checked_generations: touched.len(),
                    checked_pieces,
                    explained: suspects.len() - checked_pieces,
                    ..none
                }
            }
            Task::Decode { shape, .. } => Work { decoded: shape.pieces, ..none },
            Task::Spares { geometry, .. } => Work { spared: geometry.block_len(), ..none },
            Task::Restore(restore) => restore.work(),
            Task::Hash { header, .. } => Work { hashed: header.block_len(), ..none },
        }
    }
}

fn check<S: Suite>(
    generators: &LazyGenerators<S>,
    suspects: Vec<Suspect<S>>,
    seed: [u8; 32],
) -> Outcome<S> {
    let mut senders: Vec<PeerId> = suspects.iter().map(|suspect| suspect.origin.sender).collect();
    senders.dedup();

    // A piece that a decoded generation does not explain may still be the producer's forgery,
    // honestly passed on. Only the homomorphic check may blame its sender.
    let mut explainer = None;
    let unexplained = suspects.into_iter().filter(|suspect| {
        let Some((chunk, shape)) = &suspect.decoded else { return true };
        // Surplus comes in runs of one generation.
        let of = (suspect.origin.block, suspect.origin.generation);
        explainer.take_if(|(last, _)| *last != of);
        let (_, explains) = explainer.get_or_insert_with(|| (of, S::explainer(chunk, *shape)));
        !explains(&suspect.piece)
    });
    let (against, pieces): (Vec<_>, Vec<_>) =
        unexplained.map(|suspect| ((suspect.origin, suspect.commitments), suspect.piece)).unzip();
    let claims: Vec<_> = against
        .iter()
        .zip(pieces)
        .map(|((origin, commitments), piece)| Claim {
            sender: origin.sender.0,
            commitments: &**commitments,
            piece,
        })
        .collect();

    let verdicts = match generators.get() {
        Some(generators) if !claims.is_empty() => {
            S::verify(generators, claims, &mut StdRng::from_seed(seed))
        }
        _ => claims.iter().map(|_| Verdict::Dropped).collect(),
    };
    let verdicts = against.iter().map(|(origin, _)| *origin).zip(verdicts).collect();
    Outcome::Checked { senders, verdicts }
}
