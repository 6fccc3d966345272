//! A link, as routing sees it.

use crate::neighbours::Neighbour;
use crate::score::{Scores, Standing};
use crate::slot::Slot;
use crate::time::in_ms;

/// Loss beyond this counts against a link. Up to it, estimates differ mostly by chance.
const USUAL_LOSS: f32 = 0.42;
/// What losing every packet would count for, in milliseconds.
const LOSS_MS: f32 = 300.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct LinkCost {
    /// One way, with the time that a relay takes, in milliseconds.
    pub delay: u16,
    /// The neighbour's penalty and the link's loss, in milliseconds. It steers this node's choices,
    /// but is not passed on in its offers.
    pub handicap: f32,
    pub standing: Standing,
    /// By how much the last block showed that the neighbour understates its distance.
    pub lag: u16,
}

impl LinkCost {
    pub fn new(
        old: Option<&LinkCost>,
        slot: Slot,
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
        let for_loss = (neighbour.link.loss_in - USUAL_LOSS).max(0.0) * LOSS_MS;
        LinkCost {
            delay,
            handicap: scores.penalty(slot) + for_loss,
            standing: scores.standing(neighbour.id),
            lag: scores.lag(neighbour.id),
        }
    }

    /// This node's distance from the producer through a neighbour that offers `distance`.
    pub fn extend(&self, distance: u16) -> u16 {
        distance.saturating_add(self.delay).saturating_add(self.lag)
    }
}
