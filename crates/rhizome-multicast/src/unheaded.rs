//! Who has pushed data for heights that have no header here.
//!
//! A node may put a header off for long, while the block's producer pushes to it. That producer is one of the block's
//! twelve peers, also if its link has ended by the time that the node fetches the block.
//!
//! Invariant: only the producer keeps a place so. Otherwise passing neighbours could take all places of coming blocks.

use std::collections::VecDeque;

use rhizome_link::PeerId;
use rhizome_wire::names::Height;

/// A neighbour that floods the list only gets some block a thirteenth peer, which it could by a claim too.
const MOST: usize = 1024;

#[derive(Default)]
pub(crate) struct Unheaded(VecDeque<(Height, PeerId)>);

impl Unheaded {
    pub fn record(&mut self, height: Height, sender: PeerId) {
        if !self.0.iter().rev().any(|&known| known == (height, sender)) {
            if self.0.len() == MOST {
                self.0.pop_front();
            }
            self.0.push_back((height, sender));
        }
    }

    /// Forgets a height whose block opens. Returns whether its `producer` has pushed.
    pub fn take(&mut self, height: Height, producer: PeerId) -> bool {
        let has_pushed = self.0.contains(&(height, producer));
        self.0.retain(|&(other, _)| other != height);
        has_pushed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_push_of_the_producer_counts() {
        let mut unheaded = Unheaded::default();
        for height in (0..=MOST as u64).flat_map(|height| [Height(height); 2]) {
            unheaded.record(height, PeerId(7));
        }
        let asked = [(0, 7), (1, 7), (1, 7), (2, 8)];
        let pushed = asked.map(|(height, id)| unheaded.take(Height(height), PeerId(id)));
        assert_eq!(pushed, [false, true, false, false]);
    }
}
