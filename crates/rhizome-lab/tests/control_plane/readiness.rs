//! When a node says that it is ready, or that a block is coming.

use std::sync::Arc;

use rhizome_mesh::wire::{Frame, Inventory};
use rhizome_mesh::{Admission, Header, Height, Positions, Schedule};

use crate::net::{Net, TURNS, bytes, members, pin, roster};
use crate::{chain, is_inventory, range};

#[test]
fn a_node_that_resumes_is_not_ready_before_it_has_caught_up() {
    let mut net = Net::new(12, roster(members(12, 3), TURNS));
    (0..11).for_each(|node| net.nodes[node].delay_ms = 5 + 12 * node as u64);
    net.loss = 0.3;
    net.start_all();
    net.tell(0..12, 0);
    chain(&mut net, 1..=10, 2000, &range(0..12));
    net.nodes[11].side = 1;
    chain(&mut net, 11..=170, 2000, &range(0..11));
    net.nodes[11].side = 0;
    let mut false_ms = 0;
    net.run_until(60_000, |net| {
        false_ms += u32::from(net.is_ready(11) && net.get(11, 160) == "404");
        net.undelivered(11, 107..=170) == 0
    });
    assert_eq!(false_ms, 0, "for so many ms it was ready, and denied a block that all held");
}

/// One producer shows one neighbour a dud for its turn, and then publishes properly.
#[test]
fn one_equivocation_does_not_keep_a_node_unready() {
    let mut net = Net::new(8, roster(members(8, 4), TURNS));
    net.start_all();
    net.tell(0..8, 0);
    chain(&mut net, 1..=3, 2000, &range(0..8));
    net.show(3, 7, &net.dud(3, 4, 1));
    net.run(15);
    chain(&mut net, 4..=4, 2000, &range(0..8));
    let (now, name) = (net.now, net.mesh(0).header(Height(4)).unwrap().name());
    net.mesh(7).fetch(now, name);
    chain(&mut net, 5..=20, 2000, &range(0..8));
    assert_eq!((net.undelivered(7, 1..=20), &net.nodes[7].fetched[..]), (0, &[(name, Ok(()))][..]));
    assert!(net.run_until(600_000, |net| net.is_ready(7)), "it has every block, and is not ready");
}

/// Node 7 returns, and hears that the block which it lacks has a rival. No piece reaches it.
fn returning_to_a_dispute() -> Net {
    let mut net = Net::new(8, roster(members(8, 2), TURNS));
    net.start_all();
    net.tell(0..8, 0);
    net.nodes[7].side = 1;
    chain(&mut net, [1], 6000, &range(0..8));
    let is_piece = |frame: &Frame<'_>| matches!(frame, Frame::Piece(..));
    (0..7).for_each(|node| net.nodes[node].filter = Some(Box::new(move |frame| !is_piece(frame))));
    net.nodes[7].side = 0;
    assert!(net.run_until(30_000, |net| net.get(7, 1) == "fetching"));
    net.run(300);
    (0..7).for_each(|node| net.show(node, 7, &net.dud(0, 1, 1)));
    net
}

#[test]
fn a_node_that_returns_to_a_disputed_height_is_not_ready_before_it_has_tried_for_a_block() {
    let mut net = returning_to_a_dispute();
    assert!(!net.run_until(1500, |net| net.is_ready(7)), "it has neither block");
}

#[test]
fn nor_is_it_ready_once_that_try_has_failed() {
    let mut net = returning_to_a_dispute();
    assert!(!net.run_until(30_000, |net| net.is_ready(7)), "it has neither block");
}

/// Open: see `journal/bugs/no-link-at-a-round-trip-of-a-second.md`.
#[test]
#[should_panic(expected = "it never gets a link")]
fn a_node_whose_round_trips_take_seconds_gets_a_link() {
    let links = |delay_ms| {
        let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
        net.nodes[3].delay_ms = delay_ms;
        (0..4).for_each(|node| net.start(node));
        net.run_until(30_000, |net| !net.neighbours(3).is_empty())
    };
    assert!(links(400));
    assert!(links(1100), "it never gets a link");
}

