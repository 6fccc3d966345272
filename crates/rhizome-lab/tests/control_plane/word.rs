//! What "ready" and 404 rest on at each kind of node, under each finality. `docs/guarantees.md` has the table.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Finality, Height, Member, MemberAddress, NoBlock, Origin, Positions, Roster};

use crate::net::{Net, TURNS, address, members, roster};
use crate::pins::link;

/// The members are the nodes below this one, and the first produces.
pub const SUBJECT: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Member,
    Transport,
    Hidden,
    Follower,
    OpenFollower,
    /// No member has an address, and each pins the two beside it.
    InRing,
}

pub fn given(members: Vec<Member>, finality: Finality) -> Roster {
    roster(members, TURNS).with_positions(Positions::Given).with_finality(finality)
}

fn hide(member: &mut Member) {
    member.address = MemberAddress::default();
}

pub fn follow_openly(net: &mut Net, follower: usize, members: &[usize]) {
    net.nodes[follower].config.openness.bootstrap = Some(vec![address(members[0])]);
    for &member in members {
        net.nodes[member].config.openness.followers = Some(2);
    }
}

/// [`SUBJECT`] is of this kind, and its pins or parents are among nodes 5 and 6, or else node 0.
pub fn layout(kind: Kind, finality: Finality) -> Net {
    let mut entries = members(SUBJECT + 1, 1);
    match kind {
        Kind::Member => {}
        Kind::Transport => entries[SUBJECT].stake = 0,
        Kind::Hidden => hide(&mut entries[SUBJECT]),
        Kind::Follower | Kind::OpenFollower => entries.truncate(SUBJECT),
        Kind::InRing => entries.iter_mut().for_each(hide),
    }
    let mut net = Net::new(SUBJECT + 1, given(entries, finality));
    match kind {
        Kind::Member => {}
        Kind::Transport => net.nodes[SUBJECT].disk.origin = Origin::Memory,
        Kind::Hidden | Kind::Follower => {
            [5, 6].into_iter().for_each(|pin| link(&mut net, pin, SUBJECT))
        }
        Kind::OpenFollower => follow_openly(&mut net, SUBJECT, &[5, 6]),
        Kind::InRing => {
            (0..=SUBJECT).for_each(|node| link(&mut net, node, (node + 1) % (SUBJECT + 1)))
        }
    }
    net
}

/// The network with three blocks, which all nodes have.
pub fn begun(mut net: Net) -> Net {
    net.start_all();
    net.tell(0..net.nodes.len(), 1);
    net.vouch(0, 0);
    extend(&mut net, 1..=3);
    assert!(net.run_until(20_000, |net| (0..net.nodes.len()).all(|node| net.is_ready(node))));
    net
}

/// Node 0 gets these blocks confirmed, as far as the network confirms any.
pub fn extend(net: &mut Net, heights: RangeInclusive<u64>) {
    for height in heights {
        net.tell(0..net.nodes.len(), height);
        net.produce(height);
        net.run(200);
        assert!(net.confirm(0, height).result().is_ok());
    }
}

pub fn cut_off(net: &mut Net, island: &[usize]) {
    for (index, node) in net.nodes.iter_mut().enumerate() {
        node.side = island.contains(&index).into();
    }
}

fn lose_disks(net: &mut Net, nodes: &[usize]) {
    for &node in nodes {
        let origin = net.nodes[node].disk.origin;
        net.wipe(node);
        net.nodes[node].disk.origin = origin;
        net.start(node);
    }
}

pub fn set_roster(net: &mut Net, nodes: &[usize], roster: &Roster) {
    for &node in nodes {
        net.nodes[node].config.roster = Arc::new(roster.clone());
        let now = net.now;
        net.mesh(node).set_roster(now, roster).expect("a roster of the same network");
    }
}

/// A node that lacks the block at this height is neither ready nor denies the block, by height or by hash.
fn assert_gives_no_word(net: &mut Net, node: usize, height: u64) {
    assert!(!net.run_until(8000, |net| net.is_ready(node)), "{node} is ready");
    let name = net.mesh(0).header(Height(height)).expect("a block").name();
    let (now, since) = (net.now, net.now);
    net.mesh(node).poll_members(since);
    net.mesh(node).fetch(now, name);
    net.run(6000);
    assert!(net.mesh(node).is_absent(Height(height), since).is_err(), "{node} denies the height");
    assert!(!net.nodes[node].fetched.contains(&(name, Err(NoBlock::NotFound))));
}

