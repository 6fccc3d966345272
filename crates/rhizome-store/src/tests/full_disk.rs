//! A disk that the node's own blocks fill.

use super::fake_disk::{Failure, Survivors};
use super::{HISTORY, TestBlock, delivered, open};
use crate::log::MIRROR;
use crate::{Disk, Store};

fn store_block(store: &Store, height: u64) -> bool {
    let TestBlock { header, bytes, manifests } = TestBlock::at(height);
    store.deliver(&header, &[bytes], &manifests).is_ok()
}

/// The window never fits, so the disk is full at every rewrite of the log.
#[test]
fn a_disk_that_is_too_small_for_the_window_goes_on_pruning_and_storing() {
    for room in (4000..14_000).step_by(500) {
        let (disk, store) = delivered(1..=3 * HISTORY);
        disk.set_capacity(disk.bytes_used() + room);
        let mut last_stored = 0;
        for height in 100..400 {
            if store_block(&store, height) {
                last_stored = height;
            }
            store.prune(height - 40).unwrap();
        }
        assert!(last_stored >= 360, "{room} bytes, {last_stored}");
    }
}

#[test]
fn no_file_goes_before_its_pruning_is_durable_wherever_a_full_disk_loses_power() {
    for (at, seed) in (0..60).flat_map(|at| (0..4).map(move |seed| (at, seed))) {
        let (disk, _) = delivered(1..=3);
        disk.remove(MIRROR).unwrap();
        disk.set_capacity(disk.bytes_used() + 1500);
        disk.fail_after(at, Failure::Forever);
        let is_pruned = super::try_open(&disk).is_ok_and(|(store, _)| store.prune(2).is_ok());
        assert!(is_pruned || at < 59, "the last try meets no failure");
        disk.lose_power(Survivors::Drawn(seed));
        disk.heal();
        disk.set_capacity(usize::MAX);

        let store = open(&disk);
        let floor = store.ledger().floor();
        assert!(floor == 2 || !is_pruned);
        (floor + 1..=3).for_each(|height| TestBlock::at(height).assert_held(&store));
    }
}

#[test]
fn a_file_that_could_not_be_removed_goes_with_the_next_pruning() {
    let (disk, store) = delivered(1..=3);
    // The record takes two writes, two syncs, and two operations for its note.
    disk.fail_after(6, Failure::Once);
    store.prune(1).unwrap();
    assert_eq!(disk.list("blocks").unwrap().len(), 3);
    store.prune(2).unwrap();
    assert_eq!(disk.list("blocks").unwrap().len(), 1);
}

#[test]
fn a_block_with_wrong_bytes_is_repaired_in_their_space() {
    let (disk, store) = delivered(1..=3);
    disk.tamper("blocks/1", |bytes| bytes[9] ^= 1);
    disk.set_capacity(disk.bytes_used());
    store.read(1).unwrap_err();
    TestBlock::at(1).deliver(&store).unwrap();
    disk.lose_power(Survivors::None);
    TestBlock::at(1).assert_held(&open(&disk));
}

#[test]
fn a_block_whose_read_only_fails_does_not_make_room_for_its_repair() {
    let (disk, store) = delivered(1..=3);
    disk.spoil_sectors("blocks/1", 0..1);
    disk.set_full(true);
    store.read(1).unwrap_err();
    assert!(!store_block(&store, 1));
    disk.spoil_sectors("blocks/1", 0..0);
    TestBlock::at(1).assert_held(&store);
}

/// Other chunks make a longer file, and another writer takes whatever space is given up.
#[test]
fn a_repair_on_a_full_disk_needs_no_space_but_that_of_the_wrong_file() {
    for taken in [0, 100] {
        let (disk, store) = delivered(1..=3);
        disk.tamper("blocks/1", |bytes| bytes[9] ^= 1);
        disk.set_capacity(disk.bytes_used() - taken);
        store.read(1).unwrap_err();
        let TestBlock { header, bytes, manifests } = TestBlock::at(1);
        let chunks = Vec::from_iter(bytes.chunks(10).map(|chunk| bytes.slice_ref(chunk)));
        store.deliver(&header, &chunks, &manifests).unwrap();
        disk.lose_power(Survivors::None);
        TestBlock::at(1).assert_held(&open(&disk));
    }
}

#[test]
fn a_pruning_frees_space_although_the_log_has_none_for_its_record() {
    for restarts in [false, true] {
        let (disk, mut store) = delivered([]);
        for TestBlock { header, bytes, .. } in (1..=58).map(TestBlock::at) {
            store.deliver(&header, &[bytes], &[vec![0; 4000].into()]).unwrap();
        }
        assert!((59..=60).all(|height| store_block(&store, height)));
        let abandoned = TestBlock::at(1).header.name();
        store.keep_abandoned(abandoned, false, usize::MAX).unwrap();
        // The log must be rewritten, and another program has taken the reserve's space.
        store.log.lock().distrust();
        disk.remove("reserve").unwrap();
        disk.set_capacity(disk.bytes_used());
        assert!((0..2).all(|_| store.prune(58).is_err()));
        if restarts {
            store = open(&disk);
        }
        store.prune(58).unwrap();
        assert!(store_block(&store, 61));
        (59..=61).for_each(|height| TestBlock::at(height).assert_held(&store));
        store.read_named(abandoned).unwrap();
        assert_eq!(store.ledger().seq(), 61);
    }
}
