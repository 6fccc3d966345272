//! How many pieces to send so that enough arrive.
//!
//! This is the newsvendor problem (Arrow, Harris and Marschak, 1951). A piece too many wastes a piece,
//! and a piece too few takes a repair. So a burst grows for as long as
//!
//! ```text
//! price of a repair × P(the next piece is the one that completes it) > P(it is complete already)
//! ```
//!
//! with the price counted in pieces. The chances follow from the link's loss, by the negative
//! binomial distribution. A repair on a short link to a leaf is cheap, and one across an ocean, for
//! a whole continent, is expensive. Most links are short, so heavy redundancy on the few long ones
//! saves most of the delay for few bytes.

use rhizome_wire::wire::Advertised;

use crate::backend::Backend;
use crate::slot::Slot;
use crate::time::ms;
use crate::transfer::view::{TRIES, View};

/// What a repair costs in pieces even if nobody waits for it: feedback, and a batch to verify.
const REPAIR_PIECES: f32 = 5.0;
/// A relay that has waited this long for a core during a block counts each piece twice.
const STARVED_MS: f32 = 30.0;
/// What a repair costs in pieces if only CPU counts.
const LEAST_PRICE: f32 = 3.0;
/// What a repair's own work costs in pieces on crowded machines, for a leaf and for a relay. A relay passes a short run
/// on in several, and its subtree asks second senders meanwhile. See `journal/real-waste.md`.
const CROWDED_PRICES: [f32; 2] = [6.0, 20.0];
/// What a repair costs in pieces if the receiver [has leisure](has_leisure): periodic feedback asks for it anyway.
const THIN_PRICE: f32 = 1.0;
/// A thin burst seldom takes more repairs than this.
const THIN_ROUNDS: u32 = 4;
/// Even with time to spare, this share of a repair's delay is counted, because the time that is
/// left is only an estimate.
const LEAST_URGENCY: f32 = 0.2;
/// The share of pieces that arrive and raise no rank, because their small coefficients happen to be
/// dependent. So a link without loss can need a repair too.
const DEPENDENT: f32 = 0.004;
const MAX_MANIFEST_COPIES: usize = 6;
/// A burst has at most this many pieces, whatever a peer claims about its loss and its subtree.
const MAX_PIECES: usize = 120;

#[derive(Clone, Copy, Debug)]
pub(super) struct Redundancy {
    /// The share of packets that the link loses.
    pub loss: f32,
    /// How many pieces it is worth sending in vain to save one repair.
    pub repair_price: f32,
}

/// What a sender knows of a receiver's state in one generation.
#[derive(Clone, Copy, Debug)]
pub(super) struct Receiver {
    /// The rank that the peer last reported.
    pub rank: usize,
    /// Pieces sent that this report does not account for.
    pub in_flight: usize,
    /// The sender's own rank when it last sent any.
    pub sent_at_rank: usize,
}

/// The price of a repair that takes `repair_ms`, when there is `slack_ms` to spare and a piece is worth
/// `piece_ms` of delay:
///
/// ```text
/// urgency = 1 − slack / (TRIES × repair), kept between LEAST_URGENCY and 1
/// price   = REPAIR_PIECES + urgency × repair / piece
/// ```
pub(super) fn repair_price(repair_ms: f32, slack_ms: f32, piece_ms: f32) -> f32 {
    let urgency = (1.0 - slack_ms / (repair_ms * TRIES).max(1.0)).clamp(LEAST_URGENCY, 1.0);
    REPAIR_PIECES + urgency * repair_ms / piece_ms
}

/// The price of a repair at a relay that has waited `starved_ms` for a core. There every piece delays all
/// the others, so a repair is worth fewer of them. See `journal/blame.md`.
pub(super) fn price_when_starved(price: f32, starved_ms: f32) -> f32 {
    (price / (1.0 + starved_ms / STARVED_MS)).max(LEAST_PRICE)
}

/// The least price of a repair at a relay that has waited `starved_ms` for a core.
pub(super) fn least_price(is_for_relay: bool, starved_ms: f32) -> f32 {
    CROWDED_PRICES[usize::from(is_for_relay)] * (starved_ms / STARVED_MS).min(1.0)
}

/// Whether a subscriber is a leaf, and the rest of the block takes longer than all the repairs of a thin burst.
/// A relay never has leisure, since it would pass a short run on in ever smaller ones.
pub(super) fn has_leisure<B: Backend>(view: &View<'_, B>, generation: usize, slot: Slot) -> bool {
    let later = view.block.sources().saturating_sub(generation).min(view.peers.lacking(slot));
    !view.block.is_own()
        && matches!(view.advertised(slot, generation), Advertised::Subscription { size: ..=1, .. })
        && view.time_for(later) > (view.rtt(slot) + ms(view.tuning.feedback_ms)) * THIN_ROUNDS
}

impl Redundancy {
    /// For a burst that should rather fall short than waste a piece. See `journal/thrift.md`.
    pub fn thin(loss: f32) -> Redundancy {
        Redundancy { loss, repair_price: THIN_PRICE }
    }

    /// For a burst that nobody is waiting for.
    pub fn unhurried(loss: f32) -> Redundancy {
        Redundancy { loss, repair_price: REPAIR_PIECES }
    }

