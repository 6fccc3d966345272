//! How open followers find parents, and get the chain through those.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Finality, Height, Outgoing, Positions, PublicKey, Schedule, Time};

use crate::net::{HIGH_PORTS, Meddler, Net, TURNS, address, bytes, members, roster};
use crate::pins::link;
use crate::word::{
    Kind, SUBJECT, begun, cut_off, extend, follow_openly, given, layout, set_roster,
};

#[test]
fn an_open_follower_gets_the_confirmed_block_after_a_losers_header() {
    for passes_names in [true, false] {
        let (loser, follower) = (1, 5);
        let roster = roster(members(5, 2), Schedule::Any).with_positions(Positions::Given);
        let mut net = Net::new(6, roster);
        follow_openly(&mut net, follower, &[loser, 2, 3]);
        let mut net = begun(net);
        net.nodes[follower].filter =
            Some(Box::new(move |frame| passes_names || !matches!(frame, Frame::NamesWanted(..))));
        net.tell(0..6, 4);
        cut_off(&mut net, &[loser, follower]);
        net.nodes[loser].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
        net.vouch(loser, 0);
        assert_eq!(net.publish(loser, 4, bytes(4, 1000, 1)), Ok(()));
        net.run(500);
        net.stop(loser);
        assert!(net.mesh(follower).header(Height(4)).is_some());
        assert_eq!(net.publish(0, 4, bytes(4, 1000, 0)), Ok(()));
        net.run(200);
        let winner = net.confirm(0, 4).name();
        net.run(6000);
        cut_off(&mut net, &[]);
        assert!(net.run_until(40_000, |net| net.is_ready(follower)));
        // Only the witnesses' names let the block take the first header's place.
        let is_rival = net.nodes[follower].disk.archive.contains_key(&winner);
        assert_eq!(
            (net.mesh(follower).has_stored(winner), is_rival),
            (passes_names, !passes_names)
        );
    }
}

#[test]
fn a_cancelled_block_keeps_no_open_follower_unready() {
    for finality in [Finality::Witnesses, Finality::Host] {
        for cancelling in [0..SUBJECT, SUBJECT..SUBJECT + 1] {
            let mut net = begun(layout(Kind::OpenFollower, finality));
            cut_off(&mut net, &[SUBJECT]);
            extend(&mut net, 4..=4);
            net.run(6000);
            let (now, name) = (net.now, net.mesh(0).header(Height(4)).expect("a block").name());
            cancelling.clone().for_each(|node| net.mesh(node).cancel(now, name));
            cut_off(&mut net, &[]);
            assert!(net.run_until(40_000, |net| net.is_ready(SUBJECT)), "{cancelling:?}");
            assert!(!net.run_until(10_000, |net| !net.is_ready(SUBJECT)), "{cancelling:?}");
            assert_eq!(net.undelivered(SUBJECT, [4]), usize::from(cancelling.contains(&SUBJECT)));
        }
    }
}

#[test]
fn a_new_open_follower_enters_a_later_producers_term() {
    let mut entries = members(6, 2);
    (entries[0].last_height, entries[1].first_height) = (Some(200), Some(201));
    let mut net = Net::new(7, roster(entries, TURNS));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 16);
    follow_openly(&mut net, 6, &[2, 3]);
    (0..6).for_each(|node| net.start(node));
    net.run(15_000);
    for height in 1..=350 {
        net.produce(height);
        net.run(if height == 200 { 10_000 } else { 50 });
    }
    net.start(6);
    assert!(net.run_until(40_000, |net| net.is_ready(6)));
    assert_eq!((net.undelivered(6, 340..=350), net.request(6, 351)), (0, "404"));
}

#[test]
fn pins_keep_an_open_follower_ready_with_open_slots_or_without() {
    for serving in [&[3, 4][..], &[]] {
        let mut net = Net::new(6, given(members(5, 1), Finality::Witnesses));
        net.nodes[5].config.openness.bootstrap = Some(vec![address(3)]);
        serving.iter().for_each(|&member| follow_openly(&mut net, 5, &[member]));
        (0..3).for_each(|pin| link(&mut net, pin, 5));
        let mut net = begun(net);
        assert!(!net.run_until(10_000, |net| !net.is_ready(5)), "{serving:?}");
        assert_eq!(net.request(5, 4), "404");
    }
}

fn is_linked(net: &Net, node: usize) -> bool {
    net.nodes[node].mesh.as_ref().is_some_and(|mesh| mesh.overlay().neighbours().next().is_some())
}

/// Four members with two open slots each, and so many followers, which serve each other.
fn fleet(followers: usize) -> Net {
    let mut net = Net::new(4 + followers, given(members(4, 1), Finality::Witnesses));
    for node in 4..4 + followers {
        follow_openly(&mut net, node, &[0, 1, 2, 3]);
        net.nodes[node].moved_to =
            Some((address(node).ip(), HIGH_PORTS + address(node).port()).into());
    }
    net
}

#[test]
fn names_reach_followers_that_have_no_member_as_a_parent() {
    let mut net = fleet(3);
    (0..4)
        .for_each(|node| net.nodes[node].config.openness.followers = Some(usize::from(node == 0)));
    let mut net = begun(net);
    cut_off(&mut net, &[4, 5, 6]);
    extend(&mut net, 4..=4);
    net.run(6000);
    let (now, name) = (net.now, net.mesh(0).header(Height(4)).expect("a block").name());
    (4..7).for_each(|node| net.mesh(node).cancel(now, name));
    cut_off(&mut net, &[]);
    assert!(net.run_until(60_000, |net| (4..7).all(|node| net.is_ready(node))));
}

/// Puts 140 ms between the four members and the followers.
struct FarMembers;

