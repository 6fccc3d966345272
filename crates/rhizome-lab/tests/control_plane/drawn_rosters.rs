//! Nodes without a seat among drawn witnesses, while rosters and witnesses change.

use rhizome_mesh::{Member, Roster, Schedule};

use crate::net::{Net, identity, members, roster};

const COUNT: usize = 70;

/// Node 0 produces, and these members have nearly all the stake.
fn staked(is_heavy: impl Fn(usize) -> bool) -> Roster {
    let entry = |(node, member)| Member { stake: if is_heavy(node) { 1000 } else { 1 }, ..member };
    roster(members(COUNT, 1).into_iter().enumerate().map(entry).collect(), Schedule::Any)
}

#[test]
fn seats_from_a_roster_that_is_not_in_office_make_no_node_ready() {
    let mut net = Net::new(COUNT, staked(|node| node < 20));
    net.start_all();
    let seats = net.mesh(0).witnesses().clone();
    let plain = (20..COUNT).find(|&node| !seats.contains(&identity(node).key())).unwrap();
    assert!(net.is_ready(plain));

    (20..COUNT).for_each(|node| net.nodes[node].side = 1);
    let (now, next) = (net.now, staked(|node| node >= 20 && node != plain));
    net.mesh(plain).set_roster(now, &next).unwrap();
    net.produce(1);
    net.run(10);
    assert!(net.confirm(0, 1).is_safe());
    net.run(5000);
    assert!(!net.run_until(10_000, |net| net.is_ready(plain)), "it is ready without the block");
}

/// Only the old and the new witnesses load the roster. Most nodes are neither, and still name the old epoch.
#[test]
fn no_node_that_has_not_heard_of_a_handover_is_ready_without_the_heirs_block() {
    let (count, mut all) = (200, members(200, 1));
    let mut net = Net::new(count, roster(all.clone(), Schedule::Any));
    net.start_all();
    let (now, seats) = (net.now, net.mesh(0).witnesses().clone());
    let is_seated = |node: &usize| seats.contains(&identity(*node).key());
    let heirs = Vec::from_iter(net.neighbours(0).into_iter().take(3).chain([0]));
    all[0].witnesses = heirs.iter().map(|&node| identity(node).key()).collect();
    let next = roster(all, Schedule::Any);
    let (told, untold): (Vec<_>, Vec<_>) =
        (0..count).partition(|node| is_seated(node) || heirs.contains(node));
    for node in told {
        net.mesh(node).set_roster(now, &next).unwrap();
    }
    assert!(net.run_until(20_000, |net| {
        let mut posts = heirs.iter().map(|&node| net.nodes[node].mesh.as_ref().unwrap().post());
        posts.all(|post| post.number == 1 && post.is_in_office())
    }));
    let ready = |net: &Net| untold.iter().filter(|&&node| net.is_ready(node)).count();
    assert_eq!(ready(&net), untold.len(), "the handover has made nodes unready");

    heirs.iter().for_each(|&node| net.nodes[node].side = 1);
    net.produce(1);
    net.run(10);
    assert!(net.confirm(0, 1).is_safe());
    let confirmed_at = net.now;
    assert_eq!(net.request(untold[0], 1), "not_ready");
    net.run_until(5000, |net| (net.now - confirmed_at).as_secs() >= 5);
    assert!(
        !net.run_until(3000, |net| ready(net) > 0),
        "{} are ready without the block",
        ready(&net)
    );
}

#[test]
fn witnesses_that_stop_and_return_make_no_other_node_unready() {
    let mut net = Net::new(COUNT, staked(|node| node < 20));
    net.start_all();
    let is_one_unready = |net: &Net| (20..COUNT).any(|node| !net.is_ready(node));
    (1..6).for_each(|node| net.stop(node));
    assert!(!net.run_until(12_000, is_one_unready));
    (1..6).for_each(|node| net.start(node));
    assert!(!net.run_until(12_000, is_one_unready));
}
