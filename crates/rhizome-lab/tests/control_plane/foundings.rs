//! An epoch that has ended never serves again, and neither empty disks nor an upgraded minority begin one.

use rhizome_mesh::{Genesis, Member, Origin, Roster, Schedule};

use crate::custody::confirm_all;
use crate::epochs::{cut_off, number, put, refounded, running, staked};
use crate::net::{Net, identity, members, pin, roster};

fn any_is_ready(net: &mut Net, nodes: std::ops::Range<usize>) -> bool {
    net.run_until(20_000, |net| nodes.clone().any(|node| net.is_ready(node)))
}

fn all_get_ready(net: &mut Net) -> bool {
    net.run_until(60_000, |net| {
        (0..net.nodes.len()).all(|node| net.nodes[node].mesh.is_none() || net.is_ready(node))
    })
}

#[test]
fn witnesses_that_return_after_a_refounding_and_a_change_do_not_serve_their_old_epoch() {
    let mut net = running(8, staked(8, 0..7));
    confirm_all(&mut net, [1]);
    net.run(1000);
    (1..6).for_each(|node| net.stop(node));
    let next = refounded(staked(8, 6..8), 1);
    net.reload(&next);
    net.run(5000);
    confirm_all(&mut net, [2]);

    let newest = staked(8, 7..8).with_genesis(next.genesis().unwrap());
    net.reload(&newest);
    cut_off(&mut net, 1..6);
    (1..6).for_each(|node| net.start(node));
    assert!(!any_is_ready(&mut net, 1..6));
    assert!(put(&mut net, 1, 2).is_err());
    cut_off(&mut net, []);
    assert!(all_get_ready(&mut net));
    assert_eq!(net.get(1, 2), "200");
}

/// Seven members, of which the last has this stake.
fn with_last_stake(stake: u64) -> Roster {
    let mut all = members(7, 1);
    all[6] = Member { stake, ..all[6].clone() };
    roster(all, Schedule::Any)
}

#[test]
fn a_founder_that_once_was_a_quorum_does_not_revive_the_first_epoch_from_an_empty_or_old_disk() {
    for is_empty in [true, false] {
        let mut net = running(7, with_last_stake(14));
        let genesis = Genesis::of(&with_last_stake(14).wish(1));
        let backup = net.nodes[6].disk.clone();
        let newest = with_last_stake(1).with_genesis(genesis);
        net.reload(&newest);
        net.run(10_000);
        net.nodes[6].config.roster = with_last_stake(14).with_genesis(genesis).into();
        net.nodes[6].disk = if is_empty { Default::default() } else { backup };
        net.start(6);
        net.run(20_000);
        cut_off(&mut net, [5, 6]);
        confirm_all(&mut net, [1]);
        net.run(6000);
        assert!(!any_is_ready(&mut net, 6..7), "empty: {is_empty}");
        cut_off(&mut net, []);
        net.reload(&newest);
        assert!(all_get_ready(&mut net));
        assert_eq!(number(&mut net, 6), Some(1));
    }
}

#[test]
fn with_a_genesis_a_quorum_of_empty_founders_confirms_nothing_until_a_refounding() {
    let first = staked(4, 0..4);
    let mut net = running(4, first.clone());
    net.reload(&first.clone().with_genesis(Genesis::of(&first.wish(1))));
    confirm_all(&mut net, [1]);
    net.stop(0);
    (1..4).for_each(|node| net.wipe(node));
    (1..4).for_each(|node| net.start(node));
    assert!(!any_is_ready(&mut net, 1..4));
    assert!(put(&mut net, 1, 1).is_err());
    net.reload(&refounded(first, 1));
    net.start(0);
    assert!(all_get_ready(&mut net));
    assert_eq!((net.get(1, 1), put(&mut net, 1, 2)), ("200", Ok(())));
}

#[test]
fn newcomers_refound_nothing_before_the_survivors_have_joined() {
    let mut net = Net::new(9, staked(9, 0..4));
    (0..4).for_each(|node| net.start(node));
    net.run(10_000);
    confirm_all(&mut net, 1..=5);
    net.run(1000);
    (0..4).for_each(|node| net.stop(node));
    net.reload(&refounded(staked(9, 2..9), 5));
    (4..9).for_each(|node| net.start(node));
    assert!(!any_is_ready(&mut net, 4..9));
    (2..4).for_each(|node| net.start(node));
    assert!(all_get_ready(&mut net));
    assert!((4..9).all(|node| net.undelivered(node, 1..=5) == 0));
}

