//! Attacks that once worked, and that need a longer or more exact script than the fuzzer writes.

use std::net::SocketAddr;
use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rhizome_lab::{hostile::LabBackend, sim::Hollow};
use rhizome_mesh::wire::{Flood, Frame, Inventory, Query, RankReport};
use rhizome_mesh::{
    Header, Identity, Member, NotReady, PeerId, Positions, PublishError, Ristretto, Roster,
    Schedule, SignedHeader,
};
use rhizome_node::{Height, PublishError as Refused};

use crate::frames::{self, Part};
use crate::world::{HONEST, IDENTITIES, ROSTER, World, draft, roster_of};

const MIB: usize = 1 << 20;

fn hostile_block<B: LabBackend>(height: u64, size: usize) -> (SignedHeader, Bytes) {
    let (header, bytes) = draft::<B>(HONEST, height, size);
    (header.sign::<B>(&IDENTITIES[HONEST]), bytes)
}

fn link_key<B: LabBackend>(world: &World<B>, which: usize, node: usize) -> [u8; 32] {
    world.hostile[which].binding_key(PeerId(node as u32)).unwrap_or_default()
}

/// Has the first hostile node send a whole block to one honest node.
pub fn push<B: LabBackend>(
    world: &mut World<B>,
    node: usize,
    (header, bytes): &(SignedHeader, Bytes),
) {
    for generation in 0..header.fields().geometry.generations() {
        let part = Part::new::<B>(header, bytes, generation);
        world.send(0, node, &part.manifest_frame());
        for frame in part.piece_frames::<B>(&link_key(world, 0, node), 40, generation as u64) {
            world.send(0, node, &frame);
        }
        world.settle();
    }
}

/// What each honest node thinks of the other: 1 is nothing against it, and 0 not even a neighbour.
fn trust<B: LabBackend>(world: &World<B>) -> [f32; 2] {
    [0, 1].map(|node| {
        let other = ROSTER.member(PeerId(1 - node as u32)).address.single().expect("an IP address");
        let peers = world.nodes[node].mesh.peers();
        peers.iter().find(|peer| peer.address == other).map_or(0.0, |peer| peer.trust)
    })
}

#[test]
fn a_neighbour_cannot_pin_a_producers_blocks_in_memory() {
    let mut world = World::<Hollow>::new(128);
    for height in 1..=16 {
        world.publish(0, height, 32 * MIB);
        for _ in 0..4 {
            for (header, _) in world.blocks.clone() {
                let wanting = frames::status(&header, RankReport::new(32, true, true));
                world.send(0, 0, &Frame::Feedback(wanting).to_vec());
            }
            world.run(500);
        }
    }
    assert_eq!(world.nodes[0].delivered.len(), 16);
    assert!(world.nodes[0].mesh.status().in_memory * 32 <= 160);
}

#[test]
fn two_headers_for_a_height_do_not_set_honest_neighbours_against_each_other() {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    for height in 1..=3 {
        for (node, size) in [(0, MIB), (1, 1)] {
            world.send(0, node, &frames::live_header(&hostile_block::<Hollow>(height, size).0));
            world.run_job(node, 0);
        }
        world.run(1500);
        assert_eq!(trust(&world), [1.0; 2]);
    }
}

#[test]
fn pieces_of_the_other_block_at_a_height_are_not_held_against_their_sender() {
    let mut world = World::<Hollow>::new(128);
    let (small, large) = (hostile_block::<Hollow>(1, 1), hostile_block::<Hollow>(1, MIB));
    world.send(1, 1, &frames::live_header(&small.0));
    world.settle();
    // This is what an honest neighbour with a standing order and the other header sends.
    push(&mut world, 1, &large);
    assert_eq!(world.nodes[1].mesh.status().neighbours, 3);
}

