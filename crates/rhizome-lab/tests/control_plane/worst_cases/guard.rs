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

/// Open: see `journal/bugs/one-refusal-ends-the-guard.md`.
#[test]
#[should_panic(expected = "the producer stays busy")]
fn one_silent_witness_of_six_does_not_stop_a_producer_for_good() {
    assert_the_producer_goes_on(with_a_rival_and_one_gone(), 300);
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
