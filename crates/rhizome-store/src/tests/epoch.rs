//! The file `epoch`, and the directory's origin.

use bytes::Bytes;
use rhizome_mesh::{MAX_EPOCH_LEN, Origin};

use super::fake_disk::{Failure, FakeDisk, Survivors};
use super::{HISTORY, TestBlock, delivered, open, try_open};
use crate::log::{LOG, MIRROR};
use crate::record::SLOT;
use crate::{Disk, Found, Label, OpenError, Store};

fn epoch(disk: &FakeDisk) -> Bytes {
    try_open(disk).unwrap().1.epoch
}

fn open_as(format: u32, disk: &FakeDisk) -> Result<(Store, Found), OpenError> {
    let label = Label { format, ..Label::new([1; 32], [2; 32].into()) };
    Store::open(disk.clone(), label, HISTORY, [0; 32])
}

#[test]
fn a_loss_of_power_leaves_the_old_epoch_or_the_new_and_the_new_once_it_is_saved() {
    let (old, new) = (vec![1; MAX_EPOCH_LEN], vec![2; 100]);
    for (operations, seed) in (0..20).flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let (disk, store) = delivered([1]);
        store.save_epoch(&old).unwrap();
        disk.fail_after(operations, Failure::Forever);
        let is_saved = store.save_epoch(&new).is_ok();
        disk.lose_power(Survivors::Drawn(seed));
        disk.heal();
        let found = epoch(&disk);
        assert!(found == new || (found == old && !is_saved));
        assert!(is_saved || operations < 19);
    }
}

#[test]
fn a_damaged_copy_of_the_epoch_is_repaired_from_the_other() {
    let (disk, store) = delivered([1]);
    store.save_epoch(b"seventh").unwrap();
    disk.tamper("epoch", |bytes| bytes[45] ^= 1);
    assert_eq!(epoch(&disk), "seventh");
    disk.tamper("epoch", |bytes| *bytes.last_mut().unwrap() ^= 1);
    assert_eq!(epoch(&disk), "seventh");
    disk.spoil_sectors("epoch", 0..512);
    assert_eq!(epoch(&disk), "seventh");
}

#[test]
fn an_epoch_that_cannot_be_read_fails_a_start_and_a_check_until_it_is_removed() {
    let (disk, store) = delivered([1]);
    store.save_epoch(b"seventh").unwrap();
    let peek = || Store::peek_epoch(&disk, Label::new([1; 32], [2; 32].into()));
    assert_eq!(peek().unwrap(), "seventh");
    disk.spoil_sectors("epoch", 0..1 << 20);
    for error in [peek().err(), try_open(&disk).err()] {
        assert!(error.unwrap().to_string().contains("`epoch`"));
    }
    disk.remove("epoch").unwrap();
    assert_eq!(epoch(&disk), "");
}

#[test]
fn an_epoch_that_is_damaged_in_both_copies_counts_as_none() {
    let spoilers: [fn(&FakeDisk); 2] = [
        |disk| disk.tamper("epoch", |bytes| bytes.truncate(50)),
        |disk| {
            disk.tamper("epoch", |bytes| {
                bytes[45] ^= 1;
                *bytes.last_mut().unwrap() ^= 1;
            })
        },
    ];
    for spoil in spoilers {
        let (disk, store) = delivered([1]);
        store.save_epoch(b"seventh").unwrap();
        spoil(&disk);
        assert_eq!(epoch(&disk), "");
    }
}

#[test]
fn an_epoch_does_not_outlive_the_deliveries_before_it() {
    let (disk, store) = delivered([1]);
    store.save_epoch(b"seventh").unwrap();
    [LOG, MIRROR].into_iter().for_each(|name| disk.remove(name).unwrap());
    let (store, found) = try_open(&disk).unwrap();
    assert_eq!(found.epoch, "");
    (1..4).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    assert_eq!(epoch(&disk), "");
}

#[test]
fn nor_does_it_outlive_its_log_although_that_was_empty_when_the_epoch_was_saved() {
    for (is_of_format_8, operations) in (0..40).flat_map(|count| [(false, count), (true, count)]) {
        let disk = FakeDisk::default();
        let store = if is_of_format_8 { open_as(8, &disk).unwrap().0 } else { open(&disk) };
        store.save_epoch(b"first").unwrap();
        TestBlock::at(1).deliver(&store).unwrap();
        assert_eq!([epoch(&disk), epoch(&disk)], ["first"; 2]);
        [LOG, MIRROR].into_iter().for_each(|name| disk.remove(name).unwrap());
        disk.fail_after(operations, Failure::Forever);
        let _ = try_open(&disk);
        disk.heal();
        assert_eq!([epoch(&disk), epoch(&disk)], [""; 2]);
    }
}

