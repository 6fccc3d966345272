//! Nodes that come back, while their hosts are behind the chain.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Admission, Header, Height, MemberAddress, NotReady, Positions, Schedule};

use crate::net::{Net, TURNS, bytes, identity, members, pin, roster};
use crate::{chain, range};

/// The island's consensus has no quorum, so it stands still, and needs blocks to move on.
#[test]
fn a_minority_island_catches_up_when_the_partition_heals() {
    let mut net = Net::new(12, roster(members(12, 3), TURNS));
    net.start_all();
    net.tell(0..12, 0);
    chain(&mut net, 1..=10, 2000, &range(0..12));
    (net.nodes[10].side, net.nodes[11].side) = (1, 1);
    chain(&mut net, 11..=170, 2000, &range(0..10));
    (net.nodes[10].side, net.nodes[11].side) = (0, 0);
    chain(&mut net, 171..=200, 2000, &range(0..10));
    let state = (net.undelivered(11, 107..=170), net.is_ready(11), net.get(11, 170));
    assert_eq!(state, (0, true, "200"), "the island stays behind");
}

/// The same with one node alone on the island.
#[test]
fn a_lone_node_catches_up_when_the_partition_heals() {
    let mut net = Net::new(12, roster(members(12, 3), TURNS));
    net.start_all();
    net.tell(0..12, 0);
    chain(&mut net, 1..=10, 2000, &range(0..12));
    net.nodes[11].side = 1;
    chain(&mut net, 11..=170, 2000, &range(0..11));
    net.nodes[11].side = 0;
    chain(&mut net, 171..=200, 2000, &range(0..11));
    assert_eq!(net.undelivered(11, 107..=170), 0);
}

/// Sentries are ordinary relays, and have no consensus that could give them the position.
#[test]
fn a_validator_behind_plain_sentries_catches_up_after_a_restart() {
    let mut all = members(10, 3);
    all[9].address = MemberAddress::default();
    let mut net = Net::new(10, roster(all, TURNS));
    net.nodes[9].config.pins = vec![pin(7), pin(8)];
    (7..9).for_each(|sentry| net.nodes[sentry].config.pins = vec![pin(9)]);
    net.start_all();
    net.tell([0, 1, 2, 3, 4, 5, 6, 9], 0);
    chain(&mut net, 1..=10, 2000, &[0, 1, 2, 3, 4, 5, 6, 9]);
    net.stop(9);
    chain(&mut net, 11..=170, 2000, &range(0..7));
    net.start(9);
    net.tell([9], 10);
    chain(&mut net, 171..=200, 2000, &range(0..7));
    assert_eq!((net.undelivered(8, 1..=200), net.neighbours(9)), (0, vec![7, 8]));
    let state = (net.undelivered(9, 107..=170), net.is_ready(9), net.get(9, 170));
    assert_eq!(state, (0, true, "200"), "the validator stays behind");
}

/// The sentries trust the producer, so they need no bulletin themselves. Neither is its neighbour.
#[test]
fn plain_sentries_pass_a_sole_producers_bulletins_on() {
    let mut all = members(7, 1);
    [0, 6].into_iter().for_each(|hidden| all[hidden].address = MemberAddress::default());
    let mut net = Net::new(7, roster(all, TURNS));
    for (hidden, sentry) in [(0, 1), (0, 2), (6, 4), (6, 5)] {
        net.nodes[hidden].config.pins.push(pin(sentry));
        net.nodes[sentry].config.pins.push(pin(hidden));
    }
    net.start_all();
    chain(&mut net, 1..=10, 100, &[0, 6]);
    net.nodes[6].side = 1;
    chain(&mut net, 11..=100, 100, &[0]);
    net.nodes[6].side = 0;
    net.run(60_000);
    assert_eq!(net.undelivered(6, 1..=100), 0);
}

