//! Networks whose roster leaves finality to the host.

use std::ops::{Range, RangeInclusive};

use rhizome_mesh::{
    BlockName, Finality, Genesis, Height, Member, MemberAddress, NoBlock, NotReady, Positions,
    Roster,
};
use rhizome_node::ConfigError;
use rhizome_node::sans_io::check_reload;

use crate::net::{Net, TURNS, bytes, members, pin, roster};

fn witnessed(members: Vec<Member>) -> Roster {
    roster(members, TURNS).with_positions(Positions::Given)
}

fn hosted(members: Vec<Member>) -> Roster {
    witnessed(members).with_finality(Finality::Host)
}

/// Nodes that run, and whose hosts have said nothing yet.
fn running(count: usize, roster: Roster) -> Net {
    let mut net = Net::new(count, roster);
    net.nodes.iter_mut().for_each(|node| node.gives_word = false);
    net.start_all();
    net
}

/// Node 0 has produced these blocks, and all have them.
fn chain(count: usize, heights: RangeInclusive<u64>) -> Net {
    let mut net = running(count, hosted(members(count, 1)));
    net.vouch(0, 0);
    extend(&mut net, heights);
    net
}

fn extend(net: &mut Net, heights: RangeInclusive<u64>) {
    for height in heights {
        net.tell(0..net.nodes.len(), height);
        net.produce(height);
        net.run(300);
    }
    net.run(3000);
}

fn put(net: &mut Net, height: u64) -> Result<(), String> {
    net.publish(0, height, bytes(height, 1000, 1))
}

fn ready(net: &Net, nodes: Range<usize>) -> usize {
    nodes.filter(|&node| net.is_ready(node)).count()
}

fn why_unready(net: &mut Net, node: usize) -> Option<NotReady> {
    let now = net.now;
    net.mesh(node).readiness(now).err()
}

fn restart_empty(net: &mut Net, nodes: Range<usize>) {
    for node in nodes {
        net.wipe(node);
        net.start(node);
    }
}

fn judge(net: &Net, node: usize, next: &Roster) -> Result<(), ConfigError> {
    let node = &net.nodes[node];
    check_reload(
        net.now,
        node.mesh.as_ref().expect("a running node"),
        &node.disk.ledger,
        next,
        false,
    )
}

#[test]
fn a_block_needs_no_receipt_and_nothing_of_an_epoch_is_saved() {
    let mut net = chain(6, 1..=3);
    (1..6).for_each(|node| net.stop(node));
    extend(&mut net, 4..=4);
    let answer = net.confirm(0, 4);
    assert!(answer.is_left_to_host && answer.result().is_ok());
    assert!(!net.nodes[0].disk.ledger.is_confirmed(answer.name()));
    assert_eq!(net.unconfirmed(0), 0);
    assert!(net.nodes.iter().all(|node| node.disk.epoch.is_empty() && node.disk.claims.is_empty()));
}

#[test]
fn a_node_is_ready_only_once_it_has_been_given_the_position_since_its_start() {
    let mut net = chain(5, 1..=3);
    assert_eq!(ready(&net, 0..5), 5);
    net.start(3);
    net.run(15_000);
    assert_eq!(why_unready(&mut net, 3), Some(NotReady::NotTold));
    net.tell([3], 3);
    assert!(net.is_ready(3));
}

#[test]
fn no_node_denies_a_block_by_height_or_by_hash() {
    let mut net = Net::new(6, hosted(members(5, 1)));
    net.nodes[5].config.pins = vec![pin(1)];
    net.nodes[1].config.pins = vec![pin(5)];
    net.start_all();
    net.vouch(0, 0);
    extend(&mut net, 1..=2);
    let name = BlockName { height: Height(3), hash: [7; 32].into() };
    for node in [2, 5] {
        assert!(net.is_ready(node));
        assert_eq!(net.request(node, 3), "not_ready");
        let now = net.now;
        net.mesh(node).fetch(now, name);
        net.run(6000);
        assert_eq!(net.nodes[node].fetched, [(name, Err(NoBlock::NotHere))]);
    }
}

#[test]
fn a_producer_signs_nothing_after_a_start_until_its_host_has_spoken() {
    let mut net = chain(5, 1..=3);
    net.start(0);
    net.tell([0], 4);
    net.run(15_000);
    assert!(net.is_ready(0) && net.is_outdated(0));
    assert_eq!(put(&mut net, 4), Err("Outdated".into()));
    // A word that is too high costs heights until the next one.
    net.vouch(0, 9);
    assert_eq!(put(&mut net, 4), Err("TooOld".into()));
    net.vouch(0, 3);
    assert_eq!(put(&mut net, 4), Ok(()));
}

#[test]
fn a_word_that_is_too_low_is_overruled_by_the_disk_and_by_the_neighbours() {
    for is_wiped in [false, true] {
        let mut net = chain(5, 1..=2);
        // The last is beyond the horizon of a node that is at 0.
        extend(&mut net, 40..=40);
        if is_wiped {
            net.wipe(0);
        }
        net.start(0);
        net.vouch(0, 0);
        for step in 0..1500 {
            net.tell([0], if step < 700 { 0 } else { 40 });
            assert!([1, 2, 3, 39, 40].iter().all(|&height| put(&mut net, height).is_err()));
            net.run(10);
        }
        assert_eq!(put(&mut net, 41), Ok(()));
    }
}

