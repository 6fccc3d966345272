//! What a hostile producer, or a neighbour, can do with spare generations.

use bytes::Bytes;
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Header, Height, PeerId, Ristretto, SignedHeader};

use crate::frames::{self, Part};
use crate::world::{HONEST, IDENTITIES, World, draft};

type S = Ristretto;

/// The block has generations 0 to 4, and one spare.
const SPARE: usize = 5;
const MISSING: usize = 2;

/// A block of the first hostile node's, of which the first honest one has all but one source.
struct Scene {
    world: World<S>,
    header: SignedHeader,
    bytes: Bytes,
    /// The same but for one byte of the missing generation.
    other: Bytes,
}

impl Scene {
    fn new() -> Scene {
        let (header, bytes) = draft::<S>(HONEST, 1, 150_000);
        let geometry = header.geometry.with_parity(1).expect("room for a spare");
        let header = Header { geometry, ..header }.sign::<S>(&IDENTITIES[HONEST]);
        let mut other = bytes.to_vec();
        other[geometry.bytes(MISSING).start + 20_000] ^= 1;
        let mut scene = Scene { world: World::new(8), header, bytes, other: other.into() };
        scene.world.send(0, 0, &frames::live_header(&scene.header));
        scene.world.settle();
        for source in (0..SPARE).filter(|&source| source != MISSING) {
            scene.send(0, &scene.part(source));
        }
        scene.world.run(100);
        scene
    }

    fn part(&self, generation: usize) -> Part {
        Part::new::<S>(&self.header, &self.bytes, generation)
    }

    fn spare_of(&self, bytes: &Bytes, noted: &Bytes) -> Part {
        let chunk = frames::spares::<S>(&self.header, bytes, noted).remove(0);
        Part::of_chunk::<S>(&self.header, chunk, SPARE)
    }

    fn send_pieces(&mut self, node: usize, part: &Part) {
        let key = self.world.hostile[0].binding_key(PeerId(node as u32)).unwrap_or_default();
        for frame in part.piece_frames::<S>(&key, 40, 0) {
            self.world.send(0, node, &frame);
        }
    }

    fn send(&mut self, node: usize, part: &Part) {
        self.world.send(0, node, &part.manifest_frame());
        self.send_pieces(node, part);
        self.world.run(50);
    }

    fn delivers_within(&mut self, ms: u64) -> bool {
        self.world.run_until(ms, |world| world.nodes.iter().all(|node| node.delivered.len() == 1))
    }

    fn faults(&self) -> u64 {
        self.world.nodes[0].mesh.counters().producer_faults
    }
}

#[test]
fn a_true_spare_stands_in_for_a_generation_and_its_manifest() {
    let mut scene = Scene::new();
    scene.send(0, &scene.part(SPARE));
    assert!(scene.delivers_within(200));
    let manifests = &scene.world.nodes[0].delivered[&1].manifests;
    assert_eq!(manifests[MISSING], scene.part(MISSING).manifest.bytes());
}

#[test]
fn what_a_false_spare_restores_is_not_passed_on_and_the_true_generation_is_waited_for() {
    // With the true manifest inside it; with one that fits it but comes second; and with none.
    for trick in 0..3 {
        let mut scene = Scene::new();
        let spare = match trick {
            0 => scene.spare_of(&scene.other, &scene.bytes),
            1 => {
                let first = scene.part(MISSING).manifest_frame();
                (0..HONEST).for_each(|node| scene.world.send(0, node, &first));
                scene.spare_of(&scene.other, &scene.other)
            }
            _ => Part::of_chunk::<S>(&scene.header, Bytes::new(), SPARE),
        };
        scene.send(0, &spare);
        assert!(!scene.delivers_within(200));
        assert_eq!(scene.faults(), 1);
        assert_eq!(scene.world.nodes[0].mesh.counters().restored_generations, 0);
        scene.send(1, &scene.part(MISSING));
        assert!(scene.delivers_within(200), "trick {trick}");
    }
}

#[test]
fn a_manifest_that_comes_while_a_worker_restores_overrules_the_one_in_the_spare() {
    let mut scene = Scene::new();
    scene.world.nodes[0].jobs_wait = true;
    scene.send(0, &scene.spare_of(&scene.other, &scene.other));
    while scene.world.nodes[0].jobs[0].work().restored == 0 {
        scene.world.run_job(0, 0);
        scene.world.run(30);
    }
    scene.world.send(0, 0, &scene.part(MISSING).manifest_frame());
    scene.world.settle();
    let is_manifest =
        |job: &rhizome_mesh::Job<S>| job.work().signatures == 1 && job.work().restored == 0;
    let manifest = scene.world.nodes[0].jobs.iter().position(is_manifest).expect("a check");
    scene.world.run_job(0, manifest);
    scene.world.nodes[0].jobs_wait = false;
    scene.world.run(50);
    assert_eq!(scene.faults(), 1);
    assert_eq!(scene.world.nodes[0].mesh.counters().restored_generations, 0);
    scene.send(0, &scene.part(MISSING));
    assert!(scene.world.nodes[0].delivered.contains_key(&1));
}

#[test]
fn a_spare_that_is_true_to_a_second_manifest_fails_the_blocks_hash() {
    let mut scene = Scene::new();
    scene.send(0, &scene.spare_of(&scene.other, &scene.other));
    scene.world.run(200);
    assert_eq!(scene.world.nodes[0].mesh.counters().restored_generations, 1);
    assert!(scene.faults() > 0 && scene.world.nodes.iter().all(|node| node.delivered.is_empty()));
}

/// Its neighbour used to count the false spare, take it to have enough, and tell it nothing more.
#[test]
fn a_node_with_a_false_spare_that_misses_the_news_of_the_true_generation_is_told_again() {
    let mut scene = Scene::new();
    scene.send(0, &scene.spare_of(&scene.other, &scene.bytes));
    scene.world.run(100);
    scene.world.nodes[0].deaf = true;
    scene.send(1, &scene.part(MISSING));
    scene.world.nodes[0].deaf = false;
    assert!(scene.delivers_within(300));
}

/// Unchecked pieces and an unchecked manifest made it seem to have enough, and it stopped ordering.
#[test]
fn a_spare_with_a_forged_manifest_does_not_stop_a_node_from_ordering_what_it_lacks() {
    let mut scene = Scene::new();
    let spare = scene.part(SPARE);
    let (height, tag) = (1, scene.header.tag());
    let forged = Frame::Manifest {
        height: Height(height),
        tag,
        generation: SPARE as u16,
        manifest: &[7; 1088],
    };
    scene.world.nodes[0].jobs_wait = true;
    scene.send_pieces(0, &spare);
    scene.world.send(0, 0, &forged.to_vec());
    scene.world.run(10);
    scene.world.nodes[0].jobs_wait = false;
    scene.send(1, &scene.part(MISSING));
    assert!(scene.delivers_within(300));
}
