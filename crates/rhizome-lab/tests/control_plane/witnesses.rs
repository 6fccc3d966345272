//! Whom a producer hears before it signs, and how it reaches those that are not its neighbours.

use std::collections::BTreeSet;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Height, Member, MemberAddress, Pin, PublicKey, Roster, Schedule};
use rhizome_node::PublishError;

use crate::chain;
use crate::epochs::refounded;
use crate::net::{Net, bytes, identity, members, pin, roster};

fn running(count: usize) -> Net {
    let mut net = Net::new(count, roster(members(count, 1), Schedule::Any));
    net.start_all();
    net
}

fn witnesses(net: &Net) -> Vec<usize> {
    let node = |key: &PublicKey| (0..net.nodes.len()).find(|&node| identity(node).key() == *key);
    let wish = net.nodes[0].config.roster.wish(1);
    Vec::from_iter(BTreeSet::from_iter(wish.keys().filter_map(|key| node(&key))))
}

fn cut_off(net: &mut Net, nodes: impl IntoIterator<Item = usize>) {
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    nodes.into_iter().for_each(|node| net.nodes[node].side = 1);
}

fn put(net: &mut Net, height: u64, variant: u64) -> Result<(), String> {
    net.publish(0, height, bytes(height, 1000, variant))?;
    net.run(10);
    net.confirm(0, height).result().map_err(|error| format!("{error:?}"))
}

#[test]
fn of_100_members_a_block_needs_43_of_the_64_witnesses_and_so_does_a_start() {
    let mut net = running(100);
    let all = witnesses(&net);
    assert_eq!((all.len(), all[0]), (64, 0), "the producer has a seat");
    cut_off(&mut net, all[43..].to_vec());
    net.loss = 0.3;
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    cut_off(&mut net, all[42..].to_vec());
    assert_eq!(put(&mut net, 2, 0).unwrap_err(), "Unconfirmed { copies: 41, needed: 42 }");

    net.start(0);
    net.run(8000);
    let refusal = put(&mut net, 3, 0).unwrap_err();
    assert_eq!(refusal, "NotReady(Witnesses { answered: 41, needed: 42 })");
    cut_off(&mut net, all[43..].to_vec());
    assert!(net.run_until(5000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 3, 0), Ok(()));
}

#[test]
fn a_producer_that_was_running_when_it_was_cut_off_still_sends_to_its_own_side() {
    let mut net = running(12);
    cut_off(&mut net, 0..3);
    net.run(8000);
    assert_eq!(put(&mut net, 1, 0).unwrap_err(), "Unconfirmed { copies: 2, needed: 8 }");
    assert_eq!([net.get(1, 1), net.get(2, 1)], ["200"; 2]);
}

/// After three blocks all lose their disks but one witness, which is no neighbour of the producer and hears only messages.
fn wipe_all_but_a_far_witness(net: &mut Net) {
    chain(net, 1..=3, 500, &[]);
    let far = (1..40).find(|node| !net.neighbours(0).contains(node)).expect("a far witness");
    (0..40).filter(|&node| node != far).for_each(|node| net.wipe(node));
    net.nodes[far].filter = Some(Box::new(|frame| matches!(frame, Frame::Message(_))));
    (0..40).filter(|&node| node != far).for_each(|node| net.start(node));
}

#[test]
fn a_wiped_producer_signs_nothing_again_while_emptied_witnesses_wait_for_the_last() {
    let mut net = running(40);
    wipe_all_but_a_far_witness(&mut net);
    assert!(!net.run_until(10_000, |net| net.is_ready(0)));
    for height in 2..=3 {
        assert!(net.publish(0, height, bytes(height, 1000, 1)).is_err());
    }
}

#[test]
fn a_wiped_producer_learns_its_highest_header_from_one_witness_that_is_no_neighbour() {
    let mut net = running(40);
    // With records beside their keys, the emptied witnesses would wait for the last one's names.
    net.nodes.iter_mut().for_each(|node| node.has_writable_key = false);
    wipe_all_but_a_far_witness(&mut net);
    assert!(net.run_until(10_000, |net| net.is_ready(0)));
    assert_eq!(net.publish(0, 2, bytes(2, 1000, 1)).unwrap_err(), "TooOld");
    assert!(net.publish(0, 3, bytes(3, 1000, 1)).unwrap_err().starts_with("Taken"));
    assert_eq!(put(&mut net, 4, 0), Ok(()));
}

fn behind_two_sentries() -> Net {
    let mut members = members(20, 1);
    members[0].address = MemberAddress::default();
    let mut net = Net::new(20, roster(members, Schedule::Any));
    net.nodes[0].config.pins = vec![pin(1), pin(2)];
    for sentry in [1, 2] {
        net.nodes[sentry].config.pins = vec![Pin::of(&identity(0), MemberAddress::default())];
    }
    net
}

