//! Producers that come and go, as `docs/operating.md` says to do it.

use rhizome_mesh::{Height, Member, Positions, Roster};

use crate::net::{Net, TURNS, bytes, members, pin, roster};
use crate::{chain, range};

/// Runs the nodes of all members but the `absent`, under a roster without those.
fn start_without(all: &[Member], absent: std::ops::Range<usize>) -> Net {
    let mut present = all.to_vec();
    present.drain(absent.clone());
    let mut net = Net::new(all.len(), roster(present, TURNS));
    (0..all.len()).filter(|node| !absent.contains(node)).for_each(|node| net.start(node));
    net.run(15_000);
    net
}

#[test]
fn plain_relays_follow_a_producers_change_of_key() {
    let mut all = members(9, 3);
    let mut net = start_without(&all, 2..3);
    net.tell(0..2, 0);
    chain(&mut net, 1..=20, 100, &[0, 1]);
    (all[1].last_height, all[2].first_height) = (Some(99), Some(100));
    net.reload(&roster(all, TURNS));
    chain(&mut net, 21..=80, 100, &[0, 1]);
    assert_eq!(net.undelivered(8, 1..=80), 0, "before the new node is up");

    net.start(2);
    net.tell([2], 0);
    net.run(15_000);
    chain(&mut net, 81..=99, 100, &[0, 1, 2]);
    net.stop(1);
    chain(&mut net, 100..=160, 100, &[0, 2]);
    assert_eq!(net.undelivered(8, 1..=160), 0);
}

#[test]
fn producers_in_office_lead_their_successors() {
    let mut all = members(12, 8);
    let mut net = start_without(&all, 4..8);
    net.tell(0..4, 0);
    chain(&mut net, 1..=100, 100, &range(0..4));
    all[..4].iter_mut().for_each(|member| member.last_height = Some(120));
    all[4..8].iter_mut().for_each(|member| member.first_height = Some(121));
    net.reload(&roster(all, TURNS));
    (4..8).for_each(|node| net.start(node));
    net.tell(4..8, 0);
    net.run(20_000);
    assert_eq!(net.undelivered(5, 37..=100), 0);

    chain(&mut net, 101..=120, 100, &range(0..8));
    // Their word counts no longer.
    net.tell(0..4, 1 << 40);
    chain(&mut net, 121..=160, 100, &range(4..8));
    net.run(2000);
    assert_eq!(net.undelivered(11, 1..=160), 0);
    assert_eq!(net.mesh(11).status().position, Some(Height(160)));
}

#[test]
fn a_sole_producer_is_trusted_until_a_second_ones_term_begins() {
    let mut all = members(7, 2);
    let mut net = start_without(&all, 1..2);
    chain(&mut net, 1..=40, 100, &[0]);
    all[1].first_height = Some(100);
    net.reload(&roster(all, TURNS));
    chain(&mut net, 41..=99, 100, &[0]);
    assert_eq!(net.undelivered(6, 1..=99), 0);

    net.start(1);
    net.tell([1], 0);
    net.run(15_000);
    let far = ((1 << 40)..(1 << 40) + 400).filter(|&height| net.owner(height) == 0);
    for height in far.collect::<Vec<_>>() {
        net.show(0, 6, &net.dud(0, height, 0));
        net.run(2);
    }
    chain(&mut net, 100..=160, 100, &[0, 1]);
    assert_eq!(net.undelivered(6, 1..=160), 0);
}

#[test]
fn the_producer_that_stays_is_trusted_once_the_other_has_retired_and_no_sooner() {
    let mut all = members(7, 2);
    all[1].last_height = Some(60);
    let mut net = start_without(&all, 0..0);
    net.tell(0..3, 0);
    chain(&mut net, 1..=20, 100, &range(0..3));
    for height in 1000..1200 {
        net.show(0, 6, &net.dud(0, height, 0));
        net.run(2);
    }
    net.run(5000);
    assert_eq!(net.mesh(6).status().newest_known, Some(Height(20)));

    net.wipe(6);
    net.start(6);
    chain(&mut net, 21..=60, 100, &range(0..3));
    net.stop(1);
    chain(&mut net, 61..=120, 100, &[0, 2]);
    assert_eq!(net.undelivered(6, 1..=120), 0);
}

