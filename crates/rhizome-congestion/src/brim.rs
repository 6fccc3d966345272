//! A slow downlink's *brim*: the rate of arrivals while its queue overflowed.
//!
//! A grant counts as filled before its senders use all of it, and far senders hear of it late. So samples stay
//! clean for a step or two after the limit has passed the line's rate. A [`Limit`] takes those for a sign that its
//! bottleneck has gone, and a large step or a lapse then floods the line in every block.
//!
//! Only arrivals above the brim show that the line has become faster. Until then the limit passes the brim in small
//! steps, as CUBIC passes the window of its last loss, and does not lapse while it rises.

use rhizome_link::Time;

use super::limit::{ALIKE, Bottleneck, DROPS, Effect, FIRST_STEP, Limit};
use super::peak::LAPSE;

/// The largest step above the brim.
const SMALL_STEP: f64 = 4.0 * FIRST_STEP;
/// Timing alone can put an interval's arrivals this share above the line's rate.
const NOISE: f64 = 2.0 * DROPS;

#[derive(Default)]
pub(super) struct Brim {
    /// In bit/s.
    rate: Option<f64>,
    /// When a sample last tested it.
    tested_at: Time,
}

impl Brim {
    /// Takes in an interval whose pieces `arrived` at this rate and had this `effect`, and restrains the limit.
    pub fn update(&mut self, now: Time, arrived: f64, effect: Effect, limit: &mut Limit) {
        let known = self.rate.filter(|_| now - self.tested_at <= LAPSE);
        self.rate = match effect {
            _ if !limit.is_slow() => None,
            Effect::Undone => None,
            Effect::Cut if limit.bottleneck() == Bottleneck::FullQueue => {
                // The queue may have been empty for a part of the interval.
                Some(known.filter(|&rate| arrived > ALIKE * rate).unwrap_or(0.0).max(arrived))
            }
            Effect::Cut | Effect::Congested => known.map(|rate| rate.max(arrived)),
            _ => known.filter(|&rate| arrived <= (1.0 + NOISE) * rate),
        };
        let Some(rate) = self.rate else { return };
        if matches!(effect, Effect::Cut | Effect::Congested | Effect::Clean) {
            self.tested_at = now;
        }
        if effect == Effect::Clean {
            limit.approach(now, (rate / limit.rate() - 1.0).max(SMALL_STEP));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::downlink::DOWNLINK;

    /// The limit in Mbit/s after a clean interval, with a brim of 100: before and after a lapse was due.
    fn limits_after(rate: f64, arrived: f64) -> [f64; 2] {
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let mut limit = Limit::new(at(0), DOWNLINK, rate * 1e6, 300e6);
        limit.start_search();
        let mut brim = Brim { rate: Some(100e6), tested_at: at(0) };
        brim.update(at(2), arrived * 1e6, Effect::Clean, &mut limit);
        [2, 4].map(|seconds| {
            limit.expire(at(seconds), DOWNLINK.usual);
            (limit.limit() / 1e6).round()
        })
    }

    #[test]
    fn a_limit_steps_up_to_the_brim_and_creeps_beyond_it() {
        assert_eq!(limits_after(84.0, 80.0), [100.0; 2]);
        assert_eq!(limits_after(112.0, 99.0), [119.0; 2]);
    }

    #[test]
    fn arrivals_above_the_brim_set_the_limit_free() {
        assert_eq!(limits_after(112.0, 110.0), [140.0, 250.0]);
    }
}
