//! Learning how far the mesh has got, from the heights that neighbours list and their headers.
//!
//! A node is *synced* once a quorum of neighbours list no height whose header it lacks and could
//! take.
//!
//! Invariant: nothing in an inventory is verified. An inventory can make this node ask and wait,
//! for a bounded time, but only a signed header makes a height exist.

mod backlists;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rhizome_link::Time;
use rhizome_multicast::Links;
use rhizome_multicast::slot::{Slot, SlotSet, Slots};
use rhizome_multicast::time::{REPEAT_EVERY, STALE_AFTER};
use rhizome_wire::names::Height;
use rhizome_wire::spans::Span;
use rhizome_wire::wire::{Frame, Inventory, MAX_ASKED, find};

use self::backlists::Backlists;
pub(crate) use self::backlists::MAX_LISTED;
use crate::config::Config;
use crate::report::NotReady;

/// How often the inventory is sent when nothing has changed.
const SEND_EVERY: Duration = Duration::from_secs(1);
/// How many extra times the inventory is sent when a neighbour joins or this node has synced.
const REPEATS: u8 = 3;
/// How long after the first inventory the neighbours have to send the headers of the heights that they
/// list.
const BACK_UP_WITHIN: Duration = Duration::from_secs(3);
/// After this long, neighbours that have only just started themselves count towards the quorum.
/// Otherwise no network could ever begin.
const TRUST_UNSYNCED_AFTER: Duration = Duration::from_secs(2);
/// How long a producer that awaits its position believes a single neighbour that a height has passed.
const HEED_ONE_FOR: Duration = Duration::from_secs(30);
/// An inventory can overtake a live header that was lost. Its repeats come within this time.
const HEADER_LAGS: Duration = Duration::from_millis(300);
/// How long a node that was frozen may go on reading what reached its socket meanwhile.
const BACKLOG_TAKES: Duration = Duration::from_millis(250);

/// What a node has yet to learn of one neighbour's inventory.
#[derive(Default)]
pub(crate) struct Lacking {
    /// The heights whose headers it lacks and could take.
    pub headers: Vec<Height>,
    /// The neighbour holds a block that its position has reached, and that is beyond this node's horizon.
    pub position: bool,
}

pub(crate) struct Inventories {
    /// Each neighbour's latest inventory, and when its first one came.
    heard: Slots<(Inventory, Time)>,
    /// Since when each neighbour has without a break listed heights whose headers this node lacks.
    owing: Slots<Time>,
    backlists: Backlists,
    quorum: usize,
    /// This node is the only producer, so the mesh cannot move on without it.
    is_sole_producer: bool,
    /// When this node last heard a neighbour, or `Time::MAX` before the first.
    heard_at: Time,
    /// Inventories that are read before this time may be as old as a pause, and are ignored.
    fresh_from: Time,
    /// When the first inventory came since this node's start or last absence, or `Time::MAX` if
    /// none has.
    first_heard_at: Time,
    /// When a quorum of neighbours first listed no header that this node lacks, or `Time::MAX`
    /// until then.
    quorum_at: Time,
    synced_at: Option<Time>,
    has_ever_synced: bool,
    /// Most witnesses have shown that this node lacks no block, and the operator has set no quorum. The members that
    /// it waits for may have no stake, and be gone.
    pub is_up_to_date: bool,
    /// This node's own heights at the last upkeep.
    own: Vec<(Height, bool)>,
    send_at: Time,
    repeats_left: u8,
}

impl Inventories {
    pub fn new(now: Time, config: &Config) -> Inventories {
        Inventories {
            heard: Slots::default(),
            owing: Slots::default(),
            backlists: Backlists::default(),
            quorum: config.quorum(),
            is_sole_producer: config.is_sole_producer(),
            heard_at: Time::MAX,
            fresh_from: now,
            first_heard_at: Time::MAX,
            quorum_at: Time::MAX,
            synced_at: None,
            has_ever_synced: false,
            is_up_to_date: false,
            own: Vec::new(),
            send_at: now,
            repeats_left: 0,
        }
    }

    pub fn handle_roster(&mut self, config: &Config) {
        (self.quorum, self.is_sole_producer) = (config.quorum(), config.is_sole_producer());
    }

    pub fn join(&mut self, slot: Slot) {
        self.heard.remove(slot);
        self.backlists.join(slot);
        self.send_soon();
    }

