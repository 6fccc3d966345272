//! A compact map from heights to keys: runs of consecutive heights, each height with an index into one table of keys.
//!
//! A chain that names 256 rounds for each block has two million names in a full tail. Numbers are little-endian.
//!
//! ```text
//! keys 4 | each key 32 | for each run: first height 8 | heights 4 | each index 1, 2 or 4, as few as the keys need
//! ```

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use rhizome_overlay::PublicKey;
use rhizome_wire::names::Height;

/// A run is no longer, so that dropping its first heights is cheap.
const LONGEST_RUN: usize = 4096;
/// A run takes about as much memory as so many names.
const RUN_COST: usize = 16;

#[derive(Default)]
pub(super) struct Runs {
    /// By their first heights. None is empty.
    runs: BTreeMap<Height, Vec<u32>>,
    keys: Vec<PublicKey>,
    indices: BTreeMap<PublicKey, u32>,
    /// How many keys were in use when the others were last dropped.
    keys_in_use: usize,
}

impl Runs {
    pub fn get(&self, height: Height) -> Option<PublicKey> {
        let (first, run) = self.runs.range(..=height).next_back()?;
        let index = run.get(usize::try_from(height.0 - first.0).ok()?)?;
        Some(self.keys[*index as usize])
    }

    /// Names a height that has no name.
    pub fn insert(&mut self, height: Height, key: PublicKey) {
        let index = *self.indices.entry(key).or_insert_with(|| {
            self.keys.push(key);
            self.keys.len() as u32 - 1
        });
        match self.runs.range_mut(..height).next_back() {
            Some((first, run))
                if height.0 - first.0 == run.len() as u64 && run.len() < LONGEST_RUN =>
            {
                run.push(index)
            }
            _ => _ = self.runs.insert(height, vec![index]),
        }
    }

    /// The names above a height, lowest first.
    pub fn above(&self, height: Height) -> impl DoubleEndedIterator<Item = (Height, PublicKey)> {
        self.runs_above(height).flat_map(move |(first, run)| {
            let names = run.iter().enumerate();
            names.map(move |(at, &index)| (first.plus(at as u64), self.keys[index as usize]))
        })
    }

    pub fn count_above(&self, height: Height) -> usize {
        self.runs_above(height).map(|(_, run)| run.len()).sum()
    }

    fn runs_above(&self, height: Height) -> impl DoubleEndedIterator<Item = (Height, &[u32])> {
        let from = self.runs.range(..=height).next_back().map_or(height, |(&first, _)| first);
        self.runs.range(from..).map(move |(&first, run)| {
            let passed = count_up_to(height, (first, run));
            (first.plus(passed as u64), &run[passed..])
        })
    }

    /// The highest height that must go, so that the names up to `position` take no more memory than `most` in one run.
    pub fn surplus(&self, position: Height, most: usize) -> Option<Height> {
        let mut left = most;
        self.runs.range(..=position).rev().find_map(|(&first, run)| {
            let passed = count_up_to(position, (first, run));
            let fitting = left.saturating_sub(RUN_COST).min(passed);
            left = left.saturating_sub(RUN_COST + passed);
            (fitting < passed).then(|| first.plus((passed - fitting - 1) as u64))
        })
    }

    /// Forgets the names up to a height, and now and then the keys that no name has.
    pub fn prune(&mut self, height: Height) {
        while let Some(lowest) = self.runs.first_entry().filter(|run| *run.key() <= height) {
            let (first, run) = lowest.remove_entry();
            let passed = count_up_to(height, (first, &run));
            if passed < run.len() {
                self.runs.insert(first.plus(passed as u64), run[passed..].to_vec());
            }
        }
        if self.keys.len() > 2 * self.keys_in_use + 128 {
            self.drop_unused_keys();
        }
    }

