//! The blocks that the host has been handed by hash.
//!
//! Such a block may come before the one that its height lists, or before any header.
//!
//! Invariants:
//! - Once a height has a rival, no other block at that height goes to the host unasked. The table cancels those,
//!   and a request by hash undoes a cancel.
//! - So a height's first rival is all that the host gets there. The node lacks the height until the host has stored a
//!   rival, and seeks the block again after each failed write.
//! - A block that this node has signed, or that the host is storing, is delivered in any case. So a rival waits for it.
//! - The host keeps every rival that it is handed. One for which there is [no room](Table::has_room_for) goes to the
//!   caller alone, and leaves no trace here.
//! - A rival whose file is lost is sought again until its height closes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::time::FIRST_BACKOFF;
use rhizome_multicast::transfer::{Assembly, Stage, Transfer};
use rhizome_multicast::transfers::Transfers;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockName, Height};

use super::Table;
use crate::config::RIVAL_PLACES;

/// The most requests that are remembered. The lowest are forgotten first.
const MAX_ASKED: usize = 4096;
const MAX_DOUBLINGS: u32 = 5;
/// Nobody else may have a lost rival, and each search for it floods the mesh.
const MAX_DOUBLINGS_IF_LOST: u32 = 8;

#[derive(Default)]
pub(super) struct Rivals {
    handed: BTreeSet<BlockName>,
    /// The bound on those.
    most: usize,
    /// Those that this node has signed. They may have no other copy, and only its own host can make one.
    own: BTreeSet<BlockName>,
    /// Those whose files are missing or wrong, each with the time of the next search and the number so far.
    lost: BTreeMap<BlockName, (Time, u32)>,
    /// The blocks that the host has asked for by hash, which may follow a rival.
    asked: BTreeSet<BlockName>,
    unstored: BTreeMap<Height, Unstored>,
}

/// A height's first block, which the host has yet to store. Its bytes are not kept, since a dead disk would
/// fill the memory.
struct Unstored {
    name: BlockName,
    /// `None` while the host is writing.
    retry_at: Option<Time>,
    retries: u32,
}

impl Rivals {
    pub fn new(recovered: &[BlockName], most: usize) -> Rivals {
        Rivals { handed: recovered.iter().copied().collect(), most, ..Rivals::default() }
    }

    pub fn record_request(&mut self, name: BlockName) {
        self.asked.insert(name);
        if self.asked.len() > MAX_ASKED {
            self.asked.pop_first();
        }
    }

    pub fn was_asked_for(&self, name: BlockName) -> bool {
        self.asked.contains(&name)
    }

    /// Takes in a block that the host is handed.
    pub fn record_handed(&mut self, name: BlockName, is_own: bool) {
        if !self.has_any(name.height) {
            self.unstored.insert(name.height, Unstored { name, retry_at: None, retries: 0 });
        } else if let Some(unstored) = self.unstored_mut(name) {
            unstored.retry_at = None;
        }
        self.handed.insert(name);
        self.own.extend(is_own.then_some(name));
    }

    /// Records whether a read has found a block's file missing or wrong.
    pub fn set_lost(&mut self, name: BlockName, is_lost: bool) {
        if is_lost && self.handed.contains(&name) {
            self.lost.entry(name).or_default();
        } else {
            self.lost.remove(&name);
        }
    }

    /// Takes in whether the host has stored a block.
    pub fn handle_stored(&mut self, now: Time, name: BlockName, stored: bool) {
        if stored {
            self.unstored.remove(&name.height);
            self.lost.remove(&name);
        } else if let Some(unstored) = self.unstored_mut(name) {
            unstored.retry_at = Some(now + unstored.backoff());
        }
    }

    /// The first rival of a height, until the host has stored any.
    pub fn unstored(&self, height: Height) -> Option<BlockName> {
        self.unstored.get(&height).map(|unstored| unstored.name)
    }

    /// Forgets the closed heights, up to the `floor`. Gives the blocks that are to be sought again.
    pub fn poll_retries(&mut self, now: Time, floor: Height) -> Vec<BlockName> {
        for names in [&mut self.handed, &mut self.own, &mut self.asked] {
            while names.first().is_some_and(|name| name.height <= floor) {
                names.pop_first();
            }
        }
        self.unstored.retain(|&height, _| height > floor);
        let mut due = Vec::new();
        for unstored in self.unstored.values_mut() {
            if unstored.retry_at.is_some_and(|at| at <= now) {
                unstored.retries += 1;
                unstored.retry_at = Some(now + unstored.backoff());
                due.push(unstored.name);
            }
        }
        self.lost.retain(|name, _| name.height > floor);
        for (&name, (at, searches)) in self.lost.iter_mut().filter(|(_, (at, _))| *at <= now) {
            *searches += 1;
            *at = now + FIRST_BACKOFF * (1 << MAX_DOUBLINGS_IF_LOST.min(*searches));
            due.push(name);
        }
        due
    }

