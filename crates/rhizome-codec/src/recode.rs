//! Making fresh pieces from verified ones, at any rank.

use rand::Rng;

use crate::kernel::{Lines, bits, prefetch};
use crate::{Coefficients, Combination, Piece, VerifiedPiece, payloads};

/// The verified pieces that a node holds of one generation.
///
/// It tracks no rank. Run each piece through a [`Rank`](crate::Rank) and push only innovative ones,
/// which also bounds it at 32 rows.
#[derive(Clone, Debug, Default)]
pub struct Recoder {
    rows: Vec<VerifiedPiece>,
    /// The rows' coefficients again, side by side as [`Combination::draw`] wants them.
    coefficients: Vec<Coefficients>,
}

impl Recoder {
    /// Holds nothing yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a row.
    ///
    /// # Panics
    /// If it was parsed for another shape than the rows before it.
    pub fn push(&mut self, row: VerifiedPiece) {
        let same_shape = self.rows.first().is_none_or(|first| first.shape() == row.shape());
        assert!(same_shape, "a recoder holds one generation");
        if self.rows.is_empty() {
            self.rows.reserve_exact(row.shape().0);
            self.coefficients.reserve_exact(row.shape().0);
        }
        self.coefficients.push(*row.coefficients());
        self.rows.push(row);
    }

    /// The rows in the order pushed, ready for [`decode`](crate::decode).
    pub fn rows(&self) -> &[VerifiedPiece] {
        &self.rows
    }

    /// How many rows it holds.
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// A fresh random combination, and how many rows went into it. `None` while empty.
    pub fn recode(&self, rng: &mut (impl Rng + ?Sized)) -> Option<(Piece, u32)> {
        let (pieces, width) = self.rows.first()?.shape();
        let combination = self.draw(rng)?;
        let piece = Piece::combined(&combination, pieces, width, |out| {
            self.write_payloads(&[combination], &mut [out])
        });
        Some((piece, combination.rows_combined()))
    }

    /// Chooses a fresh random combination, for [`write_payloads`](Self::write_payloads). `None`
    /// while empty.
    pub fn draw(&self, rng: &mut (impl Rng + ?Sized)) -> Option<Combination> {
        Combination::draw(&self.coefficients, rng)
    }

    /// Writes the payloads of combinations that it has drawn. A run of them costs far less than
    /// each alone.
    ///
    /// # Panics
    /// Unless there is a place of a payload's length for each combination.
    pub fn write_payloads(&self, combinations: &[Combination], payloads: &mut [&mut [u8]]) {
        let Some((_, width)) = self.rows.first().map(VerifiedPiece::shape) else { return };
        let load = |lines: &mut Lines, wanted| load_rows(lines, &self.rows, wanted);
        payloads::write(width, load, combinations, payloads);
    }
}

/// Fills a line from each row that has a bit in `wanted`.
fn load_rows(lines: &mut Lines, rows: &[VerifiedPiece], wanted: u32) {
    let payload = |line: usize| rows.get(line).map_or(&[][..], VerifiedPiece::payload);
    let mut ahead = bits(wanted).skip(2);
    for line in bits(wanted) {
        prefetch(ahead.next().map_or(&[], payload));
        lines.load(line, payload(line));
    }
}
