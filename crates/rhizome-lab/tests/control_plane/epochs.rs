//! Who is in office: stake, foundings, handovers, and witnesses that have lost their disks.

use std::ops::Range;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Genesis, Member, Origin, Positions, Roster, Schedule};

use crate::net::{Net, bytes, identity, members, pin, roster};

/// The roster with the operator's override, which takes over from any epoch of a test.
pub fn refounded(roster: Roster, above: u64) -> Roster {
    let genesis = Genesis::after(100, &roster.wish(above + 1), above);
    roster.with_genesis(genesis)
}

/// So many members, of which the first two may sign any height and only these have stake.
pub fn staked(count: usize, witnesses: Range<usize>) -> Roster {
    let mut all = members(count, 2);
    (0..count).for_each(|node| all[node].stake = witnesses.contains(&node).into());
    roster(all, Schedule::Any).with_positions(Positions::Trusted)
}

pub fn running(count: usize, roster: Roster) -> Net {
    let mut net = Net::new(count, roster);
    net.start_all();
    net
}

pub fn cut_off(net: &mut Net, nodes: impl IntoIterator<Item = usize>) {
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    nodes.into_iter().for_each(|node| net.nodes[node].side = 1);
}

pub fn put(net: &mut Net, producer: usize, height: u64) -> Result<(), String> {
    net.publish(producer, height, bytes(height, 1000, producer as u64))?;
    net.run(10);
    net.confirm(producer, height).result().map_err(|error| format!("{error:?}"))
}

pub fn number(net: &mut Net, node: usize) -> Option<u64> {
    net.mesh(node).epoch().map(|epoch| epoch.number)
}

#[test]
fn three_of_seven_seats_with_97_percent_confirm_and_four_with_3_percent_do_not() {
    for stakes in [[3300, 3200, 3200, 75, 75, 75, 75], [9500, 100, 100, 75, 75, 75, 75]] {
        let entry = |(member, stake)| Member { stake, ..member };
        let all = members(7, 7).into_iter().zip(stakes).map(entry).collect();
        let mut net = running(7, roster(all, Schedule::Any).with_positions(Positions::Trusted));
        cut_off(&mut net, 3..7);
        net.run(6000);
        assert!(put(&mut net, 3, 1).unwrap_err().starts_with("Unconfirmed"));
        assert_eq!(put(&mut net, 0, 1), Ok(()));
        assert_eq!([1, 4].map(|node| net.request(node, 2)), ["404", "not_ready"]);

        net.start(0);
        assert!(
            net.run_until(15_000, |net| net.is_ready(0)),
            "it waits for members that have next to no stake"
        );
        assert_eq!(put(&mut net, 0, 2), Ok(()));
    }
}

/// The last member misses a block. All that hold it stop, and some return with `disks` that lack it.
fn is_denied_after(
    net: &mut Net,
    holders: Range<usize>,
    back: Range<usize>,
    are_empty: bool,
) -> bool {
    let stale = holders.end..net.nodes.len();
    assert_eq!(put(net, 0, 1), Ok(()));
    net.run(3000);
    let backups = Vec::from_iter(net.nodes.iter().map(|node| node.disk.clone()));
    cut_off(net, stale.clone());
    assert_eq!(put(net, 0, 2), Ok(()));
    (0..holders.end).for_each(|node| net.stop(node));
    net.run(6000);
    cut_off(net, []);
    for node in back.clone() {
        net.nodes[node].disk = if are_empty { Default::default() } else { backups[node].clone() };
        net.start(node);
    }
    let is_wrong = net
        .run_until(20_000, |net| stale.clone().chain(back.clone()).any(|node| net.is_ready(node)))
        || net.request(stale.start, 2) == "404";
    (0..holders.end).filter(|node| !back.contains(node)).for_each(|node| net.start(node));
    assert!(
        net.run_until(30_000, |net| (0..stale.end).all(|node| net.is_ready(node))),
        "it never heals"
    );
    assert_eq!((net.get(stale.start, 2), put(net, 0, 3)), ("200", Ok(())));
    is_wrong
}

