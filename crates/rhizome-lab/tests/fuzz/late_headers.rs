//! Blocks that their producers lost, and headers that come late or twice.

use std::time::Duration;

use rhizome_lab::hostile::LabBackend;
use rhizome_lab::plan::BlockPlan;
use rhizome_lab::sim::Hollow;
use rhizome_mesh::wire::{Frame, Inventory, RankReport};
use rhizome_mesh::{Backend, BlockName, Header, Height, PeerId, PublishError};
use rhizome_node::sans_io::Chain;

use crate::findings::push;
use crate::frames;
use crate::world::{IDENTITIES, Node, World, draft};

/// The producer lost its disk just after the first header had left, and was given the block again.
#[test]
fn a_block_comes_under_a_second_header_if_nobody_has_it_under_the_first() {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    let (header, bytes) = draft::<Hollow>(2, 1, 1000);
    let first = Header { pace: Duration::from_millis(2), ..header.clone() };
    let [first, second] = [first, header].map(|it| it.sign::<Hollow>(&IDENTITIES[2]));
    world.nodes[0].deaf = true;
    world.send(0, 0, &frames::live_header(&second));
    world.send(0, 1, &frames::live_header(&first));
    world.run(5000);

    world.nodes[0].deaf = false;
    assert!(world.run_until(5000, |world| world.nodes[0].mesh.status().neighbours == 3));
    world.send(0, 0, &frames::live_header(&second));
    world.settle();
    push(&mut world, 0, &(second, bytes));
    assert!(world.run_until(100, |world| world.nodes[0].delivered.contains_key(&1)));
    assert!(world.run_until(10_000, |world| world.nodes[1].delivered.contains_key(&1)));
}

#[test]
fn a_header_for_other_bytes_never_takes_the_first_ones_place() {
    let mut world = World::<Hollow>::new(128);
    let [first, second] =
        [1000, 2000].map(|size| draft::<Hollow>(2, 1, size).0.sign::<Hollow>(&IDENTITIES[2]));
    world.send(0, 1, &frames::live_header(&first));
    world.run(10_000);
    world.send(0, 1, &frames::live_header(&second));
    world.run(100);
    assert_eq!(world.nodes[1].mesh.header(Height(1)), Some(&first));
}

/// The second header differs only in its hash, and its block is there to be had.
#[test]
fn other_bytes_of_the_same_length_are_not_delivered_unasked_when_the_first_block_does_not_come() {
    let mut world = World::<Hollow>::new(128);
    let (first, _) = draft::<Hollow>(2, 1, 1000);
    let bytes = Hollow::<true>::block(
        &BlockPlan { at: Duration::ZERO, height: 1, size: 1000, producer: 0 },
        7,
    );
    let second = Header { hash: Hollow::<true>::hash(&bytes), ..first.clone() };
    assert_ne!(first.hash, second.hash);
    let [first, second] = [first, second].map(|header| header.sign::<Hollow>(&IDENTITIES[2]));
    world.send(0, 1, &frames::live_header(&first));
    world.run(10_000);
    for _ in 0..2 {
        world.send(0, 1, &frames::live_header(&second));
        world.run(10);
    }
    push(&mut world, 1, &(second, bytes));
    world.run(1000);
    assert!(world.nodes[1].delivered.is_empty());
    assert_eq!(world.nodes[1].mesh.header(Height(1)), Some(&first));
}

/// Its producer may have crashed in mid-block, and a liar has had the node try to fetch it since.
#[test]
fn an_attempt_that_was_about_to_be_given_up_starts_afresh_when_the_block_goes_live() {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    let (header, bytes) = draft::<Hollow>(2, 1, 1000);
    let header = header.sign::<Hollow>(&IDENTITIES[2]);
    world.send(0, 1, &Frame::Header { age: None, header: header.as_bytes() }.to_vec());
    world.send(
        0,
        1,
        &Frame::Inventory(Inventory {
            synced: true,
            is_filling: false,
            position: None,
            heights: vec![(Height(1), true)],
        })
        .to_vec(),
    );
    assert!(world.run_until(100, |world| world.nodes[1].mesh.status().in_memory == 1));
    world.run(3900);
    world.send(1, 1, &frames::live_header(&header));
    world.run(250);
    push(&mut world, 1, &(header, bytes));
    assert!(world.run_until(50, |world| world.nodes[1].delivered.contains_key(&1)));
}

