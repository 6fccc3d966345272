//! Handovers and foundings that one member, or ordinary operation, could once stall or split.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Member, MemberAddress, Positions, Roster, Schedule};

use crate::epochs::refounded;
use crate::net::{Net, TURNS, bytes, identity, members, pin, roster};

/// One member for each stake, of which the first few may sign any height.
fn staked(stakes: &[u64], producers: usize) -> Roster {
    let entry = |(member, &stake)| Member { stake, ..member };
    let all = members(stakes.len(), producers).into_iter().zip(stakes).map(entry).collect();
    roster(all, Schedule::Any).with_positions(Positions::Trusted)
}

/// Nearly equal stakes, which differ for each `version`.
fn restaked(count: usize, version: u64) -> Roster {
    let mut stakes = vec![100_000; count];
    stakes[1] += version;
    staked(&stakes, 1)
}

fn running(count: usize, roster: Roster) -> Net {
    let mut net = Net::new(count, roster);
    net.start_all();
    net
}

fn put(net: &mut Net, producer: usize, height: u64) -> Result<(), String> {
    net.publish(producer, height, bytes(height, 1000, producer as u64))?;
    net.run(10);
    net.confirm(producer, height).result().map_err(|error| format!("{error:?}"))
}

fn posts(net: &mut Net, nodes: impl IntoIterator<Item = usize>) -> String {
    let post = |node| {
        let (is_ready, post) = (net.is_ready(node), net.mesh(node).post());
        format!("{node}: {}/{:02x} {:?} ready={is_ready}; ", post.number, post.epoch[0], post.phase)
    };
    nodes.into_iter().map(post).collect()
}

/// The last member signs height 10, gives the block to node 1 and a dud to the others, and falls silent.
fn after_a_liars_early_block(all: &[Member]) -> Net {
    let mut net =
        running(4, roster(all.to_vec(), Schedule::Any).with_positions(Positions::Trusted));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.nodes[1].cut_from = vec![0, 2];
    let dud = net.dud(3, 10, 7);
    [0, 2].into_iter().for_each(|node| net.show(3, node, &dud));
    net.nodes[3].cut_from = vec![0, 2];
    assert_eq!(net.publish(3, 10, bytes(10, 1000, 1)), Ok(()));
    assert!(net.run_until(3000, |net| net.get(1, 10) == "200"));
    net.stop(3);
    net.nodes[1].cut_from.clear();
    net.run(15_000);
    assert_eq!(put(&mut net, 0, 2), Ok(()));
    net
}

#[test]
fn a_liars_block_that_only_one_witness_has_as_its_first_stalls_no_handover() {
    let mut net = after_a_liars_early_block(&members(4, 4));
    net.reload(&staked(&[11, 10, 10, 10], 4));
    net.run(60_000);
    assert_eq!(put(&mut net, 0, 3), Ok(()), "{}", posts(&mut net, 0..3));
}

#[test]
fn nor_does_it_stall_the_handover_that_deletes_the_liar() {
    let mut net = after_a_liars_early_block(&members(4, 4));
    net.nodes.truncate(3);
    net.reload(&staked(&[11, 10, 11], 3));
    net.run(60_000);
    assert_eq!(put(&mut net, 0, 3), Ok(()), "{}", posts(&mut net, 0..3));
}

#[test]
fn the_first_witness_of_a_refounding_keeps_no_other_out_of_office() {
    let mut net = running(4, staked(&[1; 4], 1));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.stop(3);
    net.nodes[1].cut_from = vec![2];
    net.reload(&refounded(staked(&[1; 4], 1), 100));
    net.run(1000);
    net.nodes[1].cut_from.clear();
    net.run(30_000);
    assert!((0..3).all(|node| net.is_ready(node)), "{}", posts(&mut net, 0..3));
}

#[test]
fn nor_does_a_block_that_most_hosts_have_cancelled_before_it_came() {
    let mut net = running(5, staked(&[0, 1, 1, 1, 1], 1));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.stop(4);
    let (now, name) = (net.now, net.dud(0, 2, 0).name());
    (2..4).for_each(|node| net.mesh(node).cancel(now, name));
    assert_eq!(net.publish(0, 2, bytes(2, 1000, 0)), Ok(()));
    net.run(5000);
    assert!((0..4).all(|node| net.is_ready(node)));
    net.reload(&staked(&[0, 10, 11, 10, 10], 1));
    net.run(30_000);
    assert!((0..4).all(|node| net.is_ready(node)), "{}", posts(&mut net, 0..4));
}