#[test]
fn a_hidden_producer_reaches_its_witnesses_through_either_sentry() {
    let mut net = behind_two_sentries();
    net.start_all();
    // This sentry passes on nothing that the witnesses say.
    net.nodes[1].filter = Some(Box::new(|_| false));
    assert_eq!(put(&mut net, 1, 0), Ok(()));

    // Both sentries and the producer lose their disks, and the sentries hear of no block.
    (0..3).for_each(|node| net.wipe(node));
    (3..20).for_each(|node| {
        net.nodes[node].filter = Some(Box::new(|frame| matches!(frame, Frame::Message(_))))
    });
    (0..3).for_each(|node| net.start(node));
    net.nodes[1].filter = None;
    assert!(net.run_until(10_000, |net| net.has_heard_its_witnesses(0)));
    assert!(net.publish(0, 1, bytes(1, 1000, 1)).unwrap_err().starts_with("Taken"));
    assert!(!net.is_ready(0), "it lacks a confirmed block");
}

/// A poll through a sentry takes four datagrams, so three of four are lost. The producer may push a block out of
/// the witnesses' windows 1.5 s after it has signed it.
#[test]
fn a_hidden_producers_burst_of_small_blocks_is_confirmed_before_it_may_be_pruned() {
    let mut net = behind_two_sentries();
    net.start_all();
    for height in 1..=100 {
        net.produce(height);
        net.run(2);
    }
    net.run(1000);
    net.loss = 0.3;
    (1..=100).for_each(|height| net.begin_confirming(0, height));
    net.run(1500);
    let confirmed = net.nodes[0].confirmations.iter().filter(|it| it.is_safe()).count();
    assert_eq!(confirmed, 100);
}

#[test]
fn listed_witnesses_take_the_place_of_the_lot() {
    let mut members = members(12, 1);
    members[0].witnesses = (1..=3).map(|node| identity(node).key()).collect();
    let mut net = Net::new(12, roster(members, Schedule::Any));
    net.start_all();
    cut_off(&mut net, 0..3);
    net.run(5000);
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    cut_off(&mut net, 2..4);
    net.run(5000);
    assert_eq!(put(&mut net, 2, 0).unwrap_err(), "Unconfirmed { copies: 1, needed: 2 }");
}

#[test]
fn the_operators_word_lets_a_producer_sign_but_confirms_nothing() {
    let mut net = running(12);
    cut_off(&mut net, 0..5);
    net.start(0);
    net.run(8000);
    assert!(put(&mut net, 8, 0).unwrap_err().starts_with("NotReady(Witnesses"));
    net.vouch(0, 7);
    assert_eq!(put(&mut net, 7, 0).unwrap_err(), "TooOld");
    assert_eq!(put(&mut net, 8, 0).unwrap_err(), "Unconfirmed { copies: 4, needed: 9 }");
}

/// Block 1 reaches only node 1, which is then down. The producer loses its disk and puts another.
#[test]
fn a_wiped_producer_signs_no_height_again_that_was_never_confirmed() {
    let mut net = running(6);
    cut_off(&mut net, 0..2);
    net.run(3000);
    assert!(put(&mut net, 1, 0).is_err());
    net.stop(1);
    net.wipe(0);
    net.nodes[0].gives_word = false;
    cut_off(&mut net, []);
    net.start(0);
    assert!(net.run_until(10_000, |net| net.is_ready(0)));
    let _ = put(&mut net, 1, 1);
    assert_eq!(net.signed.len(), 1, "it signed height 1 twice");
}

#[test]
fn a_block_from_an_old_disk_is_refused_once_the_witnesses_have_another() {
    let mut net = running(6);
    cut_off(&mut net, [0]);
    assert!(put(&mut net, 1, 0).is_err());
    let backup = net.nodes[0].disk.clone();
    net.wipe(0);
    cut_off(&mut net, []);
    net.start(0);
    assert!(net.run_until(10_000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 1, 1), Ok(()));

    net.nodes[0].disk = backup;
    net.start(0);
    net.run(5000);
    let confirmed = net.signed[1].hash();
    let answer = net.confirm(0, 1).result();
    assert!(
        matches!(answer, Err(PublishError::Conflict { hash }) if hash == confirmed),
        "{answer:?}"
    );
}

/// The old key's block 1 is at all but the last `lacking` witnesses. A new key then takes its place, which can reach all the
/// witnesses but the first `away`, and one holder has lost its disk if so many members allow for that.
fn put_under_a_new_key(count: usize, lacking: usize, away: usize) -> Result<(), String> {
    let mut all = members(count + 1, count + 1);
    all[1..count].clone_from_slice(&members(count, 0)[1..]);
    let mut net = Net::new(count + 1, roster(all[..count].to_vec(), Schedule::Any));
    (0..count).for_each(|node| net.start(node));
    net.run(10_000);
    (count - lacking..count).for_each(|node| net.stop(node));
    put(&mut net, 1, 0)?;
    net.stop(0);
    net.reload(&roster(all[1..].to_vec(), Schedule::Any));
    if count >= 5 {
        net.wipe(away + 1);
        net.start(away + 1);
    }
    (count - lacking..=count).for_each(|node| net.start(node));
    net.run(10_000);
    (1..=away).for_each(|node| net.stop(node));
    net.run(3000);
    net.publish(count, 1, bytes(1, 1000, 1))?;
    net.run(10);
    net.confirm(count, 1).result().map_err(|error| format!("{error:?}"))
}

