//! A coded piece that nobody has checked yet, and its wire form.

use std::sync::Arc;

use crate::field::{self, ELEMENT_BYTES, Element};
use crate::{Coefficients, MAX_WIDTH, Mix, ParseError};

/// Coefficients, and a payload that claims to be that combination of a generation's source pieces.
///
/// On the wire it is the packed [`Coefficients`], then 32 little-endian bytes for each element.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub(crate) coefficients: Coefficients,
    /// How many source pieces its generation has.
    pub(crate) pieces: usize,
    pub(crate) payload: Arc<[Element]>,
}

impl Piece {
    /// Reads a piece of a generation of that shape. The bytes must hold nothing else.
    pub fn parse(bytes: &[u8], pieces: usize, width: usize) -> Result<Self, ParseError> {
        if !(1..=MAX_WIDTH).contains(&width) {
            return Err(ParseError::Shape);
        }
        let (coefficients, rest) = Coefficients::parse(bytes, pieces)?;
        if rest.len() != width * ELEMENT_BYTES {
            return Err(ParseError::Length);
        }
        let payload: Arc<[Element]> = rest.as_chunks().0.iter().map(field::from_bytes).collect();
        if !payload.iter().all(field::is_canonical) {
            return Err(ParseError::NonCanonicalElement);
        }
        Ok(Self { coefficients, pieces, payload })
    }

    /// The combination that it claims to be.
    pub fn coefficients(&self) -> &Coefficients {
        &self.coefficients
    }

    /// How many bytes [`write`](Self::write) appends for a piece of that shape.
    pub const fn encoded_len(pieces: usize, width: usize, bits: u8) -> usize {
        Coefficients::encoded_len(pieces, bits) + width * ELEMENT_BYTES
    }

    /// Appends the piece with `bits` to each coefficient. More bits than it needs are fine, so that
    /// all datagrams of a burst can be the same size.
    ///
    /// # Panics
    /// If `bits` is below [`Coefficients::bits`] or above 16.
    pub fn write(&self, bits: u8, out: &mut Vec<u8>) {
        self.coefficients.write(self.pieces, bits, out);
        let start = out.len();
        out.resize(start + self.payload.len() * ELEMENT_BYTES, 0);
        for (bytes, element) in out[start..].as_chunks_mut().0.iter_mut().zip(&*self.payload) {
            *bytes = field::to_bytes(element);
        }
    }

    /// The piece for a mix, whose payload `write` supplies.
    pub(crate) fn mixed(
        mix: &Mix,
        pieces: usize,
        width: usize,
        write: impl FnOnce(&mut [u8]),
    ) -> Self {
        let mut bytes = vec![0; width * ELEMENT_BYTES];
        write(&mut bytes);
        let payload = bytes.as_chunks().0.iter().map(field::from_bytes).collect();
        Self { coefficients: mix.coefficients, pieces, payload }
    }
}