#[test]
fn false_pieces_ahead_of_a_manifest_do_not_crowd_out_true_ones() {
    let mut world = World::<Hollow>::new(128);
    let (header, bytes) = hostile_block::<Hollow>(1, 30_000);
    let part = Part::new::<Hollow>(&header, &bytes, 0);
    world.send(0, 1, &frames::live_header(&header));
    world.settle();
    // Pieces that are bound to no manifest are never checked, so their sender risks nothing.
    for (which, key) in [(1, [0; 32]), (0, link_key(&world, 0, 1))] {
        for frame in part.piece_frames::<Hollow>(&key, 40, which as u64) {
            world.send(which, 1, &frame);
        }
    }
    world.send(0, 1, &part.manifest_frame());
    assert!(world.run_until(100, |world| world.nodes[1].delivered.contains_key(&1)));
}

#[test]
fn a_producers_new_generators_get_nobody_cut_off_over_its_old_blocks() {
    let mut world = World::<Ristretto>::new(128);
    let block = hostile_block::<Ristretto>(1, 5000);
    world.send(0, 0, &frames::live_header(&block.0));
    push(&mut world, 0, &block);
    assert!(world.run_until(5000, |world| world.nodes[1].delivered.contains_key(&1)));

    let mut members: Vec<Member> = ROSTER.ids().map(|id| ROSTER.member(id).clone()).collect();
    members[HONEST].generators.rotate_left(32);
    world.roster = roster_of(members);
    world.restart(1, true);
    world.run(5000);
    assert_eq!(world.nodes[1].cut_offs, []);
}

#[test]
fn a_flood_of_statuses_goes_unread() {
    let mut world = World::<Hollow>::new(128);
    world.publish(0, 1, 8 * MIB);
    world.run(1000);
    let header = world.blocks[0].0.clone();
    let sated = Frame::Feedback(frames::status(&header, RankReport::new(32, true, true))).to_vec();
    (0..20_000).for_each(|_| world.send(0, 0, &sated));

    let hungry = Frame::Feedback(frames::status(&header, RankReport::new(0, true, true))).to_vec();
    let mut is_served = || {
        world.overheard = Some(Vec::new());
        world.send(0, 0, &hungry);
        world.run(10);
        let mut heard = world.overheard.iter().flatten();
        heard.any(|(from, frame)| *from == 0 && matches!(Frame::parse(frame), Ok(Frame::Piece(..))))
    };
    assert_eq!([is_served(), is_served()], [false, true]);
}

/// Two honest blocks are lost from a disk, while a hostile producer offers it sixteen large ones
/// that it never sends. `keep_busy` is called for each of those twice a second.
fn catches_up_despite(keep_busy: impl Fn(&mut World<Hollow>, &(SignedHeader, Bytes))) {
    let mut world = World::<Hollow>::new(128);
    (1..=2).for_each(|height| world.publish(0, height, MIB));
    world.run(1000);
    let baits: Vec<_> = (3..19).rev().map(|it| hostile_block::<Hollow>(it, 16 * MIB)).collect();
    let heights = baits.iter().map(|bait| (bait.0.height(), true)).collect();
    let offer =
        Frame::Inventory(Inventory { synced: true, is_filling: false, position: None, heights })
            .to_vec();

    world.restart(1, true);
    world.nodes[0].deaf = true;
    for round in 0..140 {
        world.nodes[0].deaf &= round < 20;
        world.send(0, 1, &offer);
        for bait in &baits {
            world.send(0, 1, &Frame::Header { age: None, header: bait.0.as_bytes() }.to_vec());
            keep_busy(&mut world, bait);
        }
        world.run(500);
    }
    assert!(
        !world.nodes[1].mesh.is_fetching(Height(1)) && !world.nodes[1].mesh.is_fetching(Height(2))
    );
}

#[test]
fn blocks_that_never_come_do_not_use_up_the_turns_of_those_that_would() {
    catches_up_despite(|_, _| {});
}

#[test]
fn blocks_that_trickle_do_not_hold_up_catch_up() {
    catches_up_despite(|world, (header, bytes)| {
        let seed = world.now.as_nanos() / 500_000_000;
        let part = Part::new::<Hollow>(header, bytes, seed as usize);
        world.send(0, 1, &part.piece_frames::<Hollow>(&[0; 32], 1, seed)[0]);
    });
}

