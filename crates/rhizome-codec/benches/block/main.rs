//! What the codec costs for one 8 MiB block on one core. Run it with `cargo bench -p rhizome-codec`.
//!
//! Every result is checked outside the timed part, and a wrong one stops the run. Times are the best
//! of several runs, taken in turns so that a busy spell on the machine hits all contenders alike.

mod baseline;
mod mesh;
mod parity;
mod recoding;
mod relay;
mod units;

use std::error::Error;
use std::time::Instant;

use curve25519_dalek::Scalar;
use curve25519_dalek::ristretto::{CompressedRistretto, VartimeRistrettoPrecomputation};
use curve25519_dalek::traits::VartimePrecomputedMultiscalarMul;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rhizome_codec::{GENERATION_PIECES, Generators, Geometry, Kernel, Source, Trapdoor};

use relay::{Schedule, Traffic};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;
type Part = fn(&Block, &mut StdRng) -> Outcome;

const BLOCK_LEN: usize = 8 << 20;
/// What is left of a 1,500-byte IPv6 packet after all headers.
const PIECE_ROOM: usize = 1409;
/// Pieces that a relay sends for each block: one and a half blocks' worth.
const PIECES_SENT: usize = 9500;
const RUNS: usize = 7;

/// A published block.
struct Block {
    bytes: Vec<u8>,
    width: usize,
    /// Bytes in a full generation.
    generation_len: usize,
    trapdoor: Trapdoor,
    generators: Generators,
    sources: Vec<Source>,
    commitments: Vec<Vec<u8>>,
}

impl Block {
    /// Cut as [`Geometry`] does, but into generations of any number of pieces up to 32.
    fn new(pieces: usize, rng: &mut StdRng) -> Outcome<Self> {
        let mut bytes = vec![0; BLOCK_LEN];
        rng.fill_bytes(&mut bytes);
        let width = rhizome_codec::Format::Dense.width_for(PIECE_ROOM);
        let piece_len = Geometry::new(BLOCK_LEN, width)?.bytes(0).len() / GENERATION_PIECES;
        let generation_len = pieces * piece_len;

        let trapdoor = Trapdoor::from_seed(&[1; 32], width);
        let source =
            |bytes: &[u8]| Source::from_bytes(bytes, bytes.len().div_ceil(piece_len), width);
        let sources: Vec<_> = bytes.chunks(generation_len).map(source).collect();
        let commitments = sources.iter().map(|source| trapdoor.commit(source)).collect();
        let generators = trapdoor.generators();
        Ok(Self { bytes, width, generation_len, trapdoor, generators, sources, commitments })
    }

    fn bytes(&self, generation: usize) -> &[u8] {
        &self.bytes[self.start(generation)..self.start(generation + 1)]
    }

    /// A generation's share of [`PIECES_SENT`].
    fn pieces_sent(&self, generation: usize) -> usize {
        let before = |generation| PIECES_SENT * self.start(generation) / BLOCK_LEN;
        before(generation + 1) - before(generation)
    }

    fn start(&self, generation: usize) -> usize {
        BLOCK_LEN.min(generation * self.generation_len)
    }
}

fn main() -> Outcome {
    let rng = &mut StdRng::seed_from_u64(1);
    let block = Block::new(GENERATION_PIECES, rng)?;
    println!("8 MiB: {} generations, {} elements a piece", block.sources.len(), block.width);

    // `cargo bench -- relay` runs one part; cargo itself passes `--bench`.
    let wanted: Vec<_> = std::env::args().skip(1).filter(|arg| !arg.starts_with('-')).collect();
    let parts: [(&str, Part); 7] = [
        ("relay", relay_against_rlnc),
        ("sizes", other_sizes),
        ("commit", commit_against_multiscalar),
        ("recoding", recoding::report),
        ("parity", parity::report),
        ("mesh", mesh::report),
        ("units", units::report),
    ];
    for (name, part) in parts {
        if wanted.is_empty() || wanted.iter().any(|wanted| wanted == name) {
            part(&block, rng)?;
        }
    }
    Ok(())
}