/// A follower hears of a block that its only pin does not have, and then of another producer's that it has.
fn following_the_wrong_header(has_same_bytes: bool) -> Net {
    let mut net = Net::new(5, roster(members(4, 2), Schedule::Any));
    net.nodes[4].config.pins = vec![pin(3)];
    net.nodes[3].config.pins = vec![pin(4)];
    net.start_all();
    net.show(3, 4, &net.dud(1, 1, 1));
    net.run(100);
    assert_eq!(net.publish(0, 1, bytes(1, 1000, has_same_bytes.into())), Ok(()));
    net.run(20_000);
    assert_eq!(net.nodes[4].disk.disputed.is_empty(), has_same_bytes);
    net
}

#[test]
fn a_node_that_cannot_get_a_block_takes_it_under_another_producers_header() {
    assert_eq!(following_the_wrong_header(true).get(4, 1), "200");
}

#[test]
fn a_node_that_cannot_get_the_first_block_of_a_disputed_height_takes_the_other() {
    assert_eq!(following_the_wrong_header(false).get(4, 1), "200", "it comes only by hash");
}

#[test]
fn a_height_that_a_sole_producer_skipped_is_denied_although_a_neighbour_offers_it() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes[2].filter = Some(Box::new(|frame| !is_inventory(frame)));
    net.start_all();
    chain(&mut net, 1..=2, 700, &[]);
    chain(&mut net, 5..=5, 700, &[]);
    let heights = (1..=5).rev().map(|height| (Height(height), true)).collect();
    net.inject(
        2,
        3,
        &Frame::Inventory(Inventory { synced: true, is_filling: false, position: None, heights }),
    );
    net.run(100);
    assert_eq!([3, 4, 5].map(|height| net.get(3, height)), ["404", "404", "200"]);
}

/// Every node has the position. One producer of three signs duds for its turns, and says that it holds them.
#[test]
fn one_hostile_producer_does_not_keep_its_neighbours_unready() {
    let mut net = Net::new(8, roster(members(8, 3), TURNS));
    net.nodes[2].filter = Some(Box::new(|frame| !is_inventory(frame)));
    net.start_all();
    net.tell(0..8, 0);
    let (mut heights, mut ready_ms) = (Vec::new(), 0);
    for height in 1..=60 {
        if net.owner(height) == 2 {
            net.show(2, 7, &net.dud(2, height, 0));
            heights.insert(0, (Height(height), true));
        } else {
            net.produce(height);
        }
        let position = Some(Height(height - 1));
        net.inject(
            2,
            7,
            &Frame::Inventory(Inventory {
                synced: true,
                is_filling: false,
                position,
                heights: heights.clone(),
            }),
        );
        net.run_until(2000, |net| {
            ready_ms += u32::from(height > 10 && net.is_ready(7));
            false
        });
        net.tell(0..8, height);
    }
    assert_eq!(ready_ms, 100_000, "it was ready for so many ms of 100 s");
}

#[test]
fn a_node_that_is_cut_off_with_a_few_others_soon_stops_saying_fetching() {
    let mut worst = 0;
    for cut_ms in [60, 120, 200, 280] {
        let mut net = Net::new(12, roster(members(12, 1), Schedule::Any));
        net.loss = 0.3;
        net.start_all();
        assert_eq!(net.publish(0, 1, bytes(1, 8 << 20, 0)), Ok(()));
        net.run(cut_ms);
        (9..12).for_each(|node| net.nodes[node].side = 1);
        let cut_at = net.now;
        assert!(net.run_until(3000, |net| net.neighbours(11).iter().all(|&node| node >= 9)));
        let dropped_at = net.now;
        net.run_until(60_000, |net| net.get(11, 1) != "fetching");
        println!(
            "{:?} after the cut, {:?} after the links",
            net.now - cut_at,
            net.now - dropped_at
        );
        worst = worst.max((net.now - cut_at).as_millis());
    }
    assert!(worst <= 5000, "it said so for {worst} ms");
}

