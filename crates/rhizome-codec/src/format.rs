//! The ways in which a block can be coded.

use crate::{Coefficients, GENERATION_PIECES, MAX_WIDTH, ParseError, payload_len};

/// The bytes that the coefficients of a [compact](Format::Compact) piece take at most.
const COMPACT_BYTES: usize = 12;
/// By Hadamard's bound, rows of this many bits have a determinant below the group's order. So rows that
/// [`Rank`](crate::Rank) finds independent do decode.
const DECODABLE_BITS: usize = 6;

/// How a block is coded. Its signed header gives the format's number.
///
/// In both formats a generation has up to 32 pieces, and parity is a Reed-Solomon code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Format {
    /// Each piece says how wide its coefficients are, and has room for 16 bits each.
    Dense = 1,
    /// Coefficients have 3 bits, or up to 6 in a short generation, which leaves more room for the payload.
    /// Senders keep them so small by [sparse combinations](crate::Combination::stair).
    Compact = 2,
    /// The compact format with the bytes of its coefficients in reverse. It plays a later release's.
    #[cfg(feature = "next-release")]
    Rehearsed = 3,
}

impl Format {
    /// Every format that this release reads, oldest first.
    pub const ALL: [Format; 2 + cfg!(feature = "next-release") as usize] = [
        Format::Dense,
        Format::Compact,
        #[cfg(feature = "next-release")]
        Format::Rehearsed,
    ];

    /// The format of this number, if this release knows it.
    pub fn from_number(number: u8) -> Option<Format> {
        Format::ALL.into_iter().find(|format| format.number() == number)
    }

    /// What headers and operators call the format.
    pub const fn number(self) -> u8 {
        self as u8
    }

    /// The most [bits](Coefficients::bits) of a coefficient in a generation of so many pieces.
    #[inline]
    pub fn most_bits(self, pieces: usize) -> u8 {
        match self {
            Format::Dense => Coefficients::MAX_BITS,
            _ => (COMPACT_BYTES * 8 / pieces.max(1)).min(DECODABLE_BITS) as u8,
        }
    }

    /// The greatest width whose pieces all fit in so many bytes. Zero if none does.
    pub fn width_for(self, piece_room_bytes: usize) -> usize {
        let coefficients = self.coefficients_len(GENERATION_PIECES, Coefficients::MAX_BITS);
        let room = piece_room_bytes.saturating_sub(coefficients);
        let unpacked = room / crate::ELEMENT_BYTES;
        match self {
            Format::Dense => unpacked.min(MAX_WIDTH),
            _ => {
                let fitting =
                    (unpacked..=MAX_WIDTH).take_while(|&width| payload_len(width) <= room);
                fitting.last().unwrap_or(MAX_WIDTH)
            }
        }
    }

    /// How many bytes [`write_coefficients`](Self::write_coefficients) appends.
    #[inline]
    pub fn coefficients_len(self, pieces: usize, bits: u8) -> usize {
        match self {
            Format::Dense => Coefficients::encoded_len(pieces, bits),
            _ => Coefficients::packed_len(pieces, self.most_bits(pieces)),
        }
    }

    /// Appends a piece's coefficients. `bits` is the most that any piece of its run needs.
    ///
    /// # Panics
    /// If the coefficients need more than `bits`, or than the [format allows](Self::most_bits).
    #[inline]
    pub fn write_coefficients(
        self,
        row: &Coefficients,
        pieces: usize,
        bits: u8,
        out: &mut Vec<u8>,
    ) {
        match self {
            Format::Dense => row.write(pieces, bits, out),
            Format::Compact => row.pack(pieces, self.most_bits(pieces), out),
            #[cfg(feature = "next-release")]
            Format::Rehearsed => {
                let start = out.len();
                Format::Compact.write_coefficients(row, pieces, bits, out);
                out[start..].reverse();
            }
        }
    }

    /// Reads what [`write_coefficients`](Self::write_coefficients) wrote, and returns the bytes that follow it.
    #[inline]
    pub fn parse_coefficients(
        self,
        bytes: &[u8],
        pieces: usize,
    ) -> Result<(Coefficients, &[u8]), ParseError> {
        match self {
            Format::Dense => Coefficients::parse(bytes, pieces),
            Format::Compact => Coefficients::unpack(bytes, pieces, self.most_bits(pieces)),
            #[cfg(feature = "next-release")]
            Format::Rehearsed => {
                let (reversed, rest) =
                    bytes.split_at(self.coefficients_len(pieces, 0).min(bytes.len()));
                let packed = Vec::from_iter(reversed.iter().rev().copied());
                Ok((Format::Compact.parse_coefficients(&packed, pieces)?.0, rest))
            }
        }
    }
}