#[test]
fn the_word_guards_a_block_that_a_lost_disk_has_given_only_to_absent_nodes() {
    let mut net = chain(7, 1..=2);
    [0, 1].into_iter().for_each(|node| net.nodes[node].side = 1);
    extend(&mut net, 3..=3);
    net.stop(1);
    net.nodes[0].side = 0;
    restart_empty(&mut net, 0..1);
    net.vouch(0, 3);
    net.tell([0], 3);
    net.run(15_000);
    assert_eq!([3, 4].map(|height| put(&mut net, height)), [Err("TooOld".into()), Ok(())]);
}

#[test]
fn an_island_of_empty_nodes_is_never_ready_whatever_its_size() {
    for size in [3, 7, 11] {
        let mut net = chain(12, 1..=3);
        let island = 12 - size..12;
        island.clone().for_each(|node| net.nodes[node].side = 1);
        restart_empty(&mut net, island.clone());
        net.tell(island.clone(), 4);
        assert!(!net.run_until(40_000, |net| ready(net, island.clone()) > 0), "{size}");
        assert_eq!(why_unready(&mut net, 11) == Some(NotReady::AmongEmpty), size > 6);

        net.nodes.iter_mut().for_each(|node| node.side = 0);
        assert!(net.run_until(40_000, |net| ready(net, 0..12) == 12), "{size}");
        assert_eq!(net.undelivered(11, 1..=3), 0);
    }
}

#[test]
fn an_island_whose_hosts_do_not_know_the_position_is_not_ready_below_a_quorum() {
    let mut net = chain(12, 1..=3);
    (4..12).for_each(|node| net.nodes[node].side = 1);
    restart_empty(&mut net, 4..12);
    net.tell(4..12, 0);
    assert!(!net.run_until(40_000, |net| ready(net, 4..12) > 0));
}

#[test]
fn a_new_chain_is_ready_with_a_quarter_down_although_its_first_rounds_fail() {
    let mut net = Net::new(12, hosted(members(12, 1)));
    (0..9).for_each(|node| net.start(node));
    (1..=3).for_each(|height| net.tell(0..9, height));
    assert!(net.run_until(20_000, |net| ready(net, 0..9) == 9));
}

#[test]
fn the_small_side_of_a_cut_is_not_ready_by_stake() {
    let mut entries = members(9, 1);
    entries[0].stake = 10;
    let mut net = running(9, hosted(entries));
    net.vouch(0, 0);
    extend(&mut net, 1..=1);
    (3..9).for_each(|node| net.nodes[node].side = 1);
    net.run(6000);
    assert_eq!([ready(&net, 0..3), ready(&net, 3..9)], [3, 0]);
}

#[test]
fn no_few_members_keep_a_large_network_from_being_ready() {
    let mut net = chain(120, 1..=1);
    let seats = witnessed(members(120, 1)).wish(2);
    let seated = (1..120).filter(|&node| seats.contains(&net.nodes[node].config.identity.key()));
    // These are over half of the seats that a public lot would draw.
    Vec::from_iter(seated.take(33)).into_iter().for_each(|node| net.stop(node));
    net.run(8000);
    extend(&mut net, 2..=2);
    assert_eq!(ready(&net, 0..120), 87);
}

#[test]
fn a_new_roster_counts_at_once_although_most_of_the_stake_leaves() {
    let all = members(14, 1);
    let next = hosted([&all[..2], &all[8..]].concat());
    let mut net = Net::new(14, hosted(all[..8].to_vec()));
    (0..8).for_each(|node| net.start(node));
    net.run(15_000);
    net.vouch(0, 0);
    (1..=2).for_each(|height| {
        net.tell(0..8, height);
        assert_eq!(put(&mut net, height), Ok(()));
        net.run(1000);
    });
    (2..8).for_each(|node| net.stop(node));
    judge(&net, 1, &next).unwrap();
    net.reload(&next);
    (8..14).for_each(|node| net.start(node));
    net.tell(0..14, 3);
    assert!(net.run_until(20_000, |net| ready(net, 0..14) == 8));
    assert_eq!(net.undelivered(13, 1..=2), 0);
}

#[test]
fn a_hidden_producer_and_its_one_sentry_need_no_lists() {
    let mut entries = members(2, 1);
    entries[0].address = MemberAddress::default();
    let mut net = Net::new(2, hosted(entries));
    net.nodes[0].config.pins = vec![pin(1)];
    net.nodes[1].config.pins = vec![pin(0)];
    net.start_all();
    net.vouch(0, 0);
    extend(&mut net, 1..=2);
    assert_eq!((ready(&net, 0..2), net.undelivered(1, 1..=2)), (2, 0));
}

#[test]
fn a_sole_producers_skips_are_no_gaps() {
    let mut net = Net::new(4, hosted(members(4, 1)));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.start_all();
    net.vouch(0, 0);
    (1..=30).for_each(|step| extend(&mut net, 2 * step - 1..=2 * step - 1));
    assert!(net.nodes.iter().all(|node| node.disk.floor > 20 && node.disk.gaps.is_empty()));
}