/// Node 11 has a slow line. A fault leaves its neighbours with parts of a block, which it needs seconds to take.
fn assert_fetching_ends_on_a_slow_line(fault: impl FnOnce(&mut Net)) {
    let mut net = Net::new(12, roster(members(12, 1), Schedule::Any));
    (net.loss, net.nodes[11].config.downlink_mbit) = (0.3, Some(6));
    net.start_all();
    assert_eq!(net.publish(0, 1, bytes(1, 8 << 20, 0)), Ok(()));
    net.run(200);
    fault(&mut net);
    net.run(5000);
    assert!((9..12).all(|node| net.undelivered(node, [1]) == 1));
    let says_so = net.run_until(5000, |net| net.get(11, 1) == "fetching");
    assert!(!says_so, "it still says `fetching`");
}

#[test]
fn so_does_one_whose_line_is_slow() {
    assert_fetching_ends_on_a_slow_line(|net| (9..12).for_each(|node| net.nodes[node].side = 1));
}

#[test]
fn a_slow_node_soon_stops_saying_fetching_when_the_producer_dies_in_mid_block() {
    assert_fetching_ends_on_a_slow_line(|net| net.stop(0));
}

#[test]
fn a_node_whose_position_is_far_behind_trusted_producers_is_not_ready_and_denies_no_block() {
    let mut net = Net::new(5, roster(members(5, 2), TURNS).with_positions(Positions::Trusted));
    net.start_all();
    net.tell([4], 0);
    // The witnesses' answers would otherwise bring it the blocks. It has their word from before, which is good for 5 s.
    net.nodes[4].filter = Some(Box::new(|frame| !matches!(frame, Frame::Poll(_))));
    chain(&mut net, 1..=40, 25, &[]);
    net.run(1000);
    assert_eq!((net.is_ready(4), net.get(4, 40)), (false, "fetching"));
    net.nodes[4].filter = None;
    net.tell([4], 40);
    assert!(net.run_until(5000, |net| net.is_ready(4)) && net.undelivered(4, 1..=40) == 0);
}

#[test]
fn with_the_witnesses_answers_it_catches_up_unaided() {
    let mut net = Net::new(5, roster(members(5, 2), TURNS).with_positions(Positions::Trusted));
    net.start_all();
    net.tell([4], 0);
    for step in 1..=100 {
        if step <= 40 {
            net.produce(step);
        }
        net.run(100);
        let owed = 1..=step.saturating_sub(49).min(40);
        assert!(!net.is_ready(4) || net.undelivered(4, owed) == 0, "it is ready without a block");
    }
    assert!(net.is_ready(4) && net.undelivered(4, 1..=40) == 0);
}

#[test]
fn a_block_whose_header_waits_for_the_judge_is_not_denied() {
    let mut net = Net::new(5, roster(members(5, 1), Schedule::Any));
    net.start_all();
    let judge = |header: &Header| match header.height.0 {
        1 => Admission::Later,
        _ => Admission::Ignore,
    };
    net.mesh(4).set_judge(Arc::new(judge));
    chain(&mut net, 1..=2, 1000, &[]);
    assert_eq!([1, 2, 3].map(|height| net.get(4, height)), ["fetching", "404", "404"]);
    assert!(net.is_ready(4));
}

#[test]
fn a_node_that_has_lost_its_block_files_is_not_ready_before_it_has_them_again() {
    let mut net = Net::new(5, roster(members(5, 1), Schedule::Any));
    net.start_all();
    chain(&mut net, 1..=64, 100, &[]);
    let disk = &mut net.nodes[4].disk;
    disk.lost = std::mem::take(&mut disk.blocks).into_values().map(|block| block.header).collect();
    net.start(4);
    assert!(net.run_until(60_000, |net| net.is_ready(4)));
    assert_eq!(net.nodes[4].disk.blocks.len(), 64);
}

