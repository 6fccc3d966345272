//! Finding the [`Conflict`]s among all signed headers that a node sees, and telling every neighbour of them.
//!
//! The table lists one header for a height. This module also remembers those that wait, are refused, come third or are
//! segments, and the delivered ones for a while after their pruning. A neighbour gets each conflict on each new link,
//! until it acknowledges that. So a node hears of it however long it was away.
//!
//! Invariants:
//! - Both headers of a conflict have been verified here, and the roster admitted the second.
//! - The host hears of a conflict once, and is asked to keep it before it is told of the dispute.
//! - Each signature that this module checks is charged to a link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{Budget, Time};
use rhizome_multicast::Links;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::{Slot, Slots};
use rhizome_overlay::PublicKey;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::wire::Frame;

use crate::conflicts::{Conflict, ConflictName, Conflicts};
use crate::event::{Event, Recovered};
use crate::table::Table;

/// The most pruned blocks whose headers are remembered.
const MAX_PRUNED: usize = 1024;
/// The most undelivered headers that are remembered of each producer.
const MAX_SEEN: usize = 32;
const TELL_EVERY: Duration = Duration::from_millis(500);
/// The most conflicts that a neighbour gets at once.
const TOLD_AT_ONCE: usize = 4;

struct Link {
    untold: BTreeSet<ConflictName>,
    checks: Budget,
}

pub(crate) struct Disputes {
    conflicts: Conflicts<()>,
    delivered: BTreeMap<Height, SignedHeader>,
    /// Each producer's other headers, oldest first.
    seen: BTreeMap<PublicKey, VecDeque<SignedHeader>>,
    links: Slots<Link>,
    /// Paces the disputes at pruned heights, so that a producer cannot sign the log's history away in one burst.
    late: Budget,
    tell_at: Time,
    /// A judge gives no verdict on a pruned height, so another producer's header disputes nothing there.
    pub has_judge: bool,
}

impl Disputes {
    pub fn new(recovered: &Recovered) -> Disputes {
        let mut conflicts = Conflicts::default();
        for conflict in &recovered.conflicts {
            conflicts.insert(conflict.clone(), ());
        }
        let delivered = recovered.pruned.iter().chain(&recovered.held).chain(&recovered.lost);
        Disputes {
            conflicts,
            delivered: delivered.map(|header| (header.height(), header.clone())).collect(),
            seen: BTreeMap::new(),
            links: Slots::default(),
            late: Budget::per_second(1, 128),
            tell_at: Time::default(),
            has_judge: false,
        }
    }

    pub fn join(&mut self, slot: Slot) {
        let link =
            Link { untold: self.conflicts.names().collect(), checks: Budget::per_second(32, 128) };
        self.links.insert(slot, link);
    }

    pub fn record_delivered(&mut self, header: &SignedHeader) {
        self.delivered.insert(header.height(), header.clone());
        if let Some(seen) = self.seen.get_mut(&header.fields().producer) {
            seen.retain(|other| other.height() != header.height());
        }
    }

    /// Whether a neighbour may have a header or a conflict checked now.
    pub fn allow_check(&mut self, now: Time, slot: Slot) -> bool {
        self.links.get_mut(slot).is_some_and(|link| link.checks.take(now))
    }

    /// Whether a header is worth the check of its signature, although the gate may have no use for it.
    pub fn has_use_for(&self, header: &SignedHeader, table: &Table) -> bool {
        let is_third = || {
            table.listed(header.height()).is_some_and(|entry| entry.is_disputed())
                && self.alike(header, table).next().is_none()
        };
        (self.conflict_with(header, table).is_some() || is_third()) && table.fits(header)
    }

    /// Takes in a neighbour's conflict. Returns whether the signatures that this node has a use for are true.
    pub fn handle_conflict<B: Backend>(
        &mut self,
        now: Time,
        conflict: &Conflict,
        table: &Table,
        events: &mut VecDeque<Event>,
    ) -> bool {
        let is_new_case = conflict.culprit().is_some_and(|culprit| {
            self.conflicts.has_room_for(&culprit)
                && !self.conflicts.has_case(&culprit, conflict.height())
        });
        for header in conflict.headers() {
            if is_new_case || self.has_use_for(header, table) {
                if !header.is_signed::<B>() {
                    return false;
                }
                self.handle_signed(now, header, table, events);
            }
        }
        true
    }

    /// Takes in a header whose signature holds, whether or not it will be listed.
    pub fn handle_signed(
        &mut self,
        now: Time,
        header: &SignedHeader,
        table: &Table,
        events: &mut VecDeque<Event>,
    ) {
        if !table.fits(header) {
            return;
        }
        if let Some(conflict) = self.conflict_with(header, table) {
            if header.height() > table.floor() || self.late.take(now) {
                self.record(conflict, events);
            }
            return;
        }
        let seen = self.seen.entry(header.fields().producer).or_default();
        if seen.iter().all(|other| other != header && !other.continues(header)) {
            seen.retain(|other| other.height() > table.floor() && !header.continues(other));
            if seen.len() == MAX_SEEN {
                seen.pop_front();
            }
            seen.push_back(header.clone());
        }
    }

    /// Keeps a conflict, and tells the host and the neighbours if it is new.
    pub fn record(&mut self, conflict: Conflict, events: &mut VecDeque<Event>) {
        let (name, height) = (conflict.name(), conflict.height());
        let culprit = conflict.culprit().filter(|key| !self.conflicts.has_case(key, height));
        if !self.conflicts.insert(conflict.clone(), ()) {
            return;
        }
        for (_, link) in self.links.iter_mut() {
            link.untold.insert(name);
        }
        let [first, second] =
            conflict.headers().each_ref().map(|header| Bytes::copy_from_slice(header.as_bytes()));
        let disputed = conflict.disputed().map(|hashes| Event::Disputed { height, hashes });
        events.push_back(Event::Conflict(conflict));
        events.extend(culprit.map(|producer| Event::Evidence { producer, height, first, second }));
        events.extend(disputed);
    }