/// A third of the turns belong to hostile producers, and one neighbour of seven is hostile. It holds their
/// blocks, and sends only one generation of each.
#[test]
fn hostile_producers_blocks_do_not_starve_catch_up() {
    const HOSTILE: std::ops::Range<usize> = 8..40;
    let mut all = members(40, 40);
    all[1..8].clone_from_slice(&members(8, 0)[1..]);
    let owner =
        |height: u64| if height.is_multiple_of(3) { 8 + (height as usize / 3) % 32 } else { 0 };
    let keys: Vec<_> = (0..40).map(|node| identity(node).key()).collect();
    let roster = roster(all, TURNS).with_schedule(move |height| Some(keys[owner(height)]));
    let mut net = Net::new(40, roster);
    // The hostile producers make their blocks among themselves, and hand them to node 6.
    for node in HOSTILE {
        net.nodes[node].config.pins = vec![pin(node ^ 1)];
        net.nodes[node].filter = Some(Box::new(|frame| matches!(frame, Frame::Inventory(_))));
        net.nodes[node].side = node as u8 / 2;
        net.nodes[node].quorum = Some(0);
        net.start(node);
        net.vouch(node, 0);
    }
    for height in (3..=96).step_by(3) {
        net.tell([owner(height)], height);
        assert_eq!(net.publish(owner(height), height, bytes(height, 16 << 20, 0)), Ok(()));
    }
    net.run(3000);
    for node in HOSTILE {
        net.stop(node);
        let blocks = std::mem::take(&mut net.nodes[node].disk.blocks);
        net.nodes[6].disk.blocks.extend(blocks);
    }
    assert_eq!(net.nodes[6].disk.blocks.len(), 32);
    let is_withheld =
        |frame: &Frame<'_>| matches!(frame, Frame::Piece(head, _) if head.generation > 0);
    net.nodes[6].filter = Some(Box::new(move |frame| !is_withheld(frame)));
    (0..6).for_each(|node| net.start(node));
    // Most of its witnesses are the hostile producers, which stay down.
    net.vouch(0, 0);
    net.run(15_000);
    net.tell(0..6, 0);
    let honest = || (1..=96).filter(|height| height % 3 != 0);
    chain(&mut net, honest(), 200, &range(0..6));
    net.start(6);
    net.tell(0..7, 96);
    net.run(5000);

    net.start(7);
    net.tell([7], 96);
    let started = net.now;
    net.run_until(300_000, |net| net.undelivered(7, honest().filter(|&height| height > 32)) == 0);
    let took = net.now - started;
    assert!(took.as_secs() < 60, "the 43 honest blocks among the newest 64 took {took:?}");
}

#[test]
fn a_node_that_is_away_for_fewer_than_retain_blocks_misses_nothing() {
    let mut net = Net::new(5, roster(members(5, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 1000);
    net.start_all();
    chain(&mut net, 1..=10, 100, &[]);
    net.stop(4);
    chain(&mut net, 11..=410, 100, &[]);
    net.start(4);
    net.run(120_000);
    assert_eq!((net.undelivered(4, 1..=410), net.get(4, 11)), (0, "200"), "it misses the oldest");
}

/// The heights are so scattered that they fill frames.
#[test]
fn a_node_with_the_largest_window_catches_up_through_loss_and_denies_no_block_meanwhile() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 4096);
    net.start_all();
    net.stop(3);
    let heights = |range: std::ops::RangeInclusive<u64>| range.map(|index| index << 16);
    chain(&mut net, heights(1..=1500), 10, &[]);
    net.loss = 0.3;
    net.start(3);
    let is_done = net.run_until(120_000, |net| {
        assert!([1, 700, 1200].iter().all(|index| net.get(3, index << 16) != "404"));
        net.nodes[3].disk.delivered.len() == 1500
    });
    assert!(is_done, "it lacks {}", net.undelivered(3, heights(1..=1500)));
    assert_eq!(net.get(3, 700 << 16 | 1), "404");
}

/// How many blocks node 4 never gets, if it is away for 120 and its downlink brings a little over two in
/// the time that the chain takes for one.
fn lost_by_a_slow_return(mut net: Net) -> usize {
    net.nodes[4].config.downlink_mbit = Some(28);
    net.start_all();
    net.stop(4);
    for height in 1..=320 {
        assert_eq!(net.publish(0, height, bytes(height, 512 << 10, 0)), Ok(()));
        net.run(500);
        if height == 120 {
            net.start(4);
        }
    }
    net.undelivered(4, 1..=320)
}

#[test]
fn a_returning_member_fetches_the_oldest_blocks_before_they_are_pruned() {
    assert_eq!(lost_by_a_slow_return(Net::new(5, roster(members(5, 1), Schedule::Any))), 0);
}

