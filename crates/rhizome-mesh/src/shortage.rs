//! What the [fetcher](crate::catch_up::fetcher) does differently at a node that is short of CPU.

use std::time::Duration;

use rhizome_multicast::backend::Backend;
use rhizome_multicast::time::ON_TIME;
use rhizome_multicast::transfer::Assembly;

/// A shortage gives an attempt at most this many times its usual time more, since a trickle of pieces could keep it open.
const MOST_OWN_DELAY: u32 = 8;

/// How much of an attempt's time is this node's own doing, if it is usually `allowed` so much. A few stalls are none.
pub(crate) fn own_delay<B: Backend>(block: &Assembly<B>, allowed: Duration) -> Duration {
    if block.starved_for() > ON_TIME {
        (block.starved_for() * 2).min(allowed * MOST_OWN_DELAY)
    } else {
        Duration::ZERO
    }
}
