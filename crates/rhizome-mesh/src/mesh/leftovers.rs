//! Finishing a generation that nobody has in full, as when a producer dies in mid-block.
//!
//! Orders go only to a higher rank, which is sure to help. But two nodes that each hold part of a
//! generation may hold different parts, and ranks cannot show that. So when a block has stopped
//! moving, neighbours simply send each other mixes of what they have.

use std::time::Duration;

use rhizome_link::Time;

use super::{Mesh, supplier};
use crate::Suite;
use crate::block::Stage;
use crate::redundancy::Odds;

/// How long a block must have got nowhere, and how long each round is given.
const STANDSTILL: Duration = Duration::from_millis(500);
/// How many rounds one neighbour gets of one generation.
const MAX_ROUNDS: u8 = 3;

impl<S: Suite> Mesh<S> {
    pub(super) fn pool_leftovers(&mut self, now: Time) {
        for block in self.blocks.values_mut().filter(|block| block.stage == Stage::Gathering) {
            if now - block.progress_at.max(block.pooled_at) < STANDSTILL {
                continue;
            }
            block.pooled_at = now;
            let supplier = supplier!(self, now, block);
            for generation in 0..block.generations.len() {
                let state = &block.generations[generation];
                let (rank, pieces) = (state.proven_rank(), state.shape.pieces);
                if rank == 0 || rank == pieces {
                    continue;
                }
                for (slot, peer) in self.peers.iter_mut() {
                    let Some(dealings) = block.dealings.get_mut(slot) else { continue };
                    let supply = &mut dealings.supplies[generation];
                    let theirs = supply.have.rank();
                    if (rank..pieces).contains(&theirs) && supply.pooled < MAX_ROUNDS {
                        let odds = Odds { loss: peer.link.loss_out, margin: 1.0 };
                        supply.owed = odds.cover(rank.min(pieces - theirs)) as u8;
                        supply.pooled += 1;
                        supplier.offer(block, generation, slot, peer);
                    }
                }
            }
        }
    }
}
