//! When a node that lacks a block goes beyond the limit on peers, or asks a holder to.
//!
//! A holder cannot tell whether it is the asker's last hope, so the asker decides, here and nowhere else.
//! One that was away, or whose host is waiting, may go beyond the limit at both ends at once.
//! Any other takes these steps, each only if the one before has brought nothing:
//!
//! 1. It asks its own twelve.
//! 2. It asks further holders, of which those with room serve it.
//! 3. It says that it is *recovering*, so that those without room serve it too.
//!
//! Only a fault is promised more peers. A node that has met none takes the last step only over a link that has lasted
//! [`LAST_HOPE_AFTER`], since its neighbours change, and the next may have room.

use std::time::Duration;

use rhizome_link::Time;

use super::Transfer;
use super::upload::STANDSTILL;
use crate::backend::Backend;
use crate::neighbourhood::Neighbourhood;
use crate::neighbours::Neighbour;
use crate::time::LIVE_FOR;

/// How long each step has to bring a piece.
pub(super) const STEP: Duration = STANDSTILL.saturating_mul(2);
/// The last step comes after this long without progress, however many new holders turn up. An attempt ends after
/// [`LIVE_FOR`], so a round trip is left.
const LAST_STEP_AFTER: Duration = LIVE_FOR.saturating_sub(STEP);
/// How long a node that has met no fault hopes for a holder with room. Most of catch-up's minute is then left.
const LAST_HOPE_AFTER: Duration = Duration::from_secs(15);
/// A neighbour's failure may explain a stall for as long as catch-up may take.
const FAULT_COUNTS_FOR: Duration = Duration::from_secs(60);

impl<B: Backend> Transfer<B> {
    /// Whether to ask a neighbour beyond this node's own twelve. The neighbour `is_holder`, or may be able to get the block.
    pub(super) fn may_exceed(&self, now: Time, is_holder: bool) -> bool {
        // A neighbour that lacks the block can get it no sooner than the twelve can.
        let is_fresh = !self.is_forged && !self.is_resumed && self.assembly.born().is_none();
        let may_help = is_holder || self.is_pressing || is_fresh;
        may_help && self.needs_others(now) && !self.awaits_offer(now)
    }

    /// Whether to ask a `holder` to serve this node beyond its twelve.
    pub(super) fn is_recovering(
        &self,
        now: Time,
        holder: &Neighbour,
        around: &Neighbourhood,
    ) -> bool {
        let has_met_fault = around.neighbours.has_one_failed(now, FAULT_COUNTS_FOR)
            || around.congestion.is_starved(now);
        let is_last_hope = has_met_fault || now - holder.joined_at > LAST_HOPE_AFTER;
        self.needs_others(now)
            && !self.tries_older_links(now, holder, around)
            && (has_met_fault || !self.tries_free_places(now, around))
            && (self.is_new() || self.is_pressing || (is_last_hope && !self.is_trying_others(now)))
    }

    /// Says when the header came, if that was while the block was live.
    pub fn set_seen_live(&mut self, at: Option<Time>) {
        self.seen_live_at = at;
    }

    /// Whether a node that got nothing of a live block has yet to give its neighbours of that time their [`STEP`]. Those
    /// had at most eleven others, and refused it only for the sake of one that had just left. A later `holder` had twelve.
    fn tries_older_links(&self, now: Time, holder: &Neighbour, around: &Neighbourhood) -> bool {
        let Some(seen_at) = self.seen_live_at.filter(|_| self.is_new()) else { return false };
        !self.is_pressing
            && holder.joined_at > seen_at
            && self.assembly.stalled_for(now) <= STEP
            && around.neighbours.sources().any(|(_, other)| other.joined_at <= seen_at)
    }

    /// Whether a node that has long been linked has yet to give the holders with room their [`STEP`]. It was not away, so
    /// it has missed the block only because nobody passed that on, as with one that was signed too early.
    fn tries_free_places(&self, now: Time, around: &Neighbourhood) -> bool {
        !self.is_pressing
            && self.assembly.stalled_for(now) <= STEP
            && around
                .neighbours
                .sources()
                .any(|(_, other)| now - other.joined_at > FAULT_COUNTS_FOR)
    }

