//! Members that make their target pull blocks of their own making. They need no producer's key: a node
//! relays a block by hash whoever has signed its header.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rhizome_codec::{Geometry, POINT_BYTES};
use rhizome_mesh::backend::Shape;
use rhizome_mesh::wire::{Feedback, Flood, Frame, PieceHead, Query, RankReport};
use rhizome_mesh::{
    BlockName, Header, Height, Identity, Manifest, Member, Outgoing, PeerId, SignedHeader,
};

use super::scene::{Beat, Scene, run_of};
use super::{LabBackend, Tactic};

/// Each control frame is sent this often, against loss.
const COPIES: usize = 4;
/// How many offers of one neighbour a search takes, each a hop nearer than the last.
const OFFERS: u8 = 16;

/// A header, with the generators that it names.
struct Lodging {
    header: SignedHeader,
    generators: Vec<u8>,
}

impl Lodging {
    fn sign<B: LabBackend>(
        scene: &Scene<B>,
        (name, len): (BlockName, usize),
        signer: &Identity,
        mut generators: Vec<u8>,
    ) -> Option<Lodging> {
        let roster = &scene.config.roster;
        // Any other length would be refused at once.
        generators.resize(roster.width() * POINT_BYTES, 0);
        let header = Header {
            network: roster.network_id(),
            producer: signer.key(),
            height: name.height,
            previous: Height::ZERO,
            geometry: Geometry::new(len, roster.width()).ok()?,
            pace: Duration::from_millis(2),
            generators: blake3::hash(&generators).into(),
            hash: name.hash,
            hub: None,
            stream: None,
            signer: None,
            note: Bytes::new(),
        };
        Some(Lodging { header: header.sign::<B>(signer), generators })
    }

    /// Offers the block to a node that has been asked for it, and requests it from that same node.
    fn offer<B: LabBackend>(&self, scene: &mut Scene<B>, to: PeerId, hops: u8) {
        let header = &self.header;
        let feedback = Feedback {
            height: header.height(),
            tag: header.tag(),
            through: 0,
            backlog: Duration::ZERO,
            is_recovering: false,
            first: 0,
            reports: vec![RankReport::default()],
        };
        let frames = [
            Frame::Offer { hops, header: header.as_bytes() },
            Frame::Generators(header.name(), &self.generators),
            Frame::Feedback(feedback),
        ];
        frames.iter().for_each(|frame| (0..COPIES).for_each(|_| scene.send(to, frame)));
    }
}

fn ask<B: LabBackend>(scene: &mut Scene<B>, to: PeerId, name: BlockName, asker: &Identity) {
    let asked_ms = scene.now.as_nanos() / 1_000_000;
    let digest = Query::digest(&scene.config.roster.network_id(), name, asked_ms);
    let signature = B::sign(asker.signing_key(), &digest);
    let flood = Some(Flood { asker: asker.key(), asked_ms, signature });
    (0..COPIES).for_each(|_| scene.send(to, &Frame::Query(Query { name, flood })));
}

/// Has its target open 18 blocks, each with generators of its own, and sends it valid pieces of these
/// in turn. A batch is against one set of generators, so each piece takes a batch to itself, and new
/// tables. The simulator charges nothing for those, so this attack needs the devnet.
pub(super) struct Clog<B: LabBackend> {
    blocks: Vec<(Lodging, B::Trapdoor)>,
    manifests: Vec<Option<Manifest>>,
    names: Vec<BlockName>,
    sent: usize,
    reminder: Beat,
}

impl<B: LabBackend> Default for Clog<B> {
    fn default() -> Self {
        let (blocks, manifests, names) = (Vec::new(), Vec::new(), Vec::new());
        Clog { blocks, manifests, names, sent: 0, reminder: Beat::default() }
    }
}

impl<B: LabBackend> Clog<B> {
    const PIECES_EACH_TICK: usize = 8;
    /// Of each generation, so that none is ever complete.
    const PIECES: usize = 30;

