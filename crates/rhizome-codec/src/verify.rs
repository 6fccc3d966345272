//! The homomorphic check, for many pieces at once.
//!
//! A piece `(c, y)` is valid if `<y, G> = Σ cᵢ Cᵢ`. Both sides are linear, so a random weighted sum
//! of pieces satisfies one such equation if all are valid, and almost never otherwise.

use std::ptr;

use rand::CryptoRng;

use crate::field::Element;
use crate::kernel::weighted_sum;
use crate::row::PooledRow;
use crate::{Coefficients, Commitments, GENERATION_PIECES, Generators, Piece, multiscalar};

/// A batch with an invalid piece passes with probability at most 2^-40. A sender gets one try: it
/// cannot test a forgery beforehand, and a failure proves it bad.
const WEIGHT_BITS: u32 = 40;

/// The most pieces in one equation, which keeps its unreduced sums in range.
const EQUATION_PIECES: usize = 1 << 16;

/// A sender's word that a piece belongs to the generation with these commitments.
#[derive(Clone, Debug)]
pub struct Claim<'a> {
    /// Any number that tells senders apart.
    pub sender: u32,
    /// Claims that borrow the same value share the cost of their generation.
    pub commitments: &'a Commitments,
    /// The piece in question.
    pub piece: Piece,
}

/// What became of a [`Claim`].
#[derive(Clone, Debug)]
pub enum Verdict {
    /// It passed.
    Valid(VerifiedPiece),
    /// It failed when checked alone, which a valid piece never does.
    Invalid,
    /// Not examined alone, because another piece proved its sender bad.
    Dropped,
}

/// A piece that passed the check. Only [`verify`] makes one.
#[derive(Clone, Debug)]
pub struct VerifiedPiece(PooledRow);

impl VerifiedPiece {
    /// The combination of source pieces that it is.
    pub fn coefficients(&self) -> &Coefficients {
        &self.0.coefficients
    }

    pub(crate) fn payload(&self) -> &[Element] {
        &self.0.payload
    }

    /// Pieces in its generation, and its width.
    pub(crate) fn shape(&self) -> (usize, usize) {
        (self.0.pieces, self.0.payload.len())
    }
}

