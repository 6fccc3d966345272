//! What an interval of traffic shows about one bottleneck.
//!
//! A packet that is offered to a bottleneck of capacity `C` at a rate `r > C` either waits or is
//! dropped, and may also be lost at random with probability `p`. Over an interval `T` in which the
//! queue grows by `dq`,
//!
//! ```text
//! C = r * survival * stretch      survival = (1 - loss) / (1 - p)      stretch = T / (T + dq)
//! ```
//!
//! The formula holds for deep queues (all stretch), policers (all survival) and everything between.
//! It joins the loss model of WebRTC's second loss-based estimator with the dispersion of a packet
//! train (Dovrolis et al., 2001). The [`baseline`](super::baseline) supplies a first guess at `p`.

use std::time::Duration;

use rhizome_trace::Decision;

/// A shorter queue than this, in seconds, may be a single run of packets or a late timer.
pub(super) const SLIGHT_QUEUE: f64 = 0.004;

/// What one link, or several in common, showed over one interval.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    /// The packets that arrived, over those that the link's idle loss would have let through.
    pub survival: f64,
    /// The standard error of `survival`.
    pub error: f64,
    /// The share of the packets that were lost, for any reason.
    pub loss: f64,
    /// The queueing delay at the end of the interval, in seconds, less the link's idle delay.
    pub queue: f64,
    /// The seconds of `queue` that jitter or a starved host could explain.
    pub jitter: f64,
    /// The queueing delay while the node is idle, in seconds.
    pub idle_queue: f64,
}

impl Evidence {
    /// Whether the queue is longer than so many seconds, by more than jitter explains.
    pub fn queue_exceeds(&self, seconds: f64) -> bool {
        self.queue > seconds + self.jitter
    }
}

/// What several links have in common, and so comes from the node's own line.
///
/// The node's own line hurts all links alike, while a narrow path, a slow neighbour or a liar hurts
/// only some. So the line is judged by the link that ranks a third of the way from best to worst.
/// Liars could hold that rank, so there are two bounds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Common {
    /// Some honest link fared at least this badly. Only this bound can lower a limit.
    pub at_best: Evidence,
    /// Some honest link fared at least this well. Only this bound can raise a limit.
    pub at_worst: Evidence,
}

impl Common {
    /// How many of a node's `links` must speak for its line: more than the third that may lie.
    pub fn quorum(links: usize) -> usize {
        (links.div_ceil(3) + 1).min(links).max(1)
    }

    /// `used` are the links that carried traffic, out of all the node's `links`. Gives `None`
    /// without a [quorum](Self::quorum).
    pub fn of(used: &[Evidence], links: usize) -> Option<Common> {
        let quorum = Common::quorum(links);
        let worst_honest = used.len().checked_sub(quorum)?;
        let ranked = |rank: usize, value: fn(&Evidence) -> f64| {
            let mut values: Vec<f64> = used.iter().map(value).collect();
            *values.select_nth_unstable_by(rank, f64::total_cmp).1
        };
        let (count, error) = (used.len() as f64, ranked(used.len() / 2, |link| link.error));
        let at = |rank: usize, queue_rank: usize| {
            // Among equal links, luck alone puts a rank about this far above the mean.
            let luck = error * 3.0 * (0.5 - (rank as f64 + 0.5) / count);
            Evidence {
                survival: (-ranked(rank, |link| -link.survival) - luck).max(0.0),
                // A quantile is about 1.3 times as noisy as a mean.
                error: 1.3 * error / count.sqrt(),
                loss: ranked(rank, |link| link.loss),
                queue: ranked(queue_rank, |link| link.queue),
                jitter: ranked(rank, |link| link.jitter),
                idle_queue: ranked(rank, |link| link.idle_queue),
            }
        };
        // During a block most neighbours' own lines have a queue, so a queue needs more links.
        let (rank, queue_rank) = ((used.len() - 1) / 3, used.len() / 6);
        Some(Common {
            at_best: at(rank.min(worst_honest), queue_rank.min(worst_honest)),
            at_worst: at(rank.max(quorum - 1), rank.max(quorum - 1)),
        })
    }

    pub fn of_one(link: Evidence) -> Common {
        Common { at_best: link, at_worst: link }
    }
}

/// One interval of traffic through a bottleneck. Rates are in bit/s.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub common: Common,
    pub length: Duration,
    /// The limit under which the packets were sent.
    pub limit: f64,
    /// The rate at which the packets were offered to the bottleneck.
    pub offered: f64,
    /// The time that the packets took to go in, over the time that they took to come out.
    pub stretch: f64,
    /// The same by the queue [at worst](Common::at_worst), which is no greater. Only this can raise a
    /// limit on the word of a congested sample.
    pub least_stretch: f64,
    /// The packets were a train of padding, which has the line to itself.
    pub is_train: bool,
}

impl Sample {
    /// For the trace: this sample moved a limit `from` one rate `to` another.
    pub fn decision(&self, from: f64, to: f64, reason: &'static str) -> Decision {
        let Evidence { survival, loss, queue, .. } = self.common.at_best;
        let inputs = [
            ("limit_mbit", self.limit / 1e6),
            ("offered_mbit", self.offered / 1e6),
            ("loss_pct", loss * 100.0),
            ("loss_beyond_idle_pct", (1.0 - survival).max(0.0) * 100.0),
            ("queue_ms", queue.max(0.0) * 1e3),
        ];
        Decision::new(from / 1e6, to / 1e6, reason, &inputs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: Evidence =
        Evidence { survival: 1.0, error: 0.0, loss: 0.0, queue: 0.0, jitter: 0.0, idle_queue: 0.0 };
    const BAD: Evidence = Evidence { survival: 0.2, loss: 0.8, queue: 0.1, ..CLEAN };

    /// The survival at best and at worst, for a node with twelve links.
    fn bounds(clean: usize, bad: usize) -> Option<(f64, f64)> {
        let common = Common::of(&[vec![CLEAN; clean], vec![BAD; bad]].concat(), 12)?;
        Some((common.at_best.survival, common.at_worst.survival))
    }

    #[test]
    fn a_third_of_the_links_cannot_make_the_line_look_bad_however_few_others_are_in_use() {
        assert!((0..=8).all(|clean| bounds(clean, 4).is_none_or(|(at_best, _)| at_best == 1.0)));
        assert_eq!(bounds(4, 8).unwrap().0, 1.0);
        assert_eq!(bounds(0, 5).unwrap().0, 0.2);
    }

    #[test]
    fn a_third_of_the_links_cannot_make_the_line_look_good_however_few_others_are_in_use() {
        assert!((0..=8).all(|bad| bounds(4, bad).is_none_or(|(_, at_worst)| at_worst == 0.2)));
        assert_eq!(bounds(5, 7).unwrap().1, 1.0);
    }
}
