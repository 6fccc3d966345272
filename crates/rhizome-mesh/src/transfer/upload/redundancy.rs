//! How many pieces to send so that enough arrive.
//!
//! Of `n` pieces sent at loss `p`, about `n (1 − p)` arrive, give or take `√(n p (1 − p))`. So for `k`
//! to arrive, with a margin of `z` standard deviations, a burst has
//!
//! ```text
//! n = (k + z √(k p)) / (1 − p)
//! ```
//!
//! Too many waste the uplink, which is what a block waits for. Too few cost a round trip, which
//! matters only if there is no time left for it. So `z` follows the time left.

/// The margin when there is no time for a repair, and what each 100 ms of the repair adds to it.
const MARGIN_URGENT: f32 = 0.4;
const MARGIN_PER_100_MS: f32 = 0.55;
/// With time for this many rounds of repair, the margin is zero.
const REPAIR_ROUNDS: f32 = 3.0;
/// The accepted chance that all copies of a manifest are lost, at a margin of zero.
const MANIFEST_RISK: f32 = 0.08;

#[derive(Clone, Copy, Debug)]
pub(super) struct Redundancy {
    /// `p`: the share of packets that the link loses.
    pub loss: f32,
    /// `z`.
    pub margin: f32,
}

/// What a sender knows of a receiver's state in one generation.
#[derive(Clone, Copy, Debug)]
pub(super) struct Receiver {
    /// The rank that it last reported.
    pub rank: usize,
    /// Pieces sent that this report does not account for.
    pub in_flight: usize,
    /// The sender's own rank when it last sent any.
    pub sent_at_rank: usize,
}

/// The margin for a burst whose repair would take `repair_ms`, with `slack_ms` to spare.
pub(super) fn margin(repair_ms: f32, slack_ms: f32) -> f32 {
    let urgency = (1.0 - slack_ms / (repair_ms * REPAIR_ROUNDS)).clamp(0.0, 1.0);
    urgency * (MARGIN_URGENT + MARGIN_PER_100_MS * repair_ms.min(300.0) / 100.0)
}

impl Redundancy {
    /// How many to send for `wanted` to arrive.
    pub fn cover(self, wanted: usize) -> usize {
        let wanted = wanted as f32;
        let spread = (wanted * self.loss).sqrt();
        ((wanted + self.margin * spread) / (1.0 - self.loss) + 0.6).max(wanted) as usize
    }

    /// How many more pieces a receiver needs from a sender of this rank.
    pub fn pieces(self, rank: usize, receiver: Receiver) -> usize {
        let Receiver { rank: theirs, in_flight, sent_at_rank } = receiver;
        let missing = rank.saturating_sub(theirs);
        if missing == 0 {
            return 0;
        }
        // However many of the pieces in flight arrive, they hold nothing of what came since.
        let new = rank.saturating_sub(theirs.max(sent_at_rank));
        let should_arrive = in_flight as f32 * (1.0 - self.loss);
        if new == 0 && should_arrive >= missing as f32 - 1.0 && in_flight >= missing {
            return 0;
        }
        self.cover(missing).saturating_sub(in_flight).max(self.cover(new))
    }

    /// How many copies of a manifest must be on their way by the time its pieces are: the least `c`
    /// with `p^c ≤ MANIFEST_RISK × e^−z`.
    pub fn manifest_copies(self) -> usize {
        let acceptable = MANIFEST_RISK * (-self.margin).exp();
        (acceptable.ln() / self.loss.max(1e-3).ln()).ceil().clamp(1.0, 6.0) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOSSY: Redundancy = Redundancy { loss: 0.3, margin: 0.0 };

    fn receiver(rank: usize, in_flight: usize, sent_at_rank: usize) -> Receiver {
        Receiver { rank, in_flight, sent_at_rank }
    }

    #[test]
    fn a_clean_link_gets_no_redundancy() {
        assert_eq!(Redundancy { loss: 0.0, margin: 2.0 }.pieces(32, receiver(0, 0, 0)), 32);
    }

    #[test]
    fn pieces_in_flight_are_not_sent_again() {
        assert_eq!(LOSSY.pieces(32, receiver(0, 0, 0)), 46);
        assert_eq!(LOSSY.pieces(32, receiver(0, 46, 32)), 0);
    }

    #[test]
    fn new_dimensions_are_sent_however_much_is_in_flight() {
        assert_eq!(LOSSY.pieces(32, receiver(0, 60, 30)), 3);
    }

    #[test]
    fn a_reported_shortfall_is_repaired() {
        assert_eq!(LOSSY.pieces(32, receiver(31, 0, 32)), 2);
    }
}
