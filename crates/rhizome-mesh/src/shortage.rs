//! What the [fetcher](crate::fetcher) does differently at a node that is short of CPU.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::neighbourhood::Neighbourhood;
use rhizome_multicast::slot::SlotSet;
use rhizome_multicast::time::ON_TIME;
use rhizome_multicast::transfer::{Assembly, Transfer};

/// A shortage gives an attempt at most this many times its usual time more, since a trickle of pieces could keep it open.
const MOST_OWN_DELAY: u32 = 8;
/// A node that is behind its socket invites no more holders of a missed block at first.
const FEW_HOLDERS: usize = 3;

/// How much of an attempt's time is this node's own doing, if it is usually `allowed` so much. A few stalls are none.
pub(crate) fn own_delay<B: Backend>(block: &Assembly<B>, allowed: Duration) -> Duration {
    if block.starved_for() > ON_TIME {
        (block.starved_for() * 2).min(allowed * MOST_OWN_DELAY)
    } else {
        Duration::ZERO
    }
}

/// Invites only a few of a missed block's `holders`, and more for as long as it stands still. Each one is sent
/// feedback and answers it, which costs more than a small block's pieces do.
pub(crate) fn invite_few<B: Backend>(
    now: Time,
    transfer: &mut Transfer<B>,
    holders: SlotSet,
    around: &Neighbourhood,
) {
    let block = transfer.block();
    let waits = block.stalled_for(now).div_duration_f32(ON_TIME) as usize;
    let wanted = block.sources().min(FEW_HOLDERS) * (1 + 2 * waits);
    // Blocks begin at different holders, so one that withholds delays only its share of them.
    let first = (block.id().height.0 % holders.len().max(1) as u64) as usize;
    for slot in holders.iter().skip(first).chain(holders.iter().take(first)) {
        if transfer.peers().iter().filter(|&peer| holders.contains(peer)).count() < wanted {
            transfer.invite(now, slot, true, around);
        }
    }
}