#[test]
fn a_sole_founder_with_an_early_backup_confirms_nothing_beside_a_few_later_witnesses() {
    let mut net = running(13, staked(13, 0..1));
    let backup = net.nodes[0].disk.clone();
    net.reload(&staked(13, 0..13));
    net.run(10_000);
    net.stop(0);
    cut_off(&mut net, [0, 2, 3, 4]);
    assert_eq!(put(&mut net, 1, 1), Ok(()));
    net.nodes[0].disk = backup;
    net.start(0);
    assert!(!any_is_ready(&mut net, 0..1));
    assert!(put(&mut net, 0, 1).is_err());
    cut_off(&mut net, []);
    assert!(all_get_ready(&mut net));
}

#[test]
fn a_sole_survivor_signs_and_denies_no_height_from_before_its_refounding() {
    let mut net = running(1, refounded(roster(members(1, 1), Schedule::Any), 10));
    assert_eq!((put(&mut net, 0, 7), net.request(0, 8)), (Err("TooOld".into()), "forgotten"));
    assert_eq!(put(&mut net, 0, 11), Ok(()));
}

#[test]
fn the_only_witness_of_an_ended_term_does_not_serve_again_from_an_empty_or_old_disk() {
    for is_empty in [true, false] {
        let mut all = members(4, 4);
        for (member, term) in all.iter_mut().zip(0..) {
            (member.first_height, member.last_height) =
                (Some(term * 300 + 1), Some(term * 300 + 300));
        }
        (all[0].last_height, all[1].first_height) = (Some(5), Some(6));
        let terms = roster(all, Schedule::Any);
        let mut net = running(4, terms.clone());
        net.reload(&terms.clone().with_genesis(Genesis::of(&terms.wish(1))));
        let backup = net.nodes[0].disk.clone();
        crate::chain(&mut net, 1..=200, 100, &[]);
        net.nodes[0].disk = if is_empty { Default::default() } else { backup };
        net.start(0);
        let serves =
            |net: &Net| net.nodes[0].mesh.as_ref().is_some_and(|mesh| mesh.post().is_in_office());
        assert!(!net.run_until(20_000, serves), "empty: {is_empty}");
    }
}

#[test]
fn witnesses_that_were_rolled_back_with_empty_disks_do_not_pass_for_sound() {
    let first = staked(4, 0..4);
    let mut net = running(4, first.clone());
    net.reload(&first.clone().with_genesis(Genesis::of(&first.wish(1))));
    net.stop(3);
    confirm_all(&mut net, [1]);
    net.stop(0);
    for node in 1..3 {
        net.wipe(node);
        net.nodes[node].disk.origin = Origin::BeforeEpochs;
    }
    (1..4).for_each(|node| net.start(node));
    assert!(!any_is_ready(&mut net, 1..4));
    net.start(0);
    assert!(all_get_ready(&mut net));
}

/// The roster has no `genesis` line.
fn lose_a_quorums_directories(has_writable_key: bool) {
    let mut net = running(4, staked(4, 0..4));
    net.nodes.iter_mut().for_each(|node| node.has_writable_key = has_writable_key);
    confirm_all(&mut net, [1]);
    net.stop(0);
    (1..4).for_each(|node| net.wipe(node));
    (1..4).for_each(|node| net.start(node));
    net.run(30_000);
    assert_ne!(net.request(1, 1), "404", "the confirmed block is denied");
    assert!(put(&mut net, 1, 1).is_err());
    net.start(0);
    assert!(all_get_ready(&mut net));
    assert_eq!((net.get(1, 1), put(&mut net, 0, 2)), ("200", Ok(())));
}

#[test]
fn a_quorum_that_starts_without_its_directories_forgets_no_confirmed_block() {
    lose_a_quorums_directories(true);
}

/// Open: see `journal/bugs/b11-upgrade-without-directories.md`.
#[test]
#[should_panic(expected = "the confirmed block is denied")]
fn nor_does_one_that_cannot_write_beside_its_keys() {
    lose_a_quorums_directories(false);
}