    pub fn leave(&mut self, slot: Slot) {
        self.heard.remove(slot);
        self.owing.remove(slot);
        self.backlists.leave(slot);
    }

    pub fn backlists(&mut self) -> &mut Backlists {
        &mut self.backlists
    }

    /// The lowest height in a neighbour's inventory.
    fn lowest(&self, slot: Slot) -> Option<Height> {
        self.heard.get(slot)?.0.heights.last().map(|&(height, _)| height)
    }

    /// Whether most neighbours have said all their heights, and have only higher ones than this.
    pub fn are_most_past(&self, height: Height) -> bool {
        self.past(height).count() * 2 > self.heard.len()
    }

    /// The same, but a neighbour that may yet fetch the height has no say.
    pub fn have_most_pruned(&self, height: Height) -> bool {
        let is_filling = |&(slot, inventory): &(Slot, &Inventory)| {
            inventory.is_filling || self.backlists.was_filling(slot)
        };
        let filling = self.past(height).filter(is_filling).count();
        (self.past(height).count() - filling) * 2 > self.heard.len() - filling
    }

    /// Whether any is, in the first seconds after a start or an absence. A liar can make the node wait no longer.
    pub fn is_any_past(&self, now: Time, height: Height) -> bool {
        now - self.first_heard_at < HEED_ONE_FOR && self.past(height).next().is_some()
    }

    fn past(&self, height: Height) -> impl Iterator<Item = (Slot, &Inventory)> {
        let past = self.heard.iter().filter(move |&(slot, (inventory, _))| {
            let older = self.backlists.heights(slot).last().map(|&(height, _)| height);
            (!inventory.is_full() || self.backlists.covers(slot, height))
                && older.or(self.lowest(slot)).is_some_and(|lowest| lowest > height)
        });
        past.map(|(slot, (inventory, _))| (slot, inventory))
    }

    /// Whether most neighbours list over so many `blocks` above a height, or as many as an inventory has room for.
    pub fn are_most_ahead(&self, height: Height, blocks: usize) -> bool {
        let ahead = self.heard.values().filter(|(inventory, _)| {
            let above = inventory.heights.partition_point(|&(listed, _)| listed > height);
            above > blocks || inventory.is_full() && above == inventory.heights.len()
        });
        ahead.count() * 2 > self.heard.len()
    }

    /// Whether the neighbours no longer have the block at a height.
    pub fn is_gone(&self, now: Time, height: Height) -> bool {
        self.are_most_past(height) && !self.may_be_on_offer(now, height)
    }

    /// Whether a neighbour holds a block, or has yet to say because the height is too old for its inventory.
    /// Those that do not send the headers of the heights that they list count only if they are most.
    pub fn may_be_on_offer(&self, now: Time, height: Height) -> bool {
        let holders = self.holders(height);
        let offering = self.heard.iter().filter(|&(slot, (inventory, _))| {
            holders.contains(slot)
                || self.lowest(slot).is_some_and(|lowest| height < lowest)
                    && inventory.is_full()
                    && !self.backlists.covers(slot, height)
        });
        let offering: Vec<_> = offering.map(|(slot, _)| slot).collect();
        let backs_up =
            |&slot: &Slot| self.owing.get(slot).is_none_or(|&since| now - since < BACK_UP_WITHIN);
        offering.iter().any(backs_up) || offering.len() * 2 > self.heard.len()
    }

    /// The neighbours whose inventories list a block that they do not hold.
    pub fn lackers(&self, height: Height) -> SlotSet {
        let lacks = |inventory: &Inventory| find(&inventory.heights, height) == Some(false);
        self.heard
            .iter()
            .filter(|(_, (inventory, _))| lacks(inventory))
            .map(|(slot, _)| slot)
            .collect()
    }

    /// Whether this node knows how far the mesh has got.
    pub fn synced(&self, now: Time) -> Result<(), NotReady> {
        if self.quorum == 0 {
            return Ok(());
        } else if self.is_out_of_touch(now) {
            return Err(NotReady::Syncing { answered: 0, needed: self.needed() });
        } else if self.synced_at.is_some() {
            return Ok(());
        }
        Err(NotReady::Syncing {
            answered: self.heard.len().min(self.needed() - 1),
            needed: self.needed(),
        })
    }

    /// Whether this node has so many neighbours to hear from, and knows what they hold.
    pub fn is_informed(&self, now: Time, neighbours: usize) -> Result<(), NotReady> {
        self.synced(now)?;
        // Until a neighbour has said what it holds, no block would count as missing.
        if neighbours > 0 && self.heard.len() == 0 {
            return Err(NotReady::Syncing { answered: 0, needed: 1 });
        }
        Ok(())
    }

