//! How a producer cuts a block up, and how fast it expects to send it.

use std::time::Duration;

use rhizome_codec::{Format, GENERATION_PIECES, Geometry, POINT_BYTES};
use rhizome_link::{BULK_OVERHEAD, ip_overhead};
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Binding, PieceHead, piece_wire_bytes};

use crate::neighbourhood::Neighbourhood;
use crate::neighbours::Neighbours;
use crate::settings::Settings;

/// What a node should receive at most, in multiples of the block's size.
const BUDGET: f32 = 1.35;
/// What a node receives with neither loss nor parity, in multiples of the block's size. The excess
/// is headers, coefficients, manifests and feedback.
const OVERHEAD: f32 = 1.11;
/// A mesh of `n` members adds `SPARSENESS / √n` to [`OVERHEAD`]. A small one has long links, so its
/// bursts have more redundancy, and all the parity is on its way before it can be declined.
const SPARSENESS: f32 = 0.6;
/// The share of parity when the budget has no room. A block with none could get none on demand.
const LEAST_SHARE: f32 = 0.04;
/// The budget is for loss up to this. Beyond it parity does not shrink further, and the bytes grow.
const BUDGETED_LOSS: f32 = 0.2;
/// The first this many source generations earn no parity. Their share of the budget pays for what
/// every block costs, however small: headers and feedback.
const WITHOUT_PARITY: f32 = 3.0;
/// So many more earn none for each second between blocks, to pay for adverts and keep-alives.
const WITHOUT_PARITY_PER_S: f32 = 6.5;
/// A longer time between blocks counts as this. The budget cannot be met in a mesh that is mostly idle.
const LONGEST_INTERVAL: Duration = Duration::from_secs(2);
/// The most loss at which blocks are promised to be on time.
const PROMISED_LOSS: f32 = 0.3;
/// The factor by which manifests, repairs and feedback lengthen the time that pieces take.
const PACE_OVERHEAD: f32 = 1.08;

/// The field elements in a piece of this node's block. A stream keeps the width at which it has `begun`.
///
/// A piece that outgrows a path is fragmented there, which doubles its datagrams. So it is only as wide as fits each
/// of this node's own paths, which stand for the network's. No neighbour can push it below the roster's least.
pub(crate) fn width(
    format: Format,
    begun: Option<usize>,
    config: &Settings,
    around: &Neighbourhood,
) -> usize {
    let roster = &config.roster;
    if format == Format::Dense {
        return roster.width();
    }
    let paths = around.neighbours.iter().map(|(_, neighbour)| neighbour.link.path);
    let narrowest = paths.map(|path| path.mtu - ip_overhead(path.address)).min().unwrap_or(0);
    let head = PieceHead::new(format, Height::ZERO, 0, Binding::default()).encoded_len();
    let fitting = format.width_for(narrowest.saturating_sub(BULK_OVERHEAD + head));
    let generators = roster.member(around.me).generators.len() / POINT_BYTES;
    begun.unwrap_or(fitting).min(generators).max(roster.width())
}

/// Parity generations for each source generation: as many as the budget has room for.
///
/// Parity goes out after the sources, so it delays nobody, and each generation of it may save a node
/// the wait for its worst stripe. So only bytes limit it. Redundancy takes its part of those first,
/// about one standard deviation of a burst's arrivals, which at loss `p` among `n` members leaves
///
/// ```text
/// 1 + share = BUDGET / ((OVERHEAD + SPARSENESS / √n) × (1 + √(p / 32)))
/// ```
///
/// Among 1,000 that is 20 % on clean links and 11 % from 20 % loss. Among 12 it is 5 and 4 %.
fn parity_share(loss: f32, members: usize) -> f32 {
    let overhead = OVERHEAD + SPARSENESS / (members as f32).sqrt();
    let redundancy = 1.0 + (loss.min(BUDGETED_LOSS) / GENERATION_PIECES as f32).sqrt();
    (BUDGET / (overhead * redundancy) - 1.0).max(LEAST_SHARE)
}

