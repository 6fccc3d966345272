//! All that the mesh has for its driver to pick up. Every component writes here.

use std::collections::VecDeque;

use bytes::Bytes;
use rhizome_link::{PeerId, Time};

use crate::backend::Backend;
use crate::job::{BlockId, Task};
use crate::report::{Counters, Rates};
use crate::score::Observation;
use crate::time::{Timer, Timers};
use crate::uplink::Uplink;

/// News of an attempt, for whoever decides about heights.
pub enum Report {
    /// A source generation is decoded, and the block is `lacking` so many more.
    Decoded { block: BlockId, offset: usize, bytes: Bytes, lacking: usize, live: bool },
    /// The producer has signed two manifests for one generation.
    SecondManifest(BlockId),
    /// The producer has signed what cannot be decoded, so the attempt should end.
    Hopeless(BlockId),
    /// The rates to start from at the next start.
    Rates(Rates),
}

pub struct Output<B: Backend> {
    /// Frames for neighbours.
    pub uplink: Uplink,
    /// Work for other threads, the most urgent first.
    pub tasks: VecDeque<Task<B>>,
    /// What neighbours were seen to do, for their scores.
    pub observations: VecDeque<(PeerId, Observation)>,
    pub reports: VecDeque<Report>,
    pub timers: Timers,
    pub counters: Counters,
}

impl<B: Backend> Output<B> {
    pub fn new(uplink: Uplink) -> Self {
        Output {
            uplink,
            tasks: VecDeque::new(),
            observations: VecDeque::new(),
            reports: VecDeque::new(),
            timers: Timers::default(),
            counters: Counters::default(),
        }
    }

    pub fn observe(&mut self, peer: PeerId, observation: Observation) {
        self.observations.push_back((peer, observation));
    }

    /// Makes the review of requests due now, because a block needs more than it did.
    pub fn review_at_once(&mut self, now: Time) {
        self.timers.advance(Timer::Review, now);
    }
}
