//! How much dearer relaying is for this node than for its fellows, because its cores are slower or busier.
//!
//! On crowded machines every node waits for a core, so a [socket lag](crate::socket_lag) by itself says little. Each
//! node therefore advertises its own, and compares it with its neighbours' median. Its *strain* is a steep power of that
//! ratio, and multiplies the price of its load in the trees. So children move until the lags are about equal, and a node
//! whose lag stays high without any becomes a leaf. Nobody loses a route by that. See `journal/slow-machines.md`.
//!
//! A leaf is served last, and a slow one then has the most work left. So it counts that work as part of its way, which
//! gets it each generation as early as a relay would. See `journal/strained-nodes.md`.
//!
//! Invariant: it takes half of a node's neighbours to raise its strain by lies, and strain fades once the lag has gone.

use std::time::Duration;

use rhizome_link::Time;

use crate::slot::median;

/// Fellows are taken to lag at least this long. Less would save a block no time, and cost the others' uplinks some.
const HARMLESS_MS: f32 = 4.0;
/// Added to both lags: what a piece would wait at a relay in any case.
const BASE_MS: f32 = 5.0;
/// Ratios up to this one are chance.
const ALIKE: f32 = 1.15;
const POWER: f32 = 4.0;
/// At this strain a single stripe costs more than all that a usual relay serves.
const MOST: f32 = 64.0;
/// Strain gets halfway up in this time, so that most children leave before the next block.
const RISE: Duration = Duration::from_secs(1);
/// It falls slowly, since the lag of a node that has shed its children says little of how it would carry them.
const FALL: Duration = Duration::from_secs(12);
/// A node is *strained* from here on. It relays little, and a large block takes it [`LEAD_MS`] longer than its fellows.
const STRAINED: f32 = 5.0;
const LEAD_MS: u16 = 150;
/// A node is *slow* from this strain on, while it also lags by [`SLOW_MS`].
const SLOW: f32 = 8.0;
const SLOW_MS: f32 = 25.0;

#[derive(Default)]
pub struct Strain {
    /// The logarithm of the [factor](Self::factor).
    level: f32,
    own_ms: f32,
    reviewed_at: Time,
}

impl Strain {
    /// Takes in this node's usual lag, and those that its fellows advertise.
    pub fn review(&mut self, now: Time, own_ms: f32, fellows: impl Iterator<Item = u8>) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        let usual_ms = median(fellows.map(f32::from)).unwrap_or(own_ms).max(HARMLESS_MS);
        let ratio = (own_ms + BASE_MS) / (usual_ms + BASE_MS) / ALIKE;
        let target = (ratio.ln() * POWER).clamp(0.0, MOST.ln());
        let half_life = if target > self.level { RISE } else { FALL };
        let kept = 0.5f32.powf(elapsed.div_duration_f32(half_life));
        (self.level, self.own_ms) = (target + (self.level - target) * kept, own_ms);
    }

    /// From 1, for a node that is no slower than its fellows, to [`MOST`].
    pub fn factor(&self) -> f32 {
        self.level.exp()
    }

    /// Whether so few wait for the node that only its own cost matters, and not how soon it reacts.
    pub fn is_strained(&self) -> bool {
        self.factor() >= STRAINED
    }

    /// Whether the node's own socket has a [lag](is_lag).
    pub fn lags(&self) -> bool {
        is_lag(self.own_ms)
    }

    /// Whether the node has shed nearly all relaying, and still has little CPU to spare for its own blocks.
    pub fn is_slow(&self) -> bool {
        self.factor() >= SLOW && self.own_ms >= SLOW_MS
    }
}

/// Whether pieces that usually wait so many milliseconds in a socket cost a block time.
pub fn is_lag(usual_ms: f32) -> bool {
    usual_ms >= HARMLESS_MS
}

/// How much sooner than its fellows a node with this strain needs the generations of a large block, in milliseconds.
pub(crate) fn lead_ms(strain: f32) -> u16 {
    if strain >= STRAINED { LEAD_MS } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    fn after(ms: u64, own_ms: f32, fellows: &[u8]) -> Strain {
        let mut strain = Strain::default();
        strain.review(at(ms), own_ms, fellows.iter().copied());
        strain
    }

    #[test]
    fn only_a_lag_well_above_the_fellows_is_a_strain() {
        let factor = |own_ms, fellows: &[u8]| after(60_000, own_ms, fellows).factor().round();
        assert_eq!([factor(60.0, &[55; 11]), factor(5.0, &[0; 11]), factor(60.0, &[])], [1.0; 3]);
        assert_eq!([10.0, 18.0, 60.0].map(|own_ms| factor(own_ms, &[9; 11])), [1.0, 4.0, MOST]);
    }

    #[test]
    fn a_minority_that_claims_no_lag_strains_nobody() {
        let fellows = [0, 0, 0, 0, 0, 30, 30, 30, 30, 30, 30];
        assert_eq!(after(60_000, 30.0, &fellows).factor(), 1.0);
    }

    #[test]
    fn a_node_is_slow_within_a_block_and_takes_children_back_by_degrees() {
        let mut strain = after(1500, 80.0, &[9; 11]);
        assert!(strain.is_slow());
        let mut later = |ms| {
            strain.review(at(ms), 5.0, [9; 11].into_iter());
            (strain.is_slow(), strain.factor().round())
        };
        assert_eq!(
            [1600, 13_500, 60_000].map(&mut later),
            [(false, 14.0), (false, 4.0), (false, 1.0)]
        );
    }
}
