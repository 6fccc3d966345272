//! Open bugs of moves, denials and drawn seats. Each test is expected to fail, and names its file in `journal/bugs/`.

use std::net::SocketAddr;

use rhizome_mesh::{Member, PeerId, Roster, Schedule};

use crate::net::{Net, TURNS, identity, members, roster};
use crate::view::{elsewhere, restart_at, started, whereabouts};
use crate::{chain, range};

/// More members than there are seats.
const DRAWN: usize = 70;

fn move_to(net: &mut Net, node: usize, place: SocketAddr) {
    restart_at(net, node, Some(place), Some(place));
    net.run(15_000);
}

/// See `pu2-last-member-to-move-is-stranded.md`.
#[test]
#[should_panic = "the last to move is cut off"]
fn every_member_moves_in_turn_with_no_new_roster() {
    let mut net = started(4, 0.0);
    for node in 0..4 {
        assert!((0..4).all(|node| net.is_ready(node)));
        move_to(&mut net, node, elsewhere(node, 1));
    }
    assert!(net.run_until(30_000, |net| net.is_ready(3)), "the last to move is cut off");
}

/// See `pu8-mover-with-the-next-roster-is-forgotten.md`.
#[test]
#[should_panic = "the others go back to the old address"]
fn a_member_that_has_moved_may_load_the_roster_with_its_new_address_first() {
    let (mut net, new, mut next) = (started(4, 0.0), elsewhere(3, 1), members(4, 1));
    move_to(&mut net, 3, new);
    assert_eq!(whereabouts(&net, 0, 3), [new]);
    next[3].address = new.into();
    let now = net.now;
    net.mesh(3).set_roster(now, &roster(next, TURNS)).unwrap();
    net.run(15_000);
    assert_eq!(whereabouts(&net, 0, 3), [new], "the others go back to the old address");
}

/// See `pu9-advertised-name-is-the-hosts-own-view.md`.
#[test]
#[should_panic = "nobody follows"]
fn a_member_is_followed_to_a_name_that_its_own_host_finds_elsewhere() {
    let (mut net, new) = (started(4, 0.0), elsewhere(3, 1));
    net.nodes[3].moved_to = Some(new);
    net.nodes[3].config.advertise = Some(format!("mover.test:{}", new.port()).parse().unwrap());
    net.start(3);
    net.mesh(3).set_addresses(PeerId(3), SocketAddr::from(([127, 0, 1, 1], new.port())).into());
    net.run(15_000);
    assert_eq!(whereabouts(&net, 0, 3), [new], "nobody follows");
}

/// See `cr7-kept-height-is-forgotten.md`.
#[test]
#[should_panic = "nobody has pruned it"]
fn an_empty_height_is_denied_below_hundreds_of_scattered_blocks() {
    let mut net = Net::new(4, roster(members(4, 2), TURNS)).keeping_young_blocks();
    net.start_all();
    net.tell(0..4, 0);
    chain(&mut net, (1..1600).filter(|height| matches!(height % 4, 1 | 2)), 20, &range(0..4));
    net.run(2000);
    assert_eq!([1, 1595].map(|height| net.request(2, height)), ["200", "404"]);
    assert_eq!(net.request(2, 3), "404", "nobody has pruned it");
}

/// See `mn4-reload-makes-sound-nodes-unready.md`.
#[test]
#[should_panic = "sound nodes are unready"]
fn nodes_stay_ready_through_a_reload_and_a_handover_of_drawn_seats() {
    let staked = |heavy: std::ops::Range<usize>| -> Roster {
        let stake = |node| if heavy.contains(&node) { 1000 } else { 1 };
        let entry = |(node, member)| Member { stake: stake(node), ..member };
        roster(members(DRAWN, 1).into_iter().enumerate().map(entry).collect(), Schedule::Any)
    };
    let mut net = Net::new(DRAWN, staked(0..10));
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 50);
    net.start_all();
    let unready = |net: &Net| (20..DRAWN).filter(|&node| !net.is_ready(node)).count();
    assert_eq!(unready(&net), 0);
    net.reload(&staked(10..20));
    assert!(!net.run_until(10_000, |net| unready(net) > 0), "sound nodes are unready");
}

/// See `re4-seventy-percent-of-the-stake-is-no-quorum.md`.
#[test]
#[should_panic = "over two thirds of the stake are no quorum"]
fn over_two_thirds_of_the_stake_found_a_network_whoever_has_drawn_the_seats() {
    let mut net = Net::new(DRAWN, roster(members(DRAWN, 1), Schedule::Any));
    net.start(0);
    let seats = net.mesh(0).witnesses().clone();
    let seated = (1..DRAWN).filter(|&node| seats.contains(&identity(node).key()));
    let down = Vec::from_iter(seated.take(22));
    (1..DRAWN).filter(|node| !down.contains(node)).for_each(|node| net.start(node));
    let is_ready = net.run_until(20_000, |net| net.is_ready(0));
    assert!(is_ready, "over two thirds of the stake are no quorum");
}