#[test]
fn pins_keep_the_oldest_blocks_for_a_returning_follower() {
    let mut net = Net::new(5, roster(members(4, 1), Schedule::Any));
    net.nodes[4].config.pins = vec![pin(2), pin(3)];
    (2..4).for_each(|member| net.nodes[member].config.pins = vec![pin(4)]);
    assert_eq!(lost_by_a_slow_return(net), 0);
}

/// The first producer loses its disk, and so does a relay.
fn restart_all_with_position_0(producers: usize) {
    let mut net = Net::new(8, roster(members(8, producers), TURNS)).keeping_young_blocks();
    net.start_all();
    net.tell(0..8, 0);
    chain(&mut net, 1..=280, 100, &range(0..8));
    net.run(2000);
    [0, 7].into_iter().for_each(|node| net.wipe(node));
    (0..8).for_each(|node| net.start(node));
    net.tell(0..8, 0);
    for node in [0, 7] {
        assert!(net.run_until(60_000, |net| net.is_ready(node)));
        assert_eq!(net.undelivered(node, 217..=280), 0);
    }
    assert!(net.publish(0, 1, bytes(1, 1000, 1)).is_err());
}

#[test]
fn a_wiped_node_catches_up_after_all_have_restarted_with_position_0() {
    restart_all_with_position_0(4);
}

#[test]
fn a_keepers_word_outlives_its_disk_although_all_restart() {
    restart_all_with_position_0(2);
}

#[test]
fn a_node_whose_host_stands_still_keeps_its_blocks_and_says_when_it_is_full() {
    let mut net = Net::new(6, roster(members(6, 3), TURNS));
    net.start_all();
    net.tell(0..6, 0);
    chain(&mut net, 1..=10, 100, &range(0..6));
    chain(&mut net, 11..=200, 100, &range(0..5));
    assert_eq!((net.undelivered(5, 1..=200), net.is_ready(5)), (0, true));
    chain(&mut net, 201..=400, 100, &range(0..5));
    let now = net.now;
    assert_eq!(net.mesh(5).readiness(now), Err(NotReady::HostBehind));
    assert!(net.get(5, 1) == "200" && net.nodes[5].disk.blocks.len() <= 10 + 192 + 16);

    net.tell([5], 400);
    assert!(net.run_until(60_000, |net| net.is_ready(5)));
    assert_eq!(net.undelivered(5, 337..=400), 0);
}

/// How many of 40 blocks a node lacks that alone is given a position, and a stale one.
fn lacking_at_position_0(producers: usize) -> usize {
    let mut net =
        Net::new(5, roster(members(5, producers), TURNS).with_positions(Positions::Trusted));
    net.start_all();
    net.stop(4);
    chain(&mut net, 1..=40, 100, &[]);
    net.start(4);
    net.tell([4], 0);
    net.run_until(60_000, |net| {
        assert!(net.undelivered(4, 1..=40) == 0 || !net.is_ready(4) && net.get(4, 40) != "404");
        false
    });
    net.undelivered(4, 1..=40)
}

#[test]
fn a_node_that_alone_is_given_position_0_catches_up_with_a_trusted_producer() {
    assert_eq!(lacking_at_position_0(1), 0, "it stays at its horizon");
}

#[test]
fn so_it_does_with_several() {
    assert_eq!(lacking_at_position_0(2), 0, "it stays at its horizon");
}

#[test]
fn nodes_whose_hosts_stand_still_do_not_lead_each_other_past_the_horizon() {
    let mut net = Net::new(5, roster(members(5, 1), Schedule::Any));
    net.start_all();
    net.tell(1..5, 0);
    chain(&mut net, 1..=60, 100, &[]);
    net.run(30_000);
    assert!((1..5).all(|node| net.mesh(node).status().newest_known == Some(Height(16))));
}

/// Goes on with a chain of 18 blocks a second, to which a node has just returned. The tail would hide a slow catch-up,
/// so the node must have what it `missed` within the 7 s in which one window passes.
fn chain_on_after(net: &mut Net, node: usize, missed: RangeInclusive<u64>, last: u64) {
    let window_later = missed.end() + 128;
    chain(net, missed.end() + 1..=window_later, 55, &[]);
    assert_eq!(net.undelivered(node, missed), 0, "the catch-up takes over 7 s");
    chain(net, window_later + 1..=last, 55, &[]);
}

