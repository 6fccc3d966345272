//! What may shorten or lengthen the time for which a node keeps a block below its window.

use std::num::NonZeroU64;
use std::time::Duration;

use rhizome_mesh::wire::{Frame, Inventory};
use rhizome_mesh::{Height, Origin, Roster, SlotClock, Time, YoungLimit};

use crate::chain;
use crate::net::{Net, TURNS, bytes, members, roster};

const RETAIN: usize = 16;

/// Nodes with short windows, each of which keeps young blocks for so many seconds.
fn started_under(roster: Roster, seconds: &[u32]) -> Net {
    let mut net = Net::new(seconds.len(), roster);
    for (node, &seconds) in net.nodes.iter_mut().zip(seconds) {
        (node.config.retain_blocks, node.config.retain_seconds) = (RETAIN, Some(seconds));
    }
    net.start_all();
    net
}

fn started(seconds: &[u32]) -> Net {
    started_under(roster(members(seconds.len(), 1), TURNS), seconds)
}

/// Lets a node list headers, and get no block.
fn starve(net: &mut Net, node: usize) {
    net.nodes[node].held_jobs = Some(Vec::new());
}

#[test]
fn a_restart_prunes_no_young_block_although_the_neighbours_have() {
    let mut net = started(&[0, 0, 0, 60]);
    chain(&mut net, 1..=100, 100, &[]);
    net.run(20_000);
    net.start(3);
    net.run(28_000);
    assert_eq!(net.nodes[3].disk.floor, 0);
    net.run(14_000);
    assert_eq!(net.nodes[3].disk.floor, 84, "the blocks are as old as before the restart");
}

#[test]
fn an_outage_of_all_nodes_leaves_them_the_time_to_supply_one_that_was_behind() {
    let mut net = started(&[30; 4]);
    net.stop(3);
    chain(&mut net, 1..=100, 100, &[]);
    (0..3).for_each(|node| net.stop(node));
    net.run(100_000);
    net.start_all();
    net.run(15_000);
    assert_eq!(net.undelivered(3, 1..=100), 0);
}

#[test]
fn a_missed_block_comes_although_most_neighbours_keep_no_young_ones() {
    let mut net = started(&[60, 0, 0, 0, 0, 60]);
    chain(&mut net, 1..=10, 100, &[]);
    net.stop(5);
    chain(&mut net, 11..=300, 100, &[]);
    net.start(5);
    net.run(25_000);
    assert_eq!((net.undelivered(5, 1..=300), net.nodes[5].disk.floor), (0, 0));
}

/// Node 3 has missed 140 blocks, and is still fetching them when they are no longer young.
fn with_a_slow_fetcher() -> Net {
    let mut net = started(&[20; 4]);
    chain(&mut net, 1..=10, 100, &[]);
    net.stop(3);
    for height in 11..=150 {
        assert_eq!(net.publish(0, height, bytes(height, 100_000, 0)), Ok(()));
        net.run(100);
    }
    net.nodes[3].config.downlink_mbit = Some(3);
    net.start(3);
    net.run(21_000);
    assert!(net.undelivered(3, 1..=150) > 30, "the line is too fast for this story");
    net
}

#[test]
fn old_blocks_stay_for_a_neighbour_that_restarts_while_it_is_fetching_them() {
    let mut net = with_a_slow_fetcher();
    net.stop(3);
    net.run(8000);
    net.start(3);
    net.run_until(100_000, |net| net.undelivered(3, 1..=150) == 0);
    assert_eq!((net.undelivered(3, 1..=150), &net.nodes[3].disk.gaps), (0, &vec![]));
}

#[test]
fn old_blocks_stay_while_a_neighbour_is_fetching_them() {
    let mut net = with_a_slow_fetcher();
    net.run_until(300_000, |net| net.undelivered(3, 1..=150) == 0);
    assert_eq!((net.undelivered(3, 1..=150), &net.nodes[3].disk.gaps), (0, &vec![]));
    net.run(10_000);
    assert_eq!(net.nodes[0].disk.floor, 134);
}

