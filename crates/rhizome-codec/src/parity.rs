//! Parity generations: a Reed–Solomon code across a block, so that any of its generations can stand
//! in for any other.
//!
//! What is coded is each source generation's bytes together with a *note*, which the mesh fills with
//! the generation's manifest. A node that restores a generation can then serve it like any other.

use std::ops::Range;

use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GfElement, ShardsRefMut, tables, utils,
};
use reed_solomon_simd::rate::{DefaultRateEncoder, RateEncoder};

use crate::{Geometry, ParityError};

/// The code works on runs of 32 symbols of GF(2^16): their low bytes, and then their high bytes.
pub(crate) const RUN_BYTES: usize = 64;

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

/// One of several equal parts of some work. For parity it is the same range of bytes in every generation.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    /// Which one it is, from 0.
    pub index: usize,
    /// How many there are.
    pub count: usize,
}

impl Part {
    const WHOLE: Self = Self { index: 0, count: 1 };

    /// Its share of so many units.
    pub fn of(self, units: usize) -> Range<usize> {
        units * self.index / self.count..units * (self.index + 1) / self.count
    }
}

/// The bytes of each parity generation, given all the source generations.
pub fn make_parity(
    geometry: Geometry,
    sources: &[Share<impl AsRef<[u8]>>],
) -> Result<Vec<Vec<u8>>, ParityError> {
    parity_part(geometry, sources, Part::WHOLE)
}

/// One part of [`make_parity`], for [`join_parts`].
pub fn parity_part(
    geometry: Geometry,
    sources: &[Share<impl AsRef<[u8]>>],
    part: Part,
) -> Result<Vec<Vec<u8>>, ParityError> {
    let sources: Vec<_> = sources.iter().map(Some).collect();
    let mut parity: Vec<_> = (0..geometry.parity_count()).map(|_| room(geometry, part)).collect();
    encode(geometry, &sources, part, |_, parts| {
        parity.iter_mut().zip(parts).for_each(|(shard, part)| shard.extend_from_slice(part));
    })?;
    Ok(parity)
}

/// Puts each generation's bytes together from all the parts, in order.
pub fn join_parts(parts: Vec<Vec<Vec<u8>>>) -> Vec<Vec<u8>> {
    let joined = parts.into_iter().reduce(|mut joined, part| {
        joined.iter_mut().zip(part).for_each(|(bytes, more)| bytes.extend(more));
        joined
    });
    joined.unwrap_or_default()
}

/// Works out the source generations that are missing from `held`, which has a place for every
/// generation and at least as many filled as there are sources.
///
/// Nothing is checked: false parity generations give false bytes.
pub fn restore(
    geometry: Geometry,
    held: &[Option<Share<impl AsRef<[u8]>>>],
) -> Result<Vec<(usize, Share)>, ParityError> {
    join_restored(geometry, held, vec![restore_part(geometry, held, Part::WHOLE)?])
}

/// What [`restore`] gives, from all its parts in order.
pub fn join_restored(
    geometry: Geometry,
    held: &[Option<Share<impl AsRef<[u8]>>>],
    parts: Vec<Vec<Vec<u8>>>,
) -> Result<Vec<(usize, Share)>, ParityError> {
    let missing = (0..held.len()).filter(|&generation| held[generation].is_none());
    let split = |(generation, bytes)| Ok((generation, split(geometry, generation, bytes)?));
    missing.zip(join_parts(parts)).map(split).collect()
}

/// One part of [`restore`], for [`join_restored`].
pub fn restore_part(
    geometry: Geometry,
    held: &[Option<Share<impl AsRef<[u8]>>>],
    part: Part,
) -> Result<Vec<Vec<u8>>, ParityError> {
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
    } else if parity.len() < missing.len() {
        return Err(ParityError::Code(reed_solomon_simd::Error::NotEnoughShards {
            original_count: sources.len(),
            original_received_count: sources.len() - missing.len(),
            recovery_received_count: parity.len(),
        }));
    }

    // The code is linear. Take from a parity generation what the sources at hand put into it, and
    // the residue is a combination of the missing ones alone.
    let mut solver =
        Solver::new(geometry, &missing, &Vec::from_iter(parity.iter().map(|shard| shard.0)));
    let mut restored: Vec<_> = missing.iter().map(|_| room(geometry, part)).collect();
    encode(geometry, &sources, part, |slice, known| {
        let terms = parity.iter().map(|&(index, shard)| [&shard[slice.clone()], known[index]]);
        solver.solve(slice.len(), terms, &mut restored);
    })?;
    Ok(restored)
}

/// Builds the code's tables, which would otherwise delay the first block.
pub fn prepare_parity() {
    Fastest::new();
}

/// The library's engine, or ours where the processor can run it. They give the same bytes.
struct Fastest(Box<dyn Engine>);

impl Fastest {
    fn new() -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(engine) = crate::kernel::gfni::Gfni::detect() {
            return Self(Box::new(engine));
        }
        Self(Box::new(DefaultEngine::new()))
    }
}