/// Three producers with terms that follow each other, and three plain relays.
fn three_terms() -> Net {
    let mut all = members(6, 3);
    all[0].last_height = Some(59);
    (all[1].first_height, all[1].last_height) = (Some(60), Some(99));
    all[2].first_height = Some(100);
    let mut net = start_without(&all, 0..0);
    net.tell(0..3, 0);
    net
}

#[test]
fn a_producer_whose_term_is_far_off_erases_no_plain_relay() {
    let mut net = three_terms();
    chain(&mut net, 1..=20, 100, &range(0..3));
    for height in 100..300 {
        net.show(2, 5, &net.dud(2, height, 0));
        net.run(2);
    }
    net.run(5000);
    assert_eq!(net.get(5, 1), "200");
}

#[test]
fn plain_relays_follow_one_term_after_another_and_remember_where_they_were() {
    let mut net = three_terms();
    net.nodes[5].config.retain_blocks = 8;
    net.stop(5);
    net.start(5);
    net.run(5000);
    chain(&mut net, 1..=130, 100, &range(0..3));
    net.run(3000);
    (0..2).chain([5]).for_each(|node| net.stop(node));
    net.start(5);
    net.run(5000);
    net.start(0);
    net.start(1);
    net.run(5000);
    chain(&mut net, 131..=160, 100, &range(0..3));
    net.run(3000);
    assert_eq!([4, 5].map(|node| net.undelivered(node, 1..=160)), [0, 0]);
}

#[test]
fn one_producer_of_four_erases_nothing_with_its_old_key_and_its_new_one() {
    let mut all = members(7, 5);
    (all[3].last_height, all[4].first_height) = (Some(9999), Some(10_000));
    let mut net = start_without(&all, 0..0);
    net.tell(0..7, 0);
    chain(&mut net, 1..=120, 100, &range(0..7));
    net.tell(0..7, 1 << 40);
    for (key, heights) in [(3, 1000..5000), (4, 20_000..24_000)] {
        let own = heights.filter(|&height| net.owner(height) == key).take(100);
        for height in own.collect::<Vec<_>>() {
            net.show(key, 6, &net.dud(key, height, 0));
            net.run(2);
        }
    }
    net.run(10_000);
    assert_eq!(net.get(6, 1), "200", "confirmed blocks were erased");
}

/// Node 0 alone produces, then node 1 alone, and then node 0 again. Node 7 misses the second term.
fn fail_over_and_back(is_restarted: bool) -> Net {
    let mut net = start_without(&members(8, 2), 1..2);
    let first = Roster::clone(&net.nodes[0].config.roster);
    chain(&mut net, 1..=10, 100, &[]);
    net.stop(7);
    if is_restarted {
        net.stop(0);
    } else {
        net.nodes[0].side = 1;
    }
    let mut standby = members(8, 2);
    standby[0] = members(8, 0).remove(0);
    net.reload(&roster(standby, TURNS));
    net.start(1);
    net.run(15_000);
    chain(&mut net, 11..=20, 100, &[]);
    net.stop(1);
    net.reload(&first);
    net.nodes[0].side = 0;
    [7].into_iter().chain(is_restarted.then_some(0)).for_each(|node| net.start(node));
    net.run(15_000);
    chain(&mut net, 21..=200, 50, &[]);
    net
}

#[test]
fn the_blocks_of_a_standby_that_a_node_has_missed_are_a_gap() {
    for is_restarted in [true, false] {
        let net = fail_over_and_back(is_restarted);
        assert_eq!(net.nodes[7].disk.gaps, [(11, 20)], "restarted: {is_restarted}");
    }
}

