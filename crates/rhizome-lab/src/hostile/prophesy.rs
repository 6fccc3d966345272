//! A member that knows part of a block before its producer sends it.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use rhizome_mesh::backend::Shape;
use rhizome_mesh::wire::{Feedback, Frame, PieceHead, RankReport};
use rhizome_mesh::{Height, Manifest, Outgoing, PeerId};

use super::scene::{Scene, edit, run_of};
use super::{LabBackend, Tactic};
use crate::plan::BlockPlan;

/// Spreads valid pieces of a generation as soon as its manifest arrives, which is before the
/// producer sends any. Honest nodes then report a generation that the producer has sent to nobody.
#[derive(Default)]
pub(super) struct Prophesy {
    heard: Vec<(u64, u16, Vec<u8>)>,
    done: BTreeSet<(Height, u16)>,
    block: Option<(u64, Bytes)>,
}

impl Prophesy {
    /// Earlier generations may have left the producer already.
    const FIRST: u16 = 80;
    const PER_BLOCK: usize = 3;
    /// Two such runs complete a generation at 30 % loss.
    const RUN: usize = 28;
}

impl<B: LabBackend> Tactic<B> for Prophesy {
    fn hear(&mut self, _: &mut Scene<B>, _: PeerId, frame: &mut Frame<'_>) {
        if let Frame::Manifest { height, generation: generation @ Self::FIRST.., manifest, .. } =
            *frame
            && self.done.range((height, 0)..(height.plus(1), 0)).count() < Self::PER_BLOCK
            && self.done.insert((height, generation))
        {
            self.heard.push((height.0, generation, manifest.to_vec()));
        }
    }

    /// Leaves those generations out of its own feedback.
    fn say(&mut self, _: &mut Scene<B>, outgoing: Outgoing) -> Option<Outgoing> {
        edit(outgoing, |frame| {
            if let Frame::Feedback(Feedback { height, reports, .. }) = frame {
                for &(_, generation) in self.done.range((*height, 0)..(height.plus(1), 0)) {
                    if let Some(report) = reports.get_mut(usize::from(generation)) {
                        *report = RankReport::default();
                    }
                }
            }
        })
    }

    fn tick(&mut self, scene: &mut Scene<B>) {
        for (height, generation, bytes) in std::mem::take(&mut self.heard) {
            let Some(header) = scene.mesh.header(Height(height)).cloned() else { continue };
            let (geometry, index) = (header.fields().geometry, usize::from(generation));
            let manifest = Manifest::parse(&header, index, bytes.into());
            let Some(manifest) = manifest.filter(|_| index < geometry.sources()) else { continue };
            if self.block.as_ref().is_none_or(|(known, _)| *known != height) {
                let size = header.block_len();
                let plan = BlockPlan { at: Duration::ZERO, height, size, producer: 0 };
                self.block = Some((height, B::block(&plan, scene.block_seed)));
            }
            let Some((_, block)) = &self.block else { continue };
            let (chunk, shape) = (B::chunk(block, geometry, index), Shape::of(geometry, index));
            let producer = scene.config.roster.find(&header.fields().producer);
            for peer in scene.neighbours().into_iter().filter(|&peer| Some(peer) != producer) {
                let Some(key) = scene.mesh.overlay().binding_key(peer) else { continue };
                scene.send_manifest(peer, &header, (generation, manifest.bytes()), 3);
                let binding = manifest.binding(&key);
                let head = PieceHead {
                    height: Height(height),
                    generation,
                    binding,
                    left: 0,
                    last_run: false,
                    is_short: false,
                };
                for _ in 0..2 {
                    let pieces = B::encode(&chunk, shape, Self::RUN, &mut scene.rng);
                    scene.added.extend(run_of::<B>(peer, head, shape, &Vec::from_iter(&pieces)));
                }
            }
        }
    }
}
