//! The operations of a relay in a running mesh, on the rows that arrive there, warm and cold.
//!
//! A cold call follows a read of `EVICT=4` MiB, which empties a core's own caches. `WIDTH=45` is the
//! width of a piece. To profile, keep some of the table with `ROWS=decode KERNEL=AVX2 ROUNDS=500`.

use std::hint::black_box;
use std::time::Instant;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rhizome_codec::*;

use crate::{Block, Outcome};

const GENERATIONS: usize = 32;
const LOSS: f64 = 0.3;

type Values = [i16; GENERATION_PIECES];

struct Generation<'a> {
    bytes: &'a [u8],
    width: usize,
    source: Source,
    encoded: Vec<u8>,
    commitments: Commitments,
}

impl Generation<'_> {
    fn piece(&self, row: &Values) -> Piece {
        let (mut wire, run) = (Vec::new(), [combination(row)]);
        run[0].coefficients.write(GENERATION_PIECES, 4, &mut wire);
        let mut payload = vec![0; payload_len(self.width)];
        Source::write_payloads(self.bytes, 32, self.width, &run, &mut [&mut payload]);
        Piece::parse(&[wire, payload].concat(), 32, self.width).expect("our own piece")
    }
}

fn claims<'a>(pieces: &[Piece], commitments: &'a Commitments) -> Vec<Claim<'a>> {
    Vec::from_iter(pieces.iter().map(|piece| Claim {
        sender: 0,
        commitments,
        piece: piece.clone(),
    }))
}

pub fn report(block: &Block, rng: &mut StdRng) -> Outcome {
    let width = setting("WIDTH", 45);
    let trapdoor = Trapdoor::from_seed(&[1; 32], width);
    let generators = trapdoor.generators();
    let mut all = Vec::new();
    for bytes in block.bytes.chunks(32 * (width * 63 / 2)).take(GENERATIONS) {
        let source = Source::from_bytes(bytes, 32, width);
        let encoded = trapdoor.commit(&source);
        let commitments = Commitments::parse(&encoded)?;
        all.push(Generation { bytes, width, source, encoded, commitments });
    }
    println!("\nA relay's operations in µs, at {width} elements a piece: warm, then cold");
    let names = kernels().map(|kernel| format!("{:>16}", kernel.name()));
    println!("{:<44}{}", "", names.collect::<String>());

    row("commit", |g| g, |g| trapdoor.commit(&all[g].source));
    let encoded = generators.to_bytes();
    row("parse generators", |_| (), |()| Generators::parse(&encoded));
    row("parse commitments", |g| g, |g| Commitments::parse(&all[g].encoded));
    let single = |g: usize| claims(&[all[g].piece(&path(rng)[0])], &all[g].commitments);
    let weights = &mut StdRng::seed_from_u64(2);
    row("check one pair", single, |claims| checked(&generators, claims, weights));
    for (name, is_path, stairs) in [("path", true, 0), ("stairs", true, 1), ("dense", false, 0)] {
        let draw = |_| arrivals(is_path, stairs, rng);
        let rows = Vec::from_iter((0..GENERATIONS).map(draw));
        let pieces = all
            .iter()
            .zip(&rows)
            .map(|(generation, rows)| Vec::from_iter(rows.iter().map(|row| generation.piece(row))));
        let pieces = Vec::from_iter(pieces);
        // A generation is new to each call, so the calls pay for any tables that they build.
        for (touched, runs) in [(1, 1), (1, 2), (4, 3), (4, 6)] {
            let fresh = |first: usize| {
                let touched = (first..first + touched).map(|g| g % GENERATIONS);
                Vec::from_iter(touched.map(|g| (all[g].commitments.clone(), pieces[g].clone())))
            };
            let check = |generations: Vec<(Commitments, Vec<Piece>)>| {
                let (commitments, pieces): (Vec<_>, Vec<_>) = generations.into_iter().unzip();
                let mut pieces = Vec::from_iter(pieces.into_iter().map(Vec::into_iter));
                for index in 0..runs {
                    let (count, mut claims) =
                        (Part { index, count: runs }.of(32).len(), Vec::new());
                    for (commitments, pieces) in commitments.iter().zip(&mut pieces) {
                        let claim = |piece| Claim { sender: 0, commitments, piece };
                        claims.extend(pieces.take(count).map(claim));
                    }
                    checked(&generators, claims, rng);
                }
            };
            row(&format!("check {name}, {touched} generations in {runs} checks"), fresh, check);
        }
        let hold =
            |g: usize| checked(&generators, claims(&pieces[g], &all[g].commitments.clone()), rng);
        let held = Vec::from_iter((0..GENERATIONS).map(hold));
        for (generation, held) in all.iter().zip(&held) {
            assert_eq!(decode(held, generation.bytes.len())?, generation.bytes);
        }
        let sparse =
            held.iter().map(|held| sparse_rows(held.iter().map(VerifiedPiece::coefficients)));
        let sparse = sparse.sum::<usize>() / GENERATIONS;
        let decoding = |g: usize| decode(&held[g], all[g].bytes.len());
        row(&format!("decode {name}, {sparse} rows by additions"), |g| g, decoding);
        row(
            &format!("rank {name}, 32 rows"),
            |g| &held[g],
            |held| {
                let mut rank = Rank::new(32);
                assert!(held.iter().all(|row| rank.insert(row.coefficients())));
            },
        );
    }

    let mut out = vec![0; 46 * payload_len(width)];
    for (pairs, dense) in [(1, 0), (31, 0), (31, 15), (0, 1), (0, 46)] {
        let draw = |g| {
            let mut run = Vec::from_iter(path(rng)[..pairs].iter().map(combination));
            run.extend((0..dense).map(|_| Combination::of_source(32, rng)));
            (g, run)
        };
        row(&format!("mix {pairs} pairs and {dense} dense"), draw, |(g, run)| {
            let mut payloads = Vec::from_iter(out.chunks_mut(payload_len(width)).take(run.len()));
            Source::write_payloads(all[g].bytes, 32, width, &run, &mut payloads);
        });
    }
    for count in [1, 5] {
        let draw = |g: usize| {
            let dense = (0..count).map(|_| Combination::of_source(32, rng).multipliers);
            (g, Vec::from_iter(dense.map(|row| all[g].piece(&row))))
        };
        row(&format!("match {count} surplus pieces"), draw, |(g, run)| {
            let matches = Source::bytes_match(all[g].bytes, 32, width, &Vec::from_iter(&run));
            assert!(!matches.contains(&false));
        });
    }
    let mut wire = Vec::new();
    all[0].piece(&path(rng)[0]).write(4, &mut wire);
    let parse = |wire: Vec<u8>| [(); 32].map(|()| Piece::parse(&wire, 32, width));
    row("parse 32 pieces", |_| wire.clone(), parse);
    Ok(())
}

