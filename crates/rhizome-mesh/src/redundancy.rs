//! How many pieces to send so that enough arrive.
//!
//! Too many waste the uplink, which is what a block waits for. Too few cost a round trip, which
//! matters only if there is no time left for it. So the margin follows the time left.

use crate::Tuning;
use crate::block::Supply;

/// The odds against one burst.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Odds {
    /// The share of packets that the link loses.
    pub loss: f32,
    /// The margin, in standard deviations of the number that arrive.
    pub margin: f32,
}

/// The margin for a burst whose repair would take `repair_ms`, with `slack_ms` to spare.
pub(crate) fn margin(tuning: &Tuning, repair_ms: f32, slack_ms: f32) -> f32 {
    let needed = repair_ms * tuning.repair_rounds;
    let urgency = (1.0 - slack_ms / needed).clamp(0.0, 1.0);
    urgency * (tuning.margin_urgent + tuning.margin_far * repair_ms.min(300.0) / 100.0)
}

impl Odds {
    /// How many to send for `wanted` to arrive.
    pub fn cover(self, wanted: usize) -> usize {
        let wanted = wanted as f32;
        let spread = (wanted * self.loss).sqrt();
        ((wanted + self.margin * spread) / (1.0 - self.loss) + 0.6).max(wanted) as usize
    }

    /// How many more pieces a neighbour needs from a node of this rank.
    pub fn pieces(self, rank: usize, supply: &Supply) -> usize {
        let (theirs, flying) = (supply.have.rank(), usize::from(supply.flying));
        let missing = rank.saturating_sub(theirs);
        if missing == 0 {
            return 0;
        }
        // However many of the pieces in flight arrive, they hold nothing of what came since.
        let new = rank.saturating_sub(theirs.max(supply.sent_at_rank.into()));
        if new == 0
            && flying as f32 * (1.0 - self.loss) >= missing as f32 - 1.0
            && flying >= missing
        {
            return 0;
        }
        self.cover(missing).saturating_sub(flying).max(self.cover(new))
    }

    /// How many copies of a manifest must be on their way by the time its pieces are.
    pub fn manifest_copies(self, tuning: &Tuning) -> usize {
        let acceptable = tuning.manifest_risk * (-self.margin).exp();
        (acceptable.ln() / self.loss.max(1e-3).ln()).ceil().clamp(1.0, 6.0) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Have;

    const LOSSY: Odds = Odds { loss: 0.3, margin: 0.0 };

    fn supply(rank: usize, flying: u8, sent_at_rank: u8) -> Supply {
        Supply { have: Have::new(rank, true, true), flying, sent_at_rank, ..Supply::default() }
    }

    #[test]
    fn a_clean_link_gets_no_surplus() {
        assert_eq!(Odds { loss: 0.0, margin: 2.0 }.pieces(32, &supply(0, 0, 0)), 32);
    }

    #[test]
    fn pieces_in_flight_are_not_sent_again() {
        assert_eq!(LOSSY.pieces(32, &supply(0, 0, 0)), 46);
        assert_eq!(LOSSY.pieces(32, &supply(0, 46, 32)), 0);
    }

    #[test]
    fn new_dimensions_are_sent_however_much_is_in_flight() {
        assert_eq!(LOSSY.pieces(32, &supply(0, 60, 30)), 3);
    }

    #[test]
    fn a_reported_shortfall_is_made_up() {
        assert_eq!(LOSSY.pieces(32, &supply(31, 0, 32)), 2);
    }
}
