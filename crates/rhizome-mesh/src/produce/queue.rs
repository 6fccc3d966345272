//! Blocks that wait for their turn at the producer's uplink.
//!
//! Every node times a block from its first packet, and requests elsewhere what seems late. A block
//! that was announced while an earlier one still filled the uplinks would seem late everywhere, and
//! be sent twice just when there is least room. So it is not even signed until the producer's uplink
//! is about to be free, and its neighbours keep up. The first is a leaky bucket, whose length is what
//! tells a client to wait.
//!
//! The second is a window. A generation needs about the tree delay to reach a neighbour and be
//! reported, so as much as the neighbours took in that time is simply on its way. Whatever more they
//! lack is queued somewhere, for a line or a core, and the next block would only queue behind it. TCP
//! Vegas sizes its window in the same way (Brakmo and Peterson, 1995).
//!
//! A [tiny](rhizome_multicast::tiny) block may *pass* those that are still leaving, within a share of the uplink.
//!
//! Invariant: blocks leave in the order in which they came.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::transfer::InFlight;

/// A block is let go this long before the uplink is free, which signing and saving it will take.
const LEAD: Duration = Duration::from_millis(20);
/// The longest that a block is kept waiting. A client that is refused tries again after a second,
/// which the queue must outlast or the uplink would go idle.
const MAX_WAIT: Duration = Duration::from_millis(1200);
/// The blocks that pass get at most one part in so many of the uplink.
const PASSING_PART: u32 = 4;

pub(super) struct BlockQueue<T> {
    /// Each block, with the time for which it will fill the uplink and the time when it came.
    waiting: VecDeque<(T, Duration, Time)>,
    /// When the uplink will have sent the blocks that were let go.
    free_at: Time,
    /// When the next block may pass.
    passing_at: Time,
    /// When a block last came that did not have to wait.
    busy_since: Time,
    /// The next block's time has come, but the window is full.
    is_held: bool,
    /// The block that was let go last had waited for over [`MAX_WAIT`].
    was_overdue: bool,
    /// The uplink's rate in bit/s, for which the times are right.
    rate: Option<u64>,
    /// The uplink is trying so many times that rate.
    pub haste: f64,
}

impl<T> Default for BlockQueue<T> {
    fn default() -> Self {
        BlockQueue {
            waiting: VecDeque::new(),
            free_at: Time::ZERO,
            passing_at: Time::ZERO,
            busy_since: Time::ZERO,
            is_held: false,
            was_overdue: false,
            rate: None,
            haste: 1.0,
        }
    }
}

impl<T> BlockQueue<T> {
    /// Whether a block should be refused: the uplink has enough to do, a block has waited long, or the window
    /// has been slow and so much is `in_flight` that it will stay shut for as long again.
    pub fn is_full(&self, now: Time, in_flight: impl FnOnce() -> InFlight) -> bool {
        let is_overdue = |&(.., came_at): &(T, Duration, Time)| now - came_at > MAX_WAIT;
        // A client that makes one call at a time never finds a block waiting, nor the uplink long idle.
        let has_been_slow = self.was_overdue || now - self.free_at > MAX_WAIT;
        self.wait(now) > MAX_WAIT
            || self.waiting.front().is_some_and(is_overdue)
            || (has_been_slow && !in_flight().after(MAX_WAIT).has_room())
    }

    /// Whether a block that comes now is part of a backlog, and not just of a short burst.
    pub fn has_backlog(&self, now: Time) -> bool {
        let wait = self.wait(now);
        !wait.is_zero() && now + wait > self.busy_since + MAX_WAIT
    }

    /// Takes a block that will fill the uplink for so long.
    pub fn push(&mut self, now: Time, block: T, sending_time: Duration) {
        if self.wait(now).is_zero() {
            self.busy_since = now;
        }
        self.waiting.push_back((block, sending_time, now));
    }

    /// Rescales the sending times to a new rate of the uplink. Otherwise a block that came during a dip
    /// would keep the next waiting long after it had left.
    pub fn set_rate(&mut self, now: Time, rate: u64) {
        let Some(old) = self.rate.replace(rate).filter(|&old| old != rate) else { return };
        let factor = old as f64 / rate.max(1) as f64;
        self.free_at = self.free_at.min(now) + (self.free_at - now).mul_f64(factor);
        for (_, sending_time, _) in &mut self.waiting {
            *sending_time = sending_time.mul_f64(factor);
        }
    }

    /// A block that did not come through the queue has the uplink now.
    pub fn record_cut_in(&mut self, now: Time) {
        self.free_at = self.free_at.max(now);
    }

