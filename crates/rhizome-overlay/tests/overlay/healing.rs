//! Crashes, pauses and partitions.

use std::time::Duration;

use rhizome_link::PeerId;
use rhizome_overlay::{DialReason, MAX_NEIGHBOURS, OverlayTuning, Pin, Role};

use crate::world::{World, id, ms};

fn remembered(world: &World, node: usize) -> Vec<PeerId> {
    world.overlay(node).neighbours().collect()
}

/// Stops thirty nodes in turn, and times how long each needs for three neighbours on its return.
fn times_to_return(world: &mut World, down_for: Duration, with_disk: bool) -> Vec<Duration> {
    let mut times = Vec::new();
    for node in 0..30 {
        let disk = if with_disk { remembered(world, node) } else { Vec::new() };
        world.stop(node);
        world.run(down_for);
        world.start(node, &disk);
        times.push(world.run_until(ms(4000), |world| world.degree(node) >= 3));
    }
    times.sort();
    println!("down {down_for:?}, disk {with_disk}: median {:?}, most {:?}", times[15], times[29]);
    times
}

#[test]
fn a_returning_node_has_neighbours_within_a_second() {
    for (down_for, with_disk) in [(0, true), (0, false), (3000, true), (3000, false)] {
        let mut world = World::formed(60, 0.3, 1);
        assert!(times_to_return(&mut world, ms(down_for), with_disk)[29] <= ms(1000));
        world.run(ms(10_000));
        assert!(world.least_degree() >= 10 && world.random_share() < 0.35);
    }
}

#[test]
fn a_late_node_gets_in_although_everyone_is_full() {
    let mut world = World::new(64, 0.3, 1, |node| node as u32);
    world.tuning = OverlayTuning { target: 12, ..OverlayTuning::default() };
    (0..60).for_each(|node| world.start(node, &[]));
    world.run(ms(15_000));
    // Three squatters take whatever slots were left over.
    (61..64).for_each(|squatter| world.corrupt(squatter));
    for _ in 0..3 {
        (61..64).for_each(|squatter| world.dial_everyone(squatter, DialReason::Plain));
        world.run(ms(3000));
    }
    // A remote node may have room even beside all three. The late node must do without those.
    let open: Vec<_> = world.honest().filter(|&node| world.nodes[node].joined.len() < 12).collect();
    assert!(open.len() <= 3);
    world.start(60, &[]);
    open.into_iter().for_each(|node| world.act(60, |overlay, now| overlay.ban(now, id(node))));
    let few = world.run_until(ms(1200), |world| world.degree(60) >= 3);
    let plenty = world.run_until(ms(10_000), |world| world.degree(60) >= 10);
    println!("three neighbours after {few:?}, ten after {:?}", few + plenty);
    assert!(world.least_degree() >= 10);
}

#[test]
fn a_quick_restart_keeps_the_neighbours_and_tells_them() {
    let mut world = World::formed(60, 0.3, 2);
    let (before, disk) = (world.nodes[5].joined.clone(), remembered(&world, 5));
    let departures: Vec<_> = world.nodes.iter().map(|node| node.departures).collect();
    world.start(5, &disk);
    world.run(ms(3000));
    let kept: Vec<_> = world.mutual(5).filter(|node| before.contains(node)).collect();
    assert!(kept.len() >= 9, "kept {}", kept.len());
    for node in kept {
        assert!(world.nodes[node].departures > departures[node]);
        assert_eq!(world.overlay(node).binding_key(id(5)), world.overlay(5).binding_key(id(node)));
    }
}

#[test]
fn a_paused_node_is_back_at_once() {
    let mut world = World::formed(60, 0.3, 3);
    for (node, pause) in [500, 1400, 1500, 1600, 1800, 3000, 20_000].into_iter().enumerate() {
        let departures = world.nodes[node].departures;
        world.pause(node);
        world.run(ms(pause));
        world.resume(node);
        let back = world.run_until(ms(1000), |world| world.degree(node) >= 3);
        world.run(ms(1000));
        println!("paused {pause} ms: back in {back:?}, then degree {}", world.degree(node));
        assert!(world.degree(node) >= 5);
        assert!(pause > 1000 || world.nodes[node].departures == departures);
    }
}

