//! A returning node gets every block that it owes, in the right order, and says so until it has.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rhizome_mesh::wire::{Frame, Inventory};
use rhizome_mesh::{Admission, Header, Height, Positions, Roster, Schedule};

use crate::epochs::{number, staked};
use crate::net::{Net, TURNS, bytes, identity, members, roster};
use crate::terms::without_the_second;
use crate::{chain, is_inventory, range};

fn started(count: usize, roster: Roster) -> Net {
    let mut net = Net::new(count, roster).keeping_young_blocks();
    net.start_all();
    net
}

/// Node 4 has missed the heights from 11 to `last` of a sole producer's chain, and has just started again.
fn returning(last: u64) -> Net {
    let mut net = started(5, roster(members(5, 1), TURNS));
    chain(&mut net, 1..=10, 50, &[]);
    net.stop(4);
    net.run(10_000);
    chain(&mut net, 11..=last, 5, &[]);
    net.start(4);
    net
}

fn is_healthy(net: &Net, node: usize) -> bool {
    let mesh = net.nodes[node].mesh.as_ref();
    net.is_ready(node) && mesh.is_some_and(|mesh| mesh.older_blocks_lacked() == 0)
}

fn judge(net: &mut Net, node: usize, by_height: impl Fn(u64) -> Admission + Send + Sync + 'static) {
    net.mesh(node).set_judge(Arc::new(move |header: &Header| by_height(header.height.0)));
}

/// Node 4's host executes these blocks in order, and does something after each.
fn execute(net: &mut Net, heights: RangeInclusive<u64>, mut after: impl FnMut(&mut Net, u64)) {
    for height in heights {
        let has_it = |net: &Net| net.nodes[4].disk.blocks.contains_key(&height);
        assert!(net.run_until(10_000, has_it), "the host waits for {height}");
        after(net, height);
    }
}

#[test]
fn refused_headers_keep_out_no_block_and_are_asked_for_once() {
    let mut net = returning(1500);
    judge(&mut net, 4, |height| if height % 3 == 0 { Admission::Ignore } else { Admission::Relay });
    assert!(net.run_until(60_000, |net| is_healthy(net, 4)));
    assert_eq!(net.undelivered(4, (1..=1500).filter(|height| height % 3 != 0)), 0);
    net.run(10_000);
    let asked = Arc::new(AtomicU64::new(0));
    let count = Arc::clone(&asked);
    net.nodes[4].filter = Some(Box::new(move |frame| {
        count.fetch_add(matches!(frame, Frame::HeaderRequest(_)).into(), Ordering::Relaxed);
        true
    }));
    net.run(10_000);
    assert_eq!(asked.load(Ordering::Relaxed), 0);
}

#[test]
fn nor_do_more_headers_without_a_verdict_than_the_gate_holds_and_those_come_once_they_have_one() {
    let (mut net, lowest) = (returning(2000), Arc::new(AtomicU64::new(1500)));
    let judged_from = Arc::clone(&lowest);
    judge(&mut net, 4, move |height| {
        let is_judged = height >= judged_from.load(Ordering::Relaxed);
        if is_judged { Admission::Relay } else { Admission::Later }
    });
    assert!(net.run_until(30_000, |net| net.undelivered(4, 1500..=2000) == 0));
    net.run(10_000);
    assert!(net.is_ready(4) && !is_healthy(&net, 4));
    lowest.store(500, Ordering::Relaxed);
    let now = net.now;
    net.mesh(4).reconsider_headers(now);
    assert!(net.run_until(30_000, |net| net.undelivered(4, 500..=2000) == 0));
}

#[test]
fn a_host_that_learns_its_leaders_from_the_blocks_gets_each_next_one() {
    // The second host's consensus knows the position long before it has executed that far.
    for is_told_the_tip in [false, true] {
        let given = roster(members(5, 3), Schedule::Given).with_positions(Positions::Given);
        let mut net = started(5, given);
        let name = |net: &mut Net, node: usize, heights: RangeInclusive<u64>| {
            let (now, first) = (net.now, Height(*heights.start()));
            let keys = Vec::from_iter(heights.map(|height| identity(height as usize % 3).key()));
            net.mesh(node).set_leaders(now, first, &keys).expect("a consistent list");
        };
        (0..4).for_each(|node| name(&mut net, node, 1..=700));
        net.tell(0..5, 0);
        net.stop(4);
        for height in 1..=700 {
            net.tell(0..4, height);
            assert_eq!(net.publish(height as usize % 3, height, bytes(height, 1000, 0)), Ok(()));
            net.run(20);
        }
        net.start(4);
        net.tell([4], if is_told_the_tip { 700 } else { 0 });
        name(&mut net, 4, 1..=20);
        execute(&mut net, 1..=700, |net, height| {
            name(net, 4, height + 20..=height + 20);
            net.tell([4], height);
        });
    }
}

#[test]
fn a_host_that_learns_the_next_roster_from_a_block_gets_that_block() {
    let with = |producers| {
        let mut all = members(5, producers);
        all[3].stake = members(5, 3)[3].stake;
        roster(all, Schedule::Any).with_positions(Positions::Given)
    };
    let (first, second) = (with(3), with(4));
    let mut net = started(5, first.clone());
    let play = |net: &mut Net, heights: RangeInclusive<u64>, producers: u64| {
        for height in heights {
            net.tell(0..5, height);
            let producer = (height % producers) as usize;
            assert_eq!(net.publish(producer, height, bytes(height, 1000, 0)), Ok(()));
            net.run(20);
        }
    };
    net.tell(0..5, 0);
    play(&mut net, 1..=10, 3);
    net.stop(4);
    play(&mut net, 11..=60, 3);
    net.reload(&second);
    net.run(15_000);
    play(&mut net, 61..=560, 4);
    net.nodes[4].config.roster = Arc::new(first);
    net.start(4);
    net.tell([4], 10);
    execute(&mut net, 11..=560, |net, height| {
        if height == 40 {
            net.reload(&second);
        }
        net.tell([4], height);
    });
}