    fn drop_unused_keys(&mut self) {
        let former = std::mem::take(&mut self.keys);
        let mut renumbered = vec![None; former.len()];
        for index in self.runs.values_mut().flatten() {
            *index = *renumbered[*index as usize].get_or_insert_with(|| {
                self.keys.push(former[*index as usize]);
                self.keys.len() as u32 - 1
            });
        }
        self.indices = self.keys.iter().copied().zip(0..).collect();
        self.keys_in_use = self.keys.len();
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_u32_le(self.keys.len() as u32);
        self.keys.iter().for_each(|key| out.put_slice(&key.0));
        for (first, run) in &self.runs {
            out.put_u64_le(first.0);
            out.put_u32_le(run.len() as u32);
            match index_len(self.keys.len()) {
                1 => out.extend(run.iter().map(|&index| index as u8)),
                2 => out.extend(run.iter().flat_map(|&index| (index as u16).to_le_bytes())),
                _ => out.extend(run.iter().flat_map(|index| index.to_le_bytes())),
            }
        }
    }

    pub fn parse(mut bytes: &[u8]) -> Option<Runs> {
        let count = bytes.try_get_u32_le().ok()? as usize;
        let keys = bytes.split_off(..count.checked_mul(32)?)?.as_chunks().0;
        let keys = Vec::from_iter(keys.iter().copied().map(PublicKey));
        let (mut runs, mut highest, width) = (BTreeMap::new(), 0, index_len(count));
        while !bytes.is_empty() {
            let first = bytes.try_get_u64_le().ok().filter(|&first| first > highest)?;
            let len = bytes.try_get_u32_le().ok()?;
            highest = first.checked_add(len.checked_sub(1)?.into())?;
            let indices = bytes.split_off(..(len as usize).checked_mul(width)?)?.chunks(width);
            let run = Vec::from_iter(indices.map(|mut index| index.get_uint_le(width) as u32));
            if run.iter().any(|&index| index as usize >= count) {
                return None;
            }
            runs.insert(Height(first), run);
        }
        let indices = keys.iter().copied().zip(0..).collect();
        Some(Runs { runs, keys, indices, keys_in_use: 0 })
    }
}

/// How many heights of a run are at or below one.
fn count_up_to(height: Height, (first, run): (Height, &[u32])) -> usize {
    height.0.saturating_sub(first.below().0).min(run.len() as u64) as usize
}

fn index_len(keys: usize) -> usize {
    match keys {
        ..=0x100 => 1,
        0x101..=0x1_0000 => 2,
        _ => 4,
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn whatever_is_named_and_pruned_the_runs_agree_with_a_plain_map() {
        let (mut runs, mut model) = (Runs::default(), BTreeMap::new());
        let mut rng = SmallRng::seed_from_u64(1);
        for step in 0..300 {
            let (floor, first) = (Height(step * 40), 1 + step * 40 + rng.random_range(0..3000));
            for height in (first..first + rng.random_range(1..200)).map(Height) {
                let mut key = PublicKey([0; 32]);
                key.0[..8].copy_from_slice(&rng.random_range(step * 5..=step * 6).to_le_bytes());
                model.entry(height).or_insert_with(|| {
                    runs.insert(height, key);
                    key
                });
            }
            runs.prune(floor);
            model.retain(|&height, _| height > floor);
            if step % 7 == 0 {
                let mut bytes = Vec::new();
                runs.write(&mut bytes);
                assert!(Runs::parse(&bytes[..bytes.len() - 1]).is_none());
                runs = Runs::parse(&bytes).unwrap();
            }
            let at = floor.plus(rng.random_range(0..3000));
            let above = model.range(at.plus(1)..).map(|(&height, &key)| (height, key));
            assert_eq!(
                (runs.get(at), runs.count_above(at)),
                (model.get(&at).copied(), above.clone().count())
            );
            assert!(runs.above(at).eq(above));
        }
        assert!(runs.keys.len() > 0x100 && runs.keys.len() < 1500, "{} keys", runs.keys.len());
    }
}
