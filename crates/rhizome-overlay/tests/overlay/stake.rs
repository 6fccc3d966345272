//! Cheap seats win few slots, and members with little stake are still linked with the rest.

use std::ops::Range;

use rhizome_overlay::{DialReason, eligible};

use crate::graph::mean;
use crate::world::{World, id, ms};

/// A world in which nobody runs yet. The first `rich` nodes have a stake of 1,000, and the others `poor_stake`.
fn two_classes(size: usize, rich: usize, poor_stake: u64, seed: u64) -> World {
    let mut world = World::new(size, 0.3, seed, |node| node as u32);
    world.set_stakes(|node| if node < rich { 1000 } else { poor_stake });
    world
}

/// How many neighbours `among` some nodes the mean node `of` others has.
fn mean_links(world: &World, of: Range<usize>, among: Range<usize>) -> f64 {
    let links = |node| world.mutual(node).filter(|peer| among.contains(peer)).count() as f64;
    let found = mean(of.clone().map(links));
    println!("nodes {of:?} have {found:.1} neighbours among {among:?}");
    found
}

/// Two slots go by seat, and two by a claim of need.
#[test]
fn a_cheap_half_that_dials_everyone_gets_about_four_slots_and_fewer_at_the_producer() {
    let mut world = two_classes(200, 100, 10, 1);
    (100..200).for_each(|node| world.corrupt(node));
    (0..100).for_each(|node| world.start(node, &[]));
    for tick in 0..400 {
        for hostile in 100..200 {
            let victim = world.contact((tick + 7 * hostile) % 100);
            world.attack(hostile, |endpoint, now| {
                endpoint.dial(now, &victim, DialReason::Urgent as u8);
            });
        }
        world.run(ms(50));
    }
    assert!(world.depth().is_some());
    assert!(mean_links(&world, 1..100, 0..100) > 7.0);
    assert!(mean_links(&world, 0..1, 0..100) >= 9.0);
}

#[test]
fn thousands_of_cheap_seats_keep_no_large_stakes_apart_and_reach_no_more_of_them() {
    let roster = two_classes(3000, 100, 1, 1).roster;
    let pool = |node, among: Range<usize>| {
        among.filter(|&peer| eligible(&roster, id(node), id(peer))).count()
    };
    for node in 0..10 {
        assert_eq!(pool(node, 0..100), 99);
        assert!((190..320).contains(&pool(node, 100..3000)));
        assert!((190..320).contains(&pool(100 + node, 0..3000)));
    }
}

/// Thirteen members could fill all their slots with each other.
#[test]
fn members_without_stake_are_linked_with_those_that_have_it() {
    for (size, rich) in [(14, 13), (40, 13), (40, 1), (80, 40)] {
        let mut world = two_classes(size, rich, 0, 1);
        (0..size).for_each(|node| world.start(node, &[]));
        world.run(ms(20_000));
        assert!(world.depth().is_some() && world.least_degree() >= 8, "{:?}", world.degrees());
        let fewer = rich.min(size - rich);
        assert!(mean_links(&world, 0..rich, rich..size) * rich as f64 >= fewer as f64);
        let departures = world.departures();
        world.run(ms(20_000));
        assert!(world.departures() - departures < size / 2, "{size} members did not settle");
    }
}

#[test]
fn links_follow_the_stakes_of_a_reload() {
    let mut world = World::formed(100, 0.3, 1);
    assert!(mean_links(&world, 0..30, 0..30) < 5.0);
    for rich in [0..30, 70..100] {
        world.set_stakes(|node| if rich.contains(&node) { 1000 } else { 1 });
        world.run(ms(15_000));
        assert!(world.depth().is_some());
        assert!(mean_links(&world, rich.clone(), rich) > 8.0);
    }
    let departures = world.departures();
    world.set_stakes(|node| if node >= 70 { 930 + node as u64 } else { 1 });
    world.run(ms(15_000));
    let moved = world.departures() - departures;
    assert!(moved < 120, "a change of 3 % moved {moved} ends of 1,200");
}

#[test]
fn a_member_without_stake_that_gets_no_blocks_from_cheap_seats_gets_and_keeps_rich_neighbours() {
    let (rich, mut world) = (0..40, two_classes(80, 40, 0, 1));
    (0..80).for_each(|node| world.start(node, &[]));
    world.run(ms(15_000));
    let rich_links =
        |world: &World, node| world.mutual(node).filter(|peer| rich.contains(peer)).count();
    let victims = Vec::from_iter((40..80).filter(|&node| rich_links(&world, node) == 0));
    assert!(!victims.is_empty());
    for second in 0..30 {
        let is_starved = |node: &usize| victims.contains(node) && rich_links(&world, *node) == 0;
        let (starved, fed): (Vec<_>, Vec<_>) = (0..80).partition(is_starved);
        assert!(second < 6 || starved.is_empty(), "{starved:?} after {second} s");
        for node in fed {
            world.act(node, |overlay, now| overlay.record_live_block(now));
        }
        world.run(ms(1000));
    }
}
