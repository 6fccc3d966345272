//! Blocks that are kept below the window until they are two minutes old.

use std::num::NonZeroU64;
use std::sync::Arc;

use rhizome_mesh::{Admission, Header, Height, Positions, Roster, YoungLimit};

use crate::net::{Net, TURNS, bytes, members, roster};
use crate::{chain, range};

fn started(count: usize, roster: Roster) -> Net {
    let mut net = Net::new(count, roster).keeping_young_blocks();
    net.start_all();
    net
}

fn trusted(count: usize, producers: usize) -> Roster {
    let horizon = NonZeroU64::new(256).expect("a horizon above 0");
    roster(members(count, producers), TURNS)
        .with_positions(Positions::Trusted)
        .with_horizon(horizon)
}

fn floors(net: &Net) -> Vec<u64> {
    net.nodes.iter().map(|node| node.disk.floor).collect()
}

#[test]
fn a_block_stays_for_two_minutes_and_then_only_the_window_does() {
    let mut net = started(4, roster(members(4, 1), TURNS));
    chain(&mut net, 1..=300, 100, &[]);
    net.run(89_000);
    assert_eq!(floors(&net), [0; 4]);
    assert_eq!(net.get(3, 1), "200");
    net.run(11_000);
    assert!(floors(&net).iter().all(|floor| (99..=101).contains(floor)), "{:?}", floors(&net));
    net.run(60_000);
    assert_eq!(floors(&net), [172; 4]);
    assert!(net.nodes.iter().all(|node| node.disk.gaps.is_empty()));
}

/// Node 5 is away for ten windows of a chain that has 50 blocks a second.
fn assert_nothing_is_lost(producers: usize, set_away: fn(&mut Net, bool)) {
    assert_nothing_is_lost_under(trusted(6, producers), set_away);
}

fn assert_nothing_is_lost_under(roster: Roster, set_away: fn(&mut Net, bool)) {
    let mut net = started(6, roster);
    chain(&mut net, 1..=200, 20, &[]);
    set_away(&mut net, true);
    chain(&mut net, 201..=1500, 20, &[]);
    set_away(&mut net, false);
    chain(&mut net, 1501..=2000, 20, &[]);
    net.run_until(30_000, |net| net.nodes[5].disk.delivered.len() == 2000);
    assert_eq!((net.undelivered(5, 1..=2000), &net.nodes[5].disk.gaps), (0, &vec![]));
}

#[test]
fn a_node_that_is_paused_for_ten_windows_of_a_fast_chain_loses_nothing() {
    assert_nothing_is_lost(5, |net, is_away| net.nodes[5].is_paused = is_away);
}

#[test]
fn nor_does_it_where_the_largest_block_is_small() {
    let small = Roster::new("control", 1500, 64 << 10, TURNS, members(6, 1)).expect("a roster");
    assert_nothing_is_lost_under(small, |net, is_away| net.nodes[5].is_paused = is_away);
}

#[test]
fn nor_does_one_that_is_cut_off() {
    assert_nothing_is_lost(1, |net, is_away| net.nodes[5].side = is_away.into());
}

#[test]
fn nor_does_one_that_is_stopped() {
    assert_nothing_is_lost(3, |net, is_away| if is_away { net.stop(5) } else { net.start(5) });
}

#[test]
fn nor_does_one_that_loses_its_disk() {
    assert_nothing_is_lost(5, |net, is_away| if is_away { net.wipe(5) } else { net.start(5) });
}

#[test]
fn young_blocks_leave_half_of_a_small_disk_and_the_window_stays_on_a_full_one() {
    let mut net = started(4, roster(members(4, 1), TURNS));
    // Each of these blocks counts as about 17 kB.
    net.mesh(2).set_free_disk(400 * 17_000);
    net.mesh(3).set_free_disk(0);
    chain(&mut net, 1..=300, 100, &[]);
    net.run(5000);
    let floors = floors(&net);
    assert!(
        floors[..2] == [0; 2] && (90..=110).contains(&floors[2]) && floors[3] == 172,
        "{floors:?}"
    );
    assert!(net.nodes.iter().all(|node| node.disk.gaps.is_empty()));
}

/// The host is paused with its node, and then executes the blocks in order.
#[test]
fn a_host_walks_through_the_young_blocks_that_it_missed() {
    let mut net = started(5, roster(members(5, 3), TURNS));
    net.tell(0..5, 0);
    chain(&mut net, 1..=10, 50, &range(0..5));
    net.stop(4);
    chain(&mut net, 11..=500, 20, &range(0..4));
    net.start(4);
    net.tell([4], 10);
    for height in 11..=500 {
        let has_it = |net: &Net| net.nodes[4].disk.blocks.contains_key(&height);
        assert!(net.run_until(10_000, has_it), "the host waits for {height}");
        net.tell([4], height);
    }
    assert!(net.run_until(10_000, |net| net.is_ready(4)));
    assert_eq!(net.nodes[4].disk.gaps, []);
}