/// After the heal the node gets ready, and not before it has the blocks.
fn assert_recovers(net: &mut Net, node: usize, heights: RangeInclusive<u64>) {
    cut_off(net, &[]);
    assert!(net.run_until(60_000, |net| net.is_ready(node)), "{node} stays unready");
    assert_eq!(net.undelivered(node, heights), 0, "{node} is ready too soon");
}

/// Plays a row of the table: a cut, and then as many lost disks as the finality allows.
fn play(kind: Kind, finality: Finality) {
    let mut net = begun(layout(kind, finality));
    let is_witnessed = finality == Finality::Witnesses;
    assert_eq!(net.request(SUBJECT, 4), if is_witnessed { "404" } else { "not_ready" });

    let small = if is_witnessed && kind == Kind::Member { &[6, 7][..] } else { &[5, 6, 7] };
    cut_off(&mut net, small);
    extend(&mut net, 4..=4);
    net.run(5000);
    assert_gives_no_word(&mut net, SUBJECT, 4);
    assert_recovers(&mut net, SUBJECT, 1..=4);

    let lost = if is_witnessed { small } else { &[2, 3, 4, 5, 6, 7] };
    net.run(5000);
    cut_off(&mut net, lost);
    lose_disks(&mut net, lost);
    net.tell(lost.iter().copied(), 5);
    // Transports cannot tell a common restart from a new chain.
    if is_witnessed || kind != Kind::Transport {
        assert_gives_no_word(&mut net, SUBJECT, 4);
        assert_recovers(&mut net, SUBJECT, 1..=4);
    }
}

macro_rules! rows {
    ($($name:ident: $kind:ident, $finality:ident;)*) => {$(
        #[test]
        fn $name() {
            play(Kind::$kind, Finality::$finality);
        }
    )*};
}

rows! {
    a_member_goes_by_the_witnesses: Member, Witnesses;
    a_transport_goes_by_the_witnesses: Transport, Witnesses;
    a_hidden_member_goes_by_the_witnesses: Hidden, Witnesses;
    a_follower_goes_by_the_witnesses: Follower, Witnesses;
    an_open_follower_goes_by_the_witnesses: OpenFollower, Witnesses;
    a_member_goes_by_its_sample: Member, Host;
    a_transport_goes_by_its_sample: Transport, Host;
    a_hidden_member_goes_by_the_samples_of_its_pins: Hidden, Host;
    a_follower_goes_by_the_samples_of_its_pins: Follower, Host;
    an_open_follower_goes_by_a_public_lot: OpenFollower, Host;
    a_member_of_a_hidden_ring_goes_by_most_members: InRing, Host;
}

#[test]
fn a_member_of_a_hidden_network_goes_by_the_producers_witnesses() {
    let mut entries = members(5, 1);
    entries.iter_mut().for_each(hide);
    let mut net = Net::new(5, given(entries, Finality::Witnesses));
    (1..5).for_each(|node| link(&mut net, 0, node));
    link(&mut net, 3, 4);
    let mut net = begun(net);
    assert_eq!(net.request(4, 4), "404");
    cut_off(&mut net, &[4]);
    extend(&mut net, 4..=4);
    net.run(5000);
    assert_gives_no_word(&mut net, 4, 4);
    assert_recovers(&mut net, 4, 1..=4);
    cut_off(&mut net, &[3, 4]);
    lose_disks(&mut net, &[3, 4]);
    net.tell([3, 4], 5);
    assert_gives_no_word(&mut net, 4, 4);
    assert_recovers(&mut net, 4, 1..=4);
}

#[test]
fn a_follower_takes_no_word_of_pins_that_leave_finality_to_the_host() {
    let mut entries = members(9, 1);
    entries[0].witnesses = entries[..4].iter().map(|member| member.key).collect();
    let mut net = Net::new(10, given(entries.clone(), Finality::Witnesses));
    [7, 8].into_iter().for_each(|pin| link(&mut net, pin, 9));
    let mut net = begun(net);
    set_roster(&mut net, &[7, 8], &given(entries, Finality::Host));
    cut_off(&mut net, &[0, 1, 2, 3]);
    extend(&mut net, 4..=4);
    net.run(5000);
    assert!(net.is_ready(7), "its sample is on its side");
    assert_gives_no_word(&mut net, 9, 4);
}

