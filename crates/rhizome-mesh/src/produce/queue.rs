//! Blocks that wait for their turn at the producer's uplink.
//!
//! Every node times a block from its first packet, and requests elsewhere what seems late. A block
//! that was announced while an earlier one still filled the uplink would seem late everywhere, and
//! be sent twice just when there is least room. So it is not even signed until the uplink is about
//! to be free. This is a leaky bucket, and its length is what tells a client to wait.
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

pub(super) struct Queue<T> {
    waiting: VecDeque<(Time, T)>,
    /// When the uplink will have sent all the blocks that were taken so far.
    free_at: Time,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue { waiting: VecDeque::new(), free_at: Time::ZERO }
    }
}

impl<T> Queue<T> {
    pub fn is_full(&self, now: Time) -> bool {
        self.free_at - now > MAX_WAIT
    }

    /// Takes a block that will fill the uplink for so long.
    pub fn push(&mut self, now: Time, block: T, sending_time: Duration) {
        self.waiting.push_back((self.free_at - LEAD, block));
        self.free_at = self.free_at.max(now) + sending_time;
    }

    /// The block that was popped last will not be sent after all, so the waiting ones move up.
    pub fn cancel_last(&mut self, now: Time) {
        let saved = self.waiting.front().map_or(self.free_at, |&(at, _)| at) - now;
        self.waiting.iter_mut().for_each(|(at, _)| *at = *at - saved);
        self.free_at = self.free_at - saved;
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn pop(&mut self, now: Time) -> Option<T> {
        self.waiting.pop_front_if(|(at, _)| *at <= now).map(|(_, block)| block)
    }

    pub fn poll_timeout(&self) -> Time {
        self.waiting.front().map_or(Time::MAX, |&(at, _)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn a_block_waits_only_for_the_blocks_before_it() {
        let mut queue = Queue::default();
        (1..=2).for_each(|block| queue.push(at(100), block, Duration::from_millis(400)));
        assert_eq!([queue.pop(at(100)), queue.pop(at(479))], [Some(1), None]);
        assert_eq!((queue.poll_timeout(), queue.pop(at(480))), (at(480), Some(2)));
        queue.push(at(900), 3, Duration::from_millis(400));
        assert_eq!(queue.pop(at(900)), Some(3));
    }

    #[test]
    fn a_client_that_is_refused_comes_back_before_the_uplink_is_idle() {
        let mut queue = Queue::default();
        while !queue.is_full(at(0)) {
            queue.push(at(0), (), Duration::from_millis(250));
        }
        assert!(!queue.is_full(at(1000)) && queue.free_at > at(1000));
    }
}
