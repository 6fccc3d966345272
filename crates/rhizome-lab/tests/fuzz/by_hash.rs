//! Blocks that a host or a neighbour asks for by hash.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rhizome_lab::sim::Hollow;
use rhizome_mesh::backend::Signatures;
use rhizome_mesh::wire::{Flood, Frame, Query, RankReport};
use rhizome_mesh::{BlockName, Header, Height, Identity, PeerId, Roster, SignedHeader};

use crate::findings::push;
use crate::frames;
use crate::world::{HONEST, IDENTITIES, ROSTER, World, draft, roster_of};

/// Node 1 asks for a block, and a hostile neighbour offers and sends it under this header. Returns
/// whether the host is given the block.
fn is_fetched(header: SignedHeader, bytes: Bytes) -> bool {
    let mut world = World::<Hollow>::new(128);
    world.run(3000);
    world.guilty[0] = !header.is_signed::<Hollow>();
    world.nodes[1].mesh.fetch(world.now, header.name());
    world.run(10);
    world.send(0, 1, &Frame::Offer { hops: 0, header: header.as_bytes() }.to_vec());
    world.run(10);
    push(&mut world, 1, &(header, bytes));
    world.run(5100);
    world.nodes[1].mesh.poll_fetched().expect("an answer within 5 s").block.is_ok()
}

#[test]
fn an_offered_block_is_refused_unless_its_producer_signed_the_header() {
    let (header, bytes) = draft::<Hollow>(HONEST, 1, 1000);
    let signed_by = |signer: &Identity| header.clone().sign::<Hollow>(signer);
    assert!(is_fetched(signed_by(&IDENTITIES[HONEST]), bytes.clone()));
    assert!(!is_fetched(signed_by(&IDENTITIES[HONEST + 1]), bytes));
}

#[test]
fn an_offered_block_is_refused_unless_its_header_fits_the_roster() {
    let (header, bytes) = draft::<Hollow>(HONEST, 1, 1000);
    let of_another_network = Header { network: [9; 32], ..header };
    assert!(!is_fetched(of_another_network.sign::<Hollow>(&IDENTITIES[HONEST]), bytes));

    let (too_large, bytes) = draft::<Hollow>(HONEST, 1, ROSTER.max_block_size() + 1);
    assert!(!is_fetched(too_large.sign::<Hollow>(&IDENTITIES[HONEST]), bytes));
}

/// A hostile producer's block for height 1. Each size gives other bytes.
fn block(size: usize) -> (SignedHeader, Bytes) {
    let (header, bytes) = draft::<Hollow>(HONEST, 1, size);
    (header.sign::<Hollow>(&IDENTITIES[HONEST]), bytes)
}

/// Each honest node has delivered the block of this size, and has it only on its disk by now.
fn holding(sizes: [usize; 2], retain_blocks: usize) -> World<Hollow> {
    let mut world = World::<Hollow>::new(retain_blocks);
    world.run(3000);
    for (node, size) in sizes.into_iter().enumerate() {
        world.send(0, node, &frames::live_header(&block(size).0));
        world.run_job(node, 0);
        world.nodes[1 - node].deaf = true;
        push(&mut world, node, &block(size));
        world.nodes[1 - node].deaf = false;
    }
    world.run(10_000);
    assert!(world.nodes.iter().all(|node| node.mesh.status().in_memory == 0));
    assert_eq!([0, 1].map(|node| world.nodes[node].delivered[&1].header.block_len()), sizes);
    world.overheard = Some(Vec::new());
    world
}

/// Whether node 0's host has its block within so many milliseconds. `meanwhile` runs every 50 ms.
fn comes_within(
    world: &mut World<Hollow>,
    ms: u64,
    name: BlockName,
    meanwhile: impl Fn(&mut World<Hollow>),
) -> bool {
    world.nodes[0].mesh.fetch(world.now, name);
    for _ in 0..ms / 50 {
        meanwhile(world);
        world.run(50);
        if let Some(fetched) = world.nodes[0].mesh.poll_fetched() {
            return fetched.block.is_ok_and(|block| block.header.name() == name);
        }
    }
    false
}

fn offer(hops: u8, header: &SignedHeader) -> Vec<u8> {
    Frame::Offer { hops, header: header.as_bytes() }.to_vec()
}