/// The milliseconds from a change of stake until a quorum is in office, and whether a node was unready meanwhile.
fn pause_of_a_handover(count: usize, window: usize) -> (u128, bool) {
    let mut net = Net::new(count, restaked(count, 0));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = window);
    net.start_all();
    for height in 1..=window as u64 {
        while net.publish(0, height, bytes(height, 1000, 0)).is_err() {
            net.run(50);
        }
        net.run(25);
    }
    net.run(5000);
    net.reload(&restaked(count, 1));
    let (began, mut was_unready) = (net.now, false);
    let in_office = |net: &Net| {
        let posts = net.nodes.iter().filter_map(|node| Some(node.mesh.as_ref()?.post()));
        posts.filter(|post| post.number == 1 && post.is_in_office()).count()
    };
    while in_office(&net) * 3 <= count * 2 && (net.now - began).as_secs() < 120 {
        net.run(100);
        was_unready |= !net.is_ready(1);
    }
    println!("{count} witnesses, {window} blocks: {:?}", net.now - began);
    ((net.now - began).as_millis(), was_unready)
}

#[test]
fn a_handover_of_few_witnesses_with_a_long_window_makes_no_node_unready() {
    let (ms, was_unready) = pause_of_a_handover(4, 4096);
    assert!(!was_unready, "the handover took {ms} ms");
}

#[test]
#[ignore = "takes minutes to fill the windows; .ci/run includes it"]
fn nor_does_one_of_many_witnesses_with_a_window_of_512() {
    let (ms, was_unready) = pause_of_a_handover(40, 512);
    assert!(!was_unready, "the handover took {ms} ms");
}

/// A chain of ten blocks a second changes its stakes every `period` tenths of a second, which reaches each host
/// within `spread` tenths. Gives the blocks refused, the waits failed, the tenths unready, and the last epoch.
fn under_changing_stakes(
    count: usize,
    (period, spread): (u64, u64),
    (seconds, seed): (u64, u64),
    down: usize,
) -> (usize, usize, usize, u64) {
    let mut net = Net::new(count, restaked(count, 0)).with_seed(seed);
    let mut rng = SmallRng::seed_from_u64(seed);
    net.nodes.iter_mut().for_each(|node| node.sync_ms = 10);
    net.nodes.iter_mut().for_each(|node| node.delay_ms = rng.random_range(5..50));
    net.start_all();
    let up = count - down;
    (up..count).for_each(|node| net.stop(node));
    net.run(6000);
    net.loss = 0.02;
    let (mut due, mut next) = (vec![u64::MAX; up], restaked(count, 0));
    let (mut height, mut refused, mut unready) = (1, 0, 0);
    for tick in 0..seconds * 10 {
        if tick % period == 0 {
            next = restaked(count, 1 + tick);
            due.fill_with(|| tick + rng.random_range(0..=spread));
        }
        for node in (0..up).filter(|&node| due[node] == tick) {
            let now = net.now;
            net.mesh(node).set_roster(now, &next).expect("a roster of the same network");
        }
        let is_signed = net.publish(0, height, bytes(height, 1000, 0)).is_ok();
        net.run(100);
        if is_signed {
            net.begin_confirming(0, height);
        }
        (height, refused) = (height + u64::from(is_signed), refused + usize::from(!is_signed));
        unready += usize::from(!net.is_ready(2));
    }
    net.reload(&next);
    net.run(12_000);
    let failed = net.nodes[0].confirmations.iter().filter(|ended| !ended.is_safe()).count();
    (refused, failed, unready, net.mesh(0).post().number)
}

fn assert_unharmed(runs: impl Iterator<Item = (String, (usize, usize, usize, u64))>) {
    let runs = Vec::from_iter(runs);
    assert!(runs.iter().all(|(_, (a, b, c, _))| a + b + c == 0), "{runs:?}");
}

#[test]
fn four_witnesses_confirm_all_blocks_while_stakes_keep_changing() {
    let cases = [(5, 2, 0), (10, 5, 0), (10, 5, 1), (20, 10, 1), (30, 25, 1), (103, 100, 1)];
    let cases = cases.into_iter().flat_map(|case| (1..2).map(move |seed| (case, seed)));
    assert_unharmed(cases.map(|((period, spread, down), seed)| {
        let run = under_changing_stakes(4, (period, spread), (40, seed), down);
        (format!("{period} {spread} {down} #{seed}"), run)
    }));
}

