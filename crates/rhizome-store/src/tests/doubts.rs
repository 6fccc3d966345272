//! A stream at a height where the log may have a block.

use super::fake_disk::{Failure, Survivors};
use super::{TestBlock, delivered, try_open};
use crate::Segment;

#[test]
fn no_segment_leaves_at_a_height_where_a_restart_may_find_another_block() {
    let segment = |height| Segment { height, len: 9, signed: vec![9; 392].into() };
    let mut doubts = 0;
    for (operations, seed) in (0..16).flat_map(|operations| (0..4).map(move |it| (operations, it)))
    {
        let (disk, store) = delivered([1]);
        store.sign_segment(&segment(2)).unwrap();
        let block = TestBlock::at(3);
        disk.fail_after(operations, Failure::Forever);
        if store.sign(&block.header, &block.bytes).is_ok() {
            continue;
        }
        doubts += usize::from(store.may_have_signed(3));
        disk.heal();
        let has_left = store.sign_segment(&segment(3)).is_ok();
        if seed > 0 {
            disk.lose_power(Survivors::Drawn(seed));
        }
        let is_sent = !try_open(&disk.backup()).unwrap().1.unfinished.is_empty();
        assert!(!(has_left && is_sent), "after {operations} operations, with seed {seed}");
    }
    assert!(doubts > 0);
}
