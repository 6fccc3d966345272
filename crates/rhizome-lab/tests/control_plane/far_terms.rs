//! What takes a node into a term that its chain has not come near, and what does not.

use rhizome_mesh::{Height, Member, Positions};

use crate::epochs::{number, put, refounded};
use crate::net::{Net, TURNS, bytes, members, roster};
use crate::pins::link;
use crate::{chain, range};

const FAR: u64 = 1_000_000;

/// Members with these stakes. The first few produce, each from its first height until the next greater one.
fn with_terms(stakes: &[u64], firsts: &[u64]) -> Vec<Member> {
    let mut all = members(stakes.len(), firsts.len());
    all.iter_mut().zip(stakes).for_each(|(member, &stake)| member.stake = stake);
    for (member, &first) in all.iter_mut().zip(firsts) {
        member.first_height = Some(first);
        member.last_height = firsts.iter().find(|&&next| next > first).map(|next| next - 1);
    }
    all
}

/// Runs the members, and after them a follower of the `pins`, if there are any.
fn running(all: &[Member], pins: &[usize]) -> Net {
    let mut net = Net::new(all.len() + pins.len().min(1), roster(all.to_vec(), TURNS));
    pins.iter().for_each(|&pin| link(&mut net, pin, all.len()));
    net.start_all();
    net
}

/// The chain reaches 10. Then the producers of [`FAR`] sign what their nodes let them, and the `misled` hosts name it.
fn assert_early_blocks_erase_nothing(mut net: Net, told: &[usize], misled: &[usize]) {
    net.tell(told.iter().copied(), 0);
    chain(&mut net, 1..=10, 100, told);
    for height in FAR..FAR + 170 {
        net.tell(misled.iter().copied(), height);
        let result = net.publish(net.owner(height), height, bytes(height, 1000, 0));
        assert!(result.is_ok() || height > FAR, "{result:?}");
        net.run(if [FAR, FAR + 20].contains(&height) { 8000 } else { 50 });
    }
    net.run(15_000);
    for node in (0..net.nodes.len()).filter(|node| !misled.contains(node)) {
        assert_eq!(net.get(node, 1), "200", "node {node} has erased the chain");
        assert!(node == 1 || net.undelivered(node, FAR..FAR + 170) == 170, "node {node} was led");
    }
    chain(&mut net, [11], 100, told);
    assert!(net.confirm(0, 11).is_safe());
}

#[test]
fn a_sole_successor_erases_nothing_before_its_time() {
    let all = with_terms(&[25, 1, 12, 25, 25, 12], &[1, FAR]);
    assert_early_blocks_erase_nothing(running(&all, &[]), &[], &[]);
}

#[test]
fn nor_does_it_at_a_follower_whose_other_pin_disagrees() {
    let all = with_terms(&[25, 1, 12, 25, 25, 12], &[1, FAR]);
    assert_early_blocks_erase_nothing(running(&all, &[1, 2]), &[], &[1]);
}

#[test]
fn nodes_with_a_host_and_nodes_without_do_not_lead_each_other_into_its_term() {
    let all = with_terms(&[25, 1, 1, 25, 25, 25], &[1, FAR, 2 * FAR]);
    assert_early_blocks_erase_nothing(running(&all, &[]), &[0, 3], &[1]);
}

#[test]
fn a_quarter_of_the_stake_leads_no_heavy_node_into_a_far_term() {
    let all = with_terms(&[50, 1, 1, 12, 12, 12, 12], &[1, FAR, 2 * FAR]);
    assert_early_blocks_erase_nothing(running(&all, &[]), &[], &[1, 3, 4]);
}

#[test]
fn two_small_producers_that_share_a_far_term_lead_nobody_there() {
    let all = with_terms(&[25, 1, 1, 24, 24, 25], &[1, FAR, FAR]);
    assert_early_blocks_erase_nothing(running(&all, &[]), &[], &[1, 2]);
}

#[test]
fn nodes_that_miss_a_change_of_key_follow_it_without_a_position() {
    for (is_wiped, last) in [(false, 45), (true, 45), (false, 300), (true, 300)] {
        let mut net = running(&with_terms(&[1; 7], &[1, 41]), &[2, 3]);
        chain(&mut net, 1..=10, 50, &[]);
        [6, 7].into_iter().for_each(|node| if is_wiped { net.wipe(node) } else { net.stop(node) });
        chain(&mut net, 11..=last, 100, &[]);
        net.run(5000);
        net.stop(0);
        [6, 7].into_iter().for_each(|node| net.start(node));
        let has_followed = |net: &Net, node| net.is_ready(node) && net.get(node, last) == "200";
        let have_followed =
            net.run_until(30_000, |net| has_followed(net, 6) && has_followed(net, 7));
        assert!(have_followed, "wiped: {is_wiped}, at {last}");
    }
}

#[test]
fn a_wiped_successor_finds_its_own_term_whatever_it_weighs() {
    for stake in [1, 4, 20] {
        let mut net = running(&with_terms(&[1, stake, 1, 1, 1, 1], &[1, 41]), &[]);
        chain(&mut net, 1..=300, 100, &[]);
        net.run(5000);
        net.wipe(1);
        net.start(1);
        assert!(net.run_until(60_000, |net| net.get(1, 300) == "200"), "with a stake of {stake}");
    }
}