#[test]
fn a_restart_of_every_node_prunes_no_young_block() {
    let mut net = started(5, roster(members(5, 3), TURNS));
    net.tell(0..5, 0);
    net.stop(4);
    chain(&mut net, 1..=600, 20, &range(0..4));
    net.run(2000);
    (0..5).for_each(|node| net.start(node));
    net.tell(0..5, 0);
    assert!(net.run_until(30_000, |net| (0..5).all(|node| net.is_ready(node))));
    net.tell(0..5, 600);
    chain(&mut net, 601..=700, 100, &range(0..5));
    net.run(20_000);
    assert_eq!((net.undelivered(4, 1..=700), floors(&net)), (0, vec![0; 5]));
}

/// Node 1 has the last copies. Its neighbours have empty disks, and their judges are slow with the older headers.
#[test]
fn neighbours_that_have_yet_to_fetch_young_blocks_do_not_pass_for_having_pruned_them() {
    let mut net = started(4, trusted(4, 2));
    chain(&mut net, 1..=300, 50, &[]);
    net.run(2000);
    let judge_from = |net: &mut Net, lowest: u64| {
        let judge = move |header: &Header| {
            if header.height.0 < lowest { Admission::Later } else { Admission::Relay }
        };
        (2..4).for_each(|node| net.mesh(node).set_judge(Arc::new(judge)));
    };
    net.stop(0);
    (2..4).for_each(|node| net.wipe(node));
    (1..4).for_each(|node| net.start(node));
    judge_from(&mut net, 200);
    net.run(10_000);
    assert_eq!((net.undelivered(2, 200..=300), net.undelivered(2, 1..200)), (0, 199));
    assert_eq!(floors(&net), [0; 4]);
    judge_from(&mut net, 0);
    (2..4).for_each(|node| {
        let now = net.now;
        net.mesh(node).reconsider_headers(now);
    });
    assert!(net.run_until(30_000, |net| (2..4).all(|node| net.undelivered(node, 1..=300) == 0)));
}

/// A restart makes the node's old blocks look young, but must not put off the gap.
#[test]
fn a_node_that_was_away_for_longer_reports_its_gap_at_once() {
    let mut net = started(4, roster(members(4, 1), TURNS));
    chain(&mut net, 1..=10, 100, &[]);
    net.stop(3);
    chain(&mut net, 11..=300, 100, &[]);
    net.run(125_000);
    net.start(3);
    assert!(net.run_until(15_000, |net| net.nodes[3].disk.floor == 172));
    assert!((11..=172).all(|height| net.nodes[3].disk.is_gap(height)));
    assert!(net.run_until(15_000, |net| net.undelivered(3, 173..=300) == 0));
}

#[test]
fn young_blocks_stay_within_the_bytes_of_a_window_of_8_mib_blocks_and_its_slack() {
    const LARGEST: usize = 256 << 10;
    let small = Roster::new("control", 1500, LARGEST, TURNS, members(3, 1)).expect("a roster");
    let mut net = Net::new(3, small);
    for config in net.nodes.iter_mut().map(|node| &mut node.config) {
        (config.retain_blocks, config.retain_seconds) = (8, Some(120));
    }
    net.start_all();
    for height in 1..=1300 {
        assert_eq!(net.publish(0, height, bytes(height, LARGEST, 0)), Ok(()));
        net.run(60);
        for disk in net.nodes.iter().map(|node| &node.disk) {
            assert!(disk.blocks.len() * LARGEST <= 38 * (8 << 20), "at {height}");
            assert!(disk.floor <= height.saturating_sub(1140), "{} at {height}", disk.floor);
        }
    }
    assert_eq!(net.mesh(2).young_limit(), Some(YoungLimit::Bytes));
}

/// How many blocks node 2 keeps, and how many entries it looks at for each of the last 200.
fn work_after(blocks: u64) -> (usize, u64) {
    let mut net = started(3, roster(members(3, 1), TURNS));
    chain(&mut net, 1..=blocks - 200, 5, &[]);
    let before = net.mesh(2).visits();
    chain(&mut net, blocks - 199..=blocks, 5, &[]);
    (net.nodes[2].disk.blocks.len(), (net.mesh(2).visits() - before) / 200)
}

#[test]
fn thousands_of_young_blocks_add_little_work_and_their_number_is_bounded() {
    let ((few, short), (many, long)) = (work_after(500), work_after(9000));
    assert!(few > 490 && (8100..=8192 + 2).contains(&many), "{few} and {many} blocks");
    assert!(long < 3 * short, "{short} and {long} visits for a block");
}

#[test]
fn the_skips_of_young_blocks_are_denied_and_become_no_gaps() {
    let mut net = started(5, roster(members(5, 1), TURNS));
    net.stop(4);
    chain(&mut net, (2..=800).step_by(2), 50, &[]);
    net.start(4);
    net.run(30_000);
    assert_eq!([3, 4].map(|node| net.request(node, 11)), ["404"; 2]);
    assert_eq!(net.undelivered(4, (2..=800).step_by(2)), 0);
    net.run(130_000);
    for disk in net.nodes.iter().map(|node| &node.disk) {
        assert_eq!((disk.blocks.len(), &disk.gaps), (128, &vec![]));
    }
}

