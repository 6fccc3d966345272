//! Which combinations a peer is sent of one generation.
//!
//! | The sender has | The peer is sent |
//! |---|---|
//! | decoded, and the peer has nothing | a [ring](Combination::ring) of pairs, and then dense combinations |
//! | decoded | dense combinations |
//! | only some rows | each row once, as a [stair](Combination::stair). Losses are made good after the decode. |
//! | only some rows, of a block that stands still | [any that fit](Combination::within) |
//!
//! A block of the dense format gets dense combinations throughout.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rhizome_codec::{Combination, Format};

use crate::backend::Backend;
use crate::transfer::assembly::Generation;

/// What is left of the ring that opens a first burst. A burst may take several runs.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Ring {
    seed: u32,
    left: u8,
}

impl Ring {
    pub fn new(pieces: usize, rng: &mut impl Rng) -> Ring {
        Ring { seed: rng.next_u32(), left: pieces as u8 }
    }

    /// The next pairs, up to `most`.
    fn take(&mut self, pieces: usize, most: usize) -> Vec<Combination> {
        let mut drawn = Vec::with_capacity(most);
        if self.left > 0 {
            let pairs = Combination::ring(pieces, &mut SmallRng::seed_from_u64(self.seed.into()));
            drawn.extend(pairs.skip(pieces - usize::from(self.left)).take(most));
            self.left -= drawn.len() as u8;
        }
        drawn
    }
}

/// `count` combinations for a peer that may have any rows, beginning with the rest of its `ring`.
pub(super) fn mixes<B: Backend>(
    state: &Generation<B>,
    ring: &mut Ring,
    count: usize,
    rng: &mut impl Rng,
) -> Vec<Combination> {
    let shape = state.shape();
    if state.chunk().is_some() {
        let mut drawn = ring.take(shape.pieces, count);
        drawn.resize_with(count, || Combination::of_source(shape.pieces, rng));
        return drawn;
    }
    let (rows, bits) = (state.verified_coefficients(), shape.most_bits());
    let draw = |_| match shape.format {
        _ if rows.is_empty() => None,
        Format::Dense => Combination::draw(&rows, rng),
        _ => Some(Combination::within(&rows, bits, rng)),
    };
    (0..count).map_while(draw).collect()
}

/// One stair for each of these verified rows.
pub(super) fn stairs<B: Backend>(
    state: &Generation<B>,
    steps: Range<usize>,
    rng: &mut impl Rng,
) -> Vec<Combination> {
    let (rows, bits) = (state.verified_coefficients(), state.shape().most_bits());
    steps.map(|step| Combination::stair(&rows[..=step], bits, rng)).collect()
}
