//! All that the mesh has for its driver to pick up. Every component writes here.

use std::collections::VecDeque;

use rhizome_link::Time;

use crate::backend::Backend;
use crate::event::Event;
use crate::job::Task;
use crate::report::Counters;
use crate::time::{Timer, Timers};
use crate::uplink::Uplink;

pub(crate) struct Output<B: Backend> {
    /// Frames for neighbours.
    pub uplink: Uplink,
    /// Work for other threads, the most urgent first.
    pub tasks: VecDeque<Task<B>>,
    /// Work for the disk.
    pub events: VecDeque<Event>,
    pub timers: Timers,
    pub counters: Counters,
}

impl<B: Backend> Output<B> {
    pub fn new(uplink: Uplink) -> Self {
        Output {
            uplink,
            tasks: VecDeque::new(),
            events: VecDeque::new(),
            timers: Timers::default(),
            counters: Counters::default(),
        }
    }

    /// Has requests reviewed now, because a block needs more than it did.
    pub fn review_at_once(&mut self, now: Time) {
        self.timers.advance(Timer::Review, now);
    }
}