#[test]
fn a_transport_and_its_follower_take_no_word_of_newcomers_that_are_not_in_office() {
    let (transport, follower) = (7, 8);
    let staked = |stakes: [u64; 8]| {
        let entries = members(8, 1).into_iter().zip(stakes);
        given(
            entries.map(|(member, stake)| Member { stake, ..member }).collect(),
            Finality::Witnesses,
        )
    };
    let mut net = Net::new(9, staked([1, 1, 1, 1, 0, 0, 0, 0]));
    net.nodes[transport].disk.origin = Origin::Memory;
    link(&mut net, transport, follower);
    let mut net = begun(net);
    let next = staked([1, 0, 0, 0, 3, 3, 3, 0]);
    cut_off(&mut net, &[0, 1, 2, 3]);
    set_roster(&mut net, &[4, 5, 6, transport, follower], &next);
    extend(&mut net, 4..=4);
    net.run(5000);
    for is_restarted in [false, true] {
        if is_restarted {
            lose_disks(&mut net, &[transport]);
            net.tell([transport], 4);
        }
        [transport, follower].into_iter().for_each(|node| assert_gives_no_word(&mut net, node, 4));
    }

    // It goes by the old witnesses until they have handed over, and then by the new ones.
    assert_recovers(&mut net, follower, 1..=4);
    set_roster(&mut net, &[0, 1, 2, 3], &next);
    net.run(15_000);
    (1..4).for_each(|node| net.stop(node));
    net.run(10_000);
    assert_eq!([transport, follower].map(|node| net.request(node, 5)), ["404"; 2]);
}

/// Seven members under the host's finality have 3 blocks. Five lose their disks, and are cut off from the other two.
fn island_of_lost_disks(retain_blocks: usize, has_writable_key: bool) -> Net {
    let mut net = Net::new(8, given(members(7, 1), Finality::Host));
    for node in &mut net.nodes {
        (node.config.retain_blocks, node.has_writable_key) = (retain_blocks, has_writable_key);
    }
    [0, 1].into_iter().for_each(|pin| link(&mut net, pin, 7));
    let mut net = begun(net);
    cut_off(&mut net, &[5, 6]);
    lose_disks(&mut net, &[0, 1, 2, 3, 4, 7]);
    net
}

fn go_on(net: &mut Net, heights: RangeInclusive<u64>) {
    net.vouch(0, heights.start() - 1);
    net.tell(0..net.nodes.len(), *heights.start());
    net.run(12_000);
    extend(net, heights);
}

fn is_any_ready(net: &Net) -> bool {
    [0, 1, 2, 3, 4, 7].into_iter().any(|node| net.is_ready(node))
}

#[test]
fn one_block_makes_no_island_of_lost_disks_ready_even_after_a_restart() {
    let mut net = island_of_lost_disks(128, false);
    go_on(&mut net, 4..=4);
    assert!(!net.run_until(10_000, is_any_ready));
    (0..5).for_each(|node| net.start(node));
    net.tell(0..5, 5);
    assert!(!net.run_until(20_000, is_any_ready));
    assert_recovers(&mut net, 1, 1..=4);

    // Disks that have caught up count again, also after a restart.
    net.run(10_000);
    (5..7).for_each(|node| net.stop(node));
    (0..5).for_each(|node| net.start(node));
    net.tell(0..5, 5);
    assert!(net.run_until(20_000, |net| (0..5).all(|node| net.is_ready(node))));
}

#[test]
fn an_island_of_lost_disks_is_ready_once_it_has_a_whole_window() {
    let mut net = island_of_lost_disks(8, false);
    go_on(&mut net, 4..=10);
    assert!(!net.run_until(6000, is_any_ready));
    extend(&mut net, 11..=11);
    assert!(net.run_until(20_000, |net| (0..5).all(|node| net.is_ready(node))));
}

