//! A link, as routing sees it.

use crate::neighbours::Neighbour;
use crate::score::Scores;
use crate::time::in_ms;

/// The bits that must arrive of one stripe of an 8 MiB block.
const STRIPE_BITS_ARRIVING: f32 = 2.4e6;
/// A path that carries one stripe in this many milliseconds is no bottleneck: it is as fast as a
/// node's own line.
const WIDE_STRIPE_MS: f32 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct LinkCost {
    /// One way, with the time that a relay takes, in milliseconds.
    pub delay: u16,
    /// The penalty in the neighbour's score, in milliseconds. It steers this node's choices, but is
    /// not passed on in its offers.
    pub handicap: f32,
    /// The neighbour's score is so bad that the distances that it offers are not believed.
    pub is_suspect: bool,
    /// By how many milliseconds the last block showed that the neighbour understates its distance.
    pub lag: u16,
    /// How many milliseconds longer than [`WIDE_STRIPE_MS`] one stripe takes at the path's rate
    /// limit, or 0 if it has none.
    pub narrowness: f32,
    /// The [stripe time](crate::wire::Advert::stripe_time) that the neighbour last advertised, in
    /// any forest. With it, the first hops of a new forest are right from the start.
    pub stripe_time: Option<u32>,
}

impl LinkCost {
    pub fn new(
        old: Option<&LinkCost>,
        neighbour: &Neighbour,
        scores: &Scores,
        hop_ms: f32,
    ) -> LinkCost {
        let measured = (in_ms(neighbour.one_way()) + hop_ms).round() as u16;
        // Every change of a delay runs down the trees, so small ones are ignored.
        let delay = match old {
            Some(old) if old.delay.abs_diff(measured) <= 1 + measured / 16 => old.delay,
            _ => measured.max(1),
        };
        let stripe_ms =
            neighbour.rates.path_limit.map(|rate| STRIPE_BITS_ARRIVING * 1e3 / rate as f32);
        LinkCost {
            delay,
            stripe_time: old.and_then(|old| old.stripe_time),
            handicap: scores.penalty(neighbour.id),
            is_suspect: scores.is_suspect(neighbour.id),
            lag: scores.lag(neighbour.id),
            narrowness: stripe_ms.map_or(0.0, |ms| (ms - WIDE_STRIPE_MS).max(0.0)),
        }
    }

    /// This node's distance from the producer through a neighbour that offers `distance`.
    pub fn extend(&self, distance: u16) -> u16 {
        distance.saturating_add(self.delay).saturating_add(self.lag)
    }
}
