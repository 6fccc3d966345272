//! The newest report of each member, and the order in which this node took them.
//!
//! Invariants:
//! - A member has one place, in one of the two lanes. So a neighbour that reads on from its last place misses nothing.
//! - Beyond a [`BURST`], a member's report is replaced at most [`PER_PERIOD`] times in a period, however many it signs.
//!   Of two with one serial number the first stays, and the second costs nothing.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_multicast::slot::{Slot, SlotSet};
use rhizome_wire::wire::{AgedReport, Lane, SignedReport};

/// Twice what an honest member signs at most.
const PER_PERIOD: u32 = 4;
/// Enough for a few restarts in a row.
const BURST: u32 = 8;

pub(super) struct Held {
    pub report: SignedReport,
    pub serial: u64,
    taken_at: Time,
    age_when_taken_ms: u32,
    lane: Lane,
    place: u32,
    has_addresses: bool,
    /// The neighbours that have listed this report, and so need not be told of it.
    pub holders: SlotSet,
    /// The member's next report is taken from then on.
    replaceable_at: Time,
    /// When its whole burst is earned back.
    repaid_at: Time,
}

impl Held {
    pub fn age(&self, now: Time) -> Duration {
        Duration::from_millis(self.age_when_taken_ms.into()) + (now - self.taken_at)
    }

    pub fn aged(&self, now: Time) -> AgedReport {
        AgedReport { age_ms: in_ms(self.age(now)), report: self.report.clone() }
    }
}

pub(super) fn in_ms(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}

#[derive(Default)]
pub(super) struct Log {
    /// By the member's id.
    held: Vec<Option<Held>>,
    places: [BTreeMap<u32, PeerId>; 2],
    /// At 40 reports a second, the places last for three years. After that no report is listed until a restart.
    last_place: u32,
}

impl Log {
    pub fn get(&self, member: PeerId) -> Option<&Held> {
        self.held.get(member.0 as usize)?.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (PeerId, &Held)> {
        (0..).zip(&self.held).filter_map(|(id, held)| Some((PeerId(id), held.as_ref()?)))
    }

    /// Whether a report with this number would be news.
    pub fn lacks(&self, member: PeerId, serial: u64) -> bool {
        self.get(member).is_none_or(|held| held.serial < serial)
    }

    /// Whether it would be news, and within the member's ration.
    pub fn takes(&self, now: Time, member: PeerId, serial: u64) -> bool {
        self.get(member).is_none_or(|held| held.serial < serial && held.replaceable_at <= now)
    }

    /// Keeps a verified report, in place of the member's last.
    pub fn insert(&mut self, now: Time, member: PeerId, aged: AgedReport, period: Duration) {
        let (AgedReport { mut age_ms, report }, index) = (aged, member.0 as usize);
        let fields = report.fields();
        let has_addresses = fields.advertised.iter().next().is_some();
        let (mut is_move, mut repaid_at) = (has_addresses, now);
        if self.held.len() <= index {
            self.held.resize_with(index + 1, || None);
        }
        if let Some(last) = self.held[index].take() {
            self.places[last.lane as usize].remove(&last.place);
            is_move |= last.has_addresses;
            repaid_at = repaid_at.max(last.repaid_at);
            // A relay could otherwise make a member that keeps reporting look silent.
            age_ms = age_ms.min(in_ms(now - last.taken_at));
        }
        let (lane, cost) =
            (if is_move { Lane::Moves } else { Lane::Ordinary }, period / PER_PERIOD);
        self.last_place = self.last_place.saturating_add(1);
        self.places[lane as usize].insert(self.last_place, member);
        self.held[index] = Some(Held {
            report,
            serial: fields.serial,
            taken_at: now,
            age_when_taken_ms: age_ms,
            lane,
            place: self.last_place,
            has_addresses,
            holders: SlotSet::default(),
            replaceable_at: repaid_at + cost - cost * (BURST - 1),
            repaid_at: repaid_at + cost,
        });
    }

    /// Records that a neighbour has listed a report, which may be the one that is held.
    pub fn record_holder(&mut self, slot: Slot, member: PeerId, serial: u64) {
        let held = self.held.get_mut(member.0 as usize).and_then(Option::as_mut);
        if let Some(held) = held.filter(|held| held.serial <= serial) {
            held.holders.insert(slot);
        }
    }

    pub fn forget_holder(&mut self, slot: Slot) {
        for held in self.held.iter_mut().flatten() {
            held.holders.remove(slot);
        }
    }

    /// The places of a lane after this one, each with its member and report.
    pub fn after(&self, lane: Lane, place: u32) -> impl Iterator<Item = (u32, PeerId, &Held)> {
        let later = self.places[lane as usize].range((Bound::Excluded(place), Bound::Unbounded));
        later.filter_map(|(&place, &member)| Some((place, member, self.get(member)?)))
    }

    pub fn retain(&mut self, keeps: impl Fn(PeerId) -> bool) {
        for places in &mut self.places {
            for (_, member) in places.extract_if(.., |_, member| !keeps(*member)) {
                self.held[member.0 as usize] = None;
            }
        }
    }
}
