//! The pieces that are verified only to find out whether their senders are honest.
//!
//! Invariant: at most [`MAX_STRAYS`] wait. The sender that has the most makes room, and senders take
//! turns, so no sender's strays can hide or hold up another's.

use std::collections::VecDeque;

use rhizome_link::{PeerId, Time};

use super::Unverified;
use super::backlog::Backlog;
use crate::backend::Backend;

pub(super) const MAX_STRAYS: usize = 2048;

/// The senders that have any strays. The one whose turn it is comes first.
pub(super) struct Strays<B: Backend>(VecDeque<(PeerId, Backlog<B>)>);

impl<B: Backend> Default for Strays<B> {
    fn default() -> Self {
        Strays(VecDeque::new())
    }
}

impl<B: Backend> Strays<B> {
    pub fn push(&mut self, mut piece: Unverified<B>) {
        piece.origin.ticket = None;
        let sender = piece.origin.sender;
        let index = self.0.iter().position(|(other, _)| *other == sender).unwrap_or_else(|| {
            self.0.push_back((sender, Backlog::default()));
            self.0.len() - 1
        });
        self.0[index].1.push(piece);
        if self.0.iter().map(|(_, backlog)| backlog.len()).sum::<usize>() > MAX_STRAYS
            && let Some((_, longest)) = self.0.iter_mut().max_by_key(|(_, backlog)| backlog.len())
        {
            longest.shed();
            self.0.retain(|(_, backlog)| backlog.len() > 0);
        }
    }

    /// Each sender, and since when its oldest stray could have been verified.
    pub fn senders(&self) -> impl Iterator<Item = (PeerId, Time)> {
        self.0.iter().map(|(sender, backlog)| (*sender, backlog.checkable_since()))
    }

    /// Takes up to `most` strays of one block, from the first sender that `is_free`.
    pub fn take(&mut self, most: usize, is_free: impl Fn(PeerId) -> bool) -> Vec<Unverified<B>> {
        let index = self.0.iter().position(|&(sender, _)| is_free(sender));
        let Some((sender, mut backlog)) = index.and_then(|index| self.0.remove(index)) else {
            return Vec::new();
        };
        let next = backlog.next_block();
        let taken = backlog.take(most, |block| Some(block) == next);
        self.0.extend((backlog.len() > 0).then_some((sender, backlog)));
        taken
    }
}