    fn needs_others(&self, now: Time) -> bool {
        let block = &self.assembly;
        block.lacking() > 0 && !block.is_own() && (self.is_new() || self.is_stuck(now))
    }

    /// Whether this node has had no earlier attempt at the block, and was away or has a host that waits. A node's own
    /// search for a block that it saw live is no such case, since this attempt has had its peers.
    fn is_new(&self) -> bool {
        !self.is_resumed && (self.assembly.born().is_none() || self.is_pressing)
    }

    /// Whether the block has stopped for want of peers.
    ///
    /// A forged one stops on its forgeries, at all nodes and in attempt after attempt, so a stall says nothing
    /// about the peers. Only an attempt that gets nothing at all does.
    fn is_stuck(&self, now: Time) -> bool {
        let block = &self.assembly;
        let stall = block.stalled_for(now);
        if self.is_forged && !self.is_pressing {
            self.is_sought && block.progress_at() <= block.opened_at() && stall > LAST_STEP_AFTER
        } else {
            stall > STEP && (self.is_sought || !self.waits_in_line())
        }
    }

    /// Whether a holder that this node had no place for has yet to have its [`STEP`].
    fn is_trying_others(&self, now: Time) -> bool {
        let block = &self.assembly;
        let live_until = block.born().map_or(Time::ZERO, |born| born + LIVE_FOR);
        self.passed_over_at.is_some_and(|at| now - at < STEP)
            && now < block.progress_at().max(live_until) + LAST_STEP_AFTER
    }