#[test]
fn a_block_that_trickles_does_not_keep_a_starting_node_from_being_ready() {
    let mut world = World::<Hollow>::new(128);
    world.restart(1, false);
    let (header, bytes) = hostile_block::<Hollow>(1, 8 * MIB);
    let offer = Frame::Inventory(Inventory {
        synced: true,
        is_filling: false,
        position: None,
        heights: vec![(Height(1), true)],
    })
    .to_vec();
    // The offer must come before the node has caught up.
    assert!(world.run_until(1000, |world| world.nodes[1].mesh.status().neighbours == 3));
    for second in 0..30 {
        world.send(0, 1, &offer);
        world.send(0, 1, &Frame::Header { age: None, header: header.as_bytes() }.to_vec());
        let part = Part::new::<Hollow>(&header, &bytes, second as usize);
        world.send(0, 1, &part.piece_frames::<Hollow>(&[0; 32], 1, second)[0]);
        world.run(1000);
        assert!(second != 10 || world.nodes[1].mesh.readiness(world.now).is_err());
    }
    assert_eq!(world.nodes[1].mesh.readiness(world.now), Ok(()));
}

#[test]
fn a_node_is_not_ready_without_a_block_that_most_neighbours_hold_however_slowly_it_comes() {
    for pieces_a_second in [0, 1] {
        let mut world = World::<Hollow>::new(128);
        world.restart(1, false);
        let (header, bytes) = hostile_block::<Hollow>(1, 8 * MIB);
        let offer = Frame::Inventory(Inventory {
            synced: true,
            is_filling: false,
            position: None,
            heights: vec![(Height(1), true)],
        })
        .to_vec();
        for second in 0..30 {
            (0..2).for_each(|which| world.send(which, 1, &offer));
            world.send(0, 1, &Frame::Header { age: None, header: header.as_bytes() }.to_vec());
            let part = Part::new::<Hollow>(&header, &bytes, second as usize);
            for piece in
                part.piece_frames::<Hollow>(&[0; 32], 1, second).iter().take(pieces_a_second)
            {
                world.send(0, 1, piece);
            }
            world.run(1000);
        }
        let readiness = world.nodes[1].mesh.readiness(world.now);
        assert_eq!(readiness, Err(NotReady::CatchingUp { missing: 1 }));
    }
}

#[test]
fn failed_blocks_that_are_announced_as_live_again_do_not_hold_up_catch_up() {
    catches_up_despite(|world, (header, _)| {
        let round = world.now.as_nanos() / 500_000_000;
        if round % 2 == 0 && round / 2 % 16 == header.height().0 % 16 {
            world.send(0, 1, &frames::live_header(header));
        }
    });
}

#[test]
fn a_stream_of_live_headers_does_not_hold_up_catch_up() {
    catches_up_despite(|world, _| {
        let (header, _) = hostile_block::<Hollow>(100 + world.now.as_nanos() / 1_000_000_000, 1);
        world.send(0, 1, &frames::live_header(&header));
    });
}

#[test]
fn neighbours_that_keep_reconnecting_cannot_keep_a_producer_from_signing() {
    let mut world = World::<Hollow>::new(128);
    world.publish_quorum = 1;
    world.restart(0, false);
    let boast = Frame::Inventory(Inventory {
        synced: true,
        is_filling: false,
        position: None,
        heights: vec![(Height(77), true)],
    })
    .to_vec();
    for step in 0..1000 {
        if step % 200 == 199 {
            world.hostile[step / 200 % 2] = world.start_hostile(step / 200 % 2);
        }
        (0..2).for_each(|which| world.send(which, 0, &boast));
        world.run(10);
    }
    world.publish(0, 1, 1000);
    assert_eq!(world.blocks.len(), 1);
}

#[test]
fn manifests_of_another_header_whose_digest_begins_alike_are_not_held_against_their_sender() {
    let (header, bytes) = draft::<Hollow>(HONEST, 1, MIB);
    let mut by_start = BTreeMap::new();
    let mut variants = (0..).map(|micros| {
        Header { pace: Duration::from_micros(micros), ..header.clone() }
            .sign::<Hollow>(&IDENTITIES[HONEST])
    });
    let (first, second) = variants
        .find_map(|new| Some((by_start.insert(new.digest()[..4].to_vec(), new.clone())?, new)))
        .unwrap();

    let mut world = World::<Hollow>::new(128);
    world.send(1, 1, &frames::live_header(&first));
    world.settle();
    world.send(0, 1, &frames::live_header(&second));
    push(&mut world, 1, &(second, bytes));
    assert_eq!(world.nodes[1].mesh.status().neighbours, 3);
}

