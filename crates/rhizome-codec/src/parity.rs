//! Parity generations: a Reed–Solomon code across a block, so that any of its generations can stand
//! in for any other.
//!
//! What is coded is each source generation's bytes together with a *note*, which the mesh fills with
//! the generation's manifest. A node that restores a generation can then serve it like any other.

use std::ops::Range;

use reed_solomon_simd::engine::{DefaultEngine, Engine, GfElement, tables, utils};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::{Geometry, MAX_PARITY, ParityError};

/// The code works on runs of 32 symbols of GF(2^16): their low bytes, and then their high bytes.
pub(crate) const RUN_BYTES: usize = 64;
const RUN_SYMBOLS: usize = RUN_BYTES / 2;
/// Room for one symbol for each parity generation.
const UNIT_BYTES: usize = MAX_PARITY.div_ceil(RUN_SYMBOLS) * RUN_BYTES;

/// So many bytes of every generation are worked on at once, which keeps them in the cache.
const SLICE_BYTES: usize = 64 * RUN_BYTES;
/// A note is coded after its length.
const NOTE_LEN_BYTES: usize = 2;

/// A generation in the clear. A parity generation's note is not coded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Share<B = Vec<u8>> {
    /// Its bytes.
    pub chunk: B,
    /// Whatever must be restored with them. It has nearly the room of one piece.
    pub note: B,
}

/// The bytes of each parity generation, given all the source generations.
pub fn make_parity(
    geometry: Geometry,
    sources: &[Share<impl AsRef<[u8]>>],
) -> Result<Vec<Vec<u8>>, ParityError> {
    let sources: Vec<_> = sources.iter().map(Some).collect();
    let mut parity: Vec<_> = (0..geometry.parity_count()).map(|_| room(geometry)).collect();
    encode(geometry, &sources, |_, parts| {
        parity.iter_mut().zip(parts).for_each(|(shard, part)| shard.extend_from_slice(part));
    })?;
    Ok(parity)
}

/// Works out the source generations that are missing from `held`, which has a place for every
/// generation and at least as many filled as there are sources.
///
/// Nothing is checked: false parity generations give false bytes.
pub fn restore(
    geometry: Geometry,
    held: &[Option<Share<impl AsRef<[u8]>>>],
) -> Result<Vec<(usize, Share)>, ParityError> {
    if held.len() != geometry.generations() {
        return Err(ParityError::Shape);
    }
    let (sources, parity) = held.split_at(geometry.sources());
    let sources: Vec<_> = sources.iter().map(Option::as_ref).collect();
    let missing: Vec<_> = (0..sources.len()).filter(|&index| sources[index].is_none()).collect();
    let parity = present(parity).map(|(index, shard)| (index, shard.chunk.as_ref()));
    let parity: Vec<_> = parity.take(missing.len()).collect();
    if parity.iter().any(|(_, shard)| shard.len() != geometry.parity_len()) {
        return Err(ParityError::Shape);
    }

    // The code is linear. Take from a parity generation what the sources at hand put into it, and
    // the residue is a combination of the few missing ones alone. That costs a quarter of a general
    // decode.
    let weights = weights(geometry, &sources, parity.iter().map(|shard| shard.0))?;
    let mut restored: Vec<_> = missing.iter().map(|_| room(geometry)).collect();
    let (engine, mut residue, mut term) = (DefaultEngine::new(), Vec::new(), Vec::new());
    encode(geometry, &sources, |slice, known| {
        restored.iter_mut().for_each(|bytes| bytes.resize(slice.end, 0));
        for (column, &(index, shard)) in parity.iter().enumerate() {
            shard[slice.clone()].as_chunks().0.clone_into(&mut residue);
            utils::xor(&mut residue, known[index].as_chunks().0);
            for (bytes, weights) in restored.iter_mut().zip(&weights) {
                term.clone_from(&residue);
                engine.mul(&mut term, weights[column]);
                utils::xor(bytes[slice.clone()].as_chunks_mut().0, &term);
            }
        }
    })?;
    let split = |(generation, bytes)| Ok((generation, split(geometry, generation, bytes)?));
    missing.into_iter().zip(restored).map(split).collect()
}

/// Builds the code's tables, which would otherwise delay the first block.
pub fn prepare_parity() {
    _ = (tables::get_log_walsh(), DefaultEngine::new());
}

