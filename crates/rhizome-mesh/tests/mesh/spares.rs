//! A node finishes a block of which whole stripes never reach it, and can then serve all of it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rhizome_mesh::Format::{self, Compact, Dense};
use rhizome_mesh::wire::{Frame, PieceHead, STRIPES};
use rhizome_mesh::{
    Block, Event, Height, Member, Mesh, Recovered, Ristretto, Roster, Schedule, Time,
};

use crate::{address, config, identity};

const PRODUCER: usize = 0;
const RELAY: usize = 1;
const LATECOMER: usize = 2;

/// Three nodes, of which the relay and one other are reachable at a time.
struct Net {
    now: Time,
    rng: SmallRng,
    roster: Arc<Roster>,
    meshes: Vec<Mesh<Ristretto>>,
    disks: [Option<Block>; 3],
    loads: usize,
    /// How many signatures the relay's jobs have checked.
    checks: usize,
    absent: usize,
    /// The relay gets no piece or manifest of the stripes below this.
    dead_lanes: usize,
    loss: f64,
    format: Format,
}

impl Net {
    /// Gives the block that the producer has just been asked to publish.
    fn publishing((format, mtu): (Format, usize), len: usize, dead_lanes: usize) -> (Net, Bytes) {
        let mut members =
            vec![Member::producer(&identity(PRODUCER), address(PRODUCER), mtu).unwrap()];
        members
            .extend([RELAY, LATECOMER].map(|node| Member::relay(&identity(node), address(node))));
        let mut net = Net {
            now: Time::ZERO,
            rng: SmallRng::seed_from_u64(7),
            roster: Arc::new(Roster::new("test", mtu, 16 << 20, Schedule::Any, members).unwrap()),
            meshes: Vec::new(),
            disks: Default::default(),
            loads: 0,
            checks: 0,
            absent: LATECOMER,
            dead_lanes,
            loss: 0.1,
            format,
        };
        net.meshes = (0..3).map(|node| net.start(node, Recovered::default())).collect();
        net.run(5000);
        let mut block = vec![0; len];
        net.rng.fill_bytes(&mut block);
        let block = Bytes::from(block);
        net.meshes[PRODUCER].publish(net.now, Height(1), block.clone()).unwrap();
        (net, block)
    }

    fn start(&mut self, node: usize, recovered: Recovered) -> Mesh<Ristretto> {
        let mut config = config(node, &self.roster);
        (config.tuning.parity_share, config.tuning.format) = (Some(0.08), self.format);
        Mesh::new(self.now, config, recovered, self.rng.random()).unwrap()
    }

    fn run(&mut self, ms: usize) {
        for _ in 0..ms {
            self.now += Duration::from_millis(1);
            (0..3).for_each(|node| self.turn(node));
        }
    }

    fn turn(&mut self, node: usize) {
        let (now, mesh) = (self.now, &mut self.meshes[node]);
        mesh.handle_timeout(now);
        while let Some(job) = mesh.poll_job(now) {
            self.checks += if node == RELAY { job.work().signatures } else { 0 };
            mesh.handle_done(now, job.run());
        }
        while let Some(event) = mesh.poll_event() {
            match event {
                Event::Signed { .. } => mesh.handle_saved(now, Height(1), true),
                Event::Complete { block, .. } => {
                    self.disks[node] = Some(block);
                    mesh.handle_stored(now, Height(1), true);
                }
                Event::Load { name } => {
                    self.loads += 1;
                    mesh.handle_loaded(now, name, self.disks[node].clone());
                }
                Event::CutOff(_) | Event::Evidence { .. } => panic!("everyone is honest"),
                _ => {}
            }
        }
        let mut out = Vec::new();
        while let Some(transmit) = self.meshes[node].poll_transmit(now, &mut out) {
            let to = (0..3).find(|&other| address(other) == transmit.to).unwrap();
            out.chunks_mut(transmit.segment_size).for_each(|one| self.carry(node, to, one));
        }
    }

    fn carry(&mut self, from: usize, to: usize, datagram: &mut [u8]) {
        if [from, to].contains(&self.absent) || self.rng.random_bool(self.loss) {
            return;
        }
        let mesh = &mut self.meshes[to];
        let Some((peer, number, payload)) = mesh.open(self.now, address(from), datagram) else {
            return;
        };
        match Frame::parse(&payload) {
            Ok(
                Frame::Piece(PieceHead { generation, .. }, _) | Frame::Manifest { generation, .. },
            ) if to == RELAY && usize::from(generation) % STRIPES < self.dead_lanes => {}
            _ => mesh.handle_payload(self.now, peer, number, &payload),
        }
    }

