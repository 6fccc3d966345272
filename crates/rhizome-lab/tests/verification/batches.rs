//! How pieces are put into checks. A sender has at most 20 pieces under check at a time and its
//! first bad one cuts it off, so no more than 20 of its bad pieces are ever examined.

use std::collections::BTreeSet;

use rhizome_mesh::{Header, PeerId};

use crate::spy::{DRAWS, Spy};
use crate::world::{HONEST, IDENTITIES, ROSTER, roster_of};
use crate::{Block, FIRST, SECOND, Scene, VICTIM};

#[test]
fn a_check_takes_at_most_20_pieces_of_a_sender_however_the_node_is_tuned() {
    for verify_batch in [20, 40, usize::MAX] {
        let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
        scene.world.tuning.verify_batch = verify_batch;
        scene.world.restart(VICTIM, false);
        assert!(scene.world.run_until(5000, |it| it.nodes[VICTIM].mesh.status().neighbours == 3));
        scene.announce(FIRST, &block);
        scene.hold_workers(true);
        scene.send_bad(FIRST, &block.part(0), 100);
        scene.world.run(100);
        assert_eq!(scene.waiting_checks(), [20]);

        scene.hold_workers(false);
        scene.world.run(100);
        assert_eq!(scene.cut_offs(), [(FIRST, 20)]);
        let counters = scene.mesh().counters();
        assert_eq!((counters.checks, counters.bad_pieces, counters.cut_offs), (1, 1, 1));
    }
}

#[test]
fn a_sender_that_is_in_one_check_stays_out_of_a_second_that_another_starts() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
    scene.announce(FIRST, &block);
    scene.hold_workers(true);
    scene.send_bad(FIRST, &block.part(0), 100);
    scene.world.run(50);
    scene.send_good(SECOND, &block.part(1), 5);
    scene.world.run(50);
    assert_eq!(scene.waiting_checks(), [20, 5]);

    // The end of the other's check does not free it either.
    scene.world.run_job(VICTIM, 1);
    scene.world.run(50);
    assert_eq!(scene.waiting_checks(), [20]);
}

#[test]
fn a_sender_that_leaves_has_no_more_pieces_examined_than_one_that_stays() {
    for check_began_first in [false, true] {
        let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
        scene.announce(FIRST, &block);
        scene.hold_workers(true);
        scene.send_bad(FIRST, &block.part(0), 100);
        if check_began_first {
            scene.world.run(50);
        }
        scene.make_leave(FIRST);
        scene.world.run(50);
        assert_eq!(scene.waiting_checks(), [20]);

        scene.hold_workers(false);
        scene.world.run(100);
        assert_eq!(scene.cut_offs(), [(FIRST, 20)]);
        assert_eq!(scene.mesh().counters().checks, 1);
    }
}

#[test]
fn a_new_link_does_not_get_a_sender_into_a_second_check() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
    scene.announce(FIRST, &block);
    scene.hold_workers(true);
    scene.send_bad(FIRST, &block.part(0), 20);
    scene.world.run(50);
    scene.world.hostile[FIRST] = scene.world.start_hostile(FIRST);
    let victim = PeerId(VICTIM as u32);
    assert!(scene.world.run_until(2000, |it| it.hostile[FIRST].binding_key(victim).is_some()));
    scene.world.run(10);

    let before = scene.mesh().counters().innovative_bytes;
    scene.send_bad(FIRST, &block.part(1), 20);
    assert!(scene.mesh().counters().innovative_bytes > before, "the new link is not in use");
    scene.world.run(50);
    assert_eq!(scene.waiting_checks(), [20]);
}

