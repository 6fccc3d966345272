//! The body of the store's fuzz target, which is here because the store is private. The input is a
//! script of deliveries, disk failures, power losses, damage to files, and cursors.

use std::collections::BTreeSet;

use bytes::Buf;
use rhizome_mesh::CutOff;

use super::fake_disk::{Failure, FakeDisk, Survivors};
use super::{TestBlock, entries, open};
use crate::disk::Disk;
use crate::entry::{Cursor, Entry};
use crate::log::{LOG, MIRROR};
use crate::record::{Record, SLOT};
use crate::{Store, blocks};

/// No height is delivered or signed twice, no entry that a client has seen changes or goes back,
/// and a block that can be read is the right one.
pub fn check(mut input: &[u8]) {
    read_as_record(input);
    let disk = FakeDisk::default();
    let mut store = open(&disk);
    let (mut seen, mut signed) = (Vec::new(), BTreeSet::new());
    while let (Ok(code), Ok(argument)) = (input.try_get_u8(), input.try_get_u8()) {
        let height = match u64::from(argument) {
            low @ ..0xf0 => 1 + low % 24,
            high => u64::MAX - (high & 0xf),
        };
        let (version, mut restart) = (code >> 7, false);
        let block = TestBlock::version(height, version);
        // Whoever signed a delivered block, to be given it again makes no new signature.
        let is_delivered = store.ledger().delivered(height) == Some(&block.header);
        match code % 10 {
            0 => drop(block.deliver(&store)),
            1 => store.write_ahead(height, &[block.chunk(usize::from(code >> 4 & 3))]),
            2 => store.discard(height),
            3 if !is_delivered && store.sign(&block.header, &block.bytes).is_ok() => {
                signed.insert((height, version));
                assert!(
                    !signed.contains(&(height, 1 - version)),
                    "height {height} is signed twice"
                );
            }
            4 => drop(store.prune(height.saturating_add((code >> 5).into()))),
            5 if version == 0 => drop(store.lift_cut_off([argument % 4; 32].into())),
            5 => {
                let reason = "é".repeat(argument.into());
                drop(store.record_cut_off(&CutOff {
                    key: [argument % 4; 32].into(),
                    reason,
                    bad_pieces: 1,
                }));
            }
            6 => disk.fail_after(
                (argument % 16).into(),
                [Failure::Once, Failure::Forever][usize::from(version)],
            ),
            7 => {
                disk.lose_power(Survivors::Drawn(argument.into()));
                restart = true;
            }
            8 => {
                // Both copies of the log are whole after a start, so either may be damaged then.
                disk.heal();
                drop(open(&disk));
                let name = [LOG.to_owned(), MIRROR.to_owned(), blocks::file_name(height)];
                damage(&disk, &name[usize::from(code >> 4) % 3], &mut input);
                restart = true;
            }
            9 => {
                let text =
                    input.split_off(..usize::from(argument).min(input.len())).unwrap_or_default();
                if let Ok(cursor) = String::from_utf8_lossy(text).parse::<Cursor>() {
                    assert_eq!(cursor.to_string().parse(), Ok(cursor));
                    drop(entries(&store, Some(cursor)));
                }
            }
            _ => {}
        }
        if restart {
            disk.heal();
            store = open(&disk);
        }
        follow(&store, &mut seen);
    }
}

/// Reads on as a client would.
fn follow(store: &Store, seen: &mut Vec<Entry>) {
    let all = entries(store, None).expect("a stream from the start");
    let old = all.iter().take_while(|entry| seen.contains(entry)).count();
    assert!(seen.ends_with(&all[..old]), "the log has changed");
    for entry in all.into_iter().skip(old) {
        if let Entry::Delivered(new) = &entry {
            let earlier = seen.iter().filter_map(|entry| match entry {
                Entry::Delivered(delivery) => Some(delivery),
                _ => None,
            });
            assert!(
                earlier.clone().all(|old| old.height != new.height),
                "{new:?} is delivered twice"
            );
            assert_eq!(earlier.count() as u64 + 1, new.seq, "a delivery is lost");
        }
        seen.push(entry);
    }
    let heights: Vec<_> = store.ledger().heights().collect();
    for (header, bytes, manifests) in
        heights.into_iter().filter_map(|height| store.read(height).ok())
    {
        let is_it = |block: TestBlock| {
            (block.header, block.bytes, block.manifests)
                == (header.clone(), bytes.clone(), manifests.clone())
        };
        assert!(
            [0, 1].map(|version| TestBlock::version(header.height, version)).into_iter().any(is_it)
        );
    }
}

/// Overwrites a stretch of a file with the next bytes of the input, or cuts the file short.
fn damage(disk: &FakeDisk, name: &str, input: &mut &[u8]) {
    let (Ok(at), Ok(len), Ok(_)) = (input.try_get_u16(), input.try_get_u8(), disk.read(name, 0))
    else {
        return;
    };
    let garbage = input.split_off(..usize::from(len).min(input.len())).unwrap_or_default();
    disk.tamper(name, |file| {
        let at = usize::from(at) % (file.len() + 1);
        let end = if garbage.is_empty() { file.len() } else { file.len().min(at + garbage.len()) };
        file.splice(at..end, garbage.iter().copied());
    });
}

/// Damage never gets past a checksum, so the record parser is given the input under a true one.
fn read_as_record(input: &[u8]) {
    let (mut body, owner) = (input.to_vec(), [0; 32]);
    body.resize(SLOT - 16, 0);
    let slot = [&blake3::keyed_hash(&owner, &body).as_bytes()[..16], &body].concat();
    if let Some((record, before)) = Record::decode_in_batch(&slot, &owner) {
        let again = Record::decode_in_batch(&record.encode_in_batch(&owner, before), &owner);
        assert_eq!(again, Some((record, before)));
    }
}

#[test]
fn the_store_corpus_replays() {
    crate::replay::replay("store", check);
}
