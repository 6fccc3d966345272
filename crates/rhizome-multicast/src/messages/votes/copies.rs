//! Copies of a packet on each hop of a way along pins.
//!
//! Loss compounds, so the two ends cannot make up for it on such a way: seven hops at 30 % lose 92 %. Each member there
//! sends as many copies as its next hop's loss calls for, and the next one takes only the first. A part's own sender
//! makes none, since its rounds cover that hop.

use std::collections::VecDeque;

use rhizome_link::datagrams_for;

/// The accepted loss on a hop.
const RESIDUAL_LOSS: f64 = 0.05;
const MAX_COPIES: usize = 4;
/// How many of a member's packets are remembered. Copies follow each other at once.
const REMEMBERED: usize = 16;

/// How often a packet is sent over a hop with this loss.
pub fn count(loss: f32) -> usize {
    datagrams_for(1, loss, RESIDUAL_LOSS).min(MAX_COPIES)
}

/// The last datagrams that one member has handed over on such ways.
#[derive(Default)]
pub struct Seen(VecDeque<blake3::Hash>);

impl Seen {
    /// Records a datagram, and returns whether it is new. No two that a sender seals are alike.
    pub fn insert(&mut self, datagram: &[u8]) -> bool {
        let hash = blake3::hash(datagram);
        let is_new = !self.0.contains(&hash);
        if is_new {
            self.0.truncate(REMEMBERED - 1);
            self.0.push_front(hash);
        }
        is_new
    }
}
