//! Blocks that outlast their pruning because they were never confirmed.

use super::fake_disk::{Failure, Survivors};
use super::{TestBlock, delivered, open};
use crate::{Disk, ReadError, Store, blocks, set_aside};

#[test]
fn an_abandoned_block_outlasts_failed_reads_its_pruning_and_a_power_loss() {
    let (block, name) = (TestBlock::at(1), TestBlock::at(1).header.name());
    for operations in 0..10 {
        let (disk, store) = delivered([1]);
        disk.spoil_sectors("blocks/1", 0..1000);
        disk.fail_after(operations, Failure::Once);
        assert!((0..2).any(|_| store.keep_abandoned(name, false, 700).is_ok()));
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
fn a_block_that_was_abandoned_is_served_after_a_power_loss_and_its_pruning() {
    let block = TestBlock::at(1);
    for operations in 0.. {
        let (disk, store) = delivered([1]);
        disk.fail_after(operations, Failure::Forever);
        let is_done = store.keep_abandoned(block.header.name(), false, ROOM).is_ok();
        disk.lose_power(Survivors::None);
        disk.heal();
        let store = open(&disk);
        block.assert_held(&store);
        if is_done {
            store.prune(1).unwrap();
            let read = open(&disk).read_named(block.header.name());
            return assert_eq!(read, Ok((block.header, block.bytes, block.manifests)));
        }
    }
}

const ROOM: usize = 20 * 700;

fn abandon(store: &Store, heights: impl IntoIterator<Item = u64>, is_spare: bool) {
    for block in heights.into_iter().map(TestBlock::at) {
        block.deliver(store).expect("a sound disk");
        store.keep_abandoned(block.header.name(), is_spare, ROOM).expect("a sound disk");
        store.prune(block.header.height).expect("a sound disk");
    }
}

fn served(store: &Store) -> Vec<u64> {
    (1..=300).filter(|&at| store.read_named(TestBlock::at(at).header.name()).is_ok()).collect()
}

#[test]
fn only_the_lowest_spare_blocks_give_way_and_they_leave_no_files() {
    let (disk, store) = delivered([]);
    abandon(&store, [1], false);
    abandon(&store, 2..=10, true);
    drop(store);
    let store = open(&disk);
    abandon(&store, 11..=300, true);
    let kept = served(&store);
    assert!((10..=20).contains(&kept.len()), "{}", kept.len());
    assert_eq!(kept, Vec::from_iter([1].into_iter().chain(kept[1]..=300)));
    assert_eq!(disk.list("blocks").unwrap().len(), 2 * kept.len());
    assert!(store.has_room_to_abandon(ROOM));
}

#[test]
fn other_blocks_stay_beyond_their_room_until_their_marks_are_deleted() {
    let (disk, store) = delivered([]);
    abandon(&store, 1..=40, false);
    drop(store);
    let store = open(&disk);
    assert!(!store.has_room_to_abandon(ROOM));
    for operations in 0..3 {
        disk.fail_after(operations, Failure::Once);
        let _ = store.review_abandoned();
        disk.heal();
    }
    assert_eq!(served(&store), Vec::from_iter(1..=40));

    for name in (1..=30).map(|height| TestBlock::at(height).header.name()) {
        disk.remove(&(blocks::rival_file_name(name) + ".abandoned")).unwrap();
    }
    store.review_abandoned().unwrap();
    assert!(store.has_room_to_abandon(ROOM));
    assert_eq!(served(&store), Vec::from_iter(31..=40));
    assert_eq!(disk.list("blocks").unwrap().len(), 20);
}

#[test]
fn the_copies_of_earlier_formats_are_still_served() {
    let (disk, store) = delivered([1, 2]);
    for (block, ending) in [(TestBlock::at(1), ".unconfirmed"), (TestBlock::at(2), ".spread")] {
        let name = blocks::rival_file_name(block.header.name()) + ending;
        disk.replace(&name, &set_aside::encode(block.header, block.bytes, &block.manifests))
            .unwrap();
    }
    abandon(&store, 3..=50, true);
    drop(store);
    assert_eq!(served(&open(&disk))[..2], [1, 2]);
}

#[test]
fn abandoned_blocks_take_the_same_room_after_a_start() {
    let (disk, store) = delivered([]);
    abandon(&store, 1..=10, false);
    let size: usize = (1..=10).map(|height| TestBlock::at(height).header.size).sum();
    for store in [store, open(&disk)] {
        assert_eq!([size, size + 1].map(|room| store.has_room_to_abandon(room)), [false, true]);
    }
}

#[test]
fn a_block_that_is_confirmed_after_all_is_pruned_like_any_other() {
    let (disk, store) = delivered(1..=2);
    let names = [1, 2].map(|height| TestBlock::at(height).header.name());
    names.iter().for_each(|&name| store.keep_abandoned(name, false, ROOM).unwrap());
    store.record(|changes| changes.confirmed(names[0])).unwrap();
    store.prune(2).unwrap();
    assert_eq!((served(&store), served(&open(&disk))), (vec![2], vec![2]));
    assert_eq!(disk.list("blocks").unwrap().len(), 2);
}

#[test]
fn deleting_a_mark_frees_its_block_although_there_is_room() {
    let (disk, store) = delivered([]);
    abandon(&store, 1..=2, false);
    let mark = blocks::rival_file_name(TestBlock::at(1).header.name()) + ".abandoned";
    disk.remove(&mark).unwrap();
    store.review_abandoned().unwrap();
    assert_eq!((served(&store), disk.list("blocks").unwrap().len()), (vec![2], 2));
}
