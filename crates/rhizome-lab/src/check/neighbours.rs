//! For one block a node exchanges pieces with at most 12 peers, replacements after a fault aside.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use super::finding;
use super::history::{History, SECOND};
use crate::plan::{MAX_PEERS, NodeId};
use crate::record::{Fact, Hash, Record};
use crate::report::Finding;

/// How long after a publish a peer may be replaced while that block is still being passed round.
const BLOCK_LIFE: u64 = 6 * SECOND;
/// How long before its end a link may have stopped working: its timeout, and a round trip.
const TIME_TO_DIE: u64 = 2 * SECOND;

/// One node's peers for one height, by block, and by when each had begun. Pieces of an unknown block
/// are under `None`.
type Peers = BTreeMap<Option<Hash>, BTreeMap<NodeId, u64>>;

/// A link that died of a disturbance outside the envelope, or that a hostile peer let die.
struct Outage {
    peer: NodeId,
    /// A moment, or as long as the outage left the node without any neighbour.
    when: RangeInclusive<u64>,
    /// The disturbance was the node's own, and not only its peer's.
    is_own: bool,
}

/// Each node's outages.
struct Outages(BTreeMap<NodeId, Vec<Outage>>);

impl Outages {
    fn new(history: &History) -> Self {
        let mut outages = BTreeMap::<_, Vec<_>>::new();
        for &Record { at_us, ref fact } in history.records {
            if let &Fact::LinkDied { node, peer, alone_us } = fact
                && let before = (at_us.saturating_sub(TIME_TO_DIE)..at_us)
                && (history.is_hostile(peer) || history.is_disturbed(node, peer, &before))
            {
                let (when, is_own) =
                    (at_us..=at_us + alone_us, history.is_disturbed(node, node, &before));
                outages.entry(node).or_default().push(Outage { peer, when, is_own });
            }
        }
        Self(outages)
    }

    /// A node's outages during a time.
    fn of(&self, node: NodeId, during: Range<u64>) -> impl Iterator<Item = &Outage> {
        let outages = self.0.get(&node).into_iter().flatten();
        outages.filter(move |Outage { when, .. }| {
            *when.start() <= during.end && *when.end() >= during.start
        })
    }
}

pub(super) fn judge(history: &History) -> Finding {
    let mut exchanges = BTreeMap::<(NodeId, u64), Peers>::new();
    // A few witnesses can show an excess, but only a view of the whole wire shows that there was
    // none.
    let mut watched = BTreeSet::new();
    let (mut most, mut excesses) = (0, BTreeMap::new());
    let outages = Outages::new(history);
    for record in history.records {
        let (node, height, hash, peers) = match &record.fact {
            Fact::Exchanged { node, height, hash, peers } => (*node, *height, *hash, &peers[..]),
            Fact::PiecesReceived { witness, from, height, .. } => {
                (*from, *height, None, std::slice::from_ref(witness))
            }
            _ => continue,
        };
        let known = exchanges.entry((node, height)).or_default();
        let of_block = known.entry(hash).or_default();
        let before = of_block.len();
        for &peer in peers {
            of_block.entry(peer).or_insert(record.at_us);
        }
        let is_news = of_block.len() > before;
        let counts =
            is_news.then(|| count_sound(history, &outages, node, height, known, record.at_us));
        let Some((count, honest)) = counts.flatten() else { continue };
        if matches!(record.fact, Fact::Exchanged { .. }) {
            watched.insert((node, height));
        }
        most = most.max(count);
        if count > MAX_PEERS {
            let most = excesses.entry((node, height)).or_insert((count, honest));
            *most = (count.max(most.0), honest.max(most.1));
        }
    }
    // Those among honest peers alone come first, since a summary shows only one.
    let mut excesses = Vec::from_iter(excesses);
    excesses.sort_by_key(|&(_, (_, honest))| honest <= MAX_PEERS);
    let breaches = excesses.into_iter().map(|((node, height), (count, honest))| {
        let whom = if honest > MAX_PEERS { "" } else { ", hostile ones included" };
        format!("node {node} exchanged pieces of block {height} with {count} peers{whom}")
    });
    finding(
        watched.len(),
        breaches.collect(),
        format!("at most {most} peers a block"),
        "nobody saw all of a node's pieces",
    )
}

/// How many of an honest node's peers for a block no fault has touched by a time, and how many of
/// those are honest. There is no count if the node was away itself, or if a partition took any of those peers from it.
fn count_sound(
    history: &History,
    outages: &Outages,
    id: NodeId,
    height: u64,
    peers: &Peers,
    at: u64,
) -> Option<(usize, usize)> {
    let published = history.blocks.get(&height)?.first().at;
    let node = history.nodes.get(&id).filter(|_| history.is_honest(id))?;
    let since = published..at;
    let life_ends = node.delivered(height, 0).unwrap_or(at).max(published + BLOCK_LIFE).min(at);
    let mut all_peers = peers.values().flat_map(BTreeMap::keys);
    let is_parted = all_peers.any(|&peer| history.kept_apart(id, peer, &(published..life_ends)));
    if !node.runs(&since) || is_parted {
        return None;
    }
    let lost = BTreeSet::from_iter(outages.of(id, since.clone()).map(|outage| outage.peer));
    let is_sound = |&(&peer, &began): &(&NodeId, &u64)| {
        let replaces = outages.of(peer, published..began).any(|outage| outage.is_own);
        node.cut_offs.get(&peer).is_none_or(|&cut_off| cut_off > at)
            && history.runs(peer, &since)
            && !lost.contains(&peer)
            && !replaces
    };
    // Where a height has two blocks, pieces of an unknown one count towards both.
    let sound = |hash| peers.get(hash).into_iter().flatten().filter(is_sound).map(|(peer, _)| peer);
    let sets = peers.keys().map(|hash| BTreeSet::from_iter(sound(hash).chain(sound(&None))));
    let honest =
        |set: BTreeSet<&NodeId>| set.iter().filter(|&&&peer| !history.is_hostile(peer)).count();
    Some((sets.clone().map(|set| set.len()).max()?, sets.map(honest).max()?))
}
