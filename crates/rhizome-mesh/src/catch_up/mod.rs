//! Getting the blocks that were missed, and knowing when that is done.
//!
//! This is anti-entropy (Demers et al., 1987). Neighbours exchange [`inventories`] of heights, and ask
//! for the headers that they lack. A [`missing`] block is then pulled like a live one that has no
//! trees, from neighbours that read it from their disks ([`loads`]).
//!
//! Invariant: an inventory is only a neighbour's word. It can make this node ask and wait, for a
//! bounded time, but only a signed header makes a height exist.

mod courtesy;
mod inventories;
mod loads;
mod missing;

use rhizome_link::Time;

use self::courtesy::Courtesy;
pub(crate) use self::inventories::Inventories;
use self::loads::Loads;
pub(crate) use self::missing::{Missing, Step};
use crate::backend::Backend;
use crate::config::Config;
use crate::neighbourhood::Neighbourhood;
use crate::slot::Slot;
use crate::transfers::Transfers;

pub(crate) struct CatchUp {
    pub inventories: Inventories,
    pub loads: Loads,
    pub courtesy: Courtesy,
}

impl CatchUp {
    pub fn new(now: Time, config: &Config) -> CatchUp {
        CatchUp {
            inventories: Inventories::new(now, config),
            loads: Loads::default(),
            courtesy: Courtesy::default(),
        }
    }

    pub fn join(&mut self, slot: Slot) {
        self.inventories.join(slot);
        self.loads.join(slot);
    }

    /// Has each unfinished block requested from the neighbours that say that they hold it.
    pub fn invite_holders<B: Backend>(
        &self,
        now: Time,
        transfers: &mut Transfers<B>,
        around: &Neighbourhood,
    ) {
        for transfer in transfers.iter_mut() {
            let block = transfer.block();
            if !block.is_own() && block.lacking() > 0 && !transfer.is_rival() {
                let holders = self.inventories.holders(block.id().height);
                holders.for_each(|slot| transfer.invite(now, slot, around));
            }
        }
    }

    pub fn leave(&mut self, slot: Slot) {
        self.inventories.leave(slot);
    }
}