#[test]
fn no_epoch_is_saved_while_the_release_before_could_take_the_directory_back() {
    let disk = FakeDisk::default();
    open_as(6, &disk).unwrap();
    disk.remove("reserve").unwrap();
    disk.set_full(true);
    let store = open(&disk);
    assert!(store.save_epoch(b"first").is_err());
    disk.set_full(false);
    store.save_epoch(b"first").unwrap();
    assert!(matches!(open_as(6, &disk), Err(OpenError::Format(Label::FORMAT))));
}

#[test]
fn the_origin_outlasts_a_migration_that_is_cut_short_anywhere() {
    use Origin::{BeforeEpochs as Old, Own};
    for (format, origin) in [(1, Old), (4, Old), (5, Old), (6, Old), (7, Own), (8, Own), (9, Own)] {
        for (operations, seed) in (0..).flat_map(|count| (0..4).map(move |seed| (count, seed))) {
            let disk = FakeDisk::default();
            TestBlock::at(1).deliver(&open_as(format, &disk).unwrap().0).unwrap();
            let before = disk.operations();
            disk.fail_after(operations, Failure::Forever);
            let was_whole = try_open(&disk).is_ok() && disk.operations() - before < operations;
            disk.lose_power(Survivors::Drawn(seed));
            disk.heal();
            for _ in 0..2 {
                assert_eq!(try_open(&disk).unwrap().1.origin, origin);
            }
            if was_whole {
                break;
            }
        }
    }
}

/// A directory of 0.3.0 with one block, which this release has opened.
fn migrated() -> (FakeDisk, Store) {
    let disk = FakeDisk::default();
    TestBlock::at(1).deliver(&open_as(6, &disk).unwrap().0).unwrap();
    let store = open(&disk);
    (disk, store)
}

#[test]
fn a_migrated_directory_that_loses_its_epoch_does_not_count_as_migrated_again() {
    let losses: [fn(&FakeDisk); 3] = [
        |disk| disk.remove("epoch").unwrap(),
        |disk| disk.tamper("epoch", |bytes| bytes.truncate(40)),
        |disk| {
            [LOG, MIRROR].into_iter().for_each(|name| disk.tamper(name, |log| log.truncate(SLOT)))
        },
    ];
    let cuts = (0..40).flat_map(|operations| (0..4).map(move |seed| (operations, seed)));
    for ((operations, seed), lose) in cuts.flat_map(|cut| losses.map(|lose| (cut, lose))) {
        let (disk, store) = migrated();
        disk.fail_after(operations, Failure::Forever);
        let is_saved = store.save_epoch(b"first").is_ok();
        assert!(is_saved || operations < 39);
        disk.lose_power(Survivors::Drawn(seed));
        disk.heal();
        // A node acts on an epoch once it is saved, or once a start has found it.
        if !is_saved && epoch(&disk).is_empty() {
            assert_eq!(try_open(&disk).unwrap().1.origin, Origin::BeforeEpochs);
            continue;
        }
        lose(&disk);
        for _ in 0..2 {
            let (_, found) = try_open(&disk).unwrap();
            assert_eq!((found.epoch.len(), found.origin), (0, Origin::Own));
        }
    }
}

#[test]
fn nor_does_one_whose_log_from_before_the_epoch_comes_back() {
    let (disk, store) = migrated();
    let old = disk.read(LOG, 1 << 30).unwrap();
    TestBlock::at(2).deliver(&store).unwrap();
    store.save_epoch(b"first").unwrap();
    [LOG, MIRROR].into_iter().for_each(|name| disk.replace(name, &old).unwrap());
    for _ in 0..2 {
        let (_, found) = try_open(&disk).unwrap();
        assert_eq!((found.epoch.len(), found.origin), (0, Origin::Own));
    }
}

#[test]
fn a_log_that_has_lost_both_labels_may_be_of_any_release() {
    let (disk, _) = delivered([1]);
    disk.tamper(LOG, |bytes| bytes[0] ^= 1);
    assert_eq!(try_open(&disk).unwrap().1.origin, Origin::Own);
    [LOG, MIRROR].into_iter().for_each(|name| disk.tamper(name, |bytes| bytes[0] ^= 1));
    for _ in 0..2 {
        assert_eq!(try_open(&disk).unwrap().1.origin, Origin::BeforeEpochs);
    }
}