#[test]
fn a_node_whose_neighbours_all_die_has_another_long_before_their_links_time_out() {
    for node in 0..8 {
        let mut world = World::formed(60, 0.3, 7);
        let dead: Vec<_> = world.mutual(node).collect();
        dead.iter().for_each(|&other| world.stop(other));
        let has_another = |world: &World| world.mutual(node).any(|other| !dead.contains(&other));
        world.run_until(ms(1000), has_another);
    }
}

/// Each of several blocks finds the crashed node useless, the first while its link is still up.
#[test]
fn a_node_that_was_shunned_because_it_had_crashed_gets_its_neighbours_back() {
    let mut world = World::formed(10, 0.3, 9);
    // A neighbour is shunned only if some other member could take its place.
    world.stop(7);
    world.run(ms(3000));
    let (neighbours, disk) = (world.nodes[3].joined.clone(), remembered(&world, 3));
    world.stop(3);
    world.run(ms(500));
    for &node in &neighbours {
        (0..3).for_each(|_| world.act(node, |overlay, now| overlay.shun(now, id(3))));
    }
    world.run(ms(3000));
    world.start(3, &disk);
    world.run_until(ms(1500), |world| world.degree(3) == neighbours.len());
}

#[test]
fn a_node_whose_own_line_fails_for_a_second_keeps_its_neighbours() {
    let mut world = World::formed(60, 0.3, 8);
    let before = world.nodes[0].departures;
    world.nodes[0].side = 1;
    world.run(ms(800));
    world.nodes[0].side = 0;
    world.run(ms(3000));
    assert_eq!(world.nodes[0].departures, before);
}

#[test]
fn a_sixth_of_all_nodes_can_restart_together() {
    let mut world = World::formed(300, 0.3, 4);
    let victims: Vec<_> =
        (0..300).step_by(6).map(|node| (node, remembered(&world, node))).collect();
    victims.iter().for_each(|(node, _)| world.stop(*node));
    let replaced = world.run_until(ms(6000), |world| world.share_with(11) > 0.95);
    assert!(world.depth().is_some());
    for (node, disk) in &victims {
        world.start(*node, if node % 12 == 0 { disk } else { &[] });
    }
    let back = world.run_until(ms(1500), |world| world.least_degree() >= 3);
    let full = world.run_until(ms(10_000), |world| world.share_with(11) > 0.98);
    println!("replaced in {replaced:?}; all back in {back:?}; full {full:?} later");
    assert!(world.depth().is_some());
}

#[test]
fn a_partition_is_mended_soon_after_it_heals() {
    for (continent, minutes) in [(0, 0), (1, 0), (2, 2), (3, 0)] {
        let mut world = World::formed(80, 0.3, 5);
        let inside: Vec<_> = world.nodes.iter().map(|node| node.continent == continent).collect();
        let crossing = |world: &World| {
            let nodes = world.honest().filter(|&node| inside[node]);
            nodes.flat_map(|node| world.mutual(node)).filter(|&other| !inside[other]).count()
        };
        let before = crossing(&world);
        world.nodes.iter_mut().zip(&inside).for_each(|(node, &inside)| node.side = inside.into());
        world.run(ms(10_000 + minutes * 60_000));
        assert_eq!(crossing(&world), 0);
        world.nodes.iter_mut().for_each(|node| node.side = 0);
        let joined = world.run_until(ms(2000), |world| world.depth().is_some());
        world.run(ms(3000) - joined);
        println!("joined in {joined:?}; {} of {before} crossing links at 3 s", crossing(&world));
        assert!(crossing(&world) * 2 >= before);
    }
}

#[test]
fn a_node_without_a_route_finds_members_that_have_one() {
    // Two halves that have never met, so neither has lost anyone.
    let mut world = World::new(60, 0.3, 6, |node| node as u32);
    for node in 0..60 {
        world.nodes[node].side = (node % 2) as u8;
        world.start(node, &[]);
    }
    world.run(ms(15_000));
    (1..60)
        .step_by(2)
        .for_each(|node| world.act(node, |overlay, now| overlay.set_needs_route(now, true)));
    world.run(ms(3000));
    let before = world.departures();
    world.run(ms(10_000));
    assert_eq!(world.departures(), before, "swapped although nobody in reach is fed");

    world.nodes.iter_mut().for_each(|node| node.side = 0);
    let fed = |world: &World, node| world.mutual(node).any(|other| other % 2 == 0);
    let took = world.run_until(ms(3000), |world| {
        (1..60).filter(|&n| n % 2 == 1 && fed(world, n)).count() >= 15
    });
    println!("half of the starved had a fed neighbour after {took:?}");
}

