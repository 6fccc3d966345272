//! What a node holds against a neighbour that it cannot prove dishonest.

use rhizome_mesh::PeerId;

use crate::world::{HONEST, ROSTER};
use crate::{Block, FIRST, SECOND, Scene, VICTIM};

/// What the victim thinks of a member, if that is its neighbour.
fn trust(scene: &mut Scene, member: usize) -> Option<f32> {
    let address = ROSTER.member(PeerId(member as u32)).address.single().expect("an IP address");
    scene.mesh().peers().iter().find(|peer| peer.address == address).map(|peer| peer.trust)
}

fn await_return(scene: &mut Scene) {
    assert!(scene.world.run_until(200_000, |it| it.nodes[VICTIM].mesh.status().neighbours == 3));
}

#[test]
fn a_few_malformed_frames_are_forgiven_and_many_get_only_their_sender_replaced() {
    let mut scene = Scene::new();
    // Each has an allowance of its own, which the two together would exceed.
    [FIRST, SECOND].into_iter().for_each(|which| scene.send(which, &vec![vec![0xff]; 12]));
    assert_eq!(trust(&mut scene, HONEST + SECOND), Some(1.0));
    scene.make_leave(SECOND);
    assert_eq!(trust(&mut scene, HONEST + FIRST), Some(1.0));
    assert_eq!((scene.mesh().counters().expelled, scene.cut_offs()), (1, vec![]));

    // Coming back does not clear its record.
    await_return(&mut scene);
    assert!(trust(&mut scene, HONEST + SECOND).is_some_and(|it| 0.0 < it && it < 0.8));
}

#[test]
fn the_optional_frames_of_a_later_release_are_ignored() {
    let mut scene = Scene::new();
    scene.send(FIRST, &vec![vec![0x40, 1, 2, 3]; 200]);
    assert_eq!(trust(&mut scene, HONEST + FIRST), Some(1.0));
    assert_eq!(scene.mesh().counters().malformed_frames, 0);
}

#[test]
fn useless_pieces_get_their_sender_replaced_only_if_they_are_a_flood() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
    scene.announce(FIRST, &block);
    let run = scene.good(FIRST, &block.part(0), 200);
    (0..10).for_each(|_| scene.send(FIRST, &run));
    assert_eq!(trust(&mut scene, HONEST + FIRST), Some(1.0));
    (0..100).for_each(|_| scene.send(FIRST, &run));
    assert_eq!(trust(&mut scene, HONEST + FIRST), None);
    scene.world.run(100);
    assert_eq!(scene.cut_offs(), []);
}

/// The hostile neighbours keep their links up and say nothing else.
#[test]
fn a_neighbour_that_ignores_blocks_loses_trust_and_then_its_place_but_is_not_cut_off() {
    let mut scene = Scene::new();
    scene.world.run(3000);
    let mut loses_a_neighbour_over = |height| {
        scene.world.publish(0, height, 100_000);
        let lost = scene.world.run_until(2000, |it| it.nodes[VICTIM].mesh.status().neighbours < 3);
        assert_eq!(trust(&mut scene, 0), Some(1.0), "the producer has done nothing wrong");
        assert!(trust(&mut scene, HONEST + FIRST).is_none_or(|it| it < 0.8));
        lost
    };
    assert!(!loses_a_neighbour_over(1));
    assert!((2..=4).any(loses_a_neighbour_over));
    assert_eq!(scene.cut_offs(), []);
    await_return(&mut scene);
}

#[test]
fn a_cut_off_outlasts_a_restart() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 1));
    scene.announce(FIRST, &block);
    scene.send_bad(FIRST, &block.part(0), 1);
    scene.world.run(100);
    scene.world.restart(VICTIM, false);
    scene.world.run(10_000);
    assert_eq!(trust(&mut scene, HONEST + FIRST), None);
    assert!(trust(&mut scene, HONEST + SECOND).is_some());
}
