//! One sender's pieces that wait only for a batch.
//!
//! This is fair queuing (Nagle, RFC 970): each block has a *lane*, and the lanes take turns. So however
//! many pieces of other blocks a sender has queued, a false rank of this one is soon found out.
//!
//! Invariant: no lane is empty.

use std::collections::VecDeque;

use rhizome_codec::GENERATION_PIECES;
use rhizome_link::Time;

use super::Unverified;
use crate::backend::Backend;
use crate::job::BlockId;

struct Lane<B: Backend> {
    block: BlockId,
    pieces: VecDeque<Unverified<B>>,
    /// How many pieces at the front must be verified to reach the last one that is waited for.
    urgent: usize,
}

pub(super) struct Backlog<B: Backend> {
    /// The lane whose turn it is comes first.
    lanes: VecDeque<Lane<B>>,
    len: usize,
}

impl<B: Backend> Default for Backlog<B> {
    fn default() -> Self {
        Backlog { lanes: VecDeque::new(), len: 0 }
    }
}

impl<B: Backend> Backlog<B> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, piece: Unverified<B>) {
        let block = piece.origin.block;
        self.len += 1;
        if let Some(lane) = self.lanes.iter_mut().rfind(|lane| lane.block == block) {
            return lane.pieces.push_back(piece);
        }
        let mut pieces = VecDeque::with_capacity(GENERATION_PIECES);
        pieces.push_back(piece);
        self.lanes.push_back(Lane { block, pieces, urgent: 0 });
    }

    /// Marks all the pieces as waited for.
    pub fn hurry(&mut self) {
        for lane in &mut self.lanes {
            lane.urgent = lane.pieces.len();
        }
    }

    pub fn is_urgent(&self) -> bool {
        self.lanes.iter().any(|lane| lane.urgent > 0)
    }

    /// The block whose turn it is.
    pub fn next_block(&self) -> Option<BlockId> {
        self.lanes.front().map(|lane| lane.block)
    }

    /// When the oldest piece was taken in.
    pub fn first_arrived(&self) -> Option<Time> {
        self.fronts().map(|piece| piece.arrived).min()
    }

    /// Since when the oldest piece could have been verified, or `Time::MAX` if there is none.
    pub fn checkable_since(&self) -> Time {
        self.fronts().map(|piece| piece.checkable_since).min().unwrap_or(Time::MAX)
    }

    /// Takes up to `most` pieces of the blocks that a batch `accepts`. Their lanes go last.
    pub fn take(&mut self, most: usize, accepts: impl Fn(BlockId) -> bool) -> Vec<Unverified<B>> {
        let (mut taken, mut index) = (Vec::with_capacity(most.min(self.len)), 0);
        while taken.len() < most && index < self.lanes.len() {
            if !accepts(self.lanes[index].block) {
                index += 1;
            } else if let Some(mut lane) = self.lanes.remove(index) {
                let count = lane.pieces.len().min(most - taken.len());
                taken.extend(lane.pieces.drain(..count));
                lane.urgent = lane.urgent.saturating_sub(count);
                self.lanes.extend((!lane.pieces.is_empty()).then_some(lane));
            }
        }
        self.len -= taken.len();
        taken
    }

    /// Drops the newest piece of the block that has the most.
    pub fn shed(&mut self) {
        if let Some(lane) = self.lanes.iter_mut().max_by_key(|lane| lane.pieces.len()) {
            lane.pieces.pop_back();
            self.len -= 1;
            self.lanes.retain(|lane| !lane.pieces.is_empty());
        }
    }

    fn fronts(&self) -> impl Iterator<Item = &Unverified<B>> {
        self.lanes.iter().filter_map(|lane| lane.pieces.front())
    }
}
