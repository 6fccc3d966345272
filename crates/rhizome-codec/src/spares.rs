//! Spare generations: a Reed–Solomon code across a block, so that any of its generations can stand
//! in for any other.
//!
//! What is coded is each source generation's bytes together with a *note*, which the mesh fills with
//! the generation's manifest. A node that restores a generation can then serve it like any other.

use std::ops::Range;

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::{Geometry, SpareError};

/// So many bytes of every generation are worked on at once, which keeps them in the cache.
const STRIPE_BYTES: usize = 132 * 64;
/// A note is coded after its length.
const NOTE_LEN_BYTES: usize = 2;

/// A generation in the clear. A spare's note is not coded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Share<B> {
    /// Its bytes.
    pub chunk: B,
    /// Whatever must be restored with them. It has nearly the room of one piece.
    pub note: B,
}

/// The bytes of each spare generation, given all the source generations.
pub fn make_spares(
    geometry: Geometry,
    sources: &[Share<impl AsRef<[u8]>>],
) -> Result<Vec<Vec<u8>>, SpareError> {
    let mut spares = vec![Vec::with_capacity(geometry.spare_len()); geometry.spares()];
    let mut encoder = ReedSolomonEncoder::new(geometry.sources(), geometry.spares(), STRIPE_BYTES)?;
    let mut scratch = Vec::new();
    for stripe in stripes(geometry) {
        encoder.reset(geometry.sources(), geometry.spares(), stripe.len())?;
        for source in sources {
            encoder.add_original_shard(cut(geometry, source, stripe.clone(), &mut scratch)?)?;
        }
        for (spare, part) in spares.iter_mut().zip(encoder.encode()?.recovery_iter()) {
            spare.extend_from_slice(part);
        }
    }
    Ok(spares)
}

/// Works out the source generations that are missing from `held`, which has a place for every
/// generation and at least as many filled as there are sources.
///
/// Nothing is checked: false spares give false bytes.
pub fn restore(
    geometry: Geometry,
    held: &[Option<Share<impl AsRef<[u8]>>>],
) -> Result<Vec<(usize, Share<Vec<u8>>)>, SpareError> {
    let (sources, spares) = held.split_at_checked(geometry.sources()).ok_or(SpareError::Shape)?;
    let missing = (0..sources.len()).filter(|&generation| sources[generation].is_none());
    let mut restored: Vec<_> =
        missing.map(|generation| (generation, Vec::with_capacity(geometry.spare_len()))).collect();
    let mut decoder = ReedSolomonDecoder::new(geometry.sources(), geometry.spares(), STRIPE_BYTES)?;
    let mut scratch = Vec::new();
    for stripe in stripes(geometry) {
        decoder.reset(geometry.sources(), geometry.spares(), stripe.len())?;
        for (index, source) in present(sources) {
            let part = cut(geometry, source, stripe.clone(), &mut scratch)?;
            decoder.add_original_shard(index, part)?;
        }
        for (index, spare) in present(spares).take(restored.len()) {
            let part = spare.chunk.as_ref().get(stripe.clone()).ok_or(SpareError::Shape)?;
            decoder.add_recovery_shard(index, part)?;
        }
        let decoded = decoder.decode()?;
        for ((_, bytes), (_, part)) in restored.iter_mut().zip(decoded.restored_original_iter()) {
            bytes.extend_from_slice(part);
        }
    }
    let split = |(generation, bytes)| Ok((generation, split(geometry, generation, bytes)?));
    restored.into_iter().map(split).collect()
}

/// Builds the code's tables, which would otherwise delay the first block.
pub fn prepare_spares() {
    let spare = reed_solomon_simd::encode(1, 1, [[0; 2]]).unwrap_or_default();
    _ = reed_solomon_simd::decode(1, 1, [(0, [0; 2]); 0], spare.iter().enumerate());
}

fn stripes(geometry: Geometry) -> impl Iterator<Item = Range<usize>> {
    let len = geometry.spare_len();
    (0..len).step_by(STRIPE_BYTES).map(move |start| start..len.min(start + STRIPE_BYTES))
}

fn present<T>(places: &[Option<T>]) -> impl Iterator<Item = (usize, &T)> {
    places.iter().enumerate().filter_map(|(index, place)| Some((index, place.as_ref()?)))
}

/// One stripe of a source generation as it is coded: its bytes, its note's length, its note, and
/// zeros wherever those fall short.
fn cut<'a>(
    geometry: Geometry,
    source: &'a Share<impl AsRef<[u8]>>,
    stripe: Range<usize>,
    scratch: &'a mut Vec<u8>,
) -> Result<&'a [u8], SpareError> {
    let (chunk, note) = (source.chunk.as_ref(), source.note.as_ref());
    let note_at = geometry.source_len() + NOTE_LEN_BYTES;
    if chunk.len() > geometry.source_len() || note_at + note.len() > geometry.spare_len() {
        return Err(SpareError::Shape);
    } else if let Some(part) = chunk.get(stripe.clone()) {
        return Ok(part);
    }
    scratch.clear();
    scratch.resize(stripe.len(), 0);
    let note_len = (note.len() as u16).to_be_bytes();
    for (at, bytes) in [(0, chunk), (geometry.source_len(), &note_len), (note_at, note)] {
        let (start, end) = (at.max(stripe.start), (at + bytes.len()).min(stripe.end));
        if start < end {
            scratch[start - stripe.start..end - stripe.start]
                .copy_from_slice(&bytes[start - at..end - at]);
        }
    }
    Ok(scratch)
}

/// The inverse of [`cut`], for all stripes together.
fn split(
    geometry: Geometry,
    generation: usize,
    mut chunk: Vec<u8>,
) -> Result<Share<Vec<u8>>, SpareError> {
    let note = (chunk.get(geometry.source_len()..))
        .and_then(<[u8]>::split_first_chunk::<NOTE_LEN_BYTES>)
        .and_then(|(&len, rest)| rest.get(..u16::from_be_bytes(len).into()));
    let note = note.ok_or(SpareError::Inconsistent)?.to_vec();
    chunk.truncate(geometry.chunk_len(generation));
    Ok(Share { chunk, note })
}