#[test]
fn so_is_an_unconfirmed_block_that_a_wiped_producer_has_passed_over() {
    let mut net = start_without(&members(12, 1), 0..0);
    chain(&mut net, 1..=7, 100, &[]);
    [0, 10, 11].into_iter().for_each(|node| net.nodes[node].side = 1);
    chain(&mut net, 8..=8, 500, &[]);
    assert_eq!([5, 11].map(|node| net.undelivered(node, [8])), [1, 0]);
    net.wipe(0);
    net.nodes[0].side = 0;
    net.start(0);
    net.run(15_000);
    chain(&mut net, 9..=200, 50, &[]);
    assert_eq!(net.nodes[5].disk.gaps, [(8, 8)]);
}

#[test]
fn heights_that_a_sole_producer_skips_are_no_gap_although_a_successor_is_announced() {
    let mut all = members(6, 2);
    let mut net = start_without(&all, 1..2);
    chain(&mut net, (1..100).step_by(2), 50, &[]);
    (all[0].last_height, all[1].first_height) = (Some(4999), Some(5000));
    net.reload(&roster(all, TURNS));
    chain(&mut net, (101..600).step_by(2), 50, &[]);
    assert!(net.nodes[5].disk.floor > 200);
    assert_eq!(net.nodes[5].disk.gaps, []);
}

#[test]
fn a_sole_producer_leads_a_host_that_is_behind_its_term_once_the_old_key_has_left() {
    let mut all = members(7, 2);
    all[1].first_height = Some(41);
    let mut net = start_without(&all, 0..1);
    net.stop(6);
    net.tell(1..6, 40);
    chain(&mut net, 41..=140, 50, &range(1..6));
    net.start(6);
    net.tell([6], 10);
    assert!(net.run_until(20_000, |net| net.undelivered(6, 77..=140) == 0));
}

#[test]
fn a_relay_that_meets_an_announced_producer_at_its_start_goes_on() {
    let mut all = members(8, 3);
    all[0].last_height = Some(40);
    all[1].first_height = Some(41);
    let mut net = start_without(&all, 2..3);
    chain(&mut net, 1..=240, 50, &[]);
    net.stop(7);
    (all[1].last_height, all[2].first_height) = (Some(4999), Some(5000));
    net.reload(&roster(all, TURNS));
    net.start(7);
    net.run(10_000);
    chain(&mut net, 241..=260, 50, &[]);
    assert_eq!(net.undelivered(7, 241..=260), 0);
}

/// Node 0 signs height 30 just as it is cut off with node 7. A standby signs 11 to 20, and then node 0 has its place back.
fn fail_over_after_a_skip() -> Net {
    fail_over_to(11..=20)
}

fn fail_over_to(heights: impl Iterator<Item = u64>) -> Net {
    let mut net = start_without(&members(8, 2), 1..2);
    let first = Roster::clone(&net.nodes[0].config.roster);
    chain(&mut net, 1..=10, 100, &[]);
    (net.nodes[0].side, net.nodes[7].side) = (1, 1);
    chain(&mut net, [30], 100, &[]);
    let mut standby = members(8, 2);
    standby[0] = members(8, 0).remove(0);
    let (standby, now) = (roster(standby, TURNS), net.now);
    (2..7).for_each(|node| _ = net.mesh(node).set_roster(now, &standby).expect("the same network"));
    net.nodes[1].config.roster = standby.into();
    net.start(1);
    net.run(15_000);
    for height in heights {
        assert_eq!(net.publish(1, height, bytes(height, 1000, 0)), Ok(()));
        net.run(100);
    }
    net.stop(1);
    net.reload(&first);
    (net.nodes[0].side, net.nodes[7].side) = (0, 0);
    net
}

