//! What parity generations cost the producer, and a node that finishes a block with them.

use rand::rngs::StdRng;
use rand::seq::index::sample;
use rhizome_codec::*;

use crate::{BLOCK_LEN, Block, Outcome, timed};

const PARITY: usize = MAX_PARITY;
const RUNS: usize = 40;

pub fn report(block: &Block, rng: &mut StdRng) -> Outcome {
    // The portable kernel leaves parity to the same library as AVX2.
    for kernel in Kernel::available().skip(usize::from(Kernel::available().count() > 1)) {
        kernel.select();
        print!("\n{}: ", kernel.name());
        report_kernel(block, rng)?;
    }
    Ok(())
}

fn report_kernel(block: &Block, rng: &mut StdRng) -> Outcome {
    let geometry = Geometry::new(BLOCK_LEN, block.width)?.with_parity(PARITY)?;
    let source = |generation, chunk: &[u8]| {
        Source::from_bytes(chunk, geometry.pieces(generation), block.width)
    };
    let share = |generation| {
        let chunk = block.bytes[geometry.bytes(generation)].to_vec();
        Share { note: block.trapdoor.commit(&source(generation, &chunk)), chunk }
    };
    let mut all: Vec<_> = (0..geometry.sources()).map(share).collect();

    let (mut preparing, mut making, mut parity) = (0.0, f64::MAX, Vec::new());
    timed(&mut preparing, prepare_parity);
    for _ in 0..RUNS {
        let mut ms = 0.0;
        parity = timed(&mut ms, || make_parity(geometry, &all))?;
        making = making.min(ms);
    }
    all.extend(parity.into_iter().map(|chunk| Share { chunk, note: Vec::new() }));
    println!(
        "{PARITY} parity generations in ms: {making:.2} to make, after {preparing:.1} for the tables"
    );

    println!("{:>8}{:>10}{:>10}", "missing", "restore", "check");
    for missing in [1, 4, 8, 16, 24, 32, PARITY] {
        let (mut restoring, mut checking) = (f64::MAX, f64::MAX);
        for _ in 0..RUNS {
            let mut held: Vec<_> = all.iter().cloned().map(Some).collect();
            sample(rng, geometry.sources(), missing).iter().for_each(|lost| held[lost] = None);
            let (mut restore_ms, mut check_ms) = (0.0, 0.0);
            let restored = timed(&mut restore_ms, || restore(geometry, &held))?;
            assert!(restored.iter().all(|(generation, share)| *share == all[*generation]));

            let commitments = restored.iter().map(|(_, share)| Commitments::parse(&share.note));
            let commitments = commitments.collect::<Result<Vec<_>, _>>()?;
            let verdicts = timed(&mut check_ms, || {
                let mut claims = Vec::new();
                for ((generation, share), commitments) in restored.iter().zip(&commitments) {
                    let claim = |piece| Claim { sender: 0, commitments, piece };
                    claims.extend(source(*generation, &share.chunk).systematic().map(claim));
                }
                verify(&block.generators, claims, rng)
            });
            assert!(verdicts.iter().all(|verdict| matches!(verdict, Verdict::Valid(_))));
            (restoring, checking) = (restoring.min(restore_ms), checking.min(check_ms));
        }
        println!("{missing:>8}{restoring:>10.2}{checking:>10.2}");
    }
    Ok(())
}