#[test]
fn a_new_key_confirms_no_height_that_the_old_one_has_confirmed() {
    for (count, lacking, away) in
        [(3, 1, 0), (3, 1, 1), (6, 2, 0), (6, 1, 0), (6, 1, 1), (12, 4, 0), (12, 3, 3)]
    {
        assert!(put_under_a_new_key(count, lacking, away).is_err(), "{count}, {lacking}, {away}");
    }
}

#[test]
fn a_new_key_signs_none_of_the_old_ones_heights_however_sparse() {
    let all = members(6, 2);
    let mut net = Net::new(6, roster([&all[..1], &all[2..]].concat(), Schedule::Any));
    [0, 2, 3, 4, 5].into_iter().for_each(|node| net.start(node));
    net.run(10_000);
    (1..=20).for_each(|step| put(&mut net, 2 * step, 0).unwrap());
    net.stop(0);
    net.reload(&roster(all[1..].to_vec(), Schedule::Any));
    net.start(1);
    net.run(10_000);
    for height in (2..=40).step_by(2) {
        assert_eq!(net.publish(1, height, bytes(height, 1000, 1)).unwrap_err(), "TooOld");
    }
    assert_eq!(net.publish(1, 41, bytes(41, 1000, 1)), Ok(()));
}

#[test]
fn a_confirmed_block_is_confirmed_again_after_a_restart_by_the_same_witnesses() {
    let mut net = running(12);
    cut_off(&mut net, 9..12);
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    net.start(0);
    net.run(5000);
    assert!(net.confirm(0, 1).is_safe());
}

#[test]
fn a_hidden_producer_gets_as_many_copies_as_it_asks_for() {
    let mut net = behind_two_sentries();
    net.nodes[0].config.publish_copies = 16;
    net.start_all();
    cut_off(&mut net, 16..20);
    assert_eq!(put(&mut net, 1, 0).unwrap_err(), "Unconfirmed { copies: 15, needed: 16 }");
}

#[test]
fn a_wiped_producer_neither_signs_again_nor_denies_the_blocks_that_a_new_roster_disowns() {
    let mut net = running(6);
    chain(&mut net, 1..=3, 500, &[]);
    assert_eq!(net.publish(0, 4, bytes(4, 5000, 0)), Ok(()));
    net.run(1000);
    net.reload(&Roster::new("control", 1500, 2000, Schedule::Any, members(6, 1)).unwrap());
    net.wipe(0);
    net.start(0);
    assert!(net.run_until(10_000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 4, 1).unwrap_err(), "TooOld");
    assert_eq!(put(&mut net, 9, 0), Ok(()));
    assert!(net.signed.last().unwrap().fields().previous >= Height(4));
}

/// With two witnesses one receipt confirms a new block. Each could so confirm a block of its own.
#[test]
fn of_two_witnesses_one_confirms_only_a_height_that_neither_had_used_at_the_start() {
    let mut net = running(3);
    cut_off(&mut net, [2]);
    net.run(3000);
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    assert!(net.confirm(0, 1).is_safe(), "the same bytes are put again");

    net.start(0);
    net.run(3000);
    let answer = net.confirm(0, 1).result();
    assert!(
        matches!(answer, Err(PublishError::Unconfirmed { copies: 1, needed: 2 })),
        "{answer:?}"
    );
}

#[test]
fn a_quorum_of_witnesses_is_not_enough_for_a_producer_that_asks_for_more_copies() {
    for (count, copies, down) in [(3, 3, 1), (4, 3, 1), (8, 7, 1)] {
        let mut net = Net::new(count, roster(members(count, 1), Schedule::Any));
        net.nodes[0].config.publish_copies = copies;
        net.start_all();
        (count - down..count).for_each(|node| net.stop(node));
        net.run(3000);
        assert!(put(&mut net, 1, 0).unwrap_err().starts_with("Unconfirmed"), "among {count}");
    }
}

/// Two hidden producers that may both sign any height, and two public members, which both pin.
#[test]
fn two_producers_behind_the_same_two_sentries_do_not_both_confirm_a_height() {
    let mut members = members(4, 2);
    members[..2].iter_mut().for_each(|producer| producer.address = MemberAddress::default());
    let mut net = Net::new(4, roster(members, Schedule::Any));
    let hidden = |node| Pin::of(&identity(node), MemberAddress::default());
    (0..2).for_each(|node| net.nodes[node].config.pins = vec![pin(2), pin(3)]);
    (2..4).for_each(|node| net.nodes[node].config.pins = vec![hidden(0), hidden(1)]);
    net.start_all();
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    cut_off(&mut net, [1, 3]);
    assert_eq!(confirmed_by_each(&mut net, 2), [false, false]);
}

