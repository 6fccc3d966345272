//! `schedule = "given"`: each node's host names the leaders.

use std::ops::RangeInclusive;

use rhizome_mesh::{Finality, Height, LeadersError, NotReady, Positions, Roster, Schedule};

use crate::net::{Net, bytes, identity, members, roster};

const NODES: usize = 6;
const PRODUCERS: usize = 4;

/// Neither round robin, nor one height each.
fn leader(height: u64) -> usize {
    [2, 2, 0, 3, 1, 3, 0][(height as usize - 1) % 7]
}

fn with(schedule: Schedule) -> Roster {
    roster(members(NODES, PRODUCERS), schedule).with_positions(Positions::Given)
}

fn started(schedule: Schedule) -> Net {
    let mut net = Net::new(NODES, with(schedule));
    net.start_all();
    net.tell(0..NODES, 0);
    net
}

fn name(net: &mut Net, nodes: impl IntoIterator<Item = usize>, heights: RangeInclusive<u64>) {
    let (now, first) = (net.now, Height(*heights.start()));
    let keys = Vec::from_iter(heights.map(|height| identity(leader(height)).key()));
    for node in nodes {
        net.mesh(node).set_leaders(now, first, &keys).expect("a consistent list");
    }
}

fn produce(net: &mut Net, heights: RangeInclusive<u64>) {
    for height in heights {
        net.tell(0..NODES, height);
        assert_eq!(net.publish(leader(height), height, bytes(height, 1000, 0)), Ok(()), "{height}");
        net.run(100);
        assert!(net.confirm(leader(height), height).result().is_ok(), "{height}");
    }
    net.run(2000);
}

#[test]
fn only_a_named_leader_signs_and_no_other_header_takes_or_disputes_its_height() {
    let mut net = started(Schedule::Given);
    assert_eq!(net.publish(2, 1, bytes(1, 1000, 0)), Err("NoLeader".into()));
    assert_eq!(net.publish(5, 1, bytes(1, 1000, 0)), Err("NotProducer".into()));
    // Node 1 shows its own header for every height: before the list, after it, and after the leader's block.
    let usurp = |net: &mut Net, variant| {
        for (height, node) in (1..=4).flat_map(|height| [0, 2, 3, 4, 5].map(|node| (height, node)))
        {
            net.show(1, node, &net.dud(1, height, variant));
        }
        net.run(1000);
    };
    usurp(&mut net, 7);
    name(&mut net, 0..NODES, 1..=4);
    usurp(&mut net, 7);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 0)), Err("NotProducer".into()));
    produce(&mut net, 1..=4);
    usurp(&mut net, 7);
    for node in 0..NODES {
        assert_eq!(net.undelivered(node, 1..=4), 0);
        assert!(net.nodes[node].disk.disputed.is_empty() && net.is_ready(node));
    }
}

#[test]
fn a_header_that_outruns_the_list_waits_and_the_node_says_why() {
    let mut net = started(Schedule::Given);
    name(&mut net, 0..5, 1..=10);
    name(&mut net, [5], 1..=3);
    produce(&mut net, 1..=10);
    net.run(6000);
    let now = net.now;
    assert_eq!((net.undelivered(5, 1..=3), net.undelivered(5, 4..=10)), (0, 7));
    assert_eq!(net.mesh(5).readiness(now), Err(NotReady::NoLeader { height: Height(4) }));
    assert_eq!(net.request(5, 4), "fetching");
    name(&mut net, [5], 4..=10);
    assert!(net.run_until(5000, |net| net.undelivered(5, 1..=10) == 0 && net.is_ready(5)));
}

#[test]
fn a_node_that_has_lost_its_list_still_serves_and_one_with_an_empty_disk_catches_up_once_it_is_told()
 {
    let mut net = started(Schedule::Given);
    name(&mut net, 0..NODES, 1..=40);
    produce(&mut net, 1..=40);
    (0..NODES).for_each(|node| net.stop(node));
    net.wipe(5);
    net.start_all();
    net.tell(0..NODES, 40);
    assert!(net.run_until(10_000, |net| (0..5).all(|node| net.is_ready(node))));
    name(&mut net, [5], 31..=50);
    net.run(10_000);
    let now = net.now;
    assert_eq!((net.undelivered(5, 1..=30), net.undelivered(5, 31..=40)), (30, 0));
    assert_eq!(net.mesh(5).readiness(now), Err(NotReady::NoLeader { height: Height(1) }));
    name(&mut net, [5], 1..=30);
    assert!(net.run_until(20_000, |net| net.undelivered(5, 1..=40) == 0 && net.is_ready(5)));
}

#[test]
fn a_list_may_name_a_producer_before_the_roster_does() {
    let mut net = Net::new(NODES, roster(members(NODES, 3), Schedule::Given));
    net.start_all();
    name(&mut net, 0..NODES, 1..=7);
    produce(&mut net, 1..=3);
    assert_eq!(net.publish(3, 4, bytes(4, 1000, 0)), Err("NotProducer".into()));
    net.reload(&with(Schedule::Given));
    net.run(10_000);
    produce(&mut net, 4..=7);
    assert!((0..NODES).all(|node| net.undelivered(node, 1..=7) == 0));
}

#[test]
fn a_chain_that_changes_to_given_leaders_keeps_its_blocks_and_frees_the_heights_that_others_had_taken()
 {
    let mut net = started(Schedule::Any);
    let now = net.now;
    assert_eq!(net.mesh(0).set_leaders(now, Height(1), &[]), Err(LeadersError::NotGiven));
    produce(&mut net, 1..=2);
    for node in [0, 2, 3, 4, 5] {
        net.show(1, node, &net.dud(1, 3, 7));
    }
    net.run(1000);
    assert!(net.publish(0, 3, bytes(3, 1000, 0)).is_err_and(|error| error.starts_with("Taken")));
    net.reload(&with(Schedule::Given));
    name(&mut net, 0..NODES, 3..=4);
    net.run(5000);
    produce(&mut net, 3..=4);
    assert!((0..NODES).all(|node| net.undelivered(node, 1..=4) == 0 && net.is_ready(node)));
}

#[test]
fn under_the_hosts_finality_a_node_is_ready_only_once_it_knows_the_leaders_of_the_blocks_that_others_hold()
 {
    let mut net = Net::new(NODES, with(Schedule::Given).with_finality(Finality::Host));
    net.start_all();
    (0..PRODUCERS).for_each(|node| net.vouch(node, 0));
    name(&mut net, 0..5, 1..=10);
    for height in 1..=10 {
        net.tell(0..NODES, height);
        let other = (leader(height) + 1) % PRODUCERS;
        assert_eq!(net.publish(other, height, bytes(height, 1000, 1)), Err("NotProducer".into()));
        assert_eq!(net.publish(leader(height), height, bytes(height, 1000, 0)), Ok(()));
        net.run(300);
    }
    net.run(10_000);
    let now = net.now;
    assert!((0..5).all(|node| net.undelivered(node, 1..=10) == 0 && net.is_ready(node)));
    assert_eq!(net.mesh(5).readiness(now), Err(NotReady::NoLeader { height: Height(1) }));
    name(&mut net, [5], 1..=10);
    assert!(net.run_until(5000, |net| net.undelivered(5, 1..=10) == 0 && net.is_ready(5)));
}
