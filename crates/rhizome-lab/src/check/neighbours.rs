//! For one block a node exchanges pieces with at most 12 peers, replacements after a fault aside.

use std::collections::{BTreeMap, BTreeSet};

use super::finding;
use super::history::{History, SECOND};
use crate::plan::{MAX_PEERS, NodeId};
use crate::record::{Fact, Hash};
use crate::report::Finding;

/// How long after a publish a peer may be replaced while that block is still being passed round.
const BLOCK_LIFE: u64 = 6 * SECOND;

/// One node's peers for one height, by block. Pieces of an unknown block are under `None`.
type Peers = BTreeMap<Option<Hash>, BTreeSet<NodeId>>;

pub(super) fn judge(history: &History) -> Finding {
    let mut exchanges = BTreeMap::<(NodeId, u64), Peers>::new();
    // A few witnesses can show an excess, but only a view of the whole wire shows that there was
    // none.
    let mut watched = BTreeSet::new();
    let (mut most, mut excesses) = (0, BTreeMap::new());
    for record in history.records {
        let (node, height, hash, peers) = match &record.fact {
            Fact::Exchanged { node, height, hash, peers } => (*node, *height, *hash, &peers[..]),
            Fact::PiecesReceived { witness, from, height, .. } => {
                (*from, *height, None, std::slice::from_ref(witness))
            }
            _ => continue,
        };
        let known = exchanges.entry((node, height)).or_default();
        let before = known.get(&hash).map_or(0, BTreeSet::len);
        known.entry(hash).or_default().extend(peers);
        let is_news = known[&hash].len() > before;
        let count = is_news.then(|| count_sound(history, node, height, known, record.at_us));
        let Some(count) = count.flatten() else { continue };
        if matches!(record.fact, Fact::Exchanged { .. }) {
            watched.insert((node, height));
        }
        most = most.max(count);
        if count > MAX_PEERS {
            excesses.insert((node, height), count);
        }
    }
    let breaches = excesses.into_iter().map(|((node, height), count)| {
        format!("node {node} exchanged pieces of block {height} with {count} peers")
    });
    finding(
        watched.len(),
        breaches.collect(),
        format!("at most {most} peers a block"),
        "nobody saw all of a node's pieces",
    )
}

/// How many of an honest node's peers for a block no fault has touched by a time. There is no count
/// if the node was away itself, or if a partition may have given it new neighbours.
fn count_sound(
    history: &History,
    id: NodeId,
    height: u64,
    peers: &Peers,
    at: u64,
) -> Option<usize> {
    let published = history.blocks.get(&height)?.first().at;
    let node = history.nodes.get(&id).filter(|_| history.is_honest(id))?;
    let since = published..at;
    let life_ends = node.delivered(height, 0).unwrap_or(at).max(published + BLOCK_LIFE).min(at);
    let mut cuts = history.partitions.iter().map(|(cut, _)| cut);
    if !node.runs(&since) || cuts.any(|cut| cut.start <= life_ends && cut.end > published) {
        return None;
    }
    // Where a height has two blocks, pieces of an unknown one count towards both.
    let unknown = peers.get(&None).cloned().unwrap_or_default();
    let is_sound = |peer: &&NodeId| !history.is_hostile(**peer) && history.runs(**peer, &since);
    peers.values().map(|peers| peers.union(&unknown).filter(is_sound).count()).max()
}
