//! The seam between the protocol and its arithmetic.
//!
//! The protocol decides what to send from coefficients and ranks alone. Everything that touches
//! payload bytes, the curve or a signature goes through [`Backend`], so that a simulator can run
//! thousands of nodes without them. A node only ever uses [`Ristretto`].

mod hash;
mod parts;
mod ristretto;

use std::collections::VecDeque;

use bytes::Bytes;
pub use parts::{PARTS, Parts};
use rand::CryptoRng;
use rhizome_codec::{Coefficients, Combination, Format, Geometry};
pub use rhizome_overlay::Signatures;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::BlockHash;
pub use ristretto::Ristretto;

/// A generation's decoded bytes, with its manifest as the `note` that parity covers too.
pub type Share = rhizome_codec::Share<Bytes>;

/// The dimensions of one generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// How the generation is coded.
    pub format: Format,
    /// How many source pieces the generation has, which is its full rank.
    pub pieces: usize,
    /// Field elements in a piece.
    pub width: usize,
    /// How many bytes the generation holds.
    pub bytes: usize,
}

impl Shape {
    /// The shape of one generation of a block.
    pub fn of(geometry: Geometry, generation: usize) -> Shape {
        Shape {
            format: geometry.format(),
            pieces: geometry.pieces(generation),
            width: geometry.width(),
            bytes: geometry.chunk_len(generation),
        }
    }

    /// The most bits that a coefficient may have.
    pub fn most_bits(self) -> u8 {
        self.format.most_bits(self.pieces)
    }
}

/// A piece to be verified.
pub struct Claim<'a, B: Backend> {
    /// Who sent the piece. The verifier splits a failed batch by sender.
    pub sender: u32,
    /// The commitments of the piece's generation.
    pub commitments: &'a B::Commitments,
    /// The piece.
    pub piece: B::Piece,
}

/// What verification found out about one piece.
pub enum Verdict<B: Backend> {
    /// The piece is the combination that its coefficients say.
    Valid(B::Verified),
    /// The piece is not the combination that its coefficients say, which proves its sender dishonest.
    Invalid,
    /// Left unexamined, because its sender was already proven dishonest.
    Dropped,
}

/// Why a generation at full rank did not decode.
#[derive(Debug)]
pub enum Undecodable {
    /// These rows were independent to the rank tracker but are not in the field.
    Redundant(Vec<usize>),
    /// The result is no honest encoding of any bytes. Only the producer can cause this.
    Malformed,
}

