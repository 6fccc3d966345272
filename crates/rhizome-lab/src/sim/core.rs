//! One core of a [shared machine](super::shared_machine), which its host may take away in bursts.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::Time;

use crate::plan::MachinePlan;

pub(super) struct Core<'a> {
    plan: &'a MachinePlan,
    /// When it will have done all that is queued for it.
    pub free_at: Time,
    /// The first time that the host has it, of those that end after `free_at`.
    theft: Range<Time>,
    rng: SmallRng,
}

impl<'a> Core<'a> {
    pub fn new(plan: &'a MachinePlan, seed: u64) -> Self {
        let start = if plan.stolen > 0.0 { Time::ZERO } else { Time::MAX };
        Core { plan, free_at: Time::ZERO, theft: start..start, rng: SmallRng::seed_from_u64(seed) }
    }

    /// Queues work, and returns when it will be done. A guest cannot tell that its host has a core, so work waits there.
    pub fn queue(&mut self, now: Time, work: Duration) -> Time {
        let (mut at, mut left) = (now.max(self.free_at), work.div_f64(self.plan.speed));
        while at + left > self.theft.start {
            left -= self.theft.start - at;
            at = at.max(self.theft.end);
            self.draw_theft();
        }
        self.free_at = at + left;
        self.free_at
    }

    fn draw_theft(&mut self) {
        let MachinePlan { stolen, bursts, .. } = self.plan;
        let [burst, other] = [(); 2].map(|()| self.rng.random_range(bursts.clone()));
        let start = self.theft.end + other.mul_f64((1.0 - stolen) / stolen);
        self.theft = start..start + burst;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_takes_its_share_of_a_core_in_bursts() {
        let ms = Duration::from_millis;
        let work = |stolen| {
            let (nodes, datagram, bursts) = (Vec::new(), Duration::ZERO, ms(20)..=ms(200));
            let plan = MachinePlan { nodes, cores: 1, speed: 1.0, datagram, stolen, bursts };
            let mut core = Core::new(&plan, 1);
            let took = Vec::from_iter((0..60_000).map(|_| {
                let began = core.free_at;
                core.queue(began, ms(1)) - began
            }));
            (took.iter().sum::<Duration>().as_secs(), took.into_iter().max().unwrap())
        };
        assert_eq!(work(0.0), (60, ms(1)));
        let (seconds, longest) = work(0.4);
        assert!((96..104).contains(&seconds), "{seconds}");
        assert!((ms(190)..=ms(201)).contains(&longest), "{longest:?}");
    }
}