#[test]
fn a_newcomer_with_most_of_the_stake_founds_nothing_beside_witnesses_that_it_hears() {
    let mut net =
        Net::new(5, roster(members(4, 1), Schedule::Any).with_positions(Positions::Trusted));
    (0..4).for_each(|node| net.start(node));
    net.run(15_000);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.reload(&staked(&[1, 1, 1, 1, 10], 1));
    net.start(4);
    net.run(20_000);
    let before = posts(&mut net, 0..5);
    net.nodes[4].cut_from = vec![0, 1, 2];
    net.nodes[3].cut_from = vec![0, 1, 2];
    let is_confirmed = put(&mut net, 0, 2).is_ok();
    net.run(6000);
    assert!(!is_confirmed || net.request(4, 2) != "404", "{before}");
}

#[test]
fn a_sole_witness_that_loses_its_disk_after_a_handover_splits_no_network() {
    let mut net = running(4, staked(&[1, 1, 1, 10], 1));
    net.reload(&staked(&[1, 1, 1, 11], 1));
    net.run(5000);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.wipe(3);
    net.start(3);
    net.run(30_000);
    let numbers = [0, 3].map(|node| net.mesh(node).post().number);
    assert!(!net.is_ready(3) || numbers[0] == numbers[1], "{}", posts(&mut net, 0..4));
}

#[test]
fn an_empty_node_finds_the_epoch_when_the_producers_of_the_first_term_are_gone() {
    // Four producers hand over to a sole one, which has seven relays. Those had no stake to speak of.
    for has_host in [true, false] {
        let mut all = members(12, 5);
        (0..4).for_each(|node| (all[node].last_height, all[node].stake) = (Some(8), 10));
        all[4].first_height = Some(9);
        let mut net = running(12, roster(all, TURNS));
        net.tell(0..5, 0);
        for height in 1..=8 {
            crate::chain(&mut net, [height], 300, &[0, 1, 2, 3, 4]);
        }
        net.run(5000);
        (0..4).for_each(|node| net.stop(node));
        crate::chain(&mut net, 9..=400, 30, &[4]);
        net.wipe(11);
        net.start(11);
        net.tell(has_host.then_some(11), 400);
        let is_ready = net.run_until(40_000, |net| net.is_ready(11));
        assert!(is_ready, "host: {has_host}, {}", posts(&mut net, 4..12));
    }
}

#[test]
fn a_founding_outlasts_a_restart_of_its_first_witness() {
    let mut net = Net::new(4, staked(&[1; 4], 1));
    (1..3).for_each(|node| net.nodes[node].delay_ms = 40);
    (0..3).for_each(|node| net.start(node));
    let is_in_office =
        |net: &Net, node: usize| net.nodes[node].mesh.as_ref().unwrap().post().is_in_office();
    assert!(net.run_until(10_000, |net| (0..3).any(|node| is_in_office(net, node))));
    let first = (0..3).find(|&node| is_in_office(&net, node)).unwrap();
    (0..3).for_each(|node| net.stop(node));
    (0..3).for_each(|node| net.start(node));
    net.run(30_000);
    assert!((0..3).all(|node| net.is_ready(node)), "{first} {}", posts(&mut net, 0..3));
}

#[test]
fn one_of_ten_leads_nobody_away_although_it_was_one_of_three_before() {
    let mut net = running(10, staked(&[1, 1, 1, 0, 0, 0, 0, 0, 0, 0], 2));
    net.reload(&staked(&[1; 10], 2));
    net.run(60_000);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    let (now, own) = (net.now, refounded(staked(&[0, 0, 1, 0, 0, 0, 0, 0, 0, 0], 2), 0));
    net.mesh(2).set_roster(now, &own).unwrap();
    net.run(20_000);
    assert_eq!(net.mesh(0).post().number, 1, "{}", posts(&mut net, 0..10));
}

#[test]
fn a_node_that_goes_by_its_lot_soon_gets_a_block_that_all_holders_have_cancelled() {
    let mut net = running(170, staked(&[1; 170], 1));
    let (seats, near) = (net.mesh(0).witnesses().clone(), net.neighbours(0));
    let is_plain = |node: &usize| !seats.contains(&identity(*node).key()) && !near.contains(node);
    let plain = (1..170).find(is_plain).unwrap();
    for node in net.neighbours(plain) {
        net.nodes[node].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    }
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    let (now, name) = (net.now, net.signed[0].name());
    (0..170).filter(|&node| node != plain).for_each(|node| net.mesh(node).cancel(now, name));
    net.run(1000);
    assert_eq!(net.undelivered(plain, [1]), 1);
    net.nodes.iter_mut().for_each(|node| node.filter = None);
    let began = net.now;
    assert!(net.run_until(40_000, |net| net.undelivered(plain, [1]) == 0));
    assert!((net.now - began).as_secs() < 7, "it took {:?}", net.now - began);
}

