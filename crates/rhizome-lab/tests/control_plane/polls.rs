//! Whose word makes a node ready, or lets it deny a block.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use rhizome_lab::sim::Hollow;
use rhizome_mesh::wire::{Frame, Inventory, PollAnswer};
use rhizome_mesh::{
    Backend, BlockName, Height, Member, MemberAddress, Origin, Pin, Positions, Schedule,
};

use crate::epochs::refounded;
use crate::net::{Net, TURNS, bytes, identity, members, pin, roster};
use crate::pins::link;
use crate::{chain, is_inventory, range};

fn running(count: usize) -> Net {
    let mut net = Net::new(count, roster(members(count, 1), Schedule::Any));
    net.start_all();
    net
}

fn cut_off(net: &mut Net, nodes: impl IntoIterator<Item = usize>) {
    nodes.into_iter().for_each(|node| net.nodes[node].side = 1);
}

fn confirm(net: &mut Net, height: u64) {
    net.produce(height);
    net.run(10);
    assert!(net.confirm(net.owner(height), height).is_safe(), "{height} was not confirmed");
}

/// Twelve public members. Member 12 is hidden behind 10 and 11, and 13, 14 and 15 are followers, each behind the
/// one before.
fn with_a_tail(producers: usize) -> Net {
    let mut members = members(13, producers);
    members[12].address = MemberAddress::default();
    let mut net = Net::new(16, roster(members, TURNS));
    for sentry in [10, 11] {
        net.nodes[12].config.pins.push(pin(sentry));
        net.nodes[sentry].config.pins.push(Pin::of(&identity(12), MemberAddress::default()));
    }
    (12..15).for_each(|node| link(&mut net, node, node + 1));
    net
}

#[test]
fn a_node_denies_no_confirmed_block_however_lately_it_was_cut_off() {
    for (count, island) in [(4, 3..4), (8, 6..8), (100, 75..100)] {
        let mut net = running(count);
        assert_eq!(net.request(count - 1, 1), "404");
        cut_off(&mut net, island);
        confirm(&mut net, 1);
        assert!(net.is_ready(count - 1), "the node has noticed the cut, so this shows nothing");
        assert_eq!(net.request(count - 1, 1), "not_ready", "of {count}");
    }
}

#[test]
fn nor_does_a_hidden_member_or_a_follower() {
    for node in 12..16 {
        let mut net = with_a_tail(1);
        net.start_all();
        assert_eq!(net.request(node, 1), "404");
        cut_off(&mut net, 10..16);
        confirm(&mut net, 1);
        assert_eq!(net.request(node, 1), "not_ready", "node {node}");
    }
}

#[test]
fn an_island_is_not_ready_5_s_after_the_cut_and_is_again_once_it_has_caught_up() {
    let mut net = with_a_tail(1);
    net.start_all();
    assert!((0..16).all(|node| net.is_ready(node)));
    cut_off(&mut net, 9..16);
    net.run(5000);
    assert!((0..16).all(|node| net.is_ready(node) == (node < 9)));
    (1..=3).for_each(|height| confirm(&mut net, height));
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    assert!(net.run_until(30_000, |net| {
        assert!((9..16).all(|node| !net.is_ready(node) || net.undelivered(node, 1..=3) == 0));
        (0..16).all(|node| net.is_ready(node))
    }));
}

#[test]
fn stale_nodes_that_restart_first_are_not_ready_even_beside_a_wiped_producer() {
    let mut net = running(8);
    (6..8).for_each(|node| net.stop(node));
    confirm(&mut net, 1);
    (1..6).for_each(|node| net.stop(node));
    net.wipe(0);
    [0, 6, 7].into_iter().for_each(|node| net.start(node));
    assert!(!net.run_until(20_000, |net| net.is_ready(6) || net.is_ready(7)));
    (1..3).for_each(|node| net.start(node));
    assert!(net.run_until(20_000, |net| net.is_ready(7)));
    assert_eq!(net.get(7, 1), "200");
}

#[test]
fn a_node_that_has_lost_its_disk_does_not_count_itself() {
    let mut net = running(3);
    net.stop(2);
    net.run(2000);
    confirm(&mut net, 1);
    net.stop(0);
    net.wipe(1);
    (1..3).for_each(|node| net.start(node));
    assert!(!net.run_until(20_000, |net| net.is_ready(1)));
}

#[test]
fn a_majority_stays_ready_without_the_producer() {
    let mut net = running(7);
    confirm(&mut net, 1);
    (0..3).for_each(|node| net.stop(node));
    assert!(!net.run_until(20_000, |net| !net.is_ready(6)));
    assert_eq!(net.request(6, 2), "not_ready");
    net.start(2);
    assert!(net.run_until(20_000, |net| net.is_ready(2)));
    assert_eq!(net.request(6, 2), "404");
}

/// Its operator may have given another key its place meanwhile.
#[test]
fn a_sole_producer_that_is_cut_off_denies_nothing_and_excludes_no_height_afterwards() {
    let mut net = running(7);
    confirm(&mut net, 1);
    confirm(&mut net, 3);
    cut_off(&mut net, [0, 6]);
    assert_eq!([0, 6].map(|node| net.request(node, 5)), ["not_ready"; 2]);
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    assert!(net.run_until(30_000, |net| net.is_ready(0)));
    confirm(&mut net, 21);
    let previous: Vec<_> = net.signed.iter().map(|header| header.fields().previous.0).collect();
    assert_eq!(previous, [0, 1, 20]);
}

#[test]
fn listed_witnesses_are_polled_in_place_of_all_members() {
    let mut members = members(12, 1);
    members[0].witnesses = (1..=3).map(|node| identity(node).key()).collect();
    let mut net = Net::new(12, roster(members, Schedule::Any));
    net.start_all();
    cut_off(&mut net, 5..12);
    confirm(&mut net, 1);
    net.run(10_000);
    assert_eq!([4, 11].map(|node| net.request(node, 2)), ["404", "not_ready"]);
}

