//! What the queues did to the nodes' packets and to other people's.

use super::history::History;
use crate::record::{Fact, QueueId};
use crate::report::{CrossTraffic, QueueUse};

/// Every queue but those at hostile nodes' own lines, the one that dropped the largest share after
/// the first blocks first.
pub(super) fn uses(history: &History) -> Vec<QueueUse> {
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
    let drops = |it: &QueueUse| (it.later_blocks.dropped_share(), it.first_blocks.dropped_share());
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