#[test]
fn a_producer_does_not_wait_for_the_spread_of_a_block_that_it_has_lost_itself() {
    let mut world = World::<Hollow>::new(4);
    world.nodes[1].deaf = true;
    world.run(3000);
    (1..=4).for_each(|height| world.publish(0, height, 1000));
    world.restart(0, true);
    // Without a position no block counts towards retention, and so none would be pushed out.
    world.set_position(4);
    world.run(3000);
    assert_eq!(
        world.nodes[0].mesh.publish(world.now, Height(5), draft::<Hollow>(0, 5, 1000).1),
        Ok(())
    );
}

fn epoch(world: &World<Hollow>) -> rhizome_mesh::wire::Digest {
    world.nodes[0].mesh.post().epoch
}

/// The hostile nodes name their calms, so that a single receipt of theirs counts for each later block.
fn introduce_witnesses(world: &mut World<Hollow>) {
    let name = BlockName { height: Height::ZERO, hash: [1; 32].into() };
    let receipt = Chain::receipt(epoch(world), name);
    (0..2).for_each(|which| world.send(which, 0, &Frame::Message(&receipt).to_vec()));
    world.settle();
}

/// Only the client still has the bytes, and it puts them again only once it has its answer.
#[test]
fn the_wait_for_copies_ends_when_the_producers_own_turns_out_to_be_damaged() {
    let mut world = World::<Hollow>::new(128);
    world.nodes[1].deaf = true;
    world.publish(0, 1, 1000);
    world.run(6000);
    world.confirm(0, 1);
    world.run(100);
    assert!(world.nodes[0].chain.poll_confirmation().is_none());
    let name = world.nodes[0].mesh.header(Height(1)).unwrap().name();
    let Node { mesh, chain, .. } = &mut world.nodes[0];
    chain.handle_damaged(world.now, mesh, name);
    assert!(world.nodes[0].chain.poll_confirmation().is_some_and(|it| !it.is_safe()));
}

#[test]
fn a_producer_does_not_wait_for_the_spread_of_a_block_that_was_confirmed() {
    let mut world = World::<Hollow>::new(4);
    introduce_witnesses(&mut world);
    for height in 1..=4 {
        world.publish(0, height, 1000);
        world.confirm(0, height);
        let receipt = BlockName {
            height: Height(height),
            hash: world.nodes[0].mesh.header(Height(height)).unwrap().hash(),
        };
        (0..2).for_each(|which| {
            world.send(which, 0, &Frame::Message(&Chain::receipt(epoch(&world), receipt)).to_vec())
        });
        assert!(world.run_until(1000, |world| world.nodes[1].delivered.contains_key(&height)));
        // Neighbours that never answer would be dropped and dialled again, and a producer waits a moment for new ones.
        let header = world.nodes[0].mesh.header(Height(height)).unwrap();
        let sated =
            Frame::Feedback(frames::status(header, RankReport::new(1, true, false))).to_vec();
        (0..2).for_each(|which| world.send(which, 0, &sated));
        world.run(200);
        assert!(world.nodes[0].chain.poll_confirmation().is_some_and(|it| it.is_safe()));
    }
    // Nobody offers them now, as when the holders have gone or their inventories are lost.
    world.nodes[1].deaf = true;
    world.run(3000);
    assert_eq!(
        world.nodes[0].mesh.publish(world.now, Height(5), draft::<Hollow>(0, 5, 1000).1),
        Ok(())
    );
}

/// Four blocks are out, which all three neighbours say that they hold.
fn spread_window() -> World<Hollow> {
    let mut world = World::<Hollow>::new(4);
    introduce_witnesses(&mut world);
    (1..=4).for_each(|height| world.publish(0, height, 1000));
    world.run(3000);
    (0..2).for_each(|which| world.send(which, 0, &holds_everything()));
    world
}

fn holds_everything() -> Vec<u8> {
    let heights = (1..=4).rev().map(|height| (Height(height), true)).collect();
    Frame::Inventory(Inventory { synced: true, is_filling: false, position: None, heights })
        .to_vec()
}

fn publish_fifth(world: &mut World<Hollow>) -> Result<(), PublishError> {
    world.nodes[0].mesh.publish(world.now, Height(5), draft::<Hollow>(0, 5, 1000).1)
}