#[test]
fn a_node_that_returns_after_a_standbys_blocks_were_pruned_reports_them() {
    let mut net = fail_over_after_a_skip();
    net.stop(7);
    net.run(30_000);
    chain(&mut net, 31..=200, 50, &[]);
    net.run(3000);
    net.start(7);
    net.run(20_000);
    assert!(net.nodes[7].disk.floor > 30);
    assert!(net.nodes[7].disk.is_gap(15), "the gap is silent");
}

#[test]
fn a_header_that_was_signed_as_a_standby_took_over_hides_none_of_its_blocks() {
    let mut net = fail_over_after_a_skip();
    net.run(30_000);
    assert_eq!([15, 25].map(|height| net.request(7, height)), ["not_ready", "404"]);
    chain(&mut net, 31..=200, 50, &[]);
    net.run(3000);
    assert_eq!(net.nodes[7].disk.gaps, [(11, 20)]);
}

/// The members have pruned the skip, so only their proofs, or one from before the node went down, show what had no block.
#[test]
fn a_node_that_returns_denies_only_the_proven_part_of_a_skip() {
    for (stays_for, are_lost, unused) in
        [(0, true, "forgotten"), (30_000, true, "404"), (0, false, "404")]
    {
        let mut net = fail_over_after_a_skip();
        net.run(stays_for);
        net.stop(7);
        net.run(30_000);
        chain(&mut net, 31..=200, 50, &[]);
        net.run(3000);
        for node in [0, 2, 3, 4, 5, 6] {
            net.stop(node);
            if are_lost {
                net.nodes[node].disk.skips.clear();
            }
            net.start(node);
        }
        net.nodes[7].config.retain_blocks = 1000;
        net.start(7);
        net.run(20_000);
        assert!(net.is_ready(7));
        assert_eq!([15, 25].map(|height| net.request(7, height)), ["forgotten", unused]);
    }
}

#[test]
fn a_node_that_cannot_ask_believes_only_the_exclusions_that_it_has_checked() {
    assert_eq!(skip_on_an_island(8), (0, vec![(10, 29)]));
    assert_eq!(skip_on_an_island(256), (6, vec![]));
}

/// Gives how many of the others, who keep so many blocks, deliver the skip's block after the heal, and node 7's gaps.
fn skip_on_an_island(retain_blocks: usize) -> (usize, Vec<(u64, u64)>) {
    let mut net = Net::new(8, roster(members(8, 1), TURNS));
    (1..7).for_each(|node| net.nodes[node].config.retain_blocks = retain_blocks);
    // With copies, a producer signs no more than a window while it is cut off.
    net.nodes[0].config.publish_copies = 0;
    net.start_all();
    chain(&mut net, (1..=9).step_by(2), 100, &[]);
    net.run(5000);
    (net.nodes[0].side, net.nodes[7].side) = (1, 1);
    chain(&mut net, [30], 100, &[]);
    net.run(6000);
    chain(&mut net, 31..=200, 50, &[]);
    net.run(10_000);
    assert_eq!((net.nodes[7].disk.floor, net.nodes[7].disk.gaps.len()), (9, 0));
    assert_eq!(net.undelivered(7, 30..=200), 0);
    for height in [10, 29] {
        assert_eq!(net.request(7, height), "not_ready", "the unchecked skip is believed");
    }
    (net.nodes[0].side, net.nodes[7].side) = (0, 0);
    assert!(net.run_until(70_000, |net| net.nodes[7].disk.floor > 30));
    assert!(net.run_until(10_000, |net| net.nodes[7].disk.blocks.len() <= 160));
    (
        (1..7).filter(|&node| net.undelivered(node, [30]) == 0).count(),
        net.nodes[7].disk.gaps.clone(),
    )
}

#[test]
fn a_node_that_returns_to_a_sparse_chain_reports_none_of_the_heights_that_it_saw_skipped() {
    let mut net = start_without(&members(8, 1), 0..0);
    chain(&mut net, (1..200).step_by(2), 50, &[]);
    net.stop(7);
    chain(&mut net, (201..400).step_by(2), 50, &[]);
    net.start(7);
    net.run(20_000);
    assert!(net.nodes[7].disk.floor > 100);
    assert_eq!(net.nodes[7].disk.gaps, []);
}

