//! The heights that do not fit an inventory, for nodes that keep many blocks.
//!
//! A node whose inventory is [full](Inventory::is_full) also sends all its heights, a page at a time,
//! from the oldest up and round again. Neighbours ask for the headers that they lack, and fetch the
//! blocks as they do any others.
//!
//! Invariant: a backlist is a hint like an inventory, and plays no part in being synced.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::Links;
use rhizome_multicast::slot::{Slot, Slots};
use rhizome_multicast::time::REPEAT_EVERY;
use rhizome_wire::names::Height;
use rhizome_wire::spans::{Span, Spans};
use rhizome_wire::wire::{Backlist, Frame, Inventory, find};

/// The pause after the last page.
const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// The most heights that are remembered of one neighbour. It is more than the largest window has.
pub(crate) const MAX_LISTED: usize = 16_384;
/// The most pages whose ranges are remembered of one neighbour: several rounds of the longest backlist.
const MAX_PAGES: usize = 512;

/// What one neighbour's pages have said.
#[derive(Default)]
struct Pages {
    /// Newest first, each with whether it is held.
    heights: Vec<(Height, bool)>,
    /// The ranges of the latest pages.
    ranges: VecDeque<RangeInclusive<Height>>,
    /// Whether the neighbour was filling when it sent the lowest of the heights. Its inventory may be newer than they.
    was_filling: bool,
}

#[derive(Default)]
pub(crate) struct Backlists {
    heard: Slots<Pages>,
    /// Where this node's next page begins.
    next: Height,
    send_at: Time,
}

impl Backlists {
    pub fn join(&mut self, slot: Slot) {
        self.heard.insert(slot, Pages::default());
        self.send_at = Time::ZERO;
    }

    pub fn leave(&mut self, slot: Slot) {
        self.heard.remove(slot);
    }

    /// An inventory that is not full says all that there is to say.
    pub fn handle_inventory(&mut self, slot: Slot, inventory: &Inventory) {
        if !inventory.is_full() {
            self.heard.insert(slot, Pages::default());
        }
    }

    /// Takes a follower's inventory as a page, since it counts only for [`Self::is_lacked`].
    pub fn handle_follower(&mut self, slot: Slot, inventory: Inventory) {
        let lowest = inventory.heights.last().filter(|_| inventory.is_full());
        let range = lowest.map_or(Height::ZERO, |&(height, _)| height)..=Height::MAX;
        self.handle_page(slot, Backlist { range, heights: inventory.heights });
    }

    pub fn handle_page(&mut self, slot: Slot, page: Backlist) {
        let Some(pages) = self.heard.get_mut(slot) else { return };
        pages.was_filling = page.is_filling().unwrap_or(pages.was_filling);
        let Backlist { range, heights } = page;
        let from = pages.heights.partition_point(|(height, _)| height > range.end());
        let to = pages.heights.partition_point(|(height, _)| height >= range.start());
        pages.heights.splice(from..to, heights);
        pages.heights.truncate(MAX_LISTED);
        pages.ranges.push_front(range);
        pages.ranges.truncate(MAX_PAGES);
    }

    /// Whether a neighbour's pages say that it holds a block.
    pub fn holds(&self, slot: Slot, height: Height) -> bool {
        self.heard.get(slot).is_some_and(|pages| find(&pages.heights, height) == Some(true))
    }

    /// The slots of all neighbours and followers.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.heard.iter().map(|(slot, _)| slot)
    }

    /// The heights that a neighbour's pages list, highest first, each with whether it is held.
    pub fn heights(&self, slot: Slot) -> &[(Height, bool)] {
        self.heard.get(slot).map_or(&[], |pages| &pages.heights)
    }

    /// Whether this neighbour's pages have spoken of all these heights.
    pub fn covers_all(&self, slot: Slot, span: Span) -> bool {
        let ranges = |pages: &Pages| Spans::covering(pages.ranges.iter().cloned().collect());
        self.heard.get(slot).is_some_and(|pages| ranges(pages).covers(span))
    }

    /// Whether a page of this neighbour's has spoken of a height.
    pub fn covers(&self, slot: Slot, height: Height) -> bool {
        let pages = self.heard.get(slot);
        pages.is_some_and(|pages| pages.ranges.iter().any(|range| range.contains(&height)))
    }

    /// Whether a neighbour had open heights below those that its pages list.
    pub fn was_filling(&self, slot: Slot) -> bool {
        self.heard.get(slot).is_some_and(|pages| pages.was_filling)
    }

    /// Whether any neighbour's pages list a block that it does not hold.
    pub fn is_lacked(&self, height: Height) -> bool {
        self.heard.values().any(|pages| find(&pages.heights, height) == Some(false))
    }

    /// Sends the next page, if it is time. `heights_from` gives this node's heights, lowest first.
    pub fn send<I: Iterator<Item = (Height, bool)>>(
        &mut self,
        now: Time,
        (heights_from, is_filling): (impl FnOnce(Height) -> I, bool),
        links: &mut Links<'_>,
    ) {
        if now < self.send_at {
            return;
        }
        let first = self.next.max(Backlist::first_height(is_filling));
        let page = Backlist::fitting(first, heights_from(first));
        (self.next, self.send_at) = match *page.range.end() {
            Height::MAX => (Height::ZERO, now + BETWEEN_ROUNDS),
            last => (last.plus(1), now + REPEAT_EVERY),
        };
        let frame = Frame::Backlist(page);
        links.send_to_all(&frame);
    }
}
