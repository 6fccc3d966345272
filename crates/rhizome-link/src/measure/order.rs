//! Telling a packet that was overtaken from one that was lost.
//!
//! As in RACK (RFC 8985), a gap in the numbers counts as a loss only once a later packet has been
//! here for some time. That time is measured: it is the longest that a packet has lately trailed
//! one that was sent after it. On a path that keeps its order it is zero, and repairs do not wait.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// One late packet lengthens the wait up to this.
const SHORT_WINDOW: Duration = Duration::from_millis(30);
/// No packet is waited for longer. A neighbour that reorders on purpose delays only its own repairs.
const LONG_WINDOW: Duration = Duration::from_millis(200);
/// A long wait delays every repair, so it is worth while only if one packet in this many needs it...
const RARE: u32 = 32;
/// ...and so many have.
const MANY: u32 = 4;
/// A wait that no packet has needed for this long is forgotten.
const LAPSE: Duration = Duration::from_secs(3);
/// A long wait must also have gone unneeded by so many packets. Keepalives are too far apart to overtake each other, so
/// each block of a slow chain would have to learn it again.
const LAPSE_PACKETS: u64 = 1024;
/// Packets that arrive within this time are taken for one run.
const SAME_RUN: Duration = Duration::from_micros(300);

/// The order in which one link's packets arrive.
#[derive(Default)]
pub struct Reordering {
    /// The highest packet number seen, and since when, for each rise during the last [`LONG_WINDOW`]
    /// and one before that. Oldest first. The packets of a run share an entry.
    highest: VecDeque<(Time, u64)>,
    window: Duration,
    /// When a packet last needed half of `window`, and the highest number then.
    needed_at: (Time, u64),
    /// Each very late packet adds [`RARE`], and each rise of the highest number takes that rise off.
    pressure: u32,
}

impl Reordering {
    /// Takes in the number of a packet that has arrived.
    #[inline]
    pub fn saw_packet(&mut self, now: Time, number: u64) {
        let rise = number.saturating_sub(self.highest());
        self.pressure = u64::from(self.pressure).saturating_sub(rise) as u32;
        match self.highest.back_mut() {
            Some(&mut (_, highest)) if number < highest => self.saw_late_packet(now, number),
            Some((at, highest)) if now - *at < SAME_RUN => *highest = number,
            _ => {
                self.highest.push_back((now, number));
                while self.highest.get(1).is_some_and(|&(at, _)| now - at > LONG_WINDOW) {
                    self.highest.pop_front();
                }
                let (at, then) = self.needed_at;
                if now - at > LAPSE && (!self.is_long() || number - then > LAPSE_PACKETS) {
                    self.window = Duration::ZERO;
                }
            }
        }
    }

    fn saw_late_packet(&mut self, now: Time, number: u64) {
        let overtaker = self.highest.partition_point(|&(_, highest)| highest <= number);
        let late = self.highest.get(overtaker).map_or(Duration::ZERO, |&(at, _)| now - at);
        let mut late = late.min(LONG_WINDOW);
        if late > SHORT_WINDOW && late * 2 >= self.window {
            self.pressure = (self.pressure + RARE).min(2 * MANY * RARE);
            if self.pressure < MANY * RARE {
                late = SHORT_WINDOW.min(late);
            }
        }
        if late * 2 >= self.window {
            (self.window, self.needed_at) = (self.window.max(late), (now, self.highest()));
        }
    }

    /// Whether many packets are overtaken by over 30 ms.
    #[inline]
    pub fn is_long(&self) -> bool {
        self.window > SHORT_WINDOW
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
        let old_enough = self.highest.partition_point(|&(at, _)| now - at >= self.window);
        old_enough.checked_sub(1).map_or(0, |newest| self.highest[newest].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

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
        assert_eq!(after(&[(0, 2), (900, 1)]).window(), SHORT_WINDOW);
        assert_eq!(after(&[(0, 2), (900, 1), (6000, 3)]).window(), Duration::ZERO);
    }

    /// 2,000 packets leave a millisecond apart, and one in `every` takes so much longer.
    fn sprayed(every: u64, later_ms: u64) -> Reordering {
        let arrival = |number| (number + if number % every == 0 { later_ms } else { 0 }, number);
        let mut arrivals = Vec::from_iter((1..2000).map(arrival));
        arrivals.sort_unstable();
        after(&arrivals)
    }

    #[test]
    fn the_wait_is_long_only_where_many_packets_need_it() {
        assert_eq!(sprayed(10, 80).window(), Duration::from_millis(79));
        assert_eq!(sprayed(100, 80).window(), SHORT_WINDOW);
        assert_eq!(sprayed(10, 900).window(), LONG_WINDOW);
    }

    #[test]
    fn a_long_wait_outlasts_a_pause_between_blocks_but_not_a_block_in_order() {
        let mut order = sprayed(10, 80);
        order.saw_packet(at(20_000), 2200);
        assert!(order.is_long());
        order.saw_packet(at(20_100), 4000);
        assert_eq!(order.window(), Duration::ZERO);
    }
}
