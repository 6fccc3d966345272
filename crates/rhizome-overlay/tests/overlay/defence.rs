//! Peers that are banned, useless, or out to fill and churn the mesh.

use std::collections::BTreeSet;

use rhizome_overlay::{DialReason, OverlayTuning, eligible, lot};

use crate::graph::mean;
use crate::world::{World, id, ms};

#[test]
fn a_large_roster_admits_about_256_members_for_each() {
    let world = World::new(3000, 0.0, 1, |node| node as u32);
    for node in 0..20 {
        let pool: Vec<_> =
            world.roster.ids().filter(|&p| eligible(&world.roster, id(node), p)).collect();
        assert!((200..320).contains(&pool.len()));
        assert!(pool.iter().all(|&peer| eligible(&world.roster, peer, id(node))));
    }
}

#[test]
fn an_ineligible_caller_gets_no_answer() {
    let mut world = World::new(3000, 0.0, 1, |node| node as u32);
    world.start(0, &[]);
    // By now it has found nobody, and so takes anyone who is eligible.
    world.run(ms(1000));
    let callers: Vec<_> = (1..40).collect();
    for &caller in &callers {
        world.corrupt(caller);
        world.dial_everyone(caller, DialReason::Urgent);
    }
    world.run(ms(3000));
    let admitted = callers.into_iter().filter(|&node| eligible(&world.roster, id(0), id(node)));
    assert_eq!(world.nodes[0].joined, admitted.collect());
    assert!(!world.nodes[0].joined.is_empty());
}

#[test]
fn nor_does_one_that_calls_as_a_producer_starts() {
    let mut world = World::new(3000, 0.0, 1, |node| node as u32);
    world.start(0, &[]);
    for caller in 1..200 {
        world.corrupt(caller);
        world.dial_everyone(caller, DialReason::Urgent);
    }
    for _ in 0..30 {
        world.run(ms(100));
        assert!(world.nodes[0].joined.iter().all(|&it| eligible(&world.roster, id(0), id(it))));
    }
    assert!(!world.nodes[0].joined.is_empty());
}

#[test]
fn a_producer_keeps_to_a_quarter_of_its_pool_and_a_relay_does_not() {
    let mut world = World::new(256, 0.0, 1, |node| node as u32);
    (0..256).for_each(|node| world.start(node, &[]));
    let mut met = [BTreeSet::new(), BTreeSet::new()];
    for _ in 0..20 {
        world.run(ms(2000));
        for (node, met) in met.iter_mut().enumerate() {
            met.extend(world.nodes[node].joined.clone());
            // Having turned down those that it has met, it must look further.
            world.start(node, &[]);
            let turned_down = met.iter().take(50);
            turned_down
                .for_each(|&peer| world.act(node, |overlay, now| overlay.ban(now, id(peer))));
        }
    }
    let [producer, relay] = [0, 1].map(|node| {
        assert!(met[node].len() > 50);
        met[node].iter().filter(|&&peer| lot(&world.roster, id(node), id(peer)) > 0.25).count()
    });
    assert!(producer == 0 && relay > 10, "{producer} and {relay} from beyond the quarter");
}

#[test]
fn a_producer_that_finds_nobody_else_links_with_anyone_in_its_pool() {
    let mut world = World::new(256, 0.3, 1, |node| node as u32);
    for other in 1..10 {
        world.start(0, &[]);
        world.start(other, &[]);
        world.run_until(ms(10_000), |world| world.degree(0) == 1);
        world.stop(other);
    }
}

const HONEST: usize = 60;
const VICTIM: usize = 1;

/// A victim with so many slots that go by lot, of whose neighbours all lie. The honest have just come within reach.
fn after_an_eclipse(random: usize) -> World {
    let mut world = World::new(HONEST + 12, 0.3, 1, |node| node as u32);
    (HONEST..HONEST + 12).for_each(|node| world.corrupt(node));
    world.tuning.random = random;
    world.start(VICTIM, &[]);
    world.tuning = Default::default();
    for node in bystanders() {
        world.nodes[node].side = 1;
        world.start(node, &[]);
    }
    world.run(ms(15_000));
    // An honest node that is looking for neighbours would end the eclipse by itself.
    world.nodes[VICTIM].is_unlisted = true;
    bystanders().for_each(|node| world.nodes[node].side = 0);
    let joined = &world.nodes[VICTIM].joined;
    assert!(joined.len() >= 11 && joined.iter().all(|&peer| peer >= HONEST));
    world
}

fn bystanders() -> impl Iterator<Item = usize> {
    (0..HONEST).filter(|&node| node != VICTIM)
}

