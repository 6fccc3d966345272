//! Telling neighbours what this node has and wants of a block, and hearing the same from them.

use std::time::Duration;

use rhizome_codec::GENERATION_PIECES;
use rhizome_link::Time;

use super::order::MAX_DISTANCE;
use super::{Mesh, supplier};
use crate::block::{STATUS_GAP, Spares, Stage, Transfer};
use crate::catalogue::State;
use crate::config::{in_ms, ms};
use crate::peer::{Peer, Slot};
use crate::routes::Routes;
use crate::supply::piece_wire_bytes;
use crate::wire::{Entry, Frame, Have, LANES, MAX_HAVES, Status};
use crate::{SignedHeader, Suite};

/// How often a neighbour hears a status that it has no present use for.
const SLOW: Duration = Duration::from_millis(200);
/// A block that has got nowhere for this long is reported on slowly.
const QUIET: Duration = Duration::from_millis(800);

impl<S: Suite> Mesh<S> {
    pub(super) fn hear_status(&mut self, now: Time, slot: Slot, number: u64, status: &Status) {
        if !self.peers.get_mut(slot).is_some_and(|peer| peer.statuses.take(now)) {
            return;
        }
        let Some(listing) = self.catalogue.get(status.height) else { return };
        let count = listing.header.fields().geometry.generations();
        let range = usize::from(status.first)..usize::from(status.first) + status.haves.len();
        if listing.header.tag() != status.tag {
            // One of the two headers is evidence to whoever holds the other.
            return self.hear_ask(now, slot, &[status.height]);
        }
        if range.end > count {
            return;
        }
        let (Some(peer), Some(block)) =
            (self.peers.get_mut(slot), self.blocks.get_mut(&status.height))
        else {
            if listing.state == State::Held {
                self.hear_status_of_stored(now, slot, status);
            }
            return;
        };
        if block.shuts_out(now, slot) {
            return;
        }
        let dealings = block.dealings_with(slot);
        if dealings.heard.is_some_and(|newest| number < newest) {
            return;
        }
        dealings.heard = Some(number);
        dealings.land(status.through, range.clone());
        peer.backlog = status.backlog;

        let supplier = supplier!(self, now, block);
        let mut awaits_check = false;
        for (generation, &have) in range.zip(&status.haves) {
            if note_have(now, block, generation, slot, have) {
                let state = &block.generations[generation];
                awaits_check |= have.is_wanted() && state.rank() > state.proven_rank();
                if have.has_manifest() && have.rank() > 0 {
                    date_by_neighbour(now, block, generation, slot, peer, supplier.routes);
                }
            }
            if have.is_wanted() {
                block.wanted_at = now;
                let dealings = block.dealings_with(slot);
                if dealings.needs_ration(generation)
                    && dealings.supplies[generation].flying == 0
                    && peer.rations.take(now)
                {
                    dealings.supplies[generation].ration = GENERATION_PIECES as u8;
                }
                supplier.offer(block, generation, slot, peer);
            }
        }

        if awaits_check {
            self.peers.iter_mut().for_each(|(_, peer)| peer.inbox.hurry());
        }

        // It keeps asking until it has everything. The answer also tells it that a run is over.
        let interval = ms(self.config.tuning.status_ms);
        let dealings = block.dealings_with(slot);
        if !dealings.has_all() {
            dealings.status_due = dealings.status_due.min(now.max(dealings.status_sent + interval));
        }
    }

    pub(super) fn next_status(&self) -> Time {
        let blocks = self.blocks.values().filter(|block| block.stage != Stage::Saving);
        let dealings = blocks.flat_map(|block| block.dealings.iter());
        let times = dealings.map(|(_, with)| {
            with.awaited.map_or(with.status_due, |(_, at)| at.min(with.status_due))
        });
        times.min().unwrap_or(Time::MAX)
    }

