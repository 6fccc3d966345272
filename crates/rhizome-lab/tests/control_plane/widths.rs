//! A producer's pieces are only as wide as the others' rosters can check.

use std::sync::Arc;

use rhizome_mesh::{Finality, Height, Positions, Roster, Schedule};

use crate::epochs::running;
use crate::net::{Net, bytes, members, roster};
use crate::pins::link;

const NODES: usize = 5;

fn wide() -> Roster {
    roster(members(NODES, 1), Schedule::Any)
}

/// With the entries that 0.5.0 made.
fn narrow(wide: &Roster) -> Roster {
    Roster::parse(&wide.clone().narrowed().to_toml()).expect("a sound roster")
}

fn load(net: &mut Net, node: usize, roster: &Roster) {
    let now = net.now;
    net.nodes[node].config.roster = Arc::new(roster.clone());
    net.mesh(node).set_roster(now, roster).expect("a roster of the same network");
}

/// Publishes a block, which must reach every node, and gives its width.
fn spread(net: &mut Net, height: u64) -> usize {
    net.tell(0..NODES, height);
    assert!((0..100).any(|_| {
        net.publish(0, height, bytes(height, 100_000, 0)).inspect_err(|_| net.run(100)).is_ok()
    }));
    let has_spread = |net: &Net| (0..NODES).all(|node| net.undelivered(node, [height]) == 0);
    assert!(net.run_until(5000, has_spread), "block {height} does not reach every node");
    net.mesh(0).header(Height(height)).expect("a header").fields().geometry.width()
}

#[test]
fn further_generators_are_used_only_once_all_have_loaded_them() {
    let hosts = wide().with_positions(Positions::Given).with_finality(Finality::Host);
    for wide in [wide(), hosts] {
        let mut net = running(NODES, narrow(&wide));
        net.vouch(0, 0);
        for node in 0..NODES - 1 {
            load(&mut net, node, &wide);
            assert_eq!(spread(&mut net, node as u64 + 1), wide.width());
            net.run(6000);
        }
        load(&mut net, NODES - 1, &wide);
        net.run(6000);
        assert!(spread(&mut net, 10) > wide.width());
    }
}

#[test]
fn a_producer_that_starts_with_further_generators_waits_for_the_reports() {
    let mut net = running(NODES, narrow(&wide()));
    net.stop(0);
    net.nodes[0].config.roster = Arc::new(wide());
    net.start(0);
    assert_eq!(spread(&mut net, 1), wide().width());
}

/// Such a follower has come from 0.5.0 after the members, and reports to nobody.
#[test]
fn a_node_that_reads_its_file_as_0_5_0_did_takes_wide_blocks_too() {
    let mut net = Net::new(NODES + 1, wide());
    net.nodes[NODES].config.roster = Arc::new(wide().narrowed());
    link(&mut net, NODES, 1);
    net.start_all();
    assert!(spread(&mut net, 1) > wide().width());
    assert!(net.run_until(5000, |net| net.undelivered(NODES, [1]) == 0));
}