fn confirmed_by_each(net: &mut Net, height: u64) -> [bool; 2] {
    for node in 0..2 {
        assert_eq!(net.publish(node, height, bytes(height, 1000, node as u64)), Ok(()));
    }
    net.run(10);
    [0, 1].map(|node| net.confirm(node, height).is_safe())
}

#[test]
fn nor_do_two_that_list_different_witnesses_and_no_node_denies_what_either_has_confirmed() {
    let mut members = members(13, 2);
    members[0].witnesses = (2..5).map(|node| identity(node).key()).collect();
    members[1].witnesses = (5..8).map(|node| identity(node).key()).collect();
    let mut net = Net::new(13, roster(members, Schedule::Any));
    net.start_all();
    cut_off(&mut net, [0, 2, 3, 4]);
    assert_eq!(confirmed_by_each(&mut net, 1), [false, true]);
}

#[test]
fn two_producers_confirm_no_height_twice_although_the_first_loses_its_disk() {
    let mut own_lists = members(13, 2);
    own_lists[0].witnesses = (2..7).map(|node| identity(node).key()).collect();
    own_lists[1].witnesses = (8..13).map(|node| identity(node).key()).collect();
    for (all, first_side) in [(members(3, 2), 2..3), (own_lists, 2..8)] {
        let mut net = Net::new(all.len(), roster(all, Schedule::Any));
        net.start_all();
        cut_off(&mut net, first_side.chain([0]));
        assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
        net.run(10);
        let first = net.confirm(0, 1).is_safe();
        net.wipe(0);
        net.nodes[0].side = 0;
        net.start(0);
        net.run(15_000);
        assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
        net.run(10);
        assert!(!(first && net.confirm(1, 1).is_safe()), "both of {} confirmed", net.nodes.len());
    }
}

#[test]
fn a_producer_behind_a_closed_nat_confirms_although_a_third_of_its_witnesses_are_too() {
    let mut net = Net::new(12, roster(members(12, 1), Schedule::Any));
    (0..5).for_each(|node| net.nodes[node].is_behind_nat = true);
    net.start_all();
    net.produce(1);
    net.run(2000);
    assert_eq!(net.undelivered(4, [1]), 0);
    assert!(net.confirm(0, 1).is_safe(), "no block is confirmed");
}

#[test]
fn members_behind_closed_nats_start_and_confirm_through_neighbours_but_not_as_a_minority() {
    let mut net = Net::new(24, roster(members(24, 1), Schedule::Any));
    (0..14).for_each(|node| net.nodes[node].is_behind_nat = true);
    net.loss = 0.2;
    (0..24).for_each(|node| net.start(node));
    let all_are_ready = |net: &Net| (0..24).all(|node| net.is_ready(node));
    assert!(net.run_until(20_000, all_are_ready), "not all are ready");
    assert_eq!(put(&mut net, 1, 0), Ok(()));

    let minority = || (0..7).chain(14..19);
    cut_off(&mut net, minority());
    net.run(8000);
    assert!(put(&mut net, 2, 0).unwrap_err().starts_with("Unconfirmed"));
    assert!(!minority().any(|node| net.is_ready(node)));
}

/// Open: see `journal/bugs/t22-closed-nats-stop-confirmations.md`.
#[test]
#[should_panic(expected = "NotReady(Witnesses")]
fn a_producer_confirms_although_many_witnesses_behind_closed_nats_share_no_neighbour_with_it() {
    assert_eq!(put(&mut mostly_behind_closed_nats(), 1, 0), Ok(()));
}

/// Open, as above. The word takes it past its start.
#[test]
#[should_panic(expected = "it reaches no quorum: Unconfirmed")]
fn so_it_does_once_it_has_the_word() {
    let mut net = mostly_behind_closed_nats();
    net.vouch(0, 0);
    net.run(1000);
    let result = put(&mut net, 1, 0);
    // The 16 open members have no room left for all the others.
    assert!((0..64).all(|node| net.get(node, 1) == "200" || net.neighbours(node).is_empty()));
    result.unwrap_or_else(|error| panic!("it reaches no quorum: {error}"));
}

fn mostly_behind_closed_nats() -> Net {
    let mut net = Net::new(64, roster(members(64, 1), Schedule::Any));
    (0..48).for_each(|node| net.nodes[node].is_behind_nat = true);
    (0..64).for_each(|node| net.start(node));
    net.run(20_000);
    net
}

#[test]
fn a_producer_with_an_old_roster_confirms_nothing_on_a_minority_of_the_new_one() {
    for (known, count) in [(4, 5), (5, 6), (4, 6)] {
        let all = members(count, 1);
        let mut net = Net::new(count, roster(all[..known].to_vec(), Schedule::Any));
        (0..known).for_each(|node| net.start(node));
        net.run(15_000);
        let new = roster(all, Schedule::Any);
        reload_at(&mut net, 1..known, &new);
        for node in known..count {
            net.nodes[node].config.roster = new.clone().into();
            net.start(node);
        }
        net.run(15_000);
        assert_eq!(
            put(&mut net, 1, 0).is_ok(),
            count == known + 1,
            "it reaches only those that it knows"
        );
        cut_off(&mut net, 0..known - 1);
        assert!(put(&mut net, 2, 0).is_err(), "{known} of {count}");
    }
}

