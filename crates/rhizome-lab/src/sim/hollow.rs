//! A backend with real coefficients and ranks, and one word in place of each payload.
//!
//! A generation is a single number `x`, and its source piece `i` is `x · WEIGHTS[i]`. Payloads are
//! mixed as their coefficients are, so a piece `(c, y)` is valid exactly if `y = x · <c, WEIGHTS>`.
//! The "commitment" is `x` itself. An error in a payload therefore behaves as a real one does: the
//! check finds it, two may cancel, and unchecked it spreads to every mix and ruins the decode.
//! Nothing here is secret or hard to forge.

use std::collections::VecDeque;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use rand::{CryptoRng, Rng};
use rhizome_codec::{
    Coefficients, Combination, Format, GENERATION_PIECES, Geometry, POINT_BYTES, payload_len,
};
use rhizome_mesh::backend::{Claim, Shape, Share, Signatures, Undecodable, Verdict};
use rhizome_mesh::{Backend, BlockHash, Manifest, PublicKey, SignedHeader};

use super::LabBackend;
use crate::plan::BlockPlan;

/// Small enough that no weighted sum of coefficients overflows 32 bits.
const WEIGHTS: [i16; GENERATION_PIECES] = [
    1597, 211, 1933, 739, 1201, 383, 1777, 563, 997, 1451, 127, 1861, 653, 1319, 307, 1693, 877,
    1109, 461, 2027, 79, 1523, 811, 1259, 263, 1741, 601, 1061, 1987, 173, 1399, 929,
];

/// The backend for large simulations. `Hollow<false>` passes every piece unchecked, to show what the
/// check is worth.
#[derive(Clone, Copy, Debug)]
pub struct Hollow<const CHECKED: bool = true>;

/// A piece of the [`Hollow`] backend. On the wire its payload follows its coefficients.
#[derive(Clone, Copy, Debug)]
pub struct HollowPiece {
    coefficients: Coefficients,
    payload: i64,
    pieces: u8,
}

impl HollowPiece {
    fn is_mix_of(&self, generation: u32) -> bool {
        self.payload == i64::from(generation) * weigh(&self.coefficients)
    }
}

fn weigh(coefficients: &Coefficients) -> i64 {
    let terms = coefficients.as_array().iter().zip(WEIGHTS);
    terms.map(|(&value, weight)| i32::from(value) * i32::from(weight)).sum::<i32>().into()
}

/// The number that a chunk or a block begins with. A block's generations count up from its own, so
/// a block's chunks, put together, can stand for it.
fn number(bytes: &[u8]) -> u32 {
    bytes.first_chunk().map_or(0, |&number| u32::from_le_bytes(number))
}

fn chunk_of(number: u32) -> Bytes {
    Bytes::copy_from_slice(&number.to_le_bytes())
}

fn signature(key: &[u8; 32], digest: &[u8; 32]) -> [u8; 64] {
    let mut signature = [0; 64];
    signature[..32].copy_from_slice(key);
    signature[32..].copy_from_slice(digest);
    signature
}

impl<const CHECKED: bool> LabBackend for Hollow<CHECKED> {
    const PAYLOADS: bool = false;

    fn block(block: &BlockPlan, seed: u64) -> Bytes {
        let mut bytes = BlockPlan { size: size_of::<u32>(), ..*block }.bytes(seed);
        bytes.extend(block.size.to_le_bytes());
        bytes.into()
    }

    fn encode(chunk: &Bytes, shape: Shape, count: usize, rng: &mut impl Rng) -> Vec<HollowPiece> {
        let (generation, pieces) = (i64::from(number(chunk)), shape.pieces as u8);
        let mixes = (0..count).map(|_| Combination::of_source(shape.pieces, rng).coefficients);
        let piece = |coefficients| HollowPiece {
            coefficients,
            payload: generation * weigh(&coefficients),
            pieces,
        };
        mixes.map(piece).collect()
    }

    fn write(piece: &HollowPiece, format: Format, bits: u8, out: &mut Vec<u8>) {
        format.write_coefficients(&piece.coefficients, piece.pieces.into(), bits, out);
        out.extend_from_slice(&piece.payload.to_le_bytes());
    }

    fn shift(bytes: &mut [u8], _: usize, error: i16) {
        change(bytes, |payload| payload.wrapping_add(error.into()));
    }

    fn scale(payload: &mut [u8], _: usize, factor: i16) {
        change(payload, |payload| payload.wrapping_mul(factor.into()));
    }

