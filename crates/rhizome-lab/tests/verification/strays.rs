//! A bad piece cuts its sender off even if the node has no use for it: the link has ended, or the
//! transfer has. The world fails any test in which the sender of valid pieces is cut off.

use crate::spy::Spy;
use crate::world::{HONEST, ROSTER, draft, roster_of};
use crate::{Block, FIRST, SECOND, Scene, VICTIM, frames};
use rhizome_link::Class;
use rhizome_mesh::{Height, PeerId};

/// Sends valid pieces from one neighbour and bad ones from the other.
fn only_the_polluter_is_cut_off(scene: &mut Scene, block: &Block) {
    scene.send_good(SECOND, &block.part(0), 20);
    scene.send_bad(FIRST, &block.part(0), 20);
    scene.world.run(100);
    assert_eq!(scene.cut_offs(), [(FIRST, 20)]);
}

#[test]
fn pieces_that_were_on_their_way_when_the_node_closed_the_link_are_verified() {
    for is_bad in [false, true] {
        let (mut scene, block) = (Scene::new(), Block::by(SECOND, 1, 2));
        scene.announce(SECOND, &block);
        let mut run = scene.good(FIRST, &block.part(0), 20);
        if is_bad {
            run = scene.spoil(FIRST, run);
        }
        // The close has not reached the sender yet.
        scene.make_leave(FIRST);
        scene.send(FIRST, &run);
        scene.world.run(100);
        assert_eq!(scene.mesh().counters().checks, 1);
        assert_eq!(scene.cut_offs(), Vec::from_iter(is_bad.then_some((FIRST, 20))));
    }
}

#[test]
fn pieces_of_a_block_that_has_left_memory_are_verified() {
    for is_stored in [false, true] {
        let (mut scene, block) = (Scene::new(), Block::by(SECOND, 1, 1));
        scene.announce(SECOND, &block);
        if is_stored {
            scene.send_good(SECOND, &block.part(0), 40);
        }
        scene.world.run(7000);
        assert_eq!(scene.mesh().status().in_memory, 0);
        only_the_polluter_is_cut_off(&mut scene, &block);
    }
}

#[test]
fn pieces_are_verified_against_a_manifest_that_only_an_earlier_attempt_had() {
    let (mut scene, block) = (Scene::new(), Block::by(SECOND, 1, 1));
    scene.announce(SECOND, &block);
    scene.world.run(7000);
    scene.send(SECOND, &[frames::live_header(&block.header)]);
    assert_eq!(scene.mesh().status().in_memory, 1);
    only_the_polluter_is_cut_off(&mut scene, &block);
}

#[test]
fn pieces_of_the_nodes_own_block_are_verified() {
    let mut scene = Scene::new();
    let (now, bytes) = (scene.world.now, draft::<Spy>(VICTIM, 1, 100_000).1);
    scene.mesh().publish(now, Height(1), bytes.clone()).unwrap();
    scene.world.run(100);
    let block = Block { header: scene.mesh().header(Height(1)).unwrap().clone(), bytes };
    only_the_polluter_is_cut_off(&mut scene, &block);
}

#[test]
fn a_valid_piece_is_not_held_against_its_sender_once_its_producer_has_new_generators() {
    let (mut scene, block) = (Scene::new(), Block::by(SECOND, 1, 1));
    scene.announce(SECOND, &block);
    let mut members = Vec::from_iter(ROSTER.ids().map(|id| ROSTER.member(id).clone()));
    members[HONEST + SECOND].generators.rotate_left(32);
    let (now, roster) = (scene.world.now, roster_of(members));
    scene.mesh().set_roster(now, &roster).unwrap();
    scene.send_good(FIRST, &block.part(0), 20);
    scene.world.run(100);
    assert_eq!(scene.cut_offs(), []);
}

/// A block that has left the victim's memory, with workers that are held.
fn with_ended_block() -> (Scene, Block) {
    let (mut scene, block) = (Scene::new(), Block::by(SECOND, 1, 1));
    scene.announce(SECOND, &block);
    scene.world.run(7000);
    scene.hold_workers(true);
    (scene, block)
}

/// Whom the victim cuts off, if bad strays come behind more valid ones than may wait.
fn cut_off_behind_the_strays_of(flooder: usize) -> Vec<usize> {
    let (mut scene, block) = with_ended_block();
    let run = scene.good(flooder, &block.part(0), 250);
    (0..9).for_each(|_| scene.send(flooder, &run));
    scene.send_bad(FIRST, &block.part(0), 20);
    scene.hold_workers(false);
    scene.world.run(100);
    scene.cut_offs().into_iter().map(|(which, _)| which).collect()
}

#[test]
fn one_neighbours_strays_do_not_hide_anothers_bad_pieces() {
    assert_eq!(cut_off_behind_the_strays_of(SECOND), [FIRST]);
}

// These three are open. See `journal/bugs/m11-bad-pieces-go-unseen.md`.

#[test]
#[should_panic(expected = "the polluter is not cut off")]
fn a_neighbours_own_strays_do_not_hide_its_bad_pieces() {
    assert_eq!(cut_off_behind_the_strays_of(FIRST), [FIRST], "the polluter is not cut off");
}

#[test]
#[should_panic(expected = "the polluter is not cut off")]
fn pieces_of_a_block_that_left_memory_sixteen_transfers_ago_are_verified() {
    let (mut scene, block) = with_ended_block();
    scene.hold_workers(false);
    for height in 2..=17 {
        let later = Block::by(SECOND, height, 1);
        scene.announce(SECOND, &later);
        scene.send_good(SECOND, &later.part(0), 40);
        assert!(scene.delivers(height));
    }
    scene.world.run(7000);
    scene.world.run_until(200_000, |world| world.nodes[VICTIM].mesh.status().neighbours == 3);
    assert_eq!(scene.mesh().status().neighbours, 3);
    scene.send_bad(FIRST, &block.part(0), 20);
    scene.world.run(100);
    assert_eq!(scene.cut_offs(), [(FIRST, 20)], "the polluter is not cut off");
}

#[test]
#[should_panic(expected = "the polluter is not cut off")]
fn pieces_that_come_long_after_the_node_closed_the_link_are_verified() {
    let (mut scene, block) = (Scene::new(), Block::by(SECOND, 1, 2));
    scene.announce(SECOND, &block);
    let run = scene.good(FIRST, &block.part(0), 20);
    let (victim, now) = (PeerId(VICTIM as u32), scene.world.now);
    let sealed = scene.spoil(FIRST, run).into_iter().map(|frame| {
        let mut datagram = Vec::new();
        scene.world.hostile[FIRST].seal(now, victim, Class::Bulk, &frame, &mut datagram).unwrap();
        datagram
    });
    let sealed: Vec<_> = sealed.collect();
    scene.make_leave(FIRST);
    scene.world.run(2500);
    let from = ROSTER.member(PeerId((HONEST + FIRST) as u32)).address.single().unwrap();
    let now = scene.world.now;
    for mut datagram in sealed {
        scene.mesh().handle_datagram(now, from, &mut datagram);
    }
    scene.world.run(100);
    assert_eq!(scene.cut_offs(), [(FIRST, 20)], "the polluter is not cut off");
}