#[test]
fn a_hidden_producers_blocks_flow_while_one_of_its_two_witnesses_is_down_and_are_confirmed_after() {
    let mut all = members(3, 1);
    all[0].address = MemberAddress::default();
    let mut net = Net::new(3, roster(all, Schedule::Any));
    net.nodes[0].config.pins = vec![pin(1), pin(2)];
    (1..3).for_each(|node| net.nodes[node].config.pins = vec![pin(0)]);
    net.start_all();
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.stop(2);
    net.run(15_000);
    assert!(put(&mut net, 0, 2).is_err());
    assert_eq!(net.get(1, 2), "200");
    net.start(2);
    assert!(net.confirm(0, 2).is_safe());
}

#[test]
fn a_producer_with_a_standby_goes_on_while_its_one_relay_is_down() {
    let mut all = members(3, 2);
    (all[0].last_height, all[1].first_height) = (Some(999), Some(1000));
    let mut net = running(3, roster(all, Schedule::Any));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.stop(2);
    net.run(15_000);
    assert_eq!(put(&mut net, 0, 2), Ok(()));
}

#[test]
fn a_sparse_chain_has_no_gap_at_any_node_through_a_handover_to_newcomers() {
    let mut net = running(9, staked(&[1, 1, 1, 1, 0, 0, 0, 0, 0], 1));
    for step in 1..=500 {
        if step == 200 {
            net.reload(&staked(&[0, 0, 0, 1, 1, 1, 1, 1, 1], 1));
        }
        assert_eq!(net.publish(0, step * 3, bytes(step * 3, 1000, 0)), Ok(()));
        net.run(20);
        net.begin_confirming(0, step * 3);
    }
    net.run(11_000);
    let gaps = Vec::from_iter(net.nodes.iter().map(|node| node.disk.gaps.len()));
    let safe = net.nodes[0].confirmations.iter().filter(|ended| ended.is_safe()).count();
    assert_eq!((gaps, safe), (vec![0; 9], 500));
    assert_eq!([0, 4].map(|node| net.request(node, 1499)), ["404"; 2]);
}

#[test]
fn a_handover_to_a_newcomer_that_has_just_started_leaves_old_holes_deniable() {
    let all = |stakes: &[u64]| staked(stakes, 2);
    let mut net = Net::new(7, all(&[1, 1, 1, 1]));
    (0..4).for_each(|node| net.start(node));
    net.run(15_000);
    for step in 1..=128 {
        assert_eq!(net.publish(0, step * 3, bytes(step * 3, 200_000, 0)), Ok(()));
        net.run(50);
    }
    net.run(3000);
    assert_eq!(net.request(0, 10), "404");
    net.reload(&all(&[1, 1, 1, 1, 2, 2, 2]));
    (4..7).for_each(|node| net.start(node));
    net.run(40_000);
    let answers = Vec::from_iter((1..128).map(|step| net.request(0, step * 3 + 1)));
    assert_eq!(answers, ["404"; 127], "{}", posts(&mut net, 0..7));
}

#[test]
fn a_rolling_restart_with_new_stakes_and_one_witness_down_stops_no_201() {
    let mut net = running(7, restaked(7, 0));
    net.stop(6);
    let mut height = 0;
    for node in (0..6).rev() {
        net.stop(node);
        net.run(1000);
        net.nodes[node].config.roster = restaked(7, 1).into();
        net.start(node);
        assert!(net.run_until(8000, |net| net.is_ready(node)), "{}", posts(&mut net, 0..6));
        height += 1;
        assert_eq!(put(&mut net, 0, height), Ok(()));
    }
}

#[test]
fn a_producer_that_restarts_while_stakes_keep_changing_soon_signs() {
    let mut net = running(7, restaked(7, 0));
    net.stop(6);
    net.run(3000);
    for version in 1..60 {
        if version == 10 {
            net.stop(0);
        } else if version == 12 {
            net.start(0);
        }
        net.reload(&restaked(7, version));
        net.run(1000);
    }
    assert!(net.has_heard_its_witnesses(0), "{}", posts(&mut net, 0..6));
}