/// Six nodes in an epoch, with two confirmed blocks.
fn confirmed_chain() -> Net {
    let mut net = running(6, witnessed(members(6, 1)));
    extend(&mut net, 1..=2);
    assert!(net.confirm(0, 2).is_safe());
    net
}

#[test]
fn a_network_whose_witnesses_have_no_quorum_goes_on_once_finality_is_the_hosts() {
    let mut net = confirmed_chain();
    (4..6).for_each(|node| net.stop(node));
    extend(&mut net, 3..=3);
    net.nodes[0].confirmations.clear();
    net.begin_confirming(0, 3);
    net.run(1000);

    let next = hosted(members(6, 1));
    judge(&net, 0, &next).unwrap();
    net.reload(&next);
    // The waiting call is answered, and the witnesses' word since the start still counts.
    assert!(!net.run_until(6000, |net| ready(net, 0..4) < 4));
    assert!(matches!(net.nodes[0].confirmations[..], [answer] if answer.is_left_to_host));
    extend(&mut net, 4..=200);
    assert_eq!((net.unconfirmed(0), net.undelivered(3, 1..=200)), (0, 0));
    assert!(net.nodes[0].disk.floor > 3 && net.nodes[0].disk.abandoned.is_empty());
}

#[test]
fn a_producer_that_the_witnesses_have_not_cleared_needs_the_word_after_the_change() {
    let mut net = confirmed_chain();
    (3..6).for_each(|node| net.stop(node));
    net.start(0);
    net.run(10_000);
    net.reload(&hosted(members(6, 1)));
    net.run(1000);
    assert_eq!(put(&mut net, 3), Err("Outdated".into()));
}

#[test]
fn a_node_that_leaves_finality_to_the_host_by_mistake_is_down_as_a_witness_and_can_return() {
    let mut net = confirmed_chain();
    let (now, genesis) = (net.now, net.mesh(5).epoch().unwrap().genesis);
    net.mesh(5).set_roster(now, &hosted(members(6, 1))).unwrap();
    net.stop(4);
    extend(&mut net, 3..=3);
    assert!(!net.confirm(0, 3).is_safe());

    let old = witnessed(members(6, 1));
    let refusal = judge(&net, 5, &old);
    assert!(matches!(refusal, Err(ConfigError::WitnessesUnfounded(Some(line))) if line == genesis));
    let (now, back) = (net.now, old.with_genesis(genesis));
    judge(&net, 5, &back).unwrap();
    net.mesh(5).set_roster(now, &back).unwrap();
    assert!(!net.mesh(5).post().is_in_office(), "it must first copy from the others");
    assert!(net.confirm(0, 3).is_safe());
}

#[test]
fn a_network_gets_witnesses_by_a_refounding_whether_or_not_it_has_had_some() {
    for has_had_epoch in [false, true] {
        let mut net = if has_had_epoch { confirmed_chain() } else { chain(6, 1..=2) };
        net.reload(&hosted(members(6, 1)));
        net.run(1);
        extend(&mut net, 3..=5);

        let next = witnessed(members(6, 1));
        assert!(matches!(judge(&net, 1, &next), Err(ConfigError::WitnessesUnfounded(_))));
        let next = next.clone().with_genesis(Genesis::after(0, &next.wish(6), 5));
        judge(&net, 1, &next).unwrap();
        net.reload(&next);
        net.run(15_000);
        extend(&mut net, 6..=6);
        let answer = net.confirm(0, 6);
        assert!(answer.is_safe() && !answer.is_left_to_host);
        assert_eq!((ready(&net, 0..6), net.request(2, 7)), (6, "404"));
        assert!(!net.is_outdated(0) && net.nodes[0].disk.abandoned.values().all(|&spare| spare));
    }
}

/// Open: see `journal/bugs/hf9-returning-validator-refuses-the-roster.md`.
#[test]
#[should_panic(expected = "Disowning")]
fn a_validator_that_returns_after_all_its_fellows_have_left_takes_the_roster_in_force() {
    let mut all = members(7, 2);
    let chosen =
        |all: &[Member], nodes: [usize; 4]| hosted(nodes.map(|node| all[node].clone()).into());
    let mut net = Net::new(7, chosen(&all, [0, 2, 3, 4]));
    for node in [0, 2, 3, 4] {
        net.start(node);
    }
    net.tell(0..7, 0);
    net.run(5000);
    net.vouch(0, 0);
    extend(&mut net, 1..=4);
    assert_eq!(net.undelivered(2, 1..=4), 0);
    [2, 0, 3, 4].into_iter().for_each(|node| net.stop(node));

    all[1].first_height = Some(5);
    let in_force = chosen(&all, [1, 2, 5, 6]);
    for node in [1, 5, 6] {
        net.nodes[node].config.roster = in_force.clone().into();
        net.start(node);
    }
    net.start(2);
    net.tell(0..7, 100);
    net.run(30_000);
    judge(&net, 2, &in_force).unwrap();
}
