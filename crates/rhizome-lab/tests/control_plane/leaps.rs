//! A trusted producer signs far heights, by mistake or with a stolen key.

use rhizome_mesh::{Height, Positions, Roster, Schedule};

use crate::chain;
use crate::epochs::put;
use crate::net::{Net, TURNS, bytes, members, roster};

const FAR: u64 = 1 << 40;

/// Node 0 is the sole producer, and has confirmed block 10. The roster leaves node 1 out.
fn at_height_10() -> Net {
    let mut all = members(6, 2);
    all.remove(1);
    let mut net = Net::new(6, roster(all, Schedule::Any));
    [0, 2, 3, 4, 5].into_iter().for_each(|node| net.start(node));
    net.run(15_000);
    chain(&mut net, 1..=10, 200, &[]);
    assert!(net.confirm(0, 10).is_safe());
    net
}

fn restart(net: &mut Net, nodes: std::ops::Range<usize>) {
    nodes.for_each(|node| net.start(node));
    net.run(15_000);
}

/// Gives node 1 the place of node 0.
fn assert_a_new_key_goes_on_at_11(net: &mut Net) {
    net.run(10_000);
    net.stop(0);
    net.reload(&roster(members(6, 2).split_off(1), Schedule::Any));
    net.start(1);
    net.run(20_000);
    assert!((2..6).all(|node| net.get(node, 10) == "200"), "the confirmed block is pruned");
    assert_eq!(put(net, 1, 11), Ok(()));
    chain(net, 12..=200, 50, &[]);
    net.run(5000);
    for node in 2..6 {
        let disk = &net.nodes[node].disk;
        assert_eq!((net.undelivered(node, 1..=200), disk.floor, disk.gaps.len()), (0, 72, 0));
    }
}

#[test]
fn a_new_key_may_use_the_heights_that_a_disowned_block_skipped() {
    for wrong in [300, 1_000_000] {
        let mut net = at_height_10();
        chain(&mut net, [wrong], 200, &[]);
        assert_a_new_key_goes_on_at_11(&mut net);
    }
}

#[test]
fn whole_windows_of_wrong_heights_erase_no_confirmed_block() {
    for count in [140, 1000] {
        let mut net = at_height_10();
        chain(&mut net, FAR..FAR + count, 50, &[]);
        assert_a_new_key_goes_on_at_11(&mut net);
    }
}

#[test]
fn nor_do_they_if_the_hosts_have_given_a_wrong_position_too() {
    let mut net = at_height_10();
    net.tell(0..6, 10);
    net.tell(0..6, FAR);
    chain(&mut net, FAR..FAR + 300, 50, &[0, 2, 3, 4, 5]);
    restart(&mut net, 2..6);
    net.tell(2..6, 200);
    assert_a_new_key_goes_on_at_11(&mut net);
}

/// Open: see `journal/bugs/b1-window-of-far-heights-ends-the-chain.md`.
#[test]
#[should_panic = "the confirmed block is pruned"]
fn nor_does_any_number_of_them() {
    let mut net = at_height_10();
    chain(&mut net, FAR..FAR + 1100, 50, &[]);
    assert_a_new_key_goes_on_at_11(&mut net);
}

#[test]
fn a_restart_of_all_witnesses_ends_no_probation() {
    let mut net = at_height_10();
    chain(&mut net, 5000..5200, 50, &[]);
    restart(&mut net, 2..6);
    assert_a_new_key_goes_on_at_11(&mut net);
}

/// The first header of a process skips nothing.
#[test]
fn a_leap_that_no_header_shows_erases_nothing() {
    let mut net = at_height_10();
    restart(&mut net, 0..1);
    chain(&mut net, FAR..FAR + 300, 50, &[]);
    assert_a_new_key_goes_on_at_11(&mut net);
}

#[test]
fn a_node_that_was_away_for_the_leap_keeps_its_heights() {
    let mut net = at_height_10();
    net.stop(5);
    chain(&mut net, FAR..FAR + 400, 50, &[]);
    net.start(5);
    assert_a_new_key_goes_on_at_11(&mut net);
}

#[test]
fn so_does_one_that_was_away_for_two_leaps() {
    let mut net = at_height_10();
    net.stop(5);
    chain(&mut net, [FAR / 2].into_iter().chain(FAR..FAR + 260), 50, &[]);
    net.start(5);
    assert_a_new_key_goes_on_at_11(&mut net);
}

#[test]
fn a_node_that_starts_empty_after_the_leap_keeps_its_heights() {
    let mut net = at_height_10();
    net.wipe(5);
    chain(&mut net, FAR..FAR + 400, 50, &[]);
    restart(&mut net, 5..6);
    assert_a_new_key_goes_on_at_11(&mut net);
}

/// No answer to a poll has room for so many spans.
#[test]
fn restarts_end_no_probation_of_sparse_far_blocks() {
    let mut net = at_height_10();
    restart(&mut net, 0..1);
    chain(&mut net, (FAR..FAR + 800).step_by(2), 50, &[]);
    restart(&mut net, 2..4);
    restart(&mut net, 2..6);
    assert_a_new_key_goes_on_at_11(&mut net);
}