#[test]
fn one_producer_whose_listed_witnesses_are_silent_keeps_no_node_waiting() {
    let mut members = members(12, 3);
    members[2].witnesses = (9..12).map(|node| identity(node).key()).collect();
    let mut net = Net::new(12, roster(members, TURNS));
    (0..9).for_each(|node| net.start(node));
    assert!(net.run_until(15_000, |net| net.is_ready(5)));
}

#[test]
fn a_neighbour_that_repeats_an_old_answer_keeps_no_node_ready() {
    let (mut net, last) = (running(3), Rc::new(RefCell::new(None)));
    let seen = Rc::clone(&last);
    net.nodes[1].filter = Some(Box::new(move |frame| {
        if let Frame::PollAnswer(answer) = frame {
            seen.replace(Some(answer.clone()));
        }
        !matches!(frame, Frame::PollAnswer(_))
    }));
    net.stop(0);
    net.run(2500);
    let answer = Frame::PollAnswer(last.take().expect("node 2 has polled"));
    let is_ready = [(); 10].map(|()| {
        net.inject(1, 2, &answer);
        net.run(1000);
        net.is_ready(2)
    });
    assert_eq!((is_ready[0], &is_ready[5..]), (true, &[false; 5][..]));
}

#[test]
fn a_mesh_with_no_fault_stays_ready_through_30_percent_loss() {
    let plain = |count| Net::new(count, roster(members(count, 1), TURNS));
    for mut net in [plain(2), plain(4), with_a_tail(3), plain(70)] {
        let count = net.nodes.len();
        (0..count).for_each(|node| net.nodes[node].delay_ms = 5 + node as u64 * 37 % 70);
        net.loss = 0.3;
        net.start_all();
        net.tell(0..count, 0);
        for height in 1..=20 {
            let size = if height % 5 == 0 { 1 << 20 } else { 1000 };
            assert_eq!(net.publish(net.owner(height), height, bytes(height, size, 0)), Ok(()));
            for _ in 0..40 {
                net.run(50);
                let now = net.now;
                for node in 0..count {
                    let readiness = net.mesh(node).readiness(now);
                    assert_eq!(readiness, Ok(()), "node {node} of {count}, at height {height}");
                }
            }
            net.tell(0..count, height);
        }
        assert_eq!(net.request(count - 1, 21), "404", "of {count}");
    }
}

#[test]
fn a_node_stays_ready_on_a_chain_whose_blocks_overlap() {
    let mut net = running(5);
    net.nodes[4].delay_ms = 150;
    net.run(5000);
    for height in 1..=400 {
        chain(&mut net, [height], 25, &[]);
        assert!(net.is_ready(4), "at height {height}");
    }
}

#[test]
fn a_network_that_starts_beside_a_producer_of_duds_becomes_ready() {
    let mut net = Net::new(6, roster(members(6, 3), TURNS));
    net.nodes[2].filter = Some(Box::new(|frame| !is_inventory(frame)));
    (0..6).for_each(|node| net.start(node));
    let mut heights = Vec::new();
    for height in (3..=90).step_by(3) {
        net.tell(0..6, height);
        heights.insert(0, (Height(height), true));
        let inventory =
            Inventory { synced: true, is_filling: false, position: None, heights: heights.clone() };
        for node in [0, 1, 3, 4, 5] {
            net.show(2, node, &net.dud(2, height, 0));
            net.inject(2, node, &Frame::Inventory(inventory.clone()));
        }
        net.run(1000);
    }
    assert!([0, 1, 3, 4, 5].into_iter().all(|node| net.is_ready(node)));
}

#[test]
fn followers_that_pin_each_other_do_not_poll_for_ever() {
    let mut net = with_a_tail(1);
    net.start_all();
    let (polls, counted) = (Rc::new(Cell::new(0)), net.nodes.len() - 1);
    let count = Rc::clone(&polls);
    net.nodes[counted].filter = Some(Box::new(move |frame| {
        count.set(count.get() + u32::from(matches!(frame, Frame::Poll(_))));
        true
    }));
    net.run(20_000);
    assert!(polls.get() < 200, "{} polls in 20 s", polls.get());
}

#[test]
fn a_wiped_node_with_a_long_window_does_not_deny_what_the_others_have_pruned() {
    for wiped in [0, 5, 12] {
        let mut net = with_a_tail(1);
        net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
        [0, 5, 10, 11, 12].into_iter().for_each(|node| net.nodes[node].config.retain_blocks = 100);
        net.start_all();
        chain(&mut net, 1..=30, 100, &[]);
        net.run(3000);
        [0, 5, 10, 11, 12].into_iter().for_each(|node| net.wipe(node));
        [0, 5, 10, 11, 12].into_iter().for_each(|node| net.start(node));
        assert!(net.run_until(20_000, |net| net.is_ready(wiped)));
        net.run(10_000);
        let answers = [3, 30, 31].map(|height| net.request(wiped, height));
        assert_eq!(answers, ["forgotten", "200", "404"], "node {wiped}");
    }
}

#[test]
fn nor_does_it_put_its_client_off_for_ever() {
    let mut net = Net::new(5, roster(members(5, 1), TURNS));
    net.nodes[..4].iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.start_all();
    net.wipe(4);
    net.run(15_000);
    chain(&mut net, 1..=60, 300, &[]);
    net.run(30_000);
    net.start(4);
    net.run(120_000);
    assert!(net.is_ready(4) && net.nodes.iter().all(|node| !node.disk.blocks.contains_key(&3)));
    assert_eq!(net.request(4, 3), "forgotten", "it says to ask again");
}

