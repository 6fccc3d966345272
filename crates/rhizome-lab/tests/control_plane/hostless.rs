//! Relays and followers, which no host tells where the chain is.

use crate::net::{Net, TURNS, members, pin, roster};
use crate::{chain, range};

/// Nobody is hostile, and nothing fails.
#[test]
#[should_panic(expected = "gaps:")]
fn a_follower_without_a_position_keeps_up_with_a_fast_chain() {
    let mut net = Net::new(7, roster(members(6, 3), TURNS));
    net.nodes[6].config.pins = vec![pin(4), pin(5)];
    (4..6).for_each(|member| net.nodes[member].config.pins = vec![pin(6)]);
    net.start_all();
    net.tell(0..6, 0);
    chain(&mut net, 1..=2000, 40, &range(0..6));
    net.run(60_000);
    assert_eq!(net.undelivered(5, 1..=2000), 0);
    assert_eq!(net.undelivered(6, 1..=2000), 0, "gaps: {:?}", net.nodes[6].disk.gaps);
}

#[test]
#[should_panic(expected = "gaps:")]
fn one_hostile_pin_of_two_cannot_stop_a_follower() {
    let mut net = Net::new(7, roster(members(6, 3), TURNS));
    net.nodes[6].config.pins = vec![pin(4), pin(5)];
    (4..6).for_each(|member| net.nodes[member].config.pins = vec![pin(6)]);
    net.start_all();
    // All that node 5 does is to say that its position is 0, for ever.
    net.tell(0..6, 0);
    chain(&mut net, 1..=200, 2000, &range(0..5));
    let state = (net.undelivered(6, 1..=200), net.is_ready(6), net.get(6, 190));
    assert_eq!(state, (0, true, "200"), "gaps: {:?}", net.nodes[6].disk.gaps);
}

/// Most nodes are plain relays, and one producer is hostile. It needs no accomplice.
#[test]
#[should_panic(expected = "floors:")]
fn a_hostile_producer_cannot_erase_the_relays_that_have_no_position() {
    let mut net = Net::new(12, roster(members(12, 4), TURNS));
    net.start_all();
    net.tell(0..4, 0);
    chain(&mut net, 1..=20, 2000, &range(0..4));
    for turn in 0..170 {
        let dud = net.dud(3, (1 << 40) + 4 * turn, 0);
        net.show(3, 4, &dud);
        net.run(2);
    }
    net.run(10_000);
    let kept: Vec<_> = net.nodes.iter().map(|node| node.disk.blocks.len()).collect();
    let floors: Vec<_> = net.nodes.iter().map(|node| node.disk.floor).collect();
    assert_eq!(kept, [20; 12], "floors: {floors:?}");
}