/// Checks claims on any of one producer's generations, and returns their verdicts in order.
///
/// An honest batch costs one equation. If that fails each sender is checked apart: the first bad
/// piece of a sender is `Invalid` and all its others are `Dropped`, while other senders lose nothing.
/// Senders must not be able to predict `rng`.
pub fn verify(
    generators: &Generators,
    claims: Vec<Claim<'_>>,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<Verdict> {
    let mut batch: Vec<_> = claims.iter().enumerate().collect();
    // The sender and position of each proof.
    let mut proofs = Vec::new();
    if !all_hold(generators, &batch, rng) {
        batch.sort_by_key(|(_, claim)| claim.sender);
        for sent in batch.chunk_by(|(_, a), (_, b)| a.sender == b.sender) {
            let (_, claim) = sent[0];
            proofs.extend(first_invalid(generators, sent, rng).map(|found| (claim.sender, found)));
        }
    }
    let verdict = |(position, claim): (usize, Claim<'_>)| match proofs
        .iter()
        .find(|&&(sender, _)| sender == claim.sender)
    {
        None => Verdict::Valid(VerifiedPiece(claim.piece.0)),
        Some(&(_, proof)) if proof == position => Verdict::Invalid,
        Some(_) => Verdict::Dropped,
    };
    claims.into_iter().enumerate().map(verdict).collect()
}

/// Claims with their positions in the caller's list.
type Batch<'a> = [(usize, &'a Claim<'a>)];

/// Bisects, and names a piece only after it has failed on its own, in dalek's arithmetic.
fn first_invalid(
    generators: &Generators,
    batch: &Batch<'_>,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Option<usize> {
    if all_hold(generators, batch, rng) {
        return None;
    }
    if let [(position, _)] = batch {
        let equation = Equation::new(generators, batch, rng);
        return (!equation.is_some_and(|equation| equation.holds_by_dalek())).then_some(*position);
    }
    let (early, late) = batch.split_at(batch.len() / 2);
    first_invalid(generators, early, rng).or_else(|| first_invalid(generators, late, rng))
}

fn all_hold(
    generators: &Generators,
    batch: &Batch<'_>,
    rng: &mut (impl CryptoRng + ?Sized),
) -> bool {
    batch
        .chunks(EQUATION_PIECES)
        .all(|batch| Equation::new(generators, batch, rng).is_some_and(|equation| equation.holds()))
}

/// A random weighted sum of claims: `<payload, G> = Σ multiplier · commitment`.
struct Equation<'a> {
    generators: &'a Generators,
    payload: Vec<Element>,
    generations: Vec<(&'a Commitments, [i128; GENERATION_PIECES])>,
}

impl<'a> Equation<'a> {
    /// Nothing if a piece does not have the shape of its generation.
    fn new(
        generators: &'a Generators,
        batch: &Batch<'a>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Option<Self> {
        let mut generations: Vec<(&Commitments, [i128; GENERATION_PIECES])> = Vec::new();
        let mut payloads = Vec::with_capacity(batch.len());
        let mut width = 0;
        for (_, Claim { commitments, piece, .. }) in batch {
            if piece.0.pieces != commitments.len() || piece.0.payload.len() > generators.width() {
                return None;
            }
            // Never zero, so that the check of a single piece is exact.
            let weight = (rng.next_u64() >> (64 - WEIGHT_BITS)) as i64 + 1;
            payloads.push((weight, &*piece.0.payload));
            width = width.max(piece.0.payload.len());

            let known = generations.iter().rposition(|(known, _)| ptr::eq(*known, *commitments));
            let generation = known.unwrap_or_else(|| {
                generations.push((commitments, [0; GENERATION_PIECES]));
                generations.len() - 1
            });
            for (sum, &value) in
                generations[generation].1.iter_mut().zip(piece.coefficients().as_array())
            {
                *sum += i128::from(weight * i64::from(value));
            }
        }
        Some(Self { generators, payload: weighted_sum(width, &payloads), generations })
    }

    fn holds(&self) -> bool {
        self.holds_in_lanes().unwrap_or_else(|| self.holds_by_dalek())
    }

    /// Nothing under the portable kernel.
    fn holds_in_lanes(&self) -> Option<bool> {
        let terms =
            self.generations.iter().map(|(known, sums)| Some((known.lanes.as_ref()?, sums)));
        self.generators
            .lanes
            .as_ref()?
            .vartime_equals(&self.payload, &terms.collect::<Option<Vec<_>>>()?)
    }

    fn holds_by_dalek(&self) -> bool {
        let mut terms = Vec::new();
        for (commitments, sums) in &self.generations {
            let Some(points) = commitments.points() else { return false };
            terms.extend(sums.iter().copied().zip(points));
        }
        self.generators.commit(&self.payload) == multiscalar::vartime_sum(&terms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Source, Trapdoor};

    #[test]
    fn a_fault_in_the_lanes_blames_nobody() {
        let rng = &mut rand::rng();
        let trapdoor = Trapdoor::from_seed(&[1; 32], 4);
        let source = Source::from_bytes(&[7; 300], 3, 4);
        let commitments = &Commitments::parse(&trapdoor.commit(&source)).expect("our own points");
        let mut generators = trapdoor.generators();
        generators.lanes = Trapdoor::from_seed(&[2; 32], 4).generators().lanes;

        let claims =
            (0..6).map(|n| Claim { sender: n % 2, commitments, piece: source.recode(rng) });
        let claims: Vec<_> = claims.collect();
        let is_refused = !all_hold(&generators, &[(0, &claims[0])], rng);
        assert_eq!(is_refused, generators.lanes.is_some(), "the fault must show");
        let verdicts = verify(&generators, claims, rng);
        assert!(verdicts.iter().all(|verdict| matches!(verdict, Verdict::Valid(_))));
    }
}
