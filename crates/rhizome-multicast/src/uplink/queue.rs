//! The generations that are queued for one neighbour, most pressing first.
//!
//! An entry only says that something was due when it was made. What to send is worked out again
//! when it comes to the front, from the newest ranks.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rhizome_link::Time;

use crate::job::BlockId;

/// A class of traffic, and a place within it. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A manifest goes first, because it is small and pieces are of no use without it.
    Manifest,
    /// Part of a live block, by a deadline in microseconds on a scale that all live blocks share.
    Live(i64),
    /// Catch-up, fetches by hash, followers, and peers that waste what they are sent. Neighbours take
    /// turns, and the bursts for each go in the order in which they were queued.
    Background(Time),
    /// Part of a block that is not live. It goes in the same way, but only in the [slack](crate::slack).
    Old(Time),
}

impl Priority {
    pub(super) fn is_background(self) -> bool {
        matches!(self, Priority::Background(_) | Priority::Old(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Queued {
    pub priority: Priority,
    pub block: BlockId,
    pub generation: usize,
    /// About how many datagrams the burst comes to.
    pub datagrams: usize,
}

impl Queued {
    fn live_datagrams(&self) -> usize {
        if self.priority.is_background() { 0 } else { self.datagrams }
    }
}

#[derive(Default)]
pub(super) struct Queue {
    heap: BinaryHeap<Reverse<Queued>>,
    live_datagrams: usize,
}

impl Queue {
    pub fn push(&mut self, queued: Queued) {
        self.live_datagrams += queued.live_datagrams();
        self.heap.push(Reverse(queued));
    }

    pub fn pop(&mut self) -> Option<Queued> {
        let Reverse(queued) = self.heap.pop()?;
        self.live_datagrams -= queued.live_datagrams();
        Some(queued)
    }

    pub fn peek(&self) -> Option<Queued> {
        self.heap.peek().map(|first| first.0)
    }

    pub fn forget(&mut self, block: BlockId) {
        self.heap.retain(|queued| queued.0.block != block);
        self.live_datagrams = self.heap.iter().map(|queued| queued.0.live_datagrams()).sum();
    }

    pub fn live_datagrams(&self) -> usize {
        self.live_datagrams
    }
}
