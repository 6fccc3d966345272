//! One generation in the clear, as rows of field elements.

use rand::Rng;

use crate::field::{self, Element};
use crate::geometry::piece_capacity;
use crate::kernel::{Lines, prefetch};
use crate::{Coefficients, Combination, GENERATION_PIECES, MAX_WIDTH, Piece, payloads};

/// Whole bytes in an element. The piece's last bytes fill the four bits above them, two elements
/// to a byte, so that packing is a copy and not a shift.
const WHOLE_BYTES: usize = 31;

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
        let load = |lines: &mut Lines| {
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
        let load = |lines: &mut Lines| {
            for_each_row(bytes, pieces, width, |line, row| lines.load(line, row))
        };
        payloads::write(width, load, combinations, payloads);
    }

    /// Each source piece, uncoded. If all of them verify, so does every combination.
    pub fn systematic(&self) -> impl Iterator<Item = Piece> {
        self.rows().enumerate().map(|(index, row)| Piece {
            coefficients: Coefficients::unit(index),
            pieces: self.pieces(),
            payload: row.into(),
        })
    }

    /// Whether the piece is the combination that it claims to be, found by encoding it again.
    ///
    /// This clears a surplus piece without curve arithmetic. A mismatch alone blames nobody, as the
    /// producer can make pieces that differ and yet [`verify`](crate::verify).
    pub fn matches(&self, piece: &Piece) -> bool {
        piece.pieces == self.pieces()
            && field::small_sum(piece.coefficients.as_array(), &self.elements, self.width)
                == *piece.payload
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

/// The inverse of `unpack`. Says whether any bytes unpack to this row.
pub(crate) fn pack(row: &[Element], piece: &mut [u8]) -> bool {
    let (whole, nibbles) = piece.split_at_mut(WHOLE_BYTES * row.len());
    let mut stray = 0;
    for (out, element) in whole.as_chunks_mut::<WHOLE_BYTES>().0.iter_mut().zip(row) {
        let [low @ .., top] = field::to_bytes(element);
        (*out, stray) = (low, stray | top >> 4);
    }
    let (pairs, odd) = row.as_chunks();
    let top = |element: &Element| (element[3] >> 56) as u8;
    for (out, [first, second]) in nibbles.iter_mut().zip(pairs) {
        *out = top(first) | top(second) << 4;
    }
    stray == 0 && odd.iter().all(|last| top(last) == 0)
}

fn for_each_row(
    bytes: &[u8],
    pieces: usize,
    width: usize,
    mut visit: impl FnMut(usize, &[Element]),
) {
    assert!((1..=GENERATION_PIECES).contains(&pieces) && (1..=MAX_WIDTH).contains(&width));
    let capacity = piece_capacity(width);
    assert!(bytes.len() <= pieces * capacity, "the bytes must fit the generation");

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
