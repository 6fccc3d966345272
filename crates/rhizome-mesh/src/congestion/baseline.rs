//! Each link's *baseline*: its loss and queueing delay while the node is idle.
//!
//! Loss and delay that are there while the node is idle are not its doing, and sending less would not
//! cure them. They are measured on the reports that every link carries ten times a second.

use std::ops::Range;
use std::time::Duration;

use rhizome_link::MAX_LOSS;

use super::sample::Evidence;
use crate::slot::{Slot, Slots};

/// The packets that a link's baseline remembers: about ten seconds of reports.
const MEMORY: f64 = 128.0;
/// How many packets the other links are worth as a guess at a young one.
const PRIOR_PACKETS: f64 = 24.0;
/// The most that one report counts for, in packets. A long gap must not wipe out what is known.
const MAX_WEIGHT: f64 = 16.0;
/// The memory, in packets of all links together, of the average that shows a sudden change in loss:
/// about half a second of reports.
const WATCHED: f64 = 64.0;
/// The packets that a link's long average of loss under load remembers.
const BUSY_MEMORY: f64 = 1024.0;
/// The packets that a link's short average of loss under load remembers.
const LATEST_MEMORY: f64 = 16.0;
/// By how much the average under load may be below the random loss by chance, if losses come in runs.
const BUSY_SLACK: f64 = 0.1;
/// A node that starts in the middle of traffic takes its loss under load for random, up to this
/// share of packets, until it has been idle.
const MAX_ASSUMED_LOSS: f64 = 0.35;
/// How far the latest idle loss may be from the mean, in standard errors, without counting as a
/// change. A fall needs more proof than a rise, because a baseline that is too low makes random
/// loss look like congestion.
const UNSURPRISING: Range<f64> = -5.0..3.5;

/// An exponential average of loss, and the number of packets behind it.
#[derive(Clone, Copy, Debug, Default)]
struct Average {
    loss: f64,
    packets: f64,
}

