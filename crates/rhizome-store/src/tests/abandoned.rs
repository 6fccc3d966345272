//! Blocks that outlast their pruning because they were never confirmed.

use super::fake_disk::{Failure, Survivors};
use super::{TestBlock, delivered, open};
use crate::{Disk, ReadError};

#[test]
fn an_abandoned_block_outlasts_failed_reads_its_pruning_and_a_power_loss() {
    let (block, name) = (TestBlock::at(1), TestBlock::at(1).header.name());
    for operations in 0..10 {
        let (disk, store) = delivered([1]);
        disk.spoil_sectors("blocks/1", 0..1000);
        disk.fail_after(operations, Failure::Once);
        assert!((0..2).any(|_| store.keep_abandoned(name, 700).is_ok()));
        disk.heal();
        store.prune(1).unwrap();
        disk.lose_power(Survivors::None);
        let store = open(&disk);
        (2..10).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
        assert!(matches!(store.read_named(name), Err(ReadError::Failed(_))));
        disk.spoil_sectors("blocks/1", 0..0);
        let whole = (block.header.clone(), block.bytes.clone(), block.manifests.clone());
        assert_eq!(store.read_named(name), Ok(whole));
    }
}

#[test]
fn the_lowest_abandoned_blocks_give_way_and_leave_no_files() {
    let ((disk, store), name) = (delivered([]), |height| TestBlock::at(height).header.name());
    for height in 1..=300 {
        TestBlock::at(height).deliver(&store).unwrap();
        store.keep_abandoned(name(height), 20 * 700).unwrap();
    }
    let kept = Vec::from_iter((1..=300).filter(|&height| store.read_named(name(height)).is_ok()));
    assert!((10..=20).contains(&kept.len()), "{}", kept.len());
    assert_eq!(kept, Vec::from_iter(kept[0]..=300));
    assert_eq!(disk.list("blocks").unwrap().len(), 2 * kept.len());
}

#[test]
fn a_start_with_less_room_keeps_the_blocks_that_it_found() {
    let ((disk, store), name) = (delivered(1..=3), |height| TestBlock::at(height).header.name());
    drop(store);
    let store = open(&disk);
    (1..=3).for_each(|height| store.keep_abandoned(name(height), 700).unwrap());
    store.prune(3).unwrap();
    assert!((1..=3).all(|height| store.read_named(name(height)).is_ok()));

    drop(store);
    let store = open(&disk);
    TestBlock::at(4).deliver(&store).unwrap();
    store.keep_abandoned(name(4), 700).unwrap();
    assert!(store.read_named(name(1)).is_err(), "the room grows with each start");
    assert!((3..=4).all(|height| store.read_named(name(height)).is_ok()));
}