/// Of nine members, so many may sign any height, and all of them list these witnesses.
fn listing(producers: usize, witnesses: std::ops::Range<usize>) -> Roster {
    let mut all = members(9, producers);
    for producer in &mut all[..producers] {
        producer.witnesses = witnesses.clone().map(|node| identity(node).key()).collect();
    }
    roster(all, Schedule::Any).with_positions(rhizome_mesh::Positions::Trusted)
}

/// Node 0 has missed the growth of the producers' list.
fn with_an_old_list(producers: usize) -> Net {
    let mut net = Net::new(9, listing(producers, 2..9));
    net.nodes[0].config.roster = listing(producers, 2..5).into();
    net.start_all();
    net
}

#[test]
fn a_block_that_waits_across_a_reload_needs_the_quorum_in_office() {
    for (old, new, is_safe) in [(2..5, 2..9, true), (2..9, 2..5, false)] {
        let mut net = Net::new(9, listing(1, old));
        net.start_all();
        cut_off(&mut net, [0, 2]);
        net.produce(1);
        net.run(100);
        net.begin_confirming(0, 1);
        net.reload(&listing(1, new));
        cut_off(&mut net, [0, 2, 3]);
        net.run(11_000);
        assert_eq!(net.nodes[0].confirmations.last().map(|it| it.is_safe()), Some(is_safe));
        assert!(!is_safe || !net.is_ready(8), "the new list is ready without the block");
    }
}

/// Most of the old list are gone, and the new list have restarted.
fn after_a_lost_jury(producers: usize) -> Net {
    let mut net = Net::new(9, listing(producers, 2..5));
    net.start_all();
    (2..4).for_each(|node| net.stop(node));
    net.reload(&listing(producers, 4..7));
    (4..9).for_each(|node| net.stop(node));
    (4..9).for_each(|node| net.start(node));
    net.run(15_000);
    net
}

#[test]
fn a_producer_whose_witnesses_are_gone_confirms_only_after_a_refounding() {
    for producers in [1, 2] {
        let mut net = after_a_lost_jury(producers);
        // To the producer, the old witnesses may as well be cut off with a rival.
        assert!(put(&mut net, 1, 0).unwrap_err().starts_with("Unconfirmed"));
        net.start(0);
        net.run(15_000);
        assert!(!net.confirm(0, 1).is_safe());
        net.reload(&refounded(listing(producers, 4..7), 1));
        net.run(3000);
        net.stop(6);
        assert_eq!(format!("{:?}", net.confirm(0, 1).result()), "Err(TooOld)");
        assert_eq!(put(&mut net, 2, 0), Ok(()));
    }
}

#[test]
fn a_producer_that_misses_a_leap_of_the_list_just_before_a_cut_confirms_no_height_twice() {
    for since_a_poll in [0, 500, 1000, 1500] {
        let mut net = Net::new(9, listing(2, 2..5));
        net.start_all();
        net.run(since_a_poll);
        reload_at(&mut net, 1..9, &listing(2, 2..9));
        net.run(250);
        cut_off(&mut net, [0, 2, 3]);
        assert!(confirmed_of_two(&mut net, 1) < 2, "two blocks are confirmed");
    }
}

#[test]
fn a_producer_that_takes_a_new_list_by_a_restart_during_a_cut_confirms_no_height_twice() {
    let mut net = Net::new(9, listing(2, 2..5));
    net.start_all();
    cut_off(&mut net, [0, 2, 3]);
    reload_at(&mut net, 4..9, &listing(2, 4..9));
    net.nodes[1].config.roster = listing(2, 4..9).into();
    net.start(1);
    net.run(6000);
    assert!(confirmed_of_two(&mut net, 1) < 2, "two blocks are confirmed");
}

#[test]
fn a_producer_that_misses_a_leap_of_the_list_during_a_cut_confirms_no_height_twice() {
    let mut net = Net::new(9, listing(2, 2..5));
    net.start_all();
    cut_off(&mut net, [0, 2, 3]);
    let (new, now) = (listing(2, 2..9), net.now);
    (1..9).for_each(|node| _ = net.mesh(node).set_roster(now, &new).unwrap());
    let first = put(&mut net, 1, 0);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    net.run(10);
    assert!(!(first.is_ok() && net.confirm(1, 1).is_safe()), "two blocks are confirmed");
}

#[test]
fn a_producer_with_an_old_list_confirms_nothing_once_its_witnesses_are_out_of_touch() {
    let mut net = with_an_old_list(1);
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    cut_off(&mut net, [0, 2, 3]);
    net.run(5000);
    assert!(put(&mut net, 2, 0).is_err());
    cut_off(&mut net, []);
    net.run(10_000);
    assert!(net.confirm(0, 2).is_safe());
}

