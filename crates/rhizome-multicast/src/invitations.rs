//! Which of its holders are asked for a missed block.
//!
//! Each holder that is asked reads the whole block, is sent feedback and answers it. If all were asked for every block,
//! a node would get no more from many neighbours than from one. So each block goes to as few as its size keeps busy,
//! and to those that have the fewest blocks to supply: a slow holder gets new ones only as it finishes the old.
//!
//! Invariant: all holders are asked within four times [`DOUBLE_AFTER`] of the node's own time, so one that withholds a
//! block or lets it trickle only delays that block. See `journal/supply.md`.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_overlay::MAX_NEIGHBOURS;

use crate::backend::Backend;
use crate::job::BlockId;
use crate::neighbourhood::Neighbourhood;
use crate::slot::{PerSlot, SlotSet};
use crate::transfer::Transfer;
use crate::transfers::Transfers;

/// A block begins with one holder for so many of its generations.
const GENERATIONS_PER_HOLDER: usize = 16;
/// Twice as many are asked each time that the block has taken this long.
const DOUBLE_AFTER: Duration = Duration::from_millis(600);
/// A holder that is asked for fewer blocks than this is asked in any case. So a node that has missed only a few
/// waits for no single holder.
const FEW_BLOCKS: usize = 2;

/// The `holders` that should take part in a block now. One that has been live takes all.
pub(crate) fn choose<B: Backend>(
    now: Time,
    id: BlockId,
    holders: SlotSet,
    transfers: &Transfers<B>,
    around: &Neighbourhood,
) -> SlotSet {
    let is_missed = |transfer: &&Transfer<B>| transfer.block().born().is_none();
    let Some(transfer) = transfers.find(id).filter(is_missed) else { return holders };
    let mut asked_for = PerSlot::<usize>::default();
    for other in transfers.busy().filter(is_missed).filter(|other| other.block().lacking() > 0) {
        other.peers().iter().for_each(|slot| asked_for[slot] += 1);
    }
    let block = transfer.block();
    let taken = (now - block.opened_at()).saturating_sub(block.starved_for());
    let doublings = (taken.div_duration_f32(DOUBLE_AFTER) as usize).min(MAX_NEIGHBOURS);
    let wanted = block.sources().div_ceil(GENERATIONS_PER_HOLDER) << doublings;

    let mut holders = Vec::from_iter(holders.iter());
    holders.sort_by_key(|&slot| {
        let rtt = around.neighbours.get(slot).map(|holder| holder.link.rtt);
        (!transfer.peers().contains(slot), asked_for[slot], rtt)
    });
    let is_spare = |slot| asked_for[slot] < FEW_BLOCKS && !around.congestion.is_behind(now);
    let chosen = holders.into_iter().enumerate();
    chosen.filter(|&(rank, slot)| rank < wanted || is_spare(slot)).map(|(_, slot)| slot).collect()
}
