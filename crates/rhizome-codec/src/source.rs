//! One generation in the clear, as rows of field elements.

use std::cell::LazyCell;

use rand::Rng;

use crate::field::{self, Element};
use crate::geometry::piece_capacity;
use crate::kernel::{Lines, prefetch};
use crate::row::PooledRow;
use crate::{
    Coefficients, Combination, GENERATION_PIECES, MAX_WIDTH, Piece, packing, payload_len, payloads,
};

/// Whole bytes in an element. The piece's last bytes fill the four bits above them, two elements
/// to a byte, so that packing is a copy and not a shift.
pub(crate) const WHOLE_BYTES: usize = 31;

/// The source pieces of one generation: what the producer starts from and a decode arrives at.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Source {
    width: usize,
    elements: Vec<Element>,
}

impl Source {
    /// Spreads a generation's bytes over `pieces` rows of `width` elements, padded with zeros.
    ///
    /// # Panics
    /// If the shape is none that a [`Geometry`](crate::Geometry) gives, or the bytes do not fit it.
    pub fn from_bytes(bytes: &[u8], pieces: usize, width: usize) -> Self {
        let mut elements = Vec::with_capacity(pieces * width);
        for_each_row(bytes, pieces, width, |_, row| elements.extend_from_slice(row));
        Self { width, elements }
    }

    /// A fresh random combination.
    pub fn recode(&self, rng: &mut (impl Rng + ?Sized)) -> Piece {
        let combination = Combination::of_source(self.pieces(), rng);
        let load = |lines: &mut Lines, _| {
            self.rows().enumerate().for_each(|(line, row)| lines.load(line, row))
        };
        let write = |out: &mut [u8]| payloads::write(self.width, load, &[combination], &mut [out]);
        Piece::combined(&combination, self.pieces(), self.width, write)
    }

    /// Writes the payloads of a run of [`Combination::of_source`], straight from the generation's
    /// bytes.
    ///
    /// # Panics
    /// As [`from_bytes`](Self::from_bytes) does, and unless there is a place of a payload's length
    /// for each combination.
    pub fn write_payloads(
        bytes: &[u8],
        pieces: usize,
        width: usize,
        combinations: &[Combination],
        payloads: &mut [&mut [u8]],
    ) {
        assert_fits(bytes, pieces, width);
        let load = |lines: &mut Lines, wanted| lines.load_source(bytes, wanted, width);
        payloads::write(width, load, combinations, payloads);
    }

    /// Each source piece, uncoded. If all of them verify, so does every combination.
    pub fn systematic(&self) -> impl Iterator<Item = Piece> {
        self.rows().enumerate().map(|(index, elements)| {
            let mut row = PooledRow::new(Coefficients::unit(index), self.pieces(), self.width);
            row.payload.copy_from_slice(elements);
            Piece(row)
        })
    }

    /// Whether the piece is the combination that it claims to be, found by encoding it again.
    ///
    /// This clears a surplus piece without curve arithmetic. A mismatch alone blames nobody, as the
    /// producer can make pieces that differ and yet [`verify`](crate::verify).
    pub fn matches(&self, piece: &Piece) -> bool {
        piece.0.pieces == self.pieces()
            && field::small_sum(piece.coefficients().as_array(), &self.elements, self.width)
                == *piece.0.payload
    }

    /// Whether each piece of a run [`matches`](Self::matches) the generation with these bytes. Pieces whose
    /// coefficients are as small as a source's own are made again together, which is several times as fast.
    ///
    /// # Panics
    /// As [`from_bytes`](Self::from_bytes) does.
    pub fn bytes_match(bytes: &[u8], pieces: usize, width: usize, run: &[&Piece]) -> Vec<bool> {
        let combination_of = |piece: &Piece| {
            let coefficients = *piece.coefficients();
            let combination = Combination { multipliers: *coefficients.as_array(), coefficients };
            combination.is_small().then_some(combination)
        };
        let small = Vec::from_iter(run.iter().filter_map(|piece| combination_of(piece)));
        let mut made = vec![0; small.len() * payload_len(width)];
        let mut payloads = Vec::from_iter(made.chunks_mut(payload_len(width)));
        Self::write_payloads(bytes, pieces, width, &small, &mut payloads);

        let (mut payloads, mut row) = (payloads.iter(), vec![Element::default(); width]);
        let source = LazyCell::new(|| Self::from_bytes(bytes, pieces, width));
        let matches = |&piece: &&Piece| match combination_of(piece).and_then(|_| payloads.next()) {
            Some(payload) => {
                packing::unpack(payload, &mut row);
                piece.0.pieces == pieces && piece.0.payload == row
            }
            None => source.matches(piece),
        };
        run.iter().map(matches).collect()
    }

