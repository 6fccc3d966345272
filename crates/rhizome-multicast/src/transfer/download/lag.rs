//! Checking the distances that a neighbour advertises against when it reports having each
//! generation.
//!
//! A distance cannot be verified before a block, but every block shows when each neighbour really had
//! each stripe. One that understates its distance is behind its offers in most stripes. An honest one
//! that only passes a lie on is behind in the few that it takes from the liar. And one that reports
//! generations before it has them scores as a withholder.
//!
//! Only the last block counts. Every neighbour is timed in every block, whether or not anything is
//! requested from it, and a longer memory would punish honest ones for a passing fault.

use rhizome_wire::wire::STRIPES;

use crate::slot::{PerSlot, Slot, Slots, median};

/// A neighbour is judged only if it was timed in at least this many stripes.
const FEWEST_STRIPES: usize = 6;
/// Nobody is judged unless this many neighbours were, to compare with each other.
const FEWEST_NEIGHBOURS: usize = 4;
/// Honest neighbours differ by up to this many milliseconds, because reports are few and some are lost.
const GRACE_MS: i16 = 35;

/// For each neighbour and stripe, how many milliseconds later it had a generation than its
/// advertised distance implies. The least in the block is kept, because queueing only ever adds
/// delay.
#[derive(Default)]
pub(super) struct Lags(PerSlot<[Option<i16>; STRIPES]>);

impl Lags {
    pub fn record(&mut self, slot: Slot, stripe: usize, ms: f32) {
        let least = &mut self.0[slot][stripe];
        *least = Some(least.unwrap_or(i16::MAX).min(ms as i16));
    }

    pub fn forget(&mut self, slot: Slot) {
        self.0[slot] = [None; STRIPES];
    }

    /// By how much each neighbour understates its distance. Comparing them with each other takes out
    /// what is not known of the block's time of publication and the producer's pace.
    pub fn understatements(&self) -> Slots<u16> {
        let medians = self.0.iter().enumerate().filter_map(|(slot, lags)| {
            let timed = lags.iter().flatten().copied();
            Some((slot, median(timed.clone()).filter(|_| timed.count() >= FEWEST_STRIPES)?))
        });
        let medians: Slots<i16> = medians.collect();
        let usual =
            median(medians.values().copied()).filter(|_| medians.len() >= FEWEST_NEIGHBOURS);
        // Distances that include a correction for lag are too long, so the usual lag may be
        // negative. Against a negative baseline a true distance would be corrected too, which would
        // lower the baseline further, block after block.
        let Some(usual) = usual.map(|usual| usual.max(0)) else { return Slots::default() };
        let excess = |ms: i16| Some(ms.saturating_sub(usual)).filter(|&excess| excess > GRACE_MS);
        medians.iter().map(|(slot, &ms)| (slot, excess(ms).unwrap_or(0) as u16)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five neighbours, all 30 ms behind their offers, and the first 80 more in so many stripes.
    fn first_understates(stripes: usize) -> Option<u16> {
        let mut lags = Lags::default();
        for slot in 0..5 {
            for stripe in 0..STRIPES {
                lags.record(slot, stripe, if slot == 0 && stripe < stripes { 110.0 } else { 30.0 });
                lags.record(slot, stripe, 400.0);
            }
        }
        lags.understatements().get(0).copied()
    }

    #[test]
    fn a_liar_is_found_out_and_one_that_repeats_a_lie_in_a_few_stripes_is_not() {
        assert_eq!(first_understates(STRIPES), Some(80));
        assert_eq!(first_understates(STRIPES / 4), Some(0));
    }
}