#[test]
fn new_pins_take_slots_from_a_full_node_and_give_them_back() {
    let mut world = World::formed(60, 0.1, 5);
    let node = (1..60).find(|&it| world.degree(it) == MAX_NEIGHBOURS).expect("a full node");
    let is_stranger = |&it: &usize| it != node && world.overlay(node).role(id(it)).is_none();
    let strangers: Vec<_> = (1..60).filter(is_stranger).take(4).collect();
    let repin = |world: &mut World, node: usize, pinned: &[usize]| {
        let pin = |&it: &usize| {
            let member = world.roster.member(id(it));
            Pin { address: Default::default(), key: member.key, link_key: member.link_key }
        };
        let (roster, pins) = (world.roster.clone(), Vec::from_iter(pinned.iter().map(pin)));
        world.act(node, |overlay, now| overlay.set_peers(now, roster, &pins));
    };
    let count = |world: &World, role| {
        let overlay = world.overlay(node);
        overlay.neighbours().filter(|&peer| overlay.role(peer) == Some(role)).count()
    };

    repin(&mut world, node, &strangers);
    assert_eq!(count(&world, Role::Matched), MAX_NEIGHBOURS - strangers.len());
    strangers.iter().for_each(|&other| repin(&mut world, other, &[node]));
    world.run_until(ms(5000), |world| count(world, Role::Pinned) == strangers.len());

    repin(&mut world, node, &[]);
    assert_eq!(count(&world, Role::Pinned), 0);
    world.run_until(ms(10_000), |world| count(world, Role::Matched) >= MAX_NEIGHBOURS - 2);
}

/// Runs the world while every node gets blocks, as if each side of a partition had a producer.
fn run_with_blocks(world: &mut World, seconds: u64) {
    for _ in 0..seconds / 2 {
        for node in 0..world.nodes.len() {
            world.act(node, |overlay, now| overlay.record_live_block(now));
        }
        world.run(ms(2000));
    }
}

#[test]
fn a_partition_of_over_ten_minutes_heals_although_both_sides_get_blocks() {
    for seed in [2, 6] {
        let mut world = World::formed(40, 0.3, seed);
        world.nodes[20..].iter_mut().for_each(|node| node.side = 1);
        run_with_blocks(&mut world, 660);
        world.nodes.iter_mut().for_each(|node| node.side = 0);
        run_with_blocks(&mut world, 6);
        assert!(world.depth().is_some(), "seed {seed}");
    }
}

/// No node has lost a neighbour, as after restarts during a partition, and each has as many as it wants.
#[test]
fn two_halves_that_have_never_met_join_although_both_get_blocks() {
    for seed in 1..=6 {
        let mut world = World::new(24, 0.3, seed, |node| node as u32);
        for node in 0..24 {
            world.nodes[node].side = (node % 2) as u8;
            world.start(node, &[]);
        }
        run_with_blocks(&mut world, 60);
        world.nodes.iter_mut().for_each(|node| node.side = 0);
        run_with_blocks(&mut world, 6);
        assert!(world.depth().is_some(), "seed {seed}");
    }
}

#[test]
fn a_shunned_node_returns_once_nobody_else_could_take_its_slots() {
    let mut world = World::new(8, 0.0, 9, |node| node as u32);
    (0..6).for_each(|node| world.start(node, &[]));
    world.run(ms(5000));
    (0..5).for_each(|node| world.act(node, |overlay, now| overlay.shun(now, id(5))));
    world.run(ms(5000));
    assert_eq!(world.degree(5), 0);
    (6..8).for_each(|node| world.start(node, &[]));
    world.run_until(ms(15_000), |world| world.degree(5) == 7);
}