#[test]
fn newcomers_keep_a_young_chain_ready_while_a_member_is_down() {
    // The newcomers get the chain's first block, or else the old members that are up meet every quorum.
    for (count, first) in [(12, 1), (7, 2)] {
        let mut net = Net::new(count, given(members(4, 1), Finality::Host));
        (0..4).for_each(|node| net.start(node));
        net.tell(0..4, 1);
        go_on(&mut net, first..=5);
        net.stop(3);
        net.reload(&given(members(count, 1), Finality::Host));
        (4..count).for_each(|node| net.start(node));
        net.tell(0..count, 6);
        net.run(10_000);
        let are_ready = |net: &Net| (0..count).all(|node| node == 3 || net.is_ready(node));
        assert!(net.run_until(20_000, are_ready), "of {count}");
    }
}

#[test]
fn a_follower_that_knows_of_blocks_takes_no_word_of_pins_that_may_be_founding() {
    for position_of_members in [None, Some(0)] {
        let mut net = island_of_lost_disks(128, false);
        if let Some(position) = position_of_members {
            net.tell(0..5, position);
        }
        net.tell([7], 4);
        assert!(!net.run_until(20_000, |net| net.is_ready(7)), "{position_of_members:?}");
    }
}

fn assert_position_0_begins_no_chain(has_writable_key: bool) {
    let mut net = island_of_lost_disks(128, has_writable_key);
    net.tell(0..8, 0);
    assert!(!net.run_until(20_000, is_any_ready), "it takes the chain for new");
    assert_recovers(&mut net, 1, 1..=3);
}

#[test]
fn keys_that_have_had_blocks_take_no_position_for_that_of_a_new_chain() {
    assert_position_0_begins_no_chain(true);
}

/// Open: see `journal/bugs/jn9-empty-disks-are-ready.md`.
#[test]
#[should_panic(expected = "it takes the chain for new")]
fn nor_do_keys_in_a_folder_that_keeps_no_record() {
    assert_position_0_begins_no_chain(false);
}

#[test]
fn the_small_side_of_a_hidden_ring_of_producers_is_not_ready() {
    let mut entries = members(7, 7);
    entries.iter_mut().for_each(hide);
    let mut net = Net::new(7, given(entries, Finality::Host));
    (0..7).for_each(|node| link(&mut net, node, (node + 1) % 7));
    net.start_all();
    net.tell(0..7, 1);
    (0..7).for_each(|node| net.vouch(node, 0));
    let produce = |net: &mut Net, heights| {
        for height in heights {
            net.tell(0..7, height);
            net.produce(height);
            net.run(500);
        }
    };
    produce(&mut net, 1..=7);
    let ready = |net: &Net| Vec::from_iter((0..7).filter(|&node| net.is_ready(node)));
    assert!(net.run_until(10_000, |net| ready(net).len() == 7));
    cut_off(&mut net, &[0, 1]);
    produce(&mut net, 10..=14);
    net.run(5000);
    assert!(!net.run_until(20_000, |net| ready(net) != [2, 3, 4, 5, 6]), "{:?}", ready(&net));
    // A pin that wakes is heard before its contacts are.
    for ms in 2500..2505 {
        net.nodes[1].is_paused = true;
        net.run(ms);
        net.nodes[1].is_paused = false;
        assert!(!net.run_until(3000, |net| net.is_ready(0)));
    }
    assert_recovers(&mut net, 0, 10..=14);
}

#[test]
fn a_hidden_ring_stays_ready_while_some_members_pass_on_no_contacts() {
    for upgraded in [1, 3] {
        let mut net = layout(Kind::InRing, Finality::Host);
        // These are the nodes around the producer.
        let is_upgraded = |node: usize| (node + upgraded / 2) % (SUBJECT + 1) < upgraded;
        for node in (0..=SUBJECT).filter(|&node| !is_upgraded(node)) {
            net.nodes[node].filter = Some(Box::new(|frame| !matches!(frame, Frame::Contacts(_))));
        }
        assert!(!begun(net).run_until(10_000, |net| !net.is_ready(0)));
    }
}

#[test]
fn producers_whose_terms_have_ended_keep_nobody_from_being_ready() {
    let mut entries = members(8, 8);
    entries[..4].iter_mut().for_each(|member| member.last_height = Some(4));
    entries[4..].iter_mut().for_each(|member| member.first_height = Some(5));
    let mut net = Net::new(9, given(entries, Finality::Host));
    follow_openly(&mut net, 8, &[4, 5]);
    net.start_all();
    (0..8).for_each(|node| net.vouch(node, 0));
    for height in 1..=6 {
        if height == 5 {
            (0..4).for_each(|node| net.stop(node));
        }
        net.tell(0..9, height);
        net.run(8000);
        net.produce(height);
        net.run(1000);
    }
    assert!((4..9).all(|node| net.is_ready(node)));
}