#[test]
fn an_empty_disk_counts_in_no_quorum_until_it_has_caught_up() {
    for (count, holders, emptied) in
        [(3, 2, 1..2), (4, 3, 0..2), (5, 4, 0..2), (7, 5, 1..4), (10, 7, 0..6)]
    {
        let mut net = running(count, roster(members(count, 1), Schedule::Any));
        assert!(!is_denied_after(&mut net, 0..holders, emptied, true), "of {count}");
    }
}

#[test]
fn nor_does_it_by_asking_the_witnesses_of_the_epoch_before() {
    let mut net = running(7, staked(7, 0..4));
    net.reload(&staked(7, 4..7));
    net.run(3000);
    cut_off(&mut net, [1, 2, 3, 6]);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    [0, 4].into_iter().for_each(|node| net.stop(node));
    net.wipe(5);
    cut_off(&mut net, []);
    net.run(6000);
    net.start(5);
    assert!(!net.run_until(20_000, |net| net.is_ready(6)));
}

#[test]
fn an_old_disk_does_not_vote_until_it_has_caught_up() {
    for (count, holders, restored) in [(3, 2, 1..2), (5, 4, 0..2), (7, 5, 1..3)] {
        let mut net = running(count, roster(members(count, 1), Schedule::Any));
        assert!(!is_denied_after(&mut net, 0..holders, restored, false), "of {count}");
    }
}

#[test]
fn blocks_that_are_signed_during_a_handover_are_confirmed_and_no_node_is_unready() {
    let mut net = running(10, staked(10, 0..5));
    net.loss = 0.2;
    for height in 1..=60 {
        if height == 20 {
            net.reload(&staked(10, 5..10));
        }
        assert_eq!(net.publish(0, height, bytes(height, 1000, 0)), Ok(()));
        net.run(10);
        net.begin_confirming(0, height);
        assert!(!net.run_until(90, |net| (0..10).any(|node| !net.is_ready(node))), "at {height}");
    }
    net.run(5000);
    assert_eq!(net.nodes[0].confirmations.iter().filter(|ended| ended.is_safe()).count(), 60);
    (1..5).for_each(|node| net.stop(node));
    assert_eq!((number(&mut net, 0), put(&mut net, 0, 61)), (Some(1), Ok(())));
}

#[test]
fn new_witnesses_that_hold_a_rival_of_a_confirmed_block_give_no_receipt_for_it() {
    let mut net = running(10, staked(10, 2..6));
    cut_off(&mut net, [1, 6, 7, 8, 9]);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    assert!(put(&mut net, 1, 1).unwrap_err().starts_with("Unconfirmed"));
    cut_off(&mut net, []);
    net.reload(&staked(10, 6..10));
    net.run(10_000);
    assert_eq!(number(&mut net, 1), Some(1));
    assert_eq!(format!("{:?}", net.confirm(1, 1).result()), "Err(TooOld)");
    assert_eq!(put(&mut net, 1, 2), Ok(()));
}

#[test]
fn witnesses_that_are_announced_and_never_start_change_nothing() {
    let mut net = Net::new(10, staked(10, 0..4));
    (0..4).for_each(|node| net.start(node));
    net.run(5000);
    net.reload(&staked(10, 0..10));
    net.run(20_000);
    assert_eq!((number(&mut net, 0), put(&mut net, 0, 1)), (Some(0), Ok(())));
    let status = net.mesh(0).epoch_status().unwrap();
    assert!(
        status.is_changing
            && (4..10).all(|node| status.change_waits_for.contains(&identity(node).key()))
    );
    assert_eq!(status.change_waits_for.len(), 6);
}

