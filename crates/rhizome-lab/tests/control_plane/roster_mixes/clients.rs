//! The calls that clients make, and the check of each answer against all that any client has been told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rhizome_lab::sim::Hollow;
use rhizome_mesh::{Backend, BlockHash, BlockName, Height, Time};
use rhizome_node::PublishError;

use super::drafts::Edition;
use super::kind::{Kind, Nodes, one};
use super::story::Story;
use super::{Breach, Judged, Seen};
use crate::net::{Put, bytes};

/// A ready node has what was confirmed this long ago, and all that was before its start or its last long pause.
pub const READY_LAGS: Duration = Duration::from_secs(5);
/// That holds for so many of the newest heights that have blocks, or for its whole window.
pub const READY_WINDOW: usize = 64;
/// As in a real node, a request for an absent block polls again each second, and ends after three.
const POLL_AGAIN_AFTER: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// A `PUT` waits this long for the node's own disk.
const SYNCED_WITHIN: Duration = Duration::from_secs(10);
pub const BLOCK_SIZE: usize = 1000;

pub struct Confirmed {
    pub hash: BlockHash,
    pub at: Time,
    /// The nodes that have given a 201 for it, and still have that disk.
    pub told_by: Nodes,
}

/// A `GET` that waits for other members' word.
struct Get {
    height: u64,
    since: Time,
    polled_at: Time,
}

/// The client of one process.
#[derive(Default)]
pub struct Client {
    /// When the process started, or came out of a long pause.
    pub awake_since: Time,
    /// The blocks that it has put, until they are on the node's disk.
    signing: BTreeMap<u64, BlockHash>,
    put_at: Time,
    /// The blocks that wait for their 201.
    confirming: BTreeMap<u64, BlockHash>,
    get: Option<Get>,
    /// The last position that it gave the node.
    pub position: Option<u64>,
    pub cancelled: BTreeSet<BlockName>,
    /// When the files of each height vanished under this process.
    pub lost_at: BTreeMap<u64, Time>,
}

impl Client {
    pub fn new(now: Time) -> Client {
        Client { awake_since: now, ..Client::default() }
    }

    pub fn is_putting(&self) -> bool {
        !self.signing.is_empty() || !self.confirming.is_empty()
    }
}

impl Story {
    /// The highest height that has been signed or closed.
    pub fn top(&self) -> u64 {
        let signed = self.net.signed.iter().map(|header| header.height().0);
        let signing = self.clients.iter().flat_map(|client| client.signing.keys().copied());
        signed.chain(signing).fold(self.refounded_above, u64::max)
    }

    /// The running nodes whose own rosters let them sign a height. A producer waits for a refounding.
    pub fn producers_of(&self, height: u64) -> Vec<usize> {
        let genesis = self.last().draft.genesis.filter(|genesis| genesis.epoch > 0);
        let may = |&node: &usize| {
            let file = self.file(node);
            file.may_produce(&self.cast, node, height)
                && (genesis.is_none() || file.draft.genesis == genesis)
        };
        self.running().into_iter().filter(may).collect()
    }

    /// Puts a block at some producer: mostly at the next height as far as that node knows, or else at a recent one.
    pub fn put_any(&mut self) {
        let Some(node) = one(&mut self.dice, self.producers.iter().copied()) else { return };
        let (top, disk) = (self.top(), &self.net.nodes[node].disk);
        let own = disk.delivered.keys().next_back().map_or(disk.floor, |&height| height);
        let skipped = if self.cast.kind.is_sole() { self.dice.random_range(0..3) } else { 0 };
        let height = match self.dice.random_range(0..10) {
            0..4 => top + 1 + skipped,
            4..7 => own + 1 + skipped,
            _ => top.saturating_sub(self.dice.random_range(0..3)).max(1),
        };
        if self.producers_of(height).contains(&node) {
            self.put(node, height);
        }
    }

    /// Puts new bytes at a height. If the node has a block there, the client puts that one again.
    pub fn put(&mut self, node: usize, height: u64) {
        self.put_sized(node, height, BLOCK_SIZE);
    }

    pub fn put_sized(&mut self, node: usize, height: u64, size: usize) {
        if let Some(block) = self.net.nodes[node].disk.blocks.get(&height) {
            if self.is_wide() {
                return self.put_again(node, block.name());
            }
            self.clients[node].signing.insert(height, block.header.hash());
            return self.log(format_args!("{node} is given {height} again"));
        }
        let block = bytes(height, size, self.dice.random());
        let (hash, result) =
            (<Hollow>::hash(&block), self.net.publish(node, height, block.clone()));
        self.log(format_args!("{node} is given {height}, {:.6}: {result:?}", hash.to_string()));
        if result.is_ok() {
            self.clients[node].signing.insert(height, hash);
            self.clients[node].put_at = self.net.now;
            self.offered.insert(BlockName { height: Height(height), hash }, (node, block));
        }
        self.tally.add(Seen::PutsAtConfirmedHeights, self.confirmed.contains_key(&height));
    }

