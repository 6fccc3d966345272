//! Files that change behind the store's back, and disks that are not the one it wrote.

use std::io;

use rhizome_mesh::CutOff;

use super::fake_disk::{Failure, FakeDisk, Survivors};
use super::{HISTORY, TestBlock, delivered, entries, open, story, try_open};
use crate::disk::Disk;
use crate::entry::CursorError;
use crate::log::{LOG, MIRROR};
use crate::record::SLOT;
use crate::{Condition, Directory, Label, OpenError, ReadError, Store};

#[test]
fn damage_anywhere_in_one_copy_of_the_log_changes_nothing() {
    let (original, store) = delivered(1..=3);
    let before = entries(&store, None);
    for (name, other) in [(LOG, MIRROR), (MIRROR, LOG)] {
        for at in (0..5 * SLOT).step_by(61) {
            for kind in 0..3 {
                let disk = original.backup();
                disk.tamper(name, |file| match kind {
                    0 => file[at] ^= 1,
                    1 => file.truncate(at),
                    _ => file[at..].fill(0),
                });
                assert_eq!(entries(&open(&disk), None), before);
                // Opening has mended it, so now the other copy can go.
                disk.remove(other).unwrap();
                assert_eq!(entries(&open(&disk), None), before);
            }
        }
    }
}

#[test]
fn a_record_lost_from_both_copies_voids_all_cursors_and_spares_the_other_records() {
    let (disk, store) = delivered(1..=3);
    let seen = entries(&store, None).unwrap();
    for name in [LOG, MIRROR] {
        disk.tamper(name, |file| file[2 * SLOT + 40] ^= 1);
    }
    let store = open(&disk);
    for entry in seen {
        assert_eq!(entries(&store, Some(entry.cursor())), Err(CursorError::Unknown));
    }
    (1..=3).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    assert_eq!(story(&store), "1 3 2");
    assert_eq!(entries(&open(&disk), None), entries(&store, None));
}

/// Open: see `journal/bugs/b9-both-copies-lose-records.md`.
#[test]
#[should_panic(expected = "a delivery is lost")]
fn a_delivery_outlasts_damage_to_both_copies_of_its_record() {
    let (disk, store) = delivered(1..=3);
    assert_eq!(story(&store), "1 2 3");
    for name in [LOG, MIRROR] {
        disk.tamper(name, |file| file[2 * SLOT + 40] ^= 1);
    }
    assert_eq!(story(&open(&disk)), "1 2 3", "a delivery is lost");
}

#[test]
fn any_damaged_byte_of_a_block_is_noticed_and_repaired_without_a_second_delivery() {
    let (disk, store) = delivered([1]);
    let len = disk.read("blocks/1", usize::MAX).unwrap().len();
    for at in 0..len {
        disk.tamper("blocks/1", |file| file[at] ^= 0x10);
        assert_eq!(store.read(1), Err(ReadError::Damaged), "byte {at}");
        assert_eq!(store.damaged(), [1]);
        TestBlock::at(1).deliver(&store).unwrap();
        TestBlock::at(1).assert_held(&store);
    }
    assert_eq!(story(&store), "1");
}

/// A read can fail for want of a file descriptor, and the file may be the last copy of its block.
#[test]
fn a_repair_that_is_never_finished_leaves_the_file_as_it_was() {
    for gives_up in [false, true] {
        let (disk, store) = delivered([1]);
        disk.rename("blocks/1", "blocks/away").unwrap();
        assert_eq!(store.read(1), Err(ReadError::Damaged));
        disk.rename("blocks/away", "blocks/1").unwrap();

        match gives_up {
            true => store.discard(1),
            false => store.write_ahead(1, &[TestBlock::at(1).chunk(2)]),
        }
        TestBlock::at(1).assert_held(&open(&disk));
    }
}

#[test]
fn a_missing_or_short_block_file_is_found_at_the_start() {
    let (disk, _) = delivered(1..=3);
    disk.remove("blocks/1").unwrap();
    disk.tamper("blocks/3", |file| file.truncate(100));
    let (_, found) = try_open(&disk).unwrap();
    assert_eq!(found.held, [TestBlock::at(2).header]);
    assert_eq!(found.lost, [TestBlock::at(1).header, TestBlock::at(3).header]);
}

#[test]
fn another_block_never_replaces_a_delivered_one_even_as_a_repair() {
    let (disk, store) = delivered([1]);
    assert!(TestBlock::version(1, 1).deliver(&store).is_err());
    TestBlock::at(1).assert_held(&store);
    disk.remove("blocks/1").unwrap();
    let store = open(&disk);
    assert!(TestBlock::version(1, 1).deliver(&store).is_err());
    assert_eq!(store.read(1), Err(ReadError::Damaged));
}