    /// Whether the host has been handed any rival at a height.
    pub fn has_any(&self, height: Height) -> bool {
        self.any(height).is_some()
    }

    /// One of those.
    pub fn any(&self, height: Height) -> Option<BlockName> {
        at(&self.handed, height).next()
    }

    /// Whether the host has been handed another block at this one's height, and not this one.
    pub fn exclude(&self, name: BlockName) -> bool {
        self.has_any(name.height) && !self.handed.contains(&name)
    }

    fn unstored_mut(&mut self, name: BlockName) -> Option<&mut Unstored> {
        self.unstored.get_mut(&name.height).filter(|unstored| unstored.name == name)
    }
}

impl Unstored {
    fn backoff(&self) -> Duration {
        FIRST_BACKOFF * (1 << self.retries.min(MAX_DOUBLINGS))
    }
}

impl Table {
    /// Whether the host may be handed this rival.
    pub(super) fn has_room_for(&self, header: &SignedHeader) -> bool {
        let (Rivals { handed, own, most, .. }, new) = (&self.rivals, header.name());
        let takes_place = |name: &&BlockName| {
            self.listed(name.height).is_none_or(|entry| {
                if entry.is_with_host() {
                    entry.header.name() != **name
                } else {
                    self.rivals.any(name.height).is_some_and(|first| first != **name)
                }
            })
        };
        let has_place = !takes_place(&&new)
            || handed.difference(own).filter(takes_place).count() < RIVAL_PLACES;
        handed.contains(&new)
            || self.is_own(header)
            || has_place && handed.len() - own.len() < *most
    }

    /// Whether the host has stored this block as a rival, has lost its file, and has not cancelled it since. One that
    /// has become its height's own is fetched again like any other.
    pub fn is_lost_rival(&self, name: BlockName) -> bool {
        let listed = self.listed(name.height).filter(|entry| entry.header.name() == name);
        self.rivals.lost.contains_key(&name)
            && listed.is_none_or(|entry| !entry.is_delivered)
            && !self.cancelled.contains(&name)
    }

    /// Whether another block at this one's height is on its way to the host, and must get there first.
    pub fn must_wait<B: Backend>(&self, name: BlockName, transfers: &Transfers<B>) -> bool {
        let is_due = |block: &Assembly<B>| {
            block.header().name() != name
                && block.stage() != Stage::Stored
                && (block.is_own() || block.stage() == Stage::Storing)
        };
        let other = self.listed(name.height).filter(|entry| entry.header.name() != name);
        other.is_some_and(|entry| entry.unanswered > 0)
            || transfers.at(name.height).map(Transfer::block).any(is_due)
    }

    /// Whether a block is on the disk only because it is inherited.
    pub fn is_only_inherited(&self, name: BlockName) -> bool {
        let listed = self.listed(name.height).filter(|entry| entry.header.name() == name);
        let is_rival =
            self.rivals.handed.contains(&name) && self.rivals.unstored(name.height) != Some(name);
        self.inherited.get(name).is_some()
            && !is_rival
            && listed.is_none_or(|entry| !entry.is_delivered)
    }

    /// Whether the host has asked for another block at this one's height.
    pub fn has_asked_for_rival(&self, name: BlockName) -> bool {
        at(&self.rivals.asked, name.height).any(|other| other != name)
    }

    /// The rival that keeps a listed block from being delivered, until the host asks for that block by hash.
    pub fn overtaken_by(&self, name: BlockName) -> Option<BlockName> {
        self.listed(name.height).filter(|entry| !entry.is_delivered)?;
        let is_barred = self.rivals.exclude(name) && !self.rivals.was_asked_for(name);
        self.rivals.any(name.height).filter(|_| is_barred)
    }
}

fn at(names: &BTreeSet<BlockName>, height: Height) -> impl Iterator<Item = BlockName> {
    let above = names.range(BlockName { height, hash: [0; 32].into() }..);
    above.copied().take_while(move |name| name.height == height)
}
