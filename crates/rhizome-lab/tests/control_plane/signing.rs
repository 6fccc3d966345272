//! Signing after a lost disk.

use rhizome_mesh::wire::{Frame, Inventory};
use rhizome_mesh::{Height, Schedule};

use crate::epochs::{cut_off, put};
use crate::net::{Net, bytes, identity, members, pin, roster};
use crate::store::Store;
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

/// Node 3 is a standby with the producer's key and an empty disk.
#[test]
fn two_processes_with_one_key_confirm_at_most_one_block_for_a_height() {
    let mut all = members(3, 1);
    all[0].address = [0, 3].map(|node| pin(node).address.to_string()).join(",").parse().unwrap();
    let mut net = Net::new(4, roster(all, Schedule::Any));
    net.nodes[3].config.identity = identity(0);
    (0..3).for_each(|node| net.start(node));
    net.run(15_000);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    cut_off(&mut net, [0]);
    net.start(3);
    net.run(30_000);
    net.vouch(3, 1);
    assert!(net.run_until(5000, |net| net.is_ready(3)));
    assert_eq!(put(&mut net, 3, 2), Ok(()));
    cut_off(&mut net, [0, 1]);
    net.run(15_000);
    let results = [0, 3].map(|twin| put(&mut net, twin, 3));
    assert_ne!(results, [Ok(()), Ok(())], "both twins have confirmed a block");
}

#[test]
fn a_height_whose_write_failed_can_be_put_again_although_a_later_put_overlapped() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes[0].store = Some(Store::default());
    net.start_all();
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.run(1000);
    net.nodes[0].sync_ms = 300;
    net.nodes[0].store.as_mut().unwrap().fails_to_sign = Some(Height(2));
    (2..=3).for_each(|height| net.produce(height));
    net.run(5000);
    assert!(net.signed.iter().all(|header| header.height() != Height(2)));
    net.nodes[0].sync_ms = 0;
    let result = put(&mut net, 0, 2);
    assert_ne!(result, Err("TooOld".into()), "the later block has closed the height");
    assert_eq!(result, Ok(()));
}

#[test]
fn a_height_whose_write_failed_is_not_skipped_by_a_put_that_came_just_after() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes[0].store = Some(Store::default());
    net.start_all();
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.nodes[0].store.as_mut().unwrap().fails_to_sign = Some(Height(2));
    net.produce(2);
    net.run(100);
    assert_eq!([3, 2, 4].map(|height| put(&mut net, 0, height)), [Ok(()), Ok(()), Ok(())]);
    assert_eq!(net.signed.len(), 4);
}

#[test]
fn a_lost_file_is_fetched_again_although_the_others_have_the_block_under_a_second_header() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes[3].store = Some(Store::default());
    net.start_all();
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    cut_off(&mut net, [0, 3]);
    net.produce(2);
    assert!(net.run_until(5000, |net| net.get(3, 2) == "200"));
    net.stop(3);
    net.wipe(0);
    cut_off(&mut net, []);
    // Another rate gives the second header another pace.
    net.nodes[0].config.uplink_mbit = Some(100);
    net.start(0);
    net.run(30_000);
    (2..=3).for_each(|height| assert_eq!(put(&mut net, 0, height), Ok(())));
    let [first, second] = [3, 1].map(|node| &net.nodes[node].disk.blocks[&2].header);
    assert!(first.name() == second.name() && first.as_bytes() != second.as_bytes());
    net.nodes[3].disk.lose_files(2);
    net.start(3);
    net.run(70_000);
    assert_eq!(net.get(3, 3), "200");
    assert_eq!(net.get(3, 2), "200", "the lost file is not back");
}

#[test]
fn the_first_height_of_the_first_term_or_after_a_refounding_is_no_leap() {
    let (first, mut late) = (20_000_000, members(4, 1));
    late[0].first_height = Some(first);
    let plain = roster(members(4, 1), Schedule::Any);
    let line = rhizome_mesh::Genesis::after(0, &plain.wish(first), first - 1);
    for high in [roster(late, Schedule::Any), plain.with_genesis(line)] {
        let mut net = crate::epochs::running(4, high);
        assert_eq!(net.mesh(0).step_from(Height(first)), Height(first - 1));
        assert_eq!(put(&mut net, 0, first), Ok(()));
    }
}

#[test]
fn the_first_height_of_a_chain_is_no_leap() {
    let first = 20_000_000;
    let high = roster(members(4, 1), Schedule::Any).with_first_height(first.try_into().unwrap());
    let mut net = crate::epochs::running(4, high);
    assert_eq!(net.mesh(0).step_from(Height(first)), Height(first - 1));
    assert_eq!(net.mesh(0).step_from(Height(2 * first)), Height(first - 1));
    assert_eq!(put(&mut net, 0, first), Ok(()));
}
