//! The directories of earlier releases. The block headers of the first no longer parse.

use rhizome_mesh::CutOff;

use super::fake_disk::{Failure, FakeDisk, Survivors};
use super::{HISTORY, TestBlock, entries, open, story, try_open};
use crate::record::Record;
use crate::{BLOCKS, Disk, Fact, Label, Ledger, OpenError, Opening, ReadError, Store};

#[test]
fn a_migration_cut_short_anywhere_keeps_the_log_and_the_blocks_and_lets_no_height_be_used_again() {
    let label = Label { format: 1, ..Label::new([1; 32], [2; 32].into()) };
    let open_as_old = |disk: &FakeDisk| Store::open(disk.clone(), label, HISTORY, [0; 32]);
    for (operations, seed) in (0..).flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let (disk, signed) = (FakeDisk::default(), TestBlock::at(4));
        let (old, _) = open_as_old(&disk).unwrap();
        [1, 3].into_iter().for_each(|height| TestBlock::at(height).deliver(&old).unwrap());
        old.sign(&signed.header, &signed.bytes).unwrap();
        old.record_cut_off(&CutOff { key: [9; 32].into(), reason: "".into(), bad_pieces: 1 })
            .unwrap();
        let cursor = entries(&old, None).unwrap()[0].cursor();
        drop(old);

        let before = disk.operations();
        disk.fail_after(operations, Failure::Forever);
        let was_whole = try_open(&disk).is_ok() && disk.operations() - before < operations;
        disk.lose_power(Survivors::Drawn(seed));
        disk.heal();

        let (store, found) = try_open(&disk).unwrap();
        assert!(found.held.is_empty() && found.lost.is_empty() && found.unfinished.is_empty());
        assert_eq!(story(&store), "1 3 gap(2-2) gap(4-4)");
        assert_eq!(entries(&store, Some(cursor)).unwrap().len(), 3);
        assert_eq!(store.ledger().floor(), 4);
        assert_eq!(store.ledger().cut_offs().count(), 1);
        let other = TestBlock::version(4, 1);
        assert!(store.sign(&other.header, &other.bytes).is_err());
        for block in [1, 3].map(TestBlock::at) {
            assert_eq!(store.read_named(block.header.name()).unwrap().1, block.bytes);
        }
        assert_eq!(disk.list(BLOCKS).unwrap().len(), 2);
        assert!(matches!(open_as_old(&disk), Err(OpenError::Format(Label::FORMAT))));
        if was_whole {
            return assert!(operations > 4);
        }
    }
}

#[test]
fn retired_blocks_outlast_the_logs_history_and_go_with_the_first_later_block() {
    let label = Label { format: 4, ..Label::new([1; 32], [2; 32].into()) };
    let (disk, old) = (FakeDisk::default(), TestBlock::at(1));
    old.deliver(&Store::open(disk.clone(), label, HISTORY, [0; 32]).unwrap().0).unwrap();
    let read = |store: &Store| store.read_named(old.header.name()).map(|(_, bytes, _)| bytes);
    let store = open(&disk);
    store.prune(9).unwrap();
    (10..13).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    (0..3 * HISTORY as u8).for_each(|key| {
        let cut_off = CutOff { key: [key; 32].into(), reason: "".into(), bad_pieces: 1 };
        store.record_cut_off(&cut_off).unwrap();
    });

    let store = open(&disk);
    assert_eq!(read(&store), Ok(old.bytes.clone()));
    TestBlock::at(13).deliver(&store).unwrap();
    assert_eq!(disk.list(BLOCKS).unwrap().len(), 3);
    assert_eq!(
        [read(&store), read(&open(&disk))],
        [Err(ReadError::NotHeld), Err(ReadError::NotHeld)]
    );
}

/// Release 0.2.0 cannot serve the blocks that this one stores, so it must not take the directory back.
#[test]
fn a_directory_of_format_5_keeps_its_blocks_and_is_closed_to_its_release() {
    let label = Label { format: 5, ..Label::new([1; 32], [2; 32].into()) };
    let open_as_old = |disk: &FakeDisk| Store::open(disk.clone(), label, HISTORY, [0; 32]);
    for operations in 0.. {
        let disk = FakeDisk::default();
        let (old, _) = open_as_old(&disk).unwrap();
        [1, 3].into_iter().for_each(|height| TestBlock::at(height).deliver(&old).unwrap());
        let cursor = entries(&old, None).unwrap()[0].cursor();
        drop(old);

        let before = disk.operations();
        disk.fail_after(operations, Failure::Forever);
        let was_whole = try_open(&disk).is_ok() && disk.operations() - before < operations;
        disk.lose_power(Survivors::Drawn(operations));
        disk.heal();

        let (store, _) = try_open(&disk).unwrap();
        [1, 3].into_iter().for_each(|height| TestBlock::at(height).assert_held(&store));
        assert_eq!(entries(&store, Some(cursor)).unwrap().len(), 1);
        assert!(matches!(open_as_old(&disk), Err(OpenError::Format(Label::FORMAT))));
        if was_whole {
            return;
        }
    }
}

