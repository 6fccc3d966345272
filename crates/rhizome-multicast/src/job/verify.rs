//! The job that verifies a batch of pieces.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::types::{Challenge, Commitments, Origin, Suspect};
use crate::backend::{Backend, Claim, Verdict};

/// Gives a verdict on each piece, except those that an already decoded generation *explains*:
/// encoding its chunk with the piece's coefficients gives the same piece. Those are valid, and of
/// no use.
pub(super) fn verify<B: Backend>(
    challenge: &Challenge<B>,
    suspects: Vec<Suspect<B>>,
) -> Vec<(Origin, Verdict<B>)> {
    // A piece that a decoded generation does not explain may still be the producer's forgery,
    // honestly passed on. Only the homomorphic hash proves its sender dishonest.
    let (mut explainer, count) = (None, suspects.len());
    let unexplained = suspects.into_iter().filter(|suspect| {
        let Some((chunk, shape)) = &suspect.decoded else { return true };
        // Consecutive pieces are mostly of one generation, so its explainer is reused.
        let of = (suspect.origin.block, suspect.origin.generation);
        explainer.take_if(|(last, _)| *last != of);
        let (_, explains) = explainer.get_or_insert_with(|| (of, B::explainer(chunk, *shape)));
        !explains(&suspect.piece)
    });
    let mut parsed = BTreeMap::new();
    let with_commitments =
        unexplained.filter_map(|Suspect { origin, piece, commitments, .. }| {
            let commitments = match commitments {
                Commitments::Parsed(commitments) => commitments,
                Commitments::Compressed(manifest, shape) => (parsed.entry(*manifest.digest()))
                    .or_insert_with(|| B::commitments(manifest.commitments(), shape).map(Arc::new))
                    .clone()?,
            };
            Some(((origin, commitments), piece))
        });
    let mut columns = (Vec::with_capacity(count), Vec::with_capacity(count));
    columns.extend(with_commitments);
    let (against, pieces) = columns;
    let claims: Vec<_> = against
        .iter()
        .zip(pieces)
        .map(|((origin, commitments), piece)| Claim {
            sender: origin.sender.0,
            commitments: &**commitments,
            piece,
        })
        .collect();

    let verdicts = match challenge.generators.get() {
        Some(generators) if !claims.is_empty() => {
            B::verify(generators, claims, &mut StdRng::from_seed(challenge.seed))
        }
        _ => claims.iter().map(|_| Verdict::Dropped).collect(),
    };
    against.iter().map(|(origin, _)| *origin).zip(verdicts).collect()
}
