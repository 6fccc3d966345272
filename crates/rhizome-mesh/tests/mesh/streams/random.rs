//! Streams under drawn sequences of calls, faults and hostile frames. The hosts check what they rely on.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rhizome_codec::Geometry;
use rhizome_mesh::wire::{Feedback, Frame, RankReport};
use rhizome_mesh::{BlockHash, BlockName, Header, Height, Ristretto, SignedHeader, Stream};

use super::net::{NODES, Net, OTHER, PRODUCER, block};
use super::{GROUP, HALF, LEN, ONE, assert_no_evidence};
use crate::identity;

fn for_each_seed(play: fn(&mut SmallRng)) {
    let seeds = std::env::var("STREAM_SEEDS").map_or(8, |count| count.parse().unwrap());
    std::thread::scope(|scope| {
        for seed in 0..seeds {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || play(&mut SmallRng::seed_from_u64(seed))).unwrap();
        }
    });
}

#[test]
fn all_that_an_honest_producer_saves_is_true_of_one_block_whatever_its_clients_do() {
    for_each_seed(|rng| {
        let mut net = Net::new(*[0.0, 0.2].choose(rng).unwrap());
        for height in (1..=4).map(Height) {
            let first = block(height.0, LEN);
            let forked = Bytes::from([&first[..GROUP + 5], &block(9, HALF)].concat());
            let blocks = [first.slice(..2 * GROUP), forked, block(8, HALF), first];
            (0..NODES).for_each(|node| net.call(node, |it, now| it.set_position(now, height)));
            let mut open = None;
            for _ in 0..30 {
                let bytes = blocks.choose(rng).unwrap().clone();
                match rng.random_range(0..24) {
                    0..5 => {
                        let id =
                            net.call(PRODUCER, |it, now| it.open_stream(now, height, Bytes::new()));
                        open = id.ok().map(|id| (id, bytes)).or(open);
                    }
                    5..15 => {
                        let Some((id, rest)) = &mut open else { continue };
                        let part = rest.split_to(rng.random_range(1..2 * GROUP).min(rest.len()));
                        net.call(PRODUCER, |it, now| it.append_stream(now, *id, part));
                    }
                    15 => {
                        let Some((id, _)) = open.take() else { continue };
                        net.call(PRODUCER, |it, now| it.abort_stream(now, id));
                    }
                    16 | 17 => _ = net.call(PRODUCER, |it, now| it.publish(now, height, bytes)),
                    18 => net.restart(PRODUCER),
                    19 => net.restart(rng.random_range(1..NODES)),
                    20 => net.hosts[PRODUCER].refuses_segments ^= true,
                    21 => {
                        let Some(name) = net.meshes[PRODUCER].begun(height).map(|it| it.name())
                        else {
                            continue;
                        };
                        net.call(rng.random_range(0..NODES), |it, now| it.cancel(now, name));
                    }
                    22 => {
                        let name = BlockName { height, hash: BlockHash::of(&bytes) };
                        net.call(rng.random_range(0..NODES), |it, now| it.fetch(now, name));
                    }
                    _ => net.run(rng.random_range(0..3000)),
                }
                net.run(*[0, 1, 2, 4, 30].choose(rng).unwrap());
            }
            net.hosts[PRODUCER].refuses_segments = false;
            net.run(3000);
            for bytes in blocks {
                let _ = net.call(PRODUCER, |it, now| it.publish(now, height, bytes));
                net.run(300);
            }
            let bytes = net.hosts[PRODUCER].signed[&height].1.clone();
            net.expect_everywhere(height, &bytes, 60_000);
            assert_no_evidence(&net);
        }
        assert!(net.meshes.iter().all(|mesh| mesh.counters().producer_faults == 0));
    });
}

/// Any header of a segment's stream, or of a rival stream.
fn draw_header(rng: &mut SmallRng, segment: &Header) -> SignedHeader {
    let is_open = rng.random_bool(0.9);
    let tail = if is_open { 0 } else { rng.random_range(0..GROUP) };
    let groups = if rng.random() { rng.random_range(1..8) } else { rng.random_range(1..23) };
    let geometry = Geometry::new(groups * GROUP + tail, segment.geometry.width()).unwrap();
    let geometry = geometry.in_format(segment.geometry.format());
    let parity = if is_open { 0 } else { rng.random_range(0..=geometry.max_parity()) };
    let nonce = if rng.random_bool(0.9) { segment.stream.unwrap().nonce } else { [9; 8] };
    let pace = *[0, 1, 1000, 1_000_000, u32::MAX].choose(rng).unwrap();
    let header = Header {
        geometry: geometry.with_parity(parity).unwrap().streamed(),
        stream: Some(Stream { nonce, is_open }),
        pace: Duration::from_micros(pace.into()),
        hash: [rng.random(); 32].into(),
        ..segment.clone()
    };
    header.sign::<Ristretto>(&identity(OTHER))
}

fn draw_feedback(rng: &mut SmallRng, header: &SignedHeader) -> Vec<u8> {
    let feedback = Feedback {
        first: *[0, 0, 1, 8, 24, 25, 200, u16::MAX].choose(rng).unwrap(),
        is_recovering: rng.random(),
        reports: (0..*[0, 1, 8, 24, 49, 300, 1024].choose(rng).unwrap())
            .map(|_| RankReport::new(rng.random_range(0..50), rng.random(), rng.random()))
            .collect(),
        ..Feedback::cancellation(header.height(), header.tag(), rng.random())
    };
    Frame::Feedback(feedback).to_vec()
}

#[test]
fn no_header_or_feedback_of_a_hostile_producer_stops_an_honest_stream_or_keeps_its_own_open() {
    for_each_seed(|rng| {
        let (mut net, bytes) = (Net::new(*[0.0, 0.2].choose(rng).unwrap()), block(1, LEN));
        // Otherwise it would take the drawn headers for its own.
        net.deaf = Some(OTHER);
        let hostile = net.begin(OTHER, Height(2), &bytes[..HALF]);
        let honest = net.begin(PRODUCER, ONE, &bytes[..HALF]);
        let mut headers = vec![
            net.hosts[OTHER].segments[&Height(2)].clone(),
            net.hosts[PRODUCER].segments[&ONE].clone(),
        ];
        let (from, mut number) = (net.roster.find(&identity(OTHER).key()).unwrap(), 1 << 20);
        for part in bytes[HALF..].chunks(20_000) {
            let victim = *[PRODUCER, 2, 3, 4].choose(rng).unwrap();
            headers.truncate(2);
            headers.push(draw_header(rng, headers[0].fields()));
            net.inject(victim, &headers[2]);
            for header in &headers {
                let frame = draw_feedback(rng, header);
                number += 1;
                net.call(victim, |mesh, now| mesh.handle_payload(now, from, number, &frame));
            }
            net.build(OTHER, hostile, part);
            net.build(PRODUCER, honest, part);
        }
        let _ = net.call(OTHER, |mesh, now| mesh.publish(now, Height(2), bytes.clone()));
        net.publish(PRODUCER, ONE, &bytes);
        net.run(1500);
        for node in [PRODUCER, 2, 3, 4] {
            assert!(net.hosts[node].delivered.contains_key(&ONE), "node {node} lacks the block");
        }
        net.run(25_000);
        assert!(net.meshes.iter().all(|mesh| mesh.beginning(Height(2)).is_none()));
    });
}