/// Payload arithmetic and signatures. A *chunk* is one generation's share of a block's bytes.
pub trait Backend: Signatures + Sized + 'static {
    /// A producer's public generators.
    type Generators: Send + Sync;
    /// The generators' discrete logarithms, which only the producer knows.
    type Trapdoor: Send + Sync;
    /// One generation's commitments, ready for use.
    type Commitments: Send + Sync;
    /// A piece that has not been verified.
    type Piece: Send;
    /// A piece that has passed verification.
    type Verified: Clone + Send;
    /// The verified pieces of one generation.
    type Recoder: Clone + Default + Send + Sync;

    /// The length of the block that these bytes stand for.
    fn block_len(block: &Bytes) -> usize;
    /// The hash that a header gives for this block.
    fn hash(block: &Bytes) -> BlockHash;
    /// Whether these chunks, in order, are the block with this hash.
    fn matches(chunks: &[Bytes], hash: &BlockHash) -> bool;
    /// Cuts one generation's chunk out of a block.
    fn chunk(block: &Bytes, geometry: Geometry, generation: usize) -> Bytes;

    /// Takes the next generation's chunk off the front of a stream's `parts`, which hold at least so much.
    fn take_chunk(parts: &mut VecDeque<Bytes>, geometry: Geometry, generation: usize) -> Bytes {
        let (mut taken, mut lacking) = (Vec::new(), geometry.chunk_len(generation));
        while let Some(part) = parts.front_mut().filter(|_| lacking > 0) {
            let front = part.split_to(lacking.min(part.len()));
            lacking -= front.len();
            taken.push(front);
            parts.pop_front_if(|part| part.is_empty());
        }
        if taken.len() == 1 { taken.remove(0) } else { taken.concat().into() }
    }
    /// Hashes a stream's next chunks, and gives the hash of all its bytes so far.
    fn hash_more(hasher: &mut blake3::Hasher, chunks: &[Bytes]) -> BlockHash {
        chunks.iter().for_each(|chunk| _ = hasher.update(chunk));
        BlockHash(hasher.finalize().into())
    }
    /// Like [`Backend::hash`], if the block begins with a segment's bytes.
    fn hash_beyond(block: &Bytes, segment: &SignedHeader) -> Option<BlockHash> {
        let (first, rest) = block.split_at_checked(segment.block_len())?;
        let mut hasher = blake3::Hasher::new();
        let begins_so = hasher.update(first).finalize() == segment.hash().0;
        begins_so.then(|| BlockHash(hasher.update(rest).finalize().into()))
    }

    /// Reads the first `width` generators of a roster entry.
    fn generators(bytes: &[u8], width: usize) -> Option<Self::Generators>;
    /// Derives a producer's trapdoor.
    fn trapdoor(seed: &[u8; 32], width: usize) -> Self::Trapdoor;
    /// Commits to a generation, giving the bytes that its manifest carries.
    fn commit(trapdoor: &Self::Trapdoor, chunk: &Bytes, shape: Shape) -> Vec<u8>;
    /// Reads what [`Backend::commit`] wrote.
    fn commitments(bytes: &[u8], shape: Shape) -> Option<Self::Commitments>;

    /// Reads a piece off the wire.
    fn parse(bytes: &[u8], shape: Shape) -> Option<Self::Piece>;
    /// The combination that a piece claims to be.
    fn coefficients(piece: &Self::Piece) -> &Coefficients;

    /// Verifies a batch. The verdicts come in the order of the claims.
    fn verify(
        generators: &Self::Generators,
        claims: Vec<Claim<'_, Self>>,
        rng: &mut impl CryptoRng,
    ) -> Vec<Verdict<Self>>;
    /// Tells whether each piece of a run is a true combination of a decoded chunk: far cheaper than [`Backend::verify`].
    fn explained(chunk: &Bytes, shape: Shape, run: &[&Self::Piece]) -> Vec<bool>;

    /// Adds a row.
    fn push(recoder: &mut Self::Recoder, piece: Self::Verified);
    /// The rows so far.
    fn rows(recoder: &Self::Recoder) -> &[Self::Verified];
    /// The combination that a row is.
    fn row_coefficients(row: &Self::Verified) -> &Coefficients;
    /// Writes the payloads of these combinations of the rows. On the wire each follows its coefficients.
    fn recode(recoder: &Self::Recoder, combinations: &[Combination], payloads: &mut [&mut [u8]]);
    /// Like [`Backend::recode`], for combinations of a chunk's source pieces.
    fn encode_chunk(
        chunk: &Bytes,
        shape: Shape,
        combinations: &[Combination],
        payloads: &mut [&mut [u8]],
    );
    /// Recovers a chunk from a full set of rows.
    fn decode(rows: &[Self::Verified], shape: Shape) -> Result<Bytes, Undecodable>;

    /// The chunks of the parity generations.
    fn make_parity(geometry: Geometry, sources: &[Share]) -> Vec<Bytes>;
    /// The source generations that `held` lacks, unverified.
    fn restore(header: &SignedHeader, held: &[Option<Share>]) -> Option<Vec<(usize, Share)>>;
    /// Pieces of a chunk that all verify only if every combination of it would.
    fn systematic(chunk: &Bytes, shape: Shape) -> Vec<Self::Piece>;

    /// [`Backend::matches`], for several threads.
    fn matches_in_parts(chunks: Vec<Bytes>, hash: BlockHash) -> Parts<bool> {
        Parts::at_last((chunks, hash), |(chunks, hash)| Self::matches(&chunks, &hash))
    }
    /// [`Backend::make_parity`], for several threads.
    fn make_parity_in_parts(geometry: Geometry, sources: Vec<Share>) -> Parts<Vec<Bytes>> {
        Parts::at_last((geometry, sources), |(geometry, sources)| {
            Self::make_parity(geometry, &sources)
        })
    }
    /// [`Backend::restore`], for several threads.
    fn restore_in_parts(
        header: SignedHeader,
        held: Vec<Option<Share>>,
    ) -> Parts<Option<Vec<(usize, Share)>>> {
        Parts::at_last((header, held), |(header, held)| Self::restore(&header, &held))
    }

    /// How many bytes shorter than a real piece this backend's are.
    fn omitted_from_piece(_shape: Shape) -> usize {
        0
    }
    /// How many bytes shorter than real commitments this backend's are.
    fn omitted_from_manifest(_shape: Shape) -> usize {
        0
    }
}
