//! The secret lot that stands in for drawn witnesses between a node's reads of those.

use rhizome_mesh::{Member, Roster, Schedule};

use crate::net::{Net, identity, members, roster};

const COUNT: usize = 70;

/// Node 0 produces, and these members have nearly all the stake.
fn staked(is_heavy: impl Fn(usize) -> bool) -> Roster {
    let entry = |(node, member)| Member { stake: if is_heavy(node) { 1000 } else { 1 }, ..member };
    roster(members(COUNT, 1).into_iter().enumerate().map(entry).collect(), Schedule::Any)
}

#[test]
fn a_lot_from_a_roster_that_is_not_in_office_makes_no_node_ready() {
    let mut net = Net::new(COUNT, staked(|node| node < 20));
    net.start_all();
    let seats = net.mesh(0).witnesses().clone();
    let plain = (20..COUNT).find(|&node| !seats.contains(&identity(node).key())).unwrap();
    assert!(net.is_ready(plain));

    (20..COUNT).for_each(|node| net.nodes[node].side = 1);
    let (now, next) = (net.now, staked(|node| node >= 20 && node != plain));
    net.mesh(plain).set_roster(now, &next).unwrap();
    net.produce(1);
    net.run(10);
    assert!(net.confirm(0, 1).is_safe());
    net.run(5000);
    assert!(!net.run_until(10_000, |net| net.is_ready(plain)), "it is ready without the block");
}