#[test]
fn an_empty_node_waits_for_a_leap_that_is_short_beside_the_chains_height() {
    let mut net = Net::new(5, roster(members(5, 1), TURNS));
    net.start_all();
    chain(&mut net, (100_000..100_200).chain(200_000..200_260), 50, &[]);
    net.wipe(4);
    restart(&mut net, 4..5);
    assert_eq!(net.get(4, 100_199), "200");
}

#[test]
fn a_chains_second_block_may_be_a_leap() {
    let mut net = Net::new(4, roster(members(4, 1), TURNS));
    net.start_all();
    chain(&mut net, [1, 1_000_000], 500, &[]);
    assert!((0..4).all(|node| net.mesh(node).may_vouch(Height(2))));
}

#[test]
fn trusted_producers_go_on_while_one_signs_its_far_turns() {
    let mut net = Net::new(6, roster(members(6, 2), TURNS).with_positions(Positions::Trusted));
    net.start_all();
    chain(&mut net, 1..=10, 100, &[]);
    chain(&mut net, (FAR..FAR + 600).step_by(2), 50, &[]);
    net.run(10_000);
    assert!((0..6).all(|node| net.get(node, 10) == "200"), "the confirmed block is pruned");
    assert_eq!(put(&mut net, 0, 11), Ok(()));
}

#[test]
fn a_long_absence_is_no_leap() {
    let mut net = at_height_10();
    [4, 5].into_iter().for_each(|node| net.nodes[node].config.retain_blocks = 16);
    restart(&mut net, 4..6);
    net.stop(5);
    chain(&mut net, 11..=400, 50, &[]);
    restart(&mut net, 5..6);
    assert_eq!(net.nodes[5].disk.floor, 384);
}

#[test]
fn nor_is_one_after_which_the_oldest_block_on_offer_is_still_live() {
    miss_a_part_of_a_fast_chain(|net| net.stop(5), |net| net.start(5));
}

#[test]
fn nor_is_such_a_pause() {
    let pause = |net: &mut Net| {
        net.run(5000);
        net.nodes[5].is_paused = true;
    };
    miss_a_part_of_a_fast_chain(pause, |net| net.nodes[5].is_paused = false);
}

fn miss_a_part_of_a_fast_chain(leave: impl Fn(&mut Net), come_back: impl Fn(&mut Net)) {
    let mut net = at_height_10();
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 32);
    [0, 2, 3, 4, 5].into_iter().for_each(|node| net.start(node));
    leave(&mut net);
    net.run(15_000);
    for height in 11..=400 {
        while put(&mut net, 0, height).is_err_and(|error| error == "Busy") {
            net.run(5);
        }
        if height == 150 {
            come_back(&mut net);
        }
    }
    net.run(10_000);
    assert_eq!(net.nodes[5].disk.floor, 368);
}

#[test]
fn nor_is_an_absence_with_a_window_of_16_while_the_client_awaits_no_201() {
    let mut net = at_height_10();
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 16);
    [0, 2, 3, 4, 5].into_iter().for_each(|node| net.start(node));
    net.run(15_000);
    net.stop(5);
    for height in 11..=400 {
        while net.publish(0, height, bytes(height, 1000, 0)).is_err_and(|error| error == "Busy") {
            net.run(5);
        }
        net.run(25);
        if height == 150 {
            net.start(5);
        }
    }
    net.run(10_000);
    assert_eq!(net.nodes[5].disk.floor, 384);
}

#[test]
fn nor_is_that_of_a_follower_together_with_those_that_it_serves() {
    let mut net = Net::new(9, roster(members(4, 1), Schedule::Any));
    for (follower, pin) in [(4, 1), (4, 2), (5, 4), (6, 5), (7, 5), (8, 5)] {
        crate::pins::link(&mut net, follower, pin);
    }
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 16);
    net.start_all();
    chain(&mut net, 1..=10, 200, &[]);
    (5..9).for_each(|node| net.stop(node));
    chain(&mut net, 11..=150, 50, &[]);
    net.run(6000);
    restart(&mut net, 5..9);
    assert!(net.nodes[5..].iter().all(|node| node.disk.floor == 134));
}

#[test]
fn a_leap_stands_without_a_gap_once_large_blocks_have_filled_its_room() {
    let all = members(4, 1);
    let mut net = Net::new(4, Roster::new("control", 1500, 1000, TURNS, all).unwrap());
    net.start_all();
    chain(&mut net, 1..=200, 100, &[]);
    for height in FAR..FAR + 200 {
        chain(&mut net, [height], 100, &[]);
        assert!(net.nodes[3].disk.blocks.len() <= 2 * net.nodes[3].config.usual_blocks_kept());
    }
    assert!(net.nodes.iter().all(|node| node.disk.floor > FAR && node.disk.gaps.is_empty()));
}
