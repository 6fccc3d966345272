//! Spare generations: a Reed–Solomon code across a block, so that any of its generations can stand
//! in for any other.
//!
//! What is coded is each source generation's bytes together with a *note*, which the mesh fills with
//! the generation's manifest. A node that restores a generation can then serve it like any other.

use std::ops::Range;

use reed_solomon_simd::engine::{DefaultEngine, Engine, GfElement, tables, utils};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::{Geometry, MAX_SPARES, SpareError};

/// The code works on runs of 32 symbols of GF(2^16): their low bytes, and then their high bytes.
pub(crate) const RUN_BYTES: usize = 64;
const RUN_SYMBOLS: usize = RUN_BYTES / 2;
/// Room for one symbol for each spare.
const UNIT_BYTES: usize = MAX_SPARES.div_ceil(RUN_SYMBOLS) * RUN_BYTES;

/// So many bytes of every generation are worked on at once, which keeps them in the cache.
const STRIPE_BYTES: usize = 64 * RUN_BYTES;
/// A note is coded after its length.
const NOTE_LEN_BYTES: usize = 2;

/// A generation in the clear. A spare's note is not coded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Share<B = Vec<u8>> {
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
    let sources: Vec<_> = sources.iter().map(Some).collect();
    let mut spares: Vec<_> = (0..geometry.spares()).map(|_| room(geometry)).collect();
    encode(geometry, &sources, |_, parts| {
        spares.iter_mut().zip(parts).for_each(|(spare, part)| spare.extend_from_slice(part));
    })?;
    Ok(spares)
}

/// Works out the source generations that are missing from `held`, which has a place for every
/// generation and at least as many filled as there are sources.
///
/// Nothing is checked: false spares give false bytes.
pub fn restore(
    geometry: Geometry,
    held: &[Option<Share<impl AsRef<[u8]>>>],
) -> Result<Vec<(usize, Share)>, SpareError> {
    if held.len() != geometry.generations() {
        return Err(SpareError::Shape);
    }
    let (sources, spares) = held.split_at(geometry.sources());
    let sources: Vec<_> = sources.iter().map(Option::as_ref).collect();
    let missing: Vec<_> = (0..sources.len()).filter(|&index| sources[index].is_none()).collect();
    let spares = present(spares).map(|(index, spare)| (index, spare.chunk.as_ref()));
    let spares: Vec<_> = spares.take(missing.len()).collect();
    if spares.iter().any(|(_, spare)| spare.len() != geometry.spare_len()) {
        return Err(SpareError::Shape);
    }

    // The code is linear. Take from a spare what the sources at hand put into it, and the residue
    // is a mix of the few missing ones alone. That costs a quarter of a general decode.
    let weights = weights(geometry, &sources, spares.iter().map(|spare| spare.0))?;
    let mut restored: Vec<_> = missing.iter().map(|_| room(geometry)).collect();
    let (engine, mut residue, mut term) = (DefaultEngine::new(), Vec::new(), Vec::new());
    encode(geometry, &sources, |stripe, known| {
        restored.iter_mut().for_each(|bytes| bytes.resize(stripe.end, 0));
        for (column, &(index, spare)) in spares.iter().enumerate() {
            spare[stripe.clone()].as_chunks().0.clone_into(&mut residue);
            utils::xor(&mut residue, known[index].as_chunks().0);
            for (bytes, weights) in restored.iter_mut().zip(&weights) {
                term.clone_from(&residue);
                engine.mul(&mut term, weights[column]);
                utils::xor(bytes[stripe.clone()].as_chunks_mut().0, &term);
            }
        }
    })?;
    let split = |(generation, bytes)| Ok((generation, split(geometry, generation, bytes)?));
    missing.into_iter().zip(restored).map(split).collect()
}

/// Builds the code's tables, which would otherwise delay the first block.
pub fn prepare_spares() {
    _ = (tables::get_log_walsh(), DefaultEngine::new());
}

/// Codes the sources, with zeros for any that are missing, and shows `take` each stripe of the spares.
fn encode(
    geometry: Geometry,
    sources: &[Option<&Share<impl AsRef<[u8]>>>],
    mut take: impl FnMut(Range<usize>, &[&[u8]]),
) -> Result<(), SpareError> {
    let mut encoder = ReedSolomonEncoder::new(geometry.sources(), geometry.spares(), STRIPE_BYTES)?;
    let mut scratch = Vec::new();
    for start in (0..geometry.spare_len()).step_by(STRIPE_BYTES) {
        let stripe = start..geometry.spare_len().min(start + STRIPE_BYTES);
        encoder.reset(geometry.sources(), geometry.spares(), stripe.len())?;
        for source in sources {
            encoder.add_original_shard(match source {
                Some(source) => cut(geometry, source, stripe.clone(), &mut scratch)?,
                None => &[0; STRIPE_BYTES][..stripe.len()],
            })?;
        }
        take(stripe, &encoder.encode()?.recovery_iter().collect::<Vec<_>>());
    }
    Ok(())
}

/// For each missing source, the logarithm of each spare's weight in it.
///
/// One tiny decode finds them all: the sources at hand are zero, and the `n`th spare is one at its
/// `n`th symbol. No weight is zero, or fewer generations than there are sources would decide one.
fn weights<T>(
    geometry: Geometry,
    sources: &[Option<T>],
    spares: impl Iterator<Item = usize>,
) -> Result<Vec<Vec<GfElement>>, SpareError> {
    let mut decoder = ReedSolomonDecoder::new(geometry.sources(), geometry.spares(), UNIT_BYTES)?;
    for (index, _) in present(sources) {
        decoder.add_original_shard(index, [0; UNIT_BYTES])?;
    }
    for (symbol, index) in spares.enumerate() {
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
    Vec::with_capacity(geometry.spare_len())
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
fn split(geometry: Geometry, generation: usize, mut chunk: Vec<u8>) -> Result<Share, SpareError> {
    let note = (chunk.get(geometry.source_len()..))
        .and_then(<[u8]>::split_first_chunk::<NOTE_LEN_BYTES>)
        .and_then(|(&len, rest)| rest.get(..u16::from_be_bytes(len).into()));
    let note = note.ok_or(SpareError::Inconsistent)?.to_vec();
    chunk.truncate(geometry.chunk_len(generation));
    Ok(Share { chunk, note })
}
