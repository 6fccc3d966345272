//! Learning how far the mesh has got, from the heights that neighbours list and their headers.
//!
//! A node is *synced* once a quorum of neighbours list no height whose header it lacks and could
//! take.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use rhizome_link::Time;

use crate::config::{Config, EARLY_BLOCKS};
use crate::neighbours::Neighbours;
use crate::report::NotReady;
use crate::slot::{Slot, Slots};
use crate::uplink::Uplink;
use crate::window::{Entry, Position, State, Window};
use crate::wire::{Frame, Inventory, MAX_ASKED};

/// How often the inventory is sent when nothing has changed.
const SEND_EVERY: Duration = Duration::from_secs(1);
/// How many extra times the inventory is sent when a neighbour joins or this node has synced.
const REPEATS: u8 = 3;
/// The interval between those [`REPEATS`].
const REPEAT_EVERY: Duration = Duration::from_millis(100);
/// How long from the first inventory neighbours have to back the heights that they list with headers.
const BACK_UP_WITHIN: Duration = Duration::from_secs(3);
/// After this long, neighbours that have only just started themselves count towards the quorum.
/// Otherwise no network could ever begin.
const TRUST_UNSYNCED_AFTER: Duration = Duration::from_secs(2);
/// A node that has heard no neighbour for this long, because it was frozen or cut off, no longer
/// knows how far the mesh has got.
const OUT_OF_TOUCH_AFTER: Duration = SEND_EVERY.saturating_mul(5);
/// How long a node that was frozen may go on reading what reached its socket meanwhile.
const BACKLOG_TAKES: Duration = Duration::from_millis(250);

pub(crate) struct Inventories {
    /// Each neighbour's latest inventory, and when its first one came.
    heard: Slots<(Inventory, Time)>,
    quorum: usize,
    /// This node is the only producer, so the mesh cannot move on without it.
    is_sole_producer: bool,
    /// When this node was last running and had a neighbour, or `Time::MAX` before the first.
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
    /// The window's version when this node last looked.
    version: u64,
    send_at: Time,
    repeats_left: u8,
}

impl Inventories {
    pub fn new(now: Time, config: &Config) -> Inventories {
        Inventories {
            heard: Slots::default(),
            quorum: config.quorum(),
            is_sole_producer: config.is_sole_producer(),
            heard_at: Time::MAX,
            fresh_from: now,
            first_heard_at: Time::MAX,
            quorum_at: Time::MAX,
            synced_at: None,
            has_ever_synced: false,
            version: 0,
            send_at: now,
            repeats_left: 0,
        }
    }

    pub fn handle_roster(&mut self, config: &Config) {
        (self.quorum, self.is_sole_producer) = (config.quorum(), config.is_sole_producer());
    }

    pub(super) fn join(&mut self, slot: Slot) {
        self.heard.remove(slot);
        self.send_soon();
    }

