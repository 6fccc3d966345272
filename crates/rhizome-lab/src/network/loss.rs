//! Which packets a link loses.

use rand::Rng;

use super::{Chance, Conditions, hash};

/// The loss of one direction of one link.
#[derive(Clone, Copy, Debug)]
pub(super) struct Loss {
    /// The share of packets lost outside bursts.
    calm: f64,
    bursts: Option<Bursts>,
    by_size: bool,
}

#[derive(Clone, Copy, Debug)]
struct Bursts {
    /// Links with the same key and period have their bursts at the same moments.
    key: u64,
    length_ns: u64,
    period_ns: u64,
    loss: f64,
}

impl Loss {
    /// Loses `mean` in the long run. The loss is steady if no spacing of the bursts gives that mean.
    pub(super) fn new(conditions: &Conditions, mean: f64, key: u64) -> Self {
        let (calm, loss) = (conditions.calm_loss, conditions.burst_loss.unwrap_or(1.0));
        let length_ns = (conditions.burst_ms * 1e6) as u64;
        let bursts = (length_ns > 0 && calm < mean && mean < loss).then(|| {
            let share_of_time = ((mean - calm) / (loss - calm)).max(1e-6);
            Bursts { key, length_ns, period_ns: (length_ns as f64 / share_of_time) as u64, loss }
        });
        let calm = if bursts.is_some() { calm } else { mean };
        Self { calm, bursts, by_size: conditions.loss_by_size }
    }

    /// Whether the link loses a packet that leaves at a time. `size` is the packet's share of the
    /// MTU.
    #[inline]
    pub(super) fn hits(&self, at: u64, size: f64, rng: &mut impl Rng) -> bool {
        let loss = match self.bursts.filter(|bursts| bursts.cover(at)) {
            Some(bursts) if bursts.loss == 1.0 => return true,
            Some(bursts) => bursts.loss,
            None => self.calm,
        };
        Chance::new(if self.by_size { 1.0 - (1.0 - loss).powf(size) } else { loss }).hits(rng)
    }
}

impl Bursts {
    /// Each period has one burst, at a random place. The burst keeps clear of the period's end, so
    /// that two never join into one longer than the scenario says.
    fn cover(&self, at: u64) -> bool {
        let at = at + self.key % self.period_ns;
        let room = (self.period_ns - self.length_ns) / 2;
        let start = hash(self.key, at / self.period_ns) % (room + 1);
        (start..start + self.length_ns).contains(&(at % self.period_ns))
    }
}