#[test]
fn a_follower_does_not_deny_a_block_that_its_pin_has_cancelled() {
    let mut net = Net::new(7, roster(members(6, 1), TURNS));
    link(&mut net, 5, 6);
    (0..6).for_each(|node| net.start(node));
    net.run(15_000);
    net.nodes[5].is_paused = true;
    confirm(&mut net, 1);
    net.nodes[5].is_paused = false;
    let (now, name) = (net.now, net.signed[0].name());
    net.mesh(5).cancel(now, name);
    net.start(6);
    for _ in 0..100 {
        assert_ne!(net.request(6, 1), "404");
        net.run(100);
    }
    assert_eq!((net.is_ready(5), net.request(6, 1)), (true, "200"));
}

#[test]
fn a_block_of_a_producer_that_has_been_deleted_is_not_denied_and_keeps_no_node_waiting() {
    let mut all = members(8, 2);
    let mut net = Net::new(8, roster(all.clone(), TURNS));
    net.start_all();
    net.stop(7);
    (1..=2).for_each(|height| confirm(&mut net, height));
    let (gone, height) = (net.owner(2), 2);
    net.stop(gone);
    all.remove(gone);
    net.reload(&roster(all, TURNS));
    net.start(7);
    assert!(net.run_until(20_000, |net| net.is_ready(7)));
    assert_eq!([height, 3].map(|height| net.request(7, height)), ["not_ready", "404"]);
}

#[test]
fn a_block_that_was_lost_with_its_producers_disk_keeps_no_node_waiting() {
    let mut net = running(3);
    net.nodes[0].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    chain(&mut net, [1], 500, &[]);
    net.wipe(0);
    net.start(0);
    net.run(20_000);
    net.start(2);
    assert!(net.run_until(30_000, |net| net.is_ready(2)));
}

#[test]
fn a_producer_that_is_announced_does_not_change_who_is_polled() {
    let mut all = members(13, 2);
    all[0].witnesses = (2..=4).map(|node| identity(node).key()).collect();
    let mut first = all.clone();
    first.remove(1);
    let mut net = Net::new(13, roster(first, TURNS));
    (0..13).filter(|&node| node != 1).for_each(|node| net.start(node));
    net.run(15_000);
    cut_off(&mut net, 4..13);
    net.stop(4);
    confirm(&mut net, 1);
    all[1].first_height = Some(5000);
    net.reload(&roster(all, TURNS));
    net.run(10_000);
    assert_eq!([net.request(2, 2), net.request(12, 1)], ["404", "not_ready"]);
}

#[test]
fn one_members_false_floor_stops_no_denial() {
    let (mut net, stamp) = (running(3), Rc::new(Cell::new(0)));
    let seen = Rc::clone(&stamp);
    net.nodes[1].filter = Some(Box::new(|frame| !matches!(frame, Frame::PollAnswer(_))));
    net.nodes[2].filter = Some(Box::new(move |frame| {
        if let Frame::Poll(poll) = frame {
            seen.set(poll.stamp);
        }
        true
    }));
    net.run(2500);
    let (age, held, used) = Default::default();
    let (stamp, floor) = (stamp.get(), Height(1 << 30));
    let lie = PollAnswer {
        stamp,
        is_settled: true,
        is_cut: false,
        is_firm: true,
        is_sampled: false,
        is_founding: false,
        has_leap: false,
        is_granted: false,
        age,
        clock: None,
        floor,
        needs: 0,
        post: net.mesh(1).post(),
        held,
        used,
    };
    net.inject(1, 2, &Frame::PollAnswer(lie));
    net.run(2500);
    assert_eq!([0, 2].map(|node| net.request(node, 100)), ["404"; 2]);
}

#[test]
fn where_no_member_is_public_an_island_is_not_ready() {
    let mut all = members(8, 1);
    all.iter_mut().for_each(|member| member.address = MemberAddress::default());
    let mut net = Net::new(8, roster(all, TURNS));
    (0..8).for_each(|node| link(&mut net, node, (node + 1) % 8));
    net.start_all();
    assert!((0..8).all(|node| net.request(node, 1) == "404"));
    cut_off(&mut net, 3..6);
    confirm(&mut net, 1);
    assert_eq!(net.request(4, 1), "not_ready");
}

#[test]
fn listed_witnesses_are_polled_before_the_first_term_and_across_a_change_of_key() {
    // The old key signs this many blocks, and the new one begins here.
    let terms = [(0, 100), (4, 6), (5, 8)];
    for ((blocks, first), end) in terms.into_iter().flat_map(|term| [(term, 4), (term, 5)]) {
        let mut all = members(12, 2);
        let witnesses = keys(2..end);
        (all[0].witnesses, all[1].witnesses) = (witnesses.clone(), witnesses);
        (all[0].last_height, all[1].first_height) = (Some(5), Some(first));
        let mut net = Net::new(12, roster(all, TURNS));
        net.start_all();
        chain(&mut net, 1..=blocks, 100, &[]);
        net.tell(0..12, first - 1);
        cut_off(&mut net, (0..11).filter(|node| ![1, 3, end - 1].contains(node)));
        net.produce(first);
        net.run(10);
        assert_eq!(net.confirm(1, first).is_safe(), end == 5, "one of two witnesses is too few");
        assert_eq!(net.request(7, first), "not_ready", "from {first}");
    }
}