#[test]
fn an_emptied_witness_is_healthy_only_with_its_whole_tail() {
    let mut net = started(4, roster(members(4, 1), TURNS));
    chain(&mut net, 1..=3000, 5, &[]);
    net.wipe(3);
    net.start(3);
    assert!(net.run_until(60_000, |net| net.undelivered(3, 2873..=3000) == 0));
    assert!(net.undelivered(3, 1..=3000) > 2000, "the tail came before the window");
    let mut steps = (0..1200).map(|_| {
        net.run(100);
        is_healthy(&net, 3)
    });
    assert!(steps.any(|is_healthy| is_healthy));
    assert_eq!(net.undelivered(3, 1..=3000), 0, "healthy without its tail");
}

#[test]
fn a_handover_waits_until_a_newcomer_has_the_tail() {
    let mut net = started(6, staked(6, 0..4));
    net.stop(5);
    net.run(10_000);
    chain(&mut net, 1..=1500, 5, &[]);
    net.wipe(5);
    net.start(5);
    assert!(net.run_until(10_000, |net| {
        net.nodes[5].mesh.as_ref().is_some_and(|mesh| mesh.epoch().is_some())
    }));
    let before = number(&mut net, 0);
    net.reload(&staked(6, 5..6));
    assert!((0..600).any(|_| {
        net.run(100);
        number(&mut net, 0) > before
    }));
    assert_eq!(net.undelivered(5, 1..=1500), 0);
}

#[test]
fn a_neighbour_that_offers_blocks_which_do_not_exist_keeps_no_node_degraded() {
    let horizon = NonZeroU64::new(1000).expect("a horizon above 0");
    let mut net = started(4, roster(members(4, 1), TURNS).with_horizon(horizon));
    chain(&mut net, (2..=400).step_by(2), 20, &[]);
    net.nodes[2].filter = Some(Box::new(|frame| !is_inventory(frame)));
    net.start(3);
    // The inventory is full, and no page ever follows.
    let heights = (150..=400).rev().map(|height| (Height(height), true)).collect();
    let lie = Frame::Inventory(Inventory { synced: true, heights, ..Inventory::default() });
    let is_healthy = Vec::from_iter((0..60).map(|_| {
        net.inject(2, 3, &lie);
        net.run(1000);
        is_healthy(&net, 3)
    }));
    assert!(!is_healthy[15], "the lie has no effect at all");
    assert_eq!(is_healthy[45..], [true; 15]);
}

/// One of two keepers has stopped, so no height is entered at node 7, which follows the witnesses.
#[test]
fn a_node_without_a_host_fetches_its_tail_too() {
    let mut net = started(8, roster(members(8, 2), TURNS));
    net.tell(0..7, 0);
    chain(&mut net, 1..=20, 100, &range(0..7));
    net.run(2000);
    [1, 7].into_iter().for_each(|node| net.stop(node));
    without_the_second(&mut net, 21..=1221, &[0, 2, 3, 4, 5, 6]);
    net.start(7);
    assert!(net.run_until(40_000, |net| is_healthy(net, 7)));
    assert_eq!(net.undelivered(7, (1..=1221).step_by(2)), 0);
}

/// One of two keepers is down, and node 4's host leaps to the tip. So none of what it has missed is entered there, and
/// one producer's blocks never fill a window.
#[test]
fn young_blocks_that_most_neighbours_hold_need_no_place_in_the_window() {
    let mut net = started(8, roster(members(8, 2), TURNS));
    net.tell(0..8, 0);
    chain(&mut net, 1..=20, 100, &range(0..8));
    net.run(2000);
    net.stop(1);
    net.nodes[4].side = 1;
    without_the_second(&mut net, 21..=821, &[0, 2, 3, 5, 6, 7]);
    net.nodes[4].side = 0;
    let now = net.now;
    net.mesh(4).set_position(now, Height(821));
    net.run_until(30_000, |net| net.undelivered(4, (1..=821).step_by(2)) == 0);
    assert_eq!(net.undelivered(4, (1..=821).step_by(2)), 0);
}

#[test]
fn the_leaders_of_400_blocks_with_256_rounds_each_are_all_kept() {
    let given = roster(members(4, 3), Schedule::Given).with_positions(Positions::Given);
    let mut net = started(4, given);
    net.tell([3], 400 * 256);
    let (now, keys) = (net.now, [0, 1, 2].map(|node| identity(node).key()));
    for first in (1..400 * 256).step_by(30_000) {
        net.mesh(3).set_leaders(now, Height(first), &keys.repeat(10_000)).expect("a sound list");
    }
    assert_eq!(net.mesh(3).leader(Height(2)), Some(keys[1]));
}

/// The window alone takes node 4's line well over a minute, and the tail comes of age meanwhile.
#[test]
fn neighbours_keep_the_tail_for_a_slow_node_that_is_still_fetching_its_window() {
    let mut net = Net::new(5, roster(members(5, 1), TURNS)).keeping_young_blocks();
    net.nodes[4].config.downlink_mbit = Some(1);
    net.start_all();
    chain(&mut net, 1..=10, 50, &[]);
    net.stop(4);
    net.run(10_000);
    for height in 11..=230 {
        assert_eq!(net.publish(0, height, bytes(height, 100_000, 0)), Ok(()));
        net.run(50);
    }
    net.run(90_000);
    net.start(4);
    net.run_until(400_000, |net| net.nodes[4].disk.delivered.len() == 230);
    assert_eq!(net.undelivered(4, 1..=230), 0);
}