    /// One word leaves no room for a forgery, so a plan with a forger is refused.
    fn forge(_: &mut [u8], _: &[u8; 32], _: usize) {}
}

/// Changes the payload that some bytes end in.
fn change(bytes: &mut [u8], how: impl FnOnce(i64) -> i64) {
    if let Some(payload) = bytes.last_chunk_mut() {
        *payload = how(i64::from_le_bytes(*payload)).to_le_bytes();
    }
}

impl<const CHECKED: bool> Signatures for Hollow<CHECKED> {
    fn sign(key: &SigningKey, digest: &[u8; 32]) -> [u8; 64] {
        signature(key.verifying_key().as_bytes(), digest)
    }

    fn is_signed(key: &PublicKey, digest: &[u8; 32], claimed: &[u8; 64]) -> bool {
        *claimed == signature(key, digest)
    }
}

impl<const CHECKED: bool> Backend for Hollow<CHECKED> {
    type Generators = ();
    type Trapdoor = ();
    type Commitments = u32;
    type Piece = HollowPiece;
    type Verified = HollowPiece;
    type Recoder = Vec<HollowPiece>;

    fn block_len(block: &Bytes) -> usize {
        block.last_chunk().map_or(0, |&len| usize::from_le_bytes(len))
    }

    fn hash(block: &Bytes) -> BlockHash {
        BlockHash::of(&number(block).to_le_bytes())
    }

    fn matches(chunks: &[Bytes], hash: &BlockHash) -> bool {
        chunks.first().is_some_and(|first| Self::hash(first) == *hash)
            && chunks.windows(2).all(|pair| number(&pair[0]).wrapping_add(1) == number(&pair[1]))
    }

    fn chunk(block: &Bytes, _: Geometry, generation: usize) -> Bytes {
        chunk_of(number(block).wrapping_add(generation as u32))
    }

    fn take_chunk(parts: &mut VecDeque<Bytes>, geometry: Geometry, generation: usize) -> Bytes {
        parts.truncate(1);
        Self::chunk(&parts[0], geometry, generation)
    }

    fn hash_more(hasher: &mut blake3::Hasher, chunks: &[Bytes]) -> BlockHash {
        if hasher.count() == 0 {
            hasher.update(&chunks[0]);
        }
        BlockHash(hasher.finalize().into())
    }

    fn hash_beyond(block: &Bytes, segment: &SignedHeader) -> Option<BlockHash> {
        Some(Self::hash(block)).filter(|&hash| hash == segment.hash())
    }

    fn generators(_: &[u8], _: usize) -> Option<()> {
        Some(())
    }

    fn trapdoor(_: &[u8; 32], _: usize) {}

    fn commit((): &(), chunk: &Bytes, _: Shape) -> Vec<u8> {
        chunk.to_vec()
    }

    fn commitments(bytes: &[u8], _: Shape) -> Option<u32> {
        bytes.try_into().ok().map(u32::from_le_bytes)
    }

    fn parse(bytes: &[u8], shape: Shape) -> Option<HollowPiece> {
        let (coefficients, payload) = shape.format.parse_coefficients(bytes, shape.pieces).ok()?;
        let payload = i64::from_le_bytes(payload.try_into().ok()?);
        Some(HollowPiece { coefficients, payload, pieces: shape.pieces as u8 })
    }

    fn coefficients(piece: &HollowPiece) -> &Coefficients {
        &piece.coefficients
    }

