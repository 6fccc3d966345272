//! Nodes whose position has no place for the blocks that the witnesses hold.

use rhizome_mesh::{Height, Positions};

use crate::epochs::{cut_off, staked};
use crate::net::{Net, TURNS, bytes, members, roster};
use crate::pins::link;
use crate::terms::without_the_second;
use crate::{chain, range};

const TOLD: [usize; 6] = [0, 2, 3, 4, 5, 6];

/// Of two producers, the second stops at height 20. Node 7 has no host.
fn with_one_keeper_left() -> Net {
    one_keeper_stops(Net::new(8, roster(members(8, 2), TURNS)))
}

fn one_keeper_stops(mut net: Net) -> Net {
    net.start_all();
    net.tell(0..7, 0);
    chain(&mut net, 1..=20, 100, &range(0..7));
    net.run(2000);
    net.stop(1);
    net
}

fn has_the_newest(net: &mut Net, node: usize, last: u64) -> bool {
    let newest = || (1..=last).rev().step_by(2).take(64);
    net.run_until(30_000, |net| net.is_ready(node) && net.undelivered(node, newest()) == 0)
}

#[test]
fn a_relay_without_a_host_follows_the_witnesses_for_many_windows_and_across_restarts() {
    let mut net = with_one_keeper_left();
    for last in [821, 1621, 2421] {
        without_the_second(&mut net, last - 799..=last, &TOLD);
        assert!(has_the_newest(&mut net, 7, last), "at {last}");
        assert!(net.nodes[7].disk.blocks.len() <= 192, "at {last}");
        assert_eq!(net.mesh(7).status().position, Some(Height(20)));
        net.start(7);
    }
}

#[test]
fn so_it_does_while_they_keep_young_blocks() {
    let mut net =
        one_keeper_stops(Net::new(8, roster(members(8, 2), TURNS)).keeping_young_blocks());
    for last in [821, 1621] {
        without_the_second(&mut net, last - 799..=last, &TOLD);
        assert!(has_the_newest(&mut net, 7, last), "at {last}");
        net.start(7);
    }
    net.run(130_000);
    assert!(net.nodes[7].disk.blocks.len() <= 192 && net.is_ready(7));
}

#[test]
fn their_word_prunes_nothing_past_a_hosts_position_and_takes_bounded_room() {
    let mut net = with_one_keeper_left();
    net.tell([7], 20);
    without_the_second(&mut net, 21..=1221, &TOLD);
    net.run(10_000);
    let disk = &net.nodes[7].disk;
    assert!(disk.floor == 0 && disk.blocks.len() <= 20 + 8 + 192, "{}", disk.blocks.len());
    assert!(!net.is_ready(7));
    net.tell([7], 1221);
    assert!(has_the_newest(&mut net, 7, 1221));
}

#[test]
fn a_producer_that_trails_them_signs_no_height_that_they_have_left_behind() {
    let mut net = with_one_keeper_left();
    net.start(1);
    net.tell([1], 20);
    net.run(10_000);
    without_the_second(&mut net, 21..=381, &TOLD);
    assert!(has_the_newest(&mut net, 1, 381));
    assert_eq!(net.publish(1, 22, bytes(22, 1000, 0)), Err("TooOld".into()));
}

#[test]
fn a_producer_does_not_erase_the_follower_whose_only_pin_it_is() {
    let mut all = members(6, 2);
    all[1].last_height = Some(999);
    let mut net = Net::new(7, roster(all, TURNS));
    link(&mut net, 0, 6);
    net.nodes[0].config.publish_copies = 0;
    net.start_all();
    net.tell(0..6, 0);
    chain(&mut net, 1..=20, 100, &range(0..6));
    for height in 5000..6200 {
        net.tell([0], height);
        _ = net.publish(0, height, bytes(height, 1000, 0));
        net.run(60);
    }
    assert!(net.nodes[0].disk.floor > 5000);
    assert_eq!(net.nodes[6].disk.floor, 0);
}

/// Of two producers, both must name a height for it to be entered
/// at a node whose host has leapt over it.
#[test]
fn a_block_that_only_half_of_the_witnesses_show_finds_a_place() {
    let net = || Net::new(6, staked(6, 2..6).with_positions(Positions::Given));
    [net(), net().keeping_young_blocks()].into_iter().for_each(leap_over_unentered_blocks);
}

fn leap_over_unentered_blocks(mut net: Net) {
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 64);
    net.nodes[4].config.retain_blocks = 8;
    net.start_all();
    let is_ready_after_a_cut = |net: &mut Net, last: u64| {
        cut_off(net, [1]);
        for height in last - 69..=last {
            assert_eq!(net.publish(0, height, bytes(height, 1000, 0)), Ok(()));
            net.tell([0, 2, 3, 4, 5], height);
            net.run(300);
        }
        assert!(net.confirm(0, last).is_safe());
        cut_off(net, []);
        net.tell([1], last);
        net.run_until(60_000, |net| net.is_ready(1))
    };
    assert!(is_ready_after_a_cut(&mut net, 70));
    net.stop(5);
    assert!(is_ready_after_a_cut(&mut net, 140), "the node is not ready");
}
