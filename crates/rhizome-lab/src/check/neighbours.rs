//! For one block a node exchanges pieces with at most 12 peers, replacements after a fault aside.

use std::collections::{BTreeMap, BTreeSet};

use super::finding;
use super::history::{History, SECOND};
use crate::plan::NodeId;
use crate::record::{Fact, Hash};
use crate::report::Finding;

const MAX_PEERS: usize = 12;
/// How long after a publish a peer may be replaced while that block is still being passed round.
const BLOCK_LIFE: u64 = 6 * SECOND;

pub(super) fn judge(history: &History) -> Finding {
    let mut exchanges = BTreeMap::<(NodeId, u64), BTreeMap<Option<Hash>, BTreeSet<NodeId>>>::new();
    // A few witnesses can show an excess, but only a view of the whole wire shows that there was
    // none.
    let mut watched = BTreeSet::new();
    for record in history.records {
        match &record.fact {
            Fact::Exchanged { node, height, hash, peers } => {
                watched.insert((*node, *height));
                exchanges
                    .entry((*node, *height))
                    .or_default()
                    .entry(*hash)
                    .or_default()
                    .extend(peers);
            }
            &Fact::PiecesReceived { witness, from, height, .. } => {
                exchanges
                    .entry((from, height))
                    .or_default()
                    .entry(None)
                    .or_default()
                    .insert(witness);
            }
            _ => {}
        }
    }
    let mut breaches = Vec::new();
    let (mut judged, mut most) = (0, 0);
    for (&(node, height), by_block) in
        exchanges.iter().filter(|((node, _), _)| history.is_honest(*node))
    {
        let Some(published) = history.blocks.get(&height).map(|block| block.first().at) else {
            continue;
        };
        // Whoever is away at any time after the publish may come back to fetch the block from new
        // neighbours.
        let since = published..history.end;
        // So may a partition give new neighbours to a node that is still trying to get it.
        let got = history.nodes.get(&node).and_then(|node| node.delivered(height, 0));
        let life = published..got.unwrap_or(history.end).max(published + BLOCK_LIFE);
        let cut =
            history.partitions.iter().any(|(cut, _)| cut.start <= life.end && cut.end > life.start);
        if cut || !history.runs(node, &since) {
            continue;
        }
        // Where a height has two blocks, pieces of an unknown one count towards both.
        let unknown = by_block.get(&None).cloned().unwrap_or_default();
        let is_sound = |peer: &&NodeId| !history.is_hostile(**peer) && history.runs(**peer, &since);
        let counts = by_block.values().map(|peers| peers.union(&unknown).filter(is_sound).count());
        let sound = counts.max().unwrap_or(0);
        judged += usize::from(watched.contains(&(node, height)));
        most = most.max(sound);
        if sound > MAX_PEERS {
            breaches
                .push(format!("node {node} exchanged pieces of block {height} with {sound} peers"));
        }
    }
    finding(
        judged,
        breaches,
        format!("at most {most} peers a block"),
        "nobody saw all of a node's pieces",
    )
}
