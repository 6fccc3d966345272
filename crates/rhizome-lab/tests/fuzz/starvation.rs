//! An honest neighbour gets its block, however fast the link and whatever it had to drop.

use rhizome_lab::sim::Hollow;
use rhizome_mesh::PeerId;
use rhizome_mesh::wire::{Feedback, Frame, RankReport};

use crate::frames;
use crate::world::{HONEST, World};

const BLOCK: usize = 8 << 20;
const HOSTILE: PeerId = PeerId(HONEST as u32);

#[test]
fn a_node_whose_checks_lag_behind_its_link_keeps_what_arrives_and_gets_the_block() {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    world.publish(0, 1, BLOCK);
    world.nodes[1].jobs_wait = true;
    for _ in 0..10_000 {
        world.run(3);
        world.run_job(1, 0);
    }
    let (sent, dropped) = (
        world.nodes[0].mesh.counters().pieces_produced,
        world.nodes[1].mesh.counters().dropped_pieces,
    );
    assert!(world.nodes[1].delivered.contains_key(&1), "{dropped} of {sent} pieces were dropped");
    assert!(dropped * 20 < sent, "{dropped} of {sent} pieces were dropped");
}

/// To a sender, a neighbour whose socket overflows looks the same as one that lies about its ranks.
#[test]
fn a_neighbour_that_has_been_sent_far_too_much_is_rationed_and_not_refused() {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    world.publish(0, 1, BLOCK);
    world.run(1000);
    let header = world.blocks[0].0.clone();
    let mut pieces_in = |seconds: u64| {
        let before = world.nodes[0].mesh.counters().pieces_produced;
        for _ in 0..seconds * 50 {
            let through = world.nodes[0].mesh.overlay().next_number(HOSTILE) as u32 - 1;
            let status =
                Feedback { through, ..frames::status(&header, RankReport::new(0, true, true)) };
            world.send(0, 0, &Frame::Feedback(status).to_vec());
            world.run(20);
        }
        world.nodes[0].mesh.counters().pieces_produced - before
    };
    let in_a_block = (BLOCK / 1200) as u64;
    pieces_in(10);
    let ration = pieces_in(20);
    assert!((in_a_block..4 * in_a_block).contains(&ration), "{ration} pieces in 20 s");
}

#[test]
fn requests_do_not_fall_into_step_with_a_periodic_outage() {
    for phase in (0..200).step_by(20) {
        let mut world = World::<Hollow>::new(128);
        world.publish(0, 1, 1);
        world.run(8000);
        // Node 1 gets no pieces for a while, so that it asks only now and then.
        world.loses_payloads = true;
        world.publish(0, 2, 30_000);
        world.run(1000);
        world.loses_payloads = false;
        for ms in 0..2000 {
            world.nodes[1].deaf = (ms + phase) % 200 < 60;
            world.run(1);
        }
        assert!(world.nodes[1].delivered.contains_key(&2), "at a phase of {phase} ms");
    }
}

/// Requests for a live block are frequent in any case. Those for a missed one are not.
#[test]
fn requests_for_a_missed_block_do_not_fall_into_step_with_a_periodic_outage() {
    for phase in (0..200).step_by(20) {
        let mut world = World::<Hollow>::new(128);
        world.nodes[1].deaf = true;
        world.publish(0, 1, 30_000);
        world.run(8000);
        (world.nodes[1].deaf, world.loses_payloads) = (false, true);
        assert!(world.run_until(10_000, |world| world.nodes[1].mesh.status().in_memory == 1));
        world.run(1000);
        world.loses_payloads = false;
        for ms in 0..2000 {
            world.nodes[1].deaf = (ms + phase) % 200 < 60;
            world.run(1);
        }
        assert!(world.nodes[1].delivered.contains_key(&1), "at a phase of {phase} ms");
    }
}

/// The neighbour says that it has every piece and no manifest, and that all which it was sent is lost.
#[test]
fn a_neighbour_that_never_admits_to_a_manifest_is_soon_served_after_live_traffic() {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    world.publish(0, 1, BLOCK);
    world.run(10);
    let header = world.blocks[0].0.clone();
    let has_block = |world: &World<Hollow>| world.nodes[1].delivered.contains_key(&1);
    let is_delivered = (0..160).any(|_| {
        let through = world.nodes[0].mesh.overlay().next_number(HOSTILE) as u32 - 1;
        let plea =
            Feedback { through, ..frames::status(&header, RankReport::new(32, false, true)) };
        world.send(0, 0, &Frame::Feedback(plea).to_vec());
        world.run_until(5, has_block)
    });
    assert!(is_delivered, "the honest neighbour has no block after 800 ms");
}
