//! A coded piece that nobody has checked yet, and its wire form.

use crate::field;
use crate::packing::{pack, payload_len, unpack};
use crate::row::PooledRow;
use crate::{Coefficients, Combination, Format, MAX_WIDTH, ParseError};

/// Coefficients, and a payload that claims to be that combination of a generation's source pieces.
///
/// On the wire it is the packed [`Coefficients`], then [`payload_len`] bytes of elements.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece(pub(crate) PooledRow);

impl Piece {
    /// Reads what [`write`](Self::write) wrote, which is a piece of the [dense](Format::Dense) format.
    pub fn parse(bytes: &[u8], pieces: usize, width: usize) -> Result<Self, ParseError> {
        Self::parse_in(Format::Dense, bytes, pieces, width)
    }

    /// Reads a piece of a generation of that shape. The bytes must hold nothing else.
    pub fn parse_in(
        format: Format,
        bytes: &[u8],
        pieces: usize,
        width: usize,
    ) -> Result<Self, ParseError> {
        if !(1..=MAX_WIDTH).contains(&width) {
            return Err(ParseError::Shape);
        }
        let (coefficients, rest) = format.parse_coefficients(bytes, pieces)?;
        if rest.len() != payload_len(width) {
            return Err(ParseError::Length);
        }
        let mut row = PooledRow::new(coefficients, pieces, width);
        let are_small = unpack(rest, &mut row.payload);
        if !are_small && !row.payload.iter().all(field::is_canonical) {
            return Err(ParseError::NonCanonicalElement);
        }
        Ok(Self(row))
    }

    /// The combination that it claims to be.
    pub fn coefficients(&self) -> &Coefficients {
        &self.0.coefficients
    }

    /// How many bytes [`write`](Self::write) appends for a piece of that shape.
    pub const fn encoded_len(pieces: usize, width: usize, bits: u8) -> usize {
        Coefficients::encoded_len(pieces, bits) + payload_len(width)
    }

    /// Appends the piece with `bits` to each coefficient. More bits than it needs are fine, so that
    /// all datagrams of a burst can be the same size.
    ///
    /// # Panics
    /// If `bits` is below [`Coefficients::bits`] or above 16.
    pub fn write(&self, bits: u8, out: &mut Vec<u8>) {
        self.write_in(Format::Dense, bits, out);
    }

    /// Like [`write`](Self::write), in any format that [has room](Format::most_bits) for the coefficients.
    pub fn write_in(&self, format: Format, bits: u8, out: &mut Vec<u8>) {
        format.write_coefficients(&self.0.coefficients, self.0.pieces, bits, out);
        let start = out.len();
        out.resize(start + payload_len(self.0.payload.len()), 0);
        let plain: Vec<_> = self.0.payload.iter().map(field::to_bytes).collect();
        pack(plain.as_flattened(), &mut out[start..]);
    }

    /// The piece for a combination, whose payload `write` supplies.
    pub(crate) fn combined(
        combination: &Combination,
        pieces: usize,
        width: usize,
        write: impl FnOnce(&mut [u8]),
    ) -> Self {
        let mut bytes = vec![0; payload_len(width)];
        write(&mut bytes);
        let mut row = PooledRow::new(combination.coefficients, pieces, width);
        unpack(&bytes, &mut row.payload);
        Self(row)
    }
}
