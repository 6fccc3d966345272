//! Small tables and sets with one place for each neighbour.

use rhizome_link::PeerId;
use rhizome_overlay::MAX_NEIGHBOURS;

/// A neighbour's index in every per-neighbour table, below [`MAX_NEIGHBOURS`]. It is fixed while
/// the link lasts and is then given to another peer, so whatever outlives a link uses a `PeerId`.
pub type Slot = usize;

/// The neighbour that a frame came from.
#[derive(Clone, Copy)]
pub struct Sender {
    pub slot: Slot,
    pub id: PeerId,
}

/// A value for every slot, occupied or not.
pub type PerSlot<T> = [T; MAX_NEIGHBOURS];

/// A value for each occupied slot.
pub struct Slots<T>(PerSlot<Option<T>>);

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Slots(std::array::from_fn(|_| None))
    }
}

impl<T> Slots<T> {
    pub fn get(&self, slot: Slot) -> Option<&T> {
        self.0[slot].as_ref()
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut T> {
        self.0[slot].as_mut()
    }

    pub fn insert(&mut self, slot: Slot, value: T) -> Option<T> {
        self.0[slot].replace(value)
    }

    pub fn remove(&mut self, slot: Slot) -> Option<T> {
        self.0[slot].take()
    }

    pub fn first_free(&self) -> Option<Slot> {
        self.0.iter().position(Option::is_none)
    }

    pub fn len(&self) -> usize {
        self.values().count()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &T)> + Clone {
        self.0.iter().enumerate().filter_map(|(slot, value)| Some((slot, value.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Slot, &mut T)> {
        self.0.iter_mut().enumerate().filter_map(|(slot, value)| Some((slot, value.as_mut()?)))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> + Clone {
        self.0.iter().flatten()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut().flatten()
    }
}

impl<T> FromIterator<(Slot, T)> for Slots<T> {
    fn from_iter<I: IntoIterator<Item = (Slot, T)>>(values: I) -> Self {
        let mut slots = Slots::default();
        for (slot, value) in values {
            slots.insert(slot, value);
        }
        slots
    }
}

/// A set of slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotSet(u16);

impl SlotSet {
    pub fn set(&mut self, slot: Slot, member: bool) {
        self.0 = self.0 & !(1 << slot) | u16::from(member) << slot;
    }

    pub fn insert(&mut self, slot: Slot) {
        self.set(slot, true);
    }

    pub fn remove(&mut self, slot: Slot) {
        self.set(slot, false);
    }

    pub fn contains(self, slot: Slot) -> bool {
        self.0 >> slot & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Slot> + Clone {
        (0..MAX_NEIGHBOURS).filter(move |&slot| self.contains(slot))
    }
}

impl FromIterator<Slot> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        SlotSet(slots.into_iter().fold(0, |bits, slot| bits | 1 << slot))
    }
}

/// The upper median.
pub fn median<T: Copy + PartialOrd>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut all = Vec::with_capacity(MAX_NEIGHBOURS);
    all.extend(values);
    all.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
    all.get(all.len() / 2).copied()
}