#[test]
fn a_block_keeps_its_place_until_it_is_confirmed_whatever_the_inventories_say() {
    let mut world = spread_window();
    world.confirm(0, 1);
    let is_busy = |world: &mut World<Hollow>| {
        matches!(world.check_signing(0, 5), Err(rhizome_node::PublishError::Busy))
    };
    assert!(is_busy(&mut world));
    world.run(1600);
    assert!(is_busy(&mut world));
    let receipt =
        Chain::receipt(epoch(&world), world.nodes[0].mesh.header(Height(1)).unwrap().name());
    (0..2).for_each(|which| world.send(which, 0, &Frame::Message(&receipt).to_vec()));
    world.settle();
    world.check_signing(0, 5).unwrap();
    assert_eq!(publish_fifth(&mut world), Ok(()));
}

#[test]
fn the_word_of_a_returning_producers_first_neighbour_does_not_show_that_a_block_has_spread() {
    let mut world = spread_window();
    world.nodes[1].deaf = true;
    world.hostile[1].ban(world.now, PeerId(0));
    world.restart(0, false);
    assert!(world.run_until(5000, |world| world.nodes[0].mesh.status().neighbours == 1));
    world.send(0, 0, &holds_everything());
    assert_eq!(publish_fifth(&mut world), Err(PublishError::Busy));
    world.run(1600);
    assert_eq!(publish_fifth(&mut world), Ok(()));
}

#[test]
fn a_producer_that_loses_its_neighbours_does_not_settle_for_the_one_receipt_that_it_has() {
    let mut world = World::<Hollow>::new(128);
    introduce_witnesses(&mut world);
    world.nodes[1].deaf = true;
    world.publish(0, 1, 1000);
    world.confirm(0, 1);
    let receipt = BlockName {
        height: Height(1),
        hash: world.nodes[0].mesh.header(Height(1)).unwrap().hash(),
    };
    world.send(0, 0, &Frame::Message(&Chain::receipt(epoch(&world), receipt)).to_vec());
    world.nodes[0].deaf = true;
    world.run(10_100);
    assert!(world.nodes[0].chain.poll_confirmation().is_some_and(|it| !it.is_safe()));
}

/// As when a partition leaves it with one neighbour, which may be hostile.
#[test]
fn a_producer_whose_roster_has_nodes_to_spare_never_settles_for_one_receipt() {
    let mut world = World::<Hollow>::new(128);
    introduce_witnesses(&mut world);
    world.nodes[1].deaf = true;
    world.hostile[1].ban(world.now, PeerId(0));
    assert!(world.run_until(5000, |world| world.nodes[0].mesh.status().neighbours == 1));
    world.publish(0, 1, 1000);
    world.confirm(0, 1);
    let name = world.nodes[0].mesh.header(Height(1)).unwrap().name();
    world.send(0, 0, &Frame::Message(&Chain::receipt(epoch(&world), name)).to_vec());
    world.run(10_100);
    let ended = world.nodes[0].chain.poll_confirmation().unwrap();
    assert_eq!((ended.copies, ended.needed), (1, 2));
}

#[test]
fn a_block_that_is_left_behind_is_not_too_old_while_the_witnesses_are_silent() {
    use rhizome_node::PublishError::Unconfirmed;

    let mut world = World::<Hollow>::new(6);
    let answer = |world: &mut World<Hollow>| {
        world.run(10_100);
        world.nodes[0].chain.poll_confirmation().unwrap().result()
    };
    world.publish(0, 1, 1000);
    world.confirm(0, 1);
    for height in 2..=5 {
        world.set_position(height);
        world.publish(1, height, 1000);
        world.run(500);
    }
    assert!(matches!(answer(&mut world), Err(Unconfirmed { .. })), "this call signed the block");
    world.confirm(0, 1);
    assert!(matches!(answer(&mut world), Err(Unconfirmed { .. })));
}

/// They finished from each other, and the feedback that said so was lost.
#[test]
fn neighbours_that_have_stopped_asking_for_a_producers_blocks_are_no_backlog() {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    world.loses_payloads = true;
    (1..=2).for_each(|height| world.publish(0, height, 1000));
    world.run(600);
    world.nodes[0].deaf = true;
    world.run(1000);
    assert_eq!(
        world.nodes[0].mesh.publish(world.now, Height(3), draft::<Hollow>(0, 3, 1000).1),
        Ok(())
    );
}