    /// Asserts that a node has stored the block, with the producer's own manifests.
    #[track_caller]
    fn assert_stored(&self, node: usize, block: &Bytes) {
        let [stored, produced] = [node, PRODUCER].map(|node| self.disks[node].as_ref());
        let (stored, produced) = stored.zip(produced).expect("the block is not stored");
        assert!(stored.chunks.concat() == *block && stored.manifests == produced.manifests);
    }
}

/// Returns how many generations the relay restored.
#[track_caller]
fn relay_then_serve(coding: (Format, usize), len: usize, dead_lanes: usize) -> u64 {
    let (mut net, block) = Net::publishing(coding, len, dead_lanes);
    net.run(1500);
    net.assert_stored(RELAY, &block);

    net.absent = PRODUCER;
    net.meshes[LATECOMER] = net.start(LATECOMER, Recovered::default());
    let held = vec![net.disks[RELAY].as_ref().unwrap().header.clone()];
    let restored = net.meshes[RELAY].counters().restored_generations;
    net.meshes[RELAY] = net.start(RELAY, Recovered { held, ..Recovered::default() });
    net.run(10_000);
    net.assert_stored(LATECOMER, &block);
    assert!(net.loads > 0);
    restored
}

/// These stripes hold 14 or 12 generations, so nearly every spare has to be made and sent.
#[test]
fn a_block_is_delivered_without_two_of_its_lanes_and_served_from_disk_with_them() {
    assert!(relay_then_serve((Dense, 1500), 8 << 20, 2) >= 14);
    assert!(relay_then_serve((Compact, 1500), 8 << 20, 2) >= 12);
}

#[test]
fn a_relay_checks_one_signature_for_each_group_at_the_least_mtu_and_through_loss() {
    // The header, the groups of the sources, and one of parity.
    for (coding, checks, in_lane) in [
        ((Dense, 1280), 1 + 9 + 1, 7),
        ((Dense, 1500), 1 + 8 + 1, 7),
        ((Compact, 1280), 1 + 8 + 1, 8),
        ((Compact, 1500), 1 + 7 + 1, 6),
    ] {
        let (mut net, block) = Net::publishing(coding, 8 << 20, 1);
        net.loss = 0.3;
        net.run(1500);
        net.assert_stored(RELAY, &block);
        assert!(net.meshes[RELAY].counters().restored_generations >= in_lane);
        assert_eq!(net.checks, checks, "{coding:?}");
    }
}

#[test]
fn the_smallest_block_with_a_spare_can_do_without_a_generation_at_any_mtu() {
    for (coding, piece) in [
        ((Dense, 1280), 1102),
        ((Dense, 1500), 1323),
        ((Dense, 9000), 8694),
        ((Compact, 1280), 1197),
        ((Compact, 1500), 1417),
        ((Compact, 9000), 8820),
    ] {
        assert_eq!(relay_then_serve(coding, 12 * 32 * piece + 1, 1), 1);
        assert_eq!(relay_then_serve(coding, 12 * 32 * piece, 0), 0);
    }
}

#[test]
fn a_last_generation_of_any_length_is_restored() {
    let lengths = |(format, piece): (Format, usize)| {
        [1, piece, piece + 1, 31 * piece].map(|last| ((format, 1500), 32 * 31 * piece + last))
    };
    for (coding, len) in [(Dense, 1323), (Compact, 1417)].into_iter().flat_map(lengths) {
        // Under loss, parity may overtake the repair of one more generation.
        assert!((2..=3).contains(&relay_then_serve(coding, len, 1)));
        let (mut net, block) = Net::publishing(coding, len, 1);
        net.loss = 0.0;
        net.run(1500);
        net.assert_stored(RELAY, &block);
        assert_eq!(net.meshes[RELAY].counters().restored_generations, 2);
    }
}

#[test]
fn a_producer_that_restarts_in_mid_block_makes_spares_that_fit_what_it_had_sent() {
    for has_disk in [true, false] {
        let (mut net, block) = Net::publishing((Compact, 1500), 3 << 20, 1);
        net.run(40);
        let header = net.meshes[RELAY].header(Height(1)).unwrap().clone();
        assert!(net.meshes[RELAY].counters().innovative_bytes > 0 && net.disks[RELAY].is_none());

        let unfinished = Vec::from_iter(has_disk.then(|| (header, block.clone())));
        net.meshes[PRODUCER] =
            net.start(PRODUCER, Recovered { unfinished, ..Recovered::default() });
        net.run(1000);
        if !has_disk {
            assert_eq!(
                net.meshes[PRODUCER].publish_again(net.now, Height(1), block.clone()),
                Ok(true)
            );
        }
        net.run(1500);
        net.assert_stored(RELAY, &block);
        assert_eq!(net.meshes[RELAY].counters().producer_faults, 0);
    }
}