    /// Puts bytes that some node has taken before.
    pub fn put_again(&mut self, node: usize, name: BlockName) {
        let put = self.net.publish_again(node, name, self.offered[&name].1.clone());
        self.log(format_args!("{node} is given {} again: {put:?}", name.height.0));
        match put {
            Put::Taken => {
                self.clients[node].signing.insert(name.height.0, name.hash);
                self.clients[node].put_at = self.net.now;
            }
            Put::Appealed => {
                _ = self.clients[node].confirming.entry(name.height.0).or_insert(name.hash)
            }
            Put::Later => {}
            Put::Conflict | Put::TooOld => {
                self.note(self.check_refusal(
                    node,
                    name,
                    &format!("{put:?} at once"),
                    (false, matches!(put, Put::TooOld)),
                ));
            }
        }
    }

    /// Asks a node for a block, unless its client is waiting for one. Half of the time that is a confirmed block.
    pub fn get_any(&mut self, node: usize) {
        let delivered = &self.net.nodes[node].disk.delivered;
        let lacking = self.confirmed.keys().rev().find(|height| !delivered.contains_key(height));
        let height = match lacking {
            Some(&height) if self.dice.random() => height,
            _ => {
                let from = (self.top() + 1).saturating_sub(self.dice.random_range(0..6)).max(1);
                (from..).find(|height| !delivered.contains_key(height)).expect("a free height")
            }
        };
        self.get(node, height);
    }

    pub fn get(&mut self, node: usize, height: u64) {
        if self.clients[node].get.is_none() && self.net.get(node, height) == "404" {
            let now = self.net.now;
            self.net.mesh(node).poll_members(now);
            self.clients[node].get = Some(Get { height, since: now, polled_at: now });
            self.tally.add(Seen::ConfirmedBlocksSought, self.confirmed.contains_key(&height));
        }
    }

    /// Takes the answers that a running node has for its client, and judges them.
    pub fn serve(&mut self, node: usize) {
        self.follow_puts(node);
        if self.cast.kind == Kind::Third {
            return self.clients[node].get = None;
        }
        let check_readiness = if self.is_wide() {
            Story::check_readiness_by_the_word
        } else {
            Story::check_readiness
        };
        for check in [Story::follow_get, check_readiness, Story::check_gaps] {
            let judged = check(self, node);
            self.note(judged);
        }
    }

    /// Ends the `PUT`s whose bytes a real store has refused, or has not got in time.
    fn end_unsaved_puts(&mut self, node: usize) {
        let Some(store) = &mut self.net.nodes[node].store else { return };
        for height in std::mem::take(&mut store.conflicts) {
            if let Some(hash) = self.clients[node].signing.remove(&height.0) {
                self.note(self.check_refusal(
                    node,
                    BlockName { height, hash },
                    "overtaken",
                    (false, false),
                ));
            }
        }
        if self.net.now - self.clients[node].put_at > SYNCED_WITHIN {
            self.clients[node].signing.clear();
        }
    }

    fn follow_puts(&mut self, node: usize) {
        for ended in std::mem::take(&mut self.net.nodes[node].confirmations) {
            let height = ended.height.0;
            let hash = ended.hash;
            if self.clients[node].confirming.remove(&height).is_none() {
                continue;
            }
            self.log(format_args!("{node} answers for {height}: {:?}", ended.result()));
            if ended.result().is_ok() {
                self.tally.add(Seen::Confirmed, !self.confirmed.contains_key(&height));
                let first = self.confirmed.entry(height).or_insert(Confirmed {
                    hash,
                    at: self.net.now,
                    told_by: Nodes::new(),
                });
                first.told_by.insert(node);
                let is_same = first.hash == hash;
                self.note(Breach::TwoConfirmed.unless(is_same, || format!("{node} at {height}")));
            } else if let Err(PublishError::Conflict { .. } | PublishError::TooOld) = ended.result()
            {
                let name = BlockName { height: ended.height, hash };
                self.note(self.check_refusal(
                    node,
                    name,
                    &format!("{ended:?}"),
                    (ended.is_ruled_out, ended.rival.is_none()),
                ));
            }
        }
        for (height, hash) in self.clients[node].signing.clone() {
            let (name, disk) =
                (BlockName { height: Height(height), hash }, &self.net.nodes[node].disk);
            let stored = disk.blocks.get(&height).map(|block| &block.header);
            let signed = disk.unfinished.get(&height).map(|(header, _)| header);
            let Some(on_disk) = stored.or(signed).map(|header| header.name()) else {
                if height <= disk.floor {
                    self.clients[node].signing.remove(&height);
                }
                continue;
            };
            self.clients[node].signing.remove(&height);
            let known = self.net.mesh(node).header(name.height).map(|header| header.name());
            if on_disk == name && known == Some(name) {
                self.clients[node].confirming.entry(height).or_insert(hash);
                self.net.begin_confirming(node, height);
            }
        }
        self.end_unsaved_puts(node);
    }