#[test]
fn a_producer_with_an_old_list_confirms_nothing_just_after_a_cut() {
    let mut net = with_an_old_list(1);
    cut_off(&mut net, [0, 2, 3]);
    assert!(put(&mut net, 1, 0).is_err(), "the other side can deny it");
}

#[test]
fn a_producer_with_an_old_list_confirms_no_height_that_another_has_confirmed() {
    let mut net = with_an_old_list(2);
    cut_off(&mut net, [0, 2, 3]);
    assert!(put(&mut net, 1, 0).is_err());
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    net.run(10);
    assert!(net.confirm(1, 1).is_safe());
    cut_off(&mut net, []);
    net.run(10_000);
    assert!(!net.confirm(0, 1).is_safe());
}

/// Node 0 is hidden behind node 1. Of ten members, `stale` have missed a change of the roster.
fn hidden_with(old: Vec<Member>, new: Vec<Member>, stale: &[usize]) -> Net {
    let [old, new] = [old, new].map(|mut all| {
        all[0].address = MemberAddress::default();
        roster(all, Schedule::Any)
    });
    let mut net = Net::new(10, new);
    stale.iter().for_each(|&node| net.nodes[node].config.roster = old.clone().into());
    net.nodes[0].config.pins = vec![pin(1)];
    net.nodes[1].config.pins = vec![Pin::of(&identity(0), MemberAddress::default())];
    net.start_all();
    net
}

#[test]
fn a_hidden_producer_with_an_old_list_confirms_nothing_once_its_sentry_is_out_of_touch() {
    for stale in [&[0][..], &[0, 1]] {
        let [mut old, mut new] = [members(10, 1), members(10, 1)];
        old[0].witnesses = (2..5).map(|node| identity(node).key()).collect();
        new[0].witnesses = (2..9).map(|node| identity(node).key()).collect();
        let mut net = hidden_with(old, new, stale);
        assert_eq!(put(&mut net, 1, 0), Ok(()));
        cut_off(&mut net, 0..4);
        net.run(5000);
        assert!(put(&mut net, 2, 0).unwrap_err().starts_with("Unconfirmed"), "{stale:?}");
    }
}

#[test]
fn a_hidden_producer_with_an_old_roster_confirms_nothing_on_a_minority_of_the_new_one() {
    let mut net = hidden_with(members(8, 1), members(10, 1), &[0]);
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    cut_off(&mut net, 0..6);
    assert!(put(&mut net, 2, 0).unwrap_err().starts_with("Unconfirmed"));
}

#[test]
fn a_new_list_denies_nothing_that_a_hidden_producer_confirms_on_an_island_with_the_old() {
    let [mut old, mut new] = [members(10, 1), members(10, 1)];
    old[0].witnesses = (2..5).map(|node| identity(node).key()).collect();
    new[0].witnesses = (2..9).map(|node| identity(node).key()).collect();
    new[0].address = MemberAddress::default();
    let mut net = hidden_with(old.clone(), old, &[]);
    cut_off(&mut net, 0..4);
    net.run(8000);
    let (new, now) = (roster(new, Schedule::Any), net.now);
    (1..10).for_each(|node| _ = net.mesh(node).set_roster(now, &new).unwrap());
    net.run(15_000);
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    assert!((4..10).all(|node| net.request(node, 1) == "not_ready" && !net.is_ready(node)));
}

#[test]
fn a_producer_that_loses_its_place_confirms_no_block_that_was_waiting() {
    let mut net = Net::new(12, roster(members(12, 1), Schedule::Any));
    net.start_all();
    cut_off(&mut net, 0..3);
    net.produce(1);
    net.run(100);
    net.begin_confirming(0, 1);
    net.run(100);
    let mut standby = members(12, 2);
    standby[0] = members(12, 0).remove(0);
    net.reload(&roster(standby, Schedule::Any));
    net.run(11_000);
    assert_eq!(net.nodes[0].confirmations.last().map(|it| it.is_safe()), Some(false));
}

#[test]
fn nor_does_one_whose_term_is_cut_short() {
    let mut net = Net::new(8, roster(members(8, 1), Schedule::Any));
    net.start_all();
    chain(&mut net, 1..=2, 500, &[]);
    cut_off(&mut net, [0]);
    net.begin_confirming(0, 2);
    let mut standby = members(8, 2);
    (standby[0].last_height, standby[1].first_height) = (Some(1), Some(2));
    net.reload(&roster(standby, Schedule::Any));
    cut_off(&mut net, []);
    net.run(11_000);
    assert_eq!(net.nodes[0].confirmations.last().map(|it| it.is_safe()), Some(false));
}

#[test]
fn a_hidden_producer_confirms_again_once_it_has_the_list_of_its_stale_sentry() {
    let [mut old, mut new] = [members(10, 1), members(10, 1)];
    old[0].witnesses = (2..5).map(|node| identity(node).key()).collect();
    new[0].witnesses = (4..7).map(|node| identity(node).key()).collect();
    new[0].address = MemberAddress::default();
    let mut net = hidden_with(old.clone(), old, &[]);
    (2..4).for_each(|node| net.stop(node));
    net.run(8000);
    let new = refounded(roster(new, Schedule::Any), 0);
    for nodes in [&[1, 4, 5, 6, 7, 8, 9][..], &[0]] {
        let now = net.now;
        nodes.iter().for_each(|&node| _ = net.mesh(node).set_roster(now, &new).unwrap());
        net.run(3000);
    }
    assert_eq!(put(&mut net, 1, 0), Ok(()));
}

