//! Fetches one node's blocks and reads its peers and counters, at low priority.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use super::follow::Follower;
use crate::lock;
use crate::plan::NodeId;
use crate::record::{Answer, Fact, Hash};

const NICENESS: i32 = 10;
const NAP: Duration = Duration::from_millis(25);
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const FETCH_RETRY: Duration = Duration::from_millis(500);
const RELAY_COUNTERS: [&str; 2] =
    ["rhizome_pieces_relayed_total", "rhizome_pieces_mixed_before_decode_total"];

/// What has been written down already.
#[derive(Default)]
pub(super) struct Seen {
    neighbours: Vec<NodeId>,
    cut_off: BTreeSet<(NodeId, u32)>,
    relayed: [u64; 2],
}

pub(super) fn run(follower: &Follower) {
    // On Linux this lowers one thread only. Elsewhere, or if it fails, the fetches disturb a little
    // more.
    #[cfg(target_os = "linux")]
    rustix::process::nice(NICENESS).ok();
    let mut next_look = Instant::now();
    while !follower.shared.is_finished() {
        let now = Instant::now();
        if now >= next_look {
            look_round(follower);
            next_look = now + LOOK_INTERVAL;
        }
        fetch_disputed(follower, now);
        let due = lock(&follower.fetches).iter().map(|(&height, &due)| (due, height)).min();
        match due.filter(|(due, _)| *due <= now) {
            Some((_, height)) => fetch(follower, height),
            None => thread::sleep(NAP),
        }
    }
}

/// Asks for one block by hash, if one is due.
fn fetch_disputed(follower: &Follower, now: Instant) {
    let is_due =
        |(&block, due): (_, &Option<Instant>)| due.filter(|&at| at <= now).and(Some(block));
    let Some((height, hash)) = lock(&follower.disputed).iter().find_map(is_due) else { return };
    let asked = Instant::now();
    if let Some((answer, took)) = follower.api.fetch(height, Some(hash)) {
        let (node, took_us) = (follower.node, took.as_micros() as u64);
        follower.shared.note_at(asked, Fact::FetchedByHash { node, height, hash, took_us, answer });
    }
    lock(&follower.disputed).insert((height, hash), None);
}

pub(super) fn fetch(follower: &Follower, height: u64) {
    let asked = Instant::now();
    let answer = follower.api.fetch(height, None);
    if let Some((answer, took)) = answer {
        let fact =
            Fact::Fetched { node: follower.node, height, took_us: took.as_micros() as u64, answer };
        follower.shared.note_at(asked, fact);
    }
    let mut fetches = lock(&follower.fetches);
    match answer {
        Some((Answer::Bytes(_) | Answer::Error(..500), _)) => fetches.remove(&height),
        _ => fetches.insert(height, Instant::now() + FETCH_RETRY),
    };
}

/// Writes down what has changed in the node's peers and counters.
pub(super) fn look_round(follower: &Follower) {
    let Follower { shared, node, api, .. } = follower;
    let node = *node;
    let mut seen = lock(&follower.seen);
    if let Some(peers) = api.peers() {
        let id = |key: &Hash| shared.ids.get(&key.0.into()).copied();
        let mut neighbours: Vec<_> =
            peers.neighbours.iter().filter_map(|peer| id(&peer.key)).collect();
        neighbours.sort_unstable();
        if neighbours != seen.neighbours {
            shared.note(Fact::Neighbours { node, peers: neighbours.clone() });
            seen.neighbours = neighbours;
        }
        let cut_off: BTreeSet<_> = peers
            .cut_off
            .iter()
            .filter_map(|peer| Some((id(&peer.key)?, peer.bad_pieces)))
            .collect();
        for &(peer, bad_pieces) in cut_off.difference(&seen.cut_off) {
            shared.note(Fact::CutOff { node, peer, bad_pieces });
        }
        seen.cut_off = cut_off;
    }
    if let Some(totals) = api.counters(RELAY_COUNTERS).filter(|totals| *totals != seen.relayed) {
        // Counters start again with the process.
        let before = if totals[0] < seen.relayed[0] { [0; 2] } else { seen.relayed };
        let [pieces, mixed_before_decode] =
            [0, 1].map(|index| totals[index].saturating_sub(before[index]));
        shared.note(Fact::Relayed { node, pieces, mixed_before_decode });
        seen.relayed = totals;
    }
}