/// The queries that one honest node has sent to the first hostile one.
fn queries(world: &World<Hollow>, node: usize) -> Vec<Query> {
    let sent = world.overheard.iter().flatten().filter(|(from, _)| *from == node);
    let query = |(_, frame): &(_, Vec<u8>)| match Frame::parse(frame) {
        Ok(Frame::Query(query)) => Some(query),
        _ => None,
    };
    sent.filter_map(query).collect()
}

fn flooded_query(asker: &Identity, name: BlockName) -> Vec<u8> {
    let digest = Query::digest(&ROSTER.network_id(), name, 0);
    let signature = Hollow::<true>::sign(asker.signing_key(), &digest);
    let flood = Some(Flood { asker: asker.key(), asked_ms: 0, signature });
    Frame::Query(Query { name, flood }).to_vec()
}

fn unknown(height: u64) -> BlockName {
    BlockName { height: Height(height), hash: [7; 32].into() }
}

#[test]
fn a_block_on_the_nodes_own_disk_is_fetched_without_a_query_and_not_delivered_again() {
    let mut world = holding([1000, 1000], 128);
    assert!(comes_within(&mut world, 50, block(1000).0.name(), |_| ()));
    assert_eq!(queries(&world, 0), []);
    assert_eq!(world.nodes[0].rivals, []);
}

#[test]
fn a_rival_on_a_neighbours_disk_comes_without_a_flood_and_is_delivered() {
    let (mut world, name) = (holding([1000, 2000], 128), block(2000).0.name());
    assert!(comes_within(&mut world, 150, name, |_| ()));
    assert!(queries(&world, 0).iter().all(|query| query.flood.is_none()));
    assert_eq!(world.nodes[0].rivals, [name]);
}

/// Only the first hostile node has the block, and it answers only node 1.
#[test]
fn a_neighbour_relays_a_rival_that_it_does_not_deliver_whatever_a_liar_offers() {
    for liars_hops in [None, Some(0), Some(1)] {
        let (mut world, rival) = (holding([1000, 1000], 128), block(2000));
        let is_fetched = comes_within(&mut world, 3000, rival.0.name(), |world| {
            if let Some(hops) = liars_hops {
                world.send(1, 0, &offer(hops, &rival.0));
            }
            if !queries(world, 1).is_empty() {
                world.send(0, 1, &offer(0, &rival.0));
            }
            if world.nodes[1].mesh.status().in_memory > 0 {
                push(world, 1, &rival);
            }
        });
        assert!(is_fetched, "{liars_hops:?}");
        assert_eq!([0, 1].map(|node| world.nodes[node].rivals.len()), [1, 0]);
        assert_eq!(
            [0, 1].map(|node| world.nodes[node].mesh.counters().blocks_relayed_by_hash),
            [0, 1]
        );
    }
}

/// The log can no longer tell whether the block was delivered before.
#[test]
fn a_block_below_the_watermark_is_handed_over_and_not_delivered() {
    let (mut world, rival) = (holding([1000, 1000], 4), block(2000));
    for height in 2..=5 {
        world.publish(0, height, 1000);
        world.run(3000);
    }
    assert!(world.nodes[0].mesh.is_closed(Height(1)));
    assert!(comes_within(&mut world, 500, rival.0.name(), |world| {
        world.send(0, 0, &offer(0, &rival.0));
        push(world, 0, &rival);
    }));
    assert_eq!(world.nodes[0].rivals, []);
}

#[test]
fn cancelling_a_fetch_answers_it_at_once() {
    let mut world = holding([1000, 1000], 128);
    assert!(!comes_within(&mut world, 500, unknown(1), |_| ()));
    world.nodes[0].mesh.cancel(world.now, unknown(1));
    assert!(world.nodes[0].mesh.poll_fetched().is_some_and(|fetched| fetched.block.is_err()));
}

#[test]
fn a_fetch_that_finds_nothing_repeats_its_query_ten_times_a_second() {
    let mut world = holding([1000, 1000], 128);
    assert!(!comes_within(&mut world, 2000, unknown(1), |_| ()));
    assert!((15..=21).contains(&queries(&world, 0).len()), "{}", queries(&world, 0).len());
}