    /// Queues every status that is due.
    pub(super) fn note_statuses(&mut self, now: Time) {
        let mut due = Vec::new();
        for block in self.blocks.values_mut().filter(|block| block.stage != Stage::Saving) {
            for (slot, dealings) in block.dealings.iter_mut() {
                if dealings.awaited.take_if(|awaited| awaited.1 <= now).is_some() {
                    dealings.hurry_status(now, 1);
                }
                if dealings.status_due <= now {
                    due.push((block.id.height, slot));
                }
            }
        }
        for (height, slot) in due {
            self.note_status(now, height, slot);
        }
    }

    fn note_status(&mut self, now: Time, height: u64, slot: Slot) {
        let (Some(peer), Some(block)) = (self.peers.get(slot), self.blocks.get_mut(&height)) else {
            return;
        };
        let (id, age) = (peer.id, block.age(now));
        let mut haves = block.haves.clone();
        if block.spares == Spares::False {
            // Else neighbours would think that it has enough, and stop answering.
            let held = (block.sources()..haves.len()).filter(|&spare| block.is_whole(spare));
            held.for_each(|spare| haves[spare] = Have::default());
        }
        let undealt = block.own.is_some() && hide_undealt(now, block, &mut haves);
        let unproven = id == block.producer && hide_unproven(block, &mut haves);
        let first = if block.lacking() > 0 { 0 } else { block.sources() };
        for (generation, have) in haves.iter_mut().enumerate().skip(first) {
            if block.generations[generation].is_ordered_from(slot) && block.wants(generation) {
                *have = have.wanting(true);
            }
        }

        let unfinished = block.lacking() > 0 || undealt || unproven;
        let quiet = now - block.progress_at > QUIET;
        let dealings = block.dealings_with(slot);
        let unaware = dealings.heard.is_none() && age.is_some();
        let interested = dealings.ordered > 0 || age.is_some();
        dealings.status_sent = now;
        dealings.status_due = if dealings.status_repeats > 0 {
            dealings.status_repeats -= 1;
            now + STATUS_GAP
        } else if !unfinished && !unaware {
            Time::MAX
        } else if (interested || dealings.heard.is_none()) && !quiet {
            now + ms(self.config.tuning.status_ms)
        } else {
            now + SLOW
        };

        let (header, age) = (block.header.clone(), block.announced_age(now));
        if unaware {
            self.note(id, &Frame::Header { age, header: header.as_bytes() });
        }
        self.note_haves(now, slot, &header, &haves);
    }

    /// Tells a neighbour that this node has all of a block that is not in memory.
    pub(super) fn say_held(&mut self, now: Time, slot: Slot, height: u64) {
        if let (Some(peer), Some(listing)) = (self.peers.get_mut(slot), self.catalogue.get(height))
            && peer.replies.take(now)
        {
            let header = listing.header.clone();
            let geometry = header.fields().geometry;
            let whole = |generation| Have::new(geometry.pieces(generation), true, false);
            let haves: Vec<_> = (0..geometry.sources()).map(whole).collect();
            self.note_haves(now, slot, &header, &haves);
        }
    }

    /// Withdraws any standing orders for a block from a neighbour that is to take no part in it.
    pub(super) fn say_nothing_wanted(&mut self, now: Time, slot: Slot, height: u64) {
        if let (Some(peer), Some(listing)) = (self.peers.get_mut(slot), self.catalogue.get(height))
            && peer.replies.take(now)
        {
            let header = listing.header.clone();
            let haves = vec![Have::default(); header.fields().geometry.generations()];
            self.note_haves(now, slot, &header, &haves);
        }
    }

    fn note_haves(&mut self, now: Time, slot: Slot, header: &SignedHeader, haves: &[Have]) {
        let Some(peer) = self.peers.get(slot) else { return };
        let (id, through) = (peer.id, peer.inbox.through(now) as u32);
        let queued: usize = self.peers.iter().map(|(_, peer)| peer.outbox.live_datagrams()).sum();
        let bits = (queued * piece_wire_bytes(self.config.roster.width()) * 8) as u64;
        let backlog = Duration::from_micros(bits * 1_000_000 / self.overlay.uplink_rate().max(1));
        for (index, haves) in haves.chunks(MAX_HAVES).enumerate() {
            let (height, tag, first) = (header.height(), header.tag(), (index * MAX_HAVES) as u16);
            let status = Status { height, tag, through, backlog, first, haves: haves.to_vec() };
            self.note(id, &Frame::Status(status));
        }
    }
}

