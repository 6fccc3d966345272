//! How a producer cuts a block up, and how fast it expects to send it.

use std::time::Duration;

use rhizome_codec::{GENERATION_PIECES, Geometry};

use crate::config::Tuning;
use crate::wire::piece_wire_bytes;

/// What a node should receive at most, in multiples of the block's size.
const BUDGET: f32 = 1.35;
/// What it receives with neither loss nor parity: headers, coefficients, manifests and feedback.
const OVERHEAD: f32 = 1.14;
/// The budget is for loss up to this. Beyond it parity does not shrink further, and the bytes grow.
const BUDGETED_LOSS: f32 = 0.2;
/// This many sources get none. A small block has time in hand, and few bytes to spread its other costs over.
const WITHOUT_PARITY: usize = 16;
/// Manifests, repairs and feedback add this much to the time that pieces take.
const PACE_OVERHEAD: f32 = 1.08;

/// How many parity generations are sent in any case: as many as the budget has room for.
///
/// Parity goes out after the sources, so it delays nobody, and each generation of it may save a node
/// the wait for its worst stripe. So only bytes limit it. Redundancy takes its part of those first,
/// about one standard deviation of a burst's arrivals, which at loss `p` leaves
///
/// ```text
/// 1 + parity / sources = BUDGET / (OVERHEAD × (1 + √(p / 32)))
/// ```
///
/// That is 18 % on clean links, 14 % at 5 % loss and 10 % from 20 %.
pub(super) fn usual_parity(geometry: Geometry, loss: f32, tuning: &Tuning) -> usize {
    let share = BUDGET
        / (OVERHEAD * (1.0 + (loss.min(BUDGETED_LOSS) / GENERATION_PIECES as f32).sqrt()))
        - 1.0;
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
    fn a_better_link_never_gets_less_parity() {
        let geometry = Geometry::new(8 << 20, 42).unwrap();
        let parity = [0.0, 0.01, 0.05, 0.2, 0.3, 0.6]
            .map(|loss| usual_parity(geometry, loss, &Tuning::default()));
        assert!(parity.is_sorted_by(|better, worse| better >= worse), "{parity:?}");
        // One first hop has up to a tenth of the stripes as a rule, and may pass none of them on.
        assert!(parity[0] > geometry.sources() / 10 && parity[5] > 0, "{parity:?}");
    }

    #[test]
    fn a_large_block_names_more_parity_than_it_sends_and_a_small_one_none() {
        let (tuning, geometry) = (Tuning::default(), |len| Geometry::new(len, 42).unwrap());
        let large = with_parity(geometry(8 << 20), 0.3, &tuning);
        assert!((1..large.parity_count()).contains(&usual_parity(large, 0.3, &tuning)));
        assert_eq!(with_parity(geometry(100_000), 0.3, &tuning).parity_count(), 0);
    }
}
