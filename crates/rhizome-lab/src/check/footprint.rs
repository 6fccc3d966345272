//! At the target load a node averages under a quarter of a core and stays under 512 MiB of memory
//! and 2 GiB of disk. Under attack or while catching up it may take one core and 1 GiB.

use std::collections::{BTreeMap, BTreeSet};

use super::history::{History, MAX_BLOCK_SIZE};
use super::{finding, spread};
use crate::plan::{NodeId, Role};
use crate::record::Fact;
use crate::report::{Finding, Spread};

/// Cores and MiB of memory.
const AT_EASE: (f64, f64) = (0.25, 512.0);
const UNDER_STRAIN: (f64, f64) = (1.0, 1024.0);
const MAX_DISK_MIB: f64 = 2048.0;
const TARGET_INTERVAL_MS: f64 = 2_000.0;

/// What each honest node used.
pub(super) struct Usage(BTreeMap<NodeId, Used>);

#[derive(Default)]
struct Used {
    cpu_ms: f64,
    delivered_bytes: u64,
    rss_mib: Option<f64>,
    disk_mib: f64,
}

impl Usage {
    pub(super) fn new(history: &History) -> Self {
        let mut nodes = BTreeMap::<NodeId, Used>::new();
        for record in history.records {
            if let Fact::Usage { node, cpu_ms, rss_mib, disk_mib } = record.fact
                && history.is_honest(node)
            {
                let used = nodes.entry(node).or_default();
                used.cpu_ms += cpu_ms;
                used.rss_mib = used.rss_mib.into_iter().chain(rss_mib).reduce(f64::max);
                used.disk_mib = used.disk_mib.max(disk_mib.unwrap_or(0.0));
            }
        }
        for (node, used) in &mut nodes {
            let has = |height| history.nodes.get(node).and_then(|node| node.delivered(height, 0));
            let delivered = history.blocks.iter().filter(|(height, _)| has(**height).is_some());
            used.delivered_bytes = delivered.map(|(_, block)| block.first().size).sum();
        }
        Self(nodes)
    }

    pub(super) fn cpu_ms_per_block(&self, history: &History) -> Option<Spread> {
        spread(self.0.values().map(|used| used.cpu_ms / history.blocks.len().max(1) as f64))
    }

    /// The CPU time that a node needs for a block: what it used for so many bytes over the run, but no
    /// more than the footprint allows for a block. Otherwise waste would excuse itself.
    pub(super) fn cpu_ms_for(&self, node: NodeId, size: u64) -> f64 {
        let allowed =
            AT_EASE.0 * TARGET_INTERVAL_MS * (size as f64 / MAX_BLOCK_SIZE as f64).max(1.0);
        let used = self.0.get(&node).filter(|used| used.delivered_bytes > 0);
        used.map_or(allowed, |used| {
            allowed.min(used.cpu_ms * size as f64 / used.delivered_bytes as f64)
        })
    }

    pub(super) fn rss_mib(&self) -> Option<Spread> {
        spread(self.0.values().filter_map(|used| used.rss_mib))
    }
}

pub(super) fn judge(history: &History, usage: &Usage) -> Finding {
    let busy = history.busy_time();
    let (has_faults, attacked) = (history.has_faults(&busy), attacked(history));
    let blocks: Vec<_> = history.honest_calls().map(|calls| calls[0]).collect();
    // A run may end as soon as its last block has arrived, before that block's 2 s are over.
    let span_ms = (busy.end.saturating_sub(busy.start) as f64 / 1e3)
        .max(blocks.len() as f64 * TARGET_INTERVAL_MS);
    let mut breaches = Vec::new();
    let (mut judged, mut most_cores) = (0, 0.0_f64);
    let steady = history.load_mostly_in_envelope() && !blocks.is_empty();
    for (&node, used) in usage.0.iter().filter(|_| steady) {
        if !blocks.iter().all(|&call| history.way_in_envelope(call, node, &busy)) {
            continue;
        }
        let is_strained = has_faults || attacked.contains(&node);
        let (max_cores, max_rss_mib) = if is_strained { UNDER_STRAIN } else { AT_EASE };
        let cores = used.cpu_ms / span_ms;
        (judged, most_cores) = (judged + 1, most_cores.max(cores));
        let uses = [
            (cores, max_cores, "cores"),
            (used.rss_mib.unwrap_or(0.0), max_rss_mib, "MiB of memory"),
            (used.disk_mib, MAX_DISK_MIB, "MiB of disk"),
        ];
        let excesses = uses.into_iter().filter(|(used, limit, _)| used >= limit);
        breaches
            .extend(excesses.map(|(used, _, unit)| format!("node {node} used {used:.2} {unit}")));
    }
    finding(
        judged,
        breaches,
        format!("the busiest node used {most_cores:.2} cores"),
        "not measured at the target load",
    )
}

/// The nodes that a hostile node aimed at or dealt with. What a hostile producer signs reaches all.
fn attacked(history: &History) -> BTreeSet<NodeId> {
    let mut attacked = BTreeSet::new();
    for record in history.records {
        match &record.fact {
            &Fact::Published { node, .. } | &Fact::DudAnnounced { witness: node, .. }
                if history.is_hostile(node) =>
            {
                return history.nodes.keys().copied().collect();
            }
            Fact::Node { role: Role::Hostile { target, .. }, .. } => attacked.extend(target),
            &Fact::BadPiecesSent { witness: peer, to: node, .. }
            | &Fact::PiecesReceived { witness: peer, from: node, .. }
            | &Fact::CutOff { node, peer, .. } => {
                attacked.extend(history.is_hostile(peer).then_some(node));
            }
            Fact::Exchanged { node, peers, .. } | Fact::Neighbours { node, peers } => {
                attacked.extend(peers.iter().any(|&peer| history.is_hostile(peer)).then_some(node));
            }
            _ => {}
        }
    }
    attacked
}
