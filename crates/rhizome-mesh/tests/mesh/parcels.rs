//! Meshes whose pieces are mixed, sealed and decrypted elsewhere say to each other exactly what ordinary ones say.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rhizome_mesh::{
    Event, Height, Member, Mesh, Recovered, Ristretto, Roster, Schedule, Time, Unpacked,
};

use crate::{address, config, identity};

const NODES: usize = 6;
/// This node's path needs fragments, whose packets cannot be sealed elsewhere.
const NARROW: usize = 5;

struct Net {
    now: Time,
    rng: SmallRng,
    meshes: Vec<Mesh<Ristretto>>,
    block: Bytes,
    is_spread: bool,
    traffic: blake3::Hasher,
    stored: usize,
    unpacked: usize,
}

impl Net {
    fn after_a_block(is_spread: bool) -> Net {
        let member = |node| match node {
            0 => Member::producer(&identity(node), address(node), 1500).unwrap(),
            _ => Member::relay(&identity(node), address(node)),
        };
        let members = (0..NODES).map(member).collect();
        let roster = Arc::new(Roster::new("test", 1500, 8 << 20, Schedule::Any, members).unwrap());
        let (mut rng, mut block) = (SmallRng::seed_from_u64(7), vec![0; 2_000_001]);
        rng.fill_bytes(&mut block);
        let start =
            |node| Mesh::new(Time::ZERO, config(node, &roster), Recovered::default(), rng.random());
        let meshes = (0..NODES).map(start).collect::<Result<_, _>>().unwrap();
        let (now, block, traffic) = (Time::ZERO, block.into(), blake3::Hasher::new());
        let mut net = Net { now, rng, meshes, block, is_spread, traffic, stored: 0, unpacked: 0 };
        net.run(6000);
        net.meshes[0].publish(net.now, Height(1), net.block.clone()).unwrap();
        net.run(3000);
        net
    }

    fn run(&mut self, ms: usize) {
        for _ in 0..ms {
            self.now += Duration::from_millis(1);
            (0..NODES).for_each(|node| self.turn(node));
        }
    }

    fn turn(&mut self, node: usize) {
        let (now, mesh) = (self.now, &mut self.meshes[node]);
        mesh.handle_timeout(now);
        let (mut out, mut sends, mut parcels) = (Vec::new(), Vec::new(), Vec::new());
        if self.is_spread {
            mesh.drain_parcels(now, |parcel| parcels.push(parcel));
        } else {
            while let Some(transmit) = mesh.poll_transmit(now, &mut out) {
                sends.push((transmit, out.clone()));
            }
        }
        // The generations move on before the parcels are finished.
        while let Some(job) = mesh.poll_job(now) {
            mesh.handle_done(now, job.run());
        }
        sends.extend(parcels.into_iter().map(|parcel| (parcel.finish(&mut out), out.clone())));
        while let Some(event) = mesh.poll_event() {
            match event {
                Event::Signed { .. } => mesh.handle_saved(now, Height(1), true),
                Event::Complete { block, .. } => {
                    assert!(block.chunks.concat() == self.block);
                    self.stored += 1;
                    mesh.handle_stored(now, Height(1), true);
                }
                Event::CutOff(_) => panic!("everyone is honest"),
                _ => {}
            }
        }
        for (transmit, mut bytes) in sends {
            self.traffic.update(format!("{now:?} {transmit:?}").as_bytes()).update(&bytes);
            let to = (0..NODES).find(|&other| address(other) == transmit.to).unwrap();
            bytes.chunks_mut(transmit.segment_size).for_each(|one| self.carry(node, to, one));
        }
    }

    fn carry(&mut self, from: usize, to: usize, datagram: &mut [u8]) {
        if self.rng.random_bool(0.2) || (to == NARROW && datagram.len() > 1300) {
            return;
        }
        let mesh = &mut self.meshes[to];
        if self.is_spread {
            let mut copy = vec![0; datagram.len()];
            let decrypted = mesh.overlay().keyring().decrypt(datagram, &mut copy);
            let unpacked = decrypted.and_then(|decrypted| Unpacked::of(&copy, decrypted));
            self.unpacked += usize::from(unpacked.is_some());
            mesh.handle_decrypted(self.now, address(from).into(), &mut copy, decrypted, unpacked);
        } else {
            mesh.handle_datagram(self.now, address(from), datagram);
        }
    }
}

#[test]
fn parcels_and_a_keyring_change_no_byte_on_the_wire() {
    let [plain, spread] = [false, true].map(Net::after_a_block);
    assert_eq!([plain.stored, spread.stored], [NODES; 2]);
    assert_eq!(plain.traffic.finalize(), spread.traffic.finalize());
    assert!(spread.unpacked > 4000, "{}", spread.unpacked);
    assert!(spread.meshes.iter().any(|mesh| mesh.counters().pieces_mixed_before_decode > 0));
    let narrow = spread.meshes[NARROW].overlay();
    assert!(narrow.neighbours().any(|peer| narrow.stats(peer).unwrap().path.fragmented_in > 0));
}
