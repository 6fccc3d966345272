//! Which blocks may exist only here, so that the window must keep them.
//!
//! Invariant: at a host that guards, the floor passes none of this node's own blocks that
//! [needs its guard](Table::needs_guard). The host keeps the window bounded by setting aside what
//! [overflows](super::retention::overflow).
//!
//! A block of its own that the node has fetched from others, as after the loss of its disk, needs no guard.
//! Across a restart a *mark* stands for the releases: no block up to it was guarded when it was saved.

use rhizome_wire::names::Height;

use super::{Entry, Role, Table};
use crate::event::Recovered;

pub(super) struct Guard {
    /// The host releases each of this node's blocks, once others have it or a copy is set aside.
    pub is_on: bool,
    /// How many blocks the start found, or the fewest that the table has had since.
    pub found: usize,
    mark: Height,
    /// One of this node's blocks has been saved, stored or released since the mark was worked out.
    pub has_news: bool,
}

impl Guard {
    pub fn new(recovered: &Recovered) -> Guard {
        Guard {
            is_on: recovered.is_guarding,
            found: recovered.held.len() + recovered.lost.len() + recovered.unfinished.len(),
            mark: recovered.released,
            has_news: false,
        }
    }

    pub fn prune(&mut self, entries_left: usize) {
        self.found = self.found.min(entries_left);
    }
}

impl Table {
    pub fn set_guarding(&mut self, is_on: bool) {
        if std::mem::replace(&mut self.guard.is_on, is_on) != is_on {
            self.wake_all();
        }
    }

    pub fn release(&mut self, height: Height) {
        let me = self.me;
        if let Some(entry) = self.listed_mut(height) {
            entry.is_released = true;
            self.guard.has_news |= entry.header.fields().producer == me;
        }
    }

    /// The mark, if it has changed.
    pub fn poll_mark(&mut self) -> Option<Height> {
        if !std::mem::take(&mut self.guard.has_news) {
            return None;
        }
        // The client may put a lost block again, and the next roster may own a disowned one.
        let lowest = self
            .working()
            .find(|entry| entry.is_unreleased_by(self.me) && entry.role == Role::Wanted);
        let mark = lowest.map(|entry| entry.height().below()).or_else(|| self.newest_signed())?;
        let is_news = mark < self.guard.mark || mark > self.guard.mark && self.guard.is_on;
        is_news.then(|| {
            self.guard.mark = mark;
            mark
        })
    }

    /// Releases what the last process had released, or had seen confirmed. The mark that the disk has may be older
    /// than a block that was signed below it.
    pub fn release_recovered(&mut self, recovered: &Recovered) {
        for height in recovered.held.iter().chain(&recovered.lost).map(|header| header.height()) {
            if height <= recovered.released && !recovered.signed_late.contains(&height) {
                self.release(height);
            }
        }
        for &name in &recovered.confirmed {
            if self.listed(name.height).is_some_and(|entry| entry.header.name() == name) {
                self.release(name.height);
            }
        }
    }

    /// Records that the disk has the bytes that this node signed at a height, even if it then refuses their delivery.
    pub(super) fn record_saved(&mut self, height: Height) {
        if let Some(entry) = self.listed_mut(height) {
            (entry.is_saved, entry.is_lost) = (true, false);
        }
        self.guard.has_news = true;
    }

    /// Whether a wanted block is here, or may be: a read that fails says nothing about the file. One of this node's own
    /// counts only if it has not come from others.
    pub fn may_have(&self, entry: &Entry) -> bool {
        let is_in_hand = self.is_own(&entry.header) && entry.attempt().is_some();
        let may_be_on_disk =
            !entry.is_lost && (entry.is_delivered || entry.is_recovered || entry.is_saved);
        entry.role == Role::Wanted
            && (!self.is_own(&entry.header) || entry.may_be_signed_here())
            && (entry.is_held() || is_in_hand || may_be_on_disk)
    }

    /// Whether this node may have the only copy of a block that others could take.
    pub fn needs_guard(&self, entry: &Entry) -> bool {
        !entry.is_released && entry.is_owned() && self.may_have(entry)
    }

    /// The lowest of this node's own blocks that needs its guard.
    pub(super) fn oldest_guarded(&self) -> Option<Height> {
        let mut entries = self.working();
        let oldest = entries.find(|entry| self.is_own(&entry.header) && self.needs_guard(entry));
        oldest.map(Entry::height)
    }
}