fn relay_against_rlnc(block: &Block, rng: &mut StdRng) -> Outcome {
    let traffic = Traffic::new(block, Schedule::FULL, rng)?;
    let kernels: Vec<_> = Kernel::available().collect();
    let (mut rlnc, mut relays) = (f64::MAX, vec![relay::Times::NEVER; kernels.len()]);
    for _ in 0..RUNS {
        rlnc = rlnc.min(baseline::encode_and_decode(block)?);
        for (kernel, best) in kernels.iter().zip(&mut relays) {
            kernel.select();
            *best = best.faster(relay::run(block, &traffic, rng)?);
        }
    }
    println!("\nA relay's whole work in ms, with four senders and 20 pieces of each in a check");
    println!("{:<34}{}", "", relay::Times::HEADING);
    kernels
        .iter()
        .zip(&relays)
        .for_each(|(kernel, times)| println!("{:<34}{times}", kernel.name()));
    println!("{:<34}{rlnc:>8.1}", "rlnc, GF(256), unverified");

    println!("  The portable curve is dalek's best code, which cannot be switched at run time.");

    let total = |name| kernels.iter().position(|k| k.name() == name).map(|k| relays[k].total());
    match (total("AVX2"), total("IFMA")) {
        (Some(avx2), Some(ifma)) => {
            judge("IFMA relay / rlnc", ifma / rlnc, 3.0);
            judge("AVX2 relay / IFMA relay", avx2 / ifma, 1.6);
        }
        _ => {
            println!("  The two targets are set for a processor with IFMA, and this one has none.")
        }
    }
    Ok(())
}

fn other_sizes(_: &Block, rng: &mut StdRng) -> Outcome {
    let mut cases = Vec::new();
    for (pieces, senders, quota, run) in [
        (32, 8, 20, 32),
        (32, 4, 20, 32),
        (32, 2, 20, 32),
        (32, 1, 20, 32),
        (32, 4, 20, 10),
        (32, 2, 20, 10),
        (32, 2, 10, 10),
        (32, 4, 5, 5),
        (16, 4, 20, 16),
        (8, 4, 20, 8),
    ] {
        let block = Block::new(pieces, rng)?;
        let traffic = Traffic::new(&block, Schedule { senders, quota, run }, rng)?;
        let name = format!("k {pieces}, {senders} x {quota} a check, runs of {run}");
        cases.push((name, block, traffic, relay::Times::NEVER));
    }
    for _ in 0..RUNS {
        for (_, block, traffic, best) in &mut cases {
            *best = best.faster(relay::run(block, traffic, rng)?);
        }
    }
    println!("\nThe same with other generation and batch sizes ({})", Kernel::current().name());
    println!("{:<34}{}", "", relay::Times::HEADING);
    cases.iter().for_each(|(name, _, _, best)| println!("{name:<34}{best}"));
    Ok(())
}

/// The contender is dalek's fastest way to `<x, G>`: precomputed tables, in variable time.
fn commit_against_multiscalar(block: &Block, _: &mut StdRng) -> Outcome {
    let generators = block.generators.to_bytes();
    let points =
        generators.as_chunks().0.iter().map(|bytes| CompressedRistretto(*bytes).decompress());
    let tables =
        VartimeRistrettoPrecomputation::new(points.collect::<Option<Vec<_>>>().ok_or("bad point")?);

    // The elements, cut out again by the documented layout and not by the codec.
    let width = block.width;
    let piece_len = block.generation_len / GENERATION_PIECES;
    let mut padded = block.bytes.clone();
    padded.resize(BLOCK_LEN.next_multiple_of(piece_len), 0);
    let element = |piece: &[u8], j: usize| {
        let mut bytes = [piece[31 * width + j / 2] >> (j % 2 * 4) & 0xf; 32];
        bytes[..31].copy_from_slice(&piece[31 * j..][..31]);
        Scalar::from_bytes_mod_order(bytes)
    };
    let rows: Vec<Vec<_>> = padded
        .chunks(piece_len)
        .map(|piece| (0..width).map(|j| element(piece, j)).collect())
        .collect();

    let (mut with, mut without) = (f64::MAX, f64::MAX);
    for _ in 0..3 {
        let (mut with_now, mut without_now) = (0.0, 0.0);
        for (source, rows) in block.sources.iter().zip(rows.chunks(GENERATION_PIECES)) {
            let ours = timed(&mut with_now, || block.trapdoor.commit(source));
            let commit = |row| tables.vartime_multiscalar_mul(row).compress().to_bytes();
            let theirs: Vec<_> = timed(&mut without_now, || rows.iter().flat_map(commit).collect());
            assert_eq!(ours, theirs, "the trapdoor must give the same commitments");
        }
        (with, without) = (with.min(with_now), without.min(without_now));
    }
    println!("\nCommitting in ms: {with:.1} with the trapdoor, {without:.1} without");
    judge("with / without", with / without, 0.1);
    Ok(())
}

/// Adds the milliseconds that `work` takes to `total`.
fn timed<T>(total: &mut f64, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed().as_secs_f64() * 1e3;
    result
}

fn judge(what: &str, value: f64, most: f64) {
    let verdict = if value <= most { "met" } else { "MISSED" };
    println!("  {what}: {value:.3}, target at most {most}: {verdict}");
}
