//! The cost of single operations, from which a simulator can charge a node's CPU.

use std::hint::black_box;

use rand::rngs::StdRng;
use rhizome_codec::*;

use crate::{Block, Outcome, relay, timed};

/// Enough different inputs that the branch predictor cannot learn them.
const GENERATIONS: usize = 32;

pub fn report(block: &Block, rng: &mut StdRng) -> Outcome {
    let width = block.width;
    let held = (0..GENERATIONS).map(|g| relay::hold(block, g, rng)).collect::<Outcome<Vec<_>>>()?;
    let commitments =
        block.commitments[..GENERATIONS].iter().map(|bytes| Commitments::parse(bytes));
    let commitments = commitments.collect::<Result<Vec<_>, _>>()?;
    let mut recode =
        |held: &Recoder| (0..64).flat_map(|_| held.recode(rng)).map(|(piece, _)| piece).collect();
    let pieces: Vec<Vec<Piece>> = held.iter().map(&mut recode).collect();
    let coefficients =
        |pieces: &Vec<Piece>| pieces.iter().map(|piece| *piece.coefficients()).collect();
    let rows: Vec<Vec<_>> = pieces.iter().map(coefficients).collect();
    let mut wire = Vec::new();
    pieces[0][0].write(8, &mut wire);

    println!("\nSingle operations in µs, on generations of 32 pieces");
    println!(
        "{:<44}{}",
        "",
        Kernel::available().map(|k| format!("{:>10}", k.name())).collect::<String>()
    );
    row("Source::from_bytes", 1, |g| Source::from_bytes(block.bytes(g), 32, width));
    row("Trapdoor::commit", 1, |g| block.trapdoor.commit(&block.sources[g]));
    let generators = block.generators.to_bytes();
    row("Generators::parse", 1, |_| Generators::parse(&generators));
    row("Commitments::parse", 1, |g| Commitments::parse(&block.commitments[g]));
    for (generations, each) in
        [(1, 1), (1, 4), (1, 10), (1, 20), (1, 60), (2, 10), (4, 10), (8, 10)]
    {
        row(&format!("verify {generations} generations x {each} pieces"), 1, |first| {
            let (commitments, pieces) = (&commitments, &pieces);
            let claims = (first..first + generations).map(|g| g % GENERATIONS).flat_map(|g| {
                let claim = move |piece: &Piece| Claim {
                    sender: 0,
                    commitments: &commitments[g],
                    piece: piece.clone(),
                };
                pieces[g][..each].iter().map(claim)
            });
            let verdicts = verify(&block.generators, claims.collect(), rng);
            assert!(verdicts.iter().all(|verdict| matches!(verdict, Verdict::Valid(_))));
        });
    }
    row("decode", 1, |g| decode(held[g].rows(), block.bytes(g).len()));
    row("Source::matches", 32, |g| {
        assert!(pieces[g][..32].iter().all(|p| block.sources[g].matches(p)))
    });
    let mut run = vec![0; 32 * payload_len(width)];
    for count in [1, 8, 32] {
        row(&format!("Source::write_payloads, a run of {count}"), 1, |g| {
            let combinations: Vec<_> =
                (0..count).map(|_| Combination::of_source(32, rng)).collect();
            let mut payloads: Vec<_> = run.chunks_mut(payload_len(width)).take(count).collect();
            Source::write_payloads(block.bytes(g), 32, width, &combinations, &mut payloads);
        });
    }
    for rank in [4, 16, 32] {
        let mut partial = Recoder::new();
        held[0].rows()[..rank].iter().for_each(|row| partial.push(row.clone()));
        row(&format!("Recoder::write_payloads, {rank} of rank {rank}"), 1, |_| {
            let combinations: Vec<_> = (0..rank).filter_map(|_| partial.draw(rng)).collect();
            let mut payloads: Vec<_> = run.chunks_mut(payload_len(width)).take(rank).collect();
            partial.write_payloads(&combinations, &mut payloads);
        });
    }
    row("Piece::parse", 32, |_| repeat(32, || Piece::parse(&wire, 32, width)));
    row("Piece::write", 32, |g| {
        for piece in &pieces[g][..32] {
            wire.clear();
            piece.write(8, &mut wire);
        }
    });
    row("Rank::insert, mean from empty to full", 32, |g| {
        let mut rank = Rank::new(32);
        assert!(rows[g].iter().any(|row| rank.insert(row) && rank.is_full()));
    });
    for rank in [2, 16, 32] {
        row(&format!("Combination::draw at rank {rank}"), 32, |g| {
            repeat(32, || Combination::draw(&rows[g][..rank], rng))
        });
    }
    row("Combination::of_source", 32, |_| repeat(32, || Combination::of_source(32, rng)));
    row("Coefficients::write and parse", 32, |g| {
        for row in &rows[g][..32] {
            wire.clear();
            row.write(32, row.bits(), &mut wire);
            assert_eq!(Coefficients::parse(&wire, 32), Ok((*row, &[][..])));
        }
    });
    Ok(())
}

/// Prints the time of one of the `operations` that `work` does on a generation, for each kernel.
fn row<T>(name: &str, operations: usize, mut work: impl FnMut(usize) -> T) {
    print!("{name:<44}");
    for kernel in Kernel::available() {
        kernel.select();
        let mut best = f64::MAX;
        for _ in 0..15 {
            let mut ms = 0.0;
            timed(&mut ms, || (0..GENERATIONS).for_each(|g| drop(black_box(work(g)))));
            best = best.min(ms);
        }
        print!("{:>10.3}", best * 1e3 / (GENERATIONS * operations) as f64);
    }
    println!();
}

fn repeat<T>(times: usize, mut work: impl FnMut() -> T) {
    (0..times).for_each(|_| drop(black_box(work())));
}