#[test]
fn only_the_producers_of_the_present_term_are_witnesses() {
    let mut all = members(9, 9);
    (5..7).for_each(|node| all[node].last_height = Some(2));
    (7..9).for_each(|node| all[node].first_height = Some(3));
    let mut net = running(9, roster(all, Schedule::Any).with_positions(Positions::Given));
    for height in 1..=5 {
        net.tell(0..9, height);
        assert_eq!(put(&mut net, 0, height), Ok(()));
    }
    [5, 6, 8].into_iter().for_each(|node| net.stop(node));
    net.run(8000);
    net.tell(0..9, 6);
    assert_eq!(put(&mut net, 0, 6), Ok(()));
    let status = net.mesh(0).epoch_status().unwrap();
    assert_eq!(
        (status.witnesses_up, status.witnesses_needed, status.absent),
        (6, 5, vec![identity(8).key()])
    );
}

#[test]
fn with_a_genesis_newcomers_on_an_island_found_no_epoch_of_their_own() {
    let first = staked(10, 0..4);
    let genesis = Genesis::of(&first.wish(1));
    let next = staked(10, 4..10).with_genesis(genesis);
    let mut net = Net::new(10, first);
    (0..4).for_each(|node| net.start(node));
    net.run(5000);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.reload(&next);
    cut_off(&mut net, 4..10);
    (4..10).for_each(|node| net.start(node));
    net.run(20_000);
    assert_eq!((number(&mut net, 5), net.request(5, 1)), (None, "not_ready"));

    // Nobody that they wish for has an epoch, so they must first join without stake.
    cut_off(&mut net, []);
    net.reload(&staked(10, 0..4).with_genesis(genesis));
    assert!(net.run_until(30_000, |net| (0..10).all(|node| net.is_ready(node))));
    net.reload(&next);
    net.run(5000);
    assert_eq!((number(&mut net, 5), net.request(5, 1)), (Some(1), "200"));
}

#[test]
fn a_node_that_has_missed_handovers_fetches_the_epoch_from_witnesses_that_it_never_knew() {
    let mut net = running(70, staked(70, 2..6));
    net.stop(0);
    for witnesses in [4..68, 6..70] {
        net.reload(&staked(70, witnesses));
        net.run(12_000);
    }
    (2..6).for_each(|node| net.stop(node));
    net.loss = 0.3;
    net.start(0);
    assert!(net.run_until(20_000, |net| net.is_ready(0)));
    assert_eq!((number(&mut net, 0), put(&mut net, 0, 1)), (Some(2), Ok(())));
}

#[test]
fn a_witness_tells_of_no_move_that_its_disk_has_not_synced() {
    let mut net = running(8, staked(8, 0..4));
    (2..4).for_each(|node| net.nodes[node].sync_ms = 20_000);
    net.reload(&staked(8, 4..8));
    net.run(10_000);
    assert!((4..8).all(|node| !net.mesh(node).post().is_in_office()));
    net.run(15_000);
    assert!((4..8).all(|node| net.mesh(node).post().is_in_office()));
}

/// Nodes 0 to 4 have block 1 from 0.3.0, and are down. The witnesses, 5 to 8, lack it and have just started.
fn upgraded_without_the_holders() -> Net {
    let mut net = running(9, staked(9, 5..9));
    (5..9).for_each(|node| net.stop(node));
    net.vouch(0, 0);
    assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
    net.run(2000);
    (0..5).for_each(|node| net.stop(node));
    for node in &mut net.nodes {
        (node.disk.epoch, node.disk.origin) = (Default::default(), Origin::BeforeEpochs);
    }
    (5..9).for_each(|node| net.start(node));
    net
}

/// 0.3.0 confirmed a block on half of the public members, whatever their stakes.
#[test]
fn upgraded_witnesses_copy_from_those_that_confirmed_blocks_before() {
    let mut net = upgraded_without_the_holders();
    assert!(!net.run_until(20_000, |net| net.is_ready(5)));
    (2..5).for_each(|node| net.start(node));
    assert!(!net.run_until(20_000, |net| net.is_ready(5)), "two members have not answered");
    net.start(1);
    assert!(net.run_until(20_000, |net| net.is_ready(5)));
    assert_eq!(net.get(5, 1), "200");
}

