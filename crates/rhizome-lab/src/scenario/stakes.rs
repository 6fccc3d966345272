//! How stake is spread over the nodes, and which seats an attacker takes.

use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use serde::Deserialize;

/// The stake of the mean node. It is large, so that whole numbers are exact enough for the smallest.
const MEAN_STAKE: f64 = 1e6;

/// The shape of a live chain's stakes.
///
/// The formulas are fitted to shares of the validator lists in `github.com/qkniep/alpenglow` (commit `98fa4f8`,
/// `data/`). They go by a node's place as a fraction of all, so a half of the seats has the same share in any mesh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stakes {
    /// Solana's 954 validators in epoch 860. The cheapest half has 6 % of the stake.
    Solana,
    /// Sui's 106 validators. The cheapest half has 23 %.
    Sui,
}

/// The seats that the hostile share of a scenario takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HostileAmong {
    /// Any that are in no group.
    #[default]
    Ungrouped,
    /// Those with the least stake, whatever their groups.
    Cheapest,
}

impl Stakes {
    /// A stake for each node. The first nodes produce, and are drawn by stake as leaders are. The rest are shuffled.
    pub(super) fn deal(self, nodes: usize, producers: usize, rng: &mut impl Rng) -> Vec<u64> {
        let weights = (0..nodes).map(|rank| self.weight((rank as f64 + 0.5) / nodes as f64));
        let scale = MEAN_STAKE * nodes as f64 / weights.clone().sum::<f64>();
        let mut stakes = Vec::from_iter(weights.map(|weight| (weight * scale).round() as u64));
        // The order of exponential waits is a draw by their rates. The bits of positive floats sort as they do.
        stakes.sort_by_cached_key(|&stake| (-rng.random::<f64>().ln() / stake as f64).to_bits());
        stakes[producers..].shuffle(rng);
        stakes
    }

    /// A Zipf-Mandelbrot law that tapers, for a `place` from 0, the richest, to 1.
    fn weight(self, place: f64) -> f64 {
        let (offset, power, taper) = match self {
            Stakes::Solana => (0.013, 1.25, 0.6),
            Stakes::Sui => (0.06, 0.4, 0.8),
        };
        (1.0 - taper * place) / (place + offset).powf(power)
    }
}
