//! How far the delays of a node's links wander with no help from its own traffic.
//!
//! Routes add up each link's least delay. Where delays wander, generations come later than that
//! although nobody has stalled, and a node that asked elsewhere would get them twice.
//!
//! Invariants: a minority of the neighbours cannot raise the figure, and nor can a queue in one direction.

use std::time::Duration;

use rhizome_link::LinkStats;

use crate::slot::{Slots, median};
use crate::time::MAX_TURN;

/// How many updates the average remembers, which is about a second's.
const MEMORY: u32 = 16;
/// A generation crosses about this many links, each of which adds its jitter.
const HOPS: u32 = 6;
/// The most that is believed, because most neighbours together can feign it.
const MAX_WANDER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Wander {
    /// By how much the delay of the median link exceeds its least, on average.
    jitter: Duration,
    /// By how long the median link's packets are overtaken. Few reports are, but each generation waits for its last packet.
    overtaken_by: Duration,
}

impl Wander {
    pub fn update(&mut self, stats: &Slots<LinkStats>, is_idle: bool) {
        let usual = |queue: fn(&LinkStats) -> Duration| median(stats.values().map(queue));
        self.overtaken_by = usual(|link| link.inward.overtaken_by).unwrap_or_default();
        let latest = usual(|link| link.outward.queue).min(usual(|link| link.inward.queue));
        // Blocks make queues of their own, so a busy node can learn only that the jitter has fallen.
        let most = if is_idle { Duration::MAX } else { self.jitter };
        self.jitter = (self.jitter * (MEMORY - 1) + latest.unwrap_or_default().min(most)) / MEMORY;
    }

    pub fn along_route(&self) -> Duration {
        // Trains and timeouts allow for one turn of the packet thread at each hop in any case.
        (self.jitter.max(self.overtaken_by).saturating_sub(MAX_TURN) * HOPS).min(MAX_WANDER)
    }
}

#[cfg(test)]
mod tests {
    use rhizome_link::Time;

    use super::*;
    use crate::fixtures::link;

    /// The wander in milliseconds after some seconds in which so many of twelve links have these queues.
    fn after(wander: &mut Wander, links: usize, queues_ms: [u64; 2], is_idle: bool) -> u128 {
        let stats = (0..12).map(|slot| {
            let mut stats = link(Time::ZERO, 20);
            if slot < links {
                [stats.outward.queue, stats.inward.queue] = queues_ms.map(Duration::from_millis);
            }
            (slot, stats)
        });
        let stats = stats.collect();
        (0..200).for_each(|_| wander.update(&stats, is_idle));
        wander.along_route().as_millis()
    }

    #[test]
    fn only_what_most_idle_links_show_in_both_directions_is_wander() {
        let fresh =
            |links, queues_ms, is_idle| after(&mut Wander::default(), links, queues_ms, is_idle);
        assert!((175..=180).contains(&fresh(12, [40, 40], true)));
        assert_eq!(fresh(12, [40, 40], false), 0);
        assert_eq!(fresh(12, [40, 0], true), 0);
        assert_eq!(fresh(5, [1000, 1000], true), 0);
    }

    #[test]
    fn wander_is_bounded_and_a_busy_node_forgets_it_too() {
        let mut wander = Wander::default();
        assert_eq!(after(&mut wander, 12, [1000, 1000], true), MAX_WANDER.as_millis());
        assert_eq!(after(&mut wander, 12, [5, 5], false), 0);
    }
}