#[test]
fn a_block_that_comes_late_stays_for_its_whole_time() {
    let mut net = started(&[100, 100, 100, 10]);
    net.stop(3);
    chain(&mut net, 1..=40, 100, &[]);
    net.nodes[3].sync_ms = 12_000;
    net.start(3);
    assert!(net.run_until(60_000, |net| net.undelivered(3, [1]) == 0));
    net.run(9000);
    assert!(!net.mesh(3).is_closed(Height(1)));
}

#[test]
fn a_neighbour_that_gets_nowhere_holds_the_floor_for_a_minute() {
    let mut net = started(&[10; 5]);
    chain(&mut net, 1..=5, 100, &[]);
    starve(&mut net, 4);
    chain(&mut net, 6..=100, 500, &[]);
    assert_eq!(net.nodes[1].disk.floor, 5);
    chain(&mut net, 101..=200, 500, &[]);
    assert!(net.nodes[1].disk.floor >= 178, "{}", net.nodes[1].disk.floor);
}

#[test]
fn a_liar_that_offers_a_pruned_block_puts_its_gap_off_for_a_bounded_time() {
    let mut net = started(&[10; 5]);
    net.stop(3);
    chain(&mut net, 1..=60, 100, &[]);
    net.run(15_000);
    net.nodes[4].filter = Some(Box::new(|frame| !matches!(frame, Frame::Inventory(_))));
    net.start(3);
    let heights = (1..=60).rev().map(|height| (Height(height), true)).collect();
    let lie = Frame::Inventory(Inventory { synced: true, heights, ..Inventory::default() });
    for _ in 0..80 {
        net.inject(4, 3, &lie);
        net.run(1000);
    }
    assert_eq!(net.nodes[3].disk.gaps, [(1, 44)]);
}

/// Makes ten blocks a second, while node 3's disk shows so many free bytes.
fn chain_with_free_disk(net: &mut Net, heights: impl Iterator<Item = u64>, free: u64) {
    for height in heights {
        chain(net, [height], 100, &[]);
        net.mesh(3).set_free_disk(free);
    }
}

#[test]
fn a_shortage_of_disk_prunes_young_blocks_only_once_it_has_lasted_a_minute() {
    let mut net = started(&[120; 4]);
    chain_with_free_disk(&mut net, 1..=100, 1 << 30);
    chain_with_free_disk(&mut net, 101..=690, 0);
    assert_eq!((net.nodes[3].disk.floor, net.mesh(3).young_limit()), (0, None));
    chain_with_free_disk(&mut net, 691..=720, 0);
    assert!(net.nodes[3].disk.floor > 0);
    assert_eq!(net.mesh(3).young_limit(), Some(YoungLimit::Disk));
}

#[test]
fn a_full_disk_closes_no_height_whose_block_is_on_offer() {
    let mut net = started(&[120; 4]);
    net.stop(3);
    chain(&mut net, 1..=60, 100, &[]);
    // The node lists the headers, and stores no block.
    net.nodes[3].filter = Some(Box::new(|frame| !matches!(frame, Frame::Feedback(_))));
    net.start(3);
    net.mesh(3).set_free_disk(0);
    net.run(10_000);
    assert_eq!(net.undelivered(3, 1..=60), 60);
    net.mesh(3).set_free_disk(1 << 30);
    net.nodes[3].filter = None;
    net.run(30_000);
    assert_eq!((net.undelivered(3, 1..=60), &net.nodes[3].disk.gaps), (0, &vec![]));
}

