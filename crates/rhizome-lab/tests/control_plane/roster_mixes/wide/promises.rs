//! What is promised for each block. These checks go by the settings, the disks and the clients' answers, and never by
//! what a mesh believes. While the faults stay within their bounds:
//!
//! 1. A sound witness in office has the very bytes of each confirmed block of the window. After a change of its
//!    disk, a witness has them all before it says "healthy".
//! 2. Those bytes get no 409, nor a 410 where they had their 201. No bytes get either at a height that was never in dispute.
//! 3. A producer prunes no block that it has accepted until a quorum has stored it, and no node prunes within its window.
//! 4. A ready node has delivered each of the newest confirmed blocks and has its file, unless its own client has waived
//!    the block, or it has delivered another at that height.
//!
//! *The window* is the newest `retain_blocks` signed heights, by the lowest setting that any node has.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IteratorRandom;
use rhizome_mesh::{BlockName, Height, Time};

use crate::roster_mixes::clients::{READY_LAGS, READY_WINDOW};
use crate::roster_mixes::kind::{Nodes, Weights};
use crate::roster_mixes::story::Story;
use crate::roster_mixes::{Breach, Judged, Seen};

#[derive(Default)]
pub struct Owed {
    /// The heights of the first so many signed headers.
    heights: BTreeSet<u64>,
    headers: usize,
    /// For each node, the highest height that has ever been below its window.
    edges: Vec<u64>,
    /// For each node, the last epoch in which it was seen in office.
    served: Vec<Option<u64>>,
    /// The newest epoch in which a quorum has been in office. The witnesses of earlier ones may be gone.
    settled: u64,
    /// The confirmed heights that a refounding may have lost.
    forfeited: BTreeSet<u64>,
}

impl Owed {
    pub fn new(nodes: usize) -> Owed {
        Owed { edges: vec![0; nodes], served: vec![None; nodes], ..Owed::default() }
    }

    /// The lowest height of the window.
    fn lowest(&self) -> u64 {
        self.edges.iter().max().map_or(1, |edge| edge + 1)
    }

    /// The height just below the newest so many.
    fn below_newest(&self, count: usize) -> u64 {
        self.heights.iter().nth_back(count - 1).map_or(0, |oldest| oldest - 1)
    }
}

impl Story {
    /// Moves the windows past what has been signed since the last call.
    pub fn follow_windows(&mut self) {
        let owed = &mut self.wide.owed;
        owed.heights.extend(self.net.signed[owed.headers..].iter().map(|header| header.height().0));
        owed.headers = self.net.signed.len();
        for node in self.cast.honest() {
            let edge = owed.below_newest(self.net.nodes[node].config.retain_blocks);
            owed.edges[node] = owed.edges[node].max(edge);
        }
    }

    /// Whether a height has ever been below a node's window, which may have grown since.
    pub fn has_left_window(&self, node: usize, height: u64) -> bool {
        self.wide.owed.edges.get(node).is_some_and(|&edge| height <= edge)
    }

    /// Checks what all disks have, whether or not their nodes run.
    pub fn check_disks(&mut self) {
        for (served, post) in self.wide.owed.served.iter_mut().zip(&self.wire.borrow().posts) {
            *served = post.is_in_office().then_some(post.number).or(*served);
        }
        self.wide.owed.settled =
            self.settled().map_or(self.wide.owed.settled, |office| office.number);
        self.note(self.check_custody());
        self.check_youth();
        for node in Vec::from_iter(self.cast.honest()) {
            let floor = self.net.nodes[node].disk.floor;
            let is_due = self.has_left_window(node, floor);
            self.note(Breach::PrunedEarly.unless(is_due, || format!("{node} up to {floor}")));
            for name in std::mem::take(&mut self.store(node).pruned_own) {
                self.count(Seen::PrunedOwnBlocks);
                self.note(self.check_pruned(node, name));
            }
        }
    }

    /// The operator is about to rely on a witness whose disk was replaced. Later blocks did not need its vote.
    pub(super) fn check_replacement(&self, node: usize, replaced_at: Time) -> Judged {
        let lacks = |&name: &BlockName| {
            self.confirmed[&name.height.0].at <= replaced_at
                && !self.net.nodes[node].disk.has_file(name)
        };
        let lacking = Vec::from_iter(self.owed_from(0).filter(lacks).map(|name| name.height.0));
        Breach::HealthyTooSoon.unless(lacking.is_empty(), || format!("{node} lacks {lacking:?}"))
    }

    /// A refounding keeps the blocks of which every quorum of its witnesses has a sound holder.
    pub fn forfeit_blocks(&mut self, founders: &Weights) {
        for header in &self.net.signed {
            let may_lack = |&node: &usize| {
                self.cast.faulty.contains(&node)
                    || !self.net.nodes[node].disk.has_file(header.name())
            };
            if founders.is_quorum(&founders.witnesses().into_iter().filter(may_lack).collect()) {
                self.wide.owed.forfeited.insert(header.height().0);
            }
        }
    }

    /// A client that has missed its 201 puts the same bytes again: those of the newest block, or of any in the window.
    pub(super) fn put_a_confirmed_block(&mut self) {
        let count = if self.dice.random_bool(0.3) { 1 } else { usize::MAX };
        let names = Vec::from_iter(self.owed_from(0).take(count));
        let Some(name) = names.into_iter().choose(&mut self.dice) else { return };
        let node = self.offered[&name].0;
        if self.producers_of(name.height.0).contains(&node) {
            self.count(Seen::RepeatedPuts);
            self.put_again(node, name);
        }
    }

