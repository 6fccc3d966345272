//! What the store keeps, for how long, and what it says about the rest.

use rhizome_mesh::CutOff;

use super::{TestBlock, delivered, entries, open, story};
use crate::disk::Disk;
use crate::entry::CursorError;
use crate::{MAX_DRAFTS, ReadError};

#[test]
fn a_far_future_height_takes_one_place_and_moves_nothing_else() {
    let (disk, _) = delivered([1, 2, u64::MAX].into_iter().chain(3..=50));
    let store = open(&disk);
    assert_eq!(store.ledger().heights().collect::<Vec<_>>(), [49, 50, u64::MAX]);
    assert_eq!(store.ledger().floor(), 48);
    TestBlock::at(u64::MAX).deliver(&store).unwrap();
    assert_eq!(store.ledger().seq(), 51);
}

#[test]
fn a_pruned_height_is_never_delivered_again() {
    let (disk, _) = delivered(1..=50);
    let store = open(&disk);
    (1..=50).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    assert_eq!(store.ledger().seq(), 50);
    assert_eq!(store.read(47), Err(ReadError::NotHeld));
}

#[test]
fn the_floor_outlives_the_history() {
    let (disk, store) = delivered([100, 200]);
    store.prune(100).unwrap();
    (0..20).for_each(|key| store.lift_cut_off([key; 32].into()).unwrap());

    let store = open(&disk);
    [100, 3, 101].into_iter().for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    assert_eq!(store.ledger().heights().collect::<Vec<_>>(), [101, 200]);
    assert_eq!(disk.list("blocks").unwrap().len(), 2);
}

#[test]
fn each_producers_highest_header_outlives_its_block_and_the_history() {
    let (disk, store) = delivered([]);
    let of_another = |height| {
        let mut block = TestBlock::at(height);
        block.header.signed = vec![7; 200].into();
        block
    };
    [2, 1].into_iter().for_each(|height| of_another(height).deliver(&store).unwrap());
    (3..=50).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());

    let store = open(&disk);
    let highest = |key| store.ledger().highest(&[key; 32].into()).map(|header| header.height);
    assert_eq!([7, 0, 9].map(highest), [Some(2), Some(50), None]);
    assert_eq!(store.read(2), Err(ReadError::NotHeld));
}

#[test]
fn the_disk_stays_flat_and_cut_offs_outlive_the_history() {
    let (disk, store) = delivered([]);
    for key in [[1; 32], [2; 32]] {
        store
            .record_cut_off(&CutOff { key: key.into(), reason: "bad piece".into(), bad_pieces: 1 })
            .unwrap();
    }
    store.lift_cut_off([1; 32].into()).unwrap();
    let [early, late] = [1..=50, 51..=1000].map(|heights| {
        heights.for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
        disk.bytes_used()
    });
    assert_eq!(early, late);
    assert_eq!(
        open(&disk).ledger().cut_offs().map(|cut_off| cut_off.key).collect::<Vec<_>>(),
        [[2; 32].into()]
    );
}

#[test]
fn a_reader_that_falls_behind_the_history_is_told_so() {
    let (_, store) = delivered([1]);
    let cursor = entries(&store, None).unwrap()[0].cursor();
    let mut position = store.ledger().position(Some(cursor)).unwrap();
    (2..=20).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    assert_eq!(entries(&store, Some(cursor)), Err(CursorError::TooOld));
    assert_eq!(store.ledger().advance(&mut position), Err(CursorError::TooOld));
}

#[test]
fn a_gap_names_only_heights_that_were_neither_delivered_nor_reported() {
    let (_, store) = delivered([3]);
    assert!(!store.ledger().has_settled(1));
    [5, 6, 4].into_iter().for_each(|height| store.prune(height).unwrap());
    assert_eq!(story(&store), "3 gap(1-2) gap(4-5) gap(6-6)");
    assert!((1..=6).all(|height| store.ledger().has_settled(height)));
}

#[test]
fn pruning_reports_the_missed_heights_that_it_passes() {
    let (_, store) = delivered([1, 4, 5, 6, 3, 7]);
    assert_eq!(story(&store), "1 4 5 6 3 gap(2-2) 7");
}

#[test]
fn blocks_that_are_never_finished_do_not_pile_up() {
    let (disk, store) = delivered([]);
    (1..100).for_each(|height| store.write_ahead(height, &[TestBlock::at(height).chunk(0)]));
    assert_eq!(disk.list("blocks").unwrap().len(), MAX_DRAFTS);
    open(&disk);
    assert_eq!(disk.list("blocks").unwrap(), []);
}

/// See `journal/bugs/cr8-pruning-voids-a-fresh-cursor.md`.
#[test]
#[should_panic(expected = "no event has followed the cursor")]
fn prunings_that_are_no_events_leave_the_last_cursor_good() {
    let heights = || (1..=2 * super::HISTORY).map(|index| index * 10);
    let (_, store) = super::delivered([]);
    for block in heights().map(super::TestBlock::at) {
        store.deliver(&block.header, std::slice::from_ref(&block.bytes), &block.manifests).unwrap();
    }
    let mut position = store.ledger().last_index();
    for height in heights() {
        store.record(|changes| changes.prune(height, height - 10)).unwrap();
    }
    let next = store.ledger().advance(&mut position);
    assert!(matches!(next, Ok(None)), "no event has followed the cursor");
}
