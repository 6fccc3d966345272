//! A link's *calm loss*: its loss between bursts, if the loss comes in bursts.
//!
//! A generation leaves within a millisecond or two, so it meets a burst whole or not at all. The sender
//! hears of a burst only when it is nearly over. Redundancy for the burst's loss, or for the mean, then
//! arrives on a calm link, where it is wasted, and is still too little for the next burst. So redundancy
//! covers the calm loss, and repairs cover the bursts.

use std::collections::VecDeque;

use rhizome_link::Outward;

/// The fewest packets in a sample. Under load each of the peer's reports, 25 ms apart, settles more.
const SAMPLE_PACKETS: u64 = 16;
/// How many samples are kept: those of about two blocks.
const SAMPLES: usize = 32;
/// A link is taken to be calm in at least one in this many samples.
const CALM_ONE_IN: usize = 5;
/// A burst of 150 ms spans fewer samples than this. Loss that lasts longer is a change.
const LONGEST_BURST: usize = 8;
/// Steady loss gives a chi-squared of about one for each sample. It takes twice that, and this much more,
/// to show bursts.
const CHANCE: f32 = 16.0;

/// Consecutive packets of a link.
#[derive(Clone, Copy)]
struct Sample {
    packets: f32,
    /// The share of them that were lost.
    loss: f32,
}

#[derive(Default)]
pub struct CalmLoss {
    /// The feedback with which the newest sample ended.
    counted: Outward,
    /// Oldest first.
    samples: VecDeque<Sample>,
    loss: Option<f32>,
}

impl CalmLoss {
    pub fn update(&mut self, feedback: Outward) {
        let packets = feedback.settled.saturating_sub(self.counted.settled);
        if packets < SAMPLE_PACKETS {
            return;
        }
        let lost = feedback.lost.saturating_sub(self.counted.lost).min(packets);
        self.counted = feedback;
        if self.samples.len() == SAMPLES {
            self.samples.pop_front();
        }
        let packets = packets as f32;
        self.samples.push_back(Sample { packets, loss: lost as f32 / packets });
        self.loss = calm_loss(self.samples.make_contiguous());
    }

    /// `None` unless the loss has lately come in bursts.
    pub fn loss(&self) -> Option<f32> {
        self.loss
    }

    /// The share of all packets that bursts have lately lost. No redundancy covers it.
    pub fn loss_in_bursts(&self) -> f32 {
        self.loss.map_or(0.0, |calm| mean_loss(self.samples.iter().copied()) - calm)
    }
}

fn calm_loss(samples: &[Sample]) -> Option<f32> {
    let mut losses: Vec<_> = samples.iter().map(|sample| sample.loss).collect();
    let low = *losses.select_nth_unstable_by(samples.len() / CALM_ONE_IN, f32::total_cmp).1;
    let is_calm =
        |sample: &Sample| sample.loss <= low + 2.0 * (low * (1.0 - low) / sample.packets).sqrt();
    // Only bursts that have ended count, so a sudden rise of a steady loss is covered at once.
    let (ended, ongoing) = samples.split_at(samples.iter().rposition(is_calm)? + 1);
    (ongoing.len() < LONGEST_BURST && has_bursts(ended))
        .then(|| mean_loss(samples.iter().copied().filter(is_calm)))
}

/// Whether the samples differ by more than chance explains: Pearson's test of homogeneity.
fn has_bursts(samples: &[Sample]) -> bool {
    let mean = mean_loss(samples.iter().copied());
    // A clean link has no variance to speak of, and a loss or two there is no burst.
    let variance = (mean * (1.0 - mean)).max(0.1);
    let squares = samples.iter().map(|sample| (sample.loss - mean).powi(2) * sample.packets);
    squares.sum::<f32>() / variance > 2.0 * samples.len() as f32 + CHANCE
}

fn mean_loss(samples: impl Iterator<Item = Sample> + Clone) -> f32 {
    let lost: f32 = samples.clone().map(|sample| sample.loss * sample.packets).sum();
    lost / samples.map(|sample| sample.packets).sum::<f32>()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The calm loss after each report. A report settles 40 packets, each lost with the given chance.
    fn estimates(losses: impl IntoIterator<Item = f64>) -> Vec<Option<f32>> {
        let (mut calm, mut feedback) = (CalmLoss::default(), Outward::default());
        let mut rng = SmallRng::seed_from_u64(1);
        let report = |loss| {
            feedback.settled += 40;
            feedback.lost += (0..40).filter(|_| rng.random_bool(loss)).count() as u64;
            calm.update(feedback);
            calm.loss()
        };
        losses.into_iter().map(report).collect()
    }

    fn bursts(calm: f64) -> impl Iterator<Item = f64> {
        (0..150).map(move |report| if report % 15 < 5 { 0.6 } else { calm })
    }

    #[test]
    fn the_loss_between_bursts_is_known_during_them_too() {
        for calm in [0.0, 0.1] {
            let estimates = estimates(bursts(calm));
            let errors = estimates[SAMPLES..].iter().map(|loss| loss.unwrap_or(1.0) - calm as f32);
            // An unlucky sample on each side makes a burst look like a change.
            assert!(errors.filter(|error| error.abs() > 0.05).count() <= 2, "{estimates:?}");
        }
    }

    #[test]
    fn steady_loss_has_no_bursts() {
        for loss in [0.0, 0.01, 0.2, 0.3, 0.6, 1.0] {
            assert!(estimates([loss; 5000]).iter().all(Option::is_none), "{loss}");
        }
    }

    #[test]
    fn a_sudden_rise_is_no_burst() {
        let estimates = estimates([0.0; 50].into_iter().chain([0.3; 20]));
        assert!(estimates.iter().all(Option::is_none), "{estimates:?}");
    }

    #[test]
    fn loss_that_outlasts_a_burst_is_covered_on_a_link_with_bursts_too() {
        let estimates = estimates(bursts(0.0).chain([0.3; LONGEST_BURST]));
        assert!(matches!(estimates[..], [.., Some(0.0), None]), "{estimates:?}");
    }
}