/// The pin of the follower, node 6, has cancelled the first of 300 blocks, whose heights are `step` apart.
fn with_a_follower_of_a_long_window(step: u64, loses_queries: bool) -> Net {
    let roster = roster(members(6, 2), Schedule::Any).with_positions(Positions::Trusted);
    let mut net = Net::new(7, roster);
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 1000);
    link(&mut net, 5, 6);
    (0..6).for_each(|node| net.start(node));
    net.run(15_000);
    let name = BlockName { height: Height(step), hash: <Hollow>::hash(&bytes(step, 1000, 0)) };
    let now = net.now;
    net.mesh(5).cancel(now, name);
    chain(&mut net, (1..=300).map(|at| at * step), 20, &[]);
    for node in net.nodes[5..].iter_mut().filter(|_| loses_queries) {
        node.filter = Some(Box::new(|frame: &Frame<'_>| !matches!(frame, Frame::Query(_))));
    }
    net.start(6);
    net.run(20_000);
    assert!(net.is_ready(6));
    if step > 1 {
        assert_eq!([4, 6].map(|node| net.request(node, 200 * step + 1)), ["404"; 2]);
    }
    net
}

#[test]
fn a_follower_denies_no_old_block_of_a_long_window_and_still_denies_skipped_heights() {
    for step in [1, 256] {
        let answer = with_a_follower_of_a_long_window(step, true).request(6, step);
        assert_eq!(answer, "not_ready", "in steps of {step}");
    }
}

#[test]
fn it_fetches_that_block_if_its_queries_arrive() {
    assert_eq!(with_a_follower_of_a_long_window(1, false).request(6, 1), "200");
}

/// Open: see `journal/bugs/mb8-follower-lacks-older-refused-blocks.md`. A 404 would still fail this.
#[test]
#[should_panic(expected = "it never seeks the block")]
fn so_it_does_on_a_chain_that_skips_heights() {
    let mut net = with_a_follower_of_a_long_window(256, false);
    assert_ne!(net.request(6, 256), "404");
    assert!(net.run_until(60_000, |net| net.get(6, 256) == "200"), "it never seeks the block");
}

#[test]
fn where_no_member_is_public_a_producer_that_is_only_announced_makes_no_island_ready() {
    let mut all = members(8, 0);
    for node in [0, 4] {
        all[node] = members(8, 8).remove(node);
    }
    all[4].first_height = Some(5000);
    all.iter_mut().for_each(|member| member.address = MemberAddress::default());
    let mut net = Net::new(8, roster(all, TURNS));
    (0..8).for_each(|node| link(&mut net, node, (node + 1) % 8));
    net.start_all();
    cut_off(&mut net, 3..6);
    confirm(&mut net, 1);
    assert_eq!(net.request(4, 1), "not_ready");
}

#[test]
fn a_follower_denies_no_block_that_half_of_the_members_hold_and_half_have_pruned() {
    let mut net = Net::new(8, roster(members(7, 1), TURNS));
    (1..4).for_each(|node| net.nodes[node].config.retain_blocks = 8);
    link(&mut net, 6, 7);
    (0..7).for_each(|node| net.start(node));
    net.run(15_000);
    let (now, hash) = (net.now, <Hollow>::hash(&bytes(1, 1000, 0)));
    net.mesh(6).cancel(now, BlockName { height: Height(1), hash });
    confirm(&mut net, 1);
    chain(&mut net, 2..=100, 50, &[]);
    net.start(7);
    net.run(20_000);
    assert_ne!(net.request(7, 1), "404", "it denies a confirmed block");
}

fn keys(nodes: std::ops::Range<usize>) -> Vec<rhizome_mesh::PublicKey> {
    nodes.map(|node| identity(node).key()).collect()
}

/// The producers list nodes 2 to 6, and confirm a block while the other eight are cut off. Then the roster changes.
fn an_island_reloads(change: impl FnOnce(&mut Vec<Member>)) -> Net {
    let mut all = members(15, 2);
    all[..2].iter_mut().for_each(|producer| producer.witnesses = keys(2..7));
    let mut net = Net::new(15, roster(all.clone(), TURNS));
    net.start_all();
    cut_off(&mut net, 7..15);
    confirm(&mut net, 1);
    net.stop(6);
    change(&mut all);
    net.reload(&roster(all, TURNS));
    net.run(6000);
    net
}

#[test]
fn the_jury_stays_the_list_when_one_of_its_witnesses_leaves() {
    let mut net = an_island_reloads(|all| drop(all.remove(6)));
    for node in 7..15 {
        net.stop(node);
        net.start(node);
    }
    net.run(15_000);
    assert_eq!([3, 9].map(|node| net.is_ready(node)), [true, false]);
}

#[test]
fn a_node_hears_the_old_jury_once_more_before_it_goes_by_another() {
    let mut net = an_island_reloads(|all| all[0].witnesses = keys(2..8));
    assert!(!net.is_ready(9));
    net.nodes[1].side = 1;
    net.run(20_000);
    chain(&mut net, [4], 6000, &[]);
    assert_eq!(net.undelivered(9, [4]), 0);
    assert_eq!(net.request(9, 3), "not_ready", "a new block ends the wait");
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    net.run(40_000);
    assert_eq!([1, 2].map(|height| net.request(9, height)), ["200", "404"]);
}

#[test]
fn a_node_with_an_old_roster_needs_a_majority_of_the_new_one() {
    let all = members(10, 1);
    let mut net = Net::new(10, roster(all.clone(), TURNS));
    net.nodes[3].config.roster = roster(all[..4].to_vec(), TURNS).into();
    net.start_all();
    cut_off(&mut net, 1..4);
    confirm(&mut net, 1);
    assert_eq!(net.request(3, 1), "not_ready");
}

#[test]
fn a_roster_that_lacks_one_new_member_keeps_nobody_unready() {
    for count in [3, 4, 5, 8, 70] {
        let all = members(count, 1);
        let mut net = Net::new(count, roster(all[..count - 1].to_vec(), TURNS));
        (0..count - 1).for_each(|node| net.start(node));
        net.run(15_000);
        let (new, now) = (roster(all, TURNS), net.now);
        (1..count - 1).for_each(|node| _ = net.mesh(node).set_roster(now, &new).unwrap());
        net.run(8000);
        assert_eq!(net.request(0, 1), "404", "of {count}");
    }
}

#[test]
fn a_node_that_has_cancelled_one_producers_block_does_not_deny_anothers() {
    for (cancels_both, answer) in [(true, "not_ready"), (false, "200")] {
        let mut net = Net::new(8, roster(members(8, 2), Schedule::Any));
        net.start_all();
        cut_off(&mut net, [1, 7]);
        let (now, rival) = (net.now, bytes(1, 1000, 1));
        net.mesh(7).cancel(now, BlockName { height: Height(1), hash: <Hollow>::hash(&rival) });
        assert_eq!(net.publish(1, 1, rival), Ok(()));
        net.run(500);
        net.stop(1);
        confirm(&mut net, 1);
        if cancels_both {
            let (now, confirmed) = (net.now, net.dud(0, 1, 0).name());
            net.mesh(7).cancel(now, confirmed);
        }
        net.nodes[7].side = 0;
        for wait in [0, 15_000] {
            net.run(wait);
            assert_eq!(net.request(7, 1), answer, "after {wait} ms");
        }
    }
}

#[test]
fn nor_does_one_that_has_cancelled_a_block_which_the_sole_producer_has_forgotten() {
    for (cancels_both, answer) in [(true, "not_ready"), (false, "200")] {
        let mut net = Net::new(8, roster(members(8, 1), Schedule::Any));
        net.start_all();
        cut_off(&mut net, [0, 7]);
        let (now, forgotten) = (net.now, bytes(1, 1000, 1));
        net.mesh(7).cancel(now, BlockName { height: Height(1), hash: <Hollow>::hash(&forgotten) });
        assert_eq!(net.publish(0, 1, forgotten), Ok(()));
        net.run(500);
        net.wipe(0);
        net.nodes[0].side = 0;
        net.start(0);
        net.run(15_000);
        assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
        net.run(10);
        assert!(net.confirm(0, 1).is_safe());
        // The answers to a poll may come before the second header does.
        for node in &mut net.nodes[..7] {
            node.filter = Some(Box::new(|frame| !matches!(frame, Frame::Header { .. })));
        }
        if cancels_both {
            let (now, confirmed) = (net.now, net.dud(0, 1, 0).name());
            net.mesh(7).cancel(now, confirmed);
        }
        net.nodes[7].side = 0;
        assert!(net.run_until(15_000, |net| net.is_ready(7)));
        assert_eq!(net.request(7, 1), answer);
    }
}

#[test]
fn a_node_is_not_ready_without_the_block_that_a_restart_of_all_has_left_beyond_the_horizon() {
    let waited = (1..=8).filter(|&seed| waits_for_a_block_beyond_the_horizon(seed, true)).count();
    assert!(waited > 0, "node 7 always got the block at once, so nothing was tested");
}

#[test]
fn it_gets_that_block_without_a_position() {
    assert!(!(1..=8).any(|seed| waits_for_a_block_beyond_the_horizon(seed, false)));
}

/// Whether node 7 went without block 41 until the hosts gave their position. It may get the block sooner.
fn waits_for_a_block_beyond_the_horizon(seed: u64, loses_requests: bool) -> bool {
    let mut net =
        Net::new(8, roster(members(8, 3), Schedule::Turns { length: 20 })).with_seed(seed);
    net.start_all();
    net.tell(0..8, 0);
    chain(&mut net, 1..=20, 100, &range(0..8));
    [1, 7].into_iter().for_each(|node| net.stop(node));
    net.tell([0, 2, 3, 4, 5, 6], 40);
    confirm(&mut net, 41);
    net.run(5000);
    (0..8).for_each(|node| net.stop(node));
    (0..8).for_each(|node| net.start(node));
    net.tell(0..8, 0);
    if loses_requests {
        net.nodes[7].filter =
            Some(Box::new(|frame| !matches!(frame, Frame::HeaderRequest(_) | Frame::Query(_))));
    }
    let is_wrong = |net: &Net| net.is_ready(7) && net.get(7, 41) != "200";
    assert!(!net.run_until(20_000, is_wrong));
    chain(&mut net, [21], 100, &[]);
    assert!(!net.run_until(10_000, is_wrong), "a late block hides the newest");
    let has_waited = net.get(7, 41) != "200";
    net.nodes[7].filter = None;
    net.tell(0..7, 40);
    assert!(net.run_until(30_000, |net| net.is_ready(7)));
    assert_eq!(net.get(7, 41), "200");
    has_waited
}

/// A 201 of 0.2.0 meant three disks.
#[test]
fn a_majority_denies_no_block_that_only_three_disks_have() {
    let mut net = running(8);
    (3..8).for_each(|node| net.stop(node));
    chain(&mut net, [1], 1000, &[]);
    assert_eq!(net.undelivered(2, [1]), 0);
    (0..3).for_each(|node| net.stop(node));
    for node in &mut net.nodes {
        (node.disk.epoch, node.disk.origin) = (Default::default(), Origin::BeforeEpochs);
    }
    (3..8).for_each(|node| net.start(node));
    net.run(30_000);
    (3..8).for_each(|node| {
        assert_ne!(net.request(node, 1), "404", "it denies a block that 0.2.0 confirmed")
    });

    // Six of eight are a quorum, and may still lack the block if one of its three disks is lost.
    net.wipe(0);
    net.start(0);
    net.run(30_000);
    assert_eq!([0, 3].map(|node| net.request(node, 1)), ["not_ready"; 2]);
    net.start(1);
    assert!(net.run_until(30_000, |net| net.is_ready(3)));
    assert_eq!([1, 2].map(|height| net.request(3, height)), ["200", "404"]);
}

#[test]
fn a_node_that_starts_on_an_island_after_the_lists_have_changed_denies_nothing() {
    let mut net = an_island_reloads(|all| all[0].witnesses = keys(2..8));
    (7..15).for_each(|node| net.stop(node));
    (7..15).for_each(|node| net.start(node));
    net.run(5000);
    net.nodes[1].side = 1;
    net.wipe(1);
    net.start(1);
    net.run(30_000);
    assert_ne!(net.request(9, 1), "404", "it denies a confirmed block");
}

#[test]
fn nodes_stay_ready_and_confirm_while_their_rosters_differ_in_having_a_list() {
    let mut all = members(12, 1);
    let mut net = Net::new(12, roster(all.clone(), TURNS));
    net.start_all();
    all[0].witnesses = keys(8..12);
    let (new, now) = (roster(all, TURNS), net.now);
    (0..6).for_each(|node| _ = net.mesh(node).set_roster(now, &new).unwrap());
    net.run(8000);
    assert!((0..12).all(|node| net.is_ready(node)));
    confirm(&mut net, 1);
}

#[test]
fn a_producer_that_reloads_last_can_spare_as_many_as_either_roster_allows() {
    let all = members(6, 1);
    let mut net = Net::new(6, roster(all[..5].to_vec(), TURNS));
    (0..5).for_each(|node| net.start(node));
    net.run(15_000);
    let (new, now) = (roster(all, TURNS), net.now);
    (1..4).for_each(|node| _ = net.mesh(node).set_roster(now, &new).unwrap());
    net.stop(4);
    net.run(8000);
    confirm(&mut net, 1);
}

/// Node 0 produces. It lists these witnesses.
fn listing(witnesses: &[usize]) -> rhizome_mesh::Roster {
    let mut all = members(9, 1);
    all[0].witnesses = witnesses.iter().map(|&node| identity(node).key()).collect();
    roster(all, TURNS)
}

/// What node 8 answers, so long after it was cut off with nodes 1 to 3, if it alone has missed a change of the list.
fn by_an_old_list(old: &[usize], new: &[usize], after_ms: u64) -> &'static str {
    let mut net = Net::new(9, listing(old));
    net.start_all();
    cut_off(&mut net, [8]);
    let now = net.now;
    (0..8).for_each(|node| assert!(net.mesh(node).set_roster(now, &listing(new)).is_ok()));
    net.run(3000);
    cut_off(&mut net, [1, 2, 3]);
    confirm(&mut net, 1);
    net.run(after_ms);
    net.request(8, 1)
}