#[test]
fn a_young_block_that_a_node_cannot_get_is_never_denied() {
    let mut net = started(5, roster(members(5, 1), TURNS));
    net.stop(4);
    chain(&mut net, 1..=400, 20, &[]);
    net.nodes[..4].iter_mut().for_each(|node| {
        node.filter =
            Some(Box::new(|frame| !matches!(frame, rhizome_mesh::wire::Frame::Backlist(_))));
    });
    net.start(4);
    assert!(net.run_until(30_000, |net| net.is_ready(4)));
    net.run(5000);
    assert_eq!(net.undelivered(4, [50]), 1);
    assert!(!["404", "410"].contains(&net.request(4, 50)));
}

/// The hosts name only the heights that have blocks. Node 3 produces too, and is hostile.
#[test]
fn rounds_that_never_began_take_no_blocks_below_the_window() {
    let horizon = NonZeroU64::new(1000).expect("a horizon above 0");
    let mut net = started(5, roster(members(5, 4), TURNS).with_horizon(horizon));
    net.tell(0..5, 0);
    chain(&mut net, (1..=300).map(|index| index * 100 + 1), 50, &range(0..5));
    net.run(3000);
    let (old, recent) = (1004, 29_004);
    for height in [old, recent] {
        net.show(3, 4, &net.dud(3, height, 0));
    }
    net.run(1000);
    let is_listed = [old, recent].map(|height| net.mesh(4).header(Height(height)).is_some());
    assert!(net.nodes[4].disk.floor < old);
    assert_eq!(is_listed, [false, true]);
}

/// No host names the heights that node 4 has missed, so only its neighbours show that those blocks are the chain's.
#[test]
fn but_a_returning_node_takes_those_that_most_neighbours_hold() {
    let horizon = NonZeroU64::new(257 * 10).expect("a horizon above 0");
    let mut net = started(5, roster(members(5, 3), TURNS).with_horizon(horizon));
    net.tell(0..5, 0);
    let heights = || (1..=600).map(|index| index * 257);
    for height in heights() {
        net.nodes[4].side = u8::from((10..500).contains(&(height / 257)));
        let told = range(0..if (height / 257) % 5 == 0 { 5 } else { 0 });
        chain(&mut net, [height], 50, &told);
    }
    net.run_until(60_000, |net| net.undelivered(4, heights()) == 0);
    assert_eq!(net.undelivered(4, heights()), 0);
}

#[test]
fn a_producer_whose_turn_is_a_second_late_still_signs_it_and_gets_it_confirmed() {
    let mut net = started(5, trusted(5, 4));
    chain(&mut net, 1..=400, 5, &[]);
    chain(&mut net, (402..=640).filter(|height| height % 4 != 1), 5, &[]);
    net.produce(401);
    net.run(200);
    assert!(net.confirm(0, 401).is_safe());
    net.run(3000);
    assert!(net.publish(0, 405, bytes(405, 1000, 0)).is_err(), "that turn is long past");
}

#[test]
fn a_producer_that_is_a_window_behind_catches_up_without_waiting_for_each_confirmation() {
    let mut net = Net::new(5, trusted(5, 4)).keeping_young_blocks();
    net.start_all();
    chain(&mut net, 1..=400, 5, &[]);
    chain(&mut net, (402..=640).filter(|height| height % 4 != 1), 5, &[]);
    chain(&mut net, (401..=640).step_by(4), 2, &[]);
    net.run(1000);
    assert_eq!((net.unconfirmed(0), net.undelivered(4, 1..=640)), (0, 0));
}

#[test]
fn a_sole_producer_signs_a_window_between_two_inventories_while_every_neighbour_keeps_up() {
    let mut net = Net::new(4, roster(members(4, 1), TURNS)).keeping_young_blocks();
    net.start_all();
    let put = |net: &mut Net, height| {
        net.publish(0, height, bytes(height, 1000, 0))?;
        assert!(net.run_until(1000, |net| net.nodes[0].disk.delivered.contains_key(&height)));
        net.begin_confirming(0, height);
        Ok::<_, String>(())
    };
    (1..=1000).for_each(|height| assert_eq!(put(&mut net, height), Ok(()), "{height}"));
    net.nodes[3].is_paused = true;
    let is_refused = (1001..1300).any(|height| put(&mut net, height).is_err());
    assert!(is_refused, "a neighbour that lags still holds the producer back");
}

#[test]
fn a_witness_is_soon_back_in_office_beside_thousands_of_young_blocks() {
    let mut net = started(4, roster(members(4, 1), TURNS));
    chain(&mut net, 1..=6000, 5, &[]);
    net.stop(3);
    chain(&mut net, 6001..=6100, 50, &[]);
    net.start(3);
    let before = net.mesh(2).visits();
    let is_back = (0..20).any(|_| {
        net.run(100);
        net.mesh(3).post().is_in_office()
    });
    assert!(is_back, "by their names alone, the blocks would take six seconds");
    let visits = net.mesh(2).visits() - before;
    assert!(visits < 50 * 6000, "{visits} visits");
}