#[test]
fn a_signed_header_outlives_its_bytes() {
    let (disk, store) = delivered([]);
    let (block, other) = (TestBlock::at(1), TestBlock::version(1, 1));
    store.sign(&block.header, &block.bytes).unwrap();
    disk.tamper("blocks/1", |file| file[0] ^= 1);

    let (store, found) = try_open(&disk).unwrap();
    assert_eq!(found.unfinished, []);
    assert!(store.sign(&other.header, &other.bytes).is_err());
    store.sign(&block.header, &block.bytes).unwrap();
    assert_eq!(try_open(&disk).unwrap().1.unfinished, [(block.header, block.bytes)]);
}

#[test]
fn a_cursor_is_refused_after_a_wipe_or_rollback_even_if_the_same_blocks_return() {
    let (disk, store) = delivered([1]);
    let old_disk = disk.backup();
    TestBlock::at(2).deliver(&store).unwrap();
    let seen = entries(&store, None).unwrap();

    let rolled_back = open(&old_disk);
    TestBlock::at(2).deliver(&rolled_back).unwrap();
    assert_eq!(entries(&rolled_back, Some(seen[0].cursor())).unwrap().len(), 1);
    assert_eq!(entries(&rolled_back, Some(seen[1].cursor())), Err(CursorError::Unknown));
    assert_eq!(entries(&delivered(1..=2).1, Some(seen[0].cursor())), Err(CursorError::Unknown));
}

#[test]
fn a_full_disk_delivers_nothing_but_still_starts_and_records_cut_offs() {
    let (disk, _) = delivered([1]);
    disk.set_full(true);
    let store = open(&disk);
    assert_eq!(TestBlock::at(2).deliver(&store).unwrap_err().kind(), io::ErrorKind::StorageFull);
    store
        .record_cut_off(&CutOff { key: [9; 32].into(), reason: "é".repeat(500), bad_pieces: 3 })
        .unwrap();
    assert_eq!(story(&store), "1");

    disk.set_full(false);
    TestBlock::at(2).deliver(&store).unwrap();
    let store = open(&disk);
    assert_eq!(story(&store), "1 2");
    assert_eq!(store.ledger().cut_offs().count(), 1);
}

#[test]
fn a_directory_serves_one_process_of_one_node_of_one_network() {
    let root = tempfile::tempdir().unwrap();
    let open = |network, key| {
        let (directory, lock) = Directory::lock(&root.path().join("new/data"))?;
        Store::open(directory, Label::new([network; 32], [key; 32].into()), HISTORY, [0; 32])
            .map(|_| lock)
    };
    let first = open(1, 2).unwrap();
    assert!(matches!(open(1, 2), Err(OpenError::Locked)));
    drop(first);
    assert!(matches!(open(9, 2), Err(OpenError::OtherNetwork)));
    assert!(matches!(open(1, 9), Err(OpenError::OtherNode(rhizome_mesh::PublicKey([2, ..])))));
    open(1, 2).unwrap();
}

/// Its batch was synced and clients have read it, as the mirror shows.
#[test]
fn damage_to_both_copies_inside_the_last_batch_spares_the_rest_of_it() {
    let (disk, store) = delivered([]);
    store.record(|changes| [3, 5, 7].into_iter().for_each(|at| changes.prune(at, at))).unwrap();
    for name in [LOG, MIRROR] {
        disk.tamper(name, |file| file[2 * SLOT + 40] ^= 1);
    }
    assert_eq!(story(&open(&disk)), "gap(1-3) gap(6-7)");
}

#[test]
fn the_folder_shows_a_vanished_file_before_its_first_read() {
    let (disk, _) = delivered([1, 2]);
    let store = open(&disk);
    assert_eq!(store.vanished().unwrap(), []);
    disk.tamper("blocks/1", Vec::clear);
    assert_eq!(store.vanished().unwrap(), [TestBlock::at(1).header.name()]);
    assert!(store.read(1).is_err());
    assert_eq!(store.vanished().unwrap(), []);
}

#[test]
fn a_block_is_sound_only_once_it_has_been_written_or_read_since_the_start() {
    let (disk, store) = delivered([1]);
    let name = TestBlock::at(1).header.name();
    assert_eq!(store.condition(name), Some(Condition::Sound));
    assert_eq!(store.condition(TestBlock::version(1, 1).header.name()), None);

    let store = open(&disk);
    assert_eq!(store.condition(name), Some(Condition::Unread));
    disk.spoil_sectors("blocks/1", 0..1);
    assert!(matches!(store.read(1), Err(ReadError::Failed(_))));
    assert_eq!(store.condition(name), Some(Condition::Damaged));
    disk.spoil_sectors("blocks/1", 0..0);
    TestBlock::at(1).assert_held(&store);
    assert_eq!(store.condition(name), Some(Condition::Sound));
}

/// What a failed sync leaves behind can be read, so a read alone would vouch for it.
#[test]
fn a_block_that_can_be_read_after_a_failed_repair_is_durable() {
    for (at, restarts) in (0..20).flat_map(|at| [(at, false), (at, true)]) {
        let (disk, store) = delivered([1]);
        disk.tamper("blocks/1", |file| file[0] ^= 1);
        store.read(1).unwrap_err();
        disk.fail_after(at, Failure::Once);
        let _ = TestBlock::at(1).deliver(&store);
        disk.heal();
        let is_read = if restarts { open(&disk) } else { store }.read(1).is_ok();
        disk.lose_power(Survivors::None);
        assert_eq!(open(&disk).read(1).is_ok(), is_read, "{at}");
    }
}