#[test]
fn a_neighbours_queries_cause_few_reads_of_the_disk() {
    let reads = |heights: &mut dyn Iterator<Item = u64>| {
        let mut world = holding([1000, 1000], 128);
        for height in heights.take(2000) {
            world.send(0, 0, &Frame::Query(Query { name: unknown(height), flood: None }).to_vec());
            world.settle();
        }
        world.nodes[0].loads
    };
    assert_eq!(reads(&mut std::iter::repeat(5)), 1);
    assert!((100..200).contains(&reads(&mut (5..))));
}

#[test]
fn an_answered_query_draws_a_few_offers_and_then_none() {
    let (mut world, header) = (holding([1000, 1000], 128), block(1000).0);
    world.send(0, 0, &Frame::Query(Query { name: header.name(), flood: None }).to_vec());
    let offers = [50, 5000].map(|ms| {
        world.run(ms);
        world.overheard.iter().flatten().filter(|(_, frame)| *frame == offer(0, &header)).count()
    });
    assert_eq!(offers, [1, 3]);
}

#[test]
fn a_flooded_query_goes_on_only_if_a_member_signed_it() {
    let passed_on = |asker: &Identity| {
        let mut world = holding([1000, 1000], 128);
        world.send(1, 0, &flooded_query(asker, unknown(5)));
        world.run(50);
        queries(&world, 0).first().and_then(|query| query.flood).map(|flood| flood.asker)
    };
    assert_eq!(passed_on(&IDENTITIES[4]), Some(IDENTITIES[4].key()));
    assert_eq!(passed_on(&Identity::from_secret([9; 32])), None);
}

#[test]
fn a_flooded_query_does_not_go_round_in_a_circle() {
    let mut world = holding([1000, 1000], 128);
    let query = flooded_query(&IDENTITIES[4], unknown(5));
    let passed_on = [2000; 5].map(|ms| {
        world.overheard = Some(Vec::new());
        world.send(1, 0, &query);
        world.run(ms);
        !queries(&world, 0).is_empty()
    });
    assert_eq!(passed_on, [true, true, true, false, false]);
}

#[test]
fn a_true_header_does_not_vouch_for_a_forged_one_of_the_same_block() {
    let (mut world, (header, _)) = (holding([1000, 1000], 128), block(2000));
    let forged = header.fields().clone().sign::<Hollow>(&IDENTITIES[HONEST + 1]);
    world.guilty[1] = true;
    world.nodes[0].mesh.fetch(world.now, header.name());
    world.send(0, 0, &offer(0, &header));
    world.send(1, 0, &offer(0, &forged));
    world.settle();
    assert_eq!(world.nodes[0].cut_offs.len(), 1);
}

#[test]
fn a_block_that_has_left_a_neighbours_window_is_served_from_its_hosts_archive() {
    let mut world = holding([1000, 2000], 4);
    for height in 2..=5 {
        world.publish(0, height, 1000);
        world.run(3000);
    }
    assert!(world.nodes[1].mesh.is_closed(Height(1)));
    assert!(comes_within(&mut world, 150, block(2000).0.name(), |_| ()));
}

/// By its uptime, a node that has restarted would seem to replay old queries.
#[test]
fn a_flooded_query_is_dated_by_the_time_of_day() {
    let mut world = holding([1000, 1000], 128);
    world.nodes[0].mesh.handle_clock(world.now, Duration::from_secs(1_800_000_000));
    comes_within(&mut world, 500, unknown(1), |_| ());
    let flood = queries(&world, 0).iter().find_map(|query| query.flood).expect("a flood");
    assert_eq!(flood.asked_ms / 1000, 1_800_000_000);
}

#[test]
fn a_neighbours_offers_of_one_block_under_many_headers_open_one_transfer() {
    let (mut world, (header, _)) = (holding([1000, 1000], 128), block(2000));
    world.nodes[0].mesh.fetch(world.now, header.name());
    for ms in 1..20 {
        let fields = Header { pace: Duration::from_millis(ms), ..header.fields().clone() };
        world.send(0, 0, &offer(0, &fields.sign::<Hollow>(&IDENTITIES[HONEST])));
        world.settle();
    }
    assert_eq!(world.nodes[0].mesh.status().in_memory, 1);
}

/// The first hostile node has asked node 0 for a block, which the second has offered from afar.
fn between_asker_and_holder() -> (World<Hollow>, SignedHeader) {
    let (mut world, (header, _)) = (holding([1000, 1000], 128), block(2000));
    world.send(0, 0, &flooded_query(&IDENTITIES[HONEST], header.name()));
    world.send(1, 0, &offer(2, &header));
    world.run(10);
    (world, header)
}