#[test]
fn a_frame_that_came_in_fragments_is_not_kept() {
    let mut world = World::<Hollow>::new(128);
    let (header, _) = hostile_block::<Hollow>(1, MIB);
    world.send(0, 1, &frames::live_header(&header));
    world.settle();
    world.nodes[1].jobs_wait = true;
    let huge = Frame::Manifest {
        height: Height(1),
        tag: header.tag(),
        generation: 0,
        manifest: &[0; 65_000],
    };
    world.send(0, 1, &huge.to_vec());
    world.settle();
    assert!(world.nodes[1].jobs.is_empty());
}

#[test]
fn a_neighbour_that_claims_to_hold_a_lost_block_does_not_silence_its_gap() {
    let mut world = World::<Hollow>::new(8);
    world.send(0, 1, &frames::live_header(&hostile_block::<Hollow>(1, MIB).0));
    let boast = Frame::Inventory(Inventory {
        synced: true,
        is_filling: false,
        position: None,
        heights: vec![(Height(1), true)],
    })
    .to_vec();
    for height in 2..=60 {
        world.publish(0, height, 1000);
        world.send(0, 1, &boast);
        world.run(1000);
    }
    assert_eq!(world.nodes[1].gaps, [(1, 1)]);
}

#[test]
fn a_lost_block_is_no_gap_until_the_watermark_passes_it() {
    let mut world = World::<Hollow>::new(8);
    world.send(0, 1, &frames::live_header(&hostile_block::<Hollow>(1, MIB).0));
    (2..=8).for_each(|height| world.publish(0, height, 1000));
    world.run(120_000);
    assert!(!world.nodes[1].mesh.is_coming(world.now, Height(1)));
    assert_eq!(world.nodes[1].gaps, []);
    world.publish(0, 9, 1000);
    world.run(3000);
    assert_eq!(world.nodes[1].gaps, [(1, 1)]);
}

#[test]
fn a_liar_that_was_tried_in_vain_does_not_delay_a_try_with_a_new_holder() {
    let mut world = World::<Hollow>::new(128);
    let heights = vec![(Height(1), true)];
    let offer =
        Frame::Inventory(Inventory { synced: true, is_filling: false, position: None, heights })
            .to_vec();
    world.send(0, 1, &frames::live_header(&hostile_block::<Hollow>(1, MIB).0));
    world.send(0, 1, &offer);
    world.run(40_000);
    let is_trying = |world: &World<Hollow>| world.nodes[1].mesh.status().in_memory == 1;
    assert!(world.run_until(20_000, is_trying) && world.run_until(5000, |it| !is_trying(it)));
    world.send(1, 1, &offer);
    assert!(world.run_until(200, is_trying));
}

#[test]
fn a_block_is_not_given_up_on_soon_if_its_holder_has_sent_some_nor_ever_if_most_hold_it() {
    let heights = vec![(Height(1), true)];
    let offer =
        Frame::Inventory(Inventory { synced: true, is_filling: false, position: None, heights })
            .to_vec();
    for (holders, pieces, for_s) in [(1, 5, 10), (2, 0, 60)] {
        let mut world = World::<Hollow>::new(128);
        let (header, bytes) = hostile_block::<Hollow>(1, MIB);
        world.send(0, 1, &frames::live_header(&header));
        (0..holders).for_each(|holder| world.send(holder, 1, &offer));
        world.run(50);
        let part = Part::new::<Hollow>(&header, &bytes, 0);
        world.send(0, 1, &part.manifest_frame());
        for frame in part.piece_frames::<Hollow>(&link_key(&world, 0, 1), pieces, 0) {
            world.send(0, 1, &frame);
        }
        for _ in 0..for_s {
            world.run(1000);
            assert!(world.nodes[1].mesh.is_coming(world.now, Height(1)), "{holders} holders");
        }
    }
}