#[test]
fn a_sole_producer_with_an_old_roster_reports_the_blocks_of_the_new_one() {
    let mut all = members(8, 2);
    all[1].first_height = Some(11);
    let mut net = Net::new(8, roster(all, TURNS).with_positions(Positions::Trusted));
    net.nodes[0].config.roster = roster(members(8, 1), TURNS).into();
    net.start_all();
    chain(&mut net, 1..=20, 300, &[]);
    chain(&mut net, 21..=400, 30, &[]);
    net.run(3000);
    assert!(net.nodes[0].disk.floor > 20);
    assert!([12, 14].iter().all(|&height| net.nodes[0].disk.is_gap(height)), "the gap is silent");
}

/// Node 0 signs height 14 just as it is cut off with node 7, and loses its disk. It then signs these heights while
/// node 7 is down.
fn forget_a_skip_and_sign(heights: impl Iterator<Item = u64>) -> Net {
    let mut net = start_without(&members(8, 1), 0..0);
    chain(&mut net, 1..=10, 100, &[]);
    (net.nodes[0].side, net.nodes[7].side) = (1, 1);
    chain(&mut net, [14], 500, &[]);
    net.wipe(0);
    net.stop(7);
    (net.nodes[0].side, net.nodes[7].side) = (0, 0);
    net.start(0);
    net.run(15_000);
    chain(&mut net, heights, 50, &[]);
    net.run(3000);
    net
}

fn assert_returns_with_a_gap(mut net: Net) {
    net.start(7);
    net.run(20_000);
    assert!(net.nodes[7].disk.floor > 14);
    assert!(net.nodes[7].disk.is_gap(12), "the gap is silent");
}

#[test]
fn a_header_that_its_producer_has_forgotten_hides_no_confirmed_block() {
    assert_returns_with_a_gap(forget_a_skip_and_sign((11..=13).chain(15..=250)));
}

#[test]
fn members_remember_the_blocks_under_a_forgotten_header_across_their_restarts() {
    for skipped in [0, 14] {
        let mut net = forget_a_skip_and_sign((11..=250).filter(|&height| height != skipped));
        (0..7).for_each(|node| net.stop(node));
        (0..7).for_each(|node| net.start(node));
        net.nodes[7].config.retain_blocks = 1000;
        net.start(7);
        net.run(20_000);
        assert!(net.is_ready(7));
        assert_eq!(net.request(7, 12), "forgotten");
        net.stop(7);
        net.nodes[7].config.retain_blocks = 128;
        assert_returns_with_a_gap(net);
    }
}

#[test]
fn a_forgotten_header_hides_no_confirmed_block_of_a_sparse_chain() {
    assert_returns_with_a_gap(forget_a_skip_and_sign([12].into_iter().chain(15..=250)));
}

#[test]
fn members_that_restart_just_after_a_skip_remember_no_block_there() {
    let mut net = start_without(&members(8, 1), 0..0);
    chain(&mut net, (1..=20).chain(30..=100), 50, &[]);
    net.stop(7);
    chain(&mut net, 101..=157, 50, &[]);
    net.run(5000);
    assert_eq!(net.nodes[1].disk.floor, 29);
    (0..7).for_each(|node| net.stop(node));
    (0..8).for_each(|node| net.start(node));
    net.run(20_000);
    assert!(net.nodes[7].disk.floor >= 29);
    assert_eq!(net.nodes[7].disk.gaps, []);
}

/// Node 0 goes on alone at its own turns, and the hosts of these nodes name every height.
pub fn without_the_second(net: &mut Net, heights: std::ops::RangeInclusive<u64>, told: &[usize]) {
    for height in heights {
        if net.owner(height) == 0 {
            net.produce(height);
        }
        net.run(30);
        net.tell(told.iter().copied(), height);
    }
}