    /// Since when this node has been synced, unless it has heard no neighbour of late.
    pub fn in_touch_since(&self, now: Time) -> Option<Time> {
        self.synced_at.filter(|_| now - self.heard_at < STALE_AFTER)
    }

    /// Whether the node is synced, or the newest headers have had their time. It may be unable to take those.
    pub fn has_had_time_to_sync(&self, now: Time) -> bool {
        self.synced(now).is_ok() || now - self.first_heard_at >= BACK_UP_WITHIN
    }

    pub fn synced_at(&self) -> Option<Time> {
        self.synced_at
    }

    /// Whether this node has heard of all that most neighbours hold, but for so many `lagging` heights. Those that stay silent or lie cannot
    /// make it wait unless they are most.
    pub fn is_abreast(
        &self,
        lagging: usize,
        lacking: impl Fn(Slot, &Inventory) -> Lacking,
    ) -> Result<(), NotReady> {
        let (mut ahead, mut holders) = (0, BTreeMap::<_, usize>::new());
        for (slot, (inventory, _)) in self.heard.iter() {
            let Lacking { headers, position } = lacking(slot, inventory);
            ahead += usize::from(position);
            for height in headers.into_iter().filter(|&height| inventory.holds(height)) {
                *holders.entry(height).or_default() += 1;
            }
        }
        match holders.values().filter(|&&holders| holders * 2 > self.heard.len()).count() {
            _ if ahead * 2 > self.heard.len() => Err(NotReady::NoPosition),
            missing if missing <= lagging => Ok(()),
            missing => Err(NotReady::CatchingUp { missing }),
        }
    }

    /// Whether this node was synced before the neighbours listed the headers that it lacks, and that is so recent that
    /// those may be live ones on their way.
    pub fn may_lag_by_loss(&self, now: Time) -> bool {
        self.synced_at.is_some_and(|at| now - at >= HEADER_LAGS)
            && self.owing.values().all(|&since| now - since < HEADER_LAGS)
    }

    /// The neighbours that say that they hold a block.
    pub fn holders(&self, height: Height) -> SlotSet {
        self.heard
            .iter()
            .filter(|&(slot, (inventory, _))| {
                find(&inventory.heights, height)
                    .unwrap_or_else(|| self.backlists.holds(slot, height))
            })
            .map(|(slot, _)| slot)
            .collect()
    }

    /// Whether neighbours have no more use for a block: some hold a higher one, and none lists it.
    pub fn have_moved_past(&self, height: Height) -> bool {
        let mut listed = self.heard.values().flat_map(|(inventory, _)| &inventory.heights);
        listed.clone().any(|&(other, is_held)| is_held && other > height)
            && listed.all(|&(other, _)| other != height)
    }

    pub fn is_on_offer(&self, height: Height) -> bool {
        !self.holders(height).is_empty()
    }

    /// Whether a third of the neighbours hold a block at a height, or have yet to send the page that would say so.
    pub fn may_be_widely_held(&self, height: Height) -> bool {
        let untold = self.heard.iter().filter(|&(slot, (inventory, _))| {
            inventory.is_full()
                && Some(height) < self.lowest(slot)
                && !self.backlists.covers(slot, height)
        });
        let count = self.holders(height).len() + untold.count();
        count > 0 && count * 3 >= self.heard.len()
    }

    /// Whether a third of those neighbours hold a block whose own heights reach down that far.
    pub fn is_widely_kept(&self, height: Height) -> bool {
        let holders = self.holders(height).len();
        holders > 0 && holders * 3 >= self.heard.len() - self.past(height).count()
    }

