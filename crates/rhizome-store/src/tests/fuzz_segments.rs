//! The body of the fuzz target `segments`. The input is a script of signatures, disk failures, restarts, and damage to
//! one of the file's two copies.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Buf;

use super::fake_disk::{Failure, FakeDisk, Survivors};
use super::{TestBlock, open, try_open};
use crate::record::SLOT;
use crate::{Disk, Segment};

const FILE: &str = "segments";

pub(super) fn segment(height: u64, len: usize) -> Segment {
    Segment { height, len, signed: vec![len as u8; 392].into() }
}

/// The store forgets no segment that may have left, signs nothing shorter after it, and makes none up.
pub fn check(mut input: &[u8]) {
    read_as_slot(input);
    let Ok(damaged_copy) = input.try_get_u8().map(|byte| usize::from(byte & 1)) else { return };
    let disk = FakeDisk::default();
    let mut store = open(&disk);
    let (mut tried, mut sent) = (BTreeSet::new(), BTreeMap::new());
    while let (Ok(code), Ok(argument)) = (input.try_get_u8(), input.try_get_u8()) {
        // There are more heights than slots.
        let (height, variant) = (1 + u64::from(argument % 80), usize::from(code >> 3));
        match code % 8 {
            0..=1 => {
                let len = 1 + variant;
                tried.insert((height, len));
                if store.sign_segment(&segment(height, len)).is_ok() {
                    assert!(sent.insert(height, len) < Some(len), "{height} is signed again");
                }
            }
            2 => {
                let block = TestBlock::at(height);
                drop(store.sign(&block.header, &block.bytes));
            }
            3 => drop(store.prune(height)),
            4 => disk.fail_after(height % 16, [Failure::Once, Failure::Forever][variant % 2]),
            restart => {
                if restart == 5 {
                    disk.lose_power(Survivors::Drawn(argument.into()));
                }
                disk.heal();
                if restart == 6 && disk.read(FILE, 0).is_ok() {
                    disk.tamper(FILE, |file| {
                        let half = file.len() / 2;
                        let at = (usize::from(argument) * SLOT + variant * 16) % half;
                        file[damaged_copy * half + at] ^= 1;
                    });
                }
                let found;
                (store, found) = try_open(&disk).expect("a disk that works");
                for kept in &found.segments {
                    assert!(tried.contains(&(kept.height, kept.len)), "{kept:?} is made up");
                    assert_eq!(*kept, segment(kept.height, kept.len));
                }
                for (&height, &len) in &sent {
                    let covers = |kept: &Segment| kept.height == height && kept.len >= len;
                    let counts = store.ledger().is_unsigned(height);
                    assert!(!counts || found.segments.iter().any(covers), "{height} is forgotten");
                }
            }
        }
    }
}

/// Damage never gets past a checksum, so a start is given the input under a true one.
fn read_as_slot(input: &[u8]) {
    let disk = FakeDisk::default();
    let store = open(&disk);
    store.sign_segment(&segment(1, 1)).expect("a disk that works");
    let mut body = input.to_vec();
    body.resize(SLOT - 32, 0);
    let slot = [blake3::keyed_hash(&store.owner, &body).as_bytes(), &body[..]].concat();
    disk.tamper(FILE, |file| file[SLOT..2 * SLOT].copy_from_slice(&slot));
    // The first signature after a start writes all that was found anew.
    let (store, before) = try_open(&disk).expect("a file that can be read");
    drop(store.sign_segment(&segment(2, 1)));
    let (_, after) = try_open(&disk).expect("a file that can be read");
    let is_kept = |found: &Segment| found.height == 2 || after.segments.contains(found);
    assert!(before.segments.iter().all(is_kept));
}

#[test]
fn the_segments_corpus_replays() {
    crate::replay::replay("segments", check);
}