    /// A neighbour knows of a conflict, or has no use for it.
    pub fn handle_heard(&mut self, slot: Slot, name: ConflictName) {
        if let Some(link) = self.links.get_mut(slot) {
            link.untold.remove(&name);
        }
    }

    /// A neighbour that asks for these headers may have a use for their conflicts by now.
    pub fn handle_request(&mut self, slot: Slot, heights: &[Height]) {
        if let Some(link) = self.links.get_mut(slot) {
            let conflicts = heights.iter().flat_map(|&height| self.conflicts.at(height));
            link.untold.extend(conflicts.map(|(conflict, ())| conflict.name()));
        }
    }

    pub fn leave(&mut self, slot: Slot) {
        self.links.remove(slot);
    }

    pub fn handle_upkeep(&mut self, now: Time, floor: Height, links: &mut Links<'_>) {
        if now < self.tell_at {
            return;
        }
        self.tell_at = now + TELL_EVERY;
        if let Some((&oldest, _)) = self.delivered.range(..=floor).nth_back(MAX_PRUNED - 1) {
            self.delivered = self.delivered.split_off(&oldest);
        }
        let oldest = self.delivered.keys().next();
        self.conflicts.prune(oldest.map_or(floor, |oldest| oldest.below().min(floor)));
        for (slot, neighbour) in links.neighbours.iter() {
            let Some(Link { untold, .. }) = self.links.get_mut(slot) else { continue };
            untold.retain(|name| self.conflicts.get(name).is_some());
            let newest = untold.iter().rev().take(TOLD_AT_ONCE);
            for conflict in newest.filter_map(|name| self.conflicts.get(name)) {
                let headers = conflict.headers().each_ref().map(SignedHeader::as_bytes);
                links.send(neighbour.id, &Frame::Conflict(headers));
            }
        }
    }

    /// The blocks that dispute listed ones.
    pub fn rivals(&self, table: &Table) -> impl Iterator<Item = BlockName> {
        self.conflicts.starting_at(table.floor()).filter_map(|(conflict, ())| {
            let (height, hashes) = (conflict.height(), conflict.disputed()?);
            let listed = table.listed(height)?.header.hash();
            let side = hashes.iter().position(|&hash| hash == listed)?;
            Some(BlockName { height, hash: hashes[1 - side] })
        })
    }

    /// The blocks at a height whose signed headers this node has seen and remembers.
    pub fn signed_at(&self, height: Height) -> BTreeSet<BlockHash> {
        let disputed = self.conflicts.at(height).flat_map(|(conflict, ())| conflict.headers());
        let headers = disputed.chain(self.seen.values().flatten());
        let whole = headers.filter(|header| header.height() == height && !header.is_segment());
        whole.map(SignedHeader::hash).collect()
    }

    /// The delivered blocks up to a height, highest first.
    pub fn delivered_up_to(&self, height: Height) -> impl Iterator<Item = &SignedHeader> {
        self.delivered.range(..=height).rev().map(|(_, header)| header)
    }

    /// The header that this node goes by at a height, or went by until it pruned that.
    pub fn chosen<'a>(&'a self, height: Height, table: &'a Table) -> Option<&'a SignedHeader> {
        let pruned = || self.delivered.get(&height).filter(|_| height <= table.floor());
        table.listed(height).map(|entry| &entry.header).or_else(pruned)
    }

    /// The known headers of the same producer, signer and height as `header`.
    fn alike<'a>(
        &'a self,
        header: &'a SignedHeader,
        table: &'a Table,
    ) -> impl Iterator<Item = &'a SignedHeader> {
        let origin = |of: &SignedHeader| (of.height(), of.fields().producer, of.fields().signer);
        let seen = self.seen.get(&header.fields().producer).into_iter().flatten();
        let known = self.chosen(header.height(), table).into_iter().chain(seen);
        known.filter(move |other| origin(other) == origin(header))
    }

    /// The new conflict that a header would show. The table finds those between two producers at a listed height, since
    /// the judge has a say in them.
    fn conflict_with(&self, header: &SignedHeader, table: &Table) -> Option<Conflict> {
        let (height, producer) = (header.height(), header.fields().producer);
        let chosen = self.chosen(height, table);
        if chosen == Some(header) {
            return None;
        }
        let with_chosen = chosen.filter(|chosen| {
            let is_judged = self.has_judge || table.lacks_leader(height);
            let is_counted =
                chosen.fields().producer == producer || height <= table.floor() && !is_judged;
            let is_known = |(known, ()): (&Conflict, &())| {
                known.disputed().is_some_and(|hashes| hashes.contains(&chosen.hash()))
                    && (known.culprit().is_some() || chosen.fields().producer != producer)
                    || header.is_segment() && known.culprit() == Some(producer)
            };
            is_counted
                && chosen.fields().has_listed_signer(table.roster())
                && !self.conflicts.at(height).any(is_known)
        });
        let has_room =
            self.conflicts.has_room_for(&producer) && !self.conflicts.has_case(&producer, height);
        let others = self.alike(header, table).filter(|_| has_room);
        with_chosen.into_iter().chain(others).find_map(|first| Conflict::of(first, header))
    }
}
