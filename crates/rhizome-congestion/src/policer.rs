//! Finds a policer on one path by what whole blocks lose there.
//!
//! A path's [`Limit`] must take a short spell of drops for a burst of loss, and it lapses unless a queue confirms it. A
//! policer makes no queue, and a path's share of a block is often over within such a spell. But a path that loses much of
//! block after block, and nothing between them, while the node's other paths lose nothing, has no bursts of loss.
//!
//! Invariant: traffic still raises the limit in steps, and a limit that has doubled forgets the policer.

use std::time::Duration;

use rhizome_link::{Losses, Time};

use super::limit::{DROPS, Limit, SEARCH_STEP};
use super::peak::LAPSE;

/// A *spell* of traffic ends when the node is idle, or after this long.
pub(super) const LONGEST_SPELL: Duration = Duration::from_secs(2);
/// A spell with fewer packets shows nothing.
const LEAST_PACKETS: u64 = 80;
/// A spell that loses more than this share is *heavy*.
const HEAVY: f64 = 0.08;
/// For how long lapses are put off after a second heavy spell.
const HOLD: Duration = LAPSE.saturating_mul(10);
/// For how long a heavy spell is remembered. The first flood after a hold is enough for another.
const MEMORY: Duration = HOLD.saturating_mul(2);

#[derive(Default)]
pub(super) struct Policer {
    /// The link's counts and its limit's rate when the spell began.
    began: (Losses, f64),
    /// When the spell's first piece came, and the IP bytes of all.
    arrived: Option<(Time, usize)>,
    /// When the last piece came, useful or not.
    pub piece_at: Time,
    heavy_at: Option<Time>,
    /// The rate that the policer is thought to pass, in bit/s.
    rate: Option<f64>,
}

impl Policer {
    pub fn begin_spell(&mut self, totals: Losses, limit: &Limit) {
        (self.began, self.arrived) = ((totals, limit.rate()), None);
    }

    #[inline]
    pub fn received(&mut self, now: Time, bytes: usize) {
        self.arrived.get_or_insert((now, 0)).1 += bytes;
        self.piece_at = now;
    }

    /// The rate at which the spell's pieces came, in bit/s.
    fn throughput(&self) -> f64 {
        let rate = |(first_at, bytes): (Time, usize)| {
            bytes as f64 * 8.0 / (self.piece_at - first_at).as_secs_f64()
        };
        self.arrived.map_or(f64::INFINITY, rate)
    }

    /// The share of the spell's packets that were lost, if it had enough.
    pub fn loss(&self, totals: Losses) -> Option<f64> {
        let Losses { packets, lost, .. } = totals.since(self.began.0);
        (packets >= LEAST_PACKETS).then(|| lost as f64 / packets as f64)
    }

    /// Judges the spell. `elsewhere` is the most that this link loses while idle, or the median link lost in the spell.
    pub fn end_spell(&mut self, now: Time, totals: Losses, elsewhere: f64, limit: &mut Limit) {
        let Some(loss) = self.loss(totals).filter(|&loss| loss > HEAVY && elsewhere < DROPS) else {
            return;
        };
        let is_again = self.heavy_at.replace(now).is_some_and(|at| now - at < MEMORY);
        if is_again {
            // The bucket has passed the spell's beginning, so a little less gets through than did.
            let passing = self.throughput().min(self.began.1 * (1.0 - loss)) * (1.0 - HEAVY);
            limit.set_rate(
                passing.min(limit.rate()),
                "block after block lost packets on this path alone",
            );
        }
        self.rate = is_again.then_some(limit.rate());
    }

    /// Keeps the limit from lapsing for a while. Says whether the policer is remembered, so that a lapse must be gentle.
    pub fn hold(&self, now: Time, limit: &mut Limit) -> bool {
        let is_near = self.rate.is_some_and(|rate| limit.rate() < 2.0 * rate);
        let Some(age) = self.heavy_at.filter(|_| is_near).map(|at| now - at) else { return false };
        if age < HOLD {
            limit.approach(now, SEARCH_STEP);
        }
        age < MEMORY
    }
}