    pub fn at_least(self, price: f32) -> Redundancy {
        Redundancy { repair_price: self.repair_price.max(price), ..self }
    }

    /// How many pieces to send for a rank to rise by `wanted`.
    pub fn cover(self, wanted: usize) -> usize {
        Redundancy { loss: self.loss + DEPENDENT, ..self }.datagrams(wanted)
    }

    /// The formula at the top of this file, for datagrams that are all useful if they arrive.
    fn datagrams(self, wanted: usize) -> usize {
        let (loss, mut sent) = (f64::from(self.loss), wanted);
        // The chances that `wanted` arrivals take exactly `sent` datagrams, and at most `sent`.
        let mut exactly = (1.0 - loss).powi(wanted as i32);
        let mut enough = exactly;
        while wanted > 0 && sent < MAX_PIECES {
            exactly *= loss * sent as f64 / (sent + 1 - wanted) as f64;
            if f64::from(self.repair_price) * exactly <= enough {
                break;
            }
            (sent, enough) = (sent + 1, enough + exactly);
        }
        sent
    }

    /// How many more pieces a receiver needs from a sender of this rank.
    pub fn pieces(self, rank: usize, receiver: Receiver) -> usize {
        let Receiver { rank: theirs, in_flight, sent_at_rank } = receiver;
        let missing = rank.saturating_sub(theirs);
        if missing == 0 {
            return 0;
        }
        // Pieces in flight were made at `sent_at_rank`, so they cannot supply the rank gained
        // since.
        let new = rank.saturating_sub(theirs.max(sent_at_rank));
        let should_arrive = in_flight as f32 * (1.0 - self.loss);
        if new == 0 && should_arrive >= missing as f32 - 1.0 && in_flight >= missing {
            return 0;
        }
        self.cover(missing).saturating_sub(in_flight).max(self.cover(new))
    }

    /// How many copies of a manifest must be on their way by the time its pieces are.
    pub fn manifest_copies(self) -> usize {
        self.datagrams(1).min(MAX_MANIFEST_COPIES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOSSY: Redundancy = Redundancy { loss: 0.3, repair_price: REPAIR_PIECES };

    fn receiver(rank: usize, in_flight: usize, sent_at_rank: usize) -> Receiver {
        Receiver { rank, in_flight, sent_at_rank }
    }

    /// The mean number of pieces sent in vain, plus the price of a repair times the chance of one.
    fn expected_cost(redundancy: Redundancy, wanted: usize, sent: usize) -> f64 {
        let loss = f64::from(redundancy.loss + DEPENDENT);
        let (mut arrived, mut in_vain) = (vec![0.0; sent + 2], 0.0);
        arrived[0] = 1.0;
        for _ in 0..sent {
            in_vain += arrived[wanted..].iter().sum::<f64>();
            for count in (1..arrived.len()).rev() {
                arrived[count] = arrived[count] * loss + arrived[count - 1] * (1.0 - loss);
            }
            arrived[0] *= loss;
        }
        in_vain + f64::from(redundancy.repair_price) * arrived[..wanted].iter().sum::<f64>()
    }

    #[test]
    fn no_other_burst_has_a_lower_expected_cost() {
        for (loss, wanted) in [(0.0, 32), (0.01, 32), (0.05, 3), (0.3, 1), (0.3, 32), (0.5, 20)] {
            for repair_price in [2.0, 30.0, 5000.0] {
                let redundancy = Redundancy { loss, repair_price };
                let cost = |sent| expected_cost(redundancy, wanted, sent);
                let best = (wanted..MAX_PIECES).min_by(|&a, &b| cost(a).total_cmp(&cost(b)));
                assert_eq!(Some(redundancy.cover(wanted)), best, "{wanted} at {redundancy:?}");
            }
        }
    }

    #[test]
    fn a_slight_loss_is_covered_only_where_a_repair_is_dear() {
        let cover = |repair_price| Redundancy { loss: 0.005, repair_price }.cover(32);
        assert_eq!(cover(2.0), 32);
        assert_eq!(cover(repair_price(200.0, 0.0, 0.05)), 36);
    }

    #[test]
    fn a_clean_link_gets_no_redundancy_unless_a_repair_is_dear() {
        assert_eq!(Redundancy::unhurried(0.0).pieces(32, receiver(0, 0, 0)), 32);
        assert_eq!(Redundancy { loss: 0.0, repair_price: 5000.0 }.manifest_copies(), 1);
    }

    #[test]
    fn a_relay_that_waits_for_a_core_adds_less_redundancy() {
        let cover =
            |ms| Redundancy { repair_price: price_when_starved(30.0, ms), ..LOSSY }.cover(32);
        assert_eq!(price_when_starved(30.0, 0.0), 30.0);
        assert!(cover(0.0) > cover(100.0) && cover(100.0) > cover(500.0));
        assert!(cover(500.0) == cover(5000.0) && cover(5000.0) > 40);
    }

    #[test]
    fn pieces_in_flight_are_not_sent_again() {
        assert_eq!(LOSSY.pieces(32, receiver(0, 0, 0)), 45);
        assert_eq!(LOSSY.pieces(32, receiver(0, 45, 32)), 0);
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
