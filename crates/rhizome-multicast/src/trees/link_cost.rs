//! A link, as routing sees it.

use rhizome_wire::wire::STRIPES;

use crate::neighbours::Neighbour;
use crate::score::Scores;
use crate::time::in_ms;

/// The bits that one stripe of an 8 MiB block takes at 30 % loss. Only ratios of prices matter.
const STRIPE_BITS: u32 = 108_000_000 / STRIPES as u32;
/// The microseconds that one stripe takes at 300 Mbit/s. No node advertises less: relaying costs CPU too,
/// so a faster line should not attract still more children.
const LEAST_STRIPE_TIME: u32 = STRIPE_BITS / 300;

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
    /// How many milliseconds longer than on a node's own line one stripe takes at the path's rate
    /// limit, or 0 if it has none.
    pub narrowness: f32,
    /// The [stripe time](rhizome_wire::wire::Advert::stripe_time) that the neighbour last advertised, in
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
        let on_path = stripe_time(neighbour.rates.path_limit.unwrap_or(u64::MAX));
        LinkCost {
            delay,
            stripe_time: old.and_then(|old| old.stripe_time),
            handicap: scores.penalty(neighbour.id),
            is_suspect: scores.is_suspect(neighbour.id),
            lag: scores.lag(neighbour.id),
            narrowness: (on_path - LEAST_STRIPE_TIME) as f32 / 1e3,
        }
    }

    /// This node's distance from the producer through a neighbour that offers `distance`.
    pub fn extend(&self, distance: u16) -> u16 {
        distance.saturating_add(self.delay).saturating_add(self.lag)
    }
}

/// The microseconds that one stripe takes at a rate. The result goes in steps of 25 %, because
/// every change is advertised to every neighbour.
pub(super) fn stripe_time(bits_per_s: u64) -> u32 {
    let exact = STRIPE_BITS as f32 * 1e6 / bits_per_s.max(1) as f32;
    let steps = (exact / LEAST_STRIPE_TIME as f32).log(1.25).round().max(0.0) as i32;
    (LEAST_STRIPE_TIME as f32 * 1.25f32.powi(steps)) as u32
}

/// What one more stripe from or to a neighbour costs, in milliseconds: twice its time on that
/// neighbour's uplink.
pub(super) fn step_ms(stripe_time: u32) -> f32 {
    stripe_time.max(LEAST_STRIPE_TIME) as f32 / 1e3 * 2.0
}