impl Engine for Fastest {
    fn fft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, used: usize, skew: usize) {
        self.0.fft(data, pos, size, used, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, used: usize, skew: usize) {
        self.0.ifft(data, pos, size, used, skew);
    }

    fn mul(&self, runs: &mut [[u8; RUN_BYTES]], log: GfElement) {
        self.0.mul(runs, log);
    }
}

/// Codes the sources, with zeros for any that are missing, and shows `take` each slice of one
/// part of the parity generations.
fn encode(
    geometry: Geometry,
    sources: &[Option<&Share<impl AsRef<[u8]>>>],
    part: Part,
    mut take: impl FnMut(Range<usize>, &[&[u8]]),
) -> Result<(), ParityError> {
    let mut encoder = DefaultRateEncoder::new(
        geometry.sources(),
        geometry.parity_count(),
        SLICE_BYTES,
        Fastest::new(),
        None,
    )?;
    let mut scratch = Vec::new();
    let bytes = bytes_of(geometry, part);
    for start in bytes.clone().step_by(SLICE_BYTES) {
        let slice = start..bytes.end.min(start + SLICE_BYTES);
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

/// Finds the missing sources from the residues, by Forney's formula, in the time of one encode.
///
/// The generations are the values of one polynomial: the parity at the first `span` points of the
/// field, and the sources at the points after those. Let `Λ` vanish at the missing sources and the
/// unused parity, and `S` at all the first points. A polynomial of degree below `span` then has the
/// values `residue · Λ` at the first points, and `source · Λ' · S` at the missing ones.
struct Solver {
    engine: Fastest,
    span: usize,
    /// Points, each with the logarithm of the factor that its value is to be multiplied by.
    residues: Vec<(usize, GfElement)>,
    missing: Vec<(usize, GfElement)>,
    polynomial: Vec<[u8; RUN_BYTES]>,
    values: Vec<[u8; RUN_BYTES]>,
}

impl Solver {
    /// `missing` must be in order.
    fn new(geometry: Geometry, missing: &[usize], parity: &[usize]) -> Self {
        let span = geometry.parity_count().next_power_of_two();
        let first = Vec::from_iter(0..span);
        let missing = missing.iter().map(|source| span + source);
        let unused = (0..span).filter(|point| !parity.contains(point));
        let erased = Vec::from_iter(unused.chain(missing.clone()));

        // The logarithm of a polynomial with these roots, or at one of them of its derivative.
        let (log, order) = (&tables::get_exp_log().log, i32::from(GF_MODULUS));
        let log_at = |point: usize, roots: &[usize]| -> i32 {
            let others = roots.iter().filter(|&&root| root != point);
            others.map(|root| i32::from(log[point ^ root])).sum()
        };
        let factor = |point, logarithm: i32| (point, logarithm.rem_euclid(order) as GfElement);
        let divided = |at| factor(at, -log_at(at, &first) - log_at(at, &erased));
        Self {
            engine: Fastest::new(),
            span,
            residues: parity.iter().map(|&at| factor(at, log_at(at, &erased))).collect(),
            missing: missing.map(divided).collect(),
            polynomial: Vec::new(),
            values: Vec::new(),
        }
    }

    /// Appends `len` bytes to each missing source. Each residue comes as the sum of two `terms`.
    fn solve<'a>(
        &mut self,
        len: usize,
        terms: impl Iterator<Item = [&'a [u8]; 2]>,
        restored: &mut [Vec<u8>],
    ) {
        let Self { engine, span, polynomial, values, .. } = self;
        let (span, runs) = (*span, len / RUN_BYTES);
        polynomial.clear();
        polynomial.resize(span * runs, [0; RUN_BYTES]);
        for (&(point, factor), terms) in self.residues.iter().zip(terms) {
            let residue = &mut polynomial[point * runs..][..runs];
            terms.iter().for_each(|term| utils::xor(residue, term.as_chunks().0));
            engine.mul(residue, factor);
        }
        engine.ifft(&mut ShardsRefMut::new(span, runs, polynomial), 0, span, span, 0);

        let mut restored = restored.iter_mut();
        for missing in self.missing.chunk_by(|a, b| a.0 / span == b.0 / span) {
            let start = missing[0].0 / span * span;
            let needed = missing[missing.len() - 1].0 + 1 - start;
            values.clone_from(polynomial);
            engine.fft(&mut ShardsRefMut::new(span, runs, values), 0, span, needed, start);
            for (&(point, factor), bytes) in missing.iter().zip(&mut restored) {
                let value = &mut values[(point - start) * runs..][..runs];
                engine.mul(value, factor);
                bytes.extend_from_slice(value.as_flattened());
            }
        }
    }
}

fn bytes_of(geometry: Geometry, part: Part) -> Range<usize> {
    let runs = part.of(geometry.parity_len() / RUN_BYTES);
    runs.start * RUN_BYTES..runs.end * RUN_BYTES
}

/// The first part has room for the others.
fn room(geometry: Geometry, part: Part) -> Vec<u8> {
    Vec::with_capacity(bytes_of(geometry, if part.index == 0 { Part::WHOLE } else { part }).len())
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
