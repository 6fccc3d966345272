//! A node gets a block through relays of which none could ever have decoded it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rhizome_codec::Format;
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Event, Height, Member, Mesh, Recovered, Ristretto, Roster, Schedule, Time};

use crate::{address, config, identity};

const PRODUCER: usize = 0;
const SINK: usize = 4;
/// How many pieces of a generation of 32 ever reach one of the three relays.
const RATION: usize = 14;

fn start(format: Format) -> Result<Vec<Mesh<Ristretto>>, Box<dyn std::error::Error>> {
    let mut members = vec![Member::producer(&identity(PRODUCER), address(PRODUCER), 1500)?];
    members.extend((1..=SINK).map(|node| Member::relay(&identity(node), address(node))));
    let roster = Arc::new(Roster::new("test", 1500, 1 << 20, Schedule::Any, members)?);
    let meshes = (0..=SINK).zip(100..).map(|(node, seed)| {
        let mut config = config(node, &roster);
        config.tuning.format = format;
        Mesh::new(Time::ZERO, config, Recovered::default(), [seed; 32])
    });
    Ok(meshes.collect::<Result<_, _>>()?)
}

fn is_pair(piece: &[u8]) -> bool {
    let (row, _) = Format::Compact.parse_coefficients(piece, 32).unwrap();
    row.as_array().iter().filter(|&&value| value != 0).count() == 2
}

#[test]
fn a_node_decodes_a_block_only_from_relays_that_never_held_full_rank() {
    assert_decoded_from_partial_relays(Format::Dense, 1323);
}

#[test]
fn so_it_does_in_the_compact_format() {
    assert_decoded_from_partial_relays(Format::Compact, 1417);
}

fn assert_decoded_from_partial_relays(format: Format, piece_bytes: usize) {
    let mut rng = SmallRng::seed_from_u64(7);
    let mut block = vec![0; 3 * 32 * piece_bytes];
    rng.fill_bytes(&mut block);
    let mut meshes = start(format).unwrap();
    let mut rations = BTreeMap::<(usize, u16), usize>::new();
    let mut delivered = BTreeMap::new();

    for tick in 0..9_000 {
        let now = Time::ZERO + Duration::from_millis(tick);
        if tick == 5_000 {
            meshes[PRODUCER].publish(now, Height(1), Bytes::from(block.clone())).unwrap();
        }
        let mut datagrams = Vec::new();
        for (node, mesh) in meshes.iter_mut().enumerate() {
            mesh.handle_timeout(now);
            while let Some(job) = mesh.poll_job(now) {
                mesh.handle_done(now, job.run());
            }
            while let Some(event) = mesh.poll_event() {
                match event {
                    Event::Signed { header, .. } => mesh.handle_saved(now, header.height(), true),
                    Event::Chunk { .. } => assert_eq!(node, SINK, "a relay decoded"),
                    Event::Complete { block, .. } => {
                        delivered.insert(node, block.chunks.concat());
                    }
                    _ => {}
                }
            }
            let mut out = Vec::new();
            while let Some(transmit) = mesh.poll_transmit(now, &mut out) {
                let to = (0..=SINK).find(|&other| address(other) == transmit.to).unwrap();
                datagrams
                    .extend(out.chunks(transmit.segment_size).map(|one| (node, to, one.to_vec())));
            }
        }

        for (from, to, mut datagram) in datagrams {
            let linked = ![(PRODUCER, SINK), (SINK, PRODUCER)].contains(&(from, to));
            if !linked || rng.random_bool(0.2) {
                continue;
            }
            let Some((peer, number, payload)) = meshes[to].open(now, address(from), &mut datagram)
            else {
                continue;
            };
            if let (Ok(Frame::Piece(head, piece)), true) = (Frame::parse(&payload), to != SINK) {
                let had = rations.entry((to, head.generation)).or_default();
                // The pairs of three short rings would leave some source piece out altogether.
                let is_spare_pair =
                    format == Format::Compact && *had >= RATION / 2 && is_pair(piece);
                if from != PRODUCER || *had == RATION || is_spare_pair {
                    continue;
                }
                *had += 1;
            }
            meshes[to].handle_payload(now, peer, number, &payload);
        }
    }

    assert_eq!(delivered.keys().copied().collect::<Vec<_>>(), [PRODUCER, SINK]);
    assert!(delivered[&SINK] == block);
    assert!(meshes[1..SINK].iter().all(|relay| relay.counters().pieces_mixed_before_decode > 0));
}
