//! What "this node has stored a block" means. Polls, surveys and a witness's office all go by this.
//!
//! A block is *stored* if the log has it, as delivered or as [inherited](super::inherited), and the host has not found
//! its file missing or wrong. Nothing else has a say: no failed read, cancel, verdict or position. What the host has no
//! use for is only [waived](crate::word::polls::Holdings::is_settled), which decides this node's own "ready" and nothing else.
//!
//! `docs/guarantees.md` lists what each answer rests on.

use std::cell::LazyCell;

use rhizome_link::Time;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::spans::{self, Span};

use super::Table;
use super::inherited::Heirloom;
use crate::config::READY_WINDOW;

impl Table {
    /// Whether this very block is stored.
    pub fn is_stored(&self, name: BlockName) -> bool {
        self.listed(name.height)
            .is_some_and(|entry| entry.is_stored() && entry.header.name() == name)
            || self.inherited.get(name).is_some_and(|block| !block.is_lost)
    }

    /// Records whether a read has found a block's file missing or wrong.
    pub fn set_lost(&mut self, name: BlockName, is_lost: bool) {
        self.inherited.set_lost(name, is_lost);
        self.rivals.set_lost(name, is_lost);
        if let Some(entry) =
            self.listed_mut(name.height).filter(|entry| entry.header.name() == name)
        {
            entry.is_lost = is_lost;
        }
    }

    /// Other nodes' receipts have confirmed the block at a height.
    pub fn handle_confirmed(&mut self, height: Height) {
        if let Some(entry) = self.listed_mut(height) {
            entry.is_premature = false;
        }
    }

    /// Whether this node has signed a block beyond its horizon, and so has given no receipt for it.
    pub fn is_premature(&self, name: BlockName) -> bool {
        self.listed(name.height)
            .is_some_and(|entry| entry.is_premature && entry.header.name() == name)
    }

    /// Whether an inherited block is stored, and the roster admits it.
    pub fn offers(&self, block: &Heirloom) -> bool {
        !block.is_lost && self.fits(&block.header)
    }

    /// Whether this node has inherited a rival of the block that it has delivered at a height. With an old disk it cannot
    /// tell which of them it has vouched for.
    pub fn is_contested(&self, height: Height) -> bool {
        self.listed(height).filter(|entry| entry.is_delivered).is_some_and(|entry| {
            self.inherited
                .at(height)
                .iter()
                .any(|block| block.header.hash() != entry.header.hash() && self.fits(&block.header))
        })
    }

    /// The inherited blocks at heights that have no header yet.
    pub fn unlisted_inherited(&self) -> impl Iterator<Item = &SignedHeader> {
        let unlisted =
            self.inherited.newest_first().filter(|block| self.lacks(block.header.height()));
        unlisted.filter(|block| self.offers(block)).map(|block| &block.header)
    }

    /// The heights that answers to polls list as held, highest first: those with a stored block that the roster admits.
    pub fn held_heights(&self) -> Vec<Span> {
        let listed = self.working().filter(|entry| entry.is_vote());
        let inherited = self.inherited.iter().filter(|block| self.offers(block));
        let all = (listed.map(|entry| (entry.height(), entry.listed_at)))
            .chain(inherited.map(|block| (block.header.height(), block.stored_at)));
        let (limit, newest_since) = (self.position.limit(), LazyCell::new(|| self.newest_since()));
        let newest = all.filter(|&(height, at)| height <= limit || Some(at) >= *newest_since);
        let mut held = Vec::from_iter(self.entries.resting());
        for (height, _) in newest {
            match held.last_mut().filter(|run| run.end().plus(1) == height) {
                Some(run) => *run = *run.start()..=height,
                None => held.push(height..=height),
            }
        }
        spans::cover(held, usize::MAX)
    }

    /// Since when the newest blocks have come, if they all have since the horizon last fell. A position that was far
    /// too high may have left older ones beyond it, which an asker would take for the newest for ever.
    fn newest_since(&self) -> Option<Time> {
        let (limit, fell_at) =
            Some(self.horizon).filter(|horizon| horizon.0 <= self.position.limit())?;
        let counted = self.within(Height::ZERO..=limit).rev().filter(|entry| entry.counts());
        let window = READY_WINDOW.min(self.retain);
        let times = counted.take(window).map(|entry| entry.listed_at);
        times.clone().min().filter(|&since| since > fell_at && times.count() == window)
    }

    /// Notes when the horizon falls.
    pub fn review_horizon(&mut self, now: Time) {
        let (limit, (before, fell_at)) = (self.position.limit(), self.horizon);
        self.horizon = (limit, if limit < before { now } else { fell_at });
    }
}
