//! What a node verifies, in which batches, and whom it blames. A hostile neighbour sends hand-made
//! frames with real payloads, and the test decides when the node's workers run.
#![cfg(test)]

mod batches;
#[path = "../fuzz/frames.rs"]
#[allow(dead_code, reason = "the fuzz targets use the rest")]
mod frames;
mod headers;
mod scoring;
mod spy;
mod strays;
mod waiting;
#[path = "../fuzz/world.rs"]
#[allow(dead_code, reason = "the fuzz targets use the rest")]
mod world;

use bytes::Bytes;
use rhizome_lab::hostile::LabBackend;
use rhizome_mesh::{Header, Mesh, PeerId, SignedHeader};

use self::frames::Part;
use self::spy::Spy;
use self::world::{HONEST, IDENTITIES, World, draft};

/// The node under test. The other honest node hears of blocks only through it.
const VICTIM: usize = 1;
/// The two hostile neighbours, which send only what a test tells them to.
const FIRST: usize = 0;
const SECOND: usize = 1;

struct Block {
    header: SignedHeader,
    bytes: Bytes,
}

impl Block {
    /// Signed by a hostile neighbour, with this many full generations.
    fn by(which: usize, height: u64, generations: usize) -> Block {
        Block::with_parity(which, height, generations, 0)
    }

    fn with_parity(which: usize, height: u64, generations: usize, parity: usize) -> Block {
        let generation = draft::<Spy>(HONEST, 1, 1 << 20).0.geometry.chunk_len(0);
        let (header, bytes) = draft::<Spy>(HONEST + which, height, generations * generation);
        let geometry = header.geometry.with_parity(parity).unwrap();
        let header = Header { geometry, ..header }.sign::<Spy>(&IDENTITIES[HONEST + which]);
        Block { header, bytes }
    }

    fn part(&self, generation: usize) -> Part {
        Part::new::<Spy>(&self.header, &self.bytes, generation)
    }
}

struct Scene {
    world: World<Spy>,
    runs_made: u64,
}

impl Scene {
    fn new() -> Scene {
        Scene { world: World::new(128), runs_made: 0 }
    }

    fn mesh(&mut self) -> &mut Mesh<Spy> {
        &mut self.world.nodes[VICTIM].mesh
    }

    fn send(&mut self, which: usize, frames: &[Vec<u8>]) {
        frames.iter().for_each(|frame| self.world.send(which, VICTIM, frame));
    }

    fn send_header(&mut self, which: usize, block: &Block) {
        self.send(which, &[frames::live_header(&block.header)]);
        self.world.settle();
    }

    /// Sends the header and every manifest, so that pieces can be verified as they come.
    fn announce(&mut self, which: usize, block: &Block) {
        self.send_header(which, block);
        for generation in 0..block.header.fields().geometry.generations() {
            self.send(which, &[block.part(generation).manifest_frame()]);
            self.world.settle();
        }
    }

    /// A run of fresh valid pieces, bound to this neighbour's link.
    fn good(&mut self, which: usize, part: &Part, count: u8) -> Vec<Vec<u8>> {
        self.runs_made += 1;
        let key = self.world.hostile[which].binding_key(PeerId(VICTIM as u32)).unwrap_or_default();
        part.piece_frames::<Spy>(&key, count, self.runs_made)
    }

    fn send_good(&mut self, which: usize, part: &Part, count: u8) {
        let frames = self.good(which, part, count);
        self.send(which, &frames);
    }

    fn send_bad(&mut self, which: usize, part: &Part, count: u8) {
        let frames = self.good(which, part, count);
        let frames = self.spoil(which, frames);
        self.send(which, &frames);
    }

    fn spoil(&mut self, which: usize, mut frames: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        frames.iter_mut().for_each(|frame| Spy::shift(frame, self.world.roster.width(), 1));
        self.world.guilty[which] = true;
        frames
    }

    /// Malformed frames get a neighbour replaced at once, which is no cut-off.
    fn make_leave(&mut self, which: usize) {
        let before = self.mesh().status().neighbours;
        self.send(which, &vec![vec![0xff]; 32]);
        assert_eq!(self.mesh().status().neighbours, before - 1);
    }

    fn hold_workers(&mut self, held: bool) {
        self.world.nodes[VICTIM].jobs_wait = held;
    }

    /// How many pieces each check that waits for a worker has.
    fn waiting_checks(&self) -> Vec<usize> {
        let work = self.world.nodes[VICTIM].jobs.iter().map(|job| job.work());
        work.map(|work| work.batch_pieces + work.explained).filter(|&it| it > 0).collect()
    }

    /// Whom the victim has cut off, and after how many pieces.
    fn cut_offs(&self) -> Vec<(usize, u32)> {
        let which = |key| IDENTITIES.iter().position(|it| it.key() == key).unwrap() - HONEST;
        let cut_offs = self.world.nodes[VICTIM].cut_offs.iter();
        cut_offs.map(|cut_off| (which(cut_off.key), cut_off.bad_pieces)).collect()
    }

    fn delivers(&mut self, height: u64) -> bool {
        self.world.run_until(200, |world| world.nodes[VICTIM].delivered.contains_key(&height))
    }
}