#[test]
fn a_block_that_neighbours_offer_is_not_denied_before_its_header_has_come() {
    let mut net = Net::new(5, roster(members(5, 1), Schedule::Any));
    net.start_all();
    net.nodes[4].is_paused = true;
    chain(&mut net, 1..=1, 500, &[]);
    for node in &mut net.nodes {
        node.filter = Some(Box::new(|frame| !matches!(frame, Frame::Header { .. })));
    }
    net.run(50);
    net.nodes[4].is_paused = false;
    net.run(1500);
    assert_eq!((net.is_ready(4), net.get(4, 1)), (false, "fetching"));
}

#[test]
fn nodes_that_are_cut_off_together_deny_no_confirmed_block() {
    let mut net = Net::new(8, roster(members(8, 1), Schedule::Any));
    net.start_all();
    (net.nodes[6].side, net.nodes[7].side) = (1, 1);
    chain(&mut net, 1..=10, 2000, &[]);
    assert_ne!(net.get(7, 1), "404", "it denies a confirmed block");
}

/// Cuts two nodes off at each phase of their polls, and confirms a block without them.
fn assert_unready_after_a_cut(within_ms: u64) {
    for phase_ms in (0..2000).step_by(200) {
        let mut net = Net::new(8, roster(members(8, 1), Schedule::Any));
        net.start_all();
        net.run(phase_ms);
        assert!(net.is_ready(7));
        (net.nodes[6].side, net.nodes[7].side) = (1, 1);
        let cut_at = net.now;
        chain(&mut net, [1], 100, &[]);
        assert!(net.confirm(0, 1).is_safe());
        net.run(within_ms - (net.now - cut_at).as_millis() as u64);
        assert!(!net.is_ready(7), "it is ready without a confirmed block");
    }
}

#[test]
fn nodes_that_are_cut_off_together_are_not_ready_after_5_s() {
    assert_unready_after_a_cut(5000);
}

/// Open: see `journal/bugs/b19-ready-outlasts-a-cut.md`.
#[test]
#[should_panic(expected = "it is ready without a confirmed block")]
fn nor_are_they_after_2_s() {
    assert_unready_after_a_cut(2000);
}

#[test]
fn a_node_that_was_frozen_for_a_second_denies_no_block() {
    let mut net = Net::new(5, roster(members(5, 1), Schedule::Any));
    net.start_all();
    net.nodes[4].is_paused = true;
    chain(&mut net, 1..=1, 1200, &[]);
    net.nodes[4].is_paused = false;
    assert_ne!(net.get(4, 1), "404", "it denies a block of a second ago");
}

/// What node 3 says of heights 1, 5 and 9 so many ms after a neighbour has offered them all. The blocks are 3, 4 and 7.
fn beside_a_liar(members: Vec<rhizome_mesh::Member>, ms: u64) -> [&'static str; 3] {
    let mut net = Net::new(4, roster(members, Schedule::Any));
    net.nodes[2].filter = Some(Box::new(|frame| !is_inventory(frame)));
    net.start_all();
    chain(&mut net, [3, 4, 7], 700, &[]);
    let heights = (1..=9).rev().map(|height| (Height(height), true)).collect();
    net.inject(
        2,
        3,
        &Frame::Inventory(Inventory { synced: true, is_filling: false, position: None, heights }),
    );
    net.run(ms);
    [1, 5, 9].map(|height| net.request(3, height))
}

#[test]
fn a_height_that_was_skipped_within_a_sole_term_is_denied_although_a_neighbour_offers_it() {
    let mut all = members(4, 2);
    (all[0].last_height, all[1].first_height) = (Some(1000), Some(1001));
    assert_eq!(beside_a_liar(all, 100)[1], "404");
}

#[test]
fn heights_outside_a_chain_are_denied_although_a_neighbour_offers_them() {
    // A neighbour has 3 s to send the header of a height that no other header skips.
    assert_eq!(beside_a_liar(members(4, 1), 100), ["404", "404", "fetching"]);
    assert_eq!(beside_a_liar(members(4, 1), 3100), ["404"; 3]);
}
