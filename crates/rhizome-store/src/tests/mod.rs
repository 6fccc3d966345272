//! The store on a disk that fails.

#[cfg(test)]
mod abandoned;
#[cfg(test)]
mod claims;
mod copies;
mod crashes;
mod damage;
#[cfg(test)]
mod doubts;
mod epoch;
#[cfg(test)]
mod evidence;
mod fake_disk;
#[cfg(test)]
mod file_errors;
#[cfg(test)]
mod full_disk;
pub mod fuzz;
pub mod fuzz_segments;
#[cfg(test)]
mod given_roster;
#[cfg(test)]
mod inherited;
#[cfg(test)]
mod later_formats;
#[cfg(test)]
mod leaps;
#[cfg(test)]
mod migration;
#[cfg(test)]
mod parts;
#[cfg(test)]
mod real_disk;
#[cfg(test)]
mod records;
mod retention;
#[cfg(test)]
mod rivals;
#[cfg(test)]
mod rosters;
#[cfg(test)]
mod segments;
#[cfg(test)]
mod side_files;
#[cfg(test)]
mod slow_disk;
#[cfg(test)]
mod starts;
#[cfg(test)]
mod sweep;

use std::io;

use bytes::Bytes;
use rhizome_mesh::{CutOff, PublicKey};

use self::fake_disk::FakeDisk;
use super::{Found, Header, Label, OpenError, Store};
use crate::entry::{Cursor, CursorError, Entry};

/// So small that a few blocks bring pruning and a rewrite of the log.
const BLOCKS_KEPT: usize = 3;
const HISTORY: u64 = 12;

/// One change at a time.
impl Store {
    pub(crate) fn prune(&self, height: u64) -> io::Result<()> {
        self.record(|changes| changes.prune(height, height))
    }

    pub(crate) fn record_cut_off(&self, cut_off: &CutOff) -> io::Result<()> {
        self.record(|changes| changes.cut_off(cut_off))
    }

    fn lift_cut_off(&self, key: PublicKey) -> io::Result<()> {
        self.record(|changes| changes.lift(key))
    }
}

struct TestBlock {
    header: Header,
    bytes: Bytes,
    manifests: Vec<Bytes>,
}

impl TestBlock {
    fn at(height: u64) -> Self {
        Self::version(height, 0)
    }

    fn version(height: u64, version: u8) -> Self {
        let mut bytes = vec![0; 700];
        blake3::Hasher::new()
            .update(&height.to_le_bytes())
            .update(&[version])
            .finalize_xof()
            .fill(&mut bytes);
        let hash = rhizome_mesh::BlockHash::of(&bytes);
        let header = Header {
            height,
            previous: height - 1,
            size: bytes.len(),
            hash,
            // All are of one producer, whose key follows the network's id.
            signed: [&bytes[..32], &[0; 32], &bytes[64..200]].concat().into(),
        };
        let bytes = Bytes::from(bytes);
        Self { header, manifests: vec![bytes.slice(..90), bytes.slice(90..100)], bytes }
    }

    fn chunk(&self, index: usize) -> (usize, Bytes) {
        (index * 175, self.bytes.slice(index * 175..(index + 1) * 175))
    }

    /// Does what the node does with a complete block, when heights are anyone's.
    fn deliver(&self, store: &Store) -> io::Result<()> {
        let chunks: Vec<_> = (0..4).map(|index| self.chunk(index).1).collect();
        store.deliver(&self.header, &chunks, &self.manifests)?;
        let leaving = store.ledger().heights().nth_back(BLOCKS_KEPT);
        if let Some(height) = leaving {
            store.prune(height)?;
        }
        store.tidy()
    }

    #[track_caller]
    fn assert_held(&self, store: &Store) {
        assert_eq!(
            store.read(self.header.height),
            Ok((self.header.clone(), self.bytes.clone(), self.manifests.clone()))
        );
    }
}

fn try_open(disk: &FakeDisk) -> Result<(Store, Found), OpenError> {
    Store::open(disk.clone(), Label::new([1; 32], [2; 32].into()), HISTORY, rand::random())
}

fn open(disk: &FakeDisk) -> Store {
    try_open(disk).unwrap().0
}

/// A fresh disk on which these heights have been delivered.
fn delivered(heights: impl IntoIterator<Item = u64>) -> (FakeDisk, Store) {
    let disk = FakeDisk::default();
    let store = open(&disk);
    heights.into_iter().for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    (disk, store)
}

fn entries(store: &Store, after: Option<Cursor>) -> Result<Vec<Entry>, CursorError> {
    let ledger = store.ledger();
    let mut position = ledger.position(after)?;
    std::iter::from_fn(|| ledger.advance(&mut position).transpose()).collect()
}

/// The log in short, such as `1 gap(2-4) 5`.
fn story(store: &Store) -> String {
    let word = |entry: Entry| match entry {
        Entry::Delivered(delivery) => delivery.height.to_string(),
        Entry::Gap(gap) => format!("gap({}-{})", gap.from, gap.to),
        Entry::Disputed(disputed) => format!("disputed({})", disputed.height),
    };
    entries(store, None).unwrap().into_iter().map(word).collect::<Vec<_>>().join(" ")
}