    fn lodge(&mut self, scene: &mut Scene<B>, target: PeerId) -> Option<()> {
        let (me, roster) = (scene.config.identity.clone(), scene.config.roster.clone());
        self.sent = 0;
        self.blocks.clear();
        self.names.clear();
        for _ in 0..2 {
            // The lowest height wins a tie between senders.
            let name = BlockName { height: Height(1), hash: scene.rng.random::<[u8; 32]>().into() };
            ask(scene, target, name, &me);
            self.names.push(name);
            for hops in (OFFERS - 9..OFFERS).rev() {
                let secret = Identity::from_secret(scene.rng.random());
                let address = roster.member(scene.me).address.clone();
                let generators = Member::producer(&secret, address, roster.mtu()).ok()?.generators;
                let size = (name, roster.max_block_size());
                let lodging = Lodging::sign(scene, size, &me, generators)?;
                lodging.offer(scene, target, hops);
                self.blocks.push((lodging, B::trapdoor(&secret.trapdoor_seed(), roster.width())));
            }
        }
        self.manifests = vec![None; self.blocks.len()];
        Some(())
    }
}

impl<B: LabBackend> Tactic<B> for Clog<B> {
    fn tick(&mut self, scene: &mut Scene<B>) {
        let Some(target) = scene.target.filter(|_| scene.newest_height() > 0) else { return };
        scene.mesh.forgive(target);
        let Some(key) = scene.mesh.overlay().binding_key(target) else {
            return self.blocks.clear();
        };
        if self.blocks.is_empty() {
            self.lodge(scene, target);
            return;
        }
        // A transfer lasts for as long as somebody asks for its block.
        if self.reminder.is_due(scene.now, 5) {
            for &name in &self.names {
                scene.send(target, &Frame::Query(Query { name, flood: None }));
            }
        }
        let (identity, chunk) = (scene.config.identity.clone(), Bytes::from_static(&[1; 4]));
        for _ in 0..Self::PIECES_EACH_TICK {
            let (index, round) = (self.sent % self.blocks.len(), self.sent / self.blocks.len());
            let (Lodging { header, .. }, trapdoor) = &self.blocks[index];
            let generation = round / Self::PIECES;
            let shape = Shape::of(header.fields().geometry, generation);
            if round % Self::PIECES == 0 {
                let commitments = B::commit(trapdoor, &chunk, shape);
                let manifest = Manifest::sign::<B>(&identity, header, generation, commitments);
                scene.send_manifest(target, header, (generation as u16, manifest.bytes()), COPIES);
                self.manifests[index] = Some(manifest);
            }
            self.sent += 1;
            let Some(binding) = self.manifests[index].as_ref().map(|it| it.binding(&key)) else {
                continue;
            };
            let (height, generation) = (header.height(), generation as u16);
            let head = PieceHead {
                height,
                generation,
                binding,
                left: 0,
                last_run: false,
                is_short: false,
            };
            let pieces = B::encode(&chunk, shape, 1, &mut scene.rng);
            scene.added.extend(run_of::<B>(target, head, shape, &Vec::from_iter(&pieces)));
        }
    }
}

/// Has its target open one block of the largest size after another, and sends all their manifests and no piece.
#[derive(Default)]
pub(super) struct Attest {
    /// The block, and how many hops its offer claimed.
    block: Option<(Lodging, u8)>,
    /// These stand in the manifest of every full generation.
    commitments: Vec<u8>,
    sent: usize,
}

impl Attest {
    const MANIFESTS_EACH_TICK: usize = 30;

    fn lodge<B: LabBackend>(&mut self, scene: &mut Scene<B>, target: PeerId) -> Option<()> {
        let (me, roster) = (scene.config.identity.clone(), scene.config.roster.clone());
        let (name, hops) = match self.block.take() {
            Some((last, hops @ 1..)) => (last.header.name(), hops - 1),
            _ => {
                let hash = scene.rng.random::<[u8; 32]>().into();
                let name = BlockName { height: Height(1 << 40), hash };
                ask(scene, target, name, &me);
                (name, OFFERS - 1)
            }
        };
        let lodging = Lodging::sign(scene, (name, roster.max_block_size()), &me, vec![hops])?;
        lodging.offer(scene, target, hops);
        if self.commitments.is_empty() {
            let shape = Shape::of(lodging.header.fields().geometry, 0);
            let trapdoor = B::trapdoor(&me.trapdoor_seed(), shape.width);
            self.commitments = B::commit(&trapdoor, &Bytes::from_static(&[1; 4]), shape);
        }
        (self.block, self.sent) = (Some((lodging, hops)), 0);
        Some(())
    }
}