#[test]
fn a_runaway_gets_no_turn_refused_for_good_before_the_host_has_spoken() {
    let members = ROSTER.ids().map(|id| ROSTER.member(id).clone()).collect();
    let silent = Roster::new("fuzz", ROSTER.mtu(), 32 * MIB, Schedule::Any, members).unwrap();
    sign_beside_a_runaway(silent.clone());
    sign_beside_a_runaway(silent.with_positions(Positions::Given));
}

fn sign_beside_a_runaway(roster: Roster) {
    let mut world = World::<Hollow>::new(8);
    world.roster = roster.into();
    world.restart(0, false);
    world.run(3000);
    for (which, position) in [(0, None), (1, Some(Height::ZERO))] {
        let inventory =
            Inventory { synced: true, is_filling: false, position, heights: Vec::new() };
        world.send(which, 0, &Frame::Inventory(inventory).to_vec());
    }
    for height in 100..120 {
        world.send(0, 0, &frames::live_header(&hostile_block::<Hollow>(height, 1000).0));
    }
    world.run(100);
    let publish = |world: &mut World<Hollow>| {
        world.nodes[0].mesh.publish(world.now, Height(1), draft::<Hollow>(0, 1, 1000).1)
    };
    world.check_signing(0, 1).expect("a turn before the position");
    world.set_position(0);
    world.run(100);
    world.check_signing(0, 1).expect("a turn after it");
    assert_eq!(publish(&mut world), Ok(()));
}

#[test]
fn a_node_that_has_just_lost_its_links_does_not_conclude_that_nobody_has_a_block() {
    let mut world = World::<Hollow>::new(128);
    let heights = vec![(Height(1), true)];
    let offer =
        Frame::Inventory(Inventory { synced: true, is_filling: false, position: None, heights })
            .to_vec();
    world.send(0, 1, &frames::live_header(&hostile_block::<Hollow>(1, MIB).0));
    (0..2).for_each(|holder| world.send(holder, 1, &offer));
    world.run(1000);
    // It wakes from a pause, and finds that every link has timed out.
    world.now += Duration::from_secs(3);
    let mesh = &mut world.nodes[1].mesh;
    mesh.handle_timeout(world.now);
    assert_eq!(mesh.status().neighbours, 0);
    assert!(mesh.is_coming(world.now, Height(1)) || mesh.readiness(world.now).is_err());

    // A new link does not tell it either, until the neighbour has listed its heights.
    world.nodes[0].deaf = true;
    assert!(world.run_until(1500, |world| world.nodes[1].mesh.status().neighbours > 0));
    assert!(matches!(world.nodes[1].mesh.readiness(world.now), Err(NotReady::Syncing { .. })));
    (0..2).for_each(|holder| world.send(holder, 1, &offer));
    assert!(world.nodes[1].mesh.is_coming(world.now, Height(1)));
}

#[test]
fn a_cancelled_block_is_not_said_to_be_on_its_way() {
    let mut world = World::<Hollow>::new(128);
    let (header, _) = hostile_block::<Hollow>(1, MIB);
    world.send(0, 1, &frames::live_header(&header));
    world.run(100);
    let mesh = &mut world.nodes[1].mesh;
    assert!(mesh.is_fetching(Height(1)) && mesh.is_coming(world.now, Height(1)));
    mesh.cancel(world.now, header.name());
    assert!(!mesh.is_fetching(Height(1)) && !mesh.is_coming(world.now, Height(1)));
}

#[test]
fn junk_cannot_make_an_honest_root_claim_what_the_producer_has_not_sent() {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    world.publish(0, 1, 8 * MIB);
    world.run(20);
    let (header, bytes) = world.blocks[0].clone();
    let part = Part::new::<Hollow>(&header, &bytes, 200);
    let mut forged = part.manifest_frame();
    *forged.last_mut().unwrap() ^= 1;
    // Its workers are busy for a moment.
    world.nodes[1].jobs_wait = true;
    part.piece_frames::<Hollow>(&[0; 32], 40, 0).iter().for_each(|junk| world.send(0, 1, junk));
    world.send(0, 1, &forged);
    world.run(40);
    world.nodes[1].jobs_wait = false;
    world.run(1500);
    assert!(world.nodes[1].delivered.contains_key(&1) && trust(&world)[0] > 0.5);
}

