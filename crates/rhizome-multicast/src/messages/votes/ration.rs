//! How much one member may send another.

use rhizome_link::{Pacer, Time};

use super::shards::Shape;

/// A sender has this many bytes a second for its votes to all, and as many again for each single addressee.
const BYTES_PER_S: usize = 256 << 10;
/// The least that a vote counts for.
const LEAST_COST: usize = 1 << 10;
/// The least that a coded one counts for, since decoding has a fixed cost.
const LEAST_CODED_COST: usize = 8 << 10;

/// How many bytes a vote counts for.
pub fn cost(shape: Shape) -> usize {
    shape.len().max(if shape.is_coded() { LEAST_CODED_COST } else { LEAST_COST })
}

pub struct Ration(Pacer);

impl Ration {
    /// Two seconds' worth may go at once.
    pub fn for_sending() -> Ration {
        Ration(Pacer::new(8 * BYTES_PER_S as u64, 2 * BYTES_PER_S))
    }

    /// Both of a sender's rations, so it delays only votes that have piled up.
    pub fn for_pacing() -> Ration {
        Ration(Pacer::new(16 * BYTES_PER_S as u64, 4 * BYTES_PER_S))
    }

    /// Covers both of a sender's rations, and twice their bursts, because the path bunches votes up.
    pub fn for_receiving() -> Ration {
        Ration(Pacer::new(16 * BYTES_PER_S as u64, 8 * BYTES_PER_S))
    }

    /// When all these votes are allowed. It may lie in the past.
    pub fn ready_at(&self, shapes: impl Iterator<Item = Shape>) -> Time {
        self.0.ready_at(shapes.map(cost).sum())
    }

    /// Whether one more vote is allowed now. If so, it is counted.
    pub fn take(&mut self, now: Time, shape: Shape) -> bool {
        let cost = cost(shape);
        let is_allowed = self.0.available(now) >= cost as i64;
        if is_allowed {
            self.0.spend(now, cost);
        }
        is_allowed
    }
}
