//! What may move the watermark, and the gaps that it leaves.

use std::num::NonZeroU64;

use rhizome_mesh::{Height, Positions, Schedule};

use crate::custody::confirm_all;
use crate::epochs::{put, staked};
use crate::net::{Net, Node, TURNS, bytes, members, roster};
use crate::{chain, range};

/// All nodes are given the position. After a common restart their hosts take 25 s to say it.
#[test]
fn a_hostile_producer_cannot_close_the_heights_of_a_wiped_node_after_a_common_restart() {
    let mut net = Net::new(8, roster(members(8, 4), TURNS));
    net.start_all();
    net.tell(0..8, 0);
    chain(&mut net, 1..=20, 500, &range(0..8));
    net.wipe(7);
    net.start_all();
    for turn in 0..170 {
        let dud = net.dud(3, (1 << 40) + 4 * turn, 0);
        net.show(3, 7, &dud);
        net.run(2);
    }
    net.run(10_000);
    net.tell(0..8, 20);
    let honest = || (21..=40).filter(|height| height % 4 != 0);
    chain(&mut net, honest(), 2000, &range(0..8));
    assert_eq!(net.undelivered(7, honest()), 0, "its floor is {}", net.nodes[7].disk.floor);
}

/// A client puts 100 blocks at wrong heights. `docs/operating.md` says that the cure is a new key.
#[test]
fn a_new_key_cures_a_sole_producers_wrong_leap() {
    let mut all = members(6, 2);
    let successor = all.remove(1);
    let mut net = Net::new(6, roster(all.clone(), Schedule::Any));
    [0, 2, 3, 4, 5].into_iter().for_each(|node| net.start(node));
    net.run(15_000);
    chain(&mut net, (1..=10).chain((1 << 40)..(1 << 40) + 100), 200, &[]);
    net.stop(0);
    all[0] = successor;
    net.reload(&roster(all, Schedule::Any));
    net.start(1);
    net.run(10_000);
    chain(&mut net, 11..=300, 200, &[]);
    let kept = net.nodes[5].disk.blocks.range(..=300).count();
    assert!(kept >= 64, "a relay keeps only {kept} blocks of the chain, for good");
}

/// Every node has the position. The layout is `epoch << 40 | view`, from `docs/embedding.md`.
fn fill_the_heights_of_a_leap(positions: Positions) {
    let mut net = Net::new(8, roster(members(8, 4), TURNS).with_positions(positions));
    net.start_all();
    net.tell(0..8, 0);
    chain(&mut net, 1..=20, 2000, &range(0..8));
    assert!(net.confirm(net.owner(19), 19).is_safe());
    net.tell(0..8, 1 << 40);
    for turn in 0..170 {
        let dud = net.dud(3, 1000 + 4 * turn, 0);
        net.show(3, 4, &dud);
        net.run(2);
    }
    net.run(10_000);
    let kept: Vec<_> = net.nodes.iter().map(|node| node.disk.blocks.len()).collect();
    assert_eq!(kept, [20; 8], "blocks kept");
}

#[test]
fn a_hostile_producer_cannot_erase_the_last_epoch_after_a_leap() {
    fill_the_heights_of_a_leap(Positions::Given);
}

#[test]
fn nor_can_a_trusted_one_once_the_hosts_have_spoken() {
    fill_the_heights_of_a_leap(Positions::Trusted);
}

/// As `docs/embedding.md` says to do it.
#[test]
fn restarts_cure_a_wrong_position_that_the_keepers_were_given() {
    let mut net = Net::new(7, roster(members(7, 3), TURNS));
    net.start_all();
    net.tell(0..3, 0);
    chain(&mut net, 1..=10, 100, &range(0..3));
    net.tell(0..3, 1 << 41);
    net.run(3000);
    assert_eq!(net.mesh(6).status().position, Some(Height(1 << 41)));
    (0..3).for_each(|node| net.start(node));
    net.tell(0..3, 10);
    net.run(6000);
    assert!((0..7).all(|node| net.mesh(node).status().position == Some(Height(10))));
}

/// Open: see `journal/bugs/b2-far-position-removes-the-guard.md`.
#[test]
#[should_panic(expected = "the confirmed block is pruned")]
fn hosts_that_go_on_from_a_wrong_position_lose_no_confirmed_block() {
    let mut net = Net::new(7, roster(members(7, 3), TURNS));
    net.start_all();
    net.tell(0..7, 0);
    chain(&mut net, 1..=10, 100, &range(0..7));
    assert!(net.confirm(net.owner(10), 10).is_safe());
    let far = 1 << 41;
    net.tell(0..7, far);
    chain(&mut net, far..far + 200, 50, &range(0..7));
    assert_eq!(net.get(6, 10), "200", "the confirmed block is pruned");
}