#[test]
fn a_bad_sector_in_either_copy_of_the_log_changes_nothing() {
    for (name, slot) in [LOG, MIRROR].into_iter().flat_map(|name| (0..7).map(move |at| (name, at)))
    {
        let (disk, store) = delivered(1..=3);
        disk.spoil_sectors(name, slot * SLOT..(slot + 1) * SLOT);
        assert_eq!(entries(&open(&disk), None), entries(&store, None));
        assert_eq!(disk.read(LOG, usize::MAX).unwrap(), disk.read(MIRROR, usize::MAX).unwrap());
    }
}

#[test]
fn after_a_power_loss_a_bad_sector_in_either_copy_loses_nothing_that_a_client_has_seen() {
    for (name, slot) in [LOG, MIRROR].into_iter().flat_map(|name| (0..7).map(move |at| (name, at)))
    {
        for steps in 0..7 {
            let (disk, store) = delivered(1..=3);
            disk.fail_after(steps, Failure::Forever);
            assert_eq!(store.prune(9).is_ok(), steps >= 4);
            disk.lose_power(Survivors::None);
            disk.heal();
            disk.spoil_sectors(name, slot * SLOT..(slot + 1) * SLOT);
            let seen = entries(&store, None).unwrap();
            assert!(entries(&open(&disk), None).unwrap().starts_with(&seen));
        }
    }
}

#[test]
fn a_mirror_of_format_9_stands_in_for_the_log_only_after_a_clean_stop() {
    let (disk, label) = (FakeDisk::default(), Label::new([1; 32], [2; 32].into()));
    let (old, _) =
        Store::open(disk.clone(), Label { format: 9, ..label }, HISTORY, [0; 32]).unwrap();
    TestBlock::at(1).deliver(&old).unwrap();
    disk.spoil_sectors(LOG, SLOT..2 * SLOT);
    assert!(try_open(&disk).is_err());
    disk.replace("deliveries.stopped", &(2 * SLOT as u64).to_le_bytes()).unwrap();
    assert_eq!(story(&open(&disk)), "1");
}

/// The first start cannot write a new log in the place of the one with the bad sector.
#[test]
fn a_start_that_fails_does_not_make_the_next_one_distrust_the_mirror() {
    for slot in 0..7 {
        let (disk, store) = delivered(1..=3);
        disk.remove("reserve").unwrap();
        disk.spoil_sectors(LOG, slot * SLOT..(slot + 1) * SLOT);
        disk.set_full(true);
        drop(try_open(&disk));
        disk.set_full(false);
        assert_eq!(entries(&open(&disk), None), entries(&store, None));
    }
}

/// As by `cp -a backup/. data`, which keeps the inodes.
fn overwrite(disk: &FakeDisk, backup: &FakeDisk, names: &[&str]) {
    for name in names {
        let bytes = backup.read(name, usize::MAX).unwrap();
        disk.tamper(name, |file| *file = bytes);
    }
}

#[test]
fn a_log_that_is_overwritten_with_an_older_copy_is_written_anew_before_a_record_counts() {
    for names in [&[LOG, MIRROR][..], &[LOG], &[MIRROR]] {
        for lost in [LOG, MIRROR] {
            let (disk, store) = delivered([1]);
            let backup = disk.backup();
            TestBlock::at(2).deliver(&store).unwrap();
            overwrite(&disk, &backup, names);
            let deliver = || TestBlock::at(3).deliver(&store);
            deliver().or_else(|_| deliver()).unwrap();
            store.tidy().unwrap();
            disk.remove(lost).unwrap();
            assert_eq!(story(&open(&disk)), "1 2 3", "{names:?} overwritten, and {lost} lost");
        }
    }
}

#[test]
fn no_record_counts_beside_those_of_a_longer_log_that_has_overwritten_the_nodes_own() {
    let (backup, _) = delivered(1..=3);
    let (disk, store) = delivered([]);
    overwrite(&disk, &backup, &[LOG, MIRROR]);
    let deliver = || TestBlock::at(7).deliver(&store);
    deliver().or_else(|_| deliver()).unwrap();
    assert_eq!(story(&open(&disk)), "7");
}

#[test]
fn records_that_are_lost_from_the_end_of_both_copies_void_all_cursors_too() {
    for left in 1..=2 {
        let (disk, store) = delivered(1..=3);
        let first = entries(&store, None).unwrap()[0].cursor();
        for name in [LOG, MIRROR] {
            disk.tamper(name, |file| file[(1 + left) * SLOT..].fill(0));
        }
        let store = open(&disk);
        assert!(!store.ledger().is_whole());
        assert_eq!(entries(&store, Some(first)), Err(CursorError::Unknown));
        TestBlock::at(4).deliver(&store).unwrap();
        assert_eq!(entries(&open(&disk), None), entries(&store, None));
    }
}