fn assert_blocks_end_the_eclipse(mut world: World) {
    for _ in 0..2 {
        bystanders()
            .for_each(|node| world.act(node, |overlay, now| overlay.record_live_block(now)));
        world.run(ms(2000));
    }
    assert!(world.mutual(VICTIM).any(|peer| peer < HONEST));
}

#[test]
fn a_node_with_only_false_neighbours_learns_from_strangers_that_blocks_flow() {
    // With slots that go by lot, the victim would find the others whether or not blocks flow.
    let mut world = after_an_eclipse(0);
    // While no block flows, the liars alone move nothing.
    let before = world.nodes[VICTIM].joined.clone();
    world.run(ms(10_000));
    assert_eq!(world.nodes[VICTIM].joined, before);
    assert_blocks_end_the_eclipse(world);
}

#[test]
fn a_node_that_is_short_of_cpu_blames_no_neighbour_for_its_lack_of_blocks() {
    let mut world = after_an_eclipse(0);
    let before = world.nodes[VICTIM].joined.clone();
    for _ in 0..5 {
        bystanders()
            .for_each(|node| world.act(node, |overlay, now| overlay.record_live_block(now)));
        world.act(VICTIM, |overlay, now| overlay.record_shortage(now));
        world.run(ms(2000));
    }
    assert_eq!(world.nodes[VICTIM].joined, before);
    world.run(ms(2200));
    assert_blocks_end_the_eclipse(world);
}

#[test]
fn with_the_default_slots_only_honest_members_join_such_a_node() {
    let mut world = after_an_eclipse(OverlayTuning::default().random);
    let before = world.nodes[VICTIM].joined.clone();
    world.run(ms(10_000));
    let joined = &world.nodes[VICTIM].joined;
    assert!(joined.difference(&before).all(|&peer| peer < HONEST), "{joined:?}");
    assert_blocks_end_the_eclipse(world);
}

#[test]
fn callers_who_get_in_first_cannot_take_every_slot() {
    let mut world = World::new(120, 0.3, 2, |node| node as u32);
    (100..120).for_each(|node| world.corrupt(node));
    (1..100).for_each(|node| world.start(node, &[]));
    world.run(ms(10_000));
    world.start(0, &[]);
    let victim = world.contact(0);
    for round in 0..20 {
        for hostile in 100..120 {
            let reason = [DialReason::Urgent, DialReason::Plain][(round + hostile) % 2];
            world.attack(hostile, |endpoint, now| {
                endpoint.dial(now, &victim, reason as u8);
            });
        }
        world.run(ms(500));
    }
    assert!(world.mutual(0).filter(|&node| node < 100).count() >= 3);
}

/// Has a share of 300 nodes dial everyone from the start. Returns how many honest neighbours the
/// honest nodes have after 20 s: the least, and the mean.
fn honest_degrees_among_diallers(share: f64, seed: u64) -> (usize, f64) {
    let honest = (300.0 * (1.0 - share)) as usize;
    let mut world = World::new(300, 0.3, seed, |node| node as u32);
    (honest..300).for_each(|node| world.corrupt(node));
    (0..honest).for_each(|node| world.start(node, &[]));
    for tick in 0..1000 {
        for hostile in honest..300 {
            let victim = world.contact((tick + 7 * hostile) % honest);
            let reason = [DialReason::Urgent, DialReason::Plain][(tick / honest + hostile) % 2];
            world.attack(hostile, |endpoint, now| {
                endpoint.dial(now, &victim, reason as u8);
            });
        }
        world.run(ms(20));
    }
    assert!(world.depth().is_some(), "the honest nodes are not connected");
    let degrees = (0..honest).map(|node| world.mutual(node).filter(|&it| it < honest).count());
    let found = (degrees.clone().min().unwrap_or(0), mean(degrees.map(|it| it as f64)));
    println!("honest neighbours among {share} of diallers, least and mean: {found:?}");
    found
}

#[test]
fn members_that_dial_everyone_get_little_more_than_their_share_of_the_slots() {
    let (least, mean) = honest_degrees_among_diallers(0.2, 1);
    assert!(least >= 2 && mean > 7.0);
}