impl<B: LabBackend> Tactic<B> for Attest {
    fn tick(&mut self, scene: &mut Scene<B>) {
        let Some(target) = scene.target.filter(|_| scene.newest_height() > 0) else { return };
        scene.mesh.forgive(target);
        // The last generation is shorter.
        let full = |header: &SignedHeader| header.fields().geometry.sources() - 1;
        let header = self.block.as_ref().map(|(lodging, _)| &lodging.header);
        let Some(header) = header.filter(|header| self.sent < full(header)) else {
            self.lodge(scene, target);
            return;
        };
        let identity = scene.config.identity.clone();
        for generation in (self.sent..full(header)).take(Self::MANIFESTS_EACH_TICK) {
            let manifest =
                Manifest::sign::<B>(&identity, header, generation, self.commitments.clone());
            scene.send_manifest(target, header, (generation as u16, manifest.bytes()), 1);
            self.sent += 1;
        }
    }
}

/// Has its target open one empty block after another, each under another accomplice's key.
#[derive(Default)]
pub(super) struct Lodge {
    beat: Beat,
    turn: usize,
    /// Pieces that wait for a tick, so that their manifest is verified first.
    pieces: Option<Outgoing>,
}

impl<B: LabBackend> Tactic<B> for Lodge {
    fn tick(&mut self, scene: &mut Scene<B>) {
        let Some(target) = scene.target.filter(|_| scene.newest_height() > 0) else { return };
        scene.mesh.forgive(target);
        scene.added.extend(self.pieces.take());
        if !self.beat.is_due(scene.now, 80) {
            return;
        }
        let keys: Vec<_> = scene.accomplices.values().cloned().collect();
        let mut next_key = || {
            self.turn += 1;
            &keys[self.turn % keys.len()]
        };
        let plan = crate::plan::BlockPlan { at: Duration::ZERO, height: 1, size: 4, producer: 0 };
        let bytes = B::block(&plan, scene.rng.random());
        let name = BlockName { height: Height(1 << 40), hash: B::hash(&bytes) };
        ask(scene, target, name, next_key());
        for hops in (1..OFFERS).rev() {
            let lodging = Lodging::sign(scene, (name, 1 << 20), next_key(), Vec::new());
            lodging.inspect(|lodging| lodging.offer(scene, target, hops));
        }
        // The last header is true. Once the target has its four bytes, it has room to relay another.
        let (signer, roster) = (Identity::from_secret([7; 32]), scene.config.roster.clone());
        let address = roster.member(scene.me).address.clone();
        let Ok(member) = Member::producer(&signer, address, roster.mtu()) else { return };
        let Some(last) = Lodging::sign(scene, (name, 4), &signer, member.generators) else {
            return;
        };
        last.offer(scene, target, 0);
        let geometry = last.header.fields().geometry;
        let (chunk, shape) = (B::chunk(&bytes, geometry, 0), Shape::of(geometry, 0));
        let trapdoor = B::trapdoor(&signer.trapdoor_seed(), shape.width);
        let commitments = B::commit(&trapdoor, &chunk, shape);
        let manifest = Manifest::sign::<B>(&signer, &last.header, 0, commitments);
        scene.send_manifest(target, &last.header, (0, manifest.bytes()), COPIES);
        let binding =
            manifest.binding(&scene.mesh.overlay().binding_key(target).unwrap_or_default());
        let head = PieceHead {
            height: name.height,
            generation: 0,
            binding,
            left: 0,
            last_run: true,
            is_short: false,
        };
        let pieces = B::encode(&chunk, shape, COPIES, &mut scene.rng);
        self.pieces = run_of::<B>(target, head, shape, &Vec::from_iter(&pieces));
    }
}
