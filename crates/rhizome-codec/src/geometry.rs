//! How a block is cut into generations and pieces.

use std::ops::Range;

use crate::parity::RUN_BYTES;
use crate::{Format, GeometryError};

/// The most source pieces in a generation.
pub const GENERATION_PIECES: usize = 32;

/// The longest block, in bytes.
pub const MAX_BLOCK_LEN: usize = 128 << 20;

/// The most elements in a piece: enough to fill a 9,000-byte jumbo frame.
pub const MAX_WIDTH: usize = 280;

/// The most parity generations in a block of up to 8 MiB. A larger one may have that many for each 8 MiB.
pub const MAX_PARITY: usize = 64;
const BYTES_PER_PARITY: usize = (8 << 20) / MAX_PARITY;
/// Beyond [`MAX_PARITY`] the number goes in steps of this, so that it fits [one byte](Geometry::parity_byte).
const PARITY_STEP: usize = 8;

/// A narrower piece may have no room for a generation's commitments and their signature.
const MIN_PARITY_WIDTH: usize = 35;

/// The cut of one block: a pure function of its length, its format, the piece width and the number of
/// parity generations.
///
/// The *source* generations hold the block's bytes, and any [parity
/// generations](crate::make_parity) follow them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Geometry {
    block_len: usize,
    format: Format,
    width: usize,
    parity: usize,
    is_streamed: bool,
}

impl Geometry {
    /// Cuts `block_len` bytes into pieces of `width` elements, in the first format.
    pub fn new(block_len: usize, width: usize) -> Result<Self, GeometryError> {
        if !(1..=MAX_BLOCK_LEN).contains(&block_len) {
            return Err(GeometryError::BlockLen(block_len));
        }
        if !(1..=MAX_WIDTH).contains(&width) {
            return Err(GeometryError::Width(width));
        }
        Ok(Self { block_len, format: Format::Dense, width, parity: 0, is_streamed: false })
    }

    /// The same cut in another format.
    pub fn in_format(self, format: Format) -> Self {
        Self { format, ..self }
    }

    /// Adds parity generations. Each source generation then gives up one piece, to leave room in
    /// the parity generations for its note. Beyond [`MAX_PARITY`] their number is rounded up to a multiple of 8.
    pub fn with_parity(self, parity: usize) -> Result<Self, GeometryError> {
        if parity > self.max_parity() {
            return Err(GeometryError::Parity(parity));
        }
        Ok(Self { parity: parity.next_multiple_of(parity_step(parity)), ..self })
    }

    /// The number of parity generations, as a header gives it.
    pub fn parity_byte(&self) -> u8 {
        (self.parity.min(MAX_PARITY) + self.parity.saturating_sub(MAX_PARITY) / PARITY_STEP) as u8
    }

    /// Adds the parity generations that [`parity_byte`](Self::parity_byte) stands for.
    pub fn with_parity_byte(self, byte: u8) -> Result<Self, GeometryError> {
        let byte = usize::from(byte);
        self.with_parity(byte.min(MAX_PARITY) + byte.saturating_sub(MAX_PARITY) * PARITY_STEP)
    }

    /// Leaves room for parity even if there is none. So a block's first bytes are cut alike, whatever follows them.
    pub fn streamed(self) -> Self {
        Self { is_streamed: true, ..self }
    }

    /// The most parity generations that a block of this length and width may have.
    pub fn max_parity(&self) -> usize {
        let third = self.block_len / self.parity_len() / 3;
        let most = third.min(MAX_PARITY.max(self.block_len / BYTES_PER_PARITY));
        if self.width >= MIN_PARITY_WIDTH { most - most % parity_step(most) } else { 0 }
    }

    /// How the block is coded.
    pub fn format(&self) -> Format {
        self.format
    }

    /// Whether two blocks have the same format and width, so that one could be the other's beginning.
    pub fn is_coded_like(&self, other: Geometry) -> bool {
        (self.format, self.width) == (other.format, other.width)
    }

    /// The block's length in bytes.
    pub fn block_len(&self) -> usize {
        self.block_len
    }

    /// Field elements in a piece.
    pub fn width(&self) -> usize {
        self.width
    }

    /// How many generations hold the block's bytes: at least one.
    pub fn sources(&self) -> usize {
        self.block_len.div_ceil(self.source_len())
    }

    /// How many parity generations follow them.
    pub fn parity_count(&self) -> usize {
        self.parity
    }

    /// How many generations there are of both kinds.
    pub fn generations(&self) -> usize {
        self.sources() + self.parity
    }

    /// Source pieces in a generation: 1 to 32, or 0 past the last.
    pub fn pieces(&self, generation: usize) -> usize {
        self.chunk_len(generation).div_ceil(piece_capacity(self.width))
    }

    /// How many bytes a generation of either kind holds.
    pub fn chunk_len(&self, generation: usize) -> usize {
        let is_parity = (self.sources()..self.generations()).contains(&generation);
        if is_parity { self.parity_len() } else { self.bytes(generation).len() }
    }

    /// The part of the block that a generation holds; empty past the block's end.
    pub fn bytes(&self, generation: usize) -> Range<usize> {
        let start = generation.saturating_mul(self.source_len()).min(self.block_len);
        start..(start + self.source_len()).min(self.block_len)
    }

    /// The bytes in every source generation but the last.
    pub fn source_len(&self) -> usize {
        (GENERATION_PIECES - usize::from(self.parity > 0 || self.is_streamed))
            * piece_capacity(self.width)
    }

    /// The bytes in a parity generation: as many whole runs of the code as a generation can hold.
    pub(crate) fn parity_len(&self) -> usize {
        GENERATION_PIECES * piece_capacity(self.width) / RUN_BYTES * RUN_BYTES
    }
}

fn parity_step(parity: usize) -> usize {
    if parity > MAX_PARITY { PARITY_STEP } else { 1 }
}

/// Block bytes in one source piece. The group order is just above 2^252, so an element holds 31½.
pub(crate) fn piece_capacity(width: usize) -> usize {
    31 * width + width / 2
}