#[test]
fn false_claims_of_need_cause_little_churn_and_spare_the_random_links() {
    const HONEST: usize = 60;
    let mut world = World::new(HONEST + 3, 0.3, 3, |node| node as u32);
    world.tuning = OverlayTuning { target: 12, ..OverlayTuning::default() };
    (0..HONEST).for_each(|node| world.start(node, &[]));
    world.run(ms(15_000));
    let honest_links = |world: &World| -> BTreeSet<_> {
        world.links().filter(|&(a, b)| a < b && b < HONEST).collect()
    };
    // A hostile member may win a random link by its lot, but not by what it claims.
    let lot = |a, b| lot(&world.roster, id(a), id(b));
    let is_safe =
        |a, b| (0..HONEST + 3).filter(|&it| it != a && lot(a, it) < lot(a, b)).count() < 3;
    let random_links: Vec<_> =
        world.links().filter(|&(a, b)| is_safe(a, b) && is_safe(b, a)).collect();
    assert!(random_links.len() > HONEST);
    (HONEST..HONEST + 3).for_each(|node| world.corrupt(node));

    // The attackers vanish, wait for their slots to be filled, and plead again.
    let (mut links, mut broken) = (honest_links(&world), Vec::new());
    for _ in 0..30 {
        (HONEST..HONEST + 3).for_each(|node| world.dial_everyone(node, DialReason::Urgent));
        world.run(ms(1000));
        for hostile in HONEST..HONEST + 3 {
            world.stop(hostile);
        }
        world.run(ms(3000));
        (HONEST..HONEST + 3).for_each(|node| world.corrupt(node));
        let now = honest_links(&world);
        broken.push(links.difference(&now).count());
        links = now;
    }
    let late = broken[15..].iter().sum::<usize>() as f64 / HONEST as f64;
    println!("honest links broken each 4 s: {broken:?}; {late:.2} a node in the second minute");
    assert!(broken[0] > 0, "the attack never bit");
    assert!(late < 2.0);
    assert!(random_links.iter().all(|random| world.links().any(|link| link == *random)));
    let honest_degree = |node| world.mutual(node).filter(|&other| other < HONEST).count() as f64;
    assert!(mean(world.honest().map(honest_degree)) > 8.5);
}

#[test]
fn a_banned_peer_stays_out_until_the_ban_is_lifted() {
    let mut world = World::formed(2, 0.3, 5);
    world.act(0, |overlay, now| overlay.ban(now, id(1)));
    assert!(world.nodes[0].joined.is_empty() && world.overlay(0).stats(id(1)).is_none());
    let links_up = world.overlay(0).counters().links_up;
    world.run(ms(5000));
    world.start(1, &[id(0)]);
    world.run(ms(5000));
    assert_eq!(world.overlay(0).counters().links_up, links_up);
    world.act(0, |overlay, _| overlay.unban(id(1)));
    world.run_until(ms(2000), |world| world.degree(0) == 1);
}

#[test]
fn shunned_neighbours_are_replaced_unless_nobody_else_is_left() {
    let mut world = World::formed(60, 0.3, 6);
    let useless = world.nodes[0].joined.clone();
    useless.iter().for_each(|&peer| world.act(0, |overlay, now| overlay.shun(now, id(peer))));
    world.run(ms(10_000));
    assert!(world.degree(0) >= 10 && world.nodes[0].joined.is_disjoint(&useless));

    let mut world = World::formed(3, 0.3, 6);
    world.act(0, |overlay, now| overlay.shun(now, id(1)));
    assert_eq!(world.degree(0), 2);
    world.stop(2);
    world.run(ms(3000));
    world.act(0, |overlay, now| overlay.shun(now, id(1)));
    world.run_until(ms(3000), |world| world.degree(0) == 1);
}

#[test]
fn a_neighbour_that_keeps_starting_new_sessions_is_dropped() {
    let mut world = World::formed(20, 0.0, 7);
    let hostile = *world.nodes[0].joined.first().unwrap();
    let (victim, links_before) = (world.contact(0), world.nodes[0].departures);
    for _ in 0..20 {
        world.corrupt(hostile);
        world.attack(hostile, |endpoint, now| assert!(endpoint.dial(now, &victim, 0)));
        world.run(ms(10 + 2 * world.rtt_ms(0, hostile) as u64));
    }
    assert!(!world.nodes[0].joined.contains(&hostile));
    assert!(world.nodes[0].departures - links_before < 12);
}

#[test]
fn a_peer_cannot_come_and_go_at_will() {
    let mut world = World::new(2, 0.0, 8, |node| node as u32);
    world.start(0, &[]);
    world.corrupt(1);
    let (victim, handshake) = (world.contact(0), ms(10 + 2 * world.rtt_ms(0, 1) as u64));
    let rounds = 40;
    for _ in 0..rounds {
        world.attack(1, |endpoint, now| {
            endpoint.close(now, victim.peer);
            endpoint.dial(now, &victim, 0);
        });
        world.run(handshake);
    }
    let allowed = 7 + (handshake * rounds).as_secs() as usize / 2;
    assert!((5..=allowed).contains(&world.nodes[0].departures) && allowed < 30);
}
