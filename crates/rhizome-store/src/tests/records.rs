//! What each kind of record means, also after a restart.

use std::io;

use bytes::Bytes;
use rhizome_mesh::CutOff;

use super::fake_disk::{Failure, Survivors};
use super::{FakeDisk, HISTORY, TestBlock, delivered, entries, open, story, try_open};
use crate::disk::Disk;
use crate::log::{LOG, MIRROR};
use crate::record::SLOT;
use crate::{Directory, Header, Label, Store};

fn prune_up_to(store: &Store, height: u64) {
    store.prune(height).unwrap();
}

#[test]
fn a_gap_is_reported_once_and_never_for_heights_that_a_sole_producer_excluded() {
    let (disk, store) = delivered([1]);
    let prune = |store: &Store| store.record(|changes| changes.prune(6, 3)).unwrap();
    prune(&store);
    assert_eq!(store.gaps(), 1);
    disk.lose_power(Survivors::None);

    let store = open(&disk);
    prune(&store);
    store.prune(7).unwrap();
    assert_eq!(story(&store), "1 gap(2-3) gap(7-7)");
}

#[test]
fn a_host_that_gave_a_position_is_remembered_through_power_loss() {
    let (disk, store) = delivered([]);
    assert!(!store.was_given_position().unwrap());
    store.remember_given_position().unwrap();
    disk.lose_power(Survivors::None);
    assert!(try_open(&disk).unwrap().1.was_given_position);
}

#[test]
fn a_lifted_cut_off_stays_lifted() {
    let (disk, store) = delivered([]);
    let cut_off =
        |key| CutOff { key: [key; 32].into(), reason: "bad piece".into(), bad_pieces: 20 };
    (1..=2).for_each(|key| store.record_cut_off(&cut_off(key)).unwrap());
    store.lift_cut_off([1; 32].into()).unwrap();
    disk.lose_power(Survivors::None);
    assert_eq!(Vec::from_iter(open(&disk).ledger().cut_offs()), [&cut_off(2)]);
}

/// The first block's signature is forgotten with it, so only the floor stands in the way.
#[test]
fn a_pruned_height_is_never_signed_again() {
    let (disk, store) = delivered([]);
    let (first, other) = (TestBlock::at(1), TestBlock::version(1, 1));
    store.sign(&first.header, &first.bytes).unwrap();
    prune_up_to(&store, 1);
    for store in [store, open(&disk)] {
        let error = store.sign(&other.header, &other.bytes).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(store.ledger().unfinished().count(), 0);
    }
}

#[test]
fn a_header_that_is_too_long_for_a_record_is_refused() {
    let (_, store) = delivered([]);
    let block = TestBlock::at(1);
    let header = Header { signed: block.bytes.clone(), ..block.header };
    assert!(store.sign(&header, &block.bytes).is_err());
    assert!(store.deliver(&header, &[block.bytes], &[]).is_err());
}

#[test]
fn a_pruning_of_everything_below_removes_every_file_below() {
    let (disk, store) = delivered(1..=3);
    prune_up_to(&store, 2);
    let names = disk.list("blocks").unwrap().into_iter().map(|(name, _)| name);
    assert_eq!(Vec::from_iter(names), ["3"]);
}

#[test]
fn the_mirror_alone_has_every_record_once_the_store_is_tidied() {
    let (disk, store) = delivered([]);
    for height in 1..=3 {
        TestBlock::at(height).deliver(&store).unwrap();
    }
    let before = disk.operations();
    store.tidy().unwrap();
    assert_eq!(disk.operations(), before, "a mirror that is synced needs no more");
    disk.lose_power(Survivors::None);
    disk.remove(LOG).unwrap();
    assert_eq!(story(&open(&disk)), "1 2 3");
}

/// It must do so without rewriting the log, which a full disk would refuse.
#[test]
fn a_restart_goes_on_after_the_last_record() {
    let (disk, _) = delivered([]);
    disk.set_full(true);
    for height in 1..=HISTORY / 2 {
        open(&disk).prune(2 * height).unwrap();
    }
    assert_eq!(entries(&open(&disk), None).unwrap().len() as u64, HISTORY / 2);
    assert!(open(&disk).prune(2 * HISTORY).is_err(), "every spare slot is used");
}

#[test]
fn another_nodes_records_are_not_believed() {
    let (theirs, _) = delivered(1..=2);
    let ours = FakeDisk::default();
    let start = || Store::open(ours.clone(), Label::new([1; 32], [3; 32].into()), HISTORY, [0; 32]);
    start().unwrap();
    let records = theirs.read(LOG, usize::MAX).unwrap().split_off(SLOT);
    for name in [LOG, MIRROR] {
        ours.tamper(name, |bytes| drop(bytes.splice(SLOT.., records.clone())));
    }
    assert_eq!(story(&start().unwrap().0), "");
}

#[test]
fn a_log_that_cannot_be_read_is_not_taken_for_an_empty_one() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join(MIRROR)).unwrap();
    let (disk, _lock) = Directory::lock(dir.path()).unwrap();
    let error =
        Store::open(disk, Label::new([1; 32], [2; 32].into()), HISTORY, [0; 32]).err().unwrap();
    assert!(error.to_string().contains("cannot read deliveries.mirror"), "{error}");
}