#[test]
fn witnesses_that_have_been_replaced_do_not_vote_by_an_old_list() {
    for after_ms in [0, 6000] {
        assert_eq!(by_an_old_list(&[1, 2, 3, 4, 5], &[3, 4, 5, 6, 7], after_ms), "not_ready");
    }
}

#[test]
fn a_node_that_has_missed_the_growth_of_a_list_denies_nothing() {
    for after_ms in [0, 6000] {
        let answer = by_an_old_list(&[1, 2, 4], &[0, 1, 2, 4, 5, 6, 7], after_ms);
        assert_ne!(answer, "404", "it denies a confirmed block");
    }
}

/// What node 8 answers for a block that was confirmed while it was on an island, after all have reloaded these lists.
fn after_changes(lists: &[&[usize]], island: &[usize]) -> &'static str {
    let mut net = Net::new(9, listing(lists[0]));
    net.start_all();
    cut_off(&mut net, island.iter().copied());
    confirm(&mut net, 1);
    for list in &lists[1..] {
        net.reload(&listing(list));
        net.run(7000);
    }
    net.request(8, 1)
}

#[test]
fn one_change_of_a_short_list_lets_no_island_deny_a_block() {
    assert_eq!(after_changes(&[&[1, 2, 3], &[1, 2, 4]], &[1, 4, 8]), "not_ready");
    assert_eq!(after_changes(&[&[1], &[2]], &[2, 5, 6, 7, 8]), "not_ready");
}