#[test]
fn a_successor_takes_over_early_once_the_roster_ends_the_old_term() {
    let mut all = with_terms(&[1; 6], &[1, 5000]);
    let mut net = running(&all, &[]);
    chain(&mut net, (1..=10).chain([5000]), 100, &[]);
    assert!(!net.confirm(1, 5000).is_safe());
    all[0].last_height = Some(10);
    net.reload(&roster(all, TURNS));
    chain(&mut net, 5001..=5100, 100, &[]);
    assert!(net.confirm(1, 5100).is_safe());
    assert_eq!(net.undelivered(5, 5000..=5100), 0);
}

#[test]
fn a_sparse_chain_goes_on_across_a_change_of_key() {
    let mut net = running(&with_terms(&[1; 5], &[1, 20_000]), &[]);
    chain(&mut net, (2000..20_000).step_by(2000), 100, &[]);
    assert!(net.confirm(0, 18_000).is_safe());
    chain(&mut net, [20_000], 40_000, &[]);
    assert!(net.confirm(1, 20_000).is_safe(), "the new key confirms nothing");
}

#[test]
fn a_sparse_chains_successor_erases_nothing_before_its_time() {
    let mut net = running(&with_terms(&[1; 5], &[1, FAR]), &[]);
    chain(&mut net, (2000..20_000).step_by(2000), 100, &[]);
    for height in FAR..FAR + 170 {
        net.show(1, 4, &net.dud(1, height, 0));
        net.run(2);
    }
    net.run(5000);
    assert_eq!(net.mesh(4).status().newest_known, Some(Height(18_000)));
}

/// Open: see `journal/bugs/sr5-sparse-chain-stalls-at-a-change-of-key.md`.
#[test]
#[should_panic = "the new key confirms nothing"]
fn a_chain_goes_on_that_changes_its_key_at_a_leap() {
    let mut net = running(&with_terms(&[1; 5], &[1, FAR]), &[]);
    chain(&mut net, (1..=10).chain([FAR]), 100, &[]);
    assert!(net.confirm(1, FAR).is_safe(), "the new key confirms nothing");
}

/// Node 2 signs as if it were alone, by a roster of its own. Its headers skip the others' turns.
#[test]
fn one_of_several_producers_brings_its_sole_term_no_nearer_with_skips() {
    let mut all = members(6, 3);
    all[..2].iter_mut().for_each(|member| member.last_height = Some(999));
    let mut net = Net::new(6, roster(all, TURNS));
    let mut alone = members(6, 0);
    alone[2] = members(6, 3).remove(2);
    net.nodes[2].config.roster = roster(alone, TURNS).into();
    net.nodes[2].config.publish_copies = 0;
    net.start_all();
    for height in (60..=600).step_by(60) {
        net.tell(0..2, height);
        chain(&mut net, [height], 1000, &[]);
    }
    net.run(3000);
    net.show(2, 5, &net.dud(2, 1000, 0));
    net.run(3000);
    assert_eq!(net.mesh(5).status().newest_known, Some(Height(600)));
}

#[test]
fn a_refounding_above_a_dead_producers_term_puts_its_successor_in_office() {
    let all = with_terms(&[1; 6], &[1, 101]);
    let mut net = running(&all, &[]);
    chain(&mut net, 1..=10, 100, &[]);
    net.stop(0);
    let next = refounded(roster(all, TURNS), 100);
    net.reload(&next);
    net.run(25_000);
    assert_eq!(
        number(&mut net, 2),
        next.genesis().map(|line| line.epoch),
        "the dead producer is seated again"
    );
    assert_eq!(put(&mut net, 1, 101), Ok(()));
}

/// 0.4.0 trusted a successor from the start, and so kept no record of entered heights.
#[test]
fn an_upgrade_gives_no_office_to_a_producer_that_retired_early() {
    let all = with_terms(&[1; 5], &[1, 5000]);
    let usual = roster(all, TURNS);
    let mut net = Net::new(5, usual.clone().with_positions(Positions::Trusted));
    net.start_all();
    chain(&mut net, (1..=10).chain(5000..=5020), 100, &[]);
    net.run(20_000);
    assert!(net.confirm(1, 5020).is_safe());
    let before = number(&mut net, 2);
    for node in &mut net.nodes {
        assert_eq!(node.disk.entered, []);
        node.config.roster = usual.clone().into();
    }
    net.start_all();
    net.run(10_000);
    chain(&mut net, 5021..=5040, 1000, &[]);
    assert_eq!(number(&mut net, 2), before, "the epoch has changed");
}

/// Either the old producers' hosts name the leap too, or the new producers have over a third of the stake.
#[test]
fn plain_relays_follow_a_leap_to_new_producers() {
    for (stake, told) in [(1, 0..4), (30, 2..4)] {
        let all = with_terms(&[10, 10, stake, stake, 10, 10, 10, 10, 10], &[1, 1, FAR, FAR]);
        let mut net = running(&all, &[]);
        net.tell(0..4, 0);
        chain(&mut net, 1..=20, 100, &range(0..4));
        net.tell(told.clone(), FAR);
        chain(&mut net, FAR..FAR + 40, 100, &range(told));
        net.run(5000);
        assert_eq!(net.undelivered(8, FAR..FAR + 40), 0, "with stakes of {stake}");
    }
}
