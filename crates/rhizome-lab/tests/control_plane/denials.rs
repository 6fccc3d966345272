//! A 404, and a skipped height that is no gap, rest on what a quorum has said.

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{BlockHash, BlockName, Height, Member, NoBlock};

use crate::chain;
use crate::net::{Disk, Net, TURNS, members, pin, roster};

/// Four witnesses, of which node 0 produces. Node 4 follows node 1, and node 5 follows node 4.
fn staked(stakes: [u64; 4]) -> Net {
    let all = members(4, 1).into_iter().zip(stakes);
    let all = all.map(|(member, stake)| Member { stake, ..member });
    let mut net = Net::new(6, roster(all.collect(), TURNS));
    for (one, other) in [(1, 4), (4, 5)] {
        net.nodes[one].config.pins.push(pin(other));
        net.nodes[other].config.pins.push(pin(one));
    }
    net
}

fn set_side(net: &mut Net, nodes: impl IntoIterator<Item = usize>, side: u8) {
    nodes.into_iter().for_each(|node| net.nodes[node].side = side);
}

fn by_hash(net: &mut Net, node: usize, name: BlockName) -> Result<(), NoBlock> {
    let now = net.now;
    net.mesh(node).fetch(now, name);
    assert!(net.run_until(5100, |net| !net.nodes[node].fetched.is_empty()));
    net.nodes[node].fetched.remove(0).1
}

fn unsigned(height: u64) -> BlockName {
    BlockName { height: Height(height), hash: BlockHash::default() }
}

#[test]
fn a_majority_that_is_no_quorum_stays_ready_and_denies_nothing() {
    let mut net = staked([20, 30, 30, 20]);
    net.start_all();
    net.loss = 0.1;
    chain(&mut net, 1..=3, 500, &[]);
    net.nodes[3].side = 1;
    net.run(6000);
    for node in [1, 4, 5] {
        assert_eq!(net.request(node, 4), "404");
    }
    for (node, height) in [(1, 3), (1, 4), (4, 3), (4, 4)] {
        assert_eq!(by_hash(&mut net, node, unsigned(height)), Err(NoBlock::NotFound));
    }
    net.nodes[0].side = 1;
    net.run(6000);
    for node in [1, 4, 5] {
        assert_eq!(net.request(node, 4), "not_ready");
        assert_eq!(by_hash(&mut net, node, unsigned(4)), Err(NoBlock::Unknown));
        for _ in 0..10 {
            let now = net.now;
            net.mesh(node).poll_members(now);
            assert!(!net.run_until(1000, |net| !net.is_ready(node)), "{node} is not ready");
        }
    }
}

/// Every offer is lost, as if the neighbours of those who ask had dropped them.
#[test]
fn a_confirmed_block_is_not_denied_by_hash_although_nobody_offers_it() {
    let mut net = staked([1; 4]);
    [1, 4, 5].into_iter().for_each(|node| net.nodes[node].config.retain_blocks = 8);
    net.start_all();
    chain(&mut net, 1..=20, 500, &[]);
    assert!(net.confirm(0, 1).is_safe());
    net.run(30_000);
    for node in &mut net.nodes {
        node.filter = Some(Box::new(|frame| !matches!(frame, Frame::Offer { .. })));
    }
    let name = net.signed[0].name();
    for node in [1, 4] {
        assert_eq!(by_hash(&mut net, node, name), Err(NoBlock::Unknown));
        assert_eq!(by_hash(&mut net, node, unsigned(1)), Err(NoBlock::NotFound));
    }
}

/// The block is confirmed in the last moments of the first search, while node 3 hears nothing.
#[test]
fn a_later_call_does_not_get_the_denial_of_an_earlier_one() {
    for (heals, later) in [(true, Ok(())), (false, Err(NoBlock::Unknown))] {
        let mut net = staked([1; 4]);
        net.start_all();
        let (now, name) = (net.now, net.dud(0, 1, 0).name());
        net.mesh(3).fetch(now, name);
        net.run(4850);
        net.nodes[3].side = 1;
        chain(&mut net, [1], 20, &[]);
        assert!(net.confirm(0, 1).is_safe() && net.nodes[3].fetched.is_empty());
        let now = net.now;
        net.mesh(3).fetch(now, name);
        net.run(200);
        net.nodes[3].side = u8::from(!heals);
        net.run(4900);
        assert_eq!(net.nodes[3].fetched, [(name, Err(NoBlock::NotFound)), (name, later)]);
    }
}

#[test]
fn calls_that_overlap_each_get_a_denial_of_their_own() {
    let mut net = staked([1; 4]);
    net.start_all();
    for answered in [0, 0, 1, 2, 3] {
        let now = net.now;
        net.mesh(3).fetch(now, unsigned(1));
        net.run(2250);
        assert_eq!(net.nodes[3].fetched, vec![(unsigned(1), Err(NoBlock::NotFound)); answered]);
    }
}

/// The producer and node 1 promise to confirm nothing at 4 to 9. The producer then loses its disk, and its promise.
/// The cut heals so long after the chain has passed those heights, and each must then be `is_told` at the far side.
fn heal_under_a_lost_promise(after_ms: u64, is_told: impl Fn(&Disk, u64) -> bool) {
    let mut net = staked([30, 30, 20, 20]);
    net.start_all();
    chain(&mut net, 1..=3, 500, &[]);
    set_side(&mut net, [0, 1, 4, 5], 1);
    chain(&mut net, [10], 10_000, &[]);
    net.wipe(0);
    net.nodes[0].side = 0;
    net.start(0);
    net.run(20_000);
    chain(&mut net, 4..=9, 200, &[]);
    assert!(net.confirm(0, 9).is_safe());
    chain(&mut net, 11..=200, 50, &[]);
    net.run(after_ms);
    set_side(&mut net, 0..6, 0);
    for node in [1, 4, 5] {
        assert!(net.run_until(60_000, |net| net.nodes[node].disk.floor > 10), "node {node} waits");
        assert!((4..=9).all(|height| is_told(&net.nodes[node].disk, height)), "a gap is silent");
    }
}

#[test]
fn one_empty_disk_of_four_makes_no_gap_silent() {
    heal_under_a_lost_promise(15_000, Disk::is_gap);
    // So soon, the pruned blocks are still on offer.
    heal_under_a_lost_promise(5000, |disk, at| disk.is_gap(at) != disk.delivered.contains_key(&at));
}

/// Node 1 and its followers keep 32 blocks, and so have too many long before the producer is busy.
#[test]
fn a_skip_waits_for_a_quorum_in_a_table_that_stops_growing() {
    for stakes in [[30, 30, 20, 20], [20, 20, 30, 30]] {
        let mut net = staked(stakes);
        [1, 4, 5].into_iter().for_each(|node| net.nodes[node].config.retain_blocks = 32);
        net.start_all();
        set_side(&mut net, [2, 3], 1);
        chain(&mut net, (2..=220).step_by(2), 200, &[]);
        net.run(120_000);
        assert_eq!(net.nodes[1].disk.blocks.len(), 2 * 32 + 32);
        assert!(!net.is_ready(1));
        set_side(&mut net, [2, 3], 0);
        net.run(15_000);
        chain(&mut net, (221..=600).step_by(2), 100, &[]);
        net.run(5000);
        for (node, disk) in net.nodes.iter().map(|node| &node.disk).enumerate() {
            assert!(disk.floor > 220 && net.is_ready(node));
            assert_eq!(disk.gaps, [], "at node {node}");
        }
    }
}
