//! The real arithmetic: the codec over ristretto255, BLAKE3 and Ed25519.

use bytes::Bytes;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use rand::CryptoRng;
use rhizome_codec as codec;
use rhizome_codec::{Coefficients, Combination, DecodeError, Geometry, POINT_BYTES, Source};
use rhizome_overlay::PublicKey;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::BlockHash;

use super::{Backend, Claim, Parts, Shape, Share, Signatures, Undecodable, Verdict, hash};

/// The backend that nodes run.
#[derive(Clone, Copy, Debug)]
pub struct Ristretto;

fn source(chunk: &Bytes, shape: Shape) -> Source {
    Source::from_bytes(chunk, shape.pieces, shape.width)
}

fn shared(restored: Vec<(usize, codec::Share)>) -> Vec<(usize, Share)> {
    let share = |share: codec::Share| Share { chunk: share.chunk.into(), note: share.note.into() };
    restored.into_iter().map(|(generation, restored)| (generation, share(restored))).collect()
}

impl Signatures for Ristretto {
    fn sign(key: &SigningKey, digest: &[u8; 32]) -> [u8; 64] {
        key.sign(digest).to_bytes()
    }

    fn is_signed(key: &PublicKey, digest: &[u8; 32], signature: &[u8; 64]) -> bool {
        VerifyingKey::from_bytes(key)
            .and_then(|key| key.verify_strict(digest, &Signature::from_bytes(signature)))
            .is_ok()
    }
}

impl Backend for Ristretto {
    type Generators = codec::Generators;
    type Trapdoor = codec::Trapdoor;
    type Commitments = codec::Commitments;
    type Piece = codec::Piece;
    type Verified = codec::VerifiedPiece;
    type Recoder = codec::Recoder;

    fn block_len(block: &Bytes) -> usize {
        block.len()
    }

    fn hash(block: &Bytes) -> BlockHash {
        BlockHash::of(block)
    }

    fn matches(chunks: &[Bytes], hash: &BlockHash) -> bool {
        hash::whole(chunks) == hash.0
    }

    fn matches_in_parts(chunks: Vec<Bytes>, hash: BlockHash) -> Parts<bool> {
        Parts::new(
            (chunks, hash),
            |(chunks, _), part| hash::branches(chunks, part),
            |(chunks, hash), parts| hash::join(&chunks, &parts.concat()) == hash.0,
        )
    }

    fn chunk(block: &Bytes, geometry: Geometry, generation: usize) -> Bytes {
        block.slice(geometry.bytes(generation))
    }

    fn generators(bytes: &[u8], width: usize) -> Option<Self::Generators> {
        codec::Generators::parse(bytes.get(..width * POINT_BYTES)?).ok()
    }

    fn trapdoor(seed: &[u8; 32], width: usize) -> Self::Trapdoor {
        codec::Trapdoor::from_seed(seed, width)
    }

    fn commit(trapdoor: &Self::Trapdoor, chunk: &Bytes, shape: Shape) -> Vec<u8> {
        trapdoor.commit(&source(chunk, shape))
    }

    fn commitments(bytes: &[u8], shape: Shape) -> Option<Self::Commitments> {
        codec::Commitments::parse(bytes).ok().filter(|points| points.len() == shape.pieces)
    }

    fn parse(bytes: &[u8], shape: Shape) -> Option<Self::Piece> {
        codec::Piece::parse_in(shape.format, bytes, shape.pieces, shape.width).ok()
    }

    fn coefficients(piece: &Self::Piece) -> &Coefficients {
        piece.coefficients()
    }

    fn verify(
        generators: &Self::Generators,
        claims: Vec<Claim<'_, Self>>,
        rng: &mut impl CryptoRng,
    ) -> Vec<Verdict<Self>> {
        let claims = claims
            .into_iter()
            .map(|Claim { sender, commitments, piece }| codec::Claim { sender, commitments, piece })
            .collect();
        codec::verify(generators, claims, rng)
            .into_iter()
            .map(|verdict| match verdict {
                codec::Verdict::Valid(piece) => Verdict::Valid(piece),
                codec::Verdict::Invalid => Verdict::Invalid,
                codec::Verdict::Dropped => Verdict::Dropped,
            })
            .collect()
    }

    fn explained(chunk: &Bytes, shape: Shape, run: &[&Self::Piece]) -> Vec<bool> {
        Source::bytes_match(chunk, shape.pieces, shape.width, run)
    }

    fn push(recoder: &mut Self::Recoder, piece: Self::Verified) {
        recoder.push(piece);
    }

    fn rows(recoder: &Self::Recoder) -> &[Self::Verified] {
        recoder.rows()
    }

    fn row_coefficients(row: &Self::Verified) -> &Coefficients {
        row.coefficients()
    }

    fn recode(recoder: &Self::Recoder, combinations: &[Combination], payloads: &mut [&mut [u8]]) {
        recoder.write_payloads(combinations, payloads);
    }

    fn encode_chunk(
        chunk: &Bytes,
        shape: Shape,
        combinations: &[Combination],
        payloads: &mut [&mut [u8]],
    ) {
        Source::write_payloads(chunk, shape.pieces, shape.width, combinations, payloads);
    }

    fn make_parity(geometry: Geometry, sources: &[Share]) -> Vec<Bytes> {
        let parity = codec::make_parity(geometry, sources).unwrap_or_default();
        parity.into_iter().map(Bytes::from).collect()
    }

    fn restore(header: &SignedHeader, held: &[Option<Share>]) -> Option<Vec<(usize, Share)>> {
        codec::restore(header.fields().geometry, held).ok().map(shared)
    }

    fn make_parity_in_parts(geometry: Geometry, sources: Vec<Share>) -> Parts<Vec<Bytes>> {
        Parts::new(
            (geometry, sources),
            |(geometry, sources), part| codec::parity_part(*geometry, sources, part).ok(),
            |_, parts| {
                let parts = Option::from_iter(parts).unwrap_or_default();
                codec::join_parts(parts).into_iter().map(Bytes::from).collect()
            },
        )
    }

    fn restore_in_parts(
        header: SignedHeader,
        held: Vec<Option<Share>>,
    ) -> Parts<Option<Vec<(usize, Share)>>> {
        Parts::new(
            (header.fields().geometry, held),
            |(geometry, held), part| codec::restore_part(*geometry, held, part).ok(),
            |(geometry, held), parts| {
                codec::join_restored(geometry, &held, Option::from_iter(parts)?).ok().map(shared)
            },
        )
    }

    fn systematic(chunk: &Bytes, shape: Shape) -> Vec<Self::Piece> {
        source(chunk, shape).systematic().collect()
    }

    fn decode(rows: &[Self::Verified], shape: Shape) -> Result<Bytes, Undecodable> {
        match codec::decode(rows, shape.bytes) {
            Ok(bytes) => Ok(bytes.into()),
            Err(DecodeError::Singular { redundant }) => Err(Undecodable::Redundant(redundant)),
            Err(_) => Err(Undecodable::Malformed),
        }
    }
}
