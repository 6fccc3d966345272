//! Working less often on a block that comes slowly.
//!
//! A large block that comes more slowly than its producer sends it waits for cores or lines. Haste cannot help it
//! before its end, and every turn, review and frame of feedback takes some of those cores. So their periods
//! *stretch* with the block's pace, and so does the schedule by which a generation is late. See `journal/real-waste.md`.
//!
//! Nothing stretches at a node with cores to spare. It would save nothing that is scarce, and a withholder could put off
//! that node's timeouts.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::wire::STRIPES;

use super::Assembly;
use crate::backend::Backend;
use crate::trees::Size;

/// The most by which a period stretches. A tick is then as long as a turn may be.
const MOST: f32 = 2.5;
/// A node that takes strides stretches its tick this far throughout.
const STRIDE: f32 = 4.0;
/// The most by which the schedule stretches. The last generation of the target load is then still due in time.
const MOST_EXPECTED: f32 = 2.0;
/// Fewer generations than this show the way from the producer, and not the pace.
const LEAST_COMPLETE: usize = 8;
/// A node whose timers have been late by less than this during a block has cores to spare.
const LEAST_STARVED: Duration = Duration::from_millis(5);
/// A node that lacks no more generations than this waits for the last of each stripe, so that every delay counts.
pub(super) const LAST_ROUND: usize = STRIPES;

/// The factor, from 1 to [`MOST`], by which the periods of work on a block stretch.
pub(super) fn of_periods<B: Backend>(block: &Assembly<B>, now: Time) -> f32 {
    if block.lacking() > LAST_ROUND && block.is_live(now) {
        slowness(block, now, MOST)
    } else {
        1.0
    }
}

/// The same for the tick and the reviews of a node that may take [strides](STRIDE).
pub(super) fn of_tick<B: Backend>(block: &Assembly<B>, now: Time, takes_strides: bool) -> f32 {
    if takes_strides && block.root().1 == Size::Large && !block.is_own() {
        STRIDE
    } else {
        of_periods(block, now)
    }
}

/// The factor, from 1 to [`MOST_EXPECTED`], by which a block's generations are expected later than its producer states.
/// Only arrivals count, or a standstill would put off its own timeouts.
pub(super) fn of_schedule<B: Backend>(block: &Assembly<B>) -> f32 {
    slowness(block, block.completed_since(1), MOST_EXPECTED)
}

fn slowness<B: Backend>(block: &Assembly<B>, as_of: Time, most: f32) -> f32 {
    let is_paced = block.root().1 == Size::Large && !block.is_own() && !block.is_growing();
    if !is_paced || block.complete() < LEAST_COMPLETE || block.starved_for() < LEAST_STARVED {
        return 1.0;
    }
    // A header may state a pace of zero, and `min` passes over what is not a number.
    block.recent_pace(as_of).div_duration_f32(block.header().fields().pace).min(most).max(1.0)
}