#[test]
fn chunks_that_were_written_ahead_are_not_written_again() {
    let operations = |ahead: &[usize]| {
        let ((disk, store), block) = (delivered([]), TestBlock::at(1));
        store.write_ahead(1, &Vec::from_iter(ahead.iter().map(|&at| block.chunk(at))));
        // Equal bytes count, wherever they are in memory.
        let before = disk.operations();
        TestBlock::at(1).deliver(&store).unwrap();
        block.assert_held(&store);
        disk.operations() - before
    };
    assert_eq!(operations(&[]) - operations(&[3, 1, 1, 2]), 3);
}

#[test]
fn other_bytes_that_were_written_ahead_are_replaced() {
    let ((_, store), block) = (delivered([]), TestBlock::at(1));
    let other = TestBlock::version(1, 1);
    store.write_ahead(1, &[0, 1, 2, 3].map(|index| other.chunk(index)));
    block.deliver(&store).unwrap();
    block.assert_held(&store);
}

#[test]
fn the_last_neighbours_are_remembered() {
    let (disk, store) = delivered([]);
    let keys = Vec::from_iter((1..=12).map(|key| [key; 32].into()));
    for keys in [&keys[..], &keys[9..]] {
        store.remember_neighbours(keys).unwrap();
        assert_eq!(try_open(&disk).unwrap().1.neighbours, keys);
    }
}

#[test]
fn appends_within_one_run_need_no_free_space_either() {
    let (disk, store) = delivered([]);
    disk.set_full(true);
    (1..=3).for_each(|height| store.prune(2 * height).unwrap());
}

/// The log is sound but for the hole, so nothing else would have it rewritten.
#[test]
fn cursors_that_are_given_out_after_a_record_was_lost_outlive_the_next_restart() {
    let (disk, _) = delivered(1..=3);
    for name in [LOG, MIRROR] {
        disk.tamper(name, |file| file[2 * SLOT..3 * SLOT].fill(0));
    }
    let seen = entries(&open(&disk), None).unwrap();
    assert_eq!(entries(&open(&disk), None).unwrap(), seen);
}

#[test]
fn the_manifests_of_the_smallest_and_of_a_large_block_are_read_back() {
    for (size, generations) in [(1, 1), (8 << 20, 256)] {
        let (_, store) = delivered([]);
        let bytes = Bytes::from(vec![7; size]);
        let header =
            Header { size, hash: rhizome_mesh::BlockHash::of(&bytes), ..TestBlock::at(1).header };
        let manifests = vec![Bytes::from(vec![9; 1088]); generations];
        store.deliver(&header, std::slice::from_ref(&bytes), &manifests).unwrap();
        assert!(store.read(1) == Ok((header, bytes, manifests)), "{size} bytes");
        assert!(store.damaged().is_empty());
    }
}

#[test]
fn a_file_that_has_a_blocks_bytes_and_no_manifests_is_found_at_the_start() {
    let (disk, _) = delivered([1]);
    let header = TestBlock::at(1).header;
    disk.tamper("blocks/1", |file| file.truncate(header.size));
    assert_eq!(try_open(&disk).unwrap().1.lost, [header]);
}

#[test]
fn only_the_newest_blocks_that_were_really_delivered_come_from_memory() {
    let (disk, store) = delivered([1, 3, 2]);
    let in_memory = |height| store.in_memory(height).map(|chunks| chunks.concat());
    assert_eq!([1, 2].map(in_memory), [None, Some(TestBlock::at(2).bytes.to_vec())]);

    for at in 0.. {
        disk.fail_after(at, Failure::Once);
        let _ = TestBlock::at(4).deliver(&store);
        if store.ledger().delivered(4).is_some() {
            break;
        }
        assert_eq!(in_memory(4), None);
    }
    assert!(TestBlock::version(4, 1).deliver(&store).is_err());
    assert_eq!(in_memory(4), Some(TestBlock::at(4).bytes.to_vec()));
}

#[test]
fn rates_are_remembered() {
    let (disk, store) = delivered([]);
    let rates = rhizome_mesh::Rates { uplink_mbit: Some(300), downlink_mbit: None };
    store.remember_rates(rates).unwrap();
    assert_eq!(try_open(&disk).unwrap().1.rates, rates);
}

#[test]
fn damaged_rates_are_forgotten() {
    let (disk, store) = delivered([]);
    let rates = rhizome_mesh::Rates { uplink_mbit: Some(300), downlink_mbit: Some(300) };
    store.remember_rates(rates).unwrap();
    disk.tamper("rates", |bytes| bytes[1] ^= 1);
    assert_eq!(try_open(&disk).unwrap().1.rates, rhizome_mesh::Rates::default());
}

#[test]
fn the_entered_blocks_are_remembered_unless_their_file_is_damaged() {
    let (disk, store) = delivered([]);
    let spans = [(9, 12), (4, 4), (1, 2)].map(|(first, last)| first.into()..=last.into());
    store.remember_entered(&spans).unwrap();
    store.remember_entered(&spans[..2]).unwrap();
    assert_eq!(store.remembered_entered(), spans[..2]);
    disk.open("entered").unwrap().write_at(48, &[0xff]).unwrap();
    assert_eq!(store.remembered_entered(), []);
}

#[test]
fn where_the_chain_was_is_remembered_through_power_loss() {
    let ((disk, store), spans) = (delivered([]), [1.into()..=9.into()]);
    store.remember_entered(&spans).unwrap();
    store.remember_bulletins(b"signed").unwrap();
    disk.lose_power(Survivors::None);
    let recovered = try_open(&disk).unwrap().1;
    assert_eq!((&recovered.entered[..], &recovered.bulletins[..]), (&spans[..], &b"signed"[..]));
}
