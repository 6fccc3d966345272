//! What waits for a header, a manifest or a worker, and how much of it a neighbour may leave.

use std::time::Duration;

use rhizome_mesh::Manifest;
use rhizome_mesh::wire::{Frame, RankReport};

use crate::spy::{DRAWS, Spy};
use crate::{Block, FIRST, SECOND, Scene, VICTIM, frames};

#[test]
fn frames_that_overtake_their_header_or_manifest_are_kept_for_a_second() {
    for header_first in [false, true] {
        for (wait_ms, is_kept) in [(500, true), (1500, false)] {
            let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 1));
            if header_first {
                scene.send_header(FIRST, &block);
            }
            scene.send_good(FIRST, &block.part(0), 40);
            scene.world.run(wait_ms);
            scene.announce(FIRST, &block);
            assert_eq!(scene.delivers(1), is_kept, "{header_first} {wait_ms}");

            // Pieces that were dropped no longer count towards the rank.
            scene.send_good(FIRST, &block.part(0), 40);
            assert!(scene.delivers(1));
        }
    }
}

/// A producer can sign two manifests for a generation, and an honest relay may hold the other one.
#[test]
fn a_piece_that_is_bound_to_another_manifest_is_neither_used_nor_held_against_its_sender() {
    for manifest_first in [false, true] {
        let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
        let other =
            Block { header: block.header.clone(), bytes: vec![7; block.bytes.len()].into() };
        scene.send_header(FIRST, &block);
        if manifest_first {
            scene.announce(FIRST, &block);
        }
        scene.send_good(SECOND, &block.part(1), 40);
        scene.send_good(SECOND, &other.part(0), 40);
        scene.announce(FIRST, &block);
        assert!(!scene.delivers(1));
        scene.send_good(SECOND, &block.part(0), 40);
        assert!(scene.delivers(1));
        assert_eq!(scene.mesh().counters().bad_pieces, 0);
    }
}

#[test]
fn a_neighbour_can_keep_the_workers_busy_with_only_so_many_headers() {
    let mut scene = Scene::new();
    let headers = Vec::from_iter((1..=40).map(|height| Block::by(FIRST, height, 1).header));
    let frames = Vec::from_iter(headers.iter().map(frames::live_header));
    scene.hold_workers(true);
    // The other neighbour has room of its own, and adds only those that no worker has.
    for (which, jobs) in [(FIRST, 32), (SECOND, 40)] {
        scene.send(which, &frames);
        scene.world.settle();
        assert_eq!(scene.world.nodes[VICTIM].jobs.len(), jobs);
    }

    scene.world.run_job(VICTIM, 0);
    (41..=42).for_each(|height| scene.send_header(FIRST, &Block::by(FIRST, height, 1)));
    assert_eq!(scene.world.nodes[VICTIM].jobs.len(), 40, "one ended, which made room for one");
}

#[test]
fn a_neighbour_can_keep_the_workers_busy_with_only_so_many_manifests() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 520));
    let frames = Vec::from_iter((0..520).map(|generation| block.part(generation).manifest_frame()));
    scene.send_header(FIRST, &block);
    scene.hold_workers(true);
    for _ in 0..2 {
        scene.send(FIRST, &frames);
        scene.world.settle();
        assert_eq!(scene.world.nodes[VICTIM].jobs.len(), 512);
        scene.world.run_job(VICTIM, 0);
    }
}

#[test]
fn a_neighbour_can_leave_only_so_many_pieces_that_are_not_needed() {
    for has_manifests in [false, true] {
        let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
        match has_manifests {
            true => scene.announce(FIRST, &block),
            false => scene.send_header(FIRST, &block),
        }
        (0..6).for_each(|_| scene.send_good(FIRST, &block.part(0), 200));
        assert_eq!(scene.mesh().counters().dropped_pieces, 1200 - 1024);

        // Without its manifest nothing says that a piece is needed.
        scene.send_good(FIRST, &block.part(1), 10);
        let dropped = scene.mesh().counters().dropped_pieces;
        assert_eq!(dropped, 1200 - 1024 + if has_manifests { 0 } else { 10 });
    }
}

#[test]
fn pieces_of_a_decoded_generation_are_cleared_without_the_homomorphic_check() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 3));
    scene.announce(FIRST, &block);
    (0..2).for_each(|generation| scene.send_good(FIRST, &block.part(generation), 40));
    scene.world.run(200);
    DRAWS.take();
    let checks = scene.mesh().counters().checks;
    (0..2).for_each(|generation| scene.send_good(FIRST, &block.part(generation), 3));
    scene.world.run(100);
    assert_eq!((scene.mesh().counters().checks - checks, DRAWS.take().len()), (1, 0));
}