    /// How many source pieces there are.
    pub fn pieces(&self) -> usize {
        self.elements.len() / self.width
    }

    /// Field elements in each.
    pub fn width(&self) -> usize {
        self.width
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = &[Element]> {
        self.elements.chunks_exact(self.width)
    }
}

fn assert_fits(bytes: &[u8], pieces: usize, width: usize) {
    assert!((1..=GENERATION_PIECES).contains(&pieces) && (1..=MAX_WIDTH).contains(&width));
    assert!(bytes.len() <= pieces * piece_capacity(width), "the bytes must fit the generation");
}

fn for_each_row(
    bytes: &[u8],
    pieces: usize,
    width: usize,
    mut visit: impl FnMut(usize, &[Element]),
) {
    assert_fits(bytes, pieces, width);
    let capacity = piece_capacity(width);
    let mut row = vec![Element::default(); width];
    for (index, piece) in
        bytes.chunks(capacity).chain(std::iter::repeat(&[][..])).take(pieces).enumerate()
    {
        prefetch(bytes.chunks(capacity).nth(index + 2).unwrap_or_default());
        if piece.len() == capacity {
            unpack(piece, &mut row);
        } else {
            let mut padded = piece.to_vec();
            padded.resize(capacity, 0);
            unpack(&padded, &mut row);
        }
        visit(index, &row);
    }
}

fn unpack(piece: &[u8], row: &mut [Element]) {
    let (whole, nibbles) = piece.split_at(WHOLE_BYTES * row.len());
    let element = |low: &[u8; WHOLE_BYTES], top: u8| {
        let word = |start: usize| u64::from_le_bytes(low[start..].as_chunks().0[0]);
        [word(0), word(8), word(16), word(23) >> 8 | u64::from(top) << 56]
    };
    let ((pairs, odd), (lows, odd_low)) = (row.as_chunks_mut(), whole.as_chunks().0.as_chunks());
    for ((pair, [first, second]), tops) in pairs.iter_mut().zip(lows).zip(nibbles) {
        *pair = [element(first, tops & 0xf), element(second, tops >> 4)];
    }
    odd.iter_mut().zip(odd_low).for_each(|(last, low)| *last = element(low, 0));
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Kernel;

    #[test]
    fn runs_straight_from_the_bytes_are_true_at_every_width_with_every_kernel() {
        let rng = &mut StdRng::seed_from_u64(1);
        for (width, kernel) in
            (1..=MAX_WIDTH).flat_map(|width| Kernel::available().map(move |kernel| (width, kernel)))
        {
            kernel.select();
            let (pieces, capacity) =
                (rng.random_range(1..=GENERATION_PIECES), piece_capacity(width));
            let padding = if rng.random() { rng.random_range(0..capacity) } else { 0 };
            let mut bytes = vec![0; pieces * capacity - padding];
            rng.fill_bytes(&mut bytes);
            let drawn: Vec<_> = (0..30).map(|_| Combination::of_source(pieces, rng)).collect();
            let mut run = vec![0xff; drawn.len() * payload_len(width)];
            let mut payloads: Vec<_> = run.chunks_mut(payload_len(width)).collect();
            Source::write_payloads(&bytes, pieces, width, &drawn, &mut payloads);

            let source = Source::from_bytes(&bytes, pieces, width);
            let mut claimed = Vec::new();
            for (combination, payload) in drawn.iter().zip(payloads) {
                let mut wire = Vec::new();
                combination.coefficients.write(pieces, 4, &mut wire);
                wire.extend_from_slice(payload);
                let piece = Piece::parse(&wire, pieces, width).expect("a canonical piece");
                assert!(source.matches(&piece), "width {width}, {kernel:?}");
                wire[Coefficients::encoded_len(pieces, 4) + rng.random_range(0..payload.len())] ^=
                    1;
                claimed.extend(Piece::parse(&wire, pieces, width).map(|altered| (altered, false)));
                claimed.push((piece, true));
            }
            // Among them goes a large multiple of a source piece, and the same with another payload.
            let mut large = source.recode(rng);
            large.0.coefficients =
                Coefficients::from_array(Coefficients::unit(0).as_array().map(|one| 9 * one));
            claimed.insert(
                rng.random_range(0..claimed.len()),
                (large.clone(), source.matches(&large)),
            );
            large.0.payload = field::small_sum(&[9], &source.elements, width);
            claimed.insert(rng.random_range(0..claimed.len()), (large, true));

            let (run, expected): (Vec<_>, Vec<_>) =
                claimed.iter().map(|(piece, is)| (piece, *is)).unzip();
            assert_eq!(Source::bytes_match(&bytes, pieces, width, &run), expected);
        }
    }
}
