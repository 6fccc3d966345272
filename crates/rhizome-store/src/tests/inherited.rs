//! Blocks that a witness stores without delivering them.

use super::fake_disk::{Failure, Survivors};
use super::*;
use crate::Disk;

impl TestBlock {
    fn inherit(&self, store: &Store, spent: u64) -> io::Result<()> {
        store.inherit(&self.header, std::slice::from_ref(&self.bytes), &self.manifests, spent)
    }
}

fn files(disk: &FakeDisk) -> usize {
    disk.list("blocks").unwrap().len()
}

#[test]
fn an_inherited_block_is_served_and_not_delivered_after_a_power_loss_at_any_moment() {
    let block = TestBlock::at(2);
    for operations in 0.. {
        let mut is_done = false;
        for survivors in (0..8).map(Survivors::Drawn).chain([Survivors::None]) {
            let (disk, store) = delivered([1]);
            disk.fail_after(operations, Failure::Forever);
            is_done = block.inherit(&store, 0).is_ok();
            disk.lose_power(survivors);
            disk.heal();

            let store = open(&disk);
            let is_recorded = store.ledger().inherited(block.header.name()).is_some();
            assert!(is_recorded || !is_done, "{operations} operations, {survivors:?}");
            assert_eq!(block.is_served(&store), is_recorded);
            assert_eq!((story(&store), files(&disk)), ("1".into(), 1 + usize::from(is_recorded)));
        }
        if is_done {
            break;
        }
    }
}

#[test]
fn an_inherited_block_is_delivered_once_in_either_way_and_has_one_file() {
    let (disk, store) = delivered([]);
    let blocks = [TestBlock::at(1), TestBlock::at(2)];
    for _ in 0..2 {
        blocks.iter().for_each(|block| block.inherit(&store, 0).unwrap());
        blocks[0].deliver(&store).unwrap();
        blocks[1].deliver_rival(&store);
    }
    let store = open(&disk);
    assert_eq!((story(&store), files(&disk)), ("1 2".into(), 2));
    assert!(blocks.iter().all(|block| block.is_served(&store)));
}

#[test]
fn inherited_blocks_keep_their_order_and_confirmations_stay_when_the_log_is_rewritten() {
    let (disk, store) = delivered([]);
    let blocks = [3, 0, 2, 1].map(|version| TestBlock::version(100, version));
    blocks.iter().for_each(|block| block.inherit(&store, 0).unwrap());
    store.record(|changes| changes.confirmed(blocks[0].header.name())).unwrap();
    (1..40).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    let store = open(&disk);
    assert!(store.ledger().all_inherited().eq(blocks.iter().map(|block| &block.header)));
    assert!(store.ledger().is_confirmed(blocks[0].header.name()));
}

#[test]
fn inherited_blocks_go_when_they_are_spent_or_pruned_and_leave_a_gap() {
    let (disk, store) = delivered([]);
    (1..=3).for_each(|height| TestBlock::at(height).inherit(&store, 0).unwrap());
    TestBlock::at(4).inherit(&store, 2).unwrap();
    assert_eq!(files(&disk), 2);
    store.prune(4).unwrap();
    assert_eq!((story(&store), files(&disk)), ("gap(1-4)".into(), 0));
}

#[test]
fn the_lost_file_of_an_inherited_block_is_found_at_the_start_and_mended() {
    let ((disk, store), block) = (delivered([]), TestBlock::at(1));
    block.inherit(&store, 0).unwrap();
    disk.remove(&crate::blocks::rival_file_name(block.header.name())).unwrap();
    let (store, found) = try_open(&disk).unwrap();
    assert_eq!(found.lost_inherited, [block.header.name()]);
    block.inherit(&store, 0).unwrap();
    assert!(block.is_served(&store));
}