#[test]
fn a_sentry_that_is_a_juror_speaks_for_itself_although_the_other_has_the_old_list() {
    let listing = |witnesses: std::ops::Range<usize>| {
        let mut all = members(9, 2);
        for producer in &mut all[..2] {
            producer.witnesses = witnesses.clone().map(|node| identity(node).key()).collect();
        }
        all[0].address = MemberAddress::default();
        roster(all, Schedule::Any).with_positions(rhizome_mesh::Positions::Trusted)
    };
    let mut net = Net::new(9, listing(2..9));
    [0, 2, 4].into_iter().for_each(|node| net.nodes[node].config.roster = listing(2..5).into());
    net.nodes[0].config.pins = vec![pin(2), pin(3)];
    for sentry in [2, 3] {
        net.nodes[sentry].config.pins = vec![Pin::of(&identity(0), MemberAddress::default())];
    }
    net.start_all();
    cut_off(&mut net, [0, 2, 3]);
    assert!(put(&mut net, 1, 0).unwrap_err().starts_with("Unconfirmed"));
}

#[test]
fn a_sentry_that_restarts_on_an_island_takes_no_producer_back_to_an_old_list() {
    let [mut old, mut new] = [members(10, 1), members(10, 1)];
    old[0].witnesses = (2..5).map(|node| identity(node).key()).collect();
    new[0].witnesses = (2..9).map(|node| identity(node).key()).collect();
    let mut net = hidden_with(old, new, &[0, 1]);
    cut_off(&mut net, 0..4);
    net.run(6000);
    net.stop(1);
    cut_off(&mut net, 0..2);
    net.start(1);
    net.run(3000);
    cut_off(&mut net, 0..4);
    assert!(put(&mut net, 1, 0).is_err());
}

#[test]
fn a_sentry_that_is_out_of_touch_does_not_outvote_one_that_knows_of_a_larger_roster() {
    let [old, new] = [4, 9].map(|public| {
        let mut all = members(public + 1, 1);
        all[0].address = MemberAddress::default();
        roster(all, Schedule::Any)
    });
    let mut net = Net::new(10, new.clone());
    (0..5).for_each(|node| net.nodes[node].config.roster = old.clone().into());
    net.nodes[0].config.pins = vec![pin(1), pin(2)];
    for sentry in [1, 2] {
        net.nodes[sentry].config.pins = vec![Pin::of(&identity(0), MemberAddress::default())];
    }
    (0..5).for_each(|node| net.start(node));
    net.run(15_000);
    net.nodes[2].cut_from = (1..10).collect();
    let now = net.now;
    [1, 3, 4].into_iter().for_each(|node| _ = net.mesh(node).set_roster(now, &new).unwrap());
    (5..10).for_each(|node| net.start(node));
    net.run(15_000);
    cut_off(&mut net, 0..5);
    net.nodes[2].cut_from.clear();
    assert!(put(&mut net, 1, 0).unwrap_err().starts_with("Unconfirmed"));
}

#[test]
fn where_pins_are_the_jury_a_block_needs_half_of_them_besides_its_witnesses() {
    for is_public in [true, false] {
        let mut all = members(8, 1);
        all[0].witnesses = (1..4).map(|node| identity(node).key()).collect();
        let hidden = all.iter_mut().skip(usize::from(is_public));
        hidden.for_each(|member| member.address = MemberAddress::default());
        let mut net = Net::new(8, roster(all, Schedule::Any));
        for node in 1..8 {
            net.nodes[node].config.pins = vec![pin(0)];
            net.nodes[0].config.pins.push(Pin::of(&identity(node), MemberAddress::default()));
        }
        net.start_all();
        (5..8).for_each(|node| net.stop(node));
        assert_eq!(put(&mut net, 1, 0), Ok(()));
        net.stop(4);
        assert!(put(&mut net, 2, 0).is_err(), "the four that are down could deny it");
    }
}

fn reload_at(net: &mut Net, nodes: impl IntoIterator<Item = usize>, roster: &Roster) {
    let now = net.now;
    for node in nodes {
        net.mesh(node).set_roster(now, roster).expect("a roster of the same network");
    }
}

/// How many of the two producers get a confirmation for a block of their own at one height.
fn confirmed_of_two(net: &mut Net, height: u64) -> usize {
    let confirms = |&producer: &usize| {
        let is_signed = net.publish(producer, height, bytes(height, 1000, producer as u64)).is_ok();
        net.run(10);
        is_signed && net.confirm(producer, height).is_safe()
    };
    (0..2).filter(confirms).count()
}

