//! A fuzzer inside a running mesh.

use std::num::NonZeroU16;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rhizome_link::{Class, Grant, Lies};
use rhizome_mesh::backend::Shape;
use rhizome_mesh::wire::{Feedback, Flood, Frame, PieceHead, Query, RankReport};
use rhizome_mesh::{Height, Hub, Manifest, Outgoing, PeerId, SignedHeader};

use super::dud::made_up_header;
use super::produce::next_turn;
use super::scene::{Scene, run_of};
use super::{LabBackend, Tactic};

/// Looks for panics: alters its own frames, and makes up headers, queries, offers and reports.
#[derive(Default)]
pub(super) struct Fuzz {
    headers: Vec<SignedHeader>,
}

/// A number close to `near`, or at an edge of its range.
fn edge<B: LabBackend>(scene: &mut Scene<B>, near: u64) -> u64 {
    match scene.rng.random_range(0..8) {
        0 => scene.rng.random_range(0..3),
        1 => u64::MAX - scene.rng.random_range(0..3),
        2 => scene.rng.random::<u64>() >> scene.rng.random_range(0..64),
        _ => (near + scene.rng.random_range(0..24)).saturating_sub(10),
    }
}

impl<B: LabBackend> Tactic<B> for Fuzz {
    fn hear(&mut self, _: &mut Scene<B>, _: PeerId, frame: &mut Frame<'_>) {
        if let Frame::Header { header, .. } = frame
            && let Ok(header) = SignedHeader::parse(header)
            && !self.headers.contains(&header)
        {
            self.headers.push(header);
        }
    }

    fn say(&mut self, scene: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        if outgoing.class == Class::Control && scene.rng.random_ratio(1, 6) {
            let mut frames = outgoing.frames.clone();
            for _ in 0..scene.rng.random_range(1..12) {
                let at = scene.rng.random_range(frames.len().min(9) - 1..frames.len());
                frames[at] = [0, 0xff, 0x80, 0x7f, 0x20, 0x60, 0xa0, scene.rng.random()]
                    [scene.rng.random_range(0..8)];
            }
            if Frame::parse(&frames).is_ok_and(|frame| {
                !matches!(frame, Frame::Header { .. } | Frame::Query(_) | Frame::Offer { .. })
            }) {
                return Some(Outgoing { frames, ..outgoing });
            }
        }
        Some(outgoing)
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        let Some(&peer) = scene.neighbours().choose(&mut scene.rng) else { return };
        scene.mesh.forgive(peer);
        if scene.rng.random_ratio(1, 8) {
            falsify_link(scene, peer);
        }
        self.sign_header(scene);
        let recent = &self.headers[self.headers.len().saturating_sub(24)..];
        let Some(header) = recent.choose(&mut scene.rng) else { return };
        (0..4).for_each(|_| send_about(scene, peer, header));
    }
}

impl Fuzz {
    /// Now and then signs a header with arbitrary fields, if this peer is a producer.
    fn sign_header<B: LabBackend>(&mut self, scene: &mut Scene<B>) {
        let (roster, identity) = (scene.config.roster.clone(), scene.config.identity.clone());
        let from = edge(scene, scene.newest_height().min(1 << 20)).max(1);
        if scene.rng.random_ratio(1, 10)
            && let Some(height) = next_turn(&roster, scene.me, from)
            && let len = (roster.max_block_size() >> scene.rng.random_range(0..40)).max(1)
            && let Some(mut header) = made_up_header(scene, height, len)
        {
            let parity = scene.rng.random_range(0..=header.geometry.max_parity());
            header.geometry = header.geometry.with_parity(parity).unwrap_or(header.geometry);
            header.previous = Height(edge(scene, 0).min(height - 1));
            header.pace = Duration::from_micros(u64::from(edge(scene, 2000) as u32));
            let key = roster.member(PeerId(scene.rng.random_range(0..roster.len() as u32))).key;
            header.hub =
                NonZeroU16::new(edge(scene, 0) as u16).map(|climb_ms| Hub { key, climb_ms });
            let mut alike = self.headers.iter().filter(|header| header.height() == Height(height));
            if let Some(other) = alike.next().filter(|_| scene.rng.random()) {
                header.hash = other.hash();
            }
            self.headers.push(header.sign::<B>(&identity));
        }
    }
}

fn falsify_link<B: LabBackend>(scene: &mut Scene<B>, peer: PeerId) {
    let bits_per_s = edge(scene, 1_000_000);
    let lies = Lies {
        lost: scene.rng.random::<bool>().then(|| scene.rng.random::<f64>() * 3.0),
        grant: Some(Grant { bits_per_s, is_narrow: scene.rng.random() }),
        skipped_numbers: scene.rng.random::<u64>() >> scene.rng.random_range(50..64),
    };
    scene.mesh.lie(peer, lies);
    scene.mesh.feign_rtt(Duration::from_millis(scene.rng.random_range(0..600)));
}

/// Sends one arbitrary frame about a block.
fn send_about<B: LabBackend>(scene: &mut Scene<B>, peer: PeerId, header: &SignedHeader) {
    let (roster, identity) = (scene.config.roster.clone(), scene.config.identity.clone());
    let (height, tag, name) = (header.height(), header.tag(), header.name());
    let (geometry, bytes) = (header.fields().geometry, header.as_bytes());
    match scene.rng.random_range(0..6) {
        0 => {
            let age = Some(Duration::from_millis(edge(scene, 50) % 70_000));
            scene.send(peer, &Frame::Header { age, header: bytes });
        }
        1 => {
            let digest = Query::digest(&roster.network_id(), name, 0);
            let signature = B::sign(identity.signing_key(), &digest);
            let flood = Some(Flood { asker: identity.key(), asked_ms: 0, signature });
            scene.send(peer, &Frame::Query(Query { name, flood }));
        }
        2 => {
            let hops = edge(scene, 3) as u8;
            scene.send(peer, &Frame::Offer { hops, header: bytes });
        }
        3 => {
            let first = scene.rng.random_range(0..geometry.generations());
            let count = scene.rng.random_range(0..=geometry.generations() - first);
            let rng = &mut scene.rng;
            let report = |_| RankReport::new(rng.random_range(0..40), rng.random(), rng.random());
            let reports = (0..count).map(report).collect();
            let (through, backlog) =
                (scene.rng.random(), Duration::from_millis(edge(scene, 0) % 2000));
            let first = first as u16;
            let feedback =
                Feedback { height, tag, through, backlog, is_recovering: false, first, reports };
            scene.send(peer, &Frame::Feedback(feedback));
        }
        _ if header.fields().producer == identity.key() => {
            let index = scene.rng.random_range(0..geometry.generations());
            let shape = Shape::of(geometry, index);
            let chunk = Bytes::from(vec![scene.rng.random_range(0..2); 4]);
            let trapdoor = B::trapdoor(&identity.trapdoor_seed(), shape.width);
            let commitments = B::commit(&trapdoor, &chunk, shape);
            let manifest = Manifest::sign::<B>(&identity, header, index, commitments);
            let (generation, key) = (index as u16, scene.mesh.overlay().binding_key(peer));
            scene.send_manifest(peer, header, (generation, manifest.bytes()), 2);
            let binding = manifest.binding(&key.unwrap_or_default());
            let head =
                PieceHead { height, generation, binding, left: 0, last_run: true, is_short: false };
            let pieces = B::encode(&chunk, shape, (shape.pieces * 2).min(40), &mut scene.rng);
            scene.added.extend(run_of::<B>(peer, head, shape, &Vec::from_iter(&pieces)));
        }
        _ => {}
    }
}