/// Node 7 is far from the others, and is away for so many blocks of a chain that has 18 a second.
fn return_to_a_fast_chain(away: u64, seed: u64) {
    let mut net = Net::new(8, roster(members(8, 1), TURNS)).with_seed(seed).keeping_young_blocks();
    net.nodes[7].delay_ms = 140;
    net.loss = 0.2;
    net.start_all();
    chain(&mut net, 1..=40, 55, &[]);
    net.run(3000);
    assert_eq!(net.undelivered(7, 1..=40), 0);
    net.stop(7);
    chain(&mut net, 41..=40 + away, 55, &[]);
    net.start(7);
    chain_on_after(&mut net, 7, 41..=40 + away, 355);
    net.run(20_000);
    assert_eq!(net.undelivered(7, 41..=355), 0, "blocks were lost");
}

#[test]
fn a_node_that_was_away_for_less_than_the_window_of_a_fast_chain_loses_nothing() {
    return_to_a_fast_chain(115, 1);
}

#[test]
fn a_far_node_that_was_away_for_nearly_the_window_of_a_fast_chain_loses_nothing() {
    (1..=10).for_each(|seed| return_to_a_fast_chain(125, seed));
}

/// Node 3 starts empty, on a line that needs over 20 s for the 64 blocks of 1 MB that the others hold. The chain goes
/// on with small ones at this interval. Gives how many of the 64 it lacks after a minute.
fn large_blocks_lacked(interval_ms: u64) -> usize {
    let mut net = Net::new(4, roster(members(4, 1), TURNS)).keeping_young_blocks();
    net.nodes[3].config.downlink_mbit = Some(24);
    net.start_all();
    net.wipe(3);
    for height in 1..=64 {
        assert_eq!(net.publish(0, height, bytes(height, 1_000_000, 0)), Ok(()));
        net.run(500);
    }
    net.start(3);
    let small = (60_000 / interval_ms).min(165);
    chain(&mut net, 65..65 + small, interval_ms, &[]);
    net.run(60_000 - small * interval_ms);
    let disk = &net.nodes[3].disk;
    assert!((1..=64).all(|height| disk.is_gap(height) != disk.delivered.contains_key(&height)));
    net.undelivered(3, 1..=64)
}

#[test]
fn an_empty_node_on_a_slow_line_gets_the_newest_64_blocks_within_a_minute() {
    assert_eq!(large_blocks_lacked(2000), 0);
}

#[test]
fn so_it_does_during_a_burst_of_small_blocks() {
    assert_eq!(large_blocks_lacked(50), 0, "the holders have pruned them");
}

/// The most block files that a node has on a chain of 18 blocks a second, if its disk needs the time of two blocks
/// to record a pruning. Node 5 is away for so many blocks.
fn most_files_on_a_fast_chain(away: u64) -> usize {
    let mut net = Net::new(6, roster(members(6, 1), TURNS));
    (net.loss, net.nodes[5].delay_ms) = (0.2, 140);
    net.start_all();
    // Each node's floor as it stored each of its blocks.
    let (mut floors, mut most) = (vec![vec![0; 3]; 5], 0);
    for height in 1..=300 {
        if away > 0 && height == 41 {
            net.stop(5);
        } else if away > 0 && height == 41 + away {
            net.start(5);
        }
        net.produce(height);
        net.run_until(55, |net| {
            for (node, floors) in net.nodes.iter().zip(&mut floors) {
                floors.resize(3 + node.disk.delivered.len(), node.disk.floor);
                let recorded = floors[floors.len() - 3];
                most = most.max(node.disk.delivered.range(recorded + 1..).count());
            }
            false
        });
    }
    most
}

#[test]
fn a_fast_chain_leaves_at_most_160_files_on_a_disk() {
    let most = most_files_on_a_fast_chain(0);
    assert!(most <= 160, "a node had {most} files");
}

#[test]
fn so_it_does_while_a_neighbour_catches_up() {
    let most = most_files_on_a_fast_chain(125);
    assert!(most <= 160, "a node had {most} files");
}

/// The producer alone has 64 blocks, and eight nodes have just started. Blocks and lines are scaled down
/// alike from 8 MiB and about 200 Mbit/s, so one copy takes the holder about 40 s.
fn eight_empty_nodes(uplink_mbit: u32) -> Net {
    let mut net = Net::new(9, roster(members(9, 1), TURNS));
    // Otherwise it would say `Busy` while it is alone.
    net.nodes[0].config.publish_copies = 0;
    net.start_all();
    (1..9).for_each(|node| net.wipe(node));
    for height in 1..=64 {
        assert_eq!(net.publish(0, height, bytes(height, 512 << 10, 0)), Ok(()));
        net.run(1000);
    }
    (net.loss, net.nodes[0].config.publish_copies) = (0.3, 2);
    for node in 0..9 {
        net.nodes[node].config.uplink_mbit = Some(uplink_mbit);
        net.start(node);
    }
    net
}