    fn verify((): &(), claims: Vec<Claim<'_, Self>>, _: &mut impl CryptoRng) -> Vec<Verdict<Self>> {
        // As in the real check, a sender's first bad piece is the proof and its others are dropped.
        let mut proofs: Vec<(u32, usize)> = Vec::new();
        for (position, claim) in claims.iter().enumerate() {
            let is_bad = CHECKED && !claim.piece.is_mix_of(*claim.commitments);
            if is_bad && proofs.iter().all(|&(sender, _)| sender != claim.sender) {
                proofs.push((claim.sender, position));
            }
        }
        let verdict = |(position, claim): (usize, Claim<'_, Self>)| match proofs
            .iter()
            .find(|&&(sender, _)| sender == claim.sender)
        {
            None => Verdict::Valid(claim.piece),
            Some(&(_, proof)) if proof == position => Verdict::Invalid,
            Some(_) => Verdict::Dropped,
        };
        claims.into_iter().enumerate().map(verdict).collect()
    }

    fn explained(chunk: &Bytes, _: Shape, run: &[&HollowPiece]) -> Vec<bool> {
        let generation = number(chunk);
        run.iter().map(|piece| piece.is_mix_of(generation)).collect()
    }

    fn push(rows: &mut Vec<HollowPiece>, piece: HollowPiece) {
        rows.reserve_exact(usize::from(piece.pieces).saturating_sub(rows.len()));
        rows.push(piece);
    }

    fn rows(rows: &Vec<HollowPiece>) -> &[HollowPiece] {
        rows
    }

    fn row_coefficients(row: &HollowPiece) -> &Coefficients {
        &row.coefficients
    }

    fn recode(rows: &Vec<HollowPiece>, mixes: &[Combination], payloads: &mut [&mut [u8]]) {
        for (mix, payload) in mixes.iter().zip(payloads) {
            let terms = rows.iter().zip(mix.multipliers);
            let terms = terms.map(|(row, multiplier)| row.payload.wrapping_mul(multiplier.into()));
            payload.copy_from_slice(&terms.fold(0, i64::wrapping_add).to_le_bytes());
        }
    }

    fn encode_chunk(chunk: &Bytes, _: Shape, mixes: &[Combination], payloads: &mut [&mut [u8]]) {
        for (mix, payload) in mixes.iter().zip(payloads) {
            let mixed = i64::from(number(chunk)) * weigh(&mix.coefficients);
            payload.copy_from_slice(&mixed.to_le_bytes());
        }
    }

    fn decode(rows: &[HollowPiece], shape: Shape) -> Result<Bytes, Undecodable> {
        let rows = rows.get(..shape.pieces).ok_or(Undecodable::Malformed)?;
        let generation = (rows.iter())
            .find_map(|row| row.payload.checked_div(weigh(&row.coefficients)))
            .and_then(|generation| u32::try_from(generation).ok())
            .filter(|&generation| rows.iter().all(|row| row.is_mix_of(generation)));
        // Nearly every field element stands for some bytes, so a real decode notices no error either.
        let noise = || rows.iter().fold(0, |noise, row| noise ^ row.payload as u32);
        Ok(chunk_of(generation.unwrap_or_else(noise)))
    }

    /// The spares go on counting.
    fn make_parity(geometry: Geometry, sources: &[Share]) -> Vec<Bytes> {
        let spare = |generation| Self::chunk(&sources[0].chunk, geometry, generation);
        (geometry.sources()..geometry.generations()).map(spare).collect()
    }

    fn restore(header: &SignedHeader, held: &[Option<Share>]) -> Option<Vec<(usize, Share)>> {
        let mut firsts = (held.iter().zip(0..)).filter_map(|(share, generation)| {
            Some(number(&share.as_ref()?.chunk).wrapping_sub(generation))
        });
        let first = firsts.next().filter(|&first| firsts.all(|other| other == first))?;
        let (fields, mut restored, mut next) = (header.fields(), Vec::new(), 0);
        let chunk = |generation: usize| chunk_of(first.wrapping_add(generation as u32));
        while let Some(missing) =
            (next..fields.geometry.sources()).find(|&source| held[source].is_none())
        {
            let group = Manifest::source_group(fields.geometry, missing);
            let commitments: Vec<_> = group.clone().map(|source| chunk(source).to_vec()).collect();
            let sign = |digest: &_| signature(&fields.producer, digest);
            let manifests = Manifest::sign_group(header, group.start, &commitments, sign);
            next = group.end;
            for (source, manifest) in
                group.zip(manifests).filter(|(source, _)| held[*source].is_none())
            {
                restored.push((source, Share { chunk: chunk(source), note: manifest.note() }));
            }
        }
        Some(restored)
    }

    /// With one word to a generation, one piece settles it.
    fn systematic(chunk: &Bytes, shape: Shape) -> Vec<HollowPiece> {
        let coefficients = Coefficients::unit(0);
        let payload = i64::from(number(chunk)) * weigh(&coefficients);
        vec![HollowPiece { coefficients, payload, pieces: shape.pieces as u8 }]
    }

    fn omitted_from_piece(shape: Shape) -> usize {
        payload_len(shape.width) - size_of::<i64>()
    }

    fn omitted_from_manifest(shape: Shape) -> usize {
        shape.pieces * POINT_BYTES - size_of::<u32>()
    }
}