#[test]
fn pieces_of_a_block_that_is_given_up_do_not_hold_up_their_senders_next() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
    scene.send_header(FIRST, &block);
    scene.send(FIRST, &[block.part(0).manifest_frame()]);
    scene.world.settle();
    // These wait for the rest of their run.
    let run = scene.good(FIRST, &block.part(0), 40);
    scene.send(FIRST, &run[..5]);
    scene.world.settle();
    assert_eq!(scene.mesh().counters().checks, 0);
    let (mut broken, no_points) = (block.part(1), vec![0xff; 32 * 32]);
    broken.manifest =
        Manifest::sign::<Spy>(frames::producer_of(&block.header), &block.header, 1, no_points);
    scene.send(FIRST, &[broken.manifest_frame()]);
    scene.world.settle();
    let counters = scene.mesh().counters();
    assert_eq!((counters.producer_faults, counters.checks), (1, 1));

    let next = Block::by(SECOND, 2, 1);
    scene.announce(FIRST, &next);
    scene.send_good(FIRST, &next.part(0), 40);
    assert!(scene.delivers(2));
}

/// On a slow line, newer blocks can keep an older one waiting for many seconds.
#[test]
fn half_a_block_is_kept_for_long_but_not_for_ever_while_a_peer_has_the_rest() {
    for (has_rest, wait_ms, is_kept) in
        [(true, 20_000, true), (true, 35_000, false), (false, 5000, false)]
    {
        let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
        scene.announce(FIRST, &block);
        scene.send_good(FIRST, &block.part(0), 40);
        let ranks = frames::status(&block.header, RankReport::new(32, has_rest, false));
        scene.send(FIRST, &[Frame::Feedback(ranks).to_vec()]);
        scene.world.run(wait_ms);
        scene.send_good(FIRST, &block.part(1), 40);
        assert_eq!(scene.delivers(1), is_kept, "{has_rest} {wait_ms}");
    }
}

#[test]
fn half_a_block_is_kept_although_a_node_that_is_behind_has_dropped_surplus_pieces() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
    scene.announce(FIRST, &block);
    (0..6).for_each(|_| scene.send_good(FIRST, &block.part(0), 200));
    assert!(scene.mesh().counters().dropped_pieces > 0);
    let ranks = frames::status(&block.header, RankReport::new(32, true, false));
    scene.send(FIRST, &[Frame::Feedback(ranks).to_vec()]);
    scene.world.run(5000);
    scene.send_good(FIRST, &block.part(1), 40);
    assert!(scene.delivers(1));
}

/// Only a new attempt drops the manifest that this node has.
#[test]
fn half_a_block_is_soon_given_up_if_the_rest_comes_under_another_manifest() {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
    let other = Block { header: block.header.clone(), bytes: vec![7; block.bytes.len()].into() };
    scene.announce(FIRST, &block);
    scene.send_good(SECOND, &block.part(0), 40);
    let ranks = frames::status(&block.header, RankReport::new(32, true, false));
    scene.send(SECOND, &[Frame::Feedback(ranks).to_vec()]);
    scene.send_good(SECOND, &other.part(1), 40);
    scene.world.run(5000);
    assert_eq!(scene.mesh().status().in_memory, 0);
}

/// The victim has the first of a block's two generations, and has relayed so many pieces.
fn half_a_block() -> (Scene, Block, u64) {
    let (mut scene, block) = (Scene::new(), Block::by(FIRST, 1, 2));
    scene.announce(FIRST, &block);
    scene.send_good(FIRST, &block.part(0), 40);
    scene.world.run(200);
    let before = relayed(&mut scene);
    (scene, block, before)
}

fn relayed(scene: &mut Scene) -> u64 {
    scene.mesh().counters().pieces_relayed
}

fn request_all(scene: &mut Scene, which: usize, block: &Block) {
    let request = frames::status(&block.header, RankReport::new(0, true, true));
    scene.send(which, &[Frame::Feedback(request).to_vec()]);
}

#[test]
fn a_neighbour_is_sent_nothing_while_the_verdict_on_its_pieces_is_overdue() {
    for (asker, is_bad, gets_at_once, gets_in_the_end) in
        [(FIRST, true, false, false), (FIRST, false, false, true), (SECOND, true, true, true)]
    {
        let (mut scene, block, before) = half_a_block();
        scene.hold_workers(true);
        if is_bad {
            scene.send_bad(FIRST, &block.part(1), 20);
        } else {
            scene.send_good(FIRST, &block.part(1), 20);
        }
        scene.world.run(100);
        request_all(&mut scene, asker, &block);
        scene.world.run(100);
        assert_eq!(relayed(&mut scene) > before, gets_at_once, "{asker} {is_bad}");
        scene.hold_workers(false);
        scene.world.run(1);
        assert_eq!(relayed(&mut scene) > before, gets_in_the_end, "{asker} {is_bad}");
    }
}

#[test]
fn nobody_is_sent_pieces_while_the_node_is_far_behind_its_socket() {
    let (mut scene, block, before) = half_a_block();
    request_all(&mut scene, SECOND, &block);
    let now = scene.world.now;
    for (behind_ms, sends) in [(100, false), (10, true)] {
        scene.mesh().set_read_through(now - Duration::from_millis(behind_ms));
        while scene.mesh().poll_transmit(now, &mut Vec::new()).is_some() {}
        assert_eq!(relayed(&mut scene) > before, sends, "{behind_ms} ms");
    }
}