#[test]
fn eight_empty_nodes_catch_up_within_a_minute_from_the_producer_alone() {
    let mut net = eight_empty_nodes(12);
    let lacking = |net: &Net| (1..9).map(|node| net.undelivered(node, 1..=64)).sum::<usize>();
    net.run_until(60_000, |net| net.nodes.iter().all(|node| node.disk.blocks.len() == 64));
    assert_eq!(lacking(&net), 0, "blocks that are lacking after 60 s");
}

/// Open: see `journal/bugs/c03-catch-up-from-few-holders.md`.
#[test]
#[should_panic(expected = "blocks that are lacking after 60 s")]
fn so_they_do_while_the_chain_goes_on() {
    let (mut net, mut next) = (eight_empty_nodes(13), 65);
    for _ in 0..30 {
        next += u64::from(net.publish(0, next, bytes(next, 512 << 10, 0)).is_ok());
        net.run(2000);
    }
    let lacking: usize = (1..9).map(|node| net.undelivered(node, 1..=64)).sum();
    assert_eq!(lacking, 0, "blocks that are lacking after 60 s");
}

/// Node 5 keeps 16 blocks, and the others all. Its host executes them in order, and so stands still without the next.
fn a_host_walks_through(missed: u64) {
    let mut net = Net::new(6, roster(members(6, 1), TURNS));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 1000);
    net.nodes[5].config.retain_blocks = 16;
    net.start_all();
    net.tell(0..6, 0);
    chain(&mut net, 1..=10, 100, &range(0..6));
    net.stop(5);
    chain(&mut net, 11..=10 + missed, 50, &range(0..5));
    net.start(5);
    net.tell([5], 10);
    net.run(5000);
    for height in 11..=10 + missed {
        let has_it = |net: &Net| net.nodes[5].disk.blocks.contains_key(&height);
        assert!(net.run_until(5000, has_it), "the host waits for {height}");
        net.tell([5], height);
    }
    assert!(net.run_until(10_000, |net| net.is_ready(5)));
    assert_eq!(net.nodes[5].disk.gaps, []);
}

#[test]
fn a_full_node_gets_its_hosts_next_block_from_low_in_an_inventory() {
    a_host_walks_through(120);
}

#[test]
fn a_full_node_gets_its_hosts_next_block_from_a_backlist() {
    a_host_walks_through(400);
}

/// With so wide a horizon, all that node 5 has missed is early. The newest headers come first, and fill the places.
#[test]
fn a_host_whose_next_block_is_early_gets_it_although_later_ones_fill_the_places() {
    let horizon = NonZeroU64::new(256).unwrap();
    let mut net = Net::new(6, roster(members(6, 1), TURNS).with_horizon(horizon));
    net.start_all();
    net.tell(1..6, 0);
    chain(&mut net, 1..=10, 100, &range(1..6));
    net.nodes[5].is_paused = true;
    chain(&mut net, 11..=130, 5, &range(1..5));
    net.nodes[5].is_paused = false;
    for header in net.signed[10..].to_vec().iter().rev() {
        net.show(1, 5, header);
        net.run(1);
    }
    net.run(10_000);
    assert!(!net.is_ready(5) || net.undelivered(5, 67..=130) == 0);
    for height in 11..=130 {
        let has_it = |net: &Net| net.nodes[5].disk.blocks.contains_key(&height);
        assert!(net.run_until(5000, has_it), "the host waits for {height}");
        net.tell([5], height);
    }
}

