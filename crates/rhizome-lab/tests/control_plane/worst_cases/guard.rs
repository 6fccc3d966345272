//! A block that one honest witness cannot confirm, while another says nothing.

use rhizome_mesh::{Height, Schedule};

use crate::net::{Net, bytes, members, roster};

const RETAIN: u64 = 16;

/// Whether node 0 signs the height within so many seconds.
fn signs_within(net: &mut Net, height: u64, seconds: u64) -> bool {
    net.tell(0..6, height);
    (0..seconds * 5).any(|_| {
        let result = net.publish(0, height, bytes(height, 1000, 0));
        net.run(200);
        result.is_ok()
    })
}

/// Of six witnesses, node 5 is gone and node 1 has signed a rival of node 0's first block. The five confirm
/// the rest of node 0's window.
fn with_a_rival_and_one_gone() -> Net {
    let mut net = Net::new(6, roster(members(6, 2), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = RETAIN as usize);
    net.start_all();
    net.stop(5);
    net.tell(0..6, 1);
    net.nodes[1].side = 1;
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    assert!(signs_within(&mut net, 1, 3));
    net.run(500);
    net.nodes[1].side = 0;
    assert!((2..=RETAIN).all(|height| signs_within(&mut net, height, 3)));
    assert!(net.confirm(0, RETAIN).is_safe() && !net.confirm(0, 1).is_safe());
    net
}

fn assert_the_producer_goes_on(mut net: Net, seconds: u64) {
    assert!(signs_within(&mut net, RETAIN + 1, seconds), "the producer stays busy");
    assert!((RETAIN + 2..=3 * RETAIN).all(|height| signs_within(&mut net, height, 3)));
    assert!(net.confirm(0, 3 * RETAIN).is_safe());
}

#[test]
fn one_silent_witness_of_six_does_not_stop_a_producer_for_good() {
    assert_the_producer_goes_on(with_a_rival_and_one_gone(), 300);
}

#[test]
fn the_block_is_then_kept_beside_the_window_and_served_by_hash() {
    let mut net = with_a_rival_and_one_gone();
    let name = net.mesh(0).header(Height(1)).unwrap().name();
    net.start(0);
    net.loss = 0.3;
    assert!(signs_within(&mut net, RETAIN + 1, 300), "the producer stays busy");
    assert!((RETAIN + 2..=4 * RETAIN).all(|height| signs_within(&mut net, height, 30)));
    net.loss = 0.0;
    net.run(10_000);
    assert!((0..5).all(|node| net.mesh(node).is_closed(Height(1))));
    let now = net.now;
    net.mesh(3).fetch(now, name);
    net.run(6000);
    assert_eq!(net.nodes[3].fetched, [(name, Ok(()))]);
    assert_eq!(net.nodes[0].disk.abandoned, [(1, true)].into(), "most have it, so it is spare");
}

#[test]
fn a_producer_stays_busy_until_its_disk_has_set_the_block_aside() {
    let mut net = with_a_rival_and_one_gone();
    net.nodes[0].failing_rivals = usize::MAX;
    assert!(!signs_within(&mut net, RETAIN + 1, 300));
    net.nodes[0].failing_rivals = 0;
    assert_the_producer_goes_on(net, 30);
}

#[test]
fn a_producer_that_reaches_no_quorum_sets_nothing_aside() {
    let mut net = with_a_rival_and_one_gone();
    net.run(100_000);
    net.stop(4);
    assert!(!signs_within(&mut net, RETAIN + 1, 300));
    assert_eq!(net.unconfirmed(0), 1);
}

#[test]
fn the_witnesss_return_confirms_the_block_and_frees_the_producer() {
    let mut net = with_a_rival_and_one_gone();
    net.nodes[5].cut_from = vec![1];
    net.start(5);
    net.tell([5], RETAIN);
    assert!((0..3).any(|_| net.confirm(0, 1).is_safe()));
    assert_the_producer_goes_on(net, 3);
}

#[test]
fn a_roster_without_the_witness_frees_the_producer() {
    let mut net = with_a_rival_and_one_gone();
    net.reload(&roster(members(5, 2), Schedule::Any));
    assert_the_producer_goes_on(net, 60);
}

#[test]
fn a_cancel_of_the_block_frees_the_producer() {
    let mut net = with_a_rival_and_one_gone();
    let (now, name) = (net.now, net.mesh(0).header(Height(1)).unwrap().name());
    net.mesh(0).cancel(now, name);
    assert_the_producer_goes_on(net, 3);
}
