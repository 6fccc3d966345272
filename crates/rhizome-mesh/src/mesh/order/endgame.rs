//! Finishing a block from whatever near neighbours have.
//!
//! With spares, no one generation is needed, only a few more of any. Neighbours lack different ones.
//! So once a block should be here, a node stops judging suppliers and takes the quickest to be had.

use std::time::Duration;

use super::source::Source;
use super::{MAX_HEDGES, Review};
use crate::Suite;
use crate::block::{Generation, Reason, Transfer};
use crate::config::{in_ms, ms};

/// A node that lacks more than this many has a trouble that a few pulls will not end.
const NEARLY_DONE: usize = 32;
/// What an order takes beyond its round trip, if all goes well.
const SERVING: Duration = Duration::from_millis(20);

impl<S: Suite> Review<'_, S> {
    pub(super) fn finish_off(&mut self, block: &mut Transfer<S>) {
        let (Some(age), Some(routes)) = (block.age(self.now), self.routes) else { return };
        let dealing = block.header.fields().pace * block.sources() as u32;
        let overdue_ms = in_ms(age) - in_ms(dealing) - routes.usual_distance_ms();
        if overdue_ms < self.tuning.endgame_ms || block.lacking() > NEARLY_DONE {
            return;
        }
        let missing = (0..block.orderable(self.now)).filter(|&it| !block.is_whole(it));
        let (coming, idle): (Vec<_>, Vec<_>) =
            missing.partition(|&generation| self.is_coming(&block.generations[generation]));
        let worth = |source: &Source| {
            source.whole && source.rtt < ms(self.tuning.endgame_reach_ms + overdue_ms)
        };
        let mut quickest: Vec<_> = (idle.into_iter())
            .filter(|&generation| block.wants(generation))
            .filter_map(|it| Some((self.soonest(block, it).filter(worth)?, it)))
            .collect();
        quickest.sort_by(|a, b| a.0.wait_ms.total_cmp(&b.0.wait_ms));
        quickest.truncate(block.lacking().saturating_sub(coming.len()));

        for (source, generation) in quickest {
            let state = &mut block.generations[generation];
            if let Some(order) = state.order {
                state.hedges.set(order.from, state.hedges.len() < MAX_HEDGES);
            }
            self.pull(block, generation, source.slot, false);
            self.counters.endgame_pulls += 1;
        }
    }

    /// Whether a generation is arriving, or was pulled too lately to have come.
    fn is_coming(&self, state: &Generation<S>) -> bool {
        let pulled = state.order.filter(|order| matches!(order.reason, Reason::Pulled { .. }));
        let answer = pulled.and_then(|order| Some(order.at + self.peers.get(order.from)?.link.rtt));
        let latest = answer.max(state.last_arrival.map(|last| last.at));
        latest.is_some_and(|at| self.now < at + SERVING)
    }
}
