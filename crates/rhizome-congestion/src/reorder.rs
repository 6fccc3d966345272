//! Telling a packet that was overtaken from one that was lost.
//!
//! As in RACK (RFC 8985), a gap in the numbers counts as a loss only once a later packet has been
//! here for some time. That time is measured: it is the longest that a packet has lately trailed
//! one that was sent after it. On a path that keeps its order it is zero, and repairs do not wait.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;

use super::peak::LAPSE;
use crate::time::RUN_SLACK;

/// No packet is waited for longer. A neighbour that reorders on purpose delays only its own repairs.
const MAX_WINDOW: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Reordering {
    /// The highest packet number seen, and since when, for each rise during the last [`MAX_WINDOW`]
    /// and one before that. Oldest first. The packets of a run share an entry.
    highest: VecDeque<(Time, u64)>,
    window: Duration,
    /// When a packet last needed half of `window`, which is forgotten a [`LAPSE`] later.
    needed_at: Time,
}

impl Reordering {
    #[inline]
    pub fn saw_packet(&mut self, now: Time, number: u64) {
        match self.highest.back_mut() {
            Some(&mut (_, highest)) if number < highest => self.saw_late_packet(now, number),
            Some((at, highest)) if now - *at < RUN_SLACK => *highest = number,
            _ => {
                self.highest.push_back((now, number));
                while self.highest.get(1).is_some_and(|&(at, _)| now - at > MAX_WINDOW) {
                    self.highest.pop_front();
                }
                if now - self.needed_at > LAPSE {
                    self.window = Duration::ZERO;
                }
            }
        }
    }

    fn saw_late_packet(&mut self, now: Time, number: u64) {
        let overtaker = self.highest.iter().find(|&&(_, highest)| highest > number);
        let late = overtaker.map_or(Duration::ZERO, |&(at, _)| now - at).min(MAX_WINDOW);
        if late * 2 >= self.window {
            (self.window, self.needed_at) = (self.window.max(late), now);
        }
    }

    /// How long after a later packet a missing one may still come.
    #[inline]
    pub fn window(&self) -> Duration {
        self.window
    }

    /// The highest number seen.
    #[inline]
    pub fn highest(&self) -> u64 {
        self.highest.back().map_or(0, |&(_, highest)| highest)
    }

    /// The number up to which every packet has either arrived or is lost.
    pub fn settled(&self, now: Time) -> u64 {
        let old_enough = self.highest.iter().rev().find(|&&(at, _)| now - at >= self.window);
        old_enough.map_or(0, |&(_, highest)| highest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    fn after(arrivals: &[(u64, u64)]) -> Reordering {
        let mut order = Reordering::default();
        arrivals.iter().for_each(|&(ms, number)| order.saw_packet(at(ms), number));
        order
    }

    #[test]
    fn on_a_path_that_keeps_its_order_a_gap_is_a_loss_at_once() {
        assert_eq!(after(&[(0, 1), (1, 2), (2, 9)]).settled(at(2)), 9);
    }

    #[test]
    fn once_a_packet_has_been_overtaken_gaps_are_waited_for_as_long() {
        let order = after(&[(0, 2), (8, 1), (20, 9)]);
        assert_eq!(order.window(), Duration::from_millis(8));
        assert_eq!((order.settled(at(27)), order.settled(at(28))), (2, 9));
    }

    #[test]
    fn the_wait_is_bounded_and_forgotten() {
        assert_eq!(after(&[(0, 2), (900, 1)]).window(), MAX_WINDOW);
        assert_eq!(after(&[(0, 2), (900, 1), (6000, 3)]).window(), Duration::ZERO);
    }
}
