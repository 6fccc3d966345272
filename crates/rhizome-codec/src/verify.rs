//! The homomorphic check, for many pieces at once.
//!
//! A piece `(c, y)` is valid if `<y, G> = Σ cᵢ Cᵢ`. Both sides are linear, so a random weighted sum
//! of pieces satisfies one such equation if all are valid, and almost never otherwise.

use std::ptr;

use rand::CryptoRng;

use crate::field::Element;
use crate::kernel::{prefetch, weighted_sum};
use crate::row::PooledRow;
use crate::{
    Coefficients, Commitments, GENERATION_PIECES, Generators, Piece, multiscalar, weights,
};

/// The most pieces in one equation, whose weights then add up to at most 2^61.
const EQUATION_PIECES: usize = 1 << (61 - weights::SPARSE_PLACES);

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

/// A random weighted sum of claims: `<payload, G> = Σ weight · Σ coefficient · commitment`.
struct Equation<'a> {
    generators: &'a Generators,
    payload: Vec<Element>,
    generations: Vec<Generation<'a>>,
    /// For each claim, its place among the `generations`, its coefficients and its weight.
    pieces: Vec<(usize, &'a Coefficients, i64)>,
}

/// What an equation has of one generation.
struct Generation<'a> {
    commitments: &'a Commitments,
    /// Whether each piece is a term of its own, with a sparse weight. Otherwise the pieces have short
    /// weights, and add up to one multiplier for each commitment.
    is_by_piece: bool,
}

impl<'a> Equation<'a> {
    /// Nothing if a piece does not have the shape of its generation.
    fn new(
        generators: &'a Generators,
        batch: &Batch<'a>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Option<Self> {
        // The commitments of each generation, how many pieces it has, and their norms' sum.
        let mut sizes: Vec<(&Commitments, usize, usize)> = Vec::new();
        let (mut drawn, mut width) = (Vec::with_capacity(batch.len()), 0);
        for (_, claim) in batch {
            prefetch(std::slice::from_ref(&*claim.piece.0));
        }
        for (_, Claim { commitments, piece, .. }) in batch {
            if piece.0.pieces != commitments.len() || piece.0.payload.len() > generators.width() {
                return None;
            }
            width = width.max(piece.0.payload.len());
            let known = sizes.iter().rposition(|(known, ..)| ptr::eq(*known, *commitments));
            let generation = known.unwrap_or_else(|| {
                sizes.push((commitments, 0, 0));
                sizes.len() - 1
            });
            let (_, pieces, terms) = &mut sizes[generation];
            (*pieces, *terms) = (*pieces + 1, *terms + piece.coefficients().norm() as usize);
            drawn.push((generation, piece, rng.next_u64()));
        }

        let generations = Vec::from_iter(sizes.into_iter().map(|(commitments, pieces, terms)| {
            let lanes = commitments.lanes.as_ref();
            let is_by_piece = lanes.is_some_and(|lanes| lanes.are_cheaper_by_piece(pieces, terms));
            Generation { commitments, is_by_piece }
        }));
        let (mut pieces, mut payloads) =
            (Vec::with_capacity(batch.len()), Vec::with_capacity(batch.len()));
        for (generation, piece, random) in drawn {
            let is_by_piece = generations[generation].is_by_piece;
            let weight = if is_by_piece { weights::sparse(random) } else { weights::short(random) };
            pieces.push((generation, piece.coefficients(), weight));
            payloads.push((weight, &*piece.0.payload));
        }
        Some(Self { generators, payload: weighted_sum(width, &payloads), generations, pieces })
    }

    fn holds(&self) -> bool {
        self.holds_in_lanes().unwrap_or_else(|| self.holds_by_dalek())
    }

    /// Nothing under the portable kernel.
    fn holds_in_lanes(&self) -> Option<bool> {
        let multipliers = self.multipliers(|generation| !generation.is_by_piece);
        let (mut terms, mut pieces) = (Vec::new(), Vec::with_capacity(self.pieces.len()));
        for (generation, multipliers) in self.generations.iter().zip(&multipliers) {
            if !generation.is_by_piece {
                terms.push((generation.commitments.lanes.as_ref()?, multipliers));
            }
        }
        for &(generation, coefficients, weight) in &self.pieces {
            let Generation { commitments, is_by_piece } = self.generations[generation];
            if is_by_piece {
                pieces.push((commitments.lanes.as_ref()?, coefficients, weight));
            }
        }
        self.generators.lanes.as_ref()?.vartime_equals(&self.payload, &terms, &pieces)
    }

    fn holds_by_dalek(&self) -> bool {
        let mut terms = Vec::new();
        for (generation, multipliers) in self.generations.iter().zip(self.multipliers(|_| true)) {
            let Some(points) = generation.commitments.points() else { return false };
            terms.extend(multipliers.into_iter().zip(points));
        }
        self.generators.commit(&self.payload) == Some(multiscalar::vartime_sum(&terms))
    }

    /// For each generation, the multiplier of each commitment. They are zeros unless it is wanted.
    fn multipliers(
        &self,
        is_wanted: impl Fn(&Generation<'_>) -> bool,
    ) -> Vec<[i128; GENERATION_PIECES]> {
        let mut all = vec![[0; GENERATION_PIECES]; self.generations.len()];
        for &(generation, coefficients, weight) in &self.pieces {
            if is_wanted(&self.generations[generation]) {
                for (sum, &value) in all[generation].iter_mut().zip(coefficients.as_array()) {
                    *sum += i128::from(weight) * i128::from(value);
                }
            }
        }
        all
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