/// Whoever knows the weights can make bad pieces whose errors cancel.
#[test]
fn no_two_checks_have_the_same_weights_on_any_node_or_after_a_restart() {
    let mut scene = Scene::new();
    for height in 1..=3 {
        // The first source generation is restored from parity, which takes a check of its own.
        let block = Block::with_parity(FIRST, height, 5, 1);
        scene.announce(FIRST, &block);
        let others = 1..block.header.fields().geometry.generations();
        others.for_each(|generation| scene.send_good(FIRST, &block.part(generation), 40));
        assert!(scene.delivers(height));
        assert_eq!(scene.mesh().counters().restored_generations, 1);
        scene.world.run(500);
        scene.world.restart(VICTIM, false);
        assert!(scene.world.run_until(5000, |it| it.nodes[VICTIM].mesh.status().neighbours == 3));
    }
    let draws = DRAWS.take();
    assert!(draws.len() >= 3 * 5, "there were only {} checks", draws.len());
    assert_eq!(BTreeSet::from_iter(&draws).len(), draws.len());
}

#[test]
fn one_bad_piece_voids_its_senders_pieces_in_the_check_and_nobody_elses() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 1));
    let part = block.part(0);
    scene.announce(FIRST, &block);
    scene.send_good(FIRST, &part, 15);
    scene.send_bad(FIRST, &part, 1);
    scene.send_good(SECOND, &part, 20);
    assert!(!scene.delivers(1));
    assert_eq!(scene.cut_offs(), [(FIRST, 16)]);

    // Four of the other's seemed surplus when they came, and count after all.
    scene.send_good(SECOND, &part, 12);
    assert!(scene.delivers(1));
}

#[test]
fn a_bad_piece_of_a_generation_that_is_already_decoded_is_found_too() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 3));
    scene.announce(FIRST, &block);
    (0..2).for_each(|generation| scene.send_good(SECOND, &block.part(generation), 40));
    scene.world.run(100);
    scene.send_good(FIRST, &block.part(0), 3);
    scene.send_good(FIRST, &block.part(1), 3);
    scene.world.run(100);
    assert_eq!(scene.cut_offs(), []);
    scene.send_good(FIRST, &block.part(0), 3);
    scene.send_bad(FIRST, &block.part(1), 1);
    scene.world.run(100);
    assert_eq!(scene.cut_offs(), [(FIRST, 4)]);
}

/// The world fails any test in which a neighbour that sent only valid pieces is cut off.
#[test]
fn pieces_are_checked_against_their_own_producers_generators() {
    for leaves in [false, true] {
        let (mut scene, blocks) = (Scene::new(), [Block::by(FIRST, 1, 1), Block::by(SECOND, 2, 1)]);
        blocks.iter().for_each(|block| scene.announce(FIRST, block));
        let parts = blocks.each_ref().map(|block| block.part(0));
        (0..16).for_each(|turn| scene.send_good(FIRST, &parts[turn % 2], 5));
        if leaves {
            scene.make_leave(FIRST);
        }
        assert!(scene.delivers(1) && scene.delivers(2));
    }
}

#[test]
fn a_producers_new_generators_replace_those_that_a_node_has_used() {
    let (mut scene, producer) = (Scene::new(), HONEST + SECOND);
    let mut members = Vec::from_iter(ROSTER.ids().map(|id| ROSTER.member(id).clone()));
    members[producer].generators.rotate_left(32);
    let generators = Header::name_generators(ROSTER.width(), &members[producer].generators);
    scene.world.roster = roster_of(members);
    scene.world.restart(VICTIM, false);
    assert!(scene.world.run_until(5000, |it| it.nodes[VICTIM].mesh.status().neighbours == 3));
    let Block { header, bytes } = Block::by(SECOND, 1, 1);
    let header =
        Header { generators, ..header.fields().clone() }.sign::<Spy>(&IDENTITIES[producer]);
    let old = Block { header, bytes };
    scene.announce(FIRST, &old);
    scene.send_bad(FIRST, &old.part(0), 1);
    scene.world.run(100);
    assert_eq!(scene.cut_offs(), [(FIRST, 1)]);

    let (now, new) = (scene.world.now, Block::by(SECOND, 2, 1));
    scene.mesh().set_roster(now, &ROSTER).unwrap();
    scene.announce(SECOND, &new);
    scene.send_good(SECOND, &new.part(0), 40);
    assert!(scene.delivers(2));
}

