//! Who makes room when the memory for blocks is full.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use rhizome_lab::sim::Hollow;
use rhizome_mesh::{Backend, Header, Height, Identity, Member, PeerId, SignedHeader};

use crate::frames::{self, Part};
use crate::world::{ROSTER, World, draft, roster_of};

const MIB: usize = 1 << 20;
/// Five blocks of this size fill a node's memory.
const LARGEST: usize = 32 * MIB;

/// A block of the largest size, by a hostile producer that has no other.
struct Large {
    producer: Identity,
    header: SignedHeader,
    bytes: Bytes,
}

/// A world, and blocks for the heights from 10 on.
fn with_large_blocks(count: u8) -> (World<Hollow>, Vec<Large>) {
    let mut members: Vec<_> = ROSTER.ids().map(|id| ROSTER.member(id).clone()).collect();
    let blocks = (10..10 + count).map(|height| {
        let producer = Identity::from_secret([height; 32]);
        let address = SocketAddr::from(([127, 0, 0, 1], height.into()));
        let member = Member::producer(&producer, address, ROSTER.mtu()).expect("a fit MTU");
        let (header, bytes) = draft::<Hollow>(0, height.into(), LARGEST);
        let generators = Header::name_generators(ROSTER.width(), &member.generators);
        let header =
            Header { producer: member.key, generators, ..header }.sign::<Hollow>(&producer);
        members.push(member);
        Large { producer, header, bytes }
    });
    let (blocks, mut world) = (blocks.collect(), World::<Hollow>::new(128));
    world.roster = roster_of(members);
    (0..2).for_each(|node| world.restart(node, false));
    world.run(8000);
    (world, blocks)
}

/// Sends node 1 a live header, and so many generations with so many pieces each.
fn begin(world: &mut World<Hollow>, block: &Large, generations: usize, pieces: u8) {
    let key = world.hostile[0].binding_key(PeerId(1)).expect("a link");
    world.send(0, 1, &frames::live_header(&block.header));
    world.settle();
    for generation in 0..generations {
        let chunk = Hollow::<true>::chunk(&block.bytes, block.header.fields().geometry, generation);
        let part = Part::signed_by::<Hollow>(&block.producer, &block.header, chunk, generation);
        world.send(0, 1, &part.manifest_frame());
        for frame in part.piece_frames::<Hollow>(&key, pieces, generation as u64) {
            world.send(0, 1, &frame);
        }
        world.settle();
    }
}

#[test]
fn headers_with_next_to_nothing_behind_them_push_no_block_out_of_memory() {
    for generations in [0, 1, 100] {
        let (mut world, duds) = with_large_blocks(12);
        world.publish(0, 1, 8 * MIB);
        world.run(150);
        world.now += Duration::from_micros(1);
        duds.iter().for_each(|dud| begin(&mut world, dud, generations, 1));
        let arrives = world.run_until(500, |world| world.nodes[1].delivered.contains_key(&1));
        assert!(arrives, "with {generations} generations begun of each dud");
        assert_eq!(world.nodes[1].mesh.status().in_memory, 13);
    }
}

#[test]
fn unfinished_blocks_that_really_fill_the_memory_leave_before_a_later_one() {
    let (mut world, blocks) = with_large_blocks(5);
    for block in &blocks {
        begin(&mut world, block, block.header.fields().geometry.sources() * 8 / 10, 32);
        world.run(1);
    }
    world.run(100);
    let in_memory =
        |world: &World<Hollow>, height| world.nodes[1].mesh.age(world.now, height).is_some();
    assert!((10..15).all(|height| in_memory(&world, Height(height))));

    world.publish(0, 1, 16 * MIB);
    assert!(world.run_until(1000, |world| world.nodes[1].delivered.contains_key(&1)));
    assert_eq!([10, 11].map(|height| in_memory(&world, Height(height))), [false, true]);
}

#[test]
fn forty_eight_producers_duds_push_no_block_out_of_memory() {
    assert_outlasts_duds(48, 0);
}

/// With the honest block they fill the window of 128 heights, and each has a piece behind it.
#[test]
fn a_window_full_of_different_producers_duds_pushes_no_block_out_of_memory() {
    assert_outlasts_duds(118, 1);
}

fn assert_outlasts_duds(count: u8, pieces: u8) {
    let (mut world, duds) = with_large_blocks(count);
    world.publish(0, 1, 8 * MIB);
    world.run(150);
    let is_in_memory =
        |world: &World<Hollow>| world.nodes[1].mesh.age(world.now, Height(1)).is_some();
    assert!(is_in_memory(&world));
    world.now += Duration::from_micros(1);
    duds.iter().for_each(|dud| begin(&mut world, dud, pieces.into(), pieces));
    assert!(is_in_memory(&world), "the block has left memory");
    assert_eq!(world.nodes[1].mesh.status().in_memory, usize::from(count) + 1);
    assert!(world.run_until(500, |world| world.nodes[1].delivered.contains_key(&1)));
}