    pub(super) fn leave(&mut self, slot: Slot) {
        self.heard.remove(slot);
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

    /// Whether no present neighbour has sent an inventory.
    pub fn is_empty(&self) -> bool {
        self.heard.len() == 0
    }

    pub fn synced_at(&self) -> Option<Time> {
        self.synced_at
    }

    /// Gives `position` the neighbours' positions to borrow from, once enough have been heard.
    /// Returns whether it moved.
    pub fn lend_position(&self, now: Time, position: &mut Position) -> bool {
        let are_enough =
            self.heard.len() >= self.quorum || now - self.first_heard_at >= TRUST_UNSYNCED_AFTER;
        let told = self.heard.values().filter(|_| are_enough).map(|(it, _)| it.position);
        position.follow(now, &told.collect::<Vec<_>>(), self.synced(now).is_ok())
    }

    /// Whether any neighbour's host has given it a position, so that this node's probably will.
    pub fn has_any_position(&self) -> bool {
        self.heard.values().any(|(inventory, _)| inventory.position.is_some())
    }

    /// The neighbours that say that they hold a block.
    pub fn holders(&self, height: u64) -> impl Iterator<Item = Slot> {
        self.heard.iter().filter(move |(_, (it, _))| it.holds(height)).map(|(slot, _)| slot)
    }

    /// Whether neighbours have no more use for a block: some hold a higher one, and none lists it.
    pub fn have_moved_past(&self, height: u64) -> bool {
        let mut listed = self.heard.values().flat_map(|(inventory, _)| &inventory.heights);
        listed.clone().any(|&(other, is_held)| is_held && other > height)
            && listed.all(|&(other, _)| other != height)
    }

    pub fn is_on_offer(&self, height: u64) -> bool {
        self.holders(height).next().is_some()
    }

    /// Whether this node or a neighbour has yet to get a block from the other.
    pub fn is_owed(&self, entry: &Entry) -> bool {
        let lacked = (entry.header.height(), false);
        match entry.state {
            State::Held => self.heard.values().any(|(it, _)| it.heights.contains(&lacked)),
            State::Cancelled => false,
            _ if entry.failures == 0 => self.is_on_offer(entry.header.height()),
            // A few liars could offer a pruned block for ever, and so hold the watermark back.
            _ => self.holders(entry.header.height()).count() * 2 > self.heard.len(),
        }
    }

    pub fn handle_inventory(&mut self, now: Time, slot: Slot, inventory: Inventory) {
        if now < self.fresh_from {
            return;
        }
        let since = self.heard.get(slot).map_or(now, |&(_, since)| since);
        self.heard.insert(slot, (inventory, since));
        self.first_heard_at = self.first_heard_at.min(now);
    }

    /// Whether a quorum of neighbours has sent inventories, and at least half of them hold a block.
    pub fn do_most_hold(&self, height: u64) -> bool {
        self.has_quorum() && self.holders(height).count() * 2 >= self.heard.len()
    }

    /// Whether a quorum of neighbours has sent inventories, and most of them have yet to get a block.
    pub fn do_most_lack(&self, height: u64) -> bool {
        self.has_quorum() && !self.do_most_hold(height) && !self.have_moved_past(height)
    }

    fn has_quorum(&self) -> bool {
        self.heard.len() >= self.quorum.max(1)
    }

    /// Sends this node's inventory if it is time, and asks for the headers that it lacks.
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        config: &Config,
        window: &Window,
        neighbours: &Neighbours,
        uplink: &mut Uplink,
        rng: &mut impl Rng,
    ) {
        // A link that has gone silent is dropped well within `OUT_OF_TOUCH_AFTER`.
        if neighbours.sources().next().is_some() {
            self.keep_in_touch(now);
        }
        if let Some(frame) = self.poll_inventory(now, window).map(Frame::Inventory) {
            neighbours.iter().for_each(|(_, neighbour)| uplink.queue_control(neighbour.id, &frame));
        }
        let me = config.roster.find(&config.identity.key());
        let (mut answered, mut is_waiting) = (0, false);
        for (slot, neighbour) in neighbours.iter() {
            let Some((inventory, since)) = self.heard.get(slot) else { continue };
            // Heights that this node may produce count even above the limit: it must learn of all
            // that it has signed, wherever its position is.
            let is_near = |&height: &u64| {
                height <= window.position.limit()
                    || me.is_some_and(|me| config.roster.may_produce(me, height))
            };
            let listed = inventory.heights.iter().map(|it| it.0).filter(is_near);
            let lacking: Vec<_> = (listed.take(config.retain_blocks + EARLY_BLOCKS))
                .filter(|&height| window.lacks(height) && !window.gate.has_shown(slot, height))
                .collect();
            if lacking.is_empty() {
                let is_patient = now - self.first_heard_at >= TRUST_UNSYNCED_AFTER;
                answered += usize::from(inventory.synced || is_patient);
            }
            if !lacking.is_empty() {
                // A neighbour that links late gets a shorter wait, from the quorum at the latest, or
                // it could keep a producer from signing by reconnecting.
                is_waiting |= now - self.first_heard_at < BACK_UP_WITHIN
                    || now - self.quorum_at.min(*since) < SEND_EVERY;
                // At random, so that neighbours share the work and false heights crowd none out.
                let heights = lacking.into_iter().sample(rng, MAX_ASKED);
                uplink.queue_control(neighbour.id, &Frame::HeaderRequest(heights));
            }
        }
        if answered < self.needed() {
            return;
        }
        self.quorum_at = self.quorum_at.min(now);
        if self.synced_at.is_none() && !is_waiting {
            (self.synced_at, self.has_ever_synced) = (Some(now), true);
            self.send_soon();
        }
    }

    fn poll_inventory(&mut self, now: Time, window: &Window) -> Option<Inventory> {
        if std::mem::replace(&mut self.version, window.version()) != window.version() {
            self.send_at = self.send_at.min(now + REPEAT_EVERY * REPEATS.into());
        }
        if now < self.send_at {
            return None;
        }
        self.send_at = now + if self.repeats_left > 0 { REPEAT_EVERY } else { SEND_EVERY };
        self.repeats_left = self.repeats_left.saturating_sub(1);
        let (synced, position) = (self.synced_at.is_some(), window.position.told());
        Some(Inventory { synced, position, heights: window.heights() })
    }

