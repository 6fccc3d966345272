//! Blocks that were asked for by hash.

use super::fake_disk::{Failure, Survivors};
use super::*;
use crate::Disk;

impl TestBlock {
    pub(super) fn deliver_rival(&self, store: &Store) {
        store
            .deliver_rival(&self.header, std::slice::from_ref(&self.bytes), &self.manifests)
            .unwrap();
    }

    pub(super) fn is_served(&self, store: &Store) -> bool {
        store.read_named(self.header.name()).is_ok_and(|(_, bytes, _)| bytes == self.bytes)
    }
}

#[test]
fn a_rival_is_delivered_once_in_whichever_way_it_comes_again() {
    let (disk, store) = delivered([1]);
    let [own, rival, early] = [TestBlock::at(1), TestBlock::version(1, 1), TestBlock::at(2)];
    [&rival, &early].into_iter().for_each(|block| block.deliver_rival(&store));
    let store = open(&disk);
    [&own, &rival, &early].into_iter().for_each(|block| block.deliver_rival(&store));
    early.deliver(&store).unwrap();
    assert_eq!(story(&store), "1 1 2");
    assert!([&own, &rival, &early].iter().all(|block| block.is_served(&store)));
    assert_eq!(store.ledger().first(1), Some(&own.header));
}

#[test]
fn a_rival_that_was_delivered_is_served_after_a_power_loss_at_any_moment() {
    let TestBlock { header, bytes, manifests } = &TestBlock::version(1, 1);
    for operations in 0.. {
        let mut is_done = false;
        for survivors in (0..8).map(Survivors::Drawn).chain([Survivors::None]) {
            let (disk, store) = delivered([1]);
            disk.fail_after(operations, Failure::Forever);
            is_done = store.deliver_rival(header, std::slice::from_ref(bytes), manifests).is_ok();
            disk.lose_power(survivors);
            disk.heal();

            let store = open(&disk);
            let is_delivered = story(&store) == "1 1";
            let is_served = TestBlock::version(1, 1).is_served(&store);
            assert!(is_delivered || !is_done, "{operations} operations, {survivors:?}");
            assert_eq!(is_served, is_delivered, "{operations} operations, {survivors:?}");
            let files = disk.list("blocks").unwrap().len();
            assert_eq!(files, 1 + usize::from(is_delivered), "a file without a record is removed");
        }
        if is_done {
            break;
        }
    }
}

#[test]
fn a_rival_goes_with_its_height_and_does_not_come_back() {
    let (disk, store) = delivered([1]);
    let rival = TestBlock::version(1, 1);
    rival.deliver_rival(&store);
    (2..=4).for_each(|height| TestBlock::at(height).deliver(&store).unwrap());
    rival.deliver_rival(&store);
    assert_eq!(story(&store), "1 1 2 3 4");
    assert_eq!(disk.list("blocks").unwrap().len(), BLOCKS_KEPT);
}

#[test]
fn rivals_cannot_fill_the_disk() {
    let (disk, store) = delivered([]);
    (0..200).for_each(|version| TestBlock::version(1, version).deliver_rival(&store));
    assert_eq!(disk.list("blocks").unwrap().len(), 32);
}

#[test]
fn a_height_that_came_only_by_hash_is_read_as_the_first_block_that_came_for_it() {
    let (_, store) = delivered([]);
    let [other, first, second] = [TestBlock::at(2), TestBlock::at(1), TestBlock::version(1, 1)];
    [&other, &first, &second].into_iter().for_each(|block| block.deliver_rival(&store));
    assert_eq!(store.ledger().first(1), Some(&first.header));
}

#[test]
fn a_dispute_is_told_once_and_outlives_a_restart() {
    let (disk, store) = delivered([1]);
    let conflict = rhizome_mesh::fixtures::conflict(1, 1, 0);
    let dispute = |store: &Store| store.record(|changes| changes.conflict(&conflict)).unwrap();
    dispute(&store);
    let store = open(&disk);
    assert_eq!(story(&store), "1 disputed(1)");
    dispute(&store);
    assert_eq!(story(&store), "1 disputed(1)");
}

#[test]
fn a_promoted_rival_is_its_heights_own_after_a_power_loss_and_is_delivered_once() {
    for (at, seed) in (0..24).flat_map(|at| (0..4).map(move |seed| (at, seed))) {
        let ((disk, store), block) = (delivered([]), TestBlock::at(1));
        block.deliver_rival(&store);
        disk.fail_after(at, Failure::Forever);
        let is_promoted = block.deliver(&store).is_ok();
        assert!(is_promoted || at < 23, "the last try meets no failure");
        disk.lose_power(Survivors::Drawn(seed));
        disk.heal();

        let (store, found) = try_open(&disk).unwrap();
        assert!(found.held == [block.header.clone()] || (found.held.is_empty() && !is_promoted));
        assert!(block.is_served(&store));
        assert_eq!((story(&store), store.ledger().seq()), ("1".into(), 1));
        assert_eq!(disk.list("blocks").unwrap().len(), 1);
    }
}

#[test]
fn a_promoted_rival_keeps_its_delivery_and_its_place_beyond_the_history() {
    let (disk, store) = delivered([]);
    let [first, second] = [TestBlock::at(1), TestBlock::version(1, 1)];
    [&first, &second].into_iter().for_each(|block| block.deliver_rival(&store));
    let deliveries = entries(&store, None).unwrap();
    first.deliver(&store).unwrap();
    (0..40).for_each(|key| store.lift_cut_off([key; 32].into()).unwrap());

    let store = open(&disk);
    assert_eq!(store.ledger().first(1), Some(&first.header));
    assert_eq!(Vec::from_iter(store.ledger().kept_entries()), deliveries);
}