#[test]
fn a_node_is_not_ready_without_a_block_that_was_still_live_when_it_came_back() {
    let mut world = World::<Hollow>::new(128);
    world.publish_quorum = 2;
    world.restart(1, false);
    let inventory = Frame::Inventory(Inventory {
        synced: true,
        is_filling: false,
        position: None,
        heights: vec![(Height(1), true)],
    })
    .to_vec();
    for _ in 0..25 {
        world.send(0, 1, &inventory);
        world.run(100);
    }
    let (header, age) = (hostile_block::<Hollow>(1, MIB).0, Some(Duration::from_secs(3)));
    world.send(0, 1, &Frame::Header { age, header: header.as_bytes() }.to_vec());
    world.run(300);
    let readiness = world.nodes[1].mesh.readiness(world.now);
    assert!(matches!(readiness, Err(NotReady::CatchingUp { missing: 1 })), "{readiness:?}");
}

#[test]
fn a_producer_whose_blocks_do_not_come_gets_only_so_many_treated_as_live() {
    let mut world = World::<Hollow>::new(128);
    world.set_position(0);
    for height in 1..=100 {
        world.send(0, 0, &frames::live_header(&hostile_block::<Hollow>(height, 1000).0));
        world.run(10);
    }
    assert!(world.nodes.iter().all(|node| node.mesh.status().in_memory <= 16));

    // Another producer's blocks come at once, also while those duds enter.
    for height in 101..=200 {
        world.set_position(height - 1);
        world.publish(0, height, 1000);
        assert!(world.run_until(30, |world| world.nodes[1].delivered.contains_key(&height)));
    }
}

/// Whether a producer gets to sign while one of the two neighbours that it needs always lists a
/// height that it has yet to learn of. Of every five heights the first is its own.
fn signs_while_behind_on(turn: u64) -> bool {
    let mut world = World::<Hollow>::new(128);
    let members = ROSTER.ids().map(|id| ROSTER.member(id).clone()).collect();
    let turns = Roster::new("fuzz", ROSTER.mtu(), MIB, Schedule::Turns { length: 1 }, members);
    (world.roster, world.publish_quorum) = (turns.expect("a sound roster").into(), 2);
    world.restart(0, false);
    world.set_position(0);
    for round in 1..100 {
        let heights = vec![(Height(5 * round + turn), false)];
        world.send(
            0,
            0,
            &Frame::Inventory(Inventory {
                synced: true,
                is_filling: false,
                position: None,
                heights,
            })
            .to_vec(),
        );
        world.run(100);
    }
    world.publish(0, 1, 1000);
    !world.blocks.is_empty()
}

#[test]
fn a_producer_that_signs_faster_than_headers_spread_keeps_no_other_from_starting() {
    assert!(signs_while_behind_on(3));
    assert!(!signs_while_behind_on(1), "it may have signed those heights itself");
}

