//! How a producer cuts a block up, and how fast it expects to send it.

use std::time::Duration;

use rhizome_codec::{GENERATION_PIECES, Geometry};

use crate::config::Tuning;
use crate::wire::piece_wire_bytes;

/// At loss `p`, parity is `min(LEAST + PER_SQUARED_LOSS × p², MOST)` of the sources: 2 % on clean
/// links, 4 % at 20 % loss and 6 % from 30 %. Every node receives it, so there is much only when
/// loss makes many generations late.
const LEAST: f32 = 0.02;
const PER_SQUARED_LOSS: f32 = 0.5;
const MOST: f32 = 0.06;
/// This many sources get none. A small block has time in hand, and few bytes to spread its other costs over.
const WITHOUT_PARITY: usize = 16;
/// Manifests, repairs and feedback add this much to the time that pieces take.
const PACE_OVERHEAD: f32 = 1.08;

/// How many parity generations are sent in any case.
pub(super) fn usual_parity(geometry: Geometry, loss: f32, tuning: &Tuning) -> usize {
    let share = (LEAST + PER_SQUARED_LOSS * loss.powi(2)).min(MOST);
    let parity = match tuning.parity_share {
        Some(share) => geometry.sources() as f32 * share,
        None => geometry.sources().saturating_sub(WITHOUT_PARITY) as f32 * share,
    };
    (parity as usize).min(geometry.max_parity())
}

/// Adds the usual parity, and as much more as a header may name, to be sent on demand.
pub(super) fn with_parity(geometry: Geometry, loss: f32, tuning: &Tuning) -> Geometry {
    let usual = usual_parity(geometry, loss, tuning);
    let named = if tuning.on_demand_parity && usual > 0 { geometry.max_parity() } else { usual };
    geometry.with_parity(named).unwrap_or(geometry)
}

/// How long a whole generation takes at this rate when nothing is lost.
pub(super) fn generation_time(width: usize, bits_per_s: u64) -> Duration {
    let bits = (GENERATION_PIECES * piece_wire_bytes(width) * 8) as u64;
    Duration::from_nanos(bits * 1_000_000_000 / bits_per_s.max(1))
}

/// How long a generation and its manifest will take at this loss.
pub(super) fn pace(width: usize, bits_per_s: u64, loss: f32) -> Duration {
    let lossless = generation_time(width, bits_per_s);
    Duration::from_micros((lossless.as_micros() as f32 * PACE_OVERHEAD / (1.0 - loss)) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_block_names_more_parity_than_it_sends_and_a_small_one_none() {
        let (tuning, geometry) = (Tuning::default(), |len| Geometry::new(len, 42).unwrap());
        let large = with_parity(geometry(8 << 20), 0.3, &tuning);
        assert!((1..large.parity_count()).contains(&usual_parity(large, 0.3, &tuning)));
        assert_eq!(with_parity(geometry(100_000), 0.3, &tuning).parity_count(), 0);
    }
}