    /// Puts each confirmed block of the window once more, and waits for the answers.
    pub fn put_the_window_again(&mut self) -> Judged {
        for name in Vec::from_iter(self.owed_from(0)) {
            let node = self.offered[&name].0;
            if self.producers_of(name.height.0).contains(&node) {
                self.count(Seen::RepeatedPuts);
                self.put_again(node, name);
            }
        }
        self.await_answers()
    }

    /// Judges a 409 for these bytes, or a 410 if they are `too_old`. With `is_closed`, witnesses have ruled them out.
    pub fn check_refusal(
        &self,
        node: usize,
        name: BlockName,
        why: &str,
        (is_closed, is_too_old): (bool, bool),
    ) -> Judged {
        let height = name.height.0;
        if !self.is_wide() || height < self.wide.owed.lowest() || self.is_disowned(height) {
            return Ok(());
        }
        let details = || format!("{node} at {height}: {why}");
        if self.owed_from(height).any(|owed| owed == name) {
            let remembers = self.confirmed[&height].told_by.contains(&node);
            let breach =
                if remembers { Breach::ConfirmedRefused } else { Breach::ForgottenRefused };
            // Without a record of the 201, a 410 is true: it says that the bytes may have been confirmed.
            return breach.unless(is_too_old && !remembers, details);
        }
        // A liar disputes any height by naming a block that it has made up.
        let is_disputed = !self.cast.liars.is_empty() || self.was_in_dispute(name);
        Breach::UndisputedRefused.unless(!is_closed || is_disputed, details)
    }

    pub fn check_readiness_by_the_word(&mut self, node: usize) -> Judged {
        let (now, client) = (self.net.now, &self.clients[node]);
        let is_missed = |&name: &BlockName| {
            let height = name.height.0;
            if self.has_delivered_file(node, height) {
                return false;
            }
            let first = self.net.nodes[node].disk.ledger.first(height);
            // A node takes as long to miss a file as to miss a block.
            let confirmed_at = self.confirmed[&height].at;
            (confirmed_at < client.awake_since || now - confirmed_at > READY_LAGS)
                && client.lost_at.get(&height).is_none_or(|&at| now - at > READY_LAGS)
                && first.is_none_or(|first| first.hash == name.hash)
                && !self.has_waived(node, name)
                && !self.is_disowned(height)
        };
        let newest = self.wide.owed.below_newest(READY_WINDOW) + 1;
        let Some(name) = self.owed_from(newest).find(is_missed) else { return Ok(()) };
        self.count(Seen::LooksAtStaleNodes);
        let height = name.height.0;
        let was_delivered = self.net.nodes[node].disk.delivered.contains_key(&height);
        let breach = if was_delivered { Breach::ReadyWithoutFile } else { Breach::FalseReady };
        breach.unless(!self.net.is_ready(node), || {
            let (top, answer) = (self.top(), self.net.get(node, height));
            format!("{node} lacks {height} of {top}, and would say {answer}")
        })
    }

    /// The confirmed blocks of the window from this height on, newest first.
    fn owed_from(&self, height: u64) -> impl Iterator<Item = BlockName> {
        let owed = &self.wide.owed;
        let blocks = self.confirmed.range(height.max(owed.lowest())..).rev();
        let kept = blocks.filter(|(height, _)| !owed.forfeited.contains(height));
        kept.map(|(&height, block)| BlockName { height: Height(height), hash: block.hash })
    }

    fn check_custody(&self) -> Judged {
        let Owed { served, settled, .. } = &self.wide.owed;
        let sound = self.live().into_iter().filter(|node| !self.cast.faulty.contains(node));
        // From a refounding until its witnesses are in office, nobody is.
        let is_vacant = self.last().draft.genesis.is_some_and(|line| line.epoch > *settled);
        let keepers =
            Vec::from_iter(sound.filter(|&node| is_vacant || served[node] >= Some(*settled)));
        let has = |node: usize, name| self.net.nodes[node].disk.has_file(name);
        let mut lost = self.owed_from(0).filter(|&name| {
            !keepers.iter().any(|&node| has(node, name)) && !self.is_disowned(name.height.0)
        });
        let Some(name) = lost.next() else { return Ok(()) };
        let (height, top) = (name.height.0, self.top());
        let holders = Vec::from_iter(self.cast.honest().filter(|&node| has(node, name)));
        let details =
            format!("{height} of {top} is at {holders:?}, and {keepers:?} serve {settled}");
        Err((Breach::NoCustodian, details))
    }

    /// A producer may let go of a block that a quorum has had, or that cannot be confirmed.
    fn check_pruned(&self, node: usize, name: BlockName) -> Judged {
        // A liar gives a receipt for anything.
        let had_it = |&other: &usize| {
            let store = self.net.nodes[other].store.as_ref();
            store.is_none_or(|store| store.ever_stored.contains(&name))
        };
        let holders = Nodes::from_iter((0..self.files.len()).filter(had_it));
        let may_go = self.offices.values().any(|office| office.weights.is_quorum(&holders))
            || self.cancelled.contains(&name)
            || self.cast.honest().any(|other| self.refuses(other, name))
            || self.was_in_dispute(name)
            || self.is_disowned(name.height.0);
        let mut later = self.net.signed.iter().filter(|header| header.height() > name.height);
        let is_alone =
            may_go || later.all(|header| header.fields().producer == self.cast.keys[node]);
        let breach = if is_alone { Breach::AcceptedPruned } else { Breach::AcceptedPushedOut };
        breach.unless(may_go, || format!("{node} at {}, which {holders:?} had", name.height.0))
    }

    /// Whether a refounding has closed a block's height, or another header has or skips it.
    fn was_in_dispute(&self, name: BlockName) -> bool {
        name.height.0 <= self.refounded_above
            || self.net.signed.iter().any(|other| {
                other.name() != name
                    && (other.fields().previous.plus(1)..=other.height()).contains(&name.height)
            })
    }
}
