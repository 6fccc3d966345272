//! Solving `A X = Y` for the source pieces `X`.
//!
//! `A` holds small integers, and three methods share the work, the cheapest first. [`peel`] finds the
//! pieces that follow from others by additions alone, which is most of them if the rows are sparse.
//! In the system that remains, a product with an integer costs a fifth of one between field elements.
//! So [`exchange`] inverts as much of that system as it can in exact integers, which is nearly all
//! of it unless the rows have been recoded many times over. [`eliminate`] solves in the field for the
//! few unknowns that are left, and the rest follow from them.

mod eliminate;
mod exchange;
mod peel;

use std::cell::RefCell;

use self::eliminate::Elimination;
use self::exchange::Tableau;
use self::peel::Peeling;
pub use self::peel::sparse_rows;
use crate::field;
use crate::geometry::piece_capacity;
use crate::kernel::{
    LANES, Limbs, Lines, Vector, Weights, place_reduced, prefetch, store_source, substitute,
};
use crate::{Coefficients, DecodeError, GENERATION_PIECES, Kernel, VerifiedPiece};

thread_local! {
    /// Kept between decodes: freed, it can go back to the system and must be faulted in again. It
    /// is 200 KB at an MTU of 1,500, and never over 800 KB.
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

#[derive(Default)]
struct Scratch {
    known: Lines,
    /// One strip of each source piece.
    pieces: Box<[Vector; GENERATION_PIECES]>,
    core: CoreScratch,
}

#[derive(Default)]
struct CoreScratch {
    solved: Lines,
    triangles: [Lines; 2],
}

/// Recovers a generation of `byte_len` bytes from as many independent rows as it has pieces. Further
/// rows are ignored.
///
/// It succeeds only if [`Source::from_bytes`](crate::Source::from_bytes) on the bytes gives the
/// same source, so a node that encodes them again later sends pieces that still verify.
pub fn decode(rows: &[VerifiedPiece], byte_len: usize) -> Result<Vec<u8>, DecodeError> {
    let (pieces, width) = rows.first().ok_or(DecodeError::TooFewRows)?.shape();
    let rows = rows.get(..pieces).ok_or(DecodeError::TooFewRows)?;
    if rows.iter().any(|row| row.shape() != (pieces, width))
        || byte_len > pieces * piece_capacity(width)
    {
        return Err(DecodeError::Shape);
    }
    let capacity = piece_capacity(width);
    let (mut bytes, mut is_canonical) = (vec![0; pieces * capacity], true);
    let pack = |strip, vectors: &[Vector]| {
        is_canonical &= store_source(vectors, strip, width, &mut bytes);
    };
    SCRATCH.with_borrow_mut(|scratch| {
        solve(rows, width, scratch, pack).ok_or_else(|| {
            // Exchanges take rows out of order, so only a fresh start tells which are the later ones.
            let matrix = rows.iter().map(|row| row.coefficients().as_array().map(i64::from));
            let matrix: Vec<_> = matrix.collect();
            let CoreScratch { solved, triangles } = &mut scratch.core;
            let elimination = Elimination::new(&matrix, solved, 0, triangles);
            DecodeError::Singular { redundant: elimination.err().unwrap_or_default() }
        })
    })?;
    if !is_canonical || bytes.drain(byte_len..).any(|padding| padding != 0) {
        return Err(DecodeError::NotCanonical);
    }
    Ok(bytes)
}

/// Shows `take` each strip's number, and that strip of the source pieces. Nothing if the rows are
/// dependent.
fn solve(
    rows: &[VerifiedPiece],
    width: usize,
    Scratch { known, pieces, core }: &mut Scratch,
    mut take: impl FnMut(usize, &[Vector]),
) -> Option<()> {
    let coefficients = Vec::from_iter(rows.iter().map(VerifiedPiece::coefficients));
    let peeling = Peeling::new(&coefficients);
    let payloads = Vec::from_iter(peeling.lines().map(|row| rows[row].payload()));
    known.extend_to(width);
    for (line, payload) in payloads.iter().enumerate() {
        prefetch(payloads.get(line + 2).copied().unwrap_or_default());
        known.load(line, payload);
    }

    let (roots, lanes) = (&peeling.roots, |strip| width - strip * LANES);
    let [to_core, from_roots] = peeling.substitutions();
    if !to_core.is_empty() {
        for strip in 0..width.div_ceil(LANES) {
            let lines = known.strip_mut(strip);
            substitute(&to_core, lines, pieces, lanes(strip));
            lines.iter_mut().zip(roots).for_each(|(line, &root)| *line = pieces[root]);
        }
    }
    solve_core(&peeling.core(), known, width, core, |strip, lines, solved| {
        for &(unknowns, vectors) in solved {
            let places = unknowns.iter().map(|&unknown| roots[unknown]);
            place_reduced(places.zip(vectors), pieces, lanes(strip));
        }
        substitute(&from_roots, lines, pieces, lanes(strip));
        take(strip, &pieces[..rows.len()]);
    })
}

/// The numbers of some unknowns, and one strip of each.
type Solved<'a> = (&'a [usize], &'a [Vector]);

/// Solves the `rows`, whose payloads are the first lines of `known`, and spoils those lines. Shows
/// `take` each strip's number, that strip of `known`, and that of all the unknowns. Nothing if the
/// rows are dependent.
fn solve_core(
    rows: &[Coefficients],
    known: &mut Lines,
    width: usize,
    CoreScratch { solved, triangles }: &mut CoreScratch,
    mut take: impl FnMut(usize, &[Vector; GENERATION_PIECES], &[Solved<'_>]),
) -> Option<()> {
    let (kernel, pieces) = (Kernel::current(), rows.len());
    solved.extend_to(width);
    let tableau = Tableau::new(rows.iter());
    let (open_rows, open_columns) = (tableau.open_rows(), tableau.open_columns());
    // Which of the known lines holds what each column of the tableau multiplies.
    let mut lines = [0; GENERATION_PIECES];
    tableau.pivots().iter().for_each(|pivot| lines[pivot.column] = pivot.row);

    // In the open rows, everything but the open unknowns goes to the right-hand side.
    let right_side = |&row: &usize| {
        let mut weights = Weights::default();
        for pivot in tableau.pivots() {
            weights[pivot.row] = -tableau.get(row, pivot.column);
        }
        weights[row] = tableau.denominator();
        weights
    };
    let left_side = |&row: &usize| {
        std::array::from_fn(|at| open_columns.get(at).map_or(0, |&open| tableau.get(row, open)))
    };
    let weights: Vec<_> = open_rows.iter().map(right_side).collect();
    if !weights.is_empty() {
        let keep = &mut |strip, sums: &[Vector]| solved.set_strip(strip, sums);
        kernel.transform(Limbs::ONE, &weights, known, pieces, width, keep);
    }
    let matrix: Vec<_> = open_rows.iter().map(left_side).collect();
    let elimination = Elimination::new(&matrix, solved, width, triangles).ok()?;

    let (unknowns, over_denominator) = if open_rows.is_empty() {
        (Vec::new(), field::invert_integer(tableau.denominator()))
    } else {
        // One inversion serves both.
        let denominator = field::to_scalar(&field::from_integer(tableau.denominator()));
        let product = elimination.product();
        let inverse = field::vartime_invert(&field::from_scalar(&(product * denominator)));
        (elimination.solve(inverse * denominator), inverse * product)
    };
    let unknowns: Vec<_> = unknowns.into_iter().map(|unknown| open_columns[unknown]).collect();
    for (line, (&column, &row)) in unknowns.iter().zip(&open_rows).enumerate() {
        known.copy_line(row, solved, line);
        lines[column] = row;
    }

    let weights_of = |row| {
        let mut weights = Weights::default();
        for (&line, entry) in lines[..pieces].iter().zip(tableau.row(row)) {
            weights[line] = entry;
        }
        weights
    };
    let weights: Vec<_> = tableau.pivots().iter().map(|pivot| weights_of(pivot.row)).collect();
    let r = Limbs::ONE.to_scalar();
    let scale = Limbs::from_scalar(&(over_denominator * r * r));
    let exchanged: Vec<_> = tableau.pivots().iter().map(|pivot| pivot.column).collect();
    kernel.transform(scale, &weights, known, pieces, width, &mut |strip, sums| {
        take(strip, known.strip(strip), &[(&unknowns, solved.strip(strip)), (&exchanged, sums)]);
    });
    Some(())
}
