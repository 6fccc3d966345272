//! Signing after a lost disk.

use rhizome_mesh::wire::{Frame, Inventory};
use rhizome_mesh::{Height, Schedule};

use crate::net::{Net, bytes, identity, members, roster};
use crate::{chain, is_inventory, range};

fn wiped_producer_signs_again(own_window: usize, other_window: usize) {
    let mut net = Net::new(6, roster(members(6, 2), Schedule::Turns { length: 400 }));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = other_window);
    net.nodes[0].config.retain_blocks = own_window;
    net.start_all();
    net.tell(0..6, 0);
    chain(&mut net, 1..=700, 100, &range(0..6));
    net.run(3000);
    net.wipe(0);
    net.start(0);
    net.tell([0], 700);
    assert!(net.run_until(60_000, |net| net.is_ready(0)));
    let result = net.publish(0, 400, bytes(400, 1000, 1));
    net.run(2000);
    let signed = net.signed.iter().filter(|header| header.height() == Height(400)).count();
    assert_eq!(signed, 1, "{result:?}, and node 5 has disputes {:?}", net.nodes[5].disk.disputed);
}

#[test]
fn a_wiped_producer_signs_no_height_again_where_all_keep_1000_blocks() {
    wiped_producer_signs_again(1000, 1000);
}

#[test]
fn a_wiped_producer_signs_no_height_again_where_its_neighbours_keep_64_blocks() {
    wiped_producer_signs_again(128, 64);
}

#[test]
fn a_wiped_producer_signs_no_height_again_with_the_default_window() {
    wiped_producer_signs_again(128, 128);
}

/// Three of the producer's eleven neighbours are hostile and near. The others answer 0.3 s later.
#[test]
fn a_wiped_producer_hears_its_honest_neighbours_before_it_signs() {
    let mut net = Net::new(12, roster(members(12, 1), Schedule::Any));
    (4..12).for_each(|node| net.nodes[node].delay_ms = 60);
    net.start_all();
    chain(&mut net, 1..=10, 500, &[]);
    net.wipe(0);
    net.run(3000);
    net.start(0);
    for node in 1..4 {
        // It dials the producer the moment that it is back.
        net.nodes[node].filter = Some(Box::new(|frame| !is_inventory(frame)));
        net.nodes[node].disk.neighbours = vec![identity(0).key()];
        net.start(node);
    }
    let (started, lie) = (net.now, Inventory { synced: true, ..Inventory::default() });
    for _ in 0..500 {
        (1..4).for_each(|node| net.inject(node, 0, &Frame::Inventory(lie.clone())));
        net.run(10);
        if net.publish(0, 10, bytes(10, 1000, 1)).is_ok() {
            let after = net.now - started;
            net.run(3000);
            panic!("it signed 10 again after {after:?}, and now has {:?}", net.neighbours(0));
        }
    }
}

#[test]
fn a_sole_producer_that_is_cut_off_signs_one_large_block_and_is_then_busy_until_it_is_back() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.start_all();
    net.nodes[0].side = 1;
    let publish = |net: &mut Net, height| {
        net.run(2000);
        net.publish(0, height, bytes(height, 2 << 20, 0))
    };
    assert_eq!([1, 2].map(|height| publish(&mut net, height)), [Ok(()), Err("Busy".into())]);
    net.run(10_000);
    assert_eq!(publish(&mut net, 2), Err("Busy".into()));
    net.nodes[0].side = 0;
    assert!(net.run_until(10_000, |net| net.undelivered(1, [1]) == 0));
    assert_eq!(publish(&mut net, 2), Ok(()));
}

#[test]
fn one_of_several_producers_signs_nothing_once_it_has_been_cut_off_for_5_s() {
    let mut net = Net::new(6, roster(members(6, 2), Schedule::Any));
    net.start_all();
    net.tell(0..6, 0);
    net.nodes[0].side = 1;
    net.run(4000);
    assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
    net.run(1010);
    assert!(net.publish(0, 2, bytes(2, 1000, 0)).is_err_and(|error| error.starts_with("NotReady")));
}
