//! A queue of work for one or more threads.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// First in, first out. Its consumers sleep without spinning, because CPU is scarcer than microseconds.
pub struct Queue<T> {
    state: Mutex<State<T>>,
    pushed: Condvar,
}

struct State<T> {
    items: VecDeque<T>,
    closed: bool,
    /// A consumer has been woken, and will wake the next if it leaves any items.
    is_waking: bool,
}

/// The queue is closed, and its consumers should end.
pub struct Closed;

impl<T> Queue<T> {
    /// Drops the item if the queue is closed.
    pub fn push(&self, item: T) {
        let mut state = self.state.lock();
        if !state.closed {
            state.items.push_back(item);
            drop(state);
            self.pushed.notify_one();
        }
    }

    /// Like [`push`](Self::push), but the consumers wake each other. That saves the caller a system call for each of
    /// many items, and the last consumer starts a little later.
    pub(crate) fn push_cheaply(&self, item: T) {
        let mut state = self.state.lock();
        if !state.closed {
            state.items.push_back(item);
            state.is_waking = state.is_waking || self.pushed.notify_one();
        }
    }

    /// Waits for an item, for at most `patience` if that is given.
    pub fn pop(&self, patience: Option<Duration>) -> Result<Option<T>, Closed> {
        let mut state = self.state.lock();
        let idle = |state: &mut State<T>| {
            // Any consumer that looks takes over from the one that was woken.
            state.is_waking = state.is_waking && state.items.len() > 1 && self.pushed.notify_one();
            state.items.is_empty() && !state.closed
        };
        match patience {
            Some(patience) => drop(self.pushed.wait_while_for(&mut state, idle, patience)),
            None => self.pushed.wait_while(&mut state, idle),
        }
        match state.items.pop_front() {
            None if state.closed => Err(Closed),
            item => Ok(item),
        }
    }

    /// How many items wait.
    pub fn len(&self) -> usize {
        self.state.lock().items.len()
    }

    /// Whether no item waits.
    pub fn is_empty(&self) -> bool {
        self.state.lock().items.is_empty()
    }

    /// Takes no more items, and drops those that `keep` rejects. The consumers finish the rest.
    pub fn close(&self, keep: impl FnMut(&T) -> bool) {
        let mut state = self.state.lock();
        state.closed = true;
        state.items.retain(keep);
        self.pushed.notify_all();
    }
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self {
            state: Mutex::new(State { items: VecDeque::new(), closed: false, is_waking: false }),
            pushed: Condvar::new(),
        }
    }
}
