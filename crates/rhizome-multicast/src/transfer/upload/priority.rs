//! How pressing a relay's burst is: the longest way still to go is served first.
//!
//! This is critical-path scheduling (Hu, 1961). The result is an offset in milliseconds from the block's
//! time of publication, and the least goes first. So older blocks come before newer ones.

use rhizome_link::Time;
use rhizome_wire::wire::Advertised;

use crate::backend::Backend;
use crate::neighbours::Neighbour;
use crate::slot::Slot;
use crate::time::in_ms;
use crate::transfer::view::View;
use crate::trees::LONGEST_WAY_MS;
use crate::uplink::Priority;

/// How far each generation is put behind the one before.
const GENERATION_STEP_MS: f32 = 0.1;

/// How long a generation's pieces take from this node, through a neighbour, to the farthest node of
/// that neighbour's subtree.
pub(super) fn reach_ms<B: Backend>(
    view: &View<'_, B>,
    generation: usize,
    slot: Slot,
    neighbour: &Neighbour,
) -> f32 {
    let subtree_ms = match view.advertised(slot, generation) {
        Advertised::Subscription { delay, .. } => delay.min(LONGEST_WAY_MS),
        _ => 0,
    };
    in_ms(neighbour.one_way()) + f32::from(subtree_ms)
}

/// The priority of a burst of a block that is `due` at this time.
pub(super) fn live(due: Time, generation: usize, offset_ms: f32) -> Priority {
    let offset_ms = generation as f32 * GENERATION_STEP_MS + offset_ms;
    Priority::Live((due.as_nanos() / 1000) as i64 + (offset_ms * 1e3) as i64)
}