    /// The neighbours that have sent an inventory.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.heard.iter().map(|(slot, _)| slot)
    }

    pub fn latest(&self, slot: Slot) -> Option<&Inventory> {
        self.heard.get(slot).map(|(inventory, _)| inventory)
    }

    /// The heights of a span that a neighbour lists, each with whether it is held: those of its inventory, and then
    /// those that are [left out](Self::is_left_out), both highest first.
    pub fn listed(
        &self,
        slot: Slot,
        span: Span,
    ) -> impl DoubleEndedIterator<Item = (Height, bool)> {
        let recent = self.latest(slot).map_or(&[][..], |inventory| &inventory.heights);
        let older = within(self.backlists.heights(slot), &span).iter();
        let older = older.filter(move |&&(height, _)| passes_over(recent, height));
        within(recent, &span).iter().chain(older).copied()
    }

    /// Whether a neighbour's inventory has had no room for a height, so that only its backlist can have it.
    pub fn is_left_out(&self, slot: Slot, height: Height) -> bool {
        let inventory = self.latest(slot);
        inventory
            .is_some_and(|inventory| passes_over(&inventory.heights, height) && inventory.is_full())
    }

    /// The heights `from` one up to a neighbour's inventory, if it has yet to send a page of them.
    pub fn untold(&self, slot: Slot, from: Height) -> Option<Span> {
        let below = self.lowest(slot)?.below();
        let is_untold = from <= below
            && self.is_left_out(slot, below)
            && !self.backlists.covers_all(slot, from..=below);
        is_untold.then_some(from..=below)
    }

    pub fn do_most_offer(&self, height: Height) -> bool {
        self.holders(height).len() * 2 > self.heard.len()
    }

    /// Whether most neighbours list both heights, and none between them.
    pub fn do_most_list_in_a_row(&self, above: Height, below: Height) -> bool {
        let in_a_row = self.heard.values().filter(|(Inventory { heights, .. }, _)| {
            let at = heights.partition_point(|&(height, _)| height > above);
            matches!(heights[at..], [(first, _), (second, _), ..] if (first, second) == (above, below))
        });
        in_a_row.count() * 2 > self.heard.len()
    }

    /// Whether a neighbour or a follower has yet to get the first block of a span, or one that it lists there.
    pub fn is_fetching(&self, slot: Slot, span: Span) -> bool {
        let recent = self.latest(slot).map_or(&[][..], |inventory| &inventory.heights);
        let lists = [recent, self.backlists.heights(slot)];
        self.fetchers(*span.start()).contains(slot)
            || lists.iter().flat_map(|list| within(list, &span)).any(|&(_, is_held)| !is_held)
    }

    /// The neighbours and followers that have yet to get a block: they list it, or a lower one, and do not hold it.
    pub fn fetchers(&self, height: Height) -> SlotSet {
        let fetches = |&slot: &Slot| match self.latest(slot) {
            Some(inventory) if !self.is_left_out(slot, height) => {
                self.lowest(slot).is_some_and(|lowest| lowest <= height) && !inventory.holds(height)
            }
            _ => {
                self.backlists.heights(slot).last().is_some_and(|&(lowest, _)| lowest <= height)
                    && self.backlists.covers(slot, height)
                    && !self.backlists.holds(slot, height)
            }
        };
        self.backlists.slots().filter(fetches).collect()
    }

    /// How many blocks of a span these neighbours and followers hold, together.
    pub fn count_held(&self, slots: SlotSet, span: Span) -> usize {
        let held = |slot| match self.latest(slot) {
            Some(_) => self.listed(slot, span.clone()).filter(|&(_, is_held)| is_held).count(),
            None => within(self.backlists.heights(slot), &span)
                .iter()
                .filter(|(_, is_held)| *is_held)
                .count(),
        };
        slots.iter().map(held).sum()
    }

    /// The neighbours that hold a block at any of these heights, or have yet to send the page that would say so.
    pub fn possible_holders(&self, heights: Span) -> SlotSet {
        let may_hold = |&slot: &Slot| {
            let is_untold = |&height: &Height| {
                self.is_left_out(slot, height) && !self.backlists.covers(slot, height)
            };
            self.listed(slot, heights.clone()).any(|(_, is_held)| is_held)
                || [heights.start(), heights.end()].into_iter().any(is_untold)
        };
        self.slots().filter(may_hold).collect()
    }

    /// Whether a neighbour lists a block and does not hold it.
    pub fn is_lacked(&self, height: Height) -> bool {
        !self.lackers(height).is_empty() || self.backlists.is_lacked(height)
    }

    pub fn handle_inventory(&mut self, now: Time, slot: Slot, inventory: Inventory) {
        if now < self.fresh_from {
            return;
        }
        self.backlists.handle_inventory(slot, &inventory);
        let since = self.heard.get(slot).map_or(now, |&(_, since)| since);
        self.heard.insert(slot, (inventory, since));
        self.first_heard_at = self.first_heard_at.min(now);
    }

    /// Whether a quorum of neighbours has sent inventories, and two thirds of them have yet to get a block.
    pub fn do_most_lack(&self, height: Height) -> bool {
        self.heard.len() >= self.quorum.max(1)
            && self.holders(height).len() * 3 <= self.heard.len()
            && !self.have_moved_past(height)
    }

    /// Sends the neighbours this node's position and heights, if it is time.
    pub fn send(
        &mut self,
        now: Time,
        position: Option<Height>,
        (heights, is_filling): (Vec<(Height, bool)>, bool),
        links: &mut Links<'_>,
    ) {
        if let Some(heard_at) =
            links.neighbours.sources().map(|(_, source)| source.link.last_heard).max()
        {
            self.keep_in_touch(now, heard_at);
        }
        if self.own != heights {
            self.own.clone_from(&heights);
            self.send_at = self.send_at.min(now + REPEAT_EVERY * REPEATS.into());
        }
        if now >= self.send_at {
            self.send_at = now + if self.repeats_left > 0 { REPEAT_EVERY } else { SEND_EVERY };
            // An inventory that is no repeat waits for a datagram that goes anyway.
            let is_rider = self.repeats_left == 0;
            let queue = if is_rider { Links::send_along } else { Links::send };
            self.repeats_left = self.repeats_left.saturating_sub(1);
            let frame = Frame::Inventory(Inventory {
                synced: self.synced_at.is_some(),
                is_filling,
                position,
                heights,
            });
            links.neighbours.iter().for_each(|(_, neighbour)| queue(links, neighbour.id, &frame));
        }
    }

    /// Asks each neighbour for the headers that are `lacking` of its inventory. The node is synced once
    /// enough neighbours leave none.
    pub fn request_headers(
        &mut self,
        now: Time,
        lacking: impl Fn(Slot, &Inventory) -> Lacking,
        links: &mut Links<'_>,
    ) {
        let (mut answered, mut is_waiting) = (0, false);
        for (slot, neighbour) in links.neighbours.iter() {
            let Some((inventory, since)) = self.heard.get(slot) else { continue };
            let lacking = lacking(slot, inventory);
            if lacking.headers.is_empty() && !lacking.position {
                let is_patient = now - self.first_heard_at >= TRUST_UNSYNCED_AFTER;
                answered += usize::from(inventory.synced || is_patient);
            } else {
                // A neighbour that links late gets a shorter wait, from the quorum at the latest, or
                // it could keep a producer from signing by reconnecting.
                is_waiting |= now - self.first_heard_at < BACK_UP_WITHIN
                    || now - self.quorum_at.min(*since) < SEND_EVERY;
            }
            if lacking.headers.is_empty() {
                self.owing.remove(slot);
            } else {
                self.owing.insert(slot, self.owing.get(slot).copied().unwrap_or(now));
                // At random, so that neighbours share the work and false heights crowd none out.
                let heights = lacking.headers.into_iter().sample(links.rng, MAX_ASKED);
                links.send(neighbour.id, &Frame::HeaderRequest(heights));
            }
        }
        let has_heard_all = answered >= links.neighbours.sources().count().max(1)
            && now - self.first_heard_at >= TRUST_UNSYNCED_AFTER;
        if answered < self.needed() && !(self.is_up_to_date && has_heard_all) {
            return;
        }
        self.quorum_at = self.quorum_at.min(now);
        if self.synced_at.is_none() && !is_waiting {
            (self.synced_at, self.has_ever_synced) = (Some(now), true);
            self.send_soon();
        }
    }

    /// How many neighbours must answer. The quorum guards against signing a height twice with an old
    /// disk. After an absence the node still knows what it has signed, and needs only the news.
    fn needed(&self) -> usize {
        if self.has_ever_synced { self.quorum.min(1) } else { self.quorum }
    }

    /// Records when this node last heard a neighbour. After an absence, the node has to sync
    /// again.
    fn keep_in_touch(&mut self, now: Time, heard_at: Time) {
        if self.is_out_of_touch(now) {
            (self.first_heard_at, self.quorum_at, self.synced_at) = (Time::MAX, Time::MAX, None);
            (self.heard, self.fresh_from) = (Slots::default(), now + BACKLOG_TAKES);
        }
        self.heard_at = heard_at;
    }

    /// Whether the mesh may have moved on unseen.
    fn is_out_of_touch(&self, now: Time) -> bool {
        now - self.heard_at >= STALE_AFTER && !self.is_sole_producer
    }

    fn send_soon(&mut self) {
        (self.send_at, self.repeats_left) = (Time::ZERO, REPEATS);
    }
}