/// Codes the sources, with zeros for any that are missing, and shows `take` each slice of the
/// parity generations.
fn encode(
    geometry: Geometry,
    sources: &[Option<&Share<impl AsRef<[u8]>>>],
    mut take: impl FnMut(Range<usize>, &[&[u8]]),
) -> Result<(), ParityError> {
    let mut encoder =
        ReedSolomonEncoder::new(geometry.sources(), geometry.parity_count(), SLICE_BYTES)?;
    let mut scratch = Vec::new();
    for start in (0..geometry.parity_len()).step_by(SLICE_BYTES) {
        let slice = start..geometry.parity_len().min(start + SLICE_BYTES);
        encoder.reset(geometry.sources(), geometry.parity_count(), slice.len())?;
        for source in sources {
            encoder.add_original_shard(match source {
                Some(source) => cut(geometry, source, slice.clone(), &mut scratch)?,
                None => &[0; SLICE_BYTES][..slice.len()],
            })?;
        }
        take(slice, &encoder.encode()?.recovery_iter().collect::<Vec<_>>());
    }
    Ok(())
}

/// For each missing source, the logarithm of each parity generation's weight in it.
///
/// One tiny decode finds them all: the sources at hand are zero, and the `n`th parity generation is
/// one at its `n`th symbol. No weight is zero, or fewer generations than there are sources would
/// decide one.
fn weights<T>(
    geometry: Geometry,
    sources: &[Option<T>],
    parity: impl Iterator<Item = usize>,
) -> Result<Vec<Vec<GfElement>>, ParityError> {
    let mut decoder =
        ReedSolomonDecoder::new(geometry.sources(), geometry.parity_count(), UNIT_BYTES)?;
    for (index, _) in present(sources) {
        decoder.add_original_shard(index, [0; UNIT_BYTES])?;
    }
    for (symbol, index) in parity.enumerate() {
        let mut unit = [0; UNIT_BYTES];
        unit[symbol / RUN_SYMBOLS * RUN_BYTES + symbol % RUN_SYMBOLS] = 1;
        decoder.add_recovery_shard(index, unit)?;
    }
    let log = &tables::get_exp_log().log;
    let logarithms = |(_, runs): (usize, &[u8])| {
        let symbols = runs.chunks(RUN_BYTES).flat_map(|run| run.iter().zip(&run[RUN_SYMBOLS..]));
        symbols.map(|(&low, &high)| log[usize::from(u16::from_le_bytes([low, high]))]).collect()
    };
    Ok(decoder.decode()?.restored_original_iter().map(logarithms).collect())
}

fn room(geometry: Geometry) -> Vec<u8> {
    Vec::with_capacity(geometry.parity_len())
}

fn present<T>(places: &[Option<T>]) -> impl Iterator<Item = (usize, &T)> {
    places.iter().enumerate().filter_map(|(index, place)| Some((index, place.as_ref()?)))
}

/// One slice of a source generation as it is coded: its bytes, its note's length, its note, and
/// zeros wherever those fall short.
fn cut<'a>(
    geometry: Geometry,
    source: &'a Share<impl AsRef<[u8]>>,
    slice: Range<usize>,
    scratch: &'a mut Vec<u8>,
) -> Result<&'a [u8], ParityError> {
    let (chunk, note) = (source.chunk.as_ref(), source.note.as_ref());
    let note_at = geometry.source_len() + NOTE_LEN_BYTES;
    if chunk.len() > geometry.source_len() || note_at + note.len() > geometry.parity_len() {
        return Err(ParityError::Shape);
    } else if let Some(part) = chunk.get(slice.clone()) {
        return Ok(part);
    }
    scratch.clear();
    scratch.resize(slice.len(), 0);
    let note_len = (note.len() as u16).to_be_bytes();
    for (at, bytes) in [(0, chunk), (geometry.source_len(), &note_len), (note_at, note)] {
        let (start, end) = (at.max(slice.start), (at + bytes.len()).min(slice.end));
        if start < end {
            scratch[start - slice.start..end - slice.start]
                .copy_from_slice(&bytes[start - at..end - at]);
        }
    }
    Ok(scratch)
}

/// The inverse of [`cut`], for all slices together.
fn split(geometry: Geometry, generation: usize, mut chunk: Vec<u8>) -> Result<Share, ParityError> {
    let note = (chunk.get(geometry.source_len()..))
        .and_then(<[u8]>::split_first_chunk::<NOTE_LEN_BYTES>)
        .and_then(|(&len, rest)| rest.get(..u16::from_be_bytes(len).into()));
    let note = note.ok_or(ParityError::Inconsistent)?.to_vec();
    chunk.truncate(geometry.chunk_len(generation));
    Ok(Share { chunk, note })
}