#[test]
fn nor_does_the_deletion_of_most_of_a_list() {
    let mut net = Net::new(9, listing(&[1, 2, 3]));
    net.start_all();
    cut_off(&mut net, [1, 4, 8]);
    confirm(&mut net, 1);
    let mut all = members(9, 1);
    all[0].witnesses = [keys(1..2), keys(4..6)].concat();
    all.drain(2..4);
    (2..4).for_each(|node| net.stop(node));
    net.reload(&roster(all, TURNS));
    net.run(7000);
    assert_eq!(net.request(8, 1), "not_ready");
}

#[test]
fn nor_do_two_changes_of_a_longer_one() {
    let lists: [&[usize]; 3] = [&[1, 2, 3, 4], &[1, 2, 3, 5], &[1, 2, 5, 6]];
    assert_eq!(after_changes(&lists, &[1, 5, 6, 8]), "not_ready");
}

#[test]
fn nodes_are_ready_again_once_one_of_two_dead_witnesses_of_four_has_been_replaced() {
    let mut net = Net::new(9, listing(&[1, 2, 3, 4]));
    net.start_all();
    [3, 4].into_iter().for_each(|node| net.stop(node));
    net.run(8000);
    net.reload(&listing(&[1, 2, 3, 5]));
    assert!(!net.run_until(15_000, |net| net.is_ready(8)), "the two may only be cut off");
    net.reload(&refounded(listing(&[1, 2, 3, 5]), 0));
    assert!(net.run_until(3000, |net| net.is_ready(8)));
}

#[test]
fn a_node_that_has_missed_the_first_list_denies_nothing() {
    let mut net = Net::new(9, listing(&[1, 2, 3]));
    net.nodes[8].config.roster = listing(&[]).into();
    net.start_all();
    cut_off(&mut net, 4..9);
    confirm(&mut net, 1);
    assert_eq!(net.request(8, 1), "not_ready");
}

#[test]
fn most_of_an_old_list_deny_nothing_beside_one_that_has_the_new() {
    let listing = |witnesses| {
        let mut all = members(11, 1);
        all[0].witnesses = keys(witnesses);
        roster(all, TURNS)
    };
    let mut net = Net::new(11, listing(1..11));
    (1..3).for_each(|node| net.nodes[node].config.roster = listing(1..4).into());
    net.start_all();
    cut_off(&mut net, 1..4);
    confirm(&mut net, 1);
    net.run(6000);
    assert_ne!(net.request(1, 1), "404", "it denies a confirmed block");
}

