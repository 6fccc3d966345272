//! False link reports that try to make a sender slow down for all its neighbours.

use std::time::Duration;

use rhizome_link::{Grant, Lies};
use rhizome_mesh::Height;
use rhizome_mesh::wire::{Feedback, Frame, RankReport};

use super::scene::{Beat, Scene};
use super::{LabBackend, Tactic};

/// Asks for a few pieces of the block before the newest, forty times a second.
#[derive(Default)]
pub(super) struct Trickle {
    beat: Beat,
    turn: usize,
}

impl<B: LabBackend> Tactic<B> for Trickle {
    fn tick(&mut self, scene: &mut Scene<B>) {
        let newest = scene.newest_height();
        let older = (1..newest).rev().find_map(|height| scene.mesh.header(Height(height))).cloned();
        let Some(header) = older.filter(|_| self.beat.is_due(scene.now, 25)) else { return };
        self.turn += 1;
        let geometry = header.fields().geometry;
        let first = self.turn % geometry.sources();
        let report = RankReport::new(geometry.pieces(first).saturating_sub(4), true, true);
        for peer in scene.victims() {
            let feedback = Feedback {
                height: header.height(),
                tag: header.tag(),
                through: scene.last_numbers.get(&peer).map_or(0, |&number| number as u32),
                backlog: Duration::ZERO,
                is_recovering: false,
                first: first as u16,
                reports: vec![report],
            };
            scene.send(peer, &Frame::Feedback(feedback));
        }
    }
}

/// Once blocks flow, reports nine packets in ten as lost.
pub(super) struct Choke;

impl<B: LabBackend> Tactic<B> for Choke {
    fn tick(&mut self, scene: &mut Scene<B>) {
        let lost = (scene.newest_height() > 1).then_some(0.9);
        for peer in scene.victims() {
            scene.mesh.lie(peer, Lies { lost, ..Lies::default() });
        }
    }
}

/// Grants producers 100 kbit/s. A first hop that gets no pieces cannot be caught withholding them.
pub(super) struct Stint;

impl<B: LabBackend> Tactic<B> for Stint {
    fn tick(&mut self, scene: &mut Scene<B>) {
        let grant = Some(Grant { bits_per_s: 100_000, is_narrow: true });
        for peer in scene.neighbours() {
            if scene.config.roster.member(peer).producer {
                scene.mesh.lie(peer, Lies { grant, ..Lies::default() });
            }
            scene.mesh.forgive(peer);
        }
    }
}

/// Feigns total loss in both directions while a block passes, and none between blocks. Small
/// frames keep its share of the neighbours' loss samples high.
pub(super) struct Swing;

impl Swing {
    const LOSSY_FOR: Duration = Duration::from_millis(1500);
    const SKIPPED_EACH_TICK: u64 = 40;
}

impl<B: LabBackend> Tactic<B> for Swing {
    fn tick(&mut self, scene: &mut Scene<B>) {
        let Some(age) = scene.block_age() else { return };
        let (lost, skipped_numbers) =
            if age < Self::LOSSY_FOR { (1.0, Self::SKIPPED_EACH_TICK) } else { (0.0, 0) };
        for peer in scene.neighbours() {
            scene.mesh.lie(peer, Lies { lost: Some(lost), grant: None, skipped_numbers });
            scene.send(peer, &Frame::HeaderRequest(vec![Height(scene.newest_height())]));
        }
    }
}
