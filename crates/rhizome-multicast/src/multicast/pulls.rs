//! Pulling blocks. The owner says which blocks, from whom and in what order, and the multicast which generations.

use rhizome_codec::GENERATION_PIECES;
use rhizome_link::Time;

use super::Multicast;
use crate::backend::Backend;
use crate::invitations;
use crate::job::BlockId;
use crate::slot::{PerSlot, Slot, SlotSet};
use crate::time::Timer;
use crate::transfer::Review;

/// What becomes of one block's requests until the next review.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pulling {
    /// They are made and moved as needed.
    Free,
    /// Those that have been made stand, and no more are.
    Paused,
    /// All are taken back.
    Withdrawn,
}

/// What may be requested until the next review.
pub struct Pulls {
    /// The blocks that are being gathered, the most urgent first.
    pub blocks: Vec<(BlockId, Pulling)>,
    /// How many generations of blocks that are not live may be pulled from each neighbour at once.
    pub windows: PerSlot<usize>,
    /// The least remoteness of a live block that is unfinished.
    pub nearest: u64,
}

impl<B: Backend> Multicast<B> {
    /// Invites `holders` of an unfinished block into its transfer. If it was missed, and half as many are `lackers`
    /// too, the node shares the block with those.
    pub fn invite(&mut self, now: Time, id: BlockId, holders: SlotSet, lackers: SlotSet) {
        let invited = invitations::choose(now, id, holders, &self.transfers, &self.around);
        let (Some(transfer), around) = (self.transfers.find_mut(id), &self.around) else { return };
        invited.iter().for_each(|slot| transfer.invite(now, slot, true, around));
        if transfer.block().born().is_none()
            && !around.congestion.is_behind(now)
            && (1..=lackers.len() * 2).contains(&holders.len())
        {
            transfer.share(now, lackers, around);
        }
    }

    /// Pulls a block `from` the neighbours that a search has chosen, on the word of an `offerer` that may hold it. The
    /// search `is_pressing` if it is for the host, or for this node's office as a witness.
    pub fn seek(
        &mut self,
        now: Time,
        id: BlockId,
        from: SlotSet,
        (offerer, is_holder): (Slot, bool),
        is_pressing: bool,
    ) {
        if let Some(transfer) = self.transfers.find_mut(id) {
            transfer.seek(now, (from, is_holder.then_some(offerer)), is_pressing, &self.around);
            transfer.record_offer(offerer);
        }
    }

    /// Begins a review of the requests if one is due, and returns whether it has. [`pull`](Self::pull) ends it.
    pub fn begin_review(&mut self, now: Time) -> bool {
        let is_due = self.is_due(now, Timer::Review);
        if is_due {
            self.refresh_links(now);
        }
        is_due
    }

    /// Requests elsewhere what is late. Reviews go on while any block is unfinished, or the node `is_committing`.
    pub fn pull(&mut self, now: Time, pulls: Pulls, is_committing: bool) {
        let Multicast { transfers, around, intake, out, downlink, .. } = self;
        let goes_on =
            is_committing || transfers.busy().any(|transfer| transfer.block().lacking() > 0);
        // A pull keeps its place in the window until its pieces are verified.
        let windows = std::array::from_fn(|slot| {
            pulls.windows[slot]
                .saturating_sub(intake.backlog(now, slot, around) / GENERATION_PIECES)
        });
        transfers.set_nearest(pulls.nearest);
        let mut review =
            Review { downlink, windows, is_second_turn: false, counters: &mut out.counters };
        for is_second_turn in [false, true] {
            review.is_second_turn = is_second_turn;
            for &(id, pulling) in &pulls.blocks {
                let Some(transfer) = transfers.find_mut(id) else { continue };
                match pulling {
                    Pulling::Free => transfer.review_requests(now, around, &mut review),
                    Pulling::Withdrawn if !is_second_turn => transfer.withdraw_requests(now),
                    Pulling::Paused | Pulling::Withdrawn => {}
                }
            }
        }
        let next =
            if goes_on { now + self.tick.stretched(Timer::Review.period()) } else { Time::MAX };
        self.out.timers.set(Timer::Review, next);
    }
}