#[test]
fn a_former_witness_that_follows_openly_has_no_vote_on_its_old_disk() {
    let (leaver, other) = (4, 5);
    let staked = |stakes: &[u64]| {
        let entries = members(5, 1).into_iter().zip(stakes);
        given(
            entries.map(|(member, &stake)| Member { stake, ..member }).collect(),
            Finality::Witnesses,
        )
    };
    let mut net = Net::new(6, staked(&[0, 0, 0, 0, 1]));
    [leaver, other].into_iter().for_each(|node| follow_openly(&mut net, node, &[1, 2]));
    link(&mut net, leaver, other);
    let mut net = begun(net);
    let backup = net.nodes[leaver].disk.clone();
    for stakes in [&[1, 1, 1, 1, 0][..], &[1; 4]] {
        net.reload(&staked(stakes));
        net.run(15_000);
    }
    net.nodes[leaver].disk = backup;
    net.start(leaver);
    net.tell([leaver], 3);
    assert!(net.run_until(30_000, |net| net.is_ready(leaver)));
    cut_off(&mut net, &[leaver, other]);
    extend(&mut net, 4..=4);
    net.run(5000);
    assert_gives_no_word(&mut net, leaver, 4);
}

#[test]
fn a_witness_that_is_deleted_with_its_stake_goes_on_as_an_open_follower() {
    let mut net = Net::new(6, given(members(6, 1), Finality::Witnesses));
    follow_openly(&mut net, 5, &[1, 2]);
    let mut net = begun(net);
    net.reload(&given(members(5, 1), Finality::Witnesses));
    net.run(20_000);
    extend(&mut net, 4..=4);
    assert_recovers(&mut net, 5, 1..=3);
    assert_eq!((net.request(5, 5), net.mesh(5).epoch().is_none()), ("404", true));
}

/// Node 0 is the only public member, and produces. It and some others lose their disks while the other holders are down.
#[test]
fn lost_disks_of_under_a_third_of_the_listed_witnesses_deny_no_block() {
    for (count, listed, holders, lost) in [(10, 0, 7, &[0, 1, 2][..]), (6, 4, 4, &[0, 3])] {
        let mut entries = members(count, 1);
        entries[1..].iter_mut().for_each(hide);
        // Node 3 is no listed witness.
        let witnesses = [1, 2, 4].map(|node| entries[node].key);
        entries[0].witnesses = Vec::from_iter(witnesses.into_iter().take(listed));
        let mut net = Net::new(count, given(entries, Finality::Witnesses));
        (1..count).for_each(|node| link(&mut net, 0, node));
        let mut net = begun(net);
        assert_eq!(net.request(count - 1, 4), "404");
        cut_off(&mut net, &Vec::from_iter(holders..count));
        extend(&mut net, 4..=4);
        (0..holders).for_each(|node| net.stop(node));
        cut_off(&mut net, &[]);
        lose_disks(&mut net, lost);
        net.tell(0..count, 4);
        net.run(20_000);
        assert_ne!(net.request(count - 1, 4), "404", "of {count}");
    }
}

#[test]
fn a_hidden_successor_polls_for_itself_before_its_term_and_after_a_lost_disk() {
    let mut entries = members(5, 2);
    entries.iter_mut().for_each(hide);
    (entries[0].last_height, entries[1].first_height) = (Some(200), Some(201));
    let mut net = Net::new(5, roster(entries, TURNS));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 16);
    (0..2).for_each(|one| (one + 1..5).for_each(|other| link(&mut net, one, other)));
    net.start_all();
    net.stop(0);
    net.run(8000);
    assert!(net.is_ready(1), "it goes by the first producer");
    net.start(0);
    net.run(10_000);
    for height in 1..=350 {
        net.produce(height);
        net.run(if height == 200 { 5000 } else { 50 });
    }
    lose_disks(&mut net, &[1]);
    net.run(10_000);
    assert!(net.run_until(30_000, |net| (0..5).all(|node| net.is_ready(node))));
    net.produce(351);
    net.run(200);
    assert!(net.confirm(1, 351).is_safe());
}
