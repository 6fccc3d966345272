//! Which blocks below the window the [tail](super::tail) still has a reason to keep.
//!
//! Invariants:
//! - A stored block is young for `retain_seconds` from its storing, by this node's own clocks. Neighbours can only
//!   make it stay longer.
//! - A missed block is young for as long from its listing, unless no neighbour has it any more.
//! - An older block stays while it is on its way to this node or to a neighbour. One that does not arrive within
//!   [`PATIENCE`] ends the waits for that neighbour, so a stuck node cannot stop others from pruning. A neighbour that
//!   meanwhile gains other blocks which it had missed is not stuck: it fetches its window first.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::slot::{Slot, SlotSet, Slots};
use rhizome_multicast::time::LIVE_FOR;
use rhizome_wire::names::Height;
use rhizome_wire::spans::Span;

use super::Entry;
use crate::inventories::Inventories;

/// As long as a node may take for the newest blocks, which it fetches first.
const PATIENCE: Duration = Duration::from_secs(60);
/// A node that has returned has links to most of its neighbours within this time. The first may keep few blocks.
const LINKED_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Youth {
    keep_for: Duration,
    /// The lowest old block that is on its way, and since when the floor has waited for it.
    awaited: Option<(Height, Time)>,
    progress: Progress,
    /// Until when the floor does not wait for a neighbour. Each block that is pruned without it renews that.
    stuck_until: Slots<Time>,
    /// Until when a neighbour may return that has lost its link while it was fetching such blocks.
    returns_by: Time,
}

/// How far the neighbours that lack the awaited block have come with the blocks that existed when that wait began.
#[derive(Default)]
struct Progress {
    wait: Option<(Height, Time)>,
    newest: Height,
    /// How many they held once none of those was live any more.
    held: Option<usize>,
}

impl Youth {
    pub fn lasting(keep_for: Duration) -> Youth {
        Youth { keep_for, ..Youth::default() }
    }

    pub fn leave(&mut self, now: Time, slot: Slot, was_fetching: bool) {
        let was_stuck = self.stuck_until.remove(slot).is_some_and(|until| now < until);
        if was_fetching && !was_stuck {
            self.returns_by = now + PATIENCE;
        }
    }

    /// Whether the old blocks stay for such a neighbour.
    pub fn awaits_return(&self, now: Time) -> bool {
        now < self.returns_by
    }

    /// Whether a listed block is young.
    pub fn is_young(&self, now: Time, entry: &Entry, inventories: &Inventories) -> bool {
        let height = entry.height();
        if !entry.is_stored() {
            let is_gone = entry.was_missed && is_gone(now, height..=height, entry, inventories);
            return now - entry.listed_at < self.keep_for && !is_gone;
        }
        // The age that a start finds rests on the wall clock, and includes an outage in which nobody could fetch the block.
        let since = now - entry.stored_at;
        since.saturating_add(entry.age_at_start) < self.keep_for
            || since < self.keep_for && !have_most_pruned(now, height, entry, inventories)
    }

    /// Whether blocks at these heights, whose headers have yet to come, may be as young as the `next`.
    pub fn may_be_young(
        &self,
        now: Time,
        (hole, next): (Span, &Entry),
        inventories: &Inventories,
    ) -> bool {
        now - next.listed_at < self.keep_for && !is_gone(now, hole, next, inventories)
    }

    /// Whether the floor waits for a listed block that is not young. The caller goes from the lowest block up.
    pub fn awaits(
        &mut self,
        now: Time,
        (entry, newest): (&Entry, Height),
        inventories: &Inventories,
    ) -> bool {
        let height = entry.height();
        if entry.is_held() {
            let fetchers = inventories.fetchers(height);
            self.renew_wait(now, (height, newest), |span| inventories.count_held(fetchers, span));
            self.waits_for(now, height, fetchers)
        } else {
            entry.is_lacking()
                && !entry.is_spoilt()
                && self.awaits_offer(now, height..=height, inventories)
        }
    }

    /// The same for heights whose blocks this node lacks.
    pub fn awaits_offer(&mut self, now: Time, heights: Span, inventories: &Inventories) -> bool {
        let last = *heights.end();
        // Most neighbours cannot all be at fault, so catching up from them has no deadline.
        inventories.do_most_offer(last)
            || self.waits_for(now, last, inventories.possible_holders(heights))
    }

    /// Begins the wait for a height anew when it would end, if its fetchers `hold` more than they did.
    fn renew_wait(
        &mut self,
        now: Time,
        (height, newest): (Height, Height),
        hold: impl Fn(Span) -> usize,
    ) {
        let Some((_, since)) = self.awaited.filter(|&(awaited, _)| awaited == height) else {
            return;
        };
        if self.progress.wait != self.awaited {
            self.progress = Progress { wait: self.awaited, newest, held: None };
        }
        let count = || hold(height..=self.progress.newest);
        match self.progress.held {
            None if now - since >= LIVE_FOR => self.progress.held = Some(count()),
            Some(held) if now - since >= PATIENCE && count() > held => {
                self.awaited = Some((height, now))
            }
            _ => {}
        }
    }

    fn waits_for(&mut self, now: Time, height: Height, neighbours: SlotSet) -> bool {
        let is_sound = |slot| self.stuck_until.get(slot).is_none_or(|&until| until <= now);
        if neighbours.iter().any(is_sound) {
            let since = self.awaited.filter(|&(awaited, _)| awaited == height);
            let (_, since) = *self.awaited.insert(since.unwrap_or((height, now)));
            if now - since < PATIENCE {
                return true;
            }
        }
        for slot in neighbours.iter() {
            self.stuck_until.insert(slot, now + PATIENCE);
        }
        false
    }
}

/// Whether no neighbour offers a block at these heights, and most have pruned them.
fn is_gone(now: Time, heights: Span, entry: &Entry, inventories: &Inventories) -> bool {
    have_most_pruned(now, *heights.end(), entry, inventories)
        && inventories.possible_holders(heights).is_empty()
}

fn have_most_pruned(now: Time, height: Height, entry: &Entry, inventories: &Inventories) -> bool {
    now - entry.listed_at >= LINKED_WITHIN && inventories.have_most_pruned(height)
}
