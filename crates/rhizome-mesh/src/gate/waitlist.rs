//! The headers that wait in the gate, in three rooms for each neighbour, so that no kind displaces another.
//!
//! | Room | Holds | A full one drops |
//! |---|---|---|
//! | Recent | As many as an inventory can list, so that a node can sync even if its judge lets none in | The farthest from the position |
//! | Older | As many of those that only a backlist has | The one that has waited longest, unless the host needs it next |
//! | Ignored | A window and a tail of those that will never enter | The farthest from the position |

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rhizome_link::Time;
use rhizome_multicast::slot::{Slot, SlotSet};
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::Height;
use rhizome_wire::wire::MAX_HEIGHTS;

use crate::catch_up::owed;
use crate::config::{EARLY_BLOCKS, MOST_YOUNG_BLOCKS};
use crate::inventories::Inventories;
use crate::table::Table;

/// The ignored headers are counted once for so many that are shown, since there may be thousands.
const COUNT_IGNORED_EVERY: u64 = 256;

/// A height, and the digest of a header for it.
pub(super) type HeaderKey = (Height, [u8; 32]);

pub(super) struct Waiting {
    pub header: SignedHeader,
    /// When the block was published, if a neighbour announced it as live.
    pub born: Option<Time>,
    /// The neighbours that have sent this header.
    pub shown_by: SlotSet,
    /// Over half of the members hold no block at this height that the node would take.
    pub is_excuse: bool,
    /// This node has inherited the block, so the header waits even if no neighbour lists it.
    pub is_inherited: bool,
    /// How many headers had been shown when this one last was.
    turn: u64,
}

impl Waiting {
    fn has_holder(&self) -> bool {
        self.is_inherited || !self.shown_by.is_empty()
    }
}

#[derive(Default)]
pub(super) struct Waitlist {
    /// These may yet enter.
    pub put_off: BTreeMap<HeaderKey, Waiting>,
    /// These never will. They stay so that the node does not request and judge them again.
    pub ignored: BTreeMap<HeaderKey, Waiting>,
    /// How many headers have been shown.
    turns: u64,
}

impl Waitlist {
    /// Makes a header wait, unless it does.
    pub fn insert(&mut self, header: &SignedHeader, is_ignored: bool) -> &mut Waiting {
        let key = key_of(header);
        let is_ignored =
            self.ignored.contains_key(&key) || is_ignored && !self.put_off.contains_key(&key);
        let room = if is_ignored { &mut self.ignored } else { &mut self.put_off };
        room.entry(key).or_insert_with(|| Waiting {
            header: header.clone(),
            born: None,
            shown_by: SlotSet::default(),
            is_excuse: false,
            is_inherited: false,
            turn: 0,
        })
    }

    pub fn ignore(&mut self, key: HeaderKey) {
        self.ignored.extend(self.put_off.remove_entry(&key));
    }

    pub fn at(&self, height: Height) -> impl Iterator<Item = &Waiting> {
        self.put_off_at(height).chain(self.ignored_at(height))
    }

    pub fn put_off_at(&self, height: Height) -> impl Iterator<Item = &Waiting> {
        self.put_off.range(keys_at(height)).map(|(_, waiting)| waiting)
    }

    pub fn ignored_at(&self, height: Height) -> impl Iterator<Item = &Waiting> {
        self.ignored.range(keys_at(height)).map(|(_, waiting)| waiting)
    }

    pub fn within_mut(
        &mut self,
        heights: RangeInclusive<Height>,
    ) -> impl Iterator<Item = &mut Waiting> {
        let keys = (*heights.start(), [0; 32])..=(*heights.end(), [u8::MAX; 32]);
        let put_off = self.put_off.range_mut(keys.clone());
        put_off.chain(self.ignored.range_mut(keys)).map(|(_, waiting)| waiting)
    }

    pub fn retain(&mut self, stays: impl Fn(&Waiting) -> bool) {
        self.put_off.retain(|_, waiting| stays(waiting));
        self.ignored.retain(|_, waiting| stays(waiting));
    }

