//! Working less often on a block that comes slowly.
//!
//! A large block that comes more slowly than its producer sends it waits for cores or lines. Haste cannot help it
//! before its end, and every turn, review and frame of feedback takes some of those cores. So their periods
//! *stretch* with the block's pace. See `journal/real-waste.md`.

use rhizome_link::Time;
use rhizome_wire::wire::STRIPES;

use super::Assembly;
use crate::backend::Backend;
use crate::trees::Size;

/// The most by which a period stretches. A tick is then as long as a turn may be.
const MOST: f32 = 2.5;
/// Fewer generations than this show the way from the producer, and not the pace.
const LEAST_COMPLETE: usize = 8;
/// A node that lacks no more generations than this waits for the last of each stripe, so that every delay counts.
pub(super) const LAST_ROUND: usize = STRIPES;

/// The factor, from 1 to [`MOST`], by which the periods of work on a block stretch.
pub(super) fn of<B: Backend>(block: &Assembly<B>, now: Time) -> f32 {
    let is_midway = block.complete() >= LEAST_COMPLETE && block.lacking() > LAST_ROUND;
    if !is_midway || !block.is_live(now) || block.is_growing() || block.root().1 == Size::Small {
        return 1.0;
    }
    // A header may state a pace of zero, and `min` passes over what is not a number.
    block.pace(now).div_duration_f32(block.header().fields().pace).min(MOST)
}
