//! Blocks that wait for their turn at the producer's uplink.
//!
//! Every node times a block from its first packet, and requests elsewhere what seems late. A block
//! that was announced while an earlier one still filled the uplinks would seem late everywhere, and
//! be sent twice just when there is least room. So it is not even signed until the producer's uplink
//! is about to be free, and its neighbours have nearly all of what went before. The first is a leaky
//! bucket, whose length is what tells a client to wait. The second is a window, as in TCP, which
//! finds the pace of the relays.
//!
//! Invariant: blocks leave in the order in which they came.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;

/// A block is let go this long before the uplink is free, which signing and saving it will take.
const LEAD: Duration = Duration::from_millis(20);
/// The longest that a block is kept waiting. A client that is refused tries again after a second,
/// which the queue must outlast or the uplink would go idle.
const MAX_WAIT: Duration = Duration::from_millis(1200);
/// How much the neighbours may lack when the next block is let go, in time on this node's uplink.
/// It is about what passes between sending a generation and hearing that the nearer ones have it.
const WINDOW: Duration = Duration::from_millis(90);

pub(super) struct Queue<T> {
    /// Each block, with the time for which it will fill the uplink.
    waiting: VecDeque<(T, Duration)>,
    /// When the uplink will have sent the blocks that were let go.
    free_at: Time,
    /// When a block last came that did not have to wait.
    busy_since: Time,
    /// The next block's time has come, but the window is full.
    is_held: bool,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (free_at, busy_since) = (Time::ZERO, Time::ZERO);
        Queue { waiting: VecDeque::new(), free_at, busy_since, is_held: false }
    }
}

impl<T> Queue<T> {
    pub fn is_full(&self, now: Time) -> bool {
        self.wait(now) > MAX_WAIT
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
        self.waiting.push_back((block, sending_time));
    }

    /// The block that was popped last will not be sent after all, so the waiting ones move up.
    pub fn cancel_last(&mut self, now: Time) {
        self.free_at = self.free_at.min(now);
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// The next block, if its turn has come. `in_flight` is what counts against the [`WINDOW`].
    pub fn pop(&mut self, now: Time, in_flight: impl FnOnce() -> Duration) -> Option<T> {
        let is_due = !self.waiting.is_empty() && now >= self.free_at - LEAD;
        self.is_held = is_due && in_flight() > WINDOW;
        let (block, sending_time) = self.waiting.pop_front_if(|_| is_due && !self.is_held)?;
        self.free_at = self.free_at.max(now) + sending_time;
        Some(block)
    }

    /// A block that the window holds needs no timer: feedback lets it go, or the node's upkeep.
    pub fn poll_timeout(&self) -> Time {
        if self.waiting.is_empty() || self.is_held { Time::MAX } else { self.free_at - LEAD }
    }

    /// The least that a block would wait if it came now.
    fn wait(&self, now: Time) -> Duration {
        self.waiting.iter().map(|&(_, time)| time).sum::<Duration>() + (self.free_at - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    const SENDING: Duration = Duration::from_millis(400);

    fn nothing() -> Duration {
        Duration::ZERO
    }

    #[test]
    fn a_block_waits_only_for_the_blocks_before_it() {
        let mut queue = Queue::default();
        (1..=2).for_each(|block| queue.push(at(100), block, SENDING));
        assert_eq!([queue.pop(at(100), nothing), queue.pop(at(479), nothing)], [Some(1), None]);
        assert_eq!((queue.poll_timeout(), queue.pop(at(480), nothing)), (at(480), Some(2)));
        queue.push(at(900), 3, SENDING);
        assert_eq!(queue.pop(at(900), nothing), Some(3));
    }

    #[test]
    fn a_block_waits_for_neighbours_that_are_slower_than_the_uplink() {
        let mut queue = Queue::default();
        queue.push(at(100), 1, SENDING);
        assert_eq!((queue.pop(at(100), || WINDOW * 2), queue.poll_timeout()), (None, Time::MAX));
        assert_eq!(queue.pop(at(200), || WINDOW), Some(1));
    }

    #[test]
    fn a_short_burst_is_no_backlog_and_a_pause_ends_one() {
        let mut queue = Queue::default();
        let backlogs = [5000, 5390, 5790, 6190, 6590, 9000, 9390].map(|ms| {
            let has_backlog = queue.has_backlog(at(ms));
            queue.push(at(ms), (), SENDING);
            assert!(queue.pop(at(ms), nothing).is_some());
            has_backlog
        });
        assert_eq!(backlogs, [false, false, false, false, true, false, false]);
    }

    #[test]
    fn a_client_that_is_refused_comes_back_before_the_uplink_is_idle() {
        let mut queue = Queue::default();
        while !queue.is_full(at(0)) {
            queue.push(at(0), (), Duration::from_millis(250));
        }
        (0..=1000).for_each(|ms| _ = queue.pop(at(ms), nothing));
        assert!(!queue.is_full(at(1000)) && queue.free_at > at(1000));
    }
}
