//! A network that starts from nothing.

use rhizome_link::Class;
use rhizome_overlay::{OverlayTuning, Pin, lot};

use crate::graph::mean;
use crate::world::{CONTINENTS, World, id, ms};

fn forms_a_full_and_stable_graph(size: usize, loss: f64) {
    let mut world = World::started(size, loss, 1);
    for second in 1..=10 {
        world.run(ms(1000));
        println!("{second} s: degrees {:?}, {} departures", world.degrees(), world.departures());
    }
    let [near, random] = world.mean_rtts_ms();
    println!("depth {:?}, {:.3} of links random", world.depth(), world.random_share());
    println!("mean round trip: near {near:.0} ms, random {random:.0} ms");
    let handshakes = world.honest().map(|node| world.overlay(node).counters().handshakes as f64);
    println!(
        "a node: {:.1} handshakes, {} datagrams",
        mean(handshakes),
        world.datagrams / size as u64
    );
    assert!(world.depth().is_some());
    assert!(world.share_with(11) > 0.98 && world.least_degree() >= 9);
    assert!((0.2..0.32).contains(&world.random_share()));
    assert!(near < random / 3.0);
    for continent in 0..CONTINENTS {
        let lives_here = |node: &usize| world.nodes[*node].continent == continent;
        let abroad = |node| world.mutual(node).filter(|other| !lives_here(other)).count() as f64;
        let far_links = mean(world.honest().filter(lives_here).map(abroad));
        println!("continent {continent}: {far_links:.1} links abroad a node");
        assert!(far_links > if continent < 3 { 1.2 } else { 2.5 });
    }

    let before = world.departures();
    world.run(ms(10_000));
    assert_eq!(world.departures(), before, "churn without cause");
    assert!(world.is_symmetric());
}

#[test]
fn four_hundred_nodes_form_a_full_and_stable_graph() {
    forms_a_full_and_stable_graph(400, 0.4);
}

#[test]
#[ignore = "takes about a minute"]
fn three_thousand_nodes_form_a_full_and_stable_graph() {
    forms_a_full_and_stable_graph(3000, 0.3);
}

#[test]
fn small_rosters_connect_and_settle() {
    for size in [2, 3, 5, 13, 14, 26, 40] {
        for seed in 0..4 {
            let mut world = World::formed(size, 0.3, seed);
            assert!(world.depth().is_some(), "{size} nodes, seed {seed}");
            assert!(world.least_degree() >= (size - 1).min(9), "{size}: {:?}", world.degrees());
            let before = world.departures();
            world.run(ms(10_000));
            assert_eq!(world.departures(), before, "{size} nodes, seed {seed}");
            assert!(world.is_symmetric());
            println!("{size} nodes: {:?}", world.degrees());
        }
    }
}

#[test]
fn a_remote_producer_gets_the_links_that_it_would_choose() {
    const SIZE: usize = 100;
    let mut held = 0;
    for seed in 0..4 {
        let mut world = World::new(SIZE, 0.3, seed, |node| node as u32);
        world.nodes[0].continent = CONTINENTS - 1;
        (0..SIZE).for_each(|node| world.start(node, &[]));
        world.run(ms(10_000));
        let lot = |&node: &usize| f64::from(lot(&world.roster, id(0), id(node)));
        let cost = |node: &usize| lot(node) * (world.rtt_ms(0, *node) + 10.0).powi(3);
        let mut pool: Vec<_> = (1..SIZE).filter(|node| lot(node) * SIZE as f64 <= 64.0).collect();
        pool.sort_by(|a, b| cost(a).total_cmp(&cost(b)));
        held += pool[..8].iter().filter(|node| world.nodes[0].joined.contains(node)).count();
    }
    assert!(held >= 28, "{held} of the 32 cheapest links");
}

#[test]
fn nodes_that_start_one_by_one_form_no_cliques() {
    for seed in 0..4 {
        let mut world = World::new(40, 0.3, seed, |node| node as u32);
        for node in 0..40 {
            world.start(node, &[]);
            world.run(ms(if node % 13 == 12 { 8000 } else { 100 }));
        }
        world.run(ms(10_000));
        println!("{:?}, depth {:?}", world.degrees(), world.depth());
        assert!(world.depth().is_some_and(|depth| depth <= 4));
        assert!(world.least_degree() >= 9);
    }
}

#[test]
fn tuning_can_make_every_link_random() {
    let mut world = World::new(150, 0.3, 1, |node| node as u32);
    world.tuning = OverlayTuning { random: 12, target: 12 };
    (0..150).for_each(|node| world.start(node, &[]));
    world.run(ms(10_000));
    println!("{:?}", world.degrees());
    assert!(world.share_with(12) > 0.9);
    let any_pair =
        mean((0..150).flat_map(|a| (0..a).map(move |b| (a, b))).map(|(a, b)| world.rtt_ms(a, b)));
    assert!(mean(world.links().map(|(a, b)| world.rtt_ms(a, b))) > 0.8 * any_pair);
}

#[test]
fn nodes_on_one_address_link_only_when_there_is_nobody_else() {
    for hosts in [1, 5] {
        let mut world = World::new(40, 0.3, 1, |node| (node % hosts) as u32);
        (0..40).for_each(|node| world.start(node, &[]));
        world.run(ms(10_000));
        assert!(world.least_degree() >= 9);
        assert!(hosts == 1 || world.links().all(|(a, b)| a % hosts != b % hosts));
    }
}

#[test]
fn the_same_seed_gives_the_same_run() {
    let run = || {
        let world = World::formed(30, 0.3, 7);
        (world.links().collect::<Vec<_>>(), world.datagrams)
    };
    assert_eq!(run(), run());
}

#[test]
fn payloads_pass_except_those_reserved_for_the_overlay() {
    let mut world = World::formed(2, 0.0, 1);
    let from = world.contact(0).addresses.iter().next().unwrap();
    for (payload, passes) in [(&[0x10, 1][..], true), (&[0x0f, 1], false), (&[], false)] {
        let mut datagram = Vec::new();
        world.act(0, |overlay, now| {
            overlay.seal(now, id(1), Class::Bulk, payload, &mut datagram).unwrap();
        });
        world.act(1, |overlay, now| {
            let got = overlay.handle_datagram(now, from, &mut datagram);
            assert_eq!(
                got.map(|it| (it.peer, it.payload)),
                passes.then_some((id(0), payload.into()))
            );
        });
    }
}

#[test]
fn most_of_a_members_likeliest_pins_give_it_a_slot_in_a_settled_graph() {
    let mut world = World::new(64, 0.0, 1, |node| node as u32);
    world.tuning.target = rhizome_overlay::MAX_NEIGHBOURS;
    (0..60).for_each(|node| world.start(node, &[]));
    world.run(ms(10_000));
    for node in 60..64 {
        world.corrupt(node);
        let pins = Pin::likeliest(&world.roster, &world.roster.member(id(node)).key);
        for pin in &pins[..4] {
            let contact = world.contact(world.roster.find(&pin.key).expect("a member").0 as usize);
            world.attack(node, |endpoint, now| assert!(endpoint.dial(now, &contact, 0)));
        }
        world.run(ms(2000));
        let slots = (0..60).filter(|&other| world.nodes[other].joined.contains(&node)).count();
        assert!(slots >= 2, "node {node} has {slots}");
    }
}