impl Average {
    fn add(&mut self, weight: f64, loss: f64, memory: f64) {
        self.packets = (self.packets + weight).min(memory);
        self.loss += (loss - self.loss) * weight / self.packets.max(1.0);
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Link {
    average: Average,
    /// The loss under load, over the last block or so.
    busy: Average,
    /// The loss under load, over the very latest packets.
    latest: Average,
    /// The mean queueing delay in seconds: jitter, and other people's traffic.
    queue: f64,
}

/// The baselines of all links in one direction.
#[derive(Default)]
pub(super) struct Baselines {
    links: Slots<Link>,
    /// The mean of the links' losses, which is the prior for each.
    mean: f64,
    /// The idle loss of the latest packets of all links. One link alone would take ten seconds to
    /// show a change.
    watched: Average,
    has_jumped: bool,
    /// The queueing delay in seconds that the host may have caused.
    excused: f64,
}

impl Baselines {
    pub fn excuse(&mut self, seconds: f64) {
        self.excused = seconds;
    }

    pub fn join(&mut self, slot: Slot) {
        self.links.insert(slot, Link::default());
    }

    pub fn leave(&mut self, slot: Slot) {
        self.links.remove(slot);
    }

    /// Counts packets that travelled while the node was idle, the last of which waited for `queue`.
    pub fn record_idle(&mut self, slot: Slot, packets: u64, lost: u64, queue: Duration) {
        let Some(link) = self.links.get_mut(slot).filter(|_| packets > 0) else { return };
        let (weight, loss) = ((packets as f64).min(MAX_WEIGHT), lost as f64 / packets as f64);
        link.average.add(weight, loss, MEMORY);
        link.queue += (queue.as_secs_f64() - link.queue) / link.average.packets.min(16.0);
        // No one link may fake a change for all.
        self.watched.add(weight.min(4.0), loss, WATCHED);
        self.update_mean();
        if self.watched.packets < WATCHED {
            return;
        }

        let variance = (self.mean * (1.0 - self.mean)).max(0.05) / (2.0 * WATCHED);
        let shift = self.watched.loss - self.mean;
        if !UNSURPRISING.contains(&(shift / variance.sqrt())) {
            // Shift every link's baseline by the change, and give it so little weight that the
            // link's next few packets correct it.
            self.has_jumped = true;
            for Link { average, busy, .. } in self.links.values_mut() {
                average.loss = (average.loss + shift).clamp(0.0, 1.0);
                average.packets = average.packets.min(1.0);
                *busy = Average::default();
            }
            self.update_mean();
        }
    }

    /// Whether the loss on all links has jumped since the last call. Then what was measured against
    /// the old baselines means nothing.
    pub fn take_jump(&mut self) -> bool {
        std::mem::take(&mut self.has_jumped)
    }

    /// Counts packets that travelled under load.
    pub fn record_busy(&mut self, slot: Slot, packets: u64, lost: u64) {
        let Some(link) = self.links.get_mut(slot).filter(|_| packets > 0) else { return };
        let (packets, loss) = (packets as f64, lost as f64 / packets as f64);
        link.busy.add(packets.min(BUSY_MEMORY / 2.0), loss, BUSY_MEMORY);
        link.latest.add(packets.min(LATEST_MEMORY / 2.0), loss, LATEST_MEMORY);
        if self.watched.packets < WATCHED {
            self.update_mean();
        }
    }

    /// Starts again from a loss that has been shown not to depend on the rate.
    pub fn restart(&mut self, slot: Slot, loss: f32) {
        if let Some(link) = self.links.get_mut(slot) {
            link.average = Average { loss: loss.into(), packets: MEMORY / 2.0 };
            link.busy = Average::default();
        }
        self.watched.packets = WATCHED;
        self.update_mean();
        self.watched.loss = self.mean;
    }

    /// A link's random loss, drawn towards the mean while few of its packets have been counted.
    pub fn loss(&self, slot: Slot) -> f64 {
        let Link { average: Average { loss, packets }, busy, .. } = self.link(slot);
        let weight = PRIOR_PACKETS * (1.0 - packets / MEMORY);
        let idle = (loss * packets + self.mean * weight) / (packets + weight);
        // Load never lessens loss, so the loss under load bounds the baseline. That corrects a
        // baseline inflated by an outage, which while idle takes too few packets to be recognised
        // as one.
        let most = if busy.packets >= BUSY_MEMORY / 2.0 { busy.loss + BUSY_SLACK } else { 1.0 };
        // Rounding can leave an average just below zero.
        idle.min(most).clamp(0.0, MAX_LOSS.into())
    }

    /// What these packets of a link, the last of which waited for `queue`, show beyond its baseline.
    pub fn compare(&self, slot: Slot, packets: f64, lost: f64, queue: Duration) -> Evidence {
        let (link, random) = (self.link(slot), self.loss(slot));
        // The relative variance of a binomial count, for the packets and for the baseline's own. An
        // exponential average rests on up to twice its memory. The prior is worth no more than each
        // link has put into it, since all links share its error. A baseline that has seen no loss in a
        // few packets is not sure of that, so its error is that of one loss more.
        let pooled: f64 = self.links.values().map(|link| link.average.packets).sum();
        let prior = (pooled / self.links.len().max(1) as f64).clamp(4.0, PRIOR_PACKETS);
        let known = prior + 1.5 * link.average.packets;
        Evidence {
            survival: (1.0 - lost / packets) / (1.0 - random),
            error: ((random / packets + (random + 1.0 / known) / known) / (1.0 - random)).sqrt(),
            loss: lost / packets,
            queue: queue.as_secs_f64() - link.queue,
            jitter: link.queue + self.excused,
        }
    }

    /// [`Self::compare`] for the link's latest packets under load, which may be control packets
    /// only.
    pub fn compare_latest(&self, slot: Slot, queue: Duration) -> Evidence {
        self.compare(slot, LATEST_MEMORY, self.link(slot).latest.loss * LATEST_MEMORY, queue)
    }

    fn link(&self, slot: Slot) -> Link {
        self.links.get(slot).copied().unwrap_or_default()
    }

    fn update_mean(&mut self) {
        let pool = |of: fn(&Link) -> Average| {
            let packets: f64 = self.links.values().map(|link| of(link).packets).sum();
            let lost: f64 = self.links.values().map(|link| of(link).loss * of(link).packets).sum();
            lost / packets.max(1.0)
        };
        let known = self.watched.packets / WATCHED;
        self.mean = known * pool(|link| link.average)
            + (1.0 - known) * pool(|link| link.busy).min(MAX_ASSUMED_LOSS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of twelve links reports ten times a second, and loses so many packets in ten.
    fn idle(baselines: &mut Baselines, reports: u64, lost_in_ten: impl Fn(Slot) -> u64) {
        for report in 0..reports {
            for slot in 0..12 {
                let is_lost = (report + slot as u64) * 3 % 10 < lost_in_ten(slot);
                baselines.record_idle(slot, 1, is_lost.into(), Duration::ZERO);
            }
        }
    }

    fn settled_at(lost_in_ten: u64) -> Baselines {
        let mut baselines = Baselines::default();
        (0..12).for_each(|slot| baselines.join(slot));
        idle(&mut baselines, 200, |_| lost_in_ten);
        baselines
    }

    /// A jump gives a link that has not reported yet a loss, which its first report takes away.
    #[test]
    fn rounding_never_makes_a_loss_negative() {
        for (lost, packets) in (1..10).flat_map(|lost| (1..=8).map(move |packets| (lost, packets)))
        {
            let mut baselines = Baselines::default();
            baselines.join(0);
            baselines.links.get_mut(0).unwrap().average.loss = f64::from(lost) / 10.0;
            baselines.record_idle(0, packets, 0, Duration::ZERO);
            assert!(baselines.compare(0, 10.0, 0.0, Duration::ZERO).error >= 0.0);
            assert!(baselines.loss(0) >= 0.0);
        }
    }

    #[test]
    fn loss_that_is_there_when_idle_is_not_held_against_the_load() {
        let baselines = settled_at(3);
        let survival = |lost| baselines.compare(0, 1000.0, lost, Duration::ZERO).survival;
        assert!((survival(300.0) - 1.0).abs() < 0.03);
        assert!((survival(650.0) - 0.5).abs() < 0.03);
    }

    #[test]
    fn a_rise_on_all_links_is_followed_within_the_pause_between_two_blocks() {
        let mut baselines = settled_at(0);
        idle(&mut baselines, 12, |_| 3);
        assert!((0..12).all(|slot| baselines.loss(slot) > 0.17), "{}", baselines.loss(0));
    }

    #[test]
    fn one_link_that_loses_everything_leaves_the_others_as_they_were() {
        let mut baselines = settled_at(0);
        idle(&mut baselines, 300, |slot| if slot == 0 { 10 } else { 0 });
        assert!((1..12).all(|slot| baselines.loss(slot) < 0.02), "{}", baselines.loss(1));
    }

    #[test]
    fn a_node_that_has_never_been_idle_takes_moderate_loss_for_random() {
        let mut baselines = Baselines::default();
        (0..12).for_each(|slot| baselines.join(slot));
        (0..12).for_each(|slot| baselines.record_busy(slot, 100, 30));
        assert!((baselines.loss(0) - 0.3).abs() < 0.01);
        (0..12).for_each(|slot| baselines.record_busy(slot, 400, 360));
        assert!((baselines.loss(0) - MAX_ASSUMED_LOSS).abs() < 0.01);
    }

    #[test]
    fn less_loss_under_load_bounds_the_random_loss() {
        let mut baselines = settled_at(3);
        (0..10).for_each(|_| baselines.record_busy(0, 100, 0));
        assert_eq!(baselines.loss(0), BUSY_SLACK);
    }
}
