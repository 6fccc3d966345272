//! Seeing another flow on the node's line before a block meets it.
//!
//! A TCP flow finds its rate by filling a queue again and again. All of an idle node's reports then wait in
//! that queue at about the same time, and in one direction. Jitter and a longer route show in both.
//!
//! Invariant: a third of the neighbours cannot feign such a queue.

use std::time::Duration;

use rhizome_link::{LinkStats, Time};

use super::limit::HOLD;
use super::sample::SLIGHT_QUEUE;
use crate::slot::{PerSlot, Slots, median};

/// The queueing delay of a link in one direction.
type Direction = fn(&LinkStats) -> Duration;
const OUTWARD: Direction = |link| link.outward.queue;
const INWARD: Direction = |link| link.inward.queue;

/// Where another flow has a queue just now.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rivals {
    pub on_uplink: bool,
    pub on_downlink: bool,
}

/// Until when each link counts as queued: outward, and inward.
#[derive(Default)]
pub(super) struct IdleQueues([PerSlot<Time>; 2]);

impl IdleQueues {
    /// Call it only while the node is idle. Its host and its links' jitter explain a delay of `excused`.
    pub fn update(&mut self, now: Time, stats: &Slots<LinkStats>, excused: Duration) -> Rivals {
        let is_shared = |until: &mut PerSlot<Time>, queue: Direction, opposite: Direction| {
            let explained = excused + 2 * median(stats.values().map(opposite)).unwrap_or_default();
            for (slot, link) in stats.iter() {
                if queue(link).saturating_sub(explained).as_secs_f64() > SLIGHT_QUEUE {
                    // The links report at different times, and from different distances.
                    until[slot] = link.last_heard + HOLD;
                }
            }
            let queued = stats.iter().filter(|&(slot, _)| now < until[slot]).count();
            queued > 1 && queued * 6 >= stats.len() * 5
        };
        let [outward, inward] = &mut self.0;
        Rivals {
            on_uplink: is_shared(outward, OUTWARD, INWARD),
            on_downlink: is_shared(inward, INWARD, OUTWARD),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, link};

    /// The rivals on the uplink and on the downlink, if so many of twelve links have these queues.
    fn rivals(links: usize, queues_ms: [u64; 2]) -> [bool; 2] {
        let stats = (0..12).map(|slot| {
            let mut stats = link(at(1000), 20);
            if slot < links {
                [stats.outward.queue, stats.inward.queue] = queues_ms.map(Duration::from_millis);
            }
            (slot, stats)
        });
        let rivals = IdleQueues::default().update(at(1000), &stats.collect(), Duration::ZERO);
        [rivals.on_uplink, rivals.on_downlink]
    }

    #[test]
    fn only_a_queue_on_nearly_all_links_in_one_direction_is_a_rivals() {
        assert_eq!([rivals(10, [20, 0]), rivals(10, [0, 20])], [[true, false], [false, true]]);
        assert_eq!([rivals(9, [900, 0]), rivals(12, [20, 20])], [[false; 2]; 2]);
    }
}