/// How many parity generations are sent in any case, if blocks come at this `interval`.
pub(crate) fn usual_parity(
    geometry: Geometry,
    loss: f32,
    interval: Duration,
    config: &Settings,
) -> usize {
    let (sources, idle) = (geometry.sources() as f32, interval.min(LONGEST_INTERVAL));
    let earning = sources - WITHOUT_PARITY - WITHOUT_PARITY_PER_S * idle.as_secs_f32();
    let parity = match config.tuning.parity_share {
        Some(share) => sources * share,
        None => (earning * parity_share(loss, config.roster.len())).round(),
    };
    (parity as usize).min(geometry.max_parity())
}

/// Adds the usual parity, and as much more as a header may name, to be sent on demand.
pub(crate) fn with_parity(geometry: Geometry, loss: f32, config: &Settings) -> Geometry {
    let usual = usual_parity(geometry, loss, Duration::ZERO, config);
    let named =
        if config.tuning.on_demand_parity && usual > 0 { geometry.max_parity() } else { usual };
    geometry.with_parity(named).unwrap_or(geometry)
}

/// How long a whole generation takes at this rate when nothing is lost.
pub(crate) fn generation_time(width: usize, bits_per_s: u64) -> Duration {
    let bits = (GENERATION_PIECES * piece_wire_bytes(width) * 8) as u64;
    Duration::from_nanos(bits * 1_000_000_000 / bits_per_s.max(1))
}

/// The loss that a block will meet. One that is signed with no neighbour leaves later, over links that are not yet
/// known. If its pace were too fast for those, every node would take it for late and ask again.
pub(crate) fn likely_loss(neighbours: &Neighbours) -> f32 {
    if neighbours.sources().next().is_some() { neighbours.mean_loss_out() } else { PROMISED_LOSS }
}

/// How long a generation and its manifest will take at this loss.
pub(crate) fn pace(width: usize, bits_per_s: u64, loss: f32) -> Duration {
    let lossless = generation_time(width, bits_per_s);
    Duration::from_micros((lossless.as_micros() as f32 * PACE_OVERHEAD / (1.0 - loss)) as u64)
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::fixtures::{PRODUCER, config, config_among};

    #[test]
    fn a_better_link_or_a_larger_mesh_never_gets_less_parity() {
        let by_loss = [0.6, 0.3, 0.2, 0.05, 0.01, 0.0].map(|loss| parity_share(loss, 1000));
        assert!(by_loss.is_sorted() && by_loss[0] < by_loss[5], "{by_loss:?}");
        // A first hop has about a tenth of the stripes, and may pass none of them on.
        assert!(by_loss[0] > 0.1, "{by_loss:?}");
        let by_size = [2, 12, 100, 3000].map(|members| parity_share(0.2, members));
        assert!(by_size.is_sorted() && by_size[0] > 0.0 && by_size[1] < 0.05, "{by_size:?}");
    }

    #[test]
    fn a_middling_block_in_a_small_mesh_has_parity_even_at_the_least_share() {
        let (config, geometry) = (config(PRODUCER), Geometry::new(1_250_000, 42).unwrap());
        assert_eq!(usual_parity(geometry, 0.3, LONGEST_INTERVAL, &config), 1);
        assert!(with_parity(geometry, 0.3, &config).parity_count() > 1);
    }

    #[test]
    fn small_blocks_earn_more_parity_when_they_come_often() {
        let (geometry, config) = (Geometry::new(1 << 20, 42).unwrap(), config_among(PRODUCER, 250));
        let parity = |ms| usual_parity(geometry, 0.0, Duration::from_millis(ms), &config);
        assert!(parity(250) > parity(2000) && parity(2000) == parity(60_000));
    }

    #[test]
    fn a_large_block_names_more_parity_than_it_sends_and_a_small_one_none() {
        let (config, geometry) = (config(PRODUCER), |len| Geometry::new(len, 42).unwrap());
        let large = with_parity(geometry(8 << 20), 0.3, &config);
        assert!((1..large.parity_count()).contains(&usual_parity(
            large,
            0.3,
            Duration::MAX,
            &config
        )));
        assert_eq!(with_parity(geometry(100_000), 0.3, &config).parity_count(), 0);
    }
}