fn combination(row: &Values) -> Combination {
    Combination { multipliers: *row, coefficients: Coefficients::from_array(*row) }
}

/// `± xᵤ ± xᵥ` along a random path.
fn path(rng: &mut StdRng) -> Vec<Values> {
    let mut order = Vec::from_iter(0..GENERATION_PIECES);
    order.shuffle(rng);
    let pair = |ends: &[usize]| {
        let mut row = Values::default();
        ends.iter().for_each(|&end| row[end] = if rng.random() { 1 } else { -1 });
        row
    };
    order.windows(2).map(pair).collect()
}

/// The 32 rows that reach a node, after so many relays have added an earlier row to each.
fn arrivals(is_path: bool, stairs: usize, rng: &mut StdRng) -> Vec<Values> {
    let mut rows = if is_path { path(rng) } else { Vec::new() };
    rows.retain(|_| !rng.random_bool(LOSS));
    for _ in 0..stairs {
        for row in (1..rows.len()).rev() {
            let earlier = rows[rng.random_range(0..row)];
            rows[row].iter_mut().zip(earlier).for_each(|(value, other)| *value += other);
        }
        rows.retain(|_| !rng.random_bool(LOSS / 2.0));
    }
    rows.extend((0..64).map(|_| Combination::of_source(32, rng).multipliers));
    let mut rank = Rank::new(32);
    rows.retain(|row| rank.insert(&Coefficients::from_array(*row)));
    rows
}

fn checked(
    generators: &Generators,
    claims: Vec<Claim<'_>>,
    rng: &mut StdRng,
) -> Vec<VerifiedPiece> {
    let valid = |verdict| match verdict {
        Verdict::Valid(piece) => piece,
        _ => panic!("an honest piece failed"),
    };
    verify(generators, claims, rng).into_iter().map(valid).collect()
}

fn setting(name: &str, usual: usize) -> usize {
    std::env::var(name).map_or(usual, |value| value.parse().expect("a setting is a number"))
}

fn kernels() -> impl Iterator<Item = Kernel> {
    let only = std::env::var("KERNEL").ok();
    Kernel::available()
        .skip(1)
        .filter(move |kernel| only.as_ref().is_none_or(|only| only == kernel.name()))
}

/// Prints the time of `work`: its best on each generation's `input`, and the mean of those.
fn row<I, T>(name: &str, mut input: impl FnMut(usize) -> I, mut work: impl FnMut(I) -> T) {
    if std::env::var("ROWS").is_ok_and(|word| !name.contains(&word)) {
        return;
    }
    let other = vec![1_u8; setting("EVICT", 4) << 20];
    let cases = kernels().flat_map(|kernel| [(kernel, &[][..]), (kernel, &other)]);
    let mut cases = Vec::from_iter(cases.map(|case| (case, [f64::MAX; GENERATIONS])));
    for _ in 0..setting("ROUNDS", 25) {
        for ((kernel, evicted), best) in &mut cases {
            kernel.select();
            for (generation, best) in best.iter_mut().enumerate() {
                let input = input(generation);
                black_box(evicted.iter().step_by(64).fold(0, |all, byte| all | byte));
                let start = Instant::now();
                drop(black_box(work(input)));
                *best = best.min(start.elapsed().as_secs_f64());
            }
        }
    }
    print!("{name:<44}");
    for (_, best) in cases {
        print!("{:>8.1}", best.iter().sum::<f64>() * 1e6 / GENERATIONS as f64);
    }
    println!();
}