/// Whether these falling heights begin above a height, and do not have it.
fn passes_over(heights: &[(Height, bool)], height: Height) -> bool {
    let (Some(&(highest, _)), Some(&(lowest, _))) = (heights.first(), heights.last()) else {
        return false;
    };
    height < lowest || height < highest && find(heights, height).is_none()
}

/// Those of these falling heights that lie in a span.
fn within<'a>(heights: &'a [(Height, bool)], span: &Span) -> &'a [(Height, bool)] {
    let heights = &heights[heights.partition_point(|(height, _)| height > span.end())..];
    &heights[..heights.partition_point(|(height, _)| height >= span.start())]
}

#[cfg(test)]
mod tests {
    use rhizome_wire::wire::Backlist;

    use super::*;
    use crate::fixtures::{ME, at, config, multicast, sent};

    /// Gives the headers that a node with two neighbours asks for, if it has those of the `known` heights.
    fn upkeep(inventories: &mut Inventories, known: &[u64], ms: u64) -> Vec<u64> {
        let mut multicast = multicast(config(ME), &[20, 20]);
        let lacking = |_, inventory: &Inventory| {
            let heights = inventory.heights.iter().map(|&(height, _)| height);
            let headers = heights.filter(|height| !known.contains(&height.0)).collect();
            Lacking { headers, position: false }
        };
        inventories.send(at(ms), None, Default::default(), &mut multicast.links());
        inventories.request_headers(at(ms), lacking, &mut multicast.links());
        let sent = sent(&mut multicast).into_iter();
        let asked = sent.flat_map(|sent| match Frame::parse(&sent) {
            Ok(Frame::HeaderRequest(heights)) => heights,
            _ => Vec::new(),
        });
        asked.map(|height| height.0).collect()
    }