/// Old and new lists, of which each pair is reloaded one node at a time.
const CHANGES: [(&[usize], &[usize]); 6] = [
    (&[1, 2], &[1, 8]),
    (&[1, 2, 3], &[1, 2, 4]),
    (&[1, 2, 3], &[1, 2, 3, 4]),
    (&[1, 2, 3, 4], &[2, 3, 4]),
    (&[], &[5, 6, 7]),
    (&[5, 6, 7], &[]),
];

#[test]
fn nodes_are_ready_deny_and_confirm_at_every_step_of_a_rolling_change_of_lists() {
    for (old, new) in CHANGES {
        for order in [[0, 1, 2, 3, 4, 5, 6, 7, 8], [8, 6, 4, 2, 7, 5, 3, 1, 0]] {
            let mut net = Net::new(9, listing(old));
            net.start_all();
            for (height, node) in (1..).zip(order) {
                let now = net.now;
                net.mesh(node).set_roster(now, &listing(new)).unwrap();
                net.run(600);
                let step = format!("from {old:?} to {new:?}, after node {node}");
                assert!(!net.run_until(6000, |net| (0..9).any(|n| !net.is_ready(n))), "{step}");
                confirm(&mut net, height);
                assert_eq!([1, 8].map(|node| net.request(node, 99)), ["404"; 2], "{step}");
            }
        }
    }
}

#[test]
fn nodes_that_all_start_half_way_through_a_change_of_lists_become_ready() {
    for (old, new) in CHANGES {
        let mut net = Net::new(9, listing(old));
        net.start_all();
        (0..9).for_each(|node| net.stop(node));
        (0..9).step_by(2).for_each(|node| net.nodes[node].config.roster = listing(new).into());
        net.start_all();
        assert!((0..9).all(|node| net.is_ready(node)), "from {old:?} to {new:?}");
    }
}

#[test]
fn nodes_stay_ready_while_only_some_have_replaced_a_witness() {
    let mut net = Net::new(9, listing(&[1, 2]));
    net.start_all();
    let (new, now) = (listing(&[1, 8]), net.now);
    (0..4).for_each(|node| _ = net.mesh(node).set_roster(now, &new).unwrap());
    net.run(8000);
    assert!((0..9).all(|node| net.is_ready(node)));
}

#[test]
fn nodes_are_ready_after_listed_witnesses_have_been_replaced_and_deleted() {
    for (deleted, new) in [(2..3, 3..4), (1..3, 3..5)] {
        let mut all = members(9, 1);
        let mut net = Net::new(9, listing(&[1, 2]));
        net.start_all();
        all[0].witnesses = [keys(1..deleted.start), keys(new)].concat();
        net.reload(&roster(all.clone(), TURNS));
        net.run(2000);
        deleted.clone().for_each(|node| net.stop(node));
        all.drain(deleted);
        net.reload(&roster(all, TURNS));
        net.run(8000);
        assert!(net.is_ready(7));
    }
}

#[test]
fn a_member_that_becomes_a_follower_does_not_take_its_pins_last_vote_for_its_word() {
    let mut net = Net::new(8, roster(members(8, 1), Schedule::Any));
    link(&mut net, 6, 7);
    net.start_all();
    cut_off(&mut net, [6, 7]);
    confirm(&mut net, 1);
    net.run(12_000);
    let (without, now) = (roster(members(7, 1), Schedule::Any), net.now);
    (6..8).for_each(|node| _ = net.mesh(node).set_roster(now, &without).unwrap());
    assert!(!net.run_until(8000, |net| net.is_ready(7)));
}

/// Member 2 is the only public one, and all pin it. Each producer lists these witnesses, and pins them too.
fn around_a_hub(mut all: Vec<Member>, lists: &[std::ops::Range<usize>]) -> Net {
    let hidden = || (0..11).filter(|&node| node != 2);
    hidden().for_each(|node| all[node].address = MemberAddress::default());
    all.iter_mut().zip(lists).for_each(|(producer, list)| producer.witnesses = keys(list.clone()));
    let mut net = Net::new(11, roster(all, TURNS));
    let hidden_pin = |node| Pin::of(&identity(node), MemberAddress::default());
    net.nodes[2].config.pins = hidden().map(hidden_pin).collect();
    hidden().for_each(|node| net.nodes[node].config.pins = vec![pin(2)]);
    for (producer, list) in lists.iter().enumerate() {
        list.clone().filter(|&node| node != 2).for_each(|node| link(&mut net, producer, node));
    }
    net.start_all();
    net
}

/// What the hub and a member say of a block that was confirmed without these, once the hub has joined them empty.
fn after_the_hubs_loss(net: &mut Net, away: &[usize], height: u64) -> [&'static str; 2] {
    cut_off(net, away.iter().copied());
    confirm(net, height);
    net.wipe(2);
    cut_off(net, [2]);
    net.start(2);
    net.run(15_000);
    [2, away[0]].map(|node| net.request(node, height))
}

#[test]
fn the_only_public_member_polls_the_listed_witnesses_after_it_has_lost_its_disk() {
    let mut net = around_a_hub(members(11, 1), std::slice::from_ref(&(1..5)));
    assert_eq!(after_the_hubs_loss(&mut net, &[5, 6, 7, 8, 9, 10], 1), ["not_ready"; 2]);
}

#[test]
fn without_such_a_list_it_waits_for_the_producer() {
    for list in [0..0, 2..4, 3..6] {
        let mut net = around_a_hub(members(11, 1), std::slice::from_ref(&list));
        assert_eq!(after_the_hubs_loss(&mut net, &[1, 6, 7, 8, 9, 10], 1), ["not_ready"; 2]);
        assert!(!net.is_ready(2) && !net.is_ready(1), "{list:?}");
        net.nodes.iter_mut().for_each(|node| node.side = 0);
        assert!(net.run_until(30_000, |net| (0..11).all(|node| net.is_ready(node))), "{list:?}");
        assert_eq!(net.request(1, 1), "200");
    }
}