#[test]
fn but_it_does_once_blocks_above_that_height_have_left_the_window_and_do_not_fit() {
    let mut net = started(&[120; 4]);
    net.stop(3);
    chain(&mut net, 1..=20, 100, &[]);
    // The node asks for no header, and so stores only the live ones.
    net.nodes[3].filter = Some(Box::new(|frame| !matches!(frame, Frame::HeaderRequest(_))));
    net.start(3);
    net.mesh(3).set_free_disk(0);
    net.run(5000);
    chain(&mut net, 21..=60, 100, &[]);
    net.run(5000);
    let kept = net.nodes[3].disk.blocks.len();
    assert!(net.undelivered(3, 21..=60) == 0 && kept <= RETAIN, "{kept} blocks are kept");
}

#[test]
fn young_blocks_leave_a_large_disk_only_its_margin_and_inodes_too() {
    let mut net = started(&[120; 4]);
    net.mesh(2).set_free_disk((256 << 20) + 300 * (1 << 20));
    net.mesh(3).set_free_files(200);
    for height in 1..=250 {
        assert_eq!(net.publish(0, height, bytes(height, 1 << 20, 0)), Ok(()));
        net.run(200);
    }
    assert_eq!([2, 3].map(|node| net.nodes[node].disk.blocks.len()), [250, 100]);
    assert_eq!([2, 3].map(|node| net.mesh(node).young_limit()), [None, Some(YoungLimit::Inodes)]);
}

/// Three producers make a block in each of some slots. The fourth signs `junk` of its turns in each. Returns how many of the
/// chain's blocks an honest node keeps once none is young.
fn kept_beside_unused_rounds(slots: u64, (junk, size): (u64, usize)) -> usize {
    const ROUNDS: u64 = 64;
    let positive = |number| NonZeroU64::new(number).expect("a number above 0");
    let clock =
        SlotClock { genesis_ms: 0, slot_ms: positive(4000), heights_per_slot: positive(ROUNDS) };
    let roster = roster(members(4, 4), TURNS).with_horizon(positive(2 * ROUNDS)).with_clock(clock);
    let mut net = started_under(roster, &[2; 4]);
    let run = |net: &mut Net, ms| {
        let now = net.now;
        (0..4).for_each(|node| net.mesh(node).handle_clock(now, now - Time::ZERO));
        net.run(ms);
    };
    let run_to_slot = |net: &mut Net, slot| {
        while net.now - Time::ZERO < Duration::from_secs(4 * slot) {
            run(net, 100);
        }
        run(net, 100);
    };
    let first_of = |slot| slot * ROUNDS + 1 + slot % 3;
    for slot in 4..4 + slots {
        run_to_slot(&mut net, slot);
        net.produce(first_of(slot));
        for height in (1..=junk).map(|turn| slot * ROUNDS + 4 * turn) {
            // The hostile producer's own node may say "busy".
            let _ = net.publish(3, height, bytes(height, size, 0));
            run(&mut net, 3600 / junk);
        }
    }
    run_to_slot(&mut net, 7 + slots);
    (4..4 + slots).filter(|&slot| net.get(1, first_of(slot)) == "200").count()
}

#[test]
fn under_a_clock_rounds_that_never_began_push_no_block_out_of_the_window() {
    assert_eq!(kept_beside_unused_rounds(20, (15, 1000)), RETAIN);
}

/// See `journal/bugs/jn2-unused-rounds-push-out-confirmed-blocks.md`.
#[test]
#[should_panic(expected = "the junk has filled the tail")]
fn nor_do_they_with_more_bytes_than_young_blocks_may_take() {
    assert_eq!(kept_beside_unused_rounds(16, (4, 8 << 20)), RETAIN, "the junk has filled the tail");
}

/// See `journal/bugs/mn2-announced-block-is-pruned-at-once.md`.
#[test]
#[should_panic(expected = "is pruned as soon as it is announced")]
fn without_young_blocks_one_that_comes_late_can_still_be_read_at_once() {
    let mut net = started(&[0; 4]);
    net.stop(3);
    chain(&mut net, 1..=40, 100, &[]);
    net.nodes[3].sync_ms = 300;
    net.start(3);
    for height in 41..=100 {
        chain(&mut net, [height], 100, &[]);
        let disk = &net.nodes[3].disk;
        for (height, &at) in disk.delivered.range(..=disk.floor) {
            assert!(
                net.now - at > Duration::from_secs(1),
                "{height} is pruned as soon as it is announced"
            );
        }
    }
}