#[test]
fn an_offer_is_passed_back_with_one_more_hop_until_its_sender_leaves() {
    let (mut world, header) = between_asker_and_holder();
    let is_offered = |world: &mut World<Hollow>| {
        world.overheard = Some(Vec::new());
        world.send(0, 0, &flooded_query(&IDENTITIES[HONEST], header.name()));
        world.run(10);
        world.overheard.iter().flatten().any(|heard| *heard == (0, offer(3, &header)))
    };
    assert!(is_offered(&mut world));
    world.hostile[1].ban(world.now, PeerId(0));
    world.settle();
    assert!(!is_offered(&mut world));
}

#[test]
fn a_node_pulls_a_block_only_for_a_neighbour_that_has_asked_for_it() {
    let (mut world, header) = between_asker_and_holder();
    let request = Frame::Feedback(frames::status(&header, RankReport::new(0, false, true)));
    let transfers = [1, 0].map(|which| {
        world.send(which, 0, &request.to_vec());
        world.run(10);
        world.nodes[0].mesh.status().in_memory
    });
    assert_eq!(transfers, [0, 1]);
}

/// A block of the last member, and a roster without that member.
fn strangers_block() -> ((SignedHeader, Bytes), Arc<Roster>) {
    let (header, bytes) = draft::<Hollow>(4, 1, 1000);
    let others = roster_of((0..4).map(|id| ROSTER.member(PeerId(id)).clone()).collect());
    ((header.sign::<Hollow>(&IDENTITIES[4]), bytes), others)
}

/// The two hostile nodes make node 0 pull a block of the last member from one for the other.
fn have_relayed(world: &mut World<Hollow>, header: &SignedHeader) {
    let generators = header.fields().generators_in(&ROSTER).expect("a member's block");
    world.send(0, 0, &flooded_query(&IDENTITIES[HONEST], header.name()));
    world.send(1, 0, &offer(0, header));
    world.send(1, 0, &Frame::Generators(header.name(), generators).to_vec());
    let request = Frame::Feedback(frames::status(header, RankReport::new(0, false, true)));
    world.send(0, 0, &request.to_vec());
    world.run(10);
    assert_eq!(world.nodes[0].mesh.status().in_memory, 1);
}

#[test]
fn a_former_producers_lost_block_does_not_go_live_on_a_neighbours_word() {
    let (mut world, (block, others)) = (World::<Hollow>::new(128), strangers_block());
    world.run(3000);
    world.nodes[1].deaf = true;
    world.send(0, 0, &frames::live_header(&block.0));
    world.run_job(0, 0);
    push(&mut world, 0, &block);
    world.roster = others;
    world.restart(0, true);
    world.nodes[0].delivered.remove(&1).expect("the block was stored");
    world.run(5000);
    have_relayed(&mut world, &block.0);
    world.send(1, 0, &frames::live_header(&block.0));
    world.run(10);
    assert_eq!(world.nodes[0].mesh.age(world.now, Height(1)), None);
}

#[test]
fn a_block_that_was_relayed_before_its_producer_joined_goes_live_and_is_delivered() {
    let (mut world, (block, others)) = (World::<Hollow>::new(128), strangers_block());
    world.roster = others;
    world.restart(0, false);
    world.run(5000);
    have_relayed(&mut world, &block.0);
    world.nodes[0].mesh.set_roster(world.now, &ROSTER).expect("the same network");
    world.send(0, 0, &frames::live_header(&block.0));
    world.run(10);
    assert!(world.nodes[0].mesh.age(world.now, Height(1)).is_some());
    push(&mut world, 0, &block);
    assert!(world.nodes[0].delivered.contains_key(&1));
}

#[test]
fn a_cancelled_block_that_is_relayed_does_not_go_live() {
    let (mut world, (block, _)) = (World::<Hollow>::new(128), strangers_block());
    world.run(3000);
    world.nodes[1].deaf = true;
    world.send(1, 0, &Frame::Header { age: None, header: block.0.as_bytes() }.to_vec());
    world.run(10);
    world.nodes[0].mesh.cancel(world.now, block.0.name());
    have_relayed(&mut world, &block.0);
    world.send(1, 0, &frames::live_header(&block.0));
    assert_eq!(world.nodes[0].mesh.age(world.now, Height(1)), None);
}
