//! A producer that sends headers and manifests, and never a piece.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rhizome_mesh::backend::Shape;
use rhizome_mesh::wire::{Feedback, Frame};
use rhizome_mesh::{Manifest, PeerId, SignedHeader, Time};

use super::dud::{announce, made_up_header};
use super::scene::Scene;
use super::{LabBackend, Tactic};

/// As each honest block begins, announces a dud of the largest size for every turn of its own in the
/// window or ahead of it. It serves their manifests, which relays pass on.
#[derive(Default)]
pub(super) struct Proclaim {
    /// The last honest height that it answered.
    struck: u64,
    duds: BTreeMap<u64, Dud>,
}

struct Dud {
    header: SignedHeader,
    manifests: Vec<Manifest>,
    /// When each neighbour may next be sent each manifest.
    resend_at: BTreeMap<(PeerId, u16), Time>,
}

impl Proclaim {
    const RESEND_AFTER: Duration = Duration::from_millis(200);
    /// How many heights beyond the newest block it signs.
    const AHEAD: u64 = 128;
}

impl Dud {
    fn sign<B: LabBackend>(scene: &mut Scene<B>, height: u64) -> Option<Dud> {
        let mut header = made_up_header(scene, height, scene.config.roster.max_block_size())?;
        header.geometry = header.geometry.with_parity(header.geometry.max_parity()).ok()?;
        let (identity, geometry) = (&scene.config.identity, header.geometry);
        let header = header.sign::<B>(identity);
        let trapdoor = B::trapdoor(&identity.trapdoor_seed(), geometry.width());
        let mut commitments = BTreeMap::new();
        let manifests = (0..geometry.generations()).map(|generation| {
            let shape = Shape::of(geometry, generation);
            let commit = || B::commit(&trapdoor, &Bytes::from_static(&[1; 4]), shape);
            let commitments = commitments.entry(shape.pieces).or_insert_with(commit).clone();
            Manifest::sign::<B>(identity, &header, generation, commitments)
        });
        Some(Dud { manifests: manifests.collect(), header, resend_at: BTreeMap::new() })
    }
}

impl<B: LabBackend> Tactic<B> for Proclaim {
    fn hear(&mut self, scene: &mut Scene<B>, from: PeerId, frame: &mut Frame<'_>) {
        let Frame::Feedback(Feedback { height, first, reports, .. }) = frame else { return };
        let Some(dud) = self.duds.get_mut(&height.0) else { return };
        for (report, generation) in reports.iter().zip(*first..) {
            let resend_at = dud.resend_at.entry((from, generation)).or_default();
            if report.is_requested()
                && !report.has_manifest()
                && scene.now >= *resend_at
                && let Some(manifest) = dud.manifests.get(usize::from(generation))
            {
                *resend_at = scene.now + Self::RESEND_AFTER;
                scene.send_manifest(from, &dud.header, (generation, manifest.bytes()), 1);
            }
        }
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        let Some((latest, _)) = &scene.latest else { return };
        let (newest, me, roster) = (latest.height().0, scene.me, scene.config.roster.clone());
        if newest <= self.struck || roster.may_produce(me, newest) {
            return;
        }
        self.struck = newest;
        let oldest = newest.saturating_sub(scene.config.retain_blocks as u64) + 1;
        self.duds.retain(|&height, _| height >= oldest);
        let heights = oldest..newest + Self::AHEAD;
        for height in heights.filter(|&height| roster.may_produce(me, height)) {
            if !self.duds.contains_key(&height) {
                self.duds.extend(Dud::sign(scene, height).map(|dud| (height, dud)));
            }
        }
        self.duds.values().for_each(|dud| announce(scene, &dud.header));
    }
}