/// See `journal/bugs/le6-shared-cut-passes-for-a-leap.md`.
#[test]
#[should_panic(expected = "no gap is reported")]
fn two_nodes_that_are_cut_off_together_report_what_they_have_lost() {
    let mut net = started(&[0; 7]);
    for height in 1..=270 {
        let side = u8::from((41..=200).contains(&height));
        (net.nodes[1].side, net.nodes[5].side) = (side, side);
        let is_taken = (0..200).any(|_| {
            net.run(if height > 250 { 1000 } else { 40 });
            net.publish(0, height, bytes(height, 1000, 0)).is_ok()
        });
        assert!(is_taken, "the chain stops at {height}");
    }
    let is_settled =
        |node: usize| net.undelivered(node, [100]) == 0 || net.nodes[node].disk.is_gap(100);
    assert!(is_settled(1) && is_settled(5), "no gap is reported");
}

fn with_largest_block(size: usize) -> Roster {
    Roster::new("control", 1500, size, TURNS, members(3, 1)).expect("a roster")
}

#[test]
fn young_blocks_get_their_bytes_after_a_reload_has_raised_the_largest_block() {
    let mut net = started_under(with_largest_block(1000), &[600; 3]);
    net.reload(&with_largest_block(1 << 20));
    for height in 1..=40 {
        assert_eq!(net.publish(0, height, bytes(height, 1 << 20, 0)), Ok(()));
        net.run(200);
    }
    net.run(3000);
    assert_eq!(net.nodes[2].disk.floor, 0);
}

#[test]
fn in_memory_they_stay_within_the_bytes_of_a_window_of_the_largest_blocks() {
    let mut net = started_under(with_largest_block(1000), &[600; 3]);
    net.nodes[2].disk.origin = Origin::Memory;
    net.start(2);
    net.run(5000);
    chain(&mut net, 1..=100, 100, &[]);
    net.run(3000);
    let kept = [1, 2].map(|node| net.nodes[node].disk.blocks.len());
    assert!(kept[0] == 100 && (RETAIN..=RETAIN + 30).contains(&kept[1]), "{kept:?}");
}

/// Node 3 has 40 blocks, and misses so many more while a quota refuses its writes for over a minute.
fn after_a_lifted_quota(missed: u64) -> Net {
    let mut net = started(&[600; 4]);
    chain_with_free_disk(&mut net, 1..=40, 1 << 30);
    net.stop(3);
    chain(&mut net, 41..=40 + missed, 100, &[]);
    net.nodes[3].filter = Some(Box::new(|frame| !matches!(frame, Frame::Feedback(_))));
    net.start(3);
    for _ in 0..62 {
        net.mesh(3).set_free_disk(1 << 30);
        net.mesh(3).handle_disk_full();
        net.run(1000);
    }
    net.run(10_000);
    chain_with_free_disk(&mut net, 41 + missed..=100 + missed, 1 << 30);
    net
}

#[test]
fn a_quota_that_has_been_lifted_closes_no_height() {
    let mut net = after_a_lifted_quota(60);
    net.nodes[3].filter = None;
    net.run(70_000);
    assert_eq!((net.undelivered(3, 1..=160), &net.nodes[3].disk.gaps), (0, &vec![]));
}

/// See `journal/bugs/qu1-lifted-quota-shortens-the-tail.md`.
#[test]
#[should_panic(expected = "young blocks are still pruned")]
fn nor_does_it_shorten_the_tail() {
    let net = after_a_lifted_quota(0);
    assert!(net.nodes[3].disk.floor <= 40, "young blocks are still pruned");
}