#[test]
fn a_large_network_stays_ready_by_vouchers_and_reads_the_witnesses_rarely() {
    let mut net = running(100, roster(members(100, 1), Schedule::Any));
    let seats = net.mesh(0).witnesses().clone();
    let plain = (1..100).find(|&node| !seats.contains(&identity(node).key())).unwrap();
    assert!(!net.run_until(65_000, |net| !net.is_ready(plain)));

    let seated = (0..100).filter(|&node| seats.contains(&identity(node).key()));
    cut_off(&mut net, seated.take(33));
    net.run(41_000);
    assert!(!net.is_ready(plain));
    assert_eq!(net.request(plain, 1), "not_ready");
}

#[test]
fn a_newcomer_among_three_takes_office_and_signs_although_the_third_has_never_run() {
    take_over_after_losing(|frame| matches!(frame, Frame::Poll(_)));
    take_over_after_losing(|frame| matches!(frame, Frame::Message(_)));
}

/// Node 1 takes over from node 0, with nodes 2 and 3 as its other witnesses. Node 3 never runs. Some of node 1's
/// questions are lost at first, so that it catches up or recalls later than the others could hand over.
fn take_over_after_losing(is_lost: fn(&Frame<'_>) -> bool) {
    let mut all = members(4, 2);
    let mut net = Net::new(4, roster(vec![all[0].clone(), all[2].clone()], Schedule::Any));
    [0, 2].into_iter().for_each(|node| net.start(node));
    net.run(5000);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    (all[0].last_height, all[1].first_height) = (Some(1), Some(2));
    net.reload(&roster(all, Schedule::Any));
    net.nodes[1].filter = Some(Box::new(move |frame| !is_lost(frame)));
    net.start(1);
    net.run(5000);
    net.nodes[1].filter = None;
    net.run(10_000);
    assert_eq!(put(&mut net, 1, 2), Ok(()));
    assert!(net.mesh(1).post().is_in_office());
}

/// Open: see `journal/bugs/g7-two-of-three-stall-after-a-restart.md`.
#[test]
#[should_panic = "the two are never ready"]
fn two_of_three_go_on_after_one_of_them_has_restarted() {
    let mut net = running(3, roster(members(3, 1), Schedule::Any));
    net.stop(2);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.start(0);
    net.run(70_000);
    assert_eq!(net.neighbours(0), [1]);
    assert!(net.is_ready(0) && net.is_ready(1), "the two are never ready");
    assert_eq!(put(&mut net, 0, 2), Ok(()));
}

#[test]
fn two_of_three_confirm_although_two_members_may_sign_any_height() {
    let mut net = running(5, staked(5, 0..3));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.stop(2);
    let result = put(&mut net, 0, 2);
    assert_eq!([0, 1, 3, 4].map(|node| net.get(node, 2)), ["200"; 4]);
    assert_eq!(result, Ok(()), "two of three confirm nothing");
}

#[test]
fn a_witness_that_a_reload_hides_reports_no_lost_quorum() {
    let mut all = members(5, 1);
    let mut net = Net::new(5, roster(all.clone(), Schedule::Any));
    net.nodes[4].config.pins = vec![pin(1), pin(2)];
    (1..3).for_each(|sentry| net.nodes[sentry].config.pins = vec![pin(4)]);
    net.start_all();
    assert!(net.mesh(4).epoch_status().is_some_and(|status| status.is_in_office));
    all[4].address = Default::default();
    net.reload(&roster(all, Schedule::Any));
    net.run(30_000);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    assert!(net.run_until(5000, |net| net.is_ready(4) && net.get(4, 1) == "200"));
    assert_eq!(net.mesh(4).epoch_status().map(|status| status.witnesses_up), None);
}
