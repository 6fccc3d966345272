//! `polite`: after the first three blocks, no queue or policer drops more than 10 % of what the
//! nodes send into it.

use super::finding;
use super::history::History;
use crate::record::{Fact, QueueId};
use crate::report::{CrossTraffic, Finding, QueueUse};

const MOST_DROPPED: f64 = 0.1;

pub(super) fn judge(queues: &[QueueUse]) -> Finding {
    let used: Vec<_> = queues.iter().filter(|queue| queue.later_blocks.bytes > 0).collect();
    let percent = |queue: &QueueUse| queue.later_blocks.dropped_share() * 100.0;
    let flooded = used.iter().filter(|queue| queue.later_blocks.dropped_share() > MOST_DROPPED);
    let breaches = flooded.map(|queue| format!("{} dropped {:.1} %", queue.queue, percent(queue)));
    let most = used.first().map_or(0.0, |queue| percent(queue));
    let summary = format!("none of {} queues dropped more than {most:.1} %", used.len());
    finding(used.len(), breaches.collect(), summary, "no queue was watched after the third block")
}

/// Every queue but those at hostile nodes' own lines, the one that dropped the largest share after
/// the first blocks first.
pub(super) fn queues(history: &History) -> Vec<QueueUse> {
    let uses = history.records.iter().filter_map(|record| match &record.fact {
        Fact::Queued { queue: QueueId::Uplink(node) | QueueId::Downlink(node), .. }
            if history.is_hostile(*node) =>
        {
            None
        }
        &Fact::Queued { ref queue, first_blocks, later_blocks } => {
            Some(QueueUse { queue: queue.clone(), first_blocks, later_blocks })
        }
        _ => None,
    });
    let mut uses: Vec<_> = uses.collect();
    let drops =
        |queue: &QueueUse| (queue.later_blocks.dropped_share(), queue.first_blocks.dropped_share());
    uses.sort_by(|a, b| drops(b).partial_cmp(&drops(a)).expect("shares are numbers"));
    uses
}

pub(super) fn cross_traffic(history: &History) -> Vec<CrossTraffic> {
    let flows = history.records.iter().filter_map(|record| match &record.fact {
        &Fact::CrossTraffic { ref queue, kind, offered, for_us } => Some(CrossTraffic {
            queue: queue.to_string(),
            kind,
            mbit: offered.bytes.saturating_sub(offered.dropped_bytes) as f64 * 8.0 / for_us as f64,
            loss: offered.dropped_share(),
            longest_wait_ms: offered.longest_wait_us as f64 / 1e3,
        }),
        _ => None,
    });
    flows.collect()
}