/// Open: see `journal/bugs/b11-upgrade-without-directories.md`. Only the producer is public, so there are no epochs.
#[test]
#[should_panic(expected = "the confirmed block is denied")]
fn nor_does_one_without_epochs() {
    let mut all = members(4, 1);
    all[1..].iter_mut().for_each(|member| member.address = Default::default());
    let mut net = Net::new(4, roster(all, Schedule::Any));
    for node in 0..4 {
        net.nodes[node].config.pins = (0..4).filter(|&other| other != node).map(pin).collect();
    }
    net.start_all();
    confirm_all(&mut net, [1]);
    net.run(1000);
    net.stop(3);
    (0..3).for_each(|node| net.wipe(node));
    (0..3).for_each(|node| net.start(node));
    net.run(30_000);
    assert_ne!(net.request(1, 1), "404", "the confirmed block is denied");
}

#[test]
fn a_network_begins_again_with_its_keys_once_all_its_witnesses_are_empty() {
    let mut net = running(4, staked(4, 0..4));
    confirm_all(&mut net, [1]);
    (0..4).for_each(|node| net.wipe(node));
    net.start_all();
    confirm_all(&mut net, [1]);
}

#[test]
fn an_emptied_witness_returns_while_the_witnesses_of_the_first_term_are_down() {
    let mut all = members(15, 3);
    for (term, producer) in all[..3].iter_mut().enumerate() {
        producer.first_height = Some(term as u64 * 20 + 1);
        producer.last_height = (term < 2).then_some(term as u64 * 20 + 20);
        producer.witnesses = (3..7).map(|node| identity(4 * term + node).key()).collect();
    }
    let mut net = after_terms(all, 100);
    (3..7).for_each(|node| net.stop(node));
    assert_returns_from_an_empty_disk(net, 14, 100);
}

#[test]
fn the_only_witness_of_an_ended_term_catches_up_from_an_empty_disk() {
    let mut all = members(4, 4);
    for (producer, (first, last)) in
        all.iter_mut().zip([(1, 20), (21, 1000), (1001, 2000), (2001, 3000)])
    {
        (producer.first_height, producer.last_height) = (Some(first), Some(last));
    }
    assert_returns_from_an_empty_disk(after_terms(all, 100), 0, 100);
}

/// A chain with short windows and a `genesis` line has gone through its terms up to a height.
fn after_terms(all: Vec<Member>, last: u64) -> Net {
    let (count, terms) = (all.len(), roster(all, Schedule::Any));
    let mut net = Net::new(count, terms.clone());
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 16);
    net.start_all();
    net.reload(&terms.clone().with_genesis(Genesis::of(&terms.wish(1))));
    crate::chain(&mut net, 1..=last, 200, &[]);
    net.run(10_000);
    assert!(net.confirm(net.owner(last), last).is_safe() && all_get_ready(&mut net));
    net
}

fn assert_returns_from_an_empty_disk(mut net: Net, node: usize, last: u64) {
    net.wipe(node);
    net.start(node);
    let is_back = net.run_until(60_000, |net| net.is_ready(node) && net.get(node, last) == "200");
    assert!(net.is_ready(net.owner(last)) && !net.neighbours(node).is_empty());
    assert!(is_back, "it never catches up");
}

/// Node 0 has a quarter of the next roster's stake, which is most or all of what the newcomer does not have itself.
#[test]
fn a_liar_leads_no_heavy_newcomer_to_a_made_up_epoch() {
    for stakes in [[25, 0, 19, 0, 56], [25, 0, 0, 0, 75]] {
        let first = staked(5, 0..4);
        let mut net = Net::new(5, first.clone());
        (0..4).for_each(|node| net.start(node));
        net.run(10_000);
        let entry = |(member, stake)| Member { stake, ..member };
        let next =
            roster(members(5, 2).into_iter().zip(stakes).map(entry).collect(), Schedule::Any);
        net.wipe(0);
        net.nodes[0].config.roster = refounded(next.clone(), 0).into();
        net.nodes[4].config.roster = next.with_genesis(Genesis::of(&first.wish(1))).into();
        [0, 4].into_iter().for_each(|node| net.start(node));
        net.run(20_000);
        let made_up = number(&mut net, 0).expect("the liar's epoch");
        assert_ne!(number(&mut net, 4), Some(made_up), "stakes: {stakes:?}");
    }
}