    fn follow_get(&mut self, node: usize) -> Judged {
        let Some(mut get) = self.clients[node].get.take() else { return Ok(()) };
        let (now, height) = (self.net.now, get.height);
        if self.net.get(node, height) != "404" {
            return Ok(());
        }
        if self.net.mesh(node).is_absent(Height(height), get.since).is_ok() {
            self.tally.add(Seen::Denials, true);
            let is_true = self.confirmed.get(&height).is_none_or(|block| block.at > get.since);
            return Breach::FalseDenial.unless(is_true, || format!("{node} at {height}"));
        }
        if now - get.polled_at >= POLL_AGAIN_AFTER {
            self.net.mesh(node).poll_members(now);
            get.polled_at = now;
        }
        self.clients[node].get = (now - get.since < ANSWER_WITHIN).then_some(get);
        Ok(())
    }

    /// A node need not have a block that a roster disowns, or at a height that has been pruned or refounded.
    fn check_readiness(&mut self, node: usize) -> Judged {
        let (now, awake_since) = (self.net.now, self.clients[node].awake_since);
        let delivered = &self.net.nodes[node].disk.delivered;
        let closed = self.highest_floor.max(self.refounded_above);
        let mut owed = self.confirmed.range(closed + 1..).rev().filter(|(height, block)| {
            !delivered.contains_key(height)
                && (block.at < awake_since || now - block.at > READY_LAGS)
        });
        // The disk records that a height is pruned a moment after the mesh has decided it.
        let meshes = self.cast.honest().filter_map(|other| self.net.nodes[other].mesh.as_ref());
        let is_pruned = |height| meshes.clone().any(|mesh| mesh.is_closed(Height(height)));
        let Some((&height, _)) =
            owed.find(|&(&height, _)| !is_pruned(height) && !self.is_disowned(height))
        else {
            return Ok(());
        };
        let signed = self.net.signed.iter().map(|header| header.height().0);
        let later = BTreeSet::from_iter(signed.filter(|&other| other > height)).len();
        self.tally.add(Seen::LooksAtStaleNodes, true);
        let window = READY_WINDOW.min(self.net.nodes[node].config.retain_blocks);
        Breach::FalseReady.unless(later >= window || !self.net.is_ready(node), || {
            let answer = self.net.get(node, height);
            format!("{node} lacks {height}, with {later} later of {window}, and would say {answer}")
        })
    }

    /// The watermark passes no confirmed block in silence, and gives up on no height that the window still holds.
    fn check_gaps(&mut self, node: usize) -> Judged {
        let this = &self.net.nodes[node];
        let is_told =
            |height| this.disk.delivered.contains_key(&height) || this.disk.is_gap(height);
        let mut passed = self.confirmed.range(..=this.disk.floor).map(|(&height, _)| height);
        let silent = passed.find(|&height| !is_told(height));
        Breach::SilentGap.unless(silent.is_none(), || format!("{node} at {silent:?}"))?;

        self.highest_floor = self.highest_floor.max(this.disk.floor);
        let Some(&(from, to)) = this.disk.gaps.last() else { return Ok(()) };
        let closed = self.top().saturating_sub(this.config.retain_blocks as u64);
        let is_true = to <= closed.max(self.refounded_above)
            || self.has_left_window(node, to)
            || self.is_disowned(to);
        Breach::FalseGap.unless(is_true, || format!("{node} from {from} to {to}"))
    }

    /// Whether some roster refuses a block that was signed at this height.
    pub fn is_disowned(&self, height: u64) -> bool {
        let signed = self.net.signed.iter().filter(|header| header.height().0 == height);
        let mut signers = signed.map(|header| self.cast.node(&header.fields().producer));
        signers.any(|node| {
            let allows = |edition: &Edition| edition.may_produce(&self.cast, node, height);
            let mut since_allowed = self.editions.iter().skip_while(|edition| !allows(edition));
            !allows(self.last()) || !since_allowed.all(allows)
        })
    }
}