#[test]
fn a_wiped_producer_among_a_crowd_never_signs_below_the_window_whatever_its_neighbours_hold() {
    let identity = |seat: u64| Identity::from_secret([1 + seat as u8; 32]);
    let member = |seat| {
        let address = SocketAddr::from(([127, 0, 0, 1], 1 + seat as u16));
        Member::producer(&identity(seat), address, ROSTER.mtu()).unwrap()
    };
    let members: Vec<_> = (0..240).map(member).collect();
    let turns = Schedule::Turns { length: 1 };
    let roster = Roster::new("fuzz", ROSTER.mtu(), MIB, turns, members.clone()).unwrap();
    let mut world = World::<Hollow>::new(128);
    (world.roster, world.publish_quorum) = (roster.with_positions(Positions::Trusted).into(), 2);
    world.restart(0, false);
    // Its witnesses tell it of no block, so only the headers can stop it.
    assert!(world.run_until(5000, |world| world.nodes[0].chain.readiness().is_ok()));
    world.nodes[1].deaf = true;
    world.run(5000);
    for height in (1000..1240).filter(|height| height % 240 != 1) {
        let seat = (height - 1) % 240;
        let Member { key, generators, .. } = &members[seat as usize];
        let generators = Header::name_generators(world.roster.width(), generators);
        let header = Header { producer: *key, generators, ..draft::<Hollow>(0, height, 1000).0 };
        let header = header.sign::<Hollow>(&identity(seat));
        world.send(0, 0, &Frame::Header { age: None, header: header.as_bytes() }.to_vec());
        world.run(1);
    }
    let nothing_new = Frame::Inventory(Inventory {
        synced: true,
        is_filling: false,
        position: None,
        heights: vec![],
    })
    .to_vec();
    (0..2).for_each(|which| world.send(which, 0, &nothing_new));
    world.run(200);
    let mut signs_if_held_by = |holders: usize| {
        for which in 0..2 {
            let heights =
                (380..=480).rev().map(|height| (Height(height), which < holders)).collect();
            world.send(
                which,
                0,
                &Frame::Inventory(Inventory {
                    synced: true,
                    is_filling: false,
                    position: None,
                    heights,
                })
                .to_vec(),
            );
        }
        world.check_signing(0, 481)
    };
    assert!(matches!(signs_if_held_by(0), Err(Refused::TooOld)));
    assert!(matches!(signs_if_held_by(1), Err(Refused::TooOld)));
    assert!(matches!(signs_if_held_by(2), Err(Refused::TooOld)));
}

#[test]
fn a_neighbour_that_leaves_before_its_bad_pieces_are_checked_is_still_cut_off() {
    let mut world = World::<Hollow>::new(128);
    let (header, bytes) = hostile_block::<Hollow>(1, MIB);
    let part = Part::new::<Hollow>(&header, &bytes, 0);
    world.send(0, 1, &frames::live_header(&header));
    world.settle();
    world.send(0, 1, &part.manifest_frame());
    world.settle();
    world.guilty[0] = true;
    for mut frame in part.piece_frames::<Hollow>(&link_key(&world, 0, 1), 25, 0) {
        Hollow::<true>::shift(&mut frame, header.fields().geometry.width(), 1);
        world.send(0, 1, &frame);
    }
    // Nonsense gets it replaced at once, which is no cut-off.
    (0..32).for_each(|_| world.send(0, 1, &[0xff]));
    let mesh = &world.nodes[1].mesh;
    assert_eq!((mesh.status().neighbours, mesh.counters().cut_offs), (2, 0));
    assert!(world.run_until(100, |world| world.nodes[1].mesh.counters().cut_offs == 1));
}

#[test]
fn headers_of_lost_blocks_do_not_make_a_node_ready_without_an_older_block() {
    let mut world = World::<Hollow>::new(128);
    world.hostile_settle = false;
    world.run(6000);
    for height in 1..=65 {
        let header = hostile_block::<Hollow>(height, 1000).0;
        world.send(0, 1, &Frame::Header { age: None, header: header.as_bytes() }.to_vec());
        world.run(1);
    }
    let inventory = Frame::Inventory(Inventory {
        synced: true,
        is_filling: false,
        position: None,
        heights: vec![(Height(1), true)],
    })
    .to_vec();
    for _ in 0..5 {
        world.send(0, 1, &inventory);
        world.run(100);
    }
    let readiness = world.nodes[1].mesh.readiness(world.now);
    assert!(matches!(readiness, Err(NotReady::CatchingUp { missing: 1 })), "{readiness:?}");
}

#[test]
fn a_cut_off_counts_every_piece_of_the_failed_check() {
    for (sent, examined) in [(1, 1), (7, 7), (30, 20)] {
        let mut world = World::<Hollow>::new(128);
        let (header, bytes) = hostile_block::<Hollow>(1, MIB);
        let part = Part::new::<Hollow>(&header, &bytes, 0);
        world.send(0, 1, &frames::live_header(&header));
        world.settle();
        world.send(0, 1, &part.manifest_frame());
        world.settle();
        world.guilty[0] = true;
        for mut frame in part.piece_frames::<Hollow>(&link_key(&world, 0, 1), sent, 0) {
            Hollow::<true>::shift(&mut frame, header.fields().geometry.width(), 1);
            world.send(0, 1, &frame);
        }
        assert!(world.run_until(100, |world| !world.nodes[1].cut_offs.is_empty()));
        assert_eq!(world.nodes[1].cut_offs[0].bad_pieces, examined, "of {sent} sent");
    }
}