/// Node 5 misses 300 blocks, and the others keep them all. The producer has no host and signs no bulletin, so
/// a horizon of those blocks is early at node 5, which is far more than it has places for.
fn a_host_walks_through_early_blocks(horizon: u64) {
    let horizon = NonZeroU64::new(horizon).expect("a horizon above 0");
    let mut net = Net::new(6, roster(members(6, 1), TURNS).with_horizon(horizon));
    net.nodes[..5].iter_mut().for_each(|node| node.config.retain_blocks = 1000);
    net.start_all();
    net.tell(1..6, 0);
    chain(&mut net, 1..=10, 100, &range(1..6));
    net.stop(5);
    chain(&mut net, 11..=310, 50, &range(1..5));
    net.start(5);
    net.tell([5], 10);
    net.run(5000);
    for height in 11..=310 {
        let has_it = |net: &Net| net.nodes[5].disk.blocks.contains_key(&height);
        assert!(net.run_until(5000, has_it), "the host waits for {height}");
        net.tell([5], height);
    }
    assert!(net.run_until(10_000, |net| net.is_ready(5)));
    assert_eq!(net.nodes[5].disk.gaps, []);
}

#[test]
fn a_host_gets_its_next_early_block_from_low_in_an_inventory() {
    a_host_walks_through_early_blocks(256);
}

#[test]
fn a_host_gets_its_next_early_block_from_a_backlist() {
    a_host_walks_through_early_blocks(1024);
}

/// The window has 7 s to spare, and the follower catches up three times as fast as the chain moves.
#[test]
fn a_follower_that_was_away_for_less_than_a_long_window_loses_nothing() {
    let mut net = Net::new(5, roster(members(4, 1), TURNS));
    net.nodes.iter_mut().for_each(|node| (node.delay_ms, node.config.retain_blocks) = (0, 1024));
    (net.nodes[1].config.pins, net.nodes[4].config.pins) = (vec![pin(4)], vec![pin(1)]);
    net.start_all();
    assert!(net.is_ready(4));
    net.stop(4);
    chain(&mut net, 1..=950, 100, &[]);
    net.start(4);
    chain(&mut net, 951..=1300, 100, &[]);
    net.run(20_000);
    assert!(net.is_ready(4) && net.undelivered(4, 450..=1300) == 0);
    assert_eq!(net.nodes[4].disk.gaps, [], "the follower has lost blocks that its pin held");
}

#[test]
fn headers_that_a_judge_refuses_hide_no_older_block_of_a_long_window() {
    let mut net = Net::new(5, roster(members(4, 1), TURNS));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 700);
    crate::pins::link(&mut net, 4, 1);
    net.start_all();
    net.stop(4);
    chain(&mut net, 1..=600, 20, &[]);
    net.start(4);
    let verdict = |header: &Header| match header.height.0 % 2 {
        0 => Admission::Ignore,
        _ => Admission::Relay,
    };
    net.mesh(4).set_judge(Arc::new(verdict));
    net.run_until(60_000, |net| net.undelivered(4, (1..600).step_by(2)) == 0);
    assert_eq!(net.undelivered(4, (1..600).step_by(2)), 0);
}

/// The follower's line is over ten times as fast as either chain.
#[test]
fn one_pin_serves_a_returning_follower_faster_than_it_prunes() {
    for (size, ms) in [(1000, 20), (256 << 10, 80)] {
        let mut net = Net::new(5, roster(members(4, 1), TURNS));
        net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 1024);
        crate::pins::link(&mut net, 4, 1);
        net.start_all();
        net.stop(4);
        for height in 1..=2100 {
            assert_eq!(net.publish(0, height, bytes(height, size, 0)), Ok(()));
            net.run(ms);
            if height == 950 {
                net.start(4);
            }
        }
        assert_eq!(net.undelivered(4, 1..=2000), 0, "blocks of {size} bytes were lost");
    }
}

/// How many blocks a far follower with one pin loses, if it is away for 125 of a chain that has 18 a second.
fn lost_behind_one_far_pin(loss: f64, seed: u64) -> usize {
    let mut net = Net::new(5, roster(members(4, 1), TURNS)).with_seed(seed).keeping_young_blocks();
    crate::pins::link(&mut net, 4, 1);
    net.nodes[4].delay_ms = 140;
    net.start_all();
    net.stop(4);
    chain(&mut net, 1..=125, 55, &[]);
    net.loss = loss;
    net.start(4);
    chain_on_after(&mut net, 4, 1..=125, 350);
    net.run(10_000);
    net.undelivered(4, 1..=350)
}

#[test]
fn a_far_follower_with_one_pin_loses_nothing_of_a_fast_chain() {
    assert_eq!(Vec::from_iter((1..=10).map(|seed| lost_behind_one_far_pin(0.2, seed))), [0; 10]);
}