#[test]
fn a_directory_of_format_5_on_a_full_disk_opens_and_is_migrated_before_its_first_record() {
    let label = Label { format: 5, ..Label::new([1; 32], [2; 32].into()) };
    let open_as_old = |disk: &FakeDisk| Store::open(disk.clone(), label, HISTORY, [0; 32]);
    let disk = FakeDisk::default();
    TestBlock::at(1).deliver(&open_as_old(&disk).unwrap().0).unwrap();
    disk.remove("reserve").unwrap();
    disk.set_full(true);
    let (store, _) = try_open(&disk).unwrap();
    TestBlock::at(1).assert_held(&store);
    disk.set_full(false);
    TestBlock::at(2).deliver(&store).unwrap();
    assert!(matches!(open_as_old(&disk.backup()), Err(OpenError::Format(Label::FORMAT))));
}

fn label_of_the_next_release() -> Label {
    Label { format: Label::FORMAT + 1, ..Label::new([1; 32], [2; 32].into()) }
}

/// A directory in which this release has delivered block 1, and the next one block 2.
fn used_by_both_releases() -> FakeDisk {
    let disk = FakeDisk::default();
    TestBlock::at(1).deliver(&try_open(&disk).unwrap().0).unwrap();
    let (next, _) =
        Store::open(disk.clone(), label_of_the_next_release(), HISTORY, [0; 32]).unwrap();
    TestBlock::at(2).deliver(&next).unwrap();
    next.log.lock().distrust();
    next.save_epoch(b"an epoch").unwrap();
    disk
}

#[test]
fn the_last_release_can_use_a_directory_until_the_operator_commits() {
    let (disk, next) = (used_by_both_releases(), label_of_the_next_release());
    assert_eq!(Opening::of(&disk, next).unwrap(), Opening::Keep { format: Label::FORMAT });
    let (store, found) = try_open(&disk).unwrap();
    (1..=2).for_each(|height| TestBlock::at(height).assert_held(&store));
    assert_eq!(found.epoch, "an epoch");
    drop(store);

    Store::migrate(disk.clone(), next, [0; 32]).unwrap();
    assert_eq!(Opening::of(&disk, next).unwrap(), Opening::Use);
    assert!(matches!(try_open(&disk), Err(OpenError::Format(format)) if format == next.format));
}

#[test]
fn so_it_can_a_directory_that_the_next_release_has_created() {
    let disk = FakeDisk::default();
    let (store, _) =
        Store::open(disk.clone(), label_of_the_next_release(), HISTORY, [0; 32]).unwrap();
    TestBlock::at(1).deliver(&store).unwrap();
    TestBlock::at(1).assert_held(&try_open(&disk).expect("the node cannot go back").0);
}

#[test]
fn a_commit_that_loses_power_leaves_a_whole_directory_for_both_releases_or_for_the_next_alone() {
    let next = label_of_the_next_release();
    for steps in 0.. {
        let disk = used_by_both_releases();
        disk.fail_after(steps, Failure::Forever);
        let was_whole = Store::migrate(disk.clone(), next, [0; 32]).is_ok();
        disk.lose_power(Survivors::Drawn(steps));
        disk.heal();
        let can_go_back = try_open(&disk.backup()).is_ok();
        let opening = Opening::of(&disk, next).unwrap();
        assert_eq!(matches!(opening, Opening::Keep { .. }), can_go_back, "after {steps} steps");
        let (store, found) = Store::open(disk, next, HISTORY, [0; 32]).unwrap();
        (1..=2).for_each(|height| TestBlock::at(height).assert_held(&store));
        assert_eq!(found.epoch, "an epoch");
        if was_whole {
            return assert_eq!(opening, Opening::Use);
        }
    }
}

#[test]
fn a_gap_that_an_earlier_release_reported_above_the_floor_is_not_reported_again() {
    let gap = |from, to| Fact::Gap { from, to };
    let old = [gap(3, 5), gap(4, 4), gap(8, 12)].into_iter().zip(1..);
    let old = old.map(|(fact, index)| Record { index, seq: 0, chain: index, floor: 0, fact });
    let (mut ledger, _) = Ledger::replay(old.collect(), HISTORY, [0; 32]);
    for key in 0..40 {
        ledger.push(ledger.next(Fact::Lifted { key: [key; 32].into() }));
    }
    let (mut ledger, _) = Ledger::replay(ledger.records(), HISTORY, [0; 32]);

    let facts = ledger.pruning(9, 9);
    assert_eq!(facts, [gap(1, 2), gap(6, 7), Fact::Pruned { height: 9 }]);
    facts.into_iter().for_each(|fact| ledger.push(ledger.next(fact)));
    assert_eq!(ledger.pruning(14, 14), [gap(13, 14)]);
}