#[test]
fn a_producer_and_its_standby_do_not_confirm_one_height_with_one_of_two_witnesses_each() {
    let [old, new] = [0, 1].map(|producer| {
        let mut all = members(8, 2);
        all[producer].witnesses = vec![identity(2).key(), identity(3).key()];
        all[1 - producer] = members(8, 0).swap_remove(1 - producer);
        roster(all, Schedule::Any)
    });
    let mut net = Net::new(8, old);
    net.start_all();
    reload_at(&mut net, [1, 3, 5, 7], &new);
    net.run(4000);
    assert_eq!(confirmed_of_two(&mut net, 1), 0);
    net.reload(&new);
    net.run(4000);
    assert_eq!(confirmed_of_two(&mut net, 2), 1);
}

#[test]
fn a_producer_that_takes_over_heights_needs_their_former_jury_until_that_has_reloaded() {
    let [old, new] = [None, Some(1)].map(|last_height| {
        let mut all = members(12, 2);
        all[0].witnesses = (2..6).map(|node| identity(node).key()).collect();
        all[1].witnesses = (8..12).map(|node| identity(node).key()).collect();
        all[0].last_height = last_height;
        roster(all, Schedule::Turns { length: 1 }).with_positions(rhizome_mesh::Positions::Trusted)
    });
    let mut net = Net::new(12, old);
    net.start_all();
    let height = (2..).find(|&height| net.owner(height) == 0).unwrap();
    chain(&mut net, 1..height, 500, &[]);
    reload_at(&mut net, [1, 8, 9, 10, 11], &new);
    net.run(4000);
    assert_eq!(confirmed_of_two(&mut net, height), 0, "neither side is a quorum");

    net.reload(&new);
    net.run(4000);
    assert_eq!(confirmed_of_two(&mut net, height + 2), 1);
    (2..8).for_each(|node| net.stop(node));
    assert_eq!(confirmed_of_two(&mut net, height + 4), 1);
}

#[test]
fn sentries_that_are_out_of_touch_still_tell_of_another_list() {
    let [old, new] = [2..5, 8..13].map(|listed| {
        let mut all = members(13, 2);
        all[0].address = MemberAddress::default();
        for producer in &mut all[..2] {
            producer.witnesses = listed.clone().map(|node| identity(node).key()).collect();
        }
        roster(all, Schedule::Any).with_positions(rhizome_mesh::Positions::Trusted)
    });
    let mut net = Net::new(13, old);
    for sentry in 5..8 {
        net.nodes[0].config.pins.push(pin(sentry));
        net.nodes[sentry].config.pins = vec![Pin::of(&identity(0), MemberAddress::default())];
    }
    net.start_all();
    reload_at(&mut net, [1].into_iter().chain(6..13), &new);
    net.run(5000);
    cut_off(&mut net, [0].into_iter().chain(2..8));
    net.run(10_000);
    assert_eq!(confirmed_of_two(&mut net, 1), 1);
}

#[test]
fn a_producer_with_an_old_list_confirms_nothing_that_has_yet_to_reach_the_new_jury() {
    let mut net = Net::new(16, roster(members(16, 1), Schedule::Any));
    net.start_all();
    let mut all = members(16, 1);
    all[0].witnesses = (12..16).map(|node| identity(node).key()).collect();
    reload_at(&mut net, 1..16, &roster(all, Schedule::Any));
    net.run(6000);
    (12..16).for_each(|node| net.nodes[node].held_jobs = Some(Vec::new()));
    let is_confirmed = put(&mut net, 1, 0).is_ok();
    cut_off(&mut net, 12..16);
    (12..16).for_each(|node| net.nodes[node].held_jobs = None);
    net.run(20_000);
    assert!(!is_confirmed || net.request(13, 1) != "404", "the new jury denies it");
}

#[test]
fn a_producer_that_takes_over_among_four_members_can_spare_one() {
    let [old, new] = [0, 1].map(|producer| {
        let mut all = members(4, 2);
        let others = (0..4).filter(|&node| node != producer);
        all[producer].witnesses = others.map(|node| identity(node).key()).collect();
        all[1 - producer] = members(4, 0).swap_remove(1 - producer);
        roster(all, Schedule::Any)
    });
    let mut net = Net::new(4, old);
    net.start_all();
    net.stop(3);
    net.reload(&new);
    net.run(4000);
    assert_eq!(confirmed_of_two(&mut net, 1), 1);
}

#[test]
fn where_pins_are_the_jury_half_of_them_may_be_down() {
    let mut all = members(9, 1);
    all[0].witnesses = (1..5).map(|node| identity(node).key()).collect();
    all[1..].iter_mut().for_each(|member| member.address = MemberAddress::default());
    let mut net = Net::new(9, roster(all, Schedule::Any));
    for node in 1..9 {
        net.nodes[node].config.pins = vec![pin(0)];
        net.nodes[0].config.pins.push(Pin::of(&identity(node), MemberAddress::default()));
    }
    net.start_all();
    (5..9).for_each(|node| net.stop(node));
    assert_eq!(put(&mut net, 1, 0), Ok(()));
}