#[test]
fn one_of_two_producers_catches_up_although_only_the_other_names_the_heights() {
    let mut net = start_without(&members(8, 2), 0..0);
    net.tell(0..8, 0);
    chain(&mut net, 1..=20, 100, &range(0..8));
    net.stop(1);
    without_the_second(&mut net, 21..=421, &[0, 2, 3, 4, 5, 6, 7]);
    net.start(1);
    net.tell([1], 20);
    assert!(net.run_until(60_000, |net| net.is_ready(1)), "it stays behind");
    assert_eq!(net.undelivered(1, (295..=421).step_by(2)), 0);
    assert!(net.run_until(10_000, |net| net.undelivered(1, (167..=421).step_by(2)) == 0));
}

#[test]
fn a_node_crosses_the_last_turns_of_a_producer_that_died_before_it_retired() {
    for has_host in [true, false] {
        let (mut all, told) = (members(8, 2), [0, 2, 3, 4, 5, 6]);
        all[1].last_height = Some(60);
        let mut net = start_without(&all, 0..0);
        net.tell(0..7, 0);
        chain(&mut net, 1..=20, 100, &range(0..7));
        net.run(2000);
        [1, 7].into_iter().for_each(|node| net.stop(node));
        without_the_second(&mut net, 21..=130, &told);
        net.start(7);
        net.tell(has_host.then_some(7), 20);
        assert!(net.run_until(60_000, |net| net.undelivered(7, 61..=130) == 0), "host: {has_host}");
        without_the_second(&mut net, 131..=600, &told);
        net.tell(has_host.then_some(7), 600);
        assert!(
            net.run_until(60_000, |net| net.undelivered(7, 537..=600) == 0),
            "host: {has_host}"
        );
    }
}

#[test]
fn a_standby_with_more_sparse_blocks_than_an_answer_can_list_has_none_denied() {
    let mut net = fail_over_to((11..=13).chain((32..632).step_by(2)));
    net.run(40_000);
    assert!(net.is_ready(7));
    assert_eq!(net.request(7, 12), "forgotten");
}

#[test]
fn empty_nodes_find_the_producer_that_has_stayed_although_it_has_restarted_since() {
    let mut all = members(8, 2);
    all[1].last_height = Some(60);
    let mut net = Net::new(9, roster(all, TURNS));
    net.nodes[8].config.pins.push(pin(6));
    net.nodes[6].config.pins.push(pin(8));
    (0..7).for_each(|node| net.start(node));
    net.run(15_000);
    net.tell(0..2, 0);
    chain(&mut net, 1..=300, 50, &[0, 1]);
    net.run(3000);
    net.stop(0);
    net.start(0);
    net.tell([0], 300);
    net.run(10_000);
    [7, 8].into_iter().for_each(|node| net.start(node));
    net.run(40_000);
    assert_eq!([7, 8].map(|node| net.undelivered(node, 237..=300)), [0, 0]);
}

#[test]
fn a_new_key_does_not_follow_the_leap_that_it_is_to_cure() {
    let mut net = start_without(&members(8, 2), 1..2);
    chain(&mut net, (1..=10).chain([1 << 40]), 100, &[]);
    let mut cured = members(8, 2);
    cured[0] = members(8, 0).remove(0);
    net.reload(&roster(cured, TURNS));
    assert_eq!(net.mesh(2).step_from(Height((1 << 40) + 1)), Height::ZERO);
}

#[test]
fn a_node_that_starts_long_before_the_others_reports_no_skipped_height() {
    let mut net = start_without(&members(8, 1), 0..0);
    chain(&mut net, (1..400).step_by(2), 50, &[]);
    (0..8).for_each(|node| net.stop(node));
    net.start(7);
    net.run(20_000);
    (0..7).for_each(|node| net.start(node));
    net.run(15_000);
    assert_eq!(net.nodes[7].disk.blocks.len(), 128);
    assert_eq!(net.nodes[7].disk.gaps, []);
}