    /// Drops the headers up to a height.
    pub fn prune(&mut self, floor: Height) {
        for room in [&mut self.put_off, &mut self.ignored] {
            room.extract_if(..=(floor, [u8::MAX; 32]), |_, _| true).for_each(drop);
        }
    }

    /// Drops these headers, if no neighbour has shown them and they are not inherited.
    pub fn drop_unheld(&mut self, keys: impl IntoIterator<Item = HeaderKey>) {
        for key in keys {
            for room in [&mut self.put_off, &mut self.ignored] {
                room.extract_if(key..=key, |_, waiting| !waiting.has_holder()).for_each(drop);
            }
        }
    }

    pub fn leave(&mut self, slot: Slot) {
        self.within_mut(Height::ZERO..=Height::MAX)
            .for_each(|waiting| waiting.shown_by.remove(slot));
        self.retain(Waiting::has_holder);
    }

    /// Notes that a neighbour has sent a header, and makes room for it. Returns whether that header was waiting here.
    pub fn record_shown(
        &mut self,
        slot: Slot,
        (header, born): (&SignedHeader, Option<Time>),
        (table, inventories): (&Table, &Inventories),
    ) -> bool {
        let key = key_of(header);
        let Some(waiting) = self.put_off.get_mut(&key).or_else(|| self.ignored.get_mut(&key))
        else {
            return false;
        };
        waiting.born = waiting.born.or(born);
        if !waiting.shown_by.contains(slot) {
            waiting.shown_by.insert(slot);
            self.turns += 1;
            waiting.turn = self.turns;
            self.trim_put_off(slot, table, inventories);
            if self.turns.is_multiple_of(COUNT_IGNORED_EVERY) {
                self.trim_ignored(table);
            }
        }
        true
    }

    fn trim_put_off(&mut self, slot: Slot, table: &Table, inventories: &Inventories) {
        if self.put_off.len() <= MAX_HEIGHTS {
            return;
        }
        let shown = self.put_off.values_mut().filter(|waiting| waiting.shown_by.contains(slot));
        let (mut older, mut recent): (Vec<_>, Vec<_>) =
            shown.partition(|waiting| inventories.is_left_out(slot, waiting.header.height()));
        if recent.len() > MAX_HEIGHTS {
            recent.sort_by_key(|waiting| distance(waiting, table));
        }
        if older.len() > MAX_HEIGHTS {
            let (next, mut places) = (owed::next_to_host(table), 0..EARLY_BLOCKS);
            older.sort_by_cached_key(|waiting| {
                let is_next =
                    next.as_ref().is_some_and(|next| next.contains(&waiting.header.height()));
                std::cmp::Reverse((is_next && places.next().is_some(), waiting.turn))
            });
        }
        for waiting in
            [recent, older].into_iter().flat_map(|room| room.into_iter().skip(MAX_HEIGHTS))
        {
            waiting.shown_by.remove(slot);
        }
        self.put_off.retain(|_, waiting| waiting.has_holder());
    }

    fn trim_ignored(&mut self, table: &Table) {
        let tail = if table.keeps_by_time() { MOST_YOUNG_BLOCKS } else { 0 };
        let most = MAX_HEIGHTS + table.retain() + tail;
        if self.ignored.len() <= most {
            return;
        }
        let mut nearest_first = Vec::from_iter(self.ignored.values_mut());
        nearest_first.sort_by_key(|waiting| distance(waiting, table));
        let mut counts = BTreeMap::<Slot, usize>::new();
        for waiting in nearest_first {
            let has_room = |&slot: &Slot| {
                let count = counts.entry(slot).or_default();
                *count += 1;
                *count <= most
            };
            waiting.shown_by = waiting.shown_by.iter().filter(has_room).collect();
        }
        self.ignored.retain(|_, waiting| waiting.has_holder());
    }
}

fn distance(waiting: &Waiting, table: &Table) -> u64 {
    table.position().reached().0.abs_diff(waiting.header.height().0)
}

fn keys_at(height: Height) -> RangeInclusive<HeaderKey> {
    (height, [0; 32])..=(height, [u8::MAX; 32])
}

pub(super) fn key_of(header: &SignedHeader) -> HeaderKey {
    (header.height(), *header.digest())
}
