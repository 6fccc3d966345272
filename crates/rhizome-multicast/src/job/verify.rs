//! The job that verifies a batch of pieces.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::types::{Challenge, Commitments, Origin, SuspectRun, Suspects};
use crate::backend::{Backend, Claim, Verdict};

/// Gives a verdict on each piece, except those that an already decoded generation *explains*:
/// encoding its chunk with the piece's coefficients gives the same piece. Those are valid, and of
/// no use.
pub(super) fn verify<B: Backend>(
    challenge: &Challenge<B>,
    suspects: Suspects<B>,
) -> Vec<(Origin, Verdict<B>)> {
    let Suspects { pieces, runs } = suspects;
    let (mut origins, mut unexplained) =
        (Vec::with_capacity(pieces.len()), Vec::with_capacity(pieces.len()));
    let (mut pieces, mut against, mut parsed) = (pieces.into_iter(), Vec::new(), BTreeMap::new());
    for SuspectRun { sender, len, commitments, decoded, .. } in runs {
        // A piece that a decoded generation does not explain may still be the producer's forgery,
        // honestly passed on. Only the homomorphic hash proves its sender dishonest.
        let explainer = decoded.map(|(chunk, shape)| B::explainer(&chunk, shape));
        let first = origins.len();
        for (origin, piece) in pieces.by_ref().take(len) {
            if !explainer.as_ref().is_some_and(|explains| explains(&piece)) {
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

    let verdicts = match challenge.generators.get() {
        Some(generators) if !claims.is_empty() => {
            B::verify(generators, claims, &mut StdRng::from_seed(challenge.seed))
        }
        _ => claims.iter().map(|_| Verdict::Dropped).collect(),
    };
    origins.into_iter().zip(verdicts).collect()
}