/// Open: see `journal/bugs/b67-early-blocks-use-up-heights.md`. The hosts never name height 12.
#[test]
#[should_panic(expected = "the height is used up")]
fn a_removed_producers_early_block_leaves_its_height_to_the_next_owner() {
    let mut all = members(6, 2);
    let mut net = Net::new(6, roster(all.clone(), TURNS));
    net.start_all();
    net.tell(0..6, 0);
    chain(&mut net, 1..=10, 100, &range(0..6));
    assert_eq!(net.owner(12), 1);
    net.produce(12);
    net.run(1000);
    net.stop(1);
    all.remove(1);
    net.reload(&roster(all, TURNS).with_positions(Positions::Given));
    net.run(15_000);
    assert_eq!(put(&mut net, 0, 11), Ok(()));
    assert_eq!(put(&mut net, 0, 12), Ok(()), "the height is used up");
}

/// Every node has the position. The layout is `height * 256 + round`, from `docs/embedding.md`.
#[test]
fn a_hostile_producer_cannot_shrink_the_window_with_rounds_that_never_began() {
    let horizon = NonZeroU64::new(512).unwrap();
    let mut net = Net::new(8, roster(members(8, 3), TURNS).with_horizon(horizon));
    net.start_all();
    net.tell(0..8, 0);
    let honest: Vec<_> = (1..=30).map(|at| at * 256).filter(|&at| net.owner(at) != 2).collect();
    for height in (1..=30).map(|at| at * 256) {
        net.tell(0..8, height);
        if honest.contains(&height) {
            net.produce(height);
        }
        for unused in (height - 255..height).filter(|unused| (unused - 1) % 3 == 2) {
            let dud = net.dud(2, unused, 0);
            net.show(2, 4, &dud);
            net.run(2);
        }
        net.run(1830);
    }
    net.run(10_000);
    assert_eq!(net.nodes[0].disk.blocks.len(), honest.len(), "blocks kept");
}

#[test]
fn nor_can_it_with_few_rounds_to_a_height() {
    let horizon = NonZeroU64::new(64).unwrap();
    let mut net = Net::new(5, roster(members(5, 4), TURNS).with_horizon(horizon));
    net.start_all();
    for height in (0..30).map(|at| at * 32 + 1) {
        chain(&mut net, [height], 200, &[]);
        let now = net.now;
        (0..5).for_each(|node| net.mesh(node).set_position(now, Height(height)));
        for unused in (height + 3..height + 32).step_by(4) {
            net.show(3, 4, &net.dud(3, unused, 0));
            net.run(2);
        }
    }
    net.run(10_000);
    assert_eq!(net.nodes[4].disk.blocks.len(), 30, "blocks kept");
}

/// The sole producer's key is stolen or lost, so its entry is replaced at once.
fn replace_the_sole_producer(away: impl Fn(&mut Net)) {
    let mut all = members(6, 2);
    let successor = all.remove(1);
    let mut net = Net::new(6, roster(all.clone(), Schedule::Any));
    [0, 2, 3, 4, 5].into_iter().for_each(|node| net.start(node));
    net.run(15_000);
    chain(&mut net, 1..=10, 500, &[]);
    away(&mut net);
    chain(&mut net, 11..=20, 500, &[]);
    assert!(net.confirm(0, 20).is_safe());
    net.stop(0);
    all[0] = successor;
    net.reload(&roster(all, Schedule::Any));
    [1, 5].into_iter().for_each(|node| net.start(node));
    net.run(10_000);
    chain(&mut net, 21..=200, 500, &[]);
    let disk = &net.nodes[5].disk;
    let is_silent = |&height: &u64| !disk.delivered.contains_key(&height) && !disk.is_gap(height);
    assert!(disk.floor > 20);
    assert_eq!((1..=20).filter(is_silent).collect::<Vec<_>>(), [0; 0], "silent heights");
}

#[test]
fn no_gap_is_silent_after_the_sole_producer_is_replaced() {
    replace_the_sole_producer(|net| net.stop(5));
}

#[test]
fn no_gap_is_silent_on_an_empty_disk_after_the_sole_producer_is_replaced() {
    replace_the_sole_producer(|net| net.wipe(5));
}

#[test]
fn no_gap_is_silent_if_the_new_key_has_missed_the_same_blocks() {
    replace_the_sole_producer(|net| {
        net.stop(5);
        net.nodes[1].disk = net.nodes[5].disk.clone();
    });
}

#[test]
fn the_heights_below_the_first_block_of_a_chain_are_no_gap() {
    let mut net = Net::new(4, roster(members(4, 1), TURNS));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.start_all();
    chain(&mut net, 4..=23, 700, &[]);
    net.run(6000);
    assert_eq!(net.undelivered(3, 4..=23), 0);
    assert_eq!(net.nodes[3].disk.gaps, [], "no block was ever there");
}

