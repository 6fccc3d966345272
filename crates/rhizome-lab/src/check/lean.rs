//! `lean`: at 20 % loss the median node receives at most 1.4 times the block size per block.

use std::collections::BTreeMap;

use super::history::{Block, History};
use crate::plan::NodeId;
use crate::record::Fact;
use crate::report::{Distribution, Finding};

pub(super) const MAX_RATIO: f64 = 1.4;
const MAX_LOSS: f64 = 0.2;
const MIN_MEAN_BLOCK_SIZE: u64 = 1 << 20;

/// Each honest node's IP bytes over the sum of block sizes.
pub(super) struct Traffic {
    /// A node that produced every block has nothing to receive, and is left out.
    pub(super) received: Distribution,
    pub(super) sent: Distribution,
    /// The producer of each block that travelled.
    pub(super) producers: Vec<NodeId>,
    received_in_envelope: Distribution,
    mean_block_size: u64,
}

impl Traffic {
    pub(super) fn new(history: &History) -> Self {
        // A hostile producer's word is no proof that its block ever travelled.
        let travelled = |(&height, block): (&u64, &Block)| {
            let was_delivered = || history.first_delivery(height).is_some();
            block.accepted().filter(|call| history.is_honest(call.producer) || was_delivered())
        };
        let blocks: Vec<_> = history.blocks.iter().filter_map(travelled).collect();
        let total: u64 = blocks.iter().map(|call| call.size).sum();
        let honest: Vec<_> =
            blocks.iter().filter(|call| history.is_honest(call.producer)).collect();
        let mut nodes = BTreeMap::<NodeId, (f64, f64)>::new();
        for record in history.records {
            if let Fact::Traffic { node, received_bytes, sent_bytes } = record.fact
                && history.is_honest(node)
                && total > 0
            {
                let ratios = nodes.entry(node).or_default();
                ratios.0 += received_bytes as f64 / total as f64;
                ratios.1 += sent_bytes as f64 / total as f64;
            }
        }
        let receivers =
            || nodes.iter().filter(|(node, _)| blocks.iter().any(|call| call.producer != **node));
        let busy = history.busy_time();
        let in_envelope =
            |node| honest.iter().all(|&&call| history.way_in_envelope(call, node, &busy));
        Self {
            received: receivers().map(|(_, ratios)| ratios.0).collect(),
            sent: nodes.values().map(|ratios| ratios.1).collect(),
            producers: blocks.iter().map(|call| call.producer).collect(),
            received_in_envelope: receivers()
                .filter(|(node, _)| in_envelope(**node))
                .map(|(_, r)| r.0)
                .collect(),
            mean_block_size: honest.iter().map(|call| call.size).sum::<u64>()
                / honest.len().max(1) as u64,
        }
    }
}

pub(super) fn judge(history: &History, traffic: &Traffic) -> Finding {
    if history.worst_links(&history.busy_time()).0 > MAX_LOSS + 1e-9 {
        return Finding::not_exercised("the loss is above 20 %");
    }
    if traffic.received.spread().is_none() {
        return Finding::not_exercised("nobody counted bytes");
    }
    let judged =
        history.load_mostly_in_envelope() && traffic.mean_block_size >= MIN_MEAN_BLOCK_SIZE;
    let Some(spread) = traffic.received_in_envelope.spread().filter(|_| judged) else {
        return Finding::not_exercised("the run is outside the envelope");
    };
    let summary = format!("the median node received {:.3} times the blocks' size", spread.p50);
    if spread.p50 > MAX_RATIO {
        Finding::broken(vec![summary])
    } else if spread.p50 < 1.0 {
        Finding::not_exercised("the median node did not get the blocks")
    } else {
        Finding::held(summary)
    }
}
