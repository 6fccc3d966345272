//! The coding vector of a piece, and its packed form.

use crate::{GENERATION_PIECES, ParseError};

/// How much of each source piece a coded piece contains.
///
/// These are small integers, not field elements: 32 of those would fill a datagram by themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Coefficients([i16; GENERATION_PIECES]);

impl Coefficients {
    /// The widest packing.
    pub const MAX_BITS: u8 = 16;

    /// Source piece `index`, uncoded.
    ///
    /// # Panics
    /// If `index` is 32 or more.
    pub fn unit(index: usize) -> Self {
        let mut values = [0; GENERATION_PIECES];
        values[index] = 1;
        Self(values)
    }

    /// Wraps one value for each source piece. Those past the generation's end must be zero.
    #[inline]
    pub const fn from_array(values: [i16; GENERATION_PIECES]) -> Self {
        Self(values)
    }

    /// One value for each source piece.
    #[inline]
    pub const fn as_array(&self) -> &[i16; GENERATION_PIECES] {
        &self.0
    }

    /// The narrowest two's complement width that holds every value: 1 to 16.
    #[inline]
    pub fn bits(&self) -> u8 {
        let magnitudes = self.0.iter().fold(0, |all, value| all | (value ^ (value >> 15)));
        Self::MAX_BITS + 1 - magnitudes.leading_zeros() as u8
    }

    /// How many bytes [`write`](Self::write) appends.
    #[inline]
    pub const fn encoded_len(pieces: usize, bits: u8) -> usize {
        1 + Self::packed_len(pieces, bits)
    }

    #[inline]
    pub(crate) const fn packed_len(pieces: usize, bits: u8) -> usize {
        (pieces * bits as usize).div_ceil(8)
    }

    /// Appends a byte that holds `bits`, then the first `pieces` values at that width, lowest bit
    /// first.
    ///
    /// # Panics
    /// If `bits` is below [`bits`](Self::bits) or above 16, or `pieces` is above 32.
    pub fn write(&self, pieces: usize, bits: u8, out: &mut Vec<u8>) {
        out.push(bits);
        self.pack(pieces, bits, out);
    }

    /// Like [`write`](Self::write), for a reader that knows `bits`.
    pub(crate) fn pack(&self, pieces: usize, bits: u8, out: &mut Vec<u8>) {
        assert!((self.bits()..=Self::MAX_BITS).contains(&bits), "values must fit their width");
        let mut values = [0; GENERATION_PIECES];
        values[..pieces].copy_from_slice(&self.0[..pieces]);

        // Eight values fill a whole number of bytes, and at most one `u128`.
        let mut packed = [0; PACKED_LEN];
        let (mask, step) = ((1 << bits) - 1, usize::from(bits));
        for (index, eight) in values.as_chunks::<8>().0.iter().enumerate() {
            let [low, high] = [&eight[..4], &eight[4..]].map(|four| {
                four.iter().rev().fold(0, |word, &value| word << bits | (value as u64 & mask))
            });
            let group = u128::from(low) | u128::from(high) << (4 * bits);
            packed[index * step..][..16].copy_from_slice(&group.to_le_bytes());
        }
        out.extend_from_slice(&packed[..Self::packed_len(pieces, bits)]);
    }

    /// Reads what [`write`](Self::write) wrote, and returns the bytes that follow it.
    pub fn parse(bytes: &[u8], pieces: usize) -> Result<(Self, &[u8]), ParseError> {
        let (&bits, bytes) = bytes.split_first().ok_or(ParseError::Length)?;
        Self::unpack(bytes, pieces, bits)
    }

    /// Reads what [`pack`](Self::pack) wrote, and returns the bytes that follow it.
    pub(crate) fn unpack(
        bytes: &[u8],
        pieces: usize,
        bits: u8,
    ) -> Result<(Self, &[u8]), ParseError> {
        if !(1..=GENERATION_PIECES).contains(&pieces) {
            return Err(ParseError::Shape);
        }
        if !(1..=Self::MAX_BITS).contains(&bits) {
            return Err(ParseError::CoefficientBits(bits));
        }
        let len = Self::packed_len(pieces, bits);
        let (used, rest) = bytes.split_at_checked(len).ok_or(ParseError::Length)?;
        let last_byte_bits = pieces * usize::from(bits) % 8;
        if last_byte_bits != 0 && used[len - 1] >> last_byte_bits != 0 {
            return Err(ParseError::Padding);
        }

        let mut packed = [0; PACKED_LEN];
        packed[..len].copy_from_slice(used);
        let mut values = [0; GENERATION_PIECES];
        for (index, eight) in values.as_chunks_mut::<8>().0.iter_mut().enumerate() {
            let mut group = [0; 16];
            group.copy_from_slice(&packed[index * usize::from(bits)..][..16]);
            let group = u128::from_le_bytes(group);
            let words = [group as u64, (group >> (4 * bits)) as u64];
            for (place, value) in eight.iter_mut().enumerate() {
                *value = (words[place / 4] >> (place as u8 % 4 * bits)) as i16;
            }
        }
        let unused = Self::MAX_BITS - bits;
        let coefficients = Self(values.map(|value| value << unused >> unused));
        if coefficients.is_zero() {
            return Err(ParseError::ZeroVector);
        }
        Ok((coefficients, rest))
    }

    /// A bit for each value that is not zero.
    #[inline(always)]
    pub(crate) fn support(&self) -> u32 {
        let mut support = 0;
        for (piece, &value) in self.0.iter().enumerate() {
            support |= u32::from(value != 0) << piece;
        }
        support
    }

    /// The sum of the values' magnitudes.
    #[inline(always)]
    pub(crate) fn norm(&self) -> u32 {
        self.0.iter().map(|value| u32::from(value.unsigned_abs())).sum()
    }

    #[inline]
    pub(crate) fn is_zero(&self) -> bool {
        self.0 == [0; GENERATION_PIECES]
    }
}

const PACKED_LEN: usize = 2 * GENERATION_PIECES;
