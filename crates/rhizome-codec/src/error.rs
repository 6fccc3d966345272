//! What can be wrong with the codec's input.

use thiserror::Error;

/// Why a block cannot be cut into generations.
#[derive(Clone, Copy, Debug, Error, PartialEq, Eq)]
pub enum GeometryError {
    /// The block is empty, or longer than [`MAX_BLOCK_LEN`](crate::MAX_BLOCK_LEN).
    #[error("a block of {0} bytes is out of range")]
    BlockLen(usize),
    /// The width is zero, or above [`MAX_WIDTH`](crate::MAX_WIDTH).
    #[error("a piece width of {0} elements is out of range")]
    Width(usize),
    /// They would be more than [`max_parity`](crate::Geometry::max_parity).
    #[error("this block cannot have {0} parity generations")]
    Parity(usize),
}

/// Why parity generations cannot be made or used.
#[derive(Clone, Copy, Debug, Error, PartialEq)]
pub enum ParityError {
    /// A generation or a note is not of the size that the geometry allows.
    #[error("the generations do not fit the geometry")]
    Shape,
    /// There are too few generations, or the geometry has no parity generations.
    #[error(transparent)]
    Code(#[from] reed_solomon_simd::Error),
    /// The parity generations were not made from these generations.
    #[error("the parity generations belong to another block")]
    Inconsistent,
}

/// Why bytes are not a piece, coefficients, commitments or generators.
#[derive(Clone, Copy, Debug, Error, PartialEq, Eq)]
pub enum ParseError {
    /// The bytes end early or run on.
    #[error("wrong length")]
    Length,
    /// The number of pieces, elements or points is one that no geometry has.
    #[error("impossible number of pieces, elements or points")]
    Shape,
    /// Coefficients are packed at 1 to 16 bits each.
    #[error("coefficients cannot be {0} bits wide")]
    CoefficientBits(u8),
    /// The bits that fill up the last coefficient byte are not zero.
    #[error("stray bits after the coefficients")]
    Padding,
    /// All coefficients are zero, so the piece says nothing.
    #[error("all coefficients are zero")]
    ZeroVector,
    /// A payload element is not below the group order.
    #[error("payload element is not canonical")]
    NonCanonicalElement,
    /// Thirty-two bytes do not encode a ristretto255 point.
    #[error("invalid point")]
    InvalidPoint,
}

/// Why verified pieces do not decode.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
pub enum DecodeError {
    /// There are fewer rows than the generation has pieces.
    #[error("too few rows")]
    TooFewRows,
    /// The rows differ in shape, or cannot hold the stated number of bytes.
    #[error("the rows do not fit each other or the stated length")]
    Shape,
    /// The rows are dependent in the field. A peer can arrange that even for rows that
    /// [`Rank`](crate::Rank) accepted. Drop the redundant rows and fetch as many others.
    #[error("rows {redundant:?} depend on earlier ones")]
    Singular {
        /// The positions, in rising order, of the rows that add nothing to those before them.
        redundant: Vec<usize>,
    },
    /// The rows decode to something that no bytes encode to, which only the producer can cause.
    #[error("the decoded rows are not the encoding of any bytes")]
    NotCanonical,
}