    /// Whether a block that came now would be let go at once, if the window has room.
    pub fn is_idle(&self, now: Time) -> bool {
        self.waiting.is_empty() && now >= self.free_at - LEAD
    }

    /// A stream will fill the uplink for so much longer.
    pub fn charge(&mut self, now: Time, sending_time: Duration) {
        if self.wait(now).is_zero() {
            self.busy_since = now;
        }
        self.free_at = self.free_at.max(now) + sending_time;
    }

    /// The block that was popped last will not be sent after all, so the waiting ones move up.
    pub fn cancel_last(&mut self, now: Time) {
        self.free_at = self.free_at.min(now);
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// The next block, if its turn has come and the window `has_room`.
    pub fn pop(&mut self, now: Time, has_room: impl FnOnce() -> bool) -> Option<T> {
        let is_due = !self.waiting.is_empty() && now >= self.free_at - LEAD;
        self.is_held = is_due && !has_room();
        let (block, sending_time, came_at) =
            self.waiting.pop_front_if(|_| is_due && !self.is_held)?;
        self.was_overdue = now - came_at > MAX_WAIT;
        let time = if self.haste > 1.0 { sending_time.div_f64(self.haste) } else { sending_time };
        self.free_at = self.free_at.max(now) + time;
        Some(block)
    }

    /// The next block, if it may pass and the window `has_room`. `passing_time` says for how long such a block fills the uplink.
    pub fn pop_passing(
        &mut self,
        now: Time,
        passing_time: impl FnOnce(&T) -> Option<Duration>,
        has_room: impl FnOnce() -> bool,
    ) -> Option<T> {
        let time = passing_time(&self.waiting.front()?.0)?;
        let (block, ..) = self.waiting.pop_front_if(|_| now >= self.passing_at && has_room())?;
        self.passing_at = self.passing_at.max(now - LEAD) + time * PASSING_PART;
        self.free_at = self.free_at.max(now) + time;
        Some(block)
    }

    /// Whether a block that may pass would soon, since only such blocks wait, and none for long.
    pub fn is_open_to_passing(&self, now: Time, may_pass: impl Fn(&T) -> bool) -> bool {
        self.waiting.iter().all(|(block, _, came_at)| may_pass(block) && now - *came_at <= MAX_WAIT)
    }

    /// When the next block that `may_pass` has its share of the uplink, unless it has it by `now`.
    pub fn passing_timeout(&self, now: Time, may_pass: impl Fn(&T) -> bool) -> Time {
        let is_next = self.waiting.front().is_some_and(|(block, ..)| may_pass(block));
        if is_next && now < self.passing_at { self.passing_at } else { Time::MAX }
    }

    /// A block that the window holds needs no timer: feedback lets it go, or the node's upkeep.
    pub fn poll_timeout(&self) -> Time {
        if self.waiting.is_empty() || self.is_held { Time::MAX } else { self.free_at - LEAD }
    }

    /// The least that a block would wait if it came now.
    fn wait(&self, now: Time) -> Duration {
        self.waiting.iter().map(|&(_, time, _)| time).sum::<Duration>() + (self.free_at - now)
    }
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::fixtures::at;

    const SENDING: Duration = Duration::from_millis(400);

    fn room() -> bool {
        true
    }

    #[test]
    fn a_block_that_came_during_a_dip_holds_up_no_other_once_the_rate_is_back() {
        let mut queue = BlockQueue::default();
        queue.set_rate(at(0), 10_000_000);
        queue.push(at(0), 1, 30 * SENDING);
        assert_eq!(queue.pop(at(0), room), Some(1));
        assert!(queue.is_full(at(300), InFlight::default));
        queue.set_rate(at(300), 300_000_000);
        assert!(!queue.is_full(at(300), InFlight::default) && queue.free_at < at(700));
    }

    #[test]
    fn a_block_waits_only_for_the_blocks_before_it() {
        let mut queue = BlockQueue::default();
        (1..=2).for_each(|block| queue.push(at(100), block, SENDING));
        assert_eq!([queue.pop(at(100), room), queue.pop(at(479), room)], [Some(1), None]);
        assert_eq!((queue.poll_timeout(), queue.pop(at(480), room)), (at(480), Some(2)));
        queue.push(at(900), 3, SENDING);
        assert_eq!(queue.pop(at(900), room), Some(3));
    }

    #[test]
    fn blocks_follow_each_other_sooner_while_the_uplink_tries_a_higher_rate() {
        let mut queue = BlockQueue { haste: 1.25, ..BlockQueue::default() };
        (1..=2).for_each(|block| queue.push(at(100), block, SENDING));
        assert_eq!((queue.pop(at(100), room), queue.poll_timeout()), (Some(1), at(400)));
    }

    #[test]
    fn tiny_blocks_pass_one_that_is_leaving_within_their_share_and_none_that_waits() {
        let mut queue = BlockQueue::default();
        let time = |&is_tiny: &bool| is_tiny.then_some(Duration::from_millis(5));
        queue.push(at(100), false, 10 * SENDING);
        assert!(!queue.is_open_to_passing(at(100), |&is_tiny| is_tiny));
        assert_eq!(
            (queue.pop_passing(at(100), time, room), queue.pop(at(100), room)),
            (None, Some(false))
        );
        assert!(queue.is_full(at(100), InFlight::default));
        assert!(queue.is_open_to_passing(at(100), |&is_tiny| is_tiny));
        (0..100).for_each(|_| queue.push(at(100), true, Duration::ZERO));
        assert_eq!(queue.pop_passing(at(100), time, || false), None);
        let passed = (100..1100).filter(|&ms| queue.pop_passing(at(ms), time, room).is_some());
        assert_eq!(passed.count(), 51);
    }

    #[test]
    fn a_block_waits_for_neighbours_that_are_slower_than_the_uplink() {
        let mut queue = BlockQueue::default();
        queue.push(at(100), 1, SENDING);
        let taking = |taken| move || InFlight { lacking: 100, taken, crowding: 0.0 }.has_room();
        assert_eq!((queue.pop(at(100), taking(90.0)), queue.poll_timeout()), (None, Time::MAX));
        assert_eq!(queue.pop(at(200), taking(100.0)), Some(1));
    }

    #[test]
    fn a_client_is_refused_once_the_window_has_held_a_block_for_long() {
        let mut queue = BlockQueue::default();
        queue.push(at(0), 1, SENDING);
        assert_eq!([1200, 1201].map(|ms| queue.is_full(at(ms), InFlight::default)), [false, true]);
    }

    #[test]
    fn a_client_is_refused_at_once_if_the_window_is_shut_and_will_not_soon_open() {
        let mut queue = BlockQueue::default();
        queue.set_rate(at(0), 300_000_000);
        queue.push(at(0), 1, SENDING);
        assert_eq!(queue.pop(at(0), room), Some(1));
        queue.set_rate(at(1000), 100_000_000);
        let taking = |taken| move || InFlight { lacking: 100, taken, crowding: 0.0 };
        assert_eq!([1600, 1601].map(|ms| queue.is_full(at(ms), taking(2.0))), [false, true]);
        assert!(!queue.is_full(at(1601), taking(20.0)));
    }

    #[test]
    fn the_call_after_a_block_that_was_held_for_long_is_refused_while_the_window_is_shut() {
        let mut queue = BlockQueue::default();
        let shut = || InFlight { lacking: 100, taken: 2.0, crowding: 0.0 };
        let refusals = [(0, 1201), (2000, 3200)].map(|(came_ms, left_ms)| {
            queue.push(at(came_ms), (), SENDING);
            assert!(queue.pop(at(left_ms), room).is_some());
            assert!(!queue.is_full(at(left_ms + 200), InFlight::default));
            queue.is_full(at(left_ms + 200), shut)
        });
        assert_eq!(refusals, [true, false]);
    }

    #[test]
    fn among_crowded_relays_the_window_opens_only_near_a_blocks_end() {
        let has_room = |lacking, crowding| InFlight { lacking, taken: 70.0, crowding }.has_room();
        assert_eq!([has_room(60, 0.0), has_room(60, 6.0), has_room(10, 6.0)], [true, false, true]);
    }

    #[test]
    fn a_short_burst_is_no_backlog_and_a_pause_ends_one() {
        let mut queue = BlockQueue::default();
        let backlogs = [5000, 5390, 5790, 6190, 6590, 9000, 9390].map(|ms| {
            let has_backlog = queue.has_backlog(at(ms));
            queue.push(at(ms), (), SENDING);
            assert!(queue.pop(at(ms), room).is_some());
            has_backlog
        });
        assert_eq!(backlogs, [false, false, false, false, true, false, false]);
    }

    #[test]
    fn a_client_that_is_refused_comes_back_before_the_uplink_is_idle() {
        let mut queue = BlockQueue::default();
        while !queue.is_full(at(0), InFlight::default) {
            queue.push(at(0), (), Duration::from_millis(250));
        }
        (0..=1000).for_each(|ms| _ = queue.pop(at(ms), room));
        assert!(!queue.is_full(at(1000), InFlight::default) && queue.free_at > at(1000));
    }
}