#[test]
fn gaps_begin_at_the_height_at_which_the_roster_says_that_the_chain_does() {
    let first = NonZeroU64::new(4).unwrap();
    let mut net = Net::new(4, roster(members(4, 1), TURNS).with_first_height(first));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.start_all();
    net.stop(3);
    assert_eq!(net.publish(0, 3, bytes(3, 1000, 0)), Err("NotProducer".into()));
    chain(&mut net, 4..=23, 700, &[]);
    net.run(3000);
    net.start(3);
    net.run(6000);
    assert_eq!([2, 3].map(|node| net.nodes[node].disk.gaps.clone()), [vec![], vec![(4, 15)]]);
}

#[test]
fn an_empty_node_reports_the_pruned_blocks_below_its_rosters_first_height_as_a_gap() {
    let reports_the_gap = |first| {
        let mut net = Net::new(7, staked(7, 2..6));
        net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
        net.start_all();
        confirm_all(&mut net, 1..=20);
        net.run(10_000);
        assert!(net.nodes.iter().all(|node| node.disk.blocks.range(..=3).next().is_none()));
        let first = NonZeroU64::new(first).unwrap();
        net.wipe(6);
        net.nodes[6].config.roster = staked(7, 2..6).with_first_height(first).into();
        net.start(6);
        assert!(net.run_until(30_000, |net| net.is_ready(6)));
        confirm_all(&mut net, 21..=40);
        net.run(10_000);
        assert_eq!(net.undelivered(6, 33..=40), 0);
        (1..=3).all(|height| net.nodes[6].disk.is_gap(height))
    };
    assert!(reports_the_gap(1));
    assert!(reports_the_gap(4), "confirmed blocks have neither a delivery nor a gap");
}

#[test]
fn the_highest_heights_work() {
    for producers in [1, 3] {
        let mut net = Net::new(5, roster(members(5, producers), TURNS));
        net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
        net.start_all();
        let told = range(0..if producers > 1 { 5 } else { 0 });
        net.tell(told.clone(), u64::MAX - 61);
        net.stop(4);
        chain(&mut net, u64::MAX - 60..=u64::MAX, 300, &told);
        net.start(4);
        net.tell(told, u64::MAX);
        net.run(20_000);
        assert_eq!(net.undelivered(4, u64::MAX - 7..=u64::MAX), 0);
    }
}

#[test]
fn a_sole_producer_cannot_erase_a_wiped_node_before_its_host_speaks_where_positions_are_given() {
    let mut net = Net::new(4, roster(members(4, 1), TURNS).with_positions(Positions::Given));
    net.start_all();
    net.tell([0], 1 << 40);
    for height in (1 << 40) + 1..(1 << 40) + 170 {
        net.tell([0], height);
        net.show(0, 3, &net.dud(0, height, 0));
        net.run(100);
    }
    assert_eq!(net.nodes[3].disk.floor, 0);
}

/// Node 1 confirms 6 to 9 while node 0 is away, and its entry is deleted. Node 0 is then the sole producer.
fn delete_the_other_producer(leave: impl Fn(&mut Net), come_back: impl Fn(&mut Net)) {
    let mut all = members(6, 2);
    let trusted = |all| roster(all, Schedule::Any).with_positions(Positions::Trusted);
    let mut net = Net::new(6, trusted(all.clone()));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 16);
    net.start_all();
    chain(&mut net, 1..=5, 500, &[]);
    leave(&mut net);
    for height in 6..=9 {
        assert_eq!(net.publish(1, height, bytes(height, 1000, 0)), Ok(()));
        net.run(100);
        assert!(net.confirm(1, height).is_safe());
    }
    net.stop(1);
    all.remove(1);
    net.reload(&trusted(all));
    net.run(2000);
    come_back(&mut net);
    net.run(15_000);
    chain(&mut net, 10..=40, 500, &[]);
    assert!((6..=9).all(|height| net.nodes[0].disk.is_gap(height)), "silent heights");
}

#[test]
fn no_gap_is_silent_after_a_producer_is_deleted_while_the_other_is_down() {
    delete_the_other_producer(|net| net.stop(0), |net| net.start(0));
}

#[test]
fn no_gap_is_silent_after_a_producer_is_deleted_while_the_other_is_cut_off() {
    delete_the_other_producer(|net| net.nodes[0].side = 1, |net| net.nodes[0].side = 0);
}

#[test]
fn a_node_whose_host_stops_giving_positions_keeps_no_more_than_its_settings_say() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.start_all();
    chain(&mut net, 1..=140, 100, &[3]);
    chain(&mut net, 141..=400, 100, &[]);
    net.stop(3);
    chain(&mut net, 401..=550, 100, &[]);
    // As a witness it must now inherit the blocks that its host does not judge.
    net.start(3);
    crate::custody::judge(&mut net, 3, rhizome_mesh::Admission::Later);
    net.tell([3], 140);
    net.run(30_000);
    let Node { disk, config, .. } = &net.nodes[3];
    let (delivered, inherited) = (disk.blocks.len(), disk.inherited.len());
    assert!(delivered > 2 * config.retain_blocks && inherited > 0, "{delivered} and {inherited}");
    assert!(delivered + inherited <= config.most_blocks_kept(), "{delivered} and {inherited}");
}