/// The neighbour may have restarted, and have twelve others by now.
#[test]
fn a_neighbour_that_has_fallen_silent_gets_no_pieces_until_it_asks() {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    world.nodes[0].deaf = true;
    world.run(900);
    world.publish(0, 1, MIB);
    world.run(100);
    assert_eq!(world.nodes[0].mesh.counters().pieces_produced, 0);
    world.nodes[0].deaf = false;
    assert!(world.run_until(200, |world| world.nodes[1].delivered.contains_key(&1)));
}

/// A producer signs the same bytes afresh after losing its disk, and is then given an older disk.
#[test]
fn a_copy_counts_under_whichever_header_the_producer_gave_the_same_bytes() {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    let (header, bytes) = draft::<Hollow>(0, 1, 1000);
    let other = (header.sign::<Hollow>(&IDENTITIES[0]), bytes);
    world.nodes[0].deaf = true;
    world.send(0, 1, &frames::live_header(&other.0));
    push(&mut world, 1, &other);
    assert!(world.run_until(100, |world| world.nodes[1].delivered.contains_key(&1)));
    world.publish(0, 1, 1000);
    assert_ne!(world.blocks[0].0.digest(), other.0.digest());

    world.nodes[0].deaf = false;
    world.confirm(0, 1);
    world.run(10_100);
    assert_eq!(world.nodes[0].chain.poll_confirmation().map(|it| it.copies), Some(1));
}

/// As after a pause, when its links look alive for a while although their far ends are gone.
#[test]
fn a_producer_keeps_its_only_copy_of_a_block_that_its_neighbours_have_not_heard_of() {
    let mut world = World::<Hollow>::new(8);
    world.nodes[1].deaf = true;
    (1..=8).for_each(|height| world.publish(0, height, 1000));
    world.run(5000);
    assert!(world.nodes[0].mesh.status().neighbours > 0);
    let ninth = world.nodes[0].mesh.publish(world.now, Height(9), draft::<Hollow>(0, 9, 1000).1);
    assert_eq!(ninth, Err(PublishError::Busy));
}

#[test]
fn a_wiped_producer_learns_of_a_block_that_it_signed_far_beyond_its_position() {
    let mut world = World::<Hollow>::new(128);
    world.publish_quorum = 2;
    world.restart(0, false);
    world.set_position(0);
    let header = draft::<Hollow>(0, 900, 1000).0.sign::<Hollow>(&IDENTITIES[0]);
    let inventory = Inventory {
        synced: true,
        is_filling: false,
        position: Some(Height::ZERO),
        heights: vec![(Height(900), true)],
    };
    for is_shown in [false, true] {
        for _ in 0..40 {
            (0..2).for_each(|it| world.send(it, 0, &Frame::Inventory(inventory.clone()).to_vec()));
            if is_shown {
                world.send(0, 0, &Frame::Header { age: None, header: header.as_bytes() }.to_vec());
            }
            world.run(100);
        }
        if is_shown {
            let other = world.nodes[0].mesh.publish(
                world.now,
                Height(900),
                draft::<Hollow>(0, 900, 2000).1,
            );
            assert_eq!(other, Err(PublishError::Taken { hash: header.hash() }));
        } else {
            assert!(matches!(world.check_signing(0, 900), Err(Refused::NotReady(_))));
        }
    }
}

#[test]
fn a_neighbour_that_passes_on_a_query_with_a_false_signature_is_cut_off() {
    let mut world = World::<Hollow>::new(128);
    let flood = Flood { asker: IDENTITIES[4].key(), asked_ms: 0, signature: [7; 64] };
    let name = hostile_block::<Hollow>(1, 1000).0.name();
    world.guilty[0] = true;
    world.send(0, 1, &Frame::Query(Query { name, flood: Some(flood) }).to_vec());
    world.run(10);
    assert_eq!(world.nodes[1].cut_offs.len(), 1);
    assert_eq!(world.nodes[1].mesh.status().neighbours, 2);
}
