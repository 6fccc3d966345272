//! Each link's *baseline*: its loss and queueing delay while the node is idle.
//!
//! Sending less cannot cure loss that is there when nothing is sent, so a [`Limit`](super::limit)
//! need not try. The reports that every link carries ten times a second measure that loss for free.
//! The baseline is only a first guess: where it is too low, a limit finds out by experiment.

use std::cell::OnceCell;
use std::time::Duration;

use super::limit::DROPS;
use super::sample::Evidence;
use crate::slot::{Slot, Slots, median};

/// The packets that a link's baseline remembers: about six seconds of reports.
const MEMORY: f64 = 64.0;
/// The most loss that counts as random while no link has been idle: a little over what is promised.
const MOST_ASSUMED: f64 = 0.35;

#[derive(Clone, Copy, Debug, Default)]
struct Baseline {
    /// An exponential average, and the number of packets behind it.
    loss: f64,
    packets: f64,
    /// The mean queueing delay in seconds: jitter, and other people's traffic.
    queue: f64,
    /// The link's own estimate of its loss, idle or not.
    overall: f64,
}

impl Baseline {
    /// Whether enough packets have travelled while the node was idle for their loss to mean anything.
    fn is_known(&self) -> bool {
        self.packets >= MEMORY / 8.0
    }
}

/// The baselines of all links in one direction.
#[derive(Default)]
pub(super) struct Baselines {
    links: Slots<Baseline>,
    /// The median loss of the known links, once it has been asked for since they last changed.
    usual_loss: OnceCell<Option<f64>>,
}

impl Baselines {
    pub fn join(&mut self, slot: Slot) {
        self.links.insert(slot, Baseline::default());
        self.usual_loss.take();
    }

    pub fn leave(&mut self, slot: Slot) {
        self.links.remove(slot);
        self.usual_loss.take();
    }

    pub fn set_overall_loss(&mut self, slot: Slot, loss: f32) {
        if let Some(link) = self.links.get_mut(slot) {
            link.overall = loss.into();
        }
    }

    /// Counts packets that travelled while the node was idle, the last of which waited for `queue`.
    pub fn record_idle(&mut self, slot: Slot, packets: u64, lost: u64, queue: Duration) {
        let Some(link) = self.links.get_mut(slot).filter(|_| packets > 0) else { return };
        self.usual_loss.take();
        // A long gap must not wipe out what is known.
        let weight = (packets as f64).min(MEMORY / 4.0);
        link.packets = (link.packets + weight).min(MEMORY);
        link.loss += (lost as f64 / packets as f64 - link.loss) * (weight / link.packets);
        link.queue += (queue.as_secs_f64() - link.queue) / link.packets.min(MEMORY / 4.0);
    }

    /// A link's random loss. A link that has never been idle goes by the others, since its overall loss
    /// includes the drops of a bottleneck.
    pub fn loss(&self, slot: Slot) -> f64 {
        let Some(link) = self.links.get(slot) else { return 0.0 };
        let known = self.links.values().filter(|link| link.is_known());
        let usual = self.usual_loss.get_or_init(|| median(known.map(|link| link.loss)));
        let usual = usual.unwrap_or(link.overall.min(MOST_ASSUMED));
        // Draw the link towards the others, by no more than chance could have moved it away.
        let error = (usual * (1.0 - usual) / (link.packets + 1.0)).sqrt();
        let own = usual.clamp(link.loss - error, link.loss + error);
        let loss = if link.is_known() { own } else { usual };
        // Load never lessens loss, so the overall loss bounds a baseline that has gone stale.
        loss.min(link.overall + 2.0 * DROPS).clamp(0.0, 0.9)
    }

    /// The median link's queueing delay while the node is idle, in seconds.
    pub fn usual_queue(&self) -> f64 {
        let known = self.links.values().filter(|link| link.is_known());
        median(known.map(|link| link.queue)).unwrap_or(0.0)
    }

    /// What these packets of a link, the last of which waited for `queue`, show beyond its baseline.
    pub fn compare(&self, slot: Slot, packets: f64, lost: f64, queue: Duration) -> Evidence {
        let (link, random) = (self.links.get(slot).copied().unwrap_or_default(), self.loss(slot));
        // The variances of two binomial counts. An exponential average rests on twice its memory, and
        // a baseline that has seen no loss in a few packets is uncertain by one loss.
        let (loss, known) = (lost / packets, 2.0 * link.packets + 8.0);
        let variance = (loss * (1.0 - loss)).max(random * (1.0 - random)) / packets
            + (random + 1.0 / known) * (1.0 - random) / known;
        Evidence {
            survival: (1.0 - loss) / (1.0 - random),
            error: variance.sqrt() / (1.0 - random),
            loss,
            queue: queue.as_secs_f64() - link.queue,
            jitter: link.queue,
            idle_queue: link.queue,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of twelve links reports 200 times, and loses so many packets in ten.
    fn settled(lost_in_ten: impl Fn(Slot) -> u64) -> Baselines {
        let mut baselines = Baselines::default();
        for slot in 0..12 {
            baselines.join(slot);
            baselines.set_overall_loss(slot, lost_in_ten(slot) as f32 / 10.0);
            for report in 0..200 {
                let is_lost = (report + slot as u64) * 3 % 10 < lost_in_ten(slot);
                baselines.record_idle(slot, 1, is_lost.into(), Duration::ZERO);
            }
        }
        baselines
    }

    #[test]
    fn loss_that_is_there_when_idle_is_not_held_against_the_load() {
        let survival = |lost| settled(|_| 3).compare(0, 1000.0, lost, Duration::ZERO).survival;
        assert!((survival(300.0) - 1.0).abs() < 0.03);
        assert!((survival(650.0) - 0.5).abs() < 0.03);
    }

    #[test]
    fn one_link_that_loses_everything_leaves_the_others_as_they_were() {
        let baselines = settled(|slot| if slot == 0 { 10 } else { 0 });
        assert!(baselines.loss(0) > 0.8 && (1..12).all(|slot| baselines.loss(slot) == 0.0));
    }

    #[test]
    fn a_node_that_has_never_been_idle_takes_moderate_loss_for_random() {
        let mut baselines = Baselines::default();
        (0..12).for_each(|slot| baselines.join(slot));
        baselines.set_overall_loss(0, 0.3);
        assert!((baselines.loss(0) - 0.3).abs() < 0.01);
        baselines.set_overall_loss(0, 0.9);
        assert!((baselines.loss(0) - MOST_ASSUMED).abs() < 0.01);
        // Nor does the luck of a few idle packets count.
        (0..12).for_each(|slot| baselines.record_idle(slot, 2, 2, Duration::ZERO));
        assert!((baselines.loss(0) - MOST_ASSUMED).abs() < 0.01);
    }

    #[test]
    fn rounding_never_makes_a_loss_negative() {
        for (lost, packets) in (1..10).flat_map(|lost| (1..=16).map(move |count| (lost, count))) {
            let mut baselines = Baselines::default();
            baselines.join(0);
            baselines.links.get_mut(0).unwrap().loss = f64::from(lost) / 10.0;
            baselines.record_idle(0, packets, 0, Duration::ZERO);
            assert!(baselines.compare(0, 10.0, 0.0, Duration::ZERO).error >= 0.0);
        }
    }

    #[test]
    fn less_loss_under_load_bounds_the_random_loss() {
        let mut baselines = settled(|_| 3);
        baselines.set_overall_loss(0, 0.0);
        assert!(baselines.loss(0) < 0.1);
    }
}