#[test]
fn a_standby_that_signs_nothing_costs_a_node_with_a_long_window_no_denial() {
    let mut net = Net::new(8, roster(members(8, 1), TURNS));
    net.nodes[7].config.retain_blocks = 1000;
    net.start_all();
    chain(&mut net, (1..400).step_by(2), 50, &[]);
    let mut standby = members(8, 2);
    standby[0] = members(8, 0).remove(0);
    for all in [standby, members(8, 1)] {
        net.reload(&roster(all, TURNS));
        net.run(8000);
    }
    assert_eq!(net.request(7, 2), "404");
}

#[test]
fn a_follower_crosses_the_last_turns_of_a_producer_that_died_before_it_retired() {
    follow_past_the_last_turns(|net| net);
}

#[test]
fn so_it_does_although_its_pin_keeps_young_blocks() {
    follow_past_the_last_turns(Net::keeping_young_blocks);
}

fn follow_past_the_last_turns(set_up: fn(Net) -> Net) {
    let mut all = members(7, 2);
    all[1].last_height = Some(60);
    let mut net = set_up(Net::new(8, roster(all, TURNS)));
    net.nodes[7].config.pins.push(pin(6));
    net.nodes[6].config.pins.push(pin(7));
    net.start_all();
    net.tell(0..7, 0);
    chain(&mut net, 1..=20, 100, &range(0..7));
    net.stop(1);
    without_the_second(&mut net, 21..=130, &[0, 2, 3, 4, 5, 6]);
    assert!(net.run_until(20_000, |net| net.undelivered(7, [130]) == 0), "it stays behind");
    without_the_second(&mut net, 131..=800, &[0, 2, 3, 4, 5, 6]);
    assert!(net.run_until(20_000, |net| net.undelivered(7, 673..=800) == 0), "it stops again");
}

/// Together they are more than one lot has seats for. The successors' nodes are not up yet.
#[test]
fn a_crowd_that_is_to_be_replaced_at_once_still_leads_plain_relays() {
    let mut all = members(144, 140);
    all[..70].iter_mut().for_each(|member| member.last_height = Some(99));
    all[70..140].iter_mut().for_each(|member| member.first_height = Some(100));
    let mut net = Net::new(144, roster(all, TURNS));
    (0..70).chain(140..144).for_each(|node| net.start(node));
    net.run(10_000);
    net.tell(0..70, 16);
    net.run(5000);
    for relay in 140..144 {
        assert_eq!(net.mesh(relay).status().position, Some(Height(16)));
    }
}

#[test]
fn one_of_two_producers_catches_up_once_its_host_has() {
    for last in [621, 1021] {
        let (mut net, told) = (start_without(&members(8, 2), 0..0), [0, 2, 3, 4, 5, 6, 7]);
        net.tell(0..8, 0);
        chain(&mut net, 1..=20, 100, &range(0..8));
        net.stop(1);
        without_the_second(&mut net, 21..=420, &told);
        net.start(1);
        net.tell([1], 20);
        net.run(6000);
        without_the_second(&mut net, 421..=last, &told);
        net.run(8000);
        net.tell([1], last);
        net.run(20_000);
        assert_eq!(net.undelivered(1, (1..=last).rev().step_by(2).take(64)), 0, "up to {last}");
    }
}

#[test]
fn a_standby_that_signs_nothing_causes_no_gap_in_a_window_that_no_answer_can_list() {
    let mut net = Net::new(5, roster(members(5, 1), TURNS));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 200);
    net.start_all();
    chain(&mut net, (1..400).step_by(2), 20, &[]);
    let mut standby = members(5, 2);
    standby[0] = members(5, 0).remove(0);
    for all in [standby, members(5, 1)] {
        net.reload(&roster(all, TURNS));
        net.run(8000);
    }
    chain(&mut net, (401..700).step_by(2), 20, &[]);
    assert!(net.nodes[4].disk.floor > 200);
    assert_eq!(net.nodes[4].disk.gaps, []);
}
