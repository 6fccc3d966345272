//! The job that verifies batches of pieces, one after another.
//!
//! Invariant: once a piece has failed, no later batch examines a piece of its sender.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::types::{Challenge, Commitments, Origin, SuspectRun, Suspects, Work};
use crate::backend::{Backend, Claim, Verdict};

/// The verdicts of all the batches. What follows a sender's failed batch is dropped unseen.
pub(super) fn verify<B: Backend>(
    challenge: &Challenge<B>,
    batches: Vec<Suspects<B>>,
) -> Vec<(Origin, Verdict<B>)> {
    let (generators, mut rng) = (challenge.generators.get(), StdRng::from_seed(challenge.seed));
    let mut verdicts = Vec::with_capacity(batches.iter().map(|batch| batch.pieces.len()).sum());
    let mut guilty = Vec::new();
    for mut batch in batches {
        if !guilty.is_empty() {
            batch.runs.retain(|run| !guilty.contains(&run.sender));
            let unseen = batch.pieces.extract_if(.., |(origin, _)| guilty.contains(&origin.sender));
            verdicts.extend(unseen.map(|(origin, _)| (origin, Verdict::Dropped)));
        }
        for (origin, verdict) in verify_batch(generators, batch, &mut rng) {
            if matches!(verdict, Verdict::Invalid) {
                guilty.push(origin.sender);
            }
            verdicts.push((origin, verdict));
        }
    }
    verdicts
}

pub(super) fn work<B: Backend>(batches: &[Suspects<B>]) -> Work {
    let mut work = Work::default();
    for batch in batches {
        let undecoded = || batch.runs.iter().filter(|run| run.decoded.is_none());
        let mut touched: Vec<_> =
            undecoded().map(|run| (run.block.height, run.generation)).collect();
        let pieces: usize = undecoded().map(|run| run.len).sum();
        touched.sort_unstable();
        touched.dedup();
        work.checks += usize::from(pieces > 0);
        work.batch_generations += touched.len();
        work.batch_pieces += pieces;
        work.explained += batch.pieces.len() - pieces;
    }
    work
}

/// Gives a verdict on each piece, except those that an already decoded generation *explains*:
/// encoding its chunk with the piece's coefficients gives the same piece. Those are valid, and of
/// no use.
fn verify_batch<B: Backend>(
    generators: Option<&B::Generators>,
    suspects: Suspects<B>,
    rng: &mut StdRng,
) -> impl Iterator<Item = (Origin, Verdict<B>)> + use<B> {
    let Suspects { pieces, runs } = suspects;
    let (mut origins, mut unexplained) =
        (Vec::with_capacity(pieces.len()), Vec::with_capacity(pieces.len()));
    let (mut pieces, mut against, mut parsed) = (pieces.into_iter(), Vec::new(), BTreeMap::new());
    for SuspectRun { sender, len, commitments, decoded, .. } in runs {
        // A piece that a decoded generation does not explain may still be the producer's forgery,
        // honestly passed on. Only the homomorphic hash proves its sender dishonest.
        let explained = decoded.map(|(chunk, shape)| {
            let run = pieces.as_slice().iter().take(len).map(|(_, piece)| piece);
            B::explained(&chunk, shape, &Vec::from_iter(run))
        });
        let mut explained = explained.into_iter().flatten();
        let first = origins.len();
        for (origin, piece) in pieces.by_ref().take(len) {
            if explained.next() != Some(true) {
                origins.push(origin);
                unexplained.push(piece);
            }
        }
        let commitments = match commitments {
            _ if origins.len() == first => continue,
            Commitments::Parsed(commitments) => Some(commitments),
            Commitments::Compressed(manifest, shape) => (parsed.entry(*manifest.digest()))
                .or_insert_with(|| B::commitments(manifest.commitments(), shape).map(Arc::new))
                .clone(),
        };
        if let Some(commitments) = commitments {
            against.push((sender.0, commitments, origins.len() - first));
        } else {
            origins.truncate(first);
            unexplained.truncate(first);
        }
    }
    let (mut claims, mut unexplained) =
        (Vec::with_capacity(origins.len()), unexplained.into_iter());
    for &(sender, ref commitments, len) in &against {
        let run = unexplained.by_ref().take(len);
        claims.extend(run.map(|piece| Claim { sender, commitments: &**commitments, piece }));
    }

    let verdicts = match generators {
        Some(generators) if !claims.is_empty() => B::verify(generators, claims, rng),
        _ => claims.iter().map(|_| Verdict::Dropped).collect(),
    };
    origins.into_iter().zip(verdicts)
}