    /// How many neighbours must answer. The quorum guards against signing a height twice with an old
    /// disk. After an absence the node still knows what it has signed, and needs only the news.
    fn needed(&self) -> usize {
        if self.has_ever_synced { self.quorum.min(1) } else { self.quorum }
    }

    /// Notes that the mesh is within hearing. After an absence, the node has to sync again.
    fn keep_in_touch(&mut self, now: Time) {
        if self.is_out_of_touch(now) {
            (self.first_heard_at, self.quorum_at, self.synced_at) = (Time::MAX, Time::MAX, None);
            (self.heard, self.fresh_from) = (Slots::default(), now + BACKLOG_TAKES);
        }
        self.heard_at = now;
    }

    /// Whether the mesh may have moved on unseen.
    fn is_out_of_touch(&self, now: Time) -> bool {
        now - self.heard_at >= OUT_OF_TOUCH_AFTER && !self.is_sole_producer
    }

    fn send_soon(&mut self) {
        (self.send_at, self.repeats_left) = (Time::ZERO, REPEATS);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;
    use crate::event::Recovered;
    use crate::fixtures::{ME, at, config, header, neighbourhood};

    /// Two neighbours list height 1 at this time. Gives the headers that the node then asks for.
    fn round(inventories: &mut Inventories, window: &Window, ms: u64) -> Vec<u64> {
        let (neighbours, mut uplink) = (neighbourhood(ME, &[20, 20]).neighbours, Uplink::new(1));
        for slot in 0..2 {
            inventories.handle_inventory(
                at(ms),
                slot,
                Inventory { synced: true, position: None, heights: vec![(1, true)] },
            );
        }
        let rng = &mut SmallRng::seed_from_u64(1);
        inventories.handle_upkeep(at(ms), &config(ME), window, &neighbours, &mut uplink, rng);
        let sent = std::iter::from_fn(|| uplink.poll_control());
        let asked = sent.flat_map(|it| match Frame::parse(&it.frames) {
            Ok(Frame::HeaderRequest(heights)) => heights,
            _ => Vec::new(),
        });
        asked.collect()
    }

    #[test]
    fn a_liar_that_links_late_does_not_start_the_wait_afresh() {
        let config = Config { publish_quorum: 1, ..config(ME) };
        let window = Window::new(at(0), &Recovered::default(), &config);
        let (neighbours, mut uplink) = (neighbourhood(ME, &[20, 20]).neighbours, Uplink::new(1));
        let (mut inventories, mut rng) =
            (Inventories::new(at(0), &config), SmallRng::seed_from_u64(1));
        // The honest neighbour has only just started too, so it counts from 2 s.
        inventories.handle_inventory(at(0), 0, Inventory::default());
        let lie = Inventory { heights: vec![(1, true)], ..Inventory::default() };
        inventories.handle_inventory(at(1900), 1, lie);
        let is_synced = [2000, 2900, 3000].map(|ms| {
            inventories.handle_upkeep(at(ms), &config, &window, &neighbours, &mut uplink, &mut rng);
            inventories.synced(at(ms)).is_ok()
        });
        assert_eq!(is_synced, [false, false, true]);
    }

    #[test]
    fn a_node_is_synced_once_it_has_the_headers_that_a_quorum_lists_and_until_it_loses_touch() {
        let config = config(ME);
        let mut window = Window::new(at(0), &Recovered::default(), &config);
        let mut inventories = Inventories::new(at(0), &config);
        assert_eq!(round(&mut inventories, &window, 100), [1, 1]);
        assert!(inventories.synced(at(100)).is_err());
        window.insert(at(150), header(1, 1000));
        assert!(round(&mut inventories, &window, 200).is_empty());
        assert!(inventories.synced(at(200)).is_ok() && inventories.is_on_offer(1));
        assert!(inventories.synced(at(60_000)).is_err());
    }

    #[test]
    fn after_a_try_in_vain_only_the_offers_of_most_neighbours_keep_a_block_listed() {
        let mut window = Window::new(at(0), &Recovered::default(), &config(ME));
        window.insert_missed(at(0), header(1, 1000));
        let is_kept = |window: &Window, offers| {
            let mut inventories = Inventories::new(at(0), &config(ME));
            for slot in 0..3 {
                let heights = vec![(1, slot < offers)];
                let inventory = Inventory { synced: true, position: None, heights };
                inventories.handle_inventory(at(60_000), slot, inventory);
            }
            inventories.is_owed(window.get(1).unwrap())
        };
        assert!(is_kept(&window, 1));
        window.fail(at(0), 1);
        assert!(!is_kept(&window, 1) && is_kept(&window, 2));
    }
}
