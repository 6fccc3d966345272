//! How many datagrams a block costs the median relay. No promise depends on the figure.

use std::collections::BTreeMap;

use super::history::History;
use crate::plan::NodeId;
use crate::record::Fact;
use crate::report::{Datagrams, Distribution};

/// The medians over the honest nodes that did not produce every block. `producers` has an entry for
/// each block that travelled.
pub(super) fn per_block(history: &History, producers: &[NodeId]) -> Option<Datagrams> {
    let mut relays = BTreeMap::<NodeId, Datagrams>::new();
    for record in history.records {
        if let Fact::Datagrams { node, received, sent } = record.fact
            && history.is_honest(node)
            && producers.iter().any(|&producer| producer != node)
        {
            let total = relays.entry(node).or_default();
            total.sent = total.sent.saturating_add(sent);
            total.received = total.received.saturating_add(received);
        }
    }
    let median = |count: fn(&Datagrams) -> u64| {
        let per_block = relays.values().map(|total| count(total) as f64 / producers.len() as f64);
        Some(Distribution::from_iter(per_block).spread()?.p50.round() as u64)
    };
    Some(Datagrams { sent: median(|total| total.sent)?, received: median(|total| total.received)? })
}
