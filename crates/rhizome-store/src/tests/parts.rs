//! Ranges of blocks, which are checked against the hashes of their parts.

use bytes::Bytes;
use rhizome_mesh::BlockHash;

use super::fake_disk::FakeDisk;
use super::{TestBlock, open};
use crate::{Header, Store};

const SIZE: usize = 300_000;
const CHUNK: usize = 41_000;

/// A store whose block 1 has its chunks in reverse order, and whose parts are known.
fn scattered() -> (FakeDisk, Store, Header, Bytes) {
    let (disk, mut bytes) = (FakeDisk::default(), vec![0; SIZE]);
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let (store, bytes) = (open(&disk), Bytes::from(bytes));
    let header = Header { size: SIZE, hash: BlockHash::of(&bytes), ..TestBlock::at(1).header };
    let chunk = |start: usize| (start, bytes.slice(start..SIZE.min(start + CHUNK)));
    let chunks = Vec::from_iter((0..SIZE).step_by(CHUNK).map(chunk));
    store.write_ahead(1, &Vec::from_iter(chunks.iter().rev().cloned()));
    store
        .deliver(&header, &Vec::from_iter(chunks.into_iter().map(|(_, chunk)| chunk)), &[])
        .unwrap();
    assert_eq!(store.read_range(header.name(), 0..1), None);
    store.learn_parts(header.name(), &store.read(1).unwrap().1);
    (disk, store, header, bytes)
}

#[test]
fn any_range_has_the_blocks_bytes_however_its_file_is_ordered() {
    let (_, store, header, bytes) = scattered();
    let edges = [0, 1, CHUNK - 1, CHUNK, 65_535, 65_536, 65_537, 262_144, SIZE - 1, SIZE];
    for (at, &start) in edges.iter().enumerate() {
        for &end in &edges[at + 1..] {
            assert!(
                store.read_range(header.name(), start..end) == Some(bytes.slice(start..end)),
                "{start}..{end}"
            );
        }
    }
    assert_eq!(store.read_range(header.name(), SIZE - 1..SIZE + 1), None);
}

#[test]
fn a_range_is_refused_if_its_own_part_is_damaged_and_reads_no_other() {
    let (disk, store, header, bytes) = scattered();
    // The file begins with the block's last chunk, and has its first chunk last.
    disk.tamper("blocks/1", |file| file[0] ^= 1);
    assert_eq!(store.read_range(header.name(), SIZE - 10..SIZE), None);
    assert_eq!(store.read_range(header.name(), 5..10), Some(bytes.slice(5..10)));
    disk.tamper("blocks/1", |file| file.truncate(SIZE - 1));
    assert_eq!(store.read_range(header.name(), 5..10), None);
}

#[test]
fn a_block_that_is_known_to_be_damaged_or_is_pruned_gives_no_range() {
    let (disk, store, header, _) = scattered();
    disk.tamper("blocks/1", |file| file[0] ^= 1);
    assert!(store.read(1).is_err());
    assert_eq!(store.read_range(header.name(), 5..10), None);
    let (_, store, header, _) = scattered();
    store.prune(1).unwrap();
    assert_eq!(store.read_range(header.name(), 5..10), None);
}
