//! Turning loss and delay into evidence about one bottleneck.
//!
//! A packet that is offered to a bottleneck of capacity `C` at a rate `r > C` either waits or is
//! dropped, and may also be lost at random with probability `p`. Over an interval `T` in which the
//! queue grows by `dq`,
//!
//! ```text
//! C / r = survival * stretch      survival = (1 - loss) / (1 - p)      stretch = T / (T + dq)
//! ```
//!
//! This holds for deep queues (all stretch), policers (all survival) and everything between. It is
//! the loss model of WebRTC's second loss-based estimator, joined with the dispersion of a packet
//! train (Dovrolis et al., 2001). `p` is measured while the node is idle: see [`baseline`](super::baseline).

use rhizome_trace::Decision;

/// A shorter queue than this, in seconds, may be a single run of packets or a late timer.
pub(super) const SLIGHT_QUEUE: f64 = 0.004;
/// The link that [`Evidence::common`] picks is better than the mean by about this many standard errors.
const PICK_BIAS: f64 = 0.55;
/// Runs of random loss make links differ by up to this many times what single losses would. Where
/// there is little random loss, a wider spread is congestion that hits them unevenly.
const MAX_SPREAD: f64 = 3.0;
/// A quantile is this much noisier than the mean of the same values.
const QUANTILE_NOISE: f64 = 1.3;

/// What one link, or all of them together, showed over one interval. Times are in seconds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    /// The packets that arrived, over those that random loss would have let through.
    pub survival: f64,
    /// The standard error of `survival`.
    pub error: f64,
    /// The share of packets lost for any reason.
    pub loss: f64,
    /// The queueing delay at the end of the interval, less the usual. It may be negative.
    pub queue: f64,
    /// The usual queueing delay, which is also about how much it varies.
    pub jitter: f64,
}

impl Evidence {
    /// Whether the queue is longer than so many seconds, by more than jitter explains.
    pub fn queue_exceeds(&self, seconds: f64) -> bool {
        self.queue > seconds + self.jitter
    }

    /// What the links have in common, and so comes from the node's own line.
    ///
    /// Its own line hurts all links alike, while a narrow path, a slow neighbour or a liar hurts
    /// only some. So this takes the link that is a third of the way from the best to the worst. To
    /// lower it, more than two thirds of the links must be bad; to raise it, a third must lie.
    /// During a block most neighbours' own lines have a queue, so unless the packets were padding
    /// (`is_probe`), the queueing delay is taken only a sixth of the way.
    pub fn common(links: &[Evidence], is_probe: bool) -> Option<Evidence> {
        let place = links.len().checked_sub(1)? / 3;
        let lowest = |place: usize, value: fn(&Evidence) -> f64| {
            let mut values: Vec<f64> = links.iter().map(value).collect();
            *values.select_nth_unstable_by(place, f64::total_cmp).1
        };
        let mean_error = links.iter().map(|link| link.error).sum::<f64>() / links.len() as f64;
        // Where losses come in runs, the links differ by more than their counts explain. The quartiles
        // of a normal distribution are 1.35 standard deviations apart.
        let quartile = links.len() / 4;
        let spread =
            -lowest(quartile, |link| -link.survival) - lowest(quartile, |link| link.survival);
        let mean_error = (spread / 1.35).min(MAX_SPREAD * mean_error).max(mean_error);
        Some(Evidence {
            survival: -lowest(place, |link| PICK_BIAS * link.error - link.survival),
            error: QUANTILE_NOISE * mean_error / (links.len() as f64).sqrt(),
            loss: lowest(place, |link| link.loss),
            queue: lowest(if is_probe { place } else { place / 2 }, |link| link.queue),
            jitter: lowest(place, |link| link.jitter),
        })
    }
}

/// One interval of traffic through a bottleneck.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub evidence: Evidence,
    /// The rate limit under which the packets were sent, in bit/s.
    pub limit: f64,
    /// The rate at which they were offered to the bottleneck.
    pub offered: f64,
    /// The length of the interval over the time that its packets took to come out.
    pub stretch: f64,
    /// The least that this sample may put the capacity at.
    pub least: f64,
}

impl Sample {
    /// The capacity over the offered rate, `survival * stretch`. Either factor is left out if it is
    /// no more than noise.
    pub fn passed(&self, is_dropping: bool, least_queue: f64) -> f64 {
        let survival = if is_dropping { self.evidence.survival } else { 1.0 };
        survival
            * if self.evidence.queue_exceeds(least_queue) { self.stretch.min(1.0) } else { 1.0 }
    }

    /// For the trace: this sample moved a limit `from` one rate `to` another.
    pub fn decision(&self, from: f64, to: f64, reason: &'static str) -> Decision {
        let Evidence { survival, loss, queue, .. } = self.evidence;
        let inputs = [
            ("limit_mbit", self.limit / 1e6),
            ("offered_mbit", self.offered / 1e6),
            ("loss_pct", loss * 100.0),
            ("loss_beyond_idle_pct", (1.0 - survival).max(0.0) * 100.0),
            ("queue_ms", queue.max(0.0) * 1e3),
        ];
        Decision::new(from / 1e6, to / 1e6, reason, &inputs)
    }

    /// The rate at which packets came out of the bottleneck, before any random loss.
    pub fn throughput(&self) -> f64 {
        self.offered * self.evidence.survival.min(1.0) * self.stretch.min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: Evidence =
        Evidence { survival: 1.0, error: 0.0, loss: 0.0, queue: 0.0, jitter: 0.0 };
    const BAD: Evidence = Evidence { survival: 0.2, loss: 0.8, queue: 0.1, ..CLEAN };

    fn common_with_bad(count: usize) -> Evidence {
        let links: Vec<_> = (0..12).map(|link| if link < count { BAD } else { CLEAN }).collect();
        Evidence::common(&links, true).unwrap()
    }

    #[test]
    fn two_thirds_of_the_links_cannot_make_the_line_look_bad() {
        let common = common_with_bad(8);
        assert_eq!((common.survival, common.queue), (1.0, 0.0));
    }

    #[test]
    fn a_quarter_of_the_links_cannot_make_it_look_good() {
        let common = common_with_bad(9);
        assert_eq!((common.survival, common.queue), (0.2, 0.1));
    }

    #[test]
    fn drops_and_a_growing_queue_multiply_unless_they_are_noise() {
        let evidence = Evidence { survival: 0.8, queue: 0.02, ..CLEAN };
        let sample = Sample { evidence, limit: 100.0, offered: 100.0, stretch: 0.5, least: 0.0 };
        assert_eq!(sample.passed(true, 0.004), 0.4);
        assert_eq!(sample.passed(false, 0.004), 0.5);
        assert_eq!(sample.passed(true, 0.03), 0.8);
    }
}
