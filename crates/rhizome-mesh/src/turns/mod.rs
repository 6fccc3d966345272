//! When the [fetcher](crate::fetcher) may pull the blocks that are not live, and how much at once.
//!
//! [`in_slack`] is one rule for every node. [`by_starvation`] has the older rules, and goes with `Preview::slack`.

mod by_starvation;
mod focus;
mod in_slack;
#[cfg(test)]
mod tests;

use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::Around;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::job::BlockId;
use rhizome_multicast::slot::{PerSlot, Slot};
use rhizome_multicast::time::ON_TIME;
use rhizome_multicast::transfer::{Assembly, Transfer};
use rhizome_multicast::transfers::Transfers;

use self::by_starvation::ByStarvation;
use self::in_slack::InSlack;
use crate::table::Table;

/// The time over which a sender's rate is averaged.
const RATE_OVER: Duration = Duration::from_millis(250);

/// A late block that lacks no more generations than this is finished first.
const TAIL: usize = 8;

/// What holds until the next review.
pub(crate) struct Turn {
    /// How many generations of blocks that are not live may be pulled from each neighbour at once: enough to keep it
    /// busy, and to let its rate grow. More would only wait in a queue, ahead of the next live block.
    pub windows: PerSlot<usize>,
    /// A live block goes before a sought one that has time.
    pub is_live_first: bool,
    /// Missed blocks give way.
    pub missed_wait: bool,
    /// So do the live blocks that are lost causes, if they were published before this time.
    lost_wait_before: Option<Time>,
    /// So do the last pieces of a large missed block, which would bring on its hash.
    pub ends_wait: bool,
    /// The block for which all other large ones wait, at a node that is slow.
    focus: Option<BlockId>,
    /// Missed blocks that are about to be pruned do not.
    pub expiring_go_on: bool,
}

impl Turn {
    /// Whether a block waits because another is in [`focus`].
    pub fn is_out_of_focus<B: Backend>(&self, block: &Assembly<B>) -> bool {
        self.focus.is_some_and(|id| id != block.id()) && block.lacking() > focus::LAST_PART
    }

    /// Whether a live block gives way to a newer or a sought one, because it has missed its time and lacks more than
    /// its tail. It would make that one late too. A block that the host waits for by hash has a deadline still.
    pub fn holds_back<B: Backend>(&self, now: Time, transfer: &Transfer<B>) -> bool {
        let block = transfer.block();
        let is_lost = |born| now - born > ON_TIME && Some(born) < self.lost_wait_before;
        block.lacking() > TAIL && block.born().is_some_and(is_lost) && !transfer.is_pressing()
    }
}

pub(crate) enum Turns {
    InSlack(InSlack),
    ByStarvation(ByStarvation),
}

impl Turns {
    pub fn new(is_in_slack: bool) -> Turns {
        if is_in_slack {
            Turns::InSlack(InSlack::default())
        } else {
            Turns::ByStarvation(ByStarvation::default())
        }
    }

    /// A neighbour's piece has raised a rank, in a block that `is_live` or not.
    pub fn record_piece(&mut self, slot: Slot, is_live: bool) {
        match self {
            Turns::InSlack(_) if is_live => {}
            Turns::InSlack(InSlack { pieces, .. })
            | Turns::ByStarvation(ByStarvation { pieces, .. }) => pieces[slot] += 1.0,
        }
    }

    /// Whether a block that is not live goes before the missed ones. Another node's search has this node's missed blocks
    /// sought too, which does not make them urgent.
    pub fn is_sought<B: Backend>(&self, now: Time, transfer: &Transfer<B>, table: &Table) -> bool {
        let is_only_missed = || !transfer.is_pressing() && table.wants(transfer.block().header());
        transfer.is_awaited(now) && !(matches!(self, Turns::InSlack(_)) && is_only_missed())
    }

    pub fn review<B: Backend>(
        &mut self,
        now: Time,
        (table, transfers): (&Table, &Transfers<B>),
        around: Around<'_>,
        is_any_sought: bool,
    ) -> Turn {
        match self {
            Turns::InSlack(rule) => rule.review(now, transfers, around, is_any_sought),
            Turns::ByStarvation(rules) => {
                rules.review(now, (table, transfers), around, is_any_sought)
            }
        }
    }
}
