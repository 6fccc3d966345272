//! Blocks that take the line and the cores so briefly that they need not wait for others.
//!
//! This is shortest job first. See `journal/block-rate.md`.

use std::time::Duration;

use rhizome_codec::{GENERATION_PIECES, Geometry};
use rhizome_wire::header::Header;

use crate::time::LIVE_FOR;

/// On every uplink, a tiny block goes before the others that were published up to this long before it.
pub(crate) const HEAD_START: Duration = LIVE_FOR;
/// Signing, hashing or committing to a block of this many bytes takes less CPU than handing that to a worker.
pub(crate) const BRIEF_BYTES: usize = 8 << 10;

/// Whether a block may pass a large one.
pub fn is_tiny(geometry: Geometry) -> bool {
    geometry.sources() <= 2
}

/// For how long a block that may pass others fills the uplink. Its header and feedback count as a few pieces.
pub fn passing_time(&Header { geometry, pace, .. }: &Header) -> Option<Duration> {
    let pieces = (0..geometry.sources()).map(|generation| geometry.pieces(generation));
    is_tiny(geometry).then(|| pace * (pieces.sum::<usize>() + 3) as u32 / GENERATION_PIECES as u32)
}