#[test]
fn but_not_those_of_one_term_among_several() {
    let mut all = members(11, 2);
    (all[0].last_height, all[1].first_height) = (Some(1), Some(2));
    let mut net = around_a_hub(all, &[3..7, 7..11]);
    net.tell(0..11, 1);
    assert_eq!(after_the_hubs_loss(&mut net, &[3, 4, 5], 2), ["not_ready"; 2]);
}

#[test]
fn one_hidden_witness_changes_the_jury_by_one() {
    let [old, new] = [4, 11].map(|last| {
        let mut all = members(12, 1);
        all[0].witnesses = [keys(1..4), keys(last..last + 1)].concat();
        all[11].address = MemberAddress::default();
        roster(all, TURNS)
    });
    let mut net = Net::new(12, old);
    net.nodes[11].config.pins.push(pin(10));
    net.nodes[10].config.pins.push(Pin::of(&identity(11), MemberAddress::default()));
    net.start_all();
    let now = net.now;
    (5..12).for_each(|node| _ = net.mesh(node).set_roster(now, &new).unwrap());
    net.run(5000);
    cut_off(&mut net, 5..12);
    confirm(&mut net, 1);
    net.run(7000);
    assert_ne!(net.request(9, 1), "404", "it denies a confirmed block");
}

/// Most of the first key's witnesses are cut off with it once it has signed so many blocks. The next key, which
/// lists none, then signs height 11.
fn island_before_a_term_with_another_jury(blocks: u64) -> Net {
    let mut all = members(18, 2);
    (all[0].witnesses, all[0].last_height, all[1].first_height) = (keys(2..6), Some(10), Some(11));
    let mut net = Net::new(18, roster(all, TURNS));
    net.start_all();
    chain(&mut net, 1..=blocks, 100, &[]);
    net.run(1000);
    cut_off(&mut net, [0, 2, 3, 4]);
    net.tell([1].into_iter().chain(5..18), 10);
    net.run(8000);
    chain(&mut net, [11], 8000, &[]);
    net
}

#[test]
fn a_later_term_confirms_nothing_while_the_witnesses_in_office_are_cut_off() {
    let mut net = island_before_a_term_with_another_jury(5);
    assert!(!net.confirm(1, 11).is_safe(), "the island is ready without it");
    assert_eq!(net.request(3, 6), "404");
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    net.run(20_000);
    assert!(net.confirm(1, 11).is_safe());
}

#[test]
fn an_island_denies_no_height_of_a_later_term_that_has_another_jury() {
    let mut net = island_before_a_term_with_another_jury(10);
    assert!(net.confirm(1, 11).is_safe());
    assert_eq!(net.request(3, 11), "not_ready");
}

#[test]
fn nor_is_it_ready_once_that_term_has_begun() {
    let mut net = island_before_a_term_with_another_jury(10);
    assert!(net.confirm(1, 11).is_safe());
    assert!(!net.is_ready(3), "it lacks a confirmed block");
}

/// Node 1 is the only public member of four.
fn with_one_public(retain_blocks: usize) -> Net {
    with_one_public_and_windows(&[retain_blocks; 4])
}

fn with_one_public_and_windows(windows: &[usize]) -> Net {
    let mut all = members(windows.len(), 1);
    let hidden = (0..windows.len()).filter(|&node| node != 1);
    hidden.clone().for_each(|node| all[node].address = MemberAddress::default());
    let mut net = Net::new(windows.len(), roster(all, TURNS));
    for node in hidden {
        net.nodes[1].config.pins.push(Pin::of(&identity(node), MemberAddress::default()));
        net.nodes[node].config.pins.push(pin(1));
    }
    net.nodes.iter_mut().zip(windows).for_each(|(node, &kept)| node.config.retain_blocks = kept);
    net.start_all();
    net
}

#[test]
fn the_only_public_member_is_ready_again_after_most_of_its_pins_have_restarted() {
    let mut net = with_one_public(128);
    confirm(&mut net, 1);
    let are_ready = |net: &Net| (0..4).all(|node| net.is_ready(node));
    assert!(net.run_until(5000, are_ready));
    (2..4).for_each(|node| net.stop(node));
    net.run(8000);
    (2..4).for_each(|node| net.start(node));
    net.run(60_000);
    assert_eq!(net.neighbours(1), [0, 2, 3]);
    assert!(are_ready(&net), "they wait for each other");
}

#[test]
fn a_member_without_an_epoch_counts_the_older_blocks_that_it_has_yet_to_copy() {
    copy_without_an_epoch(1..=400);
    copy_without_an_epoch((1..=799).step_by(2));
}

fn copy_without_an_epoch(heights: impl Iterator<Item = u64> + Clone) {
    let mut net = with_one_public(1000);
    crate::custody::confirm_all(&mut net, heights.clone());
    for node in [1, 2] {
        net.wipe(node);
        net.start(node);
        let lacked =
            |net: &Net| net.nodes[node].mesh.as_ref().expect("a mesh").older_blocks_lacked();
        assert!(net.run_until(60_000, |net| net.is_ready(node) && lacked(net) == 0));
        assert_eq!(net.undelivered(node, heights.clone()), 0, "at node {node}");
    }
}

#[test]
fn so_it_does_if_most_of_its_pins_have_shorter_windows() {
    let mut net = with_one_public_and_windows(&[1000, 1000, 128, 128, 128]);
    crate::custody::confirm_all(&mut net, 1..=600);
    net.run(15_000);
    net.wipe(1);
    net.start(1);
    let lacked = |net: &Net| net.nodes[1].mesh.as_ref().unwrap().older_blocks_lacked();
    assert!(net.run_until(60_000, |net| net.is_ready(1) && lacked(net) == 0));
    assert_eq!(net.undelivered(1, 1..=600), 0);
}
