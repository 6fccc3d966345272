//! Blocks that take the line and the cores so briefly that they need not wait for others.
//!
//! This is shortest job first. It is behind `Preview::slack`. See `journal/block-rate.md`.

use std::time::Duration;

use rhizome_codec::Geometry;

use crate::time::LIVE_FOR;

/// On every uplink, a tiny block goes before the others that were published up to this long before it.
pub(crate) const HEAD_START: Duration = LIVE_FOR;
/// Signing, hashing or committing to a block of this many bytes takes less CPU than handing that to a worker.
pub(crate) const BRIEF_BYTES: usize = 8 << 10;

/// Whether a block may pass a large one.
pub fn is_tiny(geometry: Geometry) -> bool {
    geometry.sources() <= 2
}
