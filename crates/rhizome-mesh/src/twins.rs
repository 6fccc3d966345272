//! Passing on *twins*: headers of different producers for the same bytes at one height.
//!
//! Twins are no [conflict](crate::Conflict), and inventories, polls and fingerprints do not tell them apart. But a verdict
//! is about a header. A node whose judge has refused one twin would waive the height, unless it is shown the other.
//! So a node that knows of twins sends each neighbour those that it admits, on each new link and at each request.
//!
//! Invariant: each open height has room for two headers. The room for further ones is each producer's own, so none can
//! crowd out another's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::Links;
use rhizome_multicast::slot::{Slot, Slots};
use rhizome_overlay::PublicKey;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::Height;
use rhizome_wire::wire::Frame;

const MAX_FURTHER: usize = 128;
const TELL_EVERY: Duration = Duration::from_millis(250);
/// The most headers that a neighbour gets at once.
const TOLD_AT_ONCE: usize = 4;
/// Nothing acknowledges a header that is not live. At 30 % loss, so many copies miss once in 15,000 times.
const COPIES: u8 = 8;

type Key = (Height, PublicKey);

#[derive(Default)]
pub(crate) struct Twins {
    known: BTreeMap<Key, SignedHeader>,
    /// Each producer's heights at which its header came third or later.
    further: BTreeMap<PublicKey, BTreeSet<Height>>,
    /// How many more copies each neighbour gets.
    untold: Slots<BTreeMap<Key, u8>>,
    tell_at: Time,
}

pub(crate) fn are_twins(one: &SignedHeader, other: &SignedHeader) -> bool {
    one.name() == other.name() && one.fields().producer != other.fields().producer
}

impl Twins {
    pub fn join(&mut self, slot: Slot) {
        self.untold.insert(slot, self.known.keys().map(|&key| (key, COPIES)).collect());
    }

    pub fn leave(&mut self, slot: Slot) {
        self.untold.remove(slot);
    }

    pub fn has(&self, header: &SignedHeader) -> bool {
        self.known.contains_key(&key_of(header))
    }

    /// Takes in a header that this node admits, and that has a twin.
    pub fn record(&mut self, header: &SignedHeader) {
        if self.has(header) {
            return;
        }
        let key = key_of(header);
        self.known.insert(key, header.clone());
        for untold in self.untold.values_mut() {
            untold.insert(key, COPIES);
        }
        if self.known.range(keys_at(key.0)).nth(2).is_some() {
            let further = self.further.entry(key.1).or_default();
            further.insert(key.0);
            if further.len() > MAX_FURTHER
                && let Some(oldest) = further.pop_first()
            {
                self.known.remove(&(oldest, key.1));
            }
        }
    }

    pub fn handle_request(&mut self, slot: Slot, heights: &[Height]) {
        let Some(untold) = self.untold.get_mut(slot) else { return };
        for &height in heights {
            untold.extend(self.known.range(keys_at(height)).map(|(&key, _)| (key, COPIES)));
        }
    }

    pub fn handle_upkeep(&mut self, now: Time, floor: Height, links: &mut Links<'_>) {
        if now < self.tell_at {
            return;
        }
        self.tell_at = now + TELL_EVERY;
        self.known.retain(|key, _| key.0 > floor);
        for (slot, neighbour) in links.neighbours.iter() {
            let Some(untold) = self.untold.get_mut(slot) else { continue };
            untold.retain(|key, copies| *copies > 0 && self.known.contains_key(key));
            // Each header has its first copy before any has a second, and the newest go first.
            let mut due = Vec::from_iter(untold.iter_mut().rev());
            due.sort_by_key(|(_, copies)| std::cmp::Reverse(**copies));
            for (key, copies) in due.into_iter().take(TOLD_AT_ONCE) {
                *copies -= 1;
                let header = self.known[key].as_bytes();
                links.send(neighbour.id, &Frame::Header { age: None, header });
            }
        }
    }
}

fn keys_at(height: Height) -> RangeInclusive<Key> {
    (height, PublicKey([0; 32]))..=(height, PublicKey([u8::MAX; 32]))
}

fn key_of(header: &SignedHeader) -> Key {
    (header.height(), header.fields().producer)
}