    #[test]
    fn a_liar_that_links_late_does_not_start_the_wait_afresh() {
        let mut inventories =
            Inventories::new(at(0), &Config { publish_quorum: Some(1), ..config(ME) });
        // The honest neighbour has only just started too, so it counts from 2 s.
        inventories.handle_inventory(at(0), 0, Inventory::default());
        let lie = Inventory { heights: vec![(Height(1), true)], ..Inventory::default() };
        inventories.handle_inventory(at(1900), 1, lie);
        let is_synced = [2000, 2900, 3000].map(|ms| {
            upkeep(&mut inventories, &[], ms);
            inventories.synced(at(ms)).is_ok()
        });
        assert_eq!(is_synced, [false, false, true]);
    }

    #[test]
    fn a_node_is_synced_once_it_has_the_headers_that_a_quorum_lists_and_until_it_loses_touch() {
        let mut inventories = Inventories::new(at(0), &config(ME));
        for slot in 0..2 {
            let inventory = Inventory {
                synced: true,
                is_filling: false,
                position: None,
                heights: vec![(Height(1), true)],
            };
            inventories.handle_inventory(at(100), slot, inventory);
        }
        assert_eq!(upkeep(&mut inventories, &[], 100), [1, 1]);
        assert!(inventories.synced(at(100)).is_err());
        assert!(upkeep(&mut inventories, &[1], 200).is_empty());
        assert!(inventories.synced(at(200)).is_ok() && inventories.is_on_offer(Height(1)));
        assert!(inventories.synced(at(60_000)).is_err());
    }

    #[test]
    fn a_neighbour_that_has_fetched_its_oldest_block_since_its_last_page_has_not_pruned_it() {
        let mut inventories = Inventories::new(at(0), &config(ME));
        let heights = (468..=691).map(|height| (Height(height), true));
        let newer = Inventory { heights: heights.clone().rev().collect(), ..Inventory::default() };
        inventories.join(0);
        inventories.handle_inventory(at(100), 0, newer);
        let has_pruned = [true, false].map(|is_filling| {
            let page = Backlist::fitting(Backlist::first_height(is_filling), heights.clone());
            inventories.backlists().handle_page(0, page);
            inventories.have_most_pruned(Height(1))
        });
        assert_eq!(has_pruned, [false, true]);
    }

    #[test]
    fn a_node_with_only_new_neighbours_is_not_ready_before_one_has_listed_its_blocks() {
        let inventories =
            Inventories::new(at(0), &Config { publish_quorum: Some(0), ..config(ME) });
        assert!(matches!(inventories.is_informed(at(9000), 1), Err(NotReady::Syncing { .. })));
    }
}