    /// Whether a peer has offered a block that this node has tried before, and may still be pulling it for this node.
    /// After a partition a whole side lacks the block, and one more neighbour on that side would be no faster.
    fn awaits_offer(&self, now: Time) -> bool {
        self.is_resumed
            && self.assembly.stalled_for(now) <= STANDSTILL * 5
            && self.peers().iter().any(|slot| self.is_offered_by(slot))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use rhizome_link::PeerId;
    use rhizome_wire::names::Height;

    use super::*;
    use crate::backend::Ristretto;
    use crate::fixtures::{ME, PRODUCER, at, header, link, neighbourhood};
    use crate::job::BlockId;
    use crate::slot::SlotSet;
    use crate::transfer::Assembly;

    const OPENED_MS: u64 = 10_000;

    /// A further attempt at a block, whose twelve peers have all left. The node has three other neighbours.
    fn full_with_no_fault(is_forged: bool) -> (Transfer<Ristretto>, Neighbourhood) {
        let id = BlockId { height: Height(1), attempt: 2 };
        let block = Assembly::new(at(OPENED_MS), id, header(1, 100_000), PRODUCER);
        let mut transfer = Transfer::new(block);
        transfer.resume((100..112).map(PeerId).collect(), is_forged);
        (transfer, neighbourhood(ME, &[10; 3]))
    }

    /// The same just after a fourth has failed.
    fn full(is_forged: bool) -> (Transfer<Ristretto>, Neighbourhood) {
        let (transfer, mut around) = (full_with_no_fault(is_forged).0, neighbourhood(ME, &[10; 4]));
        around.neighbours.leave(after(0), 3, true);
        (transfer, around)
    }

    fn is_recovering(transfer: &Transfer<Ristretto>, now: Time, around: &Neighbourhood) -> bool {
        transfer.is_recovering(now, around.neighbours.get(0).unwrap(), around)
    }

    fn after(ms: u64) -> Time {
        at(OPENED_MS + ms)
    }

    #[test]
    fn holders_with_room_get_a_second_before_those_without_are_asked_to_serve() {
        let (mut transfer, around) = full(false);
        transfer.invite(after(950), 0, true, &around);
        assert!(transfer.peers().is_empty());
        transfer.invite(after(1050), 0, true, &around);
        assert!(transfer.peers().contains(0));
        assert!(!is_recovering(&transfer, after(2000), &around));
        assert!(is_recovering(&transfer, after(2100), &around));
    }

    #[test]
    fn holders_that_keep_turning_up_do_not_put_the_last_step_off_for_ever() {
        let (mut transfer, around) = full(false);
        for (slot, ms) in [1100, 2000, 2900].into_iter().enumerate() {
            transfer.invite(after(ms), slot, true, &around);
            assert!(!is_recovering(&transfer, after(ms), &around));
        }
        assert!(is_recovering(&transfer, after(3050), &around));
    }

    #[test]
    fn a_node_that_has_met_no_fault_takes_the_last_step_only_over_a_link_that_has_lasted() {
        let (transfer, around) = full_with_no_fault(false);
        assert!(!is_recovering(&transfer, at(14_900), &around));
        assert!(is_recovering(&transfer, at(15_100), &around));
    }

    #[test]
    fn a_search_for_a_block_that_was_seen_live_skips_no_step_unless_the_host_waits() {
        let is_recovering = |is_pressing| {
            let id = BlockId { height: Height(1), attempt: 1 };
            let block = Assembly::new(after(0), id, header(1, 100_000), PRODUCER);
            let (mut transfer, around) = (Transfer::new(block), neighbourhood(ME, &[10; 3]));
            transfer.go_live(after(0), after(0), true, &around);
            transfer.seek(after(100), (SlotSet::from_iter([0]), Some(0)), is_pressing, &around);
            is_recovering(&transfer, after(100), &around)
        };
        assert_eq!([false, true].map(is_recovering), [false, true]);
    }

    #[test]
    fn a_node_that_got_nothing_of_a_live_block_first_asks_its_neighbours_of_that_time() {
        let id = BlockId { height: Height(1), attempt: 2 };
        let mut transfer =
            Transfer::<Ristretto>::new(Assembly::new(after(0), id, header(1, 100_000), PRODUCER));
        transfer.set_seen_live(Some(at(5000)));
        let (around, mut later) = (neighbourhood(ME, &[10; 3]), neighbourhood(ME, &[]));
        later.join(
            at(6000),
            (PeerId(99), around.neighbours.get(0).unwrap().role),
            link(at(6000), 10),
            [0; 32],
        );
        let asks =
            |ms| transfer.is_recovering(after(ms), later.neighbours.get(0).unwrap(), &around);
        assert!(is_recovering(&transfer, after(100), &around));
        assert_eq!([100, 1100].map(asks), [false, true]);
    }

    #[test]
    fn a_node_that_missed_a_block_without_being_away_first_asks_the_holders_with_room() {
        let asks = |opened_ms: u64, ms| {
            let id = BlockId { height: Height(1), attempt: 1 };
            let block = Assembly::new(at(opened_ms), id, header(1, 100_000), PRODUCER);
            is_recovering(&Transfer::new(block), at(opened_ms + ms), &neighbourhood(ME, &[10; 3]))
        };
        assert!(asks(10_000, 100), "it may have been away until its links began");
        assert_eq!([asks(70_000, 100), asks(70_000, 1100)], [false, true]);
    }

    #[test]
    fn a_stuck_node_takes_a_thirteenth_peer_only_if_that_holds_the_block() {
        let is_taken = |is_holder| {
            let (mut transfer, around) = full(false);
            transfer.invite(after(3500), 0, is_holder, &around);
            transfer.peers().contains(0)
        };
        assert_eq!([false, true].map(is_taken), [false, true]);
    }

    /// Whether a node that has sought a forged block for so long takes a thirteenth peer, and asks to be one.
    fn waivers(ms: u64, has_moved: bool, is_holder: bool, is_pressing: bool) -> (bool, bool) {
        let (mut transfer, around) = full(true);
        if has_moved {
            transfer.count_manifest(after(10), 0, Bytes::new(), &around);
        }
        let from = (SlotSet::from_iter([0]), is_holder.then_some(0));
        transfer.seek(after(ms), from, is_pressing, &around);
        (transfer.peers().contains(0), is_recovering(&transfer, after(ms), &around))
    }

    #[test]
    fn a_forged_block_that_comes_and_stops_gets_no_thirteenth_peer() {
        assert_eq!(waivers(3500, true, true, false), (false, false));
    }

    #[test]
    fn a_forged_block_of_which_nothing_comes_is_taken_from_any_holder_in_the_end() {
        assert_eq!(waivers(2500, false, true, false), (false, false));
        assert_eq!(waivers(3500, false, true, false), (true, true));
        assert_eq!(waivers(3500, false, false, false), (false, true));
    }

    #[test]
    fn a_host_that_asks_for_a_forged_block_waits_for_one_step_only() {
        assert_eq!(waivers(1100, true, false, true), (true, true));
    }
}