#[test]
fn a_witness_that_returns_after_two_handovers_follows_the_few_that_it_knows() {
    let mut net = running(10, staked(&[0, 1, 1, 1, 1, 0, 0, 0, 0, 0], 1));
    net.stop(0);
    let first = net.nodes[0].config.roster.clone();
    net.reload(&staked(&[0, 0, 0, 0, 0, 1, 1, 1, 1, 1], 1));
    net.run(15_000);
    net.nodes[0].config.roster = first;
    net.start(0);
    assert!(net.run_until(10_000, |net| net.is_ready(0)), "{}", posts(&mut net, 0..10));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
}

#[test]
fn one_witness_that_moves_to_an_abandoned_epoch_is_ready_again() {
    let mut net = running(7, restaked(7, 0));
    let reload = |net: &mut Net, node: usize, version| {
        let now = net.now;
        net.mesh(node).set_roster(now, &restaked(7, version)).unwrap();
    };
    (0..4).for_each(|node| reload(&mut net, node, 1));
    net.run(30_000);
    reload(&mut net, 4, 1);
    let some_has_moved = |net: &mut Net| (0..7).any(|node| net.mesh(node).post().number == 1);
    assert!((0..1000).any(|_| {
        net.run(1);
        some_has_moved(&mut net)
    }));
    (0..5).for_each(|node| reload(&mut net, node, 0));
    net.run(60_000);
    assert!(
        (0..7).all(|node| net.is_ready(node)),
        "a witness is stranded: {}",
        posts(&mut net, 0..7)
    );
    let has_moved = |node: &usize| net.mesh(*node).post().number == 1;
    let [moved] = Vec::from_iter((0..7).filter(has_moved))[..] else { panic!("not one has moved") };
    assert_eq!(put(&mut net, 0, 2), Ok(()));
    assert_eq!([1, 2].map(|height| net.request(moved, height)), ["404", "200"]);
    assert!(!net.mesh(moved).post().is_in_office());

    net.reload(&restaked(7, 2));
    net.run(15_000);
    assert!(net.mesh(moved).post().is_in_office(), "{}", posts(&mut net, 0..7));
    assert!(net.is_ready(moved));
}

#[test]
fn terms_of_twenty_blocks_with_other_producers_stop_no_201() {
    let mut all = members(12, 9);
    for (term, member) in all.iter_mut().enumerate().take(9) {
        member.first_height = Some(term as u64 * 20 + 1);
        member.last_height = Some(term as u64 * 20 + 60);
    }
    let mut net = running(12, roster(all, TURNS));
    net.tell(0..12, 0);
    for height in 1..=220 {
        let owner = net.owner(height);
        assert_eq!(put(&mut net, owner, height), Ok(()), "{height} {}", posts(&mut net, 0..12));
        net.tell(0..12, height);
        net.run(10);
    }
}

#[test]
fn a_handover_ends_although_a_liar_has_filled_each_witness_with_other_early_blocks() {
    let all = |stakes: &[u64]| {
        let entry = |(member, &stake)| Member { stake, ..member };
        let all = members(4, 4).into_iter().zip(stakes).map(entry).collect();
        roster(all, Schedule::Any).with_positions(Positions::Given)
    };
    let mut net = running(4, all(&[1; 4]));
    net.tell(0..4, 1);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.nodes[1].cut_from = vec![0, 2];
    net.nodes[3].cut_from = vec![0, 2];
    for height in 10..60 {
        net.nodes[3].cut_from.clear();
        let dud = net.dud(3, height, 7);
        [0, 2].into_iter().for_each(|node| net.show(3, node, &dud));
        net.nodes[3].cut_from = vec![0, 2];
        let (now, block) = (net.now, bytes(height, 1000, 1));
        net.mesh(3).publish(now, rhizome_mesh::Height(height), block).unwrap();
        net.run(15);
    }
    net.run(300);
    net.stop(3);
    net.nodes[1].cut_from.clear();
    net.reload(&all(&[11, 10, 10, 10]));
    net.run(30_000);
    assert_eq!(put(&mut net, 0, 2), Ok(()), "{}", posts(&mut net, 0..3));
}

#[test]
fn handovers_go_on_while_hosts_load_a_new_roster_in_turn_every_2_s() {
    let mut net = running(7, restaked(7, 0));
    let mut numbers = Vec::new();
    for version in 1..=60 {
        let next = restaked(7, version);
        for node in 0..7 {
            let now = net.now;
            net.mesh(node).set_roster(now, &next).unwrap();
            net.run(200);
        }
        net.run(600);
        numbers.push(crate::epochs::number(&mut net, 0).expect("an epoch"));
    }
    let longest = numbers.chunk_by(|one, next| one == next).map(<[_]>::len).max();
    assert!(longest < Some(20), "no epoch has begun for 40 s: {numbers:?}");
}
