//! The table's entries, with an index that keeps a long [tail](super::tail) out of the work for each block.
//!
//! Invariant: each height up to the *edge* that has an entry is either `restless` or in a run of `resting`. Whatever
//! lends an entry for a change makes its height restless, so no caller has to remember the index.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use rhizome_wire::names::Height;
use rhizome_wire::spans::Span;

use super::{Entry, Key, keys};

#[derive(Default)]
pub(super) struct Entries {
    all: BTreeMap<Key, Entry>,
    /// The sum of their [bytes on disk](Entry::disk_bytes).
    bytes: u64,
    /// Those whose headers skip a height.
    skipping: BTreeSet<Key>,
    edge: Height,
    restless: BTreeSet<Height>,
    /// The last height of each run, by its first.
    resting: BTreeMap<Height, Height>,
}

impl Deref for Entries {
    type Target = BTreeMap<Key, Entry>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl FromIterator<(Key, Entry)> for Entries {
    fn from_iter<I: IntoIterator<Item = (Key, Entry)>>(entries: I) -> Self {
        let all = BTreeMap::from_iter(entries);
        let bytes = all.values().map(Entry::disk_bytes).sum();
        let skipping = all.iter().filter(|(_, entry)| skips(entry)).map(|(&key, _)| key).collect();
        Entries { all, bytes, skipping, ..Entries::default() }
    }
}

impl Entries {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn edge(&self) -> Height {
        self.edge
    }

    pub fn insert(&mut self, key: Key, entry: Entry) {
        self.stir(key.0);
        self.bytes += entry.disk_bytes();
        self.skipping.extend(skips(&entry).then_some(key));
        self.bytes -= self.all.insert(key, entry).map_or(0, |former| former.disk_bytes());
    }

    pub fn get_or_insert(&mut self, key: Key, new: impl FnOnce() -> Entry) -> &mut Entry {
        self.stir(key.0);
        self.all.entry(key).or_insert_with(|| {
            let entry = new();
            self.bytes += entry.disk_bytes();
            self.skipping.extend(skips(&entry).then_some(key));
            entry
        })
    }

    pub fn remove(&mut self, key: &Key) -> Option<Entry> {
        self.stir(key.0);
        self.skipping.remove(key);
        self.all.remove(key).inspect(|entry| self.bytes -= entry.disk_bytes())
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Entry> {
        self.stir(key.0);
        self.all.get_mut(key)
    }

    pub fn at_mut(&mut self, height: Height) -> impl Iterator<Item = &mut Entry> {
        self.stir(height);
        self.all.range_mut(keys(height..=height)).map(|(_, entry)| entry)
    }

    /// All entries, for a change that leaves the resting ones [at rest](Entry::is_at_rest).
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.all.values_mut()
    }

    /// The entries that are restless or above the edge, lowest first.
    pub fn working(&self) -> impl DoubleEndedIterator<Item = &Entry> + Clone {
        let restless = self.restless.iter().flat_map(|&at| self.all.range(keys(at..=at)));
        restless.chain(self.all.range((self.edge.plus(1), [0; _])..)).map(|(_, entry)| entry)
    }

    /// The entries from this height up whose headers skip a height, lowest first. A dense chain has none.
    pub fn skipping(&self, from: Height) -> impl DoubleEndedIterator<Item = &Entry> + Clone {
        self.skipping.range(keys(from..=Height::MAX)).map(|key| &self.all[key])
    }

    pub fn change_working(&mut self, mut change: impl FnMut(&mut Entry)) {
        let restless = self.restless.iter().map(|&height| height..=height);
        for heights in restless.chain([self.edge.plus(1)..=Height::MAX]) {
            self.all.range_mut(keys(heights)).for_each(|(_, entry)| change(entry));
        }
    }

    /// The heights of all other entries.
    pub fn resting(&self) -> impl DoubleEndedIterator<Item = Span> {
        self.resting.iter().map(|(&first, &last)| first..=last)
    }

    /// Raises the edge, and lets each height up to it rest whose only entry `may_rest`.
    pub fn settle(&mut self, edge: Height, may_rest: impl Fn(&Entry) -> bool) {
        if edge > self.edge {
            let passed = self.all.range(keys(self.edge.plus(1)..=edge));
            self.restless.extend(passed.map(|(&(height, _), _)| height));
            self.edge = edge;
        }
        self.restless.retain(|&height| {
            let mut entries = self.all.range(keys(height..=height));
            match (entries.next(), entries.next()) {
                (None, _) => false,
                (Some((_, entry)), None) if may_rest(entry) => {
                    join(&mut self.resting, height);
                    false
                }
                _ => true,
            }
        });
    }

    /// Puts every entry above the edge again.
    pub fn wake_all(&mut self) {
        (self.edge, self.restless, self.resting) = Default::default();
    }

    fn stir(&mut self, height: Height) {
        if height > self.edge || !self.restless.insert(height) {
            return;
        }
        let run = self.resting.range(..=height).next_back().filter(|&(_, &last)| height <= last);
        let Some((&first, &last)) = run else { return };
        self.resting.remove(&first);
        self.resting.extend((first < height).then_some((first, height.below())));
        self.resting.extend((height < last).then_some((height.plus(1), last)));
    }
}

fn skips(entry: &Entry) -> bool {
    entry.header.fields().previous < entry.height().below()
}

/// Adds a height that no run has.
fn join(runs: &mut BTreeMap<Height, Height>, height: Height) {
    let last = runs.remove(&height.plus(1)).unwrap_or(height);
    let below = runs.range(..height).next_back().filter(|&(_, &end)| end == height.below());
    runs.insert(below.map_or(height, |(&first, _)| first), last);
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::fixtures::{at, header};
    use crate::table::key_of;

    #[test]
    fn whatever_changes_each_entry_is_either_working_or_at_rest() {
        let (mut entries, mut rng) = (Entries::default(), SmallRng::seed_from_u64(1));
        let headers = Vec::from_iter((1..=40).map(|height| header(height, 1000 * height as usize)));
        for step in 0..5000 {
            let header = &headers[rng.random_range(0..headers.len())];
            let (key, new) = (key_of(header), || Entry::new(at(0), header.clone()));
            match rng.random_range(0..7) {
                0 => entries.insert(key, new()),
                1 => drop(entries.remove(&key)),
                2 => entries.at_mut(key.0).for_each(|entry| entry.is_delivered = false),
                3 => entries.settle(Height(step / 100), |entry| entry.is_delivered),
                _ => entries.get_or_insert(key, new).is_delivered = true,
            }
            let resting = entries.resting().flat_map(|run| run.start().0..=run.end().0);
            let resting = Vec::from_iter(resting.map(Height));
            let mut heights = Vec::from_iter(entries.working().map(Entry::height));
            heights.extend(&resting);
            heights.sort();
            assert!(heights.iter().eq(entries.keys().map(|(height, _)| height)));
            assert!(
                entries
                    .values()
                    .all(|entry| entry.is_delivered || !resting.contains(&entry.height()))
            );
            assert_eq!(entries.bytes(), entries.values().map(Entry::disk_bytes).sum::<u64>());
        }
        assert!(entries.resting().count() > 1);
    }
}