/// Nodes 4 and 5 have made up an epoch, from a roster of their own.
/// Open: see `journal/bugs/co10-members-without-stake-stop-a-founding.md`.
#[test]
#[should_panic = "the network never begins"]
fn members_without_stake_that_name_another_epoch_stop_no_founding() {
    let mut net = Net::new(6, staked(6, 0..4));
    for node in 4..6 {
        net.nodes[node].config.roster = staked(6, 4..6).into();
        net.start(node);
    }
    net.run(15_000);
    assert!((4..6).all(|node| net.mesh(node).post().is_in_office()));
    (0..4).for_each(|node| net.start(node));
    net.run(60_000);
    assert_eq!(net.neighbours(0), [1, 2, 3, 4, 5]);
    assert_eq!(put(&mut net, 0, 1), Ok(()), "the network never begins");
}

#[test]
fn a_block_that_all_witnesses_of_a_refounding_have_stored_is_spare() {
    let mut net = running(6, staked(6, 0..4));
    (2..4).for_each(|node| net.stop(node));
    assert!(put(&mut net, 0, 1).is_err());
    let mut all = members(6, 1);
    (all[2].stake, all[3].stake) = (0, 0);
    net.reload(&refounded(roster(all, Schedule::Any), 1));
    net.run(20_000);
    confirm_all(&mut net, [2]);
    assert!(net.run_until(120_000, |net| net.nodes[0].disk.abandoned.contains_key(&1)));
    assert!([1, 4, 5].iter().all(|&node| net.nodes[node].disk.blocks.contains_key(&1)));
    assert!(net.nodes[0].disk.abandoned[&1], "only an operator can remove it");
}

#[test]
fn so_is_a_confirmed_one_that_its_producer_has_fetched_after_a_lost_disk() {
    let mut net = running(4, staked(4, 0..4));
    confirm_all(&mut net, [1]);
    net.reload(&refounded(staked(4, 0..4), 1));
    net.run(20_000);
    net.wipe(0);
    net.start(0);
    net.run(120_000);
    assert!(
        net.nodes[0].disk.abandoned.values().all(|&is_spare| is_spare),
        "only an operator can remove it"
    );
}

#[test]
fn so_is_one_whose_producer_has_a_third_of_the_stake_and_has_closed_the_height_itself() {
    let mut net = running(6, staked(6, 0..4));
    (2..4).for_each(|node| net.stop(node));
    assert!(put(&mut net, 0, 1).is_err());
    let mut all = members(6, 1);
    (all[0].stake, all[2].stake, all[3].stake) = (2, 0, 0);
    net.reload(&refounded(roster(all, Schedule::Any), 1));
    assert!(net.run_until(120_000, |net| net.nodes[0].disk.abandoned.contains_key(&1)));
    assert!(net.nodes[0].disk.abandoned[&1], "only an operator can remove it");
}

#[test]
fn so_is_one_that_such_a_producer_has_fetched_after_a_lost_disk() {
    let mut all = members(4, 1);
    all[0].stake = 2;
    let mut net = running(4, roster(all.clone(), Schedule::Any));
    confirm_all(&mut net, [1]);
    net.reload(&refounded(roster(all, Schedule::Any), 1));
    net.run(20_000);
    net.wipe(0);
    net.start(0);
    net.run(120_000);
    let marks = &net.nodes[0].disk.abandoned;
    assert!(marks.values().all(|&is_spare| is_spare), "only an operator can remove it");
}

#[test]
fn a_block_that_the_witnesses_of_a_refounding_lack_is_not_spare() {
    let mut net = running(7, staked(7, 0..4));
    (2..4).for_each(|node| net.stop(node));
    (4..7).for_each(|node| net.nodes[node].cut_from = vec![0, 1]);
    assert!(put(&mut net, 0, 1).is_err());
    net.stop(0);
    net.stop(1);
    net.reload(&refounded(staked(7, 4..7), 1));
    net.run(20_000);
    for node in 4..7 {
        crate::custody::judge(&mut net, node, rhizome_mesh::Admission::Later);
        net.nodes[node].cut_from.clear();
    }
    (0..2).for_each(|node| net.start(node));
    assert!(net.run_until(120_000, |net| net.nodes[0].disk.abandoned.contains_key(&1)));
    assert!((4..7).all(|node| !net.nodes[node].disk.blocks.contains_key(&1)));
    assert!(!net.nodes[0].disk.abandoned[&1], "it may give way");
}