#[test]
fn a_peer_stays_cut_off_until_that_is_lifted_and_can_then_be_cut_off_again() {
    let mut scene = Scene::new();
    let is_back = |scene: &mut Scene| {
        scene.world.run_until(70_000, |it| it.nodes[VICTIM].mesh.status().neighbours == 3)
    };
    for height in 1..=2 {
        let block = Block::by(FIRST, height, 1);
        scene.announce(FIRST, &block);
        scene.send_bad(FIRST, &block.part(0), 1);
        scene.world.run(100);
        assert_eq!(scene.cut_offs().len() as u64, height);
        assert!(!is_back(&mut scene));
        scene.mesh().lift_cut_off(IDENTITIES[HONEST + FIRST].key());
        assert!(is_back(&mut scene));
    }
}

#[test]
fn under_heavy_load_a_job_goes_on_to_a_senders_next_20_only_if_its_last_have_passed() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 6));
    scene.announce(FIRST, &block);
    scene.mesh().set_heavy_load(true);
    scene.hold_workers(true);
    scene.send_good(FIRST, &block.part(0), 20);
    scene.world.run(30);
    scene.send_good(FIRST, &block.part(1), 20);
    scene.send_bad(FIRST, &block.part(2), 100);
    scene.world.run_job(VICTIM, 0);
    scene.world.run(5);
    assert_eq!(scene.waiting_checks(), [120]);

    DRAWS.take();
    scene.world.run_job(VICTIM, 0);
    let draws = DRAWS.take();
    assert!(matches!(draws[..], [good, bad] if good != bad), "{draws:?}");
    scene.hold_workers(false);
    scene.world.run(5);
    assert_eq!(scene.cut_offs(), [(FIRST, 20)]);

    // The ranks that the unseen pieces had raised are taken back.
    scene.send_header(SECOND, &block);
    (0..6).for_each(|generation| scene.send_good(SECOND, &block.part(generation), 36));
    assert!(scene.delivers(1));
}

#[test]
fn under_heavy_load_a_failed_batch_costs_another_sender_none_of_its_later_pieces() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
    scene.announce(FIRST, &block);
    scene.mesh().set_heavy_load(true);
    scene.hold_workers(true);
    scene.send_good(SECOND, &block.part(0), 36);
    scene.send_good(SECOND, &block.part(1), 36);
    scene.send_bad(FIRST, &block.part(0), 70);
    scene.world.run(5);
    assert_eq!(scene.waiting_checks(), [142]);

    scene.hold_workers(false);
    assert!(scene.delivers(1));
    assert_eq!(scene.cut_offs(), [(FIRST, 20)]);
    assert_eq!(scene.mesh().counters().bad_pieces, 1);
}

#[test]
fn under_a_flow_spare_cores_check_senders_side_by_side_and_each_still_20_at_a_time() {
    for (cores, jobs) in [(4, &[200][..]), (8, &[100, 100])] {
        let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
        scene.announce(FIRST, &block);
        scene.mesh().set_heavy_load(true);
        scene.mesh().set_flow(Some(cores));
        scene.hold_workers(true);
        (0..2).for_each(|generation| scene.send_good(SECOND, &block.part(generation), 50));
        scene.send_bad(FIRST, &block.part(0), 100);
        scene.world.run(5);
        assert_eq!(scene.waiting_checks(), jobs);

        scene.send_bad(FIRST, &block.part(1), 100);
        scene.world.run(5);
        assert_eq!(scene.waiting_checks(), jobs, "a sender is in one job at a time");

        scene.hold_workers(false);
        assert!(scene.delivers(1));
        assert_eq!(scene.cut_offs(), [(FIRST, 20)]);
        assert_eq!(scene.mesh().counters().bad_pieces, 1);
    }
}