/// Books what a neighbour says of one generation. Returns whether that is news.
fn note_have<S: Suite>(
    now: Time,
    block: &mut Transfer<S>,
    generation: usize,
    slot: Slot,
    have: Have,
) -> bool {
    let pieces = block.generations[generation].shape.pieces;
    let dealings = block.dealings_with(slot);
    let old = std::mem::replace(&mut dealings.supplies[generation].have, have);
    if old == have {
        return false;
    }
    dealings.whole =
        dealings.whole + usize::from(have.is_whole(pieces)) - usize::from(old.is_whole(pieces));
    block.set_wanted(now, generation, slot, have.is_wanted());
    let state = &mut block.generations[generation];
    if state.order.is_some_and(|order| order.from == slot) && have.rank() * 4 > pieces * 3 {
        state.claimed_at = state.claimed_at.min(now);
    }
    if have.is_whole(pieces) {
        state.offered_at = state.offered_at.min(now);
        block.note_spread(now, generation, slot);
    }
    true
}

/// A neighbour has some of a generation. That says when this node should have it, and how true the
/// neighbour's offer was.
fn date_by_neighbour<S: Suite>(
    now: Time,
    block: &mut Transfer<S>,
    generation: usize,
    slot: Slot,
    peer: &Peer<S>,
    routes: Option<&Routes>,
) {
    let lane = generation % LANES;
    let theirs = match routes.map(|routes| routes.entry(slot, lane)) {
        _ if peer.id == block.producer => Some(0),
        Some(Entry::Offer { distance, .. }) => Some(distance),
        _ => None,
    };
    let since_dealt = theirs.map(|theirs| ms(theirs.into()) + peer.one_way());
    let due = match (routes.and_then(|routes| routes.distance(lane)), since_dealt) {
        (Some(mine), Some(since_dealt)) => now + ms(mine.into()).min(MAX_DISTANCE) - since_dealt,
        _ => now,
    };
    let state = &mut block.generations[generation];
    state.due = state.due.min(due);
    if let (Some(age), Some(since_dealt)) = (block.age(now), since_dealt) {
        let expected = block.header.fields().pace * generation as u32 + since_dealt;
        block.dealings_with(slot).lags.note(lane, in_ms(age) - in_ms(expected));
    }
}

/// Tells the producer that a generation from others is whole only once that is proven. Else junk
/// could make this node claim one that is not out yet, which is a lie. Returns whether it hid any.
fn hide_unproven<S: Suite>(block: &Transfer<S>, haves: &mut [Have]) -> bool {
    let mut hid = false;
    for (have, state) in haves.iter_mut().zip(&block.generations) {
        if !state.is_dealt && have.is_whole(state.shape.pieces) {
            *have = Have::new(state.proven_rank(), state.manifest.is_some(), false);
            hid |= !have.is_whole(state.shape.pieces);
        }
    }
    hid
}

/// Has the producer own up only to generations that it has dealt, or should have by now. Else its
/// neighbours would think the rest late, and all order it at once. Returns whether it hid any.
fn hide_undealt<S: Suite>(now: Time, block: &Transfer<S>, haves: &mut [Have]) -> bool {
    let Some(age) = block.age(now) else { return false };
    let each = block.header.fields().pace.mul_f32(1.3);
    let overdue = age.div_duration_f32(each) as usize;
    let mut hid = false;
    for (have, state) in haves.iter_mut().zip(&block.generations).skip(overdue) {
        if state.sent_to.is_empty() {
            *have = Have::default();
            hid = true;
        }
    }
    hid
}
