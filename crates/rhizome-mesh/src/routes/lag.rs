//! Holding a neighbour's offers against its own reports of what it has.
//!
//! A distance cannot be checked before a block, but every block shows when each neighbour really had
//! each lane. One that understates its distance is behind its offers in most lanes. An honest one that
//! only passes a lie on is behind in the few that it takes from the liar. And one that reports
//! generations before it has them is taken for a withholder.
//!
//! Only the last block counts. Every neighbour is timed in every block, whether or not anything is
//! ordered from it, and a longer memory would punish honest ones for a passing fault.

use crate::block::Dealings;
use crate::peer::Slots;
use crate::wire::LANES;

/// A neighbour is not judged on fewer lanes, nor against fewer others.
const FEWEST_LANES: usize = 6;
const FEWEST_NEIGHBOURS: usize = 4;
/// Honest neighbours differ by up to this many milliseconds, because reports are few and some are lost.
const GRACE_MS: i16 = 35;

/// For each lane of one block, the least by which a neighbour trailed its offer, in milliseconds.
/// The least, because queues only ever add.
#[derive(Default)]
pub(crate) struct Lags([Option<i16>; LANES]);

impl Lags {
    pub fn note(&mut self, lane: usize, ms: f32) {
        let least = &mut self.0[lane];
        *least = Some(least.unwrap_or(i16::MAX).min(ms as i16));
    }

    fn typical(&self) -> Option<i16> {
        middle(self.0.iter().flatten().copied().collect(), FEWEST_LANES)
    }
}

/// By how much each neighbour understates its distance. Comparing them with each other takes out
/// what is not known of the block's birth and the producer's pace.
pub(crate) fn understatements(dealings: &Slots<Dealings>) -> Slots<u16> {
    let (mut typical, mut found) = (Slots::default(), Slots::default());
    for (slot, dealings) in dealings.iter() {
        *typical.place(slot) = dealings.lags.typical();
    }
    if let Some(usual) = middle(typical.iter().map(|(_, &ms)| ms).collect(), FEWEST_NEIGHBOURS) {
        for (slot, &ms) in typical.iter() {
            // Offers that were marked up are beaten. Measured against those, a true offer would be
            // marked up too, which would raise them further, block after block.
            let excess = ms.saturating_sub(usual.max(0));
            *found.place(slot) = Some(if excess > GRACE_MS { excess as u16 } else { 0 });
        }
    }
    found
}

fn middle(mut values: Vec<i16>, fewest: usize) -> Option<i16> {
    let place = values.len() / 2;
    (values.len() >= fewest).then(|| *values.select_nth_unstable(place).1)
}

#[cfg(test)]
mod tests {
    use rhizome_codec::Geometry;

    use super::*;

    /// Five neighbours, all 30 ms behind their offers, and the first 80 more in so many lanes.
    fn first_understates(lanes: usize) -> Option<u16> {
        let mut dealings = Slots::default();
        for slot in 0..5 {
            let with = dealings.place(slot).insert(Dealings::new(Geometry::new(1, 1).ok()?));
            for lane in 0..LANES {
                with.lags.note(lane, if slot == 0 && lane < lanes { 110.0 } else { 30.0 });
                with.lags.note(lane, 400.0);
            }
        }
        understatements(&dealings).get(0).copied()
    }

    #[test]
    fn a_liar_is_found_out_and_one_that_repeats_a_lie_in_a_few_lanes_is_not() {
        assert_eq!(first_understates(LANES), Some(80));
        assert_eq!(first_understates(LANES / 4), Some(0));
    }
}
