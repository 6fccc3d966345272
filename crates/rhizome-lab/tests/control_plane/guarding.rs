//! A producer guards just those of its blocks that may exist nowhere else.

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Height, Positions};

use crate::net::{Net, TURNS, bytes, members, roster};
use crate::store::Store;

fn started(mut net: Net) -> Net {
    net.nodes.iter_mut().for_each(|node| node.store = Some(Store::default()));
    net.start_all();
    net
}

fn confirm(net: &mut Net, height: u64) {
    net.produce(height);
    assert!(net.run_until(2000, |net| net.undelivered(0, [height]) == 0));
    assert!(net.confirm(0, height).is_safe());
}

/// The write of height 2 fails, 3 is confirmed, and 2 is signed while the producer is cut off.
fn with_a_late_block() -> Net {
    let mut net = started(Net::new(5, roster(members(5, 1), TURNS)));
    confirm(&mut net, 1);
    net.nodes[0].store.as_mut().expect("a store").fails_to_sign = Some(Height(2));
    net.produce(2);
    confirm(&mut net, 3);
    net.run(1000);
    assert_eq!(net.nodes[0].disk.released, Height(3));
    net.nodes[0].side = 1;
    net.produce(2);
    net.run(1000);
    assert_eq!((net.undelivered(0, [2]), net.unconfirmed(0)), (0, 1));
    net
}

#[test]
fn a_block_that_is_signed_below_a_confirmed_one_is_guarded_after_a_restart() {
    let mut net = with_a_late_block();
    assert_eq!(net.nodes[0].disk.released, Height(1), "the log forgets the order in time");
    net.start(0);
    net.run(1000);
    assert_eq!(net.unconfirmed(0), 1);
}

#[test]
fn so_it_is_if_the_disk_has_lost_the_lower_mark() {
    let mut net = with_a_late_block();
    net.nodes[0].disk.released = Height(3);
    net.start(0);
    net.run(1000);
    assert_eq!(net.unconfirmed(0), 1);
}

#[test]
fn a_producer_with_a_new_disk_neither_waits_for_the_blocks_that_it_fetches_nor_abandons_them() {
    let mut net = started(Net::new(5, roster(members(5, 1), TURNS)).keeping_young_blocks());
    crate::chain(&mut net, 1..=700, 10, &[]);
    net.run(2000);
    net.wipe(0);
    net.start(0);
    assert!(net.run_until(20_000, |net| net.is_ready(0) && !net.is_outdated(0)));
    for height in 701..=760 {
        assert_eq!(net.publish(0, height, bytes(height, 1000, 0)), Ok(()), "{height}");
        let guards_old = net.run_until(300, |net| net.unconfirmed(0) as u64 > height - 700);
        assert!(!guards_old, "{} blocks are guarded at {height}", net.unconfirmed(0));
    }
    assert_eq!(net.undelivered(0, 1..=760), 0);
    net.run(1000);
    net.nodes[0].side = 1;
    net.start(0);
    net.run(10_000);
    assert_eq!((net.unconfirmed(0), net.nodes[0].disk.set_aside.len()), (0, 0));
}

#[test]
fn a_block_whose_height_the_witnesses_have_pruned_during_a_short_cut_is_not_spare() {
    let mut net = Net::new(5, roster(members(5, 2), TURNS).with_positions(Positions::Trusted));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 4);
    net.start_all();
    // The producer hears no inventory in time, as when receipts overtake them.
    for node in &mut net.nodes[1..] {
        node.filter = Some(Box::new(|frame| !matches!(frame, Frame::Inventory(_))));
    }
    net.nodes[0].side = 1;
    net.produce(1);
    crate::chain(&mut net, (2..=90).step_by(2), 50, &[]);
    net.run(500);
    assert!(net.nodes[1..].iter().all(|node| node.disk.floor > 1));
    net.nodes[0].side = 0;
    assert!(net.run_until(10_000, |net| !net.nodes[0].disk.abandoned.is_empty()));
    assert_eq!(net.nodes[0].disk.abandoned, [(1, false)].into(), "the only copy is spare");
}