impl Meddler for FarMembers {
    fn rewrite(&mut self, _: usize, _: &PublicKey, _: &mut Outgoing) -> bool {
        true
    }

    fn carry(
        &mut self,
        at: Time,
        (from, to): (usize, usize),
        bytes: Vec<u8>,
    ) -> Option<(Time, Vec<u8>)> {
        Some((at + Duration::from_millis(if (from < 4) == (to < 4) { 0 } else { 140 }), bytes))
    }
}

/// Open: see `journal/bugs/of4-far-followers-stay-an-island.md`.
#[test]
#[should_panic(expected = "they are an island")]
fn far_followers_find_the_members_again_after_those_restart() {
    let mut net = fleet(30);
    net.meddler = Some(Rc::new(RefCell::new(FarMembers)));
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 1);
    for node in 0..34 {
        net.start(node);
        net.tell([node], 1);
        net.run(if node == 3 { 15_000 } else { 500 });
    }
    assert!(net.run_until(30_000, |net| (4..34).all(|node| net.is_ready(node))));
    for node in 0..4 {
        net.stop(node);
        net.run(1000);
        net.start(node);
        net.tell([node], 1);
        net.run(3000);
    }
    net.run(6000);
    assert!(net.run_until(20_000, |net| net.is_ready(4)), "they are an island");
}

/// Open: see `journal/bugs/of5-followers-of-one-site-lock-one-out.md`.
#[test]
#[should_panic(expected = "it is locked out")]
fn each_follower_of_one_site_finds_a_parent() {
    let mut net = fleet(8);
    for node in 4..12 {
        let port = HIGH_PORTS + address(node).port();
        net.nodes[node].moved_to = Some(([203, 0, 113, node as u8], port).into());
    }
    (0..11).for_each(|node| net.start(node));
    net.run(20_000);
    net.start(11);
    let has_parents = |net: &Net| (4..12).all(|node| is_linked(net, node));
    assert!(net.run_until(30_000, has_parents), "it is locked out");
}

/// Open: see `journal/bugs/of11-stale-followers-starve-a-sound-one.md`.
#[test]
#[should_panic(expected = "it is starved")]
fn followers_with_an_old_roster_starve_none_that_has_the_new() {
    let mut net = fleet(12);
    net.start_all();
    net.tell(0..16, 1);
    assert!(net.run_until(30_000, |net| (4..16).all(|node| net.is_ready(node))));
    let mut entries = members(4, 1);
    entries[3].stake = 2;
    let next = given(entries, Finality::Witnesses);
    let is_guest = |node| net.neighbours(node).iter().any(|&peer| peer < 4);
    let sound = (4..16).find(|&node| !is_guest(node)).expect("more followers than slots");
    set_roster(&mut net, &[0, 1, 2, 3, sound], &next);
    net.run(10_000);
    assert!(net.run_until(30_000, |net| net.is_ready(sound)), "it is starved");
}

/// Open: see `journal/bugs/pu5-follower-keeps-its-seeds-old-address.md`.
#[test]
#[should_panic(expected = "it has lost its seed")]
fn a_follower_finds_its_seed_at_the_address_that_the_seed_advertises() {
    let mut net = Net::new(5, given(members(4, 1), Finality::Witnesses));
    follow_openly(&mut net, 4, &[1]);
    let mut net = begun(net);
    let moved = SocketAddr::from(([127, 0, 9, 9], address(1).port()));
    (net.nodes[1].moved_to, net.nodes[1].config.advertise) = (Some(moved), Some(moved.into()));
    net.start(1);
    net.tell([1], 3);
    assert!(net.run_until(30_000, |net| net.is_ready(1)));
    net.run(10_000);
    assert!(net.run_until(20_000, |net| net.is_ready(4)), "it has lost its seed");
}

/// Open: see `journal/bugs/of12-long-skips-become-gaps.md`.
#[test]
#[should_panic(expected = "skips are gaps")]
fn an_open_follower_takes_none_of_the_newest_long_skips_for_a_gap() {
    let mut net = Net::new(5, roster(members(4, 1), TURNS));
    follow_openly(&mut net, 4, &[1, 2]);
    net.start_all();
    let mut heights = (1..).map(|step| 256 * step);
    let mut produce = |net: &mut Net, count| {
        for height in heights.by_ref().take(count) {
            net.produce(height);
            net.run(80);
        }
        net.run(5000);
    };
    produce(&mut net, 100);
    net.stop(4);
    produce(&mut net, 120);
    net.start(4);
    assert!(net.run_until(30_000, |net| net.is_ready(4)));
    net.run(5000);
    produce(&mut net, 230);
    assert!(net.run_until(60_000, |net| net.nodes[4].disk.floor >= 220 * 256));
    assert_eq!(net.nodes[1].disk.gaps, []);
    assert!(net.nodes[4].disk.gaps.is_empty(), "skips are gaps");
}

/// Open: see `journal/bugs/cl7-entry-takes-a-followers-link-key.md`.
#[test]
#[should_panic(expected = "it is locked out")]
fn an_entry_with_a_followers_link_key_does_not_lock_that_follower_out() {
    let mut entries = members(6, 1);
    let follower = entries.pop().expect("six entries");
    (entries[4].link_key, entries[4].stake) = (follower.link_key, 0);
    let mut net = Net::new(6, given(members(4, 1), Finality::Witnesses));
    follow_openly(&mut net, 5, &[1, 2]);
    (0..4).for_each(|node| net.start(node));
    set_roster(&mut net, &[0, 1, 2, 3], &given(entries, Finality::Witnesses));
    net.start(5);
    assert!(net.run_until(30_000, |net| is_linked(net, 5)), "it is locked out");
}
