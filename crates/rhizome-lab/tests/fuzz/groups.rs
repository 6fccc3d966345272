//! What a neighbour, or a hostile producer, can do with manifests that share a signature.

use std::ops::Range;

use bytes::Bytes;
use rhizome_mesh::backend::{Share, Signatures};
use rhizome_mesh::{Backend, Header, Manifest, PeerId, Ristretto, SignedHeader};

use crate::frames::{self, Part};
use crate::world::{HONEST, IDENTITIES, World, draft};

type S = Ristretto;

/// The block has generations 0 to 4, and one of parity.
const SOURCES: usize = 5;

/// A block of the first hostile node's, whose header the first honest one has.
struct Scene {
    world: World<S>,
    header: SignedHeader,
    bytes: Bytes,
}

impl Scene {
    fn new() -> Scene {
        let (header, bytes) = draft::<S>(HONEST, 1, 150_000);
        let geometry = header.geometry.with_parity(1).expect("room for parity");
        assert_eq!(geometry.sources(), SOURCES);
        let header = Header { geometry, ..header }.sign::<S>(&IDENTITIES[HONEST]);
        let mut world = World::new(8);
        world.send(0, 0, &frames::live_header(&header));
        world.settle();
        Scene { world, header, bytes }
    }

    fn group(&self, generations: Range<usize>, bytes: &Bytes) -> Vec<Part> {
        let first = generations.start;
        let mut parts: Vec<_> =
            generations.map(|source| Part::new::<S>(&self.header, bytes, source)).collect();
        let commitments: Vec<_> =
            parts.iter().map(|part| part.manifest.commitments().to_vec()).collect();
        let sign = |digest: &_| S::sign(IDENTITIES[HONEST].signing_key(), digest);
        let manifests = Manifest::sign_group(&self.header, first, &commitments, sign);
        for (part, manifest) in parts.iter_mut().zip(manifests) {
            part.manifest = manifest;
        }
        parts
    }

    fn parity(&self, noted: &[Part]) -> Part {
        let geometry = self.header.fields().geometry;
        let share = |source| Share {
            chunk: S::chunk(&self.bytes, geometry, source),
            note: noted[source].manifest.note(),
        };
        let parity = S::make_parity(geometry, &Vec::from_iter((0..SOURCES).map(share))).remove(0);
        Part::of_chunk::<S>(&self.header, parity, SOURCES)
    }

    /// Sends a frame, and returns how many signatures each job that it causes checks.
    fn checks_for(&mut self, frame: &[u8]) -> Vec<usize> {
        self.world.nodes[0].jobs_wait = true;
        self.world.send(0, 0, frame);
        self.world.settle();
        let checks = self.world.nodes[0].jobs.iter().map(|job| job.work().signatures).collect();
        self.world.nodes[0].jobs_wait = false;
        self.world.run(10);
        checks
    }

    fn send(&mut self, part: &Part) {
        self.world.send(0, 0, &part.manifest_frame());
        let key = self.world.hostile[0].binding_key(PeerId(0)).expect("a link");
        for frame in part.piece_frames::<S>(&key, 40, 0) {
            self.world.send(0, 0, &frame);
        }
        self.world.run(50);
    }

    fn all_deliver(&mut self) -> bool {
        self.world.run_until(300, |world| world.nodes.iter().all(|node| node.delivered.len() == 1))
    }

    fn forgeries(&self) -> u64 {
        self.world.nodes.iter().map(|node| node.mesh.counters().forgeries).sum()
    }
}

#[test]
fn a_checked_group_lets_in_only_its_own_manifests_with_its_own_signature() {
    let mut scene = Scene::new();
    let parts = scene.group(0..SOURCES, &scene.bytes);
    assert_eq!(scene.checks_for(&parts[3].manifest_frame()), [1]);
    let frame = parts[1].manifest_frame();
    // The last byte of the path, of the signature and of the commitments.
    for (from_end, forgeries) in [1, 1 + 48, 1 + 48 + 64].into_iter().zip(1..) {
        let mut forged = frame.clone();
        forged[frame.len() - from_end] ^= 1;
        assert_eq!((scene.checks_for(&forged), scene.forgeries()), (vec![1], forgeries));
    }
    assert_eq!((scene.checks_for(&frame), scene.forgeries()), (vec![0], 3));
}

/// An honest producer that restarts may group its parity differently, and a relay could replay that for ever.
#[test]
fn known_commitments_in_another_group_cost_no_job_and_are_no_fault() {
    let mut scene = Scene::new();
    let [first, second] = [0..2, 0..3].map(|group| scene.group(group, &scene.bytes).remove(1));
    assert_eq!(scene.checks_for(&first.manifest_frame()), [1]);
    assert!(scene.checks_for(&second.manifest_frame()).is_empty());
    assert_eq!((scene.forgeries(), scene.world.nodes[0].mesh.counters().producer_faults), (0, 0));
}

#[test]
fn a_restored_manifest_gets_its_path_back() {
    let mut scene = Scene::new();
    let parts = scene.group(0..SOURCES, &scene.bytes);
    parts[1..].iter().for_each(|part| scene.send(part));
    scene.send(&scene.parity(&parts));
    assert!(scene.all_deliver());
    assert_eq!(scene.world.nodes[0].delivered[&1].manifests[0], parts[0].manifest.bytes());
}

#[test]
fn a_restored_manifest_whose_group_had_other_members_is_not_passed_on() {
    let mut scene = Scene::new();
    let mut other = scene.bytes.to_vec();
    *other.last_mut().unwrap() ^= 1;
    let [parts, noted] = [&scene.bytes, &other.into()].map(|bytes| scene.group(0..SOURCES, bytes));
    parts[1..].iter().for_each(|part| scene.send(part));
    let mut mixed = scene.group(0..SOURCES, &scene.bytes);
    mixed[0].manifest = noted[0].manifest.clone();
    scene.send(&scene.parity(&mixed));
    assert!(!scene.all_deliver());
    assert_eq!(scene.world.nodes[0].mesh.counters().producer_faults, 1);
    scene.send(&noted[0]);
    assert!(scene.all_deliver() && scene.forgeries() == 0);
}
