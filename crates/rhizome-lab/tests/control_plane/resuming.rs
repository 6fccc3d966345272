//! A health check tells an operator that the next disk may be touched, so a witness passes it only once it is back in office.

use rhizome_mesh::NotReady;

use crate::custody::{confirm_all, name};
use crate::epochs::{cut_off, running, staked};
use crate::net::{Net, bytes};

fn has_resumed(net: &Net, node: usize) -> Result<(), NotReady> {
    net.nodes[node].mesh.as_ref().expect("a running node").has_resumed()
}

fn is_in_office(net: &Net, node: usize) -> bool {
    net.nodes[node].mesh.as_ref().is_some_and(|mesh| mesh.post().is_in_office())
}

/// Node 2 has vouched for a block of node 0's. Its next disk gets the rival first, and so lacks no height.
#[test]
fn a_witness_with_an_empty_or_old_disk_has_not_resumed_before_it_has_all_that_it_vouched_for() {
    for is_empty in [true, false] {
        let mut net = running(4, staked(4, 0..4));
        let backup = net.nodes[2].disk.clone();
        cut_off(&mut net, [1]);
        assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
        assert_eq!(net.publish(0, 1, bytes(1, 8 << 20, 0)), Ok(()));
        net.run(1000);
        assert!(net.confirm(0, 1).is_safe());
        let confirmed = net.nodes[0].disk.blocks[&1].name();

        net.nodes[2].disk = if is_empty { Default::default() } else { backup };
        net.nodes[2].config.downlink_mbit = Some(4);
        cut_off(&mut net, [1, 2]);
        net.start(2);
        assert!(net.run_until(20_000, |net| net.nodes[2].disk.has_file(name(net, 1, 1))));
        cut_off(&mut net, []);
        assert!(net.run_until(60_000, |net| net.is_ready(2)), "its client waits for the office");
        assert_eq!(has_resumed(&net, 2), Err(NotReady::NotInOffice { blocks: 1 }));
        assert!(net.run_until(120_000, |net| has_resumed(net, 2).is_ok()));
        assert!(is_in_office(&net, 2) && net.nodes[2].disk.inherited.contains_key(&confirmed));
    }
}

#[test]
fn a_handover_does_not_hold_back_a_node_that_has_been_ready() {
    let mut net = running(5, staked(5, 0..4));
    confirm_all(&mut net, [1]);
    net.nodes.iter_mut().for_each(|node| node.sync_ms = 50);
    net.reload(&staked(5, 1..5));
    let is_held_back = |net: &Net| (0..5).any(|node| has_resumed(net, node).is_err());
    assert!(!net.run_until(10_000, is_held_back) && is_in_office(&net, 4));
}
